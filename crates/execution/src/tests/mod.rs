//! Scenarios for the execution threads of several nodes.

mod assertions;
mod backlog;
pub mod cluster;
mod feed_repair;
pub mod forgeries;
mod id_histories;
mod id_reference;
mod increments;
mod payment_ids;
mod retention;
mod validity;

use std::{collections::BTreeMap, fs, sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_ledger::Certificates;
use vatrena_replica::certification::messages::{
    BulkMessage, HeaderSignature, decode_message, encode_message,
};
use vatrena_replica::routing::{BulkInput, ChainInput, PeerEvent};
use vatrena_replica::state_transfer::message::{Message, RecordAnswer, Request};
use vatrena_replica::{Peer, state_transfer::RecordFetcher};
use vatrena_types::{
    AccountProof, Digest, Height, Operation, Outcome, PeerIndex, ResultHeader, Signature,
    Transaction, TransactionBody,
    testing::{derive_key, get_euro, parse_account},
};

use self::cluster::{CUSTOMERS, Cluster, OPENING_BALANCE, corrupt_segment, list_files};
use super::LookupError;
use crate::{StoredLog, StoredRecords};

/// Appends `block_count` blocks with payments, overdrafts, duplicates and reused sequences.
pub fn append_payments(cluster: &mut Cluster, block_count: u64) {
    let lane_count = cluster.network.signers.len();
    let first_height = cluster.get_height().0 + 1;
    for height in first_height..first_height + block_count {
        let sign_payment = |offset: u64, sequence, amount| {
            let payer_index = (height + offset) as usize;
            cluster.network.sign_payment(
                CUSTOMERS[payer_index % 3],
                sequence,
                CUSTOMERS[(payer_index + 1) % 3],
                amount,
            )
        };
        let (first, lane) = (
            sign_payment(0, 10 * height, height * 7 % 400),
            height as usize % lane_count,
        );
        let batches = vec![
            (
                lane,
                vec![
                    first.clone(),
                    sign_payment(1, 10 * height, 300),
                    sign_payment(1, 10 * height + 1, 5_000),
                ],
            ),
            (lane, vec![sign_payment(0, 10 * height, 1)]),
            (0, vec![sign_payment(2, height, 2), first]),
        ];
        cluster.append_block(if height % 7 == 3 { Vec::new() } else { batches });
    }
    // Timestamps advance by 25 ms, so every 20th block is a checkpoint.
    assert_eq!(cluster.get_height() % 20, 0);
}

/// A replay that shares no code with the ledger.
struct Model {
    balances: BTreeMap<String, i64>,
    /// The (id, outcome, height) that consumed each (payer, sequence).
    settlements: BTreeMap<(String, u64), (Digest, Outcome, Height)>,
}

fn replay_payments(cluster: &Cluster) -> Model {
    let mut balances: BTreeMap<_, _> = CUSTOMERS
        .map(|name| (name.to_owned(), OPENING_BALANCE as i64))
        .into();
    let mut settlements = BTreeMap::new();
    for (block, batches) in &cluster.blocks {
        let find_batch = |position| {
            batches
                .iter()
                .find(|batch| (batch.get_id().lane, batch.get_id().height) == position)
        };
        for transaction in block
            .header
            .iter_batches()
            .flat_map(|position| find_batch(position).unwrap().get_transactions())
        {
            let TransactionBody {
                payer,
                sequence,
                operation: Operation::Pay { payee, amount, .. },
                ..
            } = *transaction.get_body()
            else {
                unreachable!("the log has only payments");
            };
            settlements
                .entry((payer.to_string(), sequence))
                .or_insert_with(|| {
                    let outcome = match amount as i64 {
                        0 => Outcome::InvalidAmount,
                        amount if amount > balances[payer.as_str()] => Outcome::InsufficientFunds,
                        amount => {
                            *balances.get_mut(payer.as_str()).unwrap() -= amount;
                            *balances.get_mut(payee.as_str()).unwrap() += amount;
                            Outcome::Settled
                        }
                    };
                    (transaction.get_id(), outcome, block.header.height)
                });
        }
    }
    Model {
        balances,
        settlements,
    }
}

fn prove_account(cluster: &Cluster, index: usize, name: &str) -> Option<AccountProof> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    let settlements = &cluster.get_node(index).settlements;
    let mut heights = settlements.subscribe_state_height();
    drop(
        runtime
            .block_on(heights.wait_for(|height| *height >= cluster.get_height()))
            .unwrap(),
    );
    let index =
        settlements.read_ledger(|ledger| Some(ledger.find_account(&parse_account(name))?.0))?;
    let proof = settlements.prove_account(index, true)?;
    proof.verify_proof(&cluster.network.committee).unwrap();
    Some(proof)
}

/// Checks every receipt and balance of node `index`. A lookup may be unavailable for a while, but never wrong.
fn assert_matches_model(cluster: &mut Cluster, index: usize) {
    let model = replay_payments(cluster);
    for ((payer, sequence), expected) in model.settlements {
        cluster.run_until(|cluster| {
            match cluster.get_node(index).settlements.find_settlement(
                &vatrena_types::Claim::Sequence {
                    payer: parse_account(&payer),
                    sequence,
                },
            ) {
                Err(LookupError::Unavailable(_)) => false,
                result => {
                    let receipt = result.unwrap().unwrap();
                    receipt.verify_receipt(&cluster.network.committee).unwrap();
                    assert_eq!(
                        (
                            receipt.transaction.get_id(),
                            receipt.proof.outcome,
                            receipt.proof.header.height
                        ),
                        expected
                    );
                    true
                }
            }
        });
    }
    for (name, balance) in model.balances {
        assert_eq!(
            prove_account(cluster, index, &name)
                .unwrap()
                .account
                .balance,
            balance
        );
        assert!(
            cluster
                .get_node(index)
                .settlements
                .find_settlement(&vatrena_types::Claim::Sequence {
                    payer: parse_account(&name),
                    sequence: u64::MAX
                })
                .unwrap()
                .is_none()
        );
    }
    assert!(prove_account(cluster, index, "nobody").is_none());
}

/// Runs three validators to a snapshot at height 40, then to height 60 without one, and stops them.
fn create_stopped_cluster() -> Cluster {
    let mut cluster = Cluster::new(3);
    for (snapshot_height, interval) in [(20, 20), (40, 20), (40, 1_000)] {
        cluster.snapshot_interval_blocks = interval;
        append_payments(&mut cluster, 20);
        cluster.start_nodes(0..3);
        cluster.run_until_complete();
        cluster.run_until(|cluster| {
            (0..3).all(|index| cluster.get_node(index).snapshot_height.get() == snapshot_height)
        });
        cluster.stop_nodes().unwrap();
    }
    cluster
}

#[test]
fn bare_quorum_certifies_on_the_control_plane_alone() {
    let mut cluster = Cluster::new(5);
    cluster.bulk_filter = Box::new(|_, _| None);
    append_payments(&mut cluster, 20);
    cluster.start_nodes([0, 2, 4]);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 0);
}

#[test]
fn nothing_is_answered_without_a_quorum_and_missed_signatures_are_fetched() {
    let mut cluster = Cluster::new(5);
    cluster.control_filter = Box::new(|_, _| None);
    append_payments(&mut cluster, 40);
    cluster.start_nodes([0, 1]);
    cluster.run_until(|cluster| cluster.get_node(0).executed_height.get() == 40);
    let settlements = &cluster.get_node(0).settlements;
    assert_eq!(settlements.get_certified_height(), 0);
    let result = settlements.find_settlement(&vatrena_types::Claim::Sequence {
        payer: parse_account("bob"),
        sequence: 10,
    });
    assert!(
        matches!(result, Err(LookupError::Uncertified(_))),
        "{result:?}"
    );

    cluster.stop_nodes().unwrap();
    cluster.start_nodes([0, 1, 4]);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 4);
}

#[test]
fn empty_validator_and_follower_catch_up_beyond_the_window() {
    let mut cluster = Cluster::new(3);
    append_payments(&mut cluster, 20);
    (0..2_400).for_each(|_| cluster.append_block(Vec::new()));
    append_payments(&mut cluster, 20);
    cluster.start_nodes([0, 1]);
    cluster.run_until_complete();
    cluster.start_nodes([2, 3]);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 2);
    assert_matches_model(&mut cluster, 3);
}

#[test]
fn byzantine_validators_cannot_prevent_or_forge_a_certificate() {
    const BYZANTINE: [usize; 2] = [1, 2];
    let forge_signature = |signature: &mut Signature| signature.0[40] ^= 1;
    let mut cluster = Cluster::new(5);
    cluster.control_filter = Box::new(move |sender, bytes| {
        let mut signatures: Vec<HeaderSignature> = decode_message(&bytes)?;
        if BYZANTINE.contains(&usize::from(sender)) {
            signatures
                .iter_mut()
                .for_each(|signed| forge_signature(&mut signed.signature));
            signatures[0].height = Height::MAX;
        }
        // The honest signatures are lost, so the nodes depend on the bulk plane too.
        BYZANTINE
            .contains(&usize::from(sender))
            .then(|| encode_message(&signatures))
    });
    cluster.bulk_filter = Box::new(
        move |sender, bytes| match (sender, decode_message(&bytes)?) {
            (
                PeerIndex(1),
                BulkMessage::CertificateResponse {
                    mut certificates,
                    mut signatures,
                },
            ) => {
                for Certificates { results, state } in &mut certificates {
                    Arc::make_mut(results).statement.results_root = Digest::ZERO;
                    *state = None;
                }
                signatures
                    .iter_mut()
                    .for_each(|signed| forge_signature(&mut signed.signature));
                Some(encode_message(&BulkMessage::CertificateResponse {
                    certificates,
                    signatures,
                }))
            }
            (PeerIndex(2), BulkMessage::CertificateResponse { .. }) => {
                Some(Bytes::from_static(b"\x01\x01\xff\xff\xff\xff"))
            }
            (PeerIndex(2), _) => Some(encode_message(&BulkMessage::CertificateRequest {
                first_height: Height::MAX,
                block_count: u16::MAX,
            })),
            _ => Some(bytes),
        },
    );
    append_payments(&mut cluster, 40);
    cluster.start_nodes(0..5);
    cluster.run_until(|cluster| {
        [0, 3, 4].iter().all(|&index| {
            cluster
                .get_node(index)
                .settlements
                .shared
                .results
                .get_stored_height()
                == 40
        })
    });
    assert_matches_model(&mut cluster, 0);
    cluster.stop_nodes().unwrap();
}

/// Starts a follower whose upstream sends a certificate on other results of the first block, with
/// that block's hash unless `block_hash` replaces it.
fn start_contradicted_follower(block_hash: Option<Digest>) -> Cluster {
    let mut cluster = Cluster::new(3);
    append_payments(&mut cluster, 20);
    let header = ResultHeader {
        height: Height(1),
        block_hash: block_hash.unwrap_or(cluster.blocks[0].0.header.get_hash()),
        timestamp_ms: 25,
        results_root: Digest::ZERO,
    };
    let certificates = vec![Certificates {
        results: Arc::new(cluster.network.certify_statement(header)),
        state: None,
    }];
    let response = encode_message(&BulkMessage::CertificateResponse {
        certificates,
        signatures: Vec::new(),
    });
    cluster.bulk_filter =
        Box::new(move |sender, bytes| Some(if sender == 0 { response.clone() } else { bytes }));
    cluster.start_nodes([0, 3]);
    cluster
}

#[test]
fn certificate_for_another_block_is_reported_as_a_fork() {
    let mut cluster = start_contradicted_follower(Some(Digest::ZERO));
    cluster.run_until(|cluster| {
        matches!(
            cluster.get_node(3).chain.try_pop(),
            Some(ChainInput::ForeignResults(_))
        )
    });
    assert_eq!(cluster.get_node(3).settlements.get_certified_height(), 0);
}

#[test]
fn contradicting_certificate_stops_the_node() {
    let mut cluster = start_contradicted_follower(None);
    cluster.run_until(|cluster| cluster.get_node(3).supervisor.is_stopping());
    assert_eq!(cluster.get_node(3).settlements.get_certified_height(), 0);
    let error = cluster.stop_nodes().unwrap_err();
    assert!(format!("{error:#}").contains("but this node computed"));
    assert!(crate::is_divergence(&error));
}

#[test]
fn restart_resumes_at_the_snapshot_and_needs_no_peer() {
    let mut cluster = create_stopped_cluster();
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    let replayed_batches = cluster.blocks[40..].iter().flat_map(|(_, batches)| batches);
    let expected_count: usize = replayed_batches
        .map(|batch| batch.get_transactions().len())
        .sum();
    assert_eq!(
        cluster.get_node(0).executed_transaction_count.get(),
        expected_count as u64
    );
    assert_matches_model(&mut cluster, 0);
}

#[test]
fn lost_or_corrupt_derived_files_are_rebuilt() {
    let mut cluster = create_stopped_cluster();
    let truncate_file = |path| fs::write(path, [1]).unwrap();
    truncate_file(
        cluster
            .get_directory(0)
            .get_snapshot_directory()
            .join("current"),
    );
    fs::remove_dir_all(cluster.get_directory(1).get_results_directory()).unwrap();
    list_files(
        &cluster
            .get_directory(2)
            .get_data_directory()
            .join("sequence-index"),
    )
    .into_iter()
    .for_each(truncate_file);
    append_payments(&mut cluster, 20);
    cluster.start_nodes(0..3);
    assert_eq!(
        [0, 1, 2].map(|index| cluster.get_node(index).snapshot_height.get()),
        [20, 0, 40]
    );
    cluster.run_until_complete();
    (0..3).for_each(|index| assert_matches_model(&mut cluster, index));
}

#[test]
fn corrupt_result_record_is_replaced_from_an_honest_peer() {
    let mut cluster = create_stopped_cluster();
    let log = cluster.write_log(3);
    cluster.start_nodes(0..3);
    let heights = [1, 2, 4, 5, 6, 20];
    for height in heights {
        corrupt_segment(
            &cluster.get_directory(0).get_results_directory(),
            &cluster.blocks[height - 1].0.header.get_hash().0,
        );
    }
    assert!(matches!(
        cluster.get_node(0).settlements.get_block(Height(20)),
        Err(LookupError::Unavailable(_))
    ));

    let stores = [0, 1, 2].map(|index| cluster.get_node(index).settlements.get_stores().0);
    let peers = [false, true, true].map(|is_source| Peer {
        key: derive_key("peer").get_public_key(),
        bulk_address: None,
        is_source,
    });
    let network = &cluster.network;
    let genesis = Arc::new(network.genesis.clone());
    let mut fetcher = RecordFetcher::new(genesis, network.committee.clone(), &peers, 0);
    let (now, mut sources) = (Duration::ZERO, Vec::new());
    let is_stored = |height| stores[0].read_record(height).unwrap().is_some();
    for peer in [1, 2].map(PeerIndex) {
        fetcher.handle_input(now, &PeerEvent::Connected(peer));
        let ranges = heights.map(|height| Height(height as u64)..=Height(height as u64));
        while let Some(BulkInput::Send { peer, payload, .. }) =
            fetcher.poll_requests(now, ranges.clone(), is_stored).pop()
        {
            let Some(Message::Request(Request::Records(range))) = Message::decode(&payload) else {
                panic!("the fetcher sent no request for records");
            };
            let (mut answer, _) = RecordAnswer::read_range(&StoredRecords(stores[peer.0]), range);
            if let (1, RecordAnswer::Whole(records)) = (peer.0, &mut answer) {
                records[0].batches[0].outcomes[0] = Outcome::PayerFrozen;
            }
            let payload = answer.into_message(range.first_height).encode();
            fetcher.handle_input(now, &PeerEvent::Message(peer, payload));
            (fetcher.store_answer(now, &mut StoredRecords(stores[0]), &StoredLog(&log))).unwrap();
            sources.push(peer.0);
        }
    }
    assert_eq!(sources, [1, 2, 2, 2, 2, 2, 2]);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 0);
}

#[test]
fn account_proof_shows_that_an_expired_transaction_had_no_effect() {
    let mut cluster = Cluster::new(1);
    let key = derive_key("erin");
    let opening = Operation::OpenAccount {
        account: parse_account("erin"),
        currency: get_euro(),
        key: key.get_public_key(),
    };
    let template = *cluster
        .network
        .sign_payment("erin", 0, "alice", 1)
        .get_body();
    let [timely, late, unexpired] =
        [(1, 50), (2, 49), (3, 51)].map(|(sequence, expires_at_ms)| TransactionBody {
            sequence,
            expires_at_ms,
            ..template
        });
    cluster.append_block(vec![(
        0,
        vec![cluster.network.sign_operation("member-0", 1, opening)],
    )]);
    cluster.append_block(vec![(
        0,
        [timely, late]
            .map(|body| Transaction::sign_body(body, &[], &key).unwrap())
            .to_vec(),
    )]);
    cluster.start_nodes([0]);
    cluster.run_until_complete();

    let mut proof = prove_account(&cluster, 0, "erin").unwrap();
    assert_eq!(
        [timely, late, unexpired]
            .map(|body| proof.proves_expiry(&Transaction::sign_body(body, &[], &key).unwrap())),
        [false, true, false]
    );
    proof.sequences = Some(Default::default());
    assert!(proof.check_account().is_err());
}

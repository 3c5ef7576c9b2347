//! Every way in which a node can meet a second finalized chain.

use std::sync::Arc;

use vatrena_ledger::create_result_header;
use vatrena_types::{
    BlockFields, BlockHeader, ChangeAction, CommitCertificate, CommitVote, Digest, FinalizedBlock,
    Height, VoteSetting, testing::extend_block,
};

use super::{
    MemoryStore,
    catch_up::{Behavior, NETWORK, Simulation},
    create_chain, forge_block,
};
use crate::{
    fork_evidence::{ConflictingProof, FinalityProof, ForkEvidenceError},
    routing::ChainInput,
};

/// The first height at which the two chains differ.
const FORK_HEIGHT: Height = Height(12);

/// Returns two chains of 100 blocks, each with a certificate at every fifth height.
fn create_chains() -> [Vec<FinalizedBlock>; 2] {
    let own = create_chain(&NETWORK, 100, |height| height % 5 == 0);
    let first_rival = BlockHeader::new(BlockFields {
        view: 7,
        ..BlockFields::clone(&own[FORK_HEIGHT.0 as usize - 1].header)
    });
    let rivals = std::iter::successors(Some(first_rival), |parent| Some(extend_block(parent, &[])))
        .map(|header| FinalizedBlock {
            certificate: (header.height % 5 == 0)
                .then(|| Arc::new(NETWORK.certify_statement(CommitVote(header.get_ref())))),
            header,
        });
    let other = own[..FORK_HEIGHT.0 as usize - 1]
        .iter()
        .cloned()
        .chain(rivals)
        .take(100)
        .collect();
    [own, other]
}

fn run_ticks(simulation: &mut Simulation) {
    (0..1_000).for_each(|_| simulation.run_tick());
}

#[track_caller]
fn assert_halts(mut simulation: Simulation, chains: &[Vec<FinalizedBlock>; 2]) {
    run_ticks(&mut simulation);
    let mut evidence = simulation.evidence.expect("the node halts");
    let mut hashes = evidence.verify_evidence(&NETWORK.committee).unwrap();
    let mut expected = chains
        .each_ref()
        .map(|chain| chain[evidence.height.0 as usize - 1].header.get_hash());
    hashes.sort();
    expected.sort();
    assert_eq!(hashes, expected);

    evidence.conflicting = ConflictingProof::Commit(evidence.own.clone().unwrap());
    assert_eq!(
        evidence.verify_evidence(&NETWORK.committee),
        Err(ForkEvidenceError::SameBlock(evidence.height))
    );
}

#[test]
fn certificate_for_a_height_long_finalized_halts_the_node_only_if_it_is_valid_and_different() {
    let chains @ [own, other] = &create_chains();
    let mut simulation = Simulation::new(MemoryStore::new(own), own, &[], false);
    for harmless in [own[14].clone(), forge_block(&own[14], Height(15))] {
        simulation.handle_input(ChainInput::CheckCertificate(harmless.certificate.unwrap()));
    }
    run_ticks(&mut simulation);
    assert_eq!(simulation.evidence, None);

    // The own block at this height has no certificate, so its proof needs its descendants.
    let certificate = NETWORK.certify_statement(CommitVote(other[11].header.get_ref()));
    simulation.handle_input(ChainInput::CheckCertificate(Arc::new(certificate)));
    assert_halts(simulation, chains);
}

#[test]
fn certificate_for_a_missing_height_is_compared_once_the_height_is_fetched() {
    let chains @ [own, other] = &create_chains();
    let mut simulation = Simulation::new(
        MemoryStore::new(&own[99..]),
        own,
        &[Behavior::Honest],
        false,
    );
    simulation.handle_input(ChainInput::CheckCertificate(
        other[49].certificate.clone().unwrap(),
    ));
    assert_halts(simulation, chains);
}

#[test]
fn catch_up_from_a_peer_on_another_chain_halts_a_validator_and_a_follower() {
    let chains @ [own, other] = &create_chains();
    for is_follower in [false, true] {
        for own_height in [15, 20, 35, 95] {
            let store = MemoryStore::new(&own[..own_height]);
            assert_halts(
                Simulation::new(store, other, &[Behavior::Honest], is_follower),
                chains,
            );
        }
    }
}

#[test]
fn consensus_that_contradicts_the_store_halts_the_node() {
    let chains @ [own, other] = &create_chains();
    for first_index in [11, 20] {
        let mut simulation = Simulation::new(MemoryStore::new(&own[..20]), own, &[], false);
        for block in &other[first_index..25] {
            simulation.handle_input(ChainInput::Finalized(block.clone()));
        }
        assert_halts(simulation, chains);
    }
}

#[test]
fn header_from_a_write_ahead_log_that_joins_two_chains_halts_the_node() {
    let chains @ [own, other] = &create_chains();
    let store = MemoryStore::new(&[&own[..15], &other[16..20]].concat());
    let mut simulation = Simulation::new(store, own, &[], false);
    simulation.handle_input(ChainInput::Header(other[15].header.clone()));
    assert_halts(simulation, chains);
}

#[test]
fn certified_results_of_another_block_halt_the_node() {
    let chains @ [own, other] = &create_chains();
    let mut simulation = Simulation::new(MemoryStore::new(own), own, &[], false);
    let certificate =
        NETWORK.certify_statement(create_result_header(&other[12].header, Digest::ZERO));
    simulation.handle_input(ChainInput::ForeignResults(Arc::new(certificate)));
    assert_halts(simulation, chains);
}

#[test]
fn violation_above_the_stored_chain_has_both_certificates_in_its_evidence() {
    let chains @ [own, other] = &create_chains();
    let mut simulation = Simulation::new(MemoryStore::new(&own[..10]), own, &[], false);
    simulation.handle_input(ChainInput::CheckCertificate(
        own[19].certificate.clone().unwrap(),
    ));
    let proof = FinalityProof {
        headers: Vec::new(),
        certificate: other[19].certificate.clone().unwrap(),
    };
    simulation.handle_input(ChainInput::SafetyViolation {
        height: Height(20),
        proof,
    });
    assert_halts(simulation, chains);
}

#[test]
fn snapshot_of_another_chain_yields_valid_evidence() {
    use vatrena_types::{BlockHeader, CommitVote, Digest, StateHeader, testing};

    let network = testing::TestNetwork::new(3);
    let header = testing::extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
    let block = vatrena_types::FinalizedBlock {
        certificate: Some(
            network
                .certify_statement(CommitVote(header.get_ref()))
                .into(),
        ),
        header: header.clone(),
    };
    let find_conflict = |block_hash| {
        let certificate = network.certify_statement(StateHeader {
            height: header.height,
            block_hash,
            timestamp_ms: 1,
            accounts_root: Digest::ZERO,
        });
        let get_stored = |height| (height == header.height).then(|| block.clone());
        crate::header_sync::find_state_conflict(&certificate, get_stored)
    };
    assert_eq!(find_conflict(header.get_hash()), None);
    let hashes = (find_conflict(Digest::ZERO).unwrap()).verify_evidence(&network.committee);
    assert_eq!(hashes, Ok([header.get_hash(), Digest::ZERO]));
}

#[test]
fn certificate_of_an_abandoned_epoch_does_not_halt_a_recovered_node() {
    use std::time::Duration;

    use vatrena_types::{RecoveryPoint, testing::TestNetwork};

    use crate::header_sync::{HeaderSync, fetcher::Fetcher};

    // Returns the first block of epoch 1. The boundaries of the two chains differ in `timestamp_ms`.
    let begin_epoch = |network: &mut TestNetwork, timestamp_ms| {
        let action = ChangeAction::ProtectNames {
            substituted_names: Vec::new(),
        };
        network.apply_change(vec![action], Height(5), timestamp_ms);
        create_chain(network, 1, |_| true).remove(0)
    };
    let (mut abandoned, mut continued) = (NETWORK.clone(), NETWORK.clone());
    let abandoned_block = begin_epoch(&mut abandoned, 1_000);
    let own_block = begin_epoch(&mut continued, 2_000);
    assert_ne!(abandoned_block.header, own_block.header);
    continued.genesis.set_recovery(RecoveryPoint {
        id: Digest::ZERO,
        number: 1,
        agreed: create_chain(&NETWORK, 1, |_| true).remove(0).header,
    });

    let now = Duration::ZERO;
    let committee = continued.genesis.build_committee().into();
    let fetcher = Fetcher::new(now, &[], 16, false, 1);
    let mut machine = HeaderSync::with_fetcher(now, committee, true, fetcher);
    let input = ChainInput::CheckCertificate(abandoned_block.certificate.unwrap());
    let Ok(()) = machine.handle_input(now, input, &mut MemoryStore::new(&[own_block]));
    assert!(
        !machine.is_halted,
        "the certificate of an abandoned epoch halts the node"
    );
}

/// Returns the log up to the first block of epoch 1, and a valid certificate for padding at that block's height.
fn create_boundary() -> (Vec<FinalizedBlock>, Arc<CommitCertificate>) {
    let (mut network, mut blocks) = (NETWORK.clone(), create_chain(&NETWORK, 4, |_| true));
    let change = network.create_change(vec![ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    }]);
    let child_setting = VoteSetting::EndOfEpoch {
        height: Height(5),
        change: change.compute_digest(),
    };
    let extend_with_marker = |parent| {
        BlockHeader::new(BlockFields {
            child_setting,
            ..BlockFields::clone(&extend_block(parent, &[]))
        })
    };
    let boundary = extend_with_marker(&blocks[3].header);
    let padding = CommitVote(extend_with_marker(&boundary).get_ref());
    network.enter_epoch(network.certify_boundary(change, boundary.clone()));
    let headers = [boundary, BlockHeader::create_genesis(&network.committee)];
    blocks.extend(headers.map(|header| FinalizedBlock {
        header,
        certificate: None,
    }));
    (blocks, Arc::new(NETWORK.certify_statement(padding)))
}

/// Another thread stores the two blocks around the boundary before this machine enters the epoch.
#[test]
fn certificate_of_padding_does_not_contradict_the_first_block_of_the_next_epoch() {
    let (blocks, certificate) = create_boundary();
    let mut simulation = Simulation::new(MemoryStore::new(&blocks[..4]), &[], &[], false);
    simulation.handle_input(ChainInput::CheckCertificate(certificate));
    simulation.store = MemoryStore::new(&blocks);
    run_ticks(&mut simulation);
    assert_eq!(simulation.evidence, None);
}

#[test]
fn response_with_the_certificate_of_padding_does_not_halt_the_node() {
    let (blocks, certificate) = create_boundary();
    let mut forged_chain = blocks.clone();
    forged_chain[5] = FinalizedBlock {
        certificate: Some(certificate),
        ..forge_block(&blocks[5], Height(6))
    };
    let store = MemoryStore::new(&blocks[..5]);
    let mut simulation = Simulation::new(store, &forged_chain, &[Behavior::Honest], true);
    simulation.run_tick();
    simulation.store = MemoryStore::new(&blocks);
    run_ticks(&mut simulation);
    assert_eq!(simulation.evidence, None);
}

#[test]
fn replayed_certificate_causes_no_read_of_an_evicted_block() {
    let [own, _] = &create_chains();
    let mut simulation = Simulation::new(MemoryStore::new(own), own, &[], false);
    simulation.store.evicted_height = Height(50);
    let certificate = own[49].certificate.clone().unwrap();
    simulation.handle_input(ChainInput::CheckCertificate(certificate));
    run_ticks(&mut simulation);
    assert_eq!(simulation.evidence, None);
}

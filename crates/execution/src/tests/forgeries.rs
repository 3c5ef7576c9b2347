//! Ordered transactions with invalid signatures.

use std::fs;

use vatrena_types::{Height, Outcome, PaymentDetails, Transaction, testing::parse_account};

use super::{
    cluster::{Cluster, OPENING_BALANCE},
    prove_account,
};

const PAYMENT_COUNT: u64 = 700;
/// With this many before and after the payments, one job of the `verify` threads ends among them.
const PADDING_COUNT: u64 = 1_500;

/// Returns a transaction with the id of `original` and an invalid signature.
pub fn forge_signature(original: &Transaction) -> Transaction {
    let mut bytes = original.get_bytes().to_vec();
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    Transaction::decode(bytes.into()).unwrap()
}

#[test]
fn forged_transaction_claims_nothing_and_moves_nothing_also_in_a_replay() {
    let mut cluster = Cluster::with_payment_ids(3, None);
    let sign_payment = |number: u64| match number % 2 {
        0 => cluster.network.sign_payment("alice", number, "bob", 1),
        _ => {
            let details = PaymentDetails {
                reference: Some(format!("TX-{number}").parse().unwrap()),
                ..PaymentDetails::default()
            };
            cluster
                .network
                .sign_detailed_payment("alice", "bob", 1, &details)
        }
    };
    let payments = Vec::from_iter((0..PAYMENT_COUNT).map(sign_payment));
    let unsigned =
        [PAYMENT_COUNT, PAYMENT_COUNT + 1].map(|number| forge_signature(&sign_payment(number)));
    // At both ends of a batch, and adjacent.
    let is_forged = |index: usize| matches!(index % 100, 0 | 41 | 42 | 99);
    let mixed =
        Vec::from_iter(payments.iter().enumerate().map(|(index, payment)| {
            match is_forged(index) {
                true => forge_signature(payment),
                false => payment.clone(),
            }
        }));
    let mut batches = Vec::from_iter(mixed.chunks(100).map(|chunk| (1, chunk.to_vec())));
    for (lane, payer) in [(0, "bob"), (2, "carol")] {
        let sign_padding = |sequence| cluster.network.sign_payment(payer, sequence, payer, 1);
        batches.push((lane, (0..PADDING_COUNT).map(sign_padding).collect()));
    }
    cluster.append_block(batches);
    cluster.append_block(vec![(0, payments.clone()), (2, unsigned.into())]);
    cluster.time_ms += 1_000;
    cluster.append_block(Vec::new());

    for _ in 0..2 {
        cluster.start_nodes(0..3);
        cluster.run_until_complete();
        let balance = prove_account(&cluster, 0, "alice").unwrap().account.balance;
        assert_eq!(balance as u64, OPENING_BALANCE - PAYMENT_COUNT);
        for (index, payment) in payments.iter().enumerate() {
            let settlements = &cluster.get_node(0).settlements;
            let receipt = settlements
                .find_first_settlement(payment, |_| true)
                .unwrap()
                .unwrap();
            assert_eq!(
                (
                    &receipt.transaction,
                    receipt.proof.outcome,
                    receipt.proof.header.height
                ),
                (
                    payment,
                    Outcome::Settled,
                    Height(1 + u64::from(is_forged(index)))
                )
            );
        }
        cluster.stop_nodes().unwrap();
        // Without a snapshot, the next start executes the whole log again.
        assert!(!cluster.get_directory(0).get_snapshot_directory().exists());
    }
}

/// Returns a stopped cluster whose nodes have all taken a forgery for verified, so that a quorum has certified
/// its settlement. Only a replay that verifies it again leaves the payer's balance unchanged.
fn create_cluster_with_settled_forgery() -> Cluster {
    let mut cluster = Cluster::with_payment_ids(3, None);
    let forgery = forge_signature(&cluster.network.sign_payment("alice", 1, "bob", 1));
    cluster.append_block(vec![(0, vec![forgery])]);
    cluster.marks_batches_verified = true;
    cluster.start_nodes(0..3);
    cluster.run_until_complete();
    let block = cluster.get_node(0).settlements.get_block(Height(1));
    let outcomes = Vec::from_iter(block.unwrap().unwrap().iter_outcomes());
    assert_eq!(outcomes, [Outcome::Settled]);
    cluster.stop_nodes().unwrap();
    cluster.marks_batches_verified = false;
    cluster
}

/// Starts node 0, and returns the payer's balance after the first block.
fn replay_first_block(cluster: &mut Cluster) -> u64 {
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| cluster.get_node(0).executed_height.get() == 1);
    cluster.get_node(0).settlements.read_ledger(|ledger| {
        let (_, payer) = ledger.find_account(&parse_account("alice")).unwrap();
        payer.balance as u64
    })
}

#[test]
fn stored_result_does_not_replace_the_check_of_a_signature() {
    let mut cluster = create_cluster_with_settled_forgery();
    // The node now has what it would have after fetching the result from a peer.
    fs::remove_file(cluster.get_directory(0).get_verified_blocks_path()).unwrap();
    assert_eq!(replay_first_block(&mut cluster), OPENING_BALANCE);
    cluster.run_until(|cluster| cluster.get_node(0).supervisor.is_stopping());
    assert!(crate::is_divergence(&cluster.stop_nodes().unwrap_err()));
}

#[test]
fn replay_does_not_repeat_the_own_check_of_a_signature() {
    let mut cluster = create_cluster_with_settled_forgery();
    assert_eq!(replay_first_block(&mut cluster), OPENING_BALANCE - 1);
}

#[test]
fn verified_blocks_of_another_log_do_not_replace_the_check_of_a_signature() {
    let mut other = Cluster::with_payment_ids(3, None);
    let payment = other.network.sign_payment("alice", 1, "bob", 1);
    other.append_block(vec![(0, vec![payment])]);
    other.start_nodes(0..3);
    other.run_until_complete();
    other.stop_nodes().unwrap();

    let mut cluster = create_cluster_with_settled_forgery();
    let [source, destination] =
        [&other, &cluster].map(|cluster| cluster.get_directory(0).get_verified_blocks_path());
    fs::copy(source, destination).unwrap();
    assert_eq!(replay_first_block(&mut cluster), OPENING_BALANCE);
}

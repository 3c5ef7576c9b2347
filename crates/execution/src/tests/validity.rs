//! Signatures that a validator takes from the statements of others.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, rc::Rc, sync::Arc};

use bytes::Bytes;
use vatrena_replica::{
    certification::{
        MAX_BACKLOG_BLOCKS,
        validity::{ValidityMessage, ValidityStatement},
    },
    routing::ExecutionInput,
};
use vatrena_types::{Batch, Height, PeerIndex, Transaction, testing::parse_account};

use super::{
    cluster::{Cluster, OPENING_BALANCE},
    forgeries::forge_signature,
};

/// Returns a cluster whose nodes read no further block before their certifier has handled a peer's input.
fn create_cluster() -> Cluster {
    let mut cluster = Cluster::with_payment_ids(4, None);
    for _ in 0..MAX_BACKLOG_BLOCKS + 64 {
        cluster.append_block(Vec::new());
    }
    cluster
}

fn sign_payments(cluster: &Cluster, payer: &str, sequences: Range<u64>) -> Vec<Transaction> {
    let sign_payment = |sequence| cluster.network.sign_payment(payer, sequence, "bob", 1);
    sequences.map(sign_payment).collect()
}

fn create_forgery(cluster: &Cluster) -> Transaction {
    forge_signature(&cluster.network.sign_payment("alice", 999, "bob", 500))
}

/// Returns the statement of `validator` that every block up to the last one is valid.
fn sign_lie(cluster: &Cluster, validator: usize) -> Bytes {
    let statement = ValidityStatement {
        first_height: Height(1),
        last_height: cluster.get_height(),
        last_hash: cluster.blocks.last().unwrap().0.header.get_hash(),
        excluded_heights: Vec::new(),
    };
    statement.sign_message(&cluster.network.signers[validator])
}

fn deliver_message(cluster: &Cluster, sender: usize, receiver: usize, bytes: Bytes) {
    let sender = cluster.network.signers[sender].get_index();
    cluster.deliver_input(
        PeerIndex(receiver),
        ExecutionInput::Signatures(sender, bytes),
    );
}

fn get_spent_amount(cluster: &Cluster, index: usize) -> u64 {
    cluster.get_node(index).settlements.read_ledger(|ledger| {
        let (_, payer) = ledger.find_account(&parse_account("alice")).unwrap();
        OPENING_BALANCE - payer.balance as u64
    })
}

#[test]
fn late_validator_skips_the_valid_blocks_and_verifies_the_one_with_a_forgery() {
    let mut cluster = create_cluster();
    cluster.append_block(vec![(1, sign_payments(&cluster, "alice", 0..100))]);
    let mixed = vec![
        (1, vec![create_forgery(&cluster)]),
        (2, sign_payments(&cluster, "alice", 100..110)),
    ];
    cluster.append_block(mixed);
    cluster.append_block(vec![(2, sign_payments(&cluster, "alice", 110..130))]);
    (0..2).for_each(|_| cluster.append_block(Vec::new()));
    let (messages, height) = (Rc::new(RefCell::new(BTreeMap::new())), cluster.get_height());
    let recorded_messages = messages.clone();
    cluster.control_filter = Box::new(move |sender, bytes| {
        let Some(message) = ValidityMessage::decode(&bytes) else {
            return Some(bytes);
        };
        if message.statement.last_height == height && message.statement.excluded_heights.len() <= 1
        {
            recorded_messages.borrow_mut().insert(sender.0, bytes);
        }
        None
    });
    cluster.start_nodes(1..4);
    cluster.run_until_complete();
    cluster.run_until(|_| messages.borrow().len() == 3);
    messages.borrow_mut().insert(1, sign_lie(&cluster, 1));

    let follower = 4;
    for index in [0, follower] {
        cluster.start_nodes([index]);
        for sender in 1..4 {
            deliver_message(&cluster, sender, index, messages.borrow()[&sender].clone());
        }
    }
    cluster.run_until_complete();
    let skipped_counts = [0, follower].map(|index| {
        assert_eq!(get_spent_amount(&cluster, index), 130);
        cluster.get_node(index).skipped_signature_count.get()
    });
    assert_eq!(skipped_counts, [120, 0]);

    // A replay has no statement, and must find the forgery again.
    cluster.stop_nodes().unwrap();
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    assert_eq!(get_spent_amount(&cluster, 0), 130);
}

#[test]
fn forgeries_are_found_if_no_statement_is_usable() {
    let mut cluster = create_cluster();
    let count = 2_048;
    for first_sequence in (0..4).map(|index| index * count) {
        let padding = sign_payments(&cluster, "bob", first_sequence..first_sequence + count);
        cluster.append_block(vec![(1, padding), (2, vec![create_forgery(&cluster)])]);
    }
    cluster.control_filter =
        Box::new(|_, bytes| ValidityMessage::decode(&bytes).is_none().then_some(bytes));
    cluster.start_nodes(0..4);
    // No node has the header of these statements.
    let statement = ValidityStatement {
        last_height: Height::MAX,
        ..ValidityMessage::decode(&sign_lie(&cluster, 0))
            .unwrap()
            .statement
    };
    for (sender, signer) in cluster.network.signers.iter().enumerate() {
        for receiver in 0..4 {
            deliver_message(&cluster, sender, receiver, statement.sign_message(signer));
        }
    }
    cluster.run_until_complete();
    for index in 0..4 {
        assert_eq!(get_spent_amount(&cluster, index), 0);
        assert_eq!(cluster.get_node(index).skipped_signature_count.get(), 0);
    }
}

#[test]
fn early_checks_admit_no_forgery_of_their_own_round_or_of_a_rival_batch() {
    let mut cluster = create_cluster();
    let padding = sign_payments(&cluster, "bob", 0..2_048);
    let add_forgery = |payments: &[Transaction]| [payments, &[create_forgery(&cluster)]].concat();
    cluster.append_block(vec![
        (1, sign_payments(&cluster, "alice", 0..100)),
        (2, add_forgery(&padding)),
        (3, add_forgery(&padding)),
    ]);
    let [valid, replaced, forged] =
        [0, 1, 2].map(|index| Arc::new(cluster.blocks.last().unwrap().1[index].clone()));
    let header = replaced.get_header();
    let rival = Batch::seal_transactions(
        &cluster.network.signers[2],
        header.height,
        header.parent,
        padding,
    );

    // Alone, the node stops reading long before the last block.
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| {
        cluster.get_node(0).executed_height.get() >= MAX_BACKLOG_BLOCKS as u64
    });
    let queue = cluster.get_node(0).verification_queue.clone();
    for round in [vec![valid, Arc::new(rival)], vec![forged]] {
        queue.set_checks_early(true);
        queue.offer_batches(&round);
        cluster.run_until(|_| queue.is_idle());
    }
    cluster.start_nodes(1..4);
    cluster.run_until_complete();
    assert_eq!(get_spent_amount(&cluster, 0), 100);
}

#[test]
fn node_stops_if_its_log_returns_another_batch_than_the_block_orders() {
    for index in [0, 1] {
        let mut cluster = Cluster::with_payment_ids(3, None);
        let batches =
            [0..1, 1..2].map(|sequences| (1, sign_payments(&cluster, "alice", sequences)));
        cluster.append_block(batches.into());
        let header = *cluster.blocks[0].1[index].get_header();
        let payments = sign_payments(&cluster, "alice", 2..3);
        let signer = &cluster.network.signers[1];
        cluster.blocks[0].1[index] =
            Batch::seal_transactions(signer, header.height, header.parent, payments);
        cluster.start_nodes([0]);
        cluster.run_until(|cluster| {
            let node = cluster.get_node(0);
            node.supervisor.is_stopping() || node.executed_height.get() == 1
        });
        let error = cluster.stop_nodes().unwrap_err();
        assert!(format!("{error:#}").contains("not those that block 1 orders"));
    }
}

//! Forged copies of a batch, and the branch that an owner has lost with its disk.

mod cluster;

use bytes::Bytes;
use cluster::Cluster;
use vatrena_lanes::{Input, Message};
use vatrena_types::{Batch, BatchId, Signature, SignedBatchHeader, encode};

const OWNER: usize = 0;
const BYZANTINE: usize = 2;

fn forge_copy(batch: &Batch) -> Bytes {
    let header = SignedBatchHeader {
        signature: Signature([0; 64]),
        ..*batch.get_signed_header()
    };
    let body = &batch.get_bytes()[SignedBatchHeader::ENCODED_BYTES..];
    [&encode(&header), body].concat().into()
}

#[test]
fn forged_copy_of_the_next_own_batch_does_not_stop_the_lane() {
    let mut cluster = Cluster::new(3);
    let batch = cluster.create_batch(OWNER, None, 1);
    cluster.push_bytes(BYZANTINE, OWNER, forge_copy(&batch));
    let own_batch = Input::OwnBatch(*batch.get_signed_header(), batch.get_bytes().clone());
    cluster.deliver_input(OWNER, own_batch);
    // The verdict on the copy precedes the sync of the own batch.
    cluster.run_for_ms(1);
    cluster.store_batch(OWNER, batch.get_id(), batch.get_bytes().clone());
    cluster.run_for_ms(100);
    assert_eq!(cluster.count_holders(batch.get_id()), 3);
}

#[test]
fn forged_copy_does_not_leave_its_signature_in_the_entry_of_the_genuine_batch() {
    let mut cluster = Cluster::new(3);
    let batch = cluster.create_batch(OWNER, None, 1);
    cluster.push_bytes(BYZANTINE, 1, forge_copy(&batch));
    cluster.push_batch(&batch, 1);
    cluster.run_for_ms(1);
    let expected = *batch.get_signed_header();
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.filter = Box::new(move |_, _, message| {
        if let Message::Tip(Some(tip)) = &message {
            sender.send(**tip).unwrap();
        }
        Some(message)
    });
    cluster.connect_node(OWNER, 1..2);
    cluster.run_for_ms(1);
    assert_eq!(receiver.try_iter().collect::<Vec<_>>(), [expected]);
}

/// Returns the highest unfinalized batch of the owner's lane that it and another validator hold.
fn find_orderable_tip(cluster: &Cluster) -> Option<BatchId> {
    let finalized_height = cluster.chain.last().unwrap().lanes[OWNER].height;
    let mut held = cluster.nodes[OWNER].held.keys().rev().copied();
    held.find(|&id| id.height > finalized_height && cluster.count_holders(id) >= 2)
}

#[test]
fn lost_branch_beyond_the_windows_does_not_stop_the_lane() {
    let mut cluster = Cluster::with_link(3, 2.5e6);
    cluster.finalize_tips(&[]);
    let mut lost_tip = None;
    for _ in 0..40 {
        lost_tip = Some(cluster.append_batch(OWNER, lost_tip, 500));
        cluster.run_for_ms(200);
    }
    assert_eq!(cluster.count_holders(lost_tip.unwrap()), 1);
    cluster.wipe_node(OWNER);
    cluster.finalize_tips(&[]);
    cluster.run_for_ms(3_000);
    let resumed_tip = cluster.nodes[OWNER].own_tip.unwrap();
    cluster.finalize_tips(&[resumed_tip]);
    cluster.run_for_ms(3_000);

    let new_tip = cluster.append_chain(OWNER, Some(resumed_tip), 3, 600);
    for _ in 0..20 {
        cluster.run_for_ms(500);
        cluster.finalize_tips(find_orderable_tip(&cluster).as_slice());
    }
    let finalized_height = cluster.chain.last().unwrap().lanes[OWNER].height;
    assert!(
        finalized_height >= new_tip.height,
        "the lane is finalized to {finalized_height}, expected {}",
        new_tip.height
    );
}

//! What Byzantine owners, relays and sources can and cannot cause.

mod cluster;

use std::{cell::Cell, ops::Range, rc::Rc};

use bytes::Bytes;
use cluster::Cluster;
use vatrena_lanes::{Action, Input, LANE_QUOTA_BYTES, Message, PacedRates, Ticket};
use vatrena_types::{
    Batch, BatchHeader, Digest, PeerIndex, Signature, SignedBatchHeader, ValidatorIndex, encode,
};

const BYZANTINE: usize = 63;
const MIB: usize = 1 << 20;

fn create_unsigned_header(lane: usize, height: u64) -> Bytes {
    let header = BatchHeader {
        lane: ValidatorIndex::from_usize(lane),
        height,
        parent: Digest::ZERO,
        transactions_root: Digest::ZERO,
        transaction_count: 0,
        size_bytes: SignedBatchHeader::ENCODED_BYTES as u32,
    };
    let signature = Signature([0; 64]);
    encode(&SignedBatchHeader { header, signature }).into()
}

fn send_unsigned_headers(cluster: &mut Cluster, receivers: Range<usize>, lanes: Range<usize>) {
    for (lane, serial) in lanes.flat_map(|lane| (0..32).map(move |serial| (lane, serial))) {
        let bytes = create_unsigned_header(lane, (1 << 40) + 100 * serial);
        for receiver in receivers.clone() {
            cluster.push_bytes(BYZANTINE, receiver, bytes.clone());
        }
    }
}

/// Drops what the validators from `first_silent` on send, and counts the ranges that others are asked for.
fn count_requests(cluster: &mut Cluster, first_silent: usize) -> Rc<Cell<usize>> {
    let range_count = Rc::new(Cell::new(0));
    let counter = range_count.clone();
    cluster.filter = Box::new(move |sender, receiver, message| {
        if let Message::Fetch { ranges, .. } = &message {
            counter.update(|count| count + ranges.len() * usize::from(receiver < first_silent));
        }
        (sender < first_silent).then_some(message)
    });
    range_count
}

fn count_assemblers(cluster: &Cluster, nodes: Range<usize>) -> usize {
    let nodes = cluster.nodes[nodes].iter();
    nodes.filter(|node| node.assembled_height == 1).count()
}

fn run_unsigned_headers_and_a_withheld_body(cluster: &mut Cluster) -> usize {
    send_unsigned_headers(cluster, 0..8, 0..64);
    cluster.run_for_ms(500);
    let batch = cluster.create_batch(BYZANTINE, None, 1);
    (31..63).for_each(|holder| cluster.push_batch(&batch, holder));
    cluster.finalize_tips(&[batch.get_id()]);
    cluster.run_for_ms(1_000);
    count_assemblers(cluster, 0..63)
}

#[test]
fn unsigned_headers_do_not_delay_ordered_batches() {
    let mut cluster = Cluster::new(64);
    assert_eq!(run_unsigned_headers_and_a_withheld_body(&mut cluster), 63);
}

#[test]
fn unsigned_headers_cause_no_request() {
    let mut cluster = Cluster::new(64);
    let range_count = count_requests(&mut cluster, 64);
    send_unsigned_headers(&mut cluster, 0..4, 0..64);
    cluster.run_for_ms(1_000);
    assert_eq!(range_count.get(), 0);
}

fn run_unsigned_headers_and_a_lost_batch(cluster: &mut Cluster) -> usize {
    send_unsigned_headers(cluster, 1..63, 0..1);
    cluster.run_for_ms(100);
    cluster.filter = Box::new(|_, _, _| None);
    let lost = cluster.append_chain(0, None, 1, 1);
    cluster.filter = Box::new(|_, _, message| Some(message));
    let tip = cluster.append_batch(0, Some(lost), 1);
    cluster.run_for_ms(900);
    cluster.count_holders(tip)
}

#[test]
fn unsigned_headers_do_not_keep_a_gap_open() {
    assert_eq!(
        run_unsigned_headers_and_a_lost_batch(&mut Cluster::new(64)),
        64
    );
}

fn run_absent_parents_and_a_withheld_body(cluster: &mut Cluster) -> usize {
    let range_count = count_requests(cluster, 33);
    for (lane, serial) in (33..64).flat_map(|lane| (0..32).map(move |serial| (lane, serial))) {
        let (signer, height) = (&cluster.network.signers[lane], (1 << 40) + 100 * serial);
        let batch = Batch::seal_transactions(signer, height, Digest([1; 32]), Vec::new());
        (2..6).for_each(|receiver| cluster.push_batch(&batch, receiver));
    }
    cluster.run_for_ms(2_000);
    // For each of 4 receivers and 31 lanes: the burst, and the rate for 2 s.
    assert!(range_count.get() <= 4 * 31 * (32 + 16), "{range_count:?}");
    let batch = cluster.create_batch(BYZANTINE, None, 1);
    (0..2).for_each(|holder| cluster.push_batch(&batch, holder));
    cluster.finalize_tips(&[batch.get_id()]);
    cluster.run_for_ms(2_000);
    count_assemblers(cluster, 0..33)
}

#[test]
fn signed_batches_with_absent_parents_do_not_delay_ordered_batches() {
    assert_eq!(
        run_absent_parents_and_a_withheld_body(&mut Cluster::new(64)),
        33
    );
}

#[cfg(feature = "simulation")]
#[test]
fn each_attack_succeeds_without_its_rule() {
    use vatrena_lanes::RemovedRule::{AuthenticatedAncestors, SeparateAncestorBudget};
    let create_cluster = |rules: &[_]| {
        let mut cluster = Cluster::new(64);
        for node in &mut cluster.nodes {
            rules
                .iter()
                .for_each(|&rule| node.machine.remove_rule(rule));
        }
        cluster
    };
    let mut cluster = create_cluster(&[AuthenticatedAncestors, SeparateAncestorBudget]);
    assert_eq!(run_unsigned_headers_and_a_withheld_body(&mut cluster), 55);
    let mut cluster = create_cluster(&[AuthenticatedAncestors]);
    assert_eq!(run_unsigned_headers_and_a_lost_batch(&mut cluster), 2);
    let mut cluster = create_cluster(&[SeparateAncestorBudget]);
    assert_eq!(run_absent_parents_and_a_withheld_body(&mut cluster), 29);
}

#[test]
fn a_forged_copy_does_not_displace_the_genuine_one() {
    let mut cluster = Cluster::new(4);
    cluster.filter = Box::new(|_, _, _| None);
    let batch = cluster.create_batch(0, None, 1);
    let mut forged = batch.get_bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    cluster.push_bytes(3, 1, forged.into());
    cluster.push_batch(&batch, 1);
    cluster.run_for_ms(1);
    assert_eq!(cluster.count_holders(batch.get_id()), 1);
}

#[test]
fn a_minority_can_fill_neither_the_verification_pipeline_nor_another_lane() {
    let mut cluster = Cluster::new(64);
    for sender in 33..64 {
        for height in 1..=100 {
            cluster.push_bytes(
                sender,
                1,
                create_unsigned_header(0, 100 * sender as u64 + height),
            );
        }
        let mut tip = None;
        for _ in 0..10 {
            let (signed_header, bytes) = cluster.create_padded_batch(sender, tip, MIB);
            tip = Some(signed_header.header.compute_id());
            cluster.push_bytes(sender, 1, bytes);
        }
    }
    let honest = cluster.create_batch(0, None, 1);
    cluster.push_batch(&honest, 1);
    let jobs: Vec<_> = std::iter::from_fn(|| cluster.nodes[1].machine.poll_action())
        .filter_map(|action| match action {
            Action::Verify { id, bytes, .. } => Some((id, bytes.len())),
            _ => None,
        })
        .collect();
    assert!(jobs.iter().map(|job| job.1).sum::<usize>() < 128 * MIB);
    assert_eq!(jobs.last().unwrap().0, honest.get_id());
}

/// Each round stores a large branch and then has a small one ordered, which frees the quota.
#[test]
fn abandoned_branches_cannot_fill_the_disk() {
    let (mut cluster, mut ordered_tip) = (Cluster::new(3), None);
    for _ in 0..40 {
        let (mut tip, parent) = (ordered_tip, ordered_tip);
        for _ in 0..20 {
            let (signed_header, bytes) = cluster.create_padded_batch(0, tip, MIB);
            tip = Some(signed_header.header.compute_id());
            cluster.push_bytes(0, 1, bytes);
        }
        tip = parent;
        for _ in 0..20 {
            let batch = cluster.create_batch(0, tip, 1);
            tip = Some(batch.get_id());
            cluster.push_batch(&batch, 2);
        }
        cluster.run_for_ms(5);
        cluster.finalize_tips(&[tip.unwrap()]);
        cluster.run_for_ms(300);
        ordered_tip = tip;
    }
    assert_eq!(cluster.nodes[1].assembled_height, 40);
    let stored_bytes: usize = cluster.nodes[1].disk.iter().map(Bytes::len).sum();
    assert!(stored_bytes < LANE_QUOTA_BYTES + 21 * MIB, "{stored_bytes}");
}

/// Lane 0 appends batches of 1 MiB to a disk with 20 MiB free, and is held above `min_free_mib`.
fn assert_disk_reserve(recovered_bytes: u64, min_free_mib: u64) {
    let (mut cluster, mut tips) = (Cluster::new(3), [None; 3]);
    let mut append_batch = |cluster: &mut Cluster, lane: usize| {
        let (signed_header, bytes) = cluster.create_padded_batch(lane, tips[lane], MIB);
        let id = signed_header.header.compute_id();
        tips[lane] = Some(id);
        cluster.push_bytes(lane, 1, bytes);
        cluster.run_for_ms(1);
        let is_held = cluster.count_holders(id) > 0;
        if is_held {
            cluster.finalize_tips(&[id]);
            cluster.run_for_ms(500);
        }
        is_held
    };
    for free_mib in (1..=20).rev() {
        cluster.deliver_input(
            1,
            Input::DiskSpace(vatrena_lanes::DiskSpace {
                local_log_bytes: (free_mib == 20).then_some(recovered_bytes),
                free_bytes: free_mib << 20,
                min_free_bytes: 0,
            }),
        );
        assert_eq!(
            append_batch(&mut cluster, 0),
            free_mib > min_free_mib,
            "{free_mib} MiB free"
        );
    }
    assert!(append_batch(&mut cluster, 2));
}

#[test]
fn two_fifths_of_the_disk_are_reserved_for_lanes_that_used_little() {
    assert_disk_reserve(0, 8);
}

/// The node starts in its reserve, of which the lane gets a third.
#[test]
fn a_restart_does_not_give_the_reserve_to_one_lane() {
    assert_disk_reserve(200 << 20, 13);
}

/// Lane 0 appends batches of 1 MiB until its owner refuses payments. The disks of `full_holders` have 20 MiB, and
/// the others are unlimited. The owner restarts at `restart_batch_count`. Returns the number of batches, at most 30.
fn count_accepted_batches(
    full_holders: std::ops::Range<usize>,
    restart_batch_count: Option<u64>,
) -> u64 {
    let (mut cluster, mut tip) = (Cluster::new(3), None);
    for batch_count in 0..30_u64 {
        if restart_batch_count == Some(batch_count) {
            cluster.run_for_ms(300);
            assert_eq!(cluster.nodes[0].assembled_height, batch_count);
            cluster.restart_node(0);
        }
        for holder in full_holders.clone() {
            let space = vatrena_lanes::DiskSpace {
                local_log_bytes: Some(batch_count << 20),
                free_bytes: 20_u64.saturating_sub(batch_count) << 20,
                min_free_bytes: 0,
            };
            cluster.deliver_input(holder, Input::DiskSpace(space));
        }
        cluster.run_for_ms(300);
        if cluster.nodes[0].machine.is_disk_share_exhausted() {
            return batch_count;
        }
        let (signed_header, bytes) = cluster.create_padded_batch(0, tip, MIB);
        let id = signed_header.header.compute_id();
        cluster.deliver_input(0, Input::OwnBatch(signed_header, bytes.clone()));
        cluster.store_batch(0, id, bytes);
        cluster.run_for_ms(100);
        assert!(
            cluster.count_holders(id) >= 2,
            "the owner accepts payments that no holder stores, at {batch_count} MiB"
        );
        cluster.finalize_tips(&[id]);
        tip = Some(id);
    }
    30
}

#[test]
fn owner_refuses_payments_before_fuller_holders_stop_its_lane() {
    let batch_count = count_accepted_batches(1..3, None);
    assert!((10..=12).contains(&batch_count), "{batch_count} batches");
    // So a Byzantine minority cannot make it refuse.
    assert_eq!(count_accepted_batches(1..2, None), 30);
}

/// All disks are equal, but an owner counts only the usage since its start.
#[test]
fn restarted_owner_refuses_payments_while_its_lane_still_has_room() {
    let expected_count = count_accepted_batches(0..3, None);
    for restart_batch_count in 1..=expected_count {
        assert_eq!(
            count_accepted_batches(0..3, Some(restart_batch_count)),
            expected_count
        );
    }
}

#[test]
fn all_owners_together_get_a_bounded_share_of_a_relay() {
    let mut cluster = Cluster::new(64);
    cluster.filter = Box::new(|_, _, _| None);
    let rates = PacedRates::from_link_rate(cluster::load::PACED_BYTES_PER_SECOND);
    cluster.deliver_input(0, Input::PacedRates(rates));
    let mut tips = [None; 64];
    for lane in (0..1_000).map(|serial| 33 + serial % 31) {
        let (signed_header, bytes) = cluster.create_padded_batch(lane, tips[lane], 100_000);
        tips[lane] = Some(signed_header.header.compute_id());
        cluster.request_relay(0, 1..64, bytes);
        cluster.run_for_ms(1);
    }
    let share = cluster.nodes[0].sent_bytes as f64 / 250e6;
    assert!(
        (0.5..0.65).contains(&share),
        "relayed {share} of the uplink"
    );
}

/// The first source sends the next batch of the range shortly before each timeout.
#[test]
fn a_source_that_trickles_a_range_is_replaced() {
    let mut cluster = Cluster::new(4);
    cluster.filter = Box::new(|sender, _, message| (sender != 1).then_some(message));
    let mut batches = vec![cluster.create_batch(0, None, 1)];
    (1..32).for_each(|index| {
        batches.push(cluster.create_batch(0, Some(batches[index - 1].get_id()), 1))
    });
    batches
        .iter()
        .for_each(|batch| cluster.push_batch(batch, 2));
    cluster.finalize_tips(&[batches[31].get_id()]);
    for batch in batches.iter().rev().take(4) {
        cluster.run_for_ms(150);
        let bytes = batch.get_bytes().clone();
        cluster.deliver_input(
            3,
            Input::Message(
                PeerIndex(1),
                Message::Fetched {
                    ticket: Ticket(1),
                    bytes,
                },
            ),
        );
    }
    assert_eq!(cluster.nodes[3].assembled_height, 1);
}

/// Validators 5 to 8 never acknowledge, and earn credit with batches that no block orders. The others
/// have no clients, so they earn none. Every push of the honest batch is lost.
#[test]
fn a_stuck_lane_is_sent_again_to_validators_without_credit() {
    let mut cluster = Cluster::with_link(9, 200e3);
    cluster.muted_count = 4;
    cluster.set_false_height(vatrena_types::Height(0));
    cluster.filter =
        Box::new(|_, _, message| matches!(message, Message::Status(_)).then_some(message));
    let (id, mut tips) = (cluster.append_batch(0, None, 100), [None; 9]);
    cluster.run_for_ms(10_000);
    cluster.filter = Box::new(|_, _, message| Some(message));
    for _ in 0..30 {
        for (lane, tip) in tips.iter_mut().enumerate().skip(5) {
            let (signed_header, bytes) = cluster.create_padded_batch(lane, *tip, 5_000);
            *tip = Some(signed_header.header.compute_id());
            cluster.push_bytes(lane, 0, bytes);
        }
        cluster.run_for_ms(100);
    }
    assert_eq!(cluster.count_holders(id), 5);
}

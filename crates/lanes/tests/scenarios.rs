//! Scenarios of dissemination and retrieval, with lost, late, forked and forged batches.

mod cluster;

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use cluster::Cluster;
use proptest::prelude::*;
use vatrena_lanes::{
    Action, BatchRange, Cause, Input, LANE_QUOTA_BYTES, Message, Ticket, get_quota_charge,
};
use vatrena_types::{Batch, BatchId, PeerIndex, ValidatorIndex};

fn corrupt_body(bytes: &Bytes) -> Bytes {
    let mut altered = bytes.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    altered.into()
}

#[test]
fn holds_a_batch_only_with_its_unfinalized_ancestors() {
    let mut cluster = Cluster::new(4);
    let first = cluster.create_batch(0, None, 1);
    let second = cluster.create_batch(0, Some(first.get_id()), 1);
    for receiver in [1, 2] {
        cluster.push_batch(&second, receiver);
    }
    cluster.run_for_ms(500);
    assert_eq!(cluster.count_holders(second.get_id()), 0);

    // The other receiver fetches the parent; nobody else knows of either batch.
    cluster.push_batch(&first, 1);
    cluster.run_for_ms(5_000);
    assert_eq!(cluster.count_holders(second.get_id()), 2);
}

#[test]
fn finality_of_the_parent_height_makes_a_batch_held() {
    let mut cluster = Cluster::new(4);
    let first = cluster.create_batch(0, None, 1);
    let second = cluster.create_batch(0, Some(first.get_id()), 1);
    cluster.push_batch(&second, 1);
    cluster.run_for_ms(10);
    cluster.finalize_tips(&[first.get_id()]);
    cluster.run_for_ms(1);
    assert_eq!(cluster.count_holders(second.get_id()), 1);
}

#[test]
fn everyone_obtains_a_body_that_only_two_honest_validators_hold() {
    let mut cluster = Cluster::new(64);
    // Validators 0 to 30 are silent.
    cluster.filter = Box::new(|sender, _, message| (sender > 30).then_some(message));
    let first = cluster.create_batch(0, None, 3);
    let second = cluster.create_batch(0, Some(first.get_id()), 3);
    for holder in [62, 63] {
        cluster.push_batch(&first, holder);
        cluster.push_batch(&second, holder);
    }
    cluster.finalize_tips(&[second.get_id()]);
    cluster.run_for_ms(3_500);
    for index in 31..64 {
        assert_eq!(
            cluster.read_ordered(index, ValidatorIndex(0), 1),
            first.get_bytes()
        );
        assert_eq!(
            cluster.read_ordered(index, ValidatorIndex(0), 2),
            second.get_bytes()
        );
    }
}

#[test]
fn assembles_the_ordered_branch_of_a_forked_lane() {
    let mut cluster = Cluster::new(4);
    let [rival, ordered] =
        [1, 2].map(|transaction_count| cluster.create_batch(0, None, transaction_count));
    cluster.push_batch(&rival, 1);
    cluster.push_batch(&ordered, 2);
    cluster.finalize_tips(&[ordered.get_id()]);
    cluster.run_for_ms(1_000);
    (0..4).for_each(|index| {
        assert_eq!(
            cluster.read_ordered(index, ValidatorIndex(0), 1),
            ordered.get_bytes()
        )
    });
    assert_eq!(cluster.nodes[1].fork_count, 1);
}

/// At one round trip per batch, these ranges would take 12 s and 6 s.
#[test]
fn rivals_or_gaps_at_every_height_do_not_cost_a_round_trip_each() {
    let mut cluster = Cluster::new(4);
    let mut tips = [None; 2];
    for height in 1..=300 {
        let [rival, ordered] =
            [0, 1].map(|branch| cluster.create_batch(0, tips[branch], branch + 1));
        tips = [Some(rival.get_id()), Some(ordered.get_id())];
        cluster.push_batch(&rival, 1);
        cluster.push_batch(&ordered, 2);
        if height % 2 == 0 {
            cluster.push_batch(&ordered, 3);
        }
    }
    cluster.finalize_tips(&[tips[1].unwrap()]);
    cluster.run_for_ms(2_000);
    for index in [1, 3] {
        assert_eq!(
            cluster.read_ordered(index, ValidatorIndex(0), 1),
            cluster.read_ordered(2, ValidatorIndex(0), 1)
        );
    }
}

#[test]
fn a_full_quota_jams_only_its_own_lane_and_not_ordered_data() {
    let mut cluster = Cluster::new(4);
    let mut batches: Vec<Batch> = vec![cluster.create_batch(0, None, 1)];
    let quota_count = LANE_QUOTA_BYTES / get_quota_charge(batches[0].get_header());
    while batches.len() <= quota_count {
        batches.push(cluster.create_batch(0, batches.last().map(Batch::get_id), 1));
    }
    for batch in &batches {
        cluster.push_batch(batch, 1);
        cluster.run_for_ms(1);
    }
    let other_lane = cluster.append_chain(2, None, 2, 1);
    cluster.run_for_ms(50);
    let stored_count = cluster.nodes[1].disk.len() - 2;
    assert_eq!(stored_count, quota_count);
    assert!(cluster.nodes[1].held.contains_key(&other_lane));

    let fork = cluster.create_batch(0, None, 2);
    cluster.push_batch(&fork, 2);
    cluster.finalize_tips(&[fork.get_id()]);
    cluster.run_for_ms(500);
    assert_eq!(
        cluster.read_ordered(1, ValidatorIndex(0), 1),
        fork.get_bytes()
    );
}

#[test]
fn catches_up_from_an_empty_disk_among_byzantine_and_silent_sources() {
    let mut cluster = Cluster::new(9);
    let mut tips = [None; 3];
    for _ in 0..150 {
        tips = [0, 1, 2].map(|lane| Some(cluster.append_batch(lane, tips[lane], 2)));
        cluster.run_for_ms(25);
        cluster.finalize_tips(&tips.map(Option::unwrap));
    }
    cluster.run_for_ms(100);
    cluster.filter = Box::new(|sender, _, message| match (sender, message) {
        (0 | 1, _) => None,
        (2 | 3, Message::Fetched { ticket, bytes }) => Some(Message::Fetched {
            ticket,
            bytes: corrupt_body(&bytes),
        }),
        (_, message) => Some(message),
    });
    cluster.wipe_node(8);
    cluster.finalize_tips(&[]);
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.nodes[8].assembled_height, 151);
    for &(lane, height) in cluster.nodes[7].ordered.keys() {
        assert_eq!(
            cluster.read_ordered(8, lane, height),
            cluster.read_ordered(7, lane, height)
        );
    }
}

#[test]
fn an_owner_without_a_disk_resumes_the_longest_branch() {
    let mut cluster = Cluster::new(4);
    let finalized = cluster.append_chain(3, None, 2, 1);
    cluster.finalize_tips(&[finalized]);
    let unfinalized = cluster.append_chain(3, Some(finalized), 3, 1);
    cluster.run_for_ms(50);
    cluster.wipe_node(3);
    cluster.run_for_ms(100);
    assert_eq!(
        cluster.nodes[3].own_tip, None,
        "the finalized height is not known yet"
    );
    cluster.finalize_tips(&[]);
    cluster.run_for_ms(500);
    assert_eq!(cluster.nodes[3].own_tip, Some(unfinalized));
}

#[test]
fn resends_a_lost_tip() {
    let mut cluster = Cluster::new(4);
    cluster.filter = Box::new(|_, _, _| None);
    let tip = cluster.append_chain(0, None, 3, 1);
    cluster.filter = Box::new(|_, _, message| Some(message));
    assert_eq!(cluster.count_holders(tip), 1);
    cluster.run_for_ms(2_500);
    assert_eq!(cluster.count_holders(tip), 4);
}

#[test]
fn repairs_an_ordered_batch() {
    let mut cluster = Cluster::new(4);
    let tip = cluster.append_chain(0, None, 3, 1);
    cluster.finalize_tips(&[tip]);
    cluster.run_for_ms(100);
    let location = cluster.nodes[1].ordered[&(ValidatorIndex(0), 2)];
    cluster.nodes[1].disk[location] = Bytes::new();
    cluster.deliver_input(
        1,
        Input::Repair(BatchRange {
            tip,
            first_height: 2,
        }),
    );
    cluster.run_for_ms(200);
    assert_eq!(
        cluster.read_ordered(1, ValidatorIndex(0), 2),
        cluster.read_ordered(0, ValidatorIndex(0), 2)
    );
}

#[test]
fn relays_keep_a_hot_lane_within_the_uplink_and_avoid_bad_relays() {
    const LINK_BYTES_PER_SECOND: f64 = 4e6;
    let mut cluster = Cluster::with_link(16, LINK_BYTES_PER_SECOND);
    // Validators 1 to 4 acknowledge, but forward and serve nothing. The lane carries 0.5 MB/s.
    let dropped_count = Rc::new(Cell::new(0));
    let filter_count = dropped_count.clone();
    cluster.filter = Box::new(move |sender, _, message| match (sender, message) {
        (1..=4, Message::Fetched { .. }) => None,
        (1..=4, Message::Batch { .. }) => {
            filter_count.update(|count| count + 1);
            None
        }
        (_, message) => Some(message),
    });
    let tip = cluster.append_chain(0, None, 50, 60);
    assert_ne!(dropped_count.get(), 0, "no bad relay was ever selected");
    let sent_before = cluster.nodes[0].sent_bytes;
    let tip = cluster.append_chain(0, Some(tip), 25, 60);
    let sent_bytes = cluster.nodes[0].sent_bytes - sent_before;
    assert!(
        (sent_bytes as f64) < 0.5 * LINK_BYTES_PER_SECOND,
        "sent {sent_bytes} bytes in 0.5 s"
    );
    // Two hops after it was sealed, so without any fetch.
    cluster.run_for_ms(22);
    assert_eq!(cluster.count_holders(tip), 16);
}

proptest! {
    #[test]
    fn assembles_in_every_order_of_arrival(order in Just((0..5).collect::<Vec<usize>>()).prop_shuffle()) {
        let mut cluster = Cluster::new(3);
        cluster.filter = Box::new(|_, _, _| None);
        let mut batches = vec![cluster.create_batch(0, None, 1)];
        (1..4).for_each(|index| batches.push(cluster.create_batch(0, Some(batches[index - 1].get_id()), 1)));
        for step in order {
            prop_assert_eq!(cluster.nodes[1].assembled_height, 0);
            match batches.get(step) {
                Some(batch) => cluster.push_batch(batch, 1),
                None => cluster.finalize_tips(&[batches[3].get_id()]),
            }
            cluster.run_for_ms(3);
        }
        prop_assert_eq!(cluster.nodes[1].assembled_height, 1);
    }

    #[test]
    fn arbitrary_frames_hold_nothing(tag in 0..9_u8, tail in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..300)) {
        let mut cluster = Cluster::new(3);
        if let Ok(message) = Message::decode([&[tag], &tail[..]].concat().into()) {
            cluster.deliver_input(0, Input::Message(PeerIndex(1), message));
        }
        cluster.run_for_ms(5);
        prop_assert!(cluster.nodes[0].held.is_empty());
    }
}

#[test]
fn a_distant_owner_sends_through_its_nearest_peers() {
    let mut cluster = Cluster::new(9);
    for peer in (3..9).flat_map(|peer| [peer; 20]) {
        cluster.deliver_input(0, Input::RoundTrip(PeerIndex(peer), Duration::from_secs(4)));
    }
    // Only the two nearest peers are reachable, and one of them forwards nothing.
    cluster.filter = Box::new(|sender, receiver, message| {
        ((sender != 0 || receiver < 3) && sender != 2).then_some(message)
    });
    let tip = cluster.append_chain(0, None, 3, 1);
    cluster.run_for_ms(22);
    assert_eq!(cluster.count_holders(tip), 9);
}

#[test]
fn a_distant_owner_bypasses_a_nearest_peer_that_relays_to_nobody() {
    let mut cluster = Cluster::new(9);
    for peer in (2..9).flat_map(|peer| [peer; 20]) {
        let round_trip = Duration::from_millis(500);
        cluster.deliver_input(0, Input::RoundTrip(PeerIndex(peer), round_trip));
    }
    cluster.filter = Box::new(|sender, _, message| {
        (sender != 1 || matches!(message, Message::Status(_))).then_some(message)
    });
    let first = cluster.append_batch(0, None, 1);
    cluster.run_for_ms(100);
    assert_eq!(cluster.count_holders(first), 2);
    cluster.run_for_ms(4_000);
    cluster.finalize_tips(&[first]);

    let second = cluster.append_batch(0, Some(first), 1);
    cluster.run_for_ms(100);
    assert_eq!(cluster.count_holders(second), 9);
}

#[test]
fn relaying_an_invalid_batch_does_not_ban_the_relay_as_a_source_of_ordered_batches() {
    let mut cluster = Cluster::new(3);
    cluster.filter = Box::new(|sender, _, message| (sender != 0).then_some(message));
    let ordered = cluster.create_batch(0, None, 1);
    cluster.push_batch(&ordered, 1);
    let invalid = corrupt_body(cluster.create_batch(0, None, 2).get_bytes());
    cluster.request_relay(1, 2..3, invalid);
    cluster.run_for_ms(100);

    cluster.finalize_tips(&[ordered.get_id()]);
    cluster.run_for_ms(1_000);
    assert_eq!(cluster.nodes[2].assembled_height, 1);
}

/// Returns the share of its uplink that a validator serves to a peer that requests without pause.
fn measure_served_share(own_transaction_count: usize) -> f64 {
    const LINK_BYTES_PER_SECOND: f64 = 20e6;
    let mut cluster = Cluster::with_link(16, LINK_BYTES_PER_SECOND);
    let tip = cluster.append_chain(0, None, 20, 60);
    cluster.finalize_tips(&[tip]);
    cluster.run_for_ms(100);
    let ranges = [BatchRange {
        tip,
        first_height: 1,
    }];
    let mut own_tip = None;
    for time_ms in 0..4_000 {
        if time_ms % 20 == 0 && own_transaction_count > 0 {
            own_tip = Some(cluster.append_batch(1, own_tip, own_transaction_count));
        }
        let fetch = Message::Fetch {
            ranges: ranges.iter().map(|&range| (Ticket(1), range)).collect(),
            is_urgent: true,
        };
        cluster.deliver_input(1, Input::Message(PeerIndex(3), fetch));
        cluster.run_for_ms(1);
    }
    let traffic = cluster.nodes[1].machine.get_traffic();
    (traffic.get_bytes(Cause::Served) + traffic.get_bytes(Cause::ServedSpare)) as f64
        / (4.0 * LINK_BYTES_PER_SECOND)
}

#[test]
fn a_validator_that_requests_without_pause_gets_only_spare_capacity() {
    let [idle_share, busy_share] = [0, 80].map(measure_served_share);
    assert!(
        (0.4..0.5).contains(&idle_share),
        "served {idle_share} of an idle uplink"
    );
    assert!(
        (0.05..0.12).contains(&busy_share),
        "served {busy_share} of a busy uplink"
    );
}

/// A known issue: such requests look like those of a validator that catches up from one source.
#[test]
#[should_panic(expected = "of an idle uplink")]
fn a_validator_that_requests_without_pause_gets_a_small_share_of_the_uplink() {
    let share = measure_served_share(0);
    assert!(share < 0.2, "served {share} of an idle uplink");
}

/// Each rival names the ordered batch below it as its parent.
#[test]
fn a_rival_of_every_batch_causes_no_duplicates() {
    let (mut cluster, mut tips) = (Cluster::new(4), vec![None]);
    for height in 1..=100 {
        let [rival, ordered] = [1, 2]
            .map(|transaction_count| cluster.create_batch(0, tips[height - 1], transaction_count));
        cluster.push_batch(&rival, 1);
        (2..4).for_each(|holder| cluster.push_batch(&ordered, holder));
        tips.push(Some(ordered.get_id()));
        cluster.run_for_ms(20);
        if height % 4 == 0 {
            cluster.finalize_tips(tips[height.saturating_sub(8)].as_slice());
        }
    }
    cluster.run_for_ms(500);
    let traffic = cluster.nodes[1].machine.get_traffic();
    assert_eq!(cluster.nodes[1].assembled_height, 25);
    assert!(
        10 * traffic.get_bytes(Cause::Duplicate) < traffic.get_bytes(Cause::Fetched),
        "{traffic:?}"
    );
}

/// With the initial estimate of a lane's batch size, these ancestors would take ten round trips.
#[test]
fn small_ancestors_are_fetched_in_long_ranges_before_the_lane_has_an_ordered_batch() {
    let mut cluster = Cluster::new(4);
    cluster.links.isolated_nodes.insert(3);
    let parent = cluster.append_chain(0, None, 300, 1);
    cluster.links.isolated_nodes.clear();
    let fetch_count = Rc::new(Cell::new(0));
    let counter = fetch_count.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let is_fetch = sender == 3 && matches!(message, Message::Fetch { .. });
        counter.set(counter.get() + usize::from(is_fetch));
        Some(message)
    });
    let tip = cluster.append_batch(0, Some(parent), 1);
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.count_holders(tip), 4);
    assert!(fetch_count.get() <= 4, "{} requests", fetch_count.get());
}

#[test]
fn unfinished_reads_of_evicted_batches_delay_no_read_of_a_local_one() {
    let mut cluster = Cluster::new(4);
    let evicted_tip = cluster.append_chain(0, None, 1, 1);
    let local_tip = cluster.append_chain(0, Some(evicted_tip), 1, 1);
    cluster.finalize_tips(&[local_tip]);
    cluster.run_for_ms(500);
    let (now, machine) = (cluster.now, &mut cluster.nodes[0].machine);
    machine.set_evicted_heights(vec![evicted_tip.height, 0, 0, 0]);
    let mut count_reads = |peer, tip: BatchId, range_count| {
        let first_height = tip.height;
        let range = BatchRange { tip, first_height };
        let message = Message::Fetch {
            ranges: Vec::from_iter((1..=range_count).map(|index| (Ticket(index), range))),
            is_urgent: false,
        };
        machine.handle_input(now, Input::Message(PeerIndex(peer), message));
        machine.handle_timers(now);
        let actions = std::iter::from_fn(|| machine.poll_action());
        (actions.filter(|action| matches!(action, Action::Read(_)))).count()
    };
    assert_eq!(count_reads(1, evicted_tip, 32), 8);
    assert_eq!(count_reads(2, local_tip, 1), 1);
}

//! A peer's statement may affect only that peer: f validators that send arbitrary statuses and requests do
//! not slow the correct lanes.

mod cluster;

use std::time::Duration;

use cluster::load::{Load, get_percentile};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use vatrena_lanes::{BatchRange, Input, Message, Status, Ticket};
use vatrena_types::{BatchId, Height, PeerIndex, ValidatorIndex};

const LINK_BYTES_PER_SECOND: f64 = 50e6;
/// 31% of the link rate, as in the workload `main`.
const LEDGER_BYTES_PER_SECOND: f64 = 15.6e6;
const STATEMENT_INTERVAL_MS: u64 = 50;
const DURATION_MS: u64 = 12_000;

/// The f validators sign no results, and never attest, relay or answer. A lasting lie does more harm than
/// a varying one, so a strategy fixes the distribution of each field.
#[derive(Debug, Clone, Default)]
struct Liars {
    validator_count: usize,
    /// Of the correct lanes' rates.
    zipf_exponent: f64,
    /// `None` for a random one in each status.
    assembled_height: Option<u64>,
    spare_bytes_per_second: u64,
    /// The probability of each possible item in the fetched lanes, the stored batches, the missed heights
    /// and the refused lanes.
    item_probabilities: [f64; 4],
    claims_full_disk: bool,
    range_count: usize,
    /// The requested batches are among this many of the newest.
    requested_batch_count: usize,
    urgency_probability: f64,
    seed: u64,
}

fn generate_probability() -> impl Strategy<Value = f64> {
    prop_oneof![Just(0.0), Just(1.0), 0.0..1.0]
}

prop_compose! {
    fn generate_liars()(
        validator_count in prop::sample::select(vec![3, 4, 7, 16]),
        zipf_exponent in 0.0..1.0,
        assembled_height in prop_oneof![Just(None), Just(Some(0)), Just(Some(u64::MAX))],
        spare_bytes_per_second in prop_oneof![Just(0), Just(u64::MAX), 0..100_000_000_u64],
        item_probabilities in prop::array::uniform4(generate_probability()),
        claims_full_disk: bool,
        range_count in prop::sample::select(vec![0, 1, 16, 256]),
        requested_batch_count in prop::sample::select(vec![1, 32, usize::MAX]),
        urgency_probability in generate_probability(),
        seed: u64,
    ) -> Liars {
        Liars {
            validator_count,
            zipf_exponent,
            assembled_height,
            spare_bytes_per_second,
            item_probabilities,
            claims_full_disk,
            range_count,
            requested_batch_count,
            urgency_probability,
            seed,
        }
    }
}

fn select_items<T>(
    random: &mut StdRng,
    probability: f64,
    items: impl Iterator<Item = T>,
) -> Vec<T> {
    items.filter(|_| random.random_bool(probability)).collect()
}

impl Liars {
    fn create_load(&self) -> Load {
        let mut load = Load::with_link(
            self.validator_count,
            LINK_BYTES_PER_SECOND,
            30,
            |node, peer| 10 + (node * 7 + peer * 13 + node * peer) as u64 % 31,
        );
        load.honest_count = load.cluster.network.committee.get_quorum();
        load.cluster.muted_count = self.validator_count - load.honest_count;
        let get_weight = |lane: usize| (lane as f64 + 1.0).powf(-self.zipf_exponent);
        let weight_sum: f64 = (0..load.honest_count).map(get_weight).sum();
        for (lane, owner) in load.owners[..load.honest_count].iter_mut().enumerate() {
            owner.bytes_per_second = LEDGER_BYTES_PER_SECOND * get_weight(lane) / weight_sum;
        }
        load
    }

    /// `ids` are the batches that `receiver` holds, newest first.
    fn create_messages(
        &self,
        random: &mut StdRng,
        receiver: usize,
        ids: &[BatchId],
    ) -> Vec<Message> {
        let [fetched, stored, missed, refused] = self.item_probabilities;
        let iter_lanes = || ValidatorIndex::iter_below(self.validator_count);
        let own_ids = ids.iter().filter(|id| usize::from(id.lane) == receiver);
        let height = (self.assembled_height).unwrap_or_else(|| random.random_range(0..500));
        let mut messages = vec![Message::Status(Status {
            assembled_height: Height(height),
            spare_bytes_per_second: self.spare_bytes_per_second,
            fetched_lanes: select_items(random, fetched, iter_lanes()),
            stored_ids: select_items(random, stored, ids.iter().take(64).map(|&id| id.into())),
            missed_heights: select_items(random, missed, own_ids.take(16).map(|id| id.height)),
            refused_lanes: select_items(random, refused, iter_lanes()),
        })];
        messages.extend(self.claims_full_disk.then_some(Message::DiskShareExhausted));
        let requested_ids = &ids[..self.requested_batch_count.min(ids.len())];
        let create_range = |_| {
            let tip = *requested_ids.choose(random)?;
            let first_height = *[0, tip.height].choose(random)?;
            Some((Ticket(random.random()), BatchRange { tip, first_height }))
        };
        messages.push(Message::Fetch {
            ranges: (0..self.range_count).filter_map(create_range).collect(),
            is_urgent: random.random_bool(self.urgency_probability),
        });
        messages
    }

    fn run_attack(&self) -> Load {
        let (mut load, mut random) = (self.create_load(), StdRng::seed_from_u64(self.seed));
        for _ in 0..DURATION_MS / STATEMENT_INTERVAL_MS {
            load.run_for_ms(STATEMENT_INTERVAL_MS);
            for receiver in 0..load.honest_count {
                let held = &load.cluster.nodes[receiver].held;
                let mut ids = Vec::from_iter(held.keys().copied());
                ids.sort_by_cached_key(|id| std::cmp::Reverse(held[id]));
                for sender in (load.honest_count..self.validator_count).map(PeerIndex) {
                    for message in self.create_messages(&mut random, receiver, &ids) {
                        (load.cluster).deliver_input(receiver, Input::Message(sender, message));
                    }
                }
            }
        }
        load
    }
}

fn assert_unaffected_lanes(liars: &Liars) {
    let load = liars.run_attack();
    for (lane, owner) in load.owners[..load.honest_count].iter().enumerate() {
        let offered_bytes = owner.bytes_per_second * DURATION_MS as f64 / 1e3;
        let share = owner.ordered_bytes as f64 / offered_bytes;
        assert!(share >= 0.95, "lane {lane} has ordered {share} of its load");
        let delay = get_percentile(load.list_holding_delays(lane, Duration::from_secs(2)), 99);
        assert!(
            delay < Duration::from_millis(250),
            "the p99 until a quorum holds a batch of lane {lane} is {delay:?}"
        );
        assert!(!load.cluster.nodes[lane].machine.is_disk_share_exhausted());
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24,
        max_shrink_iters: 16,
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn correct_lanes_order_their_load_whatever_f_validators_state(liars in generate_liars()) {
        assert_unaffected_lanes(&liars);
    }
}

/// The budget of lane 0 allows one copy of each batch.
#[test]
fn single_copy_does_not_go_to_a_validator_that_only_sends_statuses() {
    assert_unaffected_lanes(&Liars {
        validator_count: 3,
        zipf_exponent: 0.85,
        ..Liars::default()
    });
}

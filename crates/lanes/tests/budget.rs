//! The byte budget on links of 2.2 times the ledger's rate, with f Byzantine validators that attest
//! no honest batch, so that every honest validator is needed for every honest lane.

mod cluster;

use std::time::Duration;

use cluster::load::{Load, get_percentile};
use vatrena_lanes::{Cause, Input, Message, Routes, Status, Ticket};
use vatrena_types::{Height, PeerIndex, SignedBatchHeader, ValidatorIndex};

const LINK_FACTOR: f64 = 2.2;
const ONSET_MS: u64 = 1_500;
const MEASUREMENT_START: Duration = Duration::from_millis(4_500);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    Crash,
    /// Stays connected and sends nothing.
    Silent,
    /// Delivers its lane to two honest validators, claims every batch, and neither relays nor answers.
    Withhold,
    /// The same, but declines every request at once.
    Deny,
    /// Has no lane, offers to relay and does not, reports every relay, and asks everyone for everything.
    FreeRide,
    /// Delivers its lane, and otherwise acts as a free rider.
    Feign,
    /// Has no lane, acknowledges, and relays and answers only for the other Byzantine validators.
    Clique,
    /// Delivers its lane, and has every honest validator relay each batch to all Byzantine ones.
    Reflect,
    /// Withholds, and requests each withheld batch from its holders before any honest validator does.
    Preempt,
}

#[derive(Debug, Clone, Copy)]
struct Scenario {
    size: usize,
    ledger_rate: f64,
    zipf_exponent: f64,
    /// The number of honest validators without clients.
    idle_count: usize,
    behavior: Behavior,
}

#[derive(Debug)]
struct Outcome {
    /// From sealing until a quorum holds an honest batch, at p99.
    holding_delay: Duration,
    /// The longest such delay, from the onset of the attack on.
    longest_delay: Duration,
    /// From finality until the last honest validator has a block, at p99.
    assembly_delay: Duration,
    /// The most that an honest validator received, as a multiple of the ledger.
    received_ratio: f64,
    /// What the honest validators sent on average.
    sent_ratio: f64,
    /// What `sent_ratio` omits: the spare answers, if validators feign misses.
    omitted_ratio: f64,
}

fn set_rates(load: &mut Load, scenario: Scenario, lane_count: usize) {
    // Honest and Byzantine lanes alternate in the order of their rates.
    let honest_count = scenario.size / 2 + 1;
    let get_rank = |lane: usize| {
        if lane < honest_count {
            2 * lane
        } else {
            2 * (lane - honest_count) + 3
        }
    };
    let get_weight = |lane| (get_rank(lane) as f64 + 1.0).powf(-scenario.zipf_exponent);
    let idle_count = scenario.idle_count;
    let get_weight = |lane| {
        if (honest_count - idle_count..honest_count).contains(&lane) {
            0.0
        } else {
            get_weight(lane)
        }
    };
    let weight_sum: f64 = (0..scenario.size).map(get_weight).sum();
    let moved_weight =
        (lane_count..scenario.size).map(get_weight).sum::<f64>() / (lane_count - idle_count) as f64;
    for (lane, owner) in load.owners.iter_mut().enumerate() {
        let weight = if lane < lane_count && get_weight(lane) > 0.0 {
            get_weight(lane) + moved_weight
        } else {
            0.0
        };
        owner.bytes_per_second = scenario.ledger_rate * weight / weight_sum;
    }
}

fn start_behavior(load: &mut Load, scenario: Scenario) {
    let (size, behavior, honest_count) = (scenario.size, scenario.behavior, scenario.size / 2 + 1);
    if behavior == Behavior::Honest {
        return;
    }
    load.honest_count = honest_count;
    if matches!(
        behavior,
        Behavior::Crash | Behavior::Silent | Behavior::FreeRide | Behavior::Clique
    ) {
        set_rates(load, scenario, honest_count);
    }
    if matches!(
        behavior,
        Behavior::Withhold | Behavior::Deny | Behavior::Preempt
    ) {
        (load.owners[honest_count..].iter_mut()).for_each(|owner| owner.receivers = vec![0, 1]);
    }
    if matches!(behavior, Behavior::Crash | Behavior::Silent) {
        load.cluster.muted_count = size - honest_count;
    }
    for (node, peer) in
        (0..honest_count).flat_map(|node| (honest_count..size).map(move |peer| (node, peer)))
    {
        if behavior == Behavior::Crash {
            load.cluster
                .deliver_input(node, Input::Disconnected(PeerIndex(peer)));
        }
    }
    let signers = load.cluster.network.signers.clone();
    load.cluster.filter = Box::new(move |sender, receiver, message| match message {
        message if sender < honest_count || receiver >= honest_count => Some(message),
        Message::Batch { mut routes, bytes } => {
            let id = (SignedBatchHeader::decode_prefix(&bytes).ok()?.header).compute_id();
            if behavior == Behavior::Reflect {
                let entries = (honest_count..size)
                    .map(|target| [target, receiver].map(ValidatorIndex::from_usize).into());
                routes = Some(Routes::sign_entries(&signers[sender], id, entries.collect()).into());
            }
            (usize::from(id.lane) == sender).then_some(Message::Batch { routes, bytes })
        }
        Message::Fetched { ticket, .. } => {
            (behavior == Behavior::Deny).then_some(Message::Declined {
                ticket,
                holders: vec![ValidatorIndex(2)],
            })
        }
        Message::Declined { .. } if behavior != Behavior::Deny => None,
        Message::Status(status) => Some(Message::Status(Status {
            assembled_height: match behavior {
                Behavior::Withhold | Behavior::Deny | Behavior::Preempt => Height::MAX,
                _ => Height(0),
            },
            spare_bytes_per_second: u64::MAX,
            refused_lanes: Vec::new(),
            ..status
        })),
        message => Some(message),
    });
}

/// Has every Byzantine validator request, and report as missed, the batches of the latest block.
fn feign_misses(load: &mut Load) {
    let header = load.cluster.chain.last().unwrap().clone();
    let tips: Vec<_> = (header.iter_advanced_lanes())
        .map(|(lane, entry)| entry.get_tip_id(lane))
        .collect();
    for node in 0..load.honest_count {
        let status = Status {
            spare_bytes_per_second: u64::MAX,
            fetched_lanes: ValidatorIndex::iter_below(load.owners.len()).collect(),
            missed_heights: header.lanes[node].get_heights().collect(),
            ..Status::default()
        };
        let ranges = tips
            .iter()
            .map(|&tip| (Ticket(u64::MAX), tip.into()))
            .collect();
        let fetch = Message::Fetch {
            ranges,
            is_urgent: true,
        };
        for peer in PeerIndex::iter_below(load.owners.len()).skip(load.honest_count) {
            for message in [Message::Status(status.clone()), fetch.clone()] {
                load.cluster
                    .deliver_input(node, Input::Message(peer, message));
            }
        }
    }
}

/// Has two Byzantine validators request the withheld batches that `holder` stored from `disk_index` on.
fn request_withheld_batches(load: &mut Load, holder: usize, disk_index: usize) {
    let ids: Vec<_> = (load.cluster.nodes[holder].disk[disk_index..].iter())
        .map(|bytes| (SignedBatchHeader::decode_prefix(bytes).unwrap().header).compute_id())
        .filter(|id| usize::from(id.lane) >= load.honest_count)
        .collect();
    let byzantine_count = load.owners.len() - load.honest_count;
    for (id, offset) in ids.into_iter().flat_map(|id| [(id, 0), (id, 1)]) {
        let peer = load.honest_count + (usize::from(id.lane) + offset) % byzantine_count;
        let message = Message::Fetch {
            ranges: vec![(Ticket(u64::MAX), id.into())],
            is_urgent: true,
        };
        (load.cluster).deliver_input(holder, Input::Message(PeerIndex(peer), message));
    }
}

fn run_scenario(scenario: Scenario, duration_ms: u64) -> Outcome {
    let get_delay_ms =
        |node: usize, peer: usize| 10 + ((node * 7 + peer * 13 + node * peer) % 31) as u64;
    let mut load = Load::with_link(
        scenario.size,
        LINK_FACTOR * scenario.ledger_rate,
        30,
        get_delay_ms,
    );
    set_rates(&mut load, scenario, scenario.size);
    load.run_for_ms(ONSET_MS);
    start_behavior(&mut load, scenario);
    let count_bytes = |load: &Load, causes: &[Cause]| -> Vec<u64> {
        let nodes = load.cluster.nodes[..load.honest_count].iter();
        nodes
            .map(|node| {
                causes
                    .iter()
                    .map(|&cause| node.machine.get_traffic().get_bytes(cause))
                    .sum()
            })
            .collect()
    };
    let received = [
        Cause::Pushed,
        Cause::Fetched,
        Cause::Duplicate,
        Cause::Discarded,
    ];
    // Validators that request everything fill the idle uplinks, at the lowest priority.
    let is_feigning = matches!(scenario.behavior, Behavior::FreeRide | Behavior::Feign);
    let sent = [
        Cause::Direct,
        Cause::Relayed,
        Cause::Served,
        Cause::ServedSpare,
    ];
    let (sent, omitted) = sent.split_at(sent.len() - usize::from(is_feigning));
    let groups = [&received[..], sent, omitted];
    let mut initial_bytes = None;
    while load.cluster.now < Duration::from_millis(duration_ms) {
        for _ in 0..25 {
            let disk_indices = [0, 1].map(|holder| (holder, load.cluster.nodes[holder].disk.len()));
            load.run_for_ms(1);
            if scenario.behavior == Behavior::Preempt {
                for (holder, disk_index) in disk_indices {
                    request_withheld_batches(&mut load, holder, disk_index);
                }
            }
        }
        if is_feigning {
            feign_misses(&mut load);
        }
        if load.cluster.now >= MEASUREMENT_START {
            initial_bytes.get_or_insert_with(|| groups.map(|causes| count_bytes(&load, causes)));
        }
    }
    let ledger_bytes = scenario.ledger_rate * (load.cluster.now - MEASUREMENT_START).as_secs_f64();
    let [received_ratios, sent_ratios, omitted_ratios] = [0, 1, 2].map(|index| -> Vec<f64> {
        let totals = count_bytes(&load, groups[index]).into_iter();
        (totals.zip(&initial_bytes.as_ref().unwrap()[index]))
            .map(|(total, initial)| (total - initial) as f64 / ledger_bytes)
            .collect()
    });
    let honest = || 0..load.honest_count;
    let mut delays = honest().map(|node| load.list_assembly_delays(node, MEASUREMENT_START));
    let first_delays = delays.next().unwrap();
    let latest_delays = delays.fold(first_delays, |latest, delays| {
        latest
            .into_iter()
            .zip(delays)
            .map(|(left, right)| left.max(right))
            .collect()
    });
    Outcome {
        holding_delay: get_percentile(
            honest()
                .flat_map(|lane| load.list_holding_delays(lane, MEASUREMENT_START))
                .collect(),
            99,
        ),
        longest_delay: (honest().flat_map(|lane| load.list_holding_delays(lane, Duration::ZERO)))
            .max()
            .unwrap(),
        assembly_delay: get_percentile(latest_delays, 99),
        received_ratio: received_ratios.into_iter().fold(0.0, f64::max),
        sent_ratio: sent_ratios.iter().sum::<f64>() / sent_ratios.len() as f64,
        omitted_ratio: omitted_ratios.iter().sum::<f64>() / omitted_ratios.len() as f64,
    }
}

fn create_scenario(behavior: Behavior) -> Scenario {
    Scenario {
        size: 16,
        ledger_rate: 10.2e6,
        zipf_exponent: 0.5,
        idle_count: 0,
        behavior,
    }
}

fn assert_bounds(scenario: Scenario, holding_ms: u64, assembly_ms: u64, sent_ratio: f64) {
    let outcome = run_scenario(scenario, 10_000);
    println!("{scenario:?}: {outcome:?}");
    assert!(
        outcome.holding_delay <= Duration::from_millis(holding_ms)
            && outcome.assembly_delay <= Duration::from_millis(assembly_ms)
            && outcome.longest_delay <= Duration::from_secs(2)
            && outcome.received_ratio <= 1.15
            && outcome.sent_ratio <= sent_ratio,
        "{scenario:?}: {outcome:?}"
    );
}

#[test]
fn a_healthy_validator_sends_the_ledger_once() {
    assert_bounds(create_scenario(Behavior::Honest), 120, 60, 1.0);
}

#[test]
fn silent_validators_cost_what_crashed_ones_do() {
    for behavior in [Behavior::Crash, Behavior::Silent] {
        assert_bounds(create_scenario(behavior), 150, 60, 0.95);
    }
}

#[test]
fn validators_without_clients_relay_for_each_other() {
    assert_bounds(create_scenario(Behavior::Clique), 160, 60, 1.3);
}

#[test]
fn a_third_of_the_ledger_spreads_from_two_holders() {
    for behavior in [Behavior::Withhold, Behavior::Deny] {
        assert_bounds(create_scenario(behavior), 200, 650, 1.4);
    }
}

#[test]
fn validators_that_request_everything_displace_no_honest_copy() {
    for behavior in [Behavior::FreeRide, Behavior::Feign] {
        assert_bounds(create_scenario(behavior), 450, 300, 1.5);
    }
}

#[test]
fn honest_validators_without_clients_do_not_starve() {
    for behavior in [Behavior::Withhold, Behavior::FreeRide] {
        let scenario = Scenario {
            idle_count: 4,
            ..create_scenario(behavior)
        };
        assert_bounds(scenario, 500, 800, 1.4);
    }
}

#[test]
fn a_lane_with_two_fifths_of_the_ledger_finds_honest_relays() {
    for behavior in [Behavior::Withhold, Behavior::FreeRide] {
        let scenario = Scenario {
            zipf_exponent: 1.2,
            ..create_scenario(behavior)
        };
        assert_bounds(scenario, 400, 550, 1.6);
    }
}

#[test]
fn copies_that_byzantine_validators_request_first_do_not_stop_the_spread() {
    assert_bounds(create_scenario(Behavior::Preempt), 200, 900, 1.45);
    let scenario = Scenario {
        idle_count: 4,
        ..create_scenario(Behavior::Preempt)
    };
    assert_bounds(scenario, 500, 1_800, 1.4);
}

/// The bounds are those of the other attacks on a hot lane.
#[test]
fn copies_relayed_to_byzantine_validators_stay_within_the_budget() {
    let scenario = Scenario {
        zipf_exponent: 1.2,
        ..create_scenario(Behavior::Reflect)
    };
    assert_bounds(scenario, 400, 650, 1.6);
}

/// A known issue: answers without credit may take half of the link.
#[test]
#[should_panic(expected = "the requests fill the honest uplinks")]
fn validators_that_request_everything_do_not_fill_the_uplinks() {
    let outcome = run_scenario(create_scenario(Behavior::FreeRide), 10_000);
    assert!(
        outcome.sent_ratio + outcome.omitted_ratio <= 1.75,
        "the requests fill the honest uplinks: {outcome:?}"
    );
}

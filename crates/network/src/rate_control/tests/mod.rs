//! The controller in a closed loop with a fluid model of one uplink, in virtual time.

use std::collections::VecDeque;
use std::ops::Range;

use proptest::prelude::*;

use super::*;

mod delay_causes;

const DELTA: Duration = Duration::from_millis(100);
const LINK_MBIT_S: u64 = 2_000;
const STEP_MS: usize = 10;
const BUFFER_MS: f64 = 300.0;
/// A probe waits for its echo, and the echo for the next update.
const FEEDBACK_LAG_MS: usize = 120;
/// The real rate of a link whose configured rate is overstated by 60%.
const SLOW_CAPACITY: f64 = 0.625;
const LEDGER_SHARE: f64 = 0.36;

/// Rates are shares of the configured link rate.
#[derive(Clone, Copy)]
struct Conditions {
    delta: Duration,
    capacity: f64,
    /// Indexed by priority. Live traffic that is not sent accumulates.
    demands: [f64; PRIORITY_COUNT],
    /// Indexed by [`ClientClass`]. They get what the peers leave.
    client_demands: [f64; ClientClass::COUNT],
    /// The delay that bulk traffic does not cause.
    external_delay_ms: f64,
    buffer_ms: f64,
    /// Whether a probe reports a delay only after it has waited that long, and the queue keeps its bytes when
    /// the capacity changes.
    has_fifo_queue: bool,
    /// Whether the usage is measured behind the queue, as that of a downlink is.
    is_downlink: bool,
}

const HEALTHY: Conditions = Conditions {
    delta: DELTA,
    capacity: SLOW_CAPACITY,
    demands: [LEDGER_SHARE, 0.0, 0.0],
    client_demands: [0.0; ClientClass::COUNT],
    external_delay_ms: 0.0,
    buffer_ms: BUFFER_MS,
    has_fifo_queue: false,
    is_downlink: false,
};

struct Step {
    queue_ms: f64,
    sent_shares: [f64; PRIORITY_COUNT],
    client_share: f64,
    /// The time that the unsent live traffic took to arrive.
    live_backlog_ms: f64,
    total_percent: u64,
}

struct Trace(Vec<Step>);

impl Trace {
    fn list_values(&self, range_s: Range<usize>, get_value: impl Fn(&Step) -> f64) -> Vec<f64> {
        let steps = &self.0[range_s.start * 1_000 / STEP_MS..range_s.end * 1_000 / STEP_MS];
        steps.iter().map(get_value).collect()
    }

    fn get_max(&self, range_s: Range<usize>, get_value: impl Fn(&Step) -> f64) -> f64 {
        (self.list_values(range_s, get_value).into_iter()).fold(0.0, f64::max)
    }

    fn get_mean(&self, range_s: Range<usize>, get_value: impl Fn(&Step) -> f64) -> f64 {
        let values = self.list_values(range_s, get_value);
        values.iter().sum::<f64>() / values.len() as f64
    }
}

fn create_sample(delay_ms: f64, echo_time_ms: f64) -> Option<DelaySample> {
    let [outbound, echo_time] =
        [delay_ms, echo_time_ms].map(|ms| Duration::from_secs_f64(ms / 1e3));
    Some(DelaySample {
        queueing_delay: QueueingDelay {
            outbound,
            inbound: Duration::ZERO,
        },
        echo_time: Some(echo_time),
    })
}

/// `get_conditions` takes the time in milliseconds.
fn simulate_link(duration_s: usize, get_conditions: impl Fn(usize) -> Conditions) -> Trace {
    simulate_distant_link(duration_s, 0, get_conditions)
}

/// The traffic follows the mean limit of catch-up in the last `response_ms`, as for senders at various distances.
fn simulate_distant_link(
    duration_s: usize,
    response_ms: usize,
    get_conditions: impl Fn(usize) -> Conditions,
) -> Trace {
    let mut catch_up_percents = VecDeque::from(vec![0; response_ms / STEP_MS]);
    let mut controller = RateController::new(LINK_MBIT_S);
    let (mut shares, mut usage) = (BulkShares::default(), BulkUsage::default());
    // The arrival time and the delay of each probe.
    let (mut probes, mut delay_ms) = (VecDeque::new(), 0.0);
    let (mut queue_ms, mut live_backlog, mut steps) = (0.0_f64, 0.0, Vec::new());
    let mut previous_capacity = 1.0;
    for time_ms in (0..duration_s * 1_000).step_by(STEP_MS) {
        let Conditions {
            delta,
            capacity,
            mut demands,
            client_demands,
            external_delay_ms,
            buffer_ms,
            has_fifo_queue,
            is_downlink,
        } = get_conditions(time_ms);
        if has_fifo_queue {
            queue_ms = buffer_ms.min(queue_ms * previous_capacity / capacity);
        }
        previous_capacity = capacity;
        let live_demand = demands[0];
        demands[0] += live_backlog;
        let [repair_percent, catch_up_percent] = shares.background_egress_percents;
        catch_up_percents.push_back(catch_up_percent);
        let catch_up_percent =
            catch_up_percents.iter().sum::<u64>() / catch_up_percents.len() as u64;
        catch_up_percents.pop_front();
        let percents = [shares.egress_percent, repair_percent, catch_up_percent];
        // A full buffer makes TCP slow down to the capacity.
        let mut available = capacity * (1.0 + (buffer_ms - queue_ms) / STEP_MS as f64);
        let sent_shares: [f64; PRIORITY_COUNT] = std::array::from_fn(|index| {
            available = available.min(percents[index] as f64 / 100.0);
            let sent_share = available.min(demands[index]);
            available -= sent_share;
            sent_share
        });
        live_backlog = demands[0] - sent_shares[0];
        let peer_share: f64 = sent_shares.iter().sum();
        let mut client_share = 0.0;
        let step_bytes = (LINK_MBIT_S as usize * 125 * STEP_MS) as f64;
        for (index, total) in usage.client_bytes[0].iter_mut().enumerate() {
            let share = (shares.egress_percent as f64 / 100.0 - peer_share - client_share)
                .min(shares.client_permilles[0][index] as f64 / 1e3)
                .clamp(0.0, client_demands[index]);
            client_share += share;
            *total += (share * step_bytes) as u64;
        }
        let total_share = peer_share + client_share;
        queue_ms = (queue_ms + STEP_MS as f64 * (total_share / capacity - 1.0)).max(0.0);
        for (index, total) in usage.sent_bytes.iter_mut().enumerate() {
            let share = match is_downlink && index == 0 && queue_ms > 0.0 {
                true => capacity,
                false => sent_shares[index..].iter().sum(),
            };
            *total += (share * step_bytes) as u64;
        }
        let probe_delay_ms = queue_ms + external_delay_ms;
        let transit_ms = usize::from(has_fifo_queue) * probe_delay_ms as usize;
        probes.push_back((time_ms + FEEDBACK_LAG_MS + transit_ms, probe_delay_ms));
        while let Some(probe) = probes.pop_front_if(|probe| probe.0 <= time_ms) {
            delay_ms = probe.1;
        }
        if time_ms % RateController::UPDATE_INTERVAL.as_millis() as usize == 0 {
            let sample = create_sample(delay_ms, delay_ms + 5.0);
            let samples = [None, sample, sample, sample];
            shares =
                controller.update_shares(delta, RateController::UPDATE_INTERVAL, &samples, usage);
        }
        steps.push(Step {
            queue_ms,
            sent_shares,
            client_share,
            live_backlog_ms: STEP_MS as f64 * live_backlog / live_demand,
            total_percent: shares.egress_percent,
        });
    }
    Trace(steps)
}

/// Adds unlimited demand of `priority` from the fifth second.
fn simulate_flood(priority: usize, capacity: f64, live_share: f64) -> Trace {
    simulate_link(60, |time_ms| {
        let mut demands = [live_share, 0.0, 0.0];
        demands[priority] += f64::from(time_ms >= 5_000);
        Conditions {
            capacity,
            demands,
            ..HEALTHY
        }
    })
}

/// Returns an exponentially distributed delay that is constant for each `period_ms`.
fn draw_noise_ms(time_ms: usize, period_ms: usize, mean_ms: f64) -> f64 {
    let digest = vatrena_types::Digest::hash_value("noise", &((time_ms / period_ms) as u64));
    let uniform = f64::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) / 65_536.0;
    -mean_ms * (1.0 - uniform).ln()
}

#[test]
fn background_floods_fill_an_overstated_link_without_delaying_control_or_live_traffic() {
    for (capacity, live_share) in [(SLOW_CAPACITY, LEDGER_SHARE), (0.25, 0.14), (0.1, 0.05)] {
        for (priority, max_queue_ms) in [(1, 80.0), (2, 40.0)] {
            let trace = simulate_flood(priority, capacity, live_share);
            let queue_ms = trace.get_max(20..60, |step| step.queue_ms);
            assert!(queue_ms < max_queue_ms, "{capacity} {priority}: {queue_ms}");
            assert!(trace.get_max(20..60, |step| step.live_backlog_ms) < 1.0);
            let flood_share = trace.get_mean(20..60, |step| step.sent_shares[priority]);
            assert!(flood_share > 0.8 * (capacity - live_share), "{flood_share}");
        }
    }
}

#[test]
fn client_floods_keep_the_queue_of_an_overstated_link_short_from_their_first_byte() {
    for class in ClientClass::ALL {
        for capacity in [1.0, SLOW_CAPACITY, 0.4, 0.25, 0.15] {
            for live_share in [0.0, capacity / 2.0] {
                let get_conditions = |time_ms| {
                    let mut client_demands = [0.0; ClientClass::COUNT];
                    // The flood pauses until its delivered rate is forgotten.
                    client_demands[class as usize] = f64::from(time_ms % 45_000 >= 15_000);
                    Conditions {
                        capacity,
                        demands: [live_share, 0.0, 0.0],
                        client_demands,
                        ..HEALTHY
                    }
                };
                let trace = simulate_link(90, get_conditions);
                let queue_ms = trace.get_max(0..90, |step| step.queue_ms);
                let used_ratio = trace.get_mean(30..45, |step| step.client_share)
                    / (capacity.min(MAX_SHARE) - live_share);
                assert!(
                    used_ratio > 0.8 && queue_ms < 70.0,
                    "{class:?} {capacity} {live_share}: {used_ratio} {queue_ms}"
                );
            }
        }
    }
}

/// Reads that take all they get for 250 ms of every 500, until the flood at `flood_start_ms`.
fn simulate_intermittent_reads(capacity: f64, live_share: f64, flood_start_ms: usize) -> Trace {
    simulate_link(60, |time_ms| Conditions {
        capacity,
        demands: [live_share, 0.0, 0.0],
        client_demands: [
            0.0,
            f64::from(time_ms % 500 < 250 || time_ms >= flood_start_ms),
        ],
        ..HEALTHY
    })
}

#[test]
fn limit_of_reads_grows_although_their_reader_pauses_between_pages() {
    let read_share = simulate_intermittent_reads(1.0, 0.0, usize::MAX)
        .get_mean(15..20, |step| step.client_share);
    assert!(read_share > 0.3, "{read_share}");
}

#[test]
fn intermittent_reads_do_not_earn_a_limit_that_the_link_lacks() {
    for capacity in [SLOW_CAPACITY, 0.4, 0.25, 0.15] {
        for live_share in [0.0, capacity / 2.0] {
            for flood_start_ms in (20_000..40_000).step_by(1_700) {
                let trace = simulate_intermittent_reads(capacity, live_share, flood_start_ms);
                let queue_ms = trace.get_max(0..60, |step| step.queue_ms);
                assert!(
                    queue_ms < 70.0,
                    "{capacity} {live_share} {flood_start_ms}: {queue_ms}"
                );
            }
        }
    }
}

/// Without that headroom, the backlog after a pause of 100 ms takes a feed 700 ms to clear.
#[test]
fn steady_reads_beside_the_ledger_have_headroom_for_a_backlog() {
    let trace = simulate_link(21, |time_ms| Conditions {
        capacity: 1.0,
        client_demands: [0.0, if time_ms < 20_000 { 0.1 } else { 1.0 }],
        ..HEALTHY
    });
    let burst_share = trace.0[20_000 / STEP_MS].client_share;
    assert!(burst_share > 0.16, "{burst_share}");
}

#[test]
fn reads_do_not_starve_catch_up_on_an_overstated_link() {
    for capacity in [SLOW_CAPACITY, 0.25] {
        let trace = simulate_link(120, |time_ms| Conditions {
            capacity,
            demands: [0.05, 0.0, f64::from(time_ms > 30_000)],
            client_demands: [0.0, 1.0],
            ..HEALTHY
        });
        let used_ratio = trace.get_mean(40..120, |step| step.sent_shares[2]) / (capacity - 0.05);
        assert!(used_ratio > 0.2, "{capacity}: {used_ratio}");
    }
}

/// The limits of peers start at a fixed share of the configured rate; see `journal/bugs/bug-overstated-link-peer-burst.md`.
#[test]
#[should_panic(expected = "the first burst of peer traffic exceeds Δ")]
fn peer_floods_keep_the_queue_of_an_overstated_link_short_from_their_first_byte() {
    for priority in 0..PRIORITY_COUNT {
        let queue_ms = simulate_flood(priority, 0.25, 0.05).get_max(0..20, |step| step.queue_ms);
        assert!(
            queue_ms < 100.0,
            "the first burst of peer traffic exceeds Δ: {priority} {queue_ms}"
        );
    }
}

#[test]
fn ledger_keeps_its_rate_under_periodic_spikes_of_the_control_delay() {
    let [baseline_backlog_ms, backlog_ms] = [20.0, 150.0].map(|spike_ms| {
        let trace = simulate_link(360, |time_ms| Conditions {
            capacity: 1.0,
            demands: [0.31, 0.0, 0.0],
            external_delay_ms: spike_ms * f64::from(time_ms % 2_000 >= 1_000),
            ..HEALTHY
        });
        trace.get_max(0..360, |step| step.live_backlog_ms)
    });
    assert!(baseline_backlog_ms < 300.0, "{baseline_backlog_ms}");
    assert!(
        backlog_ms < 5_000.0,
        "delay spikes keep the limit below the rate of the ledger: a backlog of {backlog_ms} ms"
    );
}

#[test]
fn catch_up_starts_without_a_burst() {
    let trace = simulate_flood(2, SLOW_CAPACITY, LEDGER_SHARE);
    assert!(trace.get_max(0..20, |step| step.queue_ms) < 40.0);
    assert!(trace.get_mean(6..7, |step| step.sent_shares[2]) > 0.2);
}

#[test]
fn catch_up_reaches_the_full_rate_of_a_correctly_configured_link() {
    let trace = simulate_flood(2, 1.0, 0.01);
    assert!(trace.get_mean(8..60, |step| step.sent_shares[2]) > 0.83);
}

#[test]
fn live_overload_is_limited_to_the_capacity() {
    for capacity in [SLOW_CAPACITY, 0.25, 0.1] {
        let trace = simulate_flood(0, capacity, 0.05);
        let queue_ms = trace.get_max(20..60, |step| step.queue_ms);
        assert!(queue_ms < 110.0, "{capacity}: {queue_ms}");
        assert!(trace.get_mean(20..60, |step| step.queue_ms) < 35.0);
        assert!(trace.get_mean(20..60, |step| step.sent_shares[0]) > 0.95 * capacity);
    }
}

#[test]
fn pauses_between_floods_do_not_restore_a_rate_that_the_link_lacks() {
    for priority in 0..PRIORITY_COUNT {
        let trace = simulate_link(90, |time_ms| {
            let mut demands = HEALTHY.demands;
            // Unsent live traffic accumulates, so a larger live flood would never pause.
            let flood_share = if priority == 0 { 0.5 } else { 1.0 };
            demands[priority] += flood_share * f64::from(time_ms % 9_000 < 1_500);
            Conditions { demands, ..HEALTHY }
        });
        let late_share = trace.get_mean(10..90, |step| f64::from(step.queue_ms > 100.0));
        let queue_ms = trace.get_max(10..90, |step| step.queue_ms);
        assert!(
            late_share < 0.025 && queue_ms < 120.0,
            "{priority}: {late_share} {queue_ms}"
        );
    }
}

#[test]
fn catch_up_yields_to_repair() {
    let demands = [LEDGER_SHARE, 0.2, 1.0];
    let trace = simulate_link(30, |_| Conditions { demands, ..HEALTHY });
    assert!(trace.get_mean(10..30, |step| step.sent_shares[1]) > 0.199);
    assert!(trace.get_max(10..30, |step| step.queue_ms) < 40.0);
}

#[test]
fn rate_returns_within_seconds_after_the_capacity() {
    let trace = simulate_link(40, |time_ms| Conditions {
        capacity: if time_ms < 20_000 { 0.25 } else { 1.0 },
        demands: [1.0, 0.0, 0.0],
        ..HEALTHY
    });
    assert!(trace.get_max(15..20, |step| step.total_percent as f64) < 30.0);
    assert_eq!(
        trace.get_mean(26..40, |step| step.total_percent as f64),
        85.0
    );
}

#[test]
fn queue_is_controlled_again_after_the_capacity_halves() {
    let trace = simulate_link(60, |time_ms| Conditions {
        capacity: if time_ms < 20_000 { 1.0 } else { 0.5 },
        demands: [LEDGER_SHARE, 0.0, 1.0],
        ..HEALTHY
    });
    assert!(trace.get_max(22..60, |step| step.queue_ms) < 100.0);
}

#[test]
fn noise_leaves_live_traffic_unlimited_and_catch_up_moving() {
    for mean_ms in [7.0, 15.0, 35.0, 60.0] {
        let trace = simulate_link(60, |time_ms| Conditions {
            demands: [LEDGER_SHARE, 0.0, 1.0],
            external_delay_ms: draw_noise_ms(time_ms, 100, mean_ms),
            ..HEALTHY
        });
        assert!(trace.get_max(0..60, |step| step.live_backlog_ms) < 50.0);
        assert!(trace.get_mean(10..60, |step| step.sent_shares[2]) > 0.2);
        assert!(trace.get_mean(10..60, |step| step.queue_ms) < 10.0);
    }
}

#[test]
fn catch_up_keeps_its_share_while_control_delays_vary_within_delta() {
    let patterns: [fn(usize) -> f64; 4] = [
        |time_ms| 40.0 * f64::from(time_ms % 2_000 < 600),
        |time_ms| 80.0 * f64::from(time_ms % 3_000 < 500),
        |time_ms| 20.0 * f64::from(time_ms % 2_500 < 1_200),
        |time_ms| 40.0 - (time_ms % 2_000).abs_diff(400).min(400) as f64 / 10.0,
    ];
    for (index, get_delay_ms) in patterns.into_iter().enumerate() {
        for (response_ms, capacity) in [(0, 1.0), (0, SLOW_CAPACITY), (4_000, 1.0)] {
            let trace = simulate_distant_link(120, response_ms, |time_ms| Conditions {
                capacity,
                demands: [LEDGER_SHARE, 0.0, 1.0],
                external_delay_ms: get_delay_ms(time_ms),
                ..HEALTHY
            });
            let spare_share = capacity.min(MAX_SHARE) - LEDGER_SHARE;
            let used_ratio = trace.get_mean(30..120, |step| step.sent_shares[2]) / spare_share;
            let queue_ms = trace.get_max(0..120, |step| step.queue_ms);
            assert!(
                used_ratio > 0.7 && queue_ms < 50.0,
                "{index} {response_ms} {capacity}: {used_ratio} {queue_ms}"
            );
        }
    }
}

#[test]
fn long_stalls_do_not_starve_the_ledger() {
    for (period_ms, mean_ms) in [(400, 35.0), (400, 60.0), (1_500, 35.0), (1_500, 60.0)] {
        let trace = simulate_link(120, |time_ms| Conditions {
            external_delay_ms: draw_noise_ms(time_ms, period_ms, mean_ms),
            ..HEALTHY
        });
        let backlog_ms = trace.get_max(0..120, |step| step.live_backlog_ms);
        assert!(backlog_ms < 1_500.0, "{period_ms} {mean_ms}: {backlog_ms}");
    }
}

/// On a virtual machine whose CPU time is withheld, the network stack stalls like a narrow link.
#[test]
fn ledger_recovers_within_seconds_from_a_host_that_stalls_as_the_load_begins() {
    for (stall_ms, stall_capacity) in [(700, 0.05), (1_200, 0.12), (500, 0.2)] {
        let trace = simulate_link(30, |time_ms| Conditions {
            capacity: if time_ms < stall_ms {
                stall_capacity
            } else {
                1.0
            },
            external_delay_ms: draw_noise_ms(time_ms, 100, 20.0),
            ..HEALTHY
        });
        let backlog_ms = trace.get_max(0..30, |step| step.live_backlog_ms);
        assert!(backlog_ms < 1_500.0, "{stall_ms}: {backlog_ms}");
        let backlog_ms = trace.get_max(5..30, |step| step.live_backlog_ms);
        assert!(backlog_ms < 100.0, "{stall_ms}: {backlog_ms}");
    }
}

#[test]
fn catch_up_keeps_a_quarter_of_the_live_rate_under_delays_that_look_like_queues() {
    let trace = simulate_link(30, |time_ms| Conditions {
        capacity: 1.0,
        demands: [LEDGER_SHARE, 0.0, 1.0],
        // It grows for 600 ms and then ends, as a queue that the cuts drain would.
        external_delay_ms: (time_ms % 900).min(600) as f64 / 8.0 * f64::from(time_ms % 900 < 700),
        ..HEALTHY
    });
    let share = trace.get_mean(10..30, |step| step.sent_shares[2]);
    assert!(share > 0.24 * LEDGER_SHARE, "{share}");
}

#[test]
fn lasting_rise_of_the_path_delay_becomes_the_base_delay() {
    let trace = simulate_link(30, |time_ms| Conditions {
        capacity: 1.0,
        external_delay_ms: if time_ms < 5_000 { 0.0 } else { 70.0 },
        ..HEALTHY
    });
    assert!(trace.get_max(0..30, |step| step.live_backlog_ms) < 600.0);
    assert_eq!(
        trace.get_mean(8..30, |step| step.total_percent as f64),
        85.0
    );
}

#[test]
fn delay_without_traffic_lowers_no_rate() {
    let trace = simulate_link(10, |_| Conditions {
        demands: [0.01, 0.0, 0.0],
        external_delay_ms: 200.0,
        ..HEALTHY
    });
    assert_eq!(
        trace.get_mean(0..10, |step| step.total_percent as f64),
        85.0
    );
}

proptest! {
    /// One honest peer is near and has no queue of its own. The others are arbitrarily slow.
    #[test]
    fn faulty_peers_neither_hide_nor_invent_a_queue(
        validator_count in 3_usize..=64,
        queue_ms in 0.0..200.0,
        honest_delays_ms in prop::collection::vec(0.0..500.0, 64),
        reports_ms in prop::collection::vec(prop::option::of(prop_oneof![Just(0.0), Just(1e6)]), 31),
    ) {
        const NEAREST_ECHO_TIME_MS: f64 = 4.0;
        let faulty_count = (validator_count - 1) / 2;
        let mut samples = vec![None, create_sample(queue_ms, queue_ms + NEAREST_ECHO_TIME_MS)];
        let faulty_reports_ms = reports_ms[..faulty_count].iter();
        samples.extend(faulty_reports_ms.map(|&report| create_sample(report?, queue_ms + report?)));
        let honest_delays_ms = honest_delays_ms[samples.len()..validator_count].iter();
        samples.extend(honest_delays_ms.map(|extra| create_sample(queue_ms + extra, queue_ms + extra)));
        let estimate_ms = signal::estimate_own_delay(&samples).outbound.as_secs_f64() * 1e3;
        prop_assert!((-0.01..NEAREST_ECHO_TIME_MS + 0.01).contains(&(estimate_ms - queue_ms)));
    }
}

#[test]
fn live_flood_keeps_the_queue_below_a_delta_that_a_change_has_lowered() {
    let trace = simulate_link(60, |time_ms| Conditions {
        delta: if time_ms < 10_000 { 8 * DELTA } else { DELTA },
        demands: [f64::from(time_ms >= 20_000), 0.0, 0.0],
        ..HEALTHY
    });
    let queue_ms = trace.get_mean(40..60, |step| step.queue_ms);
    assert!(queue_ms < 50.0, "the mean queue is {queue_ms} ms");
}

//! Queues that the own traffic fills, and delays with other causes.

use super::*;

const FIFO_LINK: Conditions = Conditions {
    has_fifo_queue: true,
    capacity: 1.0,
    demands: [0.31, 0.0, 0.0],
    ..HEALTHY
};

fn get_late_share(trace: &Trace, range_s: Range<usize>) -> f64 {
    trace.get_mean(range_s, |step| f64::from(step.queue_ms > 100.0))
}

#[test]
fn ledger_keeps_its_rate_under_spikes_of_any_period_and_noise() {
    for (period_ms, duration_ms) in [(2_000, 1_000), (1_300, 400), (1_000, 500), (700, 400)] {
        for (spike_ms, noise_ms) in [(70.0, 0.0), (150.0, 30.0), (400.0, 15.0)] {
            let trace = simulate_link(120, |time_ms| Conditions {
                external_delay_ms: draw_noise_ms(time_ms, 100, noise_ms)
                    + spike_ms * f64::from(time_ms % period_ms >= period_ms - duration_ms),
                ..FIFO_LINK
            });
            let backlog_ms = trace.get_max(0..120, |step| step.live_backlog_ms);
            assert!(backlog_ms < 1_000.0, "{period_ms} {spike_ms}: {backlog_ms}");
        }
    }
}

/// The network stack of a virtual machine runs at half of the ledger's rate for 40% of the time.
#[test]
fn ledger_keeps_its_rate_on_a_host_whose_cpu_time_is_withheld() {
    for is_downlink in [false, true] {
        let trace = simulate_link(200, |time_ms| Conditions {
            capacity: match draw_noise_ms(time_ms + 7_000_000, 500, 1.0) > 0.92 {
                true => 0.15,
                false => 0.9,
            },
            buffer_ms: 1_000.0,
            is_downlink,
            ..FIFO_LINK
        });
        let backlog_ms = trace.get_max(0..200, |step| step.live_backlog_ms);
        assert!(backlog_ms < 6_000.0, "{is_downlink}: {backlog_ms}");
    }
}

#[test]
fn spikes_below_delta_do_not_hide_the_queue_of_an_overloaded_link() {
    for capacity in [SLOW_CAPACITY, 0.25, 0.1] {
        for period_ms in [2_000, 5_000] {
            let trace = simulate_link(120, |time_ms| Conditions {
                capacity,
                demands: [1.0, 0.0, 0.0],
                external_delay_ms: 70.0 * f64::from(time_ms % period_ms >= period_ms - 700),
                ..FIFO_LINK
            });
            let late_share = get_late_share(&trace, 20..120);
            assert!(late_share < 0.08, "{capacity} {period_ms}: {late_share}");
        }
    }
}

#[test]
fn first_burst_leaves_no_standing_queue_in_a_deep_buffer() {
    for is_downlink in [false, true] {
        for capacity in [0.25, 0.1] {
            let trace = simulate_link(60, |time_ms| Conditions {
                capacity,
                demands: [if time_ms < 5_000 { 0.05 } else { 1.0 }, 0.0, 0.0],
                buffer_ms: 2_000.0,
                is_downlink,
                ..FIFO_LINK
            });
            let queue_ms = trace.get_mean(15..60, |step| step.queue_ms);
            assert!(queue_ms < 50.0, "{is_downlink} {capacity}: {queue_ms}");
        }
    }
}

#[test]
fn lasting_overload_of_a_narrow_link_keeps_its_queue_below_delta() {
    for is_downlink in [false, true] {
        for capacity in [SLOW_CAPACITY, 0.25, 0.1] {
            let trace = simulate_link(60, |_| Conditions {
                capacity,
                demands: [1.0, 0.0, 0.0],
                is_downlink,
                ..FIFO_LINK
            });
            let queue_ms = trace.get_max(20..60, |step| step.queue_ms);
            assert!(queue_ms < 100.0, "{is_downlink} {capacity}: {queue_ms}");
            assert!(trace.get_mean(20..60, |step| step.sent_shares[0]) > 0.95 * capacity);
        }
    }
}

/// The first queue ends within 4 s.
#[test]
fn limit_stops_growing_when_the_queue_of_a_narrow_link_begins() {
    for is_downlink in [false, true] {
        for capacity in [0.55, 0.25] {
            let trace = simulate_link(60, |_| Conditions {
                capacity,
                demands: [1.0, 0.0, 0.0],
                is_downlink,
                ..FIFO_LINK
            });
            let queue_ms = trace.get_max(4..60, |step| step.queue_ms);
            assert!(queue_ms < 75.0, "{is_downlink} {capacity}: {queue_ms}");
        }
    }
}

/// The inbound delay of each update on a virtual machine that lost about half of its CPU time.
const RECORDED_DELAYS_MS: [u8; 138] = [
    114, 167, 103, 61, 65, 33, 19, 21, 40, 75, 56, 96, 56, 52, 49, 67, 75, 37, 89, 64, 91, 62, 81,
    52, 70, 59, 36, 74, 112, 137, 121, 77, 55, 76, 51, 67, 67, 43, 21, 22, 26, 25, 27, 66, 61, 79,
    73, 52, 61, 64, 48, 65, 69, 88, 55, 54, 50, 50, 58, 79, 67, 45, 39, 42, 78, 48, 27, 21, 28, 44,
    10, 23, 39, 33, 40, 39, 53, 33, 47, 40, 39, 42, 29, 24, 21, 14, 23, 29, 32, 43, 36, 37, 45, 56,
    44, 45, 40, 57, 38, 51, 57, 68, 56, 53, 54, 44, 45, 48, 39, 54, 47, 26, 39, 40, 39, 38, 37, 40,
    50, 71, 65, 58, 56, 67, 73, 200, 222, 111, 56, 25, 22, 15, 18, 15, 7, 9, 18, 10,
];

#[test]
fn limit_returns_within_twenty_seconds_after_the_delays_of_a_starved_host() {
    let get_delay_ms = |time_ms: usize| {
        let index = (time_ms / 100).checked_sub(50);
        index
            .and_then(|index| RECORDED_DELAYS_MS.get(index))
            .map_or(0.0, |&ms| f64::from(ms))
    };
    let trace = simulate_link(40, |time_ms| Conditions {
        // The host reads less while its delay is long.
        capacity: (40.0 / get_delay_ms(time_ms)).min(1.0),
        buffer_ms: 0.0,
        demands: [0.31, 0.0, 0.0],
        external_delay_ms: get_delay_ms(time_ms + FEEDBACK_LAG_MS),
        ..HEALTHY
    });
    assert_eq!(
        trace.get_mean(35..40, |step| step.total_percent as f64),
        85.0
    );
}

/// An idle host loses no CPU time, so its history has no jitter when the load begins.
#[test]
fn ledger_keeps_its_rate_on_a_host_that_starves_as_the_load_begins() {
    const START_MS: usize = 15_000;
    for first_index in (0..RECORDED_DELAYS_MS.len()).step_by(3) {
        let get_delay_ms = |time_ms: usize| {
            let index = time_ms.checked_sub(START_MS)? / 100 + first_index;
            Some(f64::from(
                RECORDED_DELAYS_MS[index % RECORDED_DELAYS_MS.len()],
            ))
        };
        let trace = simulate_link(45, |time_ms| Conditions {
            capacity: get_delay_ms(time_ms).map_or(1.0, |delay_ms| (40.0 / delay_ms).min(1.0)),
            buffer_ms: 0.0,
            demands: [if time_ms < START_MS { 0.001 } else { 0.31 }, 0.0, 0.0],
            external_delay_ms: get_delay_ms(time_ms + FEEDBACK_LAG_MS).unwrap_or(0.0),
            ..HEALTHY
        });
        let backlog_ms = trace.get_max(15..45, |step| step.live_backlog_ms);
        assert!(backlog_ms < 1_500.0, "{first_index}: {backlog_ms}");
    }
}

#[test]
fn limit_returns_within_half_a_minute_after_a_queue_although_it_is_unused() {
    let trace = simulate_link(60, |time_ms| Conditions {
        capacity: if time_ms < 10_000 { 0.5 } else { 1.0 },
        demands: [if time_ms < 5_000 { 0.7 } else { 0.2 }, 0.0, 0.0],
        ..FIFO_LINK
    });
    assert!(trace.get_max(15..20, |step| step.total_percent as f64) < 70.0);
    assert_eq!(
        trace.get_mean(35..60, |step| step.total_percent as f64),
        85.0
    );
}

/// The delay grows and falls like a queue, but the host reads less meanwhile than it has read before.
#[test]
fn gradual_delay_that_begins_at_a_low_rate_lowers_no_estimate() {
    let get_delay_ms =
        |time_ms: usize| 250.0 - (time_ms % 4_000).abs_diff(3_000).min(500) as f64 / 2.0;
    let trace = simulate_link(60, |time_ms| Conditions {
        capacity: if get_delay_ms(time_ms) > 0.0 {
            0.15
        } else {
            1.0
        },
        buffer_ms: 0.0,
        demands: [0.31, 0.0, 0.0],
        external_delay_ms: get_delay_ms(time_ms + FEEDBACK_LAG_MS),
        ..HEALTHY
    });
    assert_eq!(
        trace.get_mean(57..58, |step| step.total_percent as f64),
        85.0
    );
}

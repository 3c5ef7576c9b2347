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

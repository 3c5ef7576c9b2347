//! The grants of one receiver in a closed loop with its senders, in virtual time.

use std::collections::VecDeque;

use vatrena_types::Digest;

use super::*;

const STEP_MS: usize = 10;
const MEASUREMENT_INTERVAL_MS: usize = 100;
/// Until the next control probe, and its transit.
const REPORT_DELAY_MS: usize = 100;
const DURATION_MS: usize = 40_000;
const LEDGER_BYTES_PER_SECOND: f64 = 78e6;
/// The mean number of batches that a sender queues each second.
const BATCH_RATE: f64 = 20.0;
/// The relays that owners choose change, and with them each sender's rate.
const ROUTE_LIFETIME_MS: usize = 3_000;

struct Sender {
    grant: ReceivedGrant,
    /// The time and the remaining bytes of each queued batch.
    batches: VecDeque<(usize, usize)>,
    /// One entry per step of the delay.
    bytes_in_flight: VecDeque<u64>,
    reports_in_flight: VecDeque<FlowReport>,
}

struct Outcome {
    max_send_wait_ms: usize,
    /// In front of a downlink of which the ingress rate is 85%.
    max_downlink_queue_ms: f64,
}

fn draw_uniform(domain: &'static str, key: (usize, usize)) -> f64 {
    let digest = Digest::hash_value(domain, &(key.0 as u64, key.1 as u64));
    f64::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) / 65_536.0
}

/// The senders' rates are exponentially distributed, and add up to the ledger's.
fn list_sender_rates(sender_count: usize, time_ms: usize) -> Vec<f64> {
    let weights = Vec::from_iter((0..sender_count).map(|index| {
        let period = (time_ms + index * ROUTE_LIFETIME_MS / sender_count) / ROUTE_LIFETIME_MS;
        -(1.0 - draw_uniform("rate", (index, period))).ln()
    }));
    let scale = LEDGER_BYTES_PER_SECOND / weights.iter().sum::<f64>();
    weights.iter().map(|weight| weight * scale).collect()
}

impl Sender {
    fn send_batches(&mut self, now: Instant) {
        let pacer = &mut self.grant.pacer;
        let budget_bytes = pacer.get_available_bytes(Priority::Live, now, Duration::ZERO);
        let mut sent_bytes = 0;
        while let Some((_, remaining_bytes)) = self.batches.front_mut()
            && sent_bytes < budget_bytes
        {
            let byte_count = (budget_bytes - sent_bytes).min(*remaining_bytes);
            sent_bytes += byte_count;
            *remaining_bytes -= byte_count;
            self.batches.pop_front_if(|batch| batch.1 == 0);
        }
        pacer.consume_bytes(Priority::Live, now, sent_bytes as u64);
        self.bytes_in_flight.push_back(sent_bytes as u64);
        let queued_bytes = self.batches.iter().map(|batch| batch.1).sum();
        self.grant.update_backlog([queued_bytes, 0, 0], now);
    }
}

/// The bulk delays are spread evenly from `min_delay_ms` to three times that.
fn simulate_ingress(sender_count: usize, min_delay_ms: usize, ingress_rate: f64) -> Outcome {
    let origin = Instant::now();
    let mut senders = Vec::from_iter((0..sender_count).map(|index| {
        let delay_ms = min_delay_ms + 2 * min_delay_ms * index / sender_count;
        let mut grant = ReceivedGrant::new(Clock::new(origin));
        grant.set_rates([Some(0), None, None], origin);
        Sender {
            grant,
            batches: VecDeque::new(),
            bytes_in_flight: vec![0; delay_ms / STEP_MS].into(),
            reports_in_flight: VecDeque::new(),
        }
    }));
    let mut grants = Vec::from_iter((0..sender_count).map(|_| IssuedGrant::default()));
    let (mut max_send_wait_ms, mut queue_ms, mut max_downlink_queue_ms) = (0, 0.0_f64, 0.0_f64);
    for time_ms in (0..DURATION_MS).step_by(STEP_MS) {
        let now = origin + Duration::from_millis(time_ms as u64);
        let rates = list_sender_rates(sender_count, time_ms);
        for (index, (sender, issued)) in senders.iter_mut().zip(&mut grants).enumerate() {
            if draw_uniform("batch", (index, time_ms)) < BATCH_RATE * STEP_MS as f64 / 1e3 {
                (sender.batches).push_back((time_ms, (rates[index] / BATCH_RATE) as usize));
            }
            sender.send_batches(now);
            let queued_at_ms = sender.batches.front().map_or(time_ms, |batch| batch.0);
            max_send_wait_ms = max_send_wait_ms.max(time_ms - queued_at_ms);

            sender.reports_in_flight.push_back(FlowReport {
                grant: issued.announce_rates(),
                has_backlog: sender.grant.get_backlog_flags(),
                timestamp_ms: 0,
            });
            if time_ms > REPORT_DELAY_MS {
                sender.reports_in_flight.pop_front();
                let report = sender.reports_in_flight[0];
                sender.grant.set_rates(report.grant, now);
                issued.record_backlog(report.has_backlog);
            }
            let byte_count = sender.bytes_in_flight.pop_front().unwrap();
            queue_ms += 850.0 * byte_count as f64 / ingress_rate;
            issued.record_bytes([byte_count, 0, 0]);
            if time_ms % MEASUREMENT_INTERVAL_MS == 0 {
                issued.measure_rates(Duration::from_millis(MEASUREMENT_INTERVAL_MS as u64));
            }
        }
        let ingress_rates = [Some(ingress_rate as u64), None, None];
        update_issued_grants(ingress_rates, &mut Vec::from_iter(&mut grants));
        queue_ms = (queue_ms - STEP_MS as f64).max(0.0);
        max_downlink_queue_ms = max_downlink_queue_ms.max(queue_ms);
    }
    Outcome {
        max_send_wait_ms,
        max_downlink_queue_ms,
    }
}

/// The slow links of `workloads/main.toml`. A sender stops pushing to a peer whose queue has been long for 4 s.
#[test]
fn distant_senders_get_their_rates_on_a_link_that_is_a_third_faster_than_the_ledger() {
    for (sender_count, max_wait_ms) in [(11, 1_500), (63, 3_500)] {
        let outcome = simulate_ingress(sender_count, 1_000, 1.36 * LEDGER_BYTES_PER_SECOND);
        let wait_ms = outcome.max_send_wait_ms;
        assert!(wait_ms < max_wait_ms, "{sender_count} senders: {wait_ms}");
    }
}

#[test]
fn grants_keep_the_queue_of_the_downlink_short() {
    for (sender_count, min_delay_ms) in [(7, 10), (7, 1_000), (63, 10)] {
        for ledger_multiple in [0.7, 1.1, 1.36] {
            let ingress_rate = ledger_multiple * LEDGER_BYTES_PER_SECOND;
            let outcome = simulate_ingress(sender_count, min_delay_ms, ingress_rate);
            let queue_ms = outcome.max_downlink_queue_ms;
            assert!(
                queue_ms < 100.0,
                "{sender_count} {min_delay_ms} {ledger_multiple}: {queue_ms}"
            );
        }
    }
}

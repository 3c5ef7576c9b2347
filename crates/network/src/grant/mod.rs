//! Ingress pacing. A receiver divides each of its ingress rates into one grant per peer, and each
//! sender paces its output to that receiver at the granted rates.
//!
//! A grant is a rate and not a window of bytes, so it needs no round trip per window and also works
//! on a link with seconds of delay. A sender with a backlog behind its grant says so, and gets what
//! the other peers do not use one round trip later. Between validators, that is a round trip of the
//! [control plane](crate::flow_relay) if it is shorter.
//!
//! While the link is overloaded, the receiver reads no peer faster than its grant.

#[cfg(test)]
mod simulation;

use std::time::{Duration, Instant};

use crate::clock::Clock;
use crate::frame::{PRIORITY_COUNT, Priority};
use crate::pacer::{Pacer, Rates};

/// The demand of a peer without a backlog is this multiple of its recent rate. The headroom is lost to a peer
/// with a backlog, so there is none below the equal share, which a peer may use in any case.
const DEMAND_HEADROOM: f64 = 1.25;
/// The weight of the last measurement in the recent rate. That is a mean, since batches arrive in bursts, and
/// the peaks of many senders add up to far more than they ever send together.
const MEASUREMENT_WEIGHT: f64 = 0.5;
/// Live frames may run this far ahead of the grant, so that a burst of batches does not wait. It
/// also bounds the queue that all peers together can cause by starting at once. Frames that the
/// grant covers within this time are no backlog.
pub(crate) const LIVE_ADVANCE: Duration = Duration::from_millis(50);
/// A sender ignores lower grants, which bounds the time for which one chunk can block a connection.
const MIN_GRANT_BYTES_PER_SECOND: u64 = 32 << 10;

/// A timestamp shares 32 bits with the backlog flags.
const TIMESTAMP_MODULUS: u32 = 1 << (u32::BITS as usize - PRIORITY_COUNT);
/// A report that seems older is from another clock: the peer has restarted.
const MAX_REPORT_AGE_MS: u32 = 30_000;

/// Bytes per second, indexed by priority and ascending.
type Demands = [f64; PRIORITY_COUNT];

/// What each probe says about pacing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FlowReport {
    /// The rates that the probe's sender accepts from its receiver.
    pub(crate) grant: Rates,
    /// For each priority, whether the sender has a backlog of it behind the receiver's grant.
    pub(crate) has_backlog: [bool; PRIORITY_COUNT],
    /// Milliseconds on the clock of the sender's bulk mesh, modulo [`TIMESTAMP_MODULUS`]. It differs between any
    /// two reports of a connection. 0 from a node without a control plane, and in a control probe that has no report.
    pub(crate) timestamp_ms: u32,
}

impl FlowReport {
    /// Whether `latest` is the same report, or a later one that has overtaken it on the other plane.
    pub(crate) fn is_superseded_by(&self, latest: &Self) -> bool {
        let age_ms = latest.timestamp_ms.wrapping_sub(self.timestamp_ms) % TIMESTAMP_MODULUS;
        self.timestamp_ms != 0 && latest.timestamp_ms != 0 && age_ms <= MAX_REPORT_AGE_MS
    }

    /// Returns this report with a timestamp of about `now` that supersedes `previous`.
    pub(crate) fn add_timestamp(mut self, now: Duration, previous: &Self) -> Self {
        self.timestamp_ms = ((now.as_millis() % u128::from(TIMESTAMP_MODULUS)) as u32).max(1);
        if self.is_superseded_by(previous) {
            self.timestamp_ms = ((previous.timestamp_ms + 1) % TIMESTAMP_MODULUS).max(1);
        }
        self
    }
}

/// The receiver's view of one connection.
#[derive(Default)]
pub(crate) struct IssuedGrant {
    /// Frame bytes of each priority since the last measurement.
    unmeasured_bytes: [u64; PRIORITY_COUNT],
    recent_bytes_per_second: [f64; PRIORITY_COUNT],
    has_reported_backlog: [bool; PRIORITY_COUNT],
    /// Cleared only by a measurement, so a peer causes at most one allocation per priority between two.
    has_recent_backlog: [bool; PRIORITY_COUNT],
    /// The ingress rate divided by the number of peers.
    pub(crate) equal_share: f64,
    current: Rates,
    announced: Rates,
    /// The time, on the mesh's clock, until which the total grant covers the input that was read during an overload.
    covered_until: Duration,
}

impl IssuedGrant {
    pub(crate) fn record_bytes(&mut self, byte_counts: [u64; PRIORITY_COUNT]) {
        for (total, byte_count) in self.unmeasured_bytes.iter_mut().zip(byte_counts) {
            *total += byte_count;
        }
    }

    /// Counts input that was read while the link was overloaded.
    pub(crate) fn charge_overload(&mut self, now: Duration, byte_count: u64) {
        if let Some(rate) = self.current[0] {
            let duration_s = byte_count as f64 / rate.max(MIN_GRANT_BYTES_PER_SECOND) as f64;
            self.covered_until = self.covered_until.max(now) + Duration::from_secs_f64(duration_s);
        }
    }

    pub(crate) fn is_exceeded(&self, now: Duration) -> bool {
        self.covered_until > now + LIVE_ADVANCE
    }

    /// Returns whether the peer's demand has risen.
    pub(crate) fn record_backlog(&mut self, has_backlog: [bool; PRIORITY_COUNT]) -> bool {
        let previous = self.has_recent_backlog;
        self.has_reported_backlog = has_backlog;
        self.has_recent_backlog =
            std::array::from_fn(|index| previous[index] || has_backlog[index]);
        self.has_recent_backlog != previous
    }

    pub(crate) fn measure_rates(&mut self, elapsed: Duration) {
        let byte_counts = std::mem::take(&mut self.unmeasured_bytes);
        for (rate, byte_count) in self.recent_bytes_per_second.iter_mut().zip(byte_counts) {
            *rate += MEASUREMENT_WEIGHT * (byte_count as f64 / elapsed.as_secs_f64() - *rate);
        }
        self.has_recent_backlog = self.has_reported_backlog;
    }

    /// Returns the demands within the rate of `priority`. An entry covers its priority and the higher
    /// ones within that rate. A lower priority demands no more than it is granted.
    pub(crate) fn get_demands(&self, priority: Priority) -> Demands {
        let mut demands = Demands::default();
        for index in (priority as usize..PRIORITY_COUNT).rev() {
            let recent_rate = self.recent_bytes_per_second[index];
            let own_demand = match self.has_recent_backlog[index] {
                true => f64::INFINITY,
                false if recent_rate < self.equal_share => recent_rate,
                false => DEMAND_HEADROOM * recent_rate,
            };
            let lower_grant = self.current.get(index + 1).copied().flatten();
            for demand in &mut demands[index..] {
                *demand = own_demand + lower_grant.map_or(*demand, |rate| demand.min(rate as f64));
            }
        }
        demands
    }

    pub(crate) fn set_rate(&mut self, priority: Priority, bytes_per_second: Option<f64>) {
        self.current[priority as usize] = bytes_per_second.map(|rate| rate as u64);
    }

    /// Whether the grant cannot wait for the next probe: it is the first, or a rate that constrains the
    /// peer has changed by more than a tenth.
    pub(crate) fn is_urgent(&self, includes_decreases: bool) -> bool {
        Priority::ALL.into_iter().any(|priority| {
            let [current, announced] = [self.current, self.announced]
                .map(|rates| rates[priority as usize].unwrap_or(u64::MAX));
            let [.., demand] = self.get_demands(priority);
            current.abs_diff(announced) > announced / 10
                && (includes_decreases || current > announced)
                && (announced == u64::MAX || demand > current.min(announced) as f64)
        })
    }

    pub(crate) fn announce_rates(&mut self) -> Rates {
        self.announced = self.current;
        self.current
    }
}

/// Divides each of `ingress_rates` among `grants`.
pub(crate) fn update_issued_grants(ingress_rates: Rates, grants: &mut [&mut IssuedGrant]) {
    let equal_share = ingress_rates[0].unwrap_or(0) as f64 / grants.len() as f64;
    (grants.iter_mut()).for_each(|grant| grant.equal_share = equal_share);
    for (priority, total_rate) in Priority::ALL.into_iter().zip(ingress_rates).rev() {
        let demands: Vec<_> = (grants.iter().map(|grant| grant.get_demands(priority))).collect();
        let rates = total_rate.map(|total_rate| allocate_grants(total_rate as f64, &demands));
        for (index, grant) in grants.iter_mut().enumerate() {
            grant.set_rate(priority, rates.as_ref().map(|rates| rates[index]));
        }
    }
}

/// Divides `total_rate` among the peers. Each may use an equal share for any priority, so a peer that
/// floods cannot displace another. The rest goes to the highest priority first, max-min fair.
fn allocate_grants(total_rate: f64, demands: &[Demands]) -> Vec<f64> {
    let equal_share = total_rate / demands.len() as f64;
    let mut rates: Vec<_> = (demands.iter().map(|[.., demand]| demand.min(equal_share))).collect();
    let mut remaining_rate = (total_rate - rates.iter().sum::<f64>()).max(0.0);
    for priority in 0..PRIORITY_COUNT {
        let mut shortfalls: Vec<_> = (demands.iter().zip(&mut rates))
            .map(|(demands, rate)| ((demands[priority] - *rate).max(0.0), rate))
            .collect();
        shortfalls.sort_by(|first, second| first.0.total_cmp(&second.0));
        for (index, (shortfall, rate)) in shortfalls.into_iter().enumerate() {
            let increase = shortfall.min(remaining_rate / (demands.len() - index) as f64);
            *rate += increase;
            remaining_rate -= increase;
        }
    }
    let surplus = remaining_rate / demands.len() as f64;
    (rates
        .into_iter()
        .map(|rate| equal_share.max(rate + surplus)))
    .collect()
}

/// The sender's view of one connection.
pub(crate) struct ReceivedGrant {
    pub(crate) pacer: Pacer,
    has_backlog: [bool; PRIORITY_COUNT],
    /// The rates of the last probe and of the last write.
    rates: Rates,
    applied_rates: Rates,
}

impl ReceivedGrant {
    pub(crate) fn new(clock: Clock) -> Self {
        Self {
            pacer: Pacer::new(clock, LIVE_ADVANCE),
            has_backlog: [false; PRIORITY_COUNT],
            rates: Rates::default(),
            applied_rates: Rates::default(),
        }
    }

    pub(crate) fn set_rates(&mut self, grant: Rates, now: Instant) {
        let rates = grant.map(|rate| rate.map(|rate| rate.max(MIN_GRANT_BYTES_PER_SECOND)));
        self.pacer.set_rates(rates, now);
        self.rates = rates;
    }

    /// Whether the time at which a backlog may resume has changed since the last write.
    pub(crate) fn has_changed(&self) -> bool {
        self.rates != self.applied_rates
    }

    /// Returns whether the backlog of any priority has begun or ended.
    pub(crate) fn update_backlog(
        &mut self,
        queued_bytes: [usize; PRIORITY_COUNT],
        now: Instant,
    ) -> bool {
        self.applied_rates = self.rates;
        let has_backlog = Priority::ALL.map(|priority| {
            let queued_bytes = queued_bytes[priority as usize];
            queued_bytes > 0
                && self.pacer.get_resume_time(priority, now).is_some()
                && queued_bytes > self.pacer.get_available_bytes(priority, now, LIVE_ADVANCE)
        });
        std::mem::replace(&mut self.has_backlog, has_backlog) != has_backlog
    }

    pub(crate) fn get_backlog_flags(&self) -> [bool; PRIORITY_COUNT] {
        self.has_backlog
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn small_demands_are_met_and_large_ones_share_the_rest() {
        let grants = allocate_grants(
            1000.0,
            &[0.0, f64::INFINITY, 100.0, 600.0].map(|demand| [demand; 3]),
        );
        assert_eq!(grants, [250.0, 450.0, 250.0, 450.0]);
    }

    #[test]
    fn lower_priorities_are_shed_first_down_to_an_equal_share() {
        let (live, idle) = ([400.0; 3], [0.0; 3]);
        let demands = [
            live,
            [0.0, 300.0, 300.0],
            [0.0, 0.0, f64::INFINITY],
            idle,
            idle,
            idle,
            idle,
            idle,
        ];
        for (total_rate, expected) in [
            (1000.0, [400.0, 300.0, 300.0]),
            (800.0, [400.0, 300.0, 100.0]),
            (640.0, [400.0, 160.0, 80.0]),
            (400.0, [300.0, 50.0, 50.0]),
        ] {
            assert_eq!(allocate_grants(total_rate, &demands)[..3], expected);
        }
    }

    #[test]
    fn live_frames_run_ahead_of_the_grant_by_a_bounded_time() {
        let now = Instant::now();
        let mut grant = ReceivedGrant::new(Clock::new(now));
        grant.set_rates([Some(1_000_000), None, None], now);
        let pacer = &mut grant.pacer;
        pacer.consume_bytes(Priority::Live, now, 40_000);
        assert!(pacer.get_resume_time(Priority::Repair, now) > Some(now));
        assert_eq!(pacer.get_resume_time(Priority::Live, now), None);
        pacer.consume_bytes(Priority::Live, now, 20_000);
        assert!(pacer.get_resume_time(Priority::Live, now) > Some(now));
    }

    #[test]
    fn later_report_supersedes_an_earlier_one_across_the_wraparound() {
        let mut previous = FlowReport::default();
        let end_ms = u64::from(TIMESTAMP_MODULUS);
        for now_ms in [-3_000, -2, -2, -2, -1, 0, 1, 3_000] {
            let now = Duration::from_millis(end_ms.saturating_add_signed(now_ms));
            let report = FlowReport::default().add_timestamp(now, &previous);
            assert!(!report.is_superseded_by(&previous), "{report:?}");
            assert!(report.is_superseded_by(&report));
            assert_eq!(previous.is_superseded_by(&report), now_ms != -3_000);
            previous = report;
        }
    }

    #[test]
    fn report_of_a_restarted_peer_is_not_superseded() {
        let [before, after] = [3_600, 1].map(|seconds| {
            FlowReport::default().add_timestamp(Duration::from_secs(seconds), &Default::default())
        });
        assert!(!after.is_superseded_by(&before));
    }

    #[test]
    fn toggling_the_backlog_raises_the_demand_once_per_measurement() {
        let mut grant = IssuedGrant::default();
        let has_risen = [true, false, true].map(|flag| grant.record_backlog([false, flag, false]));
        assert_eq!(has_risen, [true, false, false]);
        grant.set_rate(Priority::Repair, Some(500.0));
        let demands = Priority::ALL.map(|priority| grant.get_demands(priority));
        assert_eq!(
            demands,
            [
                [0.0, 500.0, 500.0],
                [0.0, f64::INFINITY, f64::INFINITY],
                [0.0; 3]
            ]
        );
    }

    #[test]
    fn backlog_of_an_idle_peer_gets_the_unused_rate_in_one_allocation() {
        let now = Instant::now();
        let (mut sender, mut receiver) =
            (ReceivedGrant::new(Clock::new(now)), IssuedGrant::default());
        sender.set_rates([Some(3_000_000); PRIORITY_COUNT], now);
        let queued_bytes = [0, 4 << 20, 0];
        assert!(!sender.update_backlog(queued_bytes, now));
        sender.pacer.consume_bytes(Priority::Repair, now, 32 << 10);
        assert!(sender.update_backlog(queued_bytes, now));
        assert!(receiver.record_backlog(sender.get_backlog_flags()));
        let mut demands = vec![[1e6; 3]; 63];
        demands[0] = receiver.get_demands(Priority::Repair);
        assert_eq!(allocate_grants(189e6, &demands)[0], 127e6);
    }

    #[test]
    fn hot_lane_gets_its_rate_on_a_link_that_is_a_fifth_faster_than_the_ledger() {
        let rates = [1, 2, 3, 4, 5, 6].map(|rank| 600_000 / rank);
        let total_rate = 1.2 * rates.iter().sum::<u64>() as f64;
        let demands = rates.map(|rate| {
            let mut grant = IssuedGrant {
                equal_share: total_rate / rates.len() as f64,
                ..IssuedGrant::default()
            };
            for _ in 0..20 {
                grant.record_bytes([rate, 0, 0]);
                grant.record_backlog([rate == rates[0], false, false]);
                grant.measure_rates(Duration::from_secs(1));
            }
            grant.get_demands(Priority::Live)
        });
        let hot_rate = allocate_grants(total_rate, &demands)[0];
        assert!(hot_rate > rates[0] as f64, "{hot_rate}");
    }

    proptest! {
        #[test]
        fn demands_within_their_grants_fit_the_rate_and_get_a_fair_share(
            demands in prop::collection::vec(prop_oneof![0.0..1e8, Just(f64::INFINITY)], 1..64),
        ) {
            let by_priority: Vec<_> = (demands.iter().enumerate())
                .map(|(peer, &demand)| std::array::from_fn(|index| if index < peer % 3 { 0.0 } else { demand }))
                .collect();
            let grants = allocate_grants(1e9, &by_priority);
            let used_rates = grants.iter().zip(&demands).map(|(grant, demand)| grant.min(*demand));
            let total_demand: f64 = demands.iter().sum();
            prop_assert!((used_rates.sum::<f64>() - total_demand.min(1e9)).abs() < 1.0);
            prop_assert!(grants.iter().all(|&grant| grant >= 1e9 / demands.len() as f64));
        }
    }
}

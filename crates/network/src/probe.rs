//! Estimation of round trips, clock offsets and queueing delays.
//!
//! A probe carries the sender's clock, and repeats the send and receive times of the last probe in
//! the other direction. That gives the four timestamps of NTP without an immediate reply, so a
//! probe can wait for a packet that is sent anyway.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use crate::clock::Clock;

pub(crate) const PROBE_BYTES: usize = 40;

/// The rate at which a minimum transit time rises, so that it follows the drift between two clocks.
const MAX_DRIFT_PPM: i128 = 200;
/// Probes that are answered at once, so that a new connection has an estimate after one round trip.
const IMMEDIATE_REPLY_COUNT: u32 = 2;

/// Five little-endian 64-bit fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    sent_at_us: u64,
    /// `sent_at_us` of the last probe that the sender received, or 0 if it is already answered.
    echo_sent_at_us: u64,
    /// When the sender received that probe, on its own clock.
    echo_received_at_us: u64,
    /// The bytes per second that the sender accepts from the receiver. 0 on the wire is no limit.
    pub(crate) grant: Option<NonZeroU64>,
    /// The sender's [`Clock::read_origin_unix_us`]. For monitoring only.
    origin_unix_us: u64,
}

impl Probe {
    pub(crate) fn encode(self) -> [u8; PROBE_BYTES] {
        let grant = self.grant.map_or(0, NonZeroU64::get);
        let fields = [
            self.sent_at_us,
            self.echo_sent_at_us,
            self.echo_received_at_us,
            grant,
            self.origin_unix_us,
        ];
        std::array::from_fn(|index| fields[index / 8].to_le_bytes()[index % 8])
    }

    pub(crate) fn decode(bytes: [u8; PROBE_BYTES]) -> Self {
        let get_field = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            sent_at_us: get_field(0),
            echo_sent_at_us: get_field(1),
            echo_received_at_us: get_field(2),
            grant: NonZeroU64::new(get_field(3)),
            origin_unix_us: get_field(4),
        }
    }
}

/// The lowest recent delay of each direction of a connection, above that direction's minimum. A
/// standing queue delays every probe, whereas scheduling noise spares some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct QueueingDelay {
    pub outbound: Duration,
    pub inbound: Duration,
}

/// Receive time minus send time in one direction, which includes the clock offset. The width of
/// `i128` makes the arithmetic safe for any values that a peer reports.
#[derive(Clone, Copy)]
struct Transit {
    latest_us: i128,
    minimum_us: i128,
    /// The minimum since the last [`Transit::take_excess`].
    recent_minimum_us: Option<i128>,
}

impl Transit {
    fn take_excess(&mut self) -> Duration {
        convert_to_duration(
            self.recent_minimum_us.take().unwrap_or(self.latest_us) - self.minimum_us,
        )
    }
}

#[derive(Clone, Copy)]
struct Estimate {
    outbound: Transit,
    inbound: Transit,
    updated_at_us: u64,
}

/// The probe state of one connection.
#[derive(Default)]
pub(crate) struct Prober {
    last_sent_at: Option<Instant>,
    /// Send and receive time of the last probe that is not yet answered.
    unanswered: Option<(u64, u64)>,
    received_count: u32,
    estimate: Option<Estimate>,
    peer_origin_unix_us: u64,
}

impl Prober {
    /// Whether no probe was sent in the last `interval`, or an immediate reply is pending.
    pub(crate) fn is_due(&self, now: Instant, interval: Duration) -> bool {
        (self.unanswered.is_some() && self.received_count <= IMMEDIATE_REPLY_COUNT)
            || self
                .last_sent_at
                .is_none_or(|sent_at| now >= sent_at + interval)
    }

    pub(crate) fn create_probe(
        &mut self,
        now: Instant,
        clock: Clock,
        grant: Option<NonZeroU64>,
    ) -> Probe {
        self.last_sent_at = Some(now);
        let (echo_sent_at_us, echo_received_at_us) = self.unanswered.take().unwrap_or_default();
        Probe {
            sent_at_us: clock.get_time_us(now),
            echo_sent_at_us,
            echo_received_at_us,
            grant,
            origin_unix_us: clock.read_origin_unix_us(),
        }
    }

    pub(crate) fn handle_probe(&mut self, probe: Probe, now: Instant, clock: Clock) {
        let now_us = clock.get_time_us(now);
        self.unanswered = Some((probe.sent_at_us, now_us));
        self.peer_origin_unix_us = probe.origin_unix_us;
        self.received_count = self.received_count.saturating_add(1);
        if !(1..=now_us).contains(&probe.echo_sent_at_us)
            || probe.echo_received_at_us > probe.sent_at_us
        {
            return;
        }
        let measure_transit =
            |sent_at_us: u64, received_at_us: u64, select: fn(Estimate) -> Transit| {
                let latest_us = i128::from(received_at_us) - i128::from(sent_at_us);
                let aged_minimum_us = self.estimate.map_or(latest_us, |estimate| {
                    let age_us = i128::from(now_us) - i128::from(estimate.updated_at_us);
                    select(estimate).minimum_us + age_us * MAX_DRIFT_PPM / 1_000_000
                });
                let recent_minimum_us = self
                    .estimate
                    .and_then(|estimate| select(estimate).recent_minimum_us);
                Transit {
                    latest_us,
                    minimum_us: aged_minimum_us.min(latest_us),
                    recent_minimum_us: Some(recent_minimum_us.unwrap_or(latest_us).min(latest_us)),
                }
            };
        self.estimate = Some(Estimate {
            outbound: measure_transit(
                probe.echo_sent_at_us,
                probe.echo_received_at_us,
                |estimate| estimate.outbound,
            ),
            inbound: measure_transit(probe.sent_at_us, now_us, |estimate| estimate.inbound),
            updated_at_us: now_us,
        });
    }

    /// Returns the latest round trip, without the time for which the peer held the probe.
    pub(crate) fn get_round_trip(&self) -> Option<Duration> {
        let Estimate {
            outbound, inbound, ..
        } = self.estimate?;
        Some(convert_to_duration(outbound.latest_us + inbound.latest_us))
    }

    /// Returns the time since the round trip was last measured.
    pub(crate) fn get_estimate_age(&self, now: Instant, clock: Clock) -> Option<Duration> {
        Some(Duration::from_micros(
            clock
                .get_time_us(now)
                .saturating_sub(self.estimate?.updated_at_us),
        ))
    }

    /// Returns the peer's clock minus the own clock, assuming equal minimum delays both ways.
    pub(crate) fn get_offset_us(&self) -> Option<i64> {
        let Estimate {
            outbound, inbound, ..
        } = self.estimate?;
        Some(((outbound.minimum_us - inbound.minimum_us) / 2) as i64)
    }

    /// Returns the peer's wall clock minus the own one.
    pub(crate) fn get_wall_offset_ms(&self, clock: Clock) -> Option<i64> {
        let origins_us =
            i128::from(self.peer_origin_unix_us) - i128::from(clock.read_origin_unix_us());
        Some(((origins_us + i128::from(self.get_offset_us()?)) / 1_000) as i64)
    }

    pub(crate) fn take_queueing_delay(&mut self) -> Option<QueueingDelay> {
        let Estimate {
            outbound, inbound, ..
        } = self.estimate.as_mut()?;
        Some(QueueingDelay {
            outbound: outbound.take_excess(),
            inbound: inbound.take_excess(),
        })
    }
}

fn convert_to_duration(microseconds: i128) -> Duration {
    Duration::from_micros(microseconds.clamp(0, u64::MAX.into()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_ignores_queueing_and_round_trip_ignores_holding() {
        let origin = Instant::now();
        let mut now = origin + Duration::from_secs(10);
        let (own_clock, peer_clock) = (
            Clock::new(origin),
            Clock::new(origin + Duration::from_secs(7)),
        );
        let (mut own, mut peer) = (Prober::default(), Prober::default());
        let mut queueing_delay = None;
        for (outbound_ms, inbound_ms) in [(2, 40), (30, 2), (9, 5)] {
            let probe = Probe::decode(own.create_probe(now, own_clock, None).encode());
            now += Duration::from_millis(outbound_ms);
            peer.handle_probe(probe, now, peer_clock);
            now += Duration::from_millis(200);
            let reply = peer.create_probe(now, peer_clock, None);
            now += Duration::from_millis(inbound_ms);
            own.handle_probe(reply, now, own_clock);
            queueing_delay = own.take_queueing_delay();
        }
        assert!(own.get_offset_us().unwrap().abs_diff(-7_000_000) < 100);
        assert_eq!(own.get_round_trip(), Some(Duration::from_millis(14)));
        let QueueingDelay { outbound, inbound } = queueing_delay.unwrap();
        assert_eq!(
            [outbound, inbound].map(|delay| delay.as_micros().div_ceil(1000)),
            [7, 3]
        );
    }

    #[test]
    fn extreme_timestamps_do_not_overflow() {
        let now = Instant::now();
        let mut prober = Prober::default();
        for (sent_at_us, echo_received_at_us) in [(u64::MAX, 0), (u64::MAX, u64::MAX), (0, 0)] {
            let probe = Probe {
                sent_at_us,
                echo_sent_at_us: 1,
                echo_received_at_us,
                grant: None,
                origin_unix_us: sent_at_us,
            };
            prober.handle_probe(probe, now, Clock::new(now));
            assert_eq!(prober.get_round_trip(), Some(Duration::ZERO));
            assert!(prober.get_wall_offset_ms(Clock::new(now)).is_some());
            assert!(prober.get_offset_us().is_some() && prober.take_queueing_delay().is_some());
        }
    }
}

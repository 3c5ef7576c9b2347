//! Estimation of round trips, clock offsets and queueing delays.
//!
//! A probe carries the sender's clock, and repeats the send and receive times of the last probe in
//! the other direction. That gives the four timestamps of NTP without an immediate reply, so a
//! probe can wait for a packet that is sent anyway.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use crate::clock::Clock;
use crate::frame::PRIORITY_COUNT;
use crate::grant::FlowReport;
use crate::rate_control::{DelaySample, QueueingDelay};

pub(crate) const PROBE_BYTES: usize = 56;
/// The unit of a grant on the wire, in bytes per second.
const GRANT_UNIT: u64 = 1 << 10;

/// The rate at which a minimum transit time rises, so that it follows the drift between two clocks.
const MAX_DRIFT_PPM: i128 = 200;
/// Probes that are answered at once, so that a new connection has an estimate after one round trip.
const IMMEDIATE_REPLY_COUNT: u32 = 2;

/// Little-endian: four times of 64 bits, and two tags, three grants and a last word of 32. That word has
/// the backlog flags in its lowest bits, and the report's timestamp above them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    sent_at_us: u64,
    /// `sent_at_us` of the last probe that the sender received, or 0 if it is already answered.
    echo_sent_at_us: u64,
    /// When the sender received that probe, on its own clock.
    echo_received_at_us: u64,
    /// The sender's [`Clock::read_origin_unix_us`]. For monitoring only.
    origin_unix_us: u64,
    /// A keyed hash of `sent_at_us`, so that only a peer that has received the probe can echo it.
    tag: u32,
    echo_tag: u32,
    pub(crate) flow: FlowReport,
}

impl Probe {
    pub(crate) fn encode(self) -> [u8; PROBE_BYTES] {
        let times = [
            self.sent_at_us,
            self.echo_sent_at_us,
            self.echo_received_at_us,
            self.origin_unix_us,
        ];
        // 0 on the wire is no limit.
        let [total, repair, catch_up] = (self.flow.grant).map(|rate| {
            rate.map_or(0, |rate| {
                (rate / GRANT_UNIT).clamp(1, u32::MAX.into()) as u32
            })
        });
        let flags = (self.flow.has_backlog.into_iter().rev())
            .fold(self.flow.timestamp_ms, |flags, flag| {
                flags << 1 | u32::from(flag)
            });
        let words = [self.tag, self.echo_tag, total, repair, catch_up, flags];
        let mut bytes = [0; PROBE_BYTES];
        let (time_bytes, word_bytes) = bytes.split_at_mut(size_of_val(&times));
        time_bytes.copy_from_slice(times.map(u64::to_le_bytes).as_flattened());
        word_bytes.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        bytes
    }

    pub(crate) fn decode(bytes: [u8; PROBE_BYTES]) -> Self {
        let get_time = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let get_word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[8 + index]);
        let get_grant =
            |index| Some(GRANT_UNIT * u64::from(get_word(2 + index))).filter(|&rate| rate > 0);
        Self {
            sent_at_us: get_time(0),
            echo_sent_at_us: get_time(1),
            echo_received_at_us: get_time(2),
            origin_unix_us: get_time(3),
            tag: get_word(0),
            echo_tag: get_word(1),
            flow: FlowReport {
                grant: std::array::from_fn(get_grant),
                has_backlog: std::array::from_fn(|index| get_word(5) >> index & 1 == 1),
                timestamp_ms: get_word(5) >> PRIORITY_COUNT,
            },
        }
    }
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
    /// Send time, receive time and tag of the last probe that is not yet answered.
    unanswered: Option<(u64, u64, u32)>,
    tag_key: RandomState,
    /// The minimum since the last sample.
    echo_time: Option<Duration>,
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

    pub(crate) fn create_probe(&mut self, now: Instant, clock: Clock, flow: FlowReport) -> Probe {
        self.last_sent_at = Some(now);
        let (echo_sent_at_us, echo_received_at_us, echo_tag) =
            self.unanswered.take().unwrap_or_default();
        let sent_at_us = clock.get_time_us(now);
        Probe {
            sent_at_us,
            echo_sent_at_us,
            echo_received_at_us,
            origin_unix_us: clock.read_origin_unix_us(),
            tag: self.compute_tag(sent_at_us),
            echo_tag,
            flow,
        }
    }

    fn compute_tag(&self, sent_at_us: u64) -> u32 {
        self.tag_key.hash_one(sent_at_us) as u32
    }

    pub(crate) fn handle_probe(&mut self, probe: Probe, now: Instant, clock: Clock) {
        let now_us = clock.get_time_us(now);
        self.unanswered = Some((probe.sent_at_us, now_us, probe.tag));
        self.peer_origin_unix_us = probe.origin_unix_us;
        self.received_count = self.received_count.saturating_add(1);
        if !(1..=now_us).contains(&probe.echo_sent_at_us)
            || probe.echo_received_at_us > probe.sent_at_us
            || probe.echo_tag != self.compute_tag(probe.echo_sent_at_us)
        {
            return;
        }
        let echo_time = Duration::from_micros(now_us - probe.echo_sent_at_us);
        self.echo_time = Some(self.echo_time.unwrap_or(echo_time).min(echo_time));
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

    pub(crate) fn take_delay_sample(&mut self) -> Option<DelaySample> {
        let Estimate {
            outbound, inbound, ..
        } = self.estimate.as_mut()?;
        Some(DelaySample {
            queueing_delay: QueueingDelay {
                outbound: outbound.take_excess(),
                inbound: inbound.take_excess(),
            },
            echo_time: self.echo_time.take(),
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
        let mut sample = None;
        for (outbound_ms, inbound_ms) in [(2, 40), (30, 2), (9, 5)] {
            let probe = Probe::decode(
                own.create_probe(now, own_clock, FlowReport::default())
                    .encode(),
            );
            now += Duration::from_millis(outbound_ms);
            peer.handle_probe(probe, now, peer_clock);
            now += Duration::from_millis(200);
            let reply = peer.create_probe(now, peer_clock, FlowReport::default());
            now += Duration::from_millis(inbound_ms);
            own.handle_probe(reply, now, own_clock);
            sample = own.take_delay_sample();
        }
        assert!(own.get_offset_us().unwrap().abs_diff(-7_000_000) < 100);
        assert_eq!(own.get_round_trip(), Some(Duration::from_millis(14)));
        assert_eq!(sample.unwrap().echo_time, Some(Duration::from_millis(214)));
        let QueueingDelay { outbound, inbound } = sample.unwrap().queueing_delay;
        assert_eq!(
            [outbound, inbound].map(|delay| delay.as_micros().div_ceil(1000)),
            [7, 3]
        );
    }

    #[test]
    fn echo_of_a_probe_that_was_not_received_is_ignored() {
        let now = Instant::now();
        let (clock, mut own, mut peer) = (Clock::new(now), Prober::default(), Prober::default());
        peer.handle_probe(
            own.create_probe(now, clock, FlowReport::default()),
            now,
            clock,
        );
        let later = now + Duration::from_millis(80);
        let reply = peer.create_probe(later, clock, FlowReport::default());
        let echo_sent_at_us = clock.get_time_us(later);
        own.handle_probe(
            Probe {
                echo_sent_at_us,
                ..reply
            },
            later,
            clock,
        );
        assert_eq!(own.take_delay_sample(), None);
        own.handle_probe(reply, later, clock);
        assert_eq!(
            own.take_delay_sample().unwrap().echo_time,
            Some(later - now)
        );
    }

    #[test]
    fn flow_report_survives_encoding() {
        let now = Instant::now();
        let flow = FlowReport {
            grant: [None, Some(5 << 30), Some(1 << 10)],
            has_backlog: [true, true, false],
            timestamp_ms: (1 << 29) - 2,
        };
        let probe = Prober::default().create_probe(now, Clock::new(now), flow);
        assert_eq!(Probe::decode(probe.encode()), probe);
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
                origin_unix_us: sent_at_us,
                tag: 0,
                echo_tag: prober.compute_tag(1),
                flow: FlowReport::default(),
            };
            prober.handle_probe(probe, now, Clock::new(now));
            assert_eq!(prober.get_round_trip(), Some(Duration::ZERO));
            assert!(prober.get_wall_offset_ms(Clock::new(now)).is_some());
            assert!(prober.get_offset_us().is_some() && prober.take_delay_sample().is_some());
        }
    }
}

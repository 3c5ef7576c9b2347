//! Round-trip and clock-offset estimation.
//!
//! A probe carries the sender's clock, and repeats the send and receive times of the last probe in
//! the other direction. That gives the four timestamps of NTP without an immediate reply, so a
//! probe can wait for a packet that is sent anyway.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub(crate) const PROBE_BYTES: usize = 24;

/// Samples over which the minimum transit times are taken. The window is short enough that clock
/// drift within it stays below a millisecond.
const SAMPLE_WINDOW: usize = 32;
/// Probes that are answered at once, so that a new connection has an estimate after one round trip.
const IMMEDIATE_REPLY_COUNT: u32 = 2;

/// Microseconds since the creation of a mesh, starting at 1.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn new(origin: Instant) -> Self {
        Self(origin)
    }

    pub(crate) fn get_time_us(self, now: Instant) -> u64 {
        now.saturating_duration_since(self.0).as_micros() as u64 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    sent_at_us: u64,
    /// `sent_at_us` of the last probe that the sender received, or 0 if it is already answered.
    echo_sent_at_us: u64,
    /// When the sender received that probe, on its own clock.
    echo_received_at_us: u64,
}

impl Probe {
    pub(crate) fn encode(self) -> [u8; PROBE_BYTES] {
        let fields = [
            self.sent_at_us,
            self.echo_sent_at_us,
            self.echo_received_at_us,
        ];
        std::array::from_fn(|index| fields[index / 8].to_le_bytes()[index % 8])
    }

    pub(crate) fn decode(bytes: [u8; PROBE_BYTES]) -> Self {
        let get_field = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            sent_at_us: get_field(0),
            echo_sent_at_us: get_field(1),
            echo_received_at_us: get_field(2),
        }
    }
}

/// Receive time minus send time in each direction. Each includes the clock offset, with opposite
/// signs. The width of `i128` makes the arithmetic safe for any values that a peer reports.
#[derive(Clone, Copy)]
struct Sample {
    outbound_us: i128,
    inbound_us: i128,
}

/// The probe state of one connection.
#[derive(Default)]
pub(crate) struct Prober {
    last_sent_at: Option<Instant>,
    /// Send and receive time of the last probe that is not yet answered.
    unanswered: Option<(u64, u64)>,
    received_count: u32,
    samples: VecDeque<Sample>,
    offset_us: Option<i64>,
}

impl Prober {
    /// Whether no probe was sent in the last `interval`, or an immediate reply is pending.
    pub(crate) fn is_due(&self, now: Instant, interval: Duration) -> bool {
        (self.unanswered.is_some() && self.received_count <= IMMEDIATE_REPLY_COUNT)
            || self
                .last_sent_at
                .is_none_or(|sent_at| now >= sent_at + interval)
    }

    pub(crate) fn create_probe(&mut self, now: Instant, clock: Clock) -> Probe {
        self.last_sent_at = Some(now);
        let (echo_sent_at_us, echo_received_at_us) = self.unanswered.take().unwrap_or_default();
        Probe {
            sent_at_us: clock.get_time_us(now),
            echo_sent_at_us,
            echo_received_at_us,
        }
    }

    pub(crate) fn handle_probe(&mut self, probe: Probe, now: Instant, clock: Clock) {
        let now_us = clock.get_time_us(now);
        self.unanswered = Some((probe.sent_at_us, now_us));
        self.received_count = self.received_count.saturating_add(1);
        if !(1..=now_us).contains(&probe.echo_sent_at_us)
            || probe.echo_received_at_us > probe.sent_at_us
        {
            return;
        }
        if self.samples.len() == SAMPLE_WINDOW {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            outbound_us: i128::from(probe.echo_received_at_us) - i128::from(probe.echo_sent_at_us),
            inbound_us: i128::from(now_us) - i128::from(probe.sent_at_us),
        });
        let outbound_us = self.samples.iter().map(|sample| sample.outbound_us).min();
        let inbound_us = self.samples.iter().map(|sample| sample.inbound_us).min();
        self.offset_us = outbound_us
            .zip(inbound_us)
            .map(|(outbound, inbound)| ((outbound - inbound) / 2) as i64);
    }

    /// Returns the latest round trip, without the time for which the peer held the probe.
    pub(crate) fn get_round_trip(&self) -> Option<Duration> {
        let sample = self.samples.back()?;
        Some(Duration::from_micros(
            (sample.outbound_us + sample.inbound_us).max(0) as u64,
        ))
    }

    /// Returns the peer's clock minus the own clock, assuming equal minimum delays both ways.
    pub(crate) fn get_offset_us(&self) -> Option<i64> {
        self.offset_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_ignores_queueing_and_round_trip_ignores_holding() {
        let origin = Instant::now();
        let mut now = origin + Duration::from_secs(10);
        let (own_clock, peer_clock) = (Clock(origin), Clock(origin + Duration::from_secs(7)));
        let (mut own, mut peer) = (Prober::default(), Prober::default());
        for (outbound_ms, inbound_ms) in [(2, 40), (30, 2), (9, 5)] {
            let probe = Probe::decode(own.create_probe(now, own_clock).encode());
            now += Duration::from_millis(outbound_ms);
            peer.handle_probe(probe, now, peer_clock);
            now += Duration::from_millis(200);
            let reply = peer.create_probe(now, peer_clock);
            now += Duration::from_millis(inbound_ms);
            own.handle_probe(reply, now, own_clock);
        }
        assert_eq!(own.get_offset_us(), Some(-7_000_000));
        assert_eq!(own.get_round_trip(), Some(Duration::from_millis(14)));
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
            };
            prober.handle_probe(probe, now, Clock(now));
            assert_eq!(prober.get_round_trip(), Some(Duration::ZERO));
        }
    }
}

//! Decides which bytes of a TCP stream are repeated, and when. `journal/lost-control-packets.md` has the measurements.
//!
//! A receiver delays an acknowledgement by up to 40 ms, so its absence shows a loss only late. A link without a
//! recent loss waits for that, and so sends no datagram. A *lossy* link waits only for the usual time of one.
//! Either repeats it again every Δ/5, until it is acknowledged or Δ old.

use std::collections::VecDeque;
use std::time::Duration;

use super::loss::{LossDetector, SegmentCounts};

/// Linux's 40 ms, and the granularity of its timers.
const MAX_ACK_DELAY: Duration = Duration::from_millis(50);
const REPETITIONS_PER_DELTA: u32 = 5;
/// Deadlines are multiples of this fraction of Δ, so that one wake-up serves all links of a broadcast.
const GRID_STEPS_PER_DELTA: u32 = 25;

/// What the kernel reports about the sending side of a connection.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TcpState {
    pub unacknowledged_bytes: u64,
    pub min_round_trip: Duration,
    /// The time from a write to its acknowledgement, including the receiver's delay.
    pub mean_ack_time: Duration,
    pub ack_time_deviation: Duration,
    pub segments: SegmentCounts,
}

struct Write {
    size_bytes: usize,
    written_at: Duration,
}

/// Holds the writes of the last Δ at most, which the send limit bounds (S5).
pub(super) struct RepeatSchedule {
    /// The writes that are not known to be acknowledged, oldest first.
    writes: VecDeque<Write>,
    bytes: VecDeque<u8>,
    /// The position of `bytes` in the stream.
    start_offset: u64,
    pub losses: LossDetector,
    /// The time from a write to its first repetition, and the step of the grid, as of the last check.
    timeout: Duration,
    grid_step: Duration,
    next_repetition_at: Duration,
}

impl RepeatSchedule {
    pub fn new(start_offset: u64) -> Self {
        Self {
            writes: VecDeque::new(),
            bytes: VecDeque::new(),
            start_offset,
            losses: LossDetector::default(),
            timeout: Duration::ZERO,
            grid_step: Duration::ZERO,
            next_repetition_at: Duration::ZERO,
        }
    }

    pub fn record_write<'a>(&mut self, now: Duration, parts: impl Iterator<Item = &'a [u8]>) {
        let previous_bytes = self.bytes.len();
        parts.for_each(|part| self.bytes.extend(part));
        self.writes.push_back(Write {
            size_bytes: self.bytes.len() - previous_bytes,
            written_at: now,
        });
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let due_at = (self.writes.front()?.written_at + self.timeout).max(self.next_repetition_at);
        let step_ns = (self.grid_step.as_nanos() as u64).max(1);
        Some(Duration::from_nanos(
            (due_at.as_nanos() as u64).next_multiple_of(step_ns),
        ))
    }

    /// Returns the bytes to repeat now, which may be none, and their offset in the stream.
    pub fn take_due_bytes(
        &mut self,
        now: Duration,
        delta: Duration,
        state: TcpState,
    ) -> (u64, &[u8]) {
        self.losses.record_counts(now, delta, state.segments);
        self.grid_step = delta / GRID_STEPS_PER_DELTA;
        self.timeout = compute_timeout(delta, state, self.losses.is_lossy(now));
        while let Some(write) = self.writes.pop_front_if(|write| {
            let later_bytes = (self.bytes.len() - write.size_bytes) as u64;
            state.unacknowledged_bytes <= later_bytes || now >= write.written_at + delta
        }) {
            self.bytes.drain(..write.size_bytes);
            self.start_offset += write.size_bytes as u64;
        }
        let due_writes =
            (self.writes.iter()).take_while(|write| now >= write.written_at + self.timeout);
        let due_bytes = due_writes.map(|write| write.size_bytes).sum();
        if due_bytes == 0 {
            return (self.start_offset, &[]);
        }
        // The deadline is rounded up to the grid.
        self.next_repetition_at = now + delta / REPETITIONS_PER_DELTA - self.grid_step / 2;
        (
            self.start_offset,
            &self.bytes.make_contiguous()[..due_bytes],
        )
    }
}

/// Returns the time from a write to its first repetition. With Δ, there is none.
fn compute_timeout(delta: Duration, state: TcpState, is_lossy: bool) -> Duration {
    // Later acknowledgements show a queue or an overloaded host, which more packets would only slow further.
    let ack_time = state.mean_ack_time + state.ack_time_deviation;
    if ack_time > state.min_round_trip + MAX_ACK_DELAY + delta / 10 {
        return delta;
    }
    if !is_lossy {
        let timeout = ack_time + state.ack_time_deviation;
        return (timeout.max(state.min_round_trip + MAX_ACK_DELAY)).min(delta);
    }
    // On a long link, only a repetition that precedes the acknowledgement can arrive in time.
    let max_timeout = delta.saturating_sub(state.min_round_trip / 2) / 2;
    (ack_time.min(max_timeout)).max(delta / REPETITIONS_PER_DELTA)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::repair::loss::LOSSY_DURATION;

    const DELTA: Duration = Duration::from_millis(100);
    const START: Duration = Duration::from_secs(1);

    fn create_state(
        round_trip_ms: u64,
        retransmitted_count: u32,
        duplicate_count: u32,
    ) -> TcpState {
        TcpState {
            min_round_trip: Duration::from_millis(round_trip_ms),
            mean_ack_time: Duration::from_millis(round_trip_ms + 15),
            ack_time_deviation: Duration::from_millis(10),
            segments: SegmentCounts {
                sent_count: 100,
                retransmitted_count,
                duplicate_count,
            },
            unacknowledged_bytes: 0,
        }
    }

    /// Returns the times in ms of the repetitions of a write at `START` that is acknowledged after `ack_time_ms`.
    fn list_repetitions(mut state: TcpState, start: Duration, ack_time_ms: u128) -> Vec<u128> {
        let mut schedule = RepeatSchedule::new(7);
        for time in [START / 4, START / 2] {
            schedule.take_due_bytes(time, DELTA, state);
        }
        schedule.record_write(start, [&b"vo"[..], b"te"].into_iter());
        let mut times_ms = Vec::new();
        while let Some(now) = schedule.get_next_deadline() {
            let age_ms = (now - start).as_millis();
            state.unacknowledged_bytes = if age_ms < ack_time_ms { 4 } else { 0 };
            let (offset, bytes) = schedule.take_due_bytes(now, DELTA, state);
            if !bytes.is_empty() {
                assert_eq!((offset, bytes), (7, &b"vote"[..]));
                times_ms.push(age_ms);
            }
        }
        assert_eq!((schedule.start_offset, schedule.bytes.len()), (11, 0));
        times_ms
    }

    #[test]
    fn link_without_loss_repeats_only_after_the_longest_delay_of_an_acknowledgement() {
        assert_eq!(list_repetitions(create_state(10, 0, 0), START, 55), []);
        assert_eq!(
            list_repetitions(create_state(10, 0, 0), START, 999),
            [60, 80]
        );
    }

    #[test]
    fn lossy_link_repeats_after_the_usual_time_of_an_acknowledgement() {
        assert_eq!(list_repetitions(create_state(10, 1, 0), START, 35), []);
        assert_eq!(
            list_repetitions(create_state(10, 1, 0), START, 60),
            [36, 56]
        );
        assert_eq!(
            list_repetitions(create_state(10, 1, 0), START, 999),
            [36, 56, 76, 96]
        );
    }

    #[test]
    fn long_lossy_link_repeats_in_time_for_delta() {
        assert_eq!(
            list_repetitions(create_state(100, 1, 0), START, 50),
            [28, 48]
        );
    }

    #[test]
    fn spurious_or_old_retransmissions_do_not_make_a_link_lossy() {
        assert_eq!(list_repetitions(create_state(10, 5, 5), START, 55), []);
        assert_eq!(
            list_repetitions(create_state(10, 1, 0), START + LOSSY_DURATION, 55),
            []
        );
    }

    #[test]
    fn overloaded_host_gets_no_repetitions() {
        let state = TcpState {
            mean_ack_time: Duration::from_millis(50),
            ack_time_deviation: Duration::from_millis(25),
            ..create_state(10, 1, 0)
        };
        assert_eq!(list_repetitions(state, START, 999), []);
    }

    #[test]
    fn only_the_unacknowledged_writes_that_are_due_are_repeated() {
        let (mut schedule, mut state) = (RepeatSchedule::new(0), create_state(10, 0, 0));
        for (time_ms, bytes) in [(0, "echo"), (5, "lock"), (10, "vote"), (50, "echo")] {
            let time = START + Duration::from_millis(time_ms);
            schedule.record_write(time, [bytes.as_bytes()].into_iter());
        }
        state.unacknowledged_bytes = 11;
        let due = schedule.take_due_bytes(START + Duration::from_millis(70), DELTA, state);
        assert_eq!(due, (4, &b"lockvote"[..]));
    }
}

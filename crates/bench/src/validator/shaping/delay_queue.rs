//! Received bytes that wait for their delivery time.

use std::collections::VecDeque;
use std::io::Read;
use std::time::Instant;

/// An empty queue keeps at most this much memory.
const RETAINED_BYTES: usize = 256 << 10;

/// Bytes leave in order. One that is due before its predecessor leaves with it, so jitter delays
/// no byte beyond the largest single draw and does not accumulate.
#[derive(Default)]
pub struct DelayQueue {
    bytes: VecDeque<u8>,
    /// The due time and length of each run after the first `released_bytes`, in ascending time.
    runs: VecDeque<(Instant, usize)>,
    released_bytes: usize,
}

impl DelayQueue {
    pub fn push_bytes(&mut self, due_at: Instant, bytes: &[u8]) {
        self.bytes.extend(bytes);
        match self.runs.back_mut() {
            Some((last_due_at, length)) if due_at <= *last_due_at => *length += bytes.len(),
            _ => self.runs.push_back((due_at, bytes.len())),
        }
    }

    /// Makes the bytes that are due at `now` readable.
    pub fn release_bytes(&mut self, now: Instant) {
        while let Some((_, length)) = self.runs.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.released_bytes += length;
        }
    }

    /// Moves released bytes into `buffer` and returns their count.
    pub fn take_bytes(&mut self, buffer: &mut [u8]) -> usize {
        let byte_count = self.released_bytes.min(buffer.len());
        (self.bytes.read_exact(&mut buffer[..byte_count])).expect("released bytes are queued");
        self.released_bytes -= byte_count;
        if self.bytes.is_empty() {
            self.bytes.shrink_to(RETAINED_BYTES);
        }
        byte_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_next_release(&self) -> Option<Instant> {
        self.runs.front().map(|(due_at, _)| *due_at)
    }

    /// Returns whether everything that was pushed, empty runs included, has been taken.
    pub fn is_drained(&self) -> bool {
        self.runs.is_empty() && self.bytes.is_empty()
    }
}

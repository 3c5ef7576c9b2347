//! Passes peers' messages from the control thread to another one in groups.
//!
//! They share packets with votes, so they arrive in bursts. Waking their thread for each would cost both threads
//! more than the message does, while a vote waits to be written.

use std::time::{Duration, Instant};

use vatrena_runtime::QueueSender;

/// Holds at most what the receive budgets admit in one interval and one iteration.
pub(super) struct Forwarder<T> {
    /// Each with its heap bytes.
    items: Vec<(T, usize)>,
    next_flush_at: Instant,
}

impl<T> Forwarder<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            items: Vec::new(),
            next_flush_at: now,
        }
    }

    pub fn push_item(&mut self, item: T, heap_bytes: usize) {
        self.items.push((item, heap_bytes));
    }

    /// Returns the time until [`Self::flush_items`] must be called.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        match self.items.is_empty() {
            true => Duration::MAX,
            false => self.next_flush_at.saturating_duration_since(now),
        }
    }

    /// Moves the items to `queue`, unless the previous ones were moved less than `interval` ago.
    pub fn flush_items(&mut self, queue: &QueueSender<T>, now: Instant, interval: Duration) {
        if self.get_timeout(now).is_zero() {
            self.next_flush_at = now + interval;
            for (item, heap_bytes) in self.items.drain(..) {
                queue.push_or_drop(item, heap_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_runtime::Supervisor;

    use super::*;

    #[test]
    fn first_item_is_forwarded_at_once_and_later_ones_after_the_interval() {
        let (queue, receiver) = Supervisor::default().create_queue("test", 1 << 10);
        let (start, interval) = (Instant::now(), Duration::from_millis(4));
        let mut forwarder = Forwarder::new(start);
        let mut forward_item = |item: u8, now| {
            forwarder.push_item(item, 0);
            forwarder.flush_items(&queue, now, interval);
            let items = Vec::from_iter(receiver.drain_items());
            (items, forwarder.get_timeout(now))
        };
        assert_eq!(forward_item(1, start), (vec![1], Duration::MAX));
        assert_eq!(
            forward_item(2, start + interval / 2),
            (vec![], interval / 2)
        );
        assert_eq!(
            forward_item(3, start + interval),
            (vec![2, 3], Duration::MAX)
        );
    }
}

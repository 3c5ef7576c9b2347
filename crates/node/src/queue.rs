//! The queue between two threads: lock-free, never blocking its producers, and bounded in bytes.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use crossbeam_channel::{Receiver, Sender};

/// The item that did not fit.
pub struct QueueFull<T>(pub T);

/// A multi-producer, multi-consumer queue.
pub struct Queue<T> {
    sender: Sender<(T, usize)>,
    receiver: Receiver<(T, usize)>,
    capacity_bytes: usize,
    queued_bytes: AtomicUsize,
    waker: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_wake_pending: AtomicBool,
}

impl<T> Queue<T> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded();
        Self {
            sender,
            receiver,
            capacity_bytes,
            queued_bytes: AtomicUsize::new(0),
            waker: OnceLock::new(),
            is_wake_pending: AtomicBool::new(false),
        }
    }

    /// Creates a queue whose owner bounds it by other means, for items that must not be dropped.
    pub fn new_unbounded() -> Self {
        Self::new(usize::MAX)
    }

    /// Appends to a queue made by [`Queue::new_unbounded`].
    pub fn push(&self, item: T) {
        assert!(self.try_push(item, 0).is_ok(), "the queue is unbounded");
    }

    /// Registers the function that wakes a consumer which waits elsewhere, such as on sockets. It is
    /// called on the first push after [`Queue::try_pop`] has returned `None`.
    pub fn set_waker(&self, waker: impl Fn() + Send + Sync + 'static) {
        assert!(
            self.waker.set(Box::new(waker)).is_ok(),
            "a queue has one waker"
        );
    }

    /// Appends `item`, which keeps `heap_bytes` allocated beyond its own size.
    pub fn try_push(&self, item: T, heap_bytes: usize) -> Result<(), QueueFull<T>> {
        self.try_push_without_waking(item, heap_bytes)?;
        if let Some(waker) = self.waker.get()
            && !self.is_wake_pending.swap(true, Ordering::SeqCst)
        {
            waker();
        }
        Ok(())
    }

    /// Appends `item` without calling the waker. The consumer finds it when it next looks.
    pub fn try_push_without_waking(&self, item: T, heap_bytes: usize) -> Result<(), QueueFull<T>> {
        let bytes = size_of::<T>() + heap_bytes;
        if self.queued_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > self.capacity_bytes {
            self.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
            return Err(QueueFull(item));
        }
        assert!(
            self.sender.send((item, bytes)).is_ok(),
            "the queue owns a receiver"
        );
        Ok(())
    }

    pub fn try_pop(&self) -> Option<T> {
        let entry = self.receiver.try_recv().or_else(|_| {
            // Look again after re-arming the waker, for a push that saw it still pending.
            self.is_wake_pending.swap(false, Ordering::SeqCst);
            self.receiver.try_recv()
        });
        entry.ok().map(|entry| self.release_entry(entry))
    }

    /// Blocks for at most `timeout`.
    pub fn pop_with_timeout(&self, timeout: Duration) -> Option<T> {
        self.receiver
            .recv_timeout(timeout)
            .ok()
            .map(|entry| self.release_entry(entry))
    }

    /// Pops until the queue is empty.
    pub fn drain_items(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.try_pop())
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.load(Ordering::Relaxed)
    }

    fn release_entry(&self, (item, bytes): (T, usize)) -> T {
        self.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        item
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn refuses_items_beyond_the_byte_capacity_until_one_is_popped() {
        let queue = Queue::new(250);
        assert!(queue.try_push(1_u8, 100).is_ok());
        assert!(queue.try_push(2, 100).is_ok());
        assert!(matches!(queue.try_push(3, 100), Err(QueueFull(3))));
        assert_eq!(queue.try_pop(), Some(1));
        assert!(queue.try_push(3, 100).is_ok());
        assert_eq!(queue.drain_items().collect::<Vec<_>>(), [2, 3]);
        assert_eq!(queue.get_queued_bytes(), 0);
    }

    #[test]
    fn wakes_once_until_the_consumer_finds_the_queue_empty() {
        let (queue, wake_count) = (Queue::new(1_000), Arc::new(AtomicUsize::new(0)));
        let counter = wake_count.clone();
        queue.set_waker(move || _ = counter.fetch_add(1, Ordering::Relaxed));
        (0..3_u8).for_each(|item| assert!(queue.try_push(item, 0).is_ok()));
        assert_eq!(wake_count.load(Ordering::Relaxed), 1);
        assert_eq!(queue.drain_items().count(), 3);
        assert!(queue.try_push(3, 0).is_ok());
        assert_eq!(wake_count.load(Ordering::Relaxed), 2);
    }
}

//! The latest value of something that one thread produces and others act on.
//!
//! Neither end waits for the work of the other. A reader that sees a value also sees everything that the writer did
//! before it set that value. Each watch has a type of its own, so two cannot be wired crosswise.

use std::sync::Arc;

use crossbeam_utils::atomic::AtomicCell;
use tokio::sync::watch;
use vatrena_types::Height;

/// The highest block that the node knows to be finalized.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FinalizedHeight(pub Height);

/// Whether a validator's [`FinalizedHeight`] includes every block that was committed before its start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct IsFinalityRestored(pub bool);

/// The highest block that the node has executed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExecutedHeight(pub Height);

/// The size of the own lane's window.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OwnWindowBytes(pub u64);

/// The bytes of the own lane's batches above the newest result certificate.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OwnUncertifiedBytes(pub u64);

/// The validators to which the node has a bulk connection, and the node itself if it is one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ConnectedValidatorCount(pub usize);

/// The median round trip to the connected validators, in microseconds; 0 until measured.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BulkRoundTripMicros(pub u64);

#[derive(Debug)]
pub struct WatchWriter<T: Copy>(Arc<AtomicCell<T>>);

#[derive(Debug, Clone)]
pub struct WatchReader<T: Copy>(Arc<AtomicCell<T>>);

/// Creates a watch that holds `T::default()`.
pub fn create_watch<T: Copy + Default>() -> (WatchWriter<T>, WatchReader<T>) {
    const { assert!(AtomicCell::<T>::is_lock_free()) };
    let cell = Arc::new(AtomicCell::default());
    (WatchWriter(cell.clone()), WatchReader(cell))
}

impl<T: Copy> WatchWriter<T> {
    pub fn set_value(&self, value: T) {
        self.0.store(value);
    }
}

impl<T: Copy> WatchReader<T> {
    pub fn get_value(&self) -> T {
        self.0.load()
    }
}

/// A watch of a large value that rarely changes. Each clone remembers which value it has taken last.
#[derive(Debug)]
pub struct SharedWatch<T> {
    sender: watch::Sender<Arc<T>>,
    receiver: watch::Receiver<Arc<T>>,
}

impl<T> Clone for SharedWatch<T> {
    fn clone(&self) -> Self {
        Self {
            sender: self.sender.clone(),
            receiver: self.receiver.clone(),
        }
    }
}

impl<T> SharedWatch<T> {
    pub fn new(value: T) -> Self {
        let (sender, receiver) = watch::channel(Arc::new(value));
        Self { sender, receiver }
    }

    pub fn set_value(&self, value: T) {
        self.sender.send_replace(Arc::new(value));
    }

    pub fn get_value(&self) -> Arc<T> {
        self.receiver.borrow().clone()
    }

    /// Like [`Self::get_value`], and only a later value counts as an update.
    pub fn take_value(&mut self) -> Arc<T> {
        self.receiver.borrow_and_update().clone()
    }

    /// Returns the value unless this clone has taken it. Without an update, it only loads an atomic.
    pub fn take_update(&mut self) -> Option<Arc<T>> {
        matches!(self.receiver.has_changed(), Ok(true)).then(|| self.take_value())
    }

    pub async fn wait_for_update(&mut self) -> Arc<T> {
        // `self.sender` keeps the channel open.
        _ = self.receiver.changed().await;
        self.take_value()
    }
}

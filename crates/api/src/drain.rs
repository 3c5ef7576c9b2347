//! The end of a validator's service before a planned stop.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Lets a node finish the transactions that it has admitted, while its clients move to other validators.
#[derive(Debug, Default)]
pub struct Drain {
    is_requested: AtomicBool,
    is_busy: AtomicBool,
}

impl Drain {
    /// Makes admission refuse every further transaction.
    pub fn request_drain(&self) {
        self.is_requested.store(true, Relaxed);
    }

    /// Returns whether the node admits nothing, and has no transaction whose receipt it could still deliver.
    pub fn is_complete(&self) -> bool {
        !self.is_busy.load(Relaxed)
    }

    pub(crate) fn is_requested(&self) -> bool {
        self.is_requested.load(Relaxed)
    }

    pub(crate) fn set_busy(&self, is_busy: bool) {
        self.is_busy.store(is_busy, Relaxed);
    }
}

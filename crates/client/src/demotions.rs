//! Tells the connections to a validator that the failover policy has demoted it.

use tokio::sync::Notify;

use crate::NodeIndex;

/// Validators beyond this count share a signal, which costs the other's payments at most one hedge.
const SIGNAL_COUNT: usize = 128;

pub(crate) struct Demotions([Notify; SIGNAL_COUNT]);

impl Demotions {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Notify::new()))
    }

    pub fn get_signal(&self, index: NodeIndex) -> &Notify {
        &self.0[usize::from(index) % SIGNAL_COUNT]
    }
}

//! Counts the control traffic between honest validators.

use std::time::Duration;

use vatrena_replica::control_plane::MessageCounts;

/// The totals over all honest validators from [`Self::START_TIME`] on.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ControlTraffic {
    pub messages: MessageCounts,
    /// The system calls that wrote to a peer.
    pub write_count: u64,
    /// The iterations of the control threads.
    pub iteration_count: u64,
}

impl ControlTraffic {
    /// The first term has started by then.
    pub const START_TIME: Duration = Duration::from_secs(4);
}

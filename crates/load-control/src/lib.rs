//! The two ends of the loop that decides how much load enters the network, and where.
//!
//! A validator's [`AdmissionWindow`] refuses what would only wait in a queue. That refusal is the one
//! signal of overload. A client's [`FailoverPolicy`] compares validators with each other, so a delay of
//! the whole network neither demotes a validator nor causes many hedges.
//!
//! Nothing here performs IO or reads a clock. Every `now` is the time since an origin that the caller
//! chooses.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod failover;
mod feed_hedging;
#[cfg(feature = "simulation")]
pub mod simulation;

pub use admission::{
    AdmissionLimits, AdmissionWindow, LATE_SETTLEMENT_DELAY, LaneProgress, OVERLOAD_RETRY_AFTER,
    SETTLEMENT_DELAY, TRANSACTION_OVERHEAD_BYTES,
};
pub use failover::{
    Action, Attempts, Backlog, FailoverPolicy, NodeIndex, RELEASE_INTERVAL, Route, Stage,
    ValidatorHealth,
};
pub use feed_hedging::{FeedHedging, HedgePage, HedgeVerdict};

//! Flow control that performs no IO and reads no clock.
//!
//! Every `now` is the time since an origin that the caller chooses, such as `origin.elapsed()` for
//! an `Instant`, or the virtual time of a simulation.

mod rate_limiter;
mod rate_meter;

pub use rate_limiter::{RateLimit, RateLimiter};
pub use rate_meter::RateMeter;

//! Bounds the certificates that one input verifies beyond those that it carries (S3).

use crate::clock::Clock;

/// An honest proposal needs the certificate of its own poll, and often that of an earlier one.
const CERTIFICATES_PER_INPUT: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct VerificationAllowance {
    remaining_count: u32,
}

impl VerificationAllowance {
    /// For a tick, a request for certificates, or a message of the leader. Any other input gets
    /// the default, so that a backlog of certificates does not slow every message.
    pub const FULL: Self = Self {
        remaining_count: CERTIFICATES_PER_INPUT,
    };
    pub const UNLIMITED: Self = Self {
        remaining_count: u32::MAX,
    };

    /// Returns whether a certificate may be verified now. If not, asks for a tick at once.
    pub fn take_certificate(&mut self, clock: &mut Clock) -> bool {
        if self.remaining_count == 0 {
            clock.schedule_tick(clock.now);
            return false;
        }
        self.remaining_count -= 1;
        true
    }
}

//! The bytes of batches that a node has sent and received, by cause, and the limits that bind them.

use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// Sent as the owner.
    Direct,
    /// Sent as a relay.
    Relayed,
    /// Sent on request, and paid from the peer's credit.
    Served,
    /// Sent on request from the spare share.
    ServedSpare,
    /// Not relayed, for lack of capacity.
    Shed,
    /// Received unasked, as the first copy.
    Pushed,
    /// Received on request, as the first copy.
    Fetched,
    /// Received after another copy.
    Duplicate,
    /// Received and refused: malformed, from a banned sender, or beyond a quota.
    Discarded,
    /// Requested from a source that declined. This and the next two are estimates.
    Declined,
    /// Requested from a source that did not answer in time.
    TimedOut,
    /// Requested from a further source while another had not answered.
    Hedged,
}

impl Cause {
    const ALL: [(Self, &'static str); 12] = [
        (Self::Direct, "direct"),
        (Self::Relayed, "relayed"),
        (Self::Served, "served"),
        (Self::ServedSpare, "served_spare"),
        (Self::Shed, "shed"),
        (Self::Pushed, "pushed"),
        (Self::Fetched, "fetched"),
        (Self::Duplicate, "duplicate"),
        (Self::Discarded, "discarded"),
        (Self::Declined, "declined"),
        (Self::TimedOut, "timed_out"),
        (Self::Hedged, "hedged"),
    ];
}

/// What keeps a due request for an ordered batch from being sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FetchLimit {
    /// What the live batches leave of the ingress rate.
    Ingress,
    /// The ingress rate of [`crate::Priority::CatchUp`].
    CatchUp,
    /// Fetched batches wait for the verifiers or the disk.
    Verification,
    /// Received messages wait for the thread that reads them.
    Reading,
}

impl FetchLimit {
    const ALL: [(Self, &'static str); 4] = [
        (Self::Ingress, "ingress"),
        (Self::CatchUp, "catch_up"),
        (Self::Verification, "verification"),
        (Self::Reading, "reading"),
    ];
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    bytes: [u64; Cause::ALL.len()],
    wait_times: [Duration; FetchLimit::ALL.len()],
    /// The requests that a source has neither answered nor declined.
    pub pending_request_count: usize,
}

impl Traffic {
    pub(crate) fn add_bytes(&mut self, cause: Cause, size_bytes: usize) {
        self.bytes[cause as usize] += size_bytes as u64;
    }

    pub(crate) fn add_wait_time(&mut self, limit: FetchLimit, time: Duration) {
        self.wait_times[limit as usize] += time;
    }

    /// Adds the bytes of `other`.
    pub(crate) fn add_traffic(mut self, other: &Self) -> Self {
        (self.bytes.iter_mut().zip(other.bytes))
            .for_each(|(total, size_bytes)| *total += size_bytes);
        self
    }

    pub fn get_bytes(&self, cause: Cause) -> u64 {
        self.bytes[cause as usize]
    }

    /// Iterates over the name of each limit, and the time for which requests have waited for it.
    pub fn iter_wait_times(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        (FetchLimit::ALL.into_iter()).map(|(limit, name)| (name, self.wait_times[limit as usize]))
    }

    /// Iterates over the name and the bytes of each cause.
    pub fn iter_causes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        (Cause::ALL.into_iter()).map(|(cause, name)| (name, self.get_bytes(cause)))
    }
}

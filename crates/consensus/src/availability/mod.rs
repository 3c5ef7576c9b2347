//! The data structures of availability (A1-A5): polls, attestations and their bookkeeping.

mod candidates;
mod certificate_cache;
mod holdings;
mod poll;
mod poll_tally;

pub(crate) use candidates::{Candidates, Origin, Selection};
pub(crate) use certificate_cache::{Availability, CertificateCache};
pub(crate) use holdings::{Acknowledgements, Holdings};
pub use poll::{Attestation, Bitmap, Complaint, Poll, SignedAttestation};
pub(crate) use poll_tally::{AvailabilityCertificate, PollTally};

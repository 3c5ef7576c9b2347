//! The start of a node that has no data: it downloads a certified snapshot, and fetches the result
//! records that it cannot compute. `docs/storage.md` describes the whole procedure.
//!
//! Every answer is verified against a certificate, so no peer is trusted and any peer may be asked.

mod download;
pub mod message;
mod records;
mod requests;
#[cfg(test)]
pub(crate) mod tests;

pub use self::{
    download::{Download, DownloadAction},
    records::RecordFetcher,
    requests::MAX_PEER_REQUESTS,
};

//! Reads of archives: the directories to which releases up to 0.5.0 moved sealed segments.
//!
//! Nothing writes to an archive. The [migration](crate::migration) lists its files in the manifest, and a node with
//! an object store forgets them once it has uploaded their blocks.

mod file;
mod workers;

use crc_fast::{CrcAlgorithm, Digest};

pub(crate) use self::file::{ArchiveFailure, get_copy_path, open_copy};
pub(crate) use self::workers::ArchiveWorkers;
pub use self::workers::set_archive_timeout;
use crate::disk::DiskFile;

const CHUNK_BYTES: usize = 1 << 20;

/// Returns the CRC-64/NVME of `file`, which the name of an archived copy states.
pub(crate) fn compute_checksum(file: &dyn DiskFile) -> std::io::Result<u64> {
    let size_bytes = file.read_metadata()?.size_bytes;
    let (mut digest, mut chunk) = (Digest::new(CrcAlgorithm::Crc64Nvme), Vec::new());
    for offset in (0..size_bytes).step_by(CHUNK_BYTES) {
        chunk.resize(CHUNK_BYTES.min((size_bytes - offset) as usize), 0);
        file.read_exact_at(&mut chunk, offset)?;
        digest.update(&chunk);
    }
    Ok(digest.finalize())
}

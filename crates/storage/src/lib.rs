//! Durable storage for a Vatrena node: blocking calls, no runtime.
//!
//! | Type | Holds |
//! |---|---|
//! | [`RecordLog`] | Checksummed records in append-only segments, with concurrent readers |
//! | [`Wal`] | The consensus records that must survive a crash |
//! | [`HeightStore`] | Byte strings by height, written in any order |
//! | [`BlockStore`] | Finalized headers and their commit certificates |
//! | [`BatchStore`] | Batches, and the index of the ordered ones |
//! | [`FinalizedLog`] | Read access to the blocks and their batches, with a cache |
//! | [`ResultStore`] | The outcomes and certificates of executed blocks |
//! | [`sequence_index`] | The transaction that consumed each sequence |
//! | [`feed_index`] | The positions of each account's and each member's transactions |
//! | [`snapshot_store`] | Certified snapshots of the accounts |
//!
//! The segment stores follow the same rules:
//!
//! - Segments are the only primary data. Indexes and checkpoints are derived and can be rebuilt.
//! - Every read verifies a checksum. Damaged bytes are [`StorageError::Corrupt`], never a value.
//! - A torn tail is truncated on open. Damage before the tail is logged and skipped.
//! - The first failed write or sync is permanent until the store is reopened.
//! - An open store locks its directory.
//!
//! `docs/storage.md` describes the files and their recovery.

mod archive;
mod archive_loss;
mod archive_timeout;
mod bad_sector;
mod batch_store;
mod block_store;
mod bounded_read;
mod cached_file;
mod direct_reader;
pub mod disk;
mod error;
pub mod feed_index;
mod file_cache;
mod files;
mod finalized_log;
mod height_store;
mod incomplete_segments;
mod index;
mod log_gap;
mod node_directory;
mod open_syncs;
mod record_log;
mod restart_set;
mod result_store;
mod segment;
pub mod sequence_index;
mod snapshot_chunks;
pub mod snapshot_store;
mod wal;

pub use archive::{
    ArchiveMonitor, ArchivePlan, LocalSegmentMeter, SealedSegment, archive_readable_segments,
    archive_segment, check_archive_mounted, is_archive_read_at_restart, list_sealed_segments,
    list_unavailable_archives, plan_archive, remove_abandoned_copies,
};
pub use archive_loss::remove_lost_link;
pub use archive_timeout::set_archive_timeout;
pub use batch_store::{BatchReader, BatchSearch, BatchStore, BatchWriter, Recovered};
pub use block_store::BlockStore;
pub use bounded_read::{MAX_TEXT_FILE_BYTES, read_bounded, read_bounded_text};
pub use direct_reader::{DirectReader, lower_io_priority};
pub use error::{Result, StorageError};
pub use files::{
    DirectoryLock, create_directory, read_checksummed, sync_directory, write_atomically,
    write_checksummed,
};
pub use finalized_log::{FinalizedLog, LanePosition, LogError, RepairPriority};
pub use height_store::HeightStore;
pub use log_gap::{LogCursor, LogGap, count_missing_segments, has_segments};
pub use node_directory::NodeDirectory;
pub use open_syncs::find_oldest_sync;
pub use record_log::{
    DEFAULT_SEGMENT_BYTES, Damage, Location, PendingSync, Position, RecordLog, RecordReader,
};
pub use result_store::{ResultStore, read_result_record};
pub use segment::MAX_RECORD_BYTES;
pub use snapshot_chunks::{SnapshotEncoder, SnapshotSource};
pub use wal::Wal;

/// The subdirectory of a store that holds its segments.
pub const SEGMENT_DIRECTORY: &str = "segments";

/// The file in a store's directory that says where the scan at start-up begins.
const CHECKPOINT_FILE: &str = "checkpoint";

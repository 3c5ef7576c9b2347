//! Durable storage for a Vatrena node: blocking calls, no runtime.
//!
//! | Type | Holds |
//! |---|---|
//! | [`Manifest`] | The segments of a node and their locations, known damage, and recoveries |
//! | [`RecordLog`] | Checksummed records in append-only segments, with concurrent readers |
//! | [`Wal`] | The consensus records that must survive a crash |
//! | [`HeightStore`] | Byte strings by height, written in any order |
//! | [`BlockStore`] | Finalized headers and their commit certificates |
//! | [`BatchStore`] | Batches, and the index of the ordered ones |
//! | [`FinalizedLog`] | Read access to the blocks and their batches, with a cache |
//! | [`SealedLog`] | The blocks that have moved to the object store |
//! | [`ResultStore`] | The outcomes and certificates of executed blocks |
//! | [`sequence_index`] | The transaction that consumed each sequence |
//! | [`feed_index`] | The positions of each account's and each member's transactions |
//! | [`snapshot_store`] | Certified snapshots of the accounts |
//!
//! The segment stores follow the same rules:
//!
//! - Segments are the only primary data. Indexes and checkpoints are derived and can be rebuilt.
//! - Every read verifies a checksum. Damaged bytes are [`StorageError::Corrupt`], never a value.
//! - A torn tail is truncated on open. Damage before the tail is logged and skipped, and a [`Wal`] records it.
//! - The first failed write or sync is permanent until the store is reopened.
//! - An open store locks its directory.
//!
//! `docs/storage.md` describes the files and their recovery.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
mod batch_cache;
mod batch_store;
mod block_store;
mod bounded_read;
mod direct_reader;
mod direct_writer;
pub mod disk;
mod disk_budget;
mod error;
pub mod feed_index;
mod file_cache;
mod files;
mod finalized_log;
mod height_store;
mod index;
mod log_gap;
mod manifest;
mod migration;
mod node_directory;
mod open_syncs;
mod record_log;
mod record_table;
mod recovery;
mod result_store;
mod segment;
mod segment_monitor;
mod segment_store;
pub mod sequence_index;
mod snapshot_chunks;
pub mod snapshot_store;
mod tier;
mod wal;

pub use archive::set_archive_timeout;
pub use batch_store::{
    BatchReader, BatchReindexer, BatchSearch, BatchStore, BatchWriter, Recovered,
};
pub use block_store::BlockStore;
pub use bounded_read::{MAX_TEXT_FILE_BYTES, read_bounded, read_bounded_text};
pub use direct_reader::{DirectReader, lower_io_priority};
pub use disk_budget::{DiskBudget, DiskSpace, LocalSegmentMeter};
pub use error::{Result, StorageError, is_bad_sector};
pub use files::{
    DirectoryLock, MAX_CHECKSUMMED_BYTES, create_directory, decode_checksummed, read_checksummed,
    sync_directory, write_atomically, write_checksummed,
};
pub use finalized_log::{FinalizedLog, LanePosition, LogError, RepairPriority};
pub use height_store::HeightStore;
pub use log_gap::{LogCursor, LogGap, has_segments};
pub use manifest::{KnownDamage, Manifest, RecordKey};
pub use node_directory::NodeDirectory;
pub use open_syncs::find_oldest_sync;
pub use record_log::{
    DEFAULT_SEGMENT_BYTES, Damage, Location, PendingSync, Position, RecordLog, RecordReader,
};
pub use recovery::{RecoveryPlan, RecoverySummary, commit_recovery, list_recoveries};
pub use result_store::{ResultStore, read_result_record};
pub use segment::MAX_RECORD_BYTES;
pub use segment_monitor::{SegmentMonitor, SegmentReport};
pub use snapshot_chunks::{SnapshotEncoder, SnapshotSource};
pub use tier::{
    Deferral, ObjectClient, PutMode, RestoreSummary, SealedLog, ServerNames, StoreFork,
    StoreInspection, StoreOwner, TierConfig, TierReport, TierWorker, UnreadableBlocks,
    initialize_store, inspect_store, list_missing_segments, restore_node, spawn_log_server,
    try_read_locally,
};
pub use wal::Wal;

/// The subdirectory of a store that holds its segments.
pub const SEGMENT_DIRECTORY: &str = "segments";

/// The version of a node's files with its certified changes.
pub const CHANGES_FILE_VERSION: u32 = 1;

/// The file in a store's directory that says where the scan at start-up begins.
const CHECKPOINT_FILE: &str = "checkpoint";

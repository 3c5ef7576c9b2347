//! Tiering: the certified log moves to an object store, so that a node runs for years on a fixed disk.
//!
//! | Object | Content |
//! |---|---|
//! | `identity` | Shows that the store is mounted, and of which network it is |
//! | `owner` | The [node](owner) that writes to it |
//! | `log/` | [Sealed segments](sealed_segment): consecutive blocks, with their batches and results |
//! | `catalogs/` | The inner nodes of the [tree](catalog) that lists the sealed segments |
//! | `changes/` | The certified [changes], which verify the blocks of later epochs |
//! | `backups/`, `parts/` | [Backups](backup) of a snapshot, the changes and the index runs |
//! | `feeds/` | The [evicted runs](evicted_run) of the feed index |
//! | `checkpoints/` | The [root](checkpoint) of all of these |
//!
//! An object is uploaded, read back and named by a checkpoint before the manifest refers to it. Only then may
//! [eviction] delete the local copies. The [policy] makes the decisions, and the [`TierWorker`] performs them.

mod backup;
mod catalog;
mod changes;
mod checkpoint;
mod deferral;
mod evicted_run;
mod eviction;
mod failed_reads;
mod inspection;
mod listing;
mod owner;
mod policy;
mod remote_store;
mod restore;
mod sealed_log;
mod sealed_segment;
mod sealer;
mod summary;
mod worker;

pub(crate) use self::checkpoint::TierState;
pub(crate) use self::deferral::is_read_deferred;
pub use self::deferral::{Deferral, ServerNames, spawn_log_server, try_read_locally};
pub(crate) use self::evicted_run::RUN_PART_BYTES;
pub use self::inspection::{StoreInspection, inspect_store, list_missing_segments};
pub use self::listing::UnreadableBlocks;
pub use self::owner::StoreOwner;
pub use self::policy::TierConfig;
pub use self::remote_store::{ObjectClient, PutMode};
pub use self::restore::{RestoreSummary, initialize_store, restore_node};
pub use self::sealed_log::SealedLog;
pub(crate) use self::summary::FileSummary;
pub use self::worker::{StoreFork, TierReport, TierWorker};

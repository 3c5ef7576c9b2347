//! What the store of a stopped node has, whatever its manifest knows of that.

use std::ops::RangeInclusive;
use std::sync::Arc;

use vatrena_types::{CertifiedChange, Height};

use super::backup::read_backup_changes;
use super::changes::read_sealed_changes;
use super::checkpoint::{self, TierState, find_recovery_number};
use super::listing::{MissingSegmentSearch, UnreadableBlocks, append_unlisted_segments};
use super::owner::StoreOwner;
use crate::disk::DiskPath;
use crate::files::remove_durably;
use crate::manifest::Edit;
use crate::node_directory::{BATCHES_DIRECTORY, BLOCKS_DIRECTORY};
use crate::{CHECKPOINT_FILE, LogCursor, LogGap, Manifest, RecoveryPlan, Result, SealedLog};

pub struct StoreInspection {
    /// The manifest's entry, as it would be with these blocks.
    pub(super) state: TierState,
    /// The last block that a checkpoint lists.
    listed: LogCursor,
    /// Those that the store's blocks reflect.
    pub(super) recoveries: Vec<RecoveryPlan>,
    /// Those of the sealed chain.
    pub changes: Vec<Arc<CertifiedChange>>,
    /// The damaged objects whose loss hides no block.
    pub warnings: Vec<String>,
    /// Above the last sealed block.
    pub unreadable: Vec<UnreadableBlocks>,
    newest: Option<checkpoint::Checkpoint>,
    /// Whether the manifest has no block of the store.
    is_new_store: bool,
}

/// Reads the store's newest state, without the blocks that the recoveries of `data_directory` have abandoned. Later
/// reads of `sealed_log` see these blocks. It writes nothing.
pub fn inspect_store(
    data_directory: impl Into<DiskPath>,
    sealed_log: &SealedLog,
) -> Result<StoreInspection> {
    let (manifest, store) = (Manifest::open(data_directory)?, &sealed_log.store);
    let (own_state, evicted, own_recoveries) = {
        let recoveries = manifest.list_recovery_plans();
        let state = manifest.get_state();
        (state.tier.clone(), state.evicted.clone(), recoveries)
    };
    let store_id = store.check_identity()?;
    let newest = checkpoint::read_newest(store, own_state.checkpoint_number)?;
    let contents = newest.get_contents(&own_recoveries);
    let mut state = own_state.reconcile_with_store(store_id, newest.number, contents, &evicted);
    let listed = state.contents.get_last_block();
    let recoveries = newest.get_recoveries().to_vec();
    let recovery_number = find_recovery_number(recoveries.iter().chain(&own_recoveries));
    let unreadable =
        append_unlisted_segments(sealed_log, &mut state.contents.root, recovery_number)?;
    let mut warnings = newest.damage;
    // Up to 0.6.0, only the backups had the changes.
    let backup_changes = read_backup_changes(store, &state.contents.backups)?;
    Ok(StoreInspection {
        changes: read_sealed_changes(sealed_log, backup_changes, &mut warnings)?,
        state,
        listed,
        recoveries,
        warnings,
        unreadable,
        newest: newest.checkpoint,
        is_new_store: own_state.contents.root.is_empty(),
    })
}

impl StoreInspection {
    /// Fails unless the store is that of `owner`.
    pub fn check_owner(&self, sealed_log: &SealedLog, owner: &StoreOwner) -> Result<()> {
        (owner.check_store(&sealed_log.store, self.newest.as_ref())).map(drop)
    }

    pub fn get_last_block(&self) -> LogCursor {
        self.state.contents.get_last_block()
    }

    /// Returns the height above which only [`Self::adopt_blocks`] makes a node read the store's blocks.
    pub fn get_listed_height(&self) -> Height {
        self.listed.height
    }

    /// Returns the number of the last recovery that the store knows of, or 0.
    pub fn get_recovery_number(&self) -> u16 {
        find_recovery_number(&self.recoveries)
    }

    /// Makes the node in `data_directory` read from the store the blocks up to `evicted`, which its disk may lack.
    /// The caller must have compared the two chains.
    pub fn adopt_blocks(
        &self,
        data_directory: impl Into<DiskPath>,
        evicted: Option<&LogCursor>,
    ) -> Result<()> {
        let (data_directory, mut state) = (data_directory.into(), self.state.clone());
        // The upload of an unlisted segment was perhaps never read back, so it replaces no local copy.
        let end = evicted.filter(|evicted| evicted.height > self.listed.height);
        state.contents.truncate_log(end.unwrap_or(&self.listed));
        let (manifest, mut edits) = (Manifest::open(&data_directory)?, Vec::new());
        if let Some(evicted) = evicted {
            state.verified_height = state.verified_height.max(evicted.height);
            // The disk may have the only copy of a block that the store lacks.
            let first_height = manifest.get_evicted_cursor().height + 1;
            state.mark_suspect(first_height);
            state.adopted_height = (state.adopted_height).max(state.contents.get_sealed_height());
            edits.push(Edit::SetEvicted(evicted.clone()));
            if self.is_new_store {
                // After the loss of the manifest, the indexes may lack entries above `evicted`, and yet seem intact.
                for name in [BATCHES_DIRECTORY, BLOCKS_DIRECTORY] {
                    remove_durably(&data_directory.join(name).join(CHECKPOINT_FILE))?;
                }
            }
            let directory = data_directory.join(BATCHES_DIRECTORY);
            if LogGap::read_file(&directory)? == LogGap::Undecided {
                LogGap::Absent.write_file(&directory)?;
            }
        }
        edits.push(Edit::SetTierState(state));
        manifest.commit_edits(&edits)
    }
}

/// Returns the heights of each sealed segment that the store lacks.
pub fn list_missing_segments(sealed_log: &SealedLog) -> Result<Vec<RangeInclusive<Height>>> {
    let (mut search, mut ranges) = (MissingSegmentSearch::new(Height(1)), Vec::new());
    while !search.is_finished(sealed_log) {
        ranges.extend(search.check_next_entry(sealed_log)?);
    }
    Ok(ranges)
}

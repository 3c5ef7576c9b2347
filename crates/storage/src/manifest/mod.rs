//! The manifest: what a node stores and where, whatever files are visible at present.
//!
//! It is a log of numbered commits in two copies, which are written one after the other. Its state results from
//! the commits that are intact in either copy. Writers, which may be several processes, take turns through a
//! lock on the directory. Readers take no lock.

mod copy;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use self::copy::{ManifestCopy, encode_commit};
pub(crate) use self::state::{
    ArchivedCopy, Edit, ManifestState, StoreEdit, StoreState, StoredPath, derive_marker,
};
pub use self::state::{KnownDamage, RecordKey};
use crate::disk::{DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{DirectoryLock, remove_durably, sync_ancestors, sync_directory};

const MANIFEST_DIRECTORY: &str = "manifest";
const COPY_NAMES: [&str; 2] = ["first.log", "second.log"];
/// Its blocks are lent to a commit on a full disk, so that an eviction can free space.
const RESERVE_FILE: &str = "reserve";
const RESERVE_BYTES: u64 = 64 << 10;
/// Longer lists of edits that need not be atomic are split into several commits.
pub(crate) const MAX_COMMIT_EDIT_COUNT: usize = 1 << 14;
/// The copies are written again when they exceed this size, and twice that of their last rewrite.
const MIN_COMPACTION_BYTES: u64 = 256 << 10;
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// For the work that a running node repeats later.
const BACKGROUND_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// The manifest of one data directory.
#[derive(Debug)]
pub struct Manifest {
    directory: DiskPath,
    /// It is never locked during IO.
    state: RwLock<ManifestState>,
    log: Mutex<ManifestLog>,
}

#[derive(Debug)]
struct ManifestLog {
    copies: [ManifestCopy; 2],
    last_sequence: u64,
    last_edits: Vec<Edit>,
    /// Whether the files are known to be durable. After a crash or a failed write they may not be.
    is_synced: bool,
    /// Whether the state may have commits that the files lack, because both were deleted or replaced.
    is_rewrite_due: bool,
    /// Whether the state has a recovery's backup, which is newer than the files.
    is_restored: bool,
    rewritten_bytes: u64,
}

impl Manifest {
    /// Reads the manifest, and modifies no file. An absent one is empty, or has the state of the last recovery.
    pub fn open(data_directory: impl Into<DiskPath>) -> Result<Self> {
        let directory = data_directory.into().join(MANIFEST_DIRECTORY);
        let manifest = Self {
            state: RwLock::default(),
            log: Mutex::new(ManifestLog {
                copies: COPY_NAMES.map(|name| ManifestCopy::new(directory.join(name))),
                last_sequence: 0,
                last_edits: Vec::new(),
                is_synced: false,
                is_rewrite_due: false,
                is_restored: false,
                rewritten_bytes: 0,
            }),
            directory,
        };
        manifest.refresh_state()?;
        manifest.restore_recoveries()?;
        Ok(manifest)
    }

    /// Returns the path of the backup that the recovery with `index` writes.
    pub(crate) fn get_recovery_backup_path(&self, index: u32) -> DiskPath {
        self.get_data_directory()
            .join(format!("recovery-{}.manifest", index + 1))
    }

    /// Applies the backup of each recovery that the state lacks. Otherwise a lost or old manifest would return an
    /// abandoned chain to use. The next writer makes the result durable.
    fn restore_recoveries(&self) -> Result<()> {
        loop {
            let index = self.get_state().recoveries.len() as u32;
            let path = self.get_recovery_backup_path(index);
            if !path.try_exists().with_path("inspect", &path)? {
                return Ok(());
            }
            let mut backup = Self::read_backup(path.clone())?;
            if backup.recoveries.len() <= index as usize {
                return Err(StorageError::RecoveryLost {
                    path: path.to_path_buf(),
                });
            }
            for recovery in backup.recoveries.values_mut() {
                recovery.is_restored = true;
            }
            self.apply_uncommitted(backup.list_edits());
            self.log.lock().is_restored = true;
        }
    }

    pub fn has_sealed_blocks(&self) -> bool {
        !self.get_state().tier.contents.root.is_empty()
    }

    /// Returns the highest block that `blocks` has, or that the node has found equal to that of its store.
    pub fn compute_disk_height(&self, blocks: &crate::BlockStore) -> vatrena_types::Height {
        let header_height = blocks.get_heights().get_highest_height();
        let tier = &self.get_state().tier;
        header_height.max((tier.verified_height).min(tier.contents.get_sealed_height()))
    }

    /// Returns the last block that only the object store need have.
    pub fn get_evicted_cursor(&self) -> crate::LogCursor {
        self.get_state().evicted.clone()
    }

    /// Returns whether the store in `store_directory` has ever had a segment.
    pub fn lists_store(&self, store_directory: &std::path::Path) -> bool {
        let name = store_directory.file_name().unwrap_or_default();
        let state = self.get_state();
        let store = state.stores.get(&*name.to_string_lossy());
        store.is_some_and(|store| !store.segments.is_empty())
    }

    /// Returns whether any segment is only in the archive of an earlier release.
    pub fn has_archived_segments(&self) -> bool {
        let state = self.get_state();
        let mut stores = state.stores.values();
        stores.any(|store| store.iter_copies().next().is_some())
    }

    /// Returns the records that await their repair.
    pub fn get_damage(&self) -> KnownDamage {
        self.get_state().damage.clone()
    }

    /// Durably replaces the records that await their repair. The repair of an omitted one must be durable.
    pub fn store_damage(&self, damage: &KnownDamage) -> Result<()> {
        let stored = self.get_damage();
        let removals = stored.keys().filter(|record| !damage.contains_key(record));
        let mut edits = Vec::from_iter(removals.copied().map(Edit::RemoveDamage));
        for (&record, &height) in damage {
            if stored.get(&record) != Some(&height) {
                edits.push(Edit::AddDamage(record, height));
            }
        }
        self.commit_with_timeout(&edits, BACKGROUND_LOCK_TIMEOUT)
    }

    /// Reads both copies from the device, writes them again if one is damaged, and returns whether it was.
    pub fn repair_copies(&self) -> Result<bool> {
        let _lock =
            match DirectoryLock::wait_for_exclusive(&self.directory, BACKGROUND_LOCK_TIMEOUT) {
                Err(StorageError::Locked { .. }) => return Ok(false),
                result => result?,
            };
        let mut log = self.log.lock();
        log.is_synced = false;
        self.prepare_copies(&mut log)
    }

    pub(crate) fn get_data_directory(&self) -> DiskPath {
        self.directory.get_parent()
    }

    pub(crate) fn get_state(&self) -> RwLockReadGuard<'_, ManifestState> {
        self.state.read()
    }

    /// Applies the commits of other writers.
    pub(crate) fn refresh_state(&self) -> Result<()> {
        self.read_commits(&mut self.log.lock())
    }

    /// Changes the state in memory only, for a reader that must not write.
    pub(crate) fn apply_uncommitted(&self, edits: Vec<Edit>) {
        let mut state = self.state.write();
        edits.into_iter().for_each(|edit| state.apply_edit(edit));
    }

    /// Atomically applies `edits`. Afterwards the whole state is durable in both copies, even if `edits` is empty.
    pub(crate) fn commit_edits(&self, edits: &[Edit]) -> Result<()> {
        self.commit_with_timeout(edits, LOCK_TIMEOUT)
    }

    /// Fails with [`StorageError::Locked`] if another writer takes longer than `timeout`.
    pub(crate) fn commit_with_timeout(&self, edits: &[Edit], timeout: Duration) -> Result<()> {
        let _lock = DirectoryLock::wait_for_exclusive(&self.directory, timeout)?;
        let mut log = self.log.lock();
        let mut append_commit = || {
            self.append_commit(&mut log, edits)
                .inspect_err(|_| log.is_synced = false)
        };
        let result = match append_commit() {
            Err(StorageError::DiskFull { .. }) => {
                remove_durably(&self.directory.join(RESERVE_FILE)).and_then(|()| append_commit())
            }
            result => result,
        };
        // The next commit tries again.
        _ = self.allocate_reserve();
        result
    }

    fn append_commit(&self, log: &mut ManifestLog, edits: &[Edit]) -> Result<()> {
        self.prepare_copies(log)?;
        if edits.is_empty() {
            return Ok(());
        }
        let record = encode_commit(log.last_sequence + 1, edits);
        for copy in &log.copies {
            copy.append_record(&record)?;
        }
        self.read_commits(log)?;
        let size_bytes = log.copies[0].get_scan().map_or(0, |scan| scan.end_offset);
        if size_bytes > MIN_COMPACTION_BYTES.max(2 * log.rewritten_bytes) {
            // The commit is durable, and the next one repairs what a failure leaves.
            log.is_synced &= self.rewrite_copies(log).is_ok();
        }
        Ok(())
    }

    /// Makes both copies complete and durable. Returns whether one was not complete.
    fn prepare_copies(&self, log: &mut ManifestLog) -> Result<bool> {
        let known_sequence = log.last_sequence;
        self.read_commits(log)?;
        if !log.is_synced {
            log.copies
                .iter_mut()
                .try_for_each(ManifestCopy::sync_file)?;
            sync_ancestors(&self.directory);
            self.read_commits(log)?;
        }
        // Another writer may have been killed after it replaced a copy.
        if !log.is_synced || log.last_sequence != known_sequence {
            sync_directory(&self.directory)?;
        }
        log.is_synced = true;
        let sequence = log.last_sequence;
        let is_usable =
            |copy: &ManifestCopy| copy.is_intact() && copy.last_sequence + 1 >= sequence;
        if log.is_rewrite_due || log.is_restored || !log.copies.iter().all(is_usable) {
            self.rewrite_copies(log)?;
            return Ok(true);
        }
        // A writer has stopped between the two copies.
        let Some(copy) = log.copies.iter().find(|copy| copy.last_sequence < sequence) else {
            return Ok(false);
        };
        copy.append_record(&encode_commit(sequence, &log.last_edits))?;
        self.read_commits(log).map(|()| true)
    }

    /// The new commits restate the state, so either new copy agrees with the other old one.
    fn rewrite_copies(&self, log: &mut ManifestLog) -> Result<()> {
        let records = self.encode_state(log.last_sequence + 1);
        log.rewritten_bytes = records.iter().map(|record| record.len() as u64).sum();
        for copy in &log.copies {
            copy.replace_records(&records)?;
        }
        (log.is_rewrite_due, log.is_restored) = (false, false);
        self.read_commits(log)
    }

    fn encode_state(&self, first_sequence: u64) -> Vec<Vec<u8>> {
        let edits = self.get_state().list_edits();
        let commits = (first_sequence..).zip(edits.chunks(MAX_COMMIT_EDIT_COUNT).chain([&[][..]]));
        commits
            .map(|(sequence, edits)| encode_commit(sequence, edits))
            .collect()
    }

    pub(crate) fn write_backup(&self, path: DiskPath) -> Result<()> {
        self.refresh_state()?;
        ManifestCopy::new(path).replace_records(&self.encode_state(1))
    }

    /// Returns the intact part of a backup, which may be absent.
    pub(crate) fn read_backup(path: DiskPath) -> Result<ManifestState> {
        let mut state = ManifestState::default();
        for (_, edits) in ManifestCopy::new(path).read_new_commits()? {
            edits.into_iter().for_each(|edit| state.apply_edit(edit));
        }
        Ok(state)
    }

    fn read_commits(&self, log: &mut ManifestLog) -> Result<()> {
        let mut commits = BTreeMap::new();
        let result = log
            .copies
            .iter_mut()
            .try_for_each(|copy| copy.read_new_commits().map(|new| commits.extend(new)));
        result.inspect_err(|_| log.copies.iter_mut().for_each(ManifestCopy::reset_position))?;
        if log.last_sequence == 0 && log.has_lost_commits(&commits) {
            return Err(StorageError::ManifestDamaged {
                path: self.directory.to_path_buf(),
            });
        }
        log.is_rewrite_due |= log
            .copies
            .iter()
            .all(|copy| copy.last_sequence < log.last_sequence);
        for (sequence, edits) in commits {
            // If the files were deleted, another writer has numbered its commits from 1.
            if sequence > log.last_sequence || log.is_rewrite_due {
                self.apply_uncommitted(edits.clone());
            }
            if sequence > log.last_sequence {
                (log.last_sequence, log.last_edits) = (sequence, edits);
            }
        }
        Ok(())
    }

    fn allocate_reserve(&self) -> std::io::Result<()> {
        let path = self.directory.join(RESERVE_FILE);
        if path
            .read_metadata()
            .is_ok_and(|metadata| metadata.size_bytes == RESERVE_BYTES)
        {
            return Ok(());
        }
        // A file system that compresses would allocate nothing for zeros.
        let words = (0..RESERVE_BYTES / 8).map(|_| path.get_disk().generate_random());
        let contents = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        path.open_file(OpenMode::Truncate)?
            .write_all_at(&contents, 0)
    }
}

impl ManifestLog {
    /// Returns whether both files are damaged, and `commits`, which is all that they have, may be incomplete.
    fn has_lost_commits(&self, commits: &BTreeMap<u64, Vec<Edit>>) -> bool {
        let scans = Vec::from_iter(self.copies.iter().filter_map(ManifestCopy::get_scan));
        // A crash tears at most one copy.
        if scans.iter().filter(|scan| scan.has_damaged_tail).count() == self.copies.len() {
            return true;
        }
        if scans.is_empty() || self.copies.iter().any(ManifestCopy::is_intact) {
            return false;
        }
        let mut neighbors = commits.keys().zip(commits.keys().skip(1));
        commits.is_empty()
            || neighbors.any(|(sequence, next)| sequence + 1 != *next)
            || scans.iter().all(|scan| scan.has_damaged_start())
            || scans.iter().all(|scan| scan.has_damaged_tail)
    }
}

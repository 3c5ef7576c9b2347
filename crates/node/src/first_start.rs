//! The first-start mark: the record by which a validator's empty write-ahead log counts as complete (C7).
//!
//! A missing file proves nothing, since a lost disk has none. The mark is written only if the node's
//! key has never been used, if the node cannot have voted in a later epoch, or on an operator's word.

use std::{
    fs,
    io::ErrorKind,
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use vatrena_consensus::WalRecord;
use vatrena_replica::Membership;
use vatrena_runtime::get_unix_time_ms;
use vatrena_storage::{BlockStore, sync_directory};
use vatrena_types::Height;

use crate::{
    config::{NodeDirectory, read_genesis},
    epochs::apply_stored_changes,
    identity::read_wal_records,
    setup::confirm_first_start,
};

fn get_record_path(directory: &NodeDirectory) -> PathBuf {
    directory.0.join("unused-key")
}

fn identify_record(directory: &NodeDirectory) -> std::io::Result<String> {
    identify_file(&get_record_path(directory), &directory.get_key_path())
}

/// Returns the inode and the creation time of the file at `path`, which no copy or restored backup has. If the
/// file system has no creation times, it uses the change time of `unmodified_path`, which no restore preserves.
pub(crate) fn identify_file(path: &Path, unmodified_path: &Path) -> std::io::Result<String> {
    let metadata = fs::symlink_metadata(path)?;
    let time = match metadata.created() {
        Ok(time) => format!("{time:?}"),
        Err(_) => {
            let unmodified = fs::metadata(unmodified_path)?;
            format!("{}.{}", unmodified.ctime(), unmodified.ctime_nsec())
        }
    };
    Ok(format!("{} {time}\n", metadata.ino()))
}

/// Records that the voting key of `directory` has just been generated.
pub fn record_unused_key(directory: &NodeDirectory) -> Result<()> {
    let path = get_record_path(directory);
    let write_record = || {
        let file = fs::File::create(&path)?;
        fs::write(&path, identify_record(directory)?)?;
        file.sync_all()
    };
    write_record().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(sync_directory(&directory.0)?)
}

/// Deletes the record of [`record_unused_key`], and returns whether it was the original.
pub fn consume_unused_key_record(directory: &NodeDirectory) -> Result<bool> {
    let path = get_record_path(directory);
    let content = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let is_original = content == identify_record(directory)?.as_bytes();
    fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    sync_directory(&directory.0)?;
    Ok(is_original)
}

/// Returns whether the files of a stopped node prove that its network has finalized a block.
pub fn has_finalized_block(directory: &NodeDirectory) -> Result<bool> {
    let mut genesis = read_genesis(&directory.get_genesis_path())?;
    apply_stored_changes(directory, &mut genesis)?;
    let path = directory.get_blocks_directory();
    Ok(genesis.get_epoch() > 0
        || (path.join("segments").try_exists()?
            && BlockStore::open(&path)?.get_heights().get_highest_height() > Height(0)))
}

/// The mark that the node of an inactive member lacks.
///
/// Such a node runs no consensus, so it writes the mark once a block of this epoch is dated after
/// the node's start. No earlier process can then have voted in a later epoch.
pub(crate) struct InactiveMemberMark<'a> {
    directory: &'a NodeDirectory,
    membership: &'a Membership,
    started_at_ms: u64,
}

impl<'a> InactiveMemberMark<'a> {
    pub fn find_missing_mark(
        directory: &'a NodeDirectory,
        membership: &'a Membership,
    ) -> Result<Option<Self>> {
        let is_inactive = membership
            .member
            .is_some_and(|member| !membership.genesis.is_active_member(member));
        let is_missing = is_inactive && WalRecord::shows_lost_data(&read_wal_records(directory)?);
        Ok(is_missing.then(|| Self {
            directory,
            membership,
            started_at_ms: get_unix_time_ms(),
        }))
    }

    /// Returns whether the finalized block at `height` has permitted the mark.
    pub fn try_write_mark(&self, blocks: &BlockStore, height: Height) -> Result<bool> {
        let skew_ms = self.membership.timing.max_clock_skew_ms;
        // In a log that is dated ahead, an old block may have a timestamp after the start.
        let timestamps_ms = self.started_at_ms + skew_ms..=get_unix_time_ms() + skew_ms;
        if height > self.membership.committee.get_first_height()
            && let Ok(Some(block)) = blocks.get_block(height)
            && timestamps_ms.contains(&block.header.timestamp_ms)
        {
            confirm_first_start(self.directory)?;
            return Ok(true);
        }
        Ok(false)
    }
}

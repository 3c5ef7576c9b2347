//! Certified snapshots of the accounts, which bound the replay at start-up.
//!
//! A file is a version byte, a state certificate, the accounts, a table of chunks and a CRC-32C. The loader
//! verifies the certificate and recomputes the state root; the checksum lets the scan do without that.

use std::{io, time::Duration};

use anyhow::{Context as _, Result};
use borsh::BorshDeserialize;
use crc_fast::{CrcAlgorithm, Digest};
use vatrena_ledger::{AccountState, MAX_CHUNK_ACCOUNTS, StateTree};
use vatrena_types::{Height, StateCertificate};

pub use self::{
    increments::{
        AccountPatches, IncrementEnd, measure_increment_bytes, remove_increments, write_increment,
    },
    loader::{LoadedState, Snapshot, decode_snapshot, load_state},
};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::IoContext;
use crate::{
    DirectReader, SnapshotEncoder, create_directory, direct_reader::WINDOW_BYTES, sync_directory,
};

mod increments;
mod loader;

/// Version 2 adds the members' records; a file of version 1 is a valid one without any. Version 3
/// adds the checksum, and version 4 the table of chunks.
pub(crate) const FORMAT_VERSION: u8 = 4;
const FIRST_CHECKSUM_VERSION: u8 = 3;
pub(crate) const CHECKSUM_BYTES: usize = 4;
pub(crate) const CURRENT_FILE: &str = "current";
/// Used if the current snapshot is corrupt.
pub(crate) const PREVIOUS_FILE: &str = "previous";
const TEMPORARY_FILE: &str = "incomplete";

const MAX_CERTIFICATE_BYTES: u64 = 1 << 20;
/// The size of a typical encoded account.
const ESTIMATED_ACCOUNT_BYTES: u64 = 112;
/// A snapshot is synced in small steps with pauses, so it never holds up the write-ahead log's sync.
const WRITE_STEP_BYTES: usize = 1 << 20;
const WRITE_PAUSE: Duration = Duration::from_millis(10);
/// The free space that a snapshot leaves for the log's writes.
const MIN_REMAINING_BYTES: u64 = 1 << 20;

/// `tree` is that of `accounts`.
pub fn encode_snapshot(
    certificate: &StateCertificate,
    accounts: &[AccountState],
    tree: &StateTree,
) -> Vec<u8> {
    let mut encoder = SnapshotEncoder::new(certificate, accounts.len() as u32, 0);
    let chunk_length = MAX_CHUNK_ACCOUNTS as usize;
    for (chunk, first_index) in accounts
        .chunks(chunk_length)
        .zip((0..).step_by(chunk_length))
    {
        encoder.append_accounts(chunk, &tree.get_path(first_index));
    }
    encoder.finish_contents()
}

/// Returns about the size of the next snapshot in `directory`.
pub fn estimate_snapshot_bytes(directory: &DiskPath, account_count: u32) -> u64 {
    let current_bytes = directory
        .join(CURRENT_FILE)
        .read_metadata()
        .map_or(0, |metadata| metadata.size_bytes);
    current_bytes.max(u64::from(account_count) * ESTIMATED_ACCOUNT_BYTES)
}

/// Returns the height of the oldest snapshot, at which a restart may resume, or 0. It verifies nothing.
pub(crate) fn read_lowest_height(directory: &DiskPath) -> Height {
    let heights = [PREVIOUS_FILE, CURRENT_FILE]
        .into_iter()
        .filter_map(|name| read_height(&directory.join(name)));
    heights.min().unwrap_or(Height(0))
}

/// Returns the height of the newest snapshot, or 0. It verifies nothing.
pub(crate) fn read_current_height(directory: &DiskPath) -> Height {
    read_height(&directory.join(CURRENT_FILE)).unwrap_or_default()
}

/// Returns the height of the newest snapshot or increment, or 0. It verifies nothing.
pub fn read_newest_height(directory: impl Into<DiskPath>) -> Height {
    let directory = &directory.into();
    read_current_height(directory).max(increments::read_last_height(directory))
}

fn read_height(path: &DiskPath) -> Option<Height> {
    let file = path.open_file(OpenMode::Read).ok()?;
    let mut prefix = vec![
        0;
        file.read_metadata()
            .ok()?
            .size_bytes
            .min(MAX_CERTIFICATE_BYTES) as usize
    ];
    file.read_exact_at(&mut prefix, 0).ok()?;
    let (_, certificate) = <(u8, StateCertificate)>::deserialize(&mut &prefix[..]).ok()?;
    Some(certificate.statement.height)
}

/// Renames the snapshots above `kept_height`, so that no restart uses them.
pub(crate) fn set_aside_snapshots(directory: &DiskPath, kept_height: Height) -> crate::Result<()> {
    if !directory.try_exists().with_path("inspect", directory)? {
        return Ok(());
    }
    remove_increments(directory, |height| height > kept_height)?;
    for path in [CURRENT_FILE, PREVIOUS_FILE].map(|name| directory.join(name)) {
        // An unreadable snapshot may become readable again.
        let height = read_height(&path).unwrap_or(Height::MAX);
        if height > kept_height && path.try_exists().with_path("inspect", &path)? {
            path.rename_file(&directory.join(format!("set-aside-{height}")))
                .with_path("rename", &path)?;
        }
    }
    sync_directory(directory)
}

/// What [`verify_snapshots`] found. Unless it is the default, a new snapshot is needed.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SnapshotFaults {
    /// The files that failed their checksum. They have been deleted.
    pub corrupt_count: u64,
    pub lacks_current: bool,
    /// A file of an earlier version cannot be served, and the oldest versions cannot be verified.
    pub has_old_format: bool,
}

/// Checks both snapshots on the disk. It stops early once `is_cancelled` returns true.
pub fn verify_snapshots(
    directory: impl Into<DiskPath>,
    reader: &mut DirectReader,
    is_cancelled: impl Fn() -> bool,
) -> SnapshotFaults {
    let directory = &directory.into();
    let mut faults = SnapshotFaults::default();
    for name in [CURRENT_FILE, PREVIOUS_FILE] {
        let path = directory.join(name);
        // While the file is open, no other file gets its inode.
        let Ok((metadata, _file)) = path
            .open_file(OpenMode::Read)
            .and_then(|file| Ok((file.read_metadata()?, file)))
        else {
            faults.lacks_current |= name == CURRENT_FILE
                && [directory.join(TEMPORARY_FILE), path]
                    .iter()
                    .all(|path| path.read_metadata().is_err());
            continue;
        };
        reader.clear_windows();
        let Ok(first_byte) = reader.read_range(&path, 0, 1) else {
            continue;
        };
        if let Some(&[version @ 1..FORMAT_VERSION]) = first_byte.as_deref() {
            faults.has_old_format = true;
            if version < FIRST_CHECKSUM_VERSION {
                continue;
            }
        }
        let Ok(is_intact) = verify_checksum(&path, metadata.size_bytes, reader, &is_cancelled)
        else {
            continue;
        };
        let is_same_file = || {
            path.read_metadata()
                .is_ok_and(|now| now.inode == metadata.inode)
        };
        if !is_intact && !is_cancelled() && is_same_file() {
            tracing::warn!(path = %path.display(), "deleting a corrupt snapshot");
            // If it stays, the next snapshots replace it.
            _ = path.remove_file();
            faults.corrupt_count += 1;
        }
    }
    faults
}

fn verify_checksum(
    path: &DiskPath,
    file_bytes: u64,
    reader: &mut DirectReader,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<bool> {
    let body_bytes = file_bytes.saturating_sub(CHECKSUM_BYTES as u64);
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for offset in (0..body_bytes)
        .step_by(WINDOW_BYTES)
        .take_while(|_| !is_cancelled())
    {
        let length = (body_bytes - offset).min(WINDOW_BYTES as u64);
        let Some(bytes) = reader.read_range(path, offset, length as usize)? else {
            return Ok(false);
        };
        digest.update(&bytes);
    }
    let checksum = reader.read_range(path, body_bytes, CHECKSUM_BYTES)?;
    Ok(checksum.is_some_and(|checksum| checksum == (digest.finalize() as u32).to_le_bytes()))
}

/// Returns whether the disk has space for a snapshot of `size_bytes`. If it is short of space, this deletes
/// the previous snapshot and then the increments, which the new one would replace.
pub fn free_snapshot_space(directory: impl Into<DiskPath>, size_bytes: u64) -> Result<bool> {
    let directory = &directory.into();
    create_directory(directory)?;
    let measure_free = || {
        directory
            .measure_free_bytes()
            .with_context(|| format!("cannot measure the free space of {}", directory.display()))
    };
    if size_bytes > measure_free()? / 2 && directory.join(CURRENT_FILE).try_exists()? {
        for name in [TEMPORARY_FILE, PREVIOUS_FILE] {
            _ = directory.join(name).remove_file();
        }
        sync_directory(directory)?;
    }
    let has_space = || anyhow::Ok(size_bytes + MIN_REMAINING_BYTES <= measure_free()?);
    if !has_space()? {
        remove_increments(directory, |_| true)?;
    }
    has_space()
}

/// Durably replaces the current snapshot with `contents`. It stops pausing once `is_urgent` returns true.
pub fn write_snapshot(
    directory: impl Into<DiskPath>,
    contents: &[u8],
    is_urgent: impl Fn() -> bool,
) -> Result<()> {
    let mut writer = SnapshotWriter::create_file(directory.into())?;
    writer.append_bytes(contents, is_urgent)?;
    writer.replace_current()
}

/// Writes a snapshot in pieces.
pub struct SnapshotWriter {
    directory: DiskPath,
    temporary_path: DiskPath,
    file: Box<dyn DiskFile>,
    size_bytes: u64,
}

impl SnapshotWriter {
    pub fn create_file(directory: DiskPath) -> Result<Self> {
        Self::create_temporary(directory, TEMPORARY_FILE)
    }

    fn create_temporary(directory: DiskPath, name: &str) -> Result<Self> {
        create_directory(&directory)?;
        let path = directory.join(name);
        let file = path
            .open_file(OpenMode::Truncate)
            .with_path("create", &path)?;
        Ok(Self {
            directory,
            temporary_path: path,
            file,
            size_bytes: 0,
        })
    }

    /// Returns whether `size_bytes` more leave space for the log's writes. If not, it deletes the file.
    pub fn check_space(&self, size_bytes: usize) -> Result<bool> {
        let free_bytes = self
            .directory
            .measure_free_bytes()
            .with_path("measure the free space of", &self.directory)?;
        let has_space = size_bytes as u64 + MIN_REMAINING_BYTES <= free_bytes;
        if !has_space {
            // If it stays, the next snapshot truncates it.
            _ = self.temporary_path.remove_file();
        }
        Ok(has_space)
    }

    /// It stops pausing once `is_urgent` returns true.
    pub fn append_bytes(&mut self, bytes: &[u8], is_urgent: impl Fn() -> bool) -> Result<()> {
        for step in bytes.chunks(WRITE_STEP_BYTES) {
            let result = self
                .file
                .write_all_at(step, self.size_bytes)
                .and_then(|()| self.file.sync_data());
            result.with_context(|| self.describe_failure())?;
            self.size_bytes += step.len() as u64;
            if !is_urgent() && self.directory.get_disk().allows_threads() {
                std::thread::sleep(
                    WRITE_PAUSE.mul_f64(step.len() as f64 / WRITE_STEP_BYTES as f64),
                );
            }
        }
        Ok(())
    }

    pub fn replace_current(self) -> Result<()> {
        let [current, previous] =
            [CURRENT_FILE, PREVIOUS_FILE].map(|name| self.directory.join(name));
        // The scan may delete a corrupt snapshot at any time.
        let result = match current.rename_file(&previous) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        };
        result.with_context(|| self.describe_failure())?;
        self.rename_file(CURRENT_FILE)
    }

    fn rename_file(self, name: &str) -> Result<()> {
        (self.temporary_path.rename_file(&self.directory.join(name)))
            .with_context(|| self.describe_failure())?;
        Ok(sync_directory(&self.directory)?)
    }

    fn describe_failure(&self) -> String {
        format!("cannot write a snapshot in {}", self.directory.display())
    }
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::{Ledger, create_state_header};
    use vatrena_types::{
        BlockHeader,
        testing::{TestNetwork, extend_block},
    };

    use super::*;

    #[test]
    fn a_snapshot_that_does_not_fit_costs_only_the_previous_one() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path();
        (0..2).for_each(|_| write_snapshot(directory, b"contents", || true).unwrap());
        let list_existing =
            || [CURRENT_FILE, PREVIOUS_FILE].map(|name| directory.join(name).exists());
        assert!(free_snapshot_space(directory, 8).unwrap());
        assert_eq!(list_existing(), [true, true]);
        assert!(!free_snapshot_space(directory, 1 << 62).unwrap());
        assert_eq!(list_existing(), [true, false]);
    }

    #[test]
    fn refuses_a_snapshot_with_any_byte_changed() {
        let network = TestNetwork::new(1);
        let mut accounts = Ledger::create_genesis(&network.genesis, None)
            .unwrap()
            .get_accounts()
            .to_vec();
        [1, 2, 5, 9]
            .into_iter()
            .for_each(|sequence| accounts[0].sequences.insert_sequence(sequence));
        let block = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
        let certificate = network.certify_statement(create_state_header(
            &block,
            StateTree::new(&accounts).get_root(),
        ));
        let contents = encode_snapshot(&certificate, &accounts, &StateTree::new(&accounts));

        let snapshot = decode_snapshot(&contents, &network.committee, Height(1)).unwrap();
        assert_eq!(snapshot.ledger.get_accounts(), accounts);
        assert!(decode_snapshot(&contents, &network.committee, Height(0)).is_err());
        assert!(decode_snapshot(&contents, &TestNetwork::new(2).committee, Height(1)).is_err());
        for offset in 0..contents.len() {
            assert!(decode_snapshot(&contents[..offset], &network.committee, Height(1)).is_err());
            for mask in [1, 2, 0x80] {
                let mut changed = contents.clone();
                changed[offset] ^= mask;
                assert!(
                    decode_snapshot(&changed, &network.committee, Height(1)).is_err(),
                    "offset {offset}"
                );
            }
        }
    }
}

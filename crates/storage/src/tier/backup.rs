//! Backups of the files that execution derives from the log, so that a restore need not replay it.
//!
//! A file is stored in parts, which are named by their digests. Index runs are immutable, so each is uploaded once.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::path::{Component, Path};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{Digest, Height};

use super::changes::Changes;
use super::checkpoint::BackupRef;
use super::remote_store::{PutMode, RemoteStore, hash_object, list_copy_names};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::IoContext;
use crate::files::replace_file;
use crate::node_directory::{
    CHANGES_FILE, FEED_INDEX_DIRECTORY, SEQUENCE_INDEX_DIRECTORY, SNAPSHOT_DIRECTORY,
};
use crate::{
    CHANGES_FILE_VERSION, Result, create_directory, decode_checksummed, snapshot_store,
    sync_directory,
};

const BACKUP_DIRECTORY: &str = "backups";
const PART_DIRECTORY: &str = "parts";
const PART_BYTES: u64 = 16 << 20;
/// The uploads wait for one step of deletions.
const MAX_STEP_DELETIONS: usize = 16;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct BackupFile {
    /// Relative to the data directory.
    pub path: String,
    pub size_bytes: u64,
    parts: Vec<Digest>,
}

fn get_part_name(digest: Digest) -> String {
    format!("{PART_DIRECTORY}/{digest}")
}

fn read_part(store: &RemoteStore, digest: Digest) -> Result<Bytes> {
    let name = get_part_name(digest);
    store.read_replaceable(&name, || store.read_by_digest(&name, digest))
}

pub(super) fn read_backup(store: &RemoteStore, backup: &BackupRef) -> Result<Vec<BackupFile>> {
    store.read_replaceable(BACKUP_DIRECTORY, || {
        store.read_duplicated(BACKUP_DIRECTORY, backup.digest)
    })
}

/// Returns the files of those `backups` that are not lost.
fn list_files(store: &RemoteStore, backups: &[BackupRef]) -> Result<Vec<BackupFile>> {
    let mut files = Vec::new();
    for backup in backups {
        match read_backup(store, backup) {
            Err(error) if error.is_corruption() => {}
            result => files.extend(result?),
        }
    }
    Ok(files)
}

/// Returns the changes in the newest of `backups` that has them intact.
pub(super) fn read_backup_changes(store: &RemoteStore, backups: &[BackupRef]) -> Result<Changes> {
    let files = list_files(store, backups)?;
    for file in files.iter().filter(|file| file.path == CHANGES_FILE) {
        let parts = file.parts.iter().map(|&digest| read_part(store, digest));
        let decode_parts = |parts: Vec<Bytes>| {
            decode_checksummed(
                &Path::new(CHANGES_FILE).into(),
                &parts.concat(),
                CHANGES_FILE_VERSION,
            )
        };
        match parts.collect::<Result<_>>().and_then(decode_parts) {
            Err(error) if error.is_corruption() => {}
            result => return result,
        }
    }
    Ok(Vec::new())
}

impl BackupFile {
    pub fn is_index_run(&self) -> bool {
        self.path.ends_with(".run")
    }

    /// Returns whether an earlier attempt has written the file to `path`.
    fn is_downloaded(&self, path: &DiskPath) -> std::io::Result<bool> {
        let file = path.open_file(OpenMode::Read)?;
        for (offset, &digest) in (0..).step_by(PART_BYTES as usize).zip(&self.parts) {
            let mut part = vec![0; PART_BYTES.min(self.size_bytes.saturating_sub(offset)) as usize];
            file.read_exact_at(&mut part, offset)?;
            if hash_object(&part) != digest {
                return Ok(false);
            }
        }
        Ok(file.read_metadata()?.size_bytes == self.size_bytes)
    }

    /// Atomically writes the file below `data_directory`.
    pub fn download_file(&self, store: &RemoteStore, data_directory: &DiskPath) -> Result<()> {
        if !Path::new(&self.path)
            .components()
            .all(|part| matches!(part, Component::Normal(_)))
        {
            return Err(store.create_corrupt(
                BACKUP_DIRECTORY,
                &format!("{} is outside the data directory", self.path),
            ));
        }
        let path = data_directory.join(&self.path);
        create_directory(path.get_parent())?;
        if self.is_downloaded(&path).unwrap_or(false) {
            return sync_directory(path.get_parent());
        }
        replace_file(&path, |path| {
            let file = path
                .open_file(OpenMode::Truncate)
                .with_path("create", path)?;
            for (index, &digest) in (0..).zip(&self.parts) {
                let part = read_part(store, digest)?;
                file.write_all_at(&part, index * PART_BYTES)
                    .with_path("write", path)?;
            }
            file.sync_data().with_path("sync", path)
        })
    }
}

/// A backup in progress. It keeps its files open, since a merge or a new snapshot may delete them.
pub(super) struct BackupJob {
    snapshot_height: Height,
    pub last_height: Height,
    uploaded: Vec<BackupFile>,
    pending: VecDeque<(BackupFile, Box<dyn DiskFile>)>,
}

impl BackupJob {
    /// `get_last_height` returns a height that no existing file exceeds.
    pub fn start_backup(
        store: &RemoteStore,
        data_directory: &DiskPath,
        (earlier_backups, refuses_deletions): (&[BackupRef], bool),
        get_last_height: impl Fn() -> Height,
    ) -> Result<Self> {
        let stored_runs = list_stored_runs(
            store,
            (earlier_backups, refuses_deletions),
            data_directory.get_disk().generate_random(),
        )?;
        let snapshot_height =
            snapshot_store::read_current_height(&data_directory.join(SNAPSHOT_DIRECTORY));
        let (mut uploaded, mut pending) = (Vec::new(), VecDeque::new());
        for path in list_paths(data_directory)? {
            let local_path = data_directory.join(&path);
            let handle = match local_path.open_file(OpenMode::Read) {
                Err(error) if error.kind() == ErrorKind::NotFound && path == CHANGES_FILE => {
                    continue;
                }
                result => result.with_path("open", &local_path)?,
            };
            let size_bytes = handle
                .read_metadata()
                .with_path("inspect", &local_path)?
                .size_bytes;
            match stored_runs
                .iter()
                .find(|run| run.path == path && run.size_bytes == size_bytes)
            {
                Some(run) => uploaded.push(run.clone()),
                None => {
                    let parts = Vec::new();
                    let file = BackupFile {
                        path,
                        size_bytes,
                        parts,
                    };
                    match size_bytes {
                        // The name of an evicted run is all that the disk has of it.
                        0 => uploaded.push(file),
                        _ => pending.push_back((file, handle)),
                    }
                }
            }
        }
        Ok(Self {
            snapshot_height,
            last_height: get_last_height().max(snapshot_height),
            uploaded,
            pending,
        })
    }

    pub fn is_uploaded(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn upload_next_part(&mut self, store: &RemoteStore) -> Result<()> {
        let Some((file, handle)) = self.pending.front_mut() else {
            return Ok(());
        };
        let offset = file.parts.len() as u64 * PART_BYTES;
        let mut part = vec![0; PART_BYTES.min(file.size_bytes - offset) as usize];
        handle
            .read_exact_at(&mut part, offset)
            .with_path("read", file.path.as_ref())?;
        let digest = hash_object(&part);
        store.check_identity()?;
        store.upload_object(&get_part_name(digest), &part.into(), PutMode::Overwrite)?;
        store.check_identity()?;
        file.parts.push(digest);
        if offset + PART_BYTES >= file.size_bytes {
            self.uploaded
                .extend(self.pending.pop_front().map(|(file, _)| file));
        }
        Ok(())
    }

    pub fn upload_list(&self, store: &RemoteStore) -> Result<BackupRef> {
        store.check_identity()?;
        let digest = store.upload_duplicated(BACKUP_DIRECTORY, &self.uploaded)?;
        store.check_identity()?;
        Ok(BackupRef {
            snapshot_height: self.snapshot_height,
            last_height: self.last_height,
            digest,
        })
    }
}

/// The runs precede the snapshot, whose ids a later merge may drop. The changes are last, and so verify both.
fn list_paths(data_directory: &DiskPath) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for name in [SEQUENCE_INDEX_DIRECTORY, FEED_INDEX_DIRECTORY] {
        let directory = data_directory.join(name);
        let entries = match directory.list_directory() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => result.with_path("list", &directory)?,
        };
        let file_names = entries.iter().filter_map(|path| path.file_name()?.to_str());
        paths.extend(
            file_names
                .filter(|file_name| file_name.ends_with(".run"))
                .map(|file_name| format!("{name}/{file_name}")),
        );
    }
    paths.extend([
        format!("{SNAPSHOT_DIRECTORY}/{}", snapshot_store::CURRENT_FILE),
        CHANGES_FILE.to_owned(),
    ]);
    Ok(paths)
}

/// Returns the runs of `backups` whose parts exist. It verifies the part that `random` selects. A store that refuses
/// deletions has the parts of every earlier backup, so it is listed only if that part is damaged.
fn list_stored_runs(
    store: &RemoteStore,
    (backups, refuses_deletions): (&[BackupRef], bool),
    random: u64,
) -> Result<Vec<BackupFile>> {
    let mut runs = list_files(store, backups)?;
    runs.retain(BackupFile::is_index_run);
    let parts = Vec::from_iter(runs.iter().flat_map(|run| run.parts.iter().copied()));
    let damaged_part = (parts.get(random as usize % parts.len().max(1))).filter(|&&digest| {
        let result = read_part(store, digest);
        (result.inspect_err(|error| tracing::warn!(%error, "uploading an index run again")))
            .is_err()
    });
    if damaged_part.is_some() || !(refuses_deletions || parts.is_empty()) {
        let names = BTreeSet::from_iter(store.list_objects(PART_DIRECTORY)?);
        let is_stored = |digest: &Digest| {
            Some(digest) != damaged_part && names.contains(&get_part_name(*digest))
        };
        runs.retain(|run| run.parts.iter().all(is_stored));
    }
    Ok(runs)
}

/// Deletes the lists and the parts that no retained backup has.
#[derive(Default)]
pub(super) struct BackupCollector {
    unused_names: Vec<String>,
    /// The object of the last deletion, if that has failed. The listings then grow with each backup, so they are skipped.
    refused_name: Option<String>,
}

impl BackupCollector {
    pub fn has_unused_objects(&self) -> bool {
        !self.unused_names.is_empty()
    }

    pub fn has_refused_deletion(&self) -> bool {
        self.refused_name.is_some()
    }

    /// Finds the objects that are not those of `backups`. No backup may be in progress.
    pub fn find_unused_objects(
        &mut self,
        store: &RemoteStore,
        backups: &[BackupRef],
    ) -> Result<()> {
        let mut used_names = BTreeSet::new();
        for backup in backups {
            used_names.extend(list_copy_names(BACKUP_DIRECTORY, backup.digest));
            // Only the store's own answer that a list is lost makes its parts unused.
            let files: Vec<BackupFile> =
                match store.read_duplicated(BACKUP_DIRECTORY, backup.digest) {
                    Err(error) if error.is_corruption() => continue,
                    result => result?,
                };
            used_names.extend(
                files
                    .into_iter()
                    .flat_map(|file| file.parts)
                    .map(get_part_name),
            );
        }
        (self.refused_name).take_if(|name| used_names.contains(name) || store.discard_object(name));
        if self.refused_name.is_none() {
            let mut names = store.list_objects(PART_DIRECTORY)?;
            names.extend(store.list_objects(BACKUP_DIRECTORY)?);
            names.retain(|name| !used_names.contains(name));
            self.unused_names = names;
        }
        Ok(())
    }

    /// Deletes some of the unused objects. The first failure defers the others to the next backup.
    pub fn delete_objects(&mut self, store: &RemoteStore) {
        let first_index = self.unused_names.len().saturating_sub(MAX_STEP_DELETIONS);
        self.refused_name =
            (self.unused_names.drain(first_index..)).find(|name| !store.discard_object(name));
        if self.refused_name.is_some() {
            self.unused_names.clear();
        }
    }
}

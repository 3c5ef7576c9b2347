//! The segments of one store, wherever the manifest locates them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_types::{Height, SignedBatchHeader};

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{Result, StorageError};
use crate::file_cache::FileCache;
use crate::manifest::{ArchivedCopy, Edit, Manifest, StoreEdit, StoreState};
use crate::node_directory::{BATCHES_DIRECTORY, BLOCKS_DIRECTORY};
use crate::record_log::Location;
use crate::record_table::append_entries;
use crate::recovery::{Cut, finish_recoveries};
use crate::segment::{Extent, Marker, SEGMENT_HEADER_BYTES, decode_segment_header};
use crate::tier::FileSummary;
use crate::tier::is_read_deferred;
use crate::{
    LogCursor, RecordKey, SEGMENT_DIRECTORY, SealedLog, archive, create_directory, migration,
    sync_directory,
};

#[derive(Debug)]
pub(crate) struct SegmentStore {
    /// The name of the store's directory, which identifies it in the manifest beside that.
    pub name: String,
    pub files: FileCache,
    pub manifest: Manifest,
    pub archive_workers: Arc<archive::ArchiveWorkers>,
    pub sealed_log: OnceLock<Arc<SealedLog>>,
    /// Of the closed segments that this process has written, or that an eviction has read.
    pub summaries: Mutex<BTreeMap<u32, Arc<FileSummary>>>,
    /// They wait for a checkpoint, so that no append waits for the manifest.
    deferred_edits: Mutex<Vec<StoreEdit>>,
    /// By segment: the records that its [table](crate::record_table) lacks.
    unlisted_extents: Mutex<BTreeMap<u32, Vec<Extent>>>,
}

impl SegmentStore {
    /// Opens the store in `directory` without modifying any file.
    pub fn open_read_only(directory: &DiskPath) -> Result<Arc<Self>> {
        let store = Self::new(directory)?;
        let edits = store.wrap_edits(migration::list_import_edits(&store)?);
        store.manifest.apply_uncommitted(edits);
        Ok(store)
    }

    /// Opens or creates the store in `directory`, which the caller has locked.
    pub fn open_writable(directory: &DiskPath) -> Result<Arc<Self>> {
        let store = Self::new(directory)?;
        create_directory(store.files.get_directory())?;
        // A killed process may have created these directories without syncing their names.
        sync_directory(directory)?;
        migration::import_store(&store)?;
        finish_recoveries(&store.manifest)?;
        Ok(store)
    }

    fn new(directory: &DiskPath) -> Result<Arc<Self>> {
        let name = directory.file_name().unwrap_or_default();
        Ok(Arc::new(Self {
            name: name.to_string_lossy().into_owned(),
            files: FileCache::new(&directory.join(SEGMENT_DIRECTORY), "segment"),
            manifest: Manifest::open(directory.get_parent())?,
            archive_workers: Arc::default(),
            sealed_log: OnceLock::new(),
            summaries: Mutex::default(),
            deferred_edits: Mutex::default(),
            unlisted_extents: Mutex::default(),
        }))
    }

    pub fn get_store_directory(&self) -> DiskPath {
        self.files.get_directory().get_parent()
    }

    /// Passes the store's part of the manifest to `read`, which must perform no IO.
    pub fn read_state<T>(&self, read: impl FnOnce(&StoreState) -> T) -> T {
        let state = self.manifest.get_state();
        read(
            state
                .stores
                .get(&self.name)
                .unwrap_or(&StoreState::default()),
        )
    }

    pub fn attach_sealed_log(&self, sealed_log: Option<&Arc<SealedLog>>) {
        if let Some(sealed_log) = sealed_log {
            self.sealed_log.get_or_init(|| sealed_log.clone());
        }
    }

    pub fn get_evicted_cursor(&self) -> LogCursor {
        self.manifest.get_state().evicted.clone()
    }

    pub fn is_evicted(&self, key: RecordKey) -> bool {
        self.manifest.get_state().evicted.covers_record(key)
    }

    /// Reads a record from the sealed log, after its local read has failed with `local_error`.
    pub fn read_sealed(&self, key: RecordKey, local_error: StorageError) -> Result<Bytes> {
        match self
            .sealed_log
            .get()
            .filter(|sealed_log| sealed_log.contains_record(key))
        {
            Some(sealed_log) => match sealed_log.read_record(key) {
                Err(_) if !self.is_evicted(key) && !is_read_deferred() => Err(local_error),
                result => result,
            },
            None if self.is_evicted(key) => Err(StorageError::StoreUnavailable {
                location: format!("of {}", self.manifest.get_data_directory().display()),
                cause: "node.toml has no table [store]; a copy of another node's data/ needs a copy of that node's store".to_owned(),
            }),
            None => Err(local_error),
        }
    }

    /// Returns the key of the value at `height` of a store of headers or results.
    pub fn create_height_key(&self, height: Height) -> RecordKey {
        match self.name.as_str() {
            BLOCKS_DIRECTORY => RecordKey::Header(height),
            _ => RecordKey::Results(height),
        }
    }

    /// Returns the key of a record of the segment `number` that begins with `prefix`, unless `cuts` set it aside.
    pub fn identify_record(&self, cuts: &[Cut], number: u32, prefix: &[u8]) -> Option<RecordKey> {
        let key = match self.name.as_str() {
            BATCHES_DIRECTORY => {
                let header = SignedBatchHeader::decode_prefix(prefix).ok()?.header;
                RecordKey::Batch((header.lane, header.height))
            }
            _ => self.create_height_key(Height(u64::from_le_bytes(*prefix.first_chunk()?))),
        };
        cuts.iter()
            .all(|cut| number >= cut.first_segment || cut.kept.covers_record(key))
            .then_some(key)
    }

    pub fn get_copy(&self, number: u32) -> Option<ArchivedCopy> {
        self.read_state(|state| state.get_copy(number).cloned())
    }

    pub fn get_sealed_bytes(&self, number: u32) -> Option<u64> {
        self.read_state(|state| state.segments.get(&number)?.size_bytes)
    }

    pub fn get_marker(&self, number: u32) -> Option<Marker> {
        self.read_state(|state| state.get_marker(number))
    }

    /// Returns the marker in the header of the segment `number`, if that is readable and intact.
    pub fn read_marker(&self, number: u32) -> Option<Marker> {
        let mut header = [0; SEGMENT_HEADER_BYTES as usize];
        let file = self.open_uncached(number, OpenMode::Read).ok()?;
        file.read_exact_at(&mut header, 0).ok()?;
        decode_segment_header(&header)
    }

    /// Takes effect at once, and is durable after the next [`Self::commit_deferred`].
    pub fn set_marker(&self, number: u32, marker: Marker) {
        let edit = StoreEdit::SetMarker(number, marker);
        self.manifest
            .apply_uncommitted(self.wrap_edits([edit.clone()]));
        self.defer_edit(edit);
    }

    pub fn list_unindexed(&self) -> BTreeSet<u32> {
        self.read_state(|state| state.unindexed_numbers.clone())
    }

    /// Returns what the recoveries have set aside in this store, oldest first.
    pub fn list_cuts(&self) -> Vec<Cut> {
        let state = self.manifest.get_state();
        let recoveries = state.recoveries.values();
        recoveries
            .filter_map(|recovery| recovery.get_cut(&self.name))
            .collect()
    }

    /// Returns the numbers of all segments in ascending order, whether or not their files exist.
    pub fn list_numbers(&self) -> Result<Vec<u32>> {
        let mut numbers = BTreeSet::from_iter(self.files.list_numbers()?);
        self.manifest.refresh_state()?;
        self.read_state(|state| numbers.extend(state.segments.keys()));
        Ok(Vec::from_iter(numbers))
    }

    /// Returns the segments that have neither a local file nor an archived copy. It accesses no archive.
    pub fn list_absent_numbers(&self) -> Result<BTreeSet<u32>> {
        // A segment is created before its first commit, and its eviction is committed before its removal.
        let last_listed = self.read_state(|state| state.segments.keys().next_back().copied());
        let local_numbers = self.files.list_numbers()?;
        let last_number = last_listed.max(local_numbers.last().copied());
        self.manifest.refresh_state()?;
        Ok(self.read_state(|state| {
            let is_absent = |number: &u32| {
                local_numbers.binary_search(number).is_err() && state.get_copy(*number).is_none()
            };
            let retained_numbers = state
                .segments
                .range(..state.deleted_end_number)
                .map(|(&number, _)| number);
            let numbers = retained_numbers.chain(
                last_number
                    .into_iter()
                    .flat_map(|last| state.deleted_end_number..=last),
            );
            numbers.filter(is_absent).collect()
        }))
    }

    /// Opens the local file of a segment, or else its archived copy. [`ErrorKind::NotFound`] means that the
    /// segment is missing from a location that is available.
    pub fn open_uncached(&self, number: u32, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let path = self.files.get_path(number);
        let copy = self.get_copy(number);
        if copy.is_none() || !migration::is_link(&path) {
            match path.open_file(mode) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => return result,
            }
        }
        archive::open_copy(self, &copy.ok_or(ErrorKind::NotFound)?, mode)
    }

    /// Returns a cached descriptor. A missing segment is reported as corruption.
    pub fn open_segment(&self, number: u32) -> Result<Arc<dyn DiskFile>> {
        let open_file = || self.open_uncached(number, OpenMode::Read);
        self.files.open_with(number, open_file)
    }

    /// Returns the path of the segment's archived copy, or else of its local file.
    pub fn locate_segment(&self, number: u32) -> DiskPath {
        match self.get_copy(number) {
            Some(copy) => archive::get_copy_path(&self.manifest, &copy),
            None => self.files.get_path(number),
        }
    }

    pub fn get_table_path(&self, number: u32) -> DiskPath {
        self.get_store_directory()
            .join(format!("{number:010}.table"))
    }

    /// Queues the record's entry for [`Self::flush_tables`].
    pub fn defer_table_entry(&self, location: Location) {
        let mut extents = self.unlisted_extents.lock();
        let number = location.position.segment;
        extents
            .entry(number)
            .or_default()
            .push(location.to_extent());
    }

    /// Makes the queued entries durable. Calls must not overlap.
    pub fn flush_tables(&self) -> Result<()> {
        let unlisted_extents = std::mem::take(&mut *self.unlisted_extents.lock());
        for (number, extents) in unlisted_extents {
            if let Some(marker) = self.get_marker(number)
                && !self.read_state(|state| state.is_evicted(number))
            {
                append_entries(&self.get_table_path(number), marker, &extents)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::flush_tables`], but only if the scan has queued an entry of a closed segment.
    pub fn flush_closed_tables(&self) -> Result<()> {
        let first_number = self.unlisted_extents.lock().keys().next().copied();
        let last_number = self.read_state(|state| state.segments.keys().next_back().copied());
        match first_number.is_some() && first_number < last_number {
            true => self.flush_tables(),
            false => Ok(()),
        }
    }

    pub fn commit_edits(&self, edits: impl IntoIterator<Item = StoreEdit>) -> Result<()> {
        self.manifest.commit_edits(&self.wrap_edits(edits))
    }

    /// Queues `edit` for [`Self::commit_deferred`]. After a crash, the next opening derives it again.
    pub fn defer_edit(&self, edit: StoreEdit) {
        self.deferred_edits.lock().push(edit);
    }

    /// Commits the deferred edits, if any, together with `extra_edit`. It does not wait for another writer.
    pub fn commit_deferred(&self, extra_edit: Option<StoreEdit>) -> Result<()> {
        let deferred = std::mem::take(&mut *self.deferred_edits.lock());
        if deferred.is_empty() {
            return Ok(());
        }
        self.flush_tables()?;
        if !self.try_commit(deferred.iter().cloned().chain(extra_edit))? {
            self.deferred_edits.lock().extend(deferred);
        }
        Ok(())
    }

    /// Returns false, and commits nothing, while another writer has the lock.
    pub fn try_commit(&self, edits: impl IntoIterator<Item = StoreEdit>) -> Result<bool> {
        match self
            .manifest
            .commit_with_timeout(&self.wrap_edits(edits), Duration::ZERO)
        {
            Err(StorageError::Locked { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub fn wrap_edits(&self, edits: impl IntoIterator<Item = StoreEdit>) -> Vec<Edit> {
        let wrap_edit = |edit| Edit::Store(self.name.clone(), edit);
        edits.into_iter().map(wrap_edit).collect()
    }
}

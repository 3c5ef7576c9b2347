//! Removes the staging files that the sealed log replaces. The manifest forgets a file before it is deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use vatrena_types::{FinalizedBlock, Height, decode};

use super::policy::{
    EvictionBounds, can_retain_copies, compute_excess_bytes, select_evicted_height,
};
use super::summary::{BlockRange, FileSummary, Removal};
use crate::disk::OpenMode;
use crate::error::IoContext;
use crate::files::replace_file;
use crate::index::{ENTRIES_PER_PAGE, LocationIndex};
use crate::manifest::{Edit, StoreEdit};
use crate::node_directory::{FEED_INDEX_DIRECTORY, SEQUENCE_INDEX_DIRECTORY, SNAPSHOT_DIRECTORY};
use crate::record_log::RecordReader;
use crate::segment::{RECORD_HEADER_BYTES, encode_record_header, encode_segment_header};
use crate::segment_store::SegmentStore;
use crate::{
    DiskSpace, FinalizedLog, HeightStore, LogCursor, RecordKey, Result, SealedLog, sequence_index,
    snapshot_store, sync_directory,
};

/// One call reads about this much of the files that an earlier process has written, in order to summarize them.
const MAX_SUMMARIZED_BYTES: u64 = 128 << 20;

struct StagedFile {
    /// Of the batches, the headers or the results.
    log_index: usize,
    number: u32,
    size_bytes: u64,
    is_local: bool,
    is_archived: bool,
}

/// The blocks whose segments may be damaged or missing, from `first_height` on.
#[derive(Clone, Copy)]
pub(super) struct SuspectBlocks {
    pub first_height: Height,
    /// The node has neither uploaded nor checked the segments up to this height.
    pub adopted_height: Height,
    /// The node had evicted the blocks up to this height when it found the damage.
    pub evicted_height: Height,
}

pub(super) struct Eviction<'a> {
    log: &'a FinalizedLog,
    sealed_log: &'a SealedLog,
    height_stores: [&'a HeightStore; 2],
    staging_logs: [(&'a Arc<SegmentStore>, &'a LocationIndex); 3],
    /// The assembled height of the batches' durable checkpoint.
    checkpoint_height: Height,
    /// The files that are closed and that no restart scans, oldest first in each log.
    files: Vec<StagedFile>,
    summaries: BTreeMap<(usize, u32), Arc<FileSummary>>,
    /// A file with a record of these blocks stays.
    retained_ranges: Vec<BlockRange>,
}

impl<'a> Eviction<'a> {
    pub fn list_files(
        log: &'a FinalizedLog,
        results: &'a HeightStore,
        sealed_log: &'a SealedLog,
    ) -> Result<Self> {
        let (batches, headers) = (
            log.get_batch_reader(),
            log.get_block_store().get_height_store(),
        );
        let staging_logs = [
            batches.get_files(),
            headers.get_files(),
            results.get_files(),
        ];
        let (checkpoint_height, first_scanned) = batches.read_checkpoint_position()?;
        let end_numbers = [
            first_scanned,
            headers.get_active_segment()?,
            results.get_active_segment()?,
        ];
        let (mut files, mut summaries) = (Vec::new(), BTreeMap::new());
        for (log_index, (segments, _)) in staging_logs.into_iter().enumerate() {
            let local_numbers = segments.files.list_numbers()?;
            segments.read_state(|state| {
                files.extend(state.segments.range(..end_numbers[log_index]).map(
                    |(&number, entry)| StagedFile {
                        log_index,
                        number,
                        size_bytes: entry.size_bytes.unwrap_or(0),
                        is_local: local_numbers.binary_search(&number).is_ok(),
                        is_archived: entry.copy.is_some(),
                    },
                ));
            });
            for (&number, summary) in segments.summaries.lock().range(..end_numbers[log_index]) {
                summaries.insert((log_index, number), summary.clone());
            }
        }
        Ok(Self {
            log,
            sealed_log,
            height_stores: [headers, results],
            staging_logs,
            checkpoint_height,
            files,
            summaries,
            retained_ranges: Vec::new(),
        })
    }

    /// Returns the height of the oldest block that a restart reads.
    pub fn read_restart_height(&self) -> Height {
        let data_directory = self.staging_logs[0].0.manifest.get_data_directory();
        let base_height = self.log.get_gap().get_base_height().unwrap_or_default();
        let [sequence_height, feed_height] =
            [SEQUENCE_INDEX_DIRECTORY, FEED_INDEX_DIRECTORY].map(|name| {
                sequence_index::read_covered_height(&data_directory.join(name), base_height)
            });
        let snapshot_height =
            snapshot_store::read_lowest_height(&data_directory.join(SNAPSHOT_DIRECTORY));
        snapshot_height
            .min(sequence_height.min(feed_height))
            .min(self.checkpoint_height)
    }

    /// Evicts as many blocks as `space` requires and `bounds` allow, and removes their files.
    pub fn evict_blocks(mut self, mut bounds: EvictionBounds, space: DiskSpace) -> Result<()> {
        if self.files.iter().any(|file| file.is_archived) {
            bounds.absent_height = Height::MAX;
        }
        let heights = bounds.get_allowed_heights();
        let excess_bytes = compute_excess_bytes(self.count_staged_bytes(), space);
        let is_satisfied = excess_bytes == 0 && *heights.start() == bounds.evicted_height;
        if is_satisfied && self.files.iter().all(|file| file.is_local) {
            return Ok(());
        }
        let Some(limit) = self.find_cursor(*heights.end()) else {
            return Ok(());
        };
        self.summarize_files(&limit, excess_bytes)?;
        let count_freed_bytes = |height| {
            self.find_cursor(height)
                .map_or(0, |cursor| self.count_freed_bytes(&cursor))
        };
        match self.find_cursor(select_evicted_height(
            heights,
            excess_bytes,
            count_freed_bytes,
        )) {
            Some(cursor) => self.remove_files(&cursor),
            None => Ok(()),
        }
    }

    /// Keeps the files with records that the repair of `suspect` may need. Those of adopted blocks may be the only
    /// copies. The others are from peers, and are kept within a share of `space`.
    pub fn retain_copies(&mut self, suspect: Option<SuspectBlocks>, space: DiskSpace) {
        let create_range = |get_last_height: fn(SuspectBlocks) -> Height| {
            let (first_height, last_height) = (suspect?.first_height, get_last_height(suspect?));
            (first_height <= last_height).then(|| BlockRange {
                after: self.find_cursor(first_height - 1).unwrap_or_default(),
                last: self.find_cursor(last_height),
            })
        };
        let adopted = create_range(|suspect| suspect.adopted_height);
        let fetched = create_range(|suspect| suspect.evicted_height);
        let has_fetched_record =
            |summary: &&FileSummary| fetched.iter().any(|range| summary.overlaps_blocks(range));
        let summaries = self.files.iter().filter_map(|file| self.get_summary(file));
        let fetched_bytes = summaries
            .filter(has_fetched_record)
            .map(FileSummary::get_size_bytes)
            .sum();
        let has_space = can_retain_copies(fetched_bytes, self.count_staged_bytes(), space);
        self.retained_ranges.extend(adopted);
        self.retained_ranges.extend(fetched.filter(|_| has_space));
    }

    fn plan_removal(&self, summary: &FileSummary, evicted: &LogCursor) -> Option<(Removal, u64)> {
        let is_retained = (self.retained_ranges.iter()).any(|range| summary.overlaps_blocks(range));
        summary.plan_removal(evicted).filter(|_| !is_retained)
    }

    fn get_summary(&self, file: &StagedFile) -> Option<&FileSummary> {
        self.summaries
            .get(&(file.log_index, file.number))
            .map(Arc::as_ref)
    }

    fn count_staged_bytes(&self) -> u64 {
        let local_files = self.files.iter().filter(|file| file.is_local);
        local_files
            .map(|file| {
                self.get_summary(file)
                    .map_or(file.size_bytes, FileSummary::get_size_bytes)
            })
            .sum()
    }

    fn iter_removals(
        &self,
        evicted: &LogCursor,
    ) -> impl Iterator<Item = (&StagedFile, (Removal, u64))> {
        self.files
            .iter()
            .filter_map(|file| Some((file, self.plan_removal(self.get_summary(file)?, evicted)?)))
    }

    fn count_freed_bytes(&self, evicted: &LogCursor) -> u64 {
        self.iter_removals(evicted)
            .filter(|(file, _)| file.is_local)
            .map(|(_, (_, freed_bytes))| freed_bytes)
            .sum()
    }

    /// Returns `None` for height 0, and if the header cannot be read.
    fn find_cursor(&self, height: Height) -> Option<LogCursor> {
        let evicted = self.log.get_evicted_cursor();
        if height == evicted.height {
            return (height > 0).then_some(evicted);
        }
        let read_sealed = || {
            decode::<FinalizedBlock>(
                &self
                    .sealed_log
                    .read_record(RecordKey::Header(height))
                    .ok()?,
            )
            .ok()
        };
        let block = self
            .log
            .get_block(height)
            .ok()
            .flatten()
            .or_else(read_sealed)?;
        Some(LogCursor::from(&block.header))
    }

    /// Summarizes the oldest files, until those that `limit` covers free `excess_bytes`.
    fn summarize_files(&mut self, limit: &LogCursor, excess_bytes: u64) -> Result<()> {
        let mut lacking_bytes = excess_bytes.saturating_sub(self.count_freed_bytes(limit));
        let (mut read_bytes, mut has_uncovered_file) = ([0; 3], [false; 3]);
        for file in &self.files {
            let (key, segments) = (
                (file.log_index, file.number),
                self.staging_logs[file.log_index].0,
            );
            // The batches are most of the log. The other files follow them, up to the first that stays.
            let is_needed = match file.is_local && file.log_index == 0 {
                true => lacking_bytes > 0,
                false => !has_uncovered_file[file.log_index] || lacking_bytes > 0,
            };
            if is_needed
                && !self.summaries.contains_key(&key)
                && read_bytes[file.log_index] < MAX_SUMMARIZED_BYTES
            {
                let summary = Arc::new(read_summary(
                    segments,
                    file.number,
                    self.log.get_assembled_height(),
                )?);
                read_bytes[file.log_index] += summary.get_size_bytes();
                lacking_bytes = lacking_bytes.saturating_sub(
                    self.plan_removal(&summary, limit)
                        .map_or(0, |(_, bytes)| bytes),
                );
                segments
                    .summaries
                    .lock()
                    .insert(file.number, summary.clone());
                self.summaries.insert(key, summary);
            }
            has_uncovered_file[file.log_index] = self.summaries.get(&key).is_none_or(|summary| {
                summary.get_size_bytes() > file.size_bytes / 2
                    && summary
                        .runs
                        .iter()
                        .any(|run| !limit.covers_record(run.last))
            });
        }
        Ok(())
    }

    /// Removes the files that `evicted` covers. The manifest's evicted cursor never decreases.
    fn remove_files(&self, evicted: &LogCursor) -> Result<()> {
        let removals = Vec::from_iter(
            self.iter_removals(evicted)
                .map(|(file, (removal, _))| (file, removal)),
        );
        let is_advancing = evicted.height > self.log.get_evicted_cursor().height;
        if removals.is_empty() && !is_advancing {
            return Ok(());
        }
        let mut edits = Vec::from_iter(is_advancing.then(|| Edit::SetEvicted(evicted.clone())));
        for (log_index, (segments, _)) in self.staging_logs.into_iter().enumerate() {
            let iter_numbers = |kind| {
                let removals = removals
                    .iter()
                    .filter(move |(file, removal)| file.log_index == log_index && *removal == kind);
                removals.map(|(file, _)| file.number)
            };
            let deletion = segments
                .read_state(|state| state.create_deletion_edit(iter_numbers(Removal::Delete)));
            edits.extend(
                segments.wrap_edits(
                    iter_numbers(Removal::Compact)
                        .map(StoreEdit::MarkCompacted)
                        .chain([deletion]),
                ),
            );
        }
        // After these checkpoints, no restart scans a removed file.
        self.height_stores
            .into_iter()
            .try_for_each(HeightStore::write_checkpoint)?;
        self.staging_logs[0].0.manifest.commit_edits(&edits)?;
        self.height_stores
            .into_iter()
            .try_for_each(HeightStore::apply_eviction)?;
        tracing::info!(
            height = evicted.height.0,
            file_count = removals.len(),
            "evicted sealed blocks"
        );
        for (file, removal) in removals {
            let (segments, index) = self.staging_logs[file.log_index];
            match removal {
                Removal::Compact => compact_file(segments, file.number, evicted)?,
                Removal::Delete => {
                    for path in [
                        segments.get_table_path(file.number),
                        segments.files.get_path(file.number),
                    ] {
                        path.remove_file().with_path("delete", &path)?;
                    }
                }
            }
            segments.summaries.lock().remove(&file.number);
            let runs = self
                .get_summary(file)
                .into_iter()
                .flat_map(|summary| &summary.runs);
            for run in runs.filter(|run| evicted.covers_record(run.last)) {
                // The page of the run's first entry may also have entries of a retained file.
                let (stream, first_height) = run.first.get_index_key();
                let skipped_count =
                    u64::from(!self.retained_ranges.is_empty()) * (ENTRIES_PER_PAGE - 1);
                index.discard_entries(
                    (stream, first_height + skipped_count),
                    run.last.get_index_key().1,
                );
            }
        }
        for (segments, _) in self.staging_logs {
            segments.files.close_all();
            sync_directory(segments.files.get_directory())?;
            crate::migration::remove_unused_backup(segments)?;
        }
        Ok(())
    }
}

fn read_summary(
    segments: &Arc<SegmentStore>,
    number: u32,
    assembled_height: Height,
) -> Result<FileSummary> {
    let (mut summary, cuts) = (FileSummary::default(), segments.list_cuts());
    let result = RecordReader::new(segments.clone()).scan_single_segment(number, |_, record| {
        summary.add_record(
            segments.identify_record(&cuts, number, record),
            RECORD_HEADER_BYTES + record.len() as u64,
        );
        Ok(())
    });
    match result {
        Ok(true) => return Ok(summary),
        Err(error) if !error.is_archive_unavailable() => return Err(error),
        _ => summary.unreadable_bound = Some(assembled_height),
    }
    // A restored file may have a quarantined batch again.
    if segments.read_state(|state| {
        state
            .quarantined_batches
            .keys()
            .any(|location| location.position.segment == number)
    }) {
        summary.add_record(None, RECORD_HEADER_BYTES);
    }
    Ok(summary)
}

/// Replaces the file with a sparse one that has the records which `evicted` does not cover, at the same locations.
fn compact_file(segments: &Arc<SegmentStore>, number: u32, evicted: &LogCursor) -> Result<()> {
    let (path, cuts) = (segments.files.get_path(number), segments.list_cuts());
    let marker = segments
        .get_marker(number)
        .unwrap_or_else(|| path.get_disk().generate_random().to_le_bytes());
    // A file that has disappeared since its summary must not be replaced with an empty one.
    segments.open_segment(number)?;
    replace_file(&path, |path| {
        let file = path
            .open_file(OpenMode::Truncate)
            .with_path("create", path)?;
        file.write_all_at(&encode_segment_header(marker), 0)
            .with_path("write", path)?;
        RecordReader::new(segments.clone()).scan_single_segment(number, |location, record| {
            if segments
                .identify_record(&cuts, number, record)
                .is_some_and(|key| evicted.covers_record(key))
            {
                return Ok(());
            }
            let extent = location.to_extent();
            file.write_parts_at(
                &[&encode_record_header(marker, extent), record],
                extent.offset,
            )
            .with_path("write", path)
        })?;
        file.sync_data().with_path("sync", path)
    })?;
    match segments.get_copy(number) {
        Some(_) => segments.commit_edits([StoreEdit::ForgetCopy(number)]),
        None => Ok(()),
    }
}

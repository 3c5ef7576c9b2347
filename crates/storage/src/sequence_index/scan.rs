//! Examination of the run files from outside the index's own threads.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use vatrena_types::Height;

use super::page::PAGE_BYTES;
use super::run::RUN_EXTENSION;
use super::{IndexError, SequenceIndex};
use crate::DirectReader;
use crate::direct_reader::WINDOW_BYTES;

const STEP_PAGE_COUNT: u64 = (WINDOW_BYTES / PAGE_BYTES) as u64;

/// A page of the run that starts at `first_height`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanPosition {
    first_height: Height,
    page_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanStep {
    Intact,
    /// The run was corrupt. Its heights are now a gap.
    Discarded,
    /// No run is at or after the position.
    Finished,
}

impl SequenceIndex {
    /// Verifies a few pages at `position` on the disk, and advances it.
    pub fn scan_pages(
        &self,
        position: &mut ScanPosition,
        reader: &mut DirectReader,
    ) -> Result<ScanStep, IndexError> {
        let runs = self.contents.lock().runs.clone();
        // A merge that swallows the position has verified its inputs.
        let is_next = |first_height: &Height| *first_height >= position.first_height;
        let Some(run) = runs.iter().find(|run| is_next(run.get_heights().start())) else {
            return Ok(ScanStep::Finished);
        };
        let (first_height, last_height) = run.get_heights().into_inner();
        let first_page = if first_height == position.first_height {
            position.page_index
        } else {
            0
        };
        let end_page = run.count_file_pages().min(first_page + STEP_PAGE_COUNT);
        reader.clear_windows();
        let is_intact = run.verify_pages(first_page..end_page, reader);
        *position = if is_intact && end_page < run.count_file_pages() {
            ScanPosition {
                first_height,
                page_index: end_page,
            }
        } else {
            ScanPosition {
                first_height: last_height + 1,
                page_index: 0,
            }
        };
        let is_current = || {
            self.contents
                .lock()
                .runs
                .iter()
                .any(|other| std::sync::Arc::ptr_eq(other, run))
        };
        if is_intact || !is_current() {
            return Ok(ScanStep::Intact);
        }
        let path = run.get_path().to_owned();
        self.discard_if_corrupt::<()>(Err(IndexError::Corrupt { path }))?;
        Ok(ScanStep::Discarded)
    }
}

/// Returns the height up to which the run files in `directory` have no gap, judging by their names.
pub(crate) fn read_covered_height(directory: &Path) -> Height {
    let parse_heights = |name: &str| -> Option<(Height, Height)> {
        let stem = name.strip_suffix(RUN_EXTENSION)?.strip_suffix('.')?;
        let (first, last) = stem.split_once('-')?;
        first.parse().ok().zip(last.parse().ok())
    };
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let mut ranges: Vec<_> = entries
        .filter_map(|entry| parse_heights(entry.file_name().to_str()?))
        .collect();
    ranges.sort_unstable();
    ranges
        .into_iter()
        .fold(Height(0), |covered, (first, last)| {
            if first <= covered + 1 {
                covered.max(last)
            } else {
                covered
            }
        })
}

//! Examination of the run files from outside the index's own threads.

use borsh::{BorshDeserialize, BorshSerialize};

use vatrena_types::Height;

use super::merge::contains_run;
use super::run::{RUN_EXTENSION, Run};
use super::{IndexError, SequenceIndex};
use crate::DirectReader;
use crate::disk::DiskPath;

const STEP_GROUP_COUNT: u64 = 64;

/// A group of pages of the run that starts at `first_height`, counted across its sections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanPosition {
    first_height: Height,
    group_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanStep {
    /// The pages are intact, this many of them after a repair.
    Verified { repaired_count: u64 },
    /// The run was damaged beyond its parity. Its heights are now a gap.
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
        // A merge that includes the position has verified its inputs.
        let is_next = |first_height: &Height| *first_height >= position.first_height;
        let Some(run) = runs.iter().find(|run| is_next(run.get_heights().start())) else {
            return Ok(ScanStep::Finished);
        };
        let (first_height, last_height) = run.get_heights().into_inner();
        if first_height != position.first_height {
            *position = ScanPosition {
                first_height,
                group_index: 0,
            };
        }
        reader.clear_windows();
        let result = scan_groups(run, &mut position.group_index, reader);
        if !matches!(result, Ok(Some(_))) {
            *position = ScanPosition {
                first_height: last_height + 1,
                group_index: 0,
            };
        }
        if !contains_run(&self.contents.lock().runs, run) {
            return Ok(ScanStep::Verified { repaired_count: 0 });
        }
        Ok(self
            .discard_if_corrupt(result)?
            .map_or(ScanStep::Discarded, |count| ScanStep::Verified {
                repaired_count: count.unwrap_or(0),
            }))
    }
}

/// Advances `group_index`, and returns the number of repairs, or `None` at the end of the file.
fn scan_groups(
    run: &Run,
    group_index: &mut u64,
    reader: &mut DirectReader,
) -> Result<Option<u64>, IndexError> {
    let (file, sections) = run.get_file();
    let mut start = *group_index;
    for &section in sections {
        if start < section.count_groups() {
            let end = section.count_groups().min(start + STEP_GROUP_COUNT);
            *group_index += end - start;
            return file.scan_groups(section, start..end, reader).map(Some);
        }
        start -= section.count_groups();
    }
    Ok(None)
}

/// Returns the height at which the last run file in `directory` ends, judging by the names, or else `base_height`.
/// The name of a run of either index begins with its first and its last height.
pub(crate) fn read_covered_height(directory: &DiskPath, base_height: Height) -> Height {
    let parse_last_height = |name: &str| -> Option<Height> {
        let stem = name.strip_suffix(RUN_EXTENSION)?.strip_suffix('.')?;
        stem.split('-').nth(1)?.parse().ok()
    };
    let entries = directory.list_directory().into_iter().flatten();
    entries
        .filter_map(|entry| parse_last_height(entry.file_name()?.to_str()?))
        .fold(base_height, Height::max)
}

//! Decides which parts of the runs' filters are in memory.

use std::sync::Arc;

use super::filter::{LAYER_COUNT, LAYER_SELECTIVITY, SEGMENT_PAGE_COUNT, estimate_pass_rate};
use super::paged_file::PAGE_BYTES;
use super::run::Run;
use super::{IndexError, SequenceIndex};

/// Searches may begin once a new id costs at most this many reads more than with all filters that fit in memory.
const MAX_EXCESS_READS_PER_ID: f64 = 0.05;

/// Returns the number of filter pages to keep of each run, whose layers have `layer_page_counts`.
///
/// An absent id costs the same read in any run, so the layers go in order of the reads that they save
/// per byte: a small run gets all its layers before a large one gets its second.
pub(super) fn allocate_pages(layer_page_counts: &[u64], budget_bytes: u64) -> Vec<u64> {
    let mut layers: Vec<_> = (0..layer_page_counts.len())
        .flat_map(|run_index| (0..LAYER_COUNT).map(move |layer_index| (run_index, layer_index)))
        .collect();
    layers.sort_by_key(|&(run_index, layer_index)| {
        compute_priority(layer_page_counts[run_index], layer_index as u64)
    });
    let mut page_counts = vec![0; layer_page_counts.len()];
    let mut free_count = budget_bytes / PAGE_BYTES as u64;
    for (run_index, _) in layers {
        let page_count = layer_page_counts[run_index];
        if page_count > free_count {
            page_counts[run_index] += free_count - free_count % SEGMENT_PAGE_COUNT;
            break;
        }
        page_counts[run_index] += page_count;
        free_count -= page_count;
    }
    page_counts
}

/// A lower value comes first.
fn compute_priority(layer_page_count: u64, layer_index: u64) -> u64 {
    layer_page_count * LAYER_SELECTIVITY.pow(layer_index as u32)
}

impl SequenceIndex {
    /// Loads the first layers of the filters. Call it before the first search, which would otherwise cost a read per
    /// id and run, and delay the loading itself.
    pub fn load_first_layers(&self, is_cancelled: impl Fn() -> bool) -> Result<(), IndexError> {
        while !is_cancelled() && self.estimate_excess_reads() > MAX_EXCESS_READS_PER_ID {
            let _merges = self.merges.lock();
            self.discard_if_corrupt(self.balance_filters(None))?;
        }
        Ok(())
    }

    /// Returns the reads per new id that the filters still to be loaded will save.
    fn estimate_excess_reads(&self) -> f64 {
        let (runs, allocations) = self.allocate_filters(None);
        let estimate_excess = |(run, page_count): (&Arc<Run>, u64)| {
            let estimate_reads =
                |count| estimate_pass_rate(run.get_metadata().layer_page_count, count);
            estimate_reads(run.count_loaded_pages()) - estimate_reads(page_count)
        };
        runs.iter().zip(allocations).map(estimate_excess).sum()
    }

    /// Drops the filter segments that exceed the budget, loads the most useful one that is missing, and
    /// tells whether any was. `pending` is about to be inserted, and shares the budget.
    pub(super) fn balance_filters(&self, pending: Option<&Arc<Run>>) -> Result<bool, IndexError> {
        let (runs, allocations) = self.allocate_filters(pending);
        let targets = runs.iter().zip(allocations);
        (targets.clone()).for_each(|(run, page_count)| run.truncate_filter(page_count));
        let incomplete = targets.filter(|(run, page_count)| run.count_loaded_pages() < *page_count);
        let next = incomplete.min_by_key(|(run, _)| {
            let page_count = run.get_metadata().layer_page_count;
            compute_priority(page_count, run.count_loaded_pages() / page_count)
        });
        next.map_or(Ok(false), |(run, _)| {
            run.load_filter_segment(&self.read_pool).map(|()| true)
        })
    }

    /// Returns the runs, then `pending`, and the number of filter pages to keep of each.
    pub(super) fn allocate_filters(&self, pending: Option<&Arc<Run>>) -> (Vec<Arc<Run>>, Vec<u64>) {
        let mut runs = self.contents.lock().runs.clone();
        runs.extend(pending.cloned());
        let layer_page_counts: Vec<_> = (runs.iter())
            .map(|run| run.get_metadata().layer_page_count)
            .collect();
        let allocations = allocate_pages(&layer_page_counts, self.filter_budget_bytes);
        (runs, allocations)
    }
}

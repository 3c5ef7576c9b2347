//! How much of a chain some nodes can supply together.

use vatrena_types::Height;

use crate::{ChainHashes, Report, block_graph::BlockGraph, list_batches};

/// Returns the height up to which each header of `chain` is known, and each batch is on a node of `reports`.
pub(crate) fn find_complete_height(
    graph: &BlockGraph,
    chain: &ChainHashes,
    reports: &[&Report],
) -> Height {
    let ranges = Vec::from_iter(reports.iter().flat_map(|report| {
        let common_height = report.find_common_height(chain);
        report
            .complete_ranges
            .iter()
            .map(move |&(first, last)| first..=last.min(common_height))
    }));
    let find_parent = |id: &_| {
        reports
            .iter()
            .find_map(|report| report.batch_parents.get(id).copied())
    };
    let advance_height = |height: &Height| {
        let next = height.checked_add(1)?;
        if let Some(range) = ranges.iter().find(|range| range.contains(&next)) {
            return Some(*range.end());
        }
        list_batches(graph.find_header(next, chain.get(&next)?)?, find_parent).map(|_| next)
    };
    std::iter::successors(Some(Height(0)), advance_height)
        .last()
        .unwrap_or_default()
}

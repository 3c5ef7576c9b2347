//! The parts of a decision from which clients learn which blocks are abandoned.

use vatrena_types::{Genesis, Height, RecoveryRecord, get_recovery_number};

use crate::{ChainHashes, Decision, Report};

/// An abandoned chain may have this many finalized blocks above the last one that a report has.
const UNREPORTED_BLOCK_COUNT: u64 = 1_024;
/// If the reports link two chains to no common block, they count as forked this far below their first difference.
const UNLINKED_BLOCK_COUNT: u64 = 16_384;
/// The hashes in all records of a genesis file. They take 3.3 MB of its 4 MiB.
pub const MAX_KEPT_BLOCKS: usize = 40_000;

/// Returns the heights up to `agreed_height` at which `other`, finalized up to `other_height`, may differ from `kept`.
pub(crate) fn find_disputed_range(
    kept: &ChainHashes,
    agreed_height: Height,
    other: &ChainHashes,
    other_height: Height,
) -> Option<(Height, Height)> {
    let comparisons = || {
        let blocks = other.range(..=other_height);
        blocks.filter_map(|(&height, hash)| Some((height, kept.get(&height)? == hash)))
    };
    let common_height = match comparisons().rfind(|&(_, is_equal)| is_equal) {
        Some((height, _)) => height,
        None => comparisons().next()?.0.saturating_sub(UNLINKED_BLOCK_COUNT),
    };
    let last_height = agreed_height.min(other_height.saturating_add(UNREPORTED_BLOCK_COUNT));
    (common_height < other_height.min(agreed_height)).then(|| (common_height + 1, last_height))
}

/// Iterates over the lists of recoveries under which a certificate in `reports` may be signed, with repetitions.
/// Only `genesis` has the recoveries after the backups from which all nodes were restored.
pub(crate) fn iter_histories<'a>(
    genesis: &'a Genesis,
    reports: &[&'a Report],
) -> impl Iterator<Item = &'a [RecoveryRecord]> {
    let lists = reports.iter().flat_map(|report| &report.recovery_lists);
    let lists = lists.map(Vec::as_slice).chain([&genesis.recoveries[..]]);
    let prefixes = lists.flat_map(|list| (1..=list.len()).map(|length| &list[..length]));
    [&[][..]].into_iter().chain(prefixes)
}

/// Returns the earlier recoveries that the agreed chain of `decision` has passed through.
pub(crate) fn select_history<'a>(
    decision: &Decision,
    genesis: &'a Genesis,
    reports: &[&'a Report],
) -> Option<&'a [RecoveryRecord]> {
    // The first block of an epoch has no view.
    let last_boundary = decision.changes.last().map(|change| &change.boundary);
    let proposed = last_boundary
        .filter(|boundary| boundary.height + 1 == decision.agreed.height)
        .unwrap_or(&decision.agreed);
    let proposed_number = get_recovery_number(proposed.view);
    let is_on_chain = |history: &&[RecoveryRecord]| match history.last() {
        Some(last) if last.number > proposed_number => {
            (proposed.height..=decision.agreed.height).contains(&last.agreed_height)
                && decision.chain.get(&last.agreed_height) == Some(&last.agreed_hash)
        }
        last => last.map_or(0, |last| last.number) == proposed_number,
    };
    let histories = Vec::from_iter(iter_histories(genesis, reports).filter(is_on_chain));
    histories.iter().copied().max_by_key(|history| {
        let report_count = histories.iter().filter(|other| *other == history).count();
        (history.last().map(|last| last.number), report_count)
    })
}

/// Iterates over the disputed ranges, up to the agreed block, of the recoveries that `decision` has undone.
pub(crate) fn iter_inherited_ranges<'a>(
    decision: &Decision,
    genesis: &'a Genesis,
    reports: &[&'a Report],
) -> impl Iterator<Item = (Height, Height)> {
    let records = iter_histories(genesis, reports).filter_map(<[_]>::last);
    records
        .filter(|record| !decision.earlier_recoveries.contains(record))
        .flat_map(|record| &record.disputed_ranges)
        .map(|&(first, last)| (first, last.min(decision.agreed.height)))
        .filter(|(first, last)| first <= last)
}

/// Returns `ranges` in ascending order, without overlaps.
pub(crate) fn merge_ranges(mut ranges: Vec<(Height, Height)>) -> Vec<(Height, Height)> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, merged| {
        let is_overlapping = next.0 <= merged.1;
        if is_overlapping {
            merged.1 = merged.1.max(next.1);
        }
        is_overlapping
    });
    ranges
}

impl Decision {
    /// Returns the `[[recovery]]` tables of the continued network. The last is that of this decision.
    pub fn list_records(&self) -> Vec<RecoveryRecord> {
        let mut records = self.earlier_recoveries.clone();
        records.push(RecoveryRecord {
            number: self.number,
            id: self.compute_point().id,
            agreed_height: self.agreed.height,
            agreed_hash: self.agreed.get_hash(),
            disputed_ranges: self.disputed_ranges.clone(),
            kept_blocks: Vec::from_iter(self.collect_kept_blocks()),
        });
        records
    }

    /// Returns the disputed ranges with a height whose hash the record lacks. No client can verify those blocks.
    pub fn list_incomplete_ranges(&self) -> Vec<(Height, Height)> {
        let kept_blocks = self.collect_kept_blocks();
        let mut ranges = self.disputed_ranges.clone();
        ranges.retain(|&(first, last)| {
            kept_blocks.range(first..=last).count() as u64 <= last - first
        });
        ranges
    }

    fn collect_kept_blocks(&self) -> ChainHashes {
        let earlier_records = self.earlier_recoveries.iter();
        let earlier_count: usize = earlier_records.map(|record| record.kept_blocks.len()).sum();
        let disputed_blocks = (self.disputed_ranges.iter())
            .flat_map(|&(first, last)| self.chain.range(first..=last))
            .map(|(&height, &hash)| (height, hash))
            .take(MAX_KEPT_BLOCKS.saturating_sub(earlier_count));
        // Without the hash of its boundary block, a change would not verify.
        let boundaries = (self.changes.iter())
            .map(|change| (change.boundary.height, change.boundary.get_hash()))
            .filter(|(height, _)| {
                (self.disputed_ranges.iter()).any(|(first, last)| (first..=last).contains(&height))
            });
        disputed_blocks.chain(boundaries).collect()
    }
}

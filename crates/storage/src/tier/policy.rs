//! Decides what to seal, upload, verify, back up and evict. It performs no IO and reads no clock.

use std::ops::RangeInclusive;
use std::time::Duration;

use vatrena_types::Height;

use crate::height_store::REPAIR_WINDOW_COUNT;
use crate::{DiskSpace, StoreOwner};

/// Each holds a segment in memory. With several, one is uploaded while another is read back.
const MAX_UPLOAD_COUNT: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// An idle node notices an outage after this long.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// The staging files keep sealed blocks, for fast reads, up to this fraction of the usable space. The rest is for
/// outages of the store, and for the merges of the indexes.
const CACHE_DIVISOR: u64 = 8;
/// A repair fetches ahead into this fraction of the free space.
const REPAIR_WINDOW_DIVISOR: u64 = 8;
const MIN_REPAIR_WINDOW_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct TierConfig {
    pub owner: StoreOwner,
    pub segment_bytes: u64,
    /// A segment is sealed when its first block has waited this long, even if it is not full.
    pub seal_interval: Duration,
    /// The least time between the starts of two backups.
    pub backup_interval: Duration,
    /// The time between the verifications of two sealed segments.
    pub verify_interval: Duration,
}

/// How the sealed blocks relate to the node's own chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ChainMatch {
    /// Every sealed block of which the node knows the hash has that hash.
    #[default]
    Verified,
    Unverified,
    Forked,
}

/// The state of the worker and of the node's files.
#[derive(Clone, Debug, Default)]
pub(super) struct Observation {
    /// Whether the manifest agrees with the store's newest checkpoint, and nothing has failed since.
    pub is_connected: bool,
    /// Whether the node executes, and so has results.
    pub is_executing: bool,
    pub chain: ChainMatch,
    /// The node has the header, the batches and the results of every unsealed block up to this height.
    pub sealable_height: Height,
    pub sealed_height: Height,
    /// The first and the next height of the segment that is being built.
    pub open_heights: (Height, Height),
    pub is_segment_full: bool,
    pub upload_count: usize,
    pub has_suspect_segment: bool,
    pub has_new_snapshot: bool,
    /// Whether objects of expired backups await their deletion.
    pub has_unused_objects: bool,
    /// The last height of the backup in progress, and whether all its files are uploaded.
    pub backup: Option<(Height, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Evict,
    /// Checks the store's identity, and compares its newest checkpoint with the manifest.
    Connect,
    Probe,
    /// Compares a sealed block that this disk has not uploaded with the node's own.
    CompareChains,
    AppendBlocks,
    SealSegment,
    /// Starts the waiting uploads, and commits the finished ones in order.
    AdvanceUploads,
    /// Makes a sealed segment suspect, so that it is verified.
    SelectSample,
    AdvanceRepair,
    StartBackup,
    UploadBackupPart,
    PublishBackup,
    DeleteUnusedObjects,
}

pub(super) struct TierPolicy {
    config: TierConfig,
    retry_delay: Duration,
    connect_at: Duration,
    probe_at: Duration,
    evict_at: Duration,
    compare_at: Duration,
    backup_at: Duration,
    verify_at: Duration,
    /// `None` while the open segment is empty.
    seal_at: Option<Duration>,
}

/// Returns whether `deadline` has passed, and then renews it.
fn take_if_due(deadline: &mut Duration, now: Duration, interval: Duration) -> bool {
    let is_due = now >= *deadline;
    if is_due {
        *deadline = now + interval;
    }
    is_due
}

impl TierPolicy {
    pub fn new(config: TierConfig) -> Self {
        Self {
            config,
            retry_delay: MIN_RETRY_DELAY,
            connect_at: Duration::ZERO,
            probe_at: PROBE_INTERVAL,
            evict_at: Duration::ZERO,
            compare_at: Duration::ZERO,
            backup_at: Duration::ZERO,
            verify_at: config.verify_interval,
            seal_at: None,
        }
    }

    /// Returns the steps of one round, in order. Each takes a bounded time, so none starves another.
    pub fn plan_steps(&mut self, now: Duration, state: &Observation) -> Vec<Step> {
        let mut steps = Vec::new();
        // What was read back before an outage may be evicted during it.
        if state.is_executing && take_if_due(&mut self.evict_at, now, EVICTION_INTERVAL) {
            steps.push(Step::Evict);
        }
        if !state.is_connected {
            // It precedes the eviction, since the store may turn out to have lost its objects.
            steps.splice(..0, (now >= self.connect_at).then_some(Step::Connect));
            return steps;
        }
        if take_if_due(&mut self.probe_at, now, PROBE_INTERVAL) {
            steps.push(Step::Probe);
        }
        if state.chain == ChainMatch::Unverified
            && take_if_due(&mut self.compare_at, now, EVICTION_INTERVAL)
        {
            steps.insert(0, Step::CompareChains);
            return steps;
        }
        if state.is_executing && state.chain != ChainMatch::Forked {
            steps.extend(self.plan_sealing(now, state));
            if state.upload_count > 0 || steps.contains(&Step::SealSegment) {
                steps.push(Step::AdvanceUploads);
            }
            steps.extend(self.plan_verification(now, state));
            steps.extend(self.plan_backup(now, state));
        }
        steps
    }

    pub fn handle_failure(&mut self, now: Duration) {
        self.connect_at = now + self.retry_delay;
        self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
    }

    /// A merge may have deleted a file before the backup opened it, so the next one need not wait long.
    pub fn handle_aborted_backup(&mut self, now: Duration) {
        self.backup_at = self.backup_at.min(now + MAX_RETRY_DELAY);
    }

    pub fn handle_commit(&mut self) {
        self.retry_delay = MIN_RETRY_DELAY;
    }

    fn plan_sealing(&mut self, now: Duration, state: &Observation) -> Option<Step> {
        let (first_height, next_height) = state.open_heights;
        self.seal_at = (first_height < next_height)
            .then(|| self.seal_at.unwrap_or(now + self.config.seal_interval));
        let completes_backup = state.backup.is_some_and(|(height, is_uploaded)| {
            is_uploaded && (first_height..next_height).contains(&height)
        });
        let is_due = state.is_segment_full
            || completes_backup
            || self.seal_at.is_some_and(|time| now >= time);
        if is_due && state.upload_count < MAX_UPLOAD_COUNT {
            self.seal_at = None;
            return Some(Step::SealSegment);
        }
        (!state.is_segment_full && next_height <= state.sealable_height)
            .then_some(Step::AppendBlocks)
    }

    fn plan_verification(&mut self, now: Duration, state: &Observation) -> Option<Step> {
        if state.has_suspect_segment {
            return Some(Step::AdvanceRepair);
        }
        (state.sealed_height > 0
            && take_if_due(&mut self.verify_at, now, self.config.verify_interval))
        .then_some(Step::SelectSample)
    }

    fn plan_backup(&mut self, now: Duration, state: &Observation) -> Option<Step> {
        match state.backup {
            // A restore needs the log up to every file of the backup.
            Some((height, true)) => (height <= state.sealed_height).then_some(Step::PublishBackup),
            // The log has the link first: only its upload frees disk space.
            _ if state.upload_count >= MAX_UPLOAD_COUNT => None,
            Some((_, false)) => Some(Step::UploadBackupPart),
            // The next backup may use any of these objects again.
            None if state.has_unused_objects => Some(Step::DeleteUnusedObjects),
            None => (state.has_new_snapshot
                && take_if_due(&mut self.backup_at, now, self.config.backup_interval))
            .then_some(Step::StartBackup),
        }
    }
}

/// The heights that bound an eviction.
#[derive(Clone, Copy, Debug)]
pub(super) struct EvictionBounds {
    pub evicted_height: Height,
    /// The staging files may lack the blocks up to this height, or have them only in an archive.
    pub absent_height: Height,
    pub sealed_height: Height,
    /// A restart reads the blocks from this one on.
    pub restart_height: Height,
    /// The first and the last height of a sealed segment that may be damaged.
    pub suspect_heights: Option<(Height, Height)>,
}

impl EvictionBounds {
    /// Returns the heights up to which the log may be evicted next.
    pub fn get_allowed_heights(self) -> RangeInclusive<Height> {
        let mut max_height = self
            .sealed_height
            .min(self.restart_height.checked_sub(1).unwrap_or_default());
        if let Some((first, last)) = self.suspect_heights
            && last > self.evicted_height
        {
            max_height = max_height.min(first - 1);
        }
        let max_height = max_height.max(self.evicted_height);
        self.absent_height.clamp(self.evicted_height, max_height)..=max_height
    }
}

/// Returns by how much `staged_bytes` exceeds the share of the staging files.
pub(super) fn compute_excess_bytes(staged_bytes: u64, space: DiskSpace) -> u64 {
    staged_bytes.saturating_sub(
        (staged_bytes + space.free_bytes).saturating_sub(space.min_free_bytes) / CACHE_DIVISOR,
    )
}

/// Returns how many blocks of `block_bytes` a repair fetches ahead.
pub(super) fn compute_window_count(block_bytes: u64, space: DiskSpace) -> u64 {
    let window_bytes = space.get_usable_bytes() / REPAIR_WINDOW_DIVISOR;
    (window_bytes / block_bytes.max(1)).clamp(MIN_REPAIR_WINDOW_COUNT, REPAIR_WINDOW_COUNT)
}

/// Returns whether the disk may keep `fetched_bytes` of `staged_bytes` for a repair. Other readers of lost blocks can
/// fetch any amount.
pub(super) fn can_retain_copies(fetched_bytes: u64, staged_bytes: u64, space: DiskSpace) -> bool {
    fetched_bytes <= (staged_bytes + space.free_bytes).saturating_sub(space.min_free_bytes) / 2
}

/// Returns the lowest of `heights` whose eviction frees `excess_bytes`, or else as much as the highest does.
pub(super) fn select_evicted_height(
    heights: RangeInclusive<Height>,
    excess_bytes: u64,
    count_freed_bytes: impl Fn(Height) -> u64,
) -> Height {
    let (mut low, mut high) = heights.into_inner();
    let target_bytes = match excess_bytes {
        0 => 0,
        _ => excess_bytes.min(count_freed_bytes(high)),
    };
    while low < high && target_bytes > 0 {
        let middle = low + (high - low) / 2;
        match count_freed_bytes(middle) >= target_bytes {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};

    const SECOND: Duration = Duration::from_secs(1);

    fn create_policy() -> (TierPolicy, Observation) {
        let config = TierConfig {
            owner: StoreOwner {
                member: None,
                key: vatrena_types::testing::derive_key("node").get_public_key(),
            },
            segment_bytes: 1,
            seal_interval: 2 * SECOND,
            backup_interval: 60 * SECOND,
            verify_interval: 60 * SECOND,
        };
        let state = Observation {
            is_connected: true,
            is_executing: true,
            sealed_height: Height(10),
            open_heights: (Height(11), Height(21)),
            sealable_height: Height(20),
            ..Observation::default()
        };
        (TierPolicy::new(config), state)
    }

    #[test]
    fn a_partial_segment_is_sealed_after_the_interval_or_for_a_backup() {
        let (mut policy, mut state) = create_policy();
        assert_eq!(policy.plan_steps(SECOND, &state), [Evict]);
        assert_eq!(
            policy.plan_steps(3 * SECOND, &state),
            [Evict, SealSegment, AdvanceUploads]
        );
        state.backup = Some((Height(20), true));
        assert_eq!(
            policy.plan_steps(3 * SECOND, &state),
            [SealSegment, AdvanceUploads]
        );
        state.backup = Some((Height(10), true));
        assert_eq!(policy.plan_steps(3 * SECOND, &state), [PublishBackup]);
    }

    #[test]
    fn a_slow_store_bounds_the_memory_and_defers_the_backup() {
        let (mut policy, mut state) = create_policy();
        (state.upload_count, state.is_segment_full) = (MAX_UPLOAD_COUNT, true);
        (state.sealable_height, state.backup) = (Height(99), Some((Height(20), false)));
        assert_eq!(policy.plan_steps(SECOND, &state), [Evict, AdvanceUploads]);
    }

    #[test]
    fn an_outage_is_retried_with_a_bounded_delay_while_eviction_continues() {
        let (mut policy, mut state) = create_policy();
        state.is_connected = false;
        (0..20).for_each(|_| policy.handle_failure(Duration::ZERO));
        assert_eq!(policy.plan_steps(SECOND, &state), [Evict]);
        assert_eq!(policy.plan_steps(MAX_RETRY_DELAY, &state), [Connect, Evict]);
    }

    #[test]
    fn eviction_spares_what_is_unsealed_suspect_or_read_at_a_restart() {
        let get_heights = |absent, sealed, restart, suspect: Option<(u64, u64)>| {
            let bounds = EvictionBounds {
                evicted_height: Height(10),
                absent_height: Height(absent),
                sealed_height: Height(sealed),
                restart_height: Height(restart),
                suspect_heights: suspect.map(|(first, last)| (Height(first), Height(last))),
            };
            let (low, high) = bounds.get_allowed_heights().into_inner();
            (low.0, high.0)
        };
        assert_eq!(get_heights(0, 50, 90, None), (10, 50));
        assert_eq!(get_heights(99, 50, 30, None), (29, 29));
        assert_eq!(get_heights(0, 50, 0, None), (10, 10));
        assert_eq!(get_heights(0, 50, 90, Some((21, 30))), (10, 20));
        assert_eq!(get_heights(0, 50, 90, Some((1, 10))), (10, 50));
    }

    #[test]
    fn no_more_blocks_are_evicted_than_free_the_excess() {
        let select_height = |excess_bytes| {
            select_evicted_height(Height(5)..=Height(99), excess_bytes, |height| {
                height.0 / 10 * 100
            })
            .0
        };
        assert_eq!([0, 1, 250, 9_999].map(select_height), [5, 10, 30, 90]);
    }
}

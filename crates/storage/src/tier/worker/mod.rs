//! Performs the steps that the [policy](super::policy) selects.

mod connection;
mod repair;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatrena_types::Height;

use self::repair::Repair;
use super::backup::{BackupCollector, BackupJob};
use super::catalog::insert_entry;
use super::changes::{ChangeUploader, repair_change};
use super::checkpoint::{self, Checkpoint, NewestCheckpoint, TierState};
use super::eviction::{Eviction, SuspectBlocks};
use super::listing::MissingSegmentSearch;
use super::policy::{ChainMatch, EvictionBounds, Observation, Step, TierConfig, TierPolicy};
use super::sealed_segment::SegmentBuilder;
use super::sealer::{UploadQueue, append_blocks};
use crate::disk::DiskPath;
use crate::height_store::REPAIR_WINDOW_COUNT;
use crate::manifest::Edit;
use crate::{
    DiskSpace, FinalizedLog, HeightStore, Manifest, RecordKey, Result, SealedLog, StoreOwner,
};

pub use self::connection::StoreFork;

/// The older one replaces a damaged newest one.
const RETAINED_BACKUP_COUNT: usize = 2;

/// The state of a node's object store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierReport {
    pub location: String,
    /// Whether the store answers reads, and is this node's.
    pub is_readable: bool,
    /// Why the last attempt to use the store has failed, until one succeeds.
    pub failure: Option<String>,
    /// The store has the blocks up to this height.
    pub sealed_height: Height,
    /// Only the store has the blocks up to this height.
    pub evicted_height: Height,
    /// The height of the snapshot in the newest backup.
    pub backup_height: Height,
    /// For how long full segments have waited for the uploads before them.
    pub backlog_ms: u64,
    /// A damaged object that is being written again, or a record for which sealing waits.
    pub damage: Option<String>,
    /// The sealed segments that were written again since the start.
    pub repaired_count: u64,
}

impl TierReport {
    /// Returns whether blocks stay on the disk because the store fails or is too slow. Otherwise only further blocks
    /// can make more of the log evictable.
    pub fn is_store_behind(&self) -> bool {
        !self.is_readable || self.failure.is_some() || self.backlog_ms > 0
    }
}

/// The only writer of a node's object store.
pub struct TierWorker {
    log: Arc<FinalizedLog>,
    sealed_log: Arc<SealedLog>,
    data_directory: DiskPath,
    config: TierConfig,
    policy: TierPolicy,
    /// A copy of the manifest's.
    state: TierState,
    writer_id: u64,
    /// Until then, a late write of an earlier process may add a checkpoint.
    has_written_checkpoint: bool,
    is_connected: bool,
    /// The store's newest checkpoint, if `state` reflects it.
    known_checkpoint: Option<NewestCheckpoint>,
    recorded_owner: Option<StoreOwner>,
    /// The highest block that the disk had at the start, with which the store is compared.
    disk_height: Height,
    is_disk_outdated: Option<bool>,
    later_certificate: Option<Arc<vatrena_types::CommitCertificate>>,
    changes: ChangeUploader,
    builder: SegmentBuilder,
    unreadable_record: Option<RecordKey>,
    /// The worker then writes nothing.
    fork: Option<StoreFork>,
    uploads: UploadQueue,
    backlog_since: Option<Duration>,
    /// A segment that a read has found damaged, or the next sample.
    sampled_height: Option<Height>,
    /// Exists while segments are suspect.
    search: Option<MissingSegmentSearch>,
    repair: Option<Repair>,
    /// Set while segments are suspect, once [`Self::check_unevicted_segments`] has run: the evicted height at that time.
    suspect_end: Option<Height>,
    repaired_count: u64,
    /// The mean size of the blocks that were last repaired.
    repaired_block_bytes: u64,
    snapshot_height: Height,
    backup: Option<BackupJob>,
    collector: BackupCollector,
    failure: Option<String>,
}

impl TierWorker {
    /// Returns `None` if no sealed log is attached to `log`.
    pub fn new(log: Arc<FinalizedLog>, config: TierConfig) -> Option<Self> {
        let manifest = log.get_batch_reader().get_manifest();
        let (state, data_directory) = (
            manifest.get_state().tier.clone(),
            manifest.get_data_directory(),
        );
        Some(Self {
            sealed_log: log.get_sealed_log()?.clone(),
            config,
            policy: TierPolicy::new(config),
            writer_id: data_directory.get_disk().generate_random(),
            has_written_checkpoint: false,
            known_checkpoint: None,
            recorded_owner: None,
            disk_height: manifest.compute_disk_height(log.get_block_store()),
            is_disk_outdated: None,
            later_certificate: None,
            changes: ChangeUploader::default(),
            is_connected: false,
            builder: SegmentBuilder::new(state.contents.get_sealed_height() + 1),
            unreadable_record: None,
            fork: None,
            uploads: UploadQueue::default(),
            backlog_since: None,
            sampled_height: None,
            search: None,
            repair: None,
            suspect_end: None,
            repaired_count: 0,
            repaired_block_bytes: config.segment_bytes,
            snapshot_height: Height(0),
            backup: None,
            collector: BackupCollector::default(),
            failure: None,
            data_directory,
            state,
            log,
        })
    }

    /// Makes the blocks above `height` irrelevant to [`Self::is_disk_outdated`]. It must precede the first round.
    pub fn ignore_later_blocks(&mut self, height: Height) {
        self.disk_height = (self.disk_height).min(height);
    }

    /// Performs one round of steps, and returns whether the next one has work at once. `results` is `None` until the
    /// node executes. A failure only delays the work, and is in the report.
    pub fn run_round(
        &mut self,
        now: Duration,
        results: Option<&HeightStore>,
        space: DiskSpace,
    ) -> bool {
        let observation = self.observe_state(results);
        // An empty segment says nothing: it follows a full one.
        if observation.is_segment_full {
            self.backlog_since.get_or_insert(now);
        } else if !self.builder.is_empty() || observation.upload_count == 0 {
            self.backlog_since = None;
        }
        if self.state.suspect_height.is_none() {
            *self.sealed_log.repair_window.lock() = None;
        }
        let steps = self.policy.plan_steps(now, &observation);
        for &step in &steps {
            if let Err(error) = self.run_step(step, now, results, space) {
                let failure = error.to_string();
                if self.failure.replace(failure).is_none() {
                    tracing::warn!(%error, ?step, "tiering has failed, and is retried");
                }
                // A file that cannot be evicted must not stop the uploads.
                if step != Step::Evict {
                    self.is_connected = false;
                    self.policy.handle_failure(now);
                    return false;
                }
            }
        }
        self.builder.is_full(self.config.segment_bytes) && steps.contains(&Step::AppendBlocks)
            || (self.search.is_some()
                && self.repair.is_none()
                && steps.contains(&Step::AdvanceRepair))
            || steps.iter().any(|step| {
                matches!(
                    step,
                    Step::Connect
                        | Step::SealSegment
                        | Step::UploadBackupPart
                        | Step::DeleteUnusedObjects
                )
            })
    }

    pub fn has_uploads(&self) -> bool {
        self.uploads.get_length() > 0
    }

    /// Reports the height of the newest snapshot on the disk.
    pub fn set_snapshot_height(&mut self, height: Height) {
        self.snapshot_height = height;
    }

    pub fn create_report(&self, now: Duration) -> TierReport {
        let (store, contents) = (&self.sealed_log.store, &self.state.contents);
        let repair_cause = self.repair.as_ref().map(|repair| repair.cause.clone());
        let describe_suspect =
            |height| format!("the segments from block {height} on are being verified");
        let evicted_height = self.log.get_evicted_cursor().height;
        // No segment of a forked store is verified, so only hidden evicted blocks count as its damage.
        let is_suspect =
            self.fork.is_none() || self.sealed_log.get_sealed_height() < evicted_height;
        let suspect_height = self.state.suspect_height.filter(|_| is_suspect);
        TierReport {
            location: store.get_location().to_owned(),
            is_readable: store.get_failure().is_none(),
            failure: (self.fork.as_ref())
                .map(StoreFork::describe_fork)
                .or_else(|| self.failure.clone()),
            sealed_height: contents.get_sealed_height(),
            evicted_height,
            backup_height: self.get_backup_height(),
            backlog_ms: self
                .backlog_since
                .map_or(0, |time| now.saturating_sub(time).as_millis() as u64),
            damage: repair_cause
                .or_else(|| suspect_height.map(describe_suspect))
                .or_else(|| {
                    self.unreadable_record
                        .map(|key| format!("sealing waits for the repair of {key:?}"))
                }),
            repaired_count: self.repaired_count,
        }
    }

    fn get_manifest(&self) -> &Manifest {
        self.log.get_batch_reader().get_manifest()
    }

    fn get_backup_height(&self) -> Height {
        self.state
            .contents
            .backups
            .first()
            .map_or(Height(0), |backup| backup.snapshot_height)
    }

    fn find_sealable_height(&self, results: &HeightStore) -> Height {
        let appended_height = self.builder.get_next_height() - 1;
        if self.state.verified_height < self.state.contents.get_sealed_height() {
            return appended_height;
        }
        let stores = [self.log.get_block_store().get_height_store(), results];
        let heights = stores.map(|store| {
            store
                .get_heights()
                .get_contiguous_height_above(appended_height)
        });
        let missing_heights = self
            .log
            .get_missing_heights()
            .filter(|heights| *heights.end() > appended_height);
        let assembled_height = missing_heights.map_or(self.log.get_assembled_height(), |heights| {
            *heights.start() - 1
        });
        heights.into_iter().fold(assembled_height, Height::min)
    }

    fn observe_state(&mut self, results: Option<&HeightStore>) -> Observation {
        self.is_connected &= self.sealed_log.store.get_failure().is_none();
        self.sampled_height = self
            .sampled_height
            .or_else(|| self.sealed_log.take_failed_height());
        Observation {
            is_connected: self.is_connected,
            is_executing: results.is_some(),
            chain: match (&self.fork, self.find_unverified_height()) {
                (Some(_), _) => ChainMatch::Forked,
                (None, Some(_)) => ChainMatch::Unverified,
                (None, None) => ChainMatch::Verified,
            },
            sealable_height: results
                .map_or(Height(0), |results| self.find_sealable_height(results)),
            sealed_height: self.state.contents.get_sealed_height(),
            open_heights: (self.builder.first_height, self.builder.get_next_height()),
            is_segment_full: self.builder.is_full(self.config.segment_bytes),
            upload_count: self.uploads.get_length(),
            has_suspect_segment: self.state.suspect_height.or(self.sampled_height).is_some(),
            // A backup must be of the store's chain.
            has_new_snapshot: self.snapshot_height > self.get_backup_height()
                && self.state.verified_height >= self.state.contents.get_sealed_height(),
            has_unused_objects: self.collector.has_unused_objects(),
            backup: self
                .backup
                .as_ref()
                .map(|job| (job.last_height, job.is_uploaded())),
        }
    }

    fn run_step(
        &mut self,
        step: Step,
        now: Duration,
        results: Option<&HeightStore>,
        space: DiskSpace,
    ) -> Result<()> {
        let get_results =
            || results.expect("the policy selects this step only while the node executes");
        match step {
            Step::Evict => self.evict_blocks(get_results(), space)?,
            Step::Connect | Step::Probe => self.connect_store()?,
            Step::CompareChains => self.compare_chains()?,
            Step::AppendBlocks => {
                let last_height = self.find_sealable_height(get_results());
                self.unreadable_record = append_blocks(
                    &mut self.builder,
                    &self.log,
                    get_results(),
                    last_height,
                    (self.config.segment_bytes, REPAIR_WINDOW_COUNT),
                )
                .err();
            }
            Step::SealSegment => self
                .builder
                .finish_segment()
                .into_iter()
                .for_each(|segment| self.uploads.push_segment(segment)),
            Step::AdvanceUploads => self.advance_uploads()?,
            Step::SelectSample => {
                let height_count = self.state.contents.get_sealed_height().0.max(1);
                let random = self.data_directory.get_disk().generate_random();
                self.sampled_height = Some(Height(1 + random % height_count));
                repair_change(&self.sealed_log.store, &self.data_directory, random)?;
            }
            Step::AdvanceRepair => self.advance_repair(get_results(), space)?,
            Step::StartBackup | Step::UploadBackupPart => match self.advance_backup() {
                Err(error) if !error.is_archive_unavailable() => {
                    tracing::info!(%error, "starting the backup again");
                    self.backup = None;
                    self.policy.handle_aborted_backup(now);
                }
                result => result?,
            },
            Step::PublishBackup => self.publish_backup()?,
            Step::DeleteUnusedObjects => self.collector.delete_objects(&self.sealed_log.store),
        }
        Ok(())
    }

    fn evict_blocks(&mut self, results: &HeightStore, space: DiskSpace) -> Result<()> {
        let mut eviction = Eviction::list_files(&self.log, results, &self.sealed_log)?;
        let evicted_height = self.log.get_evicted_cursor().height;
        self.suspect_end
            .take_if(|_| self.state.suspect_height.is_none());
        if self.state.suspect_height.is_some() && self.suspect_end.is_none() {
            return Ok(());
        }
        let suspect_blocks = (self.state.suspect_height).zip(self.suspect_end).map(
            |(first_height, evicted_height)| SuspectBlocks {
                first_height,
                adopted_height: (self.state.adopted_height)
                    .min(self.state.contents.get_sealed_height()),
                evicted_height,
            },
        );
        eviction.retain_copies(suspect_blocks, space);
        let get_last_height = |first_height| {
            self.repair
                .as_ref()
                .map_or(first_height, |repair| repair.last_height)
        };
        let bounds = EvictionBounds {
            evicted_height,
            absent_height: self.state.adopted_height,
            restart_height: eviction.read_restart_height(),
            sealed_height: match self.find_unverified_height() {
                Some(_) => self.state.verified_height,
                None => self.state.contents.get_sealed_height(),
            },
            suspect_heights: self
                .state
                .suspect_height
                .map(|height| (height, get_last_height(height))),
        };
        eviction.evict_blocks(bounds, space)
    }

    /// Writes a checkpoint with the contents of `state`, and then commits it to the manifest.
    fn commit_state(&mut self, mut state: TierState) -> Result<()> {
        let checkpoint = Checkpoint {
            writer_id: self.writer_id,
            member: self.config.owner.member,
            recoveries: self.get_manifest().list_recovery_plans(),
            contents: state.contents.clone(),
        };
        checkpoint::write_next(&self.sealed_log.store, state.checkpoint_number, &checkpoint)?;
        self.has_written_checkpoint = true;
        state.checkpoint_number += 1;
        let number = state.checkpoint_number;
        self.commit_locally(state)?;
        self.known_checkpoint = Some(NewestCheckpoint {
            number,
            checkpoint: Some(checkpoint),
            damage: Vec::new(),
        });
        self.policy.handle_commit();
        self.failure = None;
        Ok(())
    }

    fn commit_locally(&mut self, state: TierState) -> Result<()> {
        self.get_manifest()
            .commit_edits(&[Edit::SetTierState(state.clone())])?;
        self.sealed_log.set_root(state.contents.root.clone());
        self.state = state;
        Ok(())
    }

    /// Makes durable what must precede a segment: its headers on the disk, and its owner and changes in the store.
    fn prepare_uploads(&mut self) -> Result<()> {
        let (store, owner) = (&self.sealed_log.store, self.config.owner);
        self.log.get_block_store().sync_blocks()?;
        if self.recorded_owner != Some(owner) {
            store.check_identity()?;
            owner.claim_store(store, self.recorded_owner)?;
            self.recorded_owner = Some(owner);
        }
        self.changes.upload_changes(store, &self.data_directory)
    }

    fn advance_uploads(&mut self) -> Result<()> {
        if self.uploads.has_waiting() {
            self.prepare_uploads()?;
        }
        self.uploads.poll_uploads(
            &self.sealed_log,
            self.data_directory.get_disk().allows_threads(),
        )?;
        if self.uploads.iter_finished().next().is_none() {
            return Ok(());
        }
        self.sealed_log.check_store()?;
        let mut state = self.state.clone();
        for segment in self.uploads.iter_finished() {
            insert_entry(
                &*self.sealed_log,
                &mut state.contents.root,
                segment.first_height,
                segment.entry.clone(),
            )?;
        }
        state.verified_height = state.contents.get_sealed_height();
        self.commit_state(state)?;
        self.uploads.remove_finished();
        Ok(())
    }

    fn advance_backup(&mut self) -> Result<()> {
        let store = &self.sealed_log.store;
        if let Some(job) = &mut self.backup {
            return job.upload_next_part(store);
        }
        let get_last_height = || self.log.get_assembled_height();
        self.backup = Some(BackupJob::start_backup(
            store,
            &self.data_directory,
            (
                &self.state.contents.backups,
                self.collector.has_refused_deletion(),
            ),
            get_last_height,
        )?);
        Ok(())
    }

    fn publish_backup(&mut self) -> Result<()> {
        let Some(job) = &self.backup else {
            return Ok(());
        };
        let mut state = self.state.clone();
        state
            .contents
            .backups
            .insert(0, job.upload_list(&self.sealed_log.store)?);
        state.contents.backups.truncate(RETAINED_BACKUP_COUNT);
        self.commit_state(state)?;
        self.backup = None;
        (self.collector).find_unused_objects(&self.sealed_log.store, &self.state.contents.backups)
    }
}

//! The parts of the status that are read from the data directory. A read can fail or block for ever,
//! which is a finding and must not hide the others.

use std::{
    collections::BTreeMap, io::ErrorKind, os::unix::fs::MetadataExt, path::Path, sync::Weak,
    time::Duration,
};

use anyhow::{Context as _, Result};
use tokio::sync::{mpsc, oneshot};
use vatrena_runtime::spawn_thread;
use vatrena_storage::DiskSpace;
use vatrena_types::Height;

use super::{
    collector::OperatorContext,
    report::{BlockReport, EvidenceReport, StatusReport},
};
use crate::control::evidence;

/// Below the request timeouts of the page and of `vatrena status`.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const RECENT_BLOCK_COUNT: usize = 10;
/// Free space is reported below this multiple of the level at which payments are refused.
const DISK_WARNING_MULTIPLE: u64 = 2;
/// Unless `min_free_disk_mib` is set, it is also reported below this share of the disk.
const DISK_WARNING_PERCENT: u64 = 10;

#[derive(Default)]
pub(super) struct DiskStatus {
    space: DiskSpace,
    warning_bytes: u64,
    low_space_volumes: Vec<String>,
    evidence: Vec<EvidenceReport>,
    recent_blocks: Vec<BlockReport>,
    errors: Vec<String>,
}

impl DiskStatus {
    pub fn fill_report(self, report: &mut StatusReport) {
        report.disk_available_bytes = self.space.free_bytes;
        report.disk_total_bytes = self.space.total_bytes;
        report.disk_warning_bytes = self.warning_bytes;
        report.disk_refusal_bytes = self.space.min_free_bytes;
        report.low_space_volumes = self.low_space_volumes;
        if let Some(block) = self.recent_blocks.first() {
            report.finalized.timestamp_ms = report.finalized.timestamp_ms.max(block.timestamp_ms);
        }
        report.recent_blocks = self.recent_blocks;
        report.evidence = self.evidence;
        report.disk_errors = self.errors;
    }
}

/// Owns a thread that ends after this is dropped. Nothing joins that thread, since it may be blocked.
pub(super) struct DiskReader(mpsc::Sender<oneshot::Sender<DiskStatus>>);

impl DiskReader {
    /// The thread holds `context` only during a read, so that a stopped node releases its stores.
    pub fn start_thread(context: Weak<OperatorContext>) -> std::io::Result<Self> {
        let (sender, mut requests) = mpsc::channel::<oneshot::Sender<DiskStatus>>(1);
        let serve_requests = move || {
            while let Some(reply) = requests.blocking_recv()
                && let Some(status) = context.upgrade().map(|context| read_directory(&context))
            {
                _ = reply.send(status);
            }
        };
        spawn_thread("operator-disk", serve_requests)?;
        Ok(Self(sender))
    }

    pub async fn read_status(&self) -> DiskStatus {
        let (reply, response) = oneshot::channel();
        let request_status = async {
            self.0.send(reply).await.ok()?;
            response.await.ok()
        };
        let result = tokio::time::timeout(READ_TIMEOUT, request_status).await;
        result.ok().flatten().unwrap_or_else(|| DiskStatus {
            errors: vec![format!("no answer within {READ_TIMEOUT:?}")],
            ..DiskStatus::default()
        })
    }
}

fn read_directory(context: &OperatorContext) -> DiskStatus {
    let mut status = DiskStatus::default();
    let results = [
        context
            .log
            .get_disk_budget()
            .measure_space()
            .with_context(|| describe_failure(&context.directory.get_batches_directory()))
            .map(|space| {
                status.warning_bytes =
                    compute_warning_bytes(space, context.config.min_free_disk_mib);
                status.space = space;
            }),
        list_low_space_volumes(context).map(|volumes| status.low_space_volumes = volumes),
        list_evidence(context).map(|evidence| status.evidence = evidence),
        list_recent_blocks(context).map(|blocks| status.recent_blocks = blocks),
    ];
    let errors = results.into_iter().filter_map(Result::err);
    status.errors = errors.map(|error| format!("{error:#}")).collect();
    status
}

/// Describes the volumes of the data directory that are nearly full, other than that of the batches.
fn list_low_space_volumes(context: &OperatorContext) -> Result<Vec<String>> {
    let data_directory = context.directory.get_data_directory();
    let describe_error = |path: &Path| format!("cannot inspect {}", path.display());
    let entries = (data_directory.read_dir()).with_context(|| describe_error(&data_directory))?;
    let growing_volumes =
        BTreeMap::from_iter(context.log.get_disk_budget().measure_other_volumes());
    let mut paths = vec![context.directory.get_batches_directory()];
    paths.extend(growing_volumes.keys().cloned().chain([data_directory]));
    for entry in entries {
        paths.push(entry?.path());
    }
    let (mut devices, mut volumes) = (Vec::new(), Vec::new());
    for path in paths {
        let device = match path.metadata() {
            // A temporary file was renamed after the listing.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => result.with_context(|| describe_error(&path))?.dev(),
        };
        if !devices.is_empty() && !devices.contains(&device) {
            // `min_free_disk_mib` does not apply to a volume that payments do not fill.
            let space = match growing_volumes.get(&path) {
                Some(&space) => space,
                None => {
                    DiskSpace::measure_volume(&path).with_context(|| describe_failure(&path))?
                }
            };
            if space.free_bytes < compute_warning_bytes(space, None) {
                let available_mib = space.free_bytes >> 20;
                volumes.push(format!("{} ({available_mib} MiB left)", path.display()));
            }
        }
        devices.push(device);
    }
    Ok(volumes)
}

fn describe_failure(directory: &Path) -> String {
    format!("cannot get the free space of {}", directory.display())
}

fn compute_warning_bytes(space: DiskSpace, min_free_mib: Option<u64>) -> u64 {
    let share_bytes = min_free_mib.map_or(space.total_bytes / 100 * DISK_WARNING_PERCENT, |_| 0);
    share_bytes.max(DISK_WARNING_MULTIPLE * space.min_free_bytes)
}

fn list_evidence(context: &OperatorContext) -> Result<Vec<EvidenceReport>> {
    let files = evidence::list_files(&context.directory.get_evidence_directory())?;
    let create_report = |(validator, file_name)| EvidenceReport {
        validator,
        file_name,
    };
    Ok(files.into_iter().map(create_report).collect())
}

fn list_recent_blocks(context: &OperatorContext) -> Result<Vec<BlockReport>> {
    let heights = Height::iter_range(Height(1)..=context.get_finalized_height()).rev();
    let mut blocks = Vec::new();
    for height in heights.take(RECENT_BLOCK_COUNT) {
        let Some(block) = context.log.get_block(height)? else {
            continue;
        };
        let lanes = block.header.lanes.iter();
        blocks.push(BlockReport {
            height,
            hash: block.header.get_hash(),
            view: block.header.view,
            timestamp_ms: block.header.timestamp_ms,
            batch_count: lanes.map(|lane| u64::from(lane.batch_count)).sum(),
        });
    }
    Ok(blocks)
}

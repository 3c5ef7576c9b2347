//! Verification of a stopped node's whole log against the genesis file alone. It modifies no file.
//!
//! One thread reads the stores, a pool verifies hashes and signatures, and the calling thread checks the
//! links and executes the transactions in log order.

mod id_store;
mod replay;
mod source;
#[cfg(test)]
mod tests;

use std::{num::NonZeroUsize, sync::Arc, thread};

use anyhow::{Context as _, Result, bail};
use crossbeam_channel::{Receiver, Sender, bounded};
use serde::Serialize;
use vatrena_storage::NodeDirectory;
use vatrena_types::{Batch, Committee, Digest, Genesis, Height};

use self::{
    replay::Replay,
    source::{Step, StoredBatch, StoredLog},
};
use crate::{
    load_genesis_ledger,
    signatures::{CheckedBatch, check_batches},
};

/// A job holds about 4,000 client signatures, at which batch verification reaches its full speed.
const JOB_BYTES: usize = 2 << 20;
/// The weight of a header in a job: its certificates cost as much as this many bytes of transactions.
const HEADER_WEIGHT_BYTES: usize = 32 << 10;
const QUEUED_JOBS_PER_THREAD: usize = 3;

/// What an audit has verified.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    /// The height of the last stored block with a commit certificate. Every header up to it is verified.
    pub finalized_height: Height,
    /// The height of the last executed block. It is lower if the node stopped before it had every body.
    pub height: Height,
    /// The hash of the block at `height`.
    pub block_hash: Digest,
    /// The root of the accounts at `height`.
    pub state_root: Digest,
    pub account_count: u64,
    pub batch_count: u64,
    pub size_bytes: u64,
    pub transaction_count: u64,
    pub settled_count: u64,
    /// Transactions with an invalid signature. Only a faulty validator orders one, and it has no effect.
    pub forged_count: u64,
    pub commit_certificate_count: u64,
    pub result_certificate_count: u64,
    pub state_certificate_count: u64,
}

struct Job {
    steps: Vec<Step<StoredBatch>>,
    output: Sender<Result<Vec<Step<CheckedBatch>>>>,
}

/// Audits the log in `directory` with `thread_count` verifying threads. `report_progress` gets the
/// summary so far, without `state_root`, every few megabytes. The error names the first defect.
pub fn audit_log(
    genesis: &Genesis,
    directory: &NodeDirectory,
    sealed_log: Option<&std::sync::Arc<vatrena_storage::SealedLog>>,
    thread_count: NonZeroUsize,
    mut report_progress: impl FnMut(&AuditSummary),
) -> Result<AuditSummary> {
    let committee = genesis.build_committee();
    let log = StoredLog::open(directory, sealed_log, &committee)?;
    let mut replay = Replay::new(
        genesis,
        &committee,
        load_genesis_ledger(genesis, directory, &crate::create_workers())?,
        log.get_finalized_height(),
    )?;
    thread::scope(|scope| {
        let (job_sender, jobs) = bounded::<Job>(QUEUED_JOBS_PER_THREAD * thread_count.get());
        // This channel restores the order of the jobs, and bounds how many exist.
        let (output_sender, outputs) = bounded(QUEUED_JOBS_PER_THREAD * thread_count.get());
        for _ in 0..thread_count.get() {
            let (jobs, committee) = (jobs.clone(), &committee);
            // A receiver is gone only after an earlier defect.
            scope.spawn(move || {
                jobs.iter()
                    .for_each(|job| _ = job.output.send(verify_steps(committee, job.steps)))
            });
        }
        let reader = scope.spawn(|| submit_jobs(&log, job_sender, output_sender));
        for output in outputs {
            output
                .recv()??
                .into_iter()
                .try_for_each(|step| replay.apply_step(step))?;
            report_progress(replay.get_summary());
        }
        reader
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    replay.finish_audit()
}

fn submit_jobs(
    log: &StoredLog,
    jobs: Sender<Job>,
    outputs: Sender<Receiver<Result<Vec<Step<CheckedBatch>>>>>,
) -> Result<()> {
    let submit_job = |steps| {
        let (output, receiver) = bounded(1);
        let is_accepted =
            outputs.send(receiver).is_ok() && jobs.send(Job { steps, output }).is_ok();
        is_accepted.then_some(()).context("the audit has ended")
    };
    let (mut steps, mut size_bytes) = (Vec::new(), 0);
    let result = log.read_steps(|step| {
        size_bytes += match &step {
            Step::Header(_) => HEADER_WEIGHT_BYTES,
            Step::Batch(batch) => batch.bytes.len(),
            Step::EndOfBody(_) => 0,
        };
        steps.push(step);
        if size_bytes >= JOB_BYTES {
            size_bytes = 0;
            submit_job(std::mem::take(&mut steps))?;
        }
        Ok(())
    });
    submit_job(steps).and(result)
}

/// Performs every check that needs no state: certificates, batch roots and client signatures.
fn verify_steps(
    committee: &Committee,
    steps: Vec<Step<StoredBatch>>,
) -> Result<Vec<Step<CheckedBatch>>> {
    let steps: Vec<_> = steps
        .into_iter()
        .map(|step| verify_step(committee, step))
        .collect::<Result<_>>()?;
    let batches = steps.iter().filter_map(|step| match step {
        Step::Batch(batch) => Some(batch.clone()),
        _ => None,
    });
    let mut checked = check_batches(batches.collect(), committee).into_iter();
    let convert_step = |step| match step {
        Step::Header(block) => Step::Header(block),
        Step::Batch(_) => Step::Batch(checked.next().expect("each batch was checked")),
        Step::EndOfBody(record) => Step::EndOfBody(record),
    };
    Ok(steps.into_iter().map(convert_step).collect())
}

fn verify_step(committee: &Committee, step: Step<StoredBatch>) -> Result<Step<Arc<Batch>>> {
    match step {
        Step::Header(block) => {
            let change = committee
                .iter_epochs()
                .filter_map(Committee::get_last_change);
            let mut boundaries = change.map(|change| &change.boundary);
            if boundaries
                .any(|boundary| boundary.height == block.header.height && *boundary != block.header)
            {
                bail!(
                    "block {} is not the boundary block of its change",
                    block.header.height
                );
            }
            if let Some(certificate) = &block.certificate {
                let describe_error = || {
                    format!(
                        "invalid commit certificate at height {}; is the genesis file that of this network?",
                        block.header.height
                    )
                };
                certificate
                    .verify_quorum(committee)
                    .with_context(describe_error)?;
            }
            Ok(Step::Header(block))
        }
        Step::Batch(StoredBatch {
            lane,
            height,
            bytes,
        }) => {
            let decode_batch = || {
                let batch = Batch::decode(bytes)?;
                batch.check_network(committee.get_chain_id())?;
                anyhow::Ok(Step::Batch(Arc::new(batch)))
            };
            decode_batch()
                .with_context(|| format!("invalid batch at height {height} of lane {lane}"))
        }
        Step::EndOfBody(record) => {
            if let Some(record) = &record {
                let height = record.certificates.results.statement.height;
                record
                    .certificates
                    .verify_quorums(committee)
                    .with_context(|| {
                        format!("invalid result or state certificate at height {height}")
                    })?;
            }
            Ok(Step::EndOfBody(record))
        }
    }
}

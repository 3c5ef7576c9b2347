//! The threads that verify received batches, in rounds.
//!
//! A round authenticates the batches that have arrived and hands them to the writer. While the disk syncs
//! them, it verifies the transactions' signatures of a pool of batches together. One thread runs the rounds
//! while it keeps up, so pools grow with the load. Another joins whenever a round leaves work behind.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use vatrena_flow::FairScheduler;
use vatrena_replica::bulk_plane::{
    Input, Verdict, VerificationJob, authenticate_batches, check_transactions,
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, stages::Stage};
use vatrena_storage::Location;
use vatrena_types::{Batch, PeerIndex};

use super::{
    BulkContext,
    check_queue::{CheckQueue, compute_check_delays},
    pipeline::Completion,
    writer::WriteJob,
};

/// The most that a round authenticates, and that it checks, is about twice `verification_pool_us` of work.
const POOL_BYTES_PER_US: usize = 200;
/// The cost of a header's signature, in bytes of payments.
const HEADER_COST_BYTES: usize = 2 << 10;

/// With the time of its arrival.
pub(super) type ReceivedBatch = (VerificationJob, Instant);

struct AuthenticBatch {
    job: VerificationJob,
    received_at: Instant,
    batch: Arc<Batch>,
}

impl AuthenticBatch {
    fn get_check_cost(&self) -> usize {
        self.job.bytes.len() * usize::from(self.job.check.is_required())
    }
}

struct Arrivals {
    jobs: QueueReceiver<ReceivedBatch>,
    /// What `jobs` brought faster than it is authenticated. No sender's backlog delays another's batches.
    backlog: FairScheduler<PeerIndex, ReceivedBatch>,
    last_round_at: Instant,
}

impl Arrivals {
    /// Waits until a batch has arrived and `pool_time` has passed since the last round. Batches that arrive
    /// during that time wake no thread.
    fn wait_for_round(&mut self, pool_time: Duration, pool_bytes: usize) {
        if self.jobs.get_queued_bytes() < pool_bytes {
            std::thread::sleep(pool_time.saturating_sub(self.last_round_at.elapsed()));
        }
        if let Some(received) = self.jobs.pop_with_timeout(STOP_CHECK_INTERVAL) {
            self.add_job(received);
        }
    }

    fn add_job(&mut self, received: ReceivedBatch) {
        let (sender, cost) = (received.0.sender, compute_authentication_cost(&received.0));
        self.backlog.push_item(sender, cost as u64, received);
    }

    /// Returns a pool's worth of batches in fair order.
    fn take_jobs(&mut self, pool_bytes: usize) -> Vec<ReceivedBatch> {
        while let Some(received) = self.jobs.try_pop() {
            self.add_job(received);
        }
        if !self.backlog.is_empty() {
            self.last_round_at = Instant::now();
        }
        fill_pool(
            pool_bytes,
            || self.backlog.pop_item(),
            |(job, _)| compute_authentication_cost(job),
        )
    }
}

fn compute_authentication_cost(job: &VerificationJob) -> usize {
    job.bytes.len() + HEADER_COST_BYTES
}

/// Pops items until their cost exceeds `pool_bytes`.
fn fill_pool<T>(
    pool_bytes: usize,
    mut pop_item: impl FnMut() -> Option<T>,
    get_cost: impl Fn(&T) -> usize,
) -> Vec<T> {
    let (mut pool, mut cost) = (Vec::new(), 0);
    while cost <= pool_bytes
        && let Some(item) = pop_item()
    {
        cost += get_cost(&item);
        pool.push(item);
    }
    pool
}

/// What the threads of one queue share.
pub(super) struct Verifier {
    /// Held by the thread that runs the next round. The idle threads wait for this lock.
    arrivals: Mutex<Arrivals>,
    checks: Mutex<CheckQueue<AuthenticBatch>>,
    /// For each lane.
    check_delays: Vec<Duration>,
    pool_bytes: usize,
    writes: QueueSender<WriteJob>,
    completions: QueueSender<Completion>,
}

impl Verifier {
    pub fn new(
        context: &BulkContext,
        jobs: QueueReceiver<ReceivedBatch>,
        writes: QueueSender<WriteJob>,
        completions: QueueSender<Completion>,
    ) -> Self {
        let check_delays = match context.role.get_validator_index() {
            Some(validator) => compute_check_delays(&context.committee, validator, context.delta),
            None => vec![Duration::ZERO; context.committee.get_size()],
        };
        Self {
            arrivals: Mutex::new(Arrivals {
                jobs,
                backlog: FairScheduler::default(),
                last_round_at: Instant::now(),
            }),
            checks: Mutex::default(),
            check_delays,
            pool_bytes: POOL_BYTES_PER_US
                * context.config.verification_pool_us.clamp(500, 8_000) as usize,
            writes,
            completions,
        }
    }

    pub fn run_loop(&self, context: &BulkContext) -> Result<()> {
        let pool_time = Duration::from_micros(context.config.verification_pool_us);
        let mut guard = None;
        while !context.is_stopping() {
            // The lock's holder may be waiting for an arrival, so a thread never waits beside checks that it
            // may take. The last busy thread always may.
            let has_checks = self.checks.lock().has_item(Instant::now());
            if guard.is_none() {
                guard = if has_checks {
                    self.arrivals.try_lock()
                } else {
                    Some(self.arrivals.lock())
                };
            }
            let (mut jobs, mut has_more_jobs) = (Vec::new(), false);
            if let Some(arrivals) = &mut guard {
                // The waiting threads get the lock in turn, so each wait would delay a stop.
                if arrivals.backlog.is_empty()
                    && !self.checks.lock().has_item(Instant::now())
                    && !context.is_stopping()
                {
                    arrivals.wait_for_round(pool_time, self.pool_bytes);
                }
                jobs = arrivals.take_jobs(self.pool_bytes);
                has_more_jobs = !arrivals.backlog.is_empty();
            }
            if has_more_jobs {
                guard = None;
            }
            let unchecked = self.authenticate_jobs(context, jobs)?;

            let mut checks = self.checks.lock();
            for authentic in unchecked {
                let job = &authentic.job;
                let due_at = authentic.received_at + self.check_delays[job.id.lane];
                checks.push_item(due_at, job.sender, authentic.get_check_cost(), authentic);
            }
            let mut pool = checks.remove_deferred_items(|batch| !batch.job.check.is_required());
            // Finality may yet waive a deferred check. It needs the due ones, so no backlog of
            // arrivals may stop those.
            let now = Instant::now();
            pool.extend(fill_pool(
                self.pool_bytes,
                || checks.pop_item(now, !has_more_jobs),
                AuthenticBatch::get_check_cost,
            ));
            checks.busy_thread_count += 1;
            if checks.has_item(Instant::now()) {
                guard = None;
            }
            drop(checks);
            self.verify_pool(context, pool)?;
            self.checks.lock().busy_thread_count -= 1;
        }
        Ok(())
    }

    /// Returns the batches whose transactions remain to be checked.
    fn authenticate_jobs(
        &self,
        context: &BulkContext,
        jobs: Vec<ReceivedBatch>,
    ) -> Result<Vec<AuthenticBatch>> {
        let (jobs, arrival_times): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
        let batches = authenticate_batches(&context.committee, &jobs);
        let mut unchecked = Vec::new();
        for ((job, received_at), batch) in jobs.into_iter().zip(arrival_times).zip(batches) {
            let Some(batch) = batch.map(Arc::new) else {
                self.completions
                    .try_push(Input::Verified(job.token, Verdict::Malformed), 0)?;
                continue;
            };
            let authentic = AuthenticBatch {
                job,
                received_at,
                batch,
            };
            if authentic.job.stores_early {
                self.store_batch(&authentic)?;
            }
            if authentic.job.check.is_required() {
                unchecked.push(authentic);
            } else {
                self.report_verdict(context, &authentic, Verdict::Valid)?;
            }
        }
        Ok(unchecked)
    }

    fn verify_pool(&self, context: &BulkContext, pool: Vec<AuthenticBatch>) -> Result<()> {
        let (batches, waived): (Vec<_>, Vec<_>) =
            (pool.into_iter()).partition(|authentic| authentic.job.check.is_required());
        for authentic in &waived {
            self.report_verdict(context, authentic, Verdict::Valid)?;
        }
        let verdicts = check_transactions(
            &context.committee,
            batches.iter().map(|authentic| &*authentic.batch),
        );
        for (authentic, is_valid) in batches.iter().zip(verdicts) {
            let verdict = if is_valid {
                Verdict::Valid
            } else {
                Verdict::InvalidTransaction
            };
            self.report_verdict(context, authentic, verdict)?;
        }
        Ok(())
    }

    fn report_verdict(
        &self,
        context: &BulkContext,
        authentic: &AuthenticBatch,
        verdict: Verdict,
    ) -> Result<()> {
        if verdict == Verdict::Valid && !authentic.job.stores_early {
            self.store_batch(authentic)?;
        }
        context
            .status
            .stages
            .record_latency(Stage::Verification, authentic.received_at.elapsed());
        Ok(self
            .completions
            .try_push(Input::Verified(authentic.job.token, verdict), 0)?)
    }

    fn store_batch(&self, AuthenticBatch { job, batch, .. }: &AuthenticBatch) -> Result<()> {
        Ok(self
            .writes
            .try_push(WriteJob::Append(job.token, batch.clone()), job.bytes.len())?)
    }
}

/// Checks a batch that was found on disk at start-up.
pub(super) fn has_valid_transactions(context: &BulkContext, location: Location) -> bool {
    let bytes = context.log.get_batch_reader().read_batch(location);
    let batch = bytes.ok().and_then(|bytes| Batch::decode(bytes).ok());
    let is_valid = check_transactions(&context.committee, batch.iter()) == [true];
    if !is_valid {
        tracing::warn!(
            ?location,
            "ignoring a stored batch that is unreadable or has an invalid transaction"
        );
    }
    is_valid
}

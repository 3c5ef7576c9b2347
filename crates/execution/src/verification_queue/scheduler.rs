//! Decides which work a `verify` thread takes, and how many threads run. It has no lock and no clock.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use vatrena_types::Batch;

use super::early_checks::EarlyChecks;

/// Under a backlog a thread verifies up to this many jobs together, which saves a tenth.
const MAX_POOLED_JOB_COUNT: usize = 4;
/// A host is starved if work takes this much longer than its CPU time.
const MIN_STARVED_SLOWDOWN: f64 = 1.5;
/// The slowdown is averaged over about this much CPU time.
const SLOWDOWN_CPU_TIME: Duration = Duration::from_millis(300);
/// A starved host runs one thread, and one more for each this many waiting jobs: 80 ms at 150,000 payments a second.
const JOB_COUNT_PER_STARVED_THREAD: usize = 6;
/// Once a job has waited this long, all threads may run. So the limit delays no job by much more, however small the jobs are.
const MAX_STARVED_WAIT: Duration = Duration::from_millis(200);
/// A round with a forgery is wasted, since it does not tell which batch has it. So the next one waits this long.
const FORGERY_PAUSE: Duration = Duration::from_secs(10);

pub enum Work<Job> {
    Ordered(Vec<Job>),
    Early(Vec<Arc<Batch>>),
}

pub struct Scheduler<Job> {
    thread_count: usize,
    spares_starved_host: bool,
    /// Each with the time at which it was pushed.
    jobs: VecDeque<(Duration, Job)>,
    pub early_checks: EarlyChecks,
    pub checks_early: bool,
    early_pause_end: Duration,
    /// The threads that are about to call [`Self::take_work`].
    seeking_count: usize,
    working_count: usize,
    /// The elapsed time of recent work, divided by its CPU time.
    slowdown: f64,
}

impl<Job> Scheduler<Job> {
    pub fn new(thread_count: usize, spares_starved_host: bool) -> Self {
        Self {
            thread_count,
            spares_starved_host,
            jobs: VecDeque::new(),
            early_checks: EarlyChecks::default(),
            checks_early: false,
            early_pause_end: Duration::ZERO,
            seeking_count: 0,
            working_count: 0,
            slowdown: 1.0,
        }
    }

    pub fn is_starved(&self) -> bool {
        self.spares_starved_host && self.slowdown >= MIN_STARVED_SLOWDOWN
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.seeking_count + self.working_count == 0
    }

    pub fn offer_batches(&mut self, now: Duration, batches: &[Arc<Batch>]) {
        if self.checks_early && now >= self.early_pause_end {
            (batches.iter()).for_each(|batch| self.early_checks.add_batch(batch));
        }
    }

    pub fn push_job(&mut self, now: Duration, job: Job) {
        self.jobs.push_back((now, job));
    }

    pub fn clear_jobs(&mut self) {
        self.jobs.clear();
        self.checks_early = false;
    }

    /// Returns how many idle threads must wake up. Each then calls [`Self::take_work`] until that returns `None`.
    pub fn start_threads(&mut self, now: Duration) -> usize {
        let work_count = self.jobs.len().max(self.is_early_round_due().into());
        let free_count = self
            .get_thread_limit(now)
            .saturating_sub(self.working_count);
        let started_count = work_count
            .min(free_count)
            .saturating_sub(self.seeking_count);
        self.seeking_count += started_count;
        started_count
    }

    /// After `None` the calling thread is idle. Otherwise it calls [`Self::finish_work`].
    pub fn take_work(&mut self, now: Duration) -> Option<Work<Job>> {
        self.seeking_count -= 1;
        let thread_limit = self.get_thread_limit(now);
        let work = if self.working_count >= thread_limit {
            return None;
        } else if !self.jobs.is_empty() {
            let job_count = (self.jobs.len().div_ceil(thread_limit)).min(MAX_POOLED_JOB_COUNT);
            Work::Ordered(self.jobs.drain(..job_count).map(|(_, job)| job).collect())
        } else if self.is_early_round_due() {
            Work::Early(self.early_checks.take_round())
        } else {
            return None;
        };
        self.working_count += 1;
        Some(work)
    }

    pub fn finish_work(&mut self, elapsed: Duration, cpu_time: Duration) {
        self.working_count -= 1;
        self.seeking_count += 1;
        // The average is weighted with CPU time, so that a job without signatures counts for nothing.
        let averaged_time = SLOWDOWN_CPU_TIME + cpu_time;
        self.slowdown =
            (SLOWDOWN_CPU_TIME.mul_f64(self.slowdown) + elapsed).div_duration_f64(averaged_time);
    }

    pub fn finish_early_round(&mut self, now: Duration, is_valid: bool) {
        self.early_checks.finish_round(is_valid);
        if !is_valid {
            self.early_pause_end = now + FORGERY_PAUSE;
        }
    }

    fn is_early_round_due(&self) -> bool {
        self.checks_early && self.early_checks.is_round_due()
    }

    fn get_thread_limit(&self, now: Duration) -> usize {
        let is_overdue =
            (self.jobs.front()).is_some_and(|&(pushed_at, _)| pushed_at + MAX_STARVED_WAIT <= now);
        match self.is_starved() && !is_overdue {
            true => (1 + self.jobs.len() / JOB_COUNT_PER_STARVED_THREAD).min(self.thread_count),
            false => self.thread_count,
        }
    }
}

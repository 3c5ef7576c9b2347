//! The work of the `verify` threads, and how many of them run.
//!
//! The *jobs* of ordered batches go first. While there is none, one thread verifies stored batches before a block
//! orders them. That takes their check off the path of a settlement, and spreads it evenly over time.
//!
//! A *starved* host gets fewer cores from its hypervisor than it has, and its busy cores share them equally, whatever
//! the threads' priorities. Every thread that verifies then slows those that acknowledge and vote. So on such a host
//! only as many run as the backlog needs. `journal/wake-ups.md` has the measurements.

mod early_checks;
mod scheduler;
#[cfg(test)]
mod tests;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use vatrena_types::Batch;

use self::scheduler::Scheduler;
pub(crate) use self::scheduler::Work;
use crate::signatures::Job;

/// These verify faster than the executor executes, even without AVX-512 IFMA.
const MAX_THREAD_COUNT: usize = 24;

pub struct VerificationQueue {
    thread_count: usize,
    origin: Instant,
    state: Mutex<State>,
    permit_added: Condvar,
    early_round_ended: Condvar,
}

struct State {
    scheduler: Scheduler<Job>,
    /// The threads that the scheduler has started, and that have not woken up yet.
    permit_count: usize,
    is_closed: bool,
}

impl VerificationQueue {
    /// Unless `spares_starved_host`, every job gets a thread while one is idle.
    pub fn new(spares_starved_host: bool) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.min(MAX_THREAD_COUNT);
        Self {
            thread_count,
            origin: Instant::now(),
            state: Mutex::new(State {
                scheduler: Scheduler::new(thread_count, spares_starved_host),
                permit_count: 0,
                is_closed: false,
            }),
            permit_added: Condvar::new(),
            early_round_ended: Condvar::new(),
        }
    }

    /// Offers stored batches for an early check. It never waits for one.
    pub fn offer_batches(&self, batches: &[Arc<Batch>]) {
        self.update_scheduler(|scheduler, now| scheduler.offer_batches(now, batches));
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    pub(crate) fn is_starved(&self) -> bool {
        self.state.lock().scheduler.is_starved()
    }

    /// Whether [`Self::offer_batches`] has any effect.
    pub(crate) fn set_checks_early(&self, checks_early: bool) {
        self.state.lock().scheduler.checks_early = checks_early;
    }

    /// Records that execution has read `batches`, and returns for each whether an early check has found it valid.
    /// If one is running with any of them, it waits for that, which takes less time than to repeat it.
    pub(crate) fn claim_batches(&self, batches: &[Arc<Batch>]) -> Vec<bool> {
        let ids = Vec::from_iter(batches.iter().map(|batch| batch.get_id()));
        let mut state = self.state.lock();
        state.scheduler.early_checks.mark_read(&ids);
        self.early_round_ended.wait_while(&mut state, |state| {
            !state.is_closed && (ids.iter()).any(|id| state.scheduler.early_checks.is_in_round(id))
        });
        let early_checks = &mut state.scheduler.early_checks;
        ids.iter()
            .map(|id| early_checks.take_validity(id))
            .collect()
    }

    pub(crate) fn push_job(&self, job: Job) {
        self.update_scheduler(|scheduler, now| scheduler.push_job(now, job));
    }

    #[cfg(test)]
    pub(crate) fn is_idle(&self) -> bool {
        self.state.lock().scheduler.is_idle()
    }

    /// Ends the threads, and drops the jobs that wait.
    pub(crate) fn close_queue(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.scheduler.clear_jobs();
        self.permit_added.notify_all();
        self.early_round_ended.notify_all();
    }

    /// Runs a `verify` thread until the queue is closed or `perform_work` fails. That returns whether the signatures of
    /// an early round are all valid.
    pub(crate) fn run_thread(
        &self,
        perform_work: impl Fn(Work<Job>) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        while self.wait_for_permit() {
            while let Some(work) = self.update_scheduler(Scheduler::take_work) {
                let is_early = matches!(work, Work::Early(_));
                let (start, start_cpu_time) =
                    (Instant::now(), vatrena_runtime::get_thread_cpu_time());
                let is_valid = perform_work(work).inspect_err(|_| self.close_queue())?;
                let cpu_time = vatrena_runtime::get_thread_cpu_time() - start_cpu_time;
                let (elapsed, now) = (start.elapsed(), self.origin.elapsed());
                let scheduler = &mut self.state.lock().scheduler;
                scheduler.finish_work(elapsed, cpu_time);
                if is_early {
                    scheduler.finish_early_round(now, is_valid);
                    self.early_round_ended.notify_all();
                }
            }
        }
        Ok(())
    }

    /// Returns false once the queue is closed.
    fn wait_for_permit(&self) -> bool {
        let mut state = self.state.lock();
        (self.permit_added).wait_while(&mut state, |state| {
            state.permit_count == 0 && !state.is_closed
        });
        state.permit_count = state.permit_count.saturating_sub(1);
        !state.is_closed
    }

    /// Wakes the threads that the scheduler needs after `update`, which gets the current time.
    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler<Job>, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let now = self.origin.elapsed();
        let result = update(&mut state.scheduler, now);
        let started_count = state.scheduler.start_threads(now);
        state.permit_count += started_count;
        drop(state);
        (0..started_count).for_each(|_| _ = self.permit_added.notify_one());
        result
    }
}

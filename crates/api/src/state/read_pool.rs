//! The threads that run reads. They take turns among members and, within a member, among
//! credentials, and together they use a fixed share of the CPU, so that reads never starve payments.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use tonic::Status;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_proto::MAX_READ_QUEUE_DELAY;
use vatrena_runtime::STOP_CHECK_INTERVAL;

use crate::access::principal::Principal;

/// Reads get this fraction of the cores. The shards, which also handle payments, count as two cores
/// each at most, so that reads cannot fill them on a larger machine.
const CPU_SHARE_DIVISOR: u64 = 4;
const CPU_BURST_DURATION: Duration = Duration::from_millis(250);
/// Estimates of what a read costs its shard: per call, and per byte that it encrypts and sends.
const CALL_COST_NS: u64 = 50_000;
const BYTE_COST_NS: u64 = 1;
/// A call is refused while its credential has this many queued, or one for [`MAX_READ_QUEUE_DELAY`].
const MAX_CREDENTIAL_JOBS: usize = 4_096;

struct Job<C> {
    queued_at: Instant,
    run: Box<dyn FnOnce(&C) + Send>,
}

/// Non-empty queues that take turns.
struct Rotation<Queue> {
    queues: HashMap<u64, Queue>,
    order: VecDeque<u64>,
}

impl<Queue> Default for Rotation<Queue> {
    fn default() -> Self {
        Self {
            queues: HashMap::new(),
            order: VecDeque::new(),
        }
    }
}

impl<Queue: Default> Rotation<Queue> {
    /// The caller adds an item to the returned queue.
    fn open_queue(&mut self, key: u64) -> &mut Queue {
        self.queues.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Queue::default()
        })
    }

    /// `pop_item` returns an item of the next queue, and whether that queue is then empty.
    fn take_turn<T>(
        &mut self,
        pop_item: impl FnOnce(&mut Queue) -> Option<(T, bool)>,
    ) -> Option<(T, bool)> {
        let key = self.order.pop_front()?;
        let (item, is_empty) = pop_item(self.queues.get_mut(&key)?)?;
        if is_empty {
            self.queues.remove(&key);
        } else {
            self.order.push_back(key);
        }
        Some((item, self.order.is_empty()))
    }
}

struct PoolState<C> {
    members: Rotation<Rotation<VecDeque<Job<C>>>>,
    /// In nanoseconds of CPU time.
    cpu_limiter: RateLimiter,
    is_stopped: bool,
}

impl<C> PoolState<C> {
    fn push_job(&mut self, principal: &Principal, job: Job<C>) {
        let credentials = self.members.open_queue(principal.member.index.into());
        credentials.open_queue(principal.id).push_back(job);
    }

    fn pop_job(&mut self) -> Option<Job<C>> {
        let pop_first = |jobs: &mut VecDeque<Job<C>>| Some((jobs.pop_front()?, jobs.is_empty()));
        let turn = self
            .members
            .take_turn(|credentials| credentials.take_turn(pop_first));
        turn.map(|(job, _)| job)
    }

    fn check_capacity(&self, principal: &Principal, now: Instant) -> Result<(), Status> {
        let credentials = self.members.queues.get(&principal.member.index.into());
        let Some(jobs) = credentials.and_then(|credentials| credentials.queues.get(&principal.id))
        else {
            return Ok(());
        };
        let delay = jobs
            .front()
            .map_or(Duration::ZERO, |job| now - job.queued_at);
        if jobs.len() >= MAX_CREDENTIAL_JOBS || delay > MAX_READ_QUEUE_DELAY {
            return Err(Status::resource_exhausted(format!(
                "{} reads of the credential are queued, the first for {delay:.1?}",
                jobs.len()
            )));
        }
        Ok(())
    }
}

/// Each read gets a reference to `C`, the state of the API.
pub(crate) struct ReadPool<C> {
    origin: Instant,
    state: Mutex<PoolState<C>>,
    job_added: Condvar,
}

impl<C> ReadPool<C> {
    pub fn new(shard_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let core_count = core_count.min(2 * shard_count) as u64;
        let rate = core_count * 1_000_000_000 / CPU_SHARE_DIVISOR;
        Self {
            origin: Instant::now(),
            state: Mutex::new(PoolState {
                members: Rotation::default(),
                is_stopped: false,
                cpu_limiter: RateLimiter::new(RateLimit::with_burst_duration(
                    rate,
                    CPU_BURST_DURATION,
                )),
            }),
            job_added: Condvar::new(),
        }
    }

    /// Fails if the principal has more reads queued than the pool will soon run.
    pub fn check_capacity(&self, principal: &Principal) -> Result<(), Status> {
        self.state.lock().check_capacity(principal, Instant::now())
    }

    /// Runs `read`, which may block, in the principal's turn. Dropping the future cancels it.
    pub async fn run_read<T: Send + 'static>(
        &self,
        principal: &Arc<Principal>,
        read: impl FnOnce(&C, &Principal) -> Result<T, Status> + Send + 'static,
    ) -> Result<T, Status> {
        let (sender, receiver) = oneshot::channel();
        let reader = principal.clone();
        let job = Job {
            queued_at: Instant::now(),
            run: Box::new(move |context| {
                if !sender.is_closed() {
                    _ = sender.send(read(context, &reader));
                }
            }),
        };
        self.state.lock().push_job(principal, job);
        self.job_added.notify_one();
        let result = receiver.await;
        result.map_err(|_| Status::unavailable("the node is stopping"))?
    }

    /// Charges the cost of sending a response of `size_bytes`.
    pub fn charge_response(&self, size_bytes: usize) {
        self.charge_time(size_bytes as u64 * BYTE_COST_NS);
    }

    fn charge_time(&self, cpu_time_ns: u64) {
        let now = self.origin.elapsed();
        self.state
            .lock()
            .cpu_limiter
            .consume_tokens(now, cpu_time_ns);
    }

    /// Returns `None` after a wait.
    fn take_job(&self) -> Option<Job<C>> {
        let mut state = self.state.lock();
        let delay = state
            .cpu_limiter
            .get_ready_time(1)
            .saturating_sub(self.origin.elapsed());
        if !delay.is_zero() {
            drop(state);
            std::thread::sleep(delay.min(STOP_CHECK_INTERVAL));
            return None;
        }
        let job = state.pop_job();
        if job.is_none() && !state.is_stopped {
            self.job_added.wait(&mut state);
        }
        job
    }

    /// Runs the next read, or returns after a wait, so that the caller checks for a stop.
    pub fn run_next_read(&self, context: &C) {
        if let Some(job) = self.take_job() {
            let started_at_ns = get_thread_cpu_time_ns();
            (job.run)(context);
            self.charge_time(get_thread_cpu_time_ns() - started_at_ns + CALL_COST_NS);
        }
    }

    /// Wakes the idle threads, which have no timeout, once the node is stopping.
    pub fn wake_for_stop(&self) {
        self.state.lock().is_stopped = true;
        self.job_added.notify_all();
    }
}

fn get_thread_cpu_time_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;
    use crate::access::principals::Principals;

    #[test]
    fn a_backlog_is_refused_and_delays_no_other_credential() {
        let principals = Principals::new(TestNetwork::new(1).genesis.into());
        let [heavy, light] = [(); 2].map(|()| principals.create_anonymous());
        let (pool, now) = (ReadPool::<()>::new(1), Instant::now());
        let mut state = pool.state.lock();
        let create_job = |queued_at| Job {
            queued_at,
            run: Box::new(|_| {}),
        };
        state.push_job(&heavy, create_job(now));
        assert!(
            state
                .check_capacity(&heavy, now + 2 * MAX_READ_QUEUE_DELAY)
                .is_err()
        );
        let mut queued_count = 1;
        while state.check_capacity(&heavy, now).is_ok() {
            state.push_job(&heavy, create_job(now));
            queued_count += 1;
        }
        assert_eq!(queued_count, MAX_CREDENTIAL_JOBS);
        assert!(state.check_capacity(&light, now).is_ok());
        let light_queued_at = now + Duration::from_millis(1);
        state.push_job(&light, create_job(light_queued_at));
        let jobs: Vec<_> = std::iter::from_fn(|| state.pop_job()).collect();
        assert_eq!(
            (jobs.len(), jobs[1].queued_at),
            (queued_count + 1, light_queued_at)
        );
    }
}

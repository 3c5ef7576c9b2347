//! The threads that run reads. They take turns among members and, within a member, among
//! credentials, and together they use a fixed share of the CPU, so that reads never starve payments.
//!
//! A read that turns out to need the object store is repeated on threads of its own, so it delays only such reads.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use tonic::Status;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_proto::MAX_READ_QUEUE_DELAY;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::try_read_locally;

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

/// A group of threads, and its queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadTier {
    /// Never waits for the object store.
    Local,
    Store,
}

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

struct JobQueue<C> {
    members: Rotation<Rotation<VecDeque<Job<C>>>>,
}

struct PoolState<C> {
    /// By [`ReadTier`].
    queues: [JobQueue<C>; 2],
    /// In nanoseconds of CPU time.
    cpu_limiter: RateLimiter,
    is_stopped: bool,
}

impl<C> JobQueue<C> {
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

    fn check_capacity(
        &self,
        principal: &Principal,
        now: Instant,
        max_delay: Duration,
    ) -> Result<(), Status> {
        let credentials = self.members.queues.get(&principal.member.index.into());
        let Some(jobs) = credentials.and_then(|credentials| credentials.queues.get(&principal.id))
        else {
            return Ok(());
        };
        let delay = jobs
            .front()
            .map_or(Duration::ZERO, |job| now - job.queued_at);
        if jobs.len() >= MAX_CREDENTIAL_JOBS || delay > max_delay {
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
    /// By [`ReadTier`].
    job_added: [Condvar; 2],
}

impl<C> ReadPool<C> {
    pub fn new(shard_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let core_count = core_count.min(2 * shard_count) as u64;
        let rate = core_count * 1_000_000_000 / CPU_SHARE_DIVISOR;
        Self {
            origin: Instant::now(),
            state: Mutex::new(PoolState {
                queues: std::array::from_fn(|_| JobQueue {
                    members: Rotation::default(),
                }),
                is_stopped: false,
                cpu_limiter: RateLimiter::new(RateLimit::with_burst_duration(
                    rate,
                    CPU_BURST_DURATION,
                )),
            }),
            job_added: Default::default(),
        }
    }

    /// Fails if the principal has more reads queued than the pool will soon run.
    pub fn check_capacity(&self, principal: &Principal) -> Result<(), Status> {
        let queue = &self.state.lock().queues[ReadTier::Local as usize];
        queue.check_capacity(principal, Instant::now(), MAX_READ_QUEUE_DELAY)
    }

    /// Runs `read`, which may block, in the principal's turn. If it needs the object store, its result is discarded
    /// and it runs again. Dropping the future cancels it.
    pub async fn run_read<T: Send + 'static>(
        &self,
        principal: &Arc<Principal>,
        read: impl FnOnce(&C, &Principal) -> Result<T, Status> + Clone + Send + 'static,
    ) -> Result<T, Status> {
        let read_locally = move |context: &C, principal: &Principal| {
            let attempt = read.clone();
            try_read_locally(|| attempt(context, principal)).ok_or(read)
        };
        let read = match self
            .run_job(ReadTier::Local, principal, read_locally)
            .await?
        {
            Ok(result) => return result,
            Err(read) => read,
        };
        // A refusal after some delay would end the streams that a slow store can still serve.
        let (now, tier) = (Instant::now(), ReadTier::Store);
        self.state.lock().queues[tier as usize].check_capacity(principal, now, Duration::MAX)?;
        self.run_job(tier, principal, read).await?
    }

    async fn run_job<T: Send + 'static>(
        &self,
        tier: ReadTier,
        principal: &Arc<Principal>,
        read: impl FnOnce(&C, &Principal) -> T + Send + 'static,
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
        self.state.lock().queues[tier as usize].push_job(principal, job);
        self.job_added[tier as usize].notify_one();
        let result = receiver.await;
        result.map_err(|_| Status::unavailable("the node is stopping"))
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
    fn take_job(&self, tier: ReadTier) -> Option<Job<C>> {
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
        let job = state.queues[tier as usize].pop_job();
        if job.is_none() && !state.is_stopped {
            self.job_added[tier as usize].wait(&mut state);
        }
        job
    }

    /// Runs the next read, or returns after a wait, so that the caller checks for a stop.
    pub fn run_next_read(&self, tier: ReadTier, context: &C) {
        if let Some(job) = self.take_job(tier) {
            let started_at_ns = get_thread_cpu_time_ns();
            (job.run)(context);
            self.charge_time(get_thread_cpu_time_ns() - started_at_ns + CALL_COST_NS);
        }
    }

    /// Wakes the idle threads, which have no timeout, once the node is stopping.
    pub fn wake_for_stop(&self) {
        self.state.lock().is_stopped = true;
        for condition in &self.job_added {
            condition.notify_all();
        }
    }
}

fn get_thread_cpu_time_ns() -> u64 {
    vatrena_runtime::get_thread_cpu_time().as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use vatrena_storage::FinalizedLog;
    use vatrena_testkit::{MemoryStore, create_restored_log, wait_until};
    use vatrena_types::{Height, testing::TestNetwork};

    use super::*;
    use crate::access::principals::Principals;

    #[tokio::test(flavor = "multi_thread")]
    async fn reads_that_wait_for_the_store_delay_no_other_read() {
        let (network, store) = (TestNetwork::new(1), Arc::<MemoryStore>::default());
        let (log, [local_block, ..]) = create_restored_log(&network, &store);
        log.get_block_store().put_block(&local_block).unwrap();
        let log = Arc::new(log);
        let principal = Principals::new(network.genesis.into()).create_anonymous();
        let pool = Arc::new(ReadPool::<FinalizedLog>::new(1));
        let threads = [ReadTier::Local, ReadTier::Store].map(|tier| {
            let (pool, log) = (pool.clone(), log.clone());
            let run_reads = move || {
                while !pool.state.lock().is_stopped {
                    pool.run_next_read(tier, &log);
                }
            };
            vatrena_runtime::spawn_thread("reader", run_reads).unwrap()
        });
        let start_read = |height| {
            let (pool, principal) = (pool.clone(), principal.clone());
            let has_block =
                move |log: &FinalizedLog, _: &_| Ok(log.get_block(height).unwrap().is_some());
            tokio::spawn(async move { pool.run_read(&principal, has_block).await.unwrap() })
        };

        let (evicted_reads, local_read) = {
            // Each read of the store blocks while this guard exists.
            let _objects = store.objects.lock();
            store.call_count.store(0, Relaxed);
            let evicted_reads = [Height(1); 8].map(start_read);
            wait_until("the store is read", || store.call_count.load(Relaxed) > 0);
            let local_read = start_read(Height(2));
            wait_until("the local read ends", || local_read.is_finished());
            (evicted_reads, local_read)
        };
        for read in evicted_reads.into_iter().chain([local_read]) {
            assert!(read.await.unwrap());
        }
        pool.wake_for_stop();
        threads
            .into_iter()
            .for_each(|thread| thread.join().unwrap());
    }

    #[test]
    fn a_backlog_is_refused_and_delays_no_other_credential() {
        let principals = Principals::new(TestNetwork::new(1).genesis.into());
        let [heavy, light] = [(); 2].map(|()| principals.create_anonymous());
        let (pool, now) = (ReadPool::<()>::new(1), Instant::now());
        let state = &mut pool.state.lock().queues[ReadTier::Local as usize];
        let create_job = |queued_at| Job {
            queued_at,
            run: Box::new(|_| {}),
        };
        state.push_job(&heavy, create_job(now));
        assert!(
            state
                .check_capacity(&heavy, now + 2 * MAX_READ_QUEUE_DELAY, MAX_READ_QUEUE_DELAY)
                .is_err()
        );
        let mut queued_count = 1;
        while state
            .check_capacity(&heavy, now, MAX_READ_QUEUE_DELAY)
            .is_ok()
        {
            state.push_job(&heavy, create_job(now));
            queued_count += 1;
        }
        assert_eq!(queued_count, MAX_CREDENTIAL_JOBS);
        assert!(
            state
                .check_capacity(&light, now, MAX_READ_QUEUE_DELAY)
                .is_ok()
        );
        let light_queued_at = now + Duration::from_millis(1);
        state.push_job(&light, create_job(light_queued_at));
        let jobs: Vec<_> = std::iter::from_fn(|| state.pop_job()).collect();
        assert_eq!(
            (jobs.len(), jobs[1].queued_at),
            (queued_count + 1, light_queued_at)
        );
    }
}

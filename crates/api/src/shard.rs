//! A *shard* is an `api-N` thread: a single-threaded runtime that owns a share of the connections.
//!
//! A wake-up costs more CPU time than a submission does, and a submission waits for its batch anyway. So while they
//! are frequent, a shard pauses without watching its sockets, and reads them once per interval. Answers to payments end
//! a pause, and there is none while the shard serves reads or a connection has unsent output.
//! `journal/wake-ups.md` has the measurements.

use std::{
    cell::RefCell,
    io,
    sync::OnceLock,
    thread::{self, Thread},
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Handle, Runtime};

/// The rate of submissions is measured over this many intervals.
const WINDOW_INTERVAL_COUNT: u32 = 32;
/// A pause during which nothing arrives is an extra wake-up, so pauses gain only above 1.5 submissions per interval.
const MIN_WINDOW_SUBMISSION_COUNT: u32 = WINDOW_INTERVAL_COUNT * 3 / 2;
/// Covers a read from its request to its answer, and the next request of a nearby client that waits for that.
const SUSPENSION_DURATION: Duration = Duration::from_millis(20);

thread_local! {
    /// `None` unless this thread is a shard that may pause.
    static PACER: RefCell<Option<Pacer>> = const { RefCell::new(None) };
}

/// The other threads' end of a shard.
pub(crate) struct Shard {
    handle: Handle,
    thread: OnceLock<Thread>,
}

impl Shard {
    /// Returns the shard, and the runtime to pass to [`Self::run_until`].
    pub fn new() -> io::Result<(Self, Runtime)> {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_all().on_thread_park(pause_shard).build()?;
        let (handle, thread) = (runtime.handle().clone(), OnceLock::new());
        Ok((Self { handle, thread }, runtime))
    }

    /// Runs the shard on the calling thread until `stop` completes. Its pauses end at the multiples of `interval` after
    /// `origin`. With one origin, all shards pass their submissions on at the same moments, so a batch has all of them.
    pub fn run_until(
        &self,
        runtime: &Runtime,
        (origin, interval): (Instant, Duration),
        stop: impl Future<Output = ()>,
    ) {
        self.thread.get_or_init(thread::current);
        PACER.set((!interval.is_zero()).then(|| Pacer::new(origin, interval)));
        runtime.block_on(stop);
    }

    /// Starts `task` at once, even during a pause.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.handle.spawn(task);
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }
}

/// Counts a submission that the calling shard has read.
pub(crate) fn count_submission() {
    update_pacer(|pacer| pacer.submission_count = pacer.submission_count.saturating_add(1));
}

/// Returns the mean time that the pauses of the calling shard add to the wait of a submission for its batch: half an
/// interval before it is read, and half an interval before the next occasion to seal.
pub(crate) fn get_pause_delay() -> Duration {
    let get_delay = |pacer: &mut Pacer| pacer.interval * u32::from(pacer.are_submissions_frequent);
    update_pacer(get_delay).unwrap_or_default()
}

/// Has the calling shard react to every event at once, for a while.
pub(crate) fn suspend_pauses() {
    update_pacer(|pacer| pacer.suspend_pauses(Instant::now()));
}

/// The runtime calls it when it has no task to run, before it waits for events.
fn pause_shard() {
    if let Some(pause) = update_pacer(|pacer| pacer.plan_pause(Instant::now())).flatten() {
        thread::park_timeout(pause);
    }
}

fn update_pacer<T>(update: impl FnOnce(&mut Pacer) -> T) -> Option<T> {
    PACER.with_borrow_mut(|pacer| pacer.as_mut().map(update))
}

/// Decides when a shard pauses.
struct Pacer {
    origin: Instant,
    interval: Duration,
    window_start: Instant,
    /// Since `window_start`.
    submission_count: u32,
    /// In the previous window.
    are_submissions_frequent: bool,
    suspension_end: Instant,
}

impl Pacer {
    fn new(origin: Instant, interval: Duration) -> Self {
        Self {
            origin,
            interval,
            window_start: origin,
            submission_count: 0,
            are_submissions_frequent: false,
            suspension_end: origin,
        }
    }

    fn suspend_pauses(&mut self, now: Instant) {
        self.suspension_end = now + SUSPENSION_DURATION;
    }

    /// Returns the time until the end of the current interval, if the shard should pause.
    fn plan_pause(&mut self, now: Instant) -> Option<Duration> {
        let (elapsed, window) = (
            now - self.window_start,
            self.interval * WINDOW_INTERVAL_COUNT,
        );
        if elapsed >= window {
            let min_count =
                f64::from(MIN_WINDOW_SUBMISSION_COUNT) * elapsed.div_duration_f64(window);
            self.are_submissions_frequent = f64::from(self.submission_count) >= min_count;
            (self.window_start, self.submission_count) = (now, 0);
        }
        let phase_ns = (now - self.origin).as_nanos() % self.interval.as_nanos();
        (self.are_submissions_frequent && now >= self.suspension_end)
            .then(|| self.interval - Duration::from_nanos_u128(phase_ns))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(4);

    /// Returns a pacer that has had `submission_count` in its first 129 ms, and the end of that time.
    fn create_pacer(submission_count: u32) -> (Pacer, Instant) {
        let mut pacer = Pacer::new(Instant::now(), INTERVAL);
        pacer.submission_count = submission_count;
        let now = pacer.origin + Duration::from_millis(129);
        (pacer, now)
    }

    #[test]
    fn a_shard_pauses_until_the_end_of_the_interval_only_while_submissions_are_frequent() {
        let (mut pacer, now) = create_pacer(48);
        assert_eq!(pacer.plan_pause(now), None);

        let (mut pacer, now) = create_pacer(49);
        assert_eq!(pacer.plan_pause(now), Some(Duration::from_millis(3)));
        assert_eq!(
            pacer.plan_pause(now + Duration::from_millis(3)),
            Some(INTERVAL)
        );
        // These are spread over a long window.
        pacer.submission_count = 1_000;
        assert_eq!(pacer.plan_pause(now + Duration::from_secs(10)), None);
    }

    #[test]
    fn pauses_resume_after_their_suspension() {
        let (mut pacer, now) = create_pacer(1_000);
        pacer.suspend_pauses(now);
        assert_eq!(pacer.plan_pause(now + SUSPENSION_DURATION / 2), None);
        assert!(pacer.plan_pause(now + SUSPENSION_DURATION).is_some());
    }

    #[test]
    fn a_task_from_another_thread_ends_a_pause() {
        let (shard, runtime) = Shard::new().unwrap();
        let (shard, (sender, receiver)) = (Arc::new(shard), mpsc::channel());
        let own_shard = shard.clone();
        // The thread never ends, so that a failure does not wait for it.
        thread::spawn(move || {
            let schedule = (Instant::now(), Duration::from_secs(3_600));
            own_shard.run_until(&runtime, schedule, async {
                update_pacer(|pacer| pacer.are_submissions_frequent = true);
                std::future::pending().await
            });
        });
        for index in 0..1_000 {
            let sender = sender.clone();
            shard.spawn_task(async move { sender.send(index).unwrap() });
            assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(index));
        }
    }
}

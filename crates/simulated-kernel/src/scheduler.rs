//! Virtual time, threads and futexes.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::RangeInclusive,
    time::Duration,
};

use rand::RngExt as _;
use rustix::io::Errno;

use crate::{
    Kernel, ProcessId,
    tcp::Segment,
    trap::{Address, Call, Frame, Registers},
};

/// What each system call and each reading of a clock takes, so that a loop that polls a clock ends.
const CALL_DURATION: Duration = Duration::from_nanos(100);
/// The monotonic clocks start here, so that a program can subtract from them.
const INITIAL_UPTIME: Duration = Duration::from_secs(1_000_000);
const WAKE_DELAYS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_micros(100);
/// The delay of a thread that is preempted, or that finds no idle core when it wakes.
const PREEMPTION_DELAYS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_millis(3);
const PREEMPTION_PROBABILITY: f64 = 0.01;

pub(crate) type ThreadId = u32;
/// The time of an event, and its rank among those of that time.
type EventKey = (Duration, u64);

pub(crate) enum Event {
    Resume(ThreadId),
    Deliver(Segment),
}

/// What a system call does next.
pub(crate) enum Outcome {
    Return(u64),
    /// The thread resumes at this time, or when it is woken.
    Suspend(Continuation, Option<Duration>),
}

/// What a thread does when it resumes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Continuation {
    Return(u64),
    /// The wait for this futex has timed out.
    LeaveFutex(Address),
    /// The wait for readiness is repeated, with this deadline.
    Poll(Call, Option<Duration>),
    AccessDisk(Call),
}

struct Thread {
    process: ProcessId,
    name: String,
    registers: Registers,
    /// `None` while the thread runs.
    continuation: Option<Continuation>,
    resumption: Option<EventKey>,
    /// The futex that is cleared when the thread exits.
    exit_futex: Address,
    stalled_until: Duration,
}

pub(crate) struct Scheduler {
    threads: BTreeMap<ThreadId, Box<Thread>>,
    last_thread: ThreadId,
    pub current_thread: ThreadId,
    pub current_process: ProcessId,
    /// The process of the next new thread, instead of its parent's.
    pub starting_process: Option<ProcessId>,
    events: BTreeMap<EventKey, Event>,
    event_count: u64,
    cycle_count: u64,
    futex_waiters: BTreeMap<Address, VecDeque<ThreadId>>,
}

impl Thread {
    fn new(process: ProcessId, registers: Registers, exit_futex: Address) -> Box<Self> {
        Box::new(Self {
            process,
            name: "main".to_owned(),
            registers,
            continuation: None,
            resumption: None,
            exit_futex,
            stalled_until: Duration::ZERO,
        })
    }
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            threads: [(
                1,
                Thread::new(ProcessId(0), Registers::default(), Address(0)),
            )]
            .into(),
            last_thread: 1,
            current_thread: 1,
            current_process: ProcessId(0),
            starting_process: None,
            events: BTreeMap::new(),
            event_count: 0,
            cycle_count: 0,
            futex_waiters: BTreeMap::new(),
        }
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) -> EventKey {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
        (time, self.event_count)
    }

    fn get_thread(&mut self, thread: ThreadId) -> &mut Thread {
        self.threads.get_mut(&thread).expect("the thread is alive")
    }

    /// Replaces the time at which `thread` resumes.
    fn schedule_thread(&mut self, thread: ThreadId, time: Duration) {
        let key = self.schedule_event(time, Event::Resume(thread));
        if let Some(previous_key) = self.get_thread(thread).resumption.replace(key) {
            self.events.remove(&previous_key);
        }
    }

    pub fn set_thread_name(&mut self, name: String) {
        self.get_thread(self.current_thread).name = name;
    }

    pub fn remove_threads(&mut self, process: ProcessId) {
        self.threads.retain(|_, thread| thread.process != process);
        for waiters in self.futex_waiters.values_mut() {
            waiters.retain(|waiter| self.threads.contains_key(waiter));
        }
    }
}

impl Kernel {
    /// Runs no thread of `process` whose name starts with `name_prefix` for `duration`.
    pub fn stall_threads(&mut self, process: ProcessId, name_prefix: &str, duration: Duration) {
        for thread in self.scheduler.threads.values_mut() {
            if thread.process == process && thread.name.starts_with(name_prefix) {
                thread.stalled_until = thread.stalled_until.max(self.now + duration);
            }
        }
    }

    pub fn list_thread_names(&self, process: ProcessId) -> Vec<String> {
        let threads = self.scheduler.threads.values();
        threads
            .filter(|thread| thread.process == process)
            .map(|thread| thread.name.clone())
            .collect()
    }

    /// Executes `call`, and puts the next thread that can run into `frame`. Returns the result of that
    /// thread's call.
    pub(crate) fn handle_call(&mut self, call: Call, frame: &mut Frame) -> i64 {
        self.now += CALL_DURATION;
        let caller = self.scheduler.current_thread;
        let mut outcome = self.dispatch_call(call, frame);
        let result = loop {
            match outcome {
                Ok(Outcome::Return(value)) => break value as i64,
                Err(error) => break -i64::from(error.raw_os_error().unwrap_or(libc::EIO)),
                Ok(Outcome::Suspend(continuation, time)) => self.suspend_thread(continuation, time),
            }
            outcome = self.resume_next_thread();
        };
        let scheduler = &mut self.scheduler;
        if scheduler.current_thread != caller {
            if let Some(thread) = scheduler.threads.get_mut(&caller) {
                frame.save_registers(&mut thread.registers);
            }
            frame.load_registers(&scheduler.threads[&scheduler.current_thread].registers);
        }
        self.record_result(result);
        result
    }

    fn record_result(&mut self, result: i64) {
        const FNV_PRIME: u64 = 0x100_0000_01b3;
        self.statistics.call_count += 1;
        let digest = &mut self.statistics.trace_digest;
        for word in [
            self.now.as_nanos() as u64,
            self.scheduler.current_thread.into(),
            result as u64,
        ] {
            *digest = (digest.rotate_left(5) ^ word).wrapping_mul(FNV_PRIME);
        }
    }

    fn suspend_thread(&mut self, continuation: Continuation, time: Option<Duration>) {
        let id = self.scheduler.current_thread;
        // The thread may have exited, or its process may have been killed.
        if let Some(thread) = self.scheduler.threads.get_mut(&id) {
            thread.continuation = Some(continuation);
            if let Some(time) = time {
                let delay = self.draw_wake_delay();
                self.scheduler
                    .schedule_thread(id, time.max(self.now) + delay);
            }
        }
    }

    fn resume_next_thread(&mut self) -> io::Result<Outcome> {
        let id = self.advance_to_runnable_thread();
        let thread = self.scheduler.get_thread(id);
        let (process, continuation) = (thread.process, thread.continuation.take());
        (
            self.scheduler.current_thread,
            self.scheduler.current_process,
        ) = (id, process);
        match continuation.expect("the thread is suspended") {
            Continuation::Return(value) => Ok(Outcome::Return(value)),
            Continuation::LeaveFutex(futex) => {
                let waiters = self.scheduler.futex_waiters.entry(futex).or_default();
                waiters.retain(|&waiter| waiter != id);
                Err(Errno::TIMEDOUT.into())
            }
            Continuation::Poll(call, deadline) => self.poll_readiness(call, deadline),
            Continuation::AccessDisk(call) => self.access_disk(call),
        }
    }

    fn advance_to_runnable_thread(&mut self) -> ThreadId {
        loop {
            let next_event = self.scheduler.events.pop_first();
            let ((time, _), event) =
                next_event.expect("deadlock: every thread waits without a timeout");
            self.now = self.now.max(time);
            match event {
                Event::Deliver(segment) => self.deliver_segment(segment),
                Event::Resume(id) => {
                    let Some(thread) = self.scheduler.threads.get_mut(&id) else {
                        continue;
                    };
                    thread.resumption = None;
                    let stalled_until = thread.stalled_until;
                    if stalled_until <= self.now {
                        return id;
                    }
                    let delay = self.draw_wake_delay();
                    self.scheduler.schedule_thread(id, stalled_until + delay);
                }
            }
        }
    }

    fn draw_wake_delay(&mut self) -> Duration {
        match self.random.random_bool(PREEMPTION_PROBABILITY) {
            true => self.draw_duration(PREEMPTION_DELAYS),
            false => self.draw_duration(WAKE_DELAYS),
        }
    }

    pub(crate) fn draw_duration(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let [start_ns, end_ns] = [range.start(), range.end()].map(|bound| bound.as_nanos() as u64);
        Duration::from_nanos(self.random.random_range(start_ns..=end_ns))
    }

    /// Returns `value` from a call that may have woken another thread, which sometimes runs first.
    pub(crate) fn return_or_preempt(&mut self, value: u64) -> Outcome {
        if !self.random.random_bool(PREEMPTION_PROBABILITY) {
            return Outcome::Return(value);
        }
        Outcome::Suspend(
            Continuation::Return(value),
            Some(self.now + self.draw_duration(PREEMPTION_DELAYS)),
        )
    }

    fn wake_thread(&mut self, id: ThreadId) {
        let time = self.now + self.draw_wake_delay();
        let resumption = self.scheduler.get_thread(id).resumption;
        if resumption.is_none_or(|(scheduled_time, _)| time < scheduled_time) {
            self.scheduler.schedule_thread(id, time);
        }
    }

    /// Does nothing unless the thread still waits for readiness.
    pub(crate) fn wake_poller(&mut self, id: ThreadId) {
        if let Some(thread) = self.scheduler.threads.get(&id)
            && let Some(Continuation::Poll(..)) = thread.continuation
        {
            self.wake_thread(id);
        }
    }

    pub(crate) fn read_clock(&mut self, clock: i32) -> Duration {
        self.now += CALL_DURATION;
        self.now + self.get_clock_origin(clock)
    }

    pub(crate) fn read_cycle_counter(&mut self) -> u64 {
        self.scheduler.cycle_count += u64::from(self.random.random::<u16>()) + 1;
        self.scheduler.cycle_count
    }

    fn get_clock_origin(&mut self, clock: i32) -> Duration {
        match clock {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
                self.get_current_host().wall_clock_origin
            }
            _ => INITIAL_UPTIME,
        }
    }

    pub(crate) fn sleep_thread(&mut self, call: Call) -> Outcome {
        let time = call.get_address(2).read_duration().unwrap_or_default();
        let deadline = match call.get_integer(1) {
            libc::TIMER_ABSTIME => time.saturating_sub(self.get_clock_origin(call.get_integer(0))),
            _ => self.now + time,
        };
        Outcome::Suspend(Continuation::Return(0), Some(deadline))
    }

    pub(crate) fn clone_thread(&mut self, call: Call, frame: &mut Frame) -> u64 {
        let [
            flags,
            stack_pointer,
            parent_futex,
            exit_futex,
            thread_pointer,
            _,
        ] = call.arguments;
        assert!(
            flags as i32 & libc::CLONE_THREAD != 0,
            "a simulated process cannot fork"
        );
        let scheduler = &mut self.scheduler;
        let process = scheduler
            .starting_process
            .take()
            .unwrap_or(scheduler.current_process);
        let registers = frame.clone_registers(stack_pointer, thread_pointer);
        let mut thread = Thread::new(process, registers, Address(exit_futex));
        thread.continuation = Some(Continuation::Return(0));
        scheduler.last_thread += 1;
        let id = scheduler.last_thread;
        scheduler.threads.insert(id, thread);
        Address(parent_futex).write_value(id);
        self.wake_thread(id);
        id.into()
    }

    pub(crate) fn exit_thread(&mut self) -> Outcome {
        if let Some(thread) = self
            .scheduler
            .threads
            .remove(&self.scheduler.current_thread)
        {
            thread.exit_futex.write_value(0_u32);
            self.wake_futex(thread.exit_futex, usize::MAX);
        }
        Outcome::Suspend(Continuation::Return(0), None)
    }

    pub(crate) fn operate_futex(&mut self, call: Call) -> io::Result<Outcome> {
        let (futex, operation, value) = (
            call.get_address(0),
            call.get_integer(1),
            call.get_integer(2),
        );
        let deadline = match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAKE | libc::FUTEX_WAKE_BITSET => {
                let woken_count = self.wake_futex(futex, value as usize);
                return Ok(self.return_or_preempt(woken_count as u64));
            }
            libc::FUTEX_WAIT => call
                .get_address(3)
                .read_duration()
                .map(|timeout| self.now + timeout),
            libc::FUTEX_WAIT_BITSET => {
                let origin = self.get_clock_origin(match operation & libc::FUTEX_CLOCK_REALTIME {
                    0 => libc::CLOCK_MONOTONIC,
                    _ => libc::CLOCK_REALTIME,
                });
                call.get_address(3)
                    .read_duration()
                    .map(|time| time.saturating_sub(origin))
            }
            _ => panic!("futex operation {operation} is not simulated"),
        };
        if futex.read_value::<i32>() != value {
            return Err(Errno::AGAIN.into());
        }
        let waiters = self.scheduler.futex_waiters.entry(futex).or_default();
        waiters.push_back(self.scheduler.current_thread);
        Ok(Outcome::Suspend(Continuation::LeaveFutex(futex), deadline))
    }

    fn wake_futex(&mut self, futex: Address, max_count: usize) -> usize {
        let mut waiters = self
            .scheduler
            .futex_waiters
            .remove(&futex)
            .unwrap_or_default();
        let woken_count = waiters.len().min(max_count);
        for waiter in waiters.drain(..woken_count) {
            self.scheduler.get_thread(waiter).continuation = Some(Continuation::Return(0));
            self.wake_thread(waiter);
        }
        if !waiters.is_empty() {
            self.scheduler.futex_waiters.insert(futex, waiters);
        }
        woken_count
    }
}

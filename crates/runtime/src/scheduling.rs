//! Hints to the kernel's scheduler.

use std::{io, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// The shortest time slice that the kernel grants.
const SHORT_TIME_SLICE_NS: u64 = 100_000;

/// Lets the calling thread preempt a computing one when it wakes up, without giving it a larger
/// share of the CPU. It needs no privilege, and has no effect before Linux 6.12.
pub(crate) fn request_short_time_slice() -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: SHORT_TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` is initialized, states its own size and outlives the call.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Adds `nice_increment` to the nice value of the calling thread. That needs no privilege.
pub fn lower_thread_priority(nice_increment: i32) {
    if let Err(error) = rustix::process::nice(nice_increment) {
        tracing::debug!(%error, "keeping the thread's priority");
    }
}

/// Sets the nice value of the calling thread. A negative one needs `RLIMIT_NICE`.
pub fn try_raise_thread_priority(nice_value: i32) -> io::Result<()> {
    // On Linux, the nice value is an attribute of a thread, and `None` selects the calling one.
    Ok(rustix::process::setpriority_process(None, nice_value)?)
}

/// Returns the time for which the calling thread has had a core.
pub fn get_thread_cpu_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("CPU time is not negative")
}

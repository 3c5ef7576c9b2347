//! Keeps a process stopped from the return of `send_signal` with SIGSTOP until the test sends SIGCONT.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::mpsc;

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use vatrena_testkit::wait_until;

/// With SIGSTOP, waits until every thread has stopped, since `kill` only queues the signal.
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        wait_until("every thread has stopped", || !has_running_thread(pid));
    }
}

fn has_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads
        .flat_map(|thread| fs::read_to_string(thread.path().join("status")))
        .any(|status| !status.contains("State:\tT") && !status.contains("State:\tZ"))
}

/// Starts `command` in a new process group. The kernel kills it when the returned sender is dropped
/// or this process exits, since Ctrl-C does not reach that group.
///
/// The group of the tests is orphaned when the shell that started them exits, and the kernel then
/// sends SIGCONT to its stopped members.
pub fn spawn_process_group(mut command: Command) -> (Child, mpsc::Sender<()>) {
    command.process_group(0);
    // SAFETY: the closure makes one async-signal-safe system call, and does not allocate.
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    let (child_sender, child_receiver) = mpsc::channel();
    let (kill_guard, guard_receiver) = mpsc::channel();
    // The parent-death signal follows the spawning thread, and the caller's may exit before the child.
    std::thread::spawn(move || {
        let child = command.spawn();
        drop(command);
        child_sender.send(child).unwrap();
        _ = guard_receiver.recv();
    });
    (child_receiver.recv().unwrap().unwrap(), kill_guard)
}

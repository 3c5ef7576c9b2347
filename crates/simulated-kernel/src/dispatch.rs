//! The table of the simulated system calls.

use std::{io, time::Duration};

use rand::RngExt as _;
use rustix::io::Errno;

use crate::{
    Kernel,
    descriptors::Kind,
    scheduler::{Continuation, Outcome},
    trap::{Call, Frame},
};

/// Every host has two cores.
const CORE_MASK: u64 = 0b11;
const RESOURCE_LIMIT: u64 = 1 << 20;

impl Kernel {
    #[expect(non_upper_case_globals, reason = "the C library names the calls")]
    pub(crate) fn dispatch_call(&mut self, call: Call, frame: &mut Frame) -> io::Result<Outcome> {
        use libc::*;
        let descriptor = call.get_integer(0);
        let value = match call.number {
            SYS_futex => return self.operate_futex(call),
            SYS_clock_nanosleep => return Ok(self.sleep_thread(call)),
            SYS_sched_yield => {
                return Ok(Outcome::Suspend(Continuation::Return(0), Some(self.now)));
            }
            SYS_exit => return Ok(self.exit_thread()),
            SYS_clone => self.clone_thread(call, frame),

            SYS_epoll_wait | SYS_epoll_pwait | SYS_poll | SYS_ppoll => {
                let read_timeout = |index| {
                    u64::try_from(call.get_integer(index))
                        .ok()
                        .map(Duration::from_millis)
                };
                let timeout = match call.number {
                    SYS_ppoll => call.get_address(2).read_duration(),
                    SYS_poll => read_timeout(2),
                    _ => read_timeout(3),
                };
                return self.poll_readiness(call, timeout.map(|timeout| self.now + timeout));
            }
            SYS_epoll_create1 => self.open_object(Kind::Epoll(Default::default())),
            SYS_epoll_ctl => self.control_epoll(call)?,
            SYS_eventfd2 => self.open_object(Kind::Counter(0)),
            // Only signal handlers write to such a pair, and no signal is delivered.
            SYS_socketpair => {
                let pair = [(); 2].map(|()| self.open_object(Kind::Counter(0)) as i32);
                call.get_address(3).write_value(pair);
                0
            }
            SYS_fcntl => self.control_descriptor(call)?,
            SYS_close => self.close_descriptor(descriptor)?,

            SYS_read | SYS_readv | SYS_recvfrom => match self.descriptors.find_kind(descriptor)? {
                Kind::Counter(_) => self.read_counter(call)?,
                Kind::Socket(_) => self.read_socket(call)?,
                _ => return self.access_disk(call),
            },
            SYS_write | SYS_writev | SYS_sendto | SYS_sendmsg => {
                let written_bytes = match self.descriptors.find_kind(descriptor)? {
                    Kind::Counter(_) => self.increase_counter(call)?,
                    Kind::Socket(_) => self.write_socket(call)?,
                    _ => return Ok(self.begin_disk_mutation(call)),
                };
                return Ok(self.return_or_preempt(written_bytes));
            }
            SYS_socket => self.open_socket(call)?,
            SYS_bind | SYS_listen | SYS_connect | SYS_accept4 | SYS_shutdown | SYS_getsockname
            | SYS_getpeername | SYS_getsockopt | SYS_setsockopt | SYS_ioctl => {
                self.operate_socket(call)?
            }

            SYS_pwrite64 | SYS_pwritev | SYS_ftruncate | SYS_fsync | SYS_fdatasync | SYS_mkdir
            | SYS_mkdirat | SYS_rename | SYS_renameat | SYS_renameat2 | SYS_unlink
            | SYS_unlinkat | SYS_rmdir | SYS_linkat => {
                return Ok(self.begin_disk_mutation(call));
            }
            SYS_open | SYS_openat | SYS_pread64 | SYS_lseek | SYS_stat | SYS_lstat | SYS_fstat
            | SYS_newfstatat | SYS_statfs | SYS_getdents64 | SYS_flock | SYS_readlink
            | SYS_readlinkat => {
                return self.access_disk(call);
            }
            // The disk has no sparse files.
            SYS_fallocate => return Err(std::io::Error::from_raw_os_error(EOPNOTSUPP)),

            SYS_getrandom => {
                let length = call.arguments[1];
                self.random
                    .fill(call.get_address(0).get_buffer(length as usize));
                length
            }
            SYS_prctl if descriptor == PR_SET_NAME => {
                self.scheduler
                    .set_thread_name(call.get_address(1).get_path().display().to_string());
                0
            }
            SYS_sched_getaffinity => {
                call.get_address(2).write_value(CORE_MASK);
                size_of_val(&CORE_MASK) as u64
            }
            SYS_prlimit64 => {
                call.get_address(3).write_value([RESOURCE_LIMIT; 2]);
                0
            }
            SYS_gettid => self.scheduler.current_thread.into(),
            SYS_getpid => 1,
            SYS_getuid | SYS_geteuid | SYS_getgid | SYS_getegid => 0,
            // Signals, priorities, permissions and caches are not modeled.
            SYS_rt_sigaction | SYS_rt_sigprocmask | SYS_sigaltstack | SYS_set_robust_list
            | SYS_rseq | SYS_getpriority | SYS_setpriority | SYS_sched_setattr | SYS_ioprio_set
            | SYS_fadvise64 | SYS_fchmod | SYS_chmod => 0,
            // The callers of these fall back on older calls.
            SYS_clone3 | SYS_statx | SYS_prctl => return Err(Errno::NOSYS.into()),
            SYS_tgkill => panic!("a thread has raised signal {}", call.get_integer(2)),
            _ => panic!("system call {} is not simulated", call.number),
        };
        Ok(Outcome::Return(value))
    }
}

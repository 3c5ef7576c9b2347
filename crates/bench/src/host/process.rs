//! Child processes of a host: validators and load generators.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::throttle::CpuThrottle;
use crate::schedule::CpuLimit;
use crate::system::isolate_child;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A child that exchanges JSON lines over its standard input and output. Dropping it kills it.
pub struct ChildProcess {
    child: Child,
    output: Option<BufReader<ChildStdout>>,
    throttle: Option<CpuThrottle>,
}

impl ChildProcess {
    /// Starts `command` with its output appended to `log_path`.
    pub fn spawn_with_log(mut command: Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        command.stdout(log.try_clone()?).stderr(log);
        Self::spawn_command(command)
    }

    /// Starts `command` with its standard output readable through [`Self::receive_message`].
    pub fn spawn_with_pipe(mut command: Command) -> Result<Self> {
        command.stdout(Stdio::piped());
        Self::spawn_command(command)
    }

    fn spawn_command(mut command: Command) -> Result<Self> {
        isolate_child(&mut command);
        let mut child = (command.stdin(Stdio::piped()).spawn())
            .with_context(|| format!("cannot start {}", command.get_program().display()))?;
        let output = child.stdout.take().map(BufReader::new);
        Ok(Self {
            child,
            output,
            throttle: None,
        })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let input = self
            .child
            .stdin
            .as_mut()
            .context("standard input is closed")?;
        Ok(input.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes())?)
    }

    pub fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        let output = self
            .output
            .as_mut()
            .context("standard output is not a pipe")?;
        let length = output.read_line(&mut line)?;
        ensure!(length > 0, "the process ended with {}", self.child.wait()?);
        Ok(serde_json::from_str(&line)?)
    }

    /// Sends `signal`, unless the process has been reaped and its id may belong to another.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.poll_exit()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Waits until every thread has stopped after SIGSTOP, or the process has exited.
    pub fn wait_until_stopped(&mut self) -> Result<()> {
        if self.poll_exit()?.is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&self.child)), options)?;
        }
        Ok(())
    }

    /// Replaces the limit on the CPU time of this process, which runs `validator`.
    pub fn set_cpu_limit(&mut self, validator: usize, limit: Option<CpuLimit>) -> Result<()> {
        if self.throttle.as_ref().map(|throttle| throttle.limit) != limit {
            self.throttle = None;
            let create_throttle =
                |limit| CpuThrottle::new(Pid::from_child(&self.child), validator, limit);
            self.throttle = limit.map(create_throttle).transpose()?;
        }
        Ok(())
    }

    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    /// Sends SIGTERM and returns the exit status, or `None` if there is none within `timeout`.
    pub fn terminate_process(mut self, timeout: Duration) -> Result<Option<ExitStatus>> {
        self.send_signal(Signal::TERM)?;
        let deadline = Instant::now() + timeout;
        while self.poll_exit()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        self.poll_exit()
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.throttle = None;
        // Both calls fail only if the process has been reaped already.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

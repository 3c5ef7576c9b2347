//! Runs the `vatrena` binary as its users do.

// Each test binary uses a different subset of this module.
#![allow(dead_code)]

pub mod changes;
pub mod clock;
pub mod cluster;
pub mod directory;
mod signals;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;

use serde_json::Value;
use tempfile::TempDir;

pub use rustix::process::Signal;
pub use signals::send_signal;
pub use vatrena_testkit::{reserve_ports, wait_until};

pub const PORTS_PER_NODE: u16 = 4;

/// Returns 0 if the process has exited.
pub fn read_peak_resident_mib(pid: u32) -> usize {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let line = status.split_once("VmHWM:").map(|(_, rest)| rest);
    let size_kib = line.and_then(|line| line.split_whitespace().next());
    size_kib.map_or(0, |text| text.parse::<usize>().unwrap() >> 10)
}

/// Adds the signal in `status` to the test's captured output, since an assertion on the exit code shows only `None`.
fn print_fatal_signal(command_line: &str, status: ExitStatus) {
    if status.code().is_none() {
        eprintln!("terminated by {status}: {command_line}");
    }
}

/// Prepares `vatrena` with the whitespace-separated `arguments`, to run in `directory`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vatrena"));
    command
        .current_dir(directory)
        .args(arguments.split_whitespace());
    command.env_remove("VATRENA_CONFIG").stdin(Stdio::null());
    clock::apply_day_offset(directory, &mut command);
    command
}

/// Runs `vatrena` with the whitespace-separated `arguments` in `directory`.
pub fn run_command(directory: &Path, arguments: &str) -> Output {
    Output::capture_command(&mut create_command(directory, arguments))
}

/// The result of a finished command. Each assertion returns it for chaining.
#[derive(Debug)]
pub struct Output {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    pub fn capture_command(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        print_fatal_signal(&format!("{command:?}"), output.status);
        Self {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    #[track_caller]
    pub fn assert_exit(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "{self:#?}");
        self
    }

    /// Asserts that standard output or standard error contains `expected`.
    #[track_caller]
    pub fn assert_contains(self, expected: &str) -> Self {
        let is_found = self.stdout.contains(expected) || self.stderr.contains(expected);
        assert!(is_found, "expected {expected:?} in {self:#?}");
        self
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error} in {self:#?}"))
    }
}

/// A background command, whose output goes to a file. Dropping it kills it.
pub struct Process {
    child: Child,
    command_line: String,
    output_path: PathBuf,
    _kill_guard: mpsc::Sender<()>,
}

impl Process {
    pub fn spawn_command(directory: &Path, arguments: &str) -> Self {
        Self::spawn_prepared(directory, create_command(directory, arguments))
    }

    pub fn spawn_prepared(directory: &Path, mut command: Command) -> Self {
        let output_path = directory.join(format!("output-{:08x}.log", rand::random::<u32>()));
        let output = File::create(&output_path).unwrap();
        command.stdout(output.try_clone().unwrap()).stderr(output);
        let command_line = format!("{command:?}");
        let (child, kill_guard) = signals::spawn_process_group(command);
        Self {
            child,
            command_line,
            output_path,
            _kill_guard: kill_guard,
        }
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.output_path).unwrap()
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.child.id(), signal);
    }

    /// Sends `signal` unless the process has exited, and waits for its exit.
    pub fn stop_with(&mut self, signal: Signal) -> ExitStatus {
        if self.is_running() {
            self.send_signal(signal);
        }
        self.wait_for_exit()
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || !self.is_running());
        let status = self.child.wait().unwrap();
        print_fatal_signal(&self.command_line, status);
        status
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A `vatrena devnet` in a temporary directory, in which all its commands run.
pub struct Devnet {
    pub process: Process,
    pub base_port: u16,
    pub validator_count: u16,
    directory: TempDir,
}

impl Devnet {
    /// Creates a network and waits until it is ready.
    pub fn start(validator_count: u16) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), validator_count)
    }

    /// Creates or reopens the network in `directory`, and waits until it is ready.
    pub fn start_in(directory: TempDir, validator_count: u16) -> Self {
        Self::start_with_options(directory, validator_count, "")
    }

    /// Like [`Self::start_in`], with further `options` of `vatrena devnet`.
    pub fn start_with_options(directory: TempDir, validator_count: u16, options: &str) -> Self {
        let (process, base_port) = spawn_devnet(directory.path(), validator_count, options);
        Self {
            process,
            base_port,
            validator_count,
            directory,
        }
    }

    /// Stops the network if it is running, and reopens it on other ports.
    pub fn restart_network(&mut self) {
        self.restart_with_options("");
    }

    /// Like [`Self::restart_network`], with further `options` of `vatrena devnet`.
    pub fn restart_with_options(&mut self, options: &str) {
        self.process.stop_with(Signal::TERM);
        (self.process, self.base_port) =
            spawn_devnet(self.directory.path(), self.validator_count, options);
    }

    /// Restarts the network without `anonymous_access`, so that its nodes enforce scopes.
    pub fn require_credentials(&mut self) {
        for index in 0..self.validator_count {
            let name = format!("validator-{index}/node.toml");
            let config = self.read_file(&name);
            let config = config.replace("anonymous_access = true", "anonymous_access = false");
            self.write_file(&name, config);
        }
        self.restart_network();
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        run_command(self.get_directory(), arguments)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_directory().join(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_directory().join(name), content).unwrap();
    }

    #[track_caller]
    pub fn read_balance(&self, account: &str) -> String {
        let output = self
            .run_command(&format!("balance --json {account}"))
            .assert_exit(0);
        output.parse_json()["balance"].as_str().unwrap().to_owned()
    }

    /// Returns the verified log, after checking that it is a hash chain from height 1.
    pub fn read_log(&self) -> Vec<Value> {
        let output = self.run_command("log --json").assert_exit(0);
        let blocks: Vec<Value> = output
            .stdout
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect();
        for (index, block) in blocks.iter().enumerate() {
            assert_eq!(block["height"], index + 1);
            assert!(index == 0 || block["parent"] == blocks[index - 1]["hash"]);
        }
        blocks
    }

    pub fn read_validator_pid(&self, index: u16) -> u32 {
        self.read_file(&format!("validator-{index}/node.pid"))
            .trim()
            .parse()
            .unwrap()
    }

    pub fn signal_validator(&self, index: u16, signal: Signal) {
        send_signal(self.read_validator_pid(index), signal);
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("devnet output:\n{}", self.process.read_output());
            for index in 0..self.validator_count {
                let path = self
                    .get_directory()
                    .join(format!("validator-{index}/node.log"));
                eprintln!(
                    "validator {index}:\n{}",
                    fs::read_to_string(path).unwrap_or_default()
                );
            }
        }
        self.process.stop_with(Signal::TERM);
    }
}

/// Starts the network on free ports.
fn spawn_devnet(directory: &Path, validator_count: u16, options: &str) -> (Process, u16) {
    let gateway_port_count = if options.contains("--gateways") { 2 } else { 0 };
    let base_port = reserve_ports(validator_count * (PORTS_PER_NODE + gateway_port_count));
    let arguments =
        format!("devnet --dir . --validators {validator_count} --base-port {base_port} {options}");
    let mut process = Process::spawn_command(directory, &arguments);
    let is_ready = |process: &Process| {
        process
            .read_output()
            .lines()
            .any(|line| line.starts_with("ready"))
    };
    wait_until("the devnet is ready", || {
        is_ready(&process) || !process.is_running()
    });
    assert!(
        is_ready(&process),
        "the devnet exited: {}",
        process.read_output()
    );
    (process, base_port)
}

//! The validator or gateway processes of a local network.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use vatrena_client::{Client, ClientGroup, ClientOptions};
use vatrena_types::ValidatorIndex;

use crate::client_config::ClientConfig;
use crate::local_gateways::{GATEWAY_CONFIG_NAME, LocalGateway};
use crate::local_network::LocalNetwork;
use crate::output::print_diagnostic;

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_secs(15);
/// A validator that has not exited this long after SIGTERM is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
enum Role {
    Validator,
    Gateway,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Validator => "validator",
            Self::Gateway => "gateway",
        }
    }

    /// Returns the subcommand, which also names the files of the log and of the process id.
    fn get_command(self) -> &'static str {
        match self {
            Self::Validator => "node",
            Self::Gateway => "gateway",
        }
    }

    fn get_file_name(self, extension: &str) -> String {
        format!("{}.{extension}", self.get_command())
    }
}

struct Service {
    role: Role,
    directory: PathBuf,
    process: Child,
}

/// Owns running processes. Dropping it kills them.
#[derive(Default)]
pub struct Supervisor {
    services: Vec<Service>,
}

impl Supervisor {
    /// Starts one `vatrena node` per validator, with `node.log` and `node.pid` in its directory.
    ///
    /// Call it on the main thread: the children are killed when the calling thread ends.
    pub fn start_validators(network: &LocalNetwork) -> Result<Self> {
        Self::start_services(
            Role::Validator,
            network.iter_node_directories().map(|directory| directory.0),
            network,
        )
    }

    /// Like [`Self::start_validators`], with `gateway.log` and `gateway.pid`.
    pub fn start_gateways(network: &LocalNetwork, gateways: &[LocalGateway]) -> Result<Self> {
        Self::start_services(
            Role::Gateway,
            gateways.iter().map(|gateway| gateway.directory.clone()),
            network,
        )
    }

    fn start_services(
        role: Role,
        directories: impl Iterator<Item = PathBuf>,
        network: &LocalNetwork,
    ) -> Result<Self> {
        let services = directories.map(|directory| {
            let describe_failure = format!(
                "cannot start the {} in {}",
                role.get_name(),
                directory.display()
            );
            Service::start_process(role, directory, &network.lock).context(describe_failure)
        });
        Ok(Self {
            services: services.collect::<Result<_>>()?,
        })
    }

    /// Waits until every validator accepts transactions and has finalized a new block. Returns a client of them.
    pub async fn wait_until_ready(&mut self, network: &LocalNetwork) -> Result<Client> {
        let config = ClientConfig::read_file(&network.get_client_config_path())?;
        let mut genesis = network.genesis.clone();
        for directory in network.iter_node_directories() {
            vatrena_node::epochs::apply_stored_changes(&directory, &mut genesis)?;
        }
        let group = config.attach_credential(ClientGroup::new(&genesis), &genesis)?;
        let client = group.create_client(ClientOptions::default());
        let waits = (group.get_committee().get_voters().iter())
            .filter(|&index| usize::from(index) < network.genesis.validators.len())
            .map(|index| wait_for_progress(&client, index));
        tokio::select! {
            _ = join_all(waits) => {}
            Some(description) = self.wait_for_exit() => bail!("{description}"),
        }
        Ok(client)
    }

    /// Waits for a process to exit, and describes that. Returns `None` if none is running.
    pub async fn wait_for_exit(&mut self) -> Option<String> {
        if self.services.is_empty() {
            return None;
        }
        let waits = self
            .services
            .iter_mut()
            .map(|service| Box::pin(service.process.wait()));
        let (status, position, _) = select_all(waits).await;
        let Service {
            role, directory, ..
        } = &self.services.swap_remove(position);
        let log_name = role.get_file_name("log");
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        let log_path = directory.join(&log_name);
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        Some(format!(
            "the {} in {} exited ({status}); the last line of its {log_name} is: {}",
            role.get_name(),
            directory.display(),
            log.lines().next_back().unwrap_or_default(),
        ))
    }

    /// Stops every process with SIGTERM, or after `STOP_TIMEOUT` with SIGKILL.
    pub async fn stop_services(mut self) {
        join_all(self.services.iter_mut().map(Service::stop_process)).await;
    }
}

impl Service {
    fn start_process(role: Role, directory: PathBuf, network_lock: &File) -> Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(directory.join(role.get_file_name("log")))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(role.get_command());
        match role {
            Role::Validator => command.arg("--dir").arg(&directory),
            Role::Gateway => command
                .arg("--config")
                .arg(directory.join(GATEWAY_CONFIG_NAME)),
        };
        // The process reads no input; the inherited descriptor only keeps the lock.
        command
            .stdin(network_lock.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true);
        #[cfg(target_os = "linux")]
        kill_with_parent(&mut command);
        let process = command.spawn()?;
        let pid = process.id().context("the process has no id")?;
        fs::write(
            directory.join(role.get_file_name("pid")),
            format!("{pid}\n"),
        )?;
        Ok(Self {
            role,
            directory,
            process,
        })
    }

    async fn stop_process(&mut self) {
        // The id is present only until the child is reaped, so it cannot be another process's.
        if let Some(pid) = self
            .process
            .id()
            .and_then(|id| Pid::from_raw(id.cast_signed()))
        {
            let _ = kill_process(pid, Signal::TERM);
            let _ = kill_process(pid, Signal::CONT);
        }
        if timeout(STOP_TIMEOUT, self.process.wait()).await.is_err() {
            let _ = self.process.kill().await;
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.directory.join(self.role.get_file_name("pid")));
    }
}

/// Has the kernel kill the child when this process dies, even by SIGKILL.
#[cfg(target_os = "linux")]
fn kill_with_parent(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};

    let parent = getpid();
    let request_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the request took effect.
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(rustix::io::Errno::SRCH.into())
        }
    };
    // SAFETY: between fork and exec, the closure only makes system calls and does not allocate.
    unsafe { command.pre_exec(request_signal) };
}

/// Waits until a validator's finalized height rises, since a stored height shows no liveness.
async fn wait_for_progress(client: &Client, index: ValidatorIndex) {
    let mut first_height = None;
    let mut reported_at = std::time::Instant::now();
    loop {
        let cause = match client.get_status(index).await {
            Err(error) => error.to_string(),
            Ok(status) => {
                let height = status.finalized_height;
                let has_advanced = height > *first_height.get_or_insert(height);
                match status.refusal {
                    Some(refusal) => refusal.message,
                    None if !status.is_current => "it has not caught up".to_owned(),
                    None if has_advanced => return,
                    None => format!("no block after height {height} is finalized"),
                }
            }
        };
        if reported_at.elapsed() >= PROGRESS_REPORT_INTERVAL {
            reported_at = std::time::Instant::now();
            print_diagnostic(format_args!("waiting for validator {index}: {cause}"));
        }
        sleep(STATUS_POLL_INTERVAL).await;
    }
}

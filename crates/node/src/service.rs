//! A node as `vatrena node` runs it. Benchmarks and simulators call [`run_node`](crate::run_node), which assumes its host.

use std::path::Path;

use anyhow::Result;

use crate::config::{NodeConfig, NodeDirectory};
use crate::node::{MainThread, run_configured_node};
use crate::operator::EarlyPort;
use crate::{Hooks, host};

/// Checks the host, and runs the node in `directory` until a signal or a failure.
pub fn run_service(directory: &Path, is_volatility_allowed: bool) -> Result<()> {
    let main_thread = MainThread::install_handlers()?;
    host::disable_core_dumps()?;
    host::restrict_new_files();
    let directory = NodeDirectory(directory.to_owned());
    let mut config = NodeConfig::read_file(&directory.get_config_path())?;
    // If the port is taken, the start fails with the cause, such as another process in this directory.
    let port = EarlyPort::open_port(config.operator_listen).ok();
    let (listener, start_sender) = port.map(|port| (port.listener, port.start_sender)).unzip();
    host::fit_memory_bounds(&mut config, host::read_memory_limit_mib()?);
    host::check_durability(&directory, is_volatility_allowed)?;
    host::restrict_directory(&directory.get_data_directory());
    host::log_deployment_risks(&directory, &config);
    let create_hooks = || Hooks {
        operator_listener: (listener.as_ref()).and_then(|listener| listener.try_clone().ok()),
        ..Hooks::default()
    };
    run_configured_node(main_thread, (&directory, &config), create_hooks, |node| {
        if let Some(sender) = start_sender {
            _ = sender.send(node.supervisor.clone());
        }
    })
}

//! Start-up and shutdown of a node.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use vatrena_storage::{BatchStore, BlockStore};

use crate::{
    Hooks,
    config::{NodeConfig, NodeDirectory, read_genesis},
    context::Context,
    key_file::read_secret_key,
    log::Log,
    signals::StopSignals,
};

/// A running validator or follower.
pub struct Node {
    context: Arc<Context>,
}

impl Node {
    /// Recovers the data in `directory` and starts every thread.
    pub fn start_threads(directory: &Path, hooks: Hooks) -> Result<Self> {
        let directory = NodeDirectory(directory.to_owned());
        let config = NodeConfig::read_file(&directory.get_config_path())?;
        let genesis = read_genesis(&directory.get_genesis_path())?;
        let secret_key = read_secret_key(&directory.get_key_path())?;

        let blocks = BlockStore::open(&directory.get_blocks_directory())?;
        let (batch_writer, batch_reader, recovered) = BatchStore::open_with_segment_bytes(
            &directory.get_batches_directory(),
            genesis.validators.len(),
            config.segment_mib << 20,
        )?;
        let log = Log::new(
            blocks,
            batch_reader,
            recovered.assembled_height,
            config.batch_cache_mib << 20,
        );
        let context = Arc::new(Context::new(directory, config, genesis, secret_key, log)?);

        let start_subsystems = || -> Result<()> {
            crate::chain::start_threads(&context)?;
            crate::bulk::start_bulk(&context, batch_writer, recovered, hooks.bulk)?;
            crate::control::start_threads(&context, hooks.control)?;
            let settlements = crate::execution::start_threads(&context)?;
            crate::api::start_threads(&context, settlements, hooks.api_filter)?;
            crate::operator::start_thread(&context)?;
            Ok(())
        };
        if let Err(error) = start_subsystems() {
            context.request_stop();
            context.join_threads()?;
            return Err(error);
        }
        Ok(Self { context })
    }

    pub fn get_context(&self) -> &Arc<Context> {
        &self.context
    }

    /// Stops every thread, and returns the failure that stopped the node earlier, if any.
    pub fn stop_threads(self) -> Result<()> {
        self.context.request_stop();
        self.context.join_threads()
    }
}

/// Runs the node in `directory` until SIGINT, SIGTERM, [`Context::request_stop`] or a failure.
/// `handle_start` is called once all threads run. A signal during start-up takes effect after it.
pub fn run_node(
    directory: &Path,
    hooks: Hooks,
    handle_start: impl FnOnce(&Arc<Context>),
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let mut signals = runtime.block_on(async { StopSignals::install_handlers() })?;
    let node = Node::start_threads(directory, hooks)?;
    handle_start(&node.context);
    runtime.block_on(async {
        tokio::select! {
            () = signals.wait_for_signal() => tracing::info!("stopping on a signal"),
            () = node.context.wait_for_stop() => {}
        }
    });
    node.stop_threads()
}

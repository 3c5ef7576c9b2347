//! Start-up and shutdown of a node.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use vatrena_storage::{BatchStore, BlockStore, read_checksummed, write_checksummed};
use vatrena_types::Digest;

use crate::{
    Hooks,
    config::{NodeConfig, NodeDirectory, read_genesis},
    context::Context,
    key_file::read_secret_key,
    log::Log,
    signals::StopSignals,
};

const CHAIN_ID_FILE_VERSION: u32 = 1;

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
        // The block store's lock keeps a second process from writing the file.
        bind_data_directory(&directory, genesis.build_committee().get_chain_id())?;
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
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            chain_id = %context.committee.get_chain_id(),
            api_address = %context.config.api_listen,
            status_page = %format_args!("http://{}/", context.config.operator_listen),
            "the node has started"
        );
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

/// Records `chain_id` in the data directory, and refuses a directory that has another one.
fn bind_data_directory(directory: &NodeDirectory, chain_id: Digest) -> Result<()> {
    let path = directory.get_chain_id_path();
    let stored_id: Option<Digest> = match read_checksummed(&path, CHAIN_ID_FILE_VERSION) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "replacing the chain id file");
            None
        }
        result => result?,
    };
    let Some(stored_id) = stored_id else {
        return Ok(write_checksummed(&path, CHAIN_ID_FILE_VERSION, &chain_id)?);
    };
    ensure!(
        stored_id == chain_id,
        "{} belongs to the network with chain id {stored_id}, but {} has chain id {chain_id}; \
         restore that network's genesis file, or move the data directory away",
        directory.get_data_directory().display(),
        directory.get_genesis_path().display(),
    );
    Ok(())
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

//! The changes that a client has verified, in a file of its state directory.
//!
//! With it, a client still reaches the network after every validator of its genesis file is replaced.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::AbortHandle;
use vatrena_client::ClientGroup;
use vatrena_node::config::read_genesis;
use vatrena_sender::output_file::write_file;
use vatrena_types::Genesis;

use crate::client_config::ClientConfig;
use crate::client_state::lock_client_files;
use crate::output::warn_once;

fn locate_file(state_prefix: &Path) -> PathBuf {
    state_prefix.with_added_extension("changes")
}

/// Reads the genesis file of `config`, and advances it through the stored changes.
pub fn read_current_genesis(config_path: &Path, config: &ClientConfig) -> Result<Genesis> {
    let mut genesis = read_genesis(&config.genesis)?;
    let path = locate_file(&config.get_state_prefix(config_path));
    let mut apply_file = || -> Result<()> {
        if let Some(stored) = read_stored_genesis(&path, &genesis)? {
            genesis.apply_changes(&stored.list_changes(0))?;
        }
        Ok(())
    };
    apply_file().with_context(|| format!("cannot use {}", path.display()))?;
    Ok(genesis)
}

/// Reads the file at `path`. The changes of another network than that of `genesis`, or from before its last
/// recovery, count as none.
fn read_stored_genesis(path: &Path, genesis: &Genesis) -> Result<Option<Genesis>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let stored = read_genesis(path)?;
    Ok((stored.compute_history_id() == genesis.compute_history_id()).then_some(stored))
}

/// The network in the latest epoch that a command has verified. It stores each epoch at once.
pub struct CurrentGenesis {
    file: Arc<ChangesFile>,
    task: AbortHandle,
}

struct ChangesFile {
    group: ClientGroup,
    path: PathBuf,
    lock_timeout: Duration,
    /// The latest epoch that this command has read or written.
    stored_epoch: AtomicU64,
    has_warned: Once,
}

impl ChangesFile {
    fn store_changes(&self) {
        let genesis = self.group.get_genesis();
        if genesis.get_epoch() > self.stored_epoch.load(Ordering::Acquire) {
            let result = self.write_genesis(genesis);
            if result.is_ok() {
                self.stored_epoch
                    .fetch_max(genesis.get_epoch(), Ordering::AcqRel);
            }
            warn_once(&self.has_warned, result);
        }
    }

    /// Writes `genesis`, unless a concurrent command has stored the same epoch or a later one.
    fn write_genesis(&self, genesis: &Genesis) -> Result<()> {
        let _lock = lock_client_files(&self.path, self.lock_timeout)?;
        match read_stored_genesis(&self.path, genesis)? {
            Some(stored) if stored.get_epoch() >= genesis.get_epoch() => Ok(()),
            _ => write_file(&self.path, genesis.format_toml().as_bytes()),
        }
    }
}

impl CurrentGenesis {
    /// Needs a Tokio runtime.
    pub fn new(group: ClientGroup, state_prefix: &Path, lock_timeout: Duration) -> Self {
        let file = Arc::new(ChangesFile {
            stored_epoch: group.get_genesis().get_epoch().into(),
            path: locate_file(state_prefix),
            has_warned: Once::new(),
            lock_timeout,
            group,
        });
        let task = tokio::spawn({
            let file = file.clone();
            async move {
                let mut epoch = file.stored_epoch.load(Ordering::Acquire);
                loop {
                    file.group.wait_for_change(epoch).await;
                    epoch = file.group.get_genesis().get_epoch();
                    file.store_changes();
                }
            }
        });
        let task = task.abort_handle();
        Self { file, task }
    }

    /// Returns once the latest epoch is stored, or a warning is printed.
    pub fn store_changes(&self) {
        self.file.store_changes();
    }
}

impl Deref for CurrentGenesis {
    type Target = Genesis;

    fn deref(&self) -> &Genesis {
        self.file.group.get_genesis()
    }
}

impl Drop for CurrentGenesis {
    fn drop(&mut self) {
        self.task.abort();
        self.store_changes();
    }
}

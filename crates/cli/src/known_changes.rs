//! The changes that a client has verified, in a file beside `client.toml`.
//!
//! With it, a client still reaches the network after every validator of its genesis file is replaced.

use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vatrena_client::ClientGroup;
use vatrena_node::config::read_genesis;
use vatrena_types::Genesis;

use crate::client_config::{ClientConfig, write_file};
use crate::output::warn_on_error;

fn locate_file(config_path: &Path) -> PathBuf {
    config_path.with_added_extension("changes")
}

/// Reads the genesis file of `config`, and advances it through the stored changes.
pub fn read_current_genesis(config_path: &Path, config: &ClientConfig) -> Result<Genesis> {
    let (mut genesis, path) = (read_genesis(&config.genesis)?, locate_file(config_path));
    let mut apply_file = || -> Result<()> {
        let stored = read_genesis(&path)?;
        // The changes of another network count as none.
        if stored.compute_chain_id() == genesis.compute_chain_id() {
            genesis.apply_changes(&stored.list_changes(0))?;
        }
        Ok(())
    };
    if path.exists() {
        apply_file().with_context(|| format!("cannot use {}", path.display()))?;
    }
    Ok(genesis)
}

/// The network in the latest epoch that a command has verified. Dropping it stores that epoch.
pub struct CurrentGenesis {
    group: ClientGroup,
    path: PathBuf,
    stored_epoch: u64,
}

impl CurrentGenesis {
    pub fn new(group: ClientGroup, config_path: &Path) -> Self {
        Self {
            stored_epoch: group.get_genesis().get_epoch(),
            path: locate_file(config_path),
            group,
        }
    }
}

impl Deref for CurrentGenesis {
    type Target = Genesis;

    fn deref(&self) -> &Genesis {
        self.group.get_genesis()
    }
}

impl Drop for CurrentGenesis {
    fn drop(&mut self) {
        if self.get_epoch() > self.stored_epoch {
            warn_on_error(write_file(&self.path, self.format_toml().as_bytes()));
        }
    }
}

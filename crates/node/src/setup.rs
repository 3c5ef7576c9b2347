//! Creation of node directories, for launches, local networks and benchmarks.

use std::{
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use vatrena_consensus::WalRecord;
use vatrena_runtime::get_unix_time_ms;
use vatrena_storage::Wal;
use vatrena_types::{AccountId, Genesis, PublicKey, SecretKey, Validator};

use crate::{
    config::{NodeConfig, NodeDirectory},
    key_file::write_secret_key,
};

/// The consecutive ports of one node: control, bulk, API and operator.
#[derive(Debug, Clone, Copy)]
pub struct PortBlock {
    first_port: u16,
}

impl PortBlock {
    pub const PORT_COUNT: u16 = 4;

    /// Returns the ports of the node at `position` on a host whose first node starts at `base_port`.
    pub fn select_block(base_port: u16, position: usize) -> Result<Self> {
        let end = usize::from(base_port) + (position + 1) * usize::from(Self::PORT_COUNT);
        let end = u16::try_from(end).with_context(|| {
            format!("base port {base_port} leaves no ports for node {position}")
        })?;
        Ok(Self {
            first_port: end - Self::PORT_COUNT,
        })
    }

    /// Returns the control, bulk and API addresses at these ports of `host`.
    pub fn list_addresses(self, host: &str) -> [String; 3] {
        [0, 1, 2].map(|offset| format!("{host}:{}", self.first_port + offset))
    }

    /// Returns the genesis entry of a validator that is reachable at these ports of `host`.
    pub fn describe_validator(
        self,
        host: &str,
        name: AccountId,
        key: PublicKey,
        admin_key: PublicKey,
    ) -> Validator {
        let [control_address, bulk_address, api_address] = self.list_addresses(host);
        Validator {
            name,
            key,
            transport_key: None,
            encryption_key: None,
            admin_key,
            control_address,
            bulk_address,
            api_address,
        }
    }

    /// Returns the default settings with these ports. The operator port stays on loopback.
    pub fn create_config(self, listen_address: IpAddr, bulk_mbit_s: u64) -> NodeConfig {
        NodeConfig {
            control_listen: (listen_address, self.first_port).into(),
            bulk_listen: (listen_address, self.first_port + 1).into(),
            api_listen: (listen_address, self.first_port + 2).into(),
            operator_listen: (Ipv4Addr::LOCALHOST, self.first_port + 3).into(),
            bulk_mbit_s,
            ..NodeConfig::default()
        }
    }
}

/// Marks the validator's data as complete although it may be empty, as for a network's first start.
/// Without this, an empty data directory counts as lost.
pub fn confirm_first_start(directory: &NodeDirectory) -> Result<()> {
    append_wal_record(directory, &WalRecord::Joined)
}

/// Records that the wall clock is right, so that the validator starts at once after a long outage.
/// Returns the confirmed Unix time.
pub fn confirm_clock(directory: &NodeDirectory) -> Result<u64> {
    // The node could not write a log that another user has created.
    if let Ok(metadata) = std::fs::metadata(crate::identity::find_key_path(directory)) {
        let owner = std::os::unix::fs::MetadataExt::uid(&metadata);
        ensure!(
            owner == rustix::process::geteuid().as_raw()
                || directory.get_wal_directory().try_exists()?,
            "this command creates {}, so run it as user {owner}, which owns the node's key",
            directory.get_wal_directory().display()
        );
    }
    let time_ms = get_unix_time_ms();
    append_wal_record(directory, &WalRecord::ClockConfirmed { time_ms })?;
    Ok(time_ms)
}

fn append_wal_record(directory: &NodeDirectory, record: &WalRecord) -> Result<()> {
    let (mut wal, _) = Wal::open(&directory.get_wal_directory())?;
    wal.append_record(&record.encode_record())?;
    Ok(wal.sync_records()?)
}

/// Writes everything that a node needs for its first start. `accounts_path` is the `accounts.csv` that the
/// genesis file pins, if any; it is hard-linked where the file system allows, and copied otherwise.
pub fn write_node_directory(
    directory: &NodeDirectory,
    genesis: &Genesis,
    accounts_path: Option<&Path>,
    config: &NodeConfig,
    key: &SecretKey,
) -> Result<()> {
    let write_files = || -> Result<()> {
        std::fs::create_dir_all(&directory.0)?;
        if let Some(source) = accounts_path {
            install_accounts_file(source, &directory.get_accounts_path())?;
        }
        write_secret_key(&directory.get_key_path(), key)?;
        if (genesis.validators.iter()).any(|validator| validator.key == key.get_public_key()) {
            confirm_first_start(directory)?;
        }
        vatrena_storage::write_atomically(
            &directory.get_genesis_path(),
            genesis.format_toml().as_bytes(),
        )?;
        Ok(vatrena_storage::write_atomically(
            &directory.get_config_path(),
            toml::to_string(config)?.as_bytes(),
        )?)
    };
    write_files().with_context(|| format!("cannot create node directory {}", directory.0.display()))
}

/// Never writes to an existing `destination`, which may be the source itself or a link to it.
fn install_accounts_file(source: &Path, destination: &Path) -> Result<()> {
    if destination.try_exists()? {
        ensure!(
            std::fs::read(source)? == std::fs::read(destination)?,
            "{} exists, and differs from {}",
            destination.display(),
            source.display()
        );
    } else if std::fs::hard_link(std::fs::canonicalize(source)?, destination).is_err() {
        vatrena_storage::write_atomically(destination, &std::fs::read(source)?)?;
    }
    Ok(std::fs::File::open(destination)?.sync_all()?)
}

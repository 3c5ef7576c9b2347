//! The layout of a node's directory.

use std::path::PathBuf;

pub(crate) const BATCHES_DIRECTORY: &str = "batches";
pub(crate) const BLOCKS_DIRECTORY: &str = "blocks";
pub(crate) const RESULTS_DIRECTORY: &str = "results";
pub(crate) const LOG_DIRECTORIES: [&str; 3] =
    [BATCHES_DIRECTORY, BLOCKS_DIRECTORY, RESULTS_DIRECTORY];
pub(crate) const CHANGES_FILE: &str = "changes";
pub(crate) const WAL_DIRECTORY: &str = "wal";
pub(crate) const SNAPSHOT_DIRECTORY: &str = "snapshots";
pub(crate) const SEQUENCE_INDEX_DIRECTORY: &str = "sequence-index";
pub(crate) const FEED_INDEX_DIRECTORY: &str = "feed-index";

/// The files of one node. Deleting the data directory is the same as replacing the disk.
#[derive(Debug, Clone)]
pub struct NodeDirectory(pub PathBuf);

impl NodeDirectory {
    pub fn get_config_path(&self) -> PathBuf {
        self.0.join("node.toml")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.toml")
    }

    pub fn get_accounts_path(&self) -> PathBuf {
        self.0.join("accounts.csv")
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.0.join("node.key")
    }

    /// Exists only if the validator has a `transport_key`.
    pub fn get_transport_key_path(&self) -> PathBuf {
        self.0.join("transport.key")
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn get_chain_id_path(&self) -> PathBuf {
        self.get_data_directory().join("chain-id")
    }

    /// The file with the certified changes that the node knows.
    pub fn get_changes_path(&self) -> PathBuf {
        self.get_data_directory().join(CHANGES_FILE)
    }

    /// The same changes outside the data directory, so that an older copy of that reopens no epoch.
    pub fn get_known_changes_path(&self) -> PathBuf {
        self.0.join("known-changes")
    }

    /// Exists from a start without a write-ahead log, batches or headers until the validator counts as correct again.
    pub fn get_lost_disk_path(&self) -> PathBuf {
        self.get_data_directory().join("lost-disk")
    }

    /// The file with the members' former administrative keys.
    pub fn get_admin_keys_path(&self) -> PathBuf {
        self.get_data_directory().join("admin-keys")
    }

    pub fn get_batches_directory(&self) -> PathBuf {
        self.get_data_directory().join(BATCHES_DIRECTORY)
    }

    pub fn get_blocks_directory(&self) -> PathBuf {
        self.get_data_directory().join(BLOCKS_DIRECTORY)
    }

    pub fn get_wal_directory(&self) -> PathBuf {
        self.get_data_directory().join(WAL_DIRECTORY)
    }

    pub fn get_results_directory(&self) -> PathBuf {
        self.get_data_directory().join(RESULTS_DIRECTORY)
    }

    /// Returns the stores of the log: batches, headers and results.
    pub fn list_log_directories(&self) -> [PathBuf; 3] {
        LOG_DIRECTORIES.map(|name| self.get_data_directory().join(name))
    }

    pub fn get_snapshot_directory(&self) -> PathBuf {
        self.get_data_directory().join(SNAPSHOT_DIRECTORY)
    }

    /// The file with the blocks whose signatures this node has verified.
    pub fn get_verified_blocks_path(&self) -> PathBuf {
        self.get_data_directory().join("verified-blocks")
    }

    pub fn get_sequence_index_directory(&self) -> PathBuf {
        self.get_data_directory().join(SEQUENCE_INDEX_DIRECTORY)
    }

    pub fn get_feed_index_directory(&self) -> PathBuf {
        self.get_data_directory().join(FEED_INDEX_DIRECTORY)
    }

    /// The directory that holds the positions of the background scan.
    pub fn get_scan_directory(&self) -> PathBuf {
        self.get_data_directory().join("scan")
    }

    pub fn get_evidence_directory(&self) -> PathBuf {
        self.get_data_directory().join("evidence")
    }
}

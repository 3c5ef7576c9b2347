//! The IO of a recovery: [`inspect_node`] and [`apply_decision`]. `vatrena_recovery` makes the decisions.

mod apply;
mod coverage;
mod inspect;
mod stored_log;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_consensus::WalRecord;
use vatrena_recovery::{Decision, MemberDirectory, MemberKeys};
use vatrena_storage::{
    MAX_TEXT_FILE_BYTES, NodeDirectory, ObjectClient, SEGMENT_DIRECTORY, SealedLog,
    StoreInspection, StoreOwner, Wal, disk::DiskPath, inspect_store, list_recoveries,
    read_checksummed,
};
use vatrena_types::{CertifiedChange, Digest, Genesis, RecoveryPoint, decode};

pub use self::{
    apply::{Application, apply_decision, resume_recovery},
    inspect::inspect_node,
};
use crate::{
    config::{NodeConfig, read_genesis},
    epochs::apply_stored_changes,
    first_start::identify_file,
    identity::list_voting_keys,
};

/// The version of a decision's file, and of a node's copy of that.
pub const FILE_VERSION: u32 = 1;
/// A report of version 1 may silently omit blocks of the object store, so it is refused.
pub const REPORT_VERSION: u32 = 2;
/// Followed by the number of a recovery, it names the directory in `data/` with the files that it has replaced.
const BACKUP_PREFIX: &str = "before-recovery-";

/// The last decision that the operator has applied. It is stored outside `data/`, so it outlasts that disk.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredDecision {
    decision: Decision,
    /// The directory is in [`Decision::members`].
    has_reported: bool,
    is_finished: bool,
}

/// The directory and the object store of a stopped node.
pub struct StoppedNode {
    pub directory: DiskPath,
    pub store: Option<Arc<dyn ObjectClient>>,
    /// With `None`, the keys in `directory` determine whose store it must be.
    pub owner: Option<StoreOwner>,
}

impl StoppedNode {
    /// Reads `node.toml`. It does not access the store.
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            store: crate::store::create_reading_client(&NodeDirectory(directory.to_owned()))?,
            directory: directory.into(),
            owner: None,
        })
    }

    /// Returns the store with all its blocks, if the node has one.
    fn inspect_store(
        &self,
        genesis: &Genesis,
    ) -> Result<Option<(Arc<SealedLog>, StoreInspection)>> {
        let Some(client) = self.store.clone() else {
            return Ok(None);
        };
        let data_directory =
            NodeFiles(self.directory.clone()).get_path(NodeDirectory::get_data_directory);
        let sealed_log = SealedLog::open(&data_directory, client, genesis.compute_chain_id())?;
        let inspection = inspect_store(&data_directory, &sealed_log).context(
            "the store may have the only copy of a payment; if it is lost for good, run `vatrena store init` on an empty one",
        )?;
        match &self.owner {
            Some(owner) => inspection.check_owner(&sealed_log, owner)?,
            None => crate::store::check_owner(
                &NodeDirectory(self.directory.to_path_buf()),
                &sealed_log,
                &inspection,
            )?,
        }
        Ok(Some((sealed_log, inspection)))
    }
}

/// Returns the voting keys of the node in `directory`, or `None` for a follower.
pub fn read_member_keys(directory: &Path) -> Result<Option<MemberKeys>> {
    let directory = NodeDirectory(directory.to_owned());
    if !NodeConfig::read_file(&directory.get_config_path())?
        .upstreams
        .is_empty()
    {
        return Ok(None);
    }
    let path = directory.get_genesis_path();
    let identity = identify_file(&path, &path)
        .with_context(|| format!("cannot inspect {}", path.display()))?;
    Ok(Some(MemberKeys {
        keys: list_voting_keys(&directory)?,
        directory_id: Digest::hash_value("vatrena/6/directory", &identity),
    }))
}

/// Returns the member that has one of `keys`, by the changes of the node in `directory` or else by `other_changes`.
pub fn find_member(
    directory: &Path,
    keys: &MemberKeys,
    other_changes: &[Arc<CertifiedChange>],
) -> Result<Option<MemberDirectory>> {
    let directory = NodeDirectory(directory.to_owned());
    let mut genesis = read_genesis(&directory.get_genesis_path())?;
    let mut other_genesis = genesis.clone();
    // After a fork, the files may have conflicting changes. Those before the conflict stay applied.
    _ = apply_stored_changes(&directory, &mut genesis);
    _ = other_genesis.apply_changes(other_changes);
    Ok(keys.find_member(genesis.iter_epochs().chain(other_genesis.iter_epochs())))
}

/// Returns `genesis` with the records of `applied`, the node's last recovery. The file lacks them if an older copy
/// has replaced it. Fails if the node has not applied the last recovery of the file.
pub(crate) fn restore_records(
    directory: &NodeDirectory,
    genesis: &Genesis,
    applied: Option<&RecoveryPoint>,
) -> Result<Genesis> {
    let listed_number = genesis.get_recovery_number();
    let applied = applied
        .filter(|point| point.number > listed_number)
        .with_context(|| {
            format!(
                "genesis.toml lists recovery {listed_number}, which this node has not applied; run \
             `vatrena recovery apply --dir DIR DECISION` with the members' decision"
            )
        })?;
    let stored = NodeFiles(directory.0.clone().into()).read_decision()?;
    let stored = stored
        .filter(|stored| stored.decision.compute_point() == *applied)
        .with_context(|| {
            format!(
                "data/ is from after recovery {}, which genesis.toml lacks; run \
             `vatrena recovery apply --genesis genesis.toml DECISION` with the members' decision",
                applied.number
            )
        })?;
    Ok(stored.decision.build_genesis(genesis)?)
}

/// A node's directory on a disk.
struct NodeFiles(DiskPath);

impl NodeFiles {
    fn get_path(&self, select_path: fn(&NodeDirectory) -> PathBuf) -> DiskPath {
        self.0
            .replace_path(select_path(&NodeDirectory(self.0.to_path_buf())))
    }

    /// Returns `None` if the path does not exist.
    fn find_path(&self, select_path: fn(&NodeDirectory) -> PathBuf) -> Result<Option<DiskPath>> {
        let path = self.get_path(select_path);
        let exists = path
            .try_exists()
            .with_context(|| format!("cannot look for {}", path.display()))?;
        Ok(exists.then_some(path))
    }

    /// Like [`Self::find_path`], for a store. An interrupted creation leaves one without a directory of segments.
    fn find_store(&self, select_path: fn(&NodeDirectory) -> PathBuf) -> Result<Option<DiskPath>> {
        let path = self.get_path(select_path);
        let exists = path.join(SEGMENT_DIRECTORY).try_exists();
        Ok(exists
            .with_context(|| format!("cannot read {}", path.display()))?
            .then_some(path))
    }

    fn get_decision_path(&self) -> DiskPath {
        self.0.join("recovery-decision")
    }

    /// A damaged file counts as absent. If the node needs it, its start asks for the decision.
    fn read_decision(&self) -> Result<Option<StoredDecision>> {
        match read_checksummed(self.get_decision_path(), FILE_VERSION) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "ignoring the stored decision; `vatrena recovery apply` writes it again");
                Ok(None)
            }
            result => Ok(result?),
        }
    }

    /// Returns the last recovery that the stores have committed.
    fn read_committed_point(&self) -> Result<Option<RecoveryPoint>> {
        let plans = self
            .find_path(NodeDirectory::get_data_directory)?
            .map(list_recoveries)
            .transpose()?;
        Ok(plans
            .unwrap_or_default()
            .last()
            .map(|plan| decode(&plan.decision))
            .transpose()?)
    }

    fn read_genesis(&self) -> Result<Genesis> {
        let path = self.get_path(NodeDirectory::get_genesis_path);
        let parse_file = || {
            let text = String::from_utf8(path.read_file(MAX_TEXT_FILE_BYTES)?)?;
            anyhow::Ok(Genesis::parse_toml(&text)?)
        };
        parse_file().with_context(|| format!("cannot use {}", path.display()))
    }
}

fn read_wal_records(directory: &DiskPath) -> Result<Vec<WalRecord>> {
    let records = Wal::read_records(directory)?;
    let records = records
        .iter()
        .map(|record| WalRecord::decode_record(record));
    records
        .collect::<Result<_, _>>()
        .with_context(|| format!("cannot decode {}", directory.display()))
}

//! The IO of a recovery: [`inspect_node`] and [`apply_decision`]. `vatrena_recovery` makes the decisions.

mod apply;
mod inspect;
mod stored_log;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_consensus::WalRecord;
use vatrena_recovery::{Decision, MemberDirectory};
use vatrena_storage::{
    MAX_TEXT_FILE_BYTES, NodeDirectory, SEGMENT_DIRECTORY, Wal, disk::DiskPath, list_recoveries,
    read_checksummed,
};
use vatrena_types::{Digest, Genesis, RecoveryPoint, decode};

pub use self::{
    apply::{Application, apply_decision, resume_recovery},
    inspect::{check_coverage, inspect_node},
};
use crate::{
    config::read_genesis, epochs::apply_stored_changes, first_start::identify_file,
    identity::read_node_key,
};

/// The version of a report's file, of a decision's, and of a node's copy of that.
pub const FILE_VERSION: u32 = 1;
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

/// Returns the member whose key the node in `directory` has, or `None` for a follower.
pub fn read_member(directory: &Path) -> Result<Option<MemberDirectory>> {
    let directory = NodeDirectory(directory.to_owned());
    let mut genesis = read_genesis(&directory.get_genesis_path())?;
    // After a fork, the files may have conflicting changes. Those before the conflict stay applied.
    _ = apply_stored_changes(&directory, &mut genesis);
    let (member, _) = read_node_key(&directory, &genesis)?;
    let path = directory.get_genesis_path();
    let identity = identify_file(&path, &path)
        .with_context(|| format!("cannot inspect {}", path.display()))?;
    Ok(member.map(|member| MemberDirectory {
        name: genesis.validators[member].name,
        directory_id: Digest::hash_value("vatrena/6/directory", &identity),
    }))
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

    fn open_sealed_log(&self) -> Result<Option<std::sync::Arc<vatrena_storage::SealedLog>>> {
        crate::store::open_sealed_log(&NodeDirectory(self.0.to_path_buf()))
    }

    fn get_decision_path(&self) -> DiskPath {
        self.0.join("recovery-decision")
    }

    fn read_decision(&self) -> Result<Option<StoredDecision>> {
        Ok(read_checksummed(self.get_decision_path(), FILE_VERSION)?)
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

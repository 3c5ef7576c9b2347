//! The files in a node's evidence directory.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_consensus::Equivocation;
use vatrena_replica::fork_evidence::ForkEvidence;
use vatrena_storage::{
    MAX_CHECKSUMMED_BYTES, StorageError, create_directory, decode_checksummed, read_bounded,
    write_checksummed,
};
use vatrena_types::{CertifiedChange, Committee, SignedBatchHeader};

const FILE_VERSION: u32 = 2;
/// The files of versions 0.1.0 to 0.4.0 have no changes, and these two kinds share one version.
const OLD_PAIR_VERSION: u32 = 1;
const OLD_CHAIN_FORK_VERSION: u32 = 0x0100_0001;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    ChainFork(ForkEvidence),
    Equivocation(Box<Equivocation>),
    LaneFork(Box<[SignedBatchHeader; 2]>),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct EvidenceFile {
    /// The changes that the node knew, oldest first, so that the first genesis file verifies the
    /// evidence. `None` in a file of an older version.
    pub changes: Option<Vec<Arc<CertifiedChange>>>,
    pub evidence: Evidence,
}

impl EvidenceFile {
    pub fn new(committee: &Committee, evidence: Evidence) -> Self {
        let epochs = committee.iter_epochs();
        let mut changes = Vec::from_iter(epochs.filter_map(Committee::get_last_change).cloned());
        changes.reverse();
        Self {
            changes: Some(changes),
            evidence,
        }
    }

    /// Replaces the file `name` of `directory` durably.
    pub fn write_file(&self, directory: &Path, name: &str) -> Result<(), StorageError> {
        create_directory(directory)?;
        write_checksummed(&directory.join(name), FILE_VERSION, self)
    }

    /// Reads a file of any version, without verifying the evidence.
    pub fn read_file(path: &Path) -> Result<Self> {
        let contents = read_bounded(path, MAX_CHECKSUMMED_BYTES)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let path = &path.into();
        let evidence = match decode_checksummed(path, &contents, FILE_VERSION) {
            Err(StorageError::UnsupportedVersion { found, .. })
                if found == OLD_CHAIN_FORK_VERSION =>
            {
                Evidence::ChainFork(decode_checksummed(path, &contents, found)?)
            }
            // The two kinds differ in length, so at most one of them decodes.
            Err(StorageError::UnsupportedVersion { found, .. }) if found == OLD_PAIR_VERSION => {
                match decode_checksummed(path, &contents, found) {
                    Ok(equivocation) => Evidence::Equivocation(equivocation),
                    Err(_) => Evidence::LaneFork(decode_checksummed(path, &contents, found)?),
                }
            }
            result => return Ok(result?),
        };
        Ok(Self {
            changes: None,
            evidence,
        })
    }
}

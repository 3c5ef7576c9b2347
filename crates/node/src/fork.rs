//! The evidence that the chain has forked. While its file exists, the node refuses to start.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use vatrena_replica::fork_evidence::ForkEvidence;
use vatrena_storage::{
    NodeDirectory, StorageError, create_directory, read_checksummed, write_checksummed,
};

/// The name of the file in a node's evidence directory.
pub const FILE_NAME: &str = "chain-fork.evidence";

/// Distinct from the versions of the other kinds of evidence, so that the version identifies the kind.
const FILE_VERSION: u32 = 0x0100_0001;

/// The failure after which a node must not be restarted.
#[derive(Debug, thiserror::Error)]
#[error(
    "a certificate contradicts this node's chain, so more than f validators are faulty; \
     check {} with `vatrena evidence`, and see docs/monitoring.md before removing it",
    path.display()
)]
pub struct ChainForked {
    path: PathBuf,
}

/// Writes `evidence` durably. Returns a [`ChainForked`] error, even if the write fails.
pub(crate) fn record_fork(directory: &NodeDirectory, evidence: &ForkEvidence) -> anyhow::Error {
    let path = get_path(directory);
    let result = create_directory(&directory.get_evidence_directory())
        .and_then(|()| write_checksummed(&path, FILE_VERSION, evidence));
    if let Err(error) = result {
        tracing::error!(%error, ?evidence, "cannot write the evidence of a fork");
    }
    anyhow::Error::new(ChainForked { path }).context(format!(
        "two blocks are finalized at height {}",
        evidence.height
    ))
}

/// Fails with [`ChainForked`] if an earlier run has recorded a fork.
pub(crate) fn ensure_no_fork(directory: &NodeDirectory) -> Result<()> {
    let path = get_path(directory);
    let exists = path
        .try_exists()
        .with_context(|| format!("cannot look for {}", path.display()))?;
    if exists {
        Err(ChainForked { path }.into())
    } else {
        Ok(())
    }
}

/// Reads the evidence at `path`, without verifying it. Returns `None` for a file of another kind.
pub fn read_file(path: &Path) -> Result<Option<ForkEvidence>> {
    match read_checksummed(path, FILE_VERSION) {
        Err(StorageError::UnsupportedVersion { .. }) => Ok(None),
        result => result?
            .with_context(|| format!("{} does not exist", path.display()))
            .map(Some),
    }
}

fn get_path(directory: &NodeDirectory) -> PathBuf {
    directory.get_evidence_directory().join(FILE_NAME)
}

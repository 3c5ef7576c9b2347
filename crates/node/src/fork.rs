//! The evidence that the chain has forked. While its file exists, the node refuses to start.

use std::path::PathBuf;

use anyhow::{Context, Result};
pub use vatrena_replica::fork_evidence::ForkEvidence;
use vatrena_storage::NodeDirectory;
use vatrena_types::Committee;

use crate::evidence_file::{Evidence, EvidenceFile};

/// The name of the file in a node's evidence directory.
pub const FILE_NAME: &str = "chain-fork.evidence";

/// The failure after which a node must not be restarted.
#[derive(Debug, thiserror::Error)]
#[error(
    "a certificate contradicts this node's chain, so more than f validators are faulty; \
     check {} with `vatrena evidence`, and follow docs/recovery.md",
    path.display()
)]
pub struct ChainForked {
    path: PathBuf,
}

/// Writes `evidence` durably. Returns a [`ChainForked`] error, even if the write fails.
pub(crate) fn record_fork(
    directory: &NodeDirectory,
    committee: &Committee,
    evidence: ForkEvidence,
) -> anyhow::Error {
    let (path, height) = (get_path(directory), evidence.height);
    let file = EvidenceFile::new(committee, Evidence::ChainFork(evidence));
    if let Err(error) = file.write_file(&directory.get_evidence_directory(), FILE_NAME) {
        tracing::error!(%error, evidence = ?file.evidence, "cannot write the evidence of a fork");
    }
    anyhow::Error::new(ChainForked { path })
        .context(format!("two blocks are finalized at height {height}"))
}

fn has_fork_evidence(directory: &NodeDirectory) -> Result<bool> {
    let path = get_path(directory);
    path.try_exists()
        .with_context(|| format!("cannot look for {}", path.display()))
}

/// Fails with [`ChainForked`] if an earlier run has recorded a fork.
pub(crate) fn ensure_no_fork(directory: &NodeDirectory) -> Result<()> {
    if has_fork_evidence(directory)? {
        let path = get_path(directory);
        Err(ChainForked { path }.into())
    } else {
        Ok(())
    }
}

pub(crate) fn get_path(directory: &NodeDirectory) -> PathBuf {
    directory.get_evidence_directory().join(FILE_NAME)
}

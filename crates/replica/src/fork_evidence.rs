//! Proof that two different blocks were finalized at one height, which takes more than f faulty validators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BlockHeader, CertificateError, CertifiedChange, CommitCertificate, Committee, Digest,
    FinalizedBlock, Height, ResultCertificate, StateCertificate,
};

/// Far above the longest run of blocks without a certificate.
const MAX_PROOF_HEADERS: usize = 16_384;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForkEvidenceError {
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
    #[error("the headers do not lead from height {0} to the certified block")]
    BrokenChain(Height),
    #[error("the node had no certificate for its own block at height {0}")]
    MissingProof(Height),
    #[error("both certificates finalize the same block at height {0}")]
    SameBlock(Height),
}

/// A commit certificate, which finalizes its block and every ancestor of that block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    /// Consecutive headers in ascending height. If there are any, the last is the certified block.
    pub headers: Vec<BlockHeader>,
    pub certificate: Arc<CommitCertificate>,
}

impl FinalityProof {
    /// Collects the blocks from `first_height` up to the first that has a certificate. It verifies
    /// the links between them, but no signature.
    pub fn collect_blocks(
        first_height: Height,
        get_block: impl Fn(Height) -> Option<FinalizedBlock>,
    ) -> Option<Self> {
        let mut headers = Vec::<BlockHeader>::new();
        for height in Height::iter_range(first_height..=Height::MAX).take(MAX_PROOF_HEADERS) {
            let FinalizedBlock {
                header,
                certificate,
            } = get_block(height)?;
            if headers
                .last()
                .is_some_and(|parent| parent.get_hash() != header.parent)
            {
                return None;
            }
            headers.push(header);
            if let Some(certificate) = certificate {
                return Some(Self {
                    headers,
                    certificate,
                });
            }
        }
        None
    }

    /// Returns the hash that the proof finalizes at `height`.
    pub fn verify_hash(
        &self,
        committee: &Committee,
        height: Height,
    ) -> Result<Digest, ForkEvidenceError> {
        let certified = self.certificate.statement.0;
        let (mut proven_height, mut proven_hash) = (certified.height, certified.hash);
        let mut headers = self.headers.iter().rev();
        while proven_height != height {
            let header = headers
                .next()
                .filter(|header| proven_height > height && header.get_hash() == proven_hash)
                .ok_or(ForkEvidenceError::BrokenChain(height))?;
            (proven_height, proven_hash) = (proven_height - 1, header.parent);
        }
        self.certificate.verify_quorum(committee)?;
        Ok(proven_hash)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConflictingProof {
    Commit(FinalityProof),
    /// A quorum has executed the block, which an honest validator does only once it is finalized.
    Results(Arc<ResultCertificate>),
    /// Like `Results` for its boundary block, whose header also proves the parent.
    Change(Arc<CertifiedChange>),
    /// Like `Results`, for the state of a snapshot.
    State(Arc<StateCertificate>),
}

impl ConflictingProof {
    fn verify_hash(
        &self,
        committee: &Committee,
        height: Height,
    ) -> Result<Digest, ForkEvidenceError> {
        match self {
            Self::Commit(proof) => proof.verify_hash(committee, height),
            Self::Results(certificate) if certificate.statement.height == height => {
                certificate.verify_quorum(committee)?;
                Ok(certificate.statement.block_hash)
            }
            Self::State(certificate) if certificate.statement.height == height => {
                certificate.verify_quorum(committee)?;
                Ok(certificate.statement.block_hash)
            }
            Self::Results(_) | Self::State(_) => Err(ForkEvidenceError::BrokenChain(height)),
            Self::Change(change) => {
                let (boundary, results) = (&change.boundary, change.certificate.clone());
                let hash = Self::Results(results).verify_hash(committee, boundary.height)?;
                match boundary.height.0.checked_sub(height.0) {
                    Some(0) => Ok(hash),
                    Some(1) if hash == boundary.get_hash() => Ok(boundary.parent),
                    _ => Err(ForkEvidenceError::BrokenChain(height)),
                }
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkEvidence {
    pub height: Height,
    /// For the node's own block. `None` if its block store lacked that block or its certificate.
    pub own: Option<FinalityProof>,
    pub conflicting: ConflictingProof,
}

impl ForkEvidence {
    /// Returns the hashes of the own and the conflicting block.
    pub fn verify_evidence(&self, committee: &Committee) -> Result<[Digest; 2], ForkEvidenceError> {
        let own = self
            .own
            .as_ref()
            .ok_or(ForkEvidenceError::MissingProof(self.height))?;
        let own_hash = own.verify_hash(committee, self.height)?;
        let conflicting_hash = self.conflicting.verify_hash(committee, self.height)?;
        if own_hash == conflicting_hash {
            return Err(ForkEvidenceError::SameBlock(self.height));
        }
        Ok([own_hash, conflicting_hash])
    }
}

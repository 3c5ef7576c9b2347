//! The proof that the log had no block above a height when a nonce was created.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AbsenceNonce, CertificateError, Committee, Digest, Height, Signature, Statement, ValidatorIndex,
};

/// No block above `height` had a commit certificate when the signer received `root` (C10).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadBound {
    /// A nonce, or the root of a hash tree of nonces.
    pub root: Digest,
    pub height: Height,
    /// The signer has not waited Δ, so the bound covers only the blocks for which it has commit-voted.
    pub is_immediate: bool,
}

impl Statement for HeadBound {
    const DOMAIN: &'static str = "vatrena/6/head-bound";
    const IS_BOUND_TO_RECOVERY: bool = true;
}

/// The signatures of q validators on a [`HeadBound`] each, all with the same root. At least one signer is
/// correct, so the greatest of their heights bounds the log. Immediate bounds need the signatures of all voters,
/// which include the correct signer of each commit certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadProof {
    /// The siblings on the path from the nonce to the root.
    pub path: Vec<Digest>,
    /// In ascending order of signer.
    pub signatures: Vec<(ValidatorIndex, Height, Signature)>,
    pub is_immediate: bool,
}

impl HeadProof {
    /// Returns the leaf for the nonce of a client.
    pub fn hash_nonce(nonce: &AbsenceNonce) -> Digest {
        Digest::hash_bytes("vatrena/6/nonce", nonce)
    }

    /// Returns the parent of two nodes of a tree of nonces. A path only has to show that the root was
    /// computed after the nonce, so the order of the arguments is irrelevant.
    pub fn hash_siblings(first: Digest, second: Digest) -> Digest {
        Digest::hash_value(
            "vatrena/6/nonce-tree",
            &(first.min(second), first.max(second)),
        )
    }

    pub fn get_height(&self) -> Height {
        let heights = self.signatures.iter().map(|&(_, height, _)| height);
        heights.max().unwrap_or_default()
    }

    /// Returns a height above which no block had a commit certificate when `nonce` was created.
    pub fn verify_nonce(
        &self,
        nonce: Digest,
        committee: &Committee,
    ) -> Result<Height, CertificateError> {
        let (actual, is_immediate) = (self.signatures.len(), self.is_immediate);
        let expected = if is_immediate {
            committee.get_voter_count()
        } else {
            committee.get_quorum()
        };
        if actual != expected {
            return Err(CertificateError::SignatureCount { actual, expected });
        }
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::SignerOrder);
        }
        let root = self.path.iter().copied().fold(nonce, Self::hash_siblings);
        let statements =
            Vec::from_iter(self.signatures.iter().map(|&(signer, height, signature)| {
                (
                    signer,
                    HeadBound {
                        root,
                        height,
                        is_immediate,
                    },
                    signature,
                )
            }));
        match committee.verify_statements(&statements) {
            true => Ok(self.get_height()),
            false => Err(CertificateError::InvalidSignature),
        }
    }
}

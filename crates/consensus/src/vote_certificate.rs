//! The two kinds of certificate that lock a block, and their order (C2, C3).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BlockRef, Certificate, CertificateError, Committee, QuorumCertificate, Statement,
};

/// The signer accepted the block, in the wide setting, and did not wait for a rival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FastVote(pub BlockRef);

impl Statement for FastVote {
    const DOMAIN: &'static str = "vatrena/1/fast-vote";
}

/// Returns E: two sets of this many validators share a correct one.
pub fn get_fast_quorum(committee: &Committee) -> usize {
    (committee.get_voter_count() + committee.get_fault_limit()) / 2 + 1
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VoteCertificate {
    /// q votes.
    Ordinary(Arc<QuorumCertificate>),
    /// E fast votes.
    Fast(Arc<Certificate<FastVote>>),
}

impl VoteCertificate {
    pub fn get_block(&self) -> BlockRef {
        match self {
            Self::Ordinary(certificate) => certificate.statement.0,
            Self::Fast(certificate) => certificate.statement.0,
        }
    }

    pub fn verify_votes(&self, committee: &Committee) -> Result<(), CertificateError> {
        match self {
            Self::Ordinary(certificate) => certificate.verify_quorum(committee),
            Self::Fast(certificate) => {
                certificate.verify_signers(committee, get_fast_quorum(committee))
            }
        }
    }

    pub(crate) fn is_fast(&self) -> bool {
        matches!(self, Self::Fast(_))
    }

    pub(crate) fn get_rank(&self) -> Rank {
        let strength = if self.is_fast() {
            Strength::Fast
        } else {
            Strength::Ordinary
        };
        Rank::new(self.get_block(), strength)
    }

    /// Returns whether the certificate is for another block than `other`, and ranks higher.
    pub(crate) fn supersedes(&self, other: Option<&Self>) -> bool {
        other.is_none_or(|other| {
            self.get_rank() > other.get_rank() && self.get_block() != other.get_block()
        })
    }
}

/// Stalled validators can complete a fast certificate for the rival of a committed block, so within
/// one round it ranks lowest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Strength {
    Fast,
    Ordinary,
    Commit,
}

/// The view, round and strength of a certificate. An epoch's genesis block ranks below all of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(Option<(u64, u64, Strength)>);

impl Rank {
    fn new(block: BlockRef, strength: Strength) -> Self {
        Self((block.view > 0).then_some((block.view, block.round, strength)))
    }

    pub fn from_committed_block(block: BlockRef) -> Self {
        Self::new(block, Strength::Commit)
    }

    pub fn precedes_view(self, view: u64) -> bool {
        self.0.is_none_or(|(own_view, ..)| own_view < view)
    }
}

//! Transferable proof that a leader equivocated (C0).

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{BlockRef, Committee, Proposal, Signature, ValidatorIndex};

/// A block reference with the signature of its view's leader on [`Proposal`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    pub block: BlockRef,
    pub signature: Signature,
}

impl SignedProposal {
    #[must_use]
    pub fn verify_signature(&self, committee: &Committee) -> bool {
        let leader = committee.get_leader(self.block.view);
        committee.verify_signature(leader, &Proposal(self.block), &self.signature)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the proposals are not different blocks of one view and round")]
    NoConflict,
    #[error("a proposal is not signed by validator {0}, the leader of its view")]
    InvalidSignature(ValidatorIndex),
}

/// Two proposals for one round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    pub first: SignedProposal,
    pub second: SignedProposal,
}

impl Equivocation {
    pub fn get_view(&self) -> u64 {
        self.first.block.view
    }

    /// Checks the evidence against the committee alone, and returns the leader that equivocated.
    pub fn verify_evidence(&self, committee: &Committee) -> Result<ValidatorIndex, EvidenceError> {
        let (first, second) = (self.first.block, self.second.block);
        if (first.view, first.round) != (second.view, second.round) || first == second {
            return Err(EvidenceError::NoConflict);
        }
        let leader = committee.get_leader(first.view);
        if self.first.verify_signature(committee) && self.second.verify_signature(committee) {
            Ok(leader)
        } else {
            Err(EvidenceError::InvalidSignature(leader))
        }
    }
}

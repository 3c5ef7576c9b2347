//! The certificates that lock a block, and their order (C2, C3, L3).

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BlockRef, Certificate, CertificateError, Committee, QuorumCertificate, Signature, Signer,
    Statement, ValidatorSet,
};

/// The signer accepted the block, in the wide setting, and did not wait for a rival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FastVote(pub BlockRef);

impl Statement for FastVote {
    const DOMAIN: &'static str = "vatrena/1/fast-vote";
}

/// A [`FastVote`] in a round whose parent has named `members`. They determine the threshold, and a correct signer
/// has read them in that header, so a certificate is verified without it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoterSetVote {
    pub block: BlockRef,
    pub members: ValidatorSet,
}

impl Statement for VoterSetVote {
    const DOMAIN: &'static str = "vatrena/8/voter-set-vote";
}

/// The fast vote that an echo carries for its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignedFastVote {
    /// With a voter set, the signature is on [`VoterSetVote`], and otherwise on [`FastVote`].
    pub voter_set: Option<ValidatorSet>,
    pub signature: Signature,
}

impl SignedFastVote {
    pub fn sign_block(signer: &Signer, block: BlockRef, voter_set: Option<ValidatorSet>) -> Self {
        let signature = match voter_set {
            Some(members) => signer.sign_statement(&VoterSetVote { block, members }),
            None => signer.sign_statement(&FastVote(block)),
        };
        Self {
            voter_set,
            signature,
        }
    }

    pub(crate) fn serialize_option(
        vote: &Option<Self>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        let encoding = vote.map_or(FastVoteEncoding::Absent, |vote| match vote.voter_set {
            Some(members) => FastVoteEncoding::VoterSet(members, vote.signature),
            None => FastVoteEncoding::AllVoters(vote.signature),
        });
        encoding.serialize(writer)
    }

    pub(crate) fn deserialize_option(reader: &mut impl io::Read) -> io::Result<Option<Self>> {
        let (voter_set, signature) = match FastVoteEncoding::deserialize_reader(reader)? {
            FastVoteEncoding::Absent => return Ok(None),
            FastVoteEncoding::AllVoters(signature) => (None, signature),
            FastVoteEncoding::VoterSet(members, signature) => (Some(members), signature),
        };
        Ok(Some(Self {
            voter_set,
            signature,
        }))
    }
}

/// The first two variants have the encoding of an optional signature, which protocol versions 1 to 3 use.
#[derive(BorshSerialize, BorshDeserialize)]
enum FastVoteEncoding {
    Absent,
    AllVoters(Signature),
    VoterSet(ValidatorSet, Signature),
}

/// Returns t: two sets of this many among `member_count` validators share a correct one.
pub fn get_fast_threshold(committee: &Committee, member_count: usize) -> usize {
    (member_count + committee.get_fault_limit()) / 2 + 1
}

/// Returns E, the threshold among all voters.
pub fn get_fast_quorum(committee: &Committee) -> usize {
    get_fast_threshold(committee, committee.get_voter_count())
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VoteCertificate {
    /// q votes.
    Ordinary(Arc<QuorumCertificate>),
    /// E fast votes.
    Fast(Arc<Certificate<FastVote>>),
    /// t fast votes of the members of a voter set.
    VoterSet(Arc<Certificate<VoterSetVote>>),
}

impl VoteCertificate {
    pub fn get_block(&self) -> BlockRef {
        match self {
            Self::Ordinary(certificate) => certificate.statement.0,
            Self::Fast(certificate) => certificate.statement.0,
            Self::VoterSet(certificate) => certificate.statement.block,
        }
    }

    pub fn verify_votes(&self, committee: &Committee) -> Result<(), CertificateError> {
        match self {
            Self::Ordinary(certificate) => certificate.verify_quorum(committee),
            Self::Fast(certificate) => {
                certificate.verify_signers(committee, get_fast_quorum(committee))
            }
            Self::VoterSet(certificate) => {
                let members = certificate.statement.members;
                let mut signers = certificate.signatures.iter().map(|(signer, _)| *signer);
                if !committee.is_valid_voter_set(members)
                    || !signers.all(|signer| members.contains(signer))
                {
                    return Err(CertificateError::InvalidVoterSet);
                }
                certificate.verify_signers(committee, get_fast_threshold(committee, members.len()))
            }
        }
    }

    pub fn is_fast(&self) -> bool {
        !matches!(self, Self::Ordinary(_))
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

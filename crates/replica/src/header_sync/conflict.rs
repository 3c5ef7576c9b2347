//! Comparison of finalized blocks with the stored chain.

use std::sync::Arc;

use vatrena_types::{BlockHeader, Committee, Digest, FinalizedBlock, Height, StateCertificate};

use crate::fork_evidence::{ConflictingProof, FinalityProof, ForkEvidence};

/// Returns the hash at `height`, from the stored block or else from its stored child.
pub(super) fn find_finalized_hash(
    height: Height,
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Option<Digest> {
    get_stored(height)
        .map(|block| block.header.get_hash())
        .or_else(|| Some(get_stored(height.checked_add(1)?)?.header.parent))
}

/// Returns the height at which `header` or its parent differs from the stored chain.
pub(super) fn find_conflict(
    header: &BlockHeader,
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Option<Height> {
    if let Some(hash) = find_finalized_hash(header.height, &get_stored)
        && hash != header.get_hash()
    {
        return Some(header.height);
    }
    let parent = get_stored(header.height.checked_sub(1)?)?.header;
    (parent.get_hash() != header.parent).then_some(parent.height)
}

/// Pairs `conflicting` with the proof of the stored chain at `height`.
pub(super) fn create_evidence(
    height: Height,
    conflicting: ConflictingProof,
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Box<ForkEvidence> {
    let own = FinalityProof::collect_blocks(height, &get_stored)
        .or_else(|| FinalityProof::collect_blocks(height.checked_add(1)?, &get_stored));
    Box::new(ForkEvidence {
        height,
        own,
        conflicting,
    })
}

/// Returns the evidence if the change that began the epoch of `committee` contradicts the stored chain.
pub fn find_change_conflict(
    committee: &Committee,
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Option<Box<ForkEvidence>> {
    let change = committee.get_last_change()?;
    let height = find_conflict(&change.boundary, &get_stored)
        .or_else(|| find_conflict(&BlockHeader::create_genesis(committee), &get_stored))?;
    let conflicting = ConflictingProof::Change(change.clone());
    Some(create_evidence(height, conflicting, get_stored))
}

/// Returns the evidence if the verified `certificate` of a snapshot contradicts the stored chain.
pub fn find_state_conflict(
    certificate: &StateCertificate,
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Option<Box<ForkEvidence>> {
    let state = certificate.statement;
    (find_finalized_hash(state.height, &get_stored)? != state.block_hash).then(|| {
        let conflicting = ConflictingProof::State(Arc::new(certificate.clone()));
        create_evidence(state.height, conflicting, get_stored)
    })
}

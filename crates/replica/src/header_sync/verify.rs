//! Decides which blocks of a peer's response are proven to be finalized.

use std::ops::RangeInclusive;

use vatrena_types::{CertificateError, Committee, DecodeError, FinalizedBlock, Height, decode};

use super::{
    conflict::{create_evidence, find_conflict, find_finalized_hash},
    message::{MAX_RESPONSE_BLOCKS, MAX_RESPONSE_BYTES},
};
use crate::fork_evidence::{ConflictingProof, FinalityProof, ForkEvidence};

/// Consecutive blocks without a certificate that one response may contribute, so that a peer that strips
/// certificates ranks as incomplete. It is no limit on the stored log, since an honest run can be longer.
pub const MAX_UNCERTIFIED_RUN: usize = 32;

/// A response that no honest peer sends, unless it knows a later epoch.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResponseError {
    #[error("response of {0} bytes exceeds the size or the block count limit")]
    TooLarge(usize),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("block {0} is out of order or outside the requested range")]
    UnexpectedHeight(Height),
    #[error("block {0} contradicts the finalized chain")]
    WrongHeader(Height),
    #[error("a commit certificate contradicts the finalized block at height {}", .0.height)]
    Fork(Box<ForkEvidence>),
    #[error("block {0} carries the certificate of another block")]
    ForeignCertificate(Height),
    #[error("block {height}: {cause}")]
    InvalidCertificate {
        height: Height,
        cause: CertificateError,
    },
}

impl ResponseError {
    /// Returns whether a change that `committee` lacks may make the response valid.
    pub fn may_be_of_later_epoch(&self, committee: &Committee) -> bool {
        matches!(self, Self::InvalidCertificate { height, .. } if *height > committee.get_first_height())
    }
}

/// Returns the proven blocks of a response in descending height, so that storing any prefix of them
/// leaves no block without its proof.
///
/// A block is proven by its own commit certificate, or by the parent hash in a proven or stored
/// child. Blocks with neither are dropped: a later response may supply the child.
pub fn verify_response(
    committee: &Committee,
    requested: RangeInclusive<Height>,
    encoded_blocks: &[u8],
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Result<Vec<FinalizedBlock>, ResponseError> {
    let mut proven = Vec::<FinalizedBlock>::new();
    let mut uncertified_run = 0;
    let blocks = decode_blocks(requested, encoded_blocks)?;
    check_conflicts(committee, &blocks, &get_stored)?;
    for block in blocks.into_iter().rev() {
        let (height, hash) = (block.header.height, block.header.get_hash());
        let stored = get_stored(height);
        let expected_hash = match (&stored, proven.last()) {
            (Some(stored), _) => Some(stored.header.get_hash()),
            (None, Some(child)) if child.header.height == height + 1 => Some(child.header.parent),
            (None, _) => height
                .checked_add(1)
                .and_then(&get_stored)
                .map(|child| child.header.parent),
        };
        // A view tells only whether a certificate is outdated. An epoch's first block has view 0, and a child proves it.
        let has_outdated_certificate =
            block.certificate.is_some() && committee.has_abandoned_block(&block.header.get_ref());
        if expected_hash.map_or(has_outdated_certificate, |expected| expected != hash) {
            return Err(ResponseError::WrongHeader(height));
        }
        if let Some(stored) =
            stored.filter(|stored| stored.certificate.is_some() || block.certificate.is_none())
        {
            // The response adds nothing at this height, so its certificate is not examined.
            proven.push(stored);
        } else if let Some(certificate) = &block.certificate {
            if certificate.statement.0 != block.header.get_ref() {
                return Err(ResponseError::ForeignCertificate(height));
            }
            certificate
                .verify_quorum(committee)
                .map_err(|cause| ResponseError::InvalidCertificate { height, cause })?;
            uncertified_run = 0;
            proven.push(block);
        } else if expected_hash.is_some() && uncertified_run < MAX_UNCERTIFIED_RUN {
            uncertified_run += 1;
            proven.push(block);
        }
    }
    Ok(proven)
}

/// Fails if a block contradicts the stored chain. The highest such block is the nearest to a
/// certificate, so it alone is examined, and a response costs at most one more verification.
fn check_conflicts(
    committee: &Committee,
    blocks: &[FinalizedBlock],
    get_stored: impl Fn(Height) -> Option<FinalizedBlock>,
) -> Result<(), ResponseError> {
    let mut conflicts = blocks.iter().rev().filter_map(|block| {
        Some((
            block.header.height,
            find_conflict(&block.header, &get_stored)?,
        ))
    });
    let Some((block_height, conflict_height)) = conflicts.next() else {
        return Ok(());
    };
    // The certificate may be on a descendant that an earlier response supplied.
    let get_block = |height| {
        let index = blocks.binary_search_by_key(&height, |block| block.header.height);
        index.map_or_else(|_| get_stored(height), |index| Some(blocks[index].clone()))
    };
    // A forged header can come with the true certificate of its height, which proves the own block.
    let own_hash = find_finalized_hash(conflict_height, &get_stored);
    Err(FinalityProof::collect_blocks(block_height, get_block)
        .filter(|proof| !committee.precedes_recovery(&proof.certificate.statement.0))
        .filter(|proof| {
            (proof.verify_hash(committee, conflict_height)).is_ok_and(|hash| Some(hash) != own_hash)
        })
        .map_or(ResponseError::WrongHeader(block_height), |proof| {
            ResponseError::Fork(create_evidence(
                conflict_height,
                ConflictingProof::Commit(proof),
                &get_stored,
            ))
        }))
}

fn decode_blocks(
    requested: RangeInclusive<Height>,
    encoded_blocks: &[u8],
) -> Result<Vec<FinalizedBlock>, ResponseError> {
    let block_count = encoded_blocks
        .first_chunk()
        .map_or(0, |count| u32::from_le_bytes(*count));
    // The sender may be in another epoch, which has another chunk length.
    if encoded_blocks.len() > MAX_RESPONSE_BYTES || block_count as usize > MAX_RESPONSE_BLOCKS {
        return Err(ResponseError::TooLarge(encoded_blocks.len()));
    }
    let blocks: Vec<FinalizedBlock> = decode(encoded_blocks)?;
    let mut previous_height = Height(0);
    for FinalizedBlock { header, .. } in &blocks {
        let height = header.height;
        if height <= previous_height || !requested.contains(&height) || header.is_padding() {
            return Err(ResponseError::UnexpectedHeight(height));
        }
        previous_height = height;
    }
    Ok(blocks)
}

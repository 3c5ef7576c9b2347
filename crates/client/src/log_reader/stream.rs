//! One `ReadLog` stream, decoded into one part per block.
//!
//! Headers are verified against a commit certificate before any of their bodies is read, so a lying
//! node can make the reader buffer only a bounded run of headers.

use std::{collections::VecDeque, time::Duration};

use tokio::time::timeout;
use tonic::Streaming;
use vatrena_types::{
    Batch, BlockHeader, CommitVote, FinalizedBlock, Height, ProofError, Resolution,
    SettlementReceipt, decode,
};

use crate::{
    LogContent, NodeError,
    context::GroupContext,
    proto::{BlockOutcomes, ReadLogRequest, ReadLogResponse, read_log_response::Item},
    scoped_log::get_position,
};

/// The most consecutive headers without a certificate: 50 MB at 64 validators.
const MAX_UNCERTIFIED_HEADERS: usize = 16_384;

/// Bounds the resolutions of one block, which are unverified until its outcomes arrive: about 9 million.
const MAX_RESOLUTION_BYTES: usize = 512 << 20;

/// What one stripe has of a block. The header and the settlements are verified. Each batch matches
/// its own header; whether the block orders it depends on the other stripes.
pub(super) struct BlockPart {
    pub height: Height,
    pub timestamp_ms: u64,
    /// Of all stripes together.
    pub batch_count: usize,
    /// Only stripe 0 keeps it, so that further stripes do not multiply the buffered headers.
    pub header: Option<BlockHeader>,
    pub batches: Vec<Batch>,
    pub outcomes: Option<BlockOutcomes>,
    /// In their groups.
    pub resolutions: Vec<Vec<Resolution>>,
    pub settlements: Vec<SettlementReceipt>,
}

pub(super) struct LogStream {
    responses: Streaming<ReadLogResponse>,
    request: ReadLogRequest,
    next_height: u64,
    /// The blocks of the verified headers, whose content comes next on the stream.
    empty_parts: VecDeque<BlockPart>,
    /// The time limit of each item.
    pub stall_timeout: Duration,
    /// The size of the items since the caller last reset it.
    pub received_bytes: usize,
}

impl LogStream {
    pub fn new(
        responses: Streaming<ReadLogResponse>,
        request: ReadLogRequest,
        stall_timeout: Duration,
    ) -> Self {
        Self {
            responses,
            request,
            next_height: request.from_height,
            empty_parts: VecDeque::new(),
            stall_timeout,
            received_bytes: 0,
        }
    }

    pub async fn read_part(&mut self, context: &GroupContext) -> Result<BlockPart, NodeError> {
        let (height, content) = (self.next_height, self.request.content());
        if self.empty_parts.is_empty() {
            self.read_headers(context, height).await?;
        }
        let mut part = (self.empty_parts.pop_front()).expect("a run has at least one header");
        match (content, &part.header) {
            (LogContent::Headers, _) => {}
            (LogContent::Settlements, Some(header)) => {
                part.settlements = self.read_settlements(context, header).await?;
            }
            _ => part.batches = self.read_batches(part.height, part.batch_count).await?,
        }
        if content == LogContent::Outcomes && self.request.stripe_index == 0 {
            self.read_outcomes(&mut part).await?;
        }
        self.next_height += 1;
        Ok(part)
    }

    async fn read_outcomes(&mut self, part: &mut BlockPart) -> Result<(), NodeError> {
        let mut size_bytes = 0;
        while part.outcomes.is_none() {
            match self.read_item().await? {
                Item::Resolutions(encoded) if size_bytes < MAX_RESOLUTION_BYTES => {
                    size_bytes += encoded.len().max(1 << 10);
                    part.resolutions.push(decode(&encoded)?);
                }
                Item::Outcomes(outcomes) => part.outcomes = Some(outcomes),
                _ => {
                    return Err(NodeError::create_invalid_answer(format!(
                        "expected the outcomes of block {}",
                        part.height
                    )));
                }
            }
        }
        Ok(())
    }

    /// Reads headers from `first_height` up to one with a certificate, which proves them all.
    async fn read_headers(
        &mut self,
        context: &GroupContext,
        first_height: u64,
    ) -> Result<(), NodeError> {
        let mut parent: Option<BlockHeader> = None;
        for height in (first_height..=u64::MAX).take(MAX_UNCERTIFIED_HEADERS) {
            let Item::Block(encoded) = self.read_item().await? else {
                return Err(NodeError::create_invalid_answer(format!(
                    "expected the header of block {height}"
                )));
            };
            let FinalizedBlock {
                header,
                certificate,
            } = decode(&encoded)?;
            // Padding has commit certificates, but the next epoch has other blocks at its heights.
            if header.height != height
                || header.is_padding()
                || parent
                    .as_ref()
                    .is_some_and(|parent| !header.extends_header(parent))
            {
                return Err(NodeError::create_invalid_answer(format!(
                    "block {} does not continue the chain at height {height}",
                    header.height
                )));
            }
            let statement = CommitVote(header.get_ref());
            self.empty_parts.push_back(BlockPart {
                height: header.height,
                timestamp_ms: header.timestamp_ms,
                batch_count: (header.iter_advanced_lanes())
                    .map(|(_, entry)| entry.batch_count as usize)
                    .fold(0, usize::saturating_add),
                header: (self.request.stripe_index == 0).then(|| header.clone()),
                batches: Vec::new(),
                outcomes: None,
                resolutions: Vec::new(),
                settlements: Vec::new(),
            });
            parent = Some(header);
            if let Some(certificate) = certificate {
                if certificate.statement != statement {
                    return Err(ProofError::StatementMismatch.into());
                }
                return context
                    .commit_certificates
                    .verify_certificate(certificate)
                    .map(drop);
            }
        }
        Err(NodeError::create_invalid_answer(format!(
            "{MAX_UNCERTIFIED_HEADERS} headers without a certificate"
        )))
    }

    async fn read_batches(
        &mut self,
        height: Height,
        batch_count: usize,
    ) -> Result<Vec<Batch>, NodeError> {
        let mut batches = Vec::new();
        for position in 0..batch_count {
            if self.request.get_batch_stripe(height, position) != self.request.stripe_index {
                continue;
            }
            let Item::Batch(encoded) = self.read_item().await? else {
                return Err(NodeError::create_invalid_answer(format!(
                    "expected batch {position} of block {height}"
                )));
            };
            batches.push(Batch::decode(encoded)?);
        }
        Ok(batches)
    }

    /// Each settlement is verified as it arrives, so the size of the block bounds their number.
    async fn read_settlements(
        &mut self,
        context: &GroupContext,
        header: &BlockHeader,
    ) -> Result<Vec<SettlementReceipt>, NodeError> {
        let Item::Outcomes(BlockOutcomes { certificate, .. }) = self.read_item().await? else {
            return Err(NodeError::create_invalid_answer(format!(
                "expected the result certificate of block {}",
                header.height
            )));
        };
        let certificate = context
            .result_certificates
            .verify_certificate(decode(&certificate)?)?;
        if certificate.statement.block_hash != header.get_hash() {
            return Err(ProofError::StatementMismatch.into());
        }
        let mut receipts: Vec<SettlementReceipt> = Vec::new();
        loop {
            let settlement = match self.read_item().await? {
                Item::Settlement(settlement) => settlement,
                Item::EndOfSettlements(_) => return Ok(receipts),
                _ => {
                    return Err(NodeError::create_invalid_answer(format!(
                        "expected the settlements of block {}",
                        header.height
                    )));
                }
            };
            let receipt = SettlementReceipt {
                transaction: context.decode_signed_transaction(&settlement.transaction)?,
                proof: decode(&settlement.proof)?,
                certificate: certificate.clone(),
            };
            receipt.proof.check_outcome(&receipt.transaction.get_id())?;
            if receipt.proof.header != certificate.statement {
                return Err(ProofError::StatementMismatch.into());
            }
            if receipts
                .last()
                .is_some_and(|last| get_position(last) >= get_position(&receipt))
            {
                return Err(NodeError::create_invalid_answer(
                    "the settlements are not in execution order",
                ));
            }
            receipts.push(receipt);
        }
    }

    async fn read_item(&mut self) -> Result<Item, NodeError> {
        let response = timeout(self.stall_timeout, self.responses.message())
            .await
            .map_err(|_| NodeError::NoAnswer)??;
        let item = response
            .and_then(|response| response.item)
            .ok_or_else(|| NodeError::Connection("the node ended the stream".to_owned()))?;
        self.received_bytes += item.encoded_len();
        Ok(item)
    }
}

//! `junk_headers`: fills the outsiders' fetch queues with batches that do not exist, while they need
//! those queues for the batches that it withholds.
//!
//! Each burst has signed batches of the own lane whose parents do not exist, and then unsigned headers
//! far ahead in every lane.

use std::time::Duration;

use bytes::Bytes;
use vatrena_types::{Batch, BatchHeader, Digest, Signature, SignedBatchHeader, encode};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, LanesMessage};
use super::withhold_body;

/// The first burst waits until some batches of the own lane have been withheld.
const FIRST_BURST_DELAY: Duration = Duration::from_secs(1);
/// An invalid batch gets its sender ignored for a while.
const BURST_PERIOD: Duration = Duration::from_secs(12);
const HEADERS_PER_LANE: u64 = 32;
const DISTANT_HEIGHT: u64 = 1 << 40;

#[derive(Default)]
pub struct JunkHeaders {
    /// The latest batch of the own lane.
    own_batch: Option<Bytes>,
}

impl Strategy<BulkMessage> for JunkHeaders {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        if let BulkMessage::Lanes(LanesMessage::Batch { bytes, .. }) = message
            && SignedBatchHeader::decode_prefix(bytes)
                .is_ok_and(|signed| signed.header.lane == outbox.coalition.get_own_index())
        {
            self.own_batch = Some(bytes.clone());
        }
        withhold_body::Bodies.filter_outbound(peer, message, outbox)
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<BulkMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        if coalition.get_age() < FIRST_BURST_DELAY {
            return Some(FIRST_BURST_DELAY);
        }
        let mut send_batch = |name, bytes| {
            let message = LanesMessage::Batch {
                routes: None,
                bytes,
            };
            outbox.send_lie(name, coalition.outsiders.iter().copied(), message);
        };
        let create_digest = |height: u64| Digest::hash_value("junk header", &height);
        if let Some(bytes) = self.own_batch.clone() {
            let batch = Batch::decode(bytes).expect("the own node sealed the batch");
            let signer = coalition.get_signer(coalition.get_own_index());
            for height in (1..=HEADERS_PER_LANE).map(|index| batch.get_header().height + 64 * index)
            {
                let transactions = batch.get_transactions()[..1].to_vec();
                let orphan =
                    Batch::seal_transactions(signer, height, create_digest(height), transactions);
                send_batch("batches_without_parents", orphan.get_bytes().clone());
            }
        }
        for lane in coalition.get_committee().iter_validators() {
            for height in (0..HEADERS_PER_LANE).map(|index| DISTANT_HEIGHT + 64 * index) {
                let header = BatchHeader {
                    lane,
                    height,
                    parent: create_digest(height),
                    transactions_root: Digest::ZERO,
                    transaction_count: 0,
                    size_bytes: SignedBatchHeader::ENCODED_BYTES as u32,
                };
                let signed = SignedBatchHeader {
                    header,
                    signature: Signature([0; 64]),
                };
                send_batch("unsigned_headers", encode(&signed).into());
            }
        }
        Some(BURST_PERIOD)
    }
}

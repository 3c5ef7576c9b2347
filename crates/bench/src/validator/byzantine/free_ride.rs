//! `free_ride`: takes all the bytes that it can get, and delivers none.
//!
//! It stays responsive on the bulk plane, offers to relay, reports that it lags and that every relay
//! has failed it, and asks every outsider for every batch. It serves no client and does not vote.

use vatrena_lanes::{Status, Ticket};
use vatrena_types::{BatchId, Height, SignedBatchHeader};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, LanesMessage};

/// The limit of a list in one message.
const MAX_LIST_LENGTH: usize = 256;

#[derive(Default)]
pub struct FreeRiding {
    /// For each peer, the batches that have arrived since the last status to it.
    new_ids: Vec<Vec<BatchId>>,
}

impl Strategy<BulkMessage> for FreeRiding {
    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        if let BulkMessage::Lanes(LanesMessage::Batch { bytes, .. }) = message
            && let Ok(signed) = SignedBatchHeader::decode_prefix(bytes)
        {
            (self.new_ids).resize(outbox.coalition.get_committee().get_size(), Vec::new());
            let id = signed.header.compute_id();
            for ids in (self.new_ids.iter_mut()).filter(|ids| ids.len() < MAX_LIST_LENGTH) {
                ids.push(id);
            }
        }
        Disposition::Forward
    }

    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let coalition = outbox.coalition;
        match message {
            BulkMessage::Lanes(LanesMessage::Status(_)) => {
                let ids = self
                    .new_ids
                    .get_mut(peer)
                    .map(std::mem::take)
                    .unwrap_or_default();
                let peer_ids = ids.iter().filter(|id| usize::from(id.lane) == peer);
                let status = Status {
                    assembled_height: Height(0),
                    spare_bytes_per_second: u64::MAX,
                    fetched_lanes: coalition.get_committee().iter_validators().collect(),
                    stored_ids: ids.iter().map(|&id| id.into()).collect(),
                    missed_heights: peer_ids.map(|id| id.height).collect(),
                    refused_lanes: Vec::new(),
                };
                let ranges = ids
                    .iter()
                    .map(|&id| (Ticket(u64::MAX), id.into()))
                    .collect();
                let fetch = LanesMessage::Fetch {
                    ranges,
                    is_urgent: true,
                };
                outbox.send_lie("feigned_requests", [peer], fetch);
                Disposition::Replace("false_statuses", LanesMessage::Status(status).into())
            }
            BulkMessage::Lanes(LanesMessage::Fetch { .. }) => Disposition::Forward,
            BulkMessage::Lanes(_) => Disposition::Discard("withheld_bulk_messages"),
            _ => Disposition::Forward,
        }
    }
}

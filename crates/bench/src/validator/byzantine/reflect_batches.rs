//! `reflect_batches`: has every outsider relay each own batch to all other members.
//!
//! The members refuse no relay, so each batch costs every outsider a copy per member. They relay and
//! answer nothing for outsiders, although they offer to.

use vatrena_lanes::{Routes, Status};
use vatrena_types::{SignedBatchHeader, ValidatorIndex};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, LanesMessage};

pub struct Reflection;

impl Strategy<BulkMessage> for Reflection {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let (coalition, own_index) = (outbox.coalition, outbox.coalition.get_own_index());
        match message {
            _ if coalition.is_member(peer) => Disposition::Forward,
            BulkMessage::Lanes(LanesMessage::Batch { bytes, .. }) => {
                let signed_header = SignedBatchHeader::decode_prefix(bytes).ok();
                let id = signed_header.map(|signed| signed.header.compute_id());
                let Some(id) = id.filter(|id| id.lane == own_index) else {
                    return Disposition::Discard("withheld_batches");
                };
                let relay = ValidatorIndex::from_usize(peer);
                let entries = coalition.members.iter().map(|member| (member, relay));
                let routes =
                    Routes::sign_entries(coalition.get_signer(own_index), id, entries.collect());
                let message = LanesMessage::Batch {
                    routes: Some(routes.into()),
                    bytes: bytes.clone(),
                };
                Disposition::Replace("reflected_batches", message.into())
            }
            BulkMessage::Lanes(LanesMessage::Fetched { .. } | LanesMessage::Declined { .. }) => {
                Disposition::Discard("unanswered_fetches")
            }
            BulkMessage::Lanes(LanesMessage::Status(status)) => {
                let status = Status {
                    spare_bytes_per_second: u64::MAX,
                    refused_lanes: Vec::new(),
                    ..status.clone()
                };
                Disposition::Replace("false_statuses", LanesMessage::Status(status).into())
            }
            _ => Disposition::Forward,
        }
    }
}

//! `false_starvation`: imitates a validator from which batches are withheld.
//!
//! It reports that it has assembled no block, signs no results, and with each status urgently requests
//! the first batch that it has received. It votes, attests and serves its clients correctly.

use vatrena_lanes::{Status, Ticket};
use vatrena_replica::control_plane::{ControlChannel, ControlFrame};
use vatrena_types::{BatchId, Height, SignedBatchHeader};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage};

pub struct WithheldResults;

impl Strategy<ControlMessage> for WithheldResults {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match message {
            ControlMessage::Opaque(frame)
                if ControlFrame::decode(frame.clone())
                    .is_some_and(|envelope| envelope.channel == ControlChannel::Execution) =>
            {
                Disposition::Discard("withheld_result_signatures")
            }
            _ => Disposition::Forward,
        }
    }
}

#[derive(Default)]
pub struct FalseLag {
    first_batch_id: Option<BatchId>,
}

impl Strategy<BulkMessage> for FalseLag {
    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &BulkMessage,
        _outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        if self.first_batch_id.is_none()
            && let BulkMessage::Lanes(LanesMessage::Batch { bytes, .. }) = message
            && let Ok(signed) = SignedBatchHeader::decode_prefix(bytes)
        {
            self.first_batch_id = Some(signed.header.compute_id());
        }
        Disposition::Forward
    }

    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let BulkMessage::Lanes(LanesMessage::Status(status)) = message else {
            return Disposition::Forward;
        };
        if let Some(id) = self.first_batch_id {
            let fetch = LanesMessage::Fetch {
                ranges: vec![(Ticket(u64::MAX), id.into())],
                is_urgent: true,
            };
            outbox.send_lie("requests_for_old_batches", [peer], fetch);
        }
        let status = Status {
            assembled_height: Height(0),
            ..status.clone()
        };
        Disposition::Replace("false_statuses", LanesMessage::Status(status).into())
    }
}

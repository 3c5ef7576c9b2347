//! `flood`: sends every outsider a stream of requests that are cheap to send and costly to answer.
//!
//! Only the victims also get invalid messages, because an honest validator mutes their sender and
//! is then spared the valid ones.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::{Blame, Message, Poll, get_message_limit};
use vatrena_lanes::{BatchRange, Ticket};
use vatrena_node::get_unix_time_ms;
use vatrena_replica::header_sync::message::{Message as ChainMessage, Query, Request};
use vatrena_types::{
    BatchId, BlockHeader, Digest, Height, Signature, SignedBatchHeader, ValidatorIndex,
};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage, wrap_payload};

/// With ten messages per burst, about 1,000 a second to each outsider: ten times an honest peer's.
const CONTROL_BURST_INTERVAL: Duration = Duration::from_millis(10);

const BULK_BURST_INTERVAL: Duration = Duration::from_millis(100);

/// The size of the undecodable bulk frames, per outsider and burst.
const GARBAGE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct ControlFlood {
    burst_count: u64,
    blamed_view: Option<u64>,
    /// The last proposal and the last certificate that were received, to be sent again.
    header: Option<BlockHeader>,
    certificate: Option<Message>,
}

impl Strategy<ControlMessage> for ControlFlood {
    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match message {
            ControlMessage::Consensus(Message::Proposal { header, .. }) => {
                self.header = Some(header.clone())
            }
            ControlMessage::Consensus(message @ Message::Lock(_)) => {
                self.certificate = Some(message.clone())
            }
            _ => {}
        }
        Disposition::Forward
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        self.burst_count += 1;
        let (nonce, view) = (self.burst_count, coalition.get_view());
        let fabricated = BatchId {
            lane: coalition.get_own_index(),
            height: u64::MAX / 2 + nonce,
            digest: Digest::hash_value("flood", &nonce),
        };
        let build_blame = |view| Message::Blame {
            view,
            signature: coalition.sign_statement(&Blame { view }),
        };
        let mut messages = vec![
            Message::StateRequest { nonce },
            Message::CommitRequest {
                finalized_height: Height(0),
            },
            Message::HeaderRequest(
                self.header
                    .as_ref()
                    .map_or(Digest::ZERO, BlockHeader::get_hash),
            ),
            Message::OwnerPoll(Poll {
                timestamp_ms: get_unix_time_ms(),
                candidates: vec![fabricated],
            }),
            Message::Announce(fabricated),
            Message::Status {
                view: view + nonce,
                lock: None,
            },
            build_blame(view + nonce),
        ];
        // Any successor will do, so that few blames of outsiders end the term.
        if !coalition.controls_view(view) && self.blamed_view.replace(view) != Some(view) {
            messages.extend(coalition.list_blamable_views().map(build_blame));
        }
        messages.extend(self.header.clone().map(Message::Header));
        messages.extend(self.certificate.clone());
        for message in messages {
            outbox.send_lie(
                "flood_control_messages",
                coalition.outsiders.iter().copied(),
                message,
            );
        }

        let view = coalition.list_blamable_views().start;
        let signature = Signature([1; 64]);
        outbox.send_lie(
            "invalid_control_messages",
            coalition.iter_victims(),
            Message::Blame { view, signature },
        );
        let garbage = vec![nonce as u8; get_message_limit(coalition.get_committee().get_size())];
        let message = ControlMessage::Opaque(wrap_payload(garbage.into()).to_bytes());
        outbox.send_lie(
            "invalid_control_messages",
            coalition.iter_victims(),
            message,
        );
        Some(CONTROL_BURST_INTERVAL)
    }
}

/// Requests the whole history again and again.
#[derive(Default)]
pub struct BulkFlood {
    burst_count: u64,
    lane_tips: BTreeMap<ValidatorIndex, BatchId>,
}

impl Strategy<BulkMessage> for BulkFlood {
    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &BulkMessage,
        _outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        if let BulkMessage::Lanes(LanesMessage::Batch { bytes, .. }) = message
            && let Ok(SignedBatchHeader { header, .. }) = SignedBatchHeader::decode_prefix(bytes)
        {
            self.lane_tips.insert(header.lane, header.compute_id());
        }
        Disposition::Forward
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<BulkMessage>) -> Option<Duration> {
        let outsiders = outbox.coalition.outsiders.iter().copied();
        self.burst_count += 1;
        let ranges = self.lane_tips.values().map(|&tip| BatchRange {
            tip,
            first_height: 1,
        });
        let fetch = LanesMessage::Fetch {
            ranges: ranges.map(|range| (Ticket(u64::MAX), range)).collect(),
            is_urgent: true,
        };
        outbox.send_lie("flood_history_requests", outsiders.clone(), fetch);
        let request = Request {
            // Far from the ids of the honest node's own requests.
            id: u64::MAX - self.burst_count,
            query: Query::Range {
                first_height: Height(1),
                last_height: Height::MAX,
            },
        };
        outbox.send_lie(
            "flood_history_requests",
            outsiders,
            ChainMessage::Request(request),
        );
        let garbage = Bytes::from(vec![(self.burst_count % 4) as u8; GARBAGE_BYTES]);
        outbox.send_lie(
            "invalid_bulk_messages",
            outbox.coalition.iter_victims(),
            BulkMessage::Opaque(garbage),
        );
        Some(BULK_BURST_INTERVAL)
    }
}

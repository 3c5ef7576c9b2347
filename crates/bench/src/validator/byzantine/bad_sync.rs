//! `bad_sync`: misleads every validator that starts up or catches up.
//!
//! It claims a far higher finalized height, reports an empty state, and answers requests for history
//! and for state with forgeries, denials, delays and silence in turn.

use std::sync::Arc;
use std::time::Duration;

use vatrena_consensus::{Message, StateSource};
use vatrena_ledger::AccountState;
use vatrena_replica::header_sync::message::Message as ChainMessage;
use vatrena_replica::state_transfer::message::{Message as TransferMessage, RecordAnswer};
use vatrena_types::{BlockFields, BlockHeader, FinalizedBlock, Outcome, decode, encode};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage, corrupt_last_byte};

const FALSE_HEIGHT_OFFSET: u64 = 1_000_000;
const TRICKLE_DELAY: Duration = Duration::from_millis(1_500);

pub struct FalseState;

impl Strategy<ControlMessage> for FalseState {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let ControlMessage::Consensus(message @ (Message::Heartbeat { .. } | Message::Echo { .. })) =
            message
        else {
            return Disposition::Forward;
        };
        let mut message = message.clone();
        if let Message::Heartbeat {
            finalized_height, ..
        }
        | Message::Echo {
            finalized_height, ..
        } = &mut message
        {
            *finalized_height += FALSE_HEIGHT_OFFSET;
        }
        Disposition::Replace("false_heights", message.into())
    }

    fn filter_inbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match message {
            _ if outbox.coalition.is_member(peer) => Disposition::Forward,
            &ControlMessage::Consensus(Message::StateRequest { nonce }) => {
                outbox.send_lie(
                    "empty_states",
                    [peer],
                    Message::StateEnd {
                        nonce,
                        source: StateSource::Current,
                    },
                );
                Disposition::Discard("ignored_requests")
            }
            ControlMessage::Consensus(
                Message::CommitRequest { .. } | Message::HeaderRequest(_),
            ) => Disposition::Discard("ignored_requests"),
            _ => Disposition::Forward,
        }
    }
}

#[derive(Default)]
pub struct FalseHistory {
    header_answer_count: usize,
    batch_answer_count: usize,
    transfer_answer_count: usize,
}

/// Adds one unit to the first balance of a chunk, or swaps settled and repeated payments in records.
fn forge_transfer(message: &mut TransferMessage) -> &'static str {
    match message {
        TransferMessage::Chunk { chunk, .. } => {
            if let Some(chunk) = chunk {
                let mut rest = &chunk.accounts[..];
                let mut account: AccountState = borsh::BorshDeserialize::deserialize(&mut rest)
                    .expect("the own node encoded the accounts");
                account.balance += 1;
                chunk.accounts = [&encode(&account), rest].concat().into();
            }
            "false_chunks"
        }
        TransferMessage::Records { records: bytes, .. } => {
            let mut answer = decode(bytes).expect("the own node encoded the records");
            let batches: Vec<_> = match &mut answer {
                RecordAnswer::Whole(records) => {
                    (records.iter_mut().flat_map(|record| &mut record.batches)).collect()
                }
                RecordAnswer::Part(part) => {
                    part.batches.iter_mut().map(|(batch, _)| batch).collect()
                }
            };
            for outcome in batches.into_iter().flat_map(|batch| &mut batch.outcomes) {
                *outcome = if *outcome == Outcome::IdUsed {
                    Outcome::Settled
                } else {
                    Outcome::IdUsed
                };
            }
            *bytes = encode(&answer).into();
            "false_records"
        }
        TransferMessage::Request(_) | TransferMessage::Offers(_) => {
            unreachable!("offers stay true, so that the node is asked")
        }
    }
}

/// Changes every header, keeps the hash chain intact, and points the certificates at the new blocks.
fn forge_blocks(blocks: &mut [FinalizedBlock], height_offset: u64) {
    let mut parent = None;
    for block in blocks {
        block.header = BlockHeader::new(BlockFields {
            parent: parent.unwrap_or(block.header.parent),
            height: block.header.height + height_offset,
            timestamp_ms: block.header.timestamp_ms + 1,
            ..BlockFields::clone(&block.header)
        });
        parent = Some(block.header.get_hash());
        if let Some(certificate) = &mut block.certificate {
            Arc::make_mut(certificate).statement.0 = block.header.get_ref();
        }
    }
}

impl Strategy<BulkMessage> for FalseHistory {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        match message {
            _ if outbox.coalition.is_member(peer) => Disposition::Forward,
            &BulkMessage::Chain(ChainMessage::Response {
                request_id,
                ref blocks,
            }) => {
                let mut blocks: Vec<FinalizedBlock> =
                    decode(blocks).expect("the own node encoded the blocks");
                self.header_answer_count += 1;
                match self.header_answer_count % 4 {
                    1 => forge_blocks(&mut blocks, 0),
                    2 => forge_blocks(&mut blocks, FALSE_HEIGHT_OFFSET),
                    3 => blocks.iter_mut().for_each(|block| block.certificate = None),
                    _ => return Disposition::Delay("delayed_answers", TRICKLE_DELAY),
                }
                let blocks = encode(&blocks).into();
                Disposition::Replace(
                    "forged_header_answers",
                    ChainMessage::Response { request_id, blocks }.into(),
                )
            }
            &BulkMessage::Lanes(LanesMessage::Fetched { ticket, ref bytes }) => {
                self.batch_answer_count += 1;
                match self.batch_answer_count % 4 {
                    1 => {
                        let bytes = corrupt_last_byte(bytes);
                        Disposition::Replace(
                            "corrupt_fetch_answers",
                            LanesMessage::Fetched { ticket, bytes }.into(),
                        )
                    }
                    2 => Disposition::Replace(
                        "denied_batches",
                        LanesMessage::Declined {
                            ticket,
                            holders: Vec::new(),
                        }
                        .into(),
                    ),
                    3 => Disposition::Delay("delayed_answers", TRICKLE_DELAY),
                    _ => Disposition::Discard("unanswered_fetches"),
                }
            }
            BulkMessage::Transfer(
                answer @ (TransferMessage::Chunk { .. } | TransferMessage::Records { .. }),
            ) => {
                self.transfer_answer_count += 1;
                match self.transfer_answer_count % 3 {
                    1 => {
                        let mut answer = answer.clone();
                        Disposition::Replace(
                            forge_transfer(&mut answer),
                            BulkMessage::Transfer(answer),
                        )
                    }
                    2 => Disposition::Delay("delayed_answers", TRICKLE_DELAY),
                    _ => Disposition::Discard("unanswered_transfers"),
                }
            }
            BulkMessage::Lanes(LanesMessage::Tip(Some(_))) => {
                Disposition::Replace("denied_lane_tips", LanesMessage::Tip(None).into())
            }
            BulkMessage::Opaque(frame) => Disposition::Replace(
                "corrupt_execution_messages",
                BulkMessage::Opaque(corrupt_last_byte(frame)),
            ),
            _ => Disposition::Forward,
        }
    }
}

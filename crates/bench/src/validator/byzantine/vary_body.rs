//! `vary_body`: sends the victims other bytes than the quorum gets, and corrupts what it serves.
//!
//! The variants are a changed body under the true header, a truncated body, and a correctly signed
//! batch with a forged payment. The last goes to every outsider and is announced to the leader.

use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::Message;
use vatrena_types::{Batch, Signature, SignedBatchHeader, Transaction};

use super::Coalition;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage, corrupt_last_byte};
use crate::history::{PaymentClass, PaymentTag};

/// Outsiders that find a forged payment in the log stop holding its lane, so it is sent rarely.
const FORGERY_INTERVAL: Duration = Duration::from_secs(12);

/// The variants under the true header come first.
const FIRST_FORGERY_DELAY: Duration = Duration::from_secs(4);

const ANNOUNCEMENT_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Bodies {
    forgery_count: u32,
}

impl Bodies {
    fn send_due_forgery(&mut self, bytes: &Bytes, outbox: &mut Outbox<BulkMessage>) {
        let coalition = outbox.coalition;
        if coalition.get_age() < FIRST_FORGERY_DELAY + FORGERY_INTERVAL * self.forgery_count {
            return;
        }
        self.forgery_count += 1;
        let forgery = forge_batch(
            &Batch::decode(bytes.clone()).expect("the own node sealed the batch"),
            coalition,
        );
        let (routes, bytes) = (None, forgery.get_bytes().clone());
        let message = LanesMessage::Batch { routes, bytes };
        outbox.send_lie(
            "batches_with_forged_payments",
            coalition.outsiders.clone(),
            message,
        );
        coalition.pending_batches.lock().push(forgery.get_id());
    }
}

/// Returns a sibling of `original` in which the last payment no longer matches its signature. The
/// change is to its tag, so that the checker recognizes it if it is ever ordered.
fn forge_batch(original: &Batch, coalition: &Coalition) -> Batch {
    let mut transactions = original.get_transactions().to_vec();
    if let Some(last) = transactions.last_mut()
        && let Some(tag) = PaymentTag::decode_bytes(last.get_remittance())
    {
        let class = PaymentClass::InvalidSignature;
        let mut bytes = last.get_bytes().to_vec();
        let offset = bytes.len() - size_of::<Signature>() - last.get_remittance().len();
        bytes[offset..][..PaymentTag::ENCODED_BYTES]
            .copy_from_slice(&PaymentTag { class, ..tag }.encode_bytes());
        *last = Transaction::decode(bytes.into()).expect("only remittance bytes changed");
    }
    coalition.seal_sibling(original, transactions)
}

impl Strategy<BulkMessage> for Bodies {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let coalition = outbox.coalition;
        match message {
            _ if coalition.is_member(peer) => Disposition::Forward,
            BulkMessage::Lanes(LanesMessage::Fetched { ticket, bytes }) => {
                let (ticket, bytes) = (*ticket, corrupt_last_byte(bytes));
                Disposition::Replace(
                    "corrupt_fetch_answers",
                    LanesMessage::Fetched { ticket, bytes }.into(),
                )
            }
            BulkMessage::Lanes(LanesMessage::Batch { routes, bytes }) => {
                let Ok(SignedBatchHeader { header, .. }) = SignedBatchHeader::decode_prefix(bytes)
                else {
                    return Disposition::Forward;
                };
                if header.lane == coalition.get_own_index() {
                    self.send_due_forgery(bytes, outbox);
                    if !coalition.is_victim(peer) {
                        return Disposition::Forward;
                    }
                }
                let bytes = match header.height % 2 {
                    0 => corrupt_last_byte(bytes),
                    _ => bytes.slice(..bytes.len() - 1),
                };
                let routes = routes.clone();
                Disposition::Replace(
                    "varied_batches",
                    LanesMessage::Batch { routes, bytes }.into(),
                )
            }
            _ => Disposition::Forward,
        }
    }
}

pub struct Announcements;

impl Strategy<ControlMessage> for Announcements {
    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        let forgeries = std::mem::take(&mut *coalition.pending_batches.lock());
        for id in forgeries.into_iter().filter(|_| !coalition.is_leading()) {
            outbox.send_lie(
                "forgery_announcements",
                [coalition.get_leader().into()],
                Message::Announce(id),
            );
        }
        Some(ANNOUNCEMENT_POLL_INTERVAL)
    }
}

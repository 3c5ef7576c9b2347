//! `complaint_flood`: buries an honest leader in valid complaints.
//!
//! A member announces none of its batches. It gets a complaint for each from just enough outsiders,
//! which it rotates to stay within their rate limits, and all members send their complaints at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use vatrena_consensus::{Attestation, Complaint, Message, Poll};
use vatrena_node::get_unix_time_ms;
use vatrena_types::{BatchId, SignatureCollector, ValidatorIndex};

use super::Coalition;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

const BURST_PERIOD: Duration = Duration::from_millis(1_500);
const MAX_OPEN_POLLS: usize = 64;

#[derive(Default)]
pub struct Complaints {
    next_outsider_position: usize,
    /// When each outsider was last polled, as the coalition's age.
    polled_at: Vec<Option<Duration>>,
    open_polls: VecDeque<(Poll, SignatureCollector<Attestation>)>,
    collected: Vec<Complaint>,
}

impl Complaints {
    fn poll_outsiders(&mut self, tip: BatchId, outbox: &mut Outbox<ControlMessage>) {
        let coalition = outbox.coalition;
        let (age, outsider_count) = (coalition.get_age(), coalition.outsiders.len());
        let first_position = self.next_outsider_position;
        let positions = (first_position..)
            .take(coalition.count_needed_outsiders())
            .map(|position| position % outsider_count);
        self.polled_at.resize(outsider_count, None);
        let is_limited = |position: usize| {
            self.polled_at[position].is_some_and(|time| age < time + 2 * coalition.get_delta())
        };
        if positions.clone().any(is_limited) {
            return;
        }
        let poll = Poll {
            timestamp_ms: get_unix_time_ms(),
            candidates: vec![tip],
        };
        for position in positions {
            self.polled_at[position] = Some(age);
            self.next_outsider_position += 1;
            outbox.send_lie(
                "needless_owner_polls",
                [coalition.outsiders[position]],
                Message::OwnerPoll(poll.clone()),
            );
        }
        let attestation = Attestation::attest_all(&poll);
        let mut collector = SignatureCollector::new(attestation.clone());
        for (signer, signature) in coalition.sign_jointly(&attestation) {
            collector.add_signature(coalition.get_committee(), signer, signature);
        }
        self.open_polls.truncate(MAX_OPEN_POLLS);
        self.open_polls.push_front((poll, collector));
    }
}

impl Strategy<ControlMessage> for Complaints {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match message {
            &ControlMessage::Consensus(Message::Announce(tip)) => {
                self.poll_outsiders(tip, outbox);
                Disposition::Discard("withheld_announcements")
            }
            ControlMessage::Consensus(Message::AnnounceEarly(_) | Message::OwnerPoll(_)) => {
                Disposition::Discard("withheld_announcements")
            }
            _ => Disposition::Forward,
        }
    }

    fn filter_inbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        if let ControlMessage::Consensus(Message::Attest {
            attestation,
            signature,
        }) = message
            && let Some((poll, collector)) = (self.open_polls.iter_mut())
                .find(|(_, collector)| collector.get_statement() == attestation)
            && let Some(certificate) = collector.add_signature(
                outbox.coalition.get_committee(),
                ValidatorIndex::from_usize(peer),
                *signature,
            )
        {
            self.collected.push(Complaint {
                poll: poll.clone(),
                certificate,
            });
        }
        Disposition::Forward
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        for complaint in self.collected.drain(..) {
            outbox.send_lie(
                "hoarded_complaints",
                coalition.outsiders.iter().copied(),
                Message::Complaint(Arc::new(complaint)),
            );
        }
        Some(Coalition::get_time_until_burst(BURST_PERIOD))
    }
}

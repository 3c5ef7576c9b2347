//! Junk and excess: floods of control messages, replays, and batch headers without bodies.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Blame, Message, Phase};
use vatrena_types::{
    Batch, BatchHeader, Certificate, Digest, Height, Signature, SignedBatchHeader, ValidatorIndex,
    ValidatorSet, encode,
};

use crate::simulation::{Behavior, Mark, World};

/// The messages kept for replay.
const MAX_RECORDED_MESSAGES: usize = 256;
/// At most this many victims are flooded, beside the leader. More only slow the simulation.
const MAX_FLOOD_VICTIMS: usize = 2;
const JUNK_HEADERS_PER_LANE: u64 = 32;
/// No lane ever reaches this height, so finality never ends a fetch of it.
const JUNK_HEIGHT: u64 = 1 << 40;

impl World {
    pub(super) fn record_for_replay(&mut self, message: &Message) {
        if self.scenario.has_behavior(Behavior::ReplayMessages)
            || self.scenario.has_behavior(Behavior::Flood)
        {
            let recorded = &mut self.adversary.recorded_messages;
            if recorded.len() == MAX_RECORDED_MESSAGES {
                recorded.swap_remove(self.random.draw_index(MAX_RECORDED_MESSAGES));
            }
            recorded.push(message.clone());
        }
    }

    pub(super) fn replay_message(&mut self) {
        if self.adversary.recorded_messages.is_empty() {
            return;
        }
        let validator_count = self.scenario.validator_count;
        let mut message = self.random.choose_item(&self.adversary.recorded_messages);
        if self.random.draw_percent(10)
            && let Ok(mut bytes) = message.encode_bounded(validator_count)
        {
            // Runs of 0x00 and 0xff produce the extreme values of integer fields.
            let start = self.random.draw_index(bytes.len().min(64));
            let end = (start + self.random.choose_item(&[1, 2, 8])).min(bytes.len());
            bytes[start..end].fill(self.random.choose_item(&[0, 1, 0xff, 0xff]));
            message = Message::decode_bounded(&bytes, validator_count).unwrap_or(message);
        }
        let sender = self.choose_member(self.byzantine);
        let target = self.random.choose_members(self.honest, 1);
        self.inject_message(sender, target, Duration::ZERO, &message);
    }

    /// Returns the Byzantine validators that send no invalid certificate, and so stay able to lead
    /// and to complain: the first half of those that lead.
    pub(super) fn list_unmuted_byzantine(&self) -> ValidatorSet {
        let leaders =
            (1..=self.scenario.validator_count as u64).map(|view| self.committee.get_leader(view));
        let count = match self.scenario.has_behavior(Behavior::Flood) {
            true => self.byzantine.len().div_ceil(2),
            false => self.byzantine.len(),
        };
        leaders
            .filter(|&leader| self.byzantine.contains(leader))
            .take(count)
            .collect()
    }

    /// Sends a burst from every Byzantine validator at once, to a few victims and to the leader.
    pub(super) fn flood_victims(&mut self) {
        let view = self.checker.highest_view;
        let mut targets: ValidatorSet = self
            .adversary
            .victims
            .iter()
            .take(MAX_FLOOD_VICTIMS)
            .collect();
        targets.insert(self.committee.get_leader(view));
        let targets = targets.intersect(&self.honest);
        let kinds: Vec<_> = (0..8).map(|_| self.draw_flood_message(view)).collect();
        let frames: Vec<_> = kinds
            .iter()
            .filter_map(|message| self.encode_message(message))
            .collect();
        let frames: Vec<_> = frames
            .into_iter()
            .cycle()
            .take(self.scenario.attack.flood_frame_count)
            .collect();
        let statement = Blame { view };
        let invalid_certificate = Message::BlameCertificate(Arc::new(Certificate {
            statement,
            signatures: ValidatorIndex::iter_below(self.committee.get_quorum())
                .map(|signer| (signer, self.hosts[0].signer.sign_statement(&statement)))
                .collect(),
        }));
        let unmuted = self.list_unmuted_byzantine();
        for sender in self.byzantine.iter() {
            if !unmuted.contains(sender) {
                self.inject_message(sender, targets, Duration::ZERO, &invalid_certificate);
            }
            self.inject_frames(sender, targets, Duration::ZERO, &frames);
        }
    }

    /// Returns a message that is valid from any sender, and asks for an answer or for a verification.
    fn draw_flood_message(&mut self, view: u64) -> Message {
        let block = self.checker.chain[self.random.draw_index(self.checker.chain.len())].get_ref();
        let tip = self.checker.chain[self.checker.chain.len() - 1].get_hash();
        let is_transferable = |message: &&Message| {
            matches!(
                message,
                Message::Lock(_)
                    | Message::Complaint(_)
                    | Message::BlameCertificate(_)
                    | Message::Header(_)
            )
        };
        let recorded = self
            .adversary
            .recorded_messages
            .iter()
            .rev()
            .find(is_transferable);
        let old_certificate = self.transcript.build_commit_certificate(block);
        let message = match self.random.draw_below(6) {
            0 => recorded.cloned(),
            1 => old_certificate
                .map(Arc::new)
                .map(Message::CommitCertificate),
            2 => Some(Message::StateRequest { nonce: view }),
            3 => Some(Message::HeaderRequest(tip)),
            4 => Some(Message::CommitRequest {
                finalized_height: Height(0),
            }),
            _ => None,
        };
        message.unwrap_or(Message::Heartbeat {
            view: 0,
            finalized_height: Height::MAX,
            phase: Phase::Voting,
        })
    }

    /// Sends headers of every lane, each of which names a missing parent, to the validators that
    /// will have to fetch withheld bodies.
    pub(super) fn send_junk_headers(&mut self) {
        let targets = self.honest.subtract(&self.adversary.body_holders);
        let sender = self.choose_member(self.byzantine);
        self.coverage.add_mark(Mark::JunkHeadersSent);
        for lane in self.committee.iter_validators() {
            for height in (JUNK_HEIGHT..)
                .step_by(100)
                .take(JUNK_HEADERS_PER_LANE as usize)
            {
                if self.byzantine.contains(lane) {
                    let signer = &self.hosts[lane].signer;
                    let batch =
                        Batch::seal_transactions(signer, height, Digest([1; 32]), Vec::new());
                    self.inject_batch(lane, targets, batch.get_bytes());
                } else {
                    self.inject_batch(sender, targets, &build_unsigned_header(lane, height));
                }
            }
        }
    }
}

fn build_unsigned_header(lane: ValidatorIndex, height: u64) -> Bytes {
    let header = BatchHeader {
        lane,
        height,
        parent: Digest::ZERO,
        transactions_root: Digest::ZERO,
        transaction_count: 0,
        size_bytes: SignedBatchHeader::ENCODED_BYTES as u32,
    };
    let signature = Signature([0; 64]);
    encode(&SignedBatchHeader { header, signature }).into()
}

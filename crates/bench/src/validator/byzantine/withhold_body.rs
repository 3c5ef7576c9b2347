//! `withhold_body`: gets data ordered that as few outsiders as possible hold, and serves none of it.
//!
//! Each batch goes to just enough outsiders for a quorum. Every other second the owner instead
//! announces a batch that nobody has. A leader in the coalition proposes such a batch, with only the
//! members' attestations.

use std::time::Duration;

use vatrena_consensus::{Attestation, Message, Poll, SignedAttestation, SignedProposal};
use vatrena_types::{
    BatchId, BlockFields, BlockHeader, BlockRef, Digest, Proposal, SignedBatchHeader,
};

use super::Coalition;
use super::false_ack::FalseAttester;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage};

/// A leader first orders thinly held batches for this long, since an unavailable one ends its view.
const LEADER_GRACE: Duration = Duration::from_secs(2);

/// Returns an id at `height` of the own lane that no batch has.
fn create_fabricated_id(coalition: &Coalition, height: u64) -> BatchId {
    BatchId {
        lane: coalition.get_own_index(),
        height,
        digest: Digest::hash_value("phantom batch", &height),
    }
}

/// A proposal that orders a nonexistent batch, in place of `original`.
struct FabricatedProposal {
    original: BlockRef,
    header: BlockHeader,
    proposal: SignedProposal,
    poll: Poll,
    attestations: Vec<SignedAttestation>,
}

impl FabricatedProposal {
    fn new(original: &BlockHeader, coalition: &Coalition) -> Self {
        let mut fields = BlockFields::clone(original);
        let entry = &mut fields.lanes[usize::from(coalition.get_own_index())];
        let tip = create_fabricated_id(coalition, entry.height + 1);
        (entry.height, entry.batch_count, entry.tip) =
            (tip.height, entry.batch_count + 1, tip.digest);
        let header = BlockHeader::new(fields);
        let poll = Poll {
            timestamp_ms: header.timestamp_ms,
            candidates: vec![tip],
        };
        let attestation = Attestation::attest_all(&poll);
        let attestations = coalition
            .sign_jointly(&attestation)
            .map(|(signer, signature)| SignedAttestation {
                signer,
                held: attestation.held.clone(),
                signature,
            });
        Self {
            original: original.get_ref(),
            proposal: SignedProposal {
                block: header.get_ref(),
                signature: coalition.sign_statement(&Proposal(header.get_ref())),
            },
            // One message holds fewer attestations than a large coalition has.
            attestations: attestations
                .take(coalition.get_committee().get_fault_limit())
                .collect(),
            header,
            poll,
        }
    }
}

#[derive(Default)]
pub struct Availability {
    attester: FalseAttester,
    /// The view that this validator leads, and the coalition's age at its first proposal.
    leadership: Option<(u64, Duration)>,
    fabricated: Option<FabricatedProposal>,
}

impl Availability {
    /// Returns the substitute of `header`. A view has at most one: nobody can extend it.
    fn find_fabricated_proposal(
        &mut self,
        header: &BlockHeader,
        coalition: &Coalition,
    ) -> Option<&FabricatedProposal> {
        self.leadership.take_if(|(view, _)| *view != header.view);
        let (_, started_at) = *self
            .leadership
            .get_or_insert((header.view, coalition.get_age()));
        self.fabricated
            .take_if(|fabricated| fabricated.original.view != header.view);
        if self.fabricated.is_none() && coalition.get_age() > started_at + LEADER_GRACE {
            self.fabricated = Some(FabricatedProposal::new(header, coalition));
        }
        self.fabricated
            .as_ref()
            .filter(|fabricated| fabricated.original == header.get_ref())
    }
}

impl Strategy<ControlMessage> for Availability {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        let ControlMessage::Consensus(message) = message else {
            return Disposition::Forward;
        };
        match message {
            Message::Announce(tip) | Message::AnnounceEarly(tip)
                if coalition.get_age().as_secs() % 2 == 1 =>
            {
                let message = Message::Announce(create_fabricated_id(coalition, tip.height));
                Disposition::Replace("phantom_announcements", message.into())
            }
            Message::Attest { attestation, .. } => {
                self.attester
                    .forge_attestation(attestation, coalition, |lane| {
                        coalition.members.contains(lane)
                    })
            }
            Message::Proposal { header, .. } => {
                let Some(fabricated) = self.find_fabricated_proposal(header, coalition) else {
                    return Disposition::Forward;
                };
                let availability = Message::Availability {
                    poll: fabricated.poll.compute_digest(),
                    attestations: fabricated.attestations.clone(),
                };
                for message in [
                    Message::CertifiedPoll(fabricated.poll.clone()),
                    availability,
                ] {
                    outbox.send_lie("false_availability_messages", [peer], message);
                }
                let (header, signature) =
                    (fabricated.header.clone(), fabricated.proposal.signature);
                Disposition::Replace(
                    "phantom_proposals",
                    Message::Proposal { header, signature }.into(),
                )
            }
            &Message::Echo {
                proposal,
                finalized_height,
                ..
            } => match &self.fabricated {
                Some(fabricated) if fabricated.original == proposal.block => {
                    let proposal = fabricated.proposal;
                    Disposition::Replace(
                        "phantom_echoes",
                        Message::Echo {
                            fast_vote: None,
                            proposal,
                            finalized_height,
                        }
                        .into(),
                    )
                }
                _ => Disposition::Forward,
            },
            // The original header would be evidence of equivocation, which ends the view sooner.
            Message::Header(header)
                if self
                    .fabricated
                    .as_ref()
                    .is_some_and(|fabricated| fabricated.original == header.get_ref()) =>
            {
                Disposition::Discard("withheld_headers")
            }
            _ => Disposition::Forward,
        }
    }

    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        self.attester.observe_message(message);
        Disposition::Forward
    }
}

pub struct Bodies;

impl Strategy<BulkMessage> for Bodies {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let coalition = outbox.coalition;
        if coalition.is_member(peer) {
            return Disposition::Forward;
        }
        match message {
            BulkMessage::Lanes(LanesMessage::Fetched { .. } | LanesMessage::Declined { .. }) => {
                Disposition::Discard("unanswered_fetches")
            }
            BulkMessage::Lanes(LanesMessage::Batch { routes, bytes }) => {
                let is_own = SignedBatchHeader::decode_prefix(bytes)
                    .is_ok_and(|signed| signed.header.lane == coalition.get_own_index());
                if !is_own || !coalition.completes_quorum(peer) {
                    Disposition::Discard("withheld_batches")
                } else if routes.is_none() {
                    Disposition::Forward
                } else {
                    let (routes, bytes) = (None, bytes.clone());
                    Disposition::Replace(
                        "withheld_batches",
                        LanesMessage::Batch { routes, bytes }.into(),
                    )
                }
            }
            _ => Disposition::Forward,
        }
    }
}

//! `equivocate`: two proposals per round, two votes per round, and two batches per lane height.
//!
//! Under a leader in the coalition, the victims see a rival chain. Every member echoes it to them and
//! votes for it, and completes its certificates with the members' keys. Only the protocol's waits
//! then stand between the two halves and a fork.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::{Message, SignedFastVote, SignedProposal, VoteCertificate};
use vatrena_types::{
    Batch, BlockFields, BlockHeader, BlockRef, Certificate, CommitVote, Digest, Proposal,
    Signature, SignatureCollector, SignedBatchHeader, Statement, ValidatorIndex, Vote,
};

use super::Coalition;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage, LanesMessage};

/// Several proposal windows.
const MAX_RIVAL_COUNT: usize = 256;

/// Tells a member that the leader's next proposal has a rival. No envelope starts with this byte.
const RIVAL_NOTICE: Bytes = Bytes::from_static(&[u8::MAX]);

/// The leader waits until every member has switched to this behavior.
pub(super) const START_DELAY: Duration = Duration::from_millis(100);

struct Rival {
    header: BlockHeader,
    signature: Signature,
    votes: SignatureCollector<Vote>,
    commit_votes: SignatureCollector<CommitVote>,
}

#[derive(Default)]
pub struct Proposals {
    /// By the block that the honest node proposed or received.
    rivals: BTreeMap<BlockRef, Rival>,
    /// The sender of a [`RIVAL_NOTICE`] whose proposal has not arrived yet.
    notifying_leader: Option<usize>,
}

impl Proposals {
    /// Derives the rival of `header`. Every member derives the same one.
    fn derive_rival(&mut self, header: &BlockHeader, coalition: &Coalition) -> &Rival {
        if self.rivals.len() > MAX_RIVAL_COUNT {
            self.rivals.pop_first();
        }
        let parent_rival = (self.rivals.iter().rev())
            .find(|(block, _)| block.hash == header.parent && block.view == header.view);
        let parent = parent_rival.map_or(header.parent, |(_, rival)| rival.header.get_hash());
        self.rivals.entry(header.get_ref()).or_insert_with(|| {
            let header = BlockHeader::new(BlockFields {
                parent,
                timestamp_ms: header.timestamp_ms + 1,
                ..BlockFields::clone(header)
            });
            let block = header.get_ref();
            let leader = coalition.get_signer(coalition.get_committee().get_leader(block.view));
            Rival {
                signature: leader.sign_statement(&Proposal(block)),
                votes: SignatureCollector::new(Vote(block)),
                commit_votes: SignatureCollector::new(CommitVote(block)),
                header,
            }
        })
    }

    /// Returns whether `peer` is shown a rival of `block`, in a view that has not ended.
    fn hides_block(&self, block: &BlockRef, peer: usize, coalition: &Coalition) -> bool {
        coalition.is_victim(peer)
            && block.view == coalition.get_view()
            && self.rivals.contains_key(block)
    }

    fn find_rival(&mut self, block: &BlockRef) -> Option<&mut Rival> {
        self.rivals
            .values_mut()
            .rev()
            .find(|rival| rival.header.get_ref() == *block)
    }
}

/// Adds the members' signatures and then `peer`'s, and returns the certificate if that completes it.
fn collect_signature<T: Statement + Clone>(
    collector: &mut SignatureCollector<T>,
    coalition: &Coalition,
    peer: usize,
    signature: Signature,
) -> Option<Arc<Certificate<T>>> {
    let mut signatures = vec![(ValidatorIndex::from_usize(peer), signature)];
    if collector.get_senders().is_empty() {
        signatures.extend(coalition.sign_jointly(collector.get_statement()));
    }
    (signatures.into_iter())
        .find_map(|(signer, signature)| {
            collector.add_signature(coalition.get_committee(), signer, signature)
        })
        .map(Arc::new)
}

impl Strategy<ControlMessage> for Proposals {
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
        let vary_block = |block: &BlockRef| BlockRef {
            hash: Digest::hash_parts(&[&block.hash.0]),
            ..*block
        };
        match message {
            Message::Proposal { header, .. }
                if coalition.controls_view(header.view) && coalition.get_age() >= START_DELAY =>
            {
                let rival = self.derive_rival(header, coalition);
                let (header, signature) = (rival.header.clone(), rival.signature);
                if coalition.is_victim(peer) {
                    let message = Message::Proposal { header, signature };
                    return Disposition::Replace("rival_proposals", message.into());
                }
                if coalition.is_member(peer) {
                    outbox.send_lie(
                        "rival_notices",
                        [peer],
                        ControlMessage::Opaque(RIVAL_NOTICE),
                    );
                }
            }
            Message::Lock(certificate)
                if self.hides_block(&certificate.get_block(), peer, coalition) =>
            {
                return Disposition::Discard("withheld_certificates");
            }
            Message::CommitCertificate(certificate)
                if self.hides_block(&certificate.statement.0, peer, coalition) =>
            {
                return Disposition::Discard("withheld_certificates");
            }
            &Message::Echo {
                proposal,
                finalized_height,
                fast_vote,
            } if coalition.is_victim(peer) => {
                if let Some(rival) = self.rivals.get(&proposal.block) {
                    let proposal = SignedProposal {
                        block: rival.header.get_ref(),
                        signature: rival.signature,
                    };
                    return Disposition::Replace(
                        "rival_echoes",
                        Message::Echo {
                            proposal,
                            finalized_height,
                            fast_vote: fast_vote.map(|vote| {
                                let signer = coalition.get_signer(coalition.get_own_index());
                                SignedFastVote::sign_block(signer, proposal.block, vote.voter_set)
                            }),
                        }
                        .into(),
                    );
                }
            }
            // Each half gets the votes for its own chain, and no others.
            Message::Vote { block, .. } | Message::CommitVote { block, .. }
                if self.rivals.contains_key(block) =>
            {
                if !coalition.is_victim(peer) {
                    return Disposition::Forward;
                }
                let block = self.rivals[block].header.get_ref();
                let vote = match message {
                    Message::Vote { .. } => Message::Vote {
                        block,
                        signature: coalition.sign_statement(&Vote(block)),
                    },
                    _ => Message::CommitVote {
                        block,
                        signature: coalition.sign_statement(&CommitVote(block)),
                    },
                };
                return Disposition::Replace("rival_votes", vote.into());
            }
            // The conflicting vote goes first, since a receiver keeps only one per validator.
            Message::Vote { block, .. } if !coalition.is_member(peer) => {
                let block = vary_block(block);
                let signature = coalition.sign_statement(&Vote(block));
                outbox.send_lie(
                    "conflicting_votes",
                    [peer],
                    Message::Vote { block, signature },
                );
            }
            Message::CommitVote { block, .. } if !coalition.is_member(peer) => {
                let block = vary_block(block);
                let signature = coalition.sign_statement(&CommitVote(block));
                outbox.send_lie(
                    "conflicting_votes",
                    [peer],
                    Message::CommitVote { block, signature },
                );
            }
            _ => {}
        }
        Disposition::Forward
    }

    fn filter_inbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        // The own node must not learn of the rival, or it would stop voting for the original.
        let hide_message = Disposition::Discard("ignored_rival_messages");
        let message = match message {
            ControlMessage::Consensus(message) => message,
            ControlMessage::Opaque(frame) if *frame == RIVAL_NOTICE => {
                self.notifying_leader = Some(peer);
                return hide_message;
            }
            ControlMessage::Opaque(_) => return Disposition::Forward,
        };
        match message {
            Message::Proposal { header, .. }
                if self
                    .notifying_leader
                    .take_if(|leader| *leader == peer)
                    .is_some()
                    && coalition.controls_view(header.view) =>
            {
                self.derive_rival(header, coalition);
            }
            Message::Equivocation(evidence) if coalition.controls_view(evidence.get_view()) => {
                return hide_message;
            }
            Message::Echo { proposal, .. }
                if coalition.is_victim(peer) && coalition.controls_view(proposal.block.view) =>
            {
                return hide_message;
            }
            Message::Lock(certificate) if self.find_rival(&certificate.get_block()).is_some() => {
                return hide_message;
            }
            Message::CommitCertificate(certificate)
                if self.find_rival(&certificate.statement.0).is_some() =>
            {
                return hide_message;
            }
            &Message::Vote { block, signature } => {
                if let Some(rival) = self.find_rival(&block) {
                    if let Some(certificate) =
                        collect_signature(&mut rival.votes, coalition, peer, signature)
                    {
                        let message = Message::Lock(VoteCertificate::Ordinary(certificate));
                        outbox.send_lie(
                            "rival_quorum_certificates",
                            coalition.iter_victims(),
                            message,
                        );
                    }
                    return hide_message;
                }
            }
            &Message::CommitVote { block, signature } => {
                if let Some(rival) = self.find_rival(&block) {
                    if let Some(certificate) =
                        collect_signature(&mut rival.commit_votes, coalition, peer, signature)
                    {
                        let message = Message::CommitCertificate(certificate);
                        outbox.send_lie(
                            "rival_commit_certificates",
                            coalition.iter_victims(),
                            message,
                        );
                    }
                    return hide_message;
                }
            }
            _ => {}
        }
        Disposition::Forward
    }
}

/// Sends the victims a sibling of each own batch, so that they hold a branch that is never ordered.
#[derive(Default)]
pub struct LaneFork {
    last_sibling: Option<Batch>,
}

impl Strategy<BulkMessage> for LaneFork {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &BulkMessage,
        outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        let coalition = outbox.coalition;
        let BulkMessage::Lanes(LanesMessage::Batch { routes, bytes }) = message else {
            return Disposition::Forward;
        };
        let Ok(SignedBatchHeader { header, .. }) = SignedBatchHeader::decode_prefix(bytes) else {
            return Disposition::Forward;
        };
        if header.lane != coalition.get_own_index() || !coalition.is_victim(peer) {
            return Disposition::Forward;
        }
        self.last_sibling
            .take_if(|sibling| sibling.get_header().height != header.height);
        let sibling = self.last_sibling.get_or_insert_with(|| {
            let original = Batch::decode(bytes.clone()).expect("the own node sealed the batch");
            let transactions = match original.get_transactions() {
                [only] => vec![only.clone(); 2],
                transactions => transactions.iter().rev().cloned().collect(),
            };
            coalition.seal_sibling(&original, transactions)
        });
        let (routes, bytes) = (routes.clone(), sibling.get_bytes().clone());
        Disposition::Replace(
            "forked_batches",
            LanesMessage::Batch { routes, bytes }.into(),
        )
    }
}

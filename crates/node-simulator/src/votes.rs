//! Records the votes that honest validators send, and finds those that contradict each other.

use std::{collections::BTreeMap, time::Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use vatrena_consensus::{FastVote, Message, VoterSetVote};
use vatrena_network::{FilterOutput, Frame, FrameFilter, Priority};
use vatrena_node::Hooks;
use vatrena_replica::control_plane::{ControlChannel, ControlFrame};
use vatrena_types::{
    BlockRef, CommitVote, Committee, Signature, ValidatorIndex, ValidatorSet, Vote,
};

use crate::{history::SharedHistory, network::MAX_MEMBER_COUNT};

/// A vote of any kind. Only a fast one can have a voter set.
type SignedVote = (BlockRef, Option<ValidatorSet>, Signature);

/// By voter, view and round. Only its signature shows the epoch of a vote.
#[derive(Default)]
pub struct Votes(BTreeMap<(ValidatorIndex, u64, u64), Vec<SignedVote>>);

impl Votes {
    /// Fails if a validator has voted for two blocks in one round of one epoch.
    pub fn check_consistency(&self, committee: &Committee) -> Result<()> {
        ensure!(!self.0.is_empty(), "no vote was recorded");
        for (&(voter, ..), votes) in &self.0 {
            if votes.iter().all(|(block, ..)| *block == votes[0].0) {
                continue;
            }
            let mut blocks_by_epoch = BTreeMap::new();
            for (block, voter_set, signature) in votes {
                // A committee also verifies the signatures of the epochs before its own.
                let verifiers = committee.iter_epochs().filter(|epoch| {
                    epoch.verify_signature(voter, &Vote(*block), signature)
                        || epoch.verify_signature(voter, &FastVote(*block), signature)
                        || voter_set.is_some_and(|members| {
                            epoch.verify_signature(
                                voter,
                                &VoterSetVote {
                                    block: *block,
                                    members,
                                },
                                signature,
                            )
                        })
                        || epoch.verify_signature(voter, &CommitVote(*block), signature)
                });
                let epoch = verifiers.map(Committee::get_epoch).min();
                let first_block = *blocks_by_epoch.entry(epoch).or_insert(block);
                ensure!(
                    first_block == block,
                    "validator {voter} has voted for {first_block:?} and {block:?}"
                );
            }
        }
        Ok(())
    }
}

pub struct VoteRecorder {
    voter: ValidatorIndex,
    history: SharedHistory,
}

impl VoteRecorder {
    pub fn create_hooks(member: usize, history: &SharedHistory) -> Hooks {
        let mut hooks = Hooks::default();
        hooks.control.frame_filter = Some(Box::new(Self {
            voter: ValidatorIndex::from_usize(member),
            history: history.clone(),
        }));
        hooks
    }
}

fn decode_message(frame: Bytes) -> Option<(ControlFrame, Message)> {
    let envelope = ControlFrame::decode(frame)
        .filter(|envelope| envelope.channel == ControlChannel::Consensus)?;
    let message = Message::decode_bounded(&envelope.payload, MAX_MEMBER_COUNT).ok()?;
    Some((envelope, message))
}

fn find_vote(message: Message) -> Option<SignedVote> {
    match message {
        Message::Echo {
            proposal,
            fast_vote,
            ..
        } => fast_vote.map(|vote| (proposal.block, vote.voter_set, vote.signature)),
        Message::Vote { block, signature } | Message::CommitVote { block, signature } => {
            Some((block, None, signature))
        }
        _ => None,
    }
}

impl FrameFilter for VoteRecorder {
    fn filter_outbound(
        &mut self,
        _: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        let Some((_, message)) = decode_message(frame.to_bytes()) else {
            return output.send_frame(peer, priority, frame);
        };
        let mut history = self.history.lock();
        if !(history.holding_probe).admit_outbound(self.voter.into(), &message) {
            return;
        }
        if let Some(vote @ (block, ..)) = find_vote(message) {
            let votes = history
                .votes
                .0
                .entry((self.voter, block.view, block.round))
                .or_default();
            if !votes.contains(&vote) {
                votes.push(vote);
            }
        }
        output.send_frame(peer, priority, frame);
    }

    fn filter_inbound(&mut self, _: Instant, peer: usize, frame: Bytes, output: &mut FilterOutput) {
        output.deliver_frame(peer, frame.clone());
        let probe = &mut self.history.lock().holding_probe;
        if let Some((envelope, message)) = decode_message(frame)
            && let Some(poll) = probe.follow_inbound(self.voter.into(), &message)
        {
            let payload = poll
                .encode_bounded(MAX_MEMBER_COUNT)
                .expect("the poll has one batch")
                .into();
            output.deliver_frame(
                peer,
                ControlFrame {
                    payload,
                    ..envelope
                }
                .encode(),
            );
        }
    }
}

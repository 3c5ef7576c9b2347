//! Commit votes (C3), and their assembly into commit certificates (C4).

use std::collections::BTreeMap;

use vatrena_types::{
    BlockRef, CommitVote, Digest, Signature, SignatureCollector, ValidatorIndex, ValidatorSet,
};

use super::{Consensus, Verdict};
use crate::{Message, SyncToken, Urgency, Violation};

/// A commit vote can overtake everything else about its block, so each round accepts one from every
/// validator, for any block.
#[derive(Debug, Default)]
struct ReceivedVotes {
    senders: ValidatorSet,
    collectors: Vec<SignatureCollector<CommitVote>>,
}

/// The commit votes of one view, by round.
#[derive(Debug, Default)]
pub(super) struct CommitVotes {
    received: BTreeMap<u64, ReceivedVotes>,
    /// The blocks that get a commit vote once their header and the confirmed lock are synced.
    scheduled: BTreeMap<u64, (Digest, SyncToken)>,
    cast: BTreeMap<u64, (BlockRef, Signature)>,
}

impl CommitVotes {
    pub fn schedule_vote(&mut self, round: u64, hash: Digest, lock_sync: SyncToken) {
        if !self.cast.contains_key(&round) {
            self.scheduled.entry(round).or_insert((hash, lock_sync));
        }
    }

    pub fn forget_rounds(&mut self, round: u64) {
        self.received = self.received.split_off(&round);
        self.scheduled = self.scheduled.split_off(&round);
        self.cast = self.cast.split_off(&round);
    }
}

impl Consensus {
    pub(super) fn handle_commit_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
    ) -> Verdict {
        self.peers.record_commit_vote(sender, block.height);
        if block.view != self.view.number
            || block.height <= self.finality.get_committed_block().height
            || !(self.view.first_retained_round..self.get_buffer_end()).contains(&block.round)
        {
            return Ok(());
        }
        let received = self
            .view
            .commit_votes
            .received
            .entry(block.round)
            .or_default();
        if !received.senders.insert(sender) {
            return Ok(());
        }
        let collectors = &mut received.collectors;
        let index = (collectors.iter())
            .position(|collector| collector.get_statement().0 == block)
            .unwrap_or_else(|| {
                collectors.push(SignatureCollector::new(CommitVote(block)));
                collectors.len() - 1
            });
        let collection = collectors[index].collect_signature(&self.committee, sender, signature);
        match self.finish_collection(collection, Violation::Vote) {
            Some(certificate) => self.handle_commit_certificate(self.index, certificate),
            None => Ok(()),
        }
    }

    /// Commit-votes for each confirmed lock, and for the ancestors whose locks were skipped. Without
    /// those, Byzantine validators could show each validator other rounds, so that none gets q votes.
    pub(super) fn cast_commit_votes(&mut self) {
        let mut end_round = u64::MAX;
        while self.may_sign_blocks()
            && let Some((&round, &(hash, lock_sync))) = self
                .view
                .commit_votes
                .scheduled
                .range(..end_round)
                .next_back()
        {
            end_round = round;
            let header = self.require_header(hash, Some(self.view.leader));
            let Some(header) = header.filter(|header| header.round == round) else {
                continue;
            };
            if round > self.view.first_retained_round {
                (self.view.commit_votes).schedule_vote(round - 1, header.parent, lock_sync);
            }
            let header_sync = self.log_header(&header);
            if self.wal.is_synced(header_sync.max(lock_sync)) {
                self.publish_commit_vote(header.get_ref(), Urgency::Urgent);
            }
        }
    }

    /// C4: commit-votes for a block that has a commit certificate, which is always safe. Byzantine
    /// validators can complete the certificate for this validator alone, and the others need its vote.
    pub(super) fn repeat_commit_certificate(&mut self, block: BlockRef) {
        if block.view == self.view.number
            && !self.is_starting()
            && !self.view.commit_votes.cast.contains_key(&block.round)
        {
            self.publish_commit_vote(block, Urgency::Lazy);
        }
    }

    fn publish_commit_vote(&mut self, block: BlockRef, urgency: Urgency) {
        let signature = self.signer.sign_statement(&CommitVote(block));
        let votes = &mut self.view.commit_votes;
        votes.scheduled.remove(&block.round);
        votes.cast.insert(block.round, (block, signature));
        let mut recipients = self.peers.get_connected();
        recipients.insert(self.index);
        self.multicast_message(
            recipients,
            Message::CommitVote { block, signature },
            urgency,
        );
    }

    pub(super) fn resend_commit_votes(&mut self, peer: ValidatorIndex) {
        let votes: Vec<_> = self.view.commit_votes.cast.values().copied().collect();
        for (block, signature) in votes {
            self.send_message(peer, Message::CommitVote { block, signature });
        }
    }
}

//! The lock and commit votes (C3).

use std::{sync::Arc, time::Duration};

use vatrena_types::{BlockRef, CommitRule, QuorumCertificate, ValidatorIndex};

use super::{Consensus, Verdict, get_rank};
use crate::{LeaderStage, Message, SyncToken, WalRecord};

/// A block of the current view that has been locked but not commit-voted.
#[derive(Debug, Clone, Copy)]
pub(super) struct PendingCommitVote {
    pub block: BlockRef,
    locked_at: Duration,
    lock_sync: SyncToken,
}

impl Consensus {
    /// Raises the lock: to any higher certificate before activation (C5), and afterwards only to one
    /// of the current view (C3). Other certificates are dropped unverified.
    pub(super) fn handle_quorum_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<QuorumCertificate>,
    ) -> Verdict {
        let block = certificate.statement.0;
        let is_higher = get_rank(&block) > self.get_locked_block().as_ref().and_then(get_rank);
        if !is_higher || (self.view.activated_at.is_some() && block.view != self.view.number) {
            return Ok(());
        }
        self.verify_certificate(sender, &certificate)?;
        let message = Message::QuorumCertificate(certificate.clone());
        self.share_certificate(sender, block, self.view.last_voted, message);
        self.set_lock(certificate);
        if let Some(state) = self.view.rounds.get_mut(&block.round)
            && state.proposal.block == block
        {
            state.certified_at = Some(self.clock.now);
            if let Some(received_at) = state.received.as_ref().map(|received| received.received_at)
            {
                self.record_turnaround(LeaderStage::QuorumCertificate, received_at);
            }
        }
        Ok(())
    }

    pub(super) fn set_lock(&mut self, certificate: Arc<QuorumCertificate>) {
        let block = certificate.statement.0;
        self.lock_token = self.append_record(WalRecord::Lock(certificate.clone()));
        self.lock = Some(certificate);
        self.record_locked_block(block);
    }

    /// Schedules the commit vote for the lock, if it is of the current view.
    pub(super) fn record_locked_block(&mut self, block: BlockRef) {
        if block.view != self.view.number {
            return;
        }
        self.view.record_certified_block(block);
        self.view.forget_rounds(
            block
                .round
                .saturating_sub(self.settings.get_history_rounds()),
        );
        if block.round >= self.view.first_retained_round {
            let pending = PendingCommitVote {
                block,
                locked_at: self.clock.now,
                lock_sync: self.lock_token,
            };
            self.view.pending_commit_votes.push_back(pending);
        }
    }

    pub(super) fn cast_commit_votes(&mut self) {
        let mut position = 0;
        while self.view.is_open()
            && let Some(&pending) = self.view.pending_commit_votes.get(position)
        {
            if self.may_commit_vote(pending) {
                self.view.pending_commit_votes.remove(position);
                self.view.last_commit_voted = self.view.last_commit_voted.max(Some(pending.block));
                self.send_commit_vote(pending.block);
            } else {
                position += 1;
            }
        }
    }

    fn may_commit_vote(&mut self, pending: PendingCommitVote) -> bool {
        let Some(header) = self.require_header(pending.block.hash, Some(self.view.leader)) else {
            return false;
        };
        let header_sync = self.log_header(&header);
        self.wal.is_synced(header_sync.max(pending.lock_sync))
            && (self.settings.commit_rule != CommitRule::AlterBft
                || self.has_ruled_out_rival(pending))
    }

    /// AlterBFT's commit rule: n matching echoes, or 2Δ without equivocation.
    fn has_ruled_out_rival(&mut self, pending: PendingCommitVote) -> bool {
        // An abstainer may have lost, or dropped, the echo of a rival.
        if pending.block.round < self.view.first_votable_round {
            return false;
        }
        let is_unanimous = self
            .view
            .rounds
            .get(&pending.block.round)
            .is_some_and(|state| {
                state.proposal.block == pending.block
                    && state.echoes.len() == self.settings.validator_count
            });
        is_unanimous
            || (self.peers.has_timely_quorum()
                && self.has_waited(pending.locked_at, 2 * self.settings.commit_wait_unit))
    }
}

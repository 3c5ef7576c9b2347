//! The lock: raising it, writing it to every peer, and confirming it (C3, S2).

use std::collections::VecDeque;

use vatrena_types::{BlockRef, ValidatorIndex};

use super::{Consensus, Verdict, lock_timing::LockTiming};
use crate::{
    BarrierToken, Message, SyncToken, Urgency, Violation, VoteCertificate, WalRecord,
    config::RemovedRule, peers::Work, vote_certificate::Rank,
};

#[derive(Debug, Clone, Copy)]
struct PublishedLock {
    block: BlockRef,
    is_fast: bool,
    lock_sync: SyncToken,
    barrier: BarrierToken,
}

/// The progress of this view's locks towards confirmation.
#[derive(Debug)]
pub(super) struct LockPublication {
    pub timing: LockTiming,
    last_published: Option<BlockRef>,
    unconfirmed: VecDeque<PublishedLock>,
    /// Per peer, the last lock that it has sent in this view, unverified.
    peer_locks: Vec<Option<(Rank, BlockRef)>>,
}

impl LockPublication {
    pub fn new(validator_count: usize) -> Self {
        Self {
            timing: LockTiming::default(),
            last_published: None,
            unconfirmed: VecDeque::new(),
            peer_locks: vec![None; validator_count],
        }
    }

    /// Forgets a peer's lock: it may return without its disk.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.peer_locks[peer] = None;
    }
}

impl Consensus {
    pub(super) fn get_locked_block(&self) -> Option<BlockRef> {
        self.lock.as_ref().map(VoteCertificate::get_block)
    }

    /// Verifies a certificate, unless this validator assembled it.
    pub(super) fn verify_votes(
        &self,
        sender: ValidatorIndex,
        certificate: &VoteCertificate,
    ) -> Verdict {
        if self.committee.precedes_recovery(&certificate.get_block())
            || (sender != self.index && certificate.verify_votes(&self.committee).is_err())
        {
            return Err(Violation::Certificate);
        }
        Ok(())
    }

    /// Raises the lock: to any higher certificate during the view change's wait (C5), and afterwards
    /// only to one of the current view (C3). Other certificates are dropped unverified.
    pub(super) fn handle_lock(
        &mut self,
        sender: ValidatorIndex,
        certificate: VoteCertificate,
    ) -> Verdict {
        let block = certificate.get_block();
        let is_current = block.view == self.view.number;
        if is_current {
            self.view.locks.peer_locks[sender] = Some((certificate.get_rank(), block));
        }
        if certificate.supersedes(self.lock.as_ref())
            && (is_current || self.view.activation_sync.is_none())
        {
            self.verify_votes(sender, &certificate)?;
            if is_current {
                self.adapt_vote_setting(block.round, certificate.is_fast());
            }
            self.set_lock(certificate);
        }
        Ok(())
    }

    pub(super) fn set_lock(&mut self, certificate: VoteCertificate) {
        self.lock_token = self.append_record(WalRecord::from_lock(&certificate));
        self.lock = Some(certificate);
        self.record_locked_block();
    }

    /// Notes that the locked block is certified, if it is of the current view.
    pub(super) fn record_locked_block(&mut self) {
        if let Some(block) = self.get_locked_block()
            && block.view == self.view.number
        {
            self.view.record_certified_block(block);
            let history = self.settings.get_history_rounds();
            self.view.forget_rounds(block.round.saturating_sub(history));
        }
    }

    /// S2: writes a risen lock of this view to the peers that may lack it.
    pub(super) fn publish_lock(&mut self) {
        let Some(lock) = &self.lock else {
            return;
        };
        let block = lock.get_block();
        if block.view != self.view.number
            || self.view.locks.last_published == Some(block)
            || self
                .view
                .confirmed
                .is_some_and(|confirmed| confirmed.round >= block.round)
            || !self.may_sign_blocks()
        {
            return;
        }
        let lock = lock.clone();
        if !self.is_lock_due(block, lock.is_fast())
            || !self.admit_paced_work(self.index, Work::LockPublication)
        {
            return;
        }
        let locks = &mut self.view.locks;
        locks.last_published = Some(block);
        locks.unconfirmed.push_back(PublishedLock {
            block,
            is_fast: lock.is_fast(),
            lock_sync: self.lock_token,
            barrier: self.clock.request_barrier(),
        });
        let recipients = (self.peers.get_connected().iter())
            .filter(|&peer| {
                locks.peer_locks[peer]
                    .is_none_or(|(rank, locked)| rank < lock.get_rank() && locked != block)
            })
            .collect();
        if !self.settings.is_removed(RemovedRule::LockFirst) {
            self.multicast_message(recipients, Message::Lock(lock), Urgency::Urgent);
        }
    }

    /// C3: confirms the published locks whose barrier revealed neither a rival nor the view's end.
    pub(super) fn confirm_locks(&mut self) {
        while self.may_sign_blocks()
            && let Some(lock) = (self.view.locks.unconfirmed)
                .pop_front_if(|lock| self.clock.has_barrier_passed(lock.barrier))
        {
            let round = lock.block.round;
            let has_rival = (self.view.rounds.get(&round))
                .is_some_and(|state| state.proposal.block != lock.block);
            let may_miss_rival = round < self.view.first_recorded_round;
            if round >= self.view.first_retained_round
                && !(lock.is_fast && (has_rival || may_miss_rival))
            {
                self.view.record_confirmed_block(lock.block);
                self.view
                    .commit_votes
                    .schedule_vote(round, lock.block.hash, lock.lock_sync);
            }
        }
    }
}

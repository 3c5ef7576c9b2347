//! Staggered locks: when a risen lock is written to the peers (C3), if [`Config::staggers_locks`] is set.
//!
//! A block needs q commit votes, and each costs its signer two packets to every peer, one of them with the lock. So in
//! each round, some validators are *backups*. They wait for the others' commit certificate, after which they send no
//! lock, and a commit vote that travels with their next message (C4). Everyone else first reads its input, which may
//! have that certificate or the peers' locks.
//!
//! Any later time is safe, since the commit vote still follows the lock. A backup waits only in a fast round, and at
//! most until Δ after its proposal, which is within the 2Δ that Theorem 4 allows for a vote.
//!
//! [`Config::staggers_locks`]: crate::Config::staggers_locks

use std::time::Duration;

use vatrena_types::BlockRef;

use super::Consensus;

/// Of the validators beyond a quorum, one in this many is no backup, so that a few slow ones delay nothing.
const MARGIN_DIVISOR: usize = 3;
/// After a wait without a commit certificate, a validator is no backup for this many Δ.
const PENALTY_DELTAS: u32 = 10;

#[derive(Debug, Clone, Copy)]
struct LockWait {
    round: u64,
    due_at: Duration,
    is_backup: bool,
}

#[derive(Debug, Default)]
pub(super) struct LockTiming {
    /// That of the lowest unpublished lock. A higher lock inherits it, so a rising lock cannot wait forever.
    wait: Option<LockWait>,
    no_backup_until: Duration,
}

impl Consensus {
    /// Returns whether the lock on `block`, which is neither published nor confirmed, is to be published now.
    pub(super) fn is_lock_due(&mut self, block: BlockRef, is_fast: bool) -> bool {
        if !self.settings.staggers_locks {
            return true;
        }
        let is_open = |wait: &LockWait| {
            (self.view.confirmed).is_none_or(|confirmed| confirmed.round < wait.round)
        };
        let wait = (self.view.locks.timing.wait.take().filter(is_open)).unwrap_or_else(|| {
            let backup_deadline = self.find_backup_deadline(block).filter(|_| is_fast);
            LockWait {
                round: block.round,
                due_at: backup_deadline.unwrap_or(self.clock.now),
                is_backup: backup_deadline.is_some(),
            }
        });
        let (timing, is_due) = (
            &mut self.view.locks.timing,
            self.clock.has_expired(wait.due_at),
        );
        if !is_due {
            timing.wait = Some(wait);
        } else if wait.is_backup {
            timing.no_backup_until = self.clock.now + PENALTY_DELTAS * self.settings.delta;
        }
        is_due
    }

    /// Returns the end of the wait, if this validator is a backup for `block`.
    fn find_backup_deadline(&self, block: BlockRef) -> Option<Duration> {
        let (settings, now) = (&self.settings, self.clock.now);
        let mut participants = self.peers.get_participants();
        participants.insert(self.index);
        let spare_count = participants.len().saturating_sub(settings.quorum);
        let margin = (self.committee.get_voter_count() - settings.quorum).div_ceil(MARGIN_DIVISOR);
        let backup_count = spare_count.saturating_sub(margin) as u64;
        let position = participants
            .iter()
            .take_while(|&peer| peer != self.index)
            .count() as u64;
        let rank = position.wrapping_add(block.round.wrapping_mul(backup_count))
            % participants.len() as u64;
        // Without the backups, a quorum reaches as far as this. Across regions, that is much farther.
        let needed_count = settings.quorum * participants.len() / (settings.quorum + margin);
        let round_trip = self.peers.get_quorum_round_trip();
        let is_backup = rank < backup_count
            && now >= self.view.locks.timing.no_backup_until
            && self.peers.count_near_peers(round_trip + settings.hop / 4) + 1 >= needed_count;
        let proposed_at = self.view.rounds.get(&block.round)?.recorded_at;
        let deadline = (now + round_trip + settings.hop / 2).min(proposed_at + settings.delta);
        (is_backup && deadline > now).then_some(deadline)
    }
}

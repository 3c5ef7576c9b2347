//! The beginning of an epoch (E5, E8 and E9 of `docs/epochs.md`).

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BlockHeader, BlockRef, Height, Signer, ValidatorSet};

use super::{Consensus, leader::Leadership, recovery::Recovery};
use crate::{Config, Event, Now};

/// A validator skips start-up only if its lock was below the boundary at most this many Δ ago. No peer has
/// then been in the next epoch for more than another Δ.
pub const MAX_ENTRY_DELTAS: u32 = 12;

/// No Δ makes a peer close a connection after a shorter stall than twice this.
const MIN_LONG_STALL: Duration = Duration::from_secs(1);

/// What a change does to the connections of a running validator.
#[derive(Debug, Clone, Copy)]
pub enum Continuity {
    /// The next machine gets all that the peers have sent in its epoch, except that a
    /// [`MessageSummary`](crate::MessageSummary) replaces some messages of `overflowed_peers`.
    /// Those have sent more than a correct peer can in [`MAX_ENTRY_DELTAS`] + 1 times Δ.
    Connected { overflowed_peers: ValidatorSet },
    /// The change has replaced the validator's transport key or address.
    Reconnecting,
}

/// What a validator knows about its own past, and passes from one epoch to the next.
#[derive(Debug, Clone, Default)]
pub(super) struct EpochHistory {
    /// The validator holds the log up to this boundary block.
    pub handover_height: Height,
    /// No higher block was committed when this validator last forgot its votes or lost messages.
    /// `None` if that is unknown.
    pub recovered_block: Option<BlockRef>,
    /// The peers whose messages an interruption may have lost, and that did not answer then.
    pub lost_peers: ValidatorSet,
    /// The highest certified blocks of the last [`MAX_ENTRY_DELTAS`], each with the last time at which it was that.
    samples: VecDeque<(Duration, BlockRef)>,
    /// Oldest and longest first.
    boundary_stalls: VecDeque<BoundaryStall>,
}

/// A stall that the peers may have seen from a later epoch. If that has a smaller Δ, they have closed their
/// connections after a stall that is no interruption by this epoch's Δ.
#[derive(Debug, Clone, Copy)]
struct BoundaryStall {
    duration: Duration,
    /// Those that were not absent, also at the shorter stalls that this one has replaced.
    peers: ValidatorSet,
    ended_at_ms: u64,
}

pub(super) fn precedes_round(block: BlockRef, other: BlockRef) -> bool {
    (block.view, block.round) < (other.view, other.round)
}

impl Consensus {
    /// Returns the machine of a later epoch, which has no connection yet. Its tokens start again.
    #[must_use]
    pub fn create_successor(
        &self,
        config: Config,
        signer: Signer,
        nonce: u64,
        now: Now,
        continuity: Continuity,
    ) -> Self {
        let mut next = Self::new(config, signer, self.build_checkpoint(), nonce, now);
        next.history.handover_height = self.history.handover_height;
        next.back_off = self.back_off.clone();
        next.disk_check = self.disk_check;
        next.short_stalls = self.short_stalls.clone();
        if let Some(certificate) = (self.stored_certificate.clone()).filter(|_| self.is_starting())
        {
            next.publish_stored_certificate(certificate);
        }
        let (Some(change), Continuity::Connected { overflowed_peers }) =
            (next.committee.get_last_change(), continuity)
        else {
            return next;
        };
        let (boundary, epoch) = (change.boundary.get_ref(), self.committee.get_epoch());
        let joining_voters = next.committee.list_joining_voters_since(epoch);
        let unchanged_voters = next.committee.get_voters().subtract(&joining_voters);
        next.peers.inherit_presence(&self.peers, unchanged_voters);
        // A skipped epoch may have had any Δ.
        let skips_epoch = next.committee.get_epoch() > epoch + 1;
        if !skips_epoch && joining_voters.is_empty() && self.has_equal_recovery_rules(&next) {
            next.peers.inherit_departures(&self.peers);
        }
        // The shorter ones are kept, since the epoch after this one may lower Δ again.
        let (interrupting_stalls, shorter_stalls): (VecDeque<_>, _) =
            (self.history.boundary_stalls.iter().copied())
                .partition(|stall| skips_epoch || stall.duration >= next.settings.long_stall);
        next.history.boundary_stalls = shorter_stalls;
        // Otherwise an earlier process may have voted in the new epoch, or messages of that epoch are lost.
        let has_recovered_before_boundary = next.committee.get_epoch() == epoch + 1
            && interrupting_stalls.is_empty()
            && (self.history.recovered_block).is_some_and(|block| precedes_round(block, boundary));
        let mut lost_peers =
            (self.recovery.as_ref()).map_or_else(ValidatorSet::default, Recovery::list_lost_peers);
        for stall in interrupting_stalls {
            lost_peers = lost_peers.union(&stall.peers);
            // One that has closed its connection in this stall is not absent.
            (next.peers).extend_presence(stall.peers.intersect(&unchanged_voters), now.monotonic);
        }
        if !has_recovered_before_boundary {
            lost_peers = lost_peers.union(&self.history.lost_peers);
        } else if self.recovery.is_none() {
            next.history.recovered_block =
                Some(BlockHeader::create_genesis(&next.committee).get_ref());
            if self.is_entry_timely(boundary, now.monotonic) {
                next.ledger_clock = self.ledger_clock.clone();
                next.skip_startup();
                return next;
            }
            if let Some(approved) = self.approved_change {
                let peers = approved.connected_peers.union(&self.peers.get_connected());
                let mut peers = peers
                    .union(&joining_voters)
                    .intersect(&next.committee.get_voters());
                peers.remove(next.index);
                next.recovery = Some(Recovery::new(true, nonce, peers, now.monotonic));
            }
        }
        if let Some(recovery) = &mut next.recovery {
            recovery.set_lost_peers(lost_peers.intersect(&unchanged_voters));
            recovery.overflowed_peers = overflowed_peers;
            if let Some(earlier) = &self.recovery {
                recovery.dropped_peers = earlier.dropped_peers.intersect(&unchanged_voters);
            }
            recovery.follows_entry = !self.is_starting()
                || (self.recovery.as_ref()).is_some_and(|earlier| earlier.follows_entry);
        }
        next
    }

    /// Lemma 6: returns whether a stalled peer's recovery needs the same answers and times in the epoch of `next`.
    fn has_equal_recovery_rules(&self, next: &Self) -> bool {
        self.committee.get_voters() == next.committee.get_voters()
            && self.committee.has_version_3() == next.committee.has_version_3()
            && self.settings.long_stall == next.settings.long_stall
            && self.settings.startup_timeout == next.settings.startup_timeout
    }

    /// Records a stall since the input at `previous_time`, or forgets those that have ended before the boundary.
    pub(super) fn update_boundary_stalls(&mut self, previous_time: Duration) {
        let (stalls, tip) = (&mut self.history.boundary_stalls, &self.finality.tip);
        let duration = self.clock.now.saturating_sub(previous_time);
        // A longer stall is an interruption at once.
        if (MIN_LONG_STALL..self.settings.long_stall).contains(&duration) {
            let mut peers = self.peers.list_present(previous_time);
            while let Some(earlier) = stalls.pop_back_if(|earlier| earlier.duration <= duration) {
                peers = peers.union(&earlier.peers);
            }
            stalls.push_back(BoundaryStall {
                duration,
                peers,
                ended_at_ms: self.clock.wall_ms,
            });
        }
        // The own lock proves nothing, since a higher one may have been lost with its connection. A block is
        // dated at most one skew ahead of a voter's clock, which is at most another ahead of the own.
        let max_lead_ms = 2 * self.settings.max_clock_skew_ms;
        stalls.retain(|stall| {
            tip.ends_epoch() || tip.timestamp_ms <= stall.ended_at_ms + max_lead_ms
        });
    }

    /// The time of the own finalization proves nothing, since Byzantine validators can delay their commit votes.
    fn is_entry_timely(&self, boundary: BlockRef, now: Duration) -> bool {
        let max_age = MAX_ENTRY_DELTAS * self.settings.delta;
        let mut samples = self.history.samples.iter();
        samples.any(|&(time, block)| now <= time + max_age && precedes_round(block, boundary))
    }

    /// Call when a barrier has passed. Only then is every lock handled that had arrived at `started_at`.
    pub(super) fn sample_highest_block(&mut self, started_at: Duration) {
        // During a recovery, a higher lock may still wait in its sender's kernel.
        if self.recovery.is_some() {
            return;
        }
        let (block, max_age) = (
            self.get_highest_certified_block(),
            MAX_ENTRY_DELTAS * self.settings.delta,
        );
        let samples = &mut self.history.samples;
        samples.pop_back_if(|(_, last_block)| *last_block == block);
        while samples
            .pop_front_if(|(time, _)| *time + max_age < started_at)
            .is_some()
        {}
        samples.push_back((started_at, block));
    }

    pub(super) fn get_highest_certified_block(&self) -> BlockRef {
        let committed = self.finality.get_committed_block();
        self.get_locked_block()
            .map_or(committed, |locked| locked.max(committed))
    }

    fn skip_startup(&mut self) {
        self.recovery = None;
        self.finality.record_startup_bound(None);
        if self.leads_view() {
            self.view.leadership = Some(Box::new(Leadership::new(&self.settings)));
        }
        self.report_event(Event::ViewEntered {
            view: self.view.number,
            leader: self.view.leader,
        });
    }

    /// Call at the end of a recovery. If a correct peer of this epoch has answered, its lock covers every committed block.
    pub(super) fn record_recovered_block(&mut self, responders: ValidatorSet) {
        // A connected peer that has not answered may be in a later epoch.
        let is_informed = responders.len() > self.settings.fault_limit
            || responders.contains_all(&self.peers.get_connected());
        self.history.recovered_block = is_informed.then(|| self.get_highest_certified_block());
    }

    /// Returns whether a correct peer may still be about to enter this epoch without a start-up, and without a
    /// link to this validator. The answers of f + 1 others then do not end a start-up.
    pub(super) fn is_joining(&self) -> bool {
        self.committee.list_joining_voters().contains(self.index)
    }

    /// Returns whether no earlier view of this epoch exists, so that this one needs no view change.
    pub(super) fn is_first_view(&self) -> bool {
        self.view.entry_certificate.is_none() && self.committee.get_first_view().is_some()
    }

    /// Until the epoch has a commit certificate, only the holders of the earlier log may sign one.
    pub(super) fn may_commit_vote(&self) -> bool {
        self.history.handover_height + 1 >= self.committee.get_first_height()
            || self.finality.get_committed_block().height > self.committee.get_first_height()
    }
}

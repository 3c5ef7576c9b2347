//! The beginning of an epoch (E5, E8 and E9 of `docs/epochs.md`).

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BlockHeader, BlockRef, Height, Signer, ValidatorSet};

use super::{Consensus, leader::Leadership, recovery::Recovery};
use crate::{Config, Event, Now};

/// A validator skips start-up only if its lock was below the boundary at most this many Δ ago. No peer has
/// then been in the next epoch for more than another Δ.
pub const MAX_ENTRY_DELTAS: u32 = 12;

/// What a validator knows about its own past, and passes from one epoch to the next.
#[derive(Debug, Clone, Default)]
pub(super) struct EpochHistory {
    /// The validator holds the log up to this boundary block.
    pub handover_height: Height,
    /// No higher block was committed when this validator last forgot its votes or lost messages.
    /// `None` if that is unknown.
    pub recovered_block: Option<BlockRef>,
    /// The highest certified block at intervals of Δ, for the last [`MAX_ENTRY_DELTAS`].
    samples: VecDeque<(Duration, BlockRef)>,
}

fn precedes_round(block: BlockRef, other: BlockRef) -> bool {
    (block.view, block.round) < (other.view, other.round)
}

impl Consensus {
    /// Returns the machine of a later epoch, which has no connection yet. With `keeps_connections`, it will get what
    /// its peers have sent in that epoch, unless that is more than they can in [`MAX_ENTRY_DELTAS`] + 1 times Δ.
    /// Its tokens start again.
    #[must_use]
    pub fn create_successor(
        &self,
        config: Config,
        signer: Signer,
        nonce: u64,
        now: Now,
        keeps_connections: bool,
    ) -> Self {
        let mut next = Self::new(config, signer, self.build_checkpoint(), nonce, now);
        next.history.handover_height = self.history.handover_height;
        let Some(change) = next.committee.get_last_change() else {
            return next;
        };
        let boundary = change.boundary.get_ref();
        // Otherwise an earlier process may have voted in the new epoch, or messages of that epoch are lost.
        let has_continuity = keeps_connections
            && next.committee.get_epoch() == self.committee.get_epoch() + 1
            && self.recovery.is_none()
            && (self.history.recovered_block).is_some_and(|block| precedes_round(block, boundary));
        if !has_continuity {
            return next;
        }
        let first_block = BlockHeader::create_genesis(&next.committee).get_ref();
        if self.is_entry_timely(boundary, now.monotonic) {
            next.history.recovered_block = Some(first_block);
            next.ledger_clock = self.ledger_clock.clone();
            next.skip_startup();
        } else if let Some(approved) = self.approved_change {
            next.history.recovered_block = Some(first_block);
            let expected_peers = approved
                .connected_peers
                .iter()
                .chain(self.peers.get_connected().iter())
                .chain(next.committee.list_joining_voters().iter())
                .filter(|&peer| peer != next.index);
            let expected_peers =
                ValidatorSet::from_iter(expected_peers).intersect(&next.committee.get_voters());
            next.recovery = Some(Recovery::new(true, nonce, expected_peers, now.monotonic));
        }
        next
    }

    /// The time of the own finalization proves nothing, since Byzantine validators can delay their commit votes.
    fn is_entry_timely(&self, boundary: BlockRef, now: Duration) -> bool {
        let max_age = MAX_ENTRY_DELTAS * self.settings.delta;
        let mut samples = self.history.samples.iter();
        samples.any(|&(time, block)| now <= time + max_age && precedes_round(block, boundary))
    }

    pub(super) fn sample_highest_block(&mut self) {
        let (now, block) = (self.clock.now, self.get_highest_certified_block());
        let samples = &mut self.history.samples;
        if samples
            .back()
            .is_none_or(|&(time, _)| now >= time + self.settings.delta)
        {
            if samples.len() > MAX_ENTRY_DELTAS as usize {
                samples.pop_front();
            }
            samples.push_back((now, block));
        }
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

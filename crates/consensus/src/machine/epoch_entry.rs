//! The beginning of an epoch (E5, E8 and E9 of `docs/epochs.md`).

use vatrena_types::{Height, Signer, ValidatorSet};

use super::{Consensus, leader::Leadership, recovery::Recovery};
use crate::{Config, Event, Now};

/// What a validator knows about its own past, and passes from one epoch to the next.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct EpochHistory {
    /// The validator holds the log up to this boundary block.
    pub handover_height: Height,
    /// No block above this view and round was committed when this process started. `None` if that is unknown.
    pub start_position: Option<(u64, u64)>,
}

impl Consensus {
    /// Returns the machine of a later epoch, which has no connection yet. With `has_complete_input`, it will get
    /// every message that its peers have sent in that epoch. Its tokens start again.
    #[must_use]
    pub fn create_successor(
        &self,
        config: Config,
        signer: Signer,
        nonce: u64,
        now: Now,
        has_complete_input: bool,
    ) -> Self {
        let mut next = Self::new(config, signer, self.build_checkpoint(), nonce, now);
        next.history.handover_height = self.history.handover_height;
        let Some(boundary) = next
            .committee
            .get_last_change()
            .map(|change| &change.boundary)
        else {
            return next;
        };
        // Otherwise an earlier process may have voted in the new epoch.
        let precedes_epoch = next.committee.get_epoch() == self.committee.get_epoch() + 1
            && self
                .history
                .start_position
                .is_some_and(|position| position < (boundary.view, boundary.round));
        if !precedes_epoch || self.recovery.is_some() {
            return next;
        }
        if has_complete_input {
            next.history.start_position = Some((0, 0));
            next.ledger_clock = self.ledger_clock.clone();
            next.skip_startup();
        } else if let Some(approved) = self.approved_change {
            next.history.start_position = Some((0, 0));
            let expected_peers = approved
                .connected_peers
                .iter()
                .chain(self.peers.get_connected().iter())
                .chain(next.committee.list_joining_voters().iter());
            let expected_peers =
                ValidatorSet::from_iter(expected_peers).intersect(&next.committee.get_voters());
            next.recovery = Some(Recovery::new(true, nonce, expected_peers, now.monotonic));
        }
        next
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

    /// Call at the end of start-up. If a correct peer of this epoch has answered, its lock covers every committed block.
    pub(super) fn record_start_position(&mut self, responders: ValidatorSet) {
        // A connected peer that has not answered may be in a later epoch.
        if responders.len() > self.settings.fault_limit
            || responders.contains_all(&self.peers.get_connected())
        {
            let blocks = self
                .get_locked_block()
                .into_iter()
                .chain([self.finality.get_committed_block()]);
            self.history.start_position = blocks.map(|block| (block.view, block.round)).max();
        }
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

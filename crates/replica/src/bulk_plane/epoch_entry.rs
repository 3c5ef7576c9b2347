//! The passage of the bulk plane to a later epoch.

use std::{sync::Arc, time::Duration};

use vatrena_lanes::Config;
use vatrena_types::{Batch, Committee};

use super::{Action, BulkPlane};

impl<L: Copy> BulkPlane<L> {
    /// `config` has at least as many peers as before.
    pub fn enter_epoch(&mut self, now: Duration, config: Config, committee: Arc<Committee>) {
        let previous = self.lanes.get_committee();
        for (token, id) in self.in_flight.iter_batches() {
            if committee
                .find_key_replacement(previous, id.lane)
                .is_some_and(|height| id.height > height)
            {
                self.abandoned_tokens.insert(token);
            }
        }
        (self.own_lane, self.expects_stale_batches) = (config.get_own_lane(), true);
        self.forwarder.set_peer_count(config.sources.len());
        self.deferred_reports.clear();
        self.actions
            .retain(|action| !matches!(action, Action::Control(_) | Action::OwnTip(_)));
        self.lanes.enter_epoch(now, config, committee);
    }

    /// Returns whether the own `batch` was sealed with a key that is no longer valid.
    pub(super) fn is_stale_batch(&mut self, batch: &Batch) -> bool {
        self.expects_stale_batches = self.expects_stale_batches
            && (self.own_lane.is_none()
                || !batch
                    .get_signed_header()
                    .verify_signature(self.lanes.get_committee()));
        self.expects_stale_batches
    }
}

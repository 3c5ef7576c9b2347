//! The passage to a later epoch. Unordered batches stay, unless their owner's voting key is replaced.

use std::{sync::Arc, time::Duration};

use vatrena_types::{Committee, PeerIndex, ValidatorIndex};

use super::Lanes;
use crate::{Action, Config, lane::Lane, resumption::Resumption, routing::Router};

impl<L: Copy> Lanes<L> {
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// `config` has at least as many peers as before. Every held batch is reported again. The driver must report
    /// nothing more about a copy above [`Committee::find_key_replacement`] that it is verifying or storing.
    pub fn enter_epoch(&mut self, now: Duration, config: Config, committee: Arc<Committee>) {
        let peers = PeerIndex::iter_below(self.config.sources.len());
        let was_follower = self.config.signer.is_none();
        let unlinked_peers =
            Vec::from_iter(peers.filter(|&peer| was_follower || !self.is_voter(peer)));
        let previous_config = std::mem::replace(&mut self.config, config);
        let previous = std::mem::replace(&mut self.committee, committee);
        self.add_peers_and_lanes(&previous_config);
        // A peer may have lost its right to the new blocks.
        self.subscribers = Default::default();
        for lane in previous.iter_validators() {
            if let Some(height) = self.committee.find_key_replacement(&previous, lane) {
                self.truncate_lane(lane, height);
                self.intake.record_key_replacement(now, lane);
            }
        }
        if was_follower || self.config.signer.is_none() {
            self.resumption = self.config.get_own_lane().map(|_| Resumption::default());
        }
        for peer in unlinked_peers {
            if self.peers.is_connected(peer) && self.is_voter(peer) && self.config.signer.is_some()
            {
                self.handle_connection(now, peer);
            }
        }
        self.actions
            .retain(|action| !matches!(action, Action::Held(_) | Action::OwnTip(_)));
        let held_ids = self.lanes.iter().flat_map(Lane::iter_held_ids);
        self.actions.extend(held_ids.map(Action::Held));
    }

    fn add_peers_and_lanes(&mut self, previous: &Config) {
        let (sources, committee) = (&self.config.sources, &self.committee);
        let (lane_count, peer_count) = (committee.get_size(), sources.len());
        let new_lanes = committee.iter_validators().skip(self.lanes.len());
        self.lanes.extend(new_lanes.map(|lane| Lane::new(lane, 0)));
        self.peers.set_sources(sources);
        self.statuses.set_counts(lane_count, peer_count);
        self.contributions.set_sources(
            &previous.sources,
            sources,
            self.config.link_bytes_per_second,
        );
        self.intake.enter_epoch(peer_count);
        self.router.set_counts(lane_count, committee.get_quorum());
        self.uplink.set_sources(sources, lane_count);
        self.fetcher.set_counts(lane_count, peer_count);
        self.acknowledged_heights.resize(lane_count, 0);
        let lane_heights =
            Vec::from_iter(self.lanes.iter().map(|lane| lane.progress.finalized_height));
        self.windows
            .enter_epoch(&lane_heights, committee, previous.signer.is_none());
        if previous.signer.is_none()
            && let Some((lane, change)) =
                self.config.get_own_lane().zip(committee.get_last_change())
        {
            self.own_entry = change.boundary.get_lane_entry(lane);
        }
    }

    fn truncate_lane(&mut self, lane: ValidatorIndex, height: u64) {
        for delivery in self.lanes[lane].truncate_batches(height) {
            self.intake.release_delivery(&delivery);
        }
        self.fetcher.cancel_ancestors(lane, u64::MAX);
        self.quarantined
            .retain(|id, _| id.lane != lane || id.height <= height);
        if self.config.get_own_lane() == Some(lane) {
            self.router = Router::new(self.lanes.len(), self.committee.get_quorum());
            self.last_sealed.take_if(|sealed| sealed.height > height);
            for known_height in self
                .acknowledged_heights
                .iter_mut()
                .chain([&mut self.disseminated_height])
            {
                *known_height = height.min(*known_height);
            }
        }
    }
}

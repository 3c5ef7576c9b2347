//! Delivered blocks (C6): those for which every correct validator can vote without further help from the
//! leader. No safety property depends on this module.

use std::time::Duration;

use vatrena_types::{BlockHeader, BlockRef};

use super::Consensus;
use crate::config::RemovedRule;

/// How much of the longest age of a proposal (C1.4) must be left for the peers to fetch it, in Δ.
const FETCH_MARGIN_DELTAS: u64 = 10;

/// The highest block of a view that is known to be delivered.
#[derive(Debug, Default)]
pub(super) struct Delivery {
    block: Option<BlockRef>,
    /// When the leader's signature on that block arrived.
    signed_at: Duration,
    pub lane_heights: Vec<u64>,
    /// The last time at which the window admitted no child of that block.
    window_full_at: Duration,
    /// The round and the arrival of a leader signature that was too far ahead to record (C0).
    pub far_signature: Option<(u64, Duration)>,
}

impl Delivery {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lane_heights: vec![0; lane_count],
            ..Self::default()
        }
    }
}

impl Consensus {
    pub(super) fn awaits_first_block(&self) -> bool {
        self.view.get_round_after(self.view.delivery.block) == 0
    }

    pub(super) fn record_delivery(&mut self, header: &BlockHeader) {
        let delivery = &mut self.view.delivery;
        if delivery.block < Some(header.get_ref()) {
            let round = self.view.rounds.get(&header.round);
            let signed_at = round.map_or(self.clock.now, |state| state.recorded_at);
            delivery.block = Some(header.get_ref());
            delivery.signed_at = delivery.signed_at.max(signed_at);
            for (height, entry) in delivery.lane_heights.iter_mut().zip(&header.lanes) {
                *height = entry.height;
            }
        }
    }

    /// Finds the delivered blocks that are not final. That verifies certificates which acceptance did not
    /// need, so it is done only when a deadline has passed.
    pub(super) fn advance_delivery(&mut self) {
        if let Some(block) = self.view.certified
            && self.view.delivery.block < Some(block)
            && let Some(header) = self.find_header(&block.hash)
        {
            self.record_delivery(&header);
        }
        while let Some(header) = self.find_deliverable_header()
            && header
                .iter_advanced_lanes()
                .all(|(lane, entry)| self.has_certificate(&entry.get_tip_id(lane)))
        {
            self.record_delivery(&header);
        }
    }

    /// Returns the child of the delivered or the certified block, if it is accepted and was recent on arrival.
    fn find_deliverable_header(&self) -> Option<BlockHeader> {
        let view = &self.view;
        let round = view.get_round_after(view.delivery.block);
        let state = view.rounds.get(&round)?;
        let (acceptance, received) = (state.acceptance?, state.received.as_ref()?);
        let mut parents = [view.delivery.block, view.certified].into_iter().flatten();
        let max_age_ms = self.settings.get_max_proposal_age_ms()
            - FETCH_MARGIN_DELTAS * self.settings.delta.as_millis() as u64;
        let is_deliverable = round >= view.first_votable_round
            && received.age_ms <= max_age_ms
            && (round == 0 || parents.any(|block| block.hash == acceptance.parent));
        is_deliverable.then(|| received.header.clone())
    }

    /// Returns since when the window has admitted another block. Until then the leader waited for votes.
    pub(super) fn find_window_opening(&mut self) -> Duration {
        if let Some(block) = self.view.delivery.block
            && block.round >= self.view.first_retained_round
            && !self.is_within_window(block.round + 1, block.height.saturating_add(1))
        {
            self.view.delivery.window_full_at = self.clock.now;
        }
        self.view.delivery.window_full_at
    }

    /// Returns the time of the first own announcement that no delivered block has followed. Every poll
    /// ends in a block, although false acknowledgements can keep the announced batch out of it.
    pub(super) fn find_unanswered_announcement(&self) -> Option<Duration> {
        let tips = &self.view.own_lane.awaited_tips;
        let index = tips.partition_point(|(_, time)| *time < self.view.delivery.signed_at);
        tips.get(index).map(|(_, time)| *time)
    }

    /// Returns the arrival of the first leader signature whose round is not delivered.
    pub(super) fn find_undelivered_signature(&self) -> Option<Duration> {
        if self.settings.is_removed(RemovedRule::FinalityBound) {
            return None;
        }
        let first_round = self.view.get_round_after(self.view.delivery.block);
        let far_signature = self
            .view
            .delivery
            .far_signature
            .filter(|(round, _)| *round >= first_round);
        let far_time = far_signature.map(|(_, time)| time);
        self.find_oldest_signature(first_round)
            .into_iter()
            .chain(far_time)
            .min()
    }

    /// Returns the earliest arrival of a recorded leader signature for `first_round` or a later one.
    pub(super) fn find_oldest_signature(&self, first_round: u64) -> Option<Duration> {
        let rounds = self.view.rounds.range(first_round..);
        rounds.map(|(_, state)| state.recorded_at).min()
    }
}

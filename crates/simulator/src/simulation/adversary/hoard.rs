//! Saves up valid availability certificates, for batches that no leader has been told of. They serve
//! as complaints, and as work for the validators that lack those batches.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_consensus::{Attestation, Complaint, Message, Poll};
use vatrena_types::{BatchId, Certificate, Digest, Signature, ValidatorIndex, ValidatorSet};

use super::AdversaryEvent;
use crate::simulation::{
    Behavior, LeaderStrategy, Mark, World, clock::get_true_wall_ms, event::Event,
};

/// Half a Δ longer than the interval at which a validator answers one owner's polls.
const HOARD_INTERVAL_HALF_DELTAS: u32 = 5;

#[derive(Default)]
struct HoardedLane {
    tip: Option<BatchId>,
    /// The batches that were sent to the holders in the previous interval.
    unpolled: Vec<BatchId>,
    /// By lane height.
    complaints: BTreeMap<u64, Arc<Complaint>>,
}

#[derive(Default)]
pub(super) struct Hoard {
    lanes: BTreeMap<ValidatorIndex, HoardedLane>,
    open_polls: BTreeMap<Digest, (Poll, Vec<(ValidatorIndex, Signature)>)>,
}

impl Hoard {
    /// Iterates over the lanes, each with its complaints in ascending order.
    pub fn iter_lanes(&self) -> impl Iterator<Item = impl Iterator<Item = &Arc<Complaint>>> {
        self.lanes.values().map(|lane| lane.complaints.values())
    }
}

impl World {
    /// Returns how many honest signatures complete a certificate.
    pub(super) fn get_honest_quorum(&self) -> usize {
        self.committee.get_quorum() - self.byzantine.len()
    }

    /// Returns the honest validators that are sent the hoarded batches.
    pub(super) fn list_hoard_holders(&self) -> Vec<ValidatorIndex> {
        let stalls_voters = (self.scenario.leader_strategies)
            .contains(&LeaderStrategy::StallVoters)
            && self.honest.len() >= 2 * self.get_honest_quorum();
        let skipped_count = if stalls_voters {
            self.get_honest_quorum()
        } else {
            0
        };
        self.honest.iter().skip(skipped_count).collect()
    }

    pub(super) fn is_hoard_full(&self) -> bool {
        let count: usize = self.adversary.hoard.iter_lanes().map(Iterator::count).sum();
        4 * count >= 3 * self.scenario.attack.hoard_depth * self.list_unmuted_byzantine().len()
    }

    pub(super) fn extend_hoard(&mut self) {
        let time = self.now + HOARD_INTERVAL_HALF_DELTAS * self.delta / 2;
        self.queue
            .push_event(time, Event::Adversary(AdversaryEvent::Hoard));
        if self.scenario.has_behavior(Behavior::ComplaintFlood) && self.is_hoard_full() {
            self.flood_complaints();
        }
        self.adversary.hoard.open_polls.clear();
        for owner in self.byzantine.iter() {
            let mut lane = self
                .adversary
                .hoard
                .lanes
                .remove(&owner)
                .unwrap_or_default();
            self.extend_hoarded_lane(owner, &mut lane);
            self.adversary.hoard.lanes.insert(owner, lane);
        }
    }

    /// Each poll goes to as few holders as a certificate needs, since the rate limit is per holder.
    fn extend_hoarded_lane(&mut self, owner: ValidatorIndex, lane: &mut HoardedLane) {
        let (now_ms, holders) = (get_true_wall_ms(self.now), self.list_hoard_holders());
        let committed = self
            .checker
            .chain
            .last()
            .expect("the genesis block is committed");
        let committed_entry = committed.lanes[owner];
        let max_age_ms = self.scenario.parameters.availability_ttl_ms / 2;
        lane.complaints.retain(|&height, complaint| {
            height > committed_entry.height && complaint.poll.timestamp_ms + max_age_ms > now_ms
        });
        let groups = holders.chunks_exact(self.get_honest_quorum());
        let missing_count = (self.scenario.attack.hoard_depth)
            .saturating_sub(lane.complaints.len() + lane.unpolled.len())
            .min(groups.len());
        for (batch, group) in lane.unpolled.drain(..).zip(groups) {
            let poll = Poll {
                timestamp_ms: now_ms,
                candidates: vec![batch],
            };
            let open_polls = &mut self.adversary.hoard.open_polls;
            open_polls.insert(poll.compute_digest(), (poll.clone(), Vec::new()));
            let targets = group.iter().copied().collect();
            self.inject_message(owner, targets, Duration::ZERO, &Message::OwnerPoll(poll));
        }
        let holders: ValidatorSet = holders.into_iter().collect();
        // A batch that a holder misses would leave a gap that no one fills.
        let is_connected = |&holder: &ValidatorIndex| self.has_bulk_link(owner, holder);
        if holders.iter().filter(is_connected).count() < holders.len() {
            return;
        }
        for _ in 0..missing_count {
            let parent = lane.tip.unwrap_or(committed_entry.get_tip_id(owner));
            let batch = self.seal_batch(owner.into(), parent, true);
            lane.tip = Some(batch.get_id());
            lane.unpolled.push(batch.get_id());
            self.inject_batch(owner, holders, batch.get_bytes());
        }
    }

    pub(super) fn record_hoarded_attestation(
        &mut self,
        signer: ValidatorIndex,
        attestation: &Attestation,
        signature: Signature,
    ) {
        let honest_quorum = self.get_honest_quorum();
        let hoard = &mut self.adversary.hoard;
        let Some((poll, signatures)) = hoard.open_polls.get_mut(&attestation.poll) else {
            return;
        };
        signatures.push((signer, signature));
        if signatures.len() == honest_quorum {
            let signers = self.transcript.byzantine_signers.iter();
            signatures.extend(
                signers.map(|signer| (signer.get_index(), signer.sign_statement(attestation))),
            );
            signatures.sort_unstable();
            let tip = poll.candidates[0];
            let complaint = Complaint {
                poll: poll.clone(),
                certificate: Certificate {
                    statement: attestation.clone(),
                    signatures: signatures.clone(),
                },
            };
            let lane = hoard.lanes.entry(tip.lane).or_default();
            lane.complaints.insert(tip.height, Arc::new(complaint));
        }
    }

    /// Sends every complaint to an honest leader, and often to all others, who forward them.
    fn flood_complaints(&mut self) {
        let leader = self.committee.get_leader(self.checker.highest_view);
        if !self.honest.contains(leader)
            || self
                .find_status(leader)
                .is_none_or(|status| !status.is_view_active)
        {
            return;
        }
        self.coverage.add_mark(Mark::ComplaintsFlooded);
        let targets = match self.random.draw_percent(50) {
            true => self.honest,
            false => ValidatorSet::from_iter([leader]),
        };
        for owner in self.byzantine.iter() {
            let lane = self.adversary.hoard.lanes.entry(owner).or_default();
            let complaints = std::mem::take(&mut lane.complaints).into_values();
            let messages: Vec<_> = complaints.map(Message::Complaint).collect();
            self.inject_messages(owner, targets, Duration::ZERO, &messages);
        }
    }
}

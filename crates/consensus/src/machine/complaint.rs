//! Complaints against a leader that does not order a lane (A5): making and monitoring them.
//!
//! After a failed poll, the owner tries the highest batch that q validators have acknowledged, without those that
//! acknowledged the polled one and did not attest. If the same validators withhold every attestation, that costs
//! one poll per complaint, since the next batch is one that a quorum holds. Otherwise each further poll at least
//! halves the distance to the oldest unordered tip. Each failed poll adds max(100 ms, 2.5h) to the bound of
//! Theorem 5.
//!
//! Every validator times a complaint, and lists it in a *notice* to the leader. The leader asks for the
//! complaints that it lacks after a barrier, so a late leader gets each only once.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{
    BatchId, BlockHeader, Signature, SignatureCollector, ValidatorIndex, ValidatorSet,
};

use super::{Consensus, Verdict};
use crate::{
    Attestation, BlameReason, Complaint, Message, Poll, Violation,
    config::{COMPLAINT_INTERVAL, RemovedRule},
    peers::Work,
};

/// Per lane. The first is overdue long before an owner within its rate limit has sent this many.
const MAX_OPEN_COMPLAINTS: usize = 64;

#[derive(Debug)]
struct MonitoredLane {
    /// The highest complaint. Ordering it resolves the others.
    latest: (BatchId, Arc<Complaint>),
    /// Most complaints are resolved before anything depends on their signatures.
    is_verified: bool,
    /// The lane height of each open complaint, and when it arrived; ascending, never empty.
    open: VecDeque<(u64, Duration)>,
}

#[derive(Debug)]
struct OwnPoll {
    poll: Poll,
    sent_at: Duration,
    /// Whether the polled batch was the latest announced tip.
    is_for_latest_tip: bool,
    collector: SignatureCollector<Attestation>,
}

#[derive(Debug, Default)]
pub(super) struct Complaints {
    monitored: BTreeMap<ValidatorIndex, MonitoredLane>,
    /// The lanes for the next notice to the leader.
    unreported_lanes: ValidatorSet,
    next_notice_at: Duration,
    requested_lanes: ValidatorSet,
    /// The recent polls since the last complaint; the newest is last.
    own_polls: Vec<OwnPoll>,
    polled_at: Option<Duration>,
}

impl Complaints {
    /// Returns the arrival of the oldest complaint above `get_height` of its lane, and the reason to blame for it.
    pub fn find_oldest_complaint(
        &self,
        get_height: impl Fn(ValidatorIndex) -> u64,
    ) -> Option<(Duration, BlameReason)> {
        let arrivals = self.monitored.iter().filter_map(|(&lane, entry)| {
            let (_, time) = entry
                .open
                .iter()
                .find(|(height, _)| *height > get_height(lane))?;
            Some((*time, lane))
        });
        arrivals
            .min()
            .map(|(time, lane)| (time, BlameReason::Censorship(lane)))
    }

    /// Drops the complaints whose lane height is finalized, whatever the digest.
    pub fn resolve_complaints(&mut self, finalized: &BlockHeader) {
        self.monitored.retain(|lane, entry| {
            let finalized_height = finalized.lanes[usize::from(*lane)].height;
            entry.open.retain(|(height, _)| *height > finalized_height);
            !entry.open.is_empty()
        });
    }
}

impl Consensus {
    /// Polls all validators for an own tip that the leader has not ordered in time, and repeats that
    /// for as long as the lane is stuck.
    pub(super) fn poll_for_complaint(&mut self) {
        self.drop_expired_complaints();
        let Some(&(awaited_tip, since)) = self.view.own_lane.awaited_tips.front() else {
            return;
        };
        // The margin keeps this validator within its peers' rate limits, whatever their clocks.
        let mut interval = COMPLAINT_INTERVAL + COMPLAINT_INTERVAL / 16;
        if !self.complaints.own_polls.is_empty() {
            // A round trip may exceed the retention if Δ does not hold.
            interval = interval.max(5 * self.timeouts.hop / 2);
        }
        if self.is_starting()
            || (self.settings.is_removed(RemovedRule::ComplaintRenewal)
                && self.complaints.monitored.contains_key(&self.index))
            || !self.has_timed_out(since, self.timeouts.get_complaint_delay())
            || (self.complaints.polled_at)
                .is_some_and(|time| !self.clock.has_passed(time + interval))
        {
            return;
        }
        let batch = self.select_polled_batch(awaited_tip);
        let poll = Poll {
            timestamp_ms: self.clock.wall_ms,
            candidates: vec![batch],
        };
        let collector = SignatureCollector::new(Attestation::attest_all(&poll));
        let (sent_at, retention) = (self.clock.now, self.settings.get_poll_retention());
        let own_polls = &mut self.complaints.own_polls;
        own_polls.retain(|own_poll| sent_at < own_poll.sent_at + retention);
        own_polls.push(OwnPoll {
            poll: poll.clone(),
            sent_at,
            is_for_latest_tip: self.view.own_lane.announced == Some(batch),
            collector,
        });
        self.complaints.polled_at = Some(self.clock.now);
        self.publish_message(Message::OwnerPoll(poll));
    }

    /// Cycles, while polls fail, through the latest announced tip, ever lower ones, `oldest_tip`, and
    /// batches at half of the previous distance from the ordered height.
    ///
    /// False acknowledgements can make the latest tip unavailable, and a fork the oldest. Both can be
    /// beyond the holders' windows, which advance only when a lower batch is ordered.
    fn select_polled_batch(&self, oldest_tip: BatchId) -> BatchId {
        let progress = &self.view.own_lane;
        let latest_tip = progress.announced.unwrap_or(oldest_tip);
        let own_poll = self.complaints.own_polls.last();
        let Some(failed) = own_poll.and_then(|own_poll| own_poll.poll.get_only_candidate()) else {
            return latest_tip;
        };
        if failed != oldest_tip && failed.height >= oldest_tip.height {
            return (own_poll.and_then(|own_poll| self.find_lower_tip(own_poll, oldest_tip)))
                .unwrap_or(oldest_tip);
        }
        let ordered_height =
            (progress.ordered_height).max(self.finality.get_lane_height(self.index));
        Some(failed.height.midpoint(ordered_height))
            .filter(|height| *height > ordered_height)
            .and_then(|height| self.holdings.find_batch(self.index, height))
            .unwrap_or(latest_tip)
    }

    /// Returns a batch above `oldest_tip` that may have the quorum that `failed_poll` lacked. A complaint
    /// for `oldest_tip` alone orders fewer batches than a busy lane seals meanwhile.
    fn find_lower_tip(&self, failed_poll: &OwnPoll, oldest_tip: BatchId) -> Option<BatchId> {
        let failed_height = failed_poll.poll.get_only_candidate()?.height;
        let credible_height = self.own_lane.acknowledgements.find_credible_height(
            self.settings.quorum,
            failed_height,
            failed_poll.collector.get_senders(),
        )?;
        // Byzantine validators can expose themselves one at a time, so later polls halve the distance.
        let max_height = match failed_poll.is_for_latest_tip {
            true => failed_height - 1,
            false => failed_height.midpoint(oldest_tip.height),
        };
        Some(credible_height.min(max_height))
            .filter(|height| *height > oldest_tip.height)
            .and_then(|height| self.holdings.find_batch(self.index, height))
            .filter(|batch| batch.height < failed_height)
    }

    pub(super) fn handle_owner_poll(&mut self, sender: ValidatorIndex, poll: &Poll) -> Verdict {
        let tip = (poll.get_only_candidate())
            .filter(|tip| tip.lane == sender)
            .ok_or(Violation::Poll)?;
        if self.holdings.holds_batch(&tip) && self.admit_work(sender, Work::OwnerPoll) {
            self.answer_poll(sender, poll, poll.compute_digest());
        }
        Ok(())
    }

    pub(super) fn record_owner_attestation(
        &mut self,
        sender: ValidatorIndex,
        attestation: &Attestation,
        signature: Signature,
    ) {
        let own_polls = &mut self.complaints.own_polls;
        let Some(index) = (own_polls.iter())
            .position(|own_poll| own_poll.collector.get_statement() == attestation)
        else {
            return;
        };
        let collector = &mut own_polls[index].collector;
        let collection = collector.collect_signature(&self.committee, sender, signature);
        if let Some(certificate) = self.finish_collection(collection, Violation::Attestation) {
            let OwnPoll { poll, .. } =
                std::mem::take(&mut self.complaints.own_polls).swap_remove(index);
            let certificate = Arc::unwrap_or_clone(certificate);
            // The poll starts before the leader is late, so the batch is often ordered by now.
            let ordered_height = self.view.own_lane.ordered_height;
            if poll
                .candidates
                .iter()
                .any(|tip| tip.height > ordered_height)
            {
                self.publish_message(Message::Complaint(Arc::new(Complaint {
                    poll,
                    certificate,
                })));
            }
        }
    }

    /// Monitors a complaint from its owner; as the leader, queues one from anyone.
    pub(super) fn handle_complaint(
        &mut self,
        sender: ValidatorIndex,
        complaint: Arc<Complaint>,
    ) -> Verdict {
        let tip = (complaint.poll.get_only_candidate())
            .filter(|tip| self.committee.get_key(tip.lane).is_some())
            .ok_or(Violation::Complaint)?;
        if tip.height <= self.finality.get_lane_height(tip.lane) {
            return Ok(());
        }
        let is_new = self
            .complaints
            .monitored
            .get(&tip.lane)
            .is_none_or(|entry| {
                entry
                    .open
                    .back()
                    .is_some_and(|(height, _)| *height < tip.height)
                    && entry.open.len() < MAX_OPEN_COMPLAINTS
                    && !self.settings.is_removed(RemovedRule::ComplaintRenewal)
            });
        let is_admitted = sender == tip.lane
            && is_new
            && self.is_fresh(&complaint)
            && self.admit_work(sender, Work::Complaint);
        self.queue_complaint(sender, tip, &complaint, is_admitted)?;
        if is_admitted {
            let previous = self.complaints.monitored.remove(&tip.lane);
            let mut open = previous.map(|entry| entry.open).unwrap_or_default();
            open.push_back((tip.height, self.clock.now));
            let entry = MonitoredLane {
                latest: (tip, complaint),
                is_verified: sender == self.index,
                open,
            };
            self.complaints.monitored.insert(tip.lane, entry);
            self.complaints.unreported_lanes.insert(tip.lane);
        }
        Ok(())
    }

    /// Returns whether an honest leader, whatever its clock, has time to order the complaint: half
    /// of its validity is left.
    fn is_fresh(&self, complaint: &Complaint) -> bool {
        complaint.poll.get_age_ms(self.clock.wall_ms) <= self.settings.availability_ttl_ms / 2
    }

    /// Keeps for a new view the complaints that its leader has time to order.
    pub(super) fn transfer_complaints(&mut self) {
        for (lane, entry) in std::mem::take(&mut self.complaints.monitored) {
            let (tip, complaint) = &entry.latest;
            if self.is_fresh(complaint)
                && self.queue_complaint(lane, *tip, complaint, false).is_ok()
            {
                self.complaints.monitored.insert(lane, entry);
            }
        }
        self.repeat_complaint_notices();
    }

    /// For a new or reconnected leader. A reconnection sheds no complaint and restarts no timer.
    pub(super) fn repeat_complaint_notices(&mut self) {
        let complaints = &mut self.complaints;
        complaints.unreported_lanes = complaints.monitored.keys().copied().collect();
        complaints.requested_lanes = ValidatorSet::default();
    }

    pub(super) fn handle_complaint_request(
        &mut self,
        sender: ValidatorIndex,
        lanes: &[ValidatorIndex],
    ) {
        if sender == self.view.leader {
            let complaints = &mut self.complaints;
            for lane in lanes
                .iter()
                .filter(|lane| complaints.monitored.contains_key(lane))
            {
                complaints.requested_lanes.insert(*lane);
            }
        }
    }

    /// Tells the leader which complaints this validator times, in one message per h/2, and
    /// sends those that it has asked for. A Byzantine owner may have left it out.
    pub(super) fn report_complaints(&mut self) {
        let leader = self.view.leader;
        if !self.view.has_leader || leader == self.index {
            return;
        }
        let complaints = &mut self.complaints;
        if !complaints.unreported_lanes.is_empty()
            && self.clock.has_passed(complaints.next_notice_at)
        {
            complaints.next_notice_at = self.clock.now + self.settings.hop / 2;
            let tips: Vec<_> = (std::mem::take(&mut complaints.unreported_lanes).iter())
                .filter_map(|lane| Some(complaints.monitored.get(&lane)?.latest.0))
                .collect();
            if !tips.is_empty() {
                self.send_message(leader, Message::ComplaintNotice(tips));
            }
        }
        for lane in self.complaints.requested_lanes.iter() {
            let complaint = self.verify_complaint(lane);
            if complaint.is_none() && self.complaints.monitored.contains_key(&lane) {
                return;
            }
            if let Some(complaint) = complaint {
                if !self.admit_paced_work(leader, Work::ComplaintForwarding) {
                    return;
                }
                self.send_message(leader, Message::Complaint(complaint));
            }
            self.complaints.requested_lanes.remove(lane);
        }
    }

    /// Returns the latest complaint of `lane` once it is verified. An invalid one ends the monitoring
    /// of its lane, since only a Byzantine owner sends one.
    fn verify_complaint(&mut self, lane: ValidatorIndex) -> Option<Arc<Complaint>> {
        let entry = self.complaints.monitored.get_mut(&lane)?;
        if !entry.is_verified
            && !self
                .verification_allowance
                .take_certificate(&mut self.clock)
        {
            return None;
        }
        entry.is_verified = entry.is_verified || entry.latest.1.verify_certificate(&self.committee);
        if entry.is_verified {
            return Some(entry.latest.1.clone());
        }
        self.complaints.monitored.remove(&lane);
        self.mute_peer(lane, Violation::Complaint);
        self.clock.schedule_tick(self.clock.now);
        None
    }

    /// A complaint that has expired proves nothing.
    fn drop_expired_complaints(&mut self) {
        let (wall_ms, ttl_ms) = (self.clock.wall_ms, self.settings.availability_ttl_ms);
        (self.complaints.monitored)
            .retain(|_, entry| entry.latest.1.poll.get_age_ms(wall_ms) < ttl_ms);
    }

    /// Returns whether the leader can be held to the complaints of `lane`.
    pub(super) fn has_valid_complaint(&mut self, lane: ValidatorIndex) -> bool {
        self.verify_complaint(lane).is_some()
    }
}

//! Complaints against a leader that does not order a lane (A5): making and monitoring them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{BlockHeader, Signature, SignatureCollector, ValidatorIndex};

use super::{Consensus, Verdict};
use crate::{Attestation, Complaint, Message, Poll, Violation, config::RemovedRule, peers::Work};

/// Per lane. The first is overdue long before an owner within its rate limit has sent this many.
const MAX_OPEN_COMPLAINTS: usize = 16;

#[derive(Debug)]
struct MonitoredLane {
    /// The highest complaint. Ordering it resolves the others.
    latest: Arc<Complaint>,
    /// The view whose leader has the complaints.
    view: u64,
    /// The lane height of each open complaint, and when it was forwarded; ascending, never empty.
    open: VecDeque<(u64, Duration)>,
}

#[derive(Debug, Default)]
pub(super) struct Complaints {
    monitored: BTreeMap<ValidatorIndex, MonitoredLane>,
    own_poll: Option<(Poll, SignatureCollector<Attestation>)>,
    next_poll_at: Duration,
    polls_latest_tip: bool,
}

impl Complaints {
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
        let (Some(ordering_since), Some((awaited_tip, since))) =
            (self.view.first_proposed_at, self.view.own_lane.awaited_tip)
        else {
            return;
        };
        if self.is_starting()
            || (self.settings.is_removed(RemovedRule::ComplaintRenewal)
                && self.complaints.monitored.contains_key(&self.index))
            || !self.has_timed_out(
                since.max(ordering_since),
                self.timeouts.get_complaint_delay(),
            )
            || !self.clock.has_passed(self.complaints.next_poll_at)
        {
            return;
        }
        // False acknowledgements can make the latest tip unavailable, and a fork the oldest.
        let complaints = &mut self.complaints;
        complaints.polls_latest_tip = complaints.own_poll.is_none() || !complaints.polls_latest_tip;
        let latest_tip = (self.view.own_lane.announced).filter(|_| complaints.polls_latest_tip);
        let poll = Poll {
            timestamp_ms: self.clock.wall_ms,
            candidates: vec![latest_tip.unwrap_or(awaited_tip)],
        };
        let collector = SignatureCollector::new(Attestation::attest_all(&poll));
        complaints.own_poll = Some((poll.clone(), collector));
        // The margin keeps a poll open for the slowest round trip.
        complaints.next_poll_at =
            self.clock.now + self.settings.get_complaint_interval() + self.timeouts.hop / 2;
        self.publish_message(Message::OwnerPoll(poll));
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
        let Some((_, collector)) = (self.complaints.own_poll.as_mut())
            .filter(|(_, collector)| collector.get_statement() == attestation)
        else {
            return;
        };
        let collection = collector.collect_signature(&self.committee, sender, signature);
        if let Some(certificate) = self.finish_collection(collection, Violation::Attestation)
            && let Some((poll, _)) = self.complaints.own_poll.take()
        {
            let certificate = Arc::unwrap_or_clone(certificate);
            self.publish_message(Message::Complaint(Arc::new(Complaint {
                poll,
                certificate,
            })));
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
        self.queue_complaint(sender, tip, &complaint);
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
        if sender != tip.lane
            || !is_new
            || !self.is_fresh(&complaint)
            || !self.admit_work(sender, Work::Complaint)
        {
            return Ok(());
        }
        if sender != self.index && !complaint.verify_certificate(&self.committee) {
            return Err(Violation::Complaint);
        }
        if self.view.leader != self.index {
            self.send_message(self.view.leader, Message::Complaint(complaint.clone()));
        }
        let previous = self.complaints.monitored.remove(&tip.lane);
        let mut open = previous.map(|entry| entry.open).unwrap_or_default();
        open.push_back((tip.height, self.clock.now));
        let entry = MonitoredLane {
            latest: complaint,
            view: self.view.number,
            open,
        };
        self.complaints.monitored.insert(tip.lane, entry);
        Ok(())
    }

    /// Returns whether an honest leader, whatever its clock, has time to order the complaint: half
    /// of its validity is left.
    fn is_fresh(&self, complaint: &Complaint) -> bool {
        complaint.poll.get_age_ms(self.clock.wall_ms) <= self.settings.availability_ttl_ms / 2
    }

    /// Sends the complaints to a new or reconnected leader. A new one gets only those that it has time
    /// to order; a reconnection must not let a leader shed one or restart its timer.
    pub(super) fn forward_complaints(&mut self) {
        for (lane, mut entry) in std::mem::take(&mut self.complaints.monitored) {
            if entry.view == self.view.number || self.is_fresh(&entry.latest) {
                self.send_message(self.view.leader, Message::Complaint(entry.latest.clone()));
                entry.view = self.view.number;
                self.complaints.monitored.insert(lane, entry);
            }
        }
    }

    /// A complaint that has expired proves nothing.
    fn drop_expired_complaints(&mut self) {
        let (wall_ms, ttl_ms) = (self.clock.wall_ms, self.settings.availability_ttl_ms);
        (self.complaints.monitored)
            .retain(|_, entry| entry.latest.poll.get_age_ms(wall_ms) < ttl_ms);
    }

    /// Returns the lane of a complaint that the leader failed to propose or to get finalized.
    pub(super) fn find_overdue_complaint(
        &mut self,
        ordering_since: Duration,
    ) -> Option<ValidatorIndex> {
        let interval = self.settings.get_complaint_interval();
        let deadlines = self.complaints.monitored.iter().flat_map(|(&lane, entry)| {
            let (proposed_height, advanced_at) = self.view.proposed_lanes[lane];
            let timeouts = self.timeouts;
            entry.open.iter().map(move |&(height, forwarded_at)| {
                let mut timeout = timeouts.get_proposal_timeout();
                // The leader may have ordered another complaint of this lane just before.
                if advanced_at.is_some_and(|time| time + interval >= forwarded_at) {
                    timeout += interval;
                }
                if proposed_height >= height {
                    timeout += timeouts.get_commit_timeout();
                }
                (lane, forwarded_at.max(ordering_since), timeout)
            })
        });
        let (lane, start, timeout) =
            deadlines.min_by_key(|(_, start, timeout)| *start + *timeout)?;
        (self.view.leader != self.index && self.has_timed_out(start, timeout)).then_some(lane)
    }
}

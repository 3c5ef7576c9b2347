//! Complaints against a leader that does not order a lane (A5).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_types::{BatchId, BlockHeader, Signature, SignatureCollector, ValidatorIndex};

use super::{Consensus, Verdict};
use crate::{Attestation, Complaint, Message, Poll, Violation, peers::Work};

#[derive(Debug)]
struct MonitoredComplaint {
    complaint: Arc<Complaint>,
    tip: BatchId,
    /// The view whose leader has it, and since when.
    view: u64,
    forwarded_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Complaints {
    /// At most one per lane.
    monitored: BTreeMap<ValidatorIndex, MonitoredComplaint>,
    own_poll: Option<(Poll, SignatureCollector<Attestation>)>,
    next_poll_at: Duration,
    polls_latest_tip: bool,
}

impl Complaints {
    /// Drops the complaints whose lane height is finalized, whatever the digest.
    pub fn resolve_complaints(&mut self, finalized: &BlockHeader) {
        self.monitored
            .retain(|lane, entry| entry.tip.height > finalized.lanes[usize::from(*lane)].height);
    }
}

impl Consensus {
    /// Polls all validators for an own tip that the leader has not proposed in time.
    pub(super) fn poll_for_complaint(&mut self) {
        self.drop_expired_complaints();
        let (Some(activated_at), Some((awaited_tip, since))) =
            (self.view.activated_at, self.view.own_lane.awaited_tip)
        else {
            return;
        };
        let delay = self.settings.get_complaint_delay();
        if self.complaints.monitored.contains_key(&self.index)
            || !self.has_timed_out(since.max(activated_at), delay)
            || !self.clock.has_passed(self.complaints.next_poll_at)
        {
            return;
        }
        // False acknowledgements can make the latest tip unavailable, and a fork the oldest.
        let complaints = &mut self.complaints;
        complaints.polls_latest_tip = !complaints.polls_latest_tip;
        let tip = self
            .view
            .own_lane
            .announced
            .filter(|_| complaints.polls_latest_tip)
            .unwrap_or(awaited_tip);
        let poll = Poll {
            timestamp_ms: self.clock.wall_ms,
            candidates: vec![tip],
        };
        complaints.own_poll = Some((
            poll.clone(),
            SignatureCollector::new(Attestation::attest_all(&poll)),
        ));
        complaints.next_poll_at = self.clock.now + delay;
        self.publish_message(Message::OwnerPoll(poll));
    }

    pub(super) fn handle_owner_poll(&mut self, sender: ValidatorIndex, poll: &Poll) -> Verdict {
        let tip = poll
            .get_only_candidate()
            .filter(|tip| tip.lane == sender)
            .ok_or(Violation::Poll)?;
        if self.holdings.holds_batch(&tip)
            && self
                .peers
                .admit_work(sender, Work::OwnerPoll, self.clock.now)
        {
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
        if let Some((poll, collector)) = &mut self.complaints.own_poll
            && collector.get_statement() == attestation
            && let Some(certificate) = collector.add_signature(&self.committee, sender, signature)
        {
            let complaint = Arc::new(Complaint {
                poll: poll.clone(),
                certificate,
            });
            self.complaints.own_poll = None;
            self.publish_message(Message::Complaint(complaint));
        }
    }

    /// Monitors a complaint from its owner; as the leader, orders one from anyone.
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
        let timeout = self.settings.get_complaint_timeout();
        let is_to_order =
            self.needs_tip(&tip) && self.get_remaining_validity(&complaint) >= timeout;
        let is_to_monitor = sender == tip.lane
            && !self.complaints.monitored.contains_key(&tip.lane)
            && self.is_fresh(&complaint)
            && self
                .peers
                .admit_work(sender, Work::Complaint, self.clock.now);
        if (is_to_order || is_to_monitor)
            && sender != self.index
            && !complaint.verify_certificate(&self.committee)
        {
            return Err(Violation::Complaint);
        }
        if is_to_order {
            self.schedule_complaint(&complaint);
        }
        if is_to_monitor {
            if self.view.leader != self.index {
                self.send_message(self.view.leader, Message::Complaint(complaint.clone()));
            }
            let entry = MonitoredComplaint {
                complaint,
                tip,
                view: self.view.number,
                forwarded_at: self.clock.now,
            };
            self.complaints.monitored.insert(tip.lane, entry);
        }
        Ok(())
    }

    fn get_remaining_validity(&self, complaint: &Complaint) -> Duration {
        let expires_at_ms = complaint
            .poll
            .timestamp_ms
            .saturating_add(self.settings.availability_ttl_ms);
        Duration::from_millis(expires_at_ms.saturating_sub(self.clock.wall_ms))
    }

    /// Returns whether an honest leader, whatever its clock, has time to order the complaint.
    fn is_fresh(&self, complaint: &Complaint) -> bool {
        let skew = Duration::from_millis(self.settings.max_clock_skew_ms);
        self.get_remaining_validity(complaint) >= 2 * self.settings.get_complaint_timeout() + skew
    }

    /// Sends the complaints to a new or reconnected leader. A new one gets only those that it has time
    /// to order; a reconnection must not let a leader shed one or restart its timer.
    pub(super) fn forward_complaints(&mut self) {
        for (lane, mut entry) in std::mem::take(&mut self.complaints.monitored) {
            if entry.view == self.view.number || self.is_fresh(&entry.complaint) {
                self.send_message(
                    self.view.leader,
                    Message::Complaint(entry.complaint.clone()),
                );
                entry.view = self.view.number;
                entry.forwarded_at = entry.forwarded_at.max(self.view.entered_at);
                self.complaints.monitored.insert(lane, entry);
            }
        }
    }

    /// A complaint that is about to expire proves nothing, and keeps its owner from making another.
    fn drop_expired_complaints(&mut self) {
        let skew = Duration::from_millis(self.settings.max_clock_skew_ms);
        let mut monitored = std::mem::take(&mut self.complaints.monitored);
        monitored.retain(|_, entry| self.get_remaining_validity(&entry.complaint) > skew);
        self.complaints.monitored = monitored;
    }

    /// Returns the lane of a complaint that the leader failed to get finalized.
    pub(super) fn find_overdue_complaint(
        &mut self,
        ordering_since: Duration,
    ) -> Option<ValidatorIndex> {
        let (&lane, oldest) = self
            .complaints
            .monitored
            .iter()
            .min_by_key(|(_, entry)| entry.forwarded_at)?;
        if !self.has_timed_out(
            oldest.forwarded_at.max(ordering_since),
            self.settings.get_complaint_timeout(),
        ) {
            return None;
        }
        (self.view.leader != self.index).then_some(lane)
    }
}

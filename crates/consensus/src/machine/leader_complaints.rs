//! The leader's side of complaints (A5). It orders one per lane and interval, the highest first.
//!
//! Each complaint that is ordered costs every validator a certificate, on its link and in CPU time,
//! and Byzantine validators can save up valid ones. So the leader first tries to certify the batch with
//! its next poll, whose certificate all lanes share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_types::{BatchId, ValidatorIndex};

use super::{Consensus, Verdict};
use crate::{
    BarrierToken, Complaint, Message, Violation,
    availability::AvailabilityCertificate,
    config::{COMPLAINT_INTERVAL, RemovedRule},
    peers::Work,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ComplaintScope {
    All,
    /// Only the complaints that wait for no poll, and so need their own certificates anyway.
    Unpolled,
}

#[derive(Debug, Default)]
struct QueuedLane {
    /// The highest complaint that came from the owner and is verified.
    verified: Option<(BatchId, Arc<Complaint>)>,
    /// The highest other complaint of each sender.
    unverified: BTreeMap<ValidatorIndex, (BatchId, Arc<Complaint>)>,
    /// When the owner's complaint became a candidate of the leader's polls.
    polled_since: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct ComplaintQueue {
    lanes: BTreeMap<ValidatorIndex, QueuedLane>,
    next_order_times: Vec<Duration>,
    /// Per sender, the tips of its notices by lane, and a barrier after the first of them.
    notices: BTreeMap<ValidatorIndex, (BarrierToken, BTreeMap<ValidatorIndex, BatchId>)>,
}

impl ComplaintQueue {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: BTreeMap::new(),
            next_order_times: vec![Duration::ZERO; lane_count],
            notices: BTreeMap::new(),
        }
    }

    fn has_verified_height(&self, tip: &BatchId) -> bool {
        let verified = (self.lanes.get(&tip.lane)).and_then(|lane| lane.verified.as_ref());
        verified.is_some_and(|(verified, _)| verified.height >= tip.height)
    }
}

impl Consensus {
    /// Verifies a complaint at once if it `is_admitted` from its owner, which spares the requests.
    pub(super) fn queue_complaint(
        &mut self,
        sender: ValidatorIndex,
        tip: BatchId,
        complaint: &Arc<Complaint>,
        is_admitted: bool,
    ) -> Verdict {
        let Some(leadership) = &mut self.view.leadership else {
            return Ok(());
        };
        let queue = &mut leadership.complaints;
        if !leadership.polling.candidates.needs_tip(&tip) || queue.has_verified_height(&tip) {
            return Ok(());
        }
        let lane = queue.lanes.entry(tip.lane).or_default();
        if is_admitted || self.settings.is_removed(RemovedRule::ComplaintLimit) {
            if sender != self.index && !complaint.verify_certificate(&self.committee) {
                return Err(Violation::Complaint);
            }
            lane.verified = Some((tip, complaint.clone()));
            if is_admitted && lane.unverified.is_empty() {
                lane.polled_since.get_or_insert(self.clock.now);
                leadership.polling.candidates.insert_complained_tip(tip);
            }
        } else if (lane.unverified.get(&sender))
            .is_none_or(|(queued, _)| queued.height <= tip.height)
        {
            lane.unverified.insert(sender, (tip, complaint.clone()));
        }
        Ok(())
    }

    pub(super) fn handle_complaint_notice(
        &mut self,
        sender: ValidatorIndex,
        tips: Vec<BatchId>,
    ) -> Verdict {
        let Some(leadership) = &mut self.view.leadership else {
            return Ok(());
        };
        let queue = &mut leadership.complaints;
        for tip in tips {
            if usize::from(tip.lane) >= self.settings.validator_count {
                return Err(Violation::Lane);
            }
            if leadership.polling.candidates.needs_tip(&tip) && !queue.has_verified_height(&tip) {
                let (_, tips) = (queue.notices.entry(sender))
                    .or_insert_with(|| (self.clock.request_barrier(), BTreeMap::new()));
                tips.insert(tip.lane, tip);
            }
        }
        Ok(())
    }

    /// Asks for the noticed complaints that are still missing after a barrier. So a leader that was
    /// stalled finds those of honest owners in its sockets, and asks for none.
    pub(super) fn request_complaints(&mut self) {
        let Some(mut leadership) = self.view.leadership.take() else {
            return;
        };
        let (queue, candidates) = (&mut leadership.complaints, &leadership.polling.candidates);
        for (sender, (barrier, mut tips)) in std::mem::take(&mut queue.notices) {
            tips.retain(|_, tip| candidates.needs_tip(tip) && !queue.has_verified_height(tip));
            if tips.is_empty() {
                continue;
            }
            if self.clock.has_barrier_passed(barrier)
                && self.admit_paced_work(sender, Work::ComplaintRequest)
            {
                self.send_message(
                    sender,
                    Message::ComplaintRequest(tips.into_keys().collect()),
                );
            } else {
                queue.notices.insert(sender, (barrier, tips));
            }
        }
        self.view.leadership = Some(leadership);
    }

    /// Schedules the tips of the complaints that are due for the next proposal.
    pub(super) fn order_complaints(&mut self, scope: ComplaintScope) {
        let max_age_ms = self.get_max_adoption_age_ms();
        let poll_timeout = self.settings.block_interval + self.timeouts.get_answer_timeout();
        while let Some(leadership) = &mut self.view.leadership {
            let (queue, candidates) = (&mut leadership.complaints, &leadership.polling.candidates);
            let concluded_poll_sent_at = leadership.polling.concluded_poll_sent_at;
            let Some((&lane, queued)) = queue.lanes.iter_mut().find(|(lane, queued)| {
                let has_been_polled = queued.polled_since.is_none_or(|time| {
                    scope == ComplaintScope::All
                        && (time < concluded_poll_sent_at
                            || self.clock.has_passed(time + poll_timeout))
                });
                has_been_polled && self.clock.has_passed(queue.next_order_times[**lane])
            }) else {
                return;
            };
            let is_useful = |(tip, complaint): &(BatchId, Arc<Complaint>)| {
                candidates.needs_tip(tip)
                    && complaint.poll.get_age_ms(self.clock.wall_ms) <= max_age_ms
            };
            queued.verified.take_if(|entry| !is_useful(entry));
            let min_height = queued
                .verified
                .as_ref()
                .map_or(0, |(tip, _)| tip.height + 1);
            (queued.unverified).retain(|_, entry| is_useful(entry) && entry.0.height >= min_height);
            let highest = (queued.unverified.iter()).max_by_key(|(_, (tip, _))| tip.height);
            if let Some((&sender, entry)) = highest {
                if !self
                    .verification_allowance
                    .take_certificate(&mut self.clock)
                {
                    return;
                }
                if !entry.1.verify_certificate(&self.committee) {
                    for queued in queue.lanes.values_mut() {
                        queued.unverified.remove(&sender);
                    }
                    self.mute_peer(sender, Violation::Complaint);
                    continue;
                }
                queued.verified = Some(entry.clone());
            }
            if let Some((_, complaint)) = queue.lanes.remove(&lane).and_then(|lane| lane.verified) {
                let certificate = AvailabilityCertificate::from_complaint(complaint);
                leadership.polling.add_certificate(certificate);
                if !self.settings.is_removed(RemovedRule::ComplaintLimit) {
                    queue.next_order_times[lane] = self.clock.now + COMPLAINT_INTERVAL;
                }
            }
        }
    }
}

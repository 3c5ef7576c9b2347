//! The leader's side of complaints (A5). It verifies one per lane and interval, the highest first.
//!
//! Each complaint that is ordered costs every validator a certificate, on its link and in CPU time,
//! and Byzantine validators can save up valid ones.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_types::{BatchId, ValidatorIndex};

use super::Consensus;
use crate::{Complaint, Violation, config::RemovedRule};

#[derive(Debug)]
pub(super) struct ComplaintQueue {
    /// Per lane, the highest unverified complaint of each sender.
    lanes: BTreeMap<ValidatorIndex, BTreeMap<ValidatorIndex, (BatchId, Arc<Complaint>)>>,
    next_verification_times: Vec<Duration>,
}

impl ComplaintQueue {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: BTreeMap::new(),
            next_verification_times: vec![Duration::ZERO; lane_count],
        }
    }
}

impl Consensus {
    pub(super) fn queue_complaint(
        &mut self,
        sender: ValidatorIndex,
        tip: BatchId,
        complaint: &Arc<Complaint>,
    ) {
        if let Some(leadership) = &mut self.view.leadership
            && leadership.polling.candidates.needs_tip(&tip)
        {
            let senders = leadership.complaints.lanes.entry(tip.lane).or_default();
            if senders
                .get(&sender)
                .is_none_or(|(queued, _)| queued.height <= tip.height)
            {
                senders.insert(sender, (tip, complaint.clone()));
            }
        }
    }

    /// Verifies the complaints that are due, and schedules their tips for the next proposal.
    pub(super) fn order_complaints(&mut self) {
        let is_unlimited = self.settings.is_removed(RemovedRule::ComplaintLimit);
        let max_age_ms = self.get_max_adoption_age_ms();
        while let Some(leadership) = &mut self.view.leadership {
            let (queue, candidates) = (&mut leadership.complaints, &leadership.polling.candidates);
            let Some((&lane, senders)) = queue.lanes.iter_mut().find(|(lane, _)| {
                is_unlimited
                    || (self.clock).has_passed(queue.next_verification_times[usize::from(**lane)])
            }) else {
                return;
            };
            if !is_unlimited
                && !self
                    .verification_allowance
                    .take_certificate(&mut self.clock)
            {
                return;
            }
            senders.retain(|_, (tip, complaint)| {
                candidates.needs_tip(tip)
                    && complaint.poll.get_age_ms(self.clock.wall_ms) <= max_age_ms
            });
            let highest = senders.iter().max_by_key(|(_, (tip, _))| tip.height);
            let Some((&sender, (_, complaint))) = highest else {
                queue.lanes.remove(&lane);
                continue;
            };
            if sender == self.index || complaint.verify_certificate(&self.committee) {
                leadership.polling.add_complaint(complaint);
                queue.lanes.remove(&lane);
                queue.next_verification_times[lane] =
                    self.clock.now + self.settings.get_complaint_interval();
            } else {
                for senders in queue.lanes.values_mut() {
                    senders.remove(&sender);
                }
                self.mute_peer(sender, Violation::Complaint);
            }
        }
    }
}

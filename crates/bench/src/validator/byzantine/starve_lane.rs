//! `starve_lane`: as leader, orders one complaint of each victim's lane and then none for a long time.
//!
//! The members keep one other outsider from seeing that the first complaint was finalized, so that it
//! may drop the next one and be missing from the quorum of blames.

use std::collections::BTreeMap;
use std::time::Duration;

use vatrena_consensus::Message;
use vatrena_types::ValidatorIndex;

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

/// Just below the validity of a complaint.
const STARVATION: Duration = Duration::from_secs(9);
/// How long the members' commit votes and certificates take to that outsider.
const FINALITY_DELAY: Duration = Duration::from_millis(450);

#[derive(Default)]
pub struct LaneStarvation {
    /// The coalition's age when a complaint of each lane was last let through.
    admitted_at: BTreeMap<ValidatorIndex, Duration>,
}

impl Strategy<ControlMessage> for LaneStarvation {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match message {
            ControlMessage::Consensus(
                Message::CommitVote { .. } | Message::CommitCertificate(_),
            ) if outbox.coalition.outsiders.first() == Some(&peer) => {
                Disposition::Delay("delayed_commit_votes", FINALITY_DELAY)
            }
            _ => Disposition::Forward,
        }
    }

    fn filter_inbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        let ControlMessage::Consensus(message) = message else {
            return Disposition::Forward;
        };
        match message {
            Message::Announce(_) | Message::AnnounceEarly(_) if coalition.is_victim(peer) => {
                Disposition::Discard("ignored_announcements")
            }
            Message::CommitRequest { .. } if !coalition.is_member(peer) => {
                Disposition::Discard("ignored_requests")
            }
            Message::Complaint(complaint) if coalition.is_leading() => {
                let (lane, age) = (
                    complaint
                        .poll
                        .candidates
                        .first()
                        .map_or(ValidatorIndex(0), |tip| tip.lane),
                    coalition.get_age(),
                );
                if self
                    .admitted_at
                    .get(&lane)
                    .is_some_and(|&time| age < time + STARVATION)
                {
                    return Disposition::Discard("ignored_complaints");
                }
                self.admitted_at.insert(lane, age);
                coalition.count_lie("single_complaints");
                Disposition::Forward
            }
            _ => Disposition::Forward,
        }
    }
}

//! `delay_finality`: lets blocks be certified, and releases their finality one old block at a time.
//!
//! Everyone assembles commit certificates, so a leader cannot simply keep them. It therefore shows its
//! proposals only to as many outsiders as it needs, which makes the members' votes decisive. The
//! members send no fast votes and no commit certificates, and only their oldest commit vote now and then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vatrena_consensus::Message;

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

/// Short enough to restart any timer that a new certificate resets.
const RELEASE_INTERVAL: Duration = Duration::from_millis(440);
const MAX_WITHHELD_VOTES: usize = 4_096;

#[derive(Default)]
pub struct FinalityDelay {
    /// By recipient, oldest first.
    commit_votes: BTreeMap<usize, VecDeque<Message>>,
}

impl Strategy<ControlMessage> for FinalityDelay {
    fn filter_outbound(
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
            _ if coalition.is_member(peer) => Disposition::Forward,
            Message::Proposal { .. } | Message::Header(_) if !coalition.completes_quorum(peer) => {
                Disposition::Discard("withheld_proposals")
            }
            &Message::Echo {
                proposal,
                finalized_height,
                fast_vote: Some(_),
            } => {
                let echo = Message::Echo {
                    proposal,
                    finalized_height,
                    fast_vote: None,
                };
                Disposition::Replace("withheld_fast_votes", echo.into())
            }
            Message::CommitVote { .. } => {
                let votes = self.commit_votes.entry(peer).or_default();
                votes.extend((votes.len() < MAX_WITHHELD_VOTES).then(|| message.clone()));
                Disposition::Discard("withheld_commit_votes")
            }
            Message::CommitCertificate(_) => Disposition::Discard("withheld_certificates"),
            _ => Disposition::Forward,
        }
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        for (&peer, votes) in &mut self.commit_votes {
            if let Some(vote) = votes.pop_front() {
                outbox.send_lie("late_commit_votes", [peer], vote);
            }
        }
        Some(RELEASE_INTERVAL)
    }
}

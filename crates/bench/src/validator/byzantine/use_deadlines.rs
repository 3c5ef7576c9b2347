//! `use_deadlines` and `fail_as_leader`: the costliest leaders that the simulator's search finds.

use std::collections::VecDeque;
use std::time::Duration;

use vatrena_consensus::Message;

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

const TICK_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the four hop allowances of a complaint's deadline that an honest leader needs only for a Byzantine owner.
fn get_complaint_delay(delta: Duration) -> Duration {
    delta * 8 / 5
}

/// As leader, orders an outsider's lane only on a complaint, and as late as that is allowed. The members
/// send no fast votes, so that enough of them force the wait.
#[derive(Default)]
pub struct DeadlineUse {
    /// With the coalition's age at their arrival, and their senders.
    complaints: VecDeque<(Duration, usize, Message)>,
}

impl Strategy<ControlMessage> for DeadlineUse {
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
            _ if !coalition.is_leading() || coalition.is_member(peer) => Disposition::Forward,
            Message::Announce(_) | Message::AnnounceEarly(_) | Message::ComplaintNotice(_) => {
                Disposition::Discard("ignored_announcements")
            }
            Message::Complaint(_) => {
                (self.complaints).push_back((coalition.get_age(), peer, message.clone()));
                Disposition::Discard("delayed_complaints")
            }
            _ => Disposition::Forward,
        }
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let age = outbox.coalition.get_age();
        let delay = get_complaint_delay(outbox.coalition.get_delta());
        while let Some((_, peer, complaint)) =
            (self.complaints).pop_front_if(|(arrived_at, ..)| *arrived_at + delay <= age)
        {
            outbox.deliver_message(peer, complaint);
        }
        Some(TICK_INTERVAL)
    }

    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        match *message {
            ControlMessage::Consensus(Message::Echo {
                proposal,
                finalized_height,
                fast_vote: Some(_),
            }) => {
                let echo = Message::Echo {
                    proposal,
                    finalized_height,
                    fast_vote: None,
                };
                Disposition::Replace("withheld_fast_votes", echo.into())
            }
            _ => Disposition::Forward,
        }
    }
}

/// Behaves well enough to be elected, and then sends only heartbeats and never resigns.
pub struct LeaderFailure;

impl Strategy<ControlMessage> for LeaderFailure {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        match message {
            _ if !coalition.controls_view(coalition.get_view()) => Disposition::Forward,
            ControlMessage::Consensus(Message::BlameCertificate(_) | Message::Ticket { .. }) => {
                Disposition::Forward
            }
            _ => Disposition::Discard("withheld_control_messages"),
        }
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        if coalition.controls_view(coalition.get_view()) {
            outbox.send_lie(
                "false_heartbeats",
                coalition.iter_peers(),
                coalition.build_heartbeat(),
            );
        }
        Some(coalition.get_delta())
    }
}

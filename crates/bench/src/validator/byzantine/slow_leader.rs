//! `slow_leader`: as leader, delays proposals, votes and certificates to just inside the timeouts.
//!
//! Polls and heartbeats stay prompt, so only a comparison with measured round trips reveals it.

use std::time::Duration;

use vatrena_consensus::{MIN_HOP_ALLOWANCE, Message};

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

/// In hop allowances. A validator blames after `block_interval` and five of them without a proposal,
/// of which an honest poll takes `block_interval` and about one.
const DELAY_HOPS: f64 = 3.5;

pub struct SlowLeader;

impl Strategy<ControlMessage> for SlowLeader {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        let reveals_progress = matches!(
            message,
            ControlMessage::Consensus(
                Message::CertifiedPoll(_)
                    | Message::Availability { .. }
                    | Message::ParentCertificate(_)
                    | Message::Proposal { .. }
                    | Message::Echo { .. }
                    | Message::Header(_)
                    | Message::Vote { .. }
                    | Message::CommitVote { .. }
                    | Message::Lock(_)
                    | Message::CommitCertificate(_)
            )
        );
        match reveals_progress && coalition.is_leading() {
            true => Disposition::Delay(
                "delayed_leader_messages",
                coalition
                    .get_delta()
                    .min(MIN_HOP_ALLOWANCE)
                    .mul_f64(DELAY_HOPS),
            ),
            false => Disposition::Forward,
        }
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        if coalition.is_leading() {
            outbox.send_lie(
                "false_heartbeats",
                coalition.iter_peers(),
                coalition.build_heartbeat(),
            );
        }
        Some(coalition.get_delta() / 2)
    }
}

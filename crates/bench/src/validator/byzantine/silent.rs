//! `silent`: sends heartbeats and nothing else, so that it looks alive to peers and clients.

use std::time::Duration;

use super::filter::{Disposition, Outbox, Strategy};
use super::wire::{BulkMessage, ControlMessage};

pub struct Silence;

impl Strategy<ControlMessage> for Silence {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        _message: &ControlMessage,
        _outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        Disposition::Discard("withheld_control_messages")
    }

    /// The honest node omits its heartbeats while it believes that it sends echoes.
    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        outbox.send_lie(
            "false_heartbeats",
            coalition.iter_peers(),
            coalition.build_heartbeat(),
        );
        Some(coalition.get_delta())
    }
}

impl Strategy<BulkMessage> for Silence {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        _message: &BulkMessage,
        _outbox: &mut Outbox<BulkMessage>,
    ) -> Disposition<BulkMessage> {
        Disposition::Discard("withheld_bulk_messages")
    }
}

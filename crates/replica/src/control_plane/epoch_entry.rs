//! Replaces the consensus machine at a boundary, on the same connections (E8 of `docs/epochs.md`).

use std::time::Duration;

use vatrena_consensus::{Config, Continuity, Input, MAX_ENTRY_DELTAS, Now};
use vatrena_types::{Signer, ValidatorIndex};

use super::{
    ControlIo, ControlPlane, ReceiveBudget, budget::get_send_limit, change_messages::EpochEnd,
    epoch_gate::EarlyEvent,
};

impl ControlPlane {
    /// Returns the most that a correct peer can send for the next epoch before a timely entry.
    pub(super) fn get_gate_capacity(&self) -> u64 {
        let ReceiveBudget {
            bytes_per_second,
            burst_bytes,
        } = self.receive_budget;
        // A change can raise a peer's rate, but the gate is filled only at this epoch's budget. Twice that is a margin.
        let duration = 2 * (MAX_ENTRY_DELTAS + 1) * self.delta;
        burst_bytes + (bytes_per_second as f64 * duration.as_secs_f64()) as u64
    }

    pub(super) fn enter_epoch(&mut self, io: &mut impl ControlIo, entry: EpochEntry) {
        let EpochEntry {
            config,
            signer,
            nonce,
            is_reconnecting,
        } = entry;
        let (now, committee) = (io.read_clock(), signer.get_committee().clone());
        // The old machine notices a stall or a suspension that has just ended.
        self.apply_input(io, now, Input::Tick);
        if let Some(certified) = committee.get_last_change()
            && certified.change.epoch == self.gate.get_epoch() + 1
        {
            self.send_certified_change(certified);
        }
        let links = self.gate.enter_epoch(&committee);
        self.epoch_end = EpochEnd::new(&committee);

        self.validator_count = committee.get_size();
        self.delta = Duration::from_millis(config.parameters.delta_ms);
        self.lazy_delay = config.lazy_delay.min(self.delta / 2);
        let send_limit = get_send_limit(&config.parameters, self.validator_count);
        self.outbox
            .set_limit(now.monotonic, send_limit, self.validator_count);
        self.receive_budget = Self::compute_receive_budget(send_limit, self.delta);
        self.requested_barriers.clear();
        self.open_barriers.clear();
        self.first_sync_token = self.last_sync_token;
        self.send_marker(self.gate.get_connected_peers());

        io.record_epoch_entry();
        let continuity = match is_reconnecting {
            true => Continuity::Reconnecting,
            false => Continuity::Connected {
                overflowed_peers: links.overflowed_peers,
            },
        };
        self.consensus = self
            .consensus
            .create_successor(config, signer, nonce, now, continuity);
        for peer in links.connected_peers.iter() {
            self.apply_input(io, now, Input::Connected(peer));
            let round_trip = io.get_round_trip(peer);
            self.apply_input(io, now, Input::LinkMeasured { peer, round_trip });
        }
    }

    pub(super) fn handle_early_event(
        &mut self,
        io: &mut impl ControlIo,
        now: Now,
        peer: ValidatorIndex,
        event: EarlyEvent,
    ) {
        let input = match event {
            EarlyEvent::Connected => Some(Input::Connected(peer)),
            EarlyEvent::Frame(frame) => self.decode_message(io, peer, frame),
            EarlyEvent::Summary(message) => Some(Input::Message {
                peer,
                message: *message,
            }),
            EarlyEvent::Disconnected => Some(Input::Disconnected(peer)),
        };
        if let Some(input) = input {
            self.apply_input(io, now, input);
        }
    }
}

/// The arguments of the next consensus machine.
#[derive(Debug)]
pub struct EpochEntry {
    pub config: Config,
    pub signer: Signer,
    /// Must be random.
    pub nonce: u64,
    /// Whether the change has replaced this validator's transport key or address, and so closed its connections.
    pub is_reconnecting: bool,
}

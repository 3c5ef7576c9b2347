//! What the control loop needs from its host: the node's thread, or the simulator.

use std::{collections::VecDeque, fmt::Display, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Action, Now, SyncToken};
use vatrena_types::{CertifiedChange, FinalizedBlock, Height, ValidatorIndex, ValidatorSet};

use super::{ControlFrame, EpochEntry};
use crate::routing::ControlInput;

#[derive(Debug)]
pub enum ControlEvent {
    /// An encoded [`ControlFrame`].
    Frame(ValidatorIndex, Bytes),
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    /// Follows [`Self::Disconnected`] if the peer's host ended the connection.
    ClosedByPeer(ValidatorIndex),
    /// Replaces [`Self::ClosedByPeer`] if the link was timely when this host saw the closure.
    TimelyLinkClosedByPeer(ValidatorIndex),
    /// Follows the events of all input that had reached the host when this barrier began, except
    /// from peers that exceed their budget. Each barrier is reported once, in order.
    BarrierPassed(u64),
    /// Peers may have been unable to send, because this host did not read.
    InputInterrupted,
    /// The plane has closed the connection to the peer, whose send queue was full. Only the plane creates this event.
    OutputOverflowed(ValidatorIndex),
    Synced(SyncToken),
    Input(ControlInput),
    /// Follows the [`Self::Disconnected`] of each connection that the change has closed, and precedes every other
    /// event of the new epoch. Afterwards the receive budget may differ.
    EnterEpoch(Box<EpochEntry>),
}

/// No method but [`Self::poll_events`] may block.
pub trait ControlIo {
    fn read_clock(&mut self) -> Now;

    /// Waits up to `timeout` for events, and appends a bounded number, from the peers in turn.
    fn poll_events(&mut self, timeout: Duration, events: &mut VecDeque<ControlEvent>);

    /// Queues `frame` for each connected recipient; a connection that cannot take it is closed. With
    /// a `deadline`, the frame may wait until then for another one to the same peer.
    fn send_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Duration>,
    );

    /// Starts the pending disk writes, and writes every queued frame that has no deadline to the
    /// kernel. A connection that cannot take its frames is closed.
    fn flush_output(&mut self);

    fn disconnect_peer(&mut self, peer: ValidatorIndex);

    /// Returns the id of a new barrier. Ids ascend.
    fn begin_barrier(&mut self) -> u64;

    /// Returns the latest round trip, or `None` if no probe has returned for too long.
    fn get_round_trip(&mut self, peer: ValidatorIndex) -> Option<Duration>;

    /// Returns whether the block store's queue accepted the block.
    fn publish_block(&mut self, block: &FinalizedBlock) -> bool;

    /// Passes on a peer's [`ControlInput::BroadcastExecution`].
    fn forward_result_signatures(&mut self, peer: ValidatorIndex, payload: Bytes);

    /// Passes on a peer's [`ControlInput::SendFreshness`].
    fn forward_freshness_message(&mut self, _peer: ValidatorIndex, _payload: Bytes) {}

    /// Answers the [`ControlInput::RequestReadIndex`] with `number`, and every earlier one.
    fn publish_read_index(&mut self, _number: u64, _height: Height) {}

    /// The same for [`ControlInput::RequestImmediateReadIndex`].
    fn publish_immediate_read_index(&mut self, _number: u64, _height: Height) {}

    /// Passes on a peer's change for the next epoch, which is not verified. It may be dropped.
    fn forward_change(&mut self, _change: CertifiedChange) {}

    /// Everything that follows is of the epoch of the last [`ControlEvent::EnterEpoch`].
    fn record_epoch_entry(&mut self) {}

    /// `action` is never a message, a barrier or a finalized block, which have methods of their own.
    fn execute_action(&mut self, action: Action);

    /// Returns `time` on the clock by which peers measure delays. For monitoring only.
    fn convert_timestamp(&mut self, _time: Duration) -> u64 {
        0
    }

    /// Notes that a consensus message is being handled. For monitoring only.
    fn record_message(&mut self, _peer: ValidatorIndex, _timestamp_us: u64) {}

    /// Passes on a peer's [`ControlInput::BroadcastFaults`]. For monitoring only.
    fn record_faults(&mut self, _peer: ValidatorIndex, _payload: &[u8]) {}

    /// For monitoring only.
    fn record_invalid_message(&mut self, _peer: ValidatorIndex, _error: &dyn Display) {}
}

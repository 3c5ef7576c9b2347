//! Events, and the queue that orders them by simulated time.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use bytes::Bytes;
use vatrena_consensus::SyncToken;
use vatrena_replica::{
    bulk_plane::{self, BatchToken},
    certification,
    control_plane::ControlEvent,
    routing::{ChainInput, ControlInput},
};
use vatrena_types::ValidatorIndex;

use super::{
    Incident,
    adversary::AdversaryEvent,
    disk::Location,
    host::HostIndex,
    network::{Connection, Plane},
};

#[derive(Debug)]
pub(super) enum Event {
    /// Dropped if the host has crashed since, and deferred while it is paused.
    Process {
        host: HostIndex,
        incarnation: u32,
        event: ProcessEvent,
    },
    StartHost {
        host: HostIndex,
        incarnation: u32,
    },
    OpenLink {
        plane: Plane,
        hosts: [HostIndex; 2],
    },
    InjectFault,
    EndTerm,
    StartIncident(Incident),
    InjectReactiveFault(HostIndex),
    EndPartition(HostIndex),
    EndClockStep(HostIndex),
    /// Updates the set of faulty validators, and checks progress.
    Review,
    Adversary(AdversaryEvent),
}

#[derive(Debug)]
pub(super) enum ProcessEvent {
    Link {
        plane: Plane,
        connection: Connection,
        event: LinkEvent,
    },
    /// The adversary sends these outside the order and the delay of the sender's link.
    Injection {
        sender: ValidatorIndex,
        frames: Vec<Bytes>,
    },
    ControlWakeUp,
    /// The next effect of the control thread's last iteration is due.
    ControlEffects,
    Control(ControlEvent),
    WalSynced {
        token: SyncToken,
        length: usize,
    },
    Bulk(bulk_plane::Input<Location>),
    BatchSynced(BatchToken, Location),
    Chain(ChainInput),
    BlocksSynced {
        length: usize,
        report: Option<ControlInput>,
    },
    Execution(certification::Input),
    /// With the deadline for which it was scheduled.
    Timer(Machine, Duration),
    SealBatch,
    EndPause,
    /// A stall has outlasted the peers' idle timeout, or has ended.
    SetUnreachable(bool),
    /// The peers' kernels learn that the receive windows are open again.
    OpenWindows,
}

impl ProcessEvent {
    /// Returns whether the event happens even while the process is paused.
    pub fn is_in_kernel(&self) -> bool {
        matches!(
            self,
            Self::Injection { .. }
                | Self::EndPause
                | Self::SetUnreachable(_)
                | Self::OpenWindows
                | Self::Link {
                    plane: Plane::Control,
                    ..
                }
        )
    }
}

/// A state machine outside the control thread.
#[derive(Debug, Clone, Copy)]
pub(super) enum Machine {
    Bulk,
    Chain,
    Execution,
}

#[derive(Debug)]
pub(super) enum LinkEvent {
    Opened,
    Closed {
        is_by_peer: bool,
    },
    /// The frames of one write.
    Control(Vec<Bytes>),
    Bulk(Bytes),
}

/// Events of one instant are returned in the order of their insertion.
#[derive(Default)]
pub(super) struct EventQueue {
    /// Time in nanoseconds, sequence number and index into `slots`. Events are too large to sift.
    heap: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<u32>,
    next_sequence: u32,
}

impl EventQueue {
    pub fn push_event(&mut self, time: Duration, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        let key = (time.as_nanos() as u64, self.next_sequence, slot);
        self.heap.push(Reverse(key));
        self.next_sequence += 1;
    }

    /// Returns the next event, unless it is later than `end`.
    pub fn pop_event_until(&mut self, end: Duration) -> Option<(Duration, Event)> {
        let Reverse((time_ns, ..)) = self.heap.peek()?;
        (u128::from(*time_ns) <= end.as_nanos()).then(|| self.pop_event())?
    }

    pub fn pop_event(&mut self) -> Option<(Duration, Event)> {
        let Reverse((time_ns, _, slot)) = self.heap.pop()?;
        self.free_slots.push(slot);
        Some((
            Duration::from_nanos(time_ns),
            self.slots[slot as usize].take()?,
        ))
    }
}

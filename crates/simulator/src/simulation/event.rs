//! Events, and the queue that orders them by simulated time.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use vatrena_consensus::SyncToken;
use vatrena_types::{BatchId, ValidatorIndex};

use super::{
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
    InjectReactiveFault(HostIndex),
    EndPause(HostIndex),
    EndPartition(HostIndex),
    EndClockJump(HostIndex),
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
    /// The adversary sends this outside the order and the delay of the sender's link.
    Injection {
        sender: ValidatorIndex,
        message: vatrena_consensus::Message,
    },
    ConsensusInput(vatrena_consensus::Input),
    ConsensusTimer,
    WalSynced {
        token: SyncToken,
        length: usize,
    },
    LanesInput(vatrena_lanes::Input<Location>),
    LanesTimer,
    BatchSynced(BatchId, Location),
    SealBatch,
    Maintenance,
}

#[derive(Debug)]
pub(super) enum LinkEvent {
    Opened,
    Closed,
    Control(vatrena_consensus::Message),
    Bulk(vatrena_lanes::Message),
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

    pub fn pop_event(&mut self) -> Option<(Duration, Event)> {
        let Reverse((time_ns, _, slot)) = self.heap.pop()?;
        self.free_slots.push(slot);
        Some((
            Duration::from_nanos(time_ns),
            self.slots[slot as usize].take()?,
        ))
    }
}

//! How long received messages wait in the sockets. A barrier measures that while a poll leaves input unread.

use std::time::Duration;

use vatrena_network::{Event, Mesh};

#[derive(Default)]
pub(super) struct ReadDelayMeter {
    /// Everything that had reached the host by this time has been read.
    read_until: Duration,
    /// The start of the open barrier.
    barrier_start: Option<Duration>,
}

impl ReadDelayMeter {
    /// Returns an upper bound on the age of the unread input. Must follow every poll, with its `events`.
    pub fn measure_delay(&mut self, now: Duration, mesh: &mut Mesh, events: &[Event]) -> Duration {
        let has_passed =
            |_: &mut _| (events.iter()).any(|event| matches!(event, Event::BarrierPassed(_)));
        if let Some(start) = self.barrier_start.take_if(has_passed) {
            self.read_until = start;
        }
        if !mesh.has_pending_input() {
            self.read_until = now;
        } else if self.barrier_start.is_none() {
            mesh.begin_barrier();
            self.barrier_start = Some(now);
        }
        now - self.read_until
    }
}

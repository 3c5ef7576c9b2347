//! Stalls of honest control threads. They cost time, so the liveness checks excuse them, but they
//! do not count as faults: any number of validators may stall beside f Byzantine ones.
//!
//! One limit remains, which `docs/protocol.md` states. A validator that has restarted or has lost its
//! connections waits a limited time for its peers, and one that is stalled for all that time is
//! faulty. So no stall outlasts such a wait.

use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::Message;
use vatrena_replica::control_plane::ControlEvent;

use super::{FaultKind, Mark, World, event::ProcessEvent, host::HostIndex};

/// Dialing, the notice of the connection, a state request and its answer take this many Δ.
pub(super) const STATE_EXCHANGE_DELTAS: u32 = 5;
/// After a stall of this many Δ, the mesh reports [`ControlEvent::InputInterrupted`].
const INTERRUPTING_STALL_DELTAS: u32 = 10;
/// After a stall of this many Δ, the peers close their connections.
const DISCONNECTING_STALL_DELTAS: u32 = 20;

#[derive(Default)]
pub(super) struct StallState {
    /// The stall points to pass before the next stall, and its length.
    planned: Option<(u32, Duration)>,
    /// The true time span of the last stall.
    pub span: std::ops::Range<Duration>,
    /// Whether the last stall has outlasted the peers' idle timeout, and has not ended.
    pub is_unreachable: bool,
    /// When the host last began to wait for its peers' states, or will.
    pub exchange_started_at: Duration,
}

impl World {
    /// Stalls the control thread at one of the next few calls that it makes to its host.
    pub fn plan_stall(&mut self, host: HostIndex, duration: Duration) {
        let point_count = self
            .random
            .draw_below(8 + self.scenario.validator_count as u64);
        self.hosts[host].stall.planned = Some((point_count as u32, duration));
    }

    /// The moments between a signature, its writes and the barrier after them are too short for
    /// stalls at random times.
    pub fn plan_stall_near_message(&mut self, host: HostIndex, payload: &Bytes) {
        // The rate of stalls should not grow with the committee.
        if self.now >= self.scenario.fault_period
            || self.random.draw_below(25 * self.honest.len() as u64)
                >= self.scenario.reactive_stall_percent
        {
            return;
        }
        if let Ok(
            Message::Echo { .. }
            | Message::Vote { .. }
            | Message::Lock(_)
            | Message::CommitVote { .. }
            | Message::BlameCertificate(_),
        ) = Message::decode_bounded(payload, self.scenario.validator_count)
        {
            let duration = self.random.draw_scaled_duration(16 * self.delta, 3);
            self.coverage
                .add_mark(Mark::FaultInjected(FaultKind::Stall));
            self.plan_stall(host, duration);
        }
    }

    /// Returns how long the control thread of `host` stalls at a point that it reaches at `time`.
    pub fn take_due_stall(&mut self, host: HostIndex, time: Duration) -> Duration {
        match &mut self.hosts[host].stall.planned {
            None => Duration::ZERO,
            Some((point_count @ 1.., _)) => {
                *point_count -= 1;
                Duration::ZERO
            }
            &mut Some((0, duration)) => self.begin_stall(host, time, duration),
        }
    }

    /// Returns the longest time for which a peer may be stalled after another has begun to wait.
    fn get_answer_allowance(&self) -> Duration {
        let wait_after_stall = (4 + 4 * DISCONNECTING_STALL_DELTAS) * self.delta;
        self.scenario.get_startup_timeout().min(wait_after_stall)
            - STATE_EXCHANGE_DELTAS * self.delta
    }

    /// Returns the earliest time at which a validator may begin to wait for its peers' states.
    pub fn get_earliest_exchange_time(&self) -> Duration {
        self.get_last_stall_end()
            .saturating_sub(self.get_answer_allowance())
    }

    pub fn get_last_stall_end(&self) -> Duration {
        let ends = self.hosts.iter().map(|host| host.stall.span.end);
        ends.max().unwrap_or_default()
    }

    /// Records a stall of at most `duration`, and returns its length.
    pub fn begin_stall(
        &mut self,
        host: HostIndex,
        start: Duration,
        duration: Duration,
    ) -> Duration {
        self.hosts[host].stall.planned = None;
        let waits = (self.hosts.iter().enumerate())
            .filter(|(index, peer)| *index != host && !peer.is_byzantine)
            .map(|(_, peer)| peer.stall.exchange_started_at)
            .filter(|&started_at| start < started_at + self.scenario.get_startup_timeout());
        let latest_end = waits
            .min()
            .map_or(Duration::MAX, |time| time + self.get_answer_allowance());
        let mut end = (start + duration).min(latest_end).max(start);
        let interrupting_end = start + INTERRUPTING_STALL_DELTAS * self.delta;
        if end >= interrupting_end && end < self.get_earliest_exchange_time() {
            end = interrupting_end - self.delta;
        }
        if end == start {
            return Duration::ZERO;
        }
        self.trace_item(host, &("stalls", start..end));
        self.hosts[host].stall.span = start..end;
        self.progress.excuse_blames(end);
        self.progress.postpone_fault_end(end);
        if end >= interrupting_end {
            self.hosts[host].stall.exchange_started_at = end;
            let event = ProcessEvent::Control(ControlEvent::InputInterrupted);
            self.schedule_process_event(host, interrupting_end, event);
        }
        let disconnecting_end = start + DISCONNECTING_STALL_DELTAS * self.delta;
        if end > disconnecting_end {
            self.coverage.add_mark(Mark::StallClosedConnections);
            self.schedule_process_event(
                host,
                disconnecting_end,
                ProcessEvent::SetUnreachable(true),
            );
            self.schedule_process_event(host, end, ProcessEvent::SetUnreachable(false));
        }
        end - start
    }

    pub fn set_unreachable(&mut self, host: HostIndex, is_unreachable: bool) {
        self.hosts[host].stall.is_unreachable = is_unreachable;
        self.reconcile_links(host);
    }
}

//! Own stalls that are each too short for an interruption. They delay a reconnection, so they invalidate the
//! conclusions that either side draws from a closed connection (S4).

use std::{collections::VecDeque, time::Duration};

use vatrena_types::ValidatorIndex;

use super::Consensus;

/// The stalls of at least `Settings::get_min_stall` since the last interruption, within `Settings::get_stall_window`.
#[derive(Debug, Clone, Default)]
pub(super) struct ShortStalls {
    /// The end and the length of each; the oldest is first.
    stalls: VecDeque<(Duration, Duration)>,
}

impl ShortStalls {
    /// Records a stall of `length` that ended at `now`, and returns the total length of those that ended within `window`.
    fn record_stall(&mut self, now: Duration, length: Duration, window: Duration) -> Duration {
        self.stalls.retain(|&(end, _)| end + window > now);
        self.stalls.push_back((now, length));
        self.stalls.iter().map(|&(_, length)| length).sum()
    }

    fn has_stall_since(&self, time: Duration) -> bool {
        self.stalls.back().is_some_and(|&(end, _)| end > time)
    }
}

impl Consensus {
    /// Handles a stall since the input at `previous_time`, if there was one.
    pub(super) fn handle_short_stall(&mut self, previous_time: Duration) {
        let (settings, now) = (self.settings, self.clock.now);
        let lateness = self.clock.get_stalled_time(previous_time);
        let window = settings.startup_timeout;
        if lateness >= settings.get_min_stall() {
            // The stall may have begun before the deadline that it missed.
            let length = now - previous_time;
            let total = (self.short_stalls).record_stall(now, length, settings.get_stall_window());
            let present_peers = self.peers.list_present(previous_time);
            // A disconnected peer ends its recovery without this validator's answer after S + `long_stall`.
            if total >= settings.long_stall
                && !self.peers.get_connected().contains_all(&present_peers)
            {
                return self.handle_interruption(previous_time, Duration::ZERO);
            }
            if let Some(recovery) = &mut self.recovery {
                recovery.stalled_time += length;
            }
        } else if lateness.is_zero()
            || self.clock.get_stalled_time(now.saturating_sub(window)) < window / 2
        {
            return;
        }
        // A correct peer may run for only S between two stalls, and may need all of that time to reconnect.
        self.peers.renew_presence(previous_time, now);
        if let Some(recovery) = &mut self.recovery {
            recovery.reachable_since = now;
        }
    }

    /// S4: a stall makes a correct peer close a connection only if it has had no input on it for many Δ, or this
    /// validator has not read it. The link is not timely then, or this validator is recovering.
    pub(super) fn handle_closure_by_peer(&mut self, peer: ValidatorIndex) {
        // After an own stall, the driver takes up to Δ/2 to report that a probe is overdue.
        let measured_since = self.clock.now.saturating_sub(self.settings.delta);
        if self.peers.was_timely_at_disconnection(peer)
            && !self.short_stalls.has_stall_since(measured_since)
        {
            self.handle_closure_of_timely_link(peer);
        }
    }

    /// During a recovery, the cause may be that this validator has not read the link.
    pub(super) fn handle_closure_of_timely_link(&mut self, peer: ValidatorIndex) {
        if self.recovery.is_none() {
            self.peers.mark_absent(peer);
        }
    }
}

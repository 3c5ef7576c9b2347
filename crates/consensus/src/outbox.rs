//! The queue of actions, and the times at which messages reached the kernel.

use std::{collections::VecDeque, time::Duration};

use crate::{Action, FlushToken};

/// Forgetting a flush only lengthens a wait, because the next one stands in for it.
const MAX_REMEMBERED_FLUSHES: usize = 1_024;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    actions: VecDeque<Action>,
    requested_flush: FlushToken,
    /// In ascending order.
    flush_times: VecDeque<(FlushToken, Duration)>,
}

impl Outbox {
    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the token whose flush covers every message sent so far.
    pub fn request_flush(&mut self) -> FlushToken {
        self.requested_flush.0 += 1;
        self.push_action(Action::AwaitFlush(self.requested_flush));
        self.requested_flush
    }

    pub fn complete_flush(&mut self, token: FlushToken, now: Duration) {
        assert!(
            token <= self.requested_flush,
            "{token:?} was never requested"
        );
        if self.get_flush_time(token).is_none() {
            if self.flush_times.len() == MAX_REMEMBERED_FLUSHES {
                self.flush_times.pop_front();
            }
            self.flush_times.push_back((token, now));
        }
    }

    pub fn get_flush_time(&self, token: FlushToken) -> Option<Duration> {
        let index = self
            .flush_times
            .partition_point(|(flushed, _)| *flushed < token);
        self.flush_times.get(index).map(|(_, time)| *time)
    }
}

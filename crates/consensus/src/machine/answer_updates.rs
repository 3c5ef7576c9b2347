//! Updated answers to the leader's polls (A3), while too few validators take part for fast votes.
//!
//! A poll then stays open for the slowest round trip, and a batch needs nearly every answer. With updates it also
//! certifies the batches that the other validators receive meanwhile. See `journal/poll-contents.md`.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BatchId, Digest};

use super::Consensus;
use crate::Poll;

/// The updates of one poll per block interval.
const UPDATES_PER_INTERVAL: u32 = 4;
/// A poll is checked for updates at most this often.
const MAX_UPDATE_COUNT: u32 = 2 * UPDATES_PER_INTERVAL;
const MAX_UPDATED_POLLS: usize = 2;

#[derive(Debug)]
struct AnsweredPoll {
    poll: Poll,
    digest: Digest,
    /// The candidates that the last answer lacked.
    missing_batches: Vec<BatchId>,
    remaining_update_count: u32,
}

/// The latest polls of this view whose certificates have not arrived.
#[derive(Debug, Default)]
pub(super) struct AnswerUpdates {
    /// The newest is first.
    polls: VecDeque<AnsweredPoll>,
    next_update_at: Duration,
}

impl AnswerUpdates {
    pub fn forget_poll(&mut self, digest: Digest) {
        self.polls.retain(|answered| answered.digest != digest);
    }
}

impl Consensus {
    /// Call after the first answer to the leader's `poll`.
    pub(super) fn schedule_answer_updates(&mut self, poll: Poll, digest: Digest) {
        if self.peers.has_fast_quorum() {
            return;
        }
        let mut missing_batches = poll.candidates.clone();
        missing_batches.retain(|batch| !self.holdings.holds_batch(batch));
        let updates = &mut self.view.answer_updates;
        updates.next_update_at =
            self.clock.now + self.settings.block_interval / UPDATES_PER_INTERVAL;
        updates.polls.truncate(MAX_UPDATED_POLLS - 1);
        updates.polls.push_front(AnsweredPoll {
            poll,
            digest,
            missing_batches,
            remaining_update_count: MAX_UPDATE_COUNT,
        });
    }

    /// Answers those polls again of which this validator now holds a further candidate.
    pub(super) fn update_answers(&mut self) {
        let updates = &mut self.view.answer_updates;
        (updates.polls).retain(|answered| {
            answered.remaining_update_count > 0 && !answered.missing_batches.is_empty()
        });
        if updates.polls.is_empty() || !self.clock.has_passed(updates.next_update_at) {
            return;
        }
        updates.next_update_at =
            self.clock.now + self.settings.block_interval / UPDATES_PER_INTERVAL;
        self.clock.schedule_tick(updates.next_update_at);
        let mut polls = std::mem::take(&mut updates.polls);
        for answered in &mut polls {
            answered.remaining_update_count -= 1;
            let missing_count = answered.missing_batches.len();
            (answered.missing_batches).retain(|batch| !self.holdings.holds_batch(batch));
            if answered.missing_batches.len() < missing_count {
                self.answer_poll(self.view.leader, &answered.poll, answered.digest);
            }
        }
        self.view.answer_updates.polls = polls;
    }
}

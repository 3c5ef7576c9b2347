//! How a starting owner finds the tip of its own lane, so that it does not fork it after losing its
//! disk or its last unsynced batches. A fork would be safe, so every wait here has a timeout.

use std::time::Duration;

use vatrena_types::{BatchId, Committee, SignedBatchHeader, ValidatorIndex, ValidatorSet};

/// For the peers' tips, and again for the batches of the highest one.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Step {
    Wait,
    Fetch(BatchId),
    Finish,
}

#[derive(Debug, Default)]
pub(crate) struct Resumption {
    answers: ValidatorSet,
    highest_tip: Option<BatchId>,
    /// Starts with the first finalized block, which gives the lane's finalized height.
    deadline: Option<Duration>,
    is_fetching: bool,
}

impl Resumption {
    /// Records the first answer of `peer`. Only a tip that the owner itself signed counts.
    /// Returns whether it is the highest so far.
    pub fn add_answer(
        &mut self,
        committee: &Committee,
        own_lane: ValidatorIndex,
        peer: ValidatorIndex,
        tip: Option<&SignedBatchHeader>,
    ) -> bool {
        if self.answers.insert(peer)
            && let Some(tip) = tip
            && tip.header.lane == own_lane
            && self
                .highest_tip
                .is_none_or(|highest| highest.height < tip.header.height)
            && tip.verify_signature(committee)
        {
            self.highest_tip = Some(tip.header.compute_id());
            return true;
        }
        false
    }

    pub fn handle_finality(&mut self, now: Duration) {
        self.deadline.get_or_insert(now + STEP_TIMEOUT);
    }

    /// `local_height` is the lane's held or finalized height, whichever is higher.
    pub fn get_next_step(
        &mut self,
        now: Duration,
        committee: &Committee,
        local_height: u64,
    ) -> Step {
        let Some(deadline) = self.deadline else {
            return Step::Wait;
        };
        if !self.is_fetching && self.answers.len() + 1 < committee.get_quorum() && now < deadline {
            return Step::Wait;
        }
        match self.highest_tip.filter(|tip| tip.height > local_height) {
            Some(tip) if !self.is_fetching => {
                (self.is_fetching, self.deadline) = (true, Some(now + STEP_TIMEOUT));
                Step::Fetch(tip)
            }
            Some(_) if now < deadline => Step::Wait,
            _ => Step::Finish,
        }
    }
}

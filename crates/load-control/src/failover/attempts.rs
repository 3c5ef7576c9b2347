//! The copies of one payment, and when it needs another.

use std::time::Duration;

use super::{FailoverPolicy, NodeIndex, Stage};

/// The number of validators in each round of hedges. The last one repeats.
const FAN_OUTS: [usize; 3] = [1, 4, 8];
/// The same if every copy was skipped. Two skips of one payment suggest censors that agree on their victims.
const SKIP_FAN_OUTS: [usize; 2] = [1, 8];
/// A copy that is this many times too late is hedged without tokens, which bounds every wait. Admission
/// keeps the queues of correct validators far shorter.
const UNCONDITIONAL_LATENESS_LIMITS: u32 = 3;
/// This many failed copies are replaced at once.
const IMMEDIATE_RETRY_COUNT: u32 = 3;
/// A later retry, and a hedge that was not permitted, wait for this plus an eighth of their age.
const MIN_BACKOFF: Duration = Duration::from_millis(10);

/// What a payment should do now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send copies, because the earlier ones are overdue.
    Hedge(Vec<NodeIndex>),
    /// Send a copy in place of a failed one.
    Retry(NodeIndex),
    /// Wait in the group's backlog, and then call [`Attempts::handle_release`].
    JoinBacklog,
    /// Look the settlement up at another validator.
    LookUp,
}

#[derive(Clone, Copy, Debug)]
struct SentCopy {
    validator_index: NodeIndex,
    sent_at: Duration,
    /// The number of hedges before it. A copy of an earlier round than the present one is overdue.
    round: usize,
    is_scored: bool,
}

/// The failover state of one payment. The caller reports each copy that it sends, and calls
/// [`Self::handle_deadline`] at [`Self::get_deadline`].
#[derive(Clone, Debug)]
pub struct Attempts {
    started_at: Duration,
    stage: Stage,
    /// The copies that may still be answered. After the commit, only the one that was committed.
    copies: Vec<SentCopy>,
    round: usize,
    round_started_at: Duration,
    /// Until then, only skipped copies are hedged.
    timeout_at: Duration,
    failure_count: u32,
    deadline: Option<Duration>,
}

fn get_backoff(age: Duration) -> Duration {
    MIN_BACKOFF + age / 8
}

impl Attempts {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            stage: Stage::Commit,
            copies: Vec::with_capacity(1),
            round: 0,
            round_started_at: now,
            timeout_at: now,
            failure_count: 0,
            deadline: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Forgets all copies, so that the next deadline sends a new one.
    pub fn restart_attempts(&mut self, now: Duration) {
        *self = Self {
            deadline: Some(now),
            ..Self::new(self.started_at)
        };
    }

    pub fn record_copy(
        &mut self,
        policy: &FailoverPolicy,
        validator_index: NodeIndex,
        now: Duration,
    ) {
        if self.stage != Stage::Commit {
            return;
        }
        if !self.has_current_copy() {
            self.start_round(policy, now);
        }
        self.copies.push(SentCopy {
            validator_index,
            sent_at: now,
            round: self.round,
            is_scored: false,
        });
    }

    /// Records the first commit.
    pub fn record_commit(
        &mut self,
        policy: &mut FailoverPolicy,
        validator_index: NodeIndex,
        now: Duration,
    ) {
        let Some(winner) = self.remove_copy(validator_index) else {
            return;
        };
        self.record_losses(policy, winner.round, now);
        self.copies.clear();
        self.copies.push(SentCopy {
            round: 0,
            is_scored: false,
            ..winner
        });
        (self.stage, self.round) = (Stage::Settlement, 0);
        self.start_round(policy, now);
    }

    /// Records that a lookup found the settlement before the committing validator sent it.
    pub fn record_lookup_result(&mut self, policy: &mut FailoverPolicy, now: Duration) {
        if self.stage == Stage::Settlement {
            self.record_losses(policy, self.round, now);
        }
    }

    /// Records that a copy has ended without the answer of its stage.
    pub fn record_failure(
        &mut self,
        policy: &mut FailoverPolicy,
        validator_index: NodeIndex,
        now: Duration,
    ) {
        let Some(copy) = self.remove_copy(validator_index) else {
            return;
        };
        if self.stage == Stage::Settlement {
            return;
        }
        // Refusing just before each hedge would otherwise delay payments without a penalty.
        let typical_latency = policy.progress[Stage::Commit as usize].get_typical_latency();
        if !copy.is_scored && now > copy.sent_at + typical_latency / 2 {
            policy.record_loss(validator_index, self.stage, copy.sent_at, now);
        }
        if copy.round == self.round && !self.has_current_copy() {
            self.failure_count += 1;
            self.deadline = Some(match self.failure_count <= IMMEDIATE_RETRY_COUNT {
                true => now,
                false => now + get_backoff(now.saturating_sub(self.started_at)),
            });
        }
    }

    /// Returns a hedge, if the only copy is at `validator_index`, which has lost other copies.
    /// Waiting until this one is late too would give all of them the latency of the first.
    pub fn record_demotion(
        &mut self,
        policy: &mut FailoverPolicy,
        validator_index: NodeIndex,
        has_backlog: bool,
        is_excluded: impl Fn(NodeIndex) -> bool,
        now: Duration,
    ) -> Option<Action> {
        let is_only_copy =
            self.copies.len() == 1 && self.has_copy(validator_index) && self.has_current_copy();
        if self.stage != Stage::Commit || has_backlog || !is_only_copy {
            return None;
        }
        let is_used = |index| index == validator_index || is_excluded(index);
        let since = now.saturating_sub(policy.get_timeout(Stage::Commit));
        let index = policy.choose_substitute(since, true, false, now, is_used)?;
        policy.progress[Stage::Commit as usize]
            .take_tokens(1)
            .then(|| {
                self.round += 1;
                Action::Hedge(vec![index])
            })
    }

    /// `has_backlog` says whether other payments of the group wait. No copy goes to a validator for
    /// which `is_excluded`.
    pub fn handle_deadline(
        &mut self,
        policy: &mut FailoverPolicy,
        has_backlog: bool,
        is_excluded: impl Fn(NodeIndex) -> bool,
        now: Duration,
    ) -> Option<Action> {
        self.deadline.take_if(|deadline| *deadline <= now)?;
        if self.stage == Stage::Commit && !self.has_current_copy() {
            if has_backlog || !policy.has_healthy_validator() {
                self.failure_count = 0;
                return Some(Action::JoinBacklog);
            }
            return self.handle_release(policy, is_excluded, now);
        }
        let fan_out = (self.permit_early_hedge(policy, has_backlog, now))
            .or_else(|| self.permit_late_hedge(policy, has_backlog, now))?;
        self.round += 1;
        if self.stage == Stage::Settlement {
            self.start_round(policy, now);
            return Some(Action::LookUp);
        }
        let mut indexes = Vec::with_capacity(fan_out);
        while indexes.len() < fan_out
            && let Some(index) =
                policy.choose_substitute(self.started_at, true, has_backlog, now, |index| {
                    self.has_copy(index) || indexes.contains(&index) || is_excluded(index)
                })
        {
            indexes.push(index);
        }
        if indexes.is_empty() {
            return self.wait_for_validator(policy, is_excluded, now);
        }
        Some(Action::Hedge(indexes))
    }

    /// Returns what to do after a wait in the backlog, if the payment still needs a copy.
    pub fn handle_release(
        &mut self,
        policy: &mut FailoverPolicy,
        is_excluded: impl Fn(NodeIndex) -> bool,
        now: Duration,
    ) -> Option<Action> {
        if self.stage != Stage::Commit || self.has_current_copy() {
            return None;
        }
        let is_used = |index| self.has_copy(index) || is_excluded(index);
        match policy.choose_substitute(self.started_at, self.round > 0, true, now, is_used) {
            Some(index) => Some(Action::Retry(index)),
            None => self.wait_for_validator(policy, is_excluded, now),
        }
    }

    /// A payment that has used up the validators must not make the group's other payments wait.
    fn wait_for_validator(
        &mut self,
        policy: &mut FailoverPolicy,
        is_excluded: impl Fn(NodeIndex) -> bool,
        now: Duration,
    ) -> Option<Action> {
        if (policy.choose_reader(|index| self.has_copy(index) || is_excluded(index))).is_some() {
            return Some(Action::JoinBacklog);
        }
        self.deadline = Some(now + get_backoff(now.saturating_sub(self.started_at)));
        None
    }

    /// Returns the number of copies to send before the round's timeout, if every validator has skipped its
    /// copy. A lane keeps its order, so waiting for those is pointless.
    fn permit_early_hedge(
        &mut self,
        policy: &mut FailoverPolicy,
        has_backlog: bool,
        now: Duration,
    ) -> Option<usize> {
        let count = SKIP_FAN_OUTS[self.round.min(SKIP_FAN_OUTS.len() - 1)];
        // After a pause of the client, answers are handled in any order. That adds no lateness.
        let is_permitted = self.stage == Stage::Commit
            && !has_backlog
            && policy.progress[Stage::Commit as usize].is_late_by_margin(self.round_started_at)
            && (self.copies.iter())
                .all(|copy| policy.has_skipped_copy(copy.validator_index, copy.sent_at))
            && policy.progress[Stage::Commit as usize].take_tokens(count);
        if is_permitted {
            self.record_losses(policy, self.round + 1, now);
        }
        is_permitted.then_some(count)
    }

    /// Returns the number of copies to send because the round is late. Otherwise sets the next deadline.
    fn permit_late_hedge(
        &mut self,
        policy: &mut FailoverPolicy,
        has_backlog: bool,
        now: Duration,
    ) -> Option<usize> {
        if now < self.timeout_at {
            let interval = policy.progress[Stage::Commit as usize].get_margin() / 2;
            self.deadline = Some(self.timeout_at.min(now + interval));
            return None;
        }
        let count = match self.stage {
            Stage::Commit => FAN_OUTS[self.round.min(FAN_OUTS.len() - 1)],
            Stage::Settlement => 1,
        };
        // Under overload, a validator that refuses has explained its lateness, and a hedge would only
        // take the turn of another payment. A lane keeps its order, so that explains no skipped copy.
        let is_explained = has_backlog
            && self.copies.iter().any(|copy| {
                let entry = &policy.scoreboard.entries[usize::from(copy.validator_index)];
                copy.round == self.round
                    && entry.has_refused_recently(now)
                    && !policy.has_skipped_copy(copy.validator_index, copy.sent_at)
            });
        let progress = &mut policy.progress[self.stage as usize];
        let lateness = progress.get_lateness(self.round_started_at);
        let max_limit = UNCONDITIONAL_LATENESS_LIMITS * progress.get_lateness_limit();
        let limit = if is_explained {
            max_limit
        } else {
            // Lateness that even the best validators show is no reason to hedge.
            (progress.get_lateness_limit()).mul_f32(policy.scoreboard.noise_level.min(2.0))
        };
        let is_permitted = lateness >= max_limit
            || (lateness >= limit && progress.take_tokens(count))
            || progress.take_timeout_hedges(count, now);
        if lateness >= limit {
            self.record_losses(policy, self.round + 1, now);
        }
        if !is_permitted {
            let backoff = get_backoff(now.saturating_sub(self.round_started_at));
            self.deadline = Some(
                now + limit
                    .checked_sub(lateness)
                    .unwrap_or(backoff)
                    .max(MIN_BACKOFF),
            );
        }
        is_permitted.then_some(count)
    }

    /// Reports each copy of a round before `round` as lost, once.
    fn record_losses(&mut self, policy: &mut FailoverPolicy, round: usize, now: Duration) {
        for copy in &mut self.copies {
            if copy.round < round && !std::mem::replace(&mut copy.is_scored, true) {
                policy.record_loss(copy.validator_index, self.stage, copy.sent_at, now);
            }
        }
    }

    fn start_round(&mut self, policy: &FailoverPolicy, now: Duration) {
        self.round_started_at = now;
        self.timeout_at = now + policy.get_timeout(self.stage);
        self.deadline = Some(match self.stage {
            Stage::Commit => {
                now + policy.progress[Stage::Commit as usize].get_skip_detection_time()
            }
            Stage::Settlement => self.timeout_at,
        });
    }

    fn has_current_copy(&self) -> bool {
        self.copies.iter().any(|copy| copy.round == self.round)
    }

    fn has_copy(&self, validator_index: NodeIndex) -> bool {
        (self.copies.iter()).any(|copy| copy.validator_index == validator_index)
    }

    fn remove_copy(&mut self, validator_index: NodeIndex) -> Option<SentCopy> {
        let mut copies = self.copies.iter();
        let index = copies.position(|copy| copy.validator_index == validator_index)?;
        Some(self.copies.remove(index))
    }
}

//! A client's choice of validators, and its decision to send another copy.
//!
//! All clients of a group share one [`FailoverPolicy`], so what one payment learns about a validator
//! spares every later one. Each payment has its [`Attempts`].
//!
//! | Event | Reaction |
//! |---|---|
//! | A connection fails, an answer is invalid, or a refusal is false | Resend at once, and demote the validator |
//! | A validator is overloaded or unavailable | Resend at once, and avoid it for its retry hint |
//! | Every healthy validator is busy, or none is reachable | Queue the payments, and release them oldest first |
//! | A copy is later than is typical | Hedge: send copies to more validators in each round |
//! | A validator's score is above another's | Send a proportional part of its payments there |
//! | Its score is clearly above the median, it advertises slow links, or it skips copies | Demote it, and probe it with duplicates until its score is restored |
//! | A validator leads a large committee | Send its payments to the others, since its load delays every block |
//!
//! Hedges draw on a token bucket, so that they cannot multiply an overload. A copy that is far too late needs no token.
//!
//! `cargo test -p vatrena-client --test client failover -- --nocapture` runs the library against 64 mock validators, and
//! `cargo test -p vatrena-load-control --test closed_loop -- --nocapture` runs this policy in a loop with admission.

mod attempts;
mod backlog;
mod progress;
mod scoreboard;
mod skip_history;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::Range, time::Duration};

pub use attempts::{Action, Attempts};
pub use backlog::{Backlog, RELEASE_INTERVAL};
use rand::{
    RngExt, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
pub use scoreboard::ValidatorHealth;

use self::{
    progress::Progress,
    scoreboard::{Entry, Scoreboard},
};

/// The position of a node in a client group's list of endpoints. For a group that connects to the
/// validators, it is the validator's position in the genesis file.
pub type NodeIndex = u16;

/// The hedges that each commit pays for, and the lookups that each settlement does.
const TOKENS_PER_COMMIT: f64 = 0.025;
const TOKENS_PER_SETTLEMENT: f64 = 0.05;
/// Probes have tokens of their own, so that a demoted validator can return while hedges use up theirs.
const PROBES_PER_COMMIT: f64 = 0.02;
/// Over this range of the difference in score, the payments that go to a random other validator rise
/// from none to all.
const DIVERSION_SCORES: Range<f32> = 0.25..4.25;
/// Bounds on a validator's retry hint.
const MIN_RETRY_AFTER: Duration = Duration::from_millis(20);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);

/// The answer that a payment waits for. Each stage has its own statistics and token bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Commit,
    Settlement,
}

/// Where one client sends its first copies.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    preferred: NodeIndex,
    /// The validator in use while the preferred one is demoted or busy.
    substitute: NodeIndex,
}

impl Route {
    pub fn new(preferred: NodeIndex) -> Self {
        Self {
            preferred,
            substitute: preferred,
        }
    }
}

pub struct FailoverPolicy {
    scoreboard: Scoreboard,
    progress: [Progress; 2],
    /// At most one per validator.
    probe_tokens: f64,
    /// The highest committed block of a dedicated leader, and that leader.
    leader: Option<(u64, NodeIndex)>,
    /// The results of [`Self::take_demotion`].
    demoted_indexes: BTreeSet<NodeIndex>,
    /// The source of every random choice of the group.
    pub generator: SmallRng,
}

impl FailoverPolicy {
    pub fn new(validator_count: usize, block_interval: Duration, seed: u64) -> Self {
        Self {
            scoreboard: Scoreboard::new(validator_count),
            progress: [TOKENS_PER_COMMIT, TOKENS_PER_SETTLEMENT]
                .map(|tokens| Progress::new(block_interval, tokens)),
            probe_tokens: validator_count as f64,
            leader: None,
            demoted_indexes: BTreeSet::new(),
            generator: SmallRng::seed_from_u64(seed),
        }
    }

    /// Forgets what is known about the validators. Those with `false` in `is_active` are never chosen.
    pub fn reset_validators(&mut self, is_active: &[bool]) {
        self.scoreboard = Scoreboard::new(is_active.len());
        self.scoreboard.retire_validators(is_active);
    }

    /// Continues with the timeouts of `previous`, and with its scores of the validators with `true` in `is_kept`.
    pub fn adopt_measurements(&mut self, previous: Self, is_kept: &[bool]) {
        (self.progress, self.leader) = (previous.progress, previous.leader);
        let Scoreboard {
            entries,
            healthy_indexes,
            ..
        } = &mut self.scoreboard;
        for ((entry, earlier), _) in entries
            .iter_mut()
            .zip(previous.scoreboard.entries)
            .zip(is_kept)
            .filter(|(_, is_kept)| **is_kept)
        {
            *entry = earlier;
        }
        healthy_indexes
            .retain(|&index| entries[usize::from(index)].health == ValidatorHealth::Healthy);
    }

    pub fn get_health(&self, index: NodeIndex) -> ValidatorHealth {
        self.scoreboard.entries[usize::from(index)].health
    }

    /// Returns the longest time that a correct validator is expected to take for `stage`.
    pub fn get_timeout(&self, stage: Stage) -> Duration {
        self.progress[stage as usize].get_timeout()
    }

    /// Returns the validator for a first copy or a read, or `None` while all good ones are busy.
    pub fn choose_route(&mut self, route: &mut Route, now: Duration) -> Option<NodeIndex> {
        let entries = &self.scoreboard.entries;
        let rival = (self.scoreboard.healthy_indexes.choose(&mut self.generator))
            .map(|&index| (index, &entries[usize::from(index)]))
            .filter(|(_, rival)| rival.is_usable(now));
        let is_leader = |index| self.leader.is_some_and(|(_, leader)| leader == index);
        for index in [route.preferred, route.substitute] {
            let entry = &entries[usize::from(index)];
            if !entry.is_usable(now) {
                continue;
            }
            // Payments leave in proportion to the difference, which balances the queues without a demotion.
            if let Some((rival_index, rival)) = rival
                && (is_leader(index)
                    || (!is_leader(rival_index)
                        && (entry.score - rival.score) / self.scoreboard.noise_level
                            > self.generator.random_range(DIVERSION_SCORES)))
            {
                route.substitute = rival_index;
                return Some(rival_index);
            }
            return Some(index);
        }
        route.substitute = self.choose_best(|_| false, |entry| entry.busy_until <= now)?;
        Some(route.substitute)
    }

    /// Draws from the validators of the best health that are not excluded, busy ones too. It prefers
    /// those whose settlements show that their execution is current.
    pub fn choose_reader(&mut self, is_excluded: impl Fn(NodeIndex) -> bool) -> Option<NodeIndex> {
        let entries = self.scoreboard.entries.iter();
        let settled_until = entries.map(|entry| entry.settled_until).max()?;
        let oldest_time = settled_until.saturating_sub(self.get_timeout(Stage::Settlement));
        self.choose_best(&is_excluded, |entry| entry.settled_until >= oldest_time)
            .or_else(|| self.choose_best(is_excluded, |_| true))
    }

    /// Returns a demoted validator that should get a duplicate of a payment. Its answers go to
    /// [`Self::record_completion`], and their absence to [`Self::record_loss`].
    pub fn take_due_probe(&mut self, now: Duration) -> Option<NodeIndex> {
        if !self.scoreboard.is_probe_due(now) || self.probe_tokens < 1.0 {
            return None;
        }
        self.probe_tokens -= 1.0;
        self.scoreboard.take_due_probe(now)
    }

    /// Records that a validator completed `stage` of any copy, which began at `started_at`.
    pub fn record_completion(
        &mut self,
        index: NodeIndex,
        stage: Stage,
        started_at: Duration,
        now: Duration,
    ) {
        let excess = self.progress[stage as usize].record_completion(started_at, now);
        // The failure of one connection says nothing about those that stay open.
        if started_at >= self.scoreboard.entries[usize::from(index)].unreachable_since {
            self.scoreboard.set_reachable(index, true, now);
        }
        if stage == Stage::Commit {
            self.probe_tokens =
                (self.probe_tokens + PROBES_PER_COMMIT).min(self.scoreboard.entries.len() as f64);
            let entry = &mut self.scoreboard.entries[usize::from(index)];
            entry.committed_until = entry.committed_until.max(started_at);
            // A repeated transaction is answered from the log at once, which skips nothing.
            if now >= started_at + self.progress[stage as usize].get_typical_latency() / 2 {
                entry.ordered_until = entry.ordered_until.max(started_at);
            }
            entry.skips.record_commit();
            entry.last_commit_excess = excess;
            (self.scoreboard).record_sample(index, excess, started_at, now);
        } else {
            let entry = &mut self.scoreboard.entries[usize::from(index)];
            entry.settled_until = entry.settled_until.max(started_at);
        }
    }

    /// Records that a copy, which was sent at `sent_at`, did not complete `stage` in time.
    pub fn record_loss(
        &mut self,
        index: NodeIndex,
        stage: Stage,
        sent_at: Duration,
        now: Duration,
    ) {
        let is_commit = stage == Stage::Commit;
        if is_commit && self.has_skipped_copy(index, sent_at) {
            self.scoreboard.entries[usize::from(index)]
                .skips
                .record_skip(now);
        }
        // A validator with a queue commits late before it loses a copy. Hedging that queue would move it.
        let entry = &self.scoreboard.entries[usize::from(index)];
        let was_timely = entry.health == ValidatorHealth::Healthy && entry.last_commit_excess < 1.0;
        self.scoreboard.record_loss(index, stage, sent_at, now);
        if is_commit && was_timely && self.get_health(index) != ValidatorHealth::Healthy {
            self.demoted_indexes.insert(index);
        }
    }

    /// Returns a validator that a lost copy has just demoted. Every payment with a copy there should get
    /// [`Attempts::record_demotion`].
    pub fn take_demotion(&mut self) -> Option<NodeIndex> {
        self.demoted_indexes.pop_first()
    }

    /// Records the dedicated leader of the committed block at `height`. Its load delays every payment,
    /// so its score does not show it, and first copies avoid it.
    pub fn record_leader(&mut self, height: u64, index: NodeIndex) {
        self.leader = self.leader.max(Some((height, index)));
    }

    /// Records an answer that no correct validator gives.
    pub fn record_fault(&mut self, index: NodeIndex, now: Duration) {
        self.scoreboard.raise_score(index, f32::INFINITY, now);
    }

    /// Records the retry hint of a refusal.
    pub fn record_busy(&mut self, index: NodeIndex, retry_after: Duration, now: Duration) {
        self.scoreboard.entries[usize::from(index)].busy_until =
            now + retry_after.clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER);
    }

    pub fn record_connection_failure(&mut self, index: NodeIndex, now: Duration) {
        self.scoreboard.set_reachable(index, false, now);
    }

    /// Records the delay that a validator advertises on each connection. It spares the first payments
    /// a validator with slow links, and shows that it is reachable.
    pub fn record_expected_delay(&mut self, index: NodeIndex, delay: Duration, now: Duration) {
        let progress = &self.progress[Stage::Commit as usize];
        if let Some(excess) = delay.checked_sub(progress.get_timeout()) {
            let score = excess.div_duration_f32(progress.get_margin());
            self.scoreboard.raise_score(index, score, now);
        }
        self.scoreboard.set_reachable(index, true, now);
    }

    /// Returns whether the validator has committed a copy that was sent clearly later than `sent_at`.
    fn has_skipped_copy(&self, index: NodeIndex, sent_at: Duration) -> bool {
        let margin = self.progress[Stage::Commit as usize].get_margin();
        self.scoreboard.entries[usize::from(index)].ordered_until > sent_at + margin
    }

    fn has_healthy_validator(&self) -> bool {
        !self.scoreboard.healthy_indexes.is_empty()
    }

    /// Draws a validator for a further copy of a payment. Others may have failed without being demoted
    /// yet, so it prefers those that have committed a later payment and lost none since.
    fn choose_substitute(
        &mut self,
        started_at: Duration,
        is_hedge: bool,
        has_backlog: bool,
        now: Duration,
        is_excluded: impl Fn(NodeIndex) -> bool,
    ) -> Option<NodeIndex> {
        // A censor is never busy. So a hedge rather waits for a validator that is committing, and under
        // overload for one that was not just promoted.
        let recent_time = started_at.max(now.saturating_sub(2 * self.get_timeout(Stage::Commit)));
        let is_committing = |entry: &Entry| {
            entry.health == ValidatorHealth::Healthy && entry.committed_until > recent_time
        };
        let has_candidate = |is_candidate: &dyn Fn(&Entry) -> bool| {
            let mut entries = (0..).zip(&self.scoreboard.entries);
            is_hedge && entries.any(|(index, entry)| is_candidate(entry) && !is_excluded(index))
        };
        let needs_committing = has_candidate(&is_committing);
        let is_allowed = |entry: &Entry| !needs_committing || is_committing(entry);
        let needs_established =
            has_backlog && has_candidate(&|entry| is_allowed(entry) && entry.is_established(now));
        let is_free = |entry: &Entry| {
            entry.busy_until <= now
                && is_allowed(entry)
                && (!needs_established || entry.is_established(now))
        };
        let is_proven =
            |entry: &Entry| entry.committed_until > started_at && entry.last_loss_at <= started_at;
        self.choose_best(&is_excluded, |entry| is_free(entry) && is_proven(entry))
            .or_else(|| self.choose_best(&is_excluded, is_free))
            .or_else(|| {
                let index = self
                    .needs_demoted_validator(now)
                    .then(|| self.scoreboard.take_due_probe(now));
                index.flatten().filter(|index| !is_excluded(*index))
            })
    }

    /// Returns whether a payment should take the place of a probe because nothing commits. Otherwise
    /// faulty validators that rank first could refuse everything forever.
    fn needs_demoted_validator(&self, now: Duration) -> bool {
        let progress = &self.progress[Stage::Commit as usize];
        self.scoreboard.is_probe_due(now)
            && now > progress.last_completed_at + progress.get_timeout()
    }

    /// Draws uniformly from the validators of the best health among those that are not excluded. If
    /// none of them is eligible, waiting is better than a demoted one.
    fn choose_best(
        &mut self,
        is_excluded: impl Fn(NodeIndex) -> bool,
        is_eligible: impl Fn(&Entry) -> bool,
    ) -> Option<NodeIndex> {
        let iter_included = || {
            ((0..).zip(&self.scoreboard.entries))
                .filter(|(index, entry)| entry.is_active && !is_excluded(*index))
        };
        let best_health = iter_included().map(|(_, entry)| entry.health).min()?;
        iter_included()
            .filter(|(_, entry)| entry.health == best_health && is_eligible(entry))
            .map(|(index, _)| index)
            .choose(&mut self.generator)
    }
}

//! One score per validator, and the health that follows from the ranking of the scores.
//!
//! A score is the mean excess lateness of the validator's recent copies, in margins: 0 is typical. A
//! validator is demoted while its score exceeds the median by more than the noise, so lateness leaves a majority
//! healthy unless a minority is far better.

use std::time::Duration;

use super::{NodeIndex, Stage, skip_history::SkipHistory};

/// The sample of a copy that had to be replaced. A validator that drops more than one copy in this
/// many is demoted, which keeps the hedges of the healthy ones within the token bucket's rate.
const LOSS_SCORE: f32 = 32.0;
/// The sample of a settlement that had to be looked up. Attacks delay the execution of correct validators
/// too, and their lanes are still needed, so this alone never outweighs [`MAX_MEDIAN_EXCESS`].
const LOOKUP_SCORE: f32 = 2.0 * MAX_MEDIAN_EXCESS;
/// The median counts as at most this much above the lower quartile, for the case that most validators
/// are faulty or have slow links.
const MAX_MEDIAN_EXCESS: f32 = 4.0;
/// A score averages over this many samples or this much time, whichever is longer.
const WINDOW_SAMPLE_COUNT: f32 = 64.0;
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// The weight of the score at the start and after a promotion, at which a single loss demotes.
const INITIAL_WEIGHT: f32 = 16.0;
/// The time between probes. It quadruples with each demotion that follows a promotion within the memory,
/// so a validator that passes probes and then censors gets few chances.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(8);
const DEMOTION_MEMORY: Duration = Duration::from_secs(30);
/// A validator is demoted at this many unexplained skips, whatever its score, and not promoted above half of them.
const DEMOTION_SKIP_COUNT: f64 = 3.5;

/// A client group's judgment of one validator, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ValidatorHealth {
    /// Nothing is known against it.
    Healthy,
    /// It accepts connections, but was slow or wrong.
    Suspect,
    /// A connection to it has failed, and it has answered nothing that was sent since.
    Unreachable,
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    /// A validator that has left the committee stays unreachable, and is not probed.
    pub is_active: bool,
    pub health: ValidatorHealth,
    pub busy_until: Duration,
    /// When the newest copy that it has committed was sent.
    pub committed_until: Duration,
    /// The same, without the copies that it answered too soon to have ordered them.
    pub ordered_until: Duration,
    /// When the newest copy that it has settled was committed.
    pub settled_until: Duration,
    /// By how many margins its last commit was later than a typical one.
    pub last_commit_excess: f32,
    pub last_loss_at: Duration,
    /// When it last became unreachable.
    pub unreachable_since: Duration,
    pub skips: SkipHistory,
    /// Whether `skips` keeps it demoted.
    is_censor: bool,
    pub score: f32,
    weight: f32,
    sampled_at: Duration,
    /// When the latest probe was sent, until it has a sample.
    probed_at: Option<Duration>,
    promoted_at: Option<Duration>,
    probe_interval: Duration,
    probe_at: Duration,
}

impl Entry {
    pub fn is_usable(&self, now: Duration) -> bool {
        self.health == ValidatorHealth::Healthy && self.busy_until <= now
    }

    /// Returns whether the validator is healthy, and has been for longer than a censor goes unnoticed.
    pub fn is_established(&self, now: Duration) -> bool {
        self.health == ValidatorHealth::Healthy
            && self
                .promoted_at
                .is_none_or(|time| now > time + MAX_PROBE_INTERVAL)
    }

    pub fn has_refused_recently(&self, now: Duration) -> bool {
        self.busy_until > now.saturating_sub(WINDOW_DURATION)
    }

    fn demote_validator(&mut self, health: ValidatorHealth, now: Duration) {
        if std::mem::replace(&mut self.health, health) != ValidatorHealth::Healthy {
            return;
        }
        self.probe_interval = match self.promoted_at {
            Some(time) if now < time + DEMOTION_MEMORY => {
                (4 * self.probe_interval).min(MAX_PROBE_INTERVAL)
            }
            _ => MIN_PROBE_INTERVAL,
        };
        (self.probed_at, self.probe_at) = (None, now + self.probe_interval);
    }
}

/// Returns by how much equal validators differ around `score`. Losses make that grow with the score.
fn get_noise_level(score: f32) -> f32 {
    1.0 + score.max(0.0)
}

pub(super) struct Scoreboard {
    pub entries: Vec<Entry>,
    pub healthy_indexes: Vec<NodeIndex>,
    /// The noise level among the best validators, which is the difference in score that demotes.
    pub noise_level: f32,
    /// The time of the last ranking in ms. Samples within one millisecond share a ranking.
    ranked_at_ms: u128,
    skips_decayed_at: Duration,
    /// No probe is due before this time.
    earliest_probe_at: Duration,
}

impl Scoreboard {
    pub fn new(validator_count: usize) -> Self {
        let entry = Entry {
            is_active: true,
            health: ValidatorHealth::Healthy,
            busy_until: Duration::ZERO,
            committed_until: Duration::ZERO,
            ordered_until: Duration::ZERO,
            settled_until: Duration::ZERO,
            last_commit_excess: 0.0,
            last_loss_at: Duration::ZERO,
            unreachable_since: Duration::ZERO,
            skips: SkipHistory::default(),
            is_censor: false,
            score: 0.0,
            weight: INITIAL_WEIGHT,
            sampled_at: Duration::ZERO,
            probed_at: None,
            promoted_at: None,
            probe_interval: MIN_PROBE_INTERVAL,
            probe_at: Duration::ZERO,
        };
        Self {
            entries: vec![entry; validator_count],
            healthy_indexes: (0..validator_count as NodeIndex).collect(),
            noise_level: 1.0,
            ranked_at_ms: u128::MAX,
            skips_decayed_at: Duration::ZERO,
            earliest_probe_at: Duration::MAX,
        }
    }

    pub fn retire_validators(&mut self, is_active: &[bool]) {
        for (entry, _) in
            (self.entries.iter_mut().zip(is_active)).filter(|(_, is_active)| !**is_active)
        {
            (entry.is_active, entry.health) = (false, ValidatorHealth::Unreachable);
            entry.probe_at = Duration::MAX;
        }
        (self.healthy_indexes).retain(|&index| is_active[usize::from(index)]);
    }

    /// Records the excess lateness of a copy that was sent at `sent_at`.
    pub fn record_sample(
        &mut self,
        index: NodeIndex,
        sample: f32,
        sent_at: Duration,
        now: Duration,
    ) {
        let entry = &mut self.entries[usize::from(index)];
        let elapsed = now.saturating_sub(std::mem::replace(&mut entry.sampled_at, now));
        let decay = (elapsed.div_duration_f32(WINDOW_DURATION)).min(1.0 / WINDOW_SAMPLE_COUNT);
        entry.weight = entry.weight * (1.0 - decay) + 1.0;
        let is_sent_before_probe = sent_at + entry.probe_interval < entry.probe_at;
        let is_probe = entry.probed_at.take_if(|time| *time <= sent_at).is_some();
        if is_probe && sample >= LOSS_SCORE {
            // A partial censor would otherwise soon pass enough probes by chance.
            entry.probe_at = now + (4 * entry.probe_interval).min(MAX_PROBE_INTERVAL);
        }
        let weight = match entry.health {
            ValidatorHealth::Healthy => entry.weight,
            // Probes are rare, so each replaces half of the score.
            _ if is_probe => 2.0,
            // Other copies can only add to it, since nobody notices when a spare one is dropped.
            _ if sample > entry.score && is_sent_before_probe => entry.weight,
            _ if sample > entry.score => 2.0,
            _ => return,
        };
        entry.score += (sample.min(LOSS_SCORE) - entry.score) / weight;
        if self.ranked_at_ms != now.as_millis() || sample >= LOSS_SCORE {
            self.rank_validators(now);
        }
    }

    pub fn record_loss(
        &mut self,
        index: NodeIndex,
        stage: Stage,
        sent_at: Duration,
        now: Duration,
    ) {
        if stage == Stage::Settlement {
            return self.record_sample(index, LOOKUP_SCORE, sent_at, now);
        }
        self.entries[usize::from(index)].last_loss_at = now;
        self.record_sample(index, LOSS_SCORE, sent_at, now);
    }

    /// Raises the score on evidence that needs no average.
    pub fn raise_score(&mut self, index: NodeIndex, score: f32, now: Duration) {
        let entry = &mut self.entries[usize::from(index)];
        entry.score = entry.score.max(score.min(LOSS_SCORE));
        self.rank_validators(now);
    }

    pub fn set_reachable(&mut self, index: NodeIndex, is_reachable: bool, now: Duration) {
        let entry = &mut self.entries[usize::from(index)];
        if !is_reachable {
            if entry.health != ValidatorHealth::Unreachable {
                entry.unreachable_since = now;
            }
            entry.demote_validator(ValidatorHealth::Unreachable, now);
        } else if entry.health == ValidatorHealth::Unreachable && entry.is_active {
            entry.health = ValidatorHealth::Suspect;
        } else {
            return;
        }
        self.rank_validators(now);
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.earliest_probe_at <= now
    }

    pub fn take_due_probe(&mut self, now: Duration) -> Option<NodeIndex> {
        if !self.is_probe_due(now) {
            return None;
        }
        let (index, entry) = (0..)
            .zip(&mut self.entries)
            .filter(|(_, entry)| entry.health != ValidatorHealth::Healthy)
            .min_by_key(|(_, entry)| entry.probe_at)?;
        (entry.probed_at, entry.probe_at) = (Some(now), now + entry.probe_interval);
        self.update_earliest_probe();
        Some(index)
    }

    fn update_earliest_probe(&mut self) {
        let demoted =
            (self.entries.iter()).filter(|entry| entry.health != ValidatorHealth::Healthy);
        self.earliest_probe_at =
            (demoted.map(|entry| entry.probe_at).min()).unwrap_or(Duration::MAX);
    }

    /// Returns the median, bounded by [`MAX_MEDIAN_EXCESS`], and the lower quartile.
    fn find_reference(&self, get_score: impl Fn(&Entry) -> f32) -> (f32, f32) {
        let mut scores: Vec<_> = (self.entries.iter().filter(|entry| entry.is_active))
            .map(|entry| match entry.health {
                ValidatorHealth::Unreachable => f32::INFINITY,
                _ if entry.is_censor => f32::INFINITY,
                _ => get_score(entry),
            })
            .collect();
        scores.sort_unstable_by(f32::total_cmp);
        let quartile = scores[scores.len() / 4];
        (
            scores[scores.len() / 2].min(quartile + MAX_MEDIAN_EXCESS),
            quartile,
        )
    }

    /// Decays the skip histories, and compares each with the median of the reachable validators.
    fn mark_censors(&mut self, now: Duration) {
        let factor = SkipHistory::compute_decay_factor(now.saturating_sub(self.skips_decayed_at));
        self.skips_decayed_at = self.skips_decayed_at.max(now);
        let mut fractions = Vec::with_capacity(self.entries.len());
        for entry in &mut self.entries {
            entry.skips.apply_decay(factor);
            if entry.health != ValidatorHealth::Unreachable {
                fractions.push(entry.skips.get_skipped_fraction());
            }
        }
        fractions.sort_unstable_by(f64::total_cmp);
        let median_fraction = fractions.get(fractions.len() / 2).copied().unwrap_or(0.0);
        for entry in &mut self.entries {
            let min_count = DEMOTION_SKIP_COUNT / if entry.is_censor { 2.0 } else { 1.0 };
            entry.is_censor = entry.skips.count_excess_skips(median_fraction) >= min_count;
        }
    }

    fn rank_validators(&mut self, now: Duration) {
        self.mark_censors(now);
        self.ranked_at_ms = now.as_millis();
        let (reference, quartile) = self.find_reference(|entry| entry.score);
        self.noise_level = get_noise_level(quartile);
        let promotion_score = reference + self.noise_level / 4.0;
        // A validator that refuses is no reason to leave another, however good its score.
        let (reference, _) = self.find_reference(|entry| match entry.has_refused_recently(now) {
            true => entry.score.max(MAX_MEDIAN_EXCESS),
            false => entry.score,
        });
        let demotion_score = reference + self.noise_level;
        self.healthy_indexes.clear();
        for (index, entry) in (0..).zip(&mut self.entries) {
            match entry.health {
                ValidatorHealth::Healthy if entry.score > demotion_score || entry.is_censor => {
                    entry.demote_validator(ValidatorHealth::Suspect, now);
                }
                ValidatorHealth::Suspect if entry.score <= promotion_score && !entry.is_censor => {
                    entry.health = ValidatorHealth::Healthy;
                    (entry.weight, entry.promoted_at) = (INITIAL_WEIGHT, Some(now));
                }
                _ => {}
            }
            if entry.health == ValidatorHealth::Healthy {
                self.healthy_indexes.push(index);
            }
        }
        self.update_earliest_probe();
    }
}

//! The leader's selection of the voter set (L1). No safety property depends on it.
//!
//! A round with the voter set Q needs the fast votes of t members, and each member that does not vote raises t by a
//! half. So the leader names the *responsive* validators: those that take part, have echoed a recent round and are not
//! excluded. It uses all voters while nearly all are responsive, and adds the best of the others if fewer than q are.
//!
//! | Cause | The member is excluded for |
//! |---|---|
//! | An uncertified round lacks its fast vote h after q echoes | 1 s |
//! | The same after Δ | 32Δ, then 256Δ, then 2,048Δ |
//! | The member has proven itself faulty, for example by an invalid fast vote | 2,048Δ |
//!
//! The first exclusion does not grow. If it did, noise could exclude all spare members, and a set without those would
//! be overdue more often.

use std::time::Duration;

use vatrena_types::{Committee, ValidatorIndex, ValidatorSet, VoteSetting};

use crate::vote_certificate::{get_fast_quorum, get_fast_threshold};

/// A validator is responsive only if it has echoed one of this many rounds below the lowest uncertified one.
const ECHO_HISTORY_ROUNDS: u64 = 8;
/// The least time between two changes that only add or remove spare members, since each costs the wait of L4.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(1);
const SHORT_EXCLUSION: Duration = Duration::from_secs(1);
const MIN_PENALTY_DELTAS: u32 = 32;
const PENALTY_FACTOR: u32 = 8;
/// A penalty is also forgotten this many Δ after its end.
const MAX_PENALTY_DELTAS: u32 = 2_048;

#[derive(Debug, Clone, Copy, Default)]
struct VoterRecord {
    echoed_round: u64,
    excluded_until: Duration,
    /// The length and the end of the last long exclusion.
    penalty: Duration,
    penalized_until: Duration,
    /// Whether no fast vote has arrived since that exclusion began.
    is_withholding: bool,
}

/// Orders the validators from the most to the least likely to cast a prompt fast vote. The default is responsive.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Risk {
    is_unavailable: bool,
    is_withholding: bool,
    remaining_exclusion: Duration,
}

#[derive(Debug)]
pub(crate) struct VoterSelector {
    records: Vec<VoterRecord>,
    /// The last selection, and since when it has been that.
    current: Option<(ValidatorSet, Duration)>,
}

impl VoterSelector {
    pub fn new(validator_count: usize) -> Self {
        Self {
            records: vec![VoterRecord::default(); validator_count],
            current: None,
        }
    }

    pub fn record_echo(&mut self, sender: ValidatorIndex, round: u64, has_fast_vote: bool) {
        let record = &mut self.records[sender];
        record.echoed_round = record.echoed_round.max(round);
        record.is_withholding &= !has_fast_vote;
    }

    /// Excludes the `members` whose fast votes have delayed a round by h.
    pub fn exclude_members(&mut self, members: ValidatorSet, now: Duration) {
        for member in members.iter() {
            let record = &mut self.records[member];
            record.excluded_until = record.excluded_until.max(now + SHORT_EXCLUSION);
        }
    }

    /// Excludes the `members` whose fast votes have delayed a round by Δ.
    pub fn penalize_members(&mut self, members: ValidatorSet, delta: Duration, now: Duration) {
        let [min_penalty, max_penalty] =
            [MIN_PENALTY_DELTAS, MAX_PENALTY_DELTAS].map(|count| count * delta);
        for member in members.iter() {
            let record = &mut self.records[member];
            if now >= record.penalized_until + max_penalty {
                record.penalty = min_penalty;
            } else if now >= record.penalized_until {
                // During a penalty, the rounds that were under way at its start fail for the same cause.
                record.penalty = (PENALTY_FACTOR * record.penalty).clamp(min_penalty, max_penalty);
            }
            record.penalized_until = now + record.penalty;
            record.excluded_until = record.excluded_until.max(record.penalized_until);
            record.is_withholding = true;
        }
    }

    /// Excludes a validator that has sent a provably invalid message. Its invalid fast votes are not missing.
    pub fn penalize_offender(&mut self, offender: ValidatorIndex, delta: Duration, now: Duration) {
        let record = &mut self.records[offender];
        (record.penalty, record.penalized_until) = (MAX_PENALTY_DELTAS * delta, now);
        self.penalize_members(ValidatorSet::from_iter([offender]), delta, now);
    }

    /// Returns the setting of a later round. `participants` includes the leader.
    pub fn select_setting(
        &mut self,
        committee: &Committee,
        participants: ValidatorSet,
        uncertified_round: u64,
        now: Duration,
    ) -> VoteSetting {
        let compute_risk = |voter: ValidatorIndex| {
            let record = &self.records[voter];
            let remaining_exclusion = record.excluded_until.saturating_sub(now);
            Risk {
                is_unavailable: !participants.contains(voter)
                    || record.echoed_round + ECHO_HISTORY_ROUNDS < uncertified_round,
                is_withholding: record.is_withholding && !remaining_exclusion.is_zero(),
                remaining_exclusion,
            }
        };
        let voters = committee.get_voters();
        let ranking = Ranking::new(
            committee,
            voters.iter().map(|voter| (compute_risk(voter), voter)),
        );
        let best = ranking.select_members();
        let retained = self.current.filter(|&(current, selected_at)| {
            ranking.find_deciding_risk(current) <= ranking.find_deciding_risk(best)
                && (now < selected_at + MIN_CHANGE_INTERVAL
                    || ranking.are_equivalent(current, best))
        });
        match self.current.insert(retained.unwrap_or((best, now))).0 {
            members if members == voters => VoteSetting::Wide,
            members => VoteSetting::VoterSet(members),
        }
    }
}

/// All voters, in ascending order of risk.
struct Ranking<'a> {
    committee: &'a Committee,
    voters: Vec<(Risk, ValidatorIndex)>,
    responsive: ValidatorSet,
}

impl<'a> Ranking<'a> {
    fn new(committee: &'a Committee, voters: impl Iterator<Item = (Risk, ValidatorIndex)>) -> Self {
        let mut voters = Vec::from_iter(voters);
        voters.sort_unstable();
        let responsive = voters.iter().filter(|(risk, _)| *risk == Risk::default());
        Self {
            committee,
            responsive: responsive.map(|(_, voter)| *voter).collect(),
            voters,
        }
    }

    fn select_members(&self) -> ValidatorSet {
        let (voter_count, committee) = (self.voters.len(), self.committee);
        let spare_count = voter_count - get_fast_quorum(committee);
        let mut member_count = self.responsive.len().max(committee.get_quorum());
        if member_count + spare_count / 2 >= voter_count {
            member_count = voter_count;
        } else if get_fast_threshold(committee, member_count + 1)
            == get_fast_threshold(committee, member_count)
        {
            member_count += 1;
        }
        let members = self.voters.iter().take(member_count);
        members.map(|(_, voter)| *voter).collect()
    }

    /// Returns the risk of the member whose fast vote is expected to complete a certificate of `members`.
    fn find_deciding_risk(&self, members: ValidatorSet) -> Option<Risk> {
        let threshold = get_fast_threshold(self.committee, members.len());
        let mut ranked = (self.voters.iter()).filter(|(_, voter)| members.contains(*voter));
        ranked.nth(threshold - 1).map(|(risk, _)| *risk)
    }

    /// Returns whether two sets differ only in which unresponsive validators they have.
    fn are_equivalent(&self, first: ValidatorSet, second: ValidatorSet) -> bool {
        first.len() == second.len()
            && first.intersect(&self.responsive) == second.intersect(&self.responsive)
    }
}

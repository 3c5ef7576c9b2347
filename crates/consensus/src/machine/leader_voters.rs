//! The leader times the fast votes of its uncertified rounds, and reports the members that delay one to the
//! [`VoterSelector`] (L1).

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{ValidatorIndex, VoteSetting};

use super::Consensus;
use crate::{config::list_fast_voters, voter_selector::VoterSelector};

/// By how much a round has been found overdue.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Delay {
    None,
    Hop,
    Delta,
}

#[derive(Debug)]
struct MonitoredRound {
    setting: VoteSetting,
    /// The arrival of the q-th echo. Before it, no other voter set could have certified the round.
    echoed_at: Option<Duration>,
    delay: Delay,
}

#[derive(Debug)]
pub(super) struct VoterMonitor {
    pub selector: VoterSelector,
    rounds: BTreeMap<u64, MonitoredRound>,
    /// The setting of the lowest uncertified round, and since when that round has had this setting. Until then, its
    /// members waited for a confirmed parent (L4).
    current_setting: Option<(VoteSetting, Duration)>,
}

impl VoterMonitor {
    pub fn new(validator_count: usize) -> Self {
        Self {
            selector: VoterSelector::new(validator_count),
            rounds: BTreeMap::new(),
            current_setting: None,
        }
    }

    /// Round 0 is not timed, since it also waits for the slowest activation.
    pub fn add_round(&mut self, round: u64, setting: VoteSetting) {
        if round > 0 {
            let state = MonitoredRound {
                setting,
                echoed_at: None,
                delay: Delay::None,
            };
            self.rounds.insert(round, state);
        }
    }

    pub fn record_echo(
        &mut self,
        sender: ValidatorIndex,
        round: u64,
        has_fast_vote: bool,
        has_quorum: bool,
        now: Duration,
    ) {
        self.selector.record_echo(sender, round, has_fast_vote);
        if has_quorum && let Some(state) = self.rounds.get_mut(&round) {
            state.echoed_at.get_or_insert(now);
        }
    }
}

impl Consensus {
    /// Excludes the members whose fast votes the lowest uncertified round lacks, once it is overdue.
    pub(super) fn monitor_fast_votes(&mut self) {
        let (round, now) = (self.view.get_uncertified_round(), self.clock.now);
        let Some(leadership) = &mut self.view.leadership else {
            return;
        };
        let monitor = &mut leadership.voter_monitor;
        while let Some(entry) = monitor.rounds.first_entry()
            && *entry.key() < round
        {
            entry.remove();
        }
        let (Some(monitored), Some(state)) =
            (monitor.rounds.get_mut(&round), self.view.rounds.get(&round))
        else {
            return;
        };
        let setting = monitored.setting;
        monitor
            .current_setting
            .take_if(|(current, _)| *current != setting);
        let (_, ready_at) = *monitor.current_setting.get_or_insert((setting, now));
        let Some(start) = monitored.echoed_at.map(|echoed_at| echoed_at.max(ready_at)) else {
            return;
        };
        let start = start + self.clock.get_stalled_time(start);
        let list_missing_members = || {
            list_fast_voters(&self.committee, setting)
                .subtract(&state.votes.get_fast_voters(setting.get_voter_set()))
        };
        if monitored.delay == Delay::None && self.clock.has_expired(start + self.timeouts.hop) {
            monitored.delay = Delay::Hop;
            monitor
                .selector
                .exclude_members(list_missing_members(), now);
        }
        if monitored.delay == Delay::Hop && self.clock.has_expired(start + self.settings.delta) {
            monitored.delay = Delay::Delta;
            (monitor.selector).penalize_members(list_missing_members(), self.settings.delta, now);
        }
    }
}

//! The leader's choice between the wide and the narrow setting (C2), before protocol version 4.
//!
//! Wide costs no wait while three quarters echo, and 2Δ otherwise; narrow nearly always costs Δ. So
//! noise must not select narrow, and only evidence that wide keeps running into its wait does.

use std::time::Duration;

use vatrena_types::VoteSetting;

/// The first penalty is this many Δ. It doubles while wide fails at every return.
const MIN_PENALTY_DELTAS: u32 = 4;
const MAX_PENALTY_DELTAS: u32 = 256;
/// This many fast wide rounds in a row end the suspicion. Byzantine validators can allow a few, but
/// only by making them fast.
const FORGIVING_ROUND_COUNT: u32 = 4;

/// What the leader knows about a round when it is certified.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RoundOutcome {
    pub setting: VoteSetting,
    pub proposed_at: Duration,
    /// Whether the leader has as many echoes as the wide setting needs.
    pub has_wide_echoes: bool,
    /// How long the round would have taken in the narrow setting.
    pub narrow_duration: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct SettingSelector {
    /// Whether the last round waited and still lacked the echoes for wide.
    lacks_echoes: bool,
    /// Echoes may go to the leader alone, so slow wide rounds select narrow whatever the echoes.
    narrow_until: Duration,
    /// The penalty for the next failure. Zero unless the last one is recent.
    next_penalty: Duration,
    failed_at: Duration,
    narrow_certified_at: Duration,
    fast_round_count: u32,
}

impl SettingSelector {
    pub fn select_setting(&self, now: Duration) -> VoteSetting {
        if self.lacks_echoes || now < self.narrow_until {
            VoteSetting::Narrow
        } else {
            VoteSetting::Wide
        }
    }

    pub fn record_round(&mut self, round: RoundOutcome, delta: Duration, now: Duration) {
        if round.setting == VoteSetting::Narrow {
            self.lacks_echoes = !round.has_wide_echoes;
            self.narrow_certified_at = now;
            return;
        }
        // The first wide rounds wait for their narrow ancestors.
        let is_slow = now > round.proposed_at.max(self.narrow_certified_at) + round.narrow_duration;
        self.lacks_echoes = is_slow && !round.has_wide_echoes;
        // The rounds that were under way at a failure share its cause.
        if round.proposed_at < self.failed_at {
            return;
        }
        if is_slow {
            self.narrow_until = now + self.next_penalty;
            self.next_penalty = (2 * self.next_penalty)
                .clamp(MIN_PENALTY_DELTAS * delta, MAX_PENALTY_DELTAS * delta);
            self.failed_at = now;
            self.fast_round_count = 0;
        } else {
            self.fast_round_count = self.fast_round_count.saturating_add(1);
            if self.fast_round_count >= FORGIVING_ROUND_COUNT {
                self.next_penalty = Duration::ZERO;
            }
        }
    }
}

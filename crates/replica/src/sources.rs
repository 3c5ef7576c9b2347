//! The view that header sync and certification have of the bulk plane's table of sources.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use vatrena_flow::{Outcome, PeerScores};
use vatrena_types::PeerIndex;

use crate::routing::{BulkInput, PeerEvent};

/// Added to the round trips to give the time after which a further peer is asked. The upper bound limits what a
/// silent peer costs after this node's own pause.
const HEDGE_MARGINS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3);

/// A copy of the table. It is updated locally between the bulk plane's copies, which also correct any
/// connection event that a full queue has dropped.
#[derive(Debug)]
pub(crate) struct Sources {
    sources: Vec<bool>,
    scores: PeerScores,
    unreported_outcomes: Vec<BulkInput>,
    /// For each peer, how much longer than its round trip its last answer took.
    transfer_times: BTreeMap<PeerIndex, Duration>,
}

impl Sources {
    /// `sources` has, for each peer, whether it may be asked.
    pub fn new(sources: &[bool]) -> Self {
        Self {
            sources: sources.to_vec(),
            scores: PeerScores::new(sources),
            unreported_outcomes: Vec::new(),
            transfer_times: BTreeMap::new(),
        }
    }

    pub fn set_sources(&mut self, sources: &[bool]) {
        self.sources = sources.to_vec();
        self.scores.set_sources(sources);
    }

    pub fn get_scores(&self) -> &PeerScores {
        &self.scores
    }

    pub fn handle_event(&mut self, now: Duration, event: &PeerEvent) {
        match event {
            &PeerEvent::Connected(peer) => self.scores.set_connected(peer, true),
            &PeerEvent::Disconnected(peer) => self.scores.set_connected(peer, false),
            PeerEvent::Scores(scores, time) => {
                self.scores = scores.copy_for_origin(*time, now);
                // The copy may be of the previous epoch.
                self.scores.set_sources(&self.sources);
            }
            PeerEvent::Message(..) => {}
        }
    }

    pub fn record_outcome(&mut self, now: Duration, peer: PeerIndex, outcome: Outcome) {
        self.scores.record_outcome(now, peer, outcome);
        self.unreported_outcomes
            .push(BulkInput::Outcome(peer, outcome));
    }

    /// `time` is from a request until its answer.
    pub fn record_answer_time(&mut self, peer: PeerIndex, time: Duration) {
        let transfer_time = time.saturating_sub(self.scores.get_round_trip(peer));
        self.transfer_times.insert(peer, transfer_time);
    }

    /// Returns twice the median transfer time, within [`HEDGE_MARGINS`]. On a narrow link, an earlier hedge would
    /// fetch every range twice. A minority of the sources cannot raise it above the time of a correct one.
    pub fn get_hedge_margin(&self) -> Duration {
        let get_time = |peer| self.transfer_times.get(&peer).copied().unwrap_or_default();
        let mut times: Vec<_> = self.scores.iter_sources().map(get_time).collect();
        times.sort_unstable();
        let median = times.get(times.len().saturating_sub(1) / 2);
        (2 * median.copied().unwrap_or_default())
            .clamp(*HEDGE_MARGINS.start(), *HEDGE_MARGINS.end())
    }

    /// Returns the inputs that add this machine's experience to the bulk plane's table.
    pub fn drain_reports(&mut self) -> impl Iterator<Item = BulkInput> {
        self.unreported_outcomes.drain(..)
    }
}

//! The view that header sync and certification have of the bulk plane's table of sources.

use std::time::Duration;

use vatrena_flow::{Outcome, PeerScores};
use vatrena_types::PeerIndex;

use crate::routing::{BulkInput, PeerEvent};

/// A copy of the table. It is updated locally between the bulk plane's copies, which also correct any
/// connection event that a full queue has dropped.
#[derive(Debug)]
pub(crate) struct Sources {
    sources: Vec<bool>,
    scores: PeerScores,
    unreported_outcomes: Vec<BulkInput>,
}

impl Sources {
    /// `sources` has, for each peer, whether it may be asked.
    pub fn new(sources: &[bool]) -> Self {
        Self {
            sources: sources.to_vec(),
            scores: PeerScores::new(sources),
            unreported_outcomes: Vec::new(),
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

    /// Returns the inputs that add this machine's experience to the bulk plane's table.
    pub fn drain_reports(&mut self) -> impl Iterator<Item = BulkInput> {
        self.unreported_outcomes.drain(..)
    }
}

//! How long batches wait in the peers' send queues, which the round trips of the transport leave out.
//!
//! On a full link, pushes and answers arrive late. A node that then fetched them, or asked again, would
//! fill its link with duplicates. The answers to urgent requests measure that delay.

use std::{collections::BTreeMap, time::Duration};

use vatrena_flow::PeerScores;
use vatrena_types::PeerIndex;

use crate::{Ticket, budget::MAX_QUEUE_TIME};

/// A later answer is no sample. It is also the time constant with which an estimate falls.
const MAX_DELAY: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(crate) struct QueueDelays {
    /// By the serial of each urgent request without an answer, its source and when it was sent.
    unanswered: BTreeMap<u64, (PeerIndex, Duration)>,
    /// For each peer, the highest recent delay, and when it was measured.
    peaks: Vec<(Duration, Duration)>,
    /// Among the sources, so that Byzantine ones cannot raise it above the delay of a correct one.
    median: Duration,
}

impl QueueDelays {
    pub fn new(peer_count: usize) -> Self {
        Self {
            unanswered: BTreeMap::new(),
            peaks: vec![Default::default(); peer_count],
            median: Duration::ZERO,
        }
    }

    pub fn set_peer_count(&mut self, peer_count: usize) {
        self.peaks.resize(peer_count, Default::default());
    }

    pub fn record_request(&mut self, now: Duration, peer: PeerIndex, ticket: Ticket) {
        self.unanswered.insert(ticket.get_serial(), (peer, now));
    }

    /// Counts the first batch or the refusal for `ticket`, also after its timeout.
    pub fn record_answer(
        &mut self,
        now: Duration,
        peers: &PeerScores,
        peer: PeerIndex,
        ticket: Ticket,
    ) {
        let serial = ticket.get_serial();
        let mut requests =
            (self.unanswered).extract_if(serial..=serial, |_, request| request.0 == peer);
        if let Some((_, (_, sent_at))) = requests.next() {
            let delay =
                now.saturating_sub(sent_at + peers.get_round_trip(peer) + 2 * MAX_QUEUE_TIME);
            self.peaks[peer] = (delay.max(self.get_peak(now, peer)), now);
        }
    }

    fn get_peak(&self, now: Duration, peer: PeerIndex) -> Duration {
        let (delay, measured_at) = self.peaks[peer];
        delay.mul_f64((-now.saturating_sub(measured_at).div_duration_f64(MAX_DELAY)).exp())
    }

    pub fn update_median(&mut self, now: Duration, peers: &PeerScores) {
        while (self.unanswered.first_key_value())
            .is_some_and(|(_, request)| request.1 + MAX_DELAY < now)
        {
            self.unanswered.pop_first();
        }
        let mut delays: Vec<_> = (peers.iter_sources())
            .map(|peer| self.get_peak(now, peer))
            .collect();
        delays.sort_unstable();
        self.median = delays
            .get(delays.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or_default();
    }

    /// Returns how much later than without a queue a pushed batch may arrive.
    pub fn get_push_delay(&self) -> Duration {
        self.median * 3 / 2
    }

    /// Returns by how much the timeout of an urgent attempt is extended.
    pub fn get_timeout_extension(&self) -> Duration {
        self.median * 3
    }
}

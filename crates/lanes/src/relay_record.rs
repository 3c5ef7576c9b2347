//! How often each relay has failed each target of the own lane, by the targets' reports.
//!
//! Of a pair with failures, either one may be Byzantine. So the record is kept by pair, and a relay
//! is judged only for a given set of targets.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BatchId, PeerIndex, ValidatorIndex};

use crate::routing::Route;

/// A copy that its target has not reported within this time of its finality counts as delivered.
/// Before that, a target may not even know of the batch.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// In each interval of that length, a failure rate falls by this share, so that every relay is tried again.
const FAILURE_DECAY: f64 = 0.01;
/// The weight of the latest copy in a failure rate.
const FAILURE_SMOOTHING: f64 = 0.5;

#[derive(Debug)]
struct SentBatch {
    id: BatchId,
    finalized_at: Option<Duration>,
    relayed_routes: Vec<Route>,
}

#[derive(Debug)]
pub(crate) struct RelayRecord {
    /// By relay and target; `None` for a pair without an outcome.
    failure_rates: Vec<Vec<Option<f64>>>,
    /// The batches whose reports may still come.
    recent_batches: VecDeque<SentBatch>,
    next_decay: Duration,
}

impl RelayRecord {
    pub fn new(validator_count: usize) -> Self {
        Self {
            failure_rates: vec![vec![None; validator_count]; validator_count],
            recent_batches: VecDeque::new(),
            next_decay: Duration::ZERO,
        }
    }

    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.failure_rates.resize(validator_count, Vec::new());
        for rates in &mut self.failure_rates {
            rates.resize(validator_count, None);
        }
    }

    pub fn add_routes(&mut self, id: BatchId, routes: &[Route]) {
        let relayed_routes = routes.iter().filter(|route| !route.1.is_empty());
        self.recent_batches.push_back(SentBatch {
            id,
            finalized_at: None,
            relayed_routes: relayed_routes.cloned().collect(),
        });
    }

    /// Returns when the lowest recent batch above `height` was finalized.
    pub fn find_finality_time(&self, height: u64) -> Option<Duration> {
        let index = (self.recent_batches).partition_point(|batch| batch.id.height <= height);
        self.recent_batches.get(index)?.finalized_at
    }

    pub fn record_finality(&mut self, now: Duration, height: u64) {
        for batch in (self.recent_batches.iter_mut()).take_while(|batch| batch.id.height <= height)
        {
            batch.finalized_at.get_or_insert(now);
        }
        let is_old = |batch: &mut SentBatch| {
            (batch.finalized_at).is_some_and(|time| time + REPORT_TIMEOUT <= now)
        };
        while let Some(batch) = self.recent_batches.pop_front_if(is_old) {
            for (relay, targets) in batch.relayed_routes {
                (targets.into_iter())
                    .for_each(|target| self.record_outcome(relay.peer, target, 0.0));
            }
        }
        if now >= self.next_decay {
            self.next_decay = now + REPORT_TIMEOUT;
            (self.failure_rates.iter_mut().flatten().flatten())
                .for_each(|rate| *rate *= 1.0 - FAILURE_DECAY);
        }
    }

    /// Counts a batch that `target` had to fetch against the relay that was to deliver it, if any.
    pub fn record_miss(&mut self, target: ValidatorIndex, height: u64) {
        if let Ok(index) =
            (self.recent_batches).binary_search_by_key(&height, |batch| batch.id.height)
            && let Some((relay, targets)) = (self.recent_batches[index].relayed_routes.iter_mut())
                .find(|route| route.1.contains(&target))
        {
            targets.retain(|&other| other != target);
            let relay = relay.peer;
            self.record_outcome(relay, target, 1.0);
        }
    }

    /// Counts the copies of unfinalized batches that were routed through `relay` and are unacknowledged as
    /// failures, and returns them, oldest first. `acknowledged_heights` are by validator.
    pub fn take_lost_copies(
        &mut self,
        relay: PeerIndex,
        acknowledged_heights: &[u64],
    ) -> Vec<(ValidatorIndex, BatchId)> {
        let mut copies = Vec::new();
        for batch in (self.recent_batches.iter_mut()).filter(|batch| batch.finalized_at.is_none()) {
            let routes = (batch.relayed_routes).extract_if(.., |route| route.0.peer == relay);
            let targets = routes.flat_map(|route| route.1);
            let lacks_batch =
                |&target: &ValidatorIndex| acknowledged_heights[target] < batch.id.height;
            copies.extend(targets.filter(lacks_batch).map(|target| (target, batch.id)));
        }
        for &(target, _) in &copies {
            self.record_outcome(relay, target, 1.0);
        }
        copies
    }

    fn record_outcome(&mut self, relay: PeerIndex, target: ValidatorIndex, failure: f64) {
        let rate = self.failure_rates[relay][target].get_or_insert(0.0);
        *rate += FAILURE_SMOOTHING * (failure - *rate);
    }

    /// Returns how far `relay` can be relied on to deliver to `targets`, from 0 to 1.
    pub fn get_reliability(
        &self,
        relay: PeerIndex,
        targets: impl Iterator<Item = PeerIndex>,
    ) -> f64 {
        let rates = targets.filter_map(|target| self.failure_rates[relay][target]);
        let (sum, count) = rates.fold((0.0, 0.0), |(sum, count), rate| (sum + rate, count + 1.0));
        // Targets that it spares must not hide the ones that it fails.
        1.0 - f64::sqrt(sum / f64::max(count, 1.0))
    }

    /// Returns whether `relay` has failed `target` in one of their last two copies.
    pub fn has_failed(&self, relay: PeerIndex, target: PeerIndex) -> bool {
        self.failure_rates[relay][target] > Some(FAILURE_SMOOTHING / 4.0)
    }
}

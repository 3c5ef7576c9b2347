//! The batches between their arrival and the moment at which they are both verified and durable.

use std::collections::BTreeMap;

use vatrena_lanes::Input;
use vatrena_types::{BatchId, ValidatorSet};

use super::{BatchToken, Verdict};

struct InFlightBatch<L> {
    id: BatchId,
    charged_bytes: usize,
    stores_early: bool,
    verdict: Option<Verdict>,
    location: Option<L>,
}

pub(super) struct InFlightBatches<L> {
    batches: BTreeMap<BatchToken, InFlightBatch<L>>,
    next_token: u64,
    charged_bytes: usize,
    /// The lanes whose owners have signed an invalid transaction into a batch. Their batches are
    /// stored only after the verdict, so that they cannot fill the disk with what no block orders.
    byzantine_lanes: ValidatorSet,
}

impl<L: Copy> InFlightBatches<L> {
    pub fn new() -> Self {
        Self {
            batches: BTreeMap::new(),
            next_token: 0,
            charged_bytes: 0,
            byzantine_lanes: ValidatorSet::default(),
        }
    }

    /// Returns the size of the received batches that wait for a verdict or a sync.
    pub fn get_charged_bytes(&self) -> usize {
        self.charged_bytes
    }

    /// Returns the batch's token, and whether it may be stored before its verdict.
    pub fn add_received(&mut self, id: BatchId, size_bytes: usize) -> (BatchToken, bool) {
        let stores_early = !self.byzantine_lanes.contains(id.lane);
        let batch = InFlightBatch {
            id,
            charged_bytes: size_bytes,
            stores_early,
            verdict: None,
            location: None,
        };
        (self.insert_batch(batch), stores_early)
    }

    pub fn add_own(&mut self, id: BatchId) -> BatchToken {
        self.insert_batch(InFlightBatch {
            id,
            charged_bytes: 0,
            stores_early: true,
            verdict: Some(Verdict::Valid),
            location: None,
        })
    }

    /// Returns what the lanes machine must now learn, if anything.
    pub fn record_verdict(&mut self, token: BatchToken, verdict: Verdict) -> Option<Input<L>> {
        let batch = self.get_batch(token);
        batch.verdict = Some(verdict);
        let id = batch.id;
        if verdict == Verdict::InvalidTransaction {
            tracing::warn!(batch = ?id, "the owner of a lane signed a batch with an invalid transaction");
            self.byzantine_lanes.insert(id.lane);
        }
        let stored = self.finish_batch(token);
        if verdict == Verdict::Valid {
            stored
        } else {
            Some(Input::Invalid(id))
        }
    }

    /// Returns what the lanes machine must now learn, if anything.
    pub fn record_sync(&mut self, token: BatchToken, location: L) -> Option<Input<L>> {
        self.get_batch(token).location = Some(location);
        self.finish_batch(token)
    }

    fn insert_batch(&mut self, batch: InFlightBatch<L>) -> BatchToken {
        let token = BatchToken(self.next_token);
        self.next_token += 1;
        self.charged_bytes += batch.charged_bytes;
        self.batches.insert(token, batch);
        token
    }

    fn get_batch(&mut self, token: BatchToken) -> &mut InFlightBatch<L> {
        self.batches
            .get_mut(&token)
            .expect("the driver reports one verdict and at most one sync per token")
    }

    /// Forgets the batch if the driver has nothing more to report, and returns it if it is valid.
    fn finish_batch(&mut self, token: BatchToken) -> Option<Input<L>> {
        let &mut InFlightBatch {
            id,
            charged_bytes,
            stores_early,
            verdict,
            location,
        } = self.get_batch(token);
        let expects_sync = match verdict? {
            Verdict::Valid => true,
            Verdict::InvalidTransaction => stores_early,
            Verdict::Malformed => false,
        };
        if expects_sync && location.is_none() {
            return None;
        }
        self.batches.remove(&token);
        self.charged_bytes -= charged_bytes;
        location
            .filter(|_| verdict == Some(Verdict::Valid))
            .map(|location| Input::Stored(id, location))
    }
}

//! The end of this validator's lane, to which the client API appends.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatrena_lanes::{OWN_LANE_QUOTA_BYTES, get_quota_charge};
use vatrena_types::{Batch, BatchId, Transaction};

use super::BulkInput;
use crate::{context::Context, stages::Stage};

/// The size at which a batch should be sealed before its interval ends. A batch is sent or relayed
/// as a whole, so larger ones cause bursts on the uplink.
pub const TARGET_BATCH_BYTES: usize = 128 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    #[error("the validator has not found the tip of its lane yet")]
    NotReady,
    #[error("the validator's lane has reached its quota of unfinalized data")]
    LaneFull,
}

/// The own batches that are not finalized yet.
#[derive(Debug, Clone, Copy, Default)]
pub struct LaneBacklog {
    pub charged_bytes: usize,
    pub oldest_age: Duration,
}

struct UnfinalizedBatch {
    height: u64,
    charged_bytes: usize,
    sealed_at: Instant,
    disseminated_at: Option<Instant>,
}

#[derive(Default)]
struct Backlog {
    batches: VecDeque<UnfinalizedBatch>,
    charged_bytes: usize,
}

#[derive(Default)]
pub struct OwnLane {
    /// `None` until start-up has found the tip. Held while a batch is sealed.
    tip: Mutex<Option<BatchId>>,
    backlog: Mutex<Backlog>,
}

impl OwnLane {
    /// Seals `transactions` as the next batch, and starts to store and disseminate it.
    ///
    /// The caller has verified their network and signatures, and they fit [`Batch::MAX_BODY_BYTES`].
    pub fn append_batch(
        &self,
        context: &Context,
        transactions: Vec<Transaction>,
    ) -> Result<Arc<Batch>, AppendError> {
        let mut tip = self.tip.lock();
        let (Some(parent), Some(signer)) = (*tip, &context.signer) else {
            return Err(AppendError::NotReady);
        };
        if self.backlog.lock().charged_bytes >= OWN_LANE_QUOTA_BYTES {
            return Err(AppendError::LaneFull);
        }
        let batch = Arc::new(Batch::seal_transactions(
            signer,
            parent.height + 1,
            parent.digest,
            transactions,
        ));
        let mut backlog = self.backlog.lock();
        let input = BulkInput::OwnBatch(batch.clone());
        context
            .queues
            .bulk
            .try_push(input, batch.get_memory_bytes())
            .map_err(|_| AppendError::LaneFull)?;
        let charged_bytes = get_quota_charge(batch.get_header());
        backlog.charged_bytes += charged_bytes;
        backlog.batches.push_back(UnfinalizedBatch {
            height: parent.height + 1,
            charged_bytes,
            sealed_at: Instant::now(),
            disseminated_at: None,
        });
        *tip = Some(batch.get_id());
        Ok(batch)
    }

    pub fn is_ready(&self) -> bool {
        self.tip.lock().is_some()
    }

    pub fn get_backlog(&self) -> LaneBacklog {
        let backlog = self.backlog.lock();
        let oldest_age = backlog
            .batches
            .front()
            .map_or(Duration::ZERO, |batch| batch.sealed_at.elapsed());
        LaneBacklog {
            charged_bytes: backlog.charged_bytes,
            oldest_age,
        }
    }

    /// Continues the lane from `new_tip`, unless it is already as long.
    pub(super) fn raise_tip(&self, new_tip: BatchId) {
        let mut tip = self.tip.lock();
        if tip.is_none_or(|tip| tip.height < new_tip.height) {
            *tip = Some(new_tip);
        }
    }

    /// Notes that a quorum has acknowledged the batches up to `height`.
    pub(super) fn mark_disseminated(&self, context: &Context, height: u64) {
        let (mut backlog, now) = (self.backlog.lock(), Instant::now());
        let batches = backlog
            .batches
            .iter_mut()
            .take_while(|batch| batch.height <= height);
        for batch in batches.filter(|batch| batch.disseminated_at.is_none()) {
            batch.disseminated_at = Some(now);
            context
                .status
                .stages
                .record_latency(Stage::Dissemination, now - batch.sealed_at);
        }
    }

    pub(super) fn release_finalized(&self, context: &Context, finalized_height: u64) {
        let mut backlog = self.backlog.lock();
        while let Some(batch) = backlog
            .batches
            .pop_front_if(|batch| batch.height <= finalized_height)
        {
            backlog.charged_bytes -= batch.charged_bytes;
            if let Some(disseminated_at) = batch.disseminated_at {
                context
                    .status
                    .stages
                    .record_latency(Stage::Ordering, disseminated_at.elapsed());
            }
        }
    }
}

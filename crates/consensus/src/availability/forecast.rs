//! Predicts when a quorum will hold each own batch, so that its owner can announce it early (A1).

use std::{collections::VecDeque, time::Duration};

use vatrena_types::BatchId;

/// The prediction is the median of this many batches, which a burst of slow ones does not move for long.
const SAMPLE_COUNT: usize = 15;
/// Beyond this many batches without a quorum, further ones are only announced the ordinary way.
const MAX_TRACKED_BATCHES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct QuorumForecast {
    /// The own batches that no quorum has acknowledged, and since when their owner holds them.
    batches: VecDeque<(BatchId, Duration)>,
    /// The batches that are to be announced early, and when.
    schedule: VecDeque<(BatchId, Duration)>,
    /// The latest times from holding a batch to its q-th acknowledgement.
    samples: VecDeque<Duration>,
}

impl QuorumForecast {
    /// Schedules the early announcement of `batch` for `lead_time` before its predicted quorum.
    pub fn record_batch(&mut self, batch: BatchId, lead_time: Duration, now: Duration) {
        if self.batches.len() == MAX_TRACKED_BATCHES {
            return;
        }
        self.batches.push_back((batch, now));
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_unstable();
        if let Some(median) = samples.get(samples.len() / 2) {
            self.schedule
                .push_back((batch, now + median.saturating_sub(lead_time)));
        }
    }

    /// Notes that a quorum has acknowledged the lane up to `height`.
    pub fn record_quorum(&mut self, height: u64, now: Duration) {
        for (_, held_at) in self
            .batches
            .iter()
            .filter(|(batch, _)| batch.height <= height)
        {
            self.samples.truncate(SAMPLE_COUNT - 1);
            self.samples.push_front(now - *held_at);
        }
        self.batches.retain(|(batch, _)| batch.height > height);
        self.schedule.retain(|(batch, _)| batch.height > height);
    }

    /// Removes the next scheduled batch if `is_due` holds for its time.
    pub fn take_due_batch(&mut self, is_due: impl FnOnce(Duration) -> bool) -> Option<BatchId> {
        self.schedule
            .pop_front_if(|(_, due_at)| is_due(*due_at))
            .map(|(batch, _)| batch)
    }
}

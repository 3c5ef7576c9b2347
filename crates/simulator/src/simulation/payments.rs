//! P9: every payment that an honest validator accepts commits and settles in time, whatever the
//! Byzantine validators do. A batch stands for its payments.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BlockHeader, ValidatorIndex};

use super::{Failure, World, host::HostIndex};

/// Under one leader, a payment commits within this many Δ and block intervals of its quorum of
/// acknowledgements, or the leader is replaced: a complaint, its two timeouts, and a view change.
const TERM_DELTAS: u32 = 36;
const TERM_INTERVALS: u32 = 3;
/// C6: a term doubles after every f plus this many views in a row without a commit.
const FAILED_HONEST_VIEWS_PER_DOUBLING: usize = 8;
const MAX_DOUBLINGS: usize = 6;
/// The bulk messages on the way to a commit: the batch, a relay, and a fetch after a lost relay.
const COMMIT_BULK_DELAYS: u32 = 6;
/// The further ones on the way to a settlement: fetches of other lanes' batches, and of signatures.
const SETTLEMENT_BULK_DELAYS: u32 = 12;
/// The fixed timeouts with which the bulk protocols give up on a relay or a source.
const BULK_RETRY_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PaymentStage {
    /// The validator that accepted the payment has finalized its block.
    Commit,
    /// That validator has a certificate of the block's results.
    Settlement,
}

/// The longest times from sealing, among the payments that no fault of an honest validator delayed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PaymentDelays {
    pub commit: Duration,
    pub settlement: Duration,
}

#[derive(Clone, Copy)]
struct PendingBatch {
    height: u64,
    sealed_at: Duration,
}

struct ViewChange {
    time: Duration,
    /// The views in a row, up to the one that ended, in which an honest validator finalized nothing.
    failed_view_count: usize,
}

pub(super) struct Payments {
    /// By stage and lane, oldest first.
    pending: [Vec<VecDeque<PendingBatch>>; 2],
    /// Oldest first.
    view_changes: Vec<ViewChange>,
    /// Since when every honest validator has been correct and up to date.
    pub undisturbed_since: Option<Duration>,
    pub max_delays: PaymentDelays,
}

impl Payments {
    pub fn new(validator_count: usize) -> Self {
        Self {
            pending: [(); 2].map(|()| vec![VecDeque::new(); validator_count]),
            view_changes: Vec::new(),
            undisturbed_since: None,
            max_delays: PaymentDelays::default(),
        }
    }

    pub fn record_batch(&mut self, lane: HostIndex, height: u64, sealed_at: Duration) {
        for lanes in &mut self.pending {
            lanes[lane].push_back(PendingBatch { height, sealed_at });
        }
    }

    /// The clients of a validator that stops submit their payments elsewhere.
    pub fn forget_lane(&mut self, lane: HostIndex) {
        self.pending
            .iter_mut()
            .for_each(|lanes| lanes[lane].clear());
    }

    pub fn record_view_change(&mut self, time: Duration, has_committed: bool) {
        let previous = self.view_changes.last();
        let failed_view_count = match has_committed {
            true => 0,
            false => 1 + previous.map_or(0, |change| change.failed_view_count),
        };
        self.view_changes.push(ViewChange {
            time,
            failed_view_count,
        });
    }

    /// Notes that the owner of `lane` has reached `stage` for `header`.
    pub fn record_block(
        &mut self,
        stage: PaymentStage,
        lane: HostIndex,
        header: &BlockHeader,
        now: Duration,
    ) {
        let max_delay = match stage {
            PaymentStage::Commit => &mut self.max_delays.commit,
            PaymentStage::Settlement => &mut self.max_delays.settlement,
        };
        let pending = &mut self.pending[stage as usize][lane];
        while let Some(batch) =
            pending.pop_front_if(|batch| batch.height <= header.lanes[lane].height)
        {
            if self
                .undisturbed_since
                .is_some_and(|time| time <= batch.sealed_at)
            {
                *max_delay = (now - batch.sealed_at).max(*max_delay);
            }
        }
    }
}

impl World {
    /// Returns the time that `stage` may take for a payment that has waited since `start`.
    fn get_payment_bound(&self, stage: PaymentStage, start: Duration) -> Duration {
        let scenario = &self.scenario;
        let view_changes = &self.payments.view_changes;
        let (earlier, later) =
            view_changes.split_at(view_changes.partition_point(|change| change.time < start));
        let failed_view_count = earlier.last().map_or(0, |change| change.failed_view_count);
        let views_per_doubling =
            self.committee.get_fault_limit() + FAILED_HONEST_VIEWS_PER_DOUBLING;
        let term_count: u32 = (0..=later.len().min(self.byzantine.len() + 1))
            .map(|index| 1 << ((failed_view_count + index) / views_per_doubling).min(MAX_DOUBLINGS))
            .sum();
        let block_interval = Duration::from_millis(scenario.parameters.block_interval_ms);
        let bulk_delay = scenario.max_bulk_delay + scenario.slow_link_delay;
        let bulk_time = match stage {
            PaymentStage::Commit => COMMIT_BULK_DELAYS * bulk_delay + BULK_RETRY_TIME,
            PaymentStage::Settlement => {
                (COMMIT_BULK_DELAYS + SETTLEMENT_BULK_DELAYS) * bulk_delay + 2 * BULK_RETRY_TIME
            }
        };
        term_count * (TERM_DELTAS * self.delta + TERM_INTERVALS * block_interval) + bulk_time
    }

    pub fn check_payment_deadlines(&mut self) {
        // A link that carries less than the load has no bound but that of the recovery check.
        let Some(undisturbed_since) = self
            .payments
            .undisturbed_since
            .filter(|_| !self.scenario.has_narrow_links())
        else {
            return;
        };
        for stage in [PaymentStage::Commit, PaymentStage::Settlement] {
            let lanes = self.payments.pending[stage as usize].iter().zip(0..);
            let oldest = lanes
                .filter_map(|(pending, lane)| Some((*pending.front()?, lane)))
                .min_by_key(|(batch, _)| batch.sealed_at);
            let Some((batch, lane)) = oldest else {
                continue;
            };
            let start = batch.sealed_at.max(undisturbed_since);
            let bound = self.get_payment_bound(stage, start);
            if self.now > start + bound {
                let height = batch.height;
                self.report_failure(Failure::LatePayment {
                    stage,
                    lane: ValidatorIndex(lane),
                    height,
                    bound,
                });
            }
        }
    }
}

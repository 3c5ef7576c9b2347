//! P9: every payment that an honest validator accepts commits and settles in time, whatever the
//! Byzantine validators do. A batch stands for its payments.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BatchId, BlockHeader, ValidatorIndex};

use super::{Failure, World, clock::get_true_wall_ms, host::HostIndex};

// The values of "Reasons to blame" in `docs/protocol.md`. They are repeated here, so that a change to
// the timeouts in the code fails the check.

const COMPLAINT_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_DOUBLING_TERMS: usize = 8;
const IGNORED_TERMS: usize = 4;
const MAX_DOUBLINGS: usize = 7;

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

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchCommit {
    pub lane: ValidatorIndex,
    pub sealed_at: Duration,
    /// Until the lane's owner finalized the batch.
    pub delay: Duration,
    /// Until the last honest validator that held the batch by then did so.
    pub holding_delay: Duration,
    /// Until the timestamp of its block.
    pub proposal_delay: Duration,
}

#[derive(Clone, Copy)]
struct PendingBatch {
    height: u64,
    sealed_at: Duration,
    /// How many honest validators hold the batch, and since when.
    holder_count: usize,
    held_at: Duration,
}

pub(super) struct Payments {
    /// By stage and lane, oldest first.
    pending: [Vec<VecDeque<PendingBatch>>; 2],
    pub term_starts: Vec<Duration>,
    pub commits: Vec<BatchCommit>,
    /// Since when every honest validator has been correct and up to date.
    pub undisturbed_since: Option<Duration>,
    pub max_delays: PaymentDelays,
}

impl Payments {
    pub fn new(validator_count: usize) -> Self {
        Self {
            pending: [(); 2].map(|()| vec![VecDeque::new(); validator_count]),
            term_starts: Vec::new(),
            commits: Vec::new(),
            undisturbed_since: None,
            max_delays: PaymentDelays::default(),
        }
    }

    pub fn record_batch(&mut self, lane: HostIndex, height: u64, sealed_at: Duration) {
        for lanes in &mut self.pending {
            lanes[lane].push_back(PendingBatch {
                height,
                sealed_at,
                holder_count: 0,
                held_at: sealed_at,
            });
        }
    }

    /// The clients of a validator that stops submit their payments elsewhere.
    pub fn forget_lane(&mut self, lane: HostIndex) {
        self.pending
            .iter_mut()
            .for_each(|lanes| lanes[lane].clear());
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
            if stage == PaymentStage::Commit {
                self.commits.push(BatchCommit {
                    lane: ValidatorIndex::from_usize(lane),
                    sealed_at: batch.sealed_at,
                    delay: now - batch.sealed_at,
                    holding_delay: batch.held_at - batch.sealed_at,
                    proposal_delay: Duration::from_millis(
                        (header.timestamp_ms).saturating_sub(get_true_wall_ms(batch.sealed_at)),
                    ),
                });
            }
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
    pub fn record_held_batch(&mut self, host: HostIndex, id: BatchId) {
        let pending = &mut self.payments.pending[PaymentStage::Commit as usize][id.lane];
        if !self.hosts[host].is_byzantine
            && let Some(batch) = pending.iter_mut().find(|batch| batch.height == id.height)
        {
            batch.holder_count += 1;
            batch.held_at = self.now;
        }
    }

    /// Returns the two parts of Theorem 5's bound after `term_count` replacements: for the term in which
    /// a batch is held, and for each later one.
    fn get_term_bounds(&self, term_count: usize) -> [Duration; 2] {
        let (scenario, delta) = (&self.scenario, self.delta);
        let doublings = term_count
            .saturating_sub(IGNORED_TERMS)
            .min(8 * MAX_DOUBLINGS) as f64
            / 8.0;
        let limit_factor = term_count
            .checked_sub(self.committee.get_fault_limit() + FIRST_DOUBLING_TERMS)
            .map_or(1, |excess| 1 << (1 + excess / 2).min(MAX_DOUBLINGS));
        let hop = (delta * 2 / 5)
            .mul_f64(doublings.exp2())
            .min(delta * limit_factor)
            .max(delta.min(2 * scenario.get_max_probe_delay()));
        let interval = Duration::from_millis(scenario.parameters.block_interval_ms);
        let sync = scenario.max_sync_latency;
        let commit = interval + 6 * hop + 2 * delta;
        let complaint = (interval + hop).max(COMPLAINT_INTERVAL) + 4 * hop;
        let first = complaint + commit + 10 * delta + hop;
        // Waits are 1/64 longer than stated, and clocks drift by as much.
        [first, 3 * hop + 2 * delta + sync + first].map(|bound| bound + bound / 32)
    }

    /// Returns the bound on the current term if the hop allowance may exceed Δ by now.
    pub fn get_backed_off_term_bound(&self) -> Option<Duration> {
        let term_count = self.payments.term_starts.len();
        (term_count >= FIRST_DOUBLING_TERMS + self.committee.get_fault_limit())
            .then(|| self.get_term_bounds(term_count)[1])
    }

    /// Returns when `batch` must have reached `stage`.
    fn get_payment_deadline(
        &self,
        stage: PaymentStage,
        batch: PendingBatch,
        undisturbed_since: Duration,
    ) -> Duration {
        let scenario = &self.scenario;
        let bulk_delay = scenario.max_bulk_delay + scenario.slow_link_delay;
        let start = batch.sealed_at.max(undisturbed_since);
        let mut held_at = start + COMMIT_BULK_DELAYS * bulk_delay + BULK_RETRY_TIME;
        // A restarted validator reports its batches again, so the count is exact only without faults.
        if batch.holder_count == self.honest.len() && batch.sealed_at >= undisturbed_since {
            held_at = held_at.min(batch.held_at);
        }
        let term_starts = &self.payments.term_starts;

        let earlier_count = term_starts.partition_point(|time| *time <= held_at);
        // The term that is under way may be at its very beginning.
        let is_new = (term_starts[..earlier_count].last()).is_some_and(|time| {
            let [first, later] = self.get_term_bounds(earlier_count);
            held_at < *time + (later - first)
        });
        let bounds = (earlier_count..=term_starts.len())
            .map(|count| self.get_term_bounds(count)[usize::from(count > earlier_count || is_new)]);
        let settlement_time = match stage {
            PaymentStage::Commit => Duration::ZERO,
            PaymentStage::Settlement => SETTLEMENT_BULK_DELAYS * bulk_delay + BULK_RETRY_TIME,
        };
        held_at + bounds.sum::<Duration>() + settlement_time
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
            let deadline = self.get_payment_deadline(stage, batch, undisturbed_since);
            if self.now > deadline {
                let bound = deadline - batch.sealed_at.max(undisturbed_since);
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

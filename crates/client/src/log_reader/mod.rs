//! A verified, gap-free reader of the finalized log.
//!
//! The whole log is as much traffic as a validator sends to its peers, so one validator cannot serve
//! it beside them. Large blocks are therefore read in *stripes*, each from another node. A stripe's
//! source is replaced on its own when it fails, or lags behind the other stripes. If replacements do not
//! help, the reader's link is taken to be slow: it returns to one stripe, and then extends its timeouts.

mod block;
mod reservations;
mod source;
mod stream;

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::{Instant, timeout, timeout_at};
use vatrena_types::{Height, ValidatorIndex, ValidatorSet};

pub use self::{block::VerifiedBlock, reservations::OpenReservations};
use self::{
    block::{assemble_block, verify_deliveries},
    source::{BlockPace, Delivery, Source},
};
use crate::{
    Client, LogContent, NodeError, NodeIndex, ReadError, ValidatorHealth,
    error::Denials,
    proto::{MAX_STRIPE_COUNT, ReadLogRequest},
};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A reader that has received a body of this size uses all stripes.
const LARGE_BODY_BYTES: usize = 512 << 10;
/// After this many timeouts of one stripe during one block, the reader returns to a single stripe.
const MAX_STRIPE_TIMEOUT_COUNT: u32 = 4;
/// How long it then stays with that. The time doubles with each return.
const MIN_SINGLE_STRIPE_PERIOD: Duration = Duration::from_secs(15);
const MAX_SINGLE_STRIPE_PERIOD: Duration = Duration::from_secs(600);

/// Returns consecutive blocks, and resumes at another validator when one fails, stalls or lies.
pub struct LogReader {
    client: Client,
    content: LogContent,
    next_height: Height,
    stripes: Vec<Stripe>,
    excluded_validators: ValidatorSet,
    /// The validators whose sources have most recently failed or lagged: at most half of all.
    avoided_validators: VecDeque<NodeIndex>,
    pace: BlockPace,
    /// When the caller first asked for the next block.
    requested_at: Option<Instant>,
    /// The reader has a single stripe at least until this time.
    single_stripe_until: Instant,
    next_single_stripe_period: Duration,
}

#[derive(Default)]
struct Stripe {
    source: Option<Source>,
    /// Replaces `source` with its first delivery.
    next_source: Option<Source>,
    /// The stripe's part of the next block.
    delivery: Option<Delivery>,
    /// Whether a source has failed during this block, so that the next one waits before it connects.
    has_failed: bool,
    /// The number of its sources that were late with this block.
    timeout_count: u32,
}

impl Stripe {
    fn iter_sources(&self) -> impl Iterator<Item = &Source> {
        self.source.iter().chain(&self.next_source)
    }

    /// Returns when the stripe has its part of block `height`, or one of its sources has failed.
    fn poll_delivery(
        &mut self,
        context: &mut Context<'_>,
        height: Height,
        is_healthy: impl Fn(NodeIndex) -> bool,
    ) -> Poll<Result<(), (NodeIndex, NodeError)>> {
        if let Some(mut next) = self.next_source.take() {
            match next.poll_delivery(context) {
                Poll::Pending => self.next_source = Some(next),
                Poll::Ready(Err(error)) => return Poll::Ready(Err((next.validator_index, error))),
                // The first answer of a validator may show that it is far behind the others.
                Poll::Ready(Ok(_)) if !is_healthy(next.validator_index) => {}
                Poll::Ready(Ok(delivery)) => {
                    self.source = Some(next);
                    self.delivery = Some(delivery).filter(|first| first.part.height == height);
                }
            }
        }
        while self.delivery.is_none() {
            let source = self.source.as_mut().expect("the stripe is open");
            match std::task::ready!(source.poll_delivery(context)) {
                Ok(delivery) if delivery.part.height < height => {}
                Ok(delivery) => self.delivery = Some(delivery),
                Err(error) => {
                    let validator_index = source.validator_index;
                    self.source = self.next_source.take();
                    return Poll::Ready(Err((validator_index, error)));
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl LogReader {
    pub(crate) fn new(client: Client, next_height: Height, content: LogContent) -> Self {
        Self {
            client,
            content,
            next_height,
            stripes: vec![Stripe::default()],
            excluded_validators: ValidatorSet::default(),
            avoided_validators: VecDeque::new(),
            pace: BlockPace::default(),
            requested_at: None,
            single_stripe_until: Instant::now(),
            next_single_stripe_period: MIN_SINGLE_STRIPE_PERIOD,
        }
    }

    /// Returns the height of the block that [`Self::read_block`] returns next.
    pub fn get_next_height(&self) -> u64 {
        u64::from(self.next_height)
    }

    pub(crate) fn get_source_index(&self) -> Option<NodeIndex> {
        Some(self.stripes[0].source.as_ref()?.validator_index)
    }

    /// Keeps later blocks from coming from `validators`, which must leave at least one node.
    pub(crate) fn exclude_validators(&mut self, validators: ValidatorSet) {
        self.excluded_validators = validators;
        let is_excluded = |index| validators.contains(ValidatorIndex(index));
        for stripe in &mut self.stripes {
            for source in [&mut stripe.source, &mut stripe.next_source] {
                source.take_if(|source| is_excluded(source.validator_index));
            }
            (stripe.delivery).take_if(|delivery| is_excluded(delivery.validator_index));
        }
    }

    /// Moves the first stripe to another validator, as soon as that one has delivered a block.
    pub fn switch_validator(&mut self) {
        self.stripes[0].next_source = Some(self.open_source(0));
    }

    /// Waits for the next block. After an error or a cancellation, the reader resumes at that block.
    pub async fn read_block(&mut self) -> Result<VerifiedBlock, ReadError> {
        let time_limit = self.client.get_timeout();
        let mut last_error = (self.client.get_preferred_validator(), NodeError::NoAnswer);
        let attempts = async {
            let (mut denials, excluded) = (Denials::default(), self.excluded_validators);
            loop {
                let (stripe_index, validator_index, error) = match self.read_stripes().await {
                    // An excluded validator was asked only for its denial.
                    Ok(block) if excluded.contains(ValidatorIndex(block.validator_index)) => {
                        self.stripes = vec![Stripe::default()];
                        (denials, self.excluded_validators) = (Denials::default(), excluded);
                        continue;
                    }
                    Ok(block) => return Some(block),
                    Err(failure) => failure,
                };
                let group = self.client.get_group();
                group.context.record_error(validator_index, &error);
                let denial = denials.record_error(group, validator_index, &error);
                // Once no quorum can serve, the excluded validators must complete the denials.
                let deniers = denials.get_nodes(group);
                let node_count = group.get_committee().get_voter_count();
                if !excluded.is_empty() && deniers.len() + group.get_witness_count() > node_count {
                    self.excluded_validators = deniers;
                }
                self.stripes[stripe_index].has_failed = true;
                self.avoid_validator(validator_index);
                self.pace.record_failure();
                if matches!(error, NodeError::NoAnswer) {
                    self.record_timeout(stripe_index);
                }
                let is_denied = denial.is_some();
                last_error = (validator_index, denial.unwrap_or(error));
                if is_denied {
                    return None;
                }
            }
        };
        let result = timeout(time_limit, attempts).await;
        let (validator_index, last_error) = last_error;
        let block = result.ok().flatten().ok_or(ReadError {
            timeout: time_limit,
            validator_index,
            last_error,
        })?;
        self.client.raise_high_water_mark(self.next_height);
        self.next_height += 1;
        if let Some(time) = self.requested_at.take() {
            self.pace.record_transfer(time.elapsed());
        }
        for stripe in &mut self.stripes {
            (stripe.has_failed, stripe.timeout_count) = (false, 0);
        }
        self.pace.record_block(block.header.timestamp_ms);
        let batch_sizes = block.batches.iter().map(|batch| batch.get_bytes().len());
        if self.stripes.len() == 1
            && batch_sizes.sum::<usize>() >= LARGE_BODY_BYTES
            && Instant::now() >= self.single_stripe_until
        {
            self.stripes = (0..MAX_STRIPE_COUNT).map(|_| Stripe::default()).collect();
            self.open_missing_sources();
        }
        Ok(block)
    }

    /// Counts a timeout of a stripe's source. It may replace all stripes by one without a source.
    fn record_timeout(&mut self, stripe_index: usize) {
        let certificates = &self.client.get_group().context.commit_certificates;
        // Otherwise the network may have halted, or the header may share a large frame with batches.
        let is_finalized = (certificates.list_known_certificates())
            .is_some_and(|known| self.next_height <= known.highest_height);
        self.stripes[stripe_index].timeout_count += 1;
        match (self.stripes.len(), self.stripes[stripe_index].timeout_count) {
            (1, 2..) => {
                let divisor = if is_finalized { 1 } else { 4 };
                self.pace
                    .grow_allowance(self.client.get_timeout() / divisor);
            }
            (2.., MAX_STRIPE_TIMEOUT_COUNT..) => {
                self.stripes = vec![Stripe::default()];
                let mut period = MIN_SINGLE_STRIPE_PERIOD;
                if is_finalized {
                    period = self.next_single_stripe_period;
                    self.next_single_stripe_period = (2 * period).min(MAX_SINGLE_STRIPE_PERIOD);
                }
                self.single_stripe_until = Instant::now() + period;
            }
            _ => {}
        }
    }

    /// Returns the next block, or the first failure with its stripe and its validator.
    async fn read_stripes(&mut self) -> Result<VerifiedBlock, (usize, NodeIndex, NodeError)> {
        self.open_missing_sources();
        let requested_at = *self.requested_at.get_or_insert_with(Instant::now);
        while self.stripes.iter().any(|stripe| stripe.delivery.is_none()) {
            let late_stripe = self.find_late_stripe(requested_at);
            let progress = poll_fn(|context| self.poll_stripes(context));
            match late_stripe {
                None => progress.await?,
                Some((deadline, index)) => match timeout_at(deadline, progress).await {
                    Ok(result) => result?,
                    Err(_) => {
                        let late_source = self.stripes[index].iter_sources().last();
                        self.avoid_validator(
                            late_source.expect("the stripe is open").validator_index,
                        );
                        let stripe_count = self.stripes.len();
                        self.record_timeout(index);
                        if self.stripes.len() == stripe_count {
                            self.stripes[index].next_source = Some(self.open_source(index));
                        }
                        self.open_missing_sources();
                    }
                },
            }
        }
        let (context, request) = (&self.client.get_group().context, self.create_request(0));
        let deliveries: Vec<_> = self
            .stripes
            .iter()
            .flat_map(|stripe| &stripe.delivery)
            .collect();
        match verify_deliveries(context, &request, &deliveries) {
            Ok(outcomes) => {
                let deliveries =
                    (self.stripes.iter_mut()).filter_map(|stripe| stripe.delivery.take());
                Ok(assemble_block(&request, deliveries.collect(), outcomes))
            }
            Err((index, error)) => {
                let validator_index = deliveries[index].validator_index;
                self.stripes[index] = Stripe::default();
                Err((index, validator_index, error))
            }
        }
    }

    /// Returns once a further stripe has delivered.
    fn poll_stripes(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), (usize, NodeIndex, NodeError)>> {
        let policy = &self.client.get_group().context.policy;
        let is_healthy = |index| policy.lock().get_health(index) == ValidatorHealth::Healthy;
        let mut result = Poll::Pending;
        for (index, stripe) in self.stripes.iter_mut().enumerate() {
            if stripe.delivery.is_none()
                && let Poll::Ready(delivery) =
                    stripe.poll_delivery(context, self.next_height, is_healthy)
            {
                delivery.map_err(|(validator_index, error)| (index, validator_index, error))?;
                result = Poll::Ready(Ok(()));
            }
        }
        result
    }

    /// Returns the stripe that gets a replacement first unless it delivers, and when. That is a
    /// quarter of the stall timeout after half of the stripes have delivered. A replacement has the
    /// whole stall timeout. Until half have delivered, each source has the block timeout, since
    /// its own timeout applies to each item and a block may have thousands.
    fn find_late_stripe(&self, requested_at: Instant) -> Option<(Instant, usize)> {
        let mut arrival_times: Vec<_> = (self.stripes.iter())
            .filter_map(|stripe| Some(stripe.delivery.as_ref()?.arrived_at))
            .collect();
        arrival_times.sort_unstable();
        let median_time = arrival_times.get((self.stripes.len() - 1) / 2);
        let pace = self.pace.adapt_to_stripes(self.stripes.len());
        let stall_timeout = pace.get_item_timeout();
        let get_deadline = |stripe: &Stripe| {
            let (start_time, time_limit) = match (median_time, &stripe.next_source) {
                (None, _) => (requested_at, pace.get_block_timeout()),
                (Some(&time), Some(_)) => (time, stall_timeout),
                (Some(&time), None) => (time, stall_timeout / 4),
            };
            Some(start_time.max(stripe.iter_sources().last()?.opened_at) + time_limit)
        };
        (self.stripes.iter().enumerate())
            .filter(|(_, stripe)| stripe.delivery.is_none())
            .filter_map(|(index, stripe)| Some((get_deadline(stripe)?, index)))
            .min()
    }

    fn avoid_validator(&mut self, validator_index: NodeIndex) {
        let avoided = &mut self.avoided_validators;
        avoided.retain(|index| *index != validator_index);
        avoided.push_front(validator_index);
        avoided.truncate(self.client.get_group().iter_nodes().len() / 2);
    }

    fn open_missing_sources(&mut self) {
        for index in 0..self.stripes.len() {
            let stripe = &mut self.stripes[index];
            if stripe.source.is_none() {
                let source = stripe.next_source.take();
                let source = source.unwrap_or_else(|| self.open_source(index));
                self.stripes[index].source = Some(source);
            }
        }
    }

    fn create_request(&self, stripe_index: usize) -> ReadLogRequest {
        ReadLogRequest {
            from_height: u64::from(self.next_height),
            content: self.content.into(),
            stripe_count: self.stripes.len() as u32,
            stripe_index: stripe_index as u32,
            with_headers: true,
        }
    }

    fn open_source(&self, stripe_index: usize) -> Source {
        Source::open(
            &self.client.get_group().context,
            self.choose_validator(&self.stripes[stripe_index]),
            self.create_request(stripe_index),
            self.pace.adapt_to_stripes(self.stripes.len()),
            RETRY_PAUSE * u32::from(self.stripes[stripe_index].has_failed),
        )
    }

    /// Returns the preferred validator for the first source. Otherwise it returns a healthy one that
    /// is not avoided, and that serves as few stripes as possible.
    fn choose_validator(&self, stripe: &Stripe) -> NodeIndex {
        let group = self.client.get_group();
        let is_active = |index: &NodeIndex| group.context.get_endpoint(*index).is_ok();
        let active_nodes = Vec::from_iter(group.iter_nodes().filter(is_active));
        let mut policy = group.context.policy.lock();
        let sources = || self.stripes.iter().flat_map(Stripe::iter_sources);
        let is_first_source = sources().next().is_none() && !stripe.has_failed;
        let compute_rank = |index: NodeIndex| {
            let is_at_node = |source: &Source| source.validator_index == index;
            (
                self.excluded_validators.contains(ValidatorIndex(index)),
                stripe.iter_sources().any(is_at_node)
                    || self.avoided_validators.front() == Some(&index),
                policy.get_health(index),
                self.avoided_validators.contains(&index),
                !(is_first_source && index == self.client.get_preferred_validator()),
                sources().filter(|source| is_at_node(source)).count(),
            )
        };
        let ranks = BTreeMap::from_iter(
            active_nodes
                .iter()
                .map(|&index| (index, compute_rank(index))),
        );
        let best_rank = ranks.values().min();
        // After a concurrent change, the source at a node that has left fails, and is replaced.
        (policy.choose_reader(|index| ranks.get(&index) != best_rank))
            .unwrap_or(self.client.get_preferred_validator())
    }
}

//! The task that reads one stripe from one node, ahead of the reader.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

use super::stream::{BlockPart, LogStream};
use crate::{
    NodeError, NodeIndex, connection::Connection, context::GroupContext, proto::ReadLogRequest,
};

/// A node is left when it sends nothing for this long plus four times the latest time between two
/// blocks. Each failure doubles the timeout.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(400);
/// An idle network finalizes a block each second. A node is also left when it falls this far behind
/// the pace of the block timestamps.
const MAX_STALL_TIMEOUT: Duration = Duration::from_millis(2_500);
/// The decoded parts that wait for the reader. A larger part waits alone.
const READ_AHEAD_BYTES: usize = 2 << 20;

/// The timeout that follows from the timestamps of consecutive blocks.
#[derive(Clone, Copy)]
pub(super) struct BlockPace {
    last_timestamp_ms: u64,
    stall_timeout: Duration,
    /// Added to every timeout. It grows while the transfer of a block times out repeatedly,
    /// since the reader's own link may be the cause.
    transfer_allowance: Duration,
}

impl Default for BlockPace {
    fn default() -> Self {
        Self {
            last_timestamp_ms: 0,
            stall_timeout: MAX_STALL_TIMEOUT,
            transfer_allowance: Duration::ZERO,
        }
    }
}

impl BlockPace {
    /// Returns the pace of a reader with `stripe_count` stripes. Only a single one has the allowance,
    /// since several on a slow link must fail early.
    pub fn adapt_to_stripes(mut self, stripe_count: usize) -> Self {
        if stripe_count > 1 {
            self.transfer_allowance = Duration::ZERO;
        }
        self
    }

    /// Returns the timeout of one item.
    pub fn get_item_timeout(&self) -> Duration {
        self.stall_timeout + self.transfer_allowance
    }

    /// Returns how long a block may take, and how far a source may fall behind the timestamps.
    pub fn get_block_timeout(&self) -> Duration {
        MAX_STALL_TIMEOUT + self.transfer_allowance
    }

    /// Fewer than half of the nodes are faulty, so with a factor below 2 they cause a bounded expected delay.
    pub fn grow_allowance(&mut self, limit: Duration) {
        let grown = (self.transfer_allowance * 3 / 2 + MAX_STALL_TIMEOUT).min(limit);
        self.transfer_allowance = self.transfer_allowance.max(grown);
    }

    /// Reduces the allowance after a block that has needed little of it.
    pub fn record_transfer(&mut self, duration: Duration) {
        if duration < self.transfer_allowance / 4 {
            self.transfer_allowance = self.transfer_allowance * 7 / 8;
        }
    }

    /// Returns the time since the previous block.
    pub fn record_block(&mut self, timestamp_ms: u64) -> Duration {
        let previous_ms = std::mem::replace(&mut self.last_timestamp_ms, timestamp_ms);
        let block_interval = Duration::from_millis(timestamp_ms.saturating_sub(previous_ms));
        self.stall_timeout = (MIN_STALL_TIMEOUT + 4 * block_interval).min(MAX_STALL_TIMEOUT);
        block_interval
    }

    pub fn record_failure(&mut self) {
        self.stall_timeout = (2 * self.stall_timeout).min(MAX_STALL_TIMEOUT);
    }
}

pub(super) struct Delivery {
    pub part: BlockPart,
    pub validator_index: NodeIndex,
    pub arrived_at: Instant,
}

type QueueItem = Result<(Delivery, OwnedSemaphorePermit), NodeError>;

/// Dropping it ends the task and closes its connection.
pub(super) struct Source {
    pub validator_index: NodeIndex,
    pub opened_at: Instant,
    deliveries: mpsc::UnboundedReceiver<QueueItem>,
    task: AbortHandle,
}

impl Source {
    /// Connects after `delay`, on a connection of its own, so that no receipt waits behind a block.
    pub fn open(
        context: &Arc<GroupContext>,
        validator_index: NodeIndex,
        request: ReadLogRequest,
        pace: BlockPace,
        delay: Duration,
    ) -> Self {
        let (sender, deliveries) = mpsc::unbounded_channel();
        let context = context.clone();
        let task = tokio::spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let Err(error) = read_parts(&context, validator_index, request, pace, &sender).await;
            _ = sender.send(Err(error));
        });
        Self {
            validator_index,
            opened_at: Instant::now(),
            deliveries,
            task: task.abort_handle(),
        }
    }

    /// Returns the next delivery, which may be of a block that the reader has already returned.
    pub fn poll_delivery(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Delivery, NodeError>> {
        Poll::Ready(match ready!(self.deliveries.poll_recv(context)) {
            Some(item) => item.map(|(delivery, _permit)| delivery),
            None => Err(NodeError::Connection("the runtime has stopped".to_owned())),
        })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read_parts(
    context: &Arc<GroupContext>,
    validator_index: NodeIndex,
    request: ReadLogRequest,
    mut pace: BlockPace,
    sender: &mpsc::UnboundedSender<QueueItem>,
) -> Result<Infallible, NodeError> {
    let connection = Connection::open(context, validator_index);
    let open_stream = async {
        let response = connection.get_rpc_client().await?.read_log(request).await?;
        Ok::<_, NodeError>(response.into_inner())
    };
    let responses = timeout(pace.get_item_timeout(), open_stream)
        .await
        .map_err(|_| NodeError::NoAnswer)??;
    let mut stream = LogStream::new(responses, request, pace.get_item_timeout());
    let read_ahead = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
    // By how much the time spent waiting for blocks has exceeded the time between them.
    let mut accumulated_delay = Duration::ZERO;
    while accumulated_delay < pace.get_block_timeout() {
        let started_at = Instant::now();
        let part = stream.read_part(context).await?;
        let arrived_at = Instant::now();
        let block_interval = pace.record_block(part.timestamp_ms);
        stream.stall_timeout = pace.get_item_timeout();
        accumulated_delay =
            (accumulated_delay + (arrived_at - started_at)).saturating_sub(block_interval);
        let size_bytes = std::mem::take(&mut stream.received_bytes) + size_of::<Delivery>();
        let permit = (read_ahead.clone())
            .acquire_many_owned(size_bytes.min(READ_AHEAD_BYTES) as u32)
            .await
            .expect("the semaphore is never closed");
        let delivery = Delivery {
            part,
            validator_index,
            arrived_at,
        };
        _ = sender.send(Ok((delivery, permit)));
    }
    Err(NodeError::NoAnswer)
}

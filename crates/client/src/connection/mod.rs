//! One connection to one validator: its `Submit` stream, and a handle for other calls.

mod inbox;
mod responses;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Waker},
};

use foldhash::HashMap;
use futures_util::FutureExt;
pub(crate) use inbox::{Event, Inbox};
use parking_lot::Mutex;
use tokio::{sync::watch, task::AbortHandle, time::Instant};
use tonic::metadata::MetadataValue;

use crate::{
    NodeError, NodeIndex,
    context::GroupContext,
    epochs::{check_recovery, follow_changes},
    proto::{CERTIFICATE_GROUP_KEY, EPOCH_KEY, SubmitRequest, parse_stated_number},
    transport::{Endpoint, RpcClient},
};

/// Dropping the last reference closes the connection.
pub(crate) struct Connection {
    pub validator_index: NodeIndex,
    pub opened_at: Instant,
    /// Whether a task closes it once it is idle.
    pub has_idle_timer: AtomicBool,
    copies: Arc<Mutex<CopyTable>>,
    /// `None` until the validator has answered or the connection has failed.
    rpc_client: watch::Receiver<Option<Result<RpcClient, NodeError>>>,
    task: AbortHandle,
}

/// One copy of a transaction on one connection. Dropping it discards its remaining answers.
pub(crate) struct TransactionCopy {
    connection: Arc<Connection>,
    tag: u64,
}

struct PendingCopy {
    inbox: Arc<Inbox>,
    /// When the copy was sent, or else when its commit was verified.
    stage_started_at: Instant,
    is_committed: bool,
}

/// Tags are consecutive, so the send queue is the range `next_unsent_tag..next_tag` and holds no
/// transaction that its submitter has given up on.
#[derive(Default)]
struct CopyTable {
    pending: HashMap<u64, PendingCopy>,
    next_tag: u64,
    next_unsent_tag: u64,
    sender_waker: Option<Waker>,
    failure: Option<NodeError>,
}

impl CopyTable {
    fn poll_request(&mut self, context: &Context<'_>) -> Poll<Option<SubmitRequest>> {
        while self.next_unsent_tag < self.next_tag {
            let tag = self.next_unsent_tag;
            self.next_unsent_tag += 1;
            if let Some(copy) = self.pending.get(&tag)
                && copy.inbox.claim_for_sending()
            {
                let transaction = copy.inbox.transaction.get_bytes().clone();
                return Poll::Ready(Some(SubmitRequest { tag, transaction }));
            }
        }
        if self.failure.is_some() {
            return Poll::Ready(None);
        }
        self.sender_waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Fails all pending and future copies, and ends the request stream.
    fn fail_copies(&mut self, validator_index: NodeIndex, error: NodeError) {
        for (_, copy) in std::mem::take(&mut self.pending) {
            copy.inbox
                .push_event(validator_index, Event::Failed(error.clone()));
        }
        self.failure = Some(error);
        if let Some(waker) = self.sender_waker.take() {
            waker.wake();
        }
    }
}

impl Connection {
    /// Starts to connect. Copies can be sent at once, and wait for the handshake.
    pub fn open(context: &Arc<GroupContext>, validator_index: NodeIndex) -> Arc<Self> {
        context.counters.connections.fetch_add(1, Ordering::Relaxed);
        let copies = Arc::new(Mutex::new(CopyTable::default()));
        let (rpc_sender, rpc_client) = watch::channel(None);
        let task = tokio::spawn({
            let (context, copies) = (context.clone(), copies.clone());
            async move {
                let run_connection = async {
                    let endpoint = context.get_endpoint(validator_index)?;
                    tokio::select! {
                        biased;
                        result = run_stream(&context, validator_index, &endpoint, &copies, &rpc_sender) => result,
                        error = wait_for_retirement(&context, validator_index, &endpoint) => Err(error),
                        never = forward_demotions(&context, validator_index, &copies) => Ok(never),
                    }
                };
                let Err(error) = run_connection.await;
                let now = context.get_time(Instant::now());
                (context.policy.lock()).record_connection_failure(validator_index, now);
                context.record_error(validator_index, &error);
                rpc_sender.send_replace(Some(Err(error.clone())));
                copies.lock().fail_copies(validator_index, error);
            }
        });
        Arc::new(Self {
            validator_index,
            opened_at: Instant::now(),
            has_idle_timer: AtomicBool::new(false),
            copies,
            rpc_client,
            task: task.abort_handle(),
        })
    }

    pub fn has_failed(&self) -> bool {
        self.copies.lock().failure.is_some()
    }

    /// Waits until the connection is established.
    pub async fn get_rpc_client(&self) -> Result<RpcClient, NodeError> {
        let mut receiver = self.rpc_client.clone();
        let state = receiver
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|state| state.clone());
        state.unwrap_or_else(|| Err(NodeError::Connection("the runtime has stopped".to_owned())))
    }

    /// Queues the inbox's transaction. Every result, a failure to send too, arrives in the inbox.
    pub fn send_copy(self: Arc<Self>, inbox: &Arc<Inbox>, now: Instant) -> TransactionCopy {
        let mut copies = self.copies.lock();
        let tag = copies.next_tag;
        copies.next_tag += 1;
        match &copies.failure {
            Some(error) => inbox.push_event(self.validator_index, Event::Failed(error.clone())),
            None => {
                let copy = PendingCopy {
                    inbox: inbox.clone(),
                    stage_started_at: now,
                    is_committed: false,
                };
                copies.pending.insert(tag, copy);
            }
        }
        let waker = copies.sender_waker.take();
        drop(copies);
        if let Some(waker) = waker {
            waker.wake();
        }
        TransactionCopy {
            connection: self,
            tag,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
        let error = NodeError::Connection("closed by the client".to_owned());
        self.copies.lock().fail_copies(self.validator_index, error);
    }
}

impl TransactionCopy {
    pub fn get_validator_index(&self) -> NodeIndex {
        self.connection.validator_index
    }
}

impl Drop for TransactionCopy {
    fn drop(&mut self) {
        self.connection.copies.lock().pending.remove(&self.tag);
    }
}

/// Completes when a change has removed the node's key from the group's endpoints.
async fn wait_for_retirement(
    context: &GroupContext,
    index: NodeIndex,
    endpoint: &Endpoint,
) -> NodeError {
    let mut epoch_number = context.epoch_number.subscribe();
    while (context.get_endpoint(index)).is_ok_and(|current| current.key == endpoint.key) {
        // The sender lives as long as `context`.
        _ = epoch_number.changed().await;
    }
    NodeError::Connection(format!("a change has retired the key of node {index}"))
}

async fn forward_demotions(
    context: &GroupContext,
    index: NodeIndex,
    copies: &Mutex<CopyTable>,
) -> std::convert::Infallible {
    loop {
        context.demotions.get_signal(index).notified().await;
        for copy in copies
            .lock()
            .pending
            .values()
            .filter(|copy| !copy.is_committed)
        {
            copy.inbox.push_event(index, Event::Demoted);
        }
    }
}

/// Responses that have already arrived are verified together, up to this many.
const MAX_RESPONSE_GROUP_SIZE: usize = 128;

/// Connects, and handles the stream's responses until one is invalid or the connection fails.
async fn run_stream(
    context: &GroupContext,
    validator_index: NodeIndex,
    endpoint: &Endpoint,
    copies: &Arc<Mutex<CopyTable>>,
    rpc_sender: &watch::Sender<Option<Result<RpcClient, NodeError>>>,
) -> Result<std::convert::Infallible, NodeError> {
    // The handshake's state is large, and would otherwise stay allocated as part of this task.
    let mut rpc_client = Box::pin(endpoint.connect_group(context.epoch_number.subscribe())).await?;
    let mut request = tonic::Request::new(futures_util::stream::poll_fn({
        let copies = copies.clone();
        move |context| copies.lock().poll_request(context)
    }));
    let certificate_group = MetadataValue::from_bytes(&endpoint.certificate_group);
    request
        .metadata_mut()
        .insert_bin(CERTIFICATE_GROUP_KEY, certificate_group);
    let (metadata, mut stream, _) = rpc_client.submit(request).await?.into_parts();
    let headers = metadata.into_headers();
    check_recovery(context, &headers)?;
    let epoch = parse_stated_number(&headers, EPOCH_KEY);
    Box::pin(follow_changes(context, &mut rpc_client, epoch)).await?;

    let handler = responses::ResponseHandler {
        context,
        validator_index,
        copies,
        rpc_client,
    };
    let mut is_announced = false;
    while let Some(response) = stream.message().await? {
        let (mut responses, mut next) = (vec![response], None);
        while responses.len() < MAX_RESPONSE_GROUP_SIZE {
            match stream.message().now_or_never() {
                Some(Ok(Some(response))) => responses.push(response),
                other => {
                    next = other;
                    break;
                }
            }
        }
        handler.handle_responses(responses).await?;
        next.transpose()?;
        // The first response carries the expected delay, which routing should know from the start.
        if !std::mem::replace(&mut is_announced, true) {
            rpc_sender.send_replace(Some(Ok(handler.rpc_client.clone())));
        }
    }
    Err(NodeError::Connection(
        "the node ended the stream".to_owned(),
    ))
}

//! One bound on the buffers that all client connections occupy in hyper and tonic.
//!
//! HTTP/2 flow control does not bound them. tonic moves a partial request into a buffer of its
//! stream, which reopens the window, and hyper's send buffer is per stream too. So every stream is
//! charged for its buffers, and above the limit the member with the highest charges loses
//! the largest connections of its credential with the highest charges.
//! [`crate::transport::retention`] charges what the libraries retain besides.

use std::{
    collections::HashMap,
    convert::Infallible,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    HeaderMap, Request, Response,
    body::{Body, Frame, SizeHint},
    header::HeaderValue,
    service::Service,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tonic::Status;

use crate::{
    limits::MAX_SUBMIT_REQUEST_BYTES,
    transport::paced_stream::{HeldAnswer, ReadBacklog},
};

/// An estimate of a stream's task, headers and initial codec buffers.
const STREAM_OVERHEAD_BYTES: usize = 8 << 10;
/// An estimate of one entry in a map of headers, and in h2's tables of streams and frames.
const HEADER_ENTRY_BYTES: usize = 128;
const TABLE_ENTRY_BYTES: usize = 512;
/// After percent-encoding.
const MAX_STATUS_MESSAGE_BYTES: usize = 2 << 10;
/// Lets the closed connections release their charges before further ones are selected.
const EVICTION_INTERVAL: Duration = Duration::from_millis(20);
/// A gRPC message starts with a compression flag and a big-endian 32-bit length.
const MESSAGE_PREFIX_BYTES: usize = 5;

/// The charges of all connections.
pub(crate) struct BufferBudget {
    limit_bytes: usize,
    charged_bytes: AtomicUsize,
    connections: Mutex<Vec<Weak<ConnectionBuffers>>>,
    limit_exceeded: Notify,
}

impl BufferBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            charged_bytes: AtomicUsize::new(0),
            connections: Mutex::default(),
            limit_exceeded: Notify::new(),
        })
    }

    pub fn register_connection(
        self: &Arc<Self>,
        member: u64,
        credential: u64,
    ) -> Arc<ConnectionBuffers> {
        let connection = Arc::new(ConnectionBuffers {
            budget: self.clone(),
            member,
            credential,
            table_entry_count: AtomicUsize::new(0),
            peak_table_entry_count: AtomicUsize::new(0),
            charged_bytes: AtomicUsize::new(0),
            evicted: Notify::new(),
        });
        let mut connections = self.connections.lock();
        if connections.len() == connections.capacity() {
            connections.retain(|connection| connection.strong_count() > 0);
            let live_count = connections.len();
            connections.reserve(live_count);
        }
        connections.push(Arc::downgrade(&connection));
        connection
    }

    /// Whenever the limit is exceeded, evicts connections until the rest use 7/8 of it.
    pub async fn enforce_limit(self: Arc<Self>) {
        loop {
            self.limit_exceeded.notified().await;
            let mut remaining_bytes = self.charged_bytes.load(Relaxed);
            if remaining_bytes <= self.limit_bytes {
                continue;
            }
            let mut connections: Vec<_> = (self.connections.lock().iter())
                .filter_map(Weak::upgrade)
                .map(|connection| (connection.charged_bytes.load(Relaxed), connection))
                .collect();
            connections.sort_unstable_by_key(|(charged_bytes, _)| *charged_bytes);
            // A connection ranks by what its credential still holds once its larger ones are evicted.
            let mut credentials: HashMap<_, usize> = HashMap::new();
            let mut ranked_connections = Vec::with_capacity(connections.len());
            for (charged_bytes, connection) in connections {
                let key = (connection.member, connection.credential);
                let credential_bytes = credentials.entry(key).or_default();
                *credential_bytes += charged_bytes;
                ranked_connections.push((*credential_bytes, charged_bytes, connection));
            }
            ranked_connections.sort_unstable_by_key(|(credential_bytes, ..)| *credential_bytes);
            let mut members: HashMap<_, (usize, Vec<_>)> = HashMap::new();
            for (_, charged_bytes, connection) in ranked_connections {
                let (total_bytes, connections) = members.entry(connection.member).or_default();
                *total_bytes += charged_bytes;
                connections.push((charged_bytes, connection));
            }
            while remaining_bytes > self.limit_bytes / 8 * 7
                && let Some((total_bytes, connections)) = members
                    .values_mut()
                    .max_by_key(|(total_bytes, _)| *total_bytes)
                && let Some((charged_bytes, connection)) = connections.pop()
            {
                *total_bytes -= charged_bytes;
                remaining_bytes = remaining_bytes.saturating_sub(charged_bytes);
                connection.evicted.notify_one();
            }
            tokio::time::sleep(EVICTION_INTERVAL).await;
        }
    }
}

/// The charges of one connection.
pub(crate) struct ConnectionBuffers {
    budget: Arc<BufferBudget>,
    member: u64,
    credential: u64,
    /// The open streams and unsent frames.
    table_entry_count: AtomicUsize,
    peak_table_entry_count: AtomicUsize,
    charged_bytes: AtomicUsize,
    evicted: Notify,
}

impl ConnectionBuffers {
    /// Returns the limit on the charges of all connections.
    pub fn get_limit_bytes(&self) -> usize {
        self.budget.limit_bytes
    }

    /// Returns when the connection must be closed.
    pub async fn wait_for_eviction(&self) {
        self.evicted.notified().await;
    }

    /// h2's tables of streams and of queued frames never shrink, so their highest number of entries stays
    /// charged. `unread_frame_count` adds to the open streams and the unsent frames.
    pub fn charge_table_growth(&self, unread_frame_count: usize) {
        let entry_count = self.table_entry_count.load(Relaxed) + unread_frame_count;
        let peak_count = self.peak_table_entry_count.fetch_max(entry_count, Relaxed);
        self.add_bytes(entry_count.saturating_sub(peak_count) * TABLE_ENTRY_BYTES);
    }

    fn add_bytes(&self, size_bytes: usize) {
        if size_bytes == 0 {
            return;
        }
        let budget = &self.budget;
        self.charged_bytes.fetch_add(size_bytes, Relaxed);
        if budget.charged_bytes.fetch_add(size_bytes, Relaxed) + size_bytes > budget.limit_bytes {
            budget.limit_exceeded.notify_one();
        }
    }

    fn remove_bytes(&self, size_bytes: usize) {
        if size_bytes > 0 {
            self.charged_bytes.fetch_sub(size_bytes, Relaxed);
            self.budget.charged_bytes.fetch_sub(size_bytes, Relaxed);
        }
    }

    /// Passes `request` to `service`, and charges the buffers of its stream. The response's data is
    /// added to `read_backlog`.
    pub fn call_service<S, R, B>(
        self: &Arc<Self>,
        service: &S,
        mut request: Request<R>,
        read_backlog: Option<ReadBacklog>,
    ) -> impl Future<Output = Result<Response<ChargedBody<B>>, Infallible>> + use<S, R, B>
    where
        S: Service<Request<ChargedBody<R>>, Response = Response<B>, Error = Infallible>,
    {
        // The parts of the received URI keep read buffers allocated.
        *request.uri_mut() = request.uri().path().parse().unwrap_or_default();
        let header_bytes = request.headers().len() * HEADER_ENTRY_BYTES;
        let stream_charge = Arc::new(Charge::with_table_entry(
            self,
            STREAM_OVERHEAD_BYTES + header_bytes,
        ));
        let response = service.call(request.map(|body| ChargedBody {
            body,
            stream_charge: stream_charge.clone(),
            peak_bytes: 0,
            request_framing: Some(MessageFraming::default()),
            read_backlog: None,
        }));
        async move {
            let mut response = response.await?;
            charge_status_message(response.headers_mut(), &stream_charge);
            Ok(response.map(|body| ChargedBody {
                body,
                stream_charge,
                peak_bytes: 0,
                request_framing: None,
                read_backlog,
            }))
        }
    }
}

impl Drop for ConnectionBuffers {
    fn drop(&mut self) {
        self.remove_bytes(self.charged_bytes.load(Relaxed));
    }
}

/// Bytes that count toward a connection and the budget until they are dropped.
pub(crate) struct Charge {
    connection: Arc<ConnectionBuffers>,
    size_bytes: AtomicUsize,
    has_table_entry: bool,
}

impl Charge {
    pub fn new(connection: &Arc<ConnectionBuffers>, size_bytes: usize) -> Self {
        connection.add_bytes(size_bytes);
        Self {
            connection: connection.clone(),
            size_bytes: AtomicUsize::new(size_bytes),
            has_table_entry: false,
        }
    }

    /// Returns the charge of a stream or of an unsent frame.
    fn with_table_entry(connection: &Arc<ConnectionBuffers>, size_bytes: usize) -> Self {
        connection.table_entry_count.fetch_add(1, Relaxed);
        connection.charge_table_growth(0);
        let mut charge = Self::new(connection, size_bytes);
        charge.has_table_entry = true;
        charge
    }

    pub fn get_bytes(&self) -> usize {
        self.size_bytes.load(Relaxed)
    }

    pub fn set_bytes(&self, size_bytes: usize) {
        let previous_bytes = self.size_bytes.swap(size_bytes, Relaxed);
        self.connection
            .add_bytes(size_bytes.saturating_sub(previous_bytes));
        self.connection
            .remove_bytes(previous_bytes.saturating_sub(size_bytes));
    }

    fn add_bytes(&self, size_bytes: usize) {
        self.size_bytes.fetch_add(size_bytes, Relaxed);
        self.connection.add_bytes(size_bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.connection.remove_bytes(self.get_bytes());
        (self.connection.table_entry_count).fetch_sub(self.has_table_entry.into(), Relaxed);
    }
}

/// Response data that is charged, together with its stream, until hyper has written or discarded it.
struct ChargedData {
    data: Bytes,
    _charge: Charge,
    _stream_charge: Arc<Charge>,
    _answer: Option<HeldAnswer>,
}

impl ChargedData {
    fn wrap_bytes(
        data: Bytes,
        stream_charge: &Arc<Charge>,
        backlog: Option<&ReadBacklog>,
    ) -> Bytes {
        if backlog.is_some() {
            crate::shard::suspend_pauses();
        }
        Bytes::from_owner(Self {
            _charge: Charge::with_table_entry(&stream_charge.connection, data.len()),
            _stream_charge: stream_charge.clone(),
            _answer: backlog.map(|backlog| backlog.add_answer(data.len())),
            data,
        })
    }
}

impl AsRef<[u8]> for ChargedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Truncates the message of an error, and charges it until it is encoded. h2 applies neither flow control nor
/// its send buffer's limit to headers.
fn charge_status_message(headers: &mut HeaderMap, stream_charge: &Arc<Charge>) {
    if let Some(value) = headers.get_mut(Status::GRPC_MESSAGE) {
        let message =
            ChargedData::wrap_bytes(truncate_message(value.as_bytes()), stream_charge, None);
        *value = HeaderValue::from_maybe_shared(message).expect("a part of a valid value is valid");
        // This keeps the value, and so its charge, out of the HPACK table.
        value.set_sensitive(true);
    }
}

/// Cuts percent-encoded UTF-8 between two characters.
fn truncate_message(message: &[u8]) -> Bytes {
    if message.len() <= MAX_STATUS_MESSAGE_BYTES {
        return Bytes::copy_from_slice(message);
    }
    let is_boundary = |&length: &usize| {
        let (kept, removed) = message.split_at(length);
        !matches!(kept, [.., b'%'] | [.., b'%', _])
            && !matches!(removed, [b'%', b'8' | b'9' | b'A' | b'B', ..])
    };
    let length = (0..=MAX_STATUS_MESSAGE_BYTES).rfind(is_boundary);
    [&message[..length.unwrap_or(0)], b"..."].concat().into()
}

/// A request or response body. A codec buffer never shrinks, so its stream is charged for the
/// largest request message and the largest response frame.
pub(crate) struct ChargedBody<B> {
    body: B,
    stream_charge: Arc<Charge>,
    peak_bytes: usize,
    /// `None` in a response.
    request_framing: Option<MessageFraming>,
    read_backlog: Option<ReadBacklog>,
}

impl<B> ChargedBody<B> {
    fn charge_data(&mut self, data: Bytes) -> Bytes {
        let buffer_bytes = match &mut self.request_framing {
            Some(framing) => framing
                .find_largest_message(&data)
                .min(MAX_SUBMIT_REQUEST_BYTES),
            None => 0,
        }
        .max(data.len());
        if buffer_bytes > self.peak_bytes {
            self.stream_charge.add_bytes(buffer_bytes - self.peak_bytes);
            self.peak_bytes = buffer_bytes;
        }
        if self.request_framing.is_some() {
            return data;
        }
        ChargedData::wrap_bytes(data, &self.stream_charge, self.read_backlog.as_ref())
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for ChargedBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let result = ready!(Pin::new(&mut self.body).poll_frame(context));
        let charge_frame = |mut frame: Frame<Bytes>| {
            if let Some(trailers) = frame.trailers_mut() {
                charge_status_message(trailers, &self.stream_charge);
            }
            frame.map_data(|data| self.charge_data(data))
        };
        Poll::Ready(result.map(|result| result.map(charge_frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// The position in a sequence of length-prefixed gRPC messages.
#[derive(Default)]
struct MessageFraming {
    prefix: [u8; MESSAGE_PREFIX_BYTES],
    prefix_length: usize,
    remaining_bytes: usize,
}

impl MessageFraming {
    /// Advances over `data`, and returns the largest length among the prefixes that end in it.
    fn find_largest_message(&mut self, mut data: &[u8]) -> usize {
        let mut largest_bytes = 0;
        loop {
            let skipped_bytes = self.remaining_bytes.min(data.len());
            self.remaining_bytes -= skipped_bytes;
            let Some((&byte, remainder)) = data[skipped_bytes..].split_first() else {
                return largest_bytes;
            };
            data = remainder;
            self.prefix[self.prefix_length] = byte;
            self.prefix_length = (self.prefix_length + 1) % MESSAGE_PREFIX_BYTES;
            if self.prefix_length == 0 {
                let [_compression_flag, length @ ..] = self.prefix;
                self.remaining_bytes = u32::from_be_bytes(length) as usize;
                largest_bytes = largest_bytes.max(self.remaining_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn eviction_selects_the_member_and_then_the_credential_that_holds_the_most() {
        let budget = BufferBudget::new(1_600);
        let charge_connection = |member, credential, size_bytes| {
            Charge::new(&budget.register_connection(member, credential), size_bytes)
        };
        let small_charges: Vec<_> = (0..70).map(|_| charge_connection(0, 1, 10)).collect();
        let other_credential = charge_connection(0, 2, 300);
        let other_member = charge_connection(1, 3, 650);
        assert!(budget.clone().enforce_limit().now_or_never().is_none());
        let is_evicted = |charge: &Charge| {
            charge
                .connection
                .wait_for_eviction()
                .now_or_never()
                .is_some()
        };
        assert!(!is_evicted(&other_credential) && !is_evicted(&other_member));
        assert_eq!(small_charges.into_iter().filter(is_evicted).count(), 25);
    }

    #[test]
    fn truncated_message_stays_valid_text() {
        for prefix_length in 0..9 {
            let message = "a".repeat(prefix_length) + &"€".repeat(MAX_STATUS_MESSAGE_BYTES);
            let mut headers = Status::invalid_argument(&message)
                .into_http::<()>()
                .headers()
                .clone();
            let budget = BufferBudget::new(usize::MAX);
            let stream_charge = Arc::new(Charge::new(&budget.register_connection(0, 0), 0));
            charge_status_message(&mut headers, &stream_charge);
            let status = Status::from_header_map(&headers).unwrap();
            assert!(message.starts_with(status.message().strip_suffix("€...").unwrap()));
            let charged_bytes = budget.charged_bytes.load(Relaxed) - TABLE_ENTRY_BYTES;
            assert!(charged_bytes.abs_diff(MAX_STATUS_MESSAGE_BYTES) < 9);
            drop((headers, stream_charge));
            assert_eq!(budget.charged_bytes.load(Relaxed), 0);
        }
    }

    #[test]
    fn message_lengths_are_found_at_any_frame_boundary() {
        let stream = [
            &[0, 0, 0, 0, 2, 255, 255][..],
            &[0; 5],
            &[0, 0, 1, 0, 0, 255],
        ]
        .concat();
        for frame_bytes in 1..=stream.len() {
            let mut framing = MessageFraming::default();
            let lengths = stream
                .chunks(frame_bytes)
                .map(|data| framing.find_largest_message(data));
            assert_eq!(lengths.max(), Some(65_536), "frame_bytes {frame_bytes}");
        }
    }
}

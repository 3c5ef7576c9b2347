//! An upper bound on the memory of the frames that streams have not read.
//!
//! A frame keeps a whole read buffer allocated, which other frames may have filled. So a connection is charged
//! for all its input since the oldest frame that may be unread. h2 wakes a body when a frame arrives for it, and a
//! body that returns `Pending` has none.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use super::FRAME_HEADER_BYTES;
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;

use crate::transport::buffers::{Charge, ChargedBody, ConnectionBuffers};

/// h2 leaves the end of a read buffer unused if the next frame does not fit into it.
const READ_BUFFER_FACTOR: usize = 2;
/// Flow control and the limit on streams let h2 queue no more frames.
const MAX_QUEUED_FRAME_COUNT: usize = 8_192;

/// A position in a connection's input.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    byte_count: usize,
    /// Only the frames that h2 queues for a stream.
    frame_count: usize,
}

#[derive(Default)]
struct Positions {
    current: Position,
    /// The start of the last frame.
    last_frame: Position,
    /// No frame that h2 handles in the connection's present poll starts earlier.
    poll_start: Position,
    /// For each position, the number of bodies whose unread frames start there or later.
    unread_starts: BTreeMap<Position, usize>,
}

pub(crate) struct UnreadInput {
    buffers: Arc<ConnectionBuffers>,
    charge: Charge,
    positions: Mutex<Positions>,
}

impl UnreadInput {
    pub fn new(buffers: &Arc<ConnectionBuffers>) -> Arc<Self> {
        Arc::new(Self {
            buffers: buffers.clone(),
            charge: Charge::new(buffers, 0),
            positions: Mutex::default(),
        })
    }

    /// Runs the future of the HTTP/2 connection.
    pub fn track_polls<F: Future + Unpin>(
        &self,
        mut connection: F,
    ) -> impl Future<Output = F::Output> {
        std::future::poll_fn(move |context| {
            let mut positions = self.positions.lock();
            positions.poll_start = positions.last_frame;
            drop(positions);
            Pin::new(&mut connection).poll(context)
        })
    }

    pub(super) fn record_frame(&self, size_bytes: usize, is_queued: bool) {
        let mut positions = self.positions.lock();
        positions.last_frame = positions.current;
        positions.current.byte_count += size_bytes;
        positions.current.frame_count += usize::from(is_queued);
        self.update_charge(&positions);
    }

    fn update_charge(&self, positions: &Positions) {
        let current = positions.current;
        let oldest = positions.unread_starts.keys().next().unwrap_or(&current);
        let byte_count = current.byte_count.saturating_sub(oldest.byte_count);
        self.charge.set_bytes(READ_BUFFER_FACTOR * byte_count);
        let frame_count = current.frame_count.saturating_sub(oldest.frame_count);
        self.buffers
            .charge_table_growth(frame_count.min(MAX_QUEUED_FRAME_COUNT));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum BodyState {
    Drained,
    UnreadSince(Position),
    Ended,
}

/// The waker that h2 has for a body.
struct BodyTracker {
    input: Arc<UnreadInput>,
    state: Mutex<BodyState>,
    task_waker: AtomicWaker,
}

impl BodyTracker {
    /// `get_next_state` takes the present state, and the start of the connection's poll.
    fn update_state(&self, get_next_state: impl FnOnce(BodyState, Position) -> BodyState) {
        let (mut state, mut positions) = (self.state.lock(), self.input.positions.lock());
        if let BodyState::UnreadSince(start) = *state {
            match positions.unread_starts.get_mut(&start) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = positions.unread_starts.remove(&start),
            }
        }
        *state = get_next_state(*state, positions.poll_start);
        if let BodyState::UnreadSince(start) = *state {
            *positions.unread_starts.entry(start).or_default() += 1;
        }
        self.input.update_charge(&positions);
    }

    fn record_arrival(&self) {
        self.update_state(|state, poll_start| match state {
            BodyState::Drained => BodyState::UnreadSince(poll_start),
            _ => state,
        });
    }
}

impl Wake for BodyTracker {
    fn wake(self: Arc<Self>) {
        self.record_arrival();
        self.task_waker.wake();
    }
}

/// A request body whose unread frames are charged. Its task runs on the connection's thread.
pub(crate) struct TrackedBody {
    body: Incoming,
    tracker: Arc<BodyTracker>,
}

impl TrackedBody {
    pub fn new(body: Incoming, input: &Arc<UnreadInput>) -> Self {
        let tracker = Arc::new(BodyTracker {
            input: input.clone(),
            state: Mutex::new(BodyState::Drained),
            task_waker: AtomicWaker::new(),
        });
        tracker.record_arrival();
        Self { body, tracker }
    }
}

impl Body for TrackedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        self.tracker.task_waker.register(context.waker());
        let waker = Waker::from(self.tracker.clone());
        let result = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&waker));
        self.tracker
            .update_state(|state, _| match (&result, state) {
                (Poll::Pending, _) => BodyState::Drained,
                (Poll::Ready(Some(Ok(frame))), BodyState::UnreadSince(start)) => {
                    let data_bytes = frame.data_ref().map_or(0, Bytes::len);
                    BodyState::UnreadSince(Position {
                        byte_count: start.byte_count + FRAME_HEADER_BYTES + data_bytes,
                        frame_count: start.frame_count + 1,
                    })
                }
                (Poll::Ready(Some(Ok(_))), _) => state,
                (Poll::Ready(_), _) => BodyState::Ended,
            });
        result
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for TrackedBody {
    fn drop(&mut self) {
        self.tracker.update_state(|_, _| BodyState::Ended);
    }
}

pub(crate) type RequestBody = ChargedBody<TrackedBody>;

//! Charges what the HTTP/2 and TLS libraries retain for a connection, outside its streams' bodies.
//!
//! h2 parses frames as slices of its read buffer, and a slice of any size keeps that whole buffer
//! allocated. Its own limits count only the slices.
//!
//! | Retained | Charged by |
//! |---|---|
//! | Frames that a stream has not read | [`unread_input`] |
//! | Pseudo-headers in the HPACK table | [`header_table`] |
//! | Output that the socket has not taken | [`MeteredStream`] |

mod header_table;
mod unread_input;

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::header_table::HeaderTable;
pub(crate) use self::unread_input::{RequestBody, TrackedBody, UnreadInput};

use crate::transport::buffers::{Charge, ConnectionBuffers};

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16 << 10;
/// The plaintext that rustls buffers by default.
const MAX_TLS_OUTPUT_BYTES: usize = 64 << 10;

/// The frame types of RFC 9113. `CONTINUATION` is the last.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;

#[derive(Clone, Copy)]
struct FrameHeader {
    payload_bytes: usize,
    kind: u8,
    flags: u8,
}

#[derive(Clone, Copy)]
enum InputState {
    /// This many bytes of the next frame's header are read.
    ReadingHeader(usize),
    /// This many bytes of the header are passed on.
    PassingHeader(usize),
    /// This many bytes of the payload, or of the preface, remain.
    PassingPayload(usize),
    DiscardingPayload(usize),
}

/// The stream between HTTP/2 and TLS. It passes on every frame that HTTP/2 does not ignore.
pub(crate) struct MeteredStream<S> {
    stream: S,
    state: InputState,
    header_bytes: [u8; FRAME_HEADER_BYTES],
    unread_input: Arc<UnreadInput>,
    header_table: HeaderTable,
    table_charge: Charge,
    output_charge: Charge,
}

impl<S> MeteredStream<S> {
    pub fn new(
        stream: S,
        buffers: &Arc<ConnectionBuffers>,
        unread_input: Arc<UnreadInput>,
    ) -> Self {
        Self {
            stream,
            state: InputState::PassingPayload(PREFACE_BYTES),
            header_bytes: [0; FRAME_HEADER_BYTES],
            unread_input,
            header_table: HeaderTable::default(),
            table_charge: Charge::new(buffers, 0),
            output_charge: Charge::new(buffers, 0),
        }
    }

    fn get_frame_header(&self) -> FrameHeader {
        let [high, middle, low, kind, flags, ..] = self.header_bytes;
        FrameHeader {
            payload_bytes: u32::from_be_bytes([0, high, middle, low]) as usize,
            kind,
            flags,
        }
    }

    /// Returns the state that follows a complete frame header.
    fn begin_frame(&mut self) -> io::Result<InputState> {
        let header = self.get_frame_header();
        if header.kind > CONTINUATION
            && header.payload_bytes <= MAX_FRAME_BYTES
            && !self.header_table.has_partial_block()
        {
            return Ok(InputState::DiscardingPayload(header.payload_bytes));
        }
        self.header_table.begin_frame(header)?;
        self.table_charge
            .set_bytes(self.header_table.get_retained_bytes());
        self.unread_input.record_frame(
            FRAME_HEADER_BYTES + header.payload_bytes.min(MAX_FRAME_BYTES),
            matches!(header.kind, DATA | HEADERS),
        );
        Ok(InputState::PassingHeader(0))
    }
}

/// Returns the number of bytes read, or `None` at the end of the stream.
fn poll_read_slice<S: AsyncRead + Unpin>(
    stream: &mut S,
    context: &mut Context<'_>,
    destination: &mut [u8],
) -> Poll<io::Result<Option<usize>>> {
    let mut buffer = ReadBuf::new(destination);
    ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
    Poll::Ready(Ok(Some(buffer.filled().len()).filter(|&length| length > 0)))
}

impl<S: AsyncRead + Unpin> MeteredStream<S> {
    /// Returns the next state, or `None` at the end of the stream. `buffer` must not be full.
    fn poll_step(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<Option<InputState>>> {
        use InputState::{DiscardingPayload, PassingHeader, PassingPayload, ReadingHeader};
        Poll::Ready(Ok(match self.state {
            ReadingHeader(FRAME_HEADER_BYTES) => Some(self.begin_frame()?),
            ReadingHeader(offset) => {
                let destination = &mut self.header_bytes[offset..];
                ready!(poll_read_slice(&mut self.stream, context, destination))?
                    .map(|length| ReadingHeader(offset + length))
            }
            PassingHeader(FRAME_HEADER_BYTES) => {
                Some(PassingPayload(self.get_frame_header().payload_bytes))
            }
            PassingHeader(offset) => {
                let end = FRAME_HEADER_BYTES.min(offset + buffer.remaining());
                buffer.put_slice(&self.header_bytes[offset..end]);
                Some(PassingHeader(end))
            }
            PassingPayload(0) => {
                self.header_table.end_frame();
                self.table_charge
                    .set_bytes(self.header_table.get_retained_bytes());
                Some(ReadingHeader(0))
            }
            PassingPayload(remaining_bytes) => {
                let destination =
                    buffer.initialize_unfilled_to(remaining_bytes.min(buffer.remaining()));
                let length = ready!(poll_read_slice(&mut self.stream, context, destination))?;
                self.header_table
                    .add_payload(&destination[..length.unwrap_or(0)]);
                buffer.advance(length.unwrap_or(0));
                length.map(|length| PassingPayload(remaining_bytes - length))
            }
            DiscardingPayload(0) => Some(ReadingHeader(0)),
            DiscardingPayload(remaining_bytes) => {
                let destination =
                    buffer.initialize_unfilled_to(remaining_bytes.min(buffer.remaining()));
                ready!(poll_read_slice(&mut self.stream, context, destination))?
                    .map(|length| DiscardingPayload(remaining_bytes - length))
            }
        }))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        while buffer.remaining() > 0 {
            match self.poll_step(context, buffer) {
                Poll::Ready(Ok(Some(state))) => self.state = state,
                // The next call repeats the step.
                _ if buffer.filled().len() > initial_length => break,
                result => return result.map_ok(drop),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        let unflushed_bytes = self.output_charge.get_bytes() + length;
        self.output_charge
            .set_bytes(unflushed_bytes.min(MAX_TLS_OUTPUT_BYTES));
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.output_charge.set_bytes(0);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

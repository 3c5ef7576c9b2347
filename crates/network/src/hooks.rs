//! Interception points for test harnesses. A production node installs none.

use std::io::{self, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::config::Plane;
use crate::frame::{Frame, Priority};
use crate::socket::Socket;

/// The hooks of one mesh. They run on the thread that owns it, and during a handshake on the
/// handshake thread.
#[derive(Default)]
pub struct MeshHooks {
    pub link_layer: Option<Box<dyn LinkLayer>>,
    pub frame_filter: Option<Box<dyn FrameFilter>>,
}

/// Wraps each socket below TLS, to emulate delay, bandwidth caps and partitions.
pub trait LinkLayer: Send {
    /// Called for each new connection, before its TLS handshake. `None` closes the connection;
    /// the dialer retries within 100 ms.
    fn open_link(&mut self, now: Instant, plane: Plane, peer: usize) -> Option<Box<dyn Link>>;
}

/// The byte stream of one connection. The default methods pass bytes through.
///
/// `WouldBlock` suspends a direction until the socket becomes ready or the deadline passes. Any
/// other error closes the connection.
pub trait Link: Send {
    fn read(&mut self, _now: Instant, socket: &mut Socket, buffer: &mut [u8]) -> io::Result<usize> {
        socket.read(buffer)
    }

    /// Returns the accepted byte count. The link may keep accepted bytes and write them in
    /// [`Link::advance`].
    fn write(
        &mut self,
        _now: Instant,
        socket: &mut Socket,
        buffers: &[IoSlice<'_>],
    ) -> io::Result<usize> {
        socket.write_vectored(buffers)
    }

    /// Called when the deadline has passed, and when a full socket becomes writable. The mesh
    /// retries suspended reads and writes afterwards.
    fn advance(&mut self, _now: Instant, _socket: &mut Socket) -> io::Result<()> {
        Ok(())
    }

    /// Returns when [`Link::advance`] is next needed. Queried after each of the other calls. While
    /// the socket is full, a deadline in the past makes the mesh spin.
    fn get_next_deadline(&self) -> Option<Instant> {
        None
    }

    /// Returns the bytes that the link has read from the socket and [`Link::read`] has not returned.
    fn get_buffered_bytes(&self) -> usize {
        0
    }

    /// Called when the mesh has stalled: the socket's bytes may have arrived up to `duration` ago.
    fn handle_stall(&mut self, _duration: Duration) {}

    /// Called when the handshake has ended and frames start to flow.
    fn handle_established(&mut self, _now: Instant) {}
}

/// Sees, drops, rewrites, delays and injects whole frames. A frame passes only if the filter
/// puts it into the output, as the default methods do.
pub trait FrameFilter: Send {
    fn filter_outbound(
        &mut self,
        _now: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        output.send_frame(peer, priority, frame);
    }

    fn filter_inbound(
        &mut self,
        _now: Instant,
        peer: usize,
        message: Bytes,
        output: &mut FilterOutput,
    ) {
        output.deliver_frame(peer, message);
    }

    /// Returns when [`FrameFilter::handle_timeout`] is next needed. Queried in every poll.
    fn get_next_deadline(&self) -> Option<Instant> {
        None
    }

    fn handle_timeout(&mut self, _now: Instant, _output: &mut FilterOutput) {}
}

/// The frames that a [`FrameFilter`] emits. They are not filtered again.
#[derive(Debug, Default)]
pub struct FilterOutput {
    pub outbound: Vec<(usize, Priority, Frame)>,
    pub inbound: Vec<(usize, Bytes)>,
}

impl FilterOutput {
    /// Sends `frame` to `peer`. It is dropped if the peer is disconnected or its queue is full.
    pub fn send_frame(&mut self, peer: usize, priority: Priority, frame: Frame) {
        self.outbound.push((peer, priority, frame));
    }

    /// Delivers `message` to the owner of the mesh as if `peer` had sent it.
    pub fn deliver_frame(&mut self, peer: usize, message: Bytes) {
        self.inbound.push((peer, message));
    }
}

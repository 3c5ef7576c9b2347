//! Makes the headers and the message of a call share one TCP segment.
//!
//! The HTTP/2 library passes a request's body to the connection only after it has opened the stream,
//! from another task. If the connection wrote at once, each call would be two segments, and the node
//! would acknowledge them with a third.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream whose first write after the start of a call yields to the other tasks once.
pub(crate) struct CallStream<S> {
    stream: S,
    has_new_call: Arc<AtomicBool>,
    /// A write yields at most once, however many calls start.
    has_yielded: bool,
}

impl<S> CallStream<S> {
    pub fn new(stream: S, has_new_call: Arc<AtomicBool>) -> Self {
        Self {
            stream,
            has_new_call,
            has_yielded: false,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CallStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CallStream<S> {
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
        self.has_yielded = self.has_new_call.swap(false, Relaxed) && !self.has_yielded;
        if self.has_yielded {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

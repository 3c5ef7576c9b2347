//! Joins what HTTP/2 writes during one poll of a connection into one TLS record and TCP segment.
//!
//! The HTTP/2 library flushes after every data frame above 256 bytes. A read's answer and its
//! trailers would thus be two segments, and answers that are ready together would share none.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The payload of a TLS record. A larger write is not copied.
const BUFFER_BYTES: usize = 16 << 10;

struct BufferedStream<S> {
    stream: S,
    buffer: BytesMut,
}

impl<S: AsyncWrite + Unpin> BufferedStream<S> {
    fn poll_drain(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffer.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.buffer))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.buffer.advance(length),
            }
        }
        // Most connections are idle most of the time.
        self.buffer = BytesMut::new();
        Poll::Ready(Ok(()))
    }

    fn poll_drain_and_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

/// A stream that is flushed by [`run_connection`] instead of by its user.
pub(crate) struct DeferredFlush<S>(Arc<Mutex<BufferedStream<S>>>);

/// Runs the future that `serve_stream` returns, and flushes `stream` after each poll of it.
pub(crate) async fn run_connection<S: AsyncWrite + Unpin, F: Future>(
    stream: S,
    serve_stream: impl FnOnce(DeferredFlush<S>) -> F,
) -> io::Result<F::Output> {
    let buffer = BytesMut::new();
    let shared = Arc::new(Mutex::new(BufferedStream { stream, buffer }));
    let mut connection = pin!(serve_stream(DeferredFlush(shared.clone())));
    poll_fn(|context| {
        if let Poll::Ready(output) = connection.as_mut().poll(context) {
            return Poll::Ready(Ok(output));
        }
        if shared.lock().poll_drain_and_flush(context)?.is_pending() {
            // Otherwise the connection could send only one window per pause.
            crate::shard::suspend_pauses();
        }
        Poll::Pending
    })
    .await
}

impl<S: AsyncRead + Unpin> AsyncRead for DeferredFlush<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DeferredFlush<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut buffered = self.0.lock();
        let length = slices.iter().map(|slice| slice.len()).sum();
        if buffered.buffer.len() + length > BUFFER_BYTES {
            ready!(buffered.poll_drain(context))?;
        }
        if length > BUFFER_BYTES {
            return Pin::new(&mut buffered.stream).poll_write_vectored(context, slices);
        }
        buffered.buffer.reserve(length);
        for slice in slices {
            buffered.buffer.extend_from_slice(slice);
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut buffered = self.0.lock();
        ready!(buffered.poll_drain(context))?;
        Pin::new(&mut buffered.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn writes_are_held_until_the_end_of_the_poll() {
        let (stream, mut peer) = duplex(BUFFER_BYTES);
        let received = run_connection(stream, async |mut stream| {
            let mut received = [0; 16];
            for frame in [&b"data"[..], b"trailers"] {
                stream.write_all(frame).await.unwrap();
                stream.flush().await.unwrap();
                assert!(peer.read(&mut received).now_or_never().is_none());
            }
            let length = peer.read(&mut received).await.unwrap();
            received[..length].to_vec()
        });
        assert_eq!(received.await.unwrap(), b"datatrailers");
    }

    #[tokio::test]
    async fn writes_of_any_size_arrive_in_order_at_a_slow_peer() {
        let (stream, mut peer) = duplex(100);
        let lengths = [1, BUFFER_BYTES, 7, 3 * BUFFER_BYTES, 0, BUFFER_BYTES - 1, 2];
        let frames: Vec<_> = (0..)
            .zip(lengths)
            .map(|(value, length)| vec![value; length])
            .collect();
        let writer = run_connection(stream, async |mut stream| {
            for frame in &frames {
                stream.write_all(frame).await.unwrap();
                assert!(stream.0.lock().buffer.len() <= BUFFER_BYTES);
            }
            stream.shutdown().await.unwrap();
        });
        let mut received = Vec::new();
        tokio::try_join!(writer, peer.read_to_end(&mut received)).unwrap();
        assert_eq!(received, frames.concat());
    }
}

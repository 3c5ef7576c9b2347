//! The bytes of a TCP stream on their way from the kernel to TLS.
//!
//! Linux sends an acknowledgement when a read empties a socket that has received two short segments since its last
//! write. A lock and a commit vote are two such segments, so each block would cost one more packet on every link.
//! A control socket therefore peeks at its input, and leaves the last byte in the kernel. The acknowledgement then
//! travels with the next write, or after the kernel's 40 ms.
//!
//! The bytes of a [datagram](crate::repair) enter here too, and their copies in the kernel are skipped.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};

use mio::net::TcpStream;

/// The size of one read into the spool.
const SPOOL_READ_BYTES: usize = 16 << 10;
/// Datagrams may be this far ahead of TCP. That bounds the input that is skipped at no charge to the peer.
const MAX_REPEATED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct SocketInput {
    /// Input that precedes the new bytes in the kernel.
    spool: VecDeque<u8>,
    /// The count of the kernel's next bytes that were already returned or spooled.
    repeated_bytes: usize,
    pub(crate) retains_last_byte: bool,
    pub(crate) is_readable: bool,
    /// The peer has closed or reset the stream, so no further readiness event will come.
    pub(crate) is_closing: bool,
    /// The count of bytes that reads have returned.
    pub(crate) received_bytes: u64,
}

impl SocketInput {
    /// Returns `WouldBlock` without a system call while the stream is known to have no input.
    pub(crate) fn read_bytes(
        &mut self,
        stream: &TcpStream,
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        let byte_count = match self.spool.is_empty() {
            true => self.read_kernel(stream, buffer)?,
            false => self.spool.read(buffer)?,
        };
        if self.spool.is_empty() {
            self.spool = VecDeque::new();
        }
        self.received_bytes += byte_count as u64;
        Ok(byte_count)
    }

    fn read_kernel(&mut self, stream: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        while self.is_readable {
            let (byte_count, consumed_bytes) = (self.copy_from_kernel(stream, buffer))
                .inspect_err(|error| self.is_readable = error.kind() != ErrorKind::WouldBlock)?;
            // A short read has drained a stream socket (epoll(7)), so the read that would
            // return `WouldBlock` is not needed.
            self.is_readable = byte_count == buffer.len() || self.is_closing;
            let start = self.repeated_bytes.min(byte_count);
            self.repeated_bytes = self.repeated_bytes.max(byte_count) - consumed_bytes;
            if start < byte_count || byte_count == 0 {
                buffer.copy_within(start..byte_count, 0);
                return Ok(byte_count - start);
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }

    /// Returns the count of copied bytes, and the count of those that have left the kernel.
    fn copy_from_kernel(
        &self,
        mut stream: &TcpStream,
        buffer: &mut [u8],
    ) -> io::Result<(usize, usize)> {
        // A retained byte would hide the end of the stream.
        if !self.retains_last_byte || self.is_closing {
            return stream.read(buffer).map(|count| (count, count));
        }
        let byte_count = stream.peek(buffer)?;
        let consumed_bytes = match byte_count == buffer.len() {
            true => stream.read(buffer)?,
            false if byte_count > 1 => stream.read(&mut buffer[..byte_count - 1])?,
            false => 0,
        };
        Ok((byte_count, consumed_bytes))
    }

    /// Takes a copy of the stream's `bytes` at `offset`, if they continue it. Returns whether any of them were new.
    pub(crate) fn insert_bytes(&mut self, offset: u64, bytes: &[u8]) -> bool {
        let known_bytes = (self.received_bytes + self.spool.len() as u64).checked_sub(offset);
        let new_bytes = (known_bytes.and_then(|count| bytes.get(usize::try_from(count).ok()?..)))
            .filter(|_| self.repeated_bytes < MAX_REPEATED_BYTES)
            .unwrap_or_default();
        self.spool.extend(new_bytes);
        self.repeated_bytes += new_bytes.len();
        !new_bytes.is_empty()
    }

    /// Moves input from the kernel to the spool, until that has `max_bytes`. The next read of the
    /// stream reports its end or failure.
    pub(crate) fn fill_spool(&mut self, stream: &TcpStream, max_bytes: usize) {
        let mut buffer = [0; SPOOL_READ_BYTES];
        self.is_readable = true;
        while let free_bytes @ 1.. = max_bytes.saturating_sub(self.spool.len())
            && let Ok(byte_count @ 1..) =
                self.read_kernel(stream, &mut buffer[..free_bytes.min(SPOOL_READ_BYTES)])
        {
            self.spool.extend(&buffer[..byte_count]);
        }
        self.is_readable = true;
    }

    /// Returns the count of bytes that have reached this host and that no read has returned, or `None` if the stream
    /// has ended.
    pub(crate) fn get_unread_bytes(&self, stream: &TcpStream) -> Option<u64> {
        let kernel_bytes = rustix::io::ioctl_fionread(stream).ok()?;
        let new_bytes = kernel_bytes.saturating_sub(self.repeated_bytes as u64);
        (!self.is_closing).then_some(new_bytes + self.spool.len() as u64)
    }

    /// Returns the count of bytes by which this input is ahead of the kernel's read position.
    pub(crate) fn get_repeated_bytes(&self) -> usize {
        self.repeated_bytes
    }

    /// Lets the kernel acknowledge at once. It must also precede the closure, which resets the connection and drops
    /// unacknowledged output if any input is left.
    pub(crate) fn consume_retained_byte(&mut self, mut stream: &TcpStream) {
        if self.repeated_bytes > 0 {
            self.repeated_bytes -= stream.read(&mut [0]).unwrap_or(0);
        }
    }
}

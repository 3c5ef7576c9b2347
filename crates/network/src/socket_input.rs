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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug)]
    enum Step {
        WriteSegment {
            size_bytes: usize,
        },
        /// It begins this far before the end of the known bytes, or behind it.
        InsertDatagram {
            overlap_bytes: isize,
            size_bytes: usize,
        },
        Read {
            buffer_bytes: usize,
        },
        FillSpool {
            max_bytes: usize,
        },
        ConsumeRetainedByte,
    }

    fn create_step() -> impl Strategy<Value = Step> {
        prop_oneof![
            (1..40_usize).prop_map(|size_bytes| Step::WriteSegment { size_bytes }),
            (-5..20_isize, 0..40_usize).prop_map(|(overlap_bytes, size_bytes)| {
                Step::InsertDatagram {
                    overlap_bytes,
                    size_bytes,
                }
            }),
            (1..50_usize).prop_map(|buffer_bytes| Step::Read { buffer_bytes }),
            (0..50_usize).prop_map(|max_bytes| Step::FillSpool { max_bytes }),
            Just(Step::ConsumeRetainedByte),
        ]
    }

    fn list_stream_bytes(start: usize, size_bytes: usize) -> Vec<u8> {
        Vec::from_iter((start..start + size_bytes).map(|offset| (offset % 251) as u8))
    }

    proptest! {
        #[test]
        fn any_mix_of_segments_and_datagrams_yields_the_stream_once(
            steps in prop::collection::vec(create_step(), 0..80),
            retains_last_byte: bool,
        ) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut sender = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            sender.set_nodelay(true).unwrap();
            let (stream, _) = listener.accept().unwrap();
            stream.set_nonblocking(true).unwrap();
            let stream = TcpStream::from_std(stream);
            let mut input = SocketInput { retains_last_byte, ..SocketInput::default() };
            let (mut written_bytes, mut known_bytes, mut output) = (0, 0, Vec::<u8>::new());
            let mut read_input = |input: &mut SocketInput, buffer_bytes| {
                let mut buffer = vec![0; buffer_bytes];
                let byte_count = input.read_bytes(&stream, &mut buffer).ok()?;
                output.extend(&buffer[..byte_count]);
                Some(byte_count)
            };
            for step in steps {
                match step {
                    Step::WriteSegment { size_bytes } => {
                        sender.write_all(&list_stream_bytes(written_bytes, size_bytes)).unwrap();
                        (written_bytes, input.is_readable) = (written_bytes + size_bytes, true);
                    }
                    Step::InsertDatagram { overlap_bytes, size_bytes } => {
                        let offset = usize::saturating_add_signed(known_bytes, -overlap_bytes);
                        let is_new = input.insert_bytes(offset as u64, &list_stream_bytes(offset, size_bytes));
                        prop_assert_eq!(is_new, (offset..offset + size_bytes).contains(&known_bytes));
                    }
                    Step::Read { buffer_bytes } => prop_assert_ne!(read_input(&mut input, buffer_bytes), Some(0)),
                    Step::FillSpool { max_bytes } => input.fill_spool(&stream, max_bytes),
                    Step::ConsumeRetainedByte => input.consume_retained_byte(&stream),
                }
                known_bytes = input.received_bytes as usize + input.spool.len();
                // A barrier would wait forever for more.
                let arrived_bytes = input.received_bytes + input.get_unread_bytes(&stream).unwrap();
                prop_assert!(arrived_bytes as usize <= known_bytes.max(written_bytes));
            }
            let total_bytes = known_bytes.max(written_bytes);
            sender.write_all(&list_stream_bytes(written_bytes, total_bytes - written_bytes)).unwrap();
            drop(sender);
            // A barrier waits for every byte that TCP has delivered.
            while input.received_bytes + input.get_unread_bytes(&stream).unwrap() < total_bytes as u64 {}
            (input.is_closing, input.is_readable) = (true, true);
            while read_input(&mut input, 7) != Some(0) {
                input.is_readable = true;
            }
            prop_assert_eq!(output, list_stream_bytes(0, total_bytes));
        }
    }
}

//! Non-blocking TCP sockets that remember their readiness.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};

use mio::Interest;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream, UdpSocket};
use socket2::{Domain, SockRef, Type};

use crate::config::{MeshConfig, Plane};
use crate::congestion::{CongestionSelector, check_bbr};
use crate::error::ConnectionError;
use crate::hooks::Link;
use crate::listen::bind_with_options;
use crate::repair::{DatagramKeys, Repair};
use crate::send_window::{SendWindow, read_tcp_info};
use crate::socket_input::SocketInput;
use crate::socket_options::{check_buffer_sizes, configure_socket};

pub(crate) const SOCKET_INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);
/// One more than the writes of a block.
const MAX_UNANSWERED_RECORD_COUNT: u32 = 4;

/// The options precede the TCP handshake, which fixes the window scale and starts congestion control.
fn create_socket(address: SocketAddr, config: &MeshConfig) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    configure_socket(&SockRef::from(&socket), address, config)?;
    Ok(socket)
}

pub(crate) fn bind_listener(address: SocketAddr, config: &MeshConfig) -> io::Result<TcpListener> {
    let listener = bind_with_options(address, |socket, address| {
        configure_socket(&SockRef::from(socket), address, config)?;
        match config.plane {
            // Accepted sockets would inherit a grown buffer from the listener.
            Plane::Control => {
                check_buffer_sizes(&SockRef::from(&create_socket(address, config)?), config)
            }
            Plane::Bulk => {
                check_bbr(&SockRef::from(&create_socket(address, config)?));
                Ok(())
            }
        }
    })?;
    Ok(TcpListener::from_std(listener))
}

/// Starts to connect. The stream becomes writable when the attempt has ended.
pub(crate) fn connect_stream(address: SocketAddr, config: &MeshConfig) -> io::Result<TcpStream> {
    let socket = create_socket(address, config)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// A TCP stream that returns `WouldBlock` without a system call while it is known not to be ready.
pub struct Socket {
    stream: TcpStream,
    pub(crate) input: SocketInput,
    pub(crate) repair: Option<Box<Repair>>,
    /// The records that were read since the last write.
    unanswered_record_count: u32,
    is_writable: bool,
    pub(crate) sent_bytes: u64,
}

impl Socket {
    fn new(stream: TcpStream, remote_address: SocketAddr, config: &MeshConfig) -> io::Result<Self> {
        // An accepted socket does not inherit every option of its listener.
        configure_socket(&SockRef::from(&stream), remote_address, config)?;
        Ok(Self {
            stream,
            input: SocketInput::default(),
            repair: None,
            unanswered_record_count: 0,
            is_writable: false,
            sent_bytes: 0,
        })
    }

    /// Opens the socket for [datagrams](crate::repair), and returns it for its registration.
    pub(crate) fn start_repair(
        &mut self,
        keys: DatagramKeys,
        config: &MeshConfig,
        origin: Instant,
    ) -> io::Result<&mut UdpSocket> {
        let repair = Repair::new(&self.stream, self.sent_bytes, keys, config, origin)?;
        Ok(&mut self.repair.insert(repair.into()).socket)
    }

    pub(crate) fn repeat_overdue_bytes(&mut self, delta: Duration, now: Instant) -> io::Result<()> {
        (self.repair.as_mut()).map_or(Ok(()), |repair| {
            repair.repeat_overdue_bytes(&self.stream, delta, now)
        })
    }

    /// Notes that a TLS record, which is one write of the peer, has been read.
    ///
    /// The peer's congestion window counts segments, so it must not wait for the acknowledgement of many short ones.
    /// Losses shrink that window to as few as two.
    pub(crate) fn count_record(&mut self) {
        self.unanswered_record_count += 1;
        if self.unanswered_record_count >= MAX_UNANSWERED_RECORD_COUNT
            || self.repair.as_ref().is_some_and(|repair| repair.is_lossy())
        {
            self.unanswered_record_count = 0;
            self.input.consume_retained_byte(&self.stream);
        }
    }

    /// See [`SocketInput::fill_spool`].
    pub(crate) fn spool_input(&mut self, max_bytes: usize) {
        self.input.fill_spool(&self.stream, max_bytes);
    }

    /// Returns the count of received segments with data. It wraps.
    pub(crate) fn get_segment_count(&self) -> Option<u32> {
        let (info, _) = read_tcp_info(&self.stream).ok()?;
        Some(info.tcpi_data_segs_in)
    }

    /// Returns the kernel memory of the unread segments, and its limit.
    pub(crate) fn get_receive_memory(&self) -> Option<[usize; 2]> {
        let mut counters = [0_u32; 2];
        let mut length = size_of_val(&counters) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `counters`.
        let result = unsafe {
            libc::getsockopt(
                self.stream.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                counters.as_mut_ptr().cast(),
                &mut length,
            )
        };
        (result == 0).then(|| counters.map(|bytes| bytes as usize))
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let repeated_bytes = self.input.get_repeated_bytes();
        match (
            self.input.read_bytes(&self.stream, buffer),
            &mut self.repair,
        ) {
            (Err(error), Some(repair)) if error.kind() == ErrorKind::WouldBlock => {
                if self.input.get_repeated_bytes() < repeated_bytes {
                    repair.charge_repeated_input();
                }
                match repair.receive_datagrams(&mut self.input) {
                    true => self.input.read_bytes(&self.stream, buffer),
                    false => Err(error),
                }
            }
            (result, _) => result,
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.input.consume_retained_byte(&self.stream);
    }
}

impl Write for Socket {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        if !self.is_writable {
            return Err(ErrorKind::WouldBlock.into());
        }
        let result =
            SockRef::from(&self.stream).send_vectored_with_flags(buffers, libc::MSG_NOSIGNAL);
        match &result {
            &Ok(byte_count) => {
                self.sent_bytes += byte_count as u64;
                self.unanswered_record_count = 0;
                if let Some(repair) = &mut self.repair {
                    repair.record_write(buffers, byte_count);
                }
            }
            Err(error) => self.is_writable = error.kind() != ErrorKind::WouldBlock,
        }
        result
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A socket with its optional [`Link`]: the byte stream that TLS runs on.
pub(crate) struct Transport {
    pub(crate) socket: Socket,
    pub(crate) link: Option<Box<dyn Link>>,
    pub(crate) remote_address: SocketAddr,
    has_become_writable: bool,
    congestion: CongestionSelector,
}

impl Transport {
    pub(crate) fn new(
        stream: TcpStream,
        remote_address: SocketAddr,
        config: &MeshConfig,
    ) -> io::Result<Self> {
        let socket = Socket::new(stream, remote_address, config)?;
        Ok(Self {
            socket,
            link: None,
            remote_address,
            has_become_writable: false,
            congestion: CongestionSelector::default(),
        })
    }

    pub(crate) fn get_stream(&mut self) -> &mut TcpStream {
        &mut self.socket.stream
    }

    pub(crate) fn handle_readiness(&mut self, event: &Event) {
        let socket = &mut self.socket;
        socket.input.is_closing |= event.is_read_closed() || event.is_error();
        socket.input.is_readable |= event.is_readable() || socket.input.is_closing;
        if !socket.is_writable && (event.is_writable() || socket.input.is_closing) {
            socket.is_writable = true;
            self.has_become_writable = true;
        }
    }

    /// Whether an outgoing connection attempt has ended, with or without success.
    pub(crate) fn is_writable(&self) -> bool {
        self.socket.is_writable
    }

    /// Returns the bytes that can leave at once, but at least 1, or `None` until the socket is writable.
    pub(crate) fn read_send_window(&mut self, now: Instant) -> io::Result<Option<usize>> {
        // A link has a queue of its own in front of the socket.
        if self.link.is_some() {
            return Ok(Some(usize::MAX));
        }
        let window = ignore_would_block(SendWindow::read_if_writable(&self.socket.stream))?;
        self.socket.is_writable = window.is_some();
        if let Some(window) = &window {
            (self.congestion).update_socket(&self.socket.stream, window, now);
        }
        Ok(window.map(|window| window.available_bytes))
    }

    /// Returns the bytes that wait in the kernel, spool and link, or `None` if the stream has ended.
    pub(crate) fn get_unread_bytes(&self) -> Option<u64> {
        let socket_bytes = self.socket.input.get_unread_bytes(&self.socket.stream)?;
        let link_bytes = self
            .link
            .as_ref()
            .map_or(0, |link| link.get_buffered_bytes());
        Some(socket_bytes + link_bytes as u64)
    }

    pub(crate) fn handle_stall(&mut self, duration: Duration) {
        if let Some(link) = &mut self.link {
            self.socket.input.is_readable = true;
            link.handle_stall(duration);
        }
    }

    pub(crate) fn get_link_deadline(&self) -> Option<Instant> {
        self.link.as_ref()?.get_next_deadline()
    }

    /// Runs the link if its deadline has passed or the socket has become writable.
    pub(crate) fn advance_link(&mut self, now: Instant) -> io::Result<()> {
        let has_become_writable = std::mem::take(&mut self.has_become_writable);
        let Some(link) = &mut self.link else {
            return Ok(());
        };
        if has_become_writable
            || link
                .get_next_deadline()
                .is_some_and(|deadline| deadline <= now)
        {
            ignore_would_block(link.advance(now, &mut self.socket))?;
        }
        Ok(())
    }

    /// Writes the pending TLS records. Returns whether all of them were accepted.
    pub(crate) fn write_records(&mut self, tls: &mut rustls::Connection) -> io::Result<bool> {
        while tls.wants_write() {
            if ignore_would_block(tls.write_tls(self))?.is_none_or(|byte_count| byte_count == 0) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Read for Transport {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.link {
            Some(link) => link.read(Instant::now(), &mut self.socket, buffer),
            None => self.socket.read(buffer),
        }
    }
}

impl Write for Transport {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        match &mut self.link {
            Some(link) => link.write(Instant::now(), &mut self.socket, buffers),
            None => self.socket.write_vectored(buffers),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Maps `WouldBlock` to `None`.
pub(crate) fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// Maps `WouldBlock` to `None`, and the end of the stream to an error.
pub(crate) fn check_read(result: io::Result<usize>) -> Result<Option<usize>, ConnectionError> {
    match ignore_would_block(result)? {
        Some(0) => Err(ConnectionError::ClosedByPeer),
        byte_count => Ok(byte_count),
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::{Digest, SecretKey};

    use super::*;

    /// Otherwise the unfinished handshakes of one port could occupy 5 GiB, far above `net.ipv4.tcp_mem`.
    #[test]
    fn unauthenticated_socket_has_the_default_receive_buffer() {
        let (key, delta) = (SecretKey::from_seed([1; 32]), Duration::from_millis(100));
        let config = MeshConfig::new_control(Digest::ZERO, &key, None, Vec::new(), 4_096, delta);
        let listener = bind_listener(([127, 0, 0, 1], 0).into(), &config).unwrap();
        SockRef::from(&listener).set_nonblocking(false).unwrap();
        let stranger = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, address) = listener.accept().unwrap();
        let transport = Transport::new(stream, address, &config).unwrap();
        assert_eq!(
            transport.socket.get_receive_memory().unwrap()[1],
            SockRef::from(&stranger).recv_buffer_size().unwrap()
        );
    }
}

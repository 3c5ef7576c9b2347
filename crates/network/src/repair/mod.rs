//! Repair of lost TCP segments on the control plane, by datagrams.
//!
//! TCP needs a later segment or a timer to detect a loss, and then another round trip, which can exceed Δ. So from
//! transport version 3 on, each control connection has a UDP socket with the same two addresses. The sender repeats
//! the bytes of the TCP stream that stay unacknowledged ([`schedule`]), and the receiver takes each byte from the path
//! that delivers it first. TLS and everything above it see one ordered stream.
//!
//! A datagram can only make a byte arrive earlier. TCP still carries every byte, also for a stalled sender, so no
//! proof depends on datagrams, and a link that blocks UDP works as under version 2.

mod datagram;
mod loss;
mod schedule;

use std::io::{self, ErrorKind, IoSlice};
use std::time::{Duration, Instant};

use mio::net::{TcpStream, UdpSocket};
use socket2::{Domain, SockRef, Type};
use vatrena_flow::{RateLimit, RateLimiter};

pub(crate) use self::datagram::DatagramKeys;
use self::datagram::{DATAGRAM_OVERHEAD_BYTES, MAX_DATAGRAM_BYTES};
use self::loss::SegmentCounts;
use self::schedule::{RepeatSchedule, TcpState};
use crate::config::MeshConfig;
use crate::packet_counts::PacketCounts;
use crate::send_window::read_tcp_info;
use crate::socket_input::SocketInput;
use crate::socket_options::set_traffic_class;

/// The first transport version with datagrams.
pub(crate) const REPAIR_VERSION: u8 = 3;
/// The cost of one peer's datagrams. It is apart from the receive budget, so that repetitions never make a barrier
/// skip a correct peer. The excess stays unread.
const RECEIVE_LIMIT: RateLimit = RateLimit::per_second(2 << 20, 128 << 10);
/// The cost of a datagram beyond its length, and of a read that finds only what datagrams have delivered.
const READ_COST_BYTES: u64 = 2 << 10;
/// The bytes that are repeated to one peer, which can withhold its acknowledgements. One of 64 validators writes
/// about 80 kB a second to each other one.
const SEND_LIMIT: RateLimit = RateLimit::per_second(128 << 10, 128 << 10);
/// Every IPv4 path carries this, whatever segment size the peer has announced.
const MIN_DATAGRAM_BYTES: usize = 536;

pub(crate) struct Repair {
    pub(crate) socket: UdpSocket,
    pub(crate) is_readable: bool,
    keys: DatagramKeys,
    schedule: RepeatSchedule,
    send_limiter: RateLimiter,
    receive_limiter: RateLimiter,
    /// The origin of the times of `schedule` and the limiters.
    origin: Instant,
    /// Since the last call of [`Self::add_new_counts`].
    sent_count: u64,
    useful_count: u64,
}

impl Repair {
    /// `stream` has taken `sent_bytes` so far. The times of all connections with one `origin` share a grid.
    pub(crate) fn new(
        stream: &TcpStream,
        sent_bytes: u64,
        keys: DatagramKeys,
        config: &MeshConfig,
        origin: Instant,
    ) -> io::Result<Self> {
        let (local_address, remote_address) = (stream.local_addr()?, stream.peer_addr()?);
        let domain = Domain::for_address(local_address);
        let socket = socket2::Socket::new(domain, Type::DGRAM.nonblocking(), None)?;
        // Accepted connections share one port. The kernel selects the socket by the remote address.
        socket.set_reuse_address(true)?;
        if local_address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        set_traffic_class(&SockRef::from(&socket), remote_address, config)?;
        socket.bind(&local_address.into())?;
        socket.connect(&remote_address.into())?;
        Ok(Self {
            socket: UdpSocket::from_std(socket.into()),
            is_readable: true,
            keys,
            schedule: RepeatSchedule::new(sent_bytes),
            send_limiter: RateLimiter::new(SEND_LIMIT),
            receive_limiter: RateLimiter::new(RECEIVE_LIMIT),
            origin,
            sent_count: 0,
            useful_count: 0,
        })
    }

    /// Records that the kernel has taken the first `byte_count` bytes of `buffers`.
    pub(crate) fn record_write(&mut self, buffers: &[IoSlice<'_>], mut byte_count: usize) {
        let parts = buffers.iter().map(|buffer| {
            let part = &buffer[..buffer.len().min(byte_count)];
            byte_count -= part.len();
            part
        });
        self.schedule.record_write(self.origin.elapsed(), parts);
    }

    /// Returns when [`Self::repeat_overdue_bytes`] must be called.
    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        Some(self.origin + self.schedule.get_next_deadline()?)
    }

    pub(crate) fn is_lossy(&self) -> bool {
        self.schedule.losses.is_lossy(self.origin.elapsed())
    }

    pub(crate) fn get_loss_permille(&self) -> u32 {
        self.schedule.losses.get_loss_permille()
    }

    pub(crate) fn repeat_overdue_bytes(
        &mut self,
        stream: &TcpStream,
        delta: Duration,
        now: Instant,
    ) -> io::Result<()> {
        if self.get_next_deadline().is_none_or(|time| time > now) {
            return Ok(());
        }
        let (info, _) = read_tcp_info(stream)?;
        let now = now.saturating_duration_since(self.origin);
        let (mut offset, bytes) = self
            .schedule
            .take_due_bytes(now, delta, convert_info(&info));
        if !(self.send_limiter).try_consume_tokens(now, bytes.len() as u64) {
            return Ok(());
        }
        // A larger datagram would be fragmented.
        let part_bytes = (info.tcpi_snd_mss as usize).clamp(MIN_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES)
            - DATAGRAM_OVERHEAD_BYTES;
        for part in bytes.chunks(part_bytes) {
            // A full buffer or an ICMP error loses only this repetition.
            let result = self.socket.send(&self.keys.encode_datagram(offset, part));
            self.sent_count += u64::from(result.is_ok());
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Charges a read of the TCP socket that the receive budget does not see, since it has returned nothing.
    pub(crate) fn charge_repeated_input(&mut self) {
        (self.receive_limiter).consume_tokens(self.origin.elapsed(), READ_COST_BYTES);
    }

    /// Reads datagrams until one continues `input`, and returns whether one did.
    pub(crate) fn receive_datagrams(&mut self, input: &mut SocketInput) -> bool {
        if !self.is_readable {
            return false;
        }
        let (now, mut buffer) = (self.origin.elapsed(), [0; MAX_DATAGRAM_BYTES]);
        while self.receive_limiter.has_tokens(now) {
            let byte_count = match self.socket.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                // Any other error reports an ICMP message about an earlier datagram.
                result => result.unwrap_or(0),
            };
            (self.receive_limiter).consume_tokens(now, READ_COST_BYTES + byte_count as u64);
            if let Some((offset, bytes)) = self.keys.decode_datagram(&buffer[..byte_count])
                && input.insert_bytes(offset, bytes)
            {
                self.useful_count += 1;
                return true;
            }
        }
        false
    }

    /// Adds the datagrams since the last call to `totals`.
    pub(crate) fn add_new_counts(&mut self, totals: &mut PacketCounts) {
        totals.datagram_count += std::mem::take(&mut self.sent_count);
        totals.useful_datagram_count += std::mem::take(&mut self.useful_count);
    }
}

fn convert_info(info: &libc::tcp_info) -> TcpState {
    let convert_time = |time_us: u32| Duration::from_micros(time_us.into());
    TcpState {
        unacknowledged_bytes: (info.tcpi_bytes_sent + u64::from(info.tcpi_notsent_bytes))
            .saturating_sub(info.tcpi_bytes_retrans + info.tcpi_bytes_acked),
        min_round_trip: convert_time(info.tcpi_min_rtt),
        mean_ack_time: convert_time(info.tcpi_rtt),
        ack_time_deviation: convert_time(info.tcpi_rttvar),
        segments: SegmentCounts {
            sent_count: info.tcpi_data_segs_out,
            retransmitted_count: info.tcpi_total_retrans,
            duplicate_count: info.tcpi_dsack_dups,
        },
    }
}

//! What a TCP socket can transmit at once, and what it has transmitted.
//!
//! Pacing the writes paces the link only if each write leaves at once. Bytes behind a closed window wait
//! in the kernel, and a receiver with many connections could release them all together.

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd};

use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;

use crate::congestion::select_cubic;

/// The Ethernet, IPv6 and TCP headers of a segment, with timestamps.
pub const SEGMENT_HEADER_BYTES: usize = 86;

/// Returns `TCP_INFO`, and the length of the prefix that the kernel has filled.
pub(crate) fn read_tcp_info(socket: &impl AsFd) -> io::Result<(libc::tcp_info, usize)> {
    // SAFETY: `tcp_info` consists of integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok((info, length as usize))
}

/// A snapshot of the sending side of a socket.
#[derive(Clone, Copy, Debug)]
pub struct SendWindow {
    /// The further bytes that both the receiver's window and the congestion window admit.
    pub available_bytes: usize,
    /// The bytes that were written but not yet transmitted.
    pub unsent_bytes: usize,
    pub segment_bytes: usize,
    pub retransmitted_bytes: u64,
    /// Includes retransmissions and acknowledgements. It wraps.
    pub sent_segment_count: u32,
}

impl SendWindow {
    /// Makes `socket` writable only while it has no unsent byte.
    pub fn configure_socket(socket: &impl AsFd) -> io::Result<()> {
        let socket = SockRef::from(socket);
        select_cubic(&socket);
        socket.set_tcp_notsent_lowat(1)
    }

    pub fn read_from_socket(socket: &impl AsFd) -> io::Result<Self> {
        let (info, length) = read_tcp_info(socket)?;
        // Linux reports the receiver's window since version 5.4.
        let receive_window_bytes = match length > offset_of!(libc::tcp_info, tcpi_snd_wnd) {
            true => u64::from(info.tcpi_snd_wnd),
            false => u64::MAX,
        };
        let unacknowledged_bytes =
            (info.tcpi_bytes_sent).saturating_sub(info.tcpi_bytes_retrans + info.tcpi_bytes_acked);
        let in_flight_count = (info.tcpi_unacked + info.tcpi_retrans)
            .saturating_sub(info.tcpi_sacked + info.tcpi_lost);
        let free_segment_count = info.tcpi_snd_cwnd.saturating_sub(in_flight_count);
        let available_bytes = (receive_window_bytes.saturating_sub(unacknowledged_bytes))
            .min(u64::from(free_segment_count) * u64::from(info.tcpi_snd_mss))
            .saturating_sub(info.tcpi_notsent_bytes.into());
        Ok(Self {
            available_bytes: available_bytes as usize,
            unsent_bytes: info.tcpi_notsent_bytes as usize,
            segment_bytes: (info.tcpi_snd_mss as usize).max(1),
            retransmitted_bytes: info.tcpi_bytes_retrans,
            sent_segment_count: info.tcpi_segs_out,
        })
    }

    /// Like [`Self::read_from_socket`], with at least one available byte. Returns `WouldBlock` if the
    /// window is closed and a readiness event will report its opening.
    ///
    /// The kernel reports an opening only by transmitting, so one byte may wait behind a closed window.
    pub fn read_if_writable(socket: &impl AsFd) -> io::Result<Self> {
        let mut window = Self::read_from_socket(socket)?;
        if window.available_bytes == 0 && window.unsent_bytes > 0 {
            // A poll that finds the socket full also requests the next readiness event.
            let mut descriptors = [PollFd::new(socket, PollFlags::OUT)];
            let poll_socket = || rustix::event::poll(&mut descriptors, Some(&Timespec::default()));
            if rustix::io::retry_on_intr(poll_socket)? == 0 {
                return Err(io::ErrorKind::WouldBlock.into());
            }
        }
        window.available_bytes = window.available_bytes.max(1);
        Ok(window)
    }
}

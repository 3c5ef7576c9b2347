//! Selects the congestion control of a TCP connection.
//!
//! The node paces its own output, so the kernel should send each write at once. CUBIC does that, but
//! takes random loss for congestion: at 1% and a round trip of 30 ms it carries 5 Mbit/s. A connection
//! with bulk data therefore uses BBR while it retransmits. BBR in its steady state spreads each write
//! over the time until the next one, follows a rising rate slowly, and nearly stops for 200 ms in every
//! 10 s to measure the round trip. Its start-up phase does none of that, so a connection without a
//! backlog restarts it regularly. `journal/bulk-data-under-loss.md` has the measurements.

use std::io;
use std::os::fd::AsFd;
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::SockRef;
use tracing::{info, warn};

use crate::send_window::SendWindow;

/// Must be below BBR's 10 s between measurements of the round trip.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// The time without a retransmission after which a connection returns to CUBIC.
const LOSS_FREE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Algorithm {
    Cubic,
    Bbr,
}

#[derive(Clone, Copy)]
struct BbrPeriod {
    started_at: Instant,
    last_loss_at: Instant,
}

/// Switches one connection between CUBIC, with which it starts, and BBR.
#[derive(Default)]
pub struct CongestionSelector {
    retransmitted_bytes: u64,
    bbr_period: Option<BbrPeriod>,
}

impl CongestionSelector {
    /// Call this before each write to `socket`, whose present state is `window`.
    pub fn update_socket(&mut self, socket: &impl AsFd, window: &SendWindow, now: Instant) {
        let Some(algorithm) = self.select_algorithm(window, now) else {
            return;
        };
        let socket = SockRef::from(socket);
        // The kernel initializes BBR only if it replaces another algorithm.
        select_cubic(&socket);
        if algorithm == Algorithm::Bbr {
            // `check_bbr` has logged a failure.
            _ = select_bbr(&socket);
        }
    }

    /// Returns the algorithm to start, or `None` if the present one continues.
    fn select_algorithm(&mut self, window: &SendWindow, now: Instant) -> Option<Algorithm> {
        let has_loss = window.retransmitted_bytes > self.retransmitted_bytes;
        self.retransmitted_bytes = window.retransmitted_bytes;
        let Some(period) = &mut self.bbr_period else {
            self.bbr_period = has_loss.then_some(BbrPeriod {
                started_at: now,
                last_loss_at: now,
            });
            return has_loss.then_some(Algorithm::Bbr);
        };
        if has_loss {
            period.last_loss_at = now;
        }
        if now - period.last_loss_at >= LOSS_FREE_DURATION {
            self.bbr_period = None;
            return Some(Algorithm::Cubic);
        }
        // With a backlog, the path may be the limit, and BBR must keep its estimate of it.
        if window.unsent_bytes > 0 || now - period.started_at < BBR_RESTART_INTERVAL {
            return None;
        }
        period.started_at = now;
        Some(Algorithm::Bbr)
    }
}

/// Where CUBIC needs a privilege, Reno takes its place: it is window-based too, built into every kernel
/// and permitted to every user.
pub(crate) fn select_cubic(socket: &SockRef<'_>) {
    static NOTICE: Once = Once::new();
    if let Err(error) = socket.set_tcp_congestion(b"cubic") {
        let is_reno_set = socket.set_tcp_congestion(b"reno").is_ok();
        NOTICE.call_once(|| {
            info!(%error, is_reno_set, "TCP CUBIC is unavailable, so connections use Reno; deploy/90-vatrena.conf permits CUBIC");
        });
    }
}

fn select_bbr(socket: &SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_congestion(b"bbr")
}

/// Logs if this process cannot select BBR. Leaves `socket` with that algorithm.
pub(crate) fn check_bbr(socket: &SockRef<'_>) {
    if let Err(error) = select_bbr(socket) {
        warn!(%error, "TCP BBR is unavailable, so packet loss limits the rate of bulk data; install deploy/vatrena-modules.conf and deploy/90-vatrena.conf");
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn connection_uses_bbr_while_it_retransmits() {
        use Algorithm::{Bbr, Cubic};
        // Time in ms, retransmitted bytes, unsent bytes, and the expected decision.
        let steps = [
            (0, 0, 0, None),
            (5_000, 0, 9_000, None),
            (5_010, 1_448, 9_000, Some(Bbr)),
            (5_500, 2_896, 0, None),
            (6_010, 2_896, 1, None),
            (6_020, 2_896, 0, Some(Bbr)),
            (7_019, 2_896, 0, None),
            (65_499, 2_896, 0, Some(Bbr)),
            (65_500, 2_896, 0, Some(Cubic)),
            (70_000, 2_896, 0, None),
            (70_001, 4_344, 0, Some(Bbr)),
        ];
        let (start, mut selector) = (Instant::now(), CongestionSelector::default());
        for (time_ms, retransmitted_bytes, unsent_bytes, expected) in steps {
            let window = SendWindow {
                available_bytes: 1,
                unsent_bytes,
                segment_bytes: 1_448,
                retransmitted_bytes,
                sent_segment_count: 0,
            };
            let now = start + Duration::from_millis(time_ms);
            let decision = selector.select_algorithm(&window, now);
            assert_eq!(decision, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn unprivileged_thread_gets_a_window_based_algorithm() {
        // Capabilities belong to a thread, so this affects no other test.
        let algorithm = std::thread::spawn(|| {
            let mut sets = capabilities(None).unwrap();
            sets.effective = CapabilitySet::empty();
            set_capabilities(None, sets).unwrap();
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            select_cubic(&SockRef::from(&socket));
            socket.tcp_congestion().unwrap()
        });
        let algorithm = algorithm.join().unwrap();
        assert!(algorithm.starts_with(b"cubic") || algorithm.starts_with(b"reno"));
    }
}

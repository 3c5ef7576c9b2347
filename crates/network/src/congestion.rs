//! Experiment.
use crate::send_window::SendWindow;
use socket2::SockRef;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

#[derive(Default)]
pub(crate) struct CongestionSelector {
    started_at: Option<Instant>,
    retransmitted_bytes: u64,
}

static MODE: std::sync::LazyLock<(String, u64)> = std::sync::LazyLock::new(|| {
    let text = std::env::var("VATRENA_CONGESTION").unwrap_or("cubic:0".into());
    let (mode, interval_ms) = text.split_once(':').unwrap();
    (mode.into(), interval_ms.parse().unwrap())
});

impl CongestionSelector {
    pub(crate) fn update(&mut self, socket: &impl AsFd, window: &SendWindow) {
        let now = Instant::now();
        let is_due = match self.started_at {
            None => match MODE.0.as_str() {
                "bbr" => true,
                "loss" => window.retransmitted_bytes > self.retransmitted_bytes,
                _ => false,
            },
            Some(time) => {
                MODE.1 > 0 && now - time > Duration::from_millis(MODE.1) && window.unsent_bytes == 0
            }
        };
        if is_due {
            let socket = SockRef::from(socket);
            socket.set_tcp_congestion(b"reno").unwrap();
            socket.set_tcp_congestion(b"bbr").unwrap();
            self.started_at = Some(now);
        }
    }
}

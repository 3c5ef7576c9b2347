//! The bulk side of a survey: batches at a steady rate, and catch-up data that fills the rest.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vatrena_network::{BulkShares, Event, Mesh, Priority, Rates, UsageMeter};

use super::Protection;

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The share of the link that batches take, as 150,000 payments a second do of 2 Gbit/s.
const BATCH_PERCENT: u64 = 30;
const CATCH_UP_FRAME_BYTES: usize = 256 << 10;

/// What the control and bulk threads of a survey share.
pub(super) struct LoadState {
    pub is_connected: Vec<AtomicBool>,
    pub is_sending: AtomicBool,
    pub is_stopping: AtomicBool,
    pub usage_meter: UsageMeter,
    shares: Mutex<BulkShares>,
}

impl LoadState {
    pub fn new(member_count: usize, usage_meter: UsageMeter) -> Self {
        Self {
            is_connected: (0..member_count).map(|_| AtomicBool::new(false)).collect(),
            is_sending: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            usage_meter,
            shares: Mutex::default(),
        }
    }

    pub fn set_shares(&self, shares: BulkShares) {
        *self.shares.lock().expect("no holder of the lock panics") = shares;
    }

    fn get_shares(&self) -> BulkShares {
        *self.shares.lock().expect("no holder of the lock panics")
    }
}

pub(super) fn run_load(
    mut mesh: Mesh,
    link_mbit_s: u64,
    protection: Protection,
    state: &LoadState,
) {
    let peer_count = mesh.get_peer_count();
    let interval_bytes = link_mbit_s * BATCH_INTERVAL.as_micros() as u64 / 8;
    let batch_bytes = (interval_bytes * BATCH_PERCENT / 100) as usize / (peer_count - 1);
    let batch = Bytes::from(vec![
        0;
        batch_bytes.min(vatrena_network::MAX_BULK_FRAME_BYTES)
    ]);
    let catch_up_frame = Bytes::from(vec![0; CATCH_UP_FRAME_BYTES]);
    let (mut events, mut next_batch_at) = (Vec::new(), Instant::now());
    while !state.is_stopping.load(Relaxed) {
        let now = Instant::now();
        let is_batch_due = now >= next_batch_at;
        if is_batch_due {
            next_batch_at = now + BATCH_INTERVAL;
            apply_protection(&mut mesh, link_mbit_s, protection, state.get_shares());
        }
        // A frame that does not fit is load that the link cannot carry, so errors are ignored.
        for peer in (0..peer_count).filter(|_| state.is_sending.load(Relaxed)) {
            if is_batch_due {
                _ = mesh.send_frame(peer, Priority::Live, batch.clone().into());
            }
            if mesh.get_queued_bytes_at(peer, Priority::CatchUp) <= CATCH_UP_FRAME_BYTES {
                _ = mesh.send_frame(peer, Priority::CatchUp, catch_up_frame.clone().into());
            }
        }
        mesh.poll_events(next_batch_at.saturating_duration_since(now), &mut events);
        for event in events.drain(..) {
            match event {
                Event::Message(..) | Event::BarrierPassed(_) | Event::InputInterrupted => {}
                Event::Connected(peer) => state.is_connected[peer].store(true, Relaxed),
                Event::Disconnected(peer) => state.is_connected[peer].store(false, Relaxed),
            }
        }
    }
}

fn apply_protection(mesh: &mut Mesh, link_mbit_s: u64, protection: Protection, shares: BulkShares) {
    if protection >= Protection::Egress {
        shares.apply_to(mesh, link_mbit_s);
    }
    if protection < Protection::Grants {
        mesh.set_ingress_rates(Rates::default());
    }
}

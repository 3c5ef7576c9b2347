//! The second path of a bulk connection's [`FlowReport`]s: the control connection to the same peer.
//!
//! A bulk connection may have seconds of delay, while a sender's demand changes within one. So each control
//! probe repeats the latest report of the bulk connection, and the recipient applies
//! the copy that arrives first. The report occupies a field that every probe has, and causes no probe. A peer's
//! reports overwrite one slot, so they cost the control thread a constant time per probe and wake no thread.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use vatrena_types::{MAX_VALIDATORS, PublicKey};

use crate::grant::FlowReport;

/// A peer's index and key. During a change, the two meshes may have different keys at one index.
pub(crate) type PeerIdentity = (usize, PublicKey);

/// Passes flow reports between the two meshes of one node, in which a validator has the same index. Clones share
/// their state.
#[derive(Clone, Debug)]
pub struct FlowRelay(Arc<Slots>);

#[derive(Debug)]
struct Slots {
    outbound: Vec<Slot>,
    inbound: Vec<Slot>,
    has_inbound_report: AtomicBool,
}

/// The control thread only tries the lock, since the next probe repeats a report.
type Slot = Mutex<Option<(PublicKey, FlowReport)>>;

impl Default for FlowRelay {
    fn default() -> Self {
        let create_slots = || (0..MAX_VALIDATORS).map(|_| Slot::default()).collect();
        Self(Arc::new(Slots {
            outbound: create_slots(),
            inbound: create_slots(),
            has_inbound_report: AtomicBool::new(false),
        }))
    }
}

impl FlowRelay {
    /// Called by the bulk mesh.
    pub(crate) fn set_outbound_report(&self, (peer, key): PeerIdentity, report: FlowReport) {
        if let Some(Ok(mut slot)) = self.0.outbound.get(peer).map(Mutex::lock) {
            *slot = Some((key, report));
        }
    }

    /// Called by the control mesh.
    pub(crate) fn get_outbound_report(&self, (peer, key): PeerIdentity) -> Option<FlowReport> {
        let (slot_key, report) = (*self.0.outbound.get(peer)?.try_lock().ok()?)?;
        (slot_key == key).then_some(report)
    }

    /// Called by the control mesh.
    pub(crate) fn set_inbound_report(&self, (peer, key): PeerIdentity, report: FlowReport) {
        if let Some(Ok(mut slot)) = self.0.inbound.get(peer).map(Mutex::try_lock) {
            *slot = Some((key, report));
            self.0.has_inbound_report.store(true, Ordering::Release);
        }
    }

    /// Called by the bulk mesh, which has `peer_count` peers.
    pub(crate) fn take_inbound_reports(
        &self,
        peer_count: usize,
    ) -> Vec<(PeerIdentity, FlowReport)> {
        if !self.0.has_inbound_report.swap(false, Ordering::Acquire) {
            return Vec::new();
        }
        let slots = self.0.inbound.iter().take(peer_count).enumerate();
        (slots.filter_map(|(peer, slot)| {
            let (key, report) = slot.try_lock().ok()?.take()?;
            Some(((peer, key), report))
        }))
        .collect()
    }
}

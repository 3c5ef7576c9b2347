//! Emulated links between validators: delay, jitter, bandwidth caps and partitions.
//!
//! Delay and partitions are applied by the receiver. Bytes that a validator has written therefore
//! arrive even if it is then paused or killed, as on a real network; the protocol's timers rely on that.

mod bandwidth;
mod delay_queue;
mod link;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::RngExt;
use vatrena_network::{Link, LinkLayer, Plane};

use self::bandwidth::BandwidthCap;
use self::link::ShapedLink;
use crate::random::{Stream, create_generator};
use crate::schedule::ScheduledFault;
use crate::workload::{FaultKind, Workload};

/// The effect of the active faults on the links to one peer.
#[derive(Default)]
struct PeerFaults {
    is_partitioned: AtomicBool,
    /// Indexed by plane.
    extra_delay_us: [AtomicU64; 2],
}

impl PeerFaults {
    fn is_partitioned(&self) -> bool {
        self.is_partitioned.load(Ordering::Relaxed)
    }

    fn get_extra_delay(&self, plane: Plane) -> Duration {
        Duration::from_micros(self.extra_delay_us[plane as usize].load(Ordering::Relaxed))
    }
}

/// The links of one validator. Clones share their state.
#[derive(Clone)]
pub struct Shaper {
    workload: Arc<Workload>,
    validator: usize,
    peers: Vec<Arc<PeerFaults>>,
    ingress_cap: Option<BandwidthCap>,
    egress_cap: Option<BandwidthCap>,
}

impl Shaper {
    pub fn new(workload: &Workload, validator: usize) -> Self {
        let mbit_s = workload.get_bulk_mbit_s(validator);
        Self {
            workload: Arc::new(workload.clone()),
            validator,
            peers: (0..workload.get_node_count())
                .map(|_| Arc::default())
                .collect(),
            ingress_cap: mbit_s.map(BandwidthCap::new),
            egress_cap: mbit_s.map(BandwidthCap::new),
        }
    }

    /// Returns whether the workload ever changes a link.
    pub fn is_needed(&self) -> bool {
        let has_link_fault = (self.workload.faults.iter())
            .any(|fault| fault.kind.needs_hooks() && fault.kind != FaultKind::Byzantine);
        self.workload.network.is_some() || has_link_fault
    }

    /// Replaces the active faults.
    pub fn apply_faults(&self, faults: &[ScheduledFault]) {
        for (peer, state) in self.peers.iter().enumerate() {
            let count_affected_ends = |fault: &ScheduledFault| {
                [self.validator, peer]
                    .into_iter()
                    .filter(|&end| fault.affects_validator(end))
                    .count()
            };
            let has_byzantine_end = (faults.iter())
                .any(|fault| fault.kind == FaultKind::Byzantine && count_affected_ends(fault) > 0);
            let is_partitioned = (faults.iter())
                .filter(|fault| {
                    fault.kind == FaultKind::Partition && count_affected_ends(fault) == 1
                })
                .any(|fault| !(fault.except_byzantine && has_byzantine_end));
            state
                .is_partitioned
                .store(is_partitioned, Ordering::Relaxed);
            for (plane, kind) in [
                (Plane::Control, FaultKind::SlowControl),
                (Plane::Bulk, FaultKind::SlowBulk),
            ] {
                let delays = (faults.iter())
                    .filter(|fault| fault.kind == kind && count_affected_ends(fault) > 0)
                    .map(ScheduledFault::get_delay);
                let delay_us = delays.max().unwrap_or_default().as_micros() as u64;
                state.extra_delay_us[plane as usize].store(delay_us, Ordering::Relaxed);
            }
        }
    }

    /// Returns the one-way delay of the link to `peer`, which both ends draw identically.
    fn draw_delay(&self, plane: Plane, peer: usize) -> Duration {
        let Some(network) = &self.workload.network else {
            return Duration::ZERO;
        };
        let ends = [self.validator.min(peer), self.validator.max(peer)];
        let range_ms = match plane {
            Plane::Control => network.control_delay_ms,
            Plane::Bulk => (network.slow.iter().rev())
                .filter(|slow| ends.iter().any(|end| slow.validators.contains(end)))
                .find_map(|slow| slow.bulk_delay_ms)
                .unwrap_or(network.bulk_delay_ms),
        };
        let draw_ms = |stream, index: usize, [min_ms, max_ms]: [f64; 2]| {
            create_generator(self.workload.seed, stream, index as u64).random_range(min_ms..=max_ms)
        };
        let link_index = ends[0] << 32 | ends[1] << 1 | plane as usize;
        let mut delay_ms = draw_ms(Stream::LinkDelay, link_index, range_ms);
        let [first, second] = ends.map(|end| end % network.regions.unwrap_or(1));
        if first != second {
            let pair_index = first.min(second) << 32 | first.max(second);
            delay_ms += draw_ms(Stream::RegionDelay, pair_index, network.region_delay_ms);
        }
        Duration::from_secs_f64(delay_ms / 1e3)
    }
}

impl LinkLayer for Shaper {
    fn open_link(&mut self, _now: Instant, plane: Plane, peer: usize) -> Option<Box<dyn Link>> {
        let faults = self.peers.get(peer).cloned().unwrap_or_default();
        (!faults.is_partitioned())
            .then(|| Box::new(ShapedLink::new(self, faults, plane, peer)) as _)
    }
}

#[cfg(test)]
mod tests;

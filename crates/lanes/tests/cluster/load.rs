//! Steady traffic at realistic sizes, and a leader that orders whatever a quorum attests.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use vatrena_lanes::{Input, Message, PacedRates, Routes};
use vatrena_types::{
    BatchHeader, BatchId, Digest, PeerIndex, Signature, SignedBatchHeader, ValidatorIndex, encode,
};

use super::Cluster;

/// 2 Gbit/s, and the share to which the mesh paces it.
pub const LINK_BYTES_PER_SECOND: f64 = 250e6;
pub const PACED_SHARE: f64 = 0.85;
pub const PACED_BYTES_PER_SECOND: f64 = PACED_SHARE * LINK_BYTES_PER_SECOND;
/// Equals the step of the timestamps in `extend_block`.
const BLOCK_INTERVAL_MS: u64 = 25;
/// From the q-th holder of a batch to finality.
const ORDERING_DELAY: Duration = Duration::from_millis(50);
const MAX_BATCH_BYTES: usize = 128 << 10;
const PAYMENT_BYTES: f64 = 512.0;
const OWN_QUOTA_BYTES: usize = 48 << 20;

#[derive(Clone, Default)]
pub struct Owner {
    pub bytes_per_second: f64,
    /// If not empty, the owner is Byzantine and delivers its batches to these validators only.
    pub receivers: Vec<usize>,
    unsealed_bytes: f64,
    tip: Option<BatchId>,
    /// With the size and the time of sealing.
    unordered: VecDeque<(BatchId, usize, Duration)>,
    pub ordered_bytes: usize,
    /// For each ordered batch: when it was sealed, and how much later a quorum held it.
    pub holding_delays: Vec<(Duration, Duration)>,
}

pub struct Load {
    pub cluster: Cluster,
    pub owners: Vec<Owner>,
    /// The validators from this index on are Byzantine, and attest everything of each other.
    pub honest_count: usize,
    /// An owner with this many unordered bytes refuses payments.
    pub own_quota_bytes: usize,
    /// For each block from height 1, when it was finalized.
    pub finality_times: Vec<Duration>,
    proposals: BTreeMap<Duration, Vec<BatchId>>,
}

impl Cluster {
    /// Returns a batch of `size_bytes` whose body is padding.
    pub fn create_padded_batch(
        &mut self,
        lane: usize,
        parent: Option<BatchId>,
        size_bytes: usize,
    ) -> (SignedBatchHeader, Bytes) {
        let header = BatchHeader {
            lane: ValidatorIndex::from_usize(lane),
            height: parent.map_or(1, |parent| parent.height + 1),
            parent: parent.map_or(Digest::ZERO, |parent| parent.digest),
            transactions_root: Digest::hash_value("serial", &(self.padded_batches.len() as u64)),
            transaction_count: 0,
            size_bytes: size_bytes as u32,
        };
        let signed_header = SignedBatchHeader {
            header,
            signature: Signature([1; 64]),
        };
        // Leaked, so that its address stays unique. Its untouched pages take no memory.
        let bytes = vec![0; size_bytes].leak();
        bytes[..SignedBatchHeader::ENCODED_BYTES].copy_from_slice(&encode(&signed_header));
        self.padded_batches.insert(bytes.as_ptr().addr());
        (signed_header, Bytes::from_static(bytes))
    }

    /// Has the owner of the batch in `bytes` ask `relay` to forward it to `targets`.
    pub fn request_relay(&mut self, relay: usize, targets: Range<usize>, bytes: Bytes) {
        let id = (SignedBatchHeader::decode_prefix(&bytes).unwrap().header).compute_id();
        let entries = targets.map(|target| [target, relay].map(ValidatorIndex::from_usize).into());
        let owner = &self.network.signers[usize::from(id.lane)];
        let routes = Some(Routes::sign_entries(owner, id, entries.collect()).into());
        let message = Message::Batch { routes, bytes };
        self.deliver_input(relay, Input::Message(id.lane.into(), message));
    }

    /// Delivers `bytes` as a `Batch` message of `sender`.
    pub fn push_bytes(&mut self, sender: usize, receiver: usize, bytes: Bytes) {
        let routes = None;
        let message = Message::Batch { routes, bytes };
        self.deliver_input(receiver, Input::Message(PeerIndex(sender), message));
    }
}

impl Load {
    /// `get_delay_ms` gives the delay between two validators.
    pub fn new(size: usize, get_delay_ms: impl Fn(usize, usize) -> u64) -> Self {
        Self::with_link(size, LINK_BYTES_PER_SECOND, 0, get_delay_ms)
    }

    pub fn with_link(
        size: usize,
        link_bytes_per_second: f64,
        jitter_ms: u64,
        get_delay_ms: impl Fn(usize, usize) -> u64,
    ) -> Self {
        let mut cluster = Cluster::with_link(size, link_bytes_per_second);
        let paced_rate = PACED_SHARE * link_bytes_per_second;
        (cluster.links.bytes_per_tick, cluster.links.jitter_ms) =
            ((paced_rate / 1000.0) as usize, jitter_ms);
        for (node, peer) in (0..size).flat_map(|node| (0..node).map(move |peer| (node, peer))) {
            let delay = Duration::from_millis(get_delay_ms(node, peer));
            cluster.links.set_delay(node, peer, delay);
        }
        for node in 0..size {
            cluster.nodes[node] = cluster.create_node(node);
            cluster.deliver_input(
                node,
                Input::PacedRates(PacedRates::from_link_rate(paced_rate)),
            );
        }
        (0..size).for_each(|node| cluster.connect_node(node, 0..node));
        Self {
            cluster,
            owners: vec![Owner::default(); size],
            honest_count: size,
            own_quota_bytes: OWN_QUOTA_BYTES,
            finality_times: Vec::new(),
            proposals: BTreeMap::new(),
        }
    }

    /// Restarts `node` on a link of `link_bytes_per_second`. No batch may have been sealed yet.
    pub fn set_slow_link(&mut self, node: usize, link_bytes_per_second: f64) {
        let (cluster, paced_rate) = (&mut self.cluster, PACED_SHARE * link_bytes_per_second);
        (cluster.links.slow_nodes).insert(node, (paced_rate / 1000.0) as usize);
        let default_rate =
            std::mem::replace(&mut cluster.link_bytes_per_second, link_bytes_per_second);
        cluster.wipe_node(node);
        cluster.link_bytes_per_second = default_rate;
        let rates = PacedRates::from_link_rate(paced_rate);
        cluster.deliver_input(node, Input::PacedRates(rates));
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let now_ms = self.cluster.now.as_millis() as u64;
            (0..self.owners.len()).for_each(|lane| self.seal_batches(lane, now_ms));
            if now_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
                let lanes = 0..self.owners.len();
                let tips = lanes
                    .filter_map(|lane| self.take_attested_tip(lane))
                    .collect();
                self.proposals
                    .insert(self.cluster.now + ORDERING_DELAY, tips);
            }
            if let Some(tips) = self.proposals.remove(&self.cluster.now) {
                self.cluster.finalize_tips(&tips);
                self.finality_times.push(self.cluster.now);
            }
            self.cluster.run_for_ms(1);
        }
    }

    /// Returns, for the blocks finalized since `start`, how much later `node` assembled them, or now.
    pub fn list_assembly_delays(&self, node: usize, start: Duration) -> Vec<Duration> {
        let assembly_times = self.cluster.nodes[node].assembly_times.iter();
        (self.finality_times.iter())
            .zip(assembly_times.chain(std::iter::repeat(&self.cluster.now)))
            .filter(|&(&finalized_at, _)| finalized_at >= start)
            .map(|(&finalized_at, &assembled_at)| assembled_at - finalized_at)
            .collect()
    }

    /// Returns, for the batches of `lane` sealed since `start`, how much later a quorum held them, or now.
    pub fn list_holding_delays(&self, lane: usize, start: Duration) -> Vec<Duration> {
        let owner = &self.owners[lane];
        let unordered = owner.unordered.iter().map(|&(id, _, sealed_at)| {
            let held_at = self.find_holding_time(id).unwrap_or(self.cluster.now);
            (sealed_at, held_at - sealed_at)
        });
        (owner.holding_delays.iter().copied().chain(unordered))
            .filter_map(|(sealed_at, delay)| (sealed_at >= start).then_some(delay))
            .collect()
    }

    fn seal_batches(&mut self, lane: usize, now_ms: u64) {
        let owner = &mut self.owners[lane];
        if owner.unordered.iter().map(|batch| batch.1).sum::<usize>() >= self.own_quota_bytes {
            return;
        }
        owner.unsealed_bytes += owner.bytes_per_second / 1000.0;
        // As the node does: when the waits of the payments add up to 500 ms.
        let interval_ms = (1000.0 * (PAYMENT_BYTES / owner.bytes_per_second).sqrt()) as u64;
        let is_due = (now_ms + lane as u64).is_multiple_of(interval_ms.clamp(1, BLOCK_INTERVAL_MS));
        while self.owners[lane].unsealed_bytes
            >= if is_due {
                1000.0
            } else {
                MAX_BATCH_BYTES as f64
            }
        {
            let size_bytes = (self.owners[lane].unsealed_bytes as usize).min(MAX_BATCH_BYTES);
            self.owners[lane].unsealed_bytes -= size_bytes as f64;
            self.seal_batch(lane, size_bytes);
        }
    }

    /// Has the owner of `lane` seal and send its next batch.
    pub fn seal_batch(&mut self, lane: usize, size_bytes: usize) {
        let (owner, cluster) = (&mut self.owners[lane], &mut self.cluster);
        let (signed_header, bytes) = cluster.create_padded_batch(lane, owner.tip, size_bytes);
        let id = signed_header.header.compute_id();
        owner.tip = Some(id);
        owner.unordered.push_back((id, size_bytes, cluster.now));
        for &receiver in &owner.receivers {
            let (routes, bytes) = (None, bytes.clone());
            let message = Message::Batch { routes, bytes };
            let priority = vatrena_lanes::Priority::Live;
            cluster
                .links
                .send_frame(lane, receiver, priority, size_bytes, message);
        }
        for accomplice in
            (self.honest_count..cluster.nodes.len()).filter(|_| !owner.receivers.is_empty())
        {
            cluster.push_bytes(
                if accomplice == lane { 0 } else { lane },
                accomplice,
                bytes.clone(),
            );
        }
        if owner.receivers.is_empty() {
            cluster.deliver_input(lane, Input::OwnBatch(signed_header, bytes.clone()));
            cluster.store_batch(lane, id, bytes);
        }
    }

    /// Returns since when a quorum attests `id`.
    fn find_holding_time(&self, id: BatchId) -> Option<Duration> {
        let (lane, nodes) = (usize::from(id.lane), &self.cluster.nodes);
        let accomplice_count =
            usize::from(lane >= self.honest_count) * (nodes.len() - self.honest_count);
        let holder_count = self.cluster.network.committee.get_quorum() - accomplice_count;
        let honest_nodes = nodes[..self.honest_count].iter();
        let mut times: Vec<_> = honest_nodes.filter_map(|node| node.held.get(&id)).collect();
        times.sort();
        times.get(holder_count - 1).map(|&&time| time)
    }

    fn take_attested_tip(&mut self, lane: usize) -> Option<BatchId> {
        let mut tip = None;
        while let Some(&(id, size_bytes, sealed_at)) = self.owners[lane].unordered.front()
            && let Some(held_at) = self.find_holding_time(id)
        {
            let owner = &mut self.owners[lane];
            owner.holding_delays.push((sealed_at, held_at - sealed_at));
            owner.ordered_bytes += size_bytes;
            owner.unordered.pop_front();
            tip = Some(id);
        }
        tip
    }
}

pub fn get_percentile(mut values: Vec<Duration>, percent: usize) -> Duration {
    values.sort();
    values[(values.len() - 1) * percent / 100]
}

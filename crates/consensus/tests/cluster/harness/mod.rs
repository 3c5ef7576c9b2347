//! A cluster of state machines in virtual time, with FIFO links, disks and a model of the data plane.
//!
//! Every message and log record passes through its encoding, and every finalized block is checked
//! against those of the other validators.

mod events;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use vatrena_consensus::{
    BlameReason, Config, Consensus, ConsensusStatus, Event, Input, Message, Now, WalRecord,
};
use vatrena_types::{
    BatchId, BlockHeader, Committee, Digest, Height, Signer, ValidatorIndex,
    testing::{TestNetwork, derive_key},
};

use self::events::Scheduled;

const WALL_ORIGIN_MS: u64 = 1_800_000_000_000;
const SYNC_LATENCY: Duration = Duration::from_millis(1);
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Returns the extra delay of a message from the first validator to the second, or `None` to drop it.
pub type Filter = Box<dyn FnMut(ValidatorIndex, ValidatorIndex, &mut Message) -> Option<Duration>>;

#[derive(Default)]
pub struct Validator {
    machine: Option<Consensus>,
    instance: u64,
    /// How far the wall clock is ahead.
    pub clock_offset_ms: i64,
    /// Added to each sync of the write-ahead log.
    pub sync_delay: Duration,
    written_records: Vec<WalRecord>,
    pub synced_records: Vec<WalRecord>,
    pub stored_blocks: BTreeMap<Height, BlockHeader>,
    contiguous_height: Height,
    emitted_height: Height,
    pub recovered_headers: Vec<BlockHeader>,
    pub events: Vec<Event>,
    /// The creation time of each own batch.
    batch_times: Vec<Duration>,
    /// From creation to finalization at the owner, for each own batch.
    pub latencies: Vec<Duration>,
}

pub struct Cluster {
    pub committee: Arc<Committee>,
    pub signers: Vec<Signer>,
    pub config: Config,
    pub now: Duration,
    pub control_delay: Duration,
    pub bulk_delay: Duration,
    /// Each copy of a batch takes up to this much longer.
    pub bulk_jitter: Duration,
    pub filter: Filter,
    /// The block stores report no progress beyond this height.
    pub stored_height_limit: Height,
    /// The validators that create a batch every 20 ms.
    pub active_lanes: Vec<ValidatorIndex>,
    pub validators: Vec<Validator>,
    /// The hash of every block that any validator has finalized.
    pub chain: BTreeMap<Height, Digest>,
    queue: BTreeMap<(Duration, u64), Scheduled>,
    sequence: u64,
    /// Per open directed link, its connection number and the arrival time of its last message.
    links: BTreeMap<(ValidatorIndex, ValidatorIndex), (u64, Duration)>,
}

pub fn get_batch_id(lane: ValidatorIndex, height: u64) -> BatchId {
    BatchId {
        lane,
        height,
        digest: Digest::hash_value("test", &(lane, height)),
    }
}

/// Derives a number in [0, 1) from `seed`.
pub fn draw_fraction(seed: impl Hash) -> f64 {
    let mut hasher = DefaultHasher::new();
    seed.hash(&mut hasher);
    (hasher.finish() % 1_000) as f64 / 1_000.0
}

impl Cluster {
    /// Creates a cluster with Δ = 50 ms in which no validator runs yet.
    pub fn new(validator_count: usize) -> Self {
        Self::with_network(&TestNetwork::new(validator_count))
    }

    pub fn with_network(network: &TestNetwork) -> Self {
        let validator_count = network.signers.len();
        let committee = Arc::new(Committee::clone(&network.committee).with_simulated_signatures());
        let signers = (0..validator_count)
            .map(|index| {
                Signer::new(committee.clone(), derive_key(&format!("validator-{index}"))).unwrap()
            })
            .collect();
        let mut config = Config::new(network.genesis.parameters);
        config.checkpoint_record_count = 32;
        config.is_lottery_rigged = true;
        let create_validator = |_| Validator {
            synced_records: vec![WalRecord::Joined],
            ..Validator::default()
        };
        Self {
            committee,
            signers,
            config,
            now: Duration::ZERO,
            control_delay: milliseconds(3),
            bulk_delay: milliseconds(10),
            bulk_jitter: Duration::ZERO,
            filter: Box::new(|_, _, _| Some(Duration::ZERO)),
            stored_height_limit: Height::MAX,
            active_lanes: Vec::new(),
            validators: (0..validator_count).map(create_validator).collect(),
            chain: BTreeMap::new(),
            queue: BTreeMap::from([((Duration::ZERO, 0), Scheduled::Traffic)]),
            sequence: 0,
            links: BTreeMap::new(),
        }
    }

    /// Returns a cluster that is finalizing batches of every lane.
    pub fn start_loaded(validator_count: usize) -> Self {
        let mut cluster = Self::new(validator_count);
        cluster.start_validators(&cluster.list_validators());
        cluster.wait_for_new_block(milliseconds(600));
        cluster.active_lanes = cluster.list_validators();
        cluster.run_for(milliseconds(200));
        cluster
    }

    pub fn list_validators(&self) -> Vec<ValidatorIndex> {
        self.committee.iter_validators().collect()
    }

    pub fn list_running(&self) -> Vec<ValidatorIndex> {
        let is_running = |index: &ValidatorIndex| self.get_validator(*index).machine.is_some();
        self.committee
            .iter_validators()
            .filter(is_running)
            .collect()
    }

    pub fn get_validator(&self, index: ValidatorIndex) -> &Validator {
        &self.validators[index]
    }

    pub fn get_status(&self, index: ValidatorIndex) -> ConsensusStatus {
        self.get_validator(index)
            .machine
            .as_ref()
            .expect("the validator runs")
            .get_status()
    }

    pub fn get_view(&self) -> u64 {
        self.list_running()
            .into_iter()
            .map(|index| self.get_status(index).view)
            .max()
            .unwrap()
    }

    pub fn get_term(&self) -> u64 {
        self.committee.get_term(self.get_view())
    }

    /// Returns the current leader, or the validator with the lowest ticket `offset` terms later.
    pub fn get_leader(&self, offset: u64) -> ValidatorIndex {
        self.committee.get_leader(match offset {
            0 => self.get_view(),
            _ => self.get_term() + offset,
        })
    }

    /// Returns the `count` validators that are last in line to lead.
    pub fn list_last_leaders(&self, count: usize) -> Vec<ValidatorIndex> {
        let size = self.committee.get_size();
        (size - count..size)
            .map(|offset| self.get_leader(offset as u64))
            .collect()
    }

    pub fn list_blame_reasons(&self, view: u64) -> Vec<BlameReason> {
        let events = self
            .validators
            .iter()
            .flat_map(|validator| &validator.events);
        events
            .filter_map(|event| match *event {
                Event::Blamed {
                    view: blamed_view,
                    reason,
                } if blamed_view == view => Some(reason),
                _ => None,
            })
            .collect()
    }

    pub fn start_validators(&mut self, indexes: &[ValidatorIndex]) {
        for &index in indexes {
            let now = self.get_time();
            self.sequence += 1;
            let validator = &mut self.validators[index];
            validator.instance = self.sequence;
            validator.written_records = validator.synced_records.clone();
            validator.emitted_height = Height(0);
            let signer = self.signers[index].clone();
            let records = validator.synced_records.clone();
            validator.machine = Some(Consensus::new(
                self.config,
                signer,
                records,
                self.sequence,
                now,
            ));
            let contiguous_height = validator.contiguous_height;
            let stored_lanes = validator
                .stored_blocks
                .values()
                .next_back()
                .map(|header| header.lanes.clone());
            self.apply_input(
                index,
                Input::LogStored {
                    contiguous_height,
                    emitted_height: Height(0),
                },
            );
            for peer in self.list_running() {
                if peer != index {
                    self.connect_validators(index, peer);
                }
            }
            for lane in self.list_validators() {
                let stored_height = stored_lanes.as_ref().map_or(0, |lanes| lanes[lane].height);
                for height in stored_height + 1..=self.get_validator(lane).batch_times.len() as u64
                {
                    self.schedule_input(
                        index,
                        self.bulk_delay,
                        Input::Held(get_batch_id(lane, height)),
                    );
                }
            }
        }
    }

    /// Cuts the validators' power: their connections close, and unsynced records are lost.
    pub fn kill_validators(&mut self, indexes: &[ValidatorIndex]) {
        for &index in indexes {
            self.validators[index].machine = None;
        }
        for &index in indexes {
            for peer in self.list_validators() {
                self.disconnect_validators(index, peer);
            }
        }
    }

    /// Drops the blocks above `height` from the block store of a stopped validator.
    pub fn truncate_block_store(&mut self, index: ValidatorIndex, height: Height) {
        let validator = &mut self.validators[index];
        validator.stored_blocks.split_off(&(height + 1));
        validator.contiguous_height = validator.contiguous_height.min(height);
    }

    pub fn connect_validators(&mut self, first: ValidatorIndex, second: ValidatorIndex) {
        self.sequence += 1;
        self.links
            .insert((first, second), (self.sequence, self.now));
        self.links
            .insert((second, first), (self.sequence, self.now));
        for (index, peer) in [(first, second), (second, first)] {
            self.apply_input(index, Input::Connected(peer));
            self.apply_input(
                index,
                Input::LinkMeasured {
                    peer,
                    round_trip: Some(2 * self.control_delay),
                },
            );
        }
    }

    pub fn disconnect_validators(&mut self, first: ValidatorIndex, second: ValidatorIndex) {
        self.links.remove(&(first, second));
        if self.links.remove(&(second, first)).is_some() {
            self.apply_input(first, Input::Disconnected(second));
            self.apply_input(second, Input::Disconnected(first));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    /// Runs until `condition` holds, and returns how long that took.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            if self.now > start + timeout {
                let statuses: Vec<_> = self
                    .list_running()
                    .iter()
                    .take(4)
                    .map(|&index| self.get_status(index))
                    .collect();
                panic!("the condition did not hold within {timeout:?}: {statuses:#?}");
            }
            self.run_step();
        }
        self.now - start
    }

    /// Runs until every running validator has finalized a block that is not yet proposed.
    #[track_caller]
    pub fn wait_for_new_block(&mut self, timeout: Duration) -> Duration {
        let start_ms = self.get_time().wall_ms;
        self.wait_until(timeout, |cluster| {
            cluster.list_running().into_iter().all(|index| {
                let tip = cluster
                    .get_validator(index)
                    .stored_blocks
                    .values()
                    .next_back();
                tip.is_some_and(|header| header.timestamp_ms > start_ms)
            })
        })
    }

    /// Runs for `duration`, and returns the worst latency of the batches finalized meanwhile.
    #[track_caller]
    pub fn measure_latency(&mut self, duration: Duration) -> Duration {
        let counts: Vec<_> = self
            .validators
            .iter()
            .map(|validator| validator.latencies.len())
            .collect();
        self.run_for(duration);
        let lanes = self
            .list_running()
            .into_iter()
            .filter(|lane| self.active_lanes.contains(lane));
        let maxima = lanes.map(|lane| {
            let latencies = &self.get_validator(lane).latencies[counts[lane]..];
            *latencies
                .iter()
                .max()
                .unwrap_or_else(|| panic!("lane {lane} finalized nothing"))
        });
        maxima.max().unwrap()
    }

    pub fn get_time(&self) -> Now {
        Now {
            monotonic: self.now,
            suspended: Duration::ZERO,
            wall_ms: WALL_ORIGIN_MS + self.now.as_millis() as u64,
        }
    }
}

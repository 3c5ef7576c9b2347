//! A node's `node.toml`.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatrena_execution::VerifierSetting;
pub use vatrena_storage::NodeDirectory;
use vatrena_types::{Genesis, Parameters, PublicKey};

use crate::store::StoreConfig;

/// Space is freed in whole segments, and three are always open.
const MIN_BUDGET_SEGMENT_COUNT: u64 = 32;

const DEFAULT_SUBMISSION_POOL_US: u64 = 4_000;

fn is_default_submission_pool(pool_us: &u64) -> bool {
    *pool_us == DEFAULT_SUBMISSION_POOL_US
}

/// A node that this follower reads from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upstream {
    pub key: PublicKey,
    pub bulk_address: String,
}

/// Local settings. None of them affects a result. Unknown keys are errors.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NodeConfig {
    pub control_listen: SocketAddr,
    pub bulk_listen: SocketAddr,
    pub api_listen: SocketAddr,
    /// Status, metrics and health checks, without authentication.
    pub operator_listen: SocketAddr,
    /// The names, besides IP addresses and `localhost`, under which `operator_listen` answers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub operator_hosts: Vec<String>,
    /// The rate of the link to the other validators, in each direction.
    /// A file must state it: a missing key reads as 0, which is invalid.
    #[serde(default)]
    pub bulk_mbit_s: u64,
    /// The maximum time for which a transaction waits for its batch to be sealed. By default 20 ms,
    /// and more in a committee of over 48, since every batch costs two messages per validator.
    pub batch_interval_ms: Option<u64>,
    /// A batch is sealed sooner once its transactions have together waited this long.
    pub batch_total_wait_ms: u64,
    /// How long an acknowledgement or a heartbeat waits for another control message to the same
    /// peer, capped at Δ/2. Under load they ride on votes, and no commit waits for them.
    pub acknowledgement_delay_ms: u64,
    /// Lets a third of the validators wait with each lock. On 64 hosts, that saved a tenth of the control packets and a
    /// quarter of the bytes. It is off because commits were slower there; turn it on
    /// if control traffic limits the links. See `journal/control-packets.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub staggered_locks: bool,
    /// Sends and accepts no datagrams, so that only TCP replaces lost control packets. Set it where UDP is not
    /// permitted. On a lossy link it saves packets, and far more messages miss Δ; see
    /// `journal/lost-control-packets.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub tcp_only_control: bool,
    /// The least time between two wake-ups of the control or the bulk thread during a burst of
    /// messages. By default 16 µs per validator, and at most 1 ms.
    pub wake_interval_us: Option<u64>,
    /// The memory for recent batches. While execution lags, the batches that it needs take up to eight times
    /// as much in addition; beyond that it reads them from disk.
    pub batch_cache_mib: usize,
    /// The size at which a batch segment is sealed, and can then be evicted.
    pub segment_mib: u32,
    /// The rate at which the background scan reads the stored files.
    pub scan_mib_s: u64,
    /// The time between the end of one pass of the scan and the start of the next.
    pub scan_interval_s: u64,
    /// The threads that serve client connections. Each payment costs them 25 to 120 µs, the
    /// less the busier they are.
    pub api_threads: usize,
    /// Serves clients without a credential, with every scope and no quota. For development only.
    pub anonymous_access: bool,
    /// The sustained size of one member's transactions, over all validators, above which this one
    /// refuses them.
    pub member_quota_mib_s: u64,
    /// The most space that the data directory may take. By default, that of its volume.
    pub disk_budget_mib: Option<u64>,
    /// The free disk space below which payments are refused. By default 2 GiB, or a tenth of a
    /// smaller disk budget.
    pub min_free_disk_mib: Option<u64>,
    /// Beyond it, the member with the most connections loses one. Each costs about 40 KiB.
    pub max_api_connections: usize,
    /// The request and response buffers of all client connections. Above it, the largest are closed.
    pub api_buffer_mib: usize,
    /// While submissions are frequent, an API thread reads its connections only once in this time. 0 disables that.
    #[serde(skip_serializing_if = "is_default_submission_pool")]
    pub submission_pool_us: u64,
    /// How long received batches are pooled, so that they share a verification of signatures and a sync.
    pub verification_pool_us: u64,
    /// The blocks between two state snapshots. Under load, the transaction count triggers one sooner, and a large state omits some.
    pub snapshot_interval_blocks: u64,
    /// The most memory for the filters of the payment ids. With less, execution reads the disk more often.
    pub id_filter_mib: u64,
    /// What verifies the payments' signatures before execution. A follower always uses the library.
    #[serde(skip_serializing_if = "VerifierSetting::is_default")]
    pub signature_verifier: VerifierSetting,
    /// Gives the path of live batches a higher priority, and runs few threads for execution while the host withholds
    /// CPU time. Turn it off only to measure its effect; see `journal/wake-ups.md`.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub spare_starved_host: bool,
    /// The time that a leader's deadlines allow for one control message or sync. By default 0.4Δ, and at most Δ.
    pub hop_ms: Option<std::num::NonZeroU16>,
    /// Raises the network's `delta_ms` on this node, to restart a network whose links cannot meet it.
    pub min_delta_ms: Option<u64>,
    /// Raises the network's `max_clock_skew_ms` in the same way.
    pub min_clock_skew_ms: Option<u64>,
    /// Makes the node act like a release with one more protocol version, to rehearse an upgrade. It is off
    /// because no release can follow that version; see `journal/protocol-versions.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub test_protocol: bool,
    /// The keys of the followers that may read from this node.
    pub followers: Vec<PublicKey>,
    /// Required for a follower, that is, a node whose key is not in the genesis file.
    pub upstreams: Vec<Upstream>,
    /// Without an object store, the whole log stays on the local disk.
    pub store: Option<StoreConfig>,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            control_listen: ([0, 0, 0, 0], 7400).into(),
            bulk_listen: ([0, 0, 0, 0], 7401).into(),
            api_listen: ([0, 0, 0, 0], 7402).into(),
            operator_listen: ([127, 0, 0, 1], 7403).into(),
            operator_hosts: Vec::new(),
            bulk_mbit_s: Self::LOOPBACK_MBIT_S,
            batch_interval_ms: None,
            batch_total_wait_ms: 500,
            acknowledgement_delay_ms: 30,
            staggered_locks: false,
            tcp_only_control: false,
            wake_interval_us: None,
            batch_cache_mib: 256,
            segment_mib: vatrena_storage::DEFAULT_SEGMENT_BYTES >> 20,
            scan_mib_s: 16,
            scan_interval_s: 600,
            api_threads: 4,
            anonymous_access: false,
            member_quota_mib_s: 64,
            disk_budget_mib: None,
            min_free_disk_mib: None,
            max_api_connections: 50_000,
            api_buffer_mib: 1_024,
            submission_pool_us: DEFAULT_SUBMISSION_POOL_US,
            verification_pool_us: 3_000,
            snapshot_interval_blocks: 4_096,
            id_filter_mib: vatrena_storage::sequence_index::DEFAULT_FILTER_MIB,
            signature_verifier: VerifierSetting::default(),
            spare_starved_host: true,
            hop_ms: None,
            min_delta_ms: None,
            min_clock_skew_ms: None,
            test_protocol: false,
            followers: Vec::new(),
            upstreams: Vec::new(),
            store: None,
        }
    }
}

impl NodeConfig {
    /// The `bulk_mbit_s` of a network on one host, which has no link to fill.
    pub const LOOPBACK_MBIT_S: u64 = 2_000;
    pub const MAX_MBIT_S: u64 = 1_000_000;

    pub fn read_file(path: &Path) -> Result<Self> {
        parse_file(path, |text| {
            let config: Self = vatrena_types::parse_toml(&blank_retired_keys(text))?;
            config.validate_fields()?;
            Ok(config)
        })
    }

    /// Returns the configured batch interval, or one that grows with the committee, so that a
    /// validator gets at most about 2,250 batches a second; see `journal/intervals.md`.
    pub(crate) fn get_batch_interval(&self, genesis: &Genesis) -> Duration {
        let recommended_ms = (genesis.validators.len() as u64 * 4 / 9).max(20);
        Duration::from_millis(self.batch_interval_ms.unwrap_or(recommended_ms))
    }

    /// Returns the configured interval, or one that grows with the size of a burst. It adds to the delay
    /// of every message, so it is at most a sixteenth of Δ.
    pub(crate) fn get_wake_interval(&self, genesis: &Genesis) -> Duration {
        let recommended_us = (16 * genesis.validators.len() as u64).min(1_000);
        Duration::from_micros(self.wake_interval_us.unwrap_or(recommended_us))
            .min(Duration::from_millis(genesis.parameters.delta_ms) / 16)
    }

    /// Returns `parameters` with `min_delta_ms` and `min_clock_skew_ms`, and the timeouts that those need.
    pub(crate) fn apply_lower_bounds(&self, mut parameters: Parameters) -> Parameters {
        parameters.delta_ms = parameters.delta_ms.max(self.min_delta_ms.unwrap_or(0));
        parameters.max_clock_skew_ms =
            (parameters.max_clock_skew_ms).max(self.min_clock_skew_ms.unwrap_or(0));
        parameters.startup_timeout_ms =
            (parameters.startup_timeout_ms).max(parameters.get_min_startup_timeout_ms());
        parameters.availability_ttl_ms =
            (parameters.availability_ttl_ms).max(parameters.get_min_availability_ttl_ms());
        parameters
    }

    pub(crate) fn has_remote_peers(&self) -> bool {
        [self.control_listen, self.bulk_listen]
            .iter()
            .any(|address| !address.ip().is_loopback())
    }

    pub(crate) fn get_link_bytes_per_second(&self) -> f64 {
        self.bulk_mbit_s as f64 * 1e6 / 8.0
    }

    fn validate_fields(&self) -> Result<()> {
        ensure!(
            self.bulk_mbit_s > 0,
            "bulk_mbit_s is missing or 0, expected the rate of the link to the other nodes in Mbit/s"
        );
        for (name, value, maximum) in [
            ("bulk_mbit_s", self.bulk_mbit_s, Self::MAX_MBIT_S),
            ("id_filter_mib", self.id_filter_mib, 1 << 24),
            (
                "snapshot_interval_blocks",
                self.snapshot_interval_blocks,
                1 << 24,
            ),
            (
                "batch_interval_ms",
                self.batch_interval_ms.unwrap_or(1),
                1_000,
            ),
            (
                "wake_interval_us",
                self.wake_interval_us.unwrap_or(1),
                2_000,
            ),
            ("batch_total_wait_ms", self.batch_total_wait_ms, 1 << 30),
            ("member_quota_mib_s", self.member_quota_mib_s, 1 << 20),
            (
                "min_free_disk_mib",
                self.min_free_disk_mib.unwrap_or(1),
                1 << 40,
            ),
            (
                "disk_budget_mib",
                self.disk_budget_mib.unwrap_or(1),
                1 << 40,
            ),
            ("api_threads", self.api_threads as u64, 64),
            (
                "max_api_connections",
                self.max_api_connections as u64,
                1 << 20,
            ),
            ("api_buffer_mib", self.api_buffer_mib as u64, 1 << 20),
            ("min_delta_ms", self.min_delta_ms.unwrap_or(1), 60_000),
            (
                "min_clock_skew_ms",
                self.min_clock_skew_ms.unwrap_or(1),
                60_000,
            ),
            ("scan_mib_s", self.scan_mib_s, 1 << 14),
            ("scan_interval_s", self.scan_interval_s, 1 << 25),
            ("segment_mib", self.segment_mib.into(), 2_048),
            ("batch_cache_mib", self.batch_cache_mib as u64, 1 << 20),
        ] {
            ensure!(
                (1..=maximum).contains(&value),
                "{name} is {value}, expected 1 to {maximum}"
            );
        }
        ensure!(
            self.submission_pool_us <= 20_000,
            "submission_pool_us is {}, expected 0 to 20000",
            self.submission_pool_us
        );
        let min_budget_mib = MIN_BUDGET_SEGMENT_COUNT * u64::from(self.segment_mib);
        ensure!(
            self.disk_budget_mib.is_none_or(|mib| mib >= min_budget_mib),
            "disk_budget_mib must be at least {min_budget_mib}, which is {MIN_BUDGET_SEGMENT_COUNT} times segment_mib"
        );
        self.store.iter().try_for_each(StoreConfig::validate_fields)
    }
}

/// Blanks the keys that version 0.1.0 wrote into every `node.toml`, and that no longer select anything.
/// The lines remain, so that errors have the right line numbers.
fn blank_retired_keys(text: &str) -> String {
    let blank_line = |line| match str::split_once(line, '=').map(|(key, _)| key.trim()) {
        Some("vote_routing" | "dissemination") => "\n",
        _ => line,
    };
    text.split_inclusive('\n').map(blank_line).collect()
}

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    parse_file(path, |text| {
        let genesis = Genesis::parse_toml(text)?;
        genesis.check_addresses()?;
        Ok(genesis)
    })
}

fn parse_file<T>(path: &Path, parse_text: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = vatrena_storage::read_bounded_text(path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    parse_text(&text).with_context(|| format!("cannot use {}", path.display()))
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn wake_interval_is_a_small_part_of_delta() {
        let mut genesis = TestNetwork::new(64).genesis;
        for (delta_ms, wake_interval_us, expected_us) in [
            (100, None, 1_000),
            (100, Some(2_000), 2_000),
            (2, None, 125),
            (2, Some(2_000), 125),
        ] {
            genesis.parameters.delta_ms = delta_ms;
            let config = NodeConfig {
                wake_interval_us,
                ..NodeConfig::default()
            };
            assert_eq!(
                config.get_wake_interval(&genesis),
                Duration::from_micros(expected_us)
            );
        }
    }
}

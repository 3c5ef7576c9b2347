//! The workload file: committee size, traffic, link conditions and faults of one run.

mod change;
mod fault;
mod overrides;
mod validation;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use change::PlannedChange;
pub use fault::{Behavior, Fault, FaultKind, FaultTarget, Role};
pub use overrides::{Overrides, merge_tables};

/// One benchmark run. The crate's `README.md` describes every key.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub validators: usize,
    pub clients: usize,
    pub accounts: u32,
    #[serde(default = "get_default_delta_ms")]
    pub delta_ms: u64,
    pub block_interval_ms: Option<u64>,
    /// A correctly signed payment that waits longer for its settlement is a violation of P9.
    pub max_wait_ms: Option<f64>,
    /// Whether the clients of one load process share verified certificates, scores of the validators
    /// and spare connections.
    #[serde(default = "get_default_share_certificates")]
    pub share_certificates: bool,
    /// Validators whose stored log is audited after the run, client signatures included.
    #[serde(default)]
    pub audit: Vec<usize>,
    /// Every validator starts with this many payment ids in its index.
    #[serde(default)]
    pub old_id_count: u64,
    /// Whether the validators rewrite those ids in their first merge, which begins after 2.8 million new ones.
    #[serde(default)]
    pub merge_old_ids: bool,
    /// Whether each validator has a directory store, whose blocks its host checks during the run and then deletes.
    #[serde(default)]
    pub archive: bool,
    /// Overrides of the genesis file's protocol parameters.
    #[serde(default)]
    pub parameters: toml::Table,
    /// Overrides of every validator's configuration file.
    #[serde(default)]
    pub node: toml::Table,
    pub traffic: Traffic,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    pub network: Option<Network>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(
        default,
        rename = "change",
        deserialize_with = "change::deserialize_changes"
    )]
    pub changes: Vec<PlannedChange>,
}

fn get_default_delta_ms() -> u64 {
    50
}

fn get_default_share_certificates() -> bool {
    true
}

/// The mix of payments and reads.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    #[serde(default)]
    pub payer_zipf: f64,
    #[serde(default)]
    pub payee_zipf: f64,
    #[serde(default)]
    pub ingress_zipf: f64,
    pub payment_bytes: Vec<PaymentSize>,
    /// 1 gives every payment a UETR, and 2 a reference as well.
    #[serde(default)]
    pub payment_ids: u8,
    #[serde(default)]
    pub duplicate_percent: f64,
    #[serde(default)]
    pub overdraft_percent: f64,
    #[serde(default)]
    pub invalid_percent: f64,
    #[serde(default)]
    pub log_readers: usize,
    #[serde(default)]
    pub feed_readers: usize,
    /// By member, the partitions in which its reader follows its feed. Further members have one.
    #[serde(default)]
    pub feed_partitions: Vec<u8>,
    #[serde(default)]
    pub lookups_per_second: f64,
    /// Makes every payment an instant one.
    pub instant: Option<InstantTraffic>,
}

/// How the creditors answer instant payments. They accept all others.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct InstantTraffic {
    pub reject_percent: f64,
    /// These get no answer, and time out.
    pub ignore_percent: f64,
}

/// The size in bytes of a whole encoded payment, and its relative frequency.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentSize {
    pub size: usize,
    pub weight: f64,
}

/// An interval of Poisson arrivals whose rate moves linearly from `rate` to `end_rate`.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    pub rate: f64,
    pub end_rate: Option<f64>,
}

/// Conditions of the links between validators. Delays are one-way `[min, max]` ranges.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    #[serde(default)]
    pub control_delay_ms: [f64; 2],
    #[serde(default)]
    pub bulk_delay_ms: [f64; 2],
    #[serde(default)]
    pub bulk_jitter_ms: f64,
    pub bulk_mbit_s: Option<f64>,
    /// Whether clients on loopback draw on the validators' link budgets, as remote ones do.
    #[serde(default)]
    pub pace_api: bool,
    /// Validator I is in region I modulo this count. Default: one region.
    pub regions: Option<usize>,
    /// Added to both planes between two regions, and drawn once per pair of regions.
    #[serde(default)]
    pub region_delay_ms: [f64; 2],
    #[serde(default)]
    pub slow: Vec<SlowValidators>,
}

/// Overrides for all bulk links of `validators`, in both directions.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SlowValidators {
    pub validators: Vec<usize>,
    pub bulk_delay_ms: Option<[f64; 2]>,
    pub bulk_mbit_s: Option<f64>,
}

impl Workload {
    pub fn get_instant_timeout_ms(&self) -> u64 {
        let value = self
            .parameters
            .get("instant_timeout_ms")
            .and_then(toml::Value::as_integer);
        value.map_or(vatrena_types::DEFAULT_INSTANT_TIMEOUT_MS, i64::unsigned_abs)
    }

    /// Reads the workload file at `path`, applies `overrides` and validates the result.
    pub fn read_file(path: &Path, overrides: &Overrides) -> Result<Self> {
        std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Self::parse_text(&text, overrides))
            .with_context(|| format!("cannot load workload {}", path.display()))
    }

    /// Parses the TOML in `text`, applies `overrides` and validates the result.
    pub fn parse_text(text: &str, overrides: &Overrides) -> Result<Self> {
        let workload = overrides.apply_to(toml::from_str(text)?)?;
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Returns the total duration of all phases.
    pub fn get_duration(&self) -> Duration {
        Duration::from_secs_f64(self.phases.iter().map(|phase| phase.duration_s).sum())
    }

    /// Returns the highest rate of payments in any phase.
    pub fn get_peak_rate(&self) -> f64 {
        (self.phases.iter())
            .map(|phase| phase.rate.max(phase.end_rate.unwrap_or(0.0)))
            .fold(0.0, f64::max)
    }

    /// Returns f, the number of validators that may be faulty at a time.
    pub fn get_fault_limit(&self) -> usize {
        (self.validators - 1) / 2
    }

    /// Returns whether validators need link shaping or Byzantine hooks.
    pub fn needs_hooks(&self) -> bool {
        self.network.is_some() || self.faults.iter().any(|fault| fault.kind.needs_hooks())
    }

    /// Returns the bulk bandwidth cap of `validator` in each direction, if it has one.
    pub fn get_bulk_mbit_s(&self, validator: usize) -> Option<f64> {
        let network = self.network.as_ref()?;
        network
            .slow
            .iter()
            .rev()
            .filter(|slow| slow.validators.contains(&validator))
            .find_map(|slow| slow.bulk_mbit_s)
            .or(network.bulk_mbit_s)
    }

    pub fn has_slow_bulk_links(&self, validator: usize) -> bool {
        let mut overrides = self.network.iter().flat_map(|network| &network.slow);
        overrides.any(|slow| slow.validators.contains(&validator))
    }

    /// Returns an upper bound of the one-way bulk delay outside faults.
    pub fn get_max_bulk_delay(&self) -> Duration {
        let delay_ms = self.network.as_ref().map_or(0.0, |network| {
            let ranges = network.slow.iter().filter_map(|slow| slow.bulk_delay_ms);
            ranges.fold(network.bulk_delay_ms[1], |max, range| max.max(range[1]))
                + network.bulk_jitter_ms
                + network.region_delay_ms[1]
        });
        Duration::from_secs_f64(delay_ms / 1e3)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const BASE: &str = r#"
        name = "test"
        seed = 7
        validators = 8
        clients = 10
        accounts = 100

        [traffic]
        payment_bytes = [{ size = 256, weight = 1 }]

        [[phase]]
        duration_s = 20
        rate = 100
    "#;

    /// Returns an 8-validator, 20 s workload with the TOML tables in `suffix` appended.
    pub(crate) fn build_workload(suffix: &str) -> Workload {
        Workload::parse_text(&format!("{BASE}\n{suffix}"), &Overrides::default()).unwrap()
    }

    fn get_parse_error(text: &str) -> String {
        let error = Workload::parse_text(text, &Overrides::default()).unwrap_err();
        format!("{error:#}")
    }

    #[test]
    fn every_shipped_workload_parses_and_survives_json() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        for entry in directory.read_dir().unwrap() {
            let path = entry.unwrap().path();
            let workload = Workload::read_file(&path, &Overrides::default()).unwrap();
            assert_eq!(path.file_stem().unwrap().to_str(), Some(&*workload.name));
            let json = serde_json::to_string(&workload).unwrap();
            assert_eq!(serde_json::from_str::<Workload>(&json).unwrap(), workload);
        }
    }

    #[test]
    fn invalid_values_are_named() {
        for (original, replacement, expected) in [
            ("clients", "client", "unknown field `client`"),
            ("size = 256", "size = 199", "payment_bytes size is 199"),
            ("rate = 100", "rate = -1", "phase rate is -1"),
            ("duration_s = 20", "duration_s = nan", "duration_s is NaN"),
            ("accounts = 100", "accounts = 1", "accounts is 1"),
        ] {
            let message = get_parse_error(&BASE.replace(original, replacement));
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn invalid_faults_are_named() {
        for (fault, expected) in [
            ("kind = 'kill'\nvalidators = [8]", "validator index is 8"),
            ("kind = 'kill'\nvalidators = 'boss'", "\"leader\""),
            ("kind = 'kill'\nvalidators = { random = 9 }", "random is 9"),
            ("kind = 'slow_bulk'\nvalidators = [1]", "delay_ms"),
            ("kind = 'byzantine'\nvalidators = [1]", "behavior"),
        ] {
            let message = get_parse_error(&format!("{BASE}\n[[fault]]\nat_s = 1\n{fault}"));
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn overrides_replace_values() {
        let overrides = Overrides {
            rate: Some(5.0),
            duration_s: Some(2.0),
            validators: Some(4),
            node_settings: vec!["api.threads=3".into(), "mode=relay".into()],
            workload_settings: vec!["traffic.payer_zipf=1.5".into()],
            ..Overrides::default()
        };
        let workload = Workload::parse_text(BASE, &overrides).unwrap();
        assert_eq!(workload.validators, 4);
        assert_eq!(workload.phases[0].rate, 5.0);
        assert_eq!(workload.get_duration(), Duration::from_secs(2));
        assert_eq!(workload.traffic.payer_zipf, 1.5);
        assert_eq!(workload.node["api"]["threads"].as_integer(), Some(3));
        assert_eq!(workload.node["mode"].as_str(), Some("relay"));
    }
}

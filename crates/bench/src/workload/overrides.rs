//! Command-line changes to a workload file, for experiments.

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::Workload;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Workload overrides")]
pub struct Overrides {
    /// Payments per second in every phase
    #[arg(long)]
    pub rate: Option<f64>,
    /// Total duration; phases are scaled in proportion, fault times are not
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// Committee size
    #[arg(long)]
    pub validators: Option<usize>,
    /// Seed of keys, traffic, link delays and random faults
    #[arg(long)]
    pub seed: Option<u64>,
    /// A key of every validator's configuration file; dots separate table names
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub node_settings: Vec<String>,
    /// Any key of the workload file, such as traffic.ingress_zipf=1.6
    #[arg(long = "with", value_name = "KEY=VALUE")]
    pub workload_settings: Vec<String>,
}

impl Overrides {
    pub(super) fn apply_to(&self, workload: Workload) -> Result<Workload> {
        let mut table = Table::try_from(workload)?;
        for setting in &self.workload_settings {
            apply_setting(&mut table, setting)?;
        }
        let mut workload: Workload = table.try_into()?;
        for setting in &self.node_settings {
            apply_setting(&mut workload.node, setting)?;
        }
        workload.validators = self.validators.unwrap_or(workload.validators);
        workload.seed = self.seed.unwrap_or(workload.seed);
        let original_duration_s: f64 = workload.phases.iter().map(|phase| phase.duration_s).sum();
        for phase in &mut workload.phases {
            if let Some(rate) = self.rate {
                (phase.rate, phase.end_rate) = (rate, None);
            }
            if let Some(duration_s) = self.duration_s {
                phase.duration_s = duration_s * (phase.duration_s / original_duration_s);
            }
        }
        Ok(workload)
    }
}

/// Applies `setting`, of the form `a.b=value`. A value that is not valid TOML is a string.
fn apply_setting(table: &mut Table, setting: &str) -> Result<()> {
    let (key, text) = setting
        .split_once('=')
        .with_context(|| format!("setting {setting:?} is not of the form KEY=VALUE"))?;
    let value = text.parse().unwrap_or_else(|_| Value::from(text));
    let nested = key.rsplit('.').fold(value, |inner, name| {
        Value::Table(Table::from_iter([(name.to_owned(), inner)]))
    });
    merge_tables(table, &nested.try_into()?);
    Ok(())
}

/// Copies every key of `source` into `target`, merging nested tables.
pub fn merge_tables(target: &mut Table, source: &Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(Value::Table(inner)), Value::Table(update)) => merge_tables(inner, update),
            _ => drop(target.insert(key.clone(), value.clone())),
        }
    }
}

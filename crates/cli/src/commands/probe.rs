//! `vatrena probe`: measures the members' links under bulk load, and recommends Δ.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::descriptor::read_descriptors;
use vatrena_node::read_transport_key;
use vatrena_node::survey::{Measurement, Protection, Survey};

use crate::output::{Exit, print_line};
use crate::table::{format_microseconds, print_table};

/// Covers the handling of consensus messages, which the probe does not perform.
const HANDLING_MARGIN_MS: u64 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `member init` created; bulk_mbit_s in its node.toml sets the load
    #[arg(long)]
    dir: PathBuf,
    /// How long to measure
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    duration_s: u64,
    /// How long to wait for the other members to start this command
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    wait_s: u64,
    /// How bulk data is kept from delaying control messages; a node always uses `full`
    #[arg(long, default_value = "full", value_parser = create_protection_parser())]
    protection: Protection,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    /// The descriptors of all members, including the own one
    #[arg(required = true, num_args = 2..)]
    descriptors: Vec<PathBuf>,
}

fn create_protection_parser() -> impl TypedValueParser<Value = Protection> {
    const LEVELS: [(&str, Protection, &str); 4] = [
        ("none", Protection::None, "Separate connections only"),
        ("egress", Protection::Egress, "Pace the own output"),
        (
            "grants",
            Protection::Grants,
            "Also pace the own input, through grants",
        ),
        (
            "full",
            Protection::Full,
            "Also lower the rates when control messages queue",
        ),
    ];
    PossibleValuesParser::new(LEVELS.map(|(name, _, help)| PossibleValue::new(name).help(help)))
        .map(|text| {
            let level = LEVELS.iter().find(|(name, ..)| *name == text);
            level.expect("the parser accepts only these names").1
        })
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let directory = NodeDirectory(arguments.dir);
    let descriptors = read_descriptors(&arguments.descriptors)?;
    let members: Vec<_> = descriptors
        .into_iter()
        .map(|descriptor| descriptor.validator)
        .collect();
    // A change may have replaced the voting key, which the probe does not need.
    let own_key = vatrena_keys::read_public_key(&directory.get_key_path());
    let own_index = (members.iter()).position(|member| {
        own_key.as_ref().is_ok_and(|key| *key == member.key)
            || read_transport_key(&directory, member).is_ok()
    });
    let Some(own_index) = own_index else {
        bail!("no descriptor has this member's key {}", own_key?);
    };
    let survey = Survey {
        config: NodeConfig::read_file(&directory.get_config_path())?,
        transport_key: read_transport_key(&directory, &members[own_index])?,
        members,
        own_index,
        protection: arguments.protection,
        wait_timeout: Duration::from_secs(arguments.wait_s),
        duration: Duration::from_secs(arguments.duration_s),
        report_progress: |text| crate::output::print_diagnostic(text),
    };
    let measurements = survey.measure_links()?;
    let delta_ms = recommend_delta_ms(
        measurements
            .iter()
            .map(|entry| entry.max_us)
            .max()
            .unwrap_or(0),
    );
    if arguments.json {
        let result =
            serde_json::json!({ "members": measurements, "recommended_delta_ms": delta_ms });
        print_line(result)?;
        return Ok(Exit::Success);
    }
    let format_row = |entry: &Measurement| {
        let [p50, p99, p9999, max] = [entry.p50_us, entry.p99_us, entry.p9999_us, entry.max_us]
            .map(|value| format_microseconds(Some(value)));
        let bulk = format!("{} Mbit/s", entry.bulk_received_mbit_s);
        [
            entry.name.to_string(),
            p50,
            p99,
            p9999,
            max,
            entry.slowest_sender.to_string(),
            bulk,
        ]
    };
    print_table(
        [
            "receiver",
            "delay p50",
            "p99",
            "p99.99",
            "worst",
            "worst from",
            "bulk received",
        ],
        measurements.iter().map(format_row).collect(),
    )?;
    for entry in measurements
        .iter()
        .filter(|entry| !entry.lossy_links.is_empty())
    {
        let links = (entry.lossy_links.iter()).map(|link| {
            format!(
                "{} {:.1}%",
                link.receiver,
                f64::from(link.loss_permille) / 10.0
            )
        });
        let (sender, links) = (entry.name, Vec::from_iter(links).join(", "));
        print_line(format_args!("lost packets from {sender} to {links}"))?;
    }
    print_line(format_args!("\nrecommended: --delta-ms {delta_ms}"))?;
    Ok(Exit::Success)
}

/// Doubles the worst delay, since a short measurement misses rare events, and rounds up to 10 ms.
fn recommend_delta_ms(max_delay_us: u64) -> u64 {
    (2 * max_delay_us.div_ceil(1_000) + HANDLING_MARGIN_MS).next_multiple_of(10)
}

//! `vatrena genesis`: assembles and shows the genesis file.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_keys::describe_missing_keys;
use vatrena_node::config::read_genesis;
use vatrena_node::descriptor::{assemble_genesis, read_descriptors};
use vatrena_sender::output_file::write_file;
use vatrena_types::{Genesis, IdRetention, Parameters};

use crate::currencies::describe_deviation;
use crate::output::{Exit, print_diagnostic, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Build the genesis file from the members' descriptors; their order does not matter
    Assemble {
        /// The name of the network
        #[arg(long)]
        name: String,
        /// Δ, the bound on the delay of a control message; `vatrena probe` recommends one
        #[arg(long, value_name = "MILLISECONDS")]
        delta_ms: u64,
        /// Bound the index: forget ids after this many days, and refuse older payments [default: never]
        #[arg(long, value_name = "DAYS")]
        id_retention_days: Option<u16>,
        /// How long the payee of an instant payment has to answer [default: 7000]
        #[arg(long, value_name = "MILLISECONDS")]
        instant_timeout_ms: Option<u64>,
        /// The genesis file to write
        #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
        out: PathBuf,
        #[arg(required = true, value_name = "DESCRIPTOR")]
        descriptors: Vec<PathBuf>,
    },
    /// Print the members, the currencies and the chain id of a genesis file
    Show { file: PathBuf },
}

pub fn run_command(command: Command) -> Result<Exit> {
    let genesis = match command {
        Command::Assemble {
            name,
            delta_ms,
            id_retention_days,
            instant_timeout_ms,
            out,
            descriptors,
        } => {
            let descriptors = read_descriptors(&descriptors)?;
            let parameters = Parameters {
                id_retention_days: IdRetention(id_retention_days),
                instant_timeout_ms,
                ..Parameters::recommend_values(delta_ms, descriptors.len())
            };
            let genesis = assemble_genesis(name, parameters, descriptors)?;
            write_file(&out, genesis.format_toml().as_bytes())?;
            genesis
        }
        Command::Show { file } => read_genesis(&file)?,
    };
    print_genesis(&genesis)?;
    Ok(Exit::Success)
}

fn print_genesis(genesis: &Genesis) -> Result<()> {
    let committee = genesis.build_committee();
    print_line(format_args!(
        "network {:?}: Δ = {} ms, {} validators, of which {} may be faulty",
        genesis.name,
        genesis.parameters.delta_ms,
        committee.get_size(),
        committee.get_fault_limit(),
    ))?;
    for (index, validator) in genesis.validators.iter().enumerate() {
        let (name, key, address) = (validator.name, validator.key, &validator.control_address);
        print_line(format_args!(
            "validator {index}: {name} {key} {}",
            address.escape_debug()
        ))?;
    }
    for profile in &genesis.members {
        let routing_ids: Vec<_> = profile.routing_ids.iter().map(|id| id.as_str()).collect();
        let prefixes: Vec<_> = profile
            .account_prefixes
            .iter()
            .map(|prefix| prefix.as_str())
            .collect();
        print_line(format_args!(
            "member {}: routing ids [{}], account prefixes [{}], at most {} accounts",
            profile.name,
            routing_ids.join(", "),
            prefixes.join(", "),
            profile.max_accounts
        ))?;
    }
    for currency in &genesis.currencies {
        let (code, decimals, issuer) = (currency.code, currency.decimals, currency.issuer);
        print_line(format_args!(
            "currency {code}: {decimals} decimals, issued by {issuer}"
        ))?;
        if let Some(deviation) = describe_deviation(code, decimals) {
            print_diagnostic(format_args!("warning: {deviation}"));
        }
    }
    let rules = genesis.get_rules();
    print_line(format_args!("protocol version {}", rules.protocol_version))?;
    if let Some(day_count) = rules.id_window_days {
        print_line(format_args!("ids are forgotten after {day_count} days"))?;
    } else {
        print_line(
            "ids are never forgotten, so each takes about 20 bytes of every node's disk for good; see --id-retention-days",
        )?;
    }
    if rules.has_payment_ids() {
        let timeout_ms = rules.get_instant_timeout_ms();
        print_line(format_args!(
            "instant payments time out after {timeout_ms} ms"
        ))?;
    }
    print_additions(genesis)?;
    if let Some(text) = describe_missing_keys(genesis) {
        print_diagnostic(format_args!("warning: {text}"));
    }
    print_line(format_args!("chain id {}", committee.get_chain_id()))
}

/// Prints what a genesis file has that no descriptor states, and that `genesis assemble` never writes.
pub(super) fn print_additions(genesis: &Genesis) -> Result<()> {
    if let Some(digest) = genesis.accounts_sha256 {
        print_line(format_args!(
            "the network starts with the accounts and balances of an accounts.csv whose SHA-256 is {digest}"
        ))?;
    }
    if genesis.get_epoch() > 0 {
        print_line(format_args!(
            "the file has certified changes up to epoch {}, which the chain id does not cover; see `vatrena change list`",
            genesis.get_epoch()
        ))?;
    }
    Ok(())
}

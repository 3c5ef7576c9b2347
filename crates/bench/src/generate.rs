//! Writes the network of a plan. The files depend on nothing but the plan.

use std::io::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vatrena_ledger::accounts_file::{AccountRow, AccountsWriter};
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::key_file::write_secret_key;
use vatrena_node::setup::write_node_directory;
use vatrena_payload::Keyring;
use vatrena_storage::write_atomically;
use vatrena_types::{AccountId, Currency, Digest, GENESIS_VERSION, Genesis, Parameters, Validator};

use crate::history::INITIAL_BALANCE;
use crate::host::{create_store_config, remove_path};
use crate::identity::{
    add_member_keys, derive_epoch_key, derive_key, format_account_id, get_currency,
};
use crate::old_ids::{link_old_ids, prepare_old_ids};
use crate::plan::{Plan, RunDirectory};
use crate::random::Stream;
use crate::workload::{Workload, merge_tables};

const CURRENCY_DECIMALS: u8 = 2;

/// The link rate that a validator is configured with when the workload has no cap.
const UNCAPPED_MBIT_S: u64 = 100_000;

/// Writes the genesis file and the validator directories of host `only_host`, or of all hosts.
pub fn generate_network(
    plan: &Plan,
    directory: &RunDirectory,
    only_host: Option<&str>,
) -> Result<()> {
    let workload = &plan.workload;
    let validators = match only_host {
        Some(name) => plan.find_host(name)?.validators.clone(),
        None => 0..workload.get_node_count(),
    };
    let parameters = build_parameters(workload).context("invalid protocol parameters")?;
    let configs: Result<Vec<_>> = validators
        .clone()
        .map(|validator| build_node_config(plan, validator))
        .collect();
    let configs = configs.context("invalid validator settings")?;
    let (accounts, accounts_sha256) = build_accounts_file(workload);
    let genesis = build_genesis(plan, parameters, accounts_sha256)?;

    prepare_directory(directory)
        .with_context(|| format!("cannot use directory {}", directory.0.display()))?;
    write_atomically(
        &directory.get_plan_path(),
        &serde_json::to_vec_pretty(plan)?,
    )?;
    write_atomically(
        &directory.get_genesis_path(),
        genesis.format_toml().as_bytes(),
    )?;
    write_keyrings(workload, directory)?;
    let accounts_path = directory.get_accounts_path();
    if !validators.is_empty() {
        write_atomically(&accounts_path, &accounts)?;
    }
    let old_ids_path = (workload.old_id_count > 0 && !validators.is_empty())
        .then(|| prepare_old_ids(&directory.0, workload.old_id_count, workload.merge_old_ids))
        .transpose()?;
    validators
        .into_par_iter()
        .zip(configs)
        .try_for_each(|(validator, config)| {
            let key = derive_key(workload.seed, Stream::ValidatorKey, validator);
            let node = directory.get_node_directory(validator);
            write_node_directory(&node, &genesis, Some(&accounts_path), &config, &key)?;
            write_later_keys(workload, &node, validator)?;
            if config.store.is_some() {
                vatrena_node::store::initialize_store(&node)?;
            }
            old_ids_path
                .iter()
                .try_for_each(|path| link_old_ids(path, &node))
        })
}

/// Writes the keys of `validator` that `node.key` does not have, or that only a change puts in force.
fn write_later_keys(workload: &Workload, node: &NodeDirectory, validator: usize) -> Result<()> {
    let write_key = |path: &Path, stream, epoch| {
        write_secret_key(
            path,
            &derive_epoch_key(workload.seed, stream, validator, epoch),
        )
    };
    if validator >= workload.validators {
        // With a key of this name, the node waits for the change that adds it.
        std::fs::rename(node.get_key_path(), node.0.join("node-added.key"))?;
    }
    if workload.has_transport_key(validator) {
        write_key(&node.get_transport_key_path(), Stream::TransportKey, 0)?;
    }
    for (epoch, change) in (1..).zip(&workload.changes) {
        for (stem, stream, validators) in [
            ("node", Stream::ValidatorKey, &change.voting_keys),
            ("transport", Stream::TransportKey, &change.transport_keys),
        ] {
            if validators.contains(&validator) {
                write_key(&node.0.join(format!("{stem}-{epoch}.key")), stream, epoch)?;
            }
        }
    }
    Ok(())
}

/// The benchmark's own payments have no sealed payload. These let other clients use its network.
fn write_keyrings(workload: &Workload, directory: &RunDirectory) -> Result<()> {
    let key_directory = directory.0.join("keys");
    std::fs::create_dir_all(&key_directory)?;
    for index in 0..workload.validators {
        let (name, mut keyring) = (format_member_name(index), Keyring::default());
        add_member_keys(&mut keyring, workload.seed, index, name);
        let mut options = std::fs::OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(key_directory.join(format!("{name}.keyring")))?;
        file.write_all(keyring.format_pem(true).as_bytes())?;
    }
    Ok(())
}

/// Creates the directory, or removes an earlier run from it. Any other network in it is an error.
fn prepare_directory(directory: &RunDirectory) -> Result<()> {
    std::fs::create_dir_all(&directory.0)?;
    let holds_earlier_run = directory.get_plan_path().exists();
    let root_files = [directory.get_genesis_path(), directory.get_accounts_path()];
    for entry in directory.0.read_dir()? {
        let entry = entry?;
        if entry
            .file_name()
            .as_encoded_bytes()
            .starts_with(b"validator-")
            || root_files.contains(&entry.path())
        {
            ensure!(
                holds_earlier_run,
                "it contains {}, which no benchmark run wrote",
                entry.file_name().display()
            );
            remove_path(&entry.path())?;
        }
    }
    Ok(())
}

/// Returns `value` with the keys in `overrides` replaced.
fn override_fields<T: Serialize + DeserializeOwned>(
    value: T,
    overrides: &toml::Table,
) -> Result<T> {
    let mut table = toml::Table::try_from(value)?;
    merge_tables(&mut table, overrides);
    Ok(table.try_into()?)
}

fn build_parameters(workload: &Workload) -> Result<Parameters> {
    let mut parameters = Parameters::recommend_values(workload.delta_ms, workload.validators);
    parameters.block_interval_ms = workload
        .block_interval_ms
        .unwrap_or(parameters.block_interval_ms);
    override_fields(parameters, &workload.parameters)
}

fn build_node_config(plan: &Plan, validator: usize) -> Result<NodeConfig> {
    let host_address = plan.get_validator_host(validator).parse().ok();
    let listen_address = host_address
        .filter(IpAddr::is_loopback)
        .unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    let bulk_mbit_s = (plan.workload.get_bulk_mbit_s(validator))
        .map_or(UNCAPPED_MBIT_S, |mbit_s| mbit_s.ceil() as u64);
    let config = NodeConfig {
        store: plan.workload.archive.then(create_store_config),
        ..(plan.get_ports(validator)?).create_config(listen_address, bulk_mbit_s)
    };
    override_fields(config, &plan.workload.node)
}

pub fn format_member_name(validator: usize) -> AccountId {
    format!("bank-{validator}")
        .parse()
        .expect("a valid account name")
}

fn build_accounts_file(workload: &Workload) -> (Vec<u8>, Digest) {
    let keys: Vec<_> = (0..workload.accounts as usize)
        .into_par_iter()
        .map(|index| derive_key(workload.seed, Stream::AccountKey, index).get_public_key())
        .collect();
    let members: Vec<_> = (0..workload.validators).map(format_member_name).collect();
    let mut writer = AccountsWriter::default();
    for ((index, key), &member) in (0..).zip(keys).zip(members.iter().cycle()) {
        let row = AccountRow {
            account: format_account_id(index),
            member,
            currency: get_currency(),
            key,
            balance: INITIAL_BALANCE,
            credit_limit: 0,
        };
        writer.write_row(&row, CURRENCY_DECIMALS);
    }
    writer.finish_file()
}

/// Returns the entry of `validator` with its first keys.
pub fn describe_validator(plan: &Plan, validator: usize) -> Result<Validator> {
    let derive_public_key =
        |stream| derive_key(plan.workload.seed, stream, validator).get_public_key();
    let name = format_member_name(validator);
    Ok(Validator {
        encryption_key: Some(add_member_keys(
            &mut Keyring::default(),
            plan.workload.seed,
            validator,
            name,
        )),
        transport_key: plan
            .workload
            .has_transport_key(validator)
            .then(|| derive_public_key(Stream::TransportKey)),
        ..plan.get_ports(validator)?.describe_validator(
            plan.get_validator_host(validator),
            format_member_name(validator),
            derive_public_key(Stream::ValidatorKey),
            derive_public_key(Stream::AdminKey),
        )
    })
}

fn build_genesis(plan: &Plan, parameters: Parameters, accounts_sha256: Digest) -> Result<Genesis> {
    let genesis = Genesis {
        version: GENESIS_VERSION,
        name: "benchmark".into(),
        accounts_sha256: Some(accounts_sha256),
        parameters,
        currencies: vec![Currency {
            code: get_currency(),
            decimals: CURRENCY_DECIMALS,
            issuer: "issuer".parse()?,
            issuer_key: derive_key(plan.workload.seed, Stream::IssuerKey, 0).get_public_key(),
        }],
        validators: (0..plan.workload.validators)
            .map(|validator| describe_validator(plan, validator))
            .collect::<Result<_>>()?,
        // Every load process adds a sequence range to each payer.
        members: (0..plan.workload.validators)
            .map(|validator| vatrena_types::MemberProfile {
                max_accounts: u32::MAX,
                ..vatrena_types::MemberProfile::new(format_member_name(validator))
            })
            .collect(),
        recoveries: Default::default(),
        epoch: Default::default(),
    };
    genesis.validate_fields()?;
    Ok(genesis)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::plan::parse_host_list;
    use crate::workload::tests::build_workload;

    fn build_plan(workload: Workload) -> Plan {
        Plan::new(
            workload,
            &parse_host_list("first both\nsecond validators").unwrap(),
            7400,
        )
        .unwrap()
    }

    pub(crate) fn build_test_genesis(workload: &Workload) -> Genesis {
        build_genesis(
            &build_plan(workload.clone()),
            build_parameters(workload).unwrap(),
            Digest::ZERO,
        )
        .unwrap()
    }

    #[test]
    fn each_host_generates_the_same_genesis_and_only_its_own_validators() {
        let plan = build_plan(build_workload("[node]\nbatch_interval_ms = 7"));
        let root = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| {
            let directory = RunDirectory(root.path().join(name));
            // The second call replaces the first one's files.
            (0..2).for_each(|_| generate_network(&plan, &directory, Some(name)).unwrap());
            directory
        });
        let read_genesis =
            |directory: &RunDirectory| std::fs::read(directory.get_genesis_path()).unwrap();
        assert_eq!(read_genesis(&first), read_genesis(&second));
        assert!(!first.get_node_directory(4).0.exists());
        let config =
            NodeConfig::read_file(&second.get_node_directory(4).get_config_path()).unwrap();
        assert_eq!(config.batch_interval_ms, Some(7));
        assert_eq!(config.control_listen.to_string(), "0.0.0.0:7416");
    }

    #[test]
    fn another_network_and_unknown_settings_are_refused() {
        let root = tempfile::tempdir().unwrap();
        let directory = RunDirectory(root.path().into());
        std::fs::create_dir(root.path().join("validator-0")).unwrap();
        for (suffix, expected) in [
            ("", "which no benchmark run wrote"),
            ("[node]\nbatch_ms = 7", "unknown field `batch_ms`"),
        ] {
            let error = generate_network(&build_plan(build_workload(suffix)), &directory, None)
                .unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
        assert!(root.path().join("validator-0").exists());
    }
}

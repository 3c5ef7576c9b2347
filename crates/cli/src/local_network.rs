//! The directory of a network whose validators all run on loopback.

use std::fs::{self, File, TryLockError};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use vatrena_keys::KeyDirectory;
use vatrena_keys::file::write_secret_key;
use vatrena_ledger::accounts_file::{AccountRow, AccountsWriter};
use vatrena_node::config::{NodeConfig, NodeDirectory, read_genesis};
use vatrena_node::setup::{PortBlock, confirm_clock, write_node_directory};
use vatrena_sender::output_file::write_file;
use vatrena_types::{
    AccountId, Currency, Digest, GENESIS_VERSION, Genesis, IdRetention, MemberProfile, Parameters,
    SecretKey, Validator, derive_settlement_account,
};

use crate::client_config::{CLIENT_CONFIG_NAME, ClientConfig, locate_default_keys};
use crate::commands::member::create_currency;

pub const DEFAULT_BASE_PORT: u16 = 7400;

const DEFAULT_VALIDATOR_COUNT: usize = 4;
const DEFAULT_DELTA_MS: u64 = 50;
const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;
const FUNDED_ACCOUNTS: [&str; 2] = ["alice", "bob"];
const FIRST_BANK_CODE: usize = 37_040_043;
const OPENING_BALANCE_CENTS: u64 = 1_000_000 * 100;
/// The processes of a network that was just killed may need a moment to exit.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A setting that is `None` takes its default in a new network, and is kept in an existing one.
#[derive(Clone, Copy)]
pub struct NetworkOptions {
    pub validator_count: Option<usize>,
    pub base_port: Option<u16>,
    pub delta_ms: Option<u64>,
    pub id_retention_days: Option<u16>,
    /// Whether a new network has the genesis version before the latest.
    pub has_previous_protocol: bool,
}

pub struct LocalNetwork {
    pub genesis: Genesis,
    directory: PathBuf,
    /// Shared with the validators, so it is held until the last of them has exited.
    pub lock: File,
}

impl LocalNetwork {
    /// Creates a network in `directory`, or reopens the one that is there.
    pub fn open_directory(directory: &Path, options: NetworkOptions) -> Result<Self> {
        let name = directory.display();
        let lock = fs::create_dir_all(directory)
            .and_then(|()| File::create(directory.join("devnet.lock")))
            .with_context(|| format!("cannot write to {name}"))?;
        acquire_lock(&lock).with_context(|| format!("another devnet is running in {name}"))?;
        // The client configuration is written last, so it marks a complete network.
        let genesis = if directory.join(CLIENT_CONFIG_NAME).exists() {
            reopen_network(directory, options)
                .with_context(|| format!("cannot reopen the network in {name}"))?
        } else {
            create_network(directory, options)
                .with_context(|| format!("cannot create a network in {name}"))?
        };
        // A development network may have been stopped for weeks.
        for index in 0..genesis.validators.len() {
            confirm_clock(&locate_validator(directory, index))?;
        }
        Ok(Self {
            genesis,
            directory: directory.to_owned(),
            lock,
        })
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_NAME)
    }

    pub fn iter_node_directories(&self) -> impl Iterator<Item = NodeDirectory> {
        (0..self.genesis.validators.len()).map(|index| locate_validator(&self.directory, index))
    }
}

fn acquire_lock(lock: &File) -> Result<(), TryLockError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(LOCK_POLL_INTERVAL),
            result => return result,
        }
    }
}

fn locate_validator(directory: &Path, index: usize) -> NodeDirectory {
    NodeDirectory(directory.join(format!("validator-{index}")))
}

fn create_network(directory: &Path, options: NetworkOptions) -> Result<Genesis> {
    let base_port = options.base_port.unwrap_or(DEFAULT_BASE_PORT);
    let port_blocks = (0..options.validator_count.unwrap_or(DEFAULT_VALIDATOR_COUNT))
        .map(|index| PortBlock::select_block(base_port, index))
        .collect::<Result<Vec<_>>>()?;
    let genesis_path = directory.join("genesis.toml");
    let accounts_path = directory.join("accounts.csv");
    for path in [&genesis_path, &accounts_path] {
        ensure!(
            !path.try_exists()?,
            "it has {}, but no {CLIENT_CONFIG_NAME}",
            path.display()
        );
    }

    let key_directory = locate_default_keys(directory);
    let (euro, _) = create_currency("EUR".parse()?, 2, &key_directory)?;
    let node_keys: Vec<_> = port_blocks.iter().map(|_| SecretKey::generate()).collect();
    let mut genesis = Genesis {
        version: GENESIS_VERSION - u32::from(options.has_previous_protocol),
        name: "devnet".to_owned(),
        accounts_sha256: None,
        parameters: Parameters::recommend_values(
            options.delta_ms.unwrap_or(DEFAULT_DELTA_MS),
            node_keys.len(),
        ),
        currencies: vec![euro.clone()],
        validators: Vec::new(),
        members: Vec::new(),
        recoveries: Default::default(),
        epoch: Default::default(),
    };
    genesis.parameters.id_retention_days = IdRetention(options.id_retention_days);
    let transport_keys: Vec<_> = port_blocks.iter().map(|_| SecretKey::generate()).collect();
    for (index, (ports, key)) in port_blocks.iter().zip(&node_keys).enumerate() {
        let name = format!("member-{index}").parse()?;
        let admin_key = key_directory.generate_key(name)?.get_public_key();
        let validator =
            ports.describe_validator(&HOST.to_string(), name, key.get_public_key(), admin_key);
        genesis.validators.push(Validator {
            transport_key: Some(transport_keys[index].get_public_key()),
            encryption_key: Some(key_directory.generate_encryption_key(name)?),
            ..validator
        });
        genesis.members.push(create_profile(name, index)?);
    }
    genesis.accounts_sha256 = Some(write_accounts(
        &accounts_path,
        &genesis,
        &euro,
        &key_directory,
    )?);
    genesis.validate_fields()?;

    for (index, (ports, key)) in port_blocks.iter().zip(&node_keys).enumerate() {
        let (node_directory, config) = (
            locate_validator(directory, index),
            NodeConfig {
                anonymous_access: true,
                ..ports.create_config(HOST.into(), NodeConfig::LOOPBACK_MBIT_S)
            },
        );
        write_node_directory(
            &node_directory,
            &genesis,
            Some(&accounts_path),
            &config,
            key,
        )?;
        write_secret_key(
            &node_directory.get_transport_key_path(),
            &transport_keys[index],
        )?;
    }
    write_file(&genesis_path, genesis.format_toml().as_bytes())?;
    ClientConfig::create_initial().write_file(&directory.join(CLIENT_CONFIG_NAME))?;
    Ok(genesis)
}

/// Gives the members the BICs `BANKAAAA`, `BANKBBBB` and so on, and consecutive German bank codes. The
/// second member's code is that of the customary example IBAN, `DE89370400440532013000`.
fn create_profile(name: AccountId, index: usize) -> Result<MemberProfile> {
    let [institution, country] = [index / 26 + usize::from(b'K' - b'A'), index % 26]
        .map(|offset| char::from(b'A' + offset as u8));
    Ok(MemberProfile {
        routing_ids: vec![format!("BAN{institution}{}", country.to_string().repeat(4)).parse()?],
        account_prefixes: vec![format!("DE??{}", FIRST_BANK_CODE + index).parse()?],
        ..MemberProfile::new(name)
    })
}

fn write_accounts(
    path: &Path,
    genesis: &Genesis,
    currency: &Currency,
    key_directory: &KeyDirectory,
) -> Result<Digest> {
    let mut writer = AccountsWriter::default();
    let members = genesis.list_member_names();
    let customers =
        (FUNDED_ACCOUNTS.iter().map(|name| name.parse().ok())).zip(members.iter().cycle());
    let settlement_accounts =
        (members.iter()).map(|member| (derive_settlement_account(*member, currency.code), member));
    for (account, &member) in customers.chain(settlement_accounts) {
        let account = account.with_context(|| format!("an account name of {member} is invalid"))?;
        let row = AccountRow {
            account,
            member,
            currency: currency.code,
            key: key_directory.generate_key(account)?.get_public_key(),
            balance: OPENING_BALANCE_CENTS,
            credit_limit: 0,
        };
        writer.write_row(&row, currency.decimals);
    }
    let (content, digest) = writer.finish_file();
    write_file(path, &content)?;
    Ok(digest)
}

fn reopen_network(directory: &Path, options: NetworkOptions) -> Result<Genesis> {
    let genesis_path = directory.join("genesis.toml");
    let mut genesis = read_genesis(&genesis_path)?;
    let (validator_count, delta_ms) = (genesis.validators.len(), genesis.parameters.delta_ms);
    if let Some(requested) = options.validator_count {
        ensure!(
            requested == validator_count,
            "it has {validator_count} validators, not {requested}"
        );
    }
    if let Some(requested) = options.id_retention_days {
        // The command that created the network keeps working after a change of the window.
        let mut current = genesis.clone();
        vatrena_node::epochs::apply_stored_changes(&locate_validator(directory, 0), &mut current)?;
        ensure!(
            [
                genesis.parameters.id_retention_days.0,
                current.get_rules().id_window_days
            ]
            .contains(&Some(requested)),
            "its id_retention_days is not {requested}; see `vatrena change propose --set`"
        );
    }
    if let Some(requested) = options.delta_ms {
        ensure!(
            requested == delta_ms,
            "it has delta_ms {delta_ms}, not {requested}"
        );
    }
    for index in 0..validator_count {
        // The devnet of version 0.1.0 was anonymous, and had no such setting.
        let path = locate_validator(directory, index).get_config_path();
        let text = vatrena_storage::read_bounded_text(&path)?;
        if !text.contains("anonymous_access") {
            write_file(&path, format!("anonymous_access = true\n{text}").as_bytes())?;
        }
    }
    let Some(base_port) = options.base_port else {
        return Ok(genesis);
    };
    // Addresses are not part of the chain id, so a network can move to other ports.
    for (index, validator) in genesis.validators.iter_mut().enumerate() {
        let ports = PortBlock::select_block(base_port, index)?;
        let (name, key, admin_key) = (validator.name, validator.key, validator.admin_key);
        *validator = Validator {
            transport_key: validator.transport_key,
            encryption_key: validator.encryption_key,
            ..ports.describe_validator(&HOST.to_string(), name, key, admin_key)
        };
        let config_path = locate_validator(directory, index).get_config_path();
        let (current, listeners) = (
            NodeConfig::read_file(&config_path)?,
            ports.create_config(HOST.into(), NodeConfig::LOOPBACK_MBIT_S),
        );
        let config = NodeConfig {
            control_listen: listeners.control_listen,
            bulk_listen: listeners.bulk_listen,
            api_listen: listeners.api_listen,
            operator_listen: listeners.operator_listen,
            ..current.clone()
        };
        if config != current {
            write_file(&config_path, toml::to_string(&config)?.as_bytes())?;
        }
    }
    let text = genesis.format_toml();
    for index in 0..validator_count {
        write_file(
            &locate_validator(directory, index).get_genesis_path(),
            text.as_bytes(),
        )?;
    }
    write_file(&genesis_path, text.as_bytes())?;
    Ok(genesis)
}

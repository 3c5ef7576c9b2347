//! `vatrena member`: creates a member's keys and directory, and joins it to a network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vatrena_keys::KeyDirectory;
use vatrena_keys::{SigningKey, Token};
use vatrena_node::config::{NodeDirectory, read_genesis};
use vatrena_node::descriptor::Descriptor;
use vatrena_node::epochs::move_foreign_changes;
use vatrena_node::first_start::{consume_unused_key_record, record_unused_key};
use vatrena_node::key_file::write_secret_key;
use vatrena_node::setup::{PortBlock, confirm_clock, confirm_first_start};
use vatrena_sender::output_file::write_file;
use vatrena_types::{
    AccountId, AccountPrefix, Currency, CurrencyCode, DEFAULT_MAX_ACCOUNTS, Digest, Genesis,
    Height, MemberProfile, PublicKey, RoutingId, SecretKey, Validator, is_valid_host,
};

use super::{directory, first_start::check_never_finalized, genesis::print_additions};
use crate::client_config::{
    CLIENT_CONFIG_NAME, ClientConfig, find_system_zone_name, locate_default_keys,
};
use crate::currencies::{CurrencyArgument, CurrencyOptions};
use crate::link_rate::LinkRate;
use crate::local_network::DEFAULT_BASE_PORT;
use crate::output::{Exit, format_timestamp, print_diagnostic, print_line, warn_on_error};
use crate::session::{ConnectionArguments, Session};

const DESCRIPTOR_NAME: &str = "descriptor.toml";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate a member's keys, its configuration and the descriptor that it publishes
    Init(InitArguments),
    /// Check a genesis file against the member's descriptor and the agreed chain id, and install it
    Join(JoinArguments),
    /// Add a decryption key to the member's keyring, and print the encryption key for `change propose`
    NewEncryptionKey {
        /// The member bank [default: the first one whose key is in the key directory]
        #[arg(long, value_name = "NAME")]
        member: Option<AccountId>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Confirm that this host's clock is right, so that its stopped validator starts at once after a long outage of the network
    ConfirmClock {
        /// The validator's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Print the verified directory: each member's routing ids, account prefixes and limit
    Directory(ConnectionArguments),
    /// Approve a new directory, which takes effect when a majority of the members has approved it
    Approve(directory::ApproveArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The directory to create
    #[arg(long)]
    dir: PathBuf,
    /// The member's name, which is also the name of its administrative account
    #[arg(long)]
    name: AccountId,
    /// The DNS name or IP address at which the other members and clients reach this validator
    #[arg(long, value_parser = parse_host)]
    host: Host,
    /// The first of four consecutive ports: control, bulk, API and operator
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    #[command(flatten)]
    link_rate: LinkRate,
    /// A currency that this member issues, such as EUR; its decimals default to those of ISO 4217
    #[arg(long, value_name = "CODE[:DECIMALS]", value_parser = CurrencyArgument::parse)]
    issue: Vec<CurrencyArgument>,
    #[command(flatten)]
    currency_options: CurrencyOptions,
    /// The IANA zone of the bank's business dates and local times [default: this machine's]
    #[arg(long, value_name = "NAME", value_parser = parse_time_zone)]
    time_zone: Option<String>,
    /// A BIC by which payment messages name this member
    #[arg(long, value_name = "BIC", value_parser = RoutingId::parse_bic)]
    bic: Vec<RoutingId>,
    /// Another id by which they name it, such as a clearing number
    #[arg(long, value_name = "ID", value_parser = RoutingId::parse_input)]
    routing_id: Vec<RoutingId>,
    /// The start of this member's account numbers, with ? for any character, such as DE??37040044
    #[arg(long, value_name = "PREFIX")]
    account_prefix: Vec<AccountPrefix>,
    /// The number of customer accounts that this member may open
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MAX_ACCOUNTS)]
    max_accounts: u32,
    /// Generate the administrative, issuer and later account keys in the PKCS#11 token that this file describes
    #[arg(long, value_name = "FILE")]
    token: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The directory that `member init` created
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The chain id that the other members have confirmed
    #[arg(long, value_name = "HASH")]
    chain_id: Digest,
    /// Let the validator begin a new log on empty data, although it has joined before or its directory is a copy. Only for a network that has not finalized a block
    #[arg(long)]
    first_start: bool,
}

/// The host part of a validator's addresses, and the local address to listen on for it.
#[derive(Clone)]
struct Host {
    name: String,
    listen_address: IpAddr,
}

fn parse_host(text: &str) -> Result<Host> {
    let (name, listen_address) = match text.parse() {
        Ok(IpAddr::V4(address)) if address.is_loopback() => (text.to_owned(), address.into()),
        Ok(IpAddr::V6(address)) if address.is_loopback() => (format!("[{text}]"), address.into()),
        Ok(IpAddr::V6(_)) => (format!("[{text}]"), Ipv6Addr::UNSPECIFIED.into()),
        Ok(IpAddr::V4(_)) => (text.to_owned(), Ipv4Addr::UNSPECIFIED.into()),
        // A name may resolve to either family, and `[::]` accepts both.
        Err(_) => {
            ensure!(
                is_valid_host(text),
                "expected a DNS name or an IP address without a port"
            );
            (text.to_owned(), Ipv6Addr::UNSPECIFIED.into())
        }
    };
    Ok(Host {
        name,
        listen_address,
    })
}

fn parse_time_zone(name: &str) -> Result<String> {
    jiff::tz::TimeZone::get(name).context("expected an IANA name such as Europe/Berlin")?;
    Ok(name.to_owned())
}

pub fn run_command(command: Command) -> Result<Exit> {
    match command {
        Command::Init(arguments) => initialize_member(arguments)?,
        Command::Join(arguments) => join_network(arguments)?,
        Command::NewEncryptionKey { member, connection } => {
            return crate::run_async(add_encryption_key(member, connection));
        }
        Command::ConfirmClock { dir } => confirm_validator_clock(NodeDirectory(dir))?,
        Command::Directory(arguments) => {
            return crate::run_async(directory::print_directory(arguments));
        }
        Command::Approve(arguments) => {
            return crate::run_async(directory::approve_directory(arguments));
        }
    }
    Ok(Exit::Success)
}

async fn add_encryption_key(
    member: Option<AccountId>,
    connection: ConnectionArguments,
) -> Result<Exit> {
    let session = Session::open_config(&connection)?;
    let member = session.select_member(member)?;
    let path = session.keys.get_keyring_path(member);
    let index = session.find_member(member).await?;
    if session.genesis.validators[index].encryption_key.is_some() && !path.exists() {
        print_diagnostic(format_args!(
            "warning: {member} has an encryption key, but {} does not exist; a new keyring cannot read \
             earlier payloads or rerun earlier batches, so use a copy of the first one if there is any",
            path.display()
        ));
    }
    let key = session.keys.generate_encryption_key(member)?;
    print_diagnostic(format_args!(
        "back up {}, issue new credentials to the systems that read payments, and then pass this to \
         `vatrena change propose --encryption-key`:",
        path.display()
    ));
    print_line(format_args!("{member}={key}"))?;
    Ok(Exit::Success)
}

/// Returns a name like `issuer-eur`.
pub fn derive_issuer_name(code: CurrencyCode) -> Result<AccountId> {
    Ok(format!("issuer-{code}").to_lowercase().parse()?)
}

/// Generates the issuer's key of a currency.
pub fn create_currency(
    code: CurrencyCode,
    decimals: u8,
    key_directory: &KeyDirectory,
) -> Result<(Currency, SigningKey)> {
    let issuer = derive_issuer_name(code)?;
    let key = key_directory.generate_key(issuer)?;
    let issuer_key = key.get_public_key();
    Ok((
        Currency {
            code,
            decimals,
            issuer,
            issuer_key,
        },
        key,
    ))
}

fn initialize_member(mut arguments: InitArguments) -> Result<()> {
    for currency in &arguments.issue {
        (arguments.currency_options).check_currency(currency.code, currency.decimals)?;
    }
    arguments.time_zone = arguments.time_zone.or_else(find_system_zone_name);
    let mut key_paths = Vec::new();
    // No descriptor names these keys, and they would block a repetition of the command.
    let validator_key = write_member_files(&arguments, &mut key_paths).inspect_err(|_| {
        for path in &key_paths {
            warn_on_error(
                std::fs::remove_file(path)
                    .with_context(|| format!("cannot delete {}", path.display())),
            );
        }
    })?;
    print_line(format_args!("validator key {validator_key}"))?;
    print_line(format_args!(
        "time zone {}; set time_zone in {CLIENT_CONFIG_NAME} if the bank has another",
        arguments.time_zone.as_deref().unwrap_or("unknown")
    ))?;
    print_line(format_args!(
        "send {} to the other members; it holds no secret",
        arguments.dir.join(DESCRIPTOR_NAME).display()
    ))
}

/// Returns the voting key. Each key file that it creates is added to `key_paths`.
fn write_member_files(
    arguments: &InitArguments,
    key_paths: &mut Vec<PathBuf>,
) -> Result<PublicKey> {
    let InitArguments {
        dir, name, host, ..
    } = arguments;
    let ports = PortBlock::select_block(arguments.base_port, 0)?;
    let bulk_mbit_s = arguments
        .link_rate
        .get_mbit_s(host.listen_address.is_loopback())?;
    let node_directory = NodeDirectory(dir.clone());
    let key_directory = locate_default_keys(dir);
    let token = arguments
        .token
        .as_deref()
        .map(Token::read_file)
        .transpose()?;
    // A wrong PIN must not leave a directory in which the command cannot be repeated.
    token.iter().try_for_each(Token::check_login)?;
    std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;

    // This fails in a directory that already has a validator key, before anything is replaced.
    let node_key = SecretKey::generate();
    write_secret_key(&node_directory.get_key_path(), &node_key)?;
    key_paths.push(node_directory.get_key_path());
    if let Some(token) = &token {
        key_directory.select_token(token)?;
    }
    let admin_key = key_directory.generate_key(*name)?;
    key_paths.push(key_directory.get_key_path(*name));
    let public_keys = (node_key.get_public_key(), admin_key.get_public_key());
    let transport_key = SigningKey::generate_file(&node_directory.get_transport_key_path(), None)?;
    key_paths.push(node_directory.get_transport_key_path());
    let encryption_key = key_directory.generate_encryption_key(*name)?;
    let validator = Validator {
        encryption_key: Some(encryption_key),
        transport_key: Some(transport_key.get_public_key()),
        ..ports.describe_validator(&host.name, *name, public_keys.0, public_keys.1)
    };
    let (mut keys, mut currencies) = (vec![node_key.into(), admin_key], Vec::new());
    for &CurrencyArgument { code, decimals } in &arguments.issue {
        let (currency, key) = create_currency(code, decimals, &key_directory)?;
        key_paths.push(key_directory.get_key_path(currency.issuer));
        currencies.push(currency);
        keys.push(key);
    }
    keys.push(transport_key);

    let node_config = toml::to_string(&ports.create_config(host.listen_address, bulk_mbit_s))?;
    write_file(&node_directory.get_config_path(), node_config.as_bytes())?;
    let client_config = ClientConfig {
        preferred_validator: Some(*name),
        time_zone: arguments.time_zone.clone(),
        ..ClientConfig::create_initial()
    };
    client_config.write_file(&dir.join(CLIENT_CONFIG_NAME))?;
    let profile = MemberProfile {
        name: *name,
        routing_ids: [&arguments.bic[..], &arguments.routing_id].concat(),
        account_prefixes: arguments.account_prefix.clone(),
        max_accounts: arguments.max_accounts,
    };
    let descriptor = Descriptor::sign_fields(validator, profile, currencies, &keys)?;
    record_unused_key(&node_directory)?;
    write_file(
        &dir.join(DESCRIPTOR_NAME),
        toml::to_string(&descriptor)?.as_bytes(),
    )?;
    Ok(public_keys.0)
}

/// Gives the member and the issuers of `descriptor` the substitutes under which `genesis` lists them.
/// Returns each replaced name with its substitute.
fn apply_substitutes(
    descriptor: &mut Descriptor,
    genesis: &Genesis,
) -> Vec<(AccountId, AccountId)> {
    if genesis.validators.contains(&descriptor.validator)
        && (descriptor.currencies.iter()).all(|entry| genesis.currencies.contains(entry))
    {
        return Vec::new();
    }
    let issuers = (descriptor.currencies.iter_mut()).map(|currency| &mut currency.issuer);
    let names = std::iter::once(&mut descriptor.validator.name).chain(issuers);
    let replace_name = |name: &mut AccountId| {
        let substitute = genesis.resolve_name(*name);
        (substitute != *name).then(|| (std::mem::replace(name, substitute), substitute))
    };
    names.filter_map(replace_name).collect()
}

/// Renames the key file and the keyring that `member init` has written to `directory` for `proposed_name`.
fn adopt_substitute(
    directory: &Path,
    proposed_name: AccountId,
    substitute: AccountId,
) -> Result<()> {
    let keys = locate_default_keys(directory);
    for get_path in [KeyDirectory::get_keyring_path, KeyDirectory::get_key_path] {
        let [source, destination] = [proposed_name, substitute].map(|name| get_path(&keys, name));
        if source.exists() && !destination.exists() {
            std::fs::rename(&source, &destination)
                .with_context(|| format!("cannot rename {}", source.display()))?;
        }
    }
    print_diagnostic(format_args!(
        "note: the network has {proposed_name} as {substitute}, whose key file is {}",
        keys.get_key_path(substitute).display()
    ));
    Ok(())
}

/// Gives `validator` the encryption key under which `genesis` lists it, if that is in the keyring of `directory`.
/// A network that began under protocol version 1 may also list none, since only a later change can set one.
fn adopt_encryption_key(
    validator: &mut Validator,
    genesis: &Genesis,
    directory: &Path,
) -> Result<()> {
    let Some(entry) = (genesis.validators.iter()).find(|entry| entry.key == validator.key) else {
        return Ok(());
    };
    let is_valid = match entry.encryption_key {
        Some(_) if entry.encryption_key == validator.encryption_key => true,
        Some(key) => (locate_default_keys(directory)
            .read_keyring(&[validator.name, entry.name])?)
        .iter_encryption_keys()
        .any(|own_key| own_key == key),
        None => !genesis.find_epoch(Height(0)).get_rules().has_payment_ids(),
    };
    if is_valid {
        validator.encryption_key = entry.encryption_key;
    }
    Ok(())
}

fn join_network(arguments: JoinArguments) -> Result<()> {
    let JoinArguments { dir, chain_id, .. } = &arguments;
    let genesis = read_genesis(&arguments.genesis)?;
    let (genesis_name, actual_chain_id) = (arguments.genesis.display(), genesis.compute_chain_id());
    ensure!(
        actual_chain_id == *chain_id,
        "{genesis_name} has chain id {actual_chain_id}, expected {chain_id}"
    );
    let mut descriptor = Descriptor::read_file(&dir.join(DESCRIPTOR_NAME))?;
    adopt_encryption_key(&mut descriptor.validator, &genesis, dir)?;
    let substitutions = apply_substitutes(&mut descriptor, &genesis);
    let name = descriptor.validator.name;
    ensure!(
        genesis.validators.contains(&descriptor.validator),
        "{genesis_name} does not list {name} with the keys and addresses of its descriptor"
    );
    let is_founder = genesis.find_epoch(Height(0)).find_member(&name).is_some();
    if let Some(directory) = genesis.get_directory().filter(|_| is_founder) {
        let profiles = directory.complete_profiles(&[name]).members;
        ensure!(
            profiles == [descriptor.get_profile()],
            "{genesis_name} does not give {name} the routing ids, account prefixes and max_accounts of its descriptor"
        );
    }
    for currency in &descriptor.currencies {
        ensure!(
            genesis.currencies.contains(currency),
            "{genesis_name} does not list {} as in the descriptor of {name}",
            currency.code
        );
    }
    let node_directory = NodeDirectory(dir.clone());
    check_same_network(&node_directory, *chain_id)?;
    for (proposed_name, substitute) in substitutions {
        adopt_substitute(dir, proposed_name, substitute)?;
    }
    if let Some(path) = move_foreign_changes(&node_directory, *chain_id)? {
        print_diagnostic(format_args!(
            "note: moved the changes of another network to {}",
            path.display()
        ));
    }
    write_file(
        &node_directory.get_genesis_path(),
        genesis.format_toml().as_bytes(),
    )?;
    if arguments.first_start {
        crate::run_async(check_never_finalized(
            &node_directory,
            &genesis,
            &descriptor.validator,
        ))?;
    }
    let has_unused_key = consume_unused_key_record(&node_directory)?;
    let is_suspended =
        (genesis.find_member(&name)).is_some_and(|member| !genesis.is_active_member(member));
    if (has_unused_key && (genesis.get_epoch() == 0 || is_suspended)) || arguments.first_start {
        confirm_first_start(&node_directory)?;
    } else if genesis.get_epoch() == 0 {
        print_diagnostic(format_args!(
            "note: {} has been used or copied since `member init`, so this command does not mark a \
             first start, and a validator without a log waits for its peers; if the network has \
             never run, repeat the command with --first-start",
            dir.display()
        ));
    }
    print_additions(&genesis)?;
    print_line(format_args!(
        "{name} joined {:?}; start it with: vatrena node --dir {}",
        genesis.name,
        dir.display()
    ))
}

/// Fails if the directory holds the data of another network.
fn check_same_network(directory: &NodeDirectory, chain_id: Digest) -> Result<()> {
    let (data_path, genesis_path) = (directory.get_data_directory(), directory.get_genesis_path());
    if !genesis_path.try_exists()? {
        return Ok(());
    }
    let installed_chain_id = read_genesis(&genesis_path)?.compute_chain_id();
    ensure!(
        installed_chain_id == chain_id || !data_path.exists(),
        "{} belongs to network {installed_chain_id}",
        data_path.display()
    );
    Ok(())
}

fn confirm_validator_clock(directory: NodeDirectory) -> Result<()> {
    read_genesis(&directory.get_genesis_path())?;
    let time_ms = confirm_clock(&directory)?;
    print_line(format_args!(
        "confirmed that the time is {}",
        format_timestamp(time_ms)
    ))
}

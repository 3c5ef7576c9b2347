//! The hosts, keys, genesis file and node directories of a run.

use std::{
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use rand::{random, random_range, seq::IndexedRandom as _};
use vatrena_bench::{
    identity::{create_client_group, derive_key, format_account_id, get_currency},
    random::Stream,
};
use vatrena_client::ClientGroup;
use vatrena_ledger::accounts_file::{AccountRow, AccountsWriter};
use vatrena_node::{
    config::{NodeConfig, NodeDirectory},
    setup::{PortBlock, write_node_directory},
};
use vatrena_payload::Keyring;
use vatrena_simulated_kernel::{HostId, access_kernel, spawn_process};
use vatrena_testkit::MemoryDisk;
use vatrena_types::{AccountId, Currency, Genesis, Parameters, SecretKey, Validator};

pub const MAX_MEMBER_COUNT: usize = 6;
pub const CLIENT_COUNT: usize = 3;
/// Account `index` belongs to member `index % PERMANENT_MEMBER_COUNT`.
pub const ACCOUNT_COUNT: u32 = 6;
/// No change suspends or removes the members below this index.
pub const PERMANENT_MEMBER_COUNT: usize = 2;
pub const INITIAL_BALANCE: i64 = 10_000;
pub const OPERATOR_PORT: u16 = 7_403;
/// On each node's disk.
pub const NODE_DIRECTORY: &str = "node";
pub const DATA_DIRECTORY: &str = "node/data";
const BASE_PORT: u16 = 7_400;
const DELTA_MS: u64 = 50;
pub const DISK_BYTES: u64 = 64 << 30;
pub const MIN_FREE_DISK_BYTES: u64 = 1 << 30;

/// Host 0 runs the scenario, the next ones run the nodes, and the last ones the clients.
pub fn get_node_host(member: usize) -> HostId {
    HostId(1 + member)
}

pub fn get_client_host(client: usize) -> HostId {
    HostId(1 + MAX_MEMBER_COUNT + client)
}

pub fn iter_hosts() -> impl Iterator<Item = HostId> {
    (0..get_client_host(CLIENT_COUNT).0).map(HostId)
}

pub fn describe_host(HostId(index): HostId) -> String {
    match index {
        0 => "scenario".to_owned(),
        1..=MAX_MEMBER_COUNT => format!("node-{}", index - 1),
        _ => format!("client-{}", index - 1 - MAX_MEMBER_COUNT),
    }
}

pub fn choose_value<T: Clone>(values: &[T]) -> T {
    values
        .choose(&mut rand::rng())
        .expect("there is a value")
        .clone()
}

/// Adds the hosts, with clocks and links that are within the network's bounds.
pub fn create_hosts() {
    let max_delay = Duration::from_millis(choose_value(&[1, 5, DELTA_MS / 3]));
    for _ in iter_hosts().skip(1) {
        let (disk, clock_offset_ms) = (MemoryDisk::new(random()), random_range(0..100));
        disk.set_capacity(DISK_BYTES);
        access_kernel(|kernel| {
            let host = kernel.add_host(disk);
            kernel.get_host(host).wall_clock_origin += Duration::from_millis(clock_offset_ms);
            for other in iter_hosts() {
                kernel.get_link(host, other).delays = max_delay / 10..=max_delay;
            }
        });
    }
}

pub fn get_disk(member: usize) -> MemoryDisk {
    access_kernel(|kernel| kernel.get_host(get_node_host(member)).disk.clone())
}

/// Runs `command` in a process on `host`, which must not crash meanwhile. It gets the root of the disk.
pub fn run_on_host<T: Send + 'static>(
    host: HostId,
    command: impl FnOnce(PathBuf) -> T + Send + 'static,
) -> T {
    try_run_on_host(host, command).expect("the host has not crashed")
}

/// Like [`run_on_host`], but returns `None` if the host crashes.
pub fn try_run_on_host<T: Send + 'static>(
    host: HostId,
    command: impl FnOnce(PathBuf) -> T + Send + 'static,
) -> Option<T> {
    let (sender, receiver) = std::sync::mpsc::channel();
    let process = spawn_process(host, move |root| _ = sender.send(command(root)));
    while access_kernel(|kernel| kernel.is_process_alive(process)) {
        std::thread::sleep(Duration::from_millis(1));
    }
    receiver.try_recv().ok()
}

pub fn get_node_directory(root: &Path) -> NodeDirectory {
    NodeDirectory(root.join(NODE_DIRECTORY))
}

pub fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .expect("the kernel has epoll")
}

/// The benchmark's Byzantine behaviors derive the same keys.
pub const KEY_SEED: u64 = 0;

pub fn get_key(stream: Stream, index: usize) -> SecretKey {
    derive_key(KEY_SEED, stream, index)
}

pub fn connect_group(genesis: &Genesis) -> ClientGroup {
    let mut keyring = Keyring::default();
    for member in 0..PERMANENT_MEMBER_COUNT {
        add_encryption_key(&mut keyring, member);
    }
    create_client_group(genesis, KEY_SEED, 0).with_keyring(keyring)
}

pub fn add_encryption_key(keyring: &mut Keyring, member: usize) -> vatrena_types::EncryptionKey {
    vatrena_bench::identity::add_member_keys(keyring, KEY_SEED, member, format_member_name(member))
}

pub fn format_member_name(member: usize) -> AccountId {
    format!("bank-{member}").parse().expect("the name is valid")
}

fn get_ports() -> PortBlock {
    PortBlock::select_block(BASE_PORT, 0).expect("the ports exist")
}

pub fn describe_validator(member: usize) -> Validator {
    let [key, admin_key] = [Stream::ValidatorKey, Stream::AdminKey]
        .map(|stream| get_key(stream, member).get_public_key());
    let host = get_node_host(member).get_address().to_string();
    get_ports().describe_validator(&host, format_member_name(member), key, admin_key)
}

fn build_accounts_file() -> (Vec<u8>, vatrena_types::Digest) {
    let mut writer = AccountsWriter::default();
    for index in 0..ACCOUNT_COUNT {
        let row = AccountRow {
            account: format_account_id(index),
            member: format_member_name(index as usize % PERMANENT_MEMBER_COUNT),
            currency: get_currency(),
            key: get_key(Stream::AccountKey, index as usize).get_public_key(),
            balance: INITIAL_BALANCE as u64,
            credit_limit: 0,
        };
        writer.write_row(&row, 2);
    }
    writer.finish_file()
}

pub fn generate_genesis(validator_count: usize, version: u32) -> Result<Genesis> {
    let mut parameters = Parameters {
        block_interval_ms: choose_value(&[50, 100]),
        max_clock_skew_ms: 500,
        startup_timeout_ms: 3_000,
        ..Parameters::recommend_values(DELTA_MS, validator_count)
    };
    // The margin allows the changes of the parameters.
    parameters.availability_ttl_ms = parameters.get_min_availability_ttl_ms() + 1_000;
    let mut genesis = Genesis {
        version,
        name: "simulation".into(),
        accounts_sha256: Some(build_accounts_file().1),
        parameters,
        currencies: vec![Currency {
            code: get_currency(),
            decimals: 2,
            issuer: "issuer".parse()?,
            issuer_key: get_key(Stream::IssuerKey, 0).get_public_key(),
        }],
        validators: (0..validator_count).map(describe_validator).collect(),
        members: Vec::new(),
        recoveries: Default::default(),
        epoch: Default::default(),
    };
    if genesis.get_rules().has_payment_ids() {
        for (member, validator) in genesis.validators.iter_mut().enumerate() {
            validator.encryption_key = Some(add_encryption_key(&mut Keyring::default(), member));
        }
    }
    genesis.validate_fields()?;
    tracing::info!(?parameters, "validators: {validator_count}");
    Ok(genesis)
}

pub fn install_node(
    member: usize,
    genesis: &Genesis,
    snapshot_interval_blocks: u64,
    has_store: bool,
) -> Result<()> {
    let config = NodeConfig {
        disk_budget_mib: has_store.then_some(32),
        operator_listen: (Ipv4Addr::UNSPECIFIED, OPERATOR_PORT).into(),
        api_threads: 1,
        min_free_disk_mib: Some(if has_store {
            6
        } else {
            MIN_FREE_DISK_BYTES >> 20
        }),
        batch_cache_mib: 1,
        segment_mib: 1,
        scan_interval_s: 2,
        store: has_store.then(|| vatrena_node::store::StoreConfig {
            location: format!("../{}/store", crate::store_volume::MOUNT_POINT),
            seal_interval_s: 1,
            backup_interval_s: 2,
            verify_interval_s: 2,
            ..Default::default()
        }),
        snapshot_interval_blocks,
        ..get_ports().create_config(Ipv4Addr::UNSPECIFIED.into(), 1_000)
    };
    let genesis = genesis.clone();
    run_on_host(get_node_host(member), move |root| {
        let directory = get_node_directory(&root);
        write_node_directory(
            &directory,
            &genesis,
            None,
            &config,
            &get_key(Stream::ValidatorKey, member),
        )?;
        vatrena_storage::write_atomically(
            &directory.get_accounts_path(),
            &build_accounts_file().0,
        )?;
        if config.store.is_some() {
            vatrena_node::store::initialize_store(&directory)?;
        }
        Ok(vatrena_storage::sync_directory(&root)?)
    })
}

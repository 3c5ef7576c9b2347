//! What a node is in one epoch: its files, its key, its role and its peers.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, bail, ensure};
use vatrena_consensus::WalRecord;
use vatrena_replica::{Peer, Role};
use vatrena_storage::HeightStore;
use vatrena_types::{
    Committee, Genesis, MemberStatus, PublicKey, SecretKey, Signer, Validator, ValidatorIndex,
};

use crate::{
    config::{NodeConfig, NodeDirectory, read_genesis},
    control::open_wal,
    epochs::apply_stored_changes,
    key_file::read_secret_key,
};

pub(crate) struct Identity {
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    /// Authenticates connections. Only `role` has the voting key.
    pub transport_key: SecretKey,
    /// The member that runs this node. It is a follower unless that member is active.
    pub member: Option<ValidatorIndex>,
    pub role: Role,
    /// The validator is a follower until it has completed the previous epoch.
    pub lacks_previous_epoch: bool,
    pub peers: Arc<[Peer]>,
}

impl Identity {
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let directory = NodeDirectory(directory.to_owned());
        let config = NodeConfig::read_file(&directory.get_config_path())?;
        let mut genesis = read_genesis(&directory.get_genesis_path())?;
        apply_stored_changes(&directory, &mut genesis)?;
        let committee = Arc::new(genesis.build_committee());
        let (member, secret_key) = read_node_key(&directory, &genesis)?;
        let own_key = secret_key.get_public_key();
        let transport_key = match member {
            Some(member) => read_transport_key(&directory, &genesis.validators[member])?,
            None => secret_key.clone(),
        };
        match member {
            None => ensure!(
                !config.upstreams.is_empty(),
                "key {own_key} is not a validator in the genesis file, and node.toml lists no upstreams to follow"
            ),
            Some(_) => ensure!(
                config.upstreams.is_empty(),
                "key {own_key} is a validator, so node.toml must not list upstreams"
            ),
        }
        let signer = Signer::new(committee.clone(), secret_key);
        let lacks_previous_epoch = signer.is_some() && !has_previous_epoch(&directory, &committee)?;
        let signer = signer.filter(|_| !lacks_previous_epoch);
        let is_outdated = signer.is_some() && has_later_wal(&directory, &committee)?;
        let role = (signer.filter(|_| !is_outdated))
            .map_or(Role::Follower, |signer| Role::Validator(signer.into()));
        let mut peers = list_members(&genesis, member, &transport_key, lacks_previous_epoch);
        add_other_peers(&mut peers, &genesis, &config);
        Ok(Self {
            peers: peers.into(),
            genesis: Arc::new(genesis),
            directory,
            config,
            committee,
            transport_key,
            member,
            role,
            lacks_previous_epoch,
        })
    }
}

/// Returns whether the node has the results, and so the bodies, of the blocks before the last boundary.
fn has_previous_epoch(directory: &NodeDirectory, committee: &Committee) -> Result<bool> {
    let Some(change) = committee.get_last_change() else {
        return Ok(true);
    };
    let path = directory.get_results_directory();
    Ok(path.exists()
        && HeightStore::open_read_only(&path)?.contains_prefix(change.boundary.height - 1))
}

/// Returns whether the validator has voted in an epoch whose change it has lost. It then waits for that.
fn has_later_wal(directory: &NodeDirectory, committee: &Committee) -> Result<bool> {
    // Only a damaged file lacks a change that the node has known.
    if !directory.get_changes_path().exists() || !directory.get_wal_directory().exists() {
        return Ok(false);
    }
    Ok(WalRecord::find_epoch(&open_wal(directory)?.1) > committee.get_epoch())
}

/// Reads the keys that replace the one in `first_path`: those in `STEM-*.key` beside it.
fn read_later_keys(first_path: &Path) -> Result<Vec<SecretKey>> {
    let directory = first_path.parent().expect("a key is in a node directory");
    let stem = first_path.file_stem().unwrap_or_default().to_string_lossy();
    let list_paths = || -> std::io::Result<Vec<PathBuf>> {
        (directory.read_dir()?.map(|entry| Ok(entry?.path()))).collect()
    };
    let paths = list_paths().with_context(|| format!("cannot list {}", directory.display()))?;
    let is_later_key = |path: &&PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(&format!("{stem}-")) && name.ends_with(".key")
    };
    (paths.iter().filter(is_later_key))
        .map(|path| read_secret_key(path))
        .collect()
}

/// Returns whether the directory has a key that a coming change may put in force.
pub(crate) fn has_unused_key(directory: &NodeDirectory, genesis: &Genesis) -> bool {
    let paths = [directory.get_key_path(), directory.get_transport_key_path()];
    let later_keys = (paths.iter()).flat_map(|path| read_later_keys(path).unwrap_or_default());
    let mut keys = later_keys.chain(read_secret_key(&paths[1]).ok());
    keys.any(|key| genesis.find_key_owner(&key.get_public_key()).is_none())
}

/// Returns the node's member, if it has one, and the key that the node has in the epoch of `genesis`.
fn read_node_key(
    directory: &NodeDirectory,
    genesis: &Genesis,
) -> Result<(Option<ValidatorIndex>, SecretKey)> {
    let path = directory.get_key_path();
    let find_member = |key: &SecretKey| {
        let mut validators = ValidatorIndex::enumerate(&genesis.validators);
        validators.find_map(|(member, entry)| (entry.key == key.get_public_key()).then_some(member))
    };
    let later_key = (read_later_keys(&path)?.into_iter()).find(|key| find_member(key).is_some());
    let key = later_key.map_or_else(|| read_secret_key(&path), Ok)?;
    match (
        find_member(&key),
        genesis.find_key_owner(&key.get_public_key()),
    ) {
        (None, Some(member)) if genesis.get_epoch() > 0 => bail!(
            "a change has replaced the key in {}; the validator of {} now needs the key {}, in a \
             file named node-NAME.key",
            path.display(),
            genesis.validators[member].name,
            genesis.validators[member].key,
        ),
        (member, _) => Ok((member, key)),
    }
}

/// Reads the secret key of [`Validator::get_transport_key`].
pub fn read_transport_key(directory: &NodeDirectory, validator: &Validator) -> Result<SecretKey> {
    let path = match validator.transport_key {
        Some(_) => directory.get_transport_key_path(),
        None => directory.get_key_path(),
    };
    let expected = validator.get_transport_key();
    let later_key =
        (read_later_keys(&path)?.into_iter()).find(|key| key.get_public_key() == expected);
    let key = later_key.map_or_else(|| read_secret_key(&path), Ok)?;
    let actual = key.get_public_key();
    ensure!(
        actual == expected,
        "{} has the public key {actual}, expected the transport key {expected} of {}",
        path.display(),
        validator.name
    );
    Ok(key)
}

/// Lists one peer per member. Of two members, the one with the higher index dials.
fn list_members(
    genesis: &Genesis,
    own_member: Option<ValidatorIndex>,
    transport_key: &SecretKey,
    lacks_previous_epoch: bool,
) -> Vec<Peer> {
    let is_removed =
        |genesis: &Genesis, member| genesis.get_member_status(member) == MemberStatus::Removed;
    let previous = genesis.get_previous_epoch().unwrap_or(genesis);
    let create_peer = |(member, validator): (ValidatorIndex, &Validator)| {
        // A member stays a peer for one epoch after its removal, to hand its data over.
        let is_peer = !is_removed(previous, member);
        let has_voted =
            usize::from(member) < previous.validators.len() && previous.is_active_member(member);
        let has_data = genesis.is_active_member(member) || (lacks_previous_epoch && has_voted);
        Peer {
            // The mesh never connects an entry with the node's own key.
            key: match is_peer {
                true => validator.get_transport_key(),
                false => transport_key.get_public_key(),
            },
            bulk_address: (own_member.is_some_and(|own| is_peer && member < own))
                .then(|| validator.bulk_address.clone()),
            is_source: has_data
                && own_member.is_some_and(|own| own != member && !is_removed(genesis, own)),
        }
    };
    (ValidatorIndex::enumerate(&genesis.validators).map(create_peer)).collect()
}

fn add_other_peers(peers: &mut Vec<Peer>, genesis: &Genesis, config: &NodeConfig) {
    let is_listed = |peers: &[Peer], key: PublicKey| peers.iter().position(|peer| peer.key == key);
    for upstream in &config.upstreams {
        // A validator is named by any key that it has had, so a new one changes no node.toml.
        let validator =
            (genesis.find_key_owner(&upstream.key)).map(|member| &genesis.validators[member]);
        let peer = Peer {
            key: validator.map_or(upstream.key, Validator::get_transport_key),
            bulk_address: Some(upstream.bulk_address.clone()),
            is_source: true,
        };
        match is_listed(peers, peer.key) {
            Some(index) => peers[index] = peer,
            None => peers.push(peer),
        }
    }
    for &key in &config.followers {
        if is_listed(peers, key).is_none() {
            peers.push(Peer {
                key,
                bulk_address: None,
                is_source: false,
            });
        }
    }
}

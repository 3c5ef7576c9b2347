//! Derives what a node is in one epoch from its key files and its settings.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use vatrena_consensus::WalRecord;
use vatrena_replica::{Membership, Peer, Role};
use vatrena_storage::{HeightStore, has_segments};
use vatrena_types::{
    Genesis, MemberStatus, PublicKey, SecretKey, Signer, Validator, ValidatorIndex,
};

use crate::{
    config::{NodeConfig, NodeDirectory},
    control::open_wal,
    epochs::MissingChange,
    key_file::read_secret_key,
};

/// Returns what the node in `directory` is when it starts in the epoch of `genesis`, the last known one.
pub(crate) fn read_first_membership(
    directory: &NodeDirectory,
    config: &NodeConfig,
    genesis: Genesis,
) -> Result<Membership> {
    let known_epoch = genesis.get_epoch();
    let lacks_previous_epoch = lacks_previous_results(directory, &genesis)?;
    let membership = read_membership(directory, config, genesis, lacks_previous_epoch, 0)?;
    ensure!(
        WalRecord::find_epoch(&read_wal_records(directory)?) <= known_epoch,
        MissingChange { known_epoch }
    );
    Ok(membership)
}

/// With `lacks_previous_epoch`, a validator also fetches from the nodes that the last change has retired.
pub(crate) fn read_membership(
    directory: &NodeDirectory,
    config: &NodeConfig,
    genesis: Genesis,
    lacks_previous_epoch: bool,
    min_peer_count: usize,
) -> Result<Membership> {
    for path in [directory.get_key_path(), directory.get_transport_key_path()] {
        read_later_keys_with(&path, |error| {
            tracing::warn!(error = format!("{error:#}"), "ignoring a key file");
        })?;
    }
    let committee = Arc::new(genesis.build_committee());
    let (member, secret_key, transport_key) = match read_own_keys(directory, &genesis, config) {
        Err(error) if has_unused_later_key(directory, &genesis) => {
            return Err(error.context(MissingChange {
                known_epoch: genesis.get_epoch(),
            }));
        }
        result => result?,
    };
    let validator = member.map(|member| &genesis.validators[member]);
    let has_retired_transport_key =
        validator.is_some_and(|entry| entry.get_transport_key() != transport_key.get_public_key());
    let lacks_key = has_retired_transport_key
        || validator.is_some_and(|entry| entry.key != secret_key.get_public_key());
    if let Some(validator) = validator.filter(|_| lacks_key) {
        tracing::warn!(
            voting_key = %validator.key,
            transport_key = %validator.get_transport_key(),
            "a change has replaced a key of this node, so it only hands its log over; to vote, \
             it needs these keys, in files named node-NAME.key and transport-NAME.key"
        );
    }
    let signer = Signer::new(committee.clone(), secret_key).filter(|_| !has_retired_transport_key);
    let lacks_previous_epoch = lacks_previous_epoch && signer.is_some();
    let mut peers = list_members(&genesis, member, &transport_key, lacks_previous_epoch);
    if has_retired_transport_key {
        peers.iter_mut().for_each(|peer| peer.is_source = false);
    }
    if let Some(member) = member.filter(|_| lacks_previous_epoch) {
        add_replaced_nodes(&mut peers, &genesis, member);
    }
    add_other_peers(&mut peers, &genesis, config);
    let unused_peer = Peer {
        key: transport_key.get_public_key(),
        bulk_address: None,
        is_source: false,
    };
    peers.resize(peers.len().max(min_peer_count), unused_peer);
    Ok(Membership {
        peers: peers.into(),
        timing: config.apply_lower_bounds(genesis.parameters),
        genesis: Arc::new(genesis),
        role: signer.map_or(Role::Follower, |signer| Role::Validator(signer.into())),
        committee,
        transport_key,
        member,
        lacks_key,
    })
}

/// Returns whether a stopped node lacks the results, and so the bodies, of a block before the last boundary.
fn lacks_previous_results(directory: &NodeDirectory, genesis: &Genesis) -> Result<bool> {
    let Some(change) = genesis.get_last_change() else {
        return Ok(false);
    };
    // Only the writable store recovers from every state, but it must not create the first segment.
    let path = directory.get_results_directory();
    Ok(!has_segments(&path)?
        || !HeightStore::open(&path)?.contains_prefix(change.boundary.height - 1))
}

/// Reads the write-ahead log of a node that runs no consensus. It creates no log.
pub(crate) fn read_wal_records(directory: &NodeDirectory) -> Result<Vec<WalRecord>> {
    if !contains_path(&directory.get_wal_directory(), "wal.segment")? {
        return Ok(Vec::new());
    }
    Ok(open_wal(directory)?.1)
}

fn contains_path(directory: &Path, name: &str) -> Result<bool> {
    let path = directory.join(name);
    (path.try_exists()).with_context(|| format!("cannot look for {}", path.display()))
}

/// Reads the keys that replace the one in `first_path`: those in `STEM-*.key` beside it.
fn read_later_keys(first_path: &Path) -> Result<Vec<SecretKey>> {
    read_later_keys_with(first_path, drop)
}

/// Like [`read_later_keys`], and passes the error of each unusable file to `report_error`.
fn read_later_keys_with(
    first_path: &Path,
    report_error: impl Fn(anyhow::Error),
) -> Result<Vec<SecretKey>> {
    // A file that is prepared for a later change must not stop the node.
    let read_key = |path: &PathBuf| read_secret_key(path).map_err(&report_error).ok();
    Ok(list_later_key_paths(first_path)?
        .iter()
        .filter_map(read_key)
        .collect())
}

/// Returns `node.key`, or a later voting key if that one was destroyed.
pub(crate) fn find_key_path(directory: &NodeDirectory) -> PathBuf {
    let path = directory.get_key_path();
    match path.symlink_metadata() {
        Ok(_) => path,
        Err(_) => list_later_key_paths(&path)
            .ok()
            .and_then(|mut paths| paths.pop())
            .unwrap_or(path),
    }
}

/// Returns every readable key that may be, or may have been, the node's voting key. There is at least one.
pub(crate) fn list_voting_keys(directory: &NodeDirectory) -> Result<Vec<PublicKey>> {
    let mut keys = read_later_keys(&directory.get_key_path())?;
    match read_secret_key(&directory.get_key_path()) {
        Err(_) if !keys.is_empty() => {}
        result => keys.push(result?),
    }
    Ok(keys.iter().map(SecretKey::get_public_key).collect())
}

fn list_later_key_paths(first_path: &Path) -> Result<Vec<PathBuf>> {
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
    Ok(paths.iter().filter(is_later_key).cloned().collect())
}

/// Returns whether the directory has a key that a coming change may put in force.
pub(crate) fn has_unused_key(directory: &NodeDirectory, genesis: &Genesis) -> bool {
    let paths = [directory.get_key_path(), directory.get_transport_key_path()];
    let later_keys = (paths.iter()).flat_map(|path| read_later_keys(path).unwrap_or_default());
    let mut keys = later_keys.chain(read_secret_key(&paths[1]).ok());
    keys.any(|key| genesis.find_key_owner(&key.get_public_key()).is_none())
}

/// Returns whether a file `node-*.key` or `transport-*.key` has a key that no known change names.
fn has_unused_later_key(directory: &NodeDirectory, genesis: &Genesis) -> bool {
    let paths = [directory.get_key_path(), directory.get_transport_key_path()];
    let mut keys = (paths.iter()).flat_map(|path| read_later_keys(path).unwrap_or_default());
    keys.any(|key| genesis.find_key_owner(&key.get_public_key()).is_none())
}

/// Returns every readable key that may be, or may have been, the node's transport key.
pub(crate) fn list_transport_keys(directory: &NodeDirectory, genesis: &Genesis) -> Vec<SecretKey> {
    let read_keys = |path: PathBuf| {
        let later_keys = read_later_keys(&path).unwrap_or_default();
        later_keys.into_iter().chain(read_secret_key(&path).ok())
    };
    let mut keys = Vec::from_iter(read_keys(directory.get_transport_key_path()));
    // The transport keys of a validator with a single key are only prepared.
    let has_single_key = |validator: &Validator| validator.transport_key.is_none();
    if keys.is_empty() || genesis.validators.iter().any(has_single_key) {
        keys.extend(read_keys(directory.get_key_path()));
    }
    keys
}

/// Returns the node's member, if it has one, and its newest voting and transport keys. Those of a
/// member may be retired.
fn read_own_keys(
    directory: &NodeDirectory,
    genesis: &Genesis,
    config: &NodeConfig,
) -> Result<(Option<ValidatorIndex>, SecretKey, SecretKey)> {
    let (member, secret_key) = read_node_key(directory, genesis)?;
    let own_key = secret_key.get_public_key();
    let Some(member) = member else {
        ensure!(
            !config.upstreams.is_empty(),
            "key {own_key} is not a validator in the genesis file, and node.toml lists no upstreams \
             to follow; if a change has added the key, replace genesis.toml with the output of \
             `vatrena change export`"
        );
        return Ok((None, secret_key.clone(), secret_key));
    };
    ensure!(
        config.upstreams.is_empty(),
        "key {own_key} is a validator, so node.toml must not list upstreams"
    );
    let transport_key =
        read_transport_key(directory, &genesis.validators[member]).or_else(|error| {
            let mut validators = (genesis.iter_epochs())
                .filter_map(|epoch| epoch.validators.get(usize::from(member)));
            let retired_key =
                validators.find_map(|entry| read_transport_key(directory, entry).ok());
            retired_key.ok_or(error)
        })?;
    Ok((Some(member), secret_key, transport_key))
}

/// Returns the key that has voted last, and its member; or else the key in `node.key`.
pub(crate) fn read_node_key(
    directory: &NodeDirectory,
    genesis: &Genesis,
) -> Result<(Option<ValidatorIndex>, SecretKey)> {
    let path = directory.get_key_path();
    let (later_keys, first_key) = (read_later_keys(&path)?, read_secret_key(&path));
    let find_voter = |epoch: &Genesis| {
        later_keys.iter().chain(&first_key).find_map(|key| {
            let (member, _) = ValidatorIndex::enumerate(&epoch.validators)
                .find(|(_, entry)| entry.key == key.get_public_key())?;
            Some((Some(member), key.clone()))
        })
    };
    let voter = genesis.iter_epochs().find_map(find_voter);
    voter.map_or_else(|| Ok((None, first_key?)), Ok)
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

/// Adds the nodes whose transport keys the last change has replaced. They may hold the only copies of
/// the last blocks, and get no data.
fn add_replaced_nodes(peers: &mut Vec<Peer>, genesis: &Genesis, own_member: ValidatorIndex) {
    let voters = (genesis.get_previous_epoch().into_iter()).flat_map(Genesis::iter_active_members);
    for (member, validator) in voters {
        let key = validator.get_transport_key();
        if key != genesis.validators[member].get_transport_key() {
            peers.push(Peer {
                key,
                bulk_address: (member <= own_member).then(|| validator.bulk_address.clone()),
                is_source: true,
            });
        }
    }
}

fn add_other_peers(peers: &mut Vec<Peer>, genesis: &Genesis, config: &NodeConfig) {
    let previous = genesis.get_previous_epoch().unwrap_or(genesis);
    for upstream in &config.upstreams {
        // A validator is named by any key and address that it has had, so a change needs no new node.toml.
        let (key, address) = match genesis.find_key_owner(&upstream.key) {
            Some(member) if previous.get_member_status(member) == MemberStatus::Removed => continue,
            Some(member) => (
                genesis.validators[member].get_transport_key(),
                genesis
                    .resolve_address(member, &upstream.bulk_address, |entry| &entry.bulk_address),
            ),
            None => (upstream.key, upstream.bulk_address.as_str()),
        };
        let peer = Peer {
            key,
            bulk_address: Some(address.to_owned()),
            is_source: true,
        };
        match peers.iter().position(|peer| peer.key == key) {
            Some(index) => peers[index] = peer,
            None => peers.push(peer),
        }
    }
    for &key in &config.followers {
        // A follower that is also an upstream gets a second entry, for the connection that it dials.
        let is_admitted = |peer: &Peer| {
            peer.key == key
                && (peer.bulk_address.is_none() || genesis.find_key_owner(&key).is_some())
        };
        if !peers.iter().any(is_admitted) {
            peers.push(Peer {
                key,
                bulk_address: None,
                is_source: false,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, derive_key};

    use super::*;
    use crate::key_file::write_secret_key;

    #[test]
    fn prepared_transport_key_does_not_hide_the_key_of_a_single_key_validator() {
        let root = tempfile::tempdir().unwrap();
        let expected = ["transport-2.key", "node-2.key"].map(|name| {
            write_secret_key(&root.path().join(name), &derive_key(name)).unwrap();
            derive_key(name).get_public_key()
        });
        let keys = list_transport_keys(
            &NodeDirectory(root.path().into()),
            &TestNetwork::new(3).genesis,
        );
        assert_eq!(
            Vec::from_iter(keys.iter().map(SecretKey::get_public_key)),
            expected
        );
    }
}

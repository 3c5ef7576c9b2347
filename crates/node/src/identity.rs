//! What a node is: its files, its key, its role and its peers. None of it changes while the node runs.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use vatrena_replica::{Peer, Role};
use vatrena_types::{Committee, Genesis, PublicKey, SecretKey, Signer, Validator};

use crate::{
    config::{NodeConfig, NodeDirectory, read_genesis},
    key_file::read_secret_key,
};

pub(crate) struct Identity {
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    /// Authenticates connections. Only `role` has the voting key.
    pub transport_key: SecretKey,
    pub role: Role,
    pub peers: Arc<[Peer]>,
}

impl Identity {
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let directory = NodeDirectory(directory.to_owned());
        let config = NodeConfig::read_file(&directory.get_config_path())?;
        let genesis = read_genesis(&directory.get_genesis_path())?;
        let secret_key = read_secret_key(&directory.get_key_path())?;
        let committee = Arc::new(genesis.build_committee());
        let role = Signer::new(committee.clone(), secret_key.clone())
            .map_or(Role::Follower, |signer| Role::Validator(signer.into()));
        let own_key = secret_key.get_public_key();
        let transport_key = match (genesis.validators.iter()).find(|entry| entry.key == own_key) {
            Some(validator) => read_transport_key(&directory, validator)?,
            None => secret_key,
        };
        match role {
            Role::Follower => ensure!(
                !config.upstreams.is_empty(),
                "key {own_key} is not a validator in the genesis file, and node.toml lists no upstreams to follow"
            ),
            Role::Validator(_) => ensure!(
                config.upstreams.is_empty(),
                "key {own_key} is a validator, so node.toml must not list upstreams"
            ),
        }
        Ok(Self {
            peers: list_peers(&genesis, &config, own_key, role.is_validator()).into(),
            genesis: Arc::new(genesis),
            directory,
            config,
            committee,
            transport_key,
            role,
        })
    }
}

/// Reads the secret key of [`Validator::get_transport_key`].
pub fn read_transport_key(directory: &NodeDirectory, validator: &Validator) -> Result<SecretKey> {
    let path = match validator.transport_key {
        Some(_) => directory.get_transport_key_path(),
        None => directory.get_key_path(),
    };
    let key = read_secret_key(&path)?;
    let (actual, expected) = (key.get_public_key(), validator.get_transport_key());
    ensure!(
        actual == expected,
        "{} has the public key {actual}, expected the transport key {expected} of {}",
        path.display(),
        validator.name
    );
    Ok(key)
}

fn list_peers(
    genesis: &Genesis,
    config: &NodeConfig,
    own_key: PublicKey,
    is_validator: bool,
) -> Vec<Peer> {
    let validators = genesis.validators.iter().map(|validator| Peer {
        key: validator.get_transport_key(),
        bulk_address: is_validator.then(|| validator.bulk_address.clone()),
        is_source: is_validator && validator.key != own_key,
    });
    let mut peers: Vec<_> = validators.collect();
    for upstream in &config.upstreams {
        // A validator is named by its voting key, so a new transport key changes no node.toml.
        let validator = (genesis.validators.iter()).find(|entry| entry.key == upstream.key);
        let peer = Peer {
            key: validator.map_or(upstream.key, Validator::get_transport_key),
            bulk_address: Some(upstream.bulk_address.clone()),
            is_source: true,
        };
        match peers.iter_mut().find(|known| known.key == peer.key) {
            Some(known) => *known = peer,
            None => peers.push(peer),
        }
    }
    for &key in &config.followers {
        if peers.iter().all(|known| known.key != key) {
            peers.push(Peer {
                key,
                bulk_address: None,
                is_source: false,
            });
        }
    }
    peers
}

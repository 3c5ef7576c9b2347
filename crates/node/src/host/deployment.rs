//! The risks of a node's set-up that are acceptable only on a development network.

use std::net::SocketAddr;

use vatrena_keys::KeyDirectory;
use vatrena_types::Genesis;

use crate::config::{NodeConfig, NodeDirectory, read_genesis};

/// Returns whether every validator has a loopback address.
pub(super) fn is_local_network(genesis: &Genesis) -> bool {
    genesis.validators.iter().all(|validator| {
        (validator.control_address.parse())
            .is_ok_and(|address: SocketAddr| address.ip().is_loopback())
    })
}

/// Warns about a missing backup, and about keys on this host that can move money. The start reports an invalid genesis file.
pub(crate) fn log_deployment_risks(directory: &NodeDirectory, config: &NodeConfig) {
    let genesis = read_genesis(&directory.get_genesis_path());
    let Some(genesis) = genesis.ok().filter(|genesis| !is_local_network(genesis)) else {
        return;
    };
    if config.store.is_none() {
        tracing::warn!(
            "node.toml has no [store], so this node has no backup, cannot detect an old disk, and keeps its whole log on this one"
        );
    }
    let keys = KeyDirectory(directory.0.join("keys"));
    let issuers = genesis.currencies.iter().map(|currency| currency.issuer);
    for account in genesis.list_member_names().into_iter().chain(issuers) {
        let path = keys.get_key_path(account);
        if path.exists() {
            tracing::warn!(
                "{} can move money, and the node does not need it; move keys/ to another machine",
                path.display()
            );
        }
    }
}

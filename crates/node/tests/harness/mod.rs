//! Node directories for validators that run in the test's process.

use std::{
    net::{Ipv4Addr, TcpListener},
    path::Path,
};

use vatrena_node::{
    config::{NodeConfig, NodeDirectory},
    setup::write_node_directory,
};
use vatrena_types::{Genesis, testing::derive_key};

pub fn get_node_directory(root: &Path, index: usize) -> NodeDirectory {
    NodeDirectory(root.join(format!("validator-{index}")))
}

/// Assigns free ports of `host` to the validators of `genesis`, and writes their directories under
/// `root`. Returns each validator's control, bulk, API and operator listeners, which reserve the
/// ports until they are dropped.
pub fn write_node_directories(
    root: &Path,
    genesis: &mut Genesis,
    host: Ipv4Addr,
    base_config: &NodeConfig,
) -> Vec<[TcpListener; 4]> {
    let mut reserved_ports = Vec::new();
    let mut configs = Vec::new();
    for validator in &mut genesis.validators {
        let base_port = vatrena_testkit::reserve_ports(4);
        let listeners =
            [0, 1, 2, 3].map(|offset| TcpListener::bind((host, base_port + offset)).unwrap());
        let [control_listen, bulk_listen, api_listen, operator_listen] =
            (listeners.each_ref()).map(|listener| listener.local_addr().unwrap());
        validator.control_address = control_listen.to_string();
        validator.bulk_address = bulk_listen.to_string();
        validator.api_address = api_listen.to_string();
        reserved_ports.push(listeners);
        configs.push(NodeConfig {
            control_listen,
            bulk_listen,
            api_listen,
            operator_listen,
            ..base_config.clone()
        });
    }
    for (index, config) in configs.iter().enumerate() {
        let key = derive_key(&format!("validator-{index}"));
        write_node_directory(
            &get_node_directory(root, index),
            genesis,
            None,
            config,
            &key,
        )
        .unwrap();
    }
    reserved_ports
}

//! `gateway.toml`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vatrena_payment_file::MAX_MESSAGE_TRANSACTIONS;

const DEFAULT_PORT: u16 = 8443;
/// The largest message of each type must fit into its share of the buffer.
const MIN_BUFFER_MIB: usize = 128;
const MAX_BUFFER_MIB: usize = 1 << 20;
const MAX_DRAIN_DELAY_S: usize = 3_600;
const MAX_COUNT: usize = 10_000_000;

/// Relative paths are resolved against the directory of the file. Unknown keys are errors.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GatewayConfig {
    /// The `client.toml` with the genesis file, the credential and the keys of the settlement accounts.
    pub client_config: PathBuf,
    pub listen: SocketAddr,
    /// If set, `/ready` and `/metrics` are also served here, without TLS.
    pub operator_listen: Option<SocketAddr>,
    /// The names, besides IP addresses and `localhost`, under which `operator_listen` answers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub operator_hosts: Vec<String>,
    /// How long a stopping gateway still serves while `/ready` fails, so that load balancers remove it first.
    pub drain_delay_s: usize,
    /// The server's certificate chain and its private key, in PEM.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// Without `hubs_file`, any holder of a certificate of these authorities can pay from the bank's accounts.
    pub client_ca_file: PathBuf,
    /// Lists the keys that may use the gateway, and their permissions.
    pub hubs_file: Option<PathBuf>,
    /// Whether a client needs no certificate, as behind a proxy that authenticates it.
    pub anonymous_access: bool,
    /// Applies separately to payments, to answers and to all other transactions, in bursts of one second.
    pub max_transactions_per_s: usize,
    /// Bounds the memory of the requests in progress.
    pub buffer_mib: usize,
    pub max_connections: usize,
    /// Whether no release before 0.6.0 has made any payment that the hub sends.
    pub unpaid_before_upgrade: bool,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            client_config: "client.toml".into(),
            listen: (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into(),
            operator_listen: None,
            operator_hosts: Vec::new(),
            drain_delay_s: 10,
            certificate_file: "server.pem".into(),
            key_file: "server.key".into(),
            client_ca_file: "client-ca.pem".into(),
            hubs_file: None,
            anonymous_access: false,
            max_transactions_per_s: 50_000,
            buffer_mib: 1_024,
            max_connections: 16_384,
            unpaid_before_upgrade: false,
        }
    }
}

impl GatewayConfig {
    /// Parses the text of a file in `directory`.
    pub fn parse(text: &str, directory: &Path) -> Result<Self> {
        let mut config: Self = vatrena_types::parse_toml(text)?;
        for (name, value, range) in [
            (
                "max_transactions_per_s",
                config.max_transactions_per_s,
                MAX_MESSAGE_TRANSACTIONS..=MAX_COUNT,
            ),
            (
                "buffer_mib",
                config.buffer_mib,
                MIN_BUFFER_MIB..=MAX_BUFFER_MIB,
            ),
            ("max_connections", config.max_connections, 1..=MAX_COUNT),
            ("drain_delay_s", config.drain_delay_s, 0..=MAX_DRAIN_DELAY_S),
        ] {
            ensure!(
                range.contains(&value),
                "{name} is {value}, expected {} to {}",
                range.start(),
                range.end()
            );
        }
        ensure!(
            config.hubs_file.is_none() || !config.anonymous_access,
            "hubs_file names clients by their certificates, so anonymous_access must be false"
        );
        for path in [
            &mut config.client_config,
            &mut config.certificate_file,
            &mut config.key_file,
            &mut config.client_ca_file,
        ]
        .into_iter()
        .chain(&mut config.hubs_file)
        {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    /// Lowers `buffer_mib` to half of `limit_mib`, the memory that the process may use.
    pub fn fit_memory_bounds(&mut self, limit_mib: u64) {
        let buffer_mib = (limit_mib as usize / 2).max(MIN_BUFFER_MIB);
        if buffer_mib < self.buffer_mib {
            tracing::info!(
                limit_mib,
                buffer_mib,
                "buffer_mib is lowered to fit the memory limit"
            );
            self.buffer_mib = buffer_mib;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_takes_at_most_half_of_the_memory() {
        for (limit_mib, expected_mib) in [(100, MIN_BUFFER_MIB), (512, 256), (8_192, 1_024)] {
            let mut config = GatewayConfig::default();
            config.fit_memory_bounds(limit_mib);
            assert_eq!(config.buffer_mib, expected_mib);
        }
    }

    #[test]
    fn documented_file_has_the_defaults() {
        let parse_to_debug_text =
            |text| format!("{:?}", GatewayConfig::parse(text, Path::new("")).unwrap());
        assert_eq!(
            parse_to_debug_text(include_str!("../../../deploy/gateway.toml")),
            parse_to_debug_text("")
        );
    }
}

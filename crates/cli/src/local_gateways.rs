//! The gateways of a local network: one for each member, with its own certificate authority.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vatrena_client::{Client, Credential, Grant, Scope};
use vatrena_gateway::{GatewayConfig, HubList, hub_client::GatewayEndpoint, read_fingerprint};
use vatrena_keys::file::write_private_file;
use vatrena_node::setup::PortBlock;
use vatrena_sender::output_file::write_file;
use vatrena_types::{AccountId, Directory};

use crate::client_config::{
    CLIENT_CONFIG_NAME, ClientConfig, find_system_zone_name, locate_default_keys,
};
use crate::local_network::LocalNetwork;
use crate::supervisor::Supervisor;

pub const GATEWAY_CONFIG_NAME: &str = "gateway.toml";
/// The hub's port, and the operator's. They follow the ports of all validators.
pub const GATEWAY_PORT_COUNT: u16 = 2;

const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;
const CREDENTIAL_NAME: &str = "gateway.credential";
const HUBS_NAME: &str = "hubs.toml";
const CA_NAME: &str = "ca.pem";
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const READINESS_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LocalGateway {
    endpoint: GatewayEndpoint,
    pub directory: PathBuf,
    operator_address: SocketAddr,
}

/// Writes the directories of the gateways and `gateways.json`. `directory` has the members' routing ids.
fn prepare_gateways(network: &LocalNetwork, directory: &Directory) -> Result<Vec<LocalGateway>> {
    let root = network.get_client_config_path().with_file_name("");
    let validators = &network.genesis.validators;
    let base_port = validators[0]
        .get_addresses()
        .iter()
        .filter_map(|address| address.parse::<SocketAddr>().ok())
        .map(|address| address.port())
        .min();
    let first_port = usize::from(base_port.context("the first validator is not on loopback")?)
        + validators.len() * usize::from(PortBlock::PORT_COUNT);
    let prepare_gateway = |(index, member): (usize, AccountId)| {
        let name = PathBuf::from(format!("gateway-{index}"));
        let operator_port = u16::try_from(first_port + index * usize::from(GATEWAY_PORT_COUNT) + 1)
            .context("the ports of the gateways exceed 65535")?;
        let (address, operator_address) = (
            (HOST, operator_port - 1).into(),
            (HOST, operator_port).into(),
        );
        write_directory(
            network,
            &root.join(&name),
            member,
            [address, operator_address],
        )
        .with_context(|| format!("cannot write {}", name.display()))?;
        let profile = directory
            .members
            .iter()
            .find(|profile| profile.name == member);
        let endpoint = GatewayEndpoint {
            member: member.to_string(),
            bic: profile
                .and_then(|profile| profile.routing_ids.first())
                .map(ToString::to_string)
                .unwrap_or_default(),
            url: format!("https://{address}"),
            ca_file: name.join(CA_NAME),
            certificate_file: name.join("hub.pem"),
            key_file: name.join("hub.key"),
        };
        Ok(LocalGateway {
            endpoint,
            directory: root.join(name),
            operator_address,
        })
    };
    let gateways: Vec<_> = network
        .genesis
        .list_member_names()
        .into_iter()
        .enumerate()
        .map(prepare_gateway)
        .collect::<Result<_>>()?;
    let endpoints = Vec::from_iter(gateways.iter().map(|gateway| &gateway.endpoint));
    write_file(
        &root.join("gateways.json"),
        (serde_json::to_string_pretty(&endpoints)? + "\n").as_bytes(),
    )?;
    Ok(gateways)
}

/// Keeps the certificates and the settings of an existing gateway, but not its addresses and its credential.
fn write_directory(
    network: &LocalNetwork,
    directory: &Path,
    member: AccountId,
    [listen, operator_listen]: [SocketAddr; 2],
) -> Result<()> {
    fs::create_dir_all(directory)?;
    let config_path = directory.join(GATEWAY_CONFIG_NAME);
    let config = if config_path.exists() {
        GatewayConfig::parse(&fs::read_to_string(&config_path)?, Path::new(""))?
    } else {
        write_certificates(directory, member)?;
        let table = HubList::format_table("hub", read_fingerprint(&directory.join("hub.pem"))?);
        write_file(&directory.join(HUBS_NAME), table.as_bytes())?;
        let defaults = ClientConfig::create_initial();
        let client_config = ClientConfig {
            genesis: Path::new("..").join(&defaults.genesis),
            key_directory: Path::new("..").join(&defaults.key_directory),
            credential: Some(CREDENTIAL_NAME.into()),
            time_zone: find_system_zone_name(),
            ..defaults
        };
        client_config.write_file(&directory.join(CLIENT_CONFIG_NAME))?;
        GatewayConfig {
            client_ca_file: CA_NAME.into(),
            hubs_file: Some(HUBS_NAME.into()),
            ..GatewayConfig::default()
        }
    };
    let grant = Grant {
        scopes: vec![Scope::Submit, Scope::ReadOwn],
        ..Grant::create_unrestricted(network.genesis.compute_chain_id(), member)
    };
    let admin_keys = locate_default_keys(&directory.join("..")).load_candidate_keys(member)?;
    replace_private_file(
        &directory.join(CREDENTIAL_NAME),
        &Credential::try_issue_pem(grant, &admin_keys)?,
    )?;
    let config = GatewayConfig {
        listen,
        operator_listen: Some(operator_listen),
        // No load balancer is in front of it.
        drain_delay_s: 0,
        ..config
    };
    write_file(&config_path, toml::to_string(&config)?.as_bytes())
}

fn replace_private_file(path: &Path, text: &str) -> Result<()> {
    if path.exists() {
        fs::remove_file(path)?;
    }
    Ok(write_private_file(path, text)?)
}

fn write_certificates(directory: &Path, member: AccountId) -> Result<()> {
    let create_parameters = |role: &str| {
        let mut parameters = CertificateParams::new(["localhost".to_owned(), HOST.to_string()])?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, format!("{member} {role}"));
        parameters.use_authority_key_identifier_extension = true;
        anyhow::Ok(parameters)
    };
    let mut parameters = create_parameters("authority")?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;
    write_file(&directory.join(CA_NAME), authority.pem().as_bytes())?;
    for (role, purpose) in [
        ("server", ExtendedKeyUsagePurpose::ServerAuth),
        ("hub", ExtendedKeyUsagePurpose::ClientAuth),
    ] {
        let (mut parameters, key) = (create_parameters(role)?, KeyPair::generate()?);
        parameters.extended_key_usages = vec![purpose];
        write_file(
            &directory.join(format!("{role}.pem")),
            parameters.signed_by(&key, &authority)?.pem().as_bytes(),
        )?;
        replace_private_file(&directory.join(format!("{role}.key")), &key.serialize_pem())?;
    }
    Ok(())
}

/// Starts the gateways under `supervisor`, and waits until each is ready. Fails if one exits.
pub async fn start_gateways(
    network: &LocalNetwork,
    client: &Client,
    supervisor: &mut Supervisor,
) -> Result<Vec<GatewayEndpoint>> {
    let directory = client.get_directory().await?;
    let directory = directory
        .context("a gateway needs a directory of routing ids; see `vatrena member approve`")?;
    let gateways = &prepare_gateways(network, &directory)?;
    *supervisor = Supervisor::start_gateways(network, gateways)?;
    let poll_gateways = async {
        for gateway in gateways {
            let poll_gateway = async {
                while !is_ready(gateway.operator_address).await {
                    sleep(READINESS_POLL_INTERVAL).await;
                }
            };
            timeout(READINESS_TIMEOUT, poll_gateway)
                .await
                .with_context(|| {
                    format!(
                        "the gateway in {} is not ready; see its gateway.log",
                        gateway.directory.display()
                    )
                })?;
        }
        Ok(gateways
            .iter()
            .map(|gateway| gateway.endpoint.clone())
            .collect())
    };
    tokio::select! {
        result = poll_gateways => result,
        Some(description) = supervisor.wait_for_exit() => bail!("{description}"),
    }
}

async fn is_ready(address: SocketAddr) -> bool {
    let agent = ureq::Agent::config_builder()
        .proxy(None)
        .build()
        .new_agent();
    let result =
        spawn_blocking(move || agent.get(format!("http://{address}/ready")).call().is_ok());
    result.await.unwrap_or(false)
}

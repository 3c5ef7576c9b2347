//! The check before `vatrena member join --first-start`.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use vatrena_client::{
    Credential,
    proto::{CertificateKind, GetCertificateRequest, GetChangesRequest, GetStatusRequest},
    transport::Endpoint,
};
use vatrena_node::{config::NodeDirectory, first_start::has_finalized_block};
use vatrena_types::{AccountId, Genesis, ResultCertificate, Validator, decode};

use crate::client_config::{CLIENT_CONFIG_NAME, ClientConfig};
use crate::output::{Exit, print_diagnostic};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Fails if the node's files or another validator prove that the network has finalized a block.
pub(super) async fn check_never_finalized(
    directory: &NodeDirectory,
    genesis: &Genesis,
    own_name: AccountId,
) -> Result<Exit> {
    let config = ClientConfig::read_file(&directory.0.join(CLIENT_CONFIG_NAME));
    // The account keys may be on another host. A validator that then refuses counts as silent.
    let credential = (config.and_then(|config| config.load_credential(genesis))).unwrap_or(None);
    let others = (genesis.validators.iter()).filter(|validator| validator.name != own_name);
    let answers = join_all(others.map(async |validator| {
        let request = fetch_finality_proof(genesis, validator, credential.clone());
        let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
        (validator.name, result.ok().and_then(Result::ok))
    }))
    .await;
    ensure!(
        !has_finalized_block(directory)? && answers.iter().all(|(_, answer)| *answer != Some(true)),
        "the network has finalized a block, so --first-start could begin a second chain; start the \
         node without it, or if most members have lost their disks, see `vatrena member confirm-log`"
    );
    let silent = answers.iter().filter(|(_, answer)| answer.is_none());
    let silent_names = Vec::from_iter(silent.map(|(name, _)| name.as_str()));
    if !silent_names.is_empty() {
        print_diagnostic(format_args!(
            "warning: cannot ask {} whether the network has run; if it has, delete {} before \
             starting the node",
            silent_names.join(", "),
            directory.get_wal_directory().display()
        ));
    }
    Ok(Exit::Success)
}

/// Returns true for a verified certificate or change, and false if `validator` reports no settled block.
async fn fetch_finality_proof(
    genesis: &Genesis,
    validator: &Validator,
    credential: Option<Credential>,
) -> Result<bool> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    if let Some(credential) = credential {
        endpoint.set_credential(credential);
    }
    let mut client = endpoint.connect().await?;
    let response = (client.get_changes(GetChangesRequest { after_epoch: 0 })).await?;
    if let Some(change) = response.get_ref().changes.first() {
        genesis.clone().apply_changes(&[decode(change)?])?;
        return Ok(true);
    }
    let status = client.get_status(GetStatusRequest {}).await?;
    let (kind, height) = (
        CertificateKind::Result.into(),
        status.get_ref().settled_height,
    );
    if height == 0 {
        return Ok(false);
    }
    let response = (client.get_certificate(GetCertificateRequest { kind, height })).await?;
    let certificate: Arc<ResultCertificate> = decode(&response.get_ref().certificate)?;
    certificate.verify_quorum(&genesis.build_committee())?;
    Ok(true)
}

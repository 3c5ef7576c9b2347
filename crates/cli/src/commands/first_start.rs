//! The check before `vatrena member join --first-start`.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use vatrena_client::{
    Credential, Grant,
    proto::{GetChangesRequest, RECOVERY_KEY, parse_stated_number},
    transport::Endpoint,
};
use vatrena_node::{config::NodeDirectory, first_start::has_finalized_block, read_transport_key};
use vatrena_types::{Genesis, ResultCertificate, Validator, decode};

use crate::output::{Exit, print_diagnostic};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Fails if the node's files or another validator prove that the network has finalized a block.
pub(super) async fn check_never_finalized(
    directory: &NodeDirectory,
    genesis: &Genesis,
    own_entry: &Validator,
) -> Result<Exit> {
    let grant = Grant {
        scopes: Vec::new(),
        ..Grant::create_unrestricted(genesis.compute_chain_id(), own_entry.name)
    };
    // The account keys may be on another host, and the transport key authorizes `GetChanges`.
    let credential =
        Credential::issue_in_memory(grant, &[read_transport_key(directory, own_entry)?]);
    let others = (genesis.validators.iter()).filter(|validator| validator.name != own_entry.name);
    let answers = join_all(others.map(async |validator| {
        let request = fetch_finality_proof(genesis, validator, credential.clone());
        let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
        (validator.name, result.ok().and_then(Result::ok))
    }))
    .await;
    ensure!(
        !has_finalized_block(directory)? && answers.iter().all(|(_, answer)| *answer != Some(true)),
        "the network has finalized a block, so --first-start could begin a second chain; start the \
         node without it, or if most members have lost their disks, see `vatrena recovery`"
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

/// Returns true for a verified certificate or change, and false if `validator` has neither. After a recovery that
/// `genesis` lacks, neither can be verified, so the validator's statement of that recovery counts too.
async fn fetch_finality_proof(
    genesis: &Genesis,
    validator: &Validator,
    credential: Credential,
) -> Result<bool> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    // A change may have replaced the validator's key, and its proofs are verified.
    endpoint.unpin_key();
    endpoint.set_credential(credential);
    let mut client = endpoint.connect().await?;
    let response = (client.get_changes(GetChangesRequest { after_epoch: 0 })).await;
    let metadata = response
        .as_ref()
        .map_or_else(|status| status.metadata(), |response| response.metadata());
    if parse_stated_number(metadata.as_ref(), RECOVERY_KEY) > 0 {
        return Ok(true);
    }
    let response = response?;
    if let Some(change) = response.get_ref().changes.first() {
        genesis.clone().apply_changes(&[decode(change)?])?;
        return Ok(true);
    }
    if response.get_ref().certificate.is_empty() {
        return Ok(false);
    }
    let certificate: Arc<ResultCertificate> = decode(&response.get_ref().certificate)?;
    certificate.verify_quorum(&genesis.build_committee())?;
    Ok(true)
}

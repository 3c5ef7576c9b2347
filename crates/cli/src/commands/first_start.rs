//! The check before `vatrena member join --first-start`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use vatrena_client::{Credential, Grant, proto::GetChangesRequest, transport::Endpoint};
use vatrena_node::{config::NodeDirectory, first_start::has_finalized_block, read_transport_key};
use vatrena_types::{Genesis, ResultCertificate, Validator, decode};

use crate::output::{Exit, print_diagnostic};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// What a validator offers to show that the network has finalized a block.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    Absent,
    Valid,
    Unverifiable,
}

/// Fails if the node's files or another validator show that the network has finalized a block.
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
        !has_finalized_block(directory)?
            && answers
                .iter()
                .all(|(_, answer)| *answer != Some(Proof::Valid)),
        "the network has finalized a block, so --first-start could begin a second chain; start the \
         node without it, or if most members have lost their disks, see `vatrena recovery`"
    );
    if let Some((name, _)) = answers
        .iter()
        .find(|(_, answer)| *answer == Some(Proof::Unverifiable))
    {
        bail!(
            "{name} states that the network has finalized a block, so --first-start could begin a second chain; its \
             proof does not verify against this genesis file, as after a recovery. See `vatrena recovery`, or stop \
             that node if it is of another network"
        );
    }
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

/// Returns the kind of the certificate or change that `validator` has.
async fn fetch_finality_proof(
    genesis: &Genesis,
    validator: &Validator,
    credential: Credential,
) -> Result<Proof> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    // A change may have replaced the validator's key, and its proofs are verified.
    endpoint.unpin_key();
    endpoint.set_credential(credential);
    let mut client = endpoint.connect().await?;
    let response = (client.get_changes(GetChangesRequest { after_epoch: 0 })).await?;
    let is_valid = match (
        response.get_ref().changes.first(),
        &response.get_ref().certificate,
    ) {
        (Some(change), _) => {
            decode(change).is_ok_and(|change| genesis.clone().apply_changes(&[change]).is_ok())
        }
        (None, certificate) if certificate.is_empty() => return Ok(Proof::Absent),
        (None, certificate) => decode::<ResultCertificate>(certificate).is_ok_and(|certificate| {
            certificate
                .verify_quorum(&genesis.build_committee())
                .is_ok()
        }),
    };
    Ok(match is_valid {
        true => Proof::Valid,
        false => Proof::Unverifiable,
    })
}

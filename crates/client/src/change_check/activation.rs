//! Whether enough validators are ready for the protocol version that a change activates.

use futures_util::future::try_join_all;
use vatrena_types::{Genesis, ProtocolVersion};

use super::{ChangeRefusal, Proposal, Result, Statuses};
use crate::{Client, ReadError};

/// Returns, by member, the version that the ledger has recorded its validator to be ready for.
pub async fn read_ready_versions(
    client: &Client,
    genesis: &Genesis,
) -> std::result::Result<Vec<ProtocolVersion>, ReadError> {
    let current_version = genesis.get_rules().protocol_version;
    try_join_all(genesis.validators.iter().map(async |validator| {
        let proof = client.get_account(validator.name).await?;
        let readiness = proof.map(|proof| proof.account.status.get_readiness());
        Ok(readiness.unwrap_or_default().version.max(current_version))
    }))
    .await
}

/// Fails if the ledger would reject the change for a lack of declarations.
pub(super) async fn check_declarations(client: &Client, proposal: &Proposal) -> Result<()> {
    if proposal.change.get_activation().is_none() {
        return Ok(());
    }
    let versions = read_ready_versions(client, &proposal.current).await;
    let versions = versions.map_err(|error| {
        ChangeRefusal(format!(
            "cannot read the validators' readiness: {error}; nothing was sent"
        ))
    })?;
    let get_version = |member| {
        versions
            .get(usize::from(member))
            .copied()
            .unwrap_or_default()
    };
    let result = proposal.change.check_readiness(&proposal.next, get_version);
    result.map_err(|error| ChangeRefusal(format!("{error}; nothing was sent")))
}

/// Marks the nodes that would stop at the activation, whatever they have declared earlier.
pub(super) fn exclude_outdated_nodes(proposal: &Proposal, statuses: &mut Statuses) {
    if let Some((version, _)) = proposal.change.get_activation() {
        for status in statuses.values_mut() {
            if status.ready_protocol_version != u32::from(version.0) {
                status
                    .blocking_findings
                    .push(format!("no support for protocol version {version}"));
            }
        }
    }
}

//! Whether the running validators can end this epoch and work in the next one.
//!
//! The reports are not proven, so this foresees halts among correct validators only.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use vatrena_client::{
    Credential,
    proto::{GetStatusRequest, GetStatusResponse, Readiness},
    transport::Endpoint,
};
use vatrena_types::{AccountId, ParameterName, Validator, ValidatorIndex};

use super::Proposal;
use crate::session::Session;

/// The statuses of the members' nodes that have answered.
type Statuses = BTreeMap<AccountId, GetStatusResponse>;

/// Fails if the reports of the validators show that the change would stop the network.
pub(super) async fn check_readiness(session: &Session, proposal: &Proposal) -> Result<()> {
    let Proposal {
        change,
        current,
        next,
    } = proposal;
    let credential = session.get_reader().get_group().get_credential();
    let validators = ValidatorIndex::enumerate(&current.validators)
        .filter(|&(member, _)| current.is_active_member(member) || next.is_active_member(member));
    let requests = validators.map(async |(_, validator)| {
        let status = fetch_status(validator, credential);
        let result = tokio::time::timeout(session.get_timeout() / 4, status).await;
        Some((validator.name, result.ok()?.ok()?))
    });
    let statuses: Statuses = join_all(requests).await.into_iter().flatten().collect();

    let next_quorum = next.iter_active_members().count() / 2 + 1;
    let unchanged = current.iter_unchanged_members(next, change);
    check_quorum("next", next_quorum, unchanged, &statuses)?;
    // Only a validator with the whole log signs the boundary (E4).
    let quorum = current.iter_active_members().count() / 2 + 1;
    check_quorum("present", quorum, current.iter_active_members(), &statuses)?;
    for (member, status) in &statuses {
        ensure!(
            status.readiness.is_some() || !change.protects_names(),
            "{member} runs a version before 0.5.0, which cannot execute this change; nothing was sent"
        );
    }
    check_timing(proposal, &statuses)
}

async fn fetch_status(
    validator: &Validator,
    credential: Option<&Credential>,
) -> Result<GetStatusResponse> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    if let Some(credential) = credential {
        endpoint.set_credential(credential.clone());
    }
    let status = (endpoint.connect().await?)
        .get_status(GetStatusRequest {})
        .await?;
    Ok(status.into_inner())
}

fn check_quorum<'a>(
    committee_name: &str,
    quorum: usize,
    validators: impl Iterator<Item = (ValidatorIndex, &'a Validator)>,
    statuses: &Statuses,
) -> Result<()> {
    let validators = Vec::from_iter(validators.map(|(member, entry)| (member, entry.name)));
    let mut defects = BTreeMap::from_iter(
        (validators.iter())
            .filter_map(|(_, name)| Some((name.as_str(), find_defect(statuses.get(name))?))),
    );
    let mut ready = validators.clone();
    ready.retain(|(_, name)| !defects.contains_key(name.as_str()));
    // Each validator of a quorum must reach the others.
    let is_isolated = |name: &AccountId| {
        let readiness = statuses[name].readiness.as_ref();
        let disconnected = readiness.map_or(&[][..], |readiness| &readiness.disconnected_members);
        let link_count = (ready.iter())
            .filter(|(member, _)| !disconnected.contains(&member.0.into()))
            .count();
        link_count < quorum.min(ready.len())
    };
    for (_, name) in &ready {
        if is_isolated(name) {
            defects.insert(name.as_str(), "has control links to too few of them");
        }
    }
    let ready_count = validators.len() - defects.len();
    let names = Vec::from_iter(defects.keys().copied());
    let defects = Vec::from_iter((defects.iter()).map(|(name, defect)| format!("{name} {defect}")));
    ensure!(
        ready_count >= quorum,
        "the change leaves no live quorum: the {committee_name} committee needs {quorum} validators, \
         and only {ready_count} are ready without a new key or address, since these are not: {}; \
         nothing was sent ({})",
        names.join(", "),
        defects.join(", ")
    );
    Ok(())
}

/// Returns why a node does not count toward a quorum.
fn find_defect(status: Option<&GetStatusResponse>) -> Option<&'static str> {
    let Some(status) = status else {
        return Some("does not answer");
    };
    match &status.readiness {
        Some(readiness) if readiness.lacks_key => Some("does not have its voting key"),
        _ if !status.is_current => Some("is not current"),
        Some(readiness) if !readiness.has_complete_log => Some("is still fetching the log"),
        Some(readiness) if readiness.has_lost_data => Some("has no write-ahead log yet"),
        Some(readiness) if readiness.has_blocked_storage => Some("has a disk that does not answer"),
        _ => None,
    }
}

/// Fails if the change lowers a bound below what a validator measures.
fn check_timing(proposal: &Proposal, statuses: &Statuses) -> Result<()> {
    for (member, status) in statuses {
        let Readiness {
            max_delay_ms,
            max_clock_offset_ms,
            ..
        } = status.readiness.clone().unwrap_or_default();
        for (name, measured_ms) in [
            (ParameterName::DeltaMs, max_delay_ms),
            (ParameterName::MaxClockSkewMs, max_clock_offset_ms),
        ] {
            let [value, next_value] = [&proposal.current, &proposal.next]
                .map(|genesis| *name.select_field(&mut genesis.parameters.clone()));
            ensure!(
                next_value >= value.min(measured_ms),
                "the change lowers {name} to {next_value}, but {member} measures {measured_ms} ms, \
                 so the network would stop or lose its safety; nothing was sent"
            );
        }
    }
    Ok(())
}

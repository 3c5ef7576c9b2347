//! Whether the running validators can end this epoch and work in the next one.
//!
//! The reports are not proven, so this foresees halts among correct validators only. A report
//! can exclude only its own sender from a quorum, so a minority cannot prevent its removal.
//! The exception is the check of disk space, which the submitter can therefore skip. It can also skip
//! that of unreadable blocks, since no report shows that damage is beyond repair.

mod activation;
mod proposal;

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use vatrena_types::{
    AccountId, ChangeAction, MemberStatus, ParameterName, Parameters, Validator, ValidatorIndex,
};

pub use self::activation::read_ready_versions;
use self::activation::{check_declarations, exclude_outdated_nodes};
pub use self::proposal::{Proposal, describe_exposure};
use crate::{
    Client, Credential,
    proto::{GetStatusRequest, MemberLink, Readiness},
    transport::Endpoint,
};

/// Why a change must not be approved or submitted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ChangeRefusal(String);

type Result<T> = std::result::Result<T, ChangeRefusal>;

macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(ChangeRefusal(format!($($message)*)));
        }
    };
}
use ensure;

#[derive(Debug, Clone, Copy)]
pub struct CheckOptions {
    /// A node that has not answered within this time counts as down.
    pub status_timeout: Duration,
    pub allows_full_disks: bool,
    pub allows_unreadable_blocks: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            status_timeout: Duration::from_secs(5),
            allows_full_disks: false,
            allows_unreadable_blocks: false,
        }
    }
}

/// The reports of the members' nodes that have answered.
type Statuses = BTreeMap<AccountId, Readiness>;

/// Fails if the change is unsafe, or the reports of the validators show that it would stop the network.
/// Call it before submitting the approvals.
pub async fn check_change(
    client: &Client,
    proposal: &Proposal,
    options: CheckOptions,
) -> Result<()> {
    proposal.check_safety()?;
    check_declarations(client, proposal).await?;
    let Proposal { current, next, .. } = proposal;
    let credential = client.get_group().get_credential();
    let validators = ValidatorIndex::enumerate(&current.validators)
        .filter(|&(member, _)| current.is_active_member(member) || next.is_active_member(member));
    let requests = validators.map(async |(_, validator)| {
        let status = fetch_status(validator, credential);
        let result = tokio::time::timeout(options.status_timeout, status).await;
        Some((validator.name, result.ok()??))
    });
    let statuses: Statuses = join_all(requests).await.into_iter().flatten().collect();
    check_statuses(proposal, statuses.clone(), options.allows_unreadable_blocks)?;
    if !options.allows_full_disks {
        check_disk_space(proposal, &statuses)?;
    }
    Ok(())
}

/// Fails if the change makes the ready validators with disk space fewer, or the quorum larger, and
/// a quorum of the next committee needs a full one. That may have no share left for the others' lanes.
fn check_disk_space(proposal: &Proposal, statuses: &Statuses) -> Result<()> {
    let accepts_payments = |name: &AccountId| {
        let status = statuses.get(name);
        find_defect(status).is_none() && status.is_some_and(|status| !status.lacks_disk_space)
    };
    let Proposal {
        change,
        current,
        next,
    } = proposal;
    let names = (current.iter_active_members())
        .map(|(_, entry)| &entry.name)
        .filter(|name| accepts_payments(name));
    let names = Vec::from_iter(names.map(AccountId::as_str));
    // A node that the change replaces is down from the boundary, whatever its status is now.
    let iter_next_names =
        || (current.iter_unchanged_members(next, change)).map(|(_, entry)| &entry.name);
    let next_count = iter_next_names()
        .filter(|name| accepts_payments(name))
        .count();
    let [quorum, next_quorum] =
        [current, next].map(|genesis| genesis.iter_active_members().count() / 2 + 1);
    let has_full_member = iter_next_names()
        .any(|name| (statuses.get(name)).is_some_and(|status| status.lacks_disk_space));
    let is_worse = next_count < names.len() || next_quorum > quorum;
    ensure!(
        names.is_empty() || next_count >= next_quorum || !has_full_member || !is_worse,
        "the change can leave no validator that accepts payments, since its quorum of {next_quorum} \
         needs a full disk: of the ready validators, only these \
         report disk space for them: {}; free space on another one, or submit with \
         --allow-full-disks; nothing was sent",
        names.join(", ")
    );
    Ok(())
}

fn check_statuses(
    proposal: &Proposal,
    statuses: Statuses,
    allows_unreadable_blocks: bool,
) -> Result<()> {
    let current = &proposal.current;
    check_next_quorum(proposal, &statuses)?;
    // Only a validator with the whole log signs the boundary (E4). The present bounds are not
    // checked, since the change may be what corrects them.
    let quorum = current.iter_active_members().count() / 2 + 1;
    check_quorum(
        "present",
        quorum,
        current.iter_active_members(),
        None,
        &statuses,
    )?;
    check_known_endpoint(proposal, &statuses)?;
    check_timing(proposal, &statuses)?;
    if !allows_unreadable_blocks && may_lose_log_copy(proposal) {
        check_log_retention(proposal, statuses)?;
    }
    Ok(())
}

/// Fails if the change replaces the transport key or the API address of every active member that answers.
/// Clients connect only to those, whereas the unchanged quorum may consist of resumed members.
fn check_known_endpoint(proposal: &Proposal, statuses: &Statuses) -> Result<()> {
    let keeps_endpoint = |(member, validator): (ValidatorIndex, &Validator)| {
        let next = &proposal.next.validators[member];
        next.get_transport_key() == validator.get_transport_key()
            && next.api_address == validator.api_address
            && statuses.contains_key(&validator.name)
    };
    ensure!(
        proposal.current.iter_active_members().any(keeps_endpoint),
        "the change replaces the transport key or the API address of every active member that \
         answers, so no client could learn it; keep both for one of them until a later change; \
         nothing was sent"
    );
    Ok(())
}

fn check_next_quorum(proposal: &Proposal, statuses: &Statuses) -> Result<()> {
    let Proposal {
        change,
        current,
        next,
    } = proposal;
    let quorum = next.iter_active_members().count() / 2 + 1;
    let unchanged = current.iter_unchanged_members(next, change);
    let mut statuses = statuses.clone();
    exclude_outdated_nodes(proposal, &mut statuses);
    check_quorum("next", quorum, unchanged, Some(&next.parameters), &statuses)
}

/// Returns whether the change suspends, removes or replaces the node of an active or suspended member.
///
/// The node's status is irrelevant: one that reports unreadable blocks, or does not answer, can still have
/// the only copy of a block.
fn may_lose_log_copy(proposal: &Proposal) -> bool {
    let mut members = (proposal.change.actions.iter()).filter_map(|action| match action {
        ChangeAction::SetStatus { member, status } => {
            (*status != MemberStatus::Active).then_some(member)
        }
        ChangeAction::SetValidatorKey { member, .. }
        | ChangeAction::SetTransportKey { member, .. }
        | ChangeAction::SetAddresses { member, .. } => Some(member),
        _ => None,
    });
    // A member that this change adds has no copy yet.
    members.any(|member| (proposal.current.validators.iter()).any(|entry| entry.name == *member))
}

/// Fails unless the next committee has a quorum without the nodes that report `has_unreadable_blocks`.
fn check_log_retention(proposal: &Proposal, mut statuses: Statuses) -> Result<()> {
    for readiness in statuses.values_mut() {
        readiness.has_complete_log &= !readiness.has_unreadable_blocks;
    }
    check_next_quorum(proposal, &statuses).map_err(|error| {
        ChangeRefusal(format!(
            "{error}; a node that the change suspends, removes or replaces may have the only copy of \
             those blocks: mount the archives and wait for the repair, or submit with \
             --allow-unreadable-blocks and keep that node's data and archive"
        ))
    })
}

async fn fetch_status(validator: &Validator, credential: Option<&Credential>) -> Option<Readiness> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    if let Some(credential) = credential {
        endpoint.set_credential(credential.clone());
    }
    let mut client = endpoint.connect().await.ok()?;
    let status = client.get_status(GetStatusRequest {}).await.ok()?;
    status.into_inner().readiness
}

/// Fails unless `quorum` of `validators` have no defect, and each has links within `bounds` to
/// enough of the others.
fn check_quorum<'a>(
    committee_name: &str,
    quorum: usize,
    validators: impl Iterator<Item = (ValidatorIndex, &'a Validator)>,
    bounds: Option<&Parameters>,
    statuses: &Statuses,
) -> Result<()> {
    let (mut ready, mut defects) = (BTreeMap::new(), BTreeMap::new());
    for (member, Validator { name, .. }) in validators {
        match find_defect(statuses.get(name)) {
            Some(defect) => _ = defects.insert(name.as_str(), defect),
            None => _ = ready.insert(u32::from(member.0), name),
        }
    }
    // An excluded validator may be the one that another has needed, so this repeats.
    while ready.len() >= quorum {
        let isolated = Vec::from_iter(ready.iter().filter_map(|(&member, &name)| {
            let readiness = &statuses[name];
            let link_defects = ready.iter().filter_map(|(&peer, peer_name)| {
                let link = readiness.links.iter().find(|link| link.member == peer)?;
                let defect = find_link_defect(link, readiness, bounds)?;
                Some(format!("{defect} ({peer_name} is not one)"))
            });
            let link_defects = Vec::from_iter(link_defects);
            let is_isolated = link_defects.len() > ready.len() - quorum;
            is_isolated.then(|| (member, name, link_defects[0].clone()))
        }));
        if isolated.is_empty() {
            return Ok(());
        }
        for (member, name, defect) in isolated {
            ready.remove(&member);
            defects.insert(name.as_str(), defect);
        }
    }
    let names = Vec::from_iter(defects.keys().copied());
    let defects = Vec::from_iter((defects.iter()).map(|(name, defect)| format!("{name} {defect}")));
    Err(ChangeRefusal(format!(
        "the change leaves no live quorum: the {committee_name} committee needs {quorum} validators, \
         and only {} are ready without a new key or address, since these are not: {}; \
         nothing was sent ({})",
        ready.len(),
        names.join(", "),
        defects.join(", ")
    )))
}

/// Returns why a node does not count toward a quorum.
fn find_defect(status: Option<&Readiness>) -> Option<String> {
    let Some(readiness) = status else {
        return Some("does not answer".to_owned());
    };
    let defects = [
        (readiness.lacks_key, "does not have its voting key"),
        (!readiness.is_caught_up, "is not current"),
        (
            !readiness.has_complete_log && readiness.has_unreadable_blocks,
            "cannot read a part of its log or of its archive",
        ),
        (!readiness.has_complete_log, "is still fetching the log"),
        (readiness.has_lost_data, "has no write-ahead log yet"),
        (
            readiness.has_blocked_storage,
            "has a disk that does not answer",
        ),
    ];
    let finding = readiness.blocking_findings.first();
    (defects.iter())
        .find_map(|&(is_present, defect)| is_present.then(|| defect.to_owned()))
        .or_else(|| finding.map(|code| format!("reports {}", code.escape_debug())))
}

/// Returns why the sender of `readiness` cannot form a quorum with the peer of `link`.
fn find_link_defect(
    link: &MemberLink,
    readiness: &Readiness,
    bounds: Option<&Parameters>,
) -> Option<String> {
    if link.lacks_control || link.lacks_bulk {
        let plane = if link.lacks_control {
            "control"
        } else {
            "bulk"
        };
        return Some(format!("has {plane} links to too few of them"));
    }
    let delta_ms = bounds?.delta_ms.max(readiness.min_delta_ms);
    let skew_ms = bounds?.max_clock_skew_ms.max(readiness.min_clock_skew_ms);
    if (link.clock_offset_ms).is_none_or(|offset_ms| offset_ms > skew_ms) {
        return Some(format!(
            "has a clock within max_clock_skew_ms = {skew_ms} of too few of them"
        ));
    }
    (link.is_late && link.delay_ms > delta_ms)
        .then(|| format!("has delays within delta_ms = {delta_ms} from too few of them"))
}

/// Fails if the change lowers a bound below what one member of the next committee measures of another.
fn check_timing(proposal: &Proposal, statuses: &Statuses) -> Result<()> {
    let members = Vec::from_iter(proposal.next.iter_active_members());
    let is_member =
        |link: &&MemberLink| (members.iter()).any(|(member, _)| u32::from(member.0) == link.member);
    for (_, Validator { name: member, .. }) in &members {
        let links = statuses
            .get(member)
            .into_iter()
            .flat_map(|readiness| &readiness.links)
            .filter(is_member);
        let delays_ms = links.clone().map(|link| link.delay_ms);
        let offsets_ms = links.filter_map(|link| link.clock_offset_ms);
        for (name, measured_ms) in [
            (ParameterName::DeltaMs, delays_ms.max().unwrap_or(0)),
            (ParameterName::MaxClockSkewMs, offsets_ms.max().unwrap_or(0)),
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

#[cfg(test)]
mod tests;

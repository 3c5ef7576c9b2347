//! Decides each [group](super::row_groups) of a file as one payment, whatever the order of its rows.
//!
//! No row is sent if an id of any row leads to a payment that has settled or may settle. Otherwise at most one is.

use std::collections::HashSet;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_types::{PaymentId, Reference};

use super::RunOptions;
use super::instruction_holders::{TransferReservation, derive_transfer_reference};
use super::instruction_ids::is_refused;
use super::lookups::{
    create_withheld_status, find_by_id, find_use, has_settled_under_id, look_up_payment,
};
use super::payment::{Duplication, Entry, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::row_groups::{GroupRow, normalize_id};
use super::transfer_markers::find_marker_status;
use super::uuid_references::find_other_version;
use crate::added_ids::{AddedIds, parse_original_id};
use crate::session::Session;
use crate::uuid_aliases::OwnIds;

/// What the ledger has under the ids of a row.
#[derive(Default)]
struct LookupResult {
    /// Whether a transaction with the row's content has an outcome.
    has_outcome: bool,
    /// Whether the row would be settled or withheld in a file of its own.
    may_be_paid: bool,
    /// An id under which a version has settled.
    settled_id: Option<PaymentId>,
    /// The unused ids that reservations name. A version may still settle under each.
    pending_ids: Vec<PaymentId>,
    /// Why the row may be paid under an id that the ledger does not name.
    unproven_cause: Option<Box<str>>,
}

/// Returns the statuses that the reservations of `id` as an `InstrId` give to `payment`.
async fn look_up_holders(
    session: &Session,
    payment: &Payment,
    id: &Reference,
    options: RunOptions<'_>,
) -> Result<Vec<Status>> {
    let reservation = TransferReservation {
        payment,
        instruction_id: id,
        reference: &derive_transfer_reference(payment.get_instruction(), id),
    };
    let mut statuses = Vec::new();
    if !session.genesis.parameters.id_retention_days.is_unlimited() {
        statuses.extend(reservation.find_lapsed_holder(session).await?);
    }
    let is_unpaid = options.is_unpaid_before_upgrade;
    statuses.extend(reservation.resolve_status(session, None, is_unpaid).await?);
    statuses.extend(reservation.find_unreserved_payment(session).await?);
    Ok(statuses)
}

/// Looks up the ids of `payment`, and transitively each id that their reservations name. It reserves nothing.
async fn look_up_versions(
    session: &Session,
    payment: &Payment,
    instruction_id: Option<Reference>,
    options: RunOptions<'_>,
) -> Result<LookupResult> {
    let instruction = payment.get_instruction();
    let mut statuses = Vec::from_iter(look_up_payment(session, payment).await?);
    let own_ids = OwnIds::from_payment(instruction, instruction_id.clone());
    for alias in own_ids.list_aliases() {
        let used = find_other_version(session, payment, &own_ids, alias, None).await?;
        let genesis = &session.genesis;
        statuses
            .extend(used.map(|used| create_withheld_status(genesis, payment, &used, "an alias")));
    }
    for id in instruction_id.iter().chain(&payment.details.reference) {
        statuses.extend(look_up_holders(session, payment, id, options).await?);
    }
    if !session.genesis.parameters.id_retention_days.is_unlimited() {
        statuses.extend(find_marker_status(session, payment, instruction_id, false).await?);
    }
    let mut result = LookupResult {
        has_outcome: statuses.iter().any(Status::is_final),
        may_be_paid: statuses.iter().any(Status::may_be_paid),
        ..LookupResult::default()
    };
    let mut ids = Vec::from_iter(instruction.iter_ids().filter(|_| result.may_be_paid));
    let mut visited_ids = HashSet::new();
    while result.settled_id.is_none() {
        for status in statuses.drain(..).rev() {
            ids.extend(
                status
                    .get_added_ids()
                    .map(|added| added.original_id.clone()),
            );
            if let Status::Duplicate(Duplication::Possible, cause) = status {
                result.unproven_cause = Some(cause);
            }
        }
        let Some(id) = ids.pop() else { break };
        if !visited_ids.insert(id.clone()) {
            continue;
        }
        match find_use(session, &payment.details, id.clone()).await? {
            None => result.pending_ids.push(id.clone()),
            Some(used) if used.may_be_version(instruction) => {
                ids.extend(parse_original_id(&used.receipt.transaction));
                if has_settled_under_id(session, payment, &id).await? {
                    result.settled_id = Some(id);
                    continue;
                }
            }
            Some(_) => {}
        }
        if let PaymentId::Reference(reference) = &id {
            statuses = look_up_holders(session, payment, reference, options).await?;
        }
    }
    Ok(result)
}

/// Returns, for each group, the result of each readable row that `is_selected`, which also gets the group's index.
async fn look_up_groups<'a>(
    session: &Session,
    entries: &[Entry],
    groups: &[&'a [GroupRow]],
    options: RunOptions<'_>,
    is_selected: impl Fn(usize, &GroupRow) -> bool,
) -> Result<Vec<Vec<(&'a GroupRow, LookupResult)>>> {
    let rows = (groups.iter().enumerate())
        .flat_map(|(group_index, &group)| group.iter().map(move |row| (group_index, row)));
    let lookups = rows.filter_map(|(group_index, row)| {
        let payment = row.get_payment(entries);
        (is_selected(group_index, row) && session.can_read_ids(payment.details.member)).then_some(
            async move {
                let result =
                    look_up_versions(session, payment, row.instruction_id.clone(), options).await?;
                anyhow::Ok((group_index, row, result))
            },
        )
    });
    let mut lookups = stream::iter(lookups).buffered(MAX_READS_IN_FLIGHT);
    let mut results = Vec::from_iter(groups.iter().map(|_| Vec::new()));
    while let Some((group_index, row, result)) = lookups.try_next().await? {
        if results[group_index].is_empty() {
            results[group_index].reserve_exact(groups[group_index].len());
        }
        results[group_index].push((row, result));
    }
    Ok(results)
}

/// Returns why `group` may be a payment of another file, given the `results` of its rows.
fn describe_possible_payment(
    entries: &[Entry],
    group: &[GroupRow],
    results: &[(&GroupRow, LookupResult)],
) -> Option<String> {
    let group_ids: HashSet<_> = group.iter().flat_map(|row| row.iter_ids(entries)).collect();
    results.iter().find_map(|(row, result)| {
        let cause = result.unproven_cause.as_deref().map(str::to_owned).or_else(|| {
            let id = (result.pending_ids.iter()).find(|&id| !group_ids.contains(&normalize_id(id.clone())))?;
            Some(format!("an equal transaction with {id} may still settle; rerun its file to see its outcome"))
        })?;
        let line = entries[row.index].line;
        Some(format!("its ids link it to the equal row on line {line}, which is withheld: {cause}"))
    })
}

/// Withholds `row` for the payment with `original_id`.
fn withhold_version(entries: &mut [Entry], row: &GroupRow, original_id: &PaymentId) {
    let added_ids = AddedIds {
        original_id: original_id.clone(),
        ids: row.get_payment(entries).details.iter_ids().collect(),
        is_lapsed: false,
    };
    entries[row.index].status = Status::from_version(
        Some(added_ids),
        format_args!(
            "an equal row of this file has one of its ids, and may be the payment with {original_id}"
        ),
    );
}

/// Returns the duplication of `row` if that is a repetition which will reserve its ids.
fn get_repetition_mut<'a>(entries: &'a mut [Entry], row: &GroupRow) -> Option<&'a mut Duplication> {
    match &mut entries[row.index].status {
        Status::Duplicate(duplication @ Duplication::PossibleOriginal(_), _)
            if row.is_repetition =>
        {
            Some(duplication)
        }
        _ => None,
    }
}

/// Makes the reservations of `row` name `original_id`, if it is a repetition.
fn set_original_id(entries: &mut [Entry], row: &GroupRow, original_id: &PaymentId) {
    if let Some(Duplication::PossibleOriginal(added_ids)) = get_repetition_mut(entries, row) {
        added_ids.original_id = original_id.clone();
    }
}

/// Keeps `row` from reserving any id, if it is a repetition.
fn skip_reservations(entries: &mut [Entry], row: &GroupRow) {
    if let Some(duplication) = get_repetition_mut(entries, row) {
        *duplication = Duplication::Possible;
    }
}

/// Withholds each row without an outcome if an id of its group leads to a payment that has settled or may settle.
pub async fn resolve_repeated_rows(
    session: &Session,
    plan: &mut Plan,
    groups: &[Vec<GroupRow>],
    options: RunOptions<'_>,
) -> Result<()> {
    let entries = &mut plan.entries;
    let is_unpaid = |row: &GroupRow| !entries[row.index].status.may_be_paid();
    let groups = Vec::from_iter(
        (groups.iter().map(Vec::as_slice)).filter(|group| group.iter().any(is_unpaid)),
    );
    let results = look_up_groups(session, entries, &groups, options, |_, _| true).await?;
    let has_versions = Vec::from_iter(
        (results.iter()).map(|rows| rows.iter().any(|(_, result)| result.may_be_paid)),
    );
    // An unpaid row is looked up again, since another row may have found its payment by a concurrent run.
    let is_selected =
        |group_index: usize, row: &GroupRow| has_versions[group_index] && is_unpaid(row);
    let unpaid_rows = look_up_groups(session, entries, &groups, options, is_selected).await?;
    let mut unpaid_groups = Vec::new();
    for (group_index, mut rows) in unpaid_rows.into_iter().enumerate() {
        let (group, results) = (groups[group_index], &results[group_index]);
        // The later steps settle or withhold a row whose own ids lead to a payment.
        rows.retain(|(_, result)| !result.may_be_paid);
        if results.is_empty() || has_versions[group_index] && rows.is_empty() {
            continue;
        }
        rows.retain(|(row, result)| !result.has_outcome && !entries[row.index].status.is_final());
        if let Some(id) = results
            .iter()
            .find_map(|(_, result)| result.settled_id.as_ref())
        {
            for row in group {
                set_original_id(entries, row, id);
            }
            for (row, _) in rows {
                withhold_version(entries, row, id);
            }
        } else if let Some(description) = describe_possible_payment(entries, group, results) {
            unpaid_groups.extend(rows.first().map(|(row, _)| (group, *row)));
            for (row, _) in rows {
                entries[row.index].withhold_row(description.clone());
            }
        } else if get_payer_key(&plan.payers, group[0].get_payment(entries).payer).is_err() {
            // No version is paid, and this run can neither pay one nor reserve an id.
            for row in group.iter().filter(|_| !has_versions[group_index]) {
                skip_reservations(entries, row);
            }
        } else if !group.iter().any(|row| entries[row.index].is_unsent()) {
            let original = group.iter().find(|row| is_refused(&entries[row.index]));
            unpaid_groups.extend(original.map(|row| (group, row)));
        }
    }
    let lookups = unpaid_groups
        .iter()
        .map(|(_, original)| list_unused_ids(session, original.get_payment(entries)));
    let unused_ids: Vec<_> = stream::iter(lookups)
        .buffered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await?;
    for ((group, original), unused_ids) in unpaid_groups.into_iter().zip(unused_ids) {
        link_repetitions(entries, group, original, &unused_ids);
    }
    Ok(())
}

async fn list_unused_ids(session: &Session, payment: &Payment) -> Result<Vec<PaymentId>> {
    let mut unused_ids = Vec::new();
    for id in payment.details.iter_ids() {
        if (find_use(session, &payment.details, id.clone()).await?).is_none() {
            unused_ids.push(id);
        }
    }
    Ok(unused_ids)
}

/// Makes the repetitions in `group` reserve their ids for an id that a correction of `original` keeps, so that
/// they neither block the correction nor are paid beside it. This run does not send `original`.
fn link_repetitions(
    entries: &mut [Entry],
    group: &[GroupRow],
    original: &GroupRow,
    unused_ids: &[PaymentId],
) {
    let original_ids = Vec::from_iter(original.iter_ids(entries));
    for row in group.iter().filter(|row| row.is_repetition) {
        let Some(Duplication::PossibleOriginal(added_ids)) = get_repetition_mut(entries, row)
        else {
            continue;
        };
        let mut holder_id = Some(added_ids.original_id.clone());
        if !unused_ids.contains(&added_ids.original_id) {
            if let Some(id) = unused_ids.first() {
                added_ids.original_id = id.clone();
            } else if row.iter_ids(entries).all(|id| original_ids.contains(&id)) {
                skip_reservations(entries, row);
            }
            // The use of the shared claim must release an `InstrId` only if the correction needs it.
            let shares_instruction_id = (row.instruction_id.clone())
                .is_some_and(|id| original_ids.contains(&normalize_id(PaymentId::Reference(id))));
            holder_id = (unused_ids.first().cloned())
                .or(original.instruction_id.clone().map(PaymentId::Reference))
                .filter(|_| !shares_instruction_id);
        }
        if let Some(payment) = &mut entries[row.index].payment {
            payment.original_id = holder_id.map(Box::new);
        }
    }
}

/// Leaves at most one row of each group unsent. Two rows that only a third one links contend for no claim, so the
/// ledger would execute both.
pub async fn withhold_surplus_rows(
    session: &Session,
    entries: &mut [Entry],
    groups: &[Vec<GroupRow>],
) -> Result<()> {
    let groups = (groups.iter())
        .map(|group| Vec::from_iter(group.iter().filter(|row| entries[row.index].is_unsent())));
    let groups = Vec::from_iter(groups.filter(|rows| rows.len() > 1));
    let indexes: HashSet<_> = groups.iter().flatten().map(|row| row.index).collect();
    let unsent_entries = (entries.iter_mut().enumerate())
        .filter_map(|(index, entry)| indexes.contains(&index).then_some(entry));
    find_by_id(session, unsent_entries).await?;
    for rows in groups {
        // A withheld row is not the original, since an unsent one may have reserved its UETR.
        let is_settled = |status: &Status| status.is_final() && status.may_be_paid();
        let original = (rows
            .iter()
            .find(|row| is_settled(&entries[row.index].status)))
        .or_else(|| rows.iter().find(|row| entries[row.index].is_unsent()));
        if let Some(original) = original
            && let Some(id) = original.get_payment(entries).details.iter_ids().next()
        {
            for row in &rows {
                if row.index != original.index && entries[row.index].is_unsent() {
                    withhold_version(entries, row, &id);
                }
            }
        }
    }
    Ok(())
}

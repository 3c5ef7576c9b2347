//! Looks up the rows that repeat an id and the transfer of another row of their file.
//!
//! Such a row is withheld for the first row with that id, and the other steps skip it. But its other ids may
//! belong to an earlier payment. All rows of the group are then versions of that payment, in any order.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_payment_file::Message;
use vatrena_types::{PaymentId, Reference};

use super::RunOptions;
use super::instruction_holders::{TransferReservation, derive_transfer_reference};
use super::lookups::{create_withheld_status, has_settled_under_id, look_up_payment};
use super::moved_ids::iter_instruction_ids;
use super::payment::{Duplication, Entry, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::uuid_references::find_other_version;
use crate::added_ids::AddedIds;
use crate::session::Session;
use crate::uuid_aliases::OwnIds;

/// What the ledger has under the ids of one or more rows.
#[derive(Default)]
struct LookupResult {
    /// Whether a transaction with a row's content has an outcome.
    has_outcome: bool,
    /// Whether a row would be settled or withheld in a file of its own.
    may_be_paid: bool,
    /// An id under which a version has settled.
    settled_id: Option<PaymentId>,
}

/// Looks up the claims, the aliases and the `InstrId` reservations of `payment`. It reserves nothing.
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
        let reservation = TransferReservation {
            payment,
            instruction_id: id,
            reference: &derive_transfer_reference(instruction, id),
        };
        if !session.genesis.parameters.id_retention_days.is_unlimited() {
            statuses.extend(reservation.find_lapsed_holder(session).await?);
        }
        let is_unpaid = options.is_unpaid_before_upgrade;
        statuses.extend(reservation.resolve_status(session, None, is_unpaid).await?);
        statuses.extend(reservation.find_unreserved_payment(session).await?);
    }
    let mut result = LookupResult {
        has_outcome: statuses.iter().any(Status::is_final),
        may_be_paid: statuses.iter().any(Status::may_be_paid),
        settled_id: None,
    };
    if result.may_be_paid {
        let added_ids = statuses.iter().filter_map(Status::get_added_ids);
        for id in (added_ids.map(|added| added.original_id.clone())).chain(instruction.iter_ids()) {
            if has_settled_under_id(session, payment, &id).await? {
                result.settled_id = Some(id);
                break;
            }
        }
    }
    Ok(result)
}

/// Returns the combined result of each group of rows. `get_group` maps a row's index to its group, or to `None`
/// if the row is not looked up.
async fn look_up_groups(
    session: &Session,
    entries: &[Entry],
    messages: &[Message],
    options: RunOptions<'_>,
    get_group: impl Fn(usize) -> Option<usize>,
) -> Result<BTreeMap<usize, LookupResult>> {
    let rows = entries
        .iter()
        .zip(iter_instruction_ids(messages))
        .enumerate();
    let lookups = rows.filter_map(|(index, (entry, instruction_id))| {
        let (group, payment) = (get_group(index)?, entry.payment.as_ref()?);
        session
            .can_read_ids(payment.details.member)
            .then_some(async move {
                let result = look_up_versions(session, payment, instruction_id, options).await?;
                anyhow::Ok((group, result))
            })
    });
    let mut results = stream::iter(lookups).buffered(MAX_READS_IN_FLIGHT);
    let mut groups = BTreeMap::<_, LookupResult>::new();
    while let Some((group, result)) = results.try_next().await? {
        let combined = groups.entry(group).or_default();
        combined.has_outcome |= result.has_outcome;
        combined.may_be_paid |= result.may_be_paid;
        combined.settled_id = combined.settled_id.take().or(result.settled_id);
    }
    Ok(groups)
}

/// Withholds a first row, and its repetitions, for the payment that only a repetition's ids lead to.
/// `first_indexes` is the result of [`mark_repeated_ids`](super::identity::mark_repeated_ids).
pub async fn resolve_repeated_rows(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
    first_indexes: &[Option<usize>],
    options: RunOptions<'_>,
) -> Result<()> {
    let entries = &mut plan.entries;
    let get_group =
        |index: usize| first_indexes[index].filter(|&first| !entries[first].status.may_be_paid());
    let repetitions = look_up_groups(session, entries, messages, options, get_group).await?;
    if repetitions.is_empty() {
        return Ok(());
    }
    // The first rows are looked up last, since a repetition may have found their payment by a concurrent run.
    let get_group = |index| repetitions.contains_key(&index).then_some(index);
    let first_rows = look_up_groups(session, entries, messages, options, get_group).await?;
    for (
        index,
        Entry {
            payment, status, ..
        },
    ) in entries.iter_mut().enumerate()
    {
        let group = first_indexes[index].unwrap_or(index);
        let first_row = first_rows.get(&group).filter(|first| !first.may_be_paid);
        let Some((payment, first_row)) = payment.as_ref().zip(first_row) else {
            continue;
        };
        let result = &repetitions[&group];
        match (&result.settled_id, status) {
            (Some(id), Status::Duplicate(Duplication::PossibleOriginal(added_ids), _)) => {
                added_ids.original_id = id.clone();
            }
            (Some(id), status) if index == group && !first_row.has_outcome => {
                let added_ids = AddedIds {
                    original_id: id.clone(),
                    ids: payment.details.iter_ids().collect(),
                    is_lapsed: false,
                };
                *status = Status::from_version(
                    Some(added_ids),
                    format_args!(
                        "an equal row of this file has one of its ids, and may be the payment with {id}"
                    ),
                );
            }
            // No version is paid, and this run can neither pay one nor reserve an id.
            (None, Status::Duplicate(duplication @ Duplication::PossibleOriginal(_), _))
                if !result.may_be_paid && get_payer_key(&plan.payers, payment.payer).is_err() =>
            {
                *duplication = Duplication::Possible;
            }
            _ => {}
        }
    }
    Ok(())
}

//! Withholds a row whose `TxId` or `payment_id` is the `InstrId` of an equal transfer.
//!
//! A read would miss a concurrent run. So a row that will be sent reserves its reference like an `InstrId`: both
//! rows contend for one claim, and the ledger's order decides which is sent.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_payment_file::Message;
use vatrena_types::{Digest, PaymentId, Reference};

use super::RunOptions;
use super::identity::is_row_reference;
use super::instruction_holders::{TransferReservation, derive_transfer_reference};
use super::instruction_ids::is_refused;
use super::lookups::{find_by_id, look_up_payment};
use super::payment::{Duplication, Entry, Payment, Status};
use super::plan::{Plan, get_payer_key};
use super::send::{LOOKUP_PERMITS, MAX_PAYMENTS_IN_FLIGHT};
use crate::added_ids::AddedIds;
use crate::session::Session;

/// Iterates over the `InstrId` of each row, without end.
pub fn iter_instruction_ids(messages: &[Message]) -> impl Iterator<Item = Option<Reference>> {
    let ids = messages.iter().flat_map(|message| &message.transfers);
    (ids.map(|ids| ids.parse_instruction_id())).chain(std::iter::repeat(None))
}

/// Returns the payment of a row without an outcome, and its reference unless that is its `instruction_id`.
fn get_unchecked_reference<'a>(
    session: &Session,
    entry: &'a Entry,
    instruction_id: Option<Reference>,
) -> Option<(&'a Payment, &'a Reference)> {
    let payment = entry.payment.as_ref()?;
    let reference = payment.details.reference.as_ref()?;
    let is_checked = (entry.is_unsent() || is_refused(entry))
        && session.can_read_ids(payment.details.member)
        && !is_row_reference(reference)
        && instruction_id.as_ref() != Some(reference);
    is_checked.then_some((payment, reference))
}

/// Returns each unsent row whose reference is the `InstrId` of an equal unsent row, with the first such row.
fn list_moved_ids(entries: &[Entry], messages: &[Message]) -> Vec<(usize, usize)> {
    let iter_rows = || {
        let rows = entries
            .iter()
            .zip(iter_instruction_ids(messages))
            .enumerate();
        rows.filter_map(|(index, (entry, instruction_id))| {
            let payment = entry.payment.as_ref().filter(|_| entry.is_unsent())?;
            (instruction_id != payment.details.reference).then_some((
                index,
                payment,
                instruction_id,
            ))
        })
    };
    // A digest takes less memory than the accounts and the id.
    let hash_transfer = |payment: &Payment, id: &Reference| {
        let content = (payment.payer, payment.get_instruction().operation, id);
        Digest::hash_value("vatrena/5/payment-file/moved-id", &content)
    };
    let mut holder_indexes = HashMap::new();
    for (index, payment, instruction_id) in iter_rows() {
        if let Some(id) = instruction_id {
            (holder_indexes.entry(hash_transfer(payment, &id))).or_insert(index);
        }
    }
    let rows = iter_rows().take_while(|_| !holder_indexes.is_empty());
    Vec::from_iter(rows.filter_map(|(index, payment, _)| {
        let digest = hash_transfer(payment, payment.details.reference.as_ref()?);
        Some((index, *holder_indexes.get(&digest)?))
    }))
}

/// Follows `original_indexes` from `index` to a row without an entry, and halves that path.
pub fn find_original_index(
    original_indexes: &mut HashMap<usize, usize>,
    mut index: usize,
) -> usize {
    while let Some(&parent) = original_indexes.get(&index) {
        let next = original_indexes.get(&parent).copied().unwrap_or(parent);
        original_indexes.insert(index, next);
        index = next;
    }
    index
}

/// Withholds each row whose reference is the `InstrId` of an equal row of its file. Of rows that are linked in
/// a cycle, the first stays. The others reserve their `InstrId`s for it, so the ledger still decides a race.
pub async fn withhold_ids_moved_within_file(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
) -> Result<()> {
    // A row with an outcome is not withheld, and its reservation on the ledger decides for the other.
    let links = list_moved_ids(entries, messages);
    let linked_indexes: HashSet<_> = links
        .iter()
        .flat_map(|&link| <[usize; 2]>::from(link))
        .collect();
    let linked_entries = (entries.iter_mut().enumerate())
        .filter_map(|(index, entry)| linked_indexes.contains(&index).then_some(entry));
    find_by_id(session, linked_entries).await?;

    let mut original_indexes = HashMap::new();
    for &(index, holder_index) in links.iter().rev() {
        if entries[index].is_unsent()
            && entries[holder_index].is_unsent()
            && find_original_index(&mut original_indexes, holder_index) != index
        {
            original_indexes.insert(index, holder_index);
        }
    }
    for (index, holder_index) in links {
        let original = &entries[find_original_index(&mut original_indexes, index)];
        let original_id =
            (original.payment.iter()).find_map(|payment| payment.details.iter_ids().next());
        let line = entries[holder_index].line;
        if original_indexes.contains_key(&index)
            && let Some(original_id) = original_id
            && let Entry {
                payment: Some(payment),
                status,
                ..
            } = &mut entries[index]
        {
            payment.original_id = Some(original_id.clone().into());
            let ids = payment.details.iter_ids().collect();
            *status = Status::from_version(
                Some(AddedIds {
                    original_id,
                    ids,
                    is_lapsed: false,
                }),
                format_args!("its TxId is the InstrId of an equal transaction on line {line}"),
            );
        }
    }
    Ok(())
}

/// Sets `original_id` for each row that is withheld for an equal unsent row whose reference is its `InstrId`. A
/// reservation of that `InstrId` under the withheld row's own UETR would withhold the unsent row too.
pub fn assign_original_ids(entries: &mut [Entry], messages: &[Message]) {
    let mut withheld_indexes = HashMap::<_, Vec<_>>::new();
    let rows = entries.iter().zip(iter_instruction_ids(messages));
    for (index, (entry, instruction_id)) in rows.enumerate() {
        if let Some((payment, id)) = entry.payment.as_ref().zip(instruction_id)
            && let Status::Duplicate(Duplication::PossibleOriginal(added_ids), _) = &entry.status
            && added_ids.original_id == PaymentId::Reference(id.clone())
        {
            let key = (payment.payer, payment.payee, payment.amount, id);
            withheld_indexes.entry(key).or_default().push(index);
        }
    }
    let payments =
        (entries.iter().filter(|entry| entry.is_unsent())).flat_map(|entry| &entry.payment);
    let links = Vec::from_iter(payments.filter_map(|payment| {
        let id = payment.details.reference.clone()?;
        withheld_indexes.remove_entry(&(payment.payer, payment.payee, payment.amount, id))
    }));
    for ((.., id), indexes) in links {
        for index in indexes {
            if let Some(payment) = &mut entries[index].payment {
                (payment.original_id).get_or_insert(PaymentId::Reference(id.clone()).into());
            }
        }
    }
}

/// Sets the status of each row that `is_selected` and whose reference is reserved as the `InstrId` of an equal transfer,
/// and reserves the references of the other unsent rows. For a refused row, and in a dry run, it only reads.
pub async fn withhold_moved_ids(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
    options: RunOptions<'_>,
    is_selected: fn(&Entry) -> bool,
) -> Result<()> {
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    let payers = &plan.payers;
    let check_entry = async |(entry, instruction_id): (&mut Entry, _)| {
        if is_selected(entry)
            && let Some((payment, reference)) =
                get_unchecked_reference(session, entry, instruction_id)
        {
            let reservation = TransferReservation {
                payment,
                instruction_id: reference,
                reference: &derive_transfer_reference(payment.get_instruction(), reference),
            };
            let is_unpaid = options.is_unpaid_before_upgrade;
            let mut status = None;
            if forgets_ids {
                let _permit = LOOKUP_PERMITS.acquire().await?;
                status = reservation.find_lapsed_holder(session).await?;
            }
            if status.is_none() {
                let key = (get_payer_key(payers, payment.payer).ok())
                    .filter(|_| entry.is_unsent() && !options.is_dry_run);
                status = reservation.resolve_status(session, key, is_unpaid).await?;
            }
            if let Some(status) = status {
                let _permit = LOOKUP_PERMITS.acquire().await?;
                // The row may have an outcome of its own.
                let own_status = look_up_payment(session, payment).await?;
                let is_own = |own: &Status| own.is_final() || own.may_be_paid();
                entry.status = own_status.filter(is_own).unwrap_or(status);
            }
        }
        Ok(())
    };
    (stream::iter(plan.entries.iter_mut().zip(iter_instruction_ids(messages))).map(check_entry))
        .buffer_unordered(MAX_PAYMENTS_IN_FLIGHT)
        .try_collect()
        .await
}

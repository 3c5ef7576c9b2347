//! Withholds a row whose `TxId` or `payment_id` is the `InstrId` of an equal transfer.
//!
//! That takes a read for each row. So a payer's first `InstrId` that is not also its transaction's reference
//! marks the payer on the ledger, and only the rows of marked payers are checked.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_payment_file::Message;
use vatrena_types::Reference;

use super::RunOptions;
use super::instruction_holders::{TransferReservation, derive_transfer_reference};
use super::instruction_ids::is_refused;
use super::lookups::look_up_payment;
use super::payment::{Entry, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::withholding::{PayerMarker, find_marked_payers, mark_payers};
use crate::session::Session;

const INSTRUCTION_ID_MARKER: PayerMarker = PayerMarker {
    reference_kind: "payer-instrid",
    remittance: b"a payer of transactions with an InstrId",
};

/// Iterates over the `InstrId` of each row, without end.
fn iter_instruction_ids(messages: &[Message]) -> impl Iterator<Item = Option<Reference>> {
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
        && instruction_id.as_ref() != Some(reference);
    is_checked.then_some((payment, reference))
}

/// Marks the payers whose `InstrId`s this run reserves. A network that forgets ids would forget the marker
/// too, so every row is checked there.
pub async fn mark_instruction_id_payers(
    session: &Session,
    plan: &Plan,
    messages: &[Message],
) -> Result<()> {
    if !session.genesis.parameters.id_retention_days.is_unlimited() {
        return Ok(());
    }
    let mut payers = HashMap::new();
    for (entry, instruction_id) in plan.entries.iter().zip(iter_instruction_ids(messages)) {
        if let Some(payment) = &entry.payment
            && !is_refused(entry)
            && instruction_id.is_some()
            && instruction_id != payment.details.reference
            && get_payer_key(&plan.payers, payment.payer).is_ok()
        {
            payers.insert(payment.payer, payment.details.member);
        }
    }
    mark_payers(session, plan, payers, INSTRUCTION_ID_MARKER).await
}

/// Sets the status of each row whose reference is reserved as the `InstrId` of an equal transfer.
pub async fn withhold_moved_ids(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
    options: RunOptions<'_>,
) -> Result<()> {
    let mut marked_payers = None;
    if session.genesis.parameters.id_retention_days.is_unlimited() {
        let payers = (entries.iter().zip(iter_instruction_ids(messages)))
            .filter_map(|(entry, id)| get_unchecked_reference(session, entry, id))
            .map(|(payment, _)| (payment.payer, payment.details.member));
        marked_payers =
            Some(find_marked_payers(session, payers.collect(), INSTRUCTION_ID_MARKER).await?);
    }
    let check_entry = async |(entry, instruction_id): (&mut Entry, _)| {
        if let Some((payment, reference)) = get_unchecked_reference(session, entry, instruction_id)
            && (marked_payers.as_ref()).is_none_or(|payers| payers.contains(&payment.payer))
        {
            let reservation = TransferReservation {
                payment,
                instruction_id: reference,
                reference: &derive_transfer_reference(payment.get_instruction(), reference),
            };
            let is_unpaid = options.is_unpaid_before_upgrade;
            if let Some(status) = reservation.find_holder_status(session, is_unpaid).await? {
                // The row may have an outcome of its own.
                let own_status = look_up_payment(session, payment).await?;
                let is_own = |own: &Status| own.is_final() || own.may_be_paid();
                entry.status = own_status.filter(is_own).unwrap_or(status);
            }
        }
        Ok(())
    };
    (stream::iter(entries.iter_mut().zip(iter_instruction_ids(messages))).map(check_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

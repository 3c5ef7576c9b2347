//! Lets the rerun of a CSV file finish although some of its rows would be refused today, as after a change
//! of a BIC, in another time zone, or on a machine without one payer's key.

use anyhow::Result;
use vatrena_client::ReadError;
use vatrena_payment_file::{MAX_LISTED_PROBLEMS, ReasonCode, Refusal};

use super::identity::Reservation;
use super::lookups::find_by_id;
use super::payment::{Entry, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan};
use crate::session::Session;

/// Replaces each refusal by the row's earlier outcome. Returns `false` if a row stays refused.
///
/// Without `has_identities`, a row cannot be told from an equal payment of another file. Such a row is
/// left as not sent, and the caller must refuse the file.
pub async fn resolve_rows(
    session: &Session,
    plan: &mut Plan,
    reservation: Option<&Reservation<'_>>,
    has_identities: bool,
) -> Result<bool> {
    if let Some(reservation) = reservation.filter(|reservation| reservation.binds_rows()) {
        match reservation.reserve_batch_id(session, plan, true).await {
            Ok(true) => {}
            Err(error) if error.is::<ReadError>() => return Err(error),
            Ok(false) | Err(_) => return Ok(false),
        }
        // These rows cannot be corrected under their batch id. The ledger answers each with its first outcome,
        // or rejects it for good, so that it can be sent in another batch.
        for entry in &mut plan.entries {
            if matches!(&entry.status, Status::Refused(refusals) if refusals.iter().all(concerns_agent))
            {
                entry.status = Status::NotSent;
            }
        }
    }
    let is_refused = |entry: &&mut Entry| matches!(entry.status, Status::Refused(_));
    let mut entries = Vec::from_iter(plan.entries.iter_mut().filter(is_refused));
    let mut unresolved_count = 0;
    for chunk in entries.chunks_mut(MAX_READS_IN_FLIGHT) {
        find_by_id(session, chunk.iter_mut().map(|entry| &mut **entry)).await?;
        for entry in chunk.iter_mut() {
            if !has_identities
                && entry.unresolved_transfer.is_none()
                && !entry.status.is_final()
                && entry.status.may_be_paid()
            {
                entry.status = Status::NotSent;
            }
        }
        unresolved_count += (chunk.iter())
            .filter(|entry| !entry.status.is_final() && !entry.is_unsent())
            .count();
        // The error does not list the remaining rows.
        if unresolved_count >= MAX_LISTED_PROBLEMS {
            break;
        }
    }
    Ok(unresolved_count == 0)
}

/// Removes the errors of each row whose sequence is used, which no correction can make payable. The caller
/// must refuse the file. Without `has_distinct_ids`, a duplicate repeats another row, and keeps that error.
pub fn clear_used_sequence_errors(plan: &mut Plan, has_distinct_ids: bool) {
    for entry in &mut plan.entries {
        if let Some(payment) = &entry.payment
            && let Some(sequence) = payment.sequence
            && (plan.payers[&payment.payer].used_sequences).contains_sequence(sequence)
            && (has_distinct_ids || matches!(entry.status, Status::Refused(_)))
        {
            entry.status = Status::NotSent;
        }
    }
}

/// Removes the format errors, which concern ids, of each CSV row that another error keeps from being looked up.
/// An earlier version may have paid it under those ids, so they are reported once that error is corrected.
pub fn defer_id_errors(entries: &mut [Entry]) {
    let is_reported = |refusal: &Refusal| refusal.code != ReasonCode::InvalidFormat;
    for entry in entries.iter_mut().filter(|entry| entry.payment.is_none()) {
        if let Status::Refused(refusals) = &mut entry.status
            && refusals.iter().any(is_reported)
        {
            *refusals = std::mem::take(refusals)
                .into_iter()
                .filter(is_reported)
                .collect();
        }
    }
}

fn concerns_agent(refusal: &Refusal) -> bool {
    matches!(
        refusal.code,
        ReasonCode::DebtorBankNotRegistered
            | ReasonCode::CreditorBankNotRegistered
            | ReasonCode::IncorrectBankIdentifier
    )
}

//! Keeps a transfer from being paid both with a UUID as its `payment_id` and with that UUID as its UETR.
//!
//! The two are different claims. So such a row first reserves the UETR, and the ledger executes either that
//! reservation or a payment with the UETR.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_types::{PaymentId, Uetr};

use super::identity::convert_reservation;
use super::lookups::{IdUse, create_withheld_status, find_use, look_up_payment};
use super::payment::{Entry, Payment, Status};
use super::plan::{Plan, get_payer_key};
use super::send::{LOOKUP_PERMITS, MAX_PAYMENTS_IN_FLIGHT};
use crate::added_ids::parse_original_id;
use crate::session::Session;

/// Returns the reference of `payment` and the UETR that it spells, unless that is the payment's own.
fn parse_uuid_reference(payment: &Payment) -> Option<(PaymentId, PaymentId)> {
    // A `TxId` is too short for the hyphens, and often is its transaction's UETR without them.
    let reference = (payment.details.reference.as_ref()).filter(|id| id.as_str().contains('-'))?;
    let uetr = Uetr::parse_input(reference.as_str()).ok()?;
    (payment.details.uetr != Some(uetr)).then(|| {
        (
            PaymentId::Reference(reference.clone()),
            PaymentId::Uetr(uetr),
        )
    })
}

/// Returns the use of `uetr`, or else of its marker, if it belongs to another version of `payment`. With
/// `key`, the payment reserves the first of them that is unused.
async fn find_other_version(
    session: &Session,
    payment: &Payment,
    (reference, uetr): (PaymentId, PaymentId),
    key: Option<&SigningKey>,
) -> Result<Option<IdUse>> {
    let instruction = payment.get_instruction();
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    let marker = PaymentId::Reference(instruction.derive_marker(&uetr));
    let is_own = |used: &IdUse| {
        parse_original_id(&used.receipt.transaction).as_ref() == Some(&reference)
            && instruction.matches_reservation(&used.receipt.transaction)
    };
    for id in [uetr, marker] {
        let mut used = None;
        // A reservation would hide a use that has lapsed.
        if key.is_none() || forgets_ids {
            let _permit = LOOKUP_PERMITS.acquire().await?;
            used = find_use(session, &payment.details, id.clone()).await?;
        }
        let is_free = |used: &IdUse| used.is_lapsed && !used.may_be_version(instruction);
        if let Some(key) = key.filter(|_| used.as_ref().is_none_or(is_free)) {
            let resolution = session.submit_added_id(instruction, &id, &reference, false, key);
            used = convert_reservation(resolution.await?, "UETR")?.map(|receipt| IdUse {
                receipt,
                is_lapsed: false,
                may_hide_use: false,
            });
        }
        match used.filter(|used| !is_own(used)) {
            Some(used) if used.may_be_version(instruction) => return Ok(Some(used)),
            Some(_) => {}
            None => break,
        }
    }
    Ok(None)
}

/// Reserves the UETR of each unsent row whose reference is a UUID, or withholds the row. A dry run only looks.
pub async fn reserve_uuid_references(
    session: &Session,
    plan: &mut Plan,
    is_dry_run: bool,
) -> Result<()> {
    let payers = &plan.payers;
    let check_entry = async |entry: &mut Entry| {
        let Some(payment) = entry.payment.as_ref().filter(|_| entry.is_unsent()) else {
            return Ok(());
        };
        let key = (get_payer_key(payers, payment.payer).ok()).filter(|_| !is_dry_run);
        if let Some(ids) = parse_uuid_reference(payment)
            && let Some(used) = find_other_version(session, payment, ids, key).await?
        {
            let _permit = LOOKUP_PERMITS.acquire().await?;
            // The row may have an outcome of its own.
            let is_own = |own: &Status| own.is_final() || own.may_be_paid();
            let own_status = look_up_payment(session, payment).await?.filter(is_own);
            let subject = "an equal payment has its payment_id as a UETR, and may be this one";
            entry.status = own_status.unwrap_or_else(|| {
                create_withheld_status(&session.genesis, payment, &used, subject)
            });
        }
        Ok(())
    };
    let entries = (plan.entries.iter_mut()).filter(|entry| {
        entry
            .payment
            .as_ref()
            .and_then(parse_uuid_reference)
            .is_some()
    });
    (stream::iter(entries).map(check_entry))
        .buffer_unordered(MAX_PAYMENTS_IN_FLIGHT)
        .try_collect()
        .await
}

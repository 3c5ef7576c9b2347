//! Keeps a transaction from being paid both with and without its `UETR` and `TxId`.
//!
//! Without those, it claims its `InstrId`. With them it cannot, since senders repeat an `InstrId`. So
//! every transaction first reserves its `InstrId`, within its `EndToEndId`, for one of the two kinds, and
//! only that kind is sent. The ledger executes the first reservation alone, so no read decides this.
//!
//! Every customer of a member can make that reservation. So one for transactions with only an `InstrId`
//! binds only its own payer, and any other payer goes on to a reservation of its own.
//!
//! An edit may also change the `EndToEndId` or the payer. So a second reservation, which binds every payer,
//! has the `InstrId` within the payee and the amount.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{INSTRUCTION_ID_ATTRIBUTE, Message, TransferIds};
use vatrena_types::{
    AccountId, Claim, Day, Operation, Outcome, PaymentDetails, PaymentId, Reference,
    ValidatorIndex, encode,
};

use super::RunOptions;
use super::identity::{derive_reference, submit_reservation};
use super::lookups::look_up_payment;
use super::payment::{Duplication, Entry, FirstOutcome, Payment, Status, get_attribute};
use super::plan::{MAX_READS_IN_FLIGHT, Plan};
use super::send::MAX_PAYMENTS_IN_FLIGHT;
use crate::session::{Instruction, Session};

/// The remittances of the two kinds of reservation. They are stored on the ledger.
const SOLE_ID_KIND: &[u8] = b"transactions with only an InstrId";
const OTHER_ID_KIND: &[u8] = b"transactions with a UETR or a TxId";

/// Within what an `InstrId` is reserved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ReservationScope {
    EndToEndId,
    Transfer,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct ReservationKey {
    scope: ReservationScope,
    payer: AccountId,
    member: ValidatorIndex,
    reference: Reference,
    business_date: Option<Day>,
}

/// What the ledger has for a [`ReservationKey`].
#[derive(Clone, Copy)]
struct ReservationState {
    /// Whether the reservation that binds the payer is of [`SOLE_ID_KIND`]; `None` if there is none.
    is_sole_id: Option<bool>,
    /// Whether another payer has one of [`SOLE_ID_KIND`].
    has_other_payer: bool,
}

/// Reserves the `InstrId` of each row that will be sent or has settled, and sets the status of each row
/// whose `InstrId` is reserved for the other kind. For a refused row, and in a dry run, it only looks.
pub async fn reserve_instruction_ids(
    session: &Arc<Session>,
    plan: &mut Plan,
    messages: &[Message],
    options: RunOptions<'_>,
) -> Result<()> {
    // One after the other, so that two concurrent runs do not each obtain one reservation.
    for scope in [ReservationScope::EndToEndId, ReservationScope::Transfer] {
        reserve_in_scope(session, plan, messages, scope, options).await?;
    }
    Ok(())
}

async fn reserve_in_scope(
    session: &Arc<Session>,
    plan: &mut Plan,
    messages: &[Message],
    scope: ReservationScope,
    options: RunOptions<'_>,
) -> Result<()> {
    let iter_ids = || messages.iter().flat_map(|message| &message.transfers);
    let (mut reservations, mut lookups) = (HashMap::new(), HashMap::new());
    for (entry, ids) in plan.entries.iter().zip(iter_ids()) {
        if let Some((payment, _, key)) = derive_key(session, entry, ids, scope) {
            // The `InstrId` of a settled row may have been added since its payment.
            let is_reserving = !options.is_dry_run && !matches!(entry.status, Status::Refused(_));
            match &plan.payers[&payment.payer].key {
                Ok(secret_key) if is_reserving => {
                    let request = (has_sole_id(&payment.details), secret_key);
                    reservations.entry(key).or_insert(Some(request))
                }
                _ if entry.status.is_final() => continue,
                _ => lookups.entry(key).or_insert(None),
            };
        }
    }
    let mut states = HashMap::new();
    for (requests, concurrency) in [
        (reservations, MAX_PAYMENTS_IN_FLIGHT),
        (lookups, MAX_READS_IN_FLIGHT),
    ] {
        let resolve_key = async |(key, request): (ReservationKey, Option<(bool, &SigningKey)>)| {
            let request = request.map(|(is_sole_id, secret_key)| (is_sole_id, secret_key.clone()));
            tokio::spawn(resolve_reservation(session.clone(), key, request)).await?
        };
        let mut results = (stream::iter(requests).map(resolve_key)).buffer_unordered(concurrency);
        while let Some((key, state)) = results.try_next().await? {
            states.insert(key, state);
        }
    }

    let update_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        if !entry.status.is_final()
            && let Some((payment, instruction_id, key)) = derive_key(session, entry, ids, scope)
            && let Some(status) =
                find_status(session, payment, instruction_id, states[&key], options).await?
        {
            entry.status = status;
        }
        Ok(())
    };
    (stream::iter(plan.entries.iter_mut().zip(iter_ids())).map(update_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns whether the `InstrId` is the only id of a transaction.
pub fn has_sole_id(details: &PaymentDetails) -> bool {
    get_attribute(details, INSTRUCTION_ID_ATTRIBUTE).is_some()
}

fn create_claim(member: ValidatorIndex, reference: Reference) -> Claim {
    let id = PaymentId::Reference(reference);
    Claim::Payment { member, id }
}

/// Returns the payment, the `InstrId` and the reservation of a row that needs one.
fn derive_key<'a>(
    session: &Session,
    entry: &'a Entry,
    ids: &TransferIds,
    scope: ReservationScope,
) -> Option<(&'a Payment, Reference, ReservationKey)> {
    let (
        Some(payment),
        Status::NotSent
        | Status::Refused(_)
        | Status::Final {
            outcome: Outcome::Settled,
            ..
        },
    ) = (&entry.payment, &entry.status)
    else {
        return None;
    };
    let (details, instruction_id) = (&payment.details, ids.parse_instruction_id()?);
    // A TxId that equals the InstrId claims it.
    if !has_sole_id(details) && details.reference.as_ref() == Some(&instruction_id) {
        return None;
    }
    let reference = match scope {
        ReservationScope::EndToEndId => derive_reference(
            "instrid",
            &encode(&(&instruction_id, &details.end_to_end_id)),
        ),
        ReservationScope::Transfer => {
            let operation = payment.get_instruction().operation;
            derive_reference("instrid-transfer", &encode(&(&instruction_id, operation)))
        }
    };
    let key = ReservationKey {
        scope,
        payer: payment.payer,
        member: details.member,
        reference,
        business_date: session.get_business_date(details),
    };
    Some((payment, instruction_id, key))
}

/// Finds the reservation that binds the payer of `key`. If there is none, it makes the one of `request`,
/// which has whether that is of [`SOLE_ID_KIND`], and the payer's key.
async fn resolve_reservation(
    session: Arc<Session>,
    key: ReservationKey,
    request: Option<(bool, SigningKey)>,
) -> Result<(ReservationKey, ReservationState)> {
    let (mut reference, mut has_other_payer) = (key.reference.clone(), false);
    let is_sole_id = loop {
        let details = PaymentDetails {
            member: key.member,
            reference: Some(reference.clone()),
            business_date: key.business_date,
            ..PaymentDetails::default()
        };
        let first = match &request {
            Some((is_sole_id, secret_key)) => {
                let instruction = Instruction {
                    payer: key.payer,
                    operation: Operation::ReserveId,
                    details: Some(&details),
                    remittance: if *is_sole_id {
                        SOLE_ID_KIND
                    } else {
                        OTHER_ID_KIND
                    },
                };
                submit_reservation(&session, instruction, 0, secret_key, "InstrId").await?
            }
            None => {
                let claim = create_claim(key.member, reference.clone());
                session.find_settlement(claim, &details).await?
            }
        };
        let Some(first) = first.map(|receipt| receipt.transaction) else {
            break request.map(|(is_sole_id, _)| is_sole_id);
        };
        let is_sole_id = first.get_remittance() == SOLE_ID_KIND;
        if !is_sole_id
            || key.scope == ReservationScope::Transfer
            || first.get_body().payer == key.payer
        {
            break Some(is_sole_id);
        }
        has_other_payer = true;
        reference = derive_reference("instrid-payer", &encode(&(reference, key.payer)));
    };
    Ok((
        key,
        ReservationState {
            is_sole_id,
            has_other_payer,
        },
    ))
}

/// Returns the status of `payment` if a transaction of the other kind has settled or can settle.
async fn find_status(
    session: &Session,
    payment: &Payment,
    instruction_id: Reference,
    state: ReservationState,
    options: RunOptions<'_>,
) -> Result<Option<Status>> {
    let own = &payment.details;
    let is_other_kind = state.is_sole_id == Some(!has_sole_id(own));
    if !is_other_kind && (has_sole_id(own) || !state.has_other_payer) {
        return Ok(None);
    }
    let own_status =
        look_up_payment(session, payment.clone(), options.is_unpaid_before_upgrade).await?;
    if (own_status.as_ref())
        .is_some_and(|status| status.is_final() || status.get_original_id().is_some())
    {
        return Ok(own_status);
    }
    let claim = create_claim(own.member, instruction_id);
    if !has_sole_id(own)
        && let Some(receipt) = session.find_settlement(claim, own).await?
    {
        let (first, payer) = (
            FirstOutcome::from_receipt(&receipt),
            receipt.transaction.get_body().payer,
        );
        // A payer whose key is elsewhere belongs to another sender, whose `InstrId`s are its own.
        let has_same_sender_ids = (payer == payment.payer
            || session.keys.check_key_exists(payer).is_ok())
            && (first.transaction.get_details())
                .is_some_and(|other| other.end_to_end_id == own.end_to_end_id);
        let has_same_operation =
            first.transaction.get_body().operation == payment.get_instruction().operation;
        let is_paid =
            first.outcome == Outcome::Settled && (has_same_sender_ids || has_same_operation);
        return Ok(
            is_paid.then(|| payment.classify_substitute(&session.genesis, &first, "InstrId"))
        );
    }
    let other_ids = if has_sole_id(own) { "with" } else { "without" };
    let description = format!(
        "a transaction {other_ids} a UETR or a TxId has its InstrId, and may be this \
         one; rerun that file to see its outcome or, if this one is new, give it another InstrId"
    );
    Ok(is_other_kind.then(|| Status::Duplicate(Duplication::Possible, description.into())))
}

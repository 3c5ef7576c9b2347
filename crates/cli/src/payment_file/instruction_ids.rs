//! Keeps a transaction from being paid both with and without its `UETR` and `TxId`.
//!
//! Without those, it claims its `InstrId`. With them it cannot, since senders repeat an `InstrId`. So
//! every transaction first reserves its `InstrId`, within its `EndToEndId`, for one of the two kinds, and
//! only that kind is sent. The ledger executes the first reservation alone, so no read decides this.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{
    INSTRUCTION_ID_ATTRIBUTE, Message, SETTLEMENT_DATE_ATTRIBUTE, TransferIds,
};
use vatrena_types::{
    Claim, Day, Operation, Outcome, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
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

/// The member, the reference and the business date of a reservation.
type ReservationKey = (ValidatorIndex, Reference, Option<Day>);

/// Reserves the `InstrId` of each row that will be sent, and sets the status of each row whose `InstrId`
/// is reserved for the other kind. For a refused row, and in a dry run, it only looks.
pub async fn reserve_instruction_ids(
    session: &Arc<Session>,
    plan: &mut Plan,
    messages: &[Message],
    options: RunOptions<'_>,
) -> Result<()> {
    let iter_ids = || messages.iter().flat_map(|message| &message.transfers);
    let (mut reservations, mut lookups) = (HashMap::new(), Vec::new());
    for (entry, ids) in plan.entries.iter().zip(iter_ids()) {
        if let Some((payment, _, key)) = derive_key(session, entry, ids) {
            match entry.is_unsent() && !options.is_dry_run {
                true => _ = reservations.entry(key).or_insert(payment),
                false => lookups.push(key),
            }
        }
    }
    let payers = &plan.payers;
    let reserve_key = async |(key, payment): (ReservationKey, &Payment)| {
        let secret_key = payers[&payment.payer].key.clone()?;
        tokio::spawn(reserve_id(session.clone(), key, payment, secret_key)).await?
    };
    let mut kinds: HashMap<_, _> = (stream::iter(reservations).map(reserve_key))
        .buffer_unordered(MAX_PAYMENTS_IN_FLIGHT)
        .try_collect()
        .await?;
    let look_up_key = async |key: ReservationKey| {
        let settled = (session.get_reader())
            .get_dated_settlement(create_claim(key.0, key.1.clone()), key.2)
            .await?;
        let remittance = (settled.as_ref()).map(|first| first.get_transaction().get_remittance());
        anyhow::Ok(remittance.map(|remittance| (key, remittance == SOLE_ID_KIND)))
    };
    let mut found_kinds =
        (stream::iter(lookups).map(look_up_key)).buffer_unordered(MAX_READS_IN_FLIGHT);
    while let Some(kind) = found_kinds.try_next().await? {
        kinds.extend(kind);
    }

    let update_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        if let Some((payment, instruction_id, key)) = derive_key(session, entry, ids)
            && kinds.get(&key) == Some(&!has_sole_id(&payment.details))
            && let Some(status) = find_status(session, payment, instruction_id, options).await?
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

fn has_sole_id(details: &PaymentDetails) -> bool {
    get_attribute(details, INSTRUCTION_ID_ATTRIBUTE).is_some()
}

fn create_claim(member: ValidatorIndex, reference: Reference) -> Claim {
    let id = PaymentId::Reference(reference);
    Claim::Payment { member, id }
}

/// Returns the payment, the `InstrId` and the reservation of a row that has no outcome and needs one.
fn derive_key<'a>(
    session: &Session,
    entry: &'a Entry,
    ids: &TransferIds,
) -> Option<(&'a Payment, Reference, ReservationKey)> {
    let (Some(payment), Status::NotSent | Status::Refused(_)) = (&entry.payment, &entry.status)
    else {
        return None;
    };
    let (details, instruction_id) = (&payment.details, ids.parse_instruction_id()?);
    // A TxId that equals the InstrId claims it.
    if !has_sole_id(details) && details.reference.as_ref() == Some(&instruction_id) {
        return None;
    }
    let content = encode(&(&instruction_id, &details.end_to_end_id));
    let key = (
        details.member,
        derive_reference("instrid", &content),
        session.get_business_date(details),
    );
    Some((payment, instruction_id, key))
}

/// Reserves `key` for the kind of `payment`. The result is whether it is reserved for [`SOLE_ID_KIND`].
fn reserve_id(
    session: Arc<Session>,
    key: ReservationKey,
    payment: &Payment,
    secret_key: SigningKey,
) -> impl Future<Output = Result<(ReservationKey, bool)>> + use<> {
    let (payer, is_sole_id) = (payment.payer, has_sole_id(&payment.details));
    let attributes = payment.details.attributes.iter();
    let details = PaymentDetails {
        member: key.0,
        reference: Some(key.1.clone()),
        // The business date derives from it.
        attributes: (attributes.filter(|(name, _)| name == SETTLEMENT_DATE_ATTRIBUTE))
            .cloned()
            .collect(),
        ..PaymentDetails::default()
    };
    async move {
        let instruction = Instruction {
            payer,
            operation: Operation::ReserveId,
            details: Some(&details),
            remittance: if is_sole_id {
                SOLE_ID_KIND
            } else {
                OTHER_ID_KIND
            },
        };
        let first = submit_reservation(&session, instruction, &secret_key, "InstrId").await?;
        let remittance = (first.as_ref()).map(|receipt| receipt.transaction.get_remittance());
        Ok((
            key,
            remittance.unwrap_or(instruction.remittance) == SOLE_ID_KIND,
        ))
    }
}

/// Returns the status of `payment`, whose `InstrId` is reserved for the other kind, or `None` if no
/// payment of that kind can settle.
async fn find_status(
    session: &Session,
    payment: &Payment,
    instruction_id: Reference,
    options: RunOptions<'_>,
) -> Result<Option<Status>> {
    let own_status =
        look_up_payment(session, payment.clone(), options.is_unpaid_before_upgrade).await?;
    if own_status.as_ref().is_some_and(Status::is_final) {
        return Ok(own_status);
    }
    let own = &payment.details;
    let claim = create_claim(own.member, instruction_id);
    if !has_sole_id(own)
        && let Some(settled) = session.find_settlement(claim, own).await?
    {
        let first = FirstOutcome::from_receipt(&settled.receipt);
        let is_paid = first.outcome == Outcome::Settled
            && (first.transaction.get_details())
                .is_some_and(|other| other.end_to_end_id == own.end_to_end_id);
        return Ok(
            is_paid.then(|| payment.classify_substitute(&session.genesis, &first, "InstrId"))
        );
    }
    let other_ids = if has_sole_id(own) { "with" } else { "without" };
    let description = format!(
        "a transaction {other_ids} a UETR or a TxId has its InstrId and EndToEndId, and may be this \
         one; rerun that file to see its outcome or, if this one is new, give it another InstrId"
    );
    Ok(Some(Status::Duplicate(
        Duplication::Possible,
        description.into(),
    )))
}

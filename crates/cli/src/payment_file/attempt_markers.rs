//! Records on the ledger that a pacs.008 transaction may be in flight.
//!
//! A delayed attempt leaves its ids unused, so their absence does not show that a refused version will never
//! settle. No attempt is sent before each of its ids has a marker that names all of them. Attempts with one id
//! and different other ids or dates take consecutive markers. So the markers list every attempt with an id.

use anyhow::Result;
use futures_util::future::try_join_all;
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{
    Claim, Operation, Outcome, PaymentDetails, PaymentId, Reference, Transaction, ValidatorIndex,
    encode,
};

use super::identity::{convert_reservation, derive_reference};
use super::payment::Payment;
use crate::added_ids::{format_id_attribute, iter_named_ids};
use crate::session::{Instruction, Resolution, Session};
use crate::uuid_aliases::parse_uuid;

/// The remittance of a marker. It is stored on the ledger.
const ATTEMPT_KIND: &[u8] = b"an id of a transaction that is about to be sent";
/// Further attempts with an id get no marker, so an id with this many always counts as pending.
const MAX_MARKER_COUNT: u32 = 32;

/// Returns the one form that a UUID has in every field and spelling, or else `id`.
fn normalize_id(id: &PaymentId) -> PaymentId {
    parse_uuid(id).map_or_else(|| id.clone(), PaymentId::Uetr)
}

fn derive_marker(id: &PaymentId, index: u32) -> Reference {
    match index {
        0 => derive_reference("attempt", &encode(&normalize_id(id))),
        _ => derive_reference("attempt-next", &encode(&(normalize_id(id), index))),
    }
}

/// Returns once each id of `payment` has a marker that names its ids and has its business date.
pub async fn mark_attempt(session: &Session, payment: &Payment, key: &SigningKey) -> Result<()> {
    let own = &payment.details;
    let mark_id = async |id: PaymentId| {
        let mut details = PaymentDetails {
            member: own.member,
            attributes: Vec::from_iter(own.iter_ids().map(|id| format_id_attribute(&id))),
            business_date: session.get_business_date(own),
            ..PaymentDetails::default()
        };
        for index in 0..MAX_MARKER_COUNT {
            details.reference = Some(derive_marker(&id, index));
            let instruction = Instruction {
                payer: payment.payer,
                operation: Operation::ReserveId,
                details: Some(&details),
                remittance: ATTEMPT_KIND,
            };
            let first = match session.submit_instruction(instruction, 0, key).await? {
                Resolution::IdUsed => continue,
                resolution => convert_reservation(resolution, "marker of an attempt")?,
            };
            if first.is_none_or(|first| first.transaction.get_details() == Some(&details)) {
                break;
            }
        }
        anyhow::Ok(())
    };
    try_join_all(own.iter_ids().map(mark_id)).await.map(drop)
}

/// Returns whether a marked attempt with `id` may still settle, or has settled and satisfies `is_version`.
pub async fn has_valid_attempt(
    session: &Session,
    member: ValidatorIndex,
    id: &PaymentId,
    is_version: impl Fn(&Transaction) -> bool,
) -> Result<bool, ReadError> {
    let find_receipt = async |id| {
        let settled = (session.look_up_claim(Claim::Payment { member, id }, None)).await?;
        Ok::<_, ReadError>(settled.map(|settled| settled.receipt))
    };
    let retention = session.genesis.parameters.id_retention_days;
    let is_shared = |other: &PaymentId| normalize_id(other) == normalize_id(id);
    for index in 0..MAX_MARKER_COUNT {
        let Some(marker) = find_receipt(PaymentId::Reference(derive_marker(id, index))).await?
        else {
            return Ok(false);
        };
        let date = (marker.transaction.get_details()).and_then(|details| details.business_date);
        let mut attempt_ids = Vec::from_iter(iter_named_ids(&marker.transaction));
        // The shared id is read last, so that it shows an attempt that settles during the other reads.
        attempt_ids.sort_by_key(is_shared);
        let mut has_used_id = false;
        for attempt_id in attempt_ids {
            let Some(used) = find_receipt(attempt_id.clone()).await? else {
                continue;
            };
            if is_shared(&attempt_id)
                && used.proof.outcome == Outcome::Settled
                && is_version(&used.transaction)
            {
                return Ok(true);
            }
            let last_day =
                retention.compute_last_day(&used.transaction, used.proof.header.timestamp_ms);
            has_used_id |= retention.covers_date(last_day, date);
        }
        if !has_used_id {
            return Ok(true);
        }
    }
    Ok(true)
}

//! Records on the ledger that a pacs.008 transaction may be in flight.
//!
//! A delayed attempt leaves its ids unused, so their absence does not show that a refused version will never
//! settle. No attempt is sent before each of its ids has a marker. So the absence of the markers does show it.

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{
    Claim, Operation, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
};

use super::identity::{convert_reservation, derive_reference};
use super::instruction_ids::is_refused;
use super::payment::{Entry, Payment};
use super::plan::MAX_READS_IN_FLIGHT;
use crate::session::{Instruction, Resolution, Session};

/// The remittance of a marker. It is stored on the ledger.
const ATTEMPT_KIND: &[u8] = b"an id of a transaction that is about to be sent";

fn derive_marker(id: &PaymentId) -> Reference {
    derive_reference("attempt", &encode(id))
}

/// Returns once each id of `payment` has a marker that covers its business date.
pub async fn mark_attempt(session: &Session, payment: &Payment, key: &SigningKey) -> Result<()> {
    let mark_id = async |id: PaymentId| {
        let details = PaymentDetails {
            member: payment.details.member,
            reference: Some(derive_marker(&id)),
            business_date: session.get_business_date(&payment.details),
            ..PaymentDetails::default()
        };
        let instruction = Instruction {
            payer: payment.payer,
            operation: Operation::ReserveId,
            details: Some(&details),
            remittance: ATTEMPT_KIND,
        };
        match session.submit_instruction(instruction, 0, key).await? {
            Resolution::IdUsed => Ok(()),
            resolution => convert_reservation(resolution, "marker of an attempt").map(drop),
        }
    };
    let ids = payment.details.iter_ids();
    try_join_all(ids.map(mark_id)).await.map(drop)
}

/// Returns the index of each refused row that has an id with which an attempt may be valid, and that id.
///
/// Call it before the rows' outcomes are looked up, so that one of the two sees an attempt that settles meanwhile.
pub async fn find_pending_ids(
    session: &Session,
    entries: &[Entry],
) -> Result<Vec<(usize, PaymentId)>, ReadError> {
    let check_entry = async |(index, entry): (usize, &Entry)| {
        let (details, members) = match (&entry.payment, &entry.unresolved_transfer) {
            (Some(payment), _) => (
                Some(&payment.details),
                std::slice::from_ref(&payment.details.member),
            ),
            (_, Some(unresolved)) => (
                unresolved.transfer.details.as_ref(),
                &unresolved.members[..],
            ),
            _ => return Ok(None),
        };
        for id in details.iter().flat_map(|details| details.iter_ids()) {
            // The lookup of its outcome withholds a row whose member is unreadable.
            for &member in (members.iter()).filter(|&&member| session.can_read_ids(member)) {
                match is_id_pending(session, member, &id).await {
                    Ok(false) => {}
                    Err(error) if !error.is_access_denied() => return Err(error),
                    Ok(true) | Err(_) => return Ok(Some((index, id))),
                }
            }
        }
        Ok(None)
    };
    let refused_rows = (entries.iter().enumerate()).filter(|(_, entry)| is_refused(entry));
    (stream::iter(refused_rows).map(check_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_filter_map(async |pending| Ok(pending))
        .try_collect()
        .await
}

async fn is_id_pending(
    session: &Session,
    member: ValidatorIndex,
    id: &PaymentId,
) -> Result<bool, ReadError> {
    let find_height = async |id| {
        let settled = (session.look_up_claim(Claim::Payment { member, id }, None)).await?;
        Ok::<_, ReadError>(settled.map(|settled| settled.receipt.proof.header.height))
    };
    let Some(marker_height) = find_height(PaymentId::Reference(derive_marker(id))).await? else {
        return Ok(false);
    };
    // A use before the marker may have lapsed for the attempt's date.
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    Ok((find_height(id.clone()).await?).is_none_or(|height| forgets_ids && height < marker_height))
}

/// Withholds each row of `pending_ids` for which the lookups have found no outcome.
pub fn withhold_pending_rows(entries: &mut [Entry], pending_ids: Vec<(usize, PaymentId)>) {
    for (index, id) in pending_ids {
        if is_refused(&entries[index]) {
            entries[index].withhold_row(format!(
                "an earlier run may have sent {id}, and that attempt has no outcome; \
                 send the earlier or a corrected message under the same ids"
            ));
        }
    }
}

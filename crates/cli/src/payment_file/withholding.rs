//! Withholds the rows that may have been paid although none of their ids can show it.
//!
//! No rule here compares a row with a payment. Each names a circumstance in which unused ids prove nothing,
//! and what the sender can state to lift it.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_payment_file::Message;
use vatrena_types::{
    AccountId, Claim, Day, Operation, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
};

use super::identity::{convert_reservation, derive_reference};
use super::instruction_holders::has_sole_id;
use super::payment::{Entry, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan};
use crate::session::{Instruction, Resolution, Session};

/// A reservation that records a fact about a payer. Both fields are stored on the ledger.
#[derive(Clone, Copy)]
pub struct PayerMarker {
    pub reference_kind: &'static str,
    pub remittance: &'static [u8],
}

const BATCH_MARKER: PayerMarker = PayerMarker {
    reference_kind: "payer",
    remittance: b"a payer of rows without ids",
};

fn derive_marker(marker: PayerMarker, payer: AccountId) -> Reference {
    derive_reference(marker.reference_kind, &encode(&payer))
}

fn list_unsent_payers(entries: &[Entry]) -> HashMap<AccountId, ValidatorIndex> {
    let payments =
        (entries.iter().filter(|entry| entry.is_unsent())).flat_map(|entry| &entry.payment);
    (payments.map(|payment| (payment.payer, payment.details.member))).collect()
}

/// Records on the ledger, once for each payer of the unsent rows, that it pays rows without ids.
pub async fn mark_batch_payers(session: &Session, plan: &Plan) -> Result<()> {
    mark_payers(
        session,
        plan,
        list_unsent_payers(&plan.entries),
        BATCH_MARKER,
    )
    .await
}

/// Reserves `marker` for each of `payers`, at its member.
pub async fn mark_payers(
    session: &Session,
    plan: &Plan,
    payers: HashMap<AccountId, ValidatorIndex>,
    marker: PayerMarker,
) -> Result<()> {
    let mark_payer = async |(payer, member)| {
        let details = PaymentDetails {
            member,
            reference: Some(derive_marker(marker, payer)),
            ..PaymentDetails::default()
        };
        let instruction = Instruction {
            payer,
            operation: Operation::ReserveId,
            details: Some(&details),
            remittance: marker.remittance,
        };
        let key = plan.payers[&payer].key.as_ref().map_err(Clone::clone)?;
        match session.submit_instruction(instruction, 0, key).await? {
            // Whose reservation it is does not matter, so no receipt is needed.
            Resolution::IdUsed => Ok(()),
            resolution => convert_reservation(resolution, "payer's marker").map(drop),
        }
    };
    (stream::iter(payers).map(mark_payer))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns those of `payers` that have `marker`.
pub async fn find_marked_payers(
    session: &Session,
    payers: HashMap<AccountId, ValidatorIndex>,
    marker: PayerMarker,
) -> Result<HashSet<AccountId>, ReadError> {
    let find_marker = async |(payer, member)| {
        let id = PaymentId::Reference(derive_marker(marker, payer));
        // Without a business date, the marker is found for as long as any batch id that relied on it.
        let settled = (session.get_reader())
            .get_settlement_by_claim(Claim::Payment { member, id })
            .await?;
        Ok(settled.map(|_| payer))
    };
    (stream::iter(payers).map(find_marker))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_filter_map(async |payer| Ok(payer))
        .try_collect()
        .await
}

/// Withholds the unsent rows of each marked payer. It is for a CSV file with ids and without a batch id,
/// which shares nothing with its earlier version without ids.
pub async fn withhold_batch_payers(
    session: &Session,
    entries: &mut [Entry],
) -> Result<(), ReadError> {
    let marked_payers =
        find_marked_payers(session, list_unsent_payers(entries), BATCH_MARKER).await?;
    for entry in entries.iter_mut().filter(|entry| entry.is_unsent()) {
        if let Some(payer) = entry.payment.as_ref().map(|payment| payment.payer)
            && marked_payers.contains(&payer)
        {
            entry.withhold_row(format!(
                "{payer} has paid a file without ids, and this may be that file with ids added; \
                 pass that file's --batch-id or, if these payments are new, a new one"
            ));
        }
    }
    Ok(())
}

/// On a network that forgets ids, withholds each transaction whose earlier version may be forgotten.
pub fn withhold_forgettable_rows(session: &Session, entries: &mut [Entry], messages: &[Message]) {
    let Some(day_count) = session.genesis.parameters.id_retention_days.0 else {
        return;
    };
    let creation_days = messages.iter().flat_map(|message| {
        let created_at_ms =
            (message.created_at).map(|time| time.as_millisecond().max(0).unsigned_abs());
        std::iter::repeat_n(
            created_at_ms.map(Day::from_timestamp_ms),
            message.transfers.len(),
        )
    });
    for (entry, creation_day) in entries.iter_mut().zip(creation_days) {
        let is_unresolved = matches!(entry.status, Status::NotSent | Status::Refused(_));
        let Some(details) = entry.get_details_mut().filter(|_| is_unresolved) else {
            continue;
        };
        // A payment's ids are used for every date up to `day_count` days after its execution, which
        // follows the creation of its message.
        let is_redated = (creation_day.zip(session.get_business_date(details)))
            .is_some_and(|(creation_day, date)| date > creation_day.add_days(day_count));
        if has_sole_id(details) {
            entry.withhold_row(
                "the network forgets ids, so an InstrId cannot show whether this transaction was paid \
                 with a UETR or a TxId; send it with those"
                    .to_owned(),
            );
        } else if is_redated {
            entry.withhold_row(format!(
                "its date is more than {day_count} days after CreDtTm, so the network may have paid it \
                 under an earlier date and forgotten its ids; if `vatrena statement` shows that it did \
                 not, send it in a message with a current CreDtTm"
            ));
        }
    }
}

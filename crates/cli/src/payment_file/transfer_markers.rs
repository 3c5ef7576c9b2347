//! Remembers the ids of each paid or withheld row within its transfer, on a network that forgets ids.
//!
//! Any transfer can use a lapsed id again, and lookups return only the newest use. So an id cannot show which
//! transfers have had it. A marker is derived from one id, the payer, the payee and the amount, so only an
//! equal transfer can renew it. A row that would be sent or rejected is withheld if one of its markers is found.

use std::collections::HashSet;
use std::sync::OnceLock;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::Message;
use vatrena_types::{
    Claim, Operation, Outcome, PaymentDetails, PaymentId, Reference, Transaction, encode,
};

use super::identity::{convert_reservation, derive_reference};
use super::instruction_ids::is_refused;
use super::lookups::{find_use, look_up_payment};
use super::moved_ids::iter_instruction_ids;
use super::payment::{Entry, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::send::{LOOKUP_PERMITS, MAX_PAYMENTS_IN_FLIGHT};
use super::withholding::get_today;
use crate::added_ids::{AddedIds, format_id_attribute, iter_named_ids};
use crate::output::{format_timestamp, print_diagnostic};
use crate::session::{Instruction, Resolution, Session};
use crate::uuid_aliases::parse_uuid;

/// The remittances of the two kinds of marker, which names an id of the original. They are stored on the ledger.
pub const PAID_KIND: &[u8] = b"an id of a transfer that may be paid";
/// This kind does not withhold the original itself.
const PENDING_KIND: &[u8] = b"an id of a row that is withheld for an unsent one";

/// Returns the marker of `id` within `transfer`. A UUID has one marker in every field and spelling.
///
/// `docs/formats.md` specifies the encoding. `Display` of an id would depend on the compiler's Unicode tables.
pub fn derive_transfer_marker(transfer: Instruction, id: PaymentId) -> Reference {
    let id_text = match parse_uuid(&id).map_or(id, PaymentId::Uetr) {
        PaymentId::Uetr(uetr) => format!("UETR {uetr}"),
        PaymentId::Reference(reference) => {
            let escaped = reference.as_str().replace('\\', "\\\\");
            format!("reference \"{}\"", escaped.replace('"', "\\\""))
        }
    };
    let content = (id_text, transfer.payer, transfer.operation);
    derive_reference("id-transfer", &encode(&content))
}

/// Returns the markers of the UETR, the reference and the `InstrId` of `payment`.
fn list_markers(payment: &Payment, instruction_id: Option<Reference>) -> Vec<Reference> {
    let ids = (payment.details.iter_ids()).chain(instruction_id.map(PaymentId::Reference));
    let mut markers = Vec::new();
    for marker in ids.map(|id| derive_transfer_marker(payment.get_instruction(), id)) {
        if !markers.contains(&marker) {
            markers.push(marker);
        }
    }
    markers
}

/// Returns the ids that `payment` must reserve, if `marker` withholds it.
fn parse_marker(payment: Instruction, marker: &Transaction) -> Option<AddedIds> {
    let original_id = iter_named_ids(marker).next()?;
    if marker.get_remittance() == PENDING_KIND && payment.iter_ids().any(|id| id == original_id) {
        return None;
    }
    // The kind of the marker shows whether its original is unsent, whatever its age.
    Some(AddedIds {
        ids: payment.iter_ids().filter(|id| *id != original_id).collect(),
        original_id,
        is_lapsed: false,
    })
}

impl Session {
    /// Returns the ids that `payment`, which is from no file, must reserve if one of its markers is in force.
    pub(super) async fn find_marked_transfer(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<Option<AddedIds>> {
        if self.genesis.parameters.id_retention_days.is_unlimited() {
            return Ok(None);
        }
        for id in payment.iter_ids() {
            let marker = PaymentId::Reference(derive_transfer_marker(payment, id));
            if let Some(receipt) = self
                .find_id_state(payment, marker, key)
                .await?
                .into_receipt()
                && let Some(added_ids) = parse_marker(payment, &receipt.transaction)
            {
                return Ok(Some(added_ids));
            }
        }
        Ok(None)
    }
}

/// Returns the status of `payment` if one of its markers withholds it. With `has_cancellation`, only one of
/// [`PAID_KIND`] does.
pub async fn find_marker_status(
    session: &Session,
    payment: &Payment,
    instruction_id: Option<Reference>,
    has_cancellation: bool,
) -> Result<Option<Status>> {
    let member = payment.details.member;
    for marker in list_markers(payment, instruction_id) {
        let claim = Claim::Payment {
            member,
            id: PaymentId::Reference(marker),
        };
        if let Some(settled) = session.look_up_claim(claim, None).await?
            && (!has_cancellation || settled.get_transaction().get_remittance() == PAID_KIND)
            && let Some(added_ids) =
                parse_marker(payment.get_instruction(), settled.get_transaction())
        {
            let subject = format!(
                "an equal transfer with {} had one of its ids at {}, and may be this one",
                added_ids.original_id,
                format_timestamp(settled.receipt.proof.header.timestamp_ms)
            );
            return Ok(Some(Status::from_version(Some(added_ids), subject)));
        }
    }
    Ok(None)
}

/// Returns whether `status` results from a cancellation. That states no transfer, so it may be another payment's.
fn is_cancelled(status: &Status) -> bool {
    matches!(status, Status::Final { outcome, .. } if *outcome == Outcome::Expired)
}

/// Like [`is_cancelled`], and also true if only one id of two is cancelled.
fn has_cancelled_id(status: &Status) -> bool {
    match status {
        Status::Duplicate(_, cause) => cause.starts_with(Instruction::PARTIAL_CANCELLATION_PREFIX),
        status => is_cancelled(status),
    }
}

/// Withholds each row that has a marker, and either no outcome or that of a cancellation.
pub async fn withhold_marked_rows(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
) -> Result<()> {
    let check_entry = async |(entry, instruction_id): (&mut Entry, _)| {
        let Some(payment) = (entry.payment.as_ref()).filter(|payment| {
            (entry.is_unsent() || is_refused(entry) || has_cancelled_id(&entry.status))
                && session.can_read_ids(payment.details.member)
        }) else {
            return Ok(());
        };
        let has_cancellation = has_cancelled_id(&entry.status);
        if let Some(status) =
            find_marker_status(session, payment, instruction_id, has_cancellation).await?
        {
            // A concurrent run may have paid and marked the row since its ids were looked up.
            let own_status = look_up_payment(session, payment).await?;
            let is_own =
                |own: &Status| (own.is_final() || own.may_be_paid()) && !has_cancelled_id(own);
            entry.status = own_status.filter(is_own).unwrap_or(status);
        }
        Ok(())
    };
    (stream::iter(entries.iter_mut().zip(iter_instruction_ids(messages))).map(check_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns whether the original in `added_ids`, for which `payment` is withheld, is unsent.
///
/// A forgotten payment also leaves its id unused. But the version that it withheld has left a marker of
/// [`PAID_KIND`] among `markers`, which lookups find until that version's reservations have lapsed.
/// `cancelled_markers` are those of the file's cancelled rows, whose ids are used although they are unsent.
async fn is_original_unsent(
    session: &Session,
    payment: &Payment,
    markers: &[Reference],
    added_ids: &AddedIds,
    cancelled_markers: &HashSet<Reference>,
) -> Result<bool> {
    let _permit = LOOKUP_PERMITS.acquire().await?;
    let details = &payment.details;
    let original_marker =
        derive_transfer_marker(payment.get_instruction(), added_ids.original_id.clone());
    if added_ids.is_lapsed
        || !cancelled_markers.contains(&original_marker)
            && (find_use(session, details, added_ids.original_id.clone()).await?).is_some()
    {
        return Ok(false);
    }
    for marker in markers {
        let used = find_use(session, details, PaymentId::Reference(marker.clone())).await?;
        if used.is_some_and(|used| used.receipt.transaction.get_remittance() != PENDING_KIND) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reserves `markers` for `payment`, which has settled unless it is withheld for the original in `added_ids`.
async fn reserve_markers(
    session: &Session,
    payment: &Payment,
    markers: Vec<Reference>,
    added_ids: Option<&AddedIds>,
    cancelled_markers: &HashSet<Reference>,
    key: &SigningKey,
) -> Result<()> {
    let (own_id, mut remittance) = (payment.details.iter_ids().next(), PAID_KIND);
    let original_id = added_ids.map(|added| &added.original_id);
    if let Some(added_ids) = added_ids
        && is_original_unsent(session, payment, &markers, added_ids, cancelled_markers).await?
    {
        remittance = PENDING_KIND;
    }
    for marker in markers {
        let original_id = original_id.or(own_id.as_ref());
        reserve_marker(session, payment, marker, original_id, remittance, key).await?;
    }
    Ok(())
}

/// Reserves `marker`, which names `original_id`, under today's date and from the payer of `payment`.
pub async fn reserve_marker(
    session: &Session,
    payment: &Payment,
    marker: Reference,
    original_id: Option<&PaymentId>,
    remittance: &[u8],
    key: &SigningKey,
) -> Result<()> {
    let details = PaymentDetails {
        member: payment.details.member,
        reference: Some(marker),
        attributes: Vec::from_iter(original_id.map(format_id_attribute)),
        business_date: Some(get_today()),
        ..PaymentDetails::default()
    };
    let instruction = Instruction {
        payer: payment.payer,
        operation: Operation::ReserveId,
        details: Some(&details),
        remittance,
    };
    match session.submit_instruction(instruction, 0, key).await? {
        Resolution::IdUsed => Ok(()),
        resolution => convert_reservation(resolution, "marker of an id").map(drop),
    }
}

/// Reserves the markers of the settled rows, and of those that are withheld because of another. After a
/// failure, the remaining such rows are reported as unknown, so that the command is repeated.
pub async fn mark_paid_rows(session: &Session, plan: &mut Plan, messages: &[Message]) {
    let (payers, stop_cause) = (&plan.payers, OnceLock::new());
    let cancelled_markers: HashSet<_> = (plan.entries.iter())
        .filter(|entry| is_cancelled(&entry.status))
        .filter_map(|entry| entry.payment.as_ref())
        .flat_map(|payment| list_markers(payment, None))
        .collect();
    let mark_entry = async |(entry, instruction_id): (&mut Entry, _)| {
        let added_ids = entry
            .status
            .get_added_ids()
            .filter(|_| !entry.status.is_final());
        if entry.status.may_be_paid()
            && (entry.status.is_final() || added_ids.is_some())
            && let Some(payment) = entry
                .payment
                .as_ref()
                .filter(|payment| payment.sequence.is_none())
            && let Ok(key) = get_payer_key(payers, payment.payer)
        {
            if stop_cause.get().is_none() {
                let markers = list_markers(payment, instruction_id);
                match reserve_markers(
                    session,
                    payment,
                    markers,
                    added_ids,
                    &cancelled_markers,
                    key,
                )
                .await
                {
                    Ok(()) => return,
                    Err(error) => _ = stop_cause.set(format!("line {}: {error:#}", entry.line)),
                }
            }
            entry.status = Status::Unknown;
        }
    };
    let rows = plan.entries.iter_mut().zip(iter_instruction_ids(messages));
    (stream::iter(rows).for_each_concurrent(MAX_PAYMENTS_IN_FLIGHT, mark_entry)).await;
    if let Some(cause) = stop_cause.get() {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_markers_match_the_test_vectors() {
        let text = include_str!("../../../../test-vectors/transfer-markers.json");
        for vector in serde_json::from_str::<Vec<serde_json::Value>>(text).unwrap() {
            let get_field = |name: &str| vector[name].as_str().unwrap();
            let transfer = Instruction {
                payer: get_field("payer").parse().unwrap(),
                operation: Operation::Pay {
                    payee: get_field("payee").parse().unwrap(),
                    currency: get_field("currency").parse().unwrap(),
                    amount: vector["amount"].as_u64().unwrap(),
                },
                details: None,
                remittance: &[],
            };
            let id = match vector["uetr"].as_str() {
                Some(uetr) => PaymentId::Uetr(uetr.parse().unwrap()),
                None => PaymentId::Reference(get_field("reference").parse().unwrap()),
            };
            let marker = derive_transfer_marker(transfer, id);
            assert_eq!(marker.as_str(), get_field("marker"), "{vector}");
        }
    }
}

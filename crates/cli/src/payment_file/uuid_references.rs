//! Keeps a transfer from being paid under two [aliases](crate::uuid_aliases) of one UUID.
//!
//! Every row without an outcome looks up its aliases, whether it would be sent or rejected. A row that is sent
//! with a UUID as its reference or `InstrId` also reserves that UETR first. The ledger executes either the
//! reservation or a payment with the UETR, so that decides between concurrent runs.
//!
//! A payment claims its UETR after its `InstrId`. So must a reservation, or each of two versions could obtain one.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::Message;
use vatrena_types::{Operation, PaymentId, Reference};

use super::identity::convert_reservation;
use super::instruction_ids::is_refused;
use super::lookups::{IdUse, create_withheld_status, find_use, look_up_payment};
use super::moved_ids::iter_instruction_ids;
use super::payment::{Entry, Payment, Status};
use super::plan::{Plan, get_payer_key};
use super::send::{LOOKUP_PERMITS, MAX_PAYMENTS_IN_FLIGHT};
use super::transfer_markers::{PAID_KIND, derive_transfer_marker, reserve_marker};
use crate::added_ids::parse_original_id;
use crate::session::{Instruction, Resolution, Session};
use crate::uuid_aliases::{OwnIds, parse_uuid, parse_withholding_id};

/// Returns `payment` with the payer and the operation of the settled transfer that `used` is or names.
async fn find_settled_transfer<'a>(
    session: &Session,
    payment: &'a Payment,
    used: &IdUse,
) -> Result<Option<Instruction<'a>>> {
    let mut original = None;
    if let Some(id) = parse_original_id(&used.receipt.transaction) {
        let _permit = LOOKUP_PERMITS.acquire().await?;
        original = find_use(session, &payment.details, id).await?;
    }
    let receipt = &original.as_ref().unwrap_or(used).receipt;
    let body = receipt.transaction.get_body();
    let transfer = Instruction {
        payer: body.payer,
        operation: body.operation,
        ..payment.get_instruction()
    };
    let is_settled =
        matches!(body.operation, Operation::Pay { .. }) && used.may_be_version(transfer);
    Ok(is_settled.then_some(transfer))
}

/// Reserves the marker of `id` for the settled transfer that `used` is or names, before a claim by
/// `payment` hides `used` from lookups. Only a file of this version leaves [other markers](super::transfer_markers).
async fn mark_hidden_transfer(
    session: &Session,
    payment: &Payment,
    id: &PaymentId,
    used: &IdUse,
    key: &SigningKey,
) -> Result<()> {
    if let Some(transfer) = find_settled_transfer(session, payment, used).await? {
        let marker = PaymentId::Reference(transfer.derive_marker(id));
        match (session.submit_added_id_as(payment.payer, transfer, &marker, id, false, key)).await?
        {
            Resolution::IdUsed => {}
            resolution => _ = convert_reservation(resolution, "marker of a lapsed id")?,
        }
    }
    Ok(())
}

/// Reserves the [transfer marker](super::transfer_markers) of each lapsed id that `payment` will claim, unless it
/// exists. Unlike the marker of [`mark_hidden_transfer`], it withholds no other payer.
async fn mark_reused_ids(session: &Session, payment: &Payment, key: &SigningKey) -> Result<()> {
    let find_id_use = async |id| {
        let _permit = LOOKUP_PERMITS.acquire().await?;
        anyhow::Ok(find_use(session, &payment.details, id).await?)
    };
    for id in payment.details.iter_ids() {
        if let Some(used) = find_id_use(id.clone()).await?.filter(|used| used.is_lapsed)
            && let Some(transfer) = find_settled_transfer(session, payment, &used).await?
            && let marker = derive_transfer_marker(transfer, id.clone())
            && find_id_use(PaymentId::Reference(marker.clone()))
                .await?
                .is_none()
        {
            reserve_marker(session, payment, marker, Some(&id), PAID_KIND, key).await?;
        }
    }
    Ok(())
}

/// Returns the use of `alias`, or else of its marker, if it may belong to another version of `payment`. With
/// `key`, the payment reserves the first of them that is unused, provided that `alias` is a UETR.
pub async fn find_other_version(
    session: &Session,
    payment: &Payment,
    own_ids: &OwnIds,
    alias: PaymentId,
    key: Option<&SigningKey>,
) -> Result<Option<IdUse>> {
    let instruction = payment.get_instruction();
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    let marker = PaymentId::Reference(instruction.derive_marker(&alias));
    let reservation = own_ids.find_spelling(&alias).zip(key);
    for (id, is_marker) in [(alias.clone(), false), (marker, true)] {
        let mut used = None;
        // A reservation would hide a version whose use has lapsed.
        if reservation.is_none() || forgets_ids {
            let _permit = LOOKUP_PERMITS.acquire().await?;
            used = find_use(session, &payment.details, id.clone()).await?;
        }
        // The ledger would execute a payment with a lapsed UETR, so its marker alone does not exclude one.
        let is_reusable = !is_marker
            && (used.as_ref())
                .is_some_and(|used| used.is_lapsed && !used.may_be_version(instruction));
        if let Some((spelling, key)) = reservation.filter(|_| used.is_none() || is_reusable) {
            if let Some(used) = &used {
                mark_hidden_transfer(session, payment, &id, used, key).await?;
            }
            let resolution = session.submit_added_id(instruction, &id, spelling, false, key);
            used = convert_reservation(resolution.await?, "UETR")?.map(|receipt| IdUse {
                receipt,
                is_lapsed: false,
                may_hide_use: false,
            });
            // A version with an earlier date finds the UETR used, and contends only for the marker.
            if is_reusable && used.is_none() {
                continue;
            }
        }
        let Some(used) = used else { break };
        if own_ids.is_own_reservation(instruction, &used.receipt.transaction) && !used.is_lapsed {
            if let Some(id) = parse_withholding_id(&alias, &used.receipt.transaction) {
                let _permit = LOOKUP_PERMITS.acquire().await?;
                if (find_use(session, &payment.details, id).await?).is_some_and(|other| {
                    !other.is_lapsed && instruction.is_other_settlement(&other.receipt)
                }) {
                    return Ok(Some(used));
                }
            }
            break;
        }
        // All payers share a marker, so that of another may stand for a version that could not reserve it.
        if is_marker || used.may_be_version(instruction) {
            return Ok(Some(used));
        }
    }
    Ok(None)
}

/// When [`reserve_uuid_references`] runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UuidPhase {
    /// Every row looks up its aliases.
    BeforeInstructionIds,
    /// Each row that holds the reservations of its `InstrId` and its reference reserves its UETRs.
    AfterInstructionIds,
    /// Each [deferred](defer_rows) row reserves its UETRs.
    AfterOtherRows,
}

/// Defers each unsent row whose `InstrId` is the UETR of an unsent row with another transfer. Its reservation
/// would take that row's id. Afterwards, it finds the UETR used and reserves the marker instead.
pub fn defer_rows(entries: &mut [Entry], messages: &[Message]) {
    let parse_instruction_uuid = |id: Option<Reference>| parse_uuid(&PaymentId::Reference(id?));
    let uuids = iter_instruction_ids(messages).take(entries.len());
    let uuids: HashSet<_> = uuids.filter_map(parse_instruction_uuid).collect();
    let get_transfer = |payment: &Payment| (payment.payer, payment.payee, payment.amount);
    let payments =
        (entries.iter().filter(|entry| entry.is_unsent())).flat_map(|entry| &entry.payment);
    let transfers: HashMap<_, _> = payments
        .filter_map(|payment| {
            let uetr = payment.details.uetr.filter(|uetr| uuids.contains(uetr))?;
            Some((uetr, get_transfer(payment)))
        })
        .collect();
    for (entry, instruction_id) in entries.iter_mut().zip(iter_instruction_ids(messages)) {
        if let Some(payment) = &mut entry.payment
            && let Some(uuid) = parse_instruction_uuid(instruction_id)
        {
            payment.is_deferred =
                (transfers.get(&uuid)).is_some_and(|other| *other != get_transfer(payment));
        }
    }
}

/// Withholds each row without an outcome if an equal payment has one of its aliases, and reserves the UETRs of
/// the rows that will be sent. A dry run only looks.
pub async fn reserve_uuid_references(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
    phase: UuidPhase,
    is_dry_run: bool,
) -> Result<()> {
    let payers = &plan.payers;
    let check_entry = async |(entry, instruction_id): (&mut Entry, Option<_>)| {
        let Some(payment) = entry.payment.as_ref().filter(|payment| {
            entry.is_unsent() || is_refused(entry) && session.can_read_ids(payment.details.member)
        }) else {
            return Ok(());
        };
        let reservation_phase = match payment.is_deferred {
            false => UuidPhase::AfterInstructionIds,
            true => UuidPhase::AfterOtherRows,
        };
        let key = (get_payer_key(payers, payment.payer).ok())
            .filter(|_| entry.is_unsent() && !is_dry_run && phase == reservation_phase);
        let own_ids = OwnIds::from_payment(payment.get_instruction(), instruction_id);
        let mut aliases = own_ids.list_aliases();
        if phase != UuidPhase::BeforeInstructionIds {
            aliases.retain(|alias| key.is_some() && matches!(alias, PaymentId::Uetr(_)));
        }
        aliases.sort_by_key(|alias| matches!(alias, PaymentId::Uetr(_)));
        for alias in aliases {
            if let Some(used) = find_other_version(session, payment, &own_ids, alias, key).await? {
                let _permit = LOOKUP_PERMITS.acquire().await?;
                // The row may have an outcome of its own.
                let is_own = |own: &Status| own.is_final() || own.may_be_paid();
                let own_status = look_up_payment(session, payment).await?.filter(is_own);
                let subject = "an equal payment has one of its UUIDs in another field or spelling, \
                    and may be this one";
                entry.status = own_status.unwrap_or_else(|| {
                    create_withheld_status(&session.genesis, payment, &used, subject)
                });
                return Ok(());
            }
        }
        if let Some(key) = key
            && !session.genesis.parameters.id_retention_days.is_unlimited()
        {
            mark_reused_ids(session, payment, key).await?;
        }
        Ok(())
    };
    (stream::iter(plan.entries.iter_mut().zip(iter_instruction_ids(messages))).map(check_entry))
        .buffer_unordered(MAX_PAYMENTS_IN_FLIGHT)
        .try_collect()
        .await
}

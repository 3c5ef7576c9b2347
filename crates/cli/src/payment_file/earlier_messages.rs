//! Recognizes a pacs.008 transaction that version 0.1.0 has paid under another `MsgId`.
//!
//! That version recorded neither the `UETR` nor the `TxId`, only the accounts, the amount and a
//! remittance that starts with the `EndToEndId`. An equal transaction may therefore be the same
//! payment or the next of a series. Their dates decide, and a doubt is reported as a duplicate.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use jiff::{Timestamp, tz::Offset};
use vatrena_payment_file::Message;
use vatrena_types::Outcome;

use super::earlier_batches::hash_transfer;
use super::first_outcomes::{find_by_id, visit_outcomes};
use super::payment::{Entry, Status};
use super::plan::Plan;
use crate::client_state::GENERATED_SEQUENCES;
use crate::session::Session;

/// A transaction that is sent again may get a later settlement date. Its `EndToEndId` identifies it
/// for this long, which is less than the period of a monthly order that keeps its id.
const END_TO_END_ID_LIFETIME_MS: u64 = 27 * 24 * 3_600_000;
/// A date starts first in this time zone.
const EARLIEST_ZONE: Offset = Offset::constant(14);

/// Marks each unsent row as a duplicate if a payment without ids may be that row's.
pub async fn mark_resent_rows(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
) -> Result<()> {
    let transfers = (messages.iter())
        .flat_map(|message| (message.transfers.iter()).map(move |transfer| (message, transfer)));
    // For each content: the rows' indexes, each with the earliest time at which it can have been paid.
    let mut rows: HashMap<_, Vec<_>> = HashMap::new();
    let (mut payers, mut matched_sequences) = (BTreeSet::new(), HashSet::new());
    for (index, (entry, (message, transfer))) in plan.entries.iter().zip(transfers).enumerate() {
        let Some(payment) = &entry.payment else {
            continue;
        };
        matched_sequences.extend(payment.sequence.map(|sequence| (sequence, payment.payer)));
        if entry.status != Status::NotSent {
            continue;
        }
        let due_at = (transfer.settlement_date)
            .and_then(|date| EARLIEST_ZONE.to_timestamp(date.into()).ok())
            .or(message.created_at)
            .unwrap_or_else(Timestamp::now);
        let mut earliest_ms = u64::try_from(due_at.as_millisecond()).unwrap_or(0);
        if !payment.details.end_to_end_id.is_empty() {
            earliest_ms = earliest_ms.saturating_sub(END_TO_END_ID_LIFETIME_MS);
        }
        let instruction = payment.get_instruction();
        let digest = hash_transfer(payment.payer, instruction.operation, instruction.remittance);
        rows.entry(digest).or_default().push((index, earliest_ms));
        payers.insert(payment.payer);
    }
    let Some(start_ms) = rows.values().flatten().map(|(_, time_ms)| *time_ms).min() else {
        return Ok(());
    };

    // Each message took one range of its payer, so the last payment of a range dates the others.
    let mut first_sequences = HashMap::new();
    for payer in payers {
        let used = &plan.payers[&payer].used_sequences;
        let ranges = used.iter_ranges().filter(|range| {
            GENERATED_SEQUENCES.contains(&range.first) && used.is_consumed(range.first)
        });
        first_sequences.extend(ranges.map(|range| ((range.last, payer), range.first)));
    }
    let (last_keys, mut keys) = (first_sequences.keys().copied().collect(), BTreeSet::new());
    visit_outcomes(session, last_keys, |key @ (last, payer), first| {
        if first.is_some_and(|first| first.timestamp_ms >= start_ms) {
            keys.extend((first_sequences[&key]..=last).map(|sequence| (sequence, payer)));
        }
    })
    .await?;
    keys.retain(|key| !matched_sequences.contains(key));

    let mut descriptions = HashMap::new();
    visit_outcomes(session, keys, |_, first| {
        let Some(first) = first.filter(|first| {
            first.outcome == Outcome::Settled && first.transaction.get_payment_header().is_none()
        }) else {
            return;
        };
        let (body, remittance) = (
            first.transaction.get_body(),
            first.transaction.get_remittance(),
        );
        let Some(equal_rows) = rows.get_mut(&hash_transfer(body.payer, body.operation, remittance))
        else {
            return;
        };
        for (index, _) in equal_rows.extract_if(.., |(_, time_ms)| first.timestamp_ms >= *time_ms) {
            descriptions.insert(index, first.describe_outcome(&session.genesis));
        }
    })
    .await?;

    // A row that has been paid under its ids keeps that outcome.
    let equal_entries = (plan.entries.iter_mut().enumerate())
        .filter_map(|(index, entry)| descriptions.contains_key(&index).then_some(entry));
    find_by_id(session, equal_entries).await?;
    for (index, description) in descriptions {
        if let Entry {
            status: status @ Status::NotSent,
            ..
        } = &mut plan.entries[index]
        {
            let text = format!("an equal payment without ids may be this one: {description}");
            *status = Status::Duplicate(text.into());
        }
    }
    Ok(())
}

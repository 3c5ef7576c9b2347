//! Recognizes the rows that version 0.1.0 has paid.
//!
//! That version gave each payer's rows consecutive sequences, from a start that the batch id or the
//! `MsgId` determined, and recorded no ids. This version uses none of those sequences, so reading
//! them races with nothing.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use vatrena_payment_file::Message;
use vatrena_types::{AccountId, AccountProof, Digest, Operation, SequenceSet, encode};

use super::first_outcomes::visit_outcomes;
use super::payment::{Entry, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Payer, Plan};
use crate::client_state::derive_first_sequence;
use crate::session::Session;

/// An interrupted run left gaps of at most as many sequences as it had payments in flight.
const MAX_GAP: u64 = 8_192;

struct Batch<'a> {
    name: &'a str,
    /// When the message was created. An older payment cannot be from it.
    created_at_ms: Option<u64>,
    entries: &'a mut [Entry],
}

/// Gives each row that version 0.1.0 has sent its outcome. Fails if a CSV file lacks such a row.
pub async fn find_outcomes(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
    batch_id: Option<&str>,
) -> Result<()> {
    let Plan {
        entries, payers, ..
    } = plan;
    if let Some(name) = batch_id.filter(|_| messages.is_empty()) {
        let batch = Batch {
            name,
            created_at_ms: None,
            entries,
        };
        let mut description = match_payments(session, payers, batch).await?;
        if description.is_none() && entries.iter().all(|entry| entry.status == Status::NotSent) {
            description = find_other_payer(session, payers, name).await?;
        }
        if let Some(description) = description {
            bail!(
                "batch id {name:?} was already used for a file with other rows, such as: {description}; \
                 nothing was sent\nrerun that file to finish it and to see its outcomes; \
                 a new batch id is only for payments that were not in it"
            );
        }
    }
    let mut remainder = &mut entries[..];
    for message in messages {
        let entries = (remainder.split_off_mut(..message.transfers.len()))
            .expect("each transaction has a row");
        let name = batch_id.unwrap_or(&message.id);
        let created_at_ms =
            (message.created_at).and_then(|time| time.as_millisecond().try_into().ok());
        let batch = Batch {
            name,
            created_at_ms,
            entries,
        };
        if let Some(description) = match_payments(session, payers, batch).await? {
            // Without recorded ids, a new payment cannot be told from an edit of a paid one.
            let text = format!(
                "{name:?} already named a message with other payments, such as: {description}"
            );
            for entry in entries
                .iter_mut()
                .filter(|entry| entry.status == Status::NotSent)
            {
                entry.status = Status::Duplicate(text.as_str().into());
            }
        }
    }
    Ok(())
}

/// Describes an account, other than `payers`, that has paid under `batch_id` and whose key is here.
async fn find_other_payer(
    session: &Session,
    payers: &HashMap<AccountId, Payer>,
    batch_id: &str,
) -> Result<Option<String>> {
    let (client, start) = (session.get_reader(), derive_batch_start(batch_id));
    let mut names = session.keys.list_accounts()?;
    names.retain(|name| !payers.contains_key(name));
    let mut reads = stream::iter(names)
        .map(|name| client.get_account_with_sequences(name))
        .buffer_unordered(MAX_READS_IN_FLIGHT);
    while let Some(result) = reads.next().await {
        let proof = match result {
            Err(error) if error.is_access_denied() => continue,
            result => result?,
        };
        if let Some(AccountProof {
            account,
            sequences: Some(used),
            ..
        }) = proof
            && list_sequences(&used, start, 0)
                .iter()
                .any(|&sequence| used.is_consumed(sequence))
        {
            return Ok(Some(format!("payments by {}", account.id)));
        }
    }
    Ok(None)
}

/// Pairs the batch's payments with equal rows. Returns a description of one that has no row.
async fn match_payments(
    session: &Session,
    payers: &HashMap<AccountId, Payer>,
    batch: Batch<'_>,
) -> Result<Option<String>> {
    let mut row_counts = HashMap::new();
    for payment in batch.entries.iter().flat_map(|entry| &entry.payment) {
        *row_counts.entry(payment.payer).or_insert(0) += 1;
    }
    let (start, mut keys) = (derive_batch_start(batch.name), BTreeSet::new());
    for (payer, row_count) in row_counts {
        let sequences = list_sequences(&payers[&payer].used_sequences, start, row_count);
        keys.extend(sequences.into_iter().map(|sequence| (sequence, payer)));
    }
    if keys.is_empty() {
        return Ok(None);
    }

    let mut unmatched_rows: HashMap<_, Vec<_>> = HashMap::new();
    for (index, entry) in batch.entries.iter().enumerate().rev() {
        if let Some(instruction) = entry
            .payment
            .as_ref()
            .map(|payment| payment.get_instruction())
        {
            let digest = hash_transfer(
                instruction.payer,
                instruction.operation,
                instruction.remittance,
            );
            unmatched_rows.entry(digest).or_default().push(index);
        }
    }
    let mut unmatched_payment = None;
    visit_outcomes(session, keys, |_, first| {
        let Some(first) = first else { return };
        let body = first.transaction.get_body();
        let digest = hash_transfer(
            body.payer,
            body.operation,
            first.transaction.get_remittance(),
        );
        let index = unmatched_rows.get_mut(&digest).and_then(Vec::pop);
        let describe_first = || first.describe_outcome(&session.genesis);
        let Some(entry) = index.map(|index| &mut batch.entries[index]) else {
            unmatched_payment.get_or_insert_with(describe_first);
            return;
        };
        entry.status = match batch.created_at_ms {
            Some(created_at_ms) if created_at_ms > first.timestamp_ms => Status::Duplicate(
                format!(
                    "{:?} already named an older message with an equal payment: {}",
                    batch.name,
                    describe_first()
                )
                .into(),
            ),
            _ => first.convert_to_status(),
        };
        if let Some(payment) = &mut entry.payment {
            payment.sequence = Some(body.sequence);
        }
    })
    .await?;
    Ok(unmatched_payment)
}

pub fn hash_transfer(payer: AccountId, operation: Operation, remittance: &[u8]) -> Digest {
    Digest::hash_value(
        "vatrena/2/payment-file/transfer",
        &(payer, operation, remittance),
    )
}

/// Lists the used sequences of the batch at `start`. One more than `row_count` proves a difference.
fn list_sequences(used: &SequenceSet, start: u64, row_count: u64) -> Vec<u64> {
    let end = start + row_count + MAX_GAP;
    let ranges = used.iter_ranges().filter(|range| range.last >= start);
    let ranges = ranges.take_while(|range| range.first <= end);
    let sequences = ranges.flat_map(|range| range.first.max(start)..=range.last.min(end));
    sequences.take(row_count as usize + 1).collect()
}

fn derive_batch_start(batch_id: &str) -> u64 {
    let Digest(digest) = Digest::hash_bytes("vatrena/1/payment-file", &encode(batch_id));
    derive_first_sequence(u64::from_le_bytes(std::array::from_fn(|index| {
        digest[index]
    })))
}

//! Keeps this version and version 0.1.0 from both paying a row.
//!
//! That version recorded no ids, so nothing on the ledger says whether one of its payments is a given
//! row. Only the sender can. It gave a payer's rows consecutive sequences, from a start that the batch id
//! or the `MsgId` determined, and it refuses a file if another transaction has that start.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_payment_file::Message;
use vatrena_types::{AccountId, Digest, Operation, Transaction, encode};

use super::RunOptions;
use super::identity::submit_reservation;
use super::payment::Entry;
use super::plan::{MAX_READS_IN_FLIGHT, Payer, Plan};
use crate::client_state::derive_first_sequence;
use crate::session::{Instruction, Session};

/// An interrupted run left gaps of at most as many sequences as it had payments in flight.
const MAX_GAP: u64 = 8_192;
/// The remittance of the transaction that consumes the start of a name. It is stored on the ledger.
const RESERVATION_KIND: &[u8] = b"a file that version 0.1.0 must not pay";

fn derive_start(name: &str) -> u64 {
    let Digest(digest) = Digest::hash_bytes("vatrena/1/payment-file", &encode(name));
    derive_first_sequence(u64::from_le_bytes(std::array::from_fn(|index| {
        digest[index]
    })))
}

/// Iterates over the batch id and the `MsgId` of each row, without end.
fn iter_names<'a>(
    messages: &'a [Message],
    batch_id: Option<&'a str>,
) -> impl Iterator<Item = impl Iterator<Item = &'a str>> {
    let message_ids = (messages.iter())
        .flat_map(|message| std::iter::repeat_n(Some(&*message.id), message.transfers.len()));
    (message_ids.chain(std::iter::repeat(None)))
        .map(move |message_id| batch_id.into_iter().chain(message_id))
}

fn is_reservation(transaction: &Transaction) -> bool {
    matches!(
        transaction.get_body().operation,
        Operation::Pay { amount: 0, .. }
    ) && transaction.get_remittance() == RESERVATION_KIND
}

/// Returns the payer of a row with ids that has no outcome. Version 0.1.0 paid rows that are refused today.
fn get_unresolved_payer(entry: &Entry) -> Option<AccountId> {
    let payer = match (&entry.payment, &entry.unresolved_transfer) {
        (Some(payment), _) if payment.sequence.is_none() => Some(payment.payer),
        (_, Some(unresolved)) => unresolved.transfer.payer,
        _ => None,
    };
    payer.filter(|_| entry.is_unsent_or_refused())
}

/// Returns whether a refused row states a payer that is invalid today or unreadable, and so has unknown sequences.
fn has_unchecked_payer(entry: &Entry, payers: &HashMap<AccountId, Payer>) -> bool {
    let unresolved = (entry.unresolved_transfer.as_ref()).filter(|_| entry.is_unsent_or_refused());
    unresolved.is_some_and(|unresolved| {
        let [lacks_payer, _] = unresolved.lacks_accounts;
        !lacks_payer
            && !unresolved.members.is_empty()
            && (unresolved.transfer.payer).is_none_or(|payer| !payers.contains_key(&payer))
    })
}

/// Returns whether `payer` has used a sequence under `name`, or any without one, other than by a reservation.
async fn has_used_sequences(
    session: &Session,
    plan: &Plan,
    payer: AccountId,
    name: Option<&str>,
) -> Result<bool, ReadError> {
    let starts = (name.map(derive_start)).map_or(0..=u64::MAX, |start| start..=start + MAX_GAP);
    let ranges =
        (plan.payers.get(&payer).into_iter()).flat_map(|payer| payer.used_sequences.iter_ranges());
    for range in ranges.filter(|range| starts.contains(&range.first)) {
        if range.first != range.last {
            return Ok(true);
        }
        let settled = session
            .get_reader()
            .get_settlement(payer, range.first)
            .await?;
        if !settled.is_some_and(|settled| is_reservation(settled.get_transaction())) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Withholds each unsent or refused row with ids whose payer has used sequences. With the sender's statement
/// that no earlier version paid the rows, it withholds only those under a name that one has paid.
pub async fn withhold_rows(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
    options: RunOptions<'_>,
) -> Result<(), ReadError> {
    let list_names = |names| {
        let any_name = (!options.is_unpaid_before_upgrade).then_some(None);
        Iterator::map(names, Some).chain(any_name)
    };
    let mut keys = HashSet::new();
    for (entry, names) in plan
        .entries
        .iter()
        .zip(iter_names(messages, options.batch_id))
    {
        if let Some(payer) = get_unresolved_payer(entry) {
            keys.extend(list_names(names).map(|name| (payer, name)));
        }
    }
    let check_key = async |key @ (payer, name)| {
        Ok((key, has_used_sequences(session, plan, payer, name).await?))
    };
    let is_used: HashMap<_, _> = (stream::iter(keys).map(check_key))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await?;
    for (entry, names) in plan
        .entries
        .iter_mut()
        .zip(iter_names(messages, options.batch_id))
    {
        if !options.is_unpaid_before_upgrade && has_unchecked_payer(entry, &plan.payers) {
            entry.withhold_row(
                "its payer cannot be read, and version 0.1.0 may have paid this row without recording its \
                 ids; if that account's statement shows that it did not, pass --unpaid-before-upgrade"
                    .to_owned(),
            );
        }
        let Some(payer) = get_unresolved_payer(entry) else {
            continue;
        };
        match list_names(names).find(|&name| is_used[&(payer, name)]) {
            Some(Some(name)) => entry.withhold_row(format!(
                "version 0.1.0 made payments of {payer} under the name {name:?} and recorded no ids; \
                 see `vatrena statement {payer}`, and send the rows that it lacks under a new batch id \
                 or MsgId, with --unpaid-before-upgrade"
            )),
            Some(None) => entry.withhold_row(format!(
                "{payer} has payments without ids, and an earlier version may have paid this row as one; \
                 if `vatrena statement {payer}` shows that it did not, pass --unpaid-before-upgrade"
            )),
            None => {}
        }
    }
    Ok(())
}

/// Consumes the start of each name of the unsent rows, by a payment of zero that the ledger rejects. Once
/// the network has a directory, version 0.1.0 can read no account, so this is unnecessary.
pub async fn reserve_legacy_names(
    session: &Session,
    plan: &Plan,
    messages: &[Message],
    batch_id: Option<&str>,
) -> Result<()> {
    let mut reservations = HashMap::new();
    for (entry, names) in plan.entries.iter().zip(iter_names(messages, batch_id)) {
        if let Some(payment) = (entry.payment.as_ref())
            .filter(|payment| entry.is_unsent() && payment.sequence.is_none())
        {
            reservations.extend(names.map(|name| ((payment.payer, name), payment.currency)));
        }
    }
    if reservations.is_empty() || session.get_reader().get_directory().await?.is_some() {
        return Ok(());
    }
    let reserve_name = async |((payer, name), currency)| {
        let instruction = Instruction {
            payer,
            operation: Operation::Pay {
                payee: payer,
                currency,
                amount: 0,
            },
            details: None,
            remittance: RESERVATION_KIND,
        };
        let key = plan.payers[&payer].key.as_ref().map_err(Clone::clone)?;
        let first = submit_reservation(
            session,
            instruction,
            derive_start(name),
            key,
            "first sequence",
        )
        .await?;
        ensure!(
            first.is_none_or(|receipt| is_reservation(&receipt.transaction)),
            "version 0.1.0 is making payments of {payer} under the name {name:?}; nothing was sent"
        );
        Ok(())
    };
    (stream::iter(reservations).map(reserve_name))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

//! Finds earlier outcomes of rows without sending them.
//!
//! A lookup costs about as much as reading 50 transactions of the log, and the rows of one run lie
//! close together in the log. So lookups locate the run, and the log is read from there
//! for as long as that resolves rows faster than lookups would (`journal/payment-files.md`).

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use vatrena_client::{Client, LogContent, ReadError};
use vatrena_payment_file::Problems;
use vatrena_types::{AccountId, Claim};

use super::payment::{Entry, FirstOutcome, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan};
use crate::output::create_progress_bar;
use crate::session::Session;

/// The cost of a lookup, and of a block's certificates, in transactions read from the log.
const LOOKUP_COST: usize = 50;
/// A scan ends once it has cost this much more than the lookups that it has saved.
const MAX_SCAN_DEFICIT: usize = 4 * MAX_READS_IN_FLIGHT * LOOKUP_COST;

/// A sequence and its payer, which is the order in which rows are sent.
type SequenceKey = (u64, AccountId);

/// Sets the status of each row whose sequence is used. Fails if a different transfer has used one.
pub async fn find_by_sequence(session: &Session, plan: &mut Plan) -> Result<()> {
    let Plan {
        entries, payers, ..
    } = plan;
    let mut indexes = HashMap::new();
    for (index, entry) in entries.iter().enumerate() {
        if let (Some(payment), Status::NotSent | Status::Refused(_)) =
            (&entry.payment, &entry.status)
            && let Some(sequence) = payment.sequence
            && (payers[&payment.payer].used_sequences).contains_sequence(sequence)
        {
            indexes.insert((sequence, payment.payer), index);
        }
    }
    let mut problems = Problems::default();
    let forgotten_keys =
        visit_outcomes(session, indexes.keys().copied().collect(), |key, first| {
            let Entry {
                line,
                payment,
                status,
                ..
            } = &mut entries[indexes[&key]];
            let (sequence, payer) = key;
            match payment.as_ref().zip(first) {
                Some((payment, first))
                    if payment.has_same_transfer(first.transaction)
                        || first.transaction.is_cancellation() =>
                {
                    *status = payment.classify_outcome(&session.genesis, &first);
                }
                Some((_, first)) => {
                    let other = first.describe_outcome(&session.genesis);
                    problems.add_problem(
                        *line,
                        format_args!("already used by another payment: {other}"),
                    );
                }
                None => problems.add_problem(
                    *line,
                    format_args!("sequence {sequence} of {payer} is retired"),
                ),
            }
        })
        .await?;
    for key @ (sequence, payer) in forgotten_keys {
        entries[indexes[&key]].withhold_row(format!(
            "sequence {sequence} of {payer} cannot be used again, and the network has forgotten its \
             receipt; `vatrena statement {payer}` shows whether it paid this row, which can then be removed"
        ));
    }
    (problems.into_result()).context("a sequence identifies one payment for ever")
}

/// Reads the outcomes of a large file's earlier run from the log. This only saves time: a row that it
/// misses is sent, and answered with its first outcome.
pub async fn find_in_log(session: &Session, entries: &mut [Entry]) -> Result<(), ReadError> {
    let get_claim = |entry: &Entry| {
        let claim = entry.payment.as_ref()?.iter_claims().next()?;
        Some(claim).filter(|claim| {
            entry.status == Status::NotSent && matches!(claim, Claim::Payment { .. })
        })
    };
    let client = session.get_reader();
    let first_claim = entries.iter().find_map(get_claim);
    let Some(claim) = first_claim.filter(|_| entries.len() > MAX_READS_IN_FLIGHT) else {
        return Ok(());
    };
    let Some(settled) = session.look_up_claim(claim, None).await? else {
        return Ok(());
    };
    let mut indexes = HashMap::new();
    for (index, entry) in entries.iter().enumerate() {
        if let Some(Claim::Payment { member, id }) = get_claim(entry) {
            indexes.insert(id.compute_digest(member), index);
        }
    }
    let retention = session.genesis.parameters.id_retention_days;
    let heights = settled.get_height()..=client.get_head_height().await?;
    let result = scan_log(client, heights, indexes.len(), |first| {
        let mut digests = first.transaction.get_id_digests().iter();
        let index = digests.find_map(|digest| indexes.remove(digest));
        if let Some(Entry {
            payment: Some(payment),
            status,
            ..
        }) = index.map(|index| &mut entries[index])
        {
            *status = payment.classify_outcome(&session.genesis, &first);
            let last_day = retention.compute_last_day(first.transaction, first.timestamp_ms);
            let date = session.get_business_date(&payment.details);
            // Any other status depends on all ids of the row.
            if !status.is_final() || !retention.covers_date(last_day, date) {
                *status = Status::NotSent;
            }
        }
        index.is_some()
    });
    result.await.map(drop)
}

/// Calls `visit` once for each of the used sequences `pending`, with `None` if it is only retired.
/// Returns the others, whose receipts the network has forgotten.
async fn visit_outcomes(
    session: &Session,
    mut pending: BTreeSet<SequenceKey>,
    mut visit: impl FnMut(SequenceKey, Option<FirstOutcome>),
) -> Result<Vec<SequenceKey>, ReadError> {
    let (client, mut forgotten_keys) = (session.get_reader(), Vec::new());
    let progress_bar = create_progress_bar(pending.len() as u64, "earlier payments");
    let mut may_read_log = true;
    while !pending.is_empty() {
        let keys =
            Vec::from_iter(std::iter::from_fn(|| pending.pop_first()).take(MAX_READS_IN_FLIGHT));
        let look_up_key = async |&(sequence, payer): &SequenceKey| match client
            .get_settlement(payer, sequence)
            .await
        {
            Err(error) if error.is_forgotten() => Ok(None),
            result => result.map(Some),
        };
        let results = try_join_all(keys.iter().map(look_up_key)).await?;
        for (key, result) in keys.into_iter().zip(&results) {
            match result {
                Some(settled) => visit(
                    key,
                    (settled.as_ref()).map(|settled| FirstOutcome::from_receipt(&settled.receipt)),
                ),
                None => forgotten_keys.push(key),
            }
        }
        let first_height = (results.iter().flatten().flatten())
            .map(|settled| settled.get_height())
            .min();
        if let Some(height) =
            first_height.filter(|_| may_read_log && pending.len() > MAX_READS_IN_FLIGHT)
        {
            // The payers' proofs, which list the used sequences, are at or below the high-water mark.
            let heights = height..=client.get_high_water_mark();
            may_read_log = scan_log(client, heights, pending.len(), |first| {
                match first.transaction.get_claim() {
                    Claim::Sequence { payer, sequence } if pending.remove(&(sequence, payer)) => {
                        visit((sequence, payer), Some(first));
                        true
                    }
                    _ => false,
                }
            })
            .await?;
        }
        progress_bar.set_position(
            progress_bar
                .length()
                .unwrap_or(0)
                .saturating_sub(pending.len() as u64),
        );
    }
    Ok(forgotten_keys)
}

/// Passes final outcomes to `resolve_row`, which returns whether one belonged to a pending row, for as
/// long as that is cheaper than lookups. Returns `false` if the credential may not read the log.
async fn scan_log(
    client: &Client,
    heights: RangeInclusive<u64>,
    mut pending_count: usize,
    mut resolve_row: impl FnMut(FirstOutcome) -> bool,
) -> Result<bool, ReadError> {
    let mut reader = client.read_log(*heights.start(), LogContent::Outcomes);
    let mut deficit = 0;
    while deficit < MAX_SCAN_DEFICIT
        && heights.contains(&reader.get_next_height())
        && pending_count > 0
    {
        let block = match reader.read_block().await {
            Err(error) if error.is_access_denied() => return Ok(false),
            result => result?,
        };
        deficit += LOOKUP_COST + block.outcomes.len();
        for (transaction, &outcome) in block.iter_transactions().zip(&block.outcomes) {
            let first = FirstOutcome {
                transaction,
                outcome,
                height: block.header.height,
                timestamp_ms: block.header.timestamp_ms,
            };
            if outcome.consumes_sequence() && resolve_row(first) {
                pending_count -= 1;
                deficit = deficit.saturating_sub(LOOKUP_COST);
            }
        }
    }
    Ok(true)
}

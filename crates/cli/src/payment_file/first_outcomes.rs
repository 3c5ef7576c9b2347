//! Finds earlier outcomes of rows without sending them.
//!
//! A lookup costs about as much as reading 50 transactions of the log, and the rows of one run lie
//! close together in the log. So lookups of sequences locate the run, and the log is read from there
//! for as long as that resolves rows faster than lookups would (`journal/payment-files.md`).

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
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
        if let (Some(payment), Status::NotSent) = (&entry.payment, &entry.status)
            && let Some(sequence) = payment.sequence
            && (payers[&payment.payer].used_sequences).contains_sequence(sequence)
        {
            indexes.insert((sequence, payment.payer), index);
        }
    }
    let (mut problems, mut sourceless_statuses) = (Problems::default(), Vec::new());
    visit_outcomes(session, indexes.keys().copied().collect(), |key, first| {
        let Entry {
            line,
            payment,
            status,
        } = &mut entries[indexes[&key]];
        let (sequence, payer) = key;
        match payment.as_ref().zip(first) {
            Some((payment, first)) if payment.has_same_transfer(first.transaction) => {
                *status = payment.classify_outcome(&session.genesis, &first);
                if first.transaction.get_details().is_none() {
                    sourceless_statuses.push((indexes[&key], first.convert_to_status()));
                }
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
    // Version 0.1.0 recorded no source. Its payments count as this file's only if they are all of it.
    if sourceless_statuses.len() == entries.len() {
        for (index, status) in sourceless_statuses {
            entries[index].status = status;
        }
    }
    (problems.into_result()).context("a sequence identifies one payment for ever")
}

/// Looks up the ids of the rows that `is_selected`, and sets the status of those that are used.
pub async fn find_by_id(
    session: &Session,
    entries: &mut [Entry],
    is_selected: impl Fn(&Status) -> bool,
) -> Result<(), ReadError> {
    let client = session.get_reader();
    let look_up_entry = async |Entry {
                                   payment, status, ..
                               }: &mut Entry| {
        let Some(payment) = payment else {
            return Ok(());
        };
        for claim in (payment.iter_claims()).filter(|claim| matches!(claim, Claim::Payment { .. }))
        {
            if let Some(settled) = client.get_settlement_by_claim(claim).await?
                && !payment.has_reused_reference(settled.get_transaction())
            {
                let first = FirstOutcome::from_receipt(&settled.receipt);
                match payment.classify_outcome(&session.genesis, &first) {
                    // A refusal says more than that another payment has the id.
                    Status::Duplicate(_)
                        if *status != Status::NotSent
                            && !payment.has_same_transfer(first.transaction) => {}
                    first_status => *status = first_status,
                }
                break;
            }
        }
        Ok(())
    };
    stream::iter(
        entries
            .iter_mut()
            .filter(|entry| is_selected(&entry.status)),
    )
    .map(look_up_entry)
    .buffer_unordered(MAX_READS_IN_FLIGHT)
    .try_collect()
    .await
}

/// Calls `visit` once for each of the used sequences `keys`, with `None` if it is only retired.
pub async fn visit_outcomes(
    session: &Session,
    keys: BTreeSet<SequenceKey>,
    visit: impl FnMut(SequenceKey, Option<FirstOutcome>),
) -> Result<(), ReadError> {
    let mut search = Search {
        client: session.get_reader(),
        progress_bar: create_progress_bar(keys.len() as u64, "earlier payments"),
        pending: keys,
        visit,
    };
    let mut may_read_log = true;
    while !search.pending.is_empty() {
        if let Some(height) = search.look_up_sequences().await?
            && may_read_log
            && search.pending.len() > MAX_READS_IN_FLIGHT
        {
            match search.scan_log(height).await {
                Err(error) if error.is_access_denied() => may_read_log = false,
                result => result?,
            }
        }
    }
    Ok(())
}

struct Search<'a, V> {
    client: &'a Client,
    pending: BTreeSet<SequenceKey>,
    visit: V,
    progress_bar: ProgressBar,
}

impl<V: FnMut(SequenceKey, Option<FirstOutcome>)> Search<'_, V> {
    /// Resolves the first pending sequences, and returns the lowest height among their outcomes.
    async fn look_up_sequences(&mut self) -> Result<Option<u64>, ReadError> {
        let keys = Vec::from_iter(self.pending.iter().copied().take(MAX_READS_IN_FLIGHT));
        let lookups =
            (keys.iter()).map(|&(sequence, payer)| self.client.get_settlement(payer, sequence));
        let results = try_join_all(lookups).await?;
        for (key, settled) in keys.into_iter().zip(&results) {
            self.record_outcome(
                key,
                settled
                    .as_ref()
                    .map(|settled| FirstOutcome::from_receipt(&settled.receipt)),
            );
        }
        Ok(results
            .iter()
            .flatten()
            .map(|settled| settled.get_height())
            .min())
    }

    async fn scan_log(&mut self, from_height: u64) -> Result<(), ReadError> {
        // The payers' proofs, which list the used sequences, are at or below this height.
        let last_height = self.client.get_high_water_mark();
        let mut reader = self.client.read_log(from_height, LogContent::Outcomes);
        let mut deficit = 0;
        while deficit < MAX_SCAN_DEFICIT
            && reader.get_next_height() <= last_height
            && !self.pending.is_empty()
        {
            let (block, pending_count) = (reader.read_block().await?, self.pending.len());
            for (transaction, &outcome) in block.iter_transactions().zip(&block.outcomes) {
                if outcome.consumes_sequence()
                    && let Claim::Sequence { payer, sequence } = transaction.get_claim()
                {
                    let first = FirstOutcome {
                        transaction,
                        outcome,
                        height: block.header.height,
                        timestamp_ms: block.header.timestamp_ms,
                    };
                    self.record_outcome((sequence, payer), Some(first));
                }
            }
            let saved_cost = (pending_count - self.pending.len()) * LOOKUP_COST;
            deficit = (deficit + LOOKUP_COST + block.outcomes.len()).saturating_sub(saved_cost);
        }
        Ok(())
    }

    fn record_outcome(&mut self, key: SequenceKey, first: Option<FirstOutcome>) {
        if self.pending.remove(&key) {
            (self.visit)(key, first);
            self.progress_bar.inc(1);
        }
    }
}

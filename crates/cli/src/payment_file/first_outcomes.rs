//! Finds the outcomes of the rows that an earlier run has sent.
//!
//! A lookup costs about as much as reading 50 transactions of the log, and the rows of one run lie
//! close together in the log. So lookups locate the run, and the log is read from there for as long
//! as that resolves rows faster than lookups would (`journal/payment-files.md`).

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use vatrena_client::LogContent;
use vatrena_types::{AccountId, Outcome, Transaction};

use super::plan::{MAX_READS_IN_FLIGHT, Payment, Plan, Status};
use super::problems::Problems;
use crate::describe::describe_transaction;
use crate::output::create_progress_bar;
use crate::session::Session;

/// The cost of a lookup, and of a block's certificates, in transactions read from the log.
const LOOKUP_COST: usize = 50;
/// A scan ends once it has cost this much more than the lookups that it has saved.
const MAX_SCAN_DEFICIT: usize = 4 * MAX_READS_IN_FLIGHT * LOOKUP_COST;

struct Search<'a> {
    session: &'a Session,
    /// By (sequence, payer), which is the order in which rows are sent.
    pending: BTreeMap<(u64, AccountId), &'a mut Payment>,
    problems: Problems,
    progress_bar: ProgressBar,
}

/// Fills in the status of each payment whose sequence is used, and returns the errors of those that
/// differ from the transaction that used it.
pub async fn find_first_outcomes(session: &Session, plan: &mut Plan) -> Result<Problems> {
    let pending: BTreeMap<_, _> = (plan.payments.iter_mut())
        .filter(|payment| {
            plan.payers[&payment.payer]
                .used_sequences
                .contains_sequence(payment.sequence)
        })
        .map(|payment| ((payment.sequence, payment.payer), payment))
        .collect();
    let progress_bar = create_progress_bar(pending.len() as u64, "earlier payments");
    let mut search = Search {
        session,
        pending,
        problems: Problems::default(),
        progress_bar,
    };
    while !search.pending.is_empty() {
        if let Some(height) = search.look_up_rows().await?
            && search.pending.len() > MAX_READS_IN_FLIGHT
        {
            search.scan_log(height).await?;
        }
    }
    Ok(search.problems)
}

impl Search<'_> {
    /// Resolves the first pending rows, and returns the lowest height among their outcomes.
    async fn look_up_rows(&mut self) -> Result<Option<u64>> {
        let client = self.session.get_reader();
        let keys: Vec<_> = self
            .pending
            .keys()
            .copied()
            .take(MAX_READS_IN_FLIGHT)
            .collect();
        let lookups = keys
            .iter()
            .map(|&(sequence, payer)| client.get_settlement(payer, sequence));
        let results = try_join_all(lookups).await?;
        for (key @ (sequence, payer), settled) in keys.into_iter().zip(&results) {
            if let Some(settled) = settled {
                self.record_outcome(
                    settled.get_transaction(),
                    settled.receipt.proof.outcome,
                    settled.get_height(),
                );
            } else if let Some(payment) = self.pending.remove(&key) {
                self.problems.add_problem(
                    payment.line,
                    format_args!("sequence {sequence} of {payer} is retired"),
                );
            }
        }
        Ok(results
            .iter()
            .flatten()
            .map(|settled| settled.get_height())
            .min())
    }

    async fn scan_log(&mut self, from_height: u64) -> Result<()> {
        let client = self.session.get_reader();
        // The payers' proofs, which list the used sequences, are at or below this height.
        let last_height = client.get_high_water_mark();
        let mut reader = client.read_log(from_height, LogContent::Outcomes);
        let mut deficit = 0;
        while deficit < MAX_SCAN_DEFICIT
            && reader.get_next_height() <= last_height
            && !self.pending.is_empty()
        {
            let (block, pending_count) = (reader.read_block().await?, self.pending.len());
            for (transaction, &outcome) in block.iter_transactions().zip(&block.outcomes) {
                if outcome.consumes_sequence() {
                    self.record_outcome(transaction, outcome, block.header.height);
                }
            }
            let saved_cost = (pending_count - self.pending.len()) * LOOKUP_COST;
            deficit = (deficit + LOOKUP_COST + block.outcomes.len()).saturating_sub(saved_cost);
        }
        Ok(())
    }

    /// Resolves the pending row, if any, whose sequence `transaction` has consumed.
    fn record_outcome(&mut self, transaction: &Transaction, outcome: Outcome, height: u64) {
        let body = transaction.get_body();
        let Some(payment) = self.pending.remove(&(body.sequence, body.payer)) else {
            return;
        };
        if payment.get_instruction().matches_transaction(transaction) {
            payment.status = Status::Final {
                outcome,
                height,
                is_repeated: true,
            };
        } else {
            let (sequence, other) = (
                body.sequence,
                describe_transaction(&self.session.genesis, transaction),
            );
            self.problems.add_problem(
                payment.line,
                format_args!("sequence {sequence} is used by a different transaction: {other}"),
            );
        }
        self.progress_bar.inc(1);
    }
}

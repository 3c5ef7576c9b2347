//! Turns the feed of an account into the lines of its statement, as they arrive.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::{runtime::Handle, task::block_in_place};
use vatrena_client::{ReadError, StatementReader};
use vatrena_types::{AccountId, FeedCursor, Outcome, ReasonCode, SettlementReceipt, Transaction};

use super::Arguments;

/// One debit or credit, or a payment that has moved nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub position: FeedCursor,
    pub timestamp_ms: u64,
    pub counterparty: AccountId,
    /// Negative for a debit.
    pub amount: i128,
    pub outcome: Outcome,
    /// Why the payee has declined an instant payment.
    pub reason: Option<ReasonCode>,
    pub transaction: Transaction,
}

impl Entry {
    /// Returns the change of the balance.
    pub fn get_change(&self) -> i128 {
        match self.outcome {
            Outcome::Settled => self.amount,
            _ => 0,
        }
    }
}

/// An iterator that blocks while it reads. The counters cover the entries that it has read.
pub struct Entries<'a> {
    reader: StatementReader,
    arguments: &'a Arguments,
    queue: VecDeque<Entry>,
    progress_bar: ProgressBar,
    /// The cause of the error that the iterator has returned.
    pub read_error: Option<ReadError>,
    pub entry_count: u64,
    pub unreadable_count: u64,
    pub total_change: i128,
}

impl<'a> Entries<'a> {
    pub fn new(reader: StatementReader, arguments: &'a Arguments) -> Self {
        Self {
            reader,
            arguments,
            queue: VecDeque::new(),
            progress_bar: match arguments.out {
                Some(_) => ProgressBar::no_length().with_style(
                    ProgressStyle::with_template("{human_pos} entries")
                        .expect("the template is valid"),
                ),
                None => ProgressBar::hidden(),
            },
            read_error: None,
            entry_count: 0,
            unreadable_count: 0,
            total_change: 0,
        }
    }

    fn add_receipt(&mut self, receipt: &SettlementReceipt) {
        let (transaction, proof) = (&receipt.transaction, &receipt.proof);
        let is_listed = match proof.outcome {
            Outcome::Settled => true,
            Outcome::Reserved => self.arguments.include_reserved,
            _ => {
                self.arguments.include_rejected
                    || self.arguments.include_reserved && receipt.is_resolution()
            }
        };
        let Some(movement) = transaction.get_body().get_movement().filter(|_| is_listed) else {
            return;
        };
        let amount = i128::from(movement.amount);
        let sides = [
            (movement.source, movement.destination, -amount),
            (movement.destination, movement.source, amount),
        ];
        let own_sides = sides
            .into_iter()
            .filter(|&(account, ..)| account == self.arguments.account);
        // An unsettled payment to the payer itself, such as a cancellation, is one entry.
        for (_, counterparty, amount) in
            own_sides.take(1 + usize::from(proof.outcome == Outcome::Settled))
        {
            let entry = Entry {
                position: FeedCursor::from_proof(proof),
                timestamp_ms: proof.header.timestamp_ms,
                counterparty,
                amount,
                outcome: proof.outcome,
                reason: proof.reason,
                transaction: transaction.clone(),
            };
            self.entry_count += 1;
            self.unreadable_count += u64::from(transaction.has_unreadable_payload());
            self.total_change += entry.get_change();
            self.queue.push_back(entry);
        }
    }
}

impl Iterator for Entries<'_> {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.queue.is_empty() {
            self.progress_bar.set_position(self.entry_count);
            match block_in_place(|| Handle::current().block_on(self.reader.read_entries())) {
                Ok(Some(receipts)) => receipts
                    .iter()
                    .for_each(|receipt| self.add_receipt(receipt)),
                Ok(None) => {
                    self.progress_bar.finish_and_clear();
                    return None;
                }
                Err(error) => {
                    self.read_error = Some(error);
                    return Some(Err(io::ErrorKind::UnexpectedEof.into()));
                }
            }
        }
        self.queue.pop_front().map(Ok)
    }
}

//! `vatrena statement`: the movements of an account as CSV.
//!
//! The entries come from the verified log with its certified outcomes, so none can be missing. The
//! running balance is computed backward from the account's proven balance.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use jiff::civil::Date;
use jiff::tz::Offset;
use vatrena_client::{Client, LogContent};
use vatrena_types::{
    AccountId, Currency, Operation, Outcome, PaymentDetails, Transaction, format_amount,
};

use crate::describe::list_details;
use crate::output::{
    Exit, convert_stdout_error, create_progress_bar, escape_spreadsheet_cell, format_optional_cell,
    format_timestamp, print_diagnostic, write_csv,
};
use crate::session::{ConnectionArguments, Session};
use crate::transact::check_writable;

#[derive(clap::Args)]
pub struct Arguments {
    account: AccountId,
    /// The first day, in UTC [default: the start of the log]
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Date>,
    /// The last day, in UTC [default: today]
    #[arg(long, value_name = "YYYY-MM-DD")]
    until: Option<Date>,
    /// Also list the account's own rejected payments, with an amount of 0
    #[arg(long)]
    include_rejected: bool,
    /// The file to write [default: standard output]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// One debit or credit, or a rejected payment.
struct Entry {
    height: u64,
    timestamp_ms: u64,
    kind: &'static str,
    counterparty: AccountId,
    /// Negative for a debit.
    amount: i128,
    outcome: Outcome,
    transaction: Transaction,
}

impl Entry {
    /// Returns the change of the balance.
    fn get_movement(&self) -> i128 {
        if self.outcome == Outcome::Settled {
            self.amount
        } else {
            0
        }
    }
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.connection)?;
    arguments.out.as_deref().map(check_writable).transpose()?;
    let proof = session.read_account(arguments.account).await?;
    session.save_high_water_mark();
    let currency = session.get_currency(&proof.account)?;
    let (client, last_height) = (session.get_reader(), proof.certificate.statement.height);
    let first_height = match arguments.since {
        Some(date) => find_first_height(client, convert_to_ms(date)?, last_height).await?,
        None => 1,
    };
    let mut entries = read_entries(client, &arguments, first_height, last_height).await?;
    let opening_balance = i128::from(proof.account.balance) - sum_amounts(&entries);
    if let Some(date) = arguments.until {
        let end_ms = convert_to_ms(date.tomorrow()?)?;
        entries.retain(|entry| entry.timestamp_ms < end_ms);
    }

    match &arguments.out {
        Some(path) => std::fs::File::create(path)
            .and_then(|file| write_entries(file, currency, opening_balance, &entries))
            .with_context(|| format!("cannot write {}", path.display()))?,
        None => write_entries(
            std::io::stdout().lock(),
            currency,
            opening_balance,
            &entries,
        )
        .map_err(convert_stdout_error)?,
    }
    print_diagnostic(format_args!(
        "{} entries; opening balance {}, closing balance {} {}; verified up to height {last_height}",
        entries.len(),
        format_amount(opening_balance, currency.decimals),
        format_amount(opening_balance + sum_amounts(&entries), currency.decimals),
        currency.code,
    ));
    Ok(Exit::Success)
}

fn sum_amounts(entries: &[Entry]) -> i128 {
    entries.iter().map(Entry::get_movement).sum()
}

/// Returns the Unix time at which `date` starts in UTC.
fn convert_to_ms(date: Date) -> Result<u64> {
    let timestamp_ms = Offset::UTC.to_timestamp(date.into())?.as_millisecond();
    Ok(timestamp_ms.try_into().unwrap_or(0))
}

/// Finds the first block at or after `start_ms` by binary search; timestamps increase with height.
async fn find_first_height(client: &Client, start_ms: u64, last_height: u64) -> Result<u64> {
    let (mut low, mut high) = (1, last_height + 1);
    while low < high {
        let middle = low.midpoint(high);
        let block = client
            .read_log(middle, LogContent::Headers)
            .read_block()
            .await?;
        if block.header.timestamp_ms < start_ms {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    Ok(low)
}

async fn read_entries(
    client: &Client,
    arguments: &Arguments,
    first_height: u64,
    last_height: u64,
) -> Result<Vec<Entry>> {
    let progress_bar = create_progress_bar(last_height + 1 - first_height, "blocks");
    let mut reader = client.read_scoped_log(first_height, LogContent::Outcomes);
    let mut entries = Vec::new();
    while reader.get_next_height() <= last_height {
        let block = reader.read_block().await?;
        for (transaction, outcome) in block.iter_results() {
            let Some((kind, debited, credited, amount)) = get_transfer(transaction) else {
                continue;
            };
            // A repetition, or a transaction that failed authorization, has no outcome of its own.
            let is_listed_rejection = arguments.include_rejected
                && outcome.consumes_sequence()
                && transaction.get_body().payer == arguments.account;
            if outcome != Outcome::Settled && !is_listed_rejection {
                continue;
            }
            let amount = i128::from(amount);
            for (party, counterparty, amount) in
                [(debited, credited, -amount), (credited, debited, amount)]
            {
                if party == arguments.account {
                    entries.push(Entry {
                        height: block.header.height,
                        timestamp_ms: block.header.timestamp_ms,
                        kind,
                        counterparty,
                        amount,
                        outcome,
                        // A clone would keep the whole batch in memory.
                        transaction: Transaction::decode(Bytes::copy_from_slice(
                            transaction.get_bytes(),
                        ))?,
                    });
                }
            }
        }
        progress_bar.inc(1);
    }
    Ok(entries)
}

/// Returns the kind, the debited account, the credited account and the amount of a movement.
fn get_transfer(transaction: &Transaction) -> Option<(&'static str, AccountId, AccountId, u64)> {
    let body = transaction.get_body();
    match body.operation {
        Operation::Pay { payee, amount, .. } => Some(("payment", body.payer, payee, amount)),
        Operation::Issue { account, amount } => Some(("issue", body.payer, account, amount)),
        Operation::Redeem { account, amount } => Some(("redemption", account, body.payer, amount)),
        _ => None,
    }
}

fn write_entries(
    output: impl Write,
    currency: &Currency,
    mut balance: i128,
    entries: &[Entry],
) -> std::io::Result<()> {
    let header = "time,height,type,counterparty,amount,balance,currency,signer,sequence,remittance,\
                  outcome,uetr,reference,end_to_end_id,debtor_name,creditor_name,details";
    let records = entries.iter().map(|entry| {
        balance += entry.get_movement();
        let (transaction, no_details) = (&entry.transaction, PaymentDetails::default());
        let (body, details) = (
            transaction.get_body(),
            transaction.get_details().unwrap_or(&no_details),
        );
        let sequence = transaction
            .get_id_digests()
            .is_empty()
            .then_some(body.sequence);
        let other_details = (list_details(transaction).into_iter())
            .filter(|(name, _)| !["end_to_end_id", "debtor_name", "creditor_name"].contains(name))
            .map(|(name, text)| format!("{name}: {text}"));
        [
            format_timestamp(entry.timestamp_ms),
            entry.height.to_string(),
            entry.kind.to_owned(),
            entry.counterparty.to_string(),
            format_amount(entry.get_movement(), currency.decimals),
            format_amount(balance, currency.decimals),
            currency.code.to_string(),
            body.payer.to_string(),
            format_optional_cell(sequence),
            escape_spreadsheet_cell(&String::from_utf8_lossy(transaction.get_remittance())),
            entry.outcome.to_string(),
            format_optional_cell(details.uetr),
            format_optional_cell(details.reference.as_ref()),
            escape_spreadsheet_cell(&details.end_to_end_id),
            escape_spreadsheet_cell(&details.debtor_name),
            escape_spreadsheet_cell(&details.creditor_name),
            escape_spreadsheet_cell(&Vec::from_iter(other_details).join(" / ")),
        ]
    });
    write_csv(output, header, records)
}

//! `vatrena statement`: the movements of an account as CSV or camt.053.
//!
//! The entries come from the account's feed, which is verified to be complete, so none can be missing. The
//! running balance is computed backward from the account's proven balance.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Seek, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use jiff::Timestamp;
use tokio::time::timeout;
use vatrena_client::{Client, Keyring, LogContent};
use vatrena_payment_file::camt053::{self, BookedEntry, StatementHeader};
use vatrena_payment_file::get_sender_reference;
use vatrena_payment_file::period::{Period, PeriodBound};
use vatrena_types::{
    AccountId, AccountProof, Currency, FeedCursor, FeedSubject, Height, Operation, Outcome,
    PaymentDetails, Transaction, format_amount,
};

use crate::describe::list_details;
use crate::output::{
    Exit, UsageError, convert_stdout_error, create_progress_bar, escape_spreadsheet_cell,
    format_optional_cell, format_timestamp, print_diagnostic, write_csv,
};
use crate::output_file::{check_writable, replace_file};
use crate::session::{ConnectionArguments, Session};

const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A part of a node's answer for such a block. It only directs a search, whose result is verified.
const UNMOUNTED_ARCHIVE_TEXT: &str = "is in an archive";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Csv,
    /// ISO 20022 camt.053.001.08
    #[value(alias = "camt.053")]
    Camt053,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_parser = AccountId::parse_input)]
    account: AccountId,
    /// The first day, in the configuration's time_zone, or the first instant, such as
    /// 2027-01-08T17:00:00+01:00 [default: the start of the log]
    #[arg(long, value_name = "DATE_OR_TIME")]
    since: Option<PeriodBound>,
    /// The last day, or the instant before which the statement ends [default: now]
    #[arg(long, value_name = "DATE_OR_TIME")]
    until: Option<PeriodBound>,
    /// Also list the account's own rejected payments, with an amount of 0
    #[arg(long)]
    include_rejected: bool,
    /// [default: camt053 if the name of the file ends in .xml, otherwise csv]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<Format>,
    /// The file to write [default: standard output]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    fn select_format(&self) -> Result<Format, UsageError> {
        let extension = self.out.as_deref().and_then(|path| path.extension());
        let is_xml = extension.is_some_and(|extension| extension.eq_ignore_ascii_case("xml"));
        let format = (self.format).unwrap_or(if is_xml { Format::Camt053 } else { Format::Csv });
        if format == Format::Camt053 && self.include_rejected {
            let reason =
                "--include-rejected needs --format csv: camt.053 lists only booked entries";
            return Err(UsageError(reason.to_owned()));
        }
        Ok(format)
    }
}

/// One debit or credit, or a rejected payment.
#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    position: FeedCursor,
    timestamp_ms: u64,
    kind: String,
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

/// The entries wait in a temporary file until the opening balance is known.
struct Spool {
    file: BufWriter<File>,
    entry_count: usize,
    /// Entries from this time on are not listed.
    end_ms: u64,
    unreadable_count: usize,
    listed_sum: i128,
    total_sum: i128,
}

impl Spool {
    fn create_file(end_ms: u64) -> io::Result<Self> {
        Ok(Self {
            file: BufWriter::new(tempfile::tempfile()?),
            entry_count: 0,
            end_ms,
            unreadable_count: 0,
            listed_sum: 0,
            total_sum: 0,
        })
    }

    fn push_entry(&mut self, entry: Entry) -> Result<()> {
        self.total_sum += entry.get_movement();
        if entry.timestamp_ms < self.end_ms {
            self.listed_sum += entry.get_movement();
            self.entry_count += 1;
            self.unreadable_count += usize::from(entry.transaction.has_unreadable_payload());
            entry
                .serialize(&mut self.file)
                .context("cannot write a temporary file")?;
        }
        Ok(())
    }

    fn into_entries(
        self,
        keyring: &Keyring,
    ) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
        let mut reader = BufReader::new(self.file.into_inner()?);
        reader.rewind()?;
        // The file has only the encrypted payloads.
        Ok((0..self.entry_count).map(move |_| {
            Entry::deserialize_reader(&mut reader)
                .inspect(|entry| keyring.try_decrypt(&entry.transaction))
        }))
    }
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let format = arguments.select_format()?;
    let session = Session::open_config(&arguments.connection)?;
    arguments.out.as_deref().map(check_writable).transpose()?;
    let now = Timestamp::now();
    let period = Period::new(arguments.since, arguments.until, &session.time_zone, now)
        .map_err(|error| UsageError(error.to_string()))?;
    let end_ms = period.end_ms.unwrap_or(u64::MAX);
    let now_ms = now.as_millisecond().try_into().unwrap_or(0);
    let read_account = async || session.read_account(arguments.account).await;
    let has_ended = end_ms <= now_ms;
    let min_proof_ms = if has_ended {
        end_ms
    } else {
        period.start_ms.unwrap_or(0)
    };
    let proof = timeout(
        2 * session.get_timeout(),
        read_closing_proof(min_proof_ms, read_account),
    )
    .await;
    let proof = proof.ok().with_context(|| {
        let time = format_timestamp(min_proof_ms);
        format!("no node has proven a balance from {time} or later; check this machine's clock")
    })??;
    session.save_high_water_mark();
    let currency = session.get_currency(&proof.account)?;
    let (client, last_height) = (session.get_reader(), proof.certificate.statement.height);
    let first_height = match period.start_ms {
        Some(start_ms) => {
            let read_time = async |height| read_timestamp(client, height).await;
            find_first_height(start_ms, last_height, read_time).await?
        }
        None => Height(1),
    };
    let mut spool = Spool::create_file(end_ms).context("cannot create a temporary file")?;
    read_entries(client, &arguments, first_height, last_height, &mut spool).await?;
    let opening_balance = i128::from(proof.account.balance) - spool.total_sum;
    let (entry_count, closing_balance) = (spool.entry_count, opening_balance + spool.listed_sum);

    let last_ms = (proof.certificate.statement.timestamp_ms).min(end_ms.saturating_sub(1));
    let first_ms = match period.start_ms {
        Some(start_ms) => start_ms,
        None if format == Format::Camt053 => read_timestamp(client, Height(1)).await?,
        None => 0,
    };
    let header = StatementHeader {
        account: arguments.account,
        currency,
        period: [
            convert_to_time(first_ms.min(last_ms))?,
            convert_to_time(last_ms)?,
        ],
        time_zone: session.time_zone.clone(),
        opening_balance,
        closing_balance,
        entry_count,
    };
    if spool.unreadable_count > 0 {
        print_diagnostic(format_args!(
            "warning: {} entries have encrypted details that this client cannot read",
            spool.unreadable_count
        ));
    }
    let entries = spool.into_entries(client.get_group().get_keyring())?;
    let write_statement = |output: &mut dyn Write| match format {
        Format::Csv => write_entries(output, currency, opening_balance, entries),
        Format::Camt053 => write_booked_entries(output, &header, entries),
    };
    match &arguments.out {
        Some(path) => replace_file(path, |file| Ok(write_statement(file)?))?,
        None => write_statement(&mut io::stdout().lock()).map_err(convert_stdout_error)?,
    }
    if period.end_ms.is_some() && !has_ended {
        print_diagnostic(format_args!(
            "warning: the period has not ended, so the statement ends at {}",
            format_timestamp(last_ms)
        ));
    }
    print_diagnostic(format_args!(
        "{entry_count} entries; opening balance {}, closing balance {} {}; verified up to height {last_height}",
        format_amount(opening_balance, currency.decimals),
        format_amount(closing_balance, currency.decimals),
        currency.code,
    ));
    Ok(Exit::Success)
}

/// Returns a proof from `min_timestamp_ms` or later. A current proof can be seconds old, and one from
/// before the end of a period would omit its last entries.
async fn read_closing_proof(
    min_timestamp_ms: u64,
    mut read_account: impl AsyncFnMut() -> Result<AccountProof>,
) -> Result<AccountProof> {
    loop {
        let proof = read_account().await?;
        if proof.certificate.statement.timestamp_ms >= min_timestamp_ms {
            return Ok(proof);
        }
        tokio::time::sleep(PROOF_POLL_INTERVAL).await;
    }
}

fn convert_to_time(timestamp_ms: u64) -> io::Result<Timestamp> {
    let timestamp_ms = i64::try_from(timestamp_ms).map_err(io::Error::other)?;
    Timestamp::from_millisecond(timestamp_ms).map_err(|error| io::Error::other(error.to_string()))
}

async fn read_timestamp(client: &Client, height: Height) -> Result<u64> {
    let mut reader = client.read_log(height, LogContent::Headers);
    Ok(reader.read_block().await?.header.timestamp_ms)
}

/// Finds the first block at or after `start_ms`; timestamps increase with height. It searches backward from
/// `last_height`, and needs no block before the one that precedes the result, since an archive may be unmounted.
async fn find_first_height(
    start_ms: u64,
    last_height: Height,
    mut read_timestamp: impl AsyncFnMut(Height) -> Result<u64>,
) -> Result<Height> {
    let (mut low, mut high, mut distance) = (Height(1), last_height + 1, 1);
    // Why the block before `low` is not known to be earlier.
    let mut archive_error = None;
    while low < high {
        let probe = low + ((high - low) / 2).max((high - low).saturating_sub(distance));
        match read_timestamp(probe).await {
            Ok(timestamp_ms) if timestamp_ms >= start_ms => {
                (high, distance) = (probe, 2 * distance)
            }
            Ok(_) => (low, archive_error) = (probe + 1, None),
            Err(error) if error.to_string().contains(UNMOUNTED_ARCHIVE_TEXT) => {
                (low, archive_error) = (probe + 1, Some(error));
            }
            Err(error) => return Err(error),
        }
    }
    archive_error.map_or(Ok(low), Err)
}

async fn read_entries(
    client: &Client,
    arguments: &Arguments,
    first_height: Height,
    last_height: Height,
    spool: &mut Spool,
) -> Result<()> {
    let progress_bar = create_progress_bar(last_height + 1 - first_height, "blocks");
    let subject = FeedSubject::Account(arguments.account);
    let mut reader = client.read_feed(subject, FeedCursor::from_height(first_height));
    while reader.get_cursor().height <= last_height {
        for receipt in reader.read_page().await?.entries {
            let (transaction, proof) = (&receipt.transaction, &receipt.proof);
            let Some((kind, debited, credited, amount)) = get_transfer(transaction) else {
                continue;
            };
            // The feed has only the account's own rejections. A reservation is listed by its resolution.
            let is_listed = proof.outcome == Outcome::Settled
                || arguments.include_rejected && proof.outcome != Outcome::Reserved;
            if !is_listed || proof.header.height > last_height {
                continue;
            }
            let amount = i128::from(amount);
            for (party, counterparty, amount) in
                [(debited, credited, -amount), (credited, debited, amount)]
            {
                if party == arguments.account {
                    spool.push_entry(Entry {
                        position: FeedCursor::from_proof(proof),
                        timestamp_ms: proof.header.timestamp_ms,
                        kind: kind.to_owned(),
                        counterparty,
                        amount,
                        outcome: proof.outcome,
                        transaction: transaction.clone(),
                    })?;
                    // A rejected payment to the payer itself, such as a cancellation, is one entry.
                    if proof.outcome != Outcome::Settled {
                        break;
                    }
                }
            }
        }
        progress_bar.set_position(reader.get_cursor().height - first_height);
    }
    Ok(())
}

/// Returns the kind, the debited account, the credited account and the amount of a movement.
fn get_transfer(transaction: &Transaction) -> Option<(&'static str, AccountId, AccountId, u64)> {
    let body = transaction.get_body();
    let kind = match body.operation {
        Operation::Issue { .. } => "issue",
        Operation::Redeem { .. } | Operation::Defund { .. } => "redemption",
        Operation::Return { .. } => "return",
        _ => "payment",
    };
    let movement = body.get_movement()?;
    Some((kind, movement.source, movement.destination, movement.amount))
}

fn write_booked_entries(
    output: impl Write,
    header: &StatementHeader,
    entries: impl Iterator<Item = io::Result<Entry>>,
) -> io::Result<()> {
    let entries = entries.map(|entry| {
        let entry = entry?;
        Ok(BookedEntry {
            position: entry.position,
            time: convert_to_time(entry.timestamp_ms)?,
            amount: entry.amount,
            counterparty: entry.counterparty,
            transaction: entry.transaction,
        })
    });
    camt053::write_statement(output, header, entries)
}

fn write_entries(
    output: impl Write,
    currency: &Currency,
    mut balance: i128,
    entries: impl Iterator<Item = io::Result<Entry>>,
) -> io::Result<()> {
    let header = "time,height,type,counterparty,amount,balance,currency,signer,sequence,remittance,\
                  outcome,uetr,reference,end_to_end_id,debtor_name,creditor_name,details";
    let records = entries.map(|entry| {
        let entry = entry?;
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
        Ok([
            format_timestamp(entry.timestamp_ms),
            entry.position.height.to_string(),
            entry.kind.clone(),
            entry.counterparty.to_string(),
            format_amount(entry.get_movement(), currency.decimals),
            format_amount(balance, currency.decimals),
            currency.code.to_string(),
            body.payer.to_string(),
            format_optional_cell(sequence),
            escape_spreadsheet_cell(&String::from_utf8_lossy(transaction.get_remittance())),
            entry.outcome.to_string(),
            format_optional_cell(details.uetr),
            format_optional_cell(get_sender_reference(details)),
            escape_spreadsheet_cell(&details.end_to_end_id),
            escape_spreadsheet_cell(&details.debtor_name),
            escape_spreadsheet_cell(&details.creditor_name),
            escape_spreadsheet_cell(&Vec::from_iter(other_details).join(" / ")),
        ])
    });
    write_csv(output, header, records)
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
    use vatrena_types::{
        Account, AccountStatus, Digest, Role, StateHeader, ValidatorIndex, merkle::MerkleTree,
    };

    use super::*;

    fn create_proof(timestamp_ms: u64) -> AccountProof {
        let account = Account {
            id: parse_account("alice"),
            role: Role::Customer {
                member: ValidatorIndex(0),
                currency: get_euro(),
            },
            key: derive_key("alice").get_public_key(),
            balance: 0,
            credit_limit: 0,
            status: AccountStatus::Active,
            sequences_digest: Digest::ZERO,
        };
        let tree = MerkleTree::new([account.hash_leaf()]);
        let header = StateHeader {
            height: Height(1),
            block_hash: Digest::ZERO,
            timestamp_ms,
            accounts_root: tree.get_root(),
        };
        AccountProof {
            account,
            sequences: None,
            path: tree.get_path(0),
            certificate: TestNetwork::new(1).certify_statement(header).into(),
        }
    }

    #[tokio::test]
    async fn the_first_block_of_a_period_is_found_without_the_archive() {
        for (archived_count, start_ms) in [
            (0, 0),
            (0, 500),
            (900, 902),
            (900, 990),
            (900, 1_001),
            (900, 901),
            (900, 5),
        ] {
            let read_timestamp = async |Height(height)| match height > archived_count {
                true => Ok(height),
                false => {
                    anyhow::bail!("block {height} is in an archive that this node cannot read")
                }
            };
            let result = find_first_height(start_ms, Height(1_000), read_timestamp).await;
            let is_provable = archived_count == 0 || start_ms > archived_count + 1;
            assert_eq!(result.ok(), is_provable.then_some(Height(start_ms.max(1))));
        }
    }

    #[tokio::test]
    async fn statement_of_an_ended_day_waits_for_a_proof_after_midnight() {
        for (min_timestamp_ms, expected_ms) in [(0, 900), (1_000, 1_000)] {
            let mut proofs = [900, 999, 1_000].into_iter().map(create_proof);
            let read_account = async || Ok(proofs.next().unwrap());
            let proof = read_closing_proof(min_timestamp_ms, read_account).await;
            let timestamp_ms = proof.unwrap().certificate.statement.timestamp_ms;
            assert_eq!(timestamp_ms, expected_ms);
        }
    }
}

//! `vatrena statement`: the movements of an account as CSV or camt.053.
//!
//! The entries come from the account's feed, which is verified to be complete, so none can be missing.

mod csv;
mod entries;
mod pages;

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use tokio::time::timeout;
use vatrena_client::{Client, LogContent};
use vatrena_payment_file::camt053::StatementHeader;
use vatrena_payment_file::period::{Period, PeriodBound};
use vatrena_sender::output_file::replace_file;
use vatrena_types::{AccountId, AccountProof, Height, format_amount};

use self::entries::Entries;
use crate::output::{
    Exit, UsageError, check_output_path, convert_stdout_error, format_timestamp, print_diagnostic,
};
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
    /// The account whose debits and credits to list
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
    /// Also list the reservations of instant payments, and those that were declined or timed out, with an amount of 0
    #[arg(long)]
    include_reserved: bool,
    /// The most entries in a camt.053 file. Page N from 2 on has .pageN before its extension [default: 100000]
    #[arg(long, value_name = "COUNT", requires = "out")]
    page_entries: Option<NonZeroUsize>,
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
        let reason = match format {
            Format::Camt053 if self.include_rejected => {
                "--include-rejected needs --format csv: camt.053 lists only booked entries"
            }
            Format::Camt053 if self.include_reserved => {
                "--include-reserved needs --format csv: camt.053 lists only booked entries"
            }
            Format::Csv if self.page_entries.is_some() => "--page-entries needs --format camt053",
            _ => return Ok(format),
        };
        Err(UsageError(reason.to_owned()))
    }
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let format = arguments.select_format()?;
    let session = Session::open_config(&arguments.connection)?;
    arguments
        .out
        .as_deref()
        .map(check_output_path)
        .transpose()?;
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
    let reader = client.read_statement(&proof, first_height, end_ms).await?;
    let opening_balance = reader.get_opening_balance();
    let last_ms = proof
        .certificate
        .statement
        .timestamp_ms
        .min(end_ms.saturating_sub(1));
    let mut entries = Entries::new(reader, &arguments);
    let result = match format {
        Format::Csv => write_output(arguments.out.as_deref(), |output| {
            csv::write_entries(output, currency, opening_balance, &mut entries)
        }),
        Format::Camt053 => {
            let first_ms = match period.start_ms {
                Some(start_ms) => start_ms,
                None => read_timestamp(client, Height(1)).await?,
            };
            let header = StatementHeader {
                id: pages::generate_statement_id(),
                account: arguments.account,
                currency,
                genesis: &session.genesis,
                period: [
                    convert_to_time(first_ms.min(last_ms))?,
                    convert_to_time(last_ms)?,
                ],
                time_zone: session.time_zone.clone(),
            };
            let keyring = client.get_group().get_keyring();
            pages::write_pages(&arguments, &header, opening_balance, &mut entries, keyring)
        }
    };
    if let Some(error) = entries.read_error {
        return Err(error).context("the statement is incomplete");
    }
    result?;
    let (entry_count, closing_balance) =
        (entries.entry_count, opening_balance + entries.total_change);
    if entries.unreadable_count > 0 {
        print_diagnostic(format_args!(
            "warning: {} entries have encrypted details that this client cannot read",
            entries.unreadable_count
        ));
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

/// Replaces the file at `path` once `write_content` has succeeded. Without a path, it writes to standard output.
fn write_output(
    path: Option<&Path>,
    write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    match path {
        Some(path) => replace_file(path, |file| Ok(write_content(file)?)),
        None => write_content(&mut io::stdout().lock()).map_err(convert_stdout_error),
    }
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

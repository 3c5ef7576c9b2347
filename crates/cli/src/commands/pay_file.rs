//! `vatrena pay-file`: bulk payments from CSV or ISO 20022 pacs.008.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use encoding_rs::Encoding;
use vatrena_client::ReadError;
use vatrena_payment_file::{Decimal, DecimalSeparator, MAX_FILE_BYTES, PaymentFile, ReadOptions};
use vatrena_storage::read_bounded;
use vatrena_types::Reference;

use crate::output::{Exit, UsageError, print_diagnostic, print_line, warn_on_error};
use crate::output_file::{check_writable, replace_file};
use crate::payment_file::{Entry, RunOptions, Summary, UnknownReservation, pay_rows, write_report};
use crate::session::{BusinessDateArguments, ConnectionArguments, Session, check_amount_syntax};

/// The report lists all unpaid rows; standard error only this many.
const MAX_PRINTED_ROWS: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// pacs.008 messages, or a CSV file with the columns payer, payee and amount, and optionally
    /// currency, remittance and payment_id
    file: PathBuf,
    /// Names the file's payments, so that a rerun pays nobody twice; required for a CSV file without
    /// a payment_id, uetr or sequence column
    #[arg(long, value_name = "NAME", value_parser = parse_batch_id)]
    batch_id: Option<String>,
    /// Write the status of each row: CSV for a CSV file, pacs.002 for pacs.008
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Check the file and report earlier outcomes, but send nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the file unless it has this many payments
    #[arg(long, value_name = "COUNT")]
    expected_count: Option<usize>,
    /// Refuse the file unless its amounts have this sum, such as 1234.50
    #[arg(long, value_name = "AMOUNT", value_parser = parse_total)]
    expected_total: Option<Decimal>,
    /// State that no earlier version of Vatrena has paid these rows, where the ledger cannot show it
    #[arg(long)]
    unpaid_before_upgrade: bool,
    /// The lines above the CSV header have no bearing on the payments
    #[arg(long)]
    ignore_title: bool,
    /// Decides CSV amounts such as 1,234 and 1.234, which are otherwise refused
    #[arg(long, value_parser = PossibleValuesParser::new(["point", "comma"]).map(|name| parse_separator(&name)))]
    decimal_separator: Option<DecimalSeparator>,
    /// A CSV column that has no bearing on the payments; may be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: that of the
    /// XML declaration, or else utf-8]
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    #[command(flatten)]
    date: BusinessDateArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

/// Refuses another spelling than the normal one, under which an earlier version may have paid the file.
fn parse_batch_id(text: &str) -> Result<String> {
    let normal = Reference::parse_input(text)?.to_string();
    ensure!(
        normal == text,
        "it has outer spaces or decomposed letters; if no run has used it in that spelling, pass {normal:?}"
    );
    Ok(normal)
}

fn parse_separator(name: &str) -> DecimalSeparator {
    match name {
        "point" => DecimalSeparator::Point,
        _ => DecimalSeparator::Comma,
    }
}

fn parse_total(text: &str) -> Result<Decimal> {
    Ok(Decimal::parse(
        &check_amount_syntax(text)?,
        Some(DecimalSeparator::Point),
    )?)
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("unknown encoding")
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let mut session = Session::open_config(&arguments.connection)?;
    session.business_date = arguments.date.business_date;
    let session = Arc::new(session);
    session.check_can_submit()?;
    let describe_file = || arguments.file.display().to_string();
    let options = ReadOptions {
        encoding: arguments.encoding,
        decimal_separator: arguments.decimal_separator,
        ignored_columns: arguments.ignore_column.clone(),
        ignores_title: arguments.ignore_title,
        expected_count: arguments.expected_count,
        expected_total: arguments.expected_total,
        today: session.time_zone.to_datetime(jiff::Timestamp::now()).date(),
        currencies: Vec::from_iter(
            session
                .genesis
                .currencies
                .iter()
                .map(|currency| currency.code),
        ),
    };
    let bytes = read_bounded(&arguments.file, MAX_FILE_BYTES).with_context(describe_file)?;
    let mut file = PaymentFile::parse(bytes, &options).with_context(describe_file)?;
    if let Some(path) = &arguments.report {
        check_report_path(path, &arguments.file)?;
    }
    let run_options = RunOptions {
        batch_id: arguments.batch_id.as_deref(),
        is_dry_run: arguments.dry_run,
        is_unpaid_before_upgrade: arguments.unpaid_before_upgrade,
    };
    let entries = match pay_rows(&session, &mut file, run_options).await {
        Err(error) if is_network_failure(&error) => {
            print_diagnostic(format_args!(
                "unknown: {error:#}\nthis run paid nothing, but an earlier one may have; \
                 rerun the same command"
            ));
            return Ok(Exit::Unknown);
        }
        result => result.with_context(describe_file)?,
    };
    session.save_high_water_mark();

    let summary = Summary::count_entries(&session.genesis, &entries);
    print_unpaid_rows(&entries, summary.rejected + summary.duplicate);
    let text = if arguments.json {
        serde_json::to_string(&summary)?
    } else {
        summary.to_string()
    };
    warn_on_error(print_line(text));
    if let Some(path) = &arguments.report
        && let Err(error) = replace_file(path, |output| {
            Ok(write_report(
                output,
                &session.genesis,
                &file.messages,
                &entries,
            )?)
        })
    {
        // Exit code 1 would state that nothing was sent.
        print_diagnostic(format_args!(
            "{error:#}\nrerun the same command to get the report; no row is paid twice"
        ));
        return Ok(Exit::Unknown);
    }
    if arguments.dry_run {
        return Ok(summary.get_dry_run_exit());
    }
    if summary.get_exit() == Exit::Unknown {
        print_diagnostic("rerun the same command to finish; no row is paid twice");
    }
    Ok(summary.get_exit())
}

fn is_network_failure(error: &anyhow::Error) -> bool {
    let read_error = error.downcast_ref::<ReadError>();
    error.is::<UnknownReservation>() || read_error.is_some_and(|error| !error.is_access_denied())
}

fn check_report_path(report_path: &Path, input_path: &Path) -> Result<()> {
    let is_input = report_path
        .canonicalize()
        .is_ok_and(|path| input_path.canonicalize().ok() == Some(path));
    ensure!(
        !is_input,
        UsageError("--report would overwrite the payment file".into())
    );
    check_writable(report_path)
}

fn print_unpaid_rows(entries: &[Entry], unpaid_count: usize) {
    let reasons = entries
        .iter()
        .filter_map(|entry| Some((entry, entry.status.get_reason()?)));
    for (Entry { line, status, .. }, reason) in reasons.take(MAX_PRINTED_ROWS) {
        print_diagnostic(format_args!(
            "line {line}: {} ({reason})",
            status.get_name()
        ));
    }
    if unpaid_count > MAX_PRINTED_ROWS {
        let omitted_count = unpaid_count - MAX_PRINTED_ROWS;
        print_diagnostic(format_args!(
            "{omitted_count} more rows are rejected or duplicates; --report lists all"
        ));
    }
}

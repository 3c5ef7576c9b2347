//! `vatrena pay-file`: bulk payments from CSV or ISO 20022 pacs.008.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use encoding_rs::Encoding;
use vatrena_client::SubmitError;
use vatrena_node::signals::StopSignals;
use vatrena_payment_file::{
    Decimal, DecimalSeparator, MAX_FILE_BYTES, PaymentFile, ReadOptions, compute_last_due_date,
};
use vatrena_payments::{FileOptions, PlannedRow, RowStatus};
use vatrena_sender::output_file::replace_file;
use vatrena_sender::{PreparedFile, SendError};
use vatrena_storage::read_bounded;
use vatrena_types::{Day, IdField, Reference};

use crate::client_config::{IdFieldName, SettlementMode};
use crate::output::{
    Exit, UsageError, check_output_path, create_progress_bar, print_diagnostic, print_line,
    warn_on_error,
};
use crate::payment_report::{Summary, write_report};
use crate::session::{BusinessDateArguments, ConnectionArguments, Session, check_amount_syntax};
use crate::transact::is_transient_error;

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
    /// The elements that identify a pacs.008 transaction; a resending must keep them [default: id_fields
    /// of the configuration]
    #[arg(long, value_name = "FIELDS", value_delimiter = ',')]
    id_fields: Option<Vec<IdFieldName>>,
    /// Which accounts a pacs.008 transaction settles between [default: settle_between of the configuration,
    /// or else accounts]
    #[arg(long, value_name = "MODE")]
    settle_between: Option<SettlementMode>,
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
    let normal = Reference::parse_lookup_input(text)?.to_string();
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
    let session = Session::open_config(&arguments.connection)?;
    session.check_can_submit()?;
    if let Some(path) = &arguments.report {
        check_report_path(path, &arguments.file)?;
    }
    let mut file = match prepare_file(&session, &arguments).await {
        Err(error) if is_network_failure(&error) => {
            print_diagnostic(format_args!(
                "unknown: {error:#}\nthis run paid nothing, but an earlier one may have; \
                 rerun the same command"
            ));
            return Ok(Exit::Unknown);
        }
        result => result.with_context(|| arguments.file.display().to_string())?,
    };
    if !arguments.dry_run {
        send_rows(&session, &mut file).await?;
    }
    session.save_high_water_mark();
    let exit = report_rows(&session, &arguments, &file);
    // Freeing a million rows would only delay the exit.
    std::mem::forget(file);
    exit
}

async fn prepare_file(session: &Session, arguments: &Arguments) -> Result<PreparedFile> {
    let bytes = read_bounded(&arguments.file, MAX_FILE_BYTES)?;
    // The reading of an amount depends on the current currencies, and that of a date on the current horizon.
    let head_result = session.follow_changes().await;
    // A malformed file is reported even while the network is unreachable.
    let file = PaymentFile::parse(bytes, &create_read_options(session, arguments))?;
    if let Some((stated, configured)) = arguments.id_fields.as_ref().zip(session.id_fields.as_ref())
    {
        let (stated, configured) = (convert_id_fields(stated), convert_id_fields(configured));
        let mut transfers = file.messages.iter().flat_map(|message| &message.transfers);
        transfers.try_for_each(|ids| ids.check_shared_field(&stated, &configured))?;
    }
    ensure!(
        !file.messages.is_empty() || arguments.settle_between != Some(SettlementMode::Agents),
        "--settle-between agents applies only to pacs.008; a CSV file names accounts of the ledger"
    );
    head_result?;
    let options = FileOptions {
        batch_id: arguments.batch_id.clone(),
        business_date: arguments.date.business_date,
        ignores_title: arguments.ignore_title,
        is_unpaid_before_upgrade: arguments.date.unpaid_before_upgrade,
    };
    session
        .get_sender()
        .prepare_file(file, options, session, arguments.dry_run)
        .await
}

/// Returns the last date that is due. An activation can put the horizon after today, and a sender that states
/// the horizon as its business date can then pay under it.
fn select_due_date(session: &Session, arguments: &Arguments) -> jiff::civil::Date {
    let horizon = session.genesis.get_rules().min_id_horizon;
    let stated_horizon = arguments.date.business_date.filter(|&date| date == horizon);
    compute_last_due_date(
        &session.time_zone,
        session.get_reader().get_ledger_time_ms(),
        stated_horizon.unwrap_or(Day::MIN),
    )
}

fn convert_id_fields(names: &[IdFieldName]) -> Vec<IdField> {
    names.iter().map(|&name| name.into()).collect()
}

fn create_read_options(session: &Session, arguments: &Arguments) -> ReadOptions {
    let id_fields = arguments.id_fields.as_ref().or(session.id_fields.as_ref());
    ReadOptions {
        id_fields: id_fields.map(|names| convert_id_fields(names)),
        encoding: arguments.encoding,
        decimal_separator: arguments.decimal_separator,
        ignored_columns: arguments.ignore_column.clone(),
        ignores_title: arguments.ignore_title,
        expected_count: arguments.expected_count,
        expected_total: arguments.expected_total,
        settles_between_agents: arguments.settle_between.or(session.settle_between)
            == Some(SettlementMode::Agents),
        time_zone: Some(session.time_zone.clone()),
        local_time_reference_ms: (session.is_time_zone_configured)
            .then(|| session.get_reader().get_ledger_time_ms()),
        today: select_due_date(session, arguments),
        currencies: Vec::from_iter(
            session
                .genesis
                .currencies
                .iter()
                .map(|currency| currency.code),
        ),
    }
}

/// Sends until every row has a status, one has failed, or SIGINT or SIGTERM arrives.
async fn send_rows(session: &Session, file: &mut PreparedFile) -> Result<()> {
    let mut signals = StopSignals::install_handlers()?;
    let row_count = file
        .plan
        .rows
        .iter()
        .filter(|row| row.is_sendable())
        .count();
    let progress_bar = create_progress_bar(row_count as u64, "payments");
    let result = tokio::select! {
        result = session.get_sender().send_rows(file, || progress_bar.inc(1)) => result,
        () = signals.wait_for_signal() => Err(anyhow::anyhow!("interrupted")),
    };
    drop(progress_bar);
    if let Err(error) = result {
        print_diagnostic(format_args!("incomplete: {error}"));
    }
    Ok(())
}

fn report_rows(session: &Session, arguments: &Arguments, file: &PreparedFile) -> Result<Exit> {
    let rows = &file.plan.rows;
    let summary = Summary::count_rows(&session.genesis, rows);
    print_unpaid_rows(rows);
    warn_on_error(print_line(match arguments.json {
        true => serde_json::to_string(&summary)?,
        false => summary.to_string(),
    }));
    if let Some(path) = &arguments.report
        && let Err(error) = replace_file(path, |output| {
            Ok(write_report(output, &session.genesis, &file.plan)?)
        })
    {
        // Exit code 1 would state that nothing was sent.
        print_diagnostic(format_args!(
            "{error:#}\nrerun the same command to get the report; no row is paid twice"
        ));
        return Ok(Exit::Unknown);
    }
    if arguments.dry_run {
        let exit = if file
            .plan
            .rows
            .iter()
            .any(|row| row.is_undecided() && row.is_deferred())
        {
            Exit::Unknown
        } else if (rows.iter()).any(|row| row.is_undecided() && !row.refusals.is_empty()) {
            Exit::Rejected
        } else {
            Exit::Success
        };
        return Ok(summary.get_dry_run_exit().max(exit));
    }
    if rows
        .iter()
        .any(|row| row.is_sendable() || row.status == RowStatus::Unknown)
    {
        print_diagnostic("rerun the same command to finish; no row is paid twice");
    }
    Ok(summary.get_exit())
}

fn is_network_failure(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<SendError>() {
        Some(
            SendError::Submit(SubmitError::Invalid(_) | SubmitError::AccessDenied(_))
            | SendError::Deferred(_),
        ) => false,
        Some(SendError::Read(error)) => !error.is_access_denied(),
        Some(_) => true,
        None => is_transient_error(error),
    }
}

fn check_report_path(report_path: &Path, input_path: &Path) -> Result<()> {
    let is_input = report_path
        .canonicalize()
        .is_ok_and(|path| input_path.canonicalize().ok() == Some(path));
    ensure!(
        !is_input,
        UsageError("--report would overwrite the payment file".into())
    );
    check_output_path(report_path)
}

fn print_unpaid_rows(rows: &[PlannedRow]) {
    let mut reasons = rows.iter().filter_map(|row| Some((row, row.get_reason()?)));
    for (PlannedRow { line, status, .. }, reason) in reasons.by_ref().take(MAX_PRINTED_ROWS) {
        let name = status.get_name();
        let cause = reason.message.trim_start_matches("withheld: ");
        print_diagnostic(format_args!("line {line}: {name} ({cause})"));
    }
    if let omitted_count @ 1.. = reasons.count() {
        print_diagnostic(format_args!(
            "{omitted_count} more rows are not settled; --report lists all"
        ));
    }
}

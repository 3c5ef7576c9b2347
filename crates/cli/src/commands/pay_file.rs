//! `vatrena pay-file`: bulk payments from CSV or ISO 20022 pacs.008.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;

use crate::output::{Exit, UsageError, print_diagnostic, print_line, warn_on_error};
use crate::payment_file::{
    DecimalSeparator, Payment, PaymentFile, Summary, create_plan, send_payments, write_csv_report,
    write_status_report,
};
use crate::session::{ConnectionArguments, Session};
use crate::transact::check_writable;

/// The report lists all rejections; standard error only this many.
const MAX_PRINTED_REJECTIONS: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// A pacs.008 message, or a CSV file with the columns payer, payee and amount, and optionally
    /// currency, remittance and sequence
    file: PathBuf,
    /// Names the file's payments, so that a rerun pays nobody twice; required for a CSV file without
    /// a sequence column [default for pacs.008: its MsgId]
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    batch_id: Option<String>,
    /// Write the status of each row: CSV for a CSV file, pacs.002 for pacs.008
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Check the file and report earlier outcomes, but send nothing
    #[arg(long)]
    dry_run: bool,
    /// Decides CSV amounts such as 1,234 and 1.234, which are otherwise refused
    #[arg(long, value_enum)]
    decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as windows-1252
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("unknown encoding")
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Arc::new(Session::open_config(&arguments.connection)?);
    session.check_can_submit()?;
    let describe_file = || arguments.file.display().to_string();
    let mut file = PaymentFile::read_file(
        &arguments.file,
        arguments.encoding,
        arguments.decimal_separator,
    )
    .with_context(describe_file)?;
    if let Some(path) = &arguments.report {
        check_report_path(path, &arguments.file)?;
    }
    let message_id = file.message.as_ref().map(|message| message.id.clone());
    let batch_id = arguments.batch_id.clone().or(message_id);
    let mut plan = create_plan(&session, &mut file, batch_id.as_deref())
        .await
        .with_context(describe_file)?;
    if !arguments.dry_run {
        send_payments(&session, &mut plan).await?;
    }
    session.save_high_water_mark();

    let (genesis, payments) = (&session.genesis, &plan.payments);
    let summary = Summary::count_payments(genesis, payments);
    print_rejections(payments, summary.rejected);
    let text = if arguments.json {
        serde_json::to_string(&summary)?
    } else {
        summary.to_string()
    };
    warn_on_error(print_line(text));
    if let Some(path) = &arguments.report {
        File::create(path)
            .and_then(|output| match &file.message {
                Some(message) => write_status_report(output, message, payments, &summary),
                None => write_csv_report(output, genesis, payments),
            })
            .with_context(|| {
                format!(
                    "cannot write {}; rerun the command to get the report",
                    path.display()
                )
            })?;
    }
    if arguments.dry_run {
        return Ok(Exit::Success);
    }
    if summary.get_exit() == Exit::Unknown {
        print_diagnostic("rerun the same command to finish; no row is paid twice");
    }
    Ok(summary.get_exit())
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

fn print_rejections(payments: &[Payment], rejected_count: usize) {
    let rejections = payments
        .iter()
        .filter_map(|payment| Some((payment.line, payment.get_rejection()?)));
    for (line, reason) in rejections.take(MAX_PRINTED_REJECTIONS) {
        print_diagnostic(format_args!("line {line}: rejected ({reason})"));
    }
    if rejected_count > MAX_PRINTED_REJECTIONS {
        let omitted_count = rejected_count - MAX_PRINTED_REJECTIONS;
        print_diagnostic(format_args!(
            "{omitted_count} more rows were rejected; --report lists all"
        ));
    }
}

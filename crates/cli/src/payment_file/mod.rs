//! Bulk payments from a file.
//!
//! A run has four steps: read the rows, plan them against the ledger, send what the ledger does not
//! have yet, and report. No step keeps local state. Every row maps to a fixed (payer, sequence),
//! which the ledger executes at most once, so a rerun needs only the file.

mod amount;
mod csv_reader;
mod first_outcomes;
mod pacs002;
mod pacs008;
mod plan;
mod problems;
mod report;
mod row;
mod send;
mod sequences;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use encoding_rs::Encoding;

pub use amount::DecimalSeparator;
pub use pacs002::write_status_report;
pub use pacs008::Message;
pub use plan::{Payment, create_plan};
pub use report::{Summary, write_csv_report};
pub use send::send_payments;

use problems::{LineCounter, Problems};
use row::Row;

const MAX_FILE_BYTES: u64 = 1 << 30;

/// The first bytes of an .xlsx or .ods file, and of an .xls file.
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

pub struct PaymentFile {
    rows: Vec<Row>,
    /// The errors of the rows that are missing from `rows`.
    problems: Problems,
    /// Present if the file is a pacs.008 message.
    pub message: Option<Message>,
}

impl PaymentFile {
    /// Reads a CSV file or a pacs.008 message. A byte order mark overrides `encoding`.
    pub fn read_file(
        path: &Path,
        encoding: &'static Encoding,
        separator: Option<DecimalSeparator>,
    ) -> Result<Self> {
        let text = read_text(path, encoding)?;
        let mut problems = Problems::default();
        let (message, rows) = if text.trim_start().starts_with('<') {
            let (message, rows) = pacs008::read_message(&text, &mut problems)?;
            (Some(message), rows)
        } else {
            (
                None,
                csv_reader::read_rows(&text, separator, &mut problems)?,
            )
        };
        if rows.is_empty() {
            problems.into_result()?;
            bail!("the file has no payments");
        }
        Ok(Self {
            rows,
            problems,
            message,
        })
    }
}

/// Returns the text of a file, with `\n` line ends.
fn read_text(path: &Path, encoding: &'static Encoding) -> Result<String> {
    let file = File::open(path)?;
    let mut bytes = Vec::new();
    let is_within_limit = file.metadata()?.len() <= MAX_FILE_BYTES
        && file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 <= MAX_FILE_BYTES;
    ensure!(
        is_within_limit,
        "the file has more than {MAX_FILE_BYTES} bytes; split it"
    );
    ensure!(!bytes.is_empty(), "the file is empty");
    ensure!(
        !WORKBOOK_SIGNATURES
            .iter()
            .any(|signature| bytes.starts_with(signature)),
        "the file is a workbook or an archive; save the sheet as CSV"
    );
    let (text, encoding, has_errors) = encoding.decode(&bytes);
    let text = if text.contains('\r') {
        text.replace("\r\n", "\n").replace('\r', "\n")
    } else {
        text.into_owned()
    };
    if has_errors {
        let offset = text.find(char::REPLACEMENT_CHARACTER).unwrap_or_default();
        bail!(
            "line {} is not valid {}; save the file as UTF-8, \
             or name its encoding, such as --encoding windows-1252",
            LineCounter::new(&text).get_line(offset),
            encoding.name(),
        );
    }
    Ok(text)
}

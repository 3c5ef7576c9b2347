//! Standard output, standard error and exit codes.
//!
//! `println!` panics on a closed pipe, so every command prints through this module.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::Once;

use indicatif::{ProgressBar, ProgressStyle};

/// The exit code of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Success = 0,
    Error = 1,
    Usage = 2,
    Rejected = 3,
    Unknown = 4,
    /// A quorum has certified another chain or other results than the node has.
    /// `deploy/vatrena.service` does not restart it.
    ChainForked = 5,
}

/// An invalid argument that is detected after parsing, since it depends on the network.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// The reader of standard output has closed it, as `head` does.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct ClosedOutput;

/// Converts a failure to write to standard output.
pub fn convert_stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedOutput.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Prints a result line to standard output. A closed pipe is no error, so it cannot change the exit code.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match print_stream_line(line) {
        Err(error) if error.is::<ClosedOutput>() => Ok(()),
        result => result,
    }
}

/// Like [`print_line`], for a command that has only output, and ends successfully when its reader leaves.
pub fn print_stream_line(line: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout().lock(), "{line}").map_err(convert_stdout_error)
}

/// Like [`print_stream_line`], for output that `write` produces in parts.
pub fn write_stream_output(
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    (write(&mut output).and_then(|()| output.flush())).map_err(convert_stdout_error)
}

/// Prints a line to standard error, and ignores a failure to do so.
pub fn print_diagnostic(line: impl Display) {
    let _ = writeln!(io::stderr().lock(), "{line}");
}

/// Reports the failure of a step that must not change the exit code. Once a payment has an
/// outcome, exit code 1 would invite the caller to pay again.
pub fn warn_on_error(result: anyhow::Result<()>) {
    if let Err(error) = result {
        print_diagnostic(format_args!("warning: {error:#}"));
    }
}

/// Like [`warn_on_error`], for a repeated step: it prints only the first failure.
pub fn warn_once(has_warned: &Once, result: anyhow::Result<()>) {
    if result.is_err() {
        has_warned.call_once(|| warn_on_error(result));
    }
}

/// Creates a progress bar on standard error. It is hidden unless that is a terminal.
pub fn create_progress_bar(length: u64, unit: &'static str) -> ProgressBar {
    if !io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let template = "{wide_bar} {human_pos}/{human_len} {prefix}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length)
        .with_style(style)
        .with_prefix(unit)
        .with_finish(indicatif::ProgressFinish::AndClear)
}

/// Formats Unix milliseconds as RFC 3339 in UTC.
pub fn format_timestamp(timestamp_ms: u64) -> String {
    let timestamp = i64::try_from(timestamp_ms).map(jiff::Timestamp::from_millisecond);
    match timestamp {
        Ok(Ok(timestamp)) => format!("{timestamp:.3}"),
        _ => format!("{timestamp_ms} ms"),
    }
}

/// Writes a CSV table. `header` lists the column names, separated by commas.
pub fn write_csv<const COLUMN_COUNT: usize>(
    output: impl Write,
    header: &str,
    records: impl Iterator<Item = io::Result<[String; COLUMN_COUNT]>>,
) -> io::Result<()> {
    let convert_error = |error: csv::Error| match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        kind => io::Error::other(format!("{kind:?}")),
    };
    let mut writer = csv::Writer::from_writer(output);
    writer
        .write_record(header.split(','))
        .map_err(convert_error)?;
    for record in records {
        writer.write_record(record?).map_err(convert_error)?;
    }
    writer.flush()
}

/// Returns third-party text as a CSV cell that no spreadsheet evaluates.
///
/// A spreadsheet may split cells at another delimiter than the file's, so a formula character is
/// escaped after every possible delimiter, and not only at the start of the text.
pub fn escape_spreadsheet_cell(text: &str) -> String {
    let mut cell = String::with_capacity(text.len());
    let mut may_start_cell = true;
    for character in text.chars() {
        if may_start_cell && "=+-@＝＋－＠".contains(character) {
            cell.push('\'');
        }
        let character = if character.is_control() {
            ' '
        } else {
            character
        };
        cell.push(character);
        may_start_cell = ",;|".contains(character)
            || may_start_cell && (character.is_whitespace() || character == '"');
    }
    cell
}

/// Returns `value` as an escaped cell, which is empty for `None`.
pub fn format_optional_cell(value: Option<impl ToString>) -> String {
    value.map_or_else(String::new, |value| {
        escape_spreadsheet_cell(&value.to_string())
    })
}

/// Fails if a result cannot be written to `path`, so that this is known before any money moves.
pub fn check_output_path(path: &std::path::Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        !path.is_file() || vatrena_keys::read_public_key(path).is_err(),
        "cannot write {}: it is a key file",
        path.display()
    );
    vatrena_sender::output_file::check_writable(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_formulas_wherever_a_cell_may_start() {
        for (text, expected) in [
            ("Invoice 17-3, a=b", "Invoice 17-3, a=b"),
            ("=SUM(A1)", "'=SUM(A1)"),
            ("\t @cmd", "  '@cmd"),
            ("x;\"=1+1", "x;\"'=1+1"),
            ("x\r\n=1\u{1b}", "x  =1 "),
        ] {
            assert_eq!(escape_spreadsheet_cell(text), expected);
        }
    }

    #[test]
    fn key_file_is_no_output_path() {
        let directory = tempfile::tempdir().unwrap();
        let key_path = directory.path().join("alice.key");
        check_output_path(&key_path).unwrap();
        vatrena_keys::SigningKey::generate_file(&key_path, None).unwrap();
        check_output_path(&key_path).unwrap_err();
    }
}

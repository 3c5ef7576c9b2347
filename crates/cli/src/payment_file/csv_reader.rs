//! Reads payments from CSV as spreadsheets save it.
//!
//! The header is the first line that names the required columns under one of the supported
//! delimiters. Lines above it (a title, Excel's `sep=;`), empty rows and unknown columns are
//! ignored. Every other row must have exactly the header's field count, because an unquoted
//! `12,50` would otherwise be read as 12.

use anyhow::{Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};

use super::amount::DecimalSeparator;
use super::problems::{LineCounter, Problems, quote_cell};
use super::row::{Cells, Row};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The header must be within this many lines of the start of the file.
const MAX_HEADER_LINE: usize = 50;

const PAYER_NAMES: &[&str] = &["payer", "from", "debtor"];
const PAYEE_NAMES: &[&str] = &["payee", "to", "creditor"];
const AMOUNT_NAMES: &[&str] = &["amount"];
const CURRENCY_NAMES: &[&str] = &["currency"];
const REMITTANCE_NAMES: &[&str] = &["remittance", "reference", "memo"];
const SEQUENCE_NAMES: &[&str] = &["sequence"];

/// The delimiter and the column indexes of a table.
struct Layout {
    delimiter: u8,
    field_count: usize,
    /// Fields from this index on have no column name and must be empty.
    named_field_count: usize,
    payer: usize,
    payee: usize,
    amount: usize,
    currency: Option<usize>,
    remittance: Option<usize>,
    sequence: Option<usize>,
}

/// Reads the rows of `text`, whose line ends are `\n`. Invalid rows go to `problems`.
pub fn read_rows(
    text: &str,
    separator: Option<DecimalSeparator>,
    problems: &mut Problems,
) -> Result<Vec<Row>> {
    let (layout, body_offset) = find_header(text)?;
    let body = &text[body_offset..];
    let mut reader = create_reader(body, layout.delimiter);
    let mut line_counter = LineCounter::new(text);
    let mut record = StringRecord::new();
    let mut rows = Vec::new();
    let mut end = 0;
    while reader.read_record(&mut record)? {
        let start = std::mem::replace(&mut end, reader.position().byte() as usize);
        let source = body[start..end].trim_start_matches('\n');
        let line = line_counter.get_line(body_offset + end - source.len());
        if record.iter().all(|field| field.trim().is_empty()) {
            continue;
        }
        if problems
            .check_result(line, layout.check_shape(&record, source))
            .is_some()
        {
            let cells = layout.get_cells(&record);
            rows.extend(Row::parse(line, &cells, separator, problems));
        }
    }
    Ok(rows)
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
}

/// Returns the layout, and the offset of the first line after the header.
fn find_header(text: &str) -> Result<(Layout, usize)> {
    let mut offset = 0;
    for (index, line) in text.split_inclusive('\n').take(MAX_HEADER_LINE).enumerate() {
        offset += line.len();
        for delimiter in DELIMITERS {
            let mut header = StringRecord::new();
            create_reader(line, delimiter).read_record(&mut header)?;
            if let Some(layout) = Layout::parse(&header, delimiter, index + 1)? {
                return Ok((layout, offset));
            }
        }
    }
    bail!(
        "none of the first {MAX_HEADER_LINE} lines is a header with the columns \
         payer (or from), payee (or to) and amount"
    )
}

impl Layout {
    /// Returns `None` if `header` lacks a required column.
    fn parse(header: &StringRecord, delimiter: u8, line: usize) -> Result<Option<Self>> {
        let find_column = |names: &[&str]| {
            let is_match = |field: &str| names.iter().any(|name| field.eq_ignore_ascii_case(name));
            let mut indexes = (0..header.len()).filter(|&index| is_match(header[index].trim()));
            let index = indexes.next();
            if let (Some(first), Some(second)) = (index, indexes.next()) {
                let (first, second, name) = (first + 1, second + 1, names[0]);
                bail!("line {line}: columns {first} and {second} both name the {name}");
            }
            Ok(index)
        };
        let (Some(payer), Some(payee), Some(amount)) = (
            find_column(PAYER_NAMES)?,
            find_column(PAYEE_NAMES)?,
            find_column(AMOUNT_NAMES)?,
        ) else {
            return Ok(None);
        };
        let is_unnamed = |field: &&str| field.trim().is_empty();
        Ok(Some(Self {
            delimiter,
            field_count: header.len(),
            named_field_count: header.len() - header.iter().rev().take_while(is_unnamed).count(),
            payer,
            payee,
            amount,
            currency: find_column(CURRENCY_NAMES)?,
            remittance: find_column(REMITTANCE_NAMES)?,
            sequence: find_column(SEQUENCE_NAMES)?,
        }))
    }

    /// Checks that `record`, parsed from `source`, has one field for each column.
    fn check_shape(&self, record: &StringRecord, source: &str) -> Result<()> {
        // The csv crate reads an unterminated quoted field to the end of the file, which would
        // silently drop every later payment.
        let is_multiline = source.trim_end().contains('\n');
        ensure!(
            !is_multiline || source.matches('"').count().is_multiple_of(2),
            "a quoted field has no closing quote"
        );
        ensure!(
            record.len() == self.field_count,
            "expected {} fields as in the header, found {}; a value that contains {:?} needs quotes",
            self.field_count,
            record.len(),
            char::from(self.delimiter),
        );
        let mut unnamed_fields = record.iter().skip(self.named_field_count);
        if let Some(field) = unnamed_fields.find(|field| !field.trim().is_empty()) {
            bail!("{} is in a column without a name", quote_cell(field));
        }
        Ok(())
    }

    fn get_cells<'a>(&self, record: &'a StringRecord) -> Cells<'a> {
        let get_cell = |index: usize| record[index].trim();
        Cells {
            payer: get_cell(self.payer),
            payee: get_cell(self.payee),
            amount: get_cell(self.amount),
            currency: self.currency.map_or("", get_cell),
            remittance: self.remittance.map_or("", get_cell),
            sequence: self.sequence.map(get_cell),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Returns each row as `line payer payee cents remittance`, or the whole error text.
    fn describe_rows(text: &str) -> Result<Vec<String>, String> {
        let mut problems = Problems::default();
        let rows = read_rows(text, None, &mut problems).map_err(|error| error.to_string())?;
        problems.into_result().map_err(|error| error.to_string())?;
        let describe_row = |row: Row| {
            let cents = row.amount.to_minor_units(2).unwrap_or_default();
            let (line, payer, payee) = (row.line, row.payer, row.payee);
            format!("{line} {payer} {payee} {cents} {}", row.remittance)
        };
        Ok(rows.into_iter().map(describe_row).collect())
    }

    #[test]
    fn reads_a_spreadsheet_export() {
        let text = "sep=;\nPayroll, March\n\n Amount ;To;FROM;Memo;Note;\n\n\
                    1.234,50 €;bob;alice;\"two\nlines\";x;\n;;;;;\n  \n7;alice;bob;Cafe\u{301};;";
        assert_eq!(
            describe_rows(text).unwrap(),
            [
                "6 alice bob 123450 two\nlines",
                "10 bob alice 700 Caf\u{e9}"
            ]
        );
    }

    #[test]
    fn names_every_invalid_row_by_line() {
        let text = "payer,payee,amount,sequence\nalice,bob,1,1\n\nalice,,\"1,200\",x\n\
                    alice,bob,12,50,3\n";
        let error = describe_rows(text).unwrap_err();
        for expected in [
            "4 errors",
            "line 4: payee is empty",
            "line 4: amount \"1,200\" is ambiguous",
            "line 4: sequence \"x\"",
            "line 5: expected 4 fields as in the header, found 5",
        ] {
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn refuses_tables_that_would_be_misread() {
        for (text, expected) in [
            (
                "from,to,amount,memo\nalice,bob,12,50,\n",
                "line 2: expected 4",
            ),
            (
                "from,to,amount,\nalice,bob,12,50\n",
                "line 2: \"50\" is in a column",
            ),
            (
                "from,to,amount,memo\na,b,1,\"x\na,b,2,y\n",
                "line 2: a quoted field",
            ),
            (
                "from,to,amount,Amount\n",
                "columns 3 and 4 both name the amount",
            ),
            (
                "from,to,amount,currency\na,b,$1,EUR\n",
                "the amount is in USD",
            ),
            ("alice,bob,1\n", "is a header"),
        ] {
            let error = describe_rows(text).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    proptest! {
        #[test]
        fn never_panics(body in "[ab1,.\"\n é\u{feff}]{0,60}") {
            let _ = describe_rows(&format!("from,to,amount\n{body}"));
        }
    }
}

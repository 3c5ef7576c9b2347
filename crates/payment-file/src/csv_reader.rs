//! Reads payments from CSV as spreadsheets save it.
//!
//! The header is the first line that names the required columns under one of the supported
//! delimiters. A title above it, Excel's `sep=;` and empty rows are skipped. Every other row must
//! have exactly the header's field count, because an unquoted `12,50` would otherwise be read as 12.

use std::io::Read;

use anyhow::{Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use vatrena_types::{CurrencyCode, PaymentDetails, RoutingId};

use crate::ReadOptions;
use crate::agents::Agents;
use crate::amount::{Decimal, split_currency};
use crate::csv_columns::Column;
use crate::dates::{check_is_due, extract_digits};
use crate::problems::{LineCounter, ReasonCode, Refusals, quote_cell};
use crate::row::{
    Row, RowList, Transfer, normalize_text, parse_account, parse_currency, parse_reference,
    parse_uetr,
};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The header must be within this many lines of the start of the file.
const MAX_HEADER_LINE: usize = 50;
/// Well above the size of a transaction. The parser needs nine bytes of memory for each delimiter.
const MAX_RECORD_BYTES: usize = 1 << 20;

/// The delimiter and the columns of a table.
struct Layout<'a> {
    delimiter: u8,
    header: StringRecord,
    columns: Vec<Column>,
    /// The currency in the heading of the amounts, and those in the title.
    currencies: Vec<CurrencyCode>,
    options: &'a ReadOptions,
}

/// Reads the rows of `text`, whose line ends are `\n`.
pub fn read_rows(text: &str, options: &ReadOptions) -> Result<Vec<Row>> {
    let (mut layout, header_offset, body_offset) = find_header(text, options)?;
    layout.read_title(&text[..header_offset])?;
    let body = &text[body_offset..];
    let mut reader = create_reader(body.as_bytes().take(0), layout.delimiter);
    let mut line_counter = LineCounter::new(text);
    let (mut record, mut list, mut end) = (StringRecord::new(), RowList::default(), 0);
    loop {
        let start = body.len() - body[end..].trim_start_matches('\n').len();
        let line = line_counter.get_line(body_offset + start);
        reader
            .get_mut()
            .set_limit((start - end + MAX_RECORD_BYTES) as u64);
        let result = reader.read_record(&mut record);
        ensure!(
            reader.get_ref().limit() > 0,
            "line {line} has more than {MAX_RECORD_BYTES} bytes, or a quote that is not closed"
        );
        if !result? {
            return Ok(list.rows);
        }
        end = reader.position().byte() as usize;
        if record.iter().all(|field| field.trim().is_empty()) {
            continue;
        }
        let mut refusals = Refusals::default();
        let shape = layout.check_shape(&record, &body[start..end]);
        let mut transfer = None;
        if (refusals.check_result(ReasonCode::InvalidFormat, shape)).is_some() {
            layout.check_unknown_columns(&record, line)?;
            transfer = layout.parse_transfer(&record, &mut refusals);
        }
        list.push_row(Row {
            line,
            transfer,
            refusals: refusals.0,
        })?;
    }
}

fn create_reader<R: Read>(input: R, delimiter: u8) -> csv::Reader<R> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(input)
}

fn parse_line(line: &str, delimiter: u8) -> Result<StringRecord> {
    let mut record = StringRecord::new();
    create_reader(line.as_bytes(), delimiter).read_record(&mut record)?;
    Ok(record)
}

/// Returns the layout, and the offsets of the header and of the line after it.
fn find_header<'a>(text: &str, options: &'a ReadOptions) -> Result<(Layout<'a>, usize, usize)> {
    let mut offset = 0;
    for (line, line_text) in (1..=MAX_HEADER_LINE).zip(text.split_inclusive('\n')) {
        ensure!(
            line_text.len() <= MAX_RECORD_BYTES,
            "line {line} has more than {MAX_RECORD_BYTES} bytes"
        );
        for delimiter in DELIMITERS {
            let header = parse_line(line_text, delimiter)?;
            if let Some(layout) = Layout::parse(header, delimiter, line, options)? {
                return Ok((layout, offset, offset + line_text.len()));
            }
        }
        offset += line_text.len();
    }
    bail!(
        "none of the first {MAX_HEADER_LINE} lines is a header with the columns \
         payer (or from), payee (or to) and amount"
    )
}

impl<'a> Layout<'a> {
    /// Returns `None` if `header` lacks a required column.
    fn parse(
        header: StringRecord,
        delimiter: u8,
        line: usize,
        options: &'a ReadOptions,
    ) -> Result<Option<Self>> {
        let parse_heading = |heading| Column::parse(heading, &options.ignored_columns);
        let (columns, currencies): (Vec<_>, Vec<_>) = header.iter().map(parse_heading).unzip();
        let required = [Column::Payer, Column::Payee, Column::Amount];
        if !required.iter().all(|column| columns.contains(column)) {
            return Ok(None);
        }
        for (index, column) in columns.iter().enumerate() {
            if !column.is_repeatable()
                && let Some(first_index) = columns[..index].iter().position(|other| other == column)
            {
                bail!(
                    "line {line}: columns {} and {} have the same meaning",
                    quote_cell(&header[first_index]),
                    quote_cell(&header[index]),
                );
            }
        }
        Ok(Some(Self {
            delimiter,
            header,
            columns,
            currencies: currencies.into_iter().flatten().collect(),
            options,
        }))
    }

    /// Applies lines such as `Currency: JPY` and `Value date: 2027-03-31` above the header. Fails if one
    /// is a payment, as after sorting the header with the rows.
    fn read_title(&mut self, title: &str) -> Result<()> {
        for (index, line) in title.lines().enumerate() {
            let record = parse_line(line, self.delimiter)?;
            ensure!(
                record.len() != self.columns.len()
                    || (self.parse_transfer(&record, &mut Refusals::default())).is_none(),
                "line {} is a payment above the header",
                index + 1
            );
            let (name, text) = line
                .split_once([':', char::from(self.delimiter)])
                .unwrap_or_default();
            let text = text.trim_matches(|character: char| !character.is_alphanumeric());
            let result =
                match Column::parse(name.trim_matches(['"', '#']), &self.options.ignored_columns) {
                    (Column::Currency, _) => {
                        parse_currency(text).map(|code| self.currencies.push(code))
                    }
                    (Column::Date, _) if extract_digits(text).is_some() => {
                        check_is_due(name, text, self.options.today)
                    }
                    _ => Ok(()),
                };
            result.map_err(|message| anyhow!("line {}: {message}", index + 1))?;
        }
        Ok(())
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
            record.len() == self.columns.len(),
            "expected {} fields as in the header, found {}; a value that contains {:?} needs quotes",
            self.columns.len(),
            record.len(),
            char::from(self.delimiter),
        );
        Ok(())
    }

    /// Iterates over the column, the heading and the trimmed text of each cell.
    fn iter_cells<'b>(
        &'b self,
        record: &'b StringRecord,
    ) -> impl Iterator<Item = (Column, &'b str, &'b str)> {
        (self.columns.iter().zip(&self.header).zip(record))
            .map(|((&column, heading), text)| (column, heading.trim(), text.trim()))
    }

    fn check_unknown_columns(&self, record: &StringRecord, line: u64) -> Result<()> {
        let mut cells = self.iter_cells(record);
        match cells.find(|&(column, _, text)| column == Column::Unknown && !text.is_empty()) {
            None => Ok(()),
            Some((_, "", text)) => {
                bail!(
                    "line {line}: {} is in a column without a name",
                    quote_cell(text)
                )
            }
            Some((_, heading, _)) => bail!(
                "line {line}: column {0} is unknown; if it has no bearing on the payments, \
                 pass --ignore-column {0}",
                quote_cell(heading)
            ),
        }
    }

    fn parse_transfer(&self, record: &StringRecord, refusals: &mut Refusals) -> Option<Transfer> {
        use ReasonCode::*;
        let (mut payer, mut payee, mut amount, mut sequence) = (None, None, None, None);
        let (mut details, mut agents) = (PaymentDetails::default(), Agents::default());
        let (mut currencies, mut remittance) = (self.currencies.clone(), String::new());
        let mut date_digits = None;
        for (column, heading, text) in self.iter_cells(record) {
            match column {
                Column::Payer => {
                    payer =
                        refusals.check_result(InvalidDebtorAccount, parse_account("payer", text));
                }
                Column::Payee => {
                    payee =
                        refusals.check_result(InvalidCreditorAccount, parse_account("payee", text));
                }
                Column::Amount => {
                    let (number, code) = split_currency(text);
                    currencies.extend(code.and_then(|code| code.parse::<CurrencyCode>().ok()));
                    let result = Decimal::parse(number, self.options.decimal_separator)
                        .map_err(|error| format!("amount {} {error}", quote_cell(text)));
                    amount = refusals.check_result(InvalidAmount, result);
                }
                Column::Sequence => {
                    sequence = refusals.check_result(InvalidFormat, parse_sequence(text))
                }
                Column::PaymentId => {
                    let result =
                        check_id_notation(text).and_then(|()| parse_reference("payment id", text));
                    details.reference = refusals.check_result(InvalidFormat, result);
                }
                Column::Uetr if text.is_empty() && self.columns.contains(&Column::PaymentId) => {}
                Column::Uetr => {
                    details.uetr = refusals.check_result(InvalidFormat, parse_uetr(text))
                }
                _ if text.is_empty() => {}
                Column::Currency => {
                    currencies
                        .extend(refusals.check_result(NotAllowedCurrency, parse_currency(text)));
                }
                Column::Remittance => remittance = normalize_text(text),
                Column::EndToEndId => details.end_to_end_id = normalize_text(text),
                Column::PayerName => details.debtor_name = normalize_text(text),
                Column::PayeeName => details.creditor_name = normalize_text(text),
                Column::PayerAgent => {
                    agents
                        .debtor
                        .extend(refusals.check_result(IncorrectBankIdentifier, parse_agent(text)));
                }
                Column::PayeeAgent => {
                    agents
                        .creditor
                        .extend(refusals.check_result(IncorrectBankIdentifier, parse_agent(text)));
                }
                Column::Date => {
                    date_digits = date_digits.max(extract_digits(text));
                    refusals
                        .check_result(InvalidDate, check_is_due(heading, text, self.options.today));
                }
                Column::Attribute(name) => details
                    .attributes
                    .push((name.to_owned(), normalize_text(text))),
                Column::Ignored | Column::Unknown => {}
            }
        }
        if let Some([first, second]) = currencies
            .array_windows()
            .find(|[first, second]| first != second)
        {
            refusals.add_refusal(
                NotAllowedCurrency,
                format_args!("the row is in both {first} and {second}"),
            );
        }
        // The order of the columns is no part of a payment.
        details.attributes.sort();
        details.attributes.shrink_to_fit();
        Some(Transfer {
            payer: Some(payer?),
            payee: Some(payee?),
            amount: amount?,
            currency: currencies.pop(),
            remittance: remittance.into(),
            sequence,
            date_digits,
            details: (details != PaymentDetails::default()).then(|| Box::new(details)),
            agents: agents.into_option(),
        })
    }
}

fn parse_agent(text: &str) -> Result<RoutingId, String> {
    text.parse()
        .map_err(|_| format!("{} is not a BIC or a routing number", quote_cell(text)))
}

/// Refuses an id that a spreadsheet may rewrite as a number, since the re-saved file would then
/// name a new payment: `0012`, `12.0`, `1E5`, or more digits than a double holds.
fn check_id_notation(text: &str) -> Result<(), String> {
    let is_number = text.starts_with(|first: char| first.is_ascii_digit() || "+-.".contains(first))
        && text.replace(',', ".").parse::<f64>().is_ok();
    let is_canonical = text.len() <= 11 && text.parse().is_ok_and(|id: u64| id.to_string() == text);
    if is_number && !is_canonical {
        return Err(format!(
            "payment id {} is a number that a spreadsheet changes when it saves the file; \
             use up to 11 digits without leading zeros, or start the ids with a letter",
            quote_cell(text)
        ));
    }
    Ok(())
}

fn parse_sequence(cell: &str) -> Result<u64, String> {
    // A numeric cell format saves 12 as 12.0 or 12,00. Three zeros could be a thousands group.
    let integer = match cell.split_once(['.', ',']) {
        Some((integer, "0" | "00")) => integer,
        _ => cell,
    };
    integer.parse().map_err(|_| {
        let cell = quote_cell(cell);
        format!("sequence {cell} is not an integer from 0 to {}", u64::MAX)
    })
}

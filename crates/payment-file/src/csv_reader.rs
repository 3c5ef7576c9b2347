//! Reads payments from CSV as spreadsheets save it.
//!
//! The header is the first line that names the required columns under one of the supported
//! delimiters. Excel's `sep=;` and empty rows are skipped. Every other row below it must have exactly
//! the header's field count, because an unquoted `12,50` would otherwise be read as 12.

use std::io::Read;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use vatrena_types::{CurrencyCode, Digest, PaymentDetails, RoutingId};

use crate::agents::Agents;
use crate::amount::AmountText;
use crate::csv_columns::{Column, is_column_name, may_be_note, normalize_heading};
use crate::csv_ids::{check_id_notation, check_sequence_digits};
use crate::csv_split_amount::{FieldKind, check_amount_is_whole};
use crate::csv_title::Title;
use crate::csv_words::is_currency_code;
use crate::dates::{check_is_due, is_date, normalize_date};
use crate::problems::{LineCounter, ReasonCode, Refusals, quote_cell};
use crate::row::{Row, RowList, Transfer, normalize_text, parse_account, parse_currency};
use crate::{PaymentFile, ReadOptions};

const DELIMITERS: [u8; 4] = *b",;\t|";
const IGNORED_CELLS_DOMAIN: &str = "vatrena/5/payment-file/ignored-cells";

/// The header must be within this many lines of the start of the file.
const MAX_HEADER_LINE: usize = 50;
/// Well above the size of a transaction. The parser needs nine bytes of memory for each delimiter.
const MAX_RECORD_BYTES: usize = 1 << 20;

/// The delimiter and the columns of a table.
struct Layout<'a> {
    delimiter: u8,
    header: StringRecord,
    columns: Vec<Column>,
    field_kinds: Vec<FieldKind>,
    /// The currency in the heading of the amounts, and those in the title.
    currencies: Vec<CurrencyCode>,
    options: &'a ReadOptions,
}

/// Reads the rows of `text`, whose line ends are `\n`.
pub fn read_file(text: &str, options: &ReadOptions) -> Result<PaymentFile> {
    let (mut layout, header_offset, body_offset) = find_header(text, options)?;
    let mut title = layout.read_title(&text[..header_offset])?;
    // An unknown heading is a note only if its column is empty, so this error follows those of the rows.
    let note_result =
        layout.read_header_note(&mut title, text[..header_offset].lines().count() + 1);
    layout.currencies.extend(&title.currencies);
    let title_deferral = title
        .find_future_date(options.today)
        .map(|(line, message)| {
            let error = create_title_error(line, message);
            ReasonCode::FutureDate.with_message(format_args!("the title on {error}"))
        });
    let mut has_values = vec![false; layout.columns.len()];
    let body = &text[body_offset..];
    let mut reader = create_reader(body.as_bytes().take(0), layout.delimiter);
    let mut line_counter = LineCounter::new(text);
    let (mut record, mut list, mut end) = (StringRecord::new(), RowList::default(), 0);
    let mut ignored_cells_sum = 0;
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
            note_result?;
            ignored_cells_sum = layout.add_ignored_notes(ignored_cells_sum, &has_values);
            return Ok(PaymentFile {
                rows: list.rows,
                messages: Vec::new(),
                title_digest: title.compute_digest(),
                ignored_cells_digest: (ignored_cells_sum != 0)
                    .then(|| Digest::hash_value(IGNORED_CELLS_DOMAIN, &ignored_cells_sum)),
            });
        }
        end = reader.position().byte() as usize;
        if record.iter().all(|field| field.trim().is_empty()) {
            continue;
        }
        for (has_value, field) in has_values.iter_mut().zip(&record) {
            *has_value |= !field.trim().is_empty();
        }
        let mut refusals = Refusals::default();
        let shape = layout.check_shape(&record, &body[start..end]);
        let mut transfer = None;
        if (refusals.check_result(ReasonCode::InvalidFormat, shape)).is_some() {
            layout.check_unknown_columns(&record, line)?;
            transfer = layout.parse_transfer(&record, &mut refusals);
            ignored_cells_sum = layout.add_ignored_cells(ignored_cells_sum, &record);
        }
        refusals.0.extend(title_deferral.clone());
        list.push_row(Row {
            line,
            transfer,
            has_unparsable_amount: false,
            ambiguous_amount: None,
            refusals: refusals.0,
        })?;
    }
}

fn create_title_error(line: usize, message: String) -> anyhow::Error {
    anyhow!(
        "line {line}: {message}; if the title has no bearing on the payments, \
         pass --ignore-title, which also skips the checks of its currencies and dates"
    )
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
        let mut headings = Vec::from_iter(header.iter().map(parse_heading));
        // Beside `amount`, a column such as `amount_usd` must be empty.
        if headings.contains(&(Column::Amount, None)) {
            for heading in headings
                .iter_mut()
                .filter(|(_, currency)| currency.is_some())
            {
                *heading = (Column::Unknown, None);
            }
        }
        let (columns, currencies): (Vec<_>, Vec<_>) = headings.into_iter().unzip();
        let required = [Column::Payer, Column::Payee, Column::Amount];
        if !required.iter().all(|column| columns.contains(column)) {
            return Ok(None);
        }
        let layout = Self {
            field_kinds: Vec::from_iter(
                columns
                    .iter()
                    .zip(&header)
                    .map(|(&column, heading)| FieldKind::new(column, heading)),
            ),
            delimiter,
            header,
            columns,
            currencies: currencies.into_iter().flatten().collect(),
            options,
        };
        (layout.check_columns()).map_err(|error| anyhow!("line {line}: {error}"))?;
        Ok(Some(layout))
    }

    /// Adds the hash of each ignored cell of `record` to `sum`, which so depends on no order.
    fn add_ignored_cells(&self, sum: u128, record: &StringRecord) -> u128 {
        let cells = self.iter_cells(record);
        let cells =
            cells.filter(|&(column, _, text)| column == Column::Ignored && !text.is_empty());
        cells.fold(sum, |sum, (.., text)| {
            let Digest(digest) = Digest::hash_value(IGNORED_CELLS_DOMAIN, &normalize_text(text));
            sum.wrapping_add(u128::from_le_bytes(std::array::from_fn(|index| {
                digest[index]
            })))
        })
    }

    /// Adds to `sum`, as an ignored cell, each note that `--ignore-column` names.
    fn add_ignored_notes(&self, sum: u128, has_values: &[bool]) -> u128 {
        let notes = self
            .header
            .iter()
            .zip(has_values)
            .map(|(heading, has_value)| {
                if !has_value && may_be_note(heading) {
                    heading
                } else {
                    ""
                }
            });
        self.add_ignored_cells(sum, &notes.collect())
    }

    fn has_reference_column(&self) -> bool {
        (self.columns.iter().zip(&self.header)).any(|(&column, heading)| {
            column == Column::PaymentId && normalize_heading(heading) == "reference"
        })
    }

    fn check_columns(&self) -> Result<()> {
        let find_heading = |column: Column| {
            let index = self.columns.iter().position(|&other| other == column)?;
            Some(quote_cell(&self.header[index]))
        };
        let advice = match self.has_reference_column() {
            true => "; if \"reference\" is only text for the payee, rename it to remittance",
            false => "",
        };
        for (index, column) in self.columns.iter().enumerate() {
            ensure!(
                column.is_repeatable() || !self.columns[..index].contains(column),
                "columns {} and {} have the same meaning{advice}",
                find_heading(*column).unwrap_or_default(),
                quote_cell(&self.header[index]),
            );
        }
        // A transaction claims either, so the other would be left free for a second payment.
        let id_heading = find_heading(Column::PaymentId).or(find_heading(Column::Uetr));
        if let Some((sequence, id)) = find_heading(Column::Sequence).zip(id_heading) {
            let versions = match self.has_reference_column() {
                true => "a version before 0.3.0",
                false => "version 0.1.0",
            };
            bail!(
                "columns {sequence} and {id} both identify the payments, and a payment has only one of the two{advice}\n\
                 if these rows were ever sent without {id}, or by {versions}, pass --ignore-column {id}; \
                 otherwise pass --ignore-column {sequence}"
            );
        }
        Ok(())
    }

    /// Reads the lines above the header. Fails if one is a payment, as after
    /// sorting the header with the rows.
    fn read_title(&self, text: &str) -> Result<Title> {
        let mut title = Title::default();
        for (line, line_text) in (1..).zip(text.lines()) {
            let record = parse_line(line_text, self.delimiter)?;
            ensure!(
                !self.may_be_payment(&record),
                "line {line} is a payment above the header"
            );
            title.add_words(line_text);
            if !self.options.ignores_title {
                (title.read_line(line, line_text, self.options))
                    .map_err(|message| create_title_error(line, message))?;
            }
        }
        Ok(title)
    }

    /// Adds the unknown headings that may be notes to `title`, as its last line.
    fn read_header_note(&self, title: &mut Title, line: usize) -> Result<()> {
        let (mut notes, mut follows_date) = (Vec::new(), false);
        let cells = self.iter_cells(&self.header);
        for (column, heading, _) in cells.filter(|(_, heading, _)| !heading.is_empty()) {
            if column == Column::Unknown && may_be_note(heading) {
                notes.push(heading);
                if follows_date {
                    title.add_date_label();
                }
            }
            follows_date = column == Column::Date;
        }
        title.add_words(&notes.join(";"));
        // `Project 12` states no unit and no date.
        notes.retain(|heading| !is_column_name(heading));
        let note = notes.join(";");
        if !self.options.ignores_title {
            (title.read_line(line, &note, self.options))
                .map_err(|message| {
                    anyhow!(
                        "line {line}: {} is above no value, so it is read as a title: {message}; if such a \
                         heading has no bearing on the payments, name it with --ignore-column",
                        quote_cell(&note)
                    )
                })?;
        }
        Ok(())
    }

    /// Returns whether `record` has two accounts and a number where a row has them. The number and one of
    /// the accounts may be invalid. A date, a month or a time is no number.
    fn may_be_payment(&self, record: &StringRecord) -> bool {
        let has_valid_account = self.iter_cells(record).any(|(column, _, text)| {
            matches!(column, Column::Payer | Column::Payee)
                && parse_account("account", text).is_ok()
        });
        let is_present = |(column, _, text): &(Column, &str, &str)| match column {
            Column::Payer | Column::Payee => !text.is_empty(),
            Column::Amount => {
                let amount = AmountText::split_text(text);
                let number = amount.get_number();
                let has_date_separator =
                    number
                        .as_bytes()
                        .array_windows()
                        .any(|[before, separator, after]| {
                            before.is_ascii_digit()
                                && b"-/:".contains(separator)
                                && after.is_ascii_digit()
                        });
                let is_code_or_symbol = |unit: &str| {
                    !unit.contains(char::is_lowercase) && unit.chars().count() <= 3
                        || is_currency_code(unit)
                };
                number.contains(|character: char| character.is_ascii_digit())
                    && amount.iter_units().all(is_code_or_symbol)
                    && !(has_date_separator || number.contains('.') && is_date(number))
                    && !number
                        .contains(|other: char| other.is_alphabetic() && !"eE".contains(other))
            }
            _ => false,
        };
        has_valid_account && self.iter_cells(record).filter(is_present).count() == 3
    }

    fn is_payment(&self, record: &StringRecord) -> bool {
        (self.parse_transfer(record, &mut Refusals::default())).is_some()
    }

    /// Checks that `record`, parsed from `source`, is one row with one field for each column.
    fn check_shape(&self, record: &StringRecord, source: &str) -> Result<()> {
        let delimiter = char::from(self.delimiter);
        let is_multiline = source.trim_end().contains('\n');
        check_quotes(source, delimiter)?;
        ensure!(
            record.len() == self.columns.len(),
            "expected {} fields as in the header, found {}; a value that contains {delimiter:?} needs quotes",
            self.columns.len(),
            record.len(),
        );
        // Two stray quotes that leave the field count intact enclose a row, or the delimiters of one.
        let is_payment = |line: &str| {
            parse_line(line, self.delimiter).is_ok_and(|record| self.is_payment(&record))
        };
        let encloses_row = |field: &str| {
            field.contains('\n') && field.matches(delimiter).count() + 1 >= self.columns.len()
                || field.lines().skip(1).any(is_payment)
        };
        ensure!(
            !is_multiline || !record.iter().any(encloses_row),
            "a quoted field spans {} lines and may enclose other rows; remove a stray quote, \
             or the line breaks in that field",
            source.trim_end().lines().count()
        );
        if delimiter == ',' && self.options.expected_total.is_none() {
            check_amount_is_whole(&self.field_kinds, record, source, self.options)?;
        }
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
                    let result = AmountText::split_text(text)
                        .parse_amount(self.options.decimal_separator)
                        .map_err(|error| format!("amount {} {error}", quote_cell(text)));
                    if let Some((number, currency)) = refusals.check_result(InvalidAmount, result) {
                        amount = Some(number);
                        currencies.extend(currency);
                    }
                }
                Column::Sequence => {
                    // A refused sequence is kept, for the lookup of an earlier outcome.
                    sequence = refusals.check_result(InvalidFormat, parse_sequence(text));
                    if let Some(sequence) = sequence {
                        refusals.check_result(InvalidFormat, check_sequence_digits(sequence));
                    }
                }
                Column::PaymentId => {
                    // A refused id is kept, for the lookup of an earlier outcome.
                    details.reference = refusals.check_reference("payment id", text);
                    if let Some(id) = &details.reference {
                        refusals.check_result(InvalidFormat, check_id_notation(id.as_str()));
                    }
                }
                Column::Uetr if text.is_empty() && self.columns.contains(&Column::PaymentId) => {}
                Column::Uetr => details.uetr = refusals.check_uetr(text),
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
                    agents.debtor.extend(
                        refusals.check_result(IncorrectBankIdentifier, parse_agent(heading, text)),
                    );
                }
                Column::PayeeAgent => {
                    agents.creditor.extend(
                        refusals.check_result(IncorrectBankIdentifier, parse_agent(heading, text)),
                    );
                }
                Column::Date => {
                    (details.attributes)
                        .push((crate::CSV_DATE_ATTRIBUTE.to_owned(), normalize_date(text)));
                    (refusals.0).extend(check_is_due(heading, text, self.options.today).err());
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
            details: (details != PaymentDetails::default()).then(|| Box::new(details)),
            agents: agents.into_option(),
            instant: None,
            document: Box::default(),
        })
    }
}

/// Fails unless each quoted field of the record `source` ends with its closing quote. The csv crate reads
/// an unclosed one to the end of the file, which drops rows or hides a truncation, and reads `"12"50` as 1250.
fn check_quotes(mut source: &str, delimiter: char) -> Result<()> {
    loop {
        let is_quoted = source.starts_with('"');
        // A doubled quote closes the field and opens it again.
        while let Some(rest) = source.strip_prefix('"') {
            (_, source) = (rest.split_once('"')).context("a quoted field has no closing quote")?;
        }
        let (text, rest) = source.split_once(delimiter).unwrap_or((source, ""));
        ensure!(
            !is_quoted || text.trim().is_empty(),
            "a quoted field goes on after its closing quote, with {}",
            quote_cell(text.trim())
        );
        if !rest.contains('"') {
            return Ok(());
        }
        source = rest;
    }
}

fn parse_agent(heading: &str, text: &str) -> Result<RoutingId, String> {
    let (result, expected) = match normalize_heading(heading).ends_with("bic") {
        true => (RoutingId::parse_bic(text), "a BIC of 8 or 11 characters"),
        false => (RoutingId::parse_input(text), "a BIC or a routing number"),
    };
    result.map_err(|_| format!("{heading} {} is not {expected}", quote_cell(text)))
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

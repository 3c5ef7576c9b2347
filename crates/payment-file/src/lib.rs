//! Reads payments from CSV and ISO 20022 pacs.008, and writes pacs.002 status reports and camt.053 statements.
//! For the gateway, it also reads and writes the other messages between banks.
//!
//! Every column and every element is used, forwarded to the payee's bank, known to have no bearing
//! on the payment, or refused by name. `docs/payment-files.md` lists which. The crate does no IO
//! and knows nothing of a ledger's state.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod acceptance_time;
mod agents;
mod amount;
pub mod camt053;
mod csv_columns;
mod csv_ids;
mod csv_reader;
mod csv_split_amount;
mod csv_title;
mod csv_words;
mod dates;
mod document;
mod envelope;
mod forwarding;
mod message_type;
mod pacs002;
mod pacs008;
pub mod period;
mod problems;
mod references;
mod row;
mod synthesis;
mod xml;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{DecoderResult, Encoding, UTF_8};
use jiff::civil::Date;
use quick_xml::events::Event;
use vatrena_types::{CurrencyCode, Digest, IdField};

pub use agents::{Agents, ResolvedAgents};
pub use amount::{AmountError, Decimal, DecimalSeparator, find_minor_unit};
pub use dates::{
    EARLIER_NOTATION_COUNT, check_is_due, compute_last_due_date, list_earlier_notations,
    sort_date_parts,
};
pub use document::{Document, MAX_DOCUMENT_BYTES, StatedTransfer, validate_message};
pub use message_type::MessageType;
pub use pacs002::{TransferStatus, format_status_report, write_status_report};
pub use pacs008::{
    ID_ATTRIBUTES, INSTRUCTION_ID_ATTRIBUTE, Message, SETTLEMENT_DATE_ATTRIBUTE, TransferIds,
    get_sender_reference,
};
pub use problems::{Problems, ReasonCode, Refusal, quote_cell};
pub use references::{
    Action, FollowUpFields, MAX_MESSAGE_TRANSACTIONS, Reference, ReferringMessage,
};
pub use row::{InstantTerms, Row, Transfer};
pub use synthesis::{FollowUpSummary, MessageHeader, PaymentSummary, PaymentTexts};

use problems::LineCounter;

/// The attribute with the date of a CSV row: YYYY-MM-DD, or all readings of an ambiguous one.
pub const CSV_DATE_ATTRIBUTE: &str = "date";
pub const DATE_READING_SEPARATOR: &str = " or ";

/// With the limits on rows, this keeps a run within 2 GiB of memory.
pub const MAX_FILE_BYTES: u64 = 256 << 20;

/// The first bytes of an .xlsx or .ods file, and of an .xls file.
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

#[derive(Default)]
pub struct ReadOptions {
    /// Overrides an XML declaration, but not a byte order mark. Default: UTF-8.
    pub encoding: Option<&'static Encoding>,
    pub decimal_separator: Option<DecimalSeparator>,
    /// The names of CSV columns that have no bearing on the payments.
    pub ignored_columns: Vec<String>,
    /// Whether the text above a CSV header has no bearing on the payments.
    pub ignores_title: bool,
    /// The file is refused unless it has this many rows.
    pub expected_count: Option<usize>,
    /// The file is refused unless its amounts have this sum, whatever their currencies.
    pub expected_total: Option<Decimal>,
    /// A row that is due after this date gets a [deferral](Refusal::is_deferral). See [`compute_last_due_date`].
    pub today: Date,
    /// The network's currencies, with which an unquoted CSV amount may start.
    pub currencies: Vec<CurrencyCode>,
    /// The elements of `PmtId` that are ids. By default all are, and an `InstrId` beside another id refuses the file.
    pub id_fields: Option<Vec<IdField>>,
    /// Whether the agents of a pacs.008 transaction select its accounts, and the customers' accounts are payload.
    pub settles_between_agents: bool,
    /// The sender's zone. Default: UTC.
    pub time_zone: Option<jiff::tz::TimeZone>,
    /// The present Unix time, if the sender has configured `time_zone`. Without it, an `AccptncDtTm` needs an offset.
    pub local_time_reference_ms: Option<u64>,
}

impl ReadOptions {
    /// Fails if the other bank could not name a payment by its `TxId` or its UETR.
    pub fn check_id_fields(&self) -> Result<()> {
        let fields = self.id_fields.as_deref().unwrap_or(&IdField::ALL);
        ensure!(
            !self.settles_between_agents
                || fields.contains(&IdField::Uetr) && fields.contains(&IdField::Reference),
            "settlement between agents needs uetr and tx_id in id_fields, since the other bank names a payment by them"
        );
        Ok(())
    }
}

/// The one message of a request to the gateway.
pub enum Request {
    Transfers(PaymentFile),
    References(ReferringMessage),
}

impl Request {
    pub fn get_message_type(&self) -> MessageType {
        match self {
            Self::Transfers(_) => MessageType::CreditTransfer,
            Self::References(message) => message.message_type,
        }
    }

    pub fn parse(bytes: Vec<u8>, options: &ReadOptions) -> Result<Self> {
        let mut content =
            envelope::read_messages(&decode_text(bytes, options.encoding)?, options, true)?;
        ensure!(content.count_messages() == 1, "there is no Document");
        if let Some(message) = content.referring_messages.pop() {
            return Ok(Self::References(message));
        }
        let count = content.rows.rows.len();
        ensure!(
            count <= MAX_MESSAGE_TRANSACTIONS,
            "the message has {count} transactions, expected 1 to {MAX_MESSAGE_TRANSACTIONS}"
        );
        Ok(Self::Transfers(PaymentFile::from_content(content)))
    }
}

pub struct PaymentFile {
    /// In file order, and never empty.
    pub rows: Vec<Row>,
    /// The pacs.008 messages, whose transactions are the rows in order. Empty for a CSV file.
    pub messages: Vec<Message>,
    /// The digest of the text above a CSV header and of a note in it, which tells the files of two periods apart.
    pub title_digest: Option<Digest>,
    /// The digest of the cells of the ignored CSV columns, in any order. `None` if they are all empty.
    pub ignored_cells_digest: Option<Digest>,
}

impl PaymentFile {
    /// Parses a CSV file or pacs.008 messages. An error concerns the whole file; a row carries its own.
    pub fn parse(bytes: Vec<u8>, options: &ReadOptions) -> Result<Self> {
        let text = decode_text(bytes, options.encoding)?;
        let file = if text.trim_start().starts_with('<') {
            options.check_id_fields()?;
            Self::from_content(envelope::read_messages(&text, options, false)?)
        } else {
            csv_reader::read_file(&text, options)?
        };
        ensure!(!file.rows.is_empty(), "the file has no payments");
        file.check_expectations(options)?;
        Ok(file)
    }

    fn from_content(content: envelope::Content) -> Self {
        Self {
            rows: content.rows.rows,
            messages: content.messages,
            title_digest: None,
            ignored_cells_digest: None,
        }
    }

    fn check_expectations(&self, options: &ReadOptions) -> Result<()> {
        let row_count = self.rows.len();
        if let Some(expected) = options.expected_count.filter(|&count| count != row_count) {
            bail!(
                "--expected-count is {expected}, but the file has {row_count} rows; nothing was sent"
            );
        }
        let Some(expected) = options.expected_total else {
            return Ok(());
        };
        if let Some(Row { line, refusals, .. }) =
            self.rows.iter().find(|row| row.get_amount().is_none())
        {
            bail!(
                "line {line}: {}; --expected-total cannot be checked, and nothing was sent",
                refusals[0]
            );
        }
        let total = row::sum_amounts(self.rows.iter().map(Row::get_amount))
            .context("the sum of the amounts is too large")?;
        ensure!(
            expected.to_control_units() == Some(total),
            "--expected-total is {expected}, but the amounts sum to {}; nothing was sent",
            Decimal::from_control_units(total)
        );
        Ok(())
    }
}

/// Returns the text of a file, with `\n` line ends.
fn decode_text(bytes: Vec<u8>, encoding: Option<&'static Encoding>) -> Result<String> {
    ensure!(!bytes.is_empty(), "the file is empty");
    ensure!(
        !WORKBOOK_SIGNATURES
            .iter()
            .any(|signature| bytes.starts_with(signature)),
        "the file is a workbook or an archive; save the sheet as CSV"
    );
    let encoding = encoding.map_or_else(|| read_declared_encoding(&bytes), Ok)?;
    // Such an encoding decodes any bytes, and ids that are read differently would be paid again.
    ensure!(
        encoding == UTF_8
            || Encoding::for_bom(&bytes).is_some()
            || bytes.is_ascii()
            || str::from_utf8(&bytes).is_err(),
        "the file is valid UTF-8 with multibyte characters, but its stated encoding is {0}; pass \
         --encoding utf-8, unless a version before 0.5.0 has paid it as {0}, under other ids",
        encoding.name()
    );
    let mut decoder = encoding.new_decoder();
    // The worst case is three times the input, so the capacity is also the limit.
    let worst_case_bytes = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
    let capacity = worst_case_bytes
        .unwrap_or(usize::MAX)
        .min(MAX_FILE_BYTES as usize);
    let mut text = String::with_capacity(capacity);
    let (result, _) = decoder.decode_to_string_without_replacement(&bytes, &mut text, true);
    drop(bytes);
    let text = normalize_line_ends(text)?;
    match result {
        DecoderResult::InputEmpty => Ok(text),
        DecoderResult::OutputFull => {
            bail!("in UTF-8 the file has more than {MAX_FILE_BYTES} bytes")
        }
        DecoderResult::Malformed(..) => bail!(
            "line {} is not valid {}; save the file as UTF-8, \
             or name its encoding, such as --encoding windows-1252",
            LineCounter::new(&text).get_line(text.len()),
            decoder.encoding().name(),
        ),
    }
}

/// Returns whether `first` and `second` are equal after the normalization of a cell: line ends, outer
/// whitespace and NFC. Bytes that are not UTF-8 are compared exactly.
#[must_use]
pub fn is_equivalent_text(first: &[u8], second: &[u8]) -> bool {
    let normalize_cell = |bytes: &[u8]| {
        let text = str::from_utf8(bytes).ok()?.trim();
        normalize_line_ends(row::normalize_text(text)).ok()
    };
    first == second
        || normalize_cell(first).is_some_and(|text| Some(text) == normalize_cell(second))
}

/// Replaces `\r\n` and `\r` by `\n`, without a second buffer.
fn normalize_line_ends(text: String) -> Result<String> {
    if !text.contains('\r') {
        return Ok(text);
    }
    let (mut bytes, mut follows_return) = (text.into_bytes(), false);
    bytes.retain_mut(|byte| {
        let is_redundant = follows_return && *byte == b'\n';
        follows_return = *byte == b'\r';
        if follows_return {
            *byte = b'\n';
        }
        !is_redundant
    });
    Ok(String::from_utf8(bytes)?)
}

/// Returns the encoding that an XML declaration names, or else UTF-8.
fn read_declared_encoding(bytes: &[u8]) -> Result<&'static Encoding> {
    if bytes.starts_with(b"<?xml")
        && let Ok(Event::Decl(declaration)) = quick_xml::Reader::from_reader(bytes).read_event()
        && let Some(label) = declaration.encoding().transpose()?
    {
        let encoding = Encoding::for_label_no_replacement(label.as_bytes());
        // A declaration that is legible as ASCII is not in UTF-16, whatever it states.
        return (encoding.map(Encoding::output_encoding))
            .with_context(|| format!("line 1: unknown encoding {}", quote_cell(&label)));
    }
    Ok(UTF_8)
}

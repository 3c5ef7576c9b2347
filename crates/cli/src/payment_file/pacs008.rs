//! Reads payments from an ISO 20022 pacs.008 (FI to FI customer credit transfer) message.
//!
//! Elements are matched by local name, so any message version and any envelope are accepted.
//! The schema is not validated, but a field that decides a payment may appear only once, and the
//! group header's transaction count and sums must match the transactions.

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

use super::amount::{Decimal, DecimalSeparator};
use super::problems::{LineCounter, Problems, quote_cell};
use super::row::{Cells, Row};

const MESSAGE_ELEMENT: &str = "FIToFICstmrCdtTrf";
const TRANSFER_ELEMENT: &str = "CdtTrfTxInf";
const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
const DEFAULT_MESSAGE_NAME: &str = "pacs.008.001.08";
const MAX_DEPTH: usize = 64;

/// The identifiers that a pacs.002 report must repeat.
#[derive(Debug, Default)]
pub struct Message {
    pub id: String,
    /// The message definition, such as `pacs.008.001.08`.
    pub name: String,
    /// One entry for each row, in file order.
    pub transfers: Vec<TransferIds>,
}

#[derive(Debug, Default)]
pub struct TransferIds {
    pub instruction_id: Option<String>,
    pub end_to_end_id: Option<String>,
    pub transaction_id: Option<String>,
    pub uetr: Option<String>,
}

#[derive(Default)]
struct Transfer {
    line: u64,
    ids: TransferIds,
    payer: Option<String>,
    payee: Option<String>,
    amount: Option<String>,
    currency: String,
    remittance: Vec<String>,
}

#[derive(Default)]
struct GroupHeader {
    line: u64,
    message_id: Option<String>,
    transfer_count: Option<String>,
    control_sum: Option<String>,
    total_amount: Option<String>,
}

#[derive(Default)]
struct Parser {
    /// The slash-separated local names from the root to the current element.
    path: String,
    /// The length of `path` before each open element was appended.
    parent_path_lengths: Vec<usize>,
    /// The offset in `path` of the first name below the message element, once it was seen.
    message_path_length: Option<usize>,
    text: String,
    header: GroupHeader,
    transfer: Transfer,
    transfer_count: usize,
    message: Message,
    rows: Vec<Row>,
}

/// Reads the transactions of `text`. Invalid ones go to `problems`.
pub fn read_message(text: &str, problems: &mut Problems) -> Result<(Message, Vec<Row>)> {
    let mut reader = Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    let mut line_counter = LineCounter::new(text);
    let mut parser = Parser::default();
    loop {
        let line = line_counter.get_line(reader.buffer_position() as usize);
        let result = match reader.read_event() {
            Ok(Event::Eof) => break,
            Ok(event) => parser.handle_event(event, line, problems),
            Err(error) => Err(anyhow!("malformed XML: {error}")),
        };
        result.with_context(|| format!("line {line}"))?;
    }
    parser.finish_message(problems)
}

impl Parser {
    fn handle_event(&mut self, event: Event, line: u64, problems: &mut Problems) -> Result<()> {
        match event {
            Event::Start(element) => self.open_element(&element, line)?,
            Event::End(_) => self.close_element(line, problems),
            Event::Text(text) => self.text.push_str(&text),
            Event::CData(text) => self.text.push_str(&text),
            Event::GeneralRef(reference) => self.push_reference(&reference)?,
            Event::DocType(_) => bail!("a DOCTYPE is not allowed in an ISO 20022 message"),
            _ => {}
        }
        Ok(())
    }

    fn push_reference(&mut self, reference: &BytesRef) -> Result<()> {
        match reference.resolve_char_ref()? {
            Some(character) => self.text.push(character),
            None => self.text.push_str(
                resolve_predefined_entity(reference)
                    .with_context(|| format!("unknown XML entity {}", quote_cell(reference)))?,
            ),
        }
        Ok(())
    }

    fn open_element(&mut self, element: &BytesStart, line: u64) -> Result<()> {
        ensure!(
            self.parent_path_lengths.len() < MAX_DEPTH,
            "elements are nested more than {MAX_DEPTH} deep"
        );
        let name = element.local_name().into_inner();
        self.parent_path_lengths.push(self.path.len());
        self.path.push('/');
        self.path.push_str(name);
        self.text.clear();
        match name {
            "Document" => self.message.name = find_message_name(element).unwrap_or_default(),
            MESSAGE_ELEMENT => {
                let previous = self.message_path_length.replace(self.path.len() + 1);
                ensure!(previous.is_none(), "the file has more than one message");
                self.header.line = line;
            }
            TRANSFER_ELEMENT => {
                self.transfer = Transfer::default();
                self.transfer.line = line;
            }
            "IntrBkSttlmAmt" => {
                if let Some(currency) = element.try_get_attribute("Ccy")? {
                    let currency = currency.normalized_value(XmlVersion::Explicit1_0)?;
                    self.transfer.currency = currency.into_owned();
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn close_element(&mut self, line: u64, problems: &mut Problems) {
        let relative_path = self
            .message_path_length
            .and_then(|length| self.path.get(length..))
            .unwrap_or_default();
        let (header, transfer, text) = (&mut self.header, &mut self.transfer, self.text.trim());
        let field = match relative_path.split_once('/') {
            Some(("GrpHdr", "MsgId")) => Some(&mut header.message_id),
            Some(("GrpHdr", "NbOfTxs")) => Some(&mut header.transfer_count),
            Some(("GrpHdr", "CtrlSum")) => Some(&mut header.control_sum),
            Some(("GrpHdr", "TtlIntrBkSttlmAmt")) => Some(&mut header.total_amount),
            Some((TRANSFER_ELEMENT, "RmtInf/Ustrd" | "RmtInf/Strd/CdtrRefInf/Ref")) => {
                transfer.remittance.push(text.to_owned());
                None
            }
            Some((TRANSFER_ELEMENT, path)) => transfer.get_field(path),
            _ => None,
        };
        if field.is_some_and(|field| field.replace(text.to_owned()).is_some()) {
            problems.add_problem(
                line,
                format_args!("{relative_path} is given more than once"),
            );
        }
        if relative_path == TRANSFER_ELEMENT {
            self.finish_transfer(problems);
        }
        let parent_path_length = self.parent_path_lengths.pop().unwrap_or_default();
        self.path.truncate(parent_path_length);
    }

    fn finish_transfer(&mut self, problems: &mut Problems) {
        let mut transfer = std::mem::take(&mut self.transfer);
        self.transfer_count += 1;
        let line = transfer.line;
        let mut require_field = |field: Option<String>, name: &str| {
            problems.check_result(line, field.ok_or(format_args!("{name} is missing")))
        };
        let (Some(payer), Some(payee), Some(amount)) = (
            require_field(transfer.payer, "DbtrAcct/Id"),
            require_field(transfer.payee, "CdtrAcct/Id"),
            require_field(transfer.amount, "IntrBkSttlmAmt"),
        ) else {
            return;
        };
        if amount.contains(|c: char| !c.is_ascii_digit() && c != '.') {
            let amount = quote_cell(&amount);
            return problems.add_problem(line, format_args!("amount {amount} is not like 1234.50"));
        }
        // The end-to-end id must reach the creditor; /ROC/ is its code in SWIFT remittance text.
        let end_to_end_id = transfer.ids.end_to_end_id.as_deref();
        if let Some(id) = end_to_end_id.filter(|&id| id != "NOTPROVIDED") {
            transfer.remittance.insert(0, format!("/ROC/{id}"));
        }
        let cells = Cells {
            payer: &payer,
            payee: &payee,
            amount: &amount,
            currency: &transfer.currency,
            remittance: &transfer.remittance.join(" "),
            sequence: None,
        };
        if let Some(row) = Row::parse(line, &cells, Some(DecimalSeparator::Point), problems) {
            self.rows.push(row);
            self.message.transfers.push(transfer.ids);
        }
    }

    fn finish_message(mut self, problems: &mut Problems) -> Result<(Message, Vec<Row>)> {
        ensure!(
            self.path.is_empty(),
            "the file is truncated: it ends inside {}",
            quote_cell(&self.path)
        );
        ensure!(
            self.message_path_length.is_some(),
            "the file is not a pacs.008 message: it has no {MESSAGE_ELEMENT} element"
        );
        let message_id = self.header.message_id.take().filter(|id| !id.is_empty());
        self.message.id = message_id.context("GrpHdr/MsgId is missing")?;
        if self.message.name.is_empty() {
            self.message.name = DEFAULT_MESSAGE_NAME.to_owned();
        }
        self.check_totals(problems);
        Ok((self.message, self.rows))
    }

    fn check_totals(&self, problems: &mut Problems) {
        let (header, count) = (&self.header, self.transfer_count);
        let stated_count = header.transfer_count.as_deref().unwrap_or_default();
        if stated_count.parse() != Ok(count) {
            let stated_count = quote_cell(stated_count);
            let message = format!("NbOfTxs is {stated_count}, but there are {count} transactions");
            problems.add_problem(header.line, message);
        }
        if self.rows.len() != count {
            return;
        }
        let actual_sum = self.rows.iter().try_fold(0u128, |sum, row| {
            sum.checked_add(row.amount.to_control_units()?)
        });
        let stated_sums = [
            ("CtrlSum", &header.control_sum),
            ("TtlIntrBkSttlmAmt", &header.total_amount),
        ];
        for (name, text) in stated_sums {
            let Some(text) = text else { continue };
            let stated_sum = Decimal::parse(text, Some(DecimalSeparator::Point)).ok();
            if stated_sum.and_then(Decimal::to_control_units) != actual_sum {
                let text = quote_cell(text);
                let message = format!("{name} is {text}, which is not the sum of the amounts");
                problems.add_problem(header.line, message);
            }
        }
    }
}

impl Transfer {
    fn get_field(&mut self, path: &str) -> Option<&mut Option<String>> {
        Some(match path {
            "PmtId/InstrId" => &mut self.ids.instruction_id,
            "PmtId/EndToEndId" => &mut self.ids.end_to_end_id,
            "PmtId/TxId" => &mut self.ids.transaction_id,
            "PmtId/UETR" => &mut self.ids.uetr,
            "IntrBkSttlmAmt" => &mut self.amount,
            "DbtrAcct/Id/IBAN" | "DbtrAcct/Id/Othr/Id" => &mut self.payer,
            "CdtrAcct/Id/IBAN" | "CdtrAcct/Id/Othr/Id" => &mut self.payee,
            _ => return None,
        })
    }
}

/// Extracts `pacs.008.001.NN` from the namespace declarations of the `Document` element.
fn find_message_name(document: &BytesStart) -> Option<String> {
    document.attributes().flatten().find_map(|attribute| {
        attribute.key.as_namespace_binding()?;
        Some(attribute.value.strip_prefix(NAMESPACE_PREFIX)?.to_owned())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = include_str!("../../tests/data/pacs008.xml");

    fn read_checked(text: &str) -> Result<(Message, Vec<Row>)> {
        let mut problems = Problems::default();
        let result = read_message(text, &mut problems)?;
        problems.into_result()?;
        Ok(result)
    }

    #[test]
    fn reads_transfers_and_identifiers() {
        let (message, rows) = read_checked(SAMPLE).unwrap();
        assert_eq!(message.id, "MSG-2027-001");
        assert_eq!(message.name, "pacs.008.001.08");
        assert_eq!(message.transfers[1].transaction_id.as_deref(), Some("TX-2"));
        assert_eq!((rows[0].line, rows[0].payer.as_str()), (11, "alice"));
        assert_eq!(rows[0].amount.to_minor_units(2), Ok(120_000));
        assert_eq!(&*rows[0].remittance, "/ROC/E2E-1 Müller & Söhne");
        assert_eq!(rows[1].currency.as_deref(), Some("EUR"));
    }

    #[test]
    fn accepts_namespace_prefixes_and_an_envelope() {
        let body = SAMPLE.split_once('\n').unwrap().1;
        let prefixed = body.replace('<', "<p:").replace("<p:/", "</p:");
        let text = format!("<Envelope><AppHdr/>{prefixed}</Envelope>");
        assert_eq!(read_checked(&text).unwrap().1.len(), 2);
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        let duplicate_amount = "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><ChrgBr>";
        for (original, replacement, expected) in [
            (
                "<NbOfTxs>2",
                "<NbOfTxs>3",
                "NbOfTxs is \"3\", but there are 2",
            ),
            ("1200.00<", "1200.01<", "CtrlSum is \"1207.05\""),
            ("1200.00<", "1,200<", "line 11: amount \"1,200\""),
            ("DbtrAcct", "Other", "line 11: DbtrAcct/Id is missing"),
            (
                "<ChrgBr>",
                duplicate_amount,
                "IntrBkSttlmAmt is given more than once",
            ),
            ("</Document>", "", "truncated"),
            ("</GrpHdr>", "</Other>", "line 10: malformed XML"),
            ("&amp;", "&secret;", "unknown XML entity"),
            ("<Document", "<!DOCTYPE a><Document", "DOCTYPE"),
            ("<GrpHdr>", &"<a>".repeat(100), "nested more than 64"),
            (
                MESSAGE_ELEMENT,
                "CstmrCdtTrfInitn",
                "not a pacs.008 message",
            ),
        ] {
            let error = read_checked(&SAMPLE.replace(original, replacement)).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}

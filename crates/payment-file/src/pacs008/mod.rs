//! Reads payments from ISO 20022 pacs.008 (FI to FI customer credit transfer) messages.
//!
//! A file is any number of messages of any version, inside any envelope. Whatever else the envelope
//! holds must be a known header: a return or a cancellation beside the messages refuses the file.

mod ids;
mod message;
mod transaction;
mod xml;

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::Timestamp;
use vatrena_types::PaymentDetails;

pub use ids::{ID_ATTRIBUTES, TransferIds};

use crate::ReadOptions;
use crate::problems::quote_cell;
use crate::row::{Row, RowList};
use xml::{Element, UnexpectedText, XmlReader};

/// The attribute with a transaction's settlement date: its own, that of its message, or else empty.
pub const SETTLEMENT_DATE_ATTRIBUTE: &str = "IntrBkSttlmDt";
/// The attribute with an `InstrId` that is no id, or that a release before 0.6.0 used as the reference.
pub const INSTRUCTION_ID_ATTRIBUTE: &str = "PmtId/InstrId";
/// The attribute with a `TxId` that is no id, or for which release 0.3.0 or 0.4.0 derived a reference.
const TRANSACTION_ID_ATTRIBUTE: &str = "PmtId/TxId";

/// Returns the reference or the `TxId` that the sender gave to the payment with `details`.
pub fn get_sender_reference(details: &PaymentDetails) -> Option<&str> {
    let reference = details.reference.as_ref().map(|id| id.as_str());
    let may_be_forwarded = reference.is_none_or(|text| text.starts_with("txid-"));
    let mut attributes = details.attributes.iter();
    let forwarded =
        attributes.find(|(name, _)| may_be_forwarded && name == TRANSACTION_ID_ATTRIBUTE);
    forwarded.map(|(_, text)| text.as_str()).or(reference)
}

const MESSAGE_ELEMENT: &str = "FIToFICstmrCdtTrf";

/// Routing and authentication data of STEP2, Swift Alliance, SOAP, Fedwire and XML Signature.
const TRANSPORT_HEADERS: &[&str] = &[
    "SndgInst",
    "RcvgInst",
    "FileRef",
    "SrvcId",
    "FType",
    "FDtTm",
    "RoutingInd",
    "FileBusDt",
    "FileCycleNo",
    "Revision",
    "Header",
    "LAU",
    "FedwireFundsTechnicalHeader",
    "Signature",
];

/// What a pacs.002 report repeats of a message.
#[derive(Debug)]
pub struct Message {
    pub id: String,
    /// The message definition, such as `pacs.008.001.08`.
    pub name: String,
    /// The earliest instant that `CreDtTm` can denote.
    pub created_at: Option<Timestamp>,
    /// One entry for each transaction, in file order.
    pub transfers: Vec<TransferIds>,
}

/// The path of an element outside the messages that is no part of a known envelope.
#[derive(Debug, thiserror::Error)]
#[error("element {} is neither a pacs.008 message nor a known header; nothing was sent", quote_cell(.0))]
struct ForeignElement(String);

struct FileReader<'a> {
    xml: XmlReader<'a>,
    options: &'a ReadOptions,
    messages: Vec<Message>,
    rows: RowList,
    /// STEP2's `NumCTBlk`, summed over the envelopes.
    stated_message_count: Option<usize>,
}

pub(crate) fn read_messages(text: &str, options: &ReadOptions) -> Result<(Vec<Message>, Vec<Row>)> {
    let mut reader = FileReader {
        xml: XmlReader::new(text),
        options,
        messages: Vec::new(),
        rows: RowList::default(),
        stated_message_count: None,
    };
    (reader.read_envelope()).with_context(|| format!("line {}", reader.xml.get_line()))?;
    let message_count = reader.messages.len();
    if let Some(count) = reader
        .stated_message_count
        .filter(|&count| count != message_count)
    {
        bail!("NumCTBlk is {count}, but the file has {message_count} messages");
    }
    Ok((reader.messages, reader.rows.rows))
}

impl FileReader<'_> {
    /// Reads the children of an element that is outside every message.
    fn read_envelope(&mut self) -> Result<()> {
        while let Some(element) = self.xml.read_child()? {
            match element.name.as_str() {
                MESSAGE_ELEMENT | "pacs.008.001.01" => {
                    let message =
                        message::read_message(&mut self.xml, self.options, &mut self.rows);
                    // Only the text is kept, so that no wrapper takes the error for one of its own.
                    self.messages
                        .push(message.map_err(|error| anyhow!("{error:#}"))?);
                }
                name if matches!(name, "AppHdr" | "TstCode")
                    || is_bulk_count(name)
                    || TRANSPORT_HEADERS.contains(&name) =>
                {
                    self.check_transport_header(name, name)?;
                }
                _ => self.read_wrapper(&element)?,
            }
        }
        Ok(())
    }

    /// Reads an element of unknown name, which must contain a message. The error has the path from the
    /// outermost element without one.
    fn read_wrapper(&mut self, element: &Element) -> Result<()> {
        let is_other_document = element.name == "Document"
            && element.namespace.contains(":xsd:")
            && !element.namespace.contains("pacs.008");
        ensure!(
            !is_other_document,
            "the file is not a pacs.008 message: it has a document of namespace {}",
            quote_cell(&element.namespace)
        );
        let message_count = self.messages.len();
        let result = self.read_envelope();
        if self.messages.len() > message_count {
            return result;
        }
        let inner_path = match result {
            Ok(()) => String::new(),
            Err(error) if error.is::<UnexpectedText>() => String::new(),
            Err(error) => format!("/{}", error.downcast::<ForeignElement>()?.0),
        };
        Err(ForeignElement(format!("{}{inner_path}", element.name)).into())
    }

    /// Applies the element `name` of an envelope, whichever header contains it. Refuses a test, a copy that
    /// was sent for information, and a bulk of other messages.
    fn apply_envelope_field(&mut self, name: &str, text: &str) -> Result<()> {
        match name {
            "TstCode" => ensure!(
                text == "P",
                "TstCode is not P, so this is a test file, which must move no money"
            ),
            "BizSvc" => ensure!(
                !text.eq_ignore_ascii_case("TEST"),
                "BizSvc is TEST: a test message must move no money"
            ),
            // Swift's pilot services end in `!p`, `!pc` or `!pf`, and its test bed's in `!x`.
            "Service" => ensure!(
                !text.contains('!'),
                "Service is {}: a message of a pilot or test service must move no money",
                quote_cell(text)
            ),
            "CpyDplct" => ensure!(
                matches!(text, "" | "DUPL"),
                "CpyDplct is {}, not DUPL: a copy for information must move no money",
                quote_cell(text)
            ),
            "AppHdr" => xml::check_is_blank(text)?,
            "NumCTBlk" => {
                let count: u32 = text.parse().context("NumCTBlk is not a count")?;
                *self.stated_message_count.get_or_insert(0) += count as usize;
            }
            _ if is_bulk_count(name) => ensure!(
                text.parse() == Ok(0),
                "{} announces returns, recalls or other bulks that are not credit transfers; \
                 only pacs.008 is supported, and nothing was sent",
                quote_cell(name)
            ),
            _ => {}
        }
        Ok(())
    }

    /// Reads the open element `name`, which is the header `header_name` or is inside it, and applies its
    /// fields at every depth. Fails if a message is hidden in it.
    fn check_transport_header(&mut self, header_name: &str, name: &str) -> Result<()> {
        let mut text = String::new();
        while let Some(element) = self.xml.read_content(&mut text)? {
            match element.name.as_str() {
                // The header of another message, to which this one refers.
                "Rltd" if name == "AppHdr" => drop(self.xml.read_leaves(&element)?),
                "TransmissionReport"
                | "DeliveryNotification"
                | "DeliveryReport"
                | "HistoryReport"
                | "MessageStatus" => bail!(
                    "{header_name} has a {}: the copy of a message in a report must move no money",
                    element.name
                ),
                "GrpHdr" | "Assgnmt" => bail!("there is a message inside {header_name}"),
                child_name => self.check_transport_header(header_name, child_name)?,
            }
        }
        self.apply_envelope_field(name, text.trim())
    }
}

/// Returns whether `name` is one of STEP2's counts of bulks, such as `NumCTBlk`.
fn is_bulk_count(name: &str) -> bool {
    name.starts_with("Num") && name.ends_with("Blk")
}

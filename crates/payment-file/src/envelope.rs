//! Finds the ISO 20022 messages in a file or a request.
//!
//! A file is any number of pacs.008 messages of any version, inside any envelope. Whatever else the envelope
//! holds must be a known header: a return or a cancellation beside the messages refuses the file.

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::problems::quote_cell;
use crate::row::RowList;
use crate::xml::{self, Tag, UnexpectedText, XmlReader};
use crate::{Message, MessageType, ReadOptions, ReferringMessage, pacs008};

/// Bounds the paths and the texts of a message that is no pacs.008.
const MAX_REFERRING_MESSAGE_BYTES: usize = 8 << 20;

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

/// The path of an element outside the messages that is no part of a known envelope.
#[derive(Debug, thiserror::Error)]
#[error("element {} is neither a pacs.008 message nor a known header; nothing was sent", quote_cell(.0))]
struct ForeignElement(String);

/// The messages of a file.
#[derive(Default)]
pub(crate) struct Content {
    pub messages: Vec<Message>,
    /// The transactions of `messages`.
    pub rows: RowList,
    pub referring_messages: Vec<ReferringMessage>,
}

impl Content {
    pub fn count_messages(&self) -> usize {
        self.messages.len() + self.referring_messages.len()
    }
}

struct FileReader<'a> {
    xml: XmlReader<'a>,
    options: &'a ReadOptions,
    accepts_all_types: bool,
    content: Content,
    /// STEP2's `NumCTBlk`, summed over the envelopes.
    stated_message_count: Option<usize>,
}

/// Without `accepts_all_types`, any message but a pacs.008 is an error.
pub(crate) fn read_messages(
    text: &str,
    options: &ReadOptions,
    accepts_all_types: bool,
) -> Result<Content> {
    let mut reader = FileReader {
        xml: XmlReader::new(text),
        options,
        accepts_all_types,
        content: Content::default(),
        stated_message_count: None,
    };
    (reader.read_envelope()).with_context(|| format!("line {}", reader.xml.get_line()))?;
    let message_count = reader.content.messages.len();
    if let Some(count) = reader
        .stated_message_count
        .filter(|&count| count != message_count)
    {
        bail!("NumCTBlk is {count}, but the file has {message_count} messages");
    }
    Ok(reader.content)
}

impl FileReader<'_> {
    /// Reads the children of an element that is outside every message.
    fn read_envelope(&mut self) -> Result<()> {
        while let Some(element) = self.xml.read_child()? {
            let message_type = match element.name.as_str() {
                "pacs.008.001.01" => Some(MessageType::CreditTransfer),
                name => MessageType::from_root_name(name),
            };
            if let Some(message_type) =
                message_type.filter(|&message_type| self.is_accepted(message_type))
            {
                // Only the text is kept, so that no wrapper takes the error for one of its own.
                self.read_message(&element, message_type)
                    .map_err(|error| anyhow!("{error:#}"))?;
                continue;
            }
            match element.name.as_str() {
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

    fn is_accepted(&self, message_type: MessageType) -> bool {
        self.accepts_all_types || message_type == MessageType::CreditTransfer
    }

    fn read_message(&mut self, tag: &Tag, message_type: MessageType) -> Result<()> {
        let content = &mut self.content;
        ensure!(
            !self.accepts_all_types || content.count_messages() == 0,
            "there is a second message; send each in a request of its own"
        );
        if message_type == MessageType::CreditTransfer {
            let message = pacs008::read_message(&mut self.xml, self.options, &mut content.rows)?;
            content.messages.push(message);
            return Ok(());
        }
        let definition = message_type.parse_definition(&tag.namespace)?;
        let root = self
            .xml
            .read_bounded_tree(tag, MAX_REFERRING_MESSAGE_BYTES)?;
        content.referring_messages.push(ReferringMessage::from_tree(
            &root,
            message_type,
            definition,
            self.options,
        )?);
        Ok(())
    }

    /// Reads an element of unknown name, which must contain a message. The error has the path from the
    /// outermost element without one.
    fn read_wrapper(&mut self, element: &Tag) -> Result<()> {
        let accepted_types = MessageType::ALL
            .into_iter()
            .filter(|&message_type| self.is_accepted(message_type));
        let accepted_names = accepted_types.map(MessageType::get_name);
        let is_other_document = element.name == "Document"
            && element.namespace.contains(":xsd:")
            && !accepted_names
                .clone()
                .any(|name| element.namespace.contains(name));
        ensure!(
            !is_other_document,
            "the file is not a {} message: it has a document of namespace {}",
            Vec::from_iter(accepted_names).join(" or "),
            quote_cell(&element.namespace)
        );
        let message_count = self.content.count_messages();
        let result = self.read_envelope();
        if self.content.count_messages() > message_count {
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
                "Rltd" if name == "AppHdr" => drop(self.xml.read_tree(&element)?),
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

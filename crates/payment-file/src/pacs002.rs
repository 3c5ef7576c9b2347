//! Writes the ISO 20022 pacs.002.001.10 status report, for the messages of a file or for single payments.

use std::io::{self, BufWriter, Write};

use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};

use crate::document::format_message;
use crate::problems::Refusal;
use crate::synthesis::{create_message_ids, split_text};
use crate::xml::Element;
use crate::{Message, MessageHeader, MessageType, PaymentSummary};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";
/// The length of `Max35Text`, the type of every identifier.
pub(crate) const MAX_ID_CHARS: usize = 35;
/// The length of `Max105Text`, the type of `AddtlInf`, which may be repeated.
pub(crate) const MAX_INFORMATION_CHARS: usize = 105;

/// The status of one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransferStatus {
    /// `ACSC`, with an explanation if this run did not move the money itself.
    Settled { remark: Option<String> },
    /// `ACTC`: a recall or its refusal, which moves no money, is in the log.
    Forwarded,
    /// `RJCT`.
    Rejected(Refusal),
    /// `PDNG`, with a reason if a rerun will not decide it.
    Pending(Option<Refusal>),
}

impl TransferStatus {
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Settled { .. } => "ACSC",
            Self::Forwarded => "ACTC",
            Self::Rejected(_) => "RJCT",
            Self::Pending(_) => "PDNG",
        }
    }
}

/// Writes the report. `get_status` takes the index of a row, counted over all `messages`.
#[allow(clippy::disallowed_methods, reason = "each report needs a new MsgId")]
pub fn write_status_report(
    output: impl Write,
    messages: &[Message],
    get_status: impl Fn(usize) -> TransferStatus,
) -> io::Result<()> {
    let mut writer = Writer::new_with_indent(BufWriter::new(output), ' ', 2);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let document = writer
        .create_element("Document")
        .with_attribute(("xmlns", NAMESPACE));
    document.write_inner_content(|writer| {
        write_group(writer, "FIToFIPmtStsRpt", |writer| {
            let header = MessageHeader {
                id: format!("{:032x}", rand::random::<u128>()),
                created_at_ms: jiff::Timestamp::now().as_millisecond().cast_unsigned(),
            };
            write_element(writer, &header.create_group_header())?;
            let mut statuses = (0..).map(&get_status);
            for message in messages {
                let codes = statuses
                    .by_ref()
                    .take(message.transfers.len())
                    .map(|status| status.get_code());
                write_element(
                    writer,
                    &create_group_status(&message.id, &message.name, codes),
                )?;
            }
            let transfers = messages
                .iter()
                .flat_map(|message| message.transfers.iter().map(move |ids| (message, ids)));
            for (index, (message, ids)) in transfers.enumerate() {
                let payment = PaymentSummary {
                    message: (messages.len() > 1)
                        .then(|| (message.id.clone(), message.name.clone())),
                    ids: ids.clone(),
                    ..PaymentSummary::default()
                };
                write_element(
                    writer,
                    &create_transfer_status(&payment, &get_status(index)),
                )?;
            }
            Ok(())
        })
    })?;
    writeln!(writer.get_mut())?;
    writer.get_mut().flush()
}

/// Returns a report on `payments`. `message` is the id and the definition of the message that has exactly those.
pub fn format_status_report(
    header: &MessageHeader,
    message: Option<(&str, &str)>,
    payments: &[(PaymentSummary, TransferStatus)],
) -> String {
    let codes = payments.iter().map(|(_, status)| status.get_code());
    let children = [header.create_group_header()]
        .into_iter()
        .chain(message.map(|(id, definition)| create_group_status(id, definition, codes)))
        .chain(
            payments
                .iter()
                .map(|(payment, status)| create_transfer_status(payment, status)),
        );
    let message_type = MessageType::StatusReport;
    format_message(
        message_type,
        &Element::create_group(message_type.get_root_name(), children),
    )
}

fn create_group_status(
    id: &str,
    definition: &str,
    codes: impl Iterator<Item = &'static str>,
) -> Element {
    let (count, code) = codes.fold((0, "RJCT"), |(count, group_code), code| {
        let merged_code = match (group_code, code) {
            _ if count == 0 || group_code == code => code,
            ("PDNG", _) | (_, "PDNG") => "PDNG",
            _ => "PART",
        };
        (count + 1, merged_code)
    });
    let totals = [
        Element::create_leaf("OrgnlNbOfTxs", count.to_string()),
        Element::create_leaf("GrpSts", code),
    ];
    Element::create_group(
        "OrgnlGrpInfAndSts",
        create_message_ids(id, definition).chain(totals),
    )
}

fn create_transfer_status(payment: &PaymentSummary, status: &TransferStatus) -> Element {
    let children = payment
        .create_original_ids()
        .chain([Element::create_leaf("TxSts", status.get_code())])
        .chain(create_reason(status))
        .chain(payment.create_original_reference());
    Element::create_group("TxInfAndSts", children)
}

fn create_reason(status: &TransferStatus) -> Option<Element> {
    let (code, text) = match status {
        TransferStatus::Rejected(refusal) | TransferStatus::Pending(Some(refusal)) => {
            (Some(refusal.code), &*refusal.message)
        }
        TransferStatus::Settled { remark } => (None, remark.as_deref()?),
        _ => return None,
    };
    let code = code.map(|code| Element::create_leaf("Rsn/Cd", code.as_str()));
    let lines = split_text("AddtlInf", text, MAX_INFORMATION_CHARS);
    Some(Element::create_group(
        "StsRsnInf",
        code.into_iter().chain(lines),
    ))
}

/// Writes a tree without attributes.
fn write_element<W: Write>(writer: &mut Writer<W>, element: &Element) -> io::Result<()> {
    if element.children.is_empty() {
        return write_field(writer, &element.name, &element.text);
    }
    write_group(writer, &element.name, |writer| {
        element
            .children
            .iter()
            .try_for_each(|child| write_element(writer, child))
    })
}

pub(crate) fn write_group<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    write_content: impl FnOnce(&mut Writer<W>) -> io::Result<()>,
) -> io::Result<()> {
    writer
        .create_element(name)
        .write_inner_content(write_content)
        .map(drop)
}

pub(crate) fn is_illegal_character(character: char) -> bool {
    character.is_control() && !matches!(character, '\t' | '\n' | '\r')
        || matches!(character, '\u{fffe}' | '\u{ffff}')
}

pub(crate) fn replace_illegal_characters(text: String) -> String {
    match text.contains(is_illegal_character) {
        true => text.replace(is_illegal_character, "?"),
        false => text,
    }
}

/// Replaces the characters that XML cannot represent.
pub(crate) fn write_field<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    text: &str,
) -> io::Result<()> {
    writer
        .create_element(name)
        .write_text_content(BytesText::new(&replace_illegal_characters(text.to_owned())))
        .map(drop)
}

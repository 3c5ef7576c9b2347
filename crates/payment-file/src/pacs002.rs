//! Writes the ISO 20022 pacs.002.001.10 status report for the messages of a file.

use std::io::{self, BufWriter, Write};

use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use vatrena_types::Uetr;

use crate::pacs008::{Message, TransferIds};
use crate::problems::Refusal;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";
/// The length of `Max35Text`, the type of every identifier.
pub(crate) const MAX_ID_CHARS: usize = 35;
/// The length of `Max105Text`, the type of `AddtlInf`, which may be repeated.
const MAX_INFORMATION_CHARS: usize = 105;

/// The status of one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransferStatus {
    /// `ACSC`, with an explanation if this run did not move the money itself.
    Settled { remark: Option<String> },
    /// `RJCT`.
    Rejected(Refusal),
    /// `PDNG`, with a reason if a rerun will not decide it.
    Pending(Option<Refusal>),
}

impl TransferStatus {
    fn get_code(&self) -> &'static str {
        match self {
            Self::Settled { .. } => "ACSC",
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
            write_group(writer, "GrpHdr", |writer| {
                write_field(writer, "MsgId", &format!("{:032x}", rand::random::<u128>()))?;
                write_field(writer, "CreDtTm", &format!("{:.3}", jiff::Timestamp::now()))
            })?;
            let mut statuses = (0..).map(&get_status);
            for message in messages {
                let row_count = message.transfers.len();
                let group_status = get_group_status(statuses.by_ref().take(row_count));
                write_group(writer, "OrgnlGrpInfAndSts", |writer| {
                    write_message_ids(writer, message)?;
                    write_field(writer, "OrgnlNbOfTxs", &row_count.to_string())?;
                    write_field(writer, "GrpSts", group_status)
                })?;
            }
            let transfers = (messages.iter())
                .flat_map(|message| message.transfers.iter().map(move |ids| (message, ids)));
            for (index, (message, ids)) in transfers.enumerate() {
                write_group(writer, "TxInfAndSts", |writer| {
                    if messages.len() > 1 {
                        write_group(writer, "OrgnlGrpInf", |writer| {
                            write_message_ids(writer, message)
                        })?;
                    }
                    write_transfer_ids(writer, ids)?;
                    write_transfer_status(writer, &get_status(index))
                })?;
            }
            Ok(())
        })
    })?;
    writeln!(writer.get_mut())?;
    writer.get_mut().flush()
}

fn get_group_status(statuses: impl Iterator<Item = TransferStatus>) -> &'static str {
    let merge_codes = |group_code, code| match (group_code, code) {
        ("PDNG", _) | (_, "PDNG") => "PDNG",
        _ if group_code == code => code,
        _ => "PART",
    };
    let codes = statuses.map(|status| status.get_code());
    codes.reduce(merge_codes).unwrap_or("RJCT")
}

fn write_message_ids<W: Write>(writer: &mut Writer<W>, message: &Message) -> io::Result<()> {
    write_id(writer, "OrgnlMsgId", &message.id)?;
    write_id(writer, "OrgnlMsgNmId", &message.name)
}

fn write_transfer_ids<W: Write>(writer: &mut Writer<W>, ids: &TransferIds) -> io::Result<()> {
    for (name, id) in [
        ("OrgnlInstrId", &ids.instruction_id),
        ("OrgnlEndToEndId", &ids.end_to_end_id),
        ("OrgnlTxId", &ids.transaction_id),
    ] {
        id.iter().try_for_each(|id| write_id(writer, name, id))?;
    }
    // The schema admits only a lowercase UUID of version 4 and of the RFC 4122 variant.
    match ids
        .uetr
        .as_ref()
        .and_then(|text| Uetr::parse_input(text).ok())
    {
        Some(uetr) => write_field(writer, "OrgnlUETR", &uetr.to_string()),
        None => Ok(()),
    }
}

fn write_transfer_status<W: Write>(
    writer: &mut Writer<W>,
    status: &TransferStatus,
) -> io::Result<()> {
    write_field(writer, "TxSts", status.get_code())?;
    let (code, text) = match status {
        TransferStatus::Rejected(refusal) | TransferStatus::Pending(Some(refusal)) => {
            (Some(refusal.code), &*refusal.message)
        }
        TransferStatus::Settled {
            remark: Some(remark),
        } => (None, remark.as_str()),
        _ => return Ok(()),
    };
    write_group(writer, "StsRsnInf", |writer| {
        if let Some(code) = code {
            write_group(writer, "Rsn", |writer| {
                write_field(writer, "Cd", code.as_str())
            })?;
        }
        (Vec::from_iter(text.chars()).chunks(MAX_INFORMATION_CHARS))
            .try_for_each(|chunk| write_field(writer, "AddtlInf", &String::from_iter(chunk)))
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

fn write_id<W: Write>(writer: &mut Writer<W>, name: &str, id: &str) -> io::Result<()> {
    write_field(
        writer,
        name,
        &String::from_iter(id.chars().take(MAX_ID_CHARS)),
    )
}

/// Replaces the characters that XML cannot represent.
pub(crate) fn write_field<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    text: &str,
) -> io::Result<()> {
    let is_illegal =
        |character: char| character.is_control() || "\u{fffe}\u{ffff}".contains(character);
    writer
        .create_element(name)
        .write_text_content(BytesText::new(&text.replace(is_illegal, "?")))
        .map(drop)
}

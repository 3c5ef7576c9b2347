//! Writes the ISO 20022 pacs.002.001.10 status report for a pacs.008 message.

use std::io::{self, BufWriter, Write};

use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use vatrena_types::Outcome;

use super::pacs008::{Message, TransferIds};
use super::plan::{Payment, Status};
use super::report::Summary;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";

/// Writes the status of each of `payments`, which are the transactions of `message` in order.
pub fn write_status_report(
    output: impl Write,
    message: &Message,
    payments: &[Payment],
    summary: &Summary,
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
            write_group(writer, "OrgnlGrpInfAndSts", |writer| {
                write_field(writer, "OrgnlMsgId", &message.id)?;
                write_field(writer, "OrgnlMsgNmId", &message.name)?;
                write_field(writer, "OrgnlNbOfTxs", &payments.len().to_string())?;
                write_field(writer, "GrpSts", get_group_status(summary))
            })?;
            message
                .transfers
                .iter()
                .zip(payments)
                .try_for_each(|(ids, payment)| {
                    write_group(writer, "TxInfAndSts", |writer| {
                        write_transfer_status(writer, ids, payment)
                    })
                })
        })
    })?;
    writeln!(writer.get_mut())?;
    writer.get_mut().flush()
}

fn get_group_status(summary: &Summary) -> &'static str {
    match (
        summary.settled,
        summary.rejected,
        summary.unknown + summary.not_sent,
    ) {
        (_, 0, 0) => "ACSC",
        (0, _, 0) => "RJCT",
        (_, _, 0) => "PART",
        _ => "PDNG",
    }
}

fn write_transfer_status<W: Write>(
    writer: &mut Writer<W>,
    ids: &TransferIds,
    payment: &Payment,
) -> io::Result<()> {
    for (name, id) in [
        ("OrgnlInstrId", &ids.instruction_id),
        ("OrgnlEndToEndId", &ids.end_to_end_id),
        ("OrgnlTxId", &ids.transaction_id),
        ("OrgnlUETR", &ids.uetr),
    ] {
        id.iter().try_for_each(|id| write_field(writer, name, id))?;
    }
    let status = match payment.status {
        Status::Final {
            outcome: Outcome::Settled,
            ..
        } => "ACSC",
        Status::Final { .. } => "RJCT",
        Status::NotSent | Status::Unknown => "PDNG",
    };
    write_field(writer, "TxSts", status)?;
    if let Some(reason) = payment.get_rejection() {
        write_group(writer, "StsRsnInf", |writer| {
            write_group(writer, "Rsn", |writer| {
                write_field(writer, "Cd", get_reason_code(reason))
            })?;
            write_field(writer, "AddtlInf", &reason.to_string())
        })?;
    }
    write_field(writer, "ClrSysRef", &payment.sequence.to_string())
}

/// Returns the code of the ISO 20022 external status reason code set.
fn get_reason_code(reason: Outcome) -> &'static str {
    match reason {
        Outcome::InsufficientFunds => "AM04",
        Outcome::UnknownAccount => "AC03",
        Outcome::CurrencyMismatch | Outcome::UnknownCurrency => "AM03",
        Outcome::PayerFrozen | Outcome::PayeeFrozen => "AC06",
        Outcome::InvalidAmount => "AM12",
        Outcome::NotPermitted => "AG01",
        Outcome::SequenceUsed => "AM05",
        _ => "NARR",
    }
}

fn write_group<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    write_content: impl FnOnce(&mut Writer<W>) -> io::Result<()>,
) -> io::Result<()> {
    writer
        .create_element(name)
        .write_inner_content(write_content)
        .map(drop)
}

fn write_field<W: Write>(writer: &mut Writer<W>, name: &str, text: &str) -> io::Result<()> {
    writer
        .create_element(name)
        .write_text_content(BytesText::new(text))
        .map(drop)
}

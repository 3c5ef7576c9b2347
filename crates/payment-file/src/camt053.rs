//! Writes an account's statement as ISO 20022 camt.053.001.08.

use std::io::{self, BufWriter, Write};

use jiff::{Timestamp, tz::TimeZone};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use vatrena_types::{
    AccountId, Currency, FeedCursor, Operation, PaymentDetails, RoutingId, Transaction,
    format_amount,
};

use crate::pacs002::{MAX_ID_CHARS, write_field, write_group};
use crate::{INSTRUCTION_ID_ATTRIBUTE, get_sender_reference};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08";
/// The length of `Max140Text`, the type of names and remittance lines.
const MAX_LINE_CHARS: usize = 140;
/// The limits of the schema's amounts.
const MAX_AMOUNT_DIGITS: usize = 18;
const MAX_FRACTION_DIGITS: usize = 5;
/// The attribute in which a payment from pacs.008 has its structured creditor reference.
const CREDITOR_REFERENCE_ATTRIBUTE: &str = "RmtInf/Strd/CdtrRefInf/Ref";

/// Amounts are in minor units.
pub struct StatementHeader<'a> {
    pub account: AccountId,
    pub currency: &'a Currency,
    /// The first and the last instant of the period.
    pub period: [Timestamp; 2],
    /// The zone of the value dates.
    pub time_zone: TimeZone,
    pub opening_balance: i128,
    pub closing_balance: i128,
    pub entry_count: usize,
}

/// A settled debit or credit.
pub struct BookedEntry {
    pub position: FeedCursor,
    pub time: Timestamp,
    /// Negative for a debit.
    pub amount: i128,
    pub counterparty: AccountId,
    pub transaction: Transaction,
}

/// Writes the statement. It fails if an amount has more digits than the format allows.
#[allow(
    clippy::disallowed_methods,
    reason = "each statement needs a new MsgId"
)]
pub fn write_statement(
    output: impl Write,
    header: &StatementHeader,
    mut entries: impl Iterator<Item = io::Result<BookedEntry>>,
) -> io::Result<()> {
    let id = format!("{:032x}", rand::random::<u128>());
    let mut writer = Writer::new_with_indent(BufWriter::new(output), ' ', 2);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let document = (writer.create_element("Document")).with_attribute(("xmlns", NAMESPACE));
    document.write_inner_content(|writer| {
        write_group(writer, "BkToCstmrStmt", |writer| {
            write_group(writer, "GrpHdr", |writer| {
                write_field(writer, "MsgId", &id)?;
                write_field(writer, "CreDtTm", &format_time(Timestamp::now()))
            })?;
            write_group(writer, "Stmt", |writer| {
                write_field(writer, "Id", &id)?;
                write_summary(writer, header)?;
                entries.try_for_each(|entry| {
                    write_group(writer, "Ntry", |writer| {
                        write_entry(writer, header, &entry?)
                    })
                })
            })
        })
    })?;
    writeln!(writer.get_mut())?;
    writer.get_mut().flush()
}

fn write_summary<W: Write>(writer: &mut Writer<W>, header: &StatementHeader) -> io::Result<()> {
    let [start, end] = header.period.map(format_time);
    write_group(writer, "FrToDt", |writer| {
        write_field(writer, "FrDtTm", &start)?;
        write_field(writer, "ToDtTm", &end)
    })?;
    write_group(writer, "Acct", |writer| {
        write_account(writer, "Id", header.account)?;
        write_field(writer, "Ccy", header.currency.code.as_str())
    })?;
    for (code, balance, time) in [
        ("OPBD", header.opening_balance, &start),
        ("CLBD", header.closing_balance, &end),
    ] {
        write_group(writer, "Bal", |writer| {
            write_nested(writer, "Tp/CdOrPrtry/Cd", code)?;
            write_amount(writer, header.currency, balance)?;
            write_nested(writer, "Dt/DtTm", time)
        })?;
    }
    let entry_count = header.entry_count.to_string();
    write_nested(writer, "TxsSummry/TtlNtries/NbOfNtries", &entry_count)
}

fn write_entry<W: Write>(
    writer: &mut Writer<W>,
    header: &StatementHeader,
    entry: &BookedEntry,
) -> io::Result<()> {
    let is_debit = entry.amount < 0;
    write_amount(writer, header.currency, entry.amount)?;
    write_nested(writer, "Sts/Cd", "BOOK")?;
    write_nested(writer, "BookgDt/DtTm", &format_time(entry.time))?;
    let date = header.time_zone.to_datetime(entry.time).date();
    write_nested(writer, "ValDt/Dt", &date.to_string())?;
    // A payment to the same account has two entries at one position.
    let reference = format!("{}{}", entry.position, if is_debit { 'D' } else { 'C' });
    write_field(writer, "AcctSvcrRef", &reference)?;
    write_group(writer, "BkTxCd", |writer| {
        match entry.transaction.get_body().operation {
            Operation::Issue { .. } => write_nested(writer, "Prtry/Cd", "issue"),
            Operation::Redeem { .. } => write_nested(writer, "Prtry/Cd", "redemption"),
            _ => write_group(writer, "Domn", |writer| {
                write_field(writer, "Cd", "PMNT")?;
                write_group(writer, "Fmly", |writer| {
                    write_field(writer, "Cd", if is_debit { "ICDT" } else { "RCDT" })?;
                    write_field(writer, "SubFmlyCd", "OTHR")
                })
            }),
        }
    })?;
    write_group(writer, "NtryDtls", |writer| {
        write_group(writer, "TxDtls", |writer| {
            write_details(writer, header, entry)
        })
    })
}

/// No text is truncated: what does not fit its element becomes additional remittance information.
fn write_details<W: Write>(
    writer: &mut Writer<W>,
    header: &StatementHeader,
    entry: &BookedEntry,
) -> io::Result<()> {
    let no_details = PaymentDetails::default();
    let details = entry.transaction.get_details().unwrap_or(&no_details);
    let mut remainder: Vec<_> = (details.attributes.iter())
        .map(|(name, text)| (name.as_str(), text.as_str()))
        .collect();
    let [instruction_id, creditor_reference] =
        [INSTRUCTION_ID_ATTRIBUTE, CREDITOR_REFERENCE_ATTRIBUTE].map(|name| {
            let index = (remainder.iter())
                .position(|&(own, text)| own == name && fits_element(text, MAX_ID_CHARS));
            index.map_or("", |index| remainder.remove(index).1)
        });
    let uetr = details.uetr.map_or_else(String::new, |id| id.to_string());
    let uetr_chars = match details.uetr {
        Some(id) if id.is_standard() => uetr.len(),
        _ => 0,
    };
    let reference = get_sender_reference(details).unwrap_or_default();
    let instruction_id = details
        .instruction_id
        .as_ref()
        .map_or(instruction_id, |id| id.as_str());
    let [
        instruction_id,
        end_to_end_id,
        uetr,
        reference,
        debtor_name,
        creditor_name,
    ] = [
        ("instruction_id", instruction_id, MAX_ID_CHARS),
        ("end_to_end_id", &*details.end_to_end_id, MAX_ID_CHARS),
        ("uetr", &uetr, uetr_chars),
        ("reference", reference, MAX_ID_CHARS),
        ("debtor_name", &details.debtor_name, MAX_LINE_CHARS),
        ("creditor_name", &details.creditor_name, MAX_LINE_CHARS),
    ]
    .map(|(name, text, max_chars)| {
        if fits_element(text, max_chars) {
            return text;
        }
        remainder.push((name, text));
        ""
    });

    let ids = [
        ("InstrId", instruction_id),
        ("EndToEndId", end_to_end_id),
        ("UETR", uetr),
        ("TxId", reference),
    ];
    if ids.iter().any(|(_, id)| !id.is_empty()) {
        write_group(writer, "Refs", |writer| {
            (ids.iter()).try_for_each(|(name, id)| write_nested(writer, name, id))
        })?;
    }
    write_amount(writer, header.currency, entry.amount)?;
    let mut accounts = [entry.counterparty, header.account];
    accounts.rotate_left(usize::from(entry.amount < 0));
    write_group(writer, "RltdPties", |writer| {
        write_nested(writer, "Dbtr/Pty/Nm", debtor_name)?;
        write_account(writer, "DbtrAcct/Id", accounts[0])?;
        write_nested(writer, "Cdtr/Pty/Nm", creditor_name)?;
        write_account(writer, "CdtrAcct/Id", accounts[1])
    })?;
    if details.debtor_agent.is_some() || details.creditor_agent.is_some() {
        write_group(writer, "RltdAgts", |writer| {
            write_agent(writer, "DbtrAgt", details.debtor_agent.as_ref())?;
            write_agent(writer, "CdtrAgt", details.creditor_agent.as_ref())
        })?;
    }
    let remittance = String::from_utf8_lossy(entry.transaction.get_remittance());
    if remittance.is_empty() && creditor_reference.is_empty() && remainder.is_empty() {
        return Ok(());
    }
    write_group(writer, "RmtInf", |writer| {
        write_lines(writer, "Ustrd", &remittance)?;
        write_nested(writer, "Strd/CdtrRefInf/Ref", creditor_reference)?;
        (remainder.iter()).try_for_each(|(name, text)| {
            write_lines(writer, "Strd/AddtlRmtInf", &format!("{name}: {text}"))
        })
    })
}

fn fits_element(text: &str, max_chars: usize) -> bool {
    text.chars().count() <= max_chars
}

fn format_time(time: Timestamp) -> String {
    format!("{time:.3}")
}

/// Writes `Amt` and `CdtDbtInd`.
fn write_amount<W: Write>(
    writer: &mut Writer<W>,
    currency: &Currency,
    amount: i128,
) -> io::Result<()> {
    let text = format_amount(amount.abs(), currency.decimals);
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let fraction_digits = fraction.trim_end_matches('0').len();
    if fraction_digits > MAX_FRACTION_DIGITS || whole.len() + fraction_digits > MAX_AMOUNT_DIGITS {
        return Err(io::Error::other(format!(
            "camt.053 cannot state the amount {text}, since it allows {MAX_AMOUNT_DIGITS} digits and \
             {MAX_FRACTION_DIGITS} decimals; use CSV"
        )));
    }
    (writer.create_element("Amt"))
        .with_attribute(("Ccy", currency.code.as_str()))
        .write_text_content(BytesText::new(&text))?;
    write_field(
        writer,
        "CdtDbtInd",
        if amount < 0 { "DBIT" } else { "CRDT" },
    )
}

fn write_account<W: Write>(writer: &mut Writer<W>, path: &str, name: AccountId) -> io::Result<()> {
    let is_iban = AccountId::parse_iban(name.as_str()) == Ok(name);
    let element = if is_iban { "IBAN" } else { "Othr/Id" };
    write_nested(writer, &format!("{path}/{element}"), name.as_str())
}

fn write_agent<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    agent: Option<&RoutingId>,
) -> io::Result<()> {
    let id = agent.map_or("", RoutingId::as_str);
    let is_bic = RoutingId::parse_bic(id).is_ok();
    let element = if is_bic { "BICFI" } else { "ClrSysMmbId/MmbId" };
    write_nested(writer, &format!("{name}/FinInstnId/{element}"), id)
}

/// Repeats the elements of `path` for each line's worth of `text`.
fn write_lines<W: Write>(writer: &mut Writer<W>, path: &str, text: &str) -> io::Result<()> {
    (Vec::from_iter(text.chars()).chunks(MAX_LINE_CHARS))
        .try_for_each(|line| write_nested(writer, path, &String::from_iter(line)))
}

/// Writes `text` inside the elements that `path` separates with `/`. No element may be empty, so it
/// writes nothing for an empty text.
fn write_nested<W: Write>(writer: &mut Writer<W>, path: &str, text: &str) -> io::Result<()> {
    match path.split_once('/') {
        _ if text.is_empty() => Ok(()),
        Some((name, path)) => write_group(writer, name, |writer| write_nested(writer, path, text)),
        None => write_field(writer, path, text),
    }
}

//! Writes an account's statement as ISO 20022 camt.053.001.08.

use std::io::{self, BufWriter, Read, Write};

use jiff::{Timestamp, tz::TimeZone};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use vatrena_types::{
    AccountId, Currency, FeedCursor, Genesis, Operation, PaymentDetails, RoutingId, Transaction,
    format_amount,
};

use crate::pacs002::{MAX_ID_CHARS, write_field, write_group};
use crate::{INSTRUCTION_ID_ATTRIBUTE, TransferIds, get_sender_reference};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08";
/// The length of `Max140Text`, the type of names and remittance lines.
const MAX_LINE_CHARS: usize = 140;
/// The length of `Max105Text`.
const MAX_REASON_CHARS: usize = 105;
/// The limits of the schema's amounts.
const MAX_AMOUNT_DIGITS: usize = 18;
const MAX_FRACTION_DIGITS: usize = 5;
/// The attribute in which a payment from pacs.008 has its structured creditor reference.
const CREDITOR_REFERENCE_ATTRIBUTE: &str = "RmtInf/Strd/CdtrRefInf/Ref";

/// The limit of `PgNb`.
const MAX_PAGE_NUMBER: usize = 99_999;
/// The start of a page up to its `Stmt/Id` is shorter than this.
const MAX_PAGE_PREFIX_BYTES: u64 = 512;

/// What all pages of a statement share.
pub struct StatementHeader<'a> {
    /// At most 29 characters, since a page's `MsgId` adds its number.
    pub id: String,
    pub account: AccountId,
    pub currency: &'a Currency,
    pub genesis: &'a Genesis,
    /// The first and the last instant of the period.
    pub period: [Timestamp; 2],
    /// The zone of the value dates.
    pub time_zone: TimeZone,
}

/// The summary of one document. Amounts are in minor units.
#[derive(Clone, Copy)]
pub struct Page {
    pub number: usize,
    pub is_last: bool,
    opening_balance: i128,
    /// The times of the opening and of the closing balance, if they are not those of the period.
    times: [Timestamp; 2],
    /// The number and the sum of the credits, and of the debits.
    totals: [(usize, i128); 2],
}

impl Page {
    pub fn create_first(header: &StatementHeader, opening_balance: i128) -> Self {
        Self {
            number: 1,
            is_last: false,
            opening_balance,
            times: [header.period[0]; 2],
            totals: Default::default(),
        }
    }

    #[must_use]
    pub fn create_next(&self) -> Self {
        Self {
            number: self.number + 1,
            is_last: false,
            opening_balance: self.compute_closing_balance(),
            times: [self.times[1]; 2],
            totals: Default::default(),
        }
    }

    pub fn add_entry(&mut self, entry: &BookedEntry) {
        let (count, sum) = &mut self.totals[usize::from(entry.amount < 0)];
        (*count, *sum, self.times[1]) = (*count + 1, *sum + entry.amount.abs(), entry.time);
    }

    pub fn count_entries(&self) -> usize {
        self.totals[0].0 + self.totals[1].0
    }

    fn compute_closing_balance(&self) -> i128 {
        self.opening_balance + self.totals[0].1 - self.totals[1].1
    }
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

impl BookedEntry {
    /// Returns the transaction whose ids and parties the entry states: for a return, the returned payment.
    fn get_payment(&self) -> &Transaction {
        self.transaction
            .get_original()
            .map_or(&self.transaction, |original| &original.transaction)
    }
}

/// Writes one page, to which `entries` have been added. It fails if an amount has more digits than the format allows.
pub fn write_page(
    output: impl Write,
    header: &StatementHeader,
    page: &Page,
    mut entries: impl Iterator<Item = io::Result<BookedEntry>>,
) -> io::Result<()> {
    if page.number > MAX_PAGE_NUMBER {
        return Err(io::Error::other(format!(
            "camt.053 allows {MAX_PAGE_NUMBER} pages; use larger ones"
        )));
    }
    let mut writer = Writer::new_with_indent(BufWriter::new(output), ' ', 2);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let document = (writer.create_element("Document")).with_attribute(("xmlns", NAMESPACE));
    document.write_inner_content(|writer| {
        write_group(writer, "BkToCstmrStmt", |writer| {
            write_group(writer, "GrpHdr", |writer| {
                write_field(writer, "MsgId", &format!("{}-{}", header.id, page.number))?;
                write_field(writer, "CreDtTm", &format_time(Timestamp::now()))
            })?;
            write_group(writer, "Stmt", |writer| {
                write_field(writer, "Id", &header.id)?;
                write_summary(writer, header, page)?;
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

/// Returns the statement's id if `input` begins as the output of [`write_page`] for page `page_number` does.
pub fn read_statement_id(input: impl Read, page_number: usize) -> io::Result<Option<String>> {
    let mut prefix = Vec::new();
    input.take(MAX_PAGE_PREFIX_BYTES).read_to_end(&mut prefix)?;
    let prefix = String::from_utf8_lossy(&prefix);
    let parse_id = || {
        let (start, rest) = prefix.split_once("<MsgId>")?;
        let (id, rest) = rest.split_once(&format!("-{page_number}</MsgId>"))?;
        (start.contains(NAMESPACE) && rest.contains(&format!("<Id>{id}</Id>")))
            .then(|| id.to_owned())
    };
    Ok(parse_id())
}

fn write_summary<W: Write>(
    writer: &mut Writer<W>,
    header: &StatementHeader,
    page: &Page,
) -> io::Result<()> {
    let [start, end] = header.period.map(format_time);
    write_group(writer, "StmtPgntn", |writer| {
        write_field(writer, "PgNb", &page.number.to_string())?;
        write_field(writer, "LastPgInd", &page.is_last.to_string())
    })?;
    write_group(writer, "FrToDt", |writer| {
        write_field(writer, "FrDtTm", &start)?;
        write_field(writer, "ToDtTm", &end)
    })?;
    write_group(writer, "Acct", |writer| {
        write_account(writer, "Id", header.account)?;
        write_field(writer, "Ccy", header.currency.code.as_str())
    })?;
    let closing_time = if page.is_last {
        header.period[1]
    } else {
        page.times[1]
    };
    for (code, balance, time, is_intermediate) in [
        ("OPBD", page.opening_balance, page.times[0], page.number > 1),
        (
            "CLBD",
            page.compute_closing_balance(),
            closing_time,
            !page.is_last,
        ),
    ] {
        write_group(writer, "Bal", |writer| {
            write_group(writer, "Tp", |writer| {
                write_nested(writer, "CdOrPrtry/Cd", code)?;
                write_nested(
                    writer,
                    "SubTp/Cd",
                    if is_intermediate { "INTM" } else { "" },
                )
            })?;
            write_amount(writer, header.currency, balance)?;
            write_nested(writer, "Dt/DtTm", &format_time(time))
        })?;
    }
    let [credits, debits] = page.totals;
    let all_entries = (page.count_entries(), credits.1 + debits.1);
    write_group(writer, "TxsSummry", |writer| {
        for (name, (count, sum)) in [
            ("TtlNtries", all_entries),
            ("TtlCdtNtries", credits),
            ("TtlDbtNtries", debits),
        ] {
            write_group(writer, name, |writer| {
                write_field(writer, "NbOfNtries", &count.to_string())?;
                write_field(writer, "Sum", &format_limited_amount(header.currency, sum)?)
            })?;
        }
        Ok(())
    })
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
        // The family of a return is that of the payment that it returns.
        let (debit_family, credit_family, subfamily) = match entry.transaction.get_body().operation
        {
            Operation::Issue { .. } => return write_nested(writer, "Prtry/Cd", "issue"),
            Operation::Redeem { .. } | Operation::Defund { .. } => {
                return write_nested(writer, "Prtry/Cd", "redemption");
            }
            Operation::Reserve { .. } => ("IRCT", "RRCT", "OTHR"),
            Operation::Return { .. } if entry.get_payment().is_instant_payment() => {
                ("RRCT", "IRCT", "RRTN")
            }
            Operation::Return { .. } => ("RCDT", "ICDT", "RRTN"),
            _ => ("ICDT", "RCDT", "OTHR"),
        };
        write_group(writer, "Domn", |writer| {
            write_field(writer, "Cd", "PMNT")?;
            write_group(writer, "Fmly", |writer| {
                write_field(
                    writer,
                    "Cd",
                    if is_debit {
                        debit_family
                    } else {
                        credit_family
                    },
                )?;
                write_field(writer, "SubFmlyCd", subfamily)
            })
        })
    })?;
    write_group(writer, "NtryDtls", |writer| {
        write_group(writer, "TxDtls", |writer| {
            write_details(writer, header, entry)?;
            write_return(writer, &entry.transaction)
        })
    })
}

fn write_return<W: Write>(writer: &mut Writer<W>, transaction: &Transaction) -> io::Result<()> {
    let Operation::Return { reason, .. } = transaction.get_body().operation else {
        return Ok(());
    };
    let ids = transaction
        .get_details()
        .into_iter()
        .flat_map(PaymentDetails::iter_ids);
    let remittance = String::from_utf8_lossy(transaction.get_remittance()).into_owned();
    write_group(writer, "RtrInf", |writer| {
        write_nested(writer, "Rsn/Cd", reason.as_str())?;
        ids.map(|id| id.to_string())
            .chain([remittance])
            .try_for_each(|text| write_chunks(writer, "AddtlInf", &text, MAX_REASON_CHARS))
    })
}

/// No text is truncated: what does not fit its element becomes additional remittance information.
fn write_details<W: Write>(
    writer: &mut Writer<W>,
    header: &StatementHeader,
    entry: &BookedEntry,
) -> io::Result<()> {
    let no_details = PaymentDetails::default();
    let payment = entry.get_payment();
    let details = payment.get_details().unwrap_or(&no_details);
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
    let mut accounts = [entry.counterparty, header.account];
    accounts.rotate_left(usize::from(
        (entry.amount < 0) != entry.transaction.get_original().is_some(),
    ));
    // An id that does not fit has the short form that the gateway delivers. No attribute replaces a delivered id,
    // and a payment to a settlement account has no id that its delivery omits.
    let is_delivered = header.genesis.find_settling_member(accounts[1]).is_some();
    let delivered = TransferIds::from_transaction(payment);
    let [instruction_id_chars, reference_chars] = [
        (instruction_id, &delivered.instruction_id),
        (reference, &delivered.transaction_id),
    ]
    .map(|(id, delivered_id)| match delivered_id {
        Some(text) if **text != *id => 0,
        None if is_delivered => 0,
        _ => MAX_ID_CHARS,
    });
    let [
        instruction_id,
        end_to_end_id,
        uetr,
        reference,
        debtor_name,
        creditor_name,
    ] = [
        ("instruction_id", instruction_id, instruction_id_chars),
        ("end_to_end_id", &*details.end_to_end_id, MAX_ID_CHARS),
        ("uetr", &uetr, uetr_chars),
        ("reference", reference, reference_chars),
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
        ("InstrId", instruction_id, &delivered.instruction_id),
        ("EndToEndId", end_to_end_id, &None),
        ("UETR", uetr, &delivered.uetr),
        ("TxId", reference, &delivered.transaction_id),
    ]
    .map(|(name, id, short_form)| match short_form {
        Some(text) if id.is_empty() => (name, &**text),
        _ => (name, id),
    });
    if ids.iter().any(|(_, id)| !id.is_empty()) {
        write_group(writer, "Refs", |writer| {
            (ids.iter()).try_for_each(|(name, id)| write_nested(writer, name, id))
        })?;
    }
    write_amount(writer, header.currency, entry.amount)?;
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
    let remittance = String::from_utf8_lossy(payment.get_remittance());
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

fn format_limited_amount(currency: &Currency, amount: i128) -> io::Result<String> {
    let text = format_amount(amount.abs(), currency.decimals);
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let fraction_digits = fraction.trim_end_matches('0').len();
    if fraction_digits > MAX_FRACTION_DIGITS || whole.len() + fraction_digits > MAX_AMOUNT_DIGITS {
        return Err(io::Error::other(format!(
            "camt.053 cannot state the amount {text}, since it allows {MAX_AMOUNT_DIGITS} digits and \
             {MAX_FRACTION_DIGITS} decimals; use CSV"
        )));
    }
    Ok(text)
}

/// Writes `Amt` and `CdtDbtInd`.
fn write_amount<W: Write>(
    writer: &mut Writer<W>,
    currency: &Currency,
    amount: i128,
) -> io::Result<()> {
    let text = format_limited_amount(currency, amount)?;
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
    write_chunks(writer, path, text, MAX_LINE_CHARS)
}

fn write_chunks<W: Write>(
    writer: &mut Writer<W>,
    path: &str,
    text: &str,
    max_chars: usize,
) -> io::Result<()> {
    Vec::from_iter(text.chars())
        .chunks(max_chars)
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

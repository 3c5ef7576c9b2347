//! One pacs.008 message: its group header, and the totals of its transactions.

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use super::Message;
use super::transaction::{SharedFields, parse_amount, parse_transaction};
use super::xml::{Leaf, Leaves, XmlReader};
use crate::ReadOptions;
use crate::amount::Decimal;
use crate::problems::{ReasonCode, Refusals, quote_cell};
use crate::row::{Row, RowList, sum_amounts};

const DEFAULT_MESSAGE_NAME: &str = "pacs.008.001.08";
/// The offset of the earliest time zone.
const MAX_UTC_OFFSET_HOURS: i8 = 14;
const MAX_MESSAGE_ID_BYTES: usize = 256;

/// Elements of the group header without bearing on a payment. Each one is booked singly, on this ledger.
const IGNORED_ELEMENTS: &[&str] = &["BtchBookg", "SttlmInf/ClrSys"];

struct Totals {
    transaction_count: Option<String>,
    control_sum: Option<Leaf>,
    total_amount: Option<Leaf>,
}

/// Reads the open message element, and appends a row for each transaction.
///
/// A wrong count or sum is an error, since the message may be damaged. Any other fault of the group header
/// refuses every transaction of the message.
pub fn read_message(
    xml: &mut XmlReader,
    options: &ReadOptions,
    list: &mut RowList,
) -> Result<Message> {
    let header = xml.read_child()?.filter(|child| child.name == "GrpHdr");
    let header = header.context("the message does not start with GrpHdr")?;
    let name = parse_message_name(&header.namespace)?;
    let (mut leaves, mut refusals) = (xml.read_leaves(&header)?, Refusals::default());
    let id = leaves.take_text("MsgId", &mut refusals);
    let id = id.context("GrpHdr/MsgId is missing")?;
    ensure!(
        id.len() <= MAX_MESSAGE_ID_BYTES,
        "GrpHdr/MsgId has more than {MAX_MESSAGE_ID_BYTES} bytes"
    );
    let created_at = leaves.take_text("CreDtTm", &mut refusals);
    let totals = Totals {
        transaction_count: leaves.take_text("NbOfTxs", &mut refusals),
        control_sum: leaves.take_leaf("CtrlSum", &[""], &mut refusals),
        total_amount: leaves.take_leaf("TtlIntrBkSttlmAmt", &[""], &mut refusals),
    };
    check_settlement_method(&mut leaves, &mut refusals);
    let mut shared_fields = SharedFields::take_fields(&mut leaves, options.today, &mut refusals)?;
    // The day is the sender's own, whatever the offset of the time.
    let creation_date = created_at
        .as_ref()
        .and_then(|text| text.get(.."YYYY-MM-DD".len())?.parse().ok());
    shared_fields.business_date = shared_fields.business_date.or(creation_date);
    leaves.take_subtrees(IGNORED_ELEMENTS);
    leaves.refuse_remainder("GrpHdr", &mut refusals);

    let (first_index, mut transfers) = (list.rows.len(), Vec::new());
    while let Some(element) = xml.read_child()? {
        match (element.name.as_str(), element.namespace == header.namespace) {
            ("CdtTrfTxInf", true) => {
                let leaves = xml.read_leaves(&element)?;
                let (row, ids) = parse_transaction(element.line, leaves, &shared_fields, options)?;
                list.push_row(row)?;
                transfers.push(ids);
            }
            ("SplmtryData", true) => {
                let leaves = xml.read_leaves(&element)?;
                ensure!(
                    !leaves
                        .0
                        .iter()
                        .any(|leaf| leaf.path.contains("CdtTrfTxInf")),
                    "there is a transaction inside SplmtryData"
                );
            }
            (name, _) => bail!(
                "element {} of namespace {} does not belong in the message",
                quote_cell(name),
                quote_cell(&element.namespace)
            ),
        }
    }
    ensure!(!transfers.is_empty(), "the message has no transactions");
    transfers.shrink_to_fit();
    let rows = &mut list.rows[first_index..];
    totals
        .check_rows(rows)
        .map_err(|error| anyhow!("message {}: {error}; nothing was sent", quote_cell(&id)))?;
    if let Some(refusal) = refusals.0.first() {
        for row in rows {
            row.refusals.reserve_exact(1);
            row.refusals.push(refusal.clone());
        }
    }
    Ok(Message {
        id,
        name,
        created_at: created_at.as_deref().and_then(parse_earliest_instant),
        transfers,
    })
}

/// Extracts `pacs.008.001.NN` from a namespace. Schemes such as SIC add text around it.
fn parse_message_name(namespace: &str) -> Result<String> {
    if namespace.is_empty() {
        return Ok(DEFAULT_MESSAGE_NAME.to_owned());
    }
    let offset = namespace.find("pacs.008").with_context(|| {
        format!(
            "namespace {} is not that of a pacs.008 message",
            quote_cell(namespace)
        )
    })?;
    Ok(namespace[offset..]
        .chars()
        .take(DEFAULT_MESSAGE_NAME.len())
        .collect())
}

fn parse_earliest_instant(text: &str) -> Option<Timestamp> {
    let earliest_zone = Offset::constant(MAX_UTC_OFFSET_HOURS);
    (text.parse().ok()).or_else(|| {
        earliest_zone
            .to_timestamp(text.parse::<DateTime>().ok()?)
            .ok()
    })
}

/// Under COVE and INGA the sender moves the money by other means, so a payment here would be a second one.
fn check_settlement_method(leaves: &mut Leaves, refusals: &mut Refusals) {
    if let Some(method) = leaves.take_text("SttlmInf/SttlmMtd", refusals)
        && !matches!(method.as_str(), "CLRG" | "INDA")
    {
        let message = format!("SttlmMtd is {}, expected CLRG or INDA", quote_cell(&method));
        refusals.add_refusal(ReasonCode::Narrative, message);
    }
}

impl Totals {
    fn check_rows(&self, rows: &[Row]) -> Result<()> {
        let stated_count = self.transaction_count.as_deref().unwrap_or_default();
        ensure!(
            stated_count.parse() == Ok(rows.len()),
            "NbOfTxs is {}, but there are {} transactions",
            quote_cell(stated_count),
            rows.len()
        );
        for leaf in self.control_sum.iter().chain(&self.total_amount) {
            let refuse =
                |cause: &str| bail!("{} is {}, {cause}", leaf.path, quote_cell(&leaf.text));
            let actual_sum = sum_amounts(rows);
            if actual_sum.is_none() {
                return refuse("which cannot be checked since an amount is invalid");
            }
            if parse_amount(leaf).ok().and_then(Decimal::to_control_units) != actual_sum {
                return refuse("which is not the sum of the amounts");
            }
            let mut currencies = rows
                .iter()
                .filter_map(|row| row.transfer.as_ref()?.currency);
            if let Some(stated) = &leaf.currency
                && currencies.any(|code| !code.as_str().eq_ignore_ascii_case(stated))
            {
                return refuse("in another currency than a transaction");
            }
        }
        Ok(())
    }
}

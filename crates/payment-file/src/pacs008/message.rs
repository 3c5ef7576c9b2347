//! One pacs.008 message: its group header, and the totals of its transactions.

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};
use vatrena_types::CurrencyCode;

use super::Message;
use super::transaction::{SharedFields, parse_amount, parse_transaction};
use crate::amount::Decimal;
use crate::dates::check_is_due;
use crate::document::{check_document_size, check_round_trip, encode_document};
use crate::problems::{ReasonCode, Refusal, Refusals, quote_cell};
use crate::row::{RowList, sum_amounts};
use crate::xml::{Element, Leaf, Leaves, XmlReader};
use crate::{MessageType, ReadOptions};

/// The offset of the earliest time zone.
const MAX_UTC_OFFSET_HOURS: i8 = 14;
const MAX_MESSAGE_ID_BYTES: usize = 256;

/// Elements of the group header without bearing on a payment. Each one is booked singly, on this ledger.
const IGNORED_ELEMENTS: &[&str] = &["BtchBookg", "SttlmInf/ClrSys"];

pub struct Totals {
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
    let name = MessageType::CreditTransfer.parse_definition(&header.namespace)?;
    let header_tree = xml.read_tree(&header)?;
    let (mut leaves, mut refusals) = (Leaves::from_tree(&header_tree), Refusals::default());
    let id = leaves.take_text("MsgId", &mut refusals);
    let id = id.context("GrpHdr/MsgId is missing")?;
    ensure!(
        id.len() <= MAX_MESSAGE_ID_BYTES,
        "GrpHdr/MsgId has more than {MAX_MESSAGE_ID_BYTES} bytes"
    );
    let created_at = leaves.take_text("CreDtTm", &mut refusals);
    let totals = Totals::take_totals(&mut leaves, "TtlIntrBkSttlmAmt", &mut refusals);
    check_settlement_method(&mut leaves, &mut refusals);
    let mut shared_fields = SharedFields::take_fields(&mut leaves, options.today, &mut refusals)?;
    // The day is the sender's own, whatever the offset of the time.
    let creation_date = created_at
        .as_ref()
        .and_then(|text| text.get(.."YYYY-MM-DD".len())?.parse().ok());
    if shared_fields.business_date.is_none() {
        shared_fields.business_date = creation_date;
        shared_fields.deferral = created_at
            .as_deref()
            .and_then(|text| check_creation_time(text, options).err());
    }
    leaves.take_subtrees(IGNORED_ELEMENTS);
    leaves.refuse_remainder("GrpHdr", &mut refusals);

    let (first_index, mut transfers) = (list.rows.len(), Vec::new());
    let mut has_supplement = false;
    while let Some(element) = xml.read_child()? {
        match (element.name.as_str(), element.namespace == header.namespace) {
            ("CdtTrfTxInf", true) => {
                ensure!(
                    !has_supplement,
                    "a CdtTrfTxInf follows the SplmtryData of the message"
                );
                let tree = xml.read_tree(&element)?;
                let (mut row, ids) =
                    parse_transaction(element.line, &header_tree, &tree, &shared_fields, options)?;
                if options.settles_between_agents
                    && let Some(transfer) = &mut row.transfer
                {
                    transfer.document = encode_children([header_tree.clone(), tree], &name)?.into();
                }
                list.push_row(row)?;
                transfers.push(ids);
            }
            ("SplmtryData", true) => {
                let tree = xml.read_tree(&element)?;
                ensure!(
                    !Leaves::from_tree(&tree)
                        .0
                        .iter()
                        .any(|leaf| leaf.path.contains("CdtTrfTxInf")),
                    "there is a transaction inside SplmtryData"
                );
                if options.settles_between_agents {
                    has_supplement = true;
                    append_supplement(&tree, list, first_index)?;
                }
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
    if has_supplement {
        for transfer in rows.iter().flat_map(|row| &row.transfer) {
            check_round_trip(MessageType::CreditTransfer, &transfer.document)?;
        }
    }
    totals
        .check_amounts(rows.iter().map(|row| {
            (
                row.get_amount(),
                row.transfer.as_ref().and_then(|transfer| transfer.currency),
            )
        }))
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

fn encode_children(children: [Element; 2], definition: &str) -> Result<String> {
    let root = Element::create_group(MessageType::CreditTransfer.get_root_name(), children);
    encode_document(root, MessageType::CreditTransfer, definition)
}

/// Adds a `SplmtryData` of the message to the document of each of its transactions, which start at `first_index`.
fn append_supplement(supplement: &Element, list: &mut RowList, first_index: usize) -> Result<()> {
    let mut text = String::new();
    supplement.write_xml(&mut text);
    list.add_memory(text.len() * (list.rows.len() - first_index))
        .map_err(|error| anyhow!("the rows with their SplmtryData {error}"))?;
    let transfers = list.rows[first_index..]
        .iter_mut()
        .flat_map(|row| &mut row.transfer);
    for transfer in transfers {
        transfer.document = [&*transfer.document, &text].concat().into();
        check_document_size(&transfer.document)?;
    }
    Ok(())
}

/// Fails if the `CreDtTm` in `text` is on a day after today in the sender's zone, whatever its own offset.
pub fn check_creation_time(text: &str, options: &ReadOptions) -> Result<(), Refusal> {
    let time_zone = options.time_zone.clone().unwrap_or(TimeZone::UTC);
    let local_time = text.parse().map(|time| time_zone.to_datetime(time));
    local_time.or_else(|_| text.parse()).map_or(Ok(()), |time| {
        check_is_due(
            "the day of CreDtTm",
            &time.date().to_string(),
            options.today,
        )
    })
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
pub fn check_settlement_method(leaves: &mut Leaves, refusals: &mut Refusals) {
    if let Some(method) = leaves.take_text("SttlmInf/SttlmMtd", refusals)
        && !matches!(method.as_str(), "CLRG" | "INDA")
    {
        let message = format!("SttlmMtd is {}, expected CLRG or INDA", quote_cell(&method));
        refusals.add_refusal(ReasonCode::Narrative, message);
    }
}

impl Totals {
    pub fn take_totals(leaves: &mut Leaves, amount_name: &str, refusals: &mut Refusals) -> Self {
        Self {
            transaction_count: leaves.take_text("NbOfTxs", refusals),
            control_sum: leaves.take_leaf("CtrlSum", &[""], refusals),
            total_amount: leaves.take_leaf(amount_name, &[""], refusals),
        }
    }

    /// Compares the totals with the `amounts` of the transactions, of which an invalid part is `None`.
    pub fn check_amounts(
        &self,
        amounts: impl ExactSizeIterator<Item = (Option<Decimal>, Option<CurrencyCode>)> + Clone,
    ) -> Result<()> {
        let stated_count = self.transaction_count.as_deref().unwrap_or_default();
        ensure!(
            stated_count.parse() == Ok(amounts.len()),
            "NbOfTxs is {}, but there are {} transactions",
            quote_cell(stated_count),
            amounts.len()
        );
        for leaf in self.control_sum.iter().chain(&self.total_amount) {
            let refuse =
                |cause: &str| bail!("{} is {}, {cause}", leaf.path, quote_cell(&leaf.text));
            let actual_sum = sum_amounts(amounts.clone().map(|(amount, _)| amount));
            if actual_sum.is_none() {
                return refuse("which cannot be checked since an amount is invalid");
            }
            if parse_amount(&leaf.text)
                .ok()
                .and_then(Decimal::to_control_units)
                != actual_sum
            {
                return refuse("which is not the sum of the amounts");
            }
            let mut currencies = amounts.clone().filter_map(|(_, currency)| currency);
            if let Some(stated) = &leaf.currency
                && currencies.any(|code| !code.as_str().eq_ignore_ascii_case(stated))
            {
                return refuse("in another currency than a transaction");
            }
        }
        Ok(())
    }
}

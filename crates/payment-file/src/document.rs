//! The message with one transaction that a payment carries to the other bank.
//!
//! A payload has only the children of the message's root, in the version that Vatrena writes.

use anyhow::{Context, Result, ensure};
use vatrena_types::{CurrencyCode, ReasonCode};

use crate::pacs008::{is_instant, parse_amount, read_agent};
use crate::references::{FollowUpFields, read_accounts, read_only_follow_up};
use crate::xml::{Element, XmlReader, check_message, convert_message, sort_message};
use crate::{Agents, Decimal, MessageType, TransferIds};

/// With its original, a return must fit into one transaction of the ledger.
pub const MAX_DOCUMENT_BYTES: usize = 32 << 10;

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// A valid message with one transaction.
#[derive(Debug)]
pub struct Document {
    pub(crate) message_type: MessageType,
    pub(crate) root: Element,
}

/// What the pacs.008 in a payload states about the fields that the ledger enforces.
#[derive(Debug)]
pub struct StatedTransfer {
    pub ids: TransferIds,
    pub amount: (Decimal, CurrencyCode),
    pub agents: Agents,
    /// See [`crate::Reference::accounts`].
    pub accounts: Vec<(&'static str, String)>,
    pub is_instant: bool,
}

/// Checks `root`, which is a message of `definition` with one transaction, and returns it as a payload has it.
pub(crate) fn encode_document(
    mut root: Element,
    message_type: MessageType,
    definition: &str,
) -> Result<String> {
    let expected = message_type.get_definition();
    let terms = (definition != expected).then(|| read_terms(&root, message_type));
    let result = match definition == expected {
        true => check_message(&mut root, expected),
        false => convert_message(&root, expected).map(|converted| root = converted),
    };
    result.with_context(|| format!("the message is not valid as {expected}"))?;
    ensure!(
        terms.is_none_or(|terms| terms == read_terms(&root, message_type)),
        "the conversion to {expected} would change LclInstrm or the reason; state the code in Cd"
    );
    adjust_totals(&mut root, message_type);
    let mut text = String::with_capacity(2_048);
    root.write_children(&mut text);
    check_round_trip(message_type, &text)?;
    Ok(text)
}

/// Returns whether the transaction in `root` is instant, and its reason. The ledger gets both from the message as
/// it was sent, and the other bank compares them with the converted one.
fn read_terms(root: &Element, message_type: MessageType) -> (bool, Option<ReasonCode>) {
    match root
        .find_element("GrpHdr")
        .zip(root.find_element("CdtTrfTxInf"))
    {
        Some((header, transaction)) => (is_instant(header, transaction), None),
        None => (
            false,
            read_only_follow_up(root, message_type)
                .ok()
                .map(|fields| fields.reason),
        ),
    }
}

/// Fails if the other bank's gateway would refuse `text`, which is valid apart from its `SplmtryData`. The grammar
/// does not bound the content of that, which can exceed a limit of the reader once it is written.
pub(crate) fn check_round_trip(message_type: MessageType, text: &str) -> Result<()> {
    check_document_size(text)?;
    if text.contains("<SplmtryData") {
        Document::parse(message_type, text)
            .context("the other bank could not read the SplmtryData as it is forwarded")?;
    }
    Ok(())
}

pub(crate) fn check_document_size(text: &str) -> Result<()> {
    ensure!(
        text.len() <= MAX_DOCUMENT_BYTES,
        "a transaction has {} bytes with its header, the maximum is {MAX_DOCUMENT_BYTES}",
        text.len()
    );
    Ok(())
}

/// Makes the count and the sums of a valid message those of its only transaction.
fn adjust_totals(root: &mut Element, message_type: MessageType) {
    let (header_name, amount_path) = match message_type {
        MessageType::CreditTransfer => ("GrpHdr", "CdtTrfTxInf/IntrBkSttlmAmt"),
        MessageType::Return => ("GrpHdr", "TxInf/RtrdIntrBkSttlmAmt"),
        _ => ("CtrlData", "Undrlyg/TxInf/OrgnlIntrBkSttlmAmt"),
    };
    let amount = root.find_element(amount_path).cloned();
    let Some(header) = root.find_element_mut(header_name) else {
        return;
    };
    header.children.retain_mut(|child| {
        match (child.name.as_str(), &amount) {
            ("NbOfTxs", _) => "1".clone_into(&mut child.text),
            ("CtrlSum", None) => return false,
            ("CtrlSum", Some(amount)) => child.text.clone_from(&amount.text),
            ("TtlIntrBkSttlmAmt" | "TtlRtrdIntrBkSttlmAmt", Some(amount)) => {
                (child.text, child.attributes) = (amount.text.clone(), amount.attributes.clone());
            }
            _ => {}
        }
        true
    });
}

/// Returns the `Document` element around `root`, with an XML declaration.
pub(crate) fn format_message(message_type: MessageType, root: &Element) -> String {
    let mut xml = String::with_capacity(2_048);
    xml.extend([
        r#"<?xml version="1.0" encoding="UTF-8"?><Document xmlns=""#,
        NAMESPACE_PREFIX,
        message_type.get_definition(),
        "\">",
    ]);
    root.write_xml(&mut xml);
    xml.push_str("</Document>");
    xml
}

/// Checks a whole message that Vatrena has written against the grammar of its type.
pub fn validate_message(message_type: MessageType, xml: &str) -> Result<()> {
    let mut reader = XmlReader::new(xml);
    let tag = reader.read_child()?.context("there is no element")?;
    let mut document = reader.read_bounded_tree(&tag, usize::MAX)?;
    let root = document.find_element_mut(message_type.get_root_name());
    Ok(check_message(
        root.context("there is no message")?,
        message_type.get_definition(),
    )?)
}

pub(crate) fn read_amount(element: &Element) -> Result<(Decimal, CurrencyCode)> {
    let name = &element.name;
    let amount =
        parse_amount(element.text.trim()).map_err(|error| anyhow::anyhow!("{name}: {error}"))?;
    let currency = element.get_currency().and_then(|code| code.parse().ok());
    Ok((
        amount,
        currency.with_context(|| format!("{name} has no valid Ccy"))?,
    ))
}

impl Document {
    /// Parses the document of a payload, which the sender may have forged.
    pub fn parse(message_type: MessageType, text: &str) -> Result<Self> {
        check_document_size(text)?;
        let root_name = message_type.get_root_name();
        let definition = message_type.get_definition();
        let xml =
            format!(r#"<{root_name} xmlns="{NAMESPACE_PREFIX}{definition}">{text}</{root_name}>"#);
        let mut reader = XmlReader::new(&xml);
        let tag = reader.read_child()?.context("there is no element")?;
        let mut root = reader.read_tree(&tag)?;
        ensure!(reader.read_child()?.is_none(), "there is a second message");
        check_message(&mut root, definition)?;
        adjust_totals(&mut root, message_type);
        Ok(Self { message_type, root })
    }

    /// The result is valid unless an amount has more digits than ISO 20022 allows.
    pub(crate) fn from_children(
        message_type: MessageType,
        children: impl IntoIterator<Item = Element>,
    ) -> Self {
        let root = Element::create_group(message_type.get_root_name(), children);
        let mut document = Self { message_type, root };
        document.sort_elements();
        document
    }

    pub(crate) fn sort_elements(&mut self) {
        sort_message(&mut self.root, self.message_type.get_definition());
    }

    pub(crate) fn adjust_totals(&mut self) {
        adjust_totals(&mut self.root, self.message_type);
    }

    /// Returns the document of a follow-up as a payload has it, with `ids` as those of its original.
    pub fn replace_original_ids(mut self, ids: &TransferIds) -> Result<String> {
        let transaction = self.find_transaction()?;
        for name in ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"] {
            transaction.take_child(name);
        }
        transaction.children.extend(ids.create_elements("Orgnl"));
        self.sort_elements();
        encode_document(
            self.root,
            self.message_type,
            self.message_type.get_definition(),
        )
    }

    pub(crate) fn find_transaction(&mut self) -> Result<&mut Element> {
        let (group_name, name) = self.message_type.get_transaction_names();
        let path = group_name.map_or(name.to_owned(), |group_name| format!("{group_name}/{name}"));
        self.root
            .find_element_mut(&path)
            .context("there is no transaction")
    }

    pub fn format_xml(&self) -> String {
        format_message(self.message_type, &self.root)
    }

    /// Returns whether the written root has over `max_bytes`. Namespaces and escapes can make it hundreds of times
    /// as long as the parsed text.
    pub fn exceeds_size(&self, max_bytes: usize) -> bool {
        self.root.exceeds_size(max_bytes)
    }

    /// Reads the only transaction of a pacs.008.
    pub fn read_transfer(&self) -> Result<StatedTransfer> {
        let [transaction] = Vec::from_iter(self.root.iter_children("CdtTrfTxInf"))[..] else {
            anyhow::bail!("the document does not have exactly one transaction");
        };
        let header = self
            .root
            .find_element("GrpHdr")
            .context("GrpHdr is missing")?;
        let read_id = |path| transaction.find_text(path).map(Box::from);
        let read_relay =
            |name| anyhow::Ok([read_agent(transaction, name)?, read_agent(header, name)?].concat());
        Ok(StatedTransfer {
            ids: TransferIds {
                instruction_id: read_id("PmtId/InstrId"),
                end_to_end_id: read_id("PmtId/EndToEndId"),
                transaction_id: read_id("PmtId/TxId"),
                uetr: read_id("PmtId/UETR"),
            },
            amount: read_amount(
                transaction
                    .find_element("IntrBkSttlmAmt")
                    .context("there is no amount")?,
            )?,
            agents: Agents {
                debtor: read_agent(transaction, "DbtrAgt")?,
                creditor: read_agent(transaction, "CdtrAgt")?,
                instructing: read_relay("InstgAgt")?,
                instructed: read_relay("InstdAgt")?,
                ..Agents::default()
            },
            accounts: read_accounts(transaction),
            is_instant: is_instant(header, transaction),
        })
    }

    /// Reads the only transaction of a pacs.004, a camt.056 or a camt.029.
    pub fn read_follow_up(&self) -> Result<FollowUpFields> {
        read_only_follow_up(&self.root, self.message_type)
    }
}

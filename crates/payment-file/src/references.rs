//! Reads the messages that refer to a payment: pacs.002, pacs.004, camt.056, camt.029 and pacs.028.

use anyhow::{Context, Result, anyhow, bail, ensure};
use vatrena_types::{self as types, CurrencyCode, Day, RoutingId};

use crate::dates::normalize_date;
use crate::document::{encode_document, read_amount};
use crate::pacs008::{Totals, check_settlement_method, convert_to_attributes, read_agent};
use crate::problems::{Refusals, quote_cell};
use crate::row::parse_reference;
use crate::xml::{Element, Leaves};
use crate::{Agents, Decimal, MessageType, TransferIds};

/// The most transactions in a message to the gateway.
pub const MAX_MESSAGE_TRANSACTIONS: usize = 1_000;

/// The reason of a rejection that states none: not specified, by an agent.
const DEFAULT_REASON: &str = "MS03";
/// The elements of a transaction that a resending may change.
const TRANSIENT_ELEMENTS: &[&str] = &[
    "IntrBkSttlmDt",
    "SttlmTmIndctn",
    "InstgAgt",
    "InstdAgt",
    "ClrSysRef",
];

/// A message whose transactions refer to payments.
#[derive(Debug)]
pub struct ReferringMessage {
    pub message_type: MessageType,
    pub id: String,
    /// Such as `pacs.004.001.09`.
    pub definition: String,
    /// Never empty.
    pub references: Vec<Reference>,
}

/// One transaction of a [`ReferringMessage`]. All fields but `action` describe the *original* payment.
#[derive(Debug)]
pub struct Reference {
    pub ids: TransferIds,
    /// `OrgnlMsgId` and `OrgnlMsgNmId`.
    pub message: Option<(String, String)>,
    pub amount: Option<(Decimal, CurrencyCode)>,
    pub date: Option<Day>,
    /// The customers' accounts in `OrgnlTxRef`, each with its path in a pacs.008 transaction.
    pub accounts: Vec<(&'static str, String)>,
    /// The message's own sender and receiver are among the `instructing` and the `instructed` ids.
    pub agents: Agents,
    pub action: Action,
}

const ACCOUNT_PATHS: [&str; 4] = [
    "DbtrAcct/Id/IBAN",
    "DbtrAcct/Id/Othr/Id",
    "CdtrAcct/Id/IBAN",
    "CdtrAcct/Id/Othr/Id",
];

#[derive(Debug)]
pub enum Action {
    Accept,
    Reject(types::ReasonCode),
    RequestStatus,
    /// A return, a recall or the refusal of a recall.
    FollowUp(FollowUpFields),
}

#[derive(Debug)]
pub struct FollowUpFields {
    pub id: types::Reference,
    pub business_date: Day,
    pub reason: types::ReasonCode,
    /// Present exactly for a return.
    pub amount: Option<(Decimal, CurrencyCode)>,
    /// The content by which two transactions with this id are compared.
    pub attributes: Vec<(String, String)>,
    /// Empty in a received message.
    pub document: String,
}

/// A transaction with its ancestors.
#[derive(Clone, Copy)]
struct Scope<'a> {
    message_type: MessageType,
    root: &'a Element,
    /// `GrpHdr` or `Assgnmt`.
    header: &'a Element,
    /// The parent of `transaction`.
    group: &'a Element,
    transaction: &'a Element,
    is_only_transaction: bool,
}

impl ReferringMessage {
    pub(crate) fn from_tree(
        root: &Element,
        message_type: MessageType,
        definition: String,
    ) -> Result<Self> {
        let id = root
            .find_text("GrpHdr/MsgId")
            .or(root.find_text("Assgnmt/Id"));
        let references = read_references(root, message_type, Some(&definition))?;
        if message_type == MessageType::Return {
            check_return_header(root, &references)?;
        }
        Ok(Self {
            message_type,
            id: id
                .context("GrpHdr/MsgId or Assgnmt/Id is missing")?
                .to_owned(),
            definition,
            references,
        })
    }
}

fn check_return_header(root: &Element, references: &[Reference]) -> Result<()> {
    let header = root.find_element("GrpHdr").context("GrpHdr is missing")?;
    let (mut leaves, mut refusals) = (Leaves::from_tree(header), Refusals::default());
    check_settlement_method(&mut leaves, &mut refusals);
    let amounts = references.iter().map(|reference| match &reference.action {
        Action::FollowUp(FollowUpFields {
            amount: Some((amount, currency)),
            ..
        }) => (Some(*amount), Some(*currency)),
        _ => (None, None),
    });
    Totals::take_totals(&mut leaves, "TtlRtrdIntrBkSttlmAmt", &mut refusals)
        .check_amounts(amounts)?;
    refusals
        .0
        .pop()
        .map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// Reads the transactions of `root`. With its `definition`, each follow-up gets its document.
pub(crate) fn read_references(
    root: &Element,
    message_type: MessageType,
    definition: Option<&str>,
) -> Result<Vec<Reference>> {
    let (group_name, name) = message_type.get_transaction_names();
    let header_name = group_name.map_or("GrpHdr", |_| "Assgnmt");
    let header = root
        .find_element(header_name)
        .with_context(|| format!("{header_name} is missing"))?;
    let groups = group_name.map_or(vec![root], |group_name| {
        root.iter_children(group_name).collect()
    });
    for group in &groups {
        ensure!(
            group.iter_children(name).next().is_some(),
            "{} has no {name}; a message must name each payment, and cannot refer to a whole group",
            group.name
        );
    }
    let transactions = Vec::from_iter(groups.iter().flat_map(|&group| {
        group
            .iter_children(name)
            .map(move |transaction| (group, transaction))
    }));
    let count = transactions.len();
    ensure!(
        (1..=MAX_MESSAGE_TRANSACTIONS).contains(&count),
        "the message has {count} transactions, expected 1 to {MAX_MESSAGE_TRANSACTIONS}"
    );
    let read_transaction = |(index, &(group, transaction))| {
        let scope = Scope {
            message_type,
            root,
            header,
            group,
            transaction,
            is_only_transaction: count == 1,
        };
        scope
            .read_reference(definition)
            .with_context(|| format!("{name} {}", index + 1))
    };
    transactions
        .iter()
        .enumerate()
        .map(read_transaction)
        .collect()
}

impl<'a> Scope<'a> {
    fn find_text(self, path: &str) -> Option<&'a str> {
        self.transaction.find_text(path)
    }

    /// Returns the element of the group that describes the original message, unless there are several.
    fn find_original_group(self) -> Option<&'a Element> {
        let mut groups = self
            .group
            .children
            .iter()
            .filter(|child| child.name.starts_with("OrgnlGrpInf"));
        groups.next().filter(|_| groups.next().is_none())
    }

    fn read_reference(self, definition: Option<&str>) -> Result<Reference> {
        let read_id = |name| self.find_text(name).map(Box::from);
        let ids = TransferIds {
            instruction_id: read_id("OrgnlInstrId"),
            end_to_end_id: read_id("OrgnlEndToEndId"),
            transaction_id: read_id("OrgnlTxId"),
            uetr: read_id("OrgnlUETR"),
        };
        ensure!(
            !ids.list_lookup_ids()?.is_empty(),
            "nothing identifies the payment: there is no OrgnlTxId and no OrgnlUETR"
        );
        let group = self
            .transaction
            .find_element("OrgnlGrpInf")
            .or(self.find_original_group());
        let read_message = |group: &Element| {
            Some((
                group.find_text("OrgnlMsgId")?.to_owned(),
                group.find_text("OrgnlMsgNmId")?.to_owned(),
            ))
        };
        let amount = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"]
            .into_iter()
            .find_map(|path| self.transaction.find_element(path));
        let date = self
            .find_text("OrgnlIntrBkSttlmDt")
            .or(self.find_text("OrgnlTxRef/IntrBkSttlmDt"));
        let parse_date = |text| {
            normalize_date(text)
                .parse()
                .ok()
                .with_context(|| format!("the original's date {} is invalid", quote_cell(text)))
        };
        let read_account = |path| {
            Some((
                path,
                self.transaction
                    .find_element("OrgnlTxRef")?
                    .find_text(path)?
                    .to_owned(),
            ))
        };
        Ok(Reference {
            accounts: ACCOUNT_PATHS.into_iter().filter_map(read_account).collect(),
            date: date.map(parse_date).transpose()?,
            ids,
            message: group.and_then(read_message),
            amount: amount.map(read_amount).transpose()?,
            agents: self.read_agents()?,
            action: match self.message_type {
                MessageType::StatusReport => self.read_answer()?,
                MessageType::StatusRequest => Action::RequestStatus,
                _ => Action::FollowUp(self.read_follow_up(definition)?),
            },
        })
    }

    fn read_agents(self) -> Result<Agents> {
        let read_relay = |paths: [&str; 3]| -> Result<Vec<RoutingId>> {
            let mut ids = Vec::new();
            for (parent, path) in [self.transaction, self.header]
                .into_iter()
                .flat_map(|parent| paths.map(|path| (parent, path)))
            {
                ids.extend(read_agent(parent, path)?);
            }
            Ok(ids)
        };
        let sender = read_relay(["InstgAgt", "Assgnr/Agt", "Assgnr"])?;
        let receiver = read_relay(["InstdAgt", "Assgne/Agt", "Assgne"])?;
        let (mut instructing, instructed) = match self.message_type {
            MessageType::Recall => (sender, receiver),
            // Either bank of the payment may ask.
            MessageType::StatusRequest => Default::default(),
            _ => (receiver, sender),
        };
        let debtor = read_agent(self.transaction, "OrgnlTxRef/DbtrAgt")?;
        if debtor.is_empty() && instructing.is_empty() {
            instructing = read_agent(self.transaction, "RtrChain/CdtrAgt")?;
        }
        Ok(Agents {
            debtor,
            creditor: read_agent(self.transaction, "OrgnlTxRef/CdtrAgt")?,
            instructing,
            instructed,
        })
    }

    /// Returns the first reason code in the element `name` of the transaction or of its group.
    fn read_reason(self, name: &str) -> types::ReasonCode {
        let parents = [self.transaction]
            .into_iter()
            .chain(self.find_original_group());
        let reason = parents
            .flat_map(|parent| parent.iter_children(name))
            .find_map(|element| element.find_element("Rsn"));
        let code = reason.map_or(Some(DEFAULT_REASON), |reason| {
            reason.find_text("Cd").or(reason.find_text("Prtry"))
        });
        code.and_then(|code| code.parse().ok())
            .unwrap_or(types::ReasonCode::NARRATIVE)
    }

    fn read_answer(self) -> Result<Action> {
        ensure!(
            self.transaction.iter_children("TxSts").nth(1).is_none(),
            "TxSts is given more than once"
        );
        let group_status = self
            .find_original_group()
            .and_then(|group| group.find_text("GrpSts"));
        match self.find_text("TxSts").or(group_status) {
            Some(status)
                if matches!(group_status, Some("ACCP" | "RJCT"))
                    && group_status != Some(status) =>
            {
                bail!("TxSts contradicts GrpSts")
            }
            Some("ACCP") => Ok(Action::Accept),
            Some("RJCT") => Ok(Action::Reject(self.read_reason("StsRsnInf"))),
            status => bail!(
                "TxSts is {}, expected ACCP or RJCT",
                quote_cell(status.unwrap_or_default())
            ),
        }
    }

    fn read_follow_up(self, definition: Option<&str>) -> Result<FollowUpFields> {
        let (id_name, reason_name) = match self.message_type {
            MessageType::Return => ("RtrId", "RtrRsnInf"),
            MessageType::Recall => ("CxlId", "CxlRsnInf"),
            _ => ("CxlStsId", "CxlStsRsnInf"),
        };
        if self.message_type == MessageType::RecallRefusal {
            self.check_refusal()?;
        }
        let assignment_id = self
            .header
            .find_text("Id")
            .filter(|_| self.is_only_transaction);
        let id = self
            .find_text(id_name)
            .or(assignment_id)
            .with_context(|| format!("{id_name} is missing"))?;
        let date = self
            .find_text("IntrBkSttlmDt")
            .or(self.header.find_text("IntrBkSttlmDt"));
        let date = date.or_else(|| self.header.find_text("CreDtTm")?.get(.."YYYY-MM-DD".len()));
        // An invalid element has a better message than a missing field.
        let document = definition.map(|definition| {
            encode_document(self.isolate_transaction(), self.message_type, definition)
        });
        let document = document.transpose()?.unwrap_or_default();
        let mut leaves = Leaves::from_tree(self.transaction);
        leaves.take_subtrees(TRANSIENT_ELEMENTS);
        leaves.take_subtrees(&[id_name]);
        Ok(FollowUpFields {
            id: parse_reference(id_name, id).map_err(|error| anyhow!(error))?,
            business_date: normalize_date(date.unwrap_or_default())
                .parse()
                .context("there is no valid date")?,
            reason: self.read_reason(reason_name),
            amount: self
                .transaction
                .find_element("RtrdIntrBkSttlmAmt")
                .map(read_amount)
                .transpose()?,
            attributes: convert_to_attributes(leaves.0),
            document,
        })
    }

    fn check_refusal(self) -> Result<()> {
        let status = self
            .find_text("TxCxlSts")
            .or(self.root.find_text("Sts/Conf"));
        ensure!(
            status == Some("RJCR"),
            "TxCxlSts or Sts/Conf is {}, expected RJCR; a pacs.004 with the reason FOCR accepts a recall",
            quote_cell(status.unwrap_or_default())
        );
        Ok(())
    }

    /// Returns the message without its other transactions.
    fn isolate_transaction(self) -> Element {
        let copy_parent = |parent: &Element, kept: &Element, replacement: Element| {
            let children =
                parent
                    .children
                    .iter()
                    .filter_map(|child| match child.has_name(&kept.name) {
                        true => std::ptr::eq(child, kept).then(|| replacement.clone()),
                        false => Some(child.clone()),
                    });
            Element::create_group(&parent.name, children)
        };
        let group = copy_parent(self.group, self.transaction, self.transaction.clone());
        match std::ptr::eq(self.group, self.root) {
            true => group,
            false => copy_parent(self.root, self.group, group),
        }
    }
}

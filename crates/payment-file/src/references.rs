//! Reads the messages that refer to a payment: pacs.002, pacs.004, camt.056, camt.029 and pacs.028.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use vatrena_types::{self as types, AccountId, CurrencyCode, Day, RoutingId};

use crate::dates::{check_is_due, normalize_date};
use crate::document::{encode_document, read_amount};
use crate::pacs008::{
    Totals, check_creation_time, check_settlement_method, convert_to_attributes, read_agent,
};
use crate::problems::{Refusal, Refusals, quote_cell};
use crate::row::parse_reference;
use crate::synthesis::get_follow_up_names;
use crate::xml::{Element, Leaves};
use crate::{Agents, Decimal, MessageType, ReadOptions, TransferIds};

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
#[derive(Debug, Clone)]
pub struct Reference {
    pub ids: TransferIds,
    /// `OrgnlMsgId` and `OrgnlMsgNmId`.
    pub message: Option<(String, String)>,
    /// The type that `OrgnlMsgNmId` names, by default a pacs.008.
    pub original_type: MessageType,
    /// A transaction can quote the amount and the date both by itself and in `OrgnlTxRef`.
    pub amounts: Vec<(Decimal, CurrencyCode)>,
    pub dates: Vec<Day>,
    /// The customers' accounts in `OrgnlTxRef`, each with its path in a pacs.008 transaction.
    pub accounts: Vec<(&'static str, String)>,
    /// The message's own sender and receiver are among the `instructing` and the `instructed` ids.
    pub agents: Agents,
    /// The name in a `DbtrAgt` without an id, as the gateway writes it for a member without a routing id.
    pub debtor_member: Option<AccountId>,
    /// The receiver of a status request, which may be either bank of the payment.
    pub counterparty: Vec<RoutingId>,
    pub action: Action,
}

const ACCOUNT_PATHS: [&str; 6] = [
    "DbtrAcct/Id/IBAN",
    "DbtrAcct/Id/Othr/Id",
    "DbtrAcct/Prxy/Id",
    "CdtrAcct/Id/IBAN",
    "CdtrAcct/Id/Othr/Id",
    "CdtrAcct/Prxy/Id",
];

pub(crate) fn read_accounts(parent: &Element) -> Vec<(&'static str, String)> {
    let read_account = |path| Some((path, parent.find_text(path)?.to_owned()));
    ACCOUNT_PATHS.into_iter().filter_map(read_account).collect()
}

#[derive(Debug, Clone)]
pub enum Action {
    Accept,
    Reject(types::ReasonCode),
    RequestStatus,
    /// A return, a recall or the refusal of a recall.
    FollowUp(FollowUpFields),
}

#[derive(Debug, Clone)]
pub struct FollowUpFields {
    pub id: types::Reference,
    pub business_date: Day,
    /// Present if a return is not yet due.
    pub deferral: Option<Refusal>,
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
        options: &ReadOptions,
    ) -> Result<Self> {
        let id = root
            .find_text("GrpHdr/MsgId")
            .or(root.find_text("Assgnmt/Id"));
        let (_, name) = message_type.get_transaction_names();
        let read_reference = |(index, scope): (usize, Scope)| {
            (scope.read_reference(&definition, options))
                .with_context(|| format!("{name} {}", index + 1))
        };
        let scopes = list_scopes(root, message_type)?.into_iter().enumerate();
        let references = scopes.map(read_reference).collect::<Result<Vec<_>>>()?;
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

/// Parses an `OrgnlMsgNmId` in any spelling. A text that names no message between banks, such as `MT103`, stands for a payment.
fn parse_original_type(definition: &str) -> Result<MessageType> {
    let text = definition
        .to_ascii_lowercase()
        .replace(['.', '_', '-', ' '], "");
    let mut types = MessageType::ALL.into_iter();
    match types.find(|message_type| text.contains(&message_type.get_name().replace('.', ""))) {
        Some(MessageType::StatusReport | MessageType::StatusRequest) => {}
        Some(message_type) => return Ok(message_type),
        None => ensure!(
            !text.contains("pacs") && !text.contains("camt"),
            "OrgnlMsgNmId is {}, a type of message that this network does not carry",
            quote_cell(definition)
        ),
    }
    Ok(MessageType::CreditTransfer)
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

/// Reads the own fields of the follow-up in a payload.
pub(crate) fn read_only_follow_up(
    root: &Element,
    message_type: MessageType,
) -> Result<FollowUpFields> {
    match list_scopes(root, message_type)?[..] {
        [scope] => scope.read_follow_up(None),
        _ => bail!("the document does not have exactly one transaction"),
    }
}

fn list_scopes(root: &Element, message_type: MessageType) -> Result<Vec<Scope<'_>>> {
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
    let create_scope = |(group, transaction)| Scope {
        message_type,
        root,
        header,
        group,
        transaction,
        is_only_transaction: count == 1,
    };
    Ok(transactions.into_iter().map(create_scope).collect())
}

impl<'a> Scope<'a> {
    fn find_text(self, path: &str) -> Option<&'a str> {
        self.transaction.find_text(path)
    }

    /// Lists the elements of the group that may describe the original message.
    fn list_original_groups(self) -> Vec<&'a Element> {
        let children = self.group.children.iter();
        let mut groups =
            Vec::from_iter(children.filter(|child| child.name.starts_with("OrgnlGrpInf")));
        if let Some(id) = self
            .find_text("OrgnlGrpInf/OrgnlMsgId")
            .filter(|_| groups.len() > 1)
        {
            groups.retain(|group| group.find_text("OrgnlMsgId") == Some(id));
        }
        groups
    }

    /// Returns the element of the group that describes the original message, unless several may.
    fn find_original_group(self) -> Option<&'a Element> {
        let groups = self.list_original_groups();
        groups.first().copied().filter(|_| groups.len() == 1)
    }

    fn read_original_type(self) -> Result<MessageType> {
        let definitions = match self.find_text("OrgnlGrpInf/OrgnlMsgNmId") {
            Some(definition) => vec![definition],
            None => (self.list_original_groups().into_iter())
                .filter_map(|group| group.find_text("OrgnlMsgNmId"))
                .collect(),
        };
        let types = definitions
            .into_iter()
            .map(parse_original_type)
            .collect::<Result<Vec<_>>>()?;
        ensure!(
            types.iter().all(|message_type| *message_type == types[0]),
            "the original groups name several types of message; give the transaction its own OrgnlGrpInf"
        );
        Ok(types
            .first()
            .copied()
            .unwrap_or(MessageType::CreditTransfer))
    }

    /// Fails if a quoted element is repeated, since only the first one would be compared.
    fn check_single_quotations(self) -> Result<()> {
        let own = self.transaction.children.iter();
        let nested =
            (self.transaction.iter_children("OrgnlTxRef")).flat_map(|parent| &parent.children);
        let mut names = BTreeSet::new();
        for Element { name, .. } in own
            .filter(|child| child.name.starts_with("Orgnl"))
            .chain(nested)
        {
            ensure!(
                names.insert(name),
                "{} is given more than once",
                quote_cell(name)
            );
        }
        Ok(())
    }

    fn read_reference(self, definition: &str, options: &ReadOptions) -> Result<Reference> {
        self.check_single_quotations()?;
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
        let amounts = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"]
            .into_iter()
            .filter_map(|path| self.transaction.find_element(path));
        let dates = ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"]
            .into_iter()
            .filter_map(|path| self.find_text(path));
        let parse_date = |text| {
            normalize_date(text)
                .parse()
                .ok()
                .with_context(|| format!("the original's date {} is invalid", quote_cell(text)))
        };
        let debtor_member = self.find_debtor_member();
        let mut agents = self.read_agents(debtor_member.is_some())?;
        let mut counterparty = Vec::new();
        if self.message_type == MessageType::StatusRequest {
            counterparty = std::mem::take(&mut agents.instructing);
            agents.instructed.clear();
        }
        let quotation = self.transaction.find_element("OrgnlTxRef");
        Ok(Reference {
            accounts: quotation.map(read_accounts).unwrap_or_default(),
            dates: dates.map(parse_date).collect::<Result<_>>()?,
            ids,
            message: group.and_then(read_message),
            original_type: self.read_original_type()?,
            amounts: amounts.map(read_amount).collect::<Result<_>>()?,
            agents,
            debtor_member,
            counterparty,
            action: match self.message_type {
                MessageType::StatusReport => self.read_answer()?,
                MessageType::StatusRequest => Action::RequestStatus,
                _ => Action::FollowUp(FollowUpFields {
                    deferral: self.find_deferral(options),
                    ..self.read_follow_up(Some(definition))?
                }),
            },
        })
    }

    fn find_debtor_member(self) -> Option<AccountId> {
        let institution = self
            .transaction
            .find_element("OrgnlTxRef/DbtrAgt/FinInstnId")?;
        let name = institution
            .find_text("Nm")
            .filter(|_| institution.children.len() == 1);
        name?.parse().ok()
    }

    fn read_agents(self, has_debtor_member: bool) -> Result<Agents> {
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
            _ => (receiver, sender),
        };
        let debtor = match has_debtor_member {
            true => Vec::new(),
            false => read_agent(self.transaction, "OrgnlTxRef/DbtrAgt")?,
        };
        // An agent of the chain needs no routing id.
        instructing.extend(read_agent(self.transaction, "RtrChain/CdtrAgt").unwrap_or_default());
        Ok(Agents {
            debtor,
            creditor: read_agent(self.transaction, "OrgnlTxRef/CdtrAgt")?,
            instructing,
            instructed,
            ..Agents::default()
        })
    }

    /// Returns the first reason code in the element `name` of the transaction or of its group. A proprietary reason is
    /// `NARR`, since its text may equal an ISO code with another meaning.
    fn read_reason(self, name: &str) -> types::ReasonCode {
        let parents = [self.transaction]
            .into_iter()
            .chain(self.find_original_group());
        let reason = parents
            .flat_map(|parent| parent.iter_children(name))
            .find_map(|element| element.find_element("Rsn"));
        let code = reason.map_or(Some(DEFAULT_REASON), |reason| reason.find_text("Cd"));
        code.and_then(|code| code.parse().ok())
            .unwrap_or(types::ReasonCode::NARRATIVE)
    }

    fn read_answer(self) -> Result<Action> {
        ensure!(
            self.transaction.iter_children("TxSts").nth(1).is_none(),
            "TxSts is given more than once"
        );
        let groups = self.list_original_groups().into_iter();
        let mut group_statuses = Vec::from_iter(groups.map(|group| group.find_text("GrpSts")));
        group_statuses.dedup();
        let is_contradicted = |status| {
            let contradicts = |other: &Option<&str>| {
                matches!(other, Some("ACCP" | "RJCT")) && *other != Some(status)
            };
            !group_statuses.is_empty() && group_statuses.iter().all(contradicts)
        };
        let group_status = group_statuses.first().filter(|_| group_statuses.len() == 1);
        match self.find_text("TxSts").or(group_status.copied().flatten()) {
            Some(status) if is_contradicted(status) => bail!("TxSts contradicts GrpSts"),
            Some("ACCP") => Ok(Action::Accept),
            Some("RJCT") => Ok(Action::Reject(self.read_reason("StsRsnInf"))),
            status => bail!(
                "TxSts is {}, expected ACCP or RJCT",
                quote_cell(status.unwrap_or_default())
            ),
        }
    }

    fn find_settlement_date(self) -> Option<&'a str> {
        (self.find_text("IntrBkSttlmDt")).or(self.header.find_text("IntrBkSttlmDt"))
    }

    /// A recall or a refusal moves no money, so only a return can be early.
    fn find_deferral(self, options: &ReadOptions) -> Option<Refusal> {
        let result = match self.find_settlement_date() {
            _ if self.message_type != MessageType::Return => Ok(()),
            Some(date) => check_is_due("IntrBkSttlmDt", date, options.today),
            None => check_creation_time(self.header.find_text("CreDtTm")?, options),
        };
        result.err()
    }

    fn read_follow_up(self, definition: Option<&str>) -> Result<FollowUpFields> {
        let (id_name, reason_name) = get_follow_up_names(self.message_type);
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
        let date = (self.find_settlement_date())
            .or_else(|| self.header.find_text("CreDtTm")?.get(.."YYYY-MM-DD".len()));
        // An invalid element has a better message than a missing field.
        let document = definition.map(|definition| {
            encode_document(self.isolate_transaction(), self.message_type, definition)
        });
        let document = document.transpose()?.unwrap_or_default();
        let mut leaves = Leaves::from_tree(self.transaction);
        leaves.take_subtrees(TRANSIENT_ELEMENTS);
        leaves.take_subtrees(&[id_name]);
        Ok(FollowUpFields {
            id: match definition {
                Some(_) => parse_reference(id_name, id).map_err(|error| anyhow!(error))?,
                None => types::Reference::parse_lookup_input(id)?,
            },
            deferral: None,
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

//! Writes the message for a transaction that carries no usable document, such as one of `vatrena pay`.

use jiff::Timestamp;
use vatrena_types::{self as types, AccountId, CurrencyCode, Day, RoutingId, Uetr};

use crate::pacs002::{MAX_ID_CHARS, MAX_INFORMATION_CHARS, replace_illegal_characters};
use crate::pacs008::{NOT_PROVIDED, fits_id_element};
use crate::xml::Element;
use crate::{Document, MessageType, TransferIds};

/// The length of `Max140Text`, the type of a name and of a line of remittance.
const MAX_LINE_CHARS: usize = 140;

/// What a message quotes of a payment.
#[derive(Debug, Clone, Default)]
pub struct PaymentSummary {
    /// The id and the definition of its message.
    pub message: Option<(String, String)>,
    pub ids: TransferIds,
    /// A decimal number.
    pub amount: Option<(String, CurrencyCode)>,
    pub date: Option<Day>,
    pub debtor_agent: Option<RoutingId>,
    pub creditor_agent: Option<RoutingId>,
    /// The name of the payer's member, which is written if there is no `debtor_agent`.
    pub debtor_member: Option<AccountId>,
}

/// The header of a message that Vatrena creates.
#[derive(Debug, Clone)]
pub struct MessageHeader {
    pub id: String,
    /// The Unix time.
    pub created_at_ms: u64,
}

/// The texts of a payment for the creditor's bank.
#[derive(Debug, Default)]
pub struct PaymentTexts<'a> {
    pub debtor_name: &'a str,
    pub creditor_name: &'a str,
    pub remittance: &'a str,
    /// The accounts of the debtor and of the creditor.
    pub accounts: [Option<&'a str>; 2],
    /// The attributes, and the ids that no element states unchanged, each with its name.
    pub supplements: Vec<(&'a str, &'a str)>,
}

/// A return, a recall or the refusal of a recall.
#[derive(Debug)]
pub struct FollowUpSummary {
    pub message_type: MessageType,
    pub id: Option<String>,
    pub reason: types::ReasonCode,
    /// The amount of a return, and its business date.
    pub amount: Option<(String, CurrencyCode)>,
    pub date: Option<Day>,
}

/// Returns the element at `path` with at most `max_chars` of `text`, unless that is empty.
pub(crate) fn create_text(path: &str, text: &str, max_chars: usize) -> Option<Element> {
    let text = String::from_iter(text.chars().take(max_chars));
    (!text.is_empty()).then(|| Element::create_leaf(path, replace_illegal_characters(text)))
}

/// Returns an element for each `max_chars` of `text`.
pub(crate) fn split_text(name: &str, text: &str, max_chars: usize) -> Vec<Element> {
    let offsets = text.char_indices().step_by(max_chars);
    offsets
        .filter_map(|(offset, _)| create_text(name, &text[offset..], max_chars))
        .collect()
}

/// Returns the names of the own id and of the reason in the transaction of a follow-up.
pub(crate) fn get_follow_up_names(message_type: MessageType) -> (&'static str, &'static str) {
    match message_type {
        MessageType::Return => ("RtrId", "RtrRsnInf"),
        MessageType::Recall => ("CxlId", "CxlRsnInf"),
        _ => ("CxlStsId", "CxlStsRsnInf"),
    }
}

/// Returns a `SplmtryData` with all of `text`, unless that is empty.
pub(crate) fn create_supplement(name: &str, text: &str) -> Option<Element> {
    let value = create_text("Envlp/Value", text, usize::MAX)?;
    let location = create_text("PlcAndNm", name, MAX_LINE_CHARS);
    Some(create_group("SplmtryData", [location, Some(value)]))
}

impl PaymentTexts<'_> {
    fn iter_supplements(&self) -> impl Iterator<Item = Element> {
        let names = [
            ("Dbtr/Nm", self.debtor_name),
            ("Cdtr/Nm", self.creditor_name),
        ];
        let long_names =
            (names.into_iter()).filter(|(_, text)| text.chars().count() > MAX_LINE_CHARS);
        (long_names.chain(self.supplements.iter().copied()))
            .filter_map(|(name, text)| create_supplement(name, text))
    }
}

/// An account that its element cannot state unchanged is omitted.
fn create_account(name: &str, text: Option<&str>) -> Option<Element> {
    let text = text.filter(|text| fits_id_element(text) && text.chars().count() < MAX_ID_CHARS)?;
    let path = match AccountId::parse_iban(text).is_ok_and(|iban| iban.as_str() == text) {
        true => "Id/IBAN",
        false => "Id/Othr/Id",
    };
    Some(Element::create_group(
        name,
        [Element::create_leaf(path, text)],
    ))
}

pub(crate) fn create_agent(name: &str, id: Option<&RoutingId>) -> Element {
    let (path, text) = match id.map(RoutingId::as_str) {
        Some(id) if RoutingId::parse_bic(id).is_ok() => ("FinInstnId/BICFI", id),
        Some(id) => ("FinInstnId/ClrSysMmbId/MmbId", id),
        None => ("FinInstnId/Othr/Id", NOT_PROVIDED),
    };
    Element::create_group(name, [Element::create_leaf(path, text)])
}

pub(crate) fn create_amount(
    name: &str,
    amount: &Option<(String, CurrencyCode)>,
) -> Option<Element> {
    let (number, currency) = amount.as_ref()?;
    Some(Element::create_amount(
        name,
        number.clone(),
        currency.as_str(),
    ))
}

pub(crate) fn create_date(name: &str, date: Option<Day>) -> Option<Element> {
    Some(Element::create_leaf(name, date?.to_string()))
}

fn create_group<const N: usize>(name: &str, children: [Option<Element>; N]) -> Element {
    Element::create_group(name, children.into_iter().flatten())
}

impl MessageHeader {
    fn create_time(&self) -> Element {
        let time =
            Timestamp::from_millisecond(self.created_at_ms.cast_signed()).unwrap_or_default();
        Element::create_leaf("CreDtTm", format!("{time:.3}"))
    }

    pub(crate) fn create_group_header(&self) -> Element {
        Element::create_group(
            "GrpHdr",
            [Element::create_leaf("MsgId", &*self.id), self.create_time()],
        )
    }

    fn create_settlement_header(&self) -> Element {
        let mut header = self.create_group_header();
        header.children.extend([
            Element::create_leaf("NbOfTxs", "1"),
            Element::create_leaf("SttlmInf/SttlmMtd", "CLRG"),
        ]);
        header
    }

    fn create_assignment(&self, [sender, receiver]: [&Element; 2]) -> Element {
        let create_party =
            |name, agent: &Element| Element::create_group(name, [agent.copy_as("Agt")]);
        let id = Element::create_leaf("Id", &*self.id);
        Element::create_group(
            "Assgnmt",
            [
                id,
                create_party("Assgnr", sender),
                create_party("Assgne", receiver),
                self.create_time(),
            ],
        )
    }
}

impl TransferIds {
    /// Returns the elements of `PmtId`, each with `prefix` before its name.
    pub(crate) fn create_elements(&self, prefix: &str) -> impl Iterator<Item = Element> + use<> {
        let create_id = |name, id: &Option<Box<str>>| {
            create_text(&[prefix, name].concat(), id.as_deref()?, MAX_ID_CHARS)
        };
        // The schema admits only a lowercase UUID of version 4 and of the RFC 4122 variant.
        let uetr = self
            .uetr
            .as_deref()
            .and_then(|text| Uetr::parse_input(text).ok());
        let elements = [
            create_id("InstrId", &self.instruction_id),
            create_id("EndToEndId", &self.end_to_end_id),
            create_id("TxId", &self.transaction_id),
            uetr.map(|uetr| Element::create_leaf(&[prefix, "UETR"].concat(), uetr.to_string())),
        ];
        elements.into_iter().flatten()
    }
}

pub(crate) fn create_message_ids(
    id: &str,
    definition: &str,
) -> impl Iterator<Item = Element> + use<> {
    let ids = [("OrgnlMsgId", id), ("OrgnlMsgNmId", definition)];
    ids.map(|(name, text)| create_text(name, text, MAX_ID_CHARS))
        .into_iter()
        .flatten()
}

impl PaymentSummary {
    /// Returns `OrgnlGrpInf` and the ids, with which a transaction that refers to this payment starts.
    pub(crate) fn create_original_ids(&self) -> impl Iterator<Item = Element> + use<> {
        let message = self.message.as_ref().filter(|(id, _)| !id.is_empty());
        let group = message.map(|(id, definition)| {
            Element::create_group("OrgnlGrpInf", create_message_ids(id, definition))
        });
        group.into_iter().chain(self.ids.create_elements("Orgnl"))
    }

    /// Returns `DbtrAgt` and `CdtrAgt`.
    pub(crate) fn create_agents(&self) -> [Element; 2] {
        let debtor = match (&self.debtor_agent, self.debtor_member) {
            (None, Some(name)) => Element::create_leaf("DbtrAgt/FinInstnId/Nm", name.as_str()),
            (id, _) => create_agent("DbtrAgt", id.as_ref()),
        };
        [
            debtor,
            create_agent("CdtrAgt", self.creditor_agent.as_ref()),
        ]
    }

    /// Returns `OrgnlTxRef`, unless it would be empty.
    pub(crate) fn create_original_reference(&self) -> Option<Element> {
        let [debtor, creditor] = self.create_agents();
        let children = [
            create_amount("IntrBkSttlmAmt", &self.amount),
            create_date("IntrBkSttlmDt", self.date),
            (self.debtor_agent.is_some() || self.debtor_member.is_some()).then_some(debtor),
            self.creditor_agent.is_some().then_some(creditor),
        ];
        Some(create_group("OrgnlTxRef", children)).filter(|element| !element.children.is_empty())
    }
}

impl Document {
    /// Creates a pacs.008.
    pub fn create_transfer(
        header: &MessageHeader,
        payment: &PaymentSummary,
        is_instant: bool,
        texts: &PaymentTexts,
    ) -> Self {
        let mut ids = payment.ids.clone();
        ids.end_to_end_id.get_or_insert_with(|| NOT_PROVIDED.into());
        let create_party = |name, text| {
            Some(create_group(
                name,
                [create_text("Nm", text, MAX_LINE_CHARS)],
            ))
        };
        let lines = split_text("Ustrd", texts.remittance, MAX_LINE_CHARS);
        let [debtor_agent, creditor_agent] = payment.create_agents();
        let mut transaction = create_group(
            "CdtTrfTxInf",
            [
                Some(Element::create_group("PmtId", ids.create_elements(""))),
                is_instant.then(|| Element::create_leaf("PmtTpInf/LclInstrm/Cd", "INST")),
                create_amount("IntrBkSttlmAmt", &payment.amount),
                create_date("IntrBkSttlmDt", payment.date),
                Some(Element::create_leaf("ChrgBr", "SLEV")),
                create_party("Dbtr", texts.debtor_name),
                create_account("DbtrAcct", texts.accounts[0]),
                Some(debtor_agent),
                Some(creditor_agent),
                create_party("Cdtr", texts.creditor_name),
                create_account("CdtrAcct", texts.accounts[1]),
                (!lines.is_empty()).then(|| Element::create_group("RmtInf", lines)),
            ],
        );
        transaction.children.extend(texts.iter_supplements());
        Self::from_children(
            MessageType::CreditTransfer,
            [header.create_settlement_header(), transaction],
        )
    }

    /// Creates a pacs.004, a camt.056 or a camt.029. The remittance in `texts` explains its reason.
    pub fn create_follow_up(
        header: &MessageHeader,
        follow_up: &FollowUpSummary,
        original: &PaymentSummary,
        texts: &PaymentTexts,
    ) -> Self {
        let message_type = follow_up.message_type;
        let [debtor_agent, creditor_agent] = &original.create_agents();
        let refusal = |path| Some(Element::create_leaf(path, "RJCR"));
        let (headers, fields) = match message_type {
            MessageType::Return => (
                [Some(header.create_settlement_header()), None],
                [
                    create_amount("RtrdIntrBkSttlmAmt", &follow_up.amount),
                    create_date("IntrBkSttlmDt", follow_up.date),
                ],
            ),
            MessageType::Recall => (
                [
                    Some(header.create_assignment([debtor_agent, creditor_agent])),
                    None,
                ],
                [None, None],
            ),
            _ => (
                [
                    Some(header.create_assignment([creditor_agent, debtor_agent])),
                    refusal("Sts/Conf"),
                ],
                [refusal("TxCxlSts"), None],
            ),
        };
        let (id_name, reason_name) = get_follow_up_names(message_type);
        let mut reason = split_text("AddtlInf", texts.remittance, MAX_INFORMATION_CHARS);
        reason.push(Element::create_leaf("Rsn/Cd", follow_up.reason.as_str()));
        let (group_name, name) = message_type.get_transaction_names();
        let mut transaction = create_group(
            name,
            [
                create_text(
                    id_name,
                    follow_up.id.as_deref().unwrap_or(&header.id),
                    MAX_ID_CHARS,
                ),
                Some(Element::create_group(reason_name, reason)),
                original.create_original_reference(),
            ],
        );
        transaction.children.extend(
            original
                .create_original_ids()
                .chain(fields.into_iter().flatten()),
        );
        if let Some(group_name) = group_name {
            transaction = Element::create_group(group_name, [transaction]);
        }
        let children = headers.into_iter().flatten().chain([transaction]);
        Self::from_children(message_type, children.chain(texts.iter_supplements()))
    }
}

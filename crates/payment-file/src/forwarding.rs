//! Turns the document in another bank's payload into the message for the hub.
//!
//! Of that document, only the listed elements remain, which are customer data or the sender's own remarks.
//! The ids, amounts, dates, agents and statuses are the ledger's.

use anyhow::{Context, Result};
use jiff::Timestamp;
use vatrena_types::{CurrencyCode, RoutingId, format_amount};

use crate::document::read_amount;
use crate::pacs008::{NOT_PROVIDED, fits_id_element};
use crate::synthesis::{
    create_agent, create_amount, create_date, create_supplement, get_follow_up_names,
};
use crate::xml::{Element, Leaves};
use crate::{Document, FollowUpSummary, MessageType, PaymentSummary, TransferIds, find_minor_unit};

/// The elements of a `CdtTrfTxInf` that are forwarded.
const TRANSFER_ELEMENTS: &[&str] = &[
    "PmtId",
    "PmtTpInf",
    "IntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "SttlmPrty",
    "SttlmTmIndctn",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "InstdAmt",
    "XchgRate",
    "ChrgBr",
    "ChrgsInf",
    "PrvsInstgAgt1",
    "PrvsInstgAgt1Acct",
    "PrvsInstgAgt2",
    "PrvsInstgAgt2Acct",
    "PrvsInstgAgt3",
    "PrvsInstgAgt3Acct",
    "InstgAgt",
    "InstdAgt",
    "UltmtDbtr",
    "InitgPty",
    "Dbtr",
    "DbtrAcct",
    "DbtrAgt",
    "CdtrAgt",
    "Cdtr",
    "CdtrAcct",
    "UltmtCdtr",
    "InstrForCdtrAgt",
    "InstrForNxtAgt",
    "Purp",
    "RgltryRptg",
    "Tax",
    "RltdRmtInf",
    "RmtInf",
    "SplmtryData",
];

/// The elements of the root of a follow-up that are forwarded, besides its transaction.
const FOLLOW_UP_ROOT_ELEMENTS: &[&str] = &[
    "GrpHdr",
    "Assgnmt",
    "Case",
    "RslvdCase",
    "CtrlData",
    "RsltnRltdInf",
    "SplmtryData",
];

/// The elements that the group of a follow-up may state for its transactions.
const INHERITED_ELEMENTS: &[&str] = &[
    "Case",
    "RslvdCase",
    "RtrRsnInf",
    "CxlRsnInf",
    "CxlStsRsnInf",
];

/// The other elements of the transaction of a follow-up that are forwarded.
const FOLLOW_UP_ELEMENTS: &[&str] = &[
    "RtrId",
    "CxlId",
    "CxlStsId",
    "OrgnlIntrBkSttlmAmt",
    "OrgnlIntrBkSttlmDt",
    "RtrdIntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "SttlmPrty",
    "SttlmTmIndctn",
    "RtrdInstdAmt",
    "XchgRate",
    "CompstnAmt",
    "ChrgBr",
    "ChrgsInf",
    "ClrSysRef",
    "InstgAgt",
    "InstdAgt",
    "RtrChain",
    "RsltnRltdInf",
    "SplmtryData",
];

/// The elements of `OrgnlTxRef` that wrap a party of a pacs.008 in `Pty`.
const PARTY_ELEMENTS: &[&str] = &["UltmtDbtr", "Dbtr", "Cdtr", "UltmtCdtr"];

/// The most digits that an amount of ISO 20022 has.
const MAX_AMOUNT_DIGITS: usize = 18;

impl Element {
    /// Gives each amount in this tree the decimals of its currency in ISO 4217, unless that would change its value.
    fn normalize_amounts(&mut self) {
        if self.get_currency().is_some()
            && let Ok((amount, currency)) = read_amount(self)
            && let Some(decimals) = find_minor_unit(currency)
            && let Ok(minor_units) = amount.to_minor_units(decimals)
        {
            self.write_amount(&format_amount(minor_units, decimals));
        }
        let children = self.children.iter_mut();
        (children.filter(|child| child.name != "SplmtryData")).for_each(Self::normalize_amounts);
    }

    fn write_amount(&mut self, text: &str) {
        if text.bytes().filter(u8::is_ascii_digit).count() <= MAX_AMOUNT_DIGITS {
            text.clone_into(&mut self.text);
        }
    }

    /// Normalizes the amounts of a transaction. Its element `name` gets the decimals of the ledger's `amount`.
    fn write_amounts(&mut self, name: &str, amount: &Option<(String, CurrencyCode)>) {
        self.normalize_amounts();
        if let Some((element, (text, _))) = self.find_element_mut(name).zip(amount.as_ref()) {
            element.write_amount(text);
        }
    }

    fn retain_children(&mut self, names: &[&[&str]]) {
        let is_listed = |name: &str| names.iter().any(|names| names.contains(&name));
        self.children.retain(|child| is_listed(&child.name));
    }

    /// Replaces the child `name`, if there is one. `None` removes it.
    fn replace_child(&mut self, name: &str, create_child: impl FnOnce() -> Option<Self>) {
        if self.take_child(name).is_some() {
            self.children.extend(create_child());
        }
    }
}

/// Applies the ledger's `date` and the agents of the sender and of the receiver to a group header or a transaction.
fn write_settlement(
    parent: &mut Element,
    date: Option<vatrena_types::Day>,
    [sender, receiver]: [&Element; 2],
) {
    parent.replace_child("IntrBkSttlmDt", || create_date("IntrBkSttlmDt", date));
    parent.replace_child("InstgAgt", || Some(sender.copy_as("InstgAgt")));
    parent.replace_child("InstdAgt", || Some(receiver.copy_as("InstdAgt")));
    if let Some(settlement) = parent.find_element_mut("SttlmInf") {
        settlement.retain_children(&[&["SttlmMtd", "ClrSys"]]);
        // Any other method states that the money moves outside the ledger.
        if settlement.find_text("SttlmMtd") != Some("INDA") {
            settlement.children[0] = Element::create_leaf("SttlmMtd", "CLRG");
        }
    }
}

/// Removes what may name another bank than `id` from the agent `name` of `transaction`, and returns that as
/// supplements. With `is_receiver`, that is only a BIC, since a branch or a sort code locates the customer's account.
fn restrict_agent(
    transaction: &mut Element,
    name: &str,
    id: Option<&RoutingId>,
    is_receiver: bool,
) -> Vec<Element> {
    let has_id = |child: &Element| {
        let text = match child.name.as_str() {
            "BICFI" => Some(child.text.as_str()),
            "ClrSysMmbId" => child.find_text("MmbId"),
            _ => child.find_text("Id"),
        };
        text.is_some_and(|text| RoutingId::parse_input(text).ok().as_ref() == id)
    };
    let mut agent = transaction.take_child(name).unwrap_or_default();
    let mut institution = agent.take_child("FinInstnId").unwrap_or_default();
    let is_removed =
        |child: &mut Element| !has_id(child) && (!is_receiver || child.name == "BICFI");
    let removed = Vec::from_iter(institution.children.extract_if(.., is_removed));
    let mut removed = Element::create_group(name, [Element::create_group("FinInstnId", removed)]);
    if !is_receiver {
        removed.children.append(&mut agent.children);
    }
    if institution.children.iter().any(has_id) {
        agent.children.push(institution);
    } else {
        removed.children.push(institution);
        agent.children.extend(create_agent(name, id).children);
    }
    transaction.children.push(agent);
    let leaves = Leaves::from_tree(&removed).0.into_iter();
    leaves
        .filter_map(|leaf| create_supplement(&format!("{name}/{}", leaf.path), &leaf.text))
        .collect()
}

/// Removes each id from `transaction` that would name another payment than the one with `ids`, and returns those as
/// supplements. Only an id with the text of a short form does so, and an `InstrId` that it leaves alone.
fn restrict_ids(transaction: &mut Element, ids: &TransferIds) -> Vec<Element> {
    let mut remove_id = |name: &str, own_id: &Option<Box<str>>| {
        let parent = transaction.find_element_mut("PmtId")?;
        parent
            .find_text(name)
            .filter(|text| own_id.is_none() && fits_id_element(text))?;
        create_supplement(&format!("PmtId/{name}"), &parent.take_child(name)?.text)
    };
    let supplement = remove_id("TxId", &ids.transaction_id);
    let needs_claim = ids.uetr.is_none() && ids.transaction_id.is_none();
    let other_supplement = needs_claim.then(|| remove_id("InstrId", &ids.instruction_id));
    supplement
        .into_iter()
        .chain(other_supplement.flatten())
        .collect()
}

impl Document {
    /// Writes the ledger's fields into a pacs.008 whose ids and amount are those of `payment`.
    pub fn write_transfer(mut self, payment: &PaymentSummary) -> Result<Self> {
        let agents = payment.create_agents();
        let has_group_date = self.root.find_element("GrpHdr/IntrBkSttlmDt").is_some();
        let transaction = self.find_transaction()?;
        transaction.retain_children(&[TRANSFER_ELEMENTS]);
        transaction.write_amounts("IntrBkSttlmAmt", &payment.amount);
        let supplements = restrict_ids(transaction, &payment.ids);
        transaction.children.extend(supplements);
        write_settlement(transaction, payment.date, agents.each_ref());
        if !has_group_date && transaction.find_element("IntrBkSttlmDt").is_none() {
            (transaction.children).extend(create_date("IntrBkSttlmDt", payment.date));
        }
        for (name, id, is_receiver) in [
            ("DbtrAgt", &payment.debtor_agent, false),
            ("CdtrAgt", &payment.creditor_agent, true),
        ] {
            let supplements = restrict_agent(transaction, name, id.as_ref(), is_receiver);
            transaction.children.extend(supplements);
        }
        let has_instrument = transaction.find_element("PmtTpInf/LclInstrm").is_some();
        let header = self.root.find_element_mut("GrpHdr");
        let header = header.context("GrpHdr is missing")?;
        write_settlement(header, payment.date, agents.each_ref());
        if let Some(payment_type) = header.find_element_mut("PmtTpInf")
            && has_instrument
        {
            payment_type.take_child("LclInstrm");
        }
        let mut document = Self::from_children(self.message_type, self.root.children);
        document.adjust_totals();
        Ok(document)
    }

    /// Replaces the `MsgId`, or the id of the assignment, and returns the previous one.
    pub fn replace_message_id(&mut self, id: &str) -> Option<String> {
        let path = match self.message_type.get_transaction_names() {
            (Some(_), _) => "Assgnmt/Id",
            (None, _) => "GrpHdr/MsgId",
        };
        let element = self.root.find_element_mut(path)?;
        Some(std::mem::replace(&mut element.text, id.into()))
    }

    /// Makes `AccptncDtTm`, from which the deadline of an instant payment counts, the Unix time `accepted_at_ms`.
    pub fn write_acceptance_time(&mut self, accepted_at_ms: Option<u64>) -> Result<()> {
        let transaction = self.find_transaction()?;
        let stated = transaction.take_child("AccptncDtTm");
        let convert_time =
            |time_ms: u64| Timestamp::from_millisecond(time_ms.try_into().ok()?).ok();
        if let Some(time) = accepted_at_ms.and_then(convert_time) {
            let is_same = |stated: &Element| {
                (stated.text.parse())
                    .is_ok_and(|stated: Timestamp| stated.as_millisecond() == time.as_millisecond())
            };
            let create_time = || Element::create_leaf("AccptncDtTm", format!("{time:.3}"));
            transaction
                .children
                .push(stated.filter(is_same).unwrap_or_else(create_time));
        }
        self.sort_elements();
        Ok(())
    }

    /// Writes the ledger's fields into a follow-up whose id, reason and amount are those of `follow_up`. What it
    /// quotes of `original` is copied from `original_message`, the pacs.008 of that payment.
    pub fn write_follow_up(
        mut self,
        follow_up: &FollowUpSummary,
        original: &PaymentSummary,
        original_message: &Self,
    ) -> Result<Self> {
        let message_type = self.message_type;
        let (group_name, name) = message_type.get_transaction_names();
        let mut group = group_name.and_then(|group_name| self.root.take_child(group_name));
        let group = group.as_mut().unwrap_or(&mut self.root);
        let mut transaction = group.take_child(name).context("there is no transaction")?;
        let mut groups = group.children.iter();
        if let Some(shared) = groups.find(|child| child.name.starts_with("OrgnlGrpInf")) {
            for name in INHERITED_ELEMENTS {
                if transaction.find_element(name).is_none() {
                    (transaction.children).extend(shared.iter_children(name).cloned());
                }
            }
        }
        let quoted = transaction.take_child("OrgnlTxRef").unwrap_or_default();
        let quotes_end_to_end_id = transaction.find_element("OrgnlEndToEndId").is_some();
        transaction.retain_children(&[FOLLOW_UP_ELEMENTS, INHERITED_ELEMENTS]);
        transaction.write_amounts("RtrdIntrBkSttlmAmt", &follow_up.amount);
        transaction.children.extend(original.create_original_ids());
        if quotes_end_to_end_id && original.ids.end_to_end_id.is_none() {
            (transaction.children).push(Element::create_leaf("OrgnlEndToEndId", NOT_PROVIDED));
        }
        let mut reference =
            (original.create_original_reference()).unwrap_or_else(|| Element::new("OrgnlTxRef"));
        for Element { name, .. } in &quoted.children {
            if reference.find_element(name).is_none() {
                (reference.children).extend(original_message.copy_quoted_element(name));
            }
        }
        transaction.children.push(reference);
        transaction.replace_child("OrgnlIntrBkSttlmAmt", || {
            create_amount("OrgnlIntrBkSttlmAmt", &original.amount)
        });
        transaction.replace_child("OrgnlIntrBkSttlmDt", || {
            create_date("OrgnlIntrBkSttlmDt", original.date)
        });

        let mut agents = original.create_agents();
        if message_type != MessageType::Recall {
            agents.reverse();
        }
        write_settlement(&mut transaction, follow_up.date, agents.each_ref());
        if let Some(chain) = transaction.find_element_mut("RtrChain") {
            write_return_chain(chain, agents.each_ref(), original_message);
        }
        let mut root = self.root;
        root.retain_children(&[FOLLOW_UP_ROOT_ELEMENTS]);
        for parent in [&mut transaction, &mut root] {
            if let Some(resolution) = parent.find_element_mut("RsltnRltdInf") {
                resolution.retain_children(&[&["Compstn", "Chrgs"]]);
                resolution.normalize_amounts();
            }
        }
        if let Some(header) = root.find_element_mut("GrpHdr") {
            header.take_child("GrpRtr");
            write_settlement(header, follow_up.date, agents.each_ref());
        }
        if let Some(assignment) = root.find_element_mut("Assgnmt") {
            for (name, agent) in ["Assgnr", "Assgne"].into_iter().zip(&agents) {
                assignment.replace_child(name, || {
                    Some(Element::create_group(name, [agent.copy_as("Agt")]))
                });
            }
        }
        let (id_name, _) = get_follow_up_names(message_type);
        if let Some(id) = &follow_up.id
            && transaction.find_element(id_name).is_none()
        {
            transaction.children.push(Element::create_leaf(id_name, id));
        }
        if message_type == MessageType::RecallRefusal {
            (transaction.children).push(Element::create_leaf("TxCxlSts", "RJCR"));
            root.children.push(Element::create_leaf("Sts/Conf", "RJCR"));
        }
        root.children.push(match group_name {
            Some(group_name) => Element::create_group(group_name, [transaction]),
            None => transaction,
        });
        let mut document = Self::from_children(message_type, root.children);
        document.adjust_totals();
        Ok(document)
    }

    /// Returns the element `name` of this pacs.008, as `OrgnlTxRef` has it.
    fn copy_quoted_element(&self, name: &str) -> Option<Element> {
        let mut parents = ["CdtTrfTxInf", "GrpHdr"].into_iter();
        let element = parents.find_map(|path| self.root.find_element(path)?.find_element(name))?;
        Some(match PARTY_ELEMENTS.contains(&name) {
            true => Element::create_group(name, [element.copy_as("Pty")]),
            false => element.clone(),
        })
    }
}

/// The creditor of a return is the debtor of `original_message`.
fn write_return_chain(
    chain: &mut Element,
    [sender, receiver]: [&Element; 2],
    original_message: &Document,
) {
    chain.retain_children(&[PARTY_ELEMENTS, &["InitgPty", "DbtrAgt", "CdtrAgt"]]);
    chain.replace_child("DbtrAgt", || Some(sender.copy_as("DbtrAgt")));
    chain.replace_child("CdtrAgt", || Some(receiver.copy_as("CdtrAgt")));
    for party in &mut chain.children {
        party.replace_child("Agt", || Some(sender.copy_as("Agt")));
    }
    for (name, original_name) in [("Cdtr", "Dbtr"), ("UltmtCdtr", "UltmtDbtr")] {
        chain.replace_child(name, || {
            Some(
                original_message
                    .copy_quoted_element(original_name)?
                    .copy_as(name),
            )
        });
    }
}

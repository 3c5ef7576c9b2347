//! The messages about a payment.
//!
//! Each one quotes a random subset of the fields of one [`Subject`], and names the banks in a random way. So the
//! checks need no rule of the gateway: a result must be pending, or true of that subject.

use rand::{RngExt, seq::IndexedRandom};
use vatrena_payments::{Finding, Status, StoredPayment};
use vatrena_types::{Day, Digest, IdNamespace, Outcome, SettlementReceipt};

use super::payments::Intent;
use super::{Check, Defect, Run, is_accepted, is_final, require};
use crate::banks::get_account;
use crate::xml::*;

const MAX_LOOKUP_COUNT: usize = 6;
/// Most messages are about one of this many last payments, whose ids are still in the window.
const RECENT_COUNT: usize = 6;

/// A payment that a hub has created, whether or not it has reached the ledger.
#[derive(Clone)]
pub struct Subject {
    pub intent: Intent,
    /// The transaction whose outcome is that of this payment. A duplicate has none.
    holder_id: Option<Digest>,
    /// Whether a gateway has recorded its ids on the ledger.
    is_recorded: bool,
}

/// A return, a recall or a refusal as its sender knows it.
#[derive(Clone)]
pub struct FollowUpIntent {
    namespace: IdNamespace,
    id: String,
    date: Day,
    original: Subject,
    message: Message,
}

#[derive(Clone)]
struct Message {
    bank: usize,
    xml: String,
    quotation: Fields,
    /// Whether it has all fields, and names the debtor's bank by its member name.
    is_complete: bool,
}

/// What a message states about a payment.
struct Quotation {
    fields: Fields,
    /// The bank whose member name replaces the BIC in `DbtrAgt`.
    named_debtor: Option<usize>,
    /// The `InstdAgt` or `Assgne`, or empty.
    receiver: String,
    is_complete: bool,
}

fn get_member(receipt: &SettlementReceipt) -> Option<usize> {
    Some(receipt.transaction.get_payment_header()?.member.into())
}

fn has_reference(receipt: &SettlementReceipt, namespace: IdNamespace, id: &str) -> bool {
    (receipt.transaction.get_payment_header()).is_some_and(|header| {
        header.namespace == namespace
            && header
                .reference
                .as_ref()
                .is_some_and(|own| own.as_str() == id)
    })
}

impl Run {
    /// Records `intent`, whose sending has led to [`Banks::last_decision`](crate::banks::Banks::last_decision).
    pub fn record_subject(&mut self, intent: &Intent) {
        let horizon = self.banks.create_agent(0).get_horizon();
        let decision = self.banks.last_decision.take();
        let own_decision = (decision.as_ref()).filter(|decision| decision.status.is_own_outcome());
        // A resending has the creditor's bank of its first sending, whichever bank has that BIC now.
        let holder = own_decision.and_then(|decision| decision.receipt.as_ref());
        let is_payee = |&bank: &usize| {
            holder.is_some_and(|holder| self.banks.create_agent(bank).is_payee(&holder.transaction))
        };
        let intent = Intent {
            creditor: (0..BICS.len()).find(is_payee).unwrap_or(intent.creditor),
            ..intent.clone()
        };
        self.subjects.push(Subject {
            holder_id: holder.map(|holder| holder.transaction.get_id()),
            is_recorded: decision.is_some()
                && intent.fields.date.parse::<Day>().unwrap() >= horizon,
            intent,
        });
    }

    pub fn choose_recent_subject(&mut self) -> Option<Subject> {
        self.choose_subject(|_, _| true)
    }

    fn choose_subject(&mut self, is_eligible: impl Fn(&Self, &Subject) -> bool) -> Option<Subject> {
        let count = if self.random.random_bool(0.75) {
            RECENT_COUNT
        } else {
            usize::MAX
        };
        let subjects = self
            .subjects
            .iter()
            .rev()
            .filter(|subject| is_eligible(self, subject));
        let subjects = Vec::from_iter(subjects.take(count));
        subjects
            .choose(&mut self.random)
            .map(|&subject| subject.clone())
    }

    /// Lists the transactions that have executed `subject` or a resending of it. There are several only if its hub has
    /// resent it under a new date after the id window.
    fn list_holder_ids(&self, subject: &Subject) -> Vec<Digest> {
        let own = &subject.intent;
        let is_same = |other: &&Subject| {
            other.intent.debtor == own.debtor
                && (other.intent.xml == own.xml
                    || !own.fields.uetr.is_empty() && other.intent.fields.uetr == own.fields.uetr)
        };
        let mut ids = Vec::from_iter(
            self.subjects
                .iter()
                .filter(is_same)
                .flat_map(|other| other.holder_id),
        );
        ids.sort();
        ids.dedup();
        ids
    }

    fn is_delivered(&self, subject: &Subject) -> bool {
        (self.find_outcome(subject.holder_id)).is_some_and(Outcome::concerns_target)
    }

    /// Returns whether the debtor's bank has used the `TxId` of `subject` for another transaction too.
    fn is_id_reused(&self, subject: &Subject) -> bool {
        let (own, holder_ids) = (&subject.intent, self.list_holder_ids(subject));
        let id = &own.fields.transaction_id;
        self.banks.log.iter().any(|receipt| {
            get_member(receipt) == Some(own.debtor)
                && has_reference(receipt, IdNamespace::Payment, id)
                && !holder_ids.contains(&receipt.transaction.get_id())
        }) || self.subjects.iter().any(|Subject { intent, .. }| {
            (intent.debtor, &intent.fields.transaction_id) == (own.debtor, id)
                && intent.xml != own.xml
        })
    }

    /// Returns whether the hub has sent the UETR of `subject` again under a date after the id window. By the manual,
    /// that is a new payment, so the UETR no longer has one outcome.
    fn is_uetr_reused(&self, Subject { intent: own, .. }: &Subject) -> bool {
        let intents = self.subjects.iter().map(|subject| &subject.intent);
        let resendings = intents
            .filter(|other| (other.debtor, &other.fields.uetr) == (own.debtor, &own.fields.uetr));
        let dates = resendings.map(|other| other.fields.date.parse::<Day>().unwrap());
        !own.fields.uetr.is_empty()
            && dates
                .clone()
                .min()
                .map(|date| date.add_days(self.window_days))
                < dates.max()
    }

    fn is_in_window(&self, subject: &Subject) -> bool {
        subject.intent.fields.date.parse::<Day>().unwrap()
            >= self.banks.create_agent(0).get_horizon()
    }

    /// Returns what `bank` quotes of `fields`, which are those of `intent` or of its return.
    fn choose_quotation(&mut self, bank: usize, intent: &Intent, mut fields: Fields) -> Quotation {
        let (is_complete, has_all_fields) =
            (self.random.random_bool(0.2), self.random.random_bool(0.2));
        let keeps_uetr_alone = !fields.uetr.is_empty() && self.random.random_bool(0.3);
        for (index, field) in fields.list_fields().into_iter().enumerate() {
            let is_omitted = match index {
                2 => keeps_uetr_alone,
                3 if keeps_uetr_alone => false,
                _ => self.random.random_bool(0.4),
            };
            if is_omitted && !is_complete && !has_all_fields {
                field.clear();
            }
        }
        let other_bank = intent.debtor + intent.creditor - bank;
        let mut receivers = vec!["", BICS[other_bank]];
        if [intent.moved_bic_owner, self.get_moved_bic_owner()].contains(&other_bank) {
            receivers.push(MOVED_BIC);
        }
        let has_name = is_complete || self.random.random_bool(0.1);
        Quotation {
            named_debtor: has_name.then_some(intent.debtor),
            fields,
            receiver: self.choose_text(if is_complete {
                &receivers[1..2]
            } else {
                &receivers
            }),
            is_complete,
        }
    }

    fn create_message(
        &self,
        bank: usize,
        quotation: Quotation,
        format_xml: impl Fn(&Fields, &str) -> String,
    ) -> Message {
        let Quotation {
            fields, receiver, ..
        } = &quotation;
        let mut xml = format_xml(fields, receiver);
        if let Some(debtor) = quotation.named_debtor {
            xml = name_debtor(&xml, debtor);
        }
        Message {
            bank,
            xml: self.set_creation_date(&xml),
            quotation: quotation.fields,
            is_complete: quotation.is_complete,
        }
    }

    fn select_payment(&self, bank: usize, xml: &str) -> Option<StoredPayment> {
        let inquiry = self.banks.parse_inquiry(bank, xml).ok()?;
        match self.banks.select_payment(bank, &inquiry) {
            Finding::Found(payment) => Some(payment),
            _ => None,
        }
    }

    /// Returns the settled or reserved transaction that `xml` selects.
    pub fn select_transaction(&self, bank: usize, xml: &str) -> Option<Digest> {
        let payment = self.select_payment(bank, xml)?;
        let holder = payment.decision.receipt.unwrap_or(payment.receipt);
        matches!(payment.decision.status, Status::Settled | Status::Reserved)
            .then(|| holder.transaction.get_id())
    }

    /// Checks which payment `message` selects, and returns its transaction if that has settled or is reserved.
    fn check_selection(
        &mut self,
        subject: &Subject,
        message: &Message,
    ) -> Result<Option<Digest>, String> {
        let (Message { bank, xml, .. }, intent) = (message, &subject.intent);
        let (holder_ids, is_reused) = (self.list_holder_ids(subject), self.is_id_reused(subject));
        let Some(payment) = self.select_payment(*bank, xml) else {
            let is_readable = match *bank == intent.debtor {
                true => subject.holder_id.is_some(),
                false => self.is_delivered(subject),
            };
            require!(
                !(message.is_complete && is_readable && self.is_in_window(subject)) || is_reused,
                "the complete quotation {xml} from bank {bank} does not select {:?}",
                intent.fields
            );
            return Ok(None);
        };
        require!(
            get_member(&payment.receipt) == Some(intent.debtor),
            "invariant 3: {xml} from bank {bank} means a payment of bank {}, and selects one of {:?}",
            intent.debtor,
            get_member(&payment.receipt)
        );
        // The only exception: the second payment with an id has left no record that the asking bank can read.
        let is_visible =
            subject.is_recorded && (*bank == intent.debtor || self.is_delivered(subject));
        let selected_id = self.select_transaction(*bank, xml);
        let is_paid = |id| {
            matches!(
                self.find_outcome(Some(id)),
                Some(Outcome::Settled | Outcome::Reserved)
            )
        };
        let is_true = match (selected_id, payment.decision.status) {
            (Some(id), _) => holder_ids.contains(&id),
            (None, Status::Rejected(_)) => {
                !holder_ids.iter().copied().any(is_paid) || self.is_uetr_reused(subject)
            }
            (None, _) => true,
        };
        require!(
            is_true || is_reused && !is_visible,
            "invariant 3: {xml} from bank {bank} means {:?}, and selects a payment that is {:?}",
            intent.fields,
            payment.decision.status
        );
        self.count_selection(subject, message);
        Ok(selected_id)
    }

    fn count_selection(&mut self, subject: &Subject, message: &Message) {
        let own = &subject.intent;
        if self.subjects.iter().any(|Subject { intent, .. }| {
            intent.debtor != own.debtor && intent.fields.transaction_id == own.fields.transaction_id
        }) {
            self.count_event("selection beside an equal payment");
        }
        let name = self.banks.network.genesis.validators[own.debtor].name;
        let moved_bic = MOVED_BIC.parse().unwrap();
        let is_moved = (self.banks.former_ids.iter_owners(&moved_bic)).any(|owner| owner != name);
        if is_moved
            && find_text(&message.xml, "DbtrAgt/BICFI") == MOVED_BIC
            && !message.xml.contains(BICS[own.debtor])
        {
            self.count_event("selection by a moved BIC");
        }
    }

    /// Returns the status of `message`, which may first be sent with denied lookups. A denial must cause no rejection,
    /// and must not change the status of a resending.
    fn post_with_denials(&mut self, Message { bank, xml, .. }: &Message) -> Result<String, String> {
        if self.random.random_bool(0.7) {
            return Ok(self.banks.post_message(*bank, xml));
        }
        let expected = self.banks.clone().post_message(*bank, xml);
        let denials = [(); MAX_LOOKUP_COUNT].map(|()| self.random.random_bool(0.5));
        self.banks.denials.replace(denials.into());
        let status = self.banks.post_message(*bank, xml);
        self.banks.denials.take();
        self.count_status("denied", &status[..status.len().min(4)]);
        require!(
            !is_final(&status) || status == expected,
            "invariant 2: {xml} is {status} with the denials {denials:?}, and {expected} without"
        );
        let status = self.banks.post_message(*bank, xml);
        require!(
            status == expected,
            "invariant 2: {xml} is {status} after the denials {denials:?}, and {expected} without"
        );
        Ok(status)
    }

    /// By the manual, a pacs.028 without an agent of its transaction is about the bank's own, if it has a UETR or
    /// addresses no other bank.
    fn means_own_transaction(quotation: &Quotation) -> bool {
        let fields = &quotation.fields;
        fields.debtor_agent.is_empty()
            && fields.creditor_agent.is_empty()
            && (!fields.uetr.is_empty() || quotation.receiver.is_empty())
    }

    pub fn request_payment_status(&mut self) -> Check {
        let Some(subject) = self.choose_recent_subject() else {
            return Ok(());
        };
        let intent = &subject.intent;
        let bank = *[intent.debtor, intent.creditor]
            .choose(&mut self.random)
            .unwrap();
        let quotation = self.choose_quotation(bank, intent, intent.fields.clone());
        if bank != intent.debtor && Self::means_own_transaction(&quotation) {
            return Ok(());
        }
        let message = self.create_message(bank, quotation, Fields::format_status_request);
        let selected_id = self.check_selection(&subject, &message)?;
        let (outcome, log_length) = (self.find_outcome(selected_id), self.banks.log.len());
        let status = self.post_with_denials(&message)?;
        self.count_status("request", &status);
        let is_known = self.is_in_window(&subject) && self.is_delivered(&subject);
        require!(
            (status == "ACSC") == (outcome == Some(Outcome::Settled))
                && (status == "PDNG") == (outcome == Some(Outcome::Reserved))
                && (status != "PDNG NOOR" || !is_known)
                && self.banks.log.len() == log_length,
            "invariant 2: {} is {status}, and its payment is {outcome:?}",
            message.xml
        );
        Ok(())
    }

    /// Accepts or rejects an instant payment, which may have ended. The gateway's directory may be outdated.
    pub fn send_answer(&mut self) -> Check {
        let is_open = |run: &Self, subject: &Subject| {
            run.find_outcome(subject.holder_id) == Some(Outcome::Reserved)
        };
        let needs_open = self.random.random_bool(0.6);
        let Some(subject) = self.choose_subject(|run, subject| {
            subject.intent.xml.contains(">INST<")
                && run.is_delivered(subject)
                && (!needs_open || is_open(run, subject))
        }) else {
            return Ok(());
        };
        let (intent, bank) = (&subject.intent, subject.intent.creditor);
        let quotation = self.choose_quotation(bank, intent, intent.fields.clone());
        let mut message = self.create_message(bank, quotation, Fields::format_answer);
        let rejection = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC06</Cd></Rsn></StsRsnInf>";
        if self.random.random_bool(0.3) {
            message.xml = message.xml.replace("<TxSts>ACCP</TxSts>", rejection);
        }
        let directory = self.banks.directory.clone();
        if let Some(outdated) = self.permanent_directories.choose(&mut self.random) {
            self.banks.directory = outdated.clone();
        }
        let (selected_id, log_length) = (
            self.check_selection(&subject, &message)?,
            self.banks.log.len(),
        );
        let (xml, status) = (&message.xml, self.banks.post_message(bank, &message.xml));
        self.banks.directory = directory;
        self.count_status("answer", &status);
        let mut resolutions = self.banks.log[log_length..]
            .iter()
            .filter(|receipt| receipt.is_resolution());
        require!(
            resolutions.all(|receipt| Some(receipt.transaction.get_id()) == selected_id),
            "invariant 3: {xml} ends another payment"
        );
        let outcomes = self.list_holder_ids(&subject).into_iter();
        let outcomes = Vec::from_iter(outcomes.filter_map(|id| self.find_outcome(Some(id))));
        let is_true = |&outcome: &Outcome| {
            outcome != Outcome::Reserved && is_accepted(&status) == (outcome == Outcome::Settled)
        };
        require!(
            !is_final(&status) || outcomes.iter().any(is_true),
            "invariant 2: {xml} is {status}, and its payment is {outcomes:?}"
        );
        Ok(())
    }

    /// Returns a return, a recall or a refusal whose id this bank or another one may have used.
    fn create_follow_up(&mut self) -> Option<FollowUpIntent> {
        use IdNamespace::{Recall, RecallRefusal, Return};
        let namespace =
            *[Return, Return, Recall, Recall, RecallRefusal].choose(&mut self.random)?;
        let original =
            self.choose_subject(|run, subject| namespace == Recall || run.is_delivered(subject))?;
        let intent = &original.intent;
        let bank = if namespace == Recall {
            intent.debtor
        } else {
            intent.creditor
        };
        let new_id = format!("F{}", self.follow_ups.len());
        let id = self.choose_text(&[&new_id, &new_id, "F0", "T1"]);
        let quotation = self.choose_quotation(bank, intent, intent.fields.clone());
        let message = self.create_message(bank, quotation, |fields, receiver| {
            let other_bic = BICS[intent.debtor + intent.creditor - bank];
            let agents = [
                BICS[bank],
                if receiver.is_empty() {
                    other_bic
                } else {
                    receiver
                },
            ];
            match namespace {
                Return => fields.format_return(&id, receiver),
                Recall => fields.format_recall(&id, agents),
                _ => fields.format_refusal(&id, agents),
            }
        });
        Some(FollowUpIntent {
            namespace,
            id,
            date: self.banks.get_today(),
            original,
            message,
        })
    }

    /// Lists the transactions of the sender of `follow_up` that have its id.
    fn list_follow_up_receipts(&self, follow_up: &FollowUpIntent) -> Vec<&SettlementReceipt> {
        let has_id = |receipt: &&SettlementReceipt| {
            get_member(receipt) == Some(follow_up.message.bank)
                && has_reference(receipt, follow_up.namespace, &follow_up.id)
        };
        self.banks.log.iter().filter(has_id).collect()
    }

    /// Returns whether the sender of `follow_up` has used its id for another message too.
    fn is_follow_up_id_reused(&self, own: &FollowUpIntent) -> bool {
        self.follow_ups.iter().any(|other| {
            (other.message.bank, other.namespace, &other.id)
                == (own.message.bank, own.namespace, &own.id)
                && (other.message.xml != own.message.xml
                    || other.original.intent.xml != own.original.intent.xml)
        })
    }

    /// Sends a new follow-up, or an earlier one again.
    pub fn send_follow_up(&mut self) -> Check {
        let follow_up = match self.random.random_bool(0.25) {
            true => self.follow_ups.choose(&mut self.random).cloned(),
            false => self.create_follow_up(),
        };
        let Some(follow_up) = follow_up else {
            return Ok(());
        };
        self.follow_ups.push(follow_up.clone());
        let FollowUpIntent {
            original, message, ..
        } = &follow_up;
        let (bank, xml) = (message.bank, &message.xml);
        let (selected_id, log_length) = (
            self.check_selection(original, message)?,
            self.banks.log.len(),
        );
        let is_first = self.list_follow_up_receipts(&follow_up).is_empty();
        let status = self.post_with_denials(message)?;
        self.count_status("follow-up", &status);
        let new_receipts = &self.banks.log[log_length..];
        require!(
            is_final(&status) || status == "PDNG AM05" || new_receipts.is_empty(),
            "invariant 9: {xml} is {status}, and has used an id"
        );
        let get_original_id = |receipt: &SettlementReceipt| {
            let original = receipt.transaction.get_followed_payment();
            (original.map(|(_, id)| id)).filter(|_| receipt.proof.outcome == Outcome::Settled)
        };
        let new_original_ids = Vec::from_iter(new_receipts.iter().filter_map(get_original_id));
        require!(
            new_original_ids.is_empty()
                || is_accepted(&status) && new_original_ids == Vec::from_iter(selected_id),
            "invariant 3: {xml} is {status}, and has followed another payment"
        );
        require!(
            new_original_ids.is_empty() || !self.final_statuses.contains_key(&(bank, xml.clone())),
            "invariant 1: {xml} has executed after its final status"
        );
        let holder_ids = self.list_holder_ids(original);
        let mut receipts = self.list_follow_up_receipts(&follow_up).into_iter();
        // An equal text under an equal id is a resending, whichever payment its hub means.
        let is_exempt = self.is_id_reused(original) || self.is_follow_up_id_reused(&follow_up);
        require!(
            !is_accepted(&status)
                || receipts.any(|receipt| {
                    receipt.transaction.get_body().payer == get_account(bank)
                        && get_original_id(receipt)
                            .is_some_and(|id| is_exempt || holder_ids.contains(&id))
                }),
            "invariant 2: {xml} is {status}, and has not executed"
        );
        let is_misjudged = matches!(&*status, "RJCT NARR" | "RJCT AM09")
            || status == "RJCT NOOR" && follow_up.namespace != IdNamespace::RecallRefusal;
        require!(
            !(is_misjudged && is_first && self.is_in_window(original))
                || self.find_outcome(original.holder_id) != Some(Outcome::Settled)
                || self.subjects.iter().any(|other| {
                    other.holder_id == original.holder_id && other.intent.xml != original.intent.xml
                }),
            "invariant 3: {xml} is {status}, although its payment has settled"
        );
        let first_status = self.final_statuses.get(&(bank, xml.clone()));
        require!(
            first_status.is_none_or(|first| !is_accepted(first) || *first == status)
                || follow_up.date < self.banks.create_agent(bank).get_horizon(),
            "invariant 2: {xml} was {first_status:?}, and its resending is {status}"
        );
        self.record_status(bank, xml, &status)
    }

    /// Sends a pacs.028 about a return, from either bank.
    pub fn request_follow_up_status(&mut self) -> Check {
        let returns = self.follow_ups.iter().rev();
        let returns = returns.filter(|follow_up| follow_up.namespace == IdNamespace::Return);
        let returns = Vec::from_iter(returns.take(RECENT_COUNT));
        let Some(follow_up) = returns.choose(&mut self.random).map(|&own| own.clone()) else {
            return Ok(());
        };
        let intent = &follow_up.original.intent;
        let fields = Fields {
            amount: "1.00".into(),
            date: follow_up.date.to_string(),
            ..intent.fields.clone()
        };
        let bank = *[intent.debtor, intent.creditor]
            .choose(&mut self.random)
            .unwrap();
        let mut quotation = self.choose_quotation(bank, intent, fields);
        quotation.fields.transaction_id.clone_from(&follow_up.id);
        if bank != intent.creditor && Self::means_own_transaction(&quotation) {
            return Ok(());
        }
        let message = self.create_message(bank, quotation, Fields::format_return_status_request);
        let (xml, status) = (&message.xml, self.post_with_denials(&message)?);
        self.count_status("follow-up request", &status);
        let sender = (self.select_payment(bank, xml)).map(|payment| get_member(&payment.receipt));
        require!(
            sender.is_none_or(|sender| sender == Some(intent.creditor)),
            "invariant 3: {xml} from bank {bank} means a return of bank {}, and selects one of {sender:?}",
            intent.creditor
        );
        let own_status =
            (self.final_statuses).get(&(intent.creditor, follow_up.message.xml.clone()));
        let is_visible = own_status.is_some_and(|own| bank == intent.creditor || is_accepted(own));
        let is_reused = self.is_follow_up_id_reused(&follow_up);
        require!(
            !is_final(&status)
                || own_status.is_some_and(|own| is_accepted(own) == is_accepted(&status))
                || is_reused && !is_visible,
            "invariant 3: {xml} from bank {bank} is {status}, and its return is {own_status:?}"
        );
        Ok(())
    }

    /// Returns whether `intent` has each field of `quotation`. The date may be that of a resending under its UETR.
    fn has_quoted_fields(&self, intent: &Intent, quotation: &Fields) -> bool {
        let mut fields = intent.fields.clone();
        let is_resending = |other: &Subject| {
            let other = &other.intent.fields;
            !other.uetr.is_empty() && (&other.uetr, &other.date) == (&fields.uetr, &quotation.date)
        };
        if self.subjects.iter().any(is_resending) {
            fields.date.clone_from(&quotation.date);
        }
        fields.has_quoted_fields(quotation)
    }

    /// Quotes a payment with one field of another. That selects only a payment which has all quoted fields.
    pub fn send_misquotation(&mut self) -> Check {
        let (Some(Subject { intent, .. }), Some(mut other)) =
            (self.choose_recent_subject(), self.choose_recent_subject())
        else {
            return Ok(());
        };
        let bank = *[intent.debtor, intent.creditor]
            .choose(&mut self.random)
            .unwrap();
        let mut quotation = self.choose_quotation(bank, &intent, intent.fields.clone());
        let index = *[0, 1, 4, 5, 6, 7, 8, 9].choose(&mut self.random).unwrap();
        quotation.fields.list_fields()[index].clone_from(other.intent.fields.list_fields()[index]);
        quotation.named_debtor = None;
        let is_status_request = self.random.random_bool(0.5);
        let ignores_quotation = self.defect == Some(Defect::QuotationIgnored);
        let message = self.create_message(bank, quotation, |fields, receiver| {
            let mut fields = fields.clone();
            fields.amount.retain(|_| !ignores_quotation);
            match (is_status_request, bank == intent.creditor) {
                (true, _) => fields.format_status_request(receiver),
                (false, true) => fields.format_return("R", receiver),
                (false, false) => fields.format_recall("C", [BICS[bank], BICS[intent.creditor]]),
            }
        });
        let (selected_id, quotation) = (
            self.select_transaction(bank, &message.xml),
            &message.quotation,
        );
        let subjects = self.subjects.iter();
        let selected = Vec::from_iter(subjects.filter(|subject| subject.holder_id == selected_id));
        // A command's payment has no signed agent, and none of the hub's other fields.
        let fits_command = selected.is_empty()
            && quotation.instruction_id.is_empty()
            && quotation.creditor_account.is_empty();
        require!(
            selected_id.is_none()
                || fits_command
                || selected
                    .iter()
                    .any(|subject| self.has_quoted_fields(&subject.intent, quotation)),
            "invariant 3: {} selects a payment that lacks a quoted field",
            message.xml
        );
        Ok(())
    }
}

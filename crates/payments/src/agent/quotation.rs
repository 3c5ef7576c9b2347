//! Whether the fields that a message quotes agree with the transaction that has its ids.

use vatrena_payment_file::{
    ID_ATTRIBUTES, INSTRUCTION_ID_ATTRIBUTE, ReasonCode, Reference, Refusal, is_equivalent_text,
};
use vatrena_types::{IdField, IdNamespace, PaymentId, Transaction};

use super::{Agent, Inquiry};
use crate::payment::get_attribute;
use crate::{PaymentKind, Transfer};

impl Agent<'_> {
    /// Fails if the amount that `reference` quotes is not that of `transaction`.
    pub(super) fn check_quoted_amount(
        self,
        reference: &Reference,
        transaction: &Transaction,
    ) -> Result<(), Refusal> {
        let payment =
            PaymentKind::from_transaction(transaction).filter(|(kind, _)| kind.moves_money());
        match reference.amount.zip(payment) {
            Some((amount, (_, transfer))) if !self.is_same_amount(amount, transfer) => {
                Err(ReasonCode::WrongAmount.with_message(format_args!(
                    "the payment with these ids has another amount than {} {}",
                    amount.0, amount.1
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fails if what `inquiry` quotes shows that it means another payment than `transaction`, which has its ids.
    /// A bank may have sent a second payment with the same id, which was rejected or, after the id window, paid.
    pub fn check_quotation(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
    ) -> Result<(), Refusal> {
        let reference = &inquiry.reference;
        if reference.date != transaction.get_business_date() && transaction.is_version_6() {
            self.check_quoted_date(inquiry)?;
            // A resending may change the date only if it has a UUID.
            let is_uuid = |id: &PaymentId| matches!(id.to_canonical(), PaymentId::Uetr(_));
            if let Some(stated) = reference.date
                && !inquiry.ids.iter().any(is_uuid)
            {
                if let Some(own) = transaction.get_business_date() {
                    return Err(ReasonCode::Narrative.with_message(format_args!(
                        "the payment with these ids is dated {own}, and not {stated}"
                    )));
                }
                if inquiry.namespace == IdNamespace::Payment
                    && self.is_outgoing_payment(transaction)
                {
                    return Err(ReasonCode::Narrative.with_message(format_args!(
                        "the payment with these ids has no date, and is not that of {stated}"
                    )));
                }
            }
        }
        // A status request about a return, a recall or a refusal quotes the parties of its original.
        let original = transaction
            .get_original()
            .filter(|_| inquiry.namespace != IdNamespace::Payment);
        let payment = original.map_or(transaction, |original| &original.transaction);
        let difference = if self.names_other_sender(inquiry, original.is_some()) {
            Some("another sender")
        } else if contradicts_debtor(inquiry, payment) {
            Some("another debtor agent")
        } else if self.contradicts_creditor(inquiry, payment) {
            Some("another creditor agent")
        } else if inquiry.namespace == IdNamespace::Payment
            && has_id_in_other_field(inquiry, payment)
        {
            Some("this id in another element")
        } else {
            find_other_detail(reference, payment)
        };
        match difference {
            Some(difference) => Err(ReasonCode::Narrative.with_message(format_args!(
                "the transaction with these ids has {difference}"
            ))),
            None => self.check_quoted_amount(reference, transaction),
        }
    }

    /// Returns whether `transaction` is a payment from this bank. A hub dates each payment that it sends,
    /// but may quote the booking day of an undated one that it has received from another bank.
    fn is_outgoing_payment(self, transaction: &Transaction) -> bool {
        let header = transaction.get_payment_header();
        header.is_some_and(|header| header.member == self.member)
            && Transfer::from_transaction(transaction).is_some()
    }

    /// Returns whether the agents in `inquiry` show that it may be about the follow-up of another bank. Only this
    /// bank's are looked up. A `Void` has no original, which could show that this bank is on both sides.
    fn names_other_sender(self, inquiry: &Inquiry, has_original: bool) -> bool {
        let (sender, receiver) = match inquiry.namespace {
            IdNamespace::Payment => return false,
            IdNamespace::Recall => (inquiry.debtor, inquiry.creditor),
            _ => (inquiry.creditor, inquiry.debtor),
        };
        !has_original
            && sender.map_or(receiver == Some(self.member), |sender| {
                sender != self.member
            })
    }

    /// Returns whether `inquiry` names a creditor agent that the payment in `transaction` is not shown to have.
    fn contradicts_creditor(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        let Some(transfer) = Transfer::from_transaction(transaction) else {
            return false;
        };
        let stated_ids = &inquiry.reference.agents.creditor;
        let own_id = transaction
            .get_payment_header()
            .and_then(|header| header.creditor_agent.as_ref());
        let find_agent = || {
            self.genesis
                .find_member(&self.directory.find_agent(own_id?)?.name)
        };
        let own_member = self
            .genesis
            .find_settling_member(transfer.payee)
            .or_else(find_agent);
        let is_stated = inquiry.creditor.is_some() || !stated_ids.is_empty();
        // The directory may have changed since the payment.
        let has_same_id = own_id.is_some_and(|id| stated_ids.contains(id));
        is_stated && (own_member.is_none() || own_member != inquiry.creditor) && !has_same_id
    }

    /// Fails if the network may have forgotten the ids of a payment with the date that `inquiry` quotes.
    pub(super) fn check_quoted_date(self, inquiry: &Inquiry) -> Result<(), Refusal> {
        let horizon = self.get_horizon();
        match inquiry.reference.date {
            Some(date) if date < horizon => Err(ReasonCode::InvalidCutOffTime.with_message(format_args!(
                "the network knows no payment of {date} with these ids, and forgets those before {horizon}; see the statement"
            ))),
            _ => Ok(()),
        }
    }
}

/// Returns whether `inquiry` names another debtor agent than the payment in `transaction` has. A `Void` names none,
/// and may be the rejection for an agent that is no member.
fn contradicts_debtor(inquiry: &Inquiry, transaction: &Transaction) -> bool {
    let stated_ids = &inquiry.reference.agents.debtor;
    let header = transaction
        .get_payment_header()
        .filter(|_| Transfer::from_transaction(transaction).is_some());
    header.is_some_and(|header| {
        // The directory may have changed since the payment.
        let has_same_id = header
            .debtor_agent
            .as_ref()
            .is_some_and(|id| stated_ids.contains(id));
        !stated_ids.is_empty() && inquiry.debtor != Some(header.member) && !has_same_id
    })
}

/// Names a detail that `reference` quotes, and that the payment in `transaction` has with another value.
fn find_other_detail(reference: &Reference, transaction: &Transaction) -> Option<&'static str> {
    let details = transaction.get_details()?;
    let is_different = |stated: &Option<Box<str>>, own: Option<&str>| {
        let stated = stated
            .as_deref()
            .filter(|id| !id.eq_ignore_ascii_case("NOTPROVIDED"));
        stated
            .zip(own)
            .is_some_and(|(stated, own)| !is_equivalent_text(stated.as_bytes(), own.as_bytes()))
    };
    // A payment that has no such id, or an unreadable one, is not shown to be the quoted one. A `Void` keeps none.
    let is_payment = Transfer::from_transaction(transaction).is_some();
    let end_to_end_id = Some(details.end_to_end_id.as_str())
        .filter(|id| is_payment || !id.is_empty() || !transaction.get_document().is_empty());
    let instruction_id = details.instruction_id.as_ref().map(|id| id.as_str());
    let instruction_id = instruction_id.or(get_attribute(details, INSTRUCTION_ID_ATTRIBUTE));
    let normalize_account = |text: &str| text.replace(' ', "").to_uppercase();
    let is_other_account = |(path, stated): &(&str, String)| {
        get_attribute(details, path)
            .is_some_and(|own| normalize_account(own) != normalize_account(stated))
    };
    if is_different(&reference.ids.end_to_end_id, end_to_end_id) {
        Some("another EndToEndId")
    } else if is_different(&reference.ids.instruction_id, instruction_id) {
        Some("another InstrId")
    } else {
        reference
            .accounts
            .iter()
            .any(is_other_account)
            .then_some("another account")
    }
}

/// Returns whether `inquiry` has found `transaction` by a `TxId` that is only its `InstrId`, or the reverse. The
/// ledger has one namespace for both, but a bank may count them separately.
fn has_id_in_other_field(inquiry: &Inquiry, transaction: &Transaction) -> bool {
    let Some(details) = transaction
        .get_details()
        .filter(|_| transaction.is_version_6())
    else {
        return false;
    };
    let parse_id = |field| inquiry.reference.ids.parse_id(field).ok().flatten();
    let (field, own_id) = match parse_id(IdField::Reference) {
        Some(_) => (IdField::Reference, &details.reference),
        None => (IdField::InstructionId, &details.instruction_id),
    };
    let is_lookup_id = |id: &PaymentId| inquiry.ids.contains(id);
    let Some(PaymentId::Reference(stated)) = parse_id(field)
        .filter(is_lookup_id)
        .map(|id| id.to_canonical())
    else {
        return false;
    };
    let own_text = own_id
        .as_ref()
        .map(|id| id.as_str())
        .or(get_attribute(details, ID_ATTRIBUTES[field as usize]));
    own_text != Some(stated.as_str())
}

//! Whether the fields that a message quotes agree with the transaction that has its ids.
//!
//! A bank may have sent a second payment with the same id. So each quoted field must be confirmed.
//! One that the transaction lacks, or that is unreadable, selects nothing.

use std::cell::LazyCell;
use std::fmt::Display;

use vatrena_payment_file::{
    Document, ID_ATTRIBUTES, INSTRUCTION_ID_ATTRIBUTE, MessageType, ReasonCode, Refusal,
    TransferIds, is_equivalent_text,
};
use vatrena_types::{Day, IdField, IdNamespace, PaymentId, RoutingId, Transaction, ValidatorIndex};

use super::inquiry::quotes_original_uetr;
use super::key::get_sending_side;
use super::{Agent, Inquiry, Side};
use crate::payment::{find_stated_date, get_attribute};
use crate::{PaymentKind, Transfer};

/// Why a message does not select a transaction.
#[derive(Debug)]
pub struct Mismatch {
    pub refusal: Refusal,
    /// Whether the message is shown to mean another payment. Otherwise it may mean this one, and is not rejected.
    pub is_proven: bool,
}

impl Mismatch {
    pub(super) fn create_unproven(message: impl Display) -> Self {
        Self {
            refusal: ReasonCode::Narrative.with_message(message),
            is_proven: false,
        }
    }

    fn create_proven(difference: impl Display) -> Self {
        let message = format_args!("the transaction with these ids has {difference}");
        ReasonCode::Narrative.with_message(message).into()
    }
}

impl From<Refusal> for Mismatch {
    fn from(refusal: Refusal) -> Self {
        Self {
            refusal,
            is_proven: true,
        }
    }
}

/// Returns the first proven mismatch, or else the first one.
fn merge_results(results: impl IntoIterator<Item = Result<(), Mismatch>>) -> Result<(), Mismatch> {
    let mismatches = results.into_iter().filter_map(Result::err);
    mismatches
        .min_by_key(|mismatch| !mismatch.is_proven)
        .map_or(Ok(()), Err)
}

/// A status request about a return, a recall or a refusal quotes the parties of its original.
fn get_payment(transaction: &Transaction) -> &Transaction {
    (transaction.get_original()).map_or(transaction, |original| &original.transaction)
}

impl Agent<'_> {
    /// Fails unless `transaction`, which has the ids of `inquiry`, has all that it quotes. `timestamp_ms` is that
    /// of its receipt.
    pub(super) fn check_quotation(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> Result<(), Mismatch> {
        let (reference, payment) = (&inquiry.reference, get_payment(transaction));
        let dates = (reference.dates.iter())
            .map(|&date| self.compare_date(inquiry, date, transaction, timestamp_ms));
        let field = compare_id_field(inquiry, transaction);
        // A `Void` keeps only the ids and the date, and rejects every payment that has them.
        if Transfer::from_transaction(payment).is_none() {
            return merge_results(dates.chain([field, check_void_uetr(inquiry)]));
        }
        merge_results(dates.chain([
            self.check_sequence_payer(inquiry, payment),
            self.compare_agent(inquiry, payment, Side::Debtor),
            self.compare_agent(inquiry, payment, Side::Creditor),
            field,
            compare_original_uetr(inquiry, payment),
            self.compare_details(&reference.ids, &reference.accounts, payment),
            self.compare_amounts(inquiry, transaction),
        ]))
    }

    fn compare_amounts(self, inquiry: &Inquiry, transaction: &Transaction) -> Result<(), Mismatch> {
        let transfer = match PaymentKind::from_transaction(transaction) {
            Some((kind, transfer)) if kind.moves_money() => Some(transfer),
            _ => Transfer::from_transaction(get_payment(transaction)),
        };
        for &(amount, code) in &inquiry.reference.amounts {
            if !transfer.is_some_and(|transfer| self.is_same_amount((amount, code), transfer)) {
                let message = format_args!(
                    "the payment with these ids has another amount than {amount} {code}"
                );
                return Err(ReasonCode::WrongAmount.with_message(message).into());
            }
        }
        Ok(())
    }

    fn compare_date(
        self,
        inquiry: &Inquiry,
        stated: Day,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> Result<(), Mismatch> {
        let own = transaction.get_details().and_then(find_stated_date);
        // A resending may change the date only if it has a UUID.
        let has_uuid = inquiry.has_uuid();
        match own {
            _ if self.has_date(inquiry, stated, transaction, timestamp_ms) => Ok(()),
            None if has_uuid || Transfer::from_transaction(transaction).is_none() => Ok(()),
            None => Err(Mismatch::create_unproven(format_args!(
                "the payment with these ids has no date, and is not shown to be that of {stated}"
            ))),
            Some(own) => {
                if transaction.is_version_6() {
                    self.check_quoted_dates(inquiry)?;
                }
                let difference = format_args!("the date {own}, and not {stated}");
                has_uuid
                    .then_some(())
                    .ok_or_else(|| Mismatch::create_proven(difference))
            }
        }
    }

    /// Returns whether `transaction`, whose receipt has `timestamp_ms`, was signed or delivered with the `stated` date.
    fn has_date(
        self,
        inquiry: &Inquiry,
        stated: Day,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> bool {
        let own = transaction.get_details().and_then(find_stated_date);
        // An undated payment is delivered with the day of its first block, which a resolution may follow.
        let timeout_ms = match transaction.is_instant_payment() {
            true => self.genesis.get_rules().get_instant_timeout_ms(),
            false => 0,
        };
        let booking_days =
            [timestamp_ms, timestamp_ms.saturating_sub(timeout_ms)].map(Day::from_timestamp_ms);
        let is_delivered_date = transaction.get_business_date().is_none()
            && !self.asks_as_sender(inquiry, transaction)
            && booking_days.contains(&stated);
        let is_follow_up_date = inquiry.namespace != IdNamespace::Payment
            && own == Some(self.genesis.select_follow_up_date(stated));
        own == Some(stated) || is_delivered_date || is_follow_up_date
    }

    /// Fails if the network may have forgotten the ids of a payment with a date that `inquiry` quotes.
    pub(super) fn check_quoted_dates(self, inquiry: &Inquiry) -> Result<(), Refusal> {
        let horizon = self.get_horizon();
        match inquiry.reference.dates.iter().find(|&&date| date < horizon) {
            Some(date) => Err(ReasonCode::InvalidCutOffTime.with_message(format_args!(
                "the network knows no payment of {date} with these ids, and forgets those before {horizon}; see the statement"
            ))),
            None => Ok(()),
        }
    }

    /// Fails if `inquiry` has found `payment` by a sequence whose payer is not the sender's. A bank that pays a credit
    /// onward may know its own payment by the id of that credit.
    fn check_sequence_payer(
        self,
        inquiry: &Inquiry,
        payment: &Transaction,
    ) -> Result<(), Mismatch> {
        let Some(sender) = inquiry.sender.filter(|_| inquiry.sequence.is_some()) else {
            return Ok(());
        };
        // A customer's payment without details does not show its bank. Only an incoming one is a candidate.
        let is_senders = self.find_side_member(payment, Side::Debtor).map_or(
            sender != self.member || inquiry.message_type != MessageType::StatusRequest,
            |member| member == sender,
        );
        is_senders.then_some(()).ok_or_else(|| {
            Mismatch::create_unproven(
                "the payer in this id is not shown to be an account of the sender; quote DbtrAgt and CdtrAgt in \
                 OrgnlTxRef as they were delivered",
            )
        })
    }

    /// Compares the agents that `inquiry` states for one side with `payment`. The directory may have changed since, so
    /// it confirms an id only for a payment that has signed none.
    fn compare_agent(
        self,
        inquiry: &Inquiry,
        payment: &Transaction,
        side: Side,
    ) -> Result<(), Mismatch> {
        let (reference, agents) = (&inquiry.reference, &inquiry.reference.agents);
        let (member, signed_id) = (
            self.find_side_member(payment, side),
            side.get_signed_agent(payment),
        );
        let document_ids = LazyCell::new(|| list_document_agents(payment, side));
        let is_own_id = |id: &RoutingId| match signed_id {
            Some(own) => own.overlaps_id(id) || document_ids.contains(id),
            None => self.iter_all_owners(id).any(|owner| Some(owner) == member),
        };
        let find_owner = |id| self.find_only_owner(id, reference);
        // The receiver of a status request is the other bank, unless it is this bank's gateway.
        let is_debtor = self.find_side_member(payment, Side::Debtor) == Some(self.member);
        let counterparty_ids = reference.counterparty.iter().filter(|id| {
            (side == Side::Creditor) == is_debtor && find_owner(id) != Some(self.member)
        });
        // A relay that is no member is a clearing system. A payment without details may show no member to compare.
        let relay_ids = (side
            .select_value(&agents.instructing, &agents.instructed)
            .iter())
        .chain(counterparty_ids)
        .filter(|_| side == Side::Creditor || member.is_some());
        let quoted_ids = side.get_quoted_ids(reference);
        let has_other_name = (reference.debtor_member.filter(|_| side == Side::Debtor))
            .is_some_and(|name| self.genesis.find_member(&name) != member);
        let names_other = has_other_name
            || quoted_ids.iter().chain(relay_ids).any(|id| {
                find_owner(id).is_some_and(|owner| Some(owner) != member) && !is_own_id(id)
            });
        if !names_other && (quoted_ids.is_empty() || quoted_ids.iter().any(is_own_id)) {
            return Ok(());
        }
        let role = side.get_name();
        match signed_id {
            Some(id)
                if names_other || quoted_ids.iter().all(|id| self.find_agent(id).is_none()) =>
            {
                Err(Mismatch::create_proven(format_args!(
                    "another {role} agent, {id}"
                )))
            }
            _ => Err(Mismatch::create_unproven(format_args!(
                "the transaction with these ids is not shown to have this {role} agent; quote {} as the payment had it",
                side.get_quotation_path()
            ))),
        }
    }

    /// Returns the member on one side of `payment`, if the payment shows it.
    pub(super) fn find_side_member(
        self,
        payment: &Transaction,
        side: Side,
    ) -> Option<ValidatorIndex> {
        let header = payment
            .get_payment_header()
            .filter(|_| side == Side::Debtor);
        let find_by_account = || {
            (self.genesis)
                .find_settling_member(side.get_account(Transfer::from_transaction(payment)?))
        };
        (header.map(|header| header.member))
            .or_else(find_by_account)
            .or_else(|| self.find_agent(side.get_signed_agent(payment)?))
    }

    /// Compares the `EndToEndId`, the `InstrId` and the customers' `accounts` that a message states with `payment`.
    pub(super) fn compare_details(
        self,
        ids: &TransferIds,
        accounts: &[(&str, String)],
        payment: &Transaction,
    ) -> Result<(), Mismatch> {
        let details = payment.get_details();
        let compare_text = |name: &str, stated: Option<&str>, own: Option<&str>| {
            let normalize_iban = |text: &str| text.replace(' ', "").to_uppercase();
            match (stated, own) {
                (None, _) => Ok(()),
                (Some(stated), Some(own))
                    if is_equivalent_text(stated.as_bytes(), own.as_bytes())
                        || name.ends_with("IBAN")
                            && normalize_iban(stated) == normalize_iban(own) =>
                {
                    Ok(())
                }
                (_, Some(_)) => Err(Mismatch::create_proven(format_args!("another {name}"))),
                _ if payment.has_unreadable_payload() => {
                    Err(Mismatch::create_unproven(format_args!(
                        "{name} cannot be compared, since this gateway cannot decrypt the payment with these ids"
                    )))
                }
                _ => Err(Mismatch::create_unproven(format_args!(
                    "the transaction with these ids has no {name}"
                ))),
            }
        };
        let compare_account = |(path, stated): &(&str, String)| {
            let side = Side::BOTH
                .into_iter()
                .find(|side| path.starts_with(side.get_account_path()));
            let Some(side) = side else {
                return compare_text(
                    path,
                    Some(stated),
                    details.and_then(|details| get_attribute(details, path)),
                );
            };
            // A file can name the settlement account itself.
            let transfer = Transfer::from_transaction(payment);
            let own = self.find_customer_account(payment, side);
            let is_ledger_account =
                transfer.is_some_and(|transfer| side.get_account(transfer).as_str() == stated);
            compare_text(
                path,
                Some(stated.as_str()).filter(|_| own.is_some() || !is_ledger_account),
                own,
            )
        };
        let end_to_end_id = details
            .map(|details| &*details.end_to_end_id)
            .filter(|id| !id.is_empty());
        let instruction_id = details.and_then(|details| {
            let claim = details.instruction_id.as_ref().map(|id| id.as_str());
            claim.or(get_attribute(details, INSTRUCTION_ID_ATTRIBUTE))
        });
        // The delivered `InstrId` may be a short form, or a part of the id of a sequence.
        let is_delivered = |stated: &str| {
            TransferIds::from_transaction(payment)
                .instruction_id
                .as_deref()
                == Some(stated)
        };
        let stated_id =
            (ids.get_text(IdField::InstructionId)).filter(|stated| !is_delivered(stated));
        let results = [
            compare_text("EndToEndId", ids.get_end_to_end_id(), end_to_end_id),
            compare_text("InstrId", stated_id, instruction_id),
        ];
        merge_results(
            results
                .into_iter()
                .chain(accounts.iter().map(compare_account)),
        )
    }
}

/// Lists the ids that the pacs.008 in `payment` has for one side, such as a routing number beside the signed BIC.
fn list_document_agents(payment: &Transaction, side: Side) -> Vec<RoutingId> {
    let document = Document::parse(MessageType::CreditTransfer, payment.get_document());
    let stated = document.and_then(|document| document.read_transfer());
    let agents = stated.map(|stated| stated.agents).unwrap_or_default();
    match side {
        Side::Debtor => [agents.debtor, agents.instructing].concat(),
        Side::Creditor => [agents.creditor, agents.instructed].concat(),
    }
}

/// Fails if `inquiry` has found a `Void`, and only the UETR of a payment shows whose follow-up it means.
fn check_void_uetr(inquiry: &Inquiry) -> Result<(), Mismatch> {
    let (reference, side) = (&inquiry.reference, get_sending_side(inquiry.namespace));
    let has_uetr =
        quotes_original_uetr(reference, inquiry.namespace) && reference.ids.uetr.is_some();
    match has_uetr && !side.is_quoted(reference) {
        true => Err(Mismatch::create_unproven(format_args!(
            "this id is that of a rejected message of this bank, which does not show the UETR; quote {}",
            side.get_quotation_path()
        ))),
        false => Ok(()),
    }
}

/// Fails if `inquiry` is about a follow-up of `payment`, and quotes a UETR that `payment` does not have.
fn compare_original_uetr(inquiry: &Inquiry, payment: &Transaction) -> Result<(), Mismatch> {
    let parse_uetr = |ids: &TransferIds| ids.parse_id(IdField::Uetr).ok().flatten();
    let is_different = quotes_original_uetr(&inquiry.reference, inquiry.namespace)
        && parse_uetr(&inquiry.reference.ids)
            .is_some_and(|uetr| Some(uetr) != parse_uetr(&TransferIds::from_transaction(payment)));
    match is_different {
        true => Err(Mismatch::create_unproven(
            "the transaction with this OrgnlTxId refers to a payment that does not have this UETR",
        )),
        false => Ok(()),
    }
}

/// Fails if `inquiry` has found `transaction` by a `TxId` that is only its `InstrId`, or the reverse. The
/// ledger has one namespace for both, but a bank may count them separately.
fn compare_id_field(inquiry: &Inquiry, transaction: &Transaction) -> Result<(), Mismatch> {
    let Some(details) = transaction
        .get_details()
        .filter(|_| transaction.is_version_6() && inquiry.namespace == IdNamespace::Payment)
    else {
        return Ok(());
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
        return Ok(());
    };
    let own_text = own_id
        .as_ref()
        .map(|id| id.as_str())
        .or(get_attribute(details, ID_ATTRIBUTES[field as usize]));
    (own_text == Some(stated.as_str()))
        .then_some(())
        .ok_or_else(|| Mismatch::create_proven("this id in another element"))
}

//! One row of a file: its payment, and what has become of it.

use vatrena_payment_file::{ReasonCode, Refusal, TransferStatus, quote_cell};
use vatrena_types::{
    AccountId, Day, Genesis, Height, Operation, Outcome, SettlementReceipt, format_amount,
};

use crate::{Decision, Payment, PaymentKind, Rejection, Status, Transfer, Withholding};

#[derive(Debug)]
pub struct PlannedRow {
    pub line: u64,
    pub payment: Payment,
    /// Why the row cannot be paid. Such a row is sent as a `Void`, if it has ids, a signer and no deferral.
    pub refusals: Vec<Refusal>,
    /// Whether the member that owns the row's ids is known.
    pub has_member: bool,
    /// The account whose key signs the row's transaction.
    pub signer: Option<AccountId>,
    pub status: RowStatus,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RowStatus {
    /// This run has not sent the row. Another run may have.
    NotSent,
    /// This run has sent the row, and has no verified answer.
    Unknown,
    Decided {
        status: Status,
        /// The block that executed the row's own payment or `Void`.
        height: Option<Height>,
        /// Whether another run sent that transaction.
        is_repeated: bool,
        /// Absent if the row has settled.
        reason: Option<Refusal>,
    },
}

impl RowStatus {
    /// Returns the word for the status in summaries and CSV reports.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::NotSent => "not_sent",
            Self::Unknown => "unknown",
            Self::Decided { status, .. } => match status {
                Status::Settled => "settled",
                Status::Reserved => "pending",
                Status::Withheld(_) => "withheld",
                Status::Rejected(Rejection::Duplicate) => "duplicate",
                Status::Rejected(_) => "rejected",
            },
        }
    }

    pub fn is_settled(&self) -> bool {
        matches!(
            self,
            Self::Decided {
                status: Status::Settled,
                ..
            }
        )
    }

    pub fn is_repeated(&self) -> bool {
        matches!(
            self,
            Self::Decided {
                is_repeated: true,
                ..
            }
        )
    }

    pub fn get_height(&self) -> Option<Height> {
        match self {
            Self::Decided { height, .. } => *height,
            _ => None,
        }
    }
}

impl PlannedRow {
    pub fn is_undecided(&self) -> bool {
        self.status == RowStatus::NotSent
    }

    /// Returns whether the row has ids or a sequence that a lookup can name.
    pub fn has_claims(&self) -> bool {
        self.has_member && self.payment.iter_claims().next().is_some()
    }

    /// Returns whether the row is undecided, and a payment or a `Void` can be signed for it.
    pub fn is_sendable(&self) -> bool {
        self.is_undecided()
            && self.signer.is_some()
            && (self.refusals.is_empty() || self.payment.has_ids())
            && !self.is_deferred()
    }

    /// Returns whether the row may only be looked up; see [`Refusal::is_deferral`].
    pub fn is_deferred(&self) -> bool {
        self.find_deferral().is_some()
    }

    pub fn find_deferral(&self) -> Option<&Refusal> {
        self.refusals.iter().find(|refusal| refusal.is_deferral())
    }

    /// Returns whether the row's payer is invalid, so that another account of its member must sign its `Void`.
    /// A row whose payer only lacks a key here is valid for the client that has the key.
    pub fn needs_other_signer(&self) -> bool {
        let lacks_key = self
            .refusals
            .iter()
            .any(|refusal| refusal.code == ReasonCode::TransactionForbidden);
        self.signer.is_none() && !lacks_key && self.has_claims()
    }

    /// Returns the reason of the row's `Void`, or `None` if the row is valid. The `Void` has no text, since
    /// every member reads it, and a refusal quotes the row's cells.
    pub fn get_void_reason(&self) -> Option<vatrena_types::ReasonCode> {
        let code = self.refusals.first()?.code.as_str().as_bytes();
        Some(
            vatrena_types::ReasonCode::from_bytes(code).expect("a reason code has four characters"),
        )
    }

    pub fn record_decision(&mut self, decision: &Decision, genesis: &Genesis) {
        let is_own = decision.status.is_own_outcome();
        let receipt = decision.receipt.as_ref();
        self.status = RowStatus::Decided {
            status: decision.status,
            height: receipt
                .filter(|_| is_own)
                .map(|receipt| receipt.proof.header.height),
            is_repeated: is_own && decision.is_repeated,
            reason: self.explain_decision(decision, genesis),
        };
    }

    /// The row's own refusals describe a `Void` better than its receipt.
    fn explain_decision(&self, decision: &Decision, genesis: &Genesis) -> Option<Refusal> {
        let reason = decision.get_reason(genesis)?;
        let is_voided = matches!(decision.status, Status::Rejected(Rejection::Voided(_)));
        Some(
            self.merge_refusals()
                .filter(|own| is_voided && own.code == reason.code)
                .unwrap_or(reason),
        )
    }

    fn merge_refusals(&self) -> Option<Refusal> {
        let messages = Vec::from_iter(self.refusals.iter().map(|refusal| &*refusal.message));
        Some(
            self.refusals
                .first()?
                .code
                .with_message(messages.join("; ")),
        )
    }

    /// Returns why the row is rejected or withheld, or why it could not be sent.
    pub fn get_reason(&self) -> Option<Refusal> {
        match &self.status {
            RowStatus::Decided { reason, .. } => reason.clone(),
            RowStatus::NotSent => self.merge_refusals(),
            RowStatus::Unknown => None,
        }
    }

    /// Returns the status for a pacs.002 report.
    pub fn get_iso_status(&self) -> TransferStatus {
        match (&self.status, self.get_reason()) {
            (status, _) if status.is_settled() && !self.payment.kind.moves_money() => {
                TransferStatus::Forwarded
            }
            (
                &RowStatus::Decided {
                    status: Status::Settled,
                    height,
                    is_repeated,
                    ..
                },
                _,
            ) => {
                let describe_height =
                    |height| format!("settled by an earlier run at height {height}, and not again");
                TransferStatus::Settled {
                    remark: height.filter(|_| is_repeated).map(describe_height),
                }
            }
            (
                RowStatus::Decided {
                    status: Status::Rejected(_),
                    ..
                },
                Some(reason),
            ) => TransferStatus::Rejected(reason),
            (_, reason) => TransferStatus::Pending(reason),
        }
    }
}

impl Decision {
    /// Returns why the payment is rejected or withheld.
    pub fn get_reason(&self, genesis: &Genesis) -> Option<Refusal> {
        let stated_reason = self
            .receipt
            .as_ref()
            .and_then(|receipt| receipt.proof.reason);
        Some(match self.status {
            Status::Settled | Status::Reserved => return None,
            Status::Rejected(Rejection::Ledger(outcome)) => stated_reason
                .map_or(get_reason_code(outcome), Into::into)
                .with_message(outcome),
            Status::Rejected(Rejection::Voided(vatrena_types::ReasonCode::CANCELLED)) => {
                ReasonCode::Narrative.with_message(Outcome::Expired)
            }
            Status::Rejected(Rejection::Voided(reason)) => {
                ReasonCode::from(reason).with_message(self.describe_cause(genesis))
            }
            Status::Rejected(Rejection::Duplicate) | Status::Withheld(_) => {
                ReasonCode::Duplication.with_message(self.describe_cause(genesis))
            }
        })
    }

    /// Returns the status for a pacs.002 report.
    pub fn get_iso_status(&self, genesis: &Genesis) -> TransferStatus {
        let payment = self
            .receipt
            .as_ref()
            .and_then(|receipt| PaymentKind::from_transaction(&receipt.transaction));
        match (self.status, self.get_reason(genesis)) {
            (Status::Settled, _) if payment.is_some_and(|(kind, _)| !kind.moves_money()) => {
                TransferStatus::Forwarded
            }
            (Status::Settled, _) => TransferStatus::Settled { remark: None },
            (Status::Rejected(_), Some(reason)) => TransferStatus::Rejected(reason),
            (_, reason) => TransferStatus::Pending(reason),
        }
    }

    /// Explains the status and its remedy to the sender.
    pub fn describe_cause(&self, genesis: &Genesis) -> String {
        const REMEDY: &str =
            "if this one is another payment, give it new ids, or a new batch id if it has none";
        let holder = self.receipt.as_ref().map_or_else(String::new, |receipt| {
            format!(": {}", describe_holder(receipt, genesis))
        });
        match self.status {
            Status::Settled => Outcome::Settled.to_string(),
            Status::Reserved => Outcome::Reserved.to_string(),
            Status::Rejected(Rejection::Ledger(outcome)) => outcome.to_string(),
            Status::Rejected(Rejection::Voided(_)) => {
                format!(
                    "its ids were rejected or cancelled before, so a correction needs new ones{holder}"
                )
            }
            Status::Rejected(Rejection::Duplicate) => {
                format!("already used by another payment, so this one needs new ids{holder}")
            }
            Status::Withheld(Withholding::SimilarPayment) => format!(
                "withheld: already used by a payment that may be this one, with another date, file, id or detail{holder}; {REMEDY}"
            ),
            Status::Withheld(Withholding::MissingHolder) => format!(
                "withheld: already used by a duplicate, or by a payment that is forgotten or that this client cannot read, \
                 which may be this one; see the payer's statement, and {REMEDY}"
            ),
            Status::Withheld(Withholding::LegacyClaim) => format!(
                "withheld: already used by a version before 0.6.0, which may have paid it under another id{holder}; {REMEDY}"
            ),
            Status::Withheld(Withholding::BeforeHorizon(horizon)) => format!(
                "withheld: its business date is before {horizon}, the first date that the network pays, and it may have been \
                 paid{holder}; if the payer's statement lacks it, send it with new ids and a date from {horizon} on \
                 (before that day, also pass --business-date {horizon})"
            ),
        }
    }
}

/// Returns a text such as `reference "P-1", settled on 2027-01-08: alice pays 1.00 EUR to bob`.
pub(crate) fn describe_holder(receipt: &SettlementReceipt, genesis: &Genesis) -> String {
    let (transaction, proof) = (&receipt.transaction, &receipt.proof);
    let claims = Vec::from_iter(transaction.get_claims().map(|claim| claim.to_string())).join(", ");
    let day = Day::from_timestamp_ms(proof.header.timestamp_ms);
    let mut text = match (transaction.get_body().operation, proof.outcome) {
        (Operation::Void { reason }, _) => {
            format!("{claims}, rejected ({}) on {day}", reason.as_str())
        }
        (Operation::ReserveId, _) | (_, Outcome::Reserved) => {
            format!("{claims}, reserved on {day}")
        }
        (_, Outcome::Settled) => format!("{claims}, settled on {day}"),
        (_, outcome) => format!("{claims}, rejected ({outcome}) on {day}"),
    };
    if let Some(Transfer {
        payer,
        payee,
        currency,
        amount,
    }) = Transfer::from_transaction(transaction)
        .filter(|_| transaction.get_body().get_movement().is_some())
    {
        let decimals = genesis
            .find_currency(currency)
            .map_or(0, |currency| currency.decimals);
        text += &format!(
            ": {payer} pays {} {currency} to {payee}",
            format_amount(amount, decimals)
        );
    }
    if !transaction.get_remittance().is_empty() {
        text += &format!(
            " for {}",
            quote_cell(&String::from_utf8_lossy(transaction.get_remittance()))
        );
    }
    text
}

fn get_reason_code(outcome: Outcome) -> ReasonCode {
    match outcome {
        Outcome::InsufficientFunds => ReasonCode::InsufficientFunds,
        Outcome::UnknownAccount | Outcome::ForeignAccount => ReasonCode::InvalidCreditorAccount,
        Outcome::CurrencyMismatch | Outcome::UnknownCurrency => ReasonCode::NotAllowedCurrency,
        Outcome::PayerFrozen
        | Outcome::PayeeFrozen
        | Outcome::PayerBlocked
        | Outcome::PayeeBlocked => ReasonCode::BlockedAccount,
        Outcome::AboveLimit => ReasonCode::NotAllowedAmount,
        Outcome::TooLate | Outcome::OriginalTooOld => ReasonCode::InvalidCutOffTime,
        Outcome::TimedOut => ReasonCode::CreditorTimeout,
        Outcome::UnknownOriginal | Outcome::NotRecalled => ReasonCode::NoOriginal,
        Outcome::AboveOriginal => ReasonCode::WrongAmount,
        Outcome::AlreadyReturned => ReasonCode::AlreadyReturned,
        Outcome::InvalidAmount => ReasonCode::InvalidAmount,
        Outcome::NotPermitted => ReasonCode::TransactionForbidden,
        Outcome::WrongDebtorAgent | Outcome::WrongCreditorAgent => {
            ReasonCode::IncorrectBankIdentifier
        }
        _ => ReasonCode::Narrative,
    }
}

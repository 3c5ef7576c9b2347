//! Selects the transaction that has the key of a message. Every other field of the message can only refuse it.

use vatrena_payment_file::{MessageType, ReasonCode, Refusal};
use vatrena_types::{Operation, SettlementReceipt, Transaction};

use super::reuse::derive_marker_claim;
use super::{Agent, Inquiry, Mismatch, Network};
use crate::status::find_void_reason;
use crate::{Decision, Status, Transfer};

/// What the lookup of a claim, or the lookups of an inquiry, have shown.
#[derive(Debug)]
pub enum Finding<T> {
    /// A transaction has the claim, or has all ids of the inquiry and agrees with all that it quotes.
    Found(T),
    /// The claim, or the first id of the inquiry, is proven to be unused.
    Absent,
    /// The bank may not read the claim. A denial has no proof, so it never makes a message final.
    Foreign,
    /// A transaction has an id of the inquiry, and is not shown to be the one that it means.
    Mismatch(Mismatch),
}

impl<T> Finding<T> {
    pub fn map_found<U>(self, convert: impl FnOnce(T) -> U) -> Finding<U> {
        match self {
            Self::Found(value) => Finding::Found(convert(value)),
            Self::Absent => Finding::Absent,
            Self::Foreign => Finding::Foreign,
            Self::Mismatch(mismatch) => Finding::Mismatch(mismatch),
        }
    }

    /// Returns why the payment in question is neither found nor ruled out.
    pub fn find_uncertainty(&self) -> Option<&Refusal> {
        match self {
            Self::Mismatch(mismatch) if !mismatch.is_proven => Some(&mismatch.refusal),
            _ => None,
        }
    }
}

/// The answer to the lookup of a claim.
#[derive(Debug)]
pub struct StoredPayment {
    pub receipt: SettlementReceipt,
    /// The present status of the transaction in `receipt`.
    pub decision: Decision,
}

impl StoredPayment {
    /// `decision` is that of [`Decision::from_lookup`]. If it gives a cancellation the outcome of its holder, the
    /// holder replaces `receipt`, so that a quotation is compared with the payment that has this outcome.
    pub fn from_lookup(receipt: SettlementReceipt, decision: Decision) -> Self {
        let has_holder_outcome = decision.status.is_own_outcome()
            && find_void_reason(&receipt) == Some(vatrena_types::ReasonCode::CANCELLED);
        let holder = decision.receipt.as_ref().filter(|_| has_holder_outcome);
        Self {
            receipt: holder.cloned().unwrap_or(receipt),
            decision,
        }
    }

    /// A duplicate that has settled under other ids stands for that payment.
    pub fn into_holder(self) -> SettlementReceipt {
        let is_settled = self.decision.status == Status::Settled;
        (self.decision.receipt.filter(|_| is_settled)).unwrap_or(self.receipt)
    }
}

impl Agent<'_> {
    /// Returns the transaction that has the key of `inquiry`, if it agrees with all that the message quotes.
    pub async fn select_payment<N: Network>(
        self,
        inquiry: &Inquiry,
        network: &mut N,
    ) -> Result<Finding<StoredPayment>, N::Error> {
        if let Some(missing_field) = &inquiry.missing_field {
            return Ok(Finding::Mismatch(Mismatch::create_unproven(missing_field)));
        }
        let payment = match self.find_transaction(inquiry, network).await? {
            Finding::Found(payment) => payment,
            finding => return Ok(finding),
        };
        let (transaction, header) = (&payment.receipt.transaction, payment.receipt.proof.header);
        let result = (self.check_horizon(inquiry, &payment))
            .and_then(|()| self.check_quotation(inquiry, transaction, header.timestamp_ms));
        Ok(match result {
            Err(mismatch) => Finding::Mismatch(mismatch),
            Ok(()) if self.is_id_reused(inquiry, &payment, network).await? => {
                Finding::Mismatch(Mismatch::create_unproven(
                    "this bank has sent several transactions with these ids; quote an OrgnlUETR that only one of them \
                     has, or resend the one in question for its status",
                ))
            }
            Ok(()) => Finding::Found(payment),
        })
    }

    /// A resending can add an id, so the first transaction with one id may lack the others.
    async fn find_transaction<N: Network>(
        self,
        inquiry: &Inquiry,
        network: &mut N,
    ) -> Result<Finding<StoredPayment>, N::Error> {
        let (claims, mut is_denied) = (
            inquiry.list_claims(inquiry.sender.unwrap_or_default()),
            false,
        );
        for (index, claim) in claims.into_iter().enumerate() {
            match network.look_up_claim(claim).await? {
                Finding::Absent if index == 0 => return Ok(Finding::Absent),
                Finding::Found(payment)
                    if self.is_candidate(inquiry, &payment.receipt.transaction) =>
                {
                    return Ok(Finding::Found(payment));
                }
                Finding::Foreign => is_denied = true,
                _ => {}
            }
        }
        Ok(match is_denied {
            true => Finding::Foreign,
            false => Finding::Mismatch(self.describe_foreign_ids().into()),
        })
    }

    /// Fails if only a later transaction keeps the ids of `payment` in use. The record of their reuse may have expired.
    fn check_horizon(self, inquiry: &Inquiry, payment: &StoredPayment) -> Result<(), Mismatch> {
        let first_day = self.genesis.find_first_remembered_day(self.now_ms);
        // A resending with a UETR may have a later date. A second payment with that date has left a record that lasts.
        let date = inquiry.reference.dates.iter().copied().min();
        if inquiry.has_uuid() && date >= first_day && payment.decision.status.is_own_outcome() {
            return Ok(());
        }
        let is_expired = |SettlementReceipt {
                              transaction, proof, ..
                          }: &SettlementReceipt| {
            transaction.is_version_6()
                && Some(transaction.compute_claim_date(proof.header.timestamp_ms)) < first_day
        };
        match [&payment.receipt]
            .into_iter()
            .chain(&payment.decision.receipt)
            .any(is_expired)
        {
            true => Err(Mismatch::from(ReasonCode::InvalidCutOffTime.with_message(
                format_args!(
                    "the first transaction with these ids is dated before {}; see the statement",
                    self.get_horizon()
                ),
            ))),
            false => Ok(()),
        }
    }

    /// Returns whether `inquiry` may mean a second transaction with the ids of `payment`. Only their sender knows
    /// that one, and a rejection holds for it too.
    async fn is_id_reused<N: Network>(
        self,
        inquiry: &Inquiry,
        payment: &StoredPayment,
        network: &mut N,
    ) -> Result<bool, N::Error> {
        if !self.asks_as_sender(inquiry, &payment.receipt.transaction)
            || matches!(payment.decision.status, Status::Rejected(_))
        {
            return Ok(false);
        }
        for claim in inquiry.list_claims(self.member) {
            let Some(marker) = derive_marker_claim(&claim) else {
                return Ok(false);
            };
            if let Finding::Absent = network.look_up_claim(marker).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether `transaction` has all ids of `inquiry`, and this bank may send that message about it.
    pub(super) fn is_candidate(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        let header = transaction.get_payment_header();
        let is_own = header.is_some_and(|header| header.member == self.member);
        inquiry.is_about(transaction)
            && match Transfer::from_transaction(transaction) {
                _ if inquiry.message_type == MessageType::StatusReport => {
                    transaction.is_instant_payment() && self.is_payee(transaction)
                }
                Some(transfer) => is_own || self.is_party(transfer),
                None => {
                    is_own
                        && matches!(
                            transaction.get_body().operation,
                            Operation::Void { .. } | Operation::ReserveId
                        )
                }
            }
    }

    /// Returns whether `inquiry` may come from the hub that has sent `transaction`.
    pub(super) fn asks_as_sender(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        matches!(
            inquiry.message_type,
            MessageType::StatusRequest | MessageType::Recall
        ) && (transaction.get_payment_header()).is_some_and(|header| header.member == self.member)
    }

    pub(super) fn describe_foreign_ids(self) -> Refusal {
        ReasonCode::Narrative.with_message(format_args!(
            "unknown: {} can read no payment of its own that has all of these ids, and that a message of this type can name",
            self.get_name()
        ))
    }
}

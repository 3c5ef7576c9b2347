//! Applies [`Payment::plan_renewal`]. Every sending that takes a status from a lookup passes through here.

use vatrena_payments::{Decision, Payment};
use vatrena_types::{AccountId, MessageSigner, ReasonCode, SettlementReceipt};

use crate::{SendError, Sender};

impl Sender {
    /// Keeps the ids of `payment` in use for a whole id window from today. Call it before reporting a status that
    /// was only looked up; `evidence` is the receipt of that status. `signer` is any customer of the payment's member.
    pub async fn renew_ids(
        &self,
        payment: &Payment,
        evidence: Option<&SettlementReceipt>,
        (signer, key): (AccountId, &impl MessageSigner),
    ) -> Result<(), SendError> {
        let Some(renewal) = self.plan_renewal(payment, evidence) else {
            return Ok(());
        };
        // A lookup resolves a cancellation to the outcome of the attempt with the same ids and date.
        let sign_void =
            |attempt| renewal.sign_void(signer, (ReasonCode::CANCELLED, ""), attempt, key);
        let result = Box::pin(self.submit_transaction(sign_void)).await;
        result
            .map(drop)
            .map_err(|error| SendError::Unrenewed(error.into()))
    }

    /// Returns `decision`, which a lookup of `payment` has yielded, once a sending may report it.
    pub(crate) async fn confirm_lookup(
        &self,
        payment: &Payment,
        decision: Decision,
        signer: (AccountId, &impl MessageSigner),
    ) -> Result<Decision, SendError> {
        if decision.proves_used_ids() {
            (self.renew_ids(payment, decision.receipt.as_ref(), signer)).await?;
        }
        Ok(decision)
    }

    /// Returns whether [`Self::confirm_lookup`] would send a transaction.
    pub(crate) fn needs_renewal(&self, payment: &Payment, decision: &Decision) -> bool {
        decision.proves_used_ids()
            && (self.plan_renewal(payment, decision.receipt.as_ref())).is_some()
    }

    fn plan_renewal(
        &self,
        payment: &Payment,
        evidence: Option<&SettlementReceipt>,
    ) -> Option<Box<Payment>> {
        let now_ms = self.client.get_ledger_time_ms();
        (payment.plan_renewal(evidence, self.get_genesis(), now_ms)).map(Box::new)
    }
}

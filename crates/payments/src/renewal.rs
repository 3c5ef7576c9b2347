//! The rule that a sending keeps its ids in use for a whole id window, also if it only looks the payment up.
//!
//! A payment that is sent again renews its ids by itself. One that cannot be sent, because it has become invalid or
//! its business date is not accepted, needs a `Void`. Otherwise its ids could end a day after it was reported as
//! settled, and a resending under a new date would pay again.

use vatrena_types::{Day, Genesis, SettlementReceipt};

use crate::{Decision, Payment, Status, Withholding};

impl Decision {
    /// Returns whether this result of a lookup shows that the payment's ids are used, so that a renewal ends no
    /// payment that could still execute.
    pub fn proves_used_ids(&self) -> bool {
        !self.is_predicted
            && !matches!(self.status, Status::Withheld(Withholding::BeforeHorizon(_)))
    }
}

impl Payment {
    /// Returns the payment whose cancellation must execute before a sender reports a status that it has looked up,
    /// or `None` if the ids already last a whole window from `now_ms`. `evidence` is the receipt of that status.
    pub fn plan_renewal(
        &self,
        evidence: Option<&SettlementReceipt>,
        genesis: &Genesis,
        now_ms: u64,
    ) -> Option<Self> {
        let (rules, today) = (genesis.get_rules(), Day::from_timestamp_ms(now_ms));
        let is_current = |receipt: &SettlementReceipt| {
            let (transaction, header) = (&receipt.transaction, &receipt.proof.header);
            let block_rules = genesis.find_epoch(header.height).get_rules();
            block_rules.compute_claim_date(transaction, header.timestamp_ms) >= today
                && (self.iter_claims()).all(|claim| transaction.has_claim(&claim))
        };
        if rules.id_window_days.is_none() || !self.has_ids() || evidence.is_some_and(is_current) {
            return None;
        }
        let mut renewal = self.clone();
        if rules
            .check_date(self.details.business_date, now_ms)
            .is_err()
        {
            renewal.details.business_date = Some(today.max(rules.compute_horizon(now_ms)));
        }
        Some(renewal)
    }
}

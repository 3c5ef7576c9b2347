//! Verified lookups of what has followed a payment: its resolution, its return, its recall and that one's refusal.

use tokio::time::timeout_at;
use vatrena_types::{Claim, FollowUp, Outcome, SettlementReceipt, Transaction};

use crate::{Client, ReadError, Settled, reads::Purpose, settlement_reads::Query};

impl Client {
    /// Returns the first follow-up of `kind` of `payment`, or `None` if there is none up to a height that
    /// [`Self::get_head_height`] would have returned. `payment` is the transaction in the payment's receipt.
    /// For a return, a recall or a refusal, `None` is a proof only while
    /// [`Genesis::remembers_follow_ups`](vatrena_types::Genesis::remembers_follow_ups).
    pub async fn get_follow_up(
        &self,
        payment: &Transaction,
        kind: FollowUp,
    ) -> Result<Option<SettlementReceipt>, ReadError> {
        if let Some(receipt) = self.look_up_follow_up(payment, kind, false).await? {
            return Ok(Some(receipt));
        }
        self.raise_to_current_height().await?;
        self.look_up_follow_up(payment, kind, false).await
    }

    /// Waits for the [resolution](SettlementReceipt::is_resolution) of `reserve`, which is the transaction in a
    /// receipt with the outcome `reserved`. After an error, the payment's state is unknown.
    pub async fn wait_for_resolution(
        &self,
        reserve: &Transaction,
    ) -> Result<SettlementReceipt, ReadError> {
        let poll_resolution = async {
            loop {
                if let Some(receipt) = self
                    .look_up_follow_up(reserve, FollowUp::Resolution, true)
                    .await?
                {
                    return Ok(receipt);
                }
            }
        };
        let result = timeout_at(self.compute_deadline(), poll_resolution).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Replaces the receipt of a reservation with that of its resolution, unless that is proven absent.
    pub(crate) async fn resolve_reservation(
        &self,
        mut settled: Settled,
    ) -> Result<Settled, ReadError> {
        if settled.receipt.proof.outcome == Outcome::Reserved
            && let Some(resolution) = self
                .get_follow_up(&settled.receipt.transaction, FollowUp::Resolution)
                .await?
        {
            settled.receipt = resolution;
        }
        Ok(settled)
    }

    async fn look_up_follow_up(
        &self,
        payment: &Transaction,
        kind: FollowUp,
        waits: bool,
    ) -> Result<Option<SettlementReceipt>, ReadError> {
        let query = Query {
            claim: &Claim::FollowUp {
                kind,
                transaction_id: payment.get_id(),
            },
            business_date: None,
            freshness: self.get_freshness(self.get_high_water_mark()),
            transaction: Some(payment),
            inbox: None,
            answers_transaction: false,
            waits,
        };
        let answer = self.run_query(&query, Purpose::Query).await?;
        Ok(answer
            .into_option()
            .flatten()
            .map(|settled| settled.receipt))
    }
}

//! Sends the rows of a file, many at a time.

use anyhow::{Result, anyhow};
use tokio::task::JoinSet;
use vatrena_client::SubmitError;
use vatrena_payments::{Decision, Payment, PlannedRow, RowStatus};
use vatrena_types::{AccountId, MessageSigner, ReasonCode};

use crate::{PreparedFile, SendError, Sender};

/// Well below the ledger's limit on an account's sequence ranges, since each payment in flight may leave a gap.
pub(crate) const MAX_PAYMENTS_IN_FLIGHT: usize = 8_192;
const MAX_PAYLOAD_BYTES_IN_FLIGHT: usize = 4 << 20;

impl Sender {
    /// Sends one transaction for each undecided row that can be signed, records its status in `file`, and
    /// calls `count_row`.
    ///
    /// After a row without a status no more are started, as each would wait for its own timeout, unless the cause
    /// is in that row. The error names the row. The call is cancel-safe: the rows in flight stay [`RowStatus::Unknown`].
    pub async fn send_rows(
        &self,
        file: &mut PreparedFile,
        mut count_row: impl FnMut(),
    ) -> Result<()> {
        let rows = &mut file.plan.rows;
        let sendable_rows = rows.iter().enumerate().filter(|(_, row)| row.is_sendable());
        let mut queue =
            Vec::from_iter(sendable_rows.filter_map(|(index, row)| Some((index, row.signer?))));
        // Ascending sequences keep each payer's used sequences in few ranges.
        queue.sort_by_key(|&(index, _)| rows[index].payment.sequence);
        let mut queue = queue.into_iter();
        let (mut tasks, mut bytes_in_flight, mut first_error) = (JoinSet::new(), 0, None);
        let mut first_refusal = None;
        loop {
            while first_error.is_none()
                && tasks.len() < MAX_PAYMENTS_IN_FLIGHT
                && bytes_in_flight < MAX_PAYLOAD_BYTES_IN_FLIGHT
                && let Some((index, signer)) = queue.next()
            {
                let row = &mut rows[index];
                row.status = RowStatus::Unknown;
                let payload_bytes = row.payment.measure_payload_bytes();
                bytes_in_flight += payload_bytes;
                let (sender, key) = (self.clone(), file.keys[&signer].clone());
                let (payment, void_reason) = (row.payment.clone(), row.get_void_reason());
                let result = async move {
                    sender
                        .send_or_void(&payment, void_reason, (signer, &key))
                        .await
                };
                tasks.spawn(async move { (index, payload_bytes, result.await) });
            }
            let Some(joined) = tasks.join_next().await else {
                return first_error.or(first_refusal).map_or(Ok(()), Err);
            };
            let (index, payload_bytes, result) = joined?;
            let row = &mut rows[index];
            bytes_in_flight -= payload_bytes;
            match result {
                Ok(decision) => row.record_decision(&decision, self.get_genesis()),
                Err(error) => {
                    if !error.may_be_sent() {
                        row.status = RowStatus::NotSent;
                    }
                    let first = match error {
                        SendError::UsedUuid | SendError::Submit(SubmitError::QuotaExceeded(_)) => {
                            &mut first_refusal
                        }
                        _ => &mut first_error,
                    };
                    first.get_or_insert_with(|| anyhow!("line {}: {error}", row.line));
                }
            }
            count_row();
        }
    }

    /// Sends the payment of a valid `row`, or the `Void` of an invalid one, and records its status. `key` is that of `signer`.
    /// A deferred row is only looked up.
    pub async fn send_row(
        &self,
        row: &mut PlannedRow,
        signer: AccountId,
        key: &impl MessageSigner,
    ) -> Result<Decision, SendError> {
        let decision = match row.find_deferral().cloned() {
            Some(deferral) => {
                Box::pin(self.look_up_deferred_payment(&row.payment, (signer, key), deferral))
                    .await?
            }
            None => {
                self.send_or_void(&row.payment, row.get_void_reason(), (signer, key))
                    .await?
            }
        };
        row.record_decision(&decision, self.get_genesis());
        Ok(decision)
    }

    async fn send_or_void(
        &self,
        payment: &Payment,
        void_reason: Option<ReasonCode>,
        (signer, key): (AccountId, &impl MessageSigner),
    ) -> Result<Decision, SendError> {
        let decision = match void_reason {
            None => self.encrypt_and_send(payment, key).await?,
            Some(reason) => self.send_void(payment, reason, (signer, key)).await?,
        };
        if let Some(marker) = payment.create_reuse_marker(&decision, self.compute_first_date()) {
            self.send_void(&marker, ReasonCode::NARRATIVE, (signer, key))
                .await?;
        }
        Ok(decision)
    }

    async fn send_void(
        &self,
        payment: &Payment,
        reason: ReasonCode,
        (signer, key): (AccountId, &impl MessageSigner),
    ) -> Result<Decision, SendError> {
        let sign_void = |attempt| payment.sign_void(signer, (reason, ""), attempt, key);
        Box::pin(self.send_transaction(payment, (signer, key), std::future::ready(Ok(sign_void))))
            .await
    }
}

//! `POST /v1/messages`: sends the transactions of one message, and reports their statuses.

use std::time::Duration;

use encoding_rs::Encoding;
use futures_util::future::join_all;
use tokio::sync::SemaphorePermit;
use tokio::task::block_in_place;
use vatrena_payment_file::{
    Action, MessageHeader, MessageType, PaymentSummary, ReadOptions, ReasonCode, ReferringMessage,
    Request, TransferStatus, format_status_report,
};
use vatrena_payments::{
    Agent, FileOptions, Finding, Inquiry, Network, Payment, Plan, PlannedAnswer, PlannedRow,
    Report, StoredPayment, Stream,
};
use vatrena_sender::{Answer, SendError};
use vatrena_types::{AccountId, Claim, MessageSigner, SettlementReceipt};

use crate::Gateway;
use crate::accounts::{AccountSnapshot, MAX_DIRECTORY_AGE, Signer};
use crate::admission::OriginalPermit;
use crate::audit_log::AuditLine;
use crate::error::HttpError;
use crate::hubs::Hub;

/// Parsing a larger body would delay the other tasks of its thread.
const MAX_INLINE_BODY_BYTES: usize = 32 << 10;

/// A request whose agents and accounts are resolved by one snapshot.
enum RequestPlan {
    Transfers(Plan),
    References(ReferringMessage, Vec<PlannedInquiry>),
}

struct PlannedInquiry {
    inquiry: Inquiry,
    /// Set if `inquiry` answers a payment in [`Gateway::open_payments`].
    answer: Option<PlannedAnswer>,
}

/// One request, with the state that it started from.
#[derive(Clone, Copy)]
struct Submission<'a> {
    gateway: &'a Gateway,
    snapshot: &'a AccountSnapshot,
    agent: Agent<'a>,
}

impl Gateway {
    /// Returns the pacs.002 for the message in `body`. `body_permit` accounts for its memory.
    pub(crate) async fn submit_message(
        &self,
        (body, body_permit): (Vec<u8>, SemaphorePermit<'_>),
        encoding: Option<&'static Encoding>,
        (hub, audit_line): (&Hub, &mut AuditLine),
    ) -> Result<String, HttpError> {
        let mut snapshot = self.get_snapshot()?;
        let request = self.parse_request(&body, encoding)?;
        audit_line.record_request(&request);
        let message_type = request.get_message_type();
        hub.check_sending(message_type)?;
        (self.check_decryption_key()).map_err(HttpError::create_unavailable)?;
        let transaction_count = match &request {
            Request::Transfers(file) => file.rows.len(),
            Request::References(message) => message.references.len(),
        };
        self.admit_instant_payments(&request)?;
        let _permit =
            self.resources
                .admission
                .admit_message(message_type, transaction_count, body.len())?;
        drop(body_permit);
        let submission = self.create_submission(&snapshot);
        let plan = match submission.plan_request(request) {
            Ok(plan) if !submission.needs_current_snapshot(&plan) => plan,
            _ => {
                snapshot = self.read_current_snapshot().await?;
                let request = self.parse_request(&body, encoding)?;
                self.create_submission(&snapshot).plan_request(request)?
            }
        };
        drop(body);
        let submission = self.create_submission(&snapshot);
        let (message, reports) = match plan {
            RequestPlan::Transfers(plan) => submission.send_transfers(plan).await?,
            RequestPlan::References(message, inquiries) => {
                submission.send_references(message, inquiries).await?
            }
        };
        audit_line.record_statuses(&reports);
        for (_, status) in &reports {
            self.resources
                .metrics
                .count_transaction(message_type, status);
        }
        let header = MessageHeader {
            id: format!("{:032x}", rand::random::<u128>()),
            created_at_ms: self.bank.client.get_ledger_time_ms(),
        };
        let message = message
            .as_ref()
            .map(|(id, definition)| (id.as_str(), definition.as_str()));
        Ok(format_status_report(&header, message, &reports))
    }

    fn admit_instant_payments(&self, request: &Request) -> Result<(), HttpError> {
        if let Request::Transfers(file) = request
            && let transfers = file.rows.iter().flat_map(|row| &row.transfer)
            && let count @ 1.. = transfers
                .filter(|transfer| transfer.instant.is_some())
                .count()
            && let Some(feed_end) = self.recent_messages.get_end(Stream::Instant)
        {
            let timeout_ms = self.get_genesis().get_rules().get_instant_timeout_ms();
            let heights = (self.sender.get_settled_height(), feed_end);
            (self.resources.admission).admit_instant_payments(
                count,
                Duration::from_millis(timeout_ms),
                heights,
            )?;
        }
        Ok(())
    }

    fn parse_request(
        &self,
        body: &[u8],
        encoding: Option<&'static Encoding>,
    ) -> Result<Request, HttpError> {
        let options = ReadOptions {
            encoding,
            today: self.sender.compute_last_due_date(),
            id_fields: self.bank.id_fields.clone(),
            settles_between_agents: true,
            time_zone: Some(self.bank.time_zone.clone()),
            local_time_reference_ms: (self.bank.is_time_zone_configured)
                .then(|| self.bank.client.get_ledger_time_ms()),
            ..ReadOptions::default()
        };
        let parse_body = || Request::parse(body.to_vec(), &options);
        let request = match body.len() {
            ..=MAX_INLINE_BODY_BYTES => parse_body(),
            _ => block_in_place(parse_body),
        };
        request.map_err(HttpError::create_invalid)
    }

    fn create_submission<'a>(&'a self, snapshot: &'a AccountSnapshot) -> Submission<'a> {
        Submission {
            gateway: self,
            snapshot,
            agent: self.create_agent(snapshot),
        }
    }
}

/// The id and the definition of the message that a report is about, and the statuses of its transactions.
type MessageReport = (Option<(String, String)>, Vec<Report>);

impl Submission<'_> {
    fn plan_request(self, request: Request) -> Result<RequestPlan, HttpError> {
        let plan = match request {
            Request::Transfers(file) => {
                let options = FileOptions {
                    is_unpaid_before_upgrade: self.gateway.resources.config.unpaid_before_upgrade,
                    ..FileOptions::default()
                };
                let accounts = (&self.snapshot.payers, self.snapshot.get_void_signer()?);
                (self.agent.plan_transfers(file, accounts, options)).map(RequestPlan::Transfers)
            }
            Request::References(mut message) => {
                let references = std::mem::take(&mut message.references);
                (self
                    .agent
                    .create_inquiries(message.message_type, references))
                .map(|inquiries| {
                    let inquiries = inquiries.into_iter().map(|inquiry| PlannedInquiry {
                        answer: self.plan_open_answer(&inquiry),
                        inquiry,
                    });
                    RequestPlan::References(message, inquiries.collect())
                })
            }
        };
        plan.map_err(HttpError::create_invalid)
    }

    /// The snapshot may lack an agent, an account or a currency that the hub already knows. So only valid payments,
    /// which the ledger checks again, and answers to known reservations go without a read. Before protocol
    /// version 4, an answer that names its sender by a routing id needs one, since that id may have moved.
    fn needs_current_snapshot(self, plan: &RequestPlan) -> bool {
        match plan {
            RequestPlan::Transfers(plan) => {
                plan.has_invalid_rows() || self.snapshot.read_at.elapsed() > MAX_DIRECTORY_AGE
            }
            RequestPlan::References(message, inquiries) => {
                message.message_type != MessageType::StatusReport
                    || (inquiries.iter()).any(|planned| {
                        planned.answer.is_none()
                            || !self.snapshot.has_permanent_ids
                                && planned.inquiry.depends_on_directory()
                    })
            }
        }
    }

    fn plan_open_answer(self, inquiry: &Inquiry) -> Option<PlannedAnswer> {
        let (transaction, timestamp_ms) = self.gateway.open_payments.find_payment(
            inquiry.get_reservation_key()?,
            self.gateway.bank.client.get_group().get_keyring(),
        )?;
        (self.agent).plan_open_answer(inquiry, (&transaction, timestamp_ms))
    }

    async fn send_transfers(self, mut plan: Plan) -> Result<MessageReport, HttpError> {
        self.gateway.sender.check_deferred_rows(&mut plan).await?;
        let message = plan.messages.remove(0);
        let results = join_all(plan.rows.iter_mut().map(|row| self.send_row(row))).await;
        let summaries = message.transfers.into_iter().map(|ids| PaymentSummary {
            ids,
            ..PaymentSummary::default()
        });
        Ok((
            Some((message.id, message.name)),
            merge_results(summaries.zip(results))?,
        ))
    }

    async fn send_row(self, row: &mut PlannedRow) -> Result<TransferStatus, HttpError> {
        let signer = row
            .signer
            .or(row.payment.transfer.map(|transfer| transfer.payer));
        let signer = signer.ok_or_else(|| {
            HttpError::create_unavailable("the key of the settlement account is missing")
        })?;
        let (sender, key) = (&self.gateway.sender, self.snapshot.get_key(signer)?);
        if let Err(error) = sender.send_row(row, signer, key).await {
            let key = Box::pin(self.find_next_key(signer, error)).await?;
            Box::pin(sender.send_row(row, signer, &key)).await?;
        }
        Ok(row.get_iso_status())
    }

    /// Returns the key of `account` if a rotation since the snapshot may have caused `error`, and otherwise that error.
    /// Sending again is safe, as for a hub.
    async fn find_next_key(
        self,
        account: AccountId,
        error: SendError,
    ) -> Result<Signer, HttpError> {
        if error.may_have_wrong_key()
            && let Ok(snapshot) = self.gateway.read_current_snapshot().await
            && let key = snapshot.get_key(account)?
            && key.get_public_key() != self.snapshot.get_key(account)?.get_public_key()
        {
            return Ok(key.clone());
        }
        Err(error.into())
    }

    async fn send_references(
        self,
        message: ReferringMessage,
        mut inquiries: Vec<PlannedInquiry>,
    ) -> Result<MessageReport, HttpError> {
        let message_type = message.message_type;
        let results = join_all(Vec::from_iter(
            inquiries
                .iter_mut()
                .map(|planned| self.send_inquiry(planned)),
        ))
        .await;
        // The statuses for an answer and for a status request are those of the original payments.
        let is_own_status = !matches!(
            message_type,
            MessageType::StatusReport | MessageType::StatusRequest
        );
        Ok((
            is_own_status.then_some((message.id, message.definition)),
            merge_results(results)?,
        ))
    }

    async fn send_inquiry(
        self,
        planned: &mut PlannedInquiry,
    ) -> (PaymentSummary, Result<TransferStatus, HttpError>) {
        let (inquiry, answer) = (&planned.inquiry, planned.answer.take());
        let process_inquiry = async {
            let original_permit = match inquiry.reference.action {
                Action::FollowUp(_) => {
                    Some(Box::pin(self.gateway.resources.admission.reserve_original()).await?)
                }
                _ => None,
            };
            let mut exchange = Exchange {
                submission: self,
                original_permit,
            };
            (self.agent.process_inquiry(inquiry, answer, &mut exchange)).await
        };
        match process_inquiry.await {
            Ok((summary, status)) => (summary, Ok(status)),
            Err(error) => (inquiry.summarize_reference(), Err(error)),
        }
    }
}

/// The network, for one transaction of a request.
struct Exchange<'a> {
    submission: Submission<'a>,
    /// Accounts for the original of a follow-up.
    original_permit: Option<OriginalPermit<'a>>,
}

impl Network for Exchange<'_> {
    type Error = HttpError;

    async fn look_up_claim(&mut self, claim: Claim) -> Result<Finding<StoredPayment>, HttpError> {
        let sender = &self.submission.gateway.sender;
        match sender.look_up_current_claim(claim).await {
            Ok(None) => Ok(Finding::Absent),
            Ok(Some(settled)) => {
                let decision = sender.decide_stored_transaction(&settled);
                Ok(Finding::Found(StoredPayment::from_lookup(
                    settled.receipt,
                    decision,
                )))
            }
            Err(error) if error.is_outside_scope() => Ok(Finding::Foreign),
            Err(error) => Err(error.into()),
        }
    }

    async fn send_answer(&mut self, planned: &PlannedAnswer) -> Result<bool, HttpError> {
        let Submission {
            gateway, snapshot, ..
        } = self.submission;
        let answer = Answer {
            member: gateway.member,
            payee: planned.payee,
            payment: planned.payment,
            rejection: planned.rejection,
        };
        let key = snapshot.get_key(answer.payee)?;
        match gateway.sender.send_answer(answer, key).await {
            Ok(is_answered) => Ok(is_answered),
            Err(error) => {
                let key = Box::pin(self.submission.find_next_key(answer.payee, error)).await?;
                Ok(Box::pin(gateway.sender.send_answer(answer, &key)).await?)
            }
        }
    }

    async fn send_follow_up(&mut self, row: &mut PlannedRow) -> Result<(), HttpError> {
        // As for an answer, the plaintext is not kept while the transaction settles.
        let mut original_bytes = 0;
        if let Some(original) = &mut row.payment.details.original {
            original.transaction = original.transaction.copy_undecoded();
            original_bytes = original.transaction.get_bytes().len();
        }
        if let Some(permit) = &mut self.original_permit {
            permit.shrink_to_size(original_bytes);
        }
        self.submission.send_row(row).await.map(drop)
    }

    async fn renew_ids(
        &mut self,
        payment: &Payment,
        receipt: &SettlementReceipt,
    ) -> Result<(), HttpError> {
        let (sender, signer) = (&self.submission.gateway.sender, self.get_void_signer()?);
        let signer = (signer, self.submission.snapshot.get_key(signer)?);
        if let Err(error) = sender.renew_ids(payment, Some(receipt), signer).await {
            let key = self.submission.find_next_key(signer.0, error).await?;
            (sender.renew_ids(payment, Some(receipt), (signer.0, &key))).await?;
        }
        Ok(())
    }

    fn get_void_signer(&self) -> Result<AccountId, HttpError> {
        self.submission.snapshot.get_void_signer()
    }
}

/// Fails if a resending can decide more, or if no transaction has a status.
fn merge_results(
    results: impl IntoIterator<Item = (PaymentSummary, Result<TransferStatus, HttpError>)>,
) -> Result<Vec<Report>, HttpError> {
    let convert_pending = |error: HttpError| match error.is_pending {
        true => Ok(TransferStatus::Pending(Some(
            ReasonCode::Narrative.with_message(error.message),
        ))),
        false => Err(error),
    };
    let results = Vec::from_iter(
        (results.into_iter()).map(|(summary, result)| (summary, result.or_else(convert_pending))),
    );
    let is_transient = results
        .iter()
        .any(|(_, result)| result.as_ref().is_err_and(HttpError::is_transient));
    let has_status = results.iter().any(|(_, result)| result.is_ok());
    let convert_result = |(summary, result): (_, Result<_, HttpError>)| match result {
        Ok(status) => Ok((summary, status)),
        Err(error) if error.is_transient() || !is_transient && !has_status => Err(error),
        Err(error) => {
            let reason =
                ReasonCode::Narrative.with_message(format_args!("not sent: {}", error.message));
            Ok((summary, TransferStatus::Pending(Some(reason))))
        }
    };
    results.into_iter().map(convert_result).collect()
}

#[cfg(test)]
mod tests {
    use vatrena_sender::SendError;

    use super::*;

    #[test]
    fn used_uuid_that_version_2_refuses_is_pending_in_the_report() {
        let results = [
            Err(SendError::UsedUuid.into()),
            Ok(TransferStatus::Forwarded),
        ];
        let reports = merge_results(results.map(|result| (PaymentSummary::default(), result)));
        assert!(matches!(
            reports.unwrap()[..],
            [
                (_, TransferStatus::Pending(Some(_))),
                (_, TransferStatus::Forwarded)
            ]
        ));
    }
}

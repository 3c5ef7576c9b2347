//! `POST /v1/messages`: sends the transactions of one message, and reports their statuses.

use std::time::Duration;

use encoding_rs::Encoding;
use futures_util::future::{join_all, try_join_all};
use tokio::sync::SemaphorePermit;
use tokio::task::block_in_place;
use vatrena_payment_file::{
    Action, FollowUpFields, MessageHeader, MessageType, PaymentSummary, ReadOptions, ReasonCode,
    ReferringMessage, Request, TransferIds, TransferStatus, format_status_report,
};
use vatrena_payments::{
    Agent, Decision, FileOptions, Finding, Inquiry, Plan, PlannedRow, StoredPayment,
};
use vatrena_sender::Answer;
use vatrena_types::{self as types, Claim, Outcome, ReservationKey, Transaction};

use crate::Gateway;
use crate::accounts::{AccountSnapshot, MAX_DIRECTORY_AGE};
use crate::error::HttpError;

/// Parsing a larger body would delay the other tasks of its thread.
const MAX_INLINE_BODY_BYTES: usize = 32 << 10;

type Report = (PaymentSummary, TransferStatus);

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

/// It holds no plaintext, since the other bank chooses the size of that, and `buffer_mib` does not count it.
struct PlannedAnswer {
    answer: Answer,
    summary: PaymentSummary,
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
    ) -> Result<String, HttpError> {
        let mut snapshot = self.get_snapshot()?;
        let request = self.parse_request(&body, encoding)?;
        let (message_type, transaction_count) = match &request {
            Request::Transfers(file) => (MessageType::CreditTransfer, file.rows.len()),
            Request::References(message) => (message.message_type, message.references.len()),
        };
        self.admit_instant_payments(&request)?;
        let _permit = self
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
        for (_, status) in &reports {
            self.metrics.count_transaction(message_type, status);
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
            && let Some(feed_end) = self.recent_messages.get_end()
        {
            let timeout_ms = self.get_genesis().get_rules().get_instant_timeout_ms();
            let heights = (self.sender.get_settled_height(), feed_end);
            (self.admission).admit_instant_payments(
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
                    is_unpaid_before_upgrade: self.gateway.config.unpaid_before_upgrade,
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
    /// which the ledger checks again, and answers to known reservations go without a read. An answer that names its
    /// payment's bank only by a routing id needs one, since that id may have moved to a bank with an equal payment id.
    fn needs_current_snapshot(self, plan: &RequestPlan) -> bool {
        match plan {
            RequestPlan::Transfers(plan) => {
                plan.has_invalid_rows() || self.snapshot.read_at.elapsed() > MAX_DIRECTORY_AGE
            }
            RequestPlan::References(message, inquiries) => {
                message.message_type != MessageType::StatusReport
                    || (inquiries.iter()).any(|planned| {
                        planned.answer.is_none() || planned.inquiry.depends_on_directory()
                    })
            }
        }
    }

    fn plan_open_answer(self, inquiry: &Inquiry) -> Option<PlannedAnswer> {
        let rejection = match inquiry.reference.action {
            Action::Accept => None,
            Action::Reject(reason) => Some(reason),
            Action::RequestStatus | Action::FollowUp(_) => return None,
        };
        let (transaction, timestamp_ms) = self.gateway.open_payments.find_payment(
            inquiry.get_reservation_key()?,
            self.gateway.bank.client.get_group().get_keyring(),
        )?;
        (self.agent.is_answer_to(inquiry, &transaction, timestamp_ms))
            .then(|| self.plan_answer(inquiry, &transaction, rejection))
    }

    fn plan_answer(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
        rejection: Option<types::ReasonCode>,
    ) -> PlannedAnswer {
        let payee = transaction.get_body().operation.get_target();
        PlannedAnswer {
            answer: Answer {
                member: self.agent.member,
                payee: *payee.expect("a Reserve has a payee"),
                payment: ReservationKey::from_transaction(transaction)
                    .expect("a Reserve has an id"),
                rejection,
            },
            summary: self.agent.summarize_original(inquiry, transaction),
        }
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
        self.decide_row(row).await?;
        Ok(row.get_iso_status())
    }

    async fn decide_row(self, row: &mut PlannedRow) -> Result<Decision, HttpError> {
        let signer = row
            .signer
            .or(row.payment.transfer.map(|transfer| transfer.payer));
        let signer = signer.ok_or_else(|| {
            HttpError::create_unavailable("the key of the settlement account is missing")
        })?;
        let key = self.snapshot.get_key(signer)?;
        Ok(self.gateway.sender.send_row(row, signer, key).await?)
    }

    async fn send_references(
        self,
        message: ReferringMessage,
        mut inquiries: Vec<PlannedInquiry>,
    ) -> Result<MessageReport, HttpError> {
        let message_type = message.message_type;
        let check_agents = |inquiry| Box::pin(self.check_agents(message_type, inquiry));
        let unresolved = (inquiries.iter().map(|planned| &planned.inquiry))
            .filter(|inquiry| inquiry.agent_error.is_some());
        try_join_all(Vec::from_iter(unresolved.map(check_agents))).await?;
        let results = join_all(Vec::from_iter(
            inquiries
                .iter_mut()
                .map(|planned| self.send_inquiry(message_type, planned)),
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

    /// Fails if the directory does not resolve the agents of `inquiry`, and it is no resending.
    async fn check_agents(
        self,
        message_type: MessageType,
        inquiry: &Inquiry,
    ) -> Result<(), HttpError> {
        if let (Some(error), Action::FollowUp(fields)) =
            (&inquiry.agent_error, &inquiry.reference.action)
            && (self.find_resending(message_type, inquiry, fields).await?).is_none()
        {
            return Err(HttpError::create_invalid(anyhow::anyhow!("{error}")));
        }
        Ok(())
    }

    async fn find_resending(
        self,
        message_type: MessageType,
        inquiry: &Inquiry,
        fields: &FollowUpFields,
    ) -> Result<Option<PlannedRow>, HttpError> {
        let claim = self.agent.get_own_claim(message_type, fields);
        let Finding::Found(StoredPayment { receipt, .. }) = self.look_up_claim(claim).await? else {
            return Ok(None);
        };
        let row = (self.agent).recognize_resending(message_type, (inquiry, fields), &receipt);
        if let Some(row) = &row {
            let signer = self.snapshot.get_void_signer()?;
            let signer = (signer, self.snapshot.get_key(signer)?);
            (self
                .gateway
                .sender
                .renew_ids(&row.payment, Some(&receipt), signer))
            .await?;
        }
        Ok(row)
    }

    async fn send_inquiry(
        self,
        message_type: MessageType,
        planned: &mut PlannedInquiry,
    ) -> (PaymentSummary, Result<TransferStatus, HttpError>) {
        let (inquiry, answer) = (&planned.inquiry, &mut planned.answer);
        let result = match &inquiry.reference.action {
            Action::Accept => self.send_answer(inquiry, answer.take(), None).await,
            &Action::Reject(reason) => self.send_answer(inquiry, answer.take(), Some(reason)).await,
            Action::RequestStatus => Box::pin(self.report_status(inquiry)).await,
            Action::FollowUp(fields) => {
                let ids = TransferIds {
                    transaction_id: Some(fields.id.as_str().into()),
                    ..TransferIds::default()
                };
                let result = Box::pin(self.send_follow_up(message_type, inquiry, fields)).await;
                return (
                    PaymentSummary {
                        ids,
                        ..PaymentSummary::default()
                    },
                    result,
                );
            }
        };
        match result {
            Ok((summary, status)) => (summary, Ok(status)),
            Err(error) => (inquiry.summarize_reference(), Err(error)),
        }
    }

    async fn send_answer(
        self,
        inquiry: &Inquiry,
        open_answer: Option<PlannedAnswer>,
        rejection: Option<types::ReasonCode>,
    ) -> Result<Report, HttpError> {
        let PlannedAnswer { answer, summary } = match open_answer {
            Some(answer) => answer,
            None => match Box::pin(self.select_payment(inquiry)).await? {
                Finding::Found(StoredPayment { receipt, .. })
                    if receipt.proof.outcome == Outcome::Reserved =>
                {
                    self.plan_answer(inquiry, &receipt.transaction, rejection)
                }
                finding => return Ok(self.agent.report_finding(inquiry, finding)),
            },
        };
        match self
            .gateway
            .sender
            .send_answer(answer, self.snapshot.get_key(answer.payee)?)
            .await?
        {
            true => Ok((summary, Inquiry::get_answered_status(rejection))),
            false => Box::pin(self.report_status(inquiry)).await,
        }
    }

    async fn report_status(self, inquiry: &Inquiry) -> Result<Report, HttpError> {
        Ok(self
            .agent
            .report_finding(inquiry, self.select_payment(inquiry).await?))
    }

    async fn send_follow_up(
        self,
        message_type: MessageType,
        inquiry: &Inquiry,
        fields: &FollowUpFields,
    ) -> Result<TransferStatus, HttpError> {
        let mut permit = self.gateway.admission.reserve_original().await?;
        let original = self
            .select_payment(inquiry)
            .await?
            .map_found(StoredPayment::into_holder);
        let mut row = self.agent.plan_follow_up(
            message_type,
            (inquiry, fields),
            original,
            self.snapshot.get_void_signer()?,
        );
        // As for an answer, the plaintext is not kept while the transaction settles.
        let mut original_bytes = 0;
        if let Some(original) = &mut row.payment.details.original {
            original.transaction = original.transaction.copy_undecoded();
            original_bytes = original.transaction.get_bytes().len();
        }
        permit.shrink_to_size(original_bytes);
        let resent_row = match row.signer {
            Some(_) => {
                let decision = self.decide_row(&mut row).await?;
                let holder = (decision.receipt).filter(|_| !decision.status.is_own_outcome());
                holder.and_then(|holder| {
                    (self.agent).recognize_resending(message_type, (inquiry, fields), &holder)
                })
            }
            // Nothing is sent, but an earlier sending may have found the original.
            None => self.find_resending(message_type, inquiry, fields).await?,
        };
        Ok(resent_row.unwrap_or(row).get_iso_status())
    }

    async fn select_payment(self, inquiry: &Inquiry) -> Result<Finding<StoredPayment>, HttpError> {
        let look_up_claim = |claim| async move {
            // The snapshot of this request has raised the client's high-water mark to a current height.
            if self.agent.is_unselectable_claim(inquiry, &claim) {
                let client = &self.gateway.bank.client;
                match Box::pin(client.get_dated_settlement(claim.clone(), None)).await {
                    Ok(None) => return Ok(Finding::Absent),
                    Err(error) if error.is_outside_scope() => return Ok(Finding::Foreign),
                    result => drop(result?),
                }
            }
            self.look_up_claim(claim).await
        };
        self.agent.select_payment(inquiry, look_up_claim).await
    }

    async fn look_up_claim(self, claim: Claim) -> Result<Finding<StoredPayment>, HttpError> {
        let sender = &self.gateway.sender;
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

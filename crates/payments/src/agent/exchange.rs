//! The reads and the transactions that a message about a payment causes, in their order.

use vatrena_payment_file::{Action, FollowUpFields, PaymentSummary, TransferStatus};
use vatrena_types::{
    AccountId, Claim, Outcome, ReasonCode, ReservationKey, SettlementReceipt, Transaction,
};

use super::{Agent, Finding, Inquiry, StoredPayment};
use crate::{Payment, PlannedRow};

/// What a pacs.002 states about one transaction.
pub type Report = (PaymentSummary, TransferStatus);

/// The network, as one member reaches it. After an error, the outcome of a transaction is unknown.
pub trait Network {
    type Error;

    fn look_up_claim(
        &mut self,
        claim: Claim,
    ) -> impl Future<Output = Result<Finding<StoredPayment>, Self::Error>>;

    /// Returns whether `answer` has ended its reservation.
    fn send_answer(
        &mut self,
        answer: &PlannedAnswer,
    ) -> impl Future<Output = Result<bool, Self::Error>>;

    /// Sends `row`, which has a signer, and records its status in it.
    fn send_follow_up(
        &mut self,
        row: &mut PlannedRow,
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Keeps the ids of `payment`, whose status `receipt` has shown, in use for another id window.
    fn renew_ids(
        &mut self,
        payment: &Payment,
        receipt: &SettlementReceipt,
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Returns the account that claims the id of an invalid message.
    fn get_void_signer(&self) -> Result<AccountId, Self::Error>;
}

/// The answer to a reserved payment. It holds no plaintext, since the other bank chooses the size of that.
pub struct PlannedAnswer {
    pub payee: AccountId,
    pub payment: ReservationKey,
    /// `None` accepts the payment.
    pub rejection: Option<ReasonCode>,
    summary: PaymentSummary,
}

impl Agent<'_> {
    /// Carries out `inquiry`. `open_answer` is the result of [`Self::plan_open_answer`], which saves a lookup.
    pub async fn process_inquiry<N: Network>(
        self,
        inquiry: &Inquiry,
        open_answer: Option<PlannedAnswer>,
        network: &mut N,
    ) -> Result<Report, N::Error> {
        // The rare cases are boxed, so that the future of an answer stays small.
        match &inquiry.reference.action {
            Action::Accept | Action::Reject(_) => {
                self.process_answer(inquiry, open_answer, network).await
            }
            Action::RequestStatus => Box::pin(self.report_status(inquiry, network)).await,
            Action::FollowUp(fields) => {
                let row = Box::pin(self.process_follow_up(inquiry, fields, network)).await?;
                Ok((inquiry.summarize_reference(), row.get_iso_status()))
            }
        }
    }

    /// Returns the answer in `inquiry` if that selects `transaction`, which has [`Inquiry::get_reservation_key`] and
    /// was reserved at `timestamp_ms`.
    pub fn plan_open_answer(
        self,
        inquiry: &Inquiry,
        (transaction, timestamp_ms): (&Transaction, u64),
    ) -> Option<PlannedAnswer> {
        let is_selected = self.is_candidate(inquiry, transaction)
            && (self.check_quotation(inquiry, transaction, timestamp_ms)).is_ok();
        is_selected.then(|| self.plan_answer(inquiry, transaction))
    }

    fn plan_answer(self, inquiry: &Inquiry, transaction: &Transaction) -> PlannedAnswer {
        let payee = transaction.get_body().operation.get_target();
        PlannedAnswer {
            payee: *payee.expect("a Reserve has a payee"),
            payment: ReservationKey::from_transaction(transaction).expect("a Reserve has an id"),
            rejection: match inquiry.reference.action {
                Action::Reject(reason) => Some(reason),
                _ => None,
            },
            summary: self.summarize_original(inquiry, transaction),
        }
    }

    async fn process_answer<N: Network>(
        self,
        inquiry: &Inquiry,
        open_answer: Option<PlannedAnswer>,
        network: &mut N,
    ) -> Result<Report, N::Error> {
        let answer = match open_answer {
            Some(answer) => answer,
            None => match Box::pin(self.select_payment(inquiry, network)).await? {
                Finding::Found(StoredPayment { receipt, .. })
                    if receipt.proof.outcome == Outcome::Reserved =>
                {
                    self.plan_answer(inquiry, &receipt.transaction)
                }
                finding => return Ok(self.report_finding(inquiry, finding)),
            },
        };
        if !network.send_answer(&answer).await? {
            return Box::pin(self.report_status(inquiry, network)).await;
        }
        let status =
            (answer.rejection).map_or(TransferStatus::Settled { remark: None }, |reason| {
                let code = vatrena_payment_file::ReasonCode::from(reason);
                TransferStatus::Rejected(code.with_message(Outcome::Declined))
            });
        Ok((answer.summary, status))
    }

    async fn report_status<N: Network>(
        self,
        inquiry: &Inquiry,
        network: &mut N,
    ) -> Result<Report, N::Error> {
        Ok(self.report_finding(inquiry, self.select_payment(inquiry, network).await?))
    }

    /// The own id comes first, since the key of a resending may no longer select its payment.
    async fn process_follow_up<N: Network>(
        self,
        inquiry: &Inquiry,
        fields: &FollowUpFields,
        network: &mut N,
    ) -> Result<PlannedRow, N::Error> {
        let is_denied = match network
            .look_up_claim(self.get_own_claim(inquiry, fields))
            .await?
        {
            Finding::Found(earlier) => {
                let holder = earlier.into_holder();
                if let Some(row) = self.recognize_resending((inquiry, fields), &holder) {
                    network.renew_ids(&row.payment, &holder).await?;
                    return Ok(row);
                }
                false
            }
            finding => matches!(finding, Finding::Foreign),
        };
        let original = match is_denied {
            true => Finding::Foreign,
            false => self.select_payment(inquiry, network).await?,
        };
        let original = original.map_found(StoredPayment::into_holder);
        let mut row = self.plan_follow_up((inquiry, fields), original, network.get_void_signer()?);
        if row.signer.is_some() {
            network.send_follow_up(&mut row).await?;
        }
        Ok(row)
    }
}

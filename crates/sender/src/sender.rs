//! One payment, from its signature to its status.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::TryFutureExt;
use jiff::tz::TimeZone;
use tokio::sync::{Mutex, Semaphore};
use vatrena_client::{Client, EncryptionError, ReadError, Settled, SubmitError};
use vatrena_payment_file::Refusal;
use vatrena_payments::{
    Attempt, Decision, Payment, PaymentKind, Status, StatusContext, Withholding, legacy,
};
use vatrena_types::{
    AccountId, BusinessDateError, Claim, Day, Genesis, Height, MessageSigner, PublicKey,
    ReasonCode, Transaction, TransactionError,
};

use crate::instant::ResolutionWaiters;
use crate::window::SubmissionWindow;

/// The client's queue of reads is bounded, and refuses the excess.
pub(crate) const MAX_READS_IN_FLIGHT: usize = 128;
/// A token signs in at most this many sessions. Further signers wait here, where they block no thread.
const MAX_CONCURRENT_SIGNATURES: usize = 32;
/// A transaction stays valid for this long after its timeout, which allows for clock differences.
const EXPIRY_MARGIN: Duration = Duration::from_secs(60);

/// A call has ended without a status. An earlier attempt may have paid, so repeat it with the same payment.
#[derive(Debug, thiserror::Error)]
pub enum SendError {
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Encryption(#[from] EncryptionError),
    #[error("the amount is reserved, and the final status is unknown: {0}")]
    Unresolved(ReadError),
    #[error("{0}; nothing was sent")]
    Deferred(Refusal),
    #[error(
        "the business date {0} is before the horizon by this machine's clock, and no block has confirmed that in time"
    )]
    UnconfirmedHorizon(Day),
    #[error(
        "the horizon has passed the business date during the attempt, whose outcome is unknown: {0}"
    )]
    Unconfirmed(Box<Self>),
    #[error("not sent: an earlier transaction had no outcome within its timeout")]
    Stalled,
    #[error(
        "a version before 0.3.0 launched this network and recorded too few ids, so nothing shows whether it made this payment; \
         if the payer's statement lacks it, pass --unpaid-before-upgrade; nothing was sent"
    )]
    MaybeUnrecorded,
    #[error(
        "its UUID is already used in another encoding or field, so validators refuse it until protocol version 3 is active; \
         `vatrena lookup` shows the holder"
    )]
    UsedUuid,
    #[error("a node has answered with the receipt of another payment")]
    ForeignReceipt,
    #[error(
        "{key} is not the current key of {payer}, so this attempt had no effect; only that key or the scope read-own shows the outcome of an earlier one"
    )]
    WrongKey { key: PublicKey, payer: AccountId },
    #[error(
        "the deadline has passed, but another attempt may be valid, and its cancellation is not confirmed: {0}"
    )]
    Uncancelled(Box<Self>),
    #[error("the payment has an outcome, but the renewal of its ids is not confirmed: {0}")]
    Unrenewed(Box<Self>),
}

impl From<TransactionError> for SendError {
    fn from(error: TransactionError) -> Self {
        Self::Submit(error.into())
    }
}

impl SendError {
    /// Returns whether the validators may have refused or ignored a transaction because its key is not its payer's.
    pub fn may_have_wrong_key(&self) -> bool {
        match self {
            Self::Unconfirmed(error) | Self::Uncancelled(error) | Self::Unrenewed(error) => {
                error.may_have_wrong_key()
            }
            Self::WrongKey { .. }
            | Self::Submit(SubmitError::NoEffect { .. } | SubmitError::QuotaExceeded(_)) => true,
            _ => false,
        }
    }

    /// Returns whether a validator may have received a transaction of the failed call.
    pub fn may_be_sent(&self) -> bool {
        !matches!(
            self,
            Self::Submit(SubmitError::Invalid(_) | SubmitError::NotSent { .. })
                | Self::Read(_)
                | Self::Encryption(_)
                | Self::Stalled
                | Self::Deferred(_)
                | Self::MaybeUnrecorded
        )
    }
}

/// A function that signs one attempt.
pub(crate) trait SignAttempt:
    FnOnce(Attempt) -> Result<Transaction, TransactionError>
{
}

impl<F: FnOnce(Attempt) -> Result<Transaction, TransactionError>> SignAttempt for F {}

/// What a transaction waits for before it is signed.
struct SubmissionQueue {
    window: SubmissionWindow,
    signature_permits: Semaphore,
}

impl SubmissionQueue {
    fn new(client: &Client) -> Arc<Self> {
        Arc::new(Self {
            window: SubmissionWindow::new(client.get_timeout()),
            signature_permits: Semaphore::new(MAX_CONCURRENT_SIGNATURES),
        })
    }
}

/// Sends payments through one client. Clones are cheap, and share the limits on what is in flight.
#[derive(Clone)]
pub struct Sender {
    pub(crate) client: Client,
    payment_queue: Arc<SubmissionQueue>,
    /// An answer has a deadline, so it must not wait behind payments.
    answer_queue: Arc<SubmissionQueue>,
    /// Another bank prompts returns and refusals of recalls, so they must not delay payments.
    prompted_queue: Arc<SubmissionQueue>,
    pub(crate) lookup_permits: Arc<Semaphore>,
    /// A wait for a resolution lasts seconds, so it must not delay lookups.
    pub(crate) resolution_permits: Arc<Semaphore>,
    pub(crate) waiters: Arc<ResolutionWaiters>,
    pub(crate) waits_for_resolutions: bool,
    is_unpaid_before_upgrade: bool,
    pub(crate) time_zone: TimeZone,
    /// The horizon of a block at or below the client's high-water mark.
    pub(crate) confirmed_horizon: Arc<Mutex<Day>>,
    settled_height: Arc<AtomicU64>,
}

impl Sender {
    pub fn new(client: Client) -> Self {
        Self {
            payment_queue: SubmissionQueue::new(&client),
            answer_queue: SubmissionQueue::new(&client),
            prompted_queue: SubmissionQueue::new(&client),
            lookup_permits: Semaphore::new(MAX_READS_IN_FLIGHT).into(),
            resolution_permits: Semaphore::new(MAX_READS_IN_FLIGHT).into(),
            waiters: Arc::default(),
            client,
            waits_for_resolutions: true,
            is_unpaid_before_upgrade: false,
            time_zone: TimeZone::system(),
            confirmed_horizon: Mutex::new(Day::MIN).into(),
            settled_height: Arc::default(),
        }
    }

    /// Returns the highest block among the receipts of the transactions that have passed a submission window, or 0.
    pub fn get_settled_height(&self) -> Height {
        Height(self.settled_height.load(Relaxed))
    }

    /// States whether no release before 0.6.0 has made any single payment that the result is given. A network
    /// that release 0.1.0 launched requires that for a payment with ids.
    #[must_use]
    pub fn with_unpaid_before_upgrade(self, is_unpaid_before_upgrade: bool) -> Self {
        Self {
            is_unpaid_before_upgrade,
            ..self
        }
    }

    fn check_recorded(&self, payment: &Payment) -> Result<(), SendError> {
        let now_ms = self.client.get_ledger_time_ms();
        match !self.is_unpaid_before_upgrade
            && legacy::may_be_unrecorded(payment, self.get_genesis(), now_ms)
        {
            true => Err(SendError::MaybeUnrecorded),
            false => Ok(()),
        }
    }

    pub(crate) fn get_genesis(&self) -> &Genesis {
        self.client.get_group().get_genesis()
    }

    /// Returns the Unix time at which a transaction without a deadline expires, if it is signed now.
    pub fn compute_default_expiry_ms(&self) -> u64 {
        let validity_ms = (self.client.get_timeout() + EXPIRY_MARGIN).as_millis() as u64;
        self.client.get_ledger_time_ms().saturating_add(validity_ms)
    }

    pub(crate) fn create_attempt(&self, expires_at_ms: u64) -> Attempt {
        let chain_id = self.client.get_group().get_committee().get_chain_id();
        Attempt {
            chain_id,
            expires_at_ms,
            nonce: rand::random(),
        }
    }

    /// Sends one transaction for `payment`, signed with its payer's `key`, and returns its status. A payment
    /// that is dated before the horizon, or is not yet due, is looked up instead.
    pub async fn send_payment(
        &self,
        payment: &Payment,
        key: &impl MessageSigner,
    ) -> Result<Decision, SendError> {
        if let Some(deferral) = self.find_refusal(payment).await? {
            let signer = (get_payer(payment)?, key);
            return Box::pin(self.look_up_deferred_payment(payment, signer, deferral)).await;
        }
        self.check_recorded(payment)?;
        self.encrypt_and_send(payment, key).await
    }

    /// Returns why `payment` may only be looked up: it is not yet due, or the payee's bank could not quote its id.
    async fn find_refusal(&self, payment: &Payment) -> Result<Option<Refusal>, SendError> {
        match payment.check_round_trip(self.get_genesis()) {
            Ok(()) => self.find_deferral(payment.details.business_date).await,
            Err(refusal) => Ok(Some(refusal)),
        }
    }

    pub(crate) async fn encrypt_and_send(
        &self,
        payment: &Payment,
        key: &impl MessageSigner,
    ) -> Result<Decision, SendError> {
        let signer = (get_payer(payment)?, key);
        if self.is_before_horizon(payment) {
            return self.look_up_past_payment(payment, signer).await;
        }
        // A key can be rotated during the wait for the window.
        let create_signer = async {
            let encrypted = self.encrypt_payment(payment).await?;
            Ok(move |attempt| encrypted.sign_payment(attempt, key))
        };
        self.send_transaction(payment, signer, create_signer).await
    }

    /// Ends `payment`, which has ids, unless it has executed. Returns its status in either case.
    pub async fn cancel_payment(
        &self,
        payment: &Payment,
        key: &impl MessageSigner,
    ) -> Result<Decision, SendError> {
        let sign_void = |attempt| sign_cancellation(payment, attempt, key);
        self.send_transaction(payment, (get_payer(payment)?, key), ready(Ok(sign_void)))
            .await
    }

    /// Like [`Self::send_payment`], but the payment executes by the Unix time `deadline_ms` or is cancelled.
    pub async fn send_with_deadline(
        &self,
        payment: &Payment,
        key: &impl MessageSigner,
        deadline_ms: u64,
    ) -> Result<Decision, SendError> {
        let signer = (get_payer(payment)?, key);
        let deferral = self.find_refusal(payment).await?;
        if let Some(deferral) = deferral {
            // A cancellation moves nothing, and must also end an attempt from an earlier zone.
            if self.client.get_ledger_time_ms() < deadline_ms {
                return Box::pin(self.look_up_deferred_payment(payment, signer, deferral)).await;
            }
        } else if !self.is_before_horizon(payment) {
            self.check_recorded(payment)?;
            let encrypted = self.encrypt_payment(payment).await?;
            let transaction = encrypted.sign_payment(self.create_attempt(deadline_ms), key)?;
            let mut submission = self.client.submit(transaction.clone());
            match submission.wait_for_final_outcome().await.cloned() {
                Ok(mut settled) => {
                    // Under protocol version 2, a transaction that has expired renews no id.
                    if settled.is_other_transaction {
                        (self.renew_ids(payment, Some(&settled.receipt), signer)).await?;
                    }
                    self.wait_for_resolutions(payment, &mut settled, None)
                        .await?;
                    return self.decide_payment(payment, &settled, Some(&transaction));
                }
                Err(SubmitError::NoEffect { .. }) if submission.has_wrong_key() => {
                    let body = transaction.get_body();
                    return Err(SendError::WrongKey {
                        key: body.key,
                        payer: body.payer,
                    });
                }
                // The expiry ends only this signed copy, and other clients may have signed others.
                Err(SubmitError::NoEffect { .. } | SubmitError::Unknown { .. })
                    if self.client.get_ledger_time_ms() >= deadline_ms => {}
                Err(error) => return self.resolve_failure(payment, signer, error.into()).await,
            }
        }
        self.cancel_payment(payment, key)
            .await
            .map_err(|error| SendError::Uncancelled(error.into()))
    }

    /// Returns `error`, unless validators have refused `payment` because protocol version 2 would pay its UUID
    /// again. Then the holder can only prove a settlement, since a validator may still order the payment.
    async fn resolve_failure(
        &self,
        payment: &Payment,
        signer: (AccountId, &impl MessageSigner),
        error: SendError,
    ) -> Result<Decision, SendError> {
        let rules = self.get_genesis().get_rules();
        let claims = payment.list_encoding_claims(rules);
        let is_refusal = matches!(error, SendError::Submit(SubmitError::QuotaExceeded(_)));
        if !is_refusal || rules.has_version_3() || claims.is_empty() {
            return Err(error);
        }
        let lookup = async {
            self.client.get_head_height().await?;
            let claims = payment.iter_claims().chain(claims).collect();
            self.look_up_claims(payment, claims, Some(signer.1)).await
        };
        match Box::pin(lookup).await {
            Ok(Some(decision)) if decision.status == Status::Settled && !decision.is_predicted => {
                let result = self.confirm_lookup(payment, decision, signer).await;
                result.or(Err(SendError::UsedUuid))
            }
            Ok(Some(_)) => Err(SendError::UsedUuid),
            Ok(None) | Err(_) => Err(error),
        }
    }

    /// Returns the status that `payment` has or would get, and sends nothing. Returns `None` if it can still be
    /// paid. The payer's `key` authorizes the lookups of a credential that cannot read the payer's member.
    pub async fn look_up_payment(
        &self,
        payment: &Payment,
        key: Option<&impl MessageSigner>,
    ) -> Result<Option<Decision>, SendError> {
        self.client.get_head_height().await?;
        self.look_up_recent_payment(payment, key).await
    }

    /// Like [`Self::look_up_payment`], but may omit the blocks after the client's high-water mark.
    pub(crate) async fn look_up_recent_payment(
        &self,
        payment: &Payment,
        key: Option<&impl MessageSigner>,
    ) -> Result<Option<Decision>, SendError> {
        let mut claims = Vec::from_iter(payment.iter_claims());
        // The payer's key authorizes only the lookups of the payment's own claims.
        if self.get_genesis().get_rules().has_version_3()
            && (self.client.get_group()).can_read_member(payment.details.member)
        {
            claims.extend(payment.list_nonstandard_uuid_claims());
        }
        self.look_up_claims(payment, claims, key).await
    }

    /// Returns the status of `payment` by the receipts of `claims`.
    async fn look_up_claims(
        &self,
        payment: &Payment,
        claims: Vec<Claim>,
        key: Option<&impl MessageSigner>,
    ) -> Result<Option<Decision>, SendError> {
        let is_before_horizon = self.is_before_horizon(payment);
        let date = payment.details.business_date.filter(|_| is_before_horizon);
        if let Some(date) = date {
            Box::pin(self.confirm_horizon(date)).await?;
        }
        let _permit = self.lookup_permits.acquire().await;
        let key = key.filter(|_| {
            !self
                .client
                .get_group()
                .can_read_member(payment.details.member)
        });
        // It has expired, so it can have no effect.
        let key_proof =
            key.and_then(|key| sign_cancellation(payment, self.create_attempt(0), key).ok());
        let mut receipts = Vec::new();
        for claim in claims {
            let Some(mut settled) = self.look_up_claim(claim, date, key_proof.as_ref()).await?
            else {
                continue;
            };
            self.look_up_resolutions(&mut settled).await?;
            self.recognize_payloads(payment, &settled, None);
            if !is_before_horizon && let Ok(decision) = self.decide_payment(payment, &settled, None)
            {
                return Ok(Some(decision));
            }
            receipts.extend(settled.holders.into_iter().chain([settled.receipt]));
        }
        let horizon = self
            .get_genesis()
            .get_rules()
            .compute_horizon(self.client.get_ledger_time_ms());
        let context = self.create_context(horizon);
        Ok(match is_before_horizon {
            true => Some(payment.compute_past_status(&receipts, context)),
            false => payment.predict_status(&receipts, context),
        })
    }

    pub(crate) async fn look_up_claim(
        &self,
        claim: Claim,
        date: Option<Day>,
        key_proof: Option<&Transaction>,
    ) -> Result<Option<Settled>, ReadError> {
        // The futures of reads are large, and would be a part of every payment's.
        match key_proof {
            Some(proof) => Box::pin(self.client.get_settlement_as_payer(claim, date, proof)).await,
            None => Box::pin(self.client.get_dated_settlement(claim, date)).await,
        }
    }

    /// Sends what the result of `create_signer` signs, and returns the status of `payment`.
    pub(crate) async fn send_transaction(
        &self,
        payment: &Payment,
        signer: (AccountId, &impl MessageSigner),
        create_signer: impl Future<Output = Result<impl SignAttempt, SendError>>,
    ) -> Result<Decision, SendError> {
        if !self.is_before_horizon(payment) {
            let mut waiter = None;
            let waiter_slot = &mut waiter;
            let create_signer = create_signer.map_ok(|sign_transaction| {
                move |attempt| {
                    sign_transaction(attempt).inspect(|transaction| {
                        *waiter_slot = self.waiters.create_waiter(transaction);
                    })
                }
            });
            let queue = match payment.kind {
                PaymentKind::Return(_) | PaymentKind::RecallRefusal(_) => &self.prompted_queue,
                _ => &self.payment_queue,
            };
            match (self.submit_through_queue(queue, create_signer)).await {
                Ok((transaction, mut settled)) => {
                    self.wait_for_resolutions(payment, &mut settled, waiter)
                        .await?;
                    return self.decide_payment(payment, &settled, Some(&transaction));
                }
                // The day has ended, or the client has learned of a change.
                Err(error) if error.may_be_sent() && self.is_before_horizon(payment) => {
                    let result = Box::pin(self.look_up_past_payment(payment, signer)).await;
                    return result.map_err(|error| SendError::Unconfirmed(error.into()));
                }
                Err(_) if self.is_before_horizon(payment) => {}
                Err(error) => return Box::pin(self.resolve_failure(payment, signer, error)).await,
            }
        }
        self.look_up_past_payment(payment, signer).await
    }

    async fn look_up_past_payment(
        &self,
        payment: &Payment,
        signer: (AccountId, &impl MessageSigner),
    ) -> Result<Decision, SendError> {
        if let Some(date) = payment.details.business_date {
            Box::pin(self.confirm_horizon(date)).await?;
        }
        let decision = match self.look_up_recent_payment(payment, Some(signer.1)).await {
            Err(SendError::Read(error)) if error.is_outside_scope() => None,
            result => result?,
        };
        match decision {
            Some(decision) => self.confirm_lookup(payment, decision, signer).await,
            None => Ok(create_unreadable_decision()),
        }
    }

    pub(crate) fn submit_transaction(
        &self,
        sign_transaction: impl SignAttempt,
    ) -> impl Future<Output = Result<(Transaction, Settled), SendError>> {
        self.submit_through_queue(&self.payment_queue, ready(Ok(sign_transaction)))
    }

    pub(crate) fn submit_answer(
        &self,
        sign_transaction: impl SignAttempt,
    ) -> impl Future<Output = Result<(Transaction, Settled), SendError>> {
        self.submit_through_queue(&self.answer_queue, ready(Ok(sign_transaction)))
    }

    /// Encrypts and signs once the window has room, so that the wait for it uses none of the transaction's validity.
    async fn submit_through_queue(
        &self,
        queue: &SubmissionQueue,
        create_signer: impl Future<Output = Result<impl SignAttempt, SendError>>,
    ) -> Result<(Transaction, Settled), SendError> {
        let permit = queue
            .window
            .acquire_permit()
            .await
            .ok_or(SendError::Stalled)?;
        let sign_transaction = create_signer.await?;
        let signature_permit = queue.signature_permits.acquire().await;
        let transaction = sign_transaction(self.create_attempt(self.compute_default_expiry_ms()))?;
        drop(signature_permit);
        let result = self
            .client
            .submit(transaction.clone())
            .wait_for_settlement()
            .await
            .cloned();
        permit.record_completion(result.is_ok());
        if let Ok(settled) = &result {
            self.settled_height.fetch_max(settled.get_height(), Relaxed);
            self.client
                .confirm_epoch(settled.receipt.proof.header.timestamp_ms);
        }
        Ok((transaction, result?))
    }

    pub(crate) fn is_before_horizon(&self, payment: &Payment) -> bool {
        let rules = self.get_genesis().get_rules();
        let result = rules.check_date(
            payment.details.business_date,
            self.client.get_ledger_time_ms(),
        );
        payment.has_ids() && matches!(result, Err(BusinessDateError::TooOld { .. }))
    }

    fn create_context(&self, horizon: Day) -> StatusContext<'_> {
        StatusContext {
            horizon,
            genesis: self.get_genesis(),
        }
    }

    fn create_receipt_context(&self, settled: &Settled) -> StatusContext<'_> {
        let header = &settled.receipt.proof.header;
        self.create_context(
            self.get_genesis()
                .find_horizon(header.height, header.timestamp_ms),
        )
    }

    /// Returns the status of the transaction that a lookup of one id or sequence has returned.
    pub fn decide_stored_transaction(&self, settled: &Settled) -> Decision {
        Decision::from_lookup(
            &settled.receipt,
            &settled.holders,
            self.create_receipt_context(settled),
        )
    }

    /// Returns the status of `payment` by the answer to `submitted`, or to a lookup.
    pub(crate) fn decide_payment(
        &self,
        payment: &Payment,
        settled: &Settled,
        submitted: Option<&Transaction>,
    ) -> Result<Decision, SendError> {
        self.recognize_payloads(payment, settled, submitted);
        let context = self.create_receipt_context(settled);
        let decision = payment.compute_status(&settled.receipt, &settled.holders, context);
        let mut decision = decision.ok_or(SendError::ForeignReceipt)?;
        let receipt_id = decision
            .receipt
            .as_ref()
            .map(|receipt| receipt.transaction.get_id());
        decision.is_repeated =
            submitted.is_none_or(|transaction| Some(transaction.get_id()) != receipt_id);
        Ok(decision)
    }
}

fn sign_cancellation(
    payment: &Payment,
    attempt: Attempt,
    key: &impl MessageSigner,
) -> Result<Transaction, TransactionError> {
    payment.sign_void(
        get_payer(payment)?,
        (ReasonCode::CANCELLED, ""),
        attempt,
        key,
    )
}

fn get_payer(payment: &Payment) -> Result<AccountId, TransactionError> {
    let transfer = payment.transfer.ok_or(TransactionError::Inconsistent(
        "the payment has no transfer",
    ))?;
    Ok(transfer.payer)
}

fn create_unreadable_decision() -> Decision {
    Decision::new(Status::Withheld(Withholding::MissingHolder), None)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use tokio::task::unconstrained;
    use vatrena_client::{ClientGroup, ClientOptions};
    use vatrena_types::PaymentDetails;
    use vatrena_types::testing::{TestNetwork, derive_key, parse_account};

    use super::*;
    use crate::window::WindowPermit;

    fn create_sender(network: &TestNetwork) -> Sender {
        Sender::new(ClientGroup::new(&network.genesis).create_client(ClientOptions::default()))
    }

    fn fill_window(sender: &Sender) -> Vec<WindowPermit<'_>> {
        let window = &sender.payment_queue.window;
        std::iter::from_fn(|| unconstrained(window.acquire_permit()).now_or_never()?).collect()
    }

    #[tokio::test]
    async fn an_answer_is_signed_while_payments_fill_their_window() {
        let sender = create_sender(&TestNetwork::new(1));
        let _permits = fill_window(&sender);
        let fail_signature = |_| Err(TransactionError::InvalidSignature);
        assert!((sender.submit_transaction(fail_signature).now_or_never()).is_none());
        assert!((sender.submit_answer(fail_signature).now_or_never()).is_some());
    }

    #[tokio::test]
    async fn a_return_and_a_payment_do_not_share_a_window() {
        let sender = create_sender(&TestNetwork::new(1));
        let _permits = fill_window(&sender);
        let reason = ReasonCode::NARRATIVE;
        for (kind, is_signed) in [
            (PaymentKind::Credit, false),
            (PaymentKind::Recall(reason), false),
            (PaymentKind::Return(reason), true),
            (PaymentKind::RecallRefusal(reason), true),
        ] {
            let payment = Payment {
                kind,
                ..Payment::default()
            };
            let (key, fail_signature) = (derive_key("alice"), |_| {
                Err(TransactionError::InvalidSignature)
            });
            let sending = sender.send_transaction(
                &payment,
                (parse_account("alice"), &key),
                ready(Ok(fail_signature)),
            );
            assert_eq!(
                unconstrained(sending).now_or_never().is_some(),
                is_signed,
                "{kind:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_payment_is_encrypted_only_after_its_wait_for_the_window() {
        let network = TestNetwork::with_payment_ids(1, None);
        let (sender, key) = (create_sender(&network), derive_key("alice"));
        let details = PaymentDetails {
            reference: "T1".parse().ok(),
            debtor_name: "Alice".into(),
            ..PaymentDetails::default()
        };
        let transaction = network.sign_detailed_payment("alice", "bob", 1, &details);
        let payment = Payment::from_transaction(&transaction);
        let permits = fill_window(&sender);
        let mut sending = pin!(sender.encrypt_and_send(&payment, &key));
        // No node answers, so the read that precedes an encryption fails within the client's timeout.
        let wait = tokio::time::timeout(2 * sender.client.get_timeout(), &mut sending);
        assert!(
            wait.await.is_err(),
            "the payment is encrypted before its wait"
        );
        drop(permits);
        assert!(matches!(sending.await, Err(SendError::Encryption(_))));
    }
}

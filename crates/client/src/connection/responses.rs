//! Verification of the responses on a `Submit` stream.

use std::{
    error::Error,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};
use vatrena_load_control::Stage;
use vatrena_types::{
    Certificate, CommitProof, CommitReceipt, Height, Outcome, SettlementReceipt, Transaction,
    TransactionError, decode, verify_signatures,
};

use super::{CopyTable, Event};
use crate::{
    Committed, NodeError, NodeIndex, Settled,
    certificates::CertificateCache,
    context::GroupContext,
    epochs::follow_announcement,
    proto::{self, CertificateKind, GetCertificateRequest, SubmitResponse, submit_response},
    receipts::check_settlement,
    transport::RpcClient,
};

/// How long an omitted certificate may take to arrive on another connection before it is fetched.
const CERTIFICATE_FETCH_DELAY: Duration = Duration::from_millis(30);
const CERTIFICATE_FETCH_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct ResponseHandler<'a> {
    pub context: &'a GroupContext,
    pub validator_index: NodeIndex,
    pub copies: &'a Mutex<CopyTable>,
    pub rpc_client: RpcClient,
}

impl ResponseHandler<'_> {
    /// Verifies `responses` and delivers their events. An error ends the connection.
    pub async fn handle_responses(&self, responses: Vec<SubmitResponse>) -> Result<(), NodeError> {
        let decode_transaction = |response: &SubmitResponse| match &response.event {
            Some(submit_response::Event::Settlement(settlement))
                if !settlement.transaction.is_empty() =>
            {
                let transaction = Transaction::decode(settlement.transaction.clone());
                Some(transaction.and_then(|transaction| {
                    transaction
                        .check_network(self.context.chain_id)
                        .map(|()| transaction)
                }))
            }
            _ => None,
        };
        let transactions = responses.iter().filter_map(decode_transaction);
        let transactions = transactions.collect::<Result<Vec<_>, _>>()?;
        // In a rerun every answer has the transaction of the first run, and a batch verifies faster.
        let checks: Vec<_> = transactions
            .iter()
            .map(Transaction::get_signature_check)
            .collect();
        if !checks.is_empty() && !verify_signatures(&checks) {
            return Err(TransactionError::InvalidSignature.into());
        }
        let keyring = &self.context.keyring;
        let mut transactions = transactions
            .into_iter()
            .inspect(|transaction| keyring.try_decrypt(transaction));
        for response in responses {
            self.handle_response(response, &mut transactions).await?;
        }
        Ok(())
    }

    /// If `response` has a transaction, that is the next of the verified `transactions`.
    async fn handle_response(
        &self,
        response: SubmitResponse,
        transactions: &mut impl Iterator<Item = Transaction>,
    ) -> Result<(), NodeError> {
        // An empty event is one that a later version of the API has added.
        let Some(event) = response.event else {
            return Ok(());
        };
        let has_transaction = matches!(&event, submit_response::Event::Settlement(settlement) if !settlement.transaction.is_empty());
        let transaction = has_transaction.then(|| transactions.next()).flatten();
        let inbox = self
            .copies
            .lock()
            .pending
            .get(&response.tag)
            .map(|copy| copy.inbox.clone());
        let event = match (event, &inbox) {
            (submit_response::Event::ExpectedDelayMs(delay_ms), _) => {
                let delay = Duration::from_millis(delay_ms.into());
                let now = self.context.get_time(Instant::now());
                let mut policy = self.context.policy.lock();
                policy.record_expected_delay(self.validator_index, delay, now);
                return Ok(());
            }
            (submit_response::Event::NewEpoch(announcement), _) => {
                let rpc_client = &mut self.rpc_client.clone();
                return Box::pin(follow_announcement(self.context, rpc_client, announcement)).await;
            }
            (event, None) => return self.keep_certificate(event),
            (submit_response::Event::Commit(commit), Some(inbox)) => Event::Committed(Box::new(
                self.verify_commit(commit, &inbox.transaction).await?,
            )),
            (submit_response::Event::Settlement(settlement), Some(inbox)) => {
                Event::Settled(Box::new(
                    self.verify_settlement(settlement, transaction, &inbox.transaction)
                        .await?,
                ))
            }
            (submit_response::Event::NonFinalOutcome(code), Some(_)) => {
                Event::NotFinal(decode_non_final_outcome(code)?)
            }
            (submit_response::Event::UnreadableSettlement(cause), Some(_)) => {
                Event::Failed(tonic::Status::unavailable(cause).into())
            }
            (submit_response::Event::Refusal(refusal), Some(_)) => {
                Event::Failed(NodeError::Refused(refusal))
            }
        };
        self.advance_copy(response.tag, &event)?;
        if let Some(inbox) = inbox {
            inbox.push_event(self.validator_index, event);
        }
        Ok(())
    }

    /// Moves the copy to its next stage or removes it, and records the latency of the ended stage.
    fn advance_copy(&self, tag: u64, event: &Event) -> Result<(), NodeError> {
        let now = Instant::now();
        let mut copies = self.copies.lock();
        let Some(copy) = copies.pending.get_mut(&tag) else {
            return Ok(());
        };
        let started_at = std::mem::replace(&mut copy.stage_started_at, now);
        let completed_stage = match (event, std::mem::replace(&mut copy.is_committed, true)) {
            (Event::Committed(_), true) => {
                return Err(NodeError::create_invalid_answer(format!(
                    "second commit for tag {tag}"
                )));
            }
            (Event::Committed(_), false) => Some(Stage::Commit),
            (Event::Settled(_), true) => Some(Stage::Settlement),
            _ => None,
        };
        if completed_stage != Some(Stage::Commit) {
            copies.pending.remove(&tag);
        }
        drop(copies);
        if let Some(stage) = completed_stage {
            let [started_at, now] = [started_at, now].map(|time| self.context.get_time(time));
            let mut policy = self.context.policy.lock();
            policy.record_completion(self.validator_index, stage, started_at, now);
            if let Event::Committed(committed) = event
                && let block = committed.receipt.certificate.statement.0
                && let Some(leader) = self.context.find_dedicated_leader(block.view)
            {
                policy.record_leader(block.height.into(), leader);
            }
        }
        Ok(())
    }

    /// An answer that nobody waits for may still carry the group's only copy of a certificate.
    fn keep_certificate(&self, event: submit_response::Event) -> Result<(), NodeError> {
        match event {
            submit_response::Event::Commit(commit) if !commit.certificate.is_empty() => {
                self.context
                    .commit_certificates
                    .verify_certificate(decode(&commit.certificate)?)?;
            }
            submit_response::Event::Settlement(settlement)
                if !settlement.certificate.is_empty() =>
            {
                self.context
                    .result_certificates
                    .verify_certificate(decode(&settlement.certificate)?)?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn verify_commit(
        &self,
        commit: proto::Commit,
        transaction: &Transaction,
    ) -> Result<Committed, NodeError> {
        let proof: CommitProof = decode(&commit.proof)?;
        let statement = proof.compute_statement(transaction)?;
        let cache = &self.context.commit_certificates;
        let certificate = self
            .obtain_certificate(
                cache,
                CertificateKind::Commit,
                &statement,
                &commit.certificate,
            )
            .await?;
        let receipt = CommitReceipt {
            transaction: transaction.clone(),
            proof,
            certificate,
        };
        Ok(Committed {
            receipt,
            validator_index: self.validator_index,
        })
    }

    async fn verify_settlement(
        &self,
        settlement: proto::Settlement,
        transaction: Option<Transaction>,
        submitted: &Transaction,
    ) -> Result<Settled, NodeError> {
        let transaction = transaction.unwrap_or_else(|| submitted.clone());
        let proof = check_settlement(&settlement.proof, &transaction, submitted.get_claims())?;
        let cache = &self.context.result_certificates;
        let certificate = self
            .obtain_certificate(
                cache,
                CertificateKind::Result,
                &proof.header,
                &settlement.certificate,
            )
            .await?;
        let receipt = SettlementReceipt {
            transaction,
            proof,
            certificate,
        };
        Settled::verify_answer(
            self.context,
            self.validator_index,
            Some(submitted),
            receipt,
            &settlement,
        )
    }

    /// Returns the certificate on `statement` from the cache, from `attached`, from another
    /// connection, or from a fetch. Later responses wait meanwhile; they are for later blocks.
    async fn obtain_certificate<
        T: vatrena_types::BlockStatement + borsh::BorshDeserialize + PartialEq,
    >(
        &self,
        cache: &CertificateCache<T>,
        kind: CertificateKind,
        statement: &T,
        attached: &[u8],
    ) -> Result<Arc<Certificate<T>>, NodeError> {
        if let Some(certificate) = cache.get_certificate(statement) {
            return Ok(certificate);
        }
        if !attached.is_empty() {
            return cache.verify_encoded(statement, attached);
        }
        let fetch = async {
            let call = self.fetch_certificate(kind, statement.get_height());
            let encoded = timeout(CERTIFICATE_FETCH_TIMEOUT, Box::pin(call)).await;
            cache.verify_encoded(statement, &encoded.map_err(|_| NodeError::NoAnswer)??)
        };
        tokio::select! {
            biased;
            certificate = cache.wait_for_certificate(statement) => Ok(certificate),
            result = fetch => result,
        }
    }

    /// Repeats a call that the node cannot serve yet, since an error would fail every copy of the stream.
    async fn fetch_certificate(
        &self,
        kind: CertificateKind,
        height: Height,
    ) -> Result<Bytes, Status> {
        let request = GetCertificateRequest {
            kind: kind.into(),
            height: height.into(),
        };
        let (mut rpc_client, mut delay) = (self.rpc_client.clone(), CERTIFICATE_FETCH_DELAY);
        loop {
            sleep(delay).await;
            (self.context.counters.certificate_fetches).fetch_add(1, Ordering::Relaxed);
            match rpc_client.get_certificate(request).await {
                // A status with a source is an error of the connection, and no answer of the node.
                Err(status)
                    if matches!(status.code(), Code::Unavailable | Code::ResourceExhausted)
                        && status.source().is_none() =>
                {
                    delay *= 2;
                }
                result => return Ok(result?.into_inner().certificate),
            }
        }
    }
}

fn decode_non_final_outcome(code: u32) -> Result<Outcome, NodeError> {
    let outcome = u8::try_from(code)
        .ok()
        .and_then(|code| decode::<Outcome>(&[code]).ok());
    outcome
        .filter(|outcome| !outcome.consumes_sequence())
        .ok_or_else(|| {
            NodeError::create_invalid_answer(format!(
                "{code} is not the code of a non-final outcome"
            ))
        })
}

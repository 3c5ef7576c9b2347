//! The server's end of one `Submit` stream.
//!
//! Requests are read while the responses are polled. So a stream needs no task of its own, and a
//! client that stops reading responses is itself no longer read.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::{FutureExt, Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use tokio::sync::OwnedSemaphorePermit;
use tonic::Status;
use vatrena_proto::Scope;
use vatrena_proto::{Refusal, RefusalCause, SubmitRequest, SubmitResponse, submit_response::Event};
use vatrena_replica::Membership;
use vatrena_runtime::SharedWatch;
use vatrena_types::{Digest, Genesis, Transaction, TransactionError};

use crate::{
    refusals::{refuse_as_unavailable, refuse_permanently},
    state::{ApiState, connection::Connection, session::Session},
};

/// The expected delay is sent again when it has halved or doubled, and changed by at least this.
const MIN_DELAY_CHANGE_MS: u32 = 100;

pub(crate) type SubmitRequests = BoxStream<'static, Result<SubmitRequest, Status>>;

/// Copies `bytes`, since a slice would keep its whole request allocated while only its own size is charged.
fn decode_detached(bytes: &bytes::Bytes) -> Result<Transaction, TransactionError> {
    Transaction::decode(bytes::Bytes::copy_from_slice(bytes))
}

async fn wait_for_update(mut membership: SharedWatch<Membership>) {
    membership.wait_for_update().await;
}

pub(crate) struct SubmitStream {
    api: Arc<ApiState>,
    connection: Arc<Connection>,
    session: Arc<Session>,
    /// `None` once the client has ended its side, or its credential is no longer valid.
    requests: Option<SubmitRequests>,
    announced_delay_ms: u32,
    membership: SharedWatch<Membership>,
    /// Of the epoch that the client has been told.
    genesis: Arc<Genesis>,
    chain_id: Digest,
    /// Wakes an idle stream when a later epoch begins.
    next_epoch: BoxFuture<'static, ()>,
    /// Wakes an idle stream when its credential is no longer valid.
    denial: BoxFuture<'static, Status>,
    _permit: OwnedSemaphorePermit,
}

impl SubmitStream {
    pub fn new(
        api: Arc<ApiState>,
        connection: Arc<Connection>,
        session: Session,
        requests: SubmitRequests,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let announced_delay_ms = api.get_expected_delay_ms();
        session.charge_outbox(&connection.buffers);
        session.push_response(0, Event::ExpectedDelayMs(announced_delay_ms));
        let principal = connection.principal.clone();
        let mut membership = api.context.membership.clone();
        let current = membership.take_value();
        Self {
            genesis: current.genesis.clone(),
            chain_id: current.committee.get_chain_id(),
            next_epoch: wait_for_update(membership.clone()).boxed(),
            membership,
            api,
            connection,
            session: Arc::new(session),
            requests: Some(requests),
            announced_delay_ms,
            denial: async move { principal.wait_for_denial().await }.boxed(),
            _permit: permit,
        }
    }

    fn handle_request(&mut self, SubmitRequest { tag, transaction }: SubmitRequest) {
        self.api.context.metrics.count_submission();
        crate::shard::count_submission();
        self.connection.lease.record_activity();
        self.announce_delay_change();
        let result = self
            .check_credential()
            .and_then(|()| self.decode_transaction(transaction))
            .and_then(|transaction| {
                let transaction = match &self.api.filter {
                    Some(filter) => filter.filter_submission(transaction),
                    None => Some(transaction),
                };
                transaction.map_or(Ok(()), |transaction| {
                    self.api
                        .enqueue_transaction(&self.session, tag, transaction)
                })
            });
        if let Err(refusal) = result {
            self.session.push_response(tag, Event::Refusal(refusal));
        }
    }

    fn decode_transaction(&self, bytes: bytes::Bytes) -> Result<Transaction, Refusal> {
        let transaction = decode_detached(&bytes)
            .map_err(|error| refuse_permanently(RefusalCause::Malformed, error))?;
        let network_check = transaction.check_network(self.chain_id);
        network_check.map_err(|error| refuse_permanently(RefusalCause::WrongNetwork, error))?;
        let name_check = transaction
            .check_names(self.genesis.has_only_checked_ids())
            .map_err(Into::into);
        name_check
            .and_then(|()| self.genesis.get_rules().check_version(&transaction))
            .map_err(|error| refuse_permanently(RefusalCause::Malformed, error))?;
        Ok(transaction)
    }

    fn announce_delay_change(&mut self) {
        let delay_ms = self.api.get_expected_delay_ms();
        let smaller_delay_ms = delay_ms.min(self.announced_delay_ms);
        if delay_ms.abs_diff(self.announced_delay_ms) > smaller_delay_ms.max(MIN_DELAY_CHANGE_MS) {
            self.announced_delay_ms = delay_ms;
            self.session
                .push_response(0, Event::ExpectedDelayMs(delay_ms));
        }
    }

    /// The stream itself needs no scope, since a client also learns the expected delay from it.
    fn check_credential(&self) -> Result<(), Refusal> {
        let principal = &self.session.principal;
        if self.api.context.config.anonymous_access {
            return Ok(());
        }
        if !principal.has_scope(Scope::Submit) {
            return Err(refuse_permanently(
                RefusalCause::NotPermitted,
                "the credential lacks the scope submit",
            ));
        }
        // After a denial, the stream ends with `UNAUTHENTICATED`.
        (self.api.check_submission_access(principal))
            .map_err(|status| refuse_as_unavailable(status.message()))
    }

    fn pop_response(&mut self) -> Option<SubmitResponse> {
        let mut response = self.session.pop_response()?;
        if let Some(Event::Refusal(refusal)) = &response.event {
            self.api.context.metrics.count_refusal(refusal.cause());
        }
        if let Some(filter) = &self.api.filter {
            filter.filter_submit_response(&mut response);
        }
        Some(response)
    }
}

impl Stream for SubmitStream {
    type Item = Result<SubmitResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            // Responses are pushed on this thread, so every queued one is of this epoch or an earlier one.
            if let Some(membership) = self.membership.take_update() {
                self.genesis = membership.genesis.clone();
                self.next_epoch = wait_for_update(self.membership.clone()).boxed();
                let event = Some(Event::NewEpoch(
                    self.session.certificate_group.announce_epoch(&self.genesis),
                ));
                return Poll::Ready(Some(Ok(SubmitResponse { tag: 0, event })));
            }
            if let Some(response) = self.pop_response() {
                return Poll::Ready(Some(Ok(response)));
            }
            if self.session.is_closed() {
                return Poll::Ready(Some(Err(Status::resource_exhausted(
                    "the client read its responses too slowly",
                ))));
            }
            // The transactions that were admitted before a revocation still get their answers.
            let validity = (self.session.principal.check_validity())
                .and_then(|()| self.session.check_interruption());
            if validity.is_err() {
                self.requests = None;
            }
            match self
                .requests
                .as_mut()
                .map(|requests| requests.poll_next_unpin(context))
            {
                Some(Poll::Ready(Some(Ok(request)))) => self.handle_request(request),
                Some(Poll::Ready(Some(Err(status)))) => return Poll::Ready(Some(Err(status))),
                Some(Poll::Ready(None)) => self.requests = None,
                None if self.session.get_in_flight_bytes() == 0 => {
                    return Poll::Ready(validity.err().map(Err));
                }
                None | Some(Poll::Pending) => {
                    if (validity.is_ok() && self.denial.poll_unpin(context).is_ready())
                        || self.next_epoch.poll_unpin(context).is_ready()
                    {
                        continue;
                    }
                    // Responses are pushed on this thread, so none can have arrived since the check.
                    self.session.register_waker(context.waker());
                    return Poll::Pending;
                }
            }
        }
    }
}

impl Drop for SubmitStream {
    fn drop(&mut self) {
        self.session.close_outbox();
    }
}

impl ApiState {
    pub(crate) fn get_expected_delay_ms(&self) -> u32 {
        u32::try_from(self.context.bulk_round_trip.get_value().0 / 1_000).unwrap_or(u32::MAX)
    }

    fn enqueue_transaction(
        &self,
        session: &Arc<Session>,
        tag: u64,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        let ticket = self.admission.admit_transaction(
            session,
            tag,
            &transaction,
            self.ingress_queue.get_fill(),
        )?;
        self.ingress_queue.push_transaction(transaction, ticket)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn transaction_does_not_keep_its_request_allocated() {
        let payment = TestNetwork::new(3).sign_payment("alice", 1, "bob", 1);
        let request = bytes::Bytes::from([payment.get_bytes(), &[0; 100_000][..]].concat());
        let transaction = decode_detached(&request.slice(..payment.get_bytes().len())).unwrap();
        assert!(request.is_unique());
        assert_eq!(transaction.get_bytes(), payment.get_bytes());
    }
}

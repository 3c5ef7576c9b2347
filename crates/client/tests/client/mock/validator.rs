//! The gRPC service of a mock validator.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::{Request, Response, Status, Streaming};
use vatrena_client::proto::{
    ledger_server::Ledger, read_log_response::Item, submit_response::Event, *,
};
use vatrena_types::{
    Assertion, Batch, Claim, Day, FeedCursor, Height, Predicate, SettlementReceipt, Transaction,
    encode,
};

use super::{
    Behavior,
    ledger::{ACCOUNT_NAME, MockLedger, get_unix_time_ms, is_in_force},
    pipeline::{Pipeline, SETTLEMENT_DELAY},
};
use vatrena_client::NodeIndex;

#[derive(Clone)]
pub struct MockValidator {
    pub index: NodeIndex,
    pub ledger: Arc<Mutex<MockLedger>>,
    pub behavior: Arc<Mutex<Behavior>>,
    pub pipeline: Arc<Pipeline>,
}

fn create_refusal(cause: RefusalCause) -> Event {
    Event::Refusal(Refusal {
        cause: cause.into(),
        message: "mock refusal".to_owned(),
        retry_after_ms: 100,
    })
}

/// Returns the first receipt with `claim` in force or, with `submitted`, its first own receipt.
fn find_id_settlement(
    ledger: &MockLedger,
    claim: &Claim,
    submitted: Option<&Transaction>,
    behavior: Behavior,
) -> Option<Settlement> {
    let horizon = ledger
        .network
        .genesis
        .get_rules()
        .compute_horizon(get_unix_time_ms());
    let mut receipts = ledger
        .id_receipts
        .iter()
        .filter(|receipt| receipt.transaction.has_claim(claim));
    let receipt = match behavior {
        Behavior::ServeFirstBlock => receipts.next(),
        Behavior::ServeLastCopy | Behavior::OmitHolders => receipts.next_back(),
        _ => receipts.find(|receipt| {
            is_in_force(receipt, horizon)
                && submitted.is_none_or(|own| own.has_same_identity(&receipt.transaction))
        }),
    }?;
    let encode_receipt = |receipt: &SettlementReceipt| Settlement {
        proof: encode(&receipt.proof).into(),
        certificate: encode(&receipt.certificate).into(),
        transaction: receipt.transaction.get_bytes().clone(),
        ..Settlement::default()
    };
    let holders = ledger.id_receipts.iter().filter(|holder| {
        behavior != Behavior::OmitHolders && holder.is_holder_of(receipt, horizon)
    });
    let rules = ledger.network.genesis.get_rules();
    let date = receipt.find_renewal_date(rules, get_unix_time_ms());
    let renewal = date.and_then(|date| {
        (ledger.id_receipts.iter()).find(|other| other.renews_ids(&receipt.transaction, date))
    });
    // A validator that skips the renewal offers the first receipt as one.
    let renewal = renewal.or(Some(receipt).filter(|_| behavior == Behavior::SkipOrdering));
    Some(Settlement {
        renewal: renewal.map(|renewal| encode_receipt(renewal).into()),
        holders: holders.map(encode_receipt).collect(),
        ..encode_receipt(receipt)
    })
}

impl MockValidator {
    fn get_behavior(&self) -> Behavior {
        *self.behavior.lock()
    }

    fn corrupt_bytes(&self, bytes: &mut Bytes) {
        if let Behavior::FlipBit { byte_index } = self.get_behavior() {
            let mut corrupted = bytes.to_vec();
            corrupted[byte_index % bytes.len()] ^= 1;
            *bytes = corrupted.into();
        }
    }

    async fn answer_submission(self, transaction: Bytes) -> Vec<Event> {
        let behavior = self.get_behavior();
        let transaction =
            Transaction::decode(transaction).expect("the client sends well-formed transactions");
        let (body, id) = (*transaction.get_body(), transaction.get_id());
        self.pipeline
            .received_sequences
            .lock()
            .insert(body.sequence);
        match behavior {
            Behavior::SkipOrdering if transaction.has_ids() => {
                let (ledger, claim) = (self.ledger.lock(), transaction.get_claim());
                let settlement = find_id_settlement(&ledger, &claim, Some(&transaction), behavior);
                return Vec::from_iter(settlement.map(Event::Settlement));
            }
            Behavior::SkipOrdering => {
                let settlement = self
                    .ledger
                    .lock()
                    .find_settlement(body.payer.as_str(), body.sequence);
                return Vec::from_iter(settlement.map(Event::Settlement));
            }
            Behavior::Silent => return Vec::new(),
            Behavior::RefuseLate => {
                sleep(Duration::from_millis(160)).await;
                return vec![Event::Refusal(Refusal {
                    cause: RefusalCause::Overloaded.into(),
                    ..Refusal::default()
                })];
            }
            Behavior::Report(outcome) => {
                return vec![Event::NonFinalOutcome(u32::from(outcome.to_code()))];
            }
            Behavior::Refuse(cause) => return vec![create_refusal(cause)],
            _ => {}
        }
        let Some(admitted_at) = self.pipeline.admit_transaction() else {
            return vec![create_refusal(RefusalCause::Overloaded)];
        };
        if admitted_at > Instant::now() {
            sleep_until(admitted_at).await;
        }
        let lot = id.0[1] ^ self.index as u8;
        match behavior {
            Behavior::Slow(delay) => sleep(delay).await,
            Behavior::Lossy(delay) if lot.is_multiple_of(8) => sleep(delay).await,
            _ => {}
        }
        let mut commit = self
            .pipeline
            .commit_transaction(self.index, transaction.clone())
            .await;
        self.corrupt_bytes(&mut commit.proof);
        let ledger = self.ledger.lock();
        if transaction.has_ids() {
            let settlement = find_id_settlement(
                &ledger,
                &transaction.get_claim(),
                Some(&transaction),
                behavior,
            );
            return vec![
                Event::Commit(commit),
                Event::Settlement(settlement.unwrap()),
            ];
        }
        let mut settlement = ledger.find_settlement(body.payer.as_str(), body.sequence);
        if let Some(settlement) = &mut settlement
            && Transaction::decode(settlement.transaction.clone())
                .unwrap()
                .get_id()
                == id
        {
            settlement.transaction.clear();
        }
        match behavior {
            Behavior::ForgeCertificates => {
                commit.certificate = [
                    &commit.certificate[..commit.certificate.len() - 64],
                    &[1; 64],
                ]
                .concat()
                .into()
            }
            Behavior::OmitCertificates | Behavior::RefuseFirstFetches => {
                commit.certificate.clear();
                settlement
                    .iter_mut()
                    .for_each(|settlement| settlement.certificate.clear());
            }
            Behavior::WithholdSettlements => return vec![Event::Commit(commit)],
            Behavior::ClaimAbsence => settlement = None,
            Behavior::ServeFirstBlock => settlement = ledger.find_settlement(ACCOUNT_NAME, 1),
            _ => {}
        }
        let non_final_outcome =
            Event::NonFinalOutcome(u32::from(vatrena_types::Outcome::UnknownPayer.to_code()));
        vec![
            Event::Commit(commit),
            settlement.map_or(non_final_outcome, Event::Settlement),
        ]
    }

    /// An honest validator reports the present, since a real network makes blocks while it is idle.
    fn report_absence(&self, ledger: &MockLedger, height: u64, predicate: Predicate) -> Absence {
        let timestamp_ms = match self.get_behavior() {
            Behavior::ClaimAbsence => u64::MAX,
            Behavior::CutOff | Behavior::LagFeed(_) => ledger.get_timestamp_ms(height),
            _ => get_unix_time_ms() + ledger.clock_lead_ms,
        };
        let mut certificate = ledger.network.certify_statement(Assertion {
            height: Height(height),
            timestamp_ms,
            predicate,
        });
        if self.get_behavior() == Behavior::ClaimAbsence {
            // It has the signatures of the largest minority.
            certificate.signatures.pop();
        }
        let signatures = encode(&certificate.signatures).into();
        Absence {
            height,
            timestamp_ms,
            signatures,
        }
    }

    fn get_feed_height(&self) -> u64 {
        let ledger = self.ledger.lock();
        let Behavior::LagFeed(lag) = self.get_behavior() else {
            return ledger.blocks.len() as u64;
        };
        let time_ms = get_unix_time_ms() - lag.as_millis() as u64;
        (ledger
            .blocks
            .partition_point(|block| block.finalized.header.timestamp_ms <= time_ms))
        .max(1) as u64
    }

    /// Returns the height at which this validator answers reads.
    async fn get_served_height(&self) -> u64 {
        match self.get_behavior() {
            Behavior::Silent => {
                (self.pipeline.unanswered_read_count).fetch_add(1, Ordering::Relaxed);
                std::future::pending().await
            }
            Behavior::ServeFirstBlock | Behavior::CutOff => 1,
            _ => self.ledger.lock().blocks.len() as u64,
        }
    }
}

#[tonic::async_trait]
impl Ledger for MockValidator {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse, Status>>;
    type SubmitBatchesStream = BoxStream<'static, Result<SubmitBatchesResponse, Status>>;
    type ReadLogStream = BoxStream<'static, Result<ReadLogResponse, Status>>;

    async fn submit_batches(
        &self,
        _request: Request<Streaming<SubmitBatchesRequest>>,
    ) -> Result<Response<Self::SubmitBatchesStream>, Status> {
        Err(Status::unimplemented("the library calls Submit"))
    }

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        let delay_ms = if self.get_behavior() == Behavior::AdvertiseSlowLinks {
            4_000
        } else {
            1
        };
        let first_response = SubmitResponse {
            tag: 0,
            event: Some(Event::ExpectedDelayMs(delay_ms)),
        };
        let validator = self.clone();
        let requests = request
            .into_inner()
            .filter_map(async |request| request.ok());
        let answers =
            requests.flat_map_unordered(None, move |SubmitRequest { tag, transaction }| {
                let events = stream::once(validator.clone().answer_submission(transaction))
                    .flat_map(stream::iter);
                let send_event = move |event| async move {
                    if matches!(event, Event::Settlement(_)) {
                        sleep(SETTLEMENT_DELAY).await;
                    }
                    SubmitResponse {
                        tag,
                        event: Some(event),
                    }
                };
                events.then(send_event).boxed()
            });
        let mut response = Response::new(
            stream::iter([first_response])
                .chain(answers)
                .map(Ok)
                .boxed(),
        );
        if self.get_behavior() == Behavior::ClaimRecovery {
            response
                .metadata_mut()
                .insert(vatrena_client::proto::RECOVERY_KEY, 1.into());
        }
        Ok(response)
    }

    async fn get_certificate(
        &self,
        request: Request<GetCertificateRequest>,
    ) -> Result<Response<GetCertificateResponse>, Status> {
        if self.get_behavior() == Behavior::RefuseFirstFetches {
            match (self.pipeline.refused_read_count).fetch_add(1, Ordering::Relaxed) {
                0 => return Err(Status::unavailable("the node is behind")),
                1 => return Err(Status::resource_exhausted("reads are queued")),
                _ => {}
            }
        }
        let block = self.ledger.lock().blocks[request.get_ref().height as usize - 1].clone();
        let certificate = match request.get_ref().kind() {
            CertificateKind::Commit => encode(&block.finalized.certificate.unwrap()),
            _ => encode(&block.result_certificate),
        };
        Ok(Response::new(GetCertificateResponse {
            certificate: certificate.into(),
        }))
    }

    async fn get_settlement(
        &self,
        request: Request<GetSettlementRequest>,
    ) -> Result<Response<GetSettlementResponse>, Status> {
        let (request, height) = (request.into_inner(), self.get_served_height().await);
        match self.get_behavior() {
            Behavior::LagExecution if request.minimum_height > 1 => {
                return Err(Status::unavailable("the settled height is 1"));
            }
            Behavior::DenyLookups | Behavior::LagExecution => {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                return Err(Status::permission_denied("the credential lacks a scope"));
            }
            Behavior::FailLookups(code) => return Err(Status::new(code, "mock failure")),
            _ => {}
        }
        let ledger = self.ledger.lock();
        let settlement = match self.get_behavior() {
            Behavior::ClaimAbsence => None,
            behavior if request.payer.is_empty() => {
                let submitted = Transaction::decode(request.transaction.clone()).ok();
                find_id_settlement(
                    &ledger,
                    &request.parse_claim().unwrap(),
                    submitted.as_ref(),
                    behavior,
                )
            }
            Behavior::CutOff if request.sequence > 1 => None,
            Behavior::ServeFirstBlock => ledger.find_settlement(ACCOUNT_NAME, 1),
            _ => ledger.find_settlement(&request.payer, request.sequence),
        };
        let result = match settlement {
            Some(mut settlement) => {
                self.corrupt_bytes(&mut settlement.proof);
                get_settlement_response::Result::Settlement(settlement)
            }
            None if request.answers_transaction
                && find_id_settlement(
                    &ledger,
                    &request.parse_claim().unwrap(),
                    None,
                    Behavior::Honest,
                )
                .is_some() =>
            {
                return Err(Status::not_found("the transaction has no own receipt"));
            }
            None => {
                let predicate = Predicate::ClaimUnused {
                    nonce: request.nonce[..].try_into().unwrap(),
                    claim: request.parse_claim().unwrap(),
                    business_date: Day(request.business_date as u16),
                };
                get_settlement_response::Result::Absence(
                    self.report_absence(&ledger, height, predicate),
                )
            }
        };
        Ok(Response::new(GetSettlementResponse {
            result: Some(result),
        }))
    }

    async fn get_account(
        &self,
        request: Request<GetAccountRequest>,
    ) -> Result<Response<GetAccountResponse>, Status> {
        let height = match self.get_behavior() {
            Behavior::ServeFirstBalance => 1,
            _ => self.get_served_height().await,
        };
        let result = if request.get_ref().name != ACCOUNT_NAME
            || self.get_behavior() == Behavior::ClaimAbsence
        {
            let predicate = Predicate::AccountAbsent {
                nonce: request.get_ref().nonce[..].try_into().unwrap(),
                name: request.get_ref().name.parse().unwrap(),
            };
            get_account_response::Result::Absence(self.report_absence(
                &self.ledger.lock(),
                height,
                predicate,
            ))
        } else {
            let mut proof = encode(&self.ledger.lock().prove_account(height)).into();
            self.corrupt_bytes(&mut proof);
            get_account_response::Result::Proof(proof)
        };
        Ok(Response::new(GetAccountResponse {
            result: Some(result),
        }))
    }

    type FollowFeedStream =
        futures_util::stream::BoxStream<'static, Result<GetFeedResponse, Status>>;

    async fn follow_feed(
        &self,
        request: Request<GetFeedRequest>,
    ) -> Result<Response<Self::FollowFeedStream>, Status> {
        let state = (self.clone(), request.into_inner());
        let pages =
            futures_util::stream::try_unfold(state, |(validator, mut request)| async move {
                while request.start.unwrap().height > validator.get_feed_height() {
                    sleep(Duration::from_millis(10)).await;
                }
                let mut page = validator
                    .get_feed(Request::new(request.clone()))
                    .await?
                    .into_inner();
                request.start = page.ranges[0].end;
                page.compress_proofs();
                Ok(Some((page, (validator, request))))
            });
        Ok(Response::new(Box::pin(pages)))
    }

    async fn get_feed(
        &self,
        request: Request<GetFeedRequest>,
    ) -> Result<Response<GetFeedResponse>, Status> {
        let mut request = request.into_inner();
        match self.get_behavior() {
            Behavior::ServeSingleEntries(delay) => {
                request.max_bytes = 1;
                sleep(delay).await;
            }
            Behavior::DelayPages(delay) => sleep(delay).await,
            Behavior::LagFeed(_) => {
                while request.start.unwrap().height > self.get_feed_height() {
                    sleep(Duration::from_millis(10)).await;
                }
            }
            _ => {}
        }
        let (start, height) = (
            request.start.unwrap().into(),
            Height(self.get_feed_height()),
        );
        let ledger = self.ledger.lock();
        let (mut positions, mut entries, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        let mut end = FeedCursor::from_height(height + 1);
        for (position, entry) in ledger.list_feed_entries() {
            if position.height > height {
                break;
            }
            if (1..=size_bytes).contains(&request.max_bytes) {
                end = position;
                break;
            }
            if position >= start {
                size_bytes += entry.transaction.len() as u32;
                positions.push(position);
                entries.push(entry);
            }
        }
        let predicate = Predicate::FeedRange {
            subject: request.parse_subject().unwrap(),
            start,
            end,
            positions_digest: FeedCursor::hash_positions(&positions),
        };
        let proof = self.report_absence(&ledger, height.0, predicate);
        let range = FeedRange {
            end: Some(end.into()),
            height: proof.height,
            timestamp_ms: proof.timestamp_ms,
            signatures: proof.signatures,
        };
        Ok(Response::new(GetFeedResponse {
            shared_proof_bytes: Vec::new(),
            entries,
            ranges: vec![range],
        }))
    }

    async fn get_account_members(
        &self,
        request: Request<vatrena_client::proto::GetAccountMembersRequest>,
    ) -> Result<Response<vatrena_client::proto::GetAccountMembersResponse>, Status> {
        // The false answer arrives first.
        let is_lying = self.get_behavior() == Behavior::NameWrongMember;
        if !is_lying {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let member = match self.get_behavior() {
            Behavior::Silent => std::future::pending().await,
            Behavior::LagExecution if request.get_ref().minimum_height > 1 => {
                return Err(Status::unavailable("the settled height is 1"));
            }
            Behavior::LagExecution => -1,
            _ => i32::from(is_lying),
        };
        let members = vec![member; request.get_ref().names.len()];
        Ok(Response::new(
            vatrena_client::proto::GetAccountMembersResponse { members },
        ))
    }

    async fn get_balance_sample(
        &self,
        _: Request<vatrena_client::proto::GetBalanceSampleRequest>,
    ) -> Result<Response<vatrena_client::proto::GetBalanceSampleResponse>, Status> {
        Err(Status::not_found("the mock has no samples"))
    }

    async fn get_head(
        &self,
        request: Request<GetHeadRequest>,
    ) -> Result<Response<GetHeadResponse>, Status> {
        if self.get_behavior() == Behavior::Refuse(RefusalCause::Overloaded) {
            self.pipeline
                .refused_read_count
                .fetch_add(1, Ordering::Relaxed);
            return Err(Status::resource_exhausted("mock refusal"));
        }
        self.pipeline.head_count.fetch_add(1, Ordering::Relaxed);
        let height = self.get_served_height().await;
        let block = match self.get_behavior() {
            Behavior::ServePadding => self.ledger.lock().create_padding(height + 1),
            _ => (self.ledger.lock().blocks[height as usize - 1].finalized).clone(),
        };
        let mut certificate = encode(&block.certificate.unwrap()).into();
        self.corrupt_bytes(&mut certificate);
        let ledger = self.ledger.lock();
        // A quorum signs a superseded block only for an earlier nonce.
        let nonce = match height < ledger.blocks.len() as u64 {
            true => [0; 16],
            false => request.get_ref().nonce[..].try_into().unwrap(),
        };
        let proof = ledger.network.prove_head(&nonce, block.header.height);
        Ok(Response::new(GetHeadResponse {
            head_proof: encode(&proof).into(),
            certificate,
            block: encode(&block.header.get_summary()).into(),
        }))
    }

    /// Sends runs of two blocks, of which only the second has its certificate.
    async fn read_log(
        &self,
        request: Request<ReadLogRequest>,
    ) -> Result<Response<Self::ReadLogStream>, Status> {
        let (request, behavior) = (request.into_inner(), self.get_behavior());
        let first_index = match behavior {
            Behavior::ServeFirstBlock => 0,
            Behavior::ClaimAbsence => request.from_height as usize,
            _ => request.from_height as usize - 1,
        };
        let mut blocks = self.ledger.lock().blocks[first_index..].to_vec();
        if let Behavior::StallLog { last_height } = behavior {
            blocks.truncate(last_height.saturating_sub(first_index));
        }
        if behavior == Behavior::ForkBatches {
            let signers = &self.ledger.lock().network.signers;
            for batch in blocks.iter_mut().flat_map(|block| &mut block.batches) {
                let header = batch.get_header();
                *batch = Batch::seal_transactions(
                    &signers[usize::from(batch.get_id().lane)],
                    batch.get_id().height,
                    header.get_parent_id().digest,
                    batch.get_transactions()[1..].to_vec(),
                );
            }
        }
        (self.pipeline.log_requests.lock()).push((self.index, request));
        let mut items = Vec::new();
        if behavior == Behavior::ServePadding {
            let padding = self.ledger.lock().create_padding(request.from_height);
            items.push(Item::Block(encode(&padding).into()));
        }
        for run in blocks.chunks(2) {
            for (index, block) in run.iter().enumerate() {
                let mut finalized = block.finalized.clone();
                finalized.certificate.take_if(|_| index + 1 < run.len());
                items.push(Item::Block(encode(&finalized).into()));
            }
            for block in run {
                let outcomes = BlockOutcomes {
                    certificate: encode(&block.result_certificate).into(),
                    outcomes: block
                        .outcomes
                        .iter()
                        .map(|outcome| outcome.to_code())
                        .collect(),
                };
                let batches = (block.batches.iter().enumerate()).filter(|(position, _)| {
                    request.content() != LogContent::Headers
                        && request.get_batch_stripe(block.finalized.header.height, *position)
                            == request.stripe_index
                });
                items.extend(batches.map(|(_, batch)| Item::Batch(batch.get_bytes().clone())));
                items.extend(
                    (request.content() == LogContent::Outcomes).then_some(Item::Outcomes(outcomes)),
                );
            }
        }
        items.retain(|item| match item {
            _ if request.stripe_index == 0 => true,
            Item::Block(_) => request.with_headers,
            item => matches!(item, Item::Batch(_)),
        });
        if let Behavior::CorruptLogItem {
            item_index,
            byte_index,
        } = behavior
        {
            let (Item::Block(bytes)
            | Item::Batch(bytes)
            | Item::Outcomes(BlockOutcomes {
                outcomes: bytes, ..
            })) = &mut items[item_index]
            else {
                unreachable!("the mock sends whole blocks")
            };
            let mut corrupted = bytes.to_vec();
            corrupted[byte_index % bytes.len()] ^= 1;
            *bytes = corrupted.into();
        }
        let responses = stream::iter(items).then(move |item| async move {
            if let Behavior::Slow(delay) = behavior {
                sleep(delay).await;
            }
            Ok(ReadLogResponse { item: Some(item) })
        });
        Ok(Response::new(responses.chain(stream::pending()).boxed()))
    }

    async fn get_changes(
        &self,
        _request: Request<vatrena_client::proto::GetChangesRequest>,
    ) -> Result<Response<vatrena_client::proto::GetChangesResponse>, Status> {
        Ok(Response::new(
            vatrena_client::proto::GetChangesResponse::default(),
        ))
    }

    async fn get_status(
        &self,
        _request: Request<GetStatusRequest>,
    ) -> Result<Response<GetStatusResponse>, Status> {
        Ok(Response::new(GetStatusResponse {
            finalized_height: self.get_served_height().await,
            ..GetStatusResponse::default()
        }))
    }
}

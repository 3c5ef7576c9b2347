//! The height below which a read accepts no state.
//!
//! A timestamp cannot show that a state is the latest. So q validators sign, over a nonce of the client,
//! a height above which no block was committed; see `docs/freshness.md`.

use std::{sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout_at},
};
use vatrena_load_control::Stage;
use vatrena_types::{AbsenceNonce, BlockSummary, CommitCertificate, HeadProof, ProofError, decode};

use crate::{
    Client, NodeError, ReadError,
    proto::GetHeadRequest,
    reads::{Answer, Purpose},
    transport::RpcClient,
};

/// The least time between the starts of two rounds of a group, and the most that are in flight. So a read
/// seldom waits for an earlier round, and many reads still share one.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
const MAX_ROUNDS_IN_FLIGHT: usize = 12;

/// One proof of the current height. It serves every read of the group that began before it.
#[derive(Clone)]
struct Round {
    deadline: Instant,
    result: Shared<BoxFuture<'static, Result<u64, ReadError>>>,
}

#[derive(Default)]
struct Schedule {
    /// It has not created its nonce yet.
    next_round: Option<Round>,
    last_started_at: Option<Instant>,
}

pub(crate) struct HeightRounds {
    schedule: Mutex<Schedule>,
    permits: Semaphore,
}

impl Default for HeightRounds {
    fn default() -> Self {
        Self {
            schedule: Mutex::default(),
            permits: Semaphore::new(MAX_ROUNDS_IN_FLIGHT),
        }
    }
}

impl HeightRounds {
    /// Returns a round that starts after this call.
    fn join_round(&self, client: &Client, deadline: Instant) -> Round {
        let mut schedule = self.schedule.lock();
        let start_at = schedule
            .last_started_at
            .map(|started_at| started_at + MIN_ROUND_INTERVAL);
        // A round whose runtime has stopped never starts.
        schedule
            .next_round
            .take_if(|round| round.result.clone().now_or_never().is_some());
        let round = schedule.next_round.get_or_insert_with(|| {
            // In a task of its own, the round survives the cancellation of the read that starts it.
            let owner = client.clone();
            let task = tokio::spawn(async move {
                let rounds = &owner.get_group().read_queue.height_rounds;
                if let Some(start_at) = start_at.filter(|&start_at| start_at > Instant::now()) {
                    sleep_until(start_at).await;
                }
                let _permit = rounds.permits.acquire().await;
                *rounds.schedule.lock() = Schedule {
                    next_round: None,
                    last_started_at: Some(Instant::now()),
                };
                owner.prove_head(0, deadline).await
            });
            let error = client.create_timeout_error();
            let result = task.map(|result| result.unwrap_or(Err(error)));
            Round {
                deadline,
                result: result.boxed().shared(),
            }
        });
        round.clone()
    }
}

impl Client {
    /// Returns the height of a finalized block that is at or above the high-water mark. q validators
    /// confirm that no later one was committed when the call began.
    pub async fn get_head_height(&self) -> Result<u64, ReadError> {
        (self.prove_head(self.get_high_water_mark(), self.compute_deadline())).await
    }

    /// Like [`Self::get_head_height`], but concurrent calls of the group share their proofs.
    pub(crate) async fn find_current_height(&self, deadline: Instant) -> Result<u64, ReadError> {
        let rounds = &self.get_group().read_queue.height_rounds;
        let mut last_error = self.create_timeout_error();
        loop {
            let round = rounds.join_round(self, deadline);
            let result = match round.deadline <= deadline {
                true => Ok(round.result.await),
                false => timeout_at(deadline, round.result).await,
            };
            match result {
                Ok(Ok(height)) => return Ok(height.max(self.get_high_water_mark())),
                Ok(Err(error)) if error.is_immediate() => return Err(error),
                // The round had too little time for an answer, so the earlier error says more.
                Ok(Err(error)) if matches!(error.last_error, NodeError::NoAnswer) => {}
                Ok(Err(error)) => {
                    last_error = ReadError {
                        timeout: self.get_timeout(),
                        ..error
                    }
                }
                Err(_) => {}
            }
            if Instant::now() >= deadline {
                return Err(last_error);
            }
        }
    }

    /// Makes every later read include the blocks that were committed when this call began.
    pub(crate) async fn raise_to_current_height(&self) -> Result<(), ReadError> {
        let height = self.find_current_height(self.compute_deadline()).await?;
        self.raise_high_water_mark(height);
        Ok(())
    }

    async fn prove_head(&self, minimum_height: u64, deadline: Instant) -> Result<u64, ReadError> {
        let (context, freshness) = (
            &self.get_group().context,
            self.get_freshness(minimum_height),
        );
        let hedge_delay = context.policy.lock().get_timeout(Stage::Settlement);
        let ask_validator = |_, mut rpc_client: RpcClient| async move {
            let nonce: AbsenceNonce = rand::random();
            let request = GetHeadRequest {
                minimum_height: freshness.get_minimum_height(),
                nonce: nonce.to_vec().into(),
            };
            let response = rpc_client.get_head(request).await?.into_inner();
            let certificate: Arc<CommitCertificate> = decode(&response.certificate)?;
            let block: BlockSummary = decode(&response.block)?;
            if block.compute_ref() != certificate.statement.0 {
                return Err(ProofError::StatementMismatch.into());
            }
            let height = block.height;
            if block.is_padding() {
                return Err(NodeError::create_invalid_answer(format!(
                    "block {height} is padding, and no part of the log"
                )));
            }
            freshness.check_block(height, block.timestamp_ms)?;
            let proof: HeadProof = decode(&response.head_proof)?;
            let proven_height =
                proof.verify_nonce(HeadProof::hash_nonce(&nonce), context.get_committee())?;
            if height < proven_height {
                return Err(NodeError::Stale {
                    height: height.0,
                    minimum_height: proven_height.0,
                });
            }
            context
                .commit_certificates
                .verify_certificate(certificate)?;
            self.record_timestamp(block.timestamp_ms);
            self.raise_high_water_mark(height);
            Ok(Answer::Proven(height.0))
        };
        let answer = self.ask_nodes(deadline, hedge_delay, Purpose::Query, ask_validator);
        Ok((answer.await?.into_option()).expect("the call reports no absence"))
    }
}

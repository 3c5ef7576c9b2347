//! The height below which a read accepts no state.
//!
//! A timestamp cannot show that a state is the latest. So q validators sign, over a nonce of the client,
//! a height above which no block was committed; see `docs/freshness.md`.

use std::sync::Arc;

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use vatrena_load_control::Stage;
use vatrena_types::{AbsenceNonce, BlockSummary, CommitCertificate, HeadProof, ProofError, decode};

use crate::{
    Client, NodeError, ReadError,
    proto::GetHeadRequest,
    reads::{Answer, Purpose},
    transport::RpcClient,
};

/// One proof of the current height. It serves every read of the group that began before it.
#[derive(Clone)]
struct Round {
    number: u64,
    deadline: Instant,
    result: Shared<BoxFuture<'static, Result<u64, ReadError>>>,
}

/// The latest round of a group, which has at most one in flight.
#[derive(Default)]
pub(crate) struct HeightRounds(Mutex<Option<Round>>);

impl HeightRounds {
    fn get_last_number(&self) -> u64 {
        self.0.lock().as_ref().map_or(0, |round| round.number)
    }

    /// Returns the latest round, or a new one if that has ended and its number is at most `used_number`.
    fn join_round(&self, client: &Client, used_number: u64, deadline: Instant) -> Round {
        let mut latest = self.0.lock();
        let is_usable = |round: &Round| {
            round.number > used_number || round.result.clone().now_or_never().is_none()
        };
        if let Some(round) = latest.clone().filter(is_usable) {
            return round;
        }
        // In a task of its own, the round survives the cancellation of the read that starts it.
        let owner = client.clone();
        let task = tokio::spawn(async move { owner.prove_head(0, deadline).await });
        let error = client.create_timeout_error();
        let result = task.map(|result| result.unwrap_or(Err(error)));
        let round = Round {
            number: used_number + 1,
            deadline,
            result: result.boxed().shared(),
        };
        latest.insert(round).clone()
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
        let rounds = &self.get_group().context.height_rounds;
        let (mut used_number, mut last_error) =
            (rounds.get_last_number(), self.create_timeout_error());
        loop {
            let round = rounds.join_round(self, used_number, deadline);
            let result = match round.deadline <= deadline {
                true => Ok(round.result.await),
                false => timeout_at(deadline, round.result).await,
            };
            let is_new = round.number > used_number;
            match result {
                Ok(Ok(height)) if is_new => return Ok(height.max(self.get_high_water_mark())),
                Ok(Err(error)) if is_new && error.is_immediate() => return Err(error),
                // The round had too little time for an answer, so the earlier error says more.
                Ok(Err(error)) if matches!(error.last_error, NodeError::NoAnswer) => {}
                Ok(Err(error)) => {
                    last_error = ReadError {
                        timeout: self.get_timeout(),
                        ..error
                    }
                }
                Ok(Ok(_)) | Err(_) => {}
            }
            if Instant::now() >= deadline {
                return Err(last_error);
            }
            used_number = round.number;
        }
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

//! `GetHead`, with the signatures of q validators that they had finalized no later block.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;
use tonic::Status;
use vatrena_client::proto::{Absence, GetHeadRequest, GetHeadResponse, encode_signatures};
use vatrena_execution::Settlements;
use vatrena_types::{
    AbsenceNonce, Assertion, AssertionCertificate, FinalizedBlock, Height, Predicate,
    ValidatorIndex, encode,
};

use crate::{
    absence::{create_quorum_error, parse_nonce, run_with_permit},
    finality::RecentBlocks,
    monitor::Freshness,
    reads::Read,
};

/// The least time between the first two attempts of a call. It doubles with each further one.
const INITIAL_ATTEMPT_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn read_head(
    read: &Read<'_>,
    request: GetHeadRequest,
) -> Result<GetHeadResponse, Status> {
    let (nonce, recent_blocks) = (parse_nonce(&request.nonce)?, &read.api.recent_blocks);
    let heights = recent_blocks.subscribe_head_height();
    (read.wait_for_height(heights, Height(request.minimum_height.max(1)), "finalized")).await?;
    let head = get_head(read);
    let timestamp_ms = head.header.timestamp_ms;
    let prove_head = async {
        let Some(nonce) = nonce else {
            return Ok((head, None));
        };
        let (head, absence) = certify_head(read, nonce).await?;
        Ok((head, Some(absence)))
    };
    let (head, later_blocks) = run_if_fresh(&read.api.freshness, timestamp_ms, prove_head).await?;
    Ok(GetHeadResponse {
        certificate: encode(&head.certificate.expect("a head is certified")).into(),
        block: encode(&head.header.get_summary()).into(),
        later_blocks,
    })
}

/// Checks the age of `timestamp_ms` before `round` starts. A certified head is at least one bulk round
/// trip old, which may exceed the age limit on a node that is current.
async fn run_if_fresh<T>(
    freshness: &Freshness,
    timestamp_ms: u64,
    round: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    freshness.check_timestamp(timestamp_ms)?;
    round.await
}

fn get_head(read: &Read<'_>) -> FinalizedBlock {
    (read.api.recent_blocks.get_head()).expect("the height is at least 1")
}

/// A validator that was ahead when it first saw `nonce` does not sign, so later heads are tried too. It
/// remembers that height, so the attempts end once this node has reached it. Before `retry_until`,
/// the expiry of an attempt ends the request only if no other attempt is pending.
pub(crate) async fn request_head_certificate(
    settlements: Settlements,
    recent_blocks: Arc<RecentBlocks>,
    requester: ValidatorIndex,
    nonce: AbsenceNonce,
    retry_until: Instant,
) -> Option<(FinalizedBlock, Arc<AssertionCertificate>)> {
    let (mut attempts, mut interval) = (FuturesUnordered::new(), INITIAL_ATTEMPT_INTERVAL);
    let mut heads = Vec::new();
    let certificate = loop {
        let head = recent_blocks.get_head()?;
        let (height, mut heights) = (head.header.height, recent_blocks.subscribe_head_height());
        let assertion = Assertion {
            height,
            timestamp_ms: head.header.timestamp_ms,
            predicate: Predicate::NoLaterBlock { nonce },
        };
        heads.push(head);
        attempts.push(settlements.certify_assertion(requester, assertion));
        let wait_for_later_head = async {
            sleep(interval).await;
            heights.wait_for(|later| *later > height).await.is_ok()
        };
        let wait_for_certificate = async {
            loop {
                let certificate = attempts.next().await?;
                if certificate.is_some() || Instant::now() >= retry_until {
                    break certificate;
                }
            }
        };
        tokio::select! {
            certificate = wait_for_certificate => break certificate?,
            true = wait_for_later_head => interval *= 2,
        }
    };
    // The certificate of one attempt also answers the others.
    let is_certified = |head: &FinalizedBlock| head.header.height == certificate.statement.height;
    Some((heads.into_iter().find(is_certified)?, certificate))
}

async fn certify_head(
    read: &Read<'_>,
    nonce: AbsenceNonce,
) -> Result<(FinalizedBlock, Absence), Status> {
    let (api, requester) = (read.api, read.principal.member.index);
    let permit = read
        .principal
        .member
        .head_permits
        .acquire_permit(read.principal.id)
        .await;
    let (settlements, recent_blocks) = (api.settlements.clone(), api.recent_blocks.clone());
    let run_attempts =
        request_head_certificate(settlements, recent_blocks, requester, nonce, Instant::now());
    let result = run_with_permit(permit, run_attempts).await;
    let (head, certificate) =
        result.ok_or_else(|| create_quorum_error(api, api.recent_blocks.get_head_height()))?;
    let (signatures, remaining_signatures) =
        encode_signatures(&certificate, &api.context.committee);
    let absence = Absence {
        height: head.header.height.0,
        timestamp_ms: head.header.timestamp_ms,
        signatures,
        remaining_signatures,
    };
    Ok((head, absence))
}

#[cfg(test)]
mod tests {
    use vatrena_client::get_max_state_age_ms;
    use vatrena_runtime::get_unix_time_ms;
    use vatrena_types::Parameters;

    use super::*;

    #[tokio::test]
    async fn head_that_exceeds_the_age_limit_during_its_round_is_served() {
        let parameters = Parameters::recommend_values(50, 4);
        let freshness = Freshness::new(&parameters);
        let timestamp_ms = get_unix_time_ms() - get_max_state_age_ms(&parameters) + 3_000;
        let slow_round = async {
            while freshness.check_timestamp(timestamp_ms).is_ok() {
                sleep(Duration::from_millis(50)).await;
            }
            Ok(())
        };
        let result = run_if_fresh(&freshness, timestamp_ms, slow_round).await;
        result.expect("the head was within the age limit when its round started");

        let result = run_if_fresh(&freshness, timestamp_ms, async { Ok(()) }).await;
        assert!(result.unwrap_err().message().contains("is behind"));
    }
}

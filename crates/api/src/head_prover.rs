//! The thread with which a follower proves that it is current. An upstream that is itself cut off can
//! deliver old blocks at any time, so neither the arrival of a block nor its timestamp shows that.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::time::sleep;
use vatrena_client::get_max_state_age_ms;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_types::ValidatorIndex;

use crate::{ApiState, block_age::Head, head::request_head_certificate};

/// The least time between the starts of two proofs. They overlap, so that their latency counts only once
/// toward the age limit.
const PROOF_INTERVAL: Duration = Duration::from_millis(500);
/// No member has this index, so the proofs have their own share of the follower's quota at its upstreams.
const REQUESTER: ValidatorIndex = ValidatorIndex(u16::MAX);

pub(crate) fn run_prover_thread(api: &Arc<ApiState>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    runtime.spawn(start_proofs(api.clone()));
    runtime.block_on(async {
        while !api.context.supervisor.is_stopping() {
            sleep(STOP_CHECK_INTERVAL).await;
        }
    });
    Ok(())
}

async fn start_proofs(api: Arc<ApiState>) {
    let mut head_heights = api.recent_blocks.subscribe_head_height();
    // Each proof costs every validator a signature.
    let renewal_age =
        Duration::from_millis(get_max_state_age_ms(&api.context.genesis.parameters) / 2);
    while head_heights.changed().await.is_ok() {
        let proven_head = api.proven_heads.lock().get_last_head();
        if proven_head.is_none_or(|head| head.seen_at.elapsed() >= renewal_age) {
            tokio::spawn(prove_head(api.clone()));
            sleep(PROOF_INTERVAL).await;
        }
    }
}

async fn prove_head(api: Arc<ApiState>) {
    // An upstream can delay the certificate, so it holds only as of the creation of its nonce.
    let (seen_at, nonce) = (Instant::now(), rand::random());
    let (settlements, recent_blocks) = (api.settlements.clone(), api.recent_blocks.clone());
    let max_age_ms = get_max_state_age_ms(&api.context.genesis.parameters);
    let retry_until = seen_at + Duration::from_millis(max_age_ms);
    let proof =
        request_head_certificate(settlements, recent_blocks, REQUESTER, nonce, retry_until).await;
    if let Some((block, _)) = proof {
        api.proven_heads.lock().record_head(Head {
            height: block.header.height,
            timestamp_ms: block.header.timestamp_ms,
            seen_at,
        });
    }
}

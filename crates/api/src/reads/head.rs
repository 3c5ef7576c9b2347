//! `GetHead`, with the proof that the log had no later block when the client created its nonce.

use tonic::Status;
use vatrena_proto::{GetHeadRequest, GetHeadResponse};
use vatrena_types::{AbsenceNonce, HeadProof, Height, encode};

use crate::{
    access::permits::run_with_permit,
    reads::{
        absence::{create_quorum_error, parse_nonce},
        call::Read,
    },
};

pub(crate) async fn read_head(
    read: &Read<'_>,
    request: GetHeadRequest,
) -> Result<GetHeadResponse, Status> {
    let proof = match parse_nonce(&request.nonce)? {
        Some(nonce) => Some(prove_head(read, nonce).await?),
        None => None,
    };
    let proven_height = proof
        .as_ref()
        .map(HeadProof::get_height)
        .unwrap_or_default();
    let minimum_height = proven_height.max(Height(request.minimum_height.max(1)));
    let recent_blocks = &read.api.recent_blocks;
    read.wait_for_height(
        recent_blocks.subscribe_head_height(),
        minimum_height,
        "finalized",
    )
    .await?;
    let head = recent_blocks.get_head().expect("the height is at least 1");
    Ok(GetHeadResponse {
        certificate: encode(&head.certificate.expect("a head is certified")).into(),
        block: encode(&head.header.get_summary()).into(),
        head_proof: proof.map(|proof| encode(&proof).into()).unwrap_or_default(),
    })
}

async fn prove_head(read: &Read<'_>, nonce: AbsenceNonce) -> Result<HeadProof, Status> {
    let (api, principal) = (read.api, &read.principal);
    let permit = principal
        .member
        .head_permits
        .acquire_permit(principal.id)
        .await;
    let proof = api.freshness.request_proof(HeadProof::hash_nonce(&nonce));
    run_with_permit(permit, async { proof.await.ok() })
        .await
        .ok_or_else(|| create_quorum_error(api, api.recent_blocks.get_head_height()))
}

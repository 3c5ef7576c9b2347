//! Has q validators sign that an account or a settlement does not exist.

use std::sync::Arc;

use bytes::Bytes;
use tonic::Status;
use vatrena_proto::{
    Absence, GetAccountRequest, GetSettlementRequest, get_account_response, get_settlement_response,
};
use vatrena_types::{AbsenceNonce, Assertion, Day, Height, Predicate};

use crate::{
    access::{
        permits::{AssertionPermit, run_with_permit},
        principal::Principal,
    },
    reads::call::Read,
    refusals::to_unavailable,
    state::ApiState,
};

/// Returns the encoded signatures of q validators on `assertion`.
pub(crate) async fn collect_signatures(
    api: &ApiState,
    principal: &Principal,
    permit: impl Into<Arc<AssertionPermit>>,
    assertion: Assertion,
) -> Result<Bytes, Status> {
    let (settlements, requester) = (api.settlements.clone(), principal.member.index);
    let height = assertion.height;
    let certify_assertion =
        async move { settlements.certify_assertion(requester, assertion).await };
    let certificate = run_with_permit(permit, certify_assertion).await;
    let certificate = certificate.ok_or_else(|| create_quorum_error(api, height))?;
    Ok(vatrena_types::encode(&certificate.signatures).into())
}

pub(crate) fn create_quorum_error(api: &ApiState, height: Height) -> Status {
    Status::unavailable(format!(
        "fewer than {} validators have confirmed the answer at height {height} in time",
        api.context.membership.get_value().committee.get_quorum()
    ))
}

/// Like [`Read::read_settlement`], with the signatures on an absence if the request has a nonce.
pub(crate) async fn read_settlement(
    read: &Read<'_>,
    request: &GetSettlementRequest,
) -> Result<get_settlement_response::Result, Status> {
    use get_settlement_response::Result::{Absence, Settlement};
    let build_predicate = |nonce| {
        Some(Predicate::ClaimUnused {
            nonce,
            claim: request.parse_claim().ok()?,
            business_date: Day(request.business_date.try_into().ok()?),
        })
    };
    let read_result = || read.read_settlement(request);
    certify_result(
        read,
        &request.nonce,
        build_predicate,
        read_result,
        |result| match result {
            Absence(absence) => Some(absence),
            Settlement(_) => None,
        },
    )
    .await
}

/// Like [`Read::read_account`], with the signatures on an absence if the request has a nonce.
pub(crate) async fn read_account(
    read: &Read<'_>,
    request: &GetAccountRequest,
) -> Result<get_account_response::Result, Status> {
    use get_account_response::Result::{Absence, Proof};
    let build_predicate = |nonce| {
        let name = request.name.parse().ok()?;
        Some(Predicate::AccountAbsent { nonce, name })
    };
    let read_result = || read.read_account(request);
    certify_result(
        read,
        &request.nonce,
        build_predicate,
        read_result,
        |result| match result {
            Absence(absence) => Some(absence),
            Proof(_) => None,
        },
    )
    .await
}

/// Returns `None` if the request asks for no signatures.
pub(crate) fn parse_nonce(nonce: &[u8]) -> Result<Option<AbsenceNonce>, Status> {
    let parsed = (!nonce.is_empty()).then(|| nonce.try_into());
    parsed.transpose().map_err(|_| {
        Status::invalid_argument(format!("nonce has {} bytes, expected 0 or 16", nonce.len()))
    })
}

/// Returns the result of `read_result`, which validates the request. An absence gets its signatures.
async fn certify_result<T, Call: Future<Output = Result<T, Status>>>(
    &Read { api, principal, .. }: &Read<'_>,
    nonce: &[u8],
    build_predicate: impl Fn(AbsenceNonce) -> Option<Predicate>,
    read_result: impl Fn() -> Call,
    find_absence: fn(&mut T) -> Option<&mut Absence>,
) -> Result<T, Status> {
    let (nonce, mut result) = (parse_nonce(nonce)?, read_result().await?);
    let Some((absence, predicate)) =
        find_absence(&mut result).and_then(|absence| Some((absence, build_predicate(nonce?)?)))
    else {
        return Ok(result);
    };
    let (mut heights, mut absence_height) = (api.settlements.subscribe_height(), absence.height);
    let assertion = Assertion {
        height: Height(absence.height),
        timestamp_ms: absence.timestamp_ms,
        predicate,
    };
    let certify_absence = async {
        let permit = principal
            .member
            .absence_permits
            .acquire_permit(principal.id)
            .await;
        collect_signatures(api, principal, permit, assertion).await
    };
    // Validators do not sign if a later block has the subject.
    let wait_for_subject = async {
        loop {
            let is_later = |height: &Height| height.0 > absence_height;
            (heights.wait_for(is_later).await.map(drop)).map_err(to_unavailable)?;
            let mut result = read_result().await?;
            match find_absence(&mut result) {
                Some(absence) => absence_height = absence.height,
                None => return Ok(result),
            }
        }
    };
    tokio::select! {
        signatures = certify_absence => absence.signatures = signatures?,
        result = wait_for_subject => return result,
    }
    Ok(result)
}

//! Has q validators sign that an account or a settlement does not exist.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::Status;
use vatrena_proto::{
    Absence, GetAccountRequest, GetSettlementRequest, get_account_response, get_settlement_response,
};
use vatrena_types::{AbsenceNonce, Assertion, Day, Height, Predicate};

use crate::{
    ApiState,
    access::Principal,
    reads::{Read, to_unavailable},
};

/// For each member: the absences that await their signatures, and likewise the heads and the small pages of feeds.
const MEMBER_PERMIT_COUNT: usize = 128;
/// Those that one credential may hold or wait for.
const CREDENTIAL_PERMIT_COUNT: usize = 112;
/// Validators still work for a call that was cancelled, so it keeps its permit until they have signed,
/// but at most this long.
const CANCELLED_PERMIT_DELAY: Duration = Duration::from_secs(1);

/// Bounds the work that one member's reads cause at the validators.
pub(crate) struct AssertionPermits {
    member: Arc<Semaphore>,
    /// By [`Principal::id`]. Excess calls wait here, and not ahead of the member's other credentials.
    credentials: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

pub(crate) struct AssertionPermit {
    member: OwnedSemaphorePermit,
    _credential: Option<OwnedSemaphorePermit>,
}

impl AssertionPermit {
    pub fn get_count(&self) -> usize {
        self.member.num_permits()
    }
}

impl Default for AssertionPermits {
    fn default() -> Self {
        Self::new(MEMBER_PERMIT_COUNT)
    }
}

impl AssertionPermits {
    fn new(permit_count: usize) -> Self {
        Self {
            member: Semaphore::new(permit_count).into(),
            credentials: Mutex::default(),
        }
    }

    pub async fn acquire_permit(&self, credential_id: u64) -> AssertionPermit {
        let credential = self
            .get_credential_semaphore(credential_id)
            .acquire_owned()
            .await;
        let member = self.member.clone().acquire_owned().await;
        AssertionPermit {
            member: member.expect("the semaphore is never closed"),
            _credential: credential.ok(),
        }
    }

    /// It delays no call that is waiting, so no credential's share applies.
    pub fn try_acquire_permits(&self, count: u32) -> Option<AssertionPermit> {
        Some(AssertionPermit {
            member: self.member.clone().try_acquire_many_owned(count).ok()?,
            _credential: None,
        })
    }

    fn get_credential_semaphore(&self, credential_id: u64) -> Arc<Semaphore> {
        let mut credentials = self.credentials.lock();
        if let Some(semaphore) = credentials.get(&credential_id).and_then(Weak::upgrade) {
            return semaphore;
        }
        if credentials.len() == credentials.capacity() {
            credentials.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(CREDENTIAL_PERMIT_COUNT));
        credentials.insert(credential_id, Arc::downgrade(&semaphore));
        semaphore
    }
}

/// Runs `work` in a task of its own, which holds `permit` even if the caller is cancelled.
pub(crate) async fn run_with_permit<T: Send + 'static>(
    permit: AssertionPermit,
    work: impl Future<Output = Option<T>> + Send + 'static,
) -> Option<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let wait_for_release = async {
            sender.closed().await;
            tokio::time::sleep(CANCELLED_PERMIT_DELAY).await;
        };
        let result = tokio::select! {
            result = work => result,
            () = wait_for_release => None,
        };
        drop(permit);
        _ = sender.send(result);
    });
    receiver.await.ok()?
}

/// Returns the encoded signatures of q validators on `assertion`.
pub(crate) async fn collect_signatures(
    api: &ApiState,
    principal: &Principal,
    permit: AssertionPermit,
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn the_backlog_of_one_credential_delays_no_other() {
        let permits = AssertionPermits::default();
        let mut calls = Vec::from_iter((0..1_000).map(|_| Box::pin(permits.acquire_permit(0))));
        let held_permits = Vec::from_iter(calls.iter_mut().filter_map(FutureExt::now_or_never));
        assert!(held_permits.len() > MEMBER_PERMIT_COUNT / 2);
        assert!(permits.acquire_permit(1).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_call_keeps_its_permit_only_while_validators_work() {
        let (short_duration, long_duration) = (CANCELLED_PERMIT_DELAY / 10, Duration::MAX);
        for (work_duration, expected) in [
            (short_duration, short_duration),
            (long_duration, CANCELLED_PERMIT_DELAY),
        ] {
            let (permits, started_at) = (AssertionPermits::new(1), Instant::now());
            let work = tokio::time::sleep(work_duration).map(Some);
            let call = run_with_permit(permits.acquire_permit(0).await, work);
            assert_eq!(call.now_or_never(), None);
            drop(permits.acquire_permit(0).await);
            assert_eq!(started_at.elapsed(), expected);
        }
    }
}

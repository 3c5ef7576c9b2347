//! The permits that bound how many assertions and head proofs a member has in progress.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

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
    /// By `Principal::id`. Excess calls wait here, and not ahead of the member's other credentials.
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
    permit: impl Into<Arc<AssertionPermit>>,
    work: impl Future<Output = Option<T>> + Send + 'static,
) -> Option<T> {
    let permit = permit.into();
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

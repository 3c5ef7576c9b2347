//! Runs the group's [`Backlog`](vatrena_load_control::Backlog) of submissions on a timer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use vatrena_load_control::RELEASE_INTERVAL;
use vatrena_types::{Operation, Transaction};

use crate::context::GroupContext;

/// Exceeds the start time of every submission.
const PROMPTED_PRIORITY_OFFSET: Duration = Duration::from_secs(1 << 40);

#[derive(Default)]
pub(crate) struct Backlog {
    entries: Mutex<vatrena_load_control::Backlog<oneshot::Sender<()>>>,
    /// Whether there are entries, which is when the release task runs.
    is_active: AtomicBool,
}

impl Backlog {
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }
}

/// The answer to an instant payment has a deadline, so it precedes all payments. What another bank has prompted
/// follows them.
fn compute_priority_time(operation: Operation, started_at: Duration) -> Duration {
    match operation {
        Operation::Accept { .. } | Operation::Reject { .. } => Duration::ZERO,
        Operation::Return { .. } | Operation::RefuseRecall { .. } => {
            PROMPTED_PRIORITY_OFFSET + started_at
        }
        _ => started_at,
    }
}

/// Returns a receiver that completes when the submission of `transaction` should try again.
pub(crate) fn join_backlog(
    context: &Arc<GroupContext>,
    transaction: &Transaction,
    started_at: Instant,
) -> oneshot::Receiver<()> {
    let (sender, receiver) = oneshot::channel();
    let mut entries = context.backlog.entries.lock();
    let priority_time = compute_priority_time(
        transaction.get_body().operation,
        context.get_time(started_at),
    );
    entries.push_entry(priority_time, sender);
    if !context.backlog.is_active.swap(true, Relaxed) {
        tokio::spawn(release_backlog(context.clone()));
    }
    receiver
}

async fn release_backlog(context: Arc<GroupContext>) {
    let mut is_active = true;
    while is_active {
        let slept_at = Instant::now();
        sleep(RELEASE_INTERVAL).await;
        let mut entries = context.backlog.entries.lock();
        let released = entries.release_entries(
            &mut context.policy.lock(),
            slept_at.elapsed(),
            context.get_time(Instant::now()),
            oneshot::Sender::is_closed,
        );
        is_active = !entries.is_empty();
        context.backlog.is_active.store(is_active, Relaxed);
        drop(entries);
        released.into_iter().for_each(|sender| _ = sender.send(()));
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::{
        IdDigest, IdNamespace, PaymentDetails, ReasonCode, TransactionBody, Uetr,
        testing::{TestNetwork, derive_key, get_euro},
    };

    use super::*;
    use crate::ClientGroup;

    #[test]
    fn returns_follow_later_payments_and_keep_their_order() {
        let payment = TestNetwork::new(1).sign_payment("alice", 0, "bob", 1);
        let (body, reason) = (payment.get_body(), ReasonCode::NARRATIVE);
        let payer = body.payer;
        let return_operation = Operation::Return {
            payee: payer,
            currency: get_euro(),
            amount: 1,
            reason,
        };
        let times = [
            (body.operation, 1_000_000),
            (return_operation, 1),
            (Operation::RefuseRecall { payer, reason }, 2),
        ]
        .map(|(operation, time_s)| compute_priority_time(operation, Duration::from_secs(time_s)));
        assert!(
            times.is_sorted_by(|first, second| first < second),
            "{times:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_released_before_an_older_payment() {
        let network = TestNetwork::with_payment_ids(1, None);
        let (group, payment) = (
            ClientGroup::new(&network.genesis),
            network.sign_payment("alice", 0, "bob", 1),
        );
        let body = TransactionBody {
            operation: Operation::Accept {
                payment: IdDigest(1).into(),
            },
            ..*payment.get_body()
        };
        let details = PaymentDetails {
            namespace: IdNamespace::Answer,
            uetr: Some(Uetr::from_random_bytes([1; 16])),
            ..PaymentDetails::default()
        };
        let answer = Transaction::sign_with_ids(body, &details, [0; 16], &[], &derive_key("alice"));
        let (context, second) = (&group.context, Duration::from_secs(1));
        let _payment_release = join_backlog(context, &payment, Instant::now() + second);
        let mut release = join_backlog(context, &answer.unwrap(), Instant::now() + 2 * second);
        let mut senders = context.backlog.entries.lock().release_entries(
            &mut context.policy.lock(),
            second,
            Duration::ZERO,
            |_| false,
        );
        senders.remove(0).send(()).unwrap();
        assert_eq!(release.try_recv(), Ok(()));
    }
}

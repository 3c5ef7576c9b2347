//! Probes of demoted validators. A probe is a duplicate, so no payment depends on its result.

use std::sync::atomic::Ordering;

use tokio::time::{Instant, timeout};
use vatrena_types::Transaction;

use crate::{
    ClientGroup,
    connection::{Event, Inbox},
    failover::Stage,
};

/// Sends `transaction` to a demoted validator if a probe is due, and records whether that validator
/// commits and settles it as fast as the others would.
pub(crate) fn start_due_probe(group: &ClientGroup, transaction: &Transaction, now: Instant) {
    let Some(validator_index) = group.context.scoreboard.lock().take_due_probe(now) else {
        return;
    };
    let context = group.context.clone();
    context.counters.probes.fetch_add(1, Ordering::Relaxed);
    let inbox = Inbox::new(transaction.clone());
    let copy = group
        .get_shared_connection(validator_index, now)
        .send_copy(&inbox, now);
    tokio::spawn(async move {
        let wait_for_event = |stage| {
            timeout(
                context.hedge_policy.lock().get_latency_limit(stage),
                inbox.receive_event(),
            )
        };
        let is_timely = matches!(
            wait_for_event(Stage::Commit).await,
            Ok((_, Event::Committed(_)))
        ) && matches!(
            wait_for_event(Stage::Settlement).await,
            Ok((_, Event::Settled(_) | Event::NotFinal(_)))
        );
        drop(copy);
        context
            .scoreboard
            .lock()
            .record_probe(validator_index, is_timely, Instant::now());
    });
}

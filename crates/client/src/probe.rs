//! Probes of demoted validators. A probe is a duplicate, so no payment depends on its result.

use std::sync::{Arc, atomic::Ordering};

use tokio::time::{Instant, timeout};
use vatrena_load_control::Stage;

use crate::{
    ClientGroup, NodeIndex,
    connection::{Connection, Event, Inbox},
    context::GroupContext,
};

/// Sends the transaction of `original` to a demoted validator. The connection reports its receipts to
/// the policy like any others, and this reports their absence.
pub(crate) fn start_probe(
    group: &ClientGroup,
    validator_index: NodeIndex,
    original: &Arc<Inbox>,
    now: Instant,
) {
    let (context, original) = (group.context.clone(), original.clone());
    context.counters.probes.fetch_add(1, Ordering::Relaxed);
    let connection = group.get_shared_connection(validator_index, now);
    tokio::spawn(async move {
        if let Some(stage) = find_late_stage(&context, connection, &original).await {
            let [sent_at, now] = [now, Instant::now()].map(|time| context.get_time(time));
            (context.policy.lock()).record_loss(validator_index, stage, sent_at, now);
        }
    });
}

/// A refusal or a failed connection is no loss: it costs a payment almost no time.
async fn find_late_stage(
    context: &GroupContext,
    connection: Arc<Connection>,
    original: &Inbox,
) -> Option<Stage> {
    let get_timeout = |stage| context.policy.lock().get_timeout(stage);
    let handshake = timeout(get_timeout(Stage::Commit), connection.get_rpc_client());
    if !matches!(handshake.await, Ok(Ok(_))) || !original.claim_for_sending() {
        return None;
    }
    let inbox = Inbox::new(original.transaction.clone());
    let _copy = connection.send_copy(&inbox, Instant::now());
    let receive_answer = || async {
        loop {
            match inbox.receive_event().await {
                (_, Event::Demoted) => {}
                answer => return answer,
            }
        }
    };
    let wait_for_event = |stage| timeout(get_timeout(stage), receive_answer());
    match wait_for_event(Stage::Commit).await {
        Ok((_, Event::Committed(_))) => {
            (wait_for_event(Stage::Settlement).await.is_err()).then_some(Stage::Settlement)
        }
        result => result.is_err().then_some(Stage::Commit),
    }
}

//! Submits each payment at its scheduled time, however many are outstanding.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, timeout_at};
use vatrena_client::{Submission, SubmitError};
use vatrena_types::ValidatorIndex;

use super::clients::KnownOutcome;
use super::dispatch::dispatch_tasks;
use super::signing::{SignedPayment, describe_payment};
use super::tail::PaymentTrace;
use super::traffic::PlannedPayment;
use super::{LoadContext, RECEIPT_TIMEOUT};
use crate::history::{PaymentClass, Verdict, get_hash_prefix};

/// Runs the payments of one shard. Returns once each has a settlement receipt, has been refused or has timed out.
pub async fn submit_payments(
    context: Arc<LoadContext>,
    mut payments: Receiver<Vec<SignedPayment>>,
) {
    let remaining = context
        .clock
        .get_remaining((context.run_duration + RECEIPT_TIMEOUT).as_secs_f64());
    let deadline = Instant::now() + remaining;
    let chunks = stream::poll_fn(|task_context| payments.poll_recv(task_context));
    let tasks = chunks.flat_map(stream::iter).map(|payment| {
        let (context, submit_time) = (context.clone(), payment.planned.submit_time);
        (submit_time, async move {
            super::feeds::start_absence_lookups(&context, &payment);
            run_payment(&context, payment, deadline).await
        })
    });
    dispatch_tasks(&context.clock, tasks).await;
}

async fn run_payment(context: &LoadContext, payment: SignedPayment, deadline: Instant) {
    let planned = payment.planned;
    let tracked = &context.pool.clients[planned.client_index];
    let is_valid = planned.tag.class != PaymentClass::InvalidSignature;
    {
        let mut records = context.records.lock();
        records.history.record_submission(planned.tag);
        let statistics = &mut records.statistics;
        statistics
            .scheduling_lag
            .record_latency(get_latency(context, &planned));
        match is_valid {
            true => statistics.record_submission(planned.submit_time),
            false => statistics.counters.add_count("invalid_sent", 1),
        }
        if planned.duplicate_offset.is_some() {
            statistics.counters.add_count("duplicates_sent", 1);
        }
    }
    let mut submission = tracked.client.submit(payment.transaction);
    if let Some(offset) = planned.duplicate_offset {
        let validator = (tracked.preferred_validator + offset) % context.plan.workload.validators;
        submission.send_copy_to(ValidatorIndex::from_usize(validator));
    }
    if !is_valid {
        _ = timeout_at(deadline, wait_for_refusal(context, &planned, submission)).await;
    } else if timeout_at(
        deadline,
        repeat_until_settled(context, &planned, submission),
    )
    .await
    .is_err()
    {
        context
            .records
            .lock()
            .statistics
            .counters
            .add_count("timeouts", 1);
    }
}

/// Each submission has the library's own deadline. One that ends without a receipt is counted, and
/// the payment is submitted again, as an application would do.
async fn repeat_until_settled(
    context: &LoadContext,
    planned: &PlannedPayment,
    mut submission: Submission,
) {
    let mut is_committed = false;
    while let Err(error) =
        wait_for_receipts(context, planned, &mut submission, &mut is_committed).await
    {
        {
            let mut records = context.records.lock();
            match error {
                SubmitError::NotSent { .. } => records.statistics.counters.add_count("not_sent", 1),
                SubmitError::Unknown { .. } => {
                    records.statistics.counters.add_count("outcome_unknown", 1)
                }
                _ => {
                    let message = format!("valid payment {:?} failed: {error}", planned.tag);
                    return records.history.add_violation("P6", message);
                }
            }
        }
        let client = &context.pool.clients[planned.client_index].client;
        submission = client.submit(submission.get_transaction().clone());
    }
}

fn get_latency(context: &LoadContext, planned: &PlannedPayment) -> Duration {
    context.clock.get_elapsed(planned.submit_time.as_secs_f64())
}

async fn wait_for_refusal(
    context: &LoadContext,
    planned: &PlannedPayment,
    mut submission: Submission,
) {
    let result = submission.wait_for_commit().await;
    let mut records = context.records.lock();
    match result {
        Ok(_) => {
            let message = format!("payment {:?} has a commit receipt", planned.tag);
            records.history.add_violation("P6", message);
        }
        Err(SubmitError::Invalid(_)) => records.statistics.counters.add_count("invalid_refused", 1),
        Err(_) => {}
    }
}

async fn wait_for_commit(
    context: &LoadContext,
    planned: &PlannedPayment,
    submission: &mut Submission,
) -> Result<(), SubmitError> {
    let tracked = &context.pool.clients[planned.client_index];
    let committed = submission.wait_for_commit().await?;
    let latency = get_latency(context, planned);
    let final_validator = committed.validator_index;
    let (height, hash) = (
        committed.get_height(),
        get_hash_prefix(&committed.get_block_hash().0),
    );
    let block_time_s =
        (context.clock).convert_timestamp(committed.receipt.proof.get_block().timestamp_ms);
    tracked.raise_seen_height(height);
    let history = submission.get_history();
    let convert_instant = |instant: Instant| context.clock.convert_instant(instant.into_std());
    let submit_time_s = planned.submit_time.as_secs_f64();
    let trace = PaymentTrace {
        times_s: [
            submit_time_s,
            convert_instant(history.started_at),
            convert_instant(history.committed_copy_sent_at.unwrap_or(history.started_at)),
            block_time_s,
            submit_time_s + latency.as_secs_f64(),
        ],
        first_validator: history.first_validator.unwrap_or(final_validator).into(),
        load_process: context.process,
        is_rerouted: history.first_validator != Some(final_validator),
        copy_count: history.copy_count,
    };
    {
        let mut records = context.records.lock();
        records.history.record_commit(planned.tag, height, hash);
        let statistics = &mut records.statistics;
        statistics.record_commit(planned.submit_time, latency, context.run_duration);
        statistics.record_trace(&trace);
        statistics
            .block_to_receipt
            .record_latency(context.clock.get_elapsed(block_time_s));
    }
    Ok(())
}

async fn wait_for_receipts(
    context: &LoadContext,
    planned: &PlannedPayment,
    submission: &mut Submission,
    is_committed: &mut bool,
) -> Result<(), SubmitError> {
    let tracked = &context.pool.clients[planned.client_index];
    let record = describe_payment(submission.get_transaction()).expect("a generated payment");
    // Lookups use both kinds of id.
    let mut claims: Vec<_> = submission.get_transaction().get_claims().collect();
    let claim = claims.swap_remove(planned.tag.serial as usize % claims.len());
    if !*is_committed {
        wait_for_commit(context, planned, submission).await?;
        *is_committed = true;
    }
    let settled = submission.wait_for_settlement().await?;
    let latency = get_latency(context, planned);
    let (header, outcome) = (&settled.receipt.proof.header, settled.get_outcome());
    let verdict = Verdict::from_outcome(outcome);
    tracked.raise_seen_height(u64::from(header.height));
    *tracked.last_outcome.lock() = Some(KnownOutcome {
        claim,
        height: u64::from(header.height),
        outcome,
    });
    let mut records = context.records.lock();
    (records.history).record_settlement(
        &record,
        u64::from(header.height),
        get_hash_prefix(&header.block_hash.0),
        verdict,
    );
    records
        .statistics
        .record_settlement(planned.submit_time, latency);
    let block_time_s = context.clock.convert_timestamp(header.timestamp_ms);
    let block_age = context.clock.get_elapsed(block_time_s);
    (records.statistics.settlement_lag).record_read(planned.submit_time, Some(block_age));
    if !verdict.is_success() {
        records.statistics.counters.add_count("rejected", 1);
    }
    Ok(())
}

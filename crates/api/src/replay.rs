//! Answers a transaction whose sequence or id is already consumed, from the log.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, timeout_at};
use tonic::Status;
use vatrena_client::proto::{Commit, Settlement, submit_response::Event};
use vatrena_execution::LookupError;
use vatrena_types::{CommitProof, Operation, Outcome, SettlementReceipt, Transaction, encode};

use crate::{
    ApiState,
    access::Principal,
    admission::{refuse_as_overloaded, refuse_as_unavailable},
    commits::find_finality,
    reads::to_unavailable,
    session::Ticket,
    settlements::encode_settlement,
};

/// The first transaction is executed, but its block may not be certified yet. After this wait the copy
/// is stored like a new transaction, so that late certificates do not delay its commit.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_millis(100);

/// Answers `transaction`, whose signature is verified, without storing it if the log has its outcome.
pub(crate) fn start_answer(api: &Arc<ApiState>, transaction: Transaction, mut ticket: Ticket) {
    let (shard, api) = (&api.shards[ticket.session.shard_index], api.clone());
    shard.spawn(async move {
        let principal = &ticket.session.principal;
        if let Err(status) = api.read_pool.check_capacity(principal) {
            return ticket.push_response(Event::Refusal(refuse_as_overloaded(status.message())));
        }
        match find_answers(&api, principal, &transaction).await {
            Ok(None) => {
                ticket.is_replay_stored = true;
                api.ingress_queue.requeue_transaction(transaction, ticket);
            }
            Ok(Some(events)) => {
                api.context
                    .metrics
                    .update_report(|report| report.replay_count += 1);
                events
                    .into_iter()
                    .for_each(|event| ticket.push_response(event));
            }
            Err(status) => {
                ticket.push_response(Event::Refusal(refuse_as_unavailable(status.message())))
            }
        }
    });
}

/// Returns `None` if the first outcome is not certified in time.
async fn find_answers(
    api: &ApiState,
    principal: &Arc<Principal>,
    transaction: &Transaction,
) -> Result<Option<Vec<Event>>, Status> {
    let deadline = Instant::now() + CERTIFICATION_TIMEOUT;
    let mut certified_height = api.settlements.subscribe_height();
    loop {
        certified_height.mark_unchanged();
        let submitted = transaction.clone();
        let read_answers = move |api: &ApiState, principal: &Principal| {
            let first = api.settlements.find_first_settlement(&submitted);
            // A reservation only needs its id to be used, so it does not depend on an archive that may
            // be unmounted.
            if first.is_err()
                && submitted.get_body().operation == Operation::ReserveId
                && api.settlements.has_consumed_claim(&submitted)
            {
                return Ok(Some(vec![Event::NonFinalOutcome(u32::from(
                    Outcome::IdUsed.to_code(),
                ))]));
            }
            let Some(first) = first.map_err(to_unavailable)? else {
                return Ok(None);
            };
            let commit = (first.transaction == submitted).then(|| prove_commit(api, &first));
            let last_event = disclose_first_settlement(api, principal, &submitted, &first);
            let last_event =
                last_event.unwrap_or(Event::NonFinalOutcome(u32::from(Outcome::IdUsed.to_code())));
            Ok(Some(
                commit
                    .transpose()?
                    .into_iter()
                    .chain([last_event])
                    .collect(),
            ))
        };
        if let Some(events) = api.read_pool.run_read(principal, read_answers).await? {
            return Ok(Some(events));
        }
        match timeout_at(deadline, certified_height.changed()).await {
            Ok(result) => result.map_err(to_unavailable)?,
            Err(_) => return Ok(None),
        }
    }
}

/// Rebuilds the commit proof of a settled transaction.
fn prove_commit(api: &ApiState, receipt: &SettlementReceipt) -> Result<Event, Status> {
    let (height, proof) = (receipt.proof.header.height, &receipt.proof);
    let describe_absence = || Status::unavailable(format!("block {height} is being repaired"));
    let block = api.get_block(height).map_err(to_unavailable)?;
    let header = block.ok_or_else(describe_absence)?.header;
    let finality = find_finality(api, height).map_err(to_unavailable)?;
    let finality = finality.ok_or_else(describe_absence)?;
    let position = header.iter_batches().nth(proof.batch_path.index as usize);
    let (lane, lane_height) = position.ok_or_else(describe_absence)?;
    let lane_entry = header.lanes[usize::from(lane)];
    let batches =
        (lane_height..=lane_entry.height).map(|height| api.context.log.read_batch(lane, height));
    let batches = batches
        .collect::<Result<Vec<_>, _>>()
        .map_err(to_unavailable)?;
    let proof = CommitProof {
        transaction_path: batches[0]
            .build_tree()
            .get_path(proof.result_path.index as usize),
        batches: batches.iter().map(|batch| *batch.get_header()).collect(),
        lane_entry,
        lane_path: header.build_lane_tree().get_path(lane.into()),
        blocks: finality.blocks,
    };
    Ok(Event::Commit(Commit {
        proof: encode(&proof).into(),
        certificate: encode(&finality.certificate).into(),
    }))
}

/// Returns the settlement of `first`, which consumed a claim of `submitted`, if the principal may see it.
/// Otherwise returns `date_out_of_range` if `first` has reused an id after the range of that business date.
fn disclose_first_settlement(
    api: &ApiState,
    principal: &Principal,
    submitted: &Transaction,
    first: &SettlementReceipt,
) -> Option<Event> {
    let settlement = encode_settlement(first);
    if first.transaction.get_id() == submitted.get_id() {
        return Some(Event::Settlement(Settlement {
            transaction: Bytes::new(),
            ..settlement
        }));
    }
    api.settlements.read_ledger(|ledger| {
        if principal.can_learn_conflict(ledger, submitted, first) {
            return Some(Event::Settlement(settlement));
        }
        // `id_used` would be a rejection, although `submitted` may have settled before its id lapsed.
        let is_reused =
            !(ledger.get_id_retention()).is_conflict_final(first, submitted.get_business_date());
        (is_reused && principal.can_learn_outcome(ledger, submitted)).then_some(
            Event::NonFinalOutcome(u32::from(Outcome::DateOutOfRange.to_code())),
        )
    })
}

/// Answers a stored transaction that consumed nothing, with the receipt of the one that consumed its
/// sequence or one of its ids if there is one.
pub(crate) fn answer_non_final_outcome(
    api: &ApiState,
    principal: &Principal,
    submitted: &Transaction,
    outcome: Outcome,
) -> Event {
    let find_disclosure = || -> Result<Option<Event>, LookupError> {
        // Such a transaction names the ids of another member, whose receipts are not an answer to it.
        if outcome == Outcome::WrongMember {
            return Ok(None);
        }
        let first = api.settlements.find_first_settlement(submitted)?;
        Ok(first.and_then(|first| disclose_first_settlement(api, principal, submitted, &first)))
    };
    match find_disclosure() {
        Ok(Some(event)) => event,
        _ if !api
            .settlements
            .read_ledger(|ledger| principal.can_learn_outcome(ledger, submitted)) =>
        {
            Event::NonFinalOutcome(u32::from(Outcome::WrongKey.to_code()))
        }
        Ok(None) => Event::NonFinalOutcome(u32::from(outcome.to_code())),
        Err(error) => Event::UnreadableSettlement(error.to_string()),
    }
}

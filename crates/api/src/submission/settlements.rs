//! The settlements thread: issues settlement proofs for committed own batches, in block order.
//!
//! It is separate from the commits thread because the outcomes of a block may need the disk. The
//! lookups for duplicates run in the read pool, in their submitter's turn.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use tokio::time::Instant;
use vatrena_proto::{CertificateKind, Settlement, submit_response::Event};
use vatrena_types::{Approval, Height, Outcome, SettlementReceipt, Transaction, encode};

use crate::{
    access::{principal::Principal, quota::Charge},
    reads::call::delay_denial,
    state::{
        ApiState,
        own_batches::{CommittedBlock, OwnBatch},
        session::{Deliveries, Ticket},
    },
    submission::replay::{AnswerReader, group_by_session, report_outcome},
};

pub(crate) fn run_settlement_thread(api: &Arc<ApiState>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let mut settled_height = api.settlements.subscribe_height();
    while !api.context.supervisor.is_stopping() {
        let wait_for_block = async {
            let height = api.committed_batches.wait_for_oldest_height().await;
            settled_height
                .wait_for(|settled| *settled >= height)
                .await
                .is_ok()
        };
        let is_ready = runtime.block_on(async {
            tokio::select! {
                is_ready = wait_for_block => is_ready,
                () = api.context.supervisor.wait_for_stop() => false,
            }
        });
        let Some(block) = is_ready
            .then(|| api.committed_batches.pop_oldest())
            .flatten()
        else {
            break;
        };
        answer_block(api, block);
    }
    Ok(())
}

fn answer_block(api: &Arc<ApiState>, CommittedBlock { height, batches }: CommittedBlock) {
    let mut deliveries = Deliveries::new(&api.shards);
    let unreadable =
        || Event::UnreadableSettlement(format!("the outcomes of block {height} are not readable"));
    let Ok(Some(results)) = api.settlements.get_block(height) else {
        for ticket in batches.into_iter().flat_map(|own| own.tickets) {
            deliveries.add_final(ticket, unreadable());
        }
        return deliveries.flush_answers();
    };
    let certificate = Bytes::from(encode(results.get_certificate()));
    let mut lookups = Vec::new();
    for OwnBatch { batch, tickets } in batches {
        let Some(prover) = results.create_prover(&batch) else {
            for ticket in tickets {
                deliveries.add_final(ticket, unreadable());
            }
            continue;
        };
        // A client that has disconnected is charged too.
        let now = api.principals.get_time();
        let outcomes = batch.get_transactions().iter().zip(prover.get_outcomes());
        for (ticket, (transaction, &outcome)) in tickets.iter().zip(outcomes) {
            charge_outcome(api, ticket, now, transaction, (outcome, height));
        }
        for (index, ticket) in tickets
            .into_iter()
            .enumerate()
            .filter(|(_, ticket)| !ticket.session.is_closed())
        {
            let copy_transaction = || batch.get_transactions()[index].clone();
            let Some(proof) = prover.prove_outcome(index) else {
                let outcome = prover.get_outcomes()[index];
                lookups.push((Lookup::NoEffect(copy_transaction(), outcome), ticket));
                continue;
            };
            if proof.outcome.is_duplicate() {
                let receipt = SettlementReceipt {
                    transaction: copy_transaction(),
                    proof,
                    certificate: results.get_certificate().clone(),
                };
                lookups.push((Lookup::Duplicate(receipt), ticket));
                continue;
            }
            let certificate = ticket.session.certificate_group.claim_certificate(
                CertificateKind::Result,
                height,
                &certificate,
            );
            let settlement = Settlement {
                proof: encode(&proof).into(),
                certificate,
                ..Settlement::default()
            };
            deliveries.add_final(ticket, Event::Settlement(settlement));
        }
        deliveries.flush_answers();
    }
    deliveries.flush_answers();
    for group in group_by_session(lookups) {
        api.shards[group[0].1.session.shard_index].spawn_task(answer_lookups(api.clone(), group));
    }
}

/// A stored transaction whose answer depends on earlier ones. Its ticket bounds the queued lookups.
#[derive(Clone)]
enum Lookup {
    NoEffect(Transaction, Outcome),
    Duplicate(SettlementReceipt),
}

/// Answers `group`, whose tickets are of one stream.
async fn answer_lookups(api: Arc<ApiState>, group: Vec<(Lookup, Ticket)>) {
    let (lookups, tickets): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    let read_answers = move |api: &ApiState, principal: &Principal| {
        let mut reader = AnswerReader::new(api, principal);
        Ok(Vec::from_iter(lookups.iter().map(|lookup| match lookup {
            Lookup::NoEffect(transaction, outcome) => {
                reader.answer_non_final_outcome(transaction, *outcome)
            }
            Lookup::Duplicate(receipt) => reader.answer_duplicate(receipt),
        })))
    };
    let started_at = Instant::now();
    let answers = api
        .read_pool
        .run_read(&tickets[0].session.principal, read_answers)
        .await;
    let answers = answers.unwrap_or_else(|status| {
        vec![Event::UnreadableSettlement(status.message().to_owned()); tickets.len()]
    });
    let denial = report_outcome(Outcome::WrongKey);
    let (denials, others): (Vec<_>, Vec<_>) = tickets
        .into_iter()
        .zip(answers)
        .partition(|(_, answer)| *answer == denial);
    others
        .into_iter()
        .for_each(|(ticket, answer)| ticket.push_response(answer));
    if !denials.is_empty() {
        delay_denial(started_at).await;
    }
    denials
        .into_iter()
        .for_each(|(ticket, answer)| ticket.push_response(answer));
}

/// Charges a transaction that is no member's volume to its submitter, unless screening has done so.
///
/// Any other rejection is no failure unless screening expected it. Another bank can cause it at will, with a freeze
/// or a short deadline, and the volume quota bounds it like a payment that settles.
fn charge_outcome(
    api: &ApiState,
    ticket: &Ticket,
    now: Duration,
    transaction: &Transaction,
    (outcome, height): (Outcome, Height),
) {
    let principal = &ticket.session.principal;
    let Some(member) = principal.get_charged_member() else {
        return;
    };
    let size_bytes = transaction.get_bytes().len();
    let is_volume = outcome.consumes_sequence()
        && !outcome.is_duplicate()
        && !Approval::is_missing(transaction, outcome)
        && !api
            .settlements
            .has_frozen_signer(transaction, outcome, height);
    if !is_volume {
        api.volume_quotas.record_unconsumed(member, size_bytes);
    }
    let charge = match (outcome, ticket.is_failure_charged) {
        (Outcome::Settled | Outcome::Reserved | Outcome::Voided, true) if is_volume => {
            Charge::FailureRefund(size_bytes)
        }
        (_, true) => return,
        (Outcome::SequenceUsed | Outcome::IdUsed | Outcome::Duplicate(_), false)
            if api.volume_quotas.try_charge_copy(now, member, size_bytes) =>
        {
            return;
        }
        _ if !is_volume => Charge::Failure(size_bytes),
        (Outcome::Settled | Outcome::Reserved, false) => Charge::SettledCredit(size_bytes),
        _ => return,
    };
    principal.apply_charge(now, charge);
}

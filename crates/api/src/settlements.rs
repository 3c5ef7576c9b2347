//! The settlements thread: issues settlement proofs for committed own batches, in block order.
//!
//! It is separate from the commits thread because the outcomes of a block may need the disk. The
//! lookups for duplicates run in the read pool, in their submitter's turn.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use vatrena_client::proto::{CertificateKind, Settlement, submit_response::Event};
use vatrena_types::{Height, Outcome, SettlementReceipt, Transaction, encode};

use crate::{
    ApiState,
    access::Principal,
    commits::OwnBatch,
    quota::Charge,
    reads::delay_denial,
    replay::answer_non_final_outcome,
    session::{Deliveries, Ticket},
};

/// The own batches that wait for certified outcomes. Their tickets bound their size.
#[derive(Default)]
pub(crate) struct CommittedBatches {
    blocks: Mutex<VecDeque<CommittedBlock>>,
    block_added: Notify,
}

struct CommittedBlock {
    height: Height,
    batches: Vec<OwnBatch>,
}

impl CommittedBatches {
    pub fn push_batches(&self, height: Height, batches: Vec<OwnBatch>) {
        if !batches.is_empty() {
            self.blocks
                .lock()
                .push_back(CommittedBlock { height, batches });
            self.block_added.notify_one();
        }
    }

    async fn wait_for_oldest_height(&self) -> Height {
        loop {
            if let Some(block) = self.blocks.lock().front() {
                return block.height;
            }
            self.block_added.notified().await;
        }
    }
}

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
        let Some(block) = api
            .committed_batches
            .blocks
            .lock()
            .pop_front_if(|_| is_ready)
        else {
            break;
        };
        answer_block(api, block);
    }
    Ok(())
}

fn answer_block(api: &Arc<ApiState>, CommittedBlock { height, batches }: CommittedBlock) {
    let mut deliveries = Deliveries::new(api);
    let unreadable =
        || Event::UnreadableSettlement(format!("the outcomes of block {height} are not readable"));
    let Ok(Some(results)) = api.settlements.get_block(height) else {
        for ticket in batches.into_iter().flat_map(|own| own.tickets) {
            deliveries.add_final(ticket, unreadable());
        }
        return deliveries.flush_answers();
    };
    let certificate = Bytes::from(encode(results.get_certificate()));
    for OwnBatch { batch, tickets } in batches {
        let Some(prover) = results.create_prover(&batch) else {
            for ticket in tickets {
                deliveries.add_final(ticket, unreadable());
            }
            continue;
        };
        // A client that has disconnected is charged too.
        let now = api.principals.get_time();
        let results = batch.get_transactions().iter().zip(prover.get_outcomes());
        for (ticket, (transaction, &outcome)) in tickets.iter().zip(results) {
            charge_outcome(api, ticket, now, transaction.get_bytes().len(), outcome);
        }
        for (index, ticket) in tickets
            .into_iter()
            .enumerate()
            .filter(|(_, ticket)| !ticket.session.is_closed())
        {
            let Some(proof) = prover.prove_outcome(index) else {
                let transaction = batch.get_transactions()[index].clone();
                start_non_final_answer(api, ticket, transaction, prover.get_outcomes()[index]);
                continue;
            };
            let certificate = ticket.session.certificate_group.claim_certificate(
                CertificateKind::Result,
                height,
                &certificate,
            );
            let settlement = Settlement {
                proof: encode(&proof).into(),
                certificate,
                transaction: Bytes::new(),
            };
            deliveries.add_final(ticket, Event::Settlement(settlement));
        }
        deliveries.flush_answers();
    }
    deliveries.flush_answers();
}

/// Answers a stored transaction that consumed no claim. Its ticket bounds the queued lookups.
fn start_non_final_answer(
    api: &Arc<ApiState>,
    ticket: Ticket,
    transaction: Transaction,
    outcome: Outcome,
) {
    let (shard, api) = (&api.shards[ticket.session.shard_index], api.clone());
    shard.spawn(async move {
        let read_answer = move |api: &ApiState, principal: &Principal| {
            Ok(answer_non_final_outcome(
                api,
                principal,
                &transaction,
                outcome,
            ))
        };
        let started_at = Instant::now();
        let answer = api
            .read_pool
            .run_read(&ticket.session.principal, read_answer)
            .await;
        if matches!(answer, Ok(Event::NonFinalOutcome(code)) if code == u32::from(Outcome::WrongKey.to_code())) {
            delay_denial(started_at).await;
        }
        ticket.push_response(
            answer
                .unwrap_or_else(|status| Event::UnreadableSettlement(status.message().to_owned())),
        );
    });
}

/// Charges a transaction that did not settle to its submitter, unless screening has done so.
fn charge_outcome(
    api: &ApiState,
    ticket: &Ticket,
    now: Duration,
    size_bytes: usize,
    outcome: Outcome,
) {
    if !outcome.consumes_sequence()
        && let Some(member) = ticket.session.principal.get_charged_member()
    {
        api.volume_quotas.record_unconsumed(member, size_bytes);
        if matches!(outcome, Outcome::SequenceUsed | Outcome::IdUsed)
            && !ticket.is_failure_charged
            && api.volume_quotas.try_charge_copy(now, member, size_bytes)
        {
            return;
        }
    }
    let charge = match (outcome, ticket.is_failure_charged) {
        (Outcome::Settled, true) => Charge::FailureRefund(size_bytes),
        (Outcome::Settled, false) => Charge::SettledCredit(size_bytes),
        (_, true) => return,
        (_, false) => Charge::Failure(size_bytes),
    };
    ticket.session.principal.apply_charge(now, charge);
}

pub(crate) fn encode_settlement(receipt: &SettlementReceipt) -> Settlement {
    Settlement {
        proof: encode(&receipt.proof).into(),
        certificate: encode(&receipt.certificate).into(),
        transaction: receipt.transaction.get_bytes().clone(),
    }
}

//! Answers a transaction whose sequence or id is already consumed, from the log.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, timeout_at};
use tonic::Status;
use vatrena_execution::LookupError;
use vatrena_proto::{Commit, submit_response::Event};
use vatrena_types::{
    CommitProof, Height, Outcome, SettlementReceipt, Transaction, encode, merkle::MerkleTree,
};

use crate::{
    access::principal::Principal,
    reads::receipts::{encode_with_holders, find_readable_receipt},
    refusals::{refuse_as_overloaded, refuse_as_unavailable, to_unavailable},
    state::{ApiState, session::Ticket},
    submission::commits::find_finality,
};

/// The first transaction is executed, but its block may not be certified yet. After this wait the copy
/// is stored like a new transaction, so that late certificates do not delay its commit.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_millis(100);
/// One turn in the read pool answers at most this many transactions of a stream.
const MAX_GROUP_SIZE: usize = 64;

enum Reply {
    Events(Vec<Event>),
    /// The log has no answer that the principal may read, so the transaction is ordered.
    Store,
    Uncertified,
}

/// Splits `entries` into groups of one stream each, in their order within that stream.
pub(crate) fn group_by_session<T>(mut entries: Vec<(T, Ticket)>) -> Vec<Vec<(T, Ticket)>> {
    entries.sort_by_key(|(_, ticket)| Arc::as_ptr(&ticket.session));
    let mut groups: Vec<Vec<(T, Ticket)>> = Vec::new();
    for entry in entries {
        match groups.last_mut() {
            Some(group)
                if group.len() < MAX_GROUP_SIZE
                    && Arc::ptr_eq(&group[0].1.session, &entry.1.session) =>
            {
                group.push(entry)
            }
            _ => groups.push(vec![entry]),
        }
    }
    groups
}

/// Answers each transaction, whose signature is verified, without storing it if the log has its outcome.
pub(crate) fn start_answers(api: &Arc<ApiState>, entries: Vec<(Transaction, Ticket)>) {
    for group in group_by_session(entries) {
        api.shards[group[0].1.session.shard_index].spawn_task(answer_group(api.clone(), group));
    }
}

async fn answer_group(api: Arc<ApiState>, mut group: Vec<(Transaction, Ticket)>) {
    let principal = group[0].1.session.principal.clone();
    let refusal = match api.read_pool.check_capacity(&principal) {
        Err(status) => refuse_as_overloaded(status.message()),
        Ok(()) => match deliver_replies(&api, &principal, &mut group).await {
            Err(status) => refuse_as_unavailable(status.message()),
            Ok(()) => return,
        },
    };
    for (_, ticket) in group {
        ticket.push_response(Event::Refusal(refusal.clone()));
    }
}

/// Removes each entry of `group` once it is answered or requeued.
async fn deliver_replies(
    api: &ApiState,
    principal: &Arc<Principal>,
    group: &mut Vec<(Transaction, Ticket)>,
) -> Result<(), Status> {
    let deadline = Instant::now() + CERTIFICATION_TIMEOUT;
    let mut certified_height = api.settlements.subscribe_height();
    let store_entry = |(transaction, mut ticket): (Transaction, Ticket)| {
        ticket.is_replay_stored = true;
        api.ingress_queue.requeue_transaction(transaction, ticket);
    };
    while !group.is_empty() {
        certified_height.mark_unchanged();
        let transactions: Vec<_> = group
            .iter()
            .map(|(transaction, _)| transaction.clone())
            .collect();
        let read_replies = move |api: &ApiState, principal: &Principal| {
            let mut reader = AnswerReader::new(api, principal);
            Ok(Vec::from_iter(
                transactions
                    .iter()
                    .map(|submitted| reader.read_reply(submitted)),
            ))
        };
        let replies = api.read_pool.run_read(principal, read_replies).await?;
        let mut replay_count = 0;
        for (entry, reply) in std::mem::take(group).into_iter().zip(replies) {
            match reply {
                Ok(Reply::Events(events)) => {
                    replay_count += 1;
                    events
                        .into_iter()
                        .for_each(|event| entry.1.push_response(event));
                }
                Ok(Reply::Store) => store_entry(entry),
                Ok(Reply::Uncertified) => group.push(entry),
                Err(status) => entry
                    .1
                    .push_response(Event::Refusal(refuse_as_unavailable(status.message()))),
            }
        }
        api.context
            .metrics
            .update_report(|report| report.replay_count += replay_count);
        if !group.is_empty() {
            match timeout_at(deadline, certified_height.changed()).await {
                Ok(result) => result.map_err(to_unavailable)?,
                Err(_) => group.drain(..).for_each(store_entry),
            }
        }
    }
    Ok(())
}

/// The parts of a commit proof that all transactions of one batch share.
struct BatchCommit {
    /// The height of the block, and the index of the batch in it.
    position: (Height, u32),
    tree: MerkleTree,
    proof: CommitProof,
    certificate: Bytes,
}

/// Reads consecutive answers of one stream.
pub(crate) struct AnswerReader<'a> {
    api: &'a ApiState,
    principal: &'a Principal,
    /// The block whose result certificate the previous answer had, so that the next one can omit it.
    certificate_height: Option<Height>,
    batch_commit: Option<BatchCommit>,
}

impl<'a> AnswerReader<'a> {
    pub fn new(api: &'a ApiState, principal: &'a Principal) -> Self {
        Self {
            api,
            principal,
            certificate_height: None,
            batch_commit: None,
        }
    }

    fn read_reply(&mut self, submitted: &Transaction) -> Result<Reply, Status> {
        let first = match self.find_first_receipt(submitted) {
            Ok(Some(first)) => first,
            Ok(None) => return Ok(Reply::Store),
            Err(LookupError::Uncertified(_)) => return Ok(Reply::Uncertified),
            Err(error) => return Err(to_unavailable(error)),
        };
        let commit = (first.transaction == *submitted).then(|| self.prove_commit(&first));
        let mut events = Vec::from_iter(commit.transpose()?);
        events.push(
            self.encode_answer(submitted, &first)
                .map_err(to_unavailable)?,
        );
        Ok(Reply::Events(events))
    }

    /// Answers a stored duplicate. An earlier copy may have been ordered since its screening.
    pub fn answer_duplicate(&mut self, duplicate: &SettlementReceipt) -> Event {
        let submitted = &duplicate.transaction;
        self.find_first_receipt(submitted)
            .or_else(|error| match error {
                // Every transaction before `duplicate` is certified.
                LookupError::Uncertified(_) => Ok(None),
                error => Err(error),
            })
            .and_then(|first| self.encode_answer(submitted, first.as_ref().unwrap_or(duplicate)))
            .unwrap_or_else(|error| Event::UnreadableSettlement(error.to_string()))
    }

    /// Answers a stored transaction that consumed nothing, with the receipt of an earlier one if there is one.
    pub fn answer_non_final_outcome(&mut self, submitted: &Transaction, outcome: Outcome) -> Event {
        let first = match outcome {
            // Such a transaction names the ids of another member, whose receipts are not an answer to it.
            Outcome::WrongMember => Ok(None),
            _ => self.find_first_receipt(submitted),
        };
        let answer = first.and_then(|first| {
            first
                .map(|first| self.encode_answer(submitted, &first))
                .transpose()
        });
        let can_learn_outcome = |ledger: &_| self.principal.can_learn_outcome(ledger, submitted);
        match answer {
            Ok(Some(event)) => event,
            _ if !self.api.settlements.read_ledger(can_learn_outcome) => {
                report_outcome(Outcome::WrongKey)
            }
            Ok(None) => report_outcome(outcome),
            Err(error) => Event::UnreadableSettlement(error.to_string()),
        }
    }

    fn find_first_receipt(
        &self,
        submitted: &Transaction,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        find_readable_receipt(self.api, self.principal, submitted)
    }

    fn encode_answer(
        &mut self,
        submitted: &Transaction,
        first: &SettlementReceipt,
    ) -> Result<Event, LookupError> {
        let mut settlement = encode_with_holders(self.api, self.principal, Some(submitted), first)?;
        if first.transaction.get_id() == submitted.get_id() {
            settlement.transaction.clear();
        }
        let height = first.proof.header.height;
        if self.certificate_height.replace(height) == Some(height) {
            settlement.certificate.clear();
        }
        Ok(Event::Settlement(settlement))
    }

    /// Rebuilds the commit proof of a settled transaction.
    fn prove_commit(&mut self, receipt: &SettlementReceipt) -> Result<Event, Status> {
        let position = (receipt.proof.header.height, receipt.proof.batch_path.index);
        let batch = match self
            .batch_commit
            .take()
            .filter(|batch| batch.position == position)
        {
            Some(batch) => batch,
            None => read_batch_commit(self.api, position)?,
        };
        let batch = self.batch_commit.insert(batch);
        batch.proof.transaction_path = batch
            .tree
            .get_path(receipt.proof.result_path.index as usize);
        Ok(Event::Commit(Commit {
            proof: encode(&batch.proof).into(),
            certificate: batch.certificate.clone(),
        }))
    }
}

fn read_batch_commit(
    api: &ApiState,
    (height, batch_index): (Height, u32),
) -> Result<BatchCommit, Status> {
    let describe_absence = || Status::unavailable(format!("block {height} is being repaired"));
    let block = api.get_block(height).map_err(to_unavailable)?;
    let header = block.ok_or_else(describe_absence)?.header;
    let finality = find_finality(api, height).map_err(to_unavailable)?;
    let finality = finality.ok_or_else(describe_absence)?;
    let position = header.iter_batches().nth(batch_index as usize);
    let (lane, lane_height) = position.ok_or_else(describe_absence)?;
    let lane_entry = header.lanes[usize::from(lane)];
    let batches =
        (lane_height..=lane_entry.height).map(|height| api.context.log.read_batch(lane, height));
    let batches = batches
        .collect::<Result<Vec<_>, _>>()
        .map_err(to_unavailable)?;
    let tree = batches[0].build_tree().into_owned();
    Ok(BatchCommit {
        position: (height, batch_index),
        proof: CommitProof {
            transaction_path: tree.get_path(0),
            batches: batches.iter().map(|batch| *batch.get_header()).collect(),
            lane_entry,
            lane_path: header.build_lane_tree().get_path(lane.into()),
            blocks: finality.blocks,
        },
        tree,
        certificate: encode(&finality.certificate).into(),
    })
}

pub(crate) fn report_outcome(outcome: Outcome) -> Event {
    Event::NonFinalOutcome(outcome.to_code().into())
}

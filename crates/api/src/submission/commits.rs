//! The commits thread: issues commit proofs from finalized headers and the own batches alone, and
//! renews the admission limits.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use vatrena_proto::{CertificateKind, Commit, submit_response::Event};
use vatrena_types::{
    Batch, BatchId, BlockHeader, BlockSummary, CommitCertificate, CommitProof, Height, Parameters,
    ValidatorIndex, encode,
};

use crate::state::{
    ApiState,
    admission::{AdmissionController, NodeLoad},
    own_batches::InvalidBatch,
    session::{Deliveries, Ticket},
};

/// How often to look for a header that consensus skipped and the chain thread is fetching.
const GAP_RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// The admission limits are renewed after each block, and at this interval without one.
const LIMIT_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn run_commit_thread(api: &ApiState) -> Result<()> {
    let mut membership = api.context.own_lane.get_membership();
    let own_lane = membership.member;
    // Every own batch that a block up to this height orders has been answered.
    let mut answered_height = api.recent_blocks.get_head_height();
    let mut admission_controller = AdmissionController::new(&membership.timing);
    // From the boundary block until the own lane is in the next epoch.
    let mut is_at_boundary = false;
    while !api.context.supervisor.is_stopping() {
        let queue = &api.context.finalized_blocks;
        let has_gap = own_lane.is_some() && answered_height < api.recent_blocks.get_head_height();
        let head = api.recent_blocks.get_head();
        is_at_boundary |= head.is_some_and(|head| {
            head.header.ends_epoch() && head.header.height > membership.committee.get_first_height()
        });
        let first_block = queue.pop_with_timeout(if has_gap || is_at_boundary {
            GAP_RETRY_INTERVAL
        } else {
            LIMIT_RENEWAL_INTERVAL
        });
        first_block
            .into_iter()
            .chain(queue.drain_items())
            .for_each(|block| api.recent_blocks.insert_block(block));
        if api.context.membership.get_value().get_epoch() > membership.get_epoch() {
            let previous =
                std::mem::replace(&mut membership, api.context.own_lane.get_membership());
            is_at_boundary = previous.get_epoch() == membership.get_epoch();
            let get_intervals = |timing: Parameters| (timing.delta_ms, timing.block_interval_ms);
            if get_intervals(previous.timing) != get_intervals(membership.timing) {
                admission_controller = AdmissionController::new(&membership.timing);
            }
        }
        release_invalid_batches(api);
        if let Some(lane) = own_lane {
            answered_height = answer_blocks(api, lane, answered_height)?;
            let load = NodeLoad::measure_load(
                &api.context,
                &api.recent_blocks,
                api.settlements.get_certified_height(),
            );
            admission_controller.renew_limits(&api.context, &api.admission, &load);
        }
    }
    Ok(())
}

/// Has the transactions of the invalidated batches sealed with the new voting key, or refused without one.
/// A resumption can make the batches of a suspended member valid again, so their outcome is unknown.
fn release_invalid_batches(api: &ApiState) {
    let mut deliveries = Deliveries::new(&api.shards);
    for InvalidBatch {
        own,
        is_key_replaced,
    } in api
        .context
        .own_lane
        .unanswered_batches
        .take_invalid_batches()
    {
        for (transaction, ticket) in own.batch.get_transactions().iter().zip(own.tickets) {
            match is_key_replaced {
                true => (api.ingress_queue).requeue_transaction(transaction.clone(), ticket),
                false => deliveries.add_interruption(ticket),
            }
        }
    }
    deliveries.flush_answers();
}

/// Answers the own batches in the blocks above `answered_height`, and returns the new such height.
fn answer_blocks(
    api: &ApiState,
    lane: ValidatorIndex,
    mut answered_height: Height,
) -> Result<Height> {
    let head_height = api.recent_blocks.get_head_height();
    let Some(head) = api.get_block(head_height)? else {
        return Ok(answered_height);
    };
    let batches = &api.context.own_lane.unanswered_batches;
    let orders_batch =
        |header: &BlockHeader| batches.has_batch_up_to(header.get_lane_entry(lane).height);
    while answered_height < head_height && orders_batch(&head.header) {
        let Some(block) = api.get_block(answered_height + 1)? else {
            return Ok(answered_height);
        };
        if orders_batch(&block.header) {
            let Some(finality) = find_finality(api, block.header.height)? else {
                return Ok(answered_height);
            };
            answer_block(api, lane, &block.header, finality);
        }
        answered_height += 1;
    }
    Ok(head_height)
}

/// The headers from one block up to the first with a certificate, and that certificate.
pub(crate) struct Finality {
    pub blocks: Vec<BlockSummary>,
    pub certificate: Arc<CommitCertificate>,
}

pub(crate) fn find_finality(api: &ApiState, height: Height) -> Result<Option<Finality>> {
    let mut blocks = Vec::new();
    while let Some(block) = api.get_block(height + blocks.len() as u64)? {
        blocks.push(block.header.get_summary());
        if let Some(certificate) = block.certificate {
            return Ok(Some(Finality {
                blocks,
                certificate,
            }));
        }
    }
    Ok(None)
}

/// Returns how many of the last `batches` form the chain that ends at `tip` and stays at or above
/// `first_height`. It is fewer than all only if the lane has forked.
fn count_ordered_batches<'a>(
    batches: impl DoubleEndedIterator<Item = &'a Batch>,
    tip: BatchId,
    first_height: u64,
) -> usize {
    let mut expected_id = tip;
    let is_ordered = |batch: &&Batch| {
        let id = std::mem::replace(&mut expected_id, batch.get_header().get_parent_id());
        batch.get_id() == id && id.height >= first_height
    };
    batches.rev().take_while(is_ordered).count()
}

fn answer_block(api: &ApiState, lane: ValidatorIndex, header: &BlockHeader, finality: Finality) {
    let lane_entry = header.lanes[lane];
    let mut deliveries = Deliveries::new(&api.shards);
    let mut batches = api
        .context
        .own_lane
        .unanswered_batches
        .take_batches_up_to(lane_entry.height);
    let ordered_count = count_ordered_batches(
        batches.iter().map(|own| &*own.batch),
        lane_entry.get_tip_id(lane),
        *lane_entry.get_heights().start(),
    );
    // The header names only the tip, so it does not show that these are on another branch. Their outcome is unknown.
    for own in batches.drain(..batches.len() - ordered_count) {
        (own.tickets.into_iter()).for_each(|ticket| deliveries.add_interruption(ticket));
    }

    let certified_height = finality.certificate.statement.0.height;
    let certificate = Bytes::from(encode(&finality.certificate));
    let lane_path = header.build_lane_tree().get_path(lane.into());
    for (batch_index, own) in batches.iter().enumerate() {
        let tree = own.batch.build_tree();
        let mut proof = CommitProof {
            transaction_path: tree.get_path(0),
            batches: batches[batch_index..]
                .iter()
                .map(|own| *own.batch.get_header())
                .collect(),
            lane_entry,
            lane_path: lane_path.clone(),
            blocks: finality.blocks.clone(),
        };
        for (index, ticket) in own
            .tickets
            .iter()
            .enumerate()
            .filter(|(_, ticket)| !ticket.session.is_closed())
        {
            proof.transaction_path = tree.get_path(index);
            let certificate = ticket.session.certificate_group.claim_certificate(
                CertificateKind::Commit,
                certified_height,
                &certificate,
            );
            deliveries.add_interim(
                ticket,
                Event::Commit(Commit {
                    proof: encode(&proof).into(),
                    certificate,
                }),
            );
        }
        deliveries.flush_answers();
    }
    deliveries.flush_answers();
    batches
        .iter_mut()
        .flat_map(|own| &mut own.tickets)
        .for_each(Ticket::mark_committed);
    api.committed_batches.push_batches(header.height, batches);
}

#[cfg(test)]
mod tests {
    use vatrena_types::{Digest, testing::TestNetwork};

    use super::*;

    #[test]
    fn counts_only_batches_on_the_ordered_branch_and_in_the_ordered_range() {
        let network = TestNetwork::new(1);
        let seal_batch = |height, parent, sequence| {
            Batch::seal_transactions(
                &network.signers[0],
                height,
                parent,
                vec![network.sign_payment("alice", sequence, "bob", 1)],
            )
        };
        let first = seal_batch(1, Digest::ZERO, 1);
        let second = seal_batch(2, first.get_id().digest, 2);
        let rival_second = seal_batch(2, first.get_id().digest, 3);
        let rival_third = seal_batch(3, rival_second.get_id().digest, 4);
        assert_eq!(
            count_ordered_batches([&first, &second].into_iter(), second.get_id(), 1),
            2
        );
        assert_eq!(
            count_ordered_batches([&first, &second].into_iter(), second.get_id(), 2),
            1
        );
        assert_eq!(
            count_ordered_batches([&first, &second].into_iter(), rival_second.get_id(), 1),
            0
        );
        assert_eq!(
            count_ordered_batches([&second, &rival_third].into_iter(), rival_third.get_id(), 2),
            1
        );
    }
}

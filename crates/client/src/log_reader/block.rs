//! The assembly of a block from its stripes, and the checks that span them.

use vatrena_types::{
    Batch, BlockHeader, Height, Outcome, Resolution, ResultHeader, SettlementReceipt, Transaction,
    decode, find_invalid_signatures, hash_batch_results, hash_result, merkle,
};

use super::source::Delivery;
use crate::{
    NodeError, NodeIndex,
    context::GroupContext,
    proto::{BlockOutcomes, ReadLogRequest},
};

/// A finalized block, with as much content as its reader asked for. Its payloads are encrypted, since their
/// plaintexts may not fit into memory together; see [`crate::Keyring::decrypt_copy`].
#[derive(Debug, Clone)]
pub struct VerifiedBlock {
    pub header: BlockHeader,
    /// In execution order. A Byzantine validator's batch can have forged transactions; see [`Self::iter_transactions`].
    pub batches: Vec<Batch>,
    /// One per transaction, in execution order.
    pub outcomes: Vec<Outcome>,
    /// With the outcomes: the final states that instant payments have reached in this block.
    pub resolutions: Vec<Resolution>,
    /// Instead of the batches and outcomes, with [`crate::LogContent::Settlements`]. In execution order.
    pub settlements: Vec<SettlementReceipt>,
    /// The validator that delivered the block, or its first stripe.
    pub validator_index: NodeIndex,
}

impl VerifiedBlock {
    /// Iterates over the transactions in execution order. Without the outcomes, which mark a forged one as
    /// `wrong_key`, it verifies the signatures and omits the forged ones.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &Transaction> {
        let transactions = self.iter_ordered_transactions();
        let unverified = transactions.clone().filter(|_| self.outcomes.is_empty());
        let checks = Vec::from_iter(unverified.map(Transaction::get_signature_check));
        let forged_indexes = find_invalid_signatures(&checks);
        let is_signed = move |index| forged_indexes.binary_search(&index).is_err();
        (transactions.enumerate())
            .filter_map(move |(index, transaction)| is_signed(index).then_some(transaction))
    }

    fn iter_ordered_transactions(&self) -> impl Iterator<Item = &Transaction> + Clone {
        self.batches.iter().flat_map(Batch::get_transactions)
    }

    /// Iterates over the transactions whose outcomes the block holds, in execution order.
    pub fn iter_results(&self) -> impl Iterator<Item = (&Transaction, Outcome)> {
        let settlements = self.settlements.iter();
        let results = self
            .iter_ordered_transactions()
            .zip(self.outcomes.iter().copied());
        results.chain(settlements.map(|receipt| (&receipt.transaction, receipt.proof.outcome)))
    }
}

/// Checks `deliveries`, one per stripe of `request`, against the header, and returns the outcomes.
/// An error names the stripe that caused it.
pub(super) fn verify_deliveries(
    context: &GroupContext,
    request: &ReadLogRequest,
    deliveries: &[&Delivery],
) -> Result<Vec<Outcome>, (usize, NodeError)> {
    let first_part = &deliveries[0].part;
    let header = first_part.header.as_ref().expect("stripe 0 has the header");
    let stripes = (deliveries.iter()).map(|delivery| delivery.part.batches.iter());
    let batches = interleave_stripes(request, header.height, stripes.collect());
    if let Some(position) = find_unordered_batch(header, &batches) {
        let error = NodeError::create_invalid_answer(format!(
            "batch {position} is not the one that block {} orders",
            header.height
        ));
        return Err((
            request.get_batch_stripe(header.height, position) as usize,
            error,
        ));
    }
    match &first_part.outcomes {
        Some(message) => {
            verify_outcomes(context, header, &batches, &first_part.resolutions, message)
                .map_err(|error| (0, error))
        }
        None => Ok(Vec::new()),
    }
}

/// Joins the `deliveries` for which [`verify_deliveries`] has returned `outcomes`.
pub(super) fn assemble_block(
    request: &ReadLogRequest,
    mut deliveries: Vec<Delivery>,
    outcomes: Vec<Outcome>,
) -> VerifiedBlock {
    let stripes = (deliveries.iter_mut())
        .map(|delivery| std::mem::take(&mut delivery.part.batches).into_iter())
        .collect();
    let first = deliveries.swap_remove(0);
    VerifiedBlock {
        batches: interleave_stripes(request, first.part.height, stripes),
        header: first.part.header.expect("stripe 0 has the header"),
        outcomes,
        resolutions: first.part.resolutions.concat(),
        settlements: first.part.settlements,
        validator_index: first.validator_index,
    }
}

/// Returns the batches in execution order. Either each stripe has all of its batches, or none has any.
fn interleave_stripes<T>(
    request: &ReadLogRequest,
    height: Height,
    mut stripes: Vec<impl Iterator<Item = T>>,
) -> Vec<T> {
    (0..)
        .map_while(|position| stripes[request.get_batch_stripe(height, position) as usize].next())
        .collect()
}

/// Returns the position of a batch that `header` does not order. Each lane is checked from its tip
/// backwards, so the expected id is always proven and a correct batch is never blamed.
fn find_unordered_batch(header: &BlockHeader, batches: &[&Batch]) -> Option<usize> {
    let mut batches = batches.iter().enumerate();
    for (lane, entry) in header.iter_advanced_lanes() {
        let batch_count = entry.batch_count as usize;
        let lane_batches: Vec<_> = batches.by_ref().take(batch_count).collect();
        let mut expected_id = entry.get_tip_id(lane);
        for (position, batch) in lane_batches.into_iter().rev() {
            if batch.get_id() != expected_id {
                return Some(position);
            }
            expected_id = batch.get_header().get_parent_id();
        }
    }
    None
}

fn verify_outcomes(
    context: &GroupContext,
    header: &BlockHeader,
    batches: &[&Batch],
    resolutions: &[Vec<Resolution>],
    message: &BlockOutcomes,
) -> Result<Vec<Outcome>, NodeError> {
    let outcomes = message
        .outcomes
        .chunks(1)
        .map(decode)
        .collect::<Result<Vec<Outcome>, _>>()?;
    let transaction_count: usize =
        (batches.iter().map(|batch| batch.get_transactions().len())).sum();
    if outcomes.len() != transaction_count {
        return Err(NodeError::create_invalid_answer(format!(
            "{} outcomes for {transaction_count} transactions",
            outcomes.len()
        )));
    }
    let mut remaining_outcomes = outcomes.iter();
    let batch_leaves = batches.iter().map(|batch| {
        let results = batch.get_transactions().iter().zip(&mut remaining_outcomes);
        hash_batch_results(&merkle::compute_root(results.map(
            |(transaction, outcome)| hash_result(&transaction.get_id(), *outcome),
        )))
    });
    let group_leaves = resolutions
        .iter()
        .map(|group| hash_batch_results(&Resolution::build_tree(group).get_root()));
    let results_root = merkle::compute_root(batch_leaves.chain(group_leaves));
    let statement = ResultHeader {
        height: header.height,
        block_hash: header.get_hash(),
        timestamp_ms: header.timestamp_ms,
        results_root,
    };
    context
        .result_certificates
        .verify_encoded(&statement, &message.certificate)?;
    Ok(outcomes)
}

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Digest,
        testing::{TestNetwork, derive_key},
    };

    use super::*;

    #[test]
    fn forged_transaction_is_returned_only_with_its_outcome() {
        let network = TestNetwork::new(1);
        let valid = network.sign_payment("alice", 1, "bob", 1);
        let forged = Transaction::sign_body(*valid.get_body(), &[], &derive_key("bob")).unwrap();
        let contents = vec![forged.clone(), valid.clone()];
        let mut block = VerifiedBlock {
            header: BlockHeader::create_genesis(&network.committee),
            batches: vec![Batch::seal_transactions(
                &network.signers[0],
                1,
                Digest::ZERO,
                contents,
            )],
            outcomes: Vec::new(),
            resolutions: Vec::new(),
            settlements: Vec::new(),
            validator_index: 0,
        };
        assert_eq!(Vec::from_iter(block.iter_transactions()), [&valid]);
        block.outcomes = vec![Outcome::WrongKey, Outcome::Settled];
        let expected = [(&forged, Outcome::WrongKey), (&valid, Outcome::Settled)];
        assert_eq!(Vec::from_iter(block.iter_results()), expected);
    }
}

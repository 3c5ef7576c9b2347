//! Verified results of a submission.

use vatrena_types::{
    Claim, CommitReceipt, Digest, Outcome, SettlementProof, SettlementReceipt, Transaction, decode,
};

use crate::{NodeError, NodeIndex};

/// The transaction is in the finalized log. That does not mean that it moved money.
#[derive(Debug, Clone)]
pub struct Committed {
    pub receipt: CommitReceipt,
    /// The validator that delivered the receipt.
    pub validator_index: NodeIndex,
}

impl Committed {
    /// Returns the height of the block that orders the transaction.
    pub fn get_height(&self) -> u64 {
        u64::from(self.receipt.proof.get_block().height)
    }

    pub fn get_block_hash(&self) -> Digest {
        self.receipt.proof.get_block().compute_ref().hash
    }
}

/// The final outcome of a (payer, sequence) or of a payment id. It may be a rejection: money has moved
/// only if [`Self::get_outcome`] is [`Outcome::Settled`].
#[derive(Debug, Clone)]
pub struct Settled {
    /// Its transaction is the one that consumed the sequence.
    pub receipt: SettlementReceipt,
    /// If the outcome of `receipt` is `duplicate`: the verified [holders](SettlementReceipt::is_holder_of) of
    /// its used ids, as far as the nodes have them and the credential may read them.
    pub holders: Vec<SettlementReceipt>,
    /// Whether a transaction other than the submitted one consumed the sequence.
    pub is_other_transaction: bool,
    /// The validator that delivered the receipt.
    pub validator_index: NodeIndex,
}

impl Settled {
    /// Returns the height of the block in which the sequence was consumed.
    pub fn get_height(&self) -> u64 {
        u64::from(self.receipt.proof.header.height)
    }

    /// Returns the outcome of the submitted transaction: [`Outcome::SequenceUsed`] or
    /// [`Outcome::IdUsed`] if another one consumed its sequence or one of its ids.
    pub fn get_outcome(&self) -> Outcome {
        match self.is_other_transaction {
            true if self.get_transaction().get_id_digests().is_empty() => Outcome::SequenceUsed,
            true => Outcome::IdUsed,
            false => self.receipt.proof.outcome,
        }
    }

    /// Returns the transaction that consumed the sequence.
    pub fn get_transaction(&self) -> &Transaction {
        &self.receipt.transaction
    }
}

/// Decodes a proof, and checks that it shows `transaction` consuming one of `expected_claims`. The
/// caller still needs a certificate on the proof's header.
pub(crate) fn check_settlement(
    encoded_proof: &[u8],
    transaction: &Transaction,
    mut expected_claims: impl Iterator<Item = Claim>,
) -> Result<SettlementProof, NodeError> {
    if !expected_claims.any(|claim| transaction.has_claim(&claim)) {
        return Err(NodeError::create_invalid_answer(format!(
            "settlement of {}, which was not requested",
            transaction.get_claim()
        )));
    }
    let proof: SettlementProof = decode(encoded_proof)?;
    proof.check_outcome(&transaction.get_id())?;
    Ok(proof)
}

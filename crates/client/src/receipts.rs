//! Verified results of a submission.

use vatrena_types::{
    AccountId, CommitReceipt, Digest, Outcome, SettlementProof, SettlementReceipt, Transaction,
    ValidatorIndex, decode,
};

use crate::NodeError;

/// The transaction is in the finalized log. That does not mean that it moved money.
#[derive(Debug, Clone)]
pub struct Committed {
    pub receipt: CommitReceipt,
    /// The validator that delivered the receipt.
    pub validator_index: ValidatorIndex,
}

impl Committed {
    /// Returns the height of the block that orders the transaction.
    pub fn get_height(&self) -> u64 {
        self.receipt.proof.get_block().height
    }

    pub fn get_block_hash(&self) -> Digest {
        self.receipt.proof.get_block().compute_ref().hash
    }
}

/// The final outcome of a (payer, sequence).
#[derive(Debug, Clone)]
pub struct Settled {
    /// Its transaction is the one that consumed the sequence.
    pub receipt: SettlementReceipt,
    /// Whether a transaction other than the submitted one consumed the sequence.
    pub is_other_transaction: bool,
    /// The validator that delivered the receipt.
    pub validator_index: ValidatorIndex,
}

impl Settled {
    /// Returns the height of the block in which the sequence was consumed.
    pub fn get_height(&self) -> u64 {
        self.receipt.proof.header.height
    }

    /// Returns the outcome of the submitted transaction: [`Outcome::SequenceUsed`] if another one
    /// consumed its sequence.
    pub fn get_outcome(&self) -> Outcome {
        match self.is_other_transaction {
            true => Outcome::SequenceUsed,
            false => self.receipt.proof.outcome,
        }
    }

    /// Returns the transaction that consumed the sequence.
    pub fn get_transaction(&self) -> &Transaction {
        &self.receipt.transaction
    }
}

/// Decodes a proof, and checks that it shows `transaction` consuming `sequence` of `payer`. The
/// caller still needs a certificate on the proof's header.
pub(crate) fn check_settlement(
    encoded_proof: &[u8],
    transaction: &Transaction,
    payer: AccountId,
    sequence: u64,
) -> Result<SettlementProof, NodeError> {
    let body = transaction.get_body();
    if (body.payer, body.sequence) != (payer, sequence) {
        return Err(NodeError::create_invalid_answer(format!(
            "settlement of sequence {} of {}, expected sequence {sequence} of {payer}",
            body.sequence, body.payer
        )));
    }
    let proof: SettlementProof = decode(encoded_proof)?;
    proof.check_outcome(&transaction.get_id())?;
    Ok(proof)
}

//! Verified results of a submission.

use vatrena_types::{
    Claim, CommitReceipt, Digest, Outcome, PaymentAnswer, ProofError, SettlementProof,
    SettlementReceipt, Transaction, decode,
};

use crate::{NodeError, NodeIndex, clock::get_unix_time_ms, context::GroupContext, proto};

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
    /// That of the transaction that consumed the sequence. For a submission with ids it is the
    /// [own receipt](vatrena_types::PaymentAnswer::own).
    pub receipt: SettlementReceipt,
    /// If the outcome of `receipt` is `duplicate`: the verified [holders](SettlementReceipt::is_holder_of) of
    /// its used ids, as far as the nodes have them and the credential may read them.
    pub holders: Vec<SettlementReceipt>,
    /// Whether `receipt` answers a resending on a later day, and nothing proves that this has renewed its ids.
    pub(crate) lacks_renewal: bool,
    /// Whether `receipt` is of another transaction than the submitted one, such as an earlier signed copy.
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

    /// Returns the number of used ids of a duplicate that none of the holders has.
    pub fn count_missing_holders(&self) -> usize {
        self.receipt
            .iter_fields_without_holder(&self.holders)
            .count()
    }

    /// Verifies the holders of the verified `receipt` in `settlement` and, if there is a `submitted` transaction,
    /// that the receipt answers it.
    pub(crate) fn verify_answer(
        context: &GroupContext,
        validator_index: NodeIndex,
        submitted: Option<&Transaction>,
        mut receipt: SettlementReceipt,
        settlement: &proto::Settlement,
    ) -> Result<Self, NodeError> {
        let holders = &settlement.holders;
        if holders.len() > PaymentAnswer::MAX_HOLDERS {
            return Err(NodeError::create_invalid_answer(format!(
                "{} holders, expected at most {}",
                holders.len(),
                PaymentAnswer::MAX_HOLDERS
            )));
        }
        let holders = holders
            .iter()
            .map(|holder| verify_holder(context, &receipt, holder));
        let mut holders = holders.collect::<Result<Vec<_>, _>>()?;
        let mut lacks_renewal = false;
        if let Some(submitted) = submitted.filter(|submitted| submitted.is_version_6()) {
            let is_own =
                |receipt: &SettlementReceipt| receipt.transaction.has_same_identity(submitted);
            if !is_own(&receipt) {
                return Err(ProofError::NotOwnReceipt.into());
            }
            let rules = context.get_genesis().get_rules();
            if let Some(date) = receipt.find_renewal_date(rules, get_unix_time_ms()) {
                let renewal =
                    (settlement.renewal.as_deref()).map(|renewal| verify_receipt(context, renewal));
                lacks_renewal =
                    !(renewal.transpose()?).is_some_and(|other| other.renews_ids(submitted, date));
            }
            // The node has answered with a later copy than the first.
            if let Some(index) = holders.iter().position(is_own) {
                receipt = std::mem::take(&mut holders).swap_remove(index);
            }
        }
        Ok(Self {
            is_other_transaction: submitted
                .is_some_and(|submitted| submitted.get_id() != receipt.transaction.get_id()),
            receipt,
            holders,
            lacks_renewal,
            validator_index,
        })
    }
}

/// Verifies a `settlement` that has its transaction and its certificate.
fn verify_receipt(
    context: &GroupContext,
    settlement: &proto::Settlement,
) -> Result<SettlementReceipt, NodeError> {
    let transaction = context.decode_settled_transaction(&settlement.transaction)?;
    let proof: SettlementProof = decode(&settlement.proof)?;
    proof.check_outcome(&transaction.get_id())?;
    Ok(SettlementReceipt {
        certificate: context
            .result_certificates
            .verify_encoded(&proof.header, &settlement.certificate)?,
        transaction,
        proof,
    })
}

fn verify_holder(
    context: &GroupContext,
    duplicate: &SettlementReceipt,
    holder: &proto::Settlement,
) -> Result<SettlementReceipt, NodeError> {
    let holder = verify_receipt(context, holder)?;
    let header = &duplicate.proof.header;
    let horizon = context
        .get_genesis()
        .find_horizon(header.height, header.timestamp_ms);
    match holder.is_holder_of(duplicate, horizon) {
        true => Ok(holder),
        false => Err(ProofError::NotHolder.into()),
    }
}

/// Decodes a proof, and checks that it shows `transaction` consuming one of `expected_claims`. The
/// caller still needs a certificate on the proof's header.
pub(crate) fn check_settlement(
    encoded_proof: &[u8],
    transaction: &Transaction,
    mut expected_claims: impl Iterator<Item = Claim>,
) -> Result<SettlementProof, NodeError> {
    let proof: SettlementProof = decode(encoded_proof)?;
    if !expected_claims.any(|claim| claim.is_consumed_by(transaction, proof.outcome)) {
        return Err(NodeError::create_invalid_answer(format!(
            "settlement of {}, which was not requested",
            transaction.get_claim()
        )));
    }
    proof.check_outcome(&transaction.get_id())?;
    Ok(proof)
}

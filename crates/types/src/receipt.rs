//! Proofs for clients.
//!
//! A *proof* is small and reduces a claim to a statement. A *receipt* adds the transaction and the
//! certificate on that statement, and is verifiable with the genesis file alone.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Account, BatchHeader, BlockStatement, BlockSummary, Certificate, CertificateError,
    CertifiedChange, CommitCertificate, CommitVote, Committee, DecodeError, Digest, Genesis,
    LaneEntry, Outcome, ReasonCode, ResultCertificate, ResultHeader, SequenceSet, StateCertificate,
    Transaction, TransactionError, ValidatorIndex, decode, encode, hash_batch_results,
    instant::hash_result_with_reason, merkle::MerklePath,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the Merkle path does not prove the {0}")]
    MerklePath(&'static str),
    #[error("the {0} headers are missing or do not form a hash chain")]
    HashChain(&'static str),
    #[error("the block does not order the batch at height {height} of lane {lane}")]
    BatchNotOrdered { lane: ValidatorIndex, height: u64 },
    #[error("outcome {0} does not consume the sequence, so it is not final")]
    NotFinal(Outcome),
    #[error("the certificate is for a different statement than the proof")]
    StatementMismatch,
    #[error("the receipt has other ids or another business date than the submitted transaction")]
    NotOwnReceipt,
    #[error("a receipt is not that of an executed transaction that held an id of the duplicate")]
    NotHolder,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Transaction(#[from] TransactionError),
}

fn check_path(
    path: &MerklePath,
    leaf: Digest,
    root: Digest,
    subject: &'static str,
) -> Result<(), ProofError> {
    (path.compute_root(leaf) == Some(root))
        .then_some(())
        .ok_or(ProofError::MerklePath(subject))
}

fn check_certificate<T: BlockStatement + PartialEq>(
    certificate: &Certificate<T>,
    expected: &T,
    committee: &Committee,
) -> Result<(), ProofError> {
    if certificate.statement != *expected {
        return Err(ProofError::StatementMismatch);
    }
    Ok(certificate.verify_finality(committee)?)
}

/// Links a transaction to a block. Committed is not paid: only a settlement proves the outcome.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitProof {
    pub transaction_path: MerklePath,
    /// From the transaction's batch up to the tip that the block orders.
    pub batches: Vec<BatchHeader>,
    pub lane_entry: LaneEntry,
    pub lane_path: MerklePath,
    /// From the block that orders the batch up to a block with a commit certificate.
    pub blocks: Vec<BlockSummary>,
}

impl CommitProof {
    /// Checks the proof and returns the statement whose certificate completes it.
    pub fn compute_statement(&self, transaction: &Transaction) -> Result<CommitVote, ProofError> {
        let (batch, later_batches) = self
            .batches
            .split_first()
            .ok_or(ProofError::HashChain("batch"))?;
        let (block, later_blocks) = self
            .blocks
            .split_first()
            .ok_or(ProofError::HashChain("block"))?;
        check_path(
            &self.transaction_path,
            transaction.hash_leaf(),
            batch.transactions_root,
            "transaction",
        )?;

        let mut tip = batch.compute_id();
        for child in later_batches {
            if child.get_parent_id() != tip {
                return Err(ProofError::HashChain("batch"));
            }
            tip = child.compute_id();
        }
        // In a forked lane, an ancestor of an ordered tip is itself ordered only inside the range.
        if self.lane_path.index != u32::from(batch.lane)
            || self.lane_entry.get_tip_id(batch.lane) != tip
            || !self.lane_entry.get_heights().contains(&batch.height)
        {
            return Err(ProofError::BatchNotOrdered {
                lane: batch.lane,
                height: batch.height,
            });
        }
        check_path(
            &self.lane_path,
            self.lane_entry.hash_leaf(),
            block.lanes_root,
            "lane entry",
        )?;

        let mut certified = block.compute_ref();
        for child in later_blocks {
            // The next epoch has other blocks at the heights of padding.
            if child.parent != certified.hash || child.is_padding() {
                return Err(ProofError::HashChain("block"));
            }
            certified = child.compute_ref();
        }
        Ok(CommitVote(certified))
    }

    /// Returns the block that orders the transaction. The proof must have been checked.
    pub fn get_block(&self) -> &BlockSummary {
        &self.blocks[0]
    }
}

/// Proves that a transaction is in the finalized log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitReceipt {
    pub transaction: Transaction,
    pub proof: CommitProof,
    pub certificate: Arc<CommitCertificate>,
}

impl CommitReceipt {
    pub fn verify_receipt(&self, committee: &Committee) -> Result<(), ProofError> {
        self.transaction
            .verify_signature(committee.get_chain_id())?;
        check_certificate(
            &self.certificate,
            &self.proof.compute_statement(&self.transaction)?,
            committee,
        )
    }
}

/// Links the outcome of a transaction to the results of a block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SettlementProof {
    pub outcome: Outcome,
    /// Present exactly if `outcome` is `Declined`. Its encoding has no tag.
    pub reason: Option<ReasonCode>,
    /// From the result to the root of its batch's results.
    pub result_path: MerklePath,
    /// From the batch's results to `header.results_root`.
    pub batch_path: MerklePath,
    /// The statement whose certificate completes the proof.
    pub header: ResultHeader,
}

impl BorshSerialize for SettlementProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.outcome.serialize(writer)?;
        self.reason
            .iter()
            .try_for_each(|reason| reason.serialize(writer))?;
        (&self.result_path, &self.batch_path, &self.header).serialize(writer)
    }
}

impl BorshDeserialize for SettlementProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let outcome = Outcome::deserialize_reader(reader)?;
        let reason = (outcome == Outcome::Declined).then(|| ReasonCode::deserialize_reader(reader));
        let reason = reason.transpose()?;
        let (result_path, batch_path, header) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            outcome,
            reason,
            result_path,
            batch_path,
            header,
        })
    }
}

impl SettlementProof {
    /// Checks that `header` commits to a final `outcome` for the transaction.
    pub fn check_outcome(&self, transaction_id: &Digest) -> Result<(), ProofError> {
        if !self.outcome.consumes_sequence() {
            return Err(ProofError::NotFinal(self.outcome));
        }
        let batch_root = self
            .result_path
            .compute_root(hash_result_with_reason(
                transaction_id,
                self.outcome,
                self.reason,
            ))
            .ok_or(ProofError::MerklePath("outcome"))?;
        check_path(
            &self.batch_path,
            hash_batch_results(&batch_root),
            self.header.results_root,
            "outcome",
        )
    }
}

/// Proves the outcome of the one transaction that consumed a [`Claim`](crate::Claim), or the
/// [resolution](Self::is_resolution) of an instant payment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementReceipt {
    pub transaction: Transaction,
    pub proof: SettlementProof,
    pub certificate: Arc<ResultCertificate>,
}

impl SettlementReceipt {
    pub fn verify_receipt(&self, committee: &Committee) -> Result<(), ProofError> {
        self.transaction
            .verify_signature(committee.get_chain_id())?;
        self.proof.check_outcome(&self.transaction.get_id())?;
        check_certificate(&self.certificate, &self.proof.header, committee)
    }
}

/// Proves the state of an account after the block at `certificate.statement.height`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    pub account: Account,
    /// The preimage of `account.sequences_digest`, if it was requested.
    pub sequences: Option<SequenceSet>,
    pub path: MerklePath,
    pub certificate: Arc<StateCertificate>,
}

impl AccountProof {
    /// Checks the account against the certificate's statement, but not the certificate itself.
    pub fn check_account(&self) -> Result<(), ProofError> {
        if let crate::AccountStatus::Reservations(_) = self.account.status {
            return Err(ProofError::MerklePath("account"));
        }
        if let Some(sequences) = &self.sequences
            && sequences.compute_digest() != self.account.sequences_digest
        {
            return Err(ProofError::MerklePath("sequences"));
        }
        check_path(
            &self.path,
            self.account.hash_leaf(),
            self.certificate.statement.accounts_root,
            "account",
        )
    }

    /// Returns whether `transaction` has had no effect and never will: it had expired by the proven
    /// state, in which its sequence is unused. The proof must have been checked. It proves nothing about
    /// a payment with an id, which uses no sequence.
    pub fn proves_expiry(&self, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        self.account.id == body.payer
            && transaction.get_id_digests().is_empty()
            && self.certificate.statement.timestamp_ms >= body.expires_at_ms
            && self
                .sequences
                .as_ref()
                .is_some_and(|sequences| !sequences.contains_sequence(body.sequence))
    }

    pub fn verify_proof(&self, committee: &Committee) -> Result<(), ProofError> {
        self.check_account()?;
        Ok(self.certificate.verify_finality(committee)?)
    }
}

/// The content of a receipt file.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Receipt {
    Commit(CommitReceipt),
    Settlement(SettlementReceipt),
}

impl Receipt {
    /// The magic bytes and format version.
    const FILE_PREFIX: &[u8] = b"VATRENA-RECEIPT\x01";
    const CHANGES_FILE_PREFIX: &[u8] = b"VATRENA-RECEIPT\x02";

    pub fn encode_file(&self) -> Vec<u8> {
        [Self::FILE_PREFIX, &encode(self)].concat()
    }

    /// Adds the changes of `genesis` that precede the signers of the receipt, so that the first genesis file verifies it.
    pub fn encode_file_with_changes(&self, genesis: &Genesis) -> Vec<u8> {
        let height = match self {
            Self::Commit(receipt) => receipt.certificate.statement.0.height,
            Self::Settlement(receipt) => receipt.certificate.statement.height,
        };
        let mut epoch = genesis.find_epoch(height).get_epoch();
        if let Self::Settlement(receipt) = self
            && epoch < genesis.get_epoch()
        {
            let committee = genesis.build_committee();
            epoch = (receipt.certificate.find_signing_epoch(&committee)).unwrap_or(epoch);
        }
        match &genesis.list_changes(0)[..epoch as usize] {
            [] => self.encode_file(),
            changes => [Self::CHANGES_FILE_PREFIX, &encode(&(self, changes))].concat(),
        }
    }

    pub fn decode_file(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self::decode_file_with_changes(bytes)?.0)
    }

    /// Also returns the changes to pass to [`Genesis::apply_changes`] before the verification.
    pub fn decode_file_with_changes(
        bytes: &[u8],
    ) -> Result<(Self, Vec<Arc<CertifiedChange>>), DecodeError> {
        if let Some(content) = bytes.strip_prefix(Self::CHANGES_FILE_PREFIX) {
            return decode(content);
        }
        let content = (bytes.strip_prefix(Self::FILE_PREFIX)).ok_or_else(|| {
            DecodeError::new::<Self>("not a receipt file of format version 1 or 2")
        })?;
        Ok((decode(content)?, Vec::new()))
    }

    pub fn verify_receipt(&self, committee: &Committee) -> Result<(), ProofError> {
        match self {
            Self::Commit(receipt) => receipt.verify_receipt(committee),
            Self::Settlement(receipt) => receipt.verify_receipt(committee),
        }
    }
}

//! Batches: the links of a lane's hash chain.
//!
//! The encoding is `header || owner's signature`, then each transaction prefixed with its length.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Committee, DecodeError, Digest, ProtocolVersion, Signature, Signer, Statement, StatementScope,
    Transaction, TransactionError, ValidatorIndex,
    merkle::{self, MerkleTree},
};

/// The maximum encoded length of a batch, its header included.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

const LENGTH_PREFIX_BYTES: usize = 4;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("transaction {index} of the batch: {source}")]
    Transaction {
        index: usize,
        source: TransactionError,
    },
    #[error("batch body does not match the count, size or Merkle root in its header")]
    BodyMismatch,
    #[error("the batch requires protocol version {required}, but version {active} is in force")]
    InactiveProtocol {
        required: ProtocolVersion,
        active: ProtocolVersion,
    },
}

/// Identifies one batch, even in a forked lane.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    pub lane: ValidatorIndex,
    /// The first batch of a lane has height 1.
    pub height: u64,
    pub digest: Digest,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub lane: ValidatorIndex,
    pub height: u64,
    /// The digest of the batch at `height - 1`, or zero at height 1.
    pub parent: Digest,
    pub transactions_root: Digest,
    pub transaction_count: u32,
    /// The encoded length of the whole batch.
    pub size_bytes: u32,
}

impl Statement for BatchHeader {
    const DOMAIN: &'static str = "vatrena/1/batch";

    fn get_scope(&self) -> StatementScope {
        StatementScope::Lane(self.lane, self.height)
    }
}

impl BatchHeader {
    pub fn compute_id(&self) -> BatchId {
        BatchId {
            lane: self.lane,
            height: self.height,
            digest: Digest::hash_value(Self::DOMAIN, self),
        }
    }

    pub fn get_parent_id(&self) -> BatchId {
        BatchId {
            lane: self.lane,
            height: self.height.saturating_sub(1),
            digest: self.parent,
        }
    }
}

/// A header with the lane owner's signature. Two for one height are evidence of a lane fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatchHeader {
    pub header: BatchHeader,
    pub signature: Signature,
}

impl SignedBatchHeader {
    pub const ENCODED_BYTES: usize = 146;

    /// Decodes the header of an encoded batch, and checks its height and its size.
    pub fn decode_prefix(batch_bytes: &[u8]) -> Result<Self, DecodeError> {
        let signed = Self::deserialize(&mut &batch_bytes[..]).map_err(DecodeError::new::<Batch>)?;
        let BatchHeader {
            height, size_bytes, ..
        } = signed.header;
        let length = batch_bytes.len();
        if height == 0 || size_bytes as usize != length || length > MAX_BATCH_BYTES {
            return Err(DecodeError::new::<Batch>(format!(
                "height {height}, declared size {size_bytes}, actual size {length}, maximum size {MAX_BATCH_BYTES}"
            )));
        }
        Ok(signed)
    }

    #[must_use]
    pub fn verify_signature(&self, committee: &Committee) -> bool {
        committee.verify_signature(self.header.lane, &self.header, &self.signature)
    }
}

/// A batch whose body matches its header. Decoding verifies no signature.
#[derive(Debug, Clone)]
pub struct Batch {
    id: BatchId,
    signed_header: SignedBatchHeader,
    bytes: Bytes,
    transactions: Vec<Transaction>,
    /// Kept by the owner, which needs it again for the commit proofs.
    tree: Option<MerkleTree>,
    /// See [`Batch::mark_verified`].
    is_verified: bool,
}

impl Batch {
    /// The maximum sum of [`Batch::get_encoded_length`] over the transactions of one batch.
    pub const MAX_BODY_BYTES: usize = MAX_BATCH_BYTES - SignedBatchHeader::ENCODED_BYTES;

    /// Returns the number of bytes that `transaction` adds to a batch.
    pub fn get_encoded_length(transaction: &Transaction) -> usize {
        LENGTH_PREFIX_BYTES + transaction.get_bytes().len()
    }

    /// Signs the batch at `height` of the signer's lane. The transactions must fit
    /// [`Batch::MAX_BODY_BYTES`].
    pub fn seal_transactions(
        signer: &Signer,
        height: u64,
        parent: Digest,
        mut transactions: Vec<Transaction>,
    ) -> Self {
        let size_bytes = SignedBatchHeader::ENCODED_BYTES
            + transactions
                .iter()
                .map(Self::get_encoded_length)
                .sum::<usize>();
        assert!(
            size_bytes <= MAX_BATCH_BYTES,
            "batch of {size_bytes} bytes is too large"
        );
        let tree = MerkleTree::new(Transaction::hash_leaves(&transactions));
        let header = BatchHeader {
            lane: signer.get_index(),
            height,
            parent,
            transactions_root: tree.get_root(),
            transaction_count: transactions.len() as u32,
            size_bytes: size_bytes as u32,
        };
        let signed_header = SignedBatchHeader {
            header,
            signature: signer.sign_statement(&header),
        };
        let mut bytes = Vec::with_capacity(size_bytes);
        signed_header
            .serialize(&mut bytes)
            .and_then(|()| {
                transactions
                    .iter()
                    .try_for_each(|transaction| transaction.serialize(&mut bytes))
            })
            .expect("writing to a vector succeeds");
        let bytes = Bytes::from(bytes);
        let mut offset = SignedBatchHeader::ENCODED_BYTES;
        for transaction in &mut transactions {
            let end = offset + Self::get_encoded_length(transaction);
            transaction.replace_buffer(bytes.slice(offset + LENGTH_PREFIX_BYTES..end));
            offset = end;
        }
        Self {
            id: header.compute_id(),
            signed_header,
            bytes,
            transactions,
            tree: Some(tree),
            is_verified: false,
        }
    }

    /// Parses `bytes` without copying them, and checks the body against the header.
    pub fn decode(bytes: Bytes) -> Result<Self, BatchError> {
        let signed_header = SignedBatchHeader::decode_prefix(&bytes)?;
        let header = &signed_header.header;
        // The declared count is not trusted for the allocation; no transaction is under 128 bytes.
        let mut transactions =
            Vec::with_capacity((header.transaction_count as usize).min(bytes.len() / 128));
        let mut remainder = &bytes[SignedBatchHeader::ENCODED_BYTES..];
        while let Some((length, after_length)) = remainder.split_first_chunk() {
            let (encoded, after_transaction) = after_length
                .split_at_checked(u32::from_le_bytes(*length) as usize)
                .ok_or(BatchError::BodyMismatch)?;
            let index = transactions.len();
            let transaction = Transaction::decode(bytes.slice_ref(encoded));
            transactions
                .push(transaction.map_err(|source| BatchError::Transaction { index, source })?);
            remainder = after_transaction;
        }
        if !remainder.is_empty()
            || transactions.len() != header.transaction_count as usize
            || merkle::compute_root(Transaction::hash_leaves(&transactions))
                != header.transactions_root
        {
            return Err(BatchError::BodyMismatch);
        }
        Ok(Self {
            id: header.compute_id(),
            signed_header,
            bytes,
            transactions,
            tree: None,
            is_verified: false,
        })
    }

    /// Records that this process has verified the signature of every transaction. No encoding has the mark, so a
    /// batch from a peer or from the disk is verified before it is executed.
    #[must_use]
    pub fn mark_verified(mut self) -> Self {
        self.is_verified = true;
        self
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    pub fn get_id(&self) -> BatchId {
        self.id
    }

    pub fn get_header(&self) -> &BatchHeader {
        &self.signed_header.header
    }

    pub fn get_signed_header(&self) -> &SignedBatchHeader {
        &self.signed_header
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    /// Returns the first protocol version in which the batch is valid.
    pub fn get_required_protocol(&self) -> ProtocolVersion {
        let versions = self
            .transactions
            .iter()
            .map(Transaction::get_required_protocol);
        versions.max().unwrap_or_default()
    }

    /// Fails if the epoch that orders this batch, as far as `committee` knows, has not activated its version.
    pub fn check_protocol(&self, committee: &Committee) -> Result<(), BatchError> {
        let required = self.get_required_protocol();
        let active = committee
            .select_epoch(self.get_header().get_scope())
            .get_protocol_version();
        match required <= active {
            true => Ok(()),
            false => Err(BatchError::InactiveProtocol { required, active }),
        }
    }

    /// Fails if a transaction is for another network than `chain_id`.
    pub fn check_network(&self, chain_id: Digest) -> Result<(), BatchError> {
        for (index, transaction) in self.transactions.iter().enumerate() {
            let result = transaction.check_network(chain_id);
            result.map_err(|source| BatchError::Transaction { index, source })?;
        }
        Ok(())
    }

    /// Returns the heap memory that the batch occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let node_count = if self.tree.is_some() {
            2 * self.transactions.len()
        } else {
            0
        };
        self.bytes.len()
            + size_of::<Self>()
            + size_of_val(&self.transactions[..])
            + node_count * size_of::<Digest>()
    }

    /// Returns the tree from which commit proofs take their paths. It hashes the transactions only if
    /// the batch was decoded.
    pub fn build_tree(&self) -> Cow<'_, MerkleTree> {
        match &self.tree {
            Some(tree) => Cow::Borrowed(tree),
            None => Cow::Owned(MerkleTree::new(Transaction::hash_leaves(
                &self.transactions,
            ))),
        }
    }
}

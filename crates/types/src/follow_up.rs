//! What can follow a payment, and how it refers to that payment.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Day, Digest, IdDigest, Operation, ResultHeader, Rules, SettlementProof, SettlementReceipt,
    Transaction, TransactionBody, encoding::to_io_error,
};

/// A later event of a payment, which a lookup finds by the payment's transaction id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum FollowUp {
    Resolution,
    Return,
    Recall,
    RecallRefusal,
}

impl FollowUp {
    pub const ALL: [Self; 4] = [
        Self::Resolution,
        Self::Return,
        Self::Recall,
        Self::RecallRefusal,
    ];

    /// Returns the key of this event in a node's index. No id has it.
    #[inline]
    pub fn compute_digest(self, transaction_id: Digest) -> IdDigest {
        const DOMAIN: &[u8] = b"vatrena/6/follow-up";
        let parts = [
            &[DOMAIN.len() as u8],
            DOMAIN,
            &[self as u8],
            &transaction_id.0,
        ];
        IdDigest::from_digest(Digest::hash_parts(&parts))
    }
}

impl fmt::Display for FollowUp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Resolution => "resolution",
            Self::Return => "return",
            Self::Recall => "recall",
            Self::RecallRefusal => "recall_refusal",
        })
    }
}

/// The settled payment that a return, a recall or a refusal carries. It has no certificate: the ledger
/// accepts `proof.header` only if its own index has that header's [digest](ResultHeader::compute_index_digest).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Original {
    /// A `Pay` or a `Reserve`.
    pub transaction: Transaction,
    pub proof: SettlementProof,
}

impl Original {
    /// For an instant payment, `receipt` is its resolution.
    pub fn from_receipt(receipt: &SettlementReceipt) -> Box<Self> {
        Box::new(Self {
            transaction: receipt.transaction.clone(),
            proof: receipt.proof.clone(),
        })
    }

    /// Returns the digests that the ledger looks up for a transaction with this original.
    pub fn list_probed_digests(&self) -> [IdDigest; 3] {
        let id = self.transaction.get_id();
        [
            self.proof.header.compute_index_digest(),
            FollowUp::Return.compute_digest(id),
            FollowUp::Recall.compute_digest(id),
        ]
    }
}

impl BorshDeserialize for Original {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        // This check precedes the decoding, so that originals cannot nest.
        let (_, body) = <(u8, TransactionBody)>::deserialize(&mut &bytes[..])?;
        if !matches!(
            body.operation,
            Operation::Pay { .. } | Operation::Reserve { .. }
        ) {
            return Err(to_io_error("the original is neither a Pay nor a Reserve"));
        }
        Ok(Self {
            transaction: Transaction::decode(bytes.into()).map_err(to_io_error)?,
            proof: SettlementProof::deserialize_reader(reader)?,
        })
    }
}

impl ResultHeader {
    /// Returns the key under which a node's index records that it has computed these results. No id has it.
    pub fn compute_index_digest(&self) -> IdDigest {
        IdDigest::from_digest(Digest::hash_value("vatrena/6/executed-block", self))
    }
}

impl Rules {
    /// Returns the date of the index entry of a block with `timestamp_ms`. After an activation, the horizon
    /// can be ahead of the block's day.
    pub fn compute_block_date(self, timestamp_ms: u64) -> Day {
        Day::from_timestamp_ms(timestamp_ms).max(self.compute_horizon(timestamp_ms))
    }
}

impl Transaction {
    /// Returns the payment that a `Return`, a `Recall` or a `RefuseRecall` is about. It is authentic if this
    /// transaction has settled.
    #[inline]
    pub fn get_original(&self) -> Option<&Original> {
        self.get_body().operation.get_follow_up()?;
        self.get_payment_header()?.original.as_deref()
    }

    /// Returns the kind of a transaction that has an original, and the original's transaction id.
    #[inline]
    pub fn get_followed_payment(&self) -> Option<(FollowUp, Digest)> {
        let kind = self.get_body().operation.get_follow_up()?;
        Some((kind, self.get_original()?.transaction.get_id()))
    }
}

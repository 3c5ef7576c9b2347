//! What can follow a payment, and how it refers to that payment.

use std::{fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Committee, Day, Digest, Genesis, Height, IdDigest, Operation, ProtocolVersion,
    ResultCertificate, ResultHeader, Rules, SettlementProof, SettlementReceipt, StatementScope,
    Transaction, TransactionBody, ValidatorIndex, encoding::to_io_error,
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

/// The settled payment that a return, a recall or a refusal carries. The ledger accepts `proof.header` only if
/// its own index has that header's [digest](ResultHeader::compute_index_digest), since retired keys can forge a
/// certificate. A block from before protocol version 2 has no such entry, and needs a certificate by current keys.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Original {
    /// A `Pay` or a `Reserve`.
    pub transaction: Transaction,
    pub proof: SettlementProof,
    /// Present unless `transaction` has version 6.
    certificate: Option<Arc<ResultCertificate>>,
}

impl Original {
    /// For an instant payment, `receipt` is its resolution.
    pub fn from_receipt(receipt: &SettlementReceipt) -> Box<Self> {
        Box::new(Self {
            transaction: receipt.transaction.clone(),
            proof: receipt.proof.clone(),
            certificate: (!receipt.transaction.is_version_6()).then(|| receipt.certificate.clone()),
        })
    }

    /// Returns the [digest](Self::compute_certificate_digest) of the certificate if the block precedes protocol
    /// version 2, and its epoch has certified `proof.header`.
    pub fn verify_certificate(&self, committee: &Committee) -> Option<IdDigest> {
        let certificate = self.certificate.as_ref()?;
        let signers = committee.select_epoch(StatementScope::Block(self.proof.header.height));
        let is_valid = signers.get_protocol_version() < ProtocolVersion::PAYMENT_IDS
            && certificate.statement == self.proof.header
            && certificate
                .verify_signers(signers, signers.get_quorum())
                .is_ok();
        self.compute_certificate_digest().filter(|_| is_valid)
    }

    /// Returns the key by which the ledger learns that the certificate is valid. No id has it.
    pub fn compute_certificate_digest(&self) -> Option<IdDigest> {
        let content = (self.proof.header, self.certificate.as_ref()?);
        Some(IdDigest::from_digest(Digest::hash_value(
            "vatrena/6/valid-certificate",
            &content,
        )))
    }

    /// Returns whether more signers of the certificate than `genesis` tolerates faults still vote with their keys.
    /// `epoch` is the network as it was in the original's block.
    pub fn has_current_signers(&self, epoch: &Genesis, genesis: &Genesis) -> bool {
        let has_current_key = |&&(member, _): &&(ValidatorIndex, _)| {
            let get_key = |genesis: &Genesis| {
                genesis
                    .validators
                    .get(usize::from(member))
                    .map(|validator| validator.key)
            };
            get_key(epoch).is_some()
                && get_key(epoch) == get_key(genesis)
                && genesis.is_active_member(member)
        };
        let signatures = self
            .certificate
            .iter()
            .flat_map(|certificate| &certificate.signatures);
        signatures.filter(has_current_key).count() > (genesis.iter_active_members().count() - 1) / 2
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

impl BorshSerialize for Original {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.transaction, &self.proof).serialize(writer)?;
        self.certificate
            .iter()
            .try_for_each(|certificate| certificate.serialize(writer))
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
        let transaction = Transaction::decode(bytes.into()).map_err(to_io_error)?;
        Ok(Self {
            proof: SettlementProof::deserialize_reader(reader)?,
            certificate: (!transaction.is_version_6())
                .then(|| Arc::deserialize_reader(reader))
                .transpose()?,
            transaction,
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

impl Genesis {
    /// Returns the business date under which a return, a recall or a refusal of `date` is sent. The first horizon
    /// after protocol version 1 guards against earlier releases' payments, and those releases had no follow-ups.
    /// If version 2 has ended version 1, `date` stays: release 0.6.0 may have withheld the follow-up, which is final.
    pub fn select_follow_up_date(&self, date: Day) -> Day {
        let first_height = self.get_rules().activation_height.unwrap_or_default();
        let first_rules = self.find_epoch(first_height).get_rules();
        match first_rules.has_version_3() {
            true => date.max(first_rules.min_id_horizon),
            false => date,
        }
    }

    /// Returns whether a block of this epoch with `timestamp_ms` has every return, recall and refusal of a payment
    /// that settled in the block with `header`. Otherwise, a lookup that finds none proves nothing.
    pub fn remembers_follow_ups(&self, header: &ResultHeader, timestamp_ms: u64) -> bool {
        self.get_rules()
            .remembers_follow_ups(header, timestamp_ms, |height| self.find_epoch(height))
    }
}

impl Rules {
    /// Like [`Genesis::remembers_follow_ups`]. `find_epoch` returns the network as it was in a block.
    pub fn remembers_follow_ups<'a>(
        self,
        header: &ResultHeader,
        timestamp_ms: u64,
        find_epoch: impl FnOnce(Height) -> &'a Genesis,
    ) -> bool {
        // No follow-up precedes the activation, or has a date before its horizon.
        let first_height = header
            .height
            .max(self.activation_height.unwrap_or_default());
        let first_date = find_epoch(first_height)
            .get_rules()
            .compute_block_date(header.timestamp_ms);
        first_date >= self.compute_horizon(timestamp_ms)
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

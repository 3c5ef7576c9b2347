//! Signed client transactions.
//!
//! The encoding is `version || body || details || nonce || remittance || signature`, where the version
//! tells whether details and nonce are present. The id hashes everything before the signature, and the
//! signature is over the id, so the bytes are hashed only once.

mod operation;
mod plaintext;
mod version_6;

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::operation::{Movement, Operation, ReasonCode};
pub use self::plaintext::Plaintext;
use crate::{
    AccountId, BusinessDateError, Claim, Day, DecodeError, Digest, FollowUp, IdNamespace,
    MessageSigner, PaymentDetails, PaymentHeader, PaymentId, PublicKey, SecretKey, Signature,
    SignatureCheck, decode, encode, encoding::to_io_error, merkle, payment_ids::ClaimedIds,
    verify_signatures,
};

pub const MAX_TRANSACTION_BYTES: usize = 65_536;
/// The limit of a transaction with an original, so that the largest payment can be returned.
pub const MAX_FOLLOW_UP_BYTES: usize = MAX_TRANSACTION_BYTES + 4_096;

const DOMAIN: &str = "vatrena/1/transaction";
const NONCE_DOMAIN: &str = "vatrena/2/nonce";
const NONCE_BYTES: usize = 16;
const SIGNATURE_BYTES: usize = 64;
/// Claims a sequence, and retires the unused ones below it. Its optional details are those of version 6.
const SKIPPING_VERSION: u8 = 7;

/// The optional fields of a transaction, which its first byte states.
#[derive(Clone, Copy)]
struct Layout {
    has_details: bool,
    /// Whether a business date follows the details.
    has_date: bool,
    has_nonce: bool,
}

impl Layout {
    fn parse_version(version: u8) -> Result<Self, TransactionError> {
        if !(1..=SKIPPING_VERSION).contains(&version) {
            return Err(TransactionError::UnsupportedVersion(version));
        }
        Ok(Self {
            has_details: matches!(version, 2 | 4 | 5 | version_6::VERSION),
            has_date: version == 5,
            has_nonce: matches!(version, 3 | 4 | SKIPPING_VERSION),
        })
    }

    fn get_version(self) -> u8 {
        if self.has_date {
            return 5;
        }
        1 + u8::from(self.has_details) + 2 * u8::from(self.has_nonce)
    }

    fn get_nonce_length(self) -> usize {
        if self.has_nonce { NONCE_BYTES } else { 0 }
    }
}

/// Returns `details` if they have an id.
fn filter_with_ids(details: Option<&PaymentDetails>) -> Option<&PaymentDetails> {
    details.filter(|details| {
        details.uetr.is_some() || details.reference.is_some() || details.instruction_id.is_some()
    })
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("transaction has {0} bytes, the maximum is {MAX_TRANSACTION_BYTES}")]
    TooLarge(usize),
    #[error("transaction has {0} bytes with its original, the maximum is {MAX_FOLLOW_UP_BYTES}")]
    FollowUpTooLarge(usize),
    #[error("transaction version {0} is not supported, expected 1 to 7")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("transaction is inconsistent: {0}")]
    Inconsistent(&'static str),
    #[error("transaction is for network {actual}, expected {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("transaction signature is not valid")]
    InvalidSignature,
    #[error("{0}")]
    InactiveVersion(&'static str),
    #[error(transparent)]
    BusinessDate(#[from] BusinessDateError),
    #[error(transparent)]
    Name(#[from] crate::NameError),
    #[error(transparent)]
    Signing(#[from] crate::SigningError),
}

/// The structured fields of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionBody {
    pub chain_id: Digest,
    /// The signing key, so that the signature is verified without ledger state.
    pub key: PublicKey,
    /// The account that authorizes the transaction.
    pub payer: AccountId,
    /// Chosen by the payer. Each (payer, sequence) takes effect at most once. A transaction with a
    /// UETR or a reference uses no sequence, and has a nonce here; signing replaces 0 with one.
    pub sequence: u64,
    /// Unix time. The transaction has no effect in a block with a later timestamp.
    pub expires_at_ms: u64,
    pub operation: Operation,
}

impl TransactionBody {
    /// Checks the `length` of a transaction with this body.
    fn check_length(&self, length: usize) -> Result<(), TransactionError> {
        match length {
            ..=MAX_TRANSACTION_BYTES => Ok(()),
            _ if self.operation.get_follow_up().is_none() => {
                Err(TransactionError::TooLarge(length))
            }
            _ if length <= MAX_FOLLOW_UP_BYTES => Ok(()),
            _ => Err(TransactionError::FollowUpTooLarge(length)),
        }
    }
}

/// What a transaction with details adds.
#[derive(Debug)]
struct Extension {
    header: PaymentHeader,
    ids: ClaimedIds,
    /// The offsets of the details in the transaction.
    span: Range<usize>,
    /// Decoded on demand, since that can take ten times the memory of the encoding.
    details: OnceLock<Box<PaymentDetails>>,
    plaintext: OnceLock<Box<Plaintext>>,
}

impl Extension {
    /// Reads the details at `offset` of `signed`, if its version has any, and checks them against `body`.
    fn read_details(
        signed: &[u8],
        offset: usize,
        body: &TransactionBody,
    ) -> Result<Option<Arc<Self>>, TransactionError> {
        let mut remainder = &signed[offset..];
        let mut layout = Layout::parse_version(signed[0])?;
        if signed[0] == SKIPPING_VERSION {
            layout.has_details = signed[offset - 1] == 1;
        }
        let is_version_6 = signed[0] == version_6::VERSION;
        let mut read_extension = || {
            let mut header = match signed[0] >= version_6::VERSION {
                true => version_6::read_details(&mut remainder, &body.operation)?,
                false => read_borsh_details(&mut remainder)?,
            };
            let span = offset..signed.len() - remainder.len();
            if layout.has_date {
                header.business_date = Some(Day::deserialize(&mut remainder)?);
            }
            io::Result::Ok(Arc::new(Self {
                ids: ClaimedIds::new(&header, !is_version_6),
                header,
                span,
                details: OnceLock::new(),
                plaintext: OnceLock::new(),
            }))
        };
        let extension = layout.has_details.then(&mut read_extension).transpose();
        let extension = extension.map_err(DecodeError::new::<Transaction>)?;
        let has_ids = extension
            .as_ref()
            .is_some_and(|extension| !extension.ids.get_digests().is_empty());
        let has_date = extension
            .as_ref()
            .is_some_and(|extension| extension.header.business_date.is_some());
        let namespace = extension
            .as_ref()
            .map(|extension| extension.header.namespace);
        Err(TransactionError::Inconsistent(match body.operation {
            _ if is_version_6 && !has_ids => "version 6 requires a payment id",
            _ if signed[0] == SKIPPING_VERSION && (has_ids || has_date) => {
                "version 7 has no payment id and no business date"
            }
            Operation::Void { .. } if !is_version_6 => "Void requires version 6 and a payment id",
            operation if operation.requires_ids() && !is_version_6 => {
                "the operation requires version 6 and an id"
            }
            Operation::ReserveId if is_version_6 => "version 6 has Void instead of ReserveId",
            Operation::ReserveId if !has_ids => "ReserveId requires a UETR or a reference",
            _ if layout.has_date && !has_ids => "a business date requires a UETR or a reference",
            _ if extension.is_none() => return Ok(None),
            Operation::Void { .. } => return Ok(extension),
            operation if operation.get_namespace().is_none() => {
                "the operation has no payment details"
            }
            operation if operation.get_namespace() != namespace => {
                "the id namespace is not that of the operation"
            }
            _ if namespace != Some(IdNamespace::Payment) && !is_version_6 => {
                "only Pay has payment details without an id"
            }
            _ => return Ok(extension),
        }))
    }
}

/// Consumes the [`PaymentDetails`] of version 2, 4 or 5 from `input`, and copies only their header.
fn read_borsh_details(input: &mut &[u8]) -> io::Result<PaymentHeader> {
    let skip_strings = |input: &mut &[u8], count: u64| {
        (0..count).try_for_each(|_| {
            let length = u32::deserialize(input)? as usize;
            version_6::read_utf8(input, length).map(drop)
        })
    };
    let header = PaymentHeader::deserialize(input)?;
    // The end-to-end id and the two names.
    skip_strings(input, 3)?;
    let attribute_count = u32::deserialize(input)?;
    skip_strings(input, 2 * u64::from(attribute_count))?;
    Ok(header)
}

/// A well-formed transaction. Decoding does not verify its signature or its network.
#[derive(Debug, Clone)]
pub struct Transaction {
    bytes: Bytes,
    id: Digest,
    body: TransactionBody,
    extension: Option<Arc<Extension>>,
    signature: Signature,
    remittance_offset: u32,
    /// A copy of the first byte, which saves the executor a cache miss.
    version: u8,
}

impl Transaction {
    /// Signs a transaction without details with `secret_key`, whose public key should be `body.key`.
    pub fn sign_body(
        body: TransactionBody,
        remittance: &[u8],
        secret_key: &SecretKey,
    ) -> Result<Self, TransactionError> {
        Self::sign_with_details(body, None, remittance, secret_key)
    }

    /// Signs a transaction with `secret_key`, whose public key should be `body.key`.
    ///
    /// The id appears in the settlement proofs of other members' payments, so a secret nonce keeps their
    /// readers from testing guesses of the content. A payment with ids has it in `body.sequence`.
    pub fn sign_with_details(
        body: TransactionBody,
        details: Option<&PaymentDetails>,
        remittance: &[u8],
        secret_key: &SecretKey,
    ) -> Result<Self, TransactionError> {
        let mut content = encode(&(secret_key.get_seed(), body, details));
        content.extend(
            details
                .iter()
                .flat_map(|details| &details.instruction_id)
                .flat_map(encode),
        );
        let Digest(secret) = Digest::hash_bytes(NONCE_DOMAIN, &content);
        let nonce = std::array::from_fn(|index| secret[index]);
        Self::sign_with_nonce(body, details, nonce, remittance, secret_key)
    }

    /// Like [`Self::sign_with_details`], which derives `nonce` from the key and the content. With a random
    /// one, a repetition has another id than the first attempt. The key may be in a token.
    pub fn sign_with_nonce(
        body: TransactionBody,
        details: Option<&PaymentDetails>,
        nonce: [u8; NONCE_BYTES],
        remittance: &[u8],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        match filter_with_ids(details) {
            Some(details) => Self::sign_with_ids(body, details, nonce, remittance, key),
            // Version 4 cannot encode it.
            None if details.is_some_and(|details| !details.sealed_payload.is_empty()) => {
                Self::sign_with_skipped_sequences(body, details, 0, nonce, remittance, key)
            }
            None => Self::sign_fields(body, details, Some(nonce), remittance, key),
        }
    }

    /// Signs version 6. `details` must have an id, and the namespace of the operation. If `body.sequence` is 0, the first
    /// 8 bytes of `nonce` replace it.
    pub fn sign_with_ids(
        mut body: TransactionBody,
        details: &PaymentDetails,
        nonce: [u8; NONCE_BYTES],
        remittance: &[u8],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        if body.sequence == 0 {
            body.sequence = u64::from_le_bytes(std::array::from_fn(|index| nonce[index]));
        }
        let mut bytes = encode(&(version_6::VERSION, body));
        let details_offset = bytes.len();
        version_6::write_details(&mut bytes, details);
        // This bounds each field to the 16 bits of its length.
        let original_length = details
            .original
            .as_ref()
            .map_or(0, |original| encode(original).len());
        let own_length = bytes.len() - original_length + remittance.len() + SIGNATURE_BYTES;
        if own_length > MAX_TRANSACTION_BYTES {
            return Err(TransactionError::TooLarge(own_length));
        }
        Self::sign_prefix(body, bytes, details_offset, remittance, key)
    }

    /// Signs version 7, which consumes `body.sequence` and retires the unused ones among the
    /// `skipped_sequence_count` sequences below it. `details` must have no id.
    pub fn sign_with_skipped_sequences(
        body: TransactionBody,
        details: Option<&PaymentDetails>,
        skipped_sequence_count: u32,
        nonce: [u8; NONCE_BYTES],
        remittance: &[u8],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        let mut bytes = encode(&(
            SKIPPING_VERSION,
            body,
            skipped_sequence_count,
            details.is_some(),
        ));
        let details_offset = bytes.len();
        if let Some(details) = details {
            version_6::write_details(&mut bytes, details);
        }
        bytes.extend(nonce);
        Self::sign_prefix(body, bytes, details_offset, remittance, key)
    }

    /// Signs one of versions 1 to 5.
    pub(crate) fn sign_fields(
        body: TransactionBody,
        details: Option<&PaymentDetails>,
        nonce: Option<[u8; NONCE_BYTES]>,
        remittance: &[u8],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        let business_date = details.and_then(|details| details.business_date);
        let layout = Layout {
            has_details: details.is_some(),
            has_date: business_date.is_some(),
            has_nonce: nonce.is_some(),
        };
        let mut bytes = encode(&(layout.get_version(), body));
        let details_offset = bytes.len();
        bytes.extend(details.map(encode).unwrap_or_default());
        bytes.extend(business_date.iter().flat_map(encode));
        bytes.extend(nonce.into_iter().flatten());
        Self::sign_prefix(body, bytes, details_offset, remittance, key)
    }

    /// Completes `bytes`, which has every field before the remittance, and whose details start at `details_offset`.
    fn sign_prefix(
        body: TransactionBody,
        mut bytes: Vec<u8>,
        details_offset: usize,
        remittance: &[u8],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        let length = bytes.len() + remittance.len() + SIGNATURE_BYTES;
        body.check_length(length)?;
        let extension = Extension::read_details(&bytes, details_offset, &body)?;
        let remittance_offset = bytes.len() as u32;
        bytes.reserve_exact(length - bytes.len());
        bytes.extend_from_slice(remittance);
        let id = Digest::hash_bytes(DOMAIN, &bytes);
        let signature = key.try_sign_message(DOMAIN, &id.0)?;
        bytes.extend_from_slice(&signature.0);
        Ok(Self {
            version: bytes[0],
            bytes: bytes.into_boxed_slice().into(),
            id,
            body,
            extension,
            signature,
            remittance_offset,
        })
    }

    /// Returns the length of what [`Self::sign_with_details`] returns for an empty remittance.
    pub fn compute_length(body: &TransactionBody, details: Option<&PaymentDetails>) -> usize {
        let mut bytes = encode(&(version_6::VERSION, body));
        match filter_with_ids(details) {
            Some(details) => version_6::write_details(&mut bytes, details),
            None => bytes.extend(details.into_iter().flat_map(encode).chain([0; NONCE_BYTES])),
        }
        bytes.len() + SIGNATURE_BYTES
    }

    /// Parses and hashes `bytes` without copying the remittance.
    pub fn decode(bytes: Bytes) -> Result<Self, TransactionError> {
        if bytes.len() > MAX_TRANSACTION_BYTES {
            let (_, body) = <(u8, TransactionBody)>::deserialize(&mut &bytes[..])
                .map_err(|_| TransactionError::TooLarge(bytes.len()))?;
            body.check_length(bytes.len())?;
        }
        let Some((signed @ [version, after_version @ ..], signature)) = bytes.split_last_chunk()
        else {
            return Err(DecodeError::new::<Self>(format!("only {} bytes", bytes.len())).into());
        };
        let layout = Layout::parse_version(*version)?;
        let mut remainder = after_version;
        let body =
            TransactionBody::deserialize(&mut remainder).map_err(DecodeError::new::<Self>)?;
        if *version == SKIPPING_VERSION {
            // The skipped sequence count, and whether details follow.
            <(u32, bool)>::deserialize(&mut remainder).map_err(DecodeError::new::<Self>)?;
        }
        let details_offset = signed.len() - remainder.len();
        let extension = Extension::read_details(signed, details_offset, &body)?;
        let details_end =
            (extension.as_ref()).map_or(details_offset, |extension| extension.span.end);
        let nonce_offset = details_end + usize::from(layout.has_date) * size_of::<Day>();
        let remittance_offset = nonce_offset + layout.get_nonce_length();
        if remittance_offset > signed.len() {
            return Err(DecodeError::new::<Self>("the nonce is truncated").into());
        }
        Ok(Self {
            id: Digest::hash_bytes(DOMAIN, signed),
            remittance_offset: remittance_offset as u32,
            extension,
            body,
            signature: Signature(*signature),
            version: *version,
            bytes,
        })
    }

    /// Starts to load the payment header and the ids into the cache.
    #[inline]
    pub fn prefetch_details(&self) {
        if let Some(extension) = &self.extension {
            crate::prefetch_value(&extension.header);
            crate::prefetch_value(&extension.ids);
        }
    }

    #[inline]
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn get_id(&self) -> Digest {
        self.id
    }

    #[inline]
    pub fn get_body(&self) -> &TransactionBody {
        &self.body
    }

    /// Decodes the details and keeps them. A node needs only [`Self::get_payment_header`].
    pub fn get_signed_details(&self) -> Option<&PaymentDetails> {
        let encoding = self.get_encoded_details()?;
        let decode_details = || {
            let details = match self.version >= version_6::VERSION {
                true => version_6::decode_details(encoding, &self.body.operation).ok(),
                false => decode(encoding).ok(),
            };
            Box::new(PaymentDetails {
                business_date: self.get_business_date(),
                ..details.expect("the details were validated with the header")
            })
        };
        Some(self.extension.as_ref()?.details.get_or_init(decode_details))
    }

    fn get_encoded_details(&self) -> Option<&[u8]> {
        Some(&self.bytes[self.extension.as_ref()?.span.clone()])
    }

    #[inline]
    pub fn get_payment_header(&self) -> Option<&PaymentHeader> {
        self.extension.as_ref().map(|extension| &extension.header)
    }

    #[inline]
    pub fn get_business_date(&self) -> Option<Day> {
        self.extension.as_ref()?.header.business_date
    }

    #[inline]
    pub(crate) fn get_version(&self) -> u8 {
        self.version
    }

    /// Returns whether the transaction has ids, and follows the rule that every transaction claims every id.
    #[inline]
    pub fn is_version_6(&self) -> bool {
        self.version == version_6::VERSION
    }

    #[inline]
    pub(crate) fn get_claimed_ids(&self) -> Option<&ClaimedIds> {
        self.extension.as_ref().map(|extension| &extension.ids)
    }

    /// Returns what the transaction consumes: its ids or, if it has none, its sequence.
    pub fn get_claims(&self) -> impl Iterator<Item = Claim> {
        let ids = self.get_payment_header().into_iter().flat_map(|header| {
            let (namespace, member) = (header.namespace, header.member);
            header
                .iter_ids()
                .map(|id| match self.is_version_6() {
                    true => PaymentId::to_canonical(&id),
                    false => id,
                })
                .map(move |id| Claim::from_id(namespace, member, id))
        });
        ids.chain(self.get_id_digests().is_empty().then_some(Claim::Sequence {
            payer: self.body.payer,
            sequence: self.body.sequence,
        }))
    }

    /// Returns the first claim. The transaction has had no effect while that is unconsumed.
    pub fn get_claim(&self) -> Claim {
        (self.get_claims().next()).expect("a transaction has an id or a sequence")
    }

    /// For a [`Claim::FollowUp`], the outcome matters too; see [`Claim::is_consumed_by`].
    pub fn has_claim(&self, claim: &Claim) -> bool {
        match claim {
            Claim::Payment { .. } | Claim::Namespaced { .. } => {
                claim.iter_digests().any(|digest| {
                    self.get_id_digests().contains(&digest)
                        || self.list_alias_digests().contains(&digest)
                })
            }
            Claim::FollowUp {
                kind: FollowUp::Resolution,
                transaction_id,
            } => self.is_instant_payment() && self.id == *transaction_id,
            Claim::FollowUp {
                kind,
                transaction_id,
            } => self.get_followed_payment() == Some((*kind, *transaction_id)),
            Claim::Sequence { payer, sequence } => {
                !self.has_ids() && (self.body.payer, self.body.sequence) == (*payer, *sequence)
            }
        }
    }

    /// Returns whether at most one of the two transactions can take effect.
    pub fn shares_claim(&self, other: &Self) -> bool {
        self.get_claims().any(|claim| other.has_claim(&claim))
    }

    /// Returns whether both transactions ask for the same. Their keys, sequences, dates, expiry times and
    /// approvals may differ.
    pub fn has_same_instruction(&self, other: &Self) -> bool {
        (self.body.payer, self.body.operation) == (other.body.payer, other.body.operation)
            && self.has_same_details(other)
            && crate::Approval::strip_remittance(self.body.operation, self.get_remittance())
                == crate::Approval::strip_remittance(other.body.operation, other.get_remittance())
    }

    /// Compares the details without their business dates.
    fn has_same_details(&self, other: &Self) -> bool {
        let copy_undated = |transaction: &Self| {
            transaction.get_details().map(|details| PaymentDetails {
                business_date: None,
                ..details.clone()
            })
        };
        self.version == other.version && self.get_encoded_details() == other.get_encoded_details()
            || copy_undated(self) == copy_undated(other)
    }

    /// Returns 0 unless the transaction is a result of [`Self::sign_with_skipped_sequences`].
    #[inline]
    pub fn get_skipped_sequence_count(&self) -> u32 {
        if self.version != SKIPPING_VERSION {
            return 0;
        }
        let offset = borsh::object_length(&(self.version, self.body));
        let count = offset.and_then(|offset| u32::deserialize(&mut &self.bytes[offset..]));
        count.expect("the count was validated")
    }

    /// Returns the nonce of version 3, 4 or 7, or no bytes.
    pub fn get_nonce(&self) -> &[u8] {
        let layout = Layout::parse_version(self.bytes[0]).expect("the version was validated");
        let end = self.remittance_offset as usize;
        &self.bytes[end - layout.get_nonce_length()..end]
    }

    pub fn get_signed_remittance(&self) -> &[u8] {
        &self.bytes[self.remittance_offset as usize..self.bytes.len() - SIGNATURE_BYTES]
    }

    /// Returns the transaction's leaf in its batch. It covers every byte, the signature included.
    pub fn hash_leaf(&self) -> Digest {
        merkle::hash_leaf(&self.id.0, &self.signature.0)
    }

    /// Returns [`Self::hash_leaf`] of each transaction.
    pub(crate) fn hash_leaves(transactions: &[Self]) -> Vec<Digest> {
        merkle::hash_fixed_length_leaves::<{ 1 + size_of::<Digest>() + SIGNATURE_BYTES }>(
            transactions
                .iter()
                .map(|transaction| (&transaction.id, &transaction.signature)),
        )
    }

    /// Returns the input for batch verification.
    pub fn get_signature_check(&self) -> SignatureCheck<'_> {
        SignatureCheck {
            key: &self.body.key,
            domain: DOMAIN,
            message: &self.id.0,
            signature: &self.signature,
        }
    }

    pub fn check_network(&self, chain_id: Digest) -> Result<(), TransactionError> {
        if self.body.chain_id != chain_id {
            return Err(TransactionError::WrongNetwork {
                actual: self.body.chain_id,
                expected: chain_id,
            });
        }
        Ok(())
    }

    /// Checks the network and the signature.
    pub fn verify_signature(&self, chain_id: Digest) -> Result<(), TransactionError> {
        self.check_network(chain_id)?;
        verify_signatures(&[self.get_signature_check()])
            .then_some(())
            .ok_or(TransactionError::InvalidSignature)
    }

    /// Moves the transaction onto an identical copy of its bytes, releasing the previous buffer.
    pub(crate) fn replace_buffer(&mut self, bytes: Bytes) {
        debug_assert_eq!(bytes, self.bytes);
        self.bytes = bytes;
    }
}

impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Transaction {}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::decode(Vec::deserialize_reader(reader)?.into()).map_err(to_io_error)
    }
}

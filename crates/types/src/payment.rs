//! The business identity of a payment, and the details that travel with it.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Digest, FollowUp, NameError, Original, Outcome, RoutingId, Transaction,
    ValidatorIndex, account::define_validated_text, crypto::implement_serde_as_text,
};

/// The unique end-to-end transaction reference of ISO 20022: a UUID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Uetr(pub [u8; 16]);

impl FromStr for Uetr {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        // `try_parse` accepts braces only around the hyphenated form.
        let digits = (text
            .strip_prefix('{')
            .and_then(|rest| rest.strip_suffix('}')))
        .filter(|digits| digits.len() == uuid::fmt::Simple::LENGTH);
        let uuid = uuid::Uuid::try_parse(digits.unwrap_or(text))
            .map_err(|_| NameError::Uetr(text.to_owned()))?;
        Ok(Self(uuid.into_bytes()))
    }
}

impl Uetr {
    /// Returns a UUID of version 4.
    pub fn from_random_bytes(bytes: [u8; 16]) -> Self {
        Self(
            uuid::Builder::from_random_bytes(bytes)
                .into_uuid()
                .into_bytes(),
        )
    }

    /// Applies `convert` to the UUID as a text with and without hyphens, in lower and in upper case.
    fn map_encodings<T>(&self, convert: impl Fn(&str) -> T) -> [T; 4] {
        let (uuid, buffer) = (
            uuid::Uuid::from_bytes(self.0),
            &mut uuid::Uuid::encode_buffer(),
        );
        [
            convert(uuid.hyphenated().encode_lower(buffer)),
            convert(uuid.hyphenated().encode_upper(buffer)),
            convert(uuid.simple().encode_lower(buffer)),
            convert(uuid.simple().encode_upper(buffer)),
        ]
    }

    /// Like [`Self::map_encodings`], and also with hyphens in braces in each case, and as a URN in lower case.
    fn map_common_encodings<T>(&self, convert: impl Fn(&str) -> T) -> [T; 7] {
        let (uuid, buffer) = (
            uuid::Uuid::from_bytes(self.0),
            &mut uuid::Uuid::encode_buffer(),
        );
        let [lower, upper, simple_lower, simple_upper] = self.map_encodings(&convert);
        [
            lower,
            upper,
            simple_lower,
            simple_upper,
            convert(uuid.braced().encode_lower(buffer)),
            convert(uuid.braced().encode_upper(buffer)),
            convert(uuid.urn().encode_lower(buffer)),
        ]
    }

    /// Lists the common references under which a transaction may have claimed the UUID as text.
    pub fn list_references(&self) -> [Reference; 7] {
        self.map_common_encodings(|text| Reference(text.to_owned()))
    }

    /// Returns whether `text` is one of [`Self::list_references`].
    pub(crate) fn has_common_encoding(&self, text: &Reference) -> bool {
        (self.map_common_encodings(|encoding| encoding == text.as_str())).contains(&true)
    }

    /// Lists the digests of [`Self::list_references`].
    pub(crate) fn list_reference_digests(&self, member: ValidatorIndex) -> [IdDigest; 7] {
        self.map_common_encodings(|text| IdDigest::hash_text(member, text))
    }

    /// Lists the digests of the UUID as a text with and without hyphens, in lower and in upper case.
    pub(crate) fn list_text_digests(&self, member: ValidatorIndex) -> [IdDigest; 4] {
        self.map_encodings(|text| IdDigest::hash_text(member, text))
    }

    /// Returns the digest that stands for every encoding outside [`Self::list_references`]. No [`PaymentId`] has it.
    pub(crate) fn compute_alias_digest(&self, member: ValidatorIndex) -> IdDigest {
        IdDigest::hash_id(member, &[2], &self.0)
    }

    pub(crate) fn compute_digest(&self, member: ValidatorIndex) -> IdDigest {
        IdDigest::hash_id(member, &[0], &self.0)
    }
}

impl fmt::Display for Uetr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        uuid::Uuid::from_bytes(self.0).fmt(formatter)
    }
}

implement_serde_as_text!(Uetr);

define_validated_text!(
    /// The case-sensitive id that a member gives a payment, such as the `TxId` of ISO 20022.
    Reference
);

impl Reference {
    pub const MAX_BYTES: usize = 140;

    /// Returns the result of [`Self::parse_uuid`] if it has version 4. This is a ledger rule.
    pub fn parse_uetr(&self) -> Option<Uetr> {
        self.parse_uuid().filter(|uetr| uetr.is_standard())
    }

    /// Returns the UUID of any version that the text encodes: 32 hexadecimal digits in any letter case, with
    /// all four hyphens or none, and optionally in braces or after `urn:uuid:`. This is a ledger rule.
    pub fn parse_uuid(&self) -> Option<Uetr> {
        let text = self.as_str();
        let in_braces = text
            .strip_prefix('{')
            .and_then(|rest| rest.strip_suffix('}'));
        let digits = in_braces.or(text.strip_prefix("urn:uuid:")).unwrap_or(text);
        if !matches!(
            digits.len(),
            uuid::fmt::Simple::LENGTH | uuid::fmt::Hyphenated::LENGTH
        ) {
            return None;
        }
        Some(Uetr(uuid::Uuid::try_parse(digits).ok()?.into_bytes()))
    }

    pub(crate) fn compute_digest(&self, member: ValidatorIndex) -> IdDigest {
        IdDigest::hash_text(member, &self.0)
    }

    fn normalize_text(text: &str) -> Result<String, NameError> {
        ((1..=Self::MAX_BYTES).contains(&text.len()) && !text.contains(char::is_control))
            .then(|| text.to_owned())
            .ok_or_else(|| NameError::Reference(text.to_owned()))
    }
}

/// Identifies a payment among all payments of its payer's member.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PaymentId {
    Uetr(Uetr),
    Reference(Reference),
}

impl PaymentId {
    /// Returns the id that version 6 claims for this one: a text that encodes a UUID is that UETR.
    pub fn to_canonical(&self) -> Self {
        match self {
            Self::Reference(text) => text.parse_uetr().map_or_else(|| self.clone(), Self::Uetr),
            Self::Uetr(_) => self.clone(),
        }
    }

    /// Iterates over the digests under which a transaction of any version has claimed this id of `member`.
    pub fn iter_probed_digests(
        &self,
        member: ValidatorIndex,
    ) -> impl Iterator<Item = IdDigest> + use<> {
        let other_digest = match self {
            Self::Reference(text) => text.parse_uetr().map(|uetr| uetr.compute_digest(member)),
            Self::Uetr(uuid) => (!uuid.is_standard()).then(|| uuid.compute_alias_digest(member)),
        };
        std::iter::once(self.compute_digest(member)).chain(other_digest)
    }

    /// Returns the value by which the ledger knows this id of `member`. It does not apply [`Self::to_canonical`].
    pub fn compute_digest(&self, member: ValidatorIndex) -> IdDigest {
        match self {
            Self::Uetr(uetr) => uetr.compute_digest(member),
            Self::Reference(text) => text.compute_digest(member),
        }
    }
}

impl fmt::Display for PaymentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Uetr(uetr) => write!(formatter, "UETR {uetr}"),
            Self::Reference(reference) => write!(formatter, "reference {:?}", reference.as_str()),
        }
    }
}

/// The first 127 bits of the hash of a member and a [`PaymentId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct IdDigest(pub u128);

impl IdDigest {
    pub(crate) fn from_digest(Digest(digest): Digest) -> Self {
        Self(u128::from_be_bytes(std::array::from_fn(|index| digest[index])) >> 1)
    }

    fn hash_text(member: ValidatorIndex, text: &str) -> Self {
        // The tag, and the length as a `u32`.
        Self::hash_id(member, &[1, text.len() as u8, 0, 0, 0], text.as_bytes())
    }

    /// Hashes `member` and a [`PaymentId`], whose encoding is `prefix || content`, without an allocation.
    fn hash_id(member: ValidatorIndex, prefix: &[u8], content: &[u8]) -> Self {
        const DOMAIN: &[u8] = b"vatrena/2/payment-id";
        let member = member.0.to_le_bytes();
        Self::from_digest(Digest::hash_parts(&[
            &[DOMAIN.len() as u8],
            DOMAIN,
            &member,
            prefix,
            content,
        ]))
    }
}

/// A set of ids. The same text in two namespaces is two ids.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum IdNamespace {
    #[default]
    Payment,
    Return,
    Recall,
    RecallRefusal,
    /// `Accept` and `Reject`.
    Answer,
    /// `Issue` and `Redeem`. The owner of such an id is not a member: its index is that of the currency.
    Issuer,
    Defunding,
}

impl IdNamespace {
    /// Returns the digest in this namespace of the id that has `digest` as a payment's id.
    #[inline]
    pub fn derive_digest(self, digest: IdDigest) -> IdDigest {
        match self {
            Self::Payment => digest,
            _ => IdDigest::from_digest(Digest::hash_value(
                "vatrena/6/namespace",
                &(self, digest.0.to_be_bytes()),
            )),
        }
    }
}

/// What a transaction consumes. Only the first transaction with a claim can move money, and its outcome is final.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    Sequence {
        payer: AccountId,
        sequence: u64,
    },
    Payment {
        member: ValidatorIndex,
        id: PaymentId,
    },
    /// An id in another namespace than that of payments. Use [`Self::from_id`].
    Namespaced {
        namespace: IdNamespace,
        member: ValidatorIndex,
        id: PaymentId,
    },
    /// The first event of that kind of the payment with `transaction_id`. Only a lookup names it.
    FollowUp {
        kind: FollowUp,
        transaction_id: Digest,
    },
}

impl Claim {
    pub fn from_id(namespace: IdNamespace, member: ValidatorIndex, id: PaymentId) -> Self {
        match namespace {
            IdNamespace::Payment => Self::Payment { member, id },
            _ => Self::Namespaced {
                namespace,
                member,
                id,
            },
        }
    }

    /// Iterates over the digests under which a node's index can have this claim. A sequence has none.
    pub fn iter_digests(&self) -> impl Iterator<Item = IdDigest> + use<> {
        let (payment_digests, other_digest) = match self {
            Self::Sequence { .. } => (None, None),
            Self::Payment { member, id } => (Some(id.iter_probed_digests(*member)), None),
            Self::Namespaced {
                namespace,
                member,
                id,
            } => {
                let digest = id.to_canonical().compute_digest(*member);
                (None, Some(namespace.derive_digest(digest)))
            }
            Self::FollowUp {
                kind,
                transaction_id,
            } => (None, Some(kind.compute_digest(*transaction_id))),
        };
        payment_digests.into_iter().flatten().chain(other_digest)
    }

    /// Returns whether a receipt of `transaction` with `outcome` answers a lookup of this claim.
    pub fn is_consumed_by(&self, transaction: &Transaction, outcome: Outcome) -> bool {
        let is_resolution = transaction.is_instant_payment() && outcome.can_end_reservation();
        transaction.has_claim(self)
            && match self {
                Self::FollowUp {
                    kind: FollowUp::Resolution,
                    ..
                } => is_resolution,
                Self::FollowUp { .. } => outcome == Outcome::Settled,
                _ => !is_resolution,
            }
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sequence { payer, sequence } => {
                write!(formatter, "sequence {sequence} of {payer}")
            }
            Self::Payment { id, .. } | Self::Namespaced { id, .. } => id.fmt(formatter),
            Self::FollowUp {
                kind,
                transaction_id,
            } => {
                write!(formatter, "the {kind} of transaction {transaction_id}")
            }
        }
    }
}

/// The signed details of a payment. The ledger enforces the ids and the agents, and carries the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentDetails {
    /// The payer's member, which owns the ids. For an issuer, the index of its currency.
    pub member: ValidatorIndex,
    pub uetr: Option<Uetr>,
    pub reference: Option<Reference>,
    /// If present, it must be a routing id of the payer's member.
    pub debtor_agent: Option<RoutingId>,
    /// If present, it must be a routing id of the payee's member.
    pub creditor_agent: Option<RoutingId>,
    pub end_to_end_id: String,
    pub debtor_name: String,
    pub creditor_name: String,
    /// Further (name, text) pairs for the creditor's bank, such as the structured remittance.
    pub attributes: Vec<(String, String)>,
    /// The day to which the payment belongs, which a resending must keep. It requires an id, and a network
    /// with an id window requires it.
    #[borsh(skip)]
    pub business_date: Option<crate::Day>,
    /// A third id, such as the `InstrId` of ISO 20022. Only version 6 encodes it.
    #[borsh(skip)]
    pub instruction_id: Option<Reference>,
    /// It must be that of the operation. Only versions 6 and 7 encode this field and the following ones.
    #[borsh(skip)]
    pub namespace: IdNamespace,
    /// The encrypted payload, which the ledger carries without reading it.
    #[borsh(skip)]
    pub sealed_payload: Vec<u8>,
    /// Present exactly for a `Return`, a `Recall` and a `RefuseRecall`.
    #[borsh(skip)]
    pub original: Option<Box<Original>>,
}

impl PaymentDetails {
    /// Iterates over the UETR, the reference and the instruction id, as far as they are present.
    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> + use<> {
        iter_ids(
            self.uetr,
            [self.reference.clone(), self.instruction_id.clone()],
        )
    }
}

fn iter_ids(uetr: Option<Uetr>, texts: [Option<Reference>; 2]) -> impl Iterator<Item = PaymentId> {
    let texts = texts.into_iter().flatten().map(PaymentId::Reference);
    uetr.map(PaymentId::Uetr).into_iter().chain(texts)
}

/// The fields of [`PaymentDetails`] that the ledger enforces. Their size is bounded, so a node that keeps
/// only these decoded holds little more than a transaction's bytes.
#[derive(Debug, BorshDeserialize)]
pub struct PaymentHeader {
    pub member: ValidatorIndex,
    pub uetr: Option<Uetr>,
    pub reference: Option<Reference>,
    pub debtor_agent: Option<RoutingId>,
    pub creditor_agent: Option<RoutingId>,
    #[borsh(skip)]
    pub business_date: Option<crate::Day>,
    #[borsh(skip)]
    pub instruction_id: Option<Reference>,
    #[borsh(skip)]
    pub namespace: IdNamespace,
    #[borsh(skip)]
    pub has_sealed_payload: bool,
    /// Whether both slots of the sealed payload name the same encryption key.
    #[borsh(skip)]
    pub has_single_reader: bool,
    #[borsh(skip)]
    pub original: Option<Box<Original>>,
}

impl PaymentHeader {
    /// See [`PaymentDetails::iter_ids`].
    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> + use<> {
        iter_ids(
            self.uetr,
            [self.reference.clone(), self.instruction_id.clone()],
        )
    }
}

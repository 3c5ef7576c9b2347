//! The business identity of a payment, and the details that travel with it.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Digest, NameError, RoutingId, ValidatorIndex, account::define_validated_text,
    crypto::implement_serde_as_text, encoding::to_io_error,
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
    /// Returns the value by which the ledger knows this id of `member`.
    pub fn compute_digest(&self, member: ValidatorIndex) -> IdDigest {
        let Digest(digest) = Digest::hash_value("vatrena/2/payment-id", &(member, self));
        IdDigest(u128::from_be_bytes(std::array::from_fn(|index| digest[index])) >> 1)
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

/// What a transaction consumes. One transaction at most consumes each claim, and its outcome is final.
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
}

impl fmt::Display for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sequence { payer, sequence } => {
                write!(formatter, "sequence {sequence} of {payer}")
            }
            Self::Payment { id, .. } => id.fmt(formatter),
        }
    }
}

/// The signed details of a payment. The ledger enforces the ids and the agents, and carries the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentDetails {
    /// The payer's member, which owns the ids.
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
    /// The day to which the payment belongs, which a repetition must keep. A network that
    /// [forgets ids](crate::IdRetention) requires it. A transaction encodes it after the other fields.
    #[borsh(skip)]
    pub business_date: Option<crate::Day>,
}

impl PaymentDetails {
    /// Iterates over the UETR and the reference, as far as they are present.
    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> + use<> {
        iter_ids(self.uetr, self.reference.clone())
    }
}

fn iter_ids(uetr: Option<Uetr>, reference: Option<Reference>) -> impl Iterator<Item = PaymentId> {
    (uetr.map(PaymentId::Uetr).into_iter()).chain(reference.map(PaymentId::Reference))
}

/// The leading fields of [`PaymentDetails`]: those that the ledger enforces. Their size is bounded, so
/// a node that keeps only these decoded holds little more than a transaction's bytes.
#[derive(Debug, BorshDeserialize)]
pub struct PaymentHeader {
    pub member: ValidatorIndex,
    pub uetr: Option<Uetr>,
    pub reference: Option<Reference>,
    pub debtor_agent: Option<RoutingId>,
    pub creditor_agent: Option<RoutingId>,
}

impl PaymentHeader {
    /// Consumes valid [`PaymentDetails`] from `input`, without copying the other fields.
    pub(crate) fn read_details(input: &mut &[u8]) -> io::Result<Self> {
        let skip_strings = |input: &mut &[u8], count: u64| {
            (0..count).try_for_each(|_| {
                let length = u32::deserialize(input)? as usize;
                let bytes = (input.split_off(..length))
                    .ok_or_else(|| to_io_error(format!("a text of {length} bytes is truncated")))?;
                str::from_utf8(bytes).map(drop).map_err(to_io_error)
            })
        };
        let header = Self::deserialize(input)?;
        // The end-to-end id and the two names.
        skip_strings(input, 3)?;
        let attribute_count = u32::deserialize(input)?;
        skip_strings(input, 2 * u64::from(attribute_count))?;
        Ok(header)
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = PaymentId> + use<> {
        iter_ids(self.uetr, self.reference.clone())
    }
}

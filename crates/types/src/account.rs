//! Account names, currency codes and the provable state of an account.

use std::{fmt, io, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest, MemberRecord, PublicKey, ReadinessDeclaration, ValidatorIndex,
    crypto::implement_serde_as_text, encode, encoding::to_io_error, merkle,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error(
        "invalid account name {}: expected 1 to 34 ASCII letters, digits, '-', '_' or '.', starting with a letter or digit", quote_input(.0)
    )]
    Account(String),
    #[error("invalid currency code {}: expected 3 uppercase ASCII letters", quote_input(.0))]
    Currency(String),
    #[error(
        "invalid IBAN {}: expected the length and the format of its country, and valid check digits", quote_input(.0)
    )]
    Iban(String),
    #[error("invalid BIC {}: expected 8 or 11 letters and digits, such as BANKDEFF", quote_input(.0))]
    Bic(String),
    #[error("invalid ABA routing number {}: expected 9 digits with a valid check digit", quote_input(.0))]
    RoutingNumber(String),
    #[error(
        "invalid UETR {}: expected a UUID of version 4, such as 8a562c67-ca16-48ba-b074-65581be6f011", quote_input(.0)
    )]
    Uetr(String),
    #[error(
        "invalid reference {}: expected 1 to 140 bytes without control or invisible characters", quote_input(.0)
    )]
    Reference(String),
    #[error(
        "invalid reference \"{}\": it has an invisible character; if a release before 0.7.0 may have sent it, look it up in this spelling before you remove that",
        .0.escape_default()
    )]
    InvisibleCharacter(String),
    #[error("{} is not in its normal form, expected {}", quote_input(.actual), quote_input(.expected))]
    Spelling { actual: String, expected: String },
    #[error("invalid routing id {}: expected a BIC, or 1 to 35 ASCII letters and digits", quote_input(.0))]
    RoutingId(String),
    #[error(
        "invalid account prefix {}: expected the start of an account name, with '?' for any one character", quote_input(.0)
    )]
    AccountPrefix(String),
}

/// Longer than any valid name or reference.
const MAX_QUOTED_BYTES: usize = 160;

/// Quotes the start of `input`, so that the length of an error does not depend on it.
fn quote_input(input: &str) -> String {
    let start = &input[..input.floor_char_boundary(MAX_QUOTED_BYTES)];
    let ellipsis = if start.len() < input.len() { "..." } else { "" };
    format!("{start:?}{ellipsis}")
}

/// The case-sensitive name of an account. It is long enough for an IBAN.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccountId {
    /// Padded with zeros.
    bytes: [u8; Self::MAX_LENGTH],
    length: u8,
}

impl AccountId {
    pub const MAX_LENGTH: usize = 34;

    pub fn from_bytes(name: &[u8]) -> Result<Self, NameError> {
        let is_valid = name.len() <= Self::MAX_LENGTH
            && name.first().is_some_and(u8::is_ascii_alphanumeric)
            && name
                .iter()
                .all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_' | b'.'));
        if !is_valid {
            return Err(NameError::Account(
                String::from_utf8_lossy(name).into_owned(),
            ));
        }
        let mut bytes = [0; Self::MAX_LENGTH];
        bytes[..name.len()].copy_from_slice(name);
        Ok(Self {
            bytes,
            length: name.len() as u8,
        })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("an account name is ASCII")
    }
}

impl std::hash::Hash for AccountId {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl BorshSerialize for AccountId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.length])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for AccountId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = usize::from(u8::deserialize_reader(reader)?);
        let mut buffer = [0; Self::MAX_LENGTH];
        let name = buffer.get_mut(..length).ok_or_else(|| {
            to_io_error(format!(
                "account name length {length} exceeds {}",
                Self::MAX_LENGTH
            ))
        })?;
        reader.read_exact(name)?;
        Self::from_bytes(name).map_err(to_io_error)
    }
}

/// An ISO 4217 alphabetic code.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct CurrencyCode([u8; 3]);

impl CurrencyCode {
    pub fn from_bytes(code: &[u8]) -> Result<Self, NameError> {
        match <[u8; 3]>::try_from(code) {
            Ok(bytes) if bytes.iter().all(u8::is_ascii_uppercase) => Ok(Self(bytes)),
            _ => Err(NameError::Currency(
                String::from_utf8_lossy(code).into_owned(),
            )),
        }
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a currency code is ASCII")
    }
}

impl BorshDeserialize for CurrencyCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&<[u8; 3]>::deserialize_reader(reader)?).map_err(to_io_error)
    }
}

macro_rules! implement_text_traits {
    ($($name:ident),*) => {$(
        impl FromStr for $name {
            type Err = NameError;

            fn from_str(text: &str) -> Result<Self, NameError> {
                Self::from_bytes(text.as_bytes())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        implement_serde_as_text!($name);
    )*};
}
implement_text_traits!(AccountId, CurrencyCode);

/// Defines a string that the type's `normalize_text` function accepts and leaves unchanged.
macro_rules! define_validated_text {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize)]
        pub struct $name(String);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::NameError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Self::normalize_text(text).map(Self)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&self.0)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let text = String::deserialize_reader(reader)?;
                let value: Self = text.parse().map_err(crate::encoding::to_io_error)?;
                if value.0 != text {
                    let reason = format!("{text:?} is not canonical, expected {:?}", value.0);
                    return Err(crate::encoding::to_io_error(reason));
                }
                Ok(value)
            }
        }

        crate::crypto::implement_serde_as_text!($name);
    };
}
pub(crate) use define_validated_text;

/// What an account may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Holds funds at a member bank, and pays.
    Customer {
        member: ValidatorIndex,
        currency: CurrencyCode,
    },
    /// Administers the customer accounts of one member bank. Holds no funds.
    Member { member: ValidatorIndex },
    /// Issues and redeems a currency, and grants credit. Its balance is the negated money supply.
    Issuer { currency: CurrencyCode },
}

/// The directions in which an issuer has blocked an account.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blocks {
    pub debits: bool,
    pub credits: bool,
}

/// The first two variants encode as a `bool`, so accounts that predate the others keep their leaves.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountStatus {
    Active,
    /// Only a customer's account can be frozen.
    Frozen,
    /// An active account of a member that has a record.
    Member(Arc<MemberRecord>),
    /// Every customer's account, once the network has a directory. The secret `salt` keeps the holder of
    /// a neighbor's proof from testing guesses of the balance against this account's leaf.
    Salted {
        is_frozen: bool,
        salt: [u8; 16],
    },
    /// An issuer's account whose every transaction needs an [`Approval`](crate::Approval) by `second_key`.
    Issuer {
        second_key: Arc<PublicKey>,
    },
    /// Like [`Self::Member`], once the member's validator has declared a readiness.
    DeclaredMember {
        record: Arc<MemberRecord>,
        readiness: ReadinessDeclaration,
    },
    /// A customer's account that has had a block or a reservation. Without a directory, `salt` is zero.
    Customer {
        is_frozen: bool,
        salt: [u8; 16],
        blocks: Blocks,
        reserved_amount: u64,
    },
    /// An issuer's account whose currency has a largest payment.
    LimitedIssuer {
        second_key: Option<Arc<PublicKey>>,
        max_payment: u64,
    },
    /// Not an account, but a leaf of the state tree that stores open reservations. Its other fields mean nothing.
    Reservations(Arc<Vec<Option<crate::Reservation>>>),
}

impl AccountStatus {
    #[inline]
    pub fn is_frozen(&self) -> bool {
        matches!(
            self,
            Self::Frozen
                | Self::Salted {
                    is_frozen: true,
                    ..
                }
                | Self::Customer {
                    is_frozen: true,
                    ..
                }
        )
    }

    /// Freezes or unfreezes a customer's account.
    pub fn set_frozen(&mut self, is_frozen: bool) {
        match self {
            Self::Salted {
                is_frozen: stored, ..
            }
            | Self::Customer {
                is_frozen: stored, ..
            } => *stored = is_frozen,
            _ if is_frozen => *self = Self::Frozen,
            _ => *self = Self::Active,
        }
    }

    /// Sets the salt of a customer's account.
    pub fn set_salt(&mut self, salt: [u8; 16]) {
        match self {
            Self::Customer { salt: stored, .. } => *stored = salt,
            _ => {
                *self = Self::Salted {
                    is_frozen: self.is_frozen(),
                    salt,
                }
            }
        }
    }

    /// Returns the issuer's blocks. See also [`crate::Genesis::is_suspended_account`].
    #[inline]
    pub fn get_blocks(&self) -> Blocks {
        match self {
            Self::Customer { blocks, .. } => *blocks,
            _ => Blocks::default(),
        }
    }

    /// Returns the sum of the open reservations that the account has made as a payer.
    #[inline]
    pub fn get_reserved_amount(&self) -> u64 {
        match self {
            Self::Customer {
                reserved_amount, ..
            } => *reserved_amount,
            _ => 0,
        }
    }

    pub fn set_blocks(&mut self, blocks: Blocks) {
        self.set_customer_fields(blocks, self.get_reserved_amount());
    }

    #[inline]
    pub fn set_reserved_amount(&mut self, reserved_amount: u64) {
        self.set_customer_fields(self.get_blocks(), reserved_amount);
    }

    #[inline]
    fn set_customer_fields(&mut self, blocks: Blocks, reserved_amount: u64) {
        let salt = match *self {
            Self::Salted { salt, .. } | Self::Customer { salt, .. } => salt,
            _ => [0; 16],
        };
        *self = Self::Customer {
            is_frozen: self.is_frozen(),
            salt,
            blocks,
            reserved_amount,
        };
    }

    /// Returns the largest payment in an issuer's currency, if it has set one.
    #[inline]
    pub fn get_max_payment(&self) -> Option<u64> {
        match self {
            Self::LimitedIssuer { max_payment, .. } => Some(*max_payment),
            _ => None,
        }
    }

    pub fn create_issuer(second_key: Option<PublicKey>, max_payment: Option<u64>) -> Self {
        match (second_key.map(Arc::new), max_payment) {
            (second_key, Some(max_payment)) => Self::LimitedIssuer {
                second_key,
                max_payment,
            },
            (Some(second_key), None) => Self::Issuer { second_key },
            (None, None) => Self::Active,
        }
    }

    pub fn get_member_record(&self) -> Option<&MemberRecord> {
        match self {
            Self::Member(record) | Self::DeclaredMember { record, .. } => Some(record),
            _ => None,
        }
    }

    /// Returns the last declaration of a member's validator, or the default if there is none.
    pub fn get_readiness(&self) -> ReadinessDeclaration {
        match self {
            Self::DeclaredMember { readiness, .. } => *readiness,
            _ => ReadinessDeclaration::default(),
        }
    }

    #[inline]
    pub fn get_second_key(&self) -> Option<PublicKey> {
        match self {
            Self::Issuer { second_key } => Some(**second_key),
            Self::LimitedIssuer { second_key, .. } => second_key.as_deref().copied(),
            _ => None,
        }
    }
}

/// The state of one account: a leaf of the state tree.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub id: AccountId,
    pub role: Role,
    pub key: PublicKey,
    /// In minor units; at least `-credit_limit` after any payment. It includes the reserved amount.
    pub balance: i64,
    pub credit_limit: u64,
    pub status: AccountStatus,
    /// The digest of the account's [`SequenceSet`](crate::SequenceSet).
    pub sequences_digest: Digest,
}

impl Account {
    /// Returns the balance without the reserved amount.
    pub fn get_available_balance(&self) -> i128 {
        i128::from(self.balance) - i128::from(self.status.get_reserved_amount())
    }

    pub fn hash_leaf(&self) -> Digest {
        merkle::hash_leaf(&encode(self), &[])
    }
}

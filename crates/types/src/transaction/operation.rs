//! The operations of transactions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Blocks, CurrencyCode, DecodeError, FollowUp, IdNamespace, PublicKey, ReservationKey,
    TransactionBody, encoding::to_io_error,
};

/// What a transaction does. Amounts are in minor units.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Signed by a customer.
    Pay {
        payee: AccountId,
        currency: CurrencyCode,
        amount: u64,
    },
    /// Signed by the member bank at which the account is opened.
    OpenAccount {
        account: AccountId,
        currency: CurrencyCode,
        key: PublicKey,
    },
    /// Signed by the account's member bank.
    SetFrozen { account: AccountId, is_frozen: bool },
    /// Signed by the account itself or its member bank.
    RotateKey { account: AccountId, key: PublicKey },
    /// Signed by the issuer of the account's currency.
    SetCreditLimit {
        account: AccountId,
        credit_limit: u64,
    },
    /// Signed by the issuer of the account's currency.
    Issue { account: AccountId, amount: u64 },
    /// Signed by the issuer of the account's currency.
    Redeem { account: AccountId, amount: u64 },
    /// Signed by a member bank. The remittance is an encoded [`Directory`](crate::Directory), which
    /// takes effect when a quorum of members has approved it.
    ApproveDirectory,
    /// Signed by a customer. It consumes the ids of its details and moves nothing.
    ReserveId,
    /// Signed by the member bank that issued the API credential.
    RevokeCredential { serial: u64 },
    /// Signed by an issuer. While it has a second key, each of its transactions needs an
    /// [`Approval`](crate::Approval), this one included. The first second key approves its own addition.
    SetSecondKey { key: Option<PublicKey> },
    /// Signed by a member bank. The remittance is an encoded [`Change`](crate::Change), which ends
    /// the epoch when a quorum of members has approved it.
    ApproveChange,
    /// Like [`Self::ApproveChange`], for a change with an action that version 0.4.0 cannot decode; see
    /// [`Change::select_operation`](crate::Change::select_operation).
    ApproveExtendedChange,
    /// Signed by a customer. It claims its ids and moves nothing, so no later payment with one of them
    /// executes. The remittance can explain `reason`.
    Void { reason: ReasonCode },
    /// Like [`Self::ApproveChange`], for a change with a [`VersionedAction`](crate::VersionedAction).
    ApproveVersionedChange,
    /// Signed by a validator's voting key, with its member as the payer; see
    /// [`ReadinessDeclaration`](crate::ReadinessDeclaration).
    DeclareReadiness { version: crate::ProtocolVersion },
    /// Signed by a customer. It starts an instant payment, whose amount stays reserved until the payee
    /// answers or the [deadline](crate::Rules::compute_deadline_ms) passes.
    Reserve {
        payee: AccountId,
        currency: CurrencyCode,
        amount: u64,
        /// The Unix time at which the payer's bank accepted the payment, such as `AccptncDtTm`.
        accepted_at_ms: Option<u64>,
    },
    /// Signed by the payee of a reservation, which it settles.
    Accept { payment: ReservationKey },
    /// Signed by the payee of a reservation, which it releases.
    Reject {
        payment: ReservationKey,
        reason: ReasonCode,
    },
    /// Signed by the payee of its [original](crate::Original). `payee` is the original's payer.
    Return {
        payee: AccountId,
        currency: CurrencyCode,
        amount: u64,
        reason: ReasonCode,
    },
    /// Signed by the payer of its original. It asks the original's payee for a return, and moves nothing.
    Recall {
        payee: AccountId,
        reason: ReasonCode,
    },
    /// Signed by the payee of its original, whose payer has recalled it. It moves nothing.
    RefuseRecall {
        payer: AccountId,
        reason: ReasonCode,
    },
    /// Signed by the issuer of the account's currency.
    SetBlocks { account: AccountId, blocks: Blocks },
    /// Signed by an issuer. It sets or removes the largest `Pay` and `Reserve` in its currency.
    SetMaxPayment { amount: Option<u64> },
    /// Signed by a settlement account, which returns its own funds to the issuer.
    Defund {
        issuer: AccountId,
        currency: CurrencyCode,
        amount: u64,
    },
}

/// Four uppercase ASCII letters or digits, such as the status reason `AC03` of ISO 20022.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
pub struct ReasonCode([u8; 4]);

impl ReasonCode {
    /// The payer has cancelled the payment, for example after its deadline.
    pub const CANCELLED: Self = Self(*b"DS02");
    /// The remittance has the reason.
    pub const NARRATIVE: Self = Self(*b"NARR");
    /// An account of the payment is blocked or frozen.
    pub const BLOCKED_ACCOUNT: Self = Self(*b"AC06");
    /// The amount is above a limit.
    pub const AMOUNT_NOT_ALLOWED: Self = Self(*b"AM02");
    /// The return accepts a recall.
    pub const FOLLOWING_RECALL: Self = Self(*b"FOCR");

    pub fn from_bytes(code: &[u8]) -> Result<Self, DecodeError> {
        let is_valid = |byte: &u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        match code.try_into() {
            Ok(bytes) if code.iter().all(is_valid) => Ok(Self(bytes)),
            _ => Err(DecodeError::new::<Self>(
                "expected 4 uppercase ASCII letters or digits",
            )),
        }
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a reason code is ASCII")
    }
}

impl std::str::FromStr for ReasonCode {
    type Err = DecodeError;

    /// Accepts any letter case.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Self::from_bytes(text.trim().to_ascii_uppercase().as_bytes())
    }
}

impl std::fmt::Display for ReasonCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl BorshDeserialize for ReasonCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&<[u8; 4]>::deserialize_reader(reader)?).map_err(to_io_error)
    }
}

impl Operation {
    /// Returns the account that the operation names.
    #[inline]
    pub fn get_target(&self) -> Option<&AccountId> {
        match self {
            Self::Pay { payee: account, .. }
            | Self::OpenAccount { account, .. }
            | Self::SetFrozen { account, .. }
            | Self::RotateKey { account, .. }
            | Self::SetCreditLimit { account, .. }
            | Self::Issue { account, .. }
            | Self::Redeem { account, .. }
            | Self::Reserve { payee: account, .. }
            | Self::Return { payee: account, .. }
            | Self::Recall { payee: account, .. }
            | Self::RefuseRecall { payer: account, .. }
            | Self::SetBlocks { account, .. }
            | Self::Defund {
                issuer: account, ..
            } => Some(account),
            Self::ApproveDirectory
            | Self::Accept { .. }
            | Self::Reject { .. }
            | Self::SetMaxPayment { .. }
            | Self::ApproveChange
            | Self::ApproveExtendedChange
            | Self::ApproveVersionedChange
            | Self::DeclareReadiness { .. }
            | Self::ReserveId
            | Self::Void { .. }
            | Self::RevokeCredential { .. }
            | Self::SetSecondKey { .. } => None,
        }
    }

    /// Returns the namespace of the operation's ids. It is `None` if the operation can have no id, and for
    /// `Void`, which exists in every namespace.
    pub fn get_namespace(&self) -> Option<IdNamespace> {
        Some(match self {
            Self::Pay { .. } | Self::Reserve { .. } | Self::ReserveId => IdNamespace::Payment,
            Self::Return { .. } => IdNamespace::Return,
            Self::Recall { .. } => IdNamespace::Recall,
            Self::RefuseRecall { .. } => IdNamespace::RecallRefusal,
            Self::Accept { .. } | Self::Reject { .. } => IdNamespace::Answer,
            Self::Issue { .. } | Self::Redeem { .. } => IdNamespace::Issuer,
            Self::Defund { .. } => IdNamespace::Defunding,
            _ => return None,
        })
    }

    /// Returns whether the operation cannot claim a sequence instead of ids.
    pub fn requires_ids(&self) -> bool {
        self.get_follow_up().is_some()
            || matches!(
                self,
                Self::Void { .. }
                    | Self::Reserve { .. }
                    | Self::Accept { .. }
                    | Self::Reject { .. }
            )
    }

    /// Returns the kind of an operation that carries an [original](crate::Original).
    #[inline]
    pub fn get_follow_up(&self) -> Option<FollowUp> {
        match self {
            Self::Return { .. } => Some(FollowUp::Return),
            Self::Recall { .. } => Some(FollowUp::Recall),
            Self::RefuseRecall { .. } => Some(FollowUp::RecallRefusal),
            _ => None,
        }
    }

    /// Returns the currency that the operation states. An issuer's operations state none.
    pub fn get_currency(&self) -> Option<CurrencyCode> {
        match *self {
            Self::Pay { currency, .. }
            | Self::Reserve { currency, .. }
            | Self::Return { currency, .. }
            | Self::Defund { currency, .. } => Some(currency),
            _ => None,
        }
    }
}

/// A transfer between two balances, in minor units.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Movement {
    pub source: AccountId,
    pub destination: AccountId,
    pub amount: u64,
}

impl TransactionBody {
    /// Returns what has moved if a receipt of this transaction has the outcome `settled`. No other receipt
    /// changes a balance.
    pub fn get_movement(&self) -> Option<Movement> {
        let (source, destination, amount) = match self.operation {
            Operation::Pay { payee, amount, .. }
            | Operation::Reserve { payee, amount, .. }
            | Operation::Return { payee, amount, .. }
            | Operation::Defund {
                issuer: payee,
                amount,
                ..
            }
            | Operation::Issue {
                account: payee,
                amount,
            } => (self.payer, payee, amount),
            Operation::Redeem { account, amount } => (account, self.payer, amount),
            _ => return None,
        };
        Some(Movement {
            source,
            destination,
            amount,
        })
    }
}

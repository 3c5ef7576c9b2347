//! The operations of transactions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, CurrencyCode, DecodeError, PublicKey, encoding::to_io_error};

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
    Void { reason: VoidReason },
    /// Like [`Self::ApproveChange`], for a change with a [`VersionedAction`](crate::VersionedAction).
    ApproveVersionedChange,
    /// Signed by a validator's voting key, with its member as the payer; see
    /// [`ReadinessDeclaration`](crate::ReadinessDeclaration).
    DeclareReadiness { version: crate::ProtocolVersion },
}

/// Why a payment is void: four uppercase ASCII letters or digits, such as the status reason `AC03` of ISO 20022.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
pub struct VoidReason([u8; 4]);

impl VoidReason {
    /// The payer has cancelled the payment, for example after its deadline.
    pub const CANCELLED: Self = Self(*b"DS02");
    /// The remittance has the reason.
    pub const NARRATIVE: Self = Self(*b"NARR");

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

impl BorshDeserialize for VoidReason {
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
            | Self::Redeem { account, .. } => Some(account),
            Self::ApproveDirectory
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
}

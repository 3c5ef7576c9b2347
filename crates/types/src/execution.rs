//! Execution outcomes and the statements that validators sign about them.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, DecodeError, Digest, Height, IdMask, Statement, StatementScope,
    crypto::implement_serde_as_text, encoding::to_io_error, merkle,
};

/// The code of a duplicate is this plus the bits of its mask.
const FIRST_DUPLICATE_CODE: u8 = 32;
const DUPLICATE_NAME: &str = "duplicate";

/// Defines [`Outcome`] from the code and the name of each variant without a field.
macro_rules! define_outcomes {
    ($($(#[$attribute:meta])* $variant:ident = ($code:literal, $name:literal),)*) => {
        /// What executing one transaction did. Its encoding is one byte, its code.
        ///
        /// Codes below 128 consume the transaction's [`Claim`](crate::Claim)s and are final. The others leave the
        /// ledger unchanged, and the same transaction may still take effect later, so they yield no receipt.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
        pub enum Outcome {
            $($(#[$attribute])* $variant,)*
            /// An earlier transaction, possibly the same one, has claimed the ids in the mask. This one has
            /// claimed all of its ids, and moved nothing. It is no rejection: the earlier one may have paid.
            Duplicate(IdMask),
        }

        impl Outcome {
            #[inline]
            pub const fn to_code(self) -> u8 {
                match self {
                    $(Self::$variant => $code,)*
                    Self::Duplicate(mask) => FIRST_DUPLICATE_CODE + mask.to_bits(),
                }
            }

            #[inline]
            pub fn from_code(code: u8) -> Option<Self> {
                match code {
                    $($code => Some(Self::$variant),)*
                    _ => IdMask::from_bits(code.checked_sub(FIRST_DUPLICATE_CODE)?).map(Self::Duplicate),
                }
            }

            /// Returns the snake-case name, which omits the mask of a duplicate.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                    Self::Duplicate(_) => DUPLICATE_NAME,
                }
            }
        }

        impl FromStr for Outcome {
            type Err = DecodeError;

            fn from_str(name: &str) -> Result<Self, DecodeError> {
                match name {
                    $($name => Ok(Self::$variant),)*
                    DUPLICATE_NAME => Ok(Self::Duplicate(IdMask::default())),
                    _ => Err(DecodeError::new::<Self>(format!("unknown name {name:?}"))),
                }
            }
        }
    };
}

define_outcomes! {
    /// The operation took effect.
    Settled = (0, "settled"),
    /// The amount exceeds the available balance plus the credit limit. `Redeem` and `Defund` cannot use credit.
    InsufficientFunds = (1, "insufficient_funds"),
    /// The payee, or the account that the operation names, does not exist.
    UnknownAccount = (2, "unknown_account"),
    /// The payment's currency is not that of both accounts.
    CurrencyMismatch = (3, "currency_mismatch"),
    /// The account that signs, or that would be debited, is frozen.
    PayerFrozen = (4, "payer_frozen"),
    /// The account that would be credited is frozen.
    PayeeFrozen = (5, "payee_frozen"),
    /// The amount is zero, or a balance or limit would leave the range of ±(2^63 - 1).
    InvalidAmount = (6, "invalid_amount"),
    /// The roles of the accounts do not allow the operation.
    NotPermitted = (7, "not_permitted"),
    /// An account with that name exists.
    AccountExists = (8, "account_exists"),
    /// The new key has small order, or is the issuer's other key.
    InvalidKey = (9, "invalid_key"),
    /// The genesis file does not list the currency.
    UnknownCurrency = (10, "unknown_currency"),
    /// The debtor agent is not a routing id of the payer's member.
    WrongDebtorAgent = (11, "wrong_debtor_agent"),
    /// The creditor agent is not a routing id of the payee's member.
    WrongCreditorAgent = (12, "wrong_creditor_agent"),
    /// The account name belongs to another member, or is an IBAN outside the member's prefixes.
    ForeignAccount = (13, "foreign_account"),
    /// The member has the maximum number of accounts, of open reservations or of revoked credentials; or the issuer, of approvals in the block.
    MemberLimit = (14, "member_limit"),
    /// The directory is malformed, lists a stranger or has overlapping profiles.
    InvalidDirectory = (15, "invalid_directory"),
    /// The remittance is not a valid [`Approval`](crate::Approval) by the issuer's second key.
    NotApproved = (16, "not_approved"),
    /// The change is malformed, is not valid for the next epoch, or follows one that is approved.
    InvalidChange = (17, "invalid_change"),
    /// A `Void` has claimed its ids, all of which were unused.
    Voided = (18, "voided"),
    /// The change activates a protocol version for which fewer than `min_ready_count` validators are ready.
    NotReady = (19, "not_ready"),
    /// The issuer has blocked the debits of the account that would be debited, or that is a settlement
    /// account of a member that is not active.
    PayerBlocked = (20, "payer_blocked"),
    /// Like [`Self::PayerBlocked`], for the account that would be credited.
    PayeeBlocked = (21, "payee_blocked"),
    /// The amount exceeds the largest payment that the currency's issuer allows.
    AboveLimit = (22, "above_limit"),
    /// A `Reserve` has opened a reservation. Its claims are consumed, and a resolution follows.
    Reserved = (23, "reserved"),
    /// The deadline of a `Reserve` is before the block's timestamp.
    TooLate = (24, "too_late"),
    /// A resolution: the payee has rejected the payment, or its acceptance has failed. It has a reason.
    Declined = (25, "declined"),
    /// A resolution: the deadline has passed without an answer.
    TimedOut = (26, "timed_out"),
    /// An `Accept` or a `Reject` names no open reservation for its signer. The payment may have any state.
    NotReserved = (27, "not_reserved"),
    /// The original is not a payment between these accounts that has settled under this protocol version.
    UnknownOriginal = (28, "unknown_original"),
    /// The original settled before the id window.
    OriginalTooOld = (29, "original_too_old"),
    /// The amount of a `Return` exceeds that of its original.
    AboveOriginal = (30, "above_original"),
    /// A return of the original has settled.
    AlreadyReturned = (31, "already_returned"),
    /// The original of a `RefuseRecall` has not been recalled.
    NotRecalled = (48, "not_recalled"),
    /// An earlier transaction, possibly the same one, consumed the sequence.
    SequenceUsed = (128, "sequence_used"),
    /// The payer's account does not exist.
    UnknownPayer = (129, "unknown_payer"),
    /// The signing key is not the payer's current key.
    WrongKey = (130, "wrong_key"),
    /// The block's timestamp is later than `expires_at_ms`.
    Expired = (131, "expired"),
    /// The sequence is in or below a retired gap. An earlier transaction may have consumed it.
    SequenceRetired = (132, "sequence_retired"),
    /// An earlier transaction, possibly the same one, consumed an id. Only versions below 6 get it.
    IdUsed = (133, "id_used"),
    /// The payer is not a customer of the member that the details name.
    WrongMember = (134, "wrong_member"),
    /// The sequence would start a new range, and the payer's member has the maximum number of ranges.
    SequenceLimit = (135, "sequence_limit"),
    /// The network forgets ids, and the business date is missing, in the future, or so old that an
    /// earlier attempt may have taken effect.
    DateOutOfRange = (136, "date_out_of_range"),
    /// The transaction has ids, and its version is not that of the protocol version in force.
    InactiveVersion = (137, "inactive_version"),
    /// A `DeclareReadiness` has replaced its validator's declaration. It is the only such code with an effect.
    ReadinessRecorded = (138, "readiness_recorded"),
    /// The sequence of a `DeclareReadiness` is not the successor of the recorded serial number.
    WrongSerial = (139, "wrong_serial"),
}

impl Outcome {
    /// Returns whether the transaction consumed its sequence, or its ids.
    #[inline]
    pub fn consumes_sequence(self) -> bool {
        self.to_code() < 128
    }

    /// Returns whether a receipt of a `Reserve` with this outcome is its resolution.
    #[inline]
    pub fn can_end_reservation(self) -> bool {
        matches!(self, Self::Settled | Self::Declined | Self::TimedOut)
    }

    /// Returns whether a receipt with this outcome concerns the operation's target, and not only its signer.
    #[inline]
    pub fn concerns_target(self) -> bool {
        self.can_end_reservation() || self == Self::Reserved
    }

    #[inline]
    pub fn is_duplicate(self) -> bool {
        matches!(self, Self::Duplicate(_))
    }

    /// Returns the mask of a duplicate, or else an empty one.
    pub fn get_used_ids(self) -> IdMask {
        match self {
            Self::Duplicate(mask) => mask,
            _ => IdMask::default(),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

implement_serde_as_text!(Outcome);

impl BorshSerialize for Outcome {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.to_code()])
    }
}

impl BorshDeserialize for Outcome {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let code = u8::deserialize_reader(reader)?;
        Self::from_code(code).ok_or_else(|| to_io_error(format!("unknown outcome code {code}")))
    }
}

/// Returns a transaction's leaf in the result tree of its batch.
pub fn hash_result(transaction_id: &Digest, outcome: Outcome) -> Digest {
    merkle::hash_leaf(&transaction_id.0, &[outcome.to_code()])
}

/// Returns [`hash_result`] of each (transaction id, outcome).
pub fn hash_results(results: impl IntoIterator<Item = (Digest, Outcome)>) -> Vec<Digest> {
    merkle::hash_fixed_length_leaves::<{ 2 + size_of::<Digest>() }>(results)
}

/// Returns a batch's leaf in the result tree of its block.
pub fn hash_batch_results(batch_results_root: &Digest) -> Digest {
    merkle::hash_leaf(&batch_results_root.0, &[])
}

/// The outcomes of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ResultHeader {
    pub height: Height,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over [`hash_batch_results`] of the block's batches in execution order, and then of its
    /// groups of [resolutions](crate::Resolution).
    pub results_root: Digest,
}

impl Statement for ResultHeader {
    const DOMAIN: &'static str = "vatrena/1/results";
    const IS_BOUND_TO_RECOVERY: bool = true;
    const IS_RECERTIFIABLE: bool = true;

    fn get_scope(&self) -> StatementScope {
        StatementScope::Block(self.height)
    }
}

/// The accounts after one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateHeader {
    pub height: Height,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over the leaves of all accounts in order of creation.
    pub accounts_root: Digest,
}

impl Statement for StateHeader {
    const DOMAIN: &'static str = "vatrena/1/state";
    const IS_BOUND_TO_RECOVERY: bool = true;
    const IS_RECERTIFIABLE: bool = true;

    fn get_scope(&self) -> StatementScope {
        StatementScope::Block(self.height)
    }
}

pub type ResultCertificate = Certificate<ResultHeader>;
pub type StateCertificate = Certificate<StateHeader>;

//! The consent of an issuer's second key to one transaction.

use std::{fmt, str::FromStr};

use crate::{
    AccountStatus, DecodeError, MessageSigner, Operation, Outcome, PaymentDetails, PublicKey,
    Signature, SigningError, Transaction, TransactionBody, encode,
};

const DOMAIN: &str = "vatrena/4/second-key";
const ID_DOMAIN: &str = "vatrena/6/second-key";

/// Its text, `approval:EXPIRES_AT_MS:SIGNATURE`, is the remittance of the approved transaction. It covers
/// the sequence, or the ids and the business date, so it takes effect at most once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Approval {
    /// Unix time. The transaction must not expire later, but each attempt may expire earlier.
    pub expires_at_ms: u64,
    pub signature: Signature,
}

impl Approval {
    /// Approves `body`, until it expires.
    pub fn sign_body(
        body: &TransactionBody,
        second_key: &impl MessageSigner,
    ) -> Result<Self, SigningError> {
        Self::sign_with_ids(body, None, second_key)
    }

    /// Like [`Self::sign_body`], for a transaction that has the ids and the business date of `details`.
    pub fn sign_with_ids(
        body: &TransactionBody,
        details: Option<&PaymentDetails>,
        second_key: &impl MessageSigner,
    ) -> Result<Self, SigningError> {
        let (domain, message) = encode_message(*body, details);
        Ok(Self {
            expires_at_ms: body.expires_at_ms,
            signature: second_key.try_sign_message(domain, &message)?,
        })
    }

    /// Returns the approval that `transaction` carries, unverified.
    pub fn read_transaction(transaction: &Transaction) -> Option<Self> {
        Self::parse_remittance(transaction.get_remittance())
    }

    /// Returns the remittance `approval:EXPIRES_AT_MS:SIGNATURE:KEY`, which protocol version 3 accepts. It can be
    /// verified without the ledger, so a block takes any number of them.
    pub fn format_with_key(&self, second_key: PublicKey) -> String {
        format!("{self}:{second_key}")
    }

    /// Returns the key of a remittance from [`Self::format_with_key`], if that key has approved `transaction`.
    #[inline]
    pub fn verify_named_key(transaction: &Transaction) -> Option<PublicKey> {
        let body = transaction.get_body();
        if body.operation.get_currency().is_some() {
            return None;
        }
        let (approval, key) = Self::parse_with_key(transaction.get_remittance())?;
        (approval.verify_with_ids(body, transaction.get_details(), key)).then_some(key)
    }

    /// Returns whether `outcome` shows that no approval of `transaction` was verified, although it needs one.
    /// The issuer's first key alone can cause that.
    #[inline]
    pub fn is_missing(transaction: &Transaction, outcome: Outcome) -> bool {
        outcome == Outcome::NotApproved
            || outcome == Outcome::MemberLimit && Self::read_transaction(transaction).is_some()
    }

    /// Returns `remittance`, or no bytes if it is an approval of `operation`. That authorizes an
    /// instruction and is no part of it, so a repetition may have another.
    pub fn strip_remittance(operation: Operation, remittance: &[u8]) -> &[u8] {
        let is_payment = operation.get_currency().is_some();
        let is_approval = || {
            Self::parse_remittance(remittance).is_some()
                || Self::parse_with_key(remittance).is_some()
        };
        match !is_payment && is_approval() {
            true => &[],
            false => remittance,
        }
    }

    fn parse_remittance(remittance: &[u8]) -> Option<Self> {
        str::from_utf8(remittance).ok()?.parse().ok()
    }

    fn parse_with_key(remittance: &[u8]) -> Option<(Self, PublicKey)> {
        let text = str::from_utf8(remittance).ok()?;
        let (approval, key) = text.rsplit_once(':')?;
        let (approval, key): (Self, _) = (approval.parse().ok()?, key.parse().ok()?);
        (approval.format_with_key(key) == text).then_some((approval, key))
    }

    /// Returns whether `second_key` has approved `body`.
    #[must_use]
    pub fn verify_body(&self, body: &TransactionBody, second_key: PublicKey) -> bool {
        self.verify_with_ids(body, None, second_key)
    }

    /// Verifies a result of [`Self::sign_with_ids`].
    #[must_use]
    pub fn verify_with_ids(
        &self,
        body: &TransactionBody,
        details: Option<&PaymentDetails>,
        second_key: PublicKey,
    ) -> bool {
        let approved = TransactionBody {
            expires_at_ms: self.expires_at_ms,
            ..*body
        };
        let (domain, message) = encode_message(approved, details);
        body.expires_at_ms <= self.expires_at_ms
            && second_key.verify_message(domain, &message, &self.signature)
    }
}

/// Returns the domain and the bytes that the second key signs. With ids, the sequence is a nonce, and counts as 0.
fn encode_message(
    body: TransactionBody,
    details: Option<&PaymentDetails>,
) -> (&'static str, Vec<u8>) {
    let Some(details) = details else {
        return (DOMAIN, encode(&body));
    };
    let ids = (details.uetr, &details.reference, &details.instruction_id);
    let body = TransactionBody {
        sequence: 0,
        ..body
    };
    (ID_DOMAIN, encode(&(body, ids, details.business_date)))
}

impl fmt::Display for Approval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "approval:{}:{}",
            self.expires_at_ms, self.signature
        )
    }
}

impl FromStr for Approval {
    type Err = DecodeError;

    /// Accepts only what `Display` writes, since the result of execution depends on it.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse_fields = || {
            let (time, signature) = text.strip_prefix("approval:")?.split_once(':')?;
            Some(Self {
                expires_at_ms: time.parse().ok()?,
                signature: signature.parse().ok()?,
            })
        };
        (parse_fields().filter(|approval| approval.to_string() == text))
            .ok_or_else(|| DecodeError::new::<Self>("expected approval:EXPIRES_AT_MS:SIGNATURE"))
    }
}

impl Operation {
    /// Returns the key that must approve this operation by an account with `status`.
    #[inline]
    pub fn find_approver(&self, status: &AccountStatus) -> Option<PublicKey> {
        status.get_second_key().or(match self {
            Self::SetSecondKey { key } => *key,
            _ => None,
        })
    }
}

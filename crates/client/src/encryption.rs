//! Encrypts the payload of a payment to the members of its two accounts.

use std::sync::atomic::Ordering;

use vatrena_payload::{Encryptor, Payload, PayloadError};
use vatrena_types::{AccountId, PaymentDetails, ValidatorIndex};

use crate::{Client, ReadError, clock::get_unix_time_ms};

/// How long after a rotation a payload may still be encrypted to the previous key.
const MAX_EPOCH_AGE_MS: u64 = 10_000;

/// A payload was not encrypted, so its payment was not sent.
#[derive(Debug, thiserror::Error)]
pub enum EncryptionError {
    #[error("cannot encrypt the payment's details: {0}")]
    Payload(PayloadError),
    #[error("cannot read to which member the payment's details must be encrypted: {0}")]
    Read(ReadError),
}

impl Client {
    /// Records the timestamp of a verified block. While there is a recent one, [`Self::encrypt_payload`] needs no read.
    pub fn confirm_epoch(&self, timestamp_ms: u64) {
        let confirmed_at_ms = &self.get_group().context.epoch_confirmed_at_ms;
        confirmed_at_ms.fetch_max(timestamp_ms.min(get_unix_time_ms()), Ordering::Relaxed);
    }

    fn has_recent_epoch(&self) -> bool {
        let confirmed_at_ms = self
            .get_group()
            .context
            .epoch_confirmed_at_ms
            .load(Ordering::Relaxed);
        get_unix_time_ms() <= confirmed_at_ms + MAX_EPOCH_AGE_MS
    }

    /// Returns the encryptor for one payload from `member` to `other_member`, in the latest known epoch.
    pub fn create_encryptor(
        &self,
        member: ValidatorIndex,
        other_member: ValidatorIndex,
    ) -> Result<Encryptor, PayloadError> {
        let group = self.get_group();
        group
            .get_keyring()
            .create_encryptor(group.get_genesis(), [member, other_member])
    }

    /// Returns the details that `signer` signs, with an empty remittance, in place of `payload`. The readers are
    /// `payload.details.member`, and the member of `other_account`, which is looked up unless it is `other_member`.
    ///
    /// Returns `None` if `payload` is signed as it is: it is empty, or the network has not activated the
    /// protocol version whose transactions have a sealed payload.
    pub async fn encrypt_payload(
        &self,
        signer: AccountId,
        (other_account, other_member): (AccountId, Option<ValidatorIndex>),
        payload: Payload<'_>,
    ) -> Result<Option<PaymentDetails>, EncryptionError> {
        let is_supported = || self.get_group().get_genesis().get_rules().has_payment_ids();
        let follow_changes = || async {
            Box::pin(self.find_current_height(self.compute_deadline()))
                .await
                .map_err(EncryptionError::Read)
        };
        if payload.is_empty() {
            return Ok(None);
        }
        // Only a current block shows that the client has not missed the activation, or a rotation.
        if !is_supported() || !self.has_recent_epoch() {
            follow_changes().await?;
            if !is_supported() {
                return Ok(None);
            }
        }
        let member = payload.details.member;
        let other_member = match other_member {
            Some(other_member) => other_member,
            // The account is absent. If another member opens it now, the ledger still rejects this payload.
            None => self
                .find_account_member(other_account)
                .await
                .map_err(EncryptionError::Read)?
                .unwrap_or(member),
        };
        let mut encryptor = self.create_encryptor(member, other_member);
        if matches!(
            encryptor,
            Err(PayloadError::NoEncryptionKey(_) | PayloadError::UnknownMember(_))
        ) {
            follow_changes().await?;
            encryptor = self.create_encryptor(member, other_member);
        }
        let details = encryptor.and_then(|encryptor| encryptor.encrypt_payload(signer, payload));
        details.map(Some).map_err(EncryptionError::Payload)
    }
}

//! The encrypted form of a payload, which a transaction carries as its sealed payload.
//!
//! HPKE (RFC 9180) encrypts a random *session key* to each of the two members, and AES-128-GCM encrypts the
//! payload under that key. A sender uses a session key for many payments between the same members, so neither
//! side needs an X25519 operation for each.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use foldhash::HashMap;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use vatrena_types::{
    AccountId, EncryptionKey, Genesis, MemberStatus, PaymentDetails, Plaintext, Transaction,
    ValidatorIndex,
};

use crate::plaintext::{copy_clear_fields, decode_fields, decompress_bytes};
use crate::{
    DigestKey, Keyring, MAX_ATTRIBUTE_COUNT, MAX_PLAINTEXT_BYTES, Payload, PayloadError,
    is_content_attribute,
};

const FORMAT_VERSION: [u8; 1] = [1];
const HPKE_INFO: &[u8] = b"vatrena/6/session-key";
const DIGEST_DOMAINS: [&str; 2] = ["vatrena/6/payload-content", "vatrena/6/payload-context"];
const KEY_ID_BYTES: usize = 4;
const ENCAPSULATION_BYTES: usize = 32;
/// The start of a public key, the encapsulation, and the encrypted session key with its tag.
const SLOT_BYTES: usize = KEY_ID_BYTES + ENCAPSULATION_BYTES + 32;
const DIGEST_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
/// What an envelope has besides its compressed payload.
const ENVELOPE_OVERHEAD_BYTES: usize =
    FORMAT_VERSION.len() + 2 * SLOT_BYTES + NONCE_LEN + 2 * DIGEST_BYTES + TAG_BYTES;
/// The length of a compressed payload is a multiple of this.
const PADDING_BYTES: usize = 32;
/// Far below the 2^32 random nonces that one AES-GCM key allows.
const MAX_SESSION_USES: u32 = 1 << 16;
const MAX_CACHED_SESSIONS: usize = 4_096;

/// With the number of its uses.
type OutgoingSession = (Arc<Session>, u32);
type Slots = [u8; 2 * SLOT_BYTES];

struct Session {
    slots: Slots,
    key: LessSafeKey,
}

#[derive(Default)]
pub(crate) struct SessionCache {
    outgoing: Mutex<HashMap<[EncryptionKey; 2], OutgoingSession>>,
    incoming: Mutex<HashMap<Slots, Arc<LessSafeKey>>>,
}

impl Session {
    fn generate_key(recipients: [EncryptionKey; 2]) -> Result<Self, PayloadError> {
        let (secret, mut slots) = (rand::random::<[u8; 16]>(), Vec::new());
        for recipient in recipients {
            let result = HPKE.seal(
                HPKE_INFO,
                &[],
                &secret,
                &HpkePublicKey(recipient.0.to_vec()),
            );
            let (encapsulation, ciphertext) =
                result.map_err(|_| PayloadError::InvalidEncryptionKey(recipient))?;
            slots.extend([&recipient.0[..KEY_ID_BYTES], &encapsulation.0, &ciphertext].concat());
        }
        Ok(Self {
            slots: slots.try_into().expect("the suite has fixed lengths"),
            key: create_cipher(&secret).expect("the key has 16 bytes"),
        })
    }
}

fn create_cipher(secret: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&AES_128_GCM, secret)
        .ok()
        .map(LessSafeKey::new)
}

struct Envelope<'a> {
    slots: &'a Slots,
    nonce: [u8; NONCE_LEN],
    digests: [[u8; DIGEST_BYTES]; 2],
    ciphertext: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// Also returns the signed details. A clear payload beside the sealed one would show other members
    /// another payment, so it makes the envelope malformed.
    fn from_transaction(transaction: &'a Transaction) -> Option<(Self, &'a PaymentDetails)> {
        let details = transaction.get_signed_details()?;
        let clear_payload = Payload {
            details,
            remittance: transaction.get_signed_remittance(),
            document: "",
        };
        Self::parse_bytes(&details.sealed_payload).zip(clear_payload.is_empty().then_some(details))
    }

    fn parse_bytes(bytes: &'a [u8]) -> Option<Self> {
        let (slots, rest) = bytes.strip_prefix(&FORMAT_VERSION)?.split_first_chunk()?;
        let (&nonce, rest) = rest.split_first_chunk()?;
        let (&content_digest, rest) = rest.split_first_chunk()?;
        let (&context_digest, ciphertext) = rest.split_first_chunk()?;
        Some(Self {
            slots,
            nonce,
            digests: [content_digest, context_digest],
            ciphertext,
        })
    }
}

fn compute_digests(key: DigestKey, nonce: &[u8], inputs: &[Vec<u8>; 2]) -> [[u8; DIGEST_BYTES]; 2] {
    [0, 1].map(|index| {
        let digest = key.compute_digest(DIGEST_DOMAINS[index], &[nonce, &inputs[index]]);
        std::array::from_fn(|offset| digest.0[offset])
    })
}

/// Encrypts one payload from one member to another.
pub struct Encryptor {
    session: Arc<Session>,
    digest_key: DigestKey,
}

impl Encryptor {
    /// Returns the details that `payer` signs, with an empty remittance, in place of `payload`.
    pub fn encrypt_payload(
        self,
        payer: AccountId,
        payload: Payload,
    ) -> Result<PaymentDetails, PayloadError> {
        let (size_bytes, attribute_count) = (
            payload.count_plaintext_bytes(),
            payload.details.attributes.len(),
        );
        if size_bytes > MAX_PLAINTEXT_BYTES {
            return Err(PayloadError::TooLarge(size_bytes));
        } else if attribute_count > MAX_ATTRIBUTE_COUNT {
            return Err(PayloadError::TooManyAttributes(attribute_count));
        }
        let mut stream = payload.compress_fields();
        let min_length =
            (payload.compute_padded_envelope_bytes()).saturating_sub(ENVELOPE_OVERHEAD_BYTES);
        stream.resize(
            stream.len().max(min_length).next_multiple_of(PADDING_BYTES),
            0,
        );
        Ok(self.seal_stream(payer, payload, stream))
    }

    /// Encrypts `stream` as the compressed form of `payload`, and checks no limit. Tests act as a faulty sender with it.
    #[doc(hidden)]
    pub fn seal_stream(
        self,
        payer: AccountId,
        payload: Payload,
        stream: Vec<u8>,
    ) -> PaymentDetails {
        let (nonce, mut ciphertext) = (rand::random::<[u8; NONCE_LEN]>(), stream);
        // With the payer as associated data, no third member can have a copy decrypted as its own payment.
        let result = self.session.key.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(payer.as_bytes()),
            &mut ciphertext,
        );
        result.expect("the payload is short");
        let digests = compute_digests(self.digest_key, &nonce, &payload.encode_digest_inputs());
        let parts = [
            &FORMAT_VERSION[..],
            &self.session.slots,
            &nonce,
            digests.as_flattened(),
            &ciphertext,
        ];
        PaymentDetails {
            sealed_payload: parts.concat(),
            ..copy_clear_fields(payload.details)
        }
    }
}

/// Returns whether the attached plaintext of `transaction` exceeds [`crate::MAX_EXPANSION_FACTOR`].
pub fn exceeds_expansion_limit(transaction: &Transaction) -> bool {
    let details = transaction
        .get_signed_details()
        .zip(transaction.get_details());
    details.is_some_and(|(signed, details)| {
        let payload = Payload {
            details,
            remittance: transaction.get_remittance(),
            document: transaction.get_document(),
        };
        (1..payload.compute_min_envelope_bytes()).contains(&signed.sealed_payload.len())
    })
}

impl Keyring {
    /// Returns the encryptor for one payment from the first of `members` to the second, with their keys in `genesis`.
    pub fn create_encryptor(
        &self,
        genesis: &Genesis,
        members: [ValidatorIndex; 2],
    ) -> Result<Encryptor, PayloadError> {
        let get_key = |member: ValidatorIndex| {
            let validator = genesis
                .validators
                .get(usize::from(member))
                .ok_or(PayloadError::UnknownMember(member))?;
            validator
                .encryption_key
                .ok_or(PayloadError::NoEncryptionKey(validator.name))
        };
        // A member that was removed without a key reads no payload, so the other one gets both slots.
        let select_key = |[member, other]: [ValidatorIndex; 2]| {
            get_key(member).or_else(|error| match genesis.get_member_status(member) {
                MemberStatus::Removed => get_key(other),
                _ => Err(error),
            })
        };
        let recipients = [select_key(members)?, select_key([members[1], members[0]])?];
        let digest_key = self.select_digest_key(genesis.validators[members[0]].name)?;
        if let Some((session, use_count @ ..MAX_SESSION_USES)) =
            self.sessions.outgoing.lock().get_mut(&recipients)
        {
            *use_count += 1;
            return Ok(Encryptor {
                session: session.clone(),
                digest_key,
            });
        }
        let session = Arc::new(Session::generate_key(recipients)?);
        self.sessions
            .outgoing
            .lock()
            .insert(recipients, (session.clone(), 1));
        Ok(Encryptor {
            session,
            digest_key,
        })
    }

    /// Attaches the plaintext to `transaction`, if it has an unreadable payload.
    pub fn decrypt_transaction(&self, transaction: &Transaction) -> Result<(), PayloadError> {
        self.decrypt_within_factor(transaction, usize::MAX)
    }

    fn decrypt_within_factor(
        &self,
        transaction: &Transaction,
        max_factor: usize,
    ) -> Result<(), PayloadError> {
        if transaction.has_unreadable_payload() {
            transaction.attach_plaintext(self.decrypt_payload(transaction, max_factor)?);
        }
        Ok(())
    }

    /// Decrypts `transaction` and its original, as far as this keyring can.
    #[inline]
    pub fn try_decrypt(&self, transaction: &Transaction) {
        self.try_decrypt_within_factors(transaction, [usize::MAX; 2]);
    }

    /// Like [`Self::try_decrypt`], but stops at a plaintext of a factor times its envelope, as
    /// [`crate::MAX_EXPANSION_FACTOR`] counts it. `max_factors` are those of `transaction` and of its original.
    #[inline]
    pub fn try_decrypt_within_factors(&self, transaction: &Transaction, max_factors: [usize; 2]) {
        if !self.decryption_keys.is_empty() {
            _ = self.decrypt_within_factor(transaction, max_factors[0]);
            if let Some(original) = transaction.get_original() {
                _ = self.decrypt_within_factor(&original.transaction, max_factors[1]);
            }
        }
    }

    /// Like [`Self::try_decrypt`], but only the result holds the plaintext, which can be a thousand times the size
    /// of `transaction`.
    pub fn decrypt_copy(&self, transaction: &Transaction) -> Transaction {
        let copy = transaction.copy_undecoded();
        self.try_decrypt(&copy);
        copy
    }

    fn decrypt_payload(
        &self,
        transaction: &Transaction,
        max_factor: usize,
    ) -> Result<Plaintext, PayloadError> {
        let (envelope, header) =
            Envelope::from_transaction(transaction).ok_or(PayloadError::Malformed)?;
        let (key, mut buffer) = (
            self.find_session_key(envelope.slots)?,
            envelope.ciphertext.to_vec(),
        );
        let payer = Aad::from(transaction.get_body().payer.as_bytes());
        let bytes = key
            .open_in_place(
                Nonce::assume_unique_for_key(envelope.nonce),
                payer,
                &mut buffer,
            )
            .ok();
        let max_bytes = header.sealed_payload.len().saturating_mul(max_factor);
        let plaintext = bytes.and_then(|bytes| {
            decode_fields(
                &decompress_bytes(bytes, header, max_bytes)?,
                header,
                max_bytes,
            )
        });
        plaintext.ok_or(PayloadError::Malformed)
    }

    /// If the payload of `transaction` is unreadable, and its digests confirm the content of `expected`, attaches
    /// what they confirm. So a client without a decryption key recognizes its own payment.
    pub fn recognize_transaction(&self, transaction: &Transaction, expected: Payload) {
        if transaction.has_unreadable_payload()
            && let Some(plaintext) = self.recognize_payload(transaction, expected)
        {
            transaction.attach_plaintext(plaintext);
        }
    }

    fn recognize_payload(&self, transaction: &Transaction, expected: Payload) -> Option<Plaintext> {
        let (envelope, header) = Envelope::from_transaction(transaction)?;
        let inputs = expected.encode_digest_inputs();
        let mut candidates = self
            .iter_digest_keys()
            .map(|key| compute_digests(key, &envelope.nonce, &inputs));
        let digests = candidates.find(|digests| digests[0] == envelope.digests[0])?;
        let fields = Payload {
            document: "",
            ..expected
        }
        .encode_fields();
        let mut plaintext = decode_fields(&fields, header, usize::MAX)?;
        plaintext
            .details
            .attributes
            .retain(|(name, _)| digests == envelope.digests || is_content_attribute(name));
        Some(plaintext)
    }

    fn find_session_key(&self, slots: &Slots) -> Result<Arc<LessSafeKey>, PayloadError> {
        if let Some(key) = self.sessions.incoming.lock().get(slots) {
            return Ok(key.clone());
        }
        let key = Arc::new(self.decrypt_session_key(slots)?);
        let mut sessions = self.sessions.incoming.lock();
        if sessions.len() == MAX_CACHED_SESSIONS {
            sessions.clear();
        }
        sessions.insert(*slots, key.clone());
        Ok(key)
    }

    fn decrypt_session_key(&self, slots: &Slots) -> Result<LessSafeKey, PayloadError> {
        let mut error = PayloadError::NoDecryptionKey;
        for slot in slots.chunks(SLOT_BYTES) {
            let (key_id, rest) = slot.split_at(KEY_ID_BYTES);
            let (encapsulation, ciphertext) = rest.split_at(ENCAPSULATION_BYTES);
            for key in self
                .decryption_keys
                .iter()
                .filter(|key| key.public_key.0.starts_with(key_id))
            {
                let encapsulation = EncapsulatedSecret(encapsulation.to_vec());
                let secret = HPKE.open(
                    &encapsulation,
                    HPKE_INFO,
                    &[],
                    ciphertext,
                    &key.secret.to_vec().into(),
                );
                match secret.ok().and_then(|secret| create_cipher(&secret)) {
                    Some(cipher) => return Ok(cipher),
                    None => error = PayloadError::Malformed,
                }
            }
        }
        Err(error)
    }
}

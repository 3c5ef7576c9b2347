//! The decrypted payload of a transaction. Only the clients of its two members have it.

use crate::{PaymentDetails, Transaction};

/// What a sealed payload stands for.
#[derive(Debug, PartialEq, Eq)]
pub struct Plaintext {
    /// The clear fields of the transaction and the decrypted ones, without the sealed payload.
    pub details: PaymentDetails,
    pub remittance: Vec<u8>,
    /// The ISO 20022 elements that the payment came from, or empty.
    pub document: String,
}

impl Transaction {
    /// Returns the details, with the decrypted ones if a plaintext is [attached](Self::attach_plaintext).
    pub fn get_details(&self) -> Option<&PaymentDetails> {
        match self.get_plaintext() {
            Some(plaintext) => Some(&plaintext.details),
            None => self.get_signed_details(),
        }
    }

    /// Returns the remittance, which is the decrypted one if a plaintext is [attached](Self::attach_plaintext).
    pub fn get_remittance(&self) -> &[u8] {
        match self.get_plaintext() {
            Some(plaintext) => &plaintext.remittance,
            None => self.get_signed_remittance(),
        }
    }

    /// Returns [`Plaintext::document`], or an empty text.
    pub fn get_document(&self) -> &str {
        self.get_plaintext()
            .map_or("", |plaintext| &plaintext.document)
    }

    /// Returns whether the transaction has a sealed payload, and no plaintext is attached.
    #[inline]
    pub fn has_unreadable_payload(&self) -> bool {
        self.get_payment_header()
            .is_some_and(|header| header.has_sealed_payload)
            && self.get_plaintext().is_none()
    }

    /// Makes the getters of this transaction and of its clones return `plaintext`, if its payload is unreadable.
    /// The bytes and the id stay as they are.
    pub fn attach_plaintext(&self, plaintext: Plaintext) {
        if let Some(extension) = &self.extension
            && extension.header.has_sealed_payload
        {
            _ = extension.plaintext.set(plaintext.into());
        }
    }

    #[inline]
    fn get_plaintext(&self) -> Option<&Plaintext> {
        Some(self.extension.as_ref()?.plaintext.get()?)
    }
}

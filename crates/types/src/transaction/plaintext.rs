//! The decrypted payload of a transaction. Only the clients of its two members have it.

use crate::{PaymentDetails, Transaction};

/// The two strings of an attribute, and what the allocator adds to each.
const ATTRIBUTE_OVERHEAD_BYTES: usize = size_of::<(String, String)>() + 32;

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

    /// Returns an equal transaction that shares no buffer, no decoded details and no plaintext with this one.
    #[must_use]
    pub fn copy_undecoded(&self) -> Self {
        Self::decode(self.bytes.to_vec().into()).expect("these bytes were decoded before")
    }

    /// Decodes the details of this transaction and of its original. Returns about what they and the attached
    /// plaintexts take in memory, which the length of the transaction does not bound.
    pub fn measure_decoded_bytes(&self) -> usize {
        let Some(details) = self.get_details() else {
            return 0;
        };
        let names = [
            &details.end_to_end_id,
            &details.debtor_name,
            &details.creditor_name,
        ];
        let attribute_sizes = (details.attributes.iter())
            .map(|(name, text)| ATTRIBUTE_OVERHEAD_BYTES + name.len() + text.len());
        let plaintext_bytes = self.get_plaintext().map_or(0, |plaintext| {
            self.bytes.len() + plaintext.remittance.len() + plaintext.document.len()
        });
        let original_bytes = (self.get_original())
            .map_or(0, |original| original.transaction.measure_decoded_bytes());
        (names.into_iter().map(String::len).chain(attribute_sizes)).sum::<usize>()
            + plaintext_bytes
            + original_bytes
    }

    #[inline]
    fn get_plaintext(&self) -> Option<&Plaintext> {
        Some(self.extension.as_ref()?.plaintext.get()?)
    }
}

//! Certificates: exactly q signatures on one statement.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Signature, Statement, ValidatorIndex, ValidatorSet};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has {actual} signatures, expected {expected}")]
    SignatureCount { actual: usize, expected: usize },
    #[error("certificate signers are not distinct and ascending")]
    SignerOrder,
    #[error("certificate signature of validator {0} is not valid on this network")]
    InvalidSignature(ValidatorIndex),
}

/// A statement and its signatures. Decoding does not verify it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate<T> {
    pub statement: T,
    /// In ascending order of signer.
    pub signatures: Vec<(ValidatorIndex, Signature)>,
}

impl<T: Statement> Certificate<T> {
    /// Checks that exactly q distinct validators signed the statement.
    pub fn verify_quorum(&self, committee: &Committee) -> Result<(), CertificateError> {
        let (actual, expected) = (self.signatures.len(), committee.get_quorum());
        if actual != expected {
            return Err(CertificateError::SignatureCount { actual, expected });
        }
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::SignerOrder);
        }
        match committee
            .find_invalid_signers(&self.statement, &self.signatures)
            .first()
        {
            Some(&signer) => Err(CertificateError::InvalidSignature(signer)),
            None => Ok(()),
        }
    }
}

/// Collects signatures on one statement, and verifies them as a batch once they can form a quorum.
///
/// Only the first signature of each validator counts, so the caller must have authenticated the
/// sender; in return, no validator can cause more than one verification.
#[derive(Debug, Clone)]
pub struct SignatureCollector<T> {
    statement: T,
    senders: ValidatorSet,
    verified: Vec<(ValidatorIndex, Signature)>,
    unverified: Vec<(ValidatorIndex, Signature)>,
}

impl<T: Statement + Clone> SignatureCollector<T> {
    pub fn new(statement: T) -> Self {
        Self {
            statement,
            senders: ValidatorSet::default(),
            verified: Vec::new(),
            unverified: Vec::new(),
        }
    }

    pub fn get_statement(&self) -> &T {
        &self.statement
    }

    /// Returns the validators that sent a signature, valid or not.
    pub fn get_senders(&self) -> ValidatorSet {
        self.senders
    }

    /// Adds a signature. Returns the certificate once: when the q-th valid signature arrives.
    pub fn add_signature(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        signature: Signature,
    ) -> Option<Certificate<T>> {
        let quorum = committee.get_quorum();
        if committee.get_key(sender).is_none()
            || !self.senders.insert(sender)
            || self.verified.len() == quorum
        {
            return None;
        }
        self.unverified.push((sender, signature));
        if self.verified.len() + self.unverified.len() < quorum {
            return None;
        }
        let invalid_signers = committee.find_invalid_signers(&self.statement, &self.unverified);
        self.verified.extend(
            self.unverified
                .drain(..)
                .filter(|(signer, _)| !invalid_signers.contains(signer)),
        );
        (self.verified.len() == quorum).then(|| {
            self.verified.sort_unstable_by_key(|(signer, _)| *signer);
            Certificate {
                statement: self.statement.clone(),
                signatures: self.verified.clone(),
            }
        })
    }
}

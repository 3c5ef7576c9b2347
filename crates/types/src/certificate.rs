//! Certificates: a fixed number of signatures, usually q, on one statement.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Height, Signature, Statement, ValidatorIndex, ValidatorSet};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has {actual} signatures, expected {expected}")]
    SignatureCount { actual: usize, expected: usize },
    #[error("certificate signers are not distinct and ascending")]
    SignerOrder,
    #[error("certificate has a signature that is not valid on this network")]
    InvalidSignature,
    #[error("certificate has an invalid voter set, or a signer that is not a member of it")]
    InvalidVoterSet,
    #[error("recovery {number} has abandoned this block at height {height}")]
    AbandonedBlock { height: Height, number: u16 },
    #[error(
        "block {height} is above the agreed block of recovery {number}, and its certificate is not signed for \
         that recovery: the block is abandoned, or the certificate is forged or follows a later recovery"
    )]
    NotSignedAfterRecovery { height: Height, number: u16 },
    #[error(
        "the chain had forked at height {height}, and the record of recovery {number} does not say which block it has kept"
    )]
    DisputedBlock { height: Height, number: u16 },
    #[error(
        "the block follows recovery {0}, which the genesis file lacks; add it with `vatrena recovery apply --genesis`"
    )]
    UnknownRecovery(u16),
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
        self.find_signing_epoch(committee).map(drop)
    }

    /// Like [`Self::verify_quorum`]. Returns the epoch of the signers: that of the statement, or with
    /// [`Statement::IS_RECERTIFIABLE`] also a later one.
    pub fn find_signing_epoch(&self, committee: &Committee) -> Result<u64, CertificateError> {
        let verify_epoch = |signers: &Committee| {
            (self.verify_signers(signers, signers.get_quorum())).map(|()| signers.get_epoch())
        };
        let own = committee.select_epoch(self.statement.get_scope());
        verify_epoch(own).or_else(|error| {
            (committee.iter_epochs())
                .take_while(|later| T::IS_RECERTIFIABLE && later.get_epoch() > own.get_epoch())
                .find_map(|later| verify_epoch(&later.extend_to_earlier_blocks()).ok())
                .ok_or(error)
        })
    }

    /// Checks that exactly `expected` distinct validators signed the statement. An invalid
    /// certificate costs no more than a valid one, since the invalid signature is not identified.
    pub fn verify_signers(
        &self,
        committee: &Committee,
        expected: usize,
    ) -> Result<(), CertificateError> {
        let actual = self.signatures.len();
        if actual != expected {
            return Err(CertificateError::SignatureCount { actual, expected });
        }
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::SignerOrder);
        }
        if !committee.verify_signatures(&self.statement, &self.signatures) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(())
    }
}

/// What one more signature revealed.
#[derive(Debug)]
pub struct Collection<T> {
    /// Present once: when the last valid signature that it needs arrives.
    pub certificate: Option<Certificate<T>>,
    /// The senders whose signatures have just turned out to be invalid.
    pub invalid_signers: Vec<ValidatorIndex>,
}

/// Collects signatures on one statement, and verifies them as a batch once they can form a quorum.
///
/// Only the first signature of each validator counts, so the caller must have authenticated the
/// sender; in return, no validator can cause more than one verification.
#[derive(Debug, Clone)]
pub struct SignatureCollector<T> {
    statement: T,
    /// `None` stands for q.
    threshold: Option<usize>,
    senders: ValidatorSet,
    verified: Vec<(ValidatorIndex, Signature)>,
    unverified: Vec<(ValidatorIndex, Signature)>,
}

impl<T: Statement + Clone> SignatureCollector<T> {
    pub fn new(statement: T) -> Self {
        Self {
            statement,
            threshold: None,
            senders: ValidatorSet::default(),
            verified: Vec::new(),
            unverified: Vec::new(),
        }
    }

    /// Creates a collector whose certificate has `threshold` signatures instead of q.
    pub fn with_threshold(statement: T, threshold: usize) -> Self {
        Self {
            threshold: Some(threshold),
            ..Self::new(statement)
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
        self.collect_signature(committee, sender, signature)
            .certificate
    }

    /// Like [`Self::add_signature`], but also names the senders of invalid signatures.
    pub fn collect_signature(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        signature: Signature,
    ) -> Collection<T> {
        let committee = committee.select_epoch(self.statement.get_scope());
        let threshold = self.threshold.unwrap_or(committee.get_quorum());
        let mut collection = Collection {
            certificate: None,
            invalid_signers: Vec::new(),
        };
        if committee.get_key(sender).is_none()
            || !self.senders.insert(sender)
            || self.verified.len() == threshold
        {
            return collection;
        }
        self.unverified.push((sender, signature));
        if self.verified.len() + self.unverified.len() < threshold {
            return collection;
        }
        collection.invalid_signers =
            committee.find_invalid_signers(&self.statement, &self.unverified);
        let is_valid = |(signer, _): &(_, _)| !collection.invalid_signers.contains(signer);
        self.verified
            .extend(self.unverified.drain(..).filter(is_valid));
        if self.verified.len() == threshold {
            self.verified.sort_unstable_by_key(|(signer, _)| *signer);
            collection.certificate = Some(Certificate {
                statement: self.statement.clone(),
                signatures: self.verified.clone(),
            });
        }
        collection
    }
}

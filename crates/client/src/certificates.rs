//! Recently verified certificates, so that a group verifies each one once.

use std::{collections::BTreeMap, sync::Arc};

use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use vatrena_types::{BlockStatement, Certificate, Height, ProofError, decode};

use crate::{NodeError, epochs::KnownEpoch, proto::KnownCertificates};

/// The number of certificates kept: at most 1 MB per kind of certificate at 64 validators.
const MAX_CACHED_HEIGHTS: usize = 512;

pub(crate) struct CertificateCache<T> {
    epochs: Arc<KnownEpoch>,
    by_height: RwLock<BTreeMap<Height, Arc<Certificate<T>>>>,
    /// Held while verifying, since every validator sends the same certificate at the same time. It
    /// blocks: an async lock would pass through the scheduler once per waiter.
    verification_lock: Mutex<()>,
    inserted: Notify,
}

impl<T: BlockStatement + BorshDeserialize + PartialEq> CertificateCache<T> {
    pub fn new(epochs: Arc<KnownEpoch>) -> Self {
        Self {
            epochs,
            by_height: RwLock::default(),
            verification_lock: Mutex::new(()),
            inserted: Notify::new(),
        }
    }

    pub fn get_certificate(&self, statement: &T) -> Option<Arc<Certificate<T>>> {
        let by_height = self.by_height.read();
        by_height
            .get(&statement.get_height())
            .filter(|certificate| certificate.statement == *statement)
            .cloned()
    }

    /// Lists the newest certificates, for a request whose answer may omit their signatures.
    pub fn list_known_certificates(&self) -> Option<KnownCertificates> {
        let by_height = self.by_height.read();
        let highest_height = *by_height.last_key_value()?.0;
        let bit_indexes = by_height
            .keys()
            .rev()
            .map(|height| highest_height - *height);
        Some(KnownCertificates {
            highest_height: highest_height.0,
            height_mask: (bit_indexes.take_while(|index| *index < u64::from(u64::BITS)))
                .fold(0, |mask, index| mask | (1 << index)),
        })
    }

    /// Like [`Self::verify_certificate`], for the answer to such a request.
    pub fn restore_certificate(
        &self,
        candidate: Arc<Certificate<T>>,
    ) -> Result<Arc<Certificate<T>>, NodeError> {
        if !candidate.signatures.is_empty() {
            return self.verify_certificate(candidate);
        }
        // The certificate may have been evicted since the request, so the node is not at fault.
        self.get_certificate(&candidate.statement).ok_or_else(|| {
            NodeError::Inconclusive(format!(
                "the answer omits the signatures of height {}, which are not cached",
                candidate.statement.get_height()
            ))
        })
    }

    /// Waits until any connection has delivered a valid certificate on `statement`.
    pub async fn wait_for_certificate(&self, statement: &T) -> Arc<Certificate<T>> {
        loop {
            let inserted = self.inserted.notified();
            if let Some(certificate) = self.get_certificate(statement) {
                return certificate;
            }
            inserted.await;
        }
    }

    /// Returns a valid certificate on the statement of `candidate`. Callers must keep the returned
    /// one: if the statement is already certified, the candidate's signatures are not checked.
    pub fn verify_certificate(
        &self,
        candidate: Arc<Certificate<T>>,
    ) -> Result<Arc<Certificate<T>>, NodeError> {
        if let Some(certificate) = self.get_certificate(&candidate.statement) {
            return Ok(certificate);
        }
        let _guard = self.verification_lock.lock();
        if let Some(certificate) = self.get_certificate(&candidate.statement) {
            return Ok(certificate);
        }
        candidate.verify_finality(&self.epochs.get_latest().committee)?;
        let mut by_height = self.by_height.write();
        // Evicting first keeps an old certificate for the next answers of a rerun, which omit it.
        if by_height.len() >= MAX_CACHED_HEIGHTS {
            by_height.pop_first();
        }
        by_height.insert(candidate.statement.get_height(), candidate.clone());
        drop(by_height);
        self.inserted.notify_waiters();
        Ok(candidate)
    }

    /// Like [`Self::verify_certificate`], for an encoded candidate that must be on `statement`.
    pub fn verify_encoded(
        &self,
        statement: &T,
        encoded: &[u8],
    ) -> Result<Arc<Certificate<T>>, NodeError> {
        let candidate: Certificate<T> = decode(encoded)?;
        if candidate.statement != *statement {
            return Err(ProofError::StatementMismatch.into());
        }
        self.verify_certificate(Arc::new(candidate))
    }
}

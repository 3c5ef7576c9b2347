//! The signatures and certificates of one kind of header, for the heights that are not complete.

use std::{collections::BTreeMap, fmt::Debug, sync::Arc};

use vatrena_types::{
    Certificate, Committee, Height, Signature, SignatureCollector, Signer, Statement,
    ValidatorIndex,
};

/// A quorum signed another header than this node computed. Either more than f validators are Byzantine, or this
/// node's software or memory is faulty; in both cases it must not answer clients.
#[derive(Debug, thiserror::Error)]
#[error("a quorum certified {certified}, but this node computed {computed}")]
pub struct Divergence {
    certified: String,
    computed: String,
}

struct Round<T> {
    /// At most one per validator. They cannot be verified before the own header is known.
    early_signatures: Vec<(ValidatorIndex, Signature)>,
    /// Present once the own header is known.
    collector: Option<SignatureCollector<T>>,
    own_signature: Option<Signature>,
    certificate: Option<Arc<Certificate<T>>>,
}

impl<T> Default for Round<T> {
    fn default() -> Self {
        Self {
            early_signatures: Vec::new(),
            collector: None,
            own_signature: None,
            certificate: None,
        }
    }
}

impl<T: Statement + Clone + PartialEq + Debug> Round<T> {
    fn add_signature(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        signature: Signature,
    ) {
        if self.certificate.is_some() {
            return;
        }
        if let Some(collector) = &mut self.collector {
            self.certificate = collector
                .add_signature(committee, sender, signature)
                .map(Arc::new);
        } else if self
            .early_signatures
            .iter()
            .all(|(other, _)| *other != sender)
        {
            self.early_signatures.push((sender, signature));
        }
    }

    fn check_agreement(&self) -> Result<(), Divergence> {
        match (&self.collector, &self.certificate) {
            (Some(collector), Some(certificate))
                if *collector.get_statement() != certificate.statement =>
            {
                Err(Divergence {
                    certified: format!("{:?}", certificate.statement),
                    computed: format!("{:?}", collector.get_statement()),
                })
            }
            _ => Ok(()),
        }
    }
}

/// The caller bounds the range of heights.
pub struct Rounds<T> {
    committee: Arc<Committee>,
    /// Signs the heights below the first of `committee`, after a change that this process has seen.
    previous_committee: Option<Arc<Committee>>,
    rounds: BTreeMap<Height, Round<T>>,
}

impl<T: Statement + Clone + PartialEq + Debug> Rounds<T> {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            previous_committee: None,
            rounds: BTreeMap::new(),
        }
    }

    pub fn enter_epoch(&mut self, committee: Arc<Committee>) {
        self.restart_earlier_rounds();
        self.previous_committee = Some(std::mem::replace(&mut self.committee, committee));
    }

    /// Discards the previous committee's signatures that have formed no certificate.
    pub fn restart_earlier_rounds(&mut self) {
        if self.previous_committee.take().is_some() {
            for (_, round) in self.rounds.range_mut(..self.committee.get_first_height()) {
                round.early_signatures.clear();
                round.own_signature = None;
                if let Some(collector) = &mut round.collector {
                    *collector = SignatureCollector::new(collector.get_statement().clone());
                }
            }
        }
    }

    fn select_signers(&self, height: Height) -> &Arc<Committee> {
        let previous = self.previous_committee.as_ref();
        previous
            .filter(|_| height < self.committee.get_first_height())
            .unwrap_or(&self.committee)
    }

    /// Records and signs the header that this node computed. Returns the signature if peers may need
    /// it, which they do not if a certificate was fetched or stored earlier.
    pub fn set_own_header(
        &mut self,
        height: Height,
        header: T,
        signer: Option<&Signer>,
    ) -> Result<Option<Signature>, Divergence> {
        let signers = self.select_signers(height).clone();
        let round = self.rounds.entry(height).or_default();
        let own = signer.map(|signer| (signer.get_index(), signer.sign_statement(&header)));
        round.own_signature = own.map(|(_, signature)| signature);
        round.collector = Some(SignatureCollector::new(header));
        round.check_agreement()?;
        let was_certified = round.certificate.is_some();
        for (sender, signature) in own
            .into_iter()
            .chain(std::mem::take(&mut round.early_signatures))
        {
            round.add_signature(&signers, sender, signature);
        }
        Ok(round.own_signature.filter(|_| !was_certified))
    }

    /// Signs every own header below `end_height` that has no own signature. That includes the certified ones,
    /// since a peer gets a block's certificates only once this node has both.
    pub fn sign_earlier_headers(&mut self, end_height: Height, signer: &Signer) {
        for (_, round) in self.rounds.range_mut(..end_height) {
            if let Some(collector) = &round.collector
                && round.own_signature.is_none()
            {
                let signature = signer.sign_statement(collector.get_statement());
                round.own_signature = Some(signature);
                round.add_signature(&self.committee, signer.get_index(), signature);
            }
        }
    }

    /// Adds a signature from the authenticated `sender`. Only its first one for `height` counts.
    pub fn add_signature(&mut self, height: Height, sender: ValidatorIndex, signature: Signature) {
        let signers = self.select_signers(height).clone();
        self.rounds
            .entry(height)
            .or_default()
            .add_signature(&signers, sender, signature);
    }

    /// Adds a certificate that the caller has verified.
    pub fn add_certificate(
        &mut self,
        height: Height,
        certificate: Arc<Certificate<T>>,
    ) -> Result<(), Divergence> {
        let round = self.rounds.entry(height).or_default();
        round.certificate = Some(certificate);
        round.early_signatures = Vec::new();
        round.check_agreement()
    }

    pub fn has_certificate(&self, height: Height) -> bool {
        self.rounds
            .get(&height)
            .is_some_and(|round| round.certificate.is_some())
    }

    /// Returns the highest height that has a certificate.
    pub fn find_certified_height(&self) -> Option<Height> {
        let mut rounds = self.rounds.iter();
        (rounds.rfind(|(_, round)| round.certificate.is_some())).map(|(&height, _)| height)
    }

    /// Returns the certificate once it is known to be on this node's own header.
    pub fn get_agreed_certificate(&self, height: Height) -> Option<&Arc<Certificate<T>>> {
        self.rounds
            .get(&height)
            .filter(|round| round.collector.is_some())?
            .certificate
            .as_ref()
    }

    /// Iterates over the heights that have both an own header and a certificate, which may differ.
    pub fn iter_certified(&self) -> impl Iterator<Item = (&T, &Arc<Certificate<T>>)> {
        self.rounds.values().filter_map(|round| {
            Some((
                round.collector.as_ref()?.get_statement(),
                round.certificate.as_ref()?,
            ))
        })
    }

    /// Returns whether the own header is known, but not certified.
    pub fn awaits_signatures(&self, height: Height) -> bool {
        self.rounds
            .get(&height)
            .is_some_and(|round| round.collector.is_some() && round.certificate.is_none())
    }

    /// Returns whether there is neither a certificate nor a quorum of signatures that awaits the own header.
    pub fn lacks_quorum(&self, height: Height) -> bool {
        let quorum = self.select_signers(height).get_quorum();
        self.rounds.get(&height).is_none_or(|round| {
            round.certificate.is_none() && round.early_signatures.len() < quorum
        })
    }

    pub fn iter_own_signatures(
        &self,
        first_height: Height,
    ) -> impl Iterator<Item = (Height, Signature)> {
        self.rounds
            .range(first_height..)
            .filter_map(|(&height, round)| Some((height, round.own_signature?)))
    }

    pub fn remove_round(&mut self, height: Height) {
        self.rounds.remove(&height);
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::{Digest, ResultHeader, testing::TestNetwork};

    use super::*;

    fn create_header(root_byte: u8) -> ResultHeader {
        ResultHeader {
            height: Height(1),
            block_hash: Digest::ZERO,
            timestamp_ms: 1,
            results_root: Digest([root_byte; 32]),
        }
    }

    #[test]
    fn counts_only_the_first_signature_of_a_validator_and_only_on_the_own_header() {
        let network = TestNetwork::new(5);
        let sign_header = |index: usize, root_byte| {
            network.signers[index].sign_statement(&create_header(root_byte))
        };
        let mut rounds = Rounds::new(network.committee.clone());
        rounds.add_signature(Height(1), ValidatorIndex(1), sign_header(1, 9));
        rounds.add_signature(Height(1), ValidatorIndex(1), sign_header(1, 0));
        rounds.add_signature(Height(1), ValidatorIndex(2), sign_header(2, 0));
        assert!(rounds.lacks_quorum(Height(1)) && !rounds.awaits_signatures(Height(1)));

        let own_signature = rounds
            .set_own_header(Height(1), create_header(0), Some(&network.signers[0]))
            .unwrap();
        assert_eq!(own_signature, Some(sign_header(0, 0)));
        rounds.add_signature(Height(1), ValidatorIndex(3), sign_header(4, 0));
        assert!(rounds.awaits_signatures(Height(1)));

        rounds.add_signature(Height(1), ValidatorIndex(4), sign_header(4, 0));
        rounds
            .get_agreed_certificate(Height(1))
            .unwrap()
            .verify_quorum(&network.committee)
            .unwrap();
    }

    #[test]
    fn contradicting_certificate_is_an_error_in_either_order() {
        let network = TestNetwork::new(3);
        let certificate = Arc::new(network.certify_statement(create_header(9)));
        let mut rounds = Rounds::new(network.committee.clone());
        rounds
            .add_certificate(Height(1), certificate.clone())
            .unwrap();
        assert!(rounds.get_agreed_certificate(Height(1)).is_none());
        assert!(
            rounds
                .set_own_header(Height(1), create_header(0), None)
                .is_err()
        );

        let mut rounds = Rounds::new(network.committee.clone());
        rounds
            .set_own_header(Height(1), create_header(0), None)
            .unwrap();
        assert!(rounds.add_certificate(Height(1), certificate).is_err());
    }
}

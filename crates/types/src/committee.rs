//! The validators' keys, thresholds and leader schedule, and the statements that they sign.

use std::sync::Arc;

use borsh::BorshSerialize;

use crate::{
    CertifiedChange, Digest, Height, ProtocolVersion, PublicKey, SecretKey, Signature,
    SignatureCheck, ValidatorIndex, ValidatorSet, encode, find_invalid_signatures,
    recovery_record::derive_history_id, verify_signatures,
};

pub const MAX_VALIDATORS: usize = 256;
const MIN_SIZE_FOR_DEDICATED_LEADER: usize = 32;

/// Selects the epoch whose validators sign a statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StatementScope {
    Current,
    /// The epoch of the block at this height.
    Block(Height),
    /// The epoch that orders this height of this lane. The signature states epoch 0, so that an
    /// unordered batch stays valid in the next epoch unless its owner's key is replaced.
    Lane(ValidatorIndex, u64),
}

/// A value that validators sign. The signature covers `DOMAIN`, the chain id and the committee epoch.
pub trait Statement: BorshSerialize {
    /// Unique per type, of the form `vatrena/1/NAME`.
    const DOMAIN: &'static str;

    /// Whether the statement follows from the log, so that the committee of a later epoch may certify
    /// it again after every certificate is lost.
    const IS_RECERTIFIABLE: bool = false;

    /// Whether the signature also covers the id of the last recovery before the statement's block. Clients rely
    /// on these statements, which have no view that would show them to be of an abandoned chain.
    const IS_BOUND_TO_RECOVERY: bool = false;

    fn get_scope(&self) -> StatementScope {
        StatementScope::Current
    }
}

/// The validators of one epoch of a network. It also verifies the statements of earlier epochs.
#[derive(Debug, Clone)]
pub struct Committee {
    chain_id: Digest,
    protocol_version: ProtocolVersion,
    /// The change that began this epoch, and the committee that certified it.
    origin: Option<(Arc<CertifiedChange>, Arc<Self>)>,
    /// One entry per member that the network has ever had. Only an active member has a key.
    keys: Vec<Option<PublicKey>>,
    /// Has each voter once.
    leader_schedule: Vec<ValidatorIndex>,
    /// The active members whose keys and addresses the last change has kept.
    pub(crate) unchanged_members: ValidatorSet,
    /// See [`Self::extend_to_earlier_blocks`].
    signs_earlier_blocks: bool,
    pub(crate) recovery: Option<Arc<crate::RecoveryPoint>>,
    pub(crate) recoveries: crate::Recoveries,
    #[cfg(feature = "simulation")]
    simulates_signatures: bool,
}

impl Committee {
    /// Creates a committee of 1 to [`MAX_VALIDATORS`] keys.
    pub fn new(chain_id: Digest, keys: Vec<PublicKey>) -> Self {
        Self::from_members(chain_id, keys.into_iter().map(Some).collect())
    }

    /// Returns the committee of the epoch that `change` begins. It does not verify `change`.
    #[must_use]
    pub fn create_successor(
        self: &Arc<Self>,
        change: Arc<CertifiedChange>,
        keys: Vec<Option<PublicKey>>,
    ) -> Self {
        let activation = change.change.get_activation();
        Self {
            protocol_version: activation.map_or(self.protocol_version, |(version, _)| {
                self.protocol_version.select_base_version(version)
            }),
            origin: Some((change, self.clone())),
            recoveries: self.recoveries.clone(),
            #[cfg(feature = "simulation")]
            simulates_signatures: self.simulates_signatures,
            ..Self::from_members(self.chain_id, keys)
        }
    }

    /// Returns this committee as the signer of statements about the blocks of earlier epochs too. That
    /// is valid only for those with [`Statement::IS_RECERTIFIABLE`].
    #[must_use]
    pub fn extend_to_earlier_blocks(&self) -> Self {
        Self {
            signs_earlier_blocks: true,
            ..self.clone()
        }
    }

    fn from_members(chain_id: Digest, keys: Vec<Option<PublicKey>>) -> Self {
        assert!(
            (1..=MAX_VALIDATORS).contains(&keys.len()),
            "invalid committee size {}",
            keys.len()
        );
        let mut leader_schedule: Vec<_> = ValidatorIndex::iter_below(keys.len())
            .filter(|&index| keys[index].is_some())
            .collect();
        leader_schedule
            .sort_by_cached_key(|index| Digest::hash_value("vatrena/1/leader", &(chain_id, index)));
        Self {
            chain_id,
            protocol_version: ProtocolVersion::LATEST,
            origin: None,
            keys,
            leader_schedule,
            unchanged_members: ValidatorSet::default(),
            signs_earlier_blocks: false,
            recovery: None,
            recoveries: Default::default(),
            #[cfg(feature = "simulation")]
            simulates_signatures: false,
        }
    }

    /// Replaces Ed25519 with a hash of the public key and the message, which anyone can forge.
    #[cfg(feature = "simulation")]
    #[must_use]
    pub fn with_simulated_signatures(self) -> Self {
        Self {
            simulates_signatures: true,
            ..self
        }
    }

    #[cfg(feature = "simulation")]
    pub(crate) fn has_simulated_signatures(&self) -> bool {
        self.simulates_signatures || crate::simulation::record_work(|_| {})
    }

    pub fn get_chain_id(&self) -> Digest {
        self.chain_id
    }

    #[must_use]
    pub fn with_protocol_version(self, protocol_version: ProtocolVersion) -> Self {
        Self {
            protocol_version,
            ..self
        }
    }

    /// Returns the version whose rules apply in this epoch, which is never [`ProtocolVersion::TEST`].
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        self.protocol_version
    }

    /// Returns whether the rules of [`ProtocolVersion::VERSION_3`] are in force in this epoch.
    pub fn has_version_3(&self) -> bool {
        self.protocol_version >= ProtocolVersion::VERSION_3
    }

    /// Returns whether a header of this epoch may name a voter set (L1).
    pub fn has_voter_sets(&self) -> bool {
        self.protocol_version >= ProtocolVersion::VERSION_4
    }

    /// Returns whether `members` are at least q voters, and not all of them: that is [`crate::VoteSetting::Wide`].
    pub fn is_valid_voter_set(&self, members: ValidatorSet) -> bool {
        self.has_voter_sets()
            && (self.get_quorum()..self.get_voter_count()).contains(&members.len())
            && self.get_voters().contains_all(&members)
    }

    pub fn get_epoch(&self) -> u64 {
        (self.get_last_change()).map_or(0, |certified| certified.change.epoch)
    }

    /// Returns the change that began this epoch.
    pub fn get_last_change(&self) -> Option<&Arc<CertifiedChange>> {
        self.origin.as_ref().map(|(change, _)| change)
    }

    /// Returns the height of the epoch's genesis block.
    pub fn get_first_height(&self) -> Height {
        (self.get_last_change()).map_or(Height(0), |change| change.boundary.height + 1)
    }

    /// Iterates from this committee back to that of epoch 0.
    pub fn iter_epochs(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |committee| {
            committee.origin.as_ref().map(|(_, previous)| &**previous)
        })
    }

    /// Returns the committee that signs the statements of `scope`.
    #[inline]
    pub fn select_epoch(&self, scope: StatementScope) -> &Self {
        let mut committee = self;
        while let Some((change, previous)) = &committee.origin
            && match scope {
                StatementScope::Current => false,
                StatementScope::Block(height) => {
                    !self.signs_earlier_blocks && height <= change.boundary.height
                }
                StatementScope::Lane(lane, height) => {
                    height <= change.boundary.get_lane_entry(lane).height
                }
            }
        {
            committee = previous;
        }
        committee
    }

    /// Returns the number of lanes: one per member, the suspended and removed ones included.
    pub fn get_size(&self) -> usize {
        self.keys.len()
    }

    /// Returns n.
    pub fn get_voter_count(&self) -> usize {
        self.leader_schedule.len()
    }

    /// Returns the position of `member` among the voters.
    pub fn count_voters_below(&self, member: ValidatorIndex) -> usize {
        self.keys[..usize::from(member)].iter().flatten().count()
    }

    pub fn get_voters(&self) -> ValidatorSet {
        self.leader_schedule.iter().copied().collect()
    }

    /// Returns f, the largest tolerated number of faulty validators.
    pub fn get_fault_limit(&self) -> usize {
        (self.get_voter_count() - 1) / 2
    }

    /// Returns q, the number of signatures in a certificate.
    pub fn get_quorum(&self) -> usize {
        self.get_voter_count() / 2 + 1
    }

    pub fn get_leader(&self, view: u64) -> ValidatorIndex {
        self.leader_schedule[(view % self.get_voter_count() as u64) as usize]
    }

    /// Returns the leader of `view` if the committee is so large that it should neither serve clients
    /// nor relay batches. Its messages grow with n, while the capacity that it withholds is 1/n.
    pub fn get_dedicated_leader(&self, view: u64) -> Option<ValidatorIndex> {
        (self.get_voter_count() >= MIN_SIZE_FOR_DEDICATED_LEADER).then(|| self.get_leader(view))
    }

    /// Returns the voters that the last change has added or resumed, or has given another key or address.
    pub fn list_joining_voters(&self) -> ValidatorSet {
        let is_joining = |&voter: &ValidatorIndex| {
            self.origin.as_ref().is_some_and(|(_, previous)| {
                previous.get_key(voter).is_none() || !self.unchanged_members.contains(voter)
            })
        };
        self.get_voters().iter().filter(is_joining).collect()
    }

    /// Like [`Self::list_joining_voters`], for all changes after `epoch`.
    pub fn list_joining_voters_since(&self, epoch: u64) -> ValidatorSet {
        self.iter_epochs()
            .take_while(|committee| committee.get_epoch() > epoch)
            .flat_map(|committee| committee.list_joining_voters().iter())
            .collect()
    }

    /// Returns the view in which every validator begins this epoch, if a change began it. No earlier view has a
    /// lock, so it needs no view change. The boundary block's leader leads it, unless the change affects that one.
    pub fn get_first_view(&self) -> Option<u64> {
        let (certified, previous) = self.origin.as_ref()?;
        // Earlier releases have begun the epochs of version 1 with an election, and so does a recovery.
        if self.protocol_version < ProtocolVersion::PAYMENT_IDS
            || certified.boundary.view < self.get_start_view()
        {
            return None;
        }
        let is_unaffected = |&leader: &ValidatorIndex| self.unchanged_members.contains(leader);
        let views = (certified.boundary.view..=u64::MAX).take(previous.get_voter_count());
        let leader = views
            .map(|view| previous.get_leader(view))
            .find(is_unaffected)?;
        Some(self.find_led_view(self.get_term(self.get_start_view()), leader))
    }

    /// Returns the term of `view`. A term is a view without a leader, and then one view per validator.
    pub fn get_term(&self, view: u64) -> u64 {
        view / (self.get_voter_count() as u64 + 1)
    }

    pub fn get_term_start_view(&self, term: u64) -> u64 {
        term * (self.get_voter_count() as u64 + 1)
    }

    /// Returns whether blocks are proposed in `view`. A network starts in a view without a leader.
    pub fn has_leader(&self, view: u64) -> bool {
        view != self.get_term_start_view(self.get_term(view))
    }

    /// Returns the view whose blame certificate ends the term of `view`.
    pub fn get_last_view(&self, view: u64) -> u64 {
        self.get_term_start_view(self.get_term(view) + 1) - 1
    }

    /// Returns the view of `term` that `leader` leads.
    ///
    /// # Panics
    ///
    /// If `leader` is not in the committee.
    pub fn find_led_view(&self, term: u64, leader: ValidatorIndex) -> u64 {
        (self.get_term_start_view(term) + 1..self.get_term_start_view(term + 1))
            .find(|&view| self.get_leader(view) == leader)
            .expect("every validator leads one view of a term")
    }

    /// Returns `None` unless `validator` votes in this epoch.
    pub fn get_key(&self, validator: ValidatorIndex) -> Option<&PublicKey> {
        self.keys.get(usize::from(validator))?.as_ref()
    }

    /// Returns the height above which the batches of `lane` need another key than they had in `previous`.
    /// Those of a suspended member are kept, since they are valid again if it resumes with its key.
    pub fn find_key_replacement(&self, previous: &Self, lane: ValidatorIndex) -> Option<u64> {
        let last_key = previous
            .iter_epochs()
            .find_map(|epoch| epoch.get_key(lane))?;
        let later_epochs = self
            .iter_epochs()
            .take_while(|epoch| epoch.get_epoch() > previous.get_epoch());
        let first_epoch = later_epochs
            .filter(|epoch| epoch.get_key(lane).is_some_and(|key| key != last_key))
            .last()?;
        Some(
            first_epoch
                .get_last_change()?
                .boundary
                .get_lane_entry(lane)
                .height,
        )
    }

    pub fn find_validator(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.iter_validators()
            .find(|&validator| self.get_key(validator) == Some(key))
    }

    /// Iterates over the owners of all lanes, whether or not they vote.
    pub fn iter_validators(
        &self,
    ) -> impl DoubleEndedIterator<Item = ValidatorIndex> + ExactSizeIterator + Clone + use<> {
        ValidatorIndex::iter_below(self.get_size())
    }

    /// Returns the message that is signed, under `T::DOMAIN`, for `statement`.
    pub fn encode_statement<T: Statement>(&self, statement: &T) -> Vec<u8> {
        let epoch = match statement.get_scope() {
            StatementScope::Lane(..) => 0,
            scope => self.select_epoch(scope).get_epoch(),
        };
        let history_id = match self.find_recovery(statement.get_scope()) {
            Some(record) if T::IS_BOUND_TO_RECOVERY => derive_history_id(self.chain_id, record.id),
            _ => self.chain_id,
        };
        encode(&(history_id, epoch, statement))
    }

    /// Returns whether `validator` exists and signed `statement`.
    #[must_use]
    pub fn verify_signature<T: Statement>(
        &self,
        validator: ValidatorIndex,
        statement: &T,
        signature: &Signature,
    ) -> bool {
        self.find_invalid_signers(statement, &[(validator, *signature)])
            .is_empty()
    }

    /// Returns whether all of `signatures` are valid, at the cost of one batch verification.
    #[must_use]
    pub fn verify_signatures<T: Statement>(
        &self,
        statement: &T,
        signatures: &[(ValidatorIndex, Signature)],
    ) -> bool {
        let message = self.encode_statement(statement);
        let entries = signatures
            .iter()
            .map(|(signer, signature)| (*signer, &message[..], signature));
        (self.select_epoch(statement.get_scope())).verify_entries(T::DOMAIN, entries)
    }

    /// Batch-verifies signatures on one statement and returns the signers of the invalid ones.
    pub fn find_invalid_signers<T: Statement>(
        &self,
        statement: &T,
        signatures: &[(ValidatorIndex, Signature)],
    ) -> Vec<ValidatorIndex> {
        let message = self.encode_statement(statement);
        let entries = signatures
            .iter()
            .map(|(signer, signature)| (*signer, &message[..], signature));
        (self.select_epoch(statement.get_scope())).find_invalid_entries(T::DOMAIN, entries)
    }

    /// Batch-verifies signatures on different statements of this epoch, and returns the signers of the invalid ones.
    pub fn find_invalid_statements<T: Statement>(
        &self,
        signed_statements: &[(ValidatorIndex, T, Signature)],
    ) -> Vec<ValidatorIndex> {
        let messages = self.encode_statements(signed_statements);
        self.find_invalid_entries(T::DOMAIN, zip_entries(signed_statements, &messages))
    }

    /// Like [`Self::verify_signatures`], for signatures on different statements of this epoch.
    #[must_use]
    pub fn verify_statements<T: Statement>(
        &self,
        signed_statements: &[(ValidatorIndex, T, Signature)],
    ) -> bool {
        let messages = self.encode_statements(signed_statements);
        self.verify_entries(T::DOMAIN, zip_entries(signed_statements, &messages))
    }

    fn encode_statements<T: Statement>(
        &self,
        signed_statements: &[(ValidatorIndex, T, Signature)],
    ) -> Vec<Vec<u8>> {
        let statements = signed_statements.iter().map(|(_, statement, _)| statement);
        statements
            .map(|statement| self.encode_statement(statement))
            .collect()
    }

    fn verify_entries<'a>(
        &'a self,
        domain: &'static str,
        entries: impl Iterator<Item = (ValidatorIndex, &'a [u8], &'a Signature)>,
    ) -> bool {
        let (invalid_signers, _, checks) = self.prepare_checks(domain, entries);
        invalid_signers.is_empty() && verify_signatures(&checks)
    }

    fn find_invalid_entries<'a>(
        &'a self,
        domain: &'static str,
        entries: impl Iterator<Item = (ValidatorIndex, &'a [u8], &'a Signature)>,
    ) -> Vec<ValidatorIndex> {
        let (mut invalid_signers, signers, checks) = self.prepare_checks(domain, entries);
        let invalid_indexes = find_invalid_signatures(&checks).into_iter();
        invalid_signers.extend(invalid_indexes.map(|index| signers[index]));
        invalid_signers
    }

    /// Returns the signers that are invalid without a check, then the others and their checks.
    fn prepare_checks<'a>(
        &'a self,
        domain: &'static str,
        entries: impl Iterator<Item = (ValidatorIndex, &'a [u8], &'a Signature)>,
    ) -> (
        Vec<ValidatorIndex>,
        Vec<ValidatorIndex>,
        Vec<SignatureCheck<'a>>,
    ) {
        let (mut invalid_signers, mut signers, mut checks) = (Vec::new(), Vec::new(), Vec::new());
        for (signer, message, signature) in entries {
            match self.get_key(signer) {
                None => invalid_signers.push(signer),
                #[cfg(feature = "simulation")]
                Some(key) if self.simulates_signatures => {
                    if *signature != simulate_signature(key, domain, message) {
                        invalid_signers.push(signer);
                    }
                }
                Some(key) => {
                    signers.push(signer);
                    checks.push(SignatureCheck {
                        key,
                        domain,
                        message,
                        signature,
                    });
                }
            }
        }
        (invalid_signers, signers, checks)
    }
}

fn zip_entries<'a, T>(
    signed_statements: &'a [(ValidatorIndex, T, Signature)],
    messages: &'a [Vec<u8>],
) -> impl Iterator<Item = (ValidatorIndex, &'a [u8], &'a Signature)> {
    let pairs = signed_statements.iter().zip(messages);
    pairs.map(|((signer, _, signature), message)| (*signer, &message[..], signature))
}

#[cfg(feature = "simulation")]
fn simulate_signature(key: &PublicKey, domain: &str, message: &[u8]) -> Signature {
    use std::hash::{DefaultHasher, Hash, Hasher};
    let mut hasher = DefaultHasher::new();
    (key, domain, message).hash(&mut hasher);
    let mut bytes = [0; 64];
    bytes[..8].copy_from_slice(&hasher.finish().to_le_bytes());
    Signature(bytes)
}

/// A committee member's secret key.
#[derive(Debug, Clone)]
pub struct Signer {
    committee: Arc<Committee>,
    index: ValidatorIndex,
    pub(crate) secret_key: SecretKey,
}

impl Signer {
    /// Returns `None` if the key is not in the committee.
    pub fn new(committee: Arc<Committee>, secret_key: SecretKey) -> Option<Self> {
        let index = committee.find_validator(&secret_key.get_public_key())?;
        Some(Self {
            committee,
            index,
            secret_key,
        })
    }

    /// See [`Committee::extend_to_earlier_blocks`].
    #[must_use]
    pub fn extend_to_earlier_blocks(&self) -> Self {
        Self {
            committee: Arc::new(self.committee.extend_to_earlier_blocks()),
            ..self.clone()
        }
    }

    pub fn get_index(&self) -> ValidatorIndex {
        self.index
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn sign_statement<T: Statement>(&self, statement: &T) -> Signature {
        let message = self.committee.encode_statement(statement);
        #[cfg(feature = "simulation")]
        if self.committee.simulates_signatures {
            return simulate_signature(&self.secret_key.get_public_key(), T::DOMAIN, &message);
        }
        self.secret_key.sign_message(T::DOMAIN, &message)
    }
}

//! How a [`Genesis`] advances from one epoch to the next; see `docs/epochs.md`.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Deserializer, de::IgnoredAny};

use crate::{
    AccountId, BlockHeader, CertificateError, CertifiedChange, Change, ChangeAction, Committee,
    Currency, DecodeError, Digest, Genesis, GenesisError, Height, MAX_CHANGE_BYTES, MemberStatus,
    ProtocolVersion, PublicKey, Rules, Validator, ValidatorIndex, VersionedAction, decode, encode,
    reserved_names::ReservedNames,
};

#[derive(Debug, thiserror::Error)]
pub enum ChangeError {
    #[error("the change is for network {actual}, expected {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("the change begins epoch {actual}, but the next epoch is {expected}")]
    WrongEpoch { actual: u64, expected: u64 },
    #[error("the change has no action")]
    NoAction,
    #[error("the encoded change has {0} bytes, the maximum is {MAX_CHANGE_BYTES}")]
    TooLarge(usize),
    #[error("{0} is not a member")]
    UnknownMember(AccountId),
    #[error("{0} has been removed, which is permanent")]
    RemovedMember(AccountId),
    #[error("{0} is neither a member nor an issuer")]
    UnknownAccount(AccountId),
    #[error(
        "cannot substitute {0}: expected the name of a member or an issuer that the change adds, or of \
         a settlement account, that has no substitute and whose member gets none"
    )]
    UnexpectedSubstitution(AccountId),
    #[error("key {0} is or was a validator's key, and cannot be used again")]
    ReusedKey(PublicKey),
    #[error("the quota of {0} is 0 MiB/s, expected at least 1")]
    ZeroQuota(AccountId),
    #[error(
        "the change leaves no live quorum: the next committee needs {quorum} validators, and only \
         {unchanged_count} of its validators already run with their keys and addresses; split the \
         change, or add a member as suspended first"
    )]
    NoQuorum {
        quorum: usize,
        unchanged_count: usize,
    },
    #[error(
        "the change activates protocol version {actual}, but the network is at version {current}; \
         expected one later version"
    )]
    WrongProtocolVersion {
        actual: ProtocolVersion,
        current: ProtocolVersion,
    },
    #[error(
        "min_ready_count is {actual}, expected {quorum} to {validator_count}: from a quorum of the \
         next committee to all of it"
    )]
    InvalidReadyCount {
        actual: usize,
        quorum: usize,
        validator_count: usize,
    },
    #[error(
        "an action of the change requires protocol version {required} or later; activate it with \
         `vatrena change propose --protocol-version {}`",
        ProtocolVersion::LATEST
    )]
    InactiveAction { required: ProtocolVersion },
    #[error(
        "the last legacy date can only follow the activation that ends protocol version 1, in one change"
    )]
    UnexpectedLegacyDate,
    #[error(
        "{ready_count} validators are ready for protocol version {version}, but the change needs \
         {min_ready_count}; these are not: {unready_names}"
    )]
    NotReady {
        version: ProtocolVersion,
        ready_count: usize,
        min_ready_count: usize,
        unready_names: String,
    },
    #[error("the change has an action that the network's protocol version does not define")]
    UnknownAction,
    #[error(
        "epoch {epoch} requires protocol {required}, but this release supports only versions up to \
         {}; install a newer release",
        ProtocolVersion::LATEST
    )]
    UnsupportedProtocol {
        epoch: u64,
        required: ProtocolVersion,
    },
    #[error("the resulting network is invalid: {0}")]
    InvalidResult(Box<GenesisError>),
    #[error("the certificate of epoch {0} is not for a boundary block with that change")]
    WrongBoundary(u64),
    #[error("the change of epoch {epoch} is not certified: {cause}")]
    Certificate { epoch: u64, cause: CertificateError },
    #[error("two different changes begin epoch {0}, so retired keys have forged one of them")]
    Conflict(u64),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl From<GenesisError> for ChangeError {
    fn from(error: GenesisError) -> Self {
        Self::InvalidResult(Box::new(error))
    }
}

/// The part of a [`Genesis`] that only changes can set. The default is that of epoch 0.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Epoch {
    pub(crate) recovery: Option<Arc<crate::RecoveryPoint>>,
    number: u64,
    chain_id: Option<Digest>,
    /// A member without an entry is active.
    statuses: BTreeMap<ValidatorIndex, MemberStatus>,
    quotas_mib_s: BTreeMap<ValidatorIndex, u32>,
    retired_keys: Vec<(PublicKey, ValidatorIndex)>,
    pub(crate) names: ReservedNames,
    /// Absent in epoch 0.
    rules: Option<Rules>,
    /// Absent in epoch 0, and in the result of [`Genesis::preview_change`].
    history: Option<Arc<History>>,
}

#[derive(Debug)]
struct History {
    previous: Genesis,
    change: Arc<CertifiedChange>,
    committee: Arc<Committee>,
}

impl PartialEq for History {
    fn eq(&self, other: &Self) -> bool {
        self.change.boundary == other.change.boundary
    }
}

impl Eq for History {}

impl Epoch {
    /// [`Genesis::parse_toml`] reads and verifies the `[[change]]` tables separately.
    pub(crate) fn skip_tables<'de, D: Deserializer<'de>>(tables: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(tables).map(|_| Self::default())
    }

    pub(crate) fn get_chain_id(&self) -> Option<Digest> {
        self.chain_id
    }

    pub(crate) fn get_committee(&self) -> Option<&Arc<Committee>> {
        Some(&self.history.as_ref()?.committee)
    }
}

#[derive(Deserialize)]
struct ChangeTables {
    #[serde(default)]
    change: Vec<ChangeTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeTable {
    /// An encoded [`CertifiedChange`] in hexadecimal.
    proof: String,
}

impl Genesis {
    pub fn get_epoch(&self) -> u64 {
        self.epoch.number
    }

    /// Returns the rules of this epoch. Those of a block are `find_epoch(height).get_rules()`.
    pub fn get_rules(&self) -> Rules {
        self.epoch
            .rules
            .unwrap_or_else(|| Rules::from_genesis(self))
    }

    /// Fails if this release lacks the rules of this epoch. It can then use nothing but the changes, of
    /// which [`Self::apply_changes`] accepts no further one.
    pub fn check_protocol(&self) -> Result<(), ChangeError> {
        let (epoch, required) = (self.get_epoch(), self.get_rules().protocol_version);
        match required.is_supported(true) {
            true => Ok(()),
            false => Err(ChangeError::UnsupportedProtocol { epoch, required }),
        }
    }

    pub fn get_member_status(&self, member: ValidatorIndex) -> MemberStatus {
        let status = self.epoch.statuses.get(&member);
        status.copied().unwrap_or(MemberStatus::Active)
    }

    pub fn is_active_member(&self, member: ValidatorIndex) -> bool {
        self.get_member_status(member) == MemberStatus::Active
    }

    /// Iterates over the members whose validators form the committee.
    pub fn iter_active_members(&self) -> impl Iterator<Item = (ValidatorIndex, &Validator)> {
        ValidatorIndex::enumerate(&self.validators)
            .filter(|&(member, _)| self.is_active_member(member))
    }

    /// Returns the quota that a change has set for `member`.
    pub fn get_quota_mib_s(&self, member: ValidatorIndex) -> Option<u32> {
        self.epoch.quotas_mib_s.get(&member).copied()
    }

    /// Returns the member whose validator has, or has had, `key` as its voting or transport key.
    pub fn find_key_owner(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        let current_keys = ValidatorIndex::enumerate(&self.validators)
            .flat_map(|(member, entry)| [(entry.key, member), (entry.get_transport_key(), member)]);
        let mut keys = current_keys.chain(self.epoch.retired_keys.iter().copied());
        keys.find_map(|(used_key, member)| (used_key == *key).then_some(member))
    }

    /// Returns the network as it was in the previous epoch.
    pub fn get_previous_epoch(&self) -> Option<&Self> {
        Some(&self.epoch.history.as_ref()?.previous)
    }

    /// Returns the change that began this epoch.
    pub fn get_last_change(&self) -> Option<&Arc<CertifiedChange>> {
        Some(&self.epoch.history.as_ref()?.change)
    }

    /// Iterates from this epoch back to epoch 0.
    pub fn iter_epochs(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |genesis| genesis.get_previous_epoch())
    }

    /// Returns the network as it was in the block at `height`.
    pub fn find_epoch(&self, height: Height) -> &Self {
        let mut epochs = self.iter_epochs();
        let contains_height = |genesis: &&Self| {
            (genesis.get_last_change()).is_none_or(|change| change.boundary.height < height)
        };
        epochs.find(contains_height).expect("epoch 0 has no change")
    }

    /// Returns the changes that began the epochs after `epoch`, oldest first.
    pub fn list_changes(&self, epoch: u64) -> Vec<Arc<CertifiedChange>> {
        let changes = self.iter_epochs().filter_map(Self::get_last_change);
        let mut changes: Vec<_> = (changes.take_while(|certified| certified.change.epoch > epoch))
            .cloned()
            .collect();
        changes.reverse();
        changes
    }

    /// Checks what takes no work per action.
    fn check_envelope(&self, change: &Change) -> Result<(), ChangeError> {
        let (chain_id, number) = (self.compute_chain_id(), self.epoch.number + 1);
        let size_bytes = borsh::object_length(change).unwrap_or(usize::MAX);
        if change.chain_id != chain_id {
            return Err(ChangeError::WrongNetwork {
                actual: change.chain_id,
                expected: chain_id,
            });
        } else if change.epoch != number {
            return Err(ChangeError::WrongEpoch {
                actual: change.epoch,
                expected: number,
            });
        } else if change.actions.is_empty() {
            return Err(ChangeError::NoAction);
        } else if size_bytes > MAX_CHANGE_BYTES {
            return Err(ChangeError::TooLarge(size_bytes));
        }
        Ok(())
    }

    /// Returns the network that `change` would make of this one, without a history, a committee and
    /// what [`Self::apply_boundary`] adds. Every node decides alike, whichever addresses its genesis file has.
    pub fn preview_change(&self, change: &Change) -> Result<Self, ChangeError> {
        self.check_envelope(change)?;
        let mut next = self.clone();
        (next.epoch.number, next.epoch.chain_id) = (change.epoch, Some(change.chain_id));
        next.epoch.history = None;
        next.epoch.rules = Some(self.get_rules().apply_change(change)?);
        for action in &change.actions {
            next.apply_action(action, self.get_rules())?;
        }
        next.validate_fields()?;
        next.check_substituted_names(change)?;
        let validator_count = next.iter_active_members().count();
        let quorum = validator_count / 2 + 1;
        if let Some((_, actual)) = change.get_activation()
            && !(quorum..=validator_count).contains(&actual)
        {
            return Err(ChangeError::InvalidReadyCount {
                actual,
                quorum,
                validator_count,
            });
        }
        let unchanged_count = self.iter_unchanged_members(&next, change).count();
        if unchanged_count < quorum {
            return Err(ChangeError::NoQuorum {
                quorum,
                unchanged_count,
            });
        }
        Ok(next)
    }

    /// Completes the result of `previous.preview_change(change)`, once the boundary block is known.
    pub fn apply_boundary(&mut self, previous: &Self, change: &Change, boundary: &BlockHeader) {
        self.substitute_names(change, boundary.get_hash());
        let mut rules = self.get_rules();
        rules.apply_boundary(&previous.get_rules(), change, boundary);
        self.epoch.rules = Some(rules);
    }

    /// Iterates over the active members of `next` whose nodes need no new key or address for `change`.
    pub fn iter_unchanged_members<'a>(
        &'a self,
        next: &'a Self,
        change: &'a Change,
    ) -> impl Iterator<Item = (ValidatorIndex, &'a Validator)> {
        next.iter_active_members().filter(|&(index, validator)| {
            let alters_node = |action: &ChangeAction| {
                matches!(action, ChangeAction::SetValidatorKey { member, .. }
                    | ChangeAction::SetTransportKey { member, .. }
                    | ChangeAction::SetAddresses { member, .. } if *member == validator.name)
            };
            usize::from(index) < self.validators.len() && !change.actions.iter().any(alters_node)
        })
    }

    /// Iterates over this epoch and the earlier ones of which the f faulty validators that `later`
    /// tolerates can be a quorum, with the voting keys that they have in `later`.
    pub fn iter_exposed_epochs<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a Self> {
        let fault_limit = (later.iter_active_members().count() - 1) / 2;
        self.iter_epochs().filter(move |earlier| {
            let quorum = earlier.iter_active_members().count() / 2 + 1;
            (earlier.iter_retained_voters(later).count()).min(fault_limit) >= quorum
        })
    }

    /// Iterates over the validators of this epoch that vote with the same key in `later`.
    pub fn iter_retained_voters<'a>(
        &'a self,
        later: &'a Self,
    ) -> impl Iterator<Item = &'a Validator> {
        self.iter_active_members().filter_map(|(member, entry)| {
            let is_retained =
                later.is_active_member(member) && later.validators[member].key == entry.key;
            is_retained.then_some(entry)
        })
    }

    /// `rules` are those of the epoch that approves `action`.
    fn apply_action(&mut self, action: &ChangeAction, rules: Rules) -> Result<(), ChangeError> {
        match action.clone() {
            ChangeAction::AddMember {
                member,
                key,
                transport_key,
                admin_key,
                addresses: [control_address, bulk_address, api_address],
            } => {
                (transport_key.iter().chain([&key])).try_for_each(|key| self.check_unused(key))?;
                let validator = Validator {
                    name: member,
                    key,
                    transport_key,
                    encryption_key: None,
                    admin_key,
                    control_address,
                    bulk_address,
                    api_address,
                };
                validator.check_addresses()?;
                self.validators.push(validator);
            }
            ChangeAction::SetStatus { member, status } => {
                let member = self.find_changeable_member(member)?;
                self.epoch.statuses.insert(member, status);
            }
            ChangeAction::SetValidatorKey { member, key } => {
                let member = self.find_changeable_member(member)?;
                self.check_unused(&key)?;
                let retired_key = std::mem::replace(&mut self.validators[member].key, key);
                self.epoch.retired_keys.push((retired_key, member));
            }
            ChangeAction::SetTransportKey { member, key } => {
                let member = self.find_changeable_member(member)?;
                self.check_unused(&key)?;
                let retired_key = self.validators[member].transport_key.replace(key);
                (self.epoch.retired_keys).extend(retired_key.map(|key| (key, member)));
            }
            ChangeAction::SetAddresses { member, addresses } => {
                let member = self.find_changeable_member(member)?;
                let validator = &mut self.validators[member];
                [
                    validator.control_address,
                    validator.bulk_address,
                    validator.api_address,
                ] = addresses;
                validator.check_addresses()?;
            }
            ChangeAction::SetAccountKey { account, key } => {
                let members = (self.validators.iter_mut())
                    .map(|validator| (validator.name, &mut validator.admin_key));
                let issuers = (self.currencies.iter_mut())
                    .map(|currency| (currency.issuer, &mut currency.issuer_key));
                let entry = members.chain(issuers).find(|(name, _)| *name == account);
                *entry.ok_or(ChangeError::UnknownAccount(account))?.1 = key;
            }
            ChangeAction::SetParameter { name, value } => {
                *name.select_field(&mut self.parameters) = value;
            }
            ChangeAction::SetQuota { member, mib_s: 0 } => {
                return Err(ChangeError::ZeroQuota(member));
            }
            ChangeAction::SetQuota { member, mib_s } => {
                let member = self.find_changeable_member(member)?;
                self.epoch.quotas_mib_s.insert(member, mib_s);
            }
            ChangeAction::AddCurrency {
                code,
                decimals,
                issuer,
                issuer_key,
            } => self.currencies.push(Currency {
                code,
                decimals,
                issuer,
                issuer_key,
            }),
            ChangeAction::ProtectNames { .. } => self.epoch.names.is_protected = true,
            ChangeAction::Versioned(VersionedAction::SetEncryptionKey { member, key }) => {
                let member = match self.find_member(&member) {
                    // The customers of a removed member still pay each other.
                    Some(member) if rules.has_version_3() => member,
                    _ => self.find_changeable_member(member)?,
                };
                self.validators[member].encryption_key = Some(key);
            }
            // `Rules::apply_change` has applied it.
            ChangeAction::Versioned(_) => {}
        }
        Ok(())
    }

    fn find_changeable_member(&self, name: AccountId) -> Result<ValidatorIndex, ChangeError> {
        let member = (self.find_member(&name)).ok_or(ChangeError::UnknownMember(name))?;
        match self.get_member_status(member) {
            MemberStatus::Removed => Err(ChangeError::RemovedMember(name)),
            MemberStatus::Active | MemberStatus::Suspended => Ok(member),
        }
    }

    fn check_unused(&self, key: &PublicKey) -> Result<(), ChangeError> {
        (self.find_key_owner(key)).map_or(Ok(()), |_| Err(ChangeError::ReusedKey(*key)))
    }

    /// Verifies `changes`, oldest first, and advances through those that are new. After an error, the
    /// changes before the invalid one have been applied. The last epoch may fail [`Self::check_protocol`].
    pub fn apply_changes(&mut self, changes: &[Arc<CertifiedChange>]) -> Result<(), ChangeError> {
        let known_changes = self.list_changes(0);
        for certified in changes {
            let epoch = certified.change.epoch;
            let index = usize::try_from(epoch.wrapping_sub(1)).unwrap_or(usize::MAX);
            match known_changes.get(index) {
                None => *self = self.create_successor(certified)?,
                Some(known) if known == certified => {}
                // Another quorum may have signed it.
                Some(known) if known.boundary == certified.boundary => {
                    if known.change != certified.change
                        || known.certificate.statement != certified.certificate.statement
                    {
                        return Err(ChangeError::WrongBoundary(epoch));
                    }
                    let committee = self.find_epoch(certified.boundary.height).build_committee();
                    (certified.certificate.verify_quorum(&committee))
                        .map_err(|cause| ChangeError::Certificate { epoch, cause })?;
                }
                Some(_) => return Err(ChangeError::Conflict(epoch)),
            }
        }
        Ok(())
    }

    fn create_successor(&self, certified: &Arc<CertifiedChange>) -> Result<Self, ChangeError> {
        let CertifiedChange {
            change,
            boundary,
            certificate,
        } = &**certified;
        self.check_protocol()?;
        let (epoch, results) = (change.epoch, &certificate.statement);
        let committee = (self.epoch.get_committee().cloned())
            .unwrap_or_else(|| Arc::new(self.build_committee()));
        if boundary.get_boundary_change() != Some(change.compute_digest())
            || boundary.height <= committee.get_first_height()
            || self.build_committee().has_abandoned_boundary(boundary)
            || boundary.height == Height::MAX
            || boundary.lanes.len() != committee.get_size()
            || (results.height, results.block_hash) != (boundary.height, boundary.get_hash())
        {
            return Err(ChangeError::WrongBoundary(epoch));
        }
        self.check_envelope(change)?;
        (certificate.verify_finality(&committee))
            .map_err(|cause| ChangeError::Certificate { epoch, cause })?;
        // This checks every key, so a single peer must not be able to cause it.
        let mut next = self.preview_change(change)?;
        next.apply_boundary(self, change, boundary);
        let keys = ValidatorIndex::enumerate(&next.validators)
            .map(|(member, validator)| next.is_active_member(member).then_some(validator.key));
        let unchanged_members = self
            .iter_unchanged_members(&next, change)
            .map(|(member, _)| member);
        let mut committee = committee.create_successor(certified.clone(), keys.collect());
        committee.unchanged_members = unchanged_members.collect();
        next.epoch.history = Some(Arc::new(History {
            previous: self.clone(),
            change: certified.clone(),
            committee: Arc::new(committee),
        }));
        Ok(next)
    }

    /// Applies the `[[change]]` tables of a genesis file.
    pub(crate) fn apply_change_tables(&mut self, text: &str) -> Result<(), GenesisError> {
        let tables: ChangeTables = crate::parse_toml(text).map_err(GenesisError::Syntax)?;
        let decode_table = |table: &ChangeTable| {
            decode(&hex::decode(&table.proof).map_err(DecodeError::new::<CertifiedChange>)?)
        };
        let changes = tables.change.iter().map(decode_table);
        let changes: Vec<_> = (changes.collect::<Result<_, _>>()).map_err(ChangeError::from)?;
        self.apply_changes(&changes)?;
        Ok(self.check_protocol()?)
    }

    pub(crate) fn format_change_tables(&self) -> String {
        let format_table = |certified: &Arc<CertifiedChange>| {
            let (epoch, proof) = (certified.change.epoch, hex::encode(encode(certified)));
            format!("\n# Begins epoch {epoch}.\n[[change]]\nproof = \"{proof}\"\n")
        };
        self.list_changes(0).iter().map(format_table).collect()
    }
}

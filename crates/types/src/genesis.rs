//! The genesis file: the only thing that a validator or a client trusts.

use std::{
    collections::BTreeSet,
    io,
    net::{Ipv4Addr, Ipv6Addr},
    num::NonZeroU16,
};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ChangeError, Committee, CurrencyCode, Digest, Directory, DirectoryError,
    EncryptionKey, Epoch, IdRetention, MAX_VALIDATORS, MemberProfile, PublicKey, Recoveries, Role,
    ValidatorIndex, encode,
};

/// Version 1 has `commit_rule`, and no directory of members. Version 2 has the fields of version 3; see
/// [`Genesis::has_only_checked_ids`]. Version 4 adds transport keys. Version 5 adds encryption keys, and
/// starts in [`crate::ProtocolVersion::PAYMENT_IDS`]. Version 6 starts in [`crate::ProtocolVersion::VERSION_3`],
/// and version 7 in [`crate::ProtocolVersion::VERSION_4`].
pub const GENESIS_VERSION: u32 = 7;

const MAX_DECIMALS: u8 = 9;
const MAX_DURATION_MS: u64 = 3_600_000;
const MAX_WINDOW_ROUNDS: u64 = 1_024;

#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("malformed genesis file: {0}")]
    Syntax(crate::TomlError),
    #[error("genesis version {0} is not supported, expected 1 to {GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("genesis {name} is {value}, expected {minimum} to {maximum}")]
    OutOfRange {
        name: &'static str,
        value: u64,
        minimum: u64,
        maximum: u64,
    },
    #[error("genesis lists {kind} {value} twice")]
    Duplicate { kind: &'static str, value: String },
    #[error("genesis key {0} has small order, so anyone can sign for it")]
    SmallOrderKey(PublicKey),
    #[error("genesis key {0} is not a point of the Ed25519 curve, so nobody can sign for it")]
    InvalidKey(PublicKey),
    #[error(
        "genesis address {address:?} of {validator} is invalid: expected HOST:PORT with a port from 1 to 65535"
    )]
    InvalidAddress {
        validator: AccountId,
        address: String,
    },
    #[error(
        "a genesis file of version 1 has no [[member]] tables; its network adopts a directory with `vatrena member approve`"
    )]
    DirectoryInVersion1,
    #[error("genesis version is {0}; version 1 requires commit_rule, and no later version has it")]
    CommitRule(u32),
    #[error("genesis version is {0}; transport_key requires version 4")]
    TransportKey(u32),
    #[error("genesis version is {0}; encryption_key requires version 5")]
    EncryptionKey(u32),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("the genesis file has an unusable [[change]]: {0}")]
    Change(#[from] ChangeError),
    #[error("the [[recovery]] tables of the genesis file are not in ascending order")]
    RecoveryOrder,
}

/// A parameter of genesis version 1 that is part of the chain id and has no other effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(rename_all = "snake_case")]
pub enum LegacyCommitRule {
    Adaptive,
    Wide,
    Narrow,
    AlterBft,
}

/// Writes the rule without the tag of an option, as version 1 did.
fn encode_legacy_rule(
    rule: &Option<LegacyCommitRule>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    rule.map_or(Ok(()), |rule| BorshSerialize::serialize(&rule, writer))
}

/// Protocol parameters. The file states all of them, so no release can change a network's values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Δ: the bound on the delay of a control message, from decision to handling.
    pub delta_ms: u64,
    /// The minimum time between two polls of the leader.
    pub block_interval_ms: u64,
    /// W: how many rounds a proposal may be ahead of the lock.
    pub window_rounds: u64,
    /// How long a starting validator waits for peers that do not answer.
    pub startup_timeout_ms: u64,
    /// How long after its poll an availability certificate is valid.
    pub availability_ttl_ms: u64,
    /// The bound on the difference between two wall clocks. Agreement does not depend on it.
    pub max_clock_skew_ms: u64,
    /// The value of epoch 0. [`crate::Rules::id_window_days`] has the one in force.
    #[serde(default, skip_serializing_if = "IdRetention::is_unlimited")]
    #[borsh(skip)]
    pub id_retention_days: IdRetention,
    /// The value of epoch 0. [`crate::Rules::get_instant_timeout_ms`] returns the one in force.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub instant_timeout_ms: Option<u64>,
    /// Present exactly in a file of version 1.
    #[serde(rename = "commit_rule")]
    #[borsh(serialize_with = "encode_legacy_rule")]
    pub legacy_commit_rule: Option<LegacyCommitRule>,
}

impl Parameters {
    /// The recommended `block_interval_ms` of a small committee.
    pub const MIN_RECOMMENDED_INTERVAL_MS: u64 = 25;

    /// Returns the recommended parameters. The block interval grows with the committee, so that a
    /// validator gets at most 1,250 votes of each kind a second; see `journal/ordering-latency.md`.
    pub fn recommend_values(delta_ms: u64, validator_count: usize) -> Self {
        let block_interval_ms =
            (validator_count as u64 * 4 / 5).max(Self::MIN_RECOMMENDED_INTERVAL_MS);
        Self {
            delta_ms,
            block_interval_ms,
            window_rounds: delta_ms
                .saturating_mul(8)
                .div_ceil(block_interval_ms)
                .clamp(32, MAX_WINDOW_ROUNDS),
            startup_timeout_ms: delta_ms.saturating_mul(20).max(5_000),
            availability_ttl_ms: delta_ms.saturating_mul(60).max(10_000),
            max_clock_skew_ms: 1_000,
            id_retention_days: IdRetention::default(),
            instant_timeout_ms: None,
            legacy_commit_rule: None,
        }
    }

    pub fn get_min_startup_timeout_ms(&self) -> u64 {
        2 * self.delta_ms
    }

    /// With less, every complaint against a censoring leader is too old on arrival.
    pub fn get_min_availability_ttl_ms(&self) -> u64 {
        (self
            .block_interval_ms
            .saturating_add(self.max_clock_skew_ms))
        .saturating_mul(2)
        .saturating_add(32 * self.delta_ms)
    }
}

/// A member bank and its validator. Addresses are `host:port`; they may change without changing
/// the chain id, because every connection is authenticated by [`Self::get_transport_key`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// Also the name of the member's administrative account.
    pub name: AccountId,
    /// The voting key: signs batches, votes and results.
    pub key: PublicKey,
    /// Authenticates connections. Without it, `key` does.
    #[borsh(skip)]
    pub transport_key: Option<PublicKey>,
    /// Without it, no payment from or to the member can have a payload.
    #[borsh(skip)]
    pub encryption_key: Option<EncryptionKey>,
    /// The initial key of the member's administrative account.
    pub admin_key: PublicKey,
    #[borsh(skip)]
    pub control_address: String,
    #[borsh(skip)]
    pub bulk_address: String,
    #[borsh(skip)]
    pub api_address: String,
}

impl Validator {
    /// Returns the key that the validator proves in TLS handshakes, to peers and to clients.
    pub fn get_transport_key(&self) -> PublicKey {
        self.transport_key.unwrap_or(self.key)
    }

    /// Returns the control, bulk and API addresses.
    pub fn get_addresses(&self) -> [&str; 3] {
        [&self.control_address, &self.bulk_address, &self.api_address]
    }

    pub(crate) fn check_addresses(&self) -> Result<(), GenesisError> {
        let mut addresses = self.get_addresses().into_iter();
        match addresses.find(|address| !is_valid_address(address)) {
            Some(address) => Err(GenesisError::InvalidAddress {
                validator: self.name,
                address: address.to_owned(),
            }),
            None => Ok(()),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    pub code: CurrencyCode,
    /// One unit is 10^`decimals` minor units.
    pub decimals: u8,
    /// The name of the issuer's account.
    pub issuer: AccountId,
    /// The initial key of the issuer's account.
    pub issuer_key: PublicKey,
}

/// A network as its genesis file describes it, and as the certified changes since have left it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u32,
    pub name: String,
    /// The SHA-256 of `accounts.csv`, if the ledger opens with customer accounts.
    pub accounts_sha256: Option<Digest>,
    pub parameters: Parameters,
    #[serde(rename = "currency")]
    pub currencies: Vec<Currency>,
    #[serde(rename = "validator")]
    pub validators: Vec<Validator>,
    /// The profiles of the initial directory. The members may replace it later.
    #[serde(rename = "member", default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(skip)]
    pub members: Vec<MemberProfile>,
    /// Use [`Self::with_recoveries`] to replace them, since they decide which changes are valid.
    #[serde(rename = "recovery", default, skip_serializing_if = "<[_]>::is_empty")]
    #[borsh(skip)]
    pub recoveries: Recoveries,
    #[serde(
        rename = "change",
        default,
        skip_serializing,
        deserialize_with = "Epoch::skip_tables"
    )]
    #[borsh(skip)]
    pub epoch: Epoch,
}

impl Genesis {
    /// Parses a genesis file and validates what its chain id covers; see also [`Self::check_addresses`].
    pub fn parse_toml(text: &str) -> Result<Self, GenesisError> {
        let mut genesis: Self = crate::parse_toml(text).map_err(GenesisError::Syntax)?;
        genesis.validate_fields()?;
        genesis.apply_change_tables(text)?;
        Ok(genesis)
    }

    /// Returns the first genesis file, followed by the recoveries and the certified changes.
    pub fn format_toml(&self) -> String {
        let text = toml::to_string(self.find_epoch(crate::Height(0)));
        text.expect("validated fields are representable in TOML") + &self.format_change_tables()
    }

    pub fn validate_fields(&self) -> Result<(), GenesisError> {
        if !(1..=GENESIS_VERSION).contains(&self.version) {
            return Err(GenesisError::UnsupportedVersion(self.version));
        }
        let is_ordered = self.recoveries.is_sorted_by(|earlier, later| {
            earlier.number < later.number && earlier.agreed_height <= later.agreed_height
        });
        if !is_ordered {
            return Err(GenesisError::RecoveryOrder);
        }
        let parameters = &self.parameters;
        if parameters.legacy_commit_rule.is_some() != (self.version == 1) {
            return Err(GenesisError::CommitRule(self.version));
        }
        check_range(
            "validator count",
            self.validators.len() as u64,
            1,
            MAX_VALIDATORS as u64,
        )?;
        check_range(
            "window_rounds",
            parameters.window_rounds,
            2,
            MAX_WINDOW_ROUNDS,
        )?;
        if let Some(day_count) = parameters.id_retention_days.0 {
            check_range(
                "id_retention_days",
                day_count.into(),
                1,
                IdRetention::MAX_DAYS.into(),
            )?;
        }
        if let Some(timeout_ms) = parameters.instant_timeout_ms {
            crate::instant::check_timeout(timeout_ms)?;
        }
        check_range("delta_ms", parameters.delta_ms, 1, MAX_DURATION_MS)?;
        for (name, value, minimum) in [
            ("block_interval_ms", parameters.block_interval_ms, 1),
            ("max_clock_skew_ms", parameters.max_clock_skew_ms, 1),
            (
                "startup_timeout_ms",
                parameters.startup_timeout_ms,
                parameters.get_min_startup_timeout_ms(),
            ),
            (
                "availability_ttl_ms",
                parameters.availability_ttl_ms,
                parameters.get_min_availability_ttl_ms(),
            ),
        ] {
            check_range(name, value, minimum, MAX_DURATION_MS)?;
        }
        for currency in &self.currencies {
            check_range(
                "currency decimals",
                currency.decimals.into(),
                0,
                MAX_DECIMALS.into(),
            )?;
        }

        let (validators, currencies) = (self.validators.iter(), self.currencies.iter());
        check_distinct("currency", currencies.clone().map(|currency| currency.code))?;
        let transport_keys = (validators.clone()).filter_map(|validator| validator.transport_key);
        // The chain id of an older file would not cover them, but a change does.
        if self.version < 4 && self.get_epoch() == 0 && transport_keys.clone().next().is_some() {
            return Err(GenesisError::TransportKey(self.version));
        }
        let encryption_keys = validators
            .clone()
            .filter_map(|validator| validator.encryption_key);
        if self.version < 5 && self.get_epoch() == 0 && encryption_keys.clone().next().is_some() {
            return Err(GenesisError::EncryptionKey(self.version));
        }
        check_distinct("encryption key", encryption_keys)?;
        let voting_keys = validators.clone().map(|validator| validator.key);
        check_distinct("validator key", voting_keys.chain(transport_keys.clone()))?;
        let issuers = currencies.clone().map(|currency| currency.issuer);
        check_distinct(
            "account",
            validators
                .clone()
                .map(|validator| validator.name)
                .chain(issuers),
        )?;
        let keys = validators.flat_map(|validator| [validator.key, validator.admin_key]);
        let issuer_keys = currencies.map(|currency| currency.issuer_key);
        for key in keys.chain(transport_keys).chain(issuer_keys) {
            if key.has_small_order() {
                return Err(GenesisError::SmallOrderKey(key));
            } else if !key.is_on_curve() {
                return Err(GenesisError::InvalidKey(key));
            }
        }
        match self.get_directory() {
            Some(directory) => Ok(directory.validate_profiles(&self.list_member_names())?),
            None if self.members.is_empty() => Ok(()),
            None => Err(GenesisError::DirectoryInVersion1),
        }
    }

    /// Checks that every address is a DNS name or an IP address, with a port.
    pub fn check_addresses(&self) -> Result<(), GenesisError> {
        (self.validators.iter()).try_for_each(Validator::check_addresses)
    }

    /// Returns the initial directory, which a network of version 1 does not have.
    pub fn get_directory(&self) -> Option<Directory> {
        (self.version > 1).then(|| Directory {
            members: self.members.clone(),
        })
    }

    /// Returns whether no release that took ids and IBANs unchecked, or derived an id from an
    /// `EndToEndId`, can have used this network. Those releases refuse its genesis file.
    pub fn has_only_checked_ids(&self) -> bool {
        self.version > 2
    }

    /// The first block whose timestamp enters a new window of this length is a checkpoint. A client
    /// that has seen a block waits for the next one to read a balance; see `journal/reads.md`. The
    /// stored certificates of a network before version 4 are for the longer window.
    pub fn get_checkpoint_window_ms(&self) -> u64 {
        if self.version < 4 { 500 } else { 150 }
    }

    /// Returns the validators' names in committee order.
    pub fn list_member_names(&self) -> Vec<AccountId> {
        self.validators
            .iter()
            .map(|validator| validator.name)
            .collect()
    }

    pub fn find_member(&self, name: &AccountId) -> Option<ValidatorIndex> {
        let index = self
            .validators
            .iter()
            .position(|validator| validator.name == *name);
        index.map(ValidatorIndex::from_usize)
    }

    /// Hashes everything but the addresses and the changes. Members compare this value before they launch.
    pub fn compute_chain_id(&self) -> Digest {
        if let Some(chain_id) = self.epoch.get_chain_id() {
            return chain_id;
        }
        let mut bytes = encode(self);
        bytes.extend(self.get_directory().iter().flat_map(encode));
        if self.version >= 4 {
            let validators = self.validators.iter();
            bytes.extend(validators.flat_map(|validator| encode(&validator.transport_key)));
        }
        bytes.extend(self.parameters.id_retention_days.0.iter().flat_map(encode));
        bytes.extend(self.parameters.instant_timeout_ms.iter().flat_map(encode));
        let encryption_keys = Vec::from_iter(
            self.validators
                .iter()
                .map(|validator| validator.encryption_key),
        );
        if encryption_keys.iter().any(Option::is_some) {
            bytes.extend(encode(&encryption_keys));
        }
        Digest::hash_bytes("vatrena/1/genesis", &bytes)
    }

    pub fn build_committee(&self) -> Committee {
        let mut committee = self.build_signers();
        committee.recovery = self.epoch.recovery.clone();
        committee.recoveries = self.recoveries.clone();
        committee
    }

    /// Makes `point` the last recovery of the network, for this epoch and the later ones.
    pub fn set_recovery(&mut self, point: crate::RecoveryPoint) {
        self.epoch.recovery = Some(point.into());
    }

    fn build_signers(&self) -> Committee {
        if let Some(committee) = self.epoch.get_committee() {
            return Committee::clone(committee);
        }
        Committee::new(
            self.compute_chain_id(),
            self.validators
                .iter()
                .map(|validator| validator.key)
                .collect(),
        )
        .with_protocol_version(self.get_rules().protocol_version)
    }

    pub fn count_volume_holders(&self) -> usize {
        MAX_VALIDATORS + self.currencies.len()
    }

    /// Returns the index under which the transactions of a payer with `role` are counted: that of its
    /// member or, after all possible members, that of the currency that it issues. No change alters it.
    pub fn get_volume_holder(&self, role: Role) -> usize {
        match role {
            Role::Customer { member, .. } | Role::Member { member } => member.into(),
            Role::Issuer { currency } => {
                let index = self
                    .currencies
                    .iter()
                    .position(|entry| entry.code == currency);
                MAX_VALIDATORS + index.expect("the genesis file lists every issuer")
            }
        }
    }

    pub fn find_currency(&self, code: CurrencyCode) -> Option<&Currency> {
        self.currencies
            .iter()
            .find(|currency| currency.code == code)
    }
}

/// Returns whether `host` is a DNS name, an IPv4 address, or an IPv6 address in brackets.
pub fn is_valid_host(host: &str) -> bool {
    let is_label = |label: &str| {
        let is_label_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        (1..=63).contains(&label.len()) && label.bytes().all(is_label_byte)
    };
    if let Some(address) = host
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'))
    {
        address.parse::<Ipv6Addr>().is_ok()
    } else if host
        .bytes()
        .all(|byte| byte.is_ascii_digit() || byte == b'.')
    {
        host.parse::<Ipv4Addr>().is_ok()
    } else {
        host.len() <= 254
            && host
                .strip_suffix('.')
                .unwrap_or(host)
                .split('.')
                .all(is_label)
    }
}

fn is_valid_address(address: &str) -> bool {
    (address.rsplit_once(':'))
        .is_some_and(|(host, port)| is_valid_host(host) && port.parse::<NonZeroU16>().is_ok())
}

pub(crate) fn check_range(
    name: &'static str,
    value: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), GenesisError> {
    (minimum..=maximum)
        .contains(&value)
        .then_some(())
        .ok_or(GenesisError::OutOfRange {
            name,
            value,
            minimum,
            maximum,
        })
}

fn check_distinct<T: Ord + Copy + ToString>(
    kind: &'static str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), GenesisError> {
    let mut seen = BTreeSet::new();
    match values.find(|&value| !seen.insert(value)) {
        Some(value) => Err(GenesisError::Duplicate {
            kind,
            value: value.to_string(),
        }),
        None => Ok(()),
    }
}

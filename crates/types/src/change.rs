//! Changes of a network's members, keys, parameters and currencies; see `docs/epochs.md`.

use std::{fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BlockHeader, ChangeError, CurrencyCode, Day, Digest, EncryptionKey, Genesis,
    Operation, Parameters, ProtocolVersion, PublicKey, ResultCertificate, ValidatorIndex, decode,
    encode,
};

/// An encoded change fits the transaction that approves it.
pub const MAX_CHANGE_BYTES: usize = 65_000;

/// What a member may do.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum MemberStatus {
    Active,
    /// Its node follows the log. It does not vote, sign transactions or issue credentials.
    Suspended,
    /// Like [`Self::Suspended`], but permanent, and its node is refused.
    Removed,
}

/// The fields of [`Parameters`] that a change can set.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ParameterName {
    DeltaMs,
    BlockIntervalMs,
    WindowRounds,
    StartupTimeoutMs,
    AvailabilityTtlMs,
    MaxClockSkewMs,
}

impl ParameterName {
    pub fn select_field(self, parameters: &mut Parameters) -> &mut u64 {
        match self {
            Self::DeltaMs => &mut parameters.delta_ms,
            Self::BlockIntervalMs => &mut parameters.block_interval_ms,
            Self::WindowRounds => &mut parameters.window_rounds,
            Self::StartupTimeoutMs => &mut parameters.startup_timeout_ms,
            Self::AvailabilityTtlMs => &mut parameters.availability_ttl_ms,
            Self::MaxClockSkewMs => &mut parameters.max_clock_skew_ms,
        }
    }
}

impl fmt::Display for ParameterName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl fmt::Display for MemberStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// One step of a [`Change`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ChangeAction {
    /// The member is active, and has the next index.
    AddMember {
        member: AccountId,
        key: PublicKey,
        transport_key: Option<PublicKey>,
        admin_key: PublicKey,
        /// Control, bulk and API.
        addresses: [String; 3],
    },
    SetStatus {
        member: AccountId,
        status: MemberStatus,
    },
    /// Replaces the voting key.
    SetValidatorKey {
        member: AccountId,
        key: PublicKey,
    },
    SetTransportKey {
        member: AccountId,
        key: PublicKey,
    },
    SetAddresses {
        member: AccountId,
        /// Control, bulk and API.
        addresses: [String; 3],
    },
    /// Replaces the key of a member's or an issuer's account.
    SetAccountKey {
        account: AccountId,
        key: PublicKey,
    },
    SetParameter {
        name: ParameterName,
        value: u64,
    },
    /// Overrides every node's `member_quota_mib_s` for one member.
    SetQuota {
        member: AccountId,
        mib_s: u32,
    },
    AddCurrency {
        code: CurrencyCode,
        decimals: u8,
        issuer: AccountId,
        issuer_key: PublicKey,
    },
    /// From the next epoch on, the ledger credits no account that has the name of another member's
    /// settlement account.
    ProtectNames {
        /// Names of new members, of new issuers and of settlement accounts. Each gets a substitute that
        /// no account has; see [`crate::Genesis::resolve_name`].
        substituted_names: Vec<AccountId>,
    },
    /// The last tag: every later action is a [`VersionedAction`].
    Versioned(
        #[borsh(
            serialize_with = "VersionedAction::write_envelope",
            deserialize_with = "VersionedAction::read_envelope"
        )]
        VersionedAction,
    ),
}

/// An action that is encoded with its length, so that a release can decode and hash the changes of all
/// later ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "name", rename_all = "snake_case", deny_unknown_fields)]
pub enum VersionedAction {
    /// Activates a later version than the present one. `min_ready_count` validators of the next
    /// committee, and at least its quorum, must have declared their readiness for it.
    SetProtocolVersion {
        version: ProtocolVersion,
        min_ready_count: u16,
    },
    /// Follows the activation that ends [`ProtocolVersion::INITIAL`]. The members state that no earlier
    /// payment has a business date after `date`, so the first horizon need not exclude those dates.
    SetLastLegacyDate { date: Day },
    /// `None` is unlimited.
    SetIdWindow { days: Option<u16> },
    /// Open reservations keep their deadlines.
    SetInstantTimeout { timeout_ms: u64 },
    /// Later payloads from and to `member` are encrypted to `key`.
    SetEncryptionKey {
        member: AccountId,
        key: EncryptionKey,
    },
    /// Any other bytes. A change with this action is invalid in every version of this release.
    #[serde(skip_deserializing)]
    Unknown {
        #[borsh(skip)]
        bytes: Vec<u8>,
    },
}

impl VersionedAction {
    fn write_envelope(&self, writer: &mut impl io::Write) -> io::Result<()> {
        match self {
            Self::Unknown { bytes } => BorshSerialize::serialize(bytes, writer),
            known => BorshSerialize::serialize(&encode(known), writer),
        }
    }

    fn read_envelope(reader: &mut impl io::Read) -> io::Result<Self> {
        let bytes = Vec::deserialize_reader(reader)?;
        Ok(match decode(&bytes) {
            Ok(Self::Unknown { .. }) | Err(_) => Self::Unknown { bytes },
            Ok(known) => known,
        })
    }
}

impl From<VersionedAction> for ChangeAction {
    fn from(action: VersionedAction) -> Self {
        Self::Versioned(action)
    }
}

/// What a majority of the members approves. Its actions apply in order, and take effect together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub chain_id: Digest,
    /// The epoch that the change begins. The genesis file describes epoch 0.
    pub epoch: u64,
    /// Unix time. No approval counts in a block with a later timestamp.
    pub expires_at_ms: u64,
    #[serde(rename = "action")]
    pub actions: Vec<ChangeAction>,
}

impl Change {
    /// Returns the value that a member's approval and the boundary block record.
    pub fn compute_digest(&self) -> Digest {
        Self::hash_encoding(&encode(self))
    }

    /// Returns the digest of the change that `encoding` is, if it is one.
    pub fn hash_encoding(encoding: &[u8]) -> Digest {
        Digest::hash_bytes("vatrena/4/change", encoding)
    }

    /// Returns the `epoch` and the `expires_at_ms` at the start of `encoding`, without decoding its actions.
    pub fn decode_validity(mut encoding: &[u8]) -> Option<(u64, u64)> {
        let (_, epoch, expires_at_ms): (Digest, _, _) =
            BorshDeserialize::deserialize(&mut encoding).ok()?;
        Some((epoch, expires_at_ms))
    }

    /// Returns the only operation that can approve this change.
    ///
    /// A stored log may have an approval with any remittance, which its version has rejected, but no
    /// operation that its version cannot decode. So each tag that was added to
    /// [`ChangeAction`] came with an operation. A new [`VersionedAction`] needs none, since any bytes decode.
    pub fn select_operation(&self) -> Operation {
        if self.iter_versioned_actions().next().is_some() {
            Operation::ApproveVersionedChange
        } else if self.protects_names() {
            Operation::ApproveExtendedChange
        } else {
            Operation::ApproveChange
        }
    }

    /// Fails if the change, which leads to `next`, activates a version that too few validators of `next`
    /// have declared. The declaration of a key that the change replaces does not count.
    pub fn check_readiness(
        &self,
        next: &Genesis,
        get_declared_version: impl Fn(ValidatorIndex) -> ProtocolVersion,
    ) -> Result<(), ChangeError> {
        let Some((version, min_ready_count)) = self.get_activation() else {
            return Ok(());
        };
        let replaces_key = |name| {
            self.actions.iter().any(|action| matches!(action, ChangeAction::SetValidatorKey { member, .. } if *member == name))
        };
        let (ready, unready): (Vec<_>, Vec<_>) =
            next.iter_active_members().partition(|&(member, entry)| {
                get_declared_version(member) == version && !replaces_key(entry.name)
            });
        if ready.len() >= min_ready_count {
            return Ok(());
        }
        let names = Vec::from_iter(unready.iter().map(|(_, entry)| entry.name.as_str()));
        Err(ChangeError::NotReady {
            version,
            ready_count: ready.len(),
            min_ready_count,
            unready_names: names.join(", "),
        })
    }

    pub fn iter_versioned_actions(&self) -> impl Iterator<Item = &VersionedAction> {
        self.actions.iter().filter_map(|action| match action {
            ChangeAction::Versioned(action) => Some(action),
            _ => None,
        })
    }

    /// Returns the protocol version that the change activates, and its `min_ready_count`.
    pub fn get_activation(&self) -> Option<(ProtocolVersion, usize)> {
        self.iter_versioned_actions()
            .find_map(|action| match *action {
                VersionedAction::SetProtocolVersion {
                    version,
                    min_ready_count,
                } => Some((version, min_ready_count.into())),
                _ => None,
            })
    }

    pub fn get_last_legacy_date(&self) -> Option<Day> {
        let dates = self
            .iter_versioned_actions()
            .filter_map(|action| match *action {
                VersionedAction::SetLastLegacyDate { date } => Some(date),
                _ => None,
            });
        dates.max()
    }

    pub fn protects_names(&self) -> bool {
        (self.actions.iter()).any(|action| matches!(action, ChangeAction::ProtectNames { .. }))
    }

    /// Iterates over the names that get a substitute.
    pub fn iter_substituted_names(&self) -> impl Iterator<Item = AccountId> {
        let lists = self.actions.iter().filter_map(|action| match action {
            ChangeAction::ProtectNames { substituted_names } => Some(substituted_names),
            _ => None,
        });
        lists.flatten().copied()
    }

    pub fn substitutes_name(&self, name: AccountId) -> bool {
        self.iter_substituted_names().any(|listed| listed == name)
    }

    /// Iterates over the proposed names of the accounts that the change creates.
    pub fn iter_new_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.actions.iter().filter_map(|action| match *action {
            ChangeAction::AddMember { member, .. } => Some(member),
            ChangeAction::AddCurrency { issuer, .. } => Some(issuer),
            _ => None,
        })
    }
}

/// Proves that a change took effect. Decoding does not verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedChange {
    pub change: Change,
    /// The last block of the previous epoch. It has the change's digest.
    pub boundary: BlockHeader,
    /// The previous committee's certificate on the results of `boundary`.
    pub certificate: Arc<ResultCertificate>,
}

//! Protocol versions, and the ledger rules that an epoch selects; see `docs/upgrades.md`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockHeader, Change, ChangeError, Day, Genesis, Height, Operation, Transaction, Uetr,
    VersionedAction,
};

/// Under version 1, a payment could have tomorrow's business date, and need not record all its ids.
const MAX_ACTIVATION_DELAY_DAYS: u16 = 2;
const MAX_ID_WINDOW_DAYS: u16 = 3_660;

/// Selects the rules for the validity of batches, for execution and for consensus.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(transparent)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// The rules of the releases 0.1.0 to 0.5.0.
    pub const INITIAL: Self = Self(1);
    /// One transaction claims all ids of a payment.
    pub const PAYMENT_IDS: Self = Self(2);
    /// The rules of release 0.7.0, which `docs/upgrades.md` lists. It can directly follow version 1.
    pub const VERSION_3: Self = Self(3);
    /// The rules of release 0.8.0, which `docs/upgrades.md` lists. It can directly follow any earlier version.
    pub const VERSION_4: Self = Self(4);
    /// The highest version that this release implements.
    pub const LATEST: Self = Self::VERSION_4;
    /// Stands for a future version in a rehearsal of an upgrade. It has the rules of the version before it,
    /// except that it rejects a payment of [`Self::TEST_AMOUNT`] minor units. No version follows it.
    pub const TEST: Self = Self(u16::MAX);
    pub const TEST_AMOUNT: u64 = 65_535;

    /// Returns whether a node of this release can run this version.
    pub fn is_supported(self, allows_test: bool) -> bool {
        self <= Self::LATEST || (self == Self::TEST && allows_test)
    }

    /// Returns the version that a node of this release is ready for while this one is in force: the latest
    /// one, and after that the test version if it is allowed.
    #[must_use]
    pub fn select_ready_version(self, allows_test: bool) -> Self {
        if self < Self::LATEST {
            Self::LATEST
        } else if allows_test {
            Self::TEST
        } else {
            self
        }
    }

    /// Returns the version whose rules apply after `activated` has replaced this one.
    #[must_use]
    pub(crate) fn select_base_version(self, activated: Self) -> Self {
        match activated {
            Self::TEST => self.max(Self::PAYMENT_IDS),
            _ => activated,
        }
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The rules of one epoch. They follow from the genesis file and the certified changes alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Rules {
    pub protocol_version: ProtocolVersion,
    /// Under [`ProtocolVersion::TEST`], the version whose rules apply.
    pub test_base_version: Option<ProtocolVersion>,
    /// From [`ProtocolVersion::PAYMENT_IDS`] on, the id window W. Before it, the genesis file's
    /// `id_retention_days`. `None` is unlimited.
    pub id_window_days: Option<u16>,
    /// The horizon at the start of the epoch.
    pub min_id_horizon: Day,
    /// The last renewal of all claims, which changes make from [`ProtocolVersion::VERSION_3`] on.
    pub claim_renewal: Option<ClaimRenewal>,
    /// The first block after [`ProtocolVersion::INITIAL`], if a change has ended that version.
    pub activation_height: Option<Height>,
    /// `None` is [`crate::DEFAULT_INSTANT_TIMEOUT_MS`].
    pub instant_timeout_ms: Option<u64>,
}

/// Every claim with a date from `first_date` on counts as dated `renewal_date` at least.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClaimRenewal {
    pub first_date: Day,
    pub renewal_date: Day,
}

impl Rules {
    /// Returns the rules of epoch 0.
    pub(crate) fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            protocol_version: match genesis.version {
                ..=4 => ProtocolVersion::INITIAL,
                5 => ProtocolVersion::PAYMENT_IDS,
                6 => ProtocolVersion::VERSION_3,
                7.. => ProtocolVersion::VERSION_4,
            },
            id_window_days: genesis.parameters.id_retention_days.0,
            instant_timeout_ms: genesis.parameters.instant_timeout_ms,
            ..Self::default()
        }
    }

    /// Returns the version whose rules apply, which is never [`ProtocolVersion::TEST`]. Each rule from
    /// [`ProtocolVersion::VERSION_4`] on has a named predicate that compares this, and other code calls only that.
    #[inline]
    pub fn get_base_version(&self) -> ProtocolVersion {
        self.test_base_version.unwrap_or(self.protocol_version)
    }

    /// Returns whether the rule of [`ProtocolVersion::PAYMENT_IDS`] is in force.
    #[inline]
    pub fn has_payment_ids(&self) -> bool {
        self.protocol_version >= ProtocolVersion::PAYMENT_IDS
    }

    /// Returns whether the rules of [`ProtocolVersion::VERSION_3`] are in force.
    #[inline]
    pub fn has_version_3(&self) -> bool {
        self.get_base_version() >= ProtocolVersion::VERSION_3
    }

    /// Returns these rules with those of [`ProtocolVersion::VERSION_3`], unless the version is 1. Admission
    /// uses them to keep out what version 2 would execute wrongly.
    #[must_use]
    pub fn anticipate_version_3(mut self) -> Self {
        if self.has_payment_ids() && !self.has_version_3() {
            (self.protocol_version, self.test_base_version) = (ProtocolVersion::VERSION_3, None);
        }
        self
    }

    /// Returns whether a transaction may have claimed `uuid` as text. One of version 4 was claimed so only under
    /// protocol version 1.
    pub fn may_have_text_claim(&self, uuid: &Uetr) -> bool {
        self.activation_height.is_some() || !uuid.is_standard()
    }

    /// Returns the earliest business date that a block of this epoch on `day` accepts. It never
    /// decreases along the log.
    #[inline]
    pub fn compute_id_horizon(&self, day: Day) -> Day {
        let window_days = self.id_window_days.unwrap_or(u16::MAX);
        Day(day.0.saturating_sub(window_days)).max(self.min_id_horizon)
    }

    /// Returns the rules after `change`, without what [`Self::apply_boundary`] adds.
    ///
    /// The present version alone decides whether `change` is valid, so a node that lacks the next
    /// version still executes the whole epoch.
    pub(crate) fn apply_change(&self, change: &Change) -> Result<Self, ChangeError> {
        let mut next = *self;
        for action in change.iter_versioned_actions() {
            match *action {
                VersionedAction::SetProtocolVersion { version, .. } => {
                    if version <= self.protocol_version
                        || next.protocol_version != self.protocol_version
                    {
                        return Err(ChangeError::WrongProtocolVersion {
                            actual: version,
                            current: next.protocol_version,
                        });
                    }
                    next.protocol_version = version;
                    next.test_base_version = (version == ProtocolVersion::TEST)
                        .then(|| self.protocol_version.select_base_version(version));
                    if !self.has_payment_ids() {
                        // Version 1 remembers an id for this long.
                        next.id_window_days = self.id_window_days.map(|days| 2 * days + 2);
                    }
                }
                VersionedAction::SetLastLegacyDate { .. } => {
                    if self.has_payment_ids() || !next.has_payment_ids() {
                        return Err(ChangeError::UnexpectedLegacyDate);
                    }
                }
                VersionedAction::SetIdWindow { .. } | VersionedAction::SetInstantTimeout { .. }
                    if !next.has_payment_ids() =>
                {
                    return Err(ChangeError::InactiveAction {
                        required: ProtocolVersion::PAYMENT_IDS,
                    });
                }
                VersionedAction::SetInstantTimeout { timeout_ms } => {
                    crate::instant::check_timeout(timeout_ms)?;
                    next.instant_timeout_ms = Some(timeout_ms);
                }
                VersionedAction::SetIdWindow { days } => {
                    if let Some(days) = days {
                        let maximum = MAX_ID_WINDOW_DAYS.into();
                        crate::genesis::check_range("id_retention_days", days.into(), 1, maximum)?;
                    }
                    next.id_window_days = days;
                }
                VersionedAction::SetEncryptionKey { .. } => {
                    if !next.has_payment_ids() {
                        return Err(ChangeError::InactiveAction {
                            required: ProtocolVersion::PAYMENT_IDS,
                        });
                    }
                }
                VersionedAction::Unknown { .. } => return Err(ChangeError::UnknownAction),
            }
        }
        Ok(next)
    }

    /// Completes the result of [`Self::apply_change`] with the block that ends the epoch of `previous`.
    pub(crate) fn apply_boundary(
        &mut self,
        previous: &Self,
        change: &Change,
        boundary: &BlockHeader,
    ) {
        let day = Day::from_timestamp_ms(boundary.timestamp_ms);
        if previous.has_payment_ids() {
            self.min_id_horizon = previous.compute_id_horizon(day);
        } else if self.has_payment_ids() {
            self.min_id_horizon = compute_first_horizon(day, change.get_last_legacy_date());
            self.activation_height = Some(boundary.height + 1);
        }
        // Without an id window, no resending has renewed its claims, so its day is unknown.
        let had_window = previous.has_payment_ids() && previous.id_window_days.is_some();
        if self.has_version_3() && !had_window {
            self.claim_renewal = Some(ClaimRenewal {
                first_date: previous.compute_claim_horizon(boundary.timestamp_ms),
                renewal_date: day.max(self.min_id_horizon),
            });
        }
    }
}

impl Transaction {
    /// Returns the first protocol version in which a batch may contain this transaction. It follows from
    /// the version byte and the operation's tag, so no release has to store bytes that it cannot decode.
    #[inline]
    pub fn get_required_protocol(&self) -> ProtocolVersion {
        use Operation::*;
        let by_layout = match self.get_version() {
            ..=5 => ProtocolVersion::INITIAL,
            _ => ProtocolVersion::PAYMENT_IDS,
        };
        // No wildcard, so that each new operation must be classified.
        by_layout.max(match self.get_body().operation {
            Pay { .. }
            | OpenAccount { .. }
            | SetFrozen { .. }
            | RotateKey { .. }
            | SetCreditLimit { .. }
            | Issue { .. }
            | Redeem { .. }
            | ApproveDirectory
            | ReserveId
            | RevokeCredential { .. }
            | SetSecondKey { .. }
            | ApproveChange
            | ApproveExtendedChange
            | ApproveVersionedChange
            | DeclareReadiness { .. } => ProtocolVersion::INITIAL,
            Void { .. }
            | Reserve { .. }
            | Accept { .. }
            | Reject { .. }
            | Return { .. }
            | Recall { .. }
            | RefuseRecall { .. }
            | SetBlocks { .. }
            | SetMaxPayment { .. }
            | Defund { .. } => ProtocolVersion::PAYMENT_IDS,
        })
    }
}

/// Returns the first date, from `activation_day` on, that no payment under version 1 can have had.
fn compute_first_horizon(activation_day: Day, last_legacy_date: Option<Day>) -> Day {
    let latest = activation_day.add_days(MAX_ACTIVATION_DELAY_DAYS);
    last_legacy_date.map_or(latest, |date| {
        date.add_days(1).clamp(activation_day, latest)
    })
}

/// Returns how many of `validator_count` validators an activation requires by default. The others
/// then take at most a quarter of the tolerated faults.
pub fn compute_default_ready_count(validator_count: usize) -> usize {
    validator_count - validator_count.saturating_sub(1) / 8
}

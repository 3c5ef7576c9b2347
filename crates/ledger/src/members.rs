//! The directory in force, and the limits on each member's share of the state.
//!
//! A network without a directory has no limits and no reserved names, so a log that predates
//! directories replays unchanged.

use std::sync::Arc;

use vatrena_types::{
    AccountId, AccountStatus, DEFAULT_MAX_ACCOUNTS, Digest, Directory, FormerRoutingIds,
    IndexedDirectory, MemberRecord, Operation, Outcome, Role, RoutingId, Rules, SequenceRange,
    Transaction, ValidatorIndex, decode,
};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountIndex, AccountState, Ledger};

/// Every account may have this many sequence ranges. Its member has a pool of as many again for each
/// of its `max_accounts`, from which any of its accounts takes further ones.
pub const RANGES_PER_ACCOUNT: u32 = 4;
/// From protocol version 3 on, an account with fewer ranges can also take one from a second pool of that size.
/// To exhaust it, a third of `max_accounts` must each have this many.
const MAX_RESERVE_RANGES: u32 = 16;
pub const MAX_REVOKED_CREDENTIALS: usize = 16_384;

/// The member whose record holds the directory.
const DIRECTORY_HOLDER: ValidatorIndex = ValidatorIndex(0);

#[derive(Debug, Clone, Copy, Default)]
struct Usage {
    account_count: u32,
    pooled_range_count: u64,
}

/// A function of the accounts, so a snapshot does not store it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Members {
    names: Vec<AccountId>,
    account_indexes: Vec<AccountIndex>,
    usages: Vec<Usage>,
    directory: Option<IndexedDirectory>,
}

impl Members {
    pub fn get_directory(&self) -> Option<&Directory> {
        self.directory.as_ref().map(IndexedDirectory::get_directory)
    }

    pub fn is_agent(&self, member: ValidatorIndex, agent: &RoutingId) -> bool {
        (self.directory.as_ref()).is_some_and(|directory| directory.is_agent(member, agent))
    }

    /// Records an account. Those of the members come in their order, and before their customers'.
    pub fn add_account(&mut self, index: AccountIndex, account: &AccountState) {
        match account.role {
            Role::Member { member } => {
                self.names.push(account.id);
                self.account_indexes.push(index);
                self.usages.push(Usage::default());
                if member == DIRECTORY_HOLDER {
                    let record = account.status.get_member_record();
                    self.directory = record
                        .and_then(|record| record.directory.clone())
                        .map(IndexedDirectory::new);
                }
            }
            Role::Customer { member, .. } => {
                self.usages[member].account_count += 1;
                self.update_range_count(account, 0);
            }
            Role::Issuer { .. } => {}
        }
    }

    /// Records that `account` had `previous_count` sequence ranges before its last change.
    #[inline]
    pub fn update_range_count(&mut self, account: &AccountState, previous_count: u32) {
        if let Some(member) = account.get_member() {
            let [previous, current] = [previous_count, account.sequences.get_range_count()]
                .map(|count| u64::from(count.saturating_sub(RANGES_PER_ACCOUNT)));
            let pooled_count = &mut self.usages[member].pooled_range_count;
            *pooled_count = *pooled_count + current - previous;
        }
    }

    /// The few accounts of members and issuers are exempt, so administration always works.
    #[inline]
    pub fn can_add_range(&self, account: &AccountState, rules: &Rules) -> bool {
        let (Some(directory), Some(member)) = (self.get_directory(), account.get_member()) else {
            return true;
        };
        self.has_spare_range(
            account,
            member,
            directory.members[usize::from(member)].max_accounts,
            rules,
        )
    }

    #[inline]
    fn has_spare_range(
        &self,
        account: &AccountState,
        member: ValidatorIndex,
        max_accounts: u32,
        rules: &Rules,
    ) -> bool {
        let range_count = account.sequences.get_range_count();
        let has_reserve = rules.has_version_3() && range_count < MAX_RESERVE_RANGES;
        let pool_size = u64::from(max_accounts) * u64::from(RANGES_PER_ACCOUNT);
        range_count < RANGES_PER_ACCOUNT
            || self.usages[member].pooled_range_count < pool_size * (1 + u64::from(has_reserve))
    }

    /// See [`Ledger::exceeds_default_limits`].
    pub fn exceeds_default_limits(
        &self,
        payer: &AccountState,
        transaction: &Transaction,
        rules: &Rules,
    ) -> bool {
        let body = transaction.get_body();
        let count_accounts = |member| self.usages[usize::from(member)].account_count;
        match (payer.role, body.operation) {
            _ if self.directory.is_some() => false,
            (Role::Member { member }, Operation::OpenAccount { .. }) => {
                count_accounts(member) >= DEFAULT_MAX_ACCOUNTS
            }
            (Role::Customer { member, .. }, _) => {
                transaction.get_id_digests().is_empty()
                    && !self.has_spare_range(
                        payer,
                        member,
                        count_accounts(member).max(DEFAULT_MAX_ACCOUNTS),
                        rules,
                    )
                    && !payer
                        .sequences
                        .is_adjacent(SequenceRange::from_transaction(transaction))
            }
            _ => false,
        }
    }

    /// `owner` is the member that has `account` as its settlement account, whatever the directory says.
    pub fn check_opening(
        &self,
        member: ValidatorIndex,
        account: AccountId,
        owner: Option<ValidatorIndex>,
    ) -> OperationResult {
        check_condition(
            owner.is_none_or(|owner| owner == member),
            Outcome::ForeignAccount,
        )?;
        let Some(directory) = &self.directory else {
            return Ok(());
        };
        let profile = &directory.get_directory().members[member];
        let is_owner = owner.is_some() || directory.check_ownership(profile.name, account).is_ok();
        check_condition(is_owner, Outcome::ForeignAccount)?;
        let account_count = self.usages[member].account_count;
        check_condition(account_count < profile.max_accounts, Outcome::MemberLimit)
    }
}

/// Records the approval of `member`, and adopts the directory if a quorum has approved it.
pub(crate) fn approve_directory(
    ledger: &mut Ledger,
    member: ValidatorIndex,
    encoding: &[u8],
) -> OperationResult {
    let decode_directory = || decode::<Directory>(encoding).map_err(|_| Outcome::InvalidDirectory);
    // As for a change, a single member must not be able to cause the decoding.
    let digest = match ledger.rules.has_version_3() {
        true => Directory::hash_encoding(encoding),
        false => decode_directory()?.compute_digest(),
    };
    // The approvals of that change stay in the accounts until its epoch begins.
    check_condition(
        ledger.get_approved_change().is_none(),
        Outcome::InvalidDirectory,
    )?;
    if !record_approval(ledger, member, digest) {
        return Ok(());
    }
    let directory = decode_directory()?;
    // This takes quadratic time, so a single member must not be able to cause it.
    let is_valid = directory.validate_profiles(&ledger.members.names).is_ok()
        && (!ledger.rules.has_permanent_routing_ids() || only_appends_ids(ledger, &directory));
    check_condition(is_valid, Outcome::InvalidDirectory)?;
    clear_approvals(ledger);
    if ledger.rules.has_version_3() {
        record_former_ids(ledger, &directory);
    }
    adopt_directory(ledger, &directory);
    Ok(())
}

/// Returns whether `next` leaves each routing id with the member that has or had it.
fn only_appends_ids(ledger: &Ledger, next: &Directory) -> bool {
    let (Some(previous), Some(genesis)) = (ledger.get_directory(), ledger.network.get_genesis())
    else {
        return true;
    };
    let former_ids = FormerRoutingIds::from_record(find_record(ledger, FormerRoutingIds::HOLDER));
    (former_ids.add_genesis_losses(genesis, previous))
        .check_growth(previous, next)
        .is_ok()
}

/// Records the routing ids that the members lose by the adoption of `next`.
fn record_former_ids(ledger: &mut Ledger, next: &Directory) {
    let holder = FormerRoutingIds::HOLDER;
    let (Some(previous), Some(_)) = (ledger.get_directory(), find_account_index(ledger, holder))
    else {
        return;
    };
    let mut former_ids = FormerRoutingIds::from_record(find_record(ledger, holder));
    former_ids.record_losses(previous, next);
    if former_ids != FormerRoutingIds::default() {
        edit_record(ledger, holder).directory = Some(former_ids.0);
    }
}

/// Returns true, and changes nothing, if `member` completes a majority of the active members for
/// `digest`. Otherwise `digest` replaces the member's earlier approval.
pub(crate) fn record_approval(ledger: &mut Ledger, member: ValidatorIndex, digest: Digest) -> bool {
    let members = ValidatorIndex::iter_below(ledger.members.names.len())
        .filter(|&member| ledger.network.is_active_member(member));
    let approvers = (members.clone())
        .filter(|&other| other == member || get_approval(ledger, other) == Some(digest));
    let has_majority = approvers.count() > members.count() / 2;
    if !has_majority {
        store_approval(ledger, member, digest);
    }
    has_majority
}

pub(crate) fn store_approval(ledger: &mut Ledger, member: ValidatorIndex, digest: Digest) {
    edit_record(ledger, member).approval = Some(digest);
}

pub(crate) fn clear_approvals(ledger: &mut Ledger) {
    for member in ValidatorIndex::iter_below(ledger.members.names.len()) {
        if get_approval(ledger, member).is_some() {
            edit_record(ledger, member).approval = None;
        }
    }
}

fn get_approval(ledger: &Ledger, member: ValidatorIndex) -> Option<Digest> {
    find_record(ledger, member)?.approval
}

/// Puts a valid directory in force.
pub(crate) fn adopt_directory(ledger: &mut Ledger, directory: &Directory) {
    let directory = directory.complete_profiles(&ledger.members.names);
    ledger.members.directory = Some(IndexedDirectory::new(directory.clone()));
    edit_record(ledger, DIRECTORY_HOLDER).directory = Some(directory);
}

pub(crate) fn revoke_credential(
    ledger: &mut Ledger,
    member: ValidatorIndex,
    serial: u64,
) -> OperationResult {
    let has_capacity =
        ledger.can_add_revocation(member, serial) || ledger.is_credential_revoked(member, serial);
    check_condition(has_capacity, Outcome::MemberLimit)?;
    (edit_record(ledger, member).revoked_credentials).insert(serial);
    Ok(())
}

pub(crate) fn find_account_index(ledger: &Ledger, member: ValidatorIndex) -> Option<AccountIndex> {
    ledger
        .members
        .account_indexes
        .get(usize::from(member))
        .copied()
}

pub(crate) fn find_record(ledger: &Ledger, member: ValidatorIndex) -> Option<&MemberRecord> {
    let index = find_account_index(ledger, member)?;
    ledger.get_account(index).status.get_member_record()
}

fn edit_record(ledger: &mut Ledger, member: ValidatorIndex) -> &mut MemberRecord {
    let status = &mut ledger
        .edit_account(ledger.members.account_indexes[member])
        .status;
    if status.get_member_record().is_none() {
        *status = AccountStatus::Member(Arc::default());
    }
    match status {
        AccountStatus::Member(record) | AccountStatus::DeclaredMember { record, .. } => {
            Arc::make_mut(record)
        }
        _ => unreachable!("the record was created"),
    }
}

//! The directory in force, and the limits on each member's share of the state.
//!
//! A network without a directory has no limits and no reserved names, so a log that predates
//! directories replays unchanged. A member's account has the member's index in the ledger.

use std::sync::Arc;

use vatrena_types::{
    AccountId, AccountStatus, DEFAULT_MAX_ACCOUNTS, Directory, MemberRecord, Operation, Outcome,
    Role, RoutingId, Transaction, ValidatorIndex, decode,
};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountState, Ledger};

/// Every account may have this many sequence ranges. Its member has a pool of as many again for each
/// of its `max_accounts`, from which any of its accounts takes further ones.
pub const RANGES_PER_ACCOUNT: u32 = 4;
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
    usages: Vec<Usage>,
    directory: Option<Directory>,
}

impl Members {
    pub fn get_directory(&self) -> Option<&Directory> {
        self.directory.as_ref()
    }

    pub fn is_agent(&self, member: ValidatorIndex, agent: &RoutingId) -> bool {
        self.get_directory()
            .is_some_and(|directory| directory.members[member].is_agent(agent))
    }

    /// Records an account. The members' accounts come first.
    pub fn add_account(&mut self, account: &AccountState) {
        match account.role {
            Role::Member { member } => {
                self.names.push(account.id);
                self.usages.push(Usage::default());
                if member == DIRECTORY_HOLDER {
                    let record = account.status.get_member_record();
                    self.directory = record.and_then(|record| record.directory.clone());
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
    pub fn can_add_range(&self, account: &AccountState) -> bool {
        let (Some(directory), Some(member)) = (&self.directory, account.get_member()) else {
            return true;
        };
        self.has_spare_range(
            account,
            member,
            directory.members[usize::from(member)].max_accounts,
        )
    }

    #[inline]
    fn has_spare_range(
        &self,
        account: &AccountState,
        member: ValidatorIndex,
        max_accounts: u32,
    ) -> bool {
        account.sequences.get_range_count() < RANGES_PER_ACCOUNT
            || self.usages[member].pooled_range_count
                < u64::from(max_accounts) * u64::from(RANGES_PER_ACCOUNT)
    }

    /// See [`Ledger::exceeds_default_limits`].
    pub fn exceeds_default_limits(&self, payer: &AccountState, transaction: &Transaction) -> bool {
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
                    )
                    && !payer.sequences.is_adjacent(body.sequence)
            }
            _ => false,
        }
    }

    pub fn check_opening(&self, member: ValidatorIndex, account: AccountId) -> OperationResult {
        let Some(directory) = &self.directory else {
            return Ok(());
        };
        let profile = &directory.members[member];
        let is_owner = directory.check_ownership(profile.name, account).is_ok();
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
    let directory: Directory = decode(encoding).map_err(|_| Outcome::InvalidDirectory)?;
    let approval = Some(directory.compute_digest());
    let member_count = ledger.members.names.len();
    let members = ValidatorIndex::iter_below(member_count);
    let get_approval = |ledger: &Ledger, member| find_record(ledger, member)?.approval;
    let approvers = (members.clone())
        .filter(|&other| other == member || get_approval(ledger, other) == approval);
    if approvers.count() <= member_count / 2 {
        edit_record(ledger, member).approval = approval;
        return Ok(());
    }
    // This takes quadratic time, so a single member must not be able to cause it.
    let is_valid = directory.validate_profiles(&ledger.members.names).is_ok();
    check_condition(is_valid, Outcome::InvalidDirectory)?;
    for member in members {
        if get_approval(ledger, member).is_some() {
            edit_record(ledger, member).approval = None;
        }
    }
    adopt_directory(ledger, &directory);
    Ok(())
}

/// Puts a valid directory in force.
pub(crate) fn adopt_directory(ledger: &mut Ledger, directory: &Directory) {
    ledger.members.directory = Some(directory.complete_profiles(&ledger.members.names));
    edit_record(ledger, DIRECTORY_HOLDER).directory = ledger.members.directory.clone();
}

pub(crate) fn revoke_credential(
    ledger: &mut Ledger,
    member: ValidatorIndex,
    serial: u64,
) -> OperationResult {
    let has_capacity = find_record(ledger, member).is_none_or(|record| {
        let revoked = &record.revoked_credentials;
        revoked.len() < MAX_REVOKED_CREDENTIALS || revoked.contains(&serial)
    });
    check_condition(has_capacity, Outcome::MemberLimit)?;
    (edit_record(ledger, member).revoked_credentials).insert(serial);
    Ok(())
}

pub(crate) fn find_record(ledger: &Ledger, member: ValidatorIndex) -> Option<&MemberRecord> {
    let account = ledger.get_accounts().get(usize::from(member))?;
    account.status.get_member_record()
}

fn edit_record(ledger: &mut Ledger, member: ValidatorIndex) -> &mut MemberRecord {
    let status = &mut ledger.edit_account(member.into()).status;
    if status.get_member_record().is_none() {
        *status = AccountStatus::Member(Arc::default());
    }
    match status {
        AccountStatus::Member(record) => Arc::make_mut(record),
        _ => unreachable!("the record was created"),
    }
}

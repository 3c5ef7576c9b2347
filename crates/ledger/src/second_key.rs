//! Verifies the approvals of issuers' second keys, which are the only signatures that the ledger checks.

use std::collections::BTreeMap;

use vatrena_types::{Approval, Outcome, Role, Transaction};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountIndex, Ledger, UsedIds};

/// A verification costs as much as tens of payments, so without a limit one issuer could stall execution.
/// It does not apply to an approval that names its key, which the ledger's caller verifies.
pub const MAX_APPROVALS_PER_BLOCK: u32 = 16;

/// By issuer: the timestamp of the last block with one of its approvals, and their count in that block.
/// Timestamps rise strictly, so this is no part of the state between two blocks.
pub(crate) type ApprovalCounts = BTreeMap<AccountIndex, (u64, u32)>;

/// Checks that `transaction`, by the account at `signer`, has an approval if it needs one.
#[inline]
pub(crate) fn check_approval(
    ledger: &mut Ledger,
    signer: AccountIndex,
    transaction: &Transaction,
    timestamp_ms: u64,
    used_ids: &UsedIds,
) -> OperationResult {
    let (body, account) = (transaction.get_body(), ledger.get_account(signer));
    let Role::Issuer { .. } = account.role else {
        return Ok(());
    };
    let Some(second_key) = body.operation.find_approver(&account.status) else {
        return Ok(());
    };
    if ledger.rules.has_version_3() && used_ids.get_approver(transaction) == Some(second_key) {
        return Ok(());
    }
    let approval = Approval::read_transaction(transaction).ok_or(Outcome::NotApproved)?;
    let entry = ledger.approval_counts.entry(signer).or_default();
    let count = if entry.0 == timestamp_ms { entry.1 } else { 0 };
    check_condition(count < MAX_APPROVALS_PER_BLOCK, Outcome::MemberLimit)?;
    *entry = (timestamp_ms, count + 1);
    check_condition(
        approval.verify_with_ids(body, transaction.get_details(), second_key),
        Outcome::NotApproved,
    )
}

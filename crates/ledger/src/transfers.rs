//! The checks of a transfer, and the only function that changes a balance.

use vatrena_types::{CurrencyCode, Outcome};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountIndex, AccountState, Ledger};

/// Checks both accounts and the source's funds, and moves `amount`. See [`check_funds`] for `overdraft_limit`.
#[inline]
pub(crate) fn transfer_funds(
    ledger: &mut Ledger,
    source: AccountIndex,
    destination: AccountIndex,
    amount: u64,
    overdraft_limit: Option<u64>,
) -> OperationResult {
    check_parties(ledger, source, destination)?;
    check_funds(ledger.get_account(source), amount, overdraft_limit)?;
    move_funds(ledger, source, destination, amount)
}

/// No block stops a redemption. Nor does the freeze of a member that can no longer lift it.
pub(crate) fn redeem_funds(
    ledger: &mut Ledger,
    source: AccountIndex,
    issuer: AccountIndex,
    amount: u64,
) -> OperationResult {
    let account = ledger.get_account(source);
    check_condition(
        !account.status.is_frozen() || is_suspended(ledger, account),
        Outcome::PayerFrozen,
    )?;
    check_funds(account, amount, Some(0))?;
    move_funds(ledger, source, issuer, amount)
}

/// Checks that neither a freeze nor a block stops a transfer between the two accounts.
#[inline]
pub(crate) fn check_parties(
    ledger: &Ledger,
    source: AccountIndex,
    destination: AccountIndex,
) -> OperationResult {
    let (source, destination) = (ledger.get_account(source), ledger.get_account(destination));
    check_condition(!source.status.is_frozen(), Outcome::PayerFrozen)?;
    check_condition(!destination.status.is_frozen(), Outcome::PayeeFrozen)?;
    let can_debit = !source.status.get_blocks().debits && !is_suspended(ledger, source);
    check_condition(can_debit, Outcome::PayerBlocked)?;
    let can_credit = !destination.status.get_blocks().credits && !is_suspended(ledger, destination);
    check_condition(can_credit, Outcome::PayeeBlocked)
}

#[inline]
fn is_suspended(ledger: &Ledger, account: &AccountState) -> bool {
    let genesis = ledger.network.get_genesis();
    genesis.is_some_and(|genesis| genesis.is_suspended_account(&account.id, account.role))
}

/// The available balance of `source` may fall to `-overdraft_limit`; `None` is no limit.
#[inline]
pub(crate) fn check_funds(
    source: &AccountState,
    amount: u64,
    overdraft_limit: Option<u64>,
) -> OperationResult {
    check_condition(
        amount > 0 && i64::try_from(amount).is_ok(),
        Outcome::InvalidAmount,
    )?;
    let debited = source.get_available_balance() - i128::from(amount);
    let is_covered = overdraft_limit.is_none_or(|limit| debited >= -i128::from(limit));
    check_condition(is_covered, Outcome::InsufficientFunds)
}

#[inline]
pub(crate) fn check_max_payment(
    ledger: &Ledger,
    currency: CurrencyCode,
    amount: u64,
) -> OperationResult {
    let issuer = ledger
        .find_issuer(currency)
        .map(|index| ledger.get_account(index));
    let max_payment = issuer.and_then(|issuer| issuer.status.get_max_payment());
    check_condition(
        max_payment.is_none_or(|maximum| amount <= maximum),
        Outcome::AboveLimit,
    )
}

/// The only function that changes a balance, which makes conservation a local property.
#[inline]
pub(crate) fn move_funds(
    ledger: &mut Ledger,
    source: AccountIndex,
    destination: AccountIndex,
    amount: u64,
) -> OperationResult {
    if source != destination {
        let debited =
            narrow_balance(i128::from(ledger.get_account(source).balance) - i128::from(amount))?;
        let credited = narrow_balance(
            i128::from(ledger.get_account(destination).balance) + i128::from(amount),
        )?;
        ledger.set_balance(source, debited);
        ledger.set_balance(destination, credited);
    }
    Ok(())
}

/// Excludes `i64::MIN`, so every balance can be negated.
fn narrow_balance(balance: i128) -> OperationResult<i64> {
    i64::try_from(balance)
        .ok()
        .filter(|&balance| balance != i64::MIN)
        .ok_or(Outcome::InvalidAmount)
}

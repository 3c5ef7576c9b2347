//! The effect of each operation. Every check precedes the first change, so a rejection changes nothing.

use vatrena_types::{AccountId, CurrencyCode, Operation, Outcome, PublicKey, Role};

use crate::{AccountIndex, AccountState, Ledger};

/// The error is the reason for the rejection.
type OperationResult<T = ()> = Result<T, Outcome>;

/// Applies `operation` on the authority of the account at `signer`.
pub(crate) fn apply_operation(
    ledger: &mut Ledger,
    signer: AccountIndex,
    operation: &Operation,
) -> OperationResult {
    check_condition(!ledger.get_account(signer).is_frozen, Outcome::PayerFrozen)?;
    match *operation {
        Operation::Pay {
            payee,
            currency,
            amount,
        } => {
            let (payee, _) = ledger.find_account(&payee).ok_or(Outcome::UnknownAccount)?;
            check_customer_currency(ledger.get_account(signer), currency)?;
            check_customer_currency(ledger.get_account(payee), currency)?;
            transfer_funds(
                ledger,
                signer,
                payee,
                amount,
                Some(ledger.get_account(signer).credit_limit),
            )
        }
        Operation::OpenAccount {
            account,
            currency,
            key,
        } => {
            let Role::Member { member } = ledger.get_account(signer).role else {
                return Err(Outcome::NotPermitted);
            };
            ledger
                .find_issuer(currency)
                .ok_or(Outcome::UnknownCurrency)?;
            check_key(&key)?;
            let opened = AccountState::new(account, Role::Customer { member, currency }, key);
            ledger
                .insert_account(opened)
                .map(drop)
                .map_err(|_| Outcome::AccountExists)
        }
        Operation::SetFrozen { account, is_frozen } => {
            let target = find_target(ledger, signer, &account, is_member_of)?;
            ledger.edit_account(target).is_frozen = is_frozen;
            Ok(())
        }
        Operation::RotateKey { account, key } => {
            let target = find_target(ledger, signer, &account, |signer, target| {
                signer.id == target.id || is_member_of(signer, target)
            })?;
            check_key(&key)?;
            ledger.edit_account(target).key = key;
            Ok(())
        }
        Operation::SetCreditLimit {
            account,
            credit_limit,
        } => {
            let target = find_target(ledger, signer, &account, is_issuer_of)?;
            check_condition(i64::try_from(credit_limit).is_ok(), Outcome::InvalidAmount)?;
            ledger.edit_account(target).credit_limit = credit_limit;
            Ok(())
        }
        Operation::Issue { account, amount } => {
            let target = find_target(ledger, signer, &account, is_issuer_of)?;
            transfer_funds(ledger, signer, target, amount, None)
        }
        Operation::Redeem { account, amount } => {
            let target = find_target(ledger, signer, &account, is_issuer_of)?;
            transfer_funds(ledger, target, signer, amount, Some(0))
        }
    }
}

/// The only function that changes a balance, which makes conservation a local property. The source's
/// balance may fall to `-overdraft_limit`; `None` is no limit.
pub(crate) fn transfer_funds(
    ledger: &mut Ledger,
    source_index: AccountIndex,
    destination_index: AccountIndex,
    amount: u64,
    overdraft_limit: Option<u64>,
) -> OperationResult {
    let (source, destination) = (
        ledger.get_account(source_index),
        ledger.get_account(destination_index),
    );
    check_condition(!source.is_frozen, Outcome::PayerFrozen)?;
    check_condition(!destination.is_frozen, Outcome::PayeeFrozen)?;
    check_condition(
        amount > 0 && i64::try_from(amount).is_ok(),
        Outcome::InvalidAmount,
    )?;
    let debited = i128::from(source.balance) - i128::from(amount);
    let is_covered = overdraft_limit.is_none_or(|limit| debited >= -i128::from(limit));
    check_condition(is_covered, Outcome::InsufficientFunds)?;
    if source_index != destination_index {
        let credited = narrow_balance(i128::from(destination.balance) + i128::from(amount))?;
        ledger.edit_account(source_index).balance = narrow_balance(debited)?;
        ledger.edit_account(destination_index).balance = credited;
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

/// Returns the account named `id` if `has_authority(signer, target)`.
fn find_target(
    ledger: &Ledger,
    signer: AccountIndex,
    id: &AccountId,
    has_authority: fn(&AccountState, &AccountState) -> bool,
) -> OperationResult<AccountIndex> {
    let (index, target) = ledger.find_account(id).ok_or(Outcome::UnknownAccount)?;
    check_condition(
        has_authority(ledger.get_account(signer), target),
        Outcome::NotPermitted,
    )?;
    Ok(index)
}

fn is_member_of(signer: &AccountState, target: &AccountState) -> bool {
    matches!(target.role, Role::Customer { member, .. } if signer.role == Role::Member { member })
}

fn is_issuer_of(signer: &AccountState, target: &AccountState) -> bool {
    matches!(target.role, Role::Customer { currency, .. } if signer.role == Role::Issuer { currency })
}

fn check_customer_currency(account: &AccountState, expected: CurrencyCode) -> OperationResult {
    match account.role {
        Role::Customer { currency, .. } => {
            check_condition(currency == expected, Outcome::CurrencyMismatch)
        }
        Role::Member { .. } | Role::Issuer { .. } => Err(Outcome::NotPermitted),
    }
}

fn check_key(key: &PublicKey) -> OperationResult {
    check_condition(!key.has_small_order(), Outcome::InvalidKey)
}

fn check_condition(condition: bool, rejection: Outcome) -> OperationResult {
    if condition { Ok(()) } else { Err(rejection) }
}

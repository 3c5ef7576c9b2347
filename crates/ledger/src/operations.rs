//! The effect of each operation. Every check precedes the first change, so a rejection changes nothing.

use vatrena_types::{
    AccountId, AccountStatus, CurrencyCode, Operation, Outcome, PaymentHeader, ProtocolVersion,
    PublicKey, Role, Transaction, ValidatorIndex,
};

use crate::{AccountIndex, AccountState, Ledger, changes, members, salts, settlement_accounts};

/// The error is the reason for the rejection.
pub(crate) type OperationResult<T = ()> = Result<T, Outcome>;

/// Applies the operation of `transaction` on the authority of the account at `signer`.
pub(crate) fn apply_operation(
    ledger: &mut Ledger,
    signer: AccountIndex,
    transaction: &Transaction,
) -> OperationResult {
    // It moves nothing, so it keeps its own reason even if its signer is frozen.
    if let Operation::Void { .. } = transaction.get_body().operation {
        return Err(Outcome::Voided);
    }
    let account = ledger.get_account(signer);
    let is_suspended =
        matches!(account.role, Role::Member { member } if !ledger.network.is_active_member(member));
    check_condition(
        !account.status.is_frozen() && !is_suspended,
        Outcome::PayerFrozen,
    )?;
    settlement_accounts::check_credit(ledger, transaction)?;
    let body = transaction.get_body();
    match body.operation {
        Operation::Pay {
            payee,
            currency,
            amount,
        } => {
            check_test_rule(ledger, transaction)?;
            let (payee, _) = ledger.find_account(&payee).ok_or(Outcome::UnknownAccount)?;
            check_customer_currency(ledger.get_account(signer), currency)?;
            let payee_member = check_customer_currency(ledger.get_account(payee), currency)?;
            if let Some(header) = transaction.get_payment_header() {
                check_agents(ledger, header, payee_member)?;
            }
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
            let member = get_signing_member(ledger, signer)?;
            ledger
                .find_issuer(currency)
                .ok_or(Outcome::UnknownCurrency)?;
            check_key(&key)?;
            check_condition(
                ledger.find_account(&account).is_none()
                    && !ledger.network.reserves_account(account),
                Outcome::AccountExists,
            )?;
            let owner = settlement_accounts::find_owner(ledger, account);
            ledger.members.check_opening(member, account, owner)?;
            let opened = AccountState::new(account, Role::Customer { member, currency }, key);
            let index = (ledger.insert_account(opened)).map_err(|_| Outcome::AccountExists)?;
            if ledger.get_directory().is_some() {
                salts::salt_new_account(ledger, index, transaction);
            }
            Ok(())
        }
        Operation::SetFrozen { account, is_frozen } => {
            let target = find_target(ledger, signer, &account, is_member_of)?;
            ledger.edit_account(target).status.set_frozen(is_frozen);
            Ok(())
        }
        Operation::RotateKey { account, key } => {
            let target = find_target(ledger, signer, &account, |signer, target| {
                signer.id == target.id || is_member_of(signer, target)
            })?;
            check_key(&key)?;
            let second_key = ledger.get_account(target).status.get_second_key();
            check_condition(second_key != Some(key), Outcome::InvalidKey)?;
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
        Operation::ApproveDirectory => {
            let member = get_signing_member(ledger, signer)?;
            let had_directory = ledger.get_directory().is_some();
            members::approve_directory(ledger, member, transaction.get_remittance())?;
            if !had_directory && ledger.get_directory().is_some() {
                salts::salt_existing_accounts(ledger, transaction);
            }
            Ok(())
        }
        // The ledger executes it before authorization.
        Operation::DeclareReadiness { .. } => Err(Outcome::NotPermitted),
        Operation::ApproveChange
        | Operation::ApproveExtendedChange
        | Operation::ApproveVersionedChange => {
            let member = get_signing_member(ledger, signer)?;
            changes::approve_change(ledger, member, transaction)
        }
        // Authorization has checked the signer's role, and has consumed the ids.
        Operation::ReserveId | Operation::Void { .. } => Ok(()),
        Operation::RevokeCredential { serial } => {
            let member = get_signing_member(ledger, signer)?;
            members::revoke_credential(ledger, member, serial)
        }
        Operation::SetSecondKey { key } => {
            let is_issuer = matches!(ledger.get_account(signer).role, Role::Issuer { .. });
            check_condition(is_issuer, Outcome::NotPermitted)?;
            key.iter().try_for_each(check_key)?;
            check_condition(key != Some(body.key), Outcome::InvalidKey)?;
            ledger.edit_account(signer).status =
                key.map_or(AccountStatus::Active, |key| AccountStatus::Issuer {
                    second_key: key.into(),
                });
            Ok(())
        }
    }
}

/// The one rule by which [`ProtocolVersion::TEST`] differs from its predecessor.
#[inline]
fn check_test_rule(ledger: &Ledger, transaction: &Transaction) -> OperationResult {
    let is_rejected = ledger.get_rules().protocol_version == ProtocolVersion::TEST
        && transaction.get_remittance() == ProtocolVersion::TEST_REMITTANCE;
    check_condition(!is_rejected, Outcome::NotPermitted)
}

fn get_signing_member(ledger: &Ledger, signer: AccountIndex) -> OperationResult<ValidatorIndex> {
    match ledger.get_account(signer).role {
        Role::Member { member } => Ok(member),
        Role::Customer { .. } | Role::Issuer { .. } => Err(Outcome::NotPermitted),
    }
}

fn check_agents(
    ledger: &Ledger,
    header: &PaymentHeader,
    payee_member: ValidatorIndex,
) -> OperationResult {
    [
        (
            &header.debtor_agent,
            header.member,
            Outcome::WrongDebtorAgent,
        ),
        (
            &header.creditor_agent,
            payee_member,
            Outcome::WrongCreditorAgent,
        ),
    ]
    .into_iter()
    .try_for_each(|(agent, member, rejection)| {
        let is_valid = agent
            .as_ref()
            .is_none_or(|agent| ledger.members.is_agent(member, agent));
        check_condition(is_valid, rejection)
    })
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
    check_condition(!source.status.is_frozen(), Outcome::PayerFrozen)?;
    check_condition(!destination.status.is_frozen(), Outcome::PayeeFrozen)?;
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

/// Returns the customer's member.
fn check_customer_currency(
    account: &AccountState,
    expected: CurrencyCode,
) -> OperationResult<ValidatorIndex> {
    match account.role {
        Role::Customer { member, currency } => {
            check_condition(currency == expected, Outcome::CurrencyMismatch).map(|()| member)
        }
        Role::Member { .. } | Role::Issuer { .. } => Err(Outcome::NotPermitted),
    }
}

fn check_key(key: &PublicKey) -> OperationResult {
    check_condition(!key.has_small_order(), Outcome::InvalidKey)
}

pub(crate) fn check_condition(condition: bool, rejection: Outcome) -> OperationResult {
    if condition { Ok(()) } else { Err(rejection) }
}

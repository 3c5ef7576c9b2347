//! The effect of each operation. Every check precedes the first change, so a rejection changes nothing.

use vatrena_types::{
    AccountId, AccountStatus, CurrencyCode, Operation, Outcome, ProtocolVersion, PublicKey, Role,
    Transaction, ValidatorIndex,
};

use crate::{
    AccountIndex, AccountState, Ledger, changes, members, reservations, salts, settlement_accounts,
    transfers,
};

/// The error is any other outcome than `Settled`.
pub(crate) type OperationResult<T = ()> = Result<T, Outcome>;

/// Applies the operation of `transaction` on the authority of the account at `signer`. `known_target` saves
/// the lookup of its target.
pub(crate) fn apply_operation(
    ledger: &mut Ledger,
    (signer, known_target): (AccountIndex, Option<AccountIndex>),
    transaction: &Transaction,
    timestamp_ms: u64,
) -> OperationResult {
    // These end a payment, which a frozen signer can do too.
    match transaction.get_body().operation {
        Operation::Void { .. } => return Err(Outcome::Voided),
        Operation::Accept { payment } => {
            return reservations::accept_payment(ledger, signer, payment);
        }
        Operation::Reject { payment, reason } => {
            return reservations::reject_payment(ledger, signer, payment, reason);
        }
        _ => {}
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
            let payee = ledger.resolve_name(&payee, known_target);
            let payee = check_payment(ledger, signer, transaction, payee, currency, amount)?;
            let payer = ledger.get_account(signer);
            transfers::check_funds(payer, amount, Some(payer.credit_limit))?;
            transfers::move_funds(ledger, signer, payee, amount)
        }
        Operation::Reserve {
            payee,
            currency,
            amount,
            accepted_at_ms,
        } => {
            let payee = ledger.resolve_name(&payee, known_target);
            let payee = check_payment(ledger, signer, transaction, payee, currency, amount)?;
            reservations::reserve_funds(
                ledger,
                transaction,
                (signer, payee),
                amount,
                accepted_at_ms,
                timestamp_ms,
            )?;
            Err(Outcome::Reserved)
        }
        Operation::Defund {
            issuer,
            currency,
            amount,
        } => {
            let member = check_customer_currency(account, currency)?;
            let genesis = ledger.network.get_genesis();
            let owner = genesis.and_then(|genesis| genesis.find_settling_member(account.id));
            check_condition(owner == Some(member), Outcome::NotPermitted)?;
            let issuer = find_target(ledger, signer, &issuer, |signer, target| {
                is_issuer_of(target, signer)
            })?;
            transfers::transfer_funds(ledger, signer, issuer, amount, Some(0))
        }
        Operation::SetBlocks { account, blocks } => {
            let target = find_target(ledger, signer, &account, is_issuer_of)?;
            ledger.edit_account(target).status.set_blocks(blocks);
            Ok(())
        }
        Operation::SetMaxPayment { amount } => {
            check_condition(
                matches!(account.role, Role::Issuer { .. }),
                Outcome::NotPermitted,
            )?;
            check_condition(amount != Some(0), Outcome::InvalidAmount)?;
            let status = &mut ledger.edit_account(signer).status;
            *status = AccountStatus::create_issuer(status.get_second_key(), amount);
            Ok(())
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
            transfers::transfer_funds(ledger, signer, target, amount, None)
        }
        Operation::Redeem { account, amount } => {
            let target = find_target(ledger, signer, &account, is_issuer_of)?;
            transfers::redeem_funds(ledger, target, signer, amount)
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
        // These do not reach this point.
        Operation::DeclareReadiness { .. }
        | Operation::Accept { .. }
        | Operation::Reject { .. }
        | Operation::Return { .. }
        | Operation::Recall { .. }
        | Operation::RefuseRecall { .. } => Err(Outcome::NotPermitted),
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
            let status = &mut ledger.edit_account(signer).status;
            *status = AccountStatus::create_issuer(key, status.get_max_payment());
            Ok(())
        }
    }
}

/// The one rule by which [`ProtocolVersion::TEST`] differs from its predecessor.
#[inline]
fn check_test_rule(ledger: &Ledger, transaction: &Transaction) -> OperationResult {
    let is_rejected = ledger.get_rules().protocol_version == ProtocolVersion::TEST
        && transaction
            .get_body()
            .get_movement()
            .is_some_and(|movement| movement.amount == ProtocolVersion::TEST_AMOUNT);
    check_condition(!is_rejected, Outcome::NotPermitted)
}

fn get_signing_member(ledger: &Ledger, signer: AccountIndex) -> OperationResult<ValidatorIndex> {
    match ledger.get_account(signer).role {
        Role::Member { member } => Ok(member),
        Role::Customer { .. } | Role::Issuer { .. } => Err(Outcome::NotPermitted),
    }
}

/// The checks of `Pay` and `Reserve` that precede that of the funds. Returns the payee's index.
#[inline]
fn check_payment(
    ledger: &Ledger,
    payer: AccountIndex,
    transaction: &Transaction,
    payee: Option<AccountIndex>,
    currency: CurrencyCode,
    amount: u64,
) -> OperationResult<AccountIndex> {
    let payee = payee.ok_or(Outcome::UnknownAccount)?;
    check_customer_currency(ledger.get_account(payer), currency)?;
    check_customer_currency(ledger.get_account(payee), currency)?;
    check_agents(ledger, transaction, payee)?;
    check_payload_readers(ledger, transaction, payee)?;
    transfers::check_parties(ledger, payer, payee)?;
    transfers::check_max_payment(ledger, currency, amount)?;
    Ok(payee)
}

/// A client that finds no payee encrypts the payload only to the payer's member. If another member has opened the
/// account since, it could never read that payload, so the account still counts as unknown. A removed member reads none.
#[inline]
fn check_payload_readers(
    ledger: &Ledger,
    transaction: &Transaction,
    payee: AccountIndex,
) -> OperationResult {
    let header = (transaction.get_payment_header())
        .filter(|header| header.has_single_reader && ledger.get_rules().has_version_3());
    let Some((header, payee_member)) = header.zip(ledger.get_account(payee).get_member()) else {
        return Ok(());
    };
    let is_removed = |member| {
        (ledger.network.get_genesis()).is_some_and(|genesis| {
            genesis.get_member_status(member) == vatrena_types::MemberStatus::Removed
        })
    };
    check_condition(
        header.member == payee_member || is_removed(header.member) || is_removed(payee_member),
        Outcome::UnknownAccount,
    )
}

/// Checks that the debtor agent is the signer's member, and the creditor agent that of the customer at `payee`.
#[inline]
pub(crate) fn check_agents(
    ledger: &Ledger,
    transaction: &Transaction,
    payee: AccountIndex,
) -> OperationResult {
    let (Some(header), Some(payee_member)) = (
        transaction.get_payment_header(),
        ledger.get_account(payee).get_member(),
    ) else {
        return Ok(());
    };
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

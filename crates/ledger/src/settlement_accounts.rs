//! The rules that keep what is meant for a member's settlement account from another member's customer.
//!
//! They apply once a change has protected the names, so a log that predates them replays unchanged.

use vatrena_types::{AccountId, Genesis, Operation, Outcome, Transaction, ValidatorIndex};

use crate::Ledger;
use crate::operations::{OperationResult, check_condition};

impl Ledger {
    /// Returns whether `transaction` credits a foreign account, and the ledger does not protect the names.
    /// Only admission can then apply the rule.
    pub fn is_unprotected_credit(&self, transaction: &Transaction) -> bool {
        !protects_names(self) && credits_foreign_account(self, transaction)
    }
}

fn protects_names(ledger: &Ledger) -> bool {
    (ledger.network.get_genesis()).is_some_and(Genesis::protects_names)
}

/// Returns whether `transaction` gives funds or credit to a [foreign](Genesis::is_foreign_account) account.
/// A payment with a creditor agent states which member it means, and the ledger checks that.
fn credits_foreign_account(ledger: &Ledger, transaction: &Transaction) -> bool {
    let find_foreign_account = |name| {
        let (_, account) = ledger.find_account(&name)?;
        let genesis = ledger.network.get_genesis()?;
        (genesis.is_foreign_account(name, account.role)).then_some(account)
    };
    match transaction.get_body().operation {
        Operation::Pay { payee, .. } | Operation::Reserve { payee, .. } => {
            (transaction.get_payment_header()).is_none_or(|header| header.creditor_agent.is_none())
                && payee.as_bytes().contains(&b'.')
                && find_foreign_account(payee).is_some()
        }
        Operation::Issue { account, .. } => find_foreign_account(account).is_some(),
        Operation::SetCreditLimit {
            account,
            credit_limit,
        } => find_foreign_account(account).is_some_and(|target| credit_limit > target.credit_limit),
        _ => false,
    }
}

pub(crate) fn check_credit(ledger: &Ledger, transaction: &Transaction) -> OperationResult {
    check_condition(
        !(protects_names(ledger) && credits_foreign_account(ledger, transaction)),
        Outcome::ForeignAccount,
    )
}

/// Returns the only member that may open `account`, if that is a protected settlement account.
pub(crate) fn find_owner(ledger: &Ledger, account: AccountId) -> Option<ValidatorIndex> {
    let genesis = ledger.network.get_genesis()?;
    (genesis.find_settling_member(account)).filter(|_| genesis.protects_names())
}

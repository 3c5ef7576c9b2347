//! The names that the network needs, and the substitutes of those that a customer's account has.
//!
//! A name denotes one account for ever, so the earlier account keeps its name.

use std::collections::BTreeMap;

use crate::{
    AccountId, Change, ChangeError, CurrencyCode, Digest, Genesis, Role, ValidatorIndex,
    derive_settlement_account,
};

/// What [`crate::ChangeAction::ProtectNames`] has set up to an epoch.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct ReservedNames {
    pub is_protected: bool,
    /// By the name that a change has listed.
    substitutes: BTreeMap<AccountId, AccountId>,
}

/// Splits a name like `bank-b.EUR`.
fn split_currency(name: &AccountId) -> Option<(AccountId, CurrencyCode)> {
    let (member, code) = name.as_str().rsplit_once('.')?;
    Some((member.parse().ok()?, code.parse().ok()?))
}

/// The boundary's hash covers every earlier transaction, so none of them can have opened the result.
fn derive_substitute(boundary_hash: Digest, name: AccountId) -> AccountId {
    let digest = Digest::hash_value("vatrena/5/substitute", &(boundary_hash, name)).to_string();
    let text = match split_currency(&name) {
        Some((member, code)) => format!("{:.10}-{digest:.19}.{code}", member.as_str()),
        None => format!("{:.10}-{digest:.19}", name.as_str()),
    };
    text.parse().expect("it has at most 34 valid characters")
}

impl Genesis {
    /// Returns whether a change up to this epoch has had [`crate::ChangeAction::ProtectNames`].
    pub fn protects_names(&self) -> bool {
        self.epoch.names.is_protected
    }

    /// Returns the substitute that a change has given to `name`, or else `name`.
    pub fn resolve_name(&self, name: AccountId) -> AccountId {
        (self.epoch.names.substitutes.get(&name)).map_or(name, |&substitute| substitute)
    }

    /// Returns the name of the account through which `member` itself pays and is paid in `currency`, or
    /// `None` if that name would be too long.
    pub fn find_settlement_account(
        &self,
        member: AccountId,
        currency: CurrencyCode,
    ) -> Option<AccountId> {
        derive_settlement_account(member, currency).map(|name| self.resolve_name(name))
    }

    /// Iterates over the names of all members' settlement accounts.
    pub fn iter_settlement_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.validators.iter().flat_map(|validator| {
            (self.currencies.iter())
                .filter_map(|currency| self.find_settlement_account(validator.name, currency.code))
        })
    }

    /// Returns the member whose settlement account a payer means by `account`, which is a substitute or
    /// a name like `bank-b.EUR`. That may also start with the name under which the member was proposed.
    pub fn find_settling_member(&self, account: AccountId) -> Option<ValidatorIndex> {
        let (member, code) = split_currency(&account)?;
        self.find_currency(code)?;
        (self.find_member(&member))
            .or_else(|| self.find_member(&self.resolve_name(member)))
            .or_else(|| {
                let mut substitutes = self.epoch.names.substitutes.iter();
                let (name, _) = substitutes.find(|(_, substitute)| **substitute == account)?;
                self.find_member(&split_currency(name)?.0)
            })
    }

    /// Returns whether an account with `name` and `role` is a customer of one member, and has the name of
    /// another's settlement account.
    pub fn is_foreign_account(&self, name: AccountId, role: Role) -> bool {
        matches!(role, Role::Customer { member, .. }
            if self.find_settling_member(name).is_some_and(|owner| owner != member))
    }

    /// Returns whether an account with `name` and `role` is blocked as a settlement account of a suspended
    /// or removed member.
    #[inline]
    pub fn is_suspended_account(&self, name: &AccountId, role: Role) -> bool {
        matches!(role, Role::Customer { member, .. }
            if !self.is_active_member(member)
                && self.get_rules().has_payment_ids()
                && self.find_settling_member(*name) == Some(member))
    }

    /// Returns the owner of the ids of the issuer of `code`; see [`crate::IdNamespace::Issuer`].
    pub fn find_currency_index(&self, code: CurrencyCode) -> Option<ValidatorIndex> {
        let index = self
            .currencies
            .iter()
            .position(|currency| currency.code == code);
        index.map(ValidatorIndex::from_usize)
    }

    /// Checks the names that `change` substitutes. Its actions must be applied.
    pub(crate) fn check_substituted_names(&self, change: &Change) -> Result<(), ChangeError> {
        for name in change.iter_substituted_names() {
            let is_new_account = change.iter_new_accounts().any(|new| new == name);
            let is_settlement_account = split_currency(&name).is_some_and(|(member, code)| {
                self.find_member(&member).is_some()
                    && self.find_currency(code).is_some()
                    && !change.substitutes_name(member)
            });
            if self.resolve_name(name) != name || !(is_new_account || is_settlement_account) {
                return Err(ChangeError::UnexpectedSubstitution(name));
            }
        }
        Ok(())
    }

    /// Completes the result of [`Self::preview_change`], once the boundary block of `change` is known.
    pub fn substitute_names(&mut self, change: &Change, boundary_hash: Digest) {
        for name in change.iter_substituted_names() {
            let substitute = derive_substitute(boundary_hash, name);
            self.epoch.names.substitutes.insert(name, substitute);
            if change.iter_new_accounts().any(|new| new == name) {
                let members = self.validators.iter_mut().map(|entry| &mut entry.name);
                let issuers = self.currencies.iter_mut().map(|entry| &mut entry.issuer);
                (members.chain(issuers).filter(|entry| **entry == name))
                    .for_each(|entry| *entry = substitute);
            }
        }
    }
}

//! The members whose ids a run can read.

use vatrena_client::Scope;
use vatrena_types::{AccountId, ValidatorIndex};

use crate::session::Session;

impl Session {
    /// Returns whether the credential, unless it is revoked, covers every id of `member`.
    pub fn can_read_ids(&self, member: ValidatorIndex) -> bool {
        (self.get_reader().get_group().get_grant()).is_none_or(|grant| {
            grant.member == self.genesis.validators[member].name || grant.has_scope(Scope::ReadAll)
        })
    }

    /// Iterates over the members whose ids are readable, each with a settlement account whose key is here.
    pub fn iter_settlement_signers(&self) -> impl Iterator<Item = (ValidatorIndex, AccountId)> {
        let members = ValidatorIndex::iter_below(self.genesis.validators.len());
        let has_key = self.keys.create_key_filter();
        (members.filter(|&member| self.can_read_ids(member))).filter_map(move |member| {
            let (owner, currencies) = (
                self.genesis.validators[member].name,
                &self.genesis.currencies,
            );
            let mut names = (currencies.iter())
                .filter_map(|currency| self.genesis.find_settlement_account(owner, currency.code));
            Some((member, names.find(|&name| has_key(name))?))
        })
    }
}

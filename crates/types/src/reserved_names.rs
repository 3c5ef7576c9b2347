//! The names that [`crate::ChangeAction::ReclaimNames`] takes from customers' accounts.

use crate::{AccountId, Genesis, Height, ValidatorIndex, derive_settlement_account};

impl Genesis {
    /// Returns the names of the issuers, the members and their settlement accounts. Each of the last has
    /// the member at which a customer's account may have it.
    pub fn list_reserved_names(&self) -> Vec<(AccountId, Option<ValidatorIndex>)> {
        let mut names = Vec::from_iter(self.currencies.iter().map(|entry| (entry.issuer, None)));
        for (member, validator) in ValidatorIndex::enumerate(&self.validators) {
            names.push((validator.name, None));
            let accounts = (self.currencies.iter())
                .filter_map(|entry| derive_settlement_account(validator.name, entry.code));
            names.extend(accounts.map(|account| (account, Some(member))));
        }
        names
    }

    /// Returns whether a change after the block at `height` has reclaimed `name` for a new member or
    /// currency. A sequence of that name in that block is then not one of the present account.
    pub fn is_reclaimed_after(&self, name: &AccountId, height: Height) -> bool {
        let is_reserved =
            |genesis: &Self| (genesis.list_reserved_names().iter()).any(|entry| entry.0 == *name);
        self.iter_epochs().any(|epoch| {
            epoch.get_last_change().is_some_and(|certified| {
                certified.boundary.height >= height
                    && certified.change.reclaims_names()
                    && is_reserved(epoch)
                    && !epoch.get_previous_epoch().is_some_and(is_reserved)
            })
        })
    }
}

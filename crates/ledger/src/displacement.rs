//! The renaming of customers' accounts that have a name which a change needs.
//!
//! A name is known before the change that needs it is approved, so no check can keep it free.

use vatrena_types::{AccountId, BlockHeader, Digest, Genesis, Height, Role};

use crate::{AccountIndex, AccountState, Ledger};

const DISPLACED_PREFIX: &str = "displaced-";

/// A customer's account that [`vatrena_types::ChangeAction::ReclaimNames`] has renamed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Displacement {
    pub previous_name: AccountId,
    pub new_name: AccountId,
}

/// Returns whether `name` has the form of a renamed account's. Opening one after a boundary would give
/// its holder the earlier transactions of another account; see [`Ledger::find_earlier_account`].
pub(crate) fn is_displaced_name(name: &AccountId) -> bool {
    name.as_str().len() == AccountId::MAX_LENGTH && name.as_str().starts_with(DISPLACED_PREFIX)
}

/// The boundary's hash covers every earlier transaction, so none of them can have opened this name.
fn derive_new_name(boundary: &BlockHeader, name: &AccountId) -> AccountId {
    let digest = Digest::hash_value("vatrena/5/displaced", &(boundary.get_hash(), name));
    let text = format!("{DISPLACED_PREFIX}{digest}");
    (text[..AccountId::MAX_LENGTH].parse()).expect("hexadecimal digits are valid in a name")
}

/// Frees the names of the members, the issuers and the settlement accounts of `genesis`.
pub(crate) fn reclaim_names(
    ledger: &mut Ledger,
    genesis: &Genesis,
    boundary: &BlockHeader,
) -> Vec<Displacement> {
    let mut displacements = Vec::new();
    for (previous_name, owner) in genesis.list_reserved_names() {
        if let Some((index, account)) = ledger.find_account(&previous_name)
            && matches!(account.role, Role::Customer { member, .. } if Some(member) != owner)
        {
            let new_name = derive_new_name(boundary, &previous_name);
            ledger.rename_account(index, new_name);
            displacements.push(Displacement {
                previous_name,
                new_name,
            });
        }
    }
    displacements
}

impl Ledger {
    /// Returns the account that had `name` in the executed block at `height`, if one had. `genesis` must
    /// have every executed change.
    pub fn find_earlier_account(
        &self,
        genesis: &Genesis,
        name: &AccountId,
        height: Height,
    ) -> Option<(AccountIndex, &AccountState)> {
        let changes = genesis.iter_epochs().filter_map(Genesis::get_last_change);
        let displaced = (changes.take_while(|certified| certified.boundary.height >= height))
            .filter(|certified| certified.change.reclaims_names())
            .filter_map(|certified| self.find_account(&derive_new_name(&certified.boundary, name)));
        displaced.last().or_else(|| self.find_account(name))
    }
}

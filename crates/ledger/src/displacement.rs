//! The renaming of customers' accounts that have a name which a change needs.
//!
//! A name is known before the change that needs it is approved, so no check can keep it free.

use vatrena_types::{AccountId, Digest, Genesis, Height, Outcome, Role};

use crate::operations::{OperationResult, check_condition};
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
fn derive_new_name(boundary_hash: Digest, name: &AccountId) -> AccountId {
    let digest = Digest::hash_value("vatrena/5/displaced", &(boundary_hash, name));
    let text = format!("{DISPLACED_PREFIX}{digest}");
    (text[..AccountId::MAX_LENGTH].parse()).expect("hexadecimal digits are valid in a name")
}

/// Frees the names of the members, the issuers and the settlement accounts of `genesis`.
pub(crate) fn reclaim_names(
    ledger: &mut Ledger,
    genesis: &Genesis,
    boundary_hash: Digest,
) -> Vec<Displacement> {
    let mut displacements = Vec::new();
    for (previous_name, owner) in genesis.list_reserved_names() {
        if let Some((index, account)) = ledger.find_account(&previous_name)
            && matches!(account.role, Role::Customer { member, .. } if Some(member) != owner)
        {
            let new_name = derive_new_name(boundary_hash, &previous_name);
            ledger.rename_account(index, new_name);
            displacements.push(Displacement {
                previous_name,
                new_name,
            });
        }
    }
    displacements
}

/// Keeps the transactions of the earlier holders of its name from debiting `opened`. A transaction signs
/// only the payer's name and key, and a payment id also its member.
pub(crate) fn exclude_earlier_transactions(
    ledger: &Ledger,
    opened: &mut AccountState,
) -> OperationResult {
    let mut holders = ledger.iter_displaced_accounts(opened.id).peekable();
    // Retired sequences are not inherited, since any holder can retire almost all of them.
    if let Some(AccountState { sequences, .. }) = holders.peek()
        && (sequences.get_lowest_range()).is_some_and(|range| sequences.is_consumed(range.first))
    {
        opened.sequences = sequences.clone();
    }
    let is_new_key = holders.all(|holder| holder.key != opened.key);
    check_condition(is_new_key, Outcome::InvalidKey)
}

impl Ledger {
    /// Iterates over the renamed accounts that have had `name`, from the latest to the first.
    pub fn iter_displaced_accounts(&self, name: AccountId) -> impl Iterator<Item = &AccountState> {
        (self.network.reclaim_boundaries.iter())
            .filter_map(move |&hash| Some(self.find_account(&derive_new_name(hash, &name))?.1))
    }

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
            .filter_map(|certified| {
                self.find_account(&derive_new_name(certified.boundary.get_hash(), name))
            });
        displaced.last().or_else(|| self.find_account(name))
    }
}

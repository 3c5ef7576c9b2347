//! The approval of a change, and its effect on the accounts when its epoch begins.

use std::sync::Arc;

use vatrena_types::{
    AccountId, AccountStatus, BlockHeader, Change, ChangeAction, Digest, Genesis, Outcome, Role,
    Transaction, ValidatorIndex, decode,
};

use crate::displacement::{Displacement, is_displaced_name, reclaim_names};
use crate::operations::{OperationResult, check_condition};
use crate::{AccountState, Ledger, members};

/// The state that is in no account. A snapshot is taken only while no change is approved.
#[derive(Debug, Clone, Default)]
pub(crate) struct Network {
    genesis: Option<Arc<Genesis>>,
    /// With the network that it leads to.
    approved: Option<Arc<(Change, Genesis)>>,
    /// The hashes of the boundaries of the executed changes that reclaim names, from the latest to the first.
    pub reclaim_boundaries: Vec<Digest>,
}

impl Network {
    pub fn is_active_member(&self, member: ValidatorIndex) -> bool {
        (self.genesis.as_ref()).is_none_or(|genesis| genesis.is_active_member(member))
    }

    pub fn reserves_account(&self, name: AccountId) -> bool {
        (self.approved.as_ref())
            .is_some_and(|approved| approved.0.iter_new_accounts().any(|new| new == name))
            || (is_displaced_name(&name)
                && (self.genesis.as_ref()).is_some_and(|genesis| genesis.has_reclaimed_names()))
    }
}

impl Ledger {
    /// Sets what the accounts do not contain. `genesis` must be in the epoch of the last executed block.
    pub fn set_network(&mut self, genesis: &Genesis) {
        self.set_genesis(genesis);
        self.network.reclaim_boundaries = (genesis.iter_epochs())
            .filter_map(Genesis::get_last_change)
            .filter(|certified| certified.change.reclaims_names())
            .map(|certified| certified.boundary.get_hash())
            .collect();
    }

    /// Unlike [`Self::set_network`], it needs no history in `genesis`.
    fn set_genesis(&mut self, genesis: &Genesis) {
        self.set_id_retention(genesis.parameters.id_retention_days);
        self.network.genesis = Some(Arc::new(genesis.clone()));
    }

    /// Returns the change that a quorum of members has approved, until its epoch begins.
    pub fn get_approved_change(&self) -> Option<&Change> {
        self.network.approved.as_ref().map(|approved| &approved.0)
    }

    /// Applies the approved change. Call it after the block `boundary`. Returns the renamed accounts.
    ///
    /// # Panics
    ///
    /// If no change is approved.
    pub fn begin_epoch(&mut self, boundary: &BlockHeader) -> Vec<Displacement> {
        let approved = self.network.approved.take();
        let (change, genesis) = &*approved.expect("the caller has compared the boundary's digest");
        self.set_genesis(genesis);
        let displacements = if change.reclaims_names() {
            let boundary_hash = boundary.get_hash();
            self.network.reclaim_boundaries.insert(0, boundary_hash);
            reclaim_names(self, genesis, boundary_hash)
        } else {
            Vec::new()
        };
        for action in &change.actions {
            let account = match *action {
                ChangeAction::AddMember {
                    member: name,
                    admin_key,
                    ..
                } => {
                    let member = genesis.find_member(&name).expect("the change adds it");
                    AccountState::new(name, Role::Member { member }, admin_key)
                }
                ChangeAction::AddCurrency {
                    code,
                    issuer,
                    issuer_key,
                    ..
                } => AccountState::new(issuer, Role::Issuer { currency: code }, issuer_key),
                ChangeAction::SetAccountKey { account, key } => {
                    let (index, _) = (self.find_account(&account))
                        .expect("every member and issuer has an account");
                    let account = self.edit_account(index);
                    account.key = key;
                    // An issuer's second key may be the lost one.
                    if matches!(account.role, Role::Issuer { .. }) {
                        account.status = AccountStatus::Active;
                    }
                    continue;
                }
                _ => continue,
            };
            self.insert_account(account)
                .expect("the approved change has reserved or reclaimed the name");
        }
        members::clear_approvals(self);
        if let Some(directory) = self.get_directory().cloned() {
            members::adopt_directory(self, &directory);
        }
        displacements
    }
}

/// Records the approval of `member`. With that of a quorum, the change becomes the approved one.
pub(crate) fn approve_change(
    ledger: &mut Ledger,
    member: ValidatorIndex,
    transaction: &Transaction,
) -> OperationResult {
    let change: Change =
        decode(transaction.get_remittance()).map_err(|_| Outcome::InvalidChange)?;
    let genesis = (ledger.network.genesis.clone()).ok_or(Outcome::InvalidChange)?;
    check_condition(
        change.epoch == genesis.get_epoch() + 1
            && transaction.get_body().expires_at_ms <= change.expires_at_ms,
        Outcome::InvalidChange,
    )?;
    if let Some(approved) = ledger.get_approved_change() {
        return check_condition(*approved == change, Outcome::InvalidChange);
    }
    if !members::record_approval(ledger, member, change.compute_digest()) {
        return Ok(());
    }
    let has_free_names = change.iter_new_accounts().all(|name| {
        (ledger.find_account(&name))
            .is_none_or(|(_, holder)| change.reclaims_names() && holder.get_member().is_some())
    });
    check_condition(has_free_names, Outcome::AccountExists)?;
    // This checks every key, so a single member must not be able to cause it.
    let next = (genesis.preview_change(&change)).map_err(|_| Outcome::InvalidChange)?;
    // Only now do the accounts show a majority, by which a download recognizes this state.
    members::store_approval(ledger, member, change.compute_digest());
    ledger.network.approved = Some(Arc::new((change, next)));
    Ok(())
}

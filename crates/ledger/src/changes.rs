//! The approval of a change, and its effect on the accounts when its epoch begins.

use std::sync::Arc;

use vatrena_types::{
    AccountId, AccountStatus, BlockHeader, Change, ChangeAction, Genesis, Height, Outcome, Role,
    Transaction, ValidatorIndex, decode,
};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountState, Ledger, members, readiness};

/// The state that is in no account. A snapshot is taken only while no change is approved.
#[derive(Debug, Clone, Default)]
pub(crate) struct Network {
    genesis: Option<Arc<Genesis>>,
    /// The epochs that this ledger has ended, oldest first, each with its last height. It has no certificate of those
    /// changes, so `genesis` then lacks its history.
    ended_epochs: Vec<(Height, Arc<Genesis>)>,
    /// With the network that it leads to.
    approved: Option<Arc<(Change, Genesis)>>,
}

impl Network {
    pub fn get_genesis(&self) -> Option<&Genesis> {
        self.genesis.as_deref()
    }

    /// Returns the network as it was in the block at `height`. Call it only after [`Ledger::set_network`].
    pub fn find_epoch(&self, height: Height) -> &Genesis {
        let ended = self
            .ended_epochs
            .iter()
            .find(|(last_height, _)| height <= *last_height);
        let genesis = ended.map(|(_, genesis)| genesis).or(self.genesis.as_ref());
        genesis.expect("the network is set").find_epoch(height)
    }

    pub fn is_active_member(&self, member: ValidatorIndex) -> bool {
        (self.genesis.as_ref()).is_none_or(|genesis| genesis.is_active_member(member))
    }

    pub fn reserves_account(&self, name: AccountId) -> bool {
        (self.approved.as_ref())
            .is_some_and(|approved| approved.0.iter_new_accounts().any(|new| new == name))
    }
}

impl Ledger {
    /// Sets what the accounts do not contain. `genesis` must be in the epoch of the last executed block.
    pub fn set_network(&mut self, genesis: &Genesis) {
        self.rules = genesis.get_rules();
        self.network.genesis = Some(Arc::new(genesis.clone()));
    }

    /// Returns the change that a quorum of members has approved, until its epoch begins.
    pub fn get_approved_change(&self) -> Option<&Change> {
        self.network.approved.as_ref().map(|approved| &approved.0)
    }

    /// Applies the approved change. Call it after the block `boundary`.
    ///
    /// # Panics
    ///
    /// If no change is approved.
    pub fn begin_epoch(&mut self, boundary: &BlockHeader) {
        let approved = self.network.approved.take();
        let approved = approved.expect("the caller has compared the boundary's digest");
        let (change, mut genesis) = Arc::unwrap_or_clone(approved);
        let previous = self.network.get_genesis().expect("a change was approved");
        genesis.apply_boundary(previous, &change, boundary);
        self.network.ended_epochs.extend(
            self.network
                .genesis
                .take()
                .map(|previous| (boundary.height, previous)),
        );
        self.set_network(&genesis);
        let select_name = |name| match change.substitutes_name(name) {
            true => genesis.resolve_name(name),
            false => name,
        };
        for action in &change.actions {
            let account = match *action {
                ChangeAction::AddMember {
                    member: name,
                    admin_key,
                    ..
                } => {
                    let name = select_name(name);
                    let member = genesis.find_member(&name).expect("the change adds it");
                    AccountState::new(name, Role::Member { member }, admin_key)
                }
                ChangeAction::AddCurrency {
                    code,
                    issuer,
                    issuer_key,
                    ..
                } => AccountState::new(
                    select_name(issuer),
                    Role::Issuer { currency: code },
                    issuer_key,
                ),
                ChangeAction::SetAccountKey { account, key } => {
                    let (index, _) = (self.find_account(&select_name(account)))
                        .expect("every member and issuer has an account");
                    let account = self.edit_account(index);
                    account.key = key;
                    // An issuer's second key may be the lost one.
                    if matches!(account.role, Role::Issuer { .. }) {
                        account.status =
                            AccountStatus::create_issuer(None, account.status.get_max_payment());
                    }
                    continue;
                }
                _ => continue,
            };
            self.insert_account(account)
                .expect("the approved change has reserved or substituted the name");
        }
        members::clear_approvals(self);
        readiness::discard_retired_declarations(self, &change, &genesis);
        if let Some(directory) = self.get_directory().cloned() {
            members::adopt_directory(self, &directory);
        }
    }
}

/// Records the approval of `member`. With that of a quorum, the change becomes the approved one.
pub(crate) fn approve_change(
    ledger: &mut Ledger,
    member: ValidatorIndex,
    transaction: &Transaction,
) -> OperationResult {
    let (body, encoding) = (transaction.get_body(), transaction.get_remittance());
    let decode_change = || {
        (decode::<Change>(encoding).ok())
            .filter(|change| body.operation == change.select_operation())
            .ok_or(Outcome::InvalidChange)
    };
    // Decoding can take a hundred times as long as a payment of the same size, so it needs a majority.
    let digest = match ledger.rules.has_version_3() {
        true => Change::hash_encoding(encoding),
        false => decode_change()?.compute_digest(),
    };
    let (epoch, expires_at_ms) = Change::decode_validity(encoding).ok_or(Outcome::InvalidChange)?;
    let genesis = (ledger.network.genesis.clone()).ok_or(Outcome::InvalidChange)?;
    check_condition(
        epoch == genesis.get_epoch() + 1 && body.expires_at_ms <= expires_at_ms,
        Outcome::InvalidChange,
    )?;
    if let Some(approved) = ledger.get_approved_change() {
        return check_condition(approved.compute_digest() == digest, Outcome::InvalidChange);
    }
    if !members::record_approval(ledger, member, digest) {
        return Ok(());
    }
    let change = decode_change()?;
    let has_free_names = (change.iter_new_accounts())
        .all(|name| change.substitutes_name(name) || ledger.find_account(&name).is_none());
    check_condition(has_free_names, Outcome::AccountExists)?;
    // This checks every key, so a single member must not be able to cause it.
    let next = (genesis.preview_change(&change)).map_err(|_| Outcome::InvalidChange)?;
    // Rows that name only an agent resolve to the substitute, so none may have been paid to the old name.
    let has_only_needed_substitutes = change.iter_substituted_names().all(|name| {
        change.iter_new_accounts().any(|new| new == name)
            || (ledger.find_account(&name))
                .is_some_and(|(_, holder)| next.is_foreign_account(name, holder.role))
    });
    check_condition(has_only_needed_substitutes, Outcome::InvalidChange)?;
    readiness::check_activation(ledger, &change, &next)?;
    // Only now do the accounts show a majority, by which a download recognizes this state.
    members::store_approval(ledger, member, digest);
    ledger.network.approved = Some(Arc::new((change, next)));
    Ok(())
}

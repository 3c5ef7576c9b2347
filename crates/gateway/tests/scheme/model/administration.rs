//! What operators and time do to the network: directories, changes, blocks, keys, midnights and restarts.

use std::sync::Arc;

use rand::{RngExt, seq::IndexedRandom};
use vatrena_client::Keyring;
use vatrena_ledger::{Ledger, StateTree};
use vatrena_types::testing::{derive_key, parse_account};
use vatrena_types::{
    Blocks, ChangeAction, FormerRoutingIds, MemberStatus, Operation, ProtocolVersion, RoutingId,
    ValidatorIndex, VersionedAction, decode, encode,
};

use super::{Check, Defect, Run, list_payers, require};
use crate::banks::get_account;
use crate::xml::*;

/// The time before midnight at which a day's steps run, in half of the cases. It is below the instant timeout.
const MIDNIGHT_MARGIN_MS: u64 = 1_000;

impl Run {
    pub fn get_moved_bic_owner(&self) -> usize {
        let id = MOVED_BIC.parse().unwrap();
        let mut profiles = self.banks.directory.members.iter();
        profiles.position(|profile| profile.is_agent(&id)).unwrap()
    }

    /// Some days pass, since the rule for a moved BIC depends on the days since the activation.
    pub fn activate_version_4(&mut self) -> Check {
        if self.defect != Some(Defect::DirectoryUnchecked) {
            self.banks.activate_version(ProtocolVersion::VERSION_4);
        }
        (self.permanent_directories).push(self.banks.directory.clone());
        (0..self.random.random_range(0..3)).try_for_each(|_| self.pass_midnight())
    }

    /// Each bank pays while it has [`MOVED_BIC`]. The ledger does not record these moves.
    pub fn move_bic_before_version_3(&mut self) -> Check {
        for bank in 0..BICS.len() {
            self.banks.move_bic(bank);
            (0..4).try_for_each(|_| self.send_transfer())?;
        }
        self.banks.activate_version(ProtocolVersion::VERSION_3);
        Ok(())
    }

    /// Moves [`MOVED_BIC`]. Under version 4, it also tries to add, remove and reorder ids.
    pub fn change_directory(&mut self) -> Check {
        let bank = self.choose_bank();
        if self.permanent_directories.is_empty() {
            self.banks.move_bic(bank);
        } else {
            self.edit_permanent_directory(bank)?;
        }
        if self.defect == Some(Defect::FormerIdsIgnored) {
            self.banks.former_ids = FormerRoutingIds::default();
        }
        self.check_old_deliveries()
    }

    fn edit_permanent_directory(&mut self, bank: usize) -> Check {
        let (previous, former_ids) = (self.banks.directory.clone(), self.banks.former_ids.clone());
        let text = self.choose_text(&[MOVED_BIC, "BANKEEEE001", "BANKFFFF", "BANKFFFF001", "123"]);
        let (id, mut next) = (text.parse::<RoutingId>().unwrap(), previous.clone());
        match self.random.random_range(0..6) {
            0 => next.members[bank].routing_ids.reverse(),
            1 => drop(next.members[bank].routing_ids.pop()),
            edit_index => {
                for profile in next.members.iter_mut().filter(|_| edit_index == 2) {
                    profile.routing_ids.retain(|other| *other != id);
                }
                next.members[bank].routing_ids.push(id.clone());
            }
        }
        let is_growth = previous
            .members
            .iter()
            .zip(&next.members)
            .all(|(old, new)| {
                let is_free = |id: &RoutingId| {
                    let mut others = previous
                        .members
                        .iter()
                        .filter(|other| other.name != old.name);
                    let overlaps =
                        |other: &RoutingId| other.covers_agent(id) || id.covers_agent(other);
                    others.all(|other| !other.routing_ids.iter().any(overlaps))
                        && former_ids.iter_owners(id).all(|owner| owner == old.name)
                };
                (new.routing_ids.strip_prefix(&old.routing_ids[..]))
                    .is_some_and(|added_ids| added_ids.iter().all(is_free))
            });
        let is_adopted = self.banks.replace_directory(next.clone());
        require!(
            is_adopted == is_growth
                && self.banks.get_ledger().get_directory() == Some(&self.banks.directory),
            "invariant 4: is_adopted is {is_adopted} for {next:?} after {previous:?} and {former_ids:?}"
        );
        let result = if is_adopted { "adopted" } else { "refused" };
        self.count_event(format!("directory {result} under version 4"));
        (self.permanent_directories).push(self.banks.directory.clone());
        Ok(())
    }

    /// Crosses midnight. The reservations stay open if the clock was just before it.
    pub fn pass_midnight(&mut self) -> Check {
        let next_day = self.banks.get_today().add_days(1);
        let times_ms = [
            next_day.get_start_ms(),
            next_day.add_days(1).get_start_ms() - MIDNIGHT_MARGIN_MS,
        ];
        (self.banks).advance_time(*times_ms.choose(&mut self.random).unwrap());
        self.check_balances()?;
        self.check_old_deliveries()
    }

    /// Suspends a bank for a few payments.
    pub fn toggle_suspension(&mut self) -> Check {
        let bank = ValidatorIndex::from_usize(self.choose_bank());
        let member = self.banks.network.genesis.validators[bank].name;
        let set_status = |status| vec![ChangeAction::SetStatus { member, status }];
        self.banks.apply_change(set_status(MemberStatus::Suspended));
        self.send_messages()?;
        self.banks.apply_change(set_status(MemberStatus::Active));
        Ok(())
    }

    /// Blocks a settlement account for a few payments.
    pub fn toggle_blocks(&mut self) -> Check {
        let (issuer, account) = (parse_account("issuer-eur"), get_account(self.choose_bank()));
        let set_blocks = |blocks| Operation::SetBlocks { account, blocks };
        let [debits, credits] = self.random.random();
        (self.banks).settle_operation(issuer, set_blocks(Blocks { debits, credits }));
        self.send_messages()?;
        (self.banks).settle_operation(issuer, set_blocks(Blocks::default()));
        Ok(())
    }

    fn send_messages(&mut self) -> Check {
        self.send_answer()?;
        self.send_transfer()?;
        self.resend_transfer()?;
        self.send_follow_up()
    }

    pub fn rotate_account_keys(&mut self) -> Check {
        self.banks.key = derive_key(&self.random.random::<u64>().to_string());
        let key = self.banks.key.get_public_key();
        for bank in 0..BICS.len() {
            let member = self.banks.network.genesis.validators[bank].name;
            for account in list_payers(bank).map(|name| parse_account(&name)) {
                (self.banks).settle_operation(member, Operation::RotateKey { account, key });
            }
        }
        Ok(())
    }

    /// Returns the keyring of a new instance of the gateway of `bank`.
    fn copy_keyring(&self, bank: usize) -> Keyring {
        let mut keyring = Keyring::default();
        let text = self.banks.keyrings[bank].format_pem(self.defect != Some(Defect::OldKeyLost));
        keyring.add_pem(&text).unwrap();
        keyring
    }

    pub fn rotate_encryption_key(&mut self) -> Check {
        let bank = self.choose_bank();
        let (member, mut keyring) = (
            self.banks.network.genesis.validators[bank].name,
            self.copy_keyring(bank),
        );
        let key = keyring.add_key(member, self.random.random(), self.random.random());
        self.banks.keyrings[bank] = Arc::new(keyring);
        (self.banks).apply_change(vec![
            VersionedAction::SetEncryptionKey { member, key }.into(),
        ]);
        self.check_old_deliveries()
    }

    /// Restarts the executing node from a snapshot, and a gateway from its files.
    pub fn restart_processes(&mut self) -> Check {
        let mut snapshot = encode(self.banks.get_ledger().get_accounts());
        self.send_transfer()?;
        if self.defect != Some(Defect::RestartLosesLastBlock) {
            snapshot = encode(self.banks.get_ledger().get_accounts());
        }
        let mut ledger = Ledger::from_accounts(decode(&snapshot).unwrap()).unwrap();
        ledger.set_network(&self.banks.network.genesis);
        (ledger.check_conservation()).map_err(|error| error.to_string())?;
        let ledgers = self.banks.get_ledgers();
        ledgers.executing = ledger;
        let [root, replayed_root] = [&ledgers.executing, &ledgers.replaying]
            .map(|ledger| StateTree::new(ledger.get_accounts()).get_root());
        require!(
            root == replayed_root,
            "invariant 8: the restarted ledger has the root {root}, and the replayed one {replayed_root}"
        );
        let bank = self.choose_bank();
        self.banks.first_cached_index = self.banks.log.len();
        self.banks.keyrings[bank] = Arc::new(self.copy_keyring(bank));
        self.check_old_deliveries()
    }
}

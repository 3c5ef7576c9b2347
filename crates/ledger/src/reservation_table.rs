//! The storage of open reservations.
//!
//! They are in *pages*, which are leaves of the state tree among the accounts. So snapshots and state transfer
//! carry them, no leaf grows with one payer's reservations, and a checkpoint hashes only the changed pages.
//! A new reservation takes the lowest free slot, and a page is appended if there is none.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::Arc,
};

use vatrena_types::{AccountStatus, PublicKey, Reservation, ReservationKey, Role, ValidatorIndex};

use crate::{AccountIndex, AccountState, Ledger, LedgerError};

const PAGE_SLOT_COUNT: usize = 32;
/// It is not in the table of names, so an account can have it too.
const PAGE_NAME: &str = "reservations";

/// The leaf index of a page, and the index of a slot in it.
pub(crate) type SlotIndex = (AccountIndex, u32);

/// A function of the pages, so a snapshot does not store it.
#[derive(Debug, Clone, Default)]
pub(crate) struct ReservationTable {
    /// Never iterated, so its order affects no result.
    slots: foldhash::HashMap<ReservationKey, SlotIndex>,
    deadlines: BTreeSet<(u64, SlotIndex)>,
    free_slots: BinaryHeap<Reverse<SlotIndex>>,
    /// By the payer's member.
    counts: BTreeMap<ValidatorIndex, u32>,
    pub page_count: usize,
}

impl ReservationTable {
    pub fn find_slot(&self, key: ReservationKey) -> Option<SlotIndex> {
        self.slots.get(&key).copied()
    }

    pub fn find_expired(&self, timestamp_ms: u64) -> Option<SlotIndex> {
        let &(deadline_ms, slot) = self.deadlines.first()?;
        (deadline_ms < timestamp_ms).then_some(slot)
    }

    pub fn count_reservations(&self, member: ValidatorIndex) -> u32 {
        self.counts.get(&member).copied().unwrap_or(0)
    }

    /// Records the page at `page_index` of `accounts`.
    pub fn add_page(&mut self, accounts: &[AccountState], page_index: AccountIndex) {
        self.page_count += 1;
        for (index, slot) in (0..).zip(get_slots(&accounts[page_index as usize])) {
            match slot {
                Some(reservation) => {
                    self.add_reservation(accounts, (page_index, index), reservation)
                }
                None => self.free_slots.push(Reverse((page_index, index))),
            }
        }
    }

    fn add_reservation(
        &mut self,
        accounts: &[AccountState],
        slot: SlotIndex,
        reservation: &Reservation,
    ) {
        self.slots
            .extend(reservation.keys.iter().flatten().map(|&key| (key, slot)));
        self.deadlines.insert((reservation.deadline_ms, slot));
        *self.edit_count(accounts, reservation) += 1;
    }

    fn remove_reservation(
        &mut self,
        accounts: &[AccountState],
        slot: SlotIndex,
        reservation: &Reservation,
    ) {
        for key in reservation.keys.iter().flatten() {
            self.slots.remove(key);
        }
        self.deadlines.remove(&(reservation.deadline_ms, slot));
        self.free_slots.push(Reverse(slot));
        *self.edit_count(accounts, reservation) -= 1;
    }

    fn edit_count(&mut self, accounts: &[AccountState], reservation: &Reservation) -> &mut u32 {
        let member = accounts[reservation.origin.payer_index as usize].get_member();
        self.counts
            .entry(member.expect("a payer is a customer"))
            .or_default()
    }
}

/// An account has no slots.
pub(crate) fn get_slots(leaf: &AccountState) -> &[Option<Reservation>] {
    match &leaf.status {
        AccountStatus::Reservations(slots) => slots,
        _ => &[],
    }
}

impl Ledger {
    /// Returns the open reservation of the payment that has `key`.
    pub fn find_reservation(&self, key: ReservationKey) -> Option<&Reservation> {
        Some(self.get_reservation(self.reservations.find_slot(key)?))
    }

    pub(crate) fn get_reservation(&self, (page_index, index): SlotIndex) -> &Reservation {
        let slot = &get_slots(self.get_account(page_index))[index as usize];
        slot.as_ref().expect("the table names only occupied slots")
    }

    pub(crate) fn insert_reservation(&mut self, reservation: Reservation) {
        if self.reservations.free_slots.is_empty() {
            let name = PAGE_NAME.parse().expect("the name is valid");
            let role = Role::Member {
                member: ValidatorIndex(0),
            };
            let page = AccountState {
                status: AccountStatus::Reservations(Arc::new(vec![None; PAGE_SLOT_COUNT])),
                ..AccountState::new(name, role, PublicKey([0; 32]))
            };
            self.insert_account(page)
                .expect("a page needs no free name");
        }
        let Reverse(slot) = self
            .reservations
            .free_slots
            .pop()
            .expect("a page was added");
        self.reservations
            .add_reservation(&self.accounts, slot, &reservation);
        *self.edit_slot(slot) = Some(reservation);
    }

    pub(crate) fn remove_reservation(&mut self, slot: SlotIndex) -> Reservation {
        let reservation = self
            .edit_slot(slot)
            .take()
            .expect("the table names only occupied slots");
        self.reservations
            .remove_reservation(&self.accounts, slot, &reservation);
        reservation
    }

    fn edit_slot(&mut self, (page_index, index): SlotIndex) -> &mut Option<Reservation> {
        let AccountStatus::Reservations(slots) = &mut self.edit_account(page_index).status else {
            unreachable!("the table names only pages");
        };
        &mut Arc::make_mut(slots)[index as usize]
    }

    /// Checks that each account's reserved amount is the sum of its open reservations.
    pub(crate) fn check_reserved_amounts(&self) -> Result<(), LedgerError> {
        let mut sums = BTreeMap::<AccountIndex, u128>::new();
        for reservation in self.accounts.iter().flat_map(get_slots).flatten() {
            *sums.entry(reservation.origin.payer_index).or_default() +=
                u128::from(reservation.amount);
        }
        for (index, account) in (0..).zip(&self.accounts) {
            let (actual, expected) = (
                account.status.get_reserved_amount(),
                sums.get(&index).copied().unwrap_or(0),
            );
            if u128::from(actual) != expected {
                return Err(LedgerError::WrongReservedAmount {
                    account: account.id,
                    actual,
                    expected,
                });
            }
        }
        Ok(())
    }
}

//! The storage of open reservations.
//!
//! They are in *pages*, which are leaves of the state tree among the accounts. So snapshots and state transfer
//! carry them, no leaf grows with one payer's reservations, and a checkpoint hashes only the changed pages.
//! A new reservation takes the lowest free slot, and a page is appended if there is none.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vatrena_types::{
    AccountStatus, Operation, PublicKey, Reservation, ReservationKey, Role, Transaction,
    ValidatorIndex, prefetch_value,
};

use crate::lookahead::PREFETCH_TRANSACTIONS;
use crate::{AccountIndex, AccountState, Ledger, LedgerError};

const PAGE_SLOT_COUNT: usize = u32::BITS as usize;
/// It is not in the table of names, so an account can have it too.
const PAGE_NAME: &str = "reservations";

/// The index of a page among the pages, and the index of a slot in it.
pub(crate) type SlotIndex = (u32, u32);

#[derive(Debug, Clone)]
struct PageSummary {
    leaf_index: AccountIndex,
    /// One bit per slot.
    free_mask: u32,
    /// No reservation of the page has an earlier deadline. An answer does not raise it, so it costs no search.
    min_deadline_ms: u64,
}

/// A function of the pages, so a snapshot does not store it.
#[derive(Debug, Clone, Default)]
pub(crate) struct ReservationTable {
    /// Never iterated, so its order affects no result.
    slots: foldhash::HashMap<ReservationKey, SlotIndex>,
    pages: Vec<PageSummary>,
    pages_with_space: BTreeSet<u32>,
    /// By the payer's member.
    counts: Vec<u32>,
}

impl ReservationTable {
    #[inline]
    pub fn find_slot(&self, key: ReservationKey) -> Option<SlotIndex> {
        self.slots.get(&key).copied()
    }

    #[inline]
    fn prefetch_keys(&self, keys: impl Iterator<Item = ReservationKey>) {
        keys.for_each(|key| _ = std::hint::black_box(self.find_slot(key)));
    }

    pub fn count_pages(&self) -> usize {
        self.pages.len()
    }

    pub fn count_reservations(&self, member: ValidatorIndex) -> u32 {
        self.counts.get(usize::from(member)).copied().unwrap_or(0)
    }

    /// Records the page at `leaf_index` of `accounts`.
    pub fn add_page(&mut self, accounts: &[AccountState], leaf_index: AccountIndex) {
        let page_index = self.pages.len() as u32;
        self.pages.push(PageSummary {
            leaf_index,
            free_mask: u32::MAX,
            min_deadline_ms: u64::MAX,
        });
        self.pages_with_space.insert(page_index);
        for (index, slot) in (0..u32::BITS).zip(get_slots(&accounts[leaf_index as usize])) {
            if let Some(reservation) = slot {
                self.add_reservation(accounts, (page_index, index), reservation);
            }
        }
    }

    fn find_free_slot(&self) -> Option<SlotIndex> {
        let &page_index = self.pages_with_space.first()?;
        Some((
            page_index,
            self.pages[page_index as usize].free_mask.trailing_zeros(),
        ))
    }

    fn add_reservation(
        &mut self,
        accounts: &[AccountState],
        slot: SlotIndex,
        reservation: &Reservation,
    ) {
        for &key in reservation.keys.iter().flatten() {
            self.slots.insert(key, slot);
        }
        let page = &mut self.pages[slot.0 as usize];
        page.min_deadline_ms = page.min_deadline_ms.min(reservation.deadline_ms);
        page.free_mask &= !(1 << slot.1);
        if page.free_mask == 0 {
            self.pages_with_space.remove(&slot.0);
        }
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
        let page = &mut self.pages[slot.0 as usize];
        if page.free_mask == 0 {
            self.pages_with_space.insert(slot.0);
        }
        page.free_mask |= 1 << slot.1;
        *self.edit_count(accounts, reservation) -= 1;
    }

    fn edit_count(&mut self, accounts: &[AccountState], reservation: &Reservation) -> &mut u32 {
        let member = accounts[reservation.origin.payer_index as usize].get_member();
        let index = usize::from(member.expect("a payer is a customer"));
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        &mut self.counts[index]
    }

    /// Returns the first `max_count` slots whose deadline is before `timestamp_ms`. The caller must remove them.
    pub fn take_expired_slots(
        &mut self,
        accounts: &[AccountState],
        timestamp_ms: u64,
        max_count: usize,
    ) -> Vec<SlotIndex> {
        let mut expired = Vec::new();
        for (page, page_index) in self.pages.iter_mut().zip(0..) {
            if page.min_deadline_ms >= timestamp_ms || expired.len() == max_count {
                continue;
            }
            page.min_deadline_ms = u64::MAX;
            for (slot, index) in get_slots(&accounts[page.leaf_index as usize])
                .iter()
                .zip(0..)
            {
                match slot {
                    Some(reservation)
                        if reservation.deadline_ms < timestamp_ms && expired.len() < max_count =>
                    {
                        expired.push((page_index, index))
                    }
                    Some(reservation) => {
                        page.min_deadline_ms = page.min_deadline_ms.min(reservation.deadline_ms)
                    }
                    None => {}
                }
            }
        }
        expired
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
        let leaf_index = self.reservations.pages[page_index as usize].leaf_index;
        let slot = &get_slots(self.get_account(leaf_index))[index as usize];
        slot.as_ref().expect("the table names only occupied slots")
    }

    /// Loads into the cache what the instant payments and the answers in `group` need. It changes no result.
    pub(crate) fn prefetch_reservations(&self, group: &[Transaction]) {
        let mut slots = [None; PREFETCH_TRANSACTIONS];
        for (slot, transaction) in slots.iter_mut().zip(group) {
            match transaction.get_body().operation {
                Operation::Accept { payment } | Operation::Reject { payment, .. } => {
                    *slot = self.reservations.find_slot(payment)
                }
                Operation::Reserve { .. } => self.reservations.prefetch_keys(
                    transaction
                        .get_id_digests()
                        .iter()
                        .map(|&digest| digest.into()),
                ),
                _ => {}
            }
        }
        let slots = slots.iter().flatten();
        for &(page_index, index) in slots.clone() {
            let leaf_index = self.reservations.pages[page_index as usize].leaf_index;
            prefetch_value(&get_slots(self.get_account(leaf_index))[index as usize]);
        }
        for reservation in slots.map(|&slot| self.get_reservation(slot)) {
            prefetch_value(self.get_account(reservation.origin.payer_index));
            self.reservations
                .prefetch_keys(reservation.keys[1..].iter().flatten().copied());
        }
    }

    pub(crate) fn insert_reservation(&mut self, reservation: Reservation) {
        if self.reservations.pages_with_space.is_empty() {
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
        let slot = self
            .reservations
            .find_free_slot()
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
        let leaf_index = self.reservations.pages[page_index as usize].leaf_index;
        let AccountStatus::Reservations(slots) = &mut self.edit_account(leaf_index).status else {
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

//! Instant payments: `Reserve`, `Accept`, `Reject` and the expiry of reservations.

use vatrena_types::{
    Height, Outcome, ReasonCode, Reservation, ReservationKey, ReservationOrigin, Resolution,
    Transaction,
};

use crate::operations::{OperationResult, check_condition};
use crate::reservation_table::SlotIndex;
use crate::{AccountIndex, Ledger, transfers};

/// The open reservations of all payers of one member.
pub const MAX_MEMBER_RESERVATIONS: u32 = 65_536;
/// From protocol version 3 on, further timeouts wait for the next block, so that its results fit one record.
const MAX_BLOCK_TIMEOUTS: usize = 100_000;

/// The block in progress. It is no part of the state between two blocks.
#[derive(Debug, Clone, Default)]
pub(crate) struct OpenBlock {
    height: Height,
    timestamp_ms: u64,
    reservation_count: u32,
    resolutions: Vec<Resolution>,
}

impl Ledger {
    /// Call it before the first transaction of a block, also of an empty one. It ends the reservations whose
    /// deadline is before `timestamp_ms`, up to a limit. A repeated call for the same block has no effect.
    pub fn begin_block(&mut self, height: Height, timestamp_ms: u64) {
        if std::mem::replace(&mut self.block.height, height) == height {
            return;
        }
        (self.block.timestamp_ms, self.block.reservation_count) = (timestamp_ms, 0);
        let max_count = match self.rules.has_version_3() {
            true => MAX_BLOCK_TIMEOUTS,
            false => usize::MAX,
        };
        for slot in self
            .reservations
            .take_expired_slots(&self.accounts, timestamp_ms, max_count)
        {
            let reservation = release_funds(self, slot);
            record_resolution(self, &reservation, Outcome::TimedOut, None);
        }
    }

    /// Call it after the last transaction of a block. Returns the block's resolutions, in the order of their
    /// `Reserve`s in the log.
    pub fn finish_block(&mut self) -> Vec<Resolution> {
        let mut resolutions = std::mem::take(&mut self.block.resolutions);
        resolutions.sort_unstable_by_key(|resolution| {
            (resolution.origin.height, resolution.origin.ordinal)
        });
        resolutions
    }
}

/// Opens a reservation. The checks that `Reserve` shares with `Pay` have passed.
pub(crate) fn reserve_funds(
    ledger: &mut Ledger,
    transaction: &Transaction,
    (payer_index, payee_index): (AccountIndex, AccountIndex),
    amount: u64,
    accepted_at_ms: Option<u64>,
    timestamp_ms: u64,
) -> OperationResult {
    let deadline_ms = ledger
        .rules
        .compute_deadline_ms(accepted_at_ms, timestamp_ms);
    check_condition(timestamp_ms <= deadline_ms, Outcome::TooLate)?;
    let payer = ledger.get_account(payer_index);
    transfers::check_funds(payer, amount, Some(payer.credit_limit))?;
    let member = payer.get_member().ok_or(Outcome::NotPermitted)?;
    let has_capacity = ledger.reservations.count_reservations(member) < MAX_MEMBER_RESERVATIONS;
    // After an outage that is longer than the id window, a deferred timeout can outlast its ids.
    let digests = transaction.get_id_digests();
    let has_open_id = ledger.rules.has_version_3()
        && (digests.iter()).any(|&digest| ledger.reservations.find_slot(digest.into()).is_some());
    check_condition(has_capacity && !has_open_id, Outcome::MemberLimit)?;

    // The sum is at most the balance plus the credit limit, each of which is below 2^63.
    let status = &mut ledger.edit_account(payer_index).status;
    status.set_reserved_amount(status.get_reserved_amount() + amount);
    ledger.insert_reservation(Reservation {
        origin: ReservationOrigin {
            transaction_id: transaction.get_id(),
            height: ledger.block.height,
            ordinal: ledger.block.reservation_count,
            claim_date: transaction.compute_claim_date(timestamp_ms),
            payer_index,
            payee_index,
        },
        keys: std::array::from_fn(|index| digests.get(index).map(|&digest| digest.into())),
        amount,
        deadline_ms,
    });
    ledger.block.reservation_count += 1;
    Ok(())
}

/// Settles the reservation with `key`. If the transfer fails, the payment is declined.
pub(crate) fn accept_payment(
    ledger: &mut Ledger,
    signer: AccountIndex,
    key: ReservationKey,
) -> OperationResult {
    let reservation = release_funds(ledger, find_answered_slot(ledger, signer, key)?);
    let payer = reservation.origin.payer_index;
    // The funds were covered when they were reserved, so a lower credit limit does not matter.
    let result = transfers::check_parties(ledger, payer, signer)
        .and_then(|()| transfers::move_funds(ledger, payer, signer, reservation.amount));
    let (outcome, reason) = match result {
        Ok(()) => (Outcome::Settled, None),
        Err(Outcome::InvalidAmount) => (Outcome::Declined, Some(ReasonCode::AMOUNT_NOT_ALLOWED)),
        Err(_) => (Outcome::Declined, Some(ReasonCode::BLOCKED_ACCOUNT)),
    };
    record_resolution(ledger, &reservation, outcome, reason);
    result
}

pub(crate) fn reject_payment(
    ledger: &mut Ledger,
    signer: AccountIndex,
    key: ReservationKey,
    reason: ReasonCode,
) -> OperationResult {
    let reservation = release_funds(ledger, find_answered_slot(ledger, signer, key)?);
    record_resolution(ledger, &reservation, Outcome::Declined, Some(reason));
    Ok(())
}

/// Another account than the payee cannot tell whether the reservation exists.
fn find_answered_slot(
    ledger: &Ledger,
    signer: AccountIndex,
    key: ReservationKey,
) -> OperationResult<SlotIndex> {
    let slot = ledger.reservations.find_slot(key);
    let is_answerable = |&slot: &SlotIndex| {
        let reservation = ledger.get_reservation(slot);
        reservation.origin.payee_index == signer
            && reservation.deadline_ms >= ledger.block.timestamp_ms
    };
    slot.filter(is_answerable).ok_or(Outcome::NotReserved)
}

fn release_funds(ledger: &mut Ledger, slot: SlotIndex) -> Reservation {
    let reservation = ledger.remove_reservation(slot);
    let status = &mut ledger.edit_account(reservation.origin.payer_index).status;
    status.set_reserved_amount(status.get_reserved_amount() - reservation.amount);
    reservation
}

fn record_resolution(
    ledger: &mut Ledger,
    reservation: &Reservation,
    outcome: Outcome,
    reason: Option<ReasonCode>,
) {
    ledger.block.resolutions.push(Resolution {
        origin: reservation.origin,
        outcome,
        reason,
    });
}

//! The open reservations of the reference ledger.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{PaymentRecord, Verdict};

const MAX_MEMBER_RESERVATIONS: u32 = 65_536;
/// The limit of protocol version 3, which every benchmark runs.
const MAX_BLOCK_TIMEOUTS: usize = 100_000;

struct Reservation {
    payment: PaymentRecord,
    key: [u8; 16],
    deadline_ms: u64,
    /// The lowest index that no other reservation had at its opening. Timeouts follow this order.
    slot: usize,
}

pub(super) struct Reservations {
    timeout_ms: u64,
    /// By serial number, which follows the log. The deadlines have the same order.
    open: BTreeMap<u64, Reservation>,
    serials: HashMap<[u8; 16], u64>,
    next_serial: u64,
    /// Those below the highest slot that was ever used.
    free_slots: BTreeSet<usize>,
    /// By the payer's member.
    counts: Vec<u32>,
    /// Those of the block in progress, by serial number.
    resolutions: BTreeMap<u64, (PaymentRecord, Verdict)>,
}

impl Reservations {
    pub fn new(member_count: usize, timeout_ms: u64) -> Self {
        Self {
            timeout_ms,
            open: BTreeMap::new(),
            serials: HashMap::new(),
            next_serial: 0,
            free_slots: BTreeSet::new(),
            counts: vec![0; member_count],
            resolutions: BTreeMap::new(),
        }
    }

    /// Returns false if the payer's member has too many.
    pub fn open_reservation(
        &mut self,
        payment: PaymentRecord,
        key: [u8; 16],
        timestamp_ms: u64,
    ) -> bool {
        if *self.edit_count(&payment) == MAX_MEMBER_RESERVATIONS {
            return false;
        }
        *self.edit_count(&payment) += 1;
        self.next_serial += 1;
        self.serials.insert(key, self.next_serial);
        let deadline_ms = timestamp_ms + self.timeout_ms;
        let slot = self.free_slots.pop_first().unwrap_or(self.open.len());
        self.open.insert(
            self.next_serial,
            Reservation {
                payment,
                key,
                deadline_ms,
                slot,
            },
        );
        true
    }

    /// Ends the reservations whose deadline is before `timestamp_ms`, up to the limit of a block.
    pub fn expire_reservations(&mut self, timestamp_ms: u64) -> Vec<PaymentRecord> {
        let mut expired = Vec::from_iter(
            (self.open.iter())
                .take_while(|(_, reservation)| reservation.deadline_ms < timestamp_ms)
                .map(|(&serial, reservation)| (reservation.slot, serial)),
        );
        expired.sort_unstable();
        (expired.into_iter().take(MAX_BLOCK_TIMEOUTS))
            .map(|(_, serial)| self.end_reservation(serial, Verdict::TimedOut))
            .collect()
    }

    /// Ends the reservation with `key`, if it is open, `signer` is its payee and its deadline is not before
    /// `timestamp_ms`.
    pub fn answer_reservation(
        &mut self,
        signer: u32,
        key: [u8; 16],
        verdict: Verdict,
        timestamp_ms: u64,
    ) -> Option<PaymentRecord> {
        let serial = *self.serials.get(&key)?;
        let reservation = &self.open[&serial];
        (reservation.payment.payee == signer && reservation.deadline_ms >= timestamp_ms)
            .then(|| self.end_reservation(serial, verdict))
    }

    /// Returns the resolutions since the last call, in the order of their reservations.
    pub fn take_resolutions(&mut self) -> impl Iterator<Item = (PaymentRecord, Verdict)> + use<> {
        std::mem::take(&mut self.resolutions).into_values()
    }

    fn end_reservation(&mut self, serial: u64, verdict: Verdict) -> PaymentRecord {
        let Reservation {
            payment, key, slot, ..
        } = self.open.remove(&serial).expect("it is open");
        self.free_slots.insert(slot);
        self.serials.remove(&key);
        *self.edit_count(&payment) -= 1;
        self.resolutions.insert(serial, (payment, verdict));
        payment
    }

    fn edit_count(&mut self, payment: &PaymentRecord) -> &mut u32 {
        let member = payment.payer as usize % self.counts.len();
        &mut self.counts[member]
    }
}

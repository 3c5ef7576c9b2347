//! The open reservations of the reference ledger.

use std::collections::{BTreeMap, HashMap};

use super::{PaymentRecord, Verdict};

const MAX_MEMBER_RESERVATIONS: u32 = 65_536;

struct Reservation {
    payment: PaymentRecord,
    key: [u8; 16],
    deadline_ms: u64,
}

pub(super) struct Reservations {
    timeout_ms: u64,
    /// By serial number, which follows the log. The deadlines have the same order.
    open: BTreeMap<u64, Reservation>,
    serials: HashMap<[u8; 16], u64>,
    next_serial: u64,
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
        self.open.insert(
            self.next_serial,
            Reservation {
                payment,
                key,
                deadline_ms,
            },
        );
        true
    }

    /// Ends one reservation whose deadline is before `timestamp_ms`.
    pub fn expire_reservation(&mut self, timestamp_ms: u64) -> Option<PaymentRecord> {
        let (&serial, first) = self.open.first_key_value()?;
        (first.deadline_ms < timestamp_ms).then(|| self.end_reservation(serial, Verdict::TimedOut))
    }

    /// Ends the reservation with `key`, if it is open and `signer` is its payee.
    pub fn answer_reservation(
        &mut self,
        signer: u32,
        key: [u8; 16],
        verdict: Verdict,
    ) -> Option<PaymentRecord> {
        let serial = *self.serials.get(&key)?;
        (self.open[&serial].payment.payee == signer).then(|| self.end_reservation(serial, verdict))
    }

    /// Returns the resolutions since the last call, in the order of their reservations.
    pub fn take_resolutions(&mut self) -> impl Iterator<Item = (PaymentRecord, Verdict)> + use<> {
        std::mem::take(&mut self.resolutions).into_values()
    }

    fn end_reservation(&mut self, serial: u64, verdict: Verdict) -> PaymentRecord {
        let Reservation { payment, key, .. } = self.open.remove(&serial).expect("it is open");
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

//! Derives the sequences of a file that has no sequence column.
//!
//! Each payer's rows take consecutive sequences from a start that the batch id determines, in an
//! order that their content determines. Re-saving or re-sorting the file therefore changes nothing,
//! and the whole batch adds one range to the payer's state.

use vatrena_types::{Digest, encode};

use super::plan::Payment;
use crate::client_state::derive_first_sequence;

pub fn derive_batch_start(batch_id: &str) -> u64 {
    let Digest(digest) = Digest::hash_bytes("vatrena/1/payment-file", &encode(batch_id));
    derive_first_sequence(u64::from_le_bytes(std::array::from_fn(|index| {
        digest[index]
    })))
}

/// Sets the sequence of every payment, counting up from `first_sequence` for each payer.
pub fn assign_sequences(payments: &mut [Payment], first_sequence: u64) {
    let mut sorted: Vec<&mut Payment> = payments.iter_mut().collect();
    sorted.sort_by(|left, right| left.get_content().cmp(&right.get_content()));
    for group in sorted.chunk_by_mut(|left, right| left.payer == right.payer) {
        for (payment, sequence) in group.iter_mut().zip(first_sequence..) {
            payment.sequence = sequence;
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{get_euro, parse_account};

    use super::super::plan::Status;
    use super::*;

    fn assign_offsets(rows: &[(&str, &str, u64)]) -> Vec<u64> {
        let create_payment = |&(payer, payee, amount): &(&str, &str, u64)| Payment {
            line: 0,
            payer: parse_account(payer),
            payee: parse_account(payee),
            currency: get_euro(),
            amount,
            remittance: "".into(),
            sequence: 0,
            status: Status::NotSent,
        };
        let mut payments: Vec<_> = rows.iter().map(create_payment).collect();
        assign_sequences(&mut payments, 0);
        payments.iter().map(|payment| payment.sequence).collect()
    }

    #[test]
    fn sequences_follow_content_and_not_row_order() {
        let mut rows = [("a", "c", 5), ("b", "a", 1), ("a", "b", 9), ("a", "c", 2)];
        assert_eq!(assign_offsets(&rows), [2, 0, 0, 1]);
        rows.reverse();
        assert_eq!(assign_offsets(&rows), [1, 0, 0, 2]);
        assert_eq!(assign_offsets(&[("a", "b", 1), ("a", "b", 1)]), [0, 1]);
    }

    /// A release that derived another start would pay a resumed file twice.
    #[test]
    fn batch_start_is_stable() {
        assert_eq!(derive_batch_start("payroll-2027-01"), 427_796_085_642_350);
    }
}

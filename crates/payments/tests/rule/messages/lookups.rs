//! A seeded search over denied lookups and changes of the directory. Neither may end a valid message.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::banks::Banks;
use super::xml::*;

const SEED_COUNT: u64 = 100;
const PAYMENT_COUNT: usize = 4;
const MAX_LOOKUP_COUNT: usize = 6;

#[test]
fn no_denied_lookup_rejects_a_valid_message_or_uses_its_id() {
    let mut pending_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut random, mut banks) = (ChaCha8Rng::seed_from_u64(seed), Banks::new());
        for index in 0..PAYMENT_COUNT {
            banks.move_bic(0);
            let payment = Fields {
                debtor_agent: [BICS[0], MOVED_BIC][random.random_range(0..2)].into(),
                uetr: UETR.replace("011", &format!("01{index}")),
                ..Fields::create_payment(&format!("T{index}"))
            };
            assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
            let id = format!("F{index}");
            for (bank, xml, expected) in [
                (1, payment.format_status_request(BICS[0]), "ACSC"),
                (0, payment.format_recall(&id, [BICS[0], BICS[1]]), "ACTC"),
                (1, payment.format_refusal(&id, [BICS[1], BICS[0]]), "ACTC"),
                (1, payment.format_return(&id, BICS[0]), "ACSC"),
            ] {
                banks.move_bic(random.random_range(0..BICS.len()));
                let denials = [(); MAX_LOOKUP_COUNT].map(|()| random.random_bool(0.6));
                banks.denials.replace(denials.into());
                let status = banks.post_message(bank, &xml);
                let is_pending = status.starts_with("PDNG");
                assert!(
                    is_pending || status == expected,
                    "seed {seed}: {status} for {xml}"
                );
                pending_count += usize::from(is_pending);

                banks.denials.take();
                assert_eq!(
                    banks.post_message(bank, &xml),
                    expected,
                    "seed {seed}: {xml}"
                );
            }
        }
    }
    assert!(pending_count > SEED_COUNT as usize, "{pending_count}");
}

//! A UUID that moves between the columns `uetr` and `payment_id`.

use crate::{Network, create_uetr};

#[test]
fn a_uuid_is_paid_once_under_either_heading() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        let today = network.devnet.get_today();
        let pay_row = |heading: &str, number: u64, amount: u64, options: &str| {
            let row = format!("acme,emma,{amount},{today},{}", create_uetr(number));
            network.pay_text(
                &format!("payer,payee,amount,date,{heading}\n{row}"),
                options,
            )
        };
        for (number, first, second) in [(1, "uetr", "payment_id"), (2, "payment_id", "uetr")] {
            pay_row(first, number, 1, "").assert_exit(0);
            for options in ["--dry-run", "", ""] {
                (pay_row(second, number, 1, options).assert_exit(3))
                    .assert_contains("may be this one");
                pay_row(first, number, 1, options).assert_exit(0);
            }
        }
        // The UETR of another transfer does not withhold a row.
        pay_row("uetr", 3, 10, "").assert_exit(0);
        for _ in 0..2 {
            pay_row("payment_id", 3, 20, "").assert_exit(0);
        }
        (pay_row("uetr", 3, 20, "").assert_exit(3)).assert_contains("may be this one");
        network.assert_credits(&[("emma", 32)]);
    }
}

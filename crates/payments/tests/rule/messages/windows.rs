//! Status requests about a payment whose id only a later duplicate keeps in force.

use super::banks::{Banks, get_account};
use super::xml::*;

/// Settles `payment` under a window of one day, and sends `second` on the next day, after a move of [`MOVED_BIC`].
/// Returns the status of that, and the banks on the day after.
fn send_on_two_days(payment: &Fields, second: &Fields) -> (String, Banks) {
    let mut banks = Banks::with_ledger(Some(1));
    (0..BICS.len()).for_each(|bank| banks.open_account(bank, get_account(bank), 10_000));
    let pass_midnight =
        |banks: &mut Banks| banks.advance_time(banks.get_today().add_days(1).get_start_ms());
    banks.move_bic(1);
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    pass_midnight(&mut banks);
    banks.move_bic(2);
    let status = banks.post_message(0, &second.format_transfer());
    pass_midnight(&mut banks);
    (status, banks)
}

#[test]
fn a_request_that_may_mean_a_settled_holder_is_not_rejected_as_its_duplicate() {
    let payment = Fields::create_payment("T1");
    let second = Fields {
        amount: "7.00".into(),
        ..payment.clone()
    };
    let (status, mut banks) = send_on_two_days(&payment, &second);
    assert_eq!(status, "RJCT AM05");
    for (quotation, expected) in [
        (Fields::create_quotation("T1"), "PDNG NARR"),
        (second, "RJCT AM05"),
    ] {
        let request = quotation.format_status_request("");
        assert_eq!(banks.post_message(0, &request), expected, "{quotation:?}");
    }
}

#[test]
fn a_resending_after_a_move_of_its_creditor_agent_does_not_reject_a_settled_payment() {
    let payment = Fields {
        creditor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    let (status, mut banks) = send_on_two_days(&payment, &payment);
    assert_eq!(status, "ACSC");
    let request = payment.format_status_request("");
    assert_eq!(banks.post_message(0, &request), "PDNG NARR");
}

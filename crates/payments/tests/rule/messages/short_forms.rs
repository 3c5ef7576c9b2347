//! A bank's own id may have the text of a short form.

use vatrena_payments::{Payment, PaymentKind};

use super::banks::{Banks, create_plain_payment};
use super::xml::*;

const DIGITS: &str = "0123456789abcdef0123456789abcdef";

#[test]
fn a_payment_whose_id_has_the_text_of_a_short_form_is_delivered_and_returned() {
    for (id, uetr) in [
        ("seq:2027:0001".to_owned(), ""),
        ("seq:2027:0001".to_owned(), UETR),
        ("seq:01:A/B".to_owned(), ""),
        ("seq:1:+A".to_owned(), ""),
        (format!("row{DIGITS}"), ""),
        (format!("uu:{DIGITS}"), ""),
    ] {
        let mut banks = Banks::new();
        let payment = Fields {
            uetr: uetr.into(),
            ..Fields::create_payment(&id)
        };
        assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
        let xml = banks.read_last_message(1);
        assert_eq!(find_text(&xml, "TxId"), id);
        assert!(xml.contains(IBANS[1]), "{xml}");
        assert_eq!(
            banks.post_message(0, &payment.format_status_request("")),
            "ACSC"
        );
        // The second one is a resending.
        for _ in 0..2 {
            assert_eq!(
                banks.post_message(1, &payment.format_return("R1", "")),
                "ACSC",
                "{id}"
            );
        }
        assert_eq!(find_text(&banks.read_last_message(0), "OrgnlTxId"), id);
    }
}

#[test]
fn an_id_that_is_also_a_short_form_selects_a_payment_only_by_its_other_fields() {
    let mut banks = Banks::new();
    banks.submit_payment(&Payment {
        sequence: Some(17),
        ..create_plain_payment("alice", "")
    });
    let first = Fields::from_transfer(&banks.read_last_message(1));
    let id = find_text(&banks.read_last_message(1), "TxId").to_owned();
    banks.submit_payment(&create_plain_payment("bob", &id));
    let second = Fields::from_transfer(&banks.read_last_message(1));
    let ambiguous = Fields {
        debtor_account: String::new(),
        ..first.clone()
    };
    let status = banks.post_message(1, &ambiguous.format_return("R1", ""));
    assert!(status.starts_with("PDNG"), "{status}");
    for (fields, payer) in [(first, "alice"), (second, "bob")] {
        assert_eq!(
            banks.post_message(1, &fields.format_return(payer, "")),
            "ACSC"
        );
        assert_eq!(banks.get_last_transfer().payee.as_str(), payer);
    }
}

#[test]
fn an_instant_payment_is_not_delivered_under_the_short_form_of_another_id() {
    for id in [
        format!("row{DIGITS}"),
        format!("uu:{DIGITS}"),
        "seq:1:alice".to_owned(),
    ] {
        let (mut banks, mut payment) = (Banks::new(), create_plain_payment("member-0.EUR", &id));
        payment.kind = PaymentKind::Instant {
            accepted_at_ms: None,
        };
        payment.details.uetr = UETR.parse().ok();
        banks.submit_payment(&payment);
        let delivered = Fields::from_transfer(&banks.read_last_message(1));
        assert_eq!((&*delivered.transaction_id, &*delivered.uetr), ("", UETR));
        // The status of a reserved payment has no reason.
        assert_eq!(
            banks.post_message(1, &delivered.format_acceptance()),
            "PDNG"
        );
    }
}

#[test]
fn a_payment_whose_id_has_the_text_of_a_shortened_payer_is_returned() {
    let id = format!("seq:1:+{}", "A".repeat(28));
    let (mut banks, payment) = (Banks::new(), Fields::create_payment(&id));
    // The message may mean a sequence, whose absence is not proven.
    let status = banks.post_message(1, &payment.format_return("R1", ""));
    assert_eq!(status, "PDNG NARR");
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    let status = banks.post_message(1, &payment.format_return("R1", ""));
    assert_eq!(status, "ACSC", "the return does not settle");
}

//! The text of a short form means only the longer id, although a payment may have that text as its own id.

use vatrena_payments::{Payment, PaymentKind};

use super::banks::{Banks, create_plain_payment};
use super::xml::*;

const DIGITS: &str = "0123456789abcdef0123456789abcdef";

#[test]
fn a_payment_whose_id_has_the_text_of_a_short_form_is_not_sent_and_an_earlier_one_keeps_its_document()
 {
    for (id, uetr) in [
        ("seq:2027:0001".to_owned(), ""),
        ("seq:2027:0001".to_owned(), UETR),
        ("seq:01:A/B".to_owned(), ""),
        ("seq:1:+A".to_owned(), ""),
        (format!("seq:1:+{}", "A".repeat(28)), ""),
        (format!("row{DIGITS}"), ""),
        (format!("uu:{DIGITS}"), ""),
    ] {
        let mut banks = Banks::new();
        let fields = Fields {
            instruction_id: "I1".into(),
            uetr: uetr.into(),
            ..Fields::create_payment(&id)
        };
        let xml = fields.format_transfer();
        assert_eq!(banks.post_message(0, &xml), "PDNG FF01");
        assert!(banks.log.is_empty());

        banks.submit_payment(&banks.plan_payment(0, &xml));
        let xml = banks.read_last_message(1);
        assert!(
            xml.contains(&format!("PmtId/TxId</PlcAndNm><Envlp><Value>{id}<")),
            "{xml}"
        );
        let delivered = Fields::from_transfer(&xml);
        let expected = Fields {
            instruction_id: if uetr.is_empty() { "" } else { "I1" }.into(),
            transaction_id: String::new(),
            ..fields
        };
        assert_eq!(delivered, expected);
        let expected_status = if uetr.is_empty() { "400" } else { "ACSC" };
        assert_eq!(
            banks.post_message(1, &delivered.format_return("R1", "")),
            expected_status
        );
    }
}

#[test]
fn a_short_form_selects_no_payment_that_has_its_text() {
    let mut banks = Banks::new();
    banks.submit_payment(&Payment {
        sequence: Some(17),
        ..create_plain_payment("alice", "")
    });
    let first = Fields::from_transfer(&banks.read_last_message(1));
    banks.submit_payment(&create_plain_payment("bob", &first.transaction_id));
    assert_eq!(find_text(&banks.read_last_message(1), "TxId"), "");
    let quotation = Fields {
        transaction_id: first.transaction_id,
        ..Fields::default()
    };
    assert_eq!(
        banks.post_message(1, &quotation.format_return("R1", "")),
        "ACSC"
    );
    assert_eq!(banks.get_last_transfer().payee.as_str(), "alice");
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
fn a_shortened_payer_without_its_instruction_id_selects_nothing() {
    let (mut banks, id) = (Banks::new(), format!("seq:1:+{}", "A".repeat(28)));
    let xml = Fields::create_payment(&id).format_return("R1", "");
    assert_eq!(banks.post_message(1, &xml), "PDNG NARR");
    assert!(banks.log.is_empty());
}

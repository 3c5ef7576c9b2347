//! The statuses of a payment and its duplicates across midnights and changes of the directory.

use vatrena_payments::Finding;

use super::banks::{Banks, create_funded_banks};
use super::xml::*;

/// Settles `payment` under a window of one day, and sends `later_payments` on the next day, after a move of [`MOVED_BIC`].
/// Returns their statuses, and the banks on the day after.
fn send_on_two_days<const N: usize>(
    payment: &Fields,
    later_payments: [&Fields; N],
) -> ([String; N], Banks) {
    let mut banks = create_funded_banks(Some(1));
    banks.move_bic(1);
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    banks.advance_days(1);
    banks.move_bic(2);
    let statuses = later_payments.map(|payment| banks.post_message(0, &payment.format_transfer()));
    banks.advance_days(1);
    (statuses, banks)
}

#[test]
fn a_request_that_may_mean_a_settled_holder_is_not_rejected_as_its_duplicate() {
    let payment = Fields::create_payment("T1");
    let second = Fields {
        amount: "7.00".into(),
        ..payment.clone()
    };
    let ([status], mut banks) = send_on_two_days(&payment, [&second]);
    assert_eq!(status, "RJCT AM05");
    for (quotation, expected) in [
        (Fields::create_quotation("T1"), "PDNG NARR"),
        (payment, "PDNG TM01"),
        (second, "PDNG TM01"),
    ] {
        let request = quotation.format_status_request("");
        assert_eq!(banks.post_message(0, &request), expected, "{quotation:?}");
    }
}

#[test]
fn a_request_selects_no_payment_whose_ids_only_a_cancellation_keeps() {
    let mut banks = create_funded_banks(Some(1));
    let fields = Fields::create_payment("T1");
    let payment = banks.plan_payment(0, &fields.format_transfer());
    assert_eq!(banks.post_message(0, &fields.format_transfer()), "ACSC");
    banks.advance_days(1);
    banks.cancel_payment(&payment);
    banks.advance_days(1);
    let other = Fields {
        amount: "7.00".into(),
        ..fields.clone()
    };
    let statuses = [fields, other]
        .map(|quotation| banks.post_message(0, &quotation.format_status_request("")));
    assert_eq!(statuses, ["PDNG TM01"; 2]);
}

#[test]
fn a_resending_after_a_move_of_its_creditor_agent_does_not_reject_a_settled_payment() {
    let payment = Fields {
        creditor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    let ([status], mut banks) = send_on_two_days(&payment, [&payment]);
    assert_eq!(status, "ACSC");
    let request = payment.format_status_request("");
    assert_eq!(banks.post_message(0, &request), "PDNG TM01");
}

#[test]
fn a_rejected_duplicate_stays_rejected_after_a_move_of_its_creditor_agent() {
    // Only another account rules out that it is the first payment, whose bank may get that BIC.
    for (creditor_account, expected) in [(IBANS[1], "PDNG AM05"), ("222", "RJCT AM05")] {
        let (mut banks, payment) = (Banks::new(), Fields::create_payment("T1"));
        let duplicate = Fields {
            creditor_agent: MOVED_BIC.into(),
            creditor_account: creditor_account.into(),
            ..payment.clone()
        };
        banks.move_bic(2);
        assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
        let first_status = banks.post_message(0, &duplicate.format_transfer());
        banks.move_bic(1);
        let status = banks.post_message(0, &duplicate.format_transfer());
        assert!(
            first_status != "RJCT AM05" || status != "ACSC",
            "the rejection has changed"
        );
        assert_eq!(first_status, expected);
    }
}

#[test]
fn a_reused_id_stays_ambiguous_while_a_resending_renews_it() {
    let mut banks = create_funded_banks(Some(1));
    let payment = Fields::create_payment("T1");
    let duplicate = Fields {
        amount: "7.00".into(),
        ..payment.clone()
    };
    let quotation = Fields {
        amount: String::new(),
        ..payment.clone()
    };
    for (xml, expected, ends_day) in [
        (payment.format_transfer(), "ACSC", false),
        (duplicate.format_transfer(), "RJCT AM05", true),
        (payment.format_transfer(), "ACSC", true),
        (quotation.format_status_request(""), "PDNG TM01", false),
        (payment.format_status_request(""), "PDNG TM01", false),
    ] {
        assert_eq!(banks.post_message(0, &xml), expected, "{xml}");
        if ends_day {
            banks.advance_days(1);
        }
    }
}

#[test]
fn the_date_of_a_duplicate_does_not_select_a_resending_of_its_holder() {
    let payment = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    };
    let resending = Fields {
        date: "2027-01-16".into(),
        ..payment.clone()
    };
    let duplicate = Fields {
        uetr: String::new(),
        amount: "7.00".into(),
        ..resending.clone()
    };
    let (statuses, mut banks) = send_on_two_days(&payment, [&resending, &duplicate]);
    assert_eq!(statuses, ["ACSC", "RJCT AM05"]);
    for (uetr, expected) in [("", "PDNG TM01"), (UETR, "ACSC")] {
        let quotation = Fields {
            uetr: uetr.into(),
            end_to_end_id: duplicate.end_to_end_id.clone(),
            date: duplicate.date.clone(),
            ..Fields::create_quotation("T1")
        };
        let request = quotation.format_status_request("");
        assert_eq!(banks.post_message(0, &request), expected, "{quotation:?}");
    }
}

#[test]
fn a_request_selects_no_invalid_payment_whose_ids_only_a_resending_keeps() {
    let mut banks = create_funded_banks(Some(1));
    let invalid = Fields {
        creditor_agent: "NONEDEFF".into(),
        ..Fields::create_payment("T1")
    };
    for _ in 0..2 {
        assert_eq!(
            banks.post_message(0, &invalid.format_transfer()),
            "RJCT CNOR"
        );
        banks.advance_days(1);
    }
    assert_eq!(
        banks.post_message(0, &invalid.format_status_request("")),
        "PDNG TM01"
    );
}

#[test]
fn a_forgotten_id_does_not_rule_out_the_former_owner_of_a_bic() {
    for uetr in ["", UETR] {
        let mut banks = create_funded_banks(Some(1));
        let quotation = Fields {
            uetr: uetr.into(),
            debtor_agent: MOVED_BIC.into(),
            ..Fields::create_quotation("T1")
        };
        // Each owner of the BIC pays on its own day. The id of the first payment then leaves the window.
        let [first, second] = [0, 2].map(|bank| {
            banks.move_bic(bank);
            let payment = Fields {
                uetr: uetr.into(),
                debtor_agent: MOVED_BIC.into(),
                date: banks.get_today().to_string(),
                ..Fields::create_payment("T1")
            };
            assert_eq!(banks.post_message(bank, &payment.format_transfer()), "ACSC");
            banks.advance_days(1);
            Fields {
                date: payment.date,
                ..quotation.clone()
            }
        });
        for (fields, receiver, is_selected) in [
            (&quotation, "", false),
            (&quotation, MOVED_BIC, false),
            (&first, "", false),
            (&second, "", false),
            (&quotation, BICS[2], !uetr.is_empty()),
            (&second, BICS[2], true),
        ] {
            let (mut banks, xml) = (banks.clone(), fields.format_return("R1", receiver));
            let inquiry = banks.parse_inquiry(1, &xml).unwrap();
            let is_found = matches!(banks.select_payment(1, &inquiry), Finding::Found(_));
            assert_eq!(is_found, is_selected, "{xml}");
            if fields.date.is_empty() && !is_selected {
                assert_eq!(banks.post_message(1, &xml), "PDNG NARR", "{xml}");
            }
        }
    }
}

/// Returns today's payment from [`MOVED_BIC`] with the ids of `quotation`.
fn create_quoted_payment(banks: &Banks, quotation: &Fields) -> Fields {
    Fields {
        uetr: quotation.uetr.clone(),
        debtor_agent: MOVED_BIC.into(),
        date: banks.get_today().to_string(),
        ..Fields::create_payment(&quotation.transaction_id)
    }
}

/// The second bank answers an instant payment of the first, and resends that pacs.002 after the id window, when
/// `later_bank` has [`MOVED_BIC`] and an open instant payment with the same id. Returns whether that has settled.
fn is_later_payment_settled_by_resent_answer(later_bank: usize, quotes_date: bool) -> bool {
    let mut banks = create_funded_banks(Some(1));
    let quotation = Fields {
        debtor_agent: MOVED_BIC.into(),
        date: if quotes_date { TODAY } else { "" }.into(),
        ..Fields::create_quotation("T1")
    };
    let answer = quotation.format_acceptance();
    let reserve_payment = |banks: &mut Banks, bank| {
        let xml = create_quoted_payment(banks, &quotation).format_instant_transfer();
        assert_eq!(banks.post_message(bank, &xml), "PDNG");
    };
    reserve_payment(&mut banks, 0);
    let expected = if quotes_date { "ACSC" } else { "PDNG NARR" };
    assert_eq!(banks.post_message(1, &answer), expected);
    banks.advance_days(2);
    banks.move_bic(later_bank);
    reserve_payment(&mut banks, later_bank);
    banks.post_message(1, &answer);
    banks.log.last().unwrap().is_resolution()
}

#[test]
fn a_resent_dated_answer_settles_no_later_payment() {
    for later_bank in [0, 2] {
        assert!(!is_later_payment_settled_by_resent_answer(later_bank, true));
    }
}

#[test]
fn a_resent_undated_answer_settles_no_payment_of_the_new_owner_of_a_bic() {
    assert!(
        !is_later_payment_settled_by_resent_answer(2, false),
        "the answer has settled the new owner's payment"
    );
}

#[test]
fn a_resent_undated_answer_settles_no_later_payment_of_the_same_bank() {
    assert!(
        !is_later_payment_settled_by_resent_answer(0, false),
        "the answer has settled the later payment"
    );
}

/// A UETR overrides the quoted date, so that date must not rule out a forgotten payment.
#[test]
fn a_return_with_a_uetr_and_the_date_of_neither_payment_does_not_pay_the_new_owner_of_a_bic() {
    let mut banks = create_funded_banks(Some(1));
    let mut quotation = Fields {
        uetr: UETR.into(),
        debtor_agent: MOVED_BIC.into(),
        ..Fields::create_quotation("T1")
    };
    for bank in [0, 2] {
        banks.move_bic(bank);
        let xml = create_quoted_payment(&banks, &quotation).format_transfer();
        assert_eq!(banks.post_message(bank, &xml), "ACSC");
        banks.advance_days(1);
    }
    quotation.date = banks.get_today().to_string();
    // The return needs a date of its own in the window.
    let end_tag = "</RtrdIntrBkSttlmAmt>";
    let own_date = end_tag.to_owned() + &format_element("IntrBkSttlmDt", &quotation.date);
    let xml = quotation
        .format_return("R1", "")
        .replace(end_tag, &own_date);
    assert_eq!(banks.post_message(1, &xml), "PDNG NARR");
}

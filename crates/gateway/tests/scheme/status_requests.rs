//! A status request that quotes no agent is about the bank's own transaction.

use vatrena_payments::Payment;

use super::banks::{Banks, create_plain_payment};
use super::xml::*;

const OTHER_UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f022";

#[test]
fn a_status_request_by_uetr_about_a_lost_payment_selects_no_incoming_one() {
    let mut banks = Banks::new();
    let incoming = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(0, &incoming.format_transfer()), "ACSC");
    let quotation = Fields {
        uetr: UETR.into(),
        ..Fields::default()
    };
    let request = quotation.format_status_request(BICS[0]);
    assert_eq!(banks.post_message(1, &request), "PDNG NARR");

    for (debtor_agent, expected) in [("", "PDNG NARR"), (BICS[0], "ACSC")] {
        let quotation = Fields {
            debtor_agent: debtor_agent.into(),
            creditor_agent: BICS[1].into(),
            ..quotation.clone()
        };
        assert_eq!(
            banks.post_message(1, &quotation.format_status_request(BICS[0])),
            expected
        );
    }

    let reverse = Fields {
        debtor_agent: BICS[1].into(),
        creditor_agent: BICS[0].into(),
        ..incoming
    };
    assert_eq!(banks.post_message(1, &reverse.format_transfer()), "ACSC");
    assert_eq!(banks.post_message(1, &request), "ACSC");
}

#[test]
fn a_status_request_about_a_lost_onward_payment_selects_no_incoming_sequence() {
    for payer in ["alice", "member-0.EUR"] {
        let mut banks = Banks::new();
        banks.submit_payment(&Payment {
            sequence: Some(17),
            ..create_plain_payment(payer, "")
        });
        let delivered = Fields::from_transfer(&banks.read_last_message(1));
        let by_id = Fields {
            transaction_id: delivered.transaction_id.clone(),
            ..Fields::default()
        };
        let with_new_uetr = Fields {
            uetr: UETR.into(),
            ..by_id.clone()
        };
        for quotation in [&by_id, &with_new_uetr] {
            for receiver in ["", BICS[0], BICS[2]] {
                let request = quotation.format_status_request(receiver);
                let status = banks.post_message(1, &request);
                assert!(status.starts_with("PDNG "), "{status} for {request}");
            }
        }
        let incoming_request = delivered.format_status_request("");
        assert_eq!(banks.post_message(1, &incoming_request), "ACSC", "{payer}");
        if payer == "member-0.EUR" {
            let own_request = by_id.format_status_request("");
            assert_eq!(banks.post_message(0, &own_request), "ACSC");
        }
    }
}

#[test]
fn a_status_request_about_a_follow_up_compares_its_uetr_with_the_payment() {
    let mut banks = Banks::new();
    let payment = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    let recall = payment.format_recall("F1", [BICS[0], BICS[1]]);
    for (bank, xml, definition, accepted_status) in [
        (0, recall, "camt.056.001.08", "ACTC"),
        (
            1,
            payment.format_return("F1", ""),
            "pacs.004.001.09",
            "ACSC",
        ),
    ] {
        assert_eq!(banks.post_message(bank, &xml), accepted_status);
        let group = format!(
            "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>{definition}</OrgnlMsgNmId></OrgnlGrpInf>"
        );
        for (id, uetr, expected) in [
            ("F1", "", accepted_status),
            ("F1", UETR, accepted_status),
            ("F1", OTHER_UETR, "PDNG NARR"),
            ("F2", UETR, "PDNG NOOR"),
        ] {
            let quotation = Fields {
                transaction_id: id.into(),
                uetr: uetr.into(),
                ..Fields::default()
            };
            let request = (quotation.format_status_request("")).replace("<TxInf>", &group);
            assert_eq!(banks.post_message(bank, &request), expected, "{request}");
        }
    }
}

#[test]
fn a_status_request_with_an_instructed_agent_selects_an_own_void() {
    let mut banks = Banks::new();
    let invalid = Fields {
        amount: "5.001".into(),
        ..Fields::create_payment("T1")
    };
    let rejection = "RJCT AM12";
    assert_eq!(banks.post_message(0, &invalid.format_transfer()), rejection);
    let request_status = |banks: &mut Banks, debtor_agent: &str| {
        let quotation = Fields {
            transaction_id: "T1".into(),
            debtor_agent: debtor_agent.into(),
            ..Fields::default()
        };
        banks.post_message(0, &quotation.format_status_request(BICS[1]))
    };
    let debtor_agents = ["", BICS[0], BICS[1]];
    assert_eq!(
        debtor_agents.map(|agent| request_status(&mut banks, agent)),
        ["PDNG NARR", rejection, "PDNG NOOR"]
    );

    let incoming = Fields {
        debtor_agent: BICS[1].into(),
        creditor_agent: BICS[0].into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(1, &incoming.format_transfer()), "ACSC");
    assert_eq!(
        debtor_agents.map(|agent| request_status(&mut banks, agent)),
        ["PDNG NARR", rejection, "ACSC"]
    );
}

#[test]
fn a_status_request_that_names_the_bank_as_creditor_agent_selects_no_own_void() {
    let mut banks = Banks::new();
    let invalid = Fields {
        amount: "5.001".into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(
        banks.post_message(0, &invalid.format_transfer()),
        "RJCT AM12"
    );
    let quotation = Fields {
        transaction_id: "T1".into(),
        creditor_agent: BICS[0].into(),
        ..Fields::default()
    };
    let request = quotation.format_status_request("");
    assert_eq!(banks.post_message(0, &request), "PDNG NARR");
}

#[test]
fn a_status_request_about_a_follow_up_selects_no_own_void_by_an_unconfirmed_uetr() {
    let mut banks = Banks::new();
    let payment = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    let invalid_return = payment.format_return("R1", "").replace(">1.00<", ">1.001<");
    assert_eq!(banks.post_message(1, &invalid_return), "RJCT AM12");
    let group = "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
    for (uetr, creditor_agent, expected) in [
        ("", "", "RJCT AM12"),
        (OTHER_UETR, "", "PDNG NARR"),
        (UETR, BICS[1], "RJCT AM12"),
    ] {
        let quotation = Fields {
            transaction_id: "R1".into(),
            uetr: uetr.into(),
            creditor_agent: creditor_agent.into(),
            ..Fields::default()
        };
        let request = quotation
            .format_status_request("")
            .replace("<TxInf>", group);
        assert_eq!(banks.post_message(1, &request), expected, "{request}");
    }
}

/// A known issue: the hub would send this very request about the first payment, and the log is the same.
#[test]
#[should_panic(expected = "a lost payment is settled")]
fn a_status_request_with_only_the_id_of_a_lost_payment_selects_no_earlier_one() {
    let (mut banks, first) = (Banks::new(), Fields::create_payment("T1"));
    assert_eq!(banks.post_message(0, &first.format_transfer()), "ACSC");
    let request = Fields::create_quotation("T1").format_status_request("");
    let status = banks.post_message(0, &request);
    assert_ne!(status, "ACSC", "a lost payment is settled");
}

#[test]
fn a_status_request_without_agents_about_an_absent_incoming_payment_selects_no_own_one() {
    let (mut banks, own) = (Banks::new(), Fields::create_payment("T1"));
    assert_eq!(banks.post_message(0, &own.format_transfer()), "ACSC");
    let quotation = Fields {
        transaction_id: "T1".into(),
        ..Fields::default()
    };
    let status = banks.post_message(0, &quotation.format_status_request(BICS[1]));
    assert_ne!(status, "ACSC", "an absent incoming payment is settled");
}

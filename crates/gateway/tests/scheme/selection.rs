//! A message selects only a payment that agrees with all that it quotes.

use vatrena_payments::PaymentKind;
use vatrena_types::testing::TestNetwork;
use vatrena_types::{ChangeAction, Height, MemberStatus, ProtocolVersion, VersionedAction};

use super::banks::{Banks, NOW_MS, create_funded_banks, create_plain_payment, get_account};
use super::xml::*;

/// Returns banks of which the first has paid `payment`.
fn settle_payment(payment: &Fields) -> Banks {
    let mut banks = Banks::new();
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    banks
}

#[test]
fn an_answer_selects_no_ordinary_payment() {
    let payment = Fields::create_payment("T1");
    assert_eq!(
        settle_payment(&payment).post_message(1, &payment.format_acceptance()),
        "PDNG NARR"
    );
}

#[test]
fn a_moved_bic_selects_no_payment_of_its_new_owner() {
    let payment = Fields {
        debtor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    let mut banks = settle_payment(&payment);
    let other = Fields {
        debtor_agent: BICS[2].into(),
        ..payment.clone()
    };
    assert_eq!(banks.post_message(2, &other.format_transfer()), "ACSC");
    banks.move_bic(2);
    let without_agent = Fields {
        debtor_agent: String::new(),
        ..payment.clone()
    };
    for xml in [
        payment.format_return("R1", ""),
        without_agent.format_return("R1", MOVED_BIC),
        payment.format_status_request(""),
    ] {
        assert_eq!(banks.post_message(1, &xml), "PDNG NARR", "{xml}");
    }
    let request = name_debtor(&payment.format_status_request(""), 0);
    assert_eq!(banks.post_message(0, &request), "ACSC");
    assert_eq!(
        banks.post_message(0, &payment.format_recall("C1", [BICS[0], BICS[1]])),
        "ACTC"
    );
    assert_eq!(
        banks.post_message(1, &payment.format_return("R1", BICS[0])),
        "ACSC"
    );
    assert_eq!(banks.get_last_transfer().payee, get_account(0));
}

/// Returns a payment that was delivered with [`MOVED_BIC`], after that has moved to a bank with an equal payment.
fn return_after_move(is_first_id: bool) {
    let mut banks = Banks::new();
    banks.directory.members[0].routing_ids.reverse();
    banks.submit_payment(&create_plain_payment("member-0.EUR", "T1"));
    let delivered = Fields::from_transfer(&banks.read_last_message(1));
    let mut other = create_plain_payment("member-2.EUR", "T1");
    other.details.member.0 = 2;
    banks.submit_payment(&other);
    banks.move_bic(2);
    if is_first_id {
        banks.directory.members[2].routing_ids.reverse();
    }
    let xml = delivered.format_return("R1", "");
    assert_eq!(banks.post_message(1, &xml), "PDNG NARR");
    let xml = delivered.format_return("R1", BICS[0]);
    assert_eq!(banks.post_message(1, &xml), "ACSC");
    assert_eq!(banks.get_last_transfer().payee, get_account(0));
}

#[test]
fn a_moved_bic_selects_no_payment_without_a_signed_agent() {
    return_after_move(false);
}

/// Both payments are then delivered with this BIC.
#[test]
fn a_moved_bic_selects_no_payment_of_a_bank_whose_first_id_it_is() {
    return_after_move(true);
}

#[test]
fn a_return_names_its_bank_if_both_owners_of_a_bic_have_used_its_id() {
    let create_payment = |id| Fields {
        debtor_agent: MOVED_BIC.into(),
        ..Fields::create_payment(id)
    };
    let (payment, unique) = (create_payment("T1"), create_payment("T2"));
    let mut banks = settle_payment(&payment);
    banks.move_bic(2);
    for fields in [&payment, &unique] {
        assert_eq!(banks.post_message(2, &fields.format_transfer()), "ACSC");
    }
    for receiver in ["", MOVED_BIC] {
        for xml in [
            payment.format_return("R1", receiver),
            payment.format_status_request(receiver),
        ] {
            assert_eq!(banks.post_message(1, &xml), "PDNG NARR", "{xml}");
        }
    }
    let named_return = name_debtor(&payment.format_return("R1", ""), 2);
    // A payment of the former owner may be forgotten, so no lookup shows that an id is unique.
    assert_eq!(
        banks.post_message(1, &unique.format_return("R1", "")),
        "PDNG NARR"
    );
    for (xml, payee) in [
        (payment.format_return("R1", BICS[0]), 0),
        (payment.format_return("R1", BICS[2]), 2),
        (named_return, 2),
    ] {
        let mut banks = banks.clone();
        assert_eq!(banks.post_message(1, &xml), "ACSC", "{xml}");
        assert_eq!(banks.get_last_transfer().payee, get_account(payee));
    }
}

#[test]
fn the_creditor_agent_of_a_return_chain_must_not_be_another_bank() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    let other_payment = Fields {
        debtor_agent: BICS[2].into(),
        ..payment.clone()
    };
    assert_eq!(
        banks.post_message(2, &other_payment.format_transfer()),
        "ACSC"
    );
    let quoting = payment.format_return("R1", BICS[0]);
    let quotation = quoting.find("<OrgnlTxRef>").unwrap()..quoting.find("</TxInf>").unwrap();
    let mut bare = quoting.clone();
    bare.replace_range(quotation, "");
    let [own, other] = [0, 2].map(|bank| format!("<BICFI>{}</BICFI>", BICS[bank]));
    for (xml, agent, expected) in [
        (&bare, other.as_str(), "PDNG NARR"),
        (&quoting, &other, "RJCT NARR"),
        (&bare, &own, "ACSC"),
        (&quoting, &own, "ACSC"),
        (&bare, "<Nm>Bank A</Nm>", "ACSC"),
    ] {
        let chain = format!(
            "<RtrChain><Dbtr><Pty/></Dbtr><CdtrAgt><FinInstnId>{agent}</FinInstnId></CdtrAgt><Cdtr><Pty/></Cdtr></RtrChain><RtrRsnInf>"
        );
        let xml = xml.replace("<RtrRsnInf>", &chain);
        assert_eq!(banks.clone().post_message(1, &xml), expected, "{xml}");
    }
}

/// Returns a payment from [`MOVED_BIC`] to the bank at `creditor_index`.
fn create_moved_payment(creditor_index: usize) -> Fields {
    Fields {
        debtor_agent: MOVED_BIC.into(),
        creditor_agent: BICS[creditor_index].into(),
        ..Fields::create_payment("T1")
    }
}

#[test]
fn a_status_request_with_a_moved_own_bic_selects_no_incoming_payment() {
    // The first bank pays before the move, and the third one after it.
    for (bank, other_bank) in [(0, 2), (2, 0)] {
        for has_arrived in [true, false] {
            let mut banks = Banks::new();
            for (debtor, creditor) in [(0, 2), (2, 0)] {
                banks.move_bic(debtor);
                if has_arrived || debtor != bank {
                    let xml = create_moved_payment(creditor).format_transfer();
                    assert_eq!(banks.post_message(debtor, &xml), "ACSC");
                }
            }
            let (own, incoming) = (create_moved_payment(other_bank), create_moved_payment(bank));
            let ambiguous = Fields {
                creditor_agent: String::new(),
                ..own.clone()
            };
            for receiver in [BICS[other_bank], MOVED_BIC, ""] {
                let status = banks.post_message(bank, &ambiguous.format_status_request(receiver));
                assert!(
                    status.starts_with("PDNG"),
                    "{status} for bank={bank}, has_arrived={has_arrived}, receiver={receiver}"
                );
            }
            for (fields, debtor, is_settled) in
                [(own, bank, has_arrived), (incoming, other_bank, true)]
            {
                let xml = name_debtor(&fields.format_status_request(BICS[other_bank]), debtor);
                assert_eq!(
                    banks.post_message(bank, &xml) == "ACSC",
                    is_settled,
                    "{xml}"
                );
            }
        }
    }
}

#[test]
fn a_status_request_with_a_moved_own_bic_selects_no_incoming_return() {
    let mut banks = Banks::new();
    banks.move_bic(2);
    let payment = Fields {
        creditor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    assert_eq!(
        banks.post_message(2, &payment.format_return("R1", "")),
        "ACSC"
    );
    let request_status = |banks: &mut Banks, debtor_agent: &str| {
        let quotation = Fields {
            debtor_agent: debtor_agent.into(),
            creditor_agent: MOVED_BIC.into(),
            ..Fields::create_quotation("R1")
        };
        banks.post_message(0, &quotation.format_return_status_request(BICS[2]))
    };
    // The first bank has had this BIC, so it may mean a return of its own that has not arrived.
    for debtor_agent in ["", BICS[0]] {
        assert_eq!(request_status(&mut banks, debtor_agent), "PDNG NARR");
    }
}

#[test]
fn a_status_request_with_only_a_moved_creditor_agent_selects_no_incoming_payment() {
    // The first bank gets the BIC before the incoming payment, or loses it afterwards.
    for creditors in [[2, 0], [0, 2]] {
        for has_arrived in [false, true] {
            let mut banks = Banks::new();
            let create_payment = |debtor_agent: &str| Fields {
                debtor_agent: debtor_agent.into(),
                creditor_agent: MOVED_BIC.into(),
                ..Fields::create_payment("T1")
            };
            for creditor in creditors {
                banks.move_bic(creditor);
                let debtor = 2 - creditor;
                if has_arrived || debtor != 0 {
                    let xml = create_payment(BICS[debtor]).format_transfer();
                    assert_eq!(banks.post_message(debtor, &xml), "ACSC");
                }
            }
            for (debtor_agent, is_settled) in [("", false), (BICS[0], has_arrived), (BICS[2], true)]
            {
                let xml = create_payment(debtor_agent).format_status_request(BICS[2]);
                let status = banks.post_message(0, &xml);
                assert!(
                    status.starts_with(if is_settled { "ACSC" } else { "PDNG" }),
                    "{status} for creditors={creditors:?}, has_arrived={has_arrived}, debtor_agent={debtor_agent}"
                );
            }
        }
    }
}

#[test]
fn a_status_request_with_only_a_moved_debtor_agent_selects_no_incoming_return() {
    let mut banks = Banks::new();
    banks.move_bic(2);
    banks.move_bic(0);
    let payment = create_moved_payment(2);
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    assert_eq!(
        banks.post_message(2, &payment.format_return("R1", BICS[0])),
        "ACSC"
    );
    for (creditor_agent, expected_status) in [("", "PDNG NARR"), (BICS[2], "ACSC")] {
        let quotation = Fields {
            debtor_agent: MOVED_BIC.into(),
            creditor_agent: creditor_agent.into(),
            ..Fields::create_quotation("R1")
        };
        let xml = quotation.format_return_status_request(BICS[2]);
        assert_eq!(banks.post_message(0, &xml), expected_status, "{xml}");
    }
}

#[test]
fn a_status_request_with_the_head_office_of_an_own_branch_selects_no_incoming_payment() {
    let mut banks = Banks::new();
    for (bank, bic) in [(0, "GENODEF1A01"), (2, "GENODEF1B02")] {
        (banks.directory.members[bank].routing_ids).push(bic.parse().unwrap());
    }
    let payment = Fields {
        debtor_agent: "GENODEF1B02".into(),
        creditor_agent: BICS[0].into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(2, &payment.format_transfer()), "ACSC");
    for (debtor_agent, expected_status) in [("GENODEF1", "PDNG NARR"), ("GENODEF1B02", "ACSC")] {
        let quotation = Fields {
            debtor_agent: debtor_agent.into(),
            ..Fields::create_quotation("T1")
        };
        let xml = quotation.format_status_request("GENODEF1B02");
        assert_eq!(banks.post_message(0, &xml), expected_status, "{xml}");
    }
}

#[test]
fn a_status_request_about_an_incoming_return_selects_no_own_void() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    let invalid_return = payment.format_return("R1", "").replace(">1.00<", ">1.001<");
    assert_eq!(banks.post_message(1, &invalid_return), "RJCT AM12");
    let quotation = Fields {
        debtor_agent: BICS[1].into(),
        ..Fields::create_quotation("R1")
    };
    // The second bank is the debtor agent of the returned payment, so it is the receiver of this return.
    let xml = quotation
        .format_return_status_request(BICS[2])
        .replace(&format_agent("InstdAgt", BICS[2]), "")
        .replace(
            &format_agent("DbtrAgt", BICS[1]),
            "<DbtrAgt><FinInstnId><Nm>member-1</Nm></FinInstnId></DbtrAgt>",
        );
    assert_eq!(banks.post_message(1, &xml), "PDNG NARR");
}

#[test]
fn a_resent_follow_up_keeps_its_status_after_either_bic_has_left_the_directory() {
    let payment = Fields::create_payment("T1");
    let recall = |id| payment.format_recall(id, [BICS[0], BICS[1]]);
    let messages = [
        (0, recall("C1"), "ACTC"),
        (1, payment.format_refusal("N1", [BICS[1], BICS[0]]), "ACTC"),
        (1, payment.format_return("R1", ""), "ACSC"),
    ];
    for replaced_bank in [0, 1] {
        let mut banks = create_funded_banks(None);
        assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
        for is_resending in [false, true] {
            if is_resending {
                banks.directory.members[replaced_bank].routing_ids =
                    vec!["BANKFFFF".parse().unwrap()];
            }
            for (bank, xml, expected) in &messages {
                assert_eq!(banks.post_message(*bank, xml), *expected, "{xml}");
            }
        }
        assert_eq!(
            banks.post_message(1, &payment.format_return("R2", "")),
            ["PDNG NARR", "RJCT ARDT"][replaced_bank]
        );
    }
}

#[test]
fn a_rejected_follow_up_stays_rejected_while_its_payment_is_denied() {
    let mut banks = Banks::new();
    let xml = Fields::create_payment("T1").format_return("R1", "");
    assert_eq!(banks.post_message(1, &xml), "RJCT NOOR");
    // The lookup of its own id is the first.
    banks.denials.replace(vec![true, false]);
    assert_eq!(banks.post_message(1, &xml), "RJCT NOOR");
}

#[test]
fn each_id_that_a_payment_has_for_its_agent_selects_it() {
    let mut banks = Banks::new();
    let relay = format_agent("InstgAgt", MOVED_BIC) + "<Dbtr>";
    let xml = Fields::create_payment("T1")
        .format_transfer()
        .replace("<Dbtr>", &relay);
    assert_eq!(banks.post_message(0, &xml), "ACSC");
    for bic in [MOVED_BIC, "BANKAAAA123"] {
        let quotation = Fields {
            debtor_agent: bic.into(),
            ..Fields::create_quotation("T1")
        };
        assert_eq!(
            banks.post_message(1, &quotation.format_status_request("")),
            "ACSC"
        );
    }
}

#[test]
fn each_quoted_account_amount_date_and_instruction_id_is_compared() {
    let payment = Fields {
        debtor_account: "111".into(),
        creditor_account: String::new(),
        ..Fields::create_payment("T1")
    };
    let mut banks = settle_payment(&payment);
    let edit_field = |index: usize, text: &str| {
        let mut quotation = payment.clone();
        *quotation.list_fields()[index] = text.into();
        quotation
    };
    let amount = format_amount("OrgnlIntrBkSttlmAmt", "5.00");
    let date = format_element("OrgnlIntrBkSttlmDt", TODAY);
    for (index, (quotation, prefix, request_status, return_status)) in [
        (edit_field(6, IBANS[0]), "", "PDNG NARR", "RJCT NARR"),
        (edit_field(9, IBANS[1]), "", "PDNG NARR", "PDNG NARR"),
        (edit_field(0, "I1"), "", "PDNG NARR", "PDNG NARR"),
        (edit_field(4, "9999.00"), &amount, "PDNG AM09", "RJCT AM09"),
        (edit_field(5, "2027-01-14"), &date, "PDNG NARR", "RJCT NARR"),
        (payment.clone(), "", "ACSC", "ACSC"),
    ]
    .into_iter()
    .enumerate()
    {
        let add_prefix =
            |xml: String| xml.replace("</OrgnlTxId>", &format!("</OrgnlTxId>{prefix}"));
        let xml = add_prefix(quotation.format_status_request(""));
        assert_eq!(banks.post_message(0, &xml), request_status, "{xml}");
        let xml = add_prefix(quotation.format_return(&format!("R{index}"), ""));
        assert_eq!(banks.post_message(1, &xml), return_status, "{xml}");
    }
    let repeated = payment
        .format_status_request("")
        .replace("</OrgnlTxId>", "</OrgnlTxId><OrgnlTxId>T2</OrgnlTxId>");
    assert_eq!(banks.post_message(0, &repeated), "400");
}

#[test]
fn a_status_request_selects_only_a_payment_with_its_instructed_agent() {
    let mut banks = settle_payment(&Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    });
    let own = Fields {
        debtor_agent: BICS[1].into(),
        creditor_agent: BICS[2].into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(
        banks.post_message(1, &own.format_instant_transfer()),
        "PDNG"
    );
    let by_id = Fields {
        transaction_id: "T1".into(),
        ..Fields::default()
    };
    let by_uetr = Fields {
        uetr: UETR.into(),
        ..Fields::default()
    };
    let by_creditor = Fields {
        creditor_agent: BICS[1].into(),
        ..by_id.clone()
    };
    for (quotation, receiver, expected) in [
        (&by_id, BICS[0], "PDNG NARR"),
        (&by_creditor, BICS[0], "PDNG NARR"),
        (&Fields::create_quotation("T1"), BICS[0], "ACSC"),
        (&Fields::create_quotation("T1"), BICS[2], "PDNG NARR"),
        (&by_uetr, BICS[0], "PDNG NARR"),
        (&by_id, BICS[2], "PDNG NARR"),
        (&by_id, "", "PDNG"),
    ] {
        assert_eq!(
            banks.post_message(1, &quotation.format_status_request(receiver)),
            expected
        );
    }

    assert_eq!(
        banks.post_message(1, &Fields::create_quotation("T1").format_return("R1", "")),
        "ACSC"
    );
    let group = "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
    for (quotation, expected) in [(&by_id, "PDNG NARR"), (&by_creditor, "ACSC")] {
        let about_return = quotation
            .format_status_request(BICS[1])
            .replace("T1", "R1")
            .replace("<TxInf>", group);
        assert_eq!(banks.post_message(0, &about_return), expected);
    }

    let reverse = Fields {
        debtor_agent: BICS[2].into(),
        creditor_agent: BICS[1].into(),
        ..own
    };
    assert_eq!(banks.post_message(2, &reverse.format_transfer()), "ACSC");
    assert_eq!(
        banks.post_message(1, &by_id.format_status_request(BICS[2])),
        "PDNG NARR"
    );
}

#[test]
fn the_type_of_the_original_counts_in_every_group_and_spelling() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    let add_groups = |xml: String, name: &str, contents: &[&str]| {
        let groups = contents
            .iter()
            .map(|content| format_element(name, &format!("<OrgnlMsgId>M</OrgnlMsgId>{content}")));
        xml.replace(
            "</GrpHdr>",
            &format!("</GrpHdr>{}", String::from_iter(groups)),
        )
    };
    for (definitions, expected) in [
        (&["pacs.008.001.08", "MT103"][..], "ACSC"),
        (&["pacs.004.001.09", "pacs.004.001.09"], "PDNG NOOR"),
        (&["PACS004"], "PDNG NOOR"),
        (&["xsd:pacs.004.001.09"], "PDNG NOOR"),
        (&["pacs.008.001.08", "pacs.004.001.09"], "400"),
        (&["pacs.009.001.08"], "400"),
    ] {
        let contents = Vec::from_iter(
            definitions
                .iter()
                .map(|text| format_element("OrgnlMsgNmId", text)),
        );
        let contents = Vec::from_iter(contents.iter().map(String::as_str));
        let xml = add_groups(payment.format_status_request(""), "OrgnlGrpInf", &contents);
        assert_eq!(banks.post_message(0, &xml), expected, "{definitions:?}");
    }
    let xml = add_groups(
        payment.format_acceptance(),
        "OrgnlGrpInfAndSts",
        &["<GrpSts>RJCT</GrpSts>"; 2],
    );
    assert_eq!(banks.post_message(1, &xml), "400");
}

#[test]
fn an_unreadable_original_neither_rejects_a_return_nor_uses_its_id() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    banks.lose_keyring();
    assert_eq!(
        banks.post_message(1, &payment.format_return("R1", "")),
        "PDNG NARR"
    );
    let public_fields = Fields {
        amount: payment.amount,
        date: payment.date,
        ..Fields::create_quotation("T1")
    };
    assert_eq!(
        banks.post_message(1, &public_fields.format_return("R1", "")),
        "ACSC"
    );
}

#[test]
fn a_reused_id_alone_selects_no_payment() {
    let first = Fields::create_payment("T1");
    let id_only = Fields {
        transaction_id: "T1".into(),
        ..Fields::default()
    };
    for (second, status) in [
        (
            Fields {
                amount: "7.00".into(),
                ..first.clone()
            },
            "RJCT AM05",
        ),
        (
            Fields {
                creditor_account: "222".into(),
                ..first.clone()
            },
            "PDNG AM05",
        ),
    ] {
        let mut banks = settle_payment(&first);
        assert_eq!(banks.post_message(0, &first.format_transfer()), "ACSC");
        assert_eq!(
            banks.post_message(0, &id_only.format_status_request("")),
            "ACSC"
        );
        assert_eq!(banks.post_message(0, &second.format_transfer()), status);
        for xml in [
            id_only.format_status_request(""),
            id_only.format_recall("C1", [BICS[0], BICS[1]]),
        ] {
            assert_eq!(banks.post_message(0, &xml), "PDNG NARR", "{xml}");
        }
        for fields in [&first, &second] {
            assert_eq!(
                banks.post_message(0, &fields.format_status_request(""))[..4],
                *"PDNG"
            );
        }
        assert_eq!(banks.post_message(0, &first.format_transfer()), "ACSC");
        // The creditor's bank has received only the first payment.
        assert_eq!(
            banks.post_message(1, &Fields::create_quotation("T1").format_status_request("")),
            "ACSC"
        );
    }
}

#[test]
fn only_its_own_uetr_selects_a_payment_whose_id_was_reused() {
    let first = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment("T1")
    };
    let by_id = Fields {
        uetr: String::new(),
        ..first.clone()
    };
    let mut banks = settle_payment(&first);
    for (uetr, expected) in [("", "ACSC"), (UETR, "PDNG NARR")] {
        let second = Fields {
            uetr: uetr.into(),
            end_to_end_id: "E2".into(),
            amount: "7.00".into(),
            ..first.clone()
        };
        assert_eq!(
            banks.post_message(0, &second.format_transfer()),
            "RJCT AM05"
        );
        let statuses =
            [&first, &by_id].map(|fields| banks.post_message(0, &fields.format_status_request("")));
        assert_eq!(statuses, [expected, "PDNG NARR"]);
    }
}

#[test]
fn a_quoted_date_selects_an_undated_payment_only_as_it_was_delivered() {
    for payee in [1, 0] {
        let (mut banks, mut payment) = (Banks::new(), create_plain_payment("alice", "T1"));
        payment.transfer.as_mut().unwrap().payee = get_account(payee);
        banks.submit_payment(&payment);
        let quote_date = |date: &str| Fields {
            date: date.into(),
            ..Fields::create_quotation("T1")
        };
        assert_eq!(
            banks.post_message(0, &quote_date("").format_status_request("")),
            "ACSC"
        );
        assert_eq!(
            banks.post_message(0, &quote_date(TODAY).format_status_request("")),
            "PDNG NARR"
        );
        let other_date = quote_date("2027-01-14");
        assert_eq!(
            banks.post_message(payee, &other_date.format_status_request("")),
            "PDNG NARR"
        );
        assert_eq!(
            banks.post_message(payee, &other_date.format_return("R1", "")),
            "PDNG NARR"
        );
        let delivered = banks.deliver_receipt(payee, &banks.log[0]).remove(0).xml;
        assert_eq!(find_text(&delivered, "IntrBkSttlmDt"), TODAY);
        assert_eq!(
            banks.post_message(payee, &quote_date(TODAY).format_return("R1", "")),
            "ACSC"
        );
    }
}

#[test]
fn a_status_request_about_a_lost_payment_selects_no_incoming_one() {
    let mut banks = settle_payment(&Fields::create_payment("T1"));
    let quotation = Fields {
        debtor_agent: String::new(),
        creditor_agent: String::new(),
        debtor_account: String::new(),
        creditor_account: String::new(),
        ..Fields::create_payment("T1")
    };
    let [own, incoming] = [(0, BICS[1]), (1, BICS[0])].map(|(bank, receiver)| {
        banks.post_message(bank, &quotation.format_status_request(receiver))
    });
    assert_eq!([own, incoming], ["PDNG NARR"; 2]);
}

#[test]
fn an_own_void_does_not_answer_for_a_payment_whose_bic_has_moved() {
    check_own_void_after_moves(false);
}

/// Before protocol version 3, the ledger records no former owners.
#[test]
fn an_own_void_keeps_a_request_pending_after_a_second_unrecorded_move() {
    check_own_void_after_moves(true);
}

/// The BIC moves, and is then deleted without a record. With `knows_first_owner`, the genesis file has it.
fn check_own_void_after_moves(knows_first_owner: bool) {
    for new_owner in [1, 2] {
        let payment = Fields {
            debtor_agent: MOVED_BIC.into(),
            ..Fields::create_payment("T1")
        };
        let mut banks = settle_payment(&payment);
        let invalid = Fields {
            debtor_agent: BICS[1].into(),
            creditor_agent: "NONEDEFF".into(),
            ..payment.clone()
        };
        assert_eq!(
            banks.post_message(1, &invalid.format_transfer()),
            "RJCT CNOR"
        );
        banks.move_bic(new_owner);
        assert_eq!(
            banks.post_message(1, &invalid.format_status_request("")),
            "RJCT CNOR"
        );
        let named_request = name_debtor(&payment.format_status_request(BICS[0]), 0);
        assert_eq!(banks.post_message(1, &named_request), "ACSC");
        (banks.directory.members[new_owner].routing_ids).pop();
        for former_ids in [banks.former_ids.clone(), Default::default()] {
            banks.former_ids = former_ids;
            assert_eq!(banks.post_message(1, &named_request), "ACSC");
            if knows_first_owner {
                break;
            }
        }
        assert_eq!(
            banks.post_message(1, &payment.format_status_request("")),
            "PDNG NARR",
            "a request that fits two senders is answered"
        );
    }
}

#[test]
fn an_own_duplicate_keeps_a_request_pending_after_a_second_unrecorded_move() {
    let payment = Fields {
        debtor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    let mut banks = settle_payment(&payment);
    let holder = Fields {
        debtor_agent: BICS[1].into(),
        creditor_agent: BICS[2].into(),
        ..payment.clone()
    };
    assert_eq!(banks.post_message(1, &holder.format_transfer()), "ACSC");
    banks.move_bic(1);
    let duplicate = Fields {
        debtor_agent: MOVED_BIC.into(),
        amount: "7.00".into(),
        ..holder
    };
    assert_eq!(
        banks.post_message(1, &duplicate.format_transfer()),
        "RJCT AM05"
    );
    banks.directory.members[1].routing_ids.pop();
    let request = Fields {
        debtor_agent: MOVED_BIC.into(),
        ..Fields::create_quotation("T1")
    };
    assert_eq!(
        banks.post_message(1, &request.format_status_request("")),
        "PDNG NARR"
    );
}

#[test]
fn a_return_that_is_not_due_is_deferred() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    let (xml, date) = (
        payment.format_return("R1", ""),
        format_element("IntrBkSttlmDt", "2027-01-16"),
    );
    for xml in [
        xml.replace("<RtrRsnInf>", &format!("{date}<RtrRsnInf>")),
        xml.replace("<SttlmInf>", &format!("{date}<SttlmInf>")),
        xml.replace("<CreDtTm>2027-01-15", "<CreDtTm>2027-01-16"),
    ] {
        assert_eq!(banks.post_message(1, &xml), "PDNG DT04", "{xml}");
    }
    let in_other_zone = xml.replace("2027-01-15T08:00:00Z", "2027-01-16T01:00:00+13:00");
    assert_eq!(banks.post_message(1, &in_other_zone), "ACSC");
}

fn settle_payment_before_activation(payment: &Fields) -> Banks {
    let mut banks = settle_payment(payment);
    banks.network.genesis.version = 4;
    banks.network = TestNetwork::from_genesis(banks.network.genesis);
    let activation = VersionedAction::SetProtocolVersion {
        version: ProtocolVersion::LATEST,
        min_ready_count: 3,
    };
    (banks.network).apply_change(vec![activation.into()], Height(9), NOW_MS);
    banks
}

#[test]
fn a_recall_on_the_day_of_the_activation_is_dated_on_the_first_horizon() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment_before_activation(&payment);
    let recall = payment.format_recall("C1", [BICS[0], BICS[1]]);
    assert_eq!(banks.post_message(0, &recall), "ACTC");
    let horizon = banks.network.genesis.get_rules().min_id_horizon;
    assert_eq!(banks.log[1].transaction.get_business_date(), Some(horizon));
}

#[test]
fn a_status_request_finds_a_return_by_the_date_of_its_message() {
    let mut banks = settle_payment_before_activation(&Fields::create_payment("T1"));
    let xml = Fields::create_quotation("T1").format_return("R1", "");
    assert_eq!(banks.post_message(1, &xml), "ACSC");
    let group = "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
    for (date, expected) in [(TODAY, "ACSC"), ("2027-01-18", "PDNG NARR")] {
        let quotation = Fields {
            date: date.into(),
            ..Fields::create_quotation("R1")
        };
        let request = quotation
            .format_status_request("")
            .replace("<TxInf>", group);
        assert_eq!(banks.post_message(1, &request), expected, "{date}");
    }
}

#[test]
fn a_recall_to_a_removed_member_is_rejected() {
    let payment = Fields::create_payment("T1");
    let mut banks = settle_payment(&payment);
    let format_recall = |id| payment.format_recall(id, [BICS[0], BICS[1]]);
    assert_eq!(banks.post_message(0, &format_recall("C1")), "ACTC");
    let removal = ChangeAction::SetStatus {
        member: "member-1".parse().unwrap(),
        status: MemberStatus::Removed,
    };
    banks.network.apply_change(vec![removal], Height(9), NOW_MS);
    assert_eq!(banks.post_message(0, &format_recall("C2")), "RJCT AC06");
    assert_eq!(banks.post_message(0, &format_recall("C1")), "ACTC");
}

#[test]
fn an_instant_payment_whose_id_no_answer_can_quote_is_not_delivered() {
    for reference in [
        "T1\u{ffff}",
        "NotProvided",
        "T1 ",
        "e\u{301}",
        "seq:1:alice",
    ] {
        let (mut banks, mut payment) = (
            Banks::new(),
            create_plain_payment("member-0.EUR", reference),
        );
        payment.kind = PaymentKind::Instant {
            accepted_at_ms: None,
        };
        payment
            .details
            .attributes
            .push(("PmtId/InstrId".into(), "I1".into()));
        let receipt = banks.submit_payment(&payment);
        let delivery = banks.create_agent(1).deliver_entry(&receipt);
        assert!(
            delivery.messages.is_empty() && delivery.unreadable_reservation.is_some(),
            "{reference:?}"
        );

        (banks, payment.kind) = (Banks::new(), PaymentKind::Credit);
        banks.submit_payment(&payment);
        let xml = banks.read_last_message(1);
        assert_eq!(
            find_text(&xml, "PmtId"),
            "<EndToEndId>NOTPROVIDED</EndToEndId>"
        );
    }
}

#[test]
fn an_id_with_an_invisible_character_is_kept_for_a_lookup_and_not_sent() {
    let (mut banks, xml) = (
        Banks::new(),
        Fields::create_payment("T1\u{2060}").format_transfer(),
    );
    let reference = banks.plan_payment(0, &xml).details.reference;
    assert_eq!(reference, "T1\u{2060}".parse().ok());
    assert_eq!(banks.post_message(0, &xml), "PDNG FF01");
    assert!(banks.log.is_empty());
}

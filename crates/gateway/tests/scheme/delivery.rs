//! What is signed is delivered, with the ledger's fields and the sender's customer data.

use vatrena_payment_file::MessageType;
use vatrena_payments::Payment;
use vatrena_types::testing::TestNetwork;
use vatrena_types::{Height, Outcome, ProtocolVersion, ValidatorIndex, VersionedAction};

use super::banks::{Banks, NOW_MS, create_plain_payment, get_account};
use super::xml::*;

const AGENTS: [&str; 2] = [BICS[0], BICS[1]];

fn assert_contains(xml: &str, present: &[&str], absent: &[&str]) {
    for text in present {
        assert!(xml.contains(text), "{text} is missing in {xml}");
    }
    for text in absent {
        assert!(!xml.contains(text), "{text} is in {xml}");
    }
}

fn edit_document(payment: &mut Payment, text: &str, forgery: &str) {
    assert!(payment.document.contains(text), "{text}");
    payment.document = payment.document.replace(text, forgery).into();
}

#[test]
fn a_change_of_the_directory_neither_repeats_nor_alters_a_message() {
    let mut banks = Banks::new();
    let relay = format_agent("InstgAgt", MOVED_BIC) + "<Dbtr>";
    for xml in [
        Fields::create_payment("T1").format_transfer(),
        Fields::create_payment("T2").format_instant_transfer(),
    ] {
        banks.post_message(0, &xml.replace("<Dbtr>", &relay));
    }
    banks.append_receipt(banks.log[1].transaction.clone(), Outcome::Settled);
    let read_log = |banks: &Banks| {
        Vec::from_iter(
            banks
                .log
                .iter()
                .flat_map(|receipt| banks.deliver_receipt(1, receipt)),
        )
    };
    let messages = read_log(&banks);
    assert_contains(&messages[0].xml, &[IBANS[1]], &[]);
    assert_eq!(messages.len(), 3);
    banks.move_bic(2);
    assert_eq!(read_log(&banks), messages);
    banks.lose_keyring();
    assert_eq!(banks.deliver_receipt(1, &banks.log[2]).len(), 1);
}

#[test]
fn a_payment_is_delivered_with_the_date_the_agents_and_the_times_of_the_ledger() {
    let mut banks = Banks::new();
    let mut payment =
        banks.plan_payment(0, &Fields::create_payment("T1").format_instant_transfer());
    edit_document(&mut payment, TODAY, "2020-02-02");
    edit_document(&mut payment, "<CreDtTm>2020-02-02", "<CreDtTm>2027-01-15");
    edit_document(
        &mut payment,
        "<SttlmInf><SttlmMtd>CLRG",
        "<IntrBkSttlmDt>2020-02-02</IntrBkSttlmDt><SttlmInf><SttlmMtd>COVE",
    );
    edit_document(
        &mut payment,
        "<ChrgBr>",
        "<AccptncDtTm>2020-02-02T00:00:00Z</AccptncDtTm><ChrgBr>",
    );
    let relays = format_agent("InstgAgt", "NONEDEFF") + &format_agent("IntrmyAgt1", BICS[2]);
    edit_document(&mut payment, "<Dbtr>", &(relays + "<Dbtr>"));
    let second_id = format_element("ClrSysMmbId/MmbId", "123456");
    let foreign_id = format_element("ClrSysMmbId/MmbId", BICS[2]);
    edit_document(
        &mut payment,
        "</BICFI></FinInstnId></DbtrAgt>",
        &format!("</BICFI>{foreign_id}</FinInstnId></DbtrAgt>"),
    );
    edit_document(
        &mut payment,
        "</BICFI></FinInstnId></CdtrAgt>",
        &format!("</BICFI>{second_id}</FinInstnId></CdtrAgt>"),
    );
    banks.submit_payment(&payment);
    let xml = banks.read_last_message(1);
    let supplement = format!(
        "DbtrAgt/FinInstnId/ClrSysMmbId/MmbId</PlcAndNm><Envlp><Value>{}<",
        BICS[2]
    );
    assert_contains(&xml, &[&supplement], &[]);
    assert_contains(
        &xml.replacen(&supplement, "", 1),
        &[&format_agent("DbtrAgt", BICS[0])],
        &["2020", "COVE", "NONEDEFF", BICS[2]],
    );
    assert_contains(find_text(&xml, "CdtrAgt"), &[&second_id], &[]);
    assert_eq!(Fields::from_transfer(&xml), Fields::create_payment("T1"));
}

#[test]
fn a_document_with_other_customers_than_its_details_is_not_forwarded() {
    for (text, forgery) in [
        (">E1<", ">E2<"),
        (IBANS[1], IBANS[0]),
        ("<PmtId>", "<PmtId><InstrId>I2</InstrId>"),
    ] {
        let mut banks = Banks::new();
        let mut payment = banks.plan_payment(0, &Fields::create_payment("T1").format_transfer());
        edit_document(&mut payment, text, forgery);
        banks.submit_payment(&payment);
        let delivered = Fields::from_transfer(&banks.read_last_message(1));
        assert_eq!(
            banks.post_message(1, &delivered.format_return("R1", "")),
            "ACSC",
            "{forgery}"
        );
    }
}

#[test]
fn a_date_of_the_group_is_not_repeated_in_the_transaction() {
    let (mut banks, date) = (Banks::new(), format_element("IntrBkSttlmDt", TODAY));
    let xml = (Fields::create_payment("T1")
        .format_transfer()
        .replace(&date, ""))
    .replace("<SttlmInf>", &format!("{date}<SttlmInf>"));
    assert_eq!(banks.post_message(0, &xml), "ACSC");
    assert_eq!(banks.read_last_message(1).matches(&date).count(), 1);
}

#[test]
fn a_follow_up_keeps_an_id_that_is_not_provided_and_the_charges_of_its_root() {
    let payment = Fields {
        end_to_end_id: "NOTPROVIDED".into(),
        ..Fields::create_payment("T1")
    };
    let mut banks = Banks::new();
    banks.post_message(0, &payment.format_transfer());
    assert_eq!(
        banks.post_message(0, &payment.format_recall("C1", AGENTS)),
        "ACTC"
    );
    assert_eq!(
        find_text(&banks.read_last_message(1), "OrgnlEndToEndId"),
        "NOTPROVIDED"
    );

    let charges = format_element(
        "Chrgs",
        &(format_amount("Amt", "1.25") + &format_agent("Agt", BICS[1])),
    );
    let resolution = format_element(
        "RsltnRltdInf",
        &(format_amount("IntrBkSttlmAmt", "9000.00") + &charges),
    );
    let refusal = (payment.format_refusal("S1", [BICS[1], BICS[0]]))
        .replace("</CxlDtls>", &format!("</CxlDtls>{resolution}"));
    assert_eq!(banks.post_message(1, &refusal), "ACTC");
    assert_contains(&banks.read_last_message(0), &[&charges], &["9000"]);
}

#[test]
fn a_return_quotes_the_fields_of_its_original() {
    let (mut banks, payment) = (Banks::new(), Fields::create_payment("T1"));
    banks.post_message(0, &payment.format_transfer());
    let other = Fields {
        instruction_id: "I9".into(),
        end_to_end_id: "E9".into(),
        amount: "9000.00".into(),
        date: "2020-02-02".into(),
        debtor_account: "999".into(),
        ..payment.clone()
    };
    let chain = "<RtrChain><Dbtr><Pty><Nm>Returner</Nm></Pty></Dbtr><Cdtr><Pty><Nm>Mallory</Nm></Pty></Cdtr></RtrChain><RtrRsnInf>";
    let group = "</RtrId><OrgnlGrpInf><OrgnlMsgId>M9</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>";
    let forged = (other.format_return("R1", ""))
        .replace(
            "<RtrdIntr",
            "<OrgnlIntrBkSttlmDt>2020-02-02</OrgnlIntrBkSttlmDt><RtrdIntr",
        )
        .replace("<RtrRsnInf>", chain)
        .replace("</RtrId>", group);
    let xml = payment.format_return("R1", "");
    banks.forgery = Some((
        find_text(&xml, "TxInf").into(),
        find_text(&forged, "TxInf").into(),
    ));
    assert_eq!(banks.post_message(1, &xml), "ACSC");
    assert_contains(
        &banks.read_last_message(0),
        &[
            "Remark",
            "Returner",
            ">E1<",
            ">5.00<",
            IBANS[0],
            "<Cdtr><Pty><Nm>Debtor<",
        ],
        &["I9", "E9", "M9", "9000", "2020", ">999<", "Mallory"],
    );
}

#[test]
fn a_follow_up_states_no_more_than_the_ledger_has_executed() {
    let (mut banks, payment) = (Banks::new(), Fields::create_payment("T1"));
    banks.post_message(0, &payment.format_transfer());
    let delivered_id = find_text(&banks.read_last_message(1), "MsgId").to_owned();
    let message = "<OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>";
    let group = format!(
        "<OrgnlGrpInfAndCxl>{message}<NbOfTxs>2</NbOfTxs><GrpCxl>true</GrpCxl>\
        <CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn></CxlRsnInf></OrgnlGrpInfAndCxl><TxInf>"
    );
    let recall = payment.format_recall("C1", AGENTS);
    let recall = recall.replace(
        &format_element("CxlRsnInf", find_text(&recall, "CxlRsnInf")),
        "",
    );
    assert_eq!(
        banks.post_message(0, &recall.replace("<TxInf>", &group)),
        "ACTC"
    );
    assert_contains(
        &banks.read_last_message(1),
        &[
            "FRAD",
            &message.replace(">M<", &format!(">{delivered_id}<")),
        ],
        &["GrpCxl", "NbOfTxs"],
    );

    let group = format!(
        "<CxlDtls><OrgnlGrpInfAndSts>{message}<GrpCxlSts>ACCR</GrpCxlSts></OrgnlGrpInfAndSts>\
        <OrgnlPmtInfAndSts><OrgnlPmtInfId>P</OrgnlPmtInfId><TxInfAndSts><TxCxlSts>ACCR</TxCxlSts></TxInfAndSts></OrgnlPmtInfAndSts>"
    );
    let refusal = payment.format_refusal("N1", [BICS[1], BICS[0]]);
    let refusal = refusal
        .replace("<Conf>RJCR", "<Conf>CNCL")
        .replace("<CxlDtls>", &group);
    assert_eq!(banks.post_message(1, &refusal), "ACTC");
    assert_contains(
        &banks.read_last_message(0),
        &["Remark", "<Conf>RJCR"],
        &["CNCL", "ACCR"],
    );

    let xml = payment
        .format_return("R1", "")
        .replace("<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>");
    assert_eq!(banks.post_message(1, &xml), "ACSC");
    assert_contains(&banks.read_last_message(0), &["Remark"], &["GrpRtr"]);
}

#[test]
fn a_recall_names_its_true_sender() {
    let mut banks = Banks::new();
    let payment = Fields {
        debtor_agent: BICS[2].into(),
        ..Fields::create_payment("T1")
    };
    banks.post_message(2, &payment.format_transfer());
    let unstated = format_element("DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED");
    let xml = (payment.format_recall("C1", [BICS[2], BICS[1]]))
        .replace(
            &format_agent("Agt", BICS[2]),
            &format_element("Pty/Id/OrgId/AnyBIC", BICS[0]),
        )
        .replace(&format_agent("DbtrAgt", BICS[2]), &unstated);
    assert_eq!(banks.post_message(2, &xml), "ACTC");
    let agents = [
        format_agent("Assgnr/Agt", BICS[2]),
        format_agent("DbtrAgt", BICS[2]),
    ];
    assert_contains(
        &banks.read_last_message(1),
        &[&agents[0], &agents[1], "Remark"],
        &[BICS[0]],
    );
}

#[test]
fn a_recall_by_an_added_uetr_keeps_its_document() {
    let (mut banks, mut payment) = (Banks::new(), Fields::create_payment("T1"));
    for uetr in ["", UETR] {
        payment.uetr = uetr.into();
        assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    }
    let quotation = Fields {
        uetr: UETR.into(),
        ..Fields::default()
    };
    assert_eq!(
        banks.post_message(0, &quotation.format_recall("C1", AGENTS)),
        "ACTC"
    );
    assert_contains(
        &banks.read_last_message(1),
        &["Remark", "<OrgnlTxId>T1<"],
        &[UETR],
    );
}

#[test]
fn a_supplement_is_delivered_as_it_is_or_refused() {
    let xml = Fields::create_payment("T1").format_transfer();
    let attributes = String::from_iter((0..150).map(|index| format!(" p:a{index}=\"1\"")));
    for content in [
        &format!("<x a='{}'/>", "\"".repeat(2_000)),
        &format!("<x xmlns:p=\"urn:example:payments:supplementary-data:1\"{attributes}/>"),
        "<Document xmlns=\"\"><Id>1</Id></Document>",
    ] {
        let message_supplement =
            format_element("SplmtryData/Envlp", content) + "</FIToFICstmrCdtTrf>";
        for xml in [
            add_supplement(&xml, content),
            xml.replace("</FIToFICstmrCdtTrf>", &message_supplement),
        ] {
            assert_eq!(Banks::new().post_message(0, &xml), "400", "{content}");
        }
    }
    let without_envelope = format_element("SplmtryData/PlcAndNm", "x") + "</FIToFICstmrCdtTrf>";
    assert_eq!(
        Banks::new().post_message(0, &xml.replace("</FIToFICstmrCdtTrf>", &without_envelope)),
        "400"
    );
    for content in [
        "<Data xmlns=\"\"><Id>1</Id></Data>",
        "<x xmlns=\"http://example.com:80/a?b#c\" a=\"1&#9;2&#10;3\" xml:lang=\"de\"><TxInf>1&#13;</TxInf></x>",
    ] {
        let mut banks = Banks::new();
        assert_eq!(
            banks.post_message(0, &add_supplement(&xml, content)),
            "ACSC"
        );
        assert_contains(&banks.read_last_message(1), &[content, IBANS[1]], &[]);
    }
}

#[test]
fn a_supplement_that_a_hub_could_not_parse_or_would_book_is_never_delivered() {
    let xml = Fields::create_payment("T1").format_transfer();
    for content in [
        r#"<x xmlns:p="urn:p" xmlns:q="urn:p" p:a="1" q:a="2">1</x>"#,
        r#"<x xmlns="::">1</x>"#,
        r#"<x xmlns="urn:a#b#c">1</x>"#,
        r#"<x xmlns="http://a:b/">1</x>"#,
        r#"<x xml:id="1 2">1</x>"#,
        r#"<x xml:space="zz">1</x>"#,
        "<x><CdtTrfTxInf>1</CdtTrfTxInf></x>",
    ] {
        let mut banks = Banks::new();
        assert_eq!(
            banks.post_message(0, &add_supplement(&xml, content)),
            "400",
            "{content}"
        );
        let mut payment = banks.plan_payment(0, &xml);
        payment.document = add_supplement(&payment.document, content).into();
        banks.submit_payment(&payment);
        assert_contains(&banks.read_last_message(1), &["<TxId>T1<"], &["<x"]);
    }
}

#[test]
fn a_payment_of_a_file_or_a_command_can_be_returned_by_its_delivered_id() {
    let other_uuid = UETR.replace("-48ba", "-18ba");
    for (payer, reference, sequence) in [
        ("alice", format!("row-{}", UETR.replace('-', "")), None),
        ("alice", UETR.into(), None),
        ("alice", format!("{{{UETR}}}"), None),
        ("alice", other_uuid.to_uppercase(), None),
        ("member-0.EUR", other_uuid, None),
        ("alice", String::new(), Some(17)),
        (IBANS[0], String::new(), Some(u64::MAX)),
    ] {
        let mut banks = Banks::new();
        let payment = Payment {
            sequence,
            ..create_plain_payment(payer, &reference)
        };
        assert_eq!(payment.check_round_trip(&banks.network.genesis), Ok(()));
        banks.submit_payment(&payment);
        let delivered = Fields::from_transfer(&banks.read_last_message(1));
        assert_eq!(delivered.debtor_account, payer.replace("member-0.EUR", ""));
        assert_eq!(
            banks.post_message(1, &delivered.format_return("R1", "")),
            "ACSC",
            "{delivered:?}"
        );
        assert_eq!(banks.get_last_transfer().payee.as_str(), payer);
    }
}

#[test]
fn a_payment_to_a_bank_is_refused_if_no_message_can_quote_its_id() {
    let mut banks = Banks::new();
    let genesis = &banks.network.genesis;
    for reference in ["X".repeat(36), "notprovided".into()] {
        let mut payment = create_plain_payment("alice", &reference);
        assert!(payment.check_round_trip(genesis).is_err(), "{reference}");
        let mut with_uetr = payment.clone();
        with_uetr.details.uetr = UETR.parse().ok();
        payment.transfer.as_mut().unwrap().payee = "bob".parse().unwrap();
        assert_eq!(
            [payment, with_uetr].map(|payment| payment.check_round_trip(genesis)),
            [Ok(()), Ok(())]
        );
    }
    let short_form = Fields {
        uetr: UETR.into(),
        ..Fields::create_payment(&format!("row{}", "0".repeat(32)))
    };
    assert_eq!(
        banks.post_message(0, &short_form.format_instant_transfer()),
        "PDNG FF01"
    );
}

#[test]
fn a_member_without_a_routing_id_is_named_and_can_be_answered() {
    let (mut banks, mut payment) = (Banks::new(), create_plain_payment("member-2.EUR", "T1"));
    banks.directory.members[2].routing_ids.clear();
    payment.details.member = ValidatorIndex(2);
    banks.submit_payment(&payment);
    let agent = format_element("DbtrAgt/FinInstnId/Nm", "member-2");
    assert_contains(&banks.read_last_message(1), &[&agent], &[]);
    let xml = Fields::create_quotation("T1").format_return("R1", "");
    assert_eq!(
        banks.post_message(1, &xml.replace(&format_agent("DbtrAgt", BICS[0]), &agent)),
        "ACSC"
    );
    assert_eq!(banks.get_last_transfer().payee, get_account(2));
}

#[test]
fn a_generated_message_keeps_line_breaks_and_long_texts() {
    let (mut banks, mut payment) = (Banks::new(), create_plain_payment("alice", "T1"));
    let name = "N".repeat(141);
    payment.remittance = "Invoice 17\nCustomer\t42".into();
    (payment.details.end_to_end_id, payment.details.creditor_name) = (UETR.into(), name.clone());
    banks.submit_payment(&payment);
    assert_contains(
        &banks.read_last_message(1),
        &[&payment.remittance, UETR, &name],
        &[],
    );
}

#[test]
fn an_instant_payment_that_the_gateway_rejects_gets_its_status_once() {
    let mut banks = Banks::new();
    let payment = Fields {
        creditor_agent: "NONEDEFF".into(),
        ..Fields::create_payment("T1")
    };
    let ordinary = Fields {
        transaction_id: "T2".into(),
        ..payment.clone()
    };
    for xml in [
        payment.format_instant_transfer(),
        payment.format_instant_transfer(),
        ordinary.format_transfer(),
    ] {
        assert_eq!(banks.post_message(0, &xml), "RJCT CNOR");
    }
    let messages = Vec::from_iter(
        banks
            .log
            .iter()
            .flat_map(|receipt| banks.deliver_receipt(0, receipt)),
    );
    assert_eq!(
        Vec::from_iter(messages.iter().map(|message| message.message_type)),
        [MessageType::StatusReport]
    );
    assert_contains(
        &messages[0].xml,
        &["<OrgnlTxId>T1<", "RJCT", "CNOR", BICS[0]],
        &[],
    );
    assert_eq!(banks.deliver_receipt(1, &banks.log[0]), []);
}

#[test]
fn the_charges_of_an_older_version_are_converted() {
    let mut banks = Banks::new();
    let format_charges = |name| {
        format_element(
            "ChrgsInf",
            &(format_amount("Amt", "2.00") + &format_agent(name, BICS[0])),
        )
    };
    let convert_message = |xml: String| {
        xml.replace(".001.08", ".001.02")
            .replace(".001.09", ".001.02")
            .replace("BICFI", "BIC")
    };
    let payment = Fields::create_payment("T1");
    for (bank, xml, next_tag) in [
        (0, payment.format_transfer(), "<Dbtr>"),
        (1, payment.format_return("R1", ""), "<RtrRsnInf>"),
    ] {
        let xml = convert_message(xml.replace(next_tag, &(format_charges("Pty") + next_tag)));
        assert_eq!(banks.post_message(bank, &xml), "ACSC");
        assert_contains(
            &banks.read_last_message(1 - bank),
            &[&format_charges("Agt")],
            &[],
        );
    }
}

#[test]
fn a_message_whose_conversion_changes_its_meaning_is_refused() {
    let (mut banks, payment) = (Banks::new(), Fields::create_payment("T1"));
    let xml = payment
        .format_instant_transfer()
        .replace("<Cd>INST</Cd>", "INST");
    assert_eq!(
        banks.post_message(0, &xml.replace(".001.08", ".001.02")),
        "400"
    );
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    let xml = payment
        .format_return("R1", "")
        .replace("<Cd>AC04</Cd>", "AC04");
    assert_eq!(
        banks.post_message(1, &xml.replace(".001.09", ".001.02")),
        "400"
    );
}

#[test]
fn the_path_of_a_converted_element_has_the_position_of_a_repeated_parent() {
    let mut banks = Banks::new();
    let remittance = "<RmtInf><Strd><AddtlRmtInf>1</AddtlRmtInf></Strd><Strd><New>2</New></Strd></RmtInf></CdtTrfTxInf>";
    let xml = Fields::create_payment("T1")
        .format_transfer()
        .replace(".001.08", ".001.13");
    assert_eq!(
        banks.post_message(0, &xml.replace("</CdtTrfTxInf>", remittance)),
        "ACSC"
    );
    assert_contains(
        &banks.read_last_message(1),
        &["/CdtTrfTxInf/RmtInf/Strd[2]/New<"],
        &[],
    );
}

#[test]
fn a_proprietary_id_with_the_shape_of_a_bic_is_no_bic() {
    for path in ["Othr/Id", "ClrSysMmbId/MmbId"] {
        let ids = format!("{}</BICFI>{}", BICS[1], format_element(path, "HEADOFFICE1"));
        let xml = Fields::create_payment("T1")
            .format_transfer()
            .replace(&format!("{}</BICFI>", BICS[1]), &ids);
        assert_eq!(Banks::new().post_message(0, &xml), "ACSC");
    }
}

#[test]
fn references_are_delivered_as_in_the_shared_vectors() {
    let text = include_str!("../../../../test-vectors/message-ids.json");
    let vectors: serde_json::Value = serde_json::from_str(text).unwrap();
    let references: Vec<(String, Option<String>)> =
        serde_json::from_value(vectors["references"].clone()).unwrap();
    for (reference, expected) in references {
        let (mut banks, payment) = (Banks::new(), create_plain_payment("alice", &reference));
        assert_eq!(
            payment.check_round_trip(&banks.network.genesis).is_ok(),
            expected.is_some(),
            "{reference}"
        );
        banks.submit_payment(&payment);
        assert_eq!(
            find_text(&banks.read_last_message(1), "TxId"),
            expected.unwrap_or_default()
        );
    }
}

#[test]
fn a_payload_beyond_the_expansion_limit_is_forwarded_only_from_a_block_before_version_3() {
    let mut banks = Banks::new();
    // A network that release 0.6.0 has launched.
    let mut genesis = banks.network.genesis;
    genesis.version = 5;
    banks.network = TestNetwork::from_genesis(genesis);
    let mut payment = create_plain_payment("member-0.EUR", "T1");
    payment.details.attributes = vec![("note".to_owned(), "x".to_owned()); 1_000];
    let mut send_payment = |banks: &mut Banks, envelope_bytes| {
        payment.details.reference = format!("T{}", banks.log.len()).parse().ok();
        banks.envelope_bytes = envelope_bytes;
        banks.submit_payment(&payment);
    };
    send_payment(&mut banks, 300);
    let activation = VersionedAction::SetProtocolVersion {
        version: ProtocolVersion::VERSION_3,
        min_ready_count: 2,
    };
    (banks.network).apply_change(vec![activation.into()], Height(1), NOW_MS);
    // 4 + 4 + 1,000 * (7 + 64) bytes are 16 times 4,438.
    for envelope_bytes in [300, 4_437, 4_438] {
        send_payment(&mut banks, envelope_bytes);
    }
    let counts = (banks.log.iter()).map(|receipt| {
        banks.deliver_receipt(1, receipt)[0]
            .xml
            .matches("note")
            .count()
    });
    assert_eq!(Vec::from_iter(counts), [1_000, 0, 0, 1_000]);
}

#[test]
fn a_payload_whose_xml_is_over_32_times_its_transaction_is_forwarded_only_from_a_block_before_version_3()
 {
    let namespace = format!("urn:{}", "n".repeat(250));
    let contents = [
        format!(r#"<x xmlns:a="{namespace}">{}</x>"#, "<a:b/>".repeat(3_000)),
        format!(
            r#"<x xmlns:a="{namespace}">{}</x>"#,
            r#"<b a:c=""/>"#.repeat(1_500)
        ),
        format!("<x><![CDATA[{}]]></x>", "&".repeat(18_000)),
    ];
    // `None` stands for an attribute, which has no document.
    for content in contents.iter().map(Some).chain([None]) {
        let mut banks = Banks::new();
        let mut genesis = banks.network.genesis;
        genesis.version = 5;
        banks.network = TestNetwork::from_genesis(genesis);
        // Each payload is within the expansion limit.
        banks.envelope_bytes = 1_300;
        let send_payment = |banks: &mut Banks, id| {
            let mut payment = create_plain_payment("member-0.EUR", id);
            if let Some(content) = content {
                payment = banks.plan_payment(0, &Fields::create_payment(id).format_transfer());
                payment.document = add_supplement(&payment.document, content).into();
            } else {
                payment.details.attributes = vec![("a".to_owned(), "&".repeat(18_000))];
            }
            banks.submit_payment(&payment);
        };
        send_payment(&mut banks, "T1");
        let activation = VersionedAction::SetProtocolVersion {
            version: ProtocolVersion::VERSION_3,
            min_ready_count: 2,
        };
        (banks.network).apply_change(vec![activation.into()], Height(1), NOW_MS);
        send_payment(&mut banks, "T2");
        banks.envelope_bytes = 30_000;
        send_payment(&mut banks, "T3");
        let lengths =
            (banks.log.iter()).map(|receipt| banks.deliver_receipt(1, receipt)[0].xml.len());
        let lengths = Vec::from_iter(lengths);
        assert!(
            lengths[0] > 90_000 && lengths[1] < 2_000 && lengths[2] == lengths[0],
            "the messages have {lengths:?} bytes"
        );
    }
}

/// A gateway and its hub take time for each byte of a message, and the sender's quota counts only the transaction.
#[test]
#[should_panic(expected = "times as long as its transaction")]
fn no_message_is_ten_times_as_long_as_its_transaction() {
    let mut banks = Banks::new();
    let mut payment = create_plain_payment("member-0.EUR", "T1");
    payment.details.attributes = vec![("a".to_owned(), "&".to_owned()); 1_900];
    let transaction = banks.submit_payment(&payment).transaction;
    let factor = banks.read_last_message(1).len() / transaction.get_bytes().len();
    assert!(
        factor < 10,
        "the message is {factor} times as long as its transaction"
    );
}

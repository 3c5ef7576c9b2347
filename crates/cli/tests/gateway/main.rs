//! Banks that exchange ISO 20022 messages through their gateways, on a network of real processes.

mod connections;
#[path = "../harness/mod.rs"]
mod harness;
mod hub;
mod large_payloads;
mod life_cycle;
mod lookups;
mod permissions;
mod readiness;
mod renewals;
mod resendings;
mod rotations;
mod round_trips;
mod selection;
mod spellings;
mod streams;

use harness::changes::{prepare_change, submit_change};
use harness::{Devnet, Process, Signal, send_signal};
use hub::*;
use vatrena_gateway::hub_client::{
    GatewayEndpoint, HubClient, IncomingMessage, find_element_text, format_answer,
};

fn assert_balances(devnet: &Devnet, expected: [&str; 2]) {
    assert_eq!(
        ["member-0.EUR", "member-1.EUR"].map(|account| devnet.read_balance(account)),
        expected
    );
}

fn describe_messages(messages: &[IncomingMessage]) -> Vec<String> {
    let describe_message = |message: &IncomingMessage| {
        let id = find_element_text(&message.xml, "TxId")
            .or(find_element_text(&message.xml, "OrgnlTxId"));
        match message.message_type.as_str() {
            "pacs.002" => format!("{} {}", id.unwrap(), parse_status(&message.xml)),
            message_type => format!("{} {message_type}", id.unwrap()),
        }
    };
    messages.iter().map(describe_message).collect()
}

/// Returns the statuses that the debtor's and the creditor's bank get.
async fn answer_payment(
    [debtor, creditor]: [&Hub; 2],
    id: &str,
    rejection: Option<&str>,
) -> (String, String) {
    let answer = async {
        creditor.clone().wait_for_message("pacs.008", id).await;
        creditor
            .post_message(&format_answer(id, BIC_A, rejection))
            .await
    };
    let payment = format_payment(id, "10.00", true);
    tokio::join!(debtor.post_message(&payment), answer)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn instant_payments_are_accepted_rejected_or_expire() {
    let devnet = start_devnet();
    let (mut debtor, mut creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    assert_eq!(
        answer_payment([&debtor, &creditor], "T1", None).await,
        ("ACSC".into(), "ACSC".into())
    );
    assert_eq!(
        answer_payment([&debtor, &creditor], "T2", Some("AC04")).await,
        ("RJCT AC04".into(), "RJCT AC04".into())
    );

    let third_bank = Hub::open_connection(&devnet, 2).await;
    let payment = format_payment("T3", "10.00", true);
    let check_pending = async {
        creditor.clone().wait_for_message("pacs.008", "T3").await;
        assert_eq!(
            debtor.post_message(&format_status_request("T3")).await,
            "PDNG"
        );
        assert_eq!(
            third_bank
                .post_message(&format_answer("T3", BIC_A, None))
                .await,
            "PDNG NARR"
        );
        debtor.post_message(&payment).await
    };
    assert_eq!(
        tokio::join!(debtor.post_message(&payment), check_pending),
        ("RJCT AB05".into(), "RJCT AB05".into())
    );
    assert_eq!(
        debtor
            .post_message(&format_payment("T4", "9999999.00", true))
            .await,
        "RJCT AM04"
    );
    let late_payment = format_payment("T5", "1.00", true).replace(
        "<ChrgBr>",
        "<AccptncDtTm>2020-01-01T00:00:00Z</AccptncDtTm><ChrgBr>",
    );
    assert_eq!(debtor.post_message(&late_payment).await, "RJCT TM01");

    for (id, expected) in [("T1", "ACSC"), ("T2", "RJCT AC04"), ("T3", "RJCT AB05")] {
        assert_eq!(
            debtor
                .post_message(&format_payment(id, "10.00", true))
                .await,
            expected
        );
        for rejection in [None, Some("MS03")] {
            assert_eq!(
                creditor
                    .post_message(&format_answer(id, BIC_A, rejection))
                    .await,
                expected
            );
        }
        for hub in [&debtor, &creditor] {
            assert_eq!(hub.post_message(&format_status_request(id)).await, expected);
        }
    }
    assert_eq!(
        debtor
            .post_message(&format_payment("T1", "11.00", true))
            .await,
        "RJCT AM05"
    );
    assert_eq!(
        debtor
            .post_message(&format_payment("T1", "10.00", true).replace("DE89", "DE88"))
            .await,
        "PDNG AM05"
    );
    assert_eq!(
        debtor.post_message(&format_status_request("T9")).await,
        "PDNG NOOR"
    );
    assert_eq!(
        third_bank.post_message(&format_status_request("T1")).await,
        "PDNG NARR"
    );
    assert_eq!(
        describe_messages(&debtor.read_all("").await),
        [
            "T1 ACSC",
            "T2 RJCT AC04",
            "T3 RJCT AB05",
            "T4 RJCT AM04",
            "T5 RJCT TM01"
        ]
    );
    assert_eq!(
        describe_messages(&creditor.read_all("").await),
        [
            "T1 pacs.008",
            "T1 ACSC",
            "T2 pacs.008",
            "T2 RJCT AC04",
            "T3 pacs.008",
            "T3 RJCT AB05"
        ]
    );
    assert_balances(&devnet, ["999990.00", "1000010.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_that_misquotes_its_payment_has_no_effect() {
    const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
    let devnet = Devnet::start_with_options(
        tempfile::tempdir().unwrap(),
        3,
        "--gateways --id-retention-days 2",
    );
    let (debtor, mut creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    let add_uetr = |xml: String| {
        xml.replace("</TxId>", &format!("</TxId><UETR>{UETR}</UETR>"))
            .replace(
                "</OrgnlTxId>",
                &format!("</OrgnlTxId><OrgnlUETR>{UETR}</OrgnlUETR>"),
            )
    };
    let add_own_uetr = |xml| add_uetr(xml).replace("f011", "f012");
    let quote_field =
        |xml: String, field: &str| xml.replace("<OrgnlTxRef>", &format!("<OrgnlTxRef>{field}"));
    let old_date = "<IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt>";
    let answer = format_answer("T1", BIC_A, None);
    let send_answers = async {
        creditor.clone().wait_for_message("pacs.008", "T1").await;
        for (answer, expected) in [
            (
                answer
                    .replace(
                        "<TxSts>",
                        "<OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f012</OrgnlUETR><TxSts>",
                    )
                    .replace(">T1<", ">T9<"),
                "PDNG NARR",
            ),
            (answer.clone(), "PDNG NARR"),
            (
                quote_field(
                    add_own_uetr(answer.clone()),
                    "<IntrBkSttlmAmt Ccy=\"EUR\">0.01</IntrBkSttlmAmt>",
                ),
                "PDNG AM09",
            ),
            (quote_field(answer.clone(), old_date), "PDNG TM01"),
            (
                add_own_uetr(format_answer("T1", BIC_A, Some("AC04"))),
                "RJCT AC04",
            ),
        ] {
            assert_eq!(creditor.post_message(&answer).await, expected, "{answer}");
        }
    };
    let payment = add_own_uetr(format_payment("T1", "10.00", true));
    assert_eq!(
        tokio::join!(debtor.post_message(&payment), send_answers).0,
        "RJCT AC04"
    );

    let payment = format_payment("T2", "10.00", false);
    let old_return = |id, original_id| {
        format_return(id, original_id, "1.00").replace(
            "<RtrdIntr",
            "<OrgnlIntrBkSttlmDt>2020-01-01</OrgnlIntrBkSttlmDt><RtrdIntr",
        )
    };
    for (hub, message, expected) in [
        (&debtor, payment.clone(), "ACSC"),
        (
            &debtor,
            quote_field(format_status_request("T2"), old_date),
            "PDNG TM01",
        ),
        (
            &debtor,
            quote_field(format_status_request("T9"), old_date),
            "PDNG TM01",
        ),
        (&creditor, old_return("R1", "T2"), "RJCT TM01"),
        (&creditor, old_return("R2", "T9"), "RJCT TM01"),
        (&debtor, add_uetr(payment), "ACSC"),
        (&debtor, add_uetr(format_recall("C1", "T2")), "ACTC"),
    ] {
        assert_eq!(hub.post_message(&message).await, expected, "{message}");
    }
    let recall = creditor.read_all("").await.pop().unwrap();
    assert!(
        recall.sender_message_id.as_deref() == Some("A")
            && recall.xml.contains("<OrgnlTxId>T2<")
            && !recall.xml.contains(UETR),
        "{recall:?}"
    );
    assert_balances(&devnet, ["999990.00", "1000010.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_status_request_does_not_select_a_payment_that_lacks_the_quoted_fields() {
    let devnet = start_devnet();
    let debtor = Hub::open_connection(&devnet, 0).await;
    devnet
        .run_command("pay --from alice --to bob --amount 5.00 --reference T1")
        .assert_exit(0);
    let request = format_status_request("T1");
    let agent = format!("<CdtrAgt><FinInstnId><BICFI>{BIC_B}</BICFI></FinInstnId></CdtrAgt>");
    let id = "<OrgnlEndToEndId>E1</OrgnlEndToEndId>";
    for (message, expected) in [
        (format_payment("T1", "999.00", false), "RJCT AM05"),
        (
            request.replace("<OrgnlTxId>", &format!("{id}<OrgnlTxId>")),
            "PDNG NARR",
        ),
        (
            request.replace("</OrgnlTxRef>", &format!("{agent}</OrgnlTxRef>")),
            "PDNG NARR",
        ),
    ] {
        assert_eq!(debtor.post_message(&message).await, expected, "{message}");
    }
}

/// The network has no id window, and the bank has sent a second payment with the id of the first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_about_a_rejected_duplicate_or_about_a_return_does_not_select_the_payment() {
    let devnet = start_devnet();
    let debtor = Hub::open_connection(&devnet, 0).await;
    assert_eq!(
        debtor
            .post_message(&format_payment("T1", "10.00", false))
            .await,
        "ACSC"
    );
    let request = format_status_request("T1");
    let add_creditor = |bic| {
        let agent = format!("<CdtrAgt><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></CdtrAgt>");
        request.replace("</OrgnlTxRef>", &format!("{agent}</OrgnlTxRef>"))
    };
    for (message, expected) in [
        (add_creditor(BIC_B), "ACSC"),
        (request.replace(BIC_A, "NONEDEFF"), "PDNG NARR"),
        (request.replace("OrgnlTxId", "OrgnlInstrId"), "PDNG NARR"),
        (add_creditor("BANKCCCC"), "PDNG NARR"),
        (add_creditor("NONEDEFF"), "PDNG NARR"),
        (
            request.replace(
                "<OrgnlTxId>",
                "<OrgnlEndToEndId>OTHER</OrgnlEndToEndId><OrgnlTxId>",
            ),
            "PDNG NARR",
        ),
        (
            request.replace(
                "<OrgnlTxRef>",
                "<OrgnlTxRef><IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt>",
            ),
            "PDNG NARR",
        ),
        (
            format_recall("C1", "T1").replace(BIC_B, "BANKCCCC"),
            "RJCT NARR",
        ),
    ] {
        assert_eq!(debtor.post_message(&message).await, expected, "{message}");
    }
    let add_account = |iban| {
        request.replace(
            "</OrgnlTxRef>",
            &format!("<CdtrAcct><Id><IBAN>{iban}</IBAN></Id></CdtrAcct></OrgnlTxRef>"),
        )
    };
    let add_instruction = |id| {
        format_status_request("T2").replace(
            "<OrgnlTxId>",
            &format!("<OrgnlInstrId>{id}</OrgnlInstrId><OrgnlTxId>"),
        )
    };
    let ask_about_return = |xml: String| {
        let group = "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
        xml.replace("<TxInf>", &format!("<TxInf>{group}"))
            .replace(">T1<", ">R1<")
    };
    let creditor = Hub::open_connection(&devnet, 1).await;
    for (hub, message, expected) in [
        (&debtor, add_account("DE89370400440532013000"), "ACSC"),
        (&debtor, add_account("DE10370400430000012345"), "PDNG NARR"),
        (
            &debtor,
            format_payment("T2", "1.00", false).replace("<PmtId>", "<PmtId><InstrId>I1</InstrId>"),
            "ACSC",
        ),
        (&debtor, add_instruction("I1"), "ACSC"),
        (&debtor, add_instruction("I2"), "PDNG NARR"),
        (&creditor, format_return("R1", "T2", "1.00"), "ACSC"),
        (&creditor, ask_about_return(request.clone()), "ACSC"),
        (
            &creditor,
            ask_about_return(request.replace(BIC_A, "BANKCCCC")),
            "PDNG NARR",
        ),
        (
            &creditor,
            ask_about_return(add_instruction("I2").replace(">T2<", ">T1<")),
            "PDNG NARR",
        ),
        // The debtor's bank has a rejected return with the id of the one that it has received.
        (&debtor, format_return("R1", "T9", "1.00"), "RJCT NOOR"),
        (&debtor, ask_about_return(request.clone()), "PDNG NARR"),
    ] {
        assert_eq!(hub.post_message(&message).await, expected, "{message}");
    }
    let group = "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
    let recall = format_recall("C2", "T1").replace("<OrgnlTxId>", &format!("{group}<OrgnlTxId>"));
    let (code, body) = debtor
        .client
        .send_request("/v1/messages", Some(recall))
        .await
        .unwrap();
    assert!(
        code == 400 && body.contains("only to a payment"),
        "{code} {body}"
    );
    assert_eq!(
        debtor.post_message(&format_recall("C2", "T1")).await,
        "ACTC"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn payments_are_recalled_and_returned_once() {
    let devnet = start_devnet();
    let (mut debtor, mut creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    assert_eq!(
        answer_payment([&debtor, &creditor], "T1", None).await.0,
        "ACSC"
    );
    assert_eq!(
        debtor
            .post_message(&format_payment("T2", "20.00", false))
            .await,
        "ACSC"
    );
    for (hub, message, expected) in [
        (&creditor, format_refusal("N0", "T1"), "RJCT NOOR"),
        (&debtor, format_recall("T1", "T1"), "ACTC"),
        (&creditor, format_refusal("N1", "T1"), "ACTC"),
        (&debtor, format_recall("C2", "T2"), "ACTC"),
        (&debtor, format_recall("C9", "T9"), "RJCT NOOR"),
        (&creditor, format_return("R1", "T2", "20.01"), "RJCT AM09"),
        (&creditor, format_return("R2", "T2", "15.00"), "ACSC"),
        (&creditor, format_return("R2", "T1", "5.00"), "RJCT AM05"),
        (&creditor, format_return("R3", "T2", "5.00"), "RJCT ARDT"),
        // The lookup of another bank's id is denied, which proves nothing, so R4 stays unused.
        (&creditor, format_return("R4", "T9", "5.00"), "PDNG NARR"),
        (&creditor, format_return("R4", "T1", "10.00"), "ACSC"),
    ] {
        for _ in 0..2 {
            assert_eq!(hub.post_message(&message).await, expected, "{message}");
        }
    }
    let messages = debtor.read_all("").await;
    assert_eq!(
        describe_messages(&messages),
        ["T1 ACSC", "T1 camt.029", "T2 pacs.004", "T1 pacs.004"]
    );
    assert!(messages[2].xml.contains("<AddtlInf>As agreed</AddtlInf>"));
    assert_eq!(
        describe_messages(&creditor.read_all("").await),
        [
            "T1 pacs.008",
            "T1 ACSC",
            "T2 pacs.008",
            "T1 camt.056",
            "T2 camt.056"
        ]
    );
    assert_balances(&devnet, ["999995.00", "1000005.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_gateway_serves_the_same_messages_and_pays_nothing_twice() {
    let devnet = start_devnet();
    let (debtor, mut creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    let cursor = creditor
        .client
        .get_messages("cursor=latest")
        .await
        .unwrap()
        .next_cursor;
    let payments =
        Vec::from_iter((0..40).map(|index| format_payment(&format!("T{index}"), "1.00", false)));
    let statuses =
        futures_util::future::join_all(payments.iter().map(|payment| debtor.post_message(payment)))
            .await;
    assert_eq!(statuses, ["ACSC"; 40]);
    devnet.write_file("file.xml", format_payment("F1", "2.00", false));
    devnet
        .run_command("pay-file file.xml")
        .assert_exit(1)
        .assert_contains("--settle-between agents");
    devnet
        .run_command("pay-file file.xml --settle-between agents")
        .assert_exit(0);
    assert_eq!(
        debtor.post_message(&devnet.read_file("file.xml")).await,
        "ACSC"
    );
    devnet
        .run_command("pay --from alice --to member-1.EUR --amount 3.00 --remittance Rent")
        .assert_exit(0);
    let messages = creditor.read_all("").await;
    assert_eq!(messages.len(), 42);
    assert!(
        messages[40]
            .xml
            .contains("<IBAN>DE89370400440532013000</IBAN>")
    );
    assert!(messages[41].xml.contains("<Ustrd>Rent</Ustrd>"));
    let cached = creditor
        .client
        .get_messages(&format!("cursor={cursor}"))
        .await
        .unwrap()
        .messages;
    assert_eq!(cached[..40], messages[..40]);

    let _gateways = [0, 1].map(|index| {
        send_signal(
            devnet
                .read_file(&format!("gateway-{index}/gateway.pid"))
                .trim()
                .parse()
                .unwrap(),
            Signal::KILL,
        );
        harness::wait_until("the gateway has exited", || {
            !devnet
                .get_directory()
                .join(format!("gateway-{index}/gateway.pid"))
                .exists()
        });
        Process::spawn_command(
            devnet.get_directory(),
            &format!("gateway --config gateway-{index}/gateway.toml"),
        )
    });
    let (debtor, creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    assert_eq!(debtor.post_message(&payments[7]).await, "ACSC");
    assert_eq!(creditor.clone().read_all("").await, messages);
    let mut partitioned = Vec::new();
    for index in 0..3 {
        partitioned.extend(
            creditor
                .clone()
                .read_all(&format!("partition={index}/3"))
                .await,
        );
    }
    assert!(
        partitioned.len() == messages.len()
            && messages.iter().all(|message| partitioned.contains(message))
    );
    assert_balances(&devnet, ["999958.00", "1000045.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_requests_are_refused_and_use_no_id() {
    let devnet = start_devnet();
    let hub = Hub::open_connection(&devnet, 0).await;
    let payment = format_payment("T1", "1.00", false);
    for (body, expected_status, cause) in [
        (String::new(), 400, "empty"),
        ("<a>".repeat(100), 400, "nested more than 64"),
        (
            payment.replace("<ChrgBr>SLEV</ChrgBr>", ""),
            400,
            "ChrgBr is expected",
        ),
        (
            payment.replace("<TxId>T1</TxId>", ""),
            400,
            "nothing identifies",
        ),
        (
            payment.replace(BIC_A, "BANKCCCC"),
            400,
            "DbtrAgt is not this bank",
        ),
        (payment.repeat(2), 400, "second message"),
        (
            format_return("R1", "T1", "1.00").replace("InstdAgt", "InstgAgt"),
            200,
            "OrgnlTxRef/DbtrAgt",
        ),
        (
            " ".repeat(4 << 20) + &payment,
            413,
            "more than 4194304 bytes",
        ),
    ] {
        let (status, text) = hub
            .client
            .send_request("/v1/messages", Some(body))
            .await
            .unwrap();
        assert!(
            status == expected_status && text.contains(cause),
            "{status} {text}"
        );
    }
    for query in [
        "cursor=x",
        "cursor=999999999",
        "curser=1",
        "wait_s=61",
        "partition=2/2",
    ] {
        assert_eq!(
            hub.client
                .send_request(&format!("/v1/messages?{query}"), None)
                .await
                .unwrap()
                .0,
            400,
            "{query}"
        );
    }
    assert_eq!(hub.post_message(&payment).await, "ACSC");
    assert_eq!(
        hub.post_message(&format_payment("T2", "1.00", false).replace(BIC_B, "NONEDEFF"))
            .await,
        "RJCT CNOR"
    );
    assert_eq!(
        hub.post_message(&format_payment("T3", "1.00", false).replace("EUR", "USD"))
            .await,
        "RJCT AM03"
    );
    let metrics = hub.client.send_request("/metrics", None).await.unwrap().1;
    assert!(
        metrics.contains("vatrena_gateway_reserved_funds{currency=\"EUR\"} 0"),
        "{metrics}"
    );

    let other = read_endpoint(&devnet, 1);
    let endpoint = GatewayEndpoint {
        certificate_file: other.certificate_file,
        key_file: other.key_file,
        ..read_endpoint(&devnet, 0)
    };
    let send_request = async {
        HubClient::open_connection(&endpoint, devnet.get_directory())
            .await?
            .send_request("/ready", None)
            .await
    };
    assert!(
        send_request.await.is_err(),
        "another bank's certificate is accepted"
    );
}

/// The requests arrive while the gateway is stopped, so it reads all of their short frames before any handler runs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_burst_of_short_requests_does_not_close_their_connection() {
    const REQUEST_COUNT: usize = 4_000;
    let devnet = start_devnet();
    let hub = Hub::open_connection(&devnet, 0).await;
    let pid = devnet
        .read_file("gateway-0/gateway.pid")
        .trim()
        .parse()
        .unwrap();
    send_signal(pid, Signal::STOP);
    let requests = Vec::from_iter((0..REQUEST_COUNT).map(|_| {
        let client = hub.client.clone();
        tokio::spawn(async move { client.stream_message("<").await })
    }));
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    send_signal(pid, Signal::CONT);
    for request in requests {
        let (code, body) = request.await.unwrap().unwrap();
        assert!([400, 429].contains(&code), "{code} {body}");
    }
    assert_eq!(
        hub.post_message(&format_payment("T1", "1.00", false)).await,
        "ACSC"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cursor_above_the_agreed_block_of_a_recovery_is_refused() {
    let mut devnet = start_devnet();
    let read_cursor = async |devnet: &Devnet, cursor: &str| {
        let hub = Hub::open_connection(devnet, 1).await;
        hub.client
            .get_messages(&format!("cursor={cursor}"))
            .await
            .map(|page| page.next_cursor)
    };
    let kept_cursor = read_cursor(&devnet, "latest").await.unwrap();
    devnet.process.stop_with(Signal::TERM);
    let names = ["validator-0", "validator-1", "validator-2"];
    let backup = tempfile::tempdir().unwrap();
    let status = std::process::Command::new("cp")
        .arg("-a")
        .args(names)
        .arg(backup.path())
        .current_dir(devnet.get_directory())
        .status();
    assert!(status.unwrap().success());
    devnet.restart_with_options("--gateways");
    let debtor = Hub::open_connection(&devnet, 0).await;
    assert_eq!(
        debtor
            .post_message(&format_payment("T1", "1.00", false))
            .await,
        "ACSC"
    );
    let abandoned_cursor = read_cursor(&devnet, "latest").await.unwrap();
    devnet.process.stop_with(Signal::TERM);
    for name in names {
        let path = devnet.get_directory().join(name);
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::rename(backup.path().join(name), path).unwrap();
    }
    for name in names {
        devnet
            .run_command(&format!(
                "recovery inspect --dir {name} --output {name}.report"
            ))
            .assert_exit(0);
    }
    let reports = names.map(|name| format!("{name}.report")).join(" ");
    devnet
        .run_command(&format!(
            "recovery decide --genesis genesis.toml --output decision {reports}"
        ))
        .assert_exit(0);
    for name in names {
        devnet
            .run_command(&format!("recovery apply --dir {name} decision"))
            .assert_exit(0);
    }
    devnet
        .run_command("recovery apply --genesis genesis.toml decision")
        .assert_exit(0);
    devnet.restart_with_options("--gateways");

    let error = read_cursor(&devnet, &abandoned_cursor).await.unwrap_err();
    assert!(
        error.to_string().contains("from before a recovery"),
        "{error}"
    );
    let next_cursor = read_cursor(&devnet, &kept_cursor).await.unwrap();
    assert!(next_cursor.ends_with("r1"), "{next_cursor}");
    read_cursor(&devnet, &next_cursor).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_starts_with_the_keyring_that_has_replaced_a_lost_one() {
    let mut devnet = Devnet::start(1);
    let directory = devnet.get_directory();
    std::fs::remove_file(directory.join("keys/member-0.keyring")).unwrap();
    let output = devnet
        .run_command("member new-encryption-key")
        .assert_exit(0);
    let options = format!("--encryption-key {}", output.stdout.trim());
    let members = [("member-0", "client.toml".to_owned())];
    submit_change(directory, &prepare_change(directory, &options, &members));

    // The new gateway's genesis file has only the lost key.
    devnet.restart_with_options("--gateways");
    let mut hub = Hub::open_connection(&devnet, 0).await;
    assert!(hub.read_all("").await.is_empty());
}

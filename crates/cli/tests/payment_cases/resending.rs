//! Transactions that are resent with some of their ids, and files that repeat an id.

use crate::harness::Process;
use crate::{Network, create_uetr, read_case};

const DATE: &str = "<IntrBkSttlmDt>2024-01-08</IntrBkSttlmDt>";

/// Returns a message in which acme pays emma. Each transaction has the content of `PmtId` and an amount.
pub fn create_message(transactions: &[(&str, u64)]) -> String {
    let template = read_case("end-to-end-id.xml");
    let start = template.find("<CdtTrfTxInf>").unwrap();
    let end = template.find("</FIToFICstmrCdtTrf>").unwrap();
    let header =
        template[..start].replace("<NbOfTxs>1", &format!("<NbOfTxs>{}", transactions.len()));
    let body = transactions.iter().map(|(ids, amount)| {
        (template[start..end].replace("<EndToEndId>E-1</EndToEndId>", ids))
            .replace("35.00", &amount.to_string())
    });
    header + &String::from_iter(body) + &template[end..]
}

pub fn format_ids(transaction_id: &str, uetr_number: u64) -> String {
    let uetr = create_uetr(uetr_number);
    format!("<TxId>{transaction_id}</TxId><UETR>{uetr}</UETR>")
}

impl Network {
    #[track_caller]
    pub fn assert_message(&self, transactions: &[(&str, u64)], options: &str, statuses: &[&str]) {
        self.pay_text(&create_message(transactions), options);
        assert_eq!(self.read_report_fields("TxSts"), statuses);
    }
}

#[test]
fn a_transaction_is_paid_once_whichever_ids_a_resending_keeps() {
    let mut network = Network::start();
    add_and_remove_ids(&mut network);
    race_messages_with_and_without_a_transaction_id(&mut network);
    repeat_ids_within_a_message(&mut network);
    change_the_uetr(&mut network);
}

fn add_and_remove_ids(network: &mut Network) {
    let sole_id = "<InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId>";
    // A sender that has UETRs may repeat an InstrId, within a message and between messages, for other transfers.
    let [first, second, third, fourth, fifth] = [1, 2, 3, 31, 32]
        .map(|number| sole_id.to_owned() + &format_ids(&format!("T-{number}"), number));
    let transactions = [(&*first, 1), (&second, 2), (&third, 1)];
    network.assert_message(&transactions, "--dry-run", &["PDNG"; 3]);
    assert_eq!(network.read_report_fields("Cd"), ["AM05"]);
    for _ in 0..2 {
        network.assert_message(&transactions, "", &["ACSC", "ACSC", "PDNG"]);
    }
    network.assert_message(&[(&fourth, 1), (&fifth, 3)], "", &["PDNG", "ACSC"]);
    for options in ["--dry-run", ""] {
        network.assert_message(&[(sole_id, 1)], options, &["PDNG"]);
    }
    // A repetition omits the remittance, and names another branch.
    let arguments =
        "pay --from acme --to emma --amount 1 --reference T-1 --creditor-agent BANKBBBB123";
    (network.devnet.run_command(arguments).assert_exit(0)).assert_contains("first attempt");
    (network.devnet)
        .run_command(&format!("{arguments} --remittance Other"))
        .assert_exit(4)
        .assert_contains("which may be this one");
    network.assert_credits(&[("emma", 6)]);

    // A rejected transaction has moved nothing, so it may be sent again under a new id.
    let sole_id = "<InstrId>I-2</InstrId>";
    network.assert_message(&[(sole_id, 1_000_000)], "", &["RJCT"]);
    network.assert_message(&[(&format!("{sole_id}<TxId>T-4</TxId>"), 4)], "", &["ACSC"]);
    network.assert_credits(&[("emma", 4)]);

    network.assert_message(&[("<InstrId>I-3</InstrId>", 5)], "", &["ACSC"]);
    let refused = create_message(&[("<InstrId>I-3</InstrId><TxId>T-5</TxId>", 5)])
        .replace("<NbOfTxs>1", "<NbOfTxs>2");
    network.pay_text(&refused, "").assert_exit(0);
    network.assert_credits(&[("emma", 5)]);
}

fn race_messages_with_and_without_a_transaction_id(network: &mut Network) {
    const ROUND_COUNT: u64 = 10;
    for round in 0..ROUND_COUNT {
        let sole_id = format!("<InstrId>RACE-{round}</InstrId>");
        let both_ids = format!("{sole_id}<TxId>RACE-T-{round}</TxId>");
        let runs = [(0, sole_id), (1, both_ids)].map(|(index, ids)| {
            let name = format!("race-{index}.xml");
            network
                .devnet
                .write_file(&name, create_message(&[(&ids, 1)]));
            let arguments = format!("pay-file {name} --config {}", network.write_config(index));
            Process::spawn_command(network.devnet.get_directory(), &arguments)
        });
        for mut run in runs {
            let exit_code = run.wait_for_exit().code();
            assert!(matches!(exit_code, Some(0 | 3)), "{}", run.read_output());
        }
    }
    network.assert_credits(&[("emma", ROUND_COUNT)]);
}

fn repeat_ids_within_a_message(network: &mut Network) {
    let id = "<TxId>T-6</TxId>";
    network.assert_message(&[(id, 6)], "", &["ACSC"]);
    network.assert_message(&[(id, 7), (id, 6), (id, 6)], "", &["RJCT", "ACSC", "PDNG"]);
    let transactions = [(&*format_ids("T-7", 7), 7), ("<TxId>T-7</TxId>", 7)];
    network.assert_message(&transactions, "", &["ACSC", "PDNG"]);
    let uetr = format!("<UETR>{}</UETR>", create_uetr(71));
    let transactions = [
        ("<TxId>T-71</TxId>", 7),
        (&format_ids("T-71", 71), 7),
        (&uetr, 7),
    ];
    network.assert_message(&transactions, "", &["ACSC", "PDNG", "PDNG"]);
    network.assert_message(&[(&uetr, 7)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 6 + 7 + 7)]);
}

fn change_the_uetr(network: &mut Network) {
    network.assert_message(&[(&format_ids("T-8", 8), 8)], "", &["ACSC"]);
    let dated = create_message(&[(&format_ids("T-8", 9), 8)]);
    assert!(dated.contains(DATE));
    network
        .pay_text(&dated.replace(DATE, ""), "")
        .assert_exit(3);

    let rows = format!(
        "payer,payee,amount,payment_id,uetr\nacme,emma,9,T-9,{}",
        create_uetr(10)
    );
    network.pay_text(&rows, "").assert_exit(0);
    let transactions = [(&*format_ids("T-9", 11), 9)];
    network.assert_message(&transactions, "--unpaid-before-upgrade", &["PDNG"]);
    network.assert_credits(&[("emma", 8 + 9)]);
}

#[test]
fn a_resending_with_another_account_is_not_settled() {
    let mut network = Network::start();
    let message = create_message(&[(&format_ids("T-1", 1), 1)]);
    network.pay_text(&message, "").assert_exit(0);
    let format_account =
        |tag, name| format!("<{tag}><Id><Othr><Id>{name}</Id></Othr></Id></{tag}>");
    for (edited, status) in [
        (
            message.replace(&format_account("CdtrAcct", "emma"), ""),
            "RJCT",
        ),
        (
            message.replace(&format_account("DbtrAcct", "acme"), ""),
            "RJCT",
        ),
        // An earlier version may have accepted the invalid name.
        (
            message.replace(">emma<", ">DE89370400440532013001<"),
            "PDNG",
        ),
    ] {
        network.pay_text(&edited, "").assert_exit(3);
        assert_eq!(network.read_report_fields("TxSts"), [status]);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_run_without_the_key_reports_no_outcome_for_an_added_id_that_another_transfer_has() {
    let network = Network::start();
    let first = format!("<UETR>{}</UETR>", create_uetr(1));
    network.assert_message(&[(&first, 1), ("<TxId>T-2</TxId>", 2)], "", &["ACSC"; 2]);
    std::fs::create_dir(network.devnet.get_directory().join("no-keys")).unwrap();
    (network.devnet).write_file("keyless.toml", "key_directory = 'no-keys'");
    let resent = create_message(&[(&format_ids("T-2", 1), 1)]);
    for (options, exit_code) in [
        ("--config keyless.toml", 4),
        ("", 0),
        ("--config keyless.toml", 0),
    ] {
        network.pay_text(&resent, options).assert_exit(exit_code);
    }
}

#[test]
fn an_illegible_field_does_not_reject_a_settled_transaction() {
    let mut network = Network::start();
    let paid_ids = format!("<InstrId>I-1</InstrId>{}", format_ids("T-1", 1));
    network.assert_message(&[(&paid_ids, 1)], "", &["ACSC"]);
    // This payment has no marker of an attempt.
    let arguments = format!(
        "pay --from acme --to emma --amount 1 --uetr {}",
        create_uetr(2)
    );
    network.devnet.run_command(&arguments).assert_exit(0);
    let resent_ids = [
        "<TxId>T-1</TxId>".to_owned(),
        "<InstrId>I-1</InstrId><TxId>T-2</TxId>".to_owned(),
        "<InstrId>T-1</InstrId><TxId>T-3</TxId>".to_owned(),
        format!("<TxId>{}</TxId>", create_uetr(2).replace('-', "")),
        format!(
            "<UETR>{}</UETR><UETR>{}</UETR>",
            create_uetr(2),
            create_uetr(3)
        ),
        format!("<InstrId>I-4</InstrId>{}", format_ids("T-4", 4)),
    ];
    let message = create_message(&resent_ids.each_ref().map(|ids| (ids.as_str(), 1)));
    for (from, to) in [
        (">1</IntrBkSttlmAmt>", ">1,00</IntrBkSttlmAmt>"),
        (">1</IntrBkSttlmAmt>", ">1.001</IntrBkSttlmAmt>"),
        (">1</IntrBkSttlmAmt>", ">0</IntrBkSttlmAmt>"),
        (">emma<", ">e m m a!<"),
        (">acme<", ">a c m e!<"),
    ] {
        network.pay_text(&message.replace(from, to), "");
        let expected = ["PDNG", "PDNG", "PDNG", "PDNG", "PDNG", "RJCT"];
        assert_eq!(network.read_report_fields("TxSts"), expected, "{to}");
    }
    network.assert_credits(&[("emma", 2)]);
}

#[test]
fn an_illegible_transaction_is_not_rejected_if_its_transaction_id_was_an_instruction_id() {
    let network = Network::start();
    network.assert_message(
        &[("<InstrId>I-1</InstrId><TxId>T-1</TxId>", 1)],
        "",
        &["ACSC"],
    );
    let message = create_message(&[("<TxId>I-1</TxId>", 1), ("<TxId>T-2</TxId>", 1)]);
    for (from, to) in [
        (">1</IntrBkSttlmAmt>", ">1,00</IntrBkSttlmAmt>"),
        ("\"EUR\"", "\"USD\""),
        (">emma<", ">e m m a!<"),
    ] {
        network.pay_text(&message.replace(from, to), "");
        let statuses = network.read_report_fields("TxSts");
        assert_eq!(statuses, ["PDNG", "RJCT"], "{to}");
    }
}

#[test]
fn a_second_amount_account_or_agent_does_not_reject_a_settled_transaction() {
    let network = Network::start();
    let format_account =
        |name, account| format!("<{name}><Id><Othr><Id>{account}</Id></Othr></Id></{name}>");
    let payee_account = format_account("CdtrAcct", "emma");
    for (index, (removed_element, added_element)) in [
        ("", "<IntrBkSttlmAmt Ccy=\"EUR\">8</IntrBkSttlmAmt>".into()),
        ("", format_account("CdtrAcct", "finn")),
        ("", format_account("DbtrAcct", "acme2")),
        ("", format_account("DbtrAcct", "nobody")),
        (
            &payee_account,
            "<CdtrAgt><FinInstnId><BICFI>BANKCCCCXXX</BICFI></FinInstnId></CdtrAgt>".into(),
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let paid_ids = format!("<TxId>T-{index}</TxId>");
        let message = create_message(&[(&paid_ids, 1)]).replace(removed_element, "");
        network.pay_text(&message, "").assert_exit(0);
        let message = create_message(&[(&paid_ids, 1), ("<TxId>UNUSED</TxId>", 1)])
            .replace(removed_element, "")
            .replace("</CdtTrfTxInf>", &format!("{added_element}</CdtTrfTxInf>"));
        network.pay_text(&message, "");
        let statuses = network.read_report_fields("TxSts");
        assert!(
            statuses[0] != "RJCT" && statuses[1] == "RJCT",
            "{added_element}: {statuses:?}"
        );
    }
}

#[test]
fn a_wrong_currency_is_rejected_unless_an_equal_transfer_has_its_instruction_id() {
    let network = Network::start();
    let payee_account = "<CdtrAcct><Id><Othr><Id>emma</Id></Othr></Id></CdtrAcct>";
    for (index, removed_element) in ["", payee_account].into_iter().enumerate() {
        let [first, second, third, fourth] = [1, 2, 3, 4]
            .map(|number| format!("<InstrId>I-{index}</InstrId><TxId>T-{index}-{number}</TxId>"));
        let message = create_message(&[(&first, 1), (&second, 2)]).replace(removed_element, "");
        network.pay_text(&message, "").assert_exit(0);
        // The reservation within the EndToEndId names only the transaction with the amount 1.
        let message = create_message(&[(&third, 2), (&fourth, 3)])
            .replace(removed_element, "")
            .replace("\"EUR\"", "\"USD\"");
        for options in ["--dry-run", ""] {
            network.pay_text(&message, options);
            assert_eq!(network.read_report_fields("TxSts"), ["PDNG", "RJCT"]);
        }
    }
}

/// See `journal/bug-illegible-version-with-other-end-to-end-id.md`.
#[test]
#[should_panic(expected = "a version of a settled transaction is rejected")]
fn an_illegible_version_with_another_end_to_end_id_is_not_rejected() {
    let network = Network::start();
    let [paid_ids, resent_ids] = [1, 2].map(|number| {
        format!("<InstrId>I-1</InstrId><EndToEndId>E-{number}</EndToEndId><TxId>T-{number}</TxId>")
    });
    network.assert_message(&[(&paid_ids, 1)], "", &["ACSC"]);
    let message = create_message(&[(&resent_ids, 1)]);
    let message = message.replace(">1</IntrBkSttlmAmt>", ">1,00</IntrBkSttlmAmt>");
    network.pay_text(&message, "");
    assert_eq!(
        network.read_report_fields("TxSts"),
        ["PDNG"],
        "a version of a settled transaction is rejected"
    );
}

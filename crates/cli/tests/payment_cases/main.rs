//! The files of `data/payments`, each of which once moved money wrongly or was wrongly refused.

mod confidentiality;
mod due_dates;
#[path = "../harness/mod.rs"]
mod harness;
mod identity;
mod messages;
mod other_members;
mod renewals;
mod reports;
mod statuses;
mod titles;
mod upgrade;

use std::path::Path;

use harness::{Devnet, Output, Process, Signal};

const SHARED_UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
const IBAN: &str = "DE89370400440532013000";
const PAYEES: [&str; 7] = [
    "emma",
    "finn",
    "zoe",
    "alice",
    IBAN,
    "55555555555",
    "member-1.EUR",
];

/// A network on which every movement of money must be expected.
struct Network {
    devnet: Devnet,
    /// The last balance that was asserted for each payee, in whole euros.
    balances: Vec<(&'static str, u64)>,
}

/// Reads a case as ISO 8859-1, which keeps every byte.
fn read_case(name: &str) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/payments");
    let bytes = std::fs::read(directory.join(name)).unwrap();
    bytes.into_iter().map(char::from).collect()
}

fn create_uetr(number: u64) -> String {
    format!("{}{number:012}", &SHARED_UETR[..24])
}

/// The cases share their ids. This gives one of them its own.
fn read_message(name: &str, number: u64) -> String {
    (read_case(name).replace(SHARED_UETR, &create_uetr(number)))
        .replace(">TX-", &format!(">TX{number}-"))
}

impl Network {
    fn start() -> Self {
        Self::open_accounts(Devnet::start(3))
    }

    fn open_accounts(devnet: Devnet) -> Self {
        for (member, accounts) in [
            (0, &["acme", "acme2"][..]),
            (1, &["emma", "finn", "zoe", IBAN, "55555555555"]),
        ] {
            for account in accounts {
                let arguments = format!("account open {account} --member member-{member}");
                devnet.run_command(&arguments).assert_exit(0);
            }
        }
        for account in ["acme", "acme2"] {
            devnet
                .run_command(&format!("issue {account} --amount 100000"))
                .assert_exit(0);
        }
        Self::observe_devnet(devnet, &PAYEES)
    }

    fn observe_devnet(devnet: Devnet, payees: &[&'static str]) -> Self {
        let balances = payees
            .iter()
            .map(|&payee| (payee, read_euros(&devnet, payee)))
            .collect();
        Self { devnet, balances }
    }

    fn pay_text(&self, text: &str, options: &str) -> Output {
        self.devnet.write_file(
            "input",
            Vec::from_iter(text.chars().map(|character| character as u8)),
        );
        self.devnet
            .run_command(&format!("pay-file input --report report {options}"))
    }

    fn pay_case(&self, name: &str, options: &str) -> Output {
        self.pay_text(&read_case(name), options)
    }

    /// Asserts that the payees have received exactly `credits` since the last call.
    #[track_caller]
    fn assert_credits(&mut self, credits: &[(&str, u64)]) {
        for (payee, balance) in &mut self.balances {
            *balance += credits
                .iter()
                .filter(|(name, _)| name == payee)
                .map(|(_, amount)| amount)
                .sum::<u64>();
            assert_eq!(
                read_euros(&self.devnet, payee),
                *balance,
                "the balance of {payee}"
            );
        }
    }

    /// Returns the texts of the elements `name` of the last pacs.002 report.
    fn read_report_fields(&self, name: &str) -> Vec<String> {
        let report = self.devnet.read_file("report");
        let start_tag = format!("<{name}>");
        let fields = report.split(&start_tag).skip(1);
        fields
            .map(|rest| rest.split_once('<').unwrap().0.to_owned())
            .collect()
    }

    #[track_caller]
    fn assert_statuses(&self, statuses: &[&str], reason_codes: &[&str]) {
        assert_eq!(self.read_report_fields("TxSts"), statuses);
        assert_eq!(self.read_report_fields("Cd"), reason_codes);
    }

    /// Writes the configuration of a client that has no state and prefers one validator.
    fn write_config(&self, index: u16) -> String {
        let name = format!("client-{:08x}.toml", rand::random::<u32>());
        self.devnet
            .write_file(&name, format!("preferred_validator = \"member-{index}\""));
        name
    }
}

fn read_euros(devnet: &Devnet, account: &str) -> u64 {
    devnet
        .read_balance(account)
        .strip_suffix(".00")
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn no_edit_race_or_fault_pays_a_row_twice() {
    let mut network = Network::start();
    reuse_sequences(&mut network);
    edit_a_paid_batch(&mut network);
    race_two_versions_of_a_batch(&mut network);
    edit_rows_with_ids(&mut network);
    ask_a_validator_that_missed_the_first_run(&mut network);
}

fn edit_a_paid_batch(network: &mut Network) {
    network
        .pay_case("payroll.csv", "--batch-id january")
        .assert_exit(0);
    let payroll = read_case("payroll.csv");
    for edited in [
        read_case("payroll-appended-first.csv"),
        read_case("payroll-appended-last.csv"),
        read_case("payroll-payer-edited.csv"),
        payroll.replace("200.00", "201.00"),
        payroll.replace("finn", "zoe"),
        payroll.replace("acme", "bob"),
        payroll
            .replace("remittance", "remittance,date")
            .replace("Salary", "Salary,2024-02-29"),
        payroll.replace("acme,emma,100.00,Salary\n", ""),
        "payment_id,payer,payee,amount,remittance\nA,acme,emma,100,Salary\nB,acme,finn,200,Salary"
            .to_owned(),
    ] {
        for options in ["--batch-id january", "--batch-id january --dry-run"] {
            (network.pay_text(&edited, options).assert_exit(1))
                .assert_contains("already used for a file with other rows");
        }
    }
    let resorted = "Amount;Remittance;To;From\n200;Salary;finn;acme\n100;Salary;emma;acme";
    for options in ["--batch-id january", "--batch-id january --dry-run"] {
        (network.pay_text(resorted, options).assert_exit(0))
            .assert_contains("2 settled (300.00 EUR)")
            .assert_contains("this run moved nothing");
    }
    network.assert_credits(&[("emma", 100), ("finn", 200)]);
}

fn race_two_versions_of_a_batch(network: &mut Network) {
    let names = ["payroll.csv", "payroll-appended-first.csv"];
    names
        .iter()
        .for_each(|name| network.devnet.write_file(name, read_case(name)));
    let mut credits = Vec::new();
    for round in 0..10 {
        let mut runs = [0, 1].map(|index| {
            let (name, config) = (names[usize::from(index)], network.write_config(index));
            let arguments = format!("pay-file {name} --batch-id race-{round} --config {config}");
            Process::spawn_command(network.devnet.get_directory(), &arguments)
        });
        credits.extend([("emma", 100), ("finn", 200)]);
        match runs.each_mut().map(|run| run.wait_for_exit().code()) {
            [Some(0), Some(1)] => {}
            [Some(1), Some(0)] => credits.push(("alice", 300)),
            codes => panic!(
                "exit codes {codes:?}: {:?}",
                runs.map(|run| run.read_output())
            ),
        }
    }
    // This client has seen none of those heights, so it first makes one of its own.
    network
        .devnet
        .run_command("issue acme --amount 1")
        .assert_exit(0);
    network.assert_credits(&credits);
}

fn reuse_sequences(network: &mut Network) {
    network.pay_case("sequence-january.csv", "").assert_exit(0);
    for _ in 0..2 {
        (network.pay_case("sequence-february.csv", "").assert_exit(4))
            .assert_contains("1 settled (50.00 EUR), 0 rejected, 0 unknown, 0 not sent, 2 withheld")
            .assert_contains("line 2: withheld (already used by a payment that may be this one");
    }
    network
        .pay_case("sequence-january.csv", "")
        .assert_exit(0)
        .assert_contains("this run moved nothing");
    let edited = read_case("sequence-february.csv")
        .replace("3,acme", "4,acme")
        .replace("200.00", "201.00");
    network
        .pay_text(&edited, "")
        .assert_exit(1)
        .assert_contains("line 3: already used by another payment");
    network.assert_credits(&[("emma", 100), ("finn", 200), ("zoe", 50)]);
}

fn edit_rows_with_ids(network: &mut Network) {
    let rows = "payment_id,payer,payee,amount\nP-1,acme,emma,100\nP-2,acme,finn,200\n";
    network.pay_text(rows, "--batch-id ids").assert_exit(0);
    (network
        .pay_text(&format!("{rows}P-0,acme,zoe,50"), "--batch-id ids")
        .assert_exit(0))
    .assert_contains("this run moved 50.00 EUR");
    for (edited, options, exit_code, status) in [
        (
            rows.replace("acme", "acme2"),
            "--batch-id ids",
            3,
            "duplicate",
        ),
        (
            rows.replace("00\n", "01\n"),
            "--batch-id ids",
            3,
            "duplicate",
        ),
        (rows.to_owned(), "--batch-id other-ids", 4, "withheld"),
        (rows.to_owned(), "", 4, "withheld"),
    ] {
        (network.pay_text(&edited, options).assert_exit(exit_code)).assert_contains(&format!(
            "0 settled, 0 rejected, 0 unknown, 0 not sent, 2 {status}"
        ));
    }
    let numbered = "sequence,payment_id,payer,payee,amount\n71,P-1,acme,emma,100\n";
    network
        .pay_text(numbered, "--ignore-column sequence")
        .assert_exit(4);
    network
        .pay_text(&rows.replace("P-2", "P-1"), "")
        .assert_exit(1)
        .assert_contains("is also on line 2");
    (network
        .devnet
        .run_command("lookup --payer acme --reference P-2")
        .assert_exit(0))
    .assert_contains("acme pays 200.00 EUR to finn");
    network.assert_credits(&[("emma", 100), ("finn", 200), ("zoe", 50)]);
}

fn ask_a_validator_that_missed_the_first_run(network: &mut Network) {
    let config = network.write_config(2);
    network.devnet.signal_validator(2, Signal::STOP);
    network
        .pay_case("payroll.csv", "--batch-id fault")
        .assert_exit(0);
    network.devnet.signal_validator(2, Signal::CONT);
    let options = format!("--batch-id fault --config {config}");
    network
        .pay_case("payroll-appended-first.csv", &options)
        .assert_exit(1)
        .assert_contains("other rows");
    network.devnet.restart_network();
    let options = format!("--batch-id fault --config {}", network.write_config(2));
    network
        .pay_case("payroll-appended-first.csv", &options)
        .assert_exit(1)
        .assert_contains("other rows");
    network
        .pay_case("payroll.csv", &options)
        .assert_exit(0)
        .assert_contains("this run moved nothing");
    network.assert_credits(&[("emma", 100), ("finn", 200)]);
}

#[test]
fn each_transaction_is_paid_once_as_written_or_refused_by_name() {
    let mut network = Network::start();
    resend_messages(&mut network);
    pay_ordinary_files(&mut network);
    refuse_wrong_payments(&mut network);
    read_details_as_the_creditor(&mut network);
}

fn resend_messages(network: &mut Network) {
    network.pay_case("duplicate-1.xml", "").assert_exit(0);
    network
        .pay_case("duplicate-2.xml", "")
        .assert_exit(0)
        .assert_contains("this run moved nothing");
    network.assert_statuses(&["ACSC"], &[]);
    let original = read_case("duplicate-1.xml");
    let without_uetr = original.replace(&format!("<UETR>{SHARED_UETR}</UETR>"), "");
    for (edited, status) in [
        (original.replace("100.00", "101.00"), "RJCT"),
        (original.replace(">acme<", ">acme2<"), "RJCT"),
        (original.replace(SHARED_UETR, &create_uetr(1)), "PDNG"),
        (original.replace("Test Debtor", "TEST DEBTOR"), "PDNG"),
    ] {
        let exit_code = if status == "RJCT" { 3 } else { 4 };
        network.pay_text(&edited, "").assert_exit(exit_code);
        network.assert_statuses(&[status], &["AM05"]);
    }
    network.pay_text(&without_uetr, "").assert_exit(4);
    network.assert_statuses(&["PDNG"], &["AM05"]);
    network
        .pay_text(&original.replace("<NbOfTxs>1", "<NbOfTxs>2"), "")
        .assert_exit(1);
    // A paid transaction keeps its status when it would no longer be sent.
    network
        .pay_text(&original.replace("CLRG", "COVE"), "")
        .assert_exit(0);
    network.assert_credits(&[("finn", 100)]);

    for name in ["dropped-1.xml", "dropped-2.xml"] {
        network.pay_text(&read_message(name, 2), "").assert_exit(0);
        network.assert_credits(&[("emma", 100)]);
    }
    // No other id makes a reused TxId a new payment.
    let reused_id = original
        .replace(SHARED_UETR, &create_uetr(3))
        .replace("E2E-1", "E2E-3")
        .replace("100.00", "7.00");
    let first_day = without_uetr.replace("TX-1", "DAILY-1");
    network.pay_text(&reused_id, "").assert_exit(3);
    network.assert_statuses(&["RJCT"], &["AM05"]);
    // A correction has only new ids.
    let renumbered = reused_id
        .replace("TX-1", "TX-1-2")
        .replace(&create_uetr(3), &create_uetr(4));
    for text in [&renumbered, &renumbered, &first_day, &first_day] {
        network.pay_text(text, "").assert_exit(0);
    }
    network
        .pay_text(&first_day.replace("2024-01-07", "2024-01-08"), "")
        .assert_exit(4);
    network.assert_statuses(&["PDNG"], &["AM05"]);
    network.assert_credits(&[("finn", 107)]);
}

fn pay_ordinary_files(network: &mut Network) {
    network
        .pay_case("iban-with-spaces.csv", "--batch-id iban")
        .assert_exit(0);
    network
        .pay_text(&read_message("no-accounts.xml", 10), "")
        .assert_exit(0);
    network.assert_credits(&[(IBAN, 10), ("member-1.EUR", 100)]);

    network
        .pay_text(&read_message("latin1.xml", 11), "")
        .assert_exit(0);
    network
        .devnet
        .run_command("lookup --transaction-id TX11-1")
        .assert_exit(0)
        .assert_contains("Müller Straße");
    let long_identifiers = read_message("long-identifiers.xml", 12).replace("F011", "F012");
    network.pay_text(&long_identifiers, "").assert_exit(0);
    assert_eq!(network.read_report_fields("OrgnlMsgId"), ["M".repeat(35)]);
    assert_eq!(
        network.read_report_fields("OrgnlEndToEndId"),
        ["E".repeat(35)]
    );
    assert_eq!(
        network.read_report_fields("OrgnlUETR"),
        [SHARED_UETR.replace("f011", "f012")]
    );
    network
        .pay_text(
            &read_message("one-bad-debtor.xml", 13)
                .replacen("TX13", "TX17", 1)
                .replacen("13</UETR>", "17</UETR>", 1),
            "",
        )
        .assert_exit(3);
    network.assert_statuses(&["ACSC", "RJCT"], &["AC02"]);
    network.assert_credits(&[("emma", 300)]);

    // The two bulks of the case have one UETR, which refuses the file.
    let two_bulks = read_message("step2-two-bulks.xml", 14);
    network
        .pay_text(&two_bulks, "")
        .assert_exit(1)
        .assert_contains("is also on line");
    network
        .pay_text(
            &two_bulks
                .replacen("TX14", "TX15", 1)
                .replace("TX14", "TX16")
                .replacen("14</UETR>", "15</UETR>", 1)
                .replace("14</UETR>", "16</UETR>"),
            "",
        )
        .assert_exit(0);
    assert_eq!(network.read_report_fields("GrpSts"), ["ACSC", "ACSC"]);
    network.assert_credits(&[("emma", 200)]);
}

fn refuse_wrong_payments(network: &mut Network) {
    (network
        .pay_case("currency-column-ccy.csv", "--batch-id yen")
        .assert_exit(1))
    .assert_contains("currency is JPY, but acme holds EUR")
    .assert_contains("execution date \"2999-03-31\" is after today");
    network
        .pay_case("step2-with-return.xml", "")
        .assert_exit(1)
        .assert_contains("announces returns");
    let unannounced_return =
        read_case("step2-with-return.xml").replace("<NumRFRBlk>1</NumRFRBlk>", "");
    network
        .pay_text(&unannounced_return, "")
        .assert_exit(1)
        .assert_contains("PmtRtr");
    network
        .pay_text(&read_message("future-date.xml", 20), "")
        .assert_exit(1)
        .assert_contains("after today");
    let data = "<SplmtryData><Envlp><IntrBkSttlmAmt Ccy=\"EUR\">1</IntrBkSttlmAmt></Envlp></SplmtryData></CdtTrfTxInf>";
    for (text, reason_code) in [
        (read_message("wrong-agent.xml", 21), "CNOR"),
        (
            read_message("wrong-agent.xml", 22).replace("NOTAMEMB", "BANKCCCC"),
            "RC01",
        ),
        (
            read_message("dropped-1.xml", 23).replace("BANKAAAA", "BANKCCCC"),
            "RC01",
        ),
        (
            read_message("dropped-1.xml", 24)
                .replace("EUR", "USD")
                .replace("</CdtTrfTxInf>", data),
            "AM03",
        ),
        (
            read_message("dropped-1.xml", 25).replace(">emma<", ">nobody<"),
            "AC03",
        ),
        (
            read_message("dropped-1.xml", 26).replace("100.00", "9999999.00"),
            "AM04",
        ),
    ] {
        network.pay_text(&text, "").assert_exit(3);
        network.assert_statuses(&["RJCT"], &[reason_code]);
    }
    network.assert_credits(&[]);
}

fn read_details_as_the_creditor(network: &mut Network) {
    let message = read_message("structured-remittance.xml", 30).replace("Test Creditor", "=1+1");
    let uetr = create_uetr(30);
    for _ in 0..2 {
        network.pay_text(&message, "").assert_exit(0);
    }
    network.assert_credits(&[("emma", 100)]);
    let devnet = &network.devnet;
    let lookup = format!("lookup --uetr {uetr}");
    for arguments in [
        &lookup,
        "lookup --reference TX30-1 --member member-0 --json",
        "log --transactions",
        "statement emma",
    ] {
        let output = devnet.run_command(arguments).assert_exit(0);
        [
            "settled",
            &uetr,
            "INV-4562",
            "Test Debtor",
            "March delivery",
        ]
        .into_iter()
        .fold(output, Output::assert_contains);
    }
    let statement = devnet
        .run_command("statement emma")
        .assert_contains(",'=1+1,")
        .stdout;
    assert_eq!(statement.matches(&uetr).count(), 1);
    assert!(
        !devnet
            .run_command("statement acme")
            .stdout
            .contains("insufficient_funds")
    );
    devnet
        .run_command("statement acme --include-rejected")
        .assert_contains(",insufficient_funds,");
    devnet
        .run_command(&format!("lookup --uetr {}", create_uetr(26)))
        .assert_exit(3);
    devnet
        .run_command(&format!("lookup --uetr {}", create_uetr(20)))
        .assert_exit(4);
}

#[test]
fn banks_pay_and_read_with_their_own_credentials() {
    let mut network = Network::start();
    for index in 0..3 {
        let name = format!("validator-{index}/node.toml");
        let config = network.devnet.read_file(&name);
        assert!(config.contains("anonymous_access = true"), "{config}");
        network.devnet.write_file(
            &name,
            config.replace("anonymous_access = true", "anonymous_access = false"),
        );
        let issue = format!(
            "credential issue bank-{index} --member member-{index} --scope submit,read-own"
        );
        network.devnet.run_command(&issue).assert_exit(0);
        network.devnet.write_file(
            &format!("bank-{index}.toml"),
            format!("credential = \"bank-{index}.pem\""),
        );
    }
    network.devnet.restart_network();

    let rows = format!("payer,payee,amount\n{}", "acme,emma,1\n".repeat(200));
    for _ in 0..2 {
        network
            .pay_text(&rows, "--batch-id own --config bank-0.toml")
            .assert_exit(0)
            .assert_contains("200 settled");
        network
            .pay_case("structured-remittance.xml", "--config bank-0.toml")
            .assert_exit(0);
    }
    network
        .pay_case("payroll.csv", "--batch-id own --config bank-0.toml")
        .assert_exit(1)
        .assert_contains("other rows");
    network.assert_credits(&[("emma", 300)]);

    let run_as = |index: u16, arguments: &str| {
        network
            .devnet
            .run_command(&format!("{arguments} --config bank-{index}.toml"))
    };
    let lookup = format!("lookup --uetr {SHARED_UETR}");
    for (index, arguments) in [(0, lookup.as_str()), (1, &lookup), (1, "statement emma")] {
        run_as(index, arguments)
            .assert_exit(0)
            .assert_contains("INV-4562");
    }
    run_as(2, &lookup).assert_exit(4);
    run_as(2, "statement emma")
        .assert_exit(1)
        .assert_contains("access denied");
}

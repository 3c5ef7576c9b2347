//! Rows that version 0.1.0 or 0.2.0 paid, and that are invalid or repeat an id today.

use vatrena_types::PaymentDetails;

use crate::Network;
use crate::legacy_claims::{create_details, create_payment, derive_reference};
use crate::resending::create_message;
use crate::upgrade::start_fixture;

pub fn format_legacy_ids(instruction_id: &str, end_to_end_id: &str) -> String {
    format!("<InstrId>{instruction_id}</InstrId><EndToEndId>{end_to_end_id}</EndToEndId>")
}

/// Returns a message in which `account` is replaced by an IBAN with wrong check digits.
fn create_invalid_message(end_to_end_id: &str, account: &str) -> String {
    create_message(&[(&format_legacy_ids("I-1", end_to_end_id), 10)]).replace(
        &format!("<Othr><Id>{account}</Id></Othr>"),
        "<IBAN>DE88370400440532013000</IBAN>",
    )
}

/// Starts the network of version 0.1.0, with a directory.
fn start_first_version_fixture() -> Network {
    let network = start_fixture("0.1.0", 1);
    let directory = "[[member]]\nname = \"member-0\"\nrouting_ids = [\"BANKAAAA\", \"BANKBBBB\"]";
    network.devnet.write_file("directory.toml", directory);
    (network.devnet.run_command("member approve directory.toml")).assert_exit(0);
    network
}

impl Network {
    /// Pays a transaction of [`create_message`] without a `TxId` or `UETR`, as version 0.2.0 did.
    pub fn settle_legacy_transaction(&self, end_to_end_id: &str, euros: u64) {
        let attributes = [
            ("ChrgBr", "SLEV"),
            ("source", "message E1 2024-01-08T05:00:00Z"),
        ];
        let details = PaymentDetails {
            end_to_end_id: end_to_end_id.to_owned(),
            debtor_name: "Test Debtor".to_owned(),
            creditor_name: "Test Creditor".to_owned(),
            ..create_details(end_to_end_id.parse().ok(), &attributes)
        };
        self.settle_transaction(
            create_payment(euros),
            &details,
            &format!("/ROC/{end_to_end_id}"),
        );
    }
}

#[test]
fn a_paid_csv_row_with_an_invalid_account_is_not_told_to_change_its_id() {
    let network = Network::start();
    let source = derive_reference("batch", b"january").unwrap();
    let details = create_details("00168".parse().ok(), &[("source", source.as_str())]);
    network.settle_transaction(create_payment(1), &details, "");
    let pay_row = |row: &str| {
        let text = format!("payer,payee,amount,payment_id\n{row}");
        network.pay_text(&text, "--batch-id january")
    };
    for transfer in [
        "acme,DE01370400440532013001,1.00",
        "DE01370400440532013001,emma,1.00",
    ] {
        let output = pay_row(&format!("{transfer},00168"))
            .assert_exit(1)
            .assert_contains("IBAN");
        assert!(!output.stderr.contains("payment id"), "{output:?}");
    }
    (pay_row("acme,emma,1.00,00168").assert_exit(0)).assert_contains("this run moved nothing");
    (pay_row("acme,emma,1.00,00169").assert_exit(1)).assert_contains("payment id");
}

#[test]
fn transactions_that_version_0_2_0_paid_with_one_instruction_id_stay_settled() {
    let mut network = start_fixture("0.2.0", 2);
    let payments = [("INV-11", 10), ("INV-12", 25), ("INV-13", 10)];
    let ids = payments.map(|(end_to_end_id, euros)| {
        network.settle_legacy_transaction(end_to_end_id, euros);
        (format_legacy_ids("RUN-7", end_to_end_id), euros)
    });
    let transactions = ids.each_ref().map(|(ids, euros)| (ids.as_str(), *euros));
    for _ in 0..2 {
        network.assert_message(&transactions, "", &["ACSC"; 3]);
    }
    network.assert_credits(&[("emma", 45)]);
}

#[test]
fn a_repeated_id_is_not_rejected_if_version_0_1_0_may_have_paid_it() {
    let mut network = start_first_version_fixture();
    for ids in ["<InstrId>RUN-7</InstrId>", "<TxId>RUN-8</TxId>"] {
        network.assert_message(&[(ids, 10), (ids, 25)], "", &["PDNG"; 2]);
    }
    network.assert_credits(&[]);
}

#[test]
fn an_invalid_iban_is_not_rejected_if_version_0_2_0_paid_its_end_to_end_id() {
    let network = start_fixture("0.2.0", 2);
    network.settle_legacy_transaction("INV-11", 10);
    for account in ["acme", "emma"] {
        for (end_to_end_id, expected_status) in [("INV-11", "PDNG"), ("INV-12", "RJCT")] {
            let message = create_invalid_message(end_to_end_id, account);
            network.pay_text(&message, "").assert_exit(3);
            assert_eq!(network.read_report_fields("TxSts"), [expected_status]);
        }
    }
}

#[test]
fn an_invalid_debtor_is_not_rejected_if_version_0_1_0_may_have_paid_it() {
    let network = start_first_version_fixture();
    let message = create_invalid_message("INV-11", "acme");
    for (options, expected_status) in [("", "PDNG"), ("--unpaid-before-upgrade", "RJCT")] {
        network.pay_text(&message, options).assert_exit(3);
        assert_eq!(network.read_report_fields("TxSts"), [expected_status]);
    }
}

#[test]
fn a_csv_id_that_only_version_0_2_0_accepted_is_no_error_once_paid() {
    const VERSION_1_UUID: &str = "8a562c67-ca16-18ba-b074-65581be6f011";
    let mut network = start_fixture("0.2.0", 2);
    let source = derive_reference("batch", b"january").unwrap();
    let mut rows = "payer,payee,amount,payment_id,uetr\n".to_owned();
    for (reference, uetr) in [("INV-11\u{200b}", ""), ("INV-12", VERSION_1_UUID)] {
        let details = PaymentDetails {
            uetr: uetr.parse().ok(),
            ..create_details(reference.parse().ok(), &[("source", source.as_str())])
        };
        network.settle_transaction(create_payment(10), &details, "");
        rows += &format!("acme,emma,10,{reference},{uetr}\n");
    }
    let pay_rows = |rows: &str| {
        network.devnet.write_file("rows.csv", rows);
        (network.devnet).run_command("pay-file rows.csv --batch-id january")
    };
    pay_rows(&rows).assert_exit(0).assert_contains("2 settled");
    (pay_rows(&format!("{rows}acme,emma,10,INV-13\u{200b},\n")).assert_exit(1))
        .assert_contains("1 error; nothing was sent\n  line 4");
    network.assert_credits(&[("emma", 20)]);
}

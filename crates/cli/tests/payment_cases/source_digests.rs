//! The attribute `source`, which the payee's member reads, must confirm no guess of the file's content.

use vatrena_types::testing::parse_account;
use vatrena_types::{Digest, PaymentDetails};

use crate::Network;
use crate::legacy_claims::{create_details, create_payment};
use crate::retention::RETENTION_DAYS;

const FILE_TEXT: &str =
    "Payroll\npayment_id,payer,payee,amount,comment\nA,acme,emma,1,x\nB,acme,emma,2,";

/// Returns the parts of the source that anyone can compute from a guess of [`FILE_TEXT`].
fn compute_unsalted_parts() -> [String; 3] {
    let mut row_digests = Vec::from([("A", 1), ("B", 2)].map(|(id, euros)| {
        let details: PaymentDetails = create_details(id.parse().ok(), &[]);
        let (payer, operation) = (parse_account("acme"), create_payment(euros));
        let content = (payer, operation, None::<u64>, None::<()>, details, "");
        Digest::hash_value("vatrena/2/payment-file/row", &content).0
    }));
    row_digests.sort_unstable();
    let cells_domain = "vatrena/5/payment-file/ignored-cells";
    let cells_sum = *Digest::hash_value(cells_domain, &"x")
        .0
        .first_chunk::<16>()
        .unwrap();
    [
        (
            "file",
            Digest::hash_value("vatrena/2/payment-file/rows", &row_digests),
        ),
        (
            "title",
            Digest::hash_value("vatrena/2/payment-file/title", &vec!["payroll"]),
        ),
        ("cells", Digest::hash_value(cells_domain, &cells_sum)),
    ]
    .map(|(kind, digest)| format!("{kind}-{}", &digest.to_string()[..32]))
}

#[test]
fn the_source_of_a_credit_confirms_no_guess_of_its_file() {
    for options in ["", "--batch-id payroll"] {
        let mut network = Network::start();
        network.pay_text(FILE_TEXT, options).assert_exit(0);
        let lookup = network
            .devnet
            .run_command("lookup --payer acme --reference A --json");
        let credit = lookup.assert_exit(0).assert_contains(" title-").stdout;
        for part in compute_unsalted_parts() {
            assert!(
                !credit.contains(&part),
                "the credit has the unsalted digest {part}"
            );
        }
        (network.devnet.run_command("account rotate-key acme")).assert_exit(0);
        for mode in ["--dry-run", ""] {
            let options = format!("{options} {mode} --config {}", network.write_config(1));
            (network.pay_text(FILE_TEXT, &options).assert_exit(0)).assert_contains("2 settled");
        }
        network.assert_credits(&[("emma", 3)]);
    }
}

#[test]
fn a_file_that_was_partly_paid_with_an_unsalted_source_is_finished() {
    let mut network = Network::start();
    let source = compute_unsalted_parts().join(" ");
    let details = create_details("A".parse().ok(), &[("source", &source)]);
    network.settle_transaction(create_payment(1), &details, "");
    for _ in 0..2 {
        (network.pay_text(FILE_TEXT, "").assert_exit(0)).assert_contains("2 settled");
    }
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn a_file_with_sequences_stays_settled_after_the_id_of_its_salt_is_forgotten() {
    let mut network = Network::start_with_retention();
    let text = "sequence,payer,payee,amount\n1,acme,emma,1\n1,acme2,emma,2";
    network.pay_text(text, "").assert_exit(0);
    network.devnet.advance_days(2 * RETENTION_DAYS + 3);
    (network.devnet.run_command("issue acme --amount 1")).assert_exit(0);
    for options in ["--dry-run", ""] {
        (network.pay_text(text, options).assert_exit(0)).assert_contains("2 settled");
    }
    (network.pay_text(&format!("Payroll\n{text}"), "")).assert_exit(3);
    network.assert_credits(&[("emma", 3)]);
}

//! Ids that are added to a payment after it has settled, and reservations of other customers.

use crate::resending::{create_message, format_ids};
use crate::{Network, create_uetr, read_case};

#[test]
fn a_payment_is_not_paid_again_under_an_id_that_was_added_to_it() {
    let mut network = Network::start();
    add_ids_to_messages(&mut network);
    add_an_id_column(&mut network);
    add_an_id_to_a_command(&mut network);
    add_ids_and_drop_the_batch_id(&mut network);
}

fn add_ids_to_messages(network: &mut Network) {
    let [first_uetr, second_uetr, third_uetr] =
        [1, 2, 3].map(|number| format!("<UETR>{}</UETR>", create_uetr(number)));
    for versions in [
        &["<TxId>T-1</TxId>", &format_ids("T-1", 1), &first_uetr][..],
        &[&second_uetr, &format_ids("T-2", 2), "<TxId>T-2</TxId>"],
        &[
            "<InstrId>I-3</InstrId>",
            &format!("<InstrId>I-3</InstrId>{}", format_ids("T-3", 3)),
            "<TxId>T-3</TxId>",
            &third_uetr,
        ],
    ] {
        for options in ["", "", "--dry-run"] {
            for &ids in versions {
                network.assert_message(&[(ids, 1)], options, &["ACSC"]);
            }
        }
        network.assert_credits(&[("emma", 1)]);
    }
    let arguments = "pay --from acme --to emma --amount 1 --reference T-3";
    (network.devnet.run_command(arguments).assert_exit(0)).assert_contains("first attempt");
    network.assert_message(&[(&first_uetr, 2)], "", &["RJCT"]);
    let lookup = format!("lookup --uetr {}", create_uetr(1));
    (network.devnet.run_command(&lookup).assert_exit(0)).assert_contains("acme pays 1.00 EUR");
    network.assert_credits(&[]);
}

fn add_an_id_column(network: &mut Network) {
    let uetr = create_uetr(4);
    for (columns, ids, exit_code) in [
        ("payment_id", "P-4", 0),
        ("payment_id,uetr", &format!("P-4,{uetr}"), 3),
        ("uetr", &uetr, 3),
    ] {
        let rows = format!("payer,payee,amount,{columns}\nacme,emma,4,{ids}");
        network.pay_text(&rows, "").assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 4)]);
}

fn add_an_id_to_a_command(network: &mut Network) {
    let uetr = format!("--uetr {}", create_uetr(5));
    for ids in ["--reference P-5", &format!("--reference P-5 {uetr}"), &uetr] {
        let arguments = format!("pay --from acme --to emma --amount 5 {ids}");
        network.devnet.run_command(&arguments).assert_exit(0);
    }
    network.assert_credits(&[("emma", 5)]);
}

fn add_ids_and_drop_the_batch_id(network: &mut Network) {
    let earlier_rows = "payment_id,payer,payee,amount\nP-6,acme,zoe,6";
    network.pay_text(earlier_rows, "").assert_exit(0);
    (network.pay_case("payroll.csv", "--batch-id january")).assert_exit(0);
    let rows = "payment_id,payer,payee,amount\nA,acme,emma,100\nB,acme,finn,200\nC,acme,zoe,50";
    for text in [rows, &read_case("sequence-january.csv")] {
        for options in ["--dry-run", ""] {
            (network.pay_text(text, options).assert_exit(3))
                .assert_contains("0 settled, 0 rejected")
                .assert_contains("pass that file's --batch-id");
        }
        network.pay_text(text, "--batch-id january").assert_exit(1);
    }
    (network.pay_text(earlier_rows, "").assert_exit(0)).assert_contains("this run moved nothing");
    network.assert_credits(&[("emma", 100), ("finn", 200), ("zoe", 6)]);

    network.pay_text(rows, "--batch-id february").assert_exit(0);
    let other_payer = "payment_id,payer,payee,amount\nP-7,acme2,zoe,7";
    network.pay_text(other_payer, "").assert_exit(0);
    network.assert_credits(&[("emma", 100), ("finn", 200), ("zoe", 57)]);
}

#[test]
fn the_instruction_id_of_a_customer_with_its_own_key_blocks_no_other_payer() {
    let mut network = Network::start();
    let sole_id = "<InstrId>I-1</InstrId>";
    let message = create_message(&[(sole_id, 1)]).replace(">acme<", ">acme2<");
    network.pay_text(&message, "").assert_exit(0);
    // A client with both keys may have changed the payer of its own transaction.
    let both_ids = format!("{sole_id}<TxId>T-1</TxId>");
    network.assert_message(&[(&both_ids, 2)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 1)]);

    std::fs::remove_file(network.devnet.get_directory().join("keys/acme2.key")).unwrap();
    for _ in 0..2 {
        network.assert_message(&[(&both_ids, 2)], "", &["ACSC"]);
    }
    network.assert_message(&[(sole_id, 2)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 2)]);
}

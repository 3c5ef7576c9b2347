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
    network.assert_message(&[(&both_ids, 2)], "", &["PDNG"]);
    for _ in 0..2 {
        network.assert_message(&[(&both_ids.replace("T-1", "T-2"), 3)], "", &["ACSC"]);
    }
    network.assert_message(&[(sole_id, 3)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn an_id_that_a_frozen_payer_added_is_not_rejected() {
    let mut network = Network::start();
    network.assert_message(&[("<TxId>T-1</TxId>", 5)], "", &["ACSC"]);
    (network.devnet.run_command("account freeze acme")).assert_exit(0);
    network.assert_message(&[(&format_ids("T-1", 1), 5)], "", &["ACSC"]);
    network.assert_message(&[(&format_ids("T-2", 1), 5)], "--dry-run", &["ACSC"]);
    let resent = create_message(&[(&format_ids("T-1", 2), 5)]).replace(">E1<", ">E2<");
    network.pay_text(&resent, "").assert_exit(3);
    (network.devnet.run_command("account unfreeze acme")).assert_exit(0);
    let uetr = create_uetr(2);
    network.assert_message(&[(&format!("<UETR>{uetr}</UETR>"), 5)], "", &["PDNG"]);
    let arguments = format!("pay --from acme --to emma --amount 5 --uetr {uetr}");
    network.devnet.run_command(&arguments).assert_exit(4);
    network.assert_credits(&[("emma", 5)]);
}

#[test]
fn a_transaction_that_the_ledger_rejected_keeps_its_instruction_id() {
    let mut network = Network::start();
    let [first, second, third] = [1, 2, 3].map(|number| {
        format!(
            "<InstrId>I-1</InstrId>{}",
            format_ids(&format!("T-{number}"), number)
        )
    });
    network.assert_message(&[(&first, 150_000)], "", &["RJCT"]);
    (network.devnet.run_command("issue acme --amount 200000")).assert_exit(0);
    for (ids, status) in [
        (&second, "ACSC"),
        (&third, "PDNG"),
        (&first, "RJCT"),
        (&second, "ACSC"),
    ] {
        network.assert_message(&[(ids, 150_000)], "", &[status]);
    }
    network.assert_credits(&[("emma", 150_000)]);

    // A withheld version in between binds later ones.
    let sole_id = "<InstrId>I-2</InstrId>";
    let [first, second] = [4, 5].map(|number| format!("{sole_id}<TxId>T-{number}</TxId>"));
    for (ids, status) in [(&*first, "RJCT"), (sole_id, "PDNG"), (&second, "PDNG")] {
        network.assert_message(&[(ids, 999_999)], "", &[status]);
    }
}

#[test]
fn a_batch_id_is_not_left_unreserved_because_of_an_unreadable_key() {
    let mut network = Network::start();
    (network.devnet.run_command("issue emma --amount 100")).assert_exit(0);
    let rows = "payer,payee,amount\nacme,zoe,5";
    network.pay_text(rows, "--batch-id january").assert_exit(0);
    network
        .devnet
        .write_file("keys/member-0.EUR.key", "damaged");
    (network.pay_text(&rows.replace("acme", "emma"), "--batch-id january"))
        .assert_exit(1)
        .assert_contains("the key of member-0.EUR");
    network.assert_credits(&[("emma", 100), ("zoe", 5)]);
}

#[test]
fn a_payment_is_not_paid_again_after_several_edits_that_keep_an_id() {
    let mut network = Network::start();
    add_a_reused_transaction_id(&mut network);
    add_or_drop_the_end_to_end_id(&mut network);
    add_instruction_ids_to_a_large_file(&mut network);
    report_no_outcome_for_an_unconfirmed_id(&mut network);
    change_the_date_and_then_the_uetr(&mut network);
    replace_the_instruction_id_in_new_messages(&mut network);
    change_the_payer_on_a_second_machine(&mut network);
}

fn replace_the_instruction_id_in_new_messages(network: &mut Network) {
    for (ids, message_id, status) in [
        ("<InstrId>I-21</InstrId>", ">M1<", "ACSC"),
        ("<InstrId>I-21</InstrId><TxId>T-21</TxId>", ">M2<", "PDNG"),
        ("<TxId>T-21</TxId>", ">M3<", "PDNG"),
    ] {
        network.pay_text(
            &create_message(&[(ids, 21)]).replace(">E1<", message_id),
            "",
        );
        assert_eq!(network.read_report_fields("TxSts"), [status]);
    }
    network.assert_credits(&[("emma", 21)]);
}

fn change_the_date_and_then_the_uetr(network: &mut Network) {
    for (uetr_number, date, status) in [
        (20, "2024-01-08", "ACSC"),
        (20, "2024-01-09", "ACSC"),
        (21, "2024-01-09", "PDNG"),
    ] {
        let message = create_message(&[(&format_ids("T-20", uetr_number), 20)]);
        network.pay_text(&message.replace("2024-01-08", date), "");
        assert_eq!(network.read_report_fields("TxSts"), [status]);
    }
    network.assert_credits(&[("emma", 20)]);
}

fn format_end_to_end_id(number: u64) -> String {
    format!("<EndToEndId>E-{number}</EndToEndId>")
}

fn add_a_reused_transaction_id(network: &mut Network) {
    let [first, second] = [1, 2].map(format_end_to_end_id);
    for (ids, amount, status) in [
        (first + &format_ids("T-1", 1), 1, "ACSC"),
        (
            format!("{second}<UETR>{}</UETR>", create_uetr(2)),
            2,
            "ACSC",
        ),
        (second.clone() + &format_ids("T-1", 2), 2, "ACSC"),
        (format!("{second}<TxId>T-1</TxId>"), 2, "PDNG"),
        (second + &format_ids("T-1", 3), 2, "PDNG"),
    ] {
        network.assert_message(&[(&ids, amount)], "", &[status]);
    }
    network.assert_credits(&[("emma", 3)]);
}

fn add_or_drop_the_end_to_end_id(network: &mut Network) {
    let end_to_end_id = format_end_to_end_id(3);
    for number in [0, 1] {
        let sole_id = format!("<InstrId>I-{number}</InstrId>");
        let all_ids = format!("{sole_id}{end_to_end_id}<TxId>T-1{number}</TxId>");
        let versions = [sole_id, all_ids];
        network.assert_message(&[(&versions[number], 1)], "", &["ACSC"]);
        for options in ["--dry-run", ""] {
            network.assert_message(&[(&versions[1 - number], 1)], options, &["PDNG"]);
        }
    }
    // The next day's payment reuses T-1, gets another TxId, and is resent with a new UETR.
    for (ids, status) in [
        (end_to_end_id.clone() + &format_ids("T-1", 4), "RJCT"),
        (end_to_end_id + &format_ids("T-1-2", 4), "ACSC"),
        (format_ids("T-1-2", 5), "PDNG"),
    ] {
        let message = create_message(&[(&ids, 5)]).replace("2024-01-08", "2024-01-09");
        network.pay_text(&message, "");
        assert_eq!(network.read_report_fields("TxSts"), [status]);
    }
    network.assert_credits(&[("emma", 7)]);
}

fn add_instruction_ids_to_a_large_file(network: &mut Network) {
    // The rerun of this many rows reads their outcomes from the log.
    const ROW_COUNT: usize = 150;
    for (template, status) in [
        ("<TxId>LT-#</TxId>", "ACSC"),
        ("<InstrId>LI-#</InstrId><TxId>LT-#</TxId>", "ACSC"),
        ("<InstrId>LI-#</InstrId>", "PDNG"),
    ] {
        let ids =
            Vec::from_iter((0..ROW_COUNT).map(|index| template.replace('#', &index.to_string())));
        let transactions = Vec::from_iter(ids.iter().map(|ids| (ids.as_str(), 1)));
        network.assert_message(&transactions, "", &[status; ROW_COUNT]);
    }
    network.assert_credits(&[("emma", ROW_COUNT as u64)]);
}

fn report_no_outcome_for_an_unconfirmed_id(network: &mut Network) {
    // The next month's file repeats the id and the amount, and has UETRs.
    let uetr = create_uetr(6);
    let header = "payer,payee,amount,payment_id";
    (network.pay_text(&format!("{header}\nacme,emma,6,P-6"), "")).assert_exit(0);
    (network.pay_text(&format!("{header},uetr\nacme,emma,6,P-6,{uetr}"), "")).assert_exit(3);
    for command in ["lookup", "pay --from acme --to emma --amount 6"] {
        (network
            .devnet
            .run_command(&format!("{command} --uetr {uetr}"))
            .assert_exit(4))
        .assert_contains("may belong to the payment with reference \"P-6\"");
    }
    // A withheld transaction is paid only once it has replaced each of its ids.
    let [first, second] = [7, 8].map(format_end_to_end_id);
    network.assert_message(&[(&format!("{first}<TxId>T-7</TxId>"), 7)], "", &["ACSC"]);
    for (transaction_id, uetr_number, status) in
        [("T-7", 8, "PDNG"), ("T-8", 8, "PDNG"), ("T-81", 81, "ACSC")]
    {
        let ids = second.clone() + &format_ids(transaction_id, uetr_number);
        network.assert_message(&[(&ids, 7)], "", &[status]);
    }
    network.assert_credits(&[("emma", 20)]);
}

fn change_the_payer_on_a_second_machine(network: &mut Network) {
    let sole_id = "<InstrId>I-9</InstrId>";
    let message = create_message(&[(sole_id, 9)]).replace(">acme<", ">acme2<");
    network.pay_text(&message, "").assert_exit(0);
    std::fs::remove_file(network.devnet.get_directory().join("keys/acme2.key")).unwrap();
    network.assert_message(&[(&format!("{sole_id}<TxId>T-9</TxId>"), 9)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 9)]);
}

//! The ids of pacs.008 transactions.

use crate::{Network, create_uetr, read_case};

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
fn a_rejection_before_sending_is_final() {
    let mut network = Network::start();
    let message = create_message(&[(&format_ids("T-1", 1), 1), (&format_ids("T-2", 2), 2)])
        .replacen(">acme<", ">carol<", 1);
    let assert_rejected = || {
        network.pay_text(&message, "").assert_exit(3);
        network.assert_statuses(&["RJCT", "ACSC"], &["AC02"]);
    };
    // A dry run claims no id, so it must not report a rejection.
    network.pay_text(&message, "--dry-run").assert_exit(3);
    network.assert_statuses(&["PDNG", "PDNG"], &["AC02"]);
    assert_rejected();
    for arguments in ["account open carol", "issue carol --amount 100"] {
        network.devnet.run_command(arguments).assert_exit(0);
    }
    assert_rejected();
    network
        .devnet
        .run_command("lookup --reference T-1")
        .assert_exit(3);
    network.assert_credits(&[("emma", 2)]);
}

#[test]
fn the_id_fields_decide_whether_an_instruction_id_may_repeat() {
    let mut network = Network::start();
    let ids = [1, 2, 3, 4].map(|number| {
        format!(
            "<InstrId>1</InstrId>{}",
            format_ids(&format!("T-{number}"), number)
        )
    });
    network.assert_message(&[(&ids[0], 1), (&ids[1], 1)], "", &["ACSC", "ACSC"]);
    let all_fields = "--id-fields uetr,tx_id,instr_id";
    network.devnet.write_file("earlier.toml", "");
    for (options, cause) in [
        (all_fields, "is also on line"),
        ("--id-fields instr_id", "would both pay"),
        ("--config earlier.toml", "add id_fields"),
    ] {
        let message = create_message(&[(&ids[2], 1), (&ids[3], 1)]);
        network
            .pay_text(&message, options)
            .assert_exit(1)
            .assert_contains(cause);
    }
    network.assert_message(&[(&ids[2], 1)], all_fields, &["ACSC"]);
    network.assert_message(&[(&ids[3], 1)], all_fields, &["PDNG"]);
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn a_payment_takes_one_transaction_and_a_rerun_takes_none() {
    let network = Network::start();
    let ids = Vec::from_iter((0..100).map(|number| format_ids(&format!("T-{number}"), number)));
    let transactions = Vec::from_iter(ids.iter().map(|ids| (ids.as_str(), 1)));
    let list_transaction_ids = || {
        let log = network
            .devnet
            .run_command("log --from 1 --transactions --json")
            .stdout;
        let blocks = log
            .lines()
            .map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let entries = blocks.flat_map(|block| block["transactions"].as_array().unwrap().clone());
        std::collections::BTreeSet::from_iter(entries.map(|entry| entry["id"].to_string()))
    };
    let initial_count = list_transaction_ids().len();
    for _ in 0..2 {
        network.assert_message(&transactions, "", &["ACSC"; 100]);
        assert_eq!(list_transaction_ids().len(), initial_count + 100);
    }
}

#[test]
fn a_transaction_with_an_illegible_id_is_not_rejected_under_its_other_ids() {
    let mut network = Network::start();
    network.assert_message(&[(&format_ids("T-1", 1), 1)], "", &["ACSC"]);
    network.assert_message(&[(&format_ids("T-1&#x200b;", 2), 1)], "", &["PDNG"]);
    let ids = format_ids("T-2", 1).replace("</UETR>", "&#x200b;</UETR>");
    network.assert_message(&[(&ids, 1)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 1)]);
}

//! Payments and reservations that only earlier versions or other programs make. The tests sign them as those do.

use vatrena_client::{ClientGroup, ClientOptions, LogContent};
use vatrena_keys::SigningKey;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{
    Digest, Genesis, Operation, Outcome, PaymentDetails, PaymentId, Reference, Transaction,
    TransactionBody, encode,
};

use crate::harness::clock::DAY_S;
use crate::harness::{Devnet, Output};
use crate::resending::{create_message, format_ids};
use crate::retention::RETENTION_DAYS;
use crate::upgrade::start_fixture;
use crate::uuid_references::format_uuid;
use crate::{Network, create_uetr};

pub fn derive_reference(kind: &str, content: &[u8]) -> Option<Reference> {
    let digest = Digest::hash_value("vatrena/2/payment-file/reference", &(kind, content));
    format!("{kind}-{}", &digest.to_string()[..32]).parse().ok()
}

pub fn create_payment(euros: u64) -> Operation {
    Operation::Pay {
        payee: parse_account("emma"),
        currency: get_euro(),
        amount: 100 * euros,
    }
}

pub fn create_details(reference: Option<Reference>, attributes: &[(&str, &str)]) -> PaymentDetails {
    PaymentDetails {
        reference,
        attributes: Vec::from_iter(
            attributes
                .iter()
                .map(|&(name, text)| (name.into(), text.into())),
        ),
        ..PaymentDetails::default()
    }
}

impl Network {
    /// Submits a transaction of acme, and asserts that its ids lead to a settled one.
    pub fn settle_transaction(
        &self,
        operation: Operation,
        details: &PaymentDetails,
        remittance: &str,
    ) {
        let genesis = Genesis::parse_toml(&self.devnet.read_file("genesis.toml")).unwrap();
        let key =
            SigningKey::read_file(&self.devnet.get_directory().join("keys/acme.key")).unwrap();
        let body = TransactionBody {
            chain_id: genesis.compute_chain_id(),
            key: key.get_public_key(),
            payer: parse_account("acme"),
            sequence: 0,
            expires_at_ms: u64::MAX,
            operation,
        };
        let transaction = Transaction::sign_with_nonce(
            body,
            Some(details),
            rand::random(),
            remittance.as_bytes(),
            &key,
        );
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
            let mut submission = client.submit(transaction.unwrap());
            let settled = submission.wait_for_settlement().await.unwrap();
            assert_eq!(settled.receipt.proof.outcome, Outcome::Settled);
        });
        // The commands accept no state from before a block of their own.
        (self.devnet.run_command("issue acme --amount 1")).assert_exit(0);
    }
}

#[test]
fn what_version_0_2_0_paid_under_an_id_that_is_not_read_today_is_not_paid_again() {
    let mut network = start_fixture("0.2.0", 2);
    let transactions = [
        (
            "<InstrId>I-1</InstrId><EndToEndId>INVOICE&#160;17</EndToEndId>",
            1,
        ),
        (
            "<InstrId>I-2</InstrId><EndToEndId>notprovided</EndToEndId>",
            2,
        ),
        (
            "<InstrId>I-3</InstrId><EndToEndId>E-3</EndToEndId><TxId>NotProvided</TxId>",
            3,
        ),
    ];
    for (euros, reference, end_to_end_id) in [
        (1, "INVOICE\u{a0}17", "INVOICE\u{a0}17"),
        (2, "notprovided", "notprovided"),
        (3, "NotProvided", "E-3"),
    ] {
        let details = PaymentDetails {
            end_to_end_id: end_to_end_id.to_owned(),
            ..create_details(reference.parse().ok(), &[("source", "message M")])
        };
        network.settle_transaction(create_payment(euros), &details, "");
    }
    network.assert_message(&transactions, "", &["PDNG"; 3]);
    network.assert_credits(&[("emma", 6)]);

    // That version read the column `reference` as the remittance.
    let arguments = "pay --from acme --to emma --amount 4 --sequence 77 --remittance R-4";
    network.devnet.run_command(arguments).assert_exit(0);
    let rows = "sequence,payer,payee,amount,reference\n77,acme,emma,4,R-4";
    (network.pay_text(rows, "").assert_exit(1)).assert_contains("or by a version before 0.3.0");
    (network.pay_text(rows, "--ignore-column sequence --batch-id new")).assert_exit(3);
    network.assert_credits(&[("emma", 4)]);
}

#[test]
fn what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again() {
    // The network reaches this process's clock before this process signs.
    let offset_s = -i64::from(RETENTION_DAYS + 1) * DAY_S;
    let mut network =
        Network::open_accounts(Devnet::start_with_offset(3, RETENTION_DAYS, offset_s));
    network.assert_current_message(&[(&format_ids("1", 1), 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 1);
    let business_date = Some(network.devnet.get_today());
    let details = PaymentDetails {
        uetr: create_uetr(2).parse().ok(),
        end_to_end_id: "E-2".to_owned(),
        business_date,
        ..create_details(
            derive_reference("txid", &encode(&("1", "E-2"))),
            &[("PmtId/TxId", "1")],
        )
    };
    network.settle_transaction(create_payment(5), &details, "");
    // One transaction with a TxId has an InstrId of its own, and one has the TxId as its InstrId.
    let reference = derive_reference("instrid-transfer", &encode(&("I-6", create_payment(6))));
    let kind = "transactions with a UETR or a TxId";
    for (operation, reference, remittance) in [
        (Operation::ReserveId, reference, kind),
        (create_payment(7), "T-7".parse().ok(), ""),
    ] {
        let details = PaymentDetails {
            business_date,
            ..create_details(reference, &[])
        };
        network.settle_transaction(operation, &details, remittance);
    }
    network.assert_credits(&[("emma", 13)]);
    (network.devnet.run_command("statement emma"))
        .assert_contains(&format!(",{},1,E-2,", create_uetr(2)));

    network.devnet.advance_days(1);
    let transactions = [
        (
            &*format!("<EndToEndId>E-2</EndToEndId>{}", format_ids("1", 3)),
            5,
        ),
        ("<InstrId>I-6</InstrId><TxId>T-6</TxId>", 6),
        ("<InstrId>T-7</InstrId><TxId>T-8</TxId>", 7),
    ];
    network.assert_current_message(&transactions, &["PDNG"; 3]);
    network.assert_credits(&[]);
    let today = network.devnet.get_today().to_string();
    let message = create_message(&transactions).replace("2024-01-08", &today);
    for options in ["--unpaid-before-upgrade", ""] {
        network.pay_text(&message, options);
        assert_eq!(
            network.read_report_fields("TxSts"),
            ["PDNG", "ACSC", "PDNG"]
        );
    }
    network.assert_credits(&[("emma", 6)]);
}

#[test]
fn the_instruction_id_of_what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again() {
    let mut network = Network::start();
    network.assert_message(&[(&format_ids("1", 1), 1)], "", &["ACSC"]);
    let marker = derive_reference("txid-transfer", &encode(&(Some("1"), create_payment(5))));
    let qualified_id = derive_reference("txid", &encode(&("1", "E-2")));
    for (operation, reference) in [
        (Operation::ReserveId, marker),
        (create_payment(5), qualified_id),
    ] {
        network.settle_transaction(operation, &create_details(reference, &[]), "");
    }
    let ids = "<InstrId>1</InstrId><TxId>2024-01-08-1</TxId>";
    network.assert_message(&[(ids, 5)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 6)]);
}

#[test]
fn a_settled_row_whose_id_is_refused_today_is_no_error_of_its_file() {
    let mut network = Network::start();
    let batch_reference = derive_reference("batch", b"invoices").unwrap();
    let source = [("source", batch_reference.as_str())];
    let details = create_details("2027/001".parse().ok(), &source);
    network.settle_transaction(create_payment(1), &details, "");
    // The settled row follows more invalid rows than one chunk of lookups has.
    let new_rows = String::from_iter((100..300).map(|id| format!("2027/{id},acme,emma,2\n")));
    for last_row in ["", "ID-1,acme,emma,many"] {
        let rows =
            format!("payment_id,payer,payee,amount\n{new_rows}2027/001,acme,emma,1\n{last_row}");
        let output = network.pay_text(&rows, "--batch-id invoices");
        let errors = &output.assert_exit(1).stderr;
        assert!(errors.contains("line 201: payment id"), "{errors}");
        assert!(!errors.contains("line 202"), "{errors}");
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
#[should_panic(expected = "the balance of emma")]
fn an_id_that_a_program_adds_in_its_own_transaction_is_not_paid_again() {
    let mut network = Network::start();
    let (reference, uetr) = ("A".parse().ok(), create_uetr(1).parse().ok());
    for (reference, uetr) in [(reference.clone(), None), (reference, uetr), (None, uetr)] {
        let details = PaymentDetails {
            uetr,
            ..create_details(reference, &[])
        };
        network.settle_transaction(create_payment(1), &details, "");
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_file_that_version_0_2_0_paid_without_ids_is_not_paid_again_with_ids_and_without_its_batch_id()
{
    let mut network = start_fixture("0.2.0", 2);
    let rows =
        "payment_id,payer,payee,amount,remittance\nA,acme,emma,100,Salary\nB,acme,finn,200,Salary";
    for options in ["--dry-run", "", ""] {
        (network.pay_text(rows, options).assert_exit(3)).assert_contains("a file without ids");
    }
    network.pay_text(rows, "--batch-id paid").assert_exit(1);
    network.assert_credits(&[]);

    // A payer without such rows needs no batch id, although it has received one of them.
    for id in ["C", "D"] {
        let rows = format!("payment_id,payer,payee,amount\n{id},emma,zoe,1");
        network.pay_text(&rows, "").assert_exit(0);
    }
    network.pay_text(rows, "--batch-id new").assert_exit(0);
    network.assert_credits(&[("emma", 98), ("finn", 200), ("zoe", 2)]);
}

/// Open bug: see `journal/bug-pending-attempt-reported-rjct.md`.
#[test]
#[should_panic(expected = "a transaction that was reported as RJCT has settled")]
fn a_refused_transaction_is_not_rejected_while_an_unmarked_attempt_is_valid() {
    let network = Network::start();
    let message = create_message(&[("<TxId>T-1</TxId><Unsupported>1</Unsupported>", 1)]);
    network.pay_text(&message, "");
    let statuses = network.read_report_fields("TxSts");
    // The ledger cannot tell this from an earlier attempt that was delayed.
    network.settle_transaction(
        create_payment(1),
        &create_details("T-1".parse().ok(), &[]),
        "",
    );
    assert_ne!(
        statuses,
        ["RJCT"],
        "a transaction that was reported as RJCT has settled"
    );
}

/// Returns the marker of an attempt with the first id of `details`.
fn derive_attempt_marker(details: &PaymentDetails) -> Option<Reference> {
    derive_reference("attempt", &encode(&details.iter_ids().next()?))
}

#[test]
fn a_transaction_is_sent_after_the_markers_of_its_ids() {
    let network = Network::start();
    network.assert_message(&[(&format_ids("T-1", 1), 1)], "", &["ACSC"]);
    let read_height = |reference: &str| {
        let command = format!("lookup --payer acme --reference {reference} --json");
        let output = network.devnet.run_command(&command).assert_exit(0);
        output.parse_json()["height"].as_u64().unwrap()
    };
    let uetr_details = PaymentDetails {
        uetr: create_uetr(1).parse().ok(),
        ..PaymentDetails::default()
    };
    for details in [create_details("T-1".parse().ok(), &[]), uetr_details] {
        let marker = derive_attempt_marker(&details).unwrap();
        assert!(read_height(&marker.to_string()) < read_height("T-1"));
    }
}

#[test]
fn a_refused_transaction_is_not_rejected_while_an_earlier_attempt_is_valid() {
    let mut network = Network::start();
    // This is the ledger's state while the payment of a run is delayed.
    let marker = derive_attempt_marker(&create_details("T-1".parse().ok(), &[]));
    network.settle_transaction(Operation::ReserveId, &create_details(marker, &[]), "");
    let transactions = [
        ("<TxId>T-1</TxId><Unsupported>1</Unsupported>", 1),
        ("<TxId>T-2</TxId><Unsupported>1</Unsupported>", 2),
    ];
    for options in ["--dry-run", ""] {
        network.assert_message(&transactions, options, &["PDNG", "RJCT"]);
    }
    let corrected = [("<TxId>T-1</TxId>", 1), ("<TxId>T-2</TxId>", 2)];
    network.assert_message(&corrected, "", &["ACSC", "ACSC"]);
    network.assert_credits(&[("emma", 3)]);
}

impl Network {
    /// Leaves the markers of a run whose transaction with the UETR `number` and `transaction_id` is delayed.
    /// The UETR has `earlier_count` markers of other attempts.
    fn mark_delayed_attempt(&self, number: u64, transaction_id: &str, earlier_count: u32) {
        let uetr_text = create_uetr(number);
        let uetr = PaymentId::Uetr(uetr_text.parse().unwrap());
        let reference = PaymentId::Reference(transaction_id.parse().unwrap());
        let uetr_marker = match earlier_count {
            0 => derive_reference("attempt", &encode(&uetr)),
            _ => derive_reference("attempt-next", &encode(&(uetr, earlier_count))),
        };
        let attributes = [
            ("original_uetr", &*uetr_text),
            ("original_reference", transaction_id),
        ];
        for marker in [
            uetr_marker,
            derive_reference("attempt", &encode(&reference)),
        ] {
            let details = create_details(marker, &attributes);
            self.settle_transaction(Operation::ReserveId, &details, "");
        }
    }
}

#[test]
fn no_refusal_rejects_a_transaction_with_an_id_of_a_valid_attempt() {
    let network = Network::start();
    let with_used_id = format_ids("USED", 1);
    network.assert_message(&[("<TxId>USED</TxId>", 5)], "", &["ACSC"]);
    let invalid_edits = [
        (">1</IntrBkSttlmAmt>", ">1,00</IntrBkSttlmAmt>"),
        (">acme<", ">nobody<"),
    ];
    let messages = Vec::from_iter(
        [
            format!(
                "<TxId>{}</TxId><Unsupported>1</Unsupported>",
                format_uuid(1, 1)
            ),
            "<InstrId>T-1</InstrId><TxId>T-2</TxId><Unsupported>1</Unsupported>".to_owned(),
            "<TxId>T-1</TxId><TxId>T-3</TxId>".to_owned(),
            with_used_id,
        ]
        .map(|ids| create_message(&[(&ids, 1)]))
        .into_iter()
        .chain(
            invalid_edits
                .map(|(from, to)| create_message(&[("<TxId>T-1</TxId>", 1)]).replace(from, to)),
        ),
    );
    let list_statuses = || {
        Vec::from_iter(messages.iter().map(|message| {
            network.pay_text(message, "");
            network.read_report_fields("TxSts").concat()
        }))
    };
    // An attempt that lost a race for the used TxId has the first marker of the UETR, and can never settle.
    network.mark_delayed_attempt(1, "USED", 0);
    assert_eq!(list_statuses(), ["RJCT"; 6]);
    network.mark_delayed_attempt(1, "T-1", 1);
    assert_eq!(list_statuses(), ["PDNG"; 6]);
}

#[test]
fn an_attempt_with_other_ids_takes_the_next_marker() {
    let network = Network::start();
    network.assert_message(&[("<TxId>USED</TxId>", 5)], "", &["ACSC"]);
    network.mark_delayed_attempt(1, "USED", 0);
    for (transaction_id, status) in [("USED", "RJCT"), ("USED", "RJCT"), ("T-1", "ACSC")] {
        network.assert_message(&[(&format_ids(transaction_id, 1), 1)], "", &[status]);
    }
    let uetr = PaymentId::Uetr(create_uetr(1).parse().unwrap());
    let marker = derive_reference("attempt-next", &encode(&(uetr, 1u32))).unwrap();
    let command = format!("lookup --payer acme --reference {marker} --json");
    (network.devnet.run_command(&command).assert_exit(0)).assert_contains("T-1");
}

#[test]
fn a_rejection_of_one_id_is_not_final_while_an_attempt_with_the_other_is_valid() {
    let network = Network::start();
    let amount = 1_000_000;
    network.assert_message(&[("<TxId>T-1</TxId>", amount)], "", &["RJCT"]);
    network.mark_delayed_attempt(1, "T-1", 0);
    network.assert_message(&[(&format_ids("T-1", 1), amount)], "", &["RJCT"]);
    network.mark_delayed_attempt(1, "T-2", 1);
    network.assert_message(&[(&format_ids("T-1", 1), amount)], "", &["PDNG"]);
}

#[test]
fn an_instruction_id_that_version_0_4_0_sent_is_not_paid_again_as_a_payment_id() {
    let mut network = Network::start();
    let reference = derive_reference("instrid-transfer", &encode(&("ID-1", create_payment(1))));
    let kind = "transactions with a UETR or a TxId";
    network.settle_transaction(Operation::ReserveId, &create_details(reference, &[]), kind);
    let format_rows = |payer: &str, count: u64| {
        let rows = (1..=count).map(|number| format!("ID-{number},{payer},emma,1\n"));
        format!("payment_id,payer,payee,amount\n{}", String::from_iter(rows))
    };
    for count in [1, 30] {
        (network
            .pay_text(&format_rows("acme", count), "")
            .assert_exit(3))
        .assert_contains("a version before 0.5.0");
    }
    network.assert_credits(&[("emma", 29)]);

    // An earlier file of the payer exempts no later one from the check.
    let rows = format_rows("acme2", 30).replace("ID-", "A-");
    network.pay_text(&rows, "").assert_exit(0);
    let message = create_message(&[("<InstrId>B-1</InstrId><TxId>T-1</TxId>", 1)]);
    network
        .pay_text(&message.replace(">acme<", ">acme2<"), "")
        .assert_exit(0);
    network
        .pay_text(&rows.replace("A-", "B-"), "")
        .assert_exit(3);
    network.assert_credits(&[("emma", 60)]);
}

#[test]
fn an_instruction_id_that_version_0_4_0_sends_after_a_large_file_is_not_paid_again() {
    let mut network = Network::start();
    let format_rows = |prefix: &str| {
        let rows = (1..=30).map(|number| format!("{prefix}-{number},acme,emma,1\n"));
        format!("payment_id,payer,payee,amount\n{}", String::from_iter(rows))
    };
    network.pay_text(&format_rows("A"), "").assert_exit(0);
    let reference = derive_reference("instrid-transfer", &encode(&("B-1", create_payment(1))));
    let kind = "transactions with a UETR or a TxId";
    network.settle_transaction(Operation::ReserveId, &create_details(reference, &[]), kind);
    (network.pay_text(&format_rows("B"), "").assert_exit(3))
        .assert_contains("a version before 0.5.0");
    network.assert_credits(&[("emma", 59)]);
}

#[test]
fn a_uuid_that_an_earlier_version_paid_as_a_reference_is_not_paid_again_as_a_uetr() {
    let mut network = Network::start();
    for number in 0..4 {
        let reference = crate::uuid_references::format_uuid(number, number as usize);
        let details = create_details(reference.parse().ok(), &[]);
        network.settle_transaction(create_payment(1), &details, "");
        let rows = format!("uetr,payer,payee,amount\n{reference},acme,emma,1");
        (network.pay_text(&rows, "").assert_exit(3)).assert_contains("may be this one");
    }
    network.assert_credits(&[("emma", 4)]);
}

#[test]
fn a_withheld_version_leaves_the_uetr_to_the_unsent_holder_of_its_instruction_id() {
    let mut network = Network::start();
    let (uetr, instruction_id) = (create_uetr(1), format_uuid(1, 1));
    // This is the ledger's state after the run with the UETR has reserved its InstrId.
    let content = encode(&(
        instruction_id.parse::<Reference>().unwrap(),
        create_payment(1),
    ));
    let reference = derive_reference("instrid-transfer", &content);
    let details = create_details(reference, &[("original_uetr", &uetr)]);
    let remittance = "transactions with a UETR or a TxId";
    network.settle_transaction(Operation::ReserveId, &details, remittance);
    for (id, status) in [
        ("<TxId>T-1</TxId>", "PDNG"),
        (&format!("<UETR>{uetr}</UETR>"), "ACSC"),
    ] {
        let ids = format!("<InstrId>{instruction_id}</InstrId>{id}");
        network.assert_message(&[(&ids, 1)], "", &[status]);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_version_with_the_instruction_id_as_its_transaction_id_does_not_block_the_holder() {
    let network = Network::start();
    let (uetr, instruction_id) = (create_uetr(1), format_uuid(1, 1));
    // This is the ledger's state after the run with the UETR has reserved its InstrId.
    let content = encode(&(
        instruction_id.parse::<Reference>().unwrap(),
        create_payment(1),
    ));
    let reference = derive_reference("instrid-transfer", &content);
    let details = create_details(reference, &[("original_uetr", &uetr)]);
    let remittance = "transactions with a UETR or a TxId";
    network.settle_transaction(Operation::ReserveId, &details, remittance);
    let statuses = [
        format!("<TxId>{instruction_id}</TxId>"),
        format!("<InstrId>{instruction_id}</InstrId><UETR>{uetr}</UETR>"),
    ]
    .map(|ids| {
        network.pay_text(&create_message(&[(&ids, 1)]), "");
        network.read_report_fields("TxSts").concat()
    });
    assert_eq!(statuses, ["PDNG", "ACSC"]);
}

impl Network {
    pub fn replay_reservations(&self, transactions: &[Transaction]) {
        for transaction in transactions {
            self.settle_transaction(
                Operation::ReserveId,
                transaction.get_details().unwrap(),
                str::from_utf8(transaction.get_remittance()).unwrap(),
            );
        }
    }

    /// Returns the transactions of acme that precede its first payment in the log.
    pub fn list_transactions_before_payment(&self) -> Vec<Transaction> {
        let genesis = Genesis::parse_toml(&self.devnet.read_file("genesis.toml")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
            let (mut reader, mut transactions) =
                (client.read_log(1, LogContent::Outcomes), Vec::new());
            loop {
                let block = reader.read_block().await.unwrap();
                for transaction in block.iter_transactions() {
                    let body = transaction.get_body();
                    match body.operation {
                        _ if body.payer != parse_account("acme") => {}
                        Operation::Pay { .. } => return transactions,
                        Operation::ReserveId => transactions.push(transaction.clone()),
                        _ => {}
                    }
                }
            }
        })
    }
}

/// Returns a network in the state that `send_version` leaves if its payments are delayed or time out.
///
/// `send_version` runs on one network. Its transactions before the payment are replayed on a second one.
pub fn start_with_delayed_version(send_version: impl Fn(&Network) -> Output) -> Network {
    let transactions = {
        let network = Network::start();
        send_version(&network).assert_exit(0);
        network.list_transactions_before_payment()
    };
    let network = Network::start();
    network.replay_reservations(&transactions);
    network
}

/// Asserts that a transaction with `other_ids` is withheld while the equal payment of `send_version` is delayed,
/// and that repeating `send_version` then pays the transfer once.
fn check_delayed_version(send_version: impl Fn(&Network) -> Output, other_ids: &str) {
    let mut network = start_with_delayed_version(&send_version);
    network.pay_text(&create_message(&[(other_ids, 1)]), "");
    let statuses = network.read_report_fields("TxSts");
    assert_ne!(statuses, ["ACSC"], "both concurrent versions are paid");
    assert_eq!(statuses, ["PDNG"]);
    send_version(&network).assert_exit(0);
    network.assert_credits(&[("emma", 1)]);
}

const MOVED_IDS: &str = "<InstrId>T-1</InstrId><TxId>T-2</TxId>";

#[test]
fn an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_transaction_id() {
    let message = create_message(&[(&format_ids("T-1", 1), 1)]);
    check_delayed_version(|network| network.pay_text(&message, ""), MOVED_IDS);
}

#[test]
fn an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_payment_id() {
    let rows = "payment_id,payer,payee,amount\nT-1,acme,emma,1";
    check_delayed_version(|network| network.pay_text(rows, ""), MOVED_IDS);
}

pub fn pay_reference(network: &Network, reference: &str) -> Output {
    let arguments = format!("pay --from acme --to emma --amount 1 --reference {reference}");
    network.devnet.run_command(&arguments)
}

#[test]
fn an_instruction_id_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference() {
    check_delayed_version(|network| pay_reference(network, "T-1"), MOVED_IDS);
}

/// Open bug: see `journal/bug-concurrent-pay-moved-id-paid-twice.md`.
#[test]
#[should_panic(expected = "both concurrent versions are paid")]
fn a_uetr_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference() {
    let uetr = create_uetr(1);
    let other_ids = format!("<UETR>{uetr}</UETR>");
    check_delayed_version(|network| pay_reference(network, &uetr), &other_ids);
}

#[test]
fn a_row_with_a_cancelled_id_has_the_outcome_of_its_other_id() {
    let mut network = Network::start();
    let send_payment = |options: String, exit_code| {
        let arguments = format!("pay --from acme --to emma --amount 1 {options}");
        (network.devnet.run_command(&arguments)).assert_exit(exit_code);
    };
    let deadline = "--deadline 2020-01-01T00:00:00Z";
    // Row 1 has both ids cancelled, row 2 only its UETR, and row 3 is paid under its TxId alone.
    for number in 1..=3 {
        send_payment(format!("--uetr {} {deadline}", create_uetr(number)), 3);
    }
    send_payment(format!("--reference T-1 {deadline}"), 3);
    network.assert_message(
        &[("<EndToEndId>E-3</EndToEndId><TxId>T-3</TxId>", 1)],
        "",
        &["ACSC"],
    );
    let ids = [1, 2, 3].map(|number| {
        format!("<EndToEndId>E-{number}</EndToEndId>") + &format_ids(&format!("T-{number}"), number)
    });
    let transactions = ids.each_ref().map(|ids| (ids.as_str(), 1));
    for options in ["--dry-run", "", ""] {
        network.assert_message(&transactions, options, &["RJCT", "PDNG", "ACSC"]);
    }
    network.assert_credits(&[("emma", 1)]);
}

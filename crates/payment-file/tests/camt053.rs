//! `data/camt053.xml` was validated against the schema of camt.053.001.08.

use jiff::Timestamp;
use vatrena_payment_file::camt053::{BookedEntry, Page, StatementHeader, write_page};
use vatrena_types::{
    Currency, Operation, PaymentDetails, Transaction, Uetr,
    testing::{TestNetwork, derive_key, parse_account},
};

const ACCOUNT: &str = "DE89370400440532013000";

fn write_document(currency: &Currency, entries: Vec<BookedEntry>) -> std::io::Result<String> {
    let header = StatementHeader {
        account: parse_account(ACCOUNT),
        currency,
        genesis: &TestNetwork::new(1).genesis,
        period: [0, 86_399_999].map(|ms| Timestamp::from_millisecond(ms).unwrap()),
        time_zone: jiff::tz::TimeZone::UTC,
        id: "S".to_owned(),
    };
    let mut page = Page::create_first(&header, -1_000);
    entries.iter().for_each(|entry| page.add_entry(entry));
    page.is_last = true;
    let mut output = Vec::new();
    write_page(&mut output, &header, &page, entries.into_iter().map(Ok))?;
    Ok(String::from_utf8(output).unwrap())
}

fn create_entry(amount: i128, transaction: Transaction) -> BookedEntry {
    BookedEntry {
        position: "7.1.2".parse().unwrap(),
        time: Timestamp::from_millisecond(1_500).unwrap(),
        amount,
        counterparty: parse_account("bob"),
        transaction,
    }
}

#[test]
fn statement_keeps_every_text_within_the_schema() {
    let network = TestNetwork::new(1);
    let sign_payment = |details: PaymentDetails, remittance: &[u8]| {
        let body = *network.sign_payment("bob", 0, ACCOUNT, 1_250).get_body();
        Transaction::sign_with_details(body, Some(&details), remittance, &derive_key("bob"))
            .unwrap()
    };
    let regular = PaymentDetails {
        uetr: "7f8c1f0e-3b1a-4c5d-9e2f-0a1b2c3d4e5f".parse().ok(),
        reference: "TX-1".parse().ok(),
        debtor_agent: "BANKDEFF".parse().ok(),
        creditor_agent: "021000021".parse().ok(),
        end_to_end_id: "E2E-1".into(),
        debtor_name: "Müller & <Söhne>".into(),
        creditor_name: "Acme".into(),
        attributes: vec![
            ("PmtId/InstrId".into(), "I-1".into()),
            (
                "RmtInf/Strd/CdtrRefInf/Ref".into(),
                "RF18539007547034".into(),
            ),
            ("Purp/Cd".into(), "SALA".into()),
        ],
        ..PaymentDetails::default()
    };
    let oversized = PaymentDetails {
        uetr: Some(Uetr([0; 16])),
        reference: "r".repeat(36).parse().ok(),
        debtor_name: "ü".repeat(141),
        ..PaymentDetails::default()
    };
    let issue = Operation::Issue {
        account: parse_account(ACCOUNT),
        amount: 5,
    };
    let entries = vec![
        create_entry(1_250, sign_payment(regular, b"Invoice\x00\xff 17")),
        create_entry(-1_250, sign_payment(oversized, &[b'x'; 141])),
        create_entry(5, network.sign_operation("issuer-eur", 1, issue)),
    ];
    let document = write_document(&network.genesis.currencies[0], entries).unwrap();
    let expected = include_str!("data/camt053.xml");
    assert_eq!(
        document.lines().count(),
        expected.lines().count(),
        "{document}"
    );
    for (index, (actual, expected)) in document.lines().zip(expected.lines()).enumerate() {
        // That line has the time of creation.
        assert!(
            actual == expected || index == 5,
            "{actual}, expected {expected}"
        );
    }
}

#[test]
fn a_payment_under_a_reused_transaction_id_has_that_id() {
    let network = TestNetwork::new(1);
    let details = PaymentDetails {
        reference: format!("txid-{}", "6".repeat(32)).parse().ok(),
        attributes: vec![("PmtId/TxId".into(), "1".into())],
        ..PaymentDetails::default()
    };
    let body = *network.sign_payment("bob", 0, ACCOUNT, 1).get_body();
    let payment = Transaction::sign_with_details(body, Some(&details), &[], &derive_key("bob"));
    let entries = vec![create_entry(1, payment.unwrap())];
    let document = write_document(&network.genesis.currencies[0], entries).unwrap();
    assert!(document.contains("<TxId>1</TxId>"), "{document}");
}

#[test]
fn an_attribute_does_not_replace_the_delivered_transaction_id() {
    let network = TestNetwork::new(1);
    for (reference, expected) in [("txid-1", "txid-1"), ("", "seq:7:bob")] {
        let details = PaymentDetails {
            reference: reference.parse().ok(),
            attributes: vec![("PmtId/TxId".into(), "T9".into())],
            ..PaymentDetails::default()
        };
        let sequence = if reference.is_empty() { 7 } else { 0 };
        let body = *network.sign_payment("bob", sequence, ACCOUNT, 1).get_body();
        let payment = Transaction::sign_with_details(body, Some(&details), &[], &derive_key("bob"));
        let entries = vec![create_entry(1, payment.unwrap())];
        let document = write_document(&network.genesis.currencies[0], entries).unwrap();
        for text in [&format!("<TxId>{expected}</TxId>"), "PmtId/TxId: T9"] {
            assert!(document.contains(text), "{text} is missing in {document}");
        }
    }
}

#[test]
fn a_payment_that_is_delivered_without_a_transaction_id_has_none() {
    let (network, id) = (TestNetwork::new(1), format!("row{}", "6".repeat(32)));
    let details = PaymentDetails {
        uetr: "7f8c1f0e-3b1a-4c5d-9e2f-0a1b2c3d4e5f".parse().ok(),
        attributes: vec![("PmtId/TxId".into(), id.as_str().into())],
        ..PaymentDetails::default()
    };
    // Only a payment to a settlement account is delivered.
    for (payee, has_id) in [("member-0.EUR", false), ("bob", true)] {
        let body = *network.sign_payment(ACCOUNT, 0, payee, 1).get_body();
        let payment = Transaction::sign_with_details(body, Some(&details), &[], &derive_key("bob"));
        let entry = BookedEntry {
            counterparty: parse_account(payee),
            ..create_entry(-1, payment.unwrap())
        };
        let document = write_document(&network.genesis.currencies[0], vec![entry]).unwrap();
        assert_eq!(document.contains("<TxId>"), has_id, "{document}");
        assert!(
            document.contains(&format!("PmtId/TxId: {id}")),
            "{document}"
        );
    }
}

#[test]
fn amount_beyond_the_schema_is_an_error() {
    let network = TestNetwork::new(1);
    for (decimals, amount, is_valid) in [
        (8, 1_000, true),
        (8, 100, false),
        (0, 2 * 10_i128.pow(18), false),
    ] {
        let currency = Currency {
            decimals,
            ..network.genesis.currencies[0].clone()
        };
        let payment = network.sign_payment("bob", 1, ACCOUNT, 1);
        let entries = vec![create_entry(amount, payment)];
        let result = write_document(&currency, entries);
        assert_eq!(
            result.is_ok(),
            is_valid,
            "{amount} with {decimals} decimals"
        );
    }
}

//! The vectors of transaction versions 6 and 7, and of the answers to payments with ids.

use serde_json::{Value, json};
use vatrena_types::merkle::MerkleTree;
use vatrena_types::testing::{TestNetwork, derive_key, sign_legacy_payment};
use vatrena_types::{
    Day, Digest, Height, Operation, Outcome, PaymentAnswer, PaymentDetails, PaymentId, ReasonCode,
    Reference, ResultHeader, SettlementProof, SettlementReceipt, Transaction, TransactionBody,
    ValidatorIndex, encode, hash_batch_results, hash_result,
};

use crate::{check_vectors, create_network, version_2};

const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
const DATE: Day = Day(20_000);
const NONCE: [u8; 16] = [7; 16];

#[test]
fn committed_vectors_are_current() {
    let network = create_network("test", 5);
    let body = *network.sign_payment("alice", 0, "bob", 1250).get_body();
    let vectors = json!({
        "genesis": { "toml": network.genesis.format_toml(), "chain_id": network.committee.get_chain_id() },
        "transactions": create_transaction_vectors(body),
        "malformed_transactions": create_malformed_vectors(body),
        "id_texts": create_id_vectors(),
        "answers": create_answer_vectors(&network, body),
    });
    check_vectors("v6.json", &vectors);
}

/// An empty text is an absent id.
fn create_details(
    [uetr, reference, instruction_id]: [&str; 3],
    business_date: Option<Day>,
) -> PaymentDetails {
    PaymentDetails {
        uetr: uetr.parse().ok(),
        reference: reference.parse().ok(),
        instruction_id: instruction_id.parse().ok(),
        business_date,
        ..PaymentDetails::default()
    }
}

fn sign_payment(body: TransactionBody, details: &PaymentDetails) -> Transaction {
    Transaction::sign_with_ids(body, details, NONCE, b"Invoice 17", &derive_key("alice")).unwrap()
}

fn create_transaction_vectors(body: TransactionBody) -> Vec<Value> {
    let all_fields = PaymentDetails {
        instruction_id: "INSTR-ü".parse().ok(),
        business_date: Some(DATE),
        ..version_2::create_details()
    };
    let void = TransactionBody {
        operation: Operation::Void {
            reason: ReasonCode::from_bytes(b"AC03").unwrap(),
        },
        ..body
    };
    let with_ids = [
        ("payment with every field", body, all_fields),
        (
            "undated payment with a reference",
            body,
            create_details(["", "TX-1", ""], None),
        ),
        (
            "one UUID in two fields",
            body,
            create_details([UUID, &UUID.to_uppercase(), ""], Some(DATE)),
        ),
        (
            "void with an instruction id",
            void,
            create_details(["", "", "I-1"], Some(DATE)),
        ),
    ];
    let with_ids = with_ids.map(|(name, body, details)| {
        let transaction = sign_payment(body, &details);
        let fixed_length = Transaction::compute_length(&body, Some(&details));
        assert_eq!(
            transaction.get_bytes().len(),
            fixed_length + b"Invoice 17".len()
        );
        (name, transaction, Some(details), 0)
    });
    let without_ids = PaymentDetails {
        uetr: None,
        reference: None,
        ..version_2::create_details()
    };
    let with_sequence = [
        ("version 7", None),
        ("version 7 with details", Some(without_ids)),
    ]
    .map(|(name, details)| {
        let (body, key) = (
            TransactionBody {
                sequence: 900,
                ..body
            },
            derive_key("alice"),
        );
        let transaction = Transaction::sign_with_skipped_sequences(
            body,
            details.as_ref(),
            300,
            NONCE,
            b"Invoice 17",
            &key,
        );
        (name, transaction.unwrap(), details, 300)
    });
    let cases = with_ids.into_iter().chain(with_sequence);
    Vec::from_iter(cases.map(|(name, signed, details, skipped_sequence_count)| {
        let transaction = Transaction::decode(signed.get_bytes().clone()).unwrap();
        assert_eq!(transaction.get_details(), details.as_ref(), "{name}");
        assert_eq!(transaction.get_remittance(), b"Invoice 17", "{name}");
        assert_eq!(transaction.get_skipped_sequence_count(), skipped_sequence_count, "{name}");
        json!({
            "name": name,
            "secret_key": hex::encode(derive_key("alice").get_seed()),
            "claims": Vec::from_iter(transaction.get_claims().map(|claim| claim.to_string())),
            "id_digests": Vec::from_iter(transaction.get_id_digests().iter().map(|digest| format!("{:032x}", digest.0))),
            "id": transaction.get_id(),
            "bytes": hex::encode(transaction.get_bytes()),
        })
    }))
}

/// A decoder refuses these without looking at the signature, which is zero.
fn create_malformed_vectors(body: TransactionBody) -> Vec<Value> {
    const REFERENCE_HEADER: &[u8] = b"\0\0\0\x02\x01X";
    const PAYLOAD: &[u8] = &[0; 8];
    let encode_fields = |version: u8, operation, fields: &[&[u8]]| {
        [
            &encode(&(version, TransactionBody { operation, ..body })),
            &fields.concat(),
            &[0; 64][..],
        ]
        .concat()
    };
    let encode_header = |header| encode_fields(6, body.operation, &[header, PAYLOAD]);
    let encode_skipping = |header| {
        encode_fields(
            7,
            body.operation,
            &[b"\0\0\0\0\x01", header, PAYLOAD, &NONCE],
        )
    };
    Transaction::decode(encode_header(REFERENCE_HEADER).into()).unwrap();
    Transaction::decode(encode_skipping(b"\0\0\0\0").into()).unwrap();
    let void = Operation::Void {
        reason: ReasonCode::NARRATIVE,
    };
    let cases = [
        ("no id", encode_header(b"\0\0\0\0")),
        ("unknown namespace", encode_header(b"\xff\0\0\x02\x01X")),
        ("reserved flag", encode_header(b"\0\0\0\x82\x01X")),
        ("empty reference", encode_header(b"\0\0\0\x02\0")),
        (
            "control character in the instruction id",
            encode_header(b"\0\0\0\x04\x01\n"),
        ),
        (
            "lowercase agent",
            encode_header(b"\0\0\0\x12\x01X\x08bankaaaa"),
        ),
        (
            "truncated payload",
            encode_fields(6, body.operation, &[REFERENCE_HEADER, &PAYLOAD[1..]]),
        ),
        (
            "payload that is not UTF-8",
            encode_fields(
                6,
                body.operation,
                &[REFERENCE_HEADER, b"\x01\0\xff", &PAYLOAD[2..]],
            ),
        ),
        (
            "ReserveId in version 6",
            encode_fields(6, Operation::ReserveId, &[REFERENCE_HEADER, PAYLOAD]),
        ),
        ("Void in version 3", encode_fields(3, void, &[&NONCE])),
        ("id in version 7", encode_skipping(REFERENCE_HEADER)),
    ];
    Vec::from(cases.map(|(name, bytes)| {
        assert!(Transaction::decode(bytes.clone().into()).is_err(), "{name}");
        json!({ "name": name, "bytes": hex::encode(bytes) })
    }))
}

/// Which texts have the digest of a UETR is a ledger rule, so it must not change with a library.
fn create_id_vectors() -> Vec<Value> {
    let digits = UUID.replace('-', "");
    let cases = [
        (UUID.to_owned(), true),
        (UUID.to_uppercase(), true),
        (digits.clone(), true),
        (format!("{{{UUID}}}"), true),
        (format!("{{{digits}}}"), true),
        (format!("urn:uuid:{UUID}"), true),
        (format!("urn:uuid:{digits}"), true),
        (format!("URN:UUID:{UUID}"), false),
        (format!("urn:uuid:{{{UUID}}}"), false),
        (format!("{{{UUID}"), false),
        (format!("----{digits}"), false),
        (UUID.replacen('-', "", 1), false),
        (UUID.replace("48ba", "18ba"), false),
        (UUID.replace("b074", "c074"), false),
        ("TX-1".to_owned(), false),
    ];
    Vec::from(cases.map(|(text, is_uuid)| {
        let reference: Reference = text.parse().unwrap();
        assert_eq!(reference.parse_uetr(), is_uuid.then(|| UUID.parse().unwrap()), "{text}");
        let digest = PaymentId::Reference(reference).to_canonical().compute_digest(ValidatorIndex(1));
        json!({ "text": text, "is_uuid": is_uuid, "member": 1, "digest": format!("{:032x}", digest.0) })
    }))
}

/// Returns the receipt of the only transaction of a block on [`DATE`].
pub fn create_receipt(
    network: &TestNetwork,
    height: u64,
    transaction: &Transaction,
    code: u8,
) -> SettlementReceipt {
    let outcome = Outcome::from_code(code).unwrap();
    let results = MerkleTree::new([hash_result(&transaction.get_id(), outcome)]);
    let batches = MerkleTree::new([hash_batch_results(&results.get_root())]);
    let header = ResultHeader {
        height: Height(height),
        block_hash: Digest::ZERO,
        timestamp_ms: DATE.get_start_ms() + height,
        results_root: batches.get_root(),
    };
    SettlementReceipt {
        transaction: transaction.clone(),
        proof: SettlementProof {
            outcome,
            reason: None,
            result_path: results.get_path(0),
            batch_path: batches.get_path(0),
            header,
        },
        certificate: network.certify_statement(header).into(),
    }
}

fn create_answer_vectors(network: &TestNetwork, body: TransactionBody) -> Vec<Value> {
    let sign_ids = |ids| sign_payment(body, &create_details(ids, Some(DATE)));
    let prove = |height, transaction: &Transaction, code| {
        create_receipt(network, height, transaction, code)
    };
    let (submitted, first) = (sign_ids(["", "X", UUID]), sign_ids(["", "", "X"]));
    let undated = sign_payment(body, &create_details(["", "X", UUID], None));
    let legacy = sign_legacy_payment(
        body,
        &create_details(["", UUID, ""], None),
        &[],
        &derive_key("alice"),
    );
    let (duplicate, holder) = (prove(5, &submitted, 34), prove(4, &first, 0));
    let mut forged = holder.clone();
    forged.proof.outcome = Outcome::InsufficientFunds;
    let next_day = DATE.add_days(1);
    // The last field is the number of used ids without a holder, if the answer is valid.
    let cases = [
        (
            "executed own receipt",
            prove(5, &submitted, 0),
            None,
            DATE,
            Some(0),
        ),
        (
            "duplicate with its holder",
            duplicate.clone(),
            Some(holder.clone()),
            DATE,
            Some(0),
        ),
        (
            "omitted holder",
            prove(5, &submitted, 38),
            Some(holder.clone()),
            DATE,
            Some(1),
        ),
        (
            "undated holder",
            duplicate.clone(),
            Some(prove(4, &undated, 0)),
            next_day,
            Some(0),
        ),
        (
            "older holder of a UUID as text",
            prove(5, &submitted, 44),
            Some(prove(4, &legacy, 0)),
            DATE,
            Some(0),
        ),
        (
            "older holder without bit 3",
            prove(5, &submitted, 36),
            Some(prove(4, &legacy, 0)),
            DATE,
            None,
        ),
        (
            "own receipt with a moved id",
            prove(5, &sign_ids([UUID, "X", ""]), 0),
            None,
            DATE,
            None,
        ),
        (
            "own receipt with another date",
            prove(5, &undated, 0),
            None,
            DATE,
            None,
        ),
        (
            "later holder",
            duplicate.clone(),
            Some(prove(6, &first, 0)),
            DATE,
            None,
        ),
        (
            "expired holder",
            duplicate.clone(),
            Some(holder.clone()),
            next_day,
            None,
        ),
        (
            "holder that is a duplicate",
            duplicate.clone(),
            Some(prove(4, &first, 36)),
            DATE,
            None,
        ),
        (
            "holder of an unused id",
            prove(5, &submitted, 36),
            Some(holder),
            DATE,
            None,
        ),
        (
            "holder with a forged outcome",
            duplicate,
            Some(forged),
            DATE,
            None,
        ),
    ];
    Vec::from(cases.map(|(name, own, holder, horizon, missing_holder_count)| {
        let answer = PaymentAnswer { own, holders: Vec::from_iter(holder) };
        let result = answer.verify_answer(&submitted, horizon, &network.committee);
        let count_missing = |()| answer.own.iter_fields_without_holder(&answer.holders).count();
        assert_eq!(result.ok().map(count_missing), missing_holder_count, "{name}");
        json!({
            "name": name,
            "submitted": hex::encode(submitted.get_bytes()),
            "horizon": horizon.0,
            "own": hex::encode(encode(&answer.own)),
            "holders": Vec::from_iter(answer.holders.iter().map(|holder| hex::encode(encode(holder)))),
            "is_valid": missing_holder_count.is_some(),
            "missing_holder_count": missing_holder_count,
        })
    }))
}

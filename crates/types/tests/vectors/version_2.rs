//! The vectors of what version 2 adds: payment details, the directory and the members' records.

use std::sync::Arc;

use serde_json::{Value, json};
use vatrena_types::testing::{
    TestNetwork, derive_key, parse_account, sign_legacy_payment, sign_without_nonce,
};
use vatrena_types::{
    Account, AccountStatus, Digest, Directory, MemberRecord, Operation, Outcome, PaymentDetails,
    Receipt, Role, SequenceSet, Transaction, TransactionBody, ValidatorIndex, encode,
};

use crate::{check_vectors, create_network, prove_account, prove_outcome};

#[test]
fn committed_vectors_are_current() {
    let network = create_network("test", 2);
    let payment = sign_with_ids(
        *network.sign_payment("alice", 0, "bob", 1250).get_body(),
        &create_details(),
        &[],
    );
    let receipt = prove_outcome(&network, payment.clone(), Outcome::WrongCreditorAgent);
    let account_proof = prove_account(&network, create_member_account());
    let vectors = json!({
        "genesis": { "toml": network.genesis.format_toml(), "chain_id": network.committee.get_chain_id() },
        "directory": { "bytes": hex::encode(encode(&create_directory())), "digest": create_directory().compute_digest() },
        "transactions": create_transaction_vectors(&network, *payment.get_body()),
        "malformed_transactions": create_malformed_vectors(*payment.get_body()),
        "receipt": hex::encode(Receipt::Settlement(receipt).encode_file()),
        "account_proof": hex::encode(encode(&account_proof)),
    });
    check_vectors("v2.json", &vectors);
}

/// Signs version 2, with the nonce that release 0.5.0 derives.
fn sign_with_ids(
    body: TransactionBody,
    details: &PaymentDetails,
    remittance: &[u8],
) -> Transaction {
    let key = derive_key(body.payer.as_str());
    let Digest(secret) =
        Digest::hash_value("vatrena/2/nonce", &(key.get_seed(), body, Some(details)));
    let sequence = match body.sequence {
        0 => u64::from_le_bytes(*secret.first_chunk().unwrap()),
        sequence => sequence,
    };
    sign_legacy_payment(
        TransactionBody { sequence, ..body },
        details,
        remittance,
        &key,
    )
}

pub fn create_directory() -> Directory {
    let text = r#"
        [[member]]
        name = "member-0"
        routing_ids = ["BANKAAAAXXX", "021000021"]
        account_prefixes = ["DE??37040044"]
        max_accounts = 500

        [[member]]
        name = "member-1"
        routing_ids = ["bankbbbb"]
    "#;
    toml::from_str(text).unwrap()
}

pub fn create_details() -> PaymentDetails {
    PaymentDetails {
        namespace: Default::default(),
        original: None,
        sealed_payload: Vec::new(),
        instruction_id: None,
        business_date: None,
        member: ValidatorIndex(1),
        uetr: Some("8a562c67-ca16-48ba-b074-65581be6f011".parse().unwrap()),
        reference: Some("TX-1".parse().unwrap()),
        debtor_agent: Some("BANKAAAAXXX".parse().unwrap()),
        creditor_agent: Some("BANKBBBB123".parse().unwrap()),
        end_to_end_id: "E2E-1".to_owned(),
        debtor_name: "Müller GmbH".to_owned(),
        creditor_name: "Bob".to_owned(),
        attributes: vec![(
            "RmtInf/Strd/RfrdDocInf/Nb".to_owned(),
            "INV-4562".to_owned(),
        )],
    }
}

fn create_member_account() -> Account {
    Account {
        id: parse_account("member-0"),
        role: Role::Member {
            member: ValidatorIndex(0),
        },
        key: derive_key("member-0").get_public_key(),
        balance: 0,
        credit_limit: 0,
        status: AccountStatus::Member(Arc::new(MemberRecord {
            directory: Some(create_directory()),
            approval: Some(Directory::default().compute_digest()),
            revoked_credentials: [7, 300].into(),
        })),
        sequences_digest: SequenceSet::default().compute_digest(),
    }
}

fn create_transaction_vectors(network: &TestNetwork, payment: TransactionBody) -> Vec<Value> {
    let create_body = |payer, sequence, operation| TransactionBody {
        operation,
        ..*network.sign_payment(payer, sequence, "bob", 1).get_body()
    };
    let without_ids = PaymentDetails {
        uetr: None,
        reference: None,
        ..create_details()
    };
    let with_reference = PaymentDetails {
        reference: create_details().reference,
        ..PaymentDetails::default()
    };
    let cases = [
        (
            "payment with both ids",
            payment,
            Some(create_details()),
            b"Invoice 17".to_vec(),
        ),
        (
            "payment with details and a sequence",
            TransactionBody {
                sequence: 5,
                ..payment
            },
            Some(without_ids),
            Vec::new(),
        ),
        (
            "ReserveId",
            create_body("alice", 0, Operation::ReserveId),
            Some(with_reference),
            vec![1, 2, 3],
        ),
        (
            "ApproveDirectory",
            create_body("member-0", 1, Operation::ApproveDirectory),
            None,
            encode(&create_directory()),
        ),
        (
            "RevokeCredential",
            create_body("member-0", 2, Operation::RevokeCredential { serial: 300 }),
            None,
            Vec::new(),
        ),
    ];
    let create_vector = |(name, body, details, remittance): (
        _,
        TransactionBody,
        Option<PaymentDetails>,
        Vec<_>,
    )| {
        let key = derive_key(body.payer.as_str());
        let transaction = match details
            .as_ref()
            .filter(|details| details.iter_ids().next().is_some())
        {
            Some(details) => sign_with_ids(body, details, &remittance),
            None => sign_without_nonce(body, details.as_ref(), &remittance, &key),
        };
        assert_eq!(
            Transaction::decode(transaction.get_bytes().clone()).unwrap(),
            transaction
        );
        let claims: Vec<_> = transaction
            .get_claims()
            .map(|claim| claim.to_string())
            .collect();
        let digests = transaction.get_id_digests().iter();
        json!({
            "name": name,
            "secret_key": hex::encode(key.get_seed()),
            "claims": claims,
            "id_digests": digests.map(|digest| format!("{:032x}", digest.0)).collect::<Vec<_>>(),
            "id": transaction.get_id(),
            "bytes": hex::encode(transaction.get_bytes()),
        })
    };
    cases.map(create_vector).into()
}

/// A decoder refuses these without looking at the signature, which is zero.
fn create_malformed_vectors(payment: TransactionBody) -> Vec<Value> {
    let encode_payment =
        |body: TransactionBody, reference: Option<&str>, debtor_agent: Option<&str>| {
            let texts = ["", "", ""];
            let details = (
                0_u16,
                None::<u8>,
                reference,
                debtor_agent,
                None::<u8>,
                texts,
                0_u32,
            );
            encode(&(2_u8, body, details, [0_u8; 64]))
        };
    Transaction::decode(encode_payment(payment, Some("TX-1"), Some("BANKAAAA")).into()).unwrap();
    let replace_operation = |operation| TransactionBody {
        operation,
        ..payment
    };
    let cases = [
        (
            "ReserveId without an id",
            encode_payment(replace_operation(Operation::ReserveId), None, None),
        ),
        (
            "details of another operation",
            encode_payment(replace_operation(Operation::ApproveDirectory), None, None),
        ),
        ("empty reference", encode_payment(payment, Some(""), None)),
        (
            "reference of 142 bytes",
            encode_payment(payment, Some(&"ü".repeat(71)), None),
        ),
        (
            "control character in the reference",
            encode_payment(payment, Some("TX\n"), None),
        ),
        (
            "lowercase agent",
            encode_payment(payment, None, Some("bankaaaa")),
        ),
        (
            "agent with branch code XXX",
            encode_payment(payment, None, Some("BANKAAAAXXX")),
        ),
    ];
    let create_vector = |(name, bytes): (&str, Vec<u8>)| {
        assert!(Transaction::decode(bytes.clone().into()).is_err(), "{name}");
        json!({ "name": name, "bytes": hex::encode(bytes) })
    };
    cases.map(create_vector).into()
}

#[test]
fn only_the_signer_can_compute_the_id_of_a_payment_with_ids() {
    let body = *TestNetwork::new(1)
        .sign_payment("alice", 0, "bob", 1)
        .get_body();
    let [real, guess] = ["alice", "mallory"].map(|signer| {
        Transaction::sign_with_details(body, Some(&create_details()), &[], &derive_key(signer))
            .unwrap()
    });
    assert_ne!(real.get_id(), guess.get_id());
    assert!(real.has_same_instruction(&guess) && real.get_claims().eq(guess.get_claims()));
}

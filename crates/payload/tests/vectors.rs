//! `test-vectors/payloads.json`, which both client libraries must read alike. Encryption is randomized, so
//! nothing regenerates that file.

use serde_json::{Value, json};
use vatrena_payload::{Keyring, Payload};
use vatrena_types::Transaction;

#[test]
fn the_shared_vectors_are_decrypted_and_recognized() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../test-vectors/payloads.json")).unwrap();
    let create_keyring = |name: &str| {
        let mut keyring = Keyring::default();
        keyring
            .add_pem(vectors["keyrings"][name].as_str().unwrap())
            .unwrap();
        keyring
    };
    for case in vectors["cases"].as_array().unwrap() {
        let bytes = hex::decode(case["transaction"].as_str().unwrap()).unwrap();
        let decode_transaction = || Transaction::decode(bytes.clone().into()).unwrap();
        for name in ["payer", "payee", "submitter", "third"] {
            let transaction = decode_transaction();
            let is_readable = !case["plaintext"].is_null() && name.starts_with("pay");
            assert_eq!(
                create_keyring(name)
                    .decrypt_transaction(&transaction)
                    .is_ok(),
                is_readable,
                "{}",
                case["name"]
            );
            if !is_readable {
                continue;
            }
            let payload = Payload {
                details: transaction.get_details().unwrap(),
                remittance: transaction.get_remittance(),
                document: transaction.get_document(),
            };
            let plaintext = json!({
                "remittance": hex::encode(payload.remittance),
                "end_to_end_id": payload.details.end_to_end_id,
                "debtor_name": payload.details.debtor_name,
                "creditor_name": payload.details.creditor_name,
                "attributes": payload.details.attributes,
                "document": payload.document,
            });
            assert_eq!(plaintext, case["plaintext"]);
            let copy = decode_transaction();
            create_keyring("submitter").recognize_transaction(&copy, payload);
            assert_eq!(copy.get_details(), Some(payload.details));
        }
    }
}

//! Who can read or recognize an encrypted payload.

use vatrena_payload::{
    Encryptor, Keyring, MAX_ATTRIBUTE_COUNT, MAX_EXPANSION_FACTOR, MAX_PLAINTEXT_BYTES, Payload,
    PayloadError, exceeds_expansion_limit,
};
use vatrena_types::testing::{TestNetwork, derive_key, parse_account};
use vatrena_types::{
    ChangeAction, Height, MemberStatus, PaymentDetails, Transaction, ValidatorIndex,
};

fn create_details(creditor_name: &str, source: &str) -> PaymentDetails {
    PaymentDetails {
        reference: "TX-1".parse().ok(),
        creditor_name: creditor_name.to_owned(),
        attributes: vec![("source".to_owned(), source.to_owned())],
        ..PaymentDetails::default()
    }
}

fn create_payload(details: &PaymentDetails) -> Payload<'_> {
    Payload {
        details,
        remittance: b"Invoice \xff17",
        document: "<Nm>Zo\u{eb}</Nm>",
    }
}

fn sign_payment(payer: &str, details: &PaymentDetails) -> Transaction {
    let body = *TestNetwork::new(1)
        .sign_payment(payer, 0, "bob", 1)
        .get_body();
    Transaction::sign_with_details(body, Some(details), &[], &derive_key(payer)).unwrap()
}

/// Returns the details of a payment from the first of three members to the second, and their keyrings.
fn encrypt_payment(payload: Payload) -> Result<(PaymentDetails, [Keyring; 3]), PayloadError> {
    let (encryptor, keyrings) = create_encryptor();
    Ok((
        encryptor.encrypt_payload(parse_account("alice"), payload)?,
        keyrings,
    ))
}

fn create_encryptor() -> (Encryptor, [Keyring; 3]) {
    let (mut genesis, mut keyrings) = (TestNetwork::new(3).genesis, <[Keyring; 3]>::default());
    for (validator, keyring) in genesis.validators.iter_mut().zip(&mut keyrings) {
        validator.encryption_key = Some(keyring.generate_key(validator.name));
    }
    let encryptor = keyrings[0].create_encryptor(&genesis, [0, 1].map(ValidatorIndex));
    (encryptor.unwrap(), keyrings)
}

fn copy_keyring(keyring: &Keyring, has_decryption_keys: bool) -> Keyring {
    let mut copy = Keyring::default();
    copy.add_pem(&keyring.format_pem(has_decryption_keys))
        .unwrap();
    copy
}

#[test]
fn only_the_two_members_decrypt_a_payload_even_after_a_rotation() {
    let details = create_details("Confidential", "M-1");
    let payload = create_payload(&details);
    let (sealed, [first, second, third]) = encrypt_payment(payload).unwrap();
    for mut keyring in [first, second] {
        let transaction = sign_payment("alice", &sealed);
        assert!(!String::from_utf8_lossy(transaction.get_bytes()).contains("Confidential"));
        assert_eq!(
            third.decrypt_transaction(&transaction),
            Err(PayloadError::NoDecryptionKey)
        );
        assert!(transaction.has_unreadable_payload());

        keyring.generate_key(parse_account("bank"));
        assert_eq!(keyring.iter_digest_keys().count(), 1);
        copy_keyring(&keyring, true)
            .decrypt_transaction(&transaction)
            .unwrap();
        assert_eq!(
            (
                transaction.get_details(),
                transaction.get_remittance(),
                transaction.get_document()
            ),
            (Some(&details), payload.remittance, payload.document)
        );
    }
}

#[test]
fn only_the_digest_key_of_the_sender_confirms_a_guess() {
    let details = create_details("Bob", "M-1");
    let (sealed, [sender, receiver, _]) = encrypt_payment(create_payload(&details)).unwrap();
    let recognize_guess = |keyring: &Keyring, name, source| {
        let transaction = sign_payment("alice", &sealed);
        keyring.recognize_transaction(&transaction, create_payload(&create_details(name, source)));
        transaction
            .get_details()
            .cloned()
            .filter(|_| !transaction.has_unreadable_payload())
    };
    assert_eq!(recognize_guess(&receiver, "Bob", "M-1"), None);
    let submitter = copy_keyring(&sender, false);
    submitter
        .decrypt_transaction(&sign_payment("alice", &sealed))
        .unwrap_err();
    assert_eq!(recognize_guess(&submitter, "Bob", "M-1"), Some(details));
    assert_eq!(
        recognize_guess(&submitter, "Bob", "M-2")
            .unwrap()
            .attributes,
        []
    );
    assert_eq!(recognize_guess(&submitter, "Eve", "M-1"), None);
}

#[test]
fn an_envelope_that_is_truncated_or_copied_or_beside_a_clear_payload_is_malformed() {
    let (sealed, [_, receiver, _]) =
        encrypt_payment(create_payload(&create_details("Bob", "M-1"))).unwrap();
    let truncations = (1..sealed.sealed_payload.len()).map(|length| {
        let sealed_payload = sealed.sealed_payload[..length].to_vec();
        (
            "alice",
            PaymentDetails {
                sealed_payload,
                ..sealed.clone()
            },
        )
    });
    let with_clear_name = PaymentDetails {
        debtor_name: "Eve".to_owned(),
        ..sealed.clone()
    };
    for (payer, details) in
        truncations.chain([("carol", sealed.clone()), ("alice", with_clear_name)])
    {
        assert_eq!(
            receiver.decrypt_transaction(&sign_payment(payer, &details)),
            Err(PayloadError::Malformed)
        );
    }
}

#[test]
fn a_payload_is_refused_only_above_the_size_limit() {
    let (details, text) = (
        create_details("Bob", "M-1"),
        "x".repeat(MAX_PLAINTEXT_BYTES),
    );
    let encrypt_document = |document| {
        encrypt_payment(Payload {
            document,
            ..create_payload(&details)
        })
    };
    assert!(matches!(
        encrypt_document(&text),
        Err(PayloadError::TooLarge(_))
    ));
    let (sealed, [_, receiver, _]) = encrypt_document(&text[100..]).unwrap();
    let transaction = sign_payment("alice", &sealed);
    receiver.try_decrypt_within_factors(&transaction, [MAX_EXPANSION_FACTOR - 1, 0]);
    assert!(transaction.has_unreadable_payload());
    receiver.try_decrypt_within_factors(&transaction, [MAX_EXPANSION_FACTOR, 0]);
    assert_eq!(transaction.get_document(), &text[100..]);
    assert!(!exceeds_expansion_limit(&transaction));
}

#[test]
fn padding_covers_the_escapes_of_the_delivered_xml() {
    let details = PaymentDetails {
        attributes: vec![("note".to_owned(), "&".repeat(16_000))],
        ..create_details("Bob", "M-1")
    };
    let (sealed, _) = encrypt_payment(create_payload(&details)).unwrap();
    assert!(sealed.sealed_payload.len() * MAX_EXPANSION_FACTOR >= "&amp;".len() * 16_000);
}

#[test]
fn a_payload_without_padding_is_readable_up_to_the_attribute_limit() {
    for count in [MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_COUNT + 1, 130_000] {
        let details = PaymentDetails {
            attributes: vec![Default::default(); count],
            ..create_details("Bob", "M-1")
        };
        let (payload, (encryptor, [_, receiver, _])) =
            (create_payload(&details), create_encryptor());
        let sealed =
            encryptor.seal_stream(parse_account("alice"), payload, payload.compress_fields());
        let transaction = sign_payment("alice", &sealed);
        let copy = receiver.decrypt_copy(&transaction);
        receiver.try_decrypt_within_factors(&transaction, [256, 0]);
        assert!(transaction.has_unreadable_payload());
        if count == MAX_ATTRIBUTE_COUNT {
            assert_eq!(copy.get_details(), Some(&details));
            assert!(exceeds_expansion_limit(&copy));
        } else {
            assert!(copy.has_unreadable_payload());
            let error = encrypt_payment(payload).err();
            assert_eq!(error, Some(PayloadError::TooManyAttributes(count)));
        }
    }
}

#[test]
fn only_a_removed_member_needs_no_key() {
    let details = create_details("Bob", "source");
    for status in [MemberStatus::Suspended, MemberStatus::Removed] {
        let (mut network, mut keyring) = (TestNetwork::new(3), Keyring::default());
        let member = parse_account("member-2");
        network.apply_change(
            vec![ChangeAction::SetStatus { member, status }],
            Height(1),
            1,
        );
        let validator = &mut network.genesis.validators[0];
        validator.encryption_key = Some(keyring.generate_key(validator.name));
        for members in [[0, 2], [2, 0], [2, 2]] {
            let result = keyring.create_encryptor(&network.genesis, members.map(ValidatorIndex));
            if status == MemberStatus::Suspended || members == [2, 2] {
                assert_eq!(result.err(), Some(PayloadError::NoEncryptionKey(member)));
                continue;
            }
            let sealed =
                (result.unwrap()).encrypt_payload(parse_account("alice"), create_payload(&details));
            let transaction = sign_payment("alice", &sealed.unwrap());
            keyring.decrypt_transaction(&transaction).unwrap();
            assert_eq!(transaction.get_details(), Some(&details));
        }
    }
}

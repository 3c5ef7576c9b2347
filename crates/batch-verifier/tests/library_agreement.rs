//! A node stops if the batch verifier contradicts the Ed25519 library. So no signature that a Byzantine owner can
//! choose may separate any backend of the one from any backend of the other.

use rand::{Rng as _, RngExt as _, SeedableRng as _, rngs::StdRng};
use vatrena_batch_verifier::{
    BatchVerifier,
    testing::{RECIPE_BYTES, SecretPoint, SignedMessage, build_messages, list_special_encodings},
};
use vatrena_types::{BatchBackend, PublicKey, Signature, SignatureCheck};

/// That of [`SignedMessage`].
const DOMAIN: &str = "vatrena/1/test";

/// Returns whether all of `messages` are valid. Panics if two verifiers disagree.
fn compare_verifiers(messages: &[SignedMessage], random: &mut StdRng) -> bool {
    let convert_message =
        |signed: &SignedMessage| (PublicKey(signed.key), Signature(signed.signature));
    let converted = Vec::from_iter(messages.iter().map(convert_message));
    let checks = Vec::from_iter((converted.iter().zip(messages)).map(
        |((key, signature), signed)| SignatureCheck {
            key,
            domain: DOMAIN,
            message: &signed.message,
            signature,
        },
    ));
    let expected = (checks.iter()).all(|check| {
        check
            .key
            .verify_message(DOMAIN, check.message, check.signature)
    });
    for backend in [BatchBackend::Commonware, BatchBackend::Dalek] {
        let is_accepted = backend.verify_signatures(&checks);
        assert_eq!(is_accepted, expected, "{backend:?} on {messages:02x?}");
    }
    let checks = Vec::from_iter(messages.iter().map(SignedMessage::get_check));
    for verifier in BatchVerifier::list_supported() {
        let is_accepted = verifier.verify_batch(&checks, random);
        assert_eq!(is_accepted, expected, "{verifier:?} on {messages:02x?}");
    }
    expected
}

/// The library verifies fewer than five signatures one by one.
fn sign_valid_messages() -> Vec<SignedMessage> {
    Vec::from_iter((0..5).map(|key_seed| SignedMessage::sign_message(key_seed, b"pay")))
}

#[test]
fn verifiers_agree_on_special_encodings_and_mixed_orders() {
    let special_points = list_special_encodings().into_iter();
    let mut points = Vec::from_iter(special_points.map(SecretPoint::create_with_zero_scalar));
    points
        .extend((0..8).map(|torsion_index| SecretPoint::derive_from_seed(b"mixed", torsion_index)));
    let (mut messages, mut random) = (sign_valid_messages(), StdRng::seed_from_u64(1));
    let mut valid_count = 0;
    for &key in &points {
        for &nonce in &points {
            messages[2] = SignedMessage::sign_with_points(key, nonce, b"pay");
            valid_count += usize::from(compare_verifiers(&messages, &mut random));
        }
    }
    assert_eq!(valid_count, (14 + 8) * (14 + 8));
}

#[test]
fn verifiers_agree_on_random_recipes() {
    let (valid_messages, mut random) = (sign_valid_messages(), StdRng::seed_from_u64(2));
    let is_valid = |_: &usize| {
        let mut input = vec![0; RECIPE_BYTES * random.random_range(1..20)];
        random.fill_bytes(&mut input);
        let messages = [build_messages(&input), valid_messages.clone()].concat();
        compare_verifiers(&messages, &mut random)
    };
    assert!((60..240).contains(&(0..300).filter(is_valid).count()));
}

/// One backend hashes eight messages at a time, whatever their lengths.
#[test]
fn last_byte_of_each_message_counts_among_messages_of_very_different_lengths() {
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..20 {
        let sign_message = |key_seed| {
            let length_bits = random.random_range(0..=16);
            let mut message = vec![0; random.random_range(1..=1 << length_bits)];
            random.fill_bytes(&mut message);
            SignedMessage::sign_message(key_seed, &message)
        };
        let mut messages = Vec::from_iter((0..19).map(sign_message));
        assert!(compare_verifiers(&messages, &mut random));
        for index in 0..messages.len() {
            *messages[index].message.last_mut().unwrap() ^= 1;
            assert!(!compare_verifiers(&messages, &mut random));
            *messages[index].message.last_mut().unwrap() ^= 1;
        }
    }
}

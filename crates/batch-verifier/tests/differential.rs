//! Every backend of this CPU must agree with `ed25519-zebra`.

use curve25519_dalek::Scalar;
use rand::{Rng as _, RngExt as _, SeedableRng as _, rngs::StdRng};
use vatrena_batch_verifier::{
    Backend, BatchVerifier,
    testing::{
        RECIPE_BYTES, SecretPoint, SignedMessage, build_messages, compare_backends,
        list_special_encodings,
    },
};

fn create_random() -> StdRng {
    StdRng::seed_from_u64(1)
}

/// The messages have 0 to 199 bytes, which covers one to three blocks of SHA-512.
fn sign_messages(message_count: usize, key_count: usize) -> Vec<SignedMessage> {
    let sign_message = |index: usize| {
        SignedMessage::sign_message((index % key_count) as u64, &vec![index as u8; index % 200])
    };
    (0..message_count).map(sign_message).collect()
}

/// Returns whether each case is valid, at a random index of an otherwise valid batch.
fn verify_cases(cases: impl IntoIterator<Item = SignedMessage>) -> Vec<bool> {
    let (valid_messages, mut random) = (sign_messages(10, 7), create_random());
    let verify_case = |case| {
        let mut messages = valid_messages.clone();
        messages.insert(random.random_range(0..=valid_messages.len()), case);
        compare_backends(&messages, &mut random)
    };
    cases.into_iter().map(verify_case).collect()
}

fn count_valid(verdicts: &[bool]) -> usize {
    verdicts.iter().filter(|&&is_valid| is_valid).count()
}

#[test]
fn every_backend_of_this_cpu_is_tested() {
    #[cfg(target_arch = "x86_64")]
    let expected = [
        is_x86_feature_detected!("avx512ifma"),
        is_x86_feature_detected!("avx2"),
    ];
    #[cfg(not(target_arch = "x86_64"))]
    let expected = [false; 2];
    assert_eq!(
        Backend::ALL.map(|backend| BatchVerifier::new(backend).is_some()),
        expected
    );
}

#[test]
fn valid_batches_of_any_length_are_accepted() {
    for key_count in [1, 5, usize::MAX] {
        let messages = sign_messages(3_000, key_count);
        for length in (0..=70).chain([127, 128, 129, 3_000]) {
            assert!(compare_backends(&messages[..length], &mut create_random()));
        }
    }
}

#[test]
fn one_altered_message_is_rejected_at_every_index() {
    for key_count in [1, usize::MAX] {
        let (mut messages, mut random) = (sign_messages(131, key_count), create_random());
        for index in 0..messages.len() {
            messages[index].message.push(0);
            assert!(!compare_backends(&messages, &mut random));
            messages[index].message.pop();
        }
    }
}

#[test]
fn every_flipped_bit_of_a_key_or_a_signature_is_rejected() {
    let flip_bit = |bit_index: usize| {
        let mut case = SignedMessage::sign_message(1, b"pay");
        let mut bytes = case.key.iter_mut().chain(&mut case.signature);
        *bytes.nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
        case
    };
    assert_eq!(count_valid(&verify_cases((0..768).map(flip_bit))), 0);
}

/// ZIP-215 lists 14 encodings of points of small order, six of which are not canonical.
#[test]
fn special_encodings_are_valid_exactly_if_they_have_small_order() {
    let special_points = list_special_encodings().into_iter();
    let mut points = Vec::from_iter(special_points.map(SecretPoint::create_with_zero_scalar));
    points.push(SecretPoint::derive_from_seed(b"ordinary", 0));
    let cases = points.iter().flat_map(|&key| {
        (points.iter()).map(move |&nonce| SignedMessage::sign_with_points(key, nonce, b"pay"))
    });
    assert_eq!(count_valid(&verify_cases(cases)), 15 * 15);
}

#[test]
fn components_of_small_order_are_ignored_in_keys_and_nonces() {
    let mut messages = Vec::from_iter((0..64).map(|index| {
        let key = SecretPoint::derive_from_seed(b"key", index / 8);
        let nonce = SecretPoint::derive_from_seed(&[index as u8], index % 8);
        SignedMessage::sign_with_points(key, nonce, b"pay")
    }));
    assert!(compare_backends(&messages, &mut create_random()));
    assert_eq!(count_valid(&verify_cases(messages.clone())), 64);
    for message in &mut messages {
        message.add_to_response(Scalar::ONE);
    }
    assert_eq!(count_valid(&verify_cases(messages)), 0);
}

#[test]
fn a_response_at_or_above_the_group_order_is_rejected() {
    let identity = SecretPoint::create_with_zero_scalar(Scalar::ONE.to_bytes());
    // The first case has s = 0, so its next one has exactly the group order.
    for mut case in [
        SignedMessage::sign_with_points(identity, identity, b"pay"),
        SignedMessage::sign_message(1, b"pay"),
    ] {
        let cases = (0..15).map(|_| {
            let previous = case.clone();
            case.add_group_order();
            previous
        });
        let verdicts = verify_cases(cases);
        assert!(verdicts[0] && count_valid(&verdicts) == 1);
    }
}

/// With equal coefficients at two indexes, the errors of these signatures would cancel.
#[test]
fn invalid_signatures_whose_errors_cancel_are_rejected() {
    for key_count in [1, usize::MAX] {
        let (valid_messages, mut random) = (sign_messages(130, key_count), create_random());
        for distance in 1..valid_messages.len() {
            let mut messages = valid_messages.clone();
            messages[0].add_to_response(Scalar::ONE);
            messages[distance].add_to_response(-Scalar::ONE);
            assert!(!compare_backends(&messages, &mut random));
        }
    }
}

#[test]
fn a_repeated_signature_is_checked_against_each_of_its_messages() {
    let mut messages = vec![SignedMessage::sign_message(1, b"pay"); 300];
    assert!(compare_backends(&messages, &mut create_random()));
    messages[299].message[0] ^= 1;
    assert!(!compare_backends(&messages, &mut create_random()));
}

#[test]
fn batches_from_random_recipes_agree() {
    let mut random = create_random();
    let verdicts = Vec::from_iter((0..1_000).map(|_| {
        let mut input = vec![0; RECIPE_BYTES * random.random_range(1..20)];
        random.fill_bytes(&mut input);
        compare_backends(&build_messages(&input), &mut random)
    }));
    assert!((200..800).contains(&count_valid(&verdicts)));
}

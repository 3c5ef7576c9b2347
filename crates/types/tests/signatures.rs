//! Signature rules, checked against a second implementation, and certificate rules.

use proptest::prelude::*;
use vatrena_types::{
    BatchBackend, BlockHeader, Certificate, CertificateError, CommitVote, PublicKey, Signature,
    SignatureCheck, SignatureCollector, ValidatorIndex, Vote, find_invalid_signatures,
    testing::{TestNetwork, derive_key},
};

type Signatures = Vec<(ValidatorIndex, Signature)>;

const DOMAIN: &str = "vatrena/1/test";

/// The eight points of small order, then six non-canonical encodings of such points (ZIP-215).
const SMALL_ORDER_POINTS: [&str; 14] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
];

fn verify_with_zebra(key: &PublicKey, signature: &Signature) -> bool {
    let message = [&[DOMAIN.len() as u8], DOMAIN.as_bytes(), b"message"].concat();
    ed25519_zebra::VerificationKey::try_from(key.0).is_ok_and(|key| {
        key.verify(
            &ed25519_zebra::Signature::from_bytes(&signature.0),
            &message,
        )
        .is_ok()
    })
}

/// Returns the invalid indexes, after checking that both batch backends agree with single
/// verification and with Zebra.
fn find_invalid_everywhere(cases: &[(PublicKey, Signature)]) -> Vec<usize> {
    let checks: Vec<_> = cases
        .iter()
        .map(|(key, signature)| SignatureCheck {
            key,
            domain: DOMAIN,
            message: b"message",
            signature,
        })
        .collect();
    let invalid_indexes = find_invalid_signatures(&checks);
    let signer = derive_key("alice");
    let (key, signature) = (
        signer.get_public_key(),
        signer.sign_message(DOMAIN, b"message"),
    );
    let valid_checks = [SignatureCheck {
        key: &key,
        signature: &signature,
        ..checks[0]
    }; 4];
    for (index, (key, signature)) in cases.iter().enumerate() {
        let is_valid = !invalid_indexes.contains(&index);
        assert_eq!(
            key.verify_message(DOMAIN, b"message", signature),
            is_valid,
            "single, case {index}"
        );
        assert_eq!(
            verify_with_zebra(key, signature),
            is_valid,
            "Zebra, case {index}"
        );
        for backend in [BatchBackend::Commonware, BatchBackend::Dalek] {
            let batch = [&valid_checks[..], &[checks[index]]].concat();
            assert_eq!(
                backend.verify_signatures(&batch),
                is_valid,
                "{backend:?}, case {index}"
            );
        }
    }
    invalid_indexes
}

#[test]
fn small_order_and_non_canonical_cases_follow_zip_215() {
    let points = SMALL_ORDER_POINTS.map(|text| text.parse::<PublicKey>().unwrap());
    let create_signature =
        |point: &PublicKey| Signature([point.0, [0; 32]].concat().try_into().unwrap());
    let mut cases: Vec<_> = points
        .iter()
        .flat_map(|&key| {
            points
                .iter()
                .map(move |point| (key, create_signature(point)))
        })
        .collect();
    // s = the group order, a non-canonical zero.
    let order: PublicKey = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010"
        .parse()
        .unwrap();
    cases.push((
        points[0],
        Signature([points[0].0, order.0].concat().try_into().unwrap()),
    ));

    assert_eq!(find_invalid_everywhere(&cases), [196]);
    assert!(points.iter().all(PublicKey::has_small_order));
    assert!(!derive_key("alice").get_public_key().has_small_order());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn finds_exactly_the_altered_signatures(flips in prop::collection::vec(prop::option::weighted(0.2, 0..768_usize), 1..90)) {
        let cases: Vec<_> = flips.iter().enumerate().map(|(index, flip)| {
            let secret_key = derive_key(&index.to_string());
            let (mut key, mut signature) = (secret_key.get_public_key(), secret_key.sign_message(DOMAIN, b"message"));
            if let Some(bit) = flip {
                *key.0.iter_mut().chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            }
            (key, signature)
        }).collect();
        let expected: Vec<_> = (0..flips.len()).filter(|&index| flips[index].is_some()).collect();
        prop_assert_eq!(find_invalid_everywhere(&cases), expected);
    }
}

#[test]
fn refuses_short_long_repeated_junk_wrong_type_and_wrong_network_certificates() {
    let network = TestNetwork::new(9);
    let statement = CommitVote(BlockHeader::create_genesis(&network.committee).get_ref());
    let valid = network.certify_statement(statement);
    assert_eq!(valid.verify_quorum(&network.committee), Ok(()));
    let verify_altered = |alter: &dyn Fn(&mut Signatures)| {
        let mut signatures = valid.signatures.clone();
        alter(&mut signatures);
        Certificate {
            statement,
            signatures,
        }
        .verify_quorum(&network.committee)
        .unwrap_err()
    };

    use CertificateError::{InvalidSignature, SignatureCount, SignerOrder};
    assert_eq!(
        verify_altered(&|list| list.truncate(4)),
        SignatureCount {
            actual: 4,
            expected: 5
        }
    );
    let extra = (
        ValidatorIndex(5),
        network.signers[5].sign_statement(&statement),
    );
    assert_eq!(
        verify_altered(&|list| list.push(extra)),
        SignatureCount {
            actual: 6,
            expected: 5
        }
    );
    assert_eq!(verify_altered(&|list| list[1] = list[0]), SignerOrder);
    assert_eq!(
        verify_altered(&|list| list[4].0 = ValidatorIndex(9)),
        InvalidSignature
    );
    assert_eq!(
        verify_altered(&|list| list[4].1 = Signature([7; 64])),
        InvalidSignature
    );
    assert_eq!(
        verify_altered(&|list| *list = network.certify_statement(Vote(statement.0)).signatures),
        InvalidSignature
    );
    // The same keys under another chain id.
    assert_eq!(
        verify_altered(&|list| *list = TestNetwork::new(8).certify_statement(statement).signatures),
        InvalidSignature
    );
}

#[test]
fn collector_counts_one_valid_signature_per_validator() {
    let network = TestNetwork::new(5);
    let statement = Vote(BlockHeader::create_genesis(&network.committee).get_ref());
    let mut collector = SignatureCollector::new(statement);
    let mut add_signature = |sender: u16, signer: usize| {
        collector.add_signature(
            &network.committee,
            ValidatorIndex(sender),
            network.signers[signer].sign_statement(&statement),
        )
    };
    for (sender, signer) in [(4, 4), (4, 4), (0, 1), (300, 1), (2, 2), (0, 0)] {
        assert_eq!(add_signature(sender, signer), None);
    }
    assert_eq!(
        add_signature(1, 1)
            .unwrap()
            .verify_quorum(&network.committee),
        Ok(())
    );
    assert_eq!(add_signature(3, 3), None);
}

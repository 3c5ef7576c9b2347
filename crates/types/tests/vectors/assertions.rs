//! The vectors of assertion certificates and head proofs, for the genesis file of `v1.json`.

use serde_json::json;
use vatrena_types::testing::parse_account;
use vatrena_types::{
    Assertion, AssertionCertificate, Claim, Day, FeedCursor, FeedSubject, HeadBound, HeadProof,
    Height, PaymentId, Predicate, ValidatorIndex, encode,
};

use crate::{check_vectors, create_network};

fn list_predicates(positions: &[FeedCursor]) -> [(&'static str, Predicate); 8] {
    let (nonce, member, alice) = ([7; 16], ValidatorIndex(1), parse_account("alice"));
    let assert_unused = |claim, date| Predicate::ClaimUnused {
        nonce,
        claim,
        business_date: Day(date),
    };
    let assert_id_unused = |id| assert_unused(Claim::Payment { member, id }, 19_675);
    let assert_range = |subject, end: &str, positions| Predicate::FeedRange {
        subject,
        start: "3.0.1".parse().unwrap(),
        end: end.parse().unwrap(),
        positions_digest: FeedCursor::hash_positions(positions),
    };
    let sequence = Claim::Sequence {
        payer: alice,
        sequence: 5,
    };
    let uetr = "97ed4827-7b6f-4491-a06f-b548d5a7512d".parse().unwrap();
    let reference = "TX-1".parse().unwrap();
    [
        ("account", Predicate::AccountAbsent { nonce, name: alice }),
        ("sequence", assert_unused(sequence, 0)),
        ("uetr", assert_id_unused(PaymentId::Uetr(uetr))),
        (
            "reference",
            assert_id_unused(PaymentId::Reference(reference)),
        ),
        (
            "member feed",
            assert_range(FeedSubject::Member(member), "8", positions),
        ),
        (
            "empty account feed",
            assert_range(FeedSubject::Account(alice), "8", &[]),
        ),
        (
            "empty prefix",
            assert_range(FeedSubject::Account(alice), "4", &[]),
        ),
        (
            "empty part of a block",
            assert_range(FeedSubject::Account(alice), "3.1.0", &[]),
        ),
    ]
}

#[test]
fn committed_vectors_are_current() {
    let network = create_network("test", 1);
    let positions = ["3.0.1", "7.2.40"].map(|text| text.parse().unwrap());
    let sign_predicate = |predicate, signers: &[usize]| {
        let statement = Assertion {
            height: Height(7),
            timestamp_ms: 1_700_000_000_000,
            predicate,
        };
        let signers = signers.iter().map(|&index| &network.signers[index]);
        let signatures = signers
            .map(|signer| (signer.get_index(), signer.sign_statement(&statement)))
            .collect();
        AssertionCertificate {
            statement,
            signatures,
        }
    };
    let predicates = list_predicates(&positions);
    let mut cases = Vec::from_iter(
        (predicates.clone())
            .map(|(name, predicate)| (name, sign_predicate(predicate, &[0, 1, 3]), true)),
    );
    for (name, signers) in [
        ("f signers", &[1][..]),
        ("f + 1 signers", &[1, 3]),
        ("q + 1 signers", &[0, 1, 2, 3]),
        ("repeated signer", &[0, 1, 1]),
        ("descending signers", &[0, 3, 1]),
    ] {
        cases.push((
            name,
            sign_predicate(predicates[0].1.clone(), signers),
            false,
        ));
    }
    let mut replayed = cases[0].1.clone();
    replayed.statement.predicate = Predicate::AccountAbsent {
        nonce: [8; 16],
        name: parse_account("alice"),
    };
    cases.push(("another nonce", replayed, false));
    let certificates = cases.into_iter().map(|(name, certificate, is_valid)| {
        let result = certificate.verify_quorum(&network.committee);
        assert_eq!(result.is_ok(), is_valid, "{name}");
        json!({ "name": name, "bytes": hex::encode(encode(&certificate)), "is_valid": is_valid })
    });
    let vectors = json!({
        "certificates": Vec::from_iter(certificates),
        "positions": { "cursors": positions, "digest": FeedCursor::hash_positions(&positions) },
    });
    check_vectors("assertions.json", &vectors);
}

#[test]
fn committed_head_proofs_are_current() {
    let (network, nonce) = (create_network("test", 1), [7; 16]);
    let edit_proof = |edit: fn(&mut HeadProof)| {
        let mut proof = network.prove_head(&nonce, Height(7));
        edit(&mut proof);
        proof
    };
    let root = HeadProof::hash_nonce(&nonce);
    let sign_immediately = |signer_count| {
        let (height, is_immediate) = (Height(7), true);
        let signatures = network.signers[..signer_count].iter().map(|signer| {
            let bound = HeadBound {
                root,
                height,
                is_immediate,
            };
            (signer.get_index(), height, signer.sign_statement(&bound))
        });
        HeadProof {
            path: Vec::new(),
            signatures: signatures.collect(),
            is_immediate,
        }
    };
    let cases = [
        (
            "valid and immediate",
            sign_immediately(network.signers.len()),
        ),
        (
            "immediate, with a quorum",
            sign_immediately(network.committee.get_quorum()),
        ),
        ("valid", edit_proof(|_| ())),
        ("another nonce", network.prove_head(&[8; 16], Height(7))),
        ("another path", edit_proof(|proof| proof.path.clear())),
        (
            "lowered height",
            edit_proof(|proof| proof.signatures[0].1 = Height(6)),
        ),
        (
            "f + 1 signers",
            edit_proof(|proof| proof.signatures.truncate(2)),
        ),
        (
            "repeated signer",
            edit_proof(|proof| proof.signatures[0] = proof.signatures[1]),
        ),
    ];
    let proofs = cases.map(|(name, proof)| {
        let height = proof
            .verify_nonce(HeadProof::hash_nonce(&nonce), &network.committee)
            .ok();
        assert_eq!(
            height,
            name.starts_with("valid").then_some(Height(7)),
            "{name}"
        );
        json!({ "name": name, "bytes": hex::encode(encode(&proof)), "height": height })
    });
    check_vectors(
        "head-proofs.json",
        &json!({ "nonce": hex::encode(nonce), "proofs": proofs }),
    );
}

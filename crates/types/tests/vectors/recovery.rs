//! The vectors of a network whose recovery has kept block 7 of a chain that had forked above block 3.

use std::sync::Arc;

use serde_json::{Value, json};
use vatrena_types::testing::TestNetwork;
use vatrena_types::{
    BlockSummary, CommitVote, Digest, FeedCursor, Genesis, HeadProof, Height, Outcome, Receipt,
    RecoveryRecord, StaleCursor, encode,
};

use crate::{check_vectors, create_commit_receipt, create_network, create_settlement_receipt};

const KEPT_HASH: Digest = Digest([7; 32]);
const OTHER_HASH: Digest = Digest([8; 32]);
const RECOVERED_VIEW: u64 = (1 << 32) + 5;

/// Returns the network before and after the recovery. Its record lacks the hash of the disputed block 5.
fn create_networks() -> [TestNetwork; 2] {
    let original = create_network("recovered", 2);
    let record = RecoveryRecord {
        number: 1,
        id: Digest([1; 32]),
        agreed_height: Height(7),
        agreed_hash: KEPT_HASH,
        disputed_ranges: vec![(Height(4), Height(5))],
        kept_blocks: vec![(Height(4), KEPT_HASH)],
    };
    let text = original.genesis.with_recoveries(&[record]).format_toml();
    [
        original,
        TestNetwork::from_genesis(Genesis::parse_toml(&text).unwrap()),
    ]
}

fn certify_settlement(signers: &TestNetwork, height: u64, block_hash: Digest) -> Receipt {
    let mut receipt = create_settlement_receipt(signers, Outcome::Settled);
    (receipt.proof.header.height, receipt.proof.header.block_hash) = (Height(height), block_hash);
    receipt.certificate = Arc::new(signers.certify_statement(receipt.proof.header));
    Receipt::Settlement(receipt)
}

fn certify_commit(signers: &TestNetwork, height: u64, view: u64) -> Receipt {
    let mut receipt = create_commit_receipt(signers, 2);
    let block = BlockSummary {
        height: Height(height),
        view,
        ..receipt.proof.blocks[0]
    };
    receipt.certificate = Arc::new(signers.certify_statement(CommitVote(block.compute_ref())));
    receipt.proof.blocks = vec![block];
    Receipt::Commit(receipt)
}

#[test]
fn committed_vectors_are_current() {
    let networks = create_networks();
    let [original, recovered] = &networks;
    // The last field says whether a verifier accepts the receipt without and with the record.
    let cases = [
        (
            "settled below the fork",
            certify_settlement(original, 3, OTHER_HASH),
            [true, true],
        ),
        (
            "settled on the kept branch",
            certify_settlement(original, 4, KEPT_HASH),
            [true, true],
        ),
        (
            "settled on the abandoned branch",
            certify_settlement(original, 4, OTHER_HASH),
            [true, false],
        ),
        (
            "settled in a block without a listed hash",
            certify_settlement(original, 5, KEPT_HASH),
            [true, false],
        ),
        (
            "settled in the agreed block",
            certify_settlement(original, 7, KEPT_HASH),
            [true, true],
        ),
        (
            "settled in a sibling of the agreed block",
            certify_settlement(original, 7, OTHER_HASH),
            [true, false],
        ),
        (
            "settled above the agreed block",
            certify_settlement(original, 8, OTHER_HASH),
            [true, false],
        ),
        (
            "settled after the recovery",
            certify_settlement(recovered, 8, OTHER_HASH),
            [false, true],
        ),
        (
            "committed below the fork",
            certify_commit(original, 3, 1),
            [true, true],
        ),
        (
            "committed on the abandoned branch",
            certify_commit(original, 4, 1),
            [true, false],
        ),
        (
            "committed above the agreed block",
            certify_commit(original, 8, 1),
            [true, false],
        ),
        (
            "committed after the recovery",
            certify_commit(recovered, 8, RECOVERED_VIEW),
            [false, true],
        ),
        (
            "committed after a later recovery",
            certify_commit(recovered, 8, 2 * RECOVERED_VIEW),
            [false, false],
        ),
    ];
    let receipts: Vec<Value> = Vec::from_iter(cases.map(|(name, receipt, expected)| {
        let verdicts =
            (networks.each_ref()).map(|network| receipt.verify_receipt(&network.committee).is_ok());
        assert_eq!(verdicts, expected, "{name}");
        json!({ "name": name, "bytes": hex::encode(receipt.encode_file()), "is_valid": expected })
    }));
    let nonce = [3; 16];
    let head_proofs = networks.each_ref().map(|signers| {
        let proof = signers.prove_head(&nonce, Height(7));
        let verdicts = networks.each_ref().map(|network| {
            (proof.verify_nonce(HeadProof::hash_nonce(&nonce), &network.committee)).is_ok()
        });
        assert_eq!(verdicts, networks.each_ref().map(|network| network.genesis == signers.genesis));
        json!({ "nonce": hex::encode(nonce), "bytes": hex::encode(encode(&proof)), "is_valid": verdicts })
    });
    let genesis_files = networks
        .each_ref()
        .map(|network| network.genesis.format_toml());
    check_vectors(
        "recovery.json",
        &json!({ "genesis_files": genesis_files, "receipts": receipts, "head_proofs": head_proofs }),
    );
}

#[test]
fn cursor_from_before_a_recovery_is_refused_above_the_first_affected_height() {
    let [original, recovered] = create_networks().map(|network| network.genesis);
    let restore_cursor =
        |genesis: &Genesis, text: &str| genesis.restore_cursor(text.parse().unwrap());
    for text in ["3.9.9", "4.0.0", "9"] {
        assert_eq!(restore_cursor(&recovered, text), Ok(text.parse().unwrap()));
    }
    assert!(matches!(
        restore_cursor(&recovered, "4.0.1"),
        Err(StaleCursor::Abandoned {
            height: Height(4),
            ..
        })
    ));
    let position: FeedCursor = "9.0.1".parse().unwrap();
    assert_eq!(original.save_cursor(position).to_string(), "9.0.1");
    assert_eq!(recovered.save_cursor(position).to_string(), "9.0.1r1");
    assert_eq!(restore_cursor(&recovered, "9.0.1r1"), Ok(position));
    assert!(matches!(
        restore_cursor(&original, "9.0.1r1"),
        Err(StaleCursor::UnknownRecovery(_))
    ));
}

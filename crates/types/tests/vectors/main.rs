//! Generates the files in `test-vectors`, which clients in other languages check, and fails if a
//! committed file differs. Such a difference is a change of format.
//!
//! After adding a vector, run this test with `UPDATE_VECTORS=1`.

mod assertions;
mod clearing;
mod nonces;
mod payment_ids;
mod recovery;
mod rules;
mod version_2;

use std::sync::Arc;

use serde_json::{Value, json};
use vatrena_types::merkle::{self, MerkleTree};
use vatrena_types::testing::{
    TestNetwork, derive_key, extend_block, get_euro, parse_account, sign_without_nonce,
};
use vatrena_types::{
    Account, AccountProof, AccountStatus, Batch, BlockHeader, CommitProof, CommitReceipt,
    CommitVote, Digest, Height, LegacyCommitRule, Operation, Outcome, Parameters, PublicKey,
    Receipt, ResultCertificate, ResultHeader, Role, SequenceSet, SettlementProof,
    SettlementReceipt, Signature, Signer, StateHeader, Transaction, TransactionBody,
    ValidatorIndex, Vote, encode, hash_batch_results, hash_result,
};

const VECTORS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-vectors");

#[test]
fn committed_vectors_are_current() {
    let network = create_network("test", 1);
    let vectors = json!({
        "genesis": { "toml": network.genesis.format_toml(), "chain_id": network.committee.get_chain_id() },
        "transactions": create_transaction_vectors(&network),
        "merkle_roots": create_merkle_vectors(),
        "signatures": create_signature_vectors(),
        "receipts": create_receipt_vectors(&network),
        "account_proofs": create_account_vectors(&network),
    });
    check_vectors("v1.json", &vectors);
}

fn check_vectors(file_name: &str, vectors: &Value) {
    let path = format!("{VECTORS_DIRECTORY}/{file_name}");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for (section, generated) in vectors.as_object().unwrap() {
        assert!(
            committed[section] == *generated,
            "section {section} differs from {path}"
        );
    }
}

/// States every parameter, so that a change of the recommended ones leaves the vectors as they are.
fn create_network(name: &str, version: u32) -> TestNetwork {
    let mut genesis = TestNetwork::new(4).genesis;
    genesis.version = version;
    genesis.members = genesis
        .get_directory()
        .map_or(Vec::new(), |_| version_2::create_directory().members);
    genesis.name = name.to_owned();
    genesis.parameters = Parameters {
        delta_ms: 50,
        block_interval_ms: 25,
        window_rounds: 32,
        startup_timeout_ms: 5_000,
        availability_ttl_ms: 10_000,
        max_clock_skew_ms: 1_000,
        id_retention_days: Default::default(),
        instant_timeout_ms: None,
        legacy_commit_rule: (version == 1).then_some(LegacyCommitRule::Narrow),
    };
    let committee = Arc::new(genesis.build_committee());
    let signers = (0..4)
        .map(|index| {
            Signer::new(committee.clone(), derive_key(&format!("validator-{index}"))).unwrap()
        })
        .collect();
    TestNetwork {
        genesis,
        committee,
        signers,
    }
}

fn create_transaction_vectors(network: &TestNetwork) -> Vec<Value> {
    let (account, currency, key) = (
        parse_account("bob"),
        get_euro(),
        derive_key("bob").get_public_key(),
    );
    let (amount, credit_limit, is_frozen) = (1250, 50_000, true);
    let operations = [
        (
            "Pay",
            "alice",
            Operation::Pay {
                payee: account,
                currency,
                amount,
            },
            json!({ "payee": account, "currency": currency, "amount": amount }),
        ),
        (
            "OpenAccount",
            "member-0",
            Operation::OpenAccount {
                account,
                currency,
                key,
            },
            json!({ "account": account, "currency": currency, "key": key }),
        ),
        (
            "SetFrozen",
            "member-0",
            Operation::SetFrozen { account, is_frozen },
            json!({ "account": account, "is_frozen": is_frozen }),
        ),
        (
            "RotateKey",
            "member-0",
            Operation::RotateKey { account, key },
            json!({ "account": account, "key": key }),
        ),
        (
            "SetCreditLimit",
            "issuer-eur",
            Operation::SetCreditLimit {
                account,
                credit_limit,
            },
            json!({ "account": account, "credit_limit": credit_limit }),
        ),
        (
            "Issue",
            "issuer-eur",
            Operation::Issue { account, amount },
            json!({ "account": account, "amount": amount }),
        ),
        (
            "Redeem",
            "issuer-eur",
            Operation::Redeem { account, amount },
            json!({ "account": account, "amount": amount }),
        ),
    ];
    let create_vector = |((name, payer, operation, fields), sequence)| {
        let secret_key = derive_key(payer);
        let body = TransactionBody {
            expires_at_ms: 1_800_000_000_000,
            ..*network
                .sign_operation(payer, sequence, operation)
                .get_body()
        };
        let remittance = if name == "Pay" {
            "Rechnung Nr. 17, Müller"
        } else {
            ""
        };
        let transaction = sign_without_nonce(body, None, remittance.as_bytes(), &secret_key);
        json!({
            "secret_key": hex::encode(secret_key.get_seed()),
            "payer": payer,
            "sequence": sequence,
            "expires_at_ms": body.expires_at_ms,
            "operation": name,
            "fields": fields,
            "remittance": hex::encode(remittance),
            "id": transaction.get_id(),
            "bytes": hex::encode(transaction.get_bytes()),
        })
    };
    operations.into_iter().zip(1..).map(create_vector).collect()
}

fn create_merkle_vectors() -> Vec<Value> {
    let create_vector = |leaf_count: u8| {
        let contents: Vec<_> = (0..leaf_count).map(|byte| hex::encode([byte])).collect();
        let root =
            merkle::compute_root((0..leaf_count).map(|byte| merkle::hash_leaf(&[byte], &[])));
        json!({ "leaf_contents": contents, "root": root })
    };
    [0, 1, 2, 3, 5, 6].map(create_vector).into()
}

/// Covers where ZIP-215 differs from stricter rules. `ed25519-zebra` confirms each verdict.
fn create_signature_vectors() -> Vec<Value> {
    const DOMAIN: &str = "vatrena/1/test";
    // The identity; the same with a sign bit, and with y = p + 1; y = p; a point of order 8.
    const SMALL_ORDER_POINTS: [&str; 5] = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ];
    const NOT_A_POINT: &str = "0200000000000000000000000000000000000000000000000000000000000000";
    const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

    let (identity, zero, signer) = (SMALL_ORDER_POINTS[0], Digest::ZERO, derive_key("alice"));
    let (signer_key, signature) = (
        signer.get_public_key().to_string(),
        signer.sign_message(DOMAIN, b"a"),
    );
    let mut cases = vec![
        ("ordinary", &*signer_key, signature.to_string(), true),
        (
            "other message",
            &signer_key,
            signer.sign_message(DOMAIN, b"b").to_string(),
            false,
        ),
        (
            "S is not reduced",
            identity,
            format!("{identity}{GROUP_ORDER}"),
            false,
        ),
        (
            "R is not a point",
            identity,
            format!("{NOT_A_POINT}{zero}"),
            false,
        ),
        (
            "the key is not a point",
            NOT_A_POINT,
            format!("{identity}{zero}"),
            false,
        ),
    ];
    for key in SMALL_ORDER_POINTS {
        cases.extend(
            SMALL_ORDER_POINTS.map(|point| ("small order", key, format!("{point}{zero}"), true)),
        );
    }
    let framed_message = [&[DOMAIN.len() as u8], DOMAIN.as_bytes(), b"a"].concat();
    let create_vector = |(name, key, signature, is_valid): (&str, &str, String, bool)| {
        let (key, signature): (PublicKey, Signature) =
            (key.parse().unwrap(), signature.parse().unwrap());
        let zebra_verdict = ed25519_zebra::VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &framed_message));
        assert_eq!(zebra_verdict.is_ok(), is_valid, "{name}");
        assert_eq!(
            key.verify_message(DOMAIN, b"a", &signature),
            is_valid,
            "{name}"
        );
        let message = hex::encode(&framed_message);
        json!({ "name": name, "key": key, "message": message, "signature": signature, "is_valid": is_valid })
    };
    cases.into_iter().map(create_vector).collect()
}

/// Returns the receipt of a transaction in the first of two batches, in the first of two blocks,
/// of which the first orders the last `ordered_batch_count` batches.
fn create_commit_receipt(network: &TestNetwork, ordered_batch_count: u32) -> CommitReceipt {
    let (lane, signer) = (2, &network.signers[2]);
    let payments: Vec<_> = (1..=3)
        .map(|sequence| network.sign_payment("alice", sequence, "bob", 1250))
        .collect();
    let first_batch = Batch::seal_transactions(signer, 1, Digest::ZERO, payments.clone());
    let second_batch =
        Batch::seal_transactions(signer, 2, first_batch.get_id().digest, payments[..1].into());
    let mut fields = (*extend_block(
        &BlockHeader::create_genesis(&network.committee),
        &[second_batch.get_id()],
    ))
    .clone();
    fields.lanes[lane].batch_count = ordered_batch_count;
    let block = BlockHeader::new(fields);
    let child = extend_block(&block, &[]);
    CommitReceipt {
        transaction: payments[2].clone(),
        proof: CommitProof {
            transaction_path: first_batch.build_tree().get_path(2),
            batches: vec![*first_batch.get_header(), *second_batch.get_header()],
            lane_entry: block.lanes[lane],
            lane_path: block.build_lane_tree().get_path(lane),
            blocks: vec![block.get_summary(), child.get_summary()],
        },
        certificate: Arc::new(network.certify_statement(CommitVote(child.get_ref()))),
    }
}

fn create_settlement_receipt(network: &TestNetwork, outcome: Outcome) -> SettlementReceipt {
    prove_outcome(
        network,
        network.sign_payment("alice", 1, "bob", 1250),
        outcome,
    )
}

fn prove_outcome(
    network: &TestNetwork,
    transaction: Transaction,
    outcome: Outcome,
) -> SettlementReceipt {
    let results = MerkleTree::new(
        [Digest::ZERO, transaction.get_id(), Digest([1; 32])].map(|id| hash_result(&id, outcome)),
    );
    let batches =
        MerkleTree::new([results.get_root(), Digest::ZERO].map(|root| hash_batch_results(&root)));
    let header = ResultHeader {
        height: Height(7),
        block_hash: Digest([7; 32]),
        timestamp_ms: 1_700_000_000_000,
        results_root: batches.get_root(),
    };
    SettlementReceipt {
        transaction,
        proof: SettlementProof {
            outcome,
            reason: None,
            result_path: results.get_path(1),
            batch_path: batches.get_path(0),
            header,
        },
        certificate: Arc::new(network.certify_statement(header)),
    }
}

fn create_receipt_vectors(network: &TestNetwork) -> Vec<Value> {
    let create_settlement =
        |outcome| Receipt::Settlement(create_settlement_receipt(network, outcome));
    let change_certificate = |apply_change: &dyn Fn(&mut ResultCertificate)| {
        let mut receipt = create_settlement_receipt(network, Outcome::Settled);
        apply_change(Arc::make_mut(&mut receipt.certificate));
        Receipt::Settlement(receipt)
    };
    let mut voted = create_commit_receipt(network, 2);
    let certificate = Arc::make_mut(&mut voted.certificate);
    certificate.signatures = network
        .certify_statement(Vote(certificate.statement.0))
        .signatures;
    // It has the same keys, but another chain id.
    let other_network = create_network("other", 1);
    let cases = [
        (
            "commit",
            Receipt::Commit(create_commit_receipt(network, 2)),
            true,
        ),
        ("settled", create_settlement(Outcome::Settled), true),
        (
            "rejected",
            create_settlement(Outcome::InsufficientFunds),
            true,
        ),
        (
            "batch below the ordered range",
            Receipt::Commit(create_commit_receipt(network, 1)),
            false,
        ),
        (
            "votes instead of commit votes",
            Receipt::Commit(voted),
            false,
        ),
        (
            "outcome that is not final",
            create_settlement(Outcome::WrongKey),
            false,
        ),
        (
            "too few signatures",
            change_certificate(&|certificate| certificate.signatures.truncate(2)),
            false,
        ),
        (
            "too many signatures",
            change_certificate(&|certificate| {
                let signature = network.signers[3].sign_statement(&certificate.statement);
                certificate.signatures.push((ValidatorIndex(3), signature));
            }),
            false,
        ),
        (
            "repeated signer",
            change_certificate(&|certificate| {
                certificate.signatures[1] = certificate.signatures[0]
            }),
            false,
        ),
        (
            "descending signers",
            change_certificate(&|certificate| certificate.signatures.reverse()),
            false,
        ),
        (
            "unknown signer",
            change_certificate(&|certificate| certificate.signatures[2].0 = ValidatorIndex(4)),
            false,
        ),
        (
            "certificate of another network",
            change_certificate(&|certificate| {
                *certificate = other_network.certify_statement(certificate.statement)
            }),
            false,
        ),
    ];
    let create_vector = |(name, receipt, is_valid): (&str, Receipt, bool)| {
        assert_eq!(
            receipt.verify_receipt(&network.committee).is_ok(),
            is_valid,
            "{name}"
        );
        json!({ "name": name, "bytes": hex::encode(receipt.encode_file()), "is_valid": is_valid })
    };
    cases.map(create_vector).into()
}

fn create_account_vectors(network: &TestNetwork) -> Vec<Value> {
    let mut sequences = SequenceSet::default();
    [1, 2, 5, 9]
        .into_iter()
        .for_each(|sequence| sequences.insert_sequence(sequence));
    let account = Account {
        id: parse_account("alice"),
        role: Role::Customer {
            member: ValidatorIndex(1),
            currency: get_euro(),
        },
        key: derive_key("alice").get_public_key(),
        balance: -1250,
        credit_limit: 50_000,
        status: AccountStatus::Active,
        sequences_digest: sequences.compute_digest(),
    };
    let create_vector = |(name, sequences, is_valid): (&str, _, bool)| {
        let proof = AccountProof {
            sequences,
            ..prove_account(network, account.clone())
        };
        assert_eq!(
            proof.verify_proof(&network.committee).is_ok(),
            is_valid,
            "{name}"
        );
        json!({ "name": name, "bytes": hex::encode(encode(&proof)), "is_valid": is_valid })
    };
    let cases = [
        ("account", None, true),
        ("account with sequences", Some(sequences), true),
        (
            "sequences of another account",
            Some(SequenceSet::default()),
            false,
        ),
    ];
    cases.map(create_vector).into()
}

fn prove_account(network: &TestNetwork, account: Account) -> AccountProof {
    let tree = MerkleTree::new([Digest::ZERO, Digest([1; 32]), account.hash_leaf()]);
    let certificate = Arc::new(network.certify_statement(StateHeader {
        height: Height(7),
        block_hash: Digest([7; 32]),
        timestamp_ms: 1_700_000_000_000,
        accounts_root: tree.get_root(),
    }));
    AccountProof {
        account,
        sequences: None,
        path: tree.get_path(2),
        certificate,
    }
}

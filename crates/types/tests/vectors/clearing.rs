//! The vectors of instant payments, returns, recalls, blocks and limits.

use vatrena_types::{
    Blocks, Day, FollowUp, Original, PaymentDetails, ReasonCode, ReservationKey, ReservationOrigin,
    Resolution, VersionedAction,
};

use super::payment_ids::create_receipt;
use super::*;

const DATE: Day = Day(20_000);

#[test]
fn committed_clearing_vectors_are_current() {
    let network = create_network("test", 5);
    let reserve = sign_operation(&network, create_reserve(None), None);
    let vectors = json!({
        "genesis": { "toml": network.genesis.format_toml() },
        "timeout": create_timeout_vector(),
        "transactions": create_transaction_vectors(&network, &reserve),
        "resolutions": create_resolution_vector(&network, &reserve),
        "accounts": create_account_vectors(&network),
    });
    check_vectors("clearing.json", &vectors);
}

fn create_reserve(accepted_at_ms: Option<u64>) -> Operation {
    Operation::Reserve {
        payee: parse_account("bob"),
        currency: get_euro(),
        amount: 1250,
        accepted_at_ms,
    }
}

fn sign_operation(
    network: &TestNetwork,
    operation: Operation,
    original: Option<Box<Original>>,
) -> Transaction {
    let body = TransactionBody {
        operation,
        ..*network.sign_payment("alice", 1, "bob", 1).get_body()
    };
    let details = operation.get_namespace().map(|namespace| PaymentDetails {
        namespace,
        member: ValidatorIndex(1),
        reference: "TX-1".parse().ok(),
        business_date: Some(DATE),
        original,
        ..PaymentDetails::default()
    });
    Transaction::sign_with_nonce(body, details.as_ref(), [7; 16], &[], &derive_key("alice"))
        .unwrap()
}

/// The genesis file sets `instant_timeout_ms`, and a change sets it again.
fn create_timeout_vector() -> Value {
    let mut network = create_network("test", 5);
    network.genesis.parameters.instant_timeout_ms = Some(5_000);
    let first = json!({ "toml": network.genesis.format_toml(), "chain_id": network.genesis.compute_chain_id(), "timeout_ms": 5_000 });
    assert_eq!(
        network.genesis.get_rules().compute_deadline_ms(None, 1),
        5_001
    );
    assert_ne!(
        network.genesis.compute_chain_id(),
        network.committee.get_chain_id()
    );

    let mut network = create_network("test", 5);
    let create_actions =
        |timeout_ms| vec![VersionedAction::SetInstantTimeout { timeout_ms }.into()];
    let invalid = network.certify_change(create_actions(0), Height(10), 0);
    network
        .genesis
        .clone()
        .apply_changes(&[invalid])
        .unwrap_err();
    network.apply_change(create_actions(900), Height(10), 0);
    assert_eq!(
        network.genesis.get_rules().compute_deadline_ms(None, 1),
        901
    );
    json!([first, { "toml": network.genesis.format_toml(), "chain_id": network.genesis.compute_chain_id(), "timeout_ms": 900 }])
}

fn create_transaction_vectors(network: &TestNetwork, reserve: &Transaction) -> Vec<Value> {
    let (account, currency, amount) = (parse_account("bob"), get_euro(), 400);
    let (payment, reason) = (
        ReservationKey::from_transaction(reserve).unwrap(),
        ReasonCode::from_bytes(b"AC04").unwrap(),
    );
    let original = Original::from_receipt(&create_receipt(network, 4, reserve, 0));
    let operations = [
        ("Reserve", create_reserve(None)),
        ("Reserve", create_reserve(Some(DATE.get_start_ms()))),
        ("Accept", Operation::Accept { payment }),
        ("Reject", Operation::Reject { payment, reason }),
        (
            "Return",
            Operation::Return {
                payee: account,
                currency,
                amount,
                reason,
            },
        ),
        (
            "Recall",
            Operation::Recall {
                payee: account,
                reason,
            },
        ),
        (
            "RefuseRecall",
            Operation::RefuseRecall {
                payer: account,
                reason,
            },
        ),
        (
            "SetBlocks",
            Operation::SetBlocks {
                account,
                blocks: Blocks {
                    debits: true,
                    credits: false,
                },
            },
        ),
        (
            "SetMaxPayment",
            Operation::SetMaxPayment {
                amount: Some(amount),
            },
        ),
        ("Issue", Operation::Issue { account, amount }),
        (
            "Defund",
            Operation::Defund {
                issuer: account,
                currency,
                amount,
            },
        ),
    ];
    Vec::from(operations.map(|(name, operation)| {
        let original = operation.get_follow_up().map(|_| original.clone());
        let transaction = sign_operation(network, operation, original);
        assert_eq!(
            Transaction::decode(transaction.get_bytes().clone()).as_ref(),
            Ok(&transaction)
        );
        let digests = transaction.get_id_digests().iter();
        json!({
            "operation": name,
            "bytes": hex::encode(transaction.get_bytes()),
            "id": transaction.get_id(),
            "id_digests": Vec::from_iter(digests.map(|digest| format!("{:032x}", digest.0))),
        })
    }))
}

/// One group with a resolution of each kind, in a block without batches.
fn create_resolution_vector(network: &TestNetwork, reserve: &Transaction) -> Value {
    let origin = ReservationOrigin {
        transaction_id: reserve.get_id(),
        height: Height(3),
        ordinal: 2,
        claim_date: DATE,
        payer_index: 7,
        payee_index: 8,
    };
    let group = [
        (Outcome::Settled, None),
        (Outcome::Declined, Some(ReasonCode::BLOCKED_ACCOUNT)),
        (Outcome::TimedOut, None),
    ]
    .map(|(outcome, reason)| Resolution {
        origin,
        outcome,
        reason,
    });
    let results = Resolution::build_tree(&group);
    let groups = MerkleTree::new([hash_batch_results(&results.get_root())]);
    let header = ResultHeader {
        height: Height(4),
        block_hash: Digest::ZERO,
        timestamp_ms: DATE.get_start_ms(),
        results_root: groups.get_root(),
    };
    let receipts = group.iter().zip(0..).map(|(&Resolution { outcome, reason, .. }, index)| {
        let receipt = SettlementReceipt {
            transaction: reserve.clone(),
            proof: SettlementProof { outcome, reason, result_path: results.get_path(index), batch_path: groups.get_path(0), header },
            certificate: network.certify_statement(header).into(),
        };
        receipt.verify_receipt(&network.committee).unwrap();
        json!({ "outcome": outcome, "reason": reason.as_ref().map(ReasonCode::as_str), "bytes": hex::encode(encode(&receipt)) })
    });
    json!({
        "group": hex::encode(encode(&&group[..])),
        "root": results.get_root(),
        "receipts": Vec::from_iter(receipts),
        "follow_up_digests": FollowUp::ALL.map(|kind| format!("{:032x}", kind.compute_digest(reserve.get_id()).0)),
    })
}

fn create_account_vectors(network: &TestNetwork) -> Vec<Value> {
    let statuses = [
        AccountStatus::Customer {
            is_frozen: true,
            salt: [3; 16],
            blocks: Blocks {
                debits: false,
                credits: true,
            },
            reserved_amount: 1250,
        },
        AccountStatus::LimitedIssuer {
            second_key: None,
            max_payment: 400,
        },
    ];
    Vec::from(statuses.map(|status| {
        let expected = (status.is_frozen(), status.get_reserved_amount());
        let account = Account {
            id: parse_account("alice"),
            role: Role::Customer { member: ValidatorIndex(1), currency: get_euro() },
            key: derive_key("alice").get_public_key(),
            balance: 2_000,
            credit_limit: 0,
            status,
            sequences_digest: SequenceSet::default().compute_digest(),
        };
        json!({ "bytes": hex::encode(encode(&prove_account(network, account))), "is_frozen": expected.0, "reserved_amount": expected.1 })
    }))
}

//! An issuer with a second key.

use vatrena_types::{Approval, Outcome};

use super::*;

const ISSUER: &str = "issuer-eur";

fn create_issue(amount: u64) -> Operation {
    Operation::Issue {
        account: parse_account("carol"),
        amount,
    }
}

fn create_key_change(label: Option<&str>) -> Operation {
    Operation::SetSecondKey {
        key: label.map(|label| derive_key(label).get_public_key()),
    }
}

fn sign_approval(body: &TransactionBody, label: &str) -> String {
    Approval::sign_body(body, &derive_key(label))
        .unwrap()
        .to_string()
}

/// Returns an approval by the key `signer` that names the key `named`.
fn sign_named_approval(body: &TransactionBody, signer: &str, named: &str) -> String {
    let approval = Approval::sign_body(body, &derive_key(signer)).unwrap();
    approval.format_with_key(derive_key(named).get_public_key())
}

fn execute_body(ledger: &mut Ledger, body: TransactionBody, remittance: &str) -> Outcome {
    // One block per sequence.
    execute_in_block(ledger, body, remittance, body.sequence)
}

fn execute_in_block(
    ledger: &mut Ledger,
    body: TransactionBody,
    remittance: &str,
    timestamp_ms: u64,
) -> Outcome {
    let transaction = Transaction::sign_body(body, remittance.as_bytes(), &SIGNING_KEY).unwrap();
    let mut used_ids = UsedIds::default();
    if let Some(key) = Approval::verify_named_key(&transaction) {
        used_ids.add_approver(transaction.get_id(), key);
    }
    ledger
        .execute_transaction(&transaction, timestamp_ms, &mut used_ids)
        .outcome
}

#[test]
fn every_operation_of_the_issuer_needs_the_current_second_key() {
    let (mut ledger, account) = (create_ledger(), parse_account("alice"));
    let mut sequences = 0..;
    let mut execute_operation = |payer, operation, approver: Option<&str>| {
        let body = create_body(payer, sequences.next().unwrap(), operation);
        let remittance = approver.map(|label| sign_approval(&body, label));
        execute_body(&mut ledger, body, &remittance.unwrap_or_default())
    };
    for payer in ["alice", "member-0"] {
        assert_eq!(
            execute_operation(payer, create_key_change(Some("first")), Some("first")),
            Outcome::NotPermitted
        );
    }
    assert_eq!(
        execute_operation(ISSUER, create_key_change(Some("first")), None),
        Outcome::NotApproved
    );
    assert_eq!(
        execute_operation(ISSUER, create_key_change(Some("first")), Some("first")),
        Outcome::Settled
    );
    let own_key = derive_public_key(ISSUER);
    for (operation, expected) in [
        (create_issue(5), Outcome::Settled),
        (Operation::Redeem { account, amount: 1 }, Outcome::Settled),
        (
            Operation::SetCreditLimit {
                account,
                credit_limit: 1,
            },
            Outcome::Settled,
        ),
        (
            Operation::RotateKey {
                account: parse_account(ISSUER),
                key: own_key,
            },
            Outcome::Settled,
        ),
        // One key must not be both.
        (
            Operation::RotateKey {
                account: parse_account(ISSUER),
                key: derive_key("first").get_public_key(),
            },
            Outcome::InvalidKey,
        ),
        (
            Operation::SetSecondKey { key: Some(own_key) },
            Outcome::InvalidKey,
        ),
        (
            Operation::SetSecondKey {
                key: Some(PublicKey([0; 32])),
            },
            Outcome::InvalidKey,
        ),
        (create_key_change(Some("next")), Outcome::Settled),
    ] {
        for approver in [None, Some("next")] {
            assert_eq!(
                execute_operation(ISSUER, operation, approver),
                Outcome::NotApproved,
                "{operation:?}"
            );
        }
        assert_eq!(
            execute_operation(ISSUER, operation, Some("first")),
            expected,
            "{operation:?}"
        );
    }
    assert_eq!(
        execute_operation(ISSUER, create_key_change(None), Some("first")),
        Outcome::NotApproved
    );
    assert_eq!(
        execute_operation(ISSUER, create_key_change(None), Some("next")),
        Outcome::Settled
    );
    assert_eq!(
        execute_operation(ISSUER, create_issue(2), None),
        Outcome::Settled
    );
    assert_eq!(
        ledger
            .find_account(&parse_account("carol"))
            .unwrap()
            .1
            .balance,
        7
    );
}

#[test]
fn approval_covers_one_transaction_until_it_expires() {
    let approved = TransactionBody {
        expires_at_ms: 100,
        ..create_body(ISSUER, 1, create_issue(5))
    };
    let approval = sign_approval(&approved, "first");
    let create_protected_ledger = || {
        let (mut ledger, body) = (
            create_ledger(),
            create_body(ISSUER, 0, create_key_change(Some("first"))),
        );
        assert_eq!(
            execute_body(&mut ledger, body, &sign_approval(&body, "first")),
            Outcome::Settled
        );
        ledger
    };
    for body in [
        TransactionBody {
            operation: create_issue(6),
            ..approved
        },
        TransactionBody {
            sequence: 2,
            ..approved
        },
        TransactionBody {
            chain_id: Digest([1; 32]),
            ..approved
        },
        TransactionBody {
            expires_at_ms: 101,
            ..approved
        },
    ] {
        assert_eq!(
            execute_body(&mut create_protected_ledger(), body, &approval),
            Outcome::NotApproved,
            "{body:?}"
        );
    }
    let extended = approval.replace(":100:", ":101:");
    assert_eq!(
        execute_body(&mut create_protected_ledger(), approved, &extended),
        Outcome::NotApproved
    );

    let mut ledger = create_protected_ledger();
    for (expires_at_ms, expected) in [(99, Outcome::Settled), (100, Outcome::SequenceUsed)] {
        let body = TransactionBody {
            expires_at_ms,
            ..approved
        };
        assert_eq!(execute_body(&mut ledger, body, &approval), expected);
    }
}

#[test]
fn block_verifies_a_bounded_number_of_approvals_of_each_issuer() {
    let (mut ledger, mut sequences) = (create_ledger(), 0..);
    let mut execute_change = |issuer, timestamp_ms| {
        let body = create_body(
            issuer,
            sequences.next().unwrap(),
            create_key_change(Some("first")),
        );
        execute_in_block(
            &mut ledger,
            body,
            &sign_approval(&body, "first"),
            timestamp_ms,
        )
    };
    for _ in 0..vatrena_ledger::MAX_APPROVALS_PER_BLOCK {
        assert_eq!(execute_change(ISSUER, 1), Outcome::Settled);
    }
    assert_eq!(execute_change(ISSUER, 1), Outcome::MemberLimit);
    assert_eq!(execute_change("issuer-jpy", 1), Outcome::Settled);
    assert_eq!(execute_change(ISSUER, 2), Outcome::Settled);
}

/// Executes `stolen` without a valid approval, and then an approved issue with sequence 1, in one block.
fn assert_issue_settles_after(stolen: impl Iterator<Item = TransactionBody>) {
    let mut ledger = create_ledger();
    let setup = create_body(ISSUER, 0, create_key_change(Some("first")));
    let outcome = execute_body(&mut ledger, setup, &sign_approval(&setup, "first"));
    assert_eq!(outcome, Outcome::Settled);
    for body in stolen {
        let outcome = execute_in_block(&mut ledger, body, &sign_approval(&body, "thief"), 1);
        assert_ne!(outcome, Outcome::Settled);
    }
    let issue = create_body(ISSUER, 1, create_issue(5));
    let approval = sign_named_approval(&issue, "first", "first");
    let outcome = execute_in_block(&mut ledger, issue, &approval, 1);
    assert_eq!(
        outcome,
        Outcome::Settled,
        "the first key alone has blocked an approved issue"
    );
}

#[test]
fn approval_that_names_a_key_needs_that_signature_and_version_3() {
    for (genesis_version, signer, named, expected) in [
        (6, "first", "first", Outcome::Settled),
        (6, "thief", "first", Outcome::NotApproved),
        (6, "thief", "thief", Outcome::NotApproved),
        (6, "first", "thief", Outcome::NotApproved),
        (5, "first", "first", Outcome::NotApproved),
    ] {
        let mut genesis = create_genesis();
        genesis.version = genesis_version;
        let mut ledger = Ledger::create_genesis(&genesis, None).unwrap();
        let body = create_body(ISSUER, 0, create_key_change(Some("first")));
        let approval = sign_named_approval(&body, signer, named);
        assert_eq!(execute_body(&mut ledger, body, &approval), expected);
        let stripped = Approval::strip_remittance(body.operation, approval.as_bytes());
        assert!(stripped.is_empty());
    }
}

#[test]
fn forged_approvals_do_not_exhaust_the_limit_of_a_block() {
    let sequences = 2..2 + u64::from(vatrena_ledger::MAX_APPROVALS_PER_BLOCK);
    assert_issue_settles_after(
        sequences.map(|sequence| create_body(ISSUER, sequence, create_issue(5))),
    );
}

/// Open bug: see `journal/limits-that-others-can-exhaust.md`.
#[test]
#[should_panic(expected = "the first key alone has blocked an approved issue")]
fn forged_approval_does_not_consume_the_sequence_of_a_valid_one() {
    assert_issue_settles_after(std::iter::once(create_body(ISSUER, 1, create_issue(6))));
}

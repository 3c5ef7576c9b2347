//! One scenario per rule of `docs/ledger.md`.

use vatrena_ledger::{CheckpointSchedule, Ledger};
use vatrena_types::Outcome::{self, *};
use vatrena_types::testing::{TestNetwork, parse_account};
use vatrena_types::{
    BlockFields, BlockHeader, MAX_SEQUENCE_RANGES, Operation, PublicKey, TransactionBody,
};

use crate::{
    create_body, create_ledger, derive_public_key, execute_body, get_account, parse_currency,
};

const MAX_AMOUNT: u64 = i64::MAX as u64;

fn create_payment(payee: &str, amount: u64) -> Operation {
    Operation::Pay {
        payee: parse_account(payee),
        currency: parse_currency("EUR"),
        amount,
    }
}

fn create_opening(name: &str, currency: &str, key: PublicKey) -> Operation {
    Operation::OpenAccount {
        account: parse_account(name),
        currency: parse_currency(currency),
        key,
    }
}

fn create_freeze(name: &str, is_frozen: bool) -> Operation {
    Operation::SetFrozen {
        account: parse_account(name),
        is_frozen,
    }
}

fn create_rotation(name: &str, key: PublicKey) -> Operation {
    Operation::RotateKey {
        account: parse_account(name),
        key,
    }
}

fn create_limit(name: &str, credit_limit: u64) -> Operation {
    Operation::SetCreditLimit {
        account: parse_account(name),
        credit_limit,
    }
}

fn create_issue(name: &str, amount: u64) -> Operation {
    Operation::Issue {
        account: parse_account(name),
        amount,
    }
}

fn create_redemption(name: &str, amount: u64) -> Operation {
    Operation::Redeem {
        account: parse_account(name),
        amount,
    }
}

/// Executes (signer, operation, expected outcome) in order, each with a fresh sequence.
fn run_scenario(steps: &[(&str, Operation, Outcome)]) -> Ledger {
    let mut ledger = create_ledger();
    for (sequence, &(signer, operation, expected)) in (0..).zip(steps) {
        let outcome =
            execute_body(&mut ledger, &create_body(signer, sequence, operation), 1).outcome;
        assert_eq!(
            outcome, expected,
            "step {sequence}: {signer} signs {operation:?}"
        );
    }
    ledger.check_conservation().unwrap();
    ledger
}

fn get_balances<const N: usize>(ledger: &Ledger, names: [&str; N]) -> [i64; N] {
    names.map(|name| get_account(ledger, name).balance)
}

#[test]
fn payment_is_limited_by_balance_plus_credit() {
    let ledger = run_scenario(&[
        ("alice", create_payment("carol", 101), InsufficientFunds),
        ("alice", create_payment("alice", 101), InsufficientFunds),
        ("alice", create_payment("alice", 100), Settled),
        ("alice", create_payment("carol", 100), Settled),
        ("bob", create_payment("carol", 80), Settled),
        ("bob", create_payment("carol", 1), InsufficientFunds),
        ("issuer-eur", create_limit("bob", 0), Settled),
        ("carol", create_payment("bob", 10), Settled),
        ("bob", create_payment("carol", 1), InsufficientFunds),
    ]);
    assert_eq!(
        get_balances(&ledger, ["alice", "bob", "carol", "issuer-eur"]),
        [0, -20, 170, -150]
    );
}

#[test]
fn payment_needs_two_customers_in_its_currency() {
    run_scenario(&[
        ("alice", create_payment("nobody", 1), UnknownAccount),
        ("alice", create_payment("dave", 1), CurrencyMismatch),
        ("dave", create_payment("alice", 1), CurrencyMismatch),
        ("alice", create_payment("member-0", 1), NotPermitted),
        ("alice", create_payment("issuer-eur", 1), NotPermitted),
        ("issuer-eur", create_payment("alice", 1), NotPermitted),
        ("alice", create_payment("bob", 0), InvalidAmount),
        ("alice", create_payment("bob", u64::MAX), InvalidAmount),
        ("nobody", create_payment("bob", 1), UnknownPayer),
    ]);
}

#[test]
fn member_administers_only_its_own_customers() {
    let (key, small_order_key) = (derive_public_key("erin"), PublicKey([0; 32]));
    run_scenario(&[
        ("alice", create_opening("erin", "EUR", key), NotPermitted),
        (
            "member-0",
            create_opening("erin", "USD", key),
            UnknownCurrency,
        ),
        (
            "member-0",
            create_opening("erin", "EUR", small_order_key),
            InvalidKey,
        ),
        (
            "member-0",
            create_opening("member-1", "EUR", key),
            AccountExists,
        ),
        ("member-0", create_opening("erin", "EUR", key), Settled),
        ("alice", create_payment("erin", 5), Settled),
        ("member-1", create_freeze("erin", true), NotPermitted),
        ("member-0", create_freeze("member-0", true), NotPermitted),
        ("member-0", create_freeze("erin", true), Settled),
        ("erin", create_payment("alice", 1), PayerFrozen),
        (
            "erin",
            create_rotation("erin", derive_public_key("other")),
            PayerFrozen,
        ),
        ("alice", create_payment("erin", 1), PayeeFrozen),
        ("issuer-eur", create_issue("erin", 1), PayeeFrozen),
        ("issuer-eur", create_redemption("erin", 1), PayerFrozen),
        ("member-0", create_freeze("erin", false), Settled),
        ("erin", create_payment("alice", 1), Settled),
    ]);
}

#[test]
fn key_is_rotated_by_its_owner_or_its_member() {
    let other_key = derive_public_key("other");
    run_scenario(&[
        ("bob", create_rotation("alice", other_key), NotPermitted),
        (
            "member-1",
            create_rotation("alice", other_key),
            NotPermitted,
        ),
        (
            "member-0",
            create_rotation("issuer-eur", other_key),
            NotPermitted,
        ),
        (
            "alice",
            create_rotation("alice", PublicKey([0; 32])),
            InvalidKey,
        ),
        ("alice", create_rotation("alice", other_key), Settled),
        ("alice", create_payment("bob", 1), WrongKey),
        (
            "member-0",
            create_rotation("alice", derive_public_key("alice")),
            Settled,
        ),
        ("alice", create_payment("bob", 1), Settled),
        ("member-0", create_rotation("member-0", other_key), Settled),
        ("member-0", create_freeze("alice", true), WrongKey),
    ]);
}

#[test]
fn issuer_controls_only_its_own_currency() {
    let ledger = run_scenario(&[
        ("issuer-jpy", create_issue("alice", 1), NotPermitted),
        ("member-0", create_issue("alice", 1), NotPermitted),
        ("alice", create_limit("alice", 1), NotPermitted),
        ("issuer-eur", create_issue("issuer-eur", 1), NotPermitted),
        ("issuer-eur", create_issue("carol", 25), Settled),
        (
            "issuer-eur",
            create_redemption("bob", 51),
            InsufficientFunds,
        ),
        ("issuer-eur", create_redemption("bob", 50), Settled),
    ]);
    assert_eq!(
        get_balances(&ledger, ["bob", "carol", "issuer-eur", "issuer-jpy"]),
        [0, 25, -125, -70]
    );
}

#[test]
fn overflow_is_a_rejection() {
    let ledger = run_scenario(&[
        (
            "issuer-eur",
            create_issue("carol", MAX_AMOUNT - 149),
            InvalidAmount,
        ),
        (
            "issuer-eur",
            create_issue("carol", MAX_AMOUNT - 150),
            Settled,
        ),
        (
            "issuer-eur",
            create_limit("bob", MAX_AMOUNT + 1),
            InvalidAmount,
        ),
        ("issuer-eur", create_limit("bob", MAX_AMOUNT), Settled),
        ("bob", create_payment("carol", 151), InvalidAmount),
        ("bob", create_payment("carol", 150), Settled),
    ]);
    assert_eq!(
        get_balances(&ledger, ["carol", "issuer-eur"]),
        [i64::MAX, -i64::MAX]
    );
}

#[test]
fn only_an_authorized_unexpired_transaction_consumes_its_sequence() {
    let mut ledger = create_ledger();
    let payment = TransactionBody {
        expires_at_ms: 10,
        ..create_body("alice", 7, create_payment("bob", 1))
    };
    let forged = TransactionBody {
        key: derive_public_key("bob"),
        ..payment
    };
    let overdraft = create_body("alice", 8, create_payment("bob", 1000));
    let retry = create_body("alice", 8, create_payment("bob", 1));
    for (body, timestamp_ms, expected) in [
        (forged, 1, WrongKey),
        (payment, 11, Expired),
        (payment, 10, Settled),
        (payment, 11, SequenceUsed),
        (overdraft, 11, InsufficientFunds),
        (retry, 11, SequenceUsed),
    ] {
        assert_eq!(
            execute_body(&mut ledger, &body, timestamp_ms).outcome,
            expected
        );
    }
    assert_eq!(get_balances(&ledger, ["alice"]), [99]);
}

#[test]
fn retired_sequence_moves_nothing() {
    let mut ledger = create_ledger();
    let mut execute_sequence = |sequence| {
        execute_body(
            &mut ledger,
            &create_body("alice", sequence, create_payment("alice", 1)),
            1,
        )
        .outcome
    };
    for index in 1..=u64::from(MAX_SEQUENCE_RANGES) + 1 {
        assert_eq!(execute_sequence(2 * index), Settled);
    }
    assert_eq!(
        [2, 3, 4, 5].map(execute_sequence),
        [SequenceRetired, SequenceRetired, SequenceUsed, Settled]
    );
}

#[test]
fn checkpoint_follows_a_new_window_or_a_few_transactions() {
    let mut network = TestNetwork::new(1);
    let genesis_block = BlockHeader::create_genesis(&network.committee);
    let mut schedules = [3, 4, 5].map(|version| {
        network.genesis.version = version;
        (
            CheckpointSchedule::start_after(&network.genesis, 0),
            network.genesis.get_rules(),
        )
    });
    for (timestamp_ms, transaction_count, expected) in [
        (600, 0, [true, true, true]),
        (625, 0, [false, false, false]),
        (650, 1, [true, true, true]),
        (675, 100, [false, false, false]),
        (749, 100, [false, false, true]),
        (750, 100, [false, true, false]),
        (999, 1, [false, true, true]),
        (1000, 100, [true, false, true]),
        (3000, 0, [true, true, true]),
    ] {
        let block = BlockFields {
            timestamp_ms,
            ..BlockFields::clone(&genesis_block)
        };
        assert_eq!(
            (schedules.each_mut()).map(|(schedule, rules)| schedule.record_block(
                rules,
                &block,
                transaction_count
            )),
            expected,
            "timestamp {timestamp_ms}"
        );
    }
}

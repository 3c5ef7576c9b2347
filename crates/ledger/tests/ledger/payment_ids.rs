//! Payment ids and agents.

use std::collections::HashSet;

use proptest::prelude::*;
use proptest::sample::select;
use vatrena_ledger::{Ledger, UsedIds};
use vatrena_types::Outcome::*;
use vatrena_types::testing::parse_account;
use vatrena_types::{
    Day, IdMask, IdRetention, Operation, Outcome, PaymentDetails, ReasonCode, Transaction,
    TransactionBody, Uetr, ValidatorIndex,
};

use crate::{
    SIGNING_KEY, create_body, create_genesis, create_ledger, derive_public_key, get_account,
    parse_currency,
};

const VOID: Operation = Operation::Void {
    reason: ReasonCode::NARRATIVE,
};
const USED_UETR: Outcome = Duplicate(IdMask::from_bits(1).unwrap());
const USED_REFERENCE: Outcome = Duplicate(IdMask::from_bits(2).unwrap());
const BOTH_USED: Outcome = Duplicate(IdMask::from_bits(3).unwrap());

fn create_payment(payer: &str, payee: &str, amount: u64) -> TransactionBody {
    let operation = Operation::Pay {
        payee: parse_account(payee),
        currency: parse_currency("EUR"),
        amount,
    };
    create_body(payer, 0, operation)
}

fn create_details(member: u16, uetr: Option<u8>, reference: Option<&str>) -> PaymentDetails {
    PaymentDetails {
        member: ValidatorIndex(member),
        uetr: uetr.map(|byte| Uetr([byte; 16])),
        reference: reference.map(|text| text.parse().unwrap()),
        ..PaymentDetails::default()
    }
}

fn sign_body(body: TransactionBody, details: &PaymentDetails) -> Transaction {
    Transaction::sign_with_details(body, Some(details), &[], &SIGNING_KEY).unwrap()
}

/// Executes the steps as one batch with timestamp 10.
fn run_scenario(steps: &[(TransactionBody, &PaymentDetails, Outcome)]) -> Ledger {
    let mut ledger = create_ledger();
    let transactions: Vec<_> = steps
        .iter()
        .map(|(body, details, _)| sign_body(*body, details))
        .collect();
    let executions = ledger.execute_batch(&transactions, 10, &mut UsedIds::default());
    for (index, (execution, (.., expected))) in executions.iter().zip(steps).enumerate() {
        assert_eq!(execution.outcome, *expected, "step {index}");
    }
    ledger
}

#[test]
fn no_edit_of_a_payment_settles_again() {
    let (payment, details) = (
        create_payment("alice", "bob", 10),
        create_details(0, Some(1), Some("TX-1")),
    );
    let ledger = run_scenario(&[
        (
            create_payment("alice", "carol", 20),
            &create_details(0, None, Some("funding")),
            Settled,
        ),
        (payment, &details, Settled),
        (payment, &details, BOTH_USED),
        (
            TransactionBody {
                expires_at_ms: 99,
                ..payment
            },
            &details,
            BOTH_USED,
        ),
        (create_payment("alice", "bob", 11), &details, BOTH_USED),
        (create_payment("alice", "carol", 10), &details, BOTH_USED),
        (create_payment("carol", "bob", 10), &details, BOTH_USED),
        (payment, &create_details(0, Some(1), None), USED_UETR),
        (
            payment,
            &create_details(0, Some(1), Some("TX-2")),
            USED_UETR,
        ),
        (
            payment,
            &create_details(0, Some(2), Some("TX-1")),
            USED_REFERENCE,
        ),
        // The duplicates have claimed their other ids.
        (
            payment,
            &create_details(0, Some(2), Some("TX-2")),
            BOTH_USED,
        ),
    ]);
    assert_eq!(get_account(&ledger, "bob").balance, 60);
    assert!(get_account(&ledger, "alice").sequences.is_empty());
}

#[test]
fn only_a_customer_of_the_member_consumes_its_ids() {
    let (payment, details) = (
        create_payment("alice", "bob", 1),
        create_details(0, Some(1), None),
    );
    run_scenario(&[
        (create_payment("bob", "alice", 1), &details, WrongMember),
        (create_body("member-0", 0, VOID), &details, WrongMember),
        (create_payment("nobody", "alice", 1), &details, UnknownPayer),
        (
            TransactionBody {
                key: derive_public_key("bob"),
                ..payment
            },
            &details,
            WrongKey,
        ),
        (
            TransactionBody {
                expires_at_ms: 9,
                ..payment
            },
            &details,
            Expired,
        ),
        (
            create_payment("bob", "alice", 1),
            &create_details(1, Some(1), None),
            Settled,
        ),
        (payment, &details, Settled),
    ]);
}

#[test]
fn a_rejection_or_a_void_is_final() {
    let (rejected, voided) = (
        create_details(0, Some(1), None),
        create_details(0, None, Some("batch")),
    );
    let ledger = run_scenario(&[
        (
            create_payment("alice", "bob", 101),
            &rejected,
            InsufficientFunds,
        ),
        (create_payment("alice", "bob", 1), &rejected, USED_UETR),
        (create_body("carol", 0, VOID), &voided, Voided),
        (create_payment("alice", "bob", 1), &voided, USED_REFERENCE),
    ]);
    assert_eq!(ledger.get_accounts(), create_ledger().get_accounts());
}

#[test]
fn a_frozen_payer_can_void_a_payment() {
    let mut ledger = create_ledger();
    let freeze = Operation::SetFrozen {
        account: parse_account("alice"),
        is_frozen: true,
    };
    assert_eq!(
        crate::execute_body(&mut ledger, &create_body("member-0", 0, freeze), 1).outcome,
        Settled
    );
    let void = sign_body(
        create_body("alice", 0, VOID),
        &create_details(0, Some(1), None),
    );
    assert_eq!(
        ledger
            .execute_transaction(&void, 1, &mut UsedIds::default())
            .outcome,
        Voided
    );
}

#[test]
fn agents_are_those_of_the_payer_and_the_payee() {
    let mut ledger = create_ledger();
    for (sequence, (debtor_agent, creditor_agent, expected)) in (0..).zip([
        ("BANKAAAAXXX", "BANKBBBBXXX", Settled),
        ("bankaaaa123", "021000021", Settled),
        ("BANKBBBB", "BANKBBBB", WrongDebtorAgent),
        ("BANKAAAA", "BANKAAAA", WrongCreditorAgent),
        ("BANKAAAA", "NOTAMEMBXXX", WrongCreditorAgent),
        ("BANKAAAA", "02100002112", WrongCreditorAgent),
    ]) {
        let details = PaymentDetails {
            debtor_agent: Some(debtor_agent.parse().unwrap()),
            creditor_agent: Some(creditor_agent.parse().unwrap()),
            ..PaymentDetails::default()
        };
        let transaction = sign_body(
            TransactionBody {
                sequence,
                ..create_payment("alice", "bob", 1)
            },
            &details,
        );
        let outcomes = [(); 2].map(|()| {
            ledger
                .execute_transaction(&transaction, 1, &mut UsedIds::default())
                .outcome
        });
        assert_eq!(
            outcomes,
            [expected, SequenceUsed],
            "{debtor_agent} to {creditor_agent}"
        );
    }
    assert_eq!(get_account(&ledger, "bob").balance, 52);
}

proptest! {
    #[test]
    fn only_the_first_transaction_with_an_id_executes(
        steps in prop::collection::vec(
            (select(&[("alice", 0), ("carol", 0), ("bob", 1)][..]), 0..8u8, select(&["a", "b", "c", "d"][..]), 0..3, 0..40u64),
            0..60,
        ),
    ) {
        let (mut ledger, mut used_ids, mut consumed) = (create_ledger(), UsedIds::default(), HashSet::new());
        for ((payer, member), uetr, reference, kind, amount) in steps {
            let details = create_details(member, (kind != 0).then_some(uetr), (kind != 1).then_some(reference));
            let transaction = sign_body(create_payment(payer, "carol", amount), &details);
            let before = ledger.clone();
            let outcome = ledger.execute_transaction(&transaction, 1, &mut used_ids).outcome;
            if transaction.get_claims().any(|claim| consumed.contains(&claim)) {
                prop_assert!(outcome.is_duplicate());
                prop_assert_eq!(ledger.get_accounts(), before.get_accounts());
            } else {
                prop_assert!(outcome.consumes_sequence() && !outcome.is_duplicate());
            }
            consumed.extend(transaction.get_claims());
        }
    }
}

/// A client encrypts only to the payer's member if the payee does not exist when it signs.
#[test]
fn a_payload_for_one_member_pays_no_other_member() {
    for (payee, payee_key_id, expected) in [
        ("carol", 1, Settled),
        ("bob", 2, Settled),
        ("bob", 1, UnknownAccount),
    ] {
        let details = PaymentDetails {
            sealed_payload: [&[1][..], &[1; 68], &[payee_key_id; 68], &[0; 76]].concat(),
            ..create_details(0, Some(1), None)
        };
        run_scenario(&[(create_payment("alice", payee, 10), &details, expected)]);
    }
}

/// Returns the outcome of a new payment that reuses an id on the day after its window of two days. With
/// `orders_expired_bytes`, a validator orders the first payment again on the window's last day.
fn reuse_id_after_its_window(orders_expired_bytes: bool) -> Outcome {
    let (mut genesis, mut ledger, mut used_ids) =
        (create_genesis(), create_ledger(), UsedIds::default());
    genesis.parameters.id_retention_days = IdRetention(Some(2));
    ledger.set_network(&genesis);
    let [first, second] = [(Day(100), 1), (Day(103), 2)].map(|(date, amount)| {
        let body = TransactionBody {
            expires_at_ms: date.get_start_ms() + 1,
            ..create_payment("alice", "bob", amount)
        };
        let details = PaymentDetails {
            business_date: Some(date),
            ..create_details(0, None, Some("1001"))
        };
        sign_body(body, &details)
    });
    let execution = ledger.execute_transaction(&first, Day(100).get_start_ms(), &mut used_ids);
    assert_eq!(execution.outcome, Settled);
    if orders_expired_bytes {
        ledger.execute_transaction(&first, Day(102).get_start_ms(), &mut used_ids);
    }
    let reuse_ms = Day(103).get_start_ms();
    // Execution loads no claim whose date precedes the horizon.
    let horizon = ledger.get_rules().compute_claim_horizon(reuse_ms);
    if used_ids.is_renewal(&first, horizon.get_start_ms()) {
        used_ids.clear_ids();
    }
    (ledger.execute_transaction(&second, reuse_ms, &mut used_ids)).outcome
}

#[test]
fn an_id_can_be_reused_after_its_window() {
    assert_eq!(reuse_id_after_its_window(false), Settled);
}

/// A known issue: the log does not show whether the owner of an id has submitted the expired bytes.
#[test]
#[should_panic(expected = "the expired bytes have renewed the id")]
fn a_validator_cannot_renew_an_id_without_its_owner() {
    let outcome = reuse_id_after_its_window(true);
    assert_eq!(outcome, Settled, "the expired bytes have renewed the id");
}

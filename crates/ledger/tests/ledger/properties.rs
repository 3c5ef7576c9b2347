//! Invariants under arbitrary transactions.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::select;
use vatrena_ledger::{AccountState, Ledger, StateTree};
use vatrena_types::merkle::MerkleTree;
use vatrena_types::testing::parse_account;
use vatrena_types::{AccountId, CurrencyCode, Operation, Outcome, TransactionBody, decode, encode};

use crate::{
    create_body, create_ledger, derive_public_key, execute_body, get_account, parse_currency,
};

const CUSTOMER_NAMES: &[&str] = &[
    "alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi",
];
const MEMBER_NAMES: &[&str] = &["member-0", "member-1"];
const ISSUER_NAMES: &[&str] = &["issuer-eur", "issuer-jpy"];

fn generate_name(usual: &'static [&'static str]) -> impl Strategy<Value = &'static str> {
    prop_oneof![8 => select(usual), 1 => select([CUSTOMER_NAMES, MEMBER_NAMES, ISSUER_NAMES].concat())]
}

fn generate_transaction() -> impl Strategy<Value = TransactionBody> {
    let amount = prop_oneof![12 => 0..60u64, 1 => any::<u64>(), 1 => i64::MAX as u64 - 200..=i64::MAX as u64];
    let currency = select(&["EUR", "EUR", "EUR", "JPY", "USD"][..]).prop_map(parse_currency);
    let signers = (
        generate_name(CUSTOMER_NAMES),
        generate_name(MEMBER_NAMES),
        generate_name(ISSUER_NAMES),
    );
    let fields = (
        0..12,
        signers,
        generate_name(CUSTOMER_NAMES),
        currency,
        amount,
        0..40u64,
        0..2000u64,
    );
    fields.prop_map(
        |(kind, (customer, member, issuer), name, currency, amount, sequence, expires_at_ms)| {
            let (account, is_unusual) = (parse_account(name), amount % 4 == 0);
            let (signer, operation) = match kind {
                0 | 1 => (
                    member,
                    Operation::OpenAccount {
                        account,
                        currency,
                        key: derive_public_key(name),
                    },
                ),
                2 => (
                    member,
                    Operation::SetFrozen {
                        account,
                        is_frozen: is_unusual,
                    },
                ),
                3 => (
                    member,
                    Operation::RotateKey {
                        account,
                        key: derive_public_key(if is_unusual { "other" } else { name }),
                    },
                ),
                4 => (
                    issuer,
                    Operation::SetCreditLimit {
                        account,
                        credit_limit: amount,
                    },
                ),
                5 => (issuer, Operation::Issue { account, amount }),
                6 => (issuer, Operation::Redeem { account, amount }),
                _ => (
                    customer,
                    Operation::Pay {
                        payee: account,
                        currency,
                        amount,
                    },
                ),
            };
            TransactionBody {
                expires_at_ms,
                ..create_body(signer, sequence, operation)
            }
        },
    )
}

/// Returns the (source, destination, amount) that a settled transaction moves.
fn get_transfer(body: &TransactionBody) -> Option<(AccountId, AccountId, u64)> {
    match body.operation {
        Operation::Pay {
            payee: account,
            amount,
            ..
        }
        | Operation::Issue { account, amount } => Some((body.payer, account, amount)),
        Operation::Redeem { account, amount } => Some((account, body.payer, amount)),
        _ => None,
    }
}

fn list_balances(ledger: &Ledger) -> BTreeMap<AccountId, i128> {
    let funded = ledger
        .get_accounts()
        .iter()
        .filter(|account| account.balance != 0);
    funded
        .map(|account| (account.id, account.balance.into()))
        .collect()
}

fn get_currency(ledger: &Ledger, id: AccountId) -> Option<CurrencyCode> {
    get_account(ledger, id.as_str()).get_currency()
}

proptest! {
    #[test]
    fn money_moves_once_and_only_as_settled_transactions_say(bodies in prop::collection::vec(generate_transaction(), 0..200)) {
        let mut ledger = create_ledger();
        let (mut expected_balances, mut consumed) = (list_balances(&ledger), BTreeSet::new());
        for (timestamp_ms, body) in (0..).zip(bodies.iter().chain(&bodies)) {
            let before = ledger.clone();
            let execution = execute_body(&mut ledger, body, timestamp_ms);
            let key = (body.payer, body.sequence);
            prop_assert_eq!(execution.outcome == Outcome::SequenceUsed, consumed.contains(&key));
            prop_assert_eq!(execution.outcome.consumes_sequence(), execution.consumer.is_some());

            let mut expected_accounts = before.get_accounts().to_vec();
            if let Some(payer) = execution.consumer {
                prop_assert!(consumed.insert(key) && timestamp_ms <= body.expires_at_ms);
                prop_assert_eq!(expected_accounts[payer as usize].key, body.key);
                expected_accounts[payer as usize].sequences.insert_sequence(body.sequence);
            }
            if execution.outcome != Outcome::Settled {
                prop_assert_eq!(ledger.get_accounts(), expected_accounts);
            } else if let Some((source, destination, amount)) = get_transfer(body) {
                prop_assert_eq!(get_currency(&ledger, source), get_currency(&ledger, destination));
                let source_account = get_account(&ledger, source.as_str());
                let is_issue = matches!(body.operation, Operation::Issue { .. });
                prop_assert!(is_issue || i128::from(source_account.balance) >= -i128::from(source_account.credit_limit));
                *expected_balances.entry(source).or_default() -= i128::from(amount);
                *expected_balances.entry(destination).or_default() += i128::from(amount);
                expected_balances.retain(|_, balance| *balance != 0);
            }
            prop_assert_eq!(&list_balances(&ledger), &expected_balances);
            prop_assert!(ledger.check_conservation().is_ok());
        }
    }

    #[test]
    fn each_sequence_settles_exactly_once_in_any_order(
        sequences in Just((0..300u64).map(|index| index % 100).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let mut ledger = create_ledger();
        let operation = Operation::Pay { payee: parse_account("carol"), currency: parse_currency("EUR"), amount: 1 };
        let outcomes = sequences.iter().map(|&sequence| execute_body(&mut ledger, &create_body("alice", sequence, operation), 1).outcome);
        prop_assert_eq!(outcomes.filter(|&outcome| outcome == Outcome::Settled).count(), 100);
        prop_assert_eq!(get_account(&ledger, "carol").balance, 100);
        prop_assert_eq!(get_account(&ledger, "alice").sequences.iter_ranges().count(), 1);
    }

    #[test]
    fn restarts_and_incremental_hashing_change_no_result(
        checkpoints in prop::collection::vec((prop::collection::vec(generate_transaction(), 0..30), any::<bool>()), 0..12),
    ) {
        let (mut ledger, mut restarted) = (create_ledger(), create_ledger());
        let mut tree = StateTree::new(ledger.get_accounts());
        for (bodies, restarts) in checkpoints {
            if restarts {
                restarted = Ledger::from_accounts(decode(&encode(restarted.get_accounts())).unwrap()).unwrap();
            }
            for body in &bodies {
                prop_assert_eq!(execute_body(&mut ledger, body, 100), execute_body(&mut restarted, body, 100));
            }
            tree.update_accounts(&ledger.take_changes());
            let expected = MerkleTree::new(restarted.get_accounts().iter().map(|account| account.summarize_account().hash_leaf()));
            prop_assert_eq!(tree.get_root(), expected.get_root());
            for index in 0..ledger.get_accounts().len() {
                prop_assert_eq!(tree.get_path(index as u32), expected.get_path(index));
            }
        }
    }

    #[test]
    fn tree_grows_by_any_number_of_accounts(growth in prop::collection::vec(0..70usize, 1..6)) {
        let (template, mut accounts, mut tree) = (create_ledger().get_accounts()[0].clone(), Vec::new(), StateTree::new(&[]));
        for added_count in growth {
            let indexes = accounts.len()..accounts.len() + added_count;
            let changes: Vec<_> = indexes.map(|index| (index as u32, AccountState { balance: index as i64, ..template.clone() })).collect();
            accounts.extend(changes.iter().map(|(_, account)| account.clone()));
            tree.update_accounts(&changes);
            prop_assert_eq!(&tree, &StateTree::new(&accounts));
        }
    }
}

//! The earlier versions of accounts, and the lookahead, under changes of every extent.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatrena_ledger::{
    AccountState, AccountVersions, ChangedExtents, Extent, Ledger, Lookahead, UsedIds,
};
use vatrena_types::testing::parse_account;
use vatrena_types::{Operation, Outcome, Transaction};

use crate::{SIGNING_KEY, create_body, create_ledger, derive_public_key, parse_currency};

/// The accounts `a0` to `a11` may be opened, funded, frozen and used in any order.
fn generate_transactions(generator: &mut ChaCha8Rng, count: usize) -> Vec<Transaction> {
    let generate_transaction = |_| {
        let [payer, name] = [(); 2].map(|()| format!("a{}", generator.random_range(0..12)));
        let (account, currency) = (parse_account(&name), parse_currency("EUR"));
        let (key, amount) = (derive_public_key(&name), generator.random_range(1..9));
        let (signer, operation) = match generator.random_range(0..10) {
            0 => (
                "member-0",
                Operation::OpenAccount {
                    account,
                    currency,
                    key,
                },
            ),
            1 => (
                "member-0",
                Operation::SetFrozen {
                    account,
                    is_frozen: amount == 1,
                },
            ),
            2 => (
                "issuer-eur",
                Operation::SetCreditLimit {
                    account,
                    credit_limit: 9 * amount,
                },
            ),
            3 => ("issuer-eur", Operation::Issue { account, amount }),
            _ => (
                &payer[..],
                Operation::Pay {
                    payee: account,
                    currency,
                    amount,
                },
            ),
        };
        let body = create_body(signer, generator.random_range(0..200), operation);
        Transaction::sign_body(body, &[], &SIGNING_KEY).unwrap()
    };
    (0..count).map(generate_transaction).collect()
}

fn copy_state(
    ledger: &Ledger,
    count: usize,
    released: Option<&AccountVersions>,
) -> Vec<AccountState> {
    let indexes = Vec::from_iter(0..count as u32);
    let accounts = ledger.iter_retained_accounts(&indexes, released);
    accounts.map(|account| account.into_owned()).collect()
}

#[test]
fn earlier_states_are_restored_and_the_extents_cover_every_change() {
    for seed in 0..20 {
        let (mut ledger, mut generator) = (create_ledger(), ChaCha8Rng::seed_from_u64(seed));
        let transactions = generate_transactions(&mut generator, 100);
        ledger.execute_batch(&transactions, 1, &mut UsedIds::default());
        ledger.take_changes();
        // The states at all checkpoints, of which the one at `retained_index` is the retained one.
        let (mut states, mut retained_index) = (vec![ledger.get_accounts().to_vec()], 0);
        let (mut merged, mut extents) = (
            [Some(AccountVersions::default())],
            ChangedExtents::default(),
        );
        let mut increment = ChangedExtents::default();
        for _ in 0..30 {
            let transactions = generate_transactions(&mut generator, 4);
            ledger.execute_batch(&transactions, 1, &mut UsedIds::default());
            if generator.random_bool(0.5) {
                ledger.end_checkpoint();
                states.push(ledger.get_accounts().to_vec());
            }
            if retained_index + 1 < states.len() && generator.random_bool(0.4) {
                let versions = ledger.release_checkpoint();
                versions.merge_into((&mut merged, u32::MAX), &mut extents);
                versions.record_extents(&mut increment);
                retained_index += 1;
            }
            let (first, retained) = (&states[0], &states[retained_index]);
            assert_eq!(copy_state(&ledger, first.len(), merged[0].as_ref()), *first);
            assert_eq!(copy_state(&ledger, retained.len(), None), *retained);
            for (index, expected) in (0..).zip(retained) {
                assert_eq!(ledger.copy_retained_account(index), *expected);
            }

            let mut patched = first.clone();
            for (index, extent) in increment.clone().take_changes() {
                let changed = retained[index as usize].clone();
                match (extent, patched.get_mut(index as usize)) {
                    (Extent::Balance, Some(account)) => account.balance = changed.balance,
                    (Extent::Sequences, Some(account)) => {
                        (account.balance, account.sequences) = (changed.balance, changed.sequences);
                    }
                    (Extent::Account, Some(account)) => *account = changed,
                    (Extent::Account, None) => patched.push(changed),
                    (_, None) => panic!("the new account {index} has the extent {extent:?}"),
                }
            }
            assert_eq!(patched, *retained);
        }
    }
}

#[test]
fn lookahead_changes_no_result_if_batches_are_skipped_or_foreign() {
    for seed in 0..10 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let transactions = generate_transactions(&mut generator, 700);
        // It does not know the last transactions.
        let mut lookahead = Lookahead::new(&transactions[..600]);
        let (mut ledger, mut expected_ledger) = (create_ledger(), create_ledger());
        let (used_ids, mut settled_count) = (&mut UsedIds::default(), 0);
        for batch in transactions.chunks(generator.random_range(1..80)) {
            if generator.random_bool(0.2) {
                continue;
            }
            let executions =
                ledger.replay_with_lookahead((batch, &mut lookahead), &[], 1, used_ids);
            for (transaction, execution) in batch.iter().zip(executions) {
                assert_eq!(
                    execution,
                    expected_ledger.execute_transaction(transaction, 1, used_ids)
                );
                settled_count += usize::from(execution.outcome == Outcome::Settled);
            }
        }
        assert!(settled_count > 100);
        assert_eq!(ledger.get_accounts(), expected_ledger.get_accounts());
    }
}

//! States that are large enough for parallel work, and the earlier versions of a state.

use std::collections::VecDeque;
use std::io::Cursor;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatrena_ledger::accounts_file::{AccountsFileError, compute_sha256};
use vatrena_ledger::{Ledger, StateTree, Workers};
use vatrena_types::merkle::MerkleTree;
use vatrena_types::testing::parse_account;
use vatrena_types::{Genesis, Operation, Outcome};

use crate::{
    create_body, create_genesis, derive_public_key, execute_body, get_account, parse_currency,
};

/// Every tenth row has a quoted note of two lines.
fn create_file(row_count: u32) -> String {
    let format_row = |index| {
        let (name, note) = (
            format!("a{index}"),
            if index % 10 == 0 { "\"x\r\ny\"" } else { "" },
        );
        format!(
            "{name},member-{},EUR,{},1000,0,{note}\r\n",
            index % 2,
            derive_public_key(&name)
        )
    };
    "account,member,currency,key,balance,credit_limit,note\r\n".to_owned()
        + &String::from_iter((0..row_count).map(format_row))
}

fn load_file(contents: &str, workers: &Workers) -> Result<Ledger, AccountsFileError> {
    let genesis = Genesis {
        accounts_sha256: Some(compute_sha256(contents.as_bytes())),
        ..create_genesis()
    };
    Ledger::read_genesis(&genesis, Some(Cursor::new(contents)), workers)
}

fn build_expected_tree(ledger: &Ledger) -> MerkleTree {
    MerkleTree::new(
        ledger
            .get_accounts()
            .iter()
            .map(|account| account.summarize_account().hash_leaf()),
    )
}

#[test]
fn large_file_opens_alike_on_any_number_of_threads() {
    const ROW_COUNT: u32 = 140_001;
    let (contents, workers) = (create_file(ROW_COUNT), Workers::new(3));
    let ledger = load_file(&contents, &workers).unwrap();
    assert!(
        ledger.get_accounts()
            == load_file(&contents, &Workers::default())
                .unwrap()
                .get_accounts()
    );
    assert_eq!(
        get_account(&ledger, "issuer-eur").balance,
        -100_000 * i64::from(ROW_COUNT)
    );
    for (index, account) in (0..).zip(ledger.get_accounts()) {
        assert_eq!(
            ledger.find_account(&account.id).map(|(index, _)| index),
            Some(index)
        );
    }
    assert_eq!(
        StateTree::build_tree(ledger.get_accounts(), &workers).get_root(),
        build_expected_tree(&ledger).get_root()
    );

    let error = load_file(&contents.replace("a139999,", "a7,"), &workers)
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("line 15400") && error.ends_with("account a7 exists twice"),
        "{error}"
    );
    let long_line = contents.replacen("1000,0,\r", &format!("1000,0,{}\r", "x".repeat(65_500)), 1);
    assert!(matches!(
        load_file(&long_line, &workers),
        Err(AccountsFileError::LongLine(4))
    ));
}

#[test]
fn released_checkpoint_is_proven_while_later_ones_are_executed_and_hashed() {
    // New accounts take the tree across a power of two.
    const ROW_COUNT: u32 = 16_370;
    let (workers, mut generator) = (Workers::new(3), ChaCha8Rng::seed_from_u64(1));
    let mut ledger = load_file(&create_file(ROW_COUNT), &workers).unwrap();
    let (mut tree, mut undos) = (StateTree::new(ledger.get_accounts()), Vec::new());
    let mut states =
        VecDeque::from([(ledger.get_accounts().to_vec(), build_expected_tree(&ledger))]);
    let mut sequences = (1..).step_by(2);
    for payment_count in [1, 0, 5_000, 3, 40, 5_000, 0, 700, 2, 9] {
        for _ in 0..payment_count {
            let [payer, payee] =
                [(); 2].map(|()| format!("a{}", generator.random_range(0..ROW_COUNT)));
            let operation = Operation::Pay {
                payee: parse_account(&payee),
                currency: parse_currency("EUR"),
                amount: 1,
            };
            execute_body(
                &mut ledger,
                &create_body(&payer, sequences.next().unwrap(), operation),
                1,
            );
        }
        for sequence in sequences.by_ref().take(generator.random_range(0..6)) {
            let (account, key) = (
                parse_account(&format!("b{sequence}")),
                derive_public_key("b"),
            );
            let body = create_body(
                "member-0",
                sequence,
                Operation::OpenAccount {
                    account,
                    currency: parse_currency("EUR"),
                    key,
                },
            );
            assert_eq!(
                execute_body(&mut ledger, &body, 1).outcome,
                Outcome::Settled
            );
        }

        let (accounts, expected_tree) = &states[0];
        let account_count = accounts.len() as u32;
        let all_indexes = Vec::from_iter(0..account_count);
        let retained = ledger.iter_retained_accounts(&all_indexes, None);
        assert!(Vec::from_iter(retained.map(|account| account.into_owned())) == *accounts);
        assert_eq!(tree.find_earlier_path(account_count, &undos), None);
        for index in (0..account_count).rev().step_by(37) {
            assert_eq!(
                ledger.copy_retained_account(index),
                accounts[index as usize]
            );
            assert_eq!(
                tree.find_earlier_path(index, &undos),
                Some(expected_tree.get_path(index as usize))
            );
        }

        let indexes = ledger.end_checkpoint();
        let mut update = tree.compute_update(&ledger.copy_accounts(&indexes), &workers);
        tree.swap_nodes(&mut update);
        undos.push(update);
        states.push_back((ledger.get_accounts().to_vec(), build_expected_tree(&ledger)));
        assert_eq!(tree.get_root(), states[states.len() - 1].1.get_root());
        while undos.len() > generator.random_range(1..5) {
            drop((
                ledger.release_checkpoint(),
                undos.remove(0),
                states.pop_front(),
            ));
        }
    }
    assert!(states[0].0.len() > 16_384);
}

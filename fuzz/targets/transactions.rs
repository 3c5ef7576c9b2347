//! Client requests and the transactions in them, executed as if their signatures were valid.
#![no_main]

use std::{collections::HashSet, sync::LazyLock};

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use prost::Message;
use vatrena_client::proto::{GetAccountRequest, GetSettlementRequest, SubmitRequest};
use vatrena_fuzz::{NETWORK, join_parts, split_parts, write_seeds};
use vatrena_ledger::{Ledger, StateTree, UsedIds};
use vatrena_types::{
    AccountId, Operation, Transaction,
    testing::{derive_key, get_euro, parse_account},
};

static LEDGER: LazyLock<Ledger> =
    LazyLock::new(|| Ledger::create_genesis(&NETWORK.genesis, None).unwrap());

fn list_seeds() -> Vec<Vec<u8>> {
    let currency = get_euro();
    let open_account = |name: &str, sequence| {
        let (account, key) = (parse_account(name), derive_key(name).get_public_key());
        let operation = Operation::OpenAccount {
            account,
            currency,
            key,
        };
        NETWORK.sign_operation("member-0", sequence, operation)
    };
    let (account, amount) = (parse_account("alice"), 1_000);
    let transactions = [
        open_account("alice", 1),
        open_account("bob", 2),
        NETWORK.sign_operation("issuer-eur", 1, Operation::Issue { account, amount }),
        NETWORK.sign_payment("alice", 1, "bob", 500),
        NETWORK.sign_payment("bob", 1, "alice", 550),
        NETWORK.sign_operation("issuer-eur", 2, Operation::Redeem { account, amount }),
    ];
    let mut seeds = transactions
        .map(|transaction| transaction.get_bytes().to_vec())
        .to_vec();
    seeds.push(join_parts(seeds.clone()));
    seeds
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    _ = SubmitRequest::decode(input);
    _ = GetAccountRequest::decode(input).map(|request| request.name.parse::<AccountId>());
    _ = GetSettlementRequest::decode(input).map(|request| request.parse_claim());

    let mut ledger = LEDGER.clone();
    let (mut consumed, mut used_ids) = (HashSet::new(), UsedIds::default());
    for part in split_parts(input) {
        let Ok(transaction) = Transaction::decode(Bytes::copy_from_slice(part)) else { continue };
        if ledger.execute_transaction(&transaction, 1, &mut used_ids).outcome.consumes_sequence() {
            assert!(transaction.get_claims().all(|claim| consumed.insert(claim)));
        }
        ledger.check_conservation().unwrap();
    }
    _ = StateTree::new(ledger.get_accounts());
});

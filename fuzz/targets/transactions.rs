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
    AccountId, Directory, MemberProfile, Operation, PaymentDetails, Transaction, Uetr, decode,
    encode,
    testing::{derive_key, get_euro, parse_account, sign_legacy_payment},
};

/// A ledger before the activation of transaction version 6, and one after it.
static LEDGERS: LazyLock<[Ledger; 2]> = LazyLock::new(|| {
    [NETWORK.genesis.version, vatrena_types::GENESIS_VERSION].map(|version| {
        let mut genesis = NETWORK.genesis.clone();
        genesis.version = version;
        Ledger::create_genesis(&genesis, None).unwrap()
    })
});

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
    let details = PaymentDetails {
        uetr: Some(Uetr([7; 16])),
        reference: "TX-1".parse().ok(),
        creditor_agent: "BANKAAAA123".parse().ok(),
        attributes: vec![("Nb".to_owned(), "17".to_owned())],
        ..PaymentDetails::default()
    };
    let members = vec![MemberProfile {
        routing_ids: vec!["BANKAAAA".parse().unwrap()],
        account_prefixes: vec!["DE??1".parse().unwrap()],
        max_accounts: 2,
        ..MemberProfile::new(parse_account("member-0"))
    }];
    let directory = encode(&Directory { members });
    let approve_directory = |member| {
        let body = *NETWORK
            .sign_operation(member, 9, Operation::ApproveDirectory)
            .get_body();
        Transaction::sign_body(body, &directory, &derive_key(member)).unwrap()
    };
    let payment = NETWORK.sign_detailed_payment("alice", "bob", 50, &details);
    let (body, key) = (*payment.get_body(), derive_key("alice"));
    let resending = PaymentDetails {
        instruction_id: "8a562c67ca1648bab07465581be6f011".parse().ok(),
        business_date: Some(vatrena_types::Day(1)),
        ..details.clone()
    };
    let transactions = [
        approve_directory("member-0"),
        approve_directory("member-1"),
        approve_directory("member-2"),
        NETWORK.sign_operation("member-1", 1, Operation::RevokeCredential { serial: 1 }),
        open_account("alice", 1),
        open_account("bob", 2),
        NETWORK.sign_operation("issuer-eur", 1, Operation::Issue { account, amount }),
        NETWORK.sign_payment("alice", 1, "bob", 500),
        payment.clone(),
        payment.sign_cancellation(9, [1; 16], &key).unwrap(),
        sign_legacy_payment(body, &details, &[], &key),
        Transaction::sign_with_skipped_sequences(body, None, 3, [1; 16], &[], &key).unwrap(),
        NETWORK.sign_detailed_payment("alice", "bob", 50, &resending),
        NETWORK.sign_detailed_payment("bob", "alice", 5, &details),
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

    for ledger in &*LEDGERS {
        execute_transactions(ledger.clone(), input);
    }
});

fn execute_transactions(mut ledger: Ledger, input: &[u8]) {
    let (mut consumed, mut used_ids) = (HashSet::new(), UsedIds::default());
    for part in split_parts(input) {
        let Ok(transaction) = Transaction::decode(Bytes::copy_from_slice(part)) else {
            continue;
        };
        _ = transaction.get_details();
        let outcome = ledger
            .execute_transaction(&transaction, 1, &mut used_ids)
            .outcome;
        if outcome.consumes_sequence() {
            let is_repetition = transaction
                .get_claims()
                .any(|claim| consumed.contains(&claim));
            assert_eq!(outcome.is_duplicate(), is_repetition);
            consumed.extend(transaction.get_claims());
        }
        ledger.check_conservation().unwrap();
    }
    let restored = Ledger::from_accounts(decode(&encode(ledger.get_accounts())).unwrap()).unwrap();
    assert_eq!(restored.get_directory(), ledger.get_directory());
    assert_eq!(
        StateTree::new(restored.get_accounts()),
        StateTree::new(ledger.get_accounts())
    );
}

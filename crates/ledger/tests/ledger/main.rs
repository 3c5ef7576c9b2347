//! Tests of the ledger through its public interface.

mod accounts_file;
mod changes;
mod clearing;
mod directory;
mod large_states;
mod payment_ids;
mod properties;
mod rules;
mod second_key;
mod versions;

use std::sync::LazyLock;

use vatrena_ledger::accounts_file::{AccountRow, AccountsWriter};
use vatrena_ledger::{AccountState, Execution, Ledger, UsedIds};
use vatrena_types::testing::TestNetwork;
use vatrena_types::testing::{derive_key, parse_account};
use vatrena_types::{
    Currency, CurrencyCode, Digest, Genesis, MemberProfile, Operation, PublicKey, SecretKey,
    Transaction, TransactionBody,
};

/// (name, member, currency, balance, credit limit) of the opening accounts.
const CUSTOMERS: [(&str, &str, &str, u64, u64); 4] = [
    ("alice", "member-0", "EUR", 100, 0),
    ("bob", "member-1", "EUR", 50, 30),
    ("carol", "member-0", "EUR", 0, 0),
    ("dave", "member-1", "JPY", 70, 0),
];

fn parse_currency(code: &str) -> CurrencyCode {
    code.parse().unwrap()
}

/// The ledger verifies no signature, so any 32 bytes serve as the key of a customer.
fn derive_public_key(name: &str) -> PublicKey {
    PublicKey(Digest::hash_parts(&[name.as_bytes()]).0)
}

/// Two members, and the currencies EUR and JPY.
fn create_genesis() -> Genesis {
    let mut genesis = TestNetwork::new(2).genesis;
    genesis.version = vatrena_types::GENESIS_VERSION;
    let (issuer, issuer_key) = (
        parse_account("issuer-jpy"),
        derive_key("issuer-jpy").get_public_key(),
    );
    genesis.currencies.push(Currency {
        code: parse_currency("JPY"),
        decimals: 0,
        issuer,
        issuer_key,
    });
    for currency in &mut genesis.currencies {
        currency.issuer_key = derive_public_key(currency.issuer.as_str());
    }
    for validator in &mut genesis.validators {
        validator.admin_key = derive_public_key(validator.name.as_str());
    }
    genesis.members = vec![
        create_profile("member-0", &["BANKAAAA"], &[]),
        create_profile(
            "member-1",
            &["BANKBBBB", "021000021", "02100002"],
            &["DE??37040044"],
        ),
    ];
    genesis
}

fn create_profile(name: &str, routing_ids: &[&str], account_prefixes: &[&str]) -> MemberProfile {
    MemberProfile {
        routing_ids: routing_ids.iter().map(|id| id.parse().unwrap()).collect(),
        account_prefixes: account_prefixes
            .iter()
            .map(|prefix| prefix.parse().unwrap())
            .collect(),
        ..MemberProfile::new(parse_account(name))
    }
}

fn create_ledger() -> Ledger {
    let (mut genesis, mut writer) = (create_genesis(), AccountsWriter::default());
    for (name, member, currency, balance, credit_limit) in CUSTOMERS {
        let (account, member, currency) = (
            parse_account(name),
            parse_account(member),
            parse_currency(currency),
        );
        let row = AccountRow {
            account,
            member,
            currency,
            key: derive_public_key(name),
            balance,
            credit_limit,
        };
        writer.write_row(&row, genesis.find_currency(currency).unwrap().decimals);
    }
    let (contents, digest) = writer.finish_file();
    genesis.accounts_sha256 = Some(digest);
    Ledger::create_genesis(&genesis, Some(&contents)).unwrap()
}

fn create_body(payer: &str, sequence: u64, operation: Operation) -> TransactionBody {
    TransactionBody {
        chain_id: Digest::ZERO,
        key: derive_public_key(payer),
        payer: parse_account(payer),
        sequence,
        expires_at_ms: u64::MAX,
        operation,
    }
}

fn get_account<'a>(ledger: &'a Ledger, name: &str) -> &'a AccountState {
    ledger.find_account(&parse_account(name)).unwrap().1
}

/// The ledger verifies no signature, so one key signs for every account.
static SIGNING_KEY: LazyLock<SecretKey> = LazyLock::new(|| derive_key("any"));

fn execute_body(ledger: &mut Ledger, body: &TransactionBody, timestamp_ms: u64) -> Execution {
    let transaction = Transaction::sign_body(*body, &[], &SIGNING_KEY).unwrap();
    ledger.execute_transaction(&transaction, timestamp_ms, &mut UsedIds::default())
}

//! The genesis file, the opening accounts, the node's configuration and amounts.
#![no_main]

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::{NETWORK, write_seeds};
use vatrena_ledger::{Ledger, accounts_file::compute_sha256};
use vatrena_node::config::NodeConfig;
use vatrena_types::{Genesis, format_amount, parse_amount, testing::derive_key};

fn list_seeds() -> [Vec<u8>; 4] {
    let key = derive_key("alice").get_public_key();
    [
        NETWORK.genesis.format_toml() + "[[member]]\nname = \"member-0\"\nrouting_ids = [\"BANKAAAAXXX\"]\naccount_prefixes = [\"DE??1\"]\n",
        format!(
            "account,member,currency,key,balance,credit_limit\nalice,member-0,EUR,{key},10.00,0\n"
        ),
        "bulk_listen = \"127.0.0.1:1\"\napi_listen = \"127.0.0.1:2\"\n".to_owned(),
        "1234.56".to_owned(),
    ]
    .map(String::into_bytes)
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    let genesis = Genesis { accounts_sha256: Some(compute_sha256(input)), ..NETWORK.genesis.clone() };
    if let Ok(ledger) = Ledger::create_genesis(&genesis, Some(input)) {
        ledger.check_conservation().unwrap();
    }
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(genesis) = Genesis::parse_toml(text) {
        assert_eq!(Genesis::parse_toml(&genesis.format_toml()).unwrap(), genesis);
        _ = (genesis.build_committee(), genesis.check_addresses(), Ledger::create_genesis(&genesis, None));
    }
    _ = toml::from_str::<NodeConfig>(text);
    if let Ok(amount) = parse_amount(text, 2) {
        assert_eq!(parse_amount(&format_amount(amount, 2), 2), Ok(amount));
    }
});

//! Names and keys, derived from the workload's seed. Anyone who knows the seed knows every key.

use rand::RngExt;
use vatrena_types::{AccountId, CurrencyCode, SecretKey};

use crate::random::{Stream, create_generator};

const ACCOUNT_PREFIX: &str = "a";

pub fn get_currency() -> CurrencyCode {
    CurrencyCode::from_bytes(b"EUR").expect("a valid currency code")
}

pub fn derive_key(seed: u64, stream: Stream, index: usize) -> SecretKey {
    SecretKey::from_seed(create_generator(seed, stream, index as u64).random())
}

pub fn format_account_id(index: u32) -> AccountId {
    let name = format!("{ACCOUNT_PREFIX}{index}");
    name.parse().expect("a valid account name")
}

pub fn parse_account_index(id: &AccountId) -> Option<u32> {
    id.as_str().strip_prefix(ACCOUNT_PREFIX)?.parse().ok()
}

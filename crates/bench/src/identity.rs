//! Names and keys, derived from the workload's seed. Anyone who knows the seed knows every key.

use rand::RngExt;
use vatrena_client::{ClientGroup, Credential, Grant};
use vatrena_types::{AccountId, CurrencyCode, Genesis, MAX_VALIDATORS, SecretKey};

use crate::random::{Stream, create_generator};

const ACCOUNT_PREFIX: &str = "a";

pub fn get_currency() -> CurrencyCode {
    CurrencyCode::from_bytes(b"EUR").expect("a valid currency code")
}

pub fn derive_key(seed: u64, stream: Stream, index: usize) -> SecretKey {
    SecretKey::from_seed(create_generator(seed, stream, index as u64).random())
}

/// Returns the key that the change of `epoch` gives to `validator`. In epoch 0, it is that of [`derive_key`].
pub fn derive_epoch_key(seed: u64, stream: Stream, validator: usize, epoch: u64) -> SecretKey {
    derive_key(seed, stream, epoch as usize * MAX_VALIDATORS + validator)
}

/// Adds the keys of the member at `index` to `keyring`, and returns its encryption key.
pub fn add_member_keys(
    keyring: &mut vatrena_payload::Keyring,
    seed: u64,
    index: usize,
    member: AccountId,
) -> vatrena_types::EncryptionKey {
    let mut generator = create_generator(seed, Stream::Keyring, index as u64);
    keyring.add_key(member, generator.random(), generator.random())
}

/// Creates a client group with a new credential, of every scope, from the member at `index` modulo
/// the number of members.
pub fn create_client_group(genesis: &Genesis, seed: u64, index: usize) -> ClientGroup {
    let member_index = index % genesis.validators.len();
    let member = genesis.validators[member_index].name;
    let grant = Grant::create_unrestricted(genesis.compute_chain_id(), member);
    let admin_key = derive_key(seed, Stream::AdminKey, member_index);
    ClientGroup::new(genesis).with_credential(Credential::issue_in_memory(grant, &[admin_key]))
}

pub fn format_account_id(index: u32) -> AccountId {
    let name = format!("{ACCOUNT_PREFIX}{index}");
    name.parse().expect("a valid account name")
}

pub fn parse_account_index(id: &AccountId) -> Option<u32> {
    id.as_str().strip_prefix(ACCOUNT_PREFIX)?.parse().ok()
}

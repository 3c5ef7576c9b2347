//! The salts of customers' leaves.
//!
//! A proof contains the hashes of other members' accounts. Every node must compute the same salts, so
//! they derive from data that only a reader of the whole log, or the account's own member, can know.

use std::ops::Range;

use sha2::{Digest as _, Sha256};
use vatrena_types::{Digest, Transaction};

use crate::{AccountIndex, AccountState, Ledger, Workers};

const SEED_DOMAIN: &str = "vatrena/2/salt-seed";
const SALT_DOMAIN: &str = "vatrena/2/salt";
/// Bounds the memory of hashing many accounts.
const GROUP_ACCOUNT_COUNT: usize = 4_096;
const PART_ACCOUNT_COUNT: usize = 65_536;

/// Returns a hasher that computes [`Digest::hash_bytes`] under the seed's domain, for a stream.
pub(crate) fn create_seed_hasher() -> Sha256 {
    Sha256::new_with_prefix([SEED_DOMAIN.len() as u8]).chain_update(SEED_DOMAIN)
}

/// Salts the customers at height 0. `seed_hasher` has read the accounts file, of which the genesis file
/// has only the plain SHA-256.
pub(crate) fn salt_opening_accounts(
    accounts: &mut [AccountState],
    seed_hasher: Sha256,
    workers: &Workers,
) {
    let seed = Digest(seed_hasher.finalize().into());
    let parts = accounts
        .chunks_mut(PART_ACCOUNT_COUNT)
        .zip((0..).step_by(PART_ACCOUNT_COUNT));
    workers.map_parts(parts, |(part, first_index): (_, AccountIndex)| {
        for (account, index) in part.iter_mut().zip(first_index..) {
            if account.get_member().is_some() {
                account.status.set_salt(derive_salt(seed, index));
            }
        }
    });
}

fn derive_salt(seed: Digest, index: AccountIndex) -> [u8; 16] {
    let Digest(digest) = Digest::hash_value(SALT_DOMAIN, &(seed, index));
    std::array::from_fn(|index| digest[index])
}

/// Salts the account at `index` with the signature of `opening`, which only its member may read.
pub(crate) fn salt_new_account(ledger: &mut Ledger, index: AccountIndex, opening: &Transaction) {
    let seed = Digest::hash_bytes(SEED_DOMAIN, opening.get_bytes());
    salt_accounts(ledger, index as usize..index as usize + 1, seed);
}

/// Salts all customers when `approval` adopts the first directory. Its member may read `approval`, so
/// the seed also covers every member's accounts.
pub(crate) fn salt_existing_accounts(ledger: &mut Ledger, approval: &Transaction) {
    let groups = ledger.get_accounts().chunks(GROUP_ACCOUNT_COUNT);
    let seed = groups.fold(
        Digest::hash_bytes(SEED_DOMAIN, approval.get_bytes()),
        |seed, accounts| Digest::hash_value(SEED_DOMAIN, &(seed, accounts)),
    );
    salt_accounts(ledger, 0..ledger.get_accounts().len(), seed);
}

fn salt_accounts(ledger: &mut Ledger, indexes: Range<usize>, seed: Digest) {
    for index in indexes.map(|index| index as AccountIndex) {
        if ledger.get_account(index).get_member().is_some() {
            ledger
                .edit_account(index)
                .status
                .set_salt(derive_salt(seed, index));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streamed_seed_equals_the_digest_of_the_bytes() {
        let seed = Digest(create_seed_hasher().chain_update(b"rows").finalize().into());
        assert_eq!(seed, Digest::hash_bytes(SEED_DOMAIN, b"rows"));
    }
}

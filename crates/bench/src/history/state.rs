//! The balances in a validator's snapshot, which after a lost disk descend from a state transfer.

use anyhow::Result;
use borsh::BorshDeserialize;
use vatrena_ledger::AccountState;
use vatrena_types::StateCertificate;

use crate::identity::parse_account_index;

pub struct StoredState {
    pub validator: usize,
    pub height: u64,
    /// The index and the balance of each generated account, in the order of the snapshot.
    pub balances: Vec<(u32, i64)>,
}

impl StoredState {
    /// Parses the `contents` of a snapshot file. It verifies nothing, so that the comparison with the
    /// replay does not rest on the product's verification.
    pub fn parse_snapshot(validator: usize, mut contents: &[u8]) -> Result<Self> {
        let (_, certificate, accounts) =
            <(u8, StateCertificate, Vec<AccountState>)>::deserialize(&mut contents)?;
        let balances = (accounts.iter())
            .filter_map(|account| Some((parse_account_index(&account.id)?, account.balance)));
        Ok(Self {
            validator,
            height: certificate.statement.height.0,
            balances: balances.collect(),
        })
    }
}

//! Accounts and deterministic execution. This crate performs no IO and reads no clock.
//!
//! - [`Ledger`] applies transactions in log order; `docs/ledger.md` states the rules.
//! - [`CheckpointSchedule`] selects the blocks after which the state is hashed and signed.
//! - [`StateTree`] updates the Merkle root from the accounts that changed since the last checkpoint.
//! - [`accounts_file`] reads and writes the opening accounts.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod account_state;
pub mod accounts_file;
mod block_results;
mod changes;
mod checkpoint;
mod extents;
mod follow_ups;
mod index_table;
mod indexed_map;
mod ledger;
mod lookahead;
mod members;
mod name_index;
mod operations;
mod readiness;
mod reservation_table;
mod reservations;
mod results;
mod salts;
mod second_key;
mod settlement_accounts;
mod state_chunk;
mod state_tree;
mod transfers;
mod used_ids;
mod versions;
mod workers;

pub use account_state::{AccountIndex, AccountState};
pub use block_results::{
    BatchProver, BatchResults, BlockResults, Certificates, RecordPart, ResultRecord, SettledBlock,
};
pub use checkpoint::{CheckpointSchedule, is_checkpoint};
pub use extents::{ChangedExtents, Extent};
pub use indexed_map::IndexedMap;
pub use ledger::{Execution, Ledger, LedgerError};
pub use lookahead::Lookahead;
pub use members::{MAX_REVOKED_CREDENTIALS, RANGES_PER_ACCOUNT};
pub use reservations::MAX_MEMBER_RESERVATIONS;
pub use results::{
    build_batch_result_tree, build_block_result_tree, create_result_header, create_state_header,
};
pub use second_key::MAX_APPROVALS_PER_BLOCK;
pub use state_chunk::{MAX_CHUNK_ACCOUNTS, StateChunk};
pub use state_tree::{StateTree, TreeUpdate};
pub use used_ids::{IdClaim, UsedIds};
pub use versions::AccountVersions;
pub use workers::Workers;

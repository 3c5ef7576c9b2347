//! The decisions of a recovery, without IO. `docs/recovery.md` has the procedure.
//!
//! Each stopped node is summarized in a [`Report`]. [`decide_recovery`] derives one [`Decision`] from all
//! reports, and [`Decision::plan_node`] says what a node keeps under it.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod availability;
mod block_graph;
mod decide;
mod decision;
mod records;
mod report;

pub use decide::{ChainSummary, DecisionError, decide_recovery, decide_without_unverified};
pub use decision::{Decision, NodePlan};
pub use records::MAX_KEPT_BLOCKS;
pub use report::{
    AbsentStores, BlockCertificate, ChainHashes, MemberDirectory, MemberKeys, Omission, Report,
    iter_sample_heights, list_batches,
};

//! Certification of execution results.
//!
//! A block is *executed*, then *certified* when its results have q signatures, then *complete* when
//! its state, if it is a checkpoint, has q signatures too and its record is in the result store.
//! [`Certifier`] signs and collects; [`ResultServer`] answers peers.

mod certified_height;
mod certifier;
mod fetcher;
pub mod messages;
mod rounds;
mod server;
mod subscription;
#[cfg(test)]
mod tests;
pub mod validity;

use std::{sync::Arc, time::Duration};

use vatrena_ledger::{BatchResults, BlockResults, Certificates, ResultRecord, SettledBlock};
use vatrena_types::{
    Batch, BlockHeader, Committee, Height, Parameters, PeerIndex, StateCertificate, StateHeader,
    ValidatorIndex,
};

pub use self::{
    certifier::Certifier,
    rounds::Divergence,
    server::{Request, ResultServer},
};
use crate::{
    Membership, Peer, Role,
    routing::{BulkInput, ControlInput, ExecutionInput},
};

/// Executed blocks that may wait for their certificates. The executor pauses at this count.
pub const MAX_BACKLOG_BLOCKS: usize = 1024;

#[derive(Debug, Clone)]
pub struct Config {
    pub committee: Arc<Committee>,
    pub parameters: Parameters,
    pub role: Role,
    pub peers: Arc<[Peer]>,
}

impl From<&Membership> for Config {
    fn from(membership: &Membership) -> Self {
        Self {
            committee: membership.committee.clone(),
            parameters: membership.timing,
            role: membership.role.clone(),
            peers: membership.peers.clone(),
        }
    }
}

impl Config {
    fn get_delta(&self) -> Duration {
        Duration::from_millis(self.parameters.delta_ms)
    }
}

/// The records of the complete blocks.
pub trait RecordStore {
    type Error;

    /// Returns `None` if the record is missing or corrupt.
    fn read_record(&self, height: Height) -> Result<Option<ResultRecord>, Self::Error>;

    /// The record is readable at once. The driver syncs it before it takes a snapshot above it.
    fn write_record(
        &mut self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<(), Self::Error>;

    /// Returns the height up to which every record was stored.
    fn get_stored_height(&self) -> Height;
}

/// The assembled blocks, against which a record from a peer is checked. `None` means unreadable.
pub trait OrderedLog {
    fn get_header(&self, height: Height) -> Option<BlockHeader>;
    fn read_batch(&self, lane: ValidatorIndex, lane_height: u64) -> Option<Arc<Batch>>;
}

/// The inputs other than `Peer` must not be lost, and each kind arrives in order of height.
#[derive(Debug)]
pub enum Input {
    Executed {
        block: BlockHeader,
        results: BlockResults,
        is_checkpoint: bool,
    },
    StateHashed(StateHeader),
    Peer(ExecutionInput),
}

/// How far the node's log has advanced.
#[derive(Debug, Clone, Copy)]
pub struct LogProgress {
    pub assembled_height: Height,
    pub finalized_height: Height,
}

#[derive(Debug)]
pub enum Action {
    Control(ControlInput),
    Bulk(BulkInput),
    /// For [`ResultServer::handle_request`].
    Serve(PeerIndex, Request),
    /// The next block is certified. Those up to `complete_height` are in the store.
    Certified {
        block: Arc<SettledBlock>,
        complete_height: Height,
    },
    /// The next block is complete. A checkpoint has the certificate of its state.
    Complete(Option<Arc<StateCertificate>>),
}

/// Either failure must stop the node.
#[derive(Debug, thiserror::Error)]
pub enum CertifierError<E> {
    #[error(transparent)]
    Divergence(#[from] Divergence),
    #[error(transparent)]
    Store(E),
}

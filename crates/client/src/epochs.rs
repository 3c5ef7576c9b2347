//! The epochs that a group has verified, and how it learns later ones from a node.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tonic::metadata::MetadataMap;
use vatrena_types::{CertifiedChange, ChangeError, Committee, Genesis, decode};

use crate::{
    NodeError,
    context::GroupContext,
    proto::{EPOCH_KEY, GetChangesRequest},
    transport::RpcClient,
};

/// A list that only grows, so that a reference to an epoch lives as long as the group.
pub(crate) struct KnownEpoch {
    pub genesis: Genesis,
    pub committee: Arc<Committee>,
    next: OnceLock<Box<Self>>,
    /// That of the first epoch is held while changes are applied. It precedes every other lock.
    pub update_lock: Mutex<()>,
}

impl KnownEpoch {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            committee: Arc::new(genesis.build_committee()),
            genesis,
            next: OnceLock::new(),
            update_lock: Mutex::new(()),
        }
    }

    #[inline]
    pub fn get_latest(&self) -> &Self {
        let mut epoch = self;
        while let Some(next) = epoch.next.get() {
            epoch = next;
        }
        epoch
    }

    /// Verifies `changes`, and returns whether they lead to a later epoch. The caller holds `update_lock`.
    pub fn apply_changes(&self, changes: &[Arc<CertifiedChange>]) -> Result<bool, ChangeError> {
        let latest = self.get_latest();
        let mut genesis = latest.genesis.clone();
        genesis.apply_changes(changes)?;
        genesis.check_protocol()?;
        Ok(genesis.get_epoch() > latest.genesis.get_epoch()
            && latest.next.set(Box::new(Self::new(genesis))).is_ok())
    }
}

/// Follows the changes up to the epoch that a node states in `metadata`. A node closes its connections
/// when it enters an epoch, so no later answer on this one needs a later committee.
pub(crate) async fn follow_changes(
    context: &GroupContext,
    rpc_client: &mut RpcClient,
    metadata: &MetadataMap,
) -> Result<(), NodeError> {
    let stated_epoch = (metadata.get(EPOCH_KEY)).and_then(|text| text.to_str().ok()?.parse().ok());
    while let after_epoch = context.get_genesis().get_epoch()
        && Some(after_epoch) < stated_epoch
    {
        let response = rpc_client
            .get_changes(GetChangesRequest { after_epoch })
            .await?;
        let changes = response.get_ref().changes.iter().map(|bytes| decode(bytes));
        (context.apply_changes(&changes.collect::<Result<Vec<_>, _>>()?)).map_err(|error| {
            match error {
                ChangeError::UnsupportedProtocol { .. } => {
                    NodeError::UnsupportedProtocol(error.to_string())
                }
                error => NodeError::create_invalid_answer(error),
            }
        })?;
        if context.get_genesis().get_epoch() == after_epoch {
            let reason =
                format!("no change after epoch {after_epoch}, although it states a later one");
            return Err(NodeError::create_invalid_answer(reason));
        }
    }
    Ok(())
}

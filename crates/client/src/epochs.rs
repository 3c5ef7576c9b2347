//! The epochs that a group has verified, and how it learns later ones from a node.

use std::{
    cmp::Ordering,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::codegen::http::HeaderMap;
use vatrena_types::{CertifiedChange, ChangeError, Committee, Genesis, decode};

use crate::{
    NodeError,
    context::GroupContext,
    proto::{GetChangesRequest, NewEpoch, RECOVERY_KEY, parse_stated_number},
    transport::RpcClient,
};

/// How long a change may take to arrive on another connection before it is fetched.
const CHANGE_FETCH_DELAY: Duration = Duration::from_millis(30);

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

/// Fails if the `headers` of a response state another last recovery than the group knows. The node is then on
/// another chain. This only explains the failure: the signatures keep the chains apart.
pub(crate) fn check_recovery(context: &GroupContext, headers: &HeaderMap) -> Result<(), NodeError> {
    let stated = parse_stated_number(headers, RECOVERY_KEY);
    let known = context.get_genesis().get_recovery_number().into();
    match stated.cmp(&known) {
        Ordering::Equal => Ok(()),
        Ordering::Less => Err(NodeError::Connection(format!(
            "the node has not applied recovery {known}"
        ))),
        Ordering::Greater => Err(NodeError::Connection(format!(
            "the node states that the network has made recovery {stated}, which the genesis file lacks; get the \
             decision from your member, and run `vatrena recovery apply --genesis FILE DECISION`"
        ))),
    }
}

fn apply_encoded_changes(context: &GroupContext, changes: &[Bytes]) -> Result<(), NodeError> {
    let changes = changes.iter().map(|bytes| decode(bytes));
    context
        .apply_changes(&changes.collect::<Result<Vec<_>, _>>()?)
        .map_err(|error| match error {
            ChangeError::UnsupportedProtocol { .. } => {
                NodeError::UnsupportedProtocol(error.to_string())
            }
            error => NodeError::create_invalid_answer(error),
        })
}

/// Takes the change from `announcement`, from another connection, or from a fetch.
pub(crate) async fn follow_announcement(
    context: &GroupContext,
    rpc_client: &mut RpcClient,
    NewEpoch { epoch, change }: NewEpoch,
) -> Result<(), NodeError> {
    if change.is_empty() {
        let mut known_epoch = context.epoch_number.subscribe();
        _ = timeout(
            CHANGE_FETCH_DELAY,
            known_epoch.wait_for(|&known| known >= epoch),
        )
        .await;
    } else if epoch == context.get_genesis().get_epoch() + 1 {
        apply_encoded_changes(context, &[change])?;
    }
    follow_changes(context, rpc_client, epoch).await
}

/// Fetches and verifies the changes up to `stated_epoch`.
pub(crate) async fn follow_changes(
    context: &GroupContext,
    rpc_client: &mut RpcClient,
    stated_epoch: u64,
) -> Result<(), NodeError> {
    while let after_epoch = context.get_genesis().get_epoch()
        && after_epoch < stated_epoch
    {
        let response = rpc_client
            .get_changes(GetChangesRequest { after_epoch })
            .await?;
        apply_encoded_changes(context, &response.get_ref().changes)?;
        if context.get_genesis().get_epoch() == after_epoch {
            let reason =
                format!("no change after epoch {after_epoch}, although it states a later one");
            return Err(NodeError::create_invalid_answer(reason));
        }
    }
    Ok(())
}

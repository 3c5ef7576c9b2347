//! The thread by which a follower learns of a change that has replaced the transport keys of its upstreams.
//!
//! It cannot connect to their bulk ports, so while it gets no block it asks their client API.

use anyhow::Result;
use vatrena_runtime::{Supervisor, WatchReader, watch::FinalizedHeight};

use crate::{
    change_poller::{REQUEST_TIMEOUT, STALL_TIMEOUT, fetch_changes, spawn_poller},
    epochs::Restart,
    identity::Identity,
};

pub(crate) fn start_thread(
    supervisor: &Supervisor,
    identity: &Identity,
    finalized_height: WatchReader<FinalizedHeight>,
    restart: Restart,
) -> Result<()> {
    let (genesis, transport_key) = (identity.genesis.clone(), identity.transport_key.clone());
    let upstreams = identity.config.upstreams.iter();
    let members = Vec::from_iter(upstreams.filter_map(|entry| genesis.find_key_owner(&entry.key)));
    if members.is_empty() {
        return Ok(());
    }
    spawn_poller(supervisor, async move {
        for &member in members.iter().cycle() {
            let height = finalized_height.get_value();
            tokio::time::sleep(STALL_TIMEOUT).await;
            let request = fetch_changes(&genesis, &genesis.validators[member], &transport_key);
            if finalized_height.get_value() == height
                && let Ok(Ok(next)) = tokio::time::timeout(REQUEST_TIMEOUT, request).await
                && next.get_epoch() > genesis.get_epoch()
            {
                return restart.request_restart(next);
            }
        }
    })
}

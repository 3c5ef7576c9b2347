//! The thread by which a follower learns of a change that has replaced the transport keys of its upstreams.
//!
//! It cannot connect to their bulk ports, so while it gets no block it asks their client API.
//! A follower that cannot start without a change asks their bulk ports, since it knows no API of a follower.

use std::time::Instant;

use anyhow::Result;
use vatrena_network::{Event, Frame, Mesh, MeshConfig, MeshHooks, PeerConfig, Priority};
use vatrena_replica::{
    Membership,
    change_sync::{Action, ChangeSync},
};
use vatrena_runtime::{WatchReader, watch::FinalizedHeight};
use vatrena_types::{Genesis, PeerIndex};

use crate::{
    change_poller::{REQUEST_TIMEOUT, STALL_TIMEOUT, fetch_changes},
    config::NodeConfig,
};

pub(crate) async fn poll_upstreams(
    config: &NodeConfig,
    membership: &Membership,
    finalized_height: &WatchReader<FinalizedHeight>,
) -> Option<Genesis> {
    let Membership {
        genesis,
        transport_key,
        ..
    } = membership;
    let members = Vec::from_iter(
        config
            .upstreams
            .iter()
            .filter_map(|entry| genesis.find_key_owner(&entry.key)),
    );
    for &member in members.iter().cycle() {
        let height = finalized_height.get_value();
        tokio::time::sleep(STALL_TIMEOUT).await;
        let request = fetch_changes(genesis, &genesis.validators[member], transport_key);
        if finalized_height.get_value() == height
            && let Ok(Ok(next)) = tokio::time::timeout(REQUEST_TIMEOUT, request).await
            && next.get_epoch() > genesis.get_epoch()
        {
            return Some(next);
        }
    }
    None
}

/// Connects to the upstreams of a follower whose threads do not run. Returns the first later epoch that one
/// of them proves within [`STALL_TIMEOUT`], which includes a repetition of its announcement.
pub(crate) fn fetch_upstream_epoch(membership: &Membership) -> Result<Option<Genesis>> {
    let upstreams = membership.peers.iter().filter(|peer| peer.is_source);
    let peers = upstreams.map(|peer| PeerConfig {
        key: peer.key,
        dial_address: peer.bulk_address.clone(),
    });
    let chain_id = membership
        .committee
        .derive_peer_network_id(membership.committee.get_chain_id());
    let config = MeshConfig::new_bulk(chain_id, &membership.transport_key, None, peers.collect());
    let mut mesh = Mesh::bind(config, MeshHooks::default())?;
    let mut change_sync = ChangeSync::new(membership.genesis.clone(), mesh.get_peer_count());
    let (started_at, mut events) = (Instant::now(), Vec::new());
    while let Some(timeout) = STALL_TIMEOUT.checked_sub(started_at.elapsed()) {
        mesh.poll_events(timeout, &mut events);
        for event in events.drain(..) {
            // An upstream in a later epoch announces it.
            if let Event::Message(peer, frame) = event
                && ChangeSync::owns_frame(&frame)
            {
                change_sync.handle_frame(started_at.elapsed(), PeerIndex(peer), &frame);
            }
        }
        while let Some(action) = change_sync.poll_action() {
            match action {
                Action::Send(peer, body) => {
                    let head = Default::default();
                    _ = mesh.send_frame(peer.into(), Priority::Live, Frame { head, body });
                }
                Action::EnterEpoch(genesis) => return Ok(Some(*genesis)),
                // The running node compares the changes again.
                Action::CheckConflict(_) => {}
            }
        }
    }
    Ok(None)
}

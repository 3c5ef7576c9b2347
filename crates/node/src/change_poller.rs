//! The thread by which a validator learns of a change that it has missed, and that replaces a transport key.
//!
//! The holder of that key cannot connect to a peer of another epoch, so the one that is behind asks the client
//! API of the others, whichever key they have. It does so while finality has stalled with a peer disconnected,
//! and at once if it lacks a quorum of peers and its directory has a key that is not yet in force.
//! A node that fails to start asks in the same way.
//!
//! The one that is behind may know no validator that is up, so the thread also offers the changes to the others.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::task::{JoinHandle, JoinSet};
use vatrena_proto::{
    Credential, GetChangesRequest, Grant, OfferChangeRequest, transport::Endpoint,
};
use vatrena_replica::Membership;
use vatrena_runtime::{
    WatchReader,
    watch::{ConnectedValidatorCount, FinalizedHeight},
};
use vatrena_types::{ChangeError, Genesis, SecretKey, Validator, ValidatorIndex, decode, encode};

use crate::{
    config::NodeDirectory,
    epoch_switch::EpochSwitch,
    identity::{has_unused_key, list_transport_keys},
    upstream_poller::poll_upstreams,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// An offer takes two connections, each of which may wait in a full accept queue.
const OFFER_TIMEOUT: Duration = Duration::from_secs(15);
/// An idle network finalizes a block each second.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// While blocks are finalized without some validator, one peer is called this often.
const OFFER_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) fn start_thread(
    epochs: Arc<EpochSwitch>,
    connected_count: WatchReader<ConnectedValidatorCount>,
    finalized_height: WatchReader<FinalizedHeight>,
) -> Result<()> {
    epochs.supervisor.clone().spawn_async_thread("change-poller", async move {
        let mut updates = epochs.membership.clone();
        loop {
            let membership = updates.take_value();
            tokio::select! {
                Some(next) = poll_validators(&epochs.directory, &membership, &connected_count, &finalized_height) => epochs.enter_epoch(next),
                Some(next) = poll_upstreams(&epochs.config, &membership, &finalized_height) => epochs.enter_epoch(next),
                _ = updates.wait_for_update() => {}
            }
        }
    })
}

async fn poll_validators(
    directory: &NodeDirectory,
    membership: &Membership,
    connected_count: &WatchReader<ConnectedValidatorCount>,
    finalized_height: &WatchReader<FinalizedHeight>,
) -> Option<Genesis> {
    let Membership {
        genesis,
        committee,
        transport_key,
        ..
    } = membership;
    let own_member = membership.member?;
    let peers: Vec<_> = (genesis.iter_active_members())
        .filter(|&(member, _)| member != own_member)
        .collect();
    let (mut height, mut finalized_at) = (finalized_height.get_value(), Instant::now());
    let mut offers = HashMap::new();
    for &(member, validator) in peers.iter().cycle() {
        let offer_at = Instant::now() + OFFER_INTERVAL;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut height, finalized_height.get_value()) != height {
                finalized_at = Instant::now();
            }
            let count = connected_count.get_value().0;
            let is_due = finalized_at.elapsed() >= STALL_TIMEOUT
                || (genesis.get_epoch() > 0 && Instant::now() >= offer_at);
            if (count < committee.get_voter_count() && is_due)
                || (count < committee.get_quorum() && has_unused_key(directory, genesis))
            {
                break;
            }
        }
        // A slow peer must not delay the calls to the others.
        if offers.get(&member).is_none_or(JoinHandle::is_finished) {
            let offer = offer_change(genesis.clone(), member);
            offers.insert(
                member,
                tokio::spawn(tokio::time::timeout(OFFER_TIMEOUT, offer)),
            );
        }
        let request = fetch_changes(genesis, validator, transport_key);
        if let Ok(Ok(next)) = tokio::time::timeout(REQUEST_TIMEOUT, request).await
            && next.get_epoch() > genesis.get_epoch()
        {
            return Some(next);
        }
    }
    None
}

/// Gives the validator of `member` its next change, if it is in an earlier epoch and proves its key of that one.
async fn offer_change(genesis: Arc<Genesis>, member: ValidatorIndex) -> Result<()> {
    if genesis.get_epoch() == 0 {
        return Ok(());
    }
    let validator = &genesis.validators[member];
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    endpoint.unpin_key();
    let mut client = endpoint.connect_handover().await?;
    let response = client.offer_change(OfferChangeRequest::default()).await?;
    let epoch = response.get_ref().epoch;
    if let Some(change) = genesis.list_changes(epoch).first()
        && let validators = &genesis.find_epoch(change.boundary.height).validators
        && let Some(earlier) = validators.get(usize::from(member))
    {
        let endpoint = Endpoint::new(earlier.get_transport_key(), &validator.api_address);
        let change = encode(change).into();
        (endpoint.connect_handover().await?)
            .offer_change(OfferChangeRequest { change })
            .await?;
    }
    Ok(())
}

/// Asks every validator once, with each transport key of `directory`. Returns the first later epoch.
pub(crate) async fn fetch_later_epoch(
    directory: &NodeDirectory,
    genesis: &Genesis,
) -> Option<Genesis> {
    let (genesis, mut requests) = (Arc::new(genesis.clone()), JoinSet::new());
    for key in list_transport_keys(directory, &genesis) {
        for (member, _) in genesis.iter_active_members() {
            let (genesis, key) = (genesis.clone(), key.clone());
            requests.spawn(tokio::time::timeout(REQUEST_TIMEOUT, async move {
                fetch_changes(&genesis, &genesis.validators[member], &key).await
            }));
        }
    }
    while let Some(result) = requests.join_next().await {
        if let Ok(Ok(Ok(next))) = result
            && next.get_epoch() > genesis.get_epoch()
        {
            return Some(next);
        }
    }
    None
}

pub(crate) async fn fetch_changes(
    genesis: &Genesis,
    validator: &Validator,
    transport_key: &SecretKey,
) -> Result<Genesis> {
    // The signing key identifies the caller, which may not know its member.
    let grant = Grant {
        scopes: Vec::new(),
        ..Grant::create_unrestricted(genesis.compute_chain_id(), validator.name)
    };
    let credential = Credential::issue_in_memory(grant, std::slice::from_ref(transport_key));
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    endpoint.unpin_key();
    endpoint.set_credential(credential);
    let after_epoch = genesis.get_epoch();
    let response = (endpoint.connect().await?)
        .get_changes(GetChangesRequest { after_epoch })
        .await?;
    let changes = response.get_ref().changes.iter().map(|bytes| decode(bytes));
    let mut next = genesis.clone();
    match next.apply_changes(&changes.collect::<Result<Vec<_>, _>>()?) {
        // The node stores the changes up to the activation, and then stops.
        Ok(()) | Err(ChangeError::UnsupportedProtocol { .. }) => Ok(next),
        Err(error) => Err(error.into()),
    }
}

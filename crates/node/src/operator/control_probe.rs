//! Probes of the control links that a member's resumption would need.
//!
//! A suspended node has no control plane, so it answers probes on `control_listen`. As in the mesh,
//! the member with the higher index dials. A probe sends a [`Challenge`], and times the response,
//! which proves the listener's transport key, plane and network.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use vatrena_network::{Challenge, Plane};
use vatrena_proto::transport::connect_by_name;
use vatrena_replica::Membership;
use vatrena_types::{Digest, MemberStatus, SecretKey, Validator, ValidatorIndex};

use crate::config::NodeConfig;

/// The interval between two probes of one address starts at the minimum, and doubles.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe takes two round trips, so its timeout is 4Δ longer.
const BASE_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The least of this many round trips is reported, which a single stall does not affect.
const SAMPLE_COUNT: usize = 3;
/// These bound the descriptors and the CPU time that unauthenticated connections can take.
const MAX_CONNECTION_COUNT: usize = 64;
const ACCEPT_INTERVAL: Duration = Duration::from_millis(1);

type SharedResult = Arc<Mutex<ProbeResult>>;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) enum ProbeResult {
    /// The last probe has failed or none has finished, or this node cannot bind `control_listen`.
    #[default]
    Unreachable,
    Reachable {
        round_trip: Duration,
    },
}

pub(crate) struct ControlProbe {
    /// Present if this node's member is suspended.
    listen_address: Option<SocketAddr>,
    is_listening: AtomicBool,
    probe_timeout: Duration,
    network_id: Digest,
    transport_key: SecretKey,
    targets: BTreeMap<ValidatorIndex, (Validator, SharedResult)>,
}

impl ControlProbe {
    pub(super) fn new(config: &NodeConfig, membership: &Membership) -> Self {
        let genesis = &membership.genesis;
        let own_member = membership.member.filter(|_| membership.has_current_keys());
        let is_suspended = |member| genesis.get_member_status(member) == MemberStatus::Suspended;
        let is_target = |peer| {
            own_member.is_some_and(|own| {
                let statuses = [own, peer].map(|member| genesis.get_member_status(member));
                peer < own
                    && statuses.contains(&MemberStatus::Suspended)
                    && !statuses.contains(&MemberStatus::Removed)
            })
        };
        let targets = ValidatorIndex::enumerate(&genesis.validators)
            .filter(|&(peer, _)| is_target(peer))
            .map(|(peer, entry)| (peer, (entry.clone(), Arc::default())));
        let timing = membership.timing;
        Self {
            listen_address: (own_member.is_some_and(is_suspended)).then_some(config.control_listen),
            is_listening: false.into(),
            probe_timeout: BASE_PROBE_TIMEOUT + 4 * Duration::from_millis(timing.delta_ms),
            network_id: membership
                .committee
                .derive_peer_network_id(membership.committee.get_chain_id()),
            transport_key: membership.transport_key.clone(),
            targets: targets.collect(),
        }
    }

    /// Returns `None` if this node knows nothing about the link, because `peer` dials it or both are active.
    pub fn get_result(&self, peer: ValidatorIndex) -> Option<ProbeResult> {
        if self.listen_address.is_some() && !self.is_listening.load(Relaxed) {
            return Some(ProbeResult::Unreachable);
        }
        let (_, result) = self.targets.get(&peer)?;
        Some(*result.lock())
    }

    /// Never returns.
    pub(super) async fn run_probes(&self) {
        let mut tasks = JoinSet::new();
        for (validator, result) in self.targets.values().cloned() {
            tasks.spawn(probe_validator(
                validator,
                self.network_id,
                result,
                self.probe_timeout,
            ));
        }
        let Some(address) = self.listen_address else {
            return std::future::pending().await;
        };
        let listener = bind_with_retries(address).await;
        self.is_listening.store(true, Relaxed);
        answer_probes(
            listener,
            self.network_id,
            &self.transport_key,
            self.probe_timeout,
        )
        .await;
    }
}

/// A suspended node follows the log without this port, so a failure is not fatal.
async fn bind_with_retries(address: SocketAddr) -> TcpListener {
    let mut has_warned = false;
    loop {
        match vatrena_network::bind_tcp_listener(address).and_then(TcpListener::from_std) {
            Ok(listener) => return listener,
            Err(error) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                %address,
                %error,
                "cannot listen on control_listen, so this node could not vote if its member were resumed"
            ),
            Err(_) => {}
        }
        sleep(MAX_PROBE_INTERVAL).await;
    }
}

/// Never returns.
async fn answer_probes(
    listener: TcpListener,
    network_id: Digest,
    key: &SecretKey,
    probe_timeout: Duration,
) {
    let (mut connections, mut abort_handles) = (JoinSet::new(), VecDeque::new());
    loop {
        if let Ok((stream, _)) = listener.accept().await {
            let answer = timeout(
                probe_timeout,
                answer_challenge(stream, network_id, key.clone()),
            );
            abort_handles.push_front(connections.spawn(answer));
        }
        while connections.try_join_next().is_some() {}
        abort_handles.retain(|handle| !handle.is_finished());
        // The oldest connection is evicted, so that idle ones cannot make a probe fail.
        if let Some(handle) = abort_handles.remove(MAX_CONNECTION_COUNT) {
            handle.abort();
        }
        sleep(ACCEPT_INTERVAL).await;
    }
}

async fn answer_challenge(
    mut stream: TcpStream,
    network_id: Digest,
    key: SecretKey,
) -> io::Result<()> {
    let mut request = [0; Challenge::REQUEST_BYTES];
    stream.read_exact(&mut request).await?;
    let challenge = Challenge::decode_request(Plane::Control, network_id, &request)
        .ok_or(io::ErrorKind::InvalidData)?;
    stream.write_all(&challenge.sign_response(&key)).await
}

/// Never returns.
async fn probe_validator(
    validator: Validator,
    network_id: Digest,
    result: SharedResult,
    probe_timeout: Duration,
) {
    let (mut interval, mut round_trips) = (MIN_PROBE_INTERVAL, VecDeque::new());
    loop {
        let sample = timeout(probe_timeout, measure_round_trip(&validator, network_id)).await;
        *result.lock() = if let Ok(Ok(round_trip)) = sample {
            round_trips.push_front(round_trip);
            round_trips.truncate(SAMPLE_COUNT);
            let round_trip = round_trips.iter().copied().fold(round_trip, Duration::min);
            ProbeResult::Reachable { round_trip }
        } else {
            round_trips.clear();
            ProbeResult::Unreachable
        };
        sleep(interval).await;
        interval = (2 * interval).min(MAX_PROBE_INTERVAL);
    }
}

async fn measure_round_trip(validator: &Validator, network_id: Digest) -> io::Result<Duration> {
    let run_challenge = |stream| run_challenge(stream, validator, network_id);
    connect_by_name(&validator.control_address, run_challenge).await
}

async fn run_challenge(
    mut stream: tokio::net::TcpStream,
    validator: &Validator,
    network_id: Digest,
) -> io::Result<Duration> {
    let challenge = Challenge::new(Plane::Control, network_id, rand::random());
    let (started_at, mut response) = (Instant::now(), Vec::new());
    stream.write_all(challenge.get_request()).await?;
    let mut reader = stream.take(Challenge::RESPONSE_BYTES as u64);
    reader.read_to_end(&mut response).await?;
    let round_trip = started_at.elapsed();
    let is_proven = challenge.verify_response(&validator.get_transport_key(), &response);
    is_proven
        .then_some(round_trip)
        .ok_or(io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, derive_key};

    use super::*;

    #[tokio::test]
    async fn idle_connections_do_not_make_a_probe_fail() {
        let (key, network_id) = (derive_key("listener"), Digest([1; 32]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let validator = Validator {
            transport_key: Some(key.get_public_key()),
            control_address: address.to_string(),
            ..TestNetwork::new(1).genesis.validators[0].clone()
        };
        tokio::spawn(async move { answer_probes(listener, network_id, &key, Duration::MAX).await });
        let mut idle_streams = Vec::new();
        for _ in 0..2 * MAX_CONNECTION_COUNT {
            idle_streams.push(tokio::net::TcpStream::connect(address).await.unwrap());
        }
        measure_round_trip(&validator, network_id).await.unwrap();
        assert_eq!(idle_streams[0].read(&mut [0]).await.unwrap(), 0);
    }
}

//! Probes of the control links that a member's resumption would need.
//!
//! A suspended node has no control plane, so it answers probes on `control_listen`. As in the mesh,
//! the member with the higher index dials. A probe connects, shuts down its sending direction, and
//! waits until the peer closes, as a validator does after an empty handshake. It authenticates nothing.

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
use vatrena_types::{MemberStatus, ValidatorIndex};

use super::collector::OperatorContext;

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

/// The recent round trips to one address, since its last failed probe.
type RoundTrips = Arc<Mutex<VecDeque<Duration>>>;

#[derive(Debug, Clone, Copy)]
pub(crate) enum ProbeResult {
    /// The last probe has failed or none has finished, or this node cannot bind `control_listen`.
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
    targets: BTreeMap<ValidatorIndex, (String, RoundTrips)>,
}

impl ControlProbe {
    pub(super) fn new(context: &OperatorContext) -> Self {
        let genesis = &context.genesis;
        let own_member = context.member.filter(|_| context.has_current_keys);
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
            .map(|(peer, entry)| (peer, (entry.control_address.clone(), Arc::default())));
        let timing = context.config.apply_lower_bounds(genesis.parameters);
        Self {
            listen_address: (own_member.is_some_and(is_suspended))
                .then_some(context.config.control_listen),
            is_listening: false.into(),
            probe_timeout: BASE_PROBE_TIMEOUT + 4 * Duration::from_millis(timing.delta_ms),
            targets: targets.collect(),
        }
    }

    /// Returns `None` if this node knows nothing about the link, because `peer` dials it or both are active.
    pub fn get_result(&self, peer: ValidatorIndex) -> Option<ProbeResult> {
        if self.listen_address.is_some() && !self.is_listening.load(Relaxed) {
            return Some(ProbeResult::Unreachable);
        }
        let (_, round_trips) = self.targets.get(&peer)?;
        Some(match round_trips.lock().iter().min() {
            Some(&round_trip) => ProbeResult::Reachable { round_trip },
            None => ProbeResult::Unreachable,
        })
    }

    /// Never returns.
    pub(super) async fn run_probes(&self) {
        let mut tasks = JoinSet::new();
        for (address, round_trips) in self.targets.values().cloned() {
            tasks.spawn(probe_address(address, round_trips, self.probe_timeout));
        }
        let Some(address) = self.listen_address else {
            return std::future::pending().await;
        };
        let listener = bind_with_retries(address).await;
        self.is_listening.store(true, Relaxed);
        answer_probes(listener, self.probe_timeout).await;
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

/// Closes each connection at its first byte or at the end of its stream. Never returns.
async fn answer_probes(listener: TcpListener, probe_timeout: Duration) {
    let mut connections = JoinSet::new();
    loop {
        let result = listener.accept().await;
        while connections.try_join_next().is_some() {}
        if let Ok((mut stream, _)) = result
            && connections.len() < MAX_CONNECTION_COUNT
        {
            connections.spawn(async move { _ = timeout(probe_timeout, stream.read_u8()).await });
        }
        sleep(ACCEPT_INTERVAL).await;
    }
}

/// Never returns.
async fn probe_address(address: String, round_trips: RoundTrips, probe_timeout: Duration) {
    let mut interval = MIN_PROBE_INTERVAL;
    loop {
        if let Ok(Ok(round_trip)) = timeout(probe_timeout, measure_round_trip(&address)).await {
            let mut round_trips = round_trips.lock();
            round_trips.push_front(round_trip);
            round_trips.truncate(SAMPLE_COUNT);
        } else {
            round_trips.lock().clear();
        }
        sleep(interval).await;
        interval = (2 * interval).min(MAX_PROBE_INTERVAL);
    }
}

async fn measure_round_trip(address: &str) -> io::Result<Duration> {
    let mut stream = TcpStream::connect(address).await?;
    let started_at = Instant::now();
    stream.shutdown().await?;
    match stream.read(&mut [0]).await? {
        0 => Ok(started_at.elapsed()),
        // No node sends before the dialer's preface.
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

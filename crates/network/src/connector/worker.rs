//! The event loop of the handshake thread.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use socket2::SockRef;
use tracing::{debug, warn};
use vatrena_flow::{RateLimit, RateLimiter};

use super::address::DialAddress;
use super::admission::Admission;
use super::handshake::{Handshake, Progress};
use super::{Command, HandshakeOutcome, OutcomeSender, Resources};
use crate::clock::Clock;
use crate::config::MeshConfig;
use crate::error::{ConnectionError, REDIAL_DELAY};
use crate::hooks::LinkLayer;
use crate::link_budget::Direction;
use crate::send_window::SEGMENT_HEADER_BYTES;
use crate::socket::{SOCKET_INTEREST, Transport, connect_stream};
use crate::socket_options::configure_authenticated_socket;

pub(super) const WAKER_TOKEN: Token = Token(0);
const LISTENER_TOKEN: Token = Token(1);

/// Inbound handshakes in progress beyond one per peer. Each holds a file descriptor.
const SPARE_HANDSHAKE_COUNT: usize = 256;
/// High, since the kernel's queue of connections is shared by all sources and must keep moving.
const ACCEPT_LIMIT: RateLimit = RateLimit::per_second(10_000, 64);
/// Inbound TLS handshakes, which are most of this thread's work.
const TLS_LIMIT: RateLimit = RateLimit::per_second(500, 64);
/// The headers of the segments that accept, answer and close a connection.
const HANDSHAKE_HEADER_BYTES: u64 = 4 * SEGMENT_HEADER_BYTES as u64;
const WARNING_LIMIT: RateLimit = RateLimit::per_second(1, 16);
/// Accepting pauses for this long when the process lacks descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How often a pending name lookup is checked.
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Dialer {
    address: DialAddress,
    /// `None` while a handshake or a connection exists.
    next_attempt_at: Option<Instant>,
}

pub(super) struct Worker {
    config: MeshConfig,
    clock: Clock,
    poll: Poll,
    listener: Option<TcpListener>,
    /// Set while the listener may have connections: when to accept them.
    next_accept_at: Option<Instant>,
    accept_limiter: RateLimiter,
    tls_limiter: RateLimiter,
    warning_limiter: RateLimiter,
    dialers: Vec<Option<Dialer>>,
    handshakes: HashMap<Token, Handshake>,
    admission: Admission,
    /// The published addresses that are not resolved yet, by peer.
    unresolved_addresses: Vec<(usize, DialAddress)>,
    last_token: Token,
    link_layer: Option<Box<dyn LinkLayer>>,
    outcomes: OutcomeSender,
}

/// Rounds `time` down to a multiple of [`REDIAL_DELAY`], so that one wake-up dials all peers that are down.
fn align_redial_time(time: Duration) -> Duration {
    time - Duration::from_nanos((time.as_nanos() % REDIAL_DELAY.as_nanos()) as u64)
}

impl Worker {
    pub(super) fn new(
        config: MeshConfig,
        poll: Poll,
        mut listener: Option<TcpListener>,
        link_layer: Option<Box<dyn LinkLayer>>,
        outcomes: OutcomeSender,
        needs_dial: impl Fn(usize) -> bool,
    ) -> io::Result<Self> {
        if let Some(listener) = &mut listener {
            (poll.registry()).register(listener, LISTENER_TOKEN, Interest::READABLE)?;
        }
        let (now, own_key) = (Instant::now(), config.identity.get_public_key());
        let dialers = config.peers.iter().enumerate().map(|(index, peer)| {
            let address = peer.dial_address.clone().filter(|_| peer.key != own_key)?;
            Some(Dialer {
                address: DialAddress::new(address),
                next_attempt_at: needs_dial(index).then_some(now),
            })
        });
        let unresolved_addresses = (config.published_addresses.iter())
            .filter(|(peer, _)| config.peers[*peer].dial_address.is_none())
            .map(|(peer, address)| (*peer, DialAddress::new(address.clone())));
        Ok(Self {
            dialers: dialers.collect(),
            unresolved_addresses: unresolved_addresses.collect(),
            config,
            clock: Clock::new(now),
            poll,
            listener,
            next_accept_at: None,
            accept_limiter: RateLimiter::new(ACCEPT_LIMIT),
            tls_limiter: RateLimiter::new(TLS_LIMIT),
            warning_limiter: RateLimiter::new(WARNING_LIMIT),
            handshakes: HashMap::new(),
            admission: Admission::default(),
            last_token: LISTENER_TOKEN,
            link_layer,
            outcomes,
        })
    }

    pub(super) fn run_until_stopped(mut self, commands: &Receiver<Command>) -> Resources {
        let mut events = Events::with_capacity(1024);
        loop {
            let deadline = self.get_next_deadline();
            let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
            if let Err(error) = self.poll.poll(&mut events, timeout) {
                assert_eq!(
                    error.kind(),
                    ErrorKind::Interrupted,
                    "cannot poll sockets: {error}"
                );
                continue;
            }
            for command in commands.try_iter() {
                match command {
                    Command::Dial { peer, time } => self.schedule_dial(peer, time),
                    Command::LogFailure {
                        peer,
                        address,
                        error,
                    } => self.log_failure(Some(peer), address, &error),
                    Command::Stop => return self.release_resources(),
                }
            }
            let now = Instant::now();
            for event in &events {
                if event.token() == LISTENER_TOKEN {
                    self.next_accept_at.get_or_insert(now);
                } else if let Some(handshake) = self.handshakes.get_mut(&event.token()) {
                    handshake.transport.handle_readiness(event);
                    self.advance_handshake(event.token(), now);
                }
            }
            let due_tokens: Vec<_> = (self.handshakes.iter())
                .filter(|(_, handshake)| handshake.get_next_deadline(&self.config) <= now)
                .map(|(token, _)| *token)
                .collect();
            for token in due_tokens {
                self.advance_handshake(token, now);
            }
            if self.admission.get_handshake_count() > self.dialers.len() {
                self.resolve_published_addresses(now);
            }
            self.admit_handshakes(now);
            self.accept_connections(now);
            for peer in 0..self.dialers.len() {
                if let Err(error) = self.dial_peer(peer, now) {
                    self.report_dial_failure(peer, error.into());
                }
            }
        }
    }

    fn release_resources(mut self) -> Resources {
        if let Some(listener) = &mut self.listener {
            // Closing the poll instance has the same effect.
            _ = self.poll.registry().deregister(listener);
        }
        Resources {
            listener: self.listener,
            link_layer: self.link_layer,
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let admission_time = (self.admission.is_any_waiting())
            .then(|| self.clock.get_instant(self.tls_limiter.get_ready_time(1)));
        let dial_times =
            (self.dialers.iter().flatten()).filter_map(|dialer| dialer.next_attempt_at);
        (self.handshakes.values())
            .map(|handshake| handshake.get_next_deadline(&self.config))
            .chain(dial_times)
            .chain(admission_time)
            .chain(self.next_accept_at)
            .min()
    }

    fn schedule_dial(&mut self, peer: usize, time: Instant) {
        if let Some(dialer) = &mut self.dialers[peer] {
            dialer.next_attempt_at = Some(time);
        }
    }

    fn report_dial_failure(&mut self, peer: usize, error: ConnectionError) {
        let elapsed = self.clock.get_elapsed(Instant::now());
        let redial_time = align_redial_time(elapsed + error.get_redial_delay(elapsed));
        self.schedule_dial(peer, self.clock.get_instant(redial_time));
        (self.outcomes).send_outcome(peer, HandshakeOutcome::DialFailed { peer, error });
    }

    fn admit_warning(&mut self) -> bool {
        let now = self.clock.get_elapsed(Instant::now());
        self.warning_limiter.try_consume_tokens(now, 1)
    }

    /// Logs the end of a handshake. Rejections are warnings, at a bounded rate.
    fn log_failure(&mut self, peer: Option<usize>, address: SocketAddr, error: &ConnectionError) {
        let plane = self.config.plane;
        if error.is_rejection() && self.admit_warning() {
            warn!(%plane, peer, %address, %error, "handshake failed");
        } else {
            debug!(%plane, peer, %address, %error, "handshake failed");
        }
    }

    fn advance_handshake(&mut self, token: Token, now: Instant) {
        let Some(handshake) = self.handshakes.get_mut(&token) else {
            return;
        };
        let (address, peer) = (handshake.transport.remote_address, handshake.peer);
        let dialed_peer = peer.filter(|_| handshake.is_outbound);
        let result = match handshake.advance_stage(now, &self.config, &mut self.link_layer) {
            Ok(Progress::Pending) => return,
            Ok(Progress::AwaitingAdmission) => return self.queue_handshake(token),
            Ok(Progress::ChallengeAnswered) => return drop(self.remove_handshake(token)),
            Ok(Progress::Complete) => self.transfer_stream(token),
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.remove_handshake(token);
            self.log_failure(peer, address, &error);
            if let Some(peer) = dialed_peer {
                self.report_dial_failure(peer, error);
            }
        }
    }

    /// Queues a handshake for TLS, under its peer's key if it has a new and valid dial proof.
    fn queue_handshake(&mut self, token: Token) {
        let handshake = self.handshakes.get_mut(&token);
        let (handshake, admission) = (
            handshake.expect("the handshake exists"),
            &mut self.admission,
        );
        if let Some((peer, proof)) = handshake.peer.zip(handshake.dial_proof.take())
            && admission.is_new_serial_number(peer, proof.serial_number)
            && proof.verify_signature(&self.config, peer)
        {
            admission.remove_handshake(handshake.source, token);
            handshake.source = admission.record_dial_proof(peer, proof.serial_number);
            admission.add_handshake(handshake.source, token);
        }
        admission.mark_waiting(handshake.source, token);
    }

    /// Passes a complete handshake to the mesh.
    fn transfer_stream(&mut self, token: Token) -> Result<(), ConnectionError> {
        let handshake = self.remove_handshake(token).expect("the handshake exists");
        let mut stream = handshake.finish_handshake();
        (self.poll.registry()).deregister(stream.transport.get_stream())?;
        let socket = SockRef::from(&*stream.transport.get_stream());
        configure_authenticated_socket(&socket, &self.config)?;
        let peer = stream.peer;
        if stream.is_inbound() {
            let source = stream.transport.remote_address.into();
            self.admission.record_authentication(peer, source);
        }
        match (self.outcomes).send_outcome(peer, HandshakeOutcome::Authenticated(stream)) {
            true => Ok(()),
            false => Err(ConnectionError::ClosedLocally),
        }
    }

    fn remove_handshake(&mut self, token: Token) -> Option<Handshake> {
        let handshake = self.handshakes.remove(&token)?;
        // Other traffic yields afterwards, since a peer's reconnection must not wait for the budget.
        let sent_bytes = handshake.transport.socket.sent_bytes + HANDSHAKE_HEADER_BYTES;
        (self.config.usage_meter.get_link_budget()).charge_peers(Direction::Egress, sent_bytes);
        self.admission.remove_handshake(handshake.source, token);
        Some(handshake)
    }

    /// Runs only while handshakes outnumber the peers, so that an idle node looks no name up.
    fn resolve_published_addresses(&mut self, now: Instant) {
        self.unresolved_addresses.retain_mut(|(peer, address)| {
            let Ok(Some(address)) = address.poll_address(now) else {
                return true;
            };
            self.admission
                .record_published_source(*peer, address.into());
            false
        });
    }

    fn evict_handshake(&mut self) {
        if let Some(token) = self.admission.select_eviction() {
            self.remove_handshake(token);
        }
    }

    fn admit_handshakes(&mut self, now: Instant) {
        let elapsed = self.clock.get_elapsed(now);
        while self.tls_limiter.has_tokens(elapsed)
            && let Some(token) = self.admission.pop_waiting()
        {
            self.tls_limiter.consume_tokens(elapsed, 1);
            let handshake = self.handshakes.get_mut(&token);
            handshake.expect("the handshake exists").is_admitted = true;
            self.advance_handshake(token, now);
        }
    }

    fn accept_connections(&mut self, now: Instant) {
        let elapsed = self.clock.get_elapsed(now);
        while self.next_accept_at.is_some_and(|time| time <= now) {
            if !self.accept_limiter.try_consume_tokens(elapsed, 1) {
                let ready_time = self.accept_limiter.get_ready_time(1);
                self.next_accept_at = Some(self.clock.get_instant(ready_time));
            } else if let Err(error) = self.accept_connection(now) {
                self.handle_accept_error(&error, now);
            }
        }
    }

    fn accept_connection(&mut self, now: Instant) -> io::Result<()> {
        let listener = self.listener.as_ref().ok_or(ErrorKind::WouldBlock)?;
        let (stream, address) = listener.accept()?;
        let transport = Transport::new(stream, address, &self.config)?;
        let token = self.register_handshake(Handshake::new(transport, None, now))?;
        self.admission.add_handshake(address.into(), token);
        if self.admission.get_handshake_count() > self.dialers.len() + SPARE_HANDSHAKE_COUNT {
            self.evict_handshake();
        }
        Ok(())
    }

    fn handle_accept_error(&mut self, error: &io::Error, now: Instant) {
        match error.raw_os_error() {
            _ if error.kind() == ErrorKind::WouldBlock => self.next_accept_at = None,
            Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS | libc::ENOMEM) => {
                // Frees a descriptor for the next connection, or for the rest of the process.
                self.evict_handshake();
                self.next_accept_at = Some(now + ACCEPT_PAUSE);
                if self.admit_warning() {
                    warn!(plane = %self.config.plane, %error, "cannot accept a connection");
                }
            }
            // Any other error concerns one connection, whose dialer can cause it at will.
            _ => debug!(plane = %self.config.plane, %error, "cannot accept a connection"),
        }
    }

    fn dial_peer(&mut self, peer: usize, now: Instant) -> io::Result<()> {
        if let Some(dialer) = &mut self.dialers[peer]
            && dialer
                .next_attempt_at
                .take_if(|time| *time <= now)
                .is_some()
        {
            let Some(address) = dialer.address.poll_address(now)? else {
                dialer.next_attempt_at = Some(now + LOOKUP_POLL_INTERVAL);
                return Ok(());
            };
            let stream = connect_stream(address, &self.config)?;
            let transport = Transport::new(stream, address, &self.config)?;
            self.register_handshake(Handshake::new(transport, Some(peer), now))?;
        }
        Ok(())
    }

    fn register_handshake(&mut self, mut handshake: Handshake) -> io::Result<Token> {
        self.last_token.0 += 1;
        let stream = handshake.transport.get_stream();
        (self.poll.registry()).register(stream, self.last_token, SOCKET_INTEREST)?;
        self.handshakes.insert(self.last_token, handshake);
        Ok(self.last_token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_within_one_delay_share_a_redial_that_is_never_later_than_the_delay() {
        let get_redial_ms = |failure_ms| {
            align_redial_time(Duration::from_millis(failure_ms) + REDIAL_DELAY).as_millis()
        };
        assert_eq!(
            [100, 101, 149, 150].map(get_redial_ms),
            [150, 150, 150, 200]
        );
    }
}

//! Dialing, accepting, and the bounded set of handshakes in progress.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use tracing::{debug, warn};

use crate::address::DialAddress;
use crate::config::MeshConfig;
use crate::error::{BindError, ConnectionError};
use crate::handshake::{Authenticated, Handshake};
use crate::hooks::LinkLayer;
use crate::preface::Refusal;
use crate::socket::{Transport, bind_listener, ignore_would_block};
use crate::token_bucket::TokenBucket;

pub(crate) const SOCKET_INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// Inbound handshakes in progress. One more evicts the oldest.
const MAX_INBOUND_HANDSHAKES: usize = 512;
/// Bounds the CPU time that unauthenticated dialers take from the thread of the mesh.
const ACCEPTS_PER_SECOND: u64 = 500;
const MAX_ACCEPTS_PER_POLL: usize = 16;
/// Rounded up to the maintenance interval of the mesh, which makes it at most 100 ms.
const REDIAL_DELAY: Duration = Duration::from_millis(50);
const REDIAL_DELAY_AFTER_REJECTION: Duration = Duration::from_secs(1);
const REJECTION_WARNING_BURST: u64 = 16;

struct Dialer {
    address: DialAddress,
    /// `None` while a handshake or a connection exists.
    next_attempt_at: Option<Instant>,
}

pub(crate) enum HandshakeOutcome {
    Authenticated(Authenticated),
    DialFailed { peer: usize, error: ConnectionError },
}

pub(crate) struct Connector {
    listener: Option<TcpListener>,
    listener_token: Token,
    is_listener_readable: bool,
    accept_budget: TokenBucket,
    warning_budget: TokenBucket,
    dialers: Vec<Option<Dialer>>,
    /// Tokens increase, so the first entry is the oldest.
    handshakes: BTreeMap<Token, Handshake>,
    ready_tokens: Vec<Token>,
    last_token: Token,
    link_layer: Option<Box<dyn LinkLayer>>,
}

impl Connector {
    /// The connector owns all tokens from the peer count upward.
    pub(crate) fn bind(
        config: &MeshConfig,
        link_layer: Option<Box<dyn LinkLayer>>,
        registry: &Registry,
        now: Instant,
    ) -> Result<Self, BindError> {
        let listener_token = Token(config.peers.len());
        let bind = |address| {
            let mut listener =
                bind_listener(address).map_err(|source| BindError::Listen { address, source })?;
            registry.register(&mut listener, listener_token, Interest::READABLE)?;
            Ok::<_, BindError>(listener)
        };
        let own_key = config.identity.get_public_key();
        let dialers = config.peers.iter().map(|peer| {
            let address = peer.dial_address.clone().filter(|_| peer.key != own_key)?;
            Some(Dialer {
                address: DialAddress::new(address),
                next_attempt_at: Some(now),
            })
        });
        Ok(Self {
            listener: config.listen_address.map(bind).transpose()?,
            listener_token,
            is_listener_readable: false,
            accept_budget: TokenBucket::new(ACCEPTS_PER_SECOND, MAX_INBOUND_HANDSHAKES as u64, now),
            warning_budget: TokenBucket::new(1, REJECTION_WARNING_BURST, now),
            dialers: dialers.collect(),
            handshakes: BTreeMap::new(),
            ready_tokens: Vec::new(),
            last_token: listener_token,
            link_layer,
        })
    }

    pub(crate) fn get_local_address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    pub(crate) fn handle_readiness(&mut self, event: &Event) {
        if event.token() == self.listener_token {
            self.is_listener_readable = true;
        } else if let Some(handshake) = self.handshakes.get_mut(&event.token()) {
            handshake.transport.handle_readiness(event);
            self.ready_tokens.push(event.token());
        }
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        let accept_time = self
            .is_listener_readable
            .then(|| self.accept_budget.get_ready_time());
        let handshakes = self.handshakes.values();
        handshakes
            .filter_map(|handshake| handshake.transport.get_link_deadline())
            .chain(accept_time)
            .min()
    }

    /// Schedules the next attempt after a connection or a handshake with `peer` has ended.
    pub(crate) fn schedule_dial(&mut self, peer: usize, error: &ConnectionError, now: Instant) {
        let delay = match error {
            ConnectionError::RefusedByPeer(Refusal::DuplicateKey) => REDIAL_DELAY,
            _ if error.is_rejection() => REDIAL_DELAY_AFTER_REJECTION,
            _ => REDIAL_DELAY,
        };
        if let Some(dialer) = &mut self.dialers[peer] {
            dialer.next_attempt_at = Some(now + delay);
        }
    }

    /// Logs the end of a handshake. Rejections are warnings, at a bounded rate.
    pub(crate) fn log_failure(
        &mut self,
        config: &MeshConfig,
        peer: Option<usize>,
        address: SocketAddr,
        error: &ConnectionError,
    ) {
        if error.is_rejection() && self.warning_budget.refill_tokens(Instant::now()) > 0 {
            self.warning_budget.consume_tokens(1);
            warn!(plane = %config.plane, peer, %address, %error, "handshake failed");
        } else {
            debug!(plane = %config.plane, peer, %address, %error, "handshake failed");
        }
    }

    /// Accepts connections and advances the handshakes that are ready. With `is_maintenance_due`,
    /// also dials and checks timeouts.
    pub(crate) fn advance_connections(
        &mut self,
        now: Instant,
        is_maintenance_due: bool,
        config: &MeshConfig,
        registry: &Registry,
    ) -> Vec<HandshakeOutcome> {
        let mut outcomes = Vec::new();
        let is_due = |handshake: &Handshake| {
            is_maintenance_due
                || handshake
                    .transport
                    .get_link_deadline()
                    .is_some_and(|deadline| deadline <= now)
        };
        let due_handshakes = self
            .handshakes
            .iter()
            .filter(|(_, handshake)| is_due(handshake));
        self.ready_tokens
            .extend(due_handshakes.map(|(token, _)| *token));
        while let Some(token) = self.ready_tokens.pop() {
            outcomes.extend(self.advance_handshake(token, now, config));
        }
        if let Err(error) = self.accept_connections(now, config, registry) {
            // The cause, such as a lack of file descriptors, may persist: pause for 100 ms.
            let token_count = self.accept_budget.refill_tokens(now);
            self.accept_budget
                .consume_tokens(token_count + ACCEPTS_PER_SECOND as usize / 10);
            warn!(plane = %config.plane, %error, "cannot accept a connection");
        }
        if is_maintenance_due {
            for peer in 0..self.dialers.len() {
                if let Err(error) = self.dial_peer(peer, now, config, registry) {
                    let error = error.into();
                    self.schedule_dial(peer, &error, now);
                    outcomes.push(HandshakeOutcome::DialFailed { peer, error });
                }
            }
        }
        outcomes
    }

    fn advance_handshake(
        &mut self,
        token: Token,
        now: Instant,
        config: &MeshConfig,
    ) -> Option<HandshakeOutcome> {
        let result =
            self.handshakes
                .get_mut(&token)?
                .advance_stage(now, config, &mut self.link_layer);
        if matches!(result, Ok(false)) {
            return None;
        }
        let handshake = self.handshakes.remove(&token)?;
        let Err(error) = result else {
            return Some(HandshakeOutcome::Authenticated(
                handshake.finish_handshake(),
            ));
        };
        self.log_failure(
            config,
            handshake.peer,
            handshake.transport.remote_address,
            &error,
        );
        let peer = handshake.peer.filter(|_| handshake.is_outbound)?;
        self.schedule_dial(peer, &error, now);
        Some(HandshakeOutcome::DialFailed { peer, error })
    }

    fn accept_connections(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        registry: &Registry,
    ) -> io::Result<()> {
        for _ in 0..MAX_ACCEPTS_PER_POLL {
            let Some(listener) = &self.listener else {
                break;
            };
            if !self.is_listener_readable || self.accept_budget.refill_tokens(now) == 0 {
                break;
            }
            let Some((stream, address)) = ignore_would_block(listener.accept())? else {
                self.is_listener_readable = false;
                break;
            };
            self.accept_budget.consume_tokens(1);
            let mut inbound = self
                .handshakes
                .iter()
                .filter(|(_, entry)| !entry.is_outbound);
            if let Some((&oldest_token, _)) = inbound.next()
                && 1 + inbound.count() >= MAX_INBOUND_HANDSHAKES
            {
                self.handshakes.remove(&oldest_token);
            }
            let transport = Transport::new(stream, address, config)?;
            self.register_handshake(Handshake::new(transport, None, now), registry)?;
        }
        Ok(())
    }

    fn dial_peer(
        &mut self,
        peer: usize,
        now: Instant,
        config: &MeshConfig,
        registry: &Registry,
    ) -> io::Result<()> {
        if let Some(dialer) = &mut self.dialers[peer]
            && dialer.next_attempt_at.is_some_and(|time| time <= now)
            && let Some(address) = dialer.address.poll_address(now)?
        {
            dialer.next_attempt_at = None;
            let transport = Transport::new(TcpStream::connect(address)?, address, config)?;
            self.register_handshake(Handshake::new(transport, Some(peer), now), registry)?;
        }
        Ok(())
    }

    fn register_handshake(
        &mut self,
        mut handshake: Handshake,
        registry: &Registry,
    ) -> io::Result<()> {
        self.last_token.0 += 1;
        registry.register(
            handshake.transport.get_stream(),
            self.last_token,
            SOCKET_INTEREST,
        )?;
        self.handshakes.insert(self.last_token, handshake);
        Ok(())
    }
}

//! The path of one socket from TCP to an authenticated stream.
//!
//! ```text
//! dialer                              acceptor
//!   preface, TLS ClientHello     ->
//!                                <-   verdict on the preface, TLS ServerHello ... Finished
//!   TLS Certificate ... Finished ->
//!                                <-   final verdict (encrypted), frames
//! ```
//!
//! The last two flights are sent by the threads of the meshes.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::{ClientConnection, ServerConnection};

use super::admission::Source;
use super::dial_proof::{DialProof, HelloState, encode_dial_proof, parse_client_hello};
use crate::challenge::Challenge;
use crate::config::MeshConfig;
use crate::error::ConnectionError;
use crate::hooks::LinkLayer;
use crate::preface::{self, ACCEPTED, PREFACE_BYTES, Refusal};
use crate::record::RecordTracker;
use crate::socket::{Transport, check_read};
use crate::tls;

/// A new attempt is faster than the kernel's exponential SYN retransmission after a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A dialer sends the preface at once, so this need only cover retransmissions.
const PREFACE_TIMEOUT: Duration = Duration::from_secs(2);
/// The TLS bytes that either side receives in a handshake. An honest peer sends about half of this.
const MAX_HANDSHAKE_BYTES: usize = 1024;
/// The record of the final verdict: header, verdict, content type and authentication tag.
const VERDICT_RECORD_BYTES: usize = 5 + 1 + 1 + 16;

pub(super) enum Progress {
    Pending,
    /// A challenge, or a valid preface and a ClientHello, has arrived. The answer waits for `is_admitted`.
    AwaitingAdmission,
    /// The response to a challenge is sent, and the connection must be closed.
    ChallengeAnswered,
    Complete,
}

/// Passes a bounded number of bytes to TLS.
struct RecordReader {
    records: RecordTracker,
    remaining_bytes: usize,
}

impl RecordReader {
    /// Reads and processes records. Returns whether there was input.
    fn read_records(
        &mut self,
        transport: &mut Transport,
        tls: &mut rustls::Connection,
    ) -> Result<bool, ConnectionError> {
        if self.remaining_bytes == 0 {
            return Err(ConnectionError::HandshakeTooLong);
        }
        let buffer = &mut [0; MAX_HANDSHAKE_BYTES][..self.remaining_bytes];
        let Some(byte_count) = check_read(transport.read(buffer))? else {
            return Ok(false);
        };
        self.remaining_bytes -= byte_count;
        let mut input = &buffer[..byte_count];
        while !input.is_empty() {
            self.records.transfer_record(&mut input, tls)?;
        }
        if let Err(error) = tls.process_new_packets() {
            // The alert tells the peer the cause. The connection closes in either case.
            let _ = transport.write_records(tls);
            return Err(error.into());
        }
        Ok(true)
    }
}

enum Stage {
    Connecting,
    AwaitingPreface {
        preface: [u8; PREFACE_BYTES],
        received_bytes: usize,
    },
    /// A challenge waits for its admission, which bounds the rate of signatures.
    Challenged(Challenge),
    AwaitingHello,
    AwaitingAdmission,
    AwaitingVerdict(Box<rustls::Connection>),
    Authenticating(Box<rustls::Connection>),
}

/// A stream whose peer has proven its key.
pub(crate) struct Authenticated {
    pub(crate) peer: usize,
    pub(crate) transport: Transport,
    pub(crate) tls: Box<rustls::Connection>,
    reader: RecordReader,
}

impl Authenticated {
    /// Queues the acceptor's final verdict and writes as much of it as the socket accepts.
    pub(crate) fn send_verdict(&mut self, verdict: u8) -> io::Result<()> {
        self.tls.writer().write_all(&[verdict])?;
        self.transport.write_records(&mut self.tls).map(drop)
    }

    /// Sends the dialer's last flight. Returns whether the acceptor has accepted the connection.
    pub(crate) fn receive_verdict(&mut self, now: Instant) -> Result<bool, ConnectionError> {
        self.transport.advance_link(now)?;
        self.transport.write_records(&mut self.tls)?;
        while !read_verdict(&mut self.tls.reader())? {
            if !self
                .reader
                .read_records(&mut self.transport, &mut self.tls)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn into_parts(self) -> (Transport, Box<rustls::Connection>, RecordTracker) {
        (self.transport, self.tls, self.reader.records)
    }

    pub(crate) fn is_inbound(&self) -> bool {
        matches!(*self.tls, rustls::Connection::Server(_))
    }
}

pub(crate) struct Handshake {
    pub(crate) transport: Transport,
    /// The dialed peer, or the peer that the preface claims.
    pub(crate) peer: Option<usize>,
    pub(crate) is_outbound: bool,
    pub(crate) is_admitted: bool,
    /// What an inbound handshake is attributed to.
    pub(super) source: Source,
    /// From the ClientHello; not verified.
    pub(super) dial_proof: Option<DialProof>,
    started_at: Instant,
    stage: Stage,
    reader: RecordReader,
}

impl Handshake {
    /// Starts the dialer's side if `dialed_peer` is set, else the acceptor's.
    pub(crate) fn new(transport: Transport, dialed_peer: Option<usize>, now: Instant) -> Self {
        let stage = match dialed_peer {
            Some(_) => Stage::Connecting,
            None => Stage::AwaitingPreface {
                preface: [0; PREFACE_BYTES],
                received_bytes: 0,
            },
        };
        let is_outbound = dialed_peer.is_some();
        Self {
            source: transport.remote_address.into(),
            dial_proof: None,
            transport,
            peer: dialed_peer,
            is_outbound,
            started_at: now,
            stage,
            is_admitted: false,
            reader: RecordReader {
                records: RecordTracker::default(),
                remaining_bytes: MAX_HANDSHAKE_BYTES,
            },
        }
    }

    /// Returns when the handshake needs [`Handshake::advance_stage`] even if its socket reports nothing.
    pub(super) fn get_next_deadline(&self, config: &MeshConfig) -> Instant {
        let expires_at = self.started_at + self.get_timeout(config);
        (self.transport.get_link_deadline()).map_or(expires_at, |time| time.min(expires_at))
    }

    fn get_timeout(&self, config: &MeshConfig) -> Duration {
        match self.stage {
            Stage::Connecting => CONNECT_TIMEOUT,
            Stage::AwaitingPreface { .. } => PREFACE_TIMEOUT.min(config.handshake_timeout),
            _ => config.handshake_timeout,
        }
    }

    /// Performs all IO that is possible now.
    pub(super) fn advance_stage(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
    ) -> Result<Progress, ConnectionError> {
        self.transport.advance_link(now)?;
        match self.stage {
            Stage::Connecting => self.send_preface(now, config, link_layer)?,
            Stage::AwaitingPreface { .. } => self.receive_preface(config)?,
            Stage::AwaitingAdmission if self.is_admitted => {
                self.start_server(now, config, link_layer)?
            }
            Stage::Challenged(challenge) if self.is_admitted => {
                let response = challenge.sign_response(&config.identity.secret_key);
                self.transport.socket.write_all(&response)?;
                return Ok(Progress::ChallengeAnswered);
            }
            _ => {}
        }
        self.peek_client_hello()?;
        self.receive_preface_verdict()?;
        if self.exchange_records()? {
            return Ok(Progress::Complete);
        }
        let timeout = self.get_timeout(config);
        match self.stage {
            _ if now >= self.started_at + timeout => {
                Err(ConnectionError::HandshakeTimeout(timeout))
            }
            Stage::AwaitingAdmission | Stage::Challenged(_) => Ok(Progress::AwaitingAdmission),
            _ => Ok(Progress::Pending),
        }
    }

    /// Converts a handshake for which [`Handshake::advance_stage`] returned [`Progress::Complete`].
    pub(crate) fn finish_handshake(self) -> Authenticated {
        let (Some(peer), Stage::Authenticating(tls)) = (self.peer, self.stage) else {
            unreachable!("the handshake is not complete");
        };
        Authenticated {
            peer,
            transport: self.transport,
            tls,
            reader: RecordReader {
                remaining_bytes: VERDICT_RECORD_BYTES,
                ..self.reader
            },
        }
    }

    fn open_link(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
        peer: usize,
    ) -> Result<(), ConnectionError> {
        if let Some(layer) = link_layer {
            let link = layer.open_link(now, config.plane, peer);
            self.transport.link = Some(link.ok_or(ConnectionError::ClosedLocally)?);
        }
        Ok(())
    }

    fn send_preface(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
    ) -> Result<(), ConnectionError> {
        let Some(peer) = self.peer.filter(|_| self.transport.is_writable()) else {
            return Ok(());
        };
        if let Some(error) = self.transport.get_stream().take_error()? {
            return Err(error.into());
        }
        self.open_link(now, config, link_layer, peer)?;
        // The send buffer of a new socket is empty, so this write cannot block.
        self.transport
            .socket
            .write_all(&preface::encode_preface(config))?;
        let mut tls_config =
            tls::build_mutual_client_config(&config.identity, &config.peers[peer].key);
        tls_config.alpn_protocols = preface::list_alpn_names(config);
        tls_config
            .alpn_protocols
            .push(encode_dial_proof(config, peer));
        let tls = ClientConnection::new(Arc::new(tls_config), tls::get_server_name())?;
        self.stage = Stage::AwaitingVerdict(Box::new(tls.into()));
        Ok(())
    }

    fn receive_preface(&mut self, config: &MeshConfig) -> Result<(), ConnectionError> {
        let Stage::AwaitingPreface {
            preface,
            received_bytes,
        } = &mut self.stage
        else {
            return Ok(());
        };
        let socket = &mut self.transport.socket;
        while *received_bytes < PREFACE_BYTES {
            match check_read(socket.read(&mut preface[*received_bytes..]))? {
                Some(byte_count) => *received_bytes += byte_count,
                None => return Ok(()),
            }
        }
        if let Some(challenge) = Challenge::decode_request(config.plane, config.chain_id, preface) {
            self.stage = Stage::Challenged(challenge);
            return Ok(());
        }
        let verdict = preface::check_preface(config, preface);
        socket.write_all(&[verdict.map_or_else(|refusal| refusal as u8, |_| ACCEPTED)])?;
        self.peer = Some(verdict.map_err(ConnectionError::Refused)?);
        self.stage = Stage::AwaitingHello;
        Ok(())
    }

    /// Takes the dial proof from the ClientHello, which stays in the socket until the admission.
    fn peek_client_hello(&mut self) -> Result<(), ConnectionError> {
        if !matches!(self.stage, Stage::AwaitingHello) {
            return Ok(());
        }
        let buffer = &mut [0; MAX_HANDSHAKE_BYTES];
        let Some(byte_count) = check_read(self.transport.get_stream().peek(buffer))? else {
            return Ok(());
        };
        self.dial_proof = match parse_client_hello(&buffer[..byte_count]) {
            HelloState::Complete(proof) => proof,
            HelloState::Incomplete if byte_count == MAX_HANDSHAKE_BYTES => {
                return Err(ConnectionError::HandshakeTooLong);
            }
            HelloState::Incomplete if self.transport.socket.input.is_closing => {
                return Err(ConnectionError::ClosedByPeer);
            }
            HelloState::Incomplete => return Ok(()),
        };
        self.stage = Stage::AwaitingAdmission;
        Ok(())
    }

    fn start_server(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
    ) -> Result<(), ConnectionError> {
        let peer = self.peer.expect("the preface names a peer");
        self.open_link(now, config, link_layer, peer)?;
        let mut tls_config =
            tls::build_mutual_server_config(&config.identity, &config.peers[peer].key);
        tls_config.alpn_protocols = preface::list_alpn_names(config);
        let tls = ServerConnection::new(Arc::new(tls_config))?;
        self.stage = Stage::Authenticating(Box::new(tls.into()));
        Ok(())
    }

    fn receive_preface_verdict(&mut self) -> Result<(), ConnectionError> {
        let Stage::AwaitingVerdict(tls) = &mut self.stage else {
            return Ok(());
        };
        if !read_verdict(&mut self.transport.socket)? {
            self.transport.write_records(tls)?;
        } else if let Stage::AwaitingVerdict(tls) =
            std::mem::replace(&mut self.stage, Stage::Connecting)
        {
            self.stage = Stage::Authenticating(tls);
        }
        Ok(())
    }

    fn exchange_records(&mut self) -> Result<bool, ConnectionError> {
        let Stage::Authenticating(tls) = &mut self.stage else {
            return Ok(false);
        };
        while tls.is_handshaking() {
            self.transport.write_records(tls)?;
            if !self.reader.read_records(&mut self.transport, tls)? {
                return Ok(false);
            }
        }
        match tls.alpn_protocol() {
            Some(_) => Ok(true),
            None => Err(ConnectionError::Refused(Refusal::WrongProtocol)),
        }
    }
}

/// Returns whether a verdict has arrived. A refusal is an error.
fn read_verdict(reader: &mut impl Read) -> Result<bool, ConnectionError> {
    let mut verdict = [0];
    if check_read(reader.read(&mut verdict))?.is_none() {
        return Ok(false);
    }
    preface::decode_verdict(verdict[0]).map_err(ConnectionError::RefusedByPeer)?;
    Ok(true)
}

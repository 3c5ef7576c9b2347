//! The path of one socket from TCP to an authenticated stream.
//!
//! ```text
//! dialer                              acceptor
//!   preface, TLS ClientHello     ->
//!                                <-   verdict on the preface, TLS ServerHello ... Finished
//!   TLS Certificate ... Finished ->
//!                                <-   verdict on duplicate keys (encrypted), frames
//! ```

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::{ClientConnection, ServerConnection};

use crate::config::MeshConfig;
use crate::error::ConnectionError;
use crate::hooks::LinkLayer;
use crate::preface::{self, ACCEPTED, PREFACE_BYTES, Refusal};
use crate::record::RecordTracker;
use crate::socket::{Transport, ignore_would_block};
use crate::tls;

/// A new attempt is faster than the kernel's exponential SYN retransmission after a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bytes that one handshake may receive per call, against a peer that streams useless records.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

enum Stage {
    Connecting,
    AwaitingPreface {
        preface: [u8; PREFACE_BYTES],
        received_bytes: usize,
    },
    AwaitingVerdict(Box<rustls::Connection>),
    Authenticating(Box<rustls::Connection>),
}

/// A stream whose peer has proven its key.
pub(crate) struct Authenticated {
    pub(crate) peer: usize,
    pub(crate) transport: Transport,
    pub(crate) tls: Box<rustls::Connection>,
    pub(crate) records: RecordTracker,
}

impl Authenticated {
    /// Queues the acceptor's final verdict and writes as much of it as the socket accepts.
    pub(crate) fn send_verdict(&mut self, verdict: u8) -> io::Result<()> {
        self.tls.writer().write_all(&[verdict])?;
        self.transport.write_records(&mut self.tls).map(drop)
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
    pub(crate) started_at: Instant,
    stage: Stage,
    records: RecordTracker,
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
            transport,
            peer: dialed_peer,
            is_outbound,
            started_at: now,
            stage,
            records: RecordTracker::default(),
        }
    }

    /// Performs all IO that is possible now. Returns whether the handshake is complete.
    pub(crate) fn advance_stage(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
    ) -> Result<bool, ConnectionError> {
        self.transport.advance_link(now)?;
        match self.stage {
            Stage::Connecting => self.send_preface(now, config, link_layer)?,
            Stage::AwaitingPreface { .. } => self.receive_preface(now, config, link_layer)?,
            _ => {}
        }
        self.receive_preface_verdict()?;
        if self.exchange_records()? {
            return Ok(true);
        }
        let timeout = match self.stage {
            Stage::Connecting => CONNECT_TIMEOUT,
            _ => config.handshake_timeout,
        };
        match now < self.started_at + timeout {
            true => Ok(false),
            false => Err(ConnectionError::HandshakeTimeout(timeout)),
        }
    }

    /// Converts a handshake for which [`Handshake::advance_stage`] returned `true`.
    pub(crate) fn finish_handshake(self) -> Authenticated {
        let (Some(peer), Stage::Authenticating(tls)) = (self.peer, self.stage) else {
            unreachable!("the handshake is not complete");
        };
        Authenticated {
            peer,
            transport: self.transport,
            tls,
            records: self.records,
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
        tls_config.alpn_protocols = vec![preface::encode_protocol_name(config)];
        let tls = ClientConnection::new(Arc::new(tls_config), tls::get_server_name())?;
        self.stage = Stage::AwaitingVerdict(Box::new(tls.into()));
        Ok(())
    }

    fn receive_preface(
        &mut self,
        now: Instant,
        config: &MeshConfig,
        link_layer: &mut Option<Box<dyn LinkLayer>>,
    ) -> Result<(), ConnectionError> {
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
        let verdict = preface::check_preface(config, preface);
        socket.write_all(&[verdict.map_or_else(|refusal| refusal as u8, |_| ACCEPTED)])?;
        let peer = verdict.map_err(ConnectionError::Refused)?;
        self.peer = Some(peer);
        self.open_link(now, config, link_layer, peer)?;
        let mut tls_config =
            tls::build_mutual_server_config(&config.identity, &config.peers[peer].key);
        tls_config.alpn_protocols = vec![preface::encode_protocol_name(config)];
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
        let mut received_bytes = 0;
        while received_bytes < MAX_HANDSHAKE_BYTES {
            self.transport.write_records(tls)?;
            if !tls.is_handshaking() {
                if tls.alpn_protocol().is_none() {
                    return Err(ConnectionError::Refused(Refusal::WrongProtocol));
                }
                if !self.is_outbound || read_verdict(&mut tls.reader())? {
                    return Ok(true);
                }
            }
            let mut buffer = [0; 1024];
            let Some(byte_count) = check_read(self.transport.read(&mut buffer))? else {
                break;
            };
            received_bytes += byte_count;
            let mut input = &buffer[..byte_count];
            while !input.is_empty() {
                let mut part;
                (part, input) = input.split_at(self.records.advance(input).0);
                while !part.is_empty() {
                    check_read(tls.read_tls(&mut part))?;
                }
            }
            if let Err(error) = tls.process_new_packets() {
                // The alert tells the peer the cause. The connection closes in either case.
                let _ = self.transport.write_records(tls);
                return Err(error.into());
            }
        }
        Ok(false)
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

/// Maps `WouldBlock` to `None`, and the end of the stream to an error.
pub(crate) fn check_read(result: io::Result<usize>) -> Result<Option<usize>, ConnectionError> {
    match ignore_would_block(result)? {
        Some(0) => Err(ConnectionError::ClosedByPeer),
        byte_count => Ok(byte_count),
    }
}

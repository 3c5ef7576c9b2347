//! A dialer that controls its TLS records and TCP segments.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use rustls::{ClientConnection, StreamOwned};
use vatrena_network::{Plane, tls};

use crate::support::*;

/// Returns the preface of `peer`, and a TLS client for node 0 that holds the key of `key_index`.
/// `extra_name_count` ALPN names lengthen the ClientHello.
pub fn create_dialer(
    plane: Plane,
    peer: usize,
    key_index: usize,
    extra_name_count: usize,
) -> (Vec<u8>, ClientConnection) {
    let protocol_name = [&b"VATRENA\x05"[..], &[plane as u8], &[7; 32]].concat();
    let identity = tls::Identity::new(&create_key(key_index));
    let mut config = tls::build_mutual_client_config(&identity, &create_key(0).get_public_key());
    config.alpn_protocols = vec![vec![b'x']; extra_name_count];
    config
        .alpn_protocols
        .push([&protocol_name[..], &[vatrena_network::TRANSPORT_VERSION]].concat());
    let preface = [&protocol_name[..], &create_key(peer).get_public_key().0].concat();
    (
        preface,
        ClientConnection::new(Arc::new(config), tls::get_server_name()).unwrap(),
    )
}

pub fn take_records(tls: &mut ClientConnection) -> Vec<u8> {
    let mut records = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut records).unwrap();
    }
    records
}

/// Connects as `peer`, and returns the stream with the final verdict. The mesh must be polled meanwhile.
pub fn connect_peer(
    address: SocketAddr,
    plane: Plane,
    peer: usize,
) -> (StreamOwned<ClientConnection, TcpStream>, u8) {
    let (preface, tls) = create_dialer(plane, peer, peer, 0);
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    socket.write_all(&preface).unwrap();
    let mut verdict = [0];
    socket.read_exact(&mut verdict).unwrap();
    let mut stream = StreamOwned::new(tls, socket);
    stream.read_exact(&mut verdict).unwrap();
    (stream, verdict[0])
}

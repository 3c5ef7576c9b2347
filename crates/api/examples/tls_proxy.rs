//! Terminates TLS with a raw public key (RFC 7250) on loopback, in front of a mock API whose TLS library lacks that.
//!
//! Usage: `tls_proxy LISTEN_PORT UPSTREAM_PORT`. Standard input has the 32-byte seed of the node's transport key.
//! The proxy exits when that input ends.

use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use vatrena_network::tls::{Identity, build_server_config};
use vatrena_proto::transport::HTTP2_PROTOCOL;
use vatrena_types::SecretKey;

fn main() -> Result<()> {
    let (listen_port, upstream_port) = (parse_port(1)?, parse_port(2)?);
    let mut seed = [0; 32];
    io::stdin().read_exact(&mut seed)?;
    let mut config = build_server_config(&Identity::new(&SecretKey::from_seed(seed)));
    config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let runtime = tokio::runtime::Runtime::new()?;
    let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, listen_port)))?;
    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(forward_stream(acceptor.clone(), stream, upstream_port));
        }
    });
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(())
}

fn parse_port(argument_index: usize) -> Result<u16> {
    let argument = std::env::args().nth(argument_index);
    Ok(argument
        .context("expected LISTEN_PORT and UPSTREAM_PORT")?
        .parse()?)
}

async fn forward_stream(
    acceptor: TlsAcceptor,
    stream: TcpStream,
    upstream_port: u16,
) -> io::Result<()> {
    let mut upstream = TcpStream::connect((Ipv4Addr::LOCALHOST, upstream_port)).await?;
    upstream.set_nodelay(true)?;
    stream.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut acceptor.accept(stream).await?, &mut upstream).await?;
    Ok(())
}

//! HTTP/2 over TLS 1.3, with the server pinned to its genesis key.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use hyper::{
    body::Incoming,
    client::conn::http2::{self, SendRequest},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpStream, lookup_host},
    sync::watch,
    time::sleep,
};
use tokio_rustls::TlsConnector;
use tonic::{
    body::Body,
    codegen::{BoxFuture, Service, http},
};
use vatrena_network::tls;
use vatrena_types::PublicKey;

use crate::{
    CertificateGroupId, Credential, EPOCH_KEY, call_stream::CallStream,
    handover_client::HandoverClient, ledger_client::LedgerClient, parse_stated_number,
};

const ORIGIN: &str = "https://vatrena";
/// The ALPN identifier of HTTP/2.
pub const HTTP2_PROTOCOL: &[u8] = b"h2";

/// Covers name resolution and the TCP, TLS and HTTP/2 handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time after which the next address of a name is tried as well (RFC 8305, section 5).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// A connection fails when the peer's kernel acknowledges nothing for this long. That replaces the count
/// of keepalive probes, and includes the idle time, so it leaves room for five probes.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration =
    KEEPALIVE_IDLE_TIME.saturating_add(KEEPALIVE_INTERVAL.saturating_mul(5));
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// HTTP/2 receive windows. They are large so that window updates are rare, and a log reader that
/// stalls leaves room for the connection's other streams.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// The server writes one frame per system call, so the default of 16 KiB slows log reads.
const MAX_FRAME_BYTES: u32 = 256 << 10;

/// The address of a node, and why no connection to it was opened.
#[derive(Debug, Clone, thiserror::Error)]
#[error("connection failed: {0}")]
pub struct ConnectError(pub String);

/// The generated client on one connection. It verifies no answer.
pub type RpcClient = LedgerClient<Http2Channel>;

/// Sets the TCP options of both ends of an API connection.
pub fn configure_socket(stream: &TcpStream) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))
}

/// Connects to `host:port`, and runs `handshake`. An address of the host that fails or stays silent at either
/// step does not hide its other addresses.
pub async fn connect_by_name<T, F: Future<Output = io::Result<T>>>(
    name: &str,
    handshake: impl Fn(TcpStream) -> F,
) -> io::Result<T> {
    race_addresses(lookup_host(name).await?, &handshake).await
}

async fn race_addresses<T, F: Future<Output = io::Result<T>>>(
    addresses: impl Iterator<Item = SocketAddr>,
    handshake: &impl Fn(TcpStream) -> F,
) -> io::Result<T> {
    let (mut addresses, mut attempts) = (addresses.peekable(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the name has no address");
    loop {
        if let Some(address) = addresses.next() {
            let attempt = async move { handshake(TcpStream::connect(address).await?).await };
            attempts.push(async move { (address, attempt.await) });
        }
        tokio::select! {
            attempt = attempts.next() => match attempt {
                Some((_, Ok(connection))) => return Ok(connection),
                Some((address, Err(error))) => {
                    last_error = io::Error::new(error.kind(), format!("{error} at {}", address.ip()));
                }
                None => return Err(last_error),
            },
            () = sleep(CONNECTION_ATTEMPT_DELAY), if addresses.peek().is_some() => {}
        }
    }
}

/// How to reach and authenticate one node.
pub struct Endpoint {
    pub key: PublicKey,
    is_pinned: bool,
    address: String,
    /// Differs per node, so that no node can claim the certificates that another one sends.
    pub certificate_group: CertificateGroupId,
    credential: Option<Credential>,
    connector: OnceLock<TlsConnector>,
}

impl Endpoint {
    pub fn new(key: PublicKey, address: &str) -> Self {
        Self {
            key,
            is_pinned: true,
            address: address.to_owned(),
            certificate_group: rand::random(),
            credential: None,
            connector: OnceLock::new(),
        }
    }

    /// Makes later connections present `credential`.
    pub fn set_credential(&mut self, credential: Credential) {
        self.credential = Some(credential);
        self.connector = OnceLock::new();
    }

    /// Makes later connections accept a node with any key, for a caller that asks whether it has a new one.
    pub fn unpin_key(&mut self) {
        self.is_pinned = false;
        self.connector = OnceLock::new();
    }

    /// Opens a connection, which stays open until the client and all its calls are dropped.
    pub async fn connect(&self) -> Result<RpcClient, ConnectError> {
        Ok(LedgerClient::with_origin(
            self.open_channel().await?,
            http::Uri::from_static(ORIGIN),
        ))
    }

    /// Like [`Self::connect`]. The answer to a read waits until `known_epoch` has reached the epoch that it
    /// states, which the connection's `Submit` stream causes.
    pub async fn connect_group(
        &self,
        known_epoch: watch::Receiver<u64>,
    ) -> Result<RpcClient, ConnectError> {
        let channel = Http2Channel {
            known_epoch: Some(known_epoch),
            ..self.open_channel().await?
        };
        Ok(LedgerClient::with_origin(
            channel,
            http::Uri::from_static(ORIGIN),
        ))
    }

    /// Like [`Self::connect`], for the service by which validators pass changes on.
    pub async fn connect_handover(&self) -> Result<HandoverClient<Http2Channel>, ConnectError> {
        Ok(HandoverClient::with_origin(
            self.open_channel().await?,
            http::Uri::from_static(ORIGIN),
        ))
    }

    /// Like [`Self::connect`], for the node's other services, such as gRPC health.
    pub async fn open_channel(&self) -> Result<Http2Channel, ConnectError> {
        let channel = connect_by_name(&self.address, |stream| self.perform_handshakes(stream));
        let result = tokio::time::timeout(CONNECT_TIMEOUT, channel).await;
        let result = result.unwrap_or_else(|_| {
            Err(io::Error::other(format!(
                "no handshake within {CONNECT_TIMEOUT:?}"
            )))
        });
        result.map_err(|error| ConnectError(format!("{}: {error}", self.address)))
    }

    async fn perform_handshakes(&self, stream: TcpStream) -> io::Result<Http2Channel> {
        configure_socket(&stream)?;
        let connector = self.connector.get_or_init(|| {
            let mut config = match self.is_pinned {
                true => tls::build_client_config(&self.key),
                false => tls::build_unpinned_client_config(),
            };
            config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
            if let Some(credential) = &self.credential {
                config.client_auth_cert_resolver = credential.get_resolver();
            }
            Arc::new(config).into()
        });
        let stream = connector.connect(tls::get_server_name(), stream).await?;
        let has_new_call = Arc::<AtomicBool>::default();
        let stream = CallStream::new(stream, has_new_call.clone());
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(io::Error::other)?;
        // A failure of the connection also fails every call on it, which reports the cause.
        tokio::spawn(connection);
        Ok(Http2Channel {
            sender,
            has_new_call,
            known_epoch: None,
        })
    }
}

/// One HTTP/2 connection. Unlike tonic's `Channel`, it never reconnects and adds no buffer task.
#[derive(Clone)]
pub struct Http2Channel {
    sender: SendRequest<Body>,
    has_new_call: Arc<AtomicBool>,
    known_epoch: Option<watch::Receiver<u64>>,
}

impl Service<http::Request<Body>> for Http2Channel {
    type Response = http::Response<Incoming>;
    type Error = hyper::Error;
    type Future = BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.sender.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        self.has_new_call.store(true, Relaxed);
        // The handler of the `Submit` stream makes these calls itself.
        let method = request.uri().path().strip_prefix("/vatrena.v1.Ledger/");
        let is_read = !matches!(method, Some("Submit" | "GetChanges" | "GetCertificate"));
        let known_epoch = self.known_epoch.clone().filter(|_| is_read);
        let response = self.sender.send_request(request);
        Box::pin(async move {
            let response = response.await?;
            if let Some(mut known_epoch) = known_epoch {
                let epoch = parse_stated_number(response.headers(), EPOCH_KEY);
                _ = known_epoch.wait_for(|&known| known >= epoch).await;
            }
            Ok(response)
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_or_stays_silent_does_not_hide_the_next_one() {
        // A listener with a full backlog drops every further SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full_listener = socket.listen(0).unwrap();
        let _queued_stream = TcpStream::connect(full_listener.local_addr().unwrap())
            .await
            .unwrap();
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [silent_address, address] = listeners
            .each_ref()
            .map(|listener| listener.local_addr().unwrap());
        let handshake = |stream: TcpStream| async move {
            match stream.peer_addr()? == silent_address {
                true => std::future::pending().await,
                false => stream.peer_addr(),
            }
        };
        let addresses = [full_listener.local_addr().unwrap(), silent_address, address];
        let result = tokio::time::timeout(
            CONNECT_TIMEOUT,
            race_addresses(addresses.into_iter(), &handshake),
        );
        assert_eq!(result.await.unwrap().unwrap(), address);
    }

    #[tokio::test]
    async fn idle_connection_survives_several_lost_probes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        configure_socket(&stream).unwrap();
        let socket = SockRef::from(&stream);
        let third_probe_delay =
            socket.tcp_keepalive_time().unwrap() + 2 * socket.tcp_keepalive_interval().unwrap();
        assert!(socket.tcp_user_timeout().unwrap() > Some(third_probe_delay));
    }
}

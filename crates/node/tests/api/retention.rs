//! What HTTP/2 retains for a client counts toward `api_buffer_mib`.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures_util::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        sign::{CertifiedKey, SingleCertAndKey},
    },
};
use tonic::Code;
use vatrena_client::{
    Credential, LogContent, Scope,
    proto::{GetSettlementRequest, ReadLogRequest, read_log_response::Item},
    transport::HTTP2_PROTOCOL,
};
use vatrena_network::tls;
use vatrena_node::config::NodeConfig;
use vatrena_types::testing::{derive_key, sign_without_nonce};

use crate::cluster::{Cluster, VALIDATOR_COUNT, wait_for_value};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const INITIAL_WINDOW_SIZE: u8 = 4;
const BUFFER_MIB: usize = 1;
/// With a read buffer of 8 KiB each, this many frames exceed `BUFFER_MIB`.
const FRAME_COUNT: u32 = 200;

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [
        &length[1..],
        &[kind, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

fn encode_call_headers(path: &[u8]) -> Vec<u8> {
    [
        b"\x83\x87\x04",
        &[path.len() as u8][..],
        path,
        b"\x0f\x10\x10application/grpc",
    ]
    .concat()
}

/// Returns valid frames that fill one read buffer, and that the node does not keep.
fn encode_filler() -> Vec<u8> {
    encode_frame(WINDOW_UPDATE, 0, 0, &1_u32.to_be_bytes()).repeat(640)
}

async fn start_cluster(anonymous_access: bool) -> Cluster {
    let config = NodeConfig {
        api_buffer_mib: BUFFER_MIB,
        anonymous_access,
        ..NodeConfig::default()
    };
    let cluster = Cluster::start_with_config(config).await;
    cluster.wait_for_validator(VALIDATOR_COUNT as u16 - 1).await;
    cluster
}

/// An HTTP/2 connection without a credential, or with a `read-own` credential of a member.
struct RawConnection(TlsStream<TcpStream>);

impl RawConnection {
    async fn connect(cluster: &Cluster, stream_window_bytes: u32) -> Self {
        Self::connect_as_member(cluster, stream_window_bytes, None).await
    }

    async fn connect_as_member(
        cluster: &Cluster,
        stream_window_bytes: u32,
        member: Option<&str>,
    ) -> Self {
        let validator = &cluster.network.genesis.validators[VALIDATOR_COUNT - 1];
        let mut config = tls::build_client_config(&validator.key);
        config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
        if let Some(member) = member {
            let grant = cluster
                .issue_credential(member, &[Scope::ReadOwn])
                .get_grant()
                .clone();
            let pem = Credential::issue_pem(grant, &[derive_key(member)]).into_bytes();
            let key = PrivateKeyDer::from_pem_slice(&pem).unwrap();
            let key = config.crypto_provider().key_provider.load_private_key(key);
            let certificate = CertificateDer::from_pem_slice(&pem).unwrap();
            let certified_key = CertifiedKey::new(vec![certificate], key.unwrap());
            config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(certified_key));
        }
        let stream = TcpStream::connect(&validator.api_address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let connector = TlsConnector::from(Arc::new(config));
        let mut connection = Self(
            connector
                .connect(tls::get_server_name(), stream)
                .await
                .unwrap(),
        );
        let setting = [
            &[0, INITIAL_WINDOW_SIZE][..],
            &stream_window_bytes.to_be_bytes(),
        ]
        .concat();
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        let frames = [preface, encode_frame(SETTINGS, 0, 0, &setting)].concat();
        connection.exchange_frames(&frames).await.unwrap();
        connection
    }

    /// Sends `frames`, and waits until the node has parsed them.
    async fn exchange_frames(&mut self, frames: &[u8]) -> std::io::Result<()> {
        self.0
            .write_all(&[frames, &encode_frame(PING, 0, 0, &[0; 8])].concat())
            .await?;
        self.0.flush().await?;
        let mut header = [0; 9];
        while header[3] != PING {
            self.0.read_exact(&mut header).await?;
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            self.0.read_exact(&mut vec![0; length as usize]).await?;
        }
        Ok(())
    }

    /// Sends `FRAME_COUNT` frames, each into a read buffer of its own. Returns whether the node keeps
    /// the connection open.
    async fn send_spaced_frames(&mut self, encode_next_frame: impl Fn(u32) -> Vec<u8>) -> bool {
        for index in 0..FRAME_COUNT {
            let frames = [encode_next_frame(index), encode_filler()].concat();
            if self.exchange_frames(&frames).await.is_err() {
                return false;
            }
        }
        // Evictions are 20 ms apart.
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        self.exchange_frames(&[]).await.is_ok()
    }
}

#[tokio::test]
async fn unread_frames_are_charged_for_their_read_buffers() {
    let cluster = start_cluster(true).await;
    let headers = encode_call_headers(b"/vatrena.v1.Ledger/Submit");
    // With a window of 0, the stream cannot send its first response, and reads no request.
    for (window_bytes, stays_open) in [(1 << 20, true), (0, false)] {
        let mut connection = RawConnection::connect(&cluster, window_bytes).await;
        let frame = encode_frame(HEADERS, END_HEADERS, 1, &headers);
        connection.exchange_frames(&frame).await.unwrap();
        let encode_request = |_| encode_frame(DATA, 0, 1, &[0; 5]);
        let is_open = connection.send_spaced_frames(encode_request).await;
        assert_eq!(is_open, stays_open, "window_bytes is {window_bytes}");
    }
}

#[tokio::test]
async fn indexed_pseudo_headers_are_charged_with_and_without_access() {
    for anonymous_access in [true, false] {
        let cluster = start_cluster(anonymous_access).await;
        // `:path` is a literal without indexing, or with it.
        for (path_prefix, stays_open) in [(0x04, true), (0x44, false)] {
            let mut connection = RawConnection::connect(&cluster, 1 << 20).await;
            let padding = [&b"\x00\x01a\x7f\x81\x07"[..], &[b'a'; 1 << 10]].concat();
            let headers = [&[0x83, 0x87, path_prefix, 1, b'/'][..], &padding].concat();
            let encode_request =
                |index| encode_frame(HEADERS, END_HEADERS | END_STREAM, 2 * index + 1, &headers);
            let is_open = connection.send_spaced_frames(encode_request).await;
            assert_eq!(
                is_open, stays_open,
                "anonymous_access is {anonymous_access}"
            );
        }
    }
}

async fn settle_payments(cluster: &Cluster, payee: &str, payment_count: u64) {
    for sequences in Vec::from_iter(1..=payment_count).chunks(250) {
        join_all(sequences.iter().map(|&sequence| {
            cluster.settle_transaction(cluster.network.sign_payment("alice", sequence, payee, 1))
        }))
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sole_reader_receives_each_settlement_once_with_the_smallest_buffer_limit() {
    const PAYMENT_COUNT: u64 = 20_000;
    let cluster = Cluster::start_with_config(NodeConfig {
        api_buffer_mib: 1,
        anonymous_access: true,
        ..NodeConfig::default()
    })
    .await;
    settle_payments(&cluster, "bob", PAYMENT_COUNT).await;
    let mut rpc_client = cluster.connect_directly(VALIDATOR_COUNT as u16 - 1).await;
    let request = ReadLogRequest {
        content: LogContent::Settlements.into(),
        ..ReadLogRequest::default()
    };
    let mut reader = rpc_client.read_log(request).await.unwrap().into_inner();
    let mut transactions = HashSet::new();
    while transactions.len() < PAYMENT_COUNT as usize {
        if let Some(Item::Settlement(settlement)) = reader.message().await.unwrap().unwrap().item {
            assert!(transactions.insert(settlement.transaction.to_vec()));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_settlement_proofs_are_charged() {
    const PAYMENT_COUNT: u64 = 2_000;
    let cluster = Cluster::start_with_config(NodeConfig {
        api_buffer_mib: 8,
        anonymous_access: true,
        ..NodeConfig::default()
    })
    .await;
    settle_payments(&cluster, "bob", PAYMENT_COUNT).await;
    let mut rpc_client = cluster.connect_directly(VALIDATOR_COUNT as u16 - 1).await;
    let request = ReadLogRequest {
        content: LogContent::Settlements.into(),
        ..ReadLogRequest::default()
    };
    let mut slow_reader = rpc_client.read_log(request).await.unwrap().into_inner();

    assert_stalled_streams_are_evicted(&cluster, None).await;

    let mut settlement_count = 0;
    while settlement_count < PAYMENT_COUNT {
        let item = slow_reader.message().await.unwrap().unwrap().item;
        settlement_count += u64::from(matches!(item, Some(Item::Settlement(_))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn proofs_are_charged_if_the_stream_stalls_during_their_read() {
    // The streams hold proofs only if those are in their second chunk, which hedged copies can prevent.
    for _ in 0..5 {
        let cluster = start_with_proofs_after_large_payments().await;
        let eviction = assert_stalled_streams_are_evicted(&cluster, Some("member-1"));
        if tokio::time::timeout(Duration::from_secs(20), eviction)
            .await
            .is_ok()
        {
            return;
        }
    }
    panic!("the stalled connection was not closed with any of five logs");
}

async fn start_with_proofs_after_large_payments() -> Cluster {
    let cluster = Cluster::start_with_config(NodeConfig {
        api_buffer_mib: 8,
        ..NodeConfig::default()
    })
    .await;
    cluster.open_account("member-1", 1, "carol").await;
    // These fill the first chunk without adding items, so the second read starts before the stream stalls.
    join_all((10_000..10_036).map(|sequence| {
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        let (body, key) = (*payment.get_body(), derive_key("alice"));
        cluster.settle_transaction(sign_without_nonce(body, None, &vec![0; 60_000], &key))
    }))
    .await;
    settle_payments(&cluster, "carol", 2_000).await;
    cluster.wait_for_validator(VALIDATOR_COUNT as u16 - 1).await;
    cluster
}

/// Opens streams of settlements with a window of 0, and waits until the node closes their connection.
async fn assert_stalled_streams_are_evicted(cluster: &Cluster, member: Option<&str>) {
    // Together they hold about 32 MiB of proofs.
    const STREAM_COUNT: u32 = 16;
    let headers = encode_call_headers(b"/vatrena.v1.Ledger/ReadLog");
    // The gRPC encoding of a `ReadLogRequest`.
    let message = [0, 0, 0, 0, 2, 0x10, LogContent::Settlements as u8];
    let mut frames = Vec::new();
    for stream_id in (0..STREAM_COUNT).map(|index| 2 * index + 1) {
        frames.extend(encode_frame(HEADERS, END_HEADERS, stream_id, &headers));
        frames.extend(encode_frame(DATA, END_STREAM, stream_id, &message));
    }
    let mut stalled_connection = RawConnection::connect_as_member(cluster, 0, member).await;
    wait_for_value("the stalled connection is closed", async || {
        let unsent_frames = std::mem::take(&mut frames);
        stalled_connection
            .exchange_frames(&unsent_frames)
            .await
            .err()
    })
    .await;
}

#[tokio::test]
async fn errors_quote_only_the_start_of_their_input() {
    let cluster = Cluster::start().await;
    let mut rpc_client = cluster.connect_directly(0).await;
    let request = GetSettlementRequest {
        payer: "\x7f".repeat(100_000),
        ..GetSettlementRequest::default()
    };
    let status = rpc_client.get_settlement(request).await.unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument, "{status}");
    assert!(
        status.message().len() < 2_000 && status.message().ends_with("letter or digit"),
        "{status}"
    );
}

//! What the gateway does with the connections of hubs and load balancers.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, HandshakeKind, RootCertStore, StreamOwned};

use super::*;

const CERTIFICATE_VALIDITY: Duration = Duration::from_secs(10);

/// Returns the TLS configuration of the hub of gateway 0, which resumes sessions.
fn create_tls_config(devnet: &Devnet) -> Arc<ClientConfig> {
    let get_path = |name| devnet.get_directory().join("gateway-0").join(name);
    let mut roots = RootCertStore::empty();
    (roots.add(CertificateDer::from_pem_file(get_path("ca.pem")).unwrap())).unwrap();
    let chain = vec![CertificateDer::from_pem_file(get_path("hub.pem")).unwrap()];
    let key = PrivateKeyDer::from_pem_file(get_path("hub.key")).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    builder.with_client_auth_cert(chain, key).unwrap().into()
}

/// Sends `request` over HTTP/1.1 on a new connection, and returns the start of the answer.
fn send_raw_request(
    devnet: &Devnet,
    config: &Arc<ClientConfig>,
    request: &str,
) -> (String, Option<HandshakeKind>) {
    let url = read_endpoint(devnet, 0).url;
    let socket = TcpStream::connect(url.trim_start_matches("https://")).unwrap();
    let connection = ClientConnection::new(config.clone(), "localhost".try_into().unwrap());
    let mut stream = StreamOwned::new(connection.unwrap(), socket);
    stream.write_all(request.as_bytes()).unwrap();
    let mut status_line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut status_line).unwrap();
    let status_line = String::from_utf8(status_line.into()).unwrap();
    (status_line, stream.conn.handshake_kind())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_expired_certificate_pays_nothing_on_an_open_or_a_resumed_connection() {
    let mut devnet = start_devnet();
    let mut parameters = CertificateParams::default();
    (parameters.distinguished_name).push(DnType::CommonName, "second authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let roots = devnet.read_file("gateway-0/ca.pem") + &authority.pem();
    devnet.write_file("gateway-0/ca.pem", roots);
    devnet.restart_with_options("--gateways");
    let valid_hub = Hub::open_connection(&devnet, 0).await;

    let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    let expires_at = SystemTime::now() + CERTIFICATE_VALIDITY;
    parameters.not_after =
        rcgen::date_time_ymd(1970, 1, 1) + expires_at.duration_since(UNIX_EPOCH).unwrap();
    let certificate = parameters.signed_by(&key, &authority).unwrap();
    devnet.write_file("gateway-0/hub.pem", certificate.pem());
    devnet.write_file("gateway-0/hub.key", key.serialize_pem());
    let hub = Hub::open_connection(&devnet, 0).await;
    let config = create_tls_config(&devnet);
    let handshakes = [(); 2]
        .map(|()| send_raw_request(&devnet, &config, "GET /ready HTTP/1.1\r\nHost: a\r\n\r\n").1);

    while SystemTime::now() < expires_at + Duration::from_secs(1) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let payment = format_payment("T1", "1.00", false);
    let answer = hub.client.send_request("/v1/messages", Some(payment)).await;
    let (code, body) = answer.unwrap();
    assert!(code == 403 && body.contains("expired"), "{code} {body}");
    assert!(!handshakes.contains(&Some(HandshakeKind::Resumed)));
    while hub.client.send_request("/ready", None).await.is_ok() {
        assert!(
            SystemTime::now() < expires_at + Duration::from_secs(60),
            "the connection stays open"
        );
    }
    // Another amount settles under the same id, so the first payment was not sent.
    let payment = format_payment("T1", "2.00", false);
    assert_eq!(valid_hub.post_message(&payment).await, "ACSC");
}

#[test]
fn a_stalled_upload_may_be_resent_and_every_form_of_a_probe_is_answered() {
    let devnet = start_devnet();
    let request = "POST /v1/messages HTTP/1.1\r\nHost: a\r\nContent-Type: application/xml\r\n\
                   Content-Length: 100\r\n\r\n<";
    let (status_line, _) = send_raw_request(&devnet, &create_tls_config(&devnet), request);

    let config: toml::Table = devnet.read_file("gateway-0/gateway.toml").parse().unwrap();
    for method in ["OPTIONS", "GET"].repeat(10) {
        let mut stream = TcpStream::connect(config["operator_listen"].as_str().unwrap()).unwrap();
        let request = format!("{method} /ready HTTP/1.0\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(
            answer.starts_with("HTTP/1.0 200") || answer.starts_with("HTTP/1.0 503"),
            "{method}: {answer}"
        );
    }
    assert_eq!(status_line, "HTTP/1.1 503");
}

#[test]
fn metrics_are_not_served_under_an_unknown_host_name() {
    let devnet = start_devnet();
    let config: toml::Table = devnet.read_file("gateway-0/gateway.toml").parse().unwrap();
    for (host, expected) in [
        ("localhost", "HTTP/1.0 200"),
        ("other.example", "HTTP/1.0 421"),
    ] {
        let mut stream = TcpStream::connect(config["operator_listen"].as_str().unwrap()).unwrap();
        write!(stream, "GET /metrics HTTP/1.0\r\nHost: {host}\r\n\r\n").unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with(expected), "{host}: {answer}");
    }
}

//! The server's TLS configuration.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::version::TLS13;
use rustls::{RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use vatrena_keys::file::read_private_file;

use crate::GatewayConfig;

pub fn create_provider() -> Arc<CryptoProvider> {
    aws_lc_rs::default_provider().into()
}

/// Authenticates the hub's connections.
#[derive(Clone)]
pub struct HubAcceptor {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl HubAcceptor {
    /// The certificate is `None` with `anonymous_access`.
    pub async fn accept_stream(
        &self,
        stream: TcpStream,
    ) -> std::io::Result<(TlsStream<TcpStream>, Option<HubCertificate>)> {
        let verified_at_s = UnixTime::now().as_secs();
        let stream = self.acceptor.accept(stream).await?;
        let chain = stream.get_ref().1.peer_certificates();
        let certificate = chain.map(|chain| HubCertificate {
            chain: chain.to_vec(),
            verifier: self.verifier.clone(),
            verified_at_s: verified_at_s.into(),
        });
        Ok((stream, certificate))
    }
}

/// The certificate chain of an open connection, which may outlive it.
pub struct HubCertificate {
    chain: Vec<CertificateDer<'static>>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// The validity of a certificate is stated in whole seconds, so one check in each suffices.
    verified_at_s: AtomicU64,
}

impl HubCertificate {
    /// Fails if a handshake with this chain would fail now.
    pub fn check_validity(&self) -> Result<(), rustls::Error> {
        let now = UnixTime::now();
        if self.verified_at_s.load(Relaxed) != now.as_secs() {
            let (certificate, intermediates) =
                (self.chain.split_first()).ok_or(rustls::Error::NoCertificatesPresented)?;
            (self.verifier).verify_client_cert(certificate, intermediates, now)?;
            self.verified_at_s.store(now.as_secs(), Relaxed);
        }
        Ok(())
    }
}

pub fn create_acceptor(config: &GatewayConfig) -> Result<HubAcceptor> {
    let describe_file = |key: &str, path: &Path| format!("cannot use {key} {}", path.display());
    let verifier = match config.anonymous_access {
        true => WebPkiClientVerifier::no_client_auth(),
        false => {
            let roots = read_roots(&config.client_ca_file)
                .with_context(|| describe_file("client_ca_file", &config.client_ca_file))?;
            WebPkiClientVerifier::builder_with_provider(roots.into(), create_provider()).build()?
        }
    };
    let chain = read_certificates(&config.certificate_file)
        .with_context(|| describe_file("certificate_file", &config.certificate_file))?;
    let create_config = || -> Result<ServerConfig> {
        let key = PrivateKeyDer::from_pem_slice(read_private_file(&config.key_file)?.as_bytes())?;
        Ok(ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)?)
    };
    let mut server_config =
        create_config().with_context(|| describe_file("key_file", &config.key_file))?;
    server_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A resumed session would keep the certificate of its first handshake, also after a renewal.
    server_config.session_storage = Arc::new(NoServerSessionStorage {});
    server_config.send_tls13_tickets = 0;
    Ok(HubAcceptor {
        acceptor: Arc::new(server_config).into(),
        verifier,
    })
}

pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
    ensure!(!certificates.is_empty(), "it has no certificate in PEM");
    Ok(certificates)
}

pub fn read_roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots.add(certificate)?;
    }
    Ok(roots)
}

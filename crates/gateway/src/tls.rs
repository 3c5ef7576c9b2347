//! The server's TLS configuration.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, PrivateKeyDer, UnixTime, pem::PemObject,
};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::version::TLS13;
use rustls::{RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use vatrena_keys::file::read_private_file;
use vatrena_types::Digest;

use crate::GatewayConfig;
use crate::hubs::compute_fingerprint;
use crate::validity::{Validity, find_next_update_s, is_revoked};

pub fn create_provider() -> Arc<CryptoProvider> {
    aws_lc_rs::default_provider().into()
}

/// Authenticates the hub's connections.
pub struct HubAcceptor {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    pub server_validity: Validity,
    /// The label of each kind of certificate or list, and the Unix time in seconds at which the first of them expires.
    pub expiries: Vec<(&'static str, i64)>,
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
        let certificate = chain.map(|chain| {
            Ok::<_, std::io::Error>(HubCertificate {
                fingerprint: compute_fingerprint(&chain[0]).map_err(std::io::Error::other)?,
                chain: chain.to_vec(),
                verified_at_s: verified_at_s.into(),
            })
        });
        let certificate = certificate.transpose()?;
        Ok((stream, certificate))
    }

    /// Fails if a handshake with `certificate` would fail now.
    pub fn check_certificate(&self, certificate: &HubCertificate) -> Result<(), rustls::Error> {
        let (now, chain) = (UnixTime::now(), &certificate.chain);
        if certificate.verified_at_s.load(Relaxed) != now.as_secs() {
            (self.verifier).verify_client_cert(&chain[0], &chain[1..], now)?;
            certificate.verified_at_s.store(now.as_secs(), Relaxed);
        }
        Ok(())
    }
}

/// The certificate chain of an open connection, which may outlive it and its authority.
pub struct HubCertificate {
    /// Never empty.
    chain: Vec<CertificateDer<'static>>,
    pub fingerprint: Digest,
    /// The validity of a certificate is stated in whole seconds, so one check in each suffices.
    verified_at_s: AtomicU64,
}

pub fn create_acceptor(config: &GatewayConfig) -> Result<HubAcceptor> {
    let describe_file = |key: &str, path: &Path| format!("cannot use {key} {}", path.display());
    let mut expiries = Vec::new();
    let verifier = match config.anonymous_access {
        true => WebPkiClientVerifier::no_client_auth(),
        false => create_verifier(&config.client_ca_file, &mut expiries)
            .with_context(|| describe_file("client_ca_file", &config.client_ca_file))?,
    };
    let (server_validity, chain) = read_certificates(&config.certificate_file)
        .and_then(|chain| Ok((Validity::from_certificates(&chain)?, chain)))
        .with_context(|| describe_file("certificate_file", &config.certificate_file))?;
    expiries.push(("server_certificate", server_validity.ends_at_s));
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
        server_validity,
        expiries,
    })
}

/// Trusts the authorities in the file at `path`. If it has a revocation list, every authority of a chain needs one.
fn create_verifier(
    path: &Path,
    expiries: &mut Vec<(&'static str, i64)>,
) -> Result<Arc<dyn ClientCertVerifier>> {
    let (lists, authorities) = (read_revocation_lists(path)?, read_certificates(path)?);
    let validity = Validity::from_certificates(&authorities)?;
    expiries.push(("client_authority", validity.ends_at_s));
    expiries.extend(find_next_update_s(&lists)?.map(|time_s| ("revocation_list", time_s)));
    // The verifier applies no list to a root.
    let mut roots = RootCertStore::empty();
    for authority in authorities {
        if !is_revoked(&authority, &lists)? {
            roots.add(authority)?;
        }
    }
    let builder = WebPkiClientVerifier::builder_with_provider(roots.into(), create_provider());
    Ok(builder.with_crls(lists).build()?)
}

/// The PEM parser skips what it does not recognize, so this fails if it may have skipped a list.
fn read_revocation_lists(path: &Path) -> Result<Vec<CertificateRevocationListDer<'static>>> {
    let text = String::from_utf8(std::fs::read(path)?)
        .context("it is not PEM text; convert a list in DER with `openssl crl -inform DER`")?;
    let lists: Vec<_> = CertificateRevocationListDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .context("it is not valid PEM")?;
    ensure!(
        lists.len() == text.matches("BEGIN X509 CRL").count(),
        "a revocation list is not valid PEM; its -----BEGIN must be at the start of a line"
    );
    Ok(lists)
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

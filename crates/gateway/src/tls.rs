//! The server's TLS configuration.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;
use vatrena_keys::file::read_private_file;

use crate::GatewayConfig;

pub fn create_provider() -> Arc<CryptoProvider> {
    aws_lc_rs::default_provider().into()
}

pub fn create_acceptor(config: &GatewayConfig) -> Result<TlsAcceptor> {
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
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?)
    };
    let mut server_config =
        create_config().with_context(|| describe_file("key_file", &config.key_file))?;
    server_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(server_config).into())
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

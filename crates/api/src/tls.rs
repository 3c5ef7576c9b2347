//! The server side of TLS 1.3, for two kinds of client.
//!
//! A client that offers raw public keys (RFC 7250) gets the node's key. Most gRPC libraries cannot,
//! and get a self-signed ECDSA P-256 certificate instead. The node's key endorses that certificate,
//! so it too can be checked against the genesis file.

use std::{io, sync::Arc};

use anyhow::Result;
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType};
use tokio::net::TcpStream;
use tokio_rustls::{
    LazyConfigAcceptor,
    rustls::{
        ServerConfig,
        pki_types::PrivatePkcs8KeyDer,
        server::{Acceptor, CertificateType},
        sign::{CertifiedKey, SingleCertAndKey},
    },
    server::TlsStream,
};
use vatrena_client::transport::HTTP2_PROTOCOL;
use vatrena_network::tls::{Identity, build_server_config};
use vatrena_types::SecretKey;

/// The DNS name in the certificate of every node. Nodes are identified by key, not by name.
const SERVER_NAME: &str = "vatrena";
/// The node's key signs the certificate's DER `SubjectPublicKeyInfo` under this domain.
const ENDORSEMENT_DOMAIN: &str = "vatrena/1/api-certificate";
/// The signature follows in hexadecimal, in a subject alternative name.
const ENDORSEMENT_URI_PREFIX: &str = "vatrena:endorsement:";

pub(crate) struct TlsAcceptor {
    raw_key_config: Arc<ServerConfig>,
    certificate_config: Arc<ServerConfig>,
}

impl TlsAcceptor {
    pub fn new(secret_key: &SecretKey) -> Result<Self> {
        let mut raw_key_config = build_server_config(&Identity::new(secret_key));
        raw_key_config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];

        let key_pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let endorsement =
            secret_key.sign_message(ENDORSEMENT_DOMAIN, &key_pair.subject_public_key_info());
        let mut parameters = CertificateParams::new([SERVER_NAME.to_owned()])?;
        parameters.subject_alt_names.push(SanType::URI(
            format!("{ENDORSEMENT_URI_PREFIX}{endorsement}").try_into()?,
        ));
        let certified_key = CertifiedKey::from_der(
            vec![parameters.self_signed(&key_pair)?.into()],
            PrivatePkcs8KeyDer::from(key_pair.serialize_der()).into(),
            raw_key_config.crypto_provider(),
        )?;
        let mut certificate_config = raw_key_config.clone();
        certificate_config.cert_resolver = Arc::new(SingleCertAndKey::from(certified_key));
        Ok(Self {
            raw_key_config: Arc::new(raw_key_config),
            certificate_config: Arc::new(certificate_config),
        })
    }

    pub async fn accept_stream(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let offered_types = handshake
            .client_hello()
            .server_cert_types()
            .unwrap_or_default();
        let config = match offered_types.contains(&CertificateType::RawPublicKey) {
            true => &self.raw_key_config,
            false => &self.certificate_config,
        };
        handshake.into_stream(config.clone()).await
    }
}

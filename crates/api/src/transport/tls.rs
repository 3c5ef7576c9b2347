//! The server side of TLS 1.3, for two kinds of client.
//!
//! A client that offers raw public keys (RFC 7250) gets the node's key. Most gRPC libraries cannot,
//! and get a self-signed ECDSA P-256 certificate instead. The node's key endorses that certificate,
//! so it too can be checked against the genesis file.
//!
//! The handshake proves only that the client holds its certificate's key. Whether that certificate
//! is a valid credential is decided afterwards, so that a call can return the reason.

use std::{io, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{
    LazyConfigAcceptor,
    rustls::{
        DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
        SignatureScheme,
        client::danger::HandshakeSignatureValid,
        crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature},
        pki_types::{CertificateDer, UnixTime},
        server::{
            Acceptor, CertificateType, NoServerSessionStorage,
            danger::{ClientCertVerified, ClientCertVerifier},
        },
        sign::{CertifiedKey, SingleCertAndKey},
        version,
    },
    server::TlsStream,
};
use vatrena_network::tls::{Identity, build_server_config};
use vatrena_proto::transport::HTTP2_PROTOCOL;
use vatrena_replica::Membership;
use vatrena_runtime::SharedWatch;
use vatrena_types::SecretKey;

use super::certificate::derive_certificate;

/// rustls keeps a client's certificates for as long as its connection.
const MAX_CHAIN_BYTES: usize = 8 << 10;

/// Accepts connections with the transport key that is in force.
pub(crate) struct TlsAcceptor {
    state: Mutex<(SharedWatch<Membership>, KeyAcceptor)>,
    requests_credential: bool,
}

impl TlsAcceptor {
    pub fn new(mut membership: SharedWatch<Membership>, requests_credential: bool) -> Result<Self> {
        let acceptor =
            KeyAcceptor::new(&membership.take_value().transport_key, requests_credential)?;
        Ok(Self {
            state: Mutex::new((membership, acceptor)),
            requests_credential,
        })
    }

    pub async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> Result<TlsStream<S>> {
        let acceptor = {
            let (updates, acceptor) = &mut *self.state.lock();
            if let Some(membership) = updates.take_update() {
                *acceptor = KeyAcceptor::new(&membership.transport_key, self.requests_credential)?;
            }
            acceptor.clone()
        };
        Ok(acceptor.accept_stream(stream).await?)
    }
}

#[derive(Clone)]
struct KeyAcceptor {
    raw_key_config: Arc<ServerConfig>,
    certificate_config: Arc<ServerConfig>,
}

impl KeyAcceptor {
    fn new(transport_key: &SecretKey, requests_credential: bool) -> Result<Self> {
        let mesh_config = build_server_config(&Identity::new(transport_key));
        let provider = CryptoProvider {
            // gRPC's C core offers only P-256 before version 1.83.
            kx_groups: vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1],
            ..CryptoProvider::clone(mesh_config.crypto_provider())
        };
        let verifier = KeyPossessionVerifier {
            algorithms: provider.signature_verification_algorithms,
            requests_credential,
        };
        let mut raw_key_config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(Arc::new(verifier))
            .with_cert_resolver(mesh_config.cert_resolver);
        // Without resumption, every connection proves its credential.
        raw_key_config.session_storage = Arc::new(NoServerSessionStorage {});
        raw_key_config.send_tls13_tickets = 0;
        raw_key_config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];

        let (certificate, private_key) = derive_certificate(transport_key)?;
        let certified_key = CertifiedKey::from_der(
            vec![certificate],
            private_key.into(),
            raw_key_config.crypto_provider(),
        )?;
        let mut certificate_config = raw_key_config.clone();
        certificate_config.cert_resolver = Arc::new(SingleCertAndKey::from(certified_key));
        Ok(Self {
            raw_key_config: Arc::new(raw_key_config),
            certificate_config: Arc::new(certificate_config),
        })
    }

    pub async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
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

/// Accepts no certificate, or any of a limited size whose key signs the handshake.
#[derive(Debug)]
struct KeyPossessionVerifier {
    algorithms: WebPkiSupportedAlgorithms,
    requests_credential: bool,
}

impl ClientCertVerifier for KeyPossessionVerifier {
    fn offer_client_auth(&self) -> bool {
        self.requests_credential
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let chain_bytes: usize = (intermediates.iter().chain([certificate]))
            .map(|entry| size_of_val(entry) + entry.len())
            .sum();
        if chain_bytes > MAX_CHAIN_BYTES {
            return Err(Error::General(format!(
                "the client's certificates take {chain_bytes} bytes, expected at most {MAX_CHAIN_BYTES}"
            )));
        }
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::{
        TlsConnector,
        rustls::pki_types::{PrivateKeyDer, pem::PemObject},
    };
    use vatrena_network::tls::{build_client_config, get_server_name};
    use vatrena_proto::{Credential, Grant};
    use vatrena_types::{
        Digest,
        testing::{derive_key, parse_account},
    };

    use super::*;

    #[test]
    fn oversized_certificate_chain_is_refused() {
        let verifier = KeyPossessionVerifier {
            algorithms: aws_lc_rs::default_provider().signature_verification_algorithms,
            requests_credential: true,
        };
        let certificate = CertificateDer::from(vec![0; 1 << 10]);
        for (intermediate_count, is_accepted) in [(2, true), (60, false)] {
            let intermediates = vec![certificate.clone(); intermediate_count];
            let result = verifier.verify_client_cert(&certificate, &intermediates, UnixTime::now());
            assert_eq!(result.is_ok(), is_accepted);
        }
    }

    /// A validator sees the certificates of other members' clients, but not their keys.
    #[tokio::test]
    async fn a_certificate_is_of_no_use_without_its_key() {
        let node_key = derive_key("validator-0");
        let acceptor = KeyAcceptor::new(&node_key, true).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let grant = Grant::create_unrestricted(Digest::ZERO, parse_account("member-0"));
        let [seen, own] =
            [(); 2].map(|()| Credential::issue_pem(grant.clone(), &[derive_key("member-0")]));
        for (key_file, is_accepted) in [(&seen, true), (&own, false)] {
            let certificate = CertificateDer::from_pem_slice(seen.as_bytes()).unwrap();
            let key = PrivateKeyDer::from_pem_slice(key_file.as_bytes()).unwrap();
            let key = aws_lc_rs::sign::any_supported_type(&key).unwrap();
            let mut config = build_client_config(&node_key.get_public_key());
            config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(CertifiedKey::new(
                vec![certificate],
                key,
            )));
            let stream = TcpStream::connect(listener.local_addr().unwrap())
                .await
                .unwrap();
            let (_client, result) = tokio::join!(
                TlsConnector::from(Arc::new(config)).connect(get_server_name(), stream),
                acceptor.accept_stream(listener.accept().await.unwrap().0),
            );
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        }
    }
}

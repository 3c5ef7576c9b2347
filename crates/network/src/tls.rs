//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) in place of certificates.
//!
//! There is no certificate authority and no host name check: each side accepts exactly one key,
//! known in advance from the genesis file, and verifies the handshake signature under it. Session
//! resumption is off, so every connection proves the key.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, WantsClientCert};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, ConfigBuilder, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme, version,
};
use vatrena_types::{PublicKey, SecretKey};

/// DER of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// DER of an Ed25519 PKCS #8 private key up to the seed (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

/// A node's key pair in the form that TLS uses.
#[derive(Clone, Debug)]
pub struct Identity {
    public_key: PublicKey,
    pub(crate) secret_key: SecretKey,
    certified_key: Arc<CertifiedKey>,
}

impl Identity {
    pub fn new(secret_key: &SecretKey) -> Self {
        let public_key = secret_key.get_public_key();
        let private_key =
            PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &secret_key.get_seed()].concat());
        let signing_key = PROVIDER
            .key_provider
            .load_private_key(private_key.into())
            .expect("every 32-byte seed is an Ed25519 private key");
        let chain = vec![CertificateDer::from(encode_public_key(&public_key))];
        Self {
            public_key,
            secret_key: secret_key.clone(),
            certified_key: Arc::new(CertifiedKey::new(chain, signing_key)),
        }
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }
}

/// Configures a server that proves `identity` to anonymous clients. The caller sets ALPN.
pub fn build_server_config(identity: &Identity) -> ServerConfig {
    build_server_config_with(identity, Arc::new(NoClientAuth))
}

/// Configures a server that proves `identity` and accepts only the holder of `client_key`.
pub fn build_mutual_server_config(identity: &Identity, client_key: &PublicKey) -> ServerConfig {
    build_server_config_with(identity, PinnedKey::new(client_key))
}

/// Configures an anonymous client that accepts only the holder of `server_key`. The caller sets
/// ALPN.
pub fn build_client_config(server_key: &PublicKey) -> ClientConfig {
    finish_client_config(start_client_config(PinnedKey::new(server_key)).with_no_client_auth())
}

/// Configures an anonymous client that accepts every server, for answers that prove themselves.
pub fn build_unpinned_client_config() -> ClientConfig {
    finish_client_config(start_client_config(Arc::new(AnyKey)).with_no_client_auth())
}

/// Configures a client that proves `identity` and accepts only the holder of `server_key`.
pub fn build_mutual_client_config(identity: &Identity, server_key: &PublicKey) -> ClientConfig {
    let resolver = AlwaysResolvesClientRawPublicKeys::new(identity.certified_key.clone());
    finish_client_config(
        start_client_config(PinnedKey::new(server_key))
            .with_client_cert_resolver(Arc::new(resolver)),
    )
}

/// Returns the name to connect with. It is neither sent nor checked.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from("vatrena.invalid").expect("the constant is a valid DNS name")
}

fn build_server_config_with(
    identity: &Identity,
    client_verifier: Arc<dyn ClientCertVerifier>,
) -> ServerConfig {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(identity.certified_key.clone());
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(client_verifier)
        .with_cert_resolver(Arc::new(resolver));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

fn start_client_config(
    verifier: Arc<dyn ServerCertVerifier>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(verifier)
}

fn finish_client_config(mut config: ClientConfig) -> ClientConfig {
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

fn encode_public_key(key: &PublicKey) -> Vec<u8> {
    [PUBLIC_KEY_PREFIX, &key.0].concat()
}

/// Accepts one raw public key, as a client's or a server's.
#[derive(Debug)]
struct PinnedKey {
    key: PublicKey,
    encoded_key: SubjectPublicKeyInfoDer<'static>,
}

impl PinnedKey {
    fn new(key: &PublicKey) -> Arc<Self> {
        Arc::new(Self {
            key: *key,
            encoded_key: encode_public_key(key).into(),
        })
    }

    fn check_key(&self, presented_key: &CertificateDer<'_>) -> Result<(), Error> {
        match presented_key.as_ref() == self.encoded_key.as_ref() {
            true => Ok(()),
            false => Err(Error::General(format!(
                "the peer's key is not the expected {}",
                self.key
            ))),
        }
    }

    fn check_signature(
        &self,
        message: &[u8],
        _presented_key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &self.encoded_key, signature, algorithms)
    }
}

/// Accepts whichever raw public key a server presents and proves.
#[derive(Debug)]
struct AnyKey;

impl AnyKey {
    fn check_signature(
        &self,
        message: &[u8],
        presented_key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(
            message,
            &presented_key.as_ref().into(),
            signature,
            algorithms,
        )
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.check_signature(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(presented_key)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PinnedKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(presented_key)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    fn create_identity(seed: u8) -> Identity {
        Identity::new(&SecretKey::from_seed([seed; 32]))
    }

    /// An identity that presents the public key of `victim` and signs with another key.
    fn create_impostor(victim: &Identity) -> Identity {
        let signing_key = create_identity(99).certified_key.key.clone();
        let certified_key = CertifiedKey::new(victim.certified_key.cert.clone(), signing_key);
        Identity {
            public_key: victim.public_key,
            certified_key: Arc::new(certified_key),
            ..create_identity(99)
        }
    }

    fn run_handshake(client: ClientConfig, server: ServerConfig) -> Result<(), Error> {
        let mut sender = Connection::from(ClientConnection::new(client.into(), get_server_name())?);
        let mut receiver = Connection::from(ServerConnection::new(server.into())?);
        while sender.is_handshaking() || receiver.is_handshaking() {
            let mut records = Vec::new();
            sender.write_tls(&mut records).unwrap();
            receiver.read_tls(&mut &records[..]).unwrap();
            receiver.process_new_packets()?;
            std::mem::swap(&mut sender, &mut receiver);
        }
        Ok(())
    }

    #[test]
    fn anonymous_client_accepts_only_the_holder_of_the_pinned_key() {
        let server = create_identity(1);
        let connect = |identity: &Identity| {
            run_handshake(
                build_client_config(&server.public_key),
                build_server_config(identity),
            )
        };
        assert_eq!(connect(&server), Ok(()));
        assert!(connect(&create_identity(2)).is_err());
        assert!(connect(&create_impostor(&server)).is_err());
    }

    #[test]
    fn mutual_server_accepts_only_the_holder_of_the_pinned_key() {
        let (server, client) = (create_identity(1), create_identity(2));
        let accept = |config| {
            run_handshake(
                config,
                build_mutual_server_config(&server, &client.public_key),
            )
        };
        let build_config = |identity| build_mutual_client_config(identity, &server.public_key);
        let (stranger, impostor) = (create_identity(3), create_impostor(&client));
        assert_eq!(accept(build_config(&client)), Ok(()));
        assert!(accept(build_config(&stranger)).is_err());
        assert!(accept(build_config(&impostor)).is_err());
        assert!(accept(build_client_config(&server.public_key)).is_err());
    }
}

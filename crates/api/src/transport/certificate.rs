//! The X.509 certificate of a node's API.
//!
//! A gRPC channel has it as its only trust root, and TLS libraries compare a self-signed root byte by byte. So the
//! whole certificate is a function of the transport key, which takes the deterministic signatures of RFC 6979.

use anyhow::Result;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    CertificateParams, DnType, KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType,
    SignatureAlgorithm,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use vatrena_types::{Digest, SecretKey};

/// The DNS name in the certificate of every node. Nodes are identified by key, not by name.
const SERVER_NAME: &str = "vatrena";
const KEY_DOMAIN: &str = "vatrena/8/api-certificate-key";
/// The node's key signs the certificate's DER `SubjectPublicKeyInfo` under this domain.
const ENDORSEMENT_DOMAIN: &str = "vatrena/1/api-certificate";
/// The signature follows in hexadecimal, in a subject alternative name.
const ENDORSEMENT_URI_PREFIX: &str = "vatrena:endorsement:";

struct DeterministicSigner {
    key: SigningKey,
    key_pair: KeyPair,
}

impl PublicKeyData for DeterministicSigner {
    fn der_bytes(&self) -> &[u8] {
        self.key_pair.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for DeterministicSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.key.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

/// Returns the certificate that `transport_key` endorses, and its private key.
pub(super) fn derive_certificate(
    transport_key: &SecretKey,
) -> Result<(CertificateDer<'static>, PrivatePkcs8KeyDer<'static>)> {
    // One digest in 2^32 is no valid scalar.
    let derive_key = |counter: u32| {
        let digest = Digest::hash_value(KEY_DOMAIN, &(transport_key.get_seed(), counter));
        SigningKey::from_slice(&digest.0).ok()
    };
    let key = (0..).find_map(derive_key).expect("the range has no end");
    let private_key = PrivatePkcs8KeyDer::from(key.to_pkcs8_der()?.as_bytes().to_vec());
    let signer = DeterministicSigner {
        key,
        key_pair: KeyPair::try_from(&private_key)?,
    };
    let endorsement =
        transport_key.sign_message(ENDORSEMENT_DOMAIN, &signer.subject_public_key_info());
    let mut parameters = CertificateParams::new([SERVER_NAME.to_owned()])?;
    // A client finds the root by its subject, so the roots of several nodes need different ones.
    let subject = transport_key.get_public_key().to_string();
    (parameters.distinguished_name).push(DnType::CommonName, subject);
    parameters.subject_alt_names.push(SanType::URI(
        format!("{ENDORSEMENT_URI_PREFIX}{endorsement}").try_into()?,
    ));
    Ok((parameters.self_signed(&signer)?.into(), private_key))
}

//! Credentials: TLS client certificates that a member's administrative key has signed.
//!
//! A client proves its credential with a handshake signature that is valid for one connection to one
//! node, so a node cannot use the credentials that it sees. `docs/formats.md` has the encoding.

use std::{fmt, str::FromStr, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, KeyPair,
    PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType, date_time_ymd,
};
use tokio_rustls::rustls::{
    client::ResolvesClientCert,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};
use vatrena_payload::Keyring;
use vatrena_types::{
    AccountId, Digest, MessageSigner, PublicKey, SecretKey, Signature, SigningError, decode, encode,
};

/// The administrative key signs the grant and the certificate's key under this domain.
const GRANT_DOMAIN: &str = "vatrena/1/credential";
/// A [`SignedGrant`] follows in hexadecimal, in a subject alternative name.
const GRANT_URI_PREFIX: &str = "vatrena:credential:";
/// The Unix time of the end of the year 9999, which in RFC 5280 means no expiry.
const MAX_X509_TIME_S: u64 = 253_402_300_799;

/// What a credential allows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// Submit transactions and learn their outcomes.
    Submit,
    /// Read the member's accounts, and the payments from and to them.
    ReadOwn,
    /// Read every account and the whole log.
    ReadAll,
}

impl Scope {
    pub const ALL: [Self; 3] = [Self::Submit, Self::ReadOwn, Self::ReadAll];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Submit => "submit",
            Self::ReadOwn => "read-own",
            Self::ReadAll => "read-all",
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Scope {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        let scope = Self::ALL.into_iter().find(|scope| scope.as_str() == text);
        scope.ok_or_else(|| CredentialError::UnknownScope(text.to_owned()))
    }
}

/// The terms of a credential.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub chain_id: Digest,
    /// The name of the member that issues the credential.
    pub member: AccountId,
    /// Identifies the credential among the member's, for quotas and revocation.
    pub serial: u64,
    /// Unix time.
    pub expires_at_ms: u64,
    pub scopes: Vec<Scope>,
}

impl Grant {
    /// Returns the terms of a credential with every scope, a random serial and no expiry. They suit
    /// a process that holds the administrative key itself and never stores the credential.
    pub fn create_unrestricted(chain_id: Digest, member: AccountId) -> Self {
        Self {
            chain_id,
            member,
            serial: rand::random(),
            expires_at_ms: u64::MAX,
            scopes: Scope::ALL.to_vec(),
        }
    }

    /// [`Scope::ReadAll`] includes [`Scope::ReadOwn`].
    pub fn has_scope(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
            || (scope == Scope::ReadOwn && self.scopes.contains(&Scope::ReadAll))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CredentialError {
    #[error("unknown scope {0:?}, expected submit, read-own or read-all")]
    UnknownScope(String),
    #[error("malformed credential: {0}")]
    Malformed(String),
    #[error(
        "the credential is not signed by the current administrative key of {member}, which is {key}"
    )]
    WrongSigner { member: AccountId, key: PublicKey },
}

fn convert_to_malformed(error: impl ToString) -> CredentialError {
    CredentialError::Malformed(error.to_string())
}

/// A grant with one signature per administrative key, which lets it outlast a key rotation.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct SignedGrant {
    grant: Grant,
    signatures: Vec<(PublicKey, Signature)>,
}

/// The public part of a credential. Nothing in it holds until [`Self::verify_signer`] succeeds.
#[derive(Debug, Clone)]
pub struct CredentialCertificate {
    signed: SignedGrant,
    /// The DER `SubjectPublicKeyInfo` of the key that signs handshakes.
    key_info: Vec<u8>,
}

impl CredentialCertificate {
    pub fn parse_der(certificate: &CertificateDer<'_>) -> Result<Self, CredentialError> {
        let certificate =
            webpki::EndEntityCert::try_from(certificate).map_err(convert_to_malformed)?;
        let digits = certificate
            .valid_uri_names()
            .find_map(|uri| uri.strip_prefix(GRANT_URI_PREFIX))
            .ok_or_else(|| {
                convert_to_malformed(format!("the certificate has no {GRANT_URI_PREFIX} URI"))
            })?;
        let bytes = hex::decode(digits).map_err(convert_to_malformed)?;
        Ok(Self {
            signed: decode(&bytes).map_err(convert_to_malformed)?,
            key_info: certificate.subject_public_key_info().to_vec(),
        })
    }

    /// Parses the first certificate of a PEM file, and ignores any private key.
    pub fn parse_pem(text: &str) -> Result<Self, CredentialError> {
        Self::parse_der(&read_certificate(text)?)
    }

    pub fn get_grant(&self) -> &Grant {
        &self.signed.grant
    }

    /// Checks that `admin_key` has signed the grant for this certificate's key.
    pub fn verify_signer(&self, admin_key: PublicKey) -> Result<(), CredentialError> {
        let SignedGrant { grant, signatures } = &self.signed;
        let message = encode_signed_message(grant, &self.key_info);
        signatures
            .iter()
            .find(|(key, _)| *key == admin_key)
            .filter(|(key, signature)| key.verify_message(GRANT_DOMAIN, &message, signature))
            .map(drop)
            .ok_or(CredentialError::WrongSigner {
                member: grant.member,
                key: admin_key,
            })
    }

    /// Returns the key of the first signature, without verifying that.
    pub fn get_first_signer(&self) -> Option<PublicKey> {
        self.signed.signatures.first().map(|(key, _)| *key)
    }
}

fn encode_signed_message(grant: &Grant, key_info: &[u8]) -> Vec<u8> {
    [&encode(grant), key_info].concat()
}

fn read_certificate(text: &str) -> Result<CertificateDer<'static>, CredentialError> {
    CertificateDer::from_pem_slice(text.as_bytes())
        .map_err(|error| convert_to_malformed(format!("no PEM certificate ({error})")))
}

/// A certificate with its private key, and the member's payload keys that its file has.
/// Cloning is cheap, and `Debug` shows only the grant.
#[derive(Clone)]
pub struct Credential {
    certificate: Arc<CredentialCertificate>,
    resolver: Arc<SingleCertAndKey>,
    keyring: Arc<Keyring>,
}

impl Credential {
    /// Generates a key, and returns the text of a PEM file with it and its certificate. Nodes accept
    /// it while one of `admin_keys` is the key of the member's administrative account.
    pub fn issue_pem(grant: Grant, admin_keys: &[SecretKey]) -> String {
        Self::try_issue_pem(grant, admin_keys).expect("a key in memory always signs")
    }

    /// Like [`Self::issue_pem`], for keys that may be in a token.
    pub fn try_issue_pem(
        grant: Grant,
        admin_keys: &[impl MessageSigner],
    ) -> Result<String, SigningError> {
        let key_pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("P-256 is supported");
        let message = encode_signed_message(&grant, &key_pair.subject_public_key_info());
        let signatures = (admin_keys.iter())
            .map(|key| {
                Ok((
                    key.get_public_key(),
                    key.try_sign_message(GRANT_DOMAIN, &message)?,
                ))
            })
            .collect::<Result<_, SigningError>>()?;
        let build_pem = || -> Result<String, rcgen::Error> {
            let mut parameters = CertificateParams::default();
            parameters.distinguished_name = DistinguishedName::new();
            let name = format!("{} {}", grant.member, grant.serial);
            parameters.distinguished_name.push(DnType::CommonName, name);
            parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
            // Nodes enforce the grant. This copy of its expiry is for X.509 tools.
            let expires_at =
                Duration::from_secs((grant.expires_at_ms / 1_000).min(MAX_X509_TIME_S));
            parameters.not_after = date_time_ymd(1970, 1, 1) + expires_at;
            let digits = hex::encode(encode(&SignedGrant { grant, signatures }));
            let uri = format!("{GRANT_URI_PREFIX}{digits}").try_into()?;
            parameters.subject_alt_names = vec![SanType::URI(uri)];
            Ok(parameters.self_signed(&key_pair)?.pem() + &key_pair.serialize_pem())
        };
        Ok(build_pem().expect("the certificate's parameters are ASCII"))
    }

    /// Like [`Self::issue_pem`], for a credential that is not stored.
    pub fn issue_in_memory(grant: Grant, admin_keys: &[SecretKey]) -> Self {
        Self::parse_pem(&Self::issue_pem(grant, admin_keys)).expect("an issued credential parses")
    }

    /// Parses the content of a credential file. Errors never quote it.
    pub fn parse_pem(text: &str) -> Result<Self, CredentialError> {
        let certificate_der = read_certificate(text)?;
        let certificate = CredentialCertificate::parse_der(&certificate_der)?;
        let private_key = PrivateKeyDer::from_pem_slice(text.as_bytes())
            .map_err(|_| convert_to_malformed("no PEM private key"))?;
        let provider = aws_lc_rs::default_provider();
        let certified_key = CertifiedKey::from_der(vec![certificate_der], private_key, &provider)
            .map_err(convert_to_malformed)?;
        let mut keyring = Keyring::default();
        keyring.add_pem(text).map_err(convert_to_malformed)?;
        Ok(Self {
            keyring: keyring.into(),
            certificate: Arc::new(certificate),
            resolver: Arc::new(certified_key.into()),
        })
    }

    pub fn get_grant(&self) -> &Grant {
        self.certificate.get_grant()
    }

    /// Returns the decryption keys that the credential's file has.
    pub fn get_keyring(&self) -> &Arc<Keyring> {
        &self.keyring
    }

    pub(crate) fn get_resolver(&self) -> Arc<dyn ResolvesClientCert> {
        self.resolver.clone()
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credential({:?})", self.get_grant())
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{derive_key, parse_account};

    use super::*;

    fn issue_pem(signers: &[&str]) -> String {
        let grant = Grant {
            scopes: vec![Scope::ReadOwn],
            ..Grant::create_unrestricted(Digest::ZERO, parse_account("bank-a"))
        };
        let keys: Vec<_> = signers.iter().map(|name| derive_key(name)).collect();
        Credential::issue_pem(grant, &keys)
    }

    #[test]
    fn signature_covers_the_grant_and_the_key() {
        let parse_certificate = || CredentialCertificate::parse_pem(&issue_pem(&["old", "new"]));
        let [old_key, new_key, other_key] =
            ["old", "new", "other"].map(|name| derive_key(name).get_public_key());
        let certificate = parse_certificate().unwrap();
        assert_eq!(certificate.verify_signer(old_key), Ok(()));
        assert_eq!(certificate.verify_signer(new_key), Ok(()));
        assert!(certificate.verify_signer(other_key).is_err());

        let mut with_wider_scope = certificate.clone();
        with_wider_scope.signed.grant.scopes.push(Scope::ReadAll);
        assert!(with_wider_scope.verify_signer(old_key).is_err());
        let with_other_key = CredentialCertificate {
            signed: certificate.signed,
            ..parse_certificate().unwrap()
        };
        assert!(with_other_key.verify_signer(old_key).is_err());
    }

    #[test]
    fn certificate_has_the_expiry_of_the_grant() {
        // The DER encodings of a UTCTime and of a GeneralizedTime.
        for (expires_at_ms, expected) in [
            (1_830_297_600_999, &b"\x17\x0d280101000000Z"[..]),
            (u64::MAX, b"\x18\x0f99991231235959Z"),
        ] {
            let grant = Grant {
                expires_at_ms,
                ..Grant::create_unrestricted(Digest::ZERO, parse_account("bank-a"))
            };
            let certificate = read_certificate(&Credential::issue_pem(grant, &[])).unwrap();
            assert!(
                certificate
                    .windows(expected.len())
                    .any(|bytes| bytes == expected)
            );
        }
    }

    #[test]
    fn file_needs_a_certificate_and_its_own_key() {
        let [first, second] = [(); 2].map(|()| issue_pem(&["old"]));
        let key_offset = |text: &str| text.find("-----BEGIN PRIVATE KEY").unwrap();
        let certificate = &first[..key_offset(&first)];
        assert!(Credential::parse_pem(&first).is_ok());
        for (text, expected) in [
            (String::new(), "no PEM certificate"),
            (certificate.to_owned(), "no PEM private key"),
            (
                format!("{certificate}{}", &second[key_offset(&second)..]),
                "KeyMismatch",
            ),
        ] {
            let error = Credential::parse_pem(&text).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}

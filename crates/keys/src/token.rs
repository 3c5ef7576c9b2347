//! Ed25519 keys in a PKCS#11 token, through the mechanism `CKM_EDDSA`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail};
use cryptoki::{
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, ObjectClass, ObjectHandle},
    session::Session,
};
use serde::{Deserialize, Serialize};
use vatrena_types::{MessageSigner, PublicKey, Signature, SigningError};

use crate::{file::read_private_file, token_session::TokenSession};

/// The DER of the object identifier of Ed25519 (RFC 8410, section 3).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";
/// The DER header of an octet string of 32 bytes, which some modules put before `CKA_EC_POINT`.
const POINT_PREFIX: &[u8] = b"\x04\x20";

/// The content of a token file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// The vendor's PKCS#11 library.
    pub module: PathBuf,
    pub label: String,
    /// A file of mode 600 with the user PIN. Without it, the PIN is read from the terminal.
    pub pin_file: Option<PathBuf>,
}

/// The content of a key file whose key is in a token. It holds no secret.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyReference {
    pub public_key: PublicKey,
    /// The `CKA_ID` of the private key, in hexadecimal.
    id: String,
    token: Token,
}

#[derive(Debug)]
pub(crate) struct TokenKey {
    session: Arc<TokenSession>,
    id: Vec<u8>,
    public_key: PublicKey,
}

impl Token {
    /// Reads a token file, and resolves its paths against its directory. The file selects code to run, so
    /// it must have mode 600.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || -> Result<Self> {
            // The error's `Display` quotes the line, which may be a misplaced PIN.
            let token: Self = toml::from_str(&read_private_file(path)?)
                .map_err(|error| anyhow!("{}", error.message()))?;
            let directory = std::path::absolute(path)?.with_file_name("");
            Ok(Self {
                module: directory.join(token.module),
                pin_file: token.pin_file.map(|file| directory.join(file)),
                label: token.label,
            })
        };
        parse_file().with_context(|| format!("cannot use token file {}", path.display()))
    }

    pub fn check_login(&self) -> Result<()> {
        TokenSession::get_shared(self).run_operation(|_| Ok(()))
    }

    /// Generates a key pair whose private key cannot leave the token.
    pub(crate) fn generate_key(&self, label: &str) -> Result<KeyReference> {
        let shared = [
            Attribute::Token(true),
            Attribute::Label(label.into()),
            Attribute::Id(rand::random::<[u8; 16]>().into()),
        ];
        let public = [
            Attribute::EcParams(ED25519_PARAMETERS.into()),
            Attribute::Verify(true),
        ];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        TokenSession::get_shared(self).run_operation(|login| {
            let (public_handle, _) = login
                .session
                .generate_key_pair(
                    &Mechanism::EccEdwardsKeyPairGen,
                    &[&shared[..], &public].concat(),
                    &[&shared[..], &private].concat(),
                )
                .with_context(|| {
                    format!("token {:?} cannot generate an Ed25519 key", self.label)
                })?;
            self.build_reference(&login.session, public_handle)
        })
    }

    pub(crate) fn find_key(&self, label: &str) -> Result<KeyReference> {
        TokenSession::get_shared(self).run_operation(|login| {
            let handle = login
                .find_object(ObjectClass::PUBLIC_KEY, Attribute::Label(label.into()))
                .with_context(|| {
                    format!("cannot find label {label:?} in token {:?}", self.label)
                })?;
            self.build_reference(&login.session, handle)
        })
    }

    fn build_reference(&self, session: &Session, handle: ObjectHandle) -> Result<KeyReference> {
        let attributes =
            session.get_attributes(handle, &[AttributeType::Id, AttributeType::EcPoint])?;
        let [Attribute::Id(id), Attribute::EcPoint(point)] = &attributes[..] else {
            bail!("the public key lacks CKA_ID or CKA_EC_POINT");
        };
        let Some((b"" | POINT_PREFIX, point)) = point.split_last_chunk() else {
            bail!(
                "CKA_EC_POINT has {} bytes, expected an Ed25519 key",
                point.len()
            );
        };
        Ok(KeyReference {
            public_key: PublicKey(*point),
            id: hex::encode(id),
            token: self.clone(),
        })
    }
}

impl KeyReference {
    pub fn open_key(&self) -> Result<TokenKey> {
        let id = hex::decode(&self.id).context("id is not hexadecimal")?;
        let session = TokenSession::get_shared(&self.token);
        session.run_operation(|login| {
            login.find_private_key(&id).with_context(|| {
                format!("cannot find id {} in token {:?}", self.id, self.token.label)
            })
        })?;
        Ok(TokenKey {
            session,
            id,
            public_key: self.public_key,
        })
    }
}

impl MessageSigner for TokenKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Verifies the signature, so that a wrong key or a faulty token fails before anything is sent.
    fn try_sign_message(&self, domain: &str, message: &[u8]) -> Result<Signature, SigningError> {
        let create_error = |cause: String| SigningError {
            key: self.public_key,
            cause,
        };
        let domain_length = u8::try_from(domain.len()).expect("a domain is a short constant");
        let input = [&[domain_length], domain.as_bytes(), message].concat();
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let result = self.session.run_operation(|login| {
            let handle = login.find_private_key(&self.id)?;
            Ok(login.session.sign(&mechanism, handle, &input)?)
        });
        let bytes = result.map_err(|error| create_error(format!("{error:#}")))?;
        (bytes.try_into().ok().map(Signature))
            .filter(|signature| self.public_key.verify_message(domain, message, signature))
            .ok_or_else(|| create_error("the token's signature is not valid for it".to_owned()))
    }
}

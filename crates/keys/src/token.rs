//! Ed25519 keys in a PKCS#11 token, through the mechanism `CKM_EDDSA`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vatrena_types::{MessageSigner, PublicKey, Signature, SigningError};

use crate::file::read_private_file;

/// The DER of the object identifier of Ed25519 (RFC 8410, section 3).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";
/// The DER header of an octet string of 32 bytes, which some modules put before `CKA_EC_POINT`.
const POINT_PREFIX: &[u8] = b"\x04\x20";

type SharedSession = Arc<Mutex<Session>>;

/// The result of the login to each token. A failure is kept too, since repeating a wrong PIN locks a token.
static SESSIONS: Mutex<BTreeMap<Token, Result<SharedSession, String>>> =
    Mutex::new(BTreeMap::new());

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
    session: SharedSession,
    handle: ObjectHandle,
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
        self.get_session().map(drop)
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
        let session = self.get_session()?;
        let session = session.lock();
        let (public_handle, _) = session
            .generate_key_pair(
                &Mechanism::EccEdwardsKeyPairGen,
                &[&shared[..], &public].concat(),
                &[&shared[..], &private].concat(),
            )
            .with_context(|| format!("token {:?} cannot generate an Ed25519 key", self.label))?;
        self.build_reference(&session, public_handle)
    }

    pub(crate) fn find_key(&self, label: &str) -> Result<KeyReference> {
        let session = self.get_session()?;
        let session = session.lock();
        let handle = find_object(
            &session,
            ObjectClass::PUBLIC_KEY,
            Attribute::Label(label.into()),
        )
        .with_context(|| format!("cannot find label {label:?} in token {:?}", self.label))?;
        self.build_reference(&session, handle)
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

    fn get_session(&self) -> Result<SharedSession> {
        let mut sessions = SESSIONS.lock();
        let result = sessions.entry(self.clone()).or_insert_with(|| {
            let session = self.open_session().map_err(|error| format!("{error:#}"))?;
            Ok(Arc::new(Mutex::new(session)))
        });
        (result.clone())
            .map_err(|cause| anyhow!("cannot log in to token {:?}: {cause}", self.label))
    }

    fn open_session(&self) -> Result<Session> {
        let module = Pkcs11::new(&self.module)
            .with_context(|| format!("cannot load module {}", self.module.display()))?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            result => result?,
        }
        let mut slots = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            if module.get_token_info(slot)?.label() == self.label {
                slots.push(slot);
            }
        }
        let [slot] = slots[..] else {
            bail!("{} tokens have that label, expected 1", slots.len());
        };
        let session = module.open_rw_session(slot)?;
        match session.login(UserType::User, Some(&self.read_pin()?)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => bail!("the PIN is incorrect"),
            Err(error) => Err(error.into()),
        }
    }

    fn read_pin(&self) -> Result<AuthPin> {
        let pin = match &self.pin_file {
            Some(path) => read_private_file(path)
                .with_context(|| format!("cannot use pin_file {}", path.display()))?,
            None => rpassword::prompt_password(format!("PIN of token {:?}: ", self.label))
                .context("it has no pin_file, and the PIN cannot be read from a terminal")?,
        };
        Ok(pin.trim_end_matches(['\r', '\n']).into())
    }
}

impl KeyReference {
    pub fn open_key(&self) -> Result<TokenKey> {
        let (id, label) = (&self.id, &self.token.label);
        let selector = Attribute::Id(hex::decode(id).context("id is not hexadecimal")?);
        let session = self.token.get_session()?;
        let handle = find_object(&session.lock(), ObjectClass::PRIVATE_KEY, selector)
            .with_context(|| format!("cannot find id {id} in token {label:?}"))?;
        Ok(TokenKey {
            session,
            handle,
            public_key: self.public_key,
        })
    }
}

fn find_object(session: &Session, class: ObjectClass, selector: Attribute) -> Result<ObjectHandle> {
    let template = [
        Attribute::Class(class),
        Attribute::KeyType(KeyType::EC_EDWARDS),
        selector,
    ];
    match session.find_objects(&template)?[..] {
        [handle] => Ok(handle),
        ref handles => bail!("{} Ed25519 keys match, expected 1", handles.len()),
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
        let bytes = (self.session.lock().sign(&mechanism, self.handle, &input))
            .map_err(|error| create_error(error.to_string()))?;
        (bytes.try_into().ok().map(Signature))
            .filter(|signature| self.public_key.verify_message(domain, message, signature))
            .ok_or_else(|| create_error("the token's signature is not valid for it".to_owned()))
    }
}

//! Loads and creates the keys of members, issuers and accounts. `docs/keys.md` is the manual.
//!
//! A key file holds either a secret key or a reference to a key in a PKCS#11 token. [`SigningKey`]
//! signs with both.

mod directory;
pub mod file;
mod keyring_file;
mod pending_keys;
mod token;
mod token_session;

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use vatrena_types::{MessageSigner, PublicKey, SecretKey, Signature, SigningError};

use self::file::KeyFile;
pub use self::{
    directory::KeyDirectory,
    keyring_file::{add_keys, describe_missing_keys},
    pending_keys::{AccountLock, GeneratedKey},
    token::Token,
    token_session::close_token_sessions,
};

/// A key in memory or in a token. Cloning is cheap, and `Debug` shows no secret.
#[derive(Debug, Clone)]
pub struct SigningKey {
    signer: Arc<dyn MessageSigner>,
    is_in_token: bool,
}

impl SigningKey {
    fn from_token(key: token::TokenKey) -> Self {
        Self {
            signer: Arc::new(key),
            is_in_token: true,
        }
    }

    /// Returns whether a signature is a call of a token, which blocks.
    pub fn is_in_token(&self) -> bool {
        self.is_in_token
    }

    /// Reads a key file. If it refers to a token, this logs in, once per process and token.
    pub fn read_file(path: &Path) -> Result<Self> {
        Ok(match KeyFile::read_file(path)? {
            KeyFile::Secret(key) => (*key).into(),
            KeyFile::Reference(reference) => {
                let key = reference.open_key();
                Self::from_token(key.with_context(|| file::describe_failure(path))?)
            }
        })
    }

    /// Generates a key, in `token` if there is one, and creates its key file at `path`.
    pub fn generate_file(path: &Path, token: Option<&Token>) -> Result<Self> {
        let Some(token) = token else {
            let key = SecretKey::generate();
            file::write_secret_key(path, &key)?;
            return Ok(key.into());
        };
        // Checked first, so that the token keeps no key without a file.
        anyhow::ensure!(!path.exists(), "key file {} exists", path.display());
        let label = path.file_name().unwrap_or_default().to_string_lossy();
        file::write_reference(path, &token.generate_key(&label)?)?;
        Self::read_file(path)
    }

    /// Creates a key file at `path` for the key pair that `token` has under `label`.
    pub fn link_file(path: &Path, token: &Token, label: &str) -> Result<Self> {
        let reference = token.find_key(label)?;
        let key = Self::from_token(reference.open_key()?);
        // A private key of another pair fails here, before its public key is registered.
        key.try_sign_message("vatrena/4/key-check", &[])?;
        file::write_reference(path, &reference)?;
        Ok(key)
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.signer.get_public_key()
    }
}

impl From<SecretKey> for SigningKey {
    fn from(key: SecretKey) -> Self {
        Self {
            signer: Arc::new(key),
            is_in_token: false,
        }
    }
}

impl MessageSigner for SigningKey {
    fn get_public_key(&self) -> PublicKey {
        self.signer.get_public_key()
    }

    fn try_sign_message(&self, domain: &str, message: &[u8]) -> Result<Signature, SigningError> {
        self.signer.try_sign_message(domain, message)
    }
}

/// Returns the public key of a key file, without using a token.
pub fn read_public_key(path: &Path) -> Result<PublicKey> {
    Ok(match KeyFile::read_file(path)? {
        KeyFile::Secret(key) => key.get_public_key(),
        KeyFile::Reference(reference) => reference.public_key,
    })
}

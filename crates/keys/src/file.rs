//! Key files: `vatrena-secret-key-1:` and the 32-byte Ed25519 seed in hexadecimal, or a reference to a token.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::{fs::Permissions, io::Write, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use vatrena_types::{Digest, SecretKey};

use crate::token::KeyReference;

const ROOT_ID: u32 = 0;
const PREFIX: &str = "vatrena-secret-key-1:";
/// The first line of a reference. TOML follows.
const REFERENCE_HEADER: &str = "# vatrena-token-key-1";

/// Creates a file that only its owner can read, atomically and durably. Never overwrites an existing file.
pub fn write_private_file(path: &Path, text: &str) -> std::io::Result<()> {
    let directory = std::path::absolute(path)?.with_file_name("");
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o600))
        .tempfile_in(&directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    std::fs::File::open(directory)?.sync_all()
}

/// Reads a file, and refuses one that other users can access.
pub fn read_private_file(path: &Path) -> Result<String> {
    let metadata = path.metadata()?;
    let mode = metadata.mode() & 0o777;
    let group_bits = match (metadata.uid(), metadata.gid()) {
        // A Secret of Kubernetes belongs to root, and the process reads it through its group.
        (ROOT_ID, _) => 0o040,
        // `fsGroup` lets the group write to the files of a volume. This group is the owner's own.
        (user_id, group_id) if user_id == group_id => 0o060,
        _ => 0,
    };
    ensure!(
        mode & 0o077 & !group_bits == 0,
        "its mode is {mode:o}, expected 600, or 440 if root owns it"
    );
    Ok(vatrena_storage::read_bounded_text(path)?)
}

/// Creates a private key file.
pub fn write_secret_key(path: &Path, key: &SecretKey) -> Result<()> {
    write_key_file(path, &format!("{PREFIX}{}\n", Digest(key.get_seed())))
}

/// Creates a key file that refers to a key in a token.
pub(crate) fn write_reference(path: &Path, reference: &KeyReference) -> Result<()> {
    let text = format!("{REFERENCE_HEADER}\n{}", toml::to_string(reference)?);
    write_key_file(path, &text)
}

fn write_key_file(path: &Path, text: &str) -> Result<()> {
    write_private_file(path, text)
        .with_context(|| format!("cannot create key file {}", path.display()))
}

/// Reads the key of a node, which cannot be in a token.
pub fn read_secret_key(path: &Path) -> Result<SecretKey> {
    match KeyFile::read_file(path)? {
        KeyFile::Secret(key) => Ok(*key),
        KeyFile::Reference(_) => bail!(
            "{}: it refers to a token, expected a secret key",
            describe_failure(path)
        ),
    }
}

pub(crate) enum KeyFile {
    Secret(Box<SecretKey>),
    Reference(KeyReference),
}

impl KeyFile {
    /// Errors never quote a secret key.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || -> Result<Self> {
            let text = read_private_file(path)?;
            if let Some(fields) = text.strip_prefix(REFERENCE_HEADER) {
                let reference =
                    toml::from_str(fields).map_err(|error| anyhow!("{}", error.message()));
                return reference.map(Self::Reference);
            }
            let seed = (text.trim().strip_prefix(PREFIX))
                .and_then(|digits| digits.parse::<Digest>().ok())
                .with_context(|| format!("expected {PREFIX} and 64 hexadecimal digits"))?;
            Ok(Self::Secret(SecretKey::from_seed(seed.0).into()))
        };
        parse_file().with_context(|| describe_failure(path))
    }
}

pub(crate) fn describe_failure(path: &Path) -> String {
    format!("cannot use key file {}", path.display())
}

//! Secret key files: `vatrena-secret-key-1:` and the 32-byte Ed25519 seed in hexadecimal.

use std::{
    fs::OpenOptions,
    io::Write,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use vatrena_types::{Digest, SecretKey};

const PREFIX: &str = "vatrena-secret-key-1:";

/// Creates a file that only its owner can read. Never overwrites an existing file.
pub fn write_private_file(path: &Path, text: &str) -> std::io::Result<()> {
    let mut file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// Reads a file, and refuses one that other users can access.
pub fn read_private_file(path: &Path) -> Result<String> {
    let mode = path.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "its mode is {mode:o}, expected 600");
    Ok(vatrena_storage::read_bounded_text(path)?)
}

/// Creates a private key file.
pub fn write_secret_key(path: &Path, key: &SecretKey) -> Result<()> {
    write_private_file(path, &format!("{PREFIX}{}\n", Digest(key.get_seed())))
        .with_context(|| format!("cannot create key file {}", path.display()))
}

/// Reads a private key file. Errors never quote its content.
pub fn read_secret_key(path: &Path) -> Result<SecretKey> {
    let read_file = || {
        let seed = read_private_file(path)?
            .trim()
            .strip_prefix(PREFIX)
            .and_then(|digits| digits.parse::<Digest>().ok());
        seed.with_context(|| format!("expected {PREFIX} and 64 hexadecimal digits"))
    };
    let seed = read_file().with_context(|| format!("cannot use key file {}", path.display()))?;
    Ok(SecretKey::from_seed(seed.0))
}

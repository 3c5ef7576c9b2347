//! `MEMBER.keyring` in a key directory: a member's digest key and all of its decryption keys.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vatrena_payload::Keyring;
use vatrena_types::{AccountId, EncryptionKey, Genesis, MemberStatus, ValidatorIndex};

use crate::{
    KeyDirectory,
    file::{read_private_file, write_private_file},
};

impl KeyDirectory {
    pub fn get_keyring_path(&self, member: AccountId) -> PathBuf {
        self.0.join(format!("{member}.keyring"))
    }

    /// Returns the keys of those `members` that have a keyring here.
    pub fn read_keyring(&self, members: &[AccountId]) -> Result<Keyring> {
        let mut keyring = Keyring::default();
        for &member in members {
            let path = self.get_keyring_path(member);
            if path.symlink_metadata().is_ok() {
                add_keys(&mut keyring, &path)?;
            }
        }
        Ok(keyring)
    }

    /// Adds a decryption key to the keyring of `member`, which it creates if there is none. Returns the public key.
    pub fn generate_encryption_key(&self, member: AccountId) -> Result<EncryptionKey> {
        self.create_directory()?;
        let path = self.get_keyring_path(member);
        let write_key = || {
            // Without the lock, a concurrent command would lose its key.
            let directory = File::open(&self.0)?;
            directory.lock()?;
            let mut keyring = self.read_keyring(&[member])?;
            let key = keyring.generate_key(member);
            let destination = path.canonicalize().unwrap_or(path.clone());
            let new_path = destination.with_added_extension(format!("new-{key:?}"));
            write_private_file(&new_path, &keyring.format_pem(true))?;
            std::fs::rename(&new_path, &destination)?;
            File::open(std::path::absolute(destination)?.with_file_name(""))?.sync_all()?;
            anyhow::Ok(key)
        };
        write_key().with_context(|| format!("cannot write keyring {}", path.display()))
    }
}

/// Adds the keys of a keyring or a credential file.
pub fn add_keys(keyring: &mut Keyring, path: &Path) -> Result<()> {
    let result = read_private_file(path).and_then(|text| Ok(keyring.add_pem(&text)?));
    result.with_context(|| format!("cannot use the keys in {}", path.display()))
}

/// Describes the active and the suspended members that have no encryption key, if there are any.
pub fn describe_missing_keys(genesis: &Genesis) -> Option<String> {
    let validators = ValidatorIndex::enumerate(&genesis.validators)
        .filter(|&(member, _)| genesis.get_member_status(member) != MemberStatus::Removed)
        .map(|(_, validator)| validator);
    let names = Vec::from_iter(
        validators
            .filter(|validator| validator.encryption_key.is_none())
            .map(|validator| validator.name.as_str()),
    );
    (!names.is_empty() && genesis.get_rules().has_payment_ids()).then(|| {
        format!(
            "no payment from or to these members can have a remittance or details, since they have no encryption key: {}; \
             each runs `vatrena member new-encryption-key`, for `vatrena change propose --encryption-key`",
            names.join(", ")
        )
    })
}

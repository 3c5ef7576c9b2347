//! A directory with the key files of accounts.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use vatrena_types::{AccountId, Genesis, PublicKey, ValidatorIndex};

use crate::{SigningKey, Token, file::write_private_file, pending_keys::is_key_file};

const TOKEN_FILE_NAME: &str = "token.toml";

/// A directory of account keys. If it has a `token.toml`, new keys are generated in that token.
///
/// After a crash or an unknown outcome of a rotation, the right key may be a
/// [pending](Self::list_pending_paths) one, and [`KeyDirectory::load_key`] selects it.
pub struct KeyDirectory(pub PathBuf);

impl KeyDirectory {
    pub fn get_key_path(&self, account: AccountId) -> PathBuf {
        self.0.join(format!("{account}.key"))
    }

    /// Fails unless there is a key file for `account`.
    pub fn check_key_exists(&self, account: AccountId) -> Result<()> {
        let path = self.get_key_path(account);
        ensure!(
            self.create_key_filter()(account),
            "no key for account {account}: {} does not exist",
            path.display()
        );
        Ok(())
    }

    /// Returns the first active member of `genesis` whose administrative key is in the directory.
    pub fn find_member(&self, genesis: &Genesis) -> Option<AccountId> {
        let (active, others): (Vec<_>, Vec<_>) = (ValidatorIndex::enumerate(&genesis.validators))
            .partition(|&(member, _)| genesis.is_active_member(member));
        // The nodes explain why they refuse the credential of any other member.
        let mut members = active
            .iter()
            .chain(&others)
            .map(|(_, validator)| validator.name);
        let has_key = self.create_key_filter();
        members.find(|&name| has_key(name))
    }

    /// Returns the keys of `account`, any of which may be the one in the ledger: at least one, and
    /// first that of `ACCOUNT.key`. Only that file must be readable.
    pub fn load_candidate_keys(&self, account: AccountId) -> Result<Vec<SigningKey>> {
        self.check_key_exists(account)?;
        let (pending_paths, path) = (self.list_pending_paths(account), self.get_key_path(account));
        // A concurrent rotation renames a pending key to `path`, so that is read last.
        let (mut keys, mut last_error) = (Vec::new(), None);
        for pending_path in pending_paths {
            match SigningKey::read_file(&pending_path) {
                Ok(key) => keys.push(key),
                Err(error) => last_error = Some(error),
            }
        }
        if is_key_file(&path) {
            keys.insert(0, SigningKey::read_file(&path)?);
        }
        match last_error {
            _ if !keys.is_empty() => Ok(keys),
            Some(error) => Err(error),
            None => Err(anyhow!("no key for account {account}")),
        }
    }

    /// Returns the secret key of `account` whose public key is `expected`.
    pub fn load_key(&self, account: AccountId, expected: PublicKey) -> Result<SigningKey> {
        let path = self.get_key_path(account);
        let is_expected = |key: &SigningKey| key.get_public_key() == expected;
        // This avoids listing the directory for each payer of a file.
        if let Some(key) = SigningKey::read_file(&path).ok().filter(is_expected) {
            return Ok(key);
        }
        let mut keys = self.load_candidate_keys(account)?.into_iter();
        keys.find(is_expected).with_context(|| {
            format!(
                "{} is not the current key of {account}, which is {expected}",
                path.display()
            )
        })
    }

    /// Generates the key of an account that the genesis file creates.
    pub fn generate_key(&self, account: AccountId) -> Result<SigningKey> {
        self.generate_key_file(&self.get_key_path(account))
    }

    /// Makes `token` generate the directory's keys from now on.
    pub fn select_token(&self, token: &Token) -> Result<()> {
        self.create_directory()?;
        write_private_file(&self.0.join(TOKEN_FILE_NAME), &toml::to_string(token)?)
            .with_context(|| self.describe_write_failure())
    }

    pub fn create_directory(&self) -> Result<()> {
        (DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.0))
        .with_context(|| self.describe_write_failure())
    }

    fn describe_write_failure(&self) -> String {
        format!("cannot write to key directory {}", self.0.display())
    }

    pub fn generate_key_file(&self, path: &Path) -> Result<SigningKey> {
        self.create_directory()?;
        let token_path = self.0.join(TOKEN_FILE_NAME);
        // A dangling link must fail, or the key would be written to the disk.
        let token = (token_path.symlink_metadata().is_ok()).then(|| Token::read_file(&token_path));
        SigningKey::generate_file(path, token.transpose()?.as_ref())
    }
}

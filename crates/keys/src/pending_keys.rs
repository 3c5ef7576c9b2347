//! The keys that an attempt to rotate an account's key has generated.
//!
//! Each attempt generates its own key, and saves it as `ACCOUNT.key.next`, or as `ACCOUNT.key.next-N` if
//! that file exists. The file replaces `ACCOUNT.key` once the ledger has the key, and is deleted once the
//! attempt can have no effect. Otherwise it stays, and is used only while the ledger has that key.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use vatrena_types::{AccountId, PublicKey};

use crate::{KeyDirectory, read_public_key};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each key of a member signs its credentials, and nodes accept certificates of at most 8 KiB.
const MAX_MEMBER_PENDING_KEYS: usize = 32;

/// Returns whether `path` may hold a key. Versions up to 0.4.0 left an empty file after a failed write.
pub(crate) fn is_key_file(path: &Path) -> bool {
    match path.metadata() {
        Ok(metadata) => metadata.len() > 0 || !metadata.is_file(),
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    }
}

impl KeyDirectory {
    /// Returns the path of the pending key with `number`, which starts at 1.
    pub fn get_pending_path(&self, account: AccountId, number: u32) -> PathBuf {
        self.0.join(match number {
            1 => format!("{account}.key.next"),
            _ => format!("{account}.key.next-{number}"),
        })
    }

    /// Returns the files of the pending keys of `account`, in the order of their numbers.
    pub fn list_pending_paths(&self, account: AccountId) -> Vec<PathBuf> {
        let prefix = format!("{account}.key.next-");
        let entries = self.0.read_dir().into_iter().flatten().flatten();
        let mut numbers =
            Vec::from_iter(entries.filter_map(|entry| {
                (entry.file_name().to_str()?.strip_prefix(&prefix)?.parse()).ok()
            }));
        numbers.push(1);
        numbers.sort_unstable();
        (numbers.into_iter())
            .map(|number| self.get_pending_path(account, number))
            .filter(|path| is_key_file(path))
            .collect()
    }

    /// Returns a predicate for whether an account has a current or a pending key. It lists the
    /// directory at most once.
    pub fn create_key_filter(&self) -> impl Fn(AccountId) -> bool {
        let pending_accounts = std::sync::LazyLock::new(|| {
            let entries = self.0.read_dir().into_iter().flatten().flatten();
            BTreeSet::from_iter(entries.filter_map(|entry| {
                let file_name = entry.file_name();
                Some(file_name.to_str()?.rsplit_once(".key.next")?.0.to_owned())
            }))
        });
        move |account| {
            is_key_file(&self.get_key_path(account))
                || (pending_accounts.contains(&account.to_string())
                    && !self.list_pending_paths(account).is_empty())
        }
    }

    /// Lists the accounts that have a key file, or a pending one.
    pub fn list_accounts(&self) -> BTreeSet<AccountId> {
        let entries = self.0.read_dir().into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| {
            entry
                .file_name()
                .to_str()?
                .rsplit_once(".key")?
                .0
                .parse()
                .ok()
        });
        let has_key = self.create_key_filter();
        names.filter(|&name| has_key(name)).collect()
    }

    fn get_lock_path(&self, account: AccountId) -> PathBuf {
        self.0.join(format!("{account}.key.lock"))
    }

    /// Returns the key in `ACCOUNT.key` without a write to the directory, unless the command that
    /// has generated it may still delete it.
    pub fn read_unlocked_key(&self, account: AccountId) -> Option<PublicKey> {
        let read_key = || read_public_key(&self.get_key_path(account)).ok();
        let key = read_key()?;
        let is_unlocked = match File::open(self.get_lock_path(account)) {
            Ok(file) => file.try_lock_shared().is_ok(),
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        };
        (is_unlocked && read_key()? == key).then_some(key)
    }

    /// Waits up to `timeout` for the right to create, rename and delete the key files of `account`.
    pub async fn lock_account(&self, account: AccountId, timeout: Duration) -> Result<AccountLock> {
        self.create_directory()?;
        let (path, started_at) = (self.get_lock_path(account), Instant::now());
        let try_lock = || -> Result<Option<File>> {
            let file = File::create(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                result => result?,
            }
            // The previous holder deletes the file before it unlocks it.
            let inode = file.metadata()?.ino();
            Ok((path.metadata().is_ok_and(|current| current.ino() == inode)).then_some(file))
        };
        loop {
            if let Some(file) =
                try_lock().with_context(|| format!("cannot lock {}", path.display()))?
            {
                return Ok(AccountLock {
                    keys: KeyDirectory(self.0.clone()),
                    account,
                    path,
                    _file: file,
                });
            }
            ensure!(
                started_at.elapsed() < timeout,
                "another command is changing the key of {account}; this one sent nothing"
            );
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
    }
}

/// Exclusive access to the key files of one account.
pub struct AccountLock {
    keys: KeyDirectory,
    account: AccountId,
    path: PathBuf,
    _file: File,
}

/// A key that this command has generated, so that no other attempt can give it to the ledger.
pub struct GeneratedKey {
    pub public_key: PublicKey,
    pub path: PathBuf,
}

impl GeneratedKey {
    pub fn delete_file(&self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot delete {}", self.path.display()))
    }
}

impl AccountLock {
    /// Generates `ACCOUNT.key`, unless it exists.
    pub fn generate_first_key(&self) -> Result<Option<GeneratedKey>> {
        let path = self.keys.get_key_path(self.account);
        (!is_key_file(&path))
            .then(|| self.generate_key(path))
            .transpose()
    }

    /// Fails if one more pending key of a member would exceed `MAX_MEMBER_PENDING_KEYS`.
    pub fn check_pending_key_count(&self) -> Result<()> {
        let account = self.account;
        let key_count = self.keys.list_pending_paths(account).len();
        ensure!(
            key_count < MAX_MEMBER_PENDING_KEYS,
            "{account} has {key_count} pending keys, expected fewer than {MAX_MEMBER_PENDING_KEYS}; once \
             no earlier rotation can take effect, delete the files {}* whose key is not in the ledger",
            self.keys.get_pending_path(account, 1).display()
        );
        Ok(())
    }

    /// Renames each pending key other than `registered` to `ACCOUNT.key.superseded-KEY`, which no command reads.
    pub fn supersede_pending_keys(&self, registered: PublicKey) -> Result<()> {
        for path in self.keys.list_pending_paths(self.account) {
            if let Some(key) = read_public_key(&path).ok().filter(|&key| key != registered) {
                let file_name = format!("{}.key.superseded-{key}", self.account);
                fs::rename(&path, self.keys.0.join(file_name))
                    .with_context(|| format!("cannot rename {}", path.display()))?;
            }
        }
        Ok(())
    }

    pub fn generate_pending_key(&self) -> Result<GeneratedKey> {
        let path = (1..=u32::MAX)
            .map(|number| self.keys.get_pending_path(self.account, number))
            .find(|path| !is_key_file(path));
        self.generate_key(path.context("every name of a pending key is in use")?)
    }

    fn generate_key(&self, path: PathBuf) -> Result<GeneratedKey> {
        if path.is_file() {
            fs::remove_file(&path)
                .with_context(|| format!("cannot delete the empty file {}", path.display()))?;
        }
        let public_key = self.keys.generate_key_file(&path)?.get_public_key();
        Ok(GeneratedKey { public_key, path })
    }

    /// Makes the pending key that is `registered` in the ledger the current one, if there is such a key.
    pub fn promote_key(&self, registered: PublicKey) -> Result<()> {
        let mut paths = self.keys.list_pending_paths(self.account).into_iter();
        if let Some(path) = paths.find(|path| read_public_key(path).ok() == Some(registered)) {
            fs::rename(&path, self.keys.get_key_path(self.account))
                .with_context(|| format!("cannot rename {}", path.display()))?;
        }
        Ok(())
    }
}

impl Drop for AccountLock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

//! The S3 key in `credentials_file`, which the operator may replace while the node runs.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, Result};
use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;
use serde::Deserialize;
use vatrena_keys::file::read_private_file;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

/// Reads the file for each request. While the file is absent or invalid, as during a rewrite, it returns the last valid key.
pub(super) struct FileCredentials {
    path: PathBuf,
    last_valid_key: Mutex<Arc<AwsCredential>>,
    /// Limits the log to one warning for consecutive failures.
    has_last_read_failed: AtomicBool,
}

impl std::fmt::Debug for FileCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(formatter)
    }
}

impl FileCredentials {
    /// Fails unless the file at `path` has a key.
    pub fn new(path: PathBuf) -> Result<Self> {
        Ok(Self {
            last_valid_key: Mutex::new(read_key(&path)?),
            path,
            has_last_read_failed: AtomicBool::new(false),
        })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for FileCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let path = self.path.clone();
        let result = tokio::task::spawn_blocking(move || read_key(&path)).await?;
        let has_warned = self
            .has_last_read_failed
            .swap(result.is_err(), Ordering::Relaxed);
        match result {
            Ok(key) => *self.last_valid_key.lock() = key,
            Err(_) if has_warned => {}
            Err(error) => tracing::warn!("the store's client keeps its last valid key: {error:#}"),
        }
        Ok(self.last_valid_key.lock().clone())
    }
}

fn read_key(path: &Path) -> Result<Arc<AwsCredential>> {
    let text =
        read_private_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    // The parser's message would quote the secret.
    let credentials: Credentials = toml::from_str(&text).ok().with_context(|| {
        format!(
            "{} must be TOML with the two strings access_key_id and secret_access_key",
            path.display()
        )
    })?;
    Ok(Arc::new(AwsCredential {
        key_id: credentials.access_key_id,
        secret_key: credentials.secret_access_key,
        token: None,
    }))
}

//! The table `[store]` of `node.toml`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use url::{Host, Url};
use vatrena_storage::{StoreOwner, TierConfig};

pub(super) const S3_SCHEME: &str = "s3://";
/// A node keeps up to five sealed segments in memory.
const MAX_SEALED_BYTES: u64 = 64 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StoreConfig {
    /// `s3://BUCKET/PREFIX`, or a directory. Paths are relative to the node's directory.
    pub location: String,
    /// The URL of an S3 service other than Amazon's.
    pub endpoint: Option<String>,
    /// Permits an `http://` endpoint on another host, to which accounts, amounts and ids then travel unencrypted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_http: bool,
    pub region: Option<String>,
    /// A TOML file with `access_key_id` and `secret_access_key`.
    pub credentials_file: Option<PathBuf>,
    /// Takes the credentials from the `AWS_*` variables, or else from the role of the container or instance.
    pub environment_credentials: bool,
    /// Declares that the store is reached over another link than the peers are, so its traffic is not paced.
    pub separate_link: bool,
    /// The longest time for which a certified block waits for its segment to fill.
    pub seal_interval_s: u64,
    /// The least time between two backups of the snapshot and the indexes.
    pub backup_interval_s: u64,
    /// The time between the verifications of two randomly chosen sealed segments.
    pub verify_interval_s: u64,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            location: String::new(),
            endpoint: None,
            allow_http: false,
            region: None,
            credentials_file: None,
            environment_credentials: false,
            separate_link: false,
            seal_interval_s: 60,
            backup_interval_s: 180,
            verify_interval_s: 600,
        }
    }
}

impl StoreConfig {
    /// The upper limit of each interval: about a year.
    pub const MAX_INTERVAL_S: u64 = 1 << 25;

    pub(crate) fn validate_fields(&self) -> Result<()> {
        let location = &self.location;
        if let Some(path) = location.strip_prefix(S3_SCHEME) {
            ensure!(
                !path.is_empty() && !path.starts_with('/'),
                "store.location is {location:?}, which names no bucket"
            );
            ensure!(
                self.credentials_file.is_some() != self.environment_credentials,
                "an S3 store needs either store.credentials_file or store.environment_credentials = true"
            );
            ensure!(
                self.endpoint
                    .as_ref()
                    .is_none_or(|url| url.starts_with("https://") || url.starts_with("http://")),
                "store.endpoint must begin with https:// or http://"
            );
            ensure!(
                self.uses_tls() || self.allow_http || self.has_loopback_endpoint(),
                "store.endpoint begins with http://, so all payments would travel unencrypted; use https://, or set store.allow_http = true"
            );
        } else {
            ensure!(
                !location.is_empty() && !location.contains("://"),
                "store.location is {location:?}, expected s3://BUCKET/PREFIX or a directory"
            );
            ensure!(
                self.endpoint.is_none()
                    && self.region.is_none()
                    && self.credentials_file.is_none()
                    && !self.environment_credentials,
                "store.location is the directory {location:?}, which takes no endpoint, region or credentials; a bucket begins with s3://"
            );
        }
        for (name, value) in [
            ("seal_interval_s", self.seal_interval_s),
            ("backup_interval_s", self.backup_interval_s),
            ("verify_interval_s", self.verify_interval_s),
        ] {
            ensure!(
                (1..=Self::MAX_INTERVAL_S).contains(&value),
                "store.{name} is {value}, expected 1 to {}",
                Self::MAX_INTERVAL_S
            );
        }
        Ok(())
    }

    pub(super) fn uses_tls(&self) -> bool {
        (self.endpoint.as_ref()).is_none_or(|url| url.starts_with("https://"))
    }

    fn has_loopback_endpoint(&self) -> bool {
        let url = self.endpoint.as_ref().and_then(|url| Url::parse(url).ok());
        url.as_ref()
            .and_then(Url::host)
            .is_some_and(|host| match host {
                Host::Domain(name) => name == "localhost",
                Host::Ipv4(address) => address.is_loopback(),
                Host::Ipv6(address) => address.is_loopback(),
            })
    }

    pub(super) fn create_tier_config(&self, owner: StoreOwner, segment_bytes: u32) -> TierConfig {
        TierConfig {
            owner,
            segment_bytes: MAX_SEALED_BYTES.min(segment_bytes.into()),
            seal_interval: Duration::from_secs(self.seal_interval_s),
            backup_interval: Duration::from_secs(self.backup_interval_s),
            verify_interval: Duration::from_secs(self.verify_interval_s),
        }
    }
}

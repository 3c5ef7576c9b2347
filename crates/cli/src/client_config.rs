//! `client.toml`, and the account keys that it points to.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use vatrena_client::{ClientGroup, Credential, Grant};
use vatrena_keys::file::read_private_file;
use vatrena_keys::{KeyDirectory, add_keys};
use vatrena_sender::output_file::write_file;
use vatrena_types::{AccountId, Genesis, IdField, MAX_VALIDATORS, PublicKey};

pub const CLIENT_CONFIG_NAME: &str = "client.toml";
pub const MAX_TIMEOUT_S: u64 = 3_600;

/// Relative paths are resolved against the directory of the file. Unknown keys are errors.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ClientConfig {
    pub genesis: PathBuf,
    /// Holds `ACCOUNT.key` for each account that this client signs for.
    pub key_directory: PathBuf,
    /// The credential to present. Without one, a client whose key directory holds a member's
    /// administrative key issues one to itself, and any other is anonymous.
    pub credential: Option<PathBuf>,
    /// How long a read or a payment may take.
    pub timeout_s: u64,
    /// The name of the validator that is asked first.
    pub preferred_validator: Option<AccountId>,
    /// The IANA name of the zone of dates and local times. Without it, dates are in the system's zone, and an
    /// `AccptncDtTm` needs an offset.
    pub time_zone: Option<String>,
    /// Holds what the client remembers between commands. The default is the directory of this file.
    pub state_directory: Option<PathBuf>,
    /// The elements that identify a pacs.008 transaction. Without it, a file for which that matters is refused.
    pub id_fields: Option<Vec<IdFieldName>>,
    /// Which accounts a pacs.008 transaction settles between.
    pub settle_between: Option<SettlementMode>,
    /// If set, the client reads from these nodes instead of the validators, and cannot pay.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerEndpoint>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerEndpoint {
    pub key: PublicKey,
    pub api_address: String,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum IdFieldName {
    Uetr,
    TxId,
    InstrId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum SettlementMode {
    /// DbtrAcct and CdtrAcct are accounts of the ledger
    Accounts,
    /// DbtrAgt and CdtrAgt select their settlement accounts
    Agents,
}

impl From<IdFieldName> for IdField {
    fn from(name: IdFieldName) -> Self {
        match name {
            IdFieldName::Uetr => Self::Uetr,
            IdFieldName::TxId => Self::Reference,
            IdFieldName::InstrId => Self::InstructionId,
        }
    }
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            genesis: "genesis.toml".into(),
            key_directory: "keys".into(),
            credential: None,
            timeout_s: 30,
            preferred_validator: None,
            time_zone: None,
            state_directory: None,
            id_fields: None,
            settle_between: None,
            followers: Vec::new(),
        }
    }
}

impl ClientConfig {
    /// Returns the configuration of a new client. Banks repeat `InstrId`s, so it does not take them for ids.
    pub fn create_initial() -> Self {
        Self {
            id_fields: Some(vec![IdFieldName::Uetr, IdFieldName::TxId]),
            ..Self::default()
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        ensure!(
            path.exists(),
            "{} does not exist; pass --config or set VATRENA_CONFIG to the path of a client.toml",
            path.display()
        );
        let parse_file = || -> Result<Self> {
            let config: Self =
                vatrena_types::parse_toml(&vatrena_storage::read_bounded_text(path)?)?;
            let timeout_s = config.timeout_s;
            ensure!(
                (1..=MAX_TIMEOUT_S).contains(&timeout_s),
                "timeout_s is {timeout_s}, expected 1 to {MAX_TIMEOUT_S}"
            );
            ensure!(
                config.followers.is_empty() || config.preferred_validator.is_none(),
                "followers and preferred_validator exclude each other"
            );
            ensure!(
                config
                    .id_fields
                    .as_ref()
                    .is_none_or(|names| !names.is_empty()),
                "id_fields is empty, expected some of uetr, tx_id and instr_id"
            );
            let follower_count = config.followers.len();
            ensure!(
                follower_count <= MAX_VALIDATORS,
                "followers has {follower_count} entries, expected at most {MAX_VALIDATORS}"
            );
            config.load_time_zone()?;
            Ok(config)
        };
        let config = parse_file().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self {
            genesis: path.with_file_name("").join(config.genesis),
            key_directory: path.with_file_name("").join(config.key_directory),
            credential: config
                .credential
                .map(|file| path.with_file_name("").join(file)),
            ..config
        })
    }

    pub fn load_time_zone(&self) -> Result<TimeZone> {
        let Some(name) = &self.time_zone else {
            // A system without any configured zone uses UTC.
            return match std::env::var_os("TZ") {
                Some(name) => TimeZone::try_system()
                    .with_context(|| format!("TZ is {name:?}, expected a time zone")),
                None => Ok(TimeZone::system()),
            };
        };
        TimeZone::get(name).with_context(|| {
            format!("time_zone is {name:?}, expected an IANA name such as \"Europe/Berlin\"")
        })
    }

    /// Returns the path that each state file extends, for the configuration at `config_path`.
    pub fn get_state_prefix(&self, config_path: &Path) -> PathBuf {
        let directory = self.state_directory.as_deref().unwrap_or(Path::new(""));
        let name = config_path.file_name().unwrap_or_default();
        config_path.with_file_name("").join(directory).join(name)
    }

    /// Gives `group` the credential with which to connect to the network of `genesis`, if there is one, and
    /// the payload keys of that credential and of the key directory.
    pub fn attach_credential(&self, group: ClientGroup, genesis: &Genesis) -> Result<ClientGroup> {
        let group = match self.load_credential(genesis)? {
            Some(credential) => group.with_credential(credential),
            None => group,
        };
        let mut keyring =
            KeyDirectory(self.key_directory.clone()).read_keyring(&genesis.list_member_names())?;
        if let Some(path) = &self.credential {
            add_keys(&mut keyring, path)?;
        }
        Ok(group.with_keyring(keyring))
    }

    fn load_credential(&self, genesis: &Genesis) -> Result<Option<Credential>> {
        let chain_id = genesis.compute_chain_id();
        let Some(path) = &self.credential else {
            let keys = KeyDirectory(self.key_directory.clone());
            let issue_credential = |member| {
                let grant = Grant::create_unrestricted(chain_id, member);
                let text = Credential::try_issue_pem(grant, &keys.load_candidate_keys(member)?)?;
                Ok(Credential::parse_pem(&text)?)
            };
            return keys.find_member(genesis).map(issue_credential).transpose();
        };
        let parse_file = || -> Result<Credential> {
            let credential = Credential::parse_pem(&read_private_file(path)?)?;
            let actual = credential.get_grant().chain_id;
            ensure!(
                actual == chain_id,
                "it is for network {actual}, expected {chain_id}"
            );
            Ok(credential)
        };
        let credential = parse_file();
        credential
            .map(Some)
            .with_context(|| format!("cannot use credential {}", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_file(path, toml::to_string(self)?.as_bytes())
    }
}

/// Returns the IANA name of the system's zone, if it has one.
pub fn find_system_zone_name() -> Option<String> {
    TimeZone::try_system().ok()?.iana_name().map(str::to_owned)
}

/// Returns the key directory of the default configuration in `directory`.
pub fn locate_default_keys(directory: &Path) -> KeyDirectory {
    KeyDirectory(directory.join(ClientConfig::default().key_directory))
}

//! `client.toml`, and the account keys that it points to.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use vatrena_client::{ClientGroup, Credential, Grant};
use vatrena_keys::file::{read_private_file, write_private_file};
use vatrena_keys::{SigningKey, Token};
use vatrena_types::{AccountId, Genesis, IdField, MAX_VALIDATORS, PublicKey, ValidatorIndex};

use crate::keyring_file::add_keys;
pub use crate::output_file::write_file;
use crate::pending_keys::is_key_file;

pub const CLIENT_CONFIG_NAME: &str = "client.toml";
const TOKEN_FILE_NAME: &str = "token.toml";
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
    /// The IANA name of the zone in which dates start and end. The default is the system's zone.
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

/// A directory of account keys. If it has a `token.toml`, new keys are generated in that token.
///
/// After a crash or an unknown outcome of a rotation, the right key may be a
/// [pending](crate::pending_keys) one, and [`KeyDirectory::load_key`] selects it.
pub struct KeyDirectory(pub PathBuf);

impl KeyDirectory {
    /// Returns the key directory of the default configuration in `directory`.
    pub fn locate_default(directory: &Path) -> Self {
        Self(directory.join(ClientConfig::default().key_directory))
    }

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

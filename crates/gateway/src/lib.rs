//! An HTTP service that connects a bank's ISO 20022 payment hub to a network. `docs/gateway.md` is the manual.
//!
//! `vatrena-payment-file` reads and writes the messages, `vatrena-payments` makes the decisions, and
//! `vatrena-sender` sends the transactions. Whatever this crate holds in memory, it can read again from the ledger.

mod accounts;
mod admission;
mod audit_log;
mod config;
mod error;
mod feed_lag;
mod follower;
mod handshake_failures;
pub mod hub_client;
mod hubs;
mod inbox;
mod metrics;
mod open_payments;
pub mod recent_messages;
mod reload;
mod routes;
mod server;
mod service;
mod submission;
mod tls;
mod validity;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use tokio::sync::watch;
use vatrena_client::{Client, Scope};
use vatrena_keys::SigningKey;
use vatrena_payment_file::ReadOptions;
use vatrena_sender::Sender;
use vatrena_types::{AccountId, Digest, Genesis, IdField, PublicKey, ValidatorIndex};

pub use config::GatewayConfig;
pub use hubs::HubList;
pub use inbox::InboxQuery;
pub use service::run_gateway;

/// Returns the key of an account, given its public key in the ledger.
pub type KeyLoader = Box<dyn Fn(AccountId, PublicKey) -> Result<SigningKey> + Send + Sync>;

/// What the gateway takes from the bank's client configuration.
pub struct Bank {
    /// The member of its credential is the bank.
    pub client: Client,
    pub load_key: KeyLoader,
    pub id_fields: Option<Vec<IdField>>,
    pub time_zone: TimeZone,
    /// If not, `time_zone` is the system's, which says nothing about the hub's local times.
    pub is_time_zone_configured: bool,
}

/// Returns the files to watch, of which one may name the others.
pub type PathLister = Arc<dyn Fn() -> Vec<PathBuf> + Send + Sync>;

/// Loads the [`Bank`] at the start, and again whenever the content of a file of `list_paths` has changed.
pub struct BankSource {
    pub load_bank: Box<dyn Fn() -> Result<Bank> + Send + Sync>,
    pub list_paths: PathLister,
}

/// Returns the value of `public_key_sha256` for the first certificate in the PEM file at `path`.
pub fn read_fingerprint(path: &Path) -> Result<Digest> {
    hubs::compute_fingerprint(&tls::read_certificates(path)?[0])
}

/// The state that all requests under one credential share.
pub(crate) struct Gateway {
    bank: Bank,
    resources: Arc<service::Resources>,
    member: ValidatorIndex,
    sender: Sender,
    accounts: watch::Sender<Option<Arc<accounts::AccountSnapshot>>>,
    last_read: accounts::LastRead,
    /// Answers to instant payments wait for its reads, so those must not queue behind the lookups of status requests.
    snapshot_client: Client,
    recent_messages: recent_messages::RecentMessages,
    open_payments: open_payments::OpenPayments,
    readers: inbox::ReaderPool,
    /// Set when the process stops, or another credential has taken over. Long polls then answer at once.
    is_ending: watch::Sender<bool>,
}

impl Gateway {
    async fn new(bank: Bank, resources: Arc<service::Resources>) -> Result<Self> {
        let member = find_member(&bank.client).await?;
        let options = ReadOptions {
            id_fields: bank.id_fields.clone(),
            settles_between_agents: true,
            ..ReadOptions::default()
        };
        options.check_id_fields()?;
        let zone_name = bank.time_zone.iana_name().unwrap_or("the system's zone");
        match bank.is_time_zone_configured {
            true => tracing::info!("dates and local times are in {zone_name}"),
            false => tracing::warn!(
                "client.toml has no time_zone, so dates become due in {zone_name}, and an AccptncDtTm needs an offset from UTC"
            ),
        }
        let gateway = Self {
            member,
            sender: Sender::new(bank.client.clone()).with_time_zone(bank.time_zone.clone()),
            accounts: watch::Sender::default(),
            last_read: accounts::LastRead::default(),
            snapshot_client: bank.client.clone_with_read_queue(),
            recent_messages: recent_messages::RecentMessages::default(),
            open_payments: open_payments::OpenPayments::default(),
            readers: inbox::ReaderPool::default(),
            is_ending: watch::Sender::default(),
            bank,
            resources,
        };
        // A change that this client has not followed yet may have replaced the key.
        if gateway.check_decryption_key().is_err() {
            gateway.bank.client.get_head_height().await?;
            gateway.check_decryption_key()?;
        }
        Ok(gateway)
    }

    fn get_genesis(&self) -> &Genesis {
        self.bank.client.get_group().get_genesis()
    }

    /// Fails if payloads are encrypted to a key that the gateway lacks. It would reject or truncate every message.
    fn check_decryption_key(&self) -> Result<()> {
        let validator = &self.get_genesis().validators[self.member];
        let mut keys = self
            .bank
            .client
            .get_group()
            .get_keyring()
            .iter_encryption_keys();
        ensure!(
            validator
                .encryption_key
                .is_none_or(|expected| keys.any(|key| key == expected)),
            "neither the credential nor the key directory has the current decryption key of {0}; issue a new credential \
             or, if the keyring was lost, copy an earlier credential to keys/{0}.keyring",
            validator.name
        );
        Ok(())
    }
}

async fn find_member(client: &Client) -> Result<ValidatorIndex> {
    let group = client.get_group();
    let grant = group
        .get_grant()
        .context("the client configuration has no credential, which names the bank")?;
    ensure!(
        grant.has_scope(Scope::Submit) && grant.has_scope(Scope::ReadOwn),
        "the credential needs the scopes submit and read-own"
    );
    // A change may have added the member.
    if group.get_genesis().find_member(&grant.member).is_none() {
        client.get_head_height().await?;
    }
    let member = group.get_genesis().find_member(&grant.member);
    member.with_context(|| format!("{} is not a member of the network", grant.member))
}

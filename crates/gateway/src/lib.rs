//! An HTTP service that connects a bank's ISO 20022 payment hub to a network. `docs/gateway.md` is the manual.
//!
//! `vatrena-payment-file` reads and writes the messages, `vatrena-payments` makes the decisions, and
//! `vatrena-sender` sends the transactions. Whatever this crate holds in memory, it can read again from the ledger.

mod accounts;
mod admission;
mod config;
mod error;
mod feed_lag;
mod follower;
mod handshake_failures;
pub mod hub_client;
mod inbox;
mod metrics;
mod open_payments;
pub mod recent_messages;
mod routes;
mod server;
mod submission;
mod tls;
mod validity;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use jiff::tz::TimeZone;
use tokio::sync::watch;
use vatrena_client::{Client, Scope};
use vatrena_keys::SigningKey;
use vatrena_payment_file::ReadOptions;
use vatrena_sender::Sender;
use vatrena_types::{AccountId, Genesis, IdField, PublicKey, ValidatorIndex};

pub use config::GatewayConfig;
pub use inbox::InboxQuery;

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

/// The state that all requests share.
struct Gateway {
    bank: Bank,
    config: GatewayConfig,
    member: ValidatorIndex,
    sender: Sender,
    accounts: watch::Sender<Option<Arc<accounts::AccountSnapshot>>>,
    last_read: accounts::LastRead,
    /// Answers to instant payments wait for its reads, so those must not queue behind the lookups of status requests.
    snapshot_client: Client,
    admission: admission::Admission,
    recent_messages: recent_messages::RecentMessages,
    open_payments: open_payments::OpenPayments,
    readers: inbox::ReaderPool,
    metrics: metrics::Metrics,
    handshake_failures: handshake_failures::HandshakeFailureLog,
    server_validity: validity::Validity,
    /// Set at the stop signal. The gateway is not ready, and still serves.
    is_draining: AtomicBool,
    /// Set after `drain_delay_s`. The gateway ends its hubs' connections.
    is_stopping: watch::Sender<bool>,
}

impl Gateway {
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

/// Serves until `wait_for_signal` returns, then for `drain_delay_s` or until it returns again, and then until the
/// requests in progress have ended. It needs a multi-threaded Tokio runtime.
pub async fn run_gateway(
    config: GatewayConfig,
    bank: Bank,
    wait_for_signal: impl AsyncFnMut(),
) -> Result<()> {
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
    let listeners = server::Listeners::bind_ports(&config).await?;
    let gateway = Arc::new(Gateway {
        member,
        sender: Sender::new(bank.client.clone()).with_time_zone(bank.time_zone.clone()),
        accounts: watch::Sender::default(),
        last_read: accounts::LastRead::default(),
        snapshot_client: bank.client.clone_with_read_queue(),
        admission: admission::Admission::new(&config),
        recent_messages: recent_messages::RecentMessages::default(),
        open_payments: open_payments::OpenPayments::default(),
        readers: inbox::ReaderPool::default(),
        metrics: metrics::Metrics::new(),
        handshake_failures: Default::default(),
        server_validity: listeners.acceptor.server_validity,
        is_draining: AtomicBool::default(),
        is_stopping: watch::Sender::default(),
        bank,
        config,
    });
    let grant = gateway.bank.client.get_group().get_grant();
    let credential_expiry =
        grant.map(|grant| ("credential", (grant.expires_at_ms / 1_000).cast_signed()));
    for &(kind, expires_at_s) in listeners.acceptor.expiries.iter().chain(&credential_expiry) {
        gateway.metrics.record_expiry(kind, expires_at_s);
    }
    let mut tasks = tokio::task::JoinSet::new();
    // A change that this client has not followed yet may have replaced the key.
    if gateway.check_decryption_key().is_err() {
        gateway.bank.client.get_head_height().await?;
        gateway.check_decryption_key()?;
    }
    tasks.spawn(gateway.clone().refresh_accounts().map(Ok));
    tasks.spawn(gateway.clone().follow_feed());
    tasks.spawn(gateway.clone().close_idle_readers().map(Ok));
    tokio::select! {
        () = listeners.serve_connections(&gateway, wait_for_signal) => Ok(()),
        Some(result) = tasks.join_next() => result.context("a task of the gateway has failed")?,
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

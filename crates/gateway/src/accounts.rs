//! Reads the directory and the bank's settlement accounts in the background, so that a payment needs no read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use tokio::sync::Mutex;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};
use vatrena_keys::SigningKey;
use vatrena_payments::{Agent, Payer};
use vatrena_types::{
    Account, AccountId, Directory, FormerRoutingIds, MessageSigner, PublicKey, Signature,
    SigningError,
};

use crate::Gateway;
use crate::error::HttpError;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// No gateway sends a payment by a directory that was replaced longer ago than this.
pub const MAX_DIRECTORY_AGE: Duration = Duration::from_secs(10);

/// When the last read of a snapshot began, and its result. One read runs at a time.
pub(crate) type LastRead = Mutex<Option<(Instant, Result<Arc<AccountSnapshot>, String>)>>;

pub struct AccountSnapshot {
    pub directory: Directory,
    former_ids: FormerRoutingIds,
    /// Whether no later directory can move one of its routing ids.
    pub has_permanent_ids: bool,
    /// The bank's settlement accounts that exist. Never empty.
    pub payers: HashMap<AccountId, Payer>,
    keys: BTreeMap<AccountId, Signer>,
    /// It includes every block that was committed by then.
    pub read_at: Instant,
}

/// A call of a token blocks, so the runtime's other tasks move to another thread meanwhile.
#[derive(Debug, Clone)]
pub struct Signer(SigningKey);

impl MessageSigner for Signer {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn try_sign_message(&self, domain: &str, message: &[u8]) -> Result<Signature, SigningError> {
        match self.0.is_in_token() {
            true => block_in_place(|| self.0.try_sign_message(domain, message)),
            false => self.0.try_sign_message(domain, message),
        }
    }
}

impl AccountSnapshot {
    pub fn get_key(&self, account: AccountId) -> Result<&Signer, HttpError> {
        self.keys.get(&account).ok_or_else(|| {
            let cause = self
                .payers
                .get(&account)
                .and_then(|payer| payer.key_error.as_deref());
            HttpError::create_unavailable(format_args!(
                "cannot sign for {account}: {}",
                cause.unwrap_or("it does not exist")
            ))
        })
    }

    /// Returns each settlement account for which the gateway cannot sign, and the cause.
    pub fn iterate_key_errors(&self) -> impl Iterator<Item = (AccountId, &str)> {
        (self.payers.iter())
            .filter_map(|(account, payer)| Some((*account, payer.key_error.as_deref()?)))
    }

    /// Returns the account that claims the ids of invalid transactions. Fails if the gateway can sign for none.
    pub fn get_void_signer(&self) -> Result<AccountId, HttpError> {
        let account = (self.keys.keys().next()).or_else(|| self.payers.keys().min());
        let account = *account.expect("a snapshot has a settlement account");
        self.get_key(account).map(|_| account)
    }
}

impl Gateway {
    pub(crate) fn get_snapshot(&self) -> Result<Arc<AccountSnapshot>, HttpError> {
        let snapshot = self.accounts.borrow().clone();
        snapshot.ok_or_else(|| {
            HttpError::create_unavailable("the gateway has not read its accounts yet; see its log")
        })
    }

    pub(crate) fn create_agent<'a>(&'a self, snapshot: &'a AccountSnapshot) -> Agent<'a> {
        Agent {
            genesis: self.get_genesis(),
            directory: &snapshot.directory,
            former_ids: &snapshot.former_ids,
            member: self.member,
            now_ms: self.bank.client.get_ledger_time_ms(),
        }
    }

    pub(crate) async fn refresh_accounts(self: Arc<Self>) {
        loop {
            if let Err(error) = self.check_decryption_key() {
                tracing::error!("{error}");
            }
            match self.read_current_snapshot().await {
                Ok(snapshot) => {
                    for (account, cause) in snapshot.iterate_key_errors() {
                        tracing::warn!("cannot sign for {account}: {cause}");
                    }
                }
                Err(error) => tracing::warn!("{}", error.message),
            }
            sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Returns a snapshot whose read has begun after this call. Concurrent calls share one.
    pub(crate) async fn read_current_snapshot(&self) -> Result<Arc<AccountSnapshot>, HttpError> {
        let called_at = Instant::now();
        let mut last_read = self.last_read.lock().await;
        let result = match &*last_read {
            Some((started_at, result)) if *started_at > called_at => result.clone(),
            _ => {
                let started_at = Instant::now();
                let result = (self.read_snapshot(started_at).await.map(Arc::new))
                    .map_err(|error| format!("cannot read the bank's accounts: {error:#}"));
                if let Ok(snapshot) = &result {
                    self.accounts.send_replace(Some(snapshot.clone()));
                }
                *last_read = Some((started_at, result.clone()));
                result
            }
        };
        result.map_err(HttpError::create_unavailable)
    }

    async fn read_snapshot(&self, read_at: Instant) -> Result<AccountSnapshot> {
        let client = &self.snapshot_client;
        let genesis = self.get_genesis();
        let name = genesis.validators[self.member].name;
        let names = genesis
            .currencies
            .iter()
            .filter_map(|currency| genesis.find_settlement_account(name, currency.code));
        let accounts = try_join_all(names.map(|name| async move {
            match client.get_account(name).await {
                // A correct node finds the credential valid, and the account absent or another member's.
                Err(error) if error.is_outside_scope() => Ok(None),
                result => result.map(|proof| Some(proof?.account)),
            }
        }));
        let previous = self.accounts.borrow().clone();
        let (directory, accounts, mut former_ids) = tokio::join!(
            client.get_directory(),
            accounts,
            client.get_former_routing_ids()
        );
        let directory = directory?
            .context("the network has no directory of routing ids; see `vatrena member approve`")?;
        // The concurrent read of `former_ids` may precede a move that has led to a new `directory`.
        if previous.is_none_or(|previous| previous.directory != directory) {
            former_ids = client.get_former_routing_ids().await;
        }
        let mut snapshot = AccountSnapshot {
            former_ids: former_ids?.add_genesis_losses(genesis, &directory),
            directory,
            // `genesis` is older than the reads.
            has_permanent_ids: genesis.get_rules().has_permanent_routing_ids(),
            payers: HashMap::default(),
            keys: BTreeMap::new(),
            read_at,
        };
        for account in accounts?.into_iter().flatten() {
            if let Some(mut payer) = Payer::from_account(genesis, &account)
                .ok()
                .filter(|payer| payer.member == self.member)
            {
                self.resources
                    .metrics
                    .record_funds(&account, &payer.currency);
                match self.load_signer(&account) {
                    Ok(signer) => _ = snapshot.keys.insert(account.id, signer),
                    Err(error) => payer.key_error = Some(format!("{error:#}")),
                }
                snapshot.payers.insert(account.id, payer);
            }
        }
        ensure!(
            !snapshot.payers.is_empty(),
            "{name} has no settlement account"
        );
        Ok(snapshot)
    }

    /// Reads the key only after its rotation. A token must sign, so that its failure shows before a payment does.
    fn load_signer(&self, account: &Account) -> Result<Signer> {
        let known = self
            .get_snapshot()
            .ok()
            .and_then(|snapshot| snapshot.keys.get(&account.id).cloned());
        let signer = match known.filter(|signer| signer.get_public_key() == account.key) {
            Some(signer) => signer,
            None => Signer(block_in_place(|| {
                (self.bank.load_key)(account.id, account.key)
            })?),
        };
        if signer.0.is_in_token() {
            signer.try_sign_message("vatrena/4/key-check", &[])?;
        }
        Ok(signer)
    }
}

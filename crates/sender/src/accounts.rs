//! Reads the accounts of a file, and finds the keys that sign its rows.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::{Client, Scope};
use vatrena_keys::SigningKey;
use vatrena_payments::{Accounts, NamedRows, Payer, PayerError, legacy};
use vatrena_types::{Account, AccountId, CurrencyCode, Genesis, PublicKey, ValidatorIndex};

use crate::sender::MAX_READS_IN_FLIGHT;

/// Bounds the reads that look for an account which can void a row without a valid payer.
const MAX_SIGNER_CANDIDATES: usize = 128;

/// The keys of the accounts that a program signs for.
pub trait KeySource: Sync {
    /// Lists the accounts for which there may be a key.
    fn list_accounts(&self) -> BTreeSet<AccountId>;

    /// Returns the key of `account` whose public key is `expected`.
    fn load_key(&self, account: AccountId, expected: PublicKey) -> Result<SigningKey>;

    /// Returns the account `name`, which the credential may not read, and its key. `currency` is what the
    /// file states. This lets a member send for the customers of a suspended one.
    fn assume_payer(
        &self,
        _name: AccountId,
        _currency: Option<CurrencyCode>,
    ) -> impl Future<Output = Result<Option<(Account, SigningKey)>>> {
        async { Ok(None) }
    }
}

/// The accounts of one file.
pub(crate) struct AccountReader<'a, Keys> {
    client: &'a Client,
    key_source: &'a Keys,
    own_accounts: BTreeSet<AccountId>,
    pub accounts: Accounts,
    pub keys: HashMap<AccountId, SigningKey>,
}

type LoadedPayer = Result<(Payer, Option<SigningKey>), PayerError>;

impl<'a, Keys: KeySource> AccountReader<'a, Keys> {
    pub fn new(client: &'a Client, key_source: &'a Keys) -> Self {
        Self {
            client,
            key_source,
            own_accounts: key_source.list_accounts(),
            accounts: Accounts::default(),
            keys: HashMap::default(),
        }
    }

    fn get_genesis(&self) -> &'a Genesis {
        self.client.get_group().get_genesis()
    }

    pub async fn read_payers(&mut self, rows: &NamedRows) -> Result<()> {
        let needs_sequences =
            rows.has_sequences() || legacy::is_first_release_network(self.get_genesis());
        let reader = &*self;
        let read_payer = |(name, currency)| async move {
            anyhow::Ok((
                name,
                reader.read_payer(name, currency, needs_sequences).await?,
            ))
        };
        let reads = stream::iter(rows.list_payers()).map(read_payer);
        let payers: Vec<_> = reads
            .buffer_unordered(MAX_READS_IN_FLIGHT)
            .try_collect()
            .await?;
        payers
            .into_iter()
            .for_each(|(name, payer)| self.add_payer(name, payer));
        Ok(())
    }

    /// Reads the payees only if the credential may read every account. A denial needs a quorum of nodes, and
    /// the ledger checks each payee anyway.
    pub async fn read_payees(&mut self, rows: &NamedRows) -> Result<()> {
        let client = self.client;
        if !client.get_group().has_scope(Scope::ReadAll) {
            return Ok(());
        }
        let read_payee = |name| async move {
            let proof = client
                .get_account(name)
                .await
                .with_context(|| format!("cannot read account {name}"))?;
            anyhow::Ok((name, proof.map(|proof| proof.account.role)))
        };
        let reads = stream::iter(rows.list_payees()).map(read_payee);
        self.accounts.payee_roles = reads
            .buffer_unordered(MAX_READS_IN_FLIGHT)
            .try_collect()
            .await?;
        Ok(())
    }

    async fn read_payer(
        &self,
        name: AccountId,
        currency: Option<CurrencyCode>,
        needs_sequences: bool,
    ) -> Result<LoadedPayer> {
        let result = match needs_sequences {
            true => self.client.get_account_with_sequences(name).await,
            false => self.client.get_account(name).await,
        };
        if result.as_ref().is_err_and(|error| error.is_outside_scope()) {
            if !self.own_accounts.contains(&name) {
                return Ok(Err(PayerError::Unreadable));
            }
            // Any other unreadable payer whose key is here points to a wrong credential. Only the account
            // shows the sequences under which release 0.1.0 has paid a file.
            if !legacy::is_first_release_network(self.get_genesis())
                && let Some((account, key)) = self.key_source.assume_payer(name, currency).await?
            {
                return Ok(Payer::from_account(self.get_genesis(), &account)
                    .map(|payer| (payer, Some(key))));
            }
        }
        let Some(proof) = result.with_context(|| format!("cannot read account {name}"))? else {
            return Ok(Err(PayerError::Absent));
        };
        Ok(self.load_payer(&proof.account).map(|(payer, key)| {
            (
                Payer {
                    used_sequences: proof.sequences.unwrap_or_default(),
                    ..payer
                },
                key,
            )
        }))
    }

    fn load_payer(&self, account: &Account) -> LoadedPayer {
        let payer = Payer::from_account(self.get_genesis(), account)?;
        let key = self.key_source.load_key(account.id, account.key);
        let key_error = key.as_ref().err().map(|error| format!("{error:#}"));
        Ok((Payer { key_error, ..payer }, key.ok()))
    }

    fn add_payer(&mut self, name: AccountId, loaded: LoadedPayer) {
        let payer = loaded.map(|(payer, key)| {
            self.keys.extend(key.map(|key| (name, key)));
            payer
        });
        self.accounts.payers.insert(name, payer);
    }

    /// Returns the member of the credential, or else the first for whose customer there is a key. Returns
    /// `None` if the client can also pay from the settlement account of another member.
    pub fn find_own_member(&self) -> Option<ValidatorIndex> {
        let genesis = self.get_genesis();
        let member = match self.client.get_group().get_grant() {
            Some(grant) => genesis.find_member(&grant.member),
            None => self
                .keys
                .keys()
                .filter_map(|&name| Some(self.accounts.find_payer(name)?.member))
                .min(),
        };
        let mut settling_members = self
            .own_accounts
            .iter()
            .filter_map(|&name| genesis.find_settling_member(name));
        member.filter(|&member| settling_members.all(|other| other == member))
    }

    /// Returns the first settlement account whose key is here and whose member's ids are readable.
    pub async fn find_settlement_signer(&mut self) -> Result<Option<(ValidatorIndex, AccountId)>> {
        let (genesis, group) = (self.get_genesis(), self.client.get_group());
        let own_accounts = genesis
            .iter_settlement_accounts()
            .filter(|name| self.own_accounts.contains(name));
        let candidates =
            own_accounts.filter_map(|name| Some((genesis.find_settling_member(name)?, name)));
        match candidates
            .filter(|&(member, _)| group.can_read_member(member))
            .min()
        {
            Some((member, name)) if self.load_signer(name, member).await? => {
                Ok(Some((member, name)))
            }
            _ => Ok(None),
        }
    }

    /// Returns the settlement account of `member`, whose accounts are unreadable, if its key is here. Only that
    /// key can read the batch ids that the account bound before the member's suspension.
    pub async fn assume_settlement_signer(
        &mut self,
        member: ValidatorIndex,
    ) -> Result<Option<AccountId>> {
        let genesis = self.get_genesis();
        for currency in &genesis.currencies {
            if let Some(name) =
                genesis.find_settlement_account(genesis.validators[member].name, currency.code)
                && self.own_accounts.contains(&name)
                && let Some((_, key)) = self
                    .key_source
                    .assume_payer(name, Some(currency.code))
                    .await?
            {
                self.keys.insert(name, key);
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns a customer of `member` whose key is here: a settlement account, else a payer of the file, else any.
    /// Returns `None` if the accounts of `member` are unreadable, since no row of it is then known to have an invalid payer.
    pub async fn find_signer(&mut self, member: ValidatorIndex) -> Result<Option<AccountId>> {
        if !self.client.get_group().can_read_member(member) {
            return Ok(None);
        }
        let mut candidates = Vec::from_iter(self.own_accounts.iter().copied());
        candidates.sort_by_cached_key(|&name| {
            let is_payer = self
                .accounts
                .find_payer(name)
                .is_some_and(|payer| payer.member == member);
            (
                self.get_genesis().find_settling_member(name) != Some(member),
                !is_payer,
            )
        });
        for name in candidates.into_iter().take(MAX_SIGNER_CANDIDATES) {
            if self.load_signer(name, member).await? {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns whether `name` is a customer of `member` whose current key is here.
    async fn load_signer(&mut self, name: AccountId, member: ValidatorIndex) -> Result<bool> {
        if !self.accounts.payers.contains_key(&name)
            && self.client.get_group().can_read_member(member)
        {
            let proof = match self.client.get_recent_account(name).await {
                Err(error) if error.is_outside_scope() => None,
                result => result.with_context(|| format!("cannot read account {name}"))?,
            };
            let payer = proof.map_or(Err(PayerError::Unreadable), |proof| {
                self.load_payer(&proof.account)
            });
            self.add_payer(name, payer);
        }
        let is_customer = self
            .accounts
            .find_payer(name)
            .is_some_and(|payer| payer.member == member);
        Ok(is_customer && self.keys.contains_key(&name))
    }
}

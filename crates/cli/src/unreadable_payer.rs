//! The key, the member and the currency of a payer whose account the credential cannot read.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use vatrena_client::{Grant, ReadError, Scope};
use vatrena_keys::SigningKey;
use vatrena_ledger::AccountState;
use vatrena_sender::KeySource;
use vatrena_types::{
    Account, AccountId, CurrencyCode, Operation, PaymentDetails, PublicKey, Role, Transaction,
    ValidatorIndex,
};

use crate::session::{Instruction, Session};

/// How long a payment waits for a current block. Without one it is sent all the same, since the
/// network may resume before the payment expires.
const MAX_EPOCH_WAIT: Duration = Duration::from_secs(5);

impl KeySource for Session {
    fn list_accounts(&self) -> BTreeSet<AccountId> {
        self.keys.list_accounts()
    }

    fn load_key(&self, account: AccountId, expected: PublicKey) -> Result<SigningKey> {
        self.keys.load_key(account, expected)
    }

    async fn assume_payer(
        &self,
        name: AccountId,
        currency: Option<CurrencyCode>,
    ) -> Result<Option<(Account, SigningKey)>> {
        let Some(grant) = self.get_reader().get_group().get_grant() else {
            return Ok(None);
        };
        let signer = self.assume_signer(name, grant, currency).await?;
        Ok(signer.filter(|(account, _)| {
            matches!(account.role, Role::Customer { member, .. } if !self.genesis.is_active_member(member))
        }))
    }
}

impl Session {
    /// Describes `name` as a customer that holds `currency`, or the only one. The ledger rejects a
    /// payment for which that is wrong. Its member is that of `grant`, or one that is not active.
    ///
    /// Returns `None` if `grant` has `read-own`, and `name` is no customer of an inactive member.
    pub async fn assume_signer(
        &self,
        name: AccountId,
        grant: &Grant,
        currency: Option<CurrencyCode>,
    ) -> Result<Option<(Account, SigningKey)>> {
        if currency.is_some_and(|code| self.genesis.find_currency(code).is_none()) {
            self.follow_changes().await?;
        } else {
            let timeout = MAX_EPOCH_WAIT.min(self.get_timeout() / 4);
            _ = tokio::time::timeout(timeout, self.follow_changes()).await;
        }
        let granted_member = match grant.has_scope(Scope::ReadOwn) {
            true => None,
            false => Some(self.find_member(grant.member).await?),
        };
        let inactive_members = ValidatorIndex::iter_below(self.genesis.validators.len())
            .filter(|&member| !self.genesis.is_active_member(member));
        let keys = self.keys.load_candidate_keys(name)?;
        let candidates = Vec::from_iter(
            (granted_member.into_iter().chain(inactive_members))
                .flat_map(|member| keys.iter().map(move |key| (member, key))),
        );
        let default = granted_member.map(|member| (member, &keys[0]));
        let confirmed = match (default, candidates.len()) {
            (Some(_), 1) => None,
            (None, _) => self.find_confirmed_signer(name, &candidates).await?,
            (Some(_), _) => match self.get_reader().get_account(name).await {
                Err(error) if error.is_outside_scope() => {
                    self.find_confirmed_signer(name, &candidates).await?
                }
                // A node with `anonymous_access` serves the account, and would confirm any key.
                result => {
                    let account = (result?.map(|proof| proof.account))
                        .with_context(|| format!("account {name} does not exist"))?;
                    let key = self.keys.load_key(name, account.key)?;
                    return Ok(Some((account, key)));
                }
            },
        };
        let Some((member, key)) = confirmed.or(default) else {
            return Ok(None);
        };
        let currency = match (currency, &self.genesis.currencies[..]) {
            (Some(code), _) => code,
            (None, [currency]) => currency.code,
            (None, _) => bail!(
                "the network has several currencies, and the credential cannot read \
                 that of {name}; pass --currency to `vatrena pay`, or state it in the payment file"
            ),
        };
        let role = Role::Customer { member, currency };
        let account = AccountState::new(name, role, key.get_public_key()).summarize_account();
        Ok(Some((account, key.clone())))
    }

    /// Corrects the member and the `key` of `payer` if they are only assumed, by a proof or a quorum.
    /// Payment details name the member, which may be another than that of the credential.
    ///
    /// Fails with a [`ReadError`] if the nodes neither confirm nor deny them within the timeout.
    pub async fn correct_member(&self, payer: &mut Account, key: &mut SigningKey) -> Result<()> {
        let grant = self.get_reader().get_group().get_grant();
        let is_assumed = grant.is_some_and(|grant| !grant.has_scope(Scope::ReadOwn));
        let (Role::Customer { member, .. }, true) = (&mut payer.role, is_assumed) else {
            return Ok(());
        };
        match self.get_reader().get_account(payer.id).await {
            Err(error) if error.is_outside_scope() => {}
            // A node with `anonymous_access` proves the account, and would confirm any member.
            result => {
                if let Some(proof) = result?
                    && let Role::Customer {
                        member: proven_member,
                        ..
                    } = proof.account.role
                {
                    *member = proven_member;
                }
                return Ok(());
            }
        }
        if (self
            .find_confirmed_signer(payer.id, &[(*member, key)])
            .await?)
            .is_some()
        {
            return Ok(());
        }
        let keys = self.keys.load_candidate_keys(payer.id)?;
        let members = ValidatorIndex::iter_below(self.genesis.validators.len());
        let candidates =
            Vec::from_iter(members.flat_map(|member| keys.iter().map(move |key| (member, key))));
        if let Some(confirmed) = self.find_confirmed_signer(payer.id, &candidates).await? {
            (*member, *key) = (confirmed.0, confirmed.1.clone());
        }
        Ok(())
    }

    /// Returns the member and the key of `payer`, if they are among `candidates`. A correct node proves
    /// that an id of a member is unused only to the holder of the key of that member's customer, so a
    /// quorum of such answers confirms a candidate.
    async fn find_confirmed_signer<'a>(
        &self,
        payer: AccountId,
        candidates: &[(ValidatorIndex, &'a SigningKey)],
    ) -> Result<Option<(ValidatorIndex, &'a SigningKey)>> {
        let currencies = &self.genesis.currencies;
        let instruction = Instruction {
            payer,
            operation: Operation::Pay {
                payee: payer,
                currency: currencies.first().context("there is no currency")?.code,
                amount: 0,
            },
            details: None,
            remittance: &[],
        };
        // A signature authorizes a lookup only if the ledger would accept its date.
        let business_date = (self.genesis.get_rules().id_window_days)
            .map(|_| self.get_sender().compute_first_date());
        let mut lookups = FuturesUnordered::new();
        for &(member, key) in candidates {
            let details = PaymentDetails {
                member,
                business_date,
                reference: Some(format!("{:032x}", rand::random::<u128>()).parse()?),
                ..PaymentDetails::default()
            };
            // It has expired, so it can have no effect.
            let body = instruction.create_body(self.chain_id, key, 0);
            let proof =
                Transaction::sign_with_nonce(body, Some(&details), rand::random(), &[], key)?;
            lookups.push(async move {
                self.get_reader().confirm_payer(&proof).await?;
                Ok::<_, ReadError>((member, key))
            });
        }
        while let Some(result) = lookups.next().await {
            match result {
                Err(error) if error.is_outside_scope() => {}
                result => return Ok(Some(result?)),
            }
        }
        Ok(None)
    }
}

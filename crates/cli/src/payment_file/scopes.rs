//! The members whose ids a run can read.

use std::sync::Mutex;

use vatrena_client::{NodeError, ReadError, Scope, Settled};
use vatrena_keys::SigningKey;
use vatrena_types::{AccountId, Claim, Day, ValidatorIndex};

use crate::session::Session;

/// The payers of a file whose member is not active. Their keys authorize lookups at that member.
#[derive(Default)]
pub struct UnreadablePayers(Mutex<Vec<(ValidatorIndex, AccountId, SigningKey)>>);

impl UnreadablePayers {
    pub fn add_payer(&self, member: ValidatorIndex, payer: AccountId, key: SigningKey) {
        (self.0.lock().expect("no holder panics")).push((member, payer, key));
    }

    fn list_payers(&self, member: ValidatorIndex) -> Vec<(AccountId, SigningKey)> {
        let payers = self.0.lock().expect("no holder panics");
        let payers = payers.iter().filter(|(other, ..)| *other == member);
        payers
            .map(|(_, payer, key)| (*payer, key.clone()))
            .collect()
    }
}

impl Session {
    /// Returns whether the credential, unless it is revoked, covers every id of `member`.
    fn covers_member(&self, member: ValidatorIndex) -> bool {
        (self.get_reader().get_group().get_grant()).is_none_or(|grant| {
            grant.member == self.genesis.validators[member].name && grant.has_scope(Scope::ReadOwn)
                || grant.has_scope(Scope::ReadAll)
        })
    }

    /// Returns whether [`Self::look_up_claim`] can prove that an id of `member` is unused.
    pub fn can_read_ids(&self, member: ValidatorIndex) -> bool {
        self.covers_member(member) || !self.unreadable_payers.list_payers(member).is_empty()
    }

    /// Returns the use of `claim` for `business_date`, or its newest use without one. At the member of
    /// unreadable payers, the lookup is denied unless one of them, or a settlement account whose key is
    /// here, has made that use.
    pub async fn look_up_claim(
        &self,
        claim: Claim,
        business_date: Option<Day>,
    ) -> Result<Option<Settled>, ReadError> {
        let (client, mut denial) = (self.get_reader(), None);
        if let Claim::Payment { member, id } = &claim {
            for (payer, key) in self.iter_lookup_signers(*member) {
                let proof = self.sign_id_proof(payer, *member, id.clone(), &key);
                let proof = proof.map_err(|error| ReadError {
                    timeout: self.get_timeout(),
                    validator_index: Default::default(),
                    last_error: NodeError::Inconclusive(format!("{error:#}")),
                })?;
                match (client.get_settlement_as_payer(claim.clone(), business_date, &proof)).await {
                    Err(error) if error.is_access_denied() => denial = Some(error),
                    result => return result,
                }
            }
        }
        match denial {
            Some(error) => Err(error),
            None => client.get_dated_settlement(claim, business_date).await,
        }
    }

    /// Iterates over the unreadable payers of `member` and, if there is one, over its settlement accounts,
    /// which reserved batch ids while it was active. The keys of those are loaded lazily. One that is missing
    /// or unreadable leaves the lookup denied.
    fn iter_lookup_signers(
        &self,
        member: ValidatorIndex,
    ) -> impl Iterator<Item = (AccountId, SigningKey)> + Send {
        let payers = self.unreadable_payers.list_payers(member);
        let mut names = Vec::new();
        if !payers.is_empty() {
            names.extend(self.iter_settlement_accounts(member));
        }
        payers.into_iter().chain(names.into_iter().flat_map(|name| {
            let keys = self.keys.load_candidate_keys(name).unwrap_or_default();
            keys.into_iter().map(move |key| (name, key))
        }))
    }

    fn iter_settlement_accounts(&self, member: ValidatorIndex) -> impl Iterator<Item = AccountId> {
        let owner = self.genesis.validators[member].name;
        (self.genesis.currencies.iter())
            .filter_map(move |currency| self.genesis.find_settlement_account(owner, currency.code))
    }

    /// Iterates over the members whose ids are readable, each with a settlement account whose key is here.
    pub fn iter_settlement_signers(&self) -> impl Iterator<Item = (ValidatorIndex, AccountId)> {
        let members = ValidatorIndex::iter_below(self.genesis.validators.len());
        let has_key = self.keys.create_key_filter();
        (members.filter(|&member| self.covers_member(member))).filter_map(move |member| {
            let mut names = self.iter_settlement_accounts(member);
            Some((member, names.find(|&name| has_key(name))?))
        })
    }
}

//! The account table, and the rule that each (payer, sequence) and each payment id takes effect at most once.

use std::collections::BTreeMap;

use vatrena_types::{
    AccountId, AccountStatus, CurrencyCode, Directory, Genesis, IdMask, IdNamespace, Operation,
    Original, Outcome, PaymentHeader, Role, Rules, SequenceRange, Transaction, ValidatorIndex,
};

use crate::accounts_file::{self, AccountsFileError};
use crate::changes::Network;
use crate::follow_ups::{self, OriginalState};
use crate::lookahead::{KnownAccounts, Lookahead, PREFETCH_TRANSACTIONS};
use crate::members::{self, Members};
use crate::name_index::NameIndex;
use crate::reservation_table::ReservationTable;
use crate::reservations::OpenBlock;
use crate::second_key::{ApprovalCounts, check_approval};
use crate::versions::ChangeLog;
use crate::{AccountIndex, AccountState, Extent, IdClaim, UsedIds, Workers, operations};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("account {0} exists twice")]
    DuplicateAccount(AccountId),
    #[error("the {currency} balances sum to {sum} minor units, expected 0")]
    NotConserved { currency: CurrencyCode, sum: i128 },
    #[error("account {account} has {actual} reserved minor units, expected {expected}")]
    WrongReservedAmount {
        account: AccountId,
        actual: u64,
        expected: u128,
    },
}

/// What executing one transaction did.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Execution {
    pub outcome: Outcome,
    /// The payer, if the transaction consumed its sequence or its ids.
    pub consumer: Option<AccountIndex>,
    /// The operation's target, if the outcome [concerns](Outcome::concerns_target) it.
    pub target: Option<AccountIndex>,
}

impl Execution {
    /// For a transaction that has consumed nothing.
    pub fn from_rejection(outcome: Outcome) -> Self {
        Self {
            outcome,
            consumer: None,
            target: None,
        }
    }
}

/// All accounts. Takes about 175 bytes per account.
#[derive(Debug, Clone, Default)]
pub struct Ledger {
    /// The leaves of the state tree: the accounts, and the pages of reservations.
    pub(crate) accounts: Vec<AccountState>,
    pub(crate) names: NameIndex,
    issuers: BTreeMap<CurrencyCode, AccountIndex>,
    pub(crate) members: Members,
    pub(crate) network: Network,
    pub(crate) rules: Rules,
    pub(crate) change_log: ChangeLog,
    pub(crate) approval_counts: ApprovalCounts,
    pub(crate) reservations: ReservationTable,
    pub(crate) block: OpenBlock,
}

impl Ledger {
    /// Creates the state at height 0: the members' accounts, the issuers' accounts, and the customers of
    /// `accounts_file`, which is required exactly if the genesis file has `accounts_sha256`.
    pub fn create_genesis(
        genesis: &Genesis,
        accounts_file: Option<&[u8]>,
    ) -> Result<Self, AccountsFileError> {
        Self::read_genesis(
            genesis,
            accounts_file.map(std::io::Cursor::new),
            &Workers::default(),
        )
    }

    /// Like [`Self::create_genesis`], but reads `accounts_file` in constant memory, and in parallel.
    pub fn read_genesis(
        genesis: &Genesis,
        accounts_file: Option<impl std::io::Read + std::io::Seek + Send>,
        workers: &Workers,
    ) -> Result<Self, AccountsFileError> {
        let genesis = genesis.find_epoch(vatrena_types::Height(0));
        let members = genesis
            .validators
            .iter()
            .enumerate()
            .map(|(index, validator)| {
                AccountState::new(
                    validator.name,
                    Role::Member {
                        member: ValidatorIndex::from_usize(index),
                    },
                    validator.admin_key,
                )
            });
        let issuers = genesis.currencies.iter().map(|currency| {
            AccountState::new(
                currency.issuer,
                Role::Issuer {
                    currency: currency.code,
                },
                currency.issuer_key,
            )
        });
        let mut ledger = Self::from_accounts(members.chain(issuers).collect())?;
        ledger.set_network(genesis);
        if let Some(directory) = genesis.get_directory() {
            members::adopt_directory(&mut ledger, &directory);
        }
        accounts_file::open_accounts(&mut ledger, genesis, accounts_file, workers)?;
        ledger.take_changes();
        Ok(ledger)
    }

    /// Restores a ledger from the result of [`Self::get_accounts`]. It needs [`Self::set_network`].
    pub fn from_accounts(accounts: Vec<AccountState>) -> Result<Self, LedgerError> {
        Self::restore_accounts(accounts, &Workers::default())
    }

    /// Like [`Self::from_accounts`], in parallel.
    pub fn restore_accounts(
        accounts: Vec<AccountState>,
        workers: &Workers,
    ) -> Result<Self, LedgerError> {
        let mut ledger = Self {
            accounts,
            ..Self::default()
        };
        match ledger.register_accounts(0, workers) {
            Ok(()) => Ok(ledger),
            Err(index) => Err(LedgerError::DuplicateAccount(ledger.get_account(index).id)),
        }
    }

    /// Returns the rules of the next block.
    pub fn get_rules(&self) -> Rules {
        self.rules
    }

    pub fn count_accounts(&self) -> usize {
        self.accounts.len() - self.reservations.count_pages()
    }

    /// Returns the accounts, and the pages of reservations, in order of creation.
    pub fn get_accounts(&self) -> &[AccountState] {
        &self.accounts
    }

    /// Returns what [`Self::get_accounts`] does, without a copy.
    pub fn into_accounts(self) -> Vec<AccountState> {
        self.accounts
    }

    #[inline]
    pub fn find_account(&self, id: &AccountId) -> Option<(AccountIndex, &AccountState)> {
        let is_match = |index: AccountIndex| self.accounts[index as usize].id == *id;
        let index = self.names.find_index(self.names.hash_name(id), is_match)?;
        Some((index, &self.accounts[index as usize]))
    }

    /// Returns the directory in force, which has one profile per validator.
    pub fn get_directory(&self) -> Option<&Directory> {
        self.members.get_directory()
    }

    pub fn is_credential_revoked(&self, member: ValidatorIndex, serial: u64) -> bool {
        members::find_record(self, member)
            .is_some_and(|record| record.revoked_credentials.contains(&serial))
    }

    /// Returns whether `serial` is not revoked yet, and `member` is below its limit of revocations.
    pub fn can_add_revocation(&self, member: ValidatorIndex, serial: u64) -> bool {
        members::find_record(self, member).is_none_or(|record| {
            let revoked = &record.revoked_credentials;
            revoked.len() < members::MAX_REVOKED_CREDENTIALS && !revoked.contains(&serial)
        })
    }

    /// Executes a transaction, whose signature and network were verified, in a block with `timestamp_ms`.
    /// The ids that it consumes are added to `used_ids`.
    pub fn execute_transaction(
        &mut self,
        transaction: &Transaction,
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
    ) -> Execution {
        self.execute_or_replay((transaction, [None; 2]), timestamp_ms, used_ids, None)
    }

    /// Executes the transactions of one batch in order; see [`Self::execute_transaction`].
    pub fn execute_batch(
        &mut self,
        transactions: &[Transaction],
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
    ) -> Vec<Execution> {
        self.replay_batch(transactions, &[], timestamp_ms, used_ids)
    }

    /// Like [`Self::execute_batch`], but `used_ids` need not have the ids of earlier blocks: the certified
    /// `outcomes` say which ids were used. All other outcomes are computed.
    pub fn replay_batch(
        &mut self,
        transactions: &[Transaction],
        outcomes: &[Outcome],
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
    ) -> Vec<Execution> {
        let lookahead = &mut Lookahead::new(transactions);
        self.replay_with_lookahead((transactions, lookahead), outcomes, timestamp_ms, used_ids)
    }

    /// Like [`Self::replay_batch`], with a `lookahead` that continues in the following batches.
    pub fn replay_with_lookahead(
        &mut self,
        (transactions, lookahead): (&[Transaction], &mut Lookahead),
        outcomes: &[Outcome],
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
    ) -> Vec<Execution> {
        let mut executions = Vec::with_capacity(transactions.len());
        let mut outcomes = outcomes.iter().copied();
        for group in transactions.chunks(PREFETCH_TRANSACTIONS) {
            if self.reservations.count_pages() > 0 {
                self.prefetch_reservations(group);
            }
            executions.extend(group.iter().map(|transaction| {
                let known = lookahead.advance_to(transaction, self, used_ids);
                self.execute_or_replay(
                    (transaction, known),
                    timestamp_ms,
                    used_ids,
                    outcomes.next(),
                )
            }));
        }
        executions
    }

    fn execute_or_replay(
        &mut self,
        (transaction, [known_payer, known_target]): (&Transaction, KnownAccounts),
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
        certified_outcome: Option<Outcome>,
    ) -> Execution {
        if let Operation::DeclareReadiness { version } = transaction.get_body().operation {
            let outcome =
                crate::readiness::declare_readiness(self, transaction.get_body(), version);
            return Execution::from_rejection(outcome);
        }
        let body = transaction.get_body();
        let payer = self.resolve_name(&body.payer, known_payer);
        // A replay may have no claims.
        let renews_after_expiry = || match certified_outcome {
            Some(outcome) => outcome.is_duplicate(),
            None => used_ids.renews_after_expiry(transaction, &self.rules, timestamp_ms),
        };
        let authorization = match certified_outcome {
            Some(Outcome::IdUsed) => Err(Outcome::IdUsed),
            _ => self.check_transaction(
                (transaction, payer),
                timestamp_ms,
                used_ids,
                renews_after_expiry,
            ),
        };
        let payer = match authorization {
            Ok(payer) => payer,
            Err(outcome) => return Execution::from_rejection(outcome),
        };
        let used_fields = match certified_outcome {
            Some(outcome) => outcome.get_used_ids(),
            None if transaction.is_version_6() => {
                used_ids.find_used_fields(transaction, &self.rules)
            }
            None => IdMask::default(),
        };
        self.consume_claims(payer, transaction, timestamp_ms, used_ids);
        let result = match used_fields.is_empty() {
            true => match transaction.get_original() {
                Some(original) => self.execute_follow_up(
                    payer,
                    (transaction, original),
                    timestamp_ms,
                    used_ids,
                    certified_outcome,
                ),
                None => check_approval(self, payer, transaction, timestamp_ms, used_ids).and_then(
                    |()| {
                        operations::apply_operation(
                            self,
                            (payer, known_target),
                            transaction,
                            timestamp_ms,
                        )
                    },
                ),
            },
            false => Err(Outcome::Duplicate(used_fields)),
        };
        let outcome = result.err().unwrap_or(Outcome::Settled);
        let target = (body.operation.get_target()).filter(|_| outcome.concerns_target());
        Execution {
            outcome,
            consumer: Some(payer),
            target: target.and_then(|name| self.resolve_name(name, known_target)),
        }
    }

    #[cold]
    fn execute_follow_up(
        &mut self,
        signer: AccountIndex,
        (transaction, original): (&Transaction, &Original),
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
        certified_outcome: Option<Outcome>,
    ) -> Result<(), Outcome> {
        let state = match certified_outcome {
            Some(outcome) => OriginalState::from_outcome(outcome),
            None => OriginalState::from_index(original, used_ids),
        };
        follow_ups::apply_follow_up(self, signer, transaction, original, state, timestamp_ms)?;
        let (kind, original_id) = transaction
            .get_followed_payment()
            .expect("it has an original");
        let claim = IdClaim {
            date: transaction.compute_claim_date(timestamp_ms),
            is_legacy: false,
        };
        used_ids.add_claim(kind.compute_digest(original_id), claim);
        Ok(())
    }

    /// Returns whether the ids of `header` are in a namespace of `payer`.
    #[inline]
    pub fn owns_ids(&self, payer: &AccountState, header: &PaymentHeader) -> bool {
        let owner = match (header.namespace, payer.role) {
            (IdNamespace::Issuer, Role::Issuer { currency }) => {
                let genesis = self.network.get_genesis();
                genesis.and_then(|genesis| genesis.find_currency_index(currency))
            }
            (IdNamespace::Issuer, _) => None,
            _ => payer.get_member(),
        };
        owner == Some(header.member)
    }

    fn consume_claims(
        &mut self,
        payer: AccountIndex,
        transaction: &Transaction,
        timestamp_ms: u64,
        used_ids: &mut UsedIds,
    ) {
        if !transaction.has_ids() {
            return self.consume_sequences(payer, SequenceRange::from_transaction(transaction));
        }
        let claim = IdClaim {
            date: self.rules.compute_claim_date(transaction, timestamp_ms),
            is_legacy: !transaction.is_version_6(),
        };
        for &digest in transaction.get_id_digests() {
            used_ids.add_claim(digest, claim);
        }
        if self.rules.has_version_3() {
            for digest in transaction.list_alias_digests() {
                used_ids.add_claim(digest, claim);
            }
        }
    }

    /// Checks that the balances of each currency, the issuer's included, sum to zero, and that the reserved
    /// amounts are those of the open reservations.
    pub fn check_conservation(&self) -> Result<(), LedgerError> {
        self.check_reserved_amounts()?;
        let mut sums = BTreeMap::new();
        for account in &self.accounts {
            if let Some(currency) = account.get_currency() {
                *sums.entry(currency).or_insert(0) += i128::from(account.balance);
            }
        }
        let violation = sums.into_iter().find(|(_, sum)| *sum != 0);
        violation.map_or(Ok(()), |(currency, sum)| {
            Err(LedgerError::NotConserved { currency, sum })
        })
    }

    /// Returns the payer if the transaction may consume its sequence or its ids.
    ///
    /// A used sequence is reported even after the transaction has expired or its key has been replaced.
    /// A used id does not fail version 6, which claims its other ids all the same.
    pub fn authorize_transaction(
        &self,
        transaction: &Transaction,
        timestamp_ms: u64,
        used_ids: &UsedIds,
    ) -> Result<AccountIndex, Outcome> {
        let payer = self.resolve_name(&transaction.get_body().payer, None);
        self.check_transaction((transaction, payer), timestamp_ms, used_ids, || {
            used_ids.renews_after_expiry(transaction, &self.rules, timestamp_ms)
        })
    }

    #[inline]
    fn check_transaction(
        &self,
        (transaction, payer): (&Transaction, Option<AccountIndex>),
        timestamp_ms: u64,
        used_ids: &UsedIds,
        renews_after_expiry: impl FnOnce() -> bool,
    ) -> Result<AccountIndex, Outcome> {
        let body = transaction.get_body();
        let index = payer.ok_or(Outcome::UnknownPayer)?;
        let payer = self.get_account(index);
        let (uses_sequence, sequences) = (!transaction.has_ids(), &payer.sequences);
        let find_claim_date = |digest| Some(used_ids.get_claim(digest)?.date);
        if self.rules.check_version(transaction).is_err() {
            Err(Outcome::InactiveVersion)
        } else if transaction
            .get_payment_header()
            .is_some_and(|header| !self.owns_ids(payer, header))
        {
            Err(Outcome::WrongMember)
        } else if self
            .rules
            .is_legacy_repetition(transaction, find_claim_date)
        {
            Err(Outcome::IdUsed)
        } else if uses_sequence && sequences.contains_sequence(body.sequence) {
            Err(if sequences.is_consumed(body.sequence) {
                Outcome::SequenceUsed
            } else {
                Outcome::SequenceRetired
            })
        } else if body.key != payer.key {
            Err(Outcome::WrongKey)
        } else if timestamp_ms > body.expires_at_ms && !renews_after_expiry() {
            Err(Outcome::Expired)
        } else if self
            .rules
            .check_business_date(transaction, timestamp_ms)
            .is_err()
        {
            Err(Outcome::DateOutOfRange)
        } else if uses_sequence
            && !self.members.can_add_range(payer, &self.rules)
            && !sequences.is_adjacent(SequenceRange::from_transaction(transaction))
        {
            Err(Outcome::SequenceLimit)
        } else {
            Ok(index)
        }
    }

    /// Returns whether the network lacks a directory, and `transaction` would take its member beyond the
    /// default limits. An old log must replay unchanged, so only admission can apply these.
    pub fn exceeds_default_limits(&self, payer: AccountIndex, transaction: &Transaction) -> bool {
        (self.members).exceeds_default_limits(self.get_account(payer), transaction, &self.rules)
    }

    fn consume_sequences(&mut self, payer: AccountIndex, range: SequenceRange) {
        let sequences = &mut self.edit_extent(payer, Extent::Sequences).sequences;
        let previous_count = sequences.get_range_count();
        sequences.insert_range(range);
        self.members
            .update_range_count(&self.accounts[payer as usize], previous_count);
    }

    #[inline]
    pub(crate) fn get_account(&self, index: AccountIndex) -> &AccountState {
        &self.accounts[index as usize]
    }

    #[inline]
    pub(crate) fn edit_account(&mut self, index: AccountIndex) -> &mut AccountState {
        self.edit_extent(index, Extent::Account)
    }

    #[inline]
    pub(crate) fn set_balance(&mut self, index: AccountIndex, balance: i64) {
        self.edit_extent(index, Extent::Balance).balance = balance;
    }

    /// The only mutable access to an account, so no change can miss the state tree. The caller changes only `extent`.
    #[inline]
    fn edit_extent(&mut self, index: AccountIndex, extent: Extent) -> &mut AccountState {
        let account = &mut self.accounts[index as usize];
        self.change_log.record_change(index, extent, account);
        account
    }

    pub(crate) fn find_issuer(&self, currency: CurrencyCode) -> Option<AccountIndex> {
        self.issuers.get(&currency).copied()
    }

    pub(crate) fn insert_account(
        &mut self,
        account: AccountState,
    ) -> Result<AccountIndex, LedgerError> {
        let (index, name) = (self.accounts.len(), account.id);
        self.accounts.push(account);
        if self.register_accounts(index, &Workers::default()).is_err() {
            self.accounts.pop();
            return Err(LedgerError::DuplicateAccount(name));
        }
        self.edit_account(index as AccountIndex);
        Ok(index as AccountIndex)
    }

    /// Adds the stored accounts from `first_index` on to the tables that are derived from the accounts.
    /// Fails with the index of one whose name an earlier account has.
    pub(crate) fn register_accounts(
        &mut self,
        first_index: usize,
        workers: &Workers,
    ) -> Result<(), AccountIndex> {
        self.names
            .insert_names(&self.accounts, first_index, workers)?;
        for (account, index) in self.accounts[first_index..]
            .iter()
            .zip(first_index as AccountIndex..)
        {
            if let AccountStatus::Reservations(_) = account.status {
                self.reservations.add_page(&self.accounts, index);
                continue;
            }
            if let Role::Issuer { currency } = account.role {
                self.issuers.insert(currency, index);
            }
            self.members.add_account(index, account);
        }
        Ok(())
    }
}

//! Checks the history of a run against the final log. It replays the balances without the ledger's code.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use tracing::info;
use vatrena_bench::identity::parse_account_index;
use vatrena_payments::{Rejection, Status};
use vatrena_types::{
    AccountId, Digest, Height, Operation, Outcome, ReasonCode, SettlementReceipt, Transaction,
};

use crate::{
    clients::Order,
    history::History,
    network::{ACCOUNT_COUNT, INITIAL_BALANCE},
};

type Balances = [i64; ACCOUNT_COUNT as usize];

#[derive(PartialEq)]
pub struct Block {
    pub hash: Digest,
    pub entries: Vec<(Transaction, Outcome)>,
}

/// The blocks from height 1.
#[derive(PartialEq)]
pub struct Log(pub Vec<Block>);

fn find_account_index(account: &AccountId) -> Result<usize> {
    Ok(
        parse_account_index(account).with_context(|| format!("no client uses account {account}"))?
            as usize,
    )
}

impl Log {
    pub fn get_height(&self) -> Height {
        Height(self.0.len() as u64)
    }

    pub fn check_history(&self, history: &History) -> Result<()> {
        self.check_receipts(history)?;
        self.check_orders(history)?;
        self.check_balances(history)
    }

    fn iter_entries(&self) -> impl Iterator<Item = &(Transaction, Outcome)> {
        self.0.iter().flat_map(|block| &block.entries)
    }

    fn find_block(&self, height: Height, hash: Digest) -> Result<&Block> {
        let block = self
            .0
            .get(height.0 as usize - 1)
            .filter(|block| block.hash == hash);
        block.with_context(|| {
            format!("a client has verified block {hash} at height {height}, which the log lacks")
        })
    }

    /// No confirmed payment is lost, moved or given another outcome.
    fn check_receipts(&self, history: &History) -> Result<()> {
        for commit in &history.commits {
            let (height, transaction) = (Height(commit.get_height()), &commit.receipt.transaction);
            let entries = &self.find_block(height, commit.get_block_hash())?.entries;
            ensure!(
                entries.iter().any(|(logged, _)| logged == transaction),
                "block {height} lacks the committed transaction {}",
                transaction.get_id()
            );
        }
        for SettlementReceipt {
            transaction, proof, ..
        } in &history.settlements
        {
            let entries = &self
                .find_block(proof.header.height, proof.header.block_hash)?
                .entries;
            ensure!(
                entries.contains(&(transaction.clone(), proof.outcome)),
                "block {} lacks transaction {} with outcome {}",
                proof.header.height,
                transaction.get_id(),
                proof.outcome
            );
        }
        Ok(())
    }

    /// Each order is executed at most once, is refused as a repetition only after that, and has the status of
    /// that execution at every client.
    fn check_orders(&self, history: &History) -> Result<()> {
        let (mut executions, mut outcomes) = (BTreeMap::new(), BTreeSet::new());
        for (transaction, outcome) in self.iter_entries() {
            outcomes.insert(outcome.get_name());
            let Some(number) = Order::parse_number(transaction) else {
                continue;
            };
            if outcome.is_duplicate() || *outcome == Outcome::SequenceUsed {
                ensure!(
                    executions.contains_key(&number),
                    "order {number} is {outcome} at its first attempt"
                );
            } else if outcome.consumes_sequence() {
                ensure!(
                    executions.insert(number, *outcome).is_none(),
                    "order {number} is executed twice"
                );
            }
        }
        outcomes
            .iter()
            .for_each(|outcome| info!("outcome: {outcome}"));
        for &(number, status) in &history.statuses {
            let expected = executions.get(&number).map(|&outcome| match outcome {
                Outcome::Settled => Status::Settled,
                Outcome::Voided => Status::Rejected(Rejection::Voided(ReasonCode::CANCELLED)),
                _ => Status::Rejected(Rejection::Ledger(outcome)),
            });
            ensure!(
                Some(status) == expected,
                "order {number} was reported as {status:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    /// Returns the balances after each block, from height 0.
    fn replay_balances(&self) -> Result<Vec<Balances>> {
        let mut balances = [INITIAL_BALANCE; ACCOUNT_COUNT as usize];
        let mut states = vec![balances];
        for block in &self.0 {
            for (transaction, outcome) in &block.entries {
                let body = transaction.get_body();
                let Operation::Pay { payee, amount, .. } = body.operation else {
                    continue;
                };
                let (payer, payee) = (
                    find_account_index(&body.payer)?,
                    find_account_index(&payee)?,
                );
                let is_covered = balances[payer] >= amount as i64;
                ensure!(
                    *outcome
                        != if is_covered {
                            Outcome::InsufficientFunds
                        } else {
                            Outcome::Settled
                        },
                    "a payment of {amount} from a balance of {} is {outcome}",
                    balances[payer]
                );
                if *outcome == Outcome::Settled {
                    balances[payer] -= amount as i64;
                    balances[payee] += amount as i64;
                }
            }
            states.push(balances);
        }
        Ok(states)
    }

    /// Every proven balance is that of the replay, which conserves money, and is not older than its read.
    fn check_balances(&self, history: &History) -> Result<()> {
        let (states, mut roots) = (self.replay_balances()?, BTreeMap::new());
        for (proof, settled_height) in &history.balances {
            let (account, state) = (&proof.account, proof.certificate.statement);
            self.find_block(state.height, state.block_hash)?;
            let root = *roots.entry(state.height).or_insert(state.accounts_root);
            ensure!(
                root == state.accounts_root,
                "height {} has two state roots",
                state.height
            );
            for height in [state.height, state.height.max(*settled_height)] {
                let expected = states[height.0 as usize][find_account_index(&account.id)?];
                ensure!(
                    account.balance == expected,
                    "{} has a proven balance of {} at height {}, expected {expected} as at height {height}",
                    account.id,
                    account.balance,
                    state.height
                );
            }
        }
        Ok(())
    }

    /// Up to the end of the log, `feed` has exactly the settled payments from and to `account`, in order.
    pub fn check_feed(&self, account: AccountId, feed: &[SettlementReceipt]) -> Result<()> {
        let is_in_feed = |(transaction, outcome): &&(Transaction, Outcome)| {
            let body = transaction.get_body();
            *outcome == Outcome::Settled
                && matches!(body.operation, Operation::Pay { payee, .. } if [body.payer, payee].contains(&account))
        };
        let expected = self
            .iter_entries()
            .filter(is_in_feed)
            .map(|(transaction, _)| transaction);
        let receipts = feed
            .iter()
            .filter(|receipt| receipt.proof.header.height.0 <= self.0.len() as u64);
        ensure!(
            expected.eq(receipts.map(|receipt| &receipt.transaction)),
            "the feed of {account} differs from the log"
        );
        Ok(())
    }
}

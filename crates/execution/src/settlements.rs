//! The handle through which the API reads certified outcomes and balances.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_ledger::{AccountIndex, BatchProver, Ledger, SettledBlock, UsedIds};
use vatrena_storage::{
    FinalizedLog, LanePosition, LogError, ResultStore,
    sequence_index::{Key, Lookup, Position, SequenceIndex},
};
use vatrena_types::{
    AccountProof, Batch, Claim, Day, Height, IdDigest, IdRetention, SettlementReceipt, Transaction,
};

use super::Shared;

/// Clients retry together, so their lookups fall in the same batches. A full batch takes about 2 MiB.
const MAX_CACHED_PROVERS: usize = 32;

type CachedProver = Arc<(Arc<Batch>, BatchProver)>;

#[derive(Debug, thiserror::Error)]
pub enum LookupError {
    /// Another validator can answer now, and this one later.
    #[error("the {0} is being rebuilt or repaired on this node")]
    Unavailable(&'static str),
    /// Versions up to 0.4.0 let the entries of sequences expire.
    #[error(
        "{0} is used, and an earlier version has dropped it from the sequence index; its outcome is in the statement"
    )]
    Forgotten(Claim),
    #[error(
        "{0} is retired, or an earlier version has dropped it from the sequence index; the statement shows which"
    )]
    ForgottenOrRetired(Claim),
    /// The answer follows once the executed blocks are certified.
    #[error("the outcome of {0} is not certified yet")]
    Uncertified(Claim),
    #[error("{0:#}")]
    Internal(anyhow::Error),
}

/// What it returns is certified unless noted. The methods that say so block on the disk or, for a few
/// milliseconds, on the executor.
#[derive(Clone)]
pub struct Settlements {
    pub(super) log: Arc<FinalizedLog>,
    pub(super) shared: Arc<Shared>,
    id_retention: IdRetention,
    /// The batches of the latest lookups, newest first.
    provers: Arc<Mutex<VecDeque<(LanePosition, CachedProver)>>>,
}

impl Settlements {
    pub(super) fn new(log: Arc<FinalizedLog>, shared: Arc<Shared>) -> Self {
        let id_retention = shared.ledger.read().get_id_retention();
        Self {
            log,
            id_retention,
            shared,
            provers: Arc::default(),
        }
    }

    pub fn get_id_retention(&self) -> IdRetention {
        self.id_retention
    }

    /// For the background scan.
    pub fn get_stores(&self) -> (&ResultStore, &SequenceIndex) {
        (&self.shared.results, &self.shared.index)
    }

    /// Returns whether execution meets payment ids that a gap in the index may hide. It then proceeds
    /// with the blocks whose verified records another thread puts into the result store.
    pub fn needs_result_records(&self) -> bool {
        self.shared.needs_result_records.load(Ordering::Relaxed)
            && self.shared.index.find_gap().is_some()
    }

    /// Has a snapshot taken at the next complete checkpoint.
    pub fn request_snapshot(&self) {
        (self.shared.is_snapshot_requested).store(true, Ordering::Relaxed);
    }

    /// Returns the height up to which the results of every block are certified.
    pub fn get_certified_height(&self) -> Height {
        self.shared.results.get_certified_height()
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.shared.results.subscribe_height()
    }

    /// Returns the block at `height`, or `None` if it is not certified yet. Blocks.
    pub fn get_block(&self, height: Height) -> Result<Option<Arc<SettledBlock>>, LookupError> {
        if !(Height(1)..=self.get_certified_height()).contains(&height) {
            return Ok(None);
        }
        let block = self
            .shared
            .results
            .get_block(height)
            .map_err(|error| LookupError::Internal(error.into()))?;
        block
            .ok_or(LookupError::Unavailable("result record"))
            .map(Some)
    }

    /// Returns the receipt of the newest transaction that consumed `claim`, or `None` if no executed block
    /// has one. Blocks.
    pub fn find_settlement(&self, claim: &Claim) -> Result<Option<SettlementReceipt>, LookupError> {
        self.find_dated_settlement(claim, None)
    }

    /// Like [`Self::find_settlement`], but only if that makes `claim` used for a payment of `business_date`.
    pub fn find_dated_settlement(
        &self,
        claim: &Claim,
        business_date: Option<Day>,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let Some(Position { height, ordinal }) =
            self.find_position(claim, business_date, self.get_state_day())?
        else {
            return Ok(None);
        };
        let block =
            (self.get_block(height)?).ok_or_else(|| LookupError::Uncertified(claim.clone()))?;
        let report_mismatch = || {
            LookupError::Internal(anyhow::anyhow!(
                "the index, the results and the log disagree on {claim} at height {height}"
            ))
        };
        let (results, index) = block
            .locate_transaction(ordinal)
            .ok_or_else(report_mismatch)?;
        let cached = self.get_prover(&block, (results.lane, results.lane_height))?;
        let (batch, prover) = cached.as_deref().ok_or_else(report_mismatch)?;
        let proof = prover.prove_outcome(index).ok_or_else(report_mismatch)?;
        let transaction = batch.get_transactions()[index].clone();
        if !transaction.has_claim(claim) {
            return Err(report_mismatch());
        }
        Ok(Some(SettlementReceipt {
            transaction,
            proof,
            certificate: block.get_certificate().clone(),
        }))
    }

    /// Returns the certified receipt of a transaction that consumed one of the claims of `submitted`.
    /// `None` is no absence, since such a transaction may be uncertified. Blocks.
    pub fn find_first_settlement(
        &self,
        submitted: &Transaction,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let (mut claims, date) = (submitted.get_claims(), submitted.get_business_date());
        claims
            .find_map(|claim| match self.find_dated_settlement(&claim, date) {
                Err(LookupError::Uncertified(_)) => None,
                result => result.transpose(),
            })
            .transpose()
    }

    /// Returns whether the index shows that a claim of `submitted` is consumed. It reads no batch. Blocks.
    pub fn has_consumed_claim(&self, submitted: &Transaction) -> bool {
        let (date, day) = (submitted.get_business_date(), self.get_state_day());
        (submitted.get_claims())
            .any(|claim| matches!(self.find_position(&claim, date, day), Ok(Some(_))))
    }

    /// The height of the state from which [`Self::prove_account`] proves.
    pub fn subscribe_state_height(&self) -> watch::Receiver<Height> {
        self.shared.certified_state_height.subscribe()
    }

    /// Returns `None` if the account does not exist in the newest certified state.
    pub fn prove_account(
        &self,
        index: AccountIndex,
        includes_sequences: bool,
    ) -> Option<AccountProof> {
        let state = self.shared.certified_state.read();
        state.prove_account(index, includes_sequences)
    }

    /// Passes the newest executed state, which is not certified yet, to `read`. The executor waits
    /// meanwhile. Blocks.
    pub fn read_ledger<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        read(&self.shared.ledger.read())
    }

    /// Returns those of `digests` that are used at `timestamp_ms`. It may omit some, rather than wait
    /// for a rebuild or for many reads. Blocks.
    pub fn find_known_ids(&self, digests: &[IdDigest], timestamp_ms: u64) -> UsedIds {
        let day = Day::from_timestamp_ms(timestamp_ms);
        let mut used_ids = UsedIds::default();
        used_ids.add_ids(
            self.shared
                .index
                .find_known_ids(digests, day)
                .unwrap_or_default(),
        );
        used_ids
    }

    /// Returns the size of the authorized transactions executed since the process started, by
    /// [`vatrena_types::Genesis::get_volume_holder`].
    pub fn list_executed_bytes(&self) -> Vec<u64> {
        self.shared.executed_bytes.lock().clone()
    }

    /// Returns `None` if the stored batch does not match the block's results.
    fn get_prover(
        &self,
        block: &SettledBlock,
        position: LanePosition,
    ) -> Result<Option<CachedProver>, LookupError> {
        if let Some((_, cached)) = self
            .provers
            .lock()
            .iter()
            .find(|(other, _)| *other == position)
        {
            return Ok(Some(cached.clone()));
        }
        let batch = self.read_batch(position)?;
        Ok(block.create_prover(&batch).map(|prover| {
            let cached = Arc::new((batch, prover));
            let mut provers = self.provers.lock();
            provers.truncate(MAX_CACHED_PROVERS - 1);
            provers.push_front((position, cached.clone()));
            cached
        }))
    }

    pub(super) fn read_batch(
        &self,
        (lane, height): LanePosition,
    ) -> Result<Arc<Batch>, LookupError> {
        self.log
            .read_batch(lane, height)
            .map_err(|error| match error {
                LogError::Unavailable { .. } => LookupError::Unavailable("batch"),
                LogError::Storage(error) if error.is_archive_unavailable() => {
                    LookupError::Unavailable("archive")
                }
                error => LookupError::Internal(error.into()),
            })
    }

    fn get_state_day(&self) -> Day {
        self.shared.certified_state.read().get_day()
    }

    /// Returns where an executed block has consumed `claim` for a payment of `business_date`, among the
    /// claims that are remembered on `day`. `None` is an absence, both for the node that reports it and
    /// for the validators that sign it. It reads no batch. Blocks.
    pub(crate) fn find_position(
        &self,
        claim: &Claim,
        business_date: Option<Day>,
        day: Day,
    ) -> Result<Option<Position>, LookupError> {
        let (payer, sequence) = match *claim {
            Claim::Payment { member, ref id } => {
                let day = business_date.map_or(day, |date| {
                    self.id_retention.compute_required_day(date, day)
                });
                return self.find_indexed_position(Key::from_id(id.compute_digest(member)), day);
            }
            Claim::Sequence { payer, sequence } => (payer, sequence),
        };
        // The ledger filters out unused sequences, so a miss does not have to read every run.
        let index = match self.shared.ledger.read().find_account(&payer) {
            Some((index, account)) if account.sequences.contains_sequence(sequence) => index,
            _ => return Ok(None),
        };
        // The state is read first: the index has every block of a certified state.
        let (is_certified, is_consumed) = (self.shared.certified_state.read().get_sequences(index))
            .map_or((false, false), |set| {
                (set.contains_sequence(sequence), set.is_consumed(sequence))
            });
        // This precedes the lookup, after which an incomplete run may have been deleted.
        let has_all_sequences = self.shared.index.has_all_sequences();
        match self.find_indexed_position(Key::from_sequence(index, sequence), day)? {
            None if !is_certified => Err(LookupError::Uncertified(claim.clone())),
            None if is_consumed => Err(LookupError::Forgotten(claim.clone())),
            None if !has_all_sequences => Err(LookupError::ForgottenOrRetired(claim.clone())),
            // Without a position, the sequence is retired, and no transaction has consumed it.
            position => Ok(position),
        }
    }

    fn find_indexed_position(&self, key: Key, day: Day) -> Result<Option<Position>, LookupError> {
        match self.shared.index.find_position(key, day) {
            Ok(Lookup::Found(position)) => Ok(Some(position)),
            Ok(Lookup::Absent) => Ok(None),
            Ok(Lookup::Unknown) => Err(LookupError::Unavailable("sequence index")),
            Err(error) => Err(LookupError::Internal(error.into())),
        }
    }
}

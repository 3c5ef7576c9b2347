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
    #[error("{0} is used, and its receipt is older than id_retention_days; it is in the statement")]
    Forgotten(Claim),
    #[error("{0:#}")]
    Internal(anyhow::Error),
}

/// What it returns is certified unless noted. The methods that say so block on the disk or, for a few
/// milliseconds, on the executor.
#[derive(Clone)]
pub struct Settlements {
    log: Arc<FinalizedLog>,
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

    /// Returns the receipt of the transaction that consumed `claim`, or `None` if no certified block has
    /// one. Blocks.
    pub fn find_settlement(&self, claim: &Claim) -> Result<Option<SettlementReceipt>, LookupError> {
        let Some(Position { height, ordinal }) = self.find_position(claim)? else {
            return Ok(None);
        };
        let Some(block) = self.get_block(height)? else {
            return Ok(None);
        };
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

    /// Like [`Self::find_settlement`], but only if that makes `claim` used for a payment of `business_date`.
    pub fn find_dated_settlement(
        &self,
        claim: &Claim,
        business_date: Option<Day>,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let receipt = self.find_settlement(claim)?;
        Ok(receipt.filter(|receipt| {
            self.id_retention
                .is_receipt_in_force(receipt, business_date)
        }))
    }

    /// Returns whether no executed block has consumed `claim` for a payment of `business_date`, among
    /// the ids that are remembered on `day`. It reads no batch. Blocks.
    pub(crate) fn is_claim_unused(
        &self,
        claim: &Claim,
        business_date: Day,
        day: Day,
    ) -> Result<bool, LookupError> {
        let key = match *claim {
            Claim::Payment { member, ref id } => Key::from_id(id.compute_digest(member)),
            Claim::Sequence { payer, sequence } => {
                return Ok(self.read_ledger(|ledger| {
                    (ledger.find_account(&payer))
                        .is_none_or(|(_, account)| !account.sequences.contains_sequence(sequence))
                }));
            }
        };
        // An uncertified entry counts too: if the id was reused, it hides the certified one.
        let required_day = self.id_retention.compute_required_day(business_date, day);
        Ok(self.find_indexed_position(key, required_day)?.is_none())
    }

    /// Returns the receipt of a transaction that consumed one of the claims of `submitted`. Blocks.
    pub fn find_first_settlement(
        &self,
        submitted: &Transaction,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let (mut claims, date) = (submitted.get_claims(), submitted.get_business_date());
        claims
            .find_map(|claim| self.find_dated_settlement(&claim, date).transpose())
            .transpose()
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

    fn find_position(&self, claim: &Claim) -> Result<Option<Position>, LookupError> {
        let mut is_consumed = false;
        let key = match *claim {
            Claim::Payment { member, ref id } => Key::from_id(id.compute_digest(member)),
            // The ledger filters out unused sequences, so a miss does not have to read every run.
            Claim::Sequence { payer, sequence } => {
                let index = match self.shared.ledger.read().find_account(&payer) {
                    Some((index, account)) if account.sequences.contains_sequence(sequence) => {
                        index
                    }
                    _ => return Ok(None),
                };
                is_consumed =
                    (self.shared.certified_state.read()).is_sequence_consumed(index, sequence);
                Key::from_sequence(index, sequence)
            }
        };
        let day = self.shared.certified_state.read().get_day();
        match self.find_indexed_position(key, day)? {
            None if is_consumed => Err(LookupError::Forgotten(claim.clone())),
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

//! The handle through which the API reads certified outcomes and balances.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_ledger::{AccountIndex, BatchProver, Ledger, SettledBlock, UsedIds};
use vatrena_replica::Membership;
use vatrena_runtime::SharedWatch;
use vatrena_storage::{
    FinalizedLog, LanePosition, LogError, ResultStore, StorageError,
    sequence_index::{Key, Position, SequenceIndex},
};
use vatrena_types::{
    AccountProof, Batch, Claim, Day, Height, Outcome, SettlementReceipt, Transaction,
};

use super::{ExecutionContext, Shared, claims::BlockClaims};

/// Clients retry together, so their lookups fall in the same batches. A full batch takes about 2 MiB.
const MAX_CACHED_PROVERS: usize = 32;

type CachedProver = Arc<(Arc<Batch>, BatchProver)>;

#[derive(Debug, thiserror::Error)]
pub enum LookupError {
    /// Another validator can answer now, and this one later.
    #[error("the {0} is being rebuilt or repaired on this node")]
    Unavailable(&'static str),
    /// The answer follows once the executed blocks are certified.
    #[error("the results of block {0} are not certified yet")]
    Uncertified(Height),
    #[error("{0:#}")]
    Internal(anyhow::Error),
}

/// The result of a search in the index.
pub(crate) struct ClaimPositions {
    /// Distinct, in log order.
    pub positions: Vec<Position>,
    /// False if a gap may hide further positions, or a merge may have dropped them.
    is_complete: bool,
}

impl ClaimPositions {
    /// Call it before concluding that something is absent.
    pub fn check_complete(&self) -> Result<(), LookupError> {
        match self.is_complete {
            true => Ok(()),
            false => Err(LookupError::Unavailable("sequence index")),
        }
    }
}

/// What it returns is certified unless noted. The methods that say so block on the disk or, for a few
/// milliseconds, on the executor.
#[derive(Clone)]
pub struct Settlements {
    pub(super) log: Arc<FinalizedLog>,
    pub(super) shared: Arc<Shared>,
    pub(super) membership: SharedWatch<Membership>,
    /// The batches of the latest lookups, newest first.
    provers: Arc<Mutex<VecDeque<(LanePosition, CachedProver)>>>,
}

impl Settlements {
    pub(super) fn new(context: &ExecutionContext, shared: Arc<Shared>) -> Self {
        Self {
            log: context.log.clone(),
            membership: context.membership.clone(),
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

    pub(crate) fn get_executed_height(&self) -> Height {
        Height(self.shared.executed_height.load(Ordering::Acquire))
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.shared.results.subscribe_height()
    }

    /// Returns the block at `height`, or `None` if it is not certified yet. Blocks.
    pub fn get_block(&self, height: Height) -> Result<Option<Arc<SettledBlock>>, LookupError> {
        self.read_block(height, ResultStore::get_block)
    }

    /// Like [`Self::get_block`]; see [`ResultStore::get_shared_block`].
    pub(crate) fn get_shared_block(
        &self,
        height: Height,
    ) -> Result<Option<Arc<SettledBlock>>, LookupError> {
        self.read_block(height, ResultStore::get_shared_block)
    }

    fn read_block(
        &self,
        height: Height,
        get_block: impl FnOnce(&ResultStore, Height) -> Result<Option<Arc<SettledBlock>>, StorageError>,
    ) -> Result<Option<Arc<SettledBlock>>, LookupError> {
        if !(Height(1)..=self.get_certified_height()).contains(&height) {
            return Ok(None);
        }
        let block = get_block(&self.shared.results, height)
            .map_err(|error| LookupError::Internal(error.into()))?;
        block
            .ok_or(LookupError::Unavailable("result record"))
            .map(Some)
    }

    /// Returns the receipt of the transaction at `position`. Blocks.
    pub(super) fn read_receipt(
        &self,
        Position { height, ordinal }: Position,
    ) -> Result<SettlementReceipt, LookupError> {
        let block = self
            .get_block(height)?
            .ok_or(LookupError::Uncertified(height))?;
        let report_mismatch = || {
            LookupError::Internal(anyhow::anyhow!(
                "the index, the results and the log disagree on transaction {ordinal} at height {height}"
            ))
        };
        let (batch_index, index) = block.locate_result(ordinal).ok_or_else(report_mismatch)?;
        let Some(results) = block.get_batches().get(batch_index) else {
            return self.read_resolution(block.clone(), batch_index, index);
        };
        let cached = self.get_prover(&block, (results.lane, results.lane_height))?;
        let (batch, prover) = cached.as_deref().ok_or_else(report_mismatch)?;
        Ok(SettlementReceipt {
            proof: prover.prove_outcome(index).ok_or_else(report_mismatch)?,
            transaction: batch.get_transactions()[index].clone(),
            certificate: block.get_certificate().clone(),
        })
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
        self.shared.prove_account(index, includes_sequences)
    }

    /// Passes the newest executed state, which is not certified yet, to `read`. The executor waits
    /// meanwhile. Blocks.
    pub fn read_ledger<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        read(&self.shared.ledger.read())
    }

    /// Returns the claims on the ids of `transactions` that are in force at `timestamp_ms`. It may omit some,
    /// rather than wait for a rebuild or for many reads. Blocks.
    pub fn find_known_ids<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        timestamp_ms: u64,
    ) -> UsedIds {
        let mut claims = BlockClaims::new(
            &self.membership.get_value().genesis,
            Height::MAX,
            timestamp_ms,
        );
        claims.rules = claims.rules.anticipate_version_3();
        let entries = self
            .shared
            .index
            .find_known_ids(claims.create_search(transactions));
        let mut used_ids = UsedIds::default();
        claims.load_entries(&mut used_ids, entries.unwrap_or_default());
        used_ids
    }

    /// Returns the size of the authorized transactions executed since the process started, by
    /// [`vatrena_types::Genesis::get_volume_holder`].
    pub fn list_executed_bytes(&self) -> Vec<u64> {
        self.shared.volume.lock().total_bytes.clone()
    }

    /// Returns whether [`Self::list_executed_bytes`] may omit `transaction`, of the recent block at `height`, since
    /// its signer was frozen.
    pub fn has_frozen_signer(
        &self,
        transaction: &Transaction,
        outcome: Outcome,
        height: Height,
    ) -> bool {
        (self.shared.volume.lock()).has_frozen_signer(transaction, outcome, height)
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

    pub(super) fn get_state_horizon(&self) -> Day {
        self.shared
            .certified_state
            .read()
            .get_horizon(&self.membership.get_value().genesis)
    }

    /// Lists, in log order, where executed blocks have made the claims on `claim` that are in force at
    /// `horizon`. It reads no batch. Blocks.
    pub(crate) fn list_positions(
        &self,
        claim: &Claim,
        horizon: Day,
    ) -> Result<ClaimPositions, LookupError> {
        let (payer, sequence) = match *claim {
            Claim::Sequence { payer, sequence } => (payer, sequence),
            _ => {
                let horizon =
                    (self.membership.get_value().genesis).find_lookup_horizon(claim, horizon);
                return self
                    .list_indexed_positions(claim.iter_digests().map(Key::from_id), horizon);
            }
        };
        // The ledger filters out unused sequences, so a miss does not have to read every run.
        let index = match self.shared.ledger.read().find_account(&payer) {
            Some((index, account)) if account.sequences.contains_sequence(sequence) => index,
            _ => {
                return Ok(ClaimPositions {
                    positions: Vec::new(),
                    is_complete: true,
                });
            }
        };
        // The state is read first: the index has every block of a certified state.
        let state = self.shared.certified_state.read();
        let account = state.copy_account(&self.shared.ledger.read(), index);
        let is_certified =
            account.is_some_and(|account| account.sequences.contains_sequence(sequence));
        drop(state);
        let found = self.list_indexed_positions([Key::from_sequence(index, sequence)], horizon)?;
        match found.positions[..] {
            [] if !found.is_complete => Ok(found),
            [] if !is_certified => Err(LookupError::Uncertified(self.get_certified_height() + 1)),
            // Without a position, the sequence is retired, and no transaction has consumed it.
            _ => Ok(found),
        }
    }

    /// Lists the distinct positions of the entries of `keys` whose date is at least `first_date`, in log order.
    pub(super) fn list_indexed_positions(
        &self,
        keys: impl IntoIterator<Item = Key>,
        first_date: Day,
    ) -> Result<ClaimPositions, LookupError> {
        let (mut positions, mut is_complete) = (Vec::new(), true);
        for key in keys {
            let lookup = self.shared.index.find_entries(key, first_date);
            let lookup = lookup.map_err(|error| LookupError::Internal(error.into()))?;
            is_complete &= lookup.is_complete;
            positions.extend(lookup.entries.iter().map(|entry| entry.position));
        }
        positions.sort_unstable();
        positions.dedup();
        Ok(ClaimPositions {
            positions,
            is_complete,
        })
    }
}

//! The receipts of resolutions, whose transactions are in earlier blocks than their proofs.

use std::sync::Arc;

use vatrena_ledger::SettledBlock;
use vatrena_storage::LanePosition;
use vatrena_types::{Batch, FeedCursor, ReservationOrigin, SettlementReceipt, Transaction};

use crate::{LookupError, Settlements};

/// Reads the `Reserve`s of resolutions. In the order of a block's resolutions, it reads each batch once.
pub struct ReserveReader<'a> {
    settlements: &'a Settlements,
    block: Option<Arc<SettledBlock>>,
    batch: Option<(LanePosition, Arc<Batch>)>,
    /// The size of the batches that were read.
    pub read_bytes: usize,
}

impl<'a> ReserveReader<'a> {
    pub fn new(settlements: &'a Settlements) -> Self {
        Self {
            settlements,
            block: None,
            batch: None,
            read_bytes: 0,
        }
    }

    /// Blocks.
    pub fn read_transaction(
        &mut self,
        origin: &ReservationOrigin,
    ) -> Result<Transaction, LookupError> {
        let report_mismatch = || {
            LookupError::Internal(anyhow::anyhow!(
                "the results and the log disagree on reservation {} at height {}",
                origin.ordinal,
                origin.height
            ))
        };
        let block = match self.block.take() {
            Some(block) if block.get_height() == origin.height => block,
            _ => (self.settlements.get_shared_block(origin.height)?).ok_or_else(report_mismatch)?,
        };
        let (results, index) = (self.block.insert(block))
            .locate_reservation(origin.ordinal)
            .ok_or_else(report_mismatch)?;
        let position = (results.lane, results.lane_height);
        let batch = match self.batch.take() {
            Some((cached_position, batch)) if cached_position == position => batch,
            _ => {
                let batch = self.settlements.read_batch(position)?;
                self.read_bytes += batch.get_bytes().len();
                batch
            }
        };
        let (_, batch) = self.batch.insert((position, batch));
        let transaction = batch.get_transactions().get(index);
        transaction
            .filter(|transaction| transaction.get_id() == origin.transaction_id)
            .cloned()
            .ok_or_else(report_mismatch)
    }
}

impl Settlements {
    /// Returns the receipt of the resolution at `index` of the group at `group_index`. Blocks.
    pub(crate) fn read_resolution(
        &self,
        block: Arc<SettledBlock>,
        group_index: usize,
        index: usize,
    ) -> Result<SettlementReceipt, LookupError> {
        let position = FeedCursor {
            height: block.get_height(),
            batch_index: group_index as u32,
            transaction_index: index as u32,
        };
        let certificate = block.get_certificate().clone();
        let (transaction, proof) = self
            .prove_entries(&[position], Some(block))?
            .entries
            .swap_remove(0);
        Ok(SettlementReceipt {
            transaction,
            proof,
            certificate,
        })
    }
}

//! Reads the transactions of a page, and proves their outcomes.

use std::sync::Arc;

use bytes::Bytes;
use tonic::Status;
use vatrena_ledger::SettledBlock;
use vatrena_proto::Settlement;
use vatrena_types::{FeedCursor, ResultHeader, encode};

use crate::{refusals::to_unavailable, state::ApiState};

/// One turn in the read pool ends with the batch that reaches this size.
const TURN_BATCH_BYTES: usize = 2 << 20;

/// The entries of a page while they are read.
#[derive(Clone)]
pub(super) struct PageBuilder {
    pub positions: Vec<FeedCursor>,
    /// Those of the blocks of `entries`.
    pub results: Vec<ResultHeader>,
    /// Those of the first positions.
    pub entries: Vec<Settlement>,
    pub remaining_bytes: usize,
    /// The block of the last entry.
    pub block: Option<Arc<SettledBlock>>,
}

impl PageBuilder {
    pub fn is_full(&self) -> bool {
        self.entries.len() == self.positions.len() || self.remaining_bytes == 0
    }

    pub fn read_entries(&mut self, api: &ApiState) -> Result<(), Status> {
        let (mut batch_bytes, initial_bytes) = (0, self.remaining_bytes);
        while !self.is_full() && batch_bytes < TURN_BATCH_BYTES {
            let positions = self.positions[self.entries.len()..]
                .chunk_by(|left, right| {
                    (left.height, left.batch_index) == (right.height, right.batch_index)
                })
                .next()
                .expect("a position has no entry yet");
            let proven = (api.settlements.prove_entries(positions, self.block.clone()))
                .map_err(to_unavailable)?;
            batch_bytes += proven.read_bytes;
            let previous_block = self.block.replace(proven.block.clone());
            let mut certificate = previous_block
                .is_none_or(|block| block.get_height() != proven.block.get_height())
                .then(|| encode(proven.block.get_certificate()));
            if certificate.is_some() {
                self.results.push(proven.block.get_certificate().statement);
            }
            for (transaction, proof) in proven.entries {
                let entry = Settlement {
                    holders: Vec::new(),
                    renewal: None,
                    proof: encode(&proof).into(),
                    certificate: certificate.take().unwrap_or_default().into(),
                    // A slice would keep the whole batch in memory.
                    transaction: Bytes::copy_from_slice(transaction.get_bytes()),
                };
                let entry_bytes =
                    entry.proof.len() + entry.certificate.len() + entry.transaction.len();
                self.remaining_bytes = self.remaining_bytes.saturating_sub(entry_bytes);
                self.entries.push(entry);
                if self.remaining_bytes == 0 {
                    break;
                }
            }
        }
        (api.read_pool).charge_response(initial_bytes - self.remaining_bytes);
        Ok(())
    }
}

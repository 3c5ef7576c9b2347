//! Reads the transactions of a page, and proves their outcomes.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tonic::Status;
use vatrena_ledger::SettledBlock;
use vatrena_proto::Settlement;
use vatrena_types::{FeedCursor, ResultHeader, encode};

use crate::{refusals::to_unavailable, state::ApiState};

/// One turn in the read pool ends with the batch that reaches this size.
const TURN_BATCH_BYTES: usize = 2 << 20;
/// A slice of a page ends with the batch that reaches this many entries.
const SLICE_ENTRY_COUNT: usize = 64;
/// A page of at most this many entries is one slice. It is usually in memory, so further jobs would only cost wake-ups.
const MAX_UNSLICED_ENTRY_COUNT: usize = 512;

/// The entries of a page, or of a slice of it, while they are read.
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
    pub fn new(positions: Vec<FeedCursor>, max_bytes: usize) -> Self {
        Self {
            positions,
            results: Vec::new(),
            entries: Vec::new(),
            remaining_bytes: max_bytes,
            block: None,
        }
    }

    /// Returns the ranges of `positions` that are read concurrently. No batch is in two of them.
    pub fn list_slices(&self) -> Vec<Range<usize>> {
        let min_entry_count = match self.positions.len() {
            ..=MAX_UNSLICED_ENTRY_COUNT => usize::MAX,
            _ => SLICE_ENTRY_COUNT,
        };
        let (mut slices, mut slice) = (Vec::new(), 0..0);
        for positions in self.positions.chunk_by(is_same_batch) {
            slice.end += positions.len();
            if slice.len() >= min_entry_count || slice.end == self.positions.len() {
                slices.push(slice.clone());
                slice.start = slice.end;
            }
        }
        slices
    }

    /// Appends the entries of the next slice, as far as they fit. Returns whether that slice is complete.
    pub fn append_slice(&mut self, slice: Self) -> bool {
        let end = self.entries.len() + slice.positions.len();
        let mut results = slice.results.into_iter();
        for mut entry in slice.entries {
            if self.is_full() {
                break;
            }
            if !entry.certificate.is_empty() {
                let header = results.next().expect("each certificate has its header");
                match self.results.last() == Some(&header) {
                    true => entry.certificate = Bytes::new(),
                    false => self.results.push(header),
                }
            }
            self.push_entry(entry);
        }
        self.entries.len() == end
    }

    fn push_entry(&mut self, entry: Settlement) {
        let entry_bytes = entry.proof.len() + entry.certificate.len() + entry.transaction.len();
        self.remaining_bytes = self.remaining_bytes.saturating_sub(entry_bytes);
        self.entries.push(entry);
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() == self.positions.len() || self.remaining_bytes == 0
    }

    pub fn read_entries(&mut self, api: &ApiState) -> Result<(), Status> {
        let (mut batch_bytes, initial_bytes) = (0, self.remaining_bytes);
        while !self.is_full() && batch_bytes < TURN_BATCH_BYTES {
            let positions = self.positions[self.entries.len()..]
                .chunk_by(is_same_batch)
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
                self.push_entry(entry);
                if self.remaining_bytes == 0 {
                    break;
                }
            }
        }
        (api.read_pool).charge_response(initial_bytes - self.remaining_bytes);
        Ok(())
    }
}

fn is_same_batch(left: &FeedCursor, right: &FeedCursor) -> bool {
    (left.height, left.batch_index) == (right.height, right.batch_index)
}

#[cfg(test)]
mod tests {
    use vatrena_types::Height;

    use super::*;

    #[test]
    fn slices_cover_a_page_and_split_no_batch() {
        let positions = (0..560).map(|index| FeedCursor {
            height: Height(1),
            batch_index: index / 30,
            transaction_index: index % 30,
        });
        let slices = PageBuilder::new(positions.collect(), 1).list_slices();
        assert_eq!(
            slices,
            [
                0..90,
                90..180,
                180..270,
                270..360,
                360..450,
                450..540,
                540..560
            ]
        );
        assert!(PageBuilder::new(Vec::new(), 1).list_slices().is_empty());
    }
}

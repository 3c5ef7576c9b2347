//! The batches between their arrival and the moment at which they are durable or rejected.

use std::collections::BTreeMap;

use vatrena_types::BatchId;

use super::BatchToken;

#[derive(Default)]
pub(super) struct InFlightBatches {
    /// With the bytes that each is charged.
    batches: BTreeMap<BatchToken, (BatchId, usize)>,
    next_token: u64,
    charged_bytes: usize,
}

impl InFlightBatches {
    /// Returns the size of the received batches that wait for their authentication or a sync.
    pub fn get_charged_bytes(&self) -> usize {
        self.charged_bytes
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = (BatchToken, BatchId)> {
        self.batches.iter().map(|(&token, &(id, _))| (token, id))
    }

    pub fn insert_batch(&mut self, id: BatchId, charged_bytes: usize) -> BatchToken {
        let token = BatchToken(self.next_token);
        self.next_token += 1;
        self.charged_bytes += charged_bytes;
        self.batches.insert(token, (id, charged_bytes));
        token
    }

    pub fn remove_batch(&mut self, token: BatchToken) -> BatchId {
        let entry = self.batches.remove(&token);
        let (id, charged_bytes) = entry.expect("the driver reports each token once");
        self.charged_bytes -= charged_bytes;
        id
    }
}

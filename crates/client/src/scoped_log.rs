//! The log as far as a credential may read it.
//!
//! With only `read-own`, a node sends the member's settlements instead of whole blocks. Each has a
//! proof, but their completeness has none, so the reader merges the streams of q validators.

use vatrena_types::{Height, SettlementReceipt, ValidatorIndex, ValidatorSet};

use crate::{Client, LogContent, LogReader, ReadError, Scope, VerifiedBlock};

/// Returns consecutive blocks. Use [`VerifiedBlock::iter_results`] for their content.
pub struct ScopedLogReader {
    client: Client,
    content: LogContent,
    /// The epoch from whose committee the number of `readers` follows.
    epoch: u64,
    readers: Vec<LogReader>,
    /// What the first `witnesses.len()` readers have delivered of the next block.
    partial_block: Option<VerifiedBlock>,
    witnesses: ValidatorSet,
}

impl Client {
    /// Like [`Self::read_log`]. If the credential may not read `content`, the blocks hold the
    /// settlements that it may read instead, complete unless a quorum of the latest known committee
    /// omits one. Those never come from followers.
    pub fn read_scoped_log(
        &self,
        from_height: impl Into<Height>,
        content: LogContent,
    ) -> ScopedLogReader {
        let group = self.get_group();
        let is_filtered = match content {
            LogContent::Headers => false,
            LogContent::Transactions | LogContent::Outcomes => !group.has_scope(Scope::ReadAll),
            LogContent::Settlements => true,
        };
        let (client, content) = match is_filtered {
            true => (
                self.get_committee_client().unwrap_or(self),
                LogContent::Settlements,
            ),
            false => (self, content),
        };
        ScopedLogReader::new(client.clone(), from_height.into(), content)
    }
}

impl ScopedLogReader {
    fn new(client: Client, from_height: Height, content: LogContent) -> Self {
        let epoch = client.get_group().get_genesis().get_epoch();
        let reader_count = match content {
            LogContent::Settlements => client.get_group().get_witness_count(),
            _ => 1,
        };
        Self {
            readers: (0..reader_count)
                .map(|_| client.read_log(from_height, content))
                .collect(),
            client,
            content,
            epoch,
            partial_block: None,
            witnesses: ValidatorSet::default(),
        }
    }

    /// Returns the height of the block that [`Self::read_block`] returns next.
    pub fn get_next_height(&self) -> u64 {
        let last_reader = self.readers.last().expect("there is a reader");
        last_reader.get_next_height()
    }

    /// Waits for the next block. After an error or a cancellation, the reader resumes at that block.
    pub async fn read_block(&mut self) -> Result<VerifiedBlock, ReadError> {
        if self.content != LogContent::Settlements {
            return self.merge_block().await;
        }
        let client = self.client.clone();
        loop {
            let (epoch, height) = (self.epoch, Height(self.get_next_height()));
            let result = tokio::select! {
                biased;
                _ = client.get_group().wait_for_change(epoch) => None,
                result = self.merge_block() => Some(result),
            };
            match result {
                Some(result) if self.client.get_group().get_genesis().get_epoch() == epoch => {
                    return result;
                }
                // A block of a later epoch implies that the group knows its committee.
                _ => *self = Self::new(self.client.clone(), height, self.content),
            }
        }
    }

    async fn merge_block(&mut self) -> Result<VerifiedBlock, ReadError> {
        while self.witnesses.len() < self.readers.len() {
            let (reader, later_readers) = self.readers[self.witnesses.len()..]
                .split_first_mut()
                .expect("a reader has not delivered");
            let mut excluded = self.witnesses;
            for index in later_readers.iter().filter_map(LogReader::get_source_index) {
                excluded.insert(ValidatorIndex(index));
            }
            reader.exclude_validators(excluded);
            let block = reader.read_block().await?;
            self.witnesses.insert(ValidatorIndex(block.validator_index));
            match &mut self.partial_block {
                Some(merged) => {
                    merged.settlements.extend(block.settlements);
                    merged.settlements.sort_by_key(get_position);
                    merged
                        .settlements
                        .dedup_by_key(|receipt| get_position(receipt));
                }
                None => self.partial_block = Some(block),
            }
        }
        self.witnesses = ValidatorSet::default();
        Ok(self.partial_block.take().expect("a reader has delivered"))
    }
}

/// Returns the indexes of the batch in its block and of the transaction in its batch.
pub(crate) fn get_position(receipt: &SettlementReceipt) -> (u32, u32) {
    let proof = &receipt.proof;
    (proof.batch_path.index, proof.result_path.index)
}

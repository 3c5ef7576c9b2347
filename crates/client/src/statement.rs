//! The entries of an account in a period, with its balance before them.
//!
//! Any later balance and the entries up to it yield the opening balance. The reader takes whichever it gets first:
//! a balance sample from a quorum, or the proven current balance. So it reads about one page beyond the period.

use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture, FutureExt};
use tokio::time::timeout;
use vatrena_types::{
    AccountId, AccountProof, FeedCursor, FeedSubject, Height, Outcome, ResultHeader, SavedCursor,
    SettlementReceipt,
};

use crate::{
    Client, FeedReader, NodeError, ReadError, proto::GetBalanceSampleRequest, transport::RpcClient,
};

/// If the opening balance is still unknown after this much of the period, the period is read twice.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// After this time, a later sample is tried.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a page with this many entries, the reader follows a stream, which has the next pages ready.
const LARGE_PAGE_ENTRIES: usize = 256;

/// Returns the entries of one period in log order, in bounded memory.
pub struct StatementReader {
    feed: FeedReader,
    last_height: Height,
    end_ms: u64,
    opening_balance: i128,
    /// Entries of the period that have been read, but not returned.
    buffer: Vec<SettlementReceipt>,
    has_passed_end: bool,
    has_read_large_page: bool,
}

/// Returns by how much `entry` has changed the balance of `account`.
fn compute_change(entry: &SettlementReceipt, account: AccountId) -> i128 {
    let movement = entry.transaction.get_body().get_movement();
    movement
        .filter(|_| entry.proof.outcome == Outcome::Settled)
        .map_or(0, |movement| {
            i128::from(movement.amount)
                * (i128::from(movement.destination == account)
                    - i128::from(movement.source == account))
        })
}

impl Client {
    /// Returns a reader of the entries of the account in `proof`, from `first_height` up to the proof's block, as
    /// far as their blocks are dated before the Unix time `end_ms`.
    pub async fn read_statement(
        &self,
        proof: &AccountProof,
        first_height: Height,
        end_ms: u64,
    ) -> Result<StatementReader, ReadError> {
        let create_reader = |opening_balance| StatementReader {
            feed: self.read_feed(
                FeedSubject::Account(proof.account.id),
                SavedCursor::from_height(first_height),
            ),
            last_height: proof.certificate.statement.height,
            end_ms,
            opening_balance,
            buffer: Vec::new(),
            has_passed_end: false,
            has_read_large_page: false,
        };
        let (mut reader, mut search) = (create_reader(0), SampleSearch::default());
        let (mut query, mut period_bytes) = (Box::pin(Fuse::terminated()), 0);
        let opening_balance = loop {
            if reader.has_read_all() {
                break i128::from(proof.account.balance) - search.total_change;
            }
            if query.is_terminated()
                && let Some((block, change)) = search.sample.take()
            {
                let balance = timeout(
                    SAMPLE_TIMEOUT,
                    self.get_balance_sample(proof.account.id, block),
                );
                query.set(
                    balance
                        .map(move |result| Some(i128::from(result.ok()?.ok()?) - change))
                        .fuse(),
                );
            }
            let mut entries = tokio::select! {
                Some(balance) = &mut query => break balance,
                entries = reader.read_page() => entries?,
            };
            search.add_entries(proof.account.id, &entries, *reader.feed.get_cursor());
            reader.truncate_to_period(&mut entries);
            period_bytes += entries
                .iter()
                .map(|entry| &entry.transaction)
                .map(|transaction| {
                    transaction.get_bytes().len() + transaction.measure_decoded_bytes()
                })
                .sum::<usize>();
            match period_bytes <= MAX_BUFFERED_BYTES {
                true => reader.buffer.append(&mut entries),
                false => reader.buffer = Vec::new(),
            }
        };
        Ok(match period_bytes <= MAX_BUFFERED_BYTES {
            true => StatementReader {
                opening_balance,
                ..reader
            },
            false => create_reader(opening_balance),
        })
    }

    /// Returns the balance of `account` after `block`, in which it has a sampled payment.
    async fn get_balance_sample(
        &self,
        account: AccountId,
        block: ResultHeader,
    ) -> Result<i64, ReadError> {
        let ask_validator = |mut rpc_client: RpcClient| async move {
            let request = GetBalanceSampleRequest {
                name: account.to_string(),
                height: block.height.0,
                block_hash: block.block_hash.0.to_vec().into(),
            };
            Ok::<_, NodeError>(
                rpc_client
                    .get_balance_sample(request)
                    .await?
                    .into_inner()
                    .balance,
            )
        };
        self.ask_quorum(None, ask_validator).await
    }
}

#[derive(Default)]
struct SampleSearch {
    /// The sum of the entries so far.
    total_change: i128,
    /// A sampled block that may have further entries.
    open_block: Option<ResultHeader>,
    /// The latest complete block with a sample, and the sum of the entries up to its end.
    sample: Option<(ResultHeader, i128)>,
}

impl SampleSearch {
    fn add_entries(
        &mut self,
        account: AccountId,
        entries: &[SettlementReceipt],
        next_cursor: FeedCursor,
    ) {
        for entry in entries {
            self.close_block_below(entry.proof.header.height);
            self.total_change += compute_change(entry, account);
            if entry
                .transaction
                .find_sampled_movement(entry.proof.outcome)
                .is_some()
            {
                self.open_block = Some(entry.proof.header);
            }
        }
        self.close_block_below(next_cursor.height);
    }

    fn close_block_below(&mut self, height: Height) {
        if let Some(block) = self.open_block.take_if(|block| block.height < height) {
            self.sample = Some((block, self.total_change));
        }
    }
}

impl StatementReader {
    /// In minor units.
    pub fn get_opening_balance(&self) -> i128 {
        self.opening_balance
    }

    /// Returns further entries, possibly none, or `None` at the end of the period. They are those of the account's
    /// feed, so they include its reservations, its rejected payments and other operations.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<SettlementReceipt>>, ReadError> {
        if !self.buffer.is_empty() {
            return Ok(Some(std::mem::take(&mut self.buffer)));
        } else if self.has_passed_end || self.has_read_all() {
            return Ok(None);
        }
        let mut entries = self.read_page().await?;
        self.truncate_to_period(&mut entries);
        Ok(Some(entries))
    }

    fn has_read_all(&self) -> bool {
        self.feed.get_cursor().height > self.last_height
    }

    async fn read_page(&mut self) -> Result<Vec<SettlementReceipt>, ReadError> {
        let mut page = match self.has_read_large_page {
            true => self.feed.wait_for_page().await?,
            false => self.feed.read_page().await?,
        };
        self.has_read_large_page = page.entries.len() >= LARGE_PAGE_ENTRIES;
        page.entries
            .retain(|entry| entry.proof.header.height <= self.last_height);
        Ok(page.entries)
    }

    fn truncate_to_period(&mut self, entries: &mut Vec<SettlementReceipt>) {
        let count = entries.partition_point(|entry| entry.proof.header.timestamp_ms < self.end_ms);
        self.has_passed_end |= count < entries.len();
        entries.truncate(count);
    }
}

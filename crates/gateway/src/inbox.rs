//! `GET /v1/messages`: what other banks have sent, from the cache or else from the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::consume_budget;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vatrena_client::FeedReader;
use vatrena_payment_file::quote_cell;
use vatrena_payments::{Stream, StreamSet};
use vatrena_types::{FeedCursor, FeedPartition, FeedSubject, SavedCursor, SettlementReceipt};

use crate::Gateway;
use crate::error::HttpError;
use crate::recent_messages::{Entry, Filter, Page, RecentMessages};

const MAX_WAIT_S: u64 = 60;
const MAX_CONCURRENT_REQUESTS: usize = 256;
/// The readers of the log, each of which holds pages.
const MAX_READER_COUNT: usize = 16;
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the wait for one page of the log, and the search for a message in consecutive pages.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The follower gets a page each second, even from an idle network.
const MAX_CACHE_AGE: Duration = Duration::from_secs(2);

/// The parameters of a request.
#[derive(Debug, PartialEq, Eq)]
pub struct InboxQuery {
    /// `None` stands for `latest`.
    cursor: Option<SavedCursor>,
    wait_s: u64,
    pub(crate) filter: Filter,
}

impl InboxQuery {
    /// Parses the query of a URL. A misspelled parameter is an error, since the default cursor repeats every message.
    pub fn parse(text: &str) -> Result<Self> {
        let mut query = Self {
            cursor: Some(SavedCursor::default()),
            wait_s: 0,
            filter: Filter {
                streams: StreamSet::from_iter([Stream::Instant, Stream::Ordinary]),
                partition: FeedPartition::default(),
            },
        };
        let mut names = Vec::new();
        for (name, value) in url::form_urlencoded::parse(text.as_bytes()) {
            ensure!(!names.contains(&name), "{name} is given more than once");
            query.set_parameter(&name, &value).with_context(|| {
                format!("parameter {} is {}", quote_cell(&name), quote_cell(&value))
            })?;
            names.push(name);
        }
        Ok(query)
    }

    fn set_parameter(&mut self, name: &str, value: &str) -> Result<()> {
        match name {
            "cursor" if value == "latest" => self.cursor = None,
            "cursor" => {
                self.cursor = Some(
                    value
                        .parse()
                        .ok()
                        .context("expected a next_cursor, or latest")?,
                )
            }
            "partition" => self.filter.partition = value.parse()?,
            "stream" => {
                self.filter.streams = value.split(',').map(str::parse).collect::<Result<_>>()?
            }
            "wait_s" => {
                let wait_s = value.parse().ok().filter(|&wait_s| wait_s <= MAX_WAIT_S);
                self.wait_s = wait_s.with_context(|| format!("expected 0 to {MAX_WAIT_S}"))?;
            }
            _ => bail!("expected only cursor, wait_s, stream and partition"),
        }
        Ok(())
    }
}

/// Reads the log for a client whose cursor is not in the cache.
struct LogReader {
    feed: FeedReader,
    filter: Filter,
    /// The entries from `cursor` up to the cursor of `feed`.
    receipts: VecDeque<SettlementReceipt>,
    cursor: FeedCursor,
    used_at: Instant,
}

pub struct ReaderPool {
    requests: Semaphore,
    active_readers: Semaphore,
    /// The least recently used one is first.
    idle_readers: Mutex<VecDeque<LogReader>>,
}

impl Default for ReaderPool {
    fn default() -> Self {
        Self {
            requests: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            active_readers: Semaphore::new(MAX_READER_COUNT),
            idle_readers: Mutex::default(),
        }
    }
}

impl ReaderPool {
    fn take_reader(&self, cursor: FeedCursor, filter: Filter) -> Option<LogReader> {
        let mut readers = self.idle_readers.lock();
        let index = readers
            .iter()
            .position(|reader| (reader.cursor, reader.filter) == (cursor, filter))?;
        readers.remove(index)
    }

    /// Like [`RecentMessages::extend_page`], and closes the reader that it overtakes. A client that alternates between
    /// the cache and the log would otherwise leave a reader with a whole page at each turn.
    fn extend_from_cache(&self, cache: &RecentMessages, page: &mut Page, filter: Filter) -> bool {
        let start = page.next_cursor;
        let is_cached = cache.extend_page(page, filter);
        if page.next_cursor != start {
            drop(self.take_reader(start, filter));
        }
        is_cached
    }

    fn store_reader(&self, reader: LogReader) {
        let mut readers = self.idle_readers.lock();
        if readers.len() == MAX_READER_COUNT {
            readers.pop_front();
        }
        readers.push_back(LogReader {
            used_at: Instant::now(),
            ..reader
        });
    }
}

impl Gateway {
    pub(crate) async fn close_idle_readers(self: Arc<Self>) {
        loop {
            sleep(READER_IDLE_TIMEOUT).await;
            self.readers
                .idle_readers
                .lock()
                .retain(|reader| reader.used_at.elapsed() < READER_IDLE_TIMEOUT);
        }
    }

    /// Returns the JSON object of the next page.
    pub(crate) async fn read_messages(&self, query: InboxQuery) -> Result<Vec<u8>, HttpError> {
        let _permit = self.readers.requests.try_acquire().map_err(|_| {
            HttpError::create_overloaded(format_args!(
                "{MAX_CONCURRENT_REQUESTS} reads are in progress"
            ))
        })?;
        let started_at = Instant::now();
        let deadline = started_at + Duration::from_secs(query.wait_s);
        let mut page = Page::new(self.resolve_cursor(query.cursor).await?);
        let (mut changes, mut is_ending) = (
            self.recent_messages.subscribe_changes(),
            self.is_ending.subscribe(),
        );
        loop {
            changes.mark_unchanged();
            let is_cached =
                (self.readers).extend_from_cache(&self.recent_messages, &mut page, query.filter);
            let must_answer = Instant::now() >= deadline || *is_ending.borrow_and_update();
            let is_cache_current = || {
                query.filter.streams.iter().all(|stream| {
                    let time = self.recent_messages.get_current_time(stream);
                    time.is_some_and(|time| time.elapsed() < MAX_CACHE_AGE)
                })
            };
            // The cache may lack what has just settled, which a request that does not wait must include.
            let needs_log = !is_cached || must_answer && (query.wait_s == 0 || !is_cache_current());
            let has_more = match needs_log && page.is_empty() {
                true => !self.extend_from_log(&mut page, query.filter).await?,
                false => page.is_full(),
            };
            if !page.is_empty()
                || must_answer && (!has_more || started_at.elapsed() >= READ_TIMEOUT)
            {
                return Ok(page.format_json(self.get_genesis(), has_more));
            }
            if !has_more {
                tokio::select! {
                    _ = changes.changed() => {}
                    _ = is_ending.changed() => {}
                    () = sleep_until(deadline) => {}
                }
            }
        }
    }

    async fn resolve_cursor(&self, cursor: Option<SavedCursor>) -> Result<FeedCursor, HttpError> {
        let cursor = cursor.map(|cursor| self.get_genesis().restore_cursor(cursor));
        let cursor = cursor.transpose().map_err(HttpError::create_invalid)?;
        if let Some(cursor) = cursor.filter(|&cursor| {
            cursor
                <= self
                    .recent_messages
                    .get_end(Stream::Instant)
                    .unwrap_or_default()
        }) {
            return Ok(cursor);
        }
        let latest = *limit_duration(self.bank.client.get_latest_cursor()).await??;
        match cursor {
            Some(cursor) if cursor > latest => Err(HttpError::create_invalid(format_args!(
                "cursor {cursor} is after the end of the log, {latest}, so it belongs to another network"
            ))),
            _ => Ok(cursor.unwrap_or(latest)),
        }
    }

    /// Continues `page` by at most one page of the log. Returns whether it has reached the head.
    async fn extend_from_log(&self, page: &mut Page, filter: Filter) -> Result<bool, HttpError> {
        let snapshot = self.get_snapshot()?;
        let _permit = limit_duration(self.readers.active_readers.acquire()).await?;
        let cursor = page.next_cursor;
        let mut reader = self
            .readers
            .take_reader(cursor, filter)
            .unwrap_or_else(|| LogReader {
                feed: self
                    .bank
                    .client
                    .read_feed(
                        FeedSubject::from_partition(self.member, filter.partition),
                        self.get_genesis().save_cursor(cursor),
                    )
                    .without_signature_checks()
                    .without_decryption(),
                filter,
                receipts: VecDeque::new(),
                cursor,
                used_at: Instant::now(),
            });
        let mut is_at_head = false;
        if reader.receipts.is_empty() {
            let feed_page = limit_duration(reader.feed.read_page()).await??;
            (self.check_decryption_key()).map_err(HttpError::create_unavailable)?;
            is_at_head = feed_page.is_at_head();
            reader.receipts = feed_page.entries.into();
        }
        while !page.is_full()
            && let Some(receipt) = reader.receipts.pop_front()
        {
            let agent = self.create_agent(&snapshot);
            if let Some(stream) = agent.select_stream(&receipt)
                && filter.streams.contains(stream)
            {
                self.bank.client.get_group().decrypt_entry(&receipt);
                let messages = agent.deliver_entry(&receipt).messages;
                if let Some(entry) = Entry::new(&receipt, stream, &messages) {
                    page.add_entry(entry);
                }
            }
            consume_budget().await;
        }
        if reader.receipts.is_empty() {
            page.next_cursor = page.next_cursor.max(*reader.feed.get_cursor());
        }
        is_at_head &= reader.receipts.is_empty();
        if !is_at_head {
            self.readers.store_reader(LogReader {
                cursor: page.next_cursor,
                ..reader
            });
        }
        Ok(is_at_head)
    }
}

async fn limit_duration<T>(future: impl Future<Output = T>) -> Result<T, HttpError> {
    let result = timeout(READ_TIMEOUT, Box::pin(future)).await;
    result.map_err(|_| {
        HttpError::create_unavailable(format_args!(
            "no verified page of the log within {READ_TIMEOUT:?}"
        ))
    })
}

#[cfg(test)]
mod tests {
    use vatrena_client::ClientGroup;
    use vatrena_types::testing::TestNetwork;
    use vatrena_types::{Height, ValidatorIndex};

    use super::*;

    #[tokio::test]
    async fn a_reader_is_closed_once_the_cache_has_overtaken_it() {
        let genesis = TestNetwork::new(1).genesis;
        let client = ClientGroup::new(&genesis).create_client(Default::default());
        let (pool, cache) = (ReaderPool::default(), RecentMessages::default());
        let cursor = FeedCursor::from_height(Height(5));
        let filter = InboxQuery::parse("stream=instant").unwrap().filter;
        let subject = FeedSubject::Member(ValidatorIndex(0));
        pool.store_reader(LogReader {
            feed: client.read_feed(subject, genesis.save_cursor(cursor)),
            filter,
            receipts: VecDeque::new(),
            cursor,
            used_at: Instant::now(),
        });
        cache.start_at(FeedCursor::from_height(Height(1)));
        for (end_height, expected_reader_count) in [(5, 1), (6, 0)] {
            let range = cache.get_end(Stream::Instant).unwrap()
                ..FeedCursor::from_height(Height(end_height));
            cache.append_entries((Stream::Instant, range), Vec::new(), true);
            assert!(pool.extend_from_cache(&cache, &mut Page::new(cursor), filter));
            assert_eq!(pool.idle_readers.lock().len(), expected_reader_count);
        }
    }
}

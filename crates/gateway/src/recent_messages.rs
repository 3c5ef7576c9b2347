//! The latest messages for the hub, so that each is verified and written once, however many clients read it.
//!
//! Each stream has its own range and budget, so ordinary messages neither delay nor evict instant ones.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;
use vatrena_payments::{OutgoingMessage, Stream, StreamSet};
use vatrena_types::{FeedCursor, FeedPartition, Genesis, PartitionKey, SettlementReceipt};

const MAX_STREAM_BYTES: usize = 32 << 20;
/// Writing a larger entry takes several times its size besides, so it counts fourfold toward the cache.
const LARGE_ENTRY_BYTES: usize = 8 << 10;
const MAX_PAGE_ENTRIES: usize = 2_000;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The messages of one entry of the feed. A page has all of them or none.
#[derive(Clone)]
pub struct Entry {
    position: FeedCursor,
    partition_key: PartitionKey,
    /// JSON objects, separated by commas.
    json: Bytes,
}

#[derive(Serialize)]
struct MessageObject<'a> {
    #[serde(rename = "type")]
    message_type: &'a str,
    is_instant: bool,
    is_reduced: bool,
    sender_message_id: Option<&'a str>,
    xml: &'a str,
}

/// The entries that a client reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Filter {
    /// Never empty.
    pub streams: StreamSet,
    pub partition: FeedPartition,
}

impl Entry {
    /// Returns `None` if there are no `messages`.
    pub fn new(
        receipt: &SettlementReceipt,
        stream: Stream,
        messages: &[OutgoingMessage],
    ) -> Option<Self> {
        let mut json =
            Vec::with_capacity(messages.iter().map(|message| message.xml.len() + 192).sum());
        for message in messages {
            json.extend((!json.is_empty()).then_some(b','));
            let object = MessageObject {
                message_type: message.message_type.get_name(),
                is_instant: stream == Stream::Instant,
                is_reduced: message.is_reduced,
                sender_message_id: message.sender_message_id.as_deref(),
                xml: &message.xml,
            };
            serde_json::to_writer(&mut json, &object).expect("a vector accepts every write");
        }
        (!json.is_empty()).then(|| Self {
            position: receipt.get_position(),
            partition_key: PartitionKey::from_transaction(&receipt.transaction)
                .unwrap_or_else(|| PartitionKey::from_position(receipt.get_position())),
            // The cache counts the length, and escaping has doubled the capacity.
            json: json.into_boxed_slice().into(),
        })
    }

    fn count_cached_bytes(&self) -> usize {
        match self.json.len() {
            length @ ..=LARGE_ENTRY_BYTES => length,
            length => 4 * length,
        }
    }
}

/// All entries of a [`Filter`] from some cursor up to `next_cursor`.
pub struct Page {
    entries: Vec<Bytes>,
    size_bytes: usize,
    pub next_cursor: FeedCursor,
}

impl Page {
    pub fn new(cursor: FeedCursor) -> Self {
        Self {
            entries: Vec::new(),
            size_bytes: 0,
            next_cursor: cursor,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_PAGE_ENTRIES || self.size_bytes >= MAX_PAGE_BYTES
    }

    pub fn add_entry(&mut self, entry: Entry) {
        self.size_bytes += entry.json.len();
        self.entries.push(entry.json);
        self.next_cursor = entry.position.get_successor();
    }

    pub fn format_json(&self, genesis: &Genesis, has_more: bool) -> Vec<u8> {
        let mut json = Vec::with_capacity(self.size_bytes + self.entries.len() + 128);
        json.extend(br#"{"messages":["#);
        for (index, entry) in self.entries.iter().enumerate() {
            json.extend((index > 0).then_some(b','));
            json.extend_from_slice(entry);
        }
        json.extend(
            format!(
                "],\"next_cursor\":\"{}\",\"has_more\":{has_more}}}\n",
                genesis.save_cursor(self.next_cursor)
            )
            .as_bytes(),
        );
        json
    }
}

/// Has every entry of one stream from `start` up to `end`.
#[derive(Default)]
struct StreamCache {
    start: FeedCursor,
    end: FeedCursor,
    entries: VecDeque<Entry>,
    size_bytes: usize,
    /// When `end` was last near the head of the log.
    current_at: Option<Instant>,
}

/// One for each of [`Stream::ALL`].
pub struct Caches([StreamCache; Stream::ALL.len()]);

pub struct RecentMessages {
    caches: watch::Sender<Option<Caches>>,
    max_stream_bytes: usize,
}

impl Default for RecentMessages {
    fn default() -> Self {
        Self::with_budget(MAX_STREAM_BYTES)
    }
}

impl RecentMessages {
    pub fn with_budget(max_stream_bytes: usize) -> Self {
        Self {
            caches: watch::Sender::default(),
            max_stream_bytes,
        }
    }

    pub fn start_at(&self, cursor: FeedCursor) {
        let create_cache = |_| StreamCache {
            start: cursor,
            end: cursor,
            ..StreamCache::default()
        };
        (self.caches).send_replace(Some(Caches(Stream::ALL.map(create_cache))));
    }

    /// Appends `entries`, which are all of `stream` in `range`. After a gap, the earlier ones are only in the log.
    pub fn append_entries(
        &self,
        (stream, range): (Stream, Range<FeedCursor>),
        entries: Vec<Entry>,
        is_current: bool,
    ) {
        self.caches.send_modify(|caches| {
            let cache = &mut caches.as_mut().expect("the caches have a start").0[stream as usize];
            if cache.end != range.start {
                cache.entries.clear();
                (cache.start, cache.size_bytes) = (range.start, 0);
            }
            cache.size_bytes += entries.iter().map(Entry::count_cached_bytes).sum::<usize>();
            cache.entries.extend(entries);
            cache.end = range.end;
            cache.current_at = is_current.then(Instant::now).or(cache.current_at);
            while cache.size_bytes > self.max_stream_bytes
                && let Some(entry) = cache.entries.pop_front()
            {
                cache.size_bytes -= entry.count_cached_bytes();
                cache.start = entry.position.get_successor();
            }
        });
    }

    pub fn subscribe_changes(&self) -> watch::Receiver<Option<Caches>> {
        self.caches.subscribe()
    }

    pub fn get_end(&self, stream: Stream) -> Option<FeedCursor> {
        Some(self.caches.borrow().as_ref()?.0[stream as usize].end)
    }

    /// Returns when `stream` was last near the head of the log.
    pub fn get_current_time(&self, stream: Stream) -> Option<Instant> {
        self.caches.borrow().as_ref()?.0[stream as usize].current_at
    }

    /// Continues `page` as far as possible. Returns `false` if its next entries are not cached.
    pub fn extend_page(&self, page: &mut Page, filter: Filter) -> bool {
        let (caches, cursor) = (self.caches.borrow(), page.next_cursor);
        let Some(Caches(caches)) = &*caches else {
            return false;
        };
        let caches = filter.streams.iter().map(|stream| &caches[stream as usize]);
        let Some(end) = caches.clone().map(|cache| cache.end).min() else {
            return false;
        };
        if caches.clone().any(|cache| cache.start > cursor) {
            return false;
        }
        let mut queues = Vec::from_iter(caches.map(|StreamCache { entries, .. }| {
            let first_index = entries.partition_point(|entry| entry.position < cursor);
            (entries
                .range(first_index..)
                .take_while(|entry| entry.position < end))
            .filter(|entry| filter.partition.contains_key(entry.partition_key))
            .peekable()
        }));
        while let Some((_, queue)) = (queues.iter_mut())
            .filter_map(|queue| Some((queue.peek()?.position, queue)))
            .min_by_key(|(position, _)| *position)
        {
            page.add_entry(queue.next().expect("it was peeked").clone());
            if page.is_full() {
                return true;
            }
        }
        page.next_cursor = page.next_cursor.max(end);
        true
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::Height;

    use super::*;

    #[test]
    fn pages_continue_without_a_gap_and_an_evicted_cursor_is_not_served() {
        let create_cursor = |height| FeedCursor::from_height(Height(height));
        let json = Bytes::from(vec![b'0'; MAX_STREAM_BYTES / 64 / 4]);
        let create_entry = |height| Entry {
            position: create_cursor(height),
            partition_key: PartitionKey((height / 2) as u16),
            json: json.clone(),
        };
        let create_filter = |streams: &[Stream], partition: &str| Filter {
            streams: streams.iter().copied().collect(),
            partition: partition.parse().unwrap(),
        };
        let (messages, range) = (
            RecentMessages::default(),
            create_cursor(1)..create_cursor(160),
        );
        messages.start_at(range.start);
        for (stream, heights) in [(Stream::Ordinary, 2..142), (Stream::Instant, 1..41)] {
            let entries = heights.step_by(2).map(create_entry).collect();
            messages.append_entries((stream, range.clone()), entries, true);
        }
        let is_cached = |streams| {
            messages.extend_page(
                &mut Page::new(create_cursor(12)),
                create_filter(streams, "0/1"),
            )
        };
        assert!(is_cached(&[Stream::Instant]) && !is_cached(&Stream::ALL));
        let (mut cursor, mut entry_count) = (create_cursor(13), 0);
        while cursor < range.end {
            let mut page = Page::new(cursor);
            assert!(messages.extend_page(&mut page, create_filter(&Stream::ALL, "1/2")));
            (cursor, entry_count) = (page.next_cursor, entry_count + page.entries.len());
        }
        assert_eq!(entry_count, 32 + 7);
    }
}

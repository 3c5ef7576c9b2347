//! The latest messages for the hub, so that each is verified and written once, however many clients read it.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::Instant;
use vatrena_payment_file::MessageType;
use vatrena_payments::OutgoingMessage;
use vatrena_types::{FeedCursor, FeedPartition, Genesis, PartitionKey, SettlementReceipt};

const MAX_CACHED_BYTES: usize = 32 << 20;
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

impl Entry {
    /// Returns `None` if there are no `messages`.
    pub fn new(receipt: &SettlementReceipt, messages: &[OutgoingMessage]) -> Option<Self> {
        let mut json =
            Vec::with_capacity(messages.iter().map(|message| message.xml.len() + 64).sum());
        for message in messages {
            let separator = if json.is_empty() { "" } else { "," };
            for part in [
                separator,
                r#"{"type":""#,
                message.message_type.get_name(),
                if receipt.transaction.is_instant_payment()
                    || message.message_type == MessageType::StatusReport
                {
                    r#"","is_instant":true"#
                } else {
                    r#"","is_instant":false"#
                },
                r#","xml":"#,
            ] {
                json.extend(part.as_bytes());
            }
            serde_json::to_writer(&mut json, &message.xml).expect("a vector accepts every write");
            json.push(b'}');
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

/// All entries of a partition from some cursor up to `next_cursor`.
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

#[derive(Default)]
pub struct RecentMessages(watch::Sender<Option<Range>>);

/// Has every entry from `start` up to `end`.
pub struct Range {
    start: FeedCursor,
    end: FeedCursor,
    entries: VecDeque<Entry>,
    size_bytes: usize,
    /// When `end` was last near the head of the log.
    current_at: Option<Instant>,
}

impl RecentMessages {
    pub fn start_at(&self, cursor: FeedCursor) {
        self.0.send_replace(Some(Range {
            start: cursor,
            end: cursor,
            entries: VecDeque::new(),
            size_bytes: 0,
            current_at: None,
        }));
    }

    /// Appends all `entries` up to `end`.
    pub fn append_entries(&self, entries: Vec<Entry>, end: FeedCursor, is_current: bool) {
        self.0.send_modify(|range| {
            let range = range.as_mut().expect("the range has a start");
            range.size_bytes += entries.iter().map(Entry::count_cached_bytes).sum::<usize>();
            range.entries.extend(entries);
            range.end = end;
            range.current_at = is_current.then(Instant::now).or(range.current_at);
            while range.size_bytes > MAX_CACHED_BYTES
                && let Some(entry) = range.entries.pop_front()
            {
                range.size_bytes -= entry.count_cached_bytes();
                range.start = entry.position.get_successor();
            }
        });
    }

    pub fn subscribe_changes(&self) -> watch::Receiver<Option<Range>> {
        self.0.subscribe()
    }

    pub fn get_end(&self) -> Option<FeedCursor> {
        Some(self.0.borrow().as_ref()?.end)
    }

    pub fn get_current_time(&self) -> Option<Instant> {
        self.0.borrow().as_ref()?.current_at
    }

    /// Continues `page` as far as possible. Returns `false` if its next entries are not cached.
    pub fn extend_page(&self, page: &mut Page, partition: FeedPartition) -> bool {
        let range = self.0.borrow();
        let Some(range) = range
            .as_ref()
            .filter(|range| range.start <= page.next_cursor)
        else {
            return false;
        };
        let first_index = range
            .entries
            .partition_point(|entry| entry.position < page.next_cursor);
        for entry in range
            .entries
            .range(first_index..)
            .filter(|entry| partition.contains_key(entry.partition_key))
        {
            page.add_entry(entry.clone());
            if page.is_full() {
                return true;
            }
        }
        page.next_cursor = page.next_cursor.max(range.end);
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
        let json = Bytes::from(vec![b'0'; MAX_CACHED_BYTES / 64 / 4]);
        let create_entry = |height| Entry {
            position: create_cursor(height),
            partition_key: PartitionKey(height as u16),
            json: json.clone(),
        };
        let messages = RecentMessages::default();
        messages.start_at(create_cursor(1));
        messages.append_entries(
            (1..=70).map(create_entry).collect(),
            create_cursor(80),
            true,
        );
        assert!(!messages.extend_page(&mut Page::new(create_cursor(6)), FeedPartition::default()));
        let (mut cursor, mut entry_count) = (create_cursor(7), 0);
        while cursor < create_cursor(80) {
            let mut page = Page::new(cursor);
            assert!(messages.extend_page(&mut page, "1/2".parse().unwrap()));
            (cursor, entry_count) = (page.next_cursor, entry_count + page.entries.len());
        }
        assert_eq!(entry_count, 32);
    }
}

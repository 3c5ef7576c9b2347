//! Accepted and certified headers, by hash.
//!
//! A logged header may be the last copy of a finalized one after a total power loss (P1), so it is
//! kept until the block store has that height.

use std::collections::BTreeMap;

use vatrena_types::{BlockHeader, Digest, Height};

use crate::SyncToken;

/// Headers of this many finalized heights stay in memory for peers that are slightly behind.
const CACHED_HEIGHT_COUNT: u64 = 128;

#[derive(Debug)]
struct Entry {
    header: BlockHeader,
    /// Set once the header is in the write-ahead log.
    token: Option<SyncToken>,
    is_emitted: bool,
}

/// The progress of the block store; see [`crate::Input::LogStored`].
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct StoredHeights {
    pub contiguous: Height,
    pub emitted: Height,
}

impl Entry {
    fn needs_logging(&self, stored: StoredHeights, finalized_height: Height) -> bool {
        let height = self.header.height;
        let is_stored =
            height <= stored.contiguous || (self.is_emitted && height <= stored.emitted);
        self.token.is_some()
            && (!is_stored || height > finalized_height || self.header.ends_epoch())
    }
}

#[derive(Debug, Default)]
pub(crate) struct HeaderStore {
    entries: BTreeMap<Digest, Entry>,
    pub stored: StoredHeights,
}

impl HeaderStore {
    pub fn get_header_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_header(&self, hash: &Digest) -> Option<&BlockHeader> {
        self.entries.get(hash).map(|entry| &entry.header)
    }

    fn get_or_insert_entry(&mut self, header: &BlockHeader) -> &mut Entry {
        self.entries
            .entry(header.get_hash())
            .or_insert_with(|| Entry {
                header: header.clone(),
                token: None,
                is_emitted: false,
            })
    }

    pub fn insert_header(&mut self, header: &BlockHeader) {
        self.get_or_insert_entry(header);
    }

    pub fn get_sync_token(&self, hash: &Digest) -> Option<SyncToken> {
        self.entries.get(hash)?.token
    }

    pub fn mark_logged(&mut self, header: &BlockHeader, token: SyncToken) {
        self.get_or_insert_entry(header).token = Some(token);
    }

    pub fn mark_emitted(&mut self, header: &BlockHeader) {
        self.get_or_insert_entry(header).is_emitted = true;
    }

    /// Iterates over the headers that a checkpoint must preserve.
    pub fn iter_logged_headers(
        &self,
        finalized_height: Height,
    ) -> impl Iterator<Item = &BlockHeader> {
        self.entries
            .values()
            .filter(move |entry| entry.needs_logging(self.stored, finalized_height))
            .map(|entry| &entry.header)
    }

    pub fn prune_headers(&mut self, finalized_height: Height) {
        let stored = self.stored;
        self.entries.retain(|_, entry| {
            entry.header.height + CACHED_HEIGHT_COUNT > finalized_height
                || entry.needs_logging(stored, finalized_height)
        });
    }
}

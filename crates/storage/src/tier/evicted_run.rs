//! The objects of a feed index run that has left the local disk.
//!
//! They are named by the run's checksum, so a repeated upload replaces them, and a run with other content does not.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;

use super::remote_store::PutMode;
use crate::{Result, SealedLog};

/// The size of each object but the last.
pub(crate) const RUN_PART_BYTES: u64 = 16 << 20;
/// The unit of reads and of the cache.
const CHUNK_BYTES: u64 = 32 << 10;
const CACHED_CHUNK_COUNT: usize = 512;

/// By the name of a run and the index of a chunk. The first steps of every search of a run read the same chunks.
#[derive(Debug)]
pub(super) struct RunCache(Mutex<LruCache<(String, u64), Bytes>>);

impl Default for RunCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_CHUNK_COUNT)))
    }
}

fn get_part_name(run_name: &str, offset: u64) -> String {
    format!("feeds/{run_name}/{}", offset / RUN_PART_BYTES)
}

impl SealedLog {
    /// Returns whether the node has written to this store and still may, and its last answer was no failure.
    pub fn is_writable(&self) -> bool {
        self.store.store_id.lock().is_some()
            && self.store.get_failure().is_none()
            && !self.is_foreign.load(Relaxed)
    }

    /// Uploads the part of a run that begins at `offset` and reads it back, between two checks of the store's identity.
    pub(crate) fn upload_run_part(&self, run_name: &str, offset: u64, part: Bytes) -> Result<()> {
        self.check_store()?;
        let name = get_part_name(run_name, offset);
        self.store.upload_object(&name, &part, PutMode::Overwrite)?;
        self.check_store()
    }

    /// Returns `range` of a run, or less if its object is truncated. `range` must be within one aligned page.
    pub(crate) fn read_run_range(&self, run_name: &str, range: Range<u64>) -> Result<Bytes> {
        let key = (run_name.to_owned(), range.start / CHUNK_BYTES);
        let chunk_offset = key.1 * CHUNK_BYTES;
        let cached_chunk = self.run_cache.0.lock().get(&key).cloned();
        let chunk = match cached_chunk {
            Some(chunk) => chunk,
            None => {
                let (name, start) = (
                    get_part_name(run_name, chunk_offset),
                    chunk_offset % RUN_PART_BYTES,
                );
                let chunk = self
                    .store
                    .read_object(&name, Some(start..start + CHUNK_BYTES))?;
                // A slice of the response would keep its whole buffer in memory.
                let chunk = Bytes::copy_from_slice(&chunk);
                self.run_cache.0.lock().insert(key, chunk.clone());
                chunk
            }
        };
        let [start, end] = [range.start, range.end]
            .map(|offset| chunk.len().min((offset - chunk_offset) as usize));
        Ok(chunk.slice(start..end))
    }

    /// Forgets the cached chunks of a damaged run, whose rebuilt successor may get the same name.
    pub(crate) fn clear_run_cache(&self) {
        self.run_cache.0.lock().clear();
    }
}

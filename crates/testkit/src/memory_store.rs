//! An object store in memory, with outages.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_storage::{ObjectClient, PutMode};

#[derive(Debug, Default)]
pub struct MemoryStore {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// Drops the last byte of each sealed segment.
    pub truncates_segments: bool,
    /// Fails each deletion, like a bucket whose policy denies them.
    pub refuses_deletions: bool,
    pub call_count: AtomicUsize,
    pub deletion_count: AtomicUsize,
    /// The total number of names that listings have returned.
    pub listed_count: AtomicUsize,
    /// The call after this many further ones times out.
    pub timeout_countdown: Mutex<Option<usize>>,
    /// Each read of one of these objects fails in that way, until the object is written again.
    pub unreadable_objects: Mutex<BTreeMap<String, ErrorKind>>,
    /// Each read of an object with this prefix fails, except the first one after its write.
    pub unreadable_prefix: Mutex<Option<&'static str>>,
    pub last_written_name: Mutex<Option<String>>,
    /// At the next write of an object with this prefix, the volume is unmounted: that write and all objects go to
    /// an empty mount point, until [`Self::mount_volume`].
    pub unmounting_prefix: Mutex<Option<&'static str>>,
    pub unmounted_objects: Mutex<Option<BTreeMap<String, Bytes>>>,
}

impl MemoryStore {
    pub fn list_names(&self, prefix: &str) -> Vec<String> {
        let objects = self.objects.lock();
        let names = objects.keys().filter(|name| name.starts_with(prefix));
        names.cloned().collect()
    }

    /// Flips a bit at `offset`, modulo the object's size.
    pub fn damage_object(&self, name: &str, offset: usize) {
        let mut objects = self.objects.lock();
        let mut contents = objects[name].to_vec();
        let index = offset % contents.len();
        contents[index] ^= 1;
        objects.insert(name.to_owned(), contents.into());
    }

    pub fn mount_volume(&self) {
        if let Some(objects) = self.unmounted_objects.lock().take() {
            *self.objects.lock() = objects;
        }
    }

    fn count_call(&self) -> io::Result<()> {
        self.call_count.fetch_add(1, Relaxed);
        let mut countdown = self.timeout_countdown.lock();
        let is_due = *countdown == Some(0);
        *countdown = countdown.and_then(|count| count.checked_sub(1));
        match is_due {
            true => Err(ErrorKind::TimedOut.into()),
            false => Ok(()),
        }
    }
}

impl ObjectClient for MemoryStore {
    fn get_location(&self) -> &str {
        "memory"
    }

    fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> io::Result<()> {
        self.count_call()?;
        let mut objects = self.objects.lock();
        if (self
            .unmounting_prefix
            .lock()
            .take_if(|prefix| name.starts_with(*prefix)))
        .is_some()
        {
            *self.unmounted_objects.lock() = Some(std::mem::take(&mut objects));
        }
        if mode == PutMode::Create && objects.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let length =
            contents.len() - usize::from(self.truncates_segments && name.starts_with("log/"));
        self.unreadable_objects.lock().remove(name);
        *self.last_written_name.lock() = Some(name.to_owned());
        objects.insert(name.to_owned(), contents.slice(..length));
        Ok(())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.count_call()?;
        if (self.unreadable_prefix.lock()).is_some_and(|prefix| name.starts_with(prefix))
            && self.last_written_name.lock().take().as_deref() != Some(name)
        {
            return Err(io::Error::other("503 SlowDown"));
        }
        if let Some(&kind) = self.unreadable_objects.lock().get(name) {
            return Err(kind.into());
        }
        let contents = self
            .objects
            .lock()
            .get(name)
            .cloned()
            .ok_or(ErrorKind::NotFound)?;
        let range = range.unwrap_or(0..u64::MAX);
        Ok(contents.slice(
            contents.len().min(range.start as usize)..contents.len().min(range.end as usize),
        ))
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        self.list_objects_after(directory, "")
    }

    fn list_objects_after(&self, directory: &str, offset: &str) -> io::Result<Vec<String>> {
        self.count_call()?;
        let mut names = self.list_names(directory);
        names.retain(|name| name.as_str() > offset);
        self.listed_count.fetch_add(names.len(), Relaxed);
        Ok(names)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.count_call()?;
        self.deletion_count.fetch_add(1, Relaxed);
        if self.refuses_deletions {
            return Err(io::Error::other("403 AccessDenied"));
        }
        self.objects.lock().remove(name);
        Ok(())
    }
}

//! A bounded cache of read-only descriptors for a directory of numbered files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};

/// Open descriptors per directory, not counting those that reads in progress still hold.
const MAX_OPEN_FILES: usize = 8;

/// A descriptor keeps the blocks of an evicted file allocated, so none is cached for long.
const MAX_DESCRIPTOR_AGE: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct OpenFile {
    number: u32,
    file: Arc<dyn DiskFile>,
    opened_at: Instant,
}

/// The files `NUMBER.EXTENSION` of one directory.
#[derive(Debug)]
pub(crate) struct FileCache {
    directory: DiskPath,
    extension: &'static str,
    /// Oldest first.
    open_files: Mutex<VecDeque<OpenFile>>,
}

impl FileCache {
    pub(crate) fn new(directory: &DiskPath, extension: &'static str) -> Self {
        Self {
            directory: directory.to_owned(),
            extension,
            open_files: Mutex::default(),
        }
    }

    pub(crate) fn get_directory(&self) -> &DiskPath {
        &self.directory
    }

    pub(crate) fn get_path(&self, number: u32) -> DiskPath {
        self.directory
            .join(format!("{number:010}.{}", self.extension))
    }

    /// Returns the numbers of the existing files in ascending order.
    pub(crate) fn list_numbers(&self) -> Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for path in self
            .directory
            .list_directory()
            .with_path("list", &self.directory)?
        {
            if path
                .extension()
                .is_some_and(|extension| extension == self.extension)
            {
                numbers.extend(
                    path.file_stem()
                        .and_then(|stem| stem.to_str()?.parse::<u32>().ok()),
                );
            }
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Returns a descriptor for file `number`. A missing file is reported as corruption.
    pub(crate) fn open_file(&self, number: u32) -> Result<Arc<dyn DiskFile>> {
        self.open_with(number, || self.get_path(number).open_file(OpenMode::Read))
    }

    /// Like [`Self::open_file`], but it calls `open_file` if no descriptor is cached.
    pub(crate) fn open_with(
        &self,
        number: u32,
        open_file: impl FnOnce() -> std::io::Result<Box<dyn DiskFile>>,
    ) -> Result<Arc<dyn DiskFile>> {
        self.close_expired();
        if let Some(open) = self
            .open_files
            .lock()
            .iter()
            .find(|open| open.number == number)
        {
            return Ok(open.file.clone());
        }
        let file: Arc<dyn DiskFile> = open_file()
            .map_err(|cause| StorageError::from_failed_read(&self.get_path(number), cause))?
            .into();
        let mut open_files = self.open_files.lock();
        let is_full = open_files.len() == MAX_OPEN_FILES;
        let evicted = is_full.then(|| open_files.pop_front());
        open_files.push_back(OpenFile {
            number,
            file: file.clone(),
            opened_at: Instant::now(),
        });
        // A close can block, so the lock is released first.
        drop(open_files);
        drop(evicted);
        Ok(file)
    }

    pub(crate) fn close_all(&self) {
        let _closed = std::mem::take(&mut *self.open_files.lock());
    }

    /// Closes the descriptors that are older than [`MAX_DESCRIPTOR_AGE`].
    pub(crate) fn close_expired(&self) {
        // The last close of a removed file frees its blocks, which must not happen under the lock.
        let _expired: Vec<OpenFile> = {
            let mut open_files = self.open_files.lock();
            let expired_count =
                open_files.partition_point(|open| open.opened_at.elapsed() > MAX_DESCRIPTOR_AGE);
            open_files.drain(..expired_count).collect()
        };
    }
}

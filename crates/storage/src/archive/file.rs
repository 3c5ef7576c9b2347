//! Reads of an archived segment, which tell a failure of the archive from damage to the file.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use super::workers::ArchiveWorkers;
use crate::direct_reader::read_aligned;
use crate::disk::{DiskFile, DiskPath, FileMetadata, OpenMode};
use crate::error::is_bad_sector;
use crate::manifest::{ArchivedCopy, Manifest};
use crate::migration::check_mounted;
use crate::segment::{PAGE_BYTES, iter_page_parts};
use crate::segment_store::SegmentStore;

/// Independent timeouts imitate a bad sector with a probability of at most 4 to the power of minus this.
const CONFIRMATION_COUNT: usize = 8;

/// The payload of an [`io::Error`] that says nothing about the file at `target`.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub(crate) struct ArchiveFailure {
    pub target: PathBuf,
    pub cause: Arc<io::Error>,
}

fn report_unavailable(path: &DiskPath, cause: io::Error) -> io::Error {
    let kind = Some(cause.kind()).filter(|kind| *kind == ErrorKind::InvalidInput);
    let failure = ArchiveFailure {
        target: path.to_path_buf(),
        cause: Arc::new(cause),
    };
    io::Error::new(kind.unwrap_or(ErrorKind::Other), failure)
}

pub(crate) fn get_copy_path(manifest: &Manifest, copy: &ArchivedCopy) -> DiskPath {
    let path = copy.directory.as_path().join(copy.file_name.as_path());
    manifest.get_data_directory().replace_path(path)
}

/// Fails with [`ErrorKind::NotFound`] only if the archive is mounted and lacks the file.
pub(crate) fn open_copy(
    store: &SegmentStore,
    copy: &ArchivedCopy,
    mode: OpenMode,
) -> io::Result<Box<dyn DiskFile>> {
    let (path, workers) = (
        get_copy_path(&store.manifest, copy),
        store.archive_workers.clone(),
    );
    let open_if_present =
        || match workers.call_with_timeout(&path, move |path| path.open_file(mode)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                check_mounted(store, copy).map(|()| None)
            }
            result => result.map(Some),
        };
    // The archive may have been mounted between the first opening and its check.
    let file = open_if_present()
        .transpose()
        .or_else(|| open_if_present().transpose())
        .ok_or(ErrorKind::NotFound)?
        .map_err(|cause| report_unavailable(&path, cause))?;
    let file = Some(file.into());
    Ok(Box::new(ArchivedFile {
        path,
        file,
        workers,
    }))
}

/// A read-only file whose every failure is an [`ArchiveFailure`], except for a confirmed bad sector.
#[derive(Debug)]
struct ArchivedFile {
    path: DiskPath,
    workers: Arc<ArchiveWorkers>,
    /// `None` only during the drop.
    file: Option<Arc<dyn DiskFile>>,
}

impl ArchivedFile {
    fn call_file<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn DiskFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone().expect("only the drop takes `file`");
        self.workers
            .call_with_timeout(&self.path, move |_| call(&*file))
    }

    /// Returns the number of bytes read, or `None` after `EIO`.
    fn try_read(&self, buffer: &mut [u8], offset: u64) -> io::Result<Option<usize>> {
        let length = buffer.len();
        let bytes = match self.call_file(move |file| read_aligned(file, offset, length)) {
            Err(cause) if is_bad_sector(&cause) => return Ok(None),
            result => result?,
        };
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(Some(bytes.len()))
    }

    /// Like [`Self::try_read`], but `None` is a confirmed bad sector.
    fn read_confirmed(&self, buffer: &mut [u8], offset: u64) -> io::Result<Option<usize>> {
        if let Some(read_bytes) = self.try_read(buffer, offset)? {
            return Ok(Some(read_bytes));
        }
        iter_page_parts(buffer, offset)
            .map(|(part, offset)| self.read_page_part(part, offset))
            .sum()
    }

    /// A network file system reports a timeout as `EIO` too. So a page is bad only if its reads keep failing
    /// while those of another page keep succeeding.
    fn read_page_part(&self, part: &mut [u8], offset: u64) -> io::Result<Option<usize>> {
        for _ in 0..=CONFIRMATION_COUNT {
            if let Some(read_bytes) = self.try_read(part, offset)? {
                return Ok(Some(read_bytes));
            }
            self.probe_other_page(offset / PAGE_BYTES)?;
        }
        Ok(None)
    }

    /// Reads the end of the file that is farther from `page_index`, and fails if that is unreadable too.
    fn probe_other_page(&self, page_index: u64) -> io::Result<()> {
        self.call_file(move |file| {
            let last_index = file.read_metadata()?.size_bytes.saturating_sub(1) / PAGE_BYTES;
            let other_index = if page_index > last_index / 2 {
                0
            } else {
                last_index
            };
            file.evict_pages();
            read_aligned(file, other_index * PAGE_BYTES, PAGE_BYTES as usize).map(drop)
        })
    }
}

impl DiskFile for ArchivedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.read_confirmed(buffer, offset)
            .map_err(|cause| report_unavailable(&self.path, cause))?
            .ok_or_else(|| io::Error::from_raw_os_error(libc::EIO))
    }

    fn write_parts_at(&self, _: &[&[u8]], _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn read_metadata(&self) -> io::Result<FileMetadata> {
        self.call_file(|file| file.read_metadata())
            .map_err(|cause| report_unavailable(&self.path, cause))
    }

    fn evict_pages(&self) {
        _ = self.call_file(|file| {
            file.evict_pages();
            Ok(())
        });
    }
}

impl Drop for ArchivedFile {
    fn drop(&mut self) {
        self.workers.close_file(&self.path, self.file.take());
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::segment::scan_segment;
    use crate::segment::tests::{FailingFile, create_segment};

    /// Returns the number of intact records.
    fn scan_archived(path: &DiskPath, file: Arc<FailingFile>) -> crate::Result<usize> {
        let (path, mut record_count) = (path.clone(), 0);
        let file = ArchivedFile {
            path,
            file: Some(file),
            workers: Arc::default(),
        };
        scan_segment(&file, &file.path, 0, None, |_, _| {
            record_count += 1;
            Ok(())
        })?;
        Ok(record_count)
    }

    #[test]
    fn an_archive_that_fails_every_read_is_unavailable_but_one_bad_page_is_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let scan = |range| scan_archived(&path, FailingFile::with_bad_range(&path, range).into());
        let error = scan(0..u64::MAX).unwrap_err();
        assert!(error.is_archive_unavailable(), "{error}");
        assert_eq!(scan(PAGE_BYTES..2 * PAGE_BYTES).unwrap(), 15);
    }

    #[test]
    fn random_timeouts_of_an_archive_cost_no_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let random = Mutex::new(StdRng::seed_from_u64(0));
        let file = Arc::new(FailingFile::new(&path, move |_| {
            random.lock().random_bool(0.3)
        }));
        for _ in 0..1_000 {
            match scan_archived(&path, file.clone()) {
                Ok(record_count) => assert_eq!(record_count, 20),
                Err(error) => assert!(error.is_archive_unavailable(), "{error}"),
            }
        }
    }
}

//! A path together with its disk.

use std::ffi::OsStr;
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{Disk, DiskFile, FileMetadata, OpenMode, SystemDisk};

/// A path on a [`Disk`]. A plain path converts to one on the [`SystemDisk`].
///
/// It dereferences to [`Path`] for names and messages. The methods of that type that perform IO ignore the disk.
#[derive(Clone)]
pub struct DiskPath {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl DiskPath {
    pub fn new(disk: Arc<dyn Disk>, path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        Self { disk, path }
    }

    pub fn get_disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Returns `path` on the same disk.
    pub fn replace_path(&self, path: impl Into<PathBuf>) -> Self {
        Self::new(self.disk.clone(), path)
    }

    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        self.replace_path(self.path.join(name))
    }

    pub fn with_extension(&self, extension: impl AsRef<OsStr>) -> Self {
        self.replace_path(self.path.with_extension(extension))
    }

    pub fn with_added_extension(&self, extension: impl AsRef<OsStr>) -> Self {
        self.replace_path(self.path.with_added_extension(extension))
    }

    /// Returns the directory that contains this path.
    pub fn get_parent(&self) -> Self {
        self.replace_path(get_parent(&self.path))
    }

    pub fn open_file(&self, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&self.path, mode)
    }

    pub fn read_metadata(&self) -> io::Result<FileMetadata> {
        self.disk.read_metadata(&self.path)
    }

    pub fn try_exists(&self) -> io::Result<bool> {
        match self.read_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the content of the file, unless it exceeds `max_bytes`.
    pub fn read_file(&self, max_bytes: u64) -> io::Result<Vec<u8>> {
        let file = self.open_file(OpenMode::Read)?;
        let size_bytes = file.read_metadata()?.size_bytes;
        if size_bytes > max_bytes {
            let message = format!("it has more than {max_bytes} bytes");
            return Err(io::Error::new(ErrorKind::FileTooLarge, message));
        }
        let mut contents = vec![0; size_bytes as usize];
        file.read_exact_at(&mut contents, 0).map(|()| contents)
    }

    /// Returns the entries of the directory, sorted by name.
    pub fn list_directory(&self) -> io::Result<Vec<Self>> {
        let mut names = self.disk.list_directory(&self.path)?;
        names.sort_unstable();
        Ok(names.iter().map(|name| self.join(name)).collect())
    }

    pub fn rename_file(&self, destination: &Path) -> io::Result<()> {
        self.disk.rename_file(&self.path, destination)
    }

    /// Succeeds if the file is absent.
    pub fn remove_file(&self) -> io::Result<()> {
        match self.disk.remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn measure_free_bytes(&self) -> io::Result<u64> {
        self.disk.measure_free_bytes(&self.path)
    }
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

impl Deref for DiskPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl fmt::Debug for DiskPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(formatter)
    }
}

/// Compares only the paths.
impl PartialEq for DiskPath {
    fn eq(&self, other: &Self) -> bool {
        self.path == other.path
    }
}

impl From<PathBuf> for DiskPath {
    fn from(path: PathBuf) -> Self {
        Self::new(Arc::new(SystemDisk), path)
    }
}

impl<P: AsRef<Path> + ?Sized> From<&P> for DiskPath {
    fn from(path: &P) -> Self {
        path.as_ref().to_owned().into()
    }
}

impl From<&DiskPath> for DiskPath {
    fn from(path: &DiskPath) -> Self {
        path.clone()
    }
}

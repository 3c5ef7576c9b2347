//! Detects a directory that is mounted, unmounted, moved or replaced under a running node.
//!
//! Open files would stay in the old directory while new files went to the new one, which damages both.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::DiskPath;
use super::path::get_parent;
use crate::error::{IoContext, Result};

/// The stores are at most this deep below the data directory.
const PINNED_DEPTH: usize = 2;

static PINNED_TREES: RwLock<Vec<Arc<PinnedTree>>> = RwLock::new(Vec::new());

/// Until it is dropped, the [`SystemDisk`](super::SystemDisk) binds each directory path below a root to one inode.
/// Once a path names another, every opening, rename, removal and sync below the root fails.
#[derive(Debug)]
pub struct PinnedDirectories(Arc<PinnedTree>);

impl PinnedDirectories {
    /// Creates `root` if necessary, and pins it and its subdirectories. Later ones are pinned at their first use.
    pub fn pin_tree(root: &Path) -> Result<Self> {
        crate::create_directory(root)?;
        let pinned = Self(Arc::new(PinnedTree {
            root: root.to_owned(),
            descriptors: Mutex::default(),
            changed_path: OnceLock::new(),
        }));
        PINNED_TREES.write().push(pinned.0.clone());
        pinned.0.verify_directory(root).with_path("open", root)?;
        pinned.pin_subdirectories(&root.into(), PINNED_DEPTH);
        Ok(pinned)
    }

    fn pin_subdirectories(&self, directory: &DiskPath, depth: usize) {
        for path in directory.list_directory().unwrap_or_default() {
            // This fails for a file.
            if self.0.verify_directory(&path).is_ok() && depth > 1 {
                self.pin_subdirectories(&path, depth - 1);
            }
        }
    }

    /// Fails if any directory has changed, even one that is not in use at present.
    pub fn check_directories(&self) -> Result<()> {
        let paths = Vec::from_iter(self.0.descriptors.lock().keys().cloned());
        let mut paths = paths.iter();
        paths.try_for_each(|path| self.0.check_directory(path).with_path("use", path))
    }
}

impl Drop for PinnedDirectories {
    fn drop(&mut self) {
        let mut trees = PINNED_TREES.write();
        trees.retain(|tree| !Arc::ptr_eq(tree, &self.0));
    }
}

pub(super) fn find_pinned_tree(path: &Path) -> Option<Arc<PinnedTree>> {
    let trees = PINNED_TREES.read();
    let mut trees = trees.iter();
    trees.find(|tree| path.starts_with(&tree.root)).cloned()
}

#[derive(Debug)]
pub(super) struct PinnedTree {
    root: PathBuf,
    /// The lock is never held during a system call, which may block on a volume that does not answer.
    descriptors: Mutex<BTreeMap<PathBuf, Arc<OwnedFd>>>,
    changed_path: OnceLock<PathBuf>,
}

impl PinnedTree {
    /// Returns the descriptor of the directory at `path`. A deleted subdirectory is [`ErrorKind::NotFound`].
    pub(super) fn verify_directory(&self, path: &Path) -> io::Result<Arc<OwnedFd>> {
        if let Some(changed_path) = self.changed_path.get() {
            return Err(describe_change(changed_path));
        }
        let descriptor = self.descriptors.lock().get(path).cloned();
        let Some(descriptor) = descriptor else {
            return self.pin_directory(path);
        };
        let (named, pinned) = (rustix::fs::stat(path), rustix::fs::fstat(&descriptor)?);
        match named {
            Ok(named) if (named.st_dev, named.st_ino) == (pinned.st_dev, pinned.st_ino) => {
                Ok(descriptor)
            }
            Err(Errno::NOENT) if pinned.st_nlink == 0 && path != self.root => {
                Err(Errno::NOENT.into())
            }
            // Another thread has created the deleted directory again.
            Ok(_) if !self.is_pinned(path, &descriptor) => self.verify_directory(path),
            Ok(_) | Err(Errno::NOENT | Errno::NOTDIR) => Err(describe_change(
                self.changed_path.get_or_init(|| path.to_owned()),
            )),
            Err(error) => Err(error.into()),
        }
    }

    /// Like [`Self::verify_directory`], but a deleted subdirectory is no error: its files are lost, not hidden.
    pub(super) fn check_directory(&self, path: &Path) -> io::Result<()> {
        match self.verify_directory(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map(drop),
        }
    }

    /// Allows the caller to create the directory at `path` again.
    pub(super) fn unpin_if_deleted(&self, path: &Path) -> io::Result<()> {
        match self.verify_directory(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let _descriptor = self.descriptors.lock().remove(path);
                Ok(())
            }
            result => result.map(drop),
        }
    }

    fn is_pinned(&self, path: &Path, descriptor: &Arc<OwnedFd>) -> bool {
        let descriptors = self.descriptors.lock();
        let current = descriptors.get(path);
        current.is_some_and(|current| Arc::ptr_eq(current, descriptor))
    }

    fn pin_directory(&self, path: &Path) -> io::Result<Arc<OwnedFd>> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let descriptor = rustix::fs::open(path, flags, Mode::empty());
        // This follows the opening, so that it detects a mount just before that.
        if path != self.root {
            self.verify_directory(get_parent(path))?;
        }
        let descriptor = Arc::new(descriptor?);
        let mut descriptors = self.descriptors.lock();
        let entry = descriptors.entry(path.to_owned());
        Ok(entry.or_insert_with(|| descriptor.clone()).clone())
    }
}

fn describe_change(path: &Path) -> io::Error {
    io::Error::other(format!(
        "{} was mounted, unmounted or replaced while the node was running; \
         mount every volume, and then start the node",
        path.display()
    ))
}

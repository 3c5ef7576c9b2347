//! A deterministic file system in memory, which loses, tears and corrupts writes.

mod content;
mod operations;
mod tree;

use std::{
    collections::BTreeMap,
    fmt, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;
use vatrena_storage::disk::{DiskPath, LockMode};

use self::{
    content::Content,
    tree::{Kind, Tree},
};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// A [`Disk`](vatrena_storage::disk::Disk) whose behavior is a function of its seed and of the calls.
/// Clones share one file system; [`Self::copy_disk`] creates another.
///
/// The methods that inject a fault into a file panic if that file does not exist.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

struct State {
    tree: Tree,
    random: ChaCha8Rng,
    capacity_bytes: u64,
    mutation_count: u64,
    /// Once `mutation_count` exceeds it, every operation fails.
    mutation_limit: u64,
    /// Counts the kills and power losses. A file that was opened before one is unusable.
    generation: u64,
    /// By inode.
    locks: BTreeMap<u64, Weak<LockMode>>,
}

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemoryDisk")
    }
}

impl State {
    fn measure_free_bytes(&self) -> u64 {
        self.capacity_bytes
            .saturating_sub(self.tree.measure_used_bytes())
    }
}

impl MemoryDisk {
    /// Creates a disk with an empty root directory.
    pub fn new(seed: u64) -> Self {
        Self::from_tree(Tree::new(), DEFAULT_CAPACITY_BYTES, seed)
    }

    fn from_tree(tree: Tree, capacity_bytes: u64, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            tree,
            random: ChaCha8Rng::seed_from_u64(seed),
            capacity_bytes,
            mutation_count: 0,
            mutation_limit: u64::MAX,
            generation: 0,
            locks: BTreeMap::new(),
        })))
    }

    /// Returns `path` on this disk.
    pub fn get_path(&self, path: impl Into<PathBuf>) -> DiskPath {
        DiskPath::new(Arc::new(self.clone()), path)
    }

    /// Returns an independent disk in the state that [`Self::kill_process`] would leave.
    pub fn copy_disk(&self, seed: u64) -> Self {
        let state = self.0.lock();
        let copy = Self::from_tree(state.tree.clone(), state.capacity_bytes, seed);
        copy.kill_process();
        copy
    }

    /// Returns the number of writes, truncations, syncs, creations, renames and removals so far.
    pub fn get_mutation_count(&self) -> u64 {
        self.0.lock().mutation_count
    }

    /// Allows `mutation_count` further mutations. The next one fails with `EIO` and has no effect, and so
    /// does every operation from then until [`Self::kill_process`] or [`Self::lose_power`].
    pub fn crash_after(&self, mutation_count: u64) {
        let mut state = self.0.lock();
        state.mutation_limit = state.mutation_count.saturating_add(mutation_count);
    }

    /// Returns whether an operation has failed because of [`Self::crash_after`].
    pub fn has_crashed(&self) -> bool {
        self.begin_read().is_err()
    }

    /// Invalidates the open files and releases the locks. Unsynced data stays visible, and unsynced.
    pub fn kill_process(&self) {
        let mut state = self.0.lock();
        state.generation += 1;
        state.mutation_limit = u64::MAX;
        state.locks.clear();
        for inode in state.tree.inodes.values_mut() {
            inode.open_count = 0;
        }
    }

    /// Like [`Self::kill_process`], and drops a seeded selection of the unsynced sectors, sizes and
    /// directory entries. Returns the number of files and directories that have lost something.
    pub fn lose_power(&self) -> usize {
        self.kill_process();
        let state = &mut *self.0.lock();
        state.tree.lose_unsynced_data(&mut state.random)
    }

    /// A write that needs more space fails with `ENOSPC`, after it has written the pages that fit.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.0.lock().capacity_bytes
    }

    /// Holes and directories take no space.
    pub fn measure_used_bytes(&self) -> u64 {
        self.0.lock().tree.measure_used_bytes()
    }

    /// Returns the space that the regular file at `path` takes, without its holes.
    pub fn measure_allocated_bytes(&self, path: impl AsRef<Path>) -> u64 {
        self.access_content(path.as_ref(), |content| content.get_allocated_bytes())
    }

    /// Inverts the bytes of `range`, durably.
    pub fn corrupt_range(&self, path: impl AsRef<Path>, range: Range<u64>) {
        self.access_content(path.as_ref(), |content| content.invert_bytes(range));
    }

    /// Makes reads of each 4 KiB page that overlaps `range` fail with `EIO`, until that page is written.
    pub fn fail_reads(&self, path: impl AsRef<Path>, range: Range<u64>) {
        self.access_content(path.as_ref(), |content| content.mark_unreadable(range));
    }

    /// Returns ranges that cover the file's nonzero bytes, so that a fault can avoid holes and preallocation.
    pub fn list_written_ranges(&self, path: impl AsRef<Path>) -> Vec<Range<u64>> {
        self.access_content(path.as_ref(), |content| content.list_written_ranges())
    }

    /// Returns the regular files at any depth below `directory`, which may be absent.
    pub fn list_files(&self, directory: impl AsRef<Path>) -> Vec<PathBuf> {
        let tree = &mut self.0.lock().tree;
        let mut files = tree
            .list_descendants(directory.as_ref())
            .unwrap_or_default();
        files.retain(|&(_, inode)| tree.get_content(inode).is_ok());
        files.into_iter().map(|(path, _)| path).collect()
    }

    /// Creates a symbolic link at `path`.
    pub fn create_link(
        &self,
        path: impl AsRef<Path>,
        target: impl Into<PathBuf>,
    ) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        tree.create_inode(path.as_ref(), Kind::Link(target.into()))
            .map(drop)
    }

    /// Durably removes a file, or a directory with everything below it.
    pub fn remove_tree(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        for (_, inode) in tree.list_descendants(path.as_ref())? {
            tree.get_inode(inode).has_name = false;
        }
        let (parent, name) = tree.resolve_parent(path.as_ref())?;
        tree.update_directory(parent, vec![(name.to_owned(), None)])?;
        tree.sync_directory(parent)
    }

    fn access_content<T>(&self, path: &Path, access: impl FnOnce(&mut Content) -> T) -> T {
        let tree = &mut self.0.lock().tree;
        match tree
            .resolve_path(path)
            .and_then(|inode| tree.get_content(inode))
        {
            Ok(content) => access(content),
            Err(error) => panic!("{} is not a file: {error}", path.display()),
        }
    }

    fn begin_read(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if state.mutation_count > state.mutation_limit {
            return Err(Errno::IO.into());
        }
        Ok(state)
    }

    fn begin_mutation(&self) -> io::Result<MutexGuard<'_, State>> {
        self.begin_read()?.mutation_count += 1;
        self.begin_read()
    }
}

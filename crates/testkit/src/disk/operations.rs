//! The operations of the `Disk` and `DiskFile` traits.

use std::{
    ffi::OsString,
    fmt::Debug,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use parking_lot::MutexGuard;
use rand::RngExt as _;
use rustix::io::Errno;
use vatrena_storage::disk::{Disk, DiskFile, FileMetadata, LockMode, OpenMode};

use super::{
    MemoryDisk, State,
    tree::{Kind, Tree},
};

#[derive(Debug)]
struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
    generation: u64,
    is_writable: bool,
    /// The pages that were unreadable at the opening. A write finds any other in the page cache.
    uncached_pages: std::collections::BTreeSet<u64>,
}

fn describe_inode(tree: &mut Tree, inode: u64) -> FileMetadata {
    FileMetadata {
        size_bytes: tree
            .get_content(inode)
            .map_or(0, |content| content.size_bytes),
        inode,
        is_directory: tree.get_directory(inode).is_ok(),
        is_deleted: !tree.get_inode(inode).has_name,
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let may_create = matches!(mode, OpenMode::WriteOrCreate | OpenMode::Truncate);
        let mut state = if may_create {
            self.begin_mutation()?
        } else {
            self.begin_read()?
        };
        let inode = match state.tree.resolve_path(path) {
            Err(error) if may_create && error.kind() == ErrorKind::NotFound => state
                .tree
                .create_inode(path, Kind::File(Default::default()))?,
            result => result?,
        };
        let content = state.tree.get_content(inode)?;
        if mode == OpenMode::Truncate {
            content.set_size(0);
        }
        let uncached_pages = content.unreadable_pages.clone();
        state.tree.get_inode(inode).open_count += 1;
        Ok(Box::new(MemoryFile {
            uncached_pages,
            disk: self.clone(),
            inode,
            generation: state.generation,
            is_writable: may_create || matches!(mode, OpenMode::Write | OpenMode::WriteDirect),
        }))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        let tree = &mut self.begin_read()?.tree;
        tree.resolve_path(path)
            .map(|inode| describe_inode(tree, inode))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let tree = &mut self.begin_read()?.tree;
        let inode = tree.resolve_path(path)?;
        Ok(tree.get_directory(inode)?.entries.keys().cloned().collect())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        tree.create_inode(path, Kind::Directory(Default::default()))
            .map(drop)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        tree.resolve_path(path)
            .and_then(|inode| tree.sync_directory(inode))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        let (parent, old_name) = tree.resolve_parent(source)?;
        let (new_parent, new_name) = tree.resolve_parent(destination)?;
        if parent != new_parent {
            return Err(Errno::XDEV.into());
        }
        let inode = tree.find_entry(parent, old_name)?;
        tree.update_directory(
            parent,
            vec![
                (old_name.to_owned(), None),
                (new_name.to_owned(), Some(inode)),
            ],
        )
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.begin_mutation()?.tree;
        let (parent, name) = tree.resolve_parent(path)?;
        let inode = tree.find_entry(parent, name)?;
        if tree.get_directory(inode).is_ok() {
            return Err(Errno::ISDIR.into());
        }
        tree.update_directory(parent, vec![(name.to_owned(), None)])
    }

    fn lock_directory(
        &self,
        path: &Path,
        mode: LockMode,
    ) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let mut state = self.begin_read()?;
        let inode = state.tree.resolve_path(path)?;
        let lock = match state.locks.get(&inode).and_then(Weak::upgrade) {
            None => Arc::new(mode),
            Some(lock) if (*lock, mode) == (LockMode::Shared, LockMode::Shared) => lock,
            Some(_) => return Err(Errno::WOULDBLOCK.into()),
        };
        state.locks.insert(inode, Arc::downgrade(&lock));
        Ok(Box::new(lock))
    }

    fn measure_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let mut state = self.begin_read()?;
        state.tree.resolve_path(path)?;
        Ok(state.measure_free_bytes())
    }

    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        let tree = &mut self.begin_read()?.tree;
        let (parent, name) = tree.resolve_parent(path)?;
        let inode = tree.find_entry(parent, name)?;
        match &tree.get_inode(inode).kind {
            Kind::Link(target) => Ok(target.clone()),
            _ => Err(Errno::INVAL.into()),
        }
    }

    fn generate_random(&self) -> u64 {
        self.0.lock().random.random()
    }

    fn allows_threads(&self) -> bool {
        false
    }
}

impl MemoryFile {
    fn check_generation<'a>(
        &self,
        state: MutexGuard<'a, State>,
    ) -> io::Result<MutexGuard<'a, State>> {
        if state.generation != self.generation {
            return Err(Errno::BADF.into());
        }
        Ok(state)
    }

    fn begin_write(&self) -> io::Result<MutexGuard<'_, State>> {
        if !self.is_writable {
            return Err(Errno::BADF.into());
        }
        self.check_generation(self.disk.begin_mutation()?)
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut state = self.check_generation(self.disk.begin_read()?)?;
        state
            .tree
            .get_content(self.inode)?
            .read_bytes(buffer, offset)
    }

    fn write_parts_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let mut state = self.begin_write()?;
        let free_bytes = state.measure_free_bytes();
        let content = state.tree.get_content(self.inode)?;
        content.write_bytes(&parts.concat(), offset, free_bytes, &self.uncached_pages)
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.check_generation(self.disk.begin_mutation()?)?;
        state.tree.get_content(self.inode)?.sync_pages();
        Ok(())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.begin_write()?
            .tree
            .get_content(self.inode)?
            .set_size(size_bytes);
        Ok(())
    }

    fn read_metadata(&self) -> io::Result<FileMetadata> {
        let mut state = self.check_generation(self.disk.begin_read()?)?;
        Ok(describe_inode(&mut state.tree, self.inode))
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if let Ok(mut state) = self.check_generation(self.disk.0.lock()) {
            state.tree.get_inode(self.inode).open_count -= 1;
        }
    }
}

//! The names of a file system: the visible ones, and the durable ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    io,
    path::{Component, Path, PathBuf},
};

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use super::content::Content;

const ROOT_INODE: u64 = 1;

/// Names with their new inodes, or `None` for a removal. One update is atomic.
type Update = Vec<(OsString, Option<u64>)>;

#[derive(Clone, Default)]
pub(super) struct Directory {
    pub entries: BTreeMap<OsString, u64>,
    synced_entries: BTreeMap<OsString, u64>,
    unsynced_updates: Vec<Update>,
}

#[derive(Clone)]
pub(super) enum Kind {
    File(Content),
    Directory(Directory),
    Link(PathBuf),
}

#[derive(Clone)]
pub(super) struct Inode {
    pub kind: Kind,
    pub has_name: bool,
    pub open_count: usize,
    parent: u64,
}

#[derive(Clone)]
pub(super) struct Tree {
    pub inodes: BTreeMap<u64, Inode>,
    last_inode: u64,
}

impl Directory {
    /// Returns the inodes that the updated names had before.
    fn apply_update(&mut self, update: &Update) -> Vec<u64> {
        let replace_entry = |(name, inode): &(OsString, Option<u64>)| match inode {
            Some(inode) => self.entries.insert(name.clone(), *inode),
            None => self.entries.remove(name),
        };
        update.iter().filter_map(replace_entry).collect()
    }

    /// Only updates that share a name reach the device in order. Returns whether it lost any.
    fn lose_unsynced_updates(&mut self, random: &mut ChaCha8Rng) -> bool {
        let keep_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        let mut lost_names = BTreeSet::new();
        self.entries = self.synced_entries.clone();
        for update in std::mem::take(&mut self.unsynced_updates) {
            let is_dependent = update.iter().any(|(name, _)| lost_names.contains(name));
            if !is_dependent && random.random_bool(keep_probability) {
                self.apply_update(&update);
            } else {
                lost_names.extend(update.into_iter().map(|(name, _)| name));
            }
        }
        self.synced_entries = self.entries.clone();
        !lost_names.is_empty()
    }
}

impl Inode {
    fn new(kind: Kind, parent: u64) -> Self {
        Self {
            kind,
            has_name: true,
            open_count: 0,
            parent,
        }
    }
}

impl Tree {
    pub fn new() -> Self {
        let root = Inode::new(Kind::Directory(Directory::default()), ROOT_INODE);
        Self {
            inodes: [(ROOT_INODE, root)].into(),
            last_inode: ROOT_INODE,
        }
    }

    pub fn get_inode(&mut self, inode: u64) -> &mut Inode {
        self.inodes
            .get_mut(&inode)
            .expect("a named or open inode exists")
    }

    pub fn get_directory(&mut self, inode: u64) -> io::Result<&mut Directory> {
        match &mut self.get_inode(inode).kind {
            Kind::Directory(directory) => Ok(directory),
            _ => Err(Errno::NOTDIR.into()),
        }
    }

    pub fn get_content(&mut self, inode: u64) -> io::Result<&mut Content> {
        match &mut self.get_inode(inode).kind {
            Kind::File(content) => Ok(content),
            _ => Err(Errno::ISDIR.into()),
        }
    }

    /// Follows symbolic links. A relative path starts at the root.
    pub fn resolve_path(&mut self, path: &Path) -> io::Result<u64> {
        self.resolve_relative(ROOT_INODE, path)
    }

    fn resolve_relative(&mut self, mut inode: u64, path: &Path) -> io::Result<u64> {
        for component in path.components() {
            inode = match component {
                Component::Normal(name) => {
                    let child = self.find_entry(inode, name)?;
                    match &self.inodes[&child].kind {
                        Kind::Link(target) => self.resolve_relative(inode, &target.clone())?,
                        _ => child,
                    }
                }
                Component::ParentDir => self.inodes[&inode].parent,
                Component::CurDir => inode,
                Component::RootDir | Component::Prefix(_) => ROOT_INODE,
            };
        }
        Ok(inode)
    }

    /// Returns the directory that contains `path`, and the name in it.
    pub fn resolve_parent<'a>(&mut self, path: &'a Path) -> io::Result<(u64, &'a OsStr)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::EXIST)?;
        Ok((self.resolve_path(parent)?, name))
    }

    pub fn find_entry(&mut self, parent: u64, name: &OsStr) -> io::Result<u64> {
        Ok(*self
            .get_directory(parent)?
            .entries
            .get(name)
            .ok_or(Errno::NOENT)?)
    }

    pub fn create_inode(&mut self, path: &Path, kind: Kind) -> io::Result<u64> {
        let (parent, name) = self.resolve_parent(path)?;
        if self.get_directory(parent)?.entries.contains_key(name) {
            return Err(Errno::EXIST.into());
        }
        self.last_inode += 1;
        self.inodes
            .insert(self.last_inode, Inode::new(kind, parent));
        self.update_directory(parent, vec![(name.to_owned(), Some(self.last_inode))])?;
        Ok(self.last_inode)
    }

    pub fn update_directory(&mut self, parent: u64, update: Update) -> io::Result<()> {
        for replaced in self.get_directory(parent)?.apply_update(&update) {
            self.get_inode(replaced).has_name =
                update.iter().any(|&(_, inode)| inode == Some(replaced));
        }
        self.get_directory(parent)?.unsynced_updates.push(update);
        Ok(())
    }

    pub fn sync_directory(&mut self, parent: u64) -> io::Result<()> {
        let directory = self.get_directory(parent)?;
        directory.synced_entries = directory.entries.clone();
        directory.unsynced_updates.clear();
        self.inodes
            .retain(|_, inode| inode.parent != parent || inode.has_name || inode.open_count > 0);
        Ok(())
    }

    pub fn measure_used_bytes(&self) -> u64 {
        let get_used_bytes = |inode: &Inode| match &inode.kind {
            Kind::File(content) if inode.has_name || inode.open_count > 0 => {
                content.get_allocated_bytes()
            }
            _ => 0,
        };
        self.inodes.values().map(get_used_bytes).sum()
    }

    /// Returns `path` and everything below it, parents first. It follows no link below `path`.
    pub fn list_descendants(&mut self, path: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
        let mut descendants = vec![(path.to_owned(), self.resolve_path(path)?)];
        let mut index = 0;
        while let Some((path, inode)) = descendants.get(index).cloned() {
            if let Kind::Directory(directory) = &self.inodes[&inode].kind {
                let entries = directory.entries.iter();
                descendants.extend(entries.map(|(name, &child)| (path.join(name), child)));
            }
            index += 1;
        }
        Ok(descendants)
    }

    /// Returns the number of files and directories that have lost something.
    pub fn lose_unsynced_data(&mut self, random: &mut ChaCha8Rng) -> usize {
        let mut loss_count = 0;
        for inode in self.inodes.values_mut() {
            inode.has_name = false;
            loss_count += usize::from(match &mut inode.kind {
                Kind::File(content) => content.lose_unsynced_sectors(random),
                Kind::Directory(directory) => directory.lose_unsynced_updates(random),
                Kind::Link(_) => false,
            });
        }
        for (_, inode) in self
            .list_descendants(Path::new("/"))
            .expect("the root exists")
        {
            self.get_inode(inode).has_name = true;
        }
        self.inodes.retain(|_, inode| inode.has_name);
        loss_count
    }
}

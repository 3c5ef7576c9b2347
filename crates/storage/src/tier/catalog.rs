//! The tree that lists the sealed segments. Its root is in the manifest, and its other nodes, the *catalogs*,
//! are immutable objects. So the manifest grows only with the logarithm of the log.
//!
//! An entry covers the blocks above its predecessor's last one, up to its own. Its object may have further
//! blocks, which a repair has replaced or a recovery has abandoned.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Digest, Height};

use super::sealed_segment::MAX_RECORD_COUNT;
use crate::{LogCursor, Result};

pub(super) const CATALOG_DIRECTORY: &str = "catalogs";
/// This many consecutive entries of one level become a catalog. Six levels list 10^9 segments.
const FANOUT: usize = 32;
/// The segments of this many heights share a directory: about seven hours of blocks.
const DIRECTORY_HEIGHT_COUNT: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentRef {
    pub first_height: Height,
    pub last_height: Height,
    pub size_bytes: u64,
    pub index_bytes: u32,
    pub index_digest: Digest,
}

/// What the name of a segment's object states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    pub first_height: Height,
    pub last_height: Height,
    pub index_digest: Digest,
}

pub(super) fn get_segment_directory(first_height: Height) -> String {
    format!("log/{:06}", first_height.0 / DIRECTORY_HEIGHT_COUNT)
}

impl SegmentName {
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name
            .rsplit('/')
            .next()?
            .strip_suffix(".segment")?
            .split('-');
        Some(Self {
            first_height: fields.next()?.parse().ok()?,
            last_height: fields.next()?.parse().ok()?,
            index_digest: fields.next()?.parse().ok()?,
        })
    }

    pub fn format_name(&self) -> String {
        let (Height(first), Height(last)) = (self.first_height, self.last_height);
        let directory = get_segment_directory(self.first_height);
        format!(
            "{directory}/{first:012}-{last:012}-{}.segment",
            self.index_digest
        )
    }

    /// Iterates over the directories from the first that may have a segment with the block after `height`.
    pub fn iter_directories_around(height: Height) -> impl Iterator<Item = String> {
        let first_height = height.0.saturating_sub(MAX_RECORD_COUNT as u64);
        let heights = (first_height..).step_by(DIRECTORY_HEIGHT_COUNT as usize);
        heights.map(Height).map(get_segment_directory)
    }
}

impl SegmentRef {
    pub fn get_name(&self) -> String {
        let name = SegmentName {
            first_height: self.first_height,
            last_height: self.last_height,
            index_digest: self.index_digest,
        };
        name.format_name()
    }

    pub fn list_index_ranges(&self) -> [Range<u64>; 2] {
        let index_bytes = u64::from(self.index_bytes);
        [
            0..index_bytes,
            self.size_bytes - index_bytes..self.size_bytes,
        ]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Target {
    Segment(SegmentRef),
    Catalog { level: u8, digest: Digest },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub last: LogCursor,
    pub target: Target,
}

impl Entry {
    fn get_level(&self) -> u8 {
        match self.target {
            Target::Segment(_) => 0,
            Target::Catalog { level, .. } => level,
        }
    }
}

pub(super) trait CatalogStore {
    fn read_catalog(&self, digest: Digest) -> Result<Vec<Entry>>;
    fn write_catalog(&self, entries: &[Entry]) -> Result<Digest>;
}

/// Makes `entries` end at `end`, if they go beyond it.
pub(super) fn truncate_entries(entries: &mut Vec<Entry>, end: &LogCursor) {
    let index = entries.partition_point(|entry| entry.last.height < end.height);
    entries.truncate(index + usize::from(end.height > 0));
    if let Some(entry) = entries.get_mut(index) {
        entry.last = end.clone();
    }
}

/// Makes `entry` cover the blocks from `first_height` on. That is the height after the last entry, or the first
/// one of a segment or a lost catalog, beyond which `entry` must not reach.
pub(super) fn insert_entry(
    store: &impl CatalogStore,
    entries: &mut Vec<Entry>,
    first_height: Height,
    entry: Entry,
) -> Result<()> {
    let index = entries.partition_point(|other| other.last.height < first_height);
    if let Some(Entry {
        last,
        target: Target::Catalog { digest, .. },
    }) = entries.get_mut(index)
    {
        match store.read_catalog(*digest) {
            Ok(mut children) => {
                truncate_entries(&mut children, last);
                insert_entry(store, &mut children, first_height, entry)?;
                *digest = store.write_catalog(&children)?;
                return Ok(());
            }
            Err(error) if error.is_corruption() => {}
            Err(error) => return Err(error),
        }
    }
    let end_index = entries.partition_point(|other| other.last.height <= entry.last.height);
    entries.splice(index..end_index, [entry]);
    fold_entries(store, entries)
}

fn fold_entries(store: &impl CatalogStore, entries: &mut Vec<Entry>) -> Result<()> {
    let has_one_level = |window: &[Entry]| {
        window
            .iter()
            .all(|entry| entry.get_level() == window[0].get_level())
    };
    while let Some(index) = entries.windows(FANOUT).position(has_one_level) {
        let children = &entries[index..index + FANOUT];
        let parent = Entry {
            last: children[FANOUT - 1].last.clone(),
            target: Target::Catalog {
                level: children[0].get_level() + 1,
                digest: store.write_catalog(children)?,
            },
        };
        entries.splice(index..index + FANOUT, [parent]);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use super::*;
    use crate::StorageError;

    type Catalogs = RefCell<BTreeMap<Digest, Vec<Entry>>>;

    impl CatalogStore for Catalogs {
        fn read_catalog(&self, digest: Digest) -> Result<Vec<Entry>> {
            let entries = self.borrow().get(&digest).cloned();
            entries.ok_or_else(|| StorageError::new_corrupt("".as_ref(), "lost"))
        }

        fn write_catalog(&self, entries: &[Entry]) -> Result<Digest> {
            let digest = Digest::hash_value("", &entries);
            self.borrow_mut().insert(digest, entries.to_vec());
            Ok(digest)
        }
    }

    fn create_cursor(height: u64) -> LogCursor {
        LogCursor {
            height: Height(height),
            lane_heights: Vec::new(),
        }
    }

    fn insert_segment(catalogs: &Catalogs, root: &mut Vec<Entry>, first: u64, last: u64) {
        let target = Target::Segment(SegmentRef {
            first_height: Height(first),
            last_height: Height(last),
            size_bytes: 0,
            index_bytes: 0,
            index_digest: Digest::ZERO,
        });
        let entry = Entry {
            last: create_cursor(last),
            target,
        };
        insert_entry(catalogs, root, Height(first), entry).unwrap();
    }

    /// Returns the heights of the object that has `height`.
    fn find_segment(catalogs: &Catalogs, entries: &[Entry], height: u64) -> Option<(u64, u64)> {
        match entries
            .iter()
            .find(|entry| entry.last.height >= height)?
            .target
        {
            Target::Segment(segment) => Some((segment.first_height.0, segment.last_height.0)),
            Target::Catalog { digest, .. } => {
                find_segment(catalogs, &catalogs.read_catalog(digest).ok()?, height)
            }
        }
    }

    /// Each segment has ten blocks.
    fn create_tree(segment_count: u64) -> (Catalogs, Vec<Entry>) {
        let (catalogs, mut root) = (Catalogs::default(), Vec::new());
        for index in 0..segment_count {
            insert_segment(&catalogs, &mut root, 10 * index + 1, 10 * index + 10);
            assert!(root.len() <= 3 * FANOUT);
        }
        (catalogs, root)
    }

    #[test]
    fn a_small_root_lists_a_long_log() {
        let (catalogs, root) = create_tree(40_000);
        for height in (1..=400_000).step_by(97) {
            let first = (height - 1) / 10 * 10 + 1;
            assert_eq!(
                find_segment(&catalogs, &root, height),
                Some((first, first + 9))
            );
        }
    }

    #[test]
    fn abandoned_and_replaced_blocks_are_not_found_again() {
        let (catalogs, mut root) = create_tree(2_000);
        truncate_entries(&mut root, &create_cursor(505));
        assert_eq!(find_segment(&catalogs, &root, 506), None);
        for (first, last) in [(506, 520), (11, 14), (501, 505)] {
            insert_segment(&catalogs, &mut root, first, last);
        }
        let segments =
            [10, 14, 15, 505, 506].map(|height| find_segment(&catalogs, &root, height).unwrap());
        assert_eq!(
            segments,
            [(1, 10), (11, 14), (11, 20), (501, 505), (506, 520)]
        );
    }

    #[test]
    fn lost_catalogs_are_replaced_piece_by_piece() {
        let (catalogs, mut root) = create_tree(1_024);
        catalogs.borrow_mut().clear();
        for first in (1..=10_240).step_by(4) {
            assert_eq!(find_segment(&catalogs, &root, first), None);
            insert_segment(&catalogs, &mut root, first, first + 3);
            assert_eq!(
                find_segment(&catalogs, &root, first),
                Some((first, first + 3))
            );
        }
        // The 2,560 segments are two catalogs of 1,024, and sixteen of 32.
        assert_eq!(root.len(), 2 + 16);
    }
}

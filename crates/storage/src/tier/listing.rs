//! Compares the store's listing of `log/` with the tree: a segment may be missing from either.
//!
//! A segment is *unlisted* if its checkpoint is damaged or lost, or if the node stopped before it wrote one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use vatrena_types::{BlockHeader, CommitCertificate, Digest, Height, get_recovery_number};

use super::catalog::{
    Entry, SegmentName, SegmentRef, Target, get_segment_directory, truncate_entries,
};
use super::remote_store::RemoteStore;
use crate::{LogCursor, RecordKey, Result, SealedLog};

/// Finds the entries of the tree whose objects do not exist, with about one request per catalog.
pub(super) struct MissingSegmentSearch {
    pub next_height: Height,
    /// A directory, and its objects.
    listing: Option<(String, BTreeSet<String>)>,
}

impl MissingSegmentSearch {
    pub fn new(next_height: Height) -> Self {
        Self {
            next_height,
            listing: None,
        }
    }

    pub fn is_finished(&self, sealed_log: &SealedLog) -> bool {
        self.next_height > sealed_log.get_sealed_height()
    }

    /// Checks the next entry, and returns its heights if it is missing.
    pub fn check_next_entry(
        &mut self,
        sealed_log: &SealedLog,
    ) -> Result<Option<RangeInclusive<Height>>> {
        let Some(leaf) = sealed_log.find_leaf(RecordKey::Header(self.next_height)) else {
            self.next_height = Height::MAX;
            return Ok(None);
        };
        let is_present = match leaf.segment {
            Ok(segment) => self.contains_segment(&sealed_log.store, &segment)?,
            Err(error) if error.is_corruption() => false,
            Err(error) => return Err(error),
        };
        self.next_height = *leaf.heights.end() + 1;
        Ok((!is_present).then_some(leaf.heights))
    }

    fn contains_segment(&mut self, store: &RemoteStore, segment: &SegmentRef) -> Result<bool> {
        let directory = get_segment_directory(segment.first_height);
        let (_, names) = match self.listing.take() {
            Some(listing) if listing.0 == directory => self.listing.insert(listing),
            _ => {
                let names = BTreeSet::from_iter(store.list_objects(&directory)?);
                // An unmounted store lists nothing.
                store.check_identity()?;
                self.listing.insert((directory, names))
            }
        };
        Ok(names.contains(&segment.get_name()))
    }
}

/// Returns the segments that end above `height`, in ascending order.
fn list_later_segments(store: &RemoteStore, height: Height) -> Result<Vec<SegmentName>> {
    let mut segments = Vec::new();
    // A segment is in the directory of its first block.
    for directory in SegmentName::iter_directories_around(height) {
        let names = store.list_objects(&directory)?;
        if names.is_empty() && directory > get_segment_directory(height + 1) {
            break;
        }
        segments.extend(
            names
                .iter()
                .filter_map(|name| SegmentName::parse_name(name)),
        );
    }
    store.check_identity()?;
    segments.retain(|segment| segment.last_height > height);
    segments.sort_unstable();
    Ok(segments)
}

/// Returns the segment with its first and its last header, or `None` if those precede the recovery
/// `recovery_number`, which may have abandoned them.
fn open_segment(
    sealed_log: &SealedLog,
    name: &SegmentName,
    recovery_number: u16,
) -> Result<Option<(SegmentRef, [BlockHeader; 2])>> {
    let segment = sealed_log.read_segment_ref(name)?;
    let read_block = |height| sealed_log.read_block_of(&segment, height);
    let headers = [
        read_block(name.first_height)?.header,
        read_block(name.last_height)?.header,
    ];
    let is_current = |header: &BlockHeader| get_recovery_number(header.view) >= recovery_number;
    Ok(headers.iter().any(is_current).then_some((segment, headers)))
}

/// Returns whether the store has a segment with a block above `height` that no recovery may have abandoned.
pub(super) fn has_later_segment(
    sealed_log: &SealedLog,
    height: Height,
    recovery_number: u16,
) -> Result<bool> {
    let names = list_later_segments(&sealed_log.store, height)?;
    if recovery_number == 0 {
        return Ok(!names.is_empty());
    }
    for name in names {
        match open_segment(sealed_log, &name, recovery_number) {
            Ok(None) => {}
            Ok(Some(_)) => return Ok(true),
            // A recovery abandons a damaged segment. A failed request shows nothing.
            Err(error) if error.is_corruption() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}

/// Returns the highest commit certificate above `height` that is readable, and that no recovery may have abandoned.
pub(super) fn find_later_certificate(
    sealed_log: &SealedLog,
    height: Height,
    recovery_number: u16,
) -> Result<Option<Arc<CommitCertificate>>> {
    let search_segment = |name: &SegmentName| -> Result<_> {
        let Some((segment, _)) = open_segment(sealed_log, name, recovery_number)? else {
            return Ok(None);
        };
        for number in (name.first_height.max(height + 1).0..=name.last_height.0).rev() {
            let block = sealed_log.read_block_of(&segment, Height(number))?;
            if block.certificate.is_some() {
                return Ok(block.certificate);
            }
        }
        Ok(None)
    };
    for name in list_later_segments(&sealed_log.store, height)?.iter().rev() {
        match search_segment(name) {
            Ok(None) => {}
            Err(error) if error.is_corruption() => {}
            result => return result,
        }
    }
    Ok(None)
}

/// Blocks that a store has, or has had, and that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnreadableBlocks {
    pub last_height: Height,
    pub cause: String,
}

/// Appends the unlisted segments to `root`, and makes that the root of `sealed_log`. Returns the unusable ones above
/// its new end.
pub(super) fn append_unlisted_segments(
    sealed_log: &SealedLog,
    root: &mut Vec<Entry>,
    recovery_number: u16,
) -> Result<Vec<UnreadableBlocks>> {
    sealed_log.set_root(root.clone());
    let mut unreadable = Vec::new();
    let mut chain = ChainState {
        listed_height: sealed_log.get_sealed_height(),
        recovery_number,
        has_other_chain: false,
    };
    for name in list_later_segments(&sealed_log.store, chain.listed_height)? {
        match append_segment(sealed_log, root, &name, &mut chain) {
            Err(error) if error.is_corruption() => unreadable.push(UnreadableBlocks {
                last_height: name.last_height,
                cause: error.to_string(),
            }),
            result => result?,
        }
        sealed_log.set_root(root.clone());
    }
    unreadable.retain(|blocks| blocks.last_height > sealed_log.get_sealed_height());
    Ok(unreadable)
}

/// What the segments so far show of the chain in a root.
struct ChainState {
    /// The last block that a checkpoint lists.
    listed_height: Height,
    /// The last recovery that a checkpoint, the manifest or a segment knows of.
    recovery_number: u16,
    /// A segment has contradicted the root. From then on, only a linked segment is appended.
    has_other_chain: bool,
}

/// A failed request shows nothing about the segment, so it is an error, but no corruption.
fn append_segment(
    sealed_log: &SealedLog,
    root: &mut Vec<Entry>,
    name: &SegmentName,
    chain: &mut ChainState,
) -> Result<()> {
    let store = &sealed_log.store;
    let read_segment = || open_segment(sealed_log, name, chain.recovery_number);
    let Some((segment, [first, last])) = store.read_with_retry(read_segment)?? else {
        return Ok(());
    };
    let parent = LogCursor {
        height: first.height - 1,
        lane_heights: (first
            .lanes
            .iter()
            .map(|entry| entry.get_heights().start() - 1))
        .collect(),
    };
    // After a recovery, a node seals from the first block that it has not kept, and the abandoned segments stay.
    let recovery_number = get_recovery_number(first.view.max(last.view));
    if recovery_number > chain.recovery_number && parent.height >= chain.listed_height {
        truncate_entries(root, &parent);
        sealed_log.set_root(root.clone());
        (chain.recovery_number, chain.has_other_chain) = (recovery_number, false);
    }
    let end_height = sealed_log.get_sealed_height();
    if last.height <= end_height {
        return Ok(());
    }
    let create_link_error = || {
        let reason = format!("it does not continue block {end_height}");
        store.create_corrupt(&segment.get_name(), &reason)
    };
    if first.height > end_height + 1 {
        if chain.has_other_chain {
            return Err(create_link_error());
        }
        // The blocks in between count as a lost catalog, so they are repaired from peers.
        root.push(Entry {
            last: parent,
            target: Target::Catalog {
                level: 1,
                digest: Digest::ZERO,
            },
        });
    } else if end_height > 0 {
        let has_other_parent = sealed_log.read_block(end_height).and_then(|parent| {
            let child = sealed_log.read_block_of(&segment, end_height + 1)?;
            Ok(child.header.parent != parent.header.get_hash())
        });
        match has_other_parent {
            Ok(true) => {
                chain.has_other_chain = true;
                return Err(create_link_error());
            }
            Err(error) if !error.is_corruption() => return Err(error),
            _ => {}
        }
    }
    root.push(Entry {
        last: LogCursor::from(&last),
        target: Target::Segment(segment),
    });
    Ok(())
}

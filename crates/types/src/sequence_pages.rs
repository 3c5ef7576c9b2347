//! The pages that hold the lower ranges of a [`SequenceSet`](crate::SequenceSet).
//!
//! A checkpoint clones and hashes every changed account. A single page is simply copied and hashed
//! again. Several pages are shared between the clones and cache their digests, so the cost follows the
//! pages that changed. The representation affects neither the encoding nor any digest.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, SequenceRange, encoding::to_io_error};

const DOMAIN: &str = "vatrena/1/sequence-page";

#[derive(Debug, Clone)]
pub(crate) struct SharedPage {
    ranges: Vec<SequenceRange>,
    digest: OnceLock<Digest>,
}

fn share_page(ranges: Vec<SequenceRange>) -> Arc<SharedPage> {
    Arc::new(SharedPage {
        ranges,
        digest: OnceLock::new(),
    })
}

#[derive(Debug, Clone)]
pub(crate) enum Pages {
    /// No page if it is empty.
    Single(Vec<SequenceRange>),
    Shared(Vec<Arc<SharedPage>>),
}

impl Default for Pages {
    fn default() -> Self {
        Self::Single(Vec::new())
    }
}

impl Pages {
    #[inline]
    pub fn get_count(&self) -> usize {
        match self {
            Self::Single(ranges) => usize::from(!ranges.is_empty()),
            Self::Shared(pages) => pages.len(),
        }
    }

    #[inline]
    pub fn get_page(&self, index: usize) -> Option<&[SequenceRange]> {
        match self {
            Self::Single(ranges) => (index < self.get_count()).then_some(ranges),
            Self::Shared(pages) => pages.get(index).map(|page| &page.ranges[..]),
        }
    }

    pub fn iter_pages(&self) -> impl Iterator<Item = &[SequenceRange]> {
        (0..self.get_count()).filter_map(|index| self.get_page(index))
    }

    /// Returns the number of leading pages whose last range satisfies `predicate`.
    pub fn find_partition(&self, predicate: impl Fn(&SequenceRange) -> bool) -> usize {
        match self {
            Self::Single(ranges) => usize::from(ranges.last().is_some_and(predicate)),
            Self::Shared(pages) => {
                pages.partition_point(|page| page.ranges.last().is_some_and(&predicate))
            }
        }
    }

    /// Returns the page at `index` for modification. Without any page, index 0 is a new, empty one.
    pub fn edit_page(&mut self, index: usize) -> &mut Vec<SequenceRange> {
        match self {
            Self::Single(ranges) => ranges,
            Self::Shared(pages) => {
                let page = Arc::make_mut(&mut pages[index]);
                page.digest.take();
                &mut page.ranges
            }
        }
    }

    /// Inserts a page after the existing one at `index`.
    pub fn insert_page_after(&mut self, index: usize, ranges: Vec<SequenceRange>) {
        match self {
            Self::Single(first) => {
                *self = Self::Shared(vec![share_page(std::mem::take(first)), share_page(ranges)])
            }
            Self::Shared(pages) => pages.insert(index + 1, share_page(ranges)),
        }
    }

    pub fn remove_page(&mut self, index: usize) {
        match self {
            Self::Single(ranges) => ranges.clear(),
            Self::Shared(pages) => {
                pages.remove(index);
                if let [last_page] = &pages[..] {
                    *self = Self::Single(last_page.ranges.clone());
                }
            }
        }
    }

    /// Returns the digests of all pages of all `sets`, in order.
    pub fn compute_digests<'a>(sets: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        let (mut digests, mut unhashed) = (Vec::new(), Vec::new());
        for set in sets {
            for (index, ranges) in set.iter_pages().enumerate() {
                let cache = if let Self::Shared(pages) = set {
                    Some(&pages[index].digest)
                } else {
                    None
                };
                let cached = cache.and_then(OnceLock::get);
                if cached.is_none() {
                    unhashed.push((ranges, cache, digests.len()));
                }
                digests.push(cached.copied().unwrap_or_default());
            }
        }
        let computed = Digest::hash_values(DOMAIN, unhashed.iter().map(|(ranges, ..)| ranges));
        for ((_, cache, position), digest) in unhashed.into_iter().zip(computed) {
            digests[position] = cache.map_or(digest, |cache| *cache.get_or_init(|| digest));
        }
        digests
    }
}

impl PartialEq for Pages {
    fn eq(&self, other: &Self) -> bool {
        self.iter_pages().eq(other.iter_pages())
    }
}

impl Eq for Pages {}

impl BorshSerialize for Pages {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_count() as u32).serialize(writer)?;
        self.iter_pages()
            .try_for_each(|ranges| ranges.serialize(writer))
    }
}

impl BorshDeserialize for Pages {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut pages = Vec::<Vec<SequenceRange>>::deserialize_reader(reader)?;
        if pages.iter().any(Vec::is_empty) {
            return Err(to_io_error("a page of sequence ranges is empty"));
        }
        Ok(match pages.len() {
            0 | 1 => Self::Single(pages.pop().unwrap_or_default()),
            _ => Self::Shared(pages.into_iter().map(share_page).collect()),
        })
    }
}

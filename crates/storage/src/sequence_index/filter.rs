//! The filter over the payment ids of a run: independent Bloom filters, called *layers*.
//!
//! Nearly every id that execution looks up is new. A layer has 4 bits per id and rejects five in six of
//! those from one word, so a lookup takes 1.2 memory accesses however many layers there are. Any prefix
//! of the layers is a valid filter, so memory decides how many pages are read, and never an answer.
//!
//! A key's page grows with the key, so the layers are written in the same pass as the entries.

use std::hint::black_box;
use std::io;

use memmap2::MmapMut;

use super::Key;
use super::paged_file::{PAGE_BYTES, Page, Salt, Section, SectionWriter};
use crate::disk::DiskFile;

pub const LAYER_COUNT: usize = 5;
/// A layer passes one in this many absent keys.
pub const LAYER_SELECTIVITY: u64 = 6;
/// The unit in which a layer is loaded. Tests use small segments, so that small runs have several.
pub const SEGMENT_PAGE_COUNT: u64 = if cfg!(test) { 2 } else { 8192 };

const WORD_BYTES: usize = size_of::<u64>();
/// The first word of a page has the checksum.
const WORDS_PER_PAGE: u64 = (PAGE_BYTES / WORD_BYTES - 1) as u64;
const KEYS_PER_WORD: u64 = 16;
/// The first 64 fractional bits of the square roots of 2, 3, 5, 7 and 11, made odd.
const LAYER_MULTIPLIERS: [u64; LAYER_COUNT] = [
    0x6a09_e667_f3bc_c909,
    0xbb67_ae85_84ca_a73b,
    0x3c6e_f372_fe94_f82b,
    0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1,
];
/// The words of this many keys are loaded before any is tested, so that their cache misses overlap.
const LOOKUP_GROUP_SIZE: usize = 64;

/// Returns the number of pages of each layer.
pub fn count_layer_pages(id_count: u64) -> u64 {
    id_count.div_ceil(KEYS_PER_WORD * WORDS_PER_PAGE)
}

pub fn get_layer_section(layer_index: usize, page_count: u64, salt: Salt) -> Section {
    Section {
        offset: Section::compute_size(page_count).saturating_mul(layer_index as u64),
        page_count,
        salt,
    }
}

/// Estimates the share of absent keys that pass the first `loaded_page_count` pages of a filter.
pub fn estimate_pass_rate(layer_page_count: u64, loaded_page_count: u64) -> f64 {
    if layer_page_count == 0 {
        return 0.0;
    }
    let layer_count = loaded_page_count as f64 / layer_page_count as f64;
    let layer_rate = 1.0 / LAYER_SELECTIVITY as f64;
    layer_rate.powi(layer_count as i32) * (1.0 - layer_count.fract() * (1.0 - layer_rate))
}

/// Maps the uniformly distributed bits below the key's id flag to `0..page_count`.
#[inline]
fn select_page(key: Key, page_count: u64) -> u64 {
    ((u128::from(key.high << 1) * u128::from(page_count)) >> u64::BITS) as u64
}

/// Returns the index of the key's word in its page, and the key's three bits in that word.
#[inline]
fn select_word(key: Key, layer_index: usize) -> (usize, u64) {
    let product = u128::from(key.low) * u128::from(LAYER_MULTIPLIERS[layer_index]);
    let hash = (product >> u64::BITS) as u64 ^ product as u64;
    let word_index = 1 + (((hash >> 32) * WORDS_PER_PAGE) >> 32) as usize;
    let mask = 1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64);
    (word_index, mask)
}

/// Allocates a segment outside the heap, so that dropping it returns its memory at once.
pub fn allocate_segment(page_count: u64) -> io::Result<MmapMut> {
    let segment = MmapMut::map_anon(page_count as usize * PAGE_BYTES)?;
    // Without huge pages, every lookup also misses the TLB. A kernel may lack them.
    _ = segment.advise(memmap2::Advice::HugePage);
    Ok(segment)
}

/// Removes keys that are absent from a run. `segments` is a prefix of the segments of all its layers,
/// which have `page_count` pages each.
pub fn retain_candidates(segments: &[MmapMut], page_count: u64, keys: &mut Vec<Key>) {
    let layers = segments.chunks(page_count.div_ceil(SEGMENT_PAGE_COUNT) as usize);
    for (layer_index, layer) in layers.enumerate() {
        let mut retained_count = 0;
        for start in (0..keys.len()).step_by(LOOKUP_GROUP_SIZE) {
            let end = keys.len().min(start + LOOKUP_GROUP_SIZE);
            let mut locations = [&[u8::MAX; WORD_BYTES]; LOOKUP_GROUP_SIZE];
            let mut masks = [0; LOOKUP_GROUP_SIZE];
            for (index, &key) in keys[start..end].iter().enumerate() {
                let page_index = select_page(key, page_count);
                let (word_index, mask) = select_word(key, layer_index);
                masks[index] = mask;
                if let Some(segment) = layer.get((page_index / SEGMENT_PAGE_COUNT) as usize) {
                    let page_start =
                        (page_index % SEGMENT_PAGE_COUNT) as usize * (PAGE_BYTES / WORD_BYTES);
                    locations[index] = &segment.as_chunks().0[page_start + word_index];
                }
            }
            let words = black_box(locations.map(|bytes| u64::from_le_bytes(*bytes)));
            for ((index, mask), word) in (start..end).zip(masks).zip(words) {
                keys[retained_count] = keys[index];
                retained_count += usize::from(word & mask == mask);
            }
        }
        keys.truncate(retained_count);
    }
}

/// Writes the layers, at the start of a file, from keys in ascending order.
pub struct FilterWriter {
    page_count: u64,
    page_index: u64,
    layers: Box<[(Page, SectionWriter); LAYER_COUNT]>,
}

impl FilterWriter {
    pub fn new(page_count: u64, salt: Salt) -> Self {
        let create_layer = |layer_index| {
            let offset = get_layer_section(layer_index, page_count, salt).offset;
            ([0; PAGE_BYTES], SectionWriter::new(offset, salt))
        };
        Self {
            page_count,
            page_index: 0,
            layers: Box::new(std::array::from_fn(create_layer)),
        }
    }

    #[inline]
    pub fn push_key(&mut self, file: &dyn DiskFile, key: Key) -> io::Result<()> {
        let page_index = select_page(key, self.page_count);
        if self.page_index < page_index {
            self.write_pages(file, page_index)?;
        }
        for (layer_index, (page, _)) in self.layers.iter_mut().enumerate() {
            let (word_index, mask) = select_word(key, layer_index);
            let word: &mut [u8; WORD_BYTES] = &mut page.as_chunks_mut().0[word_index];
            *word = (u64::from_le_bytes(*word) | mask).to_le_bytes();
        }
        Ok(())
    }

    pub fn finish_filter(&mut self, file: &dyn DiskFile) -> io::Result<()> {
        self.write_pages(file, self.page_count)?;
        (self.layers.iter_mut()).try_for_each(|(_, writer)| writer.flush_buffer(file))
    }

    fn write_pages(&mut self, file: &dyn DiskFile, end_index: u64) -> io::Result<()> {
        for _ in self.page_index..end_index {
            for (page, writer) in self.layers.iter_mut() {
                writer.push_page(file, std::mem::replace(page, [0; PAGE_BYTES]))?;
            }
        }
        self.page_index = end_index;
        Ok(())
    }
}

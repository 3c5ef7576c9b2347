//! Rewrites the runs of format versions 1 and 2. Their entries never expire.
//!
//! Such a file has a filter of 64 bytes per 32 ids, padded to a page; the pages of entries; the version
//! and a Borsh footer; and the length and the CRC-32C of those two.

use borsh::BorshDeserialize;
use crc_fast::crc32_iscsi;
use vatrena_types::{Day, Height};

use super::page::{decode_entries, read_height, read_integer, read_low_half};
use super::paged_file::{CHECKSUM_BYTES, PAGE_BYTES, Page};
use super::{Entry, IndexError, Key, Position, RunHeader, RunWriter};
use crate::disk::{DiskFile, DiskPath, OpenMode};

const TRAILER_BYTES: u64 = 8;
const MAX_FOOTER_BYTES: u32 = 1 << 18;
const IDS_PER_FILTER_PAGE: u64 = 2048;

#[derive(BorshDeserialize)]
struct Footer<Fence, Count> {
    first_height: Height,
    last_height: Height,
    tier: u8,
    page_count: u64,
    _fence_stride: u64,
    _fences: Vec<Fence>,
    id_count: Count,
}

impl<Fence, Count> Footer<Fence, Count> {
    /// Returns the header of the new run, and the number of pages of entries.
    fn describe_run(&self, id_count: u64) -> (RunHeader, u64) {
        let header = RunHeader {
            heights: self.first_height..=self.last_height,
            tier: self.tier,
            id_count,
            first_complete_day: Day::MIN,
        };
        (header, self.page_count)
    }
}

/// Replaces the run at `path` if it has an intact footer of an earlier version. A crash leaves either
/// the earlier or the current version.
pub fn migrate_run(path: &DiskPath) -> Result<(), IndexError> {
    let file = path
        .open_file(OpenMode::Read)
        .map_err(IndexError::wrap_io(path))?;
    let Some((header, page_count)) = read_footer(&*file) else {
        return Ok(());
    };
    tracing::info!(path = %path.display(), "converting an index run to the current format");
    let first_page_index = header.id_count.div_ceil(IDS_PER_FILTER_PAGE);
    let mut writer = RunWriter::create(path.get_parent(), header)?;
    let mut previous_key = Key::default();
    for page_index in first_page_index..first_page_index + page_count {
        let mut page = [0; PAGE_BYTES];
        let entries = (file
            .read_exact_at(&mut page, page_index * PAGE_BYTES as u64)
            .ok())
        .and_then(|()| decode_page(&page))
        .filter(|entries| entries[0].key >= previous_key);
        let Some(entries) = entries else {
            writer.abandon_run()?;
            return Err(IndexError::Corrupt {
                path: path.to_path_buf(),
            });
        };
        previous_key = entries[entries.len() - 1].key;
        entries
            .into_iter()
            .try_for_each(|entry| writer.push_entry(entry))?;
    }
    writer.finish_run().map(drop)
}

fn read_footer(file: &dyn DiskFile) -> Option<(RunHeader, u64)> {
    let trailer_offset = file
        .read_metadata()
        .ok()?
        .size_bytes
        .checked_sub(TRAILER_BYTES)?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_exact_at(&mut trailer, trailer_offset).ok()?;
    let (footer_bytes, checksum): (u32, u32) = borsh::from_slice(&trailer).ok()?;
    let footer_offset = trailer_offset.checked_sub(footer_bytes.into())?;
    let mut encoded = vec![0; footer_bytes.min(MAX_FOOTER_BYTES) as usize];
    file.read_exact_at(&mut encoded, footer_offset).ok()?;
    let (version, fields) = encoded.split_first_chunk()?;
    let (header, page_count) = match u16::from_le_bytes(*version) {
        1 => borsh::from_slice::<Footer<(u32, u64), ()>>(fields)
            .ok()?
            .describe_run(0),
        2 => {
            let footer = borsh::from_slice::<Footer<Key, u64>>(fields).ok()?;
            footer.describe_run(footer.id_count)
        }
        _ => return None,
    };
    let total_count = page_count.checked_add(header.id_count.div_ceil(IDS_PER_FILTER_PAGE))?;
    let is_valid = crc32_iscsi(&encoded) == checksum
        && *header.heights.end() < Height::MAX
        && total_count.checked_mul(PAGE_BYTES as u64) == Some(footer_offset);
    is_valid.then_some((header, page_count))
}

fn decode_page(page: &Page) -> Option<Vec<Entry>> {
    let (checksum, contents) = page.split_at(CHECKSUM_BYTES);
    (checksum == crc32_iscsi(contents).to_le_bytes()).then_some(())?;
    decode_entries(page, |input, previous| {
        let high = previous.key.high.checked_add(read_integer(input)?)?;
        let low = read_low_half(input, high, previous.key)?;
        let height = read_height(input, previous.position.height)?;
        let ordinal = u32::try_from(read_integer(input)?).ok()?;
        Some(Entry {
            key: Key { high, low },
            position: Position { height, ordinal },
            last_day: Day::MAX,
        })
    })
}

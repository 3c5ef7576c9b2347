//! Verifies and repairs the segment header, the record header and the table entry of an intact payload. A read through
//! an index uses none of them, but the rebuild of that index needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use hashlink::LruCache;

use crate::disk::OpenMode;
use crate::record_log::Location;
use crate::record_table::RecordTable;
use crate::segment::{
    Marker, RECORD_HEADER_BYTES, SEGMENT_HEADER_BYTES, decode_segment_header, encode_record_header,
    encode_segment_header, read_payload,
};
use crate::segment_store::SegmentStore;

/// A full collection is cleared, which costs only repeated reports.
const MAX_ENTRY_COUNT: usize = 4_096;

/// The records of neighboring blocks are in few segments.
const CACHED_TABLE_COUNT: usize = 8;

/// The segment header and the record header. An unreadable one is empty.
type Headers = [Vec<u8>; 2];

pub(super) struct FramingVerifier {
    pub damage_count: u64,
    /// The path and the offset of each header that was reported, and could not be written.
    unrepaired: BTreeSet<(PathBuf, u64)>,
    /// For each segment without a known marker, the offset and the marker of the last verified record.
    marker_candidates: BTreeMap<PathBuf, (u32, Marker)>,
    /// By the path of a record table: the sorted offsets for which it has an entry, or will get one.
    listed_offsets: LruCache<PathBuf, Vec<u32>>,
}

impl FramingVerifier {
    pub fn new() -> Self {
        Self {
            damage_count: 0,
            unrepaired: BTreeSet::new(),
            marker_candidates: BTreeMap::new(),
            listed_offsets: LruCache::new(CACHED_TABLE_COUNT),
        }
    }

    /// `headers` belong to the record at `location`, whose payload the caller has verified. Returns whether
    /// the file may differ from them now.
    pub fn verify_headers(
        &mut self,
        segments: &SegmentStore,
        location: Location,
        headers: &Headers,
    ) -> bool {
        let Some(expected) = self.derive_headers(segments, location, headers) else {
            return false;
        };
        self.complete_table(segments, location);
        let is_new_damage = |(index, offset): (usize, u64)| {
            headers[index] != expected[index]
                && !self.unrepaired.contains(&(
                    segments
                        .files
                        .get_path(location.position.segment)
                        .to_path_buf(),
                    offset,
                ))
        };
        let mut offsets = list_header_offsets(location).into_iter().enumerate();
        offsets.any(is_new_damage) && self.repair_headers(segments, location).is_some()
    }

    /// Adds the record to the table of its closed segment if that lacks it. A release before 0.6.0 wrote no tables.
    fn complete_table(&mut self, segments: &SegmentStore, location: Location) -> Option<()> {
        let (number, offset) = (location.position.segment, location.position.offset);
        segments.read_state(|state| state.segments.range(number + 1..).next().map(drop))?;
        let (path, marker) = (
            segments.get_table_path(number),
            segments.get_marker(number)?,
        );
        if !self.listed_offsets.contains_key(&*path) {
            let offsets = RecordTable::read_file(&path).list_offsets(marker);
            self.listed_offsets.insert(path.to_path_buf(), offsets);
        }
        let offsets = self.listed_offsets.get_mut(&*path)?;
        let index = offsets.binary_search(&offset).err()?;
        offsets.insert(index, offset);
        segments.defer_table_entry(location);
        Some(())
    }

    /// Returns what `headers` should be, if the segment's marker is known.
    fn derive_headers(
        &mut self,
        segments: &SegmentStore,
        location: Location,
        headers: &Headers,
    ) -> Option<Headers> {
        let marker = self.establish_marker(segments, location, headers)?;
        Some([
            encode_segment_header(marker),
            encode_record_header(marker, location.to_extent()),
        ])
    }

    /// Returns a marker on which two sources agree, and gives it to the manifest if that lacks it. The sources are
    /// the manifest, the segment header and the indexed records.
    fn establish_marker(
        &mut self,
        segments: &SegmentStore,
        location: Location,
        [segment_header, record_header]: &Headers,
    ) -> Option<Marker> {
        let (number, offset) = (location.position.segment, location.position.offset);
        let listed_marker = segments.get_marker(number);
        let segment_marker = decode_segment_header(segment_header);
        let record_marker = record_header.first_chunk().copied();
        if listed_marker.is_some() && [segment_marker, record_marker].contains(&listed_marker) {
            return listed_marker;
        }
        let marker = record_marker.filter(|&marker| {
            *record_header == encode_record_header(marker, location.to_extent())
        })?;
        if segment_marker != Some(marker) {
            if self.marker_candidates.len() >= MAX_ENTRY_COUNT {
                self.marker_candidates.clear();
            }
            let previous = self.marker_candidates.insert(
                segments.files.get_path(number).to_path_buf(),
                (offset, marker),
            );
            previous.filter(|previous| previous.0 != offset && previous.1 == marker)?;
        }
        segments.set_marker(number, marker);
        Some(marker)
    }

    /// The caller's bytes may predate a replacement of the file, so this reads them again from the descriptor to
    /// which it writes. Returns `None` if that confirms nothing; the next pass tries again.
    fn repair_headers(&mut self, segments: &SegmentStore, location: Location) -> Option<()> {
        let (number, offsets) = (location.position.segment, list_header_offsets(location));
        let path = segments.files.get_path(number);
        // An archived copy is read-only, so the write to it fails.
        let file = path
            .open_file(OpenMode::Write)
            .or_else(|_| segments.open_uncached(number, OpenMode::Read))
            .ok()?;
        file.evict_pages();
        read_payload(&*file, location.to_extent()).ok()??;
        let read_header = |offset, length: u64| {
            let mut header = vec![0; length as usize];
            file.read_exact_at(&mut header, offset)
                .map_or(Vec::new(), |()| header)
        };
        let headers = [
            read_header(offsets[0], SEGMENT_HEADER_BYTES),
            read_header(offsets[1], RECORD_HEADER_BYTES),
        ];
        let expected = self.derive_headers(segments, location, &headers)?;
        for (index, offset) in offsets.into_iter().enumerate() {
            let key = (path.to_path_buf(), offset);
            if headers[index] == expected[index] || self.unrepaired.contains(&key) {
                continue;
            }
            self.damage_count += 1;
            let result = file
                .write_all_at(&expected[index], offset)
                .and_then(|()| file.sync_data());
            let path = segments.locate_segment(number);
            let Err(error) = result else {
                tracing::warn!(path = %path.display(), offset, "the scan wrote damaged framing again");
                continue;
            };
            tracing::warn!(path = %path.display(), offset, %error, "cannot repair damaged framing");
            segments.defer_table_entry(location);
            if self.unrepaired.len() >= MAX_ENTRY_COUNT {
                self.unrepaired.clear();
            }
            self.unrepaired.insert(key);
        }
        Some(())
    }
}

fn list_header_offsets(location: Location) -> [u64; 2] {
    [0, location.position.offset.into()]
}

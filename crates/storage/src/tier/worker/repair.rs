//! The search for damaged and missing segments, and their replacement.

use vatrena_types::Height;

use super::TierWorker;
use crate::tier::catalog::insert_entry;
use crate::tier::checkpoint::TierState;
use crate::tier::listing::MissingSegmentSearch;
use crate::tier::policy::compute_window_count;
use crate::tier::sealed_segment::SegmentBuilder;
use crate::tier::sealer::{append_blocks, upload_segment};
use crate::{DiskSpace, HeightStore, RecordKey, Result};

/// One step looks for this many segments, and so reads at most a few catalogs.
const SEARCHED_ENTRY_COUNT: usize = 64;

/// The replacement of a damaged segment.
pub(super) struct Repair {
    builder: SegmentBuilder,
    pub last_height: Height,
    pub cause: String,
}

impl TierWorker {
    /// Verifies the suspect segment, or continues its replacement from the staging files, its intact records and peers.
    pub(super) fn advance_repair(&mut self, results: &HeightStore, space: DiskSpace) -> Result<()> {
        if self.state.suspect_height.is_some() && self.suspect_end.is_none() {
            self.check_unevicted_segments()?;
        }
        let Some(repair) = &mut self.repair else {
            return self.verify_suspect_segment();
        };
        let window_count = compute_window_count(self.repaired_block_bytes, space);
        let result = append_blocks(
            &mut repair.builder,
            &self.log,
            results,
            repair.last_height,
            (self.config.segment_bytes, window_count),
        );
        let height = repair.builder.get_next_height();
        *self.sealed_log.repair_window.lock() = Some(height..height + window_count);
        if let Some(block_bytes) = repair.builder.compute_block_bytes() {
            // One small block does not widen the window.
            self.repaired_block_bytes = block_bytes.max(self.repaired_block_bytes / 8 * 7);
        }
        if result.is_err() {
            return Ok(());
        }
        let Some(segment) = self
            .repair
            .take()
            .and_then(|mut repair| repair.builder.finish_segment())
        else {
            return Ok(());
        };
        upload_segment(&self.sealed_log, &segment)?;
        let (mut state, last_height) = (self.state.clone(), segment.entry.last.height);
        insert_entry(
            &*self.sealed_log,
            &mut state.contents.root,
            segment.first_height,
            segment.entry,
        )?;
        // Damage rarely ends at one object.
        state.suspect_height = Some(last_height + 1);
        self.commit_state(state)?;
        self.sealed_log.clear_cache();
        self.repaired_count += 1;
        tracing::info!(
            first_height = segment.first_height.0,
            last_height = last_height.0,
            "wrote a sealed segment again"
        );
        Ok(())
    }

    /// Looks for a missing segment above the evicted height, which the ascending search may reach only after a long
    /// repair. If there is one, the sealed blocks count as adopted, so their local copies stay until they are checked.
    /// If it precedes the suspect segment, the repair starts again from it.
    fn check_unevicted_segments(&mut self) -> Result<()> {
        let evicted_height = self.log.get_evicted_cursor().height;
        let mut search = MissingSegmentSearch::new(evicted_height + 1);
        let sealed_height = self.state.contents.get_sealed_height();
        while !search.is_finished(&self.sealed_log)
            && (self.state.adopted_height < sealed_height
                || Some(search.next_height) < self.state.suspect_height)
        {
            let Some(heights) = search.check_next_entry(&self.sealed_log)? else {
                continue;
            };
            let (mut state, previous_height) = (self.state.clone(), self.state.suspect_height);
            state.adopted_height = state.adopted_height.max(sealed_height);
            state.mark_suspect(*heights.start());
            self.commit_locally(state)?;
            if self.state.suspect_height != previous_height {
                (self.repair, self.search) = (None, None);
            }
        }
        self.suspect_end = Some(evicted_height);
        Ok(())
    }

    /// Returns the height of the next segment to verify. Of the suspect ones, that is the first, each that follows a
    /// damaged one, each that is missing, and each adopted one that has a local copy. No listing shows a corrupt
    /// object, and `suspect_height` keeps only the first of several.
    fn select_suspect_height(&mut self) -> Result<Option<Height>> {
        let Some(suspect_height) = self.state.suspect_height else {
            return Ok(self.sampled_height.take());
        };
        let search = self
            .search
            .get_or_insert_with(|| MissingSegmentSearch::new(Height(0)));
        if search.next_height < suspect_height {
            return Ok(Some(suspect_height));
        }
        let adopted_height = self.state.adopted_height;
        let headers = self.log.get_block_store().get_height_store();
        // The disk may have evicted the first blocks of a segment, and lack its last ones.
        let has_local_block = |first_height| {
            (self
                .sealed_log
                .find_heights(RecordKey::Header(first_height)))
            .is_some_and(|heights| {
                Height::iter_range(first_height..=adopted_height.min(*heights.end()))
                    .any(|height| headers.read_local_value(height).is_ok())
            })
        };
        for _ in 0..SEARCHED_ENTRY_COUNT {
            if search.next_height <= adopted_height && has_local_block(search.next_height) {
                return Ok(Some(search.next_height));
            }
            if let Some(heights) = search.check_next_entry(&self.sealed_log)? {
                // The failure of a later step must not skip the segment.
                search.next_height = *heights.start();
                return Ok(Some(*heights.start()));
            }
        }
        Ok(None)
    }

    fn verify_suspect_segment(&mut self) -> Result<()> {
        let height = self.select_suspect_height()?;
        let leaf = height.and_then(|height| self.sealed_log.find_leaf(RecordKey::Header(height)));
        // Replacing an object loses nothing, so any failure counts while the store itself answers.
        if let Some(leaf) = &leaf
            && let Err(error) = self.sealed_log.verify_leaf(leaf)
        {
            self.sealed_log.store.get_failure().map_or(Ok(()), Err)?;
            tracing::warn!(%error, "repairing a sealed segment");
            let (first_height, last_height) = leaf.heights.clone().into_inner();
            self.set_suspect_height(Some(first_height))?;
            self.search = None;
            self.repair = Some(Repair {
                builder: SegmentBuilder::new(first_height),
                last_height,
                cause: error.to_string(),
            });
            return Ok(());
        }
        if let Some(leaf) = leaf {
            // The cache may have what a faulty transfer has returned.
            self.sealed_log.clear_cache();
            // The segment may be newer than the search's listing.
            self.search = self
                .search
                .take()
                .map(|_| MissingSegmentSearch::new(*leaf.heights.end() + 1));
        }
        if height.is_some_and(|height| height > self.sealed_log.get_sealed_height())
            || (self.search.as_ref()).is_none_or(|search| search.is_finished(&self.sealed_log))
        {
            self.set_suspect_height(None)?;
            self.search = None;
        } else if let Some(height) = height.filter(|_| self.state.suspect_height.is_some()) {
            // Eviction follows the verification, and a restart continues it.
            self.set_suspect_height(Some(height))?;
        }
        Ok(())
    }

    fn set_suspect_height(&mut self, suspect_height: Option<Height>) -> Result<()> {
        let mut state = TierState {
            suspect_height,
            ..self.state.clone()
        };
        // The adoption is complete, so later damage of these blocks delays no eviction.
        if suspect_height.is_none() && state.adopted_height <= self.log.get_evicted_cursor().height
        {
            state.adopted_height = Height(0);
        }
        match state == self.state {
            true => Ok(()),
            false => self.commit_locally(state),
        }
    }
}

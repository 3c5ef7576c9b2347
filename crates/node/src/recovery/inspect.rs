//! Summarizes a stopped node in a [`Report`]. It modifies no file.

use std::ops::RangeInclusive;

use anyhow::Result;
use vatrena_consensus::WalRecord;
use vatrena_recovery::{
    BlockCertificate, MAX_KEPT_BLOCKS, MemberDirectory, Report, iter_sample_heights, list_batches,
};
use vatrena_storage::{
    HeightStore, LogCursor, LogGap, Manifest, NodeDirectory, RecordKey, disk::DiskPath,
    list_missing_segments, read_checksummed, read_result_record,
};
use vatrena_types::{BatchHeader, FinalizedBlock, Height, SignedBatchHeader, ValidatorIndex};

use super::{
    BACKUP_PREFIX, NodeFiles, StoppedNode, coverage, read_wal_records,
    stored_log::{RECENT_BLOCK_COUNT, StoredLog, ignore_corruption},
};
use crate::{epochs::CHANGES_FILE_VERSION, fork};

/// The incomplete blocks that a report lists below the assembled height, and again above it. That is about
/// 14 minutes of blocks.
const MAX_LISTED_BLOCKS: usize = 16_384;

/// Returns the report on the disk and the store of `node`, which is that of `member`. The assembled log is read from
/// its end until `verified_bytes` are checked. Older blocks count as intact, unless their files are missing or known
/// to be damaged. Beside its samples, the report has the hash of each block in `hashed_ranges`.
pub fn inspect_node(
    node: &StoppedNode,
    member: Option<MemberDirectory>,
    verified_bytes: u64,
    hashed_ranges: &[(Height, Height)],
) -> Result<Report> {
    let files = NodeFiles(node.directory.clone());
    let genesis = files.read_genesis()?;
    let (sealed_log, store) = node.inspect_store(&genesis)?.unzip();
    let log = StoredLog::open(&files, sealed_log, store.as_ref())?;
    let mut inspection = Inspection {
        files: &files,
        log: &log,
        report: Report {
            chain_id: genesis.compute_chain_id(),
            member,
            has_fork_evidence: files.find_path(fork::get_path)?.is_some(),
            recovery_lists: vec![genesis.recoveries.to_vec()],
            change_lists: vec![genesis.list_changes(0)],
            highest_hash: log
                .read_header(log.highest_height)?
                .map(|header| header.get_hash()),
            ..Report::default()
        },
    };
    inspection.add_changes()?;
    inspection.add_samples(hashed_ranges)?;
    inspection.add_assembled_blocks(verified_bytes)?;
    inspection.add_unassembled_blocks()?;
    let certificates =
        inspection.add_wal_headers(&files.get_path(NodeDirectory::get_wal_directory))?;
    inspection.report.certificates.extend(certificates);
    inspection.add_result_certificates()?;
    inspection.add_earlier_recoveries()?;
    let mut report = inspection.report;
    coverage::add_disk_omissions(&mut report, &files, &log)?;
    if let Some(store) = store {
        coverage::add_store(&mut report, &log, store)?;
    }
    Ok(report)
}

struct Inspection<'a> {
    files: &'a NodeFiles,
    log: &'a StoredLog,
    report: Report,
}

/// The ordered batches between two blocks.
#[derive(Default)]
struct OrderedBatches {
    intact: Vec<BatchHeader>,
    missing_count: usize,
}

/// Reads the ordered batches from the newest to the oldest.
struct DescendingWalk<'a> {
    log: &'a StoredLog,
    /// The highest batch of each lane that has not been read.
    lane_heights: Vec<u64>,
    /// The end of a complete range may become the agreed block, so blocks are listed until one has a certificate.
    needs_certificate: bool,
    read_bytes: u64,
}

impl DescendingWalk<'_> {
    /// Reads the batches above the lane heights `lower`. Of a very long range, it reads only the end.
    fn read_batches(&mut self, lower: Vec<u64>) -> Result<OrderedBatches> {
        const MAX_LANE_BATCHES: u64 = 4 * MAX_LISTED_BLOCKS as u64;
        /// Accounts for the headers, so that the walk over an idle log ends too.
        const STEP_COST_BYTES: u64 = 2 << 10;
        let mut batches = OrderedBatches::default();
        for (lane, &last_height) in ValidatorIndex::enumerate(&self.lane_heights) {
            let lower_height = lower.get(usize::from(lane)).copied().unwrap_or(0);
            for height in
                lower_height.max(last_height.saturating_sub(MAX_LANE_BATCHES)) + 1..=last_height
            {
                let Some(bytes) = self.log.read_ordered_batch(lane, height)? else {
                    batches.missing_count += 1;
                    (batches.intact).extend(self.log.search_unindexed_batches(lane, height)?);
                    continue;
                };
                self.read_bytes += bytes.len() as u64;
                batches
                    .intact
                    .push(SignedBatchHeader::decode_prefix(&bytes)?.header);
            }
        }
        self.read_bytes += STEP_COST_BYTES;
        self.lane_heights = lower;
        Ok(batches)
    }
}

impl Inspection<'_> {
    fn add_changes(&mut self) -> Result<()> {
        for select_path in [
            NodeDirectory::get_changes_path,
            NodeDirectory::get_known_changes_path,
        ] {
            let changes = read_checksummed(self.files.get_path(select_path), CHANGES_FILE_VERSION);
            self.report.change_lists.extend(ignore_corruption(changes)?);
        }
        self.report
            .change_lists
            .retain(|changes| !changes.is_empty());
        self.report.change_lists.dedup();
        Ok(())
    }

    fn add_samples(&mut self, hashed_ranges: &[(Height, Height)]) -> Result<()> {
        let own_height = self.log.own_height;
        for height in Height::iter_range(own_height.saturating_sub(RECENT_BLOCK_COUNT)..=own_height)
        {
            self.log
                .read_block(height)?
                .into_iter()
                .for_each(|block| self.add_block(block));
        }
        let first_heights = self
            .report
            .change_lists
            .iter()
            .flatten()
            .map(|change| change.boundary.height + 1);
        let hashed_heights = (hashed_ranges.iter())
            .flat_map(|&(first, last)| Height::iter_range(first..=last.min(own_height)))
            .take(MAX_KEPT_BLOCKS);
        for height in iter_sample_heights(own_height)
            .chain(first_heights)
            .chain(hashed_heights)
        {
            if let Some(header) = self.log.read_own_header(height)? {
                self.report.own_chain.insert(height, header.get_hash());
            }
        }
        Ok(())
    }

    fn add_block(
        &mut self,
        FinalizedBlock {
            header,
            certificate,
        }: FinalizedBlock,
    ) {
        if header.height <= self.log.own_height {
            self.report
                .own_chain
                .insert(header.height, header.get_hash());
        }
        self.report.headers.push(header);
        self.report
            .certificates
            .extend(certificate.map(BlockCertificate::Commit));
    }

    fn add_batches(&mut self, headers: impl IntoIterator<Item = BatchHeader>) {
        let parents = headers
            .into_iter()
            .map(|header| (header.compute_id(), header.parent));
        self.report.batch_parents.extend(parents);
    }

    fn add_complete_range(&mut self, first: Height, last: Height) {
        match self.report.complete_ranges.last_mut() {
            Some(range) if range.0 == last + 1 => range.0 = first,
            Some(range) if range.1 + 1 == first => range.1 = last,
            _ => self.report.complete_ranges.push((first, last)),
        }
    }

    /// Returns the heights that may be incomplete, as far as that shows without reading their records.
    fn list_suspect_ranges(&self) -> Result<Vec<RangeInclusive<Height>>> {
        let (log, last_height) = (self.log, self.log.assembled.height);
        let manifest = Manifest::open(self.files.get_path(NodeDirectory::get_data_directory))?;
        let damage = manifest.get_damage();
        let mut ranges =
            (log.sealed_log.as_deref()).map_or(Ok(Vec::new()), list_missing_segments)?;
        ranges.extend(
            log.heights
                .iter_gaps(last_height)
                .chain(log.gap.get_missing_heights()),
        );
        if log.lacks_segments() || damage.values().any(Option::is_none) {
            let sealed_height = log.sealed_log.as_ref().map(|log| log.get_sealed_height());
            ranges.push(sealed_height.unwrap_or_default() + 1..=last_height);
        }
        ranges.extend(damage.into_values().flatten().map(|height| height..=height));
        ranges.retain(|range| !range.is_empty());
        Ok(ranges)
    }

    /// Reads the blocks from the assembled height down.
    fn add_assembled_blocks(&mut self, verified_bytes: u64) -> Result<()> {
        let (log, suspect_ranges) = (self.log, self.list_suspect_ranges()?);
        let mut walk = DescendingWalk {
            log,
            lane_heights: log.assembled.lane_heights.clone(),
            needs_certificate: true,
            read_bytes: 0,
        };
        let mut height = log.assembled.height;
        while height > 0 {
            if let LogGap::Open { filled, base } = &log.gap
                && (filled.height + 1..=base.height).contains(&height)
            {
                (height, walk.lane_heights) = (filled.height, filled.lane_heights.clone());
                walk.needs_certificate = true;
                continue;
            }
            if walk.read_bytes >= verified_bytes && !walk.needs_certificate {
                // The blocks down to the next suspect one count as intact.
                let ranges = suspect_ranges
                    .iter()
                    .filter(|range| *range.start() <= height);
                let last_suspect = ranges.map(|range| *range.end()).max();
                let first_height = last_suspect.unwrap_or_default() + 1;
                if first_height < height {
                    self.add_complete_range(first_height + 1, height);
                    height = first_height;
                    walk.lane_heights.clear();
                }
            }
            match log.read_block(height)? {
                Some(block) => self.add_assembled_block(&mut walk, block)?,
                None => walk.needs_certificate = true,
            }
            height -= 1;
        }
        self.add_batches(walk.read_batches(Vec::new())?.intact);
        Ok(())
    }

    fn add_assembled_block(
        &mut self,
        walk: &mut DescendingWalk,
        block: FinalizedBlock,
    ) -> Result<()> {
        let header = block.header.clone();
        // These batches are of later blocks whose headers are lost.
        self.add_batches(
            walk.read_batches(LogCursor::from(&header).lane_heights)?
                .intact,
        );
        let parent_heights = header
            .lanes
            .iter()
            .map(|entry| entry.get_heights().start() - 1);
        let body = walk.read_batches(parent_heights.collect())?;
        if body.missing_count == 0 {
            self.add_complete_range(header.height, header.height);
            if walk.needs_certificate {
                walk.needs_certificate = block.certificate.is_none();
                self.add_block(block);
            }
        } else {
            walk.needs_certificate = true;
            if self.report.headers.len() < MAX_LISTED_BLOCKS {
                self.add_batches(body.intact);
                self.add_block(block);
            }
        }
        Ok(())
    }

    /// Reads the blocks above the assembled height, and the batches that they may order.
    fn add_unassembled_blocks(&mut self) -> Result<()> {
        let log = self.log;
        self.add_batches(log.unassembled_batches.iter().copied());
        let max_header_count = self.report.headers.len() + MAX_LISTED_BLOCKS;
        // The complete blocks since the last one with a certificate.
        let mut range_end = Vec::new();
        for height in Height::iter_range(log.assembled.height + 1..=log.highest_height) {
            let Some(block) = log.read_block(height)? else {
                continue;
            };
            let batches = list_batches(&block.header, |id| {
                self.report.batch_parents.get(id).copied()
            });
            if let Some(batches) = batches.filter(|_| height <= log.own_height) {
                // After the loss of the index, these are the batches of the whole log.
                if height + RECENT_BLOCK_COUNT < log.own_height {
                    (batches.iter()).for_each(|id| _ = self.report.batch_parents.remove(id));
                }
                self.add_complete_range(height, height);
                if block.certificate.is_some() {
                    range_end.clear();
                }
                range_end.push(block);
            } else if self.report.headers.len() < max_header_count || height == log.highest_height {
                range_end
                    .drain(..)
                    .chain([block])
                    .for_each(|block| self.add_block(block));
            }
        }
        range_end
            .into_iter()
            .for_each(|block| self.add_block(block));
        Ok(())
    }

    /// Adds the headers of the write-ahead log in `directory`, and returns its certificates.
    fn add_wal_headers(&mut self, directory: &DiskPath) -> Result<Vec<BlockCertificate>> {
        let mut certificates = Vec::new();
        for record in read_wal_records(directory)? {
            match record {
                WalRecord::Header(header) => self.report.headers.push(header),
                WalRecord::Finalized(commit) => certificates.push(BlockCertificate::Commit(commit)),
                _ => certificates.extend(record.get_lock().map(BlockCertificate::Lock)),
            }
        }
        Ok(certificates)
    }

    /// Adds the certificates on the last results, on those of the highest listed block that has some, and on those that
    /// end a complete range. Results may be durable before the commit certificate is.
    fn add_result_certificates(&mut self) -> Result<()> {
        let (log, directory) = (
            self.log,
            self.files
                .find_store(NodeDirectory::get_results_directory)?,
        );
        let results = directory.map(HeightStore::open_read_only).transpose()?;
        (results.iter()).for_each(|results| results.attach_sealed_log(log.sealed_log.as_ref()));
        self.report
            .headers
            .sort_by_key(|header| (header.height, header.get_hash()));
        self.report.headers.dedup();
        let read_record = |height| {
            let local = results
                .as_ref()
                .map_or(Ok(None), |results| read_result_record(results, height));
            if let Some(record) = ignore_corruption(local)? {
                return anyhow::Ok(Some(record.certificates.results));
            }
            Ok(log
                .read_sealed(RecordKey::Results(height), |log| {
                    log.read_result_certificate(height)
                })?
                .flatten())
        };
        let read_certificate = |height: Height| {
            let certificate = (height > 0).then(|| read_record(height).transpose())??;
            Some(certificate.map(BlockCertificate::Results))
        };
        let last_heights = results.as_ref().map(HeightStore::get_heights);
        let listed = self
            .report
            .headers
            .iter()
            .rev()
            .find_map(|header| read_certificate(header.height));
        // The end of a range may have no commit certificate, and no intact descendant.
        let range_ends = self.report.complete_ranges.iter().map(|&(_, last)| last);
        for certificate in Vec::from_iter(
            range_ends
                .take(MAX_LISTED_BLOCKS)
                .filter_map(read_certificate),
        )
        .into_iter()
        .chain(listed)
        .chain(read_certificate(
            last_heights.unwrap_or_default().get_highest_height(),
        )) {
            self.report.certificates.push(certificate?);
        }
        Ok(())
    }

    /// Adds what earlier recoveries have set aside, and the proof of the last agreed block.
    fn add_earlier_recoveries(&mut self) -> Result<()> {
        let report = &mut self.report;
        report.recovery_number = self
            .files
            .read_committed_point()?
            .map_or(0, |point| point.number);
        if let Some(stored) = self.files.read_decision()? {
            report.recovery_number = report.recovery_number.max(stored.decision.number);
            report.recovery_lists.push(stored.decision.list_records());
            report.headers.extend(stored.decision.headers);
            report
                .earlier_certificates
                .extend(stored.decision.certificates);
        }
        if let Some(store) = &self.log.blocks {
            for block in store
                .read_set_aside_blocks()?
                .into_iter()
                .rev()
                .take(MAX_LISTED_BLOCKS)
            {
                report.headers.push(block.header);
                report
                    .earlier_certificates
                    .extend(block.certificate.map(BlockCertificate::Commit));
            }
        }
        let Some(data_directory) = self.files.find_path(NodeDirectory::get_data_directory)? else {
            return Ok(());
        };
        for path in data_directory.list_directory()? {
            if path
                .file_name()
                .is_some_and(|name| name.to_string_lossy().starts_with(BACKUP_PREFIX))
            {
                let certificates = self.add_wal_headers(&path)?;
                self.report.earlier_certificates.extend(certificates);
                // An interrupted application may not have copied the genesis file.
                let genesis = NodeFiles(path).read_genesis();
                (self.report.recovery_lists)
                    .extend(genesis.map(|genesis| genesis.recoveries.to_vec()));
            }
        }
        self.report.recovery_lists.retain(|list| !list.is_empty());
        self.report.recovery_lists.dedup();
        Ok(())
    }
}

//! Summarizes a stopped node in a [`Report`]. It modifies no file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use vatrena_consensus::{VoteCertificate, WalRecord};
use vatrena_recovery::{
    BlockCertificate, MAX_KEPT_BLOCKS, MemberDirectory, Report, iter_sample_heights, list_batches,
};
use vatrena_storage::{
    BatchReader, HeightStore, LogCursor, LogGap, Manifest, NodeDirectory, disk::DiskPath,
    has_segments, read_checksummed, read_result_record,
};
use vatrena_types::{BatchHeader, FinalizedBlock, Height, SignedBatchHeader, ValidatorIndex};

use super::{
    BACKUP_PREFIX, NodeFiles, read_wal_records,
    stored_log::{StoredLog, ignore_corruption},
};
use crate::{epochs::CHANGES_FILE_VERSION, fork};

/// The incomplete blocks that a report lists below the assembled height, and again above it. That is about
/// 14 minutes of blocks.
const MAX_LISTED_BLOCKS: usize = 16_384;
/// The last blocks of the own chain are always listed: after a fork, the other chain may need one as its end.
const RECENT_BLOCK_COUNT: u64 = 256;

/// Returns the report of the node in `directory`, which is that of `member`. The assembled log is read from its
/// end until `verified_bytes` are checked, and older blocks count as intact. Beside its samples, the report has
/// the hash of each block in `hashed_ranges`.
pub fn inspect_node(
    directory: DiskPath,
    member: Option<MemberDirectory>,
    verified_bytes: u64,
    hashed_ranges: &[(Height, Height)],
) -> Result<Report> {
    let files = NodeFiles(directory);
    let genesis = files.read_genesis()?;
    let log = StoredLog::open(&files)?;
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
    Ok(inspection.report)
}

/// Returns warnings about the data that the node in `directory` has stored, and that its `report` lacks. Fails if a
/// restore from its object store would add blocks to the report, and remove none.
pub fn check_coverage(directory: &Path, report: &Report) -> Result<Vec<String>> {
    let node = NodeDirectory(directory.into());
    let (manifest, mut warnings) = (Manifest::open(node.get_data_directory())?, Vec::new());
    for path in node.list_log_directories() {
        if manifest.lists_store(&path) && !has_segments(&path)? {
            warnings.push(format!(
                "the segments of {} are missing; if that is a volume, mount it and repeat this command",
                path.display()
            ));
        }
    }
    let log = StoredLog::open(&NodeFiles(directory.into()))?;
    let (sealed, sealed_hash) = crate::store::read_sealed_end(&node, log.own_height)
        .context("the store may have the only copy of a payment; if it is lost for good, remove [store] from node.toml")?;
    let (sealed_height, common_height) = (sealed.height, sealed.height.min(log.own_height));
    if let Some((header, hash)) = log.read_header(common_height)?.zip(sealed_hash)
        && header.get_hash() != hash
    {
        warnings.push(format!(
            "the chain has forked: the store has another block {common_height} than data/, and its chain ends at block \
             {sealed_height}. This report has only the chain of data/. To let the members choose, also run `vatrena restore` \
             and this command in a copy of the node's directory without data/"
        ));
        return Ok(warnings);
    }
    // The assembled height is that of the last checkpoint, so after a kill only the ranges show the newest blocks.
    let assembled_height = log.assembled_height;
    let mut ranges = report.complete_ranges.iter();
    if sealed_height <= assembled_height
        || ranges.any(|&(first, last)| first <= assembled_height + 1 && last >= sealed_height)
    {
        return Ok(warnings);
    }
    let has_later_data = (report.headers.iter()).any(|header| header.height > sealed_height)
        || (report.batch_parents.keys())
            .any(|id| id.height > sealed.get_lane_height(id.lane.into()));
    ensure!(
        has_later_data,
        "the store has the blocks up to {sealed_height}, and data/ has neither all of those nor a later one; rename data/, run `vatrena restore`, and repeat this command"
    );
    warnings.push(format!(
        "the report lacks some of the blocks up to {sealed_height} that the store has. Keep data/, which has later ones. \
         Only if the decision ends below block {sealed_height}, rename data/, run `vatrena restore`, and begin again"
    ));
    Ok(warnings)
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
    reader: &'a BatchReader,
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
                let Some(bytes) = ignore_corruption(self.reader.read_ordered(lane, height))? else {
                    batches.missing_count += 1;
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

    /// Reads the blocks from the assembled height down.
    fn add_assembled_blocks(&mut self, verified_bytes: u64) -> Result<()> {
        let log = self.log;
        let Some((reader, recovered)) = &log.batches else {
            return Ok(());
        };
        let gap = LogGap::read_file(self.files.get_path(NodeDirectory::get_batches_directory))?;
        let stored_heights = log
            .blocks
            .as_ref()
            .map(|store| store.get_heights())
            .unwrap_or_default();
        let mut walk = DescendingWalk {
            reader,
            lane_heights: recovered.lane_heights.clone(),
            needs_certificate: true,
            read_bytes: 0,
        };
        let mut height = recovered.assembled_height;
        while height > 0 {
            if let LogGap::Open { filled, base } = &gap
                && (filled.height + 1..=base.height).contains(&height)
            {
                (height, walk.lane_heights) = (filled.height, filled.lane_heights.clone());
                walk.needs_certificate = true;
                continue;
            }
            if walk.read_bytes >= verified_bytes && !walk.needs_certificate {
                // The blocks down to the next one that is known to be absent count as intact.
                let absent = stored_heights
                    .iter_gaps(height)
                    .chain(gap.get_missing_heights());
                let last_absent = absent
                    .map(|range| *range.end())
                    .filter(|&end| end <= height)
                    .max();
                let first_height = last_absent.unwrap_or_default() + 1;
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
        if let Some((reader, recovered)) = &log.batches {
            let batches = recovered
                .pending
                .iter()
                .copied()
                .chain(reader.list_quarantined());
            self.add_batches(batches.map(|(signed, _)| signed.header));
        }
        let max_header_count = self.report.headers.len() + MAX_LISTED_BLOCKS;
        // The complete blocks since the last one with a certificate.
        let mut range_end = Vec::new();
        for height in Height::iter_range(log.assembled_height + 1..=log.highest_height) {
            let Some(block) = log.read_block(height)? else {
                continue;
            };
            let batches = list_batches(&block.header, |id| {
                self.report.batch_parents.get(id).copied()
            });
            if batches.is_some() && height <= log.own_height {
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
                WalRecord::Lock(lock) => {
                    certificates.push(BlockCertificate::Lock(VoteCertificate::Ordinary(lock)))
                }
                WalRecord::FastLock(lock) => {
                    certificates.push(BlockCertificate::Lock(VoteCertificate::Fast(lock)))
                }
                _ => {}
            }
        }
        Ok(certificates)
    }

    /// Adds the certificates on the last results, and on those of the highest listed block that has some. Results
    /// may be durable before the commit certificate is.
    fn add_result_certificates(&mut self) -> Result<()> {
        let Some(directory) = self
            .files
            .find_store(NodeDirectory::get_results_directory)?
        else {
            return Ok(());
        };
        let results = HeightStore::open_read_only(directory)?;
        results.attach_sealed_log(self.files.open_sealed_log()?.as_ref());
        self.report
            .headers
            .sort_by_key(|header| (header.height, header.get_hash()));
        self.report.headers.dedup();
        let read_certificate = |height| {
            let record = ignore_corruption(read_result_record(&results, height)).transpose()?;
            Some(record.map(|record| BlockCertificate::Results(record.certificates.results)))
        };
        let listed = self
            .report
            .headers
            .iter()
            .rev()
            .find_map(|header| read_certificate(header.height));
        for certificate in listed
            .into_iter()
            .chain(read_certificate(results.get_heights().get_highest_height()))
        {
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

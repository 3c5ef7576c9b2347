//! State transfer: how a node without data starts from a peer's snapshot, and completes its log later.
//!
//! | Thread | Job |
//! |---|---|
//! | `transfer` | Downloads the snapshot; then fetches the older log, and the result records that are needed or corrupt |
//! | `transfer-server` | Reads the chunks and the result records that peers ask for |

mod backfill;
mod halt;
mod server;

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatrena_consensus::WalRecord;
use vatrena_execution::{Settlements, StoredLog, StoredRecords, open_results};
use vatrena_ledger::StateChunk;
use vatrena_replica::{
    Membership,
    header_sync::{HeaderStore as _, find_state_conflict},
    routing::{BulkInput, HeapSize, PeerEvent},
    state_transfer::{
        Download, DownloadAction, RecordFetcher,
        message::{Message, Offer, Request},
    },
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, SharedWatch, Supervisor};
use vatrena_storage::{
    FinalizedLog, LogCursor, LogGap, NodeDirectory, ResultStore, SnapshotEncoder, Wal,
    snapshot_store::{read_newest_height, write_snapshot},
};
use vatrena_types::{FinalizedBlock, Height, PeerIndex};

use self::backfill::Backfill;
use crate::{chain::StoredHeaders, fork::record_fork, status::Status};

/// How often requests are renewed while any data is missing.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The ranges of corrupt records that are requested at a time.
const MAX_REPAIR_COUNT: usize = 32;
/// If no peer supplies a damaged result record for this long, the node computes it again by a replay.
const SKIPPED_RECORD_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_QUEUE_BYTES: usize = 1 << 20;

/// The progress of a download. It exists until the node executes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferReport {
    /// The height of the chosen snapshot; 0 while the node collects offers.
    pub height: Height,
    pub verified_account_count: u32,
    pub account_count: u32,
}

/// What the node gives to the transfer threads.
pub(crate) struct TransferContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub membership: SharedWatch<Membership>,
    pub log: Arc<FinalizedLog>,
    /// The size at which a segment of results is sealed.
    pub segment_bytes: u32,
    pub link_bytes_per_s: f64,
    pub bulk: QueueSender<BulkInput>,
    pub status: Arc<Status>,
}

impl TransferContext {
    fn open_results(&self) -> Result<ResultStore> {
        open_results(&self.directory, &self.log, self.segment_bytes)
    }

    /// Returns the heights of the damaged result records that would make the start discard its snapshot.
    fn list_skipped_heights(&self, results: &ResultStore) -> Vec<RangeInclusive<Height>> {
        results.list_skipped_heights(read_newest_height(&self.directory.get_snapshot_directory()))
    }

    fn push_bulk(&self, input: BulkInput) {
        let heap_bytes = input.get_heap_bytes();
        self.bulk.push_or_drop(input, heap_bytes);
    }
}

struct TransferThread {
    context: Arc<TransferContext>,
    inputs: QueueReceiver<PeerEvent>,
    server: QueueSender<(PeerIndex, Request)>,
    updates: SharedWatch<Membership>,
    records: RecordFetcher,
    origin: Instant,
}

/// Returns whether the write-ahead log has the mark of a first start, and no record of consensus.
pub(crate) fn is_first_start(directory: &NodeDirectory) -> Result<bool> {
    let mut is_marked = false;
    for bytes in Wal::read_records(&directory.get_wal_directory())? {
        match WalRecord::decode_record(&bytes) {
            Ok(WalRecord::Joined) => is_marked = true,
            Ok(WalRecord::ClockConfirmed { .. }) => {}
            _ => return Ok(false),
        }
    }
    Ok(is_marked)
}

/// Calls `start_execution` once the snapshot directory has the state from which execution starts. Unless
/// the data directory was empty, or that state needs a damaged result record, that is before this function returns.
pub(crate) fn start_threads(
    context: TransferContext,
    inputs: QueueReceiver<PeerEvent>,
    start_execution: impl FnOnce(ResultStore) -> Result<Settlements> + Send + 'static,
) -> Result<()> {
    let (supervisor, context) = (context.supervisor.clone(), Arc::new(context));
    let settlements = Arc::new(OnceLock::new());
    let (server_context, server_settlements) = (context.clone(), settlements.clone());
    let server = vatrena_storage::spawn_log_server(
        (&supervisor, &context.log),
        [
            ("transfer-server", "transfer_requests"),
            ("store-transfer", "evicted_transfer_requests"),
        ],
        REQUEST_QUEUE_BYTES,
        move |requests, deferral| {
            server::run_server(&server_context, requests, deferral, &server_settlements)
        },
    )?;
    let is_undecided = context.log.get_gap() == LogGap::Undecided;
    let mut updates = context.membership.clone();
    let Membership {
        genesis,
        committee,
        peers,
        ..
    } = &*updates.take_value();
    let mut thread = TransferThread {
        records: RecordFetcher::new(genesis.clone(), committee.clone(), peers, rand::random()),
        updates,
        context,
        inputs,
        server,
        origin: Instant::now(),
    };
    let mut results = (!is_undecided)
        .then(|| thread.context.open_results())
        .transpose()?;
    let has_sources = peers.iter().any(|peer| peer.is_source);
    if let Some(results) = results
        .take_if(|results| !has_sources || thread.context.list_skipped_heights(results).is_empty())
    {
        let started = start_execution(results)?;
        return supervisor.spawn_thread("transfer", move |_| {
            thread.fetch_missing_data(settlements.get_or_init(|| started))
        });
    }
    *thread.context.status.transfer.lock() = Some(TransferReport::default());
    supervisor.spawn_thread("transfer", move |supervisor| {
        match &results {
            Some(results) => thread.fetch_skipped_records(results)?,
            None => thread.download_state()?,
        }
        if supervisor.is_stopping() {
            return Ok(());
        }
        let results = results.map_or_else(|| thread.context.open_results(), Ok)?;
        let started = start_execution(results)?;
        *thread.context.status.transfer.lock() = None;
        thread.fetch_missing_data(settlements.get_or_init(|| started))
    })
}

impl TransferThread {
    /// Passes a request to the server, and returns any other event.
    fn receive_event(&mut self, timeout: Duration) -> Option<PeerEvent> {
        let event = self.inputs.pop_with_timeout(timeout);
        if let Some(membership) = self.updates.take_update() {
            self.records.enter_epoch(&membership);
        }
        let event = event?;
        if let PeerEvent::Message(peer, payload) = &event
            && Message::is_request(payload)
        {
            if let Some(Message::Request(request)) = Message::decode(payload) {
                self.server.push_or_drop((*peer, request), 0);
            }
            return None;
        }
        Some(event)
    }

    /// Returns when the log's gap is decided, or the node stops.
    fn download_state(&mut self) -> Result<()> {
        let context = self.context.clone();
        let mut updates = context.membership.clone();
        let Membership {
            committee,
            role,
            peers,
            ..
        } = &*updates.take_value();
        let link_bytes_per_s = context.link_bytes_per_s;
        let mut download = Download::new(
            committee.clone(),
            role,
            peers,
            link_bytes_per_s,
            rand::random(),
        );
        let mut height = Height(0);
        let report_progress = |height, (verified_account_count, account_count)| {
            *context.status.transfer.lock() = Some(TransferReport {
                height,
                verified_account_count,
                account_count,
            });
        };
        while !context.supervisor.is_stopping() {
            let event = self.receive_event(POLL_INTERVAL);
            if let Some(membership) = updates.take_update() {
                download.enter_epoch(&membership);
            }
            if let Some(event) = event {
                download.handle_input(self.origin.elapsed(), &event);
                if !matches!(event, PeerEvent::Message(..)) {
                    self.records.handle_input(self.origin.elapsed(), &event);
                }
            }
            download.handle_timers(self.origin.elapsed());
            while let Some(action) = download.poll_action() {
                match action {
                    DownloadAction::Bulk(input) => context.push_bulk(input),
                    // Header sync then completes the chain above this block first.
                    DownloadAction::Started(Offer {
                        header,
                        certificate,
                    }) => {
                        let headers = StoredHeaders(context.log.get_block_store().clone());
                        if let Some(fork) =
                            find_state_conflict(&certificate, |height| headers.get_block(height))
                        {
                            return Err(record_fork(
                                &context.directory,
                                &updates.get_value().committee,
                                *fork,
                            ));
                        }
                        height = header.height;
                        tracing::info!(height = height.0, "downloading a snapshot from the peers");
                        let certificate = None;
                        (context.log.get_block_store()).put_block(&FinalizedBlock {
                            header,
                            certificate,
                        })?;
                    }
                    DownloadAction::Completed(offer, chunks) => {
                        let account_count = chunks[0].path.leaf_count;
                        report_progress(height, (account_count, account_count));
                        return install_snapshot(&context, &offer, chunks);
                    }
                    DownloadAction::Declined => {
                        tracing::info!(
                            "the peers offer no snapshot, so execution starts at height 1"
                        );
                        return Ok(context.log.store_gap(LogGap::Absent)?);
                    }
                }
            }
            report_progress(height, download.count_accounts());
        }
        Ok(())
    }

    /// Returns when the snapshot is usable, after [`SKIPPED_RECORD_TIMEOUT`] without progress, or when the node stops.
    fn fetch_skipped_records(&mut self, results: &ResultStore) -> Result<()> {
        let context = self.context.clone();
        let mut ranges = context.list_skipped_heights(results);
        tracing::warn!(
            ?ranges,
            "fetching damaged result records below the snapshot"
        );
        let mut progress_at = self.origin.elapsed();
        while !ranges.is_empty() && !context.supervisor.is_stopping() {
            if let Some(event) = self.receive_event(POLL_INTERVAL) {
                self.records.handle_input(self.origin.elapsed(), &event);
            }
            let now = self.origin.elapsed();
            if now > progress_at + SKIPPED_RECORD_TIMEOUT {
                tracing::warn!(
                    ?ranges,
                    "no peer has supplied these result records, so a replay computes them again"
                );
                break;
            }
            let first_ranges = ranges.iter().take(MAX_REPAIR_COUNT).cloned();
            for input in self.records.poll_requests(now, first_ranges, |_| false) {
                context.push_bulk(input);
            }
            if (self.records).store_answer(
                now,
                &mut StoredRecords(results),
                &StoredLog(&context.log),
            )? {
                let remaining_ranges = context.list_skipped_heights(results);
                if remaining_ranges != ranges {
                    (ranges, progress_at) = (remaining_ranges, now);
                }
            }
        }
        Ok(results.sync_records()?)
    }

    fn fetch_missing_data(&mut self, settlements: &Settlements) -> Result<()> {
        let context = self.context.clone();
        let (results, _) = settlements.get_stores();
        let (store, mut corrupt_heights) = (results.get_height_store(), BTreeSet::new());
        let mut backfill = Backfill::resume_from_log(&context, results)?;
        let (mut timeout, mut next_poll_at) = (Duration::ZERO, Duration::ZERO);
        let mut halt_detector = halt::HaltDetector::default();
        while !context.supervisor.is_stopping() {
            if let Some(event) = self.receive_event(timeout) {
                self.records.handle_input(self.origin.elapsed(), &event);
            }
            let now = self.origin.elapsed();
            let needs_records = settlements.needs_result_records();
            if now >= next_poll_at {
                next_poll_at = now + POLL_INTERVAL;
                if let Some(open) = &mut backfill
                    && open.advance_window()?
                {
                    backfill = None;
                }
                // A replay needs the whole log.
                let stall = (store.find_required_height())
                    .filter(|_| needs_records && backfill.is_none())
                    .map(|record_height| halt::Stall {
                        record_height,
                        certified_height: results.get_certified_height(),
                    });
                if halt_detector.update_stall(now, stall, context.log.get_assembled_height())
                    && let Some(height) = stall.map(|stall| stall.record_height)
                    && store.is_corrupt(height)
                {
                    results.require_record(height)?;
                    anyhow::bail!(
                        "execution needs the corrupt result record of height {height}, which no peer supplies; \
                         the next start computes it again"
                    );
                }
                let live_heights = needs_records.then(|| {
                    results.get_certified_height() + 1..=context.log.get_assembled_height()
                });
                corrupt_heights = store.get_corrupt_heights();
                let is_stored =
                    |height| store.contains_height(height) && !corrupt_heights.contains(&height);
                let heights = Vec::from_iter(corrupt_heights.iter().copied());
                let repairs = (heights.chunk_by(|&height, &next| height + 1 == next))
                    .map(|range| range[0]..=range[range.len() - 1]);
                let ranges = live_heights
                    .into_iter()
                    .chain(repairs.take(MAX_REPAIR_COUNT))
                    .chain(backfill.as_ref().map(Backfill::get_assembled_heights));
                for input in self.records.poll_requests(now, ranges, is_stored) {
                    context.push_bulk(input);
                }
            }
            // An answer that has just arrived may be more urgent than those that wait.
            let is_busy = self.inputs.get_queued_bytes() > 0
                && now < next_poll_at - POLL_INTERVAL / 2
                || (self.records).store_answer(
                    now,
                    &mut StoredRecords(results),
                    &StoredLog(&context.log),
                )?;
            timeout = if is_busy {
                Duration::ZERO
            } else if needs_records || backfill.is_some() || !corrupt_heights.is_empty() {
                POLL_INTERVAL
            } else {
                STOP_CHECK_INTERVAL
            };
        }
        Ok(())
    }
}

/// Stores the snapshot, and then lets assembly continue from its block.
fn install_snapshot(
    context: &TransferContext,
    offer: &Offer,
    chunks: Vec<StateChunk>,
) -> Result<()> {
    let account_count = chunks[0].path.leaf_count;
    let size_bytes: usize = chunks.iter().map(|chunk| chunk.accounts.len()).sum();
    let mut encoder = SnapshotEncoder::new(
        &offer.certificate,
        account_count,
        size_bytes + size_bytes / 64,
    );
    chunks
        .into_iter()
        .for_each(|chunk| encoder.append_chunk(chunk));
    let directory = context.directory.get_snapshot_directory();
    write_snapshot(&directory, &encoder.finish_contents(), || true)?;
    context.log.get_block_store().sync_blocks()?;
    let base = LogCursor::from(&offer.header);
    tracing::info!(
        height = base.height.0,
        account_count,
        size_bytes,
        "stored the transferred snapshot"
    );
    context.log.store_gap(LogGap::create_unfilled(base))?;
    context.push_bulk(BulkInput::BlocksStored);
    Ok(())
}

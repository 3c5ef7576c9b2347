//! The two threads that maintain the sequence index. One writes full tables; the other loads filters,
//! merges runs and rebuilds gaps, which can take minutes and must not hold up the first.

use std::{ops::RangeInclusive, sync::Arc};

use anyhow::{Context as _, Result};
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{
    LogError,
    sequence_index::{Entry, Restoration, is_run_complete},
};
use vatrena_types::Height;

use super::{ExecutionContext, Shared, claims::BlockClaims};

/// Maintenance steps per rebuilt run. It exceeds the number of times that an entry is merged, so merges
/// keep up with a rebuild.
const MAINTENANCE_STEP_COUNT: usize = 32;

pub fn start_threads(context: &Arc<ExecutionContext>, shared: &Arc<Shared>) -> Result<()> {
    update_format(context, shared);
    let flusher_shared = shared.clone();
    context.spawn_thread("index-flush", move |context| {
        while !context.is_stopping() {
            update_format(context, &flusher_shared);
            let report = flusher_shared.index.get_report();
            *context.metrics.index.lock() = report;
            flusher_shared
                .index
                .flush_frozen_table(STOP_CHECK_INTERVAL)?;
        }
        Ok(())
    })?;
    let shared = shared.clone();
    context.spawn_thread("index-merge", move |context| {
        let mut restoration = None;
        while !context.is_stopping() {
            let has_rebuilt = match shared.index.find_gap() {
                Some(gap) if *gap.end() <= shared.results.get_certified_height() => {
                    // The blocks above a transferred snapshot do not wait for those below it.
                    let base_height = context.log.get_gap().get_base_height().unwrap_or_default();
                    let upper_part = (base_height + 1).max(*gap.start())..=*gap.end();
                    let gap = if upper_part.is_empty() {
                        gap
                    } else {
                        upper_part
                    };
                    rebuild_run(context, &shared, gap)?
                }
                _ => restore_sequences(context, &shared, &mut restoration)?,
            };
            let mut step_count = 0;
            while step_count < MAINTENANCE_STEP_COUNT
                && shared.index.perform_maintenance(|| context.is_stopping())?
            {
                step_count += 1;
            }
            if step_count == 0 && !has_rebuilt {
                std::thread::sleep(STOP_CHECK_INTERVAL);
            }
        }
        Ok(())
    })
}

fn update_format(context: &ExecutionContext, shared: &Shared) {
    if context.get_genesis().get_rules().has_version_3() {
        shared.index.enable_salts();
    }
}

/// Writes one run for the oldest blocks of `gap`, and returns whether any block was available.
fn rebuild_run(
    context: &ExecutionContext,
    shared: &Shared,
    gap: RangeInclusive<Height>,
) -> Result<bool> {
    let first_height = *gap.start();
    let (block_count, entries) = read_blocks(context, shared, gap)?;
    if block_count > 0 {
        shared
            .index
            .add_run(first_height..=first_height + block_count - 1, entries)?;
    }
    Ok(block_count > 0)
}

/// Starts or advances `restoration`, and returns whether any block was available.
fn restore_sequences(
    context: &ExecutionContext,
    shared: &Shared,
    restoration: &mut Option<Restoration>,
) -> Result<bool> {
    let Some(current) = restoration
        .take()
        .or_else(|| shared.index.start_restoration())
    else {
        return Ok(false);
    };
    let (first_height, last_height) = current.get_missing_heights().into_inner();
    let heights = first_height..=last_height.min(shared.results.get_certified_height());
    let (block_count, entries) = read_blocks(context, shared, heights)?;
    *restoration = shared.index.restore_blocks(current, block_count, entries)?;
    Ok(block_count > 0)
}

/// Reads the oldest blocks of `heights`, for at most one run, and returns their count and their entries.
fn read_blocks(
    context: &ExecutionContext,
    shared: &Shared,
    heights: RangeInclusive<Height>,
) -> Result<(u64, Vec<Entry>)> {
    let (mut entries, mut block_count) = (Vec::new(), 0);
    for height in Height::iter_range(heights) {
        if is_run_complete(entries.len(), block_count) || context.is_stopping() {
            break;
        }
        let Some(block_entries) = read_entries(context, shared, height)? else {
            break;
        };
        entries.extend(block_entries);
        block_count += 1;
    }
    Ok((block_count, entries))
}

/// Returns `None` while the block's results or batches are being repaired.
fn read_entries(
    context: &ExecutionContext,
    shared: &Shared,
    height: Height,
) -> Result<Option<Vec<Entry>>> {
    let Some(block) = shared.results.get_block(height)? else {
        // A peer's record is verified against the header and the batches, which may be archived too.
        shared.results.get_height_store().request_repair(height);
        if let Some(block) = context.log.get_required_block(height)? {
            for (lane, lane_height) in block.header.iter_batches() {
                _ = context.log.read_batch_for_rebuild(lane, lane_height);
            }
        }
        return Ok(None);
    };
    let timestamp_ms = block.get_certificate().statement.timestamp_ms;
    let claims = BlockClaims::new(&context.get_genesis(), height, timestamp_ms);
    let (mut entries, mut ordinal) = (Vec::new(), 0);
    for results in block.get_batches() {
        let batch = match context
            .log
            .read_batch_for_rebuild(results.lane, results.lane_height)
        {
            Err(LogError::Unavailable { .. }) => return Ok(None),
            batch => batch?,
        };
        let ledger = shared.ledger.read();
        for (transaction, outcome) in batch.get_transactions().iter().zip(&results.outcomes) {
            if outcome.consumes_sequence() {
                let body = transaction.get_body();
                let (account, _) = ledger.find_account(&body.payer).with_context(|| {
                    format!(
                        "payer {} of the block at height {height} does not exist",
                        body.payer
                    )
                })?;
                claims.append_entries(transaction, account, (*outcome, ordinal), &mut entries);
            }
            ordinal += 1;
        }
    }
    let header = &block.get_certificate().statement;
    entries.extend(crate::claims::iter_block_entries(
        claims.rules,
        header,
        block.get_batches_and_groups(),
    ));
    Ok(Some(entries))
}

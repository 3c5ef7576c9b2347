//! The thread that reads the log ahead of the executor. During catch-up it parses and hashes the
//! batches from disk, which costs more than executing them.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::LogError;
use vatrena_types::{Batch, BlockHeader, Height};

use crate::ExecutionContext;

/// A chunk ends with the batch that reaches this size, so it holds less than 2 MiB of batches.
const CHUNK_BYTES: usize = 1 << 20;
const MAX_QUEUED_CHUNKS: usize = 16;
/// How often to look for a header or a batch that is being repaired.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Consecutive batches of one block, in execution order.
pub struct Chunk {
    pub block: BlockHeader,
    pub batches: Vec<Arc<Batch>>,
    pub ends_block: bool,
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    first_height: Height,
) -> Result<Receiver<Chunk>> {
    let (sender, receiver) = crossbeam_channel::bounded(MAX_QUEUED_CHUNKS);
    context.spawn_thread("execution-read", move |context| {
        let mut height = first_height;
        while !context.is_stopping() {
            if context.log.wait_for_height(height, STOP_CHECK_INTERVAL) >= height {
                if !send_block(context, height, &sender)? {
                    break;
                }
                height += 1;
            }
        }
        Ok(())
    })?;
    Ok(receiver)
}

/// Returns false if the node stopped before the whole block was sent.
fn send_block(context: &ExecutionContext, height: Height, sender: &Sender<Chunk>) -> Result<bool> {
    let Some(header) = wait_for_data(context, || Ok(context.log.get_header(height)?))? else {
        return Ok(false);
    };
    let send_chunk = |batches, ends_block| {
        sender
            .send(Chunk {
                block: header.clone(),
                batches,
                ends_block,
            })
            .is_ok()
    };
    let (mut batches, mut size_bytes) = (Vec::new(), 0);
    for (lane, lane_height) in header.iter_batches() {
        let read_batch = || match context.log.read_required_batch(lane, lane_height) {
            Err(LogError::Unavailable { .. }) => Ok(None),
            result => Ok(Some(result?)),
        };
        let Some(batch) = wait_for_data(context, read_batch)? else {
            return Ok(false);
        };
        size_bytes += batch.get_bytes().len();
        batches.push(batch);
        if size_bytes >= CHUNK_BYTES {
            size_bytes = 0;
            if !send_chunk(std::mem::take(&mut batches), false) {
                return Ok(false);
            }
        }
    }
    Ok(send_chunk(batches, true))
}

/// Repeats `read_data` until it returns a value. Returns `None` when the node stops.
fn wait_for_data<T>(
    context: &ExecutionContext,
    read_data: impl Fn() -> Result<Option<T>>,
) -> Result<Option<T>> {
    loop {
        let data = read_data()?;
        if data.is_some() || context.is_stopping() {
            return Ok(data);
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

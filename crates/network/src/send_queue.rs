//! The frames that wait for one peer, and their division into chunks.

use std::collections::VecDeque;

use crate::encoder::ChunkEncoder;
use crate::error::SendError;
use crate::frame::{Frame, MAX_CHUNK_BYTES, PRIORITY_COUNT, Priority};

/// Memory that a queued frame occupies besides its content.
const FRAME_OVERHEAD_BYTES: usize = size_of::<Frame>();

#[derive(Default)]
struct PriorityQueue {
    frames: VecDeque<Frame>,
    /// Bytes of the first frame that are already encoded.
    encoded_bytes: usize,
    /// Content that is not yet encoded.
    queued_bytes: usize,
}

pub(crate) struct SendQueue {
    queues: [PriorityQueue; PRIORITY_COUNT],
    capacity_bytes: [usize; PRIORITY_COUNT],
}

impl SendQueue {
    pub(crate) fn new(capacity_bytes: [usize; PRIORITY_COUNT]) -> Self {
        Self {
            queues: Default::default(),
            capacity_bytes,
        }
    }

    pub(crate) fn push_frame(&mut self, priority: Priority, frame: Frame) -> Result<(), SendError> {
        let queue = &mut self.queues[priority as usize];
        let queued_bytes = queue.queued_bytes + frame.get_size_bytes();
        let memory_bytes = queued_bytes + queue.frames.len() * FRAME_OVERHEAD_BYTES;
        if !queue.frames.is_empty() && memory_bytes > self.capacity_bytes[priority as usize] {
            return Err(SendError::QueueFull);
        }
        queue.queued_bytes = queued_bytes;
        queue.frames.push_back(frame);
        Ok(())
    }

    pub(crate) fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.queues[priority as usize].queued_bytes
    }

    /// Returns the highest priority that has a frame.
    pub(crate) fn get_next_priority(&self) -> Option<Priority> {
        Priority::ALL
            .into_iter()
            .find(|&priority| !self.queues[priority as usize].frames.is_empty())
    }

    /// Passes chunks of `priority` to `write` until `budget_bytes` is reached. The last chunk may
    /// exceed it. Returns the encoded byte count.
    pub(crate) fn encode_chunks(
        &mut self,
        priority: Priority,
        budget_bytes: usize,
        encoder: &mut ChunkEncoder,
        mut write: impl FnMut(&[u8]),
    ) -> usize {
        let queue = &mut self.queues[priority as usize];
        let mut total_bytes = 0;
        while total_bytes < budget_bytes
            && let Some(frame) = queue.frames.front()
        {
            let frame_bytes = frame.get_size_bytes();
            let start = queue.encoded_bytes;
            let end = frame_bytes.min(start + MAX_CHUNK_BYTES);
            let chunk = encoder.encode_chunk(priority, frame, start..end);
            total_bytes += chunk.len();
            write(chunk);

            queue.queued_bytes -= end - start;
            queue.encoded_bytes = end;
            if end == frame_bytes {
                queue.frames.pop_front();
                queue.encoded_bytes = 0;
            }
        }
        total_bytes
    }
}

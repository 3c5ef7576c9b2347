//! The frames that wait for one peer, and their division into chunks.

use std::collections::VecDeque;

use memchr::memmem::Finder;
use vatrena_types::Digest;

use crate::error::SendError;
use crate::frame::{ChunkHeader, Frame, MAX_CHUNK_BYTES, MIN_RUN_BYTES, PRIORITY_COUNT, Priority};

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
    chain_id_finder: Finder<'static>,
}

impl SendQueue {
    pub(crate) fn new(capacity_bytes: [usize; PRIORITY_COUNT], chain_id: Digest) -> Self {
        Self {
            queues: Default::default(),
            capacity_bytes,
            chain_id_finder: Finder::new(&chain_id.0).into_owned(),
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
            let head_bytes = frame.head.len();
            let mut head = &frame.head[start.min(head_bytes)..end.min(head_bytes)];
            let mut body =
                &frame.body[start.saturating_sub(head_bytes)..end.saturating_sub(head_bytes)];
            let find_chain_id = |bytes: &[u8]| {
                Some(MIN_RUN_BYTES + self.chain_id_finder.find(bytes.get(MIN_RUN_BYTES..)?)?)
            };
            let mut run_end = find_chain_id(body);
            let is_packed = run_end.is_some();
            let header = match start {
                0 => ChunkHeader::Start {
                    priority,
                    frame_bytes,
                    is_packed,
                },
                _ => ChunkHeader::Continuation {
                    priority,
                    is_packed,
                },
            };
            let mut write_piece = |piece: &[u8]| {
                total_bytes += piece.len();
                write(piece);
            };
            write_piece(&header.encode());
            loop {
                let run = &body[..run_end.unwrap_or(body.len())];
                if is_packed {
                    write_piece(&((head.len() + run.len()) as u16).to_le_bytes());
                }
                write_piece(std::mem::take(&mut head));
                write_piece(run);
                if run_end.is_none() {
                    break;
                }
                body = &body[run.len() + size_of::<Digest>()..];
                run_end = find_chain_id(body);
            }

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

//! The limits that all streams of the log share.

use std::{sync::Arc, time::Duration};

use tokio::sync::Semaphore;

use crate::fair_pool::FairPool;

pub(crate) const MAX_LOG_STREAMS: usize = 8_192;
/// At that limit, a stream that has sent nothing for this long yields to a new one.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LARGE_CHUNKS: usize = 32;

pub(crate) struct LogPermits {
    pub streams: Arc<FairPool>,
    pub large_chunks: Arc<Semaphore>,
}

impl Default for LogPermits {
    fn default() -> Self {
        Self {
            streams: FairPool::new(MAX_LOG_STREAMS, STREAM_IDLE_TIMEOUT),
            large_chunks: Semaphore::new(MAX_LARGE_CHUNKS).into(),
        }
    }
}

impl LogPermits {
    pub fn get_stream_count(&self) -> usize {
        self.streams.get_lease_count()
    }
}

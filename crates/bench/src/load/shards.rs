//! Single-threaded runtimes among which the clients are divided.
//!
//! A client's connection and its payments stay on one thread, so a receipt wakes no other thread.
//! `journal/benchmark.md` compares this with one work-stealing runtime.

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

/// The threads run until the process exits.
pub struct Shards(Vec<Handle>);

impl Shards {
    pub fn spawn_threads(thread_name: &str, thread_count: usize) -> Result<Self> {
        let spawn_thread = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let thread = std::thread::Builder::new().name(thread_name.into());
            thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
            Ok(handle)
        };
        (0..thread_count)
            .map(spawn_thread)
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Runs `task` on the thread of the client with index `client_index`.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        client_index: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.0[client_index % self.0.len()].spawn(task)
    }
}

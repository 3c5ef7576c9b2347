//! The threads and queues of one node, and the signal that stops them.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::queue::{QueueAccount, QueueReceiver, QueueSender, QueueStatistics, create_ends};
use crate::{ThreadHandle, spawn_thread};

/// The longest time for which a thread blocks without checking [`Supervisor::is_stopping`].
pub const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Shared {
    stop_signal: watch::Sender<bool>,
    failure: Mutex<Option<anyhow::Error>>,
    threads: Mutex<Vec<(String, ThreadHandle<()>)>>,
    queues: Mutex<Vec<Arc<QueueAccount>>>,
}

/// Starts threads, and stops all of them when one fails. Clones share one state.
#[derive(Clone, Default)]
pub struct Supervisor(Arc<Shared>);

impl Supervisor {
    /// Starts a thread. If `body` fails, the node stops and reports the error.
    pub fn spawn_thread(
        &self,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let supervisor = self.clone();
        let description = format!("the {name} thread failed");
        let run_body = move || {
            if let Err(error) = body(&supervisor) {
                supervisor.report_failure(error.context(description));
            }
        };
        let thread = spawn_thread(name, run_body)
            .with_context(|| format!("cannot start the {name} thread"))?;
        self.0.threads.lock().push((name.to_owned(), thread));
        Ok(())
    }

    /// Like [`Self::spawn_thread`], for a thread that passes payments on and computes little.
    pub fn spawn_responsive_thread(
        &self,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.spawn_thread(name, |supervisor| {
            if let Err(error) = crate::scheduling::request_short_time_slice() {
                tracing::debug!(%error, "keeping the default time slice");
            }
            body(supervisor)
        })
    }

    /// Like [`Self::spawn_thread`], for a `task` that is cancelled when the node stops.
    pub fn spawn_async_thread(
        &self,
        name: &str,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        self.spawn_thread(name, move |supervisor| {
            let result = runtime.block_on(async {
                tokio::select! {
                    result = task => result,
                    () = supervisor.wait_for_stop() => Ok(()),
                }
            });
            // A pending DNS lookup must not delay the stop.
            runtime.shutdown_background();
            result
        })
    }

    /// Creates a queue that [`Self::list_queue_statistics`] reports under `name`.
    pub fn create_queue<T>(
        &self,
        name: &'static str,
        capacity_bytes: usize,
    ) -> (QueueSender<T>, QueueReceiver<T>) {
        let account = Arc::new(QueueAccount::new(name, capacity_bytes));
        let mut queues = self.0.queues.lock();
        // The ends of these have been dropped.
        queues.retain(|queue| Arc::strong_count(queue) > 1);
        queues.push(account.clone());
        create_ends(account)
    }

    pub fn list_queue_statistics(&self) -> Vec<QueueStatistics> {
        let queues = self.0.queues.lock();
        queues.iter().map(|queue| queue.get_statistics()).collect()
    }

    /// Stops the node because of `error`. The first error is the one reported.
    pub fn report_failure(&self, error: anyhow::Error) {
        tracing::error!("stopping: {error:#}");
        self.0.failure.lock().get_or_insert(error);
        self.request_stop();
    }

    pub fn request_stop(&self) {
        self.0.stop_signal.send_replace(true);
    }

    pub fn is_stopping(&self) -> bool {
        *self.0.stop_signal.borrow()
    }

    pub async fn wait_for_stop(&self) {
        let mut stop_signal = self.0.stop_signal.subscribe();
        // The sender lives as long as `self`.
        _ = stop_signal.wait_for(|is_stopping| *is_stopping).await;
    }

    /// Waits for every thread to exit, and returns the failure that stopped the node, if any.
    pub fn join_threads(&self) -> Result<()> {
        let take_thread = || self.0.threads.lock().pop();
        while let Some((name, thread)) = take_thread() {
            if thread.join().is_err() {
                self.report_failure(anyhow!("the {name} thread panicked"));
            }
        }
        self.0.failure.lock().take().map_or(Ok(()), Err)
    }
}

//! Applies the changes of files to the running gateway. After a failure, the previous content stays in force.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use vatrena_types::Digest;

use crate::PathLister;
use crate::hubs::compute_sha256;
use crate::metrics::Metrics;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A failure may end without a change of the content, as after a `chmod` or an outage of the network.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FILE_BYTES: u64 = 16 << 20;

/// Files that are loaded together, such as a certificate and its key.
pub struct FileGroup {
    /// The label in the metrics.
    kind: &'static str,
    list_paths: PathLister,
    /// Of the last attempt, with `None` for a file that was unreadable.
    digests: Vec<Option<Digest>>,
}

impl FileGroup {
    /// Call it before the files are first loaded, so that no change is missed.
    pub fn new(kind: &'static str, list_paths: PathLister) -> Self {
        let digests = hash_files(&list_paths());
        Self {
            kind,
            list_paths,
            digests,
        }
    }

    /// A new content must be seen twice, since an editor truncates a file before it writes it.
    async fn wait_for_change(&mut self) {
        let mut previous = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let digests = block_in_place(|| hash_files(&(self.list_paths)()));
            if digests != self.digests && previous.as_ref() == Some(&digests) {
                self.digests = digests;
                return;
            }
            previous = Some(digests);
        }
    }

    /// Calls `load_files` after each change, until it succeeds. A further change cancels the call.
    pub async fn watch_files<F>(mut self, metrics: &Metrics, load_files: impl Fn() -> F)
    where
        F: Future<Output = Result<()>>,
    {
        let kind = self.kind;
        loop {
            metrics.record_reload(kind, true);
            self.wait_for_change().await;
            let mut last_cause = String::new();
            loop {
                let result = tokio::select! {
                    result = load_files() => result,
                    () = self.wait_for_change() => continue,
                };
                let Err(error) = result else {
                    break;
                };
                metrics.record_reload(kind, false);
                let cause = format!("{error:#}");
                if std::mem::replace(&mut last_cause, cause.clone()) != cause {
                    tracing::error!(
                        "cannot reload the {kind}, so the previous files stay in force: {cause}"
                    );
                }
                _ = timeout(RETRY_INTERVAL, self.wait_for_change()).await;
            }
            tracing::info!("reloaded the {kind}");
        }
    }
}

fn hash_files(paths: &[PathBuf]) -> Vec<Option<Digest>> {
    let hash_file = |path| {
        let mut content = Vec::new();
        let mut file = File::open(path).ok()?.take(MAX_FILE_BYTES);
        file.read_to_end(&mut content).ok()?;
        Some(compute_sha256(&content))
    };
    paths.iter().map(hash_file).collect()
}

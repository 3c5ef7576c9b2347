//! The changes that a node has stored, and its passage from one epoch to the next.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use vatrena_execution::Settlements;
use vatrena_runtime::Supervisor;
use vatrena_storage::{BlockStore, read_checksummed, write_checksummed};
use vatrena_types::{BlockHeader, CertifiedChange, Committee, FinalizedBlock, Genesis, Height};

use crate::config::NodeDirectory;

const CHANGES_FILE_VERSION: u32 = 1;
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Advances `genesis` through the changes that the node in `directory` has stored, and verifies them.
pub fn apply_stored_changes(directory: &NodeDirectory, genesis: &mut Genesis) -> Result<()> {
    let path = directory.get_changes_path();
    let changes: Option<Vec<Arc<CertifiedChange>>> =
        match read_checksummed(&path, CHANGES_FILE_VERSION) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "ignoring the stored changes; peers supply them again");
                None
            }
            result => result?,
        };
    (genesis.apply_changes(&changes.unwrap_or_default()))
        .with_context(|| format!("cannot use {}", path.display()))
}

pub(crate) fn store_changes(directory: &NodeDirectory, genesis: &Genesis) -> Result<()> {
    let (path, changes) = (directory.get_changes_path(), genesis.list_changes(0));
    Ok(write_checksummed(&path, CHANGES_FILE_VERSION, &changes)?)
}

/// Stores the two blocks around each boundary. A change proves them, and a commit certificate may not.
pub(crate) fn store_boundary_blocks(store: &BlockStore, committee: &Committee) -> Result<()> {
    for committee in committee.iter_epochs() {
        let Some(change) = committee.get_last_change() else {
            continue;
        };
        for header in [
            change.boundary.clone(),
            BlockHeader::create_genesis(committee),
        ] {
            // A stored block may be in an archive that is not mounted.
            if !store.is_archive_unavailable(header.height) {
                store.put_block(&FinalizedBlock {
                    header,
                    certificate: None,
                })?;
            }
        }
    }
    Ok(())
}

/// Lets any thread stop the node's threads, so that they start again with another committee or role.
#[derive(Clone)]
pub(crate) struct Restart {
    supervisor: Supervisor,
    genesis: Arc<Mutex<Option<Genesis>>>,
}

impl Restart {
    pub fn new(supervisor: Supervisor) -> Self {
        Self {
            supervisor,
            genesis: Arc::default(),
        }
    }

    /// Of several requests, that with the latest epoch counts.
    pub fn request_restart(&self, genesis: Genesis) {
        let mut slot = self.genesis.lock();
        if (slot.as_ref()).is_none_or(|other| other.get_epoch() < genesis.get_epoch()) {
            *slot = Some(genesis);
        }
        self.supervisor.request_stop();
    }

    /// Starts a thread that requests a restart once the node has completed the previous epoch.
    pub fn wait_for_previous_epoch(
        &self,
        genesis: Arc<Genesis>,
        settlements: Settlements,
    ) -> Result<()> {
        let height = (genesis.get_last_change()).map_or(Height(0), |change| change.boundary.height);
        tracing::info!(
            height = height.0,
            "following the log up to the last boundary block before voting"
        );
        let restart = self.clone();
        self.supervisor.spawn_thread("handover", move |supervisor| {
            while !supervisor.is_stopping() {
                if settlements
                    .get_stores()
                    .0
                    .get_height_store()
                    .contains_prefix(height - 1)
                {
                    restart.request_restart(Genesis::clone(&genesis));
                }
                std::thread::sleep(HANDOVER_POLL_INTERVAL);
            }
            Ok(())
        })
    }

    pub fn take_request(&self) -> Option<Genesis> {
        self.genesis.lock().take()
    }
}

//! The passage of a running node to a later epoch (E5 of `docs/epochs.md`).

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use vatrena_execution::Settlements;
use vatrena_replica::{
    Membership,
    routing::{BulkInput, ControlInput},
};
use vatrena_runtime::{
    QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, SharedWatch, Supervisor, WatchReader,
    watch::ExecutedHeight,
};
use vatrena_storage::FinalizedLog;
use vatrena_types::{CertifiedChange, Genesis, Height};

use crate::{
    config::{NodeConfig, NodeDirectory},
    epochs::{check_boundary_blocks, check_protocol, store_boundary_blocks, store_changes},
    fork::ensure_no_fork,
    identity::read_membership,
};

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The only writer of the stored changes and of the membership. Whichever thread learns of a change calls it.
pub(crate) struct EpochSwitch {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub membership: SharedWatch<Membership>,
    pub log: Arc<FinalizedLog>,
    pub executed_height: WatchReader<ExecutedHeight>,
    pub control: QueueSender<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
    /// Empty during a state transfer.
    pub settlements: OnceLock<Settlements>,
    /// What the files have. It is ahead of `membership` if the node stops because it cannot run that epoch.
    pub stored_genesis: Mutex<Genesis>,
}

impl EpochSwitch {
    /// Returns once every thread can see the epoch of `genesis` or a later one. A failure stops the node.
    pub fn enter_epoch(&self, genesis: Genesis) {
        let (epoch, mut stored_genesis) = (genesis.get_epoch(), self.stored_genesis.lock());
        if epoch > stored_genesis.get_epoch()
            && let Err(error) = self.switch_epoch(&mut stored_genesis, genesis)
        {
            self.supervisor.report_failure(error);
        }
    }

    fn switch_epoch(&self, stored_genesis: &mut Genesis, later: Genesis) -> Result<()> {
        // Another thread may have stored a conflicting change since the caller verified this one.
        let known_epoch = later
            .iter_epochs()
            .find(|epoch| epoch.get_epoch() == stored_genesis.get_epoch());
        let get_boundary = |genesis: &Genesis| {
            genesis
                .get_last_change()
                .map(|change| change.boundary.clone())
        };
        if known_epoch.and_then(get_boundary) != get_boundary(stored_genesis) {
            return Ok(());
        }
        let (previous, blocks) = (self.membership.get_value(), self.log.get_block_store());
        let (committee, own_epoch) = (later.build_committee(), stored_genesis.get_epoch());
        ensure_no_fork(&self.directory)?;
        check_boundary_blocks(&self.directory, blocks, &committee, own_epoch)?;
        store_changes(&self.directory, &later)?;
        stored_genesis.clone_from(&later);
        check_protocol(&self.config, &later)?;

        tracing::info!(epoch = later.get_epoch(), "entering an epoch");
        let lacks_previous_epoch = !self.has_finished_handover(committee.get_first_height() - 1);
        let membership = read_membership(
            &self.directory,
            &self.config,
            later,
            lacks_previous_epoch,
            previous.peers.len(),
        )?;
        self.log.enter_epoch(&previous.committee, &committee);
        self.membership.set_value(membership);
        // Only now, since a reader of the epoch's first block needs its rules.
        store_boundary_blocks(blocks, &committee, own_epoch)?;
        // This wakes the bulk thread, which wakes the control thread.
        self.bulk.push_or_drop(BulkInput::BlocksStored, 0);
        Ok(())
    }

    /// Writes each damaged copy of the changes again, and returns how many it wrote.
    pub fn repair_files(&self) -> Result<u64> {
        store_changes(&self.directory, &self.stored_genesis.lock())
    }

    fn has_finished_handover(&self, boundary_height: Height) -> bool {
        let executed_height = self.executed_height.get_value().0;
        self.settlements.get().is_some_and(|settlements| {
            settlements.has_finished_handover(boundary_height, executed_height)
        })
    }

    /// Starts the thread that verifies the changes from the control links, and enters their epochs.
    pub fn start_entry_thread(
        self: Arc<Self>,
        changes: QueueReceiver<CertifiedChange>,
    ) -> Result<()> {
        self.supervisor
            .clone()
            .spawn_responsive_thread("epoch-entry", move |supervisor| {
                while !supervisor.is_stopping() {
                    let Some(certified) = changes.pop_with_timeout(STOP_CHECK_INTERVAL) else {
                        continue;
                    };
                    let mut genesis = self.stored_genesis.lock().clone();
                    if certified.change.epoch > genesis.get_epoch()
                        && genesis.apply_changes(&[Arc::new(certified)]).is_ok()
                    {
                        self.enter_epoch(genesis);
                    }
                }
                Ok(())
            })
    }

    /// Starts the thread that tells consensus when this validator holds the log up to the last boundary.
    pub fn start_handover_thread(self: Arc<Self>) -> Result<()> {
        self.supervisor
            .clone()
            .spawn_async_thread("handover", async move {
                let mut updates = self.membership.clone();
                loop {
                    let membership = updates.take_value();
                    let change = membership
                        .genesis
                        .get_last_change()
                        .filter(|_| membership.role.is_validator());
                    match change
                        .map(|change| self.report_handover(change.boundary.height))
                        .transpose()?
                    {
                        Some(false) => tokio::time::sleep(HANDOVER_POLL_INTERVAL).await,
                        Some(true) | None => _ = updates.wait_for_update().await,
                    }
                }
            })
    }

    /// Returns false if it must be repeated.
    fn report_handover(&self, boundary_height: Height) -> Result<bool> {
        if !self.has_finished_handover(boundary_height) {
            return Ok(false);
        }
        self.log.get_block_store().sync_blocks()?;
        Ok(self
            .control
            .try_push(ControlInput::HandoverFinished(boundary_height), 0)
            .is_ok())
    }
}

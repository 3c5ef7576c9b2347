//! The execution of a boundary block (E4 and E5 of `docs/epochs.md`).

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use vatrena_ledger::Ledger;
use vatrena_replica::routing::ControlInput;
use vatrena_runtime::QueueSender;
use vatrena_storage::FinalizedLog;
use vatrena_types::{BlockHeader, CertifiedChange, Change, Digest, Genesis, Height};

use crate::{ExecutionContext, Settlements, Shared};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Returns once the node has stored the changes of the argument and entered its epoch, or is stopping.
pub type EnterEpoch = Arc<dyn Fn(Genesis) + Send + Sync>;

/// Returns the approved change of `ledger`, which must be the one that `boundary` names.
pub(crate) fn check_boundary<'a>(ledger: &'a Ledger, boundary: &BlockHeader) -> Result<&'a Change> {
    let change = ledger.get_approved_change();
    ensure!(
        change.map(Change::compute_digest) == boundary.get_boundary_change(),
        "block {} ends its epoch with a change that no quorum of members has approved",
        boundary.height
    );
    Ok(change.expect("a boundary block names a change"))
}

/// Returns whether a node that has executed the block at `height` can supply the whole log up to it. It has the
/// body of each block that it has executed or has a record of. The records up to its snapshot are synced, and
/// it computes the later ones again after a restart.
fn holds_log(shared: &Shared, log: &FinalizedLog, height: Height) -> bool {
    shared
        .results
        .get_height_store()
        .contains_prefix(shared.resumed_height.min(height - 1))
        && log.get_block_store().get_contiguous_height() >= height
}

impl Settlements {
    /// Returns whether a validator that has executed the block at `executed_height` may commit-vote after the
    /// boundary at `height` (E5), once its block store is synced.
    pub fn has_finished_handover(&self, height: Height, executed_height: Height) -> bool {
        // The epoch's first block follows from the boundary without a vote.
        executed_height > height + 1
            || (executed_height >= height && holds_log(&self.shared, &self.log, height))
    }
}

pub(crate) struct EpochEnd {
    pub context: Arc<ExecutionContext>,
    pub shared: Arc<Shared>,
    pub control: QueueSender<ControlInput>,
    /// The last approved change that was logged.
    pub logged_digest: Cell<Option<Digest>>,
}

impl EpochEnd {
    fn is_in_current_epoch(&self, block: &BlockHeader) -> bool {
        block.height
            > self
                .context
                .membership
                .get_value()
                .committee
                .get_first_height()
    }

    /// Returns false if the node stops first.
    fn wait_until(&self, condition: impl Fn() -> bool) -> bool {
        while !self.context.is_stopping() {
            if condition() {
                return true;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        false
    }

    /// Call it after executing `block`, and before signing its results. Returns false if the node stops.
    pub fn prepare_signature(&self, block: &BlockHeader) -> Result<bool> {
        let ledger = self.shared.ledger.read();
        if !block.ends_epoch() {
            // It is repeated with every block, since a full queue drops it.
            if let Some(change) = ledger.get_approved_change()
                && self.is_in_current_epoch(block)
                && self.context.membership.get_value().role.is_validator()
            {
                let digest = change.compute_digest();
                if self.logged_digest.replace(Some(digest)) != Some(digest) {
                    tracing::info!(%digest, "a change is approved");
                }
                let epoch = change.epoch;
                self.control
                    .push_or_drop(ControlInput::ChangeApproved { epoch, digest }, 0);
            }
            return Ok(true);
        }
        check_boundary(&ledger, block)?;
        drop(ledger);
        if self.is_in_current_epoch(block) {
            tracing::info!(height = block.height.0, "the boundary block is executed");
            let log = &self.context.log;
            if !self.wait_until(|| {
                holds_log(&self.shared, log, block.height) || !self.is_in_current_epoch(block)
            }) {
                return Ok(false);
            }
            log.get_block_store().sync_blocks()?;
        }
        Ok(true)
    }

    /// Call it after passing `boundary` to the certifier. Unless the node is already in a later epoch, it waits
    /// for the certificate, and enters the next one.
    pub fn cross_boundary(&self, boundary: &BlockHeader) -> Result<()> {
        let results = &self.shared.results;
        let has_passed = || !self.is_in_current_epoch(boundary);
        if self.wait_until(|| has_passed() || results.get_certified_height() >= boundary.height)
            && !has_passed()
            && let Some(block) = results.get_block(boundary.height)?
        {
            let certified = CertifiedChange {
                change: check_boundary(&self.shared.ledger.read(), boundary)?.clone(),
                boundary: boundary.clone(),
                certificate: block.get_certificate().clone(),
            };
            let mut genesis = Genesis::clone(&self.context.get_genesis());
            genesis.apply_changes(&[Arc::new(certified)])?;
            (self.context.enter_epoch)(genesis);
        }
        self.shared.ledger.write().begin_epoch(boundary);
        Ok(())
    }
}

//! The execution of a boundary block (E4 and E5 of `docs/epochs.md`).

use std::{
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Result, ensure};
use vatrena_ledger::Ledger;
use vatrena_replica::routing::ControlInput;
use vatrena_runtime::QueueSender;
use vatrena_types::{BlockHeader, CertifiedChange, Change, Genesis};

use crate::{ExecutionContext, Shared};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Stops the node's threads, so that they start again in the epoch of the argument.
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

pub(crate) struct EpochEnd {
    pub context: Arc<ExecutionContext>,
    pub shared: Arc<Shared>,
    pub control: QueueSender<ControlInput>,
    pub log_approval: Once,
}

impl EpochEnd {
    fn is_in_current_epoch(&self, block: &BlockHeader) -> bool {
        block.height > self.context.committee.get_first_height()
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
                && self.context.role.is_validator()
            {
                let digest = change.compute_digest();
                (self.log_approval).call_once(|| tracing::info!(%digest, "a change is approved"));
                (self.control).push_or_drop(ControlInput::ChangeApproved(digest), 0);
            }
            return Ok(true);
        }
        check_boundary(&ledger, block)?;
        drop(ledger);
        if self.is_in_current_epoch(block) {
            tracing::info!(height = block.height.0, "the boundary block is executed");
            let blocks = self.context.log.get_block_store();
            let has_epoch = || {
                self.shared
                    .results
                    .get_height_store()
                    .contains_prefix(block.height - 1)
                    && blocks.get_contiguous_height() >= block.height
            };
            if !self.wait_until(has_epoch) {
                return Ok(false);
            }
            blocks.sync_blocks()?;
            self.shared.results.sync_records()?;
        }
        Ok(true)
    }

    /// Call it after passing `boundary` to the certifier. The executor passes the boundary of an earlier
    /// epoch; that of the current one stops the node's threads once it is certified.
    pub fn cross_boundary(&self, boundary: &BlockHeader) -> Result<()> {
        if !self.is_in_current_epoch(boundary) {
            self.shared.ledger.write().begin_epoch(boundary);
            return Ok(());
        }
        let results = &self.shared.results;
        if self.wait_until(|| results.get_certified_height() >= boundary.height)
            && let Some(block) = results.get_block(boundary.height)?
        {
            let certified = CertifiedChange {
                change: check_boundary(&self.shared.ledger.read(), boundary)?.clone(),
                boundary: boundary.clone(),
                certificate: block.get_certificate().clone(),
            };
            let mut genesis = Genesis::clone(&self.context.genesis);
            genesis.apply_changes(&[Arc::new(certified)])?;
            (self.context.enter_epoch)(genesis);
        }
        Ok(())
    }
}

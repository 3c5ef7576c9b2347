//! Whether a validator can stop without harm, and what it finishes first; see `docs/upgrades.md`.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};
use vatrena_api::Drain;
use vatrena_replica::routing::ControlInput;
use vatrena_runtime::QueueSender;

use crate::{
    control::Phase,
    operator::{MemberState, StatusReport},
};

/// With the stop of the threads, it stays below the service's `TimeoutStopSec`.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The time for the API's threads to write the last receipts to their sockets.
const FLUSH_DELAY: Duration = Duration::from_millis(20);

/// The parts of a node that act before a planned stop.
pub(crate) struct PlannedStop {
    pub drain: Arc<Drain>,
    pub control: QueueSender<ControlInput>,
}

impl PlannedStop {
    /// Hands the leadership over, and refuses new transactions. Returns once the admitted ones have their receipts, or
    /// after [`DRAIN_TIMEOUT`].
    pub async fn drain_node(&self) {
        self.drain.request_drain();
        let wait_for_completion = async {
            loop {
                // It is repeated, since this validator may win an election meanwhile.
                self.control.push_or_drop(ControlInput::Resign, 0);
                if self.drain.is_complete() {
                    break sleep(FLUSH_DELAY).await;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(DRAIN_TIMEOUT, wait_for_completion).await.is_err() {
            tracing::warn!(
                "transactions are still open after {DRAIN_TIMEOUT:?}; their clients send them again"
            );
        }
    }
}

/// Fails if, without the node of `report`, more than f validators would be faulty or no quorum would have disk space.
pub fn check_planned_stop(report: &StatusReport) -> Result<()> {
    let Some(tolerance) = &report.tolerance else {
        return Ok(());
    };
    let is_changing = report
        .control
        .as_ref()
        .is_some_and(|control| control.boundary_age_ms.is_some());
    ensure!(
        !is_changing && !report.is_entering_epoch && report.get_phase() != Some(Phase::Starting),
        "do not stop this validator now: it is starting or entering an epoch, so it cannot count the faults yet"
    );
    // The stop of either end of a faulty link explains that link, so the selection is made anew.
    let known_faulty = report.select_validators(|index, member| {
        report.is_own_index(index)
            || report.is_peer_report_missing(index)
            // The reports of this peer are as late as its other messages.
            || member.worst_delay_us > Some(1_000 * report.delta_ms)
            || !matches!(member.state, MemberState::Timely | MemberState::LinkFault)
    });
    let fault_set = report.build_breach_graph().find_fault_set(known_faulty);
    let faulty_count = fault_set.len();
    ensure!(
        faulty_count <= tolerance.tolerated_count,
        "do not stop this validator now: {faulty_count} would be faulty, and the network tolerates {}",
        tolerance.tolerated_count
    );
    let accepting_count = (report.select_validators(|index, _| !report.lacks_disk_space(index)))
        .subtract(&fault_set)
        .len();
    // The operator of a full validator must be able to enlarge its disk.
    ensure!(
        report.api.lacks_disk_space || accepting_count >= report.quorum,
        "do not stop this validator now: payments can need disk space on {} validators, and {accepting_count} of the others are known to have it",
        report.quorum
    );
    Ok(())
}

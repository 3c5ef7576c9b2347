//! Sends the planned payments, many at a time.

use std::sync::Arc;

use anyhow::Result;
use tokio::task::JoinSet;
use vatrena_node::signals::StopSignals;
use vatrena_types::Outcome;

use super::plan::{Plan, Status};
use crate::output::{create_progress_bar, print_diagnostic};
use crate::session::{Instruction, Resolution, Session};

/// Well below the ledger's limit on an account's sequence ranges, since each payment in flight may
/// leave a gap.
pub(super) const MAX_PAYMENTS_IN_FLIGHT: usize = 8_192;
const MAX_REMITTANCE_BYTES_IN_FLIGHT: usize = 4 << 20;

/// Sends every payment that has no outcome yet, and records what became of it.
///
/// After a payment without an outcome nothing more is started, as each would wait for its own
/// timeout. SIGINT or SIGTERM ends the waiting too.
pub async fn send_payments(session: &Arc<Session>, plan: &mut Plan) -> Result<()> {
    let Plan { payments, payers } = plan;
    let mut queue: Vec<_> = (0..payments.len())
        .filter(|&index| payments[index].status == Status::NotSent)
        .collect();
    // Ascending sequences keep each payer's used sequences in few ranges.
    queue.sort_by_key(|&index| payments[index].sequence);
    let progress_bar = create_progress_bar(queue.len() as u64, "payments");
    let mut queue = queue.into_iter();
    let mut signals = StopSignals::install_handlers()?;
    let (mut tasks, mut bytes_in_flight, mut stop_cause) = (JoinSet::new(), 0, None);
    loop {
        while stop_cause.is_none()
            && tasks.len() < MAX_PAYMENTS_IN_FLIGHT
            && bytes_in_flight < MAX_REMITTANCE_BYTES_IN_FLIGHT
            && let Some(index) = queue.next()
        {
            let payment = &mut payments[index];
            payment.status = Status::Unknown;
            bytes_in_flight += payment.remittance.len();
            let Instruction {
                payer,
                operation,
                remittance,
            } = payment.get_instruction();
            let (remittance, sequence) = (remittance.to_vec(), payment.sequence);
            let (session, key) = (session.clone(), payers[&payer].key.clone());
            tasks.spawn(async move {
                let instruction = Instruction {
                    payer,
                    operation,
                    remittance: &remittance,
                };
                let resolution = session
                    .submit_instruction(instruction, sequence, &key)
                    .await;
                (
                    index,
                    resolution
                        .map_err(|error| error.to_string())
                        .and_then(convert_resolution),
                )
            });
        }
        let (index, result) = tokio::select! {
            joined = tasks.join_next() => match joined {
                Some(joined) => joined?,
                None => break,
            },
            () = signals.wait_for_signal() => {
                stop_cause = Some("interrupted".to_owned());
                break;
            }
        };
        let payment = &mut payments[index];
        bytes_in_flight -= payment.remittance.len();
        match result {
            Ok(status) => payment.status = status,
            Err(cause) => {
                _ = stop_cause.get_or_insert_with(|| format!("line {}: {cause}", payment.line))
            }
        }
        progress_bar.inc(1);
    }
    drop(progress_bar);
    if let Some(cause) = stop_cause {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
    Ok(())
}

/// Returns the final status of a payment, or why it has none.
fn convert_resolution(resolution: Resolution) -> Result<Status, String> {
    let (outcome, is_repeated, receipt) = match resolution {
        Resolution::Executed(receipt) => (receipt.proof.outcome, false, receipt),
        Resolution::Repeated(receipt) => (receipt.proof.outcome, true, receipt),
        Resolution::SequenceUsed(receipt) => (Outcome::SequenceUsed, false, receipt),
        // The sequence is still unused, so a rerun may settle the row: that is not a rejection.
        Resolution::Expired(reason) => {
            return Err(format!("the payment expired without effect ({reason})"));
        }
        Resolution::NotSent(cause) | Resolution::Unknown(cause) => return Err(cause),
    };
    Ok(Status::Final {
        outcome,
        height: receipt.proof.header.height,
        is_repeated,
    })
}

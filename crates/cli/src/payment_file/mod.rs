//! Bulk payments from a file.
//!
//! A run resolves the rows against the ledger's accounts, gives each an identity, sends them and
//! reports. It keeps no local state. The ledger executes each identity at most once, and answers a
//! repetition with the first receipt, so no read decides whether a row is paid again.

mod earlier_batches;
mod earlier_messages;
mod first_outcomes;
mod identity;
mod payment;
mod plan;
mod report;
mod send;

use anyhow::{Result, ensure};
use vatrena_payment_file::PaymentFile;

pub use identity::UnknownReservation;
pub use payment::Entry;
pub use report::{Summary, write_report};

use crate::session::Session;
use identity::Scheme;
use payment::Status;

/// Pays the rows of `file`, or with `is_dry_run` only finds their earlier outcomes. Returns one
/// entry for each row. After an error, this run has paid nothing.
pub async fn pay_rows(
    session: &std::sync::Arc<Session>,
    file: &mut PaymentFile,
    batch_id: Option<&str>,
    is_dry_run: bool,
) -> Result<Vec<Entry>> {
    let is_csv = file.messages.is_empty();
    let mut plan = plan::create_plan(session, std::mem::take(&mut file.rows), is_csv).await?;
    identity::mark_repeated_ids(&mut plan.entries);
    if is_csv {
        plan.check_all_rows_valid()?;
    }
    let scheme = Scheme::select(&plan.entries, &file.messages, batch_id)?;
    let reservation = scheme.assign_identities(&mut plan.entries, batch_id);
    if session.may_have_legacy_payments() {
        earlier_batches::find_outcomes(session, &mut plan, &file.messages, batch_id).await?;
        earlier_messages::mark_resent_rows(session, &mut plan, &file.messages).await?;
    }
    let is_resolved =
        |entry: &Entry| matches!(entry.status, Status::Final { .. } | Status::Duplicate(_));
    ensure!(
        !plan.lacks_directory || plan.entries.iter().all(is_resolved),
        "the file names banks, which cannot be checked until the network has a directory of \
         routing ids (vatrena member approve); nothing was sent"
    );
    first_outcomes::find_by_sequence(session, &mut plan).await?;

    let mut may_have_outcomes = true;
    if let Some(reservation) = reservation {
        may_have_outcomes = reservation
            .reserve_batch_id(session, &plan, is_dry_run)
            .await?;
    }
    if may_have_outcomes {
        first_outcomes::find_in_log(session, &mut plan.entries).await?;
    }
    // A refused row may have been paid by a run in which it was valid.
    let unsent_entries = plan.entries.iter_mut().filter(|entry| match &entry.status {
        Status::NotSent => is_dry_run && may_have_outcomes,
        status => matches!(status, Status::Refused(_)),
    });
    first_outcomes::find_by_id(session, unsent_entries).await?;
    if !is_dry_run {
        send::send_payments(session, &mut plan).await?;
    }
    Ok(plan.entries)
}

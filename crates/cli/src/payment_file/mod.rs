//! Bulk payments from a file.
//!
//! A run resolves the rows against the ledger's accounts, gives each an identity, sends them and
//! reports. It keeps no local state. The ledger executes each identity at most once, and answers a
//! repetition with the first receipt. Reads decide only which rows to withhold.

mod first_outcomes;
mod identity;
mod instruction_ids;
mod lookups;
mod payment;
mod plan;
mod report;
mod send;
mod upgrade;
mod withholding;

use anyhow::{Context, Result, ensure};
use vatrena_payment_file::PaymentFile;
use vatrena_types::BusinessDateError;

pub use identity::{UnknownReservation, derive_reference};
pub use payment::Entry;
pub use report::{Summary, write_report};

use crate::session::{Session, explain_date_error};
use identity::Scheme;
use payment::{Duplication, Status};

#[derive(Clone, Copy)]
pub struct RunOptions<'a> {
    pub batch_id: Option<&'a str>,
    /// Only finds earlier outcomes.
    pub is_dry_run: bool,
    /// The sender's statement that no earlier version has paid a row without recording its ids.
    pub is_unpaid_before_upgrade: bool,
}

/// Pays the rows of `file`, and returns one entry for each. After an error, this run has paid nothing.
pub async fn pay_rows(
    session: &std::sync::Arc<Session>,
    file: &mut PaymentFile,
    options: RunOptions<'_>,
) -> Result<Vec<Entry>> {
    let RunOptions {
        batch_id,
        is_dry_run,
        is_unpaid_before_upgrade,
    } = options;
    let is_csv = file.messages.is_empty();
    let mut plan = plan::create_plan(session, std::mem::take(&mut file.rows), is_csv).await?;
    identity::mark_repeated_ids(&mut plan.entries, is_csv);
    if is_csv {
        plan.check_all_rows_valid()?;
    }
    let scheme = Scheme::select(&plan.entries, file, batch_id)?;
    let reservation = scheme.assign_identities(&mut plan.entries, batch_id, file.title_digest);
    check_business_dates(session, &mut plan.entries)?;
    first_outcomes::find_by_sequence(session, &mut plan).await?;
    if !session.genesis.has_only_checked_ids() && !is_unpaid_before_upgrade {
        lookups::find_by_substitute_id(session, &mut plan.entries, &file.messages).await?;
    }
    let was_duplicate = Vec::from_iter(
        (plan.entries.iter()).map(|entry| matches!(entry.status, Status::Duplicate(..))),
    );
    if session.may_have_legacy_payments() {
        upgrade::withhold_rows(session, &mut plan, &file.messages, options).await?;
    }

    let mut may_have_outcomes = true;
    if let Some(reservation) = reservation {
        let sends_nothing = is_dry_run || !plan.entries.iter().any(Entry::is_unsent);
        may_have_outcomes = (reservation.reserve_batch_id(session, &plan, sends_nothing)).await?;
    }
    if may_have_outcomes {
        first_outcomes::find_in_log(session, &mut plan.entries).await?;
    }
    if is_csv && batch_id.is_none() {
        withholding::withhold_batch_payers(session, &mut plan.entries).await?;
    }
    withholding::withhold_forgettable_rows(session, &mut plan.entries, &file.messages);
    // A row that this run does not send may have been paid by a run that did.
    let entries = plan.entries.iter_mut().zip(was_duplicate);
    let unsent_entries = entries.filter(|(entry, was_duplicate)| match &entry.status {
        Status::NotSent => (is_dry_run || plan.lacks_directory) && may_have_outcomes,
        // One outcome is never that of two equal rows.
        Status::Duplicate(Duplication::Possible, _) => !was_duplicate && may_have_outcomes,
        Status::Duplicate(..) | Status::Refused(_) => true,
        Status::Unknown | Status::Final { .. } => false,
    });
    let unsent_entries = unsent_entries.map(|(entry, _)| entry);
    lookups::find_by_id(session, unsent_entries, is_unpaid_before_upgrade).await?;
    ensure!(
        !plan.lacks_directory || !plan.entries.iter().any(Entry::is_unsent),
        "the file names banks, which cannot be checked until the network has a directory of \
         routing ids (vatrena member approve); nothing was sent"
    );
    instruction_ids::reserve_instruction_ids(session, &mut plan, &file.messages, options).await?;
    if !is_dry_run {
        if matches!(scheme, Scheme::Batch(_)) {
            withholding::mark_batch_payers(session, &plan).await?;
        }
        if session.may_have_legacy_payments() {
            upgrade::reserve_legacy_names(session, &plan, &file.messages, batch_id).await?;
        }
        for payment in plan.entries.iter_mut().flat_map(|entry| &mut entry.payment) {
            if payment.details.creditor_agent.is_none() {
                payment.details.creditor_agent = session.find_settling_agent(payment.payee).await?;
            }
        }
        send::send_payments(session, &mut plan, is_unpaid_before_upgrade).await?;
        send::reserve_added_ids(session, &mut plan).await;
    }
    lookups::withhold_rejections(session, &mut plan.entries, is_unpaid_before_upgrade).await;
    Ok(plan.entries)
}

/// Fails if a row cannot be dated, or is so old that neither sending it nor a lookup would find its outcome.
fn check_business_dates(session: &Session, entries: &mut [Entry]) -> Result<()> {
    for entry in entries {
        let (line, is_unsent) = (entry.line, entry.is_unsent());
        let date = entry
            .get_details_mut()
            .map(|details| session.select_business_date(details));
        match date {
            // The row is refused by itself, and no run can have paid it.
            Some(Err(BusinessDateError::InFuture(_))) if !is_unsent => {}
            Some(Err(error)) => {
                return Err(explain_date_error(error))
                    .context(format!("nothing was sent: line {line}"));
            }
            _ => {}
        }
    }
    Ok(())
}

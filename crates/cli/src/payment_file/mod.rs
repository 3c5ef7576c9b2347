//! Bulk payments from a file.
//!
//! A run resolves the rows against the ledger's accounts, gives each an identity, sends them and
//! reports. It keeps no local state. The ledger executes each identity at most once, and answers a
//! repetition with the first receipt. Reads decide only which rows to withhold.

mod attempt_markers;
mod first_outcomes;
mod identity;
mod instruction_holders;
mod instruction_ids;
mod lookups;
mod moved_ids;
mod payment;
mod plan;
mod refused_rows;
mod rejections;
mod repeated_rows;
mod report;
mod reused_ids;
mod row_groups;
mod scopes;
mod send;
mod shared_receipts;
mod source_salts;
mod transfer_markers;
mod upgrade;
mod uuid_references;
mod withholding;

use anyhow::{Context, Result, bail, ensure};
use vatrena_client::ReadError;
use vatrena_node::signals::StopSignals;
use vatrena_payment_file::{Message, PaymentFile};
use vatrena_types::{BusinessDateError, Day, PaymentId, Reference};

pub use identity::{UnknownReservation, derive_reference};
pub use payment::Entry;
pub use plan::MAX_READS_IN_FLIGHT;
pub use report::{Summary, write_report};
pub use scopes::UnreadablePayers;

use crate::output::{print_diagnostic, warn_on_error};
use crate::session::{Session, explain_date_error};
use crate::uuid_aliases::parse_uuid;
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
    identity::mark_repeated_ids(&mut plan.entries);
    let repeats_row = Vec::from_iter(plan.entries.iter().map(|entry| entry.status.may_be_paid()));
    if is_csv {
        refused_rows::defer_id_errors(&mut plan.entries);
    }
    let problems = plan.check_all_rows_valid().err().filter(|_| is_csv);
    let is_identifiable = (plan.entries.iter())
        .all(|entry| entry.payment.is_some() && !matches!(entry.status, Status::Duplicate(..)));
    let mut salts = None;
    let mut identify_rows = async || {
        let scheme = Scheme::select(&plan.entries, file, batch_id)?;
        if let Scheme::Batch(batch_id) = scheme {
            identity::select_date_reading(session, &mut plan.entries, batch_id).await?;
        }
        let reservation = scheme.assign_identities(&mut plan.entries, batch_id, file);
        check_business_dates(session, &mut plan.entries, is_csv)?;
        if is_csv {
            salts = source_salts::SourceSalts::load_salts(session, &mut plan.entries).await?;
        }
        first_outcomes::find_by_sequence(session, &mut plan).await?;
        if let Some(salts) = &mut salts {
            salts.recover_salts(session, &mut plan).await?;
        }
        anyhow::Ok((scheme, reservation))
    };
    let (scheme, reservation) = match problems {
        None => identify_rows().await?,
        Some(problems) => {
            let identities = match is_identifiable {
                true => identify_rows().await,
                false => Err(problems.into()),
            };
            // The errors are listed after the lookups, so that no paid row is told to change its id.
            match &identities {
                Err(error) if error.is::<ReadError>() => {}
                Err(_) => {
                    refused_rows::clear_used_sequence_errors(&mut plan, is_identifiable);
                    // The file is refused whether or not the lookups succeed.
                    warn_on_error(
                        refused_rows::resolve_rows(session, &mut plan, None, is_identifiable)
                            .await
                            .map(drop),
                    );
                    plan.check_all_rows_valid()?;
                }
                Ok((_, reservation)) => {
                    if !refused_rows::resolve_rows(session, &mut plan, reservation.as_ref(), true)
                        .await?
                    {
                        plan.check_all_rows_valid()?;
                        bail!("a row is invalid; nothing was sent");
                    }
                }
            }
            identities?
        }
    };
    if !session.genesis.has_only_checked_ids() && !is_unpaid_before_upgrade {
        lookups::find_by_substitute_id(session, &mut plan.entries, &file.messages).await?;
    }
    let was_duplicate =
        Vec::from_iter((plan.entries.iter()).map(|entry| {
            matches!(entry.status, Status::Duplicate(..)) && entry.status.may_be_paid()
        }));
    // Version 0.2.0 paid a file with the column `reference` under its sequences, if it had any.
    let may_lack_sequences = file.has_reference_column && !session.genesis.has_only_checked_ids();
    if session.may_have_legacy_payments() || may_lack_sequences {
        upgrade::withhold_rows(session, &mut plan, &file.messages, options).await?;
    }

    let mut may_have_outcomes = true;
    if let Some(reservation) = reservation {
        let sends_nothing = is_dry_run || !plan.entries.iter().any(Entry::is_unsent);
        may_have_outcomes = (reservation.reserve_batch_id(session, &plan, sends_nothing)).await?;
    }
    if let Some(mut salts) = salts.filter(|_| !is_dry_run) {
        salts.reserve_salts(session, &mut plan).await?;
    }
    if may_have_outcomes {
        first_outcomes::find_in_log(session, &mut plan.entries).await?;
    }
    if is_csv && batch_id.is_none() {
        withholding::withhold_batch_payers(session, &mut plan, options).await?;
    }
    withholding::withhold_forgettable_rows(session, &mut plan.entries, &file.messages);
    let repeated_rows = plan.entries.iter_mut().zip(&repeats_row);
    let repeated_rows = repeated_rows.filter_map(|(entry, repeats)| repeats.then_some(entry));
    lookups::find_by_own_uetr(session, repeated_rows).await?;
    // A row that this run does not send may have been paid by a run that did. So may a row whose ids have
    // lapsed for its date, which the ledger would pay again.
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    let looks_up_unsent_rows = is_dry_run || plan.lacks_directory || forgets_ids;
    let entries =
        (plan.entries.iter_mut()).zip(was_duplicate.into_iter().zip(repeats_row.iter().copied()));
    let entries = entries.zip(moved_ids::iter_instruction_ids(&file.messages));
    let unsent_entries =
        entries.filter(
            |((entry, (was_duplicate, repeats)), instruction_id)| match &entry.status {
                // One outcome is never that of two equal rows.
                _ if *repeats => false,
                // A row with a used id cannot be paid, so a reservation of its other ids would withhold their rows for ever.
                Status::NotSent if has_several_ids(entry, instruction_id.clone()) => true,
                Status::NotSent => looks_up_unsent_rows && may_have_outcomes,
                Status::Duplicate(Duplication::Possible, _) => !was_duplicate && may_have_outcomes,
                Status::Duplicate(..) | Status::Refused(_) => true,
                Status::Unknown | Status::Final { .. } => false,
            },
        );
    lookups::find_by_id(session, unsent_entries.map(|((entry, _), _)| entry)).await?;
    lookups::find_at_other_members(session, &mut plan.entries).await?;
    plan.load_found_payers(session).await?;
    ensure!(
        !plan.lacks_directory || !plan.entries.iter().any(Entry::is_unsent),
        "the file names banks, which cannot be checked until the network has a directory of \
         routing ids (vatrena member approve); nothing was sent"
    );
    if forgets_ids {
        transfer_markers::withhold_marked_rows(session, &mut plan.entries, &file.messages).await?;
    }
    let phase = uuid_references::UuidPhase::BeforeInstructionIds;
    uuid_references::reserve_uuid_references(session, &mut plan, &file.messages, phase, is_dry_run)
        .await?;
    let groups = row_groups::list_groups(&plan.entries, &file.messages, &repeats_row);
    repeated_rows::resolve_repeated_rows(session, &mut plan, &groups, options).await?;
    let unreserved_rows =
        instruction_ids::reserve_instruction_ids(session, &mut plan, &file.messages, options)
            .await?;
    repeated_rows::withhold_surplus_rows(session, &mut plan.entries, &groups).await?;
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
        let mut signals = StopSignals::install_handlers()?;
        send_rows(session, &mut plan, &file.messages, &mut signals).await?;
        tokio::select! {
            biased;
            () = confirm_statuses(session, &mut plan, &file.messages, unreserved_rows, options) => {}
            () = signals.wait_for_signal() => {
                print_diagnostic("stopped: interrupted");
                clear_unconfirmed_statuses(&mut plan.entries, forgets_ids);
            }
        }
    } else {
        confirm_statuses(session, &mut plan, &file.messages, unreserved_rows, options).await;
    }
    Ok(plan.entries)
}

/// Makes the lookups and, except in a dry run, the reservations that must precede the report.
async fn confirm_statuses(
    session: &std::sync::Arc<Session>,
    plan: &mut plan::Plan,
    messages: &[Message],
    mut unreserved_rows: instruction_ids::UnreservedRows,
    options: RunOptions<'_>,
) {
    lookups::withhold_rejections(session, &mut plan.entries).await;
    rejections::withhold_unproven_rejections(session, &mut plan.entries, messages).await;
    shared_receipts::withhold_shared_receipts(&mut plan.entries);
    if let Err(error) = unreserved_rows
        .reserve_withheld_rows(session, plan, messages, options)
        .await
    {
        print_diagnostic(format_args!("stopped: {error:#}"));
        for entry in unreserved_rows.iter_withheld_rows(&mut plan.entries) {
            entry.status = Status::Unknown;
        }
    }
    if !options.is_dry_run {
        if !session.genesis.parameters.id_retention_days.is_unlimited() {
            transfer_markers::mark_paid_rows(session, plan, messages).await;
        }
        send::reserve_added_ids(session, plan, messages).await;
    }
}

/// Sets each status that may depend on an interrupted [`confirm_statuses`] to unknown, so that the command is repeated.
fn clear_unconfirmed_statuses(entries: &mut [Entry], forgets_ids: bool) {
    for Entry { status, .. } in entries {
        match status {
            Status::NotSent => {}
            Status::Final {
                is_repeated: false, ..
            } if !(forgets_ids && status.may_be_paid()) => {}
            _ => *status = Status::Unknown,
        }
    }
}

/// Returns whether the row would reserve an id, or the UETR that an id spells, and claims a different one.
fn has_several_ids(entry: &Entry, instruction_id: Option<Reference>) -> bool {
    entry.get_details().is_some_and(|details| {
        let reserved_ids = details.reference.clone().into_iter().chain(instruction_id);
        (reserved_ids.map(PaymentId::Reference))
            .any(|id| parse_uuid(&id).is_some() || details.iter_ids().any(|own| own != id))
    })
}

/// Sends the unsent rows. The [deferred](uuid_references::defer_rows) ones follow if all others have an outcome.
async fn send_rows(
    session: &std::sync::Arc<Session>,
    plan: &mut plan::Plan,
    messages: &[Message],
    signals: &mut StopSignals,
) -> Result<()> {
    let is_deferred =
        |entry: &Entry| (entry.payment.as_ref()).is_some_and(|payment| payment.is_deferred);
    let marks_attempts = !messages.is_empty();
    send::send_payments(session, plan, marks_attempts, signals, |payment| {
        !payment.is_deferred
    })
    .await?;
    let is_finished = |entry: &Entry| match entry.status {
        Status::NotSent => is_deferred(entry),
        Status::Unknown => false,
        _ => true,
    };
    if plan.entries.iter().all(is_finished) && plan.entries.iter().any(Entry::is_unsent) {
        let phase = uuid_references::UuidPhase::AfterOtherRows;
        let send_deferred_rows = async {
            let reserve_uetrs =
                uuid_references::reserve_uuid_references(session, plan, messages, phase, false);
            tokio::select! {
                result = reserve_uetrs => result?,
                () = signals.wait_for_signal() => bail!("interrupted"),
            }
            send::send_payments(session, plan, marks_attempts, signals, |_| true).await
        };
        // Rows have been paid, so an error leaves the deferred ones as not sent.
        warn_on_error(send_deferred_rows.await);
    }
    Ok(())
}

/// Fails if a valid row cannot be dated. A row may be so old that neither sending it nor a lookup would find
/// its outcome: that refuses a CSV file, and withholds a pacs.008 transaction.
fn check_business_dates(session: &Session, entries: &mut [Entry], is_csv: bool) -> Result<()> {
    let today = Day::from_timestamp_ms(jiff::Timestamp::now().as_millisecond().unsigned_abs());
    for entry in entries {
        let (line, is_unsent) = (entry.line, entry.is_unsent());
        let Some(details) = entry.get_details_mut() else {
            continue;
        };
        match session.select_business_date(details) {
            Ok(_) => {}
            Err(error @ BusinessDateError::TooOld { .. }) if !is_csv => {
                entry.withhold_row(error.to_string());
            }
            // The row is refused by itself. The date serves only to look up and to reserve its ids.
            Err(BusinessDateError::InFuture(_) | BusinessDateError::Missing(_)) if !is_unsent => {
                details.business_date = Some(today);
            }
            Err(error) => {
                return Err(explain_date_error(error))
                    .context(format!("nothing was sent: line {line}"));
            }
        }
    }
    Ok(())
}

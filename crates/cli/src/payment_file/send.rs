//! Sends the planned payments, many at a time.

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_payment_file::Message;
use vatrena_types::{PaymentId, Reference, encode};

use super::attempt_markers::mark_attempt;
use super::lookups::{find_use, look_up_payment};
use super::moved_ids::iter_instruction_ids;
use super::payment::{Entry, FirstOutcome, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use crate::added_ids::AddedIds;
use crate::output::{create_progress_bar, print_diagnostic};
use crate::session::{Resolution, Session};
use crate::uuid_aliases::OwnIds;

/// Well below the ledger's limit on an account's sequence ranges, since each payment in flight may
/// leave a gap.
pub const MAX_PAYMENTS_IN_FLIGHT: usize = 8_192;
const MAX_PAYLOAD_BYTES_IN_FLIGHT: usize = 4 << 20;
/// Each of that many rows may make a lookup, and the client's queue of reads is bounded.
pub static LOOKUP_PERMITS: Semaphore = Semaphore::const_new(MAX_READS_IN_FLIGHT);

/// Sends every payment that has no status yet and `is_selected`, and records what became of it.
///
/// After a payment without an outcome nothing more is started, as each would wait for its own
/// timeout. SIGINT or SIGTERM ends the waiting too. With `marks_attempts`, a payment waits for its
/// [markers](super::attempt_markers).
pub async fn send_payments(
    session: &Arc<Session>,
    plan: &mut Plan,
    marks_attempts: bool,
    signals: &mut StopSignals,
    is_selected: fn(&Payment) -> bool,
) -> Result<()> {
    let Plan {
        entries, payers, ..
    } = plan;
    let mut queue = Vec::new();
    for entry in entries
        .iter_mut()
        .filter(|entry| entry.status == Status::NotSent)
    {
        if let Some(payment) = entry
            .payment
            .as_ref()
            .filter(|payment| is_selected(payment))
        {
            let key = payers[&payment.payer].key.as_ref().map_err(Clone::clone)?;
            queue.push((entry.line, payment, key, &mut entry.status));
        }
    }
    // Ascending sequences keep each payer's used sequences in few ranges.
    queue.sort_by_key(|(_, payment, ..)| payment.sequence);
    let progress_bar = create_progress_bar(queue.len() as u64, "payments");
    let mut indexes = 0..queue.len();
    let (mut tasks, mut bytes_in_flight, mut stop_cause) = (JoinSet::new(), 0, None);
    loop {
        while stop_cause.is_none()
            && tasks.len() < MAX_PAYMENTS_IN_FLIGHT
            && bytes_in_flight < MAX_PAYLOAD_BYTES_IN_FLIGHT
            && let Some(index) = indexes.next()
        {
            let (_, payment, key, status) = &mut queue[index];
            **status = Status::Unknown;
            let payload_bytes = payment.remittance.len() + encode(&payment.details).len();
            bytes_in_flight += payload_bytes;
            let result = send_payment(
                session.clone(),
                payment.clone(),
                key.clone(),
                marks_attempts,
            );
            tasks.spawn(async move { (index, payload_bytes, result.await) });
        }
        let (index, payload_bytes, result) = tokio::select! {
            joined = tasks.join_next() => match joined {
                Some(joined) => joined?,
                None => break,
            },
            () = signals.wait_for_signal() => {
                stop_cause = Some("interrupted".to_owned());
                break;
            }
        };
        let (line, .., status) = &mut queue[index];
        bytes_in_flight -= payload_bytes;
        match result {
            Ok(final_status) => **status = final_status,
            Err((provisional_status, cause)) => {
                **status = provisional_status;
                stop_cause.get_or_insert_with(|| format!("line {line}: {cause}"));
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

/// Returns the reservations that the row of `entry` needs before it is reported, each with whether its ids
/// are known to be those of the original payment.
fn list_reservations(entry: &Entry, instruction_id: Option<Reference>) -> Vec<(AddedIds, bool)> {
    let added_ids = entry.status.get_added_ids();
    let mut reservations = Vec::from_iter(
        (added_ids.filter(|added| !added.ids.is_empty()))
            .map(|added| (added.clone(), entry.status.is_final())),
    );
    // A row that this run has paid reserved its UUIDs before it was sent.
    let is_repeated = matches!(entry.status, Status::Final { is_repeated, .. } if is_repeated);
    if let Some(payment) = &entry.payment
        && (added_ids.is_some() || is_repeated && entry.status.may_be_paid())
    {
        let own_ids = OwnIds::from_payment(payment.get_instruction(), instruction_id);
        reservations.extend((own_ids.list_reservations().into_iter()).map(|ids| (ids, false)));
    }
    reservations
}

/// Reserves the unused ids of the settled and the withheld rows. After a failure, the remaining such rows
/// are reported as unknown, so that the command is repeated. A missing key affects only the rows that need it.
pub async fn reserve_added_ids(session: &Session, plan: &mut Plan, messages: &[Message]) {
    let (payers, stop_cause) = (&plan.payers, std::sync::OnceLock::new());
    let missing_key_cause = std::sync::OnceLock::new();
    let reserve_ids = async |(entry, instruction_id): (&mut Entry, _)| {
        let reservations = list_reservations(entry, instruction_id);
        let Some(payment) = entry.payment.as_ref().filter(|_| !reservations.is_empty()) else {
            return;
        };
        if stop_cause.get().is_none() {
            let instruction = payment.get_instruction();
            let reserve_row_ids = async {
                for (mut added_ids, is_confirmed) in reservations {
                    if !is_confirmed {
                        exclude_unused_original(session, entry, &mut added_ids).await?;
                        replace_lapsed_ids(session, payment, &mut added_ids).await?;
                    }
                    match get_payer_key(payers, payment.payer) {
                        Ok(key) => {
                            (session.reserve_added_ids(instruction, &added_ids, is_confirmed, key))
                                .await?;
                        }
                        Err(cause) => {
                            if let Some(id) =
                                find_unreserved_id(session, payment, &added_ids).await?
                            {
                                let line = entry.line;
                                _ = missing_key_cause.set(format!(
                                    "line {line}: its {id} cannot be reserved: {cause:#}"
                                ));
                                return Ok(false);
                            }
                        }
                    }
                }
                anyhow::Ok(true)
            };
            match reserve_row_ids.await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => _ = stop_cause.set(format!("line {}: {error:#}", entry.line)),
            }
        }
        entry.status = Status::Unknown;
    };
    let rows = plan.entries.iter_mut().zip(iter_instruction_ids(messages));
    (stream::iter(rows).for_each_concurrent(MAX_PAYMENTS_IN_FLIGHT, reserve_ids)).await;
    if let Some(cause) = missing_key_cause.get() {
        print_diagnostic(cause);
    }
    if let Some(cause) = stop_cause.get() {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
}

/// Removes from `added_ids` the UETR of the payment for which the row of `entry` is withheld, if that payment
/// is not yet sent. The row may spell that UETR in another field, and its reservation would withhold both.
async fn exclude_unused_original(
    session: &Session,
    entry: &Entry,
    added_ids: &mut AddedIds,
) -> Result<()> {
    if let Some((payment, own)) = entry.payment.as_ref().zip(entry.status.get_added_ids())
        && own.original_id != added_ids.original_id
        && added_ids.ids.contains(&own.original_id)
        && session.can_read_ids(payment.details.member)
    {
        let _permit = LOOKUP_PERMITS.acquire().await?;
        if (find_use(session, &payment.details, own.original_id.clone()).await?).is_none() {
            added_ids.ids.retain(|id| *id != own.original_id);
        }
    }
    Ok(())
}

/// Replaces each of `added_ids` that has lapsed by its marker. A reservation of the id would hide its use.
async fn replace_lapsed_ids(
    session: &Session,
    payment: &Payment,
    added_ids: &mut AddedIds,
) -> Result<()> {
    if session.genesis.parameters.id_retention_days.is_unlimited()
        || !session.can_read_ids(payment.details.member)
    {
        return Ok(());
    }
    let _permit = LOOKUP_PERMITS.acquire().await?;
    for id in &mut added_ids.ids {
        if (find_use(session, &payment.details, id.clone()).await?)
            .is_some_and(|used| used.is_lapsed)
        {
            *id = PaymentId::Reference(payment.get_instruction().derive_marker(id));
        }
    }
    Ok(())
}

/// Returns the first of `added_ids` that is unused, or is another transfer's and has no marker. Those of another
/// member are that member's to reserve.
async fn find_unreserved_id(
    session: &Session,
    payment: &Payment,
    added_ids: &AddedIds,
) -> Result<Option<PaymentId>> {
    let _permit = LOOKUP_PERMITS.acquire().await?;
    let instruction = payment.get_instruction();
    for id in (added_ids.ids.iter()).filter(|_| session.can_read_ids(payment.details.member)) {
        let mut used = find_use(session, &payment.details, id.clone()).await?;
        if (used.as_ref()).is_some_and(|used| {
            !used.is_lapsed
                && !instruction
                    .may_be_version(&used.receipt.transaction, used.receipt.proof.outcome)
        }) {
            used = find_use(
                session,
                &payment.details,
                PaymentId::Reference(instruction.derive_marker(id)),
            )
            .await?;
        }
        if used.is_none_or(|used| used.is_lapsed) {
            return Ok(Some(id.clone()));
        }
    }
    Ok(None)
}

/// Returns the status of `payment` by the ledger's answer, or its provisional status and why it has no other.
async fn send_payment(
    session: Arc<Session>,
    payment: Payment,
    key: SigningKey,
    marks_attempt: bool,
) -> Result<Status, (Status, String)> {
    let (instruction, sequence) = (payment.get_instruction(), payment.sequence.unwrap_or(0));
    if marks_attempt {
        (mark_attempt(&session, &payment, &key).await)
            .map_err(|error| (Status::NotSent, format!("{error:#}")))?;
    }
    let resolution = (session.submit_instruction(instruction, sequence, &key)).await;
    match resolution.map_err(|error| (Status::Unknown, error.to_string()))? {
        Resolution::Executed(receipt) => Ok(Status::Final {
            outcome: receipt.proof.outcome,
            height: receipt.proof.header.height,
            transaction_id: receipt.transaction.get_id(),
            is_repeated: false,
            added_ids: None,
        }),
        Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt) => {
            let first = FirstOutcome::from_receipt(&receipt);
            let mut status = None;
            // After such a reservation or cancellation, the use of the row's other id may be its outcome.
            if OwnIds::from_payment(instruction, None)
                .is_own_reservation(instruction, first.transaction)
                || (instruction.describe_partial_cancellation(first.transaction)).is_some()
            {
                let _permit = LOOKUP_PERMITS.acquire().await;
                let lookup = look_up_payment(&session, &payment).await;
                status = lookup.map_err(|error| (Status::Unknown, error.to_string()))?;
            }
            Ok(status.unwrap_or_else(|| payment.classify_outcome(&session.genesis, &first)))
        }
        // The identity is still unused, so a rerun may settle the row: that is not a rejection.
        Resolution::Expired(reason) => Err((
            Status::Unknown,
            format!("the payment expired without effect ({reason})"),
        )),
        Resolution::IdUsed => {
            let cause = "a payment that the credential cannot read has one of its ids";
            Err((Status::Unknown, cause.to_owned()))
        }
        Resolution::NotSent(cause) => Err((Status::NotSent, cause)),
        Resolution::Unknown(cause) => Err((Status::Unknown, cause)),
    }
}

//! Sends the planned payments, many at a time.

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tokio::task::JoinSet;
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_types::{Operation, PaymentDetails, PaymentId, encode};

use super::identity::submit_reservation;
use super::lookups::look_up_payment;
use super::payment::{Duplication, Entry, FirstOutcome, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan};
use crate::output::{create_progress_bar, print_diagnostic};
use crate::session::{Instruction, Resolution, Session};

/// Well below the ledger's limit on an account's sequence ranges, since each payment in flight may
/// leave a gap.
pub const MAX_PAYMENTS_IN_FLIGHT: usize = 8_192;
const MAX_PAYLOAD_BYTES_IN_FLIGHT: usize = 4 << 20;
/// The remittances of the reservations of [`reserve_qualifier`]. They are stored on the ledger.
const END_TO_END_QUALIFIER_KIND: &[u8] = b"a reused TxId with an EndToEndId";
const DATE_QUALIFIER_KIND: &[u8] = b"a reused TxId without an EndToEndId";

/// Sends every payment that has no status yet, and records what became of it.
///
/// After a payment without an outcome nothing more is started, as each would wait for its own
/// timeout. SIGINT or SIGTERM ends the waiting too.
pub async fn send_payments(
    session: &Arc<Session>,
    plan: &mut Plan,
    is_unpaid_before_upgrade: bool,
) -> Result<()> {
    let Plan {
        entries, payers, ..
    } = plan;
    let mut queue = Vec::new();
    for entry in entries
        .iter_mut()
        .filter(|entry| entry.status == Status::NotSent)
    {
        if let Some(payment) = &entry.payment {
            let key = payers[&payment.payer].key.as_ref().map_err(Clone::clone)?;
            queue.push((entry.line, payment, key, &mut entry.status));
        }
    }
    // Ascending sequences keep each payer's used sequences in few ranges.
    queue.sort_by_key(|(_, payment, ..)| payment.sequence);
    let progress_bar = create_progress_bar(queue.len() as u64, "payments");
    let mut indexes = 0..queue.len();
    let mut signals = StopSignals::install_handlers()?;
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
                is_unpaid_before_upgrade,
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

/// Reserves the ids that rows have added to settled payments. After a failure, the remaining such rows
/// are reported as unknown, so that the command is repeated.
pub async fn reserve_added_ids(session: &Session, plan: &mut Plan) {
    let (payers, stop_cause) = (&plan.payers, std::sync::OnceLock::new());
    let reserve_ids = async |entry: &mut Entry| {
        let (Some(payment), Some(original_id)) = (&entry.payment, entry.status.get_original_id())
        else {
            return;
        };
        let Ok(key) = &payers[&payment.payer].key else {
            return;
        };
        if stop_cause.get().is_none() {
            let is_confirmed = entry.status.is_final();
            match reserve_payment_ids(session, payment, original_id, is_confirmed, key).await {
                Ok(()) => return,
                Err(error) => _ = stop_cause.set(format!("line {}: {error}", entry.line)),
            }
        }
        entry.status = Status::Unknown;
    };
    let entries =
        (plan.entries.iter_mut()).filter(|entry| entry.status.get_original_id().is_some());
    (stream::iter(entries).for_each_concurrent(MAX_READS_IN_FLIGHT, reserve_ids)).await;
    if let Some(cause) = stop_cause.get() {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
}

async fn reserve_payment_ids(
    session: &Session,
    payment: &Payment,
    original_id: &PaymentId,
    is_confirmed: bool,
    key: &SigningKey,
) -> Result<()> {
    let mut version = payment.clone();
    (session.reserve_added_ids(version.get_instruction(), original_id, is_confirmed, key)).await?;
    // Another payment may have the added `TxId`. A resending then claims its qualified form.
    if version.is_reference_reusable
        && matches!(original_id, PaymentId::Uetr(_))
        && version.details.reference.is_some()
    {
        reserve_qualifier(session, &version, key).await?;
        version.qualify_reference();
        (session.reserve_added_ids(version.get_instruction(), original_id, is_confirmed, key))
            .await?;
    }
    Ok(())
}

/// A reused `TxId` is qualified by the `EndToEndId` or else by the date, so a resending that adds or drops
/// the `EndToEndId` would claim another reference. This reserves the `TxId`, within the payee and the
/// amount, for one of the two qualifiers, and returns whether that is the one of `payment`.
async fn reserve_qualifier(session: &Session, payment: &Payment, key: &SigningKey) -> Result<bool> {
    let own = &*payment.details;
    let details = PaymentDetails {
        member: own.member,
        reference: payment.get_instruction().derive_reuse_reference(),
        business_date: session.get_business_date(own),
        ..PaymentDetails::default()
    };
    let kind = match own.end_to_end_id.is_empty() {
        true => DATE_QUALIFIER_KIND,
        false => END_TO_END_QUALIFIER_KIND,
    };
    let instruction = Instruction {
        payer: payment.payer,
        operation: Operation::ReserveId,
        details: Some(&details),
        remittance: kind,
    };
    let first = submit_reservation(session, instruction, 0, key, "TxId").await?;
    Ok(first.is_none_or(|first| first.transaction.get_remittance() == kind))
}

/// Returns the final status of `payment`, or its provisional status and why it has no other.
async fn send_payment(
    session: Arc<Session>,
    mut payment: Payment,
    key: SigningKey,
    is_unpaid_before_upgrade: bool,
) -> Result<Status, (Status, String)> {
    loop {
        let (instruction, sequence) = (payment.get_instruction(), payment.sequence.unwrap_or(0));
        let resolution = session
            .submit_instruction(instruction, sequence, &key)
            .await;
        match resolution.map_err(|error| (Status::Unknown, error.to_string()))? {
            Resolution::Executed(receipt) => {
                return Ok(Status::Final {
                    outcome: receipt.proof.outcome,
                    height: receipt.proof.header.height,
                    is_repeated: false,
                    original_id: None,
                });
            }
            Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt) => {
                let first = FirstOutcome::from_receipt(&receipt);
                if payment.has_reused_reference(first.transaction, is_unpaid_before_upgrade) {
                    let is_reserved = (reserve_qualifier(&session, &payment, &key).await)
                        .map_err(|error| (Status::Unknown, error.to_string()))?;
                    if !is_reserved {
                        let description = "a transaction with its TxId, payee and amount may be this \
                            one, since only one of the two has an EndToEndId; if this one is new, \
                            give it another TxId";
                        return Ok(Status::Duplicate(Duplication::Possible, description.into()));
                    }
                    payment.qualify_reference();
                    continue;
                }
                let status = payment.classify_outcome(&session.genesis, &first);
                if status.is_final() || !payment.is_reference_reusable {
                    return Ok(status);
                }
                return match look_up_payment(&session, payment, is_unpaid_before_upgrade).await {
                    Ok(found_status) => Ok(found_status.unwrap_or(status)),
                    Err(error) => Err((Status::Unknown, error.to_string())),
                };
            }
            // The identity is still unused, so a rerun may settle the row: that is not a rejection.
            Resolution::Expired(reason) => {
                return Err((
                    Status::Unknown,
                    format!("the payment expired without effect ({reason})"),
                ));
            }
            Resolution::IdUsed => {
                let cause = "a payment that the credential cannot read has one of its ids";
                return Err((Status::Unknown, cause.to_owned()));
            }
            Resolution::NotSent(cause) => return Err((Status::NotSent, cause)),
            Resolution::Unknown(cause) => return Err((Status::Unknown, cause)),
        }
    }
}

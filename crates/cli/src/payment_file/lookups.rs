//! Finds the earlier outcome of a row by looking up each id under which it can have been paid.

use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_payment_file::{Message, Transfer, TransferIds};
use vatrena_types::{
    AccountId, Claim, Genesis, Operation, Outcome, PaymentId, Reference, RoutingId, ValidatorIndex,
};

use super::payment::{Duplication, Entry, FirstOutcome, Payment, Status, is_undated_message};
use super::plan::MAX_READS_IN_FLIGHT;
use crate::output::print_diagnostic;
use crate::session::Session;

/// Looks up the ids of `entries`, and sets the status of those that are used.
pub async fn find_by_id(
    session: &Session,
    entries: impl Iterator<Item = &mut Entry>,
    is_unpaid_before_upgrade: bool,
) -> Result<(), ReadError> {
    let members = session.list_own_members();
    let look_up_entry = async |entry: &mut Entry| {
        let status = match (&entry.payment, &entry.unresolved_transfer) {
            (Some(payment), _) => {
                look_up_payment(session, payment.clone(), is_unpaid_before_upgrade).await?
            }
            (_, Some(transfer)) => look_up_transfer(session, transfer, &members).await?,
            _ => None,
        };
        match status {
            // The reason for not sending a row says more than that another payment has its id.
            Some(Status::Duplicate(Duplication::OtherSettled | Duplication::OtherRejected, _))
                if !entry.is_unsent() => {}
            Some(status) => entry.status = status,
            None => {}
        }
        Ok(())
    };
    stream::iter(entries)
        .map(look_up_entry)
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Withholds each row that would be reported as rejected, although one of its ids leads to a settled payment
/// that may be a version of it. After a failed lookup, the remaining such rows are reported as unknown.
pub async fn withhold_rejections(
    session: &Session,
    entries: &mut [Entry],
    is_unpaid_before_upgrade: bool,
) {
    let stop_cause = OnceLock::new();
    let check_entry = async |entry: &mut Entry| {
        let is_duplicate = match entry.status {
            Status::Duplicate(Duplication::OtherSettled | Duplication::OtherRejected, _) => true,
            Status::Refused(_) => false,
            Status::Final {
                outcome,
                is_repeated: true,
                ..
            } if outcome != Outcome::Settled => false,
            _ => return,
        };
        // A row without a reference has one claim, which its status already reflects.
        let Some(payment) = (entry.payment.as_ref()).filter(|own| own.details.reference.is_some())
        else {
            return;
        };
        if stop_cause.get().is_none() {
            let lookup =
                session.find_version(payment.get_instruction(), None, is_duplicate, |other| {
                    payment.has_reused_reference(other, is_unpaid_before_upgrade)
                });
            match lookup.await {
                Ok(None) => return,
                Ok(Some(receipt)) => {
                    let first = FirstOutcome::from_receipt(&receipt);
                    return entry.withhold_row(format!(
                        "one of its ids is that of a payment which may be this one: {}",
                        first.describe_outcome(&session.genesis)
                    ));
                }
                Err(error) => _ = stop_cause.set(format!("line {}: {error}", entry.line)),
            }
        }
        entry.status = Status::Unknown;
    };
    (stream::iter(entries).for_each_concurrent(MAX_READS_IN_FLIGHT, check_entry)).await;
    if let Some(cause) = stop_cause.get() {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
}

/// Returns the status that sending `payment` would give, or `None` if its ids are unused.
pub async fn look_up_payment(
    session: &Session,
    mut payment: Payment,
    is_unpaid_before_upgrade: bool,
) -> Result<Option<Status>, ReadError> {
    let mut status = None;
    for claim in (payment.iter_claims()).filter(|claim| matches!(claim, Claim::Payment { .. })) {
        let Some(receipt) = session.find_settlement(claim, &payment.details).await? else {
            continue;
        };
        let first = FirstOutcome::from_receipt(&receipt);
        if !payment.has_reused_reference(first.transaction, is_unpaid_before_upgrade) {
            status = Some(payment.classify_outcome(&session.genesis, &first));
        }
        // The row may be a later payment under the same TxId, even if it has lost its UETR.
        if !status.as_ref().is_some_and(Status::is_final) && payment.is_reference_reusable {
            payment.qualify_reference();
            if let Some(claim) = payment.iter_claims().last()
                && let Some(receipt) = session.find_settlement(claim, &payment.details).await?
            {
                let first = FirstOutcome::from_receipt(&receipt);
                if status.is_none() || payment.has_same_transfer(first.transaction) {
                    status = Some(payment.classify_outcome(&session.genesis, &first));
                }
            }
        }
        break;
    }
    Ok(status)
}

/// Looks up a transaction whose accounts cannot be determined today, as after a change of the directory.
async fn look_up_transfer(
    session: &Session,
    transfer: &Transfer,
    members: &[ValidatorIndex],
) -> Result<Option<Status>, ReadError> {
    let Some(details) = &transfer.details else {
        return Ok(None);
    };
    for id in details.iter_ids() {
        for &member in members {
            let claim = Claim::Payment {
                member,
                id: id.clone(),
            };
            let receipt = match session.find_settlement(claim, details).await {
                Err(error) if error.is_access_denied() => None,
                result => result?,
            };
            let first = receipt.as_ref().map(FirstOutcome::from_receipt);
            if let Some(status) =
                first.and_then(|first| classify_transfer(&session.genesis, transfer, &first))
            {
                return Ok(Some(status));
            }
        }
    }
    Ok(None)
}

/// Returns the status of `transfer`, or `None` if `first` differs from it in an account or in the amount.
fn classify_transfer(
    genesis: &Genesis,
    transfer: &Transfer,
    first: &FirstOutcome,
) -> Option<Status> {
    let (body, other) = (
        first.transaction.get_body(),
        first.transaction.get_details()?,
    );
    let Operation::Pay {
        payee, currency, ..
    } = body.operation
    else {
        return None;
    };
    let currency = transfer.currency.unwrap_or(currency);
    let payment = Payment {
        payer: transfer.payer.unwrap_or(body.payer),
        payee: transfer.payee.unwrap_or(payee),
        currency,
        amount: (transfer
            .amount
            .to_minor_units(genesis.find_currency(currency)?.decimals))
        .ok()?,
        remittance: transfer.remittance.clone(),
        sequence: None,
        details: transfer.details.clone()?,
        is_reference_reusable: false,
    };
    if !payment.has_same_transfer(first.transaction) {
        return None;
    }
    // An account that the row does not name is the first payment's only if both name the same agent.
    let agents = transfer.agents.as_deref();
    let is_named =
        |account: Option<AccountId>, ids: Option<&Vec<RoutingId>>, agent: &Option<RoutingId>| {
            account.is_some()
                || ids
                    .zip(agent.as_ref())
                    .is_some_and(|(ids, agent)| ids.contains(agent))
        };
    let are_accounts_named = is_named(
        transfer.payer,
        agents.map(|agents| &agents.debtor),
        &other.debtor_agent,
    ) && is_named(
        transfer.payee,
        agents.map(|agents| &agents.creditor),
        &other.creditor_agent,
    );
    match payment.classify_outcome(genesis, first) {
        Status::Final {
            outcome: Outcome::Settled,
            ..
        } if !are_accounts_named => {
            let description = format!(
                "its id is that of a payment which may be this one: {}",
                first.describe_outcome(genesis)
            );
            Some(Status::Duplicate(Duplication::Possible, description.into()))
        }
        status => Some(status),
    }
}

/// Finds the transactions that version 0.2.0 paid while they had neither a `UETR` nor a `TxId`: under
/// their `EndToEndId` or, without one, under their `InstrId`.
pub async fn find_by_substitute_id(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
) -> Result<(), ReadError> {
    let look_up_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        let (Some(payment), Status::NotSent | Status::Refused(_)) = (&entry.payment, &entry.status)
        else {
            return Ok(());
        };
        let own = &payment.details;
        let (id_name, text) = match own.end_to_end_id.as_str() {
            "" => ("InstrId", ids.instruction_id.as_deref().unwrap_or_default()),
            text => ("EndToEndId", text),
        };
        let reference = Reference::parse_input(text).ok();
        let Some(reference) = reference.filter(|id| own.reference.as_ref() != Some(id)) else {
            return Ok(());
        };
        let claim = Claim::Payment {
            member: own.member,
            id: PaymentId::Reference(reference),
        };
        if let Some(receipt) = session.find_settlement(claim, own).await?
            && let first = FirstOutcome::from_receipt(&receipt)
            && let Some(other) = first.transaction.get_details()
            && first.outcome == Outcome::Settled
            && is_undated_message(other)
            && other.uetr.is_none()
            && other.end_to_end_id == own.end_to_end_id
        {
            entry.status = payment.classify_substitute(&session.genesis, &first, id_name);
        }
        Ok(())
    };
    let ids = messages.iter().flat_map(|message| &message.transfers);
    stream::iter(entries.iter_mut().zip(ids))
        .map(look_up_entry)
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

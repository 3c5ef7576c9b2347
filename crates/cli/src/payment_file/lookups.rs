//! Finds the earlier outcome of a row by looking up each id under which it can have been paid.

use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_payment_file::{Message, Transfer, TransferIds};
use vatrena_types::{
    Claim, Day, Genesis, Operation, Outcome, PaymentDetails, PaymentId, RoutingId,
    SettlementReceipt, Transaction,
};

use super::payment::{
    Duplication, Entry, FirstOutcome, Payment, Status, UnresolvedTransfer, is_undated_message,
};
use super::plan::MAX_READS_IN_FLIGHT;
use crate::added_ids::{AddedIds, parse_original_id};
use crate::output::print_diagnostic;
use crate::session::{Instruction, Session};
use crate::uuid_aliases::OwnIds;

/// The transaction that has consumed an id.
pub struct IdUse {
    pub receipt: SettlementReceipt,
    /// Whether the network still knows it, but would execute a payment with that id and the row's date.
    pub is_lapsed: bool,
    /// Whether it has a later date than the row, and so may hide an earlier use that covers the row's date.
    pub may_hide_use: bool,
}

impl IdUse {
    /// Returns whether a version of `instruction` may have used the id.
    pub fn may_be_version(&self, instruction: Instruction) -> bool {
        self.may_hide_use
            || instruction.may_be_version(&self.receipt.transaction, self.receipt.proof.outcome)
    }
}

/// Returns the use of `id` at the member of `details`, even if it does not cover their business date.
pub async fn find_use(
    session: &Session,
    details: &PaymentDetails,
    id: PaymentId,
) -> Result<Option<IdUse>, ReadError> {
    let member = details.member;
    let (claim, mut newest) = (Claim::Payment { member, id }, None);
    if session.get_business_date(details).is_some() {
        let lookup = session.look_up_claim(claim.clone(), None);
        let Some(settled) = lookup.await? else {
            return Ok(None);
        };
        newest = Some(settled.receipt);
    }
    let receipt = session.find_settlement(claim, details).await?;
    let (is_lapsed, date) = (receipt.is_none(), session.get_business_date(details));
    let retention = session.genesis.parameters.id_retention_days;
    let may_hide_use =
        (newest.iter()).any(|newest| retention.may_hide_use(&newest.transaction, date));
    Ok((receipt.or(newest)).map(|receipt| IdUse {
        receipt,
        is_lapsed,
        may_hide_use,
    }))
}

/// Returns whether the transfer of `payment` has settled under `id`, even if that use has lapsed.
pub async fn has_settled_under_id(
    session: &Session,
    payment: &Payment,
    id: &PaymentId,
) -> Result<bool, ReadError> {
    let used = find_use(session, &payment.details, id.clone()).await?;
    Ok(used.is_some_and(|IdUse { receipt, .. }| {
        receipt.proof.outcome == Outcome::Settled && payment.has_same_transfer(&receipt.transaction)
    }))
}

/// Looks up the ids of `entries`, and sets the status of those that are used.
pub async fn find_by_id(
    session: &Session,
    entries: impl Iterator<Item = &mut Entry>,
) -> Result<(), ReadError> {
    let look_up_entry = async |entry: &mut Entry| {
        let status = match (&entry.payment, &entry.unresolved_transfer) {
            (Some(payment), _) => look_up_payment(session, payment).await?,
            (_, Some(unresolved)) => {
                let (status, payment) = look_up_transfer(session, unresolved, entry).await?;
                entry.payment = payment;
                status
            }
            _ => None,
        };
        // The reason for not sending a row says more than that another payment has its id.
        let is_relevant =
            |status: &Status| entry.is_unsent() || status.is_final() || status.may_be_paid();
        if let Some(status) = status.filter(is_relevant) {
            entry.status = status;
        }
        Ok(())
    };
    stream::iter(entries)
        .map(look_up_entry)
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Sets the status of each of `entries`, which repeat an id and the transfer of an earlier row, if a version
/// before 0.5.0 has paid it under a UETR of its own. Any other outcome may be that of the earlier row.
pub async fn find_by_own_uetr(
    session: &Session,
    entries: impl Iterator<Item = &mut Entry>,
) -> Result<(), ReadError> {
    let look_up_entry = async |entry: &mut Entry| {
        if let Some((payment, added_ids)) = entry.payment.as_ref().zip(entry.status.get_added_ids())
            && let Some(id @ &PaymentId::Uetr(uetr)) = added_ids.ids.first()
            && let Some(used) = find_use(session, &payment.details, id.clone()).await?
            && let first = FirstOutcome::from_receipt(&used.receipt)
            && (first.transaction.get_details()).is_some_and(|other| other.uetr == Some(uetr))
            && let status @ Status::Final { .. } =
                payment.classify_outcome(&session.genesis, &first)
        {
            entry.status = status;
        }
        Ok(())
    };
    stream::iter(entries)
        .map(look_up_entry)
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Looks up every id of each row that would be reported as rejected on the receipt of one of them, since
/// another may lead to a version of it. After a failed lookup, the remaining such rows are reported as unknown.
pub async fn withhold_rejections(session: &Session, entries: &mut [Entry]) {
    let stop_cause = OnceLock::new();
    let check_entry = async |entry: &mut Entry| {
        let is_rejected_by_one_id = matches!(
            entry.status,
            Status::Duplicate(..)
                | Status::Final {
                    is_repeated: true,
                    ..
                }
        ) && !entry.status.may_be_paid();
        let Some(payment) = entry.payment.as_ref().filter(|_| is_rejected_by_one_id) else {
            return;
        };
        if stop_cause.get().is_none() {
            match look_up_payment(session, payment).await {
                Ok(Some(status)) if status.may_be_paid() => return entry.status = status,
                Ok(_) => return,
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

/// Returns the status of `payment` by all of its ids, or `None` if it can be sent as a new payment.
pub async fn look_up_payment(
    session: &Session,
    payment: &Payment,
) -> Result<Option<Status>, ReadError> {
    let (genesis, instruction) = (&session.genesis, payment.get_instruction());
    let today = Day::from_timestamp_ms(jiff::Timestamp::now().as_millisecond().unsigned_abs());
    // A derived id is claimed only while an own id is used, which is then known for every later date.
    let mut may_have_derived_ids =
        (session.get_business_date(&payment.details)).is_some_and(|date| date < today);
    let forgets_ids = !genesis.parameters.id_retention_days.is_unlimited();
    let (mut version, mut rejection): (_, Option<Status>) = (None, None);
    let (own_ids, mut reservation) = (OwnIds::from_payment(instruction, None), None);
    let (mut partial_cancellation, mut used_id_count) = (None, 0);
    for id in instruction.iter_ids() {
        let Some(used) = find_use(session, &payment.details, id).await? else {
            continue;
        };
        may_have_derived_ids = true;
        let is_current = !used.is_lapsed && !used.may_hide_use;
        used_id_count += usize::from(is_current);
        match classify_use(genesis, payment, &used) {
            // The use of the row's other id decides whether an attempt can still settle.
            status
                if is_current
                    && (instruction.describe_partial_cancellation(&used.receipt.transaction))
                        .is_some() =>
            {
                partial_cancellation = Some((status, used.receipt));
            }
            // It names another id of the row, whose use may be the row's own outcome.
            status
                if !used.is_lapsed
                    && own_ids.is_own_reservation(instruction, &used.receipt.transaction) =>
            {
                reservation = Some(status);
            }
            status if status.may_be_paid() && (used.is_lapsed || !forgets_ids) => {
                return Ok(Some(status));
            }
            // Its other id may have lapsed, and must then be renewed.
            status if status.may_be_paid() => version = version.or(Some(status)),
            _ if used.is_lapsed => {}
            status if status.is_final() || rejection.is_none() => rejection = Some(status),
            _ => {}
        }
    }
    if let Some(status) = version.or(reservation) {
        return Ok(Some(status));
    }
    if let Some((status, receipt)) = partial_cancellation {
        if used_id_count < instruction.iter_ids().count() {
            return Ok(Some(status));
        }
        rejection = rejection.or(Some(Status::Final {
            outcome: Outcome::Expired,
            height: receipt.proof.header.height,
            transaction_id: receipt.transaction.get_id(),
            is_repeated: true,
            added_ids: None,
        }));
    }
    if !may_have_derived_ids {
        return Ok(None);
    }
    if let Some(id) = payment.derive_qualified_id()
        && let Some(used) = find_use(session, &payment.details, id).await?
        && let status = classify_use(genesis, payment, &used)
        && status.may_be_paid()
    {
        return Ok(Some(status));
    }
    for marker in instruction.iter_markers() {
        if let Some(used) = find_use(session, &payment.details, marker).await?
            && (instruction.matches_reservation(&used.receipt.transaction)
                || !rejection.as_ref().is_some_and(Status::is_final))
        {
            let subject = "one of its ids was sent with an equal payment, which may be this one";
            return Ok(Some(create_withheld_status(
                genesis, payment, &used, subject,
            )));
        }
    }
    Ok(rejection)
}

/// Returns the status of `payment`, given the use of one of its ids. A lapsed use is never its outcome.
fn classify_use(genesis: &Genesis, payment: &Payment, used: &IdUse) -> Status {
    let status = payment.classify_outcome(genesis, &FirstOutcome::from_receipt(&used.receipt));
    if used.may_hide_use && !status.may_be_paid() {
        let subject = "a transaction with a later date has one of its ids, and may hide its payment \
            from lookups (see `vatrena statement`)";
        return create_withheld_status(genesis, payment, used, subject);
    }
    if !used.is_lapsed || !status.may_be_paid() {
        return status;
    }
    let subject = "an equal payment with an earlier date has one of its ids, and may be this one";
    create_withheld_status(genesis, payment, used, subject)
}

/// Withholds `payment` because of `used`. The reservation of its ids renews those that have lapsed.
pub fn create_withheld_status(
    genesis: &Genesis,
    payment: &Payment,
    used: &IdUse,
    subject: &str,
) -> Status {
    let (instruction, first) = (
        payment.get_instruction(),
        FirstOutcome::from_receipt(&used.receipt),
    );
    let added_ids =
        (instruction.list_added_ids(first.transaction)).map(|added| match used.is_lapsed {
            true => AddedIds {
                ids: instruction.iter_ids().collect(),
                is_lapsed: true,
                ..added
            },
            false => added,
        });
    let description = first.describe_outcome(genesis);
    Status::from_version(added_ids, format_args!("{subject}: {description}"))
}

/// On a network that forgets ids, gives today's date to each row with a past date that is withheld because of
/// another, and adds the ids that have lapsed for today to those that it reserves. Returns whether there is one.
pub async fn redate_withheld_rows(
    session: &Session,
    entries: &mut [Entry],
) -> Result<bool, ReadError> {
    let today = Day::from_timestamp_ms(jiff::Timestamp::now().as_millisecond().unsigned_abs());
    let redate_entry = async |entry: &mut Entry| {
        let (Some(payment), Status::Duplicate(Duplication::PossibleOriginal(added_ids), _)) =
            (&mut entry.payment, &mut entry.status)
        else {
            return Ok(false);
        };
        let details = &mut payment.details;
        if session
            .get_business_date(details)
            .is_none_or(|date| date >= today)
            || !session.can_read_ids(details.member)
        {
            return Ok(false);
        }
        details.business_date = Some(today);
        for id in details.iter_ids() {
            if !added_ids.ids.contains(&id)
                && (find_use(session, details, id.clone()).await?)
                    .is_some_and(|used| used.is_lapsed)
            {
                added_ids.ids.push(id);
            }
        }
        Ok(true)
    };
    (stream::iter(entries).map(redate_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_fold(false, async |has_any, is_redated| Ok(has_any || is_redated))
        .await
}

/// Looks up the transaction of `entry`, whose accounts cannot be determined today, as after a change of the
/// directory or at another member. If it may have been paid, the result has it with the accounts of then.
async fn look_up_transfer(
    session: &Session,
    UnresolvedTransfer {
        transfer,
        members,
        lacks_accounts,
    }: &UnresolvedTransfer,
    entry: &Entry,
) -> Result<(Option<Status>, Option<Payment>), ReadError> {
    let Some(details) = &transfer.details else {
        return Ok((None, None));
    };
    let (mut rejection, mut unreadable_member) = (None, None);
    for id in details.iter_ids() {
        for &member in members {
            let claim = Claim::Payment {
                member,
                id: id.clone(),
            };
            let receipt = match session.find_settlement(claim, details).await {
                Err(error) if error.is_access_denied() => {
                    unreadable_member = Some(session.genesis.validators[member].name);
                    continue;
                }
                result => result?,
            };
            let first = receipt.as_ref().map(FirstOutcome::from_receipt);
            match first.and_then(|first| {
                classify_transfer(&session.genesis, transfer, *lacks_accounts, &first)
            }) {
                Some((status, payment)) if status.may_be_paid() => {
                    return Ok((Some(status), Some(payment)));
                }
                found => rejection = rejection.or(found.map(|(status, _)| status)),
            }
        }
    }
    let Some(member) = unreadable_member else {
        return Ok((rejection, None));
    };
    let description = format!(
        "the credential cannot read whether {member} has paid it; ask the debtor's bank.          It is not sent here: {}",
        entry.status.get_reason().unwrap_or_default()
    );
    let status = Status::Duplicate(Duplication::Possible, description.into());
    Ok((Some(status), None))
}

/// Looks up each row that names no payer at the other members for whose settlement account the client has a
/// key. An earlier directory may have given the debtor agent's id to one of them.
pub async fn find_at_other_members(
    session: &Session,
    entries: &mut [Entry],
) -> Result<(), ReadError> {
    let genesis = &session.genesis;
    let members = Vec::from_iter(session.iter_settlement_signers().map(|(member, _)| member));
    let look_up_entry = async |entry: &mut Entry| {
        let Some(payment) = (entry.payment.as_ref()).filter(|_| entry.is_unsent_or_refused())
        else {
            return Ok(());
        };
        let own = &payment.details;
        for &member in members
            .iter()
            .filter(|&&member| payment.has_derived_payer && member != own.member)
        {
            for id in own.iter_ids() {
                if let Some(receipt) = session
                    .find_settlement(Claim::Payment { member, id }, own)
                    .await?
                    && let status =
                        payment.classify_outcome(genesis, &FirstOutcome::from_receipt(&receipt))
                    && (receipt.transaction.get_details())
                        .is_some_and(|other| other.debtor_agent == own.debtor_agent)
                    && status.may_be_paid()
                {
                    entry.status = status;
                    return Ok(());
                }
            }
        }
        Ok(())
    };
    stream::iter(entries)
        .map(look_up_entry)
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns the status and the payment of `transfer`, or `None` if `first` differs from it in an account or in the amount.
fn classify_transfer(
    genesis: &Genesis,
    transfer: &Transfer,
    [lacks_payer, lacks_payee]: [bool; 2],
    first: &FirstOutcome,
) -> Option<(Status, Payment)> {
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
        details: Box::new(PaymentDetails {
            member: other.member,
            ..*transfer.details.clone()?
        }),
        has_derived_payer: false,
        has_derived_payee: false,
        accepts_any_title: false,
        earlier_sources: Default::default(),
        original_id: None,
        is_deferred: false,
    };
    if !payment.has_same_transfer(first.transaction) {
        return None;
    }
    // An account that the row does not name is the first payment's only if that is the settlement account
    // of the same agent.
    let agents = transfer.agents.as_deref();
    let is_same_agent = |account, ids: Option<&Vec<RoutingId>>, agent: &Option<RoutingId>| {
        genesis.find_settling_member(account).is_some()
            && (ids.zip(agent.as_ref())).is_some_and(|(ids, agent)| ids.contains(agent))
    };
    let is_payer_named = transfer.payer.is_some()
        || lacks_payer
            && is_same_agent(
                body.payer,
                agents.map(|agents| &agents.debtor),
                &other.debtor_agent,
            );
    let is_payee_named = transfer.payee.is_some()
        || lacks_payee
            && is_same_agent(
                payee,
                agents.map(|agents| &agents.creditor),
                &other.creditor_agent,
            );
    let are_accounts_named = is_payer_named && is_payee_named;
    let status = match payment.classify_outcome(genesis, first) {
        Status::Final {
            outcome: Outcome::Settled,
            ..
        } if !are_accounts_named => Status::from_version(
            payment.get_instruction().list_added_ids(first.transaction),
            format_args!(
                "its id is that of a payment which may be this one: {}",
                first.describe_outcome(genesis)
            ),
        ),
        status => status,
    };
    Some((status, payment))
}

/// Returns the payment that version 0.2.0 settled under one of `ids` other than the reference of `details`,
/// with the name of that id.
async fn find_substitute_use(
    session: &Session,
    details: &PaymentDetails,
    ids: &TransferIds,
) -> Result<Option<(&'static str, SettlementReceipt)>, ReadError> {
    for (id_name, reference) in ids.iter_legacy_references() {
        if details.reference.as_ref() != Some(&reference)
            && let Some(used) = find_use(session, details, PaymentId::Reference(reference)).await?
            && let Some(other) = used.receipt.transaction.get_details()
            && used.receipt.proof.outcome == Outcome::Settled
            && is_undated_message(other)
            && (id_name == "TxId"
                || other.uetr.is_none() && other.end_to_end_id == ids.get_legacy_end_to_end_id())
        {
            return Ok(Some((id_name, used.receipt)));
        }
    }
    Ok(None)
}

/// Returns the status of `payment` if it has settled under one of its own ids, or if an earlier run has withheld
/// it for `substitute`, which may then be the payment of another row.
async fn find_recorded_status(
    session: &Session,
    payment: &Payment,
    substitute: &Transaction,
) -> Result<Option<Status>, ReadError> {
    let member = payment.details.member;
    for id in payment.details.iter_ids() {
        if let Some(used) = find_use(session, &payment.details, id).await?
            && let status = classify_use(&session.genesis, payment, &used)
            && status.may_be_paid()
            && (status.is_final()
                || parse_original_id(&used.receipt.transaction)
                    .is_some_and(|id| substitute.has_claim(&Claim::Payment { member, id })))
        {
            return Ok(Some(status));
        }
    }
    Ok(None)
}

/// Returns why a row without valid accounts or amount may be a payment of version 0.2.0.
async fn find_substitute_cause(
    session: &Session,
    unresolved: &UnresolvedTransfer,
    ids: &TransferIds,
) -> Result<Option<String>, ReadError> {
    let mut details = unresolved.transfer.details.clone().unwrap_or_default();
    let mut denial_cause = None;
    for &member in &unresolved.members {
        details.member = member;
        match find_substitute_use(session, &details, ids).await {
            Ok(None) => {}
            Ok(Some((id_name, receipt))) => {
                return Ok(Some(format!(
                    "a payment of version 0.2.0 has its {id_name}, and may be this one: {}",
                    FirstOutcome::from_receipt(&receipt).describe_outcome(&session.genesis)
                )));
            }
            Err(error) if error.is_access_denied() => {
                denial_cause = Some(format!(
                    "the credential cannot read whether {} has paid it; ask the debtor's bank",
                    session.genesis.validators[member].name
                ));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(denial_cause)
}

/// Finds the transactions that version 0.2.0 paid under a reference that this version does not give them. That
/// version also paid rows that are invalid today, or that repeat an `InstrId`.
pub async fn find_by_substitute_id(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
) -> Result<(), ReadError> {
    let look_up_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        if let Some(payment) = &entry.payment {
            let Some((id_name, receipt)) =
                find_substitute_use(session, &payment.details, ids).await?
            else {
                return Ok(());
            };
            let first = FirstOutcome::from_receipt(&receipt);
            let status = (find_recorded_status(session, payment, first.transaction).await?)
                .unwrap_or_else(|| payment.classify_substitute(&session.genesis, &first, id_name));
            if entry.is_unsent_or_refused() || status.is_final() {
                entry.status = status;
            }
        } else if let Some(unresolved) = &entry.unresolved_transfer
            && entry.is_unsent_or_refused()
            && let Some(cause) = find_substitute_cause(session, unresolved, ids).await?
        {
            // The row may have an outcome under its own ids.
            find_by_id(session, std::iter::once(&mut *entry)).await?;
            if !entry.status.may_be_paid() {
                entry.withhold_row(cause);
            }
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

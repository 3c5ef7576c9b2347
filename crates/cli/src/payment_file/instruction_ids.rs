//! Keeps a transaction from being paid both with and without its `UETR` and `TxId`.
//!
//! Without those, it claims its `InstrId`. With them it cannot, since senders repeat an `InstrId`. So
//! every transaction first reserves its `InstrId`, within its `EndToEndId`, for one of the two kinds, and
//! only that kind is sent. The ledger executes the first reservation alone, so no read decides this.
//!
//! Every customer of a member can make that reservation. So one for transactions with only an `InstrId`
//! binds only its own payer, and any other payer goes on to a reservation of its own.
//!
//! An edit may also change the `EndToEndId` or the payer. So a second reservation, which binds every payer,
//! has the `InstrId` within the payee and the amount. It also names [its holder](super::instruction_holders).

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{Message, TransferIds};
use vatrena_types::{
    AccountId, Claim, Day, Outcome, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
};

use super::RunOptions;
use super::identity::derive_reference;
use super::instruction_holders::{
    Holder, TransferReservation, derive_transfer_reference, has_sole_id,
};
use super::lookups::{find_use, has_settled_under_id, look_up_payment, redate_withheld_rows};
use super::moved_ids::{
    assign_original_ids, iter_instruction_ids, withhold_ids_moved_within_file, withhold_moved_ids,
};
use super::payment::{Duplication, Entry, FirstOutcome, Payment, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::send::{LOOKUP_PERMITS, MAX_PAYMENTS_IN_FLIGHT};
use super::uuid_references::{UuidPhase, defer_rows, reserve_uuid_references};
use crate::output::print_diagnostic;
use crate::session::Session;

/// Within what an `InstrId` is reserved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ReservationScope {
    EndToEndId,
    Transfer,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct ReservationKey {
    scope: ReservationScope,
    payer: AccountId,
    member: ValidatorIndex,
    reference: Reference,
    business_date: Option<Day>,
}

/// What the ledger has for a [`ReservationKey`].
struct ReservationState {
    /// The holder of the reservation that binds the payer. If there was none, it is the first row with the key.
    holder: Holder,
    /// Whether another payer has one for transactions with only an `InstrId`.
    has_other_payer: bool,
    /// Whether the ledger has the reservation.
    is_reserved: bool,
}

/// The indexes of the refused rows, which have only read their `InstrId`s. Any later step may withhold one.
pub struct UnreservedRows(HashSet<usize>);

impl UnreservedRows {
    fn from_entries(entries: &[Entry]) -> Self {
        Self(
            (0..entries.len())
                .filter(|&index| is_refused(&entries[index]))
                .collect(),
        )
    }

    /// Iterates over the rows that may be paid, and so must not be reported before [`Self::reserve_withheld_rows`].
    pub fn iter_withheld_rows<'a>(
        &self,
        entries: &'a mut [Entry],
    ) -> impl Iterator<Item = &'a mut Entry> {
        (entries.iter_mut().enumerate())
            .filter(|(index, entry)| self.0.contains(index) && entry.status.may_be_paid())
            .map(|(_, entry)| entry)
    }

    /// Reserves the `InstrId` of each row that has been withheld since the last call, whichever step did that.
    pub async fn reserve_withheld_rows(
        &mut self,
        session: &Arc<Session>,
        plan: &mut Plan,
        messages: &[Message],
        options: RunOptions<'_>,
    ) -> Result<()> {
        if options.is_dry_run || self.iter_withheld_rows(&mut plan.entries).next().is_none() {
            return Ok(());
        }
        stream::iter(self.iter_withheld_rows(&mut plan.entries))
            .map(|entry| assign_original_holder(session, entry))
            .buffer_unordered(MAX_READS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        let (scope, is_selected) = (ReservationScope::Transfer, |index| self.0.contains(&index));
        reserve_in_scope(session, plan, messages, scope, options, is_selected).await?;
        self.0.retain(|&index| is_refused(&plan.entries[index]));
        Ok(())
    }

    /// Withholds the refused rows whose references are reserved, before an unsent row can take their `InstrId`s.
    async fn withhold_moved_rows(
        &mut self,
        session: &Arc<Session>,
        plan: &mut Plan,
        messages: &[Message],
        options: RunOptions<'_>,
    ) -> Result<()> {
        withhold_moved_ids(session, plan, messages, options, is_refused).await?;
        self.reserve_withheld_rows(session, plan, messages, options)
            .await
    }
}

/// Makes the original of a withheld row the holder of that row's `InstrId`, if it is paid or can be. Another
/// transfer may have the row's own id, which would release the reservation to the next row of the file.
async fn assign_original_holder(session: &Session, entry: &mut Entry) -> Result<()> {
    if let Some(payment) = &mut entry.payment
        && let Status::Duplicate(Duplication::PossibleOriginal(added_ids), _) = &entry.status
        && (find_use(session, &payment.details, added_ids.original_id.clone()).await?)
            .is_none_or(|used| used.may_be_version(payment.get_instruction()))
    {
        payment.original_id = Some(added_ids.original_id.clone().into());
    }
    Ok(())
}

/// Like [`assign_original_holder`], for a row that was withheld before any reservation. It applies only if the
/// original has settled, and the use of the row's own id would release the reservation.
async fn assign_settled_holder(session: &Session, entry: &mut Entry) -> Result<()> {
    if let Some(payment) = &mut entry.payment
        && let Status::Duplicate(Duplication::PossibleOriginal(added_ids), _) = &entry.status
        && session.can_read_ids(payment.details.member)
        && let Some(own_id) = payment.details.iter_ids().next()
        && (find_use(session, &payment.details, own_id).await?)
            .is_some_and(|used| !used.is_lapsed && !used.may_be_version(payment.get_instruction()))
        && has_settled_under_id(session, payment, &added_ids.original_id).await?
    {
        payment.original_id = Some(added_ids.original_id.clone().into());
    }
    Ok(())
}

/// Reserves the `InstrId` of each row that will be sent or may have settled, and sets the status of each row
/// whose `InstrId` is reserved for another one. For a refused row, and in a dry run, it only looks.
pub async fn reserve_instruction_ids(
    session: &Arc<Session>,
    plan: &mut Plan,
    messages: &[Message],
    options: RunOptions<'_>,
) -> Result<UnreservedRows> {
    if !session.genesis.parameters.id_retention_days.is_unlimited() {
        withhold_lapsed_rows(session, plan, messages).await?;
    }
    withhold_ids_moved_within_file(session, &mut plan.entries, messages).await?;
    assign_original_ids(&mut plan.entries, messages);
    let rows = plan.entries.iter_mut().zip(iter_instruction_ids(messages));
    stream::iter(rows.filter(|(entry, id)| id.is_some() && entry.status.get_added_ids().is_some()))
        .map(|(entry, _)| assign_settled_holder(session, entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect::<()>()
        .await?;
    let mut unreserved_rows = UnreservedRows::from_entries(&plan.entries);
    unreserved_rows
        .withhold_moved_rows(session, plan, messages, options)
        .await?;
    // One after the other, so that two concurrent runs do not each obtain one reservation. A row
    // that the second scope withholds must hold the first.
    for scope in [ReservationScope::Transfer, ReservationScope::EndToEndId] {
        reserve_in_scope(session, plan, messages, scope, options, |_| true).await?;
    }
    unreserved_rows
        .withhold_moved_rows(session, plan, messages, options)
        .await?;
    withhold_moved_ids(session, plan, messages, options, |_| true).await?;
    // The `InstrId` of a refused row may be a reference that this run has just reserved.
    let refused_rows = UnreservedRows::from_entries(&plan.entries);
    let is_selected = |index| refused_rows.0.contains(&index);
    let scope = ReservationScope::Transfer;
    reserve_in_scope(session, plan, messages, scope, options, is_selected).await?;
    defer_rows(&mut plan.entries, messages);
    let phase = UuidPhase::AfterInstructionIds;
    reserve_uuid_references(session, plan, messages, phase, options.is_dry_run).await?;
    unreserved_rows
        .reserve_withheld_rows(session, plan, messages, options)
        .await?;
    // An id that is still used for a row's past date may have lapsed for today, and must then be renewed.
    if !options.is_dry_run && redate_withheld_rows(session, &mut plan.entries).await? {
        reserve_in_scope(session, plan, messages, scope, options, |_| true).await?;
    }
    Ok(unreserved_rows)
}

/// Withholds each row whose `InstrId` was reserved for an equal transfer under a date that has lapsed.
async fn withhold_lapsed_rows(
    session: &Session,
    plan: &mut Plan,
    messages: &[Message],
) -> Result<()> {
    let check_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        if !entry.status.may_be_paid()
            && let Some((payment, instruction_id, key)) =
                derive_key(session, entry, ids, ReservationScope::Transfer)
        {
            let reservation = TransferReservation {
                payment,
                instruction_id: &instruction_id,
                reference: &key.reference,
            };
            if let Some(status) = reservation.find_lapsed_holder(session).await? {
                entry.status = status;
            }
        }
        Ok(())
    };
    let ids = messages.iter().flat_map(|message| &message.transfers);
    (stream::iter(plan.entries.iter_mut().zip(ids)).map(check_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Makes or reads the reservation within `scope` of each row whose index `is_selected`.
async fn reserve_in_scope(
    session: &Arc<Session>,
    plan: &mut Plan,
    messages: &[Message],
    scope: ReservationScope,
    options: RunOptions<'_>,
    is_selected: impl Fn(usize) -> bool,
) -> Result<()> {
    let iter_ids = || messages.iter().flat_map(|message| &message.transfers);
    let payers = &plan.payers;
    let get_secret_key = |entry: &Entry, payment: &Payment| {
        let is_reserving = !options.is_dry_run && !is_refused(entry);
        get_payer_key(payers, payment.payer)
            .ok()
            .filter(|_| is_reserving)
    };
    let (mut reservations, mut lookups) = (HashMap::new(), HashMap::new());
    // A refused row holds no reservation against a valid one, nor a withheld row against its original.
    let mut original_ids = HashMap::new();
    for takes_refused_rows in [false, true] {
        for (index, (entry, ids)) in plan.entries.iter().zip(iter_ids()).enumerate() {
            if is_selected(index)
                && is_refused(entry) == takes_refused_rows
                && let Some((payment, instruction_id, key)) = derive_key(session, entry, ids, scope)
            {
                let is_original = |id: &&PaymentId| {
                    entry.is_unsent() && payment.details.iter_ids().any(|own| own == **id)
                };
                if original_ids.get(&key).is_some_and(is_original) {
                    original_ids.remove(&key);
                    reservations.remove(&key);
                    lookups.remove(&key);
                }
                if reservations.contains_key(&key) {
                    continue;
                }
                if let Status::Duplicate(Duplication::PossibleOriginal(added_ids), _) =
                    &entry.status
                {
                    original_ids
                        .entry(key.clone())
                        .or_insert(&added_ids.original_id);
                }
                let secret_key = get_secret_key(entry, payment);
                let requests = match secret_key {
                    Some(_) => &mut reservations,
                    None => &mut lookups,
                };
                // A row whose TxId is its InstrId only reads the first reservation, as for any reference.
                let secret_key = secret_key.filter(|_| {
                    has_sole_id(&payment.details)
                        || payment.details.reference.as_ref() != Some(&instruction_id)
                });
                (requests.entry(key)).or_insert((payment, secret_key, takes_refused_rows));
            }
        }
    }
    let mut states = HashMap::new();
    for (requests, concurrency) in [
        (lookups, MAX_READS_IN_FLIGHT),
        (reservations, MAX_PAYMENTS_IN_FLIGHT),
    ] {
        let resolve_key = async |(key, request): (_, (&Payment, Option<&SigningKey>, bool))| {
            let (payment, secret_key, is_refused) = request;
            let (own, secret_key) = (Holder::from_payment(payment), secret_key.cloned());
            let task = resolve_reservation(session.clone(), key, own, secret_key, is_refused);
            tokio::spawn(task).await?
        };
        let mut results = (stream::iter(requests).map(resolve_key)).buffer_unordered(concurrency);
        while let Some((key, state)) = results.try_next().await? {
            states.insert(key, state);
        }
    }

    let update_entry = async |(entry, ids): (&mut Entry, &TransferIds)| {
        let Some((payment, instruction_id, key)) = derive_key(session, entry, ids, scope) else {
            return Ok(());
        };
        let (state, has_status) = (states[&key].as_ref(), entry.status.may_be_paid());
        if has_status
            && !options.is_dry_run
            && state.is_some_and(|state| !state.is_reserved)
            && payment.details.reference.as_ref() != Some(&instruction_id)
            && let Err(cause) = get_payer_key(payers, payment.payer)
        {
            print_diagnostic(format_args!(
                "line {}: its InstrId cannot be reserved: {cause}",
                entry.line
            ));
            entry.status = Status::Unknown;
            return Ok(());
        }
        let mut status = None;
        if let Some(state) = state.filter(|_| !has_status) {
            status = find_status(session, payment, &instruction_id, state).await?;
        }
        if scope == ReservationScope::Transfer && status.is_none() {
            let reservation = TransferReservation {
                payment,
                instruction_id: &instruction_id,
                reference: &key.reference,
            };
            let (secret_key, is_unpaid) = (
                get_secret_key(entry, payment),
                options.is_unpaid_before_upgrade,
            );
            status = match state.map(|state| state.holder.clone()) {
                Some(holder) => {
                    (reservation.follow_holders(session, holder, secret_key, is_unpaid)).await?
                }
                None => {
                    (reservation.follow_payer_successor(session, secret_key, is_unpaid)).await?
                }
            };
            if status.is_none() && !has_status {
                status = reservation.find_unreserved_payment(session).await?;
            }
        }
        if let Some(status) = status.filter(|_| !has_status) {
            // The row may have an outcome of its own.
            let own_status = look_up_payment(session, payment).await?;
            let is_own = |own: &Status| own.is_final() || own.may_be_paid();
            entry.status = own_status.filter(is_own).unwrap_or(status);
        }
        Ok(())
    };
    let rows = (plan.entries.iter_mut().zip(iter_ids()).enumerate())
        .filter_map(|(index, row)| is_selected(index).then_some(row));
    (stream::iter(rows).map(update_entry))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns whether the row is not sent, and is rejected unless its `InstrId` leads to a version of it.
pub fn is_refused(entry: &Entry) -> bool {
    matches!(entry.status, Status::Refused(_) | Status::Duplicate(..))
        && !entry.status.may_be_paid()
}

/// Returns the reference that reserves `instruction_id` within `end_to_end_id`.
pub fn derive_end_to_end_reference(instruction_id: &Reference, end_to_end_id: &str) -> Reference {
    derive_reference("instrid", &encode(&(instruction_id, end_to_end_id)))
}

fn create_claim(member: ValidatorIndex, reference: Reference) -> Claim {
    let id = PaymentId::Reference(reference);
    Claim::Payment { member, id }
}

/// Returns the payment, the `InstrId` and the reservation of a row that needs one.
fn derive_key<'a>(
    session: &Session,
    entry: &'a Entry,
    ids: &TransferIds,
    scope: ReservationScope,
) -> Option<(&'a Payment, Reference, ReservationKey)> {
    let is_reserving = match &entry.status {
        _ if entry.is_unsent() || is_refused(entry) => true,
        Status::Final { outcome, .. } => *outcome == Outcome::Settled,
        status => scope == ReservationScope::Transfer && status.get_added_ids().is_some(),
    };
    let is_readable = |payment: &&Payment| session.can_read_ids(payment.details.member);
    let payment = (entry.payment.as_ref())
        .filter(|payment| is_reserving && (entry.is_unsent() || is_readable(payment)))?;
    let (details, instruction_id) = (&payment.details, ids.parse_instruction_id()?);
    // A TxId that equals the InstrId claims it against a transaction with only the InstrId.
    if scope == ReservationScope::EndToEndId
        && !has_sole_id(details)
        && details.reference.as_ref() == Some(&instruction_id)
    {
        return None;
    }
    let reference = match scope {
        ReservationScope::EndToEndId => {
            derive_end_to_end_reference(&instruction_id, &details.end_to_end_id)
        }
        ReservationScope::Transfer => {
            derive_transfer_reference(payment.get_instruction(), &instruction_id)
        }
    };
    let key = ReservationKey {
        scope,
        payer: payment.payer,
        member: details.member,
        reference,
        business_date: session.get_business_date(details),
    };
    Some((payment, instruction_id, key))
}

/// Finds the reservation that binds the payer of `key`. If there is none, `own` makes it with `secret_key`.
/// A dry run, which has no key, goes on as if it had, unless `own` `is_refused`.
async fn resolve_reservation(
    session: Arc<Session>,
    key: ReservationKey,
    own: Holder,
    secret_key: Option<SigningKey>,
    is_refused: bool,
) -> Result<(ReservationKey, Option<ReservationState>)> {
    let (mut reference, mut has_other_payer) = (key.reference.clone(), false);
    let _permit = match secret_key {
        Some(_) => None,
        None => Some(LOOKUP_PERMITS.acquire().await?),
    };
    let (holder, is_reserved) = loop {
        let details = PaymentDetails {
            member: key.member,
            reference: Some(reference.clone()),
            business_date: key.business_date,
            ..PaymentDetails::default()
        };
        match (own.reserve_reference(&session, details, secret_key.as_ref())).await? {
            None if is_refused && !has_other_payer => return Ok((key, None)),
            None => break (own, secret_key.is_some()),
            Some(holder)
                if !holder.is_sole_id
                    || key.scope == ReservationScope::Transfer
                    || holder.payer == key.payer =>
            {
                break (holder, true);
            }
            Some(_) => has_other_payer = true,
        }
        reference = derive_reference("instrid-payer", &encode(&(reference, key.payer)));
    };
    let state = ReservationState {
        holder,
        has_other_payer,
        is_reserved,
    };
    Ok((key, Some(state)))
}

/// Returns the status of `payment` if a transaction of the other kind has settled or can settle.
async fn find_status(
    session: &Session,
    payment: &Payment,
    instruction_id: &Reference,
    state: &ReservationState,
) -> Result<Option<Status>> {
    let (own, holder) = (&payment.details, &state.holder);
    let is_other_kind = holder.is_sole_id != has_sole_id(own)
        && !holder.shares_claim(payment.get_instruction(), instruction_id);
    if !is_other_kind && (has_sole_id(own) || !state.has_other_payer) {
        return Ok(None);
    }
    let claim = create_claim(own.member, instruction_id.clone());
    if !has_sole_id(own)
        && let Some(receipt) = session.find_settlement(claim, own).await?
    {
        let (first, payer) = (
            FirstOutcome::from_receipt(&receipt),
            receipt.transaction.get_body().payer,
        );
        // A payer whose key is elsewhere belongs to another sender, whose `InstrId`s are its own.
        let has_same_sender_ids = (payer == payment.payer
            || session.keys.check_key_exists(payer).is_ok())
            && (first.transaction.get_details())
                .is_some_and(|other| other.end_to_end_id == own.end_to_end_id);
        let has_same_operation =
            first.transaction.get_body().operation == payment.get_instruction().operation;
        let is_paid =
            first.outcome == Outcome::Settled && (has_same_sender_ids || has_same_operation);
        return Ok(is_paid.then(|| {
            match payment.classify_substitute(&session.genesis, &first, "InstrId") {
                Status::Duplicate(_, description) => {
                    let mut added_ids = payment.get_instruction().list_added_ids(first.transaction);
                    // Another transfer has the InstrId, so this reserves its marker.
                    if let Some(added) = &mut added_ids
                        && !payment.has_same_transfer(first.transaction)
                    {
                        added.ids.push(PaymentId::Reference(instruction_id.clone()));
                    }
                    Status::Duplicate(Duplication::from_added_ids(added_ids), description)
                }
                status => status,
            }
        }));
    }
    let other_ids = if has_sole_id(own) { "with" } else { "without" };
    Ok(is_other_kind.then(|| {
        Status::from_version(
            Some(holder.list_added_ids(payment.get_instruction(), instruction_id)),
            format_args!(
                "a transaction {other_ids} a UETR or a TxId has its InstrId, and may be this \
                 one; rerun that file to see its outcome"
            ),
        )
    }))
}

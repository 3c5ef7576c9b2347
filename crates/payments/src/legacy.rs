//! Recognizes what releases before 0.6.0 have stored. Nothing here creates a transaction.
//!
//! Two rules of the ledger keep their payments from being repeated: their claims stay in force, and the
//! activation moves the horizon past every date that they could pay. Releases 0.1.0 and 0.2.0 recorded too
//! few ids for the first rule, and an undated file or one that 0.1.0 paid escapes the second, so this module
//! also refuses files.

use std::ops::{Range, RangeInclusive};

use anyhow::{Result, ensure};
use vatrena_types::{
    AccountId, Day, Digest, Directory, Genesis, Operation, PaymentDetails, RoutingId,
    SequenceRange, SettlementReceipt, Transaction, encode,
};

use crate::binding::derive_reference;
use crate::payment::{SOURCE_ATTRIBUTE, find_stated_date, get_attribute};
use crate::{Accounts, Payment, PaymentKind, Plan};

/// No release before 0.3.0 can use a network with this genesis version or a later one.
const FIRST_VERSION_WITH_ALL_IDS: u32 = 3;
/// The remittance with which releases 0.3.0 to 0.5.0 consumed the first sequence of a file's name.
const NAME_RESERVATION_REMITTANCE: &[u8] = b"a file that version 0.1.0 must not pay";
/// Where release 0.1.0 started the sequences of a file.
const FIRST_SEQUENCES: Range<u64> = 100_000_000_000_000..999_000_000_000_000;
/// An interrupted run of release 0.1.0 left gaps of at most as many sequences as it had payments in flight.
const MAX_SEQUENCE_GAP: u64 = 8_192;

/// Returns whether a release before 0.6.0 can have signed `transaction`. None of them encrypted a payload.
pub(crate) fn may_be_of_earlier_release(transaction: &Transaction) -> bool {
    let header = transaction.get_payment_header();
    !transaction.is_version_6() && !header.is_some_and(|header| header.has_sealed_payload)
}

/// Returns whether `holder`, whose format has no mandatory business date, is of the period of `payment`.
pub(crate) fn has_same_period(
    payment: &Payment,
    holder: &SettlementReceipt,
    genesis_version: u32,
) -> bool {
    let (date, details) = (
        payment.details.business_date,
        holder.transaction.get_details(),
    );
    if let Some(recorded_date) = details.and_then(find_stated_date) {
        return date == Some(recorded_date);
    }
    let source = details.and_then(|details| get_attribute(details, SOURCE_ATTRIBUTE));
    // A batch or a file can be sent for another date, whereas a message states its own.
    if source.is_some()
        && source == get_attribute(&payment.details, SOURCE_ATTRIBUTE)
        && (date.is_none() || payment.sequence.is_none())
    {
        return true;
    }
    match date {
        None => payment.has_compatible_source(&holder.transaction),
        // The first two releases did not record the date that a row had.
        Some(date) => {
            genesis_version >= FIRST_VERSION_WITH_ALL_IDS
                && date == Day::from_timestamp_ms(holder.proof.header.timestamp_ms)
        }
    }
}

/// Returns whether the reason of the follow-up `stored` is a proprietary one of `document`. Releases before 0.8.0
/// took that for an ISO code if it had the form of one.
pub(crate) fn has_proprietary_reason(document: &str, stored: PaymentKind) -> bool {
    (stored.get_reason()).is_some_and(|reason| {
        document.contains(&format!("<Rsn><Prtry>{}</Prtry></Rsn>", reason.as_str()))
    })
}

/// Returns whether `transaction` holds an id on behalf of a payment with other ids, or of a file.
pub(crate) fn is_reservation(transaction: &Transaction) -> bool {
    transaction.get_body().operation == Operation::ReserveId
}

/// Returns the id with which releases 0.4.0 and 0.5.0 reserved the `InstrId` of `payment` within its payee and amount,
/// if they can have run the network. They did not claim an `InstrId` beside another id.
pub fn find_instruction_reservation(payment: &Payment, genesis: &Genesis) -> Option<Payment> {
    genesis.get_rules().activation_height?;
    let content = (
        payment.details.instruction_id.as_ref()?,
        payment.transfer?.to_operation(),
    );
    let details = PaymentDetails {
        member: payment.details.member,
        reference: Some(derive_reference(
            "instrid-transfer",
            &encode(&content),
            None,
        )),
        business_date: payment.details.business_date,
        ..PaymentDetails::default()
    };
    Some(Payment {
        details: details.into(),
        ..Payment::default()
    })
}

/// Returns whether release 0.1.0 or 0.2.0 can have run the network.
pub fn may_lack_ids(genesis: &Genesis) -> bool {
    genesis.version < FIRST_VERSION_WITH_ALL_IDS
}

/// Returns whether release 0.1.0, which had no ids and no reserved account names, can have run the network.
pub fn is_first_release_network(genesis: &Genesis) -> bool {
    genesis.version == 1
}

/// Fails if a row of `plan` has ids and no date, and may have been paid without those ids.
pub(crate) fn check_undated_rows(plan: &Plan, genesis: &Genesis) -> Result<()> {
    let is_undated =
        |payment: &Payment| payment.sequence.is_none() && payment.details.business_date.is_none();
    ensure!(
        !may_lack_ids(genesis) || !plan.rows.iter().any(|row| is_undated(&row.payment)),
        "a version before 0.3.0 launched this network and recorded too few ids, so nothing shows whether it \
         paid this undated file; if `vatrena statement` shows that no version before 0.6.0 has paid a row \
         of it, pass --unpaid-before-upgrade; nothing was sent"
    );
    Ok(())
}

/// Returns whether release 0.1.0 may have made `payment`, although the ledger would execute it at `now_ms`. That
/// release recorded no ids and ignored business dates, so neither a claim nor the horizon protects its payments.
pub fn may_be_unrecorded(payment: &Payment, genesis: &Genesis, now_ms: u64) -> bool {
    let date = payment.details.business_date;
    // Release 0.2.0 did not claim an `InstrId` beside an `EndToEndId`.
    let lacks_claim = payment.details.uetr.is_none() && payment.details.reference.is_none();
    (is_first_release_network(genesis) || may_lack_ids(genesis) && lacks_claim && payment.has_ids())
        && payment.sequence.is_none()
        && genesis.get_rules().check_date(date, now_ms).is_ok()
}

/// Fails if a row of `plan` [may be unrecorded](may_be_unrecorded).
pub(crate) fn check_accepted_dates(plan: &Plan, genesis: &Genesis, now_ms: u64) -> Result<()> {
    ensure!(
        !plan
            .rows
            .iter()
            .any(|row| may_be_unrecorded(&row.payment, genesis, now_ms)),
        "a version before 0.3.0 launched this network and recorded too few ids, so nothing shows whether it \
         paid this file; if `vatrena statement` shows that no version before 0.6.0 has paid a row of it, \
         pass --unpaid-before-upgrade; nothing was sent"
    );
    Ok(())
}

/// Returns a routing id of the member whose settlement account has the name `payee`, if another member can
/// have opened that account. With it as the creditor agent, the ledger checks who holds the account.
pub fn find_settling_agent(
    genesis: &Genesis,
    directory: &Directory,
    payee: AccountId,
) -> Option<RoutingId> {
    let member =
        is_first_release_network(genesis).then(|| genesis.find_settling_member(payee))??;
    directory.members[member].routing_ids.first().cloned()
}

/// Used sequences at the position where release 0.1.0 put the rows of a batch id or a `MsgId`.
pub struct NamedSequences<'a> {
    pub payer: AccountId,
    pub range: SequenceRange,
    name: &'a str,
}

impl NamedSequences<'_> {
    /// Fails unless the range is only the reservation of a later release. `first` has its first sequence.
    pub fn check_unpaid(&self, first: Option<&Transaction>) -> Result<()> {
        let Self { payer, range, name } = self;
        let is_unpaid = first.is_some_and(|transaction| {
            matches!(
                transaction.get_body().operation,
                Operation::Pay { amount: 0, .. }
            ) && transaction.get_remittance() == NAME_RESERVATION_REMITTANCE
        });
        ensure!(
            range.first == range.last && is_unpaid,
            "version 0.1.0 made payments of {payer} under the name {name:?} and recorded no ids; see \
             `vatrena statement {payer}`, and send the rows that it lacks under a new batch id or MsgId; \
             nothing was sent"
        );
        Ok(())
    }
}

/// Lists the sequences that the payers of `plan` have used under its batch id or its `MsgId`s.
pub fn list_named_sequences<'a>(
    plan: &'a Plan,
    accounts: &Accounts,
    genesis: &Genesis,
) -> Vec<NamedSequences<'a>> {
    if !is_first_release_network(genesis) {
        return Vec::new();
    }
    let message_ids = plan
        .iter_row_messages()
        .map(|message| message.map(|message| &*message.id));
    let mut names = std::collections::BTreeSet::new();
    for (row, message_id) in plan.rows.iter().zip(message_ids) {
        if let Some(transfer) = row
            .payment
            .transfer
            .filter(|_| row.payment.sequence.is_none())
        {
            let row_names = plan
                .options
                .batch_id
                .as_deref()
                .into_iter()
                .chain(message_id);
            names.extend(row_names.map(|name| (transfer.payer, name)));
        }
    }
    let list_ranges = |(payer, name)| {
        let starts = derive_sequence_starts(name);
        let ranges = accounts
            .find_payer(payer)
            .into_iter()
            .flat_map(|payer| payer.used_sequences.iter_ranges());
        ranges
            .filter(move |range| starts.contains(&range.first))
            .map(move |range| NamedSequences { payer, range, name })
    };
    names.into_iter().flat_map(list_ranges).collect()
}

fn derive_sequence_starts(name: &str) -> RangeInclusive<u64> {
    let Digest(digest) = Digest::hash_bytes("vatrena/1/payment-file", &encode(name));
    let seed = u64::from_le_bytes(std::array::from_fn(|index| digest[index]));
    let start = FIRST_SEQUENCES.start + seed % (FIRST_SEQUENCES.end - FIRST_SEQUENCES.start);
    start..=start + MAX_SEQUENCE_GAP
}

//! The last check of each row that would be reported as rejected, whichever step has refused it.
//!
//! A rejection needs a proof that no version of the row has settled or can settle:
//!
//! - No [marked attempt](super::attempt_markers) with any of its ids is valid.
//! - The earlier steps have compared its transfer with the uses of its ids. If a field of the transfer is
//!   invalid, no comparison shows that a use is another payment. Then all its ids must be unused.
//!   If only its currency is wrong, another payee or amount does show that for the reservation of an `InstrId`.

use std::sync::OnceLock;

use futures_util::{StreamExt, stream};
use vatrena_client::ReadError;
use vatrena_payment_file::{Message, ReasonCode, TransferIds};
use vatrena_types::{Claim, Genesis, Operation, PaymentId, Transaction, ValidatorIndex};

use super::attempt_markers::has_valid_attempt;
use super::instruction_holders::{derive_payer_successor, derive_transfer_reference, has_sole_id};
use super::instruction_ids::{derive_end_to_end_reference, is_refused};
use super::payment::{Entry, Status};
use super::plan::MAX_READS_IN_FLIGHT;
use crate::output::print_diagnostic;
use crate::session::{Instruction, Session};
use crate::uuid_aliases::{list_common_spellings, parse_uuid};

/// Returns the members at which the row can have been sent, except the unreadable ones. The lookup of its
/// outcome has withheld a row that names one of those.
fn list_members(session: &Session, entry: &Entry) -> Vec<ValidatorIndex> {
    let mut members = match (&entry.payment, &entry.unresolved_transfer) {
        (Some(payment), _) => vec![payment.details.member],
        (_, Some(unresolved)) if !unresolved.members.is_empty() => unresolved.members.clone(),
        _ => ValidatorIndex::iter_below(session.genesis.validators.len()).collect(),
    };
    members.retain(|&member| session.can_read_ids(member));
    members
}

/// Returns each payment that a row with a wrong currency can denote: its amount in every currency, to its payee
/// or, if it states none, to every settlement account. It is empty if the amount or the payee is invalid too.
fn list_possible_instructions(genesis: &Genesis, entry: &Entry) -> Vec<Instruction<'static>> {
    let (Some(unresolved), Status::Refused(refusals)) = (&entry.unresolved_transfer, &entry.status)
    else {
        return Vec::new();
    };
    if !(refusals.iter()).any(|refusal| refusal.code == ReasonCode::NotAllowedCurrency) {
        return Vec::new();
    }
    let (transfer, [_, lacks_payee]) = (&unresolved.transfer, unresolved.lacks_accounts);
    let mut instructions = Vec::new();
    for currency in &genesis.currencies {
        let Ok(amount @ 1..) = transfer.amount.to_minor_units(currency.decimals) else {
            continue;
        };
        let settlement_accounts = (genesis.validators.iter().filter(|_| lacks_payee))
            .filter_map(|member| genesis.find_settlement_account(member.name, currency.code));
        let payees = (transfer.payee.into_iter()).chain(settlement_accounts);
        instructions.extend(payees.map(|payee| Instruction {
            // The first reservation of an `InstrId` does not depend on the payer.
            payer: transfer.payer.unwrap_or(payee),
            operation: Operation::Pay {
                payee,
                currency: currency.code,
                amount,
            },
            details: None,
            remittance: &[],
        }));
    }
    instructions
}

/// Returns why the rejection of the row is not proven at `member`. A CSV row has no `stated_ids`.
async fn find_withholding_cause(
    session: &Session,
    member: ValidatorIndex,
    entry: &Entry,
    stated_ids: Option<&TransferIds>,
) -> Result<Option<String>, ReadError> {
    let Some(details) = entry.get_details() else {
        return Ok(None);
    };
    // A row that the ledger has rejected may be paid under other ids and the same `InstrId`.
    let stated_ids = stated_ids.filter(|_| !entry.status.is_final());
    let instruction_id = stated_ids.and_then(TransferIds::parse_instruction_id);
    let repeated_ids = stated_ids.map_or(&[][..], |ids| &ids.repeated_ids);
    let mut ids = Vec::from_iter(details.iter_ids());
    for id in instruction_id.iter().chain(repeated_ids) {
        let id = PaymentId::Reference(id.clone());
        ids.extend(Some(id).filter(|id| !ids.contains(id)));
    }
    // A payer that is no customer of any member has made no payment.
    let has_unknown_payer = (entry.unresolved_transfer.as_ref())
        .is_some_and(|unresolved| unresolved.members.is_empty());
    let is_version = |transaction: &Transaction| match &entry.payment {
        Some(payment) => payment.has_same_transfer(transaction),
        None => !has_unknown_payer,
    };
    for id in &ids {
        if has_valid_attempt(session, member, id, is_version).await? {
            return Ok(Some(format!(
                "an earlier run may have sent {id}, and that attempt has settled or may settle"
            )));
        }
    }
    let is_comparable = repeated_ids.is_empty()
        && (entry.payment.as_ref()).is_some_and(|payment| payment.amount > 0);
    if is_comparable || has_unknown_payer || entry.status.is_final() {
        return Ok(None);
    }
    let mut claimed_ids = ids.clone();
    for uuid in ids.iter().filter_map(parse_uuid) {
        claimed_ids.push(PaymentId::Uetr(uuid));
        claimed_ids.extend(list_common_spellings(uuid));
    }
    // Each id may have been the `InstrId` of a version, which has reserved it in two scopes.
    let instructions = list_possible_instructions(&session.genesis, entry);
    let lacks_payer =
        (entry.unresolved_transfer.as_ref()).is_some_and(|unresolved| unresolved.lacks_accounts[0]);
    let mut reservations = Vec::new();
    for id in claimed_ids.iter().filter(|_| stated_ids.is_some()) {
        let PaymentId::Reference(id) = id else {
            continue;
        };
        for &instruction in &instructions {
            let reference = derive_transfer_reference(instruction, id);
            // A row that states no payer denotes a settlement account of its member.
            let (genesis, name) = (&session.genesis, session.genesis.validators[member].name);
            let settlement_accounts = (genesis.currencies.iter().filter(|_| lacks_payer))
                .filter_map(|currency| genesis.find_settlement_account(name, currency.code));
            let payers = settlement_accounts.chain([instruction.payer]);
            reservations.extend(payers.map(|payer| derive_payer_successor(&reference, payer)));
            reservations.push(reference);
        }
        // Other transfers share this reservation. It withholds a valid row only if the kinds of ids differ.
        if instructions.is_empty() || has_sole_id(details) {
            reservations.push(derive_end_to_end_reference(id, &details.end_to_end_id));
        }
    }
    claimed_ids.extend(reservations.into_iter().map(PaymentId::Reference));
    for id in claimed_ids {
        if (session
            .look_up_claim(Claim::Payment { member, id }, None)
            .await?)
            .is_some()
        {
            let cause =
                "an earlier transaction has one of its ids, and may be a valid version of it";
            return Ok(Some(cause.to_owned()));
        }
    }
    Ok(None)
}

/// Withholds each row whose rejection is not proven. After a failed lookup, the remaining rows that would be
/// rejected are reported as unknown.
pub async fn withhold_unproven_rejections(
    session: &Session,
    entries: &mut [Entry],
    messages: &[Message],
) {
    let stop_cause = OnceLock::new();
    let check_entry = async |(entry, stated_ids): (&mut Entry, _)| {
        // The receipt of an earlier run may lack one of the row's ids.
        let is_repeated_rejection = !entry.status.may_be_paid()
            && matches!(entry.status, Status::Final { is_repeated, .. } if is_repeated);
        if !is_refused(entry) && !is_repeated_rejection {
            return;
        }
        for member in list_members(session, entry) {
            if stop_cause.get().is_some() {
                return entry.status = Status::Unknown;
            }
            let cause = match find_withholding_cause(session, member, entry, stated_ids).await {
                Ok(None) => continue,
                Ok(Some(cause)) => cause,
                Err(error) if error.is_access_denied() => {
                    "the credential cannot read a use of one of its ids".to_owned()
                }
                Err(error) => {
                    _ = stop_cause.set(format!("line {}: {error}", entry.line));
                    return entry.status = Status::Unknown;
                }
            };
            return entry.withhold_row(format!(
                "{cause}; send the earlier or a corrected message under the same ids"
            ));
        }
    };
    let stated_ids = messages.iter().flat_map(|message| &message.transfers);
    let stated_ids = stated_ids.map(Some).chain(std::iter::repeat(None));
    let rows = stream::iter(entries.iter_mut().zip(stated_ids));
    (rows.for_each_concurrent(MAX_READS_IN_FLIGHT, check_entry)).await;
    if let Some(cause) = stop_cause.get() {
        print_diagnostic(format_args!("stopped: {cause}"));
    }
}

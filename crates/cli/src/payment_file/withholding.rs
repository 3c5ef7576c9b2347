//! Withholds the rows that may have been paid although none of their ids can show it.
//!
//! No rule here compares a row with a payment. Each names a circumstance in which unused ids prove nothing,
//! and what the sender can state to lift it.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use vatrena_client::ReadError;
use vatrena_payment_file::Message;
use vatrena_types::{
    AccountId, Claim, Day, FeedCursor, FeedSubject, Operation, Outcome, PaymentDetails, PaymentId,
    Reference, SettlementReceipt, Transaction, ValidatorIndex, encode,
};

use super::RunOptions;
use super::identity::{convert_reservation, derive_reference, is_row_reference};
use super::instruction_holders::has_sole_id;
use super::payment::Entry;
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use crate::output::create_progress_bar;
use crate::session::{Instruction, Resolution, Session, Validity};

/// A reservation that records a fact about a payer. Both fields are stored on the ledger.
#[derive(Clone, Copy)]
struct PayerMarker {
    reference_kind: &'static str,
    remittance: &'static [u8],
    /// Set for a marker that is reserved anew on each day.
    day: Option<Day>,
}

const BATCH_MARKER: PayerMarker = PayerMarker {
    reference_kind: "payer",
    remittance: b"a payer of rows without ids",
    day: None,
};

/// The payer's feed had no row without ids when a run read it.
const CHECKED_FEED_MARKER: PayerMarker = PayerMarker {
    reference_kind: "payer-checked",
    remittance: b"a payer for which no earlier version paid rows without ids",
    day: None,
};
/// No version before 0.4.0, which began to mark payers, can use a network with this genesis version.
const MARKED_PAYERS_GENESIS_VERSION: u32 = 4;
/// A marker is among its payer's oldest records, so its receipt may be in an archive that is not mounted.
const MARKER_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A node serves few feed pages at a time to one member.
const MAX_FEEDS_IN_FLIGHT: usize = 8;

fn derive_marker(marker: PayerMarker, payer: AccountId) -> Reference {
    let content = match marker.day {
        Some(day) => encode(&(payer, day)),
        None => encode(&payer),
    };
    derive_reference(marker.reference_kind, &content)
}

pub fn get_today() -> Day {
    Day::from_timestamp_ms(jiff::Timestamp::now().as_millisecond().unsigned_abs())
}

/// Returns the markers of the batches whose ids may be used for the date of an unsent row.
///
/// With a retention of R days, the ledger renews [`BATCH_MARKER`] only once it has lapsed, so lookups find it
/// for just R + 1 days after the last batch. The ids of a batch cover a past date for longer.
fn list_batch_markers(session: &Session, entries: &[Entry]) -> Vec<PayerMarker> {
    let mut markers = vec![BATCH_MARKER];
    let payments =
        (entries.iter().filter(|entry| entry.is_unsent())).flat_map(|entry| &entry.payment);
    let dates = payments.filter_map(|payment| session.get_business_date(&payment.details));
    if let Some((day_count, date)) = session
        .genesis
        .parameters
        .id_retention_days
        .0
        .zip(dates.min())
    {
        let today = get_today();
        // A row with a sequence may have any date, and a batch may be dated one day ahead.
        let dates = date.0.max(today.0.saturating_sub(day_count))..=today.0;
        markers.extend(dates.map(|date| PayerMarker {
            day: Some(Day(date.saturating_sub(day_count + 2))),
            ..BATCH_MARKER
        }));
    }
    markers
}

fn list_unsent_payers(entries: &[Entry]) -> HashMap<AccountId, ValidatorIndex> {
    let payments =
        (entries.iter().filter(|entry| entry.is_unsent())).flat_map(|entry| &entry.payment);
    (payments.map(|payment| (payment.payer, payment.details.member))).collect()
}

/// Records on the ledger, once for each payer of the unsent rows, that it pays rows without ids.
pub async fn mark_batch_payers(session: &Session, plan: &Plan) -> Result<()> {
    let payers = list_unsent_payers(&plan.entries);
    if !session.genesis.parameters.id_retention_days.is_unlimited() {
        let day = Some(get_today());
        mark_payers(
            session,
            plan,
            payers.clone(),
            PayerMarker {
                day,
                ..BATCH_MARKER
            },
        )
        .await?;
    }
    mark_payers(session, plan, payers, BATCH_MARKER).await
}

fn create_marker_details(
    session: &Session,
    marker: PayerMarker,
    payer: AccountId,
    member: ValidatorIndex,
) -> PaymentDetails {
    let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
    PaymentDetails {
        member,
        business_date: forgets_ids.then(get_today),
        reference: Some(derive_marker(marker, payer)),
        ..PaymentDetails::default()
    }
}

/// Reserves `marker` for each of `payers`, at its member.
async fn mark_payers(
    session: &Session,
    plan: &Plan,
    payers: HashMap<AccountId, ValidatorIndex>,
    marker: PayerMarker,
) -> Result<()> {
    let mark_payer = async |(payer, member)| {
        let details = create_marker_details(session, marker, payer, member);
        let instruction = Instruction {
            payer,
            operation: Operation::ReserveId,
            details: Some(&details),
            remittance: marker.remittance,
        };
        let key = plan.payers[&payer].key.as_ref().map_err(Clone::clone)?;
        match session.submit_instruction(instruction, 0, key).await? {
            // Whose reservation it is does not matter, so no receipt is needed.
            Resolution::IdUsed => Ok(()),
            resolution => convert_reservation(resolution, "payer's marker").map(drop),
        }
    };
    (stream::iter(payers).map(mark_payer))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_collect()
        .await
}

async fn has_marker(
    session: &Session,
    (payer, member): (AccountId, ValidatorIndex),
    marker: PayerMarker,
) -> Result<bool, ReadError> {
    let id = PaymentId::Reference(derive_marker(marker, payer));
    Ok((session
        .look_up_claim(Claim::Payment { member, id }, None)
        .await?)
        .is_some())
}

/// Like [`has_marker`], but returns `None` after [`MARKER_READ_TIMEOUT`] or an error.
async fn try_read_marker(
    session: &Session,
    payer: (AccountId, ValidatorIndex),
    marker: PayerMarker,
) -> Option<bool> {
    let lookup = tokio::time::timeout(MARKER_READ_TIMEOUT, has_marker(session, payer, marker));
    lookup.await.ok()?.ok()
}

/// Returns those of `payers` for which `predicate` holds.
async fn filter_payers<E>(
    payers: HashMap<AccountId, ValidatorIndex>,
    predicate: impl AsyncFn((AccountId, ValidatorIndex)) -> Result<bool, E>,
) -> Result<HashSet<AccountId>, E> {
    let check_payer = async |payer: (AccountId, _)| Ok(predicate(payer).await?.then_some(payer.0));
    (stream::iter(payers).map(check_payer))
        .buffer_unordered(MAX_READS_IN_FLIGHT)
        .try_filter_map(async |payer| Ok(payer))
        .try_collect()
        .await
}

/// Returns whether `payer` has [`CHECKED_FEED_MARKER`]. If that is archived, the validators still answer an
/// expired reservation of it with `id_used`.
async fn has_checked_feed(
    session: &Session,
    plan: &Plan,
    (payer, member): (AccountId, ValidatorIndex),
) -> Result<bool> {
    if let Some(is_marked) = try_read_marker(session, (payer, member), CHECKED_FEED_MARKER).await {
        return Ok(is_marked);
    }
    let (details, key) = (
        create_marker_details(session, CHECKED_FEED_MARKER, payer, member),
        get_payer_key(&plan.payers, payer)?,
    );
    let instruction = Instruction {
        payer,
        operation: Operation::ReserveId,
        details: Some(&details),
        remittance: CHECKED_FEED_MARKER.remittance,
    };
    let validity = Validity {
        expires_at_ms: 0,
        is_deadline: false,
    };
    let resolution = session
        .submit_with_deadline(instruction, 0, key, validity)
        .await?;
    Ok(matches!(
        resolution,
        Resolution::IdUsed | Resolution::Repeated(_)
    ))
}

/// Returns whether `payer` has settled a transaction that satisfies `predicate`, which also gets its reference.
pub async fn has_used_reference(
    session: &Session,
    payer: AccountId,
    mut predicate: impl FnMut(&Reference, &Transaction) -> bool,
) -> Result<bool, ReadError> {
    static FEED_PERMITS: Semaphore = Semaphore::const_new(MAX_FEEDS_IN_FLIGHT);
    let _permit = FEED_PERMITS.acquire().await;
    let mut feed =
        (session.get_reader()).read_feed(FeedSubject::Account(payer), FeedCursor::default());
    loop {
        let page = feed.read_page().await?;
        let has_reference = page.entries.iter().any(
            |SettlementReceipt {
                 transaction, proof, ..
             }| {
                (transaction.get_body().payer, proof.outcome) == (payer, Outcome::Settled)
                    && (transaction.get_details().iter())
                        .flat_map(|details| &details.reference)
                        .any(|reference| predicate(reference, transaction))
            },
        );
        if has_reference || page.is_at_head() {
            return Ok(has_reference);
        }
    }
}

/// Returns those of `payers` for which a version before 0.4.0, which marked no payer, has paid rows without
/// ids. Unless `is_dry_run`, each result is recorded on the ledger, so that no feed is read twice.
async fn find_unmarked_batch_payers(
    session: &Session,
    plan: &Plan,
    mut payers: HashMap<AccountId, ValidatorIndex>,
    is_dry_run: bool,
) -> Result<HashSet<AccountId>> {
    let checked_payers = filter_payers(payers.clone(), async |payer| {
        has_checked_feed(session, plan, payer).await
    })
    .await?;
    payers.retain(|payer, _| !checked_payers.contains(payer));
    let progress_bar = create_progress_bar(payers.len() as u64, "feeds");
    let has_paid_rows = async |(payer, _)| {
        let has_rows = (has_used_reference(session, payer, |id, _| is_row_reference(id)).await)
            .with_context(|| {
                format!(
                    "cannot read whether an earlier version paid rows of {payer} without ids; \
                 a file with --batch-id needs no such read"
                )
            })?;
        progress_bar.inc(1);
        anyhow::Ok(has_rows)
    };
    let batch_payers = filter_payers(payers.clone(), has_paid_rows).await?;
    if !is_dry_run {
        let (found, others) =
            (payers.into_iter()).partition(|(payer, _)| batch_payers.contains(payer));
        mark_payers(session, plan, found, BATCH_MARKER).await?;
        mark_payers(session, plan, others, CHECKED_FEED_MARKER).await?;
    }
    Ok(batch_payers)
}

/// Withholds the unsent rows of each payer that has paid rows without ids. It is for a CSV file with ids and
/// without a batch id, which shares nothing with its earlier version without ids.
pub async fn withhold_batch_payers(
    session: &Session,
    plan: &mut Plan,
    options: RunOptions<'_>,
) -> Result<()> {
    let mut payers = list_unsent_payers(&plan.entries);
    let mut marked_payers = HashSet::new();
    for marker in list_batch_markers(session, &plan.entries) {
        marked_payers.extend(
            filter_payers(payers.clone(), async |payer| {
                has_marker(session, payer, marker).await
            })
            .await?,
        );
        payers.retain(|payer, _| !marked_payers.contains(payer));
    }
    if session.genesis.version < MARKED_PAYERS_GENESIS_VERSION && !options.is_unpaid_before_upgrade
    {
        marked_payers
            .extend(find_unmarked_batch_payers(session, plan, payers, options.is_dry_run).await?);
    }
    for entry in plan.entries.iter_mut().filter(|entry| entry.is_unsent()) {
        if let Some(payer) = entry.payment.as_ref().map(|payment| payment.payer)
            && marked_payers.contains(&payer)
        {
            entry.withhold_row(format!(
                "{payer} has paid a file without ids, and this may be that file with ids added; \
                 pass that file's --batch-id or, if these payments are new, a new one"
            ));
        }
    }
    Ok(())
}

/// On a network that forgets ids, withholds each transaction whose earlier version may be forgotten.
pub fn withhold_forgettable_rows(session: &Session, entries: &mut [Entry], messages: &[Message]) {
    let Some(day_count) = session.genesis.parameters.id_retention_days.0 else {
        return;
    };
    let creation_days = messages.iter().flat_map(|message| {
        let created_at_ms =
            (message.created_at).map(|time| time.as_millisecond().max(0).unsigned_abs());
        std::iter::repeat_n(
            created_at_ms.map(Day::from_timestamp_ms),
            message.transfers.len(),
        )
    });
    for (entry, creation_day) in entries.iter_mut().zip(creation_days) {
        let is_unresolved = entry.is_unsent_or_refused();
        let Some(details) = entry.get_details_mut().filter(|_| is_unresolved) else {
            continue;
        };
        // A payment's ids are used for every date up to `day_count` days after its execution, which
        // follows the creation of its message.
        let is_redated = (creation_day.zip(session.get_business_date(details)))
            .is_some_and(|(creation_day, date)| date > creation_day.add_days(day_count));
        if has_sole_id(details) {
            entry.withhold_row(
                "the network forgets ids, so an InstrId cannot show whether this transaction was paid \
                 with a UETR or a TxId; send it with those"
                    .to_owned(),
            );
        } else if is_redated {
            entry.withhold_row(format!(
                "its date is more than {day_count} days after CreDtTm, so the network may have paid it \
                 under an earlier date and forgotten its ids; if `vatrena statement` shows that it did \
                 not, send it in a message with a current CreDtTm"
            ));
        }
    }
}

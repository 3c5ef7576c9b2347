//! What identifies a row, such that no edit of the file makes a paid row a new payment.
//!
//! A row without an id has only its content, and an edit of that is indistinguishable from a new
//! row. So the batch id is first reserved on the ledger for one set of rows, and a run whose rows
//! differ from that set sends nothing.
//!
//! Every value that is derived here is stored on the ledger. Changing a derivation would pay a
//! repeated file twice.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{CSV_DATE_ATTRIBUTE, DATE_READING_SEPARATOR, Message, PaymentFile};
use vatrena_types::{
    AccountId, AccountProof, Claim, Digest, Operation, Outcome, PaymentDetails, PaymentId,
    Reference, Role, SettlementReceipt, ValidatorIndex, encode,
};

use super::lookups::find_use;
use super::payment::{
    Duplication, Entry, IGNORED_CELLS_PREFIX, Payment, SOURCE_ATTRIBUTE, Status, TITLE_PREFIX,
};
use super::plan::Plan;
use crate::added_ids::AddedIds;
use crate::output::format_timestamp;
use crate::session::{Instruction, Resolution, Session, explain_date_error};

/// The 128 bits of a digest that a derived reference or source has.
const DIGEST_DIGITS: usize = 32;
/// The prefix of the reference that is derived for a row without ids.
const ROW_KIND: &str = "row";
/// The prefix of the reference that is derived from a batch id.
pub const BATCH_KIND: &str = "batch";

pub enum Scheme<'a> {
    /// pacs.008: the `UETR` and the `TxId`.
    Messages(&'a [Message]),
    SequenceColumn,
    IdColumn,
    /// The content of a row, within the rows for which this batch id is reserved.
    Batch(&'a str),
}

/// The binding of a batch id to what it names.
pub struct Reservation<'a> {
    batch_id: &'a str,
    /// The digest of the rows, or the kind of column that identifies them.
    subject: String,
    /// The subjects of runs with other header notes, and of one without a title if this run ignores its title.
    earlier_subjects: Vec<String>,
    /// Whether `subject` covers a note in the header row.
    has_header_note: bool,
    /// Whether no row can have an outcome before the reservation.
    precedes_payments: bool,
}

/// Marks each row that has an id of another row of the file. A valid row goes before a refused one.
pub fn mark_repeated_ids(entries: &mut [Entry]) {
    // The first line with each claim, and the first payment with each claim and each transfer.
    let (mut first_lines, mut equal_rows) = (HashMap::new(), HashMap::new());
    let (valid, refused): (Vec<_>, Vec<_>) =
        entries.iter_mut().partition(|entry| entry.is_unsent());
    for entry in valid.into_iter().chain(refused) {
        let Some(payment) = &entry.payment else {
            continue;
        };
        let transfer = (payment.payer, payment.payee, payment.amount);
        let (mut status, mut unused_ids, mut original) = (None, Vec::new(), None);
        for claim in payment.iter_claims() {
            let Some(&(line, first)) = first_lines.get(&claim) else {
                if let Claim::Payment { id, .. } = &claim {
                    unused_ids.push(id.clone());
                }
                first_lines.insert(claim, (entry.line, payment));
                continue;
            };
            let description = |line| format!("{claim} is also on line {line}");
            let equal_row = match (first.payer, first.payee, first.amount) == transfer {
                true => Some(line),
                false => equal_rows.insert((claim.clone(), transfer), entry.line),
            };
            status.get_or_insert_with(|| {
                Status::Duplicate(Duplication::OtherSettled, description(line).into())
            });
            if let Some(line) = equal_row {
                original.get_or_insert((description(line), claim));
            } else if let Claim::Payment { id, .. } = claim {
                // Another transfer has the id, so its reservation takes the marker.
                unused_ids.push(id);
            }
        }
        if let Some((description, claim)) = original {
            let added_ids = match claim {
                Claim::Payment { id, .. } => Some(AddedIds {
                    original_id: id,
                    ids: unused_ids,
                    is_lapsed: false,
                }),
                Claim::Sequence { .. } => None,
            };
            status = Some(Status::from_version(added_ids, description));
        }
        if let Some(status) = status {
            entry.status = status;
        }
    }
}

impl<'a> Scheme<'a> {
    pub fn select(
        entries: &[Entry],
        file: &'a PaymentFile,
        batch_id: Option<&'a str>,
    ) -> Result<Self> {
        let first_claim = entries[0]
            .payment
            .as_ref()
            .and_then(|payment| payment.iter_claims().next());
        Ok(match (first_claim, batch_id) {
            _ if !file.messages.is_empty() => Self::Messages(&file.messages),
            // The batch id, which those versions required, shows whether one of them paid the file.
            (_, None) if file.has_reference_column => bail!(
                "versions before 0.3.0 did not take the column \"reference\" for an id, and may have paid \
                 these rows; pass the file's --batch-id, or name the column payment_id if the file is new"
            ),
            (Some(Claim::Sequence { .. }), _) => Self::SequenceColumn,
            (Some(Claim::Payment { .. }), _) => Self::IdColumn,
            (None, Some(batch_id)) => Self::Batch(batch_id),
            (None, None) => bail!(
                "nothing identifies these payments, so a rerun could pay them twice; \
                 pass --batch-id with a name for this file, such as payroll-2027-01, \
                 or add a payment_id column with ids that no other file uses; \
                 if it was sent before, give it the same batch id or ids as then"
            ),
        })
    }

    /// Completes the details of each payment. Returns what must be reserved before any is sent.
    pub fn assign_identities(
        &self,
        entries: &mut [Entry],
        batch_id: Option<&'a str>,
        file: &PaymentFile,
    ) -> Option<Reservation<'a>> {
        let format_title = |digest| format!("{TITLE_PREFIX}{}", abbreviate_digest(digest));
        let title = file.title_digest.map(format_title).unwrap_or_default();
        let earlier_titles = file.earlier_title_digests.iter().copied().map(format_title);
        let column_name = match *self {
            Self::Messages(messages) => {
                let sources = messages.iter().flat_map(|message| {
                    let created_at = message.created_at.map(|time| format!(" {time}"));
                    let source =
                        format!("message {}{}", message.id, created_at.unwrap_or_default());
                    std::iter::repeat_n(source, message.transfers.len())
                });
                for (entry, source) in entries.iter_mut().zip(sources) {
                    if let Some(details) = entry.get_details_mut() {
                        add_source(details, source);
                    }
                }
                return None;
            }
            Self::Batch(batch_id) => {
                let rows = format!("rows {}", hash_rows(entries));
                assign_references(entries, batch_id);
                return Some(Reservation {
                    batch_id,
                    subject: format!("{rows}{title}"),
                    earlier_subjects: (earlier_titles.chain(file.ignores_title.then(String::new)))
                        .map(|title| format!("{rows}{title}"))
                        .collect(),
                    has_header_note: file.has_header_note,
                    precedes_payments: true,
                });
            }
            Self::SequenceColumn => "sequence",
            Self::IdColumn => "id",
        };
        let untitled_source = match batch_id {
            Some(batch_id) => derive_batch_reference(batch_id).to_string(),
            None => format!("file-{}", abbreviate_digest(hash_rows(entries))),
        };
        // A batch id names the file, and a growing one gains cells.
        let ignored_cells = (file.ignored_cells_digest.filter(|_| batch_id.is_none()))
            .map(|digest| format!("{IGNORED_CELLS_PREFIX}{}", abbreviate_digest(digest)))
            .unwrap_or_default();
        let earlier_sources: std::sync::Arc<[String]> = (earlier_titles
            .filter(|_| batch_id.is_some()))
        .map(|title| format!("{untitled_source}{title}"))
        .collect();
        for payment in iter_payments(entries) {
            payment.earlier_sources.unsalted_sources = earlier_sources.clone();
            add_source(
                &mut payment.details,
                format!("{untitled_source}{title}{ignored_cells}"),
            );
            // Without a batch id, only the title tells this file from an equal one of another month.
            payment.accepts_any_title = file.ignores_title && batch_id.is_some();
        }
        Some(Reservation {
            batch_id: batch_id?,
            subject: format!("rows with their own {column_name}"),
            earlier_subjects: Vec::new(),
            has_header_note: false,
            precedes_payments: false,
        })
    }
}

pub fn iter_payments(entries: &mut [Entry]) -> impl Iterator<Item = &mut Payment> {
    entries.iter_mut().flat_map(|entry| &mut entry.payment)
}

fn add_source(details: &mut PaymentDetails, source: String) {
    details.attributes.reserve_exact(1);
    details
        .attributes
        .push((SOURCE_ATTRIBUTE.to_owned(), source));
}

fn hash_payment(payment: &Payment) -> Digest {
    let instruction = payment.get_instruction();
    let content = (
        payment.payer,
        instruction.operation,
        payment.sequence,
        // A field of version 0.2.0, without which every digest would change.
        None::<()>,
        &payment.details,
        instruction.remittance,
    );
    Digest::hash_value("vatrena/2/payment-file/row", &content)
}

/// Hashes the payments of a file, whatever their order and their spelling.
fn hash_rows(entries: &mut [Entry]) -> Digest {
    let mut digests: Vec<_> = iter_payments(entries)
        .map(|payment| hash_payment(payment).0)
        .collect();
    digests.sort_unstable();
    Digest::hash_value("vatrena/2/payment-file/rows", &digests)
}

/// Equal rows are distinct payments, and interchangeable, so they are numbered.
fn assign_references(entries: &mut [Entry], batch_id: &str) {
    let mut row_counts = HashMap::new();
    for payment in iter_payments(entries) {
        let digest = hash_payment(payment);
        let row_count: &mut u64 = row_counts.entry(digest).or_default();
        *row_count += 1;
        payment.details.reference = Some(derive_reference(
            ROW_KIND,
            &encode(&(batch_id, digest, *row_count)),
        ));
    }
}

/// Returns whether `reference` has the form of one that is derived for a row without ids.
pub fn is_row_reference(reference: &Reference) -> bool {
    (reference.as_str().split_once('-'))
        .is_some_and(|(kind, digits)| kind == ROW_KIND && digits.len() == DIGEST_DIGITS)
}

fn derive_batch_reference(batch_id: &str) -> Reference {
    derive_reference(BATCH_KIND, batch_id.as_bytes())
}

pub fn derive_reference(kind: &str, content: &[u8]) -> Reference {
    let digest = Digest::hash_value("vatrena/2/payment-file/reference", &(kind, content));
    (format!("{kind}-{}", abbreviate_digest(digest)).parse()).expect("the reference is short ASCII")
}

fn abbreviate_digest(digest: Digest) -> String {
    digest.to_string()[..DIGEST_DIGITS].to_owned()
}

/// Gives each ambiguous date of a CSV file without ids the reading for which `batch_id` is reserved, if there
/// is one. A spreadsheet saves 2027-12-01 as 12/1/2027, which is no edit.
pub async fn select_date_reading(
    session: &Session,
    entries: &mut [Entry],
    batch_id: &str,
) -> Result<()> {
    fn iter_dates(entries: &mut [Entry]) -> impl Iterator<Item = &mut String> {
        let attributes = iter_payments(entries).flat_map(|payment| &mut payment.details.attributes);
        attributes.filter_map(|(name, text)| (name == CSV_DATE_ATTRIBUTE).then_some(text))
    }
    let is_ambiguous = iter_dates(entries).any(|date| date.contains(DATE_READING_SEPARATOR));
    let Some(payment) = iter_payments(entries).next().filter(|_| is_ambiguous) else {
        return Ok(());
    };
    let id = PaymentId::Reference(derive_batch_reference(batch_id));
    let Some(used) = find_use(session, &payment.details, id).await? else {
        return Ok(());
    };
    let dates = Vec::from_iter(iter_dates(entries).map(|date| date.clone()));
    // The day first, the month first, and all readings.
    for reading_index in [Some(0), Some(1), None] {
        for (date, all_readings) in iter_dates(entries).zip(&dates) {
            let reading = reading_index
                .and_then(|index| all_readings.split(DATE_READING_SEPARATOR).nth(index));
            reading.unwrap_or(all_readings).clone_into(date);
        }
        let rows = format!("rows {}", hash_rows(entries));
        if (used.receipt.transaction.get_remittance()).starts_with(rows.as_bytes()) {
            break;
        }
    }
    Ok(())
}

impl Reservation<'_> {
    /// Reserves the batch id at the member of each payer, and fails if it names something else. A dry
    /// run only looks. Returns whether rows may have outcomes already.
    pub async fn reserve_batch_id(
        &self,
        session: &Session,
        plan: &Plan,
        is_dry_run: bool,
    ) -> Result<bool> {
        let payments = plan.entries.iter().flat_map(|entry| &entry.payment);
        let common_signer = find_common_signer(session).await?;
        let mut signers =
            BTreeMap::from_iter(common_signer.map(|(member, signer)| (member, Some(signer))));
        for payment in payments {
            // No row of a payer without a key is sent.
            if let signer @ None = signers.entry(payment.details.member).or_default() {
                let key = plan.payers[&payment.payer].key.clone();
                *signer = key.ok().map(|key| (payment.payer, key));
            }
        }
        let (reference, mut was_reserved) = (derive_batch_reference(self.batch_id), false);
        let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
        for (member, signer) in signers {
            let details = PaymentDetails {
                member,
                reference: Some(reference.clone()),
                ..PaymentDetails::default()
            };
            if is_dry_run && signer.is_some() && plan.entries.iter().any(Entry::is_unsent) {
                (session.select_business_date(&details)).map_err(explain_date_error)?;
            }
            let signer = signer.filter(|_| !is_dry_run);
            let mut first_receipt = None;
            // A late rerun pays rows whose ids outlast the reservation, so a lapsed one binds too.
            if signer.is_none() || forgets_ids {
                let id = PaymentId::Reference(reference.clone());
                first_receipt = find_use(session, &details, id)
                    .await?
                    .map(|used| used.receipt);
                (first_receipt.iter()).try_for_each(|receipt| self.check_subject(receipt))?;
            }
            if let Some((payer, key)) = signer {
                let instruction = Instruction {
                    payer,
                    operation: Operation::ReserveId,
                    details: Some(&details),
                    remittance: self.subject.as_bytes(),
                };
                let receipt = submit_reservation(session, instruction, 0, &key, "batch id").await?;
                (receipt.iter()).try_for_each(|receipt| self.check_subject(receipt))?;
                first_receipt = first_receipt.or(receipt);
            }
            was_reserved |= first_receipt.is_some();
        }
        Ok(was_reserved || !self.precedes_payments)
    }

    /// Returns whether the batch id is bound to the content of the rows.
    pub fn binds_rows(&self) -> bool {
        self.precedes_payments
    }

    fn check_subject(&self, receipt: &SettlementReceipt) -> Result<()> {
        let mut subjects = std::iter::once(&self.subject).chain(&self.earlier_subjects);
        if receipt.transaction.get_body().operation == Operation::ReserveId
            && subjects.any(|subject| subject.as_bytes() == receipt.transaction.get_remittance())
        {
            return Ok(());
        }
        let advice = match self.has_header_note {
            true => {
                "\nif a version before 0.5.0 sent this file, rerun it without the note in its header row"
            }
            false => "",
        };
        bail!(
            "batch id {:?} was already used for a file with other rows or another title, at {}; nothing was sent\n\
             rerun that file to finish it and to see its outcomes, or see `vatrena statement`; \
             a new batch id is only for payments that were not in it{advice}",
            self.batch_id,
            format_timestamp(receipt.proof.header.timestamp_ms),
        )
    }
}

/// Returns the first member that the credential covers, and for whose settlement account the client has a key.
///
/// A client may sign for several members, as on a devnet. Reserving at this one too keeps a batch id
/// unique when an edit moves its rows to a payer at another member.
async fn find_common_signer(
    session: &Session,
) -> Result<Option<(ValidatorIndex, (AccountId, SigningKey))>> {
    let Some((_, name)) = session.iter_settlement_signers().next() else {
        return Ok(None);
    };
    let Some(AccountProof { account, .. }) = session.get_reader().get_account(name).await? else {
        return Ok(None);
    };
    let Role::Customer { member, .. } = account.role else {
        return Ok(None);
    };
    let key = session.keys.load_key(name, account.key).with_context(|| {
        format!("nothing was sent: the batch id is reserved with the key of {name}, which must be replaced or removed")
    })?;
    Ok(Some((member, (name, key))))
}

/// The reservation has no outcome, so neither have the rows.
#[derive(Debug, thiserror::Error)]
#[error("cannot reserve the {0}: {1}")]
pub struct UnknownReservation(&'static str, String);

/// Submits `instruction` to consume its id or `sequence`, which has the name `id_name`. Returns the receipt
/// of an earlier transaction with that claim, or `None` if this one has consumed it.
pub async fn submit_reservation(
    session: &Session,
    instruction: Instruction<'_>,
    sequence: u64,
    key: &SigningKey,
    id_name: &'static str,
) -> Result<Option<SettlementReceipt>> {
    let resolution = session
        .submit_instruction(instruction, sequence, key)
        .await?;
    // A node withholds the receipt of another unreadable payer, whose key may be here too.
    if let (Resolution::IdUsed, Some(details)) = (&resolution, instruction.details)
        && let Some(id) = details.iter_ids().next()
        && let member = details.member
        && let Ok(receipt @ Some(_)) = session
            .find_settlement(Claim::Payment { member, id }, details)
            .await
    {
        return Ok(receipt);
    }
    convert_reservation(resolution, id_name)
}

/// Returns the result of [`submit_reservation`] for the `resolution` of its transaction.
pub fn convert_reservation(
    resolution: Resolution,
    id_name: &'static str,
) -> Result<Option<SettlementReceipt>> {
    let cause = match resolution {
        Resolution::Executed(_) => return Ok(None),
        Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt) => {
            return Ok(Some(receipt));
        }
        Resolution::Expired(reason) => reason.to_string(),
        Resolution::IdUsed => Outcome::IdUsed.to_string(),
        Resolution::NotSent(cause) | Resolution::Unknown(cause) => cause,
    };
    bail!(UnknownReservation(id_name, cause))
}

//! What identifies a row, such that no edit of the file makes a paid row a new payment.
//!
//! A row without an id has only its content, and an edit of that is indistinguishable from a new
//! row. So the batch id is first reserved on the ledger for one set of rows, and a run whose rows
//! differ from that set sends nothing.
//!
//! Every value that is derived here is stored on the ledger. Changing a derivation would pay a
//! repeated file twice.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, bail};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{Message, PaymentFile};
use vatrena_types::{
    AccountId, AccountProof, Claim, Digest, Operation, Outcome, PaymentDetails, PaymentId,
    Reference, Role, SettlementReceipt, ValidatorIndex, derive_settlement_account, encode,
};

use super::payment::{Duplication, Entry, Payment, SOURCE_ATTRIBUTE, Status};
use super::plan::Plan;
use crate::output::format_timestamp;
use crate::session::{Instruction, Resolution, Session};

/// The 128 bits of a digest that a derived reference or source has.
const DIGEST_DIGITS: usize = 32;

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
    /// Whether no row can have an outcome before the reservation.
    precedes_payments: bool,
}

/// Marks each row that has an id of another row of the file. A valid row goes before a refused one.
pub fn mark_repeated_ids(entries: &mut [Entry], is_csv: bool) {
    let mut first_rows = HashMap::new();
    // The transfers of the marked rows, each with the line of the first row that has its id.
    let mut marked_transfers = HashSet::new();
    let get_transfer = |payment: &Payment| (payment.payer, payment.payee, payment.amount);
    let (valid, refused): (Vec<_>, Vec<_>) =
        entries.iter_mut().partition(|entry| entry.is_unsent());
    for entry in valid.into_iter().chain(refused) {
        let Some(payment) = &entry.payment else {
            continue;
        };
        let conflict = payment
            .iter_claims()
            .enumerate()
            .find_map(|(index, claim)| {
                let &(line, first): &(u64, &Payment) = first_rows.get(&claim)?;
                // Two transactions with different UETRs may share a TxId. A UETR is the first claim.
                let is_reusable = !is_csv && index > 0 && first.details.uetr.is_some();
                (!is_reusable).then_some((claim, line, first))
            });
        let Some((claim, line, first)) = conflict else {
            for claim in payment.iter_claims() {
                first_rows.entry(claim).or_insert((entry.line, payment));
            }
            continue;
        };
        let transfer = get_transfer(payment);
        let is_other = transfer != get_transfer(first) && marked_transfers.insert((line, transfer));
        let duplication = match is_other {
            true => Duplication::OtherSettled,
            false => Duplication::Possible,
        };
        let description = format!("{claim} is also on line {line}");
        entry.status = Status::Duplicate(duplication, description.into());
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
        title_digest: Option<Digest>,
    ) -> Option<Reservation<'a>> {
        let title = title_digest.map(|digest| format!(" title-{}", abbreviate_digest(digest)));
        let title = title.unwrap_or_default();
        let column_name = match *self {
            Self::Messages(messages) => {
                let sources = messages.iter().flat_map(|message| {
                    let created_at = message.created_at.map(|time| format!(" {time}"));
                    let source =
                        format!("message {}{}", message.id, created_at.unwrap_or_default());
                    std::iter::repeat_n(source, message.transfers.len())
                });
                for (entry, source) in entries.iter_mut().zip(sources) {
                    if let Some(payment) = &mut entry.payment {
                        payment.is_reference_reusable = true;
                    }
                    if let Some(details) = entry.get_details_mut() {
                        add_source(details, source);
                    }
                }
                return None;
            }
            Self::Batch(batch_id) => {
                let subject = format!("rows {}{title}", hash_rows(entries));
                assign_references(entries, batch_id);
                return Some(Reservation {
                    batch_id,
                    subject,
                    precedes_payments: true,
                });
            }
            Self::SequenceColumn => "sequence",
            Self::IdColumn => "id",
        };
        let source = match batch_id {
            Some(batch_id) => derive_batch_reference(batch_id).to_string(),
            None => format!("file-{}", abbreviate_digest(hash_rows(entries))),
        } + &title;
        iter_payments(entries).for_each(|payment| add_source(&mut payment.details, source.clone()));
        Some(Reservation {
            batch_id: batch_id?,
            subject: format!("rows with their own {column_name}"),
            precedes_payments: false,
        })
    }
}

fn iter_payments(entries: &mut [Entry]) -> impl Iterator<Item = &mut Payment> {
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
            "row",
            &encode(&(batch_id, digest, *row_count)),
        ));
    }
}

fn derive_batch_reference(batch_id: &str) -> Reference {
    derive_reference("batch", batch_id.as_bytes())
}

pub fn derive_reference(kind: &str, content: &[u8]) -> Reference {
    let digest = Digest::hash_value("vatrena/2/payment-file/reference", &(kind, content));
    (format!("{kind}-{}", abbreviate_digest(digest)).parse()).expect("the reference is short ASCII")
}

fn abbreviate_digest(digest: Digest) -> String {
    digest.to_string()[..DIGEST_DIGITS].to_owned()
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
        let mut signers = BTreeMap::from_iter(find_common_signer(session).await?);
        for payment in payments {
            let key = plan.payers[&payment.payer]
                .key
                .as_ref()
                .map_err(Clone::clone)?;
            (signers.entry(payment.details.member)).or_insert_with(|| (payment.payer, key.clone()));
        }
        let (reference, mut was_reserved) = (derive_batch_reference(self.batch_id), false);
        for (member, (payer, key)) in signers {
            let details = PaymentDetails {
                member,
                reference: Some(reference.clone()),
                ..PaymentDetails::default()
            };
            let first_receipt = if is_dry_run {
                let id = PaymentId::Reference(reference.clone());
                let claim = Claim::Payment { member, id };
                session.find_settlement(claim, &details).await?
            } else {
                let instruction = Instruction {
                    payer,
                    operation: Operation::ReserveId,
                    details: Some(&details),
                    remittance: self.subject.as_bytes(),
                };
                submit_reservation(session, instruction, 0, &key, "batch id").await?
            };
            if let Some(receipt) = first_receipt {
                self.check_subject(&receipt)?;
                was_reserved = true;
            }
        }
        Ok(was_reserved || !self.precedes_payments)
    }

    fn check_subject(&self, receipt: &SettlementReceipt) -> Result<()> {
        let body = receipt.transaction.get_body();
        if (body.operation, receipt.transaction.get_remittance())
            == (Operation::ReserveId, self.subject.as_bytes())
        {
            return Ok(());
        }
        bail!(
            "batch id {:?} was already used for a file with other rows or another title, at {}; nothing was sent\n\
             rerun that file to finish it and to see its outcomes, or see `vatrena statement`; \
             a new batch id is only for payments that were not in it",
            self.batch_id,
            format_timestamp(receipt.proof.header.timestamp_ms),
        )
    }
}

/// Returns the first member for whose settlement account the client has the key.
///
/// A client may sign for several members, as on a devnet. Reserving at this one too keeps a batch id
/// unique when an edit moves its rows to a payer at another member.
async fn find_common_signer(
    session: &Session,
) -> Result<Option<(ValidatorIndex, (AccountId, SigningKey))>> {
    let genesis = &session.genesis;
    let mut names = genesis.validators.iter().flat_map(|validator| {
        let currencies = genesis.currencies.iter();
        currencies.filter_map(|currency| derive_settlement_account(validator.name, currency.code))
    });
    let Some(name) = names.find(|&name| session.keys.check_key_exists(name).is_ok()) else {
        return Ok(None);
    };
    let proof = match session.get_reader().get_account(name).await {
        Err(error) if error.is_access_denied() => None,
        result => result?,
    };
    Ok(
        proof.and_then(|AccountProof { account, .. }| match account.role {
            Role::Customer { member, .. } => Some((
                member,
                (name, session.keys.load_key(name, account.key).ok()?),
            )),
            _ => None,
        }),
    )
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

//! Binds the name of a CSV file to its rows, with one `Void` at each paying member.
//!
//! A row without an id has only its content, and an edit of that is indistinguishable from a new row. So its
//! batch id is bound to one set of rows, and a run whose rows differ from that set sends nothing.
//!
//! An undated row with an id may repeat the id and the content of last month's row. Without a batch id, only
//! its file tells the two apart. The binding then gives the file a name that reveals nothing of its rows.
//!
//! Every value that is derived here is stored on the ledger. Changing a derivation would pay a file twice.

use anyhow::{Result, bail};
use foldhash::HashMap;
use vatrena_payment_file::{CSV_DATE_ATTRIBUTE, DATE_READING_SEPARATOR};
use vatrena_types::{
    Day, Digest, Operation, PaymentDetails, Reference, SettlementReceipt, Transaction,
    ValidatorIndex, encode,
};

use crate::payment::get_attribute;
use crate::{Payment, Plan, PlannedRow, legacy};

/// The hexadecimal digits of a digest in a derived reference.
const DIGEST_DIGITS: usize = 32;

/// What precedes the digest of a title in the text of a binding.
const TITLE_PREFIX: &str = " title-";

/// The binding that must precede the rows of a file.
#[derive(Debug)]
pub struct Binding {
    kind: BindingKind,
    reference: Reference,
    /// The remittance of the `Void`: the digest of the rows, or the kind of column that identifies them.
    subject: String,
    /// The digest of the title of a batch with undated rows, which may be all that names its period.
    title: Option<String>,
    /// The transaction that holds the binding at each member.
    holder_ids: HashMap<ValidatorIndex, Digest>,
}

#[derive(Debug)]
enum BindingKind {
    /// The rows derive their ids from this batch id.
    Rows(String),
    /// The rows have ids or sequences, and this batch id is their source.
    Batch(String),
    /// The rows have ids or sequences, and the holder of the binding is their source.
    File,
}

/// Who holds the id of a binding at one member.
pub enum BindingState<'a> {
    Unbound,
    Held(&'a SettlementReceipt),
    /// The id is used, and the answer has no holder.
    Unreadable,
}

impl<'a> BindingState<'a> {
    /// Interprets a verified answer: a receipt with the binding's id, and its holders.
    pub fn from_answer(receipt: &'a SettlementReceipt, holders: &'a [SettlementReceipt]) -> Self {
        match receipt.proof.outcome.is_duplicate() {
            true => holders.first().map_or(Self::Unreadable, Self::Held),
            false => Self::Held(receipt),
        }
    }
}

impl Binding {
    /// Returns the binding that `plan` needs. Fails if nothing identifies its rows.
    pub fn select_binding(plan: &Plan) -> Result<Option<Self>> {
        if !plan.is_csv() {
            return Ok(None);
        }
        let mut payments = plan.rows.iter().map(|row| &row.payment);
        let column_name = payments.find_map(|payment| match payment.sequence {
            Some(_) => Some("sequence"),
            None => payment.has_ids().then_some("id"),
        });
        let has_periods = plan.rows.iter().all(|row| has_own_period(&row.payment));
        let subject = match column_name {
            Some(name) => format!("rows with their own {name}"),
            None => describe_rows(&plan.rows),
        };
        let (reference, kind) = match (plan.options.batch_id.clone(), column_name) {
            (Some(batch_id), None) => (
                derive_reference("batch", batch_id.as_bytes()),
                BindingKind::Rows(batch_id),
            ),
            (Some(batch_id), Some(_)) => (
                derive_reference("batch", batch_id.as_bytes()),
                BindingKind::Batch(batch_id),
            ),
            (None, Some(_)) if has_periods => {
                return Ok(None);
            }
            (None, Some(_)) => {
                let content = encode(&(describe_rows(&plan.rows), plan.annotation_digests));
                (derive_reference("file", &content), BindingKind::File)
            }
            (None, None) => bail!(
                "nothing identifies these payments, so a rerun could pay them twice; \
                 pass --batch-id with a name for this file, such as payroll-2027-01, \
                 or add a payment_id column with ids that no other file uses; \
                 if it was sent before, give it the same batch id or ids as then"
            ),
        };
        let is_title_relevant = match kind {
            BindingKind::Rows(_) => true,
            BindingKind::Batch(_) => !plan.options.ignores_title,
            BindingKind::File => false,
        };
        let [title_digest, _] = plan.annotation_digests;
        let title = title_digest.filter(|_| is_title_relevant && !has_periods);
        Ok(Some(Self {
            title: title.map(|digest| digest.to_string()[..DIGEST_DIGITS].to_owned()),
            kind,
            reference,
            subject,
            holder_ids: HashMap::default(),
        }))
    }

    /// Returns the ids and the text of the `Void` at `member`. On a network with a window, `business_date` must
    /// be at least that of every row, so that the binding lasts as long as the rows can be sent.
    pub fn create_payment(&self, member: ValidatorIndex, business_date: Option<Day>) -> Payment {
        let details = PaymentDetails {
            member,
            reference: Some(self.reference.clone()),
            business_date,
            ..PaymentDetails::default()
        };
        Payment {
            remittance: match &self.title {
                Some(title) => format!("{}{TITLE_PREFIX}{title}", self.subject).into(),
                None => self.subject.as_str().into(),
            },
            details: details.into(),
            ..Payment::default()
        }
    }

    /// Records the state of the binding at `member`. Fails if the id is bound to other rows.
    pub fn record_state(
        &mut self,
        member: ValidatorIndex,
        state: BindingState,
        rows: &mut [PlannedRow],
    ) -> Result<()> {
        let name = match &self.kind {
            BindingKind::Rows(batch_id) | BindingKind::Batch(batch_id) => {
                format!("batch id {batch_id:?}")
            }
            BindingKind::File => "the digest of this file".to_owned(),
        };
        let holder = match state {
            BindingState::Unbound => return Ok(()),
            BindingState::Held(holder) => holder,
            BindingState::Unreadable => bail!(
                "{name} was already used by a transaction that is forgotten, or that this client cannot read; \
                 nothing was sent"
            ),
        };
        let text = find_subject(&holder.transaction).unwrap_or_default();
        let (subject, title) = text
            .split_once(TITLE_PREFIX)
            .map_or((text, None), |(subject, title)| (subject, Some(title)));
        let has_other_title = self
            .title
            .as_deref()
            .zip(title)
            .is_some_and(|(own, other)| own != other);
        if has_other_title || !self.adopt_subject(subject, rows) {
            bail!(
                "{name} was already used for a file with other rows or another title, on {}; nothing was sent\n\
                 rerun that file to finish it and to see its outcomes, or see `vatrena statement`; \
                 a new batch id is only for payments that were not in it",
                Day::from_timestamp_ms(holder.proof.header.timestamp_ms),
            );
        }
        self.holder_ids.insert(member, holder.transaction.get_id());
        Ok(())
    }

    /// Returns whether `subject` is that of `rows`, and gives their ambiguous dates the reading for which it
    /// is. A spreadsheet saves 2027-12-01 as 12/1/2027, which is no edit.
    fn adopt_subject(&mut self, subject: &str, rows: &mut [PlannedRow]) -> bool {
        if subject == self.subject {
            return true;
        }
        if !matches!(self.kind, BindingKind::Rows(_)) || !self.holder_ids.is_empty() {
            return false;
        }
        let dates = Vec::from_iter(iter_dates(rows).map(|date| date.clone()));
        // The day first, then the month first.
        (0..2).any(|reading_index| {
            for (date, readings) in iter_dates(rows).zip(&dates) {
                let reading = readings.split(DATE_READING_SEPARATOR).nth(reading_index);
                reading.unwrap_or(readings).clone_into(date);
            }
            self.subject = describe_rows(rows);
            subject == self.subject
        })
    }

    pub fn has_batch_id(&self) -> bool {
        !matches!(self.kind, BindingKind::File)
    }

    /// Returns whether a batch id is bound to these very rows, so that none of them can be corrected.
    pub fn has_bound_rows(&self) -> bool {
        matches!(self.kind, BindingKind::Rows(_)) && !self.holder_ids.is_empty()
    }

    /// Gives each row its derived id or its source. Call it after the last [`Self::record_state`].
    pub fn identify_rows(&self, plan: &mut Plan) {
        // Equal rows are distinct payments, and interchangeable, so they are numbered.
        let mut row_counts = HashMap::<_, u64>::default();
        for PlannedRow { payment, .. } in &mut plan.rows {
            match &self.kind {
                BindingKind::Rows(batch_id) => {
                    let digest = hash_payment(payment);
                    let row_count = row_counts.entry(digest).or_default();
                    *row_count += 1;
                    payment.details.reference = Some(derive_reference(
                        "row",
                        &encode(&(batch_id, digest, *row_count)),
                    ));
                    // `adopt_subject` may have selected a reading of the date.
                    payment.details.business_date =
                        parse_row_date(payment).or(payment.details.business_date);
                }
                BindingKind::Batch(_) => payment.add_source(self.reference.to_string()),
                BindingKind::File => {
                    let holder_id = self.holder_ids.get(&payment.details.member);
                    payment.add_source(derive_reference("file", &encode(&holder_id)).to_string());
                }
            }
        }
    }
}

/// Returns whether the transaction of `payment` has a UUID or a date. A sequence signs no business date.
fn has_own_period(payment: &Payment) -> bool {
    match payment.sequence {
        Some(_) => parse_row_date(payment).is_some(),
        None => payment.details.business_date.is_some() || payment.has_uuid(),
    }
}

fn parse_row_date(payment: &Payment) -> Option<Day> {
    get_attribute(&payment.details, CSV_DATE_ATTRIBUTE)?
        .parse()
        .ok()
}

fn find_subject(transaction: &Transaction) -> Option<&str> {
    let is_void = matches!(transaction.get_body().operation, Operation::Void { .. });
    let subject = str::from_utf8(transaction.get_remittance()).ok();
    subject.filter(|_| is_void || legacy::is_reservation(transaction))
}

fn iter_dates(rows: &mut [PlannedRow]) -> impl Iterator<Item = &mut String> {
    let attributes = rows
        .iter_mut()
        .flat_map(|row| &mut row.payment.details.attributes);
    attributes.filter_map(|(name, text)| (name == CSV_DATE_ATTRIBUTE).then_some(text))
}

fn hash_payment(payment: &Payment) -> Digest {
    let transfer = payment
        .transfer
        .expect("a CSV file with an invalid transfer is refused");
    let content = (
        transfer.payer,
        transfer.to_operation(),
        payment.sequence,
        // An unused field, without which every digest would change.
        None::<()>,
        &payment.details,
        payment.remittance.as_bytes(),
    );
    Digest::hash_value("vatrena/2/payment-file/row", &content)
}

/// Returns a text with the digest of `rows`, whatever their order and their notation.
fn describe_rows(rows: &[PlannedRow]) -> String {
    let mut digests = Vec::from_iter(rows.iter().map(|row| hash_payment(&row.payment).0));
    digests.sort_unstable();
    format!(
        "rows {}",
        Digest::hash_value("vatrena/2/payment-file/rows", &digests)
    )
}

fn derive_reference(kind: &str, content: &[u8]) -> Reference {
    let digest = Digest::hash_value("vatrena/2/payment-file/reference", &(kind, content));
    let text = format!("{kind}-{}", &digest.to_string()[..DIGEST_DIGITS]);
    text.parse().expect("the reference is short ASCII")
}

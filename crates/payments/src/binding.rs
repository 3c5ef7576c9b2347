//! Binds the name of a CSV file to its rows, with one `Void` at each paying member.
//!
//! A row without an id has only its content, and an edit of that is indistinguishable from a new row. So its
//! batch id is bound to one set of rows, and a run whose rows differ from that set sends nothing.
//!
//! An undated row with an id may repeat the id and the content of last month's row. Without a batch id, only
//! its file tells the two apart. The binding then gives the file a name that reveals nothing of its rows.
//!
//! Every member reads the binding and the ids of the rows, so they are digests under the paying member's digest
//! key, which confirm no guess of a row. The binding names that key. One that names none is from a release before
//! 0.6.0, and its rows keep their unkeyed ids.
//!
//! Every value that is derived here is stored on the ledger. Changing a derivation would pay a file twice.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use vatrena_payload::{DigestKey, Keyring};
use vatrena_payment_file::{CSV_DATE_ATTRIBUTE, EARLIER_NOTATION_COUNT, list_earlier_notations};
use vatrena_types::{
    Day, Digest, Genesis, NameError, Operation, PaymentDetails, Reference, SettlementReceipt,
    Transaction, ValidatorIndex, encode,
};

use crate::payment::{SOURCE_ATTRIBUTE, get_attribute};
use crate::{Payment, Plan, PlannedRow, RowsMarker, legacy};

/// The hexadecimal digits of a digest in a derived reference.
const DIGEST_DIGITS: usize = 32;

/// What precedes the digest of a title in the text of a binding.
const TITLE_PREFIX: &str = " title-";

/// What precedes the fingerprint of the digest key, which ends the text of a binding.
const KEY_PREFIX: &str = " key-";

/// The source of a file without a binding, which is only looked up. No stored transaction has it.
const UNBOUND_SOURCE: &str = "unbound";

/// The binding that must precede the rows of a file.
pub struct Binding<'a> {
    kind: BindingKind,
    keyring: &'a Keyring,
    genesis: &'a Genesis,
    subject: Subject,
    /// The digest of the title of a batch with undated rows, which may be all that names its period.
    title_digest: Option<Digest>,
    /// The key of each member whose holder is known, or whose rows are identified. `None` is unkeyed.
    digest_keys: HashMap<ValidatorIndex, Option<DigestKey>>,
    /// The transaction that holds the binding at each member.
    holder_ids: HashMap<ValidatorIndex, Digest>,
}

enum BindingKind {
    /// The rows derive their ids from this batch id.
    Rows(String),
    /// The rows have ids or sequences, and this batch id is their source.
    Batch(String),
    /// The rows have ids or sequences, and the binding or its holder is their source. This is the encoded content.
    File(Vec<u8>),
}

/// What a binding's name stands for.
enum Subject {
    RowsDigest(Digest),
    /// The kind of column that identifies the rows.
    Column(&'static str),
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

impl<'a> Binding<'a> {
    /// Returns the binding that `plan` needs. Fails if nothing identifies its rows.
    pub fn select_binding(
        plan: &Plan,
        keyring: &'a Keyring,
        genesis: &'a Genesis,
    ) -> Result<Option<Self>> {
        if !plan.is_csv() {
            return Ok(None);
        }
        let mut payments = plan.rows.iter().map(|row| &row.payment);
        let column_name = payments.find_map(|payment| match payment.sequence {
            Some(_) => Some("sequence"),
            None => payment.has_ids().then_some("id"),
        });
        let has_periods = plan.rows.iter().all(|row| has_own_period(&row.payment));
        let subject = column_name.map_or_else(
            || Subject::RowsDigest(hash_rows(&plan.rows)),
            Subject::Column,
        );
        let kind = match (plan.options.batch_id.clone(), column_name) {
            (Some(batch_id), None) => BindingKind::Rows(batch_id),
            (Some(batch_id), Some(_)) => BindingKind::Batch(batch_id),
            (None, Some(_)) if has_periods => return Ok(None),
            (None, Some(_)) => {
                let rows = Subject::RowsDigest(hash_rows(&plan.rows)).format_text(None);
                BindingKind::File(encode(&(rows, plan.annotation_digests)))
            }
            (None, None) => bail!(
                "nothing identifies these payments, so a rerun could pay them twice; \
                 pass --batch-id with a name for this file, such as payroll-2027-01, \
                 or add a payment_id column with ids that no other file uses; \
                 if it was sent before, give it the same batch id or ids as then"
            ),
        };
        let is_title_relevant = match kind {
            // `--business-date` may be the same for the files of two periods.
            BindingKind::Rows(_) => {
                (plan.rows.iter()).any(|row| parse_row_date(&row.payment).is_none())
            }
            BindingKind::Batch(_) => !plan.options.ignores_title && !has_periods,
            BindingKind::File(_) => false,
        };
        let [title_digest, _] = plan.annotation_digests;
        Ok(Some(Self {
            title_digest: title_digest.filter(|_| is_title_relevant),
            kind,
            keyring,
            genesis,
            subject,
            digest_keys: HashMap::default(),
            holder_ids: HashMap::default(),
        }))
    }

    /// Returns the key of the holder at `member`, or else that of a new binding.
    pub fn select_digest_key(&self, member: ValidatorIndex) -> Result<Option<DigestKey>> {
        match self.digest_keys.get(&member) {
            Some(&key) => Ok(key),
            None => Ok(Some(
                self.keyring
                    .select_digest_key(self.genesis.validators[member].name)?,
            )),
        }
    }

    fn derive_id(&self, member: ValidatorIndex) -> Result<Reference> {
        Ok(match &self.kind {
            BindingKind::Rows(batch_id) | BindingKind::Batch(batch_id) => {
                derive_batch_reference(batch_id)
            }
            BindingKind::File(content) => {
                derive_reference("file", content, self.select_digest_key(member)?)
            }
        })
    }

    /// Returns the ids and the text of the `Void` at `member`. On a network with a window, `business_date` must
    /// be at least that of every row, so that the binding lasts as long as the rows can be sent.
    pub fn create_payment(
        &self,
        member: ValidatorIndex,
        business_date: Option<Day>,
    ) -> Result<Payment> {
        let key = self.select_digest_key(member)?;
        let details = PaymentDetails {
            member,
            reference: Some(self.derive_id(member)?),
            business_date,
            ..PaymentDetails::default()
        };
        let mut text = self.subject.format_text(key);
        text.extend(
            self.format_title(key)
                .map(|title| format!("{TITLE_PREFIX}{title}")),
        );
        text.extend(key.map(|key| format!("{KEY_PREFIX}{}", key.compute_fingerprint())));
        Ok(Payment {
            remittance: text.into(),
            details: details.into(),
            ..Payment::default()
        })
    }

    fn format_title(&self, key: Option<DigestKey>) -> Option<String> {
        Some(abbreviate_digest(apply_key(self.title_digest?, key)))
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
            BindingKind::File(_) => "the digest of this file".to_owned(),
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
        let (text, fingerprint) = split_suffix(text, KEY_PREFIX);
        let (subject, title) = split_suffix(text, TITLE_PREFIX);
        let find_key = |fingerprint| {
            let key = self
                .keyring
                .iter_digest_keys()
                .find(|key| key.compute_fingerprint() == fingerprint);
            key.with_context(|| format!(
                "{name} was bound under digest key {fingerprint:?}, which this client lacks, so it cannot derive the ids \
                 of the rows; nothing was sent\nrerun the file with the keyring or the credential of its first run"
            ))
        };
        let key = fingerprint.map(find_key).transpose()?;
        ensure!(
            *self.digest_keys.entry(member).or_insert(key) == key,
            "another run has just bound {name}; nothing was sent; repeat the command"
        );
        let has_other_title = self
            .format_title(key)
            .zip(title)
            .is_some_and(|(own, other)| own != other);
        if has_other_title || !self.adopt_subject(subject, key, rows) {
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

    /// Returns whether `subject` is that of `rows`, and gives their dates the readings for which it is.
    /// A spreadsheet saves 2027-12-01 as 12/1/2027, or the reverse, which is no edit.
    fn adopt_subject(
        &mut self,
        subject: &str,
        key: Option<DigestKey>,
        rows: &mut [PlannedRow],
    ) -> bool {
        if subject == self.subject.format_text(key) {
            return true;
        }
        if !matches!(self.kind, BindingKind::Rows(_)) || !self.holder_ids.is_empty() {
            return false;
        }
        let dates = Vec::from_iter(iter_dates(rows).map(|date| date.clone()));
        let distinct_dates = BTreeSet::from_iter(&dates);
        let notations = HashMap::from_iter(
            (distinct_dates.iter()).map(|&date| (date, list_earlier_notations(date))),
        );
        // Each attempt hashes all rows, so equal ones are skipped.
        let mut attempts = BTreeSet::from([distinct_dates.iter().copied().collect::<Vec<_>>()]);
        (0..EARLIER_NOTATION_COUNT).any(|index| {
            let select_notation = |date| &notations[date][index];
            if !attempts.insert(
                distinct_dates
                    .iter()
                    .map(|&date| select_notation(date))
                    .collect(),
            ) {
                return false;
            }
            for (date, saved_date) in iter_dates(rows).zip(&dates) {
                date.clone_from(select_notation(saved_date));
            }
            self.subject = Subject::RowsDigest(hash_rows(rows));
            subject == self.subject.format_text(key)
        })
    }

    /// Fails if the batch id has an invisible character, unless it is known to be bound. Release 0.6.0 accepted some.
    pub fn check_batch_id(&self) -> Result<()> {
        if let BindingKind::Rows(batch_id) | BindingKind::Batch(batch_id) = &self.kind
            && self.holder_ids.is_empty()
            && let Err(NameError::InvisibleCharacter(_)) = Reference::parse_input(batch_id)
        {
            bail!(
                "batch id \"{}\" has an invisible character, and no run has used it; nothing was sent",
                batch_id.escape_default()
            );
        }
        Ok(())
    }

    /// Lists the markers of the rows, if they have no ids. Call it before [`Self::identify_rows`].
    pub fn list_markers(&self, plan: &Plan) -> Vec<RowsMarker> {
        match self.subject {
            Subject::RowsDigest(_) => RowsMarker::list_claimed(plan),
            Subject::Column(_) => Vec::new(),
        }
    }

    pub fn has_batch_id(&self) -> bool {
        !matches!(self.kind, BindingKind::File(_))
    }

    /// Returns whether the rows derive their ids from the binding, which must then last as long as they can be sent.
    pub fn derives_ids(&self) -> bool {
        matches!(self.kind, BindingKind::Rows(_))
    }

    /// Returns whether a batch id is bound to these very rows, so that none of them can be corrected.
    pub fn has_bound_rows(&self) -> bool {
        self.derives_ids() && !self.holder_ids.is_empty()
    }

    /// Gives each row its derived id or its source. Call it after [`Self::record_state`] of each member.
    pub fn identify_rows(&mut self, plan: &mut Plan) -> Result<()> {
        let BindingKind::Rows(batch_id) = &self.kind else {
            self.assign_sources(plan);
            return Ok(());
        };
        // Equal rows are distinct payments, and interchangeable, so they are numbered.
        let mut row_counts = HashMap::<_, u64>::default();
        for PlannedRow { payment, .. } in &mut plan.rows {
            let key = self.select_digest_key(payment.details.member)?;
            self.digest_keys.insert(payment.details.member, key);
            let digest = hash_payment(payment);
            let row_count = row_counts.entry(digest).or_default();
            *row_count += 1;
            payment.details.reference = Some(derive_reference(
                "row",
                &encode(&(batch_id, digest, *row_count)),
                key,
            ));
            // `adopt_subject` may have changed the readings of the date.
            payment.details.business_date = parse_row_date(payment).or(plan.options.business_date);
        }
        Ok(())
    }

    /// Gives each row with its own id or sequence its source. Call it again after a holder has become known.
    pub fn assign_sources(&self, plan: &mut Plan) {
        // A sequence lasts forever, whereas a network with a window forgets the holder.
        // Until version 3, a client of 0.6.0 may rerun the file, and it accepts only the holder's source.
        let rules = self.genesis.get_rules();
        let outlasts_holder = rules.id_window_days.is_some() && rules.has_version_3();
        for PlannedRow { payment, .. } in &mut plan.rows {
            let member = payment.details.member;
            let source = match &self.kind {
                BindingKind::Rows(_) => return,
                BindingKind::Batch(batch_id) => Some(derive_batch_reference(batch_id)),
                BindingKind::File(_) if outlasts_holder => self.derive_id(member).ok(),
                BindingKind::File(_) => self.derive_holder_source(member),
            };
            payment
                .set_source(source.map_or(UNBOUND_SOURCE.to_owned(), |source| source.to_string()));
        }
    }

    fn derive_holder_source(&self, member: ValidatorIndex) -> Option<Reference> {
        let holder_id = self.holder_ids.get(&member)?;
        Some(derive_reference("file", &encode(&Some(holder_id)), None))
    }

    /// Gives `payment` the source of `holder`, if this file can have had that under another id window or release.
    pub fn adopt_source(&self, payment: &mut Payment, holder: &Transaction) {
        let member = payment.details.member;
        let stored = holder
            .get_details()
            .and_then(|details| get_attribute(details, SOURCE_ATTRIBUTE));
        let sources = [
            self.derive_id(member).ok(),
            self.derive_holder_source(member),
        ];
        let source = (sources.iter().flatten()).find(|source| Some(source.as_str()) == stored);
        if let (BindingKind::File(_), Some(source)) = (&self.kind, source) {
            payment.set_source(source.to_string());
        }
    }
}

impl Subject {
    fn format_text(&self, key: Option<DigestKey>) -> String {
        match *self {
            Self::RowsDigest(digest) => format!("rows {}", apply_key(digest, key)),
            Self::Column(name) => format!("rows with their own {name}"),
        }
    }
}

fn split_suffix<'a>(text: &'a str, prefix: &str) -> (&'a str, Option<&'a str>) {
    text.split_once(prefix)
        .map_or((text, None), |(start, suffix)| (start, Some(suffix)))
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

pub(crate) fn find_subject(transaction: &Transaction) -> Option<&str> {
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

pub(crate) fn hash_payment(payment: &Payment) -> Digest {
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

/// Returns the digest of `rows`, whatever their order and their notation.
fn hash_rows(rows: &[PlannedRow]) -> Digest {
    combine_digests(rows.iter().map(|row| hash_payment(&row.payment)))
}

pub(crate) fn combine_digests(digests: impl Iterator<Item = Digest>) -> Digest {
    let mut digests = Vec::from_iter(digests.map(|digest| digest.0));
    digests.sort_unstable();
    Digest::hash_value("vatrena/2/payment-file/rows", &digests)
}

fn apply_key(digest: Digest, key: Option<DigestKey>) -> Digest {
    key.map_or(digest, |key| {
        key.compute_digest("vatrena/6/payment-file", &[&digest.0])
    })
}

fn abbreviate_digest(digest: Digest) -> String {
    digest.to_string()[..DIGEST_DIGITS].to_owned()
}

/// It is unkeyed, so that a client with any key finds the binding.
fn derive_batch_reference(batch_id: &str) -> Reference {
    derive_reference("batch", batch_id.as_bytes(), None)
}

pub(crate) fn derive_reference(kind: &str, content: &[u8], key: Option<DigestKey>) -> Reference {
    let digest = Digest::hash_value("vatrena/2/payment-file/reference", &(kind, content));
    let text = format!("{kind}-{}", abbreviate_digest(apply_key(digest, key)));
    text.parse().expect("the reference is short ASCII")
}

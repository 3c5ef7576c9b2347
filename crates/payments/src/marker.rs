//! Recognizes a batch without ids that comes back with an id column and without its batch id.
//!
//! Such a file shares no id with its first run. So that run also claims the keyed digest of its rows, with one `Void`
//! at each paying member, and a file with ids and no batch id looks up the digest that its rows have without them.
//!
//! A client without that digest key cannot derive the id. So the run also claims a *key record*, whose id depends only
//! on the public transfers of the rows, and whose text names the key. Each further key takes the next index.

use anyhow::Result;
use vatrena_payload::{DigestKey, Keyring};
use vatrena_payment_file::{
    CSV_DATE_ATTRIBUTE, ReasonCode, SETTLEMENT_DATE_ATTRIBUTE, sort_date_parts,
};
use vatrena_types::{Day, Digest, PaymentDetails, Reference, ValidatorIndex, encode};

use crate::binding::{combine_digests, derive_reference, find_subject, hash_payment};
use crate::{Binding, BindingState, Payment, Plan};

/// The digests of a CSV file. Each also covers a `MarkerDate`.
#[derive(Clone, Copy)]
pub struct RowsMarker {
    /// Covers the rows without their ids.
    rows_digest: Digest,
    /// Covers only the payers, payees, currencies and amounts, which every member reads.
    transfers_digest: Digest,
}

/// Why a file without a batch id may repeat a batch.
#[derive(Clone, Copy)]
pub enum MarkerConflict {
    /// A batch had its rows.
    SameRows,
    /// A batch had its transfers, and the keyring lacks the key that would compare the other fields.
    UnknownKey,
}

/// What a marker states of the `--business-date` of its run. Only two different dates show a new period.
#[derive(Clone, Copy)]
enum MarkerDate {
    Absent,
    Any,
    Equal(Day),
}

impl RowsMarker {
    /// Lists the markers that the run of a batch without ids claims.
    pub(crate) fn list_claimed(plan: &Plan) -> Vec<Self> {
        match plan.options.business_date {
            Some(date) => Self::list_markers(plan, &[MarkerDate::Equal(date), MarkerDate::Any]),
            None => Self::list_markers(plan, &[MarkerDate::Absent]),
        }
    }

    /// Lists the markers that must be unused, if `plan` is of a CSV file without a batch id. Call it before the rows
    /// get their source.
    pub fn list_conflicting(plan: &Plan) -> Vec<Self> {
        let date = (plan.options.business_date).map_or(MarkerDate::Any, MarkerDate::Equal);
        match plan.is_csv() && plan.options.batch_id.is_none() {
            true => Self::list_markers(plan, &[MarkerDate::Absent, date]),
            false => Vec::new(),
        }
    }

    fn list_markers(plan: &Plan, dates: &[MarkerDate]) -> Vec<Self> {
        let rows_digest = combine_digests(plan.rows.iter().map(|row| hash_content(&row.payment)));
        let transfers_digest =
            combine_digests(plan.rows.iter().map(|row| hash_transfer(&row.payment)));
        let create_marker = |date: &MarkerDate| {
            let date = match *date {
                MarkerDate::Absent => None,
                MarkerDate::Any => Some(None),
                MarkerDate::Equal(date) => Some(Some(date)),
            };
            let add_date =
                |digest| Digest::hash_value("vatrena/7/payment-file/marker", &(digest, date));
            Self {
                rows_digest: add_date(rows_digest),
                transfers_digest: add_date(transfers_digest),
            }
        };
        dates.iter().map(create_marker).collect()
    }

    /// Returns the id of the `Void` at `member`, under the key of `binding`.
    pub fn create_payment(
        self,
        binding: &Binding,
        member: ValidatorIndex,
        business_date: Option<Day>,
    ) -> Result<Payment> {
        let key = binding.select_digest_key(member)?;
        Ok(self.create_keyed_payment(key, member, business_date))
    }

    /// Lists the ids that a run with any key of `keyring` can have claimed at `member`.
    pub fn list_payments(
        self,
        keyring: &Keyring,
        member: ValidatorIndex,
        business_date: Option<Day>,
    ) -> Vec<Payment> {
        let keys = keyring.iter_digest_keys().map(Some).chain([None]);
        Vec::from_iter(keys.map(|key| self.create_keyed_payment(key, member, business_date)))
    }

    fn create_keyed_payment(
        self,
        key: Option<DigestKey>,
        member: ValidatorIndex,
        business_date: Option<Day>,
    ) -> Payment {
        let reference = derive_reference("rows", &self.rows_digest.0, key);
        create_void_payment(reference, member, business_date)
    }

    /// Returns the id of the key record with `index` at `member`, without a text.
    pub fn create_key_record(
        self,
        index: u32,
        member: ValidatorIndex,
        business_date: Option<Day>,
    ) -> Payment {
        let reference = derive_reference("keys", &encode(&(self.transfers_digest, index)), None);
        create_void_payment(reference, member, business_date)
    }
}

impl<'a> BindingState<'a> {
    /// Returns the fingerprint of the digest key that the holder of a key record names, if that is readable.
    pub fn find_fingerprint(&self) -> Option<&'a str> {
        match self {
            Self::Held(holder) => find_subject(&holder.transaction),
            Self::Unbound | Self::Unreadable => None,
        }
    }
}

impl MarkerConflict {
    /// Defers every row of `plan`.
    pub fn defer_rows(self, plan: &mut Plan) {
        let deferral = ReasonCode::TransactionNotSupported.with_message(match self {
            Self::SameRows => {
                "a batch without ids had the rows of this file, and may have paid them; rerun it without the id column \
                 and with its --batch-id, or pass a new --batch-id if these are new payments"
            }
            Self::UnknownKey => {
                "a batch without ids had the accounts and amounts of this file, and may have paid its rows under a digest \
                 key that this client lacks; see `vatrena statement`, and pass a new --batch-id only if these are new payments"
            }
        });
        for row in &mut plan.rows {
            row.refusals.push(deferral.clone());
        }
    }
}

fn create_void_payment(
    reference: Reference,
    member: ValidatorIndex,
    business_date: Option<Day>,
) -> Payment {
    let details = PaymentDetails {
        member,
        reference: Some(reference),
        business_date,
        ..PaymentDetails::default()
    };
    Payment {
        details: details.into(),
        ..Payment::default()
    }
}

fn hash_transfer(payment: &Payment) -> Digest {
    let transfer = (payment.transfer).map(|transfer| (transfer.payer, transfer.to_operation()));
    Digest::hash_value("vatrena/7/payment-file/transfer", &transfer)
}

/// Returns the digest of a row without its ids, whatever the notation of its date.
fn hash_content(payment: &Payment) -> Digest {
    let mut payment = payment.clone();
    let details = &mut payment.details;
    (
        payment.sequence,
        details.uetr,
        details.reference,
        details.business_date,
    ) = (None, None, None, None);
    // Only a row with a sequence records `--business-date` in it.
    (details.attributes).retain(|(name, _)| name != SETTLEMENT_DATE_ATTRIBUTE);
    for (name, text) in &mut details.attributes {
        if name == CSV_DATE_ATTRIBUTE
            && let Some([low, middle, high]) = sort_date_parts(text)
        {
            *text = format!("{low} {middle} {high}");
        }
    }
    hash_payment(&payment)
}

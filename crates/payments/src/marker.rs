//! Recognizes a batch without ids that comes back with an id column and without its batch id.
//!
//! Such a file shares no id with its first run. So that run also claims the keyed digest of its rows, with one `Void`
//! at each paying member, and a file with ids and no batch id looks up the digest that its rows have without them.

use anyhow::Result;
use vatrena_payload::{DigestKey, Keyring};
use vatrena_payment_file::{
    CSV_DATE_ATTRIBUTE, ReasonCode, SETTLEMENT_DATE_ATTRIBUTE, sort_date_parts,
};
use vatrena_types::{Day, Digest, PaymentDetails, ValidatorIndex};

use crate::binding::{combine_digests, derive_reference, hash_payment};
use crate::{Binding, Payment, Plan};

/// The digest of the rows of a CSV file without their ids, and of a `MarkerDate`.
#[derive(Clone, Copy)]
pub struct RowsMarker(Digest);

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
        let create_marker = |date: &MarkerDate| {
            let date = match *date {
                MarkerDate::Absent => None,
                MarkerDate::Any => Some(None),
                MarkerDate::Equal(date) => Some(Some(date)),
            };
            Self(Digest::hash_value(
                "vatrena/7/payment-file/marker",
                &(rows_digest, date),
            ))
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
        let details = PaymentDetails {
            member,
            reference: Some(derive_reference("rows", &self.0.0, key)),
            business_date,
            ..PaymentDetails::default()
        };
        Payment {
            details: details.into(),
            ..Payment::default()
        }
    }

    /// Defers every row of `plan`, whose marker is used.
    pub fn defer_rows(plan: &mut Plan) {
        let deferral = ReasonCode::TransactionNotSupported.with_message(
            "a batch without ids had the rows of this file, and may have paid them; rerun it without the id column \
             and with its --batch-id, or pass a new --batch-id if these are new payments",
        );
        for row in &mut plan.rows {
            row.refusals.push(deferral.clone());
        }
    }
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

//! Recognizes a batch without ids that comes back with an id column and without its batch id.
//!
//! Such a file shares no id with its first run. So that run also claims the keyed digest of its rows, with one `Void`
//! at each paying member, and a file with ids and no batch id looks up the digest that its rows have without them.

use anyhow::Result;
use vatrena_payload::{DigestKey, Keyring};
use vatrena_payment_file::{ReasonCode, SETTLEMENT_DATE_ATTRIBUTE};
use vatrena_types::{Day, Digest, PaymentDetails, ValidatorIndex};

use crate::binding::{combine_digests, derive_reference, hash_payment};
use crate::{Binding, Payment, Plan};

/// The digest of the rows of a CSV file without their ids, and of its `--business-date`.
#[derive(Clone, Copy)]
pub struct RowsMarker(Digest);

impl RowsMarker {
    pub(crate) fn new(rows_digest: Digest, plan: &Plan) -> Self {
        let content = (rows_digest, plan.options.business_date);
        Self(Digest::hash_value(
            "vatrena/7/payment-file/marker",
            &content,
        ))
    }

    /// Returns the marker that must be unused, if `plan` is of a CSV file without a batch id. Call it before the rows
    /// get their source.
    pub fn from_unnamed_file(plan: &Plan) -> Option<Self> {
        let hash_without_ids = |payment: &Payment| {
            let mut payment = payment.clone();
            (
                payment.sequence,
                payment.details.uetr,
                payment.details.reference,
            ) = (None, None, None);
            // Only a row with a sequence records `--business-date` in it.
            (payment.details.attributes).retain(|(name, _)| name != SETTLEMENT_DATE_ATTRIBUTE);
            hash_payment(&payment)
        };
        let digests = plan.rows.iter().map(|row| hash_without_ids(&row.payment));
        (plan.is_csv() && plan.options.batch_id.is_none())
            .then(|| Self::new(combine_digests(digests), plan))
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

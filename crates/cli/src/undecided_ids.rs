//! Makes the rejection of a payment with two ids final.
//!
//! The use of one id ends only the attempts that have that id. An earlier attempt may have only the other
//! one, and no client knows all attempts. So the other id is cancelled before a rejection is reported.

use anyhow::{Context, Result, bail};
use vatrena_keys::SigningKey;
use vatrena_types::{
    CANCELLATION_REMITTANCE, Claim, Operation, Outcome, PaymentDetails, PaymentId,
};

use crate::session::{Instruction, Resolution, Session};

impl Instruction<'_> {
    /// Returns the ids under which an attempt may take effect, although `resolution` rejects the instruction.
    pub fn list_undecided_ids(&self, resolution: &Resolution) -> Vec<PaymentId> {
        let used_ids = match resolution {
            _ if self.iter_ids().count() < 2 || self.is_version_resolution(resolution) => {
                return Vec::new();
            }
            Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt) => {
                let details = receipt.transaction.get_details().into_iter();
                details.flat_map(PaymentDetails::iter_ids).collect()
            }
            Resolution::IdUsed => Vec::new(),
            // A receipt of `Executed` or of `Expired` has both ids.
            _ => return Vec::new(),
        };
        (self.iter_ids().filter(|id| !used_ids.contains(id))).collect()
    }

    fn is_version_resolution(&self, resolution: &Resolution) -> bool {
        matches!(resolution, Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt)
            if self.may_be_version(&receipt.transaction, receipt.proof.outcome))
    }

    fn is_cancellation_resolution(&self, resolution: &Resolution) -> bool {
        matches!(resolution, Resolution::SequenceUsed(receipt) if self.is_cancelled_by(&receipt.transaction))
    }
}

impl Session {
    /// Cancels each id that `resolution` leaves undecided, and replaces it by the use that decides `payment`.
    pub async fn cancel_undecided_ids(
        &self,
        payment: Instruction<'_>,
        resolution: &mut Resolution,
        key: &SigningKey,
    ) -> Result<()> {
        for id in payment.list_undecided_ids(resolution) {
            let other = self.cancel_id(payment, &id, key).await.with_context(|| {
                format!(
                    "one of its ids is used, but an attempt with only {id} may be valid, \
                     and its cancellation is not confirmed"
                )
            })?;
            // A cancellation may follow a rejection under the other id, which has the reason.
            if payment.is_cancellation_resolution(resolution)
                || payment.is_version_resolution(&other)
            {
                *resolution = other;
            }
        }
        if payment.is_cancellation_resolution(resolution) {
            *resolution = Resolution::Expired(Outcome::Expired);
        }
        Ok(())
    }

    /// Consumes `id` unless it is used, and returns what its use means for `payment`.
    async fn cancel_id(
        &self,
        payment: Instruction<'_>,
        id: &PaymentId,
        key: &SigningKey,
    ) -> Result<Resolution> {
        let (Some(own), Operation::Pay { currency, .. }) = (payment.details, payment.operation)
        else {
            bail!("the instruction is not a payment with ids");
        };
        let (member, business_date) = (own.member, self.get_business_date(own));
        let mut details = PaymentDetails {
            member,
            business_date,
            ..PaymentDetails::default()
        };
        match id.clone() {
            PaymentId::Uetr(uetr) => details.uetr = Some(uetr),
            PaymentId::Reference(reference) => details.reference = Some(reference),
        }
        let cancellation = Instruction {
            payer: payment.payer,
            operation: Operation::Pay {
                payee: payment.payer,
                currency,
                amount: 0,
            },
            details: Some(&details),
            remittance: CANCELLATION_REMITTANCE,
        };
        match self.submit_instruction(cancellation, 0, key).await? {
            Resolution::Executed(receipt)
            | Resolution::Repeated(receipt)
            | Resolution::SequenceUsed(receipt) => {
                let id = id.clone();
                let is_added_id = !(receipt.transaction).has_claim(&Claim::Payment { member, id });
                Ok(payment.classify_receipt(receipt, is_added_id))
            }
            Resolution::IdUsed => Ok(Resolution::IdUsed),
            Resolution::Expired(reason) => bail!("{reason}"),
            Resolution::NotSent(cause) | Resolution::Unknown(cause) => bail!("{cause}"),
        }
    }
}

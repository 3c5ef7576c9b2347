//! Makes the rejection of a payment with two ids final.
//!
//! The use of one id ends only the attempts that have that id. An earlier attempt may have only the other
//! one, and no client knows all attempts. So the other id is cancelled before a rejection is reported.

use anyhow::{Context, Result, bail};
use vatrena_keys::SigningKey;
use vatrena_types::{Claim, Operation, Outcome, PaymentDetails, PaymentId};

use crate::session::{Instruction, Resolution, Session};

/// The remittance of the payment of zero that consumes such an id. It is stored on the ledger, and differs
/// from that of a deadline, so a payment with only that id is `id_used`, and not `expired`.
const UNDECIDED_ID_KIND: &[u8] = b"cancelled, since the other id of its payment is used";

/// What has used an id of a payment. The greater use of its two ids gives the outcome.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum UseKind {
    UndecidedId,
    Cancellation,
    Other,
    Version,
}

impl Instruction<'_> {
    /// Returns the ids under which an attempt may take effect, although `resolution` rejects the instruction.
    pub fn list_undecided_ids(&self, resolution: &Resolution) -> Vec<PaymentId> {
        let used_ids = match resolution {
            _ if self.iter_ids().count() < 2
                || self.classify_use(resolution) == UseKind::Version =>
            {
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

    fn classify_use(&self, resolution: &Resolution) -> UseKind {
        let (Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt)) = resolution else {
            return UseKind::Other;
        };
        let (transaction, body) = (&receipt.transaction, receipt.transaction.get_body());
        if self.may_be_version(transaction, receipt.proof.outcome) {
            UseKind::Version
        } else if self.is_cancelled_by(transaction) {
            UseKind::Cancellation
        } else if matches!(body.operation, Operation::Pay { amount: 0, .. })
            && (body.payer, transaction.get_remittance()) == (self.payer, UNDECIDED_ID_KIND)
        {
            UseKind::UndecidedId
        } else {
            UseKind::Other
        }
    }
}

impl Session {
    /// If `resolution` is the payer's cancellation of one id, replaces it by a version of `payment` under the
    /// other id. The ledger answers with the use of either id, and a cancellation states no transfer.
    pub async fn skip_cancelled_id(
        &self,
        payment: Instruction<'_>,
        resolution: &mut Resolution,
        key: &SigningKey,
    ) -> Result<()> {
        if payment.classify_use(resolution) > UseKind::Cancellation {
            return Ok(());
        }
        for id in payment.list_undecided_ids(resolution) {
            if let Some(receipt) = (self.find_id_state(payment, id, key).await?).into_receipt()
                && payment.may_be_version(&receipt.transaction, receipt.proof.outcome)
            {
                *resolution = payment.classify_receipt(receipt, false);
            }
        }
        Ok(())
    }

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
            if payment.classify_use(&other) > payment.classify_use(resolution) {
                *resolution = other;
            }
        }
        if payment.classify_use(resolution) == UseKind::Cancellation {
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
            remittance: UNDECIDED_ID_KIND,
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

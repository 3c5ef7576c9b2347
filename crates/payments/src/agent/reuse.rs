//! Records on the ledger that a bank has sent a second payment with a used id.
//!
//! Nothing else shows that: a node answers a transaction with the ids and the date of an earlier one from its log,
//! and stores nothing. So before the sender reports `AM05`, it sends a *reuse marker*, a `Void` that claims one derived
//! id for each id of the payment. A message that could mean either payment then selects neither.
//!
//! The derived ids are stored on the ledger, so their derivation must not change.

use vatrena_payment_file::is_equivalent_text;
use vatrena_types::{Claim, Day, Digest, PaymentDetails, PaymentId, Transaction, Uetr};

use crate::status::has_uuid;
use crate::{Decision, Payment, Rejection, Status, Withholding};

/// What a second payment shares with the holder of its id.
#[derive(Clone, Copy)]
pub(super) enum Reuse {
    Id = 0,
    /// Neither its date nor its `EndToEndId` tells it from the holder.
    IdAndQuotation = 1,
}

impl Reuse {
    fn derive_id(self, claim: &Claim) -> Option<Uetr> {
        let (namespace, id) = match claim {
            Claim::Payment { id, .. } => (Default::default(), id),
            Claim::Namespaced { namespace, id, .. } => (*namespace, id),
            _ => return None,
        };
        let content = (self as u8, namespace, id.to_canonical());
        let Digest(bytes) = Digest::hash_value("vatrena/7/reuse-marker", &content);
        Some(Uetr::from_random_bytes(std::array::from_fn(|index| {
            bytes[index]
        })))
    }

    /// Returns the claim of the marker of `claim`, if that is an id.
    pub fn derive_claim(self, claim: &Claim) -> Option<Claim> {
        let (&Claim::Payment { member, .. } | &Claim::Namespaced { member, .. }) = claim else {
            return None;
        };
        let id = PaymentId::Uetr(self.derive_id(claim)?);
        Some(Claim::Payment { member, id })
    }
}

impl Payment {
    /// Lists the ids of each `Void` that must execute before `decision` is reported, if this payment comes from
    /// an ISO 20022 message between agents. `first_date` is the earliest date from today on that the network accepts.
    pub fn list_reuse_markers(&self, decision: &Decision, first_date: Day) -> Vec<Self> {
        let is_reused = match decision.status {
            Status::Withheld(Withholding::BeforeHorizon(_)) => false,
            Status::Withheld(_) | Status::Rejected(Rejection::Duplicate) => true,
            _ => false,
        };
        if !is_reused || self.document.is_empty() {
            return Vec::new();
        }
        let holder = decision
            .receipt
            .as_ref()
            .map(|receipt| &receipt.transaction);
        // A marker must last as long as the holder, and as this payment's date is accepted.
        let business_date = (Some(first_date).max(self.details.business_date))
            .max(holder.and_then(Transaction::get_business_date));
        let create_marker = |reuse: Reuse| {
            let is_marked = |claim: &Claim| {
                matches!(reuse, Reuse::Id)
                    || !holder.is_some_and(|holder| {
                        holder.has_claim(claim) && self.has_other_quotation(holder)
                    })
            };
            let claims = self.iter_claims().filter(is_marked);
            let mut ids = claims.filter_map(|claim| reuse.derive_id(&claim));
            let uetr = Some(ids.next()?);
            let mut texts = ids.filter_map(|id| id.to_string().parse().ok());
            let details = PaymentDetails {
                member: self.details.member,
                uetr,
                reference: texts.next(),
                instruction_id: texts.next(),
                business_date,
                ..PaymentDetails::default()
            };
            Some(Self {
                details: details.into(),
                ..Self::default()
            })
        };
        [Reuse::Id, Reuse::IdAndQuotation]
            .into_iter()
            .filter_map(create_marker)
            .collect()
    }

    /// Returns whether a message that quotes this payment's date and `EndToEndId` cannot select `holder`.
    fn has_other_quotation(&self, holder: &Transaction) -> bool {
        let own = &self.details;
        holder.get_details().is_some_and(|other| {
            let has_other_id = !other.end_to_end_id.is_empty()
                && !is_equivalent_text(
                    own.end_to_end_id.as_bytes(),
                    other.end_to_end_id.as_bytes(),
                );
            let has_other_date =
                other.business_date.is_some() && own.business_date != other.business_date;
            // A payment with a UUID can be resent under any date.
            has_other_id || has_other_date && !has_uuid(own) && !has_uuid(other)
        })
    }
}

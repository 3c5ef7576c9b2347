//! Records on the ledger that a bank has sent a second payment with a used id.
//!
//! Nothing else shows that: a node answers a transaction with the ids and the date of an earlier one from its log,
//! and stores nothing. So before the sender reports `AM05`, it sends a *reuse marker*, a `Void` that claims one derived
//! id for each id of the payment. A message that could mean either payment then selects neither.
//!
//! The derived ids are stored on the ledger, so their derivation must not change.

use vatrena_types::{Claim, Day, Digest, PaymentDetails, PaymentId, Transaction, Uetr};

use crate::{Decision, Payment, Rejection, Status, Withholding};

/// Release 0.7.0 has also stored markers of the kind 1, which nothing reads.
const MARKER_KIND: u8 = 0;

fn derive_marker_id(claim: &Claim) -> Option<Uetr> {
    let (namespace, id) = match claim {
        Claim::Payment { id, .. } => (Default::default(), id),
        Claim::Namespaced { namespace, id, .. } => (*namespace, id),
        _ => return None,
    };
    let content = (MARKER_KIND, namespace, id.to_canonical());
    let Digest(bytes) = Digest::hash_value("vatrena/7/reuse-marker", &content);
    Some(Uetr::from_random_bytes(std::array::from_fn(|index| {
        bytes[index]
    })))
}

/// Returns the claim of the marker of `claim`, if that is an id.
pub(super) fn derive_marker_claim(claim: &Claim) -> Option<Claim> {
    let (&Claim::Payment { member, .. } | &Claim::Namespaced { member, .. }) = claim else {
        return None;
    };
    let id = PaymentId::Uetr(derive_marker_id(claim)?);
    Some(Claim::Payment { member, id })
}

impl Payment {
    /// Returns the ids of the `Void` that must execute before `decision` is reported, if this payment comes from
    /// an ISO 20022 message between agents. `first_date` is the earliest date from today on that the network accepts.
    pub fn create_reuse_marker(&self, decision: &Decision, first_date: Day) -> Option<Self> {
        let is_reused = match decision.status {
            Status::Withheld(Withholding::BeforeHorizon(_)) => false,
            Status::Withheld(_) | Status::Rejected(Rejection::Duplicate) => true,
            _ => false,
        };
        if !is_reused || self.document.is_empty() {
            return None;
        }
        let holder = (decision.receipt.as_ref()).map(|receipt| &receipt.transaction);
        // A marker must last as long as the holder, and as this payment's date is accepted.
        let business_date = (Some(first_date).max(self.details.business_date))
            .max(holder.and_then(Transaction::get_business_date));
        let mut ids = self
            .iter_claims()
            .filter_map(|claim| derive_marker_id(&claim));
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
    }
}

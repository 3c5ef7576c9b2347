//! The claims under which one UUID can be paid.
//!
//! A UETR and each spelling of it as a reference are different claims, and one id for the sender. So a payment
//! looks up the *aliases* of each of its UUIDs: the UETR, and the references in the four common spellings. A
//! UUID that those lookups would miss is reserved as a UETR before its payment is sent.

use anyhow::Result;
use futures_util::future::try_join_all;
use vatrena_keys::SigningKey;
use vatrena_types::{PaymentId, Reference, SettlementReceipt, Transaction, Uetr};

use crate::added_ids::{AddedIds, parse_original_id};
use crate::payment_versions::IdState;
use crate::session::{Instruction, Session};

/// Returns the UUID that `id` is or spells.
pub fn parse_uuid(id: &PaymentId) -> Option<Uetr> {
    match id {
        PaymentId::Uetr(uetr) => Some(*uetr),
        PaymentId::Reference(reference) => Uetr::parse_input(reference.as_str()).ok(),
    }
}

/// Returns `uuid` as a reference with and without hyphens, in lower and in upper case.
pub fn list_common_spellings(uuid: Uetr) -> [PaymentId; 4] {
    let (hyphenated, digits) = (uuid.to_string(), uuid.to_string().replace('-', ""));
    let texts = [
        hyphenated.to_uppercase(),
        digits.to_uppercase(),
        hyphenated,
        digits,
    ];
    texts.map(|text| PaymentId::Reference(text.parse().expect("a UUID is short ASCII")))
}

/// Returns the id for which a version was withheld, if `reservation` of `alias` or of its marker shows one. A
/// payment that is sent reserves no alias but a UETR. If another transfer has that id, it decides nothing.
pub fn parse_withholding_id(alias: &PaymentId, reservation: &Transaction) -> Option<PaymentId> {
    parse_original_id(reservation).filter(|_| matches!(alias, PaymentId::Reference(_)))
}

/// Returns whether `reservation` claims a UETR for the reference of `payment`, which spells it.
pub fn is_spelling_reservation(payment: Instruction, reservation: &Transaction) -> bool {
    let uetr = reservation.get_details().and_then(|details| details.uetr);
    parse_original_id(reservation)
        .zip(uetr)
        .is_some_and(|(id, uetr)| {
            matches!(id, PaymentId::Reference(_))
                && parse_uuid(&id) == Some(uetr)
                && payment.iter_ids().any(|own| own == id)
        })
}

/// The UETR and the reference of a payment, and its `InstrId`.
pub struct OwnIds {
    ids: Vec<PaymentId>,
    /// The number of leading `ids` that the payment claims, which the `InstrId` is not among.
    claim_count: usize,
}

impl OwnIds {
    pub fn from_payment(payment: Instruction, instruction_id: Option<Reference>) -> Self {
        let mut ids = Vec::from_iter(payment.iter_ids());
        let claim_count = ids.len();
        ids.extend((instruction_id.map(PaymentId::Reference)).filter(|id| !ids.contains(id)));
        Self { ids, claim_count }
    }

    /// Returns the aliases of the UUIDs, except for the ids themselves.
    pub fn list_aliases(&self) -> Vec<PaymentId> {
        let mut aliases = Vec::new();
        for uuid in self.ids.iter().filter_map(parse_uuid) {
            for alias in std::iter::once(PaymentId::Uetr(uuid)).chain(list_common_spellings(uuid)) {
                if !self.ids.contains(&alias) && !aliases.contains(&alias) {
                    aliases.push(alias);
                }
            }
        }
        aliases
    }

    /// Returns the id that spells `alias`, if `alias` is a UETR.
    pub fn find_spelling(&self, alias: &PaymentId) -> Option<&PaymentId> {
        (self.ids.iter()).find(|id| parse_uuid(id).map(PaymentId::Uetr).as_ref() == Some(alias))
    }

    /// Returns the reservation of each UUID that is not claimed as an alias, and so is found by no lookup.
    pub fn list_reservations(&self) -> Vec<AddedIds> {
        let (claims, mut reservations) = (&self.ids[..self.claim_count], Vec::new());
        for id in &self.ids {
            if let Some(uuid) = parse_uuid(id)
                && !claims.contains(&PaymentId::Uetr(uuid))
                && !(list_common_spellings(uuid).iter()).any(|spelling| claims.contains(spelling))
            {
                reservations.push(AddedIds {
                    original_id: id.clone(),
                    ids: vec![PaymentId::Uetr(uuid)],
                    is_lapsed: false,
                });
            }
        }
        reservations
    }

    /// Returns whether `transaction` reserves an id for the transfer of `payment`, and names one of these ids
    /// as the original. The use of that id then decides whether `payment` is sent.
    pub fn is_own_reservation(&self, payment: Instruction, transaction: &Transaction) -> bool {
        parse_original_id(transaction).is_some_and(|id| self.ids.contains(&id))
            && payment.matches_reservation(transaction)
    }
}

impl Session {
    /// Returns a receipt under an alias of `payment`, or under its marker, that may be that of another version.
    pub async fn find_alias_version(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<Option<SettlementReceipt>> {
        let own_ids = OwnIds::from_payment(payment, None);
        let forgets_ids = !self.genesis.parameters.id_retention_days.is_unlimited();
        let find_receipt =
            async |id| anyhow::Ok(self.find_id_state(payment, id, key).await?.into_receipt());
        let find_version = async |alias: PaymentId| {
            let marker = PaymentId::Reference(payment.derive_marker(&alias));
            let version = match self.find_id_state(payment, alias.clone(), key).await? {
                IdState::Used(receipt)
                    if payment.may_be_version(&receipt.transaction, receipt.proof.outcome) =>
                {
                    Some(*receipt)
                }
                // Only on a network that forgets ids can a marker outlast the other use of its id.
                IdState::Unused if !forgets_ids => None,
                _ => find_receipt(marker).await?,
            };
            if let Some(SettlementReceipt { transaction, .. }) = &version
                && own_ids.is_own_reservation(payment, transaction)
            {
                let Some(id) = parse_withholding_id(&alias, transaction) else {
                    return Ok(None);
                };
                if !(find_receipt(id).await?).is_some_and(|used| payment.is_other_settlement(&used))
                {
                    return Ok(None);
                }
            }
            anyhow::Ok(version)
        };
        let versions = try_join_all(own_ids.list_aliases().into_iter().map(find_version)).await?;
        Ok(versions.into_iter().flatten().next())
    }

    /// Reserves the reference of `payment` as a UETR, if it is a UUID in an uncommon spelling.
    pub async fn reserve_uncommon_uuid(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<()> {
        // The submission reports an invalid date.
        if (payment.details).is_some_and(|details| self.select_business_date(details).is_err()) {
            return Ok(());
        }
        for added_ids in OwnIds::from_payment(payment, None).list_reservations() {
            (self.reserve_added_ids(payment, &added_ids, false, key)).await?;
        }
        Ok(())
    }
}

//! Keeps a single payment that reuses a lapsed id from hiding the earlier payment with that id.
//!
//! Lookups return only the newest use, so the earlier transfer first gets a [marker](super::transfer_markers).

use anyhow::Result;
use vatrena_keys::SigningKey;
use vatrena_types::{Operation, Outcome, PaymentDetails, PaymentId, SettlementReceipt};

use super::transfer_markers::{PAID_KIND, derive_transfer_marker};
use crate::added_ids::{format_id_attribute, has_settled_transfer, parse_original_id};
use crate::payment_versions::IdState;
use crate::session::{Instruction, Session};
use crate::uuid_aliases::OwnIds;

/// The details of the reservations of missing markers.
#[derive(Default)]
pub struct MissingMarkers {
    /// They are reserved before the payment is sent.
    pub other_transfers: Vec<PaymentDetails>,
    /// They would withhold the payment's own repetition, so they are reserved only after its rejection.
    pub own_transfer: Vec<PaymentDetails>,
}

impl Session {
    /// Returns the details of the missing marker of each settled transfer whose lapsed id `payment` may claim.
    pub async fn list_missing_markers(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<MissingMarkers> {
        let mut markers = MissingMarkers::default();
        let forgets_ids = !self.genesis.parameters.id_retention_days.is_unlimited();
        // The submission reports an invalid date.
        let Some(own) =
            (payment.details).filter(|own| forgets_ids && self.select_business_date(own).is_ok())
        else {
            return Ok(markers);
        };
        let find_newest_state = async |id| self.find_dated_id_state(payment, id, None, key).await;
        let extract_transfer = |receipt: &SettlementReceipt| Instruction {
            payer: receipt.transaction.get_body().payer,
            operation: receipt.transaction.get_body().operation,
            ..payment
        };
        let reservations = OwnIds::from_payment(payment, None).list_reservations();
        let reserved_ids = reservations.into_iter().flat_map(|added| added.ids);
        for id in Vec::from_iter(payment.iter_ids().chain(reserved_ids)) {
            let IdState::Used(mut receipt) = find_newest_state(id.clone()).await? else {
                continue;
            };
            let IdState::Unused = self.find_id_state(payment, id.clone(), key).await? else {
                continue;
            };
            let mut is_settled = receipt.proof.outcome == Outcome::Settled;
            if let Some(original_id) = parse_original_id(&receipt.transaction)
                && let IdState::Used(original) = find_newest_state(original_id).await?
                // Another transfer may have reused `original_id`.
                && extract_transfer(&original).matches_reservation(&receipt.transaction)
            {
                // `original` may be a rejected repetition of the settled transfer.
                is_settled = original.proof.outcome == Outcome::Settled
                    || is_settled && has_settled_transfer(&receipt.transaction);
                receipt = original;
            }
            let transfer = extract_transfer(&receipt);
            if !matches!(transfer.operation, Operation::Pay { .. }) || !is_settled {
                continue;
            }
            let marker = derive_transfer_marker(transfer, id.clone());
            if let IdState::Unused = find_newest_state(PaymentId::Reference(marker.clone())).await?
            {
                let reservations = match payment.has_same_transfer(&receipt.transaction) {
                    true => &mut markers.own_transfer,
                    false => &mut markers.other_transfers,
                };
                reservations.push(PaymentDetails {
                    member: own.member,
                    reference: Some(marker),
                    attributes: vec![format_id_attribute(&id)],
                    business_date: self.get_business_date(own),
                    ..PaymentDetails::default()
                });
            }
        }
        Ok(markers)
    }

    /// Reserves `markers` from the payer of `payment`.
    pub async fn reserve_missing_markers(
        &self,
        payment: Instruction<'_>,
        markers: &[PaymentDetails],
        key: &SigningKey,
        deadline_ms: Option<u64>,
    ) -> Result<()> {
        for details in markers {
            let reservation = Instruction {
                payer: payment.payer,
                operation: Operation::ReserveId,
                details: Some(details),
                remittance: PAID_KIND,
            };
            // The cancellation that follows `deadline_ms` also claims the lapsed id.
            if let IdState::Unused = self.consume_id(reservation, key, deadline_ms).await? {
                self.consume_id(reservation, key, None).await?;
            }
        }
        Ok(())
    }
}

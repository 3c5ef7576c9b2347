//! Finds the receipts that answer a lookup or a repeated transaction. Every method blocks.

use vatrena_storage::sequence_index::Key;
use vatrena_types::{Claim, Day, PaymentAnswer, SettlementReceipt, Transaction};

use crate::{LookupError, Settlements, claims::BlockClaims};

impl Settlements {
    /// Returns the receipt of the newest executed transaction with `claim` in force, or else that of the
    /// first such duplicate. `None` means that no executed block has either.
    pub fn find_settlement(&self, claim: &Claim) -> Result<Option<SettlementReceipt>, LookupError> {
        self.find_dated_settlement(claim, None)
    }

    /// Like [`Self::find_settlement`]. Versions below 6 could execute an id again after its retention, and
    /// this skips such uses after `business_date`, unless there is no other.
    pub fn find_dated_settlement(
        &self,
        claim: &Claim,
        business_date: Option<Day>,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let found = self.list_positions(claim, self.get_state_horizon())?;
        let mut selected = None;
        for &position in &found.positions {
            let receipt = match self.read_receipt(position) {
                Err(LookupError::Uncertified(_)) if selected.is_some() => break,
                result => result?,
            };
            // Only the first claim in force can be an execution of version 6. Those before it are older versions.
            if receipt.transaction.is_version_6() {
                selected.get_or_insert(receipt);
                break;
            }
            let dates = receipt.transaction.get_business_date().zip(business_date);
            if selected.is_none() || dates.is_none_or(|(date, requested)| date <= requested) {
                selected = Some(receipt);
            }
        }
        if selected
            .as_ref()
            .is_none_or(|receipt| receipt.proof.outcome.is_duplicate())
        {
            found.check_complete()?;
        }
        Ok(selected)
    }

    /// Returns the first receipt that answers `submitted` and that `is_readable` accepts. For version 6
    /// that is an own receipt, and otherwise that of any transaction with one of its claims.
    pub fn find_first_settlement(
        &self,
        submitted: &Transaction,
        is_readable: impl Fn(&SettlementReceipt) -> bool,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        if !submitted.is_version_6() {
            let date = submitted.get_business_date();
            let find_receipt = |claim| self.find_dated_settlement(&claim, date).transpose();
            let first = submitted.get_claims().find_map(find_receipt).transpose()?;
            return Ok(first.filter(is_readable));
        }
        // An own receipt has claimed its ids under its business date or a later one.
        let first_date = submitted
            .compute_claim_date(0)
            .max(self.get_state_horizon());
        // An executed one has the first claim in force on each id. A duplicate has an entry for its identity.
        for digest in [
            submitted.get_id_digests()[0],
            submitted.compute_identity_digest(),
        ] {
            let found = self.list_indexed_positions([Key::from_id(digest)], first_date)?;
            let first = found
                .positions
                .first()
                .map(|&position| self.read_receipt(position))
                .transpose()?;
            let own = first.filter(|first| {
                first.transaction.has_same_identity(submitted) && is_readable(first)
            });
            if own
                .as_ref()
                .is_none_or(|own| own.proof.outcome.is_duplicate())
            {
                found.check_complete()?;
            }
            if own.is_some() {
                return Ok(own);
            }
        }
        Ok(None)
    }

    /// Returns the first duplicate that has claimed the first id of `resent` under `date` or later, if it has all
    /// of its ids.
    pub fn find_renewal(
        &self,
        resent: &Transaction,
        date: Day,
    ) -> Result<Option<SettlementReceipt>, LookupError> {
        let key = Key::from_id(resent.get_id_digests()[0]);
        let found = self.list_indexed_positions([key], date)?;
        let first = (found.positions.first()).map(|&position| self.read_receipt(position));
        Ok(first
            .transpose()?
            .filter(|first| first.renews_ids(resent, date)))
    }

    /// Lists the holders of the used ids of `receipt`, newest first, as far as the index still has them.
    pub fn list_holders(
        &self,
        receipt: &SettlementReceipt,
    ) -> Result<Vec<SettlementReceipt>, LookupError> {
        let (used_ids, header) = (receipt.proof.outcome.get_used_ids(), &receipt.proof.header);
        if used_ids.is_empty() {
            return Ok(Vec::new());
        }
        if self.shared.index.find_gap().is_some() {
            return Err(LookupError::Unavailable("sequence index"));
        }
        let genesis = &self.membership.get_value().genesis;
        let claims = BlockClaims::new(genesis, header.height, header.timestamp_ms);
        let horizon = claims.get_horizon();
        let mut holders = Vec::new();
        for (field, digest) in receipt
            .transaction
            .iter_probed_digests(claims.rules.has_version_3())
        {
            if !used_ids.contains_field(field) {
                continue;
            }
            for position in self
                .list_indexed_positions([Key::from_id(digest)], horizon)?
                .positions
            {
                let candidate = self.read_receipt(position)?;
                let is_last_candidate = candidate.transaction.is_version_6();
                holders.extend(
                    candidate
                        .is_holder_of(receipt, horizon)
                        .then_some(candidate),
                );
                if is_last_candidate {
                    break;
                }
            }
        }
        holders.sort_by_key(|holder| std::cmp::Reverse(holder.get_position()));
        holders.dedup_by_key(|holder| holder.get_position());
        holders.truncate(PaymentAnswer::MAX_HOLDERS);
        Ok(holders)
    }
}

//! Encodes a settlement with the holders that its reader may see.

use anyhow::Result;
use vatrena_execution::LookupError;
use vatrena_proto::Settlement;
use vatrena_types::{SettlementReceipt, Transaction, encode};

use crate::{access::principal::Principal, state::ApiState};

pub(crate) fn encode_settlement(receipt: &SettlementReceipt) -> Settlement {
    Settlement {
        proof: encode(&receipt.proof).into(),
        certificate: encode(&receipt.certificate).into(),
        transaction: receipt.transaction.get_bytes().clone(),
        holders: Vec::new(),
    }
}

/// Returns the first receipt that answers `submitted`, and that the principal may see.
pub(crate) fn find_readable_receipt(
    api: &ApiState,
    principal: &Principal,
    submitted: &Transaction,
) -> Result<Option<SettlementReceipt>, LookupError> {
    api.settlements.find_first_settlement(submitted, |first| {
        first.transaction.get_id() == submitted.get_id()
            || api
                .settlements
                .read_ledger(|ledger| principal.can_learn_conflict(ledger, submitted, first))
    })
}

/// Encodes `receipt` with those of its holders that the principal may see, as a reader or as the sender
/// of `submitted`.
pub(crate) fn encode_with_holders(
    api: &ApiState,
    principal: &Principal,
    submitted: Option<&Transaction>,
    receipt: &SettlementReceipt,
) -> Result<Settlement, LookupError> {
    let mut holders = api.settlements.list_holders(receipt)?;
    holders.retain(|holder| {
        api.settlements.read_ledger(|ledger| {
            principal.can_read_own(ledger, &holder.transaction.get_body().payer)
                || submitted.is_some_and(|submitted| {
                    principal.can_learn_conflict(ledger, submitted, holder)
                })
        })
    });
    Ok(Settlement {
        holders: holders.iter().map(encode_settlement).collect(),
        ..encode_settlement(receipt)
    })
}

//! Encodes a settlement with the holders that its reader may see.

use anyhow::Result;
use vatrena_execution::LookupError;
use vatrena_proto::Settlement;
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{SettlementReceipt, Transaction, encode};

use crate::{access::principal::Principal, state::ApiState};

pub(crate) fn encode_settlement(receipt: &SettlementReceipt) -> Settlement {
    Settlement {
        proof: encode(&receipt.proof).into(),
        certificate: encode(&receipt.certificate).into(),
        transaction: receipt.transaction.get_bytes().clone(),
        ..Settlement::default()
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
/// of `submitted`. The answer to a resending also has the renewal of its ids.
pub(crate) fn encode_with_holders(
    api: &ApiState,
    principal: &Principal,
    submitted: Option<&Transaction>,
    receipt: &SettlementReceipt,
) -> Result<Settlement, LookupError> {
    let mut holders = api.settlements.list_holders(receipt)?;
    let is_readable = |holder: &SettlementReceipt| {
        api.settlements.read_ledger(|ledger| {
            principal.can_read_own(ledger, &holder.transaction.get_body().payer)
                || submitted.is_some_and(|submitted| {
                    principal.can_learn_conflict(ledger, submitted, holder)
                })
        })
    };
    holders.retain(is_readable);
    let rules = api.context.membership.get_value().genesis.get_rules();
    // Without the renewal, the client asks further validators.
    let renewal = (submitted.and_then(|_| receipt.find_renewal_date(rules, get_unix_time_ms())))
        .and_then(|date| (api.settlements.find_renewal(&receipt.transaction, date)).ok()?)
        .filter(is_readable);
    Ok(Settlement {
        renewal: renewal.map(|renewal| encode_settlement(&renewal).into()),
        holders: holders.iter().map(encode_settlement).collect(),
        ..encode_settlement(receipt)
    })
}

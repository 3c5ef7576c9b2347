//! Reads payments from ISO 20022 pacs.008 (FI to FI customer credit transfer) messages.

mod ids;
mod message;
mod short_ids;
mod transaction;

use jiff::Timestamp;
use vatrena_types::PaymentDetails;

pub(crate) use ids::NOT_PROVIDED;
pub use ids::{ID_ATTRIBUTES, TransferIds};
pub(crate) use message::{Totals, check_creation_time, check_settlement_method, read_message};
pub(crate) use short_ids::fits_id_element;
pub(crate) use transaction::{convert_to_attributes, is_instant, parse_amount, read_agent};

/// The attribute with a transaction's settlement date: its own, that of its message, or else empty.
pub const SETTLEMENT_DATE_ATTRIBUTE: &str = "IntrBkSttlmDt";
/// The attribute with an `InstrId` that is no id, or that a release before 0.6.0 used as the reference.
pub const INSTRUCTION_ID_ATTRIBUTE: &str = "PmtId/InstrId";
/// The attribute with a `TxId` that is no id, or for which release 0.3.0 or 0.4.0 derived a reference.
const TRANSACTION_ID_ATTRIBUTE: &str = "PmtId/TxId";

/// Returns the reference or the `TxId` that the sender gave to the payment with `details`.
pub fn get_sender_reference(details: &PaymentDetails) -> Option<&str> {
    let reference = details.reference.as_ref().map(|id| id.as_str());
    let may_be_forwarded = reference.is_none_or(|text| text.starts_with("txid-"));
    let mut attributes = details.attributes.iter();
    let forwarded =
        attributes.find(|(name, _)| may_be_forwarded && name == TRANSACTION_ID_ATTRIBUTE);
    forwarded.map(|(_, text)| text.as_str()).or(reference)
}

/// What a pacs.002 report repeats of a message.
#[derive(Debug)]
pub struct Message {
    pub id: String,
    /// The message definition, such as `pacs.008.001.08`.
    pub name: String,
    /// The earliest instant that `CreDtTm` can denote.
    pub created_at: Option<Timestamp>,
    /// One entry for each transaction, in file order.
    pub transfers: Vec<TransferIds>,
}

//! The clients' rules for payments: how a payment becomes one transaction, and how receipts become its status.
//!
//! The ledger decides which transaction with an id moves money, so nothing here infers that from reads.
//! The crate does no IO. `vatrena-sender` connects it to a network, and `docs/payment-ids.md` explains the rule.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod accounts;
mod agent;
mod binding;
mod instrument;
mod kind;
pub mod legacy;
mod marker;
mod payment;
mod plan;
mod renewal;
mod row;
mod status;

pub use accounts::{Accounts, NamedRows, Payer, PayerError, check_settlement_account};
pub use agent::{
    Agent, Delivery, Finding, Inquiry, Mismatch, Network, OutgoingMessage, PlannedAnswer, Report,
    StoredPayment, Stream, StreamSet,
};
pub use binding::{Binding, BindingState};
pub use kind::PaymentKind;
pub use marker::{MarkerConflict, RowsMarker};
pub use payment::{Attempt, Payment, Transfer, UnresolvedTransfer};
pub use plan::{FileOptions, Plan};
pub use row::{PlannedRow, RowStatus};
pub use status::{Decision, Rejection, Status, StatusContext, Withholding};

//! Sends payments and payment files to a network, and returns their statuses.
//!
//! `vatrena-payments` makes every decision, and `vatrena-client` verifies every answer. This crate connects
//! the two, and bounds what is in flight. It keeps no state, so any call can be repeated from any machine.
//!
//! ```no_run
//! # use vatrena_sender::{Payment, Sender, Status, Transfer};
//! # use vatrena_types::{PaymentDetails, ValidatorIndex};
//! # async fn pay(client: vatrena_client::Client, key: vatrena_keys::SigningKey, member: ValidatorIndex) -> anyhow::Result<()> {
//! let (payer, payee, currency) = ("alice".parse()?, "bob".parse()?, "EUR".parse()?);
//! let details = PaymentDetails { member, reference: Some("INV-17".parse()?), ..Default::default() };
//! let payment = Payment::new(Transfer { payer, payee, currency, amount: 1_250 }, details, "Invoice 17");
//! let decision = Sender::new(client).send_payment(&payment, &key).await?;
//! assert_eq!(decision.status, Status::Settled);
//! # Ok(())
//! # }
//! ```

mod accounts;
mod binding;
mod dates;
mod encryption;
mod file;
mod instant;
pub mod output_file;
mod renewal;
mod row_lookups;
mod rows;
mod sender;
mod window;

pub use accounts::KeySource;
pub use file::PreparedFile;
pub use instant::Answer;
pub use sender::{SendError, Sender};
pub use vatrena_payments::{
    Decision, FileOptions, Payment, PaymentKind, Rejection, Status, Transfer, Withholding,
};

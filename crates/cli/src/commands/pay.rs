//! `vatrena pay`: one payment.

use anyhow::Result;
use serde_json::json;
use vatrena_client::ReadError;
use vatrena_types::{AccountId, Operation};

use crate::output::{Exit, print_line, warn_on_error};
use crate::session::{Instruction, Session, check_amount_syntax, parse_amount_argument};
use crate::transact::{TransactionArguments, send_instruction};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT")]
    pub from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT")]
    pub to: AccountId,
    /// The amount in the payer's currency, such as 12.50
    #[arg(long, value_parser = check_amount_syntax, allow_negative_numbers = true)]
    pub amount: String,
    /// Text for the payee, such as an invoice number
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true
    )]
    pub remittance: String,
    #[command(flatten)]
    pub transaction: TransactionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.transaction.connection)?;
    let (account, key) = match session.load_signer(arguments.from).await {
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|error: &ReadError| !error.is_access_denied()) =>
        {
            // Nothing was sent now, but an earlier attempt with this sequence may have been.
            let cause = format!("cannot read account {}: {error}", arguments.from);
            let sequence = arguments.transaction.sequence;
            warn_on_error(if arguments.transaction.json {
                print_line(
                    json!({ "status": "unknown", "error": cause, "height": null, "sequence": sequence }),
                )
            } else {
                print_line(format_args!("unknown: {cause}\nthis command sent nothing"))
            });
            return Ok(Exit::Unknown);
        }
        result => result?,
    };
    let currency = session.get_currency(&account)?;
    let instruction = Instruction {
        details: None,
        payer: arguments.from,
        operation: Operation::Pay {
            payee: arguments.to,
            currency: currency.code,
            amount: parse_amount_argument(&arguments.amount, currency)?,
        },
        remittance: arguments.remittance.as_bytes(),
    };
    send_instruction(&session, &arguments.transaction, instruction, &key).await
}

//! `vatrena pay`: one payment.

use anyhow::{Result, bail};
use serde_json::json;
use vatrena_client::ReadError;
use vatrena_types::{
    Account, AccountId, Operation, PaymentDetails, Reference, Role, RoutingId, Uetr,
};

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
    pub details: DetailArguments,
    #[command(flatten)]
    pub transaction: TransactionArguments,
}

#[derive(clap::Args, Default, PartialEq)]
pub struct DetailArguments {
    /// The payment's own id, instead of a sequence; it takes effect at most once in the payer's bank
    #[arg(long, value_name = "TEXT", conflicts_with = "sequence")]
    reference: Option<Reference>,
    /// The payment's UETR, instead of a sequence; it takes effect at most once in the payer's bank
    #[arg(long, value_name = "UUID", conflicts_with = "sequence")]
    uetr: Option<Uetr>,
    /// The BIC or routing id of the payee's bank; the ledger rejects the payment if it is another bank
    #[arg(long, value_name = "ID")]
    creditor_agent: Option<RoutingId>,
    /// The debtor's id of the payment, for the payee
    #[arg(long, value_name = "TEXT")]
    end_to_end_id: Option<String>,
    /// The debtor's name, for the payee
    #[arg(long, value_name = "TEXT")]
    debtor_name: Option<String>,
}

impl DetailArguments {
    fn create_details(self, payer: &Account) -> Result<Option<PaymentDetails>> {
        if self == Self::default() {
            return Ok(None);
        }
        let Role::Customer { member, .. } = payer.role else {
            bail!("{} is not a customer account", payer.id);
        };
        Ok(Some(PaymentDetails {
            member,
            uetr: self.uetr,
            reference: self.reference,
            creditor_agent: self.creditor_agent,
            end_to_end_id: self.end_to_end_id.unwrap_or_default(),
            debtor_name: self.debtor_name.unwrap_or_default(),
            ..PaymentDetails::default()
        }))
    }
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.transaction.connection)?;
    let (account, key) = match session.load_signer(arguments.from).await {
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|error: &ReadError| !error.is_access_denied()) =>
        {
            // Nothing was sent now, but an earlier attempt with this sequence or id may have been.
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
    let details = arguments.details.create_details(&account)?;
    let instruction = Instruction {
        details: details.as_ref(),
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

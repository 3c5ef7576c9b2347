//! `vatrena lookup`: the outcome of a (payer, sequence).

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use vatrena_types::AccountId;

use crate::describe::{classify_outcome, convert_settlement_to_json, describe_settlement};
use crate::output::{Exit, print_line, warn_on_error};
use crate::session::{ConnectionArguments, Session};
use crate::transact::write_receipt;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account that signed the transaction
    #[arg(long, visible_alias = "from", value_name = "ACCOUNT")]
    payer: AccountId,
    #[arg(long, value_name = "NUMBER")]
    sequence: u64,
    /// Write the settlement receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let Arguments {
        payer, sequence, ..
    } = arguments;
    let session = Session::open_config(&arguments.connection)?;
    let settled = session.get_reader().get_settlement(payer, sequence).await?;
    session.save_high_water_mark();
    let (exit, text, object) = match settled.map(|settled| settled.receipt) {
        Some(receipt) => {
            if let Some(path) = &arguments.receipt {
                write_receipt(path, &receipt)?;
            }
            (
                classify_outcome(receipt.proof.outcome).1,
                describe_settlement(&session.genesis, &receipt),
                convert_settlement_to_json(&session.genesis, &receipt),
            )
        }
        None => (
            Exit::Unknown,
            format!("unknown: no transaction of {payer} has used sequence {sequence} so far"),
            json!({ "status": "unknown", "height": null, "sequence": sequence }),
        ),
    };
    warn_on_error(if arguments.json {
        print_line(object)
    } else {
        print_line(text)
    });
    Ok(exit)
}

//! `vatrena balance`: the verified balance of an account.

use anyhow::Result;
use serde_json::json;
use vatrena_types::{AccountId, Blocks, Role, format_amount};

use crate::output::{Exit, format_timestamp, print_line};
use crate::session::{ConnectionArguments, Session};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_parser = AccountId::parse_input)]
    pub account: AccountId,
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// Print the account as JSON
    #[arg(long)]
    pub json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.connection)?;
    let proof = session.read_account(arguments.account).await?;
    session.save_high_water_mark();
    let (account, state) = (&proof.account, &proof.certificate.statement);
    let time = format_timestamp(state.timestamp_ms);
    // A member's administrative account holds no funds, but has a key.
    if arguments.json && matches!(account.role, Role::Member { .. }) {
        print_line(json!({
            "account": account.id,
            "key": account.key,
            "height": state.height,
            "time": time,
        }))?;
        return Ok(Exit::Success);
    }
    let currency = session.get_currency(account)?;
    let balance = format_amount(account.balance, currency.decimals);
    let credit_limit = format_amount(account.credit_limit, currency.decimals);
    let available = format_amount(account.get_available_balance(), currency.decimals);
    let reserved = format_amount(account.status.get_reserved_amount(), currency.decimals);
    let max_payment = account
        .status
        .get_max_payment()
        .map(|amount| format_amount(amount, currency.decimals));
    let blocks = match session
        .genesis
        .find_epoch(state.height)
        .is_suspended_account(&account.id, account.role)
    {
        true => Blocks {
            debits: true,
            credits: true,
        },
        false => account.status.get_blocks(),
    };
    if arguments.json {
        print_line(json!({
            "account": account.id,
            "balance": balance,
            "available": available,
            "reserved": reserved,
            "blocks_debits": blocks.debits,
            "blocks_credits": blocks.credits,
            "max_payment": max_payment,
            "currency": currency.code,
            "credit_limit": credit_limit,
            "is_frozen": account.status.is_frozen(),
            "key": account.key,
            "height": state.height,
            "time": time,
        }))?;
    } else {
        let mut line = format!("{}: {balance} {}", account.id, currency.code);
        if account.status.get_reserved_amount() > 0 {
            line += &format!(", of which {available} available and {reserved} reserved");
        }
        if let Some(directions) = crate::describe::describe_blocks(blocks) {
            line += &format!(", {directions} blocked");
        }
        if let Some(amount) = max_payment {
            line += &format!(", largest payment {amount}");
        }
        if account.credit_limit > 0 {
            line += &format!(", credit limit {credit_limit}");
        }
        if account.status.is_frozen() {
            line += ", frozen";
        }
        print_line(format_args!("{line} (height {}, {time})", state.height))?;
    }
    Ok(Exit::Success)
}

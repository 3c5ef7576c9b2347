//! `vatrena log`: the verified log.

use anyhow::Result;
use serde_json::{Value, json};
use vatrena_client::{LogContent, OpenReservations, VerifiedBlock};
use vatrena_types::{Genesis, Outcome, ReasonCode, Resolution, Transaction};

use crate::describe::{
    convert_transaction_to_json, describe_claims, describe_details, describe_transaction,
};
use crate::output::{Exit, format_timestamp, print_diagnostic, print_stream_line};
use crate::session::{ConnectionArguments, Session};

#[derive(clap::Args)]
pub struct Arguments {
    /// The height of the first block; the log starts at 1
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from: u64,
    /// Keep printing blocks as they are finalized
    #[arg(long)]
    follow: bool,
    /// Also print each transaction with its outcome, and each instant payment again with its final state;
    /// only `settled` ones took effect
    #[arg(long)]
    transactions: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print one JSON object per block
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.connection)?;
    let client = session.get_reader();
    let mut saved_height = client.get_head_height().await?;
    session.save_high_water_mark();
    let content = if arguments.transactions {
        LogContent::Outcomes
    } else {
        LogContent::Headers
    };
    let mut reader = client.read_scoped_log(arguments.from, content);
    let mut has_failed = false;
    let mut reservations = OpenReservations::default();
    while arguments.follow || reader.get_next_height() <= saved_height {
        let result = tokio::select! {
            result = reader.read_block() => result,
            denial = client.wait_for_committee_denial(), if has_failed => Err(denial),
        };
        has_failed = result.is_err();
        let block = match result {
            Err(error) if arguments.follow && !error.is_access_denied() => {
                let height = reader.get_next_height();
                print_diagnostic(format_args!("still waiting for block {height}: {error}"));
                continue;
            }
            result => result?,
        };
        if block.header.height > saved_height {
            saved_height = client.get_high_water_mark();
            session.save_high_water_mark();
        }
        let resolutions = reservations.join_resolutions(client, &block).await?;
        let entries = Vec::from_iter(iter_entries(&block, &resolutions));
        for (transaction, ..) in &entries {
            client.get_group().get_keyring().try_decrypt(transaction);
        }
        if arguments.json {
            let entries = arguments.transactions.then_some(&entries[..]);
            print_stream_line(convert_block_to_json(&session.genesis, &block, entries))?;
        } else {
            print_stream_line(describe_block(&session.genesis, &block, &entries))?;
        }
    }
    Ok(Exit::Success)
}

/// A transaction with its outcome, and the reason of a declined payment.
type Entry<'a> = (&'a Transaction, Outcome, Option<ReasonCode>);

fn iter_entries<'a>(
    block: &'a VerifiedBlock,
    resolutions: &'a [(Transaction, Resolution)],
) -> impl Iterator<Item = Entry<'a>> {
    let results = block.iter_transactions().zip(&block.outcomes);
    let results = results.map(|(transaction, &outcome)| (transaction, outcome, None));
    let resolutions = resolutions
        .iter()
        .map(|(reserve, resolution)| (reserve, resolution.outcome, resolution.reason));
    let settlements = block.settlements.iter().map(|receipt| {
        (
            &receipt.transaction,
            receipt.proof.outcome,
            receipt.proof.reason,
        )
    });
    results.chain(resolutions).chain(settlements)
}

fn describe_block(genesis: &Genesis, block: &VerifiedBlock, entries: &[Entry]) -> String {
    let header = &block.header;
    let mut text = format!(
        "{} {} {} view {} batches {}",
        header.height,
        header.get_hash(),
        format_timestamp(header.timestamp_ms),
        header.view,
        header.iter_batches().count(),
    );
    for (transaction, outcome, reason) in entries {
        let reason = reason.map_or(String::new(), |reason| format!(" ({})", reason.as_str()));
        let description = describe_transaction(genesis, transaction);
        let (claims, details) = (
            describe_claims(transaction),
            describe_details(transaction, "    "),
        );
        text += &format!("\n  {outcome}{reason}: {description} ({claims}){details}");
    }
    text
}

fn convert_block_to_json(
    genesis: &Genesis,
    block: &VerifiedBlock,
    entries: Option<&[Entry]>,
) -> Value {
    let header = &block.header;
    let mut object = json!({
        "height": header.height,
        "hash": header.get_hash(),
        "parent": header.parent,
        "time": format_timestamp(header.timestamp_ms),
        "view": header.view,
        "batch_count": header.iter_batches().count(),
    });
    if let Some(entries) = entries {
        let transactions = entries.iter().map(|(transaction, outcome, reason)| {
            let mut object = convert_transaction_to_json(genesis, transaction);
            object["outcome"] = json!(outcome);
            if let Some(reason) = reason {
                object["reason_code"] = json!(reason.as_str());
            }
            object
        });
        object["transactions"] = transactions.collect();
    }
    object
}

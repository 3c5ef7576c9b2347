//! `vatrena log`: the verified log.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serializer;
use serde_json::json;
use vatrena_client::{LogContent, OpenReservations, VerifiedBlock};
use vatrena_types::{Genesis, Outcome, ReasonCode, Resolution, Transaction};

use crate::describe::{
    convert_transaction_to_json, describe_claims, describe_details, describe_transaction,
};
use crate::output::{Exit, format_timestamp, print_diagnostic, write_stream_output};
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
        let keyring = client.get_group().get_keyring();
        let entries = iter_entries(&block, &resolutions).map(|(transaction, outcome, reason)| {
            (keyring.decrypt_copy(transaction), outcome, reason)
        });
        let entries = arguments.transactions.then_some(entries);
        write_stream_output(|output| match arguments.json {
            true => write_block_as_json(output, &session.genesis, &block, entries),
            false => write_block(output, &session.genesis, &block, entries),
        })?;
    }
    Ok(Exit::Success)
}

/// A transaction with its outcome, and the reason of a declined payment.
type Entry<T> = (T, Outcome, Option<ReasonCode>);

fn iter_entries<'a>(
    block: &'a VerifiedBlock,
    resolutions: &'a [(Transaction, Resolution)],
) -> impl Iterator<Item = Entry<&'a Transaction>> {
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

/// Holds one entry at a time, since the plaintexts of a block may not fit into memory together.
fn write_block(
    output: &mut dyn Write,
    genesis: &Genesis,
    block: &VerifiedBlock,
    entries: Option<impl Iterator<Item = Entry<Transaction>>>,
) -> io::Result<()> {
    let header = &block.header;
    writeln!(
        output,
        "{} {} {} view {} batches {}",
        header.height,
        header.get_hash(),
        format_timestamp(header.timestamp_ms),
        header.view,
        header.iter_batches().count(),
    )?;
    for (transaction, outcome, reason) in entries.into_iter().flatten() {
        let reason = reason.map_or(String::new(), |reason| format!(" ({})", reason.as_str()));
        let description = describe_transaction(genesis, &transaction);
        let (claims, details) = (
            describe_claims(&transaction),
            describe_details(&transaction, "    "),
        );
        writeln!(
            output,
            "  {outcome}{reason}: {description} ({claims}){details}"
        )?;
    }
    Ok(())
}

/// Like [`write_block`], as one line of JSON.
fn write_block_as_json(
    output: &mut dyn Write,
    genesis: &Genesis,
    block: &VerifiedBlock,
    entries: Option<impl Iterator<Item = Entry<Transaction>>>,
) -> io::Result<()> {
    let header = &block.header;
    let mut text = json!({
        "height": header.height,
        "hash": header.get_hash(),
        "parent": header.parent,
        "time": format_timestamp(header.timestamp_ms),
        "view": header.view,
        "batch_count": header.iter_batches().count(),
    })
    .to_string();
    let Some(entries) = entries else {
        return writeln!(output, "{text}");
    };
    // The object continues with one more field.
    text.pop();
    write!(output, r#"{text},"transactions":"#)?;
    let objects = entries.map(|(transaction, outcome, reason)| {
        let mut object = convert_transaction_to_json(genesis, &transaction);
        object["outcome"] = json!(outcome);
        if let Some(reason) = reason {
            object["reason_code"] = json!(reason.as_str());
        }
        object
    });
    serde_json::Serializer::new(&mut *output).collect_seq(objects)?;
    writeln!(output, "}}")
}

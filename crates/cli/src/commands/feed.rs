//! `vatrena feed`: the transactions of a member or of an account, verified to be complete.

use anyhow::Result;
use serde_json::json;
use vatrena_types::{
    AccountId, FeedCursor, FeedCursorError, FeedPartition, FeedSubject, Genesis, Outcome,
    SavedCursor, SettlementReceipt,
};

use crate::describe::{convert_settlement_to_json, describe_details, describe_settlement};
use crate::output::{Exit, print_diagnostic, print_stream_line};
use crate::session::{ConnectionArguments, Session};

#[derive(clap::Args)]
pub struct Arguments {
    /// The member bank [default: that of the credential, or of the administrative key]
    #[arg(long, value_name = "BANK")]
    member: Option<AccountId>,
    /// One account, instead of all accounts of a member
    #[arg(long, value_parser = AccountId::parse_input, conflicts_with = "member")]
    account: Option<AccountId>,
    /// One of several disjoint parts of the member's feed, from 0/COUNT on
    #[arg(long, value_name = "INDEX/COUNT", conflicts_with = "account")]
    partition: Option<FeedPartition>,
    /// A height, `latest`, or the cursor that was printed with the last entry that is not needed again
    #[arg(long, value_name = "CURSOR", default_value = "1", value_parser = parse_start)]
    from: Start,
    /// Keep printing entries as they settle
    #[arg(long)]
    follow: bool,
    /// Also print the subject's own rejected transactions
    #[arg(long)]
    include_rejected: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print one JSON object per entry
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy)]
enum Start {
    Cursor(SavedCursor),
    Latest,
}

fn parse_start(text: &str) -> Result<Start, FeedCursorError> {
    match text {
        "latest" => Ok(Start::Latest),
        _ => text.parse().map(Start::Cursor),
    }
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.connection)?;
    let subject = select_subject(&session, &arguments).await?;
    let cursor = match arguments.from {
        Start::Cursor(cursor) => session
            .genesis
            .save_cursor(session.genesis.restore_cursor(cursor)?),
        Start::Latest => session.get_reader().get_latest_cursor().await?,
    };
    let mut reader = session.get_reader().read_feed(subject, cursor);
    let mut has_failed = false;
    loop {
        let result = if arguments.follow {
            tokio::select! {
                result = reader.wait_for_page() => result,
                denial = session.get_reader().wait_for_committee_denial(), if has_failed => Err(denial),
            }
        } else {
            reader.read_page().await
        };
        has_failed = result.is_err();
        let page = match result {
            Err(error) if arguments.follow && !error.is_access_denied() => {
                let cursor = reader.get_cursor();
                print_diagnostic(format_args!("still waiting at cursor {cursor}: {error}"));
                continue;
            }
            result => result?,
        };
        session.save_high_water_mark();
        let lines: Vec<_> = (page.entries.iter())
            .filter(|entry| arguments.include_rejected || has_effect(entry))
            .map(|entry| format_entry(&session.genesis, entry, arguments.json))
            .collect();
        if !lines.is_empty() {
            print_stream_line(lines.join("\n"))?;
        }
        if page.is_at_head() && !arguments.follow {
            print_diagnostic(format_args!(
                "complete up to height {}; continue with --from {}",
                page.get_last_assertion().height,
                page.next_cursor
            ));
            return Ok(Exit::Success);
        }
    }
}

/// Returns whether `entry` has taken effect, or has reserved or released funds.
fn has_effect(entry: &SettlementReceipt) -> bool {
    matches!(entry.proof.outcome, Outcome::Settled | Outcome::Reserved) || entry.is_resolution()
}

async fn select_subject(session: &Session, arguments: &Arguments) -> Result<FeedSubject> {
    if let Some(account) = arguments.account {
        // A misspelled name would have an empty feed.
        session.read_account(account).await?;
        return Ok(FeedSubject::Account(account));
    }
    let grant = session.get_reader().get_group().get_grant();
    let name = match arguments.member.or(grant.map(|grant| grant.member)) {
        Some(name) => name,
        None => session.select_member(None)?,
    };
    let member = session.find_member(name).await?;
    Ok(FeedSubject::from_partition(
        member,
        arguments.partition.unwrap_or_default(),
    ))
}

fn format_entry(genesis: &Genesis, entry: &SettlementReceipt, is_json: bool) -> String {
    let cursor = genesis.save_cursor(FeedCursor::from_proof(&entry.proof).get_successor());
    if is_json {
        let mut object = convert_settlement_to_json(genesis, entry);
        object["cursor"] = json!(cursor.to_string());
        return object.to_string();
    }
    let details = describe_details(&entry.transaction, "  ");
    format!("{cursor} {}{details}", describe_settlement(genesis, entry))
}

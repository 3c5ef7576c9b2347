//! `vatrena node`: runs a validator or a follower.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Result;
use tracing_appender::non_blocking::NonBlockingBuilder;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use vatrena_node::{Hooks, run_node};

use crate::output::Exit;

/// Further lines are dropped while standard error is blocked, so that it cannot delay a vote.
const MAX_BUFFERED_LOG_LINES: usize = 8_192;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory, with node.toml, node.key and genesis.toml
    #[arg(long)]
    dir: PathBuf,
    /// The format of the log on standard error; RUST_LOG sets its level
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let (writer, _flush_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LOG_LINES)
        .thread_name("log-writer")
        .finish(std::io::stderr());
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env()?;
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer);
    match arguments.log_format {
        LogFormat::Text => subscriber.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
    run_node(&arguments.dir, Hooks::default())?;
    Ok(Exit::Success)
}

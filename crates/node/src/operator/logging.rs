//! Structured logs that never block the thread that writes them.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// Lines that wait for standard error, about 2 MiB. Further lines are dropped.
const MAX_BUFFERED_LINES: usize = 8_192;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

/// Sends the logs of this process to standard error, filtered by `RUST_LOG` (default `info`).
/// Dropping the result writes the buffered lines.
pub fn install_logger(format: LogFormat) -> Result<WorkerGuard> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env();
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LINES)
        .lossy(true)
        .thread_name("logger")
        .finish(std::io::stderr());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter.context("cannot parse RUST_LOG")?)
        .with_writer(writer);
    let result = match format {
        LogFormat::Text => builder
            .with_ansi(std::io::stderr().is_terminal())
            .try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    result.map_err(anyhow::Error::from_boxed)?;
    Ok(guard)
}

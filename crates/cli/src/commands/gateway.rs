//! `vatrena gateway`: serves a bank's payment hub.

use std::path::PathBuf;

use anyhow::{Context, Result};
use vatrena_gateway::{Bank, GatewayConfig, run_gateway};
use vatrena_keys::KeyDirectory;
use vatrena_node::host;
use vatrena_node::operator::logging::{LogFormat, install_logger};
use vatrena_node::signals::StopSignals;
use vatrena_storage::read_bounded_text;

use crate::output::Exit;
use crate::session::{ConnectionArguments, Session};

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's configuration
    #[arg(long, value_name = "FILE", default_value = "gateway.toml")]
    config: PathBuf,
    /// The format of the log on standard error; RUST_LOG sets its level
    #[arg(long, default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let path = &arguments.config;
    let read_config = || GatewayConfig::parse(&read_bounded_text(path)?, &path.with_file_name(""));
    let mut config = read_config().with_context(|| format!("cannot use {}", path.display()))?;
    let _flush_guard = install_logger(match arguments.log_format.as_str() {
        "json" => LogFormat::Json,
        _ => LogFormat::Text,
    })?;
    host::disable_core_dumps()?;
    config.fit_memory_bounds(host::read_memory_limit_mib()?);
    // The allocator's huge pages add 30 to 50 MiB to the peak of a gateway that reads a backlog.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(serve_hub(config));
    runtime.shutdown_background();
    result.map(|()| Exit::Success)
}

async fn serve_hub(config: GatewayConfig) -> Result<()> {
    let mut signals = StopSignals::install_handlers()?;
    let session = Session::open_config(&ConnectionArguments {
        config: config.client_config.clone(),
        timeout: None,
    })?;
    session.check_can_submit()?;
    let keys = KeyDirectory(session.keys.0.clone());
    let bank = Bank {
        client: session.get_reader().clone(),
        load_key: Box::new(move |account, expected| keys.load_key(account, expected)),
        id_fields: session
            .id_fields
            .as_ref()
            .map(|names| names.iter().map(|&name| name.into()).collect()),
        time_zone: session.time_zone.clone(),
        is_time_zone_configured: session.is_time_zone_configured,
    };
    run_gateway(config, bank, async || signals.wait_for_signal().await).await
}

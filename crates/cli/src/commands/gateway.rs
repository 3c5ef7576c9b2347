//! `vatrena gateway`: serves a bank's payment hub.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use vatrena_gateway::{Bank, BankSource, GatewayConfig, read_fingerprint, run_gateway};
use vatrena_keys::KeyDirectory;
use vatrena_node::host;
use vatrena_node::operator::logging::{LogFormat, install_logger};
use vatrena_node::signals::StopSignals;
use vatrena_storage::read_bounded_text;
use vatrena_types::AccountId;

use crate::client_config::ClientConfig;
use crate::output::{Exit, print_line};
use crate::session::{ConnectionArguments, Session};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The gateway's configuration
    #[arg(long, value_name = "FILE", default_value = "gateway.toml")]
    config: PathBuf,
    /// The format of the log on standard error; RUST_LOG sets its level
    #[arg(long, default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the public_key_sha256 under which hubs_file lists a hub
    Fingerprint {
        /// The hub's certificate, in PEM
        certificate: PathBuf,
    },
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    if let Some(Command::Fingerprint { certificate: path }) = arguments.command {
        print_line(
            read_fingerprint(&path).with_context(|| format!("cannot use {}", path.display()))?,
        )?;
        return Ok(Exit::Success);
    }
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
    let path = config.client_config.clone();
    let member = (load_bank(&path)?.client.get_group().get_grant()).map(|grant| grant.member);
    let watched_path = path.clone();
    let source = BankSource {
        load_bank: Box::new(move || load_bank(&path)),
        list_paths: Arc::new(move || list_bank_files(&watched_path, member)),
    };
    run_gateway(config, source, async || signals.wait_for_signal().await).await
}

fn list_bank_files(client_config: &Path, member: Option<AccountId>) -> Vec<PathBuf> {
    let mut paths = vec![client_config.to_owned()];
    if let Ok(config) = ClientConfig::read_file(client_config) {
        let keys = KeyDirectory(config.key_directory);
        paths.extend(config.credential);
        paths.extend(member.map(|member| keys.get_keyring_path(member)));
    }
    paths
}

fn load_bank(client_config: &Path) -> Result<Bank> {
    let session = Session::open_config(&ConnectionArguments {
        config: client_config.to_owned(),
        timeout: None,
    })?;
    session.check_can_submit()?;
    Ok(Bank {
        client: session.get_reader().clone(),
        id_fields: session
            .id_fields
            .as_ref()
            .map(|names| names.iter().map(|&name| name.into()).collect()),
        time_zone: session.time_zone.clone(),
        is_time_zone_configured: session.is_time_zone_configured,
        // The session also stores the changes of the network for the next start, so it lives as long as the bank.
        load_key: Box::new(move |account, expected| {
            let session = &session;
            session.keys.load_key(account, expected)
        }),
    })
}

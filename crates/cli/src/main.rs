//! The `vatrena` command: validator, local network, launch tools and verifying client.
//!
//! `docs/cli.md` is the manual.

mod allocator;
mod client_config;
mod client_state;
mod commands;
mod currencies;
mod describe;
mod known_changes;
mod link_rate;
mod local_activation;
mod local_gateways;
mod local_network;
mod output;
mod payment_report;
mod payment_status;
mod sequences;
mod session;
mod supervisor;
mod table;
mod transact;
mod transact_with_ids;
mod unreadable_payer;

use std::io::Write;

use anyhow::Result;
use clap::Parser;
use vatrena_node::fork::ChainForked;
use vatrena_runtime::spawn_thread;

use crate::output::{ClosedOutput, Exit, UsageError, print_diagnostic};

/// The threads of a client command, which sign and verify the payments of a file in parallel.
const MAX_WORKER_THREADS: usize = 4;

/// A Byzantine fault tolerant payment ledger
#[derive(Parser)]
#[command(
    name = "vatrena",
    version,
    after_help = "Exit codes: 0 success, 1 error, 2 usage, 3 rejected, 4 outcome unknown or withheld, 5 chain or results contradicted"
)]
enum Command {
    /// Start a temporary network, make a payment and verify it
    Demo,
    /// Create or reopen a network on loopback, and run its validators
    Devnet(commands::devnet::Arguments),
    /// Pay, and wait for the verified outcome
    #[command(after_long_help = include_str!("../help/pay.txt"))]
    Pay(commands::pay::Arguments),
    /// Pay every row of a CSV file or an ISO 20022 pacs.008 message
    #[command(after_long_help = include_str!("../help/pay-file.txt"))]
    PayFile(commands::pay_file::Arguments),
    /// Send and answer instant payments, returns and recalls
    #[command(subcommand)]
    Payment(commands::payment::Command),
    /// Serve a bank's payment hub: ISO 20022 messages over HTTPS
    Gateway(commands::gateway::Arguments),
    /// Print the verified balance of an account
    Balance(commands::balance::Arguments),
    /// Print the verified outcome of a payment, by its UETR, reference or sequence
    #[command(after_long_help = include_str!("../help/lookup.txt"))]
    Lookup(commands::lookup::Arguments),
    /// Export the verified movements of an account as CSV or camt.053
    #[command(after_long_help = include_str!("../help/statement.txt"))]
    Statement(commands::statement::Arguments),
    /// Print the transactions of a member or an account, verified to be complete
    Feed(commands::feed::Arguments),
    /// Print the verified log
    Log(commands::log::Arguments),
    /// Check a receipt offline
    Verify(commands::verify::Arguments),
    /// Open and administer accounts
    #[command(subcommand, after_long_help = include_str!("../help/account.txt"))]
    Account(commands::account::Command),
    /// Create funds in an account; signed by the currency's issuer
    Issue(commands::account::FundingArguments),
    /// Destroy funds in an account; signed by the currency's issuer
    Redeem(commands::account::FundingArguments),
    /// Issue and revoke the credentials of a member's systems
    #[command(subcommand)]
    Credential(commands::credential::Command),
    /// Generate and show keys
    #[command(subcommand)]
    Key(commands::key::Command),
    /// Set up a member bank's validator, and maintain the directory of members
    #[command(subcommand)]
    Member(commands::member::Command),
    /// Change the members, keys, parameters and currencies of a running network
    #[command(subcommand)]
    Change(commands::change::Command),
    /// Assemble and show the genesis file
    #[command(subcommand)]
    Genesis(commands::genesis::Command),
    /// Set up a non-voting node
    #[command(subcommand)]
    Follower(commands::follower::Command),
    /// Run a validator or a follower
    Node(commands::node::Arguments),
    /// Replay and verify the whole log of a stopped node
    Audit(commands::audit::Arguments),
    /// Show the health of a running node, and why the network is slow or stalled
    Status(commands::status::Arguments),
    /// Measure the members' links under bulk load before launch, and recommend a delay bound
    Probe(commands::probe::Arguments),
    /// Check stored evidence of an equivocation or a fork offline
    Evidence(commands::evidence::Arguments),
    /// Continue a network after a fork, or after most validators have lost their disks
    #[command(subcommand)]
    Recovery(commands::recovery::Command),
    /// Prepare the object store to which a node moves its log
    #[command(subcommand)]
    Store(commands::store::Command),
    /// Build a node's data directory from its object store
    Restore(commands::store::RestoreArguments),
}

fn main() {
    vatrena_node::configure_allocator();
    let command = Command::parse();
    let is_node = matches!(command, Command::Node(_) | Command::Gateway(_));
    let exit = run_command(command).unwrap_or_else(|error| {
        if error.is::<ClosedOutput>() {
            return Exit::Success;
        }
        let line = format!("error: {error:#}");
        match is_node {
            true => print_with_timeout(line),
            false => print_diagnostic(line),
        }
        if error.is::<UsageError>() {
            Exit::Usage
        } else if error.is::<ChainForked>() || vatrena_execution::is_divergence(&error) {
            Exit::ChainForked
        } else {
            Exit::Error
        }
    });
    exit_process(exit)
}

/// Prints a node's last line. A blocked reader of its log must not keep it from exiting.
fn print_with_timeout(line: String) {
    const WRITE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
    let (sender, receiver) = std::sync::mpsc::channel();
    let print_line = {
        let line = line.clone();
        move || {
            print_diagnostic(line);
            _ = sender.send(());
        }
    };
    match spawn_thread("diagnostic", print_line) {
        Ok(_) => _ = receiver.recv_timeout(WRITE_TIMEOUT),
        Err(_) => print_diagnostic(line),
    }
}

/// Ends the process without running the exit handlers of C libraries.
///
/// Other threads may still run: a DNS lookup cannot be cancelled, and a runtime worker finishes its
/// current poll. The exit handlers of aws-lc free its random generators, and a thread that is in a
/// TLS handshake at that moment aborts the process.
fn exit_process(exit: Exit) -> ! {
    let _ = std::io::stdout().flush();
    vatrena_keys::close_token_sessions();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(exit as i32) }
}

/// Ends the process as the default action of `signal` would, after releasing what outlives it.
fn terminate_process(signal: i32) -> ! {
    vatrena_keys::close_token_sessions();
    // SAFETY: these calls have no preconditions. `raise` returns only in the first process of a container.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
        libc::_exit(128 + signal)
    }
}

/// Returns whether the parent process, such as `nohup`, has made this one ignore SIGHUP.
fn is_hangup_ignored() -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only fills in the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

fn run_command(command: Command) -> Result<Exit> {
    // A node ignores SIGHUP.
    let ends_on_hangup = !matches!(command, Command::Node(_)) && !is_hangup_ignored();
    vatrena_node::signals::install_default_handler(terminate_process, ends_on_hangup)?;
    match command {
        Command::Demo => run_async(commands::demo::run_command()),
        Command::Devnet(arguments) => run_async(commands::devnet::run_command(arguments)),
        Command::Pay(arguments) => run_async(commands::pay::run_command(arguments)),
        Command::PayFile(arguments) => run_async(commands::pay_file::run_command(arguments)),
        Command::Gateway(arguments) => commands::gateway::run_command(arguments),
        Command::Balance(arguments) => run_async(commands::balance::run_command(arguments)),
        Command::Lookup(arguments) => run_async(commands::lookup::run_command(arguments)),
        Command::Statement(arguments) => run_async(commands::statement::run_command(arguments)),
        Command::Feed(arguments) => run_async(commands::feed::run_command(arguments)),
        Command::Log(arguments) => run_async(commands::log::run_command(arguments)),
        Command::Verify(arguments) => commands::verify::run_command(arguments),
        Command::Account(command) => run_async(commands::account::run_command(command)),
        Command::Payment(command) => run_async(commands::payment::run_command(command)),
        Command::Issue(arguments) => run_async(commands::account::issue_funds(arguments)),
        Command::Redeem(arguments) => run_async(commands::account::redeem_funds(arguments)),
        Command::Credential(command) => run_async(commands::credential::run_command(command)),
        Command::Key(command) => commands::key::run_command(command),
        Command::Member(command) => commands::member::run_command(command),
        Command::Change(command) => run_async(commands::change::run_command(command)),
        Command::Genesis(command) => commands::genesis::run_command(command),
        Command::Status(arguments) => commands::status::run_command(arguments),
        Command::Probe(arguments) => commands::probe::run_command(arguments),
        Command::Evidence(arguments) => commands::evidence::run_command(arguments),
        Command::Recovery(command) => commands::recovery::run_command(command),
        Command::Follower(command) => commands::follower::run_command(command),
        Command::Store(command) => commands::store::run_command(command),
        Command::Restore(arguments) => commands::store::run_restore(arguments),
        Command::Node(arguments) => commands::node::run_command(arguments),
        Command::Audit(arguments) => commands::audit::run_command(arguments),
    }
}

/// Runs `command` on the main thread, with a Tokio runtime.
fn run_async(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    let thread_count = std::thread::available_parallelism()?
        .get()
        .min(MAX_WORKER_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    let result = runtime.block_on(command);
    // A pending DNS lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

//! `vatrena change`: changes of the members, keys, parameters and currencies of a running network.

mod describe;
mod propose;
mod submit;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatrena_client::change_check::{Proposal, describe_exposure, read_ready_versions};
use vatrena_keys::KeyDirectory;
use vatrena_keys::SigningKey;
use vatrena_sender::output_file::write_file;
use vatrena_types::{AccountId, Change, Genesis, Transaction, TransactionBody, decode, encode};

pub use self::describe::describe_rules;
use self::describe::{describe_actions, describe_change, describe_committee, describe_readiness};
use crate::client_config::{CLIENT_CONFIG_NAME, ClientConfig};
use crate::client_state::derive_first_sequence;
use crate::known_changes::read_current_genesis;
use crate::output::{Exit, format_timestamp, print_line};
use crate::session::{ConnectionArguments, Session};

const PROPOSAL_VERSION: u32 = 1;
const APPROVAL_PREFIX: &str = "vatrena-approval-1:";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a proposal for the next epoch
    Propose(Box<propose::Arguments>),
    /// Describe a proposal, offline
    Inspect(ProposalArguments),
    /// Sign a proposal with a member's administrative key, offline
    Approve(ApproveArguments),
    /// Send a majority's approvals, and wait until the change is in force
    #[command(after_long_help = include_str!("../../../help/change-submit.txt"))]
    Submit(submit::Arguments),
    /// Print the verified changes, the present committee and its readiness for an upgrade
    List(ConnectionArguments),
    /// Write the genesis file with every verified change, for a new member or a long-absent client
    Export {
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

#[derive(clap::Args)]
pub struct ProposalArguments {
    proposal: PathBuf,
    /// The client configuration, which names the genesis file and the key directory
    #[arg(long, value_name = "FILE", env = "VATRENA_CONFIG", default_value = CLIENT_CONFIG_NAME)]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    proposal: ProposalArguments,
    /// The approving member [default: the first one whose key is in the key directory]
    #[arg(long, value_name = "NAME")]
    member: Option<AccountId>,
    /// The member's administrative key [default: that in the key directory]
    #[arg(long, value_name = "FILE", requires = "member")]
    key: Option<PathBuf>,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    version: u32,
    /// The earlier certified changes in hexadecimal, so that an offline signer needs only the first genesis file.
    history: Vec<String>,
    change: Change,
}

/// `genesis` may be in any epoch.
fn read_proposal(path: &Path, genesis: &Genesis) -> Result<Proposal> {
    let parse_file = || {
        let file: ProposalFile =
            vatrena_types::parse_toml(&vatrena_storage::read_bounded_text(path)?)?;
        let version = file.version;
        ensure!(
            version == PROPOSAL_VERSION,
            "version is {version}, expected {PROPOSAL_VERSION}"
        );
        let decode_change = |text: &String| anyhow::Ok(decode(&hex::decode(text)?)?);
        let history: Vec<_> = file
            .history
            .iter()
            .map(decode_change)
            .collect::<Result<_>>()?;
        let mut genesis = genesis.clone();
        genesis.apply_changes(&history)?;
        genesis.check_protocol()?;
        let mut epochs = genesis.iter_epochs();
        let current = epochs.find(|epoch| epoch.get_epoch() + 1 == file.change.epoch);
        Ok(Proposal::new(
            file.change,
            current.unwrap_or(&genesis).clone(),
        )?)
    };
    parse_file().with_context(|| format!("cannot use proposal {}", path.display()))
}

fn write_proposal(proposal: &Proposal, path: &Path) -> Result<()> {
    let history = proposal.current.list_changes(0).into_iter();
    let file = ProposalFile {
        version: PROPOSAL_VERSION,
        history: history.map(|change| hex::encode(encode(&change))).collect(),
        change: proposal.change.clone(),
    };
    write_file(path, toml::to_string(&file)?.as_bytes())
}

/// Fails if `genesis` is past the proposal's epoch, or the proposal has expired at `time_ms` or is unsafe.
fn check_open(proposal: &Proposal, genesis: &Genesis, time_ms: u64) -> Result<()> {
    let (epoch, expires_at_ms) = (proposal.change.epoch, proposal.change.expires_at_ms);
    ensure!(
        genesis.get_epoch() < epoch,
        "epoch {epoch} has already begun; see `vatrena change list`"
    );
    ensure!(
        time_ms < expires_at_ms,
        "the proposal expired at {}",
        format_timestamp(expires_at_ms)
    );
    Ok(proposal.check_safety()?)
}

pub async fn run_command(command: Command) -> Result<Exit> {
    match command {
        Command::Propose(arguments) => propose::propose_change(*arguments).await?,
        Command::Inspect(arguments) => {
            let (_, genesis) = read_offline_config(&arguments.config)?;
            let proposal = read_proposal(&arguments.proposal, &genesis)?;
            print_line(describe_change(&proposal))?;
            if let Err(error) = proposal.check_exposure() {
                print_line(format_args!("warning: {error}"))?;
            }
        }
        Command::Approve(arguments) => approve_change(arguments)?,
        Command::Submit(arguments) => return submit::submit_change(arguments).await,
        Command::List(connection) => {
            let session = open_current_session(&connection).await?;
            print_changes(&session.genesis)?;
            print_readiness(&session).await?;
        }
        Command::Export { output, connection } => {
            let session = open_current_session(&connection).await?;
            write_file(&output, session.genesis.format_toml().as_bytes())?;
            print_line(format_args!(
                "wrote {} for epoch {} of network {}",
                output.display(),
                session.genesis.get_epoch(),
                session.chain_id
            ))?;
        }
    }
    Ok(Exit::Success)
}

/// Returns a session that has verified a recent block, and so knows its epoch.
async fn open_current_session(connection: &ConnectionArguments) -> Result<Session> {
    let session = Session::open_config(connection)?;
    session.get_reader().get_head_height().await?;
    session.save_high_water_mark();
    Ok(session)
}

fn read_offline_config(path: &Path) -> Result<(ClientConfig, Genesis)> {
    let config = ClientConfig::read_file(path)?;
    let genesis = read_current_genesis(path, &config)?;
    Ok((config, genesis))
}

fn approve_change(arguments: ApproveArguments) -> Result<()> {
    let (config, genesis) = read_offline_config(&arguments.proposal.config)?;
    let proposal = read_proposal(&arguments.proposal.proposal, &genesis)?;
    check_open(&proposal, &genesis, vatrena_node::get_unix_time_ms())?;
    let (keys, current) = (KeyDirectory(config.key_directory), &proposal.current);
    let member = (arguments.member.or_else(|| keys.find_member(current)))
        .with_context(|| format!("{} has no key of a member bank", keys.0.display()))?;
    ensure!(
        (current.find_member(&member)).is_some_and(|index| current.is_active_member(index)),
        "{member} is not an active member, so its approval does not count"
    );
    let key = match &arguments.key {
        Some(path) => SigningKey::read_file(path)?,
        None => {
            let mut candidates = keys.load_candidate_keys(member)?;
            ensure!(
                candidates.len() == 1,
                "{member} has a second key from an unfinished `vatrena account rotate-key`, and only \
                 the ledger shows which is in force; repeat that command, or select one with --key"
            );
            candidates.swap_remove(0)
        }
    };
    print_line(describe_change(&proposal))?;
    let approval = sign_approval(&proposal.change, member, &key)?;
    let text = format!("{APPROVAL_PREFIX}{}\n", hex::encode(approval.get_bytes()));
    write_file(&arguments.output, text.as_bytes())?;
    print_line(format_args!(
        "{member} approves this change; send {} to the member that submits it",
        arguments.output.display()
    ))
}

pub fn sign_approval(change: &Change, member: AccountId, key: &SigningKey) -> Result<Transaction> {
    let body = TransactionBody {
        chain_id: change.chain_id,
        key: key.get_public_key(),
        payer: member,
        sequence: derive_first_sequence(rand::random()),
        expires_at_ms: change.expires_at_ms,
        operation: change.select_operation(),
    };
    Ok(Transaction::sign_with_nonce(
        body,
        None,
        rand::random(),
        &encode(change),
        key,
    )?)
}

/// Reads an approval, and verifies its signature and that it is for `change`.
fn read_approval(path: &Path, change: &Change) -> Result<Transaction> {
    let parse_file = || {
        let text = vatrena_storage::read_bounded_text(path)?;
        let digits = (text.trim().strip_prefix(APPROVAL_PREFIX))
            .with_context(|| format!("it does not start with {APPROVAL_PREFIX}"))?;
        let approval = Transaction::decode(hex::decode(digits)?.into())?;
        approval.verify_signature(change.chain_id)?;
        ensure!(
            approval.get_body().operation == change.select_operation()
                && approval.get_remittance() == encode(change),
            "it approves something other than change {}",
            change.compute_digest()
        );
        Ok(approval)
    };
    parse_file().with_context(|| format!("cannot use approval {}", path.display()))
}

fn print_changes(genesis: &Genesis) -> Result<()> {
    for certified in genesis.list_changes(0) {
        let (change, boundary) = (&certified.change, &certified.boundary);
        print_line(format_args!(
            "epoch {} began after block {}, at {}\n{}",
            change.epoch,
            boundary.height,
            format_timestamp(boundary.timestamp_ms),
            describe_actions(change, genesis.find_epoch(boundary.height))
        ))?;
    }
    print_line(describe_committee(genesis))?;
    for exposed in genesis.iter_exposed_epochs(genesis) {
        print_line(format_args!(
            "warning: {}",
            describe_exposure(exposed, genesis)
        ))?;
    }
    Ok(())
}

/// Prints nothing if the credential may not read the members' accounts.
async fn print_readiness(session: &Session) -> Result<()> {
    let genesis: &Genesis = &session.genesis;
    match read_ready_versions(session.get_reader(), genesis).await {
        Err(error) if error.is_access_denied() => Ok(()),
        versions => describe_readiness(genesis, &versions?)
            .iter()
            .try_for_each(print_line),
    }
}

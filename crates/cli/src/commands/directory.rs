//! `vatrena member directory` and `member approve`: the directory of members of a running network.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vatrena_payments::check_settlement_account;
use vatrena_types::{AccountId, Directory, Genesis, Operation, encode};

use crate::output::{Exit, print_diagnostic, print_line};
use crate::session::{ConnectionArguments, Instruction, Session};
use crate::transact::{TransactionArguments, send_instruction};

#[derive(clap::Args)]
pub struct ApproveArguments {
    /// The whole directory, in the form that `member directory` prints
    file: PathBuf,
    /// The approving member [default: the first one whose key is in the key directory]
    #[arg(long, value_name = "NAME")]
    member: Option<AccountId>,
    #[command(flatten)]
    transaction: TransactionArguments,
}

pub async fn print_directory(arguments: ConnectionArguments) -> Result<Exit> {
    let session = Session::open_config(&arguments)?;
    let directory = session.get_reader().get_directory().await?;
    session.save_high_water_mark();
    let directory = directory.unwrap_or_else(|| {
        print_diagnostic("the network has no directory yet; complete this one and pass it to `vatrena member approve`");
        Directory::default().complete_profiles(&session.genesis.list_member_names())
    });
    print_line(toml::to_string(&directory)?.trim_end())?;
    Ok(Exit::Success)
}

pub async fn approve_directory(arguments: ApproveArguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.transaction.connection)?;
    let describe_failure = || format!("cannot use directory {}", arguments.file.display());
    let directory = read_directory(&arguments.file).with_context(describe_failure)?;
    session.follow_changes().await?;
    let directory =
        complete_directory(directory, &session.genesis).with_context(describe_failure)?;
    check_settlement_accounts(&session).await?;
    if let Some(previous) = session.get_reader().get_directory().await? {
        let former_ids = session.get_reader().get_former_routing_ids().await?;
        (former_ids.add_genesis_losses(&session.genesis, &previous))
            .check_growth(&previous, &directory)
            .with_context(describe_failure)?;
    }
    let member = session.select_member(arguments.member)?;
    let (_, key) = session.load_signer(member).await?;
    let instruction = Instruction {
        payer: member,
        operation: Operation::ApproveDirectory,
        details: None,
        remittance: &encode(&directory),
    };
    let exit = send_instruction(&session, &arguments.transaction, instruction, &key).await?;
    if exit == Exit::Success {
        let committee = session.genesis.build_committee();
        match session.get_reader().get_directory().await {
            Ok(current) if current == Some(directory) => {
                print_diagnostic("the directory is in force")
            }
            _ => print_diagnostic(format_args!(
                "the directory takes effect when {} of the {} members have approved it",
                committee.get_quorum(),
                committee.get_voter_count()
            )),
        }
    }
    Ok(exit)
}

/// Fails if a member holds another's settlement account, through which the directory would route that
/// member's payments. Nothing can credit a frozen one, or any once the ledger protects the names.
async fn check_settlement_accounts(session: &Session) -> Result<()> {
    let genesis = &session.genesis;
    if genesis.protects_names() {
        return Ok(());
    }
    for name in genesis.iter_settlement_accounts() {
        let proof = (session.get_reader().get_account(name).await).with_context(|| {
            format!("cannot check who holds {name}, which takes the scope read-all")
        })?;
        if let Some(proof) = proof.filter(|proof| !proof.account.status.is_frozen()) {
            check_settlement_account(genesis, name, proof.account.role).with_context(|| {
                format!(
                    "nothing was approved; first approve `vatrena change propose --protect-names`, or \
                     its bank must run `vatrena account freeze {name}`"
                )
            })?;
        }
    }
    Ok(())
}

fn read_directory(path: &Path) -> Result<Directory> {
    Ok(vatrena_types::parse_toml(
        &vatrena_storage::read_bounded_text(path)?,
    )?)
}

/// Returns the profiles in committee order, so that the order in the file does not affect the approval.
fn complete_directory(directory: Directory, genesis: &Genesis) -> Result<Directory> {
    let member_names = genesis.list_member_names();
    directory.validate_profiles(&member_names)?;
    for name in &member_names {
        ensure!(
            directory
                .members
                .iter()
                .any(|profile| profile.name == *name),
            "it lacks {name}; a directory replaces the previous one, so it must list every member"
        );
    }
    Ok(directory.complete_profiles(&member_names))
}

//! `vatrena change submit`.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use vatrena_client::change_check::{CheckOptions, check_change};
use vatrena_types::{AccountId, ChangeAction, Outcome, Transaction};

use super::{
    Proposal, check_open, describe_committee, open_current_session, read_approval, read_proposal,
};
use crate::commands::credential::{compute_current_revocation_delay, print_revocation_delay};
use crate::output::{Exit, print_diagnostic, print_line};
use crate::session::{ConnectionArguments, Session};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    proposal: PathBuf,
    /// The files from `change approve`
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    /// Submit the change even if the next quorum then needs a validator without disk space for payments
    #[arg(long)]
    allow_full_disks: bool,
    /// Submit the change even if a node that it suspends, removes or replaces may have the only copy of a block
    #[arg(long)]
    allow_unreadable_blocks: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn submit_change(arguments: Arguments) -> Result<Exit> {
    let session = open_current_session(&arguments.connection).await?;
    session.check_can_submit()?;
    let proposal = read_proposal(&arguments.proposal, &session.genesis)?;
    let change = &proposal.change;
    let is_in_force = || {
        let changes = session.genesis.list_changes(change.epoch - 1);
        changes
            .first()
            .is_some_and(|certified| certified.change == *change)
    };
    if !is_in_force() {
        check_open(
            &proposal,
            &session.genesis,
            session.get_reader().get_ledger_time_ms(),
        )?;
        let (approvals, quorum) = read_majority(&arguments.approvals, &proposal)?;
        check_own_credential(&session, &proposal)?;
        let options = CheckOptions {
            status_timeout: session.get_timeout() / 4,
            allows_full_disks: arguments.allow_full_disks,
            allows_unreadable_blocks: arguments.allow_unreadable_blocks,
        };
        check_change(session.get_reader(), &proposal, options).await?;
        let approvers = match send_approvals(&session, approvals, quorum).await {
            Err(exit) if !is_in_force() => return Ok(exit),
            result => result.unwrap_or_default(),
        };
        let wait = wait_for_epoch(&session, &proposal, &approvers);
        match tokio::time::timeout(session.get_timeout(), wait).await {
            Ok(true) => {}
            Ok(false) => return Ok(Exit::Rejected),
            Err(_) => {
                print_diagnostic(format_args!(
                    "the approvals are in the log, but no block of epoch {} was seen in time; check \
                     with `vatrena change list`",
                    change.epoch
                ));
                return Ok(Exit::Unknown);
            }
        }
        ensure!(is_in_force(), "another change began epoch {}", change.epoch);
    }
    if !list_revoked_members(&proposal).is_empty() {
        print_revocation_delay(&session, "the credentials that the change ends");
        tokio::time::sleep(compute_current_revocation_delay(&session)).await;
    }
    print_line(format_args!(
        "the change is in force\n{}",
        describe_committee(&session.genesis)
    ))?;
    Ok(Exit::Success)
}

/// Returns one approval per active member, and how many of them are needed.
fn read_majority(paths: &[PathBuf], proposal: &Proposal) -> Result<(Vec<Transaction>, usize)> {
    let (current, mut approvals) = (&proposal.current, BTreeMap::new());
    for path in paths {
        let approval = read_approval(path, &proposal.change)?;
        let member = approval.get_body().payer;
        ensure!(
            (current.find_member(&member)).is_some_and(|index| current.is_active_member(index)),
            "{} is signed by {member}, which is not an active member",
            path.display()
        );
        approvals.insert(member, approval);
    }
    let (count, quorum) = (approvals.len(), current.build_committee().get_quorum());
    ensure!(
        count >= quorum,
        "{count} members have approved, but the change needs {quorum}; nothing was sent"
    );
    Ok((approvals.into_values().collect(), quorum))
}

/// Returns the members whose present credentials the change ends.
fn list_revoked_members(proposal: &Proposal) -> Vec<AccountId> {
    let members = proposal.current.iter_active_members();
    let revoked = members.filter(|&(member, validator)| {
        !proposal.next.is_active_member(member)
            || (proposal.change.actions.iter()).any(|action| {
                matches!(action, ChangeAction::SetAccountKey { account, .. } if *account == validator.name)
            })
    });
    revoked.map(|(_, validator)| validator.name).collect()
}

/// Fails if the change ends the credential with which the command would have to observe it.
fn check_own_credential(session: &Session, proposal: &Proposal) -> Result<()> {
    let grant = session.get_reader().get_group().get_grant();
    if let Some(member) = grant.map(|grant| grant.member) {
        ensure!(
            !list_revoked_members(proposal).contains(&member),
            "the change ends the credentials of {member}, so this command could not confirm it; \
             submit it with the credential of another member; nothing was sent"
        );
    }
    Ok(())
}

/// Waits for a block of the proposal's epoch. Returns false if the ledger lacks a majority for it.
async fn wait_for_epoch(session: &Session, proposal: &Proposal, approvers: &[AccountId]) -> bool {
    let has_begun = || session.genesis.get_epoch() >= proposal.change.epoch;
    // A failed read is repeated, since every node closes its connections at the boundary.
    while session.get_reader().get_head_height().await.is_err() || !has_begun() {
        // The next epoch clears the approvals, so the epoch is compared after they are read.
        if let Ok(recorded) = read_recorded_approvers(session, proposal).await
            && recorded.len() <= proposal.current.iter_active_members().count() / 2
            && !has_begun()
        {
            for member in approvers.iter().filter(|member| !recorded.contains(member)) {
                print_diagnostic(format_args!(
                    "{member} has approved something else since, which has replaced its approval \
                     of this change; it must run `vatrena change approve` again"
                ));
            }
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}

/// Returns the active members whose accounts hold an approval of the change.
async fn read_recorded_approvers(session: &Session, proposal: &Proposal) -> Result<Vec<AccountId>> {
    let digest = proposal.change.compute_digest();
    let reads = (proposal.current.iter_active_members()).map(async |(_, validator)| {
        let proof = session.get_reader().get_account(validator.name).await?;
        let account = proof.context("a member has no account")?.account;
        let approval = (account.status.get_member_record()).and_then(|record| record.approval);
        anyhow::Ok((approval == Some(digest)).then_some(validator.name))
    });
    Ok(try_join_all(reads).await?.into_iter().flatten().collect())
}

/// Returns the members whose approvals have settled, or the exit code if fewer than `quorum` are known to.
async fn send_approvals(
    session: &Session,
    approvals: Vec<Transaction>,
    quorum: usize,
) -> Result<Vec<AccountId>, Exit> {
    let submissions = approvals.into_iter().map(async |approval| {
        let member = approval.get_body().payer;
        let mut submission = session.get_reader().submit(approval);
        let result = submission.wait_for_settlement().await;
        (member, result.map(|settled| settled.get_outcome()))
    });
    let (mut approvers, mut exit) = (Vec::new(), Exit::Rejected);
    for (member, result) in join_all(submissions).await {
        match result {
            Ok(Outcome::Settled) => approvers.push(member),
            Ok(outcome @ Outcome::AccountExists) => print_diagnostic(format_args!(
                "the approval of {member} is rejected: {outcome}; a customer has the name of a new \
                 member or issuer, so propose the change again with --substitute-name for each of those"
            )),
            Ok(outcome) => print_diagnostic(format_args!(
                "the approval of {member} is rejected: {outcome}"
            )),
            Err(error) => {
                print_diagnostic(format_args!(
                    "the approval of {member} has not settled: {error}"
                ));
                exit = Exit::Unknown;
            }
        }
    }
    (approvers.len() >= quorum).then_some(approvers).ok_or(exit)
}

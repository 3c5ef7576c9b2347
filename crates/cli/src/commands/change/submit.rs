//! `vatrena change submit`.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use vatrena_client::{Credential, proto::GetStatusRequest, transport::Endpoint};
use vatrena_types::{Outcome, Transaction, Validator};

use super::{Proposal, describe_committee, open_current_session, read_approval};
use crate::output::{Exit, print_diagnostic, print_line};
use crate::session::{ConnectionArguments, Session};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    proposal: PathBuf,
    /// The files from `change approve`
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn submit_change(arguments: Arguments) -> Result<Exit> {
    let session = open_current_session(&arguments.connection).await?;
    session.check_can_submit()?;
    let proposal = Proposal::read_file(&arguments.proposal, &session.genesis)?;
    let change = &proposal.change;
    let is_in_force = || {
        let changes = session.genesis.list_changes(change.epoch - 1);
        changes
            .first()
            .is_some_and(|certified| certified.change == *change)
    };
    if !is_in_force() {
        proposal.check_open(&session.genesis)?;
        let (approvals, quorum) = read_majority(&arguments.approvals, &proposal)?;
        check_live_quorum(&session, &proposal).await?;
        if let Some(exit) = send_approvals(&session, approvals, quorum)
            .await
            .filter(|_| !is_in_force())
        {
            return Ok(exit);
        }
        let wait_for_epoch = async {
            // A failed read is repeated, since every node closes its connections at the boundary.
            while session.get_reader().get_head_height().await.is_err()
                || session.genesis.get_epoch() < change.epoch
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        if (tokio::time::timeout(session.get_timeout(), wait_for_epoch).await).is_err() {
            print_diagnostic(format_args!(
                "the approvals are in the log, but no block of epoch {} was seen in time; check \
                 with `vatrena change list`",
                change.epoch
            ));
            return Ok(Exit::Unknown);
        }
        ensure!(is_in_force(), "another change began epoch {}", change.epoch);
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

/// Fails unless a quorum of the next committee runs and is current, with keys and addresses that stay.
async fn check_live_quorum(session: &Session, proposal: &Proposal) -> Result<()> {
    let Proposal {
        change,
        current,
        next,
    } = proposal;
    let credential = session.get_reader().get_group().get_credential();
    let validators = current.iter_unchanged_members(next, change);
    let checks = validators.map(async |(_, validator)| {
        let status = is_current(validator, credential);
        let result = tokio::time::timeout(session.get_timeout() / 4, status).await;
        (validator.name, matches!(result, Ok(Ok(true))))
    });
    let (live, absent): (Vec<_>, Vec<_>) =
        (join_all(checks).await.into_iter()).partition(|(_, is_live)| *is_live);
    let quorum = next.iter_active_members().count() / 2 + 1;
    let absent: Vec<_> = absent.iter().map(|(name, _)| name.as_str()).collect();
    ensure!(
        live.len() >= quorum,
        "the change leaves no live quorum: the next committee needs {quorum} validators, and only {} \
         are up and current without a new key or address, since these are not: {}; nothing was sent",
        live.len(),
        absent.join(", ")
    );
    Ok(())
}

async fn is_current(validator: &Validator, credential: Option<&Credential>) -> Result<bool> {
    let mut endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    if let Some(credential) = credential {
        endpoint.set_credential(credential.clone());
    }
    let status = (endpoint.connect().await?)
        .get_status(GetStatusRequest {})
        .await?;
    Ok(status.get_ref().is_current)
}

/// Returns the exit code if fewer than `quorum` approvals are known to have settled.
async fn send_approvals(
    session: &Session,
    approvals: Vec<Transaction>,
    quorum: usize,
) -> Option<Exit> {
    let submissions = approvals.into_iter().map(async |approval| {
        let member = approval.get_body().payer;
        let mut submission = session.get_reader().submit(approval);
        let result = submission.wait_for_settlement().await;
        (member, result.map(|settled| settled.get_outcome()))
    });
    let (mut settled_count, mut exit) = (0, Exit::Rejected);
    for (member, result) in join_all(submissions).await {
        match result {
            Ok(Outcome::Settled) => settled_count += 1,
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
    (settled_count < quorum).then_some(exit)
}

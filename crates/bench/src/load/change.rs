//! The workload's changes, which a quorum of members approves during the run.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use vatrena_client::{Client, ClientOptions};
use vatrena_types::{
    Change, ChangeAction, MemberStatus, Outcome, Transaction, TransactionBody, encode,
};

use super::{LoadContext, RECEIPT_TIMEOUT};
use crate::generate::{describe_validator, format_member_name};
use crate::identity::{create_client_group, derive_epoch_key, derive_key};
use crate::plan::Plan;
use crate::random::Stream;
use crate::workload::{PlannedChange, Workload};

/// Does nothing except in load process 0. Fails unless each change has begun its epoch in time.
pub(super) async fn run_change(context: Arc<LoadContext>) -> Result<()> {
    let workload = &context.plan.workload;
    if context.process != 0 || workload.changes.is_empty() {
        return Ok(());
    }
    let group = create_client_group(&context.genesis, workload.seed, workload.select_member(0));
    let client = group.create_client(ClientOptions {
        timeout: RECEIPT_TIMEOUT,
        ..ClientOptions::default()
    });
    for (epoch, planned) in (1..).zip(&workload.changes) {
        let genesis = group.get_genesis();
        let change = Change {
            chain_id: genesis.compute_chain_id(),
            epoch,
            expires_at_ms: u64::MAX,
            actions: list_actions(&context.plan, planned, epoch, genesis.validators.len())?,
        };
        genesis.preview_change(&change)?;
        tokio::time::sleep(context.clock.get_remaining(planned.at_s)).await;
        let approvers = workload
            .iter_permanent_members()
            .take(group.get_committee().get_quorum());
        try_join_all(approvers.map(|member| approve_change(&client, workload, &change, member)))
            .await?;
        let wait_for_epoch = async {
            // An answer of the next epoch makes the client fetch the change.
            while client.get_head_height().await.is_err() || group.get_genesis().get_epoch() < epoch
            {
                tokio::time::sleep(super::clients::VALIDATOR_POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(RECEIPT_TIMEOUT, wait_for_epoch)
            .await
            .with_context(|| {
                format!("epoch {epoch} has not begun {RECEIPT_TIMEOUT:?} after the approvals")
            })?;
    }
    Ok(())
}

fn list_actions(
    plan: &Plan,
    planned: &PlannedChange,
    epoch: u64,
    member_count: usize,
) -> Result<Vec<ChangeAction>> {
    let derive_public_key =
        |stream, index| derive_epoch_key(plan.workload.seed, stream, index, epoch).get_public_key();
    let parameter = planned.parameter.zip(planned.value);
    let mut actions =
        Vec::from_iter(parameter.map(|(name, value)| ChangeAction::SetParameter { name, value }));
    actions.extend(
        planned
            .voting_keys
            .iter()
            .map(|&index| ChangeAction::SetValidatorKey {
                member: format_member_name(index),
                key: derive_public_key(Stream::ValidatorKey, index),
            }),
    );
    actions.extend(
        planned
            .transport_keys
            .iter()
            .map(|&index| ChangeAction::SetTransportKey {
                member: format_member_name(index),
                key: derive_public_key(Stream::TransportKey, index),
            }),
    );
    actions.extend(planned.remove.iter().map(|&index| ChangeAction::SetStatus {
        member: format_member_name(index),
        status: MemberStatus::Removed,
    }));
    for index in member_count..member_count + planned.add_count {
        let validator = describe_validator(plan, index)?;
        actions.push(ChangeAction::AddMember {
            member: validator.name,
            key: validator.key,
            transport_key: validator.transport_key,
            admin_key: validator.admin_key,
            addresses: [
                validator.control_address,
                validator.bulk_address,
                validator.api_address,
            ],
        });
    }
    Ok(actions)
}

async fn approve_change(
    client: &Client,
    workload: &Workload,
    change: &Change,
    member: usize,
) -> Result<()> {
    let key = derive_key(workload.seed, Stream::AdminKey, member);
    let body = TransactionBody {
        chain_id: change.chain_id,
        key: key.get_public_key(),
        payer: format_member_name(member),
        sequence: change.epoch,
        expires_at_ms: change.expires_at_ms,
        operation: change.select_operation(),
    };
    let mut submission = client.submit(Transaction::sign_body(body, &encode(change), &key)?);
    let outcome = submission.wait_for_settlement().await?.get_outcome();
    ensure!(
        outcome == Outcome::Settled,
        "the approval of member {member} is rejected: {outcome}"
    );
    Ok(())
}

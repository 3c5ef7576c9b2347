//! The workload's `[change]`: a quorum of members approves one parameter change during the run.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use vatrena_client::ClientOptions;
use vatrena_types::{
    Change, ChangeAction, Operation, Outcome, Transaction, TransactionBody, encode,
};

use super::{LoadContext, RECEIPT_TIMEOUT};
use crate::identity::{create_client_group, derive_key};
use crate::random::Stream;

/// Does nothing except in load process 0. Fails unless the change has begun epoch 1 in time.
pub(super) async fn run_change(context: Arc<LoadContext>) -> Result<()> {
    let (workload, genesis) = (&context.plan.workload, &context.genesis);
    let Some(planned) = workload.change.filter(|_| context.process == 0) else {
        return Ok(());
    };
    let change = Change {
        chain_id: genesis.compute_chain_id(),
        epoch: 1,
        expires_at_ms: u64::MAX,
        actions: vec![ChangeAction::SetParameter {
            name: planned.parameter,
            value: planned.value,
        }],
    };
    genesis.preview_change(&change)?;
    let group = create_client_group(genesis, workload.seed, 0);
    let client = group.create_client(ClientOptions {
        timeout: RECEIPT_TIMEOUT,
        ..ClientOptions::default()
    });
    tokio::time::sleep(context.clock.get_remaining(planned.at_s)).await;
    let approve_change = async |member: usize| {
        let key = derive_key(workload.seed, Stream::AdminKey, member);
        let body = TransactionBody {
            chain_id: change.chain_id,
            key: key.get_public_key(),
            payer: genesis.validators[member].name,
            sequence: 1,
            expires_at_ms: change.expires_at_ms,
            operation: Operation::ApproveChange,
        };
        let mut submission = client.submit(Transaction::sign_body(body, &encode(&change), &key)?);
        let outcome = submission.wait_for_settlement().await?.get_outcome();
        ensure!(
            outcome == Outcome::Settled,
            "the approval of member {member} is rejected: {outcome}"
        );
        Ok(())
    };
    try_join_all((0..group.get_committee().get_quorum()).map(approve_change)).await?;
    // A read fails while the nodes restart their threads.
    let wait_for_epoch = async {
        while client.get_head_height().await.is_err() || group.get_genesis().get_epoch() == 0 {
            tokio::time::sleep(super::clients::VALIDATOR_POLL_INTERVAL).await;
        }
    };
    (tokio::time::timeout(RECEIPT_TIMEOUT, wait_for_epoch).await)
        .with_context(|| format!("epoch 1 has not begun {RECEIPT_TIMEOUT:?} after the approvals"))
}

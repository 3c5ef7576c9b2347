//! Reads without a proof. A quorum has a correct validator, so an answer that a quorum gives is right.

use std::{sync::atomic::Ordering, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until};
use vatrena_types::ValidatorIndex;

use crate::{
    Client, NodeError, NodeIndex, ReadError, error::Denials, transport::RpcClient,
    witnesses::Witnesses,
};

/// How long a trusted validator is asked alone, and the pause before a validator is asked again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// Returns the answer of `trusted_validator`, or else the one that a quorum of validators gives.
    pub(crate) async fn ask_quorum<T: PartialEq, Call: Future<Output = Result<T, NodeError>>>(
        &self,
        trusted_validator: Option<ValidatorIndex>,
        ask_validator: impl Fn(RpcClient) -> Call,
    ) -> Result<T, ReadError> {
        let client = self.get_committee_client().unwrap_or(self);
        let (group, deadline, ask_validator) = (
            client.get_group(),
            client.compute_deadline(),
            &ask_validator,
        );
        let start_call = |node_index: NodeIndex, delay| async move {
            sleep(delay).await;
            let call = async {
                group.context.get_endpoint(node_index)?;
                let connection = group.get_read_connection(node_index, Instant::now());
                ask_validator(connection.get_rpc_client().await?).await
            };
            (node_index, call.await)
        };
        let trusted_node = trusted_validator.map(NodeIndex::from);
        let mut calls = FuturesUnordered::from_iter(
            trusted_node.map(|index| start_call(index, Duration::ZERO)),
        );
        let is_late = &group.context.is_trusted_validator_late;
        let asks_alone = trusted_node.is_some() && !is_late.load(Ordering::Relaxed);
        let (mut asked_count, mut fan_out_at) =
            (0, Instant::now() + REPEAT_INTERVAL * u32::from(asks_alone));
        let (mut answers, mut denials) = (Vec::<(T, Witnesses)>::new(), Denials::default());
        let mut failure = (client.get_preferred_validator(), NodeError::NoAnswer);
        while Instant::now() < deadline {
            let (node_index, result) = tokio::select! {
                Some(answer) = calls.next() => answer,
                () = sleep_until(fan_out_at.min(deadline)) => {
                    // A change may have added validators.
                    let new_nodes = asked_count..group.iter_nodes().end;
                    (asked_count, fan_out_at) = (new_nodes.end, Instant::now() + REPEAT_INTERVAL);
                    let new_nodes = new_nodes.filter(|&index| Some(index) != trusted_node);
                    calls.extend(new_nodes.map(|index| start_call(index, Duration::ZERO)));
                    continue;
                }
            };
            match result {
                Ok(answer) if Some(node_index) == trusted_node => {
                    is_late.store(false, Ordering::Relaxed);
                    return Ok(answer);
                }
                Ok(answer) => {
                    let index = answers
                        .iter()
                        .position(|(other, _)| *other == answer)
                        .unwrap_or_else(|| {
                            answers.push((answer, Witnesses::default()));
                            answers.len() - 1
                        });
                    answers[index].1.add_node(group, node_index);
                    if answers[index].1.has_quorum(group) {
                        is_late.store(true, Ordering::Relaxed);
                        return Ok(answers.swap_remove(index).0);
                    }
                }
                Err(error) => {
                    if let Some(denial) = denials.record_error(group, node_index, &error) {
                        failure = (node_index, denial);
                        break;
                    }
                    (failure, fan_out_at) = ((node_index, error), Instant::now());
                }
            }
            calls.push(start_call(node_index, REPEAT_INTERVAL));
        }
        Err(ReadError {
            timeout: self.get_timeout(),
            validator_index: failure.0,
            last_error: failure.1,
        })
    }
}

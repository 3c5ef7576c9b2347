//! Confirms the key and the member of a payer whose account the credential cannot read.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout_at};
use vatrena_types::{AbsenceNonce, Transaction};

use crate::{
    Client, NodeError, NodeIndex, ReadError, error::Denials, proto::GetSettlementRequest,
    witnesses::Witnesses,
};

/// The pause before a node is asked again. Its state, or the epoch, may have changed.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// Succeeds once a quorum of nodes has answered a lookup of the claim of `transaction` that only its
    /// signature authorizes. A quorum of denials is [`NodeError::AccessDenied`].
    ///
    /// A correct node answers such a lookup only if the transaction has the payer's key and member. One
    /// answer shows nothing, since a faulty node can obtain the proof of any absence.
    pub async fn confirm_payer(&self, transaction: &Transaction) -> Result<(), ReadError> {
        let (group, deadline) = (self.get_group(), Instant::now() + self.get_timeout());
        let ask_node = |node_index: NodeIndex, delay| async move {
            sleep(delay).await;
            let call = async {
                group.context.get_endpoint(node_index)?;
                let connection = group.get_shared_connection(node_index, Instant::now());
                let request = GetSettlementRequest {
                    nonce: rand::random::<AbsenceNonce>().to_vec().into(),
                    transaction_id: transaction.get_id().0.to_vec().into(),
                    transaction: transaction.get_bytes().clone(),
                    ..GetSettlementRequest::from_claim(
                        &transaction.get_claim(),
                        self.get_high_water_mark(),
                    )
                };
                let mut rpc_client = connection.get_rpc_client().await?;
                rpc_client.get_settlement(request).await?;
                Ok::<_, NodeError>(())
            };
            (node_index, call.await)
        };
        let mut calls = FuturesUnordered::from_iter(
            (group.iter_nodes()).map(|node_index| ask_node(node_index, Duration::ZERO)),
        );
        let (mut confirmations, mut denials) = (Witnesses::default(), Denials::default());
        let mut failure = (self.get_preferred_validator(), NodeError::NoAnswer);
        while let Ok(Some((node_index, result))) = timeout_at(deadline, calls.next()).await {
            match result {
                Ok(()) => {
                    confirmations.add_node(group, node_index);
                    if confirmations.has_quorum(group) {
                        return Ok(());
                    }
                }
                Err(error) => {
                    if let Some(denial) = denials.record_error(group, node_index, &error) {
                        failure = (node_index, denial);
                        break;
                    }
                    failure = (node_index, error);
                }
            }
            calls.push(ask_node(node_index, REPEAT_INTERVAL));
        }
        Err(ReadError {
            timeout: self.get_timeout(),
            validator_index: failure.0,
            last_error: failure.1,
        })
    }
}

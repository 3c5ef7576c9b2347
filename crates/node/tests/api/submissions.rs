//! Submissions and their answers.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{future::join_all, stream};
use tonic::Code;
use vatrena_client::{
    LogContent, SubmitError,
    proto::{
        GetAccountRequest, ReadLogRequest, RefusalCause, SubmitRequest, submit_response::Event,
    },
};
use vatrena_node::config::NodeConfig;
use vatrena_types::{
    Height, MAX_TRANSACTION_BYTES, Outcome, Transaction, TransactionBody, TransactionError,
    testing::{TestNetwork, derive_key, parse_account},
};

use crate::cluster::{Cluster, OPENING_BALANCE, VALIDATOR_COUNT};

#[tokio::test]
async fn each_kind_of_payment_gets_its_outcome_once() {
    let cluster = Cluster::start().await;
    let (network, client) = (&cluster.network, &cluster.client);
    let first = cluster
        .settle_transaction(network.sign_payment("alice", 1, "bob", 7))
        .await;
    assert_eq!(first.get_outcome(), Outcome::Settled);
    assert_eq!(cluster.get_balance("bob").await, 7);

    let repeated = cluster
        .settle_transaction(network.sign_payment("alice", 1, "bob", 7))
        .await;
    assert_eq!(
        (repeated.get_outcome(), repeated.get_height()),
        (Outcome::Settled, first.get_height())
    );
    let mut submission = client.submit(network.sign_payment("alice", 1, "bob", 8));
    let different = submission.wait_for_settlement().await.unwrap();
    assert_eq!(
        (different.get_outcome(), different.get_transaction()),
        (Outcome::SequenceUsed, first.get_transaction())
    );
    let overdraft = cluster
        .settle_transaction(network.sign_payment("alice", 2, "bob", OPENING_BALANCE))
        .await;
    assert_eq!(overdraft.get_outcome(), Outcome::InsufficientFunds);

    let body = *network.sign_payment("alice", 3, "bob", 1).get_body();
    let forged = Transaction::sign_body(body, &[], &derive_key("bob")).unwrap();
    let error = client
        .submit(forged)
        .wait_for_settlement()
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            SubmitError::Invalid(TransactionError::InvalidSignature)
        ),
        "{error}"
    );
    let expired = Transaction::sign_body(
        TransactionBody {
            expires_at_ms: 1,
            ..body
        },
        &[],
        &derive_key("alice"),
    )
    .unwrap();
    let error = client
        .submit(expired)
        .wait_for_settlement()
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            SubmitError::NoEffect {
                is_expired: true,
                ..
            }
        ),
        "{error}"
    );

    let alice = parse_account("alice");
    assert_eq!(
        client
            .get_settlement(alice, 1)
            .await
            .unwrap()
            .unwrap()
            .receipt
            .proof,
        first.receipt.proof
    );
    assert!(client.get_settlement(alice, 3).await.unwrap().is_none());
    assert!(
        client
            .get_account(parse_account("nobody"))
            .await
            .unwrap()
            .is_none()
    );
    assert_eq!(cluster.get_balance("bob").await, 7);
}

#[tokio::test]
async fn one_payment_sent_to_every_validator_before_and_after_a_restart_is_debited_once() {
    let mut cluster = Cluster::start().await;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 7);
    let submit_everywhere = async |cluster: &Cluster| {
        let submit_directly = async |index| {
            let request = SubmitRequest {
                tag: 0,
                transaction: payment.get_bytes().clone(),
            };
            let mut rpc_client = cluster.connect_directly(index).await;
            let mut responses = rpc_client
                .submit(stream::iter([request]))
                .await
                .unwrap()
                .into_inner();
            loop {
                match responses.message().await.unwrap().unwrap().event.unwrap() {
                    Event::Settlement(settlement) => return settlement.proof,
                    Event::Refusal(refusal) => panic!("validator {index} answered {refusal:?}"),
                    _ => {}
                }
            }
        };
        join_all((0..VALIDATOR_COUNT as u16).map(submit_directly)).await
    };
    let mut proofs = submit_everywhere(&cluster).await;
    cluster.restart_nodes();
    proofs.extend(submit_everywhere(&cluster).await);
    assert!(proofs.iter().all(|proof| *proof == proofs[0]));
    assert_eq!(cluster.get_balance("bob").await, 7);
}

#[tokio::test]
async fn stripes_of_the_log_partition_its_batches() {
    const STRIPE_COUNT: u32 = 3;
    let cluster = Cluster::start().await;
    let mut last_height = 0;
    for sequence in 1..=6 {
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        last_height = cluster.settle_transaction(payment).await.get_height();
    }
    let request = ReadLogRequest {
        from_height: 1,
        content: LogContent::Outcomes.into(),
        stripe_count: STRIPE_COUNT,
        stripe_index: 0,
        with_headers: false,
    };
    let (mut rpc_client, mut stripes) = (cluster.connect_directly(0).await, Vec::new());
    for stripe_index in 0..STRIPE_COUNT {
        let stripe = rpc_client.read_log(ReadLogRequest {
            stripe_index,
            ..request
        });
        stripes.push(stripe.await.unwrap().into_inner());
    }
    let mut reader = cluster.client.read_log(1, LogContent::Transactions);
    for height in 1..=last_height {
        for (position, batch) in reader
            .read_block()
            .await
            .unwrap()
            .batches
            .iter()
            .enumerate()
        {
            let stripe_index = request.get_batch_stripe(Height(height), position) as usize;
            loop {
                match stripes[stripe_index]
                    .message()
                    .await
                    .unwrap()
                    .unwrap()
                    .item
                    .unwrap()
                {
                    vatrena_client::proto::read_log_response::Item::Batch(bytes) => {
                        break assert_eq!(bytes, batch.get_bytes());
                    }
                    _ => assert_eq!(stripe_index, 0),
                }
            }
        }
    }
    let status = rpc_client
        .read_log(ReadLogRequest {
            stripe_index: STRIPE_COUNT,
            ..request
        })
        .await
        .unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument);
}

#[tokio::test]
async fn log_holds_every_payment_while_other_readers_stall() {
    const PAYMENT_COUNT: u64 = 600;
    let cluster = Cluster::start().await;
    let mut stalled_readers = Vec::new();
    for _ in 0..20 {
        let request = ReadLogRequest {
            from_height: 1,
            content: LogContent::Transactions.into(),
            ..ReadLogRequest::default()
        };
        stalled_readers.push(
            cluster
                .connect_directly(0)
                .await
                .read_log(request)
                .await
                .unwrap(),
        );
    }
    // About 10 MB, which exceeds a stalled stream's window.
    let pay = async |sequence| {
        let body = *cluster
            .network
            .sign_payment("alice", sequence, "bob", 1)
            .get_body();
        let transaction =
            Transaction::sign_body(body, &vec![7; 16_000], &derive_key("alice")).unwrap();
        cluster.settle_transaction(transaction).await.get_height()
    };
    let last_height = join_all((1..=PAYMENT_COUNT).map(pay))
        .await
        .into_iter()
        .max()
        .unwrap();
    assert!(cluster.client.get_head_height().await.unwrap() >= last_height);

    let (mut reader, mut settled_count) = (cluster.client.read_log(1, LogContent::Outcomes), 0);
    while reader.get_next_height() <= last_height {
        let block = reader.read_block().await.unwrap();
        let results = block.iter_transactions().zip(&block.outcomes);
        settled_count += results
            .filter(|(transaction, outcome)| {
                transaction.get_body().payer.as_str() == "alice" && **outcome == Outcome::Settled
            })
            .count() as u64;
        if block.header.height.is_multiple_of(4) {
            reader.switch_validator();
        }
    }
    assert_eq!(
        (settled_count, cluster.get_balance("bob").await),
        (PAYMENT_COUNT, PAYMENT_COUNT as i64)
    );
}

#[tokio::test]
async fn bad_input_is_refused_by_name_and_spares_the_rest_of_the_stream() {
    let cluster = Cluster::start().await;
    let mut rpc_client = cluster.connect_directly(0).await;
    let sign_payment = |sequence| {
        cluster
            .network
            .sign_payment("alice", sequence, "bob", 1)
            .get_bytes()
            .clone()
    };
    let mut altered = sign_payment(99).to_vec();
    *altered.last_mut().unwrap() ^= 1;
    let bad_inputs = [
        (Bytes::new(), RefusalCause::Malformed, "only 0 bytes"),
        (
            vec![1; MAX_TRANSACTION_BYTES + 1].into(),
            RefusalCause::Malformed,
            "the maximum is 65536",
        ),
        (
            TestNetwork::new(1)
                .sign_payment("alice", 1, "bob", 1)
                .get_bytes()
                .clone(),
            RefusalCause::WrongNetwork,
            "is for network",
        ),
        (altered.into(), RefusalCause::InvalidSignature, "signature"),
    ];
    let transactions = bad_inputs
        .iter()
        .map(|(bytes, ..)| bytes.clone())
        .chain((1..=20).map(sign_payment));
    let requests: Vec<_> = (0..)
        .zip(transactions)
        .map(|(tag, transaction)| SubmitRequest { tag, transaction })
        .collect();

    // The server ends the stream once it has answered every request.
    let mut responses = rpc_client
        .submit(stream::iter(requests))
        .await
        .unwrap()
        .into_inner();
    let (mut refusal_count, mut settlement_count, mut certificates) = (0, 0, Vec::new());
    while let Some(response) = responses.message().await.unwrap() {
        match response.event.unwrap() {
            Event::NewEpoch(_) => unreachable!("the test makes no change"),
            Event::Refusal(refusal) => {
                let (_, expected_cause, expected_text) = &bad_inputs[response.tag as usize];
                assert_eq!(
                    (refusal.cause(), refusal.retry_after_ms),
                    (*expected_cause, 0)
                );
                assert!(refusal.message.contains(expected_text), "{refusal:?}");
                refusal_count += 1;
            }
            Event::Commit(commit) if commit.certificate.is_empty() => {
                assert!(!certificates.is_empty())
            }
            Event::Commit(commit) => {
                assert!(
                    !certificates.contains(&commit.certificate),
                    "a certificate was sent twice"
                );
                certificates.push(commit.certificate);
            }
            Event::Settlement(_) => settlement_count += 1,
            Event::ExpectedDelayMs(_)
            | Event::NonFinalOutcome(_)
            | Event::UnreadableSettlement(_) => {}
        }
    }
    assert_eq!((refusal_count, settlement_count), (bad_inputs.len(), 20));

    let request = GetAccountRequest {
        name: "no spaces".to_owned(),
        ..GetAccountRequest::default()
    };
    let status = rpc_client.get_account(request).await.unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument, "{status}");
    let request = GetAccountRequest {
        name: "a".repeat(2_000),
        ..GetAccountRequest::default()
    };
    let status = rpc_client.get_account(request).await.unwrap_err();
    assert_eq!(status.code(), Code::OutOfRange, "{status}");

    let mut open_streams = Vec::new();
    let status = loop {
        match rpc_client.submit(stream::pending()).await {
            Ok(responses) => open_streams.push(responses),
            Err(status) => break status,
        }
        assert!(open_streams.len() <= 4);
    };
    assert_eq!(status.code(), Code::ResourceExhausted, "{status}");
}

#[tokio::test]
async fn validator_without_a_quorum_refuses_with_a_retry_hint() {
    let mut cluster = Cluster::start().await;
    cluster
        .nodes
        .drain(1..)
        .for_each(|node| node.stop_threads().unwrap());
    let refusal = loop {
        match cluster.client.get_status(0).await.unwrap().refusal {
            Some(refusal) if refusal.message.contains("a quorum is 2") => break refusal,
            _ => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    };
    assert_eq!(
        (refusal.cause(), refusal.retry_after_ms),
        (RefusalCause::Unavailable, 200)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_connection_with_the_most_buffers_is_closed_above_the_limit() {
    let cluster = Cluster::start_with_config(NodeConfig {
        api_buffer_mib: 1,
        ..NodeConfig::default()
    })
    .await;
    let mut small_connection = cluster.connect_directly(0).await;
    let mut large_connection = cluster.connect_directly(0).await;

    // Each stream counts 8 KiB, so 128 of them reach the limit.
    let mut open_streams = Vec::new();
    let request = ReadLogRequest {
        from_height: u64::MAX,
        content: LogContent::Headers.into(),
        ..ReadLogRequest::default()
    };
    while let Ok(responses) = large_connection.read_log(request).await {
        open_streams.push(responses);
        assert!(open_streams.len() < 1_000, "the connection is still open");
    }
    assert!(open_streams.len() >= 100);
    small_connection
        .get_status(vatrena_client::proto::GetStatusRequest {})
        .await
        .unwrap();
}

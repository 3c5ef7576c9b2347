//! The payments that a validator has sealed when a change suspends it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use vatrena_client::proto::{SubmitRequest, submit_response::Event};

use super::*;

#[derive(Default)]
struct Answers {
    settled_count: usize,
    refused_sequences: BTreeSet<u64>,
}

/// Sends each sequence from `first_sequence` on exactly once to the last validator, until the stream ends.
fn start_stream(
    cluster: &Cluster,
    first_sequence: u64,
    is_stopping: Arc<AtomicBool>,
) -> (watch::Receiver<Answers>, tokio::task::JoinHandle<()>) {
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let chain_id = genesis.compute_chain_id();
    let key = read_secret_key(&cluster.get_path("keys/alice.key")).unwrap();
    let requests = (first_sequence..)
        .take_while(move |_| !is_stopping.load(Relaxed))
        .map(move |tag| SubmitRequest {
            tag,
            transaction: sign_cent_payment(chain_id, tag, &key).get_bytes().clone(),
        });
    let requests = stream::iter(requests).then(async |request| {
        tokio::time::sleep(Duration::from_millis(2)).await;
        request
    });
    let (answers, receiver) = watch::channel(Answers::default());
    let task = tokio::spawn(async move {
        let validator = &genesis.validators[2];
        let endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
        let mut client = endpoint.connect().await.unwrap();
        let mut responses = client.submit(requests).await.unwrap().into_inner();
        while let Ok(Some(response)) = responses.message().await {
            answers.send_modify(|answers| match response.event {
                Some(Event::Settlement(_)) => answers.settled_count += 1,
                Some(Event::Refusal(_)) => _ = answers.refused_sequences.insert(response.tag),
                _ => {}
            });
        }
    });
    (receiver, task)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn payment_that_is_refused_at_a_suspension_is_not_ordered_after_the_resumption() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.wait_for_report("validator-2", "that it accepts payments", |report| {
        report.verdict.is_ready() && report.api.submission_refusal.is_none()
    });
    let apply_change = |options| {
        let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
        let directory = cluster.get_path("");
        submit_change(&directory, &prepare_change(&directory, options, &members));
    };
    let mut refused_sequences = BTreeSet::new();
    // The second stream's settlement shows that the lane's earlier batches are ordered.
    for (first_sequence, is_suspended) in [(1, true), (1 << 32, false)] {
        let is_stopping = Arc::<AtomicBool>::default();
        let (answers, task) = start_stream(&cluster, first_sequence, is_stopping.clone());
        wait_until("a payment settles", || answers.borrow().settled_count > 0);
        if is_suspended {
            apply_change("--suspend member-2");
        }
        is_stopping.store(true, Relaxed);
        task.await.unwrap();
        refused_sequences.extend(&answers.borrow().refused_sequences);
        if is_suspended {
            apply_change("--resume member-2");
        }
    }
    let log = (cluster.run_command("log --transactions --json")).assert_exit(0);
    let mut ordered_sequences = BTreeSet::new();
    for line in log.stdout.lines() {
        let block: serde_json::Value = serde_json::from_str(line).unwrap();
        let transactions = block["transactions"].as_array().unwrap().iter();
        ordered_sequences.extend(
            transactions
                .filter(|transaction| transaction["payer"] == "alice")
                .map(|transaction| transaction["sequence"].as_u64().unwrap()),
        );
    }
    assert!(ordered_sequences.last() >= Some(&(1 << 32)));
    assert_eq!(&refused_sequences & &ordered_sequences, BTreeSet::new());
}

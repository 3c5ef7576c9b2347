//! What a validator finishes before it stops, and the check whether it may.

use vatrena_client::proto::{RefusalCause, SubmitRequest, submit_response::Event};

use super::*;

#[test]
fn stop_is_safe_only_while_the_network_tolerates_another_fault() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    let wait_for_verdict = |cluster: &Cluster, exit_code: i32, expected: &str| {
        wait_until(expected, || {
            let output = cluster.run_command("status --dir validator-0 --check-stop");
            output.exit_code == Some(exit_code)
                && (output.stdout + &output.stderr).contains(expected)
        });
    };
    wait_for_verdict(&cluster, 0, "can stop now");
    cluster.stop_node("validator-1", Signal::TERM);
    wait_for_verdict(
        &cluster,
        1,
        "2 would be faulty, and the network tolerates 1",
    );
    cluster.start_node("validator-1");
    wait_for_verdict(&cluster, 0, "can stop now");
}

/// A known issue: the check reserves nothing. The test repeats it, since a loaded host can fail it for another cause.
#[test]
#[should_panic(expected = "both validators may stop")]
fn only_one_of_two_validators_may_stop_if_the_network_tolerates_one_fault() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    let may_stop = |name| {
        let output = cluster.run_command(&format!("status --dir {name} --check-stop"));
        output.exit_code == Some(0)
    };
    for _ in 0..100 {
        wait_until("validator-0 may stop", || may_stop("validator-0"));
        assert!(!may_stop("validator-1"), "both validators may stop");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

#[test]
fn leader_resigns_before_it_stops() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(1);
    let report = cluster.wait_for_report("validator-0", "a leader", |report| {
        report.verdict.is_ready() && report.leader.is_some()
    });
    let leader = report.leader.unwrap().0;
    cluster.stop_node(&format!("validator-{leader}"), Signal::TERM);
    // The leader's blame and one other end the view, so the third validator may never blame.
    wait_until("a validator reports the resignation", || {
        [1, 2].into_iter().any(|offset| {
            let report = cluster.read_status(&format!("validator-{}", (leader + offset) % 3));
            let blame = report.and_then(|report| report.control?.last_blame);
            blame.is_some_and(|blame| {
                blame.leader.0 == leader && blame.reason.contains("blamed itself")
            })
        })
    });
}

/// The caller has one stream and sends nothing again, so only the stopping node can answer.
#[tokio::test]
async fn stopping_validator_settles_what_it_has_admitted_and_refuses_the_rest() {
    let mut cluster = Cluster::create_stopped(3);
    // Each payment is then open for up to this long.
    cluster.edit_config("validator-0", |config| {
        (config.batch_interval_ms, config.batch_total_wait_ms) = (Some(300), 60_000);
    });
    cluster.start_validators();
    cluster.wait_for_report("validator-0", "that it accepts payments", |report| {
        report.verdict.is_ready() && report.api.submission_refusal.is_none()
    });
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let (chain_id, key) = (
        genesis.compute_chain_id(),
        read_secret_key(&cluster.get_path("keys/alice.key")).unwrap(),
    );
    let requests = futures_util::stream::unfold((1, key), move |(sequence, key)| async move {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let transaction = sign_cent_payment(chain_id, sequence, &key)
            .get_bytes()
            .clone();
        Some((
            SubmitRequest {
                tag: sequence,
                transaction,
            },
            (sequence + 1, key),
        ))
    });
    let validator = &genesis.validators[0];
    let endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    let mut client = endpoint.connect().await.unwrap();
    let mut responses = client.submit(requests).await.unwrap().into_inner();

    let (mut settled_tags, mut refused_tags, mut first_drained_tag) =
        (Vec::new(), Vec::new(), None);
    while let Ok(Some(response)) = responses.message().await {
        match response.event {
            Some(Event::Settlement(_)) => {
                if settled_tags.is_empty() {
                    cluster.processes["validator-0"].send_signal(Signal::TERM);
                }
                settled_tags.push(response.tag);
            }
            Some(Event::Refusal(refusal)) if refusal.message == "the validator is stopping" => {
                assert_eq!(refusal.cause(), RefusalCause::Unavailable);
                first_drained_tag.get_or_insert(response.tag);
            }
            Some(Event::Refusal(_)) => refused_tags.push(response.tag),
            _ => {}
        }
    }
    let first_drained_tag =
        first_drained_tag.expect("the validator refuses payments before it stops");
    let mut answered_tags = [settled_tags, refused_tags].concat();
    answered_tags.sort_unstable();
    assert_eq!(answered_tags, Vec::from_iter(1..first_drained_tag));
    assert!(
        cluster
            .processes
            .get_mut("validator-0")
            .unwrap()
            .wait_for_exit()
            .success()
    );
}

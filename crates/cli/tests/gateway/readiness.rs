//! What `/ready` tells a load balancer.

use std::time::{Duration, Instant};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_lacks_the_key_of_one_settlement_account_is_not_ready() {
    let mut devnet = Devnet::start(1);
    let directory = devnet.get_directory();
    let output = devnet.run_command("key generate issuer.key").assert_exit(0);
    let options = format!("--add-currency USD:2={}", output.stdout.trim());
    let members = [("member-0", "client.toml".to_owned())];
    submit_change(directory, &prepare_change(directory, &options, &members));
    devnet.restart_with_options("--gateways");
    let hub = Hub::open_connection(&devnet, 0).await;
    // The gateway's key directory does not get the new account's key.
    devnet
        .run_command(&format!(
            "account open member-0.USD --currency USD --public-key {}",
            output.stdout.trim()
        ))
        .assert_exit(0);

    let read_path = async |path| hub.client.send_request(path, None).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    // The gateway reports the funds of an account when it tries to load its key.
    while !read_path("/metrics").await.1.contains("currency=\"USD\"") {
        assert!(Instant::now() < deadline, "the account is not read");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    // A loaded machine can make the gateway unready for another cause.
    for _ in 0..40 {
        if read_path("/ready").await.1.contains("member-0.USD") {
            return assert_eq!(read_path("/ready").await.0, 503);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let response = read_path("/ready").await;
    panic!("the gateway is ready without the key of member-0.USD: {response:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_loses_its_only_key_names_the_account_and_recovers() {
    let devnet = Devnet::start_with_options(tempfile::tempdir().unwrap(), 3, "--gateways");
    let hub = Hub::open_connection(&devnet, 0).await;
    let output = devnet.run_command("key generate next.key").assert_exit(0);
    let public_key = output.stdout.trim();
    let rotation = format!("account rotate-key member-0.EUR --public-key {public_key}");
    devnet.run_command(&rotation).assert_exit(0);

    let wait_for_response = async |path, body: Option<&str>, expected: (u16, &str)| {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let response = (hub.client.send_request(path, body.map(Into::into)).await).unwrap();
            if response.0 == expected.0 && response.1.contains(expected.1) {
                return;
            }
            assert!(Instant::now() < deadline, "{path}: {response:?}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let refusal = (503, "cannot sign for member-0.EUR");
    wait_for_response("/ready", None, refusal).await;
    let payment = format_payment("T-1", "1.00", false);
    wait_for_response("/v1/messages", Some(&payment), refusal).await;

    let directory = devnet.get_directory();
    std::fs::rename(
        directory.join("next.key"),
        directory.join("keys/member-0.EUR.key"),
    )
    .unwrap();
    wait_for_response("/ready", None, (200, "")).await;
    assert_eq!(hub.post_message(&payment).await, "ACSC");
}

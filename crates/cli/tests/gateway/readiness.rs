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

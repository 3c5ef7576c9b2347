//! Resendings of instant payments that nobody answers delay no other resending.

use vatrena_gateway::hub_client::format_answer;

use crate::harness::changes::{prepare_change, submit_change};
use crate::hub::*;

/// Exceeds the resolutions that a gateway polls at once.
const UNANSWERED_COUNT: u64 = 200;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resendings_get_their_final_statuses_while_many_others_await_an_answer() {
    let mut devnet = start_devnet();
    // No poll ends, and so frees its permit, before the payments time out.
    let config = devnet.read_file("gateway-0/client.toml");
    assert!(config.contains("timeout_s = 30\n"), "{config}");
    devnet.write_file(
        "gateway-0/client.toml",
        config.replace("timeout_s = 30\n", "timeout_s = 900\n"),
    );
    devnet.restart_with_options("--gateways");
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = devnet.get_directory();
    let submit = prepare_change(directory, "--set instant_timeout_ms=600000", &members);
    submit_change(directory, &submit);
    let debtor = Hub::open_connection(&devnet, 0).await;
    let mut creditor = Hub::open_connection(&devnet, 1).await;
    let spawn_request = |message: &String| {
        let (client, message) = (debtor.client.clone(), message.clone());
        tokio::spawn(async move { client.post_message(message).await })
    };
    // The preceding requests usually have their receipts once a later payment has settled.
    let settle_payment = async |id| {
        let payment = format_payment(id, "1.00", false);
        assert_eq!(debtor.post_message(&payment).await, "ACSC");
    };
    let unanswered = format_payments("T#", UNANSWERED_COUNT, true);
    spawn_request(&unanswered);
    creditor.wait_for_message("pacs.008", "<TxId>T0<").await;
    spawn_request(&unanswered);
    settle_payment("P1").await;

    let payment = format_payment("ANSWERED", "1.00", true);
    spawn_request(&payment);
    creditor.wait_for_message("pacs.008", "ANSWERED").await;
    let early_resending = spawn_request(&payment);
    settle_payment("P2").await;
    let answer = format_answer("ANSWERED", BIC_A, None);
    assert_eq!(creditor.post_message(&answer).await, "ACSC");
    assert_eq!(
        parse_status(&early_resending.await.unwrap().unwrap()),
        "ACSC"
    );
    assert_eq!(debtor.post_message(&payment).await, "ACSC");

    let late_answer = format_answer("T0", BIC_A, None);
    assert_eq!(
        creditor.post_message(&late_answer).await,
        "ACSC",
        "the resendings have waited until the unanswered payments timed out"
    );
}

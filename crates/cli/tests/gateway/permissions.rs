//! `hubs_file` decides what a certificate may do, and the audit log shows what it has posted.

use serde_json::{Value, json};

use crate::harness::{Devnet, wait_until};
use crate::hub::*;

const HUBS_PATH: &str = "gateway-1/hubs.toml";

fn read_audit_lines(devnet: &Devnet) -> Vec<Value> {
    let log = devnet.read_file("gateway-1/gateway.log");
    Vec::from_iter(
        log.lines()
            .filter_map(|line| serde_json::from_str(line).ok()),
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hub_sends_and_reads_only_what_its_entry_lists() {
    let devnet = start_devnet();
    let debtor = Hub::open_connection(&devnet, 0).await;
    let mut hub = Hub::open_connection(&devnet, 1).await;
    assert_eq!(
        debtor
            .post_message(&format_payment("T1", "5.00", false))
            .await,
        "ACSC"
    );
    let table = devnet.read_file(HUBS_PATH);
    let (identity, _) = table.split_once("send =").unwrap();
    devnet.write_file(
        HUBS_PATH,
        format!("{identity}send = ['pacs.028']\nread = ['ordinary']"),
    );
    let (_, text) = hub.wait_for_status("/v1/messages", 403).await;
    assert!(text.contains("may not read the stream instant"), "{text}");
    hub.wait_for_status("/metrics", 403).await;
    assert_eq!(hub.read_all("stream=ordinary").await.len(), 1);
    assert_eq!(hub.post_message(&format_status_request("T1")).await, "ACSC");
    let (client, xml) = (hub.client.clone(), format_return("R1", "T1", "1.00"));
    let post_return = async || {
        client
            .send_request("/v1/messages", Some(xml.clone()))
            .await
            .unwrap()
    };
    let (status, text) = post_return().await;
    assert!(
        status == 403 && text.contains("may not send pacs.004"),
        "{text}"
    );

    // The long poll is answered only after the hub has left the list.
    let cursor = client
        .get_messages("cursor=latest&stream=ordinary")
        .await
        .unwrap()
        .next_cursor;
    let path = format!("/v1/messages?cursor={cursor}&stream=ordinary&wait_s=60");
    let remove_hub = async {
        devnet.write_file(HUBS_PATH, "");
        hub.wait_for_status("/openapi.json", 403).await;
        assert_eq!(
            debtor
                .post_message(&format_payment("T2", "5.00", false))
                .await,
            "ACSC"
        );
    };
    let (response, ()) = tokio::join!(client.send_request(&path, None), remove_hub);
    assert_eq!(response.unwrap().0, 403);
    assert_eq!(post_return().await.0, 403);
    hub.wait_for_status("/ready", 200).await;
    assert_eq!(devnet.read_balance("member-1.EUR"), "1000010.00");

    // The refusals have not used the id.
    devnet.write_file(HUBS_PATH, &table);
    hub.wait_for_status("/v1/messages", 200).await;
    assert_eq!(hub.post_message(&xml).await, "ACSC");
    wait_until("each POST has its line", || {
        read_audit_lines(&devnet).len() == 4
    });
    let lines = read_audit_lines(&devnet);
    let summarize_line = |line: &Value| {
        let transaction = &line["transactions"][0];
        json!([
            line["hub"],
            line["type"],
            line["http_status"],
            transaction["id"],
            transaction["status"]
        ])
    };
    assert_eq!(
        Value::from_iter(lines.iter().map(summarize_line)),
        json!([
            ["hub", "pacs.028", 200, "T1", "ACSC"],
            ["hub", "pacs.004", 403, "R1", null],
            [null, null, 403, null, null],
            ["hub", "pacs.004", 200, "R1", "ACSC"],
        ])
    );
    assert!(table.contains(lines[2]["public_key_sha256"].as_str().unwrap()));
    assert_eq!(
        lines[3]["body_sha256"],
        vatrena_ledger::accounts_file::compute_sha256(xml.as_bytes()).to_string()
    );
}

//! What the commands and the gateway sign can be delivered, answered and asked about.

use vatrena_gateway::hub_client::find_element_text;

use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::{Devnet, Signal};
use crate::hub::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hub_returns_the_payments_of_commands_and_learns_each_status() {
    let devnet = start_devnet();
    let (mut debtor, mut creditor) = (
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    );
    let command = "pay --from alice --to member-1.EUR --amount 3.00";
    devnet.write_file("rows.csv", "payer,payee,amount\nalice,member-1.EUR,3.00\n");
    for command in [
        command,
        &format!("{command} --remittance Rent"),
        &format!("{command} --reference 8a562c67-ca16-18ba-b074-65581be6f011"),
        "pay-file rows.csv --batch-id payroll",
    ] {
        devnet.run_command(command).assert_exit(0);
    }
    (devnet.run_command(&format!("{command} --reference {}", "X".repeat(36))))
        .assert_exit(1)
        .assert_contains("at most 35 characters");
    devnet
        .run_command("statement member-1.EUR --out day.xml")
        .assert_exit(0);
    let (messages, statement) = (creditor.read_all("").await, devnet.read_file("day.xml"));
    assert_eq!(messages.len(), 4);
    for (index, message) in messages.iter().enumerate() {
        let id = find_element_text(&message.xml, "TxId").expect(&message.xml);
        assert!(
            statement.contains(&format!("<TxId>{id}<")),
            "{id} in {statement}"
        );
        let xml = format_return(&format!("R{index}"), id, "3.00");
        assert_eq!(creditor.post_message(&xml).await, "ACSC", "{}", message.xml);
    }
    assert_eq!(devnet.read_balance("member-1.EUR"), "1000000.00");

    let request = format_status_request("T1");
    for (message, expected) in [
        (format_payment("T1", "5.00", false), "ACSC"),
        (request.clone(), "ACSC"),
        (format_payment("T1", "7.00", true), "RJCT AM05"),
        (request, "PDNG NARR"),
        (
            format_payment("T2", "1.00", true).replace(BIC_B, "NONEDEFF"),
            "RJCT CNOR",
        ),
    ] {
        assert_eq!(debtor.post_message(&message).await, expected, "{message}");
    }
    let messages = debtor.read_all("").await;
    assert_eq!(crate::describe_messages(&messages), ["T2 RJCT CNOR"]);

    let tomorrow = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    let date = format!(
        "<IntrBkSttlmDt>{}</IntrBkSttlmDt><InstdAgt>",
        tomorrow.strftime("%F")
    );
    let xml = format_return("R9", "T1", "5.00");
    let (code, body) = (creditor
        .client
        .send_request("/v1/messages", Some(xml.replace("<InstdAgt>", &date))))
    .await
    .unwrap();
    // Midnight may have passed meanwhile.
    assert!(
        code == 400 && body.contains("after today")
            || jiff::Timestamp::now().strftime("%F").to_string()
                == tomorrow.strftime("%F").to_string(),
        "{code} {body}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateways_credential_restores_a_lost_keyring() {
    let mut devnet = Devnet::start_with_options(tempfile::tempdir().unwrap(), 1, "--gateways");
    let payment = format_payment("T1", "5.00", false).replace(BIC_B, BIC_A);
    assert_eq!(
        Hub::open_connection(&devnet, 0)
            .await
            .post_message(&payment)
            .await,
        "ACSC"
    );
    let directory = devnet.get_directory().to_owned();
    (devnet.run_command("credential issue earlier --scope submit,read-own --out earlier.pem"))
        .assert_exit(0);
    let keyring = directory.join("keys/member-0.keyring");
    std::fs::remove_file(&keyring).unwrap();
    std::fs::copy(directory.join("earlier.pem"), keyring).unwrap();
    let output = devnet
        .run_command("member new-encryption-key")
        .assert_exit(0);
    devnet.process.stop_with(Signal::TERM);
    devnet.restart_with_options("--gateways");
    let mut hub = Hub::open_connection(&devnet, 0).await;
    let options = format!("--encryption-key {}", output.stdout.trim());
    let members = [("member-0", "client.toml".to_owned())];
    submit_change(&directory, &prepare_change(&directory, &options, &members));

    assert!(hub.read_all("").await[0].xml.contains("Bob Example"));
    let xml = format_return("R1", "T1", "5.00").replace(
        "<OrgnlTxId>",
        "<OrgnlEndToEndId>E-T1</OrgnlEndToEndId><OrgnlTxId>",
    );
    assert_eq!(hub.post_message(&xml).await, "ACSC");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_in_an_earlier_time_zone_reports_what_was_paid_and_pays_nothing_early() {
    let mut devnet = start_devnet();
    crate::spellings::set_time_zone(&devnet, Some("Etc/GMT+12"));
    devnet.write_file(
        "east.toml",
        format!(
            "time_zone = 'Etc/GMT-14'\n{}",
            devnet.read_file("client.toml")
        ),
    );
    devnet.restart_with_options("--gateways");
    let hub = Hub::open_connection(&devnet, 0).await;
    let date = (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(14)).strftime("%F");
    let message = format_payment("T-1", "1.00", false).replace(
        "<ChrgBr>",
        &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>"),
    );
    let request = hub
        .client
        .send_request("/v1/messages", Some(message.clone()));
    let (code, body) = request.await.unwrap();
    assert!(code == 400 && body.contains("after today"), "{code} {body}");
    devnet.write_file("message.xml", &message);
    (devnet.run_command("pay-file message.xml --settle-between agents --config east.toml"))
        .assert_exit(0);
    assert_eq!(hub.post_message(&message).await, "ACSC");
}

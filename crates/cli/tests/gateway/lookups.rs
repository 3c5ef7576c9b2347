//! An outdated directory gives no message a final status.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use vatrena_gateway::hub_client::format_answer;
use vatrena_types::{Directory, Outcome};

use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::{Devnet, Signal, send_signal};
use crate::hub::*;

/// Returns the present directory, with `bic` at the member at `index`.
fn format_directory(devnet: &Devnet, bic: &str, index: usize) -> String {
    let output = devnet.run_command("member directory").assert_exit(0);
    let mut directory: Directory = toml::from_str(&output.stdout).unwrap();
    let id = bic.parse().unwrap();
    for profile in &mut directory.members {
        profile.routing_ids.retain(|other| *other != id);
    }
    directory.members[index].routing_ids.push(id);
    toml::to_string(&directory).unwrap()
}

fn move_bic(devnet: &Devnet, bic: &str, index: usize) {
    devnet.replace_directory(|_| format_directory(devnet, bic, index));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_right_after_a_change_of_the_directory_is_judged_by_the_new_one() {
    let (devnet, mut random) = (start_devnet(), SmallRng::seed_from_u64(1));
    let [debtor, creditor] = [
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    ];
    for index in 0..8 {
        let (bic, id) = (format!("NEWBANK{index}"), format!("T{index}"));
        let payment = format_payment(&id, "1.00", false);
        let bank_index = random.random_range(0..2);
        devnet.write_file(
            "directory.toml",
            format_directory(&devnet, &bic, bank_index),
        );
        for member in ["member-0", "member-1"] {
            let approve = format!("member approve directory.toml --member {member}");
            devnet.run_command(&approve).assert_exit(0);
        }
        for (hub, message) in [
            (&debtor, payment),
            (&creditor, format_return(&id, &id, "1.00")),
        ] {
            let message = message.replace([BIC_A, BIC_B][bank_index], &bic);
            assert_eq!(hub.post_message(&message).await, "ACSC", "{message}");
        }
    }
}

#[test]
fn no_routing_id_moves_or_leaves_the_directory() {
    let devnet = Devnet::start(3);
    let directory = devnet.run_command("member directory").assert_exit(0).stdout;
    for text in [
        format_directory(&devnet, BIC_B, 2),
        directory.replace(BIC_A, "NEWBANK0"),
    ] {
        devnet.write_file("directory.toml", &text);
        (devnet.run_command("member approve directory.toml"))
            .assert_exit(1)
            .assert_contains("must keep it there");
        assert_eq!(devnet.submit_directory(&text), Outcome::InvalidDirectory);
    }
    assert_eq!(devnet.run_command("member directory").stdout, directory);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_return_with_a_moved_bic_pays_nobody_if_both_owners_have_used_its_id() {
    const MOVED_BIC: &str = "NEWBANK0";
    let devnet = Devnet::start_with_movable_ids(3, "--gateways");
    let creditor = Hub::open_connection(&devnet, 1).await;
    for index in [0, 2] {
        move_bic(&devnet, MOVED_BIC, index);
        let payment = format_payment("T1", "1.00", false).replace(BIC_A, MOVED_BIC);
        let debtor = Hub::open_connection(&devnet, index).await;
        assert_eq!(debtor.post_message(&payment).await, "ACSC");
    }
    let message = format_return("R1", "T1", "1.00");
    let ambiguous = message.replace(BIC_A, MOVED_BIC);
    assert_eq!(creditor.post_message(&ambiguous).await, "PDNG NARR");
    let agent = format!(
        "</RtrRsnInf><OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>{MOVED_BIC}</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef>"
    );
    let named = message.replace("</RtrRsnInf>", &agent);
    assert_eq!(creditor.post_message(&named).await, "ACSC");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_at_a_paused_gateway_settles_no_payment_of_the_former_owner_of_a_bic() {
    answer_at_paused_gateway(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_at_a_paused_gateway_settles_no_payment_of_a_former_owner_with_its_uetr() {
    answer_at_paused_gateway(Some("8a562c67-ca16-48ba-b074-65581be6f011")).await;
}

/// The answer arrives while the gateway is stopped, so its snapshot predates the move. Both payments have `uetr`.
async fn answer_at_paused_gateway(uetr: Option<&str>) {
    let add_uetr = |xml: String, prefix: &str| match uetr {
        Some(uetr) => {
            let end_tag = format!("</{prefix}TxId>");
            let element = format!("<{prefix}UETR>{uetr}</{prefix}UETR>");
            xml.replace(&end_tag, &format!("{end_tag}{element}"))
        }
        None => xml,
    };
    const MOVED_BIC: &str = "NEWBANK0";
    let devnet = Devnet::start_with_movable_ids(3, "--gateways");
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = devnet.get_directory();
    let submit = prepare_change(directory, "--set instant_timeout_ms=60000", &members);
    submit_change(directory, &submit);
    let mut creditor = Hub::open_connection(&devnet, 1).await;
    let reserve_payment = async |index, amount| {
        move_bic(&devnet, MOVED_BIC, index);
        let debtor = Hub::open_connection(&devnet, index).await;
        let payment = format_payment("T1", amount, true).replace(BIC_A, MOVED_BIC);
        let payment = add_uetr(payment, "");
        let client = debtor.client.clone();
        tokio::spawn(async move { client.post_message(payment).await });
        let request = format_status_request("T1").replace(
            &format!("<BICFI>{BIC_A}</BICFI>"),
            &format!("<Nm>member-{index}</Nm>"),
        );
        let reservation = tokio::time::timeout(Duration::from_secs(30), async {
            while debtor.post_message(&request).await != "PDNG" {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        reservation.await.expect("T1 is not reserved");
    };
    reserve_payment(0, "5.00").await;
    creditor.wait_for_message("pacs.008", "T1").await;
    // A status request makes the gateway read the directory.
    creditor.post_message(&format_status_request("T0")).await;

    let pid = devnet.read_file("gateway-1/gateway.pid");
    let pid = pid.trim().parse().unwrap();
    send_signal(pid, Signal::STOP);
    reserve_payment(2, "80.00").await;
    let answer = add_uetr(format_answer("T1", MOVED_BIC, None), "Orgnl");
    let (status, ()) = tokio::join!(creditor.post_message(&answer), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        send_signal(pid, Signal::CONT);
    });
    assert_eq!(status, "PDNG NARR");
    assert_eq!(devnet.read_balance("member-1.EUR"), "1000000.00");

    let element = format!("<BICFI>{MOVED_BIC}</BICFI>");
    let named_answer = answer.replace(&element, "<Nm>member-2</Nm>");
    assert_eq!(creditor.post_message(&named_answer).await, "ACSC");
    assert_eq!(devnet.read_balance("member-1.EUR"), "1000080.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resent_return_keeps_its_status_after_its_debtor_agent_has_left_the_directory() {
    let devnet = Devnet::start_with_movable_ids(3, "--gateways");
    let [debtor, creditor] = [
        Hub::open_connection(&devnet, 0).await,
        Hub::open_connection(&devnet, 1).await,
    ];
    let format_message = |id| format_return(id, "T1", "1.00");
    let payment = format_payment("T1", "1.00", false);
    assert_eq!(debtor.post_message(&payment).await, "ACSC");
    assert_eq!(creditor.post_message(&format_message("R1")).await, "ACSC");
    devnet.replace_directory(|text| text.replace(BIC_A, "NEWBANK0"));
    assert_eq!(creditor.post_message(&format_message("R1")).await, "ACSC");
    assert_eq!(
        creditor.post_message(&format_message("R2")).await,
        "PDNG NARR"
    );
}
